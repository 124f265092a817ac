//! Whether a record that rests on the root has enough grounds without it.
//!
//! A rule cites one match where several would do, and every member of a group. So a record can rest
//! on the root although the other inputs of its own proof give it too. Running the rules on those
//! alone finds the few records for which a trial of what really stood is worth making.

use foldhash::{HashMap, HashSet};
use inquest_log::{Record, Unread};
use inquest_lookups::{Finding, LogQuery, MAX_GROUNDS, Task};
use inquest_proof::Id;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Model, Pin, Slice, Tuple};
use itertools::Itertools;
use parking_lot::Mutex;

use super::Place;
use crate::graph::Graph;

/// The most rows that the rules may read to settle one proof.
const MAX_WORK: u64 = 1 << 16;

#[derive(Default)]
pub(super) struct Grounds<'w> {
    /// The records whose proofs have the root.
    judged: HashMap<Place, Need<'w>>,
    /// The parts of those proofs that are no vertices.
    records: HashMap<Place, &'w Record>,
    /// It has no inputs. The lock only lets threads share the graph.
    model: Option<Mutex<Model<'w>>>,
}

/// Whether a record needs the root.
#[derive(Clone, Copy)]
pub(super) enum Need<'w> {
    Possible,
    Unlikely(&'w Record),
    /// Its proof is too large to try by itself.
    Unknown,
    /// A part of its proof is wanted, or is a gap.
    Unread,
}

impl<'w> Graph<'w> {
    /// `effect` gives a value, and cites the vertex.
    pub(super) fn need_for_root(&mut self, at: usize, effect: Position) -> Need<'w> {
        let place = (self.vertices[at].id.node(), effect);
        if let Some(&need) = self.trails.onward.grounds.judged.get(&place) {
            return need;
        }
        let Some((record, below)) = self.resting_on_root(at, effect) else { return Need::Possible };
        let is_large = matches!(below, Need::Unknown);
        let need = match if is_large { Err(below) } else { self.other_grounds(place.0, record) } {
            Ok(grounds) => match self.follows_from(&grounds, place.0, record) {
                Some(true) => Need::Unlikely(record),
                Some(false) => Need::Possible,
                None if self.wanted.is_empty() => Need::Unknown,
                None => Need::Possible,
            },
            Err(need @ (Need::Unread | Need::Unknown)) => need,
            Err(need) => return need,
        };
        *self.trails.onward.grounds.judged.entry(place).or_insert(need)
    }

    /// The record of an effect, if a chain of supports leads from it through the vertex to the root. Also
    /// whether the vertex needs that.
    fn resting_on_root(&mut self, at: usize, effect: Position) -> Option<(&'w Record, Need<'w>)> {
        let (node, cause) = (self.vertices[at].id.node(), &self.step_at(at)?.record);
        let event = cause.entry.event()?;
        let source = match event.cause {
            Cause::Receive { sent_at } => (event.tuple.peer(), sent_at),
            _ => (node, cause.position),
        };
        let is_root = self.root == Some(at) && self.undoable_root().is_some();
        let judged = self.trails.onward.grounds.judged.get(&source).copied();
        let need = judged.or(is_root.then_some(Need::Possible))?;
        let record = self.unchecked(node, effect)?;
        let Cause::Rule { support, .. } = &record.entry.event()?.cause else { return None };
        support.contains(&cause.position).then_some((record, need))
    }

    /// The inputs and choices of a record's proof, but for the root. What met the root in one rule is
    /// followed only as far as the messages that it rests on.
    fn other_grounds(
        &mut self,
        node: NodeId,
        record: &'w Record,
    ) -> Result<Vec<(NodeId, &'w Tuple)>, Need<'w>> {
        let root =
            self.undoable_root().map(|(node, it)| (node, it.position)).ok_or(Need::Possible)?;
        let (mut queue, mut seen, mut grounds) =
            (vec![(node, record, false)], vec![root], Vec::new());
        while let Some((node, record, is_beside_root)) = queue.pop() {
            let event = record.entry.event().filter(|it| it.present).ok_or(Need::Possible)?;
            // What a record from before the lookback cites may have expired.
            let is_old = record.time <= self.question.scope.cutoff();
            let cited = match &event.cause {
                Cause::Rule { support, .. }
                    if is_old || support.iter().any(|&it| it >= record.position) =>
                {
                    return Err(Need::Possible);
                }
                Cause::Rule { support, .. } => support.iter().map(|&it| (node, it)).collect(),
                &Cause::Receive { sent_at } if !is_old && !is_beside_root => {
                    vec![(event.tuple.peer(), sent_at)]
                }
                _ => {
                    grounds.push((node, &event.tuple));
                    continue;
                }
            };
            if seen.len() + cited.len() > MAX_GROUNDS {
                return Err(Need::Unknown);
            }
            let is_beside_root = is_beside_root || cited.contains(&root);
            for place in cited {
                if !seen.contains(&place) {
                    seen.push(place);
                    queue.push((place.0, self.ground(place)?, is_beside_root));
                }
            }
        }
        // Nodes that had two values of one input in view prove nothing together.
        let keys = HashSet::from_iter(grounds.iter().map(|(node, it)| (*node, it.key())));
        if keys.len() == grounds.len() { Ok(grounds) } else { Err(Need::Possible) }
    }

    pub(super) fn ground(
        &mut self,
        place @ (node, position): Place,
    ) -> Result<&'w Record, Need<'w>> {
        let vertex = self.index_of(&Id::Record(node, position)).and_then(|at| self.step_at(at));
        let known = || self.trails.onward.grounds.records.get(&place).copied();
        if let Some(record) = vertex.map(|step| &step.record).or_else(known) {
            return Ok(record);
        }
        let task = Task::Query(LogQuery::Grounds { position });
        match self.find(node, &task).ok_or(Need::Unread)? {
            Ok(Finding::Grounds(records)) => {
                let known = &mut self.trails.onward.grounds.records;
                known.extend(records.iter().map(|record| ((node, record.position), record)));
                known.get(&place).copied().ok_or(Need::Possible)
            }
            // A liar can cite what was never logged.
            Err(Unread::Unsealed)
                if self.sealed_until(node).is_none_or(|it| it >= self.question.scope.to) =>
            {
                Err(Need::Possible)
            }
            Ok(_) | Err(Unread::Malformed(_)) => Err(Need::Possible),
            Err(error) => {
                self.prover.unread(node, task, error, self.prover.root);
                Err(Need::Unread)
            }
        }
    }

    /// Whether the rules give a record's tuple on some grounds alone. A try that is lost does not ask.
    fn follows_from(
        &mut self,
        grounds: &[(NodeId, &Tuple)],
        node: NodeId,
        record: &Record,
    ) -> Option<bool> {
        let tuple = &record.entry.event().filter(|_| self.wanted.is_empty())?.tuple;
        if self.trails.onward.grounds.model.is_none() {
            self.trails.onward.grounds.model = self.empty_model().map(Mutex::new);
        }
        let model = self.trails.onward.grounds.model.as_mut()?.get_mut();
        let (empty, mut work) = (model.checkpoint(), MAX_WORK);
        for &(node, ground) in grounds {
            // The model ignores whichever of these does not fit the tuple's table.
            model.give(node, ground);
            model.pin(node, ground, Some(Pin::Always(Some(ground.clone()))));
        }
        let follows =
            model.settle(&mut work).ok().map(|()| model.get(node, tuple.key()) == Some(tuple));
        model.roll_back(empty);
        self.spend(node, grounds.len() + (MAX_WORK - work) as usize);
        follows
    }

    fn empty_model(&mut self) -> Option<Model<'w>> {
        let (node, root) = self.undoable_root()?;
        let program = self.prover.program_at(node, root.time, self.prover.root)?;
        let tables = program.tables().iter().filter_map(|it| program.pattern(it.id, &[]).ok());
        let slice = Slice::new(&[program], &tables.collect_vec());
        let mut model = Model::new(slice, self.cluster.roster().nodes.len());
        model.settle(&mut (self.verifier.max_tried as u64)).ok().map(|()| model)
    }
}
