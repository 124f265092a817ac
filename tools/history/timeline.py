"""What the list of faults says about who could be expected to work, and when."""

from bisect import bisect_left
from collections.abc import Iterable
from functools import cached_property
from math import inf
from typing import NamedTuple

from .checks import HORIZON_S, RECOVERY_S
from .record import REBOOT_AHEAD, Call, Fault, History, Json, seconds

#: The faults after which a node's log may lack a tail that it had signed. A flipped bit in the
#: journal ends its replay there.
LOSE_A_TAIL = {
    *("empty-disk", "old-copy", "flipped-bits", "quarantine", "replace", "twin", "gone"),
    "total-loss",
}
CHANGE_THE_KEY = {"rotate", "quarantine"}
#: The faults under which a node must work as if there were none.
HARMLESS = {
    "clock",
    "second-process",
    "rules",
    "retire",
    "expiry",
    "catching-up",
    "settings",
    "access",
    "overload",
}
#: The faults after which a node runs on, and so need not wait for its witnesses.
KEEP_THE_PROCESS = {"pause", "lost-quorum", "partition", "slow-disk"}
#: The faults that keep a node silent until they are undone.
SILENCING = {
    *("kill", "pause", "empty-disk", "cold-start", "lost-quorum", "power-loss", "replace"),
    *("quarantine", "gone", "barred"),
}
#: How long after one asker has seen a node sealed again every other one has.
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
        self.statuses = [call for call in history.of("status") if call.reply]

    def during(self, start: float, end: float) -> list[Fault]:
        return [fault for fault in self.outages if fault.start <= end and start <= fault.end]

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

    def troubled(self, machine: str, start: float, end: float) -> set[str]:
        """The nodes that were down, cut off from `machine` or not yet back, at any time in a span.

        A fault excuses no other node.
        """
        return {
            node
            for fault, backs in self.recoveries
            if fault.start <= end and start <= max(backs.values(), default=-inf)
            for node in self.lost_to(machine, [fault])
            if start <= backs[node]
        }

    @cached_property
    def recoveries(self) -> list[tuple[Fault, dict[str, float]]]:
        """Each outage, with the time at which it stops excusing each node that it may have hit."""
        hit = (
            (f, self.nodes_of([*f.targets, *(m for side in f.sides for m in side)]))
            for f in self.outages
        )
        return [(fault, {node: self._back(node, fault) for node in nodes}) for fault, nodes in hit]

    def _back(self, node: str, fault: Fault) -> float:
        """Once `status` has shown it sealed again, or 20 s after the last thing that it needs.

        That is a quorum and, if it starts, each of its witnesses that is not retired.
        """
        free, starts = fault.end, fault.kind not in KEEP_THE_PROCESS
        needed = self.witnesses(node, fault.start, fault.end) if starts else set()
        for other in sorted(self.outages, key=lambda other: other.start):
            if other.start <= free + RECOVERY_S and free < other.end:
                awaited = needed & self.lost_to(self.setup.machines[node], [other])
                if awaited or not self.has_quorum(
                    self.setup.machines[node], other.start, other.start
                ):
                    retired = (self.retirements.get(one, inf) for one in awaited)
                    free = max(free, min(other.end, max(retired, default=inf)))
        later = self.statuses[bisect_left(self.statuses, fault.end, key=lambda s: s.start) :]
        shown = (s.end for s in later if seconds(_row(s, node).get("sealed_until")) > fault.end)
        return min(next(shown, inf) + SEALING_S, free + RECOVERY_S)

    def witnesses(self, node: str, start: float, end: float) -> set[str]:
        """All that `status` named for a node in a span, and just before it."""
        first, last = (bisect_left(self.statuses, t, key=lambda s: s.start) for t in (start, end))
        statuses = self.statuses[max(0, first - 1) : last + 1]
        return {witness for one in statuses for witness in _row(one, node).get("witnesses", [])}

    def sealed_until(self, node: str, instant: float) -> float:
        """The furthest that `status` had shown a node sealed before an instant."""
        before = (status for status in self.statuses if status.end < instant)
        return max((seconds(_row(one, node).get("sealed_until")) for one in before), default=-inf)

    def is_sealing(self, call: Call) -> bool:
        """Whether a quorum was in reach throughout a call, and had had its 10 s to come back."""
        return self.has_quorum(call.machine, call.start - HORIZON_S, call.end)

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
        statuses = self.statuses
        found, version, before = [Committee(self.setup.notaries, -inf, inf)], 0, -inf
        for call in statuses:
            seats = [row["name"] for row in call.reply["nodes"] if row["notary"]]
            if call.reply["roster_version"] > version and seats != found[-1].seats:
                passed = (s.end for s in statuses if seconds(s.reply["horizon"]) > call.end)
                found[-1] = found[-1]._replace(until=min(passed, default=inf))
                found.append(Committee(seats, before, inf))
            version, before = max(version, call.reply["roster_version"]), call.start
        return found

    def real_time(self, instant: float) -> float | None:
        """When the cluster's time was `instant`. After a leap ahead, only a nearby write tells."""
        if not self.struck({REBOOT_AHEAD}, instant):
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

    def struck(self, kinds: set[str], until: float, since: float = -inf) -> set[str]:
        faults = (f for f in self.during(since, until) if f.kind in kinds)
        return self.nodes_of(target for fault in faults for target in fault.targets)

    def has_left_unsealed(self, node: str, instant: float) -> bool:
        """Whether outages, its own or the quorum's, kept a time unsealed until it went for good."""
        gone = (f.start for f in self.outages if f.end == inf and node in self.nodes_of(f.targets))
        left = min(gone, default=None)
        if left is None or instant <= self.sealed_until(node, inf):
            return False
        machine, due = self.setup.machines[node], instant + SEALING_S
        if not self.has_quorum(machine, due, due):
            due = min((fault.end for fault in self.during(due, due)), default=due)
        return any(
            node in self.nodes_of(fault.targets)
            or not self.has_quorum(machine, fault.start, fault.end)
            for fault, backs in self.recoveries
            if fault.start <= due and left <= backs.get(node, -inf)
        )

    @cached_property
    def losses(self) -> dict[str, float]:
        """The nodes that lost every copy of their log. Each has an instant at which it waited."""
        lost = (fault for fault in self.outages if fault.kind == "total-loss")
        return {node: (f.start + f.end) / 2 for f in lost for node in self.nodes_of(f.targets)}

    @cached_property
    def retirements(self) -> dict[str, float]:
        faults = (fault for fault in self.history.faults if fault.kind == "retire")
        return {node: fault.end for fault in faults for node in self.nodes_of(fault.targets)}

    @cached_property
    def doubts(self) -> list[Json]:
        """Those of `recover` that the faults bear out."""
        return [d for fault in self.history.faults for d in fault.doubts if self._is_due(d, fault)]

    def _is_due(self, doubt: Json, restore: Fault) -> bool:
        """A restored log is in doubt from where it was seen sealed before a stop, until it is back.

        So is a liar's whose correct witnesses were all restored, and from any earlier time.
        """
        node, start, end = doubt["node"], seconds(doubt["from"]), seconds(doubt["until"])
        witnesses = self.witnesses(node, restore.start, restore.start)
        unsound = {*restore.targets, *self.setup.liars}
        is_lone_liar = node in self.setup.liars and bool(witnesses) and witnesses <= unsound
        spans = [
            (self.sealed_until(node, stop.start), backs[node])
            for stop, backs in self.recoveries
            if node in backs and (is_lone_liar or node in restore.targets)
            if stop.kind not in KEEP_THE_PROCESS and start <= stop.end and stop.start <= end
        ]
        if is_lone_liar and start <= restore.end:
            spans.append((-inf, restore.end + SEALING_S))
        return any(a <= start for a, _ in spans) and any(end <= b for _, b in spans)

    def is_in_doubt(self, gap: Json, start: float, end: float) -> bool:
        """Whether a gap is permanent, and tells of a doubt that overlaps a span."""
        spans = [doubt for doubt in self.doubts if doubt["node"] == gap["node"]]
        if "it has lost a part of its log" not in gap["reason"]:
            spans = [it for it in spans if f"from {it['from']} to {it['until']}" in gap["reason"]]
        overlaps = any(seconds(it["from"]) <= end and start <= seconds(it["until"]) for it in spans)
        return overlaps and not gap.get("retry")

    def may_lack(self, node: str, start: float, end: float) -> bool:
        """Whether a fault may have taken records of that span from the end of a node's log."""
        return any(one == node and a <= end and start <= b for one, a, b in self.tails)

    @cached_property
    def tails(self) -> list[tuple[str, float, float]]:
        """Each end of a log that may be lost: from where it was seen sealed, until it is back."""
        found = []
        for fault, backs in self.recoveries:
            for node in backs if fault.kind in LOSE_A_TAIL else ():
                since = -inf if fault.kind == "total-loss" else self.sealed_until(node, fault.start)
                found.append((node, since, backs[node]))
        return found

    def rebuilt(self, until: float) -> set[str]:
        """The nodes that have both lost a tail and changed their key."""
        return self.struck(CHANGE_THE_KEY, until) & self.struck(LOSE_A_TAIL, until)


def _row(status: Call, node: str) -> Json:
    return next((row for row in status.reply["nodes"] if row["name"] == node), {})
