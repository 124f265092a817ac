# Links: what to sign, when to tick, and how not to storm

All figures are from a shared 32-core AMD EPYC machine at a load average of 65 to 135, so CPU times
are inflated and delays are noisy. Compare within a table only.

## A signature for each batch, or for each message

PeerReview signs each message. At 7 µs to sign and 29 µs to verify, that looked hopeless on paper;
it was built anyway, with two other tick policies, behind `INQUEST_TRY` in commit a6e995a.

`inquest lab bench record --nodes 12 --rate 10000 --liars 0 --seconds 10 --seed 7 --prefixes 2000`,
release build, one run each:

| policy | events a node a second | CPU an event | disk an event, one copy | sent by a node | message delay p50 / p99 |
|---|---|---|---|---|---|
| a batch a tick; 8 ticks at once, then one each 50 ms (kept) | 9,035 | 18.5 µs | 14.3 B | 0.50 MB/s | 30 / 104 ms |
| a signature on each message, same ticks | 6,881 | 67.2 µs | 62.6 B | 5.9 MB/s | no probe arrived |
| a batch a tick, every tick at once | 10,185 | 42.3 µs | 29.7 B | 1.2 MB/s | 6 / 61 ms |
| a batch a tick, never two within 50 ms | 8,739 | 17.4 µs | 13.6 B | 0.47 MB/s | 12 / 121 ms |

With 16 nodes at 20,000 events a second the four cost 11.9, 61.4, 24.9 and 13.4 µs an event.

A signature on each message costs four to five times the CPU and disk, with acknowledgements still
batched. Each one is also logged, and verified again by three witnesses. Ticking at once doubles
both costs. Fixed ticks cost the same as the token bucket under load, but can add 50 ms at each hop
of an idle path, where the bucket adds nothing (`an_idle_path_adds_no_wait_for_a_tick`).

## Repeating only on request

The usual design resends on a timer. Under overload that sends a slow peer its backlog twice. Here a
timer sends only an empty span. If it does not continue the receiver's cursor, the receiver says what
it holds, and the sender goes on from there. The price is 500 ms to notice a lost last batch.

Each envelope has a serial that the answer repeats. Without it, every refused batch of one window
would rewind the sender again. Repeats are cut afresh, so a correct sender signs overlapping spans:
only two statements about the very same span can conflict. These were settled on paper.

## The reset storm

Wrong guess: that a fixed window of 8,192 messages, slower writes and a backoff on reopening were
enough. The test with one slow receiver passed. Then 12 real nodes, debug build, were pinned to one
shared core and asked for 60,000 events a second each, for 30 s.

| | resets after 30 s of load | 30 s after it stopped | 90 s after |
|---|---|---|---|
| fixed window, two runs | 93, 105 | 197, 197, still rising | not run |
| window fitted to the peer, two runs | 0, 3 | 88, 20, no longer rising | 20 (second run) |

Six peers' windows held more than a hold time of work, and heartbeats waited behind it. Each reset
withdrew a table and each reopening sent one, so the storm outlived the load.

Commit 1c876b8 sizes the window to what the peer gets through in a second, stops sending while a span
is overdue, starts a reopened session at 128 messages, and waits two hold times before giving up. A
first session starts at 1,024: at 8,192, a sudden tenfold overload still reset both links in
`a_burst_to_a_very_slow_receiver_resets_nothing`. That came after the runs above.

The resets that remain come in one wave. The likely cause, not confirmed, is a single step that
outlasts the hold time, such as a link flap over 10,000 prefixes on 2% of a core. Sending heartbeats
from another thread, and dating batches by their arrival, would remove it; neither is built.

The longer patience has a price: a peer that withholds acknowledgements keeps stale beliefs for up to
three hold times, not two.

## A peer whose clock is ahead

Refusing batches beyond a bound lets a liar drag one correct node to the bound, so that a second
correct node, whose floor is a little lower, refuses all that the first sends. So a batch from the
near future waits for the clock instead, and a liar can only add delay.

A wall clock outside its window is replaced by the floor, not clamped to the window's edge. Clamped, a
clock that is an hour fast would run 3 s above the floor for good, and drag its peers with it.

## A clock that is seconds fast

The rule above believed a wall clock up to 3 s over the floor, while a peer takes a batch only 1 s ahead. So a clock
1.5 s fast made each of that node's messages wait 0.5 s: a chain of 40 tasks took 10.6 s in place of 1.8.

| option | why not |
|---|---|
| Let peers be dragged the whole 3 s | One liar then dates the fleet 3 s ahead, and takes half of the hold time from links that it does not touch. |
| Ask the notaries for the time | A new message and new connections at every node, for a rare case. |
| Believe the wall clock only within 0.5 s | A node that has only seen slow seals falls back to the floor, seconds behind, and then parks its correct peers' batches. |

Kept: two readings. A node dates its own records at most 0.5 s above the floor, and judges its peers' dates by the old,
wider rule. These were weighed on paper; only the last was built.
