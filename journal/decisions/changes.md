# What changed, across a fleet

**Problem.** "A prefix is flapping somewhere" could not be asked: every question needed a node and a key. The aim was 2 s for ten
minutes on 300 loaded nodes, which is 3,600 million events.

## Options

| design | cost | verdict |
|---|---|---|
| Prove it: fetch each node's index for the window, as `history` does | The index files a key by its first column, so that a question about one prefix reads one leaf. A table's rows are therefore in nearly every leaf, and all of the index would move: tens of MB a node. | Not built. |
| Use the merged runs and snapshots | They keep only each key's last version, so they have no counts. | Cannot work. |
| Keep running counts while recording | Every node would pay for a rare question. Job keys never repeat, so ten minutes of them would take tens of MB of a 150 MB budget, and an older window would still need a scan. | Not built. |
| **Each node scans its own sealed index, and sends its 100 busiest keys of each table** | A few kB a node. | Chosen. |

The price is that a count is a node's own word. The list is used from the top, so the attack that matters is a liar who claims a huge
count for a key of its choice. The busiest count of each of the first three tuples is therefore proven with `history`, a node that is
wrong loses all its counts, and the new leaders are proven in turn. For a key with 95,761 changes that proof moved 0.9 MB in 0.12 s.
A liar that hides its own changes is not caught, but its neighbours still list the same prefix.

## The scan

One node of four at 20,000 events a second, with about 10.6 million events in the window, on three shared cores:

| reader | `changes route` | `changes _` |
|---|---|---|
| The ordinary one, which makes, checks and caches a page for every 64 entries (`5640f58`), release build | 1.2 to 1.4 s | 1.0 s |
| the same, test build | 0.96 s | 1.17 s |
| A bundle at a time, with one map lookup for each run of equal keys; test build | 0.74 s | 0.87 s |
| The same past the page cache, on a thread for each 4 million events, four at most (`bf08718`); test build | 0.52 s | 0.53 s |

With the first reader, 300 nodes on real machines, three of them dead and one stonewalling, took 3.0 to 3.3 s for `route` and 6.7 to
8.2 s for `_`. Hashing and decompressing were only a tenth of its profile. The rest was making pages, and it also pushed everything
else out of the node's cache.

## Wrong guesses

- I expected the index to be sorted by table, and a table's scan to read a seventeenth of it.
- The first version gave up on a node after twelve times the median's time. A hub has up to twenty times the median's events, so it
  would have become a gap on a healthy fleet. Now pings tell away from busy, and the wait is thirty times the median, from 2 to 10 s.
- Joining `link(r-1)` over nodes, as is right for routes, made two different links one row. Inputs and resets are not joined.
- With one list for all tables, submitting a job of 1,000 tasks hid the one link that was cut. Each table has its own quota.
