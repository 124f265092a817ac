# Judging answers by a lawful run

## The problem

Release 1 passed 10,000 seeds, and yet one liar with a true index could get a clean answer that blamed a correct node.
Reading the judges showed why they could not see it:

- The truth called the checker's own `Program::follows` and the engine, and looked only at the state after a step.
- It never judged an absence at a liar, a `before`, a runner-up or a list of changes.
- Any gap or fault in an answer waived "lies have names" for all of it, and "touched" included "named", so the two columns were always equal.
- Each false alarm had been met with an excuse. There were seven.

## What replaced it

For each node, the truth now builds the whole run that it would have had under the rules, with its own evaluator. A vertex
is true if that run makes the same change at the same step, from the same causes. Lists and absences are read off the same run.

Three choices mattered.

**Beliefs come from the wire, not from senders' logs.** The first truth read each sender's sealed log, so a sender that lost
its tail left no truth at all. That was the hole of seed 14006764. The simulator sees every signed batch go out, and keeps them.

**The truth is checked on correct nodes.** Every record of every correct node must equal the lawful run, in every run. This
found the truth's own first mistake within 200 seeds (a batch that was signed again later counted as expired), and it tests
the engine against a second evaluator for free. It also tells a false alarm from a find: the truth cannot be wrong about
liars in a way that leaves correct nodes right, except where liars have freedom.

**That freedom is a short list of runs, and no excuse.** The aim is that *some* lawful run has the verified trail. A search
over all runs is out of reach, so the truth tries up to twelve, and holds each answer to one of them:

| the liar's freedom | the two ends tried |
|---|---|
| an input, a batch or a reset that it keeps out of its index | it happened, or it did not |
| a batch that it logged without its messages, in a session that it later reset and never acknowledged | it arrived, or the link was down |
| a message that it never logged | it arrived as late as its acknowledgements allow, or as soon as it was signed |
| what another liar told it | what it logged, or what that liar signed |

I started with the first and the last, and was too strict three times. A liar that logs no flush could have logged one. A
reset that is followed by no acknowledgement is a link that stayed down. An input may be taken back twice. Each showed as
a handful of cases in the search, and was settled by writing down the honest run that looks the same.

## Red at release 1

The judges and liars of `e518fa7`, on the product at `61cdbc7`. `--seed 0 --runs 2000`: 598 runs broke a promise, and
none of the 307 without a liar. `--edits 1`: 201 of 574 cases. A run or a case can count in several rows.

| what was shown with no mark | runs | cases |
|---|---|---|
| a record that replaces a value that did not stand | 315 | 42 |
| a listed change that the rules do not give | 219 | 77 |
| a record in a step that did not change its key (the late step) | 162 | 14 |
| a list that leaves out a change | 91 | 109 |
| a receive that was never sent, or had arrived before | 72 | 17 |
| a false `before` on a vertex | 28 | |
| a runner-up that its sender's log denies | 28 | |
| a false absence | 20 | 65 |
| a value that the rules do not give | 18 | 1 |
| a false "it never went away" | 14 | 11 |
| a false `get` | 12 | 8 |
| a step on something that did not stand | 12 | 3 |
| a misdated record | 4 | |
| a cause that had ended | 3 | 8 |
| **otherwise** | | |
| something false, marked, with nobody named | 34 | 19 |
| a status that differs between askings | 15 | |
| a gap or a doubt with no cause | 6 | |

No correct node was accused. Some of the six gaps were probably the judge's own fault: it then aimed questions at records
past the horizon. The later, laxer runs of the table above would also pass a few of the cases.

Every new liar was red within 24 seeds. But the old ones were too: `false-send`, `false-receipt` and `stale-belief` gave
98 of the 315 runs in the first row. The liars had never been the weak part. The judges were.

## Seeds and the search

The search was the better tool by far. Its 574 cases took 6 s on four cores, against 130 s for 500 seeds, and found nearly
every kind that the seeds did, in logs of 30 records with the edit printed in words. What only seeds found needs a lost
disk, a wrong clock, two things within 2 ms, or a liar that answers differently each time.

I expected pairs of edits to be where the finds were. Single edits found all of these in the first checker with one rule (`5b2af23`), which left 68 cases of the 201:

| the liar | what the checker missed |
|---|---|
| points `replaces` at an older record with the same value | The flip looked like a renewal, so `why` explained an earlier change. |
| leaves a send out of one flush | A send's key was held to the rules after its step, and not at the last flush. |
| repeats a true old receive, or logs one after acknowledging it | Beliefs were compared, and were equal. Nobody asked whether the receive was next. |
| logs a batch without its message | It passed as in flight on the cheap path, and was convicted on the full one. |
| ignores an offer and its withdrawal | A later send cited the old route, which was right again. Before and after one step cannot see that. |
| never logs a tuple that should have come and gone | `why-not --gone` looked at the end of the window alone. |
| hides one change of a burst, or forges one inside a fold | Bursts and folds were read from the index alone. |
| alters a receive under an absence | An absence that was verified by other absences stayed verified when those were faulty. |
| resets a link, and goes on acknowledging the session | The sender never resends, so the belief is gone for good. |
| acknowledges a peer, and logs nothing of it | The peers to ask came from the liar's own index. |

Seeds added: a sender that lost the withdrawal was named for lost data, and the liar then passed; a message in flight was
verified with no check of its send; and a withdrawal signed 2 ms before a step was taken to have arrived, which hid an offer.

## The first large sweep

20,009 fresh seeds from 20,000,000 judged 1.39 million answers, in 6.4 core-hours. No correct node was accused, no confirmed
write was lost and no digest differed. But 259 runs broke a promise, after 300 seeds in a row had shown no false answer.

| runs | what | first look |
|---|---|---|
| 124 | a gap or a doubt with no cause | In the one that I read, a withdrawal behind a reset is shown as a lead, with no liar in the run. |
| 39 | verified in a partial answer, and not in the complete one | `effects` past a log's last seal explains the last sealed change, and later another. |
| 34 | a lead to a correct node, on another prefix | The trail went on through the trigger that a `false-cause` liar cited. |
| 14 | a status that differs between askings | Mostly `why-not` at an equivocator: its attestation passes, and its witness's pages convict it. |
| 53 | a false record, list or absence with no mark | Ten kinds, not yet told apart from mistakes of the truth. |
| 4 | a correct node departs from the lawful run | In the one that I read, the truth loses a session across a cold start. |

Pairs of edits did find more than single ones: 48 of 10,233 cases with `--reach 6`. They also showed that the truth dropped an
acknowledgement whose position came before its batch was signed, which had hidden a miss among the single edits.

## What the red runs were

Sorted by the text of the violation and then traced, the 124 and the 53 came down to a few kinds.

| kind | seeds | fix |
|---|---|---|
| A withdrawal behind a reset was sealed late, so it is only a lead (122 of the 124, and all 27 with no liar) | 20000401 | The doubt is by design (`bursts.md`), but its reasons named a fault, a gap or an unverified step that did not exist. They now say that it was sealed late. The judge allows that reason only if the seal agrees. Such an answer is still not clean. |
| A reset took away a belief that did not stand | 20002027 | The replay of a receive or a reset never applied its own step, and timelines tested `replaces` only for rules. |
| The root of a why-not was not replayed | 20002280, 20016279, 9196 | It always is. New rules can give a tuple with no change to what they read, and a belief can outlast its send. Deeper absences are replayed if the rules changed. |
| A send was wrong at a flush just outside a list's span | 20004072, 20016957 | Spans of sends start at their block, and an owed send is tested at the nearest flushes. |
| A hidden offer came from a peer with nothing standing, or behind a send of a dead session | 20017347, 20009585 | Both now put the account in doubt. |
| A true receive was repeated with no batch | 20017343 | A receive that is dated apart from the record before it must show its batch. |
| A record was dated like its neighbour, but not like its step | 20000290 | Tested against the step's first record. |
| A burst of an address showed a match from halfway through a step | 20009076 | It reads the state between steps. |
| A batch was logged without its withdrawal, and the sender lost that send | 20012684 | If the sender restarted, the receiver's last batch is held against its own signature. Earlier batches are not read, so a liar that logs a true one afterwards may still pass. |
| A cut burst of sends had a false `before` | 9100, 20010567 | Its first send is replayed, although no trail starts there. Checking an owed send at the start of its block, before the lookback, was tried first and fixed neither. |
| A withdrawal was on its way at the start of a list, and was then kept out of the index | 20005030 | With no recent acknowledgement, the sender's account took it to have arrived. If the start does not fit that account, the first receive is now settled by signatures too. |
| In `effects`, an equivocator's send was faulty in one asking and not in another | 30000396, 32000017 | Only evidence marked the logged send, and only three claims against a node become evidence. Now the later claims mark it too. |

Four were mistakes of the truth. The first two raised false alarms against true records, and the third against true lists.

| the truth | seeds |
|---|---|
| did not let a restarted sender begin its session again from the start | 20016632, 20006061 |
| ended a batch at a receive that was altered to name another sender, so the true ones after it came twice | 20010871 |
| did not count a true withdrawal that arrives after a reset as a change | 20004682 |
| let one receive with no batch bring back a whole session after a reset | 20012285 |

My wrong guess was that the resets passed because their senders had not sealed. The senders' logs were whole.

Still red:

| seeds | what is known |
|---|---|
| 20012583 | A list of sends lacks one. The liar logged no flush after its false route ended, so this may be the truth being too strict. |
| 20015962, 20019184 | The liar dropped or hid an offer, and the step comes after a pause or a cut. A guess: its link was older than the hold time, which counts as no session although no reset is logged. |
| 20003376, 20005651 | False and unmarked, at liars that delay acknowledged messages. Not diagnosed. |
| 20014401 | A correct node's reset is unverified on a lead's trail, behind a liar, with no edge for the judge to follow. |
| 20009934, 20013152, 20001408 | A gap at a correct node next to a random liar, an unserved log under `stonewall`, and a late step that no witness proved. Not diagnosed. |

Only the red seeds were run again, and the sweep was not. Kinds as rare as these will have more members.

## The second sweep

At `23beb73`: 20,009 seeds from 40000000, 1,388,657 answers and 1,518,500 confirmed writes. 22 runs were red, against 259 in the first
sweep, under a judge that now allows a lead that was only sealed late. None accused a correct node, lost a write or changed a digest.
None of the 22 has been traced, so some may be faults of the judge. Several hundred new seeds had passed just before, which shows how
little a small sweep says at a rate of one in a thousand.

| runs | what the judge said | seeds |
|---|---|---|
| 12 | Something false is unmarked | 40003057, 40005775, 40006325, 40006822, 40007602, 40007856, 40009909, 40015300, 40015448, 40018453, 40018906, 40019383 |
| 4 | A status differs between two complete answers | 40000463, 40007410, 40011686, 40011768 |
| 4 | A doubt or gap has no cause | 40002306, 40011760, 40017688, 40019524 |
| 1 | No witness proved a hidden withdrawal | 40001654 |
| 1 | A seal was dated 1.5 s ahead, with no liar | 40010400 |
