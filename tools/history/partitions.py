"""Faults of the network. The clients are on the larger side."""

import time
from collections.abc import Callable

from .faults import Faults

SHORTEST_CUT_S = 3


class Partitions(Faults):
    def _kinds(self) -> dict[str, Callable[[list[str]], None]]:
        cuts = dict.fromkeys(("partition", "one-way", "halves"), self._partition)
        return super()._kinds() | (cuts if self.network else {})

    def _partition(self, nodes: list[str]) -> None:
        """Cuts off the machine of a node, or with it half of all machines."""
        assert self.network
        kind, machines = self.fault.kind, set(self.setup.machines.values())
        if not self.network.groups:
            self.network.tell_apart(machines)
            self._make("cold-start", self.nodes)
            self._await_sealed(self.nodes)
        few = [self.setup.machines[nodes[0]]]
        if kind == "halves":
            few += self.random.sample(sorted(machines - {*few}), len(machines) // 2 - 1)
        rest = [*sorted(machines - {*few}), self.product.machine]
        self.fault.kind, self.fault.targets = "", []
        self._go_on_as("partition")
        self.fault.sides = [few, rest]
        ways = [(few, rest), (rest, few)]
        try:
            for senders, receivers in self.random.sample(ways, 1 if kind == "one-way" else 2):
                self.network.cut(senders, receivers)
            time.sleep(SHORTEST_CUT_S + self.random.choice(self.outages[-3:]))
        finally:
            self.network.heal()
