"""After `accept-loss` of a log's end and a `rotate`, a late keeper's confirmed writes stay gone, and `status` says nothing of them.

Ten nodes. A node and its witnesses lose their disks while the notaries go on. One witness has an older copy, so the operator accepts the
loss of the end. The node's key is rotated. Then another witness's disk turns up, with a confirmed write that it had held for 5 s.
Promise: P48 ("also after a rotation"), P2. CONTROL=1: no rotation.
Cause, by reading: salvage/mod.rs takes up a `SealedStray` only after a total loss, and drops a `Stray` under a former key.
"""

import shutil
import signal
import time

from _loss import WRITE, put, status, witnesses
from _ops import CONTROL, deployed, names
from harness import eventually, expect, unstaged

with deployed(10) as site:
    seated = set(site.notaries())
    node = min(names(10), key=lambda it: len({it, *witnesses(site, it)} & seated))
    early, late, _ = others = witnesses(site, node)

    def copy(it: str) -> None:
        site.send(signal.SIGSTOP, it)
        shutil.copytree(site.data(it), site.home(it) / "copy")
        site.send(signal.SIGCONT, it)

    def put_back(it: str) -> None:
        site.wipe(it)
        (site.home(it) / "copy").rename(site.data(it))
        site.install(it)
        site.do("restore", "--config", site.home(it) / "node.toml")

    put(site, node, "originate(10.1.0.0/16)")
    time.sleep(2)
    copy(early)
    put(site, node)
    time.sleep(5)
    copy(late)
    time.sleep(3)
    site.kill(node, *others)
    site.wipe(node, *others)
    put_back(early)
    site.start(node, *others)
    if not eventually(
        lambda: any(node in it and "operator" in it for it in status(site, "WAITING")), 60
    ):
        unstaged("the node does not wait")
    print(site.do("accept-loss", node, "--why", "rack lost"))
    if not CONTROL:
        site.do("roster", "rotate", node)
        site.stop(node)
        site.install(node)
        site.start(node)
    site.await_ready(node)
    site.stop(late)
    put_back(late)
    site.start(late)
    is_back = eventually(
        lambda: WRITE in site.ask("get", node, "originate(_)").get("tuples", []), 35
    )
    expect(is_back, f"{late} has {WRITE}, which does not come back")
