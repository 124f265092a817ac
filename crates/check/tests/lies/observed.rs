//! Routers in a row, as taps report them: `r-0` - `r-1` - `r-2` - `r-3`. A peer's address is its name.

mod busy;
mod citations;
mod deadlines;
mod doubts;
mod edits;
mod holds;
mod incidents;
mod lab;
mod meanings;
mod obstacles;
mod triggers;

use inquest_check::answer::{Basis, Outcome, Status};
use inquest_check::observed::Stamp;
use inquest_check::{Answer, Subject};
use inquest_find::{CountRequest, Counted, count};
use inquest_roster::Time;
use inquest_rules::{BGP, Cause, Event};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::lab::Lab;
use crate::stage::{PREFIX, ROUTE, id};

const ROUTERS: usize = 4;

impl Lab {
    fn new() -> Self {
        Self::linked_under(BGP)
    }

    fn linked_under(program: &str) -> Self {
        let mut lab = Self::under(program);
        for (one, other) in (1..ROUTERS).flat_map(|node| [(node - 1, node), (node, node - 1)]) {
            lab.find(one, &format!("neighbor(r-{other}, r-{other}, r-{one})"));
            lab.see(one, &format!("session(r-{other}, up)"));
        }
        (0..ROUTERS).for_each(|node| lab.find(node, "config(first)"));
        lab.wait(20);
        lab
    }

    fn under(program: &str) -> Self {
        Self::of(ROUTERS, program)
    }

    /// `r-0` has announced the prefix, 70 s ago.
    fn converged() -> Self {
        let mut lab = Self::new();
        lab.spread(0, &[], true);
        lab.wait(70);
        lab
    }

    /// A router takes or loses a best path, and the others follow. Each sends before the tap hears of its best path.
    fn spread(&mut self, from: usize, path: &[u32], is_up: bool) {
        let mut path = path.to_vec();
        for node in from..ROUTERS {
            let best = format!(
                "{}route({PREFIX}, {})",
                sign(is_up),
                values(node.saturating_sub(1), &path)
            );
            path.insert(0, 65_000 + node as u32);
            if node + 1 < ROUTERS {
                self.send(node, &path, is_up);
            }
            self.see(node, &best);
        }
    }

    fn send(&mut self, node: usize, path: &[u32], is_up: bool) {
        let (sign, values, next) = (sign(is_up), values(node, path), node + 1);
        self.see(node, &format!("{sign}sent({PREFIX}, r-{next}, 0, {values})"));
        self.see(next, &format!("{sign}heard({PREFIX}, r-{node}, 0, {values})"));
    }

    fn route_at(&self, node: usize) -> Subject {
        Subject::Burst { node: id(node), pattern: self.stage.pattern(ROUTE) }
    }

    /// Of the route's `count` changes at `node`, every `step`th has that of `r-0` for its cause.
    fn assert_each_leads_to_its_own(&mut self, from: Time, node: usize, count: usize, step: usize) {
        let to = self.stage.now;
        self.wait(7);
        let history =
            |node| Subject::History { node: id(node), pattern: self.stage.pattern(ROUTE) };
        let [first, last] = [0, node].map(|node| self.ask_about(history(node), from, to).changes);
        assert_eq!((first.len(), last.len()), (count, count));
        for (cause, effect) in first.iter().zip(&last).step_by(step) {
            let position = effect.id.split_once('@').unwrap().1.parse().unwrap();
            assert_eq!(self.stage.why_event(node, position).root_causes, [&*cause.id]);
        }
    }

    /// Each step is a node, what it sees, and the milliseconds until the next.
    fn play(&mut self, steps: &[(usize, &str, u64)]) {
        for &(node, text, pause_ms) in steps {
            self.see(node, text);
            self.wait(pause_ms / 1_000);
            self.stage.now = self.stage.now.plus_ms(pause_ms % 1_000);
        }
    }

    fn why_of(&mut self, node: usize, text: &str) -> Answer {
        self.ask(Subject::Burst { node: id(node), pattern: self.stage.pattern(text) })
    }

    fn why(&mut self) -> Answer {
        self.ask(self.route_at(3))
    }

    fn why_not(&mut self) -> Answer {
        self.ask(Subject::WhyNot { node: id(3), pattern: self.stage.pattern(ROUTE) })
    }
}

fn sign(is_up: bool) -> &'static str {
    if is_up { "" } else { "-" }
}

fn values(next_hop: usize, path: &[u32]) -> String {
    format!("r-{next_hop}, {path:?}, 0, 0, []")
}

/// Each as its node and its table.
fn named(answer: &Answer, ids: &[String]) -> Vec<String> {
    let vertices = ids.iter().map(|id| answer.vertices.iter().find(|it| it.id == *id).unwrap());
    vertices.map(|it| format!("{} {}", it.node, it.tuple.split('(').next().unwrap())).collect()
}

/// The root causes that have not passed their test.
fn untested(answer: &Answer) -> Vec<String> {
    let untested = answer.vertices.iter().filter(|it| it.is_untested());
    named(answer, &Vec::from_iter(untested.map(|it| it.id.clone())))
}

#[track_caller]
fn assert_causes(answer: &Answer, expected: &[&str]) {
    assert_eq!(named(answer, &answer.root_causes), expected, "{answer:#?}");
    assert!(answer.is_clean(), "{answer:#?}");
}

#[test]
fn an_announcement_is_followed_to_its_origin_over_links_that_both_ends_signed() {
    let answer = Lab::converged().why();
    assert_causes(&answer, &["r-0 route"]);
    let matched = answer
        .vertices
        .iter()
        .filter(|it| it.observed.as_ref().unwrap().basis == Some(Basis::Matched));
    assert_eq!((matched.count(), answer.unexplained.len()), (3, 0));
}

#[test]
fn a_prefix_behind_a_session_that_never_came_up_is_unreachable() {
    let mut lab = Lab::under(BGP);
    lab.find(3, "neighbor(r-2, r-2, r-3)");
    lab.find(2, "neighbor(r-3, r-3, r-2)");
    lab.wait(20);
    assert_eq!(lab.why_not().outcome, Some(Outcome::NeverOriginated));
    lab.see(2, &format!("route({PREFIX}, {})", values(2, &[])));
    lab.wait(20);
    let answer = lab.why_not();
    assert_causes(&answer, &["r-2 session"]);
    assert_eq!(answer.outcome, Some(Outcome::Unreachable));
}

#[test]
fn a_change_of_the_configuration_is_the_cause_even_if_it_is_seen_after_its_effect() {
    let mut lab = Lab::converged();
    lab.spread(0, &[], false);
    lab.wait(1);
    lab.see(0, "config(second)");
    assert_causes(&lab.why(), &["r-0 config"]);
    let answer = lab.why_not();
    assert_causes(&answer, &["r-0 config"]);
    assert_eq!(answer.outcome, Some(Outcome::Withdrawn));
}

#[test]
fn a_change_of_the_configuration_does_not_stand_in_for_a_routing_event() {
    let mut lab = Lab::converged();
    lab.see(2, "config(second)");
    lab.wait(1);
    lab.spread(0, &[], false);
    assert_causes(&lab.why(), &["r-0 route"]);
}

#[test]
fn the_echo_of_a_change_is_not_its_cause_although_it_is_seen_first() {
    let mut lab = Lab::new();
    let both = |lab: &mut Lab, sign: &str, from: usize, to: usize, path: &[u32]| {
        lab.see(from, &format!("{sign}sent({PREFIX}, r-{to}, 0, {})", values(from, path)));
        lab.see(to, &format!("{sign}heard({PREFIX}, r-{from}, 0, {})", values(from, path)));
    };
    let best = |from: usize, path: &[u32]| format!("route({PREFIX}, {})", values(from, path));
    for origin in [0, 3] {
        lab.see(origin, &best(origin, &[]));
    }
    both(&mut lab, "", 0, 1, &[65_000]);
    both(&mut lab, "", 3, 2, &[65_003]);
    lab.see(2, &best(3, &[65_003]));
    both(&mut lab, "", 2, 1, &[65_002, 65_003]);
    lab.see(1, &best(2, &[65_002, 65_003]));
    lab.wait(70);

    // r-1 turns to r-0 and tells r-2, which follows it and takes back its own offer.
    lab.see(1, "config(second)");
    lab.wait(5);
    both(&mut lab, "", 1, 2, &[65_001, 65_000]);
    lab.see(2, &best(1, &[65_001, 65_000]));
    both(&mut lab, "-", 2, 1, &[]);
    lab.see(1, &best(0, &[65_000]));
    for node in [1, 2] {
        assert_causes(&lab.ask(lab.route_at(node)), &["r-1 config"]);
    }
    let effects =
        lab.ask(Subject::Effects { node: id(1), pattern: Some(lab.stage.pattern("config")) });
    assert_eq!(effects.vertices.len(), 7, "{effects:#?}");
}

#[test]
fn a_filter_is_seen_as_a_path_that_is_selected_and_not_sent() {
    let mut lab = Lab::converged();
    lab.see(1, "config(second)");
    lab.wait(5);
    lab.send(1, &[], false);
    lab.spread(2, &[], false);
    assert_causes(&lab.why(), &["r-1 config"]);
    let answer = lab.why_not();
    assert_causes(&answer, &["r-1 config"]);
    assert_eq!(answer.outcome, Some(Outcome::Filtered));

    let mut lab = Lab::new();
    lab.see(0, &format!("route({PREFIX}, {})", values(0, &[])));
    let answer = lab.why_not();
    assert_causes(&answer, &["r-0 sent"]);
    assert_eq!(answer.outcome, Some(Outcome::Filtered));
    assert_eq!(Lab::new().why_not().outcome, Some(Outcome::NeverOriginated));
}

#[test]
fn a_session_that_the_peer_closed_leads_to_the_peer_and_a_dead_peer_hides_nothing() {
    for is_dead in [false, true] {
        let mut lab = Lab::converged();
        if is_dead {
            lab.stop_node(0);
        }
        lab.see(0, r#"session(r-1, "closed here")"#);
        lab.see(0, &format!("-sent({PREFIX}, r-1, 0, {})", values(0, &[])));
        lab.see(
            1,
            &format!(r#"session(r-0, "closed {}")"#, if is_dead { "here" } else { "by the peer" }),
        );
        lab.see(1, &format!("-heard({PREFIX}, r-0, 0, {})", values(0, &[])));
        lab.spread(1, &[], false);
        assert_causes(&lab.why(), &[if is_dead { "r-1 session" } else { "r-0 session" }]);
    }
}

#[test]
fn every_flap_is_kept_and_each_leads_to_its_own_cause() {
    let mut lab = Lab::converged();
    let from = lab.stage.now;
    for flap in 0..80 {
        lab.spread(0, &[], flap % 2 == 1);
        lab.stage.close(100);
    }
    lab.assert_each_leads_to_its_own(from, 3, 80, 7);
}

#[test]
fn a_path_that_was_never_heard_marks_only_its_router_and_is_no_lie() {
    let mut lab = Lab::new();
    lab.spread(1, &[65_000], true);
    let answer = lab.why();
    assert_causes(&answer, &["r-1 route"]);
    assert_eq!(named(&answer, &answer.unexplained), ["r-1 route"]);

    // It is still marked when it only holds up a later change.
    lab.wait(100);
    lab.see(3, "config(second)");
    lab.see(3, &format!("route({PREFIX}, r-2, [65002, 65001, 65000], 200, 0, [])"));
    let answer = lab.why();
    assert_causes(&answer, &["r-3 config", "r-1 route"]);
    assert_eq!(named(&answer, &answer.unexplained), ["r-1 route"]);
}

#[test]
fn a_dead_tap_is_a_gap_and_marks_nobody() {
    let mut lab = Lab::new();
    lab.taps[1] = None;
    lab.wait(10);
    lab.spread(0, &[], true);
    let at = lab.stage.now;
    let get = Subject::Get { node: id(1), pattern: lab.stage.pattern(ROUTE) };
    for may_fill in [true, false] {
        lab.wait(10);
        for subject in [lab.route_at(3), get.clone()] {
            let answer = lab.ask_about(subject, at, at);
            assert!(
                answer.unexplained.is_empty() && answer.root_causes.is_empty() && !answer.complete
            );
            assert!(
                answer.missing.iter().all(|gap| gap.node == "r-1" && gap.retry == may_fill),
                "{answer:#?}"
            );
        }
        lab.taps[1] = lab.taps[1].or(Some(lab.stage.now));
    }
    lab.find(1, &format!("route({PREFIX}, {})", values(0, &[65_000])));
    let answer = lab.ask(get);
    assert!(answer.complete && answer.tuples.len() == 1);
    assert!(!lab.ask(lab.route_at(1)).complete);
}

#[test]
fn what_a_tap_cannot_see_is_a_gap_and_marks_nobody() {
    let mut lab = Lab::new();
    lab.see(1, "blind(heard, r-0, late)");
    lab.spread(1, &[65_000], true);
    let answer = lab.why();
    assert!(answer.unexplained.is_empty() && answer.root_causes.is_empty());
    assert!(
        matches!(&answer.missing[..], [gap] if gap.node == "r-1" && gap.reason.ends_with("late"))
    );
}

#[test]
fn a_blind_tap_makes_no_false_origin_and_its_stale_tuples_mark_nobody() {
    let mut lab = Lab::new();
    lab.see(1, "blind(heard, r-0, late)");
    lab.spread(1, &[], true);
    let answer = lab.why();
    assert!(answer.root_causes.is_empty() && !answer.complete, "{answer:#?}");

    let mut lab = Lab::converged();
    lab.see(3, "blind(heard, r-2, late)");
    lab.see(2, &format!("-sent({PREFIX}, r-3, 0, {})", values(2, &[])));
    lab.wait(70);
    lab.see(3, "config(second)");
    lab.see(3, &format!("route({PREFIX}, r-2, [65002, 65001, 65000], 200, 0, [])"));
    let answer = lab.why();
    assert!(answer.unexplained.is_empty() && !answer.complete, "{answer:#?}");
}

#[test]
fn a_withdrawal_is_followed_although_the_best_path_is_seen_to_go_much_later() {
    let mut lab = Lab::converged();
    lab.see(0, &format!("-route({PREFIX}, {})", values(0, &[])));
    (0..2).for_each(|node| lab.send(node, &[], false));
    lab.spread(2, &[], false);
    lab.wait(4);
    lab.see(1, &format!("-route({PREFIX}, {})", values(0, &[])));
    assert_causes(&lab.why(), &["r-0 route"]);
}

#[test]
fn a_cut_link_that_is_noticed_late_is_the_cause_and_an_old_offer_never_is() {
    for is_noticed in [true, false] {
        let mut lab = Lab::new();
        let other = format!("{PREFIX}, isp, 0, isp, [7, 8], 0, 0, []");
        lab.spread(0, &[], true);
        lab.see(3, &format!("heard({other})"));
        lab.wait(30);
        lab.see(3, &format!("route({PREFIX}, isp, [7, 8], 0, 0, [])"));
        if is_noticed {
            lab.see(3, r#"session(r-2, "closed here")"#);
            lab.see(3, &format!("-heard({PREFIX}, r-2, 0, {})", values(2, &[])));
        }
        assert_causes(&lab.why(), &[if is_noticed { "r-3 session" } else { "r-3 route" }]);
    }
}

#[test]
fn what_was_spooled_fills_the_gap_with_its_own_times() {
    let mut lab = Lab::converged();
    lab.stop_node(1);
    lab.wait(5);
    lab.spread(0, &[], false);
    let at = lab.stage.now;
    lab.wait(25);
    let partial = lab.ask_about(lab.route_at(3), at, at);
    assert!(
        partial.root_causes.is_empty()
            && partial.missing.iter().all(|gap| gap.retry)
            && !partial.complete
    );
    lab.start_node(1);
    lab.wait(1);
    let answer = lab.ask_about(lab.route_at(3), at, at);
    assert_causes(&answer, &["r-0 route"]);
    assert!(answer.vertices.iter().all(|it| Time::parse(&it.time).unwrap() <= at));
    assert!(
        partial.vertices.iter().all(|it| answer.vertices.iter().any(|other| other.id == it.id))
    );
    lab.wait(20);
    assert_eq!(lab.ask_about(lab.route_at(3), at, at).digest, answer.digest);
    let get = Subject::Get { node: id(1), pattern: lab.stage.pattern("route(10.1.2.3)") };
    let held = [at.minus_ms(1_000), at].map(|at| lab.ask_about(get.clone(), at, at).tuples.len());
    assert_eq!(held, [1, 0]);
}

#[test]
fn effects_waits_holders_and_stays() {
    let mut lab = Lab::converged();
    let pattern = lab.stage.pattern(ROUTE);
    assert_eq!(lab.ask(Subject::Find { pattern: pattern.clone() }).nodes.len(), ROUTERS);
    let stay = lab.ask(Subject::WhyStill { node: id(3), pattern: pattern.clone() });
    assert_eq!(
        (stay.outcome, &*named(&stay, &stay.root_causes)[0]),
        (Some(Outcome::NeverRetracted), "r-0 route")
    );

    lab.see(0, "config(second)");
    lab.wait(5);
    lab.spread(0, &[], false);
    let late = lab.ask(Subject::WhyLate { node: id(3), pattern });
    let longest = &late.waits.as_ref().unwrap()[0];
    assert!(longest.node == "r-0" && (5_000..5_100).contains(&longest.ms), "{late:#?}");
    let effects =
        lab.ask(Subject::Effects { node: id(0), pattern: Some(lab.stage.pattern("config")) });
    let lost = named(&effects, &effects.lost);
    assert!((0..ROUTERS).all(|node| lost.contains(&format!("r-{node} route"))), "{effects:#?}");
    assert!(effects.is_clean() && lost.len() == 10);
}

#[test]
fn a_feed_may_cite_the_causes_itself() {
    let mut lab = Lab::under(
        "feed bgp. observed worker(name: text) from bgp. observed task(name: text -> state: text) from bgp cites.",
    );
    let cite = |lab: &mut Lab, text: &str, cited: &[(usize, &str)]| {
        let cites =
            cited.iter().map(|&(node, key)| (id(node), lab.stage.pattern(key).prefix().into()));
        let stamp = Stamp { seen: lab.stage.now, is_found: false, cites: cites.collect() };
        lab.give(0, stamp, text);
        lab.wait(1);
    };
    lab.see(1, "worker(w)");
    cite(&mut lab, "task(a, running)", &[(1, "worker(w)")]);
    lab.see(1, "-worker(w)");
    cite(&mut lab, "task(a, waiting)", &[(0, "task(a)"), (1, "worker(w)")]);
    cite(&mut lab, "task(a, done)", &[(0, "task(a)")]);
    let answer = lab.ask(Subject::WhyLate { node: id(0), pattern: lab.stage.pattern("task(a)") });
    assert_causes(&answer, &["r-1 worker"]);
    let effects =
        lab.ask(Subject::Effects { node: id(1), pattern: Some(lab.stage.pattern("worker(w)")) });
    assert_eq!(effects.vertices.len(), 3, "{effects:#?}");
}

#[test]
fn an_observation_that_poses_as_a_message_is_never_shown_as_verified() {
    let mut lab = Lab::new();
    let tuple = lab.stage.tuple(&format!("route({PREFIX}, {})", values(0, &[])));
    lab.stage.forge(3, Event { tuple, present: true, cause: Cause::Receive { sent_at: 1 } });
    let answer = lab.why();
    assert!(!answer.is_clean() && answer.vertices.iter().all(|it| it.status != Status::Verified));
}

#[test]
fn a_flap_leads_to_its_own_cause_although_the_clocks_differ_by_more_than_its_period() {
    for early in [0, 1] {
        let mut lab = Lab::converged();
        let from = lab.stage.now;
        lab.stage.close(1_000);
        for flap in 0..20 {
            let (sign, now) = (sign(flap % 2 == 1), lab.stage.now);
            let stamp = |node| Stamp {
                seen: now.minus_ms(if node == early { 700 } else { 0 }),
                ..Stamp::default()
            };
            let path = values(0, &[65_000]);
            lab.give(0, stamp(0), &format!("{sign}route({PREFIX}, {})", values(0, &[])));
            lab.give(0, stamp(0), &format!("{sign}sent({PREFIX}, r-1, 0, {path})"));
            lab.give(1, stamp(1), &format!("{sign}heard({PREFIX}, r-0, 0, {path})"));
            lab.give(1, stamp(1), &format!("{sign}route({PREFIX}, {path})"));
            lab.stage.close(100);
        }
        lab.assert_each_leads_to_its_own(from, 1, 20, 1);
    }
}

#[test]
fn every_change_of_the_configuration_that_came_in_time_is_named() {
    let mut lab = Lab::converged();
    lab.see(1, "config(second)");
    let edited = lab.stage.now;
    lab.wait(3);
    lab.see(1, "config(third)");
    lab.wait(2);
    lab.send(1, &[], false);
    lab.spread(2, &[], false);
    for answer in [lab.why(), lab.why_not()] {
        assert_causes(&answer, &["r-1 config", "r-1 config"]);
        let other = answer.vertices.iter().find(|it| it.id == answer.root_causes[1]).unwrap();
        assert_eq!(other.observed.as_ref().unwrap().basis, Some(Basis::Possible));
        assert!(Time::parse(&other.time).unwrap() <= edited);
    }
}

#[test]
fn a_lease_that_is_set_back_changes_no_complete_answer() {
    for delay_ms in (100..3_000).step_by(400) {
        let mut lab = Lab::new();
        let at = lab.stage.now;
        let get = Subject::Get { node: id(0), pattern: lab.stage.pattern(ROUTE) };
        lab.stage.close(delay_ms);
        lab.see(0, "");
        lab.stage.close(1);
        let first = lab.ask_about(get.clone(), at, at);
        assert!(first.complete && first.tuples.is_empty());
        lab.give(
            0,
            Stamp { seen: at, ..Stamp::default() },
            &format!("route({PREFIX}, {})", values(0, &[])),
        );
        lab.stage.close(10_000);
        for _ in 0..2 {
            let later = lab.ask_about(get.clone(), at, at);
            assert!(later.complete && later.tuples.is_empty(), "{later:#?}");
            lab.wait(1);
        }
    }
}

#[test]
fn a_window_has_a_gap_if_its_tap_was_dead_or_blind_for_a_part_of_it() {
    for is_dead in [false, true] {
        let mut lab = Lab::converged();
        let from = lab.stage.now;
        lab.wait(2);
        lab.taps[1].take_if(|_| is_dead);
        lab.see(1, "blind(route, all, down)");
        lab.wait(5);
        lab.taps[1].get_or_insert(lab.stage.now);
        if !is_dead {
            lab.see(1, "-blind(route, all, down)");
        }
        lab.wait(2);
        let (to, pattern) = (lab.stage.now, lab.stage.pattern("route(10.99.0.0/16)"));
        lab.wait(7);
        for subject in [
            Subject::Unseen { node: None, patterns: vec![pattern.clone()] },
            Subject::History { node: id(1), pattern: pattern.clone() },
            Subject::WhyNot { node: id(1), pattern },
        ] {
            let gaps = lab.ask_about(subject.clone(), from, to).missing;
            assert!(!gaps.is_empty() && gaps.iter().all(|gap| gap.node == "r-1" && !gap.retry));
            assert!(lab.ask_about(subject, to.minus_ms(1_000), to).complete);
        }
    }
}

#[test]
fn what_was_spooled_is_counted_in_the_window_in_which_it_was_seen() {
    let mut lab = Lab::converged();
    lab.stop_node(1);
    let times = [false, true, false].map(|is_up| {
        lab.wait(5);
        let began = lab.stage.now;
        lab.spread(0, &[], is_up);
        began
    });
    lab.wait(5);
    lab.start_node(1);
    lab.wait(5);
    let (stage, node) = (&lab.stage, &lab.stage.nodes[1]);
    let changes = |from: Time, ms| {
        let keys = Counted { patterns: vec![stage.pattern(ROUTE)], resets: false };
        let request = CountRequest { head: stage.head(1), keys, from, to: from.plus_ms(ms) };
        count(&stage.cluster, &node.pages, &request).unwrap().changes
    };
    assert_eq!(times.map(|time| changes(time, 1_000)), [1; 3]);
    assert_eq!(changes(times[2].plus_ms(1_000), 7_000), 0);
}

#[test]
fn random_stamps_and_leases_crash_no_asker_and_accuse_no_other_router() {
    for seed in 0..30 {
        let mut lab = Lab::linked_under(
            &BGP.replace(") from bgp", [") from bgp", ") from bgp cites"][seed % 2]),
        );
        let (rng, from) = (&mut ChaCha8Rng::seed_from_u64(seed as u64), lab.stage.now);
        for turn in 0..rng.random_range(1..4) {
            lab.spread(0, &[], turn % 2 == 0);
            (0..rng.random_range(1..6)).for_each(|_| give_nonsense(&mut lab, rng));
            lab.wait(1);
        }
        let to = lab.stage.now;
        lab.wait(7);
        let (node, pattern) = (id(rng.random_range(1..ROUTERS)), || lab.stage.pattern(ROUTE));
        for subject in [
            Subject::Burst { node, pattern: pattern() },
            Subject::WhyLate { node, pattern: pattern() },
            Subject::WhyNot { node, pattern: pattern() },
            Subject::WhyStill { node, pattern: pattern() },
            Subject::History { node: id(1), pattern: pattern() },
            Subject::Find { pattern: pattern() },
            Subject::Effects { node: id(rng.random_range(0..2)), pattern: Some(pattern()) },
        ] {
            let answer = lab.ask_about(subject, *[from, to].choose(rng).unwrap(), to);
            assert!(answer.faults.iter().all(|it| it.node == "r-1"), "{seed}: {answer:#?}");
        }
    }
}

/// At `r-1`: any time, and citations of any key at any node.
fn give_nonsense(lab: &mut Lab, rng: &mut ChaCha8Rng) {
    let now = lab.stage.now.0;
    let times = [0, 1, now - 9_000, now - 5, now, now + 500, now + 99_000, 1 << 62, u64::MAX];
    let [since, until, seen] = [(); 3].map(|()| *times.choose(rng).unwrap());
    let values = values(0, &[65_000, 7][..rng.random_range(0..3)]);
    let peer = rng.random_range(0..ROUTERS);
    let texts = [
        format!("route({PREFIX}, {values})"),
        format!("heard({PREFIX}, r-{peer}, 0, {values})"),
        format!("sent({PREFIX}, r-{peer}, 0, {values})"),
        format!("session(r-{peer}, up)"),
        format!("bgp({since}, {until}, 0)"),
    ];
    let cites = (0..rng.random_range(0..4)).map(|_| {
        let mut key = lab.stage.tuple(texts.choose(rng).unwrap()).key().to_vec();
        if rng.random_ratio(1, 3) {
            key.resize(rng.random_range(0..20), rng.random());
        }
        (id(*[0, 1, 1, 2, 3, 999].choose(rng).unwrap()), key.into())
    });
    let stamp = Stamp { cites: cites.collect(), seen: Time(seen), is_found: rng.random() };
    lab.log(1, &stamp, &format!("{}{}", sign(rng.random()), texts.choose(rng).unwrap()));
}

#[test]
fn a_later_change_of_explanations_changes_no_past_answer() {
    let mut lab = Lab::converged();
    let then = lab.stage.now;
    let before = lab.why();
    lab.stage.amend(|it| {
        it.program = it.program.replace("explain select in order:", "explain choose in order:")
    });
    (0..ROUTERS).for_each(|node| lab.stage.upgrade(node));
    lab.wait(1);
    assert_eq!(lab.ask_about(lab.route_at(3), then, then).vertices, before.vertices);
    assert_ne!(lab.why().vertices, before.vertices);
}

#[test]
fn the_history_of_an_address_has_each_prefix_while_it_was_in_force() {
    let mut lab = Lab::new();
    let from = lab.stage.now;
    let route = |prefix, via| format!("route({prefix}, {})", values(via, &[]));
    let [default, long] = [route("0.0.0.0/0", 1), route("10.4.0.0/16", 1)];
    for change in [&default, &long, &route("0.0.0.0/0", 2), &format!("-{long}"), &long] {
        lab.play(&[(0, change, 1_000)]);
    }
    let to = lab.stage.now;
    lab.wait(7);
    let pattern = lab.stage.pattern("route(10.4.1.1)");
    let answer = lab.ask_about(Subject::History { node: id(0), pattern }, from, to);
    assert_eq!(
        Vec::from_iter(answer.changes.iter().map(|it| &it.tuple)),
        [&default, &long, &long, &long]
    );
    let fallbacks = answer.fallbacks.iter().map(|it| (&it.after, it.tuple.clone()));
    assert_eq!(Vec::from_iter(fallbacks), [(&answer.changes[2].id, route("0.0.0.0/0", 2))]);
}
