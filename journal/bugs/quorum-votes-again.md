# A wiped quorum voted again

**How it showed.** A quorum of notaries lost its disks in the 30 ms of a prevote. It came back, took the last seal from the one notary that had kept it, and voted for another header in the same round.

**Cause.** A notary that starts may vote in a round once enough others deny having come that far. The empty notaries all denied it, from height 1, and so cleared each other.

**Fix.** At the height at which it finds the fleet, a notary counts on denials only if they are from that height. Otherwise it also leaves out round 0, and each round that any notary there claims, up to round 3.
The limit keeps a liar's claim from stopping the vote.

**Test.** `a_quorum_of_empty_disks_does_not_vote_again_in_the_round_of_the_crash` in `crates/seal/tests/rollbacks.rs`.

**Cost.** One more round after such a start, or four beside a liar.

**What is left.** The quorum may have run a later round while the others were cut off. Once its disks are gone, that leaves exactly what a crash before the round leaves, and then it has to vote there.
A claim that comes after the vote, or is past round 3, does not help either. Two votes of different runs prove lost data, never a lie.
Test: `known_issue_a_quorum_of_empty_disks_votes_again_in_a_round_that_no_other_notary_saw`.
