//! For `effects`: whether a tuple that has other grounds ever needed the input.

use foldhash::HashSet;
use inquest_log::Record;
use inquest_roster::NodeId;
use inquest_rules::Tuple;
use itertools::Itertools;

use super::past::{Past, Unfit};
use super::trials::End;
use crate::queries::Period;
use crate::verdict::graph::Graph;

/// After up to so many later changes, a tuple is tried with and without the input.
const MAX_LATER: usize = 256;

/// A tuple at a node, and whether it stands or its key has no value.
type Held<'w> = (NodeId, &'w Tuple, bool);

impl<'w> Graph<'w> {
    /// Leaves out the records whose tuples would have stood without the root whenever they stood with
    /// it. Each comes after a vertex of its node.
    pub fn that_needed_the_root(
        &mut self,
        mut records: Vec<(usize, &'w Record)>,
    ) -> Vec<(usize, &'w Record)> {
        let tuples = records.iter().filter_map(|&(at, record)| self.held_beside(at, record));
        let unmoved =
            HashSet::from_iter(self.unmoved(tuples.unique().collect()).unwrap_or_default());
        records
            .retain(|&(at, it)| self.held_beside(at, it).is_none_or(|it| !unmoved.contains(&it)));
        records
    }

    /// The same for records that came long after it. Trials hold some messages fixed, so they speak for a
    /// record only if they show that what it cites did need the root.
    pub fn that_still_depended(
        &mut self,
        mut records: Vec<(usize, &'w Record)>,
    ) -> Vec<(usize, &'w Record)> {
        let pair = |&(at, record): &(usize, &'w Record)| {
            Some([self.held_beside(at, &self.step_at(at)?.record)?, self.held_beside(at, record)?])
        };
        let pairs = records.iter().map(pair).collect_vec();
        let tuples = pairs.iter().flatten().flatten().copied().unique().collect();
        let unmoved = HashSet::from_iter(self.unmoved(tuples).unwrap_or_default());
        let mut outcomes = pairs.into_iter().map(|it| Some(it?.map(|it| unmoved.contains(&it))));
        records.retain(|_| outcomes.next().flatten() != Some([false, true]));
        records
    }

    /// What a record leaves at the node of a vertex.
    fn held_beside(&self, at: usize, record: &'w Record) -> Option<Held<'w>> {
        let event = record.entry.event()?;
        Some((self.vertices[at].id.node(), &event.tuple, event.present))
    }

    fn unmoved(&mut self, tuples: Vec<Held<'w>>) -> Option<Vec<Held<'w>>> {
        let (root, (node, input)) =
            (self.root?, self.undoable_root().filter(|_| !tuples.is_empty())?);
        let program = self.program_at(node, input.time, Some(root))?;
        let names = self.cluster.latest_program();
        let keys =
            tuples.iter().map(|(node, it, _)| Some((*node, names.pattern_of_key(it.key())?)));
        let keys = keys.collect::<Option<Vec<_>>>()?;
        let period = Period { since: input.time.minus_ms(1), until: self.question.scope.to };
        let asked = keys.iter().map(|(_, keys)| keys.clone()).unique().collect();
        let mut past = Past::new(self, root, program, asked, period);
        let unmoved = past.take_notes(self).and_then(|_| {
            keys.into_iter()
                .map(|keys| past.read_upstream(self, keys))
                .fold(Ok(()), Result::and)?;
            self.try_in_turn(&mut past, (node, input), tuples)
        });
        past.finish(self, unmoved).ok()?
    }

    /// Compares each state since the input with the same state without it.
    fn try_in_turn(
        &mut self,
        past: &mut Past<'w>,
        (node, input): (NodeId, &Record),
        mut tuples: Vec<Held<'w>>,
    ) -> Result<Vec<Held<'w>>, Unfit> {
        if !self.wanted.is_empty() {
            return Err(Unfit::Unread);
        }
        let mut trials = past.trials(self, End::Last, usize::MAX)?;
        let (changes, place) = (trials.changes(), Some((node, input.position)));
        let own = changes.iter().position(|it| it.place() == place).ok_or(Unfit::Unlike)?;
        let (dated, all) = (changes.partition_point(|it| it.place().is_some()), changes.len());
        if dated - own > MAX_LATER {
            return Err(Unfit::TooLarge);
        }
        // Messages that no change accounts for come last, and may have come at any time.
        for (first, end) in (own + 1..=dated).cartesian_product([dated, all]).dedup() {
            let [with, without] = [None, Some(own)].map(|own| {
                trials.without(&trials.set_of((first..end).chain(own)), |model, _| {
                    let stands = |&(node, it, present): &Held| {
                        model.get(node, it.key()) == present.then_some(it)
                    };
                    tuples.iter().map(stands).collect_vec()
                })
            });
            self.spend(node, trials.spent() as usize + tuples.len());
            let mut pairs = with?.into_iter().zip(without?);
            tuples.retain(|_| pairs.next() != Some((true, false)));
        }
        Ok(tuples)
    }
}
