"""What a node tells an application on its socket is true."""

from math import inf

from ..record import FLOOD, SETTLE, STREAM, History, seconds
from ..stream import STREAMED
from ..timeline import Timeline
from . import Findings


def logging_needs_no_other_node(history: History) -> Findings:
    """A running node logs every write, in a partition and without a quorum too."""
    timeline = Timeline(history)
    for call in history.of(STREAM):
        if call.args["node"] not in timeline.troubled("", call.start, call.end):
            yield None if call.code == 0 else f"[{call}] was not logged: {call.error}"


def logged_writes_stay(history: History) -> Findings:
    """After the last fault, each write that was `logged` is listed once, in order, at its time.

    One that was not confirmed may go with the end of a log whose disk was hurt.
    """
    timeline = Timeline(history)
    settled = min((call.start for call in history.of(SETTLE)), default=inf)
    until = min((seconds(call.args["to"]) for call in history.of(SETTLE)), default=inf)
    ledgers = [a for a in history.of("history") if a.reply and a.args["tuple"] == STREAMED]
    # One whose window goes past the end of a log may list nothing, with a gap.
    ledgers.sort(key=lambda one: one.reply["change_count"])
    for ledger in {one.args["node"]: one for one in ledgers if one.start >= settled}.values():
        node, changes = ledger.args["node"], ledger.reply["changes"]
        cut = ledger.reply["change_count"] > len(changes)
        since = seconds(changes[0]["time"]) + 0.001 if cut else seconds(ledger.args["from"])
        for call in history.of(STREAM):
            if call.args["node"] != node or call.start < timeline.losses.get(node, 0):
                continue
            owed = [
                (given, time)
                for given in call.args["tuples"]
                if (time := call.reply["logged"].get(given))
                if since <= seconds(time) <= until
                if given in call.reply["confirmed"]
                or not timeline.may_lack(node, seconds(time), seconds(time))
            ]
            found = [(c["tuple"], c["time"]) for c in changes if c["tuple"] in dict(owed)]
            if owed:
                yield (
                    None if found == owed else f"[{call}] logged {owed}, but [{ledger}] has {found}"
                )


def a_watcher_sees_the_log(history: History) -> Findings:
    """It gets one connection's changes once each and in order, and all that are confirmed."""
    for call in history.of(STREAM):
        given, seen = call.args["tuples"], call.reply["watched"]
        held = seen == given[: len(seen)] and set(call.reply["confirmed"]) <= set(seen)
        yield None if held else f"[{call}] showed its watcher {seen}"


def overload_drops_nothing(history: History) -> Findings:
    """Each batch of a flood is logged in order, watched in order, and counted once."""
    for call in history.of(FLOOD):
        batches, logged = call.args["batches"], call.reply["logged"]
        times = [time for _, time in logged]
        held = [number for number, _ in logged] == [*range(batches)] and times == sorted(times)
        held = held and call.reply["watched"] == batches * call.args["keys"]
        told = f"logged {len(logged)} batches, and showed {call.reply['watched']} changes in order"
        yield None if held else f"[{call}] {told} {call.error}"
        for answer in history.of("history", "changes"):
            if answer.complete and f"({call.args['job']}," in answer.args["tuple"]:
                count = answer.reply["change_count"]
                yield None if count == batches else f"[{answer}] counts {count}, not {batches}"
