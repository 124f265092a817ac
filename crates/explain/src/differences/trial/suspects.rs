//! The nodes whose false notes could have made a change seem to make no difference.

use std::collections::BTreeSet;

use inquest_roster::NodeId;
use inquest_rules::{Pattern, Pin, Tuple};
use itertools::Itertools;

use super::Trial;
use crate::differences::past::{Past, SupportingBelief, Unfit};
use crate::differences::search::Place;
use crate::differences::trials::Edit;
use crate::notes::{Costs, MAX_REGIONS, disagree, region};

/// Each costs a log.
const MAX_ENDS: usize = 256;

#[derive(Clone, Default)]
pub(in crate::differences) struct Suspects {
    /// Each node whose input for the asked key made no difference, with its beliefs in the model and the nodes
    /// around it.
    pub regions: Vec<(NodeId, Vec<Tuple>, Vec<NodeId>)>,
    /// The beliefs of any further such nodes, and at both ends of each such link. False notes upstream show there.
    pub ends: Vec<(NodeId, Vec<Tuple>)>,
    pub others: Vec<NodeId>,
    /// Whether some such inputs or links are left out.
    pub is_cut: bool,
}

impl Trial<'_> {
    /// What some nodes believe in the model when the period begins.
    pub fn first_beliefs(&mut self, nodes: &[NodeId]) -> Result<Vec<(NodeId, Tuple)>, Unfit> {
        self.trials.without(&self.those(|_| true), |model, _| {
            let all = nodes.iter().cartesian_product(model.slice().messages()).collect_vec();
            let held = all
                .iter()
                .flat_map(|(node, keys)| model.select(**node, keys).map(|it| (**node, it.clone())));
            held.collect()
        })
    }

    /// What the last value rests on, unless that is the value which the asked node had. Call it before any trial.
    pub fn behind_another_value(&mut self) -> Result<Vec<SupportingBelief>, Unfit> {
        let is_other = self.without(&self.trials.none())? != self.change.after;
        Ok(if is_other { self.upholders.clone() } else { Vec::new() })
    }

    /// Those of some beliefs with which the key would have another value, had they lasted. Each comes with
    /// the nodes that it names. Where the trials know that one of those has lost a source, such as an origin,
    /// the first belief stands for all that name it, and is marked.
    pub fn would_win(
        &mut self,
        beliefs: Vec<(NodeId, Tuple, Vec<NodeId>)>,
    ) -> Result<Vec<(NodeId, Tuple, bool)>, Unfit> {
        let named = BTreeSet::from_iter(beliefs.iter().flat_map(|it| it.2.iter().copied()));
        let actual = self.outcome(&self.trials.none(), &[])?;
        let (mut changed, mut winners) = (BTreeSet::new(), Vec::new());
        for one in self.those(|it| it.place().is_some_and(|it| named.contains(&it.0))).ones() {
            let is_source = matches!(&self.trials.parts_of(one)[..],
                [(_, Edit::Given(key, Some(_)))] if self.names.nodes_named(key).count() == 0);
            if is_source && self.without(&self.trials.set_of([one]))? != actual {
                changed.extend(self.trials.changes()[one].place().map(|it| it.0));
            }
        }
        let mut met = BTreeSet::new();
        for (node, belief, path) in beliefs {
            let pin = Edit::Pin(belief.key_only(), Some(Pin::Always(Some(belief.clone()))));
            let source = path.into_iter().find(|it| changed.contains(it));
            if source.is_none_or(|it| !met.contains(&it))
                && self.outcome(&self.trials.none(), &[(node, pin)])? != self.change.after
            {
                met.extend(source);
                winners.push((node, belief, source.is_some()));
            }
        }
        Ok(winners)
    }

    /// Those around each lasting change that is not among the `causes`. Links change all the time, so around a
    /// change of one only those count whose cost decides, or that disagree with a peer about their link. Anywhere
    /// else, a node counts if it notes a filter that is no cause, or another value for a link than its peer.
    pub fn suspects(&mut self, past: &Past, causes: &BTreeSet<Place>) -> Result<Suspects, Unfit> {
        let (mut suspects, is_cause) = (Suspects::default(), |place| causes.contains(&place));
        let rejected = self.those(|it| !it.is_undoing && it.place().is_some());
        let mut keys = self.by_key(&rejected);
        keys.retain(|(_, all)| !self.changes_in(all).filter_map(|it| it.place()).any(&is_cause));
        if keys.is_empty() {
            return Ok(suspects);
        }
        let actual = self.trials.without(&self.trials.none(), |model, _| model.clone())?;
        let mut whole = actual.slice().given();
        whole.retain(|keys| keys.is_whole_table());
        let (mut own, mut links) = (Vec::new(), Vec::new());
        for (last, all) in keys {
            let Some((node, edit)) = self.trials.parts_of(last).pop() else { continue };
            let peer = match &edit {
                Edit::Given(key, _) if whole.iter().map(Pattern::table).contains(&key.table()) => {
                    self.names.nodes_named(key).next()
                }
                Edit::Given(..) => None,
                Edit::Session(peer, _) => Some(*peer),
                _ => continue,
            };
            match peer {
                Some(peer) => links.push(([node.min(peer), node.max(peer)], all)),
                None => own.push((node, all)),
            }
        }
        let messages = actual.slice().messages();
        let beliefs =
            |node| messages.iter().flat_map(|it| actual.select(node, it)).cloned().collect();
        let ends = own.iter().skip(MAX_REGIONS).map(|(node, _)| *node);
        let ends = ends.chain(links.iter().flat_map(|(ends, _)| *ends)).unique();
        let mut ends = ends.filter(|&it| !past.is_unknown(it));
        suspects.ends = ends.by_ref().take(MAX_ENDS).map(|it| (it, beliefs(it))).collect();
        suspects.is_cut = ends.next().is_some();
        for (node, all) in own.into_iter().take(MAX_REGIONS) {
            let near = self.trials.without(&all, |it, _| region(&actual, it, &[(node, None)]))?;
            suspects.regions.push((node, beliefs(node), near.iter().map(|it| it.0).collect()));
        }
        links.retain(|(ends, _)| ends.iter().all(|&it| !past.is_unknown(it)));
        let mut costs = Costs::new(self.names, (self.node, &self.change.keys));
        for ends in links.iter().map(|it| it.0).unique().take(MAX_REGIONS) {
            if costs.is_spent() || self.trials.is_half_spent() {
                break;
            }
            let both = links.iter().filter(|it| it.0 == ends);
            let all = both.fold(self.trials.none(), |all, it| &all | &it.1);
            suspects
                .others
                .extend(self.trials.without(&all, |it, _| costs.deciding(&actual, it, ends))?);
        }
        let pairs = past.notes().first().map(|it| it.pairs(self.names));
        let is_lopsided = pairs.is_some_and(|it| it.is_lopsided);
        links.retain(|_| is_lopsided);
        links.sort_by_key(|it| it.0);
        for changes in links.chunk_by(|one, other| one.0 == other.0) {
            let [one, other] = changes[0].0;
            let all = changes.iter().fold(self.trials.none(), |all, it| &all | &it.1);
            let ends = [(one, Some(other)), (other, Some(one))];
            self.trials.without(&all, |trial, _| {
                let near = region(&actual, trial, &ends).into_iter();
                let near = near.filter_map(|(node, sender)| Some([node, sender?]));
                suspects
                    .others
                    .extend(near.filter(|&it| disagree(trial, self.names, &whole, it)).flatten());
            })?;
        }
        suspects.others.extend(pairs.iter().flat_map(|it| &it.disputed));
        let filters = past.notes().iter().flat_map(|it| it.filters(self.names, actual.slice()));
        suspects
            .others
            .extend(filters.filter(|it| !is_cause((it.node, it.position))).map(|it| it.node));
        Ok(suspects)
    }
}
