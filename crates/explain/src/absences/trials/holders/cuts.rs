//! Which holders can decide whether a tuple stays. A *cut* is a set of them without which it goes. One
//! can decide if some cut needs it, and needs each of its other members too.

use foldhash::HashSet;
use inquest_lookups::LastChange;
use inquest_sealed::cap::Cap;
use itertools::Itertools;

use super::super::super::Reason;
use super::super::super::cures::Leaf;
use super::super::super::runner::{Edit, Stop};
use super::super::Values;
use super::{Holders, UNWEIGHED};
use crate::draft::is_self_reported;

/// Among more holders than this, not every pair is tried.
const PAIRED: Cap = Cap::new(96, "over {} things hold it up, so pairs of them were not tried");
/// More than this are taken to be idle if the tuple can do without each, without all that are ever
/// cited, and without all at once.
const MANY_HOLDERS: usize = 96;

/// What decides nothing.
pub(super) struct Idle {
    pub holders: Vec<usize>,
    /// Of proposed causes.
    pub vertices: HashSet<usize>,
    /// The other proposed causes, if they could be tried.
    pub deciding: Vec<usize>,
}

impl Holders<'_, '_> {
    /// Tries the holders, the `proposed` causes and every other input that the rules read. None if
    /// the work runs out, or there is nothing to find.
    pub(super) fn weigh(&mut self, proposed: &[Leaf], in_pairs: bool) -> Option<Idle> {
        let cited = self.found.len();
        if !self.runner.has_all_inputs() {
            // Other rules need all that they cite.
            self.runner.program().needs_trials(self.asked.table()).then_some(())?;
            self.only_first = Some(cited);
        }
        if self.is_cut(&[]).ok()? || !self.runner.graph.wanted.is_empty() {
            return None;
        }
        let places = proposed.iter().map(|&leaf| {
            let edits = self.edits_for(leaf).unwrap_or_default().into_iter();
            (leaf.2, edits.map(|edit| self.place_of(edit, Vec::new())).collect_vec())
        });
        let places = places.collect_vec();
        let likely = (0..cited).chain(places.iter().flat_map(|it| it.1.clone())).collect_vec();
        let holders = self.undeciding(&likely, in_pairs);
        let graph = &mut *self.runner.graph;
        graph.trails.limits.extend((holders == Err(Stop::TooLong)).then(|| UNWEIGHED.to_owned()));
        let Some(holders) = holders.ok().filter(|_| graph.wanted.is_empty()) else {
            self.found.truncate(cited);
            return None;
        };
        let is_idle = |own: &[usize]| !own.is_empty() && own.iter().all(|it| holders.contains(it));
        Some(Idle {
            vertices: places.iter().filter(|it| is_idle(&it.1)).map(|it| it.0).collect(),
            deciding: places
                .iter()
                .filter(|it| it.1.iter().any(|it| !holders.contains(it)))
                .map(|it| it.0)
                .collect(),
            holders,
        })
    }

    /// The edits that take away each input that has been read, and each belief that no input accounts for.
    fn standing(&self) -> Vec<Edit> {
        let standing = self.runner.last_changes().into_iter().filter(|it| it.1.now.is_some());
        let inputs =
            standing.map(|(node, change)| Edit { node, key: change.key.clone(), to: None });
        inputs.chain(self.runner.undelivered()).chain(self.runner.hearsay()).collect()
    }

    /// How a proposed input or choice could be otherwise: gone if it stands, and else there.
    fn edits_for(&mut self, (reason, _, at): Leaf) -> Option<Vec<Edit>> {
        let graph = &*self.runner.graph;
        let node = graph.vertices[at].id.node();
        if matches!(reason, Reason::NeverGiven | Reason::NeverWired | Reason::NotChosen) {
            let wanted = graph.pattern_of(at)?.clone();
            let values = Values::met_by(&mut self.runner, &self.asked);
            return Some(values.fills(node, &wanted).collect_vec()).filter(|it| !it.is_empty());
        }
        let record = Some(&graph.step_at(at)?.record).filter(|it| is_self_reported(&it.entry))?;
        let key =
            graph.cluster.latest_program().pattern_of_key(record.entry.event()?.tuple.key())?;
        let (_, change) = self.runner.last_change(node, &key)?;
        let LastChange { key, now, earlier, .. } = &*change;
        let to = earlier.first().filter(|_| now.is_none()).cloned().flatten();
        Some(vec![Edit { node, key: key.clone(), to }])
    }

    /// The holders for which no cut is found. It tries each one alone, each two if `in_pairs`, and then
    /// looks for a larger cut for each of the `likely` ones.
    fn undeciding(&mut self, likely: &[usize], in_pairs: bool) -> Result<Vec<usize>, Stop> {
        let (mut spare, mut deciding, mut tried) = (Vec::new(), Vec::new(), 0);
        // Without one input, the rules may read further ones.
        loop {
            if self.only_first.is_none() {
                self.standing().into_iter().for_each(|edit| _ = self.place_of(edit, Vec::new()));
            }
            if tried == self.found.len() {
                break;
            }
            for holder in std::mem::replace(&mut tried, self.found.len())..self.found.len() {
                spare.extend((!self.note_if_cut(&[holder])?).then_some(holder));
            }
        }
        let likely = spare.iter().copied().filter(|it| likely.contains(it)).collect_vec();
        if spare.len() > MANY_HOLDERS && !self.is_cut(&spare)? && !self.is_cut(&likely)? {
            return Ok(spare);
        }
        let graph = &mut *self.runner.graph;
        let in_pairs = in_pairs
            && !PAIRED.is_exceeded_by(spare.len(), graph.cluster, &mut graph.trails.limits);
        for (&one, &other) in spare.iter().filter(|_| in_pairs).tuple_combinations() {
            let is_new = !(deciding.contains(&one) && deciding.contains(&other));
            if is_new && self.note_if_cut(&[one, other])? {
                deciding.extend([one, other]);
            }
        }
        if self.is_cut(&likely)? {
            let cut = self.least_of(likely.clone())?;
            deciding.extend(self.start_of(cut)?);
        }
        for &holder in &likely {
            if !deciding.contains(&holder) {
                let cut = self.cut_for(holder, &spare)?.unwrap_or_default();
                deciding.extend(cut.into_iter().filter(|it| likely.contains(it)));
            }
        }
        spare.retain(|it| !deciding.contains(it));
        Ok(spare)
    }

    /// Takes away as many `others` as the tuple can spare, until it goes with a holder. Those that held
    /// it up beside that one go last.
    pub(super) fn cut_for(
        &mut self,
        holder: usize,
        others: &[usize],
    ) -> Result<Option<Vec<usize>>, Stop> {
        let beside =
            self.supports.iter().find(|it| it.contains(&holder)).cloned().unwrap_or_default();
        let mut gone = Vec::new();
        for &other in
            others.iter().filter(|&&it| it != holder).sorted_by_key(|it| beside.contains(it))
        {
            gone.push(other);
            let cut = [&gone[..], &[holder]].concat();
            if self.is_cut(&gone)? {
                gone.pop();
            } else if self.is_cut(&cut)? {
                return Ok(Some(self.least_of(cut)?).filter(|cut| cut.contains(&holder)));
            }
        }
        Ok(None)
    }

    /// Leaves out of a cut what it does not need. Its last member goes only when no other can.
    fn least_of(&mut self, mut cut: Vec<usize>) -> Result<Vec<usize>, Stop> {
        let mut at = 0;
        while at < cut.len() {
            let rest = [&cut[..at], &cut[at + 1..]].concat();
            (at, cut) = if self.is_cut(&rest)? { (0, rest) } else { (at + 1, cut) };
        }
        self.suggest(&cut);
        Ok(cut)
    }

    fn suggest(&mut self, cut: &[usize]) {
        if !self.needs_grounds {
            self.runner.graph.suggest(cut.iter().map(|&it| &self.found[it].0));
        }
    }

    /// Under `!=`, a cut that can spare no single member can still spare several.
    fn start_of(&mut self, cut: Vec<usize>) -> Result<Vec<usize>, Stop> {
        for length in 2..cut.len().saturating_sub(1).min(MANY_HOLDERS) {
            if self.is_cut(&cut[..length])? {
                return self.least_of(cut[..length].to_vec());
            }
        }
        Ok(cut)
    }

    /// Notes by which keys those that are cited nowhere bear on the tuple.
    fn note_if_cut(&mut self, holders: &[usize]) -> Result<bool, Stop> {
        let is_cut = self.is_cut(holders)?;
        if is_cut {
            self.suggest(holders);
        }
        for &holder in holders.iter().filter(|_| is_cut && !self.needs_grounds) {
            if !self.supports.iter().flatten().contains(&holder) {
                self.found[holder].1 = self.runner.path_from(&self.found[holder].0);
            }
        }
        Ok(is_cut)
    }

    fn is_cut(&mut self, holders: &[usize]) -> Result<bool, Stop> {
        let left = self.left_without(holders)?;
        let takes_a_detour = self.only_first.is_some_and(|count| {
            let mut holders = self.runner.holders_of(&left).into_iter();
            holders.any(|(edit, _)| self.index.get(&edit).is_none_or(|&place| place >= count))
        });
        Ok(left.len() < self.keys.len() || takes_a_detour)
    }
}
