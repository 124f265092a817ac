//! Clause 4: all claims of one answer agree on how far each link had got.
//!
//! A link delivers in order. Without this, a liar could pick a delay for each key: one step has had
//! a message, and a later step still waits for one that was sent before it.

use inquest_roster::{NodeId, Position};
use itertools::Itertools;
use rayon::prelude::*;

use super::{Beliefs, Moment};

/// Accounts are read on several cores in runs of this many.
const ACCOUNTS_RUN: usize = 4096;

/// Where each message arrived, in order: the latest send on its link so far, and that message.
pub struct Cursors(Vec<(Link, Position, [Arrival; 2])>);

/// A receiver and a sender.
type Link = (NodeId, NodeId);
/// The positions of a send and of its receive.
type Arrival = (Position, Position);

impl Cursors {
    pub fn of<T: Sync>(items: &[T], account: impl Fn(&T) -> &Beliefs + Sync) -> Self {
        let arrivals_in = |items: &[T]| {
            let arrivals = items.iter().map(&account).flat_map(|beliefs| {
                beliefs.records.iter().filter_map(|it| {
                    let arrival = (it.message.as_ref().ok()?.sent_at, it.at.before);
                    Some(((beliefs.node, beliefs.peer), it.at.before, [arrival; 2]))
                })
            });
            arrivals.sorted_unstable().dedup()
        };
        let mut arrivals: Vec<_>;
        if items.len() <= ACCOUNTS_RUN {
            arrivals = arrivals_in(items).collect();
        } else {
            arrivals = items.par_chunks(ACCOUNTS_RUN).flat_map_iter(arrivals_in).collect();
            arrivals.par_sort();
        }
        for link in arrivals.chunk_by_mut(|one, next| one.0 == next.0) {
            let mut latest = (0, 0);
            for (.., [arrival, _]) in link {
                latest = latest.max(*arrival);
                *arrival = latest;
            }
        }
        Self(arrivals)
    }

    /// The first moment at which an account lacks a send although a later one had arrived, with
    /// that later one. `waiting` is the first send that it still lacks at its end.
    ///
    /// A sender that has lost the end of its log uses those positions again, so the latest send may
    /// be no later one, and hide one that is. The last to arrive is therefore tried as well.
    pub fn overtaken(
        &self,
        beliefs: &Beliefs,
        waiting: Option<Position>,
    ) -> Vec<(Moment, Arrival)> {
        let (link, changes) = ((beliefs.node, beliefs.peer), beliefs.changes().iter());
        let lacking = changes.filter_map(|it| Some((it.at, it.message.as_ref().ok()?.sent_at)));
        let mut found = [None; 2];
        for (moment, send) in lacking.chain(waiting.map(|send| (beliefs.span[1], send))) {
            let arrived = self.0.partition_point(|&(on, at, _)| (on, at) < (link, moment.before));
            let arrivals = self.0[..arrived].last().filter(|(on, ..)| *on == link);
            for (found, &arrival) in found.iter_mut().zip(arrivals.iter().flat_map(|it| &it.2)) {
                *found = found.or((arrival.0 > send).then_some((moment, arrival)));
            }
        }
        found.into_iter().flatten().dedup().collect()
    }
}
