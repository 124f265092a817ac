//! Incidents that were staged on FRR and BIRD, in the order in which their taps saw them.

use super::*;

const DEFAULT: &str = "0.0.0.0/0";

impl Lab {
    pub(super) fn link(&mut self, one: usize, other: usize) {
        for (one, other) in [(one, other), (other, one)] {
            self.find(one, &format!("neighbor(r-{other}, r-{other}, r-{one})"));
            self.see(one, &format!("session(r-{other}, up)"));
        }
    }

    /// An UPDATE, as both ends see it. An empty path withdraws.
    pub(super) fn tell(&mut self, prefix: &str, (from, to): (usize, usize), path: &[u32]) {
        let (sign, values) = (sign(!path.is_empty()), values(from, path));
        self.see(from, &format!("{sign}sent({prefix}, r-{to}, 0, {values})"));
        self.see(to, &format!("{sign}heard({prefix}, r-{from}, 0, {values})"));
    }

    pub(super) fn select(&mut self, prefix: &str, node: usize, via: usize, path: &[u32]) {
        self.see(node, &format!("route({prefix}, {})", values(via, path)));
    }

    fn lose(&mut self, prefix: &str, node: usize) {
        self.see(node, &format!("-route({prefix}, {})", values(0, &[])));
    }

    /// `by` closes its session with `peer`, which ends these announcements of [`PREFIX`].
    pub(super) fn shut(&mut self, by: usize, peer: usize, ways: &[(usize, usize)]) {
        self.see(by, &format!(r#"session(r-{peer}, "closed here")"#));
        self.see(peer, &format!(r#"session(r-{by}, "closed by the peer")"#));
        ways.iter().for_each(|&way| self.tell(PREFIX, way, &[]));
    }

    /// A new configuration, with a statement that cites it.
    pub(super) fn edit(&mut self, node: usize, statement: &str) {
        let (seen, config) = (self.stage.now, self.stage.pattern("config"));
        self.give(node, Stamp { seen, ..Stamp::default() }, &format!("config(edit{})", seen.0));
        let cites = [(id(node), config.prefix().into())].into_iter().collect();
        self.give(node, Stamp { seen, is_found: false, cites }, statement);
    }

    pub(super) fn why_route(&mut self, node: usize, prefix: &str) -> Answer {
        let pattern = self.stage.pattern(&format!("route({prefix})"));
        self.ask(Subject::Burst { node: id(node), pattern })
    }

    /// `r-0` has [`PREFIX`], and `r-1` has learned it.
    fn upstream() -> Self {
        let mut lab = Self::new();
        lab.select(PREFIX, 0, 0, &[]);
        lab.tell(PREFIX, (0, 1), &[65_000]);
        lab.select(PREFIX, 1, 0, &[65_000]);
        lab
    }

    fn withdraw_upstream(&mut self) {
        self.see(0, "config(second)");
        self.lose(PREFIX, 0);
        self.tell(PREFIX, (0, 1), &[]);
        self.lose(PREFIX, 1);
    }
}

fn first_basis(answer: &Answer) -> Option<Basis> {
    let cause = answer.vertices.iter().find(|it| it.id == answer.root_causes[0])?;
    cause.observed.as_ref()?.basis
}

#[test]
fn a_path_that_decides_between_two_others_by_its_med_is_the_cause_each_time() {
    let offer =
        |peer, asn, med| format!("heard({PREFIX}, {peer}, 0, {peer}, [{asn}], 0, {med}, [])");
    let best = |peer, asn, med| format!("route({PREFIX}, {peer}, [{asn}], 100, {med}, [])");
    let mut lab = Lab::new();
    for tuple in [offer("a", 7, 200), offer("b", 8, 150), offer("c", 7, 100), best("b", 8, 150)] {
        lab.see(0, &tuple);
    }
    for (is_up, route) in [(false, best("a", 7, 200)), (true, best("b", 8, 150))] {
        lab.wait(13);
        lab.see(0, &format!("{}{}", sign(is_up), offer("c", 7, 100)));
        let cause = format!("r-0@{}", lab.last_position);
        lab.see(0, &route);
        assert_eq!(lab.why_route(0, PREFIX).root_causes, [cause]);
    }

    // A path of another AS decides nothing, so it does not hide an edit.
    lab.see(0, "config(second)");
    lab.see(0, &offer("d", 9, 0));
    lab.see(0, &best("a", 7, 200));
    assert_causes(&lab.why_route(0, PREFIX), &["r-0 config"]);
}

#[test]
fn a_conditional_default_leads_to_the_route_that_it_watches_or_is_unseen() {
    for is_read in [true, false] {
        let condition = |state| format!("condition(r-2, {DEFAULT}, 0, {state}, {PREFIX})");
        let mut lab = Lab::upstream();
        is_read.then(|| lab.find(1, &condition("there")));
        lab.tell(DEFAULT, (1, 2), &[65_001]);
        lab.select(DEFAULT, 2, 1, &[65_001]);
        lab.wait(70);
        lab.withdraw_upstream();
        is_read.then(|| lab.see(1, &condition("gone")));
        lab.wait(5);
        lab.tell(DEFAULT, (1, 2), &[]);
        lab.lose(DEFAULT, 2);
        let answer = lab.why_route(2, DEFAULT);
        assert_causes(&answer, &[if is_read { "r-0 config" } else { "r-1 sent" }]);
        assert_eq!(first_basis(&answer) == Some(Basis::Unprompted), !is_read);
    }
}

#[test]
fn an_aggregate_goes_with_its_last_part() {
    for purpose in ["aggregate", "summary"] {
        let condition = |state| format!("condition({purpose}, 10.0.0.0/7, 7, {state}, {PREFIX})");
        let mut lab = Lab::upstream();
        lab.see(1, &condition("there"));
        lab.select("10.0.0.0/7", 1, 1, &[]);
        lab.wait(70);
        lab.withdraw_upstream();
        lab.see(1, &condition("gone"));
        lab.lose("10.0.0.0/7", 1);
        assert_causes(&lab.why_route(1, "10.0.0.0/7"), &["r-0 config"]);
    }
}

#[test]
fn a_prefix_that_its_router_drops_with_no_edit_in_sight_is_unseen() {
    let mut lab = Lab::converged();
    lab.spread(0, &[], false);
    let answer = lab.why();
    assert_causes(&answer, &["r-0 route"]);
    assert_eq!(first_basis(&answer), Some(Basis::Unprompted));
    assert!(answer.vertices.iter().all(|it| !it.is_untested()));
}

#[test]
fn a_prefix_limit_leads_to_the_leak() {
    let (mut lab, leaked) = (Lab::converged(), "172.16.0.0/16");
    lab.see(1, "config(second)");
    lab.select(leaked, 1, 1, &[]);
    lab.tell(leaked, (1, 2), &[65_001]);
    lab.see(2, &format!("excess(r-1, {leaked}, 0)"));
    lab.shut(2, 1, &[(1, 2)]);
    lab.tell(leaked, (1, 2), &[]);
    lab.spread(2, &[], false);
    assert_causes(&lab.why(), &["r-1 config"]);
    assert_causes(&lab.why_not(), &["r-1 config"]);
}

#[test]
fn a_path_that_was_cut_short_is_followed_in_transit() {
    let cut = |first: u32| Vec::from_iter((first..first + 126).chain([9_999]));
    let mut lab = Lab::new();
    lab.see(1, &format!("heard({PREFIX}, isp, 0, {})", values(1, &cut(2))));
    lab.select(PREFIX, 1, 1, &cut(2));
    lab.tell(PREFIX, (1, 2), &cut(1));
    lab.select(PREFIX, 2, 1, &cut(1));
    assert_causes(&lab.why_route(2, PREFIX), &["r-1 heard"]);
}

/// `r-1` is a route server. Its withdrawal reaches `r-0` before that daemon tells its tap.
#[test]
fn a_new_origin_is_not_set_off_by_the_withdrawal_that_it_causes() {
    let mut lab = Lab::new();
    lab.link(1, 3);
    lab.select(PREFIX, 2, 2, &[]);
    lab.tell(PREFIX, (2, 1), &[65_002, 65_002]);
    lab.select(PREFIX, 1, 2, &[65_002, 65_002]);
    for member in [0, 3] {
        lab.tell(PREFIX, (1, member), &[65_002, 65_002]);
        lab.select(PREFIX, member, 1, &[65_002, 65_002]);
    }
    lab.wait(70);
    lab.tell(PREFIX, (0, 1), &[65_000]);
    [0, 3].into_iter().for_each(|member| lab.tell(PREFIX, (1, member), &[]));
    lab.select(PREFIX, 1, 0, &[65_000]);
    lab.select(PREFIX, 0, 0, &[]);
    lab.lose(PREFIX, 3);
    lab.see(0, "config(second)");
    assert_causes(&lab.why(), &["r-0 config"]);
}

#[test]
fn a_stale_route_is_kept_and_ended_by_its_closed_session_beside_an_echo_and_an_edit() {
    for restart_s in [25, 120] {
        let mut lab = Lab::converged();
        lab.tell(PREFIX, (2, 1), &[65_002, 65_001, 65_000]);
        lab.wait(10);
        lab.shut(0, 1, &[(0, 1)]);
        lab.wait(restart_s - 16);
        let stay = lab.ask(Subject::WhyStill { node: id(1), pattern: lab.stage.pattern(ROUTE) });
        assert_causes(&stay, &["r-1 route"]);
        assert_eq!(stay.outcome, Some(Outcome::NotChosen));
        lab.see(1, "config(second)");
        lab.wait(9);
        lab.spread(1, &[], false);
        lab.tell(PREFIX, (2, 1), &[]);
        assert_causes(&lab.why(), &["r-0 session"]);
    }
}

#[test]
fn a_filter_that_lay_dormant_until_a_reset_is_named() {
    let mut lab = Lab::converged();
    let from = lab.stage.now;
    lab.see(1, "config(second)");
    lab.wait(20);
    lab.shut(0, 1, &[(0, 1)]);
    lab.spread(1, &[], false);
    lab.wait(2);
    lab.see(0, "session(r-1, up)");
    lab.see(1, "session(r-0, up)");
    lab.tell(PREFIX, (0, 1), &[65_000]);
    lab.wait(8);
    let to = lab.stage.now;
    for answer in [lab.why_not(), lab.ask_about(lab.route_at(3), from, to)] {
        assert!(named(&answer, &answer.root_causes).contains(&"r-1 config".into()), "{answer:#?}");
    }
}

/// `r-3` has the prefix from `r-2`, and turns to `r-0` when `r-1` shuts its session with `r-2`.
#[test]
fn an_echo_from_the_former_next_hop_does_not_hide_the_shutdown() {
    let mut lab = Lab::converged();
    lab.link(0, 3);
    lab.tell(PREFIX, (0, 3), &[65_000]);
    lab.tell(PREFIX, (3, 2), &[65_003, 65_002, 65_001, 65_000]);
    lab.wait(70);
    lab.shut(1, 2, &[(1, 2)]);
    lab.tell(PREFIX, (2, 3), &[]);
    lab.lose(PREFIX, 2);
    lab.tell(PREFIX, (3, 2), &[65_003, 65_000]);
    lab.select(PREFIX, 3, 0, &[65_000]);
    lab.tell(PREFIX, (2, 3), &[65_002, 65_003, 65_000]);
    lab.select(PREFIX, 2, 3, &[65_003, 65_000]);
    lab.wait(4);
    let pattern = lab.stage.pattern(&format!("route({PREFIX}, r-2)"));
    assert_causes(&lab.ask(Subject::WhyNot { node: id(3), pattern }), &["r-1 session"]);
}

#[test]
fn an_edit_is_not_blamed_for_a_session_that_timed_out() {
    for has_timed_out in [true, false] {
        let mut lab = Lab::converged();
        lab.see(1, "config(second)");
        lab.wait(2);
        has_timed_out.then(|| lab.see(1, "unreachable(r-0, silent)"));
        lab.see(1, r#"session(r-0, "closed here")"#);
        lab.see(1, &format!("-heard({PREFIX}, r-0, 0, {})", values(0, &[])));
        lab.spread(1, &[], false);
        assert_causes(&lab.why(), &[if has_timed_out { "r-1 session" } else { "r-1 config" }]);
    }
}

#[test]
fn a_prepend_of_another_as_is_unexplained_and_lists_the_edit_before_it() {
    let mut lab = Lab::converged();
    lab.see(0, "config(second)");
    lab.wait(5);
    lab.tell(PREFIX, (0, 1), &[65_000, 7]);
    lab.spread(1, &[65_000, 7], true);
    let answer = lab.why();
    assert_causes(&answer, &["r-0 sent", "r-0 config"]);
    assert_eq!(named(&answer, &answer.unexplained), ["r-0 sent"]);
}

#[test]
fn a_route_that_is_marked_as_stale_and_later_ends_leads_to_its_closed_session_both_times() {
    let mut lab = Lab::upstream();
    lab.wait(70);
    lab.shut(0, 1, &[(0, 1)]);
    let stale = format!("route({PREFIX}, r-0, [65000], 0, 0, [65535:6])");
    for change in [stale.clone(), format!("-{stale}")] {
        lab.wait(115);
        lab.see(1, &format!("config(\"{}\")", change.len()));
        lab.wait(5);
        lab.see(1, &change);
        assert_causes(&lab.why_route(1, PREFIX), &["r-0 session"]);
    }
}

#[test]
fn a_session_that_came_up_before_the_window_is_no_cause_of_a_flap_in_it() {
    let mut lab = Lab::converged();
    let from = lab.stage.now;
    lab.shut(0, 1, &[(0, 1)]);
    lab.spread(1, &[], false);
    lab.stage.now = lab.stage.now.plus_ms(800);
    lab.see(1, "session(r-0, up)");
    lab.see(0, "session(r-1, up)");
    lab.tell(PREFIX, (0, 1), &[65_000]);
    lab.spread(1, &[65_000], true);
    let to = lab.stage.now;
    lab.wait(7);
    assert_causes(&lab.ask_about(lab.route_at(3), from, to), &["r-0 session", "r-0 session"]);
}

/// `r-2` passes the loss on to `r-3`, whose reply is back before `r-2` tells its tap.
#[test]
fn a_backup_that_goes_as_an_effect_of_the_loss_is_not_among_its_causes() {
    let mut lab = Lab::converged();
    lab.tell(PREFIX, (3, 2), &[65_003, 65_002, 65_001, 65_000]);
    lab.wait(70);
    let from = lab.stage.now;
    lab.shut(1, 2, &[(1, 2)]);
    lab.tell(PREFIX, (2, 3), &[]);
    lab.lose(PREFIX, 3);
    lab.tell(PREFIX, (3, 2), &[]);
    lab.lose(PREFIX, 2);
    let to = lab.stage.now;
    lab.wait(7);
    for node in [2, 3] {
        assert_causes(&lab.ask_about(lab.route_at(node), from, to), &["r-1 session"]);
    }
}

#[test]
fn an_edit_is_tested_if_it_has_the_statement_for_that_prefix_or_session() {
    for (statement, is_shut, is_tested) in [
        (&*format!("network({PREFIX}, removed)"), false, true),
        ("network(172.16.0.0/16, removed)", false, false),
        ("shutdown(r-1, added)", true, true),
        ("shutdown(isp, added)", true, false),
    ] {
        let mut lab = Lab::converged();
        if is_shut {
            lab.shut(0, 1, &[(0, 1)]);
        }
        lab.spread(usize::from(is_shut), &[], false);
        lab.edit(0, statement);
        for answer in [lab.why(), lab.why_not()] {
            assert_causes(&answer, &["r-0 config"]);
            let is_marked = answer.vertices.iter().any(|it| it.is_untested());
            assert_eq!(!is_marked, is_tested, "{statement}: {answer:#?}");
        }
    }
}

#[test]
fn the_end_of_a_shutdown_brings_a_session_up_once() {
    let mut lab = Lab::new();
    lab.shut(0, 1, &[]);
    lab.wait(20);
    lab.edit(0, "shutdown(r-1, removed)");
    for cause in ["r-0 config", "r-0 session"] {
        lab.wait(20);
        lab.see(0, "session(r-1, up)");
        lab.see(1, "session(r-0, up)");
        assert_causes(&lab.why_of(1, "session(r-0)"), &[cause]);
        lab.shut(0, 1, &[]);
    }
}

/// The new filter acts only when the path is announced again, with other attributes.
#[test]
fn an_edit_is_named_if_a_path_is_replaced_by_one_that_the_router_refuses() {
    for wait_s in [2, 100] {
        let mut lab = Lab::upstream();
        lab.wait(70);
        let from = lab.stage.now;
        lab.see(1, "config(second)");
        lab.wait(wait_s);
        lab.select(PREFIX, 0, 9, &[]);
        lab.tell(PREFIX, (0, 1), &[65_000, 65_000]);
        lab.lose(PREFIX, 1);
        let (to, pattern) = (lab.stage.now, lab.stage.pattern(ROUTE));
        let mut answers = vec![lab.ask(Subject::WhyNot { node: id(1), pattern })];
        answers.push(lab.ask_about(lab.route_at(1), from, to));
        answers.extend((wait_s == 2).then(|| lab.why_route(1, PREFIX)));
        for answer in answers {
            assert_causes(&answer, &["r-0 route", "r-1 config"]);
            let marked = answer.vertices.iter().filter(|it| it.is_untested()).count();
            assert_eq!(marked, if wait_s == 2 { 2 } else { 1 }, "{answer:#?}");
        }
    }
}

#[test]
fn the_edit_that_added_a_prefix_is_no_rival_of_the_one_that_removes_it() {
    let mut lab = Lab::new();
    lab.spread(0, &[], true);
    lab.see(0, "config(second)");
    lab.wait(8);
    lab.spread(0, &[], false);
    lab.edit(0, &format!("network({PREFIX}, removed)"));
    assert_causes(&lab.why(), &["r-0 config"]);
}
