"""Five of seven notaries are restored, and seal for a moment while the other two are down. Then
the fleet restarts without one of the five.

Six notaries run. The two with the higher, earlier seal change history only on a proposal, and
the other four cannot reach a round to make one.

Right: six of seven notaries seal.
"""

import time

from harness import eventually, expect, unstaged
from staging import names, site

with site() as lab:
    everyone, restored = names(range(7)), names(range(5))
    lab.found(everyone)
    lab.launch(*everyone)
    lab.await_ready(*everyone)
    backup = lab.back_up(*restored)
    time.sleep(20)
    lab.kill(*everyone)
    lab.restore(backup, *restored)
    lab.launch(*restored)
    if not eventually(lambda: lab.ready("r-0"), 20):
        unstaged("the restored notaries do not seal")
    print(lab.run("status").stdout.splitlines()[:1])
    lab.kill(*restored)
    lab.launch(*names(range(7), but=[4]))
    seals = eventually(lambda: lab.ready("r-0"), 40)
    print(lab.run("status").stdout)
    if not seals:
        lab.launch("r-4")
        print("with all seven:", eventually(lambda: lab.ready("r-0"), 15))
    expect(seals, "six of seven notaries run, and seal nothing")
