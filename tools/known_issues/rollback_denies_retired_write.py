"""The notaries are restored from a backup. Since that backup, a node confirmed a write and was
retired.

Its log is whole on nodes that never stopped, but its row goes back, and a retired node leaves
no gap.

Right: the answers keep the write, or show a gap.
"""

import threading
import time

from harness import expect, unstaged
from staging import WRITE, history, names, notaries, star, start

with star(12) as lab:
    seated = notaries(lab)
    node = "r-7"  # Its witness r-9 is never a notary.
    backup = lab.back_up(*names(range(12)))
    time.sleep(4)
    at = lab.ask("put", node, WRITE).get("time") or unstaged("the write is not confirmed")
    time.sleep(4)
    lab.do("roster", "retire", node)
    lab.kill(node)
    time.sleep(3)

    def look() -> list[tuple[str, int, bool]]:
        answers = {
            "history": history(lab, node, "--from", "-1h", "--to", at),
            "get": lab.ask("get", node, "originate(_)", "--at", at),
            "find": lab.ask("find", "originate(_)", "--at", at),
            "why": lab.ask("why", node, WRITE, "--at", at),
        }
        return [
            (name, it["exit"], "10.1.0.0/16" in str({**it, "question": 0}))
            for name, it in answers.items()
        ]

    before = look()
    print(node, "notaries", seated, "then", notaries(lab), "before", before)
    restored = names(notaries(lab))
    late = set(names(seated)) - set(restored)  # It has the table of the handover, and starts late.
    lab.kill(*restored, *late)
    lab.restore(backup, *restored)
    starting = threading.Thread(target=start, args=(lab, *restored))
    starting.start()
    time.sleep(14)
    start(lab, *late)
    starting.join()
    time.sleep(12)
    after = look()
    print(
        "restored",
        restored,
        "after",
        after,
        lab.run("find", "originate(_)", "--at", at),
        lab.run("status").stdout,
        lab.run("get", node, "originate(_)", "--at", at),
        sep="\n",
    )
    expect(
        all(code or shown for _, code, shown in after),
        f"(question, exit, shows the write): {before} became {after}",
    )
