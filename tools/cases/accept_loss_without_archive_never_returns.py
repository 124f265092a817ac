"""After `accept-loss --without-archive`, the archived writes never come back, although the flag and the manual now say so.

Ten nodes archive to a folder. One node and its three witnesses lose their disks while the store is down, and the notaries go on.
The operator runs `accept-loss NODE --without-archive` ("do without what only it may have until it works"). The store comes back,
and the witnesses take the branch. But the node's inputs stay gone, also after `recover --restored` and restarts, and `get` about
now is complete without them. After `recover --without-archive` the same writes do return within seconds.

Promises: P2, P48, P51; docs/archive.md, "A log has gone on without archived files": "their writes come back".
Right: the write returns. Or else the flag, its error and that row say that `accept-loss` gives the inputs up for good,
as 0.6.0's wording did.
Cause: crates/proto/src/salvage/lost_log.rs gives writes back after a total loss only from a copy that reaches the last sealed
head (K8), and the archive's copy, which lacks the last `--hot`, never does. 0.6.0 does not bring them back either.
CONTROL=1 leaves the store up. It takes about six minutes.
"""

from _admin import archive, archive_file, archiving
from _loss import WRITE, put, status, witnesses
from _ops import CONTROL, names
from harness import eventually, expect, unstaged

ALL = names(10)

with archiving(10) as site:
    notaries = set(site.notaries())
    node = min(ALL, key=lambda it: len({it, *witnesses(site, it)} & notaries))
    keepers, away = [node, *witnesses(site, node)], site.folder / "unmounted"
    put(site, node)
    archive_file(site, node)
    site.kill(*keepers)
    site.wipe(*keepers)
    if not CONTROL:
        archive(site).rename(away)
    site.start(*keepers)
    if not eventually(
        lambda: any(node in it and "operator" in it for it in status(site, "WAITING")), 60
    ):
        unstaged("the node does not wait for an operator")
    print(
        site.do(
            "accept-loss", node, "--why", "rack lost", *([] if CONTROL else ["--without-archive"])
        )
    )
    put(site, node, "originate(10.8.0.0/16)")
    if not CONTROL:
        away.rename(archive(site))

    def has_it() -> bool:
        return WRITE in site.ask("get", node, "originate(_)").get("tuples", [])

    if not eventually(has_it, 90):
        print(status(site, "ARCHIVE", "LOST", "CONFLICT", "WAITING"), flush=True)
        print(site.run("recover", "--yes", "--restored").stdout, flush=True)
        if not eventually(has_it, 30):
            for it in keepers:
                site.stop(it)
                site.start(it)
                site.is_ready(it)
            print("after recover and restarts:", eventually(has_it, 20))
        print(
            *[
                f"{it}: {line}"
                for it in keepers
                for line in site.log(it).splitlines()
                if "back from" in line or "late" in line or "branch" in line
            ],
            sep="\n",
        )
        expect(False, f"the store is back and has {WRITE}, which does not return in 90 s")
