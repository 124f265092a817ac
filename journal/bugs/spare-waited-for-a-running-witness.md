# A spare waited for a witness that was running

**How it showed.** After a restore of all other nodes and five retirements, a retired witness did not give back a retired node's confirmed writes. The developer who swept the retired-keeper
mix found it at seed 852. A sweep of about 400 further seeds met it again at 899 and 1244.

**Cause.** A retired keeper is in nobody's line, so it counts as a spare, and a spare offers nothing while one of the owner's witnesses is down. "Down" was read from the seal, as overdue.
Here a witness ran, and was overdue because it waited for an operator about its own log. The writes were not lost: the keeper began to offer them once that loss was accepted.
But until then the row stayed short, for as long as the operator looked for that other disk. The retirements mattered only because they had left several logs without a copy.

**Fix.** The spare asks each overdue witness where its copy ends, and waits only for those that are silent or have a later one.

**Wrong guess.** That five retirements had left the proof of the rollback with too few listed signers. The keeper knew of the rollback throughout.

**Test.** `so_it_does_after_five_retirements` in `crates/lab/src/sim/losses/mixes.rs`.

**Cost.** One small message a second to each such witness, and two new kinds of message. A witness of release 0.2.0 does not answer, and is waited for as before.
