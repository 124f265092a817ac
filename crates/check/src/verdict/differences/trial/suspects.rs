//! The nodes whose false notes could have made a change seem to make no difference.

use inquest_roster::NodeId;
use inquest_rules::Pattern;
use itertools::Itertools;

use super::Trial;
use crate::verdict::differences::past::{Past, Unfit};
use crate::verdict::differences::search::Place;
use crate::verdict::differences::trials::Edit;
use crate::verdict::graph::Graph;
use crate::verdict::notes::{MAX_REGIONS, disagree, region};

impl<'w> Trial<'w> {
    /// Those around each lasting change that is no cause. Links change all the time, so around a change of
    /// one only those count that disagree with a peer about their link.
    pub fn suspects(
        &mut self,
        graph: &mut Graph<'w>,
        past: &mut Past<'w>,
        is_cause: impl Fn(Place) -> bool,
    ) -> Result<Vec<NodeId>, Unfit> {
        let mut suspects = Vec::new();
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
        for (node, all) in own.into_iter().take(MAX_REGIONS) {
            let near = self.trials.without(&all, |it, _| region(&actual, it, &[(node, None)]))?;
            suspects.extend(past.off_the_model(graph, &actual, node));
            suspects.extend(near.into_iter().map(|it| it.0));
        }
        let is_lopsided = !links.is_empty() && past.is_lopsided(self.names);
        links.retain(|(ends, _)| is_lopsided && ends.iter().all(|&it| !past.is_unknown(graph, it)));
        links.sort_by_key(|it| it.0);
        for changes in links.chunk_by(|one, other| one.0 == other.0) {
            let [one, other] = changes[0].0;
            let all = changes.iter().fold(self.trials.none(), |all, it| &all | &it.1);
            let ends = [(one, Some(other)), (other, Some(one))];
            self.trials.without(&all, |trial, _| {
                let near = region(&actual, trial, &ends).into_iter();
                let near = near.filter_map(|(node, sender)| Some([node, sender?]));
                suspects
                    .extend(near.filter(|&it| disagree(trial, self.names, &whole, it)).flatten());
            })?;
        }
        Ok(suspects)
    }
}
