"""A cluster of three replaces one disk, while a monitor whose key was revoked still asks for the
status.

The emptied node takes that for a sign that the cluster has grown, and never starts its notary,
although both others have a seal.

Right: the cluster confirms writes again.
"""

import shutil

from harness import eventually, expect
from staging import SEALED, WRITE, names, site

with site() as lab:
    lab.found(names(range(3)))
    lab.launch(*names(range(3)))
    lab.await_ready(*names(range(3)))
    lab.do("put", "r-0", SEALED)
    monitor = lab.folder / "monitor"
    monitor.mkdir()
    lab.do("roster", "allow", "monitor", lab.do("keygen", monitor / "operator.key").strip())
    shutil.copy(lab.dir / "roster.json", monitor)
    lab.do("roster", "revoke", "monitor")
    lab.install("r-2")
    lab.kill("r-2")
    lab.wipe("r-2")
    lab.launch("r-2")

    def confirms() -> bool:
        lab.run("status", "--dir", monitor, timeout=5)
        return lab.run("put", "r-0", WRITE, timeout=5).returncode == 0

    is_back = eventually(confirms, 20)
    lab.run("roster", "push")
    is_back = is_back or eventually(confirms, 55)
    print(lab.run("status").stdout, lab.log("r-2")[-700:], sep="\n")
    expect(is_back, "no write is confirmed at any node, even after `roster push`")
