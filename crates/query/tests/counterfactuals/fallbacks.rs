//! `why-late` of a better value that a block held up, while its key had a worse one.

use crate::deadlines::answer;

const RULES: &str = "input offer(server: text -> weight: int).
input drained(server: text).
derived pick(-> server: text, weight: int) prefer min weight.
rule choose: pick(S, W) :- offer(S, W), not drained(S).
nodes 1
from
";

/// The writes are 6 s apart, and the last lifts the block. Gives the whole wait, with a window and without.
fn seconds_held(writes: &[&str]) -> [u64; 2] {
    let story = format!("{RULES}{}\n", writes.join("\nwait 6000\n"));
    ["why-late r-0 pick() --from", "why-late r-0 pick()"].map(|question| {
        let answer = answer(&story, question);
        assert!(answer.limits.is_empty() && !answer.more_waits, "{answer:?}");
        answer.waits.iter().flatten().map(|it| it.ms).sum::<u64>() / 1_000
    })
}

#[test]
fn a_hold_begins_with_the_better_offer_and_not_with_the_fallback() {
    let writes =
        ["put r-0 drained(a)\nput r-0 offer(b, 20)", "put r-0 offer(a, 10)", "drop r-0 drained(a)"];
    assert_eq!(seconds_held(&writes), [6, 6]);
}

#[test]
fn a_hold_begins_once_the_blocked_offer_is_the_best() {
    let offers = "put r-0 offer(a, 10)\nput r-0 offer(b, 20)\nput r-0 offer(c, 30)";
    let writes = [offers, "put r-0 drained(b)", "put r-0 offer(a, 90)", "drop r-0 drained(b)"];
    assert_eq!(seconds_held(&writes), [6, 6]);
}

#[test]
fn a_change_among_the_worse_values_shortens_no_hold() {
    let blocked = "put r-0 drained(a)\nput r-0 offer(a, 10)";
    let writes = [blocked, "put r-0 offer(b, 30)", "put r-0 offer(c, 20)", "drop r-0 drained(a)"];
    assert_eq!(seconds_held(&writes), [18, 18]);
}
