"""What every case needs: a lab cluster of real processes, faults for it, and a verdict.

A case exits 0 if the product is right, 1 if the bug shows, and 2 if its situation could not be set up.
The binary is $INQUEST, or else target/release/inquest.
"""

from __future__ import annotations

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NoReturn

Json = dict[str, Any]
BINARY = Path(os.environ.get("INQUEST", "target/release/inquest")).resolve()


def unstaged(reason: str) -> NoReturn:
    print(f"NOT SET UP: {reason}")
    sys.exit(2)


def expect(holds: object, bug: str) -> None:
    if not holds:
        print(f"BUG: {bug}")
        sys.exit(1)


def crashed(*error: Any) -> None:
    """A mistake in a case must not pass for the bug."""
    traceback.print_exception(*error)
    print(f"NOT SET UP: {error[1]!r}", flush=True)
    os._exit(2)


sys.excepthook = crashed


def eventually(holds: Callable[[], object], seconds: float = 40) -> bool:
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            return False
        time.sleep(0.5)
    return True


def chain(nodes: int) -> list[tuple[int, int, int]]:
    return [(n, n + 1, 1) for n in range(nodes - 1)]


def root_causes(answer: Json) -> list[Json]:
    by_id = {vertex["id"]: vertex for vertex in answer["vertices"]}
    return [by_id[cause] for cause in answer["root_causes"]]


class Lab:
    def __init__(self, folder: Path) -> None:
        self.folder, self.dir = folder, folder / "cluster"

    def run(self, *args: object, timeout: float = 120) -> subprocess.CompletedProcess[str]:
        """Runs one command. Its exit code is -1 if it hangs."""
        command = [str(BINARY), *map(str, args)]
        env = {**os.environ, "INQUEST_DIR": str(self.dir)}
        try:
            return subprocess.run(command, env=env, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, -1, "", f"no reply in {timeout} s")

    def do(self, *args: object) -> str:
        done = self.run(*args)
        if done.returncode:
            unstaged(f"{args[:3]} exits {done.returncode}: {done.stderr.strip()[-200:]}")
        return done.stdout

    def ask(self, *args: object, timeout: float = 120) -> Json:
        """The command's JSON, with its exit code under "exit"."""
        done = self.run(*args, "--json", timeout=timeout)
        reply: Json = json.loads(done.stdout) if done.stdout.strip() else {"error": done.stderr}
        return {**reply, "exit": done.returncode}

    def data(self, node: str) -> Path:
        return self.dir / "nodes" / node

    def log(self, node: str) -> str:
        return (self.dir / "logs" / f"{node}.log").read_text(errors="replace")

    def pid(self, node: str) -> int | None:
        """The node's process, if it runs and belongs to this cluster."""
        try:
            pid = int((self.dir / "pids" / node).read_text())
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        except (OSError, ValueError):
            return None
        return pid if node in words and str(self.dir) in words else None

    def send(self, sign: signal.Signals, *nodes: str) -> None:
        for pid in filter(None, [self.pid(node) for node in nodes]):
            os.kill(pid, sign)

    def kill(self, *nodes: str) -> None:
        self.send(signal.SIGKILL, *nodes)
        while any(self.pid(node) for node in nodes):
            time.sleep(0.01)

    def pause(self, *nodes: str) -> None:
        self.send(signal.SIGSTOP, *nodes)

    def resume(self, *nodes: str) -> None:
        self.send(signal.SIGCONT, *nodes)

    def start(self, *nodes: str) -> None:
        self.do("lab", "start", *nodes)

    def wipe(self, node: str) -> None:
        shutil.rmtree(self.data(node))
        self.data(node).mkdir()


@contextmanager
def cluster(
    shape: int | list[tuple[int, int, int]], *flags: object, rules: str | None = None
) -> Iterator[Lab]:
    """A cluster of so many nodes, or with these links (from, to, cost). `flags` go to `lab up`."""
    with tempfile.TemporaryDirectory() as folder:
        lab = Lab(Path(folder))
        if isinstance(shape, int):
            flags = ("--nodes", shape, *flags)
        else:
            (lab.folder / "links.txt").write_text(
                "".join(f"r-{a} r-{b} {cost}\n" for a, b, cost in shape)
            )
            flags = ("--topology", lab.folder / "links.txt", *flags)
        if rules is not None:
            (lab.folder / "case.rules").write_text(rules)
            flags = ("--program", lab.folder / "case.rules", *flags)
        try:
            lab.do("lab", "up", *flags)
            yield lab
        finally:
            lab.run("lab", "down")
