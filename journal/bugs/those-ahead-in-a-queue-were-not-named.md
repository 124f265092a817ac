# `why-not` named the asker's own ticket, and nobody ahead of it

**Found by** a new user. Behind two others in a queue, the only cause was the asker's ticket, and the cure a better one.

**Cause.** To take away the winner only lets the next one win, so it counted as a bystander beside a cure of one edit.

**Fix.** If a tuple has never won and no rival is named, `add_rivals_ahead` takes away each winner in turn. If that is a cure, its inputs come first.

**Test.** `those_ahead_in_a_queue_come_before_the_askers_own_ticket`.

**Cost.** A trial for each rival. Behind over 64, none is named.
