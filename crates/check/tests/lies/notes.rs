//! The fleet's notes: what they list, and who is unknown.

use std::sync::Arc;

use inquest_check::Subject;
use inquest_check::notes::{FleetNotes, Note, Noted, NotesQuery, Unknown};
use inquest_roster::Time;

use crate::stage::{PREFIX, Stage, id};

const CHAIN: [(usize, usize, u32); 2] = [(0, 1, 1), (1, 2, 1)];

impl Stage {
    fn notes(&self, keys: &[&str], since: Time, from: Time) -> Arc<FleetNotes> {
        let keys = keys.iter().map(|text| self.pattern(text)).collect();
        let query = NotesQuery { keys, since, from, to: self.now.minus_ms(1) };
        let mut walk = self.start(self.question(Subject::Members));
        loop {
            if let Some(notes) = walk.fleet_notes(&query) {
                return notes;
            }
            for mut job in walk.jobs() {
                job.complete(|source, request| self.reply(source, request));
                walk.finish(job);
            }
        }
    }

    fn words(&self, notes: &[Noted]) -> Vec<String> {
        let (program, roster) = (self.cluster.latest_program(), self.cluster.roster());
        let text = |tuple: &inquest_rules::Tuple| program.show(tuple, roster);
        let words = |Noted { node, what, .. }: &Noted| match what {
            Note::Input { tuple, present: true, before: None } => {
                format!("r-{} +{}", node.0, text(tuple))
            }
            Note::Input { tuple, present: true, before: Some(before) } => {
                format!("r-{} {} to {}", node.0, text(before), text(tuple))
            }
            Note::Input { tuple, before, .. } => {
                format!("r-{} -{}", node.0, text(before.as_ref().unwrap_or(tuple)))
            }
            Note::Reset { peer, .. } => format!("r-{} resets r-{}", node.0, peer.0),
            Note::Opened { peer } => format!("r-{} hears r-{}", node.0, peer.0),
        };
        notes.iter().map(words).collect()
    }
}

#[test]
fn notes_have_the_last_of_each_key_and_then_every_change() {
    let mut stage = Stage::converged(&CHAIN);
    let early = stage.now;
    stage.wait(1);
    stage.retract(2, "link(r-1, 1)");
    stage.reset(1, 0);
    stage.reset(0, 1);
    stage.nodes[0].outgoing[1] = None;
    stage.wait(1);
    let from = stage.now.minus_ms(1);
    stage.put(1, "link(r-0, 7)");
    stage.put(1, "originate(11.0.0.0/8)");
    stage.reopen(0, 1);
    stage.wait(1);
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.wait(1);

    let keys = ["link(_)", "originate(10.1.2.3)"];
    let notes = stage.notes(&keys, early, from);
    let standing = [
        "r-0 +link(r-1, 1)",
        "r-0 +originate(10.0.0.0/8)",
        "r-1 +link(r-0, 1)",
        "r-1 +link(r-2, 1)",
    ];
    let gone = ["r-1 resets r-0", "r-2 -link(r-1, 1)"];
    assert_eq!(stage.words(&notes.earlier), [&standing[..], &gone].concat());
    let changes =
        ["r-1 link(r-0, 1) to link(r-0, 7)", "r-1 hears r-0", "r-0 -originate(10.0.0.0/8)"];
    assert_eq!(stage.words(&notes.changes), changes);
    assert_eq!(notes.unknown, []);
    assert_eq!(stage.words(&stage.notes(&keys, from, from).earlier), standing);
}

#[test]
fn an_unsealed_node_is_unknown_and_keeps_its_last_inputs() {
    let mut stage = Stage::converged(&CHAIN);
    stage.nodes[2].is_dead = true;
    stage.wait(2);
    let notes = stage.notes(&["link(r-1)"], Time(0), stage.now.minus_ms(1));
    assert_eq!(stage.words(&notes.earlier), ["r-0 +link(r-1, 1)", "r-2 +link(r-1, 1)"]);
    assert_eq!(notes.unknown, [(id(2), Unknown::Unsealed { end: stage.head(2).body.closed })]);
}
