"""`why-late` charges the time in which a worker's disk was down to the coordinator, which had retried at once (P55, P87).

A job of one task is done. Its worker's disk then fails for 11 s. The coordinator r-1 places attempt 2 after 0.2 s, which
cannot finish, and attempt 3 after 8 s. The disk is replaced, and the job is done again. `why-late` is complete and exits 0.
Its longest wait is `8.2 s  r-1  could choose place(nightly, a, r-4, 3), and its application had yet to`. But attempt 2 stood for
all but 0.2 s of that, and no choice of r-1 for this worker could have ended it. docs/why-late.md charges a failed attempt to its worker.
A dead or paused worker is charged to the coordinator in the same way.
Cause: `wait_for_choice` in explain/src/waits/choices.rs.
If the result had stood before, it adds one wait for the chooser, and skips the attempts since the loss.
CONTROL=1 fails the disk before the job is submitted. The same attempts are then charged to r-4.

Right: r-1 is charged with at most 2 s.
"""

import time

from _answer import QUIET, settle
from _oncall import complete, submit
from _user import CONTROL
from harness import cluster, expect, unstaged

JOB = {"a": ("r-4", [])}

with cluster(6) as lab:
    if not CONTROL:
        submit(lab, JOB)
        time.sleep(QUIET + 1)
    lab.do("put", "r-4", "disk_failed()")
    if CONTROL:
        submit(lab, JOB, "--no-wait")
    time.sleep(11)
    lab.do("drop", "r-4", "disk_failed()")
    settle(lab, "r-1", "done(nightly)", "nightly")
    answer = complete(lab, "why-late", "r-1", "done(nightly)")
    if not answer.get("retries"):
        unstaged("the task was not placed again")
    charged = {
        node: sum(it["ms"] for it in answer["waits"] if it["node"] == node)
        for node in ("r-1", "r-4")
    }
    expect(
        charged["r-1"] <= 2000,
        f"r-4's disk was down for 11 s, and the waits in ms are {charged} (exit {answer['exit']})",
    )
