"""Processes live, guards hold, copies stay few, and a short absence changes no route."""

from collections.abc import Iterator

from ..clients import LINKS
from ..record import ATTEMPT, COPIES, PROCESS, Call, History, seconds
from ..timeline import SILENCING, Timeline
from ..tuples import Link
from . import RECOVERY_S, Findings

MOST_COPIES = 6
#: How long spares keep their copies once a log's witnesses are back.
SURPLUS_S = 400
#: The faults that are known to take a log to seven copies.
CROWDING = {"overload", "quarantine"}
#: How long a node may be away without a reset of its links.
GRACE_S = {"kill": 4.5, "pause": 4.5, "restart": 12}
FLEET_GRACE_S = 60
#: From when a started node answers until it records.
STARTING_S = 3


def operations_work(history: History) -> Findings:
    """Nodes start again, roster changes go through, and a second process on a folder exits."""
    for fault in history.faults:
        yield f"{fault.kind} of {fault.targets}: {fault.surprise}" if fault.surprise else None


def no_process_dies_or_panics(history: History) -> Findings:
    """No node or gateway ends by itself, or prints a panic."""
    for call in history.of(PROCESS):
        yield f"[{call}] {call.error}" if call.error else None


def guards_hold(history: History) -> Findings:
    """What a key or a request has no right to is refused, and the same with the right is not."""
    for call in history.of(ATTEMPT):
        expected = (0, 3, 4) if call.args["allowed"] else (1, 2)
        yield None if call.code in expected else f"[{call}] exited with {call.code}: {call.error}"


def copies_stay_within_six(history: History) -> Findings:
    """After each fault, at most six disks have a correct node's log.

    The next check has the cases of a seventh that are known.
    """
    for call, node, keepers, is_known in _copies(history):
        if not is_known:
            yield None if len(keepers) <= MOST_COPIES else f"[{call}] {keepers} keep {node}"


def silent_witnesses_add_no_seventh_copy(history: History) -> Findings:
    """Three witnesses that were silent together keep their copies, beside those of three spares."""
    for call, node, keepers, is_known in _copies(history):
        yield f"[{call}] {keepers} keep {node}" if is_known else None


def _copies(history: History) -> Iterator[tuple[Call, str, list[str], bool]]:
    """Each count of a correct node's copies, and whether it shows the known seventh."""
    timeline = Timeline(history)
    is_crowded = any(fault.kind in CROWDING for fault in history.faults)
    for call in history.of(COPIES):
        for node, keepers in call.reply["keepers"].items():
            if history.is_correct(node):
                is_seventh = is_crowded and len(keepers) == MOST_COPIES + 1
                is_known = is_seventh and _lost_three(node, keepers, call.start, timeline)
                yield call, node, keepers, is_known


def _lost_three(owner: str, keepers: list[str], now: float, timeline: Timeline) -> bool:
    """Whether a log's owner ran, and heard none of three of its keepers, not long ago."""
    machine, others = timeline.setup.machines[owner], set(keepers) - {owner}
    for fault in timeline.during(now - SURPLUS_S, now):
        faults = timeline.during(fault.start, fault.start)
        silent = timeline.lost_to(machine, [f for f in faults if f.kind in SILENCING or f.sides])
        if owner in timeline.struck({"quarantine"}, fault.start, fault.start):
            return True
        if owner not in silent and len(silent & others) >= 3:
            return True
    return False


def a_pause_of_the_fleet_adds_no_copies(history: History) -> Findings:
    """Every node is late at once, which takes no log past six copies."""
    looks = history.of(COPIES)
    for fault in (fault for fault in history.faults if fault.kind == "catching-up"):
        before = [look.reply["keepers"] for look in looks if look.start < fault.start]
        after = [look.reply["keepers"] for look in looks if look.start >= fault.end]
        for node, keepers in after[0].items() if after else ():
            most = max(MOST_COPIES, len(before[-1][node]) if before else 0)
            yield None if len(keepers) <= most else f"after a pause, {keepers} keep {node}"


def short_absences_reset_no_link(history: History) -> Findings:
    """Correct neighbours reset their link only if one of them was away for long, or lost data."""
    timeline, long = Timeline(history), []
    for fault in timeline.outages:
        away_s = fault.end - fault.start + (0 if fault.kind == "pause" else STARTING_S)
        struck = timeline.nodes_of(fault.targets)
        is_fleet = fault.kind == "pause" and struck == set(history.setup.nodes)
        grace_s = FLEET_GRACE_S if is_fleet else GRACE_S.get(fault.kind, 0) * (len(struck) == 1)
        is_alone = timeline.during(fault.start - grace_s, fault.end + grace_s) == [fault]
        long += [] if away_s <= grace_s and is_alone else [fault]
    for call in (call for call in history.of("changes") if call.reply):
        start, end = seconds(call.args["from"]) - RECOVERY_S, seconds(call.args["to"])
        faults = [fault for fault in timeline.during(start, end) if fault in long]
        wrong = []
        for key in call.reply["keys"]:
            node, peer = key["node"], key["tuple"].removeprefix("reset(").removesuffix(")")
            is_owed = peer in history.setup.costs.get(node, {}) and all(
                map(history.is_correct, (node, peer))
            )
            lost = timeline.lost_to(history.setup.machines[node], faults)
            if is_owed and not {node, peer} & lost:
                wrong += [] if _has_lost_link(timeline, peer, node, end) else [key]
        yield f"[{call}] has {wrong[0]['tuple']} at {wrong[0]['node']}" if wrong else None


def _has_lost_link(timeline: Timeline, sender: str, receiver: str, until: float) -> bool:
    """Whether a link went with the sender's whole log, and no census has shown it since.

    The sender then offers the receiver no route, and leaves an idle session to run out.
    """
    lost = timeline.losses.get(sender, until)
    censuses = (call for call in timeline.history.of("find") if call.args["tuple"] == LINKS)
    links = (
        Link.parse(text)
        for call in censuses
        if call.reply and lost < seconds(call.args["to"]) <= until
        for node, text in zip(call.reply["nodes"], call.reply["tuples"], strict=True)
        if node == sender
    )
    return lost < until and not any(link and link.peer == receiver for link in links)
