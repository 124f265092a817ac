"""Faults that one machine can do to the nodes of its own lab cluster."""

import contextlib
import fcntl
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from .checks import RECOVERY_S
from .network import Network
from .product import CommandFailed, Product
from .record import COPIES, Call, Fault, Json, Setup, seconds

#: Shorter than a tick, than the hold time, than the horizon's bound, and longer than all of them.
OUTAGES_S = (0, 0, 2, 7, 12, 24)
CLOCK_OFFSETS_S = (2, -2, 60, -60, 3600, -3600)
#: A smaller cluster would too often be left without a quorum.
FEWEST_TO_LOSE_ONE = 10
#: A log's first file is full after 7 minutes. Beyond its retention it is kept for the lookback, a
#: margin and the next snapshot, and is then deleted within ten minutes.
EXPIRY_S = 1500
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def fake_clock(offset: Path) -> dict[str, str]:
    """The environment for a process whose wall clock follows `set_clock`."""
    return {
        "LD_PRELOAD": str(FAKETIME),
        "FAKETIME_TIMESTAMP_FILE": str(offset),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def set_clock(offset: Path, step_s: int) -> None:
    offset.with_suffix(".new").write_text(f"{step_s:+}\n")
    offset.with_suffix(".new").rename(offset)


def flip_bit(path: Path, offset: int, bit: int) -> None:
    with path.open("r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0] ^ 1 << bit
        os.pwrite(file.fileno(), bytes([byte]), offset)


def is_stopped(pid: int) -> bool:
    try:
        threads = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
    except (FileNotFoundError, ProcessLookupError):
        return False
    return all(thread.rpartition(") ")[2].startswith("T") for thread in threads)


class Faults:
    def __init__(
        self, product: Product, setup: Setup, seed: int, longest_s: float, network: Network | None
    ) -> None:
        self.product, self.setup, self.folder = product, setup, product.folder
        self.network = network
        self.random = random.Random(f"faults {seed}")
        self.outages = [outage for outage in OUTAGES_S if outage <= longest_s]
        #: Added to the environment of each node that is started.
        self.env: dict[str, str] = {}
        self.fault = Fault("", 0)
        #: The nodes that have not gone for good.
        self.nodes = list(setup.nodes)
        self.kinds = self._kinds()

    def _kinds(self) -> dict[str, Callable[[list[str]], None]]:
        kinds: dict[str, Callable[[list[str]], None]] = {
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
        }
        return kinds | ({"restart-with-wrong-clock": self._wrong_clock} if FAKETIME else {})

    def upgrade(self, older: Path) -> None:
        """Restarts one node after the other, which gives it this run's binary. The roster follows.

        Before each, the older release saves an answer, which this one must check at the end.
        """
        before = Product(older, self.folder, self.product.recorder, self.product.machine)
        for node in self.nodes:
            saved = self.folder / f"older-{node}.json"
            before.run("why", node, "route(_)", "--at=sealed", "--save", str(saved))
            self._make("restart", [node])
            self._await_sealed([node])
        self.product.must("roster", "upgrade")
        for saved in self.folder.glob("older-*.json"):
            check = ("check", str(saved), "--roster", str(self.folder / "roster.json"))
            self.product.attempt("a check of an older release's answer", *check, allowed=True)

    def await_expiry(self) -> None:
        """Waits until every correct node has deleted the first blocks of its log."""
        correct = [node for node in self.nodes if node not in self.setup.liars]
        first = [self._copy_at(node, node) / "00000000.blocks" for node in correct]
        fault = Fault("expiry", time.time())
        while left := [str(path) for path in first if path.exists()]:
            if time.time() > fault.start + self.setup.retention_s + EXPIRY_S:
                fault.surprise = f"{left} have not expired"
                break
            time.sleep(1)
        self.product.recorder.fault(replace(fault, end=time.time()))

    def look(self) -> None:
        """Records whether each node lives, and which disks have each log."""
        for node in self.nodes:
            self.product.note_process(node, "" if self._is_running(node) else "has died")
        keepers, now = {node: self._keepers(node) for node in self.setup.nodes}, time.time()
        self.product.recorder.call(Call(COPIES, {}, "", now, now, 0, {"keepers": keepers}))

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
                self.look()

    def all_kinds(self) -> list[str]:
        return list(self.kinds)

    def _targets(self, kind: str) -> list[str]:
        nodes, notaries = self.nodes, [one for one in self.setup.notaries if one in self.nodes]
        targets = {
            "cold-start": nodes,
            "lost-quorum": self.random.sample(notaries, len(notaries) // 2),
            "kill": self.random.sample(nodes, self.random.choice((1, 1, 3))),
            **{other: [] for other in ("rules", "settings", "access")},
        }.get(kind, [self.random.choice(nodes)])
        if kind == "rotate" and targets[0] in self.setup.liars:  # A proven liar gets no new key.
            return [next(one for one in nodes if one not in self.setup.liars)]
        return targets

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
        self._freeze(nodes)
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

    def _freeze(self, nodes: list[str]) -> None:
        """Returns once their files hold still. Threads run on for a while after SIGSTOP is sent."""
        self._signal(nodes, signal.SIGSTOP)
        while any(self._is_running(node) and not is_stopped(self._pid(node)) for node in nodes):
            time.sleep(0.001)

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

    def _wrong_clock(self, nodes: list[str]) -> None:
        """Starts a node with a wrong clock, steps it to another, and then sets it right."""
        offset = self.folder / f"{nodes[0]}.clock"
        self._stop(nodes)
        for step, step_s in enumerate([*self.random.sample(CLOCK_OFFSETS_S, 2), 0]):
            set_clock(offset, step_s)
            if step == 0:
                self._launch(nodes, fake_clock(offset))
                self._go_on_as("clock")
            time.sleep(4 if step_s else 1)

    @contextlib.contextmanager
    def _also(self, kind: str, nodes: list[str]) -> Iterator[None]:
        """Records a part of the fault that strikes other nodes, and excuses less."""
        fault = Fault(kind, time.time(), targets=nodes)
        try:
            yield
        finally:
            # They are started in several steps, so none is known to be silent throughout.
            fault.undone, fault.end = fault.start, time.time()
            self.product.recorder.fault(fault)

    def _rows(self) -> list[Json]:
        """The nodes in `status`, which can fail just after a fault."""
        deadline = time.time() + RECOVERY_S
        while not (rows := json.loads(self.product.run("status")[1] or "{}").get("nodes")):
            if time.time() > deadline:
                raise CommandFailed(f"`inquest status` has failed for {RECOVERY_S} s")
            time.sleep(0.3)
        return [row for row in rows if row["name"] in self.nodes]

    def _witnesses(self, node: str) -> list[str]:
        named = (one for row in self._rows() if row["name"] == node for one in row["witnesses"])
        return [witness for witness in named if witness in self.nodes]

    def _await_sealed(self, nodes: list[str]) -> None:
        """Whether they come back in time is for the judge to say."""
        now, correct = time.time(), set(nodes) - set(self.setup.liars)
        while time.time() < now + RECOVERY_S:
            if correct <= {r["name"] for r in self._rows() if seconds(r["sealed_until"]) > now}:
                return
            time.sleep(0.3)

    def _correct_node(self) -> str:
        return self.random.choice([one for one in self.nodes if one not in self.setup.liars])

    def _forbidden_input(self) -> str:
        """No client gives it, so the judge objects if a ledger ever lists it."""
        return f"deny({self.nodes[0]}, 10.254.0.1/32)"

    def _keepers(self, node: str) -> list[str]:
        """A node that has deleted its copy keeps the empty folder."""
        return [one for one in self.nodes if any(self._copy_at(one, node).glob("*.blocks"))]

    def _copy_at(self, keeper: str, owner: str) -> Path:
        return self._data(keeper) / "logs" / str(self.setup.nodes.index(owner))

    def _own_log(self, node: str) -> Path:
        return max(self._copy_at(node, node).glob("*.blocks"))

    def _damage_own_log(self, node: str, bytes_from_end: int) -> None:
        path = self._own_log(node)
        flip_bit(path, max(0, path.stat().st_size - bytes_from_end), self.random.randrange(8))

    def _copy(self, nodes: list[str], copy: Path) -> None:
        self._freeze(nodes)
        shutil.copytree(self._data(nodes[0]), copy)
        self._resume(nodes)

    def _start_later(self, nodes: list[str]) -> None:
        time.sleep(self.random.choice(self.outages))
        self._start(nodes)

    def _start(self, nodes: list[str]) -> None:
        self.fault.undone = time.time()
        self._launch(nodes, self.env)

    def _launch(self, nodes: list[str], env: dict[str, str]) -> None:
        """Each runs under its machine's group id, once a firewall tells machines apart."""
        groups = self.network.groups if self.network else {}
        group_of = {node: groups.get(self.setup.machines[node]) for node in nodes}

        def start(group: int | None) -> None:
            some = (node for node in nodes if group_of[node] == group)
            self.product.must("lab", "start", *some, env=env, group=group)

        with ThreadPoolExecutor(len(self.setup.nodes)) as pool:
            list(pool.map(start, set(group_of.values())))

    def _stop(self, nodes: list[str], number: int = signal.SIGKILL) -> None:
        self._signal(nodes, number)
        while any(self._is_running(node) for node in nodes):
            time.sleep(0.01)

    def _signal(self, nodes: list[str], number: int) -> None:
        for node in filter(self._is_running, nodes):
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._pid(node), number)

    def _pid(self, node: str) -> int:
        return int((self.folder / "pids" / node).read_text())

    def _is_running(self, node: str) -> bool:
        """A node locks its pid file while it lives, so a stale pid is never signalled."""
        with (self.folder / "pids" / node).open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
            # Closing is not enough, while a child that another thread starts has the file too.
            fcntl.flock(file, fcntl.LOCK_UN)
        return False

    def _data(self, node: str) -> Path:
        return self.folder / "nodes" / node
