"""What the list of faults excuses, apart from any one check."""

import unittest

from ..record import Fault, rfc3339
from ..timeline import Timeline
from .sample import NODES, sample


class TimelineTest(unittest.TestCase):
    def test_a_partition_keeps_only_a_side_without_a_quorum_unsealed(self) -> None:
        history, _ = sample()
        for status in history.of("status"):
            status.reply["nodes"][3]["sealed_until"] = rfc3339(19)
        for alone in ("r-3", "r-4"):
            sides = [[f"m{alone}"], [f"m{node}" for node in NODES if node != alone]]
            cut, gone = Fault("partition", 19, 40, sides=sides), Fault("gone", 41, targets=["r-3"])
            history.faults = [cut, gone]
            self.assertEqual(Timeline(history).has_left_unsealed("r-3", 20), alone == "r-3")
