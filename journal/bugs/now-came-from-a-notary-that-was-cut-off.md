# "Now" came from a notary that was cut off

**Who found it.** An independent test of the core.

**How it showed.** Two notaries were cut off, and the asker's clock was slow by the age of the cut. About a third of the `find`s about now lacked a confirmed write, with no gap at its node.

**Cause.** A seal counted as fresh by the asker's clock alone, so the first stale one ended the search. The times that the nodes gave were too far past that seal, and were dropped as lies.

**Options.** To believe a time that more nodes give than may lie fails if few are in reach. To wait for two more seals lets one liar slow every question.

**Fix.** A node that has confirmed a write has seen a seal of it. So each node whose time is too far ahead is asked to prove a later seal. Once one has, no earlier seal is fresh, and the search goes on.
If no notary in reach has caught up with it, the question exits 5.

**Tests.** `now_is_not_taken_from_a_notary_that_is_cut_off` and the next in `crates/query/src/seals/tests.rs` failed before. The one after them shows that a liar's bare word moves nothing.

**Cost.** None while the times agree. A liar that names a late time and then falls silent costs a question up to 1 s more.
