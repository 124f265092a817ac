# A question on busy cores gave no reply

**How it showed.** One `effects --gateway` of 1,184 vertices gave no reply in 120 s at a load of 400. Staged again, with the command and 20 busy loops on one core,
it had not ended after 190 s. Asked directly, it took 122 s.

**Cause.** The gateway has a deadline, but the command's check of the proof had none. A proof of over 3.5 MiB was also checked at niceness 8, which gets a sixth of a
thread's share, although the command has nothing else to let go first. A direct question's last pass had no deadline either.

**Fix.** The command checks a proof at its own priority, and off the task that awaits it. From 110 s on, a question ends with an error once the process waits for cores
longer than it runs.

**Tests.** `a_late_question_ends_only_if_it_waits_for_cores` and `work_in_front_keeps_its_priority_and_need_not_be_awaited` test the two parts. Only the staged case
shows the whole command: through the gateway it now takes 61 s, with the digest of a quiet run. Asked directly, it exits 1 after 112 s.

**Cost.** A starved question that would have been answered late is now an error. A small proof is checked on a pool's thread, and no longer in place.

**What was not done.** A plain deadline would refuse a large proof that a small machine is checking on free cores. So that check is still bounded only by its work.
A direct question's large work keeps its niceness, so that replies are read in time.
