# Writes dated ten seconds early

**How it showed.** Sixteen nodes of 20 restarted while four were paused. Seals came 10 to 18 s apart, and writes were dated up to 10.7 s before they were made.

**Cause.** Exactly five of seven notaries ran, and one of them was a liar that votes twice and withholds proposals. So there was no quorum of correct notaries,
and each seal took many rounds. A seal keeps the time of its first proposal. The restarted nodes had heard no other seals, took those for the present,
and disbelieved their own clocks for being over 3 s ahead.

**Fix.** A starting node acts on no seal until its wall clock agrees with one, or one comes within 5 s of the last. After a minute it takes what it has.
Believing the wall clock whenever a seal may be old would let a fast clock date records far ahead after an outage, which cannot be undone.

**Test.** `crates/proto/tests/late_seals.rs`.

**Cost.** A node whose clock is over 3 s fast starts one seal later. While seals are that late, a start takes up to a minute more.

## After a start with clocks behind

**How it showed.** In the history fault `one-backup+every-clock`, the fleet started while its clocks were an hour behind. Writes were then dated 5 s early, which was the length of the outage.

**Cause.** A notary notes its clock against the machine's uptime, but that note only capped its start. A clock behind the last seal started from that seal, so that an outage could use up a lead. With no lead, the outage was simply left out.

**Fix.** The note also bounds the start from below: the clock loses at most a tenth of the time since the last seal, as it could have by running. That holds for the note in an old backup too, whose lead may have been slewed away since.

**Test.** `a_start_with_clocks_behind_keeps_the_time_for_which_the_machines_stayed_up`.

**Cost.** A restart without a reboot no longer uses up a lead. After a reboot nothing has measured the outage, and the manual lists that as a limit.
