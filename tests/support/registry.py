"""A stand-in for a schema registry, with as much of Confluent's API as its serializers and a gateway use."""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import unquote, urlsplit

from confluent_kafka.schema_registry import SchemaRegistryClient


class Registry(ThreadingHTTPServer):
    # How many seconds it takes to give a schema.
    delay = 0.0

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.client = SchemaRegistryClient({"url": self.url})
        self.schemas: list[dict[str, Any]] = []
        self.is_down = False
        # The Authorization header of each request for a schema by its number.
        self.logins: list[str | None] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def add(self, subject: str, schema: dict[str, Any]) -> dict[str, Any]:
        versions = [it for it in self.schemas if it["subject"] == subject]
        for it in versions:
            if it["schema"] == schema["schema"]:
                return it
        self.schemas.append({**schema, "subject": subject, "version": len(versions) + 1, "id": len(self.schemas) + 1})
        return self.schemas[-1]


class Handler(BaseHTTPRequestHandler):
    server: Registry

    def parts(self) -> list[str]:
        return [unquote(part) for part in urlsplit(self.path).path.split("/")[1:]]

    def do_POST(self) -> None:
        self.answer(200, self.server.add(self.parts()[1], json.loads(self.rfile.read(int(self.headers["Content-Length"])))))

    def do_GET(self) -> None:
        time.sleep(self.server.delay)
        found, code = [], 404
        match self.parts():
            case _ if self.server.is_down:
                return self.answer(503, {})
            case ["schemas", "ids", number]:
                self.server.logins.append(self.headers["Authorization"])
                found, code = [it for it in self.server.schemas if it["id"] == int(number)], 40403
            case ["subjects", subject, "versions", version]:
                found = [it for it in self.server.schemas if (it["subject"], str(it["version"])) == (subject, version)]
        self.answer(*((200, found[0]) if found else (404, {"error_code": code, "message": "not found"})))

    def answer(self, status: int, said: object) -> None:
        body = json.dumps(said).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *arguments: Any) -> None:
        pass
