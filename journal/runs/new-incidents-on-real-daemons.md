# Fifteen new incidents on real daemons

They were staged by a model that had written none of the tap, the BGP rules or the reader of observed tables. Each ran on FRR, and some on BIRD too, with three to five routers in network namespaces,
each with a tap and a node. None ran on GoBGP. Each incident began 17 s after the routes had settled, and the answers were judged by reading them.
The first runs were at `62ad4597`, `9e794b31` and `368c17b4`, and the last run of all fifteen at `1d6b137d`. *Marked* means `UNTESTED`.

| incident | first run | last run |
|---|---|---|
| An import map is edited to deny a prefix. Before FRR applies it, a daemon dies upstream, which only changes the path. | **Wrong and unmarked.** `why` and `why-not` named only the dead daemon, and the edit had no effects. | Both are named and marked. The edit has its effects. |
| An operator resets a session, and the origin's daemon dies while it is down. | **Wrong and unmarked.** A window's `why` named only the reset. | It names the death, and marks the reset. |
| Two anycast sites withdraw, the unused one first. | **Unmarked omission.** `why-not` named only the last. | It names both. |
| A link drops one direction until the hold timer expires, 2 s after a harmless edit. | The edit was the only cause, marked. | It names the session, and is partial. |
| The origin prepends another router's AS number. | `UNEXPLAINED`, without the edit. | The edit is named too, marked. |
| A password is changed at one end, and a new prefix never arrives. | The right cause, but the outcome `withdrawn`. | Right, and marked. |
| A more specific prefix leaks, the victim announces it too, and the transit filters the leak. | Right causes, all marked. | See below. |
| The origin sets `no-export`, 2 s after a harmless edit at the next router. | Right, and marked. | The same, and `why-not` adds the harmless edit, marked. |
| A flapping prefix is damped, and an operator clears that. | `why-not` ends at the router that damps, marked. | The same. `why` of the return names the last announcement, and a wait of 13 s. |
| A leak fills BIRD's `import limit`, which blocks a new prefix. | It ends at that router, marked, and does not name the leak. | The same. |
| A transit daemon is killed, 3 s after a harmless edit next door. | Right. | Right. `why-not` has a gap at the dead daemon. |
| A backup session is shut, and 20 s later an export filter takes the other path. | Both edits, marked. | The same, but `why-not` has tested the shutdown. |
| A daemon freezes, so a withdrawn route stays. | Right, with the wait at that router. | Right. |
| A BIRD filter is rolled back, beside a harmless edit and a refresh. | Right. | Right. |
| A local-pref edit takes effect just after an unused path dies. | Right, and marked. | The same. |

## What is left

- In the leak, `why` over the whole window lists the leak as a tested cause, although the path at the window's end does not need it. It did begin the burst.
- There, `why-not` of the victim's path has the outcome `filtered`, although it lost the selection.
- An edit is tested only if it names the prefix or shuts the session. So the true edit is marked in most incidents that a route map or a prefix list causes.
- The clearing of damping is not seen, and no line says that the wait ended for an unseen reason.
- Once, on a busy host, `why` of a route from the daemons' start had a gap. It was not traced.
