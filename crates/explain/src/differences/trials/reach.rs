//! Under shortest paths, a change counts only while the value is no better than the best path through it.

use inquest_proof::MAX_TRIED;
use inquest_roster::NodeId;
use inquest_rules::{Bounds, Model, Pattern, Slice, Tuple};
use itertools::Itertools;

use super::{Edit, Set, Track, Trials, fingerprint};

/// Each combination of the values that concern one link takes a pass over all changes.
const MAX_COMBINATIONS: usize = 128;
const MAX_TRACKS: usize = 1 << 10;

impl<'w> Trials<'w> {
    /// For each track, the least rank of a value of the `asked` node that it could alter in any trial.
    pub fn reach(&self, asked: NodeId) -> Option<Vec<u128>> {
        let (tracks, base) = (&self.script.tracks, &self.bases.first()?.model);
        (self.is_unique && tracks.len() <= MAX_TRACKS).then_some(())?;
        let sites = Vec::from_iter(tracks.iter().map(|track| track.site(base.slice())));
        let values = Vec::from_iter(tracks.iter().map(|track| {
            let all = track.turns.iter().map(|it| &it.1).chain([&track.first]);
            all.unique_by(fingerprint).collect_vec()
        }));
        // No two tracks of one group concern the same link, so they can go through their values together.
        let mut groups: Vec<Vec<usize>> = Vec::new();
        for at in (0..tracks.len()).filter(|&at| values[at].len() > 1) {
            match groups.iter_mut().find(|it| it.iter().all(|&it| !overlap(sites[it], sites[at]))) {
                Some(group) => group.push(at),
                None => groups.push(vec![at]),
            }
        }
        let turns =
            groups.iter().map(|it| 0..it.iter().map(|&at| values[at].len()).max().unwrap_or(1));
        let combinations = turns.multi_cartesian_product().take(MAX_COMBINATIONS + 1).collect_vec();
        (combinations.len() <= MAX_COMBINATIONS).then_some(())?;
        let (mut model, mut models) = (base.clone(), Vec::new());
        model.commit();
        for turns in combinations {
            for (group, turn) in groups.iter().zip(turns) {
                for &at in group {
                    values[at][turn.min(values[at].len() - 1)].apply(&mut model, tracks[at].node);
                }
            }
            model.settle_as_far_as(Some(asked), &mut (MAX_TRIED as u64)).ok()?;
            models.push(model.clone());
        }
        let bounds = Bounds::over(&mut models, asked)?;
        Some(sites.into_iter().map(|(node, peer)| bounds.at(node, peer)).collect())
    }

    /// The value of some keys in one trial, and the changes to links that are too far off its way: no other
    /// value of one such link could alter it. It counts for no work.
    pub fn far_from(
        &mut self,
        (node, keys): (NodeId, &Pattern),
        undone: &Set,
        edits: &[(NodeId, Edit<'w>)],
    ) -> Option<(Option<Tuple>, Set)> {
        let work_left = self.work_left;
        let model = self.at_one((node, keys), undone, edits, Model::clone);
        self.work_left = work_left;
        let mut models = [model.ok()?];
        let value = models[0].select(node, keys).next().cloned();
        let (bounds, rank) = (Bounds::over(&mut models, node)?, self.rank(value.as_ref()));
        let far = self.script.tracks.iter().filter(|track| {
            let (node, peer) = track.site(models[0].slice());
            !matches!(track.first, Edit::Pin(..))
                && peer.is_some_and(|it| bounds.between(node, it) > rank)
        });
        let changes = far.flat_map(|it| &it.turns).map(|it| it.0);
        Some((value, self.set_of(changes.filter(|&it| self.changes()[it].place().is_some()))))
    }

    pub fn rank(&self, value: Option<&Tuple>) -> u128 {
        self.bases.first().map_or(u128::MAX, |it| it.model.slice().rank(value))
    }
}

impl Track<'_> {
    /// Its node, and the peer if it concerns only their links.
    fn site(&self, slice: &Slice) -> (NodeId, Option<NodeId>) {
        let peer = match &self.first {
            Edit::Given(key, _) => slice.peer_of(key),
            &Edit::Session(peer, _) => Some(peer),
            Edit::Pin(key, _) => Some(key.peer()),
            Edit::Rules(_) => None,
        };
        (self.node, peer)
    }
}

/// Whether two edits can concern one link.
fn overlap(one: (NodeId, Option<NodeId>), other: (NodeId, Option<NodeId>)) -> bool {
    match (one, other) {
        ((node, None), (at, peer)) | ((at, peer), (node, None)) => at == node || peer == Some(node),
        ((node, Some(peer)), _) => other == one || other == (peer, Some(node)),
    }
}
