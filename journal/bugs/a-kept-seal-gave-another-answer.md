# A kept seal gave another answer

**Found by** independent tests of histories and of quorums in 0.6.0, as the cases `history_gateway_omits_a_cut_off` and `quorum_gateway_keeps_a_forgotten_seal`.

**How it showed.** A gateway left out a `CUT OFF` line that the command had. And in a busy fleet its answers stayed partial for up to 15 minutes, for lack of the
fleet's notes, while the command's were complete.

**Cause.** A gateway keeps a seal for questions about the past, and let it go only for news of a node that the answer had as a gap or cut off. A later seal can
show a new cut-off in the window. And notaries forget the pages of notes that only earlier seals lead to.

**Fix.** A kept seal serves a question only if it shows the same cut-offs for the window's end as the newest. An answer that lacks the notes is worked out again under the newest seal.

**Test.** `a_seal_is_let_go_for_one_with_a_new_cut_off_or_the_notes_that_it_lacks`.

**Cost.** One question with cold caches after each such change.
