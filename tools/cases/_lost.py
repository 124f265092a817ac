"""What the lost_ cases share."""

from __future__ import annotations

import json
import os
import socket
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from harness import BINARY, Json, Lab, eventually, unstaged

WRITE = "originate(10.1.0.0/16)"


def names(numbers: Iterable[int], but: Iterable[int] = ()) -> list[str]:
    return [f"r-{n}" for n in numbers if n not in but]


def witnesses(lab: Lab, node: int = 0) -> list[str]:
    nodes = lab.ask("status").get("nodes")
    return nodes[node]["witnesses"] if nodes else []


def notaries(lab: Lab) -> list[int]:
    return [n for n, node in enumerate(lab.ask("status")["nodes"]) if node["notary"]]


def start(lab: Lab, *nodes: str) -> None:
    """Starts nodes, which may rightly wait instead of recording."""
    lab.run("lab", "start", *nodes)


def confirmed(lab: Lab, node: str, write: str) -> bool:
    return lab.run("put", node, write).returncode == 0


def holds(lab: Lab, node: str, write: str) -> bool:
    return write in lab.ask("get", node, write.split("(")[0] + "(_)").get("tuples", [])


def changes(answer: Json) -> list[str]:
    return [change["tuple"] for change in answer.get("changes", [])]


class Stream:
    """A node's application socket."""

    def __init__(self, path: Path) -> None:
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
        self.socket.connect(str(path))
        self.lines, self.id = self.socket.makefile("rb"), 0
        self.lines.readline()

    def send(self, edits: list[Json], **fields: object) -> None:
        self.id += 1
        self.socket.sendall(
            json.dumps({"id": self.id, "changes": edits, **fields}).encode() + b"\n"
        )

    def write(self, edits: list[Json], until: str = "confirmed", **fields: object) -> Json:
        """Sends one batch, and gives the reply of type `until`, or else its final one."""
        self.send(edits, **fields)
        with suppress(OSError):
            for line in self.lines:
                reply: Json = json.loads(line)
                if reply.get("id") == self.id and (
                    reply["type"] == until or reply["type"] != "logged"
                ):
                    return reply
        return {"type": "no reply"}


class Site(Lab):
    """A cluster as docs/deploy.md sets it up: each node has a config and its own copy of roster.json."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.dir.mkdir()
        (self.dir / "logs").mkdir()
        self.host = "127.{}.{}.1".format(*(1 + byte % 250 for byte in os.urandom(2)))
        self.addresses: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def address(self, node: str) -> str:
        return self.addresses.get(node, f"{self.host}:{7400 + int(node[2:])}")

    def metrics(self, node: str) -> tuple[str, int]:
        return self.host, 9400 + int(node[2:])

    def found(self, nodes: list[str], *flags: object) -> None:
        (self.dir / "nodes.txt").write_text(
            "".join(f"{node} {self.address(node)}\n" for node in nodes)
        )
        self.do("roster", "init", self.dir / "nodes.txt", *flags)
        for node in nodes:
            self.install(node)

    def install(self, node: str) -> None:
        """Gives the node its config, and roster.json as it is now."""
        (self.dir / f"{node}.roster.json").write_bytes((self.dir / "roster.json").read_bytes())
        host, port = self.metrics(node)
        (self.dir / f"{node}.toml").write_text(
            f"name = '{node}'\nroster = '{node}.roster.json'\nkey = 'keys/{node}.key'\n"
            f"data = 'nodes/{node}'\nsocket = 'sockets/{node}'\nmetrics = '{host}:{port}'\n"
        )

    def launch(
        self, *nodes: str, under: Iterable[str] = (), env: dict[str, str] | None = None
    ) -> None:
        for node in nodes:
            with (self.dir / "logs" / f"{node}.log").open("ab") as log:
                command = [*under, str(BINARY), "node", "--config", str(self.dir / f"{node}.toml")]
                self.processes[node] = subprocess.Popen(
                    command, stderr=log, env={**os.environ, **(env or {})}
                )

    def pid(self, node: str) -> int | None:
        process = self.processes.get(node)
        return process.pid if process and process.poll() is None else None

    def page(self, node: str, path: str) -> str:
        """The whole HTTP reply from the node's metrics port, or nothing."""
        try:
            with socket.create_connection(self.metrics(node), timeout=5) as connection:
                connection.sendall(f"GET {path} HTTP/1.0\r\nHost: node\r\n\r\n".encode())
                return connection.makefile("rb").read().decode()
        except OSError:
            return ""

    def ready(self, *nodes: str) -> bool:
        return all(self.page(node, "/ready").split(" ")[1:2] == ["200"] for node in nodes)

    def await_ready(self, *nodes: str) -> None:
        if not eventually(lambda: self.ready(*nodes)):
            unstaged(f"{nodes} do not all record")


@contextmanager
def site() -> Iterator[Site]:
    with tempfile.TemporaryDirectory() as folder:
        made = Site(Path(folder))
        try:
            yield made
        finally:
            made.kill(*made.processes)
