"""A `Feed` that was made before the rules had its table never vouches for it, although it gives it whole afterwards.

The application makes its `Feed`, which connects. The rules then give that feed a further table. Only after that does the
application call `replace`, for that table alone, and then `observe`. `is_whole` is true, `error` is None and `status` lists nothing under FEEDS, but every
answer about the table is partial, for as long as the connection lasts. A further `replace` does not help.
Control: the `Feed` is made after the change of rules.

Right (P68, docs/observed.md: a gap only "until" `replace`): the answers are complete. 0.6.0 is right.
Cause: `Runs::leave_out_new_tables` in crates/node/src/stream/observations.rs takes the rules at the connection's greeting for those of
its first run, whenever that begins. The client's lease has no `without`, so it sees no reason to begin another.
"""

import time

from _feed import CACHE_RULES, CONTROL
from harness import cluster, expect, unstaged

from inquest_client import Feed, fact, put

with cluster(4, rules=CACHE_RULES) as lab:
    feed = None if CONTROL else Feed(lab.dir / "sockets/r-0", "cache")
    time.sleep(2)
    (lab.folder / "new.rules").write_text(
        CACHE_RULES + "observed job(name: text -> state: text) from cache.\n"
    )
    lab.do("roster", "rules", lab.folder / "new.rules")
    time.sleep(8)
    with feed or Feed(lab.dir / "sockets/r-0", "cache") as feed:
        feed.replace("job", [["backup", "waiting"]])
        time.sleep(2)
        feed.observe([put(fact("job", "backup", "running"))])
        time.sleep(2)
        feed.replace("job", [["backup", "running"]])
        time.sleep(5)
        answer = lab.ask("get", "r-0", "job")
        print(lab.run("get", "r-0", "job").stdout, lab.run("status").stdout)
        if not answer.get("tuples") or not feed.is_whole or feed.error:
            unstaged(f"the table was not given: {feed.error}")
        expect(
            answer["exit"] == 0,
            "the feed has replaced its table twice and is whole, and `get` is partial",
        )
