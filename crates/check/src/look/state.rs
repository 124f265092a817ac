//! What a node held at the end of a window, checked as if the question were a step there.

use inquest_log::{Key, Read, Record};
use inquest_roster::Position;
use inquest_rules::{Cause, Pattern, Tuple};

use super::changes::{MAX_VERSIONS, versions};
use super::first_that_holds;
use super::scrutiny::{Scrutinised, Scrutiny};
use crate::{Claim, Scope, View};

/// How many tuples of a pattern have their supports listed, and their sends checked.
const MAX_FOLLOWED: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct State {
    /// In key order.
    pub held: Vec<Record>,
    /// The keys that these rest on.
    pub supports: Vec<Pattern>,
    /// The last removal of one of the keys, since the lookback.
    pub removal: Option<Record>,
    pub checked: Scrutinised,
}

impl State {
    pub(super) fn read(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Self> {
        let end = view.log.position_after(scope.to)?;
        if end == 0 {
            return Ok(Self::default());
        }
        let mut scrutiny = Scrutiny::between_steps(view, end, scope.to)?;
        let mut held = scrutiny.live(pattern)?.to_vec();
        held.retain(|record| record.entry.event().is_some_and(|e| pattern.matches(&e.tuple)));
        let mut state = Self::default();
        for record in held.iter().take(MAX_FOLLOWED) {
            let Some(event) = record.entry.event() else { continue };
            let Cause::Rule { support, .. } = &event.cause else { continue };
            for &cause in support {
                let key = view.log.standing(cause, end)?.entry.key();
                state
                    .supports
                    .extend(key.and_then(|(key, _)| scrutiny.program.pattern_of_key(&key)));
            }
            if event.tuple.is_outgoing()
                && let Some(claim) = unflushed(view, &event.tuple, end)?
            {
                scrutiny.accuse([claim])?;
            }
        }
        if !scope.is_instant() || (held.is_empty() && pattern.is_outgoing()) {
            let start = view.log.position_after(scope.from.minus_ms(1))?;
            let mut removal = versions(view, pattern, start..end, MAX_VERSIONS)?.0;
            removal.retain(|version| !version.live);
            if removal.is_empty() && held.is_empty() {
                removal = versions(view, pattern, view.floor..end, 1)?.0;
            }
            state.removal = removal.last().map(|last| view.cause(last.position)).transpose()?;
        }
        let cited: Vec<_> = held.iter().map(|record| record.position).collect();
        Ok(Self { held, checked: scrutiny.finish(&cited)?, ..state })
    }
}

/// Sends lag the state until the tick ends, so they are held to the rules at the block's end.
pub(super) fn unflushed(view: &View, send: &Tuple, before: Position) -> Read<Option<Claim>> {
    let before = view.log.block_at(before.saturating_sub(1))?.positions.end;
    first_that_holds(view, [Claim::Inconsistent { key: Key::from_slice(send.key()), before }])
}
