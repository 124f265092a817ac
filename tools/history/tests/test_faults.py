"""What the faults know of a process."""

import os
import signal
import subprocess
import unittest

from ..faults import is_stopped


class FaultsTest(unittest.TestCase):
    def test_a_process_is_stopped_only_from_sigstop_until_sigcont(self) -> None:
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
            before = is_stopped(process.pid)
            process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, process.pid, os.WSTOPPED)
            during = is_stopped(process.pid)
            os.kill(process.pid, signal.SIGCONT)
            self.assertEqual((before, during, is_stopped(process.pid)), (False, True, False))
