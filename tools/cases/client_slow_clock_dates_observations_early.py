"""After a short pause of a node whose machine's clock is behind, observations are dated up to a second before they were made.

The machine's clock is 3 s slow, which the node makes up for to within 20 ms. A feed gives a new version 20 times a second, with
that machine's time. The node is paused for 4.5 s. What the feed sees in the second after that is dated up to 1 s too early, and
is not marked. A complete `get` then gives a version that did not yet exist at the asked time.
Control: the machine's clock is right.

Right (P60, P23, P6): `get` gives no version from over 300 ms after the asked time, or has a gap.
Cause: `Clock::follow` in crates/proto/src/clock.rs lets a seal that lay in the socket lower the floor by a fifth of the pause, since only
a pause of over 5 s counts as one. `publish_status` keeps that `clock_offset_ms` for up to a second, and `Sight::stamp` in
crates/node/src/stream/observations.rs adds it to each `seen`.
"""

import glob
import json
import os
import socket
import subprocess
import threading
import time

from _answer import stamp
from _feed import CACHE_RULES, CONTROL
from _user import seconds
from harness import BINARY, cluster, expect, unstaged

SKEW_S = 0 if CONTROL else -3
LIBRARIES = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
if not LIBRARIES:
    unstaged("it needs faketime")

with cluster(5, rules=CACHE_RULES) as lab, socket.socket(socket.AF_UNIX) as app:
    lab.kill("r-0")
    clock = {
        "LD_PRELOAD": LIBRARIES[0],
        "FAKETIME": f"{SKEW_S:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    subprocess.run(
        [BINARY, "lab", "start", "r-0", "--dir", lab.dir],
        env={**os.environ, **clock},
        capture_output=True,
        check=True,
    )
    time.sleep(4)
    app.connect(str(lab.dir / "sockets/r-0"))
    is_over = threading.Event()

    def feed() -> None:
        """Each version is the true time at which it was written."""
        since = int((time.time() + SKEW_S) * 1000)
        while not is_over.wait(0.05):
            written = int(time.time() * 1000)
            lease = {"feed": "cache", "since": since, "sequence": written}
            line = {
                "id": written,
                "changes": [{"put": f"stored(page, {written})"}],
                "seen": written + 1000 * SKEW_S,
                "lease": lease,
            }
            app.sendall(json.dumps(line).encode() + b"\n")

    threading.Thread(target=lambda: list(app.makefile()), daemon=True).start()
    threading.Thread(target=feed, daemon=True).start()
    for _ in range(4):
        time.sleep(5)
        lab.pause("r-0")
        time.sleep(4.5)
        lab.resume("r-0")
    time.sleep(4)
    changes = lab.ask("history", "r-0", "stored(page)").get("changes") or unstaged(
        "there is no history"
    )
    is_over.set()

    def version(text: str) -> float:
        return int(text.split(", ")[1][:-1]) / 1000

    worst = max(changes, key=lambda it: version(it["tuple"]) - seconds(it["time"]))
    asked = seconds(worst["time"]) + 0.002
    answer = lab.ask("get", "r-0", "stored(page)", "--at", stamp(asked))
    early = max((version(it) - asked for it in answer.get("tuples", [])), default=0)
    expect(
        answer["exit"] != 0 or early < 0.3,
        f"a complete `get` about {stamp(asked)} gives a version from {early:.2f} s later",
    )
