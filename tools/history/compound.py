"""Faults of several steps, aimed at writes that are not yet sealed, and two faults at once."""

import contextlib
import copy
import json
import shutil
import signal
import socket
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from .checks import HORIZON_S, RECOVERY_S
from .faults import (
    CLOCK_OFFSETS_S,
    FAKETIME,
    FEWEST_TO_LOSE_ONE,
    Faults,
    fake_clock,
    flip_bit,
    set_clock,
)
from .product import CommandFailed, Product
from .record import Fault, Setup

#: For clients to get some writes confirmed.
WRITING_S = 3
#: More than a node keeps in memory of the blocks that no witness has.
BACKLOG_BYTES = 19 << 20
PADDING_TIMEOUT_S = 40
#: Longer than the hold time.
FLEET_PAUSE_S = 8
#: Overload leaves no more copies of a log than this.
MOST_COPIES = 6
#: What can go on beside one of these faults, at a node that it leaves alone or at all of them.
BESIDE = ("every-clock", "kill", "pause")


class CompoundFaults(Faults):
    """Also takes a kind such as `late-witnesses+every-clock`, for both at once."""

    def __init__(self, product: Product, setup: Setup, seed: int, longest_s: float) -> None:
        super().__init__(product, setup, seed, longest_s)
        aimed = {
            "late-witnesses": self._late_witnesses,
            "one-backup": self._one_backup,
            "twin-beyond-partition": self._twin_beyond_partition,
            "damaged-backlog": self._damaged_backlog,
        }
        self.kinds |= aimed | {"pause-all": self._pause_all, "old-notaries": self._old_notaries}
        if len(self.nodes) >= FEWEST_TO_LOSE_ONE:
            self.kinds["total-loss"] = self._total_loss
        self.has_lost_a_log = False
        if FAKETIME:
            self.kinds["every-clock"] = self._every_clock
        beside = [kind for kind in BESIDE if kind in self.kinds]
        self.pairs = [f"{kind}+{self.random.choice(beside)}" for kind in aimed]
        #: The node that the second fault of a pair strikes.
        self.bystanders: list[str] = []

    def all_kinds(self) -> list[str]:
        return [*self.kinds, *self.pairs]

    def _make(self, kind: str, targets: list[str]) -> None:
        first, _, second = kind.partition("+")
        if "every-clock" in (first, second) and not self.env:
            self.env = fake_clock(self.folder / "fleet.clock")
            set_clock(self.folder / "fleet.clock", 0)
            super()._make("cold-start", self.nodes)
        if not second:
            return super()._make(first, targets)
        spared = {*targets, *self._witnesses(targets[0]), *self.setup.notaries}
        free = [node for node in self.nodes if node not in spared]
        self.bystanders = self.random.sample(free, min(1, len(free)))
        other = copy.copy(self)
        other.kinds = {
            "every-clock": other._every_clock,
            "kill": other._kill,
            "pause": other._pause,
        }
        beside = threading.Timer(WRITING_S, Faults._make, [other, second, self.bystanders])
        if self.bystanders or second == "every-clock":
            beside.start()
        super()._make(first, targets)
        if beside.is_alive():
            beside.join()
        self.bystanders = []

    def _late_witnesses(self, nodes: list[str]) -> None:
        """A node comes back before its witnesses, on a disk that lacks writes that it confirmed."""
        data, backup = self._data(nodes[0]), self.folder / "backup"
        with self._confirming_unsealed(nodes, backup) as (witnesses, notaries):
            self._go_on_as(self.random.choice(("old-copy", "empty-disk", "flipped-bits")))
            with self._also("kill", witnesses):
                self._stop([*nodes, *witnesses])
                if self.fault.kind == "flipped-bits":
                    self._damage_own_log(nodes[0], self.random.randrange(1, 2_000))
                else:
                    shutil.rmtree(data)
                if self.fault.kind == "old-copy":
                    backup.rename(data)
                self._start([*nodes, *notaries])
                self._start_later(witnesses)
        shutil.rmtree(backup, ignore_errors=True)

    def _one_backup(self, nodes: list[str]) -> None:
        """A node and two of its witnesses go back to one backup. The third is correct and late."""
        backups = {nodes[0]: self.folder / "backup"}
        with self._confirming_unsealed(nodes, backups[nodes[0]]) as (witnesses, notaries):
            late = [one for one in witnesses if one not in self.setup.liars][-1:]
            early = [one for one in witnesses if one not in late]
            began = time.time()
            with self._also("pause", early):
                for witness in early:
                    backups[witness] = self.folder / f"backup-{witness}"
                    self._copy([witness], backups[witness])
            time.sleep(WRITING_S)
            self._go_on_as("old-copy")
            with self._also("old-copy", early), self._also("kill", late):
                self._stop([*nodes, *witnesses])
                stopped = time.time()
                for node, backup in backups.items():
                    shutil.rmtree(self._data(node))
                    backup.rename(self._data(node))
                self._start([*backups, *notaries])
                self._start_later(late)
        # The next fault must not take the last copy before the node has read it.
        time.sleep(HORIZON_S)
        self.product.recorder.fault(Fault("last-copy", began, time.time(), nodes, undone=stopped))

    def _twin_beyond_partition(self, nodes: list[str]) -> None:
        """The original has its witnesses, and then a twin has the rest. The sides run in turn."""
        folder = self.folder / "twin"
        with self._confirming_unsealed(nodes, folder) as (witnesses, notaries):
            self._go_on_as("twin")
            with self._also("pause", witnesses):
                self._signal([*nodes, *witnesses], signal.SIGSTOP)
                try:
                    self._start(notaries)
                    self._run_twin(nodes[0], folder, 8 + self.random.choice(self.outages))
                finally:
                    self._resume([*nodes, *witnesses])

    def _damaged_backlog(self, nodes: list[str]) -> None:
        """A node that is alone logs more than it can keep in memory, and its disk damages that."""
        others = [node for node in self.nodes if node not in (*nodes, *self.bystanders)]
        self.fault.kind = "flipped-bits"
        with self._also("pause", others):
            self._signal(others, signal.SIGSTOP)
            try:
                self._pad(nodes[0])
                self._damage_own_log(nodes[0], self.random.randrange(1, 1 << 20))
            finally:
                self._resume(others)
        time.sleep(4 * WRITING_S)
        self._kill(nodes)

    def _pause_all(self, _: list[str]) -> None:
        """Every node is late at once, which must not make logs multiply."""
        self.fault.kind, self.fault.targets = "pause", self.nodes
        before = {node: len(self._keepers(node)) for node in self.nodes}
        self._signal(self.nodes, signal.SIGSTOP)
        time.sleep(FLEET_PAUSE_S)
        self._resume(self.nodes)
        self._go_on_as("catching-up")
        time.sleep(FLEET_PAUSE_S)
        for node in self.nodes:
            if len(keepers := self._keepers(node)) > max(MOST_COPIES, before[node]):
                raise CommandFailed(f"after a pause of the fleet, {keepers} keep the log of {node}")

    def _old_notaries(self, _: list[str]) -> None:
        """Only two notaries are up, on disks that know nothing of the latest seals."""
        old = self.random.sample([one for one in self.setup.notaries if one in self.nodes], 2)
        self.fault.kind, self.fault.targets = "pause", old
        for node in old:
            self._copy([node], self.folder / f"backup-{node}")
        self._go_on_as("")
        time.sleep(HORIZON_S)
        self._go_on_as("old-copy")
        with self._also("kill", self.nodes):
            self._stop(self.nodes)
            for node in old:
                shutil.rmtree(self._data(node))
                (self.folder / f"backup-{node}").rename(self._data(node))
            self._start(old)
            time.sleep(WRITING_S)
            self._start([node for node in self.nodes if node not in old])

    def _total_loss(self, nodes: list[str]) -> None:
        """The first time, every copy of a correct node's log goes, and an operator accepts that."""
        self.fault.kind = ""
        if self.has_lost_a_log or nodes[0] in self.setup.liars:
            return
        self.has_lost_a_log, self.fault.kind = True, "total-loss"
        with self._also("kill", self.nodes):
            self._stop(self.nodes)
            for keeper in self._keepers(nodes[0]):
                shutil.rmtree(self._copy_at(keeper, nodes[0]))
            shutil.rmtree(self._data(nodes[0]))
            self._start(self.nodes)
        time.sleep(RECOVERY_S)
        self.fault.undone = self.fault.start
        self.product.must("accept-loss", nodes[0], "--why", "every copy is gone")

    def _keepers(self, node: str) -> list[str]:
        return [one for one in self.nodes if self._copy_at(one, node).exists()]

    def _copy_at(self, keeper: str, owner: str) -> Path:
        return self._data(keeper) / "logs" / str(self.setup.nodes.index(owner))

    def _every_clock(self, _: list[str]) -> None:
        self.fault.kind, self.fault.offset_s = "clock", self.random.choice(CLOCK_OFFSETS_S)
        set_clock(self.folder / "fleet.clock", self.fault.offset_s)
        time.sleep(self.random.uniform(2, 8))
        set_clock(self.folder / "fleet.clock", 0)

    @contextlib.contextmanager
    def _confirming_unsealed(
        self, nodes: list[str], backup: Path
    ) -> Iterator[tuple[list[str], list[str]]]:
        """Stops sealing, backs a node up, and lets it confirm writes.

        Gives its witnesses, and the notaries that were killed.
        """
        witnesses = self._witnesses(nodes[0])
        notaries = [
            n for n in self.setup.notaries if n in self.nodes and n not in witnesses + nodes
        ]
        with self._also("kill", notaries):
            self._stop(notaries)
            self.fault.kind = "pause"
            self._copy(nodes, backup)
            time.sleep(WRITING_S)
            yield witnesses, notaries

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

    def _witnesses(self, node: str) -> list[str]:
        rows = json.loads(self.product.run("status")[1] or "{}").get("nodes", [])
        named = (one for row in rows if row["name"] == node for one in row["witnesses"])
        return [witness for witness in named if witness in self.nodes]

    def _own_log(self, node: str) -> Path:
        return max(self._copy_at(node, node).glob("*.blocks"))

    def _damage_own_log(self, node: str, bytes_from_end: int) -> None:
        path = self._own_log(node)
        flip_bit(path, max(0, path.stat().st_size - bytes_from_end), self.random.randrange(8))

    def _pad(self, node: str) -> None:
        """Has the node log writes whose reasons do not compress, until its log has grown enough."""
        goal = self._own_log(node).stat().st_size + BACKLOG_BYTES
        deadline = time.time() + PADDING_TIMEOUT_S
        try:
            with socket.socket(socket.AF_UNIX) as stream, stream.makefile("rw") as lines:
                stream.settimeout(PADDING_TIMEOUT_S)
                stream.connect(str(self.folder / "sockets" / node))
                while self._own_log(node).stat().st_size < goal and time.time() < deadline:
                    for number in range(200):
                        who, why = (self.random.randbytes(512).hex() for _ in range(2))
                        changes = [{("put", "drop")[number % 2]: "evict(pad, t)"}]
                        write = {"id": number, "changes": changes, "who": who, "why": why}
                        print(json.dumps(write), file=lines)
                    lines.flush()
                    replies = (json.loads(line) for line in lines)
                    any(reply.get("id") == 199 for reply in replies)
        except TimeoutError:
            pass
        except OSError as error:
            raise CommandFailed(f"the stream of {node} failed: {error}") from error
