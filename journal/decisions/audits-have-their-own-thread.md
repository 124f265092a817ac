# Audits have their own thread

## The problem

At first one machine stored a copy, acknowledged it, and replayed it straight after (up to commit a860011). We expected
that to do: a block replays in milliseconds, and the acknowledgement has already left.

Then we gave one node of six a million prefixes and restarted it. Its witnesses spent seconds replaying, and acknowledged
nothing meanwhile, for any log. The owners replaced them. The replacements fetched the log, began the same replay, and
were replaced in turn.

## Measured

Six real processes, debug build, a million inputs in 100 writes, then a restart and a restart on an empty disk. One run
each, on a shared 32-core VM whose load average was 123 for the first and 83 for the second, with other changes landed in
between. So the times are only a hint; the count of changes is the finding.

| | one thread | two |
|---|---|---|
| changes of witness, at the owner and its peer | 9 | 0 |
| a write 10 s after the last restart | 3.4 s | 26 ms |
| until recording, on the empty disk | 13.3 s | 7.4 s |

## What we chose

The witness checks hashes, stores and acknowledges. A second machine decodes and replays.

Sending it decoded blocks would let memory grow while it lags. Having it read each block back would decompress and hash
everything twice (0.72 ms for 20,000 link records, on each of three logs). So it gets a weak reference to the pages that
the witness has just unpacked, and reads from the disk only when it is more than a block behind.

A longer timeout for witnesses was not tried: it would lengthen every real replacement, and no fixed time covers every snapshot.
