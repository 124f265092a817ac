"""All nodes but r-0 are put back from an unmarked backup. r-0 has none, and starts empty.

The others admit a gap. r-0 takes their old copies for whole, so its confirmed write is gone in a complete answer (P2, P4).
Cause, by reading: `Recovery::rests_on_copies` needs `is_on_copy`, which is false for an empty folder.
CONTROL=1: r-0 has a backup too.
"""

import shutil
import time

from _loss import put
from _ops import CONTROL, deployed, names
from harness import expect

ALL = names(5)
with deployed(5) as site:
    put(site, "r-0", "originate(10.1.0.0/16)")
    site.stop(*ALL)
    for node in ALL:
        shutil.copytree(site.data(node), site.home(node) / "copy")
    site.start(*ALL)
    site.await_ready(*ALL)
    at = put(site, "r-0", "originate(10.2.0.0/16)")
    site.kill(*ALL)
    site.wipe(*ALL)
    for node in ALL if CONTROL else ALL[1:]:
        (site.home(node) / "copy").rename(site.data(node))
    site.start(*ALL)
    site.await_ready(*ALL)
    time.sleep(5)
    answer = site.ask("get", "r-0", "originate(_)", "--at", at)
    expect(answer["exit"] == 3, f"`get` exits {answer['exit']} with {answer.get('tuples')}")
