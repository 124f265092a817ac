//! Seeds, under the current roster format, that once broke a promise.

use super::run;

#[test]
fn a_liar_is_named_for_a_kept_belief_whose_position_its_sender_used_again() {
    assert_eq!(run(2_000_000_668, None).violations, []);
}
