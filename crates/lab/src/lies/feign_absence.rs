//! Stops logging when a withdrawal comes, and later logs that it was away. Meanwhile it goes on
//! signing heartbeats, so that its peers keep what it should have withdrawn.

use std::collections::BTreeMap;

use inquest_log::{Commitment, Cursor, MAX_UNLOGGED_HOLDS};
use inquest_proto::{Input, LinkMessage, Message, Now, Output, Role};
use inquest_roster::{NodeId, Time};

use super::story::{Plot, Story};

const HEARTBEAT_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct FeignAbsence {
    /// The end of the last span to each peer.
    sent: BTreeMap<NodeId, Cursor>,
    /// The cluster's time at the last tick.
    clock: Time,
    /// When it is back. It goes away only once.
    back: Option<Time>,
    next_heartbeat: Time,
}

impl Story for FeignAbsence {
    fn holds_still(&mut self, _: &mut Plot, clock: Time) -> bool {
        self.clock = clock;
        self.is_away()
    }

    fn commitment(&mut self, _: &mut Plot, commitment: &mut Commitment) {
        let end = commitment.sent.map(|span| Cursor { session: span.session, until: span.until });
        self.sent.extend(end.map(|end| (commitment.to, end)));
    }

    fn admits(&mut self, plot: &mut Plot, _: Role, input: &Input, _: &mut Vec<Output>) -> bool {
        let Input::Message { message: Message::Link(message), .. } = input else { return true };
        if let LinkMessage::Batch(envelope) = message
            && self.back.is_none()
            && !self.sent.is_empty()
            && let Some(withdrawal) =
                envelope.batch.messages.iter().find(|it| !it.present && plot.concerns(&it.tuple))
        {
            plot.told_at(plot.position, &withdrawal.tuple);
            let hold_ms = plot.cluster.roster().timing.hold_ms;
            self.back = Some(self.clock.plus_ms(hold_ms * (MAX_UNLOGGED_HOLDS + 2)));
        }
        !self.is_away()
    }

    fn outputs(&mut self, plot: &mut Plot, role: Role, _: Now, out: &mut Vec<Output>) {
        if role != Role::Owner || !self.is_away() || self.clock < self.next_heartbeat {
            return;
        }
        self.next_heartbeat = self.clock.plus_ms(HEARTBEAT_MS);
        for (&to, &cursor) in &self.sent {
            let renewal = plot.signer.sign(Commitment::renewal(to, self.clock, cursor));
            out.push(Output::Send {
                to,
                message: Message::Link(LinkMessage::Renewal(vec![renewal])),
            });
        }
    }
}

impl FeignAbsence {
    fn is_away(&self) -> bool {
        self.back.is_some_and(|back| self.clock < back)
    }
}
