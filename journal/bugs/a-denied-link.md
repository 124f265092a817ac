# A worker denied a whole link

**How it showed.** A worker acknowledged an assignment and logged nothing of that link. `get` was clean.

**Cause.** Where a rule takes a message from anyone, the peers to ask came from the liar's own index. And a log with no record in it was not
checked at all.

**Fix.** Every sealed log is asked whether it sent anything like it, back to the longest transit. Steps share the question. An empty log is replayed
like any other, and an acknowledgement at position 0 is false under any incarnation.

**Test.** `a_worker_cannot_deny_a_whole_link`. It still failed after the first half of the fix, which is how the empty log was found.

**Cost.** The job rules take `assign` from anyone, so a question about a job reads a few pages from every node. One log that cannot be read makes it
partial and unverified. Rules that name their senders do not pay this.
