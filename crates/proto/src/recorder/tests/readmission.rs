//! A correct process goes on from the log of a liar that was thrown out.

use std::sync::Arc;

use inquest_check::{Claim, View};
use inquest_log::{Entry, Record};
use inquest_roster::{Position, Standing};
use inquest_rules::{Cause, Engine, Event, Refused};

use super::wire::{Wire, originations, route};
use crate::{Auditor, Conduct, Honest, Scene, Step};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Liar {
    HidesDerivedEnds,
    HidesWithdrawals,
    IgnoresWithdrawals,
    KeepsBeliefsAfterResets,
    OmitsNotes,
}

impl Conduct for Liar {
    fn step(
        &self,
        _: &Scene,
        engine: &mut Engine,
        at: Position,
        step: &Step,
        out: &mut Vec<Event>,
    ) -> Result<(), Refused> {
        match (self, step) {
            (Self::HidesWithdrawals | Self::IgnoresWithdrawals, Step::Receive(it))
                if !it.present =>
            {
                let cause = Cause::Receive { sent_at: it.sent_at };
                out.push(Event { tuple: it.tuple.clone(), present: false, cause });
                Ok(())
            }
            (Self::KeepsBeliefsAfterResets, Step::Reset { .. }) => Ok(()),
            _ => step.run(engine, at, out),
        }
    }

    fn indexes(&self, _: &Scene, record: &Record) -> bool {
        let end = record.entry.event().filter(|it| !it.present && !it.tuple.is_outgoing());
        !matches!(
            (self, end.map(|it| &it.cause)),
            (Self::HidesDerivedEnds, Some(Cause::Rule { .. }))
                | (Self::HidesWithdrawals, Some(Cause::Receive { .. }))
        )
    }

    fn edits_notes(&self, _: &Scene) -> Option<fn(&mut inquest_log::notes::Body)> {
        (*self == Self::OmitsNotes).then_some(|body| {
            let lists = body.changes.iter_mut().chain(body.book.iter_mut().map(|it| &mut it.list));
            lists.for_each(|list| list.notes.clear());
        })
    }
}

/// Node 1 lies about a route of node 0, and is replaced. Gives the first block of its successor.
fn replace(liar: Liar, has_later_snapshot: bool) -> (Wire, u64) {
    let mut wire = Wire::line(3, 0);
    wire.run(100);
    wire.conduct = Arc::new(liar);
    wire.restart(1);
    wire.write(0, originations(0..1), true);
    wire.write(1, originations(1..2), true);
    wire.run(2_500);
    wire.write(0, originations(0..1), false);
    if liar == Liar::KeepsBeliefsAfterResets {
        wire.cuts.insert((0, 1));
        wire.run(10_000);
    }
    wire.run(1_200);
    if has_later_snapshot {
        wire.write(1, originations(10..200), true);
        wire.run(2_500);
    }
    wire.kill(1);
    wire.amend(|roster| roster.nodes[1].standing = Standing::Quarantined);
    wire.run(1_000);
    wire.amend(|roster| roster.nodes[1].standing = Standing::Active);
    let first = wire.view(1, |view| view.head.body.blocks);
    (wire.conduct, wire.cuts) = (Arc::new(Honest), <_>::default());
    wire.restart(1);
    // Enough for a merged run and a snapshot.
    for round in 0..12 {
        wire.write(1, originations(1_000 + 100 * round..1_010 + 100 * round + 8 * round), true);
        wire.run(1_100);
    }
    (wire, first)
}

/// What holds against the blocks from `first` on, of all that a witness or an accuser may claim.
fn lies_since(view: &View, first: u64) -> Vec<String> {
    let (mut auditor, head) = (Auditor::new(view.node()), view.head.body);
    let audit = |number| auditor.read_block(view.cluster, view.head, view.pages, number).unwrap();
    let faults = (first..head.blocks).flat_map(audit).map(|it| it.verify(view.cluster).unwrap());
    let mut lies: Vec<_> =
        faults.filter(|it| it.offence != "lost-log").map(|it| it.summary).collect();
    let (before, block) = (head.end, head.blocks - 1);
    for record in view.log.records(0..view.log.block(first).unwrap().positions.start) {
        let Record { position, entry, .. } = record.unwrap();
        let Some((key, _)) = entry.key() else { continue };
        let claims = [
            Claim::Unindexed { position, before },
            Claim::Misnoted { block, position },
            Claim::Misindexed { key: key.clone(), before },
            Claim::KeptAfterReset { key: key.clone(), before },
            Claim::Inconsistent { key, before },
        ];
        lies.extend(
            claims.iter().filter(|it| it.holds(view) == Ok(true)).map(|it| format!("{it:?}")),
        );
    }
    lies
}

#[test]
fn a_readmitted_node_answers_for_no_lie_of_the_one_before_it() {
    use Liar::*;
    // Only a false state that no lawful record can end calls for a start from the inputs.
    for (liar, has_later_snapshot, starts_afresh) in [
        (HidesDerivedEnds, false, true),
        (HidesDerivedEnds, true, false),
        (HidesWithdrawals, false, true),
        (HidesWithdrawals, true, false),
        (IgnoresWithdrawals, false, false),
        (IgnoresWithdrawals, true, false),
        (KeepsBeliefsAfterResets, false, true),
        (KeepsBeliefsAfterResets, true, true),
        (OmitsNotes, false, false),
        (OmitsNotes, true, false),
    ] {
        let (wire, first) = replace(liar, has_later_snapshot);
        let case = format!("{liar:?}, with a later snapshot: {has_later_snapshot}");
        assert_eq!(wire.view(1, |view| lies_since(view, first)), [""; 0], "{case}");
        assert!(!wire.holds(1, &route(0)) && !wire.holds(2, &route(0)), "{case}");
        assert!(wire.holds(2, &route(1)), "{case}");
        let is_lost = wire.records(1).iter().any(|it| it.entry == Entry::Lost);
        assert_eq!(is_lost, starts_afresh, "{case}");
    }
}

#[test]
fn a_readmitted_node_needs_no_block_from_before_its_last_loss_and_still_finds_a_lie() {
    let liar: Arc<dyn Conduct> = Arc::new(Liar::HidesWithdrawals);
    for (conduct, starts_afresh) in [(Arc::new(Honest) as _, false), (liar, true)] {
        let mut wire = Wire::line(3, 0);
        wire.write(0, originations(0..2), true);
        wire.run(2_500);
        wire.conduct = conduct;
        wire.lose_log(1);
        wire.put(1, "link(r-0, 1)");
        wire.run(2_500);
        assert!(wire.holds(1, &route(0)));
        wire.write(0, originations(0..1), false);
        wire.run(1_200);
        wire.kill(1);
        wire.forget_lost_blocks(1);
        wire.amend(|roster| roster.nodes[1].standing = Standing::Quarantined);
        wire.amend(|roster| roster.nodes[1].standing = Standing::Active);
        let origin = |view: &View| view.log.block_at(view.head.body.end - 1).unwrap().origin;
        let before = wire.view(1, origin);
        wire.conduct = Arc::new(Honest);
        wire.restart(1);
        wire.run(2_500);
        assert_eq!(wire.view(1, origin) > before, starts_afresh);
        assert!(!wire.holds(1, &route(0)) && wire.holds(1, &route(1)));
    }
}
