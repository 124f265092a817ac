//! Where a why-not will go next, by the path in a message. All its nodes are asked at once. A wrong
//! guess only costs bytes.

use inquest_log::Read;
use inquest_roster::NodeId;
use inquest_rules::{Pattern, Program, Value};

use super::held_before;
use super::history::{History, row_of};
use crate::{Scope, View};

/// The most hops of one path that are asked at a time.
const MAX_HOPS: usize = 16;

/// Each node on the path in a belief after its sender, with the send that has its part of that path.
pub(super) fn sends_along(program: &Program, belief: &Pattern) -> Vec<(NodeId, Pattern)> {
    let mut values = program.pattern_values(belief).into_iter().enumerate();
    let path = values.find_map(|(column, value)| match value? {
        Value::Path(path) if path.first().copied() == belief.peer() => Some((column, path)),
        _ => None,
    });
    let Some((column, path)) = path else { return Vec::new() };
    let mut values = program.pattern_values(&belief.keys_only());
    let sends = (1..path.len().min(MAX_HOPS)).filter_map(|hop| {
        values[column] = Some(Value::Path(path[hop..].to_vec()));
        Some((path[hop], program.pattern(belief.table(), &values).ok()?.mirrored(path[hop - 1])))
    });
    sends.collect()
}

/// The last match of a send, unless there still is one.
pub(super) fn former(view: &View, scope: &Scope, send: &Pattern) -> Read<Option<Pattern>> {
    let end = view.position_after(scope.to)?;
    if !send.is_exact()
        || held_before(view, send, end)?.iter().filter_map(row_of).any(|it| send.matches(&it.1))
    {
        return Ok(None);
    }
    let last = History::new(view, scope, end).last_matches(send)?.pop();
    Ok(last.and_then(|it| view.cluster.latest_program().pattern_of(&row_of(&it.0)?.1)))
}
