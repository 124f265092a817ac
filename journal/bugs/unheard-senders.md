# A false step was verified once a sender could not be read

**How it showed.** A liar left out an offer, and then logged that its route was gone. With that sender and its witnesses down, or with a
gateway that left the log out, the step was verified and had a root cause.

**Cause.** Without the sender, only the beliefs that a step cited were doubted. An absent belief was the liar's word. The same held for the part
that a sender had lost or not sealed, and errors in reading the batches were dropped.

**Fix.** A sender that cannot be read leaves the step unverified, with or without a session, and the cause is a lead. For a part that is lost or not
sealed, the receiver's signed batches stand in: its beliefs must be what the sealed part and those batches give. A sender that has not sealed
up to the step is a gap while a session is open. A sender whose log ends a hold time before the step, with no session, is not read.

A doubt now carries its kind, and the node at which it arose. Before, its wording decided whether it already had a gap, and a doubt at a liar
was listed at the correct node downstream.

**Tests.** `a_sender_out_of_reach_does_not_excuse_an_ignored_offer`, `a_cause_behind_a_sender_out_of_reach_is_a_lead`,
`a_step_beside_a_sender_that_has_not_sealed_is_held_against_its_signed_batches`, and `lies/losses.rs`.

**Cost.** One unreadable log leaves every step of its neighbours on those keys unverified.

**Wrong guess.** We first left every step beside an unsealed sender unverified. A node that dies never seals its last second, so its neighbours'
steps stayed in doubt for good, although their batches settle them.
