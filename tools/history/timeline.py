"""What the list of faults says about who could be expected to work, and when."""

from collections.abc import Iterable

from .record import Fault, History

#: The faults after which a node may admit that it lost data.
HURT_THE_DISK = {"empty-disk", "old-copy", "flipped-bits", "quarantine", "replace"}
CHANGE_THE_KEY = {"rotate", "quarantine"}
#: The faults under which a node must work as if there were none.
HARMLESS = {"clock", "second-process", "rules"}
#: The faults that keep a node silent from start to end.
SILENCING = {"kill", "pause", "empty-disk", "cold-start", "lost-quorum", "power-loss", "replace"}


class Timeline:
    def __init__(self, history: History) -> None:
        self.history, self.setup = history, history.setup
        self.outages = [fault for fault in history.faults if fault.kind not in HARMLESS]

    def during(self, start: float, end: float) -> list[Fault]:
        return [fault for fault in self.outages if fault.start <= end and start <= fault.end]

    def nodes_of(self, targets: Iterable[str]) -> set[str]:
        named = set(targets)
        return {node for node, machine in self.setup.machines.items() if {node, machine} & named}

    def out_of_reach(self, machine: str, start: float, end: float) -> set[str]:
        """The nodes that were down, or cut off from `machine`, at any time in the span."""
        lost: set[str] = set()
        for fault in self.during(start, end):
            lost |= self.nodes_of(fault.targets)
            if any(machine in side for side in fault.sides):
                lost |= self.nodes_of(
                    m for side in fault.sides if machine not in side for m in side
                )
        return lost

    def has_quorum(self, machine: str, start: float, end: float, notaries: list[str]) -> bool:
        """Whether enough correct notaries were in reach of `machine` for the whole span."""
        lost = self.out_of_reach(machine, start, end)
        working = [n for n in notaries if n not in lost and self.history.is_correct(n)]
        return 3 * len(working) > 2 * len(notaries)

    def hurt_disks(self, until: float) -> set[str]:
        faults = (f for f in self.outages if f.kind in HURT_THE_DISK and f.start <= until)
        return self.nodes_of(target for fault in faults for target in fault.targets)

    def rebuilt(self, until: float) -> set[str]:
        """The nodes that have both lost data and changed their key."""
        faults = (f for f in self.outages if f.kind in CHANGE_THE_KEY and f.start <= until)
        return self.nodes_of(node for f in faults for node in f.targets) & self.hurt_disks(until)
