//! Keeps a copy from taking the room that its node needs for more pressing work.
//!
//! A spare fetches the old blocks of a log only if all of them fit, beside what its node has yet to fetch of other
//! logs. The log's keepers tell the size. They may lie or be silent, so each reply must fit as well.
//! When room gets short, a spare deletes the old blocks that the owner and two witnesses vouch for.

use inquest_roster::{COPIES, NodeId, Time};
use inquest_store::Purpose;

use super::Replica;
use crate::copies::witness::Context;
use crate::copies::witness::disposal::Surplus;
use crate::copies::{CopyMessage, Span};

/// How long a spare waits to be told the size of a log, and how often it asks again.
const SIZE_WAIT_MS: u64 = 2_000;
const SIZE_LASTS_MS: u64 = 60_000;
/// How often a keeper tells the owner that the log does not fit.
const TELL_OWNER_MS: u64 = 4_000;
/// The copy is measured again after this long for each of its files.
const MEASURE_MS_PER_FILE: u64 = 200;
const LARGE_RECORD_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub(super) struct Room {
    /// The size of this copy, and when to measure it again.
    held: (u64, Time),
    /// When the keepers were last asked for the size of a whole copy.
    asked: Option<Time>,
    /// The least that one of them has answered, and when.
    whole: Option<(u64, Time)>,
    /// The size of the last blocks that the owner needs, and that did not fit.
    refused_bytes: u64,
    /// The same for old blocks.
    refused_old_bytes: u64,
    told_owner: Time,
    shedding: Option<Surplus>,
}

impl Replica {
    /// Only a complete copy tells how large the log is.
    pub fn asked_for_size(&mut self, asker: NodeId, context: &mut Context) {
        if self.store.head().is_some_and(|tail| self.store.is_complete_up_to(&tail.body)) {
            let bytes = self.held_bytes(context.now);
            context.send(asker, CopyMessage::Size(self.store.owner(), bytes));
        }
    }

    pub fn told_size(&mut self, keeper: NodeId, bytes: u64, context: &Context) {
        let Some(asked) = self.room.asked else { return };
        if self.sources(context).asked.contains(&keeper) {
            let known = self.room.whole.filter(|&(_, at)| at >= asked);
            self.room.whole = Some((known.map_or(bytes, |it| it.0.min(bytes)), context.now));
            self.repair.hurry(context.now);
        }
    }

    /// Whether this node can go on taking the blocks that the owner needs.
    pub(super) fn has_room_for_offers(&mut self, context: &Context) -> bool {
        !self.is_spare(context) || self.fits(Purpose::StandIn, self.room.refused_bytes, context)
    }

    /// Whether blocks of this size may be stored. If so, they count as stored.
    pub(super) fn take_room(&mut self, bytes: u64, context: &Context) -> bool {
        let fits = match self.is_urgent() {
            true => !self.is_spare(context) || self.fits(Purpose::StandIn, bytes, context),
            false => self.history_purpose(context).is_none_or(|it| self.fits(it, bytes, context)),
        };
        let refused = if fits { 0 } else { bytes };
        match self.is_urgent() {
            true => self.room.refused_bytes = refused,
            false => self.room.refused_old_bytes = refused,
        }
        self.room.held.0 += bytes - refused;
        fits
    }

    /// Whether old blocks may be fetched. If so, it claims the room for all that are lacking.
    pub(super) fn claim_room_for_history(&mut self, context: &mut Context) -> bool {
        if self.is_whole() {
            return true;
        }
        let (owner, now) = (self.store.owner(), context.now);
        let is_short = self.is_too_short_to_matter();
        if !is_short && self.room.asked.is_none_or(|at| now.ms_since(at) >= SIZE_LASTS_MS) {
            self.room.asked = Some(now);
            for keeper in self.sources(context).asked.into_iter().take(2 * COPIES) {
                context.send(keeper, CopyMessage::AskSize(owner));
            }
        }
        let is_told = is_short
            || self.room.whole.is_some()
            || self.room.asked.is_some_and(|at| now.ms_since(at) >= SIZE_WAIT_MS);
        let fits = (is_told || !self.is_spare(context)) && !self.is_cramped(context);
        let lacking = if fits { self.lacking_bytes(now) } else { 0 };
        context.backfill.claim(owner, lacking, now);
        // What it has already takes no room.
        while !fits && self.store.survey() {}
        fits
    }

    /// Whether it has tried to become whole, and [cannot](Self::is_cramped).
    pub fn has_waited_for_room(&mut self, context: &Context) -> bool {
        self.room.asked.is_some() && self.is_cramped(context)
    }

    /// Whether the copy cannot become whole for want of room.
    pub fn is_cramped(&mut self, context: &Context) -> bool {
        let Some(purpose) = self.history_purpose(context).filter(|_| !self.is_whole()) else {
            return false;
        };
        let (now, mut space) = (context.now, self.store.space());
        let mut bytes = self.room.refused_old_bytes;
        if purpose == Purpose::CopyHistory {
            bytes = bytes.max(self.lacking_bytes(now));
            space = space.less(context.backfill.claimed_beside(self.store.owner(), now));
        }
        !space.fits(purpose, self.held_bytes(now), bytes)
    }

    /// Call it about once a second.
    pub(super) fn tend_room(&mut self, context: &mut Context) {
        let owner = self.store.owner();
        if self.is_whole() || !self.is_on_duty() && owner != context.me {
            context.backfill.claim(owner, 0, context.now);
        }
        if self.is_witnessing()
            && context.now.ms_since(self.room.told_owner) >= TELL_OWNER_MS
            && let Some((whole, _)) = self.room.whole.filter(|_| self.is_cramped(context))
        {
            self.room.told_owner = context.now;
            context.send(owner, CopyMessage::Cramped(whole));
        }
        let is_in_the_way = self.is_witnessing()
            && self.is_spare(context)
            && self.store.has_files_before(self.base)
            && !self.fits(Purpose::KeepHistory, 0, context);
        if !is_in_the_way {
            return self.room.shedding = None;
        }
        // Two spares must not delete on each other's word.
        let line = context.cluster.rosters().duties().witness_line(owner);
        let keepers = self.store.keepers();
        let ahead = line.take_while(|&it| it != context.me).filter(|it| keepers.contains(it));
        let vouchers = Vec::from_iter([owner].into_iter().chain(ahead).take(COPIES));
        if vouchers.len() == COPIES {
            let shedding = self.room.shedding.get_or_insert_with(|| Surplus::new(context.now));
            shedding.inquire_of(&self.store, &vouchers, context);
        }
    }

    pub(super) fn shed_if_vouched(&mut self, keeper: NodeId, span: &Span, context: &mut Context) {
        if self.is_witnessing()
            && self.room.shedding.as_mut().is_some_and(|it| it.vouched(keeper, span))
        {
            let log = context.cluster.roster().name(span.owner);
            match self.store.shed(self.base.min(span.head.blocks)) {
                Ok(()) => tracing::warn!(%log, "short of room; deleted a spare copy's old blocks"),
                Err(error) => tracing::error!("{error}"),
            }
            (self.room.held, self.room.shedding) = Default::default();
            self.acknowledge(context);
        }
    }

    /// Whether it would fit even with very large records. Its size is then not worth a round trip.
    fn is_too_short_to_matter(&self) -> bool {
        let head = self.target.or(self.store.head().map(|tail| tail.body));
        let items = head.map_or(u64::MAX, |it| it.end.saturating_add(it.blocks));
        self.store.space().fits(Purpose::CopyHistory, 0, items.saturating_mul(LARGE_RECORD_BYTES))
    }

    /// The node's own log is always repaired.
    fn history_purpose(&self, context: &Context) -> Option<Purpose> {
        let purpose = if self.is_spare(context) { Purpose::CopyHistory } else { Purpose::Refill };
        (self.store.owner() != context.me).then_some(purpose)
    }

    fn is_spare(&self, context: &Context) -> bool {
        self.store.owner() != context.me && !self.is_first_in_line(context)
    }

    fn fits(&mut self, purpose: Purpose, bytes: u64, context: &Context) -> bool {
        self.store.space().fits(purpose, self.held_bytes(context.now), bytes)
    }

    fn lacking_bytes(&mut self, now: Time) -> u64 {
        self.room.whole.map_or(0, |(whole, _)| whole.saturating_sub(self.held_bytes(now)))
    }

    pub fn held_bytes(&mut self, now: Time) -> u64 {
        if now >= self.room.held.1 {
            let rest_ms = MEASURE_MS_PER_FILE * self.store.files().len() as u64;
            self.room.held = (self.store.bytes(), now.plus_ms(rest_ms));
        }
        self.room.held.0
    }
}
