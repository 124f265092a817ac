"""Faults that one machine can do to the nodes of its own lab cluster."""

import contextlib
import fcntl
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from .product import CommandFailed, Product
from .record import Fault, Setup

#: Shorter than a tick, than the hold time, than the horizon's bound, and longer than all of them.
OUTAGES_S = (0, 0, 2, 7, 12, 24)
CLOCK_OFFSETS_S = (2, -2, 60, -60, 3600, -3600)
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


class Faults:
    def __init__(self, product: Product, setup: Setup, seed: int, longest_s: float) -> None:
        self.product, self.setup, self.folder = product, setup, product.folder
        self.random = random.Random(f"faults {seed}")
        self.outages = [outage for outage in OUTAGES_S if outage <= longest_s]
        self.upgrades = 0
        self.kinds: dict[str, Callable[[list[str]], None]] = {
            "kill": self._kill,
            "pause": self._pause,
            "empty-disk": self._empty_disk,
            "old-copy": self._old_copy,
            "flipped-bits": self._flipped_bits,
            "cold-start": self._kill,
            "lost-quorum": self._pause,
            "second-process": self._second_process,
            "rotate": self._rotate,
            "quarantine": self._quarantine,
            "rules": self._rules,
        }
        if FAKETIME:
            self.kinds["restart-with-wrong-clock"] = self._wrong_clock

    def make(self, duration_s: float, kinds: list[str]) -> None:
        """Goes through the kinds in random order, one at a time, again and again."""
        deadline = time.time() + duration_s
        kinds = kinds or list(self.kinds)
        while True:
            for kind in self.random.sample(kinds, len(kinds)):
                if time.time() > deadline:
                    return
                self._make(kind)
                time.sleep(self.random.choice(self.outages) / 2)

    def _make(self, kind: str) -> None:
        nodes, notaries = self.setup.nodes, self.setup.notaries
        targets = {
            "cold-start": nodes,
            "lost-quorum": self.random.sample(notaries, len(notaries) // 2),
            "kill": self.random.sample(nodes, self.random.choice((1, 1, 3))),
            "rules": [],
        }.get(kind, [self.random.choice(nodes)])
        fault = Fault(kind, time.time(), 0, targets)
        try:
            self.kinds[kind](targets)
        except CommandFailed as failure:
            fault.surprise = str(failure)
        fault.end = time.time()
        self.product.recorder.fault(fault)

    def _kill(self, nodes: list[str]) -> None:
        self._stop(nodes)
        self._start_later(nodes)

    def _pause(self, nodes: list[str]) -> None:
        self._signal(nodes, signal.SIGSTOP)
        time.sleep(0.5 + self.random.choice(self.outages))
        self._signal(nodes, signal.SIGCONT)

    def _empty_disk(self, nodes: list[str]) -> None:
        self._stop(nodes)
        shutil.rmtree(self._data(nodes[0]))
        self._start_later(nodes)

    def _old_copy(self, nodes: list[str]) -> None:
        data, copy = self._data(nodes[0]), self.folder / "backup"
        self._signal(nodes, signal.SIGSTOP)
        shutil.copytree(data, copy)
        self._signal(nodes, signal.SIGCONT)
        time.sleep(2 + self.random.choice(self.outages))
        self._stop(nodes)
        shutil.rmtree(data)
        copy.rename(data)
        self._start(nodes)

    def _flipped_bits(self, nodes: list[str]) -> None:
        """Flips ten bits in a running node's files, which it then meets at a read or a start."""
        self._signal(nodes, signal.SIGSTOP)
        files = sorted(path for path in self._data(nodes[0]).rglob("*") if path.is_file())
        sizes = [path.stat().st_size for path in files]
        for path in self.random.choices(files, sizes, k=10):
            with path.open("r+b") as file:
                offset = self.random.randrange(path.stat().st_size)
                byte = os.pread(file.fileno(), 1, offset)[0] ^ 1 << self.random.randrange(8)
                os.pwrite(file.fileno(), bytes([byte]), offset)
        self._signal(nodes, signal.SIGCONT)
        if self.random.random() < 0.5:
            self._kill(nodes)

    def _second_process(self, nodes: list[str]) -> None:
        code, _, error = self.product.run("node", nodes[0])
        if code != 1 or "another process" not in error:
            raise CommandFailed(f"a second process on one folder exited with {code}: {error}")

    def _rotate(self, nodes: list[str]) -> None:
        self.product.must("roster", "rotate", nodes[0])
        time.sleep(1)
        self._kill(nodes)

    def _quarantine(self, nodes: list[str]) -> None:
        self.product.must("roster", "quarantine", nodes[0])
        time.sleep(2 + self.random.choice(self.outages))
        self._stop(nodes)
        shutil.rmtree(self._data(nodes[0]))
        self.product.must("roster", "readmit", nodes[0])
        self._start(nodes)

    def _rules(self, _: list[str]) -> None:
        """Adds a table that every node fills from what stands, and keeps up from then on."""
        self.upgrades += 1
        command = [str(self.product.binary), "rules", "standard"]
        text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        for number in range(self.upgrades):
            text += f"\nderived own{number}(prefix: prefix).\n"
            text += f"rule owns{number}: own{number}(Prefix) :- originate(Prefix).\n"
        path = self.folder / "upgrade.rules"
        path.write_text(text)
        self.product.must("roster", "rules", str(path))

    def _wrong_clock(self, nodes: list[str]) -> None:
        """Starts a node with a wrong clock, steps it to another, and then sets it right."""
        offset = self.folder / f"{nodes[0]}.clock"
        env = {
            "LD_PRELOAD": str(FAKETIME),
            "FAKETIME_TIMESTAMP_FILE": str(offset),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        self._stop(nodes)
        for step, seconds in enumerate([*self.random.sample(CLOCK_OFFSETS_S, 2), 0]):
            offset.with_suffix(".new").write_text(f"{seconds:+}\n")
            offset.with_suffix(".new").rename(offset)
            if step == 0:
                self.product.must("lab", "start", *nodes, env=env)
            time.sleep(4 if seconds else 1)

    def _start_later(self, nodes: list[str]) -> None:
        time.sleep(self.random.choice(self.outages))
        self._start(nodes)

    def _start(self, nodes: list[str]) -> None:
        self.product.must("lab", "start", *nodes)

    def _stop(self, nodes: list[str]) -> None:
        self._signal(nodes, signal.SIGKILL)
        while any(self._is_running(node) for node in nodes):
            time.sleep(0.01)

    def _signal(self, nodes: list[str], number: int) -> None:
        for node in filter(self._is_running, nodes):
            with contextlib.suppress(ProcessLookupError):
                os.kill(int((self.folder / "pids" / node).read_text()), number)

    def _is_running(self, node: str) -> bool:
        """A node locks its pid file while it lives, so a stale pid is never signalled."""
        with (self.folder / "pids" / node).open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    def _data(self, node: str) -> Path:
        return self.folder / "nodes" / node
