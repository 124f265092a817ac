"""Recorded stays, and nothing is recorded that nobody gave."""

import re
from collections import defaultdict
from math import inf

from ..clients import LEDGER
from ..record import READ_BACK, SETTLE, WRITES, Call, History, seconds
from ..timeline import Timeline
from . import Findings

#: The standard load stays out of 10.0.0.0/8, so every such input is a client's.
CLIENTS_INPUT = re.compile(r"(originate|deny)\((r-\d+, )?10\.")
#: A node believes a clock that is 3 s ahead of the seal's time, which may itself be 1 s off.
CLOCK_BOUND_S = 4
#: A question looks back at least this share of the retention.
LOOKBACK = 7 / 30

Writes = dict[str, dict[tuple[str, str], Call]]


def confirmed_writes_stay(history: History) -> Findings:
    """Every complete ledger lists each confirmed write in its window, at the confirmed time."""
    writes = _writes(history)
    for answer in _complete_at_correct_nodes(history, "history"):
        changes = answer.reply["changes"]
        if answer.args["tuple"] != LEDGER:
            continue
        found = listed(answer)
        cut = answer.reply["change_count"] > len(changes)
        since = seconds(changes[0]["time"]) + 0.001 if cut else seconds(answer.args["from"])
        for (verb, given), write in writes[answer.args["node"]].items():
            if given.startswith("deny") and since <= _time(write) <= seconds(answer.args["to"]):
                held = (verb, given, _time(write)) in found
                yield None if held else f"[{write}] was confirmed, but [{answer}] lacks it"


def every_write_is_read_back(history: History) -> Findings:
    """After the last fault each confirmed write is listed, so a gap cannot hide a lost one."""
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
            if owed and since[node] <= _time(write) <= seconds(settle.args["to"]):
                held = (write.verb, given, _time(write)) in found[node]
                yield None if held else f"[{write}] was confirmed, but never read back"


def causes_are_the_writes(history: History) -> Findings:
    """`why` finds the last write to a client's input, and `why-not` agrees with the writes.

    Either may miss a removal if it says that it searched only from a later time.
    """
    writes, losses = _writes(history), Timeline(history).losses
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
                is_lost = put.end < losses.get(answer.args["node"], inf) < start
                true = "never_held" if is_lost and answer.args.get("gone") else true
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
            stands = _time(put) <= at and not (drop and _time(drop) <= at)
            stands = stands and not (loss and put.end < loss < at)
            held = stands == (given in answer.reply["tuples"])
            yield None if held else f"[{answer}] should {'' if stands else 'not '}show {given}"


def the_present_has_every_write(history: History) -> Findings:
    """A complete `get` or `find` with no time shows each write that was confirmed before it."""
    writes, timeline = _writes(history), Timeline(history)
    given_to = {one: put.args["node"] for put in history.of("put") for one in put.args["tuples"]}
    for answer in (one for one in history.of(READ_BACK) if one.complete):
        given = answer.args["tuple"]
        node, shown = given_to[given], given in answer.reply["tuples"]
        if "node" not in answer.args:
            shown = (node, given) in zip(answer.reply["nodes"], answer.reply["tuples"], strict=True)
            # `find` leaves out a node that is quarantined or retired.
            if node in timeline.struck({"quarantine", "gone", "barred"}, answer.end, answer.start):
                continue
        put, drop = (writes[node].get((verb, given)) for verb in WRITES)
        dropped = drop is not None and drop.code == 0 and drop.end <= answer.start
        dropped |= bool(put and put.end < timeline.losses.get(node, inf) < answer.start)
        is_known = dropped or not drop or drop.start > answer.end + CLOCK_BOUND_S
        if is_known and history.is_correct(node):
            yield None if dropped != shown else f"[{answer}] misses the write before it"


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
    for write in history.of(*WRITES):
        if write.code == 0 and history.is_correct(write.args["node"]):
            off = max(write.start - _time(write), _time(write) - write.end)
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
                mine[call.verb, given] = call
    return writes


def _time(write: Call) -> float:
    """When a write took effect. An unconfirmed one is owed at no time."""
    return seconds(write.reply["time"]) if write.code == 0 else float("inf")


def _verb(change: str) -> str:
    return "put" if change == "appear" else "drop"


def _complete_at_correct_nodes(history: History, verb: str) -> list[Call]:
    return [a for a in history.of(verb) if a.complete and history.is_correct(a.args["node"])]
