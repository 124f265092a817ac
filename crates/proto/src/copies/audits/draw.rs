//! Who replays which span of which log, beside its witnesses.
//!
//! Witnesses follow the roster, so liars that are neighbours there witness one another. Every
//! [`DRAW_EVERY`]th seal therefore shuffles the fleet, and each node replays what the next in that
//! order has had sealed since the draw before. No owner knew that node when it wrote the span.

use std::collections::VecDeque;

use inquest_check::{Certified, Seal};
use inquest_roster::{Hash, NodeId, Position, Rosters, Time};

use super::span::Span;
use super::{AuditMessage, AuditOutput};

/// In seals, so about two minutes. Urgent writes bring seals sooner, and a node then passes draws over.
pub const DRAW_EVERY: u64 = 128;
/// A span ends at a multiple of this many records, since each costs a start from a snapshot.
const SPAN_RECORDS: Position = 1 << 18;
/// In one draw of this many it goes up to the head, so that quiet logs are replayed too.
const WHOLE_DRAW_EVERY: u64 = 8;
/// How much is replayed by a node that has missed the draw before.
const GUESSED_RECORDS: Position = 16 * SPAN_RECORDS;
const ASK_EVERY_MS: u64 = 8_000;
/// Replays start this long after their draw at the least, by when the log's keepers know of it.
const MIN_DELAY_MS: u64 = ASK_EVERY_MS + 1_000;
/// How many seals are kept for nodes that ask, and how many orders for nodes that fetch.
const KEPT_SEALS: usize = 2;
const KEPT_ORDERS: usize = 64;

pub(super) struct Draws {
    me: NodeId,
    seals: VecDeque<Certified>,
    orders: VecDeque<Vec<NodeId>>,
    /// The last draw that was not passed over.
    replayed: Option<Certified>,
    /// Whether the draw before that was seen too. If not, others may have passed that one over.
    is_in_step: bool,
    /// When the last draw came.
    heard: Option<Time>,
    next_ask: Time,
    /// Picks the notary to ask.
    turn: usize,
    asked: Option<NodeId>,
}

impl Draws {
    pub fn new(me: NodeId) -> Self {
        let (seals, orders, replayed, is_in_step) = Default::default();
        Self {
            me,
            seals,
            orders,
            replayed,
            is_in_step,
            heard: None,
            next_ask: Time(0),
            turn: me.index(),
            asked: None,
        }
    }

    pub fn next_deadline(&self) -> Time {
        self.next_ask
    }

    /// Only notaries see every seal. A node stays with one for as long as draws come on time.
    pub fn tick(&mut self, now: Time, rosters: &Rosters, out: &mut Vec<AuditOutput>) {
        if now < self.next_ask {
            return;
        }
        self.next_ask = now.plus_ms(ASK_EVERY_MS);
        let patience_ms = period_ms(rosters).saturating_add(2 * ASK_EVERY_MS);
        self.turn += usize::from(self.heard.is_none_or(|at| now.ms_since(at) > patience_ms));
        let notaries = rosters.duties().notaries();
        let notary = self.turn.checked_rem(notaries.len()).map(|index| notaries[index]);
        self.asked = notary;
        let ask = AuditMessage::AskDraw { after: self.height() };
        out.extend(notary.map(|notary| AuditOutput::Send(notary, ask)));
    }

    /// Whether `from` is this node, or has been asked and has yet to answer. A seal is costly to check.
    pub fn take_question(&mut self, from: NodeId) -> bool {
        from == self.me || self.asked.take_if(|asked| *asked == from).is_some()
    }

    /// The first seal after this height that made a draw. One who is further may be in a history
    /// that restored notaries have left, and gets the latest.
    pub fn after(&self, height: u64) -> Option<&Certified> {
        let next = self.seals.iter().find(|seal| seal.height() > height);
        next.or(self.seals.back().filter(|seal| seal.height() < height))
    }

    pub fn is_new(&self, seal: &Seal) -> bool {
        seal.header.height.is_multiple_of(DRAW_EVERY)
            && self.seals.back().is_none_or(|last| seal.header.time > last.time())
    }

    /// Whether `node` has lately been drawn for the log of `owner`.
    pub fn names(&self, node: NodeId, owner: NodeId) -> bool {
        self.orders.iter().any(|order| next_in(order, node).is_some_and(|(_, it)| it == owner))
    }

    /// Takes a [new](Self::is_new) seal. Gives what this node is to replay, and when to start.
    pub fn take(&mut self, now: Time, seal: Certified, rosters: &Rosters) -> Option<(Span, Time)> {
        self.seals.retain(|kept| kept.height() < seal.height());
        self.replayed.take_if(|kept| kept.height() >= seal.height());
        let (order, earlier) = (shuffled(&seal, rosters), self.replayed.as_ref());
        // All nodes must pass over the same draws, or some spans would fall to nobody.
        let window_ms = (period_ms(rosters) / 8 * 7).max(1);
        let window = |seal: &Certified| seal.time().0 / window_ms;
        let counts = earlier.is_none_or(|earlier| window(earlier) != window(&seal));
        let follows = |last: &Certified| seal.height() - last.height() == DRAW_EVERY;
        let is_regular =
            |last: &Certified| follows(last) && seal.time().ms_since(last.time()) >= window_ms;
        let agreed = earlier.filter(|earlier| self.is_in_step || is_regular(earlier));
        let drawn = next_in(&order, self.me).filter(|_| counts).and_then(|(place, owner)| {
            let row = seal.row(owner)?;
            let (head, whole) = (row.head.body, |end: Position| end - end % SPAN_RECORDS);
            let known =
                earlier.map_or(head.end, |it| it.row(owner).map_or(0, |row| row.head.body.end));
            let guessed = head.end.saturating_sub(GUESSED_RECORDS);
            let before = if agreed.is_some() { known } else { known.min(guessed) };
            let round = |height: u64| (height / DRAW_EVERY).div_ceil(WHOLE_DRAW_EVERY);
            let last = earlier.map_or(seal.height().saturating_sub(DRAW_EVERY), Certified::height);
            let is_whole_draw = round(last) != round(seal.height());
            let positions = whole(before)..if is_whole_draw { head.end } else { whole(head.end) };
            let sources = row.holders.iter().copied().chain([owner]).collect();
            // The fleet's replays are spread over the time until the next draw.
            let last_ms = earlier.map_or(u64::MAX, |it| seal.time().ms_since(it.time()));
            let delay_ms = period_ms(rosters).min(last_ms) / order.len() as u64 * place as u64;
            let start = now.plus_ms(MIN_DELAY_MS).plus_ms(delay_ms);
            (!positions.is_empty()).then_some((Span { owner, head, positions, sources }, start))
        });
        self.heard = Some(now);
        if counts {
            self.is_in_step = self.seals.back().map_or(seal.height() == DRAW_EVERY, follows);
            self.replayed = Some(seal.clone());
        }
        self.seals.push_back(seal);
        self.seals.drain(..self.seals.len().saturating_sub(KEPT_SEALS));
        self.orders.push_back(order);
        self.orders.drain(..self.orders.len().saturating_sub(KEPT_ORDERS));
        drawn
    }

    fn height(&self) -> u64 {
        self.seals.back().map_or(0, Certified::height)
    }
}

/// The active nodes, in an order that follows from all of the seal.
fn shuffled(seal: &Certified, rosters: &Rosters) -> Vec<NodeId> {
    let header = &seal.seal().header;
    let (seed, roster) = (header.hash(), rosters.version(header.roster_version));
    let mut order: Vec<_> = roster.iter().flat_map(|roster| roster.active()).collect();
    order.sort_by_cached_key(|node| Hash::of_value("draw", &(seed, node)).0);
    order
}

/// The place of `node` in a ring, and the node after it.
fn next_in(order: &[NodeId], node: NodeId) -> Option<(usize, NodeId)> {
    let place = order.iter().position(|&it| it == node)?;
    Some((place, order[(place + 1) % order.len()])).filter(|&(_, next)| next != node)
}

fn period_ms(rosters: &Rosters) -> u64 {
    rosters.latest().timing.seal_ms.saturating_mul(DRAW_EVERY)
}
