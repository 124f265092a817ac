"""The notaries are restored from a backup that is older than the retention. r-4, no notary, never
stops.

Its row goes back to a head that has expired, so it cannot link its intact log to the seal. Its
witnesses are notaries, and have the old blocks again. It goes on from those, and drops its own
state without an operator. Takes five minutes.

Right: it goes on with its confirmed writes, as it does when the notaries start empty.
"""

import threading
import time

from harness import eventually, expect, unstaged
from staging import WRITE, Stream, holds, names, notaries, star, start, told

with star(9, "--short-retention", 10) as lab:
    seated = notaries(lab)
    number = next(n for n in range(9) if n not in seated)
    node, restored = f"r-{number}", names(seated)
    backup = lab.back_up(*restored)
    lab.do("put", node, WRITE)
    folder = lab.data(node) / "logs" / str(number)
    path = next(it for it in lab.dir.rglob(f"{node}*") if it.is_socket())
    stream, deadline = Stream(path), time.time() + 400
    threading.Thread(target=stream.discard_replies, daemon=True).start()
    while int.from_bytes((folder / "length").read_bytes()[:8], "little") < 4400:
        if time.time() > deadline:
            unstaged("no file of blocks is full")
        stream.send([{("put", "drop")[stream.id % 2]: "evict(pad, t)"}], urgent=True)
        time.sleep(0.01)
    time.sleep(72)
    lab.kill(node)  # A running node looks for a seal to expire by only every ten minutes.
    lab.start(node)
    if not eventually(lambda: not (folder / "00000000.blocks").exists(), 20):
        unstaged(f"nothing has expired: {list(folder.iterdir())}")
    print(list(folder.iterdir()), holds(lab, node, WRITE), flush=True)
    lab.kill(*restored)
    lab.restore(backup, *restored)
    start(lab, *restored)
    time.sleep(10)
    is_back = eventually(
        lambda: lab.run("put", node, "originate(10.2.0.0/16)", timeout=10).returncode == 0, 20
    )
    print(lab.run("status").stdout, lab.log(node)[-1200:], told(lab, node), sep="\n")
    if not is_back:
        print(lab.run("accept-loss", node, "--why", "test"), told(lab, node), sep="\n")
    expect(is_back, f"{node} does not record")
    expect(
        holds(lab, node, WRITE),
        f"{WRITE} was confirmed, and {node} never lost its disk: {told(lab, node)}",
    )
