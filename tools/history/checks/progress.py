"""A failure may cost time, but only so much."""

from ..clients import LEDGER
from ..record import QUESTIONS, TOO_OLD, WRITES, Call, History, seconds
from ..timeline import LOSE_A_TAIL, SILENCING, Timeline
from . import HORIZON_S, RECOVERY_S, Findings
from .writes import CLOCK_BOUND_S, listed

#: How long a witness may be silent before another has taken its place in the seal.
REPLACEMENT_S = 15
COPIES = 3


def nodes_come_back(history: History) -> Findings:
    """A correct node that is in reach of a quorum is sealed within 10 s of now."""
    timeline = Timeline(history)
    for status in _with_quorum(timeline):
        lost = timeline.out_of_reach(status.machine, status.start - RECOVERY_S, status.end)
        for row in status.reply.get("nodes", []):
            if history.is_correct(row["name"]) and row["name"] not in lost:
                held = status.start - seconds(row["sealed_until"]) <= HORIZON_S
                yield None if held else f"[{status}] has {row['name']} at {row['sealed_until']}"


def copies_return_to_three(history: History) -> Findings:
    """A working node has three witnesses, and none that has been gone for 15 s."""
    timeline = Timeline(history)
    for status in _with_quorum(timeline):
        lost = timeline.out_of_reach(status.machine, status.start - RECOVERY_S, status.end)
        gone: set[str] = set()
        for fault in timeline.during(status.start, status.end):
            if fault.covers(status.start - REPLACEMENT_S, status.end):
                gone |= timeline.cut_off(status.machine, fault)
                gone |= timeline.nodes_of(fault.targets if fault.kind in SILENCING else [])
        for row in status.reply.get("nodes", []):
            if history.is_correct(row["name"]) and row["name"] not in lost:
                held = len(set(row["witnesses"]) - gone - {row["name"]}) >= COPIES
                yield None if held else f"[{status}] has {row['name']} with {row['witnesses']}"


def service_goes_on(history: History) -> Findings:
    """With a quorum in reach, every question gets an answer, even if a partial one."""
    timeline = Timeline(history)
    for call in history.of(*QUESTIONS, "audit"):
        if call.code != TOO_OLD and timeline.has_quorum(
            call.machine, call.start - RECOVERY_S, call.end
        ):
            yield None if call.reply else f"[{call}] failed: {call.error}"


def writes_go_on(history: History) -> Findings:
    """A running node confirms writes if a quorum is in reach, or else its sealed witnesses are.

    Without either it still records them, and a later ledger lists them. One that came back while
    there was no quorum is excused, as it waits for a seal.
    """
    timeline, statuses = Timeline(history), history.of("status")
    ledgers = [a for a in history.of("history") if a.complete and a.args["tuple"] == LEDGER]
    for call in history.of(*WRITES):
        node, since = call.args["node"], call.start - RECOVERY_S
        has_quorum = timeline.has_quorum(call.machine, since, call.end)
        if not has_quorum:
            faults = timeline.changing(since, call.end)
            since = min([call.start, *(fault.start for fault in faults)]) - RECOVERY_S
        lost = timeline.out_of_reach(call.machine, since, call.end)
        if node in lost or not history.is_correct(node):
            continue
        if call.reply:
            yield None
            continue
        seen = (s.reply.get("nodes", []) for s in statuses if since <= s.start <= call.end)
        witnesses = {w for rows in seen for r in rows if r["name"] == node for w in r["witnesses"]}
        if has_quorum or not witnesses & {*lost, *history.setup.liars}:
            yield f"[{call}] failed: {call.error}"
        elif call.args["tuples"][-1].startswith("deny") and node not in timeline.struck(
            LOSE_A_TAIL, call.end + RECOVERY_S, since
        ):
            ahead = timeline.time_gained(call.end)
            yield from (_lacks(one, call) for one in ledgers if _spans(one, call, ahead))


def operations_work(history: History) -> Findings:
    """Nodes start again, roster changes go through, and a second process on a folder exits."""
    for fault in history.faults:
        yield f"{fault.kind} of {fault.targets}: {fault.surprise}" if fault.surprise else None


def _spans(ledger: Call, write: Call, ahead: float) -> bool:
    start, end = seconds(ledger.args["from"]), seconds(ledger.args["to"])
    whole = ledger.reply["change_count"] == len(ledger.reply["changes"])
    covers = start <= write.start - CLOCK_BOUND_S and write.end + ahead + CLOCK_BOUND_S <= end
    return ledger.args["node"] == write.args["node"] and whole and covers


def _lacks(ledger: Call, write: Call) -> str | None:
    held = any(change[:2] == (write.verb, write.args["tuples"][-1]) for change in listed(ledger))
    return None if held else f"[{write}] was not even recorded, by [{ledger}]"


def _with_quorum(timeline: Timeline) -> list[Call]:
    calls = timeline.history.of("status")
    return [c for c in calls if timeline.has_quorum(c.machine, c.start - RECOVERY_S, c.end)]
