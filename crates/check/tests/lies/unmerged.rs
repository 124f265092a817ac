//! Liars whose blocks are true, and whose later merged runs and snapshots leave a record out.

use inquest_check::{Answer, Subject};
use inquest_roster::{Position, Time};
use inquest_rules::Pattern;

use crate::bursts::ORIGIN;
use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

const CHANGES: [fn(&mut Stage) -> Position; 5] = [
    |it| it.put(1, ORIGIN),
    |it| it.put(1, "link(r-0, 7)"),
    |it| it.put(1, &format!("deny(r-2, {PREFIX})")),
    |it| it.retract(1, "link(r-0, 1)"),
    |it| it.retract(0, ORIGIN),
];

/// `r-1` leaves out the events of a change that a `mask` picks, until both a merged run and a snapshot lack
/// them. Also gives their keys, and the times before the change and after its block.
fn forgetting(
    change: fn(&mut Stage) -> Position,
    mask: usize,
) -> Option<(Stage, Vec<Pattern>, [Time; 2])> {
    let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
    let (before, first) = (stage.now, stage.nodes[1].records.len());
    change(&mut stage);
    stage.wait(1);
    let (after, records) = (stage.now.minus_ms(1), stage.nodes[1].records[first..].to_vec());
    let events =
        Vec::from_iter(records.iter().filter_map(|it| Some((it.position, it.entry.event()?))));
    let mut keys = (mask < 1 << events.len()).then(Vec::new)?;
    for (_, (position, event)) in events.iter().enumerate().filter(|it| mask >> it.0 & 1 == 1) {
        stage.nodes[1].packer.forget(*position);
        keys.extend(stage.cluster.latest_program().pattern_of_key(event.tuple.key()));
    }
    stage.wait(40);
    Some((stage, keys, [before, after]))
}

fn since(stage: &Stage, subject: Subject, from: Time) -> Answer {
    let mut question = stage.question(subject);
    question.scope.from = from;
    stage.walk(question).1.answer
}

#[test]
fn a_history_between_two_answers_that_disagree_names_the_liar() {
    let mut compared = 0;
    for change in CHANGES {
        for (stage, keys, [_, after]) in (0..).map_while(|bit| forgetting(change, 1 << bit)) {
            let (node, pattern) = (id(1), || keys[0].clone());
            let mut earlier = stage.question(Subject::Get { node, pattern: pattern() });
            let later = stage.walk(earlier.clone()).1.answer;
            (earlier.scope.from, earlier.scope.to) = (after, after);
            if stage.walk(earlier).1.answer.tuples != later.tuples {
                let history = since(&stage, Subject::History { node, pattern: pattern() }, after);
                assert!(history.faults.iter().any(|it| it.node == "r-1"), "{history:#?}");
                compared += 1;
            }
        }
    }
    assert!(compared >= CHANGES.len());
}

#[test]
fn what_follows_at_a_correct_node_has_its_true_causes_or_names_the_liar() {
    let ask = |stage: &Stage, before| {
        let (node, pattern, now) = (id(2), || stage.pattern(ROUTE), stage.now.minus_ms(1));
        [
            (Subject::Get { node, pattern: pattern() }, now),
            (Subject::Burst { node, pattern: pattern() }, now),
            (Subject::Burst { node, pattern: pattern() }, before),
            (Subject::History { node, pattern: pattern() }, before),
            (Subject::WhyLate { node, pattern: pattern() }, before),
        ]
        .map(|(subject, from)| since(stage, subject, from))
    };
    for change in CHANGES {
        let answers = (0..).map_while(|mask| forgetting(change, mask));
        let mut answers = answers.map(|(stage, _, [before, _])| ask(&stage, before));
        let true_ones = answers.next().unwrap();
        assert!(true_ones.iter().all(Answer::is_clean));
        for (answer, true_one) in answers.flat_map(|it| it.into_iter().zip(&true_ones)) {
            let is_true = answer.is_clean()
                && (&answer.digest, &answer.root_causes)
                    == (&true_one.digest, &true_one.root_causes);
            assert!(answer.named().iter().all(|it| it.starts_with("r-1 ")), "{answer:#?}");
            assert!(is_true || answer.names_a_liar(), "{answer:#?}");
        }
    }
}
