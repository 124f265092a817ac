"""With four racks that are as even as can be, the loss of one stops the sealing.

13 nodes are dealt over four racks: 4, 3, 3, 3. One rack gets three of the seven notaries, where 2, 2, 2, 1 was possible. It is
killed, and no write is confirmed any more. The same with 9 and 10 nodes (NODES=9). `roster init` and `status` now warn of it, and so
contradict the manual. 0.6.0 has the same seats.
Right (P73, docs/deploy.md): "With four of about one size, sealing goes on too."
Cause: the seats of notaries (roster/src/duties.rs) are not evened out over the racks.
CONTROL=1 has 12 nodes.
"""

import os
import time
from collections import Counter

from _ops import CONTROL, deployed, names
from harness import expect

COUNT = 12 if CONTROL else int(os.environ.get("NODES", 13))

with deployed(COUNT, racks=4) as site:
    seats = Counter(int(it[2:]) % 4 for it in site.notaries())
    lost = names(COUNT)[seats.most_common(1)[0][0] :: 4]
    writer = next(it for it in names(COUNT) if it not in lost)
    site.do("put", writer, "originate(10.1.0.0/16)")
    print(
        f"seats by rack {dict(seats)}; {[it for it in site.do('status').splitlines() if it.startswith('RACKS')]}"
    )
    site.kill(*lost)
    time.sleep(35)
    done = site.run("put", writer, "originate(10.2.0.0/16)", timeout=30)
    expect(
        done.returncode == 0,
        f"35 s after one rack of four was lost, `put` exits {done.returncode}: {(done.stdout + done.stderr)[:200]}",
    )
