"""Faults that go to the edge of a stated limit. They take minutes, so each must be asked for."""

import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from .checks.operations import FLEET_GRACE_S, GRACE_S, STARTING_S
from .faults import Faults
from .stream import flood

EXTREMES = ("overload", "longest-absences")
STALL_S = 3
#: Left of each limit for the signals and the start.
SLACK_S = 1
FLEET_SLACK_S = 5


class Extremes(Faults):
    def _kinds(self) -> dict[str, Callable[[list[str]], None]]:
        kinds = {"overload": self._overload, "longest-absences": self._longest_absences}
        return super()._kinds() | kinds

    def _overload(self, _: list[str]) -> None:
        """An application floods a node whose witnesses stall, and then has its changes counted."""
        node, job = self._correct_node(), f"flood-{self.random.getrandbits(32):x}"
        self._await_sealed(self.nodes)
        self.fault.targets = witnesses = self._witnesses(node)
        self._go_on_as("pause")
        with ThreadPoolExecutor(1) as pool:
            self._freeze(witnesses)
            flooding = pool.submit(flood, self.folder / "sockets" / node, node, job)
            time.sleep(STALL_S)
            self._resume(witnesses)
            self._go_on_as("")
        self.product.recorder.call(call := flooding.result())
        self._await_sealed(self.nodes)
        if logged := call.reply["logged"]:
            window = {"from": logged[0][1], "to": logged[-1][1]}
            for number in (0, call.args["keys"] - 1):
                asked = {"tuple": f"evict({job}, t{number})", **window}
                self.product.call("history", {"node": node, **asked})
                self.product.call("changes", asked)

    def _longest_absences(self, _: list[str]) -> None:
        """Each kind of absence for as long as it may reset no link, with no other fault near it."""
        self.fault.kind = ""
        for kind, number in (("kill", signal.SIGKILL), ("restart", signal.SIGTERM)):
            self._alone(kind, nodes := [self._correct_node()], GRACE_S["restart"])
            self._stop(nodes, number)
            time.sleep(GRACE_S[kind] - STARTING_S - SLACK_S)
            self._start(nodes)
        for nodes, grace_s, slack_s in (
            ([self._correct_node()], GRACE_S["pause"], SLACK_S),
            (self.nodes, FLEET_GRACE_S, FLEET_SLACK_S),
        ):
            self._alone("pause", nodes, max(grace_s, GRACE_S["restart"]))
            self._signal(nodes, signal.SIGSTOP)
            time.sleep(grace_s - slack_s)
            self._resume(nodes)
        self._alone("", [], FLEET_GRACE_S)

    def _alone(self, kind: str, nodes: list[str], quiet_s: float) -> None:
        self._go_on_as("")
        time.sleep(quiet_s + SLACK_S)
        self.fault.targets = nodes
        self._go_on_as(kind)
