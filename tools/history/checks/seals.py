"""The horizon: there is one, it keeps up, and it says which questions are answered."""

from collections.abc import Iterator
from itertools import pairwise

from ..record import QUESTIONS, TOO_NEW, TOO_OLD, Call, Fault, History, seconds
from ..timeline import Timeline
from . import HORIZON_S, Findings

CACHED_SEAL_S = 60


def horizon_keeps_up(history: History) -> Findings:
    """The horizon is within 10 s of now whenever a quorum has been connected for 10 s."""
    timeline = Timeline(history)
    for status in history.of("status"):
        if timeline.is_sealing(status):
            lag = status.start - seconds(status.reply["horizon"]) if status.reply else float("inf")
            yield None if lag <= HORIZON_S else f"[{status}] is {lag:.1f} s behind {status.error}"


def seals_never_fork(history: History) -> Findings:
    """One height has one horizon for every asker, and never one below an earlier height's."""
    horizons: dict[int, float] = {}
    for call, height, horizon in _seals(history):
        same = horizons.setdefault(height, horizon) == horizon
        yield None if same else f"[{call}] saw another seal {height}"
    for low, high in pairwise(sorted(horizons)):
        yield None if horizons[low] <= horizons[high] else f"seal {high} moves the horizon back"


def the_horizon_is_not_in_the_future(history: History) -> Findings:
    """By more than a second, plus a tenth of the time for which all clocks were ahead."""
    steps = [fault for fault in history.faults if fault.offset_s > 0]
    for call, _, horizon in _seals(history):
        lead = horizon - call.end - sum(_drift(step, call.end) for step in steps)
        yield None if lead <= 1 else f"[{call}] saw a horizon {lead:.1f} s ahead"


def a_stale_horizon_is_marked(history: History) -> Findings:
    """`status` never passes off an old seal as the present, as when only old disks are up."""
    for status in history.of("status"):
        if status.reply:
            stale = status.start - seconds(status.reply["horizon"]) > HORIZON_S
            held = not stale or status.reply["horizon_state"] == "stale"
            yield None if held else f"[{status}] calls {status.reply['horizon']} current"


def only_the_sealed_is_answered(history: History) -> Findings:
    """An answer's seal covers its window."""
    for answer in history.answers():
        horizon = answer.reply["seal"]["horizon"]
        held = seconds(answer.args["to"]) <= seconds(horizon)
        yield None if held else f"[{answer}] was answered under the horizon {horizon}"


def the_sealed_past_is_not_refused(history: History) -> Findings:
    """Even without a quorum, a time 10 s behind a horizon that this asker saw is not too new."""
    horizons: dict[str, float] = {}
    for call in history.as_learned():
        seen = horizons.get(call.machine, 0)
        if call.verb == "status":
            horizons[call.machine] = max(seen, seconds(call.reply["horizon"]))
        elif seconds(call.args["to"]) <= seen - HORIZON_S:
            yield None if call.code != TOO_NEW else f"[{call}] was refused: {call.error}"


def only_the_expired_is_too_old(history: History) -> Findings:
    """A window is refused as too old once it is past retention, and no sooner.

    A gateway goes by the seal that it has, which for a question about the past may be 60 s old.
    """
    timeline, kept_s = Timeline(history), history.setup.retention_s
    for call in history.of(*QUESTIONS, "audit"):
        lag_s = HORIZON_S + (CACHED_SEAL_S if call.through_gateway or call.relayed else 0)
        seal = call.reply.get("seal")
        now = max(call.start - lag_s, seconds(seal["horizon"]) - 1 if seal else 0)
        if call.code == TOO_OLD:
            held = seconds(call.args["from"]) < call.end - kept_s + 1
            yield None if held else f"[{call}] was refused: {call.error}"
        elif seconds(call.args["to"]) < now - kept_s:
            if timeline.is_sealing(call):
                yield f"[{call}] has expired, but exited with {call.code}"
        elif call.reply:
            yield None


def _seals(history: History) -> Iterator[tuple[Call, int, float]]:
    for call in history.calls:
        seal = call.reply.get("seal") or {**call.reply, "height": call.reply.get("seal_height")}
        if "horizon" in seal:
            yield call, seal["height"], seconds(seal["horizon"])


def _drift(step: Fault, now: float) -> float:
    """The cluster's time follows a step of all clocks at a tenth of real time, and comes back."""
    return max(0, min(now, step.end) - step.start - max(0, now - step.end)) / 10
