//! A notary whose wall clock would take the cluster's time ahead first asks the fleet.
//!
//! A node can vouch for the time if its wall clock agreed with one of the last seals that it saw in
//! this run, and has not stepped since. After a reboot, more such nodes than may lie show that the
//! fleet was not off for as long as the notary's clock says. Later, its clock is followed unless most
//! nodes vouch against it.

use std::collections::BTreeMap;

use inquest_roster::{NodeId, Signer, Time};

use super::Notary;
use super::canvassing::{PATIENCE_MS, SAMPLE};
use crate::clock::{MIN_STEP_MS, Reading};
use crate::lots::Lots;
use crate::{Message, Now};

/// How often a notary asks while its wall clock is ahead. A reply counts for three times as long.
const ASK_MS: u64 = 4_000;
/// If seals disagree with a clock for this long, it has drifted, and they are not just late.
const DRIFTED_MS: u64 = 60_000;

pub(super) struct Timekeeping {
    pub agreement: Agreement,
    lots: Lots,
    /// Those who were asked, with each reply and the steady time at which it was asked for.
    replies: BTreeMap<NodeId, Option<(Option<Time>, Time)>>,
    asked: Option<Time>,
    start: Start,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Agreement {
    /// This node's wall clock when it last agreed with a seal.
    last: Option<Reading>,
    /// When the first seal after that came, on the steady clock.
    broken: Option<Time>,
}

/// Whether the clock that the notary started with is believed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Start {
    /// It came from the wall clock alone, and there is no seal yet that it could be ahead of.
    Unasked,
    AskingUntil(Time),
    Settled,
}

impl Timekeeping {
    pub fn new(signer: &Signer) -> Self {
        let (lots, replies) = (Lots::new("timekeeping", signer), BTreeMap::new());
        Self { agreement: Agreement::default(), lots, replies, asked: None, start: Start::Unasked }
    }

    /// The notary goes on from an earlier run's clock.
    pub fn settle(&mut self) {
        self.start = Start::Settled;
    }

    pub fn is_settled(&self) -> bool {
        self.start == Start::Settled
    }

    /// Meanwhile the notary neither votes nor tells others its clock.
    pub fn doubts_start(&self) -> bool {
        matches!(self.start, Start::AskingUntil(_))
    }

    /// The earliest time that more than `count` nodes vouch is not yet past.
    fn vouched(&self, count: usize, now: Now) -> Option<Time> {
        let fresh =
            self.replies.values().flatten().filter(|it| now.steady.ms_since(it.1) <= 3 * ASK_MS);
        let readings = fresh.filter_map(|&(clock, at)| Some(Reading { clock: clock?, at }));
        let mut times: Vec<_> = readings.map(|reading| reading.advanced_to(now)).collect();
        times.sort_unstable();
        times.get(count).copied()
    }
}

impl Agreement {
    pub fn see_seal(&mut self, sealed: Time, now: Now) {
        if now.wall.0.abs_diff(sealed.0) <= MIN_STEP_MS {
            *self = Self { last: Some(Reading { clock: now.wall, at: now.steady }), broken: None };
        } else if now.steady.ms_since(*self.broken.get_or_insert(now.steady)) > DRIFTED_MS {
            self.last = None;
        }
    }

    fn vouch(self, now: Now) -> Option<Time> {
        let step_ms = self.last?.advanced_to(now).0.abs_diff(now.wall.0);
        (step_ms <= MIN_STEP_MS).then_some(now.wall)
    }
}

impl Notary {
    pub(super) fn on_ask_time(&mut self, from: NodeId, asked: Time) {
        self.post(from, Message::Time { asked, wall: self.timekeeping.agreement.vouch(self.now) });
    }

    pub(super) fn on_time(&mut self, from: NodeId, asked: Time, wall: Option<Time>) {
        let (keeping, now) = (&mut self.timekeeping, self.now);
        let is_recent = (now.steady.minus_ms(ASK_MS)..=now.steady).contains(&asked);
        let Some(reply) = keeping.replies.get_mut(&from).filter(|_| is_recent) else { return };
        *reply = Some((wall, asked));
        let count = keeping.replies.len();
        self.clocks.limit(keeping.vouched(count / 2, now), 3 * ASK_MS, now);
        // A sample of a large fleet has far fewer liars than that.
        let liars = self.height.committee.max_liars.min(count / 3);
        if let Some(vouched) = keeping.vouched(liars, now).filter(|_| keeping.doubts_start())
            && self.clocks.own(now).ms_since(vouched) > MIN_STEP_MS
        {
            self.clocks.set_back_to(vouched, self.tip.header().time, now);
        }
    }

    pub(super) fn timekeeping_deadline(&self) -> Option<Time> {
        let asked = self.timekeeping.asked.filter(|_| self.timekeeping.doubts_start())?;
        Some(asked.plus_ms(self.height.intervals.repeat_ms()))
    }

    pub(super) fn ask_the_time(&mut self) {
        let (now, is_canvassing) = (self.now.steady, self.canvass.is_some());
        let has_seal = self.tip.header().height > 0 || self.shown.is_some();
        let has_step = self.is_seated() && self.clocks.is_wall_ahead(self.now);
        let keeping = &mut self.timekeeping;
        let has_all = keeping.replies.values().all(Option::is_some);
        keeping.start = match keeping.start {
            Start::Unasked if !is_canvassing => Start::Settled,
            Start::Unasked if has_seal => Start::AskingUntil(now.plus_ms(PATIENCE_MS)),
            Start::AskingUntil(end) if has_all || end <= now && !is_canvassing => Start::Settled,
            start => start,
        };
        let doubts = keeping.doubts_start();
        let wait_ms = if doubts { self.height.intervals.repeat_ms() } else { ASK_MS };
        if !(doubts || has_step) || keeping.asked.is_some_and(|at| now < at.plus_ms(wait_ms)) {
            return;
        }
        keeping.asked = Some(now);
        let roster = self.rosters.latest();
        let nodes: Vec<_> = roster.active().collect();
        keeping.replies.retain(|&node, _| roster.is_active(node));
        if keeping.replies.len() < nodes.len().min(SAMPLE) {
            // Those that it canvasses are connected already.
            let canvassed = self.canvass.as_ref().map(|it| it.sample.clone());
            let sample = canvassed.unwrap_or_else(|| keeping.lots.some(&nodes, SAMPLE));
            keeping.replies = sample.into_iter().map(|node| (node, None)).collect();
        }
        let due = keeping.replies.iter().filter(|(_, reply)| !doubts || reply.is_none());
        for node in due.map(|(&node, _)| node).collect::<Vec<_>>() {
            self.post(node, Message::AskTime { asked: now });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_has_drifted_from_the_seals_vouches_for_nothing() {
        let mut agreement = Agreement::default();
        let at = |ms| Now { steady: Time(ms), wall: Time(ms) };
        agreement.see_seal(Time(0), at(0));
        // An outage of any length leaves the last agreement standing, and so does a late seal.
        assert_eq!(agreement.vouch(at(600_000)), Some(Time(600_000)));
        agreement.see_seal(Time(1_000), at(9_000));
        assert_eq!(agreement.vouch(at(9_000)), Some(Time(9_000)));
        agreement.see_seal(Time(75_000), at(70_000));
        assert_eq!(agreement.vouch(at(70_000)), None);
    }
}
