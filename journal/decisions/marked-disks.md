# A disk says that it was restored, and `recover` stops guessing

## The problem

Plain faults lost confirmed writes in silence, on real processes. With two nodes of seven down, a power cut that cost three disks forked the seal:
the empty notaries copied the stale ones' seal and counted towards the quorum. A rack that lost its disks while the other was off went unnoticed.

`recover` had been mended case by case three times, since it reconstructed restores from the dates of restarts. Its planner had grown from 1,280 lines to 2,375.
It still hid two kinds of loss, and doubted a sound log in 17 of 2,000 simulator seeds. A restore can repeat dates, so no such inference can be right.

## The design

A notary on an empty, unreadable or restored disk does not vote on its own word (`seal/src/notary/marks.rs`). `inquest restore` supplies the one fact that no disk shows.
With marks there is one history, which may lack its end. Without them the plan assumes nothing, and doubts every log from the backup on.

| choice | rejected | why |
|---|---|---|
| A marked notary answers no greeting, and counts the answers that it gets | A new message that says "blank", as in the prototype | A greeting's answer has a nonce, a height and the lock. Without the lock, three emptied signers and two others could decide a height twice. No new message also means that 0.5.0 needs none. |
| It asks the notaries that follow its own latest seal | The notaries of the latest roster | A fleet that grows from one node to seven has six empty newcomers, and only the outgoing notary can vouch for them. |
| Only a table from the operator lifts the mark | Any era that the notary learns of, as in the prototype | An emptied notary learns of old eras too, and a stale peer can give it one's table. |
| The mark is an entry of the notary's journal | A file of its own | It is then saved in order with the seal and the lock that justify lifting it. |
| A lifted mark is remembered until the process ends | Forget it | Running `recover` again with the same names would put every log in doubt. Saving it would put it into backups. |
| No log is doubted while enough notaries are sound | Doubt each log whose node is down | It is the same argument as the notary's own, and `accept-loss` would otherwise cost every node that is down a gap. |
| Names are refused if they cannot have cost a seal, and the notaries have run on | Sign what is asked | One harmless restore of one node, and a habit from 0.5.0, would make all history partial for good. |
| `--backup` is moved back to the named disks' seals if it is later | Refuse it | A wrong time then only widens a gap. |

The prototype tried two exceptions to the wide doubt: to count a node that lacks its log as marked, and to start gaps at the first restart. Each lost a write silently in existing tests.

## Wrong guesses

- I removed the shrinking of old doubts with the rest of the inference. A log whose tail was then trusted, or came back from a late disk, stayed a gap although it was whole.
  It needs no dates: a doubt that begins at the very end of a log that has stood still can shrink, and a fork's doubt is made to begin a millisecond before.
  My first version let any later block fill it, even one from after the recovery, and so hid a loss (sequence 56202801).
- I counted every lifted mark as a mark. But when all notaries start empty and found the cluster anew, the other nodes lift theirs in the second history. A lifted mark now counts only if the log has an earlier incarnation.
- I let any empty notary found the cluster once nobody had shown it a seal. One that joined later ignores seals from before its seat, so it lost its mark, and its lost log got no doubt. The sweep found that (56100173).
- I dropped the refusal of `accept-loss` after a cold start, which rested on outages. A late disk that showed an unmarked restore then had its conflict wiped by that era. It now keeps it, and asks for a recovery.

## What it costs

Four lost disks of seven notaries now need an operator, even if one notary has the last seal. So do two in a fleet of up to four nodes.
An unmarked restore without `--backup` makes all earlier answers partial. A restore that is neither marked nor named stays invisible while every newer disk is away.
