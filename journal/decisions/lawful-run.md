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

## The third round

We traced those seeds, nine older ones and the 31 red pairs of edits, and sorted them by cause before changing anything. Most were one
mistake: the checker compared a receiver with its sender only where something *looked* wrong, and presumed the rest.

| part of the rule | what was presumed | now |
|---|---|---|
| Beliefs | A withdrawal that was sent before a span had arrived, since it leaves no belief to show. | The commitment that the node held must have reached it. |
| Beliefs | A link past its hold time had no session, although no reset was logged. | It is compared like any other. |
| Beliefs | A receive that was next in order was in time. | One that is over 1 s late must show its batch and a link that was alive. |
| Beliefs | An absent belief needs no sender, if no send stood in the window. | A send that is not acknowledged is followed, back to the longest transit. |
| Beliefs | After a sender lost its tail, the last batch spoke for the earlier ones. | Each batch over the rewritten part is checked. |
| Beliefs | Acknowledgements come within 2 s, at the end of a batch, and after the send. | They are read 12 s past the window. The other two are offences. |
| Before and after | A send that lagged the state was waiting for its tick. | It is compared again after each step, from the start of its block. |
| Before and after | New rules took effect at the next change. | An upgrade is a step of its own. |
| Difference | A trigger, a reset or an upgrade that the index lacks was real. | Each is an offence. |
| Same statuses | An attestation settled a send that had no receive. | Pages settle it, so it does not matter who answered. |
| Every gap is listed | One gap or lost disk anywhere stood for every doubt. | Each doubt has its own. |

A replaced key's acknowledgement is now void if the sender had known of the new key for a hold time. That keeps a liar from clearing its past by replacing its own.

Two findings were not in the checker. A witness that could not read a block until a repair never replayed it. And a witness that is
offered a block under a roster that it lacks refused it, and then waited on other sources for longer than the run.

### Where the judge was wrong

Each has a commit of its own, with its seeds.

| the judge | the honest run that looks the same |
|---|---|
| let a link run out whose batches a liar logged late | The same signed batches came just in time. |
| let a link run out while its sender stood still | The sender resumed the session, and signed renewals for the pause. |
| held an answer to acknowledgements that no seal had | The message was still in flight. A status may drop once one is sealed, but only with a newly named lie. |
| moved a message by a later acknowledgement that named an early position | It came where its first acknowledgement says. |
| took an acknowledged batch at the last moment | It came when it was signed. |
| called every receive false after a garbled first batch | That batch came whole, just before the second. |
| counted a send that was owed before the window as a change within it | The node flushed at once. |
| held a named liar to effects that the answer marks as faulty | The run without them has the same verified trail. |

It also lost one of two commitments with the same end and date, missed trails that go on under the digest, and counted on a witness that had been
replaced. It became stricter in one way: two complete answers must have the same root causes.

### What we left

A step can cite a condition's old record after the condition went and came back. To rule that out, every condition of every step would have to be
replayed back to its record, which for a job's tasks is most of the log. It is listed as a known weakness.

A fix of ours caused the one regression: a false date made a fully sealed log look unsealed. It showed in a storm's `effects` before our next sweep found it.

### Sweeps

"Focused" runs force one lie: `random`, or one that tampers with links. They are red about three times as often.

| commit | seeds | red |
|---|---|---|
| just before `b52ba5b` | 12,000 from 50000000, and 8,000 focused from 51000000 | 6 and 10 |
| `80a8929` | 1,500 focused from 52000000 | 9, of which 8 were that regression |
| `80a8929` | 12,000 from 53000000, and 7,875 focused from 54000000 | 8 and 9, not counting that regression |
| `715d632` | 15,000 from 55000000, and 4,800 focused from 55100000 | 7 and 3, and 58 more where the judge took an admitted loss for a known lie |
| between `12c724a` and `bb0e1d4` | 18,000 from 56000000 | 5. In one, a backdated send changed a digest. |
| `22db5a9` | 18,000 from 57000000 | 5 |
| `ba7a23f` | 20,000 from 58000000, with 12.4 million vertices and 1,521,082 confirmed writes | 9 |

At `ba7a23f` none of the 971 single edits or 10,233 pairs is red, nor is any of the 30 seeds that were red before these fixes. No sweep
accused a correct node. The rate fell from 11 in 10,000 to between 3 and 5, and each sweep still finds new kinds.

Still red:

| seeds | what is known |
|---|---|
| 57004581, 54000884 (`drop-acked`) | False and unmarked. If no acknowledgement has come for a hold time, `Told` lists none of the sends since, so a liar can hide an offer that was withdrawn but not delivered. Listing them would add a round to honest answers for 72 s after each link failure. The second is traced, and the first looks the same. |
| 58019373 (`drop-acked`) | A `find` omits a liar that logged a batch without its offer. The sender then stood still for 8 s, so the link had run out, and the batch is older than the lookback of 1.5 s, where `had_brought` stops. A correct node would have logged a reset and held no route either. The liar logged none, so the truth keeps the link. This is from reading the trace, and no fix was tried. |
| 58013032 | False and unmarked. In a question by address, a burst's `before` and `after` fall back to a shorter prefix, which `Burst::seen_by` reads from the index alone. The liar had dropped its /8 without cause before the window, so `before` is empty. Replaying the shorter prefixes at each such end should close it, but adds replays to honest answers, and was not built. |
| 55103136 (`random`) | The judge calls a record misdated because an earlier one was dated 1 ms after it. |
| 55102925 (`random`) | A status drops when a liar's commitment is sealed later. The judge allows that only for `lied`, and this liar had restarted. |
| 57001045, 58002971 | A doubt next to a withheld log is worded as a disagreement. In the second, the receiver holds a withdrawal from 1 ms past the sender's sealed log. The answer is partial and lists that log too. |
| 57017680 | The only correct witness was down during the lie, and probably replayed from a later snapshot. No answer was wrong. |
| 58005693, 56013580 | A restored write overturned a later one, each time with a twin process. The first is the known weakness of a write that changed nothing. |
| 56006973 | A correct node loses power while all three of its witnesses are restored from a backup. None can say what it had confirmed, so it waits for `inquest accept-loss`, and the run has no operator to give it. The trace shows no write of its own at risk. |
| 50000374, 58007614 | A damaged log with lying witnesses is not served. |

58008586 was a mistake of the judge: the restored write had the same value as the later one.

Two kinds from the last sweep were fixed after it. The sweep was not run again.

| seeds | the liar | fix |
|---|---|---|
| 58004051 | logged a withdrawal and kept it out of its index, and the sender lost that send | The batches over the lost part are held against the index too, for the keys in question. |
| 58000952, 58004375 | hid a message that `in_flight` then listed, upstream of another liar | The check of upstream states stops at a liar, and the search for news did not. If it has stopped, each receiver of news is now replayed. |

Our first try at the second marked the message as faulty, which blames its correct sender. It is unverified instead, and the judge allows
that only if the receiver lied and is named.

A verified input under the digest was once left verified when it was also a lead, because in seed 55100243 only one asking found it as a
lead. That broke the promise that a lead is `unverified`, so we took it back. The seed passes today, but nothing was done about its cause:
such an input's status may still differ between askings.

### The last sweep

`ac2c041` ran 20,000 seeds from 62000000, and 6 were red. None accused a correct node or lost a write. None has been traced.
58005693 and 56013580, above, pass since `56b85c0` logs writes that change nothing.

| seeds | what broke |
|---|---|
| 62003362 (`hide-change`) | False and unmarked: a `why-not` shows something as never gone. |
| 62009455 (`drop-acked`) | False and unmarked: `changes` leaves out a change. |
| 62008642 (`erase-log`), 62012166 (`random`) | A vertex has another status in an earlier complete answer. |
| 62005045 (`hide-better`), 62010013 (`hide-withdrawal`) | No witness proved the lie. |
