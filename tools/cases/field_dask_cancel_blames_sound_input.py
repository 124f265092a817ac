"""A Dask task is cancelled along with one input, and `why` blames its other input, which had succeeded (P10, P82).

`report` reads `extract` and `lookup`. `lookup` finishes, and 2 s later the client cancels `extract`, so the scheduler releases and forgets `report`.
`why task(report)` is complete, exits 0, and its only cause is "lookup is waiting", the submission of the sound input, with `tested` and no GUESS or UNSEEN.
`extract` is in no vertex. `why-not` shows the same trail.
Control: `report` reads only `extract`.

Right: `lookup` is no tested cause. The cause is `extract`'s end, or the release itself.
Cause: `Recorder.transition` in clients/python/inquest_client/dask.py cites the input that changed last whenever a task leaves `waiting`, also for `released`.
Run it in the repository, for programs/dask.rules and the Python client.
"""

import time

from _answer import answered, verdict
from _feed import CONTROL
from _field import nap, recorded_dask, tested
from harness import expect, unstaged

if __name__ == "__main__":
    with recorded_dask(2) as (lab, client):
        extract, lookup = (
            client.submit(nap, 8, key="extract"),
            client.submit(nap, 0.5, key="lookup"),
        )
        report = client.submit(nap, 1, extract, *([] if CONTROL else [lookup]), key="report")
        lookup.result()
        time.sleep(2)
        extract.cancel()
        time.sleep(6)
        if (lookup.status, report.status) != ("finished", "cancelled"):
            unstaged(f"the tasks are {lookup.status} and {report.status}")
        answer = answered(lab, "why", "r-0", "task(report)")
        expect(
            answer["root_causes"] and not any("lookup" in it for it in tested(answer)),
            verdict(answer),
        )
