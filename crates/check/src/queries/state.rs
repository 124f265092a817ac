//! What a node says that it held at the end of a window. The verdict has `rule` check it.

use inquest_log::{Read, Record};
use inquest_rules::{Cause, Pattern};

use super::changes::{MAX_VERSIONS, SNAPSHOTS_FOR_ALL, recent_versions, versions};
use crate::{Scope, View};

/// How many tuples of a pattern have their supports listed.
const MAX_FOLLOWED: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct State {
    /// In key order.
    pub held: Vec<Record>,
    /// The keys that these rest on.
    pub supports: Vec<Pattern>,
    /// The last removal of one of the keys, if that was in the window or shortly before it.
    pub removal: Option<Record>,
}

impl State {
    pub(super) fn read(view: &View, scope: &Scope, pattern: &Pattern) -> Read<Self> {
        let end = view.position_after(scope.to)?;
        if end == 0 {
            return Ok(Self::default());
        }
        let (program, _) = view.rules_at(end - 1)?;
        let mut held: Vec<_> = view.live(pattern, end)?.into_iter().map(|(_, r)| r).collect();
        held.retain(|record| {
            record.entry.event().is_some_and(|e| e.present && pattern.matches(&e.tuple))
        });
        let mut state = Self::default();
        for event in held.iter().take(MAX_FOLLOWED).filter_map(|record| record.entry.event()) {
            let Cause::Rule { support, .. } = &event.cause else { continue };
            let mut support = support.clone();
            // A send lags the state, so it rests on what gives it now, if anything does.
            if event.tuple.is_outgoing()
                && let Some(key) = program.pattern_of_key(event.tuple.key())
            {
                let owed = program.evaluate(view.node(), &key, &mut view.facts(end))?;
                let owed = owed.into_iter().next().filter(|owed| owed.tuple == event.tuple);
                support = owed.map(|owed| owed.support).unwrap_or_default();
            }
            for &cause in support.iter().take(MAX_FOLLOWED).filter(|&&cause| cause < end) {
                let key = view.cause(cause)?.entry.key();
                state.supports.extend(key.and_then(|(key, _)| program.pattern_of_key(&key)));
            }
        }
        if !scope.is_instant() || (held.is_empty() && pattern.is_outgoing()) {
            let start = view.position_after(scope.from.minus_ms(1))?;
            let mut removal = versions(view, pattern, start..end, MAX_VERSIONS)?.0;
            removal.retain(|version| !version.live);
            if removal.is_empty() && held.is_empty() {
                removal = recent_versions(view, pattern, end, 1, SNAPSHOTS_FOR_ALL)?.0;
            }
            state.removal = removal.last().map(|last| view.cause(last.position)).transpose()?;
        }
        Ok(Self { held, ..state })
    }
}
