# A new key erased an admitted loss

**How it showed.** An independent tester of operations let a node lose a confirmed write and admit it. After `rotate` or `readmit`, `get` about that time exited 0 without the write, and `status` no longer
listed the node. That lasted until the node had started, and for good if it had lost its disk or was retired first.

**Cause.** An admission counted only under the node's present key, like evidence of a lie. The node signed it again from a file that no witness copies.

**Fix.** A lost span makes its gap under any key. A replaced key may be a thief's, so such a span names nobody, and counts only for the time before the node's first block under a later key.
Each key has its own places at notaries and askers. `status` lists the node as `NAME (perhaps)`.

| option | why not |
|---|---|
| The node signs again what the notaries hold | A node that is retired or stays down signs nothing, and it would put its name to a thief's spans. |
| Notaries take no new span under a replaced key | One lying notary can give it to askers, and an emptied notary has to take it from the others. |
| The root key notes the spans when it replaces the key | A version that is signed offline would erase them. |
| The node logs each span, and an asker looks it up there | That would date it, and shut the thief out. It needs a new kind of entry that outlasts snapshots and that 0.2.0 can replay. Not built. |

**Tests.** `a_span_stays_a_gap_under_a_new_key_and_names_nobody` and the next in `crates/check/tests/lies/spans.rs`. `an_accepted_loss_keeps_every_choice_and_its_gap_outlasts_a_new_key_and_the_notaries`
now also asks while the node is down.

**Cost.** One more lookup for such a span. A thief of a replaced key, or a liar that has been readmitted, can make answers about the time of that key partial for good
(`known_issue_nor_in_the_time_of_the_old_key`). Their vertices stay verified. That is less harm than a complete answer which denies a confirmed write.
