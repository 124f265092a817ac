//! What the nodes that the roster has excluded had of an input. Their logs end before the window
//! does, so each is read as far as it goes.

use inquest_log::Read;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Pattern;
use inquest_sealed::{Scope, View};

use super::{held_before, removal, roster_at};
use crate::queries::Loss;

/// The last that a log has of an input.
#[derive(Debug)]
pub enum Left {
    Standing(Position),
    Withdrawn(Position),
    /// With the time at which the search stopped short of the lookback.
    Nothing(Option<Time>),
    Lost(Loss),
}

impl Left {
    pub(super) fn read(view: &View, scope: &Scope, input: &Pattern) -> Read<Self> {
        if let Some(held) = held_before(view, input, view.position_after(scope.to)?)?.first() {
            return Ok(Self::Standing(held.position));
        }
        let removal = removal(view, scope, input)?;
        Ok(match (removal.position, removal.unsearched) {
            (Some(position), _) => Self::Withdrawn(position),
            (None, None) => Loss::before(view, scope.to)?.map_or(Self::Nothing(None), Self::Lost),
            (None, cut) => Self::Nothing(cut),
        })
    }
}

/// The nodes that this log's rosters excluded within the lookback or the window.
pub(super) fn departed(view: &View, scope: &Scope) -> Read<Vec<NodeId>> {
    let last = roster_at(view, scope.to)?;
    if last.active().count() == last.nodes.len() {
        return Ok(Vec::new());
    }
    // A log that begins after the cutoff does not show which roster held then.
    let first = if view.floor == 0 { 0 } else { roster_at(view, scope.cutoff())?.version };
    Ok(view.cluster.rosters().left_between(first, last.version))
}
