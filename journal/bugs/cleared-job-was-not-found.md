# Last night's job "was not found"

**How it showed.** An independent tester of the clients cleared a job and waited eleven minutes. `why nightly`, `history nightly` and others then exited 2 with "no job `nightly` was found".

**Cause.** The node of a cleared name was looked for by counting its changes in the window and the last ten minutes, and the error did not say so.

**Fix.** If the question names no node, the count widens to an hour, a day and the lookback. If it names one, that node's history of the name is read. A search that stops short says since when it found nothing.

**What was not done.** To count the whole lookback at once. A busy node refuses a span of over 150 million events, so even a recent job would be lost.

**Tests.** `query/src/spelling/tests.rs`.

**Cost.** A mistyped job without a node takes three more counts at every node. With a node, it takes one more small question.
