# A stuck worker made `why-not` slow, and left it without a cure

**Found by** independent tests of liars, of the history checker and of on-call work.

**How it showed.** With one worker paused, `why-not` of a job of 13 tasks took 31 s and confirmed no cause (`trust_paused_worker_makes_why_not_take_half_a_minute`, `history_message_in_flight_makes_why_not_slow`).
With a worker down, the cure was to drop tasks from the job (`oncall_cure_deletes_tasks_of_the_job`).

**Cause.** The test of cures listed the messages that were held up before it had read what allows the awaited choices. A task's input data is read only by the rule that allows `finish`, so its delivery was never among the
edits. The plain cure could not be found. The planner then guessed for each cause until its work ran out, and took whatever gave the tuple.

**Fix.**
- The deliveries are listed after those rules are read, and again whenever a trial reads more.
- A long cure's deliveries are taken back one at a time, as its inputs already were.
- Under plain rules, such as a job's, guessing gets a 64th of the work. So a search that does fail ends in about a second.
- A cure that drops a member of an `every`, or an input that one comes of, does not count unless that input is a cause.

The three questions now take 0.17, 0.10 and 0.08 s.

**Tests.** `a_worker_that_stands_still_has_only_to_take_its_messages` and `the_cure_of_a_job_keeps_its_tasks`, in `crates/check/tests/lies/reasons/tested.rs`.

**Cost.** Under plain rules, a cause that only a long random search would have confirmed stays untested.
