# What recording costs, and what we did about it

The target is 2.5 µs of CPU an event. We began at 15, and the first attempts barely moved that. [A new engine](engine-speed.md)
took about 4 µs off, and [rounds](#rounds) one more. [Recording figures](../runs/release-1-recording.md) has the current ones.

Pairs below are clusters that ran at the same time with one seed, on a shared 32-core Xeon at a load average of 100 to 170.
The same build measured from 10.1 to 11.8 µs within two minutes, so only a pair means anything. The machine has no
hardware counters, and cache misses are inferred from where samples fall.

## Where the time goes

From `perf record -g` on 12 nodes at full rate, with the old engine (`2a65b9b`):

| share | of |
|---|---|
| 46% | replaying three logs: the engine about 26, decoding 8, the index 5, signatures 3 |
| 39% | the node's own log: the engine about 15, packing 9, syncs 2 |
| 10% | the network thread, with the lab's load |
| 4% | storing three copies |

Across those, the kernel has 14%, Ed25519 6% and zstd 4%. I expected signatures, syncs and wake-ups to dominate, and they
do not. The engine does, at about 1 µs an event in a witness and nearly twice that in the owner, which wakes 200 times a second
with a cold cache. Four engines exceed the target before anything is stored or sent.

The one design that avoids much is fewer replays. One in place of three would save an estimated 31%. But a liar whose one
replaying witness colludes would then go unnamed until somebody asked, and at 5% that is 6 of 120 liars. Sampling blocks
fails in the same way. We kept three.

## CPU

| change | without | with | |
|---|---|---|---|
| Short keys copied and compared inline (`c1b025d`), engine alone | 624 ns | 570 ns | kept; jobs went from 1,084 to 1,147 |
| That, rows prefetched in batches of 32, and the journal encoded as records come (`c6a82a5`) | 12.75 µs | 11.60 µs | kept; the pair also differed by the auditor's own thread |
| Everything, against `baseline`, 12 nodes | 10.96, 12.65 | 10.05, 11.75 | |
| Everything, against `baseline`, 64 nodes on an idle EPYC | 14.9, 15.1, 14.6 | 15.2, 14.7, 14.7 | no gain, at a rate 12% lower |

`memcpy` and `memcmp` were 16% of the profile, and I expected to get most of that back. Much of it seems to have been
cache misses that merely landed there.

Four more ran beside `cf2fa44` on the idle EPYC, as five clusters of 16 nodes at once, three times. They were build flags or
two-line patches, and are not committed.

| | µs an event | message delay p99, ms |
|---|---|---|
| as it is | 14.7, 13.4, 12.0 | 80, 54, 56 |
| fat LTO, one codegen unit | 14.8, 12.8, 12.0 | 70, 55, 54 |
| mimalloc | 15.7, 13.4, 11.9 | 135, 57, 56 |
| huge pages for glibc's heap | 14.5, 13.2, 12.1 | 86, 54, 54 |
| the owner sleeps until 3 ms before its tick | 14.2, 12.4, 11.0 | 119, 78, 86 |

Only the last gains anything, 3 to 8%, and it dates receives late enough to miss the delay target.

## Rounds

With the new engine, a witness replayed an event for 0.8 µs and its owner took 3.65. Much of the difference was the owner
waking 250 times a second, with cold caches. Sleeping until the tick had missed the delay target, because the work of a whole
tick then comes on top of the wait.

Rounds that end at the tick do better. A message waits at most one round at its receiver, and its effects at most the rest of
the tick, so only one round's work is added. `4a3438f` has the spacing as a variable. Four clusters of 12 nodes ran at once on
the Xeon, and 64 nodes ran alone on the EPYC with two seeds:

| rounds | owner's wakings a second | µs an event, 12 nodes | µs an event, 64 nodes | delay p99, ms |
|---|---|---|---|---|
| none | 250 | 9.7 | 10.8, 10.9 | 52, 52 |
| every 17 ms | 148 | 8.9 | | |
| **every 25 ms** | 129 | 8.7 | 10.0, 9.7 | 56, 54 |
| every 50 ms | 107 | 8.9 | | |

The network thread still wakes for each batch. It cannot doze, since it also carries questions and votes. Two signatures
a round are too few to gain from checking them together.

I did not build a witness that packs what it replayed and compares hashes. Packing chunks cost the owner 2.1% of a node, and
decoding them cost three witnesses 2.6% in all, so it would have been slower.

## A million events a second

Packing a heavy tick on another thread (`dca3bc8`) took one node from 600,000 events a second to 1.1 to 1.2 million. The thread
reads the journal's bytes, so the owner does nothing extra for it. Light ticks stay inline, since the decoding costs more in all.

The measurement changed with it. Eight writers that each wait for a confirmation fell into step, and left the owner idle for
half of the time. It now keeps four writes waiting on the application's socket. I did not run the old build that way, so part
of the gain may be the measurement's.

## Memory that grew by 1 MB a minute

I expected a leak. `heaptrack` on a node that nobody asked anything found 4 MB in the page cache after eight minutes. The owner
checked each witness's sample by reading the page through that cache, which keeps it decoded, and proofs for the notaries added
their share. It was bounded, at 24 MiB, but took most of an hour to get there.

Those reads now pass the cache by (`6605e52`). Five nodes had gone from about 100 MB to 140 in half an hour. With that change and
[streamed blocks](witness-replay.md#blocks-stream-past), they stayed between 96 and 102 MB from the fifth minute to the 34th.

## Memory that the allocator kept

With glibc told to give back every large buffer at once, a node took 131 MB instead of 240, and 20% more CPU. So nearly half
was what the allocator kept after merges of the index, each of which made a new array of several megabytes.

The index now lives in pieces of 16 KiB, which a merge frees as it reads them (`cf2fa44`). Rows lost their fixed 24-byte
slots too. Five nodes after five minutes took 132 MB against 152.

mimalloc came in for the asker's sake. By default it asks for huge pages, which we turned off (`2a65b9b`):

| | idle, MB | loaded, MB | µs an event |
|---|---|---|---|
| glibc | 17 | 121 | 10.4 |
| mimalloc | 41 | 165 | 10.2 |
| **mimalloc without huge pages** | 19 | 120 | 10.1 |
| and giving memory back after 20 ms | | 95 | 10.9 |

## Snapshots inside a tick

A snapshot held up the owner for 0.1 s on the standard load, and for seconds with a million prefixes. Packing it in slices
would leave the merge and the sort whole. So the whole packer moves to a thread for that one block, and later records wait
for it in memory and in the journal (`76b570c`). The simulator runs the same job inline and collects it 40 ms later.

The catch is the journal, which a stored block used to empty. Now it can hold records past the block that peers have been
promised, and rewriting it in place could lose them in a crash. They go to a second file first, and the two swap.

A profile of a flap then showed the owner still closing a slow block: one with few records, whose merged run covered the
flap. The test for a slow block now counts the rows to merge as well.

## A flap over a million prefixes

A step cannot be split without changing what a checker may assume, so it still holds up ticks. To keep links, the node
stops for 100 ms between the step and its flush. It reads its peers' heartbeats, and sends each an empty span that vouches
only for the durable part of its log. Syncing first and sending an ordinary heartbeat would have been simpler, but a
restart takes a journal to end with no send pending.

Four flaps over a million prefixes reset no link. The halves grow with the table, so a few million would still reset them.

## What one peer may keep standing

We wanted a limit that never harms a correct node, and found none. A correct router passes on what a liar originates, and its
peers cannot tell the two apart. Whatever the limit, a flood just under it exceeds it one hop later, with the real table
added. Dropping only the excess would break the chain of spans, which is a provable lie.

So the limit of 256 MiB is a last guard against running out of memory, and acts as a cut link does. It convicts nobody, and
a warning at half of it gives the operator time to quarantine the origin.

## A second look

Two clusters of 14 nodes ran side by side on five cores, and were measured for a minute once draws were under way. Two seeds.

| | µs an event | sent, MB/s | memory, MB |
|---|---|---|---|
| two live replays (`efa4dd6`) | 5.57, 5.53 | 1.29, 1.23 | 117, 121 |
| three, and the changes below (`339fc70`) | 6.25, 6.01 | 1.21, 1.18 | 133, 136 |

- A replay fingerprints each record, and three SipHash calls for that were a sixth of it. The key is secret and no hash is ever shown, so
  Polymur, a universal hash, is enough. Fingerprints are now about a twelfth.
- One liar that logged at random made a witness start from a snapshot again and again, at six times the usual cost. A replay that loses
  track of a proven liar now waits for its next snapshot.
- Snapshots were read through the page cache, which decoded them twice.

Replays are now 46% of a node, its own log 36%, the network 13% and the copies 5%. No function has over 6%. The same code took about 8.5 µs on
virtual machines that were 85% busy.

`heaptrack` showed no leak behind the memory that was not accounted for. At its peak a restarted node held 108 MB: about 45 in replays, whose
own count says 31 since it leaves out spare capacity; 22 of snapshots in the page cache; 12 in its own state and index; and 15 in blocks on their way. The resident
size adds 21 MB of the program, which processes share, and 20 that the allocator keeps for a second. Giving that back at once cost 9% more CPU.
We did not look at a node of a large fleet.

## Not tried

- Fewer bytes. [Larger pages](log-encoding.md) are the only known gain, and they slow every question.
- A tighter encoding of batches. By estimate it saves 0.05 MB/s, which would not reach the target.

## Why 0.4.0 cost more than 0.3.0

`lab bench record --nodes 8 --rate 20000 --seconds 40 --seed 1`, one run of each on three busy cores, split by `perf` samples. The machine has no instruction counters.

| µs an event, by thread | 0.3.0 | `4398fc64` | cause |
|---|---|---|---|
| notary | 0.11 | 0.61 | The benchmark makes five urgent writes a second, so it seals six times as often, and seven of its eight nodes are notaries. |
| network | 0.98 | 1.16 | The same. |
| replays | 3.41 | 3.91 | Notes and directories are 0.08 of it. Draws were counted in seals, so they came every 20 s. |
| owner, witness, packing | 3.09 | 3.17 | |
| the whole process | 7.93 | 9.41 | |

Small blocks, directories and notes were the suspects, and together they are under 0.2 µs. A run of 40 s ends before 0.3.0's first draw, so its figure also lacks a cost that it has.

Each drawn span starts from a snapshot, which doubled the cost of such short ones. A node now passes over all but the first draw in each 112 s. Each vote also started a thread to save it, and those threads now stay.

With both changes, a run of 90 s took 9.75 µs: 0.45 for the notary, and 4.35 for replays. So the notary gained 0.16, and no gain is shown for the whole. That run has all of a node's first draw, which replays
the log from its start. Only a run of many minutes would show what passing over draws gains. Three replays alone are 3.4 µs on this machine, and no function has over 4% of the process.

## A third look

The same benchmark, with both clusters at once on four shared cores of an EPYC. One pair each.

| | whole process, µs | owner | replays | network | notary | witness |
|---|---|---|---|---|---|---|
| 0.3.0 | 6.00 | 2.45 | 2.08 | 0.88 | 0.10 | 0.35 |
| `366b3a75` | 6.74 | 2.58 | 2.12 | 1.03 | 0.43 | 0.40 |

So side by side the difference is 12%, and two thirds of it are the notary and the network. The five urgent writes a second bring seals forward, and are confirmed in 69 ms, against 574. Alone, the same build took 8.38 µs, twice.

Two changes were tried together, without link-time optimization: 7.51 µs before, and 7.41 after. That is within the noise, so only the samples in signatures show their gain.

| change | samples in signatures | |
|---|---|---|
| `--cfg curve25519_dalek_backend="avx512"`, which is chosen at run time | Replays: 259 to 179. | Not set. It is under 1% here, and would change the arithmetic of every check just before a release. |
| That, and a notary remembers the signatures that have passed | Notary: 466 to 273. | Remembering is kept. It checked each certificate, and the heads that it carried, twice. |

The regression is not won back. By call stacks, the engine has 30% of a node, decoding and fingerprinting for replays 7%, checking the index 7%, signatures 8.5%, allocation 5.5% and copying 3.7%.

## A fourth look

Replays are 43% of a node, its own log 35%, the network 15% and the copies 5%. No function has over 3%. Without urgent writes, the network and notary threads of 0.3.0 and of `de7ebfcc` cost the same.

Packing, unpacking and auditing a million events were timed as programs that share one core, which makes their CPU times agree to 0.5% on a busy machine.

| change | gain | |
|---|---|---|
| [Keys stay unpacked](unpacked-keys.md), with the AVX-512 backend | 40% of a check, so about 3% of a node by estimate | kept |
| Records are put together in place, fingerprinted without being encoded, and merged without reading their positions | 3.9% of those three jobs, or an eighth of the audit | kept |
| A thread ends after a snapshot. Since votes kept it alive, the allocator kept its pages. | 4 to 10 MB of about 110, in six readings of five nodes | kept |
| zstd level 1 | 6.5% of those jobs, for 3.4% more bytes | not kept: under 0.1 µs, and the disk has no slack |
| One codegen unit for the log and the rules | 0.6% | not kept |

Side by side, without link-time optimization, `lab bench record --nodes 8 --seconds 30` went from 11.5 to 11.1 µs and from 11.3 to 10.2, on two seeds. The load average was over 130 and replays lagged in all four runs,
so that shows little. The parts add up to about 5%, which is half of the difference from 0.3.0.

What is left in one piece: snapshots are about 8% of a node, and half as many would double restarts and rebuilds. Profile-guided optimization suits so flat a profile, and was not tried.

## On 2,400 nodes

From `perf` on 16 machines of a saturated fleet with 120 liars, at `6918a969`. Of the nodes' time, replays were 45%, the own log 36%, the network 9%, notaries 5% and copies 5%. The kernel had a fifth.
What 8 nodes lack is each a small part: notaries, the drawn replay (a sixth of replays on one machine), and the replay of liars (a seventh there).

| change | gain | |
|---|---|---|
| A filed block's records are found by a table of rows, and fetched into the cache 64 at a time | From 17% of replays there to 9% on 14 local nodes. The processors differ. | kept |
| A proven liar has 128 wrong keys undone for each block, and then waits for its next snapshot | Bounds that seventh. Not measured. | kept |
| Freed memory stays for 15 s | Half the page faults, no CPU that nine local nodes showed, and 27% more memory | not kept |

No function has over 4% now. The targets of 6 and 8 µs are missed, and compaction is unchanged.
