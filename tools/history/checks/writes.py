"""Recorded stays, and nothing is recorded that nobody gave."""

import re
from collections import defaultdict
from dataclasses import replace
from math import inf

from ..clients import LEDGER
from ..record import READ_BACK, SETTLE, WRITES, Call, Fault, History, seconds
from ..timeline import Timeline
from . import Findings

#: The standard load stays out of 10.0.0.0/8, so every such input is a client's.
CLIENTS_INPUT = re.compile(r"(originate|deny)\((r-\d+, )?10\.")
#: A node believes a clock that is 3 s ahead of the seal's time, which may itself be 1 s off.
CLOCK_BOUND_S = 4
#: A question looks back at least this share of the retention.
LOOKBACK = 7 / 30

#: In place of the exit code of a write that must hold, but is logged at another time.
RESTORED = -1

Writes = dict[str, dict[tuple[str, str], Call]]


def confirmed_writes_stay(history: History) -> Findings:
    """Every complete ledger lists each confirmed write in its window, at the confirmed time.

    That goes for a write that a late witness gave back too, once that witness has returned. It was
    logged at another time, so a ledger about its first time must have a gap.
    """
    writes = _writes(history)
    for answer in _complete_at_correct_nodes(history, "history"):
        changes = answer.reply["changes"]
        if answer.args["tuple"] != LEDGER:
            continue
        found = listed(answer)
        cut = answer.reply["change_count"] > len(changes)
        since = seconds(changes[0]["time"]) + 0.001 if cut else seconds(answer.args["from"])
        away = _last_copies(history, answer.args["node"])
        is_back = not any(f.start <= answer.end and answer.start <= f.end for f in away)
        for (verb, given), logged in writes[answer.args["node"]].items():
            write = replace(logged, code=0) if logged.code == RESTORED and is_back else logged
            if given.startswith("deny") and since <= _time(write) <= seconds(answer.args["to"]):
                held = (verb, given, _time(write)) in found
                yield None if held else f"[{write}] was confirmed, but [{answer}] lacks it"


def every_write_is_read_back(history: History) -> Findings:
    """After the last fault each confirmed write is listed, so a gap cannot hide a lost one.

    Of the writes that a late witness had to give back, the last of each tuple must hold.
    """
    writes, losses = _writes(history), Timeline(history).losses
    for settle in history.of(SETTLE):
        found: dict[str, set[tuple[str, str, float]]] = defaultdict(set)
        since = dict.fromkeys(history.setup.nodes, seconds(settle.args["from"]))
        for answer in history.of("history"):
            if answer.reply and answer.args["tuple"] == LEDGER and answer.start >= settle.start:
                node, changes = answer.args["node"], answer.reply["changes"]
                found[node] |= listed(answer)
                if answer.reply["change_count"] > len(changes):
                    since[node] = seconds(changes[0]["time"]) + 0.001
        for write in history.of(*WRITES):
            node, given = write.args["node"], write.args["tuples"][-1]
            owed = given.startswith("deny") and history.is_correct(node)
            owed = owed and (write.verb, given) in writes[node]
            owed = owed and write.end > losses.get(node, -inf)
            if not owed or not since[node] <= _time(write) <= seconds(settle.args["to"]):
                continue
            if writes[node][write.verb, given].code != RESTORED:
                held = (write.verb, given, _time(write)) in found[node]
                yield None if held else f"[{write}] was confirmed, but never read back"
            elif write.verb == "drop" or ("drop", given) not in writes[node]:
                logged = [(time, verb) for verb, one, time in found[node] if one == given]
                held = max(logged, default=(0, "drop"))[1] == write.verb
                yield None if held else f"[{write}] was confirmed, but does not hold in the end"


def causes_are_the_writes(history: History) -> Findings:
    """`why` finds the last write to a client's input, and `why-not` agrees with the writes.

    Either may miss a removal if it says that it searched only from a later time.
    """
    writes = _writes(history)
    for verb in ("why", "why-not"):
        for answer in _complete_at_correct_nodes(history, verb):
            mine, given = writes[answer.args["node"]], answer.args["tuple"]
            put, drop = mine.get(("put", given)), mine.get(("drop", given))
            if not put or put.code != 0 or (drop and drop.code != 0):
                continue
            came, went = _time(put), _time(drop) if drop else inf
            start, end = seconds(answer.args["from"]), seconds(answer.args["to"])
            last = max((time for time in (came, went) if time <= end), default=None)
            if start == went or (last and last < start - history.setup.retention_s * LOOKBACK):
                continue
            searched = seconds(answer.reply.get("searched_from"))
            if verb == "why":
                roots = [seconds(v.time) for v in answer.vertices if v.id == answer.reply["root"]]
                held = roots == ([last] if last else []) or (
                    not roots and went <= min(searched, end)
                )
                yield None if held else f"[{answer}] explains {roots}, and not the write at {last}"
            else:
                true = _outcome(came, went, start, end, gone=bool(answer.args.get("gone")))
                said = answer.reply["outcome"]
                # A removal in the millisecond at which the search stopped may be on either side.
                unseen = went < searched or (went == searched and said != true)
                cut_short = true == "never_originated" or (true == "withdrawn" and unseen)
                true = "not_originated" if cut_short and searched > -inf else true
                yield None if said == true else f"[{answer}] says {said}, and not {true}"


def state_follows_writes(history: History) -> Findings:
    """`get` shows what was put and not dropped by then, and nothing that was dropped."""
    writes, timeline = _writes(history), Timeline(history)
    for answer in _complete_at_correct_nodes(history, "get"):
        at, mine = seconds(answer.args["to"]), writes[answer.args["node"]]
        loss = timeline.losses.get(answer.args["node"])
        for (verb, given), put in mine.items():
            asked = answer.args["tuple"] in (given, "originate(_)")
            if verb != "put" or put.code != 0 or not asked or not given.startswith("originate"):
                continue
            drop = mine.get(("drop", given))
            if drop and drop.code != 0 and drop.start - CLOCK_BOUND_S <= at:
                continue
            if loss and put.end < loss < at <= loss + timeline.time_gained(loss):
                continue
            stands = _time(put) <= at and not (drop and _time(drop) <= at)
            stands = stands and not (loss and put.end < loss < at)
            held = stands == (given in answer.reply["tuples"])
            yield None if held else f"[{answer}] should {'' if stands else 'not '}show {given}"


def the_present_has_every_write(history: History) -> Findings:
    """A complete `get` with no time shows each write confirmed before it, whatever the clocks."""
    writes, losses = _writes(history), Timeline(history).losses
    for answer in _complete_at_correct_nodes(history, READ_BACK):
        given = answer.args["tuple"]
        drop = writes[answer.args["node"]].get(("drop", given))
        dropped = drop is not None and drop.code == 0 and drop.end <= answer.start
        put = writes[answer.args["node"]].get(("put", given))
        dropped |= bool(put and put.end < losses.get(answer.args["node"], inf) < answer.start)
        if dropped or not drop or drop.start > answer.end + CLOCK_BOUND_S:
            held = dropped != (given in answer.reply["tuples"])
            yield None if held else f"[{answer}] misses the write before it"


def inputs_were_given(history: History) -> Findings:
    """An input that is verified, listed or a lead at a correct node was sent there by a client."""
    writes = _writes(history)
    for answer in history.answers():
        shown = [
            (v.node, "put" if v.kind == "input" else "drop", v.tuple, v.time)
            for v in answer.vertices
            if v.kind in ("input", "retract")
            and (v.status == "verified" or v.id in answer.reply.get("leads", []))
        ]
        for change in answer.reply["changes"] if answer.verb == "history" else []:
            verb = _verb(change["change"])
            shown.append((answer.args["node"], verb, change["tuple"], change["time"]))
        for node, verb, given, time in shown:
            if history.is_correct(node) and CLIENTS_INPUT.match(given):
                write = writes[node].get((verb, given))
                held = write and (write.code != 0 or _time(write) == seconds(time))
                yield None if held else f"[{answer}] shows {verb} {given} at {node}, {time}"


def recorded_time_is_true(history: History) -> Findings:
    """Whatever a machine's clock says, a write is dated within 4 s of when it was made."""
    timeline = Timeline(history)
    for write in history.of(*WRITES):
        if write.code == 0 and history.is_correct(write.args["node"]):
            behind = timeline.time_lost(write.start)
            ahead = timeline.time_gained(write.end)
            off = max(write.start - behind - _time(write), _time(write) - write.end - ahead)
            yield None if off <= CLOCK_BOUND_S else f"[{write}] is dated {write.reply['time']}"


def listed(ledger: Call) -> set[tuple[str, str, float]]:
    return {(_verb(c["change"]), c["tuple"], seconds(c["time"])) for c in ledger.reply["changes"]}


def _outcome(came: float, went: float, start: float, end: float, *, gone: bool) -> str:
    if came > end:
        return "never_held" if gone else "never_originated"
    if went < start:
        return "never_held" if gone else "withdrawn"
    return "never_retracted" if gone and went > end else "happened"


def _writes(history: History) -> Writes:
    """Less each drop of what had gone with its node's whole log, which changes nothing."""
    writes: Writes = defaultdict(dict)
    losses = Timeline(history).losses
    for call in history.of(*WRITES):
        mine, loss = writes[call.args["node"]], losses.get(call.args["node"])
        for given in call.args["tuples"]:
            put = mine.get(("put", given))
            if not (loss and put and put.end < loss < call.end):
                mine[call.verb, given] = _as_logged(history, call, put)
    return writes


def _as_logged(history: History, write: Call, put: Call | None) -> Call:
    """A write that only a late witness had is logged again, unless it is taken back first."""
    is_restored = any(
        (f.start <= write.end and write.start <= (f.undone or f.end))
        or (put and put.code == RESTORED and f.start <= write.start <= f.end)
        for f in _last_copies(history, write.args["node"])
    )
    return replace(write, code=RESTORED) if write.code == 0 and is_restored else write


def _last_copies(history: History, node: str) -> list[Fault]:
    """The spans in which only a late witness had some of a node's writes."""
    return [f for f in history.faults if f.kind == "last-copy" and node in f.targets]


def _time(write: Call) -> float:
    """When a write took effect. An unconfirmed one is owed at no time."""
    return seconds(write.reply["time"]) if write.code == 0 else float("inf")


def _verb(change: str) -> str:
    return "put" if change == "appear" else "drop"


def _complete_at_correct_nodes(history: History, verb: str) -> list[Call]:
    return [a for a in history.of(verb) if a.complete and history.is_correct(a.args["node"])]
