# Leads that went missing

**How it showed.** A complete answer lost its lead when a log behind the liar could not be read. Of two false steps of one liar on one key,
only the last had a lead.

**Cause.** Errors in the search for leads were dropped, its limits were silent, and it looked behind a node once for each key.

**Fix.** Each log that it cannot read, or that is not sealed far enough, is a gap, and so is reaching a limit. It looks once for each
key and time, and follows every send that ties for the first. No query of a trail is optional any more.

**Test.** `each_false_step_of_one_liar_has_its_lead` in `complete.rs`, and the end of
`behind_a_false_step_the_lead_is_what_its_sender_told_it_and_not_what_it_cites` in `bursts.rs`.

**Cost.** An answer with a liar on its trail is partial while one of that liar's peers is down.
