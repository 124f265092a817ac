//! What a tuple rests on in a trial, and the way by which an edit reached it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::convert::Infallible;

use foldhash::{HashMap, HashSet};
use inquest_roster::{NodeId, Position};
use inquest_rules::{Changed, Derivation, Facts, Pattern, Tuple};
use itertools::Itertools;

use super::super::fleet::grounds;
use super::cells::Reading;
use super::{Cell, Edit, Runner};

/// A tuple that a trial brings about, or ends.
#[derive(Clone)]
pub(in super::super) enum Difference {
    Comes(NodeId, Pattern),
    Goes(NodeId, Pattern),
}

/// A tuple that the rules give for a key, with the keys that it rests on.
pub(in super::super) struct Candidate {
    pub tuple: Tuple,
    pub support: Vec<Tuple>,
}

/// Gives each tuple the position that it had when it was first read.
struct Numbered<'r, 'g, 'w>(Reading<'r, 'g, 'w>, HashMap<Tuple, Position>);

impl Facts for Numbered<'_, '_, '_> {
    type Error = Infallible;

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Infallible> {
        let Ok(mut rows) = self.0.matching(pattern);
        for (at, row) in &mut rows {
            *at = *self.1.entry(row.clone()).or_insert(*at);
        }
        Ok(rows)
    }
}

impl Runner<'_, '_> {
    /// The candidates for what was asked about, best first: as it is, or after the last trial.
    pub fn candidates(&self, is_trial: bool) -> Vec<Candidate> {
        self.evaluate(self.cells[0].node, &self.cells[0].keys, is_trial, &[]).0
    }

    /// The inputs and choices that some of the asked tuples rest on after the last trial. Each comes as
    /// the edit that takes it away, with the keys between the two.
    pub fn holders_of(&mut self, tuples: &[Tuple]) -> Vec<(Edit, Vec<Difference>)> {
        let steps = self.grounds_of(self.cells[0].node, tuples.to_vec(), true);
        self.spend(steps.len());
        let names = self.graph.cluster.latest_program();
        let keys = |step: usize| Some((steps[step].0, names.pattern_of_key(steps[step].1.key())?));
        let path_to = |last: usize| {
            let above = std::iter::successors(steps[last].2, |&step| steps[step].2).collect_vec();
            let between = above.into_iter().rev().skip(1).filter_map(keys);
            between.map(|(node, keys)| Difference::Goes(node, keys)).collect()
        };
        let given =
            (0..steps.len()).filter(|&at| keys(at).is_some_and(|it| self.graph.is_given(&it.1)));
        given
            .map(|at| (Edit { node: steps[at].0, key: steps[at].1.clone(), to: None }, path_to(at)))
            .collect()
    }

    /// The inputs and choices that some tuples of a node rest on after the last trial.
    pub fn inputs_under(&self, node: NodeId, tuples: Vec<Tuple>) -> Vec<(NodeId, Tuple)> {
        let is_given = |key: &Tuple| {
            self.program().pattern_of_key(key.key()).is_some_and(|it| self.graph.is_given(&it))
        };
        let given = self.grounds_of(node, tuples, true).into_iter().filter(|it| is_given(&it.1));
        given
            .filter_map(|(node, key, _)| Some((node, self.settled().get(node, key.key())?.clone())))
            .collect()
    }

    /// What they need to be absent then.
    pub fn negated_under(&self, node: NodeId, tuples: Vec<Tuple>) -> Vec<(NodeId, Pattern)> {
        let negated =
            self.grounds_of(node, tuples, true).into_iter().filter_map(|(node, key, _)| {
                let (program, mut facts) = (
                    self.model.rules(node)?,
                    Numbered(self.reading_at(node, true), HashMap::default()),
                );
                let Ok(candidates) =
                    program.evaluate(node, &program.pattern_of_key(key.key())?, &mut facts);
                let Ok(negated) = program.negated_by(node, candidates.first()?, &mut facts);
                Some(negated.into_iter().map(move |it| (node, it)))
            });
        negated.flatten().collect()
    }

    /// The beliefs that lag, and that what was asked about rests on after the last trial.
    pub fn stale_grounds(&self) -> Vec<(NodeId, Tuple)> {
        let Cell { node, ref keys, .. } = self.cells[0];
        let grounds = self.grounds_of(node, self.rows(node, keys, true), true).into_iter();
        let stale = grounds.map(|it| (it.0, it.1)).filter(|it| self.lagging.contains(it));
        stale
            .filter_map(|(node, key)| Some((node, self.settled().get(node, key.key())?.clone())))
            .collect()
    }

    /// The nodes that what was asked about rests on, as it is.
    pub fn upholders(&self) -> HashSet<NodeId> {
        self.grounds_of(self.cells[0].node, self.asked().unwrap_or_default(), false)
            .iter()
            .map(|it| it.0)
            .collect()
    }

    /// How an edit of the last trial reached what was asked about: from just below that, down to the
    /// edited key. Where it can, it goes by what each tuple rests on, and not just by what its rules read.
    pub fn path_from(&self, edit: &Edit) -> Vec<Difference> {
        let Cell { node, keys, reads, .. } = &self.cells[0];
        // Each step is a key that has changed, and the place of the one above it.
        let mut steps = vec![(*node, keys.clone(), None, 0)];
        let (mut queue, mut seen) = (BinaryHeap::from([Reverse((0, 0))]), HashSet::default());
        let names = self.graph.cluster.latest_program();
        while let Some(Reverse((detours, at))) = queue.pop() {
            let (node, keys, change, _) = steps[at].clone();
            if change.is_some_and(|it: &Changed| !seen.insert((node, &it.key))) {
                continue;
            }
            let (mut read, support) = self.reads_of(node, &keys);
            // What was asked about may have got only part of the way, which other rules have read.
            let more = reads.iter().filter(|_| at == 0).map(|&it| &self.cells[it]);
            read.extend(more.map(|it| (it.node, it.keys.clone())));
            for (below, keys) in read.into_iter().unique() {
                if below == edit.node && keys.matches_key(edit.key.key()) {
                    let above =
                        std::iter::successors(Some(at), |&it| (it > 0).then(|| steps[it].3));
                    let changes = above.filter_map(|it| steps[it].2).collect_vec();
                    return changes
                        .into_iter()
                        .rev()
                        .filter_map(|it| self.difference(it))
                        .collect();
                }
                for change in self.changes_at(below, &keys) {
                    let Some(key) = names.pattern_of_key(change.key.key()) else { continue };
                    let is_detour = below == node && !support.contains(&change.key);
                    queue.push(Reverse((detours + usize::from(is_detour), steps.len())));
                    steps.push((below, key, Some(change), at));
                }
            }
        }
        Vec::new()
    }

    /// What the rules read for some keys before and after the last trial, and the keys that the winners
    /// rest on. Beliefs read their senders' keys.
    fn reads_of(&self, node: NodeId, keys: &Pattern) -> (Vec<(NodeId, Pattern)>, HashSet<Tuple>) {
        let (mut read, mut support) = (Vec::new(), HashSet::default());
        if keys.is_message() && !keys.is_outgoing() {
            let peers = self.changes_at(node, keys).into_iter().map(|it| it.key.peer());
            read.extend(peers.map(|peer| (peer, keys.with_peer(peer).mirrored(node))));
        }
        for is_trial in [true, false] {
            let (candidates, patterns) = self.evaluate(node, keys, is_trial, &[]);
            let winners =
                candidates.into_iter().dedup_by(|it, next| it.tuple.key() == next.tuple.key());
            support.extend(winners.flat_map(|it| it.support));
            read.extend(patterns.into_iter().map(|it| (node, it)));
        }
        (read, support)
    }

    fn difference(&self, change: &Changed) -> Option<Difference> {
        let (node, names) = (change.node, self.graph.cluster.latest_program());
        Some(match (&change.before, &change.after) {
            (Some(_), Some(row)) => Difference::Comes(node, names.pattern_of(row)?),
            (None, Some(row)) => Difference::Comes(node, names.pattern_of_key(row.key())?),
            (_, None) => Difference::Goes(node, names.pattern_of_key(change.key.key())?),
        })
    }

    fn grounds_of(
        &self,
        node: NodeId,
        tuples: Vec<Tuple>,
        is_trial: bool,
    ) -> Vec<(NodeId, Tuple, Option<usize>)> {
        let names = self.graph.cluster.latest_program();
        // Many tuples of one table mostly share what their rules read.
        let mut known = HashMap::default();
        for it in self.candidates(is_trial) {
            known.entry((self.cells[0].node, it.tuple.key_only())).or_insert(it.support);
        }
        grounds(node, tuples, |node, key| {
            let Some(keys) = names.pattern_of_key(key.key()) else { return Vec::new() };
            if let Some(peer) = keys.peer().filter(|_| !keys.is_outgoing()) {
                return Vec::from_iter(self.model.rules(peer).map(|_| (peer, key.mirrored(node))));
            }
            let winner =
                || Some(self.evaluate(node, &keys, is_trial, &[]).0.into_iter().next()?.support);
            let support = known.remove(&(node, key.clone())).or_else(winner);
            support.into_iter().flatten().map(|key| (node, key)).collect()
        })
    }

    /// The candidates for some keys, and what the rules have read for them.
    pub(super) fn evaluate(
        &self,
        node: NodeId,
        keys: &Pattern,
        is_trial: bool,
        gone: &[Tuple],
    ) -> (Vec<Candidate>, Vec<Pattern>) {
        let Some(program) = self.model.rules(node) else { return Default::default() };
        let mut facts = self.reading_at(node, is_trial);
        facts.staying =
            self.staying().filter(|_| (node, keys) == (self.node(), &self.cells[0].keys));
        let Ok(derivations) = program.evaluate_without(node, keys, gone, &mut facts);
        let candidate = |it: Derivation| Candidate {
            support: it.support.iter().map(|&at| facts.rows[at as usize].key_only()).collect(),
            tuple: it.tuple,
        };
        (derivations.into_iter().map(candidate).collect(), facts.patterns)
    }
}
