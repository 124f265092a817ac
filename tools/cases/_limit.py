"""Helpers for the limit_ cases: a fast writer, and what a process uses."""

from __future__ import annotations

import json
import os
import socket
import threading
import time
from collections.abc import Iterable
from pathlib import Path

from harness import Json, Lab

CONTROL = os.environ.get("CONTROL") == "1"


def prefix(n: int) -> str:
    return f"{20 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24"


def cpu_seconds(pid: int | None) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Writer:
    """A connection that sends batches without waiting, and counts the replies."""

    def __init__(self, place: Lab | Path, node: str = "") -> None:
        """`place` is a socket, or the lab that has this node."""
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(str(place if isinstance(place, Path) else place.dir / "sockets" / node))
        self.sent = self.logged = self.confirmed = 0
        self.rejected: list[Json] = []
        self.other: list[Json] = []
        self.time, self.is_open = "", True
        threading.Thread(target=self.read, daemon=True).start()

    def read(self) -> None:
        try:
            for line in self.socket.makefile("rb"):
                reply = json.loads(line)
                if reply["type"] == "logged":
                    self.rejected += reply["rejected"]
                    self.time = reply["time"]
                    self.logged += 1
                elif reply["type"] == "confirmed":
                    self.confirmed += 1
                elif reply["type"] != "hello":
                    self.other.append(reply)
        except OSError:
            pass
        self.is_open = False

    def batch(self, changes: list[Json], **fields: object) -> None:
        self.sent += 1
        line = json.dumps({"id": self.sent, "changes": changes, **fields}, separators=(",", ":"))
        self.socket.sendall(line.encode() + b"\n")

    def give(
        self, tuples: Iterable[str], verb: str = "put", each: int = 4000, **fields: object
    ) -> None:
        changes = [{verb: it} for it in tuples]
        for start in range(0, len(changes), each):
            self.batch(changes[start : start + each], **fields)

    def wait(self, seconds: float = 60, until: str = "confirmed") -> bool:
        deadline = time.time() + seconds
        while getattr(self, until) < self.sent:
            if time.time() > deadline or not self.is_open:
                return False
            time.sleep(0.02)
        return True
