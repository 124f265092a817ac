# The asker's CPU

**Problem.** On 2,400 nodes a question costs the client about 155 ms of CPU, so eight cores cannot hold 50 a second. The aim was to halve that.
**It was not reached.** A warm client gained about a tenth, and a cold one nothing. The cost is spread over the lookups themselves, so the rest has to come from fewer of them.

## How it was measured

[The tool](asking-process.patch) serves a stopped fleet over real sockets to a real gateway and client. The fleet was written by `lab bench cost --nodes 300 --rate 1500 --seed 58001`. A `why` of a route reads 70 to 160 logs there.
The build was optimized, without link-time optimization across crates. The host was so busy that only CPU times of builds that ran side by side can be compared. Two copies of one build differ by up to 3%.
A *cold* client is replaced after every 10 questions, and then gets 1 MB for each. That is nearer to 2,400 nodes than a *warm* one, which gets 0.4 MB. No change altered a digest.

## Where it goes

| % of a cold client's 104 ms | |
|---|---|
| Tasks, of which decoding their pages is about 10 | 39 |
| Tries at the verdict, with the tasks that they run | 14 |
| Unpacking replies: SHA-256 2, zstd 2 | 7 |
| Holding, caching and freeing pages | 7 |
| Signatures of commitments | 4 |
| Writing requests | 3 |
| The relay's socket, wake-ups, and the tool itself | the rest |

Across those, the allocator and `memmove` take 12%, and first touches of memory 5%. No function of ours takes 2% by itself.
**The floor** for hashing, decompression and signatures is 8 ms, a thirteenth of the whole.

| a warm client's tasks for one question | number | % of their time |
|---|---|---|
| Replays of a folded hunt's senders | 1.7 | 36 |
| Senders' accounts | 80 | 20 |
| Other tasks | 83 | 30 |
| Stopped at a page that was lacking | 90 | 13 |
| Run before | 7 | 1 |

From the runs at 10 and 50 a second on 2,400 nodes, the gateway takes 150 ms each second and 13 ms for a question, and the client 110 and 152.
The first part is probably the 2,400 signatures of each seal. At 50 a second it is under 2% of the client, so it was left.

## Each change's own gain

| change | CPU for a question, ms | |
|---|---|---|
| A borrowed page keeps its place in the cache, jobs are boxed, and a request sorts its ids once | Warm: 102 to 97, and 79 to 78 in another run | Kept. The builds also differed by a few unrelated commits. |
| Up to 256 MB of the cached pages that are read again stay decoded | Warm: 97 to 92, and 78 to 72. Replaced after 40 questions: 108 to 106. Cold: 135 to 134. | Kept. With 64 MB one run gained as much, one nothing, and an overloaded one lost 15%, where 256 MB gained 5. |
| A hunt's senders are replayed beside the confirmations, and not before them | The same | Kept. The mean wait of 15 `why`s of withdrawals went from 470 to 456 ms, and from 532 to 506. |
| [Fewer copies and allocations for each page of a reply](the-askers-cpu.patch) | Cold: 110 and 111 before, 112 and 112 after | Not kept. `Fetched::add` fell from 2.9 to 1.4% of the profile, and nothing showed in the total. |
| A job keeps its own pages decoded | Warm: 72 either way | Not kept |
| A question gives way to younger ones after 1,024 ms, and not 64 | Overloaded: 108 to 112, and 126 to 122 | Not kept. The p99 was 11 and 17% worse. |

For the waits, a reply took 21 ms at the median, and 250 ms more for each MB.

A decoded page is lent only under its log, id and hash, and never from a block that the seal lists as lost. So no check is gone.

## Wrong guesses

- That questions repeat one another's tasks, or their own. That is 1% of the tasks' time.
- That to share decoded pages would save most of the decoding. A cold client decodes most pages for the first time, and to look up a shared one is not free: 4% of a warm client.
- That the slowest wait under load comes from the order in which questions get the cores.

## Not built

| option | why not |
|---|---|
| One replay of a hub's hunt for all its peers and all questions | It is the largest single item. But each question has its own span, so this needs new tasks, and changes what saved answers hold. |
| The parts of one large reply on several cores | The largest replies are one replay each, which goes step by step. Only its decoding could be shared out, about a third, and that would decode pages before they are known to be genuine. |
| To stop a job at the first page that it lacks | It saves under 13% of the tasks' time, and nodes would run tasks that the asker's cache can answer. |
| To check only the heads of a seal that are read | See [above](#where-it-goes). It would halve the gateway's CPU at 10 a second. |
| Profile-guided builds, or one unit of code generation | Not measured. They suit so flat a profile, and are the next thing to try. |

## Two tests that were owed

`pinned::late_lies` has a liar whose acknowledgement is logged after the seal that a warm asker keeps. That asker names it once the kept seal is too old, as a new one does.

An outside case, in which a gateway accuses a node under its replaced key, failed in its set-up. Its own reader of proofs does not know the seals of roster format 5.
It passes on 0.5.0, and on `cb4fbe45` with a reader that skips the seal. `rosters::a_gateway_cannot_accuse_a_node…` tests the same.
