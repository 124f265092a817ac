//! The last few states in which a model and its clones have settled.
//!
//! A trial mostly repeats the edits of a recent one, and differs in one or two. Without a watched link there is one
//! settled state, so a search can set out from whichever is nearest, and then costs only that difference.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use inquest_roster::NodeId;

use super::links::Links;
use super::{Paths, Selections};
use crate::model::chunked::Chunked;

const MAX_STATES: usize = 8;

/// The last that was of use comes first.
#[derive(Clone, Default)]
pub(in crate::model) struct Earlier(Arc<Mutex<Vec<State>>>);

struct State {
    links: Chunked<Arc<Links>>,
    selections: Selections,
}

/// Where a search sets out from. See [`Search::run`](super::Search::run).
pub(super) struct Start {
    pub selections: Selections,
    pub edited: Vec<NodeId>,
    pub doubted: Vec<NodeId>,
}

impl Earlier {
    /// For paths that are whole and settled.
    pub(super) fn keep(&self, Paths { links, selections, watched, .. }: &Paths) {
        if watched.is_empty() {
            let mut states = self.states();
            states.truncate(MAX_STATES - 1);
            states.insert(0, State { links: links.clone(), selections: selections.clone() });
        }
    }

    /// None unless some state is nearer to the links of `now` than that `before` the `edited` nodes changed.
    pub(super) fn nearer(&self, now: &Paths, before: &Paths, edited: &[NodeId]) -> Option<Start> {
        now.watched.is_empty().then_some(())?;
        // Another source moves far more values than another link.
        let distance = |old: &Chunked<Arc<Links>>, edited: &[NodeId]| {
            let own = |links: &Links| links.own.as_ref().map(|it| it.tuple.clone());
            (
                edited.iter().filter(|&&it| own(&old[it]) != own(&now.links[it])).count(),
                edited.len(),
            )
        };
        let mut states = self.states();
        let differences = states.iter().enumerate().map(|(at, State { links, .. })| {
            let differs = |&node: &NodeId| links[node].fingerprint != now.links[node].fingerprint;
            let edited = Vec::from_iter(now.links.replaced_since(links).filter(differs));
            (distance(links, &edited), at, edited)
        });
        let most = if before.is_partial { (1, 0) } else { distance(&before.links, edited) };
        let (_, at, edited) = differences.min().filter(|it| it.0 < most)?;
        states[..=at].rotate_right(1);
        let State { links, selections } = &states[0];
        let followers = edited.iter().flat_map(|&node| {
            let peers = links[node].outgoing.iter().map(|it| it.node());
            peers.filter(move |&peer| selections.follows(peer, node))
        });
        let doubted = edited.iter().copied().chain(followers).collect();
        Some(Start { selections: selections.clone(), edited, doubted })
    }

    fn states(&self) -> MutexGuard<'_, Vec<State>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
