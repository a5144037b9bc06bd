"""The real programs of an on-call team, each listening only on loopback. YAML is a superset of JSON, so their files are JSON."""

import json
import os
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlencode
from urllib.request import Request, urlopen

from support.harness import PATIENCE, ROOT, Cluster, eventually, reserve_port

COLLECTOR = os.environ.get("SKEWPROOF_COLLECTOR", str(ROOT / "target/tools/bin/otelcol"))


class Quiet(BaseHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass

    def body(self) -> bytes:
        return self.rfile.read(int(self.headers["Content-Length"]))

    def answer(self, status: int, body: bytes = b"", kind: str = "text/plain") -> None:
        self.send_response(status)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@contextmanager
def listening(handler: type[Quiet]) -> Iterator[str]:
    """Yields the host and port."""
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


class Program:
    """As a context manager it is started, and then killed whatever happens."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        self.directory, self.address = directory, f"127.0.0.1:{reserve_port()}"
        self.url = f"http://{self.address}"
        self.command: list[str] = []
        self.ready_path: str | None = "/-/ready"

    def configure(self, settings: dict) -> None:
        (self.directory / "config.yml").write_text(json.dumps(settings))

    def __enter__(self) -> Self:
        with open(self.directory / "output", "a") as output:
            self.process = subprocess.Popen(self.command, cwd=self.directory, stdout=output, stderr=output)
        try:
            eventually(self.is_ready)
        except BaseException:
            self.process.kill()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def is_ready(self) -> bool:
        assert self.process.poll() is None, self.output()
        try:
            return self.ready_path is None or urlopen(self.url + self.ready_path, timeout=PATIENCE).status == 200
        except OSError:
            return False

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait(PATIENCE)

    def output(self) -> str:
        return (self.directory / "output").read_text()

    def get(self, path: str, **parameters: object) -> Any:
        with urlopen(f"{self.url}{path}?{urlencode(parameters)}", timeout=PATIENCE) as answer:
            return json.load(answer)


class Prometheus(Program):
    def __init__(self, directory: Path, jobs: dict[str, dict], **settings: object) -> None:
        super().__init__(directory)
        scrapes = [{"job_name": name, **job} for name, job in jobs.items()]
        self.configure({"global": {"scrape_interval": "1s"}, "scrape_configs": scrapes, **settings})
        self.command = [
            "prometheus",
            "--config.file=config.yml",
            "--storage.tsdb.path=data",
            f"--web.listen-address={self.address}",
        ]

    def ask(self, query: str, **parameters: object) -> list[dict]:
        return self.get("/api/v1/query", query=query, **parameters)["data"]["result"]

    def values(self, query: str, **parameters: object) -> list[float]:
        return [float(it["value"][1]) for it in self.ask(query, **parameters)]


def job(address: str, **settings: object) -> dict:
    return {"static_configs": [{"targets": [address]}], **settings}


class Alertmanager(Program):
    """It pages `pager`, for each alert by itself."""

    def __init__(self, directory: Path, pager: str) -> None:
        super().__init__(directory)
        route = {"receiver": "pager", "group_by": ["..."], "group_wait": "0s", "group_interval": "200ms"}
        self.configure({"route": route, "receivers": [{"name": "pager", "webhook_configs": [{"url": f"http://{pager}"}]}]})
        flags = [
            "--config.file=config.yml",
            "--storage.path=data",
            f"--web.listen-address={self.address}",
            "--cluster.listen-address=",
        ]
        self.command = ["prometheus-alertmanager", *flags]

    def post(self, alerts: list[dict]) -> None:
        posted = Request(f"{self.url}/api/v2/alerts", json.dumps(alerts).encode(), {"Content-Type": "application/json"})
        urlopen(posted, timeout=PATIENCE).close()

    def firing(self, name: str) -> list[dict]:
        return self.get("/api/v2/alerts", filter=f'alertname="{name}"')


class Pages:
    """The alerts of which Alertmanager has told a pager, in order."""

    def __init__(self) -> None:
        self.alerts: list[dict] = []
        self.address = ""

    def of(self, **labels: str) -> list[str]:
        return [it["status"] for it in list(self.alerts) if labels.items() <= it["labels"].items()]


@contextmanager
def paged() -> Iterator[Pages]:
    pages = Pages()

    class Handler(Quiet):
        def do_POST(self) -> None:
            pages.alerts.extend(json.loads(self.body())["alerts"])
            self.answer(200)

    with listening(Handler) as pages.address:
        yield pages


class NodeExporter(Program):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        parts = [f"--collector.{it}" for it in ("disable-defaults", "cpu", "meminfo", "loadavg")]
        self.command, self.ready_path = ["prometheus-node-exporter", f"--web.listen-address={self.address}", *parts], "/"


class Collector(Program):
    """It exports its host's metrics, and what it is sent, to each of `endpoints` with the exporter's defaults."""

    def __init__(self, directory: Path, *endpoints: str) -> None:
        super().__init__(directory)
        receivers = {
            "otlp": {"protocols": {"http": {"endpoint": self.address}}},
            "hostmetrics": {"collection_interval": "1s", "scrapers": {"cpu": {}, "memory": {}, "load": {}}},
        }
        exporters = {f"otlp_http/{at}": {"endpoint": it} for at, it in enumerate(endpoints)}
        pipelines = {"metrics": {"receivers": list(receivers), "exporters": list(exporters)}}
        service = {"telemetry": {"metrics": {"level": "none"}}, "pipelines": pipelines}
        self.configure({"receivers": receivers, "exporters": exporters, "service": service})
        self.command, self.ready_path = [COLLECTOR, "--config", "config.yml"], None

    def is_ready(self) -> bool:
        return super().is_ready() and "Everything is ready" in self.output()

    def send(self, request: dict) -> None:
        posted = Request(f"{self.url}/v1/metrics", json.dumps(request).encode(), {"Content-Type": "application/json"})
        urlopen(posted, timeout=PATIENCE).close()


@contextmanager
def dropping_answers(cluster: Cluster) -> Iterator[str]:
    """A proxy that hangs up once the first gateway has answered a new request. A retry goes to the second."""
    seen: set[bytes] = set()

    class Handler(Quiet):
        def do_POST(self) -> None:
            body = self.body()
            status, answer = cluster.request("POST", self.path, body, dict(self.headers), gateway=int(body in seen))
            if body in seen:
                self.answer(status, answer, self.headers["Content-Type"])
            seen.add(body)

    with listening(Handler) as address:
        yield f"http://{address}"
