# Naming only a node that lacked its log hid a restore

**Found by** the test of sequences: `1 restore-all:2 wipe-keepers:2 recover-naming-one:2`, seed 2578, and four of 4,000 later seeds.

**How it showed.** The fleet was restored, and one node then lost every copy of its log. `recover --restored` with that one name doubted only that log. At the other nodes, `get` exited 0 without a confirmed write.

**Cause.** `accept-loss` signs its era through the same plan, with the same one name. So the plan took a node that lacks its log as reason enough for the command, and trusted all others.

**Fix.** The two commands now give different orders. A plan by which no seal was lost may leave no outage of the notaries unexplained: `recover` refuses until they are named, or `--backup` rules the outage out.
`accept-loss` says nothing of the notaries, so its era settles no outage. It refuses only while a node has been away since the outage, because a lost seal on that disk would stop no notary in the new era.
That was the lead "the era for a lost end may hide an earlier restore".

| rejected | why |
|---|---|
| Doubt every log | One lost end would make a gap of all time since the last cold start, for good. A refusal costs one flag. |
| Let `accept-loss` refuse after any cold start | If every disk has been heard and none shows a conflict, its era hides nothing. |
| Mark such an era in the roster | Release 0.4.0 could not read it. An era that doubts just one more log is taken for one. |

**Tests.** `it_is_not_enough_to_name_a_node_that_lacks_its_sealed_log`, which was a known issue, and the two tests of lost ends in `sim/losses/doubts.rs`.

**What is left.** A founding is no such outage, or the command would be refused in every fleet. So after a new founding on empty disks, one name of a node that lacks its log still doubts only that log.
