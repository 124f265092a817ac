use super::{run, simulate};
use crate::lies::Kind;

#[test]
fn one_seed_reproduces_a_run() {
    let [first, again, other] = [1, 1, 2].map(|seed| run(seed, None));
    assert_eq!(first, again);
    assert_ne!(first.trace, other.trace);
}

#[test]
fn every_promise_holds_on_the_first_seeds() {
    let summary = simulate(0, 24, None, |_| {});
    assert!(summary.broken.is_empty(), "{summary}");
    assert!(summary.total.complete > 200 && summary.total.confirmed_writes > 500, "{summary}");
}

#[test]
fn every_promise_holds_under_each_lie() {
    for (seed, kind) in (100..).zip(Kind::ALL) {
        let report = run(seed, Some(kind));
        assert_eq!(report.violations, [], "seed {seed}, lie {kind}");
    }
}
