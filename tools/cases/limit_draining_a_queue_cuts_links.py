"""Beside routing, r-1 keeps a queue: `next` is the lowest of 150,000 waiting tickets. One batch takes the first 16,000 away.

Each drop of the head looks at every ticket that is left, so an event costs over a millisecond, and draining a queue is quadratic
(0.2 s for 5,000 tickets, 2.3 s for 20,000). The node takes the batch in one piece, and signs nothing for the 16 s that it needs.
Its peers reset their links, routes through it go, and one drop is refused. Each witness pays the same again. The rule has one atom and no join,
and no step takes over 2 ms, so neither warning in the manual applies.
Right (P31, P40, P106): no route changes, since the node is only busy, and well under a minute behind.
Cause: the engine keeps no order among a key's candidates, and derives them all again when the winner goes. `Recorder::log_write`
in proto/src/recorder/writes.rs runs all changes of a write with no tick or renewal between them.
CONTROL=1 takes the last 16,000 away, which needs 20 ms.
"""

import subprocess
import time

from _limit import CONTROL, Writer, cpu_seconds
from harness import BINARY, chain, cluster, expect, unstaged

TICKETS, TAKEN = 150_000, 16_000
QUEUE = """
input waiting(ticket: int).
derived next(-> ticket: int) prefer min ticket.
rule first: next(Ticket) :- waiting(Ticket).
"""
standard = subprocess.run(
    [BINARY, "rules", "standard"], capture_output=True, text=True, check=True
).stdout

with cluster(chain(4), rules=standard + QUEUE) as lab:
    lab.do("put", "r-0", "originate(10.4.0.0/16)")
    writer = Writer(lab, "r-1")
    writer.give(f"waiting({n})" for n in range(TICKETS))
    if not writer.wait() or writer.rejected:
        unstaged("the tickets were not confirmed")
    time.sleep(3)

    start, used = time.time(), cpu_seconds(lab.pid("r-1"))
    taken = range(TICKETS - TAKEN, TICKETS) if CONTROL else range(TAKEN)
    writer.give((f"waiting({n})" for n in taken), "drop", each=TAKEN)
    if not writer.wait(55, until="logged"):
        unstaged("the batch took about a minute, after which links may be reset")
    took, used = time.time() - start, cpu_seconds(lab.pid("r-1")) - used
    time.sleep(8)

    changes = lab.do("history", "r-2", "route(10.4.0.0/16)", "--from", f"{start:.3f}")
    print(
        f"the batch took {took:.1f} s and {used:.1f} s of CPU; {len(writer.rejected)} drops were refused\n{changes}"
    )
    expect(
        "disappeared" not in changes,
        f"{TAKEN} drops held r-1 up for {took:.0f} s, and r-2 lost its route",
    )
    expect(not writer.rejected, f"drops were refused: {writer.rejected[:1]}")
