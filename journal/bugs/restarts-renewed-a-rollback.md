# Each restart of the notaries made an old rollback new

**How it showed.** An independent tester of [the wait after a rollback](replaced-past-was-answered-first.md) restarted four notaries a minute after a restore. Questions waited 11 s again.

**Cause.** A notary counted a rollback's age from when its process first had the proof, also if that came from its disk.

**Fix.** Once it has run with a proof for 12 s, it notes that in `notary/settled`, and gives no age for that proof after a start. The times of the seals would not do: a proof can arrive long after them.

**Test.** `a_restart_does_not_make_a_rollback_new_again` in `crates/inquest/tests/deploy/replaced.rs`.

**Cost.** One small write for each rollback. Three notaries on new disks still learn of it anew, and can hold questions for 12 s.
