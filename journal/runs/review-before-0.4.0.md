# A review before 0.4.0

An independent reading of the changes since a4dab09b. The baseline for all comparisons is 366b3a75.

## Answers, before and after

The later build was ec5d89d7 with the changes of [the judge's last finds](../decisions/last-finds-of-the-judge.md). Later commits were only read.

| questions | liars that are named | causes |
|---|---|---|
| 10,697 about 600 stories on 20 nodes, with 18 kinds of lie | The same 3,033 answers. No correct node, and no forged record is verified. | Seven differ. Three lose a reset that was a bystander, and two verify a true cause that they did not. Two also name the liar's own links, where its lie was the cause. |
| 900 about recorded incidents on 64, 300 and 1,000 nodes | The same in each answer | None is lost, and the judge finds no wrong answer. In 16 a lead has become a cause, and 121 partial answers are now complete. |

## What was found

| where | what | outcome |
|---|---|---|
| The tap's spool | It is not synced, and records had no checksum. Zeros or a flipped bit could decode as another observation, which the node would log. | Fixed. A damaged record now ends its run, which is a gap. |
| `why-not`, an input at a distant node | A search that ran out of work dropped the input without a word. | Fixed before it landed: the answer has a `LIMIT` line. |
| `why-not`, a dead path | The liar that keeps it alive was named. The answer is now clean, and 127 round trips shorter. | Kept, since those logs are no longer read. It is a known issue. |
| Peers that note different costs | Past 32 such nodes none is checked, and one hub that lies can bring that about. | The check is new, so nothing is lost. Its limit is in the manual. |
| `roster init --program` | It founded a cluster on an empty file. | Refused. |
| The simulator, 40 new seeds | Seed 9100000010 showed an absence that held only at the window's end. The baseline does too. | The manual says so, and the judge now does. |

## Tests and judges that changed

| test | as strict? |
|---|---|
| `tools/history`, `net_change` | As strict. It must be of the asked key, lie in the window and alter the value. |
| `tools/history`, a rerun's cause | Weaker. Behind a window's difference it may be as late as the window's end, where it had 5 s. |
| `tools/history`, a lost tail | Weaker. It excuses a gap 5 s further back, for the quiet time before a burst. Both this and the last have a test at the boundary. |
| The simulator's windows, links and leads | Stricter. |
| The simulator's absences | Weaker in a fleet of over 16. All but the root must hold at the window's end, and no longer throughout. |
| The simulator's restores | Weaker. Its operator accepts a loss if the only copy really lacks blocks. A write may yield to a later one that changed nothing. |
| The `absent` benchmark | Stricter. It needs a search of the whole fleet again. |
| Random rules, bystanders of `why-not` | It accepts more, but only with a cure that the model has worked out. |
| Random rules, `why-not` with no cause | Slightly weaker: also for a choice that no inputs would allow. We left the older allowance, since without any cure every cause would be a bystander. |
| Random rules, `effects` | Weaker. A value that only comes at another time counts, and so does the end of a passing value. |
| The gateway's memory | Rewritten for pools, and as strict. |
| `sim/cuts` | Demands over 100 partial answers again. One lie gives 85 from its seed, and now runs the next too. |
| Hot prefixes | Now also demands a `why` about the churn. |

Two stay weaker than in 0.3.0. `tools/history` cannot add up a folded step from supports that the answer lacks. Two tests of handovers need the second format's change of seats.

## Decoders and users' files

| decoder | test | result |
|---|---|---|
| Notes | Mutated pages and proofs. A liar that signs garbled notes, under three questions. | Nothing, also in 1,000 stories |
| Cold form | Random steps with extreme numbers, and mutated columns | Nothing |
| Feeds | Random times, leases and citations in a liar's log, under seven questions | Nothing, also in 1,000 stories |
| Spool | Zeros, noise and flipped bits | See above |
| Directories, BGP | They had such tests. | |

About 260 other spellings of ten files were tried: topologies in four forms, hosts, a list of nodes, two rule files, a workflow and the tap's configuration.
None was misread, and the refusals that we read name their cause. A task whose run time is not a number runs for no time.

## What stays open

- The exit code now counts vertices outside the digest. Nothing shows that those never change with the seal.
- A neighbour that answers nothing is no gap once another node's notes have a reset for it. Those notes may be a liar's, and are not checked.
- Known issues of speed have no test. Neither has the liar on a dead path, as an expected failure, or one in a directory whose cell passed.
- A node's reading of a feed's JSON lines had no fuzz test. It has one now, which found nothing.
- The gateway's admission, the sharing of a refill among witnesses and the notaries' memory of signatures were only read.
