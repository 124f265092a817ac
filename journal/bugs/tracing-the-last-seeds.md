# Tracing the last seeds of 0.4.0

[Ten of 5,000 fresh seeds](../runs/the-last-seeds-of-0.4.0.md) broke a promise. Nine of the ten were even, and so had a rollback. Later sweeps therefore took five even seeds for each odd one.
Each seed below is a test in `crates/lab/src/sim/seeds.rs`.

## The product was wrong

| seeds | what happened | change |
|---|---|---|
| 7100001244, 7100002574, 7100003776 | A liar left out an offer, or made up its withdrawal, and went away. Its absence kept the link. A link that is past its hold time and has no beliefs was checked against the sender's log alone, and a rollback had taken that send. So the lie was verified. | Where the sender's log falls short of the link, or another run wrote it, the receiver's own batches say what stood. Fresh links were already checked so. |
| 7100003722 | `why` was asked about one value of a key, which changed again right after. The comparison of the old value runs on past the burst, and showed that later change as verified behind it. | A way starts at the record that is explained. |
| 8200000108 | Trials listed a node's lost span only if they had read its log, and that depended on whether another node's notes were served. | They list it for every node whose notes it bears on. Our first fix also named that node, by an admission that the proof lacked (8230000054). |
| 7100000690 | A `why-not --gone` ran out of time before it caught a liar, took a choice for a cause, and verified that choice's grounds. The complete answer has another cause. | Beside a gap that may fill, grounds link nothing to the question, as with the paths of trials. |
| 7100001296 | A liar acknowledged a batch, took a step, logged the batch and sent. The step's own check caught that. Its cell did not, since both ends of the cell were in order. | Where a send is on its way at the end of a span, the first acknowledgement of the span's last batch must come after that batch. |
| 7100001436 | Of two claims against a restored node, one proved a harmless loss, and the other's page was out of reach. So the loss was not known to be harmless, and was shown, with no gap. | The unread claim is a gap. |
| 8230000570 | **Confirmed writes were lost with no gap.** The only disk that survived a restore had been down, and showed the others a seal that was 10 s old. They took their time from it. `recover` dated the era by their clocks, so every doubt ended before the lost writes. | A node that has not been sealed since it started gives the survey its wall clock, if that is later by less than the retention. |
| 8240000562 | **The same loss by another way.** A second history had sealed only the first block of each restored node, which keeps the log's old time. So its restart seemed to take 1 ms, and that was its whole doubt. | If a quorum may have sealed unseen, and a log ends with its restart, the doubt runs to the era. |
| 8250000914, `--lie random` | A rollback took a receive, and a complete `effects` showed its message as in flight. | The receiver's lost spans since the send are gaps. |

## The simulator was wrong

| seeds | what happened | change |
|---|---|---|
| 7100000246 | A drop and then a put of one key were logged in one millisecond, and rolled back. The judge picked the last write by time, and so demanded both. | It goes by the order of the writes. |
| 7100002752 | A restored sender used a position again. The judge took the lost message there for the new one, since its excuse for that covered only two correct nodes. | The excuse is gone. The record of the wire tells the two apart: the lost one was signed earlier, by another run. |
| 7100000005, 3700000214 | The questions of the calm began while a correct node was still overdue, by 170 ms and 4 ms. Its gap was right. | The calm begins once no correct node is overdue, within the same limit. Windows again reach the horizon. |
| 8210000470 | A liar altered a receive into a copy of a later message of its batch. The judge took it for that one, and so called the true receives between them false. | It does not, if the batch logs that message in its own place. |

## The cost of a seed

Checking signatures took 38% of a sweep's CPU, since every node and every question checked the same ones. The simulated cluster now remembers those that have passed, as an asker does.
That share fell to 6%, and a seed from 3.9 to 3.0 CPU-seconds, over about 200 different seeds each.

## What is left

Seed 8250000282 with `--lie random` still breaks a promise. A liar gives one receive of a batch too high a position. In the middle of a batch, the cursor follows from the last receive, so the next one is `faulty` when it is checked by itself.
It is true, and a cell that spans the batch acquits it. The liar is named either way. To agree, each cell would have to read the receive before each of its steps, only to mark a true one.

Seed 8250001134 with `--lie random` has the same symptom in a batch of one message, and is not traced.
Seed 8810000201 is not traced: a `why-late` that ran out of time at a liar verifies a true step that the complete answer lacks.

An era's time is sealed. So if most nodes are starting, with wall clocks that are ahead, `recover` now moves the cluster's time with them, as a cold start does.
