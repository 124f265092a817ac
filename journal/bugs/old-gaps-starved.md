# Old gaps starved while messages were lost

**How it showed.** A [load test](ready-by-an-old-seal.md) lost a tenth of all messages at ten blocks a second, and failed. Its workload was replaced. A model reviewer of changed tests
put the loss back: on four of six seeds a node became unready, and the owner went unsealed for up to 34 s. `/ready` was truthful.

**Cause.** A witness fetched one gap at a time, the newest first. A gap opened about once a second, and each lost fetch cost 1.5 s or more. So it seldom got down to the old gaps.
The test fleet also delays and reorders messages when it loses any. That alone did no harm, and loss alone did.

**Fix.** Once a fetch has gone unanswered, a fetch for a gap also covers the gaps in the 64 blocks under it. No node became unready on 20 seeds.

**Test.** `so_do_copies_that_trail_while_a_tenth_of_all_messages_is_lost` in `crates/proto/tests/copies/refills.rs`.

**Cost.** Such a fetch reads up to 64 KiB and one block of the copy, and gets up to 64 KiB again. Logs with larger blocks gain nothing.

**What failed.** To do this only while the owner waits left two of 16 seeds unready, since older gaps starved in the same way.

**Open.** A reply to a repeated fetch is timed from the first try, which may have been lost. A link of 150 ms was taken for one of 9.8 s, and the next lost fetches waited 15, 30 and 60 s.
To time it from the last try did not make the test pass, and would understate a slow link. Under this loss an owner can still go unsealed for tens of seconds.

**Also open.** Of 100 simulated runs after the fix, seed 1944165345 (`equivocate`) broke a promise: a vertex of a `why` has another status in an earlier complete answer.
It does so without the fix too. The cause is not known.
