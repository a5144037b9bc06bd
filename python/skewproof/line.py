"""One connection to one gateway, which another thread may cut."""

import contextlib
import http.client
import socket
import ssl
from urllib.parse import SplitResult

CONNECT_SECONDS = 3


class Line:
    def __init__(self, url: SplitResult, ca: str | None) -> None:
        self.url, self._ca = url, ca
        self.is_sent = False
        """Whether the last request may have reached the gateway."""
        self._connection: http.client.HTTPConnection | None = None
        # A connection lets go of its socket while a response that ends it is being read.
        self._socket: socket.socket | None = None
        self._is_cut = False

    def connect(self) -> http.client.HTTPConnection:
        self.is_sent = False
        if not (self._connection and self._connection.sock):
            self._connection = (
                http.client.HTTPSConnection(
                    self.url.netloc, timeout=CONNECT_SECONDS, context=ssl.create_default_context(cafile=self._ca)
                )
                if self.url.scheme == "https"
                else http.client.HTTPConnection(self.url.netloc, timeout=CONNECT_SECONDS)
            )
            self._connection.connect()
            self._socket = self._connection.sock
        # In this order, a line that has been cut and is then seen to have sent nothing never will.
        self.is_sent = True
        if self._is_cut:
            raise ConnectionAbortedError("the connection is no longer wanted")
        return self._connection

    def cut(self) -> None:
        """Makes whatever is waiting on it fail. Its own thread must then close it."""
        self._is_cut = True
        if self._socket:
            with contextlib.suppress(OSError):
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def close(self) -> None:
        if self._connection:
            self._connection.close()
