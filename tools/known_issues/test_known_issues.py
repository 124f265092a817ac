"""The open bugs that need minutes of real processes to show. Each is expected to fail.

    INQUEST=target/debug/inquest python3 tools/known_issues/test_known_issues.py

A script exits 1 while its bug shows, 0 once that is fixed, and 2 if it could not be staged.
"""

import subprocess
import sys
import unittest
from pathlib import Path

BUG = 1


class KnownIssues(unittest.TestCase):
    def holds(self, script: str, *arguments: str) -> None:
        code = subprocess.call([sys.executable, Path(__file__).with_name(script), *arguments])
        if code not in (0, BUG):
            self.skipTest(f"{script} could not be staged")
        self.assertEqual(code, 0)

    @unittest.expectedFailure
    def test_old_notary_backup_erases_state(self) -> None:
        self.holds("old_notary_backup_erases_state.py")

    @unittest.expectedFailure
    def test_rollback_denies_retired_write(self) -> None:
        self.holds("rollback_denies_retired_write.py")

    @unittest.expectedFailure
    def test_rollback_blames_restarted_node(self) -> None:
        self.holds("rollback_blames_restarted_node.py")


if __name__ == "__main__":
    unittest.main()
