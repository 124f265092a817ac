//! Whether a value that an answer shows without its causes follows from inputs.
//!
//! This compares each record with those that it cites, and replays nothing. So it reads one log for
//! each hop of a dead path, and none of their peers.

use std::collections::BTreeMap;

use inquest_log::{Read, Unread};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Event, Pattern};
use inquest_sealed::view::message_in;
use inquest_sealed::{Claim, View};

use super::TrailQuery;
use crate::queries::Received;

/// What a record rests on in its own log.
#[derive(Debug, Default)]
pub struct Grounds {
    /// The records that do not follow from what they cite.
    pub baseless: Vec<Position>,
    /// Each receive, with its sender and the query that goes on there.
    pub receives: Vec<(Position, NodeId, TrailQuery)>,
    /// The beliefs and derived keys from before the lookback, each with the time at which it was cited.
    pub standing: Vec<(Pattern, Time)>,
    /// The choices at which it stopped. Each can be allowed by one before it, through all of history.
    pub choices: Vec<Position>,
}

impl Grounds {
    pub(super) fn read(view: &View, start: Position) -> Read<Self> {
        let (mut grounds, mut due) = (Self::default(), BTreeMap::from([(start, None)]));
        while let Some((position, cited_at)) = due.pop_last() {
            let record = view.cause(position)?;
            let Some(event) = record.entry.event() else { continue };
            if position < view.floor {
                let keys = view.cluster.latest_program().pattern_of_key(event.tuple.key());
                let keys = keys.filter(|_| event.cause != Cause::Input);
                grounds.standing.extend(keys.map(|keys| (keys, cited_at.unwrap_or(record.time))));
            } else if position != start && matches!(event.cause, Cause::Choice { .. }) {
                grounds.choices.push(position);
            } else if is_baseless(view, position, event)? {
                grounds.baseless.push(position);
            } else if let Some(message) = message_in(&record) {
                let sender = message.tuple.peer();
                let received = Box::new(Received { receiver: view.node(), message });
                let query = TrailQuery::SentGrounds(received, record.time);
                grounds.receives.push((position, sender, query));
            } else if let Cause::Rule { support, .. } | Cause::Choice { support, .. } = &event.cause
            {
                let earlier = support.iter().filter(|&&cause| cause < position);
                due.extend(earlier.map(|&cause| (cause, Some(record.time))));
            }
        }
        Ok(grounds)
    }

    /// None if the log does not have that send by the `time` of its receive.
    pub(super) fn of_send(view: &View, received: &Received, time: Time) -> Read<Option<Self>> {
        let is_sent = received.was_sent_in(view, time)?;
        is_sent.then(|| Self::read(view, received.message.sent_at)).transpose()
    }
}

/// One unfit record among those that it cites is enough, even if the others cannot be had.
fn is_baseless(view: &View, position: Position, event: &Event) -> Read<bool> {
    let found = Claim::DoesNotFollow { position }.holds(view);
    if let (Err(Unread::Missing(_)), Cause::Rule { rule, support, .. }) = (found, &event.cause) {
        let program = view.program_at(position)?;
        let is_unfit =
            |it: &Event| !program.may_rest_on(view.node(), &event.tuple, *rule, &it.tuple);
        let mut at_hand = support.iter().filter_map(|&cited| view.cause(cited).ok());
        if at_hand.any(|cited| cited.entry.event().is_some_and(is_unfit)) {
            return Ok(true);
        }
    }
    found
}
