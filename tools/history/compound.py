"""Every kind of fault, with those of the whole fleet, and two faults at once."""

import copy
import json
import shutil
import signal
import socket
import threading
import time
from collections.abc import Callable, Sequence

from .backups import WRITING_S, Backups
from .checks import RECOVERY_S
from .extremes import EXTREMES, Extremes
from .faults import CLOCK_OFFSETS_S, FAKETIME, FEWEST_TO_LOSE_ONE, Faults, fake_clock, set_clock
from .guards import Guards
from .partitions import Partitions
from .product import HAS_LEAPT, CommandFailed
from .record import REBOOT_AHEAD
from .rosters import RosterFaults

#: More than a node keeps in memory of the blocks that no witness has.
BACKLOG_BYTES = 19 << 20
PADDING_TIMEOUT_S = 40
#: Longer than the hold time.
FLEET_PAUSE_S = 8
#: The faults of several steps, and what can go on beside one, at another node or at all of them.
AIMED = ("late-witnesses", "one-backup", "twin-beyond-partition", "damaged-backlog")
BESIDE = ("every-clock", "kill", "pause")
REBOOT_AHEAD_S = 60


class CompoundFaults(Backups, RosterFaults, Partitions, Guards, Extremes):
    """Also takes a kind such as `late-witnesses+every-clock`, for both at once."""

    has_lost_a_log = False
    #: The node that the second fault of a pair strikes.
    bystanders: Sequence[str] = ()

    def _kinds(self) -> dict[str, Callable[[list[str]], None]]:
        kinds = super()._kinds() | {
            "twin-beyond-partition": self._twin_beyond_partition,
            "damaged-backlog": self._damaged_backlog,
            "pause-all": self._pause_all,
        }
        if len(self.nodes) >= FEWEST_TO_LOSE_ONE:
            kinds["total-loss"] = self._total_loss
        if FAKETIME:
            kinds |= {"every-clock": self._every_clock, REBOOT_AHEAD: self._reboot_ahead}
        return kinds

    def all_kinds(self) -> list[str]:
        """A reboot with clocks ahead would break the checks of time for the rest of a run."""
        beside = [kind for kind in BESIDE if kind in self.kinds]
        pairs = [f"{kind}+{self.random.choice(beside)}" for kind in AIMED]
        return [*(kind for kind in self.kinds if kind not in (REBOOT_AHEAD, *EXTREMES)), *pairs]

    def _make(self, kind: str, targets: list[str]) -> None:
        first, _, second = kind.partition("+")
        if {"every-clock", REBOOT_AHEAD} & {first, second} and not self.env:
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

    def _twin_beyond_partition(self, nodes: list[str]) -> None:
        """The original has its witnesses, and then a twin has the rest. The sides run in turn."""
        witnesses = self._witnesses(nodes[0])
        self._back_up(nodes)
        with self._unsealed([*nodes, *witnesses]) as notaries:
            self._go_on_as("twin")
            with self._also("pause", witnesses):
                self._signal([*nodes, *witnesses], signal.SIGSTOP)
                try:
                    self._start(notaries)
                    for_s = 8 + self.random.choice(self.outages)
                    self._run_twin(nodes[0], self._backup(nodes[0]), for_s)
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
        self._go_on_as("flipped-bits")
        self._kill(nodes)

    def _pause_all(self, _: list[str]) -> None:
        """Every node is late at once, which must not make logs multiply."""
        self.fault.kind, self.fault.targets = "pause", self.nodes
        self._signal(self.nodes, signal.SIGSTOP)
        time.sleep(FLEET_PAUSE_S)
        self._resume(self.nodes)
        self._go_on_as("catching-up")
        time.sleep(FLEET_PAUSE_S)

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

    def _every_clock(self, _: list[str]) -> None:
        self.fault.kind, self.fault.offset_s = "clock", self.random.choice(CLOCK_OFFSETS_S)
        set_clock(self.folder / "fleet.clock", self.fault.offset_s)
        time.sleep(self.random.uniform(2, 8))
        set_clock(self.folder / "fleet.clock", 0)

    def _reboot_ahead(self, _: list[str]) -> None:
        """All machines boot with clocks ahead, which are then set right."""
        self.fault.targets = self.nodes
        self._stop(self.nodes)
        for node in self.nodes:
            (self._data(node) / "notary" / "clock").unlink(missing_ok=True)
        (self.folder / HAS_LEAPT).touch()
        set_clock(self.folder / "fleet.clock", REBOOT_AHEAD_S)
        self._start(self.nodes)
        time.sleep(2 * WRITING_S)
        set_clock(self.folder / "fleet.clock", 0)
        time.sleep(RECOVERY_S)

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
