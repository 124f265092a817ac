//! What a node held at the end of a window, checked as if the question were a step there.

use inquest_log::{Key, Read, Record};
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Pattern, Support, Tuple};

use super::changes::{MAX_VERSIONS, SNAPSHOTS_FOR_ALL, recent_versions, versions};
use super::scrutiny::{Scrutinised, Scrutiny};
use super::{Rigour, first_that_holds};
use crate::{Claim, Scope, View};

/// How many tuples of a pattern have their supports listed, and their sends checked.
const MAX_FOLLOWED: usize = 64;

/// How many of the messages that a state rests on are checked at their senders in turn.
const MAX_UPSTREAM: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct State {
    /// In key order.
    pub held: Vec<Record>,
    /// The keys that these rest on.
    pub supports: Vec<Pattern>,
    /// The last removal of one of the keys, if that was in the window or shortly before it.
    pub removal: Option<Record>,
    /// The sends that the held tuples rest on, each as its sender has it.
    pub upstream: Vec<(NodeId, Pattern)>,
    pub checked: Scrutinised,
}

impl State {
    pub(super) fn read(
        view: &View,
        scope: &Scope,
        pattern: &Pattern,
        rigour: Rigour,
    ) -> Read<Self> {
        let end = view.position_after(scope.to)?;
        if end == 0 {
            return Ok(Self::default());
        }
        let mut scrutiny = Scrutiny::between_steps(view, end, scope.to, rigour)?;
        let mut held: Vec<_> = view.live(pattern, end)?.into_iter().map(|(_, r)| r).collect();
        // What is shown is proven, whatever the node says that it believed.
        let said = scrutiny.live(pattern)?.iter().map(|record| record.position);
        let mut differs = !said.eq(held.iter().map(|record| record.position));
        held.retain(|record| {
            record.entry.event().is_some_and(|e| e.present && pattern.matches(&e.tuple))
        });
        let mut state = Self::default();
        let mut cited: Vec<_> = held.iter().map(|record| record.position).collect();
        for record in held.iter().take(MAX_FOLLOWED) {
            let Some(event) = record.entry.event() else { continue };
            let Cause::Rule { support, .. } = &event.cause else { continue };
            let mut support = support.clone();
            if event.tuple.is_outgoing() {
                support = owed_support(&mut scrutiny, view, &event.tuple, end)?;
                // Nobody confirms a belief that a word leaves out, and this would shape the answer.
                differs |= rigour == Rigour::Quick && support.is_empty();
                cited.extend(&support);
            }
            for &cause in support.iter().take(MAX_FOLLOWED).filter(|&&cause| cause < end) {
                let key = view.cause(cause)?.entry.key();
                state
                    .supports
                    .extend(key.and_then(|(key, _)| scrutiny.program.pattern_of_key(&key)));
            }
        }
        if let Some(peer) =
            pattern.peer().filter(|_| rigour == Rigour::Thorough && !pattern.is_outgoing())
        {
            scrutiny.hear_silence(peer, &pattern.keys_only())?;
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
        let mut checked = scrutiny.finish(&cited)?;
        checked.doubtful |= differs;
        let relied =
            checked.heard.iter().filter(|heard| heard.relied_on.is_some()).take(MAX_UPSTREAM);
        state.upstream =
            relied.map(|heard| (heard.peer, heard.pattern.mirrored(view.node()))).collect();
        Ok(Self { held, checked, ..state })
    }
}

/// What a standing send rests on now. Nothing, if the rules no longer give it.
fn owed_support(
    scrutiny: &mut Scrutiny,
    view: &View,
    send: &Tuple,
    end: Position,
) -> Read<Support> {
    let Some(key) = scrutiny.program.pattern_of_key(send.key()) else { return Ok(Support::new()) };
    if let Some(owed) =
        scrutiny.evaluate(&key, true)?.into_iter().next().filter(|owed| owed.tuple == *send)
    {
        return Ok(owed.support);
    }
    if let Some(claim) = unflushed(view, send, end)? {
        scrutiny.accuse([claim])?;
    }
    Ok(Support::new())
}

/// Sends lag the state until the tick ends, so they are held to the rules at the block's end.
pub(super) fn unflushed(view: &View, send: &Tuple, before: Position) -> Read<Option<Claim>> {
    let before = view.log.block_at(before.saturating_sub(1))?.positions.end;
    first_that_holds(view, [Claim::Inconsistent { key: Key::from_slice(send.key()), before }])
}
