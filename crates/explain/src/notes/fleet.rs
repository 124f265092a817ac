//! What every node has noted, which trials take as their inputs. Notes verify no vertex, and a node whose
//! notes are unknown is no gap until a caller says that it matters.
//!
//! They come from the notaries' log, and are then their nodes' own word. For earlier times they come from
//! each node's chain, and the log is read beside notes that leave out a link which its other end has.
//! `suspects` says where else.

use std::sync::Arc;

use foldhash::HashSet;
use inquest_log::Unread;
use inquest_log::notes::fleet::Lag;
use inquest_lookups::{Finding, LogQuery, NodeNotes, Task};
use inquest_proof::{GapReason, Unfiled};
use inquest_roster::{Format, Hash, NodeId, Position, Time};
use inquest_rules::Tuple;
use inquest_sealed::notes::{Chain, Chains, FleetNotes, Note, Noted, NotesQuery, Span, Unknown};
use inquest_sealed::{Scope, lost_spans};

use crate::graph::{Graph, KeptTrials};

impl<'w> Graph<'w> {
    /// None while a finding is wanted.
    pub fn fleet_notes(&mut self, query: &NotesQuery) -> Option<Arc<FleetNotes>> {
        let key = (query.clone(), self.cut_offs.needed.clone());
        let kept = &KeptTrials::of(self.verifier).notes;
        if let Some(known) = kept.lock().get(&key) {
            self.keep_misnoted(query, known);
            return Some(known.clone());
        }
        // A page that nobody has served may yet come for another task.
        let is_whole =
            |fleet: &FleetNotes| !fleet.unknown.iter().any(|it| matches!(it.1, Unknown::Unread(_)));
        let (fleet, is_gap) = match self.filed_notes(query)? {
            Ok(fleet) => (fleet, false),
            Err(unfiled) => {
                let (fleet, chains) = self.chained_notes(query, unfiled)?;
                let is_gap = self.stand_in(unfiled, &chains, is_whole(&fleet));
                (fleet, is_gap)
            }
        };
        if is_whole(&fleet) && !is_gap {
            kept.lock().insert(key, fleet.clone());
        }
        self.keep_misnoted(query, &fleet);
        Some(fleet)
    }

    pub fn keep_misnoted(&mut self, query: &NotesQuery, notes: &FleetNotes) {
        let proof =
            |&(node, position)| (node, LogQuery::Misnoted(position, [query.from, query.to]));
        self.misnoted.extend(notes.misnoted.iter().map(proof));
    }

    /// Call it once all trials have run.
    pub fn name_false_notes(&mut self) {
        for (node, proof) in std::mem::take(&mut self.misnoted) {
            if !self.has_lied(node) {
                self.seek_offence(node, proof, None);
            }
        }
    }

    fn filed_notes(&mut self, query: &NotesQuery) -> Option<Result<Arc<FleetNotes>, Unfiled>> {
        let keys = Vec::from_iter(query.plain_keys());
        let [notes, lacks] = match self.look_up(query.topics(), &keys, [query.from, query.to])? {
            Ok(found) => found,
            Err(unfiled) => return Some(Err(unfiled)),
        };
        let is_frozen = |it: &Lag| it.is_frozen && self.noted_until(it.node) <= it.after;
        let (frozen, lagging): (Vec<_>, Vec<_>) = lacks.lags().iter().copied().partition(is_frozen);
        let back =
            self.back_since_cut_off().filter(|&node| frozen.iter().all(|it| it.node != node));
        let mut in_logs = Vec::from_iter(lagging.iter().map(|it| it.node).chain(back));
        in_logs.extend(lacks.falling_short(query, self.rules));
        let cluster = self.cluster;
        let pick = |apart: &[NodeId]| notes.pick(query, apart, cluster);
        self.put_together(query, in_logs, Vec::new(), (notes.name_of(query), true), pick).map(Ok)
    }

    fn chained_notes(
        &mut self,
        query: &NotesQuery,
        unfiled: Unfiled,
    ) -> Option<(Arc<FleetNotes>, Arc<Chains>)> {
        let ended_by = query.since.min(self.question.scope.cutoff());
        let span = Span::under(self.seal, [query.from, query.to], ended_by);
        let (chains, unserved) = self.chains(span)?;
        let flat = chains.flat(self.cluster.memo());
        let mut in_logs = flat.falling_short(query, self.rules);
        let is_in_log = |(_, chain): &&(NodeId, Chain)| {
            matches!(chain, Chain::Read(..) | Chain::InLog)
                && chain.covering([query.from, query.to]).is_none()
        };
        in_logs.extend(chains.nodes.iter().filter(is_in_log).map(|(node, _)| node));
        in_logs.extend(self.back_since_cut_off());
        // Neither a recovery nor a page that the notaries have lost may change an answer.
        let is_own_word =
            unfiled == Unfiled::Withheld || self.cluster.rosters().has_format(0, Format::Fifth);
        let name = (Hash::of_value("chained notes", &flat.name_of(query)), is_own_word);
        let mut fleet =
            self.put_together(query, in_logs, unserved, name, |it| flat.pick(query, it))?;
        if is_own_word {
            return Some((fleet, chains));
        }
        let (wanted, read) = (self.wanted.len(), std::mem::take(&mut self.read));
        let names = self.cluster.latest_program();
        let mut suspects = fleet.unreturned(query, names, flat, chains.nodes.len()).to_vec();
        suspects.retain(|&node| reaches(&chains, node));
        self.compare_with_records(suspects, query, &mut fleet);
        self.read = read;
        (self.wanted.len() == wanted).then_some((fleet, chains))
    }

    /// Adds the notes that some nodes have only `in_logs` to those that it can `pick` for all others.
    ///
    /// All queries that come to the same notes share them, and so share what is worked out from them. `name` tells
    /// what is picked for these keys.
    fn put_together(
        &mut self,
        query: &NotesQuery,
        mut in_logs: Vec<NodeId>,
        mut unknown: Vec<(NodeId, Unknown)>,
        (name, is_own_word): (Hash, bool),
        pick: impl FnOnce(&[NodeId]) -> FleetNotes,
    ) -> Option<Arc<FleetNotes>> {
        in_logs.sort_unstable();
        in_logs.dedup();
        let (wanted, read) = (self.wanted.len(), std::mem::take(&mut self.read));
        let mut from_logs = Vec::new();
        let seal = self.seal;
        for &node in in_logs.iter().filter(|&&node| seal.row(node).is_some()) {
            let query = query.until(self.noted_until(node));
            match self.notes_in_log(node, LogQuery::NotesAsWritten(Box::new(query))) {
                Some(Ok(notes)) => from_logs.push((node, notes)),
                Some(Err(reason)) => unknown.push((node, reason)),
                None => {}
            }
        }
        self.read = read;
        (self.wanted.len() == wanted).then_some(())?;
        unknown.extend(self.ended_or_lost(query));
        unknown.sort_by_key(|it| it.0);
        unknown.dedup_by_key(|it| it.0);
        let (memo, version) = (self.cluster.memo(), self.cluster.roster().version);
        let key = Hash::of_value("notes", &(version, &query.keys, name, &in_logs, &from_logs));
        Some(memo.get::<FleetNotes>(key).filter(|it| it.unknown == unknown).unwrap_or_else(|| {
            let mut fleet = pick(&in_logs);
            from_logs.iter().for_each(|&(node, notes)| add(node, notes, &mut fleet));
            (fleet.unknown, fleet.is_own_word) = (unknown, is_own_word);
            fleet.sort();
            let bytes = fleet.earlier.bytes() + size_of_val(&fleet.changes[..]);
            memo.keep(key, fleet, bytes)
        }))
    }

    /// The nodes that count as cut off, although they have sealed more since.
    fn back_since_cut_off(&self) -> impl Iterator<Item = NodeId> {
        let is_back = |&(node, since): &(NodeId, Time)| {
            self.cut_off_since(node).is_some()
                && self.seal.row(node).is_some_and(|row| row.head.body.closed > since)
        };
        self.seal.cut_off_at(self.question.scope.to).filter(is_back).map(|it| it.0)
    }

    /// The nodes whose logs end before a query does, or have lost a part of its period.
    fn ended_or_lost(&self, query: &NotesQuery) -> Vec<(NodeId, Unknown)> {
        let period = Scope { from: query.from, to: query.to, lookback_ms: 0 };
        let unknown = self.seal.rows().filter_map(|row| {
            let (node, closed) = (row.head.signer, row.head.body.closed);
            let end = if row.cut_off.is_empty() { closed } else { self.noted_until(node) };
            let doubts = self.verifier.doubts_of(node);
            let may_lack = !(doubts.is_empty() && row.lost.is_empty())
                && lost_spans(node, doubts, self.seal).any(|span| span.bears_on(&period));
            let unsealed = (end < query.to).then_some(Unknown::Unsealed { end });
            Some((node, may_lack.then_some(Unknown::Lost).or(unsealed)?))
        });
        unknown.collect()
    }

    /// Takes the records of some nodes in place of their notes, where those are false. True notes are kept,
    /// since they reach further back than a search of the log.
    pub fn compare_with_records(
        &mut self,
        mut nodes: Vec<NodeId>,
        query: &NotesQuery,
        fleet: &mut Arc<FleetNotes>,
    ) {
        let is_unread = |it: &&(NodeId, Unknown)| !matches!(it.1, Unknown::Unsealed { .. });
        nodes.retain(|&node| fleet.unknown.iter().filter(is_unread).all(|it| it.0 != node));
        let seal = self.seal;
        for row in nodes.iter().filter_map(|&node| seal.row(node)) {
            let (node, query) =
                (row.head.signer, Box::new(query.until(self.noted_until(row.head.signer))));
            let since = query.since;
            match self.notes_in_log(node, LogQuery::Notes(query)) {
                Some(Ok(notes)) => {
                    let Some(position) = first_misnoted(node, notes, fleet, since) else {
                        continue;
                    };
                    let fleet = Arc::make_mut(fleet);
                    fleet.misnoted.push((node, position));
                    fleet.changes.retain(|it| it.node != node);
                    add(node, notes, fleet);
                    fleet.sort();
                }
                Some(Err(unknown)) => {
                    let all = &mut Arc::make_mut(fleet).unknown;
                    all.retain(|it| it.0 != node);
                    all.insert(all.partition_point(|it| it.0 < node), (node, unknown));
                }
                None => {}
            }
        }
    }

    /// None while the finding is wanted.
    pub fn notes_in_log(
        &mut self,
        node: NodeId,
        query: LogQuery,
    ) -> Option<Result<&'w NodeNotes, Unknown>> {
        Some(match self.find(node, &Task::Query(query))? {
            Ok(Finding::Notes(notes)) => Ok(notes),
            Ok(_) => Err(Unknown::Lost),
            Err(error) => Err(Unknown::Unread(error)),
        })
    }

    /// Lists a node of [`FleetNotes::unknown`] as a gap.
    pub fn notes_gap(&mut self, node: NodeId, unknown: &Unknown, under: Option<usize>) {
        let reason = match *unknown {
            Unknown::Unsealed { .. } | Unknown::Unread(Unread::Unsealed) => {
                return self.unsealed(node, under);
            }
            Unknown::Lost => GapReason::LostNotes,
            Unknown::Unread(Unread::Malformed(flaw)) => GapReason::Malformed(flaw),
            Unknown::Unread(error) => {
                let task = Task::Query(LogQuery::Notes(Box::default()));
                return self.unread(node, task, error, under);
            }
        };
        self.gap(node, under, reason);
    }
}

/// Whether a node's log is to be read for the span of `chains`.
fn reaches(chains: &Chains, node: NodeId) -> bool {
    let at = chains.nodes.binary_search_by_key(&node, |it| it.0);
    at.is_ok_and(|at| !matches!(chains.nodes[at].1, Chain::Ended))
}

fn add(node: NodeId, from_log: &NodeNotes, fleet: &mut FleetNotes) {
    fleet.earlier.set(node, &from_log.earlier);
    fleet.changes.extend_from_slice(&from_log.changes);
    fleet.unsearched = fleet.unsearched.max(from_log.unsearched);
}

/// Where a node's notes and its records tell of other inputs or resets. The records have been searched
/// for removals and resets after `since`.
pub(super) fn first_misnoted(
    node: NodeId,
    from_log: &NodeNotes,
    fleet: &FleetNotes,
    since: Time,
) -> Option<Position> {
    fn fact(noted: &Noted) -> Option<Result<(&Tuple, bool), NodeId>> {
        match &noted.what {
            Note::Input { tuple, present, .. } => Some(Ok((tuple, *present))),
            Note::Reset { peer, .. } => Some(Err(*peer)),
            Note::Opened { .. } => None,
        }
    }
    let since = from_log.unsearched.unwrap_or(since).max(since);
    let is_sought = |it: &&Noted| it.time > since || it.what.is_standing_input();
    let dated = |it| Some((fact(it)?, it.position, it.time));
    let noted: HashSet<_> = fleet.by(node).filter(is_sought).filter_map(dated).collect();
    let logged = from_log.earlier.iter().chain(&from_log.changes);
    let logged: HashSet<_> = logged.filter(is_sought).filter_map(dated).collect();
    noted.symmetric_difference(&logged).map(|&(_, position, _)| position).max()
}
