# A replaced past was answered before its witness spoke

**How it showed.** The developer who added [kept heads](liar-replaced-its-past.md) asked 2 s after the witness was back. The liar's new past was a complete answer, and a gap only about 10 s later.
A liar that waited a few minutes before it went on would have had half a minute.

**Cause.** A witness gave a strange row 5 s to get into its copy, and looked at the seal ever more seldom. Askers waited for nothing.

**Fix.** Three parts.

- A witness publishes as soon as it sees a row that is not of its branch.
- It also publishes if the row of an active node is still short after 6 s. So whatever a liar seals later is already answered.
- An asker asks six notaries how long they have known of a rollback. If three say under 12 s, it waits out the rest.

A witness saves that a log has been sealed again. Its copy is behind the seal at every start, and it would otherwise publish then.

| option | why not |
|---|---|
| Every witness publishes after every rollback | Three pieces of up to 50 KB for each node, at every notary and in every question about the fleet. |
| A gap in place of the wait | A saved answer would have to prove how old the rollback was. |
| Notaries seal no head until the witnesses have spoken | That stops every write, and a witness cannot tell before the seal what the owner will offer. |

**Tests.** `so_it_is_as_soon_as_the_witness_has_seen_a_seal` and the next two in `crates/lab/src/sim/losses/replaced.rs`, and `no_question_is_answered_until_witnesses_have_had_time_to_publish` on real processes.

**Cost.** Questions wait up to 12 s after a rollback, and [at first](restarts-renewed-a-rollback.md) after each restart of the notaries. An asker makes one more round of calls for each seal that it uses. Witnesses that lag, or whose owner is down,
publish heads that turn out to be harmless. Each log has eight places for a witness, and a rollback takes one or two.

## What no design can tell

**A witness that has not been heard yet.** In one run a liar replaces its past, and its only correct witness is down, or has been up for less than the 2 s that it needs to see a seal. In the other the log never had another
branch, and that witness is dead. The asker hears the same. It must answer in the second, or one dead witness would make a log partial for good.

**Abandoned blocks.** The same developer found by reading that a lying witness can make a gap of the seconds that a correct node abandoned.

1. A correct node loses its disk, and goes on without a block that only a lying witness had. Later the notaries are restored, and the witness publishes that block's head.
2. The block was sealed. After the restore, a lying node gets a log sealed that leaves it out and shows a restart there. Its one correct witness publishes the same head.

The sealed log, the heads and the proof of the rollback are the same bytes, and the other two witnesses can say the same. The lost seal that had the row is gone, and no proof of a rollback says how far back it went.
The second run needs the gap, or a confirmed write is denied. `a_lying_witness_makes_a_gap_only_around_the_blocks_that_were_abandoned` shows that it stays within those seconds, and nobody is named.
