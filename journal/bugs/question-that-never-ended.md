# A question could run for hours

**How it showed.** `why` about the end of 20,000 messages whose key is computed gave no reply in two minutes. A long `effects` blamed a healthy node for
not serving its log, and said that asking again might help.

**Cause.** Every limit was for one step, lookup or request. The one clock, 30 s for a log, counted the asker's own work, and its gap had the words of an
unreachable node. So had the gap for moving over 1 GiB.

**Fix.** A question has one allowance of time and bytes, and a log a part of it. Past that the log's check is cut: a running task stops at its next page
and is thrown away, and all that is unfinished is a gap that says "too large". A question whose caller has left is cut too. Where the cut falls depends on
timing, so the proof lists the tasks that were finished, and an offline check runs only those.

**What failed.** The deadline alone was not enough. In 70 s the asker gathered findings that listed tens of millions of messages, and each try at the verdict
then took 40 s. So a log is also cut once its findings list 2 million messages. A budget counted in pages read, with no clock, was weighed and dropped:
the count depends on how tasks are spread over threads, so `check` would not have repeated it.

**Tests.** `check/tests/lies/cut_short.rs`, and the unit tests of `query/src/allowance.rs`.

The verdict had no bound yet: see [verdict-without-a-bound.md](verdict-without-a-bound.md).

**Cost.** A question that needed over 60 s, as some did at an overloaded gateway, is now partial. Confirmations are fetched last, so a cut answer
verifies little.
