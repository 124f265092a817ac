# No lead to a withdrawal in a log that nobody serves

**Found by** [a benchmark with a quarter of the fleet silent](../decisions/leads-in-an-outage.md).

**How it showed.** `why` ended at the gap with no lead, although the notaries' notes had the withdrawal.

**Cause.** A lead had to be a record.

**Fix.** If trials on the notes need inputs of unserved nodes, the fewest of those become leads. They are unverified, say that only notes show them, and lie outside the digest.
They are added after all searches, so none takes one for a record. Notes are their node's own word, as an input is, so a liar can point only at itself.

**Test.** `a_withdrawal_in_a_log_that_nobody_serves_is_a_lead`. It also has an idle input at that node, which is no lead.

**Cost.** In an outage, a trial for each key that changed at an unserved node.
