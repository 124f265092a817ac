"""Changes of the roster while the cluster runs."""

import shutil
import signal
import subprocess
import time
from collections.abc import Callable

from .checks import RECOVERY_S
from .faults import FEWEST_TO_LOSE_ONE, Faults
from .record import Fault

#: The share of the nodes that may go for good.
MOST_RETIRED = 1 / 4


class RosterFaults(Faults):
    upgrades = 0

    def _kinds(self) -> dict[str, Callable[[list[str]], None]]:
        kinds = super()._kinds()
        kinds |= {"rotate": self._rotate, "quarantine": self._quarantine, "move": self._move}
        kinds |= {"rules": self._rules, "settings": self._settings}
        if len(self.nodes) >= FEWEST_TO_LOSE_ONE:
            kinds |= dict.fromkeys(("gone", "retire-live", "retire-overdue"), self._retire)
        return kinds

    def _rotate(self, nodes: list[str]) -> None:
        self.product.must("roster", "rotate", nodes[0])
        time.sleep(1)
        self._kill(nodes)

    def _quarantine(self, nodes: list[str]) -> None:
        self.product.must("roster", "quarantine", nodes[0])
        write = ("put", nodes[0], self._forbidden_input())
        self.product.attempt("a write at a quarantined node", *write, allowed=False)
        time.sleep(2 + self.random.choice(self.outages))
        self._stop(nodes)
        shutil.rmtree(self._data(nodes[0]))
        self.product.must("roster", "readmit", nodes[0])
        self._start(nodes)

    def _move(self, nodes: list[str]) -> None:
        """To the cluster's next port, which is below those that the system hands out."""
        members = self.product.must("roster", "show")["nodes"]
        port = 1 + max(int(member["address"].rpartition(":")[2]) for member in members)
        self._stop(nodes, signal.SIGTERM)
        try:
            self.product.must("roster", "move", nodes[0], f"{self.setup.machines[nodes[0]]}:{port}")
        finally:
            self._start(nodes)

    def _retire(self, nodes: list[str]) -> None:
        """A correct node is retired while it is dead, runs or is paused. Then its disk goes."""
        kind, self.fault.kind = self.fault.kind, ""
        is_enough = len(self.nodes) <= len(self.setup.nodes) * (1 - MOST_RETIRED)
        if is_enough or nodes[0] in self.setup.liars:
            return
        self.product.recorder.fault(Fault("gone", time.time(), targets=nodes))
        self.nodes = [node for node in self.nodes if node not in nodes]
        if kind == "gone":
            self._stop(nodes)
            shutil.rmtree(self._data(nodes[0]))
        if kind != "retire-live":
            self._signal(nodes, signal.SIGSTOP)
            time.sleep(RECOVERY_S)
        self._go_on_as("retire")
        try:
            self.product.must("roster", "retire", nodes[0])
        finally:
            self._resume(nodes)
            time.sleep(self.random.choice(self.outages) if kind == "retire-overdue" else 0)
            self._stop(nodes)
            shutil.rmtree(self._data(nodes[0]), ignore_errors=True)

    def _rules(self, _: list[str]) -> None:
        """Adds a table that every node fills from what stands, and keeps up from then on."""
        self.upgrades += 1
        command = [str(self.product.binary), "rules", "standard"]
        text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        for number in range(self.upgrades):
            text += f"\nderived own{number}(prefix: prefix).\n"
            text += f"rule owns{number}: own{number}(Prefix) :- originate(Prefix).\n"
        path = self.folder / "upgrade.rules"
        path.write_text(text)
        self.product.must("roster", "rules", str(path))

    def _settings(self, _: list[str]) -> None:
        """Changes the hold time and the retention, and at once changes them back."""
        changes: list[tuple[str, ...]] = [("hold", "7"), ("hold", "6")]
        days, rest = divmod(int(self.setup.retention_s), 86_400)
        changes += [] if rest else [("retention", str(days + 1)), ("retention", str(days), "--yes")]
        for change in changes:
            self.product.must("roster", *change)
