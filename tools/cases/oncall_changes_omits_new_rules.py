"""After a change of rules has taken routes away, `changes` says that nothing was changed (P58).

The tutorial answers "Did anybody change anything?" with `inquest changes`. The rules are replaced by ones that cap a path at two nodes,
and r-3 loses its route. `why` names `rules(1)` as the cause, with the kind `input`, and docs/causes.md counts new rules as a change.
But `changes` over that time is complete, exits 0, and lists nothing, with no note.
CONTROL=1 withdraws the prefix in place of changing the rules.

Right: the answer lists the new rules, or has a note on them.
"""

import json
import time

from _answer import PREFIX, edited, instant, settle, standard_rules
from _user import CONTROL
from harness import chain, cluster, expect

with cluster(chain(4)) as lab:
    lab.do("put", "r-0", f"originate({PREFIX})")
    time.sleep(3)
    start = instant()
    time.sleep(2)
    if CONTROL:
        lab.do("drop", "r-0", f"originate({PREFIX})")
    else:
        file = lab.folder / "new.rules"
        file.write_text(edited(standard_rules(), "len(Path) < 128", "len(Path) < 2"))
        lab.do("roster", "rules", file)
    settle(lab, "r-3", PREFIX, "")
    answer = lab.ask("changes", "--from", start)
    expect(
        answer["change_count"] or "rules" in json.dumps(answer),
        f"r-3 lost its route, and `changes` exits {answer['exit']} with no change",
    )
