"""Two inputs of a Dask task raise, and `why-not` names one as if it were the only one (P11).

`merge` reads `east` and `west`. `east` raises after 1 s, and `west`, for another reason, after 2 s. Long after both, `why-not task(merge, memory, _)` is
complete, exits 0, and its only cause is `east`. Nothing points to `west`, and there is no LIMIT. Mending `east` alone gives no result.
The manual says that the causes are what keeps the tuple away at the window's end. Control: `west` succeeds.

Right: each input that has erred is a cause.
Cause: `Recorder.transition` in clients/python/inquest_client/dask.py cites one failed input, at the moment when the task errs, and no table has the other inputs.
Run it in the repository, for programs/dask.rules and the Python client.
"""

import time

from _answer import answered, blames, verdict
from _feed import CONTROL
from _field import nap, recorded_dask
from harness import expect, unstaged


def fail(seconds: float, error: Exception) -> None:
    time.sleep(seconds)
    raise error


if __name__ == "__main__":
    with recorded_dask(2) as (lab, client):
        east = client.submit(fail, 1, FileNotFoundError("east.csv"), key="east")
        west = (
            client.submit(nap, 2, key="west")
            if CONTROL
            else client.submit(fail, 2, PermissionError("west.csv"), key="west")
        )
        merge = client.submit(nap, 0, east, west, key="merge")
        failed = [it.key for it in (east, west) if it.exception()]
        time.sleep(6)
        if merge.status != "error":
            unstaged(f"the task is {merge.status}")
        answer = answered(lab, "why-not", "r-0", "task(merge, memory, _)")
        expect(all(blames(answer, "r-0", f"task({key}, erred") for key in failed), verdict(answer))
