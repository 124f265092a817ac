//! Stories whose logs, as far as an answer reads them, do not settle the question. The answer must say so.

use inquest_check::answer::Outcome;

use crate::deadlines::{answer, causes};

/// Without the reset, `r-2` would have had the prefix through `r-1`.
#[test]
fn a_reset_that_may_have_kept_a_new_offer_away_is_named_in_a_limit() {
    let story = "input cut(peer: node).
program routing
nodes 3
put r-0 link(r-1, 1)
put r-1 link(r-0, 1)
put r-0 link(r-2, 5)
put r-2 link(r-0, 5)
put r-1 link(r-2, 1)
put r-2 link(r-1, 1)
put r-1 originate(10.9.0.0/16)
put r-2 originate(10.8.0.0/16)
wait 7000
from
put r-2 cut(r-1)
put r-1 cut(r-2)
wait 20000
put r-0 originate(10.1.0.0/16)
";
    let detour = answer(story, "why r-2 route(10.1.0.0/16) --from");
    assert_eq!(causes(&detour), ["r-0 originate(10.1.0.0/16)"]);
    assert!(matches!(&detour.limits[..], [it] if it.starts_with("r-2 gave r-1 up")), "{detour:?}");
    assert_eq!(answer(story, "why r-1 route(10.1.0.0/16) --from").limits, [""; 0]);
}

#[test]
fn an_input_that_only_a_new_link_would_bring_is_not_denied_in_a_large_fleet() {
    let story = |idle| {
        format!(
            "input link(peer: node).
input flag(item: text).
message news(peer: node, item: text).
derived known(item: text).
rule tell: news(P, K) :- flag(K), link(P).
rule hear: known(K) :- news(P, K), link(P).
nodes 3
idle {idle}
put r-0 link(r-1)
put r-1 link(r-0)
put r-2 flag(a)
"
        )
    };
    let [small, large] = [0, 16].map(|idle| answer(&story(idle), "why-not r-0 known(a)"));
    assert_eq!((small.outcome, small.limits.len()), (Some(Outcome::Unreachable), 0));
    assert_eq!(large.outcome, Some(Outcome::NotOriginated));
    assert!(matches!(&large.limits[..], [it] if it.contains("another may have the input")));
}
