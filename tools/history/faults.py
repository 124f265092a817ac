"""Faults that one machine can do to the nodes of its own lab cluster."""

import contextlib
import fcntl
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from .checks import RECOVERY_S
from .product import CommandFailed, Product
from .record import Fault, Setup

#: Shorter than a tick, than the hold time, than the horizon's bound, and longer than all of them.
OUTAGES_S = (0, 0, 2, 7, 12, 24)
CLOCK_OFFSETS_S = (2, -2, 60, -60, 3600, -3600)
#: A smaller cluster would too often be left without a quorum.
FEWEST_TO_LOSE_ONE = 10
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def fake_clock(offset: Path) -> dict[str, str]:
    """The environment for a process whose wall clock follows `set_clock`."""
    return {
        "LD_PRELOAD": str(FAKETIME),
        "FAKETIME_TIMESTAMP_FILE": str(offset),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def set_clock(offset: Path, seconds: int) -> None:
    offset.with_suffix(".new").write_text(f"{seconds:+}\n")
    offset.with_suffix(".new").rename(offset)


def flip_bit(path: Path, offset: int, bit: int) -> None:
    with path.open("r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0] ^ 1 << bit
        os.pwrite(file.fileno(), bytes([byte]), offset)


class Faults:
    def __init__(self, product: Product, setup: Setup, seed: int, longest_s: float) -> None:
        self.product, self.setup, self.folder = product, setup, product.folder
        self.random = random.Random(f"faults {seed}")
        self.outages = [outage for outage in OUTAGES_S if outage <= longest_s]
        self.upgrades = 0
        #: Added to the environment of each node that is started.
        self.env: dict[str, str] = {}
        self.fault = Fault("", 0)
        self.kinds: dict[str, Callable[[list[str]], None]] = {
            "kill": self._kill,
            "restart": self._restart,
            "pause": self._pause,
            "empty-disk": self._empty_disk,
            "old-copy": self._old_copy,
            "flipped-bits": self._flipped_bits,
            "cold-start": self._kill,
            "lost-quorum": self._pause,
            "second-process": self._second_process,
            "twin": self._twin,
            "rotate": self._rotate,
            "quarantine": self._quarantine,
            "rules": self._rules,
        }
        #: The nodes that have not gone for good.
        self.nodes = list(setup.nodes)
        if len(self.nodes) >= FEWEST_TO_LOSE_ONE:
            self.kinds["gone"] = self._gone
        if FAKETIME:
            self.kinds["restart-with-wrong-clock"] = self._wrong_clock

    def make(self, duration_s: float, kinds: list[str], aimed: list[str]) -> None:
        """Goes through the kinds in random order, one at a time, again and again.

        `aimed` is kept at the targets, from the pause before a fault until it has been undone.
        """
        deadline = time.time() + duration_s
        kinds = kinds or self.all_kinds()
        while True:
            for kind in self.random.sample(kinds, len(kinds)):
                if time.time() > deadline:
                    return
                aimed[:] = targets = self._targets(kind)
                time.sleep(self.random.choice(self.outages) / 2)
                self._make(kind, targets)

    def all_kinds(self) -> list[str]:
        return list(self.kinds)

    def _targets(self, kind: str) -> list[str]:
        nodes, notaries = self.nodes, [one for one in self.setup.notaries if one in self.nodes]
        return {
            "cold-start": nodes,
            "lost-quorum": self.random.sample(notaries, len(notaries) // 2),
            "kill": self.random.sample(nodes, self.random.choice((1, 1, 3))),
            "rules": [],
            "gone": [self.random.choice([one for one in nodes if one not in self.setup.liars])],
        }.get(kind, [self.random.choice(nodes)])

    def _make(self, kind: str, targets: list[str]) -> None:
        self.fault = Fault(kind, time.time(), targets=targets)
        try:
            self.kinds[kind](targets)
        except CommandFailed as failure:
            self.fault.surprise = str(failure)
        self._go_on_as("")

    def _go_on_as(self, kind: str) -> None:
        """Records the fault so far and begins another, so that none excuses more than it did."""
        now = time.time()
        if self.fault.kind:
            self.product.recorder.fault(replace(self.fault, end=now))
        self.fault = Fault(kind, now, targets=self.fault.targets)

    def _kill(self, nodes: list[str]) -> None:
        self._stop(nodes)
        self._start_later(nodes)

    def _restart(self, nodes: list[str]) -> None:
        self._stop(nodes, signal.SIGTERM)
        self._start_later(nodes)

    def _pause(self, nodes: list[str]) -> None:
        self._signal(nodes, signal.SIGSTOP)
        time.sleep(0.5 + self.random.choice(self.outages))
        self._resume(nodes)

    def _empty_disk(self, nodes: list[str]) -> None:
        self._stop(nodes)
        shutil.rmtree(self._data(nodes[0]))
        self._start_later(nodes)

    def _old_copy(self, nodes: list[str]) -> None:
        data, copy = self._data(nodes[0]), self.folder / "backup"
        self.fault.kind = "pause"
        self._copy(nodes, copy)
        self._go_on_as("")
        time.sleep(2 + self.random.choice(self.outages))
        self._go_on_as("old-copy")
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
            flip_bit(path, self.random.randrange(path.stat().st_size), self.random.randrange(8))
        self._resume(nodes)
        if self.random.random() < 0.5:
            self._kill(nodes)

    def _second_process(self, nodes: list[str]) -> None:
        code, _, error = self.product.run("node", nodes[0])
        if code != 1 or "another process" not in error:
            raise CommandFailed(f"a second process on one folder exited with {code}: {error}")

    def _twin(self, nodes: list[str]) -> None:
        """Runs a second process with a node's key, on an empty folder or a copy of the node's."""
        folder = self.folder / "twin"
        if self.random.random() < 0.5:
            self._copy(nodes, folder)
        for_s = 3 + self.random.choice(self.outages)
        # While the first process is paused, the twin can take the log from it.
        resume = threading.Timer(self.random.choice((0, for_s - 2)), self._resume, [nodes])
        self._signal(nodes, signal.SIGSTOP)
        resume.start()
        try:
            self._run_twin(nodes[0], folder, for_s)
        finally:
            resume.join()

    def _resume(self, nodes: list[str]) -> None:
        self._signal(nodes, signal.SIGCONT)

    def _run_twin(self, node: str, folder: Path, for_s: float) -> None:
        config = self.folder / "twin.toml"
        config.write_text(
            f'name = "{node}"\nroster = "roster.json"\nkey = "keys/{node}.key"\n'
            f'data = "{folder.name}"\nlisten = "127.0.0.1:0"\n'
        )
        command = [str(self.product.binary), "node", "--config", str(config)]
        with (
            (self.folder / "logs" / f"{node}.twin.log").open("a") as log,
            subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log) as twin,
        ):
            try:
                code = twin.wait(for_s)
            except subprocess.TimeoutExpired:
                code = None
            finally:
                twin.kill()
        shutil.rmtree(folder, ignore_errors=True)
        if code is not None:
            raise CommandFailed(f"the twin exited with {code}")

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

    def _gone(self, nodes: list[str]) -> None:
        """The first time, a node and its disk go for good, and it is retired a while later."""
        self.fault.kind = ""
        if self.nodes == self.setup.nodes:
            self.product.recorder.fault(Fault("gone", time.time(), targets=nodes))
            self._stop(nodes)
            shutil.rmtree(self._data(nodes[0]))
            self.nodes = [node for node in self.nodes if node not in nodes]
            time.sleep(RECOVERY_S)
            self._go_on_as("retire")
            self.product.must("roster", "retire", nodes[0])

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
        self._stop(nodes)
        for step, seconds in enumerate([*self.random.sample(CLOCK_OFFSETS_S, 2), 0]):
            set_clock(offset, seconds)
            if step == 0:
                self.product.must("lab", "start", *nodes, env=fake_clock(offset))
                self._go_on_as("clock")
            time.sleep(4 if seconds else 1)

    def _copy(self, nodes: list[str], copy: Path) -> None:
        self._signal(nodes, signal.SIGSTOP)
        shutil.copytree(self._data(nodes[0]), copy)
        self._resume(nodes)

    def _start_later(self, nodes: list[str]) -> None:
        time.sleep(self.random.choice(self.outages))
        self._start(nodes)

    def _start(self, nodes: list[str]) -> None:
        self.fault.undone = time.time()
        self.product.must("lab", "start", *nodes, env=self.env)

    def _stop(self, nodes: list[str], number: int = signal.SIGKILL) -> None:
        self._signal(nodes, number)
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
