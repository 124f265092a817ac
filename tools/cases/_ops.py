"""A cluster that is deployed as docs/deploy.md says: each node has its own config, key, roster file and /ready.

Release 0.5.0 is $INQUEST_OLD, and 0.3.0 is $INQUEST_OLDER.
"""

from __future__ import annotations

import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import BINARY, Json, eventually, unstaged

CONTROL = os.environ.get("CONTROL") == "1"


def stamp(seconds: float) -> str:
    return (
        time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(seconds)) + f".{int(seconds % 1 * 1000):03}Z"
    )


class Site:
    """Node r-N has a loopback address of its own. `dir` is the operator's folder."""

    def __init__(self, folder: Path, binary: Path) -> None:
        self.folder, self.dir, self.binary = folder, folder / "operator", binary
        draw = random.SystemRandom()
        self.net = f"127.{draw.randrange(2, 250)}.{draw.randrange(250)}"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.dir.mkdir()

    def host(self, node: str) -> str:
        return f"{self.net}.{int(node[2:]) + 1}"

    def address(self, node: str) -> str:
        return f"{self.host(node)}:7400"

    def home(self, node: str) -> Path:
        return self.folder / node

    def data(self, node: str) -> Path:
        return self.home(node) / "data"

    def log(self, node: str) -> str:
        return (self.home(node) / "log").read_text(errors="replace")

    def command(self, *args: object, folder: Path | None = None) -> list[str]:
        return [str(self.binary), "--dir", str(folder or self.dir), *map(str, args)]

    def run(
        self, *args: object, timeout: float = 120, folder: Path | None = None
    ) -> subprocess.CompletedProcess[str]:
        command = self.command(*args, folder=folder)
        try:
            return subprocess.run(
                command, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, -1, "", f"no reply in {timeout} s")

    def do(self, *args: object) -> str:
        done = self.run(*args)
        if done.returncode:
            unstaged(
                f"{args[:3]} exits {done.returncode}: {(done.stdout + done.stderr).strip()[-300:]}"
            )
        return done.stdout

    def ask(self, *args: object, timeout: float = 120, folder: Path | None = None) -> Json:
        done = self.run(*args, "--json", timeout=timeout, folder=folder)
        reply: Json = json.loads(done.stdout) if done.stdout.strip() else {"error": done.stderr}
        return {**reply, "exit": done.returncode}

    def install(self, node: str) -> None:
        """Gives the node its config, its latest key and the operator's roster.json."""
        home = self.home(node)
        home.mkdir(exist_ok=True)
        shutil.copy(self.dir / "roster.json", home / "roster.json")
        shutil.copy(self.dir / "keys" / f"{node}.key", home / "node.key")
        (home / "node.toml").write_text(
            f'name = "{node}"\nroster = "roster.json"\nkey = "node.key"\ndata = "data"\n'
            f'socket = "app.sock"\nmetrics = "{self.host(node)}:9400"\n'
        )

    def start(self, *nodes: str, binary: Path | None = None) -> None:
        for node in nodes:
            command = [
                str(binary or self.binary),
                "node",
                "--config",
                str(self.home(node) / "node.toml"),
            ]
            with open(self.home(node) / "log", "ab") as log:
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def runs(self, node: str) -> bool:
        return node in self.processes and self.processes[node].poll() is None

    def send(self, sign: signal.Signals, *nodes: str) -> None:
        for node in filter(self.runs, nodes):
            self.processes[node].send_signal(sign)

    def stop(self, *nodes: str, sign: signal.Signals = signal.SIGTERM) -> None:
        self.send(sign, *nodes)
        for node in nodes:
            if node in self.processes:
                self.processes.pop(node).wait(30)

    def kill(self, *nodes: str) -> None:
        self.stop(*nodes, sign=signal.SIGKILL)

    def wipe(self, *nodes: str) -> None:
        for node in nodes:
            shutil.rmtree(self.data(node), ignore_errors=True)

    def page(self, node: str, path: str) -> tuple[int, str]:
        connection = http.client.HTTPConnection(self.host(node), 9400, timeout=2)
        try:
            connection.request("GET", path)
            reply = connection.getresponse()
            return reply.status, reply.read().decode().strip()
        except (OSError, http.client.HTTPException):
            return 0, "no reply"
        finally:
            connection.close()

    def metrics(self, node: str) -> dict[str, float]:
        lines = [
            line.split()
            for line in self.page(node, "/metrics")[1].splitlines()
            if line.startswith("inquest_")
        ]
        return {name: float(value) for name, value in lines}

    def is_ready(self, *nodes: str, seconds: float = 60) -> bool:
        return eventually(
            lambda: all(self.page(node, "/ready")[0] == 200 for node in nodes), seconds
        )

    def await_ready(self, *nodes: str) -> None:
        if not self.is_ready(*nodes):
            unstaged(f"not ready: {[(node, self.page(node, '/ready')) for node in nodes]}")

    def notaries(self) -> list[str]:
        return [node["name"] for node in self.ask("roster", "show")["nodes"] if node["notary"]]


def names(count: int) -> list[str]:
    return [f"r-{n}" for n in range(count)]


@contextmanager
def deployed(
    count: int, *flags: object, binary: Path = BINARY, racks: int = 0, rules: str = ""
) -> Iterator[Site]:
    """So many running nodes. `flags` go to `roster init`."""
    with tempfile.TemporaryDirectory() as folder:
        site = Site(Path(folder), binary)
        lines = [
            f"{it} {site.address(it)}" + (f" rack=k{n % racks}" if racks else "")
            for n, it in enumerate(names(count))
        ]
        (site.folder / "nodes.txt").write_text("\n".join(lines) + "\n")
        if rules:
            (site.folder / "case.rules").write_text(rules)
            flags = ("--program", site.folder / "case.rules", *flags)
        try:
            site.do("roster", "init", site.folder / "nodes.txt", *flags)
            for node in names(count):
                site.install(node)
                site.start(node)
            site.await_ready(*names(count))
            yield site
        finally:
            site.kill(*list(site.processes))
