//! What `why` leaves out under a loop: the supports of values that did not last, and a long hunt.
//!
//! A value that gets worse three times in a row is folded, until a pause of 1 s. A hunt of over eight
//! changes is folded across its pauses, if it ends with no value or with one that rests on something
//! withdrawn. The trail then goes straight to the change that ended the best value.

use foldhash::HashSet;
use inquest_lookups::{
    Burst, Bursts, Finding, Fold, LogQuery, QUIET_MS, Task, TrailFinding, TrailQuery,
};
use inquest_proof::Id;
use inquest_roster::Position;
use inquest_rules::Cause;
use inquest_sealed::Window;
use inquest_sealed::view::message_in;
use itertools::Itertools;

use crate::graph::Graph;

/// For about how long a stalled link holds up a hunt, until it is reset.
const STALL_MS: u64 = 20_000;

/// How the supports of the root end.
#[derive(Clone, Copy, PartialEq)]
enum Supports {
    Standing,
    /// Some could not be read.
    Unknown,
    /// One had gone by the end of the window, or never had grounds.
    Dead,
}

impl<'w> Graph<'w> {
    /// Adds all that the root still rests on, and folds each long hunt that found no way out.
    pub fn fold_hunts(&mut self) -> Option<()> {
        let root = self.root?;
        let (node, supports) = (self.vertices[root].id.node(), self.unfold_standing(root));
        let bursts = self.trails.bursts?;
        if let Some(net) = bursts.net_change.as_deref().filter(|_| !bursts.lingering.is_empty()) {
            match self.lasting_supports(root, net, supports) {
                Supports::Standing => {
                    let known = self.vertices.len();
                    self.trails.burst_ends[0] = self.add_ends(node, &bursts.latest[0]);
                    self.expand_from(known);
                }
                supports => {
                    self.trails.is_one_hunt = true;
                    for (end, fold) in &bursts.lingering {
                        self.fold_hunt(Id::Record(node, *end), fold, net, supports);
                    }
                }
            }
        }
        for (burst, fold) in bursts.hunts() {
            let last = Id::Record(node, burst.last);
            let supports =
                if last == self.vertices[root].id { supports } else { Supports::Standing };
            self.fold_hunt(last, fold, burst, supports);
        }
        Some(())
    }

    fn fold_hunt(
        &mut self,
        last: Id,
        fold: &'w Fold,
        burst: &Burst,
        supports: Supports,
    ) -> Option<()> {
        let last = self.index_of(&last).filter(|it| !self.trails.hunt_ends.contains(it))?;
        let step = self.step_at(last).filter(|step| !step.is_baseless())?;
        let supports = if step.record.entry.event()?.present { supports } else { Supports::Dead };
        if supports != Supports::Standing {
            self.trails.hunt_ends.push(last);
            self.vertices[last].trigger = None;
            // The complete answer may have no such fold, and must have all that this one verifies.
            if supports == Supports::Dead || fold.first == burst.first {
                self.add_fold(last, fold, burst);
            }
        }
        Some(())
    }

    /// Counts the root's supports as standing unless some had been gone for a quiet time at the window's
    /// end, since later news may just be on its way. They must have gone during the burst that the
    /// fold leads to, unless the `net` change looks like a long hunt that only stalled links have parted.
    fn lasting_supports(&mut self, root: usize, net: &Burst, supports: Supports) -> Supports {
        let (time, mut is_known) = (self.question.scope.to, supports != Supports::Unknown);
        let bursts = self.trails.bursts.map(Bursts::lingering_ones).unwrap_or_default();
        let Some(first) = bursts.last() else { return Supports::Standing };
        let of_net = bursts.iter().filter(|it| it.first <= net.last).tuple_windows();
        let mut pauses = of_net.map(|(later, earlier)| later.from.ms_since(earlier.to));
        let is_stalled = net.is_long() && first.changes > 1 && pauses.all(|it| it <= STALL_MS);
        let began = first.from.minus_ms(QUIET_MS)..first.to.plus_ms(QUIET_MS);
        let began_it = |gone| is_stalled || began.contains(&gone);
        for at in self.trails.dead_ends.sends.clone().into_iter().filter(|&at| at != root) {
            let step = self.step_at(at).filter(|step| step.foldable.is_some());
            let Some((record, event)) =
                step.and_then(|it| Some((&it.record, it.record.entry.event()?)))
            else {
                if is_stalled {
                    return Supports::Dead;
                }
                continue;
            };
            let (key, after) = (Box::new(event.tuple.key().into()), record.position);
            let query = TrailQuery::NextSend { key, after, time };
            match self.prover.trail_query(self.prover.vertices[at].id.node(), query, Some(at)) {
                Some(TrailFinding::Record(Some(next)))
                    if time.ms_since(next.time) >= QUIET_MS && began_it(next.time) =>
                {
                    return Supports::Dead;
                }
                found => is_known &= found.is_some(),
            }
        }
        if is_known { Supports::Standing } else { Supports::Unknown }
    }

    /// Whether the key was left with no value, or a dead one, after many changes.
    pub fn ends_in_a_hunt(&self) -> bool {
        let mut bursts = self.trails.bursts.iter().flat_map(|bursts| bursts.explained());
        self.trails.is_one_hunt
            || bursts
                .any(|it| it.is_long() && (it.is_gone || !self.trails.dead_ends.sends.is_empty()))
    }

    fn add_fold(&mut self, last: usize, fold: &'w Fold, Burst { span, .. }: &Burst) -> Option<()> {
        let node = self.vertices[last].id.node();
        let first = self.expanded(node, fold.first, last)?;
        self.set_trigger(last, first);
        self.trails.folds.insert(last, fold);
        let trust = self.verify_burst(node, if span.to < fold.span.to { &fold.span } else { span });
        self.tie(last, trust);
        Some(())
    }

    /// A fold skips the sends that led to its changes. So its senders' logs, which are read anyway, are each
    /// held against the rules for that time.
    pub fn replay_folded_senders(&mut self) {
        for (at, Fold { span, .. }) in self.trails.folds.clone() {
            let own = Task::Query(LogQuery::interval(&span.keys, span.from, span.to));
            let node = self.vertices[at].id.node();
            let Some(Ok(Finding::Replay(replay))) = self.find(node, &own) else { continue };
            for account in replay.beliefs.iter().filter(|it| !it.records.is_empty()) {
                let (peer, keys) = (account.peer, account.keys.mirrored(node));
                self.relied_on.insert(peer);
                if !self.has_lied(peer) && self.sealed_until(peer) >= Some(span.to) {
                    let window = Box::new(Window { keys, from: span.from, to: span.to });
                    self.seek_offence(peer, LogQuery::OffenceIn(window), Some(at));
                }
            }
        }
    }

    /// Gives a vertex the edges to its supports, unless it has them.
    pub fn unfold(&mut self, at: usize) {
        let (node, known) = (self.vertices[at].id.node(), self.vertices.len());
        let trigger = self.step_at(at).and_then(|step| step.trigger());
        for position in self.folded_causes(at) {
            let cause = self.record(node, position, Some(at));
            self.vertices[at].next.extend(cause);
            if trigger == Some(position) {
                self.vertices[at].trigger = cause;
            }
            self.trails.unfolded.insert(at);
        }
        self.expand_from(known);
    }

    /// The records that a vertex rests on, and has no edges to.
    pub fn folded_causes(&self, at: usize) -> Vec<Position> {
        let step = self
            .step_at(at)
            .filter(|it| it.foldable.is_some() && !self.trails.unfolded.contains(&at));
        match step.and_then(|step| Some((step, &step.record.entry.event()?.cause))) {
            Some((step, Cause::Rule { support, .. })) => {
                let mut causes = step.causes().into_iter().peekable();
                causes.next_if(|trigger| !support.contains(trigger));
                causes.collect()
            }
            _ => Vec::new(),
        }
    }

    fn unfold_standing(&mut self, root: usize) -> Supports {
        let (mut due, mut seen) = (vec![root], HashSet::from_iter([root]));
        let mut supports = Supports::Standing;
        while let Some(at) = due.pop() {
            let Some(step) = self.step_at(at).filter(|step| !step.is_baseless()) else {
                self.trails.dead_ends.sends.push(at);
                continue;
            };
            let mut edges = self.folded_causes(at).len();
            match step.foldable.map(|it| it.has_lasted) {
                Some(Some(false)) if at != root => {
                    self.trails.dead_ends.sends.push(at);
                    continue;
                }
                Some(None) if at != root => {
                    self.prover.unsealed(self.prover.vertices[at].id.node(), Some(at))
                }
                Some(_) => self.unfold(at),
                None if step.standing => {}
                None => {
                    edges =
                        step.local_causes().len() + usize::from(message_in(&step.record).is_some())
                }
            }
            if self.vertices[at].next.len() < edges {
                match self.wanted.is_empty() && self.gaps.iter().all(|gap| gap.under != Some(at)) {
                    true => self.trails.dead_ends.sends.push(at),
                    false => supports = Supports::Unknown,
                }
            }
            due.extend(self.vertices[at].next.iter().filter(|&&next| seen.insert(next)));
        }
        if self.trails.dead_ends.sends.is_empty() { supports } else { Supports::Dead }
    }
}
