# Observed tables gave false outcomes, and no cause under a `not`

**Found by** an independent test of everyday use. Reading the code for the same mistake found the rows marked *.

| how it showed | cause | fix |
|---|---|---|
| A cordon under `not` was no cause for any verb, and the lost tuple was "never originated". | The search dropped a branch at a `not`, and only plain atoms had triggers. | A way has a *vacancy* for each `not`, whose ends are triggers. `Program::hindrances` reports blockers. |
| * The same for a failed comparison. | The same. | It reports the rows that gave the compared values. |
| A probe that never passed was "withdrawn". * One that was dropped was "never originated". | Only the key's last change was read, and a table without rules had no removals. | The key's history says whether it ever matched. |
| `--gone` called a stale entry sound. | Grounds counted for a minute after their end. | `stays.rs` goes by the window's end, and names the tuple that outlived its grounds. |
| * `--gone` about a value that another replaced said "never held". | Only drops counted. | Any change that ends a match does. |
| * `why-not` about an address and a hop said "happened" for a prefix that a longer one hid. | Any covering prefix counted. | Only the longest does. |

A stale entry has the outcome `sent_not_received` or `not_chosen`. A new outcome would have said more, but programs that read the listed ones would not know it.

**Tests.** `lies/observed/meanings.rs`.

**Cost.** A key that has another value than is needed is read back through the lookback, up to 16,384 changes. Not measured.
