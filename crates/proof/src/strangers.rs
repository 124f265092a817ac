//! Who may have sent a node a message that its rules take from anyone.
//!
//! The node's own log is no guide, since it can leave out a whole link. The senders' notes say whom
//! they have sent to, so only the logs of those are read, and of nodes whose notes do not tell.

use std::sync::Arc;

use inquest_lookups::{Finding, LogQuery, Task};
use inquest_roster::{Format, NodeId, Time};
use inquest_sealed::notes::{Chains, Span};
use inquest_sealed::rule::UnknownSenders;
use inquest_sealed::{Row, Scope, Window};
use itertools::Itertools;
use rayon::prelude::*;

use crate::Verifier;
use crate::findings::Findings;
use crate::notes::Unfiled;
use crate::prover::Prover;

/// What the fleet says to one question about who was quiet. Many steps ask the same.
pub(crate) struct ActiveSenders {
    /// None if the notaries' log tells.
    chains: Option<Arc<Chains>>,
    unfiled: Option<Unfiled>,
    /// Among those whose notes do not tell.
    nodes: Vec<NodeId>,
    /// One of the findings that it lacks.
    pending: Option<(NodeId, Task)>,
}

/// What those who may have sent to some cells have yet to confirm. A try that found that out would have to
/// screen every cell again.
pub fn asked_of_strangers(
    verifier: &Verifier,
    findings: &Findings,
    cells: &[&(NodeId, LogQuery)],
) -> Vec<(NodeId, Task)> {
    findings.close();
    let wanted = |&(node, cell): &&(NodeId, LogQuery)| {
        let mut blank = Prover::new(verifier, findings);
        if let Some(Finding::Replay(replay)) = blank.peek(*node, &Task::Query(cell.clone())) {
            let kinds = replay.strangers.iter().unique_by(|it| (it.keys.table(), &it.heard));
            kinds.for_each(|strangers| _ = blank.unquiet_among(strangers));
        }
        blank.wanted
    };
    let wanted: Vec<_> = cells.par_iter().flat_map_iter(wanted).collect();
    let is_quiet = |(_, task): &(NodeId, Task)| matches!(task, Task::Query(LogQuery::Quiet(_)));
    wanted.into_iter().filter(is_quiet).unique().collect()
}

impl Prover<'_> {
    /// The nodes that it has not heard from, and that are not known to have been quiet.
    pub(crate) fn unquiet_among(&mut self, strangers: &UnknownSenders) -> Vec<NodeId> {
        let window =
            strangers.window(self.longest_transit_at(strangers.node), &self.question.scope);
        let question = Task::Query(LogQuery::Quiet(Box::new(window.clone())));
        self.has_asked_fleet = true;
        let known = self.findings.unquiet.read().get(&question).cloned();
        let unquiet = known.unwrap_or_else(|| {
            let unquiet = Arc::new(self.ask_fleet(&question, &window));
            self.findings.unquiet.write().insert(question.clone(), unquiet.clone());
            unquiet
        });
        let ActiveSenders { nodes, pending, .. } = &*unquiet;
        let is_stranger = |node: &NodeId| strangers.heard.binary_search(node).is_err();
        let mut nodes = nodes.iter().copied().filter(is_stranger).collect_vec();
        self.wanted.extend(pending.clone());
        let mut senders = self.noted_senders(&unquiet, strangers.node, &window).unwrap_or_default();
        senders.retain(is_stranger);
        // The same notes must give the same answer, whether a row leads to them or only the log does.
        let to_it = Window { keys: window.keys.with_peer(strangers.node), ..window };
        let in_notes = Task::Query(LogQuery::QuietInNotes(Box::new(to_it)));
        let has_notes = self.cluster.rosters().format() >= Format::Third;
        nodes.retain(|&node| !has_notes || self.is_unquiet(node, &in_notes, window.from));
        for sender in senders {
            nodes.extend(self.is_unquiet(sender, &question, window.from).then_some(sender));
        }
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    fn ask_fleet(&mut self, question: &Task, window: &Window) -> ActiveSenders {
        let (wanted, read) = (self.wanted.len(), std::mem::take(&mut self.read));
        let (times, mut chains) = ([window.from, window.to], None);
        let filed = self.unfiled_nodes(times);
        let unfiled = filed.as_ref().and_then(|it| it.as_ref().err().copied());
        let mut nodes = match filed {
            Some(Err(_)) => {
                chains = self.chains_of_senders(window);
                chains.iter().flat_map(|it| it.unnoted(times)).collect()
            }
            filed => filed.and_then(Result::ok).unwrap_or_default(),
        };
        self.verifier.notes.unfiled.lock().extend(nodes.iter().filter(|_| chains.is_none()));
        nodes.retain(|&node| self.is_unquiet(node, question, window.from));
        // They are counted once, at the end.
        self.read = read;
        ActiveSenders { chains, unfiled, nodes, pending: self.wanted.get(wanted).cloned() }
    }

    /// The nodes whose notes say that they may have sent a receiver something.
    fn noted_senders(
        &mut self,
        fleet: &ActiveSenders,
        receiver: NodeId,
        window: &Window,
    ) -> Option<Vec<NodeId>> {
        let table = window.keys.table();
        let filed = match fleet.unfiled.filter(|_| fleet.chains.is_some()) {
            Some(unfiled) => Err(unfiled),
            None => self.filed_senders((receiver, table), [window.from, window.to])?,
        };
        let unfiled = match filed {
            Ok(senders) => return Some(senders),
            Err(unfiled) => unfiled,
        };
        let chains = fleet.chains.clone().or_else(|| self.chains_of_senders(window))?;
        self.stand_in(unfiled, &chains, true);
        // The notaries' list of lags does not tell whose chains are of no use.
        let times = [window.from, window.to];
        let unnoted = if fleet.chains.is_none() { chains.unnoted(times) } else { Vec::new() };
        Some(chains.senders(receiver, table, window.to).dedup().chain(unnoted).collect())
    }

    fn chains_of_senders(&mut self, window: &Window) -> Option<Arc<Chains>> {
        let silent_by = window.from.minus_ms(self.cluster.longest_hold_ms(u32::MAX));
        Some(self.chains(Span::under(self.seal, [window.from, window.to], silent_by))?.0)
    }

    /// False also while the finding is wanted.
    fn is_unquiet(&mut self, node: NodeId, question: &Task, from: Time) -> bool {
        !self.verifier.was_silent(node, from)
            && self.find(node, question).is_some_and(|it| !matches!(it, Ok(Finding::Quiet(true))))
    }

    /// The logs that a question to the fleet has read for lack of their notes.
    pub fn unnoted_logs(&self) -> Vec<NodeId> {
        let (notes, Scope { from, to, .. }) = (&self.verifier.notes, self.question.scope);
        if notes.chains.lock().is_empty() {
            return notes.unfiled.lock().iter().copied().collect();
        }
        let is_noted =
            |row: &&Row| row.notes.is_some_and(|it| it.covers(from, to.min(row.head.body.closed)));
        self.seal.rows().filter(|row| !is_noted(row)).map(|row| row.head.signer).collect()
    }
}
