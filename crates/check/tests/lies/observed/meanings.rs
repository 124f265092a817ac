//! `not`, comparisons, outcomes and windows mean for observed tables what they mean for derived ones.

use inquest_check::answer::Outcome;
use inquest_check::{Answer, Subject};

use super::{Lab, assert_causes, named, untested, values};
use crate::stage::{PREFIX, id};

/// `r-0` lists a pod of `r-1` while that is well and not cordoned, and `r-3` copies the list.
const ENDPOINTS: &str = r#"feed bgp.
    observed probe(pod: text -> state: text) from bgp.
    observed load(pod: text -> percent: int) from bgp.
    observed limit(-> percent: int) from bgp.
    observed worker(peer: node) from bgp.
    observed cordon(pod: text) from bgp.
    observed endpoint(pod: text) from bgp.
    observed server(-> peer: node) from bgp.
    observed backend(pod: text) from bgp.
    explain listing: endpoint(Pod) :- worker(Peer), probe(Pod, "ok") at Peer,
        load(Pod, Load) at Peer, limit(Limit), Load < Limit, not cordon(Pod).
    explain copy: backend(Pod) :- server(Peer), endpoint(Pod) at Peer."#;

/// What takes the backend away, where, with which outcome, and what brings it back.
const ENDINGS: [(usize, &str, &str, Outcome, &str); 4] = [
    (0, "cordon(web)", "r-0 cordon", Outcome::Filtered, "-cordon(web)"),
    (1, "load(web, 95)", "r-1 load", Outcome::Filtered, "load(web, 20)"),
    (1, "probe(web, failing)", "r-1 probe", Outcome::Withdrawn, "probe(web, ok)"),
    (1, "-probe(web, ok)", "r-1 probe", Outcome::Withdrawn, "probe(web, ok)"),
];

impl Lab {
    fn with_pod(probe: &str) -> Self {
        let mut lab = Self::under(ENDPOINTS);
        [
            (0, "worker(r-1)"),
            (0, "limit(80)"),
            (3, "server(r-0)"),
            (1, "load(web, 10)"),
            (1, probe),
        ]
        .into_iter()
        .for_each(|(node, text)| lab.see(node, text));
        lab
    }

    fn serving() -> Self {
        let mut lab = Self::with_pod("probe(web, ok)");
        lab.list("");
        lab
    }

    fn list(&mut self, sign: &str) {
        self.see(0, &format!("{sign}endpoint(web)"));
        self.see(3, &format!("{sign}backend(web)"));
        self.wait(10);
    }

    fn lacks(&mut self, node: usize, text: &str) -> Answer {
        self.ask(Subject::WhyNot { node: id(node), pattern: self.stage.pattern(text) })
    }

    fn keeps(&mut self, node: usize, text: &str) -> Answer {
        self.ask(Subject::WhyStill { node: id(node), pattern: self.stage.pattern(text) })
    }
}

#[track_caller]
fn assert_outcome(answer: &Answer, outcome: Outcome, causes: &[&str]) {
    assert_eq!(answer.outcome, Some(outcome), "{answer:#?}");
    assert_causes(answer, causes);
}

fn guesses(answer: &Answer) -> Vec<String> {
    let guessed = answer.vertices.iter().filter(|it| it.observed.as_ref().unwrap().guessed);
    named(answer, &Vec::from_iter(guessed.filter_map(|it| it.trigger.clone())))
}

#[test]
fn a_block_a_comparison_and_a_lost_ground_are_causes_for_every_verb() {
    for (node, ending, cause, outcome, undoing) in ENDINGS {
        let mut lab = Lab::serving();
        for (change, sign) in [(ending, "-"), (undoing, "")] {
            lab.see(node, change);
            lab.list(sign);
            let pattern = lab.stage.pattern("backend(web)");
            assert_causes(&lab.ask(Subject::Burst { node: id(3), pattern }), &[cause]);
            let outcome = if sign.is_empty() { Outcome::Happened } else { outcome };
            assert_outcome(&lab.lacks(3, "backend(web)"), outcome, &[cause]);
            let pattern = Some(lab.stage.pattern(change.trim_start_matches('-')).keys_only());
            let effects = lab.ask(Subject::Effects { node: id(node), pattern });
            assert!(effects.vertices.iter().any(|it| it.tuple == "backend(web)"), "{effects:#?}");
        }
    }
}

#[test]
fn only_what_has_stood_is_withdrawn() {
    let mut lab = Lab::with_pod("probe(web, starting)");
    lab.see(1, "probe(web, failing)");
    assert_outcome(&lab.lacks(3, "backend(web)"), Outcome::Filtered, &["r-1 probe"]);
    for probe in ["probe(web, ok)", "probe(web, slow)", "probe(web, failing)"] {
        lab.see(1, probe);
    }
    assert_outcome(&lab.lacks(3, "backend(web)"), Outcome::Withdrawn, &["r-1 probe"]);
    lab.see(1, "-probe(web, failing)");
    assert_outcome(&lab.lacks(3, "backend(web)"), Outcome::Withdrawn, &["r-1 probe"]);
}

#[test]
fn a_removed_ground_that_would_fail_a_comparison_anyway_is_untested() {
    for (load, marked) in [(10, &[][..]), (95, &["r-1 load"])] {
        let mut lab = Lab::under(ENDPOINTS);
        lab.play(&[(0, "worker(r-1)", 0), (0, "limit(80)", 0), (3, "server(r-0)", 0)]);
        lab.play(&[(1, &format!("load(web, {load})"), 10), (1, "-load(web, 0)", 10)]);
        lab.see(1, "probe(web, ok)");
        let answer = lab.lacks(3, "backend(web)");
        assert_causes(&answer, &["r-1 load"]);
        assert_eq!(untested(&answer), marked);
    }
}

#[test]
fn a_prefix_that_came_after_its_session_fell_was_not_taken_away() {
    let mut lab = Lab::new();
    lab.see(0, r#"session(r-1, "closed here")"#);
    lab.play(&[(1, r#"session(r-0, "closed by the peer")"#, 20_000)]);
    lab.see(0, &format!("route({PREFIX}, {})", values(0, &[])));
    assert_outcome(&lab.why_not(), Outcome::Filtered, &["r-0 session"]);
}

#[test]
fn an_origin_that_was_given_up_for_a_peers_path_is_a_cause_once_that_goes_too() {
    let mut lab = Lab::new();
    (0..2).for_each(|node| lab.see(node, &format!("route({PREFIX}, {})", values(node, &[]))));
    lab.send(0, &[65_000], true);
    lab.play(&[(0, "", 70_000), (1, "config(second)", 0)]);
    lab.spread(1, &[65_000], true);
    lab.wait(20);
    lab.spread(0, &[], false);
    assert_outcome(&lab.why_not(), Outcome::Withdrawn, &["r-0 route", "r-1 config"]);
}

#[test]
fn a_lost_next_hop_is_sought_only_at_the_peer_that_gave_it() {
    let mut lab = Lab::converged();
    lab.see(3, &format!("route({PREFIX}, {})", values(3, &[])));
    lab.see(3, &format!("sent({PREFIX}, r-2, 0, {})", values(3, &[65_003])));
    lab.see(2, &format!("heard({PREFIX}, r-3, 0, {})", values(3, &[65_003])));
    lab.play(&[(0, "", 70_000), (1, "config(second)", 0)]);
    lab.send(1, &[], false);
    lab.see(2, &format!("route({PREFIX}, {})", values(3, &[65_003])));
    assert_causes(&lab.lacks(2, &format!("route({PREFIX}, r-1)")), &["r-1 config"]);
}

#[test]
fn a_tuple_that_has_outlived_its_grounds_is_why_it_stays() {
    let sound = Lab::serving().keeps(3, "backend(web)");
    assert_eq!(sound.outcome, Some(Outcome::NeverRetracted));
    assert!(named(&sound, &sound.root_causes).contains(&"r-1 probe".to_owned()), "{sound:#?}");
    for ((node, ending, ..), seconds) in ENDINGS.into_iter().zip([1, 10, 100, 10]) {
        let mut lab = Lab::serving();
        lab.see(node, ending);
        let outcome = if node == 0 { Outcome::NotChosen } else { Outcome::SentNotReceived };
        assert_outcome(&lab.keeps(3, "backend(web)"), outcome, &["r-0 endpoint"]);
        lab.see(0, "-endpoint(web)");
        lab.wait(seconds);
        let answer = lab.keeps(3, "backend(web)");
        assert_outcome(&answer, Outcome::SentNotReceived, &["r-3 backend"]);
        assert_eq!(answer.unexplained.len(), usize::from(seconds > 5));
    }
}

/// `r-1` copies from `r-0`, and `r-2` from `r-1` up to version 5.
#[test]
fn a_missed_update_keeps_a_key_only_if_the_new_value_would_end_it() {
    let mut lab = Lab::under(
        "feed bgp. observed origin(-> node: node, newest: int) from bgp.
        observed stored(key: text -> version: int) from bgp.
        explain fetch: stored(Key, Version) :- origin(Node, Newest), stored(Key, Version) at Node,
            Version <= Newest.
        explain write: stored(_, _) :- not origin(_, _).",
    );
    lab.see(1, "origin(r-0, 100)");
    lab.see(2, "origin(r-1, 5)");
    (0..3).for_each(|node| lab.see(node, "stored(a, 1)"));
    let (kept, stale) =
        ((Outcome::NeverRetracted, "r-0 stored"), (Outcome::SentNotReceived, "r-1 stored"));
    for (change, expected) in [
        ("stored(a, 2)", [kept, kept, stale]),
        ("stored(a, 9)", [kept, stale, stale]),
        ("-stored(a, 9)", [stale; 3]),
    ] {
        lab.wait(10);
        lab.see(0, change);
        lab.wait(10);
        let questions = [(1, "stored(a)"), (2, "stored(a)"), (2, "stored(a, 1)")];
        for ((node, asked), (outcome, cause)) in questions.into_iter().zip(expected) {
            assert_outcome(&lab.keeps(node, asked), outcome, &[cause]);
        }
    }
}

#[test]
fn a_search_that_leaves_out_older_keys_says_so() {
    for (keys, lines) in [(10, 0), (300, 1)] {
        let mut lab = Lab::under("feed bgp. observed pod(number: int) from bgp.");
        for sign in ["", "-"] {
            (0..keys).for_each(|key| lab.see(0, &format!("{sign}pod({key})")));
        }
        let answer = lab.lacks(0, "pod(_)");
        assert_eq!((answer.limits.len(), answer.root_causes.len() == keys), (lines, lines == 0));
    }
}

#[test]
fn a_value_that_another_replaced_has_gone() {
    let mut lab = Lab::serving();
    let from = lab.stage.now;
    lab.see(1, "probe(web, failing)");
    lab.wait(10);
    let subject = Subject::WhyStill { node: id(1), pattern: lab.stage.pattern("probe(web, ok)") };
    let answer = lab.ask_about(subject, from, from.plus_ms(1_000));
    assert_outcome(&answer, Outcome::Happened, &["r-1 probe"]);
}

#[test]
fn an_address_does_not_use_the_hop_of_a_prefix_that_a_longer_one_hides() {
    let mut lab = Lab::converged();
    lab.see(3, "route(10.1.2.0/24, null, [], 0, 0, [])");
    assert_outcome(&lab.lacks(3, "route(10.1.2.3, r-2)"), Outcome::LostSelection, &["r-3 route"]);
    assert_outcome(&lab.lacks(3, "route(10.1.3.3, r-2)"), Outcome::Happened, &["r-0 route"]);
}

#[test]
fn each_step_between_the_ends_of_a_burst_or_a_window_has_its_cause() {
    for pause in [2, 20] {
        let mut lab = Lab::under(
            "feed bgp. observed peer(node: node) from bgp. observed offer(name: text) from bgp.
            observed best(-> name: text) from bgp.
            explain pick: best(Name) :- peer(Node), offer(Name) at Node.",
        );
        for (node, offer) in ["offer(a)", "offer(b)", "offer(c)"].into_iter().enumerate() {
            lab.see(3, &format!("peer(r-{node})"));
            lab.see(node, offer);
        }
        lab.see(3, "best(a)");
        lab.wait(70);
        let from = lab.stage.now;
        let steps = [("-offer(a)", "best(b)"), ("-offer(b)", "best(c)"), ("-offer(c)", "-best(c)")];
        for (node, (offer, best)) in steps.into_iter().enumerate() {
            lab.see(node, offer);
            lab.see(3, best);
            lab.wait(pause);
        }
        let (to, pattern) = (lab.stage.now, lab.stage.pattern("best"));
        lab.wait(7);
        let mut answer = lab.ask_about(Subject::Burst { node: id(3), pattern }, from, to);
        answer.root_causes.sort();
        assert_causes(&answer, &["r-0 offer", "r-1 offer", "r-2 offer"]);
        let net = answer.net_change.map(|it| (it.before, it.after));
        assert_eq!(net, (pause > 5).then(|| (Some("best(a)".to_owned()), None)));
    }
}

#[test]
fn an_edit_and_one_of_several_like_flaps_are_marked_as_guesses() {
    let mut lab = Lab::converged();
    assert_eq!(guesses(&lab.why()), [""; 0]);
    for sign in ["-", "", "-"] {
        lab.see(3, &format!("{sign}heard({PREFIX}, isp, 0, isp, [7], 0, 0, [])"));
        lab.see(3, &format!("heard({PREFIX}, isp, 0, isp, [7], 0, 0, [])"));
    }
    lab.see(3, &format!("route({PREFIX}, isp, [7], 0, 0, [])"));
    assert_eq!(guesses(&lab.why()), ["r-3 heard"]);

    let mut lab = Lab::converged();
    lab.see(3, "config(second)");
    lab.wait(9);
    lab.see(3, &format!("-route({PREFIX}, {})", values(2, &[])));
    assert_eq!(guesses(&lab.why()), ["r-3 config"]);
}

#[test]
fn an_overwritten_version_in_the_middle_of_a_burst_is_no_cause() {
    let mut lab = Lab::under("feed bgp. observed stored(-> version: int) from bgp.");
    lab.see(0, "stored(0)");
    lab.wait(70);
    let from = lab.stage.now;
    for version in 1..=5 {
        lab.see(0, &format!("stored({version})"));
        lab.wait(1);
    }
    let (to, pattern) = (lab.stage.now, lab.stage.pattern("stored"));
    lab.wait(7);
    let answer = lab.ask_about(Subject::Burst { node: id(0), pattern }, from, to);
    assert_causes(&answer, &["r-0 stored"; 2]);
}
