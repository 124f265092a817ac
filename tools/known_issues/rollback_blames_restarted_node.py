"""The notaries are restored from a backup. One other node was restarted since, on its own whole
disk.

Nothing of its log is lost, and it has seen its own row in the lost seal. Still it admits a loss
of all the time since the backup.

Right: it is not under LOST, and its history stays complete.
"""

import time

from harness import expect, unstaged
from staging import WRITE, names, notaries, star, start

with star(12) as lab:
    seated = notaries(lab)
    node, restored = f"r-{next(n for n in range(11) if n not in seated)}", names(seated)
    backup = lab.back_up(*restored)
    time.sleep(4)
    lab.kill(node)
    lab.start(node)
    time.sleep(4)
    at = lab.ask("put", node, WRITE).get("time") or unstaged("the write is not confirmed")
    time.sleep(4)
    before = lab.ask("get", node, "originate(_)", "--at", at)
    lab.kill(*restored)
    lab.restore(backup, *restored)
    start(lab, *restored)
    time.sleep(25)
    after = lab.ask("get", node, "originate(_)", "--at", at)
    status = lab.run("status").stdout
    print(node, status, after, lab.run("find", "originate(_)", "--at", at), sep="\n")
    expect(
        after["exit"] == before["exit"] == 0,
        f"get at {node} exited {before['exit']}, and now {after['exit']}",
    )
