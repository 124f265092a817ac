# A leader left out the notes

**Who found it.** A reading of the limits in the manual. The second half turned up while we wrote the test.

**How it showed.** A lying leader sealed every head without its notes, and kept its place. Questions then read every log. A lying notary could do the same to the nodes that report to it, by passing their heads on first.

**Cause.** Notaries watched a leader for heads and losses, and not for notes. And a leader kept the first report of a head, though no signature covers its notes.

**Options.**

| option | outcome |
|---|---|
| Refuse a proposal that lacks a node's notes | One lying node could unseat every leader. It shows the notaries a head with notes, and the leader a longer one without. |
| Each notary counts among the nodes that report to it | Nodes choose those notaries themselves, so all liars could report to each. |
| Count the rows without notes | Correct nodes lack them too, for up to a minute after a loss. |
| **Both of the last two** | Taken. |

**Fix.** A seal counts against its leader if more current rows lack their notes than nodes may lie, and the notary has itself passed on sound notes that this leader left out. Ten such seals end the term, by the rule for
late seals, whose patience doubles if the next leader does no better. That is well within the minute after which a chain of notes starts again. Of two reports of one head, a leader keeps the one whose notes check.

**Tests.** `a_leader_that_leaves_out_the_notes_…` and `a_notary_that_passes_on_heads_without_notes_…` in `crates/seal/tests/notes.rs` failed before. The next shows that a correct leader stays.

**Cost.** A pass over the table at each seal. Questions are slow for about ten seconds under such a leader.

**What stays.** A leader can leave out the notes of as many nodes as may lie, or of nodes that report to under a third of the notaries. To the others, that looks like those nodes withholding their own.
