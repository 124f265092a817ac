"""A late keeper of a wholly lost log says that the archive is damaged, although no object was touched.

A node and its witnesses lose their disks while the store is down: `accept-loss --without-archive`. The store returns, and so does one
witness's old disk, which has left a file of that log to the archive. `status` then says "gives no sound copy of some files".
Promise: P80, P96. CONTROL=1: the witness gets its old disk back, but no log was lost. About four minutes.
"""

import shutil
import signal
import time

from _admin import archive, archive_file, archiving
from _loss import put, status, witnesses
from _ops import CONTROL, names
from harness import eventually, expect, unstaged

with archiving(10) as site:
    seated = set(site.notaries())
    node = min(names(10), key=lambda it: len({it, *witnesses(site, it)} & seated))
    _, late, *_ = keepers = [node, *witnesses(site, node)]
    put(site, node)
    archive_file(site, node)
    site.send(signal.SIGSTOP, late)
    shutil.copytree(site.data(late), site.home(late) / "copy")
    site.send(signal.SIGCONT, late)
    time.sleep(3)
    if not CONTROL:
        site.kill(*keepers)
        site.wipe(*keepers)
        archive(site).rename(site.folder / "away")
        site.start(*keepers)
        if not eventually(
            lambda: any(node in it and "operator" in it for it in status(site, "WAITING")), 60
        ):
            unstaged("the node does not wait")
        site.do("accept-loss", node, "--why", "rack lost", "--without-archive")
        (site.folder / "away").rename(archive(site))
        time.sleep(12)
    site.stop(late)
    site.wipe(late)
    (site.home(late) / "copy").rename(site.data(late))
    site.do("restore", "--config", site.home(late) / "node.toml")
    site.start(late)
    for _ in range(4):
        time.sleep(20)
        print(lines := status(site, "ARCHIVE"), flush=True)
    expect("no sound copy" not in str(lines), "a sound archive is called damaged")
