//! A citation of a key whose feed is late, down or in doubt.

use super::*;

const RULES: &str = "feed bgp.
    observed release(-> version: int) from bgp.
    observed blind() from bgp.
    observed serving(-> version: int) from bgp cites.
    doubt unseen: release(_) :- blind().";

impl Lab {
    /// `r-0` serves a version, and cites the release at `r-1`.
    fn serve(&mut self, version: u32) {
        let cites = vec![(id(1), self.stage.pattern("release").prefix().into())];
        let stamp = Stamp { seen: self.stage.now, is_found: false, cites };
        self.give(0, stamp, &format!("serving({version})"));
        self.stage.now = self.stage.now.plus_ms(50);
    }

    fn serving_the_first() -> Self {
        let mut lab = Self::under(RULES);
        lab.play(&[(1, "release(1)", 10)]);
        lab.serve(1);
        lab.wait(20);
        lab
    }
}

fn cause(answer: &Answer) -> &str {
    assert!(answer.is_clean() && answer.root_causes.len() == 1, "{answer:#?}");
    &answer.vertices.iter().find(|it| it.id == answer.root_causes[0]).unwrap().tuple
}

#[test]
fn a_cited_change_is_found_although_it_is_reported_after_its_effect() {
    for mut lab in [Lab::under(RULES), Lab::serving_the_first()] {
        lab.wait(6);
        lab.serve(2);
        lab.see(1, "release(2)");
        let answer = lab.why_of(0, "serving");
        assert_eq!((cause(&answer), untested(&answer)), ("release(2)", vec![]));
        let pattern = Some(lab.stage.pattern("release"));
        assert_eq!(lab.ask(Subject::Effects { node: id(1), pattern }).vertices.len(), 2);
    }
}

#[test]
fn a_later_change_does_not_displace_the_cited_one() {
    let mut lab = Lab::serving_the_first();
    lab.play(&[(1, "release(2)", 10)]);
    lab.serve(2);
    lab.see(1, "release(3)");
    assert_eq!(cause(&lab.why_of(0, "serving")), "release(2)");
}

#[test]
fn a_citation_of_a_feed_that_was_down_or_in_doubt_is_a_gap_and_blames_nobody() {
    for is_down in [true, false] {
        let mut lab = Lab::serving_the_first();
        lab.taps[1].take_if(|_| is_down);
        lab.play(&[(1, "blind()", 5_000)]);
        lab.serve(2);
        lab.wait(5);
        lab.taps[1].get_or_insert(lab.stage.now);
        let answer = lab.why_of(0, "serving");
        assert!(answer.root_causes.is_empty() && answer.unexplained.is_empty(), "{answer:#?}");
        assert!(!answer.complete && answer.missing.iter().all(|it| it.node == "r-1"));
    }
}
