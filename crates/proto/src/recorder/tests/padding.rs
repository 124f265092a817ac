//! A liar cannot hide a false step behind departures that prove nothing, or behind an earlier one.

use inquest_check::{FaultKind, View};
use inquest_log::{Entry, Packer, PageSet, Record};
use inquest_roster::{Incarnation, NodeId, Signer, Time};
use inquest_rules::{Engine, Event};

use super::wire::{Wire, key, originations};
use crate::Auditor;

/// Writes the log of `r-0` by hand.
struct Liar<'a> {
    view: &'a View<'a>,
    engine: Engine,
    packer: Packer,
    pages: PageSet,
    key: usize,
}

impl<'a> Liar<'a> {
    fn new(view: &'a View) -> Self {
        let engine = Engine::new(view.cluster.latest_program().clone(), NodeId(0));
        Self { view, engine, packer: Packer::new(), pages: PageSet::new(), key: 0 }
    }

    fn push(&mut self, entry: Entry) {
        let time = Time(self.packer.head().blocks + 1);
        self.packer.push(&Record { position: 0, time, step: 0, entry });
    }

    fn log(&mut self, events: impl IntoIterator<Item = Event>) {
        events.into_iter().for_each(|event| self.push(Entry::Event { event, note: None }));
    }

    /// The events of an input, which the caller logs.
    fn give(&mut self, text: &str) -> Vec<Event> {
        let cluster = self.view.cluster;
        let tuple = cluster.latest_program().parse_tuple(text, cluster.roster()).unwrap();
        let mut events = Vec::new();
        self.engine.input(self.packer.next_position(), tuple, true, &mut events).unwrap();
        events
    }

    /// Logs an origination without its route.
    fn lie(&mut self, prefix: &str) {
        let events = self.give(&format!("originate({prefix})"));
        self.log(events.into_iter().take(1));
    }

    /// Closes the block, and says whether its replay proves a lie.
    fn is_caught_by(&mut self, auditor: &mut Auditor) -> bool {
        let (cluster, number) = (self.view.cluster, self.packer.head().blocks);
        let (incarnation, version) = (Incarnation::default(), cluster.roster().version);
        self.pages.extend(self.packer.close(Time(number + 1), incarnation, version).pages);
        let signer = Signer::new(key(self.key), cluster.rosters(), NodeId(0), incarnation);
        let head = signer.sign(self.packer.head());
        let found = auditor.read_block(cluster, &head, &self.pages, number).unwrap();
        found.iter().any(|it| it.verify(cluster).unwrap().kind == FaultKind::Lied)
    }
}

#[test]
fn repeated_inputs_hide_no_lie() {
    for (repeats, lies) in [(1_500, true), (30_000, true), (10, false)] {
        Wire::line(2, 0).view(0, |view| {
            let (mut liar, mut auditor) = (Liar::new(view), Auditor::new(NodeId(0)));
            let events = liar.give("deny(r-1, 10.0.0.0/8)");
            liar.log(vec![events[0].clone(); 1 + repeats]);
            if lies {
                liar.lie("10.1.0.0/16");
            }
            assert_eq!(liar.is_caught_by(&mut auditor), lies, "{repeats} repeats");
            assert_eq!(auditor.unexplained(), repeats as u64);
        });
    }
}

#[test]
fn a_long_step_in_another_order_hides_no_lie_within_it_or_after_it() {
    for is_within in [true, false] {
        Wire::line(2, 0).view(0, |view| {
            let mut liar = Liar::new(view);
            for text in originations(0..5_000).chain(["link(r-1, 1)".into()]) {
                let events = liar.give(&text);
                liar.log(events);
            }
            liar.push(Entry::Open { peer: NodeId(1) });
            liar.push(Entry::Flush);
            let mut sends = Vec::new();
            liar.engine.flush(liar.packer.next_position(), &mut sends);
            sends.reverse();
            match is_within {
                true => drop(sends.remove(2_500)),
                false => assert_eq!(sends.len(), 5_000),
            }
            liar.log(sends);
            if !is_within {
                // It never withdraws that advert.
                let events = liar.give("deny(r-1, 10.0.0.1/32)");
                liar.log(events);
            }
            assert!(liar.is_caught_by(&mut Auditor::new(NodeId(0))), "within: {is_within}");
        });
    }
}

#[test]
fn a_lie_is_proven_again_under_a_new_key() {
    let (old, mut new) = (Wire::line(2, 0), Wire::line(2, 0));
    new.amend(|roster| roster.nodes[0].key = key(9).public());
    old.view(1, |old| {
        new.view(1, |new| {
            let (mut liar, mut auditor) = (Liar::new(old), Auditor::new(NodeId(0)));
            liar.lie("10.1.0.0/16");
            assert!(liar.is_caught_by(&mut auditor));
            (liar.view, liar.key) = (new, 9);
            liar.lie("10.2.0.0/16");
            assert!(liar.is_caught_by(&mut auditor));
        })
    });
}
