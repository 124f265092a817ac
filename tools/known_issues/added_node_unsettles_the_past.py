"""A node is added and not started yet. Complete answers about a time before it was added turn
partial.
"""

import re
import time

from harness import chain, cluster, expect

with cluster(chain(5)) as lab:
    lab.do("put", "r-0", "originate(10.4.0.0/16)")
    at = f"{time.time():.3f}"

    def exits() -> object:
        return [
            lab.ask(*q, "--at", at)["exit"]
            for q in (("find", "10.4.0.0/16"), ("effects", "r-1"), ("changes",))
        ]

    before = exits()
    host = re.findall(r"(127\.\d+\.\d+\.\d+):\d+", lab.do("roster", "show"))[0]
    time.sleep(2)
    lab.do("roster", "add", "r-5", f"{host}:29999")
    time.sleep(3)
    after = exits()
    print(before, after)
    expect(before == after, "a node that did not exist then is a gap")
