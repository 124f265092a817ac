"""A router on a route's way loads 120,000 filters, all for other prefixes. Later one filter ends the route.

`why` over a window that takes in the load is partial for good: r-3's part is "too large to follow", on the trigger path. The asked
prefix changed once, and so did the filter that ended it. The manual's limit is 100,000 changes of one tuple. So after a policy
push, or a day with 1.2 changes of filters a second, no `why --from -1d` about any route through that router is complete.
The same number of `originate`s does no harm.
Right (P54, P57, P38): the answer is complete, and names the filter.
Cause: `Search::inputs` in lookups/src/queries/notes.rs reads a node whose notes are full. `deny(_, PREFIX)` leaves the key's first
column open, so `all_versions` in sealed/src/history.rs counts every change of the table against MAX_VERSIONS.
CONTROL=1 loads 80,000 filters.
"""

import time

from _limit import CONTROL, Writer, prefix
from harness import cluster, expect, root_causes, unstaged

LINKS = [(0, 1, 1), (1, 3, 1), (0, 2, 5), (2, 3, 5), (3, 4, 1), (4, 5, 1)]
FILTER = "deny(r-4, 10.4.0.0/16)"

with cluster(LINKS) as lab:
    lab.do("put", "r-0", "originate(10.4.0.0/16)")
    time.sleep(6)
    start = time.time()
    writer = Writer(lab, "r-3")
    writer.give(f"deny(r-2, {prefix(n)})" for n in range(80_000 if CONTROL else 120_000))
    if not writer.wait() or writer.rejected:
        unstaged("the filters were not confirmed")
    time.sleep(7)
    lab.do("put", "r-3", FILTER)
    time.sleep(1)

    answer = lab.ask("why", "r-5", "10.4.0.0/16", "--from", f"{start:.3f}")
    causes, gaps = (
        [it["tuple"] for it in root_causes(answer)],
        [(it["node"], it["reason"]) for it in answer["missing"]],
    )
    print(f"exit {answer['exit']}; causes {causes}; gaps {gaps}")
    expect(
        answer["exit"] == 0 and FILTER in causes,
        f"filters for other prefixes make `why` exit {answer['exit']}: {gaps}",
    )
