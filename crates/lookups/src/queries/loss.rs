//! A span of a log that its node has admitted to losing. No query may read it as quiet.

use std::fmt;

use inquest_log::{PageRef, Read, Unread};
use inquest_roster::{Position, Time};
use inquest_sealed::View;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Loss {
    /// Of the record that admits it. The state starts empty there.
    pub position: Position,
    /// The log is intact up to this time, unless all of it is lost.
    after: Option<Time>,
    until: Time,
}

impl Loss {
    /// The last loss that began before `time`, if it is within the lookback. In a log without one,
    /// this reads only pages that any lookup at that time does.
    pub fn before(view: &View, time: Time) -> Read<Option<Self>> {
        let Some(last) = view.block_by_time(time)?.end.checked_sub(1) else { return Ok(None) };
        let position = view.log.block_at(last)?.origin;
        if position == 0 || position < view.floor {
            return Ok(None);
        }
        let block = view.log.block_at(position)?;
        let is_total = view.log.loss_before(block.closed)? == Some(block.opened);
        Ok(Some(Self { position, after: (!is_total).then_some(block.opened), until: block.closed }))
    }

    /// The last loss that overlaps the time from `from` to `to`.
    pub fn during(view: &View, from: Time, to: Time) -> Read<Option<Self>> {
        Ok(Self::before(view, to)?.filter(|loss| from <= loss.until))
    }

    /// The total loss that took a missing page. Any other error stays as it is.
    pub fn explaining(view: &View, error: Unread) -> Read<Self> {
        let Unread::Missing(page) = error else { return Err(error) };
        let Ok(Some(lost)) = view.log.loss_before(view.head.body.closed) else { return Err(error) };
        // Nobody may have the missing page, so an asker must fetch those that tell first.
        let first = view.log.block_by_time(lost.plus_ms(1))?;
        let loss = Self { position: first.positions.start, after: None, until: first.closed };
        (page != PageRef::NONE && page.id.block < first.number).then_some(loss).ok_or(error)
    }

    /// Whether the log is whole again from a time on.
    pub fn is_over_by(&self, time: Time) -> bool {
        self.until < time
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.after {
            Some(after) => write!(f, "it lost its log from {after} to {}", self.until),
            None => write!(f, "it lost all of its log up to {}", self.until),
        }
    }
}
