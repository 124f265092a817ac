# Three witnesses rebuild a wiped node's log

## The problem

A wiped node fetched its own log from one witness, which had to rebuild it from the [cold form](the-cold-form.md). That came at 5 MB/s, or 37 hours for 30 days, against a target of 8.

## The floor

Rebuilding takes 17 core-hours, so 8 hours need 2.1 cores. Blocks must come from the newest down, since each names the one before.

## Options

| option | outcome |
|---|---|
| Fetch three ranges at once | A range cannot be checked until the one above has come. Not built. |
| Each witness reads ahead by a rule, such as a hash of the span | Uneven over a few spans, and a dead witness keeps its share. Not built. |
| **The fetcher deals out the spans** | Taken. A witness lists where the next nine end, and the fetcher tells each witness which to get ready. The fetches stay as they were. |

A span goes to the witness that has been waited for least. So a slow one gets few, and a silent one costs 15 s now and then. A list is taken only with blocks that were stored, and replaces the last, so a false one
costs only time. A failed turn counts for nothing in giving a block up.

## Figures

Four nodes, each witness on one core that other work shared, and a log of 131 MB. One run each.

| | until the log is whole |
|---|---|
| One witness, reading ahead | 120 s |
| Three | 11.9 s |
| Three, of which one is paused after 2 s | 138 s |

Three cores cannot explain ten times. The load on those cores differed, the witnesses were also compacting other logs, and rebuilding has a low priority. So this shows only that it works on real threads. 11 MB/s would be 17 hours for 30 days, and free cores were not tried.

A failure deals all spans out again, so up to nine are rebuilt twice. That is over half of so short a log.
