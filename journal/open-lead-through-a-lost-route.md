# Open: a lead about a job that only a lost route links to it

**How it shows.** A developer's random run of the simulator found it in seed 3284420589, which is red on `4e29e4e` too. `why-not done(j)` at a liar names that liar, and gives two resets at correct nodes as leads.
The judge finds no true trail from the reset `r-2@304` to the fault. The lead is shown as unverified, and the answer has no root cause.

**What is known.** Both resets ended sessions with `r-4`, whose own log says that it was not running. The answer reaches the reset through the belief that it took away, `advert(r-4, 10.0.0.0/8)`, which stands as an obstacle
under absences of the job's messages. The judge follows only obstacles that are about the job, and this one is about a prefix.

**What is not known.** Whether the answer should show a silence by a belief of another topic, or the judge is too strict. No honest run that looks the same has been staged, so the judge is unchanged. No fix has been tried.

**Test.** `known_issue_a_lead_about_a_job_has_a_trail_that_is_about_that_job` in `crates/lab/src/sim/seeds.rs`.
