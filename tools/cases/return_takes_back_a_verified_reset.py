"""A partial `why-not` verifies the reset of a dead peer that is already cut off. Once that is back, the complete answer lacks it.

Seven nodes. r-0 has its route from r-4 through r-1 and r-3. r-3 is killed, r-0 resets their link, and r-4 withdraws the prefix.
`why-not r-1 'route(P, r-0)'` is asked 25 s after the death, over a window that begins 2 s after it. It is partial, with gaps at r-3,
and verifies r-0's reset and the advert that it took. After r-3's return the same question is complete, says that r-3 was
CUT OFF and not needed, and has neither vertex.

Right (P25, P91): every vertex that the partial answer verifies is in the complete one. This is what is left of K36, and 0.6.0 has it too.
It shows in about half of the runs, probably when r-0 last heard r-3 after r-3's last sealed head. So five clusters run at once.
Cause (guessed): a check of the beliefs that stood early in the window lacks r-3's end only while that is unsealed, and makes it
`needed`. The wary build then follows the sender, and `may_do_without` is false, so the reset is not tentative.
CONTROL=1 begins the window after the reset.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from _ops import stamp
from _wrong import answer, await_route
from harness import cluster, eventually, expect, unstaged

CONTROL, P = bool(os.environ.get("CONTROL")), "10.4.0.0/16"
LINKS = [(0, 1, 20), (0, 3, 1), (1, 3, 1), (1, 4, 1), (0, 2, 5), (2, 5, 8), (5, 6, 9), (6, 4, 9)]


def attempt(number: int) -> list[str]:
    time.sleep(0.23 * number)
    with cluster(LINKS) as lab:
        lab.do("put", "r-4", f"originate({P})")
        await_route(lab, "r-0", P, "r-3")
        time.sleep(6 + 0.2 * number)
        lab.kill("r-3")
        killed = time.time()
        time.sleep(15)
        lab.do("drop", "r-4", f"originate({P})")
        time.sleep(killed + 25 - time.time())
        question = (
            "why-not",
            "r-1",
            f"route({P}, r-0)",
            "--from",
            stamp(killed + (10 if CONTROL else 2)),
            "--to",
            stamp(killed + 23),
        )
        first = answer(lab, *question)
        lab.start("r-3")
        time.sleep(6)
        if not eventually(lambda: lab.ask(*question).get("complete")):
            unstaged("the answer stays partial")
        whole = answer(lab, *question)
        kept = {it["id"] for it in whole["vertices"]}
        lacked = [
            f"{it['id']} {it['kind']} {it['tuple']}"
            for it in first["vertices"]
            if it["status"] == "verified" and it["id"] not in kept
        ]
        print(
            f"exit {first['exit']} with cut off {first.get('cut_off')}, then {whole['exit']} with {whole.get('cut_off')}"
        )
        return lacked


with ThreadPoolExecutor(5) as pool:
    lacked = [it for it in pool.map(attempt, range(5)) if it]
expect(
    not lacked,
    f"in {len(lacked)} of 5 runs the complete answer lacks what the partial one verified: {lacked[:1]}",
)
