# The causes of a window

**How it showed.** A route cost 4 yesterday and 12 today, and `why --from` said "as before", since the last burst was a bounce. A cut two seconds after an
announcement was no cause. After a backup had been master for two seconds, only the repair was. All three answers were complete.

**Causes.**

- Only a burst was explained, and only changes within 5 s of it were weighed.
- Two time limits in `trial.rs` (`earliest` and `may_shape`) made a needed change a mere vertex.
- The named causes only had to end the old value. With no old value, the announcement does that. A link cut at both ends has no end that is needed.

**Fix.** One rule: a root cause is a change of the period without which the new value would not hold, and the named causes must give the new value by themselves.
The period is the window, or 5 s each way for an instant. If the window's ends differ by more than the last burst, that difference is explained as one more burst (`net_change`).
The rerunner is the same.

**Options.**

| option | why not |
|---|---|
| Join the causes of each burst | Only 20 are listed, so a flapping link hides the drain. A backup that goes makes no burst at all. |
| Widen the key-by-key search to the window too | It has no cap on changes, so a job of 50,000 tasks would compare every task. The rerun gives up at the 129th change, and falls back to the burst with a `LIMIT` line. |
| Give only the net causes | Scripts read the last change's cause from `root_causes`. It stays, after the net ones, unless its burst changed nothing. |
| Name the start of a spell at an instant too | Tried. `why` about an evicted partition then blamed the task's own finish, whenever the eviction came within 5 s. It is now a root cause only if the window has it. |
| Never name a change that only puts its key back | The brute-force tests demand a repair without which the old value would stand. It comes last. |

**Cost.** A window reads the inputs upstream for all of its time, and needs those logs sealed to its end. Old time counts 1/64 towards the size of a loop's region. That share is a guess, and was not measured.

**Tests.** `check/tests/lies/windows.rs`, and `query/tests/counterfactuals`.

## Several trails in one answer

Runs of `tools/history` found three wrong answers about windows. The simulator had found none, since its windows were at most 4 s long and so held one burst.
It now also asks about windows of most of a run, which often end while news is on its way.

| wrong answer | cause | fix |
|---|---|---|
| A route appeared, dropped out in a reset, and was being withdrawn. The reset was a cause, and the announcement was none. | The net change began at the last record with the old value, which was "none". Trials could not help, since the announcement had been undone. | It begins where the key last rested at that value. A reset there is dropped if the link was up at both ends of the window. |
| Exit 0 with an unverified vertex | A send that was not taken counted only within 5 s of the burst, and the exit code ignored what lies outside the digest. | The window's trials tie such a send to the net change, as they do an input. The exit code goes by every vertex. |
| A verified vertex with no verified path to it | The run's record is gone, and three things can give that. The judge allowed trials no cause later than 5 s after the burst. A link from trials stayed if its trail was doubted later. `behind` named the first trail that met a vertex, even a broken one. | The judge allows the window. Links are cut and leads marked until neither changes. `behind` names a link that holds. |

The exit code once left out the vertices past the digest because they depended on the seal. They no longer do: a lookup for one that finds its log unsealed is a gap,
which exits 3 anyway. The simulator demands the same vertices and statuses, of all of them, in any two complete answers without new evidence.

`incident --hot` found a complete answer with no cause at all. Its window opened in the middle of a hunt, and every later change was undone, so trials called each a bystander.
The last change's cause now stays if there is no other. Moving the windows of a recording at random gave 2 such answers in 134, and now gives none.

With the old rule for sends put back, 3 of 60 simulated runs broke a promise. In 400 runs with 25 to 30 such questions each, one partial answer verified a vertex that the complete one lacked.
A lead's trail had passed a verified send, and given it edges to its causes. Beside a gap, those edges now link nothing.

The judge of random rules found three more in 20,000 questions. Each is now an example of its own.

- A change on the first trail that was undone long before the last burst was left out of the trials, which so could not call it a bystander.
- A flap had no trials at all, so a lasting change that cancels out further up stayed a cause. It now has them if the search names such a change.
- `why-late` dropped a whole hold that began before the window. It now counts the part within.

| option | why not |
|---|---|
| Begin the net change at the window's first change | A prefix that is withdrawn and announced every second would begin at a cause that was undone, and need logs to drop it. |
| Drop every mended reset | On the last trail it is a repair that the new value needs, or the reason why the value has not settled. |
