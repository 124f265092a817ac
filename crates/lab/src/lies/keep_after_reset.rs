//! Logs the reset of a link, and goes on believing all that had come over it.

use inquest_roster::{NodeId, Position};
use inquest_rules::{Engine, Kind};

use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct KeepAfterReset;

impl Story for KeepAfterReset {
    fn ignores_reset(
        &mut self,
        plot: &mut Plot,
        engine: &mut Engine,
        at: Position,
        peer: NodeId,
    ) -> bool {
        let program = plot.program();
        let tables = program.tables().iter().filter(|table| table.kind == Kind::Message);
        let patterns = tables.filter_map(|table| program.pattern(table.id, &[]).ok());
        let beliefs = patterns.flat_map(|pattern| engine.select(&pattern.with_peer(peer)));
        let kept = beliefs.map(|(_, belief)| belief).find(|belief| plot.concerns(belief));
        kept.inspect(|belief| plot.told_at(at, belief)).is_some()
    }
}
