//! A later roster changes no answer about the past.

use inquest_check::{Answer, Subject};
use inquest_roster::{Member, Roster, Standing};
use inquest_rules::STANDARD;
use itertools::Itertools;

use crate::bursts::ORIGIN;
use crate::departures::{exclude, readmit};
use crate::later_seals::{race, seal_the_late_node};
use crate::rosters::rotate;
use crate::spans::start_empty;
use crate::stage::{Conduct, ROUTE, Stage, id, key};

const FROM_ANYONE: &str = "
    input pinned(prefix: prefix).
    rule open: route(Prefix, Peer, Cost, [me] + Path) :-
        advert(Peer, Prefix, Cost, Path), not pinned(Prefix), me not in Path.
    rule pin: route(Prefix, me, 0, [me]) :- pinned(Prefix), originate(_).";

const CHANGES: [fn(&mut Roster); 6] = [
    |it| it.timing.hold_ms *= 10,
    |it| it.program = it.program.replace("min cost, min len(path)", "min len(path), min cost"),
    |it| it.program = it.program.replace("not deny(Peer, Prefix)", "Cost < 999"),
    |it| it.program += FROM_ANYONE,
    |it| it.timing.hold_ms /= 20,
    |it| {
        let (name, address) = ("new".to_owned(), "new:1".to_owned());
        it.nodes.push(Member { name, key: key(198).public(), address, standing: Standing::Active });
    },
];

impl Stage {
    /// Asks again after each change, before the nodes have taken it up and after.
    pub fn assert_outlasts_later_rosters(mut self, subject: Subject) {
        let question = self.question(subject);
        let ask = |stage: &Self| stage.finish(stage.start(question.clone())).1.answer;
        let first = ask(&self);
        for (number, change) in CHANGES.into_iter().enumerate() {
            self.amend(change);
            let unadopted = ask(&self);
            (0..self.nodes.len()).for_each(|node| self.upgrade(node));
            self.close(1);
            for later in [unadopted, ask(&self)] {
                // `nearest` tells of the time after the window too.
                let Answer { stats, seal, nearest, .. } = first.clone();
                let later = Answer { stats, seal, nearest, ..later };
                assert_eq!(later, first, "change {number}");
            }
        }
    }
}

/// Under a longer hold time, the send could have been on its way as the lookback began.
#[test]
fn a_send_from_before_the_lookback_stays_a_standing_cause() {
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, ORIGIN);
    stage.flush(0);
    stage.close(100_000);
    stage.deliver(0, 1);
    stage.close(1_000);
    stage.lookback_ms = 500;
    let position = stage.held(1, "advert(r-0)");
    stage.assert_outlasts_later_rosters(Subject::Event { node: id(1), position });
}

/// `r-3` goes deaf, and keeps the route alive along a line that is one hop too long for `r-129`.
#[test]
fn a_why_not_in_a_large_fleet_stays() {
    let line = (3..130).map(|node| (node, node + 1, 1));
    let links = line.chain([(0, 1, 1), (1, 3, 1), (0, 2, 1), (2, 130, 500)]).collect_vec();
    let mut stage = Stage::of(131, STANDARD, &links);
    stage.put(0, ORIGIN);
    stage.wait(3);
    stage.nodes[3].conduct = Conduct::Deaf;
    stage.retract(0, ORIGIN);
    stage.wait(3);
    let pattern = stage.pattern(ROUTE);
    stage.assert_outlasts_later_rosters(Subject::WhyNot { node: id(129), pattern });
}

/// The second prefix takes the detour only for a while, and does not cite the cut.
#[test]
fn effects_that_did_not_last_stay() {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 3, 1), (0, 2, 5), (2, 3, 5)]);
    stage.retract(0, "link(r-1, 1)");
    stage.put(0, "originate(11.0.0.0/8)");
    stage.wait(2);
    stage.retract(0, "originate(11.0.0.0/8)");
    stage.wait(7);
    let pattern = Some(stage.pattern("link(r-1)"));
    stage.assert_outlasts_later_rosters(Subject::Effects { node: id(0), pattern });
}

fn every_verb(stage: &Stage, node: usize) -> [Subject; 9] {
    let (node, pattern) = (id(node), || stage.pattern(ROUTE));
    [
        Subject::Burst { node, pattern: pattern() },
        Subject::Why { node, pattern: pattern(), change: None },
        Subject::WhyLate { node, pattern: pattern() },
        Subject::WhyNot { node, pattern: pattern() },
        Subject::WhyStill { node, pattern: pattern() },
        Subject::History { node, pattern: pattern() },
        Subject::Get { node, pattern: pattern() },
        Subject::Find { pattern: pattern() },
        Subject::Effects { node, pattern: Some(stage.pattern("originate(_)")) },
    ]
}

#[test]
fn no_later_seal_member_key_or_rule_changes_a_complete_answer_of_any_verb() {
    (0..8).for_each(assert_outlasts_all);
}

fn assert_outlasts_all(seed: u64) {
    let (mut stage, from, reset) = race(seed, [6, 18][seed as usize % 2], seed % 4 > 1);
    let subjects = [0, 1 + seed as usize / 4 % 4].into_iter().flat_map(|it| every_verb(&stage, it));
    let mut questions = subjects.map(|it| stage.question(it)).collect_vec();
    questions.iter_mut().for_each(|it| it.scope.from = from);
    let mut complete = vec![None; questions.len()];
    let leaver = 1 + seed as usize % 5;
    for step in 0..CHANGES.len() + 6 {
        match step {
            0 => {}
            1 => seal_the_late_node(&mut stage, &reset),
            2 => stage.wait(2),
            3 => exclude(&mut stage, leaver, Standing::Quarantined),
            4 => readmit(&mut stage, leaver),
            5 => _ = rotate(&mut stage),
            6 => exclude(&mut stage, leaver, Standing::Retired),
            _ => {
                stage.amend(CHANGES[step - 7]);
                (0..stage.nodes.len()).filter(|&it| it != leaver).for_each(|it| stage.upgrade(it));
                stage.close(1);
            }
        }
        for (question, first) in questions.iter().zip(&mut complete) {
            let mut walk = stage.start(question.clone());
            let (stats, seal, nearest) = Default::default();
            let answer = walk.run(|source, request| stage.reply(source, request)).answer;
            let answer = Answer { stats, seal, nearest, ..answer };
            first.iter().for_each(|it| assert_eq!(answer, *it, "seed {seed}, step {step}"));
            *first = answer.complete.then_some(answer);
        }
    }
    assert!(complete.iter().all(Option::is_some), "seed {seed}");
}

/// Release 0.4.0 logged such a loss, and left it out of the seal.
#[test]
fn a_why_not_in_a_large_fleet_has_a_gap_for_the_logged_loss_of_a_retired_node() {
    let mut stage = Stage::of(18, STANDARD, &[(1, 2, 1)]);
    stage.put(0, "link(r-9, 1)");
    stage.close(5_000);
    start_empty(&mut stage, false);
    stage.wait(9);
    let question = stage.question(Subject::WhyNot { node: id(1), pattern: stage.pattern(ROUTE) });
    exclude(&mut stage, 0, Standing::Retired);
    let gaps = stage.walk(question).1.answer.missing;
    assert!(gaps.iter().any(|gap| gap.node == "r-0" && !gap.retry), "{gaps:?}");
}
