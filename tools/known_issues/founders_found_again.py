"""A cluster grows, and then its founders come back with their first roster.json.

With "4", four founders of twelve nodes start empty. With "1", a lone founder of four starts on
a backup from before the growth. They seal by themselves, and confirm a write that no other node
has.

Right: nothing is confirmed until they have caught up. In the end every confirmed write is
there.
"""

import sys
import time

from harness import eventually, expect
from staging import SEALED, WRITE, Stream, holds, names, site, told

count = int(sys.argv[1]) if sys.argv[1:] else 4
founders, everyone = names(range(count)), names(range(12 if count > 1 else 4))
owner = founders[-1]  # Its three witnesses never fail.
with site() as lab:
    lab.found(founders)
    lab.launch(*founders)
    lab.await_ready(*founders)
    backup = lab.back_up(*founders)
    for node in everyone[count:]:
        lab.do("roster", "add", node, lab.address(node))
        lab.install(node)
        lab.launch(node)
        lab.await_ready(node)
    lab.do("put", owner, SEALED)
    time.sleep(4)
    print([(it["name"], it["notary"], it["witnesses"]) for it in lab.ask("status")["nodes"]])
    lab.kill(*founders)
    if count > 1:
        for node in founders:
            lab.wipe(node)
    else:
        lab.restore(backup, *founders)
    lab.launch(*founders)
    writes = [(owner, SEALED)]
    if eventually(lambda: lab.ready(owner), 15):
        time.sleep(5)
        reply = Stream(lab.dir / "sockets" / owner).write([{"put": WRITE}], urgent=True)
        print("alone:", reply)
        writes += [(owner, WRITE)] * (reply["type"] == "confirmed")
    print(lab.run("roster", "push"))
    kept = eventually(lambda: all(holds(lab, node, write) for node, write in writes), 45)
    print(lab.run("status").stdout, lab.log(owner)[-1500:], lab.log(everyone[-1])[-800:], sep="\n")
    if not kept and count > 1:
        lab.kill(*everyone)
        lab.launch(*everyone)
        print(
            "records after a restart of all:",
            eventually(lambda: lab.ready(*everyone), 30),
            lab.run("status").stdout,
        )
    expect(kept, f"{writes} were confirmed: {told(lab, owner)}")
