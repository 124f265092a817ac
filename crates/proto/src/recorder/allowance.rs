//! Pushes a flood back to where it comes from.
//!
//! A node cannot tell a peer that makes up tuples from one that passes them on. So a node that is
//! filling up tells its heaviest peer how many messages it has room for. That peer keeps within it, by
//! telling its own heaviest source a little less. The tightest allowance is thus the origin's: a
//! correct one refuses more inputs, and a liar is cut off by its neighbours.
//!
//! A liar can name any allowance. So one counts only against a source that is heavy by this node's own
//! measure, and always leaves a quarter more than what stood when the peer first named one. It is
//! void if nothing stands, or far more than it allows: a correct peer would not name the first, and
//! has to cut the link for the second whatever this node does.

use inquest_roster::{NodeId, Time};

use super::room::{CROWDED, Source};
use super::scribe::LogWriter;
use super::{Moment, Recorder};
use crate::{LinkMessage, Message, Output};

/// A source is told its allowance once it has filled this much of the state, and is held to another
/// node's once it has filled the second.
const TOLD_SHARE: f64 = 1.0 / 16.0;
const HELD_SHARE: f64 = 1.0 / 4.0;
/// Each hop keeps this much in hand, for what is on its way.
const MARGIN: f64 = 31.0 / 32.0;
/// Heaviest peers can form a ring, in which an allowance would shrink without end.
const MAX_HOPS: u8 = 16;
const TELL_EVERY_MS: u64 = 250;
const LASTS_MS: u64 = 5_000;

#[derive(Clone, Copy, Debug)]
pub(super) struct Allowance {
    messages: u64,
    /// It never falls below this while the peer goes on naming one.
    least: u64,
    hops: u8,
    until: Time,
}

impl Recorder {
    pub(super) fn take_allowance(&mut self, now: Moment, from: NodeId, messages: u64, hops: u8) {
        let until = now.steady.plus_ms(LASTS_MS);
        let LogWriter { allowances, engine, .. } = &mut self.scribe;
        let sends = engine.count_sends(from) as u64;
        if sends == 0 || is_overtaken(messages, sends) {
            allowances.remove(&from);
            return;
        }
        let least = allowances.get(&from).map_or(a_quarter_more(sends), |last| last.least);
        allowances.insert(from, Allowance { messages: messages.max(least), least, hops, until });
    }

    pub(super) fn tell_allowance(&mut self, now: Moment, out: &mut Vec<Output>) {
        if now.steady < self.next_allowance {
            return;
        }
        self.next_allowance = now.steady.plus_ms(TELL_EVERY_MS);
        let scribe = &mut self.scribe;
        scribe.allowances.retain(|_, allowance| now.steady < allowance.until);
        let heaviest = scribe.room.heaviest(Source::Application, 0.0, |_| true);
        let share = scribe.room.share(heaviest);
        let Some(to) = heaviest.peer().filter(|_| share >= TOLD_SHARE) else { return };

        // By what factor its messages may grow.
        let own = ((CROWDED - scribe.fullness()) / share + 1.0, 0);
        let passed_on =
            scribe.allowances.iter().filter(|(peer, it)| **peer != to && it.hops < MAX_HOPS);
        let passed_on = passed_on.map(|(&peer, it)| {
            let growth = it.messages as f64 / scribe.engine.count_sends(peer).max(1) as f64;
            (growth.max(HELD_SHARE / share), it.hops + 1)
        });
        let (growth, hops) = passed_on.fold(own, |a, b| if b.0 < a.0 { b } else { a });
        let messages = (scribe.engine.count_beliefs(to) as f64 * growth * MARGIN) as u64;
        let message = Message::Link(LinkMessage::Allowance { messages, hops });
        out.push(Output::Send { to, message });
    }
}

impl LogWriter {
    /// Call it between steps.
    pub fn drop_overtaken_allowances(&mut self) {
        let sends = |peer| self.engine.count_sends(peer) as u64;
        self.allowances.retain(|&peer, it| !is_overtaken(it.messages, sends(peer)));
    }

    /// Whether the open step, by which `source` has added `growth`, sends a peer more than it allows.
    pub fn exceeds_allowance(&self, source: Source, growth: f64) -> bool {
        let is_exceeded = |(&peer, allowance): (&NodeId, &Allowance)| {
            Some(peer) != source.peer()
                && self.engine.count_sends(peer) as u64 > allowance.messages
                && self.engine.pending_peers().contains(&peer)
        };
        self.room.share(source) + growth >= HELD_SHARE && self.allowances.iter().any(is_exceeded)
    }
}

fn is_overtaken(allowed: u64, sends: u64) -> bool {
    sends > a_quarter_more(allowed)
}

fn a_quarter_more(messages: u64) -> u64 {
    messages.saturating_add(messages / 4)
}
