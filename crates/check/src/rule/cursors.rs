//! Clause 4: all claims of one answer agree on how far each link had got.
//!
//! A link delivers in order. Without this, a liar could pick a delay for each key: one step has had
//! a message, and a later step still waits for one that was sent before it.

use foldhash::HashMap;
use inquest_roster::{NodeId, Position};

use super::{Beliefs, Moment};

/// By receiver and sender: where each message arrived, and the latest send among those so far.
pub(crate) struct Cursors(HashMap<(NodeId, NodeId), Vec<(Position, Arrival)>>);

/// The positions of a send and of its receive.
type Arrival = (Position, Position);

impl Cursors {
    pub fn of<'a>(accounts: impl Iterator<Item = &'a Beliefs>) -> Self {
        let mut links = HashMap::<_, Vec<_>>::default();
        for beliefs in accounts.filter(|beliefs| !beliefs.records.is_empty()) {
            let arrivals = beliefs.records.iter();
            let arrivals = arrivals.filter_map(|it| {
                Some((it.at.before, (it.message.as_ref().ok()?.sent_at, it.at.before)))
            });
            links.entry((beliefs.node, beliefs.peer)).or_default().extend(arrivals);
        }
        for arrivals in links.values_mut() {
            arrivals.sort_unstable();
            let mut latest = (0, 0);
            for (_, arrival) in arrivals {
                latest = latest.max(*arrival);
                *arrival = latest;
            }
        }
        Self(links)
    }

    /// The first moment at which an account lacks a send although a later one had arrived, with
    /// that later one. `waiting` is the first send that it still lacks at its end.
    pub fn overtaken(
        &self,
        beliefs: &Beliefs,
        waiting: Option<Position>,
    ) -> Option<(Moment, Arrival)> {
        let arrivals = self.0.get(&(beliefs.node, beliefs.peer))?;
        let changes = beliefs.changes().iter();
        let lacking = changes.filter_map(|it| Some((it.at, it.message.as_ref().ok()?.sent_at)));
        lacking.chain(waiting.map(|send| (beliefs.span[1], send))).find_map(|(moment, send)| {
            let arrived = arrivals.partition_point(|&(position, _)| position < moment.before);
            let (_, latest) = arrivals[arrived.checked_sub(1)?];
            (latest.0 > send).then_some((moment, latest))
        })
    }
}
