//! An edit of the configuration beside a routing event. A daemon may tell its peers of a best path
//! before it tells the tap.

use super::*;

impl Lab {
    /// `r-0` announces or withdraws the prefix. `r-1` passes that on just after an edit, and its tap
    /// hears of the best path `lag_ms` later.
    fn spread_past_an_edit(&mut self, is_up: bool, lag_ms: u64) {
        self.see(0, &format!("{}route({PREFIX}, {})", sign(is_up), values(0, &[])));
        self.send(0, &[65_000], is_up);
        self.see(1, "config(second)");
        self.send(1, &[65_001, 65_000], is_up);
        self.spread(2, &[65_001, 65_000], is_up);
        self.stage.now = self.stage.now.plus_ms(lag_ms);
        self.see(1, &format!("{}route({PREFIX}, {})", sign(is_up), values(0, &[65_000])));
    }
}

#[test]
fn an_edit_just_before_an_announcement_is_passed_on_is_not_its_cause() {
    for lag_ms in [0, 600, 1_500] {
        let mut lab = Lab::new();
        lab.spread_past_an_edit(true, lag_ms);
        assert_causes(&lab.why(), &["r-0 route"]);
    }
}

#[test]
fn an_edit_just_before_a_withdrawal_is_passed_on_is_not_its_cause() {
    for lag_ms in [0, 600] {
        let mut lab = Lab::converged();
        lab.spread_past_an_edit(false, lag_ms);
        assert_causes(&lab.why(), &["r-0 route"]);
        assert_causes(&lab.why_not(), &["r-0 route"]);
    }
}

#[test]
fn a_withdrawal_during_a_reset_is_the_cause_once_the_session_is_back() {
    let mut lab = Lab::converged();
    let from = lab.stage.now;
    lab.see(2, r#"session(r-1, "closed here")"#);
    lab.see(1, r#"session(r-2, "closed by the peer")"#);
    lab.send(1, &[], false);
    lab.spread(2, &[], false);
    lab.play(&[(0, "", 300), (0, "config(second)", 0)]);
    lab.see(0, &format!("-route({PREFIX}, {})", values(0, &[])));
    lab.send(0, &[], false);
    lab.see(1, &format!("-route({PREFIX}, {})", values(0, &[])));
    lab.play(&[(0, "", 3_000), (1, "session(r-2, up)", 0), (2, "session(r-1, up)", 3_000)]);
    let to = lab.stage.now;
    lab.wait(7);
    let answer = lab.ask_about(lab.route_at(3), from, to);
    assert_causes(&answer, &["r-2 session", "r-0 config"]);
    assert!(untested(&answer).contains(&"r-2 session".to_owned()), "{answer:#?}");
}

#[test]
fn an_edit_that_filters_a_path_is_the_cause_although_that_is_withdrawn_soon_after() {
    let mut lab = Lab::converged();
    lab.see(1, "config(second)");
    lab.send(1, &[], false);
    lab.spread(2, &[], false);
    lab.stage.now = lab.stage.now.plus_ms(600);
    lab.see(0, &format!("-route({PREFIX}, {})", values(0, &[])));
    lab.send(0, &[], false);
    lab.see(1, &format!("-route({PREFIX}, {})", values(0, &[])));
    assert_causes(&lab.why(), &["r-1 config"]);
}
