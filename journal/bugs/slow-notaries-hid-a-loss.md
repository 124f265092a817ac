# A slow link hid an admitted loss

**How it showed.** After a restore, `get` had a gap for a node's lost writes. From an asker with a round trip of 450 ms, it was complete and denied a confirmed write. Two independent testers found
it, one of operations and one of the core. The first also found that a node's thirteenth span was dropped. The developer who fixed it found the other two cases by reading.

| cause | fix |
|---|---|
| Lists of evidence were waited for 0.4 s, and silence counted as an empty list. That was harmless while they only named liars. | The wait is 6 s until two notaries have replied, and then goes by their pace. If none does, and nor do the nodes in question, the question is refused. |
| Evidence that had been listed was waited for 0.4 s. | If two list it, or all that replied, it gets 6 s more. Then other notaries are asked, and then the question is refused. |
| A question took an offer off the list before it had the evidence, so a second question at that gateway saw neither. | The offer stands until the reply, and the second question waits for it. |
| Large evidence of a node's lies could make the reply with its losses too long to send. | Losses go first, and lies fill the rest of one message. |
| Notaries kept 12 spans under a key, and dropped any later one. | They keep 48. With that many, any time under that key is a gap, until `roster rotate`. |

| option | why not |
|---|---|
| A gap in place of the refusal | A proof has no place for it, so `check` and `--gateway` would work out a complete answer. |
| The full wait for every offer | One lying notary could add 6 s to every command. |
| Merging spans | Only their node can sign the merged one, and after a lost disk it does not know the earlier ones. |

**Tests.** `query/src/walking/lies/slow_tests.rs`, `lies_leave_room_in_a_reply_for_the_losses` in `node/src/faults.rs`, and `once_no_further_span_can_be_kept_…` in `check/tests/lies/spans.rs`.

**Cost.** While at most one notary answers and others are paused, a question waits 6 s. A link too slow for a liar's evidence gets a refusal where it got an answer without that liar's name.

**What stays.** One notary alone was still believed, and the refusals [have since become gaps](one-list-hid-a-loss.md). Evidence that only one of three notaries has yet is waited for only at their pace.
