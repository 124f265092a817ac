//! What a node says that it held at the end of a window. The verdict has `rule` check it.

use inquest_log::{Read, Record};
use inquest_roster::Position;
use inquest_rules::Pattern;
use inquest_sealed::{Scope, View};

#[derive(Debug, Default)]
pub struct State {
    /// In key order.
    pub held: Vec<Record>,
}

impl State {
    pub(super) fn read(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Self> {
        Ok(Self { held: held_before(view, pattern, view.position_after(scope.to)?)? })
    }
}

/// The records that match before a position, in key order.
pub(super) fn held_before(view: &View, pattern: &Pattern, end: Position) -> Read<Vec<Record>> {
    if end == 0 {
        return Ok(Vec::new());
    }
    let matches = |record: &Record| {
        record.entry.event().is_some_and(|event| event.present && pattern.matches(&event.tuple))
    };
    Ok(view.live(pattern, end)?.into_iter().map(|(_, record)| record).filter(matches).collect())
}
