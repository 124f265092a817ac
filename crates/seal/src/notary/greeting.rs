//! Asking other notaries where they stand: all of them on waking, then a few a second for their clocks.

use inquest_check::seal::Phase;
use inquest_roster::{NodeId, Time};

use super::Notary;
use crate::{Message, Standing};

pub(super) struct Greeting {
    /// A nonce is this plus the time of asking, so a reply dates itself, and no earlier run's fits.
    salt: u64,
    started: Time,
    pub due: Time,
    turn: usize,
    /// When every clock may next be read again at once.
    doubt_at: Time,
}

const READ_CLOCKS_MS: u64 = 1_000;
/// Every clock is read again within this many turns.
const TURNS_FOR_ALL_CLOCKS: usize = 128;
/// The same while the clocks slew. An old reading would hold this one back.
const TURNS_WHILE_SLEWING: usize = 8;
const DOUBT_MS: u64 = 5_000;

impl Greeting {
    pub fn new(salt: u64, now: Time) -> Self {
        Self { salt, started: now, due: now, turn: salt as u16 as usize, doubt_at: now }
    }
}

impl Notary {
    pub(super) fn greet(&mut self) {
        if self.now.steady < self.greeting.due {
            return;
        }
        let notaries = self.height.committee.notaries.clone();
        self.clocks.review_apart(&self.height.committee, self.now);
        let (asked, wait_ms): (Vec<_>, _) = match &self.waking {
            _ if self.clocks.is_apart() => (notaries.iter().collect(), READ_CLOCKS_MS),
            Some(waking) => {
                let height = self.height.number;
                let unheard = notaries
                    .iter()
                    .filter(|&&it| waking.wants_to_hear(it, height) || !self.clocks.has_read(it));
                (unheard.collect(), self.height.intervals.repeat_ms())
            }
            None => {
                let count = notaries.len().div_ceil(match self.clocks.is_slewing(self.now) {
                    true => TURNS_WHILE_SLEWING,
                    false => TURNS_FOR_ALL_CLOCKS,
                });
                self.greeting.turn = (self.greeting.turn + count) % notaries.len();
                (
                    notaries.iter().cycle().skip(self.greeting.turn).take(count).collect(),
                    READ_CLOCKS_MS,
                )
            }
        };
        self.greeting.due = self.now.steady.plus_ms(wait_ms);
        asked.into_iter().for_each(|&notary| self.hello(notary));
        self.skip_if_unsafe();
    }

    /// A proposal's time looked wrong, and the fault may be in old readings.
    pub(super) fn doubt_clocks(&mut self) {
        if self.greeting.doubt_at <= self.now.steady {
            self.greeting.doubt_at = self.now.steady.plus_ms(DOUBT_MS);
            self.height.committee.notaries.clone().iter().for_each(|&notary| self.hello(notary));
        }
    }

    pub(super) fn tell_step(&mut self) {
        if let Some(wall) = self.clocks.held_step(self.now).filter(|_| self.is_seated()) {
            self.broadcast(&Message::Stepped(wall));
        }
    }

    pub(super) fn on_stepped(&mut self, from: NodeId, wall: Time) {
        if self.clocks.hear_step(from, wall, &self.height.committee, self.now) {
            self.doubt_clocks();
        }
    }

    pub(super) fn on_hello(&mut self, from: NodeId, nonce: u64, theirs: (u64, Option<u32>)) {
        // It asks nothing in return either, or two that listen would go on asking each other.
        if self.listening.is_some() && self.is_seated() || self.is_barred() {
            return;
        }
        let height = &self.height;
        let standing = Standing {
            nonce,
            clock: self.clocks.own(self.now),
            height: height.number,
            round: height.wished,
            locked: height.lock.is_some(),
            lock: height.lock.clone().filter(|_| theirs < (height.number, height.locked_round())),
        };
        let reply =
            if self.timekeeping.doubts_start() { Message::Unsure } else { Message::Standing };
        self.send(from, reply(Box::new(standing)));
        // Wishes are repeated ever more seldom, so this is the first sign that a cut has ended.
        if self.is_seated() && !self.holds_back() && self.awaits_wish_of(from, theirs.0) {
            self.send(
                from,
                Message::Wish { height: self.height.number, round: self.height.wished },
            );
        }
        if self.is_seated() && self.waking.as_ref().is_some_and(|waking| !waking.has_heard(from)) {
            self.hello(from);
        }
    }

    pub(super) fn on_standing(&mut self, from: NodeId, standing: Standing, has_clock: bool) {
        let asked = Time(standing.nonce.wrapping_sub(self.greeting.salt));
        if !(self.greeting.started..=self.now.steady).contains(&asked) {
            return;
        }
        self.handover.hear(from, self.now.steady);
        self.congestion.peers = self.height.committee.notaries.len().saturating_sub(1);
        self.congestion.note_reply(from, asked, self.now.steady);
        if has_clock {
            self.clocks.read(from, standing.clock, asked, self.now);
            self.clocks.keep_near_median(&self.height.committee, self.now);
        }
        if let Some(waking) = &self.waking {
            let rank = |lock: &crate::Quorum| (lock.header.height, lock.votes.round);
            let best = waking.lock.as_deref().map(rank);
            // One that is earlier than the tip is past, or else of a history that was given up.
            let is_open = |lock: &crate::Quorum| lock.header.time > self.tip.header().time;
            let later = standing.lock.clone().filter(|it| Some(rank(it)) > best && is_open(it));
            if later.as_ref().is_some_and(|lock| !self.is_genuine(from, Phase::Prevote, lock)) {
                return;
            }
            if let Some(waking) = &mut self.waking {
                waking.hear(from, &standing);
                waking.lock = later.or(waking.lock.take());
            }
            self.adopt_shown_lock();
            self.skip_if_unsafe();
            self.note_wish(from, standing.height, standing.round);
        }
    }

    pub(super) fn adopt_shown_lock(&mut self) {
        let time = self.tip.header().time;
        self.waking.iter_mut().for_each(|it| _ = it.lock.take_if(|it| it.header.time <= time));
        let shown = self.waking.as_ref().and_then(|waking| waking.lock.clone());
        if let Some(lock) = shown.filter(|lock| lock.header.height == self.height.number)
            && self.takes_part()
        {
            self.lock_on(lock);
        }
    }

    pub(super) fn note_height_found(&mut self) {
        let known = self.latest_known().height;
        if self.holds_back() {
            self.waking.iter_mut().for_each(|waking| waking.found = known.saturating_add(1));
        }
    }

    /// Whether no earlier run of this notary can have voted in this round.
    pub(super) fn may_vote(&mut self) -> bool {
        let (height, is_barred) = (&self.height, self.is_barred());
        self.waking.take_if(|waking| {
            !is_barred && waking.clears(&height.committee, height.number, height.round.number)
        });
        self.waking.is_none()
    }

    /// Wishes for the next round if this notary may not vote in this one, but could in a later one.
    pub(super) fn skip_if_unsafe(&mut self) {
        let height = &self.height;
        if let Some(waking) = self.waking.as_ref().filter(|_| self.is_seated())
            && height.wished == height.round.number
            && waking.clears(&height.committee, height.number, u32::MAX)
            && !waking.clears(&height.committee, height.number, height.round.number)
        {
            self.give_up();
        }
    }

    pub(super) fn hello(&mut self, notary: NodeId) {
        if notary != self.me() {
            let nonce = self.greeting.salt.wrapping_add(self.now.steady.0);
            let (height, locked) = (self.height.number, self.height.locked_round());
            self.congestion.note_asked(notary, self.now.steady);
            self.send(notary, Message::Hello { nonce, height, locked });
        }
    }
}
