//! The trail to a lead is shown and checked like any other, in a fleet of any size.
//!
//! The origin is `r-0`, at one end of a line. `r-6` asks at the other end, behind the liar `r-5`. `r-2` lies too.

use inquest_check::Answer;
use inquest_rules::STANDARD;
use itertools::{Itertools, iproduct};

use crate::bursts::ORIGIN;
use crate::leads::{shows, why_from};
use crate::stage::{Conduct, PREFIX, Stage};

const SIZES: [usize; 2] = [9, 17];

#[derive(Clone, Copy, Debug)]
enum Lie {
    /// It logs the offer of `r-7`, which is better than that of `r-1`, and does not act on it.
    IgnoresAnOffer,
    SendsFalsely,
    /// It signs another message than it logs.
    Equivocates,
}

#[derive(Clone, Copy, Debug)]
enum Change {
    Withdrawal,
    /// Correct nodes would pass it on, unless `r-2` took the offer of `r-7`.
    Rise,
}

#[test]
fn a_liar_on_the_way_to_a_lead_is_named() {
    let lies = [Lie::IgnoresAnOffer, Lie::SendsFalsely, Lie::Equivocates];
    let mut wrong = Vec::new();
    for (nodes, lie, change) in iproduct!(SIZES, lies, [Change::Withdrawal, Change::Rise]) {
        let (answer, cause) = play(nodes, Some(lie), change);
        let named = answer.faults.iter().map(|it| &it.node[..]).sorted().dedup().collect_vec();
        if !(answer.complete && shows(&answer, &cause) && named == ["r-2", "r-5"]) {
            wrong.push(format!("{nodes} {lie:?} {change:?}: {named:?}, {:?}", answer.leads));
        }
    }
    assert_eq!(wrong.join("\n"), "");
}

#[test]
fn each_node_between_a_lead_and_the_liar_is_shown() {
    for (nodes, change) in iproduct!(SIZES, [Change::Withdrawal, Change::Rise]) {
        let (answer, cause) = play(nodes, None, change);
        let vertex = |id: &String| answer.vertices.iter().find(|it| it.id == *id).unwrap();
        let told = answer.vertices.iter().find(|it| it.node == "r-4" && it.behind.is_some());
        let trail = std::iter::successors(told, |it| it.trigger.as_ref().map(vertex)).collect_vec();
        assert_eq!(trail.last().map(|it| &it.id), Some(&cause), "{nodes} {change:?}: {answer:#?}");
        assert_eq!(vertex(trail[0].behind.as_ref().unwrap()).node, "r-5");
        assert_eq!(answer.leads, Some(vec![cause]));
    }
}

/// Also gives the change's vertex.
fn play(nodes: usize, lie: Option<Lie>, change: Change) -> (Answer, String) {
    let line = (0..6).map(|node| (node, node + 1, 5));
    let mut stage = Stage::of(nodes, STANDARD, &line.chain([(2, 7, 1)]).collect_vec());
    stage.nodes[5].conduct = Conduct::Cheap;
    if let Some(Lie::SendsFalsely) = lie {
        stage.nodes[2].conduct = Conduct::Cheap;
    }
    stage.put(0, ORIGIN);
    stage.wait(1);
    if let Some(Lie::IgnoresAnOffer) = lie {
        stage.nodes[2].conduct = Conduct::Deaf;
        stage.put(0, "link(r-7, 1)");
        stage.put(7, "link(r-0, 1)");
        stage.wait(1);
        stage.nodes[2].conduct = Conduct::Correct;
    }
    stage.wait(7);
    let from = stage.now;
    let cause = match change {
        Change::Withdrawal => format!("r-0@{}", stage.retract(0, ORIGIN)),
        Change::Rise => format!("r-1@{}", stage.put(1, "link(r-0, 9)")),
    };
    if let Some(Lie::Equivocates) = lie {
        for node in [0, 1] {
            let batch = stage.tell(node, node + 1);
            stage.accept(node + 1, &batch);
        }
        stage.flush(2);
        let other = stage.tuple(&format!("advert(r-2, {PREFIX}, 40, [r-2, r-1, r-0])"));
        let sent = &mut stage.nodes[2].outgoing[3].as_mut().unwrap().1[0];
        (sent.tuple, sent.present) = (other, true);
    }
    stage.wait(7);
    (why_from(&stage, 6, from).1, cause)
}
