# The check of a made-up proof had no bound

**How it showed.** Found by reading. Each task had a limit, but a proof could cause 2 million on each log, any number of tries at the verdict, and 64 pieces of evidence
for each node. A gateway's hints could name any tasks. An asker was stopped by its clock, which a check does not have.

**Fix.** One meter counts a question's work: index entries, records, replay steps, pages, tasks, and what each try at the verdict looks up, compares and reruns. A check also counts
unpacked bytes and known lies. An asker cuts its question at 2³³ units, and a check refuses a proof at twice that. Findings from a cache count for their part of the run that found them.

A count was [dropped earlier](question-that-never-ended.md) because it depended on how tasks were spread over threads. Tasks are now split by their number alone. The check also never has to
repeat the asker's count: it cuts nothing, and only asks whether its own total passes the limit.

**The limit.** In a debug build a unit took 80 to 240 ns of one core, and `why` over 150,000 vertices took 720 million. A machine that answers 50,000 events in 4 s does about 4 billion in a
question's 60 s, so a lower limit would cut answers that are complete today.

**What failed.** A limit in proportion to the proof's size bounds nothing, since a made-up proof can be padded.

**Tests.** `a_question_is_cut_at_its_limit_on_work_…` and `a_proof_that_takes_too_much_work_…` in `check/tests/lies/cut_short.rs`, with lowered limits.

**Cost.** An atomic addition for each record and index leaf that is read. It was not measured.

**What is left.** The factor of two is a margin and not a proof. Once a verdict has compared its 32 million messages, the count can differ a little between runs.
