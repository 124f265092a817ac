# A gateway that needs no trust

A gateway saves each question its handshakes and its wait for a seal. But the asker trusts only its own machine, so the
gateway must not become the one party whose word is taken.

All figures are from release builds and 24 nodes with one `drip` liar, on a 32-core machine that other work kept at a load
average of 100 to 200. They show direction, and are no measure of the targets.

## What the client gets

| option | for one answer of 49,571 vertices | verdict |
|---|---|---|
| The answer as JSON | 16.6 MB, unchecked | For the page and scripts, which are told who checked it. |
| A saved answer | 20.8 MB | Most of it repeats what the proof gives. |
| Only the proof | About 3.1 MB, estimated from the difference less base64 | Chosen for `--gateway`. |
| Relaying each request to the nodes | Not built | The client would pay every round trip, here 33. |

The client sends the parsed question, not its text, so its own clock and zone decide what `03:12` means. It then confirms
that the proof is for that question. Without this a gateway could replay a true answer to some other question.

## Checking twice is not free

I guessed that the second check would be lost in the noise. `lab bench everyday --seconds 10` at 200 events a node a second:

| build | way | median vertices | p50 ms | p99 ms |
|---|---|---|---|---|
| a18b5d0 | in process | 236 | 37 | 203 |
| a18b5d0 | `--gateway` | 250 | 818 to 7,015 (4 runs) | 6,023 to 24,597 |
| small proofs checked on one thread | in process | 32 | 29, 49 | 243, 776 |
| small proofs checked on one thread | `--gateway` | 32 | 100, 277 | 654, 1,539 |

`Proof::check` ran each round of the walk on the shared thread pool and waited for its slowest job. That suits one large
file. With fifty small checks a second on busy cores, I took those waits to be the queue, so proofs under 1 MiB now stay on
the caller's thread. The comparison does not isolate this: the later runs also had smaller answers, the load moved, and the slowest run was being profiled.

A gap remains. The client has no page cache, so it unpacks and hashes every page, and the benchmark is one client doing
the checking of fifty. A cache there is the next thing to try.

## The page

- **The browser checks nothing, and says so.** A checker that the gateway serves is no better than the gateway.
- **No framework and no build step.** `cargo install` then needs no Node, and no generated file is committed.
- **The wording comes from the gateway**, from the code that the command line uses. That makes the large answer 19.3 MB
  instead of 16.6 MB, and keeps the two from drifting apart.
- **One path at a time, folded, and no layout of the whole graph.** The answer of 49,571 vertices became 340 elements. In
  headless Chromium it was on screen 305 to 371 ms after its last byte, and selecting a step took 6 to 9 ms (3 runs).
- **Evidence comes with the answer.** Asking again for the download might be served by a witness, and miss the lie.

Screenshots showed two faults that the tests had passed: one silent log was drawn as three gaps, and a path through a
standing condition was titled "Trigger path".
