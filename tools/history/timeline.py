"""What the list of faults says about who could be expected to work, and when."""

from collections.abc import Iterable
from functools import cached_property
from math import inf
from typing import NamedTuple

from .record import Fault, History, seconds

#: The faults after which a node's log may lack a tail that it had signed. A flipped bit in the
#: journal ends its replay there.
LOSE_A_TAIL = {
    *("empty-disk", "old-copy", "flipped-bits", "quarantine", "replace", "twin", "gone"),
    "total-loss",
}
CHANGE_THE_KEY = {"rotate", "quarantine"}
#: The faults under which a node must work as if there were none.
HARMLESS = {"clock", "second-process", "rules", "retire", "expiry", "catching-up", "last-copy"}
#: The faults that keep a node silent until they are undone.
SILENCING = {
    *("kill", "pause", "empty-disk", "cold-start", "lost-quorum", "power-loss", "replace"),
    *("quarantine", "gone", "barred"),
}
#: How long a node that has come back may take to get the end of its old log copied and sealed.
SEALING_S = 3
#: Over this long, the cluster's time and real time part by at most a second.
NEARBY_S = 10


class Committee(NamedTuple):
    seats: list[str]
    #: The span in which it may have been the one that sealed.
    since: float
    until: float


class Timeline:
    def __init__(self, history: History) -> None:
        self.history, self.setup = history, history.setup
        self.outages = [fault for fault in history.faults if fault.kind not in HARMLESS]

    def during(self, start: float, end: float) -> list[Fault]:
        return [fault for fault in self.outages if fault.start <= end and start <= fault.end]

    def changing(self, start: float, end: float) -> list[Fault]:
        """The faults in a span, less those for good that came before it."""
        return [f for f in self.during(start, end) if f.end < inf or f.start >= start]

    def nodes_of(self, targets: Iterable[str]) -> set[str]:
        named = set(targets)
        return {node for node, machine in self.setup.machines.items() if {node, machine} & named}

    def cut_off(self, machine: str, fault: Fault) -> set[str]:
        """The nodes that a partition keeps from `machine`."""
        if not any(machine in side for side in fault.sides):
            return set()
        return self.nodes_of(m for side in fault.sides if machine not in side for m in side)

    def lost_to(self, machine: str, faults: list[Fault]) -> set[str]:
        return {n for f in faults for n in self.nodes_of(f.targets) | self.cut_off(machine, f)}

    def out_of_reach(self, machine: str, start: float, end: float) -> set[str]:
        """The nodes that were down, or cut off from `machine`, at any time in the span."""
        return self.lost_to(machine, self.during(start, end))

    def has_quorum(self, machine: str, start: float, end: float) -> bool:
        """Whether enough correct notaries were in reach of `machine` at each instant of a span.

        A notary with a slow disk counts.
        """
        for seats, since, until in self.committees:
            first, last = max(start, since), min(end, until)
            changes = [fault.start for fault in self.during(first, last) if fault.start > first]
            for instant in [first, *changes] if first <= last else []:
                faults = [f for f in self.during(instant, instant) if f.kind != "slow-disk"]
                lost = self.lost_to(machine, faults)
                working = [n for n in seats if n not in lost and self.history.is_correct(n)]
                if 3 * len(working) <= 2 * len(seats):
                    return False
        return True

    @cached_property
    def committees(self) -> list[Committee]:
        """A roster change can move the seats, and `status` shows them before they are taken.

        The new committee sits from the last `status` without it, at the earliest. The old one has
        handed over once the horizon has passed the first `status` with it.
        """
        statuses = [call for call in self.history.of("status") if call.reply]
        found, version, before = [Committee(self.setup.notaries, -inf, inf)], 0, -inf
        for call in statuses:
            seats = [row["name"] for row in call.reply["nodes"] if row["notary"]]
            if call.reply["roster_version"] > version and seats != found[-1].seats:
                passed = (s.end for s in statuses if seconds(s.reply["horizon"]) > call.end)
                found[-1] = found[-1]._replace(until=min(passed, default=inf))
                found.append(Committee(seats, before, inf))
            version, before = max(version, call.reply["roster_version"]), call.start
        return found

    def time_lost(self, now: float) -> float:
        """How far the cluster's time may be behind, if its notaries started with clocks behind.

        They then go on from the last seal's time, and make up the outage at a tenth of real time.
        """
        outages = (f for step, f in self.restarts if step.offset_s < 0 and step.start <= now)
        return max([0, *(_left(f.end - f.start, f.end, now) for f in outages)])

    def time_gained(self, now: float) -> float:
        """How far the cluster's time may be ahead, if its notaries started with clocks ahead.

        They take the step for an outage, and undo it at a tenth of real time.
        """
        steps = ((s, f) for s, f in self.restarts if s.offset_s > 0 and s.start <= now)
        return max([0, *(_left(step.offset_s, max(step.end, f.end), now) for step, f in steps)])

    def real_time(self, instant: float) -> float | None:
        """When the cluster's time was `instant`. After a leap ahead, only a nearby write tells."""
        if not any(step.offset_s > 0 and step.start <= instant for step, _ in self.restarts):
            return instant
        nearby = ((abs(dated - instant), instant - dated + made) for dated, made in self.dates)
        distance, real = min(nearby, default=(inf, instant))
        return real if distance <= NEARBY_S else None

    @cached_property
    def dates(self) -> list[tuple[float, float]]:
        """The cluster's time and real time at each quick write to a correct node."""
        quick = (call for call in self.history.calls if call.is_quick_write)
        correct = (call for call in quick if self.history.is_correct(call.args["node"]))
        return [(seconds(call.reply["time"]), call.start) for call in correct]

    @cached_property
    def restarts(self) -> list[tuple[Fault, Fault]]:
        """Each step of all clocks while sealing was down, with each restart of notaries in it."""
        notaries = {seat for committee in self.committees for seat in committee.seats}
        steps = (step for step in self.history.faults if step.offset_s)
        return [
            (step, fault)
            for step in steps
            if not self.has_quorum("", step.start, step.end)
            for fault in self.during(step.start, step.end)
            if fault.kind in ("kill", "cold-start") and fault.end < inf
            if notaries & self.nodes_of(fault.targets)
        ]

    def struck(self, kinds: set[str], until: float, since: float = -inf) -> set[str]:
        faults = (f for f in self.during(since, until) if f.kind in kinds)
        return self.nodes_of(target for fault in faults for target in fault.targets)

    @cached_property
    def losses(self) -> dict[str, float]:
        """The nodes that lost every copy of their log. Each has an instant at which it waited."""
        lost = (fault for fault in self.outages if fault.kind == "total-loss")
        return {node: (f.start + f.end) / 2 for f in lost for node in self.nodes_of(f.targets)}

    def has_lost_a_tail(self, node: str, by: float) -> bool:
        """Whether it may lack records from before `by`. Its tail ends where it last worked."""
        mine = [fault for fault in self.outages if node in self.nodes_of(fault.targets)]
        reach = -inf
        for fault in sorted(mine, key=lambda fault: fault.start):
            if fault.start > max(by, reach):
                break
            if fault.kind in LOSE_A_TAIL:
                return True
            reach = max(reach, fault.end + SEALING_S)
        return False

    def rebuilt(self, until: float) -> set[str]:
        """The nodes that have both lost a tail and changed their key."""
        return self.struck(CHANGE_THE_KEY, until) & self.struck(LOSE_A_TAIL, until)


def _left(error_s: float, since: float, now: float) -> float:
    """What remains of an error in the cluster's time."""
    return error_s - max(0, now - since) / 10
