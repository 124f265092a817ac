# Busy holders were said not to serve a log

**How it showed.** On overloaded cores, an `effects` had hundreds of gaps that said that nobody served two healthy logs. It was seen once, and not again on real processes.

**Cause**, by reading. A source has 6 s, and 30 s only while more than eight nodes are late. The four holders of one busy log are never that many, and nor is a small fleet.
After one such wait, the question did not ask those holders again.

**Fix.** Two sources of a log that are late and answer pings get 30 s as well. That time starts anew with each reply that takes the job further, within the log's 40 s.

**Test.** `query/src/fetch/tests.rs`.

**Cost.** Two liars that alone hold a log, and answer pings and probes, can hold up one question for 30 s and not 6.
