//! Under shortest paths, a trial costs only the changes that lie near the way to the asked node.
//!
//! A window in a large fleet has thousands of changes, and a few of them matter to one node. So a trial searches in
//! whatever state the last one left, asks which changes could alter the result, puts just those right, and searches
//! again until none is wrong. Those changes then make a *proof*: any trial that agrees on them has the same value.

use std::sync::Arc;

use inquest_proof::MAX_TRIED;
use inquest_roster::NodeId;
use inquest_rules::{Bounds, Leeway, Model, Pattern, Pin, Slice, Tuple};
use itertools::Itertools;
use parking_lot::Mutex;

use super::{Edit, Set, Track, Trials};
use crate::differences::past::Unfit;

/// With more combinations of one node's inputs about one peer, their link may have any length.
const MAX_COMBINATIONS: usize = 64;
/// A trial compares itself with so many of the last proofs.
const MAX_PROOFS: usize = 512;

/// A node, and the peer if it concerns only their links.
type Site = (NodeId, Option<NodeId>);

/// The trials for one node that all make some further edits.
pub(in crate::differences) struct Nearby<'w> {
    asked: NodeId,
    model: Model<'w>,
    bounds: Bounds,
    /// The tracks that can have several values, each with the [number](Track::numbers) of that in the model.
    open: Vec<(usize, Site, u32)>,
}

/// What such trials have shown, the last that was of use first.
#[derive(Clone, Default)]
pub(in crate::differences) struct Proofs(Arc<Mutex<Vec<Proof>>>);

struct Proof {
    value: Option<Tuple>,
    /// Tracks, with the numbers of their values.
    rests_on: Vec<(usize, u32)>,
}

impl<'w> Trials<'w> {
    /// None unless each trial has one settled state, each change concerns one link or none, and no edit pins.
    pub fn nearby(&self, asked: NodeId, edits: &[(NodeId, Edit<'w>)]) -> Option<Nearby<'w>> {
        let pins = |it: &(_, Edit)| matches!(it.1, Edit::Pin(_, Some(_)));
        let base = self.bases.first().filter(|_| self.is_unique && !edits.iter().any(pins))?;
        let (mut model, tracks) = (base.model.clone(), &self.script.tracks);
        model.commit();
        edits.iter().for_each(|(node, edit)| edit.apply(&mut model, *node));
        let is_free = |it: &Track| edits.iter().all(|edit| !it.is_set_by(edit));
        let free = tracks.iter().positions(is_free);
        let sites = free.map(|at| (tracks[at].site(model.slice()), at)).sorted().collect_vec();
        let (mut leeway, mut probe) = (Leeway::default(), None);
        for at_site in sites.chunk_by(|one, other| one.0 == other.0) {
            let here = at_site.iter().map(|it| &tracks[it.1]);
            match at_site[0].0 {
                (node, Some(peer)) if here.clone().any(Track::has_tuples) => {
                    let probe = probe.get_or_insert_with(|| model.clone());
                    allow_link(&mut leeway, probe, [node, peer], here);
                }
                (_, Some(_)) => {}
                (node, None) => {
                    let mut changing = here.filter(|it| !it.turns.is_empty());
                    changing.all(|it| it.alters_no_link(model.slice())).then_some(())?;
                    leeway.allow_source(node);
                }
            }
        }
        model.settle_links(&mut (MAX_TRIED as u64)).ok()?;
        let bounds = Bounds::of(&mut model, leeway, asked)?;
        bounds.steer(&mut model);
        let open = sites.into_iter().filter(|it| !tracks[it.1].turns.is_empty());
        let open = open.map(|(site, at)| (at, site, self.number(at, &base.undone))).collect();
        Some(Nearby { asked, model, bounds, open })
    }

    /// The least rank of a value that some tracks could alter in any trial.
    pub fn reach(&self, nearby: &Nearby, tracks: impl Iterator<Item = usize>) -> Option<u128> {
        let sites = tracks.map(|at| self.script.tracks[at].site(nearby.model.slice()));
        sites.map(|(node, peer)| nearby.bounds.at(node, peer)).min()
    }

    pub fn rank(&self, value: Option<&Tuple>) -> u128 {
        self.bases.first().map_or(u128::MAX, |it| it.model.slice().rank(value))
    }

    /// Which of its values a track has. Many sets leave a flapping key with the same one.
    fn number(&self, track: usize, undone: &Set) -> u32 {
        let tracks = &self.script.tracks;
        let numbers = self.numbers.get_or_init(|| tracks.iter().map(Track::numbers).collect());
        let last = tracks[track].turns.iter().rposition(|it| !undone.contains(it.0));
        last.map_or(0, |at| numbers[track][at])
    }
}

impl<'w> Nearby<'w> {
    /// A model in which the asked node and all on the way to it are as in a trial, and the tracks that this rests on.
    fn run(&mut self, trials: &Trials<'w>, undone: &Set) -> Result<Vec<(usize, u32)>, Unfit> {
        let Self { asked, model, bounds, open } = self;
        // An origin moves everything, so it is put right before the first search.
        let mut near = open.iter().positions(|it| it.1.1.is_none()).collect_vec();
        let mut is_searched = false;
        loop {
            for &place in &near {
                let (track, _, number) = &mut open[place];
                let wanted = trials.number(*track, undone);
                if std::mem::replace(number, wanted) != wanted {
                    let track = &trials.script.tracks[*track];
                    track.without(undone).apply(model, track.node);
                    is_searched = false;
                }
            }
            if std::mem::replace(&mut is_searched, true) {
                return Ok(near.into_iter().map(|place| (open[place].0, open[place].2)).collect());
            }
            model
                .settle_as_far_as(Some(*asked), &mut (MAX_TRIED as u64))
                .map_err(|_| Unfit::TooLarge)?;
            let may_alter =
                |&(_, (node, peer), _): &(_, Site, _)| bounds.may_alter(model, node, peer);
            near = open.iter().positions(may_alter).collect();
        }
    }

    /// The value of some keys of the asked node, which it adds to the `proofs`.
    pub fn value(
        &mut self,
        trials: &Trials<'w>,
        (undone, keys): (&Set, &Pattern),
        proofs: &Proofs,
    ) -> Result<Option<Tuple>, Unfit> {
        let rests_on = self.run(trials, undone)?;
        let value = self.model.select(self.asked, keys).next().cloned();
        let mut proofs = proofs.0.lock();
        proofs.truncate(MAX_PROOFS);
        proofs.insert(0, Proof { value: value.clone(), rests_on });
        Ok(value)
    }

    /// A model with the way by which the asked node gets a `value` in a trial. None if that begins at a pin, whose
    /// sender may be off the way.
    pub fn with_way(
        &mut self,
        trials: &Trials<'w>,
        undone: &Set,
        value: &Tuple,
    ) -> Option<&Model<'w>> {
        self.run(trials, undone).ok()?;
        let (mut node, model) = (self.asked, &self.model);
        while let Some(belief) = model.belief_under(node, value) {
            model.pin_of(node, &belief).is_none().then_some(())?;
            node = belief.peer();
        }
        Some(model)
    }
}

impl Proofs {
    pub fn value(&self, trials: &Trials, undone: &Set) -> Option<Option<Tuple>> {
        let mut proofs = self.0.lock();
        let agrees = |&(track, number): &(_, _)| trials.number(track, undone) == number;
        let at = proofs.iter().position(|it| it.rests_on.iter().all(agrees))?;
        proofs[..=at].rotate_right(1);
        Some(proofs[0].value.clone())
    }
}

impl<'w> Track<'w> {
    fn site(&self, slice: &Slice) -> Site {
        let peer = match &self.first {
            Edit::Given(key, _) => slice.peer_of(key),
            &Edit::Session(peer, _) => Some(peer),
            Edit::Pin(key, _) => Some(key.peer()),
            Edit::Rules(_) => None,
        };
        (self.node, peer)
    }

    fn values(&self) -> impl Iterator<Item = &Edit<'w>> + Clone {
        self.turns.iter().map(|it| &it.1).chain([&self.first])
    }

    fn has_tuples(&self) -> bool {
        !matches!(self.first, Edit::Session(..))
    }

    fn alters_no_link(&self, slice: &Slice) -> bool {
        matches!(&self.first, Edit::Given(key, _) if slice.alters_no_link(key))
    }

    fn is_set_by(&self, (node, edit): &(NodeId, Edit)) -> bool {
        self.node == *node
            && match (&self.first, edit) {
                (Edit::Given(one, _), Edit::Given(other, _))
                | (Edit::Pin(one, _), Edit::Pin(other, _)) => one.key() == other.key(),
                (Edit::Session(one, _), Edit::Session(other, _)) => one == other,
                (one, other) => matches!((one, other), (Edit::Rules(_), Edit::Rules(_))),
            }
    }
}

/// For the tracks of one node about one peer. It leaves the `probe` with any of their values.
fn allow_link<'t, 'w: 't>(
    leeway: &mut Leeway,
    probe: &mut Model,
    ends @ [node, _]: [NodeId; 2],
    tracks: impl Iterator<Item = &'t Track<'w>> + Clone,
) {
    let beliefs = tracks.clone().flat_map(Track::values).filter_map(|it| match it {
        Edit::Pin(_, Some(Pin::Always(belief))) => belief.as_ref(),
        _ => None,
    });
    let inputs = tracks.filter(|it| matches!(it.first, Edit::Given(..))).map(|track| {
        let tuples = track.values().unique_by(|&it| match it {
            Edit::Given(_, tuple) => tuple.as_ref(),
            _ => None,
        });
        tuples.collect_vec()
    });
    let (beliefs, inputs) = (beliefs.collect_vec(), inputs.collect_vec());
    if inputs.iter().fold(1, |all, it| it.len().saturating_mul(all)) > MAX_COMBINATIONS {
        return leeway.allow_any_link(ends);
    }
    for edits in inputs.iter().multi_cartesian_product() {
        edits.into_iter().for_each(|it| it.apply(probe, node));
        leeway.allow_link(probe, ends, &beliefs);
    }
}
