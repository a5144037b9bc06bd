"""The entry to the library."""

from collections.abc import Callable, Generator, Sequence
from typing import Any

from skewproof.gateways import Gateways
from skewproof.producer import Producer
from skewproof.subscription import Update, subscribe


class Client:
    """The gateways at `urls`, such as http://g1:6876. A secured cluster needs a `token`, and the path of its ca.pem.

    A call gives up once the cluster has been unavailable for `patience` seconds. By default it never does.
    """

    def __init__(
        self, urls: str | Sequence[str], *, token: str | None = None, ca: str | None = None, patience: float | None = None
    ) -> None:
        self._settings = ([urls] if isinstance(urls, str) else list(urls), token, ca, patience)

    def producer(self, stream: str, name: str | None = None, *, sequence: int = 0, ignore_unknown: bool = False) -> Producer:
        """Give a `name` only if that name and a number always mean the same record, as with the rows of one file."""
        return Producer(Gateways(*self._settings), stream, name, sequence, ignore_unknown)

    def subscribe(self, sql: str, *, parse_float: Callable[[str], Any] = float) -> Generator[Update, None, None]:
        """Yields a query's rows, and then each change to them. For exact decimals, pass `parse_float=decimal.Decimal`."""
        return subscribe(Gateways(*self._settings), sql, parse_float)
