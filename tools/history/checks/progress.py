"""A failure may cost time, but only so much."""

import re
from itertools import pairwise

from ..record import QUESTIONS, WRITES, Call, History, Json, seconds
from ..timeline import SILENCING, Timeline
from . import Findings

HORIZON_S = 10
#: How long after a fault everything must work again: the 10 s that the seal has to come back, and
#: as long again for a node to be sealed.
RECOVERY_S = 20
#: How long a witness may be silent before another has taken its place in the seal.
REPLACEMENT_S = 15
COPIES = 3


def horizon_keeps_up(history: History) -> Findings:
    """The horizon is within 10 s of now whenever a quorum has been connected for 10 s."""
    for status in _with_quorum(history, HORIZON_S):
        lag = status.start - seconds(status.reply["horizon"]) if status.reply else float("inf")
        yield None if lag <= HORIZON_S else f"[{status}] is {lag:.1f} s behind {status.error}"


def seals_never_fork(history: History) -> Findings:
    """One height has one horizon for every asker, never below an earlier one or in the future."""
    horizons: dict[int, float] = {}
    for call in history.calls:
        seal = call.reply.get("seal") or {**call.reply, "height": call.reply.get("seal_height")}
        if "horizon" in seal:
            horizon = seconds(seal["horizon"])
            same = horizons.setdefault(seal["height"], horizon) == horizon
            yield None if same and horizon <= call.end + 1 else f"[{call}] saw {seal['horizon']}"
    for low, high in pairwise(sorted(horizons)):
        yield None if horizons[low] <= horizons[high] else f"seal {high} moves the horizon back"


def nodes_come_back(history: History) -> Findings:
    """A correct node that is in reach of a quorum is sealed within 10 s of now."""
    timeline = Timeline(history)
    for status in _with_quorum(history, RECOVERY_S):
        lost = timeline.out_of_reach(status.machine, status.start - RECOVERY_S, status.end)
        for row in status.reply.get("nodes", []):
            if history.is_correct(row["name"]) and row["name"] not in lost:
                held = status.start - seconds(row["sealed_until"]) <= HORIZON_S
                yield None if held else f"[{status}] has {row['name']} at {row['sealed_until']}"


def copies_return_to_three(history: History) -> Findings:
    """A working node has three witnesses, and none that has been gone for 15 s."""
    timeline = Timeline(history)
    for status in _with_quorum(history, RECOVERY_S):
        lost = timeline.out_of_reach(status.machine, status.start - RECOVERY_S, status.end)
        gone: set[str] = set()
        for fault in timeline.during(status.start, status.end):
            if fault.start <= status.start - REPLACEMENT_S and status.end <= fault.end:
                others = [side for side in fault.sides if status.machine not in side]
                gone |= timeline.nodes_of(machine for side in others for machine in side)
                gone |= timeline.nodes_of(fault.targets if fault.kind in SILENCING else [])
        for row in status.reply.get("nodes", []):
            if history.is_correct(row["name"]) and row["name"] not in lost:
                held = len(set(row["witnesses"]) - gone - {row["name"]}) >= COPIES
                yield None if held else f"[{status}] has {row['name']} with {row['witnesses']}"


def service_goes_on(history: History) -> Findings:
    """With a quorum in reach, every question gets an answer, even if a partial one."""
    timeline = Timeline(history)
    for call in history.of(*QUESTIONS, "audit"):
        span = call.machine, call.start - RECOVERY_S, call.end
        if timeline.has_quorum(*span, history.setup.notaries):
            yield None if call.reply else f"[{call}] failed: {call.error}"


def writes_go_on(history: History) -> Findings:
    """A correct node confirms writes while three others are in reach, with or without a quorum.

    Without a quorum, one that came back during the outage is excused, as it waits for a seal.
    """
    timeline = Timeline(history)
    for call in history.of(*WRITES):
        since = call.start - RECOVERY_S
        if not timeline.has_quorum(call.machine, since, call.end, history.setup.notaries):
            faults = timeline.during(since, call.end)
            since = min([call.start, *(fault.start for fault in faults)]) - RECOVERY_S
        lost = timeline.out_of_reach(call.machine, since, call.end)
        working = set(filter(history.is_correct, history.setup.nodes)) - lost
        if call.args["node"] in working and len(working) > COPIES:
            yield None if call.reply else f"[{call}] failed: {call.error}"


def the_past_stays_answerable(history: History) -> Findings:
    """With one machine away, what a correct node had sealed is still served."""
    timeline, sealed = Timeline(history), dict[str, float]()
    for call in history.calls:
        if call.verb == "status":
            rows = call.reply.get("nodes", [])
            sealed |= {row["name"]: seconds(row["sealed_until"]) for row in rows}
        elif call.verb in QUESTIONS and call.reply:
            lost = timeline.out_of_reach(call.machine, call.start - RECOVERY_S, call.end)
            if len({history.setup.machines[node] for node in lost}) == 1:
                needed = seconds(call.args["to"]) + HORIZON_S
                gaps = [gap for gap in call.reply["missing"] if sealed.get(gap["node"], 0) > needed]
                gaps = [gap for gap in gaps if history.is_correct(gap["node"]) and gap["retry"]]
                yield f"[{call}] lacks {gaps[0]}" if gaps else None


def the_sealed_past_is_not_refused(history: History) -> Findings:
    """Even without a quorum, a time 10 s behind a horizon that this asker saw is not too new."""
    horizons: dict[str, float] = {}
    events = [(call.end, call) for call in history.of("status") if call.reply]
    events += [(call.start, call) for call in history.of(*QUESTIONS)]
    for _, call in sorted(events, key=lambda event: event[0]):
        seen = horizons.get(call.machine, 0)
        if call.verb == "status":
            horizons[call.machine] = max(seen, seconds(call.reply["horizon"]))
        elif seconds(call.args["to"]) <= seen - HORIZON_S:
            yield None if call.code != 5 else f"[{call}] was refused: {call.error}"


def gaps_fill_after_healing(history: History) -> Findings:
    """Once all has been well for 20 s, a gap is at a liar, or is for good and has a culprit.

    The culprit is a node that the gap names, and that did lie or have its disk hurt.
    """
    timeline = Timeline(history)
    for call in history.of(*QUESTIONS, "audit"):
        if call.reply and not timeline.during(call.start - RECOVERY_S, call.end):
            culprits = timeline.hurt_disks(call.end) | set(history.setup.liars)
            gaps = [gap for gap in call.reply["missing"] if history.is_correct(gap["node"])]
            gaps = [gap for gap in gaps if gap.get("retry", True) or not culprits & _named(gap)]
            yield f"[{call}] still lacks {gaps[0]}" if gaps else None


def operations_work(history: History) -> Findings:
    """Nodes start again, roster changes go through, and a second process on a folder exits."""
    for fault in history.faults:
        yield f"{fault.kind} of {fault.targets}: {fault.surprise}" if fault.surprise else None


def _named(gap: Json) -> set[str]:
    return {gap["node"], *re.findall(r"r-\d+", gap["reason"])}


def _with_quorum(history: History, for_s: float) -> list[Call]:
    """A roster change can move the seats, so every committee seen in the span needs its quorum."""
    timeline, last_seen = Timeline(history), dict[tuple[str, ...], float]()
    seats, found = tuple(history.setup.notaries), []
    for call in history.of("status"):
        last_seen[seats] = call.start
        seats = tuple(row["name"] for row in call.reply.get("nodes", []) if row["notary"]) or seats
        last_seen[seats] = call.start
        span = call.machine, call.start - for_s, call.end
        if all(
            timeline.has_quorum(*span, [*one]) for one, at in last_seen.items() if at >= span[1]
        ):
            found.append(call)
    return found
