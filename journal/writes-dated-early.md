# Writes dated ten seconds early

**How it showed.** Sixteen nodes of 20 restarted while four were paused. Seals came 10 to 18 s apart, and writes were dated up to 10.7 s before they were made.

**Cause.** Exactly five of seven notaries ran, and one of them was a liar that votes twice and withholds proposals. So there was no quorum of correct notaries,
and each seal took many rounds. A seal keeps the time of its first proposal. The restarted nodes had heard no other seals, took those for the present,
and disbelieved their own clocks for being over 3 s ahead.

**Fix.** A starting node acts on no seal until its wall clock agrees with one, or one comes within 5 s of the last. After a minute it takes what it has.
Believing the wall clock whenever a seal may be old would let a fast clock date records far ahead after an outage, which cannot be undone.

**Test.** `crates/proto/tests/late_seals.rs`.

**Cost.** A node whose clock is over 3 s fast starts one seal later. While seals are that late, a start takes up to a minute more.
