//! Which of the prefixes that cover an address have to be checked.
//!
//! An address has 33 or 129 of them, and nearly all never existed. Holding each against each peer
//! would take hundreds of questions. So a peer is asked once which of them it sent anything for.

use std::collections::BTreeSet;

use inquest_log::Read;
use inquest_roster::NodeId;
use inquest_rules::Pattern;
use inquest_sealed::history::all_versions;
use inquest_sealed::rule::{Replay, earliest_send, is_quiet};
use inquest_sealed::{Scope, View, Window};

use super::LogQuery;

#[derive(Debug, Default)]
pub struct Covering {
    /// Longest first, down to one that stood throughout and so hid the rest. Each says whether it
    /// is blank: the rules agree with the node's index, and read no belief to do so.
    pub prefixes: Vec<(Pattern, bool)>,
    /// The peers that could have sent something for the blank ones, and what to ask each.
    pub questions: Vec<(NodeId, LogQuery)>,
}

impl Covering {
    pub(super) fn read(
        view: &View,
        scope: &Scope,
        Window { keys, from, to }: &Window,
    ) -> Read<Self> {
        let span = view.position_after(from.minus_ms(1))?..view.position_after(*to)?;
        let (mut prefixes, mut sends) = (Vec::new(), BTreeSet::new());
        for prefix in keys.covering() {
            let stood = !view.indexed(&prefix, span.start)?.is_empty();
            let changes = all_versions(view, &prefix, span.clone())?;
            let mut unheard = None;
            if !stood && changes.is_empty() {
                let window = Window { keys: prefix.clone(), from: *from, to: *to };
                unheard = unheard_sends(view, &Replay::of_interval(view, &window)?, &prefix, keys);
            }
            prefixes.push((prefix, unheard.is_some()));
            sends.extend(unheard.into_iter().flatten());
            if stood && changes.iter().all(|change| change.live) {
                break;
            }
        }
        let from = earliest_send(view.longest_transit_at(scope.to)?, scope, *from);
        let ask = |keys| {
            let window = Box::new(Window { keys, from, to: *to });
            LogQuery::SentCovering { window, longest: prefixes.len() as u8 }
        };
        let questions = sends.into_iter().map(|(peer, keys)| (peer, ask(keys))).collect();
        Ok(Self { prefixes, questions })
    }

    pub(super) fn follow_ups(&self, node: NodeId, window: &Window) -> Vec<(NodeId, LogQuery)> {
        let used = self.prefixes.iter().filter(|(_, is_blank)| !is_blank);
        let replays =
            used.map(|(keys, _)| (node, LogQuery::interval(keys, window.from, window.to)));
        replays.chain(self.questions.iter().cloned()).collect()
    }
}

/// If a replay of `prefix` holds as long as some sends were never made: their senders, and their
/// keys with the address in place of the prefix.
fn unheard_sends(
    view: &View,
    replay: &Replay,
    prefix: &Pattern,
    address: &Pattern,
) -> Option<Vec<(NodeId, Pattern)>> {
    if replay.is_false || !replay.strangers.is_empty() {
        return None;
    }
    let sends = replay.beliefs.iter().map(|beliefs| {
        let keys = beliefs.keys.mirrored(view.node()).with_address_for(prefix, address)?;
        beliefs.records.is_empty().then_some((beliefs.peer, keys))
    });
    sends.collect()
}

/// Among the `longest` prefixes that cover an address, the places of those that are not quiet.
pub(super) fn sent_covering(view: &View, window: &Window, longest: u8) -> Read<Vec<u8>> {
    let mut places = Vec::new();
    for (place, keys) in (0..longest).zip(window.keys.covering()) {
        places.extend((!is_quiet(view, &Window { keys, ..*window })?).then_some(place));
    }
    Ok(places)
}
