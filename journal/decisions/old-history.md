# Keeping old questions as cheap as new ones

A snapshot holds the live keys and the tombstones since the snapshot before. So a search for the last change of a quiet
key read one run for each snapshot in the 7-day lookback: by estimate 9,000 at full rate. Why-not makes such searches on
every node that it reaches, for inputs that mostly never existed.

## The benchmark hid it

`lab bench old` showed nothing, for three reasons that we found by reading it and its figures:

- The old questions were about the first day, so their lookback was empty. They are now about day 11 of 40.
- A thinned log never reached the 262,144 records that make a snapshot due, and had one a day. The past now has a floor of 4,096.
- The asker's page cache answered most questions: the median moved 402 bytes. Each question now has its own asker.

## What we chose

fcce59c, with no change of format:

- A whole key that is live in a snapshot has its position there, so the search jumps to it.
- A search for a removal ends after 32 snapshots for the tuple that was asked about, and after 4 for inputs at other nodes.
- "Arrived late" looks ten minutes past the window instead of an hour, in growing stretches. Only an old question has an
  hour after it, so this was a cost that recent ones never paid.

Bytes moved by the costliest of 500 old questions, with the command in [benchmarks](../runs/parts.md#old-history):

| seconds recorded each day | 5 | 50 | 500 |
|---|---|---|---|
| without fcce59c | 266 KB | 461 KB | 1,361 KB |
| with it | 231 KB | 317 KB | 414 KB |
| with it, again | 253 KB | 322 KB | 398 KB |

Without it, the 3,500 recorded seconds in the longest lookback cost 1.1 MB. A whole week would cost 190 MB a question, by
extrapolation. We put the growth that remains down to the deeper history tree and to the search reaching its limits, but
have not measured the two apart.

The waits say less, since the machine's load average moved between 60 and 240. At 500 s a day, the old p99 was 4,352 ms
without the change, and 386 and 102 ms with it. Restarts did not grow in any run: the worst was 1.6 s.

## What it costs, and what we did not build

For a route that went away more than 32 snapshots ago (by estimate, half an hour at full rate), why-not says "never
originated" where it said "withdrawn". That is still true of the window. `why` searches the whole lookback on its one node
and finds the removal, slowly.

| option | why not |
|---|---|
| Merged runs over 8, 64, ... snapshots | Job keys are never reused, so a week's tombstones are billions of rows. They would have to be merged on disk, and checked by each witness. |
| A Bloom filter for each snapshot | It makes each read smaller, and still needs one for each snapshot. |
| Keeping the tombstones of inputs for the whole lookback | This is the one to try next: it would restore "withdrawn" for links and originations. It changes what a snapshot must hold, and so the audit and the evidence. |

## Expiry

`crates/inquest/tests/old.rs` starts real nodes on 40 days, asks eleven questions, lowers the retention, waits for all 16
first files to go, and compares digests. That passed at the first try. Reading for it turned up two faults:

- `why --event` on an expired record would have reported a gap. It now compares the position with that of the retention
  limit before it reads the record.
- A dispute searched a sender's whole session for its last word, and a session can be older than the logs that are kept.
  It now stops at the lookback. No test reaches that case.
