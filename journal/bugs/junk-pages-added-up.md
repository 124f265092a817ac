# Junk pages from many liars added up

**How it showed.** 24 liars moved 1.4 MB, and the asker held 2 GiB.

**Cause.** Every page that was sent stayed unpacked until the question ended, unless its sender also finished the job. The limits were for one log, and
a question's memory was guessed from the bytes moved. A saved answer was unpacked in the same way.

**Fix.** A page that grows more than eightfold is kept packed until a lookup reaches its hash, live and offline. The pages that were reached count against
the whole question, and decide its memory class. Past 2 GiB only the logs with over 1 MiB are cut, so heavy logs cannot cut light ones. A source
that sends full replies of nothing useful is asked 16 times, and not until the question's bytes are spent.

**Tests.** The unit tests of `log/src/unvouched.rs` and `find/src/fetched.rs`. The staging with 24 liars passes too, but it measures the whole process, so it is
not in the suite.

**Cost.** A genuine page that compresses that well is unpacked twice.
