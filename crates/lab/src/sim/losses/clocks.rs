//! The dates of a node while the cluster's time is off the wall clocks.

use super::{Action, Trial};

const AWAY_MS: u64 = 60_000;
const HOUR_MS: i64 = 3_600_000;

#[test]
fn a_node_that_was_paused_comes_back_at_the_clusters_time() {
    for is_only_one in [false, true] {
        let mut trial = Trial::of_plain_node(61);
        trial.world.act(Action::Pause(trial.owner, AWAY_MS));
        trial.world.act(match is_only_one {
            true => Action::StepClock(trial.owner, -HOUR_MS),
            false => Action::StepEveryClock(-HOUR_MS),
        });
        trial.run(AWAY_MS + 2_500);
        trial.assert_owner_keeps_time();
    }
}

#[test]
fn a_node_that_is_cut_off_keeps_the_clusters_pace() {
    for is_only_one in [false, true] {
        let mut trial = Trial::of_plain_node(62);
        trial.world.act(match is_only_one {
            true => Action::StepClock(trial.owner, -HOUR_MS),
            false => Action::StepEveryClock(-HOUR_MS),
        });
        trial.run(15_000);
        trial.world.act(Action::Cut { side: vec![trial.owner], one_way: false });
        trial.run(AWAY_MS);
        trial.assert_owner_keeps_time();
    }
}

#[test]
fn a_node_whose_clock_is_not_set_back_with_the_others_follows_the_seals() {
    let mut trial = Trial::of_plain_node(63);
    trial.world.act(Action::StepEveryClock(-HOUR_MS));
    trial.world.act(Action::StepClock(trial.owner, HOUR_MS));
    for _ in 0..30 {
        trial.run(5_000);
        trial.assert_owner_keeps_time();
    }
}

/// It sees just what it would if only its own clock had stepped.
#[test]
#[should_panic(expected = "its log is off")]
fn known_issue_a_node_that_is_cut_off_before_all_clocks_step_back_keeps_the_clusters_pace() {
    let mut trial = Trial::of_plain_node(62);
    trial.world.act(Action::Cut { side: vec![trial.owner], one_way: false });
    trial.world.act(Action::StepEveryClock(-HOUR_MS));
    trial.run(AWAY_MS);
    trial.assert_owner_keeps_time();
}

impl Trial {
    fn assert_owner_keeps_time(&mut self) {
        let [own, other] = [self.owner, self.bystander()]
            .map(|node| self.world.host(node).process.as_ref().unwrap().status.time);
        assert!(own.0.abs_diff(other.0) < 2_000, "its log is off: {own} against {other}");
    }
}
