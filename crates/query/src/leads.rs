//! Asks the notaries how far the cluster's time was ahead of real time.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inquest_net::{CallError, Client, Lead, Refusal, Request, Response, Shifts};
use inquest_roster::Time;
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout_at};

use crate::liveness::is_down;

/// A smaller lead is within what dates and clocks may be off by anyway.
const MIN_LEAD_MS: u64 = 2_000;
/// A write that was confirmed by some real time must not be missed for the jitter in a lead.
const SLACK_MS: u64 = 250;
const MAX_ASKED: usize = 15;
const PATIENCE: Duration = Duration::from_secs(6);
/// How long the rest are waited for, once most have replied or one knows of no lead.
const GRACE: Duration = Duration::from_secs(1);
const REUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Leads(tokio::sync::Mutex<Option<Arc<Poll>>>);

struct Poll {
    asked: usize,
    /// With the asker's clock when each came.
    replies: Vec<(Shifts, Time)>,
    ended: Instant,
}

impl Leads {
    pub async fn at(&self, client: &Client, times: [Time; 2]) -> [Lead; 2] {
        let mut known = self.0.lock().await;
        let poll = match known.clone().filter(|poll| poll.ended.elapsed() < REUSE) {
            Some(poll) => poll,
            None => known.insert(Arc::new(Poll::take(client).await)).clone(),
        };
        times.map(|real| poll.lead_at(real))
    }
}

impl Poll {
    async fn take(client: &Client) -> Self {
        let mut notaries = client.rosters().duties().notaries().to_vec();
        notaries.shuffle(&mut rand::rng());
        notaries.sort_by_cached_key(|&node| is_down(client, node));
        notaries.truncate(MAX_ASKED);
        let mut deadline = Instant::now() + PATIENCE;
        let mut calls: FuturesUnordered<_> =
            notaries.iter().map(|&node| client.call(node, &Request::Shifts)).collect();
        let (mut replies, mut calm) = (Vec::new(), 0);
        while 2 * calm < notaries.len()
            && let Ok(Some(reply)) = timeout_at(deadline, calls.next()).await
        {
            if let Ok(Response::Shifts(shifts)) = reply {
                let now = Time::now();
                calm += usize::from(never_led(&shifts, now));
                replies.push((shifts, now));
            } else if let Err(CallError::Refused(Refusal::Invalid(_))) = reply {
                // An earlier release keeps no notes.
                calm += 1;
            }
            if calm > 0 || 2 * replies.len() > notaries.len() {
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
        Self { asked: notaries.len(), replies, ended: Instant::now() }
    }

    /// Liars cannot move a question, which takes most of those who were asked. Most of those who
    /// replied are enough for a doubt.
    fn lead_at(&self, real: Time) -> Lead {
        let leads = self.replies.iter().map(|(shifts, now)| lead_by(shifts, real, *now));
        let mut leads: Vec<_> = leads.filter(|lead| lead.ms >= MIN_LEAD_MS).collect();
        if 2 * leads.len() <= self.replies.len() {
            return Lead::default();
        }
        leads.sort_unstable_by_key(|lead| lead.ms);
        let is_skipped = 2 * leads.iter().filter(|lead| lead.is_skipped).count() > self.asked;
        Lead { ms: leads[leads.len() / 2].ms.saturating_add(SLACK_MS), is_skipped }
    }
}

/// The asker's clock alone decides about a time that was skipped. Any other is in doubt only as far
/// as the node's clock agrees, so that one slow clock does not put all history in doubt.
fn lead_by(shifts: &Shifts, real: Time, now: Time) -> Lead {
    let own_ms = own_lead_ms(shifts, now);
    let agreed_ms = std::cmp::min_by_key(own_ms, shifts.lead_ms, |ms| ms.unsigned_abs());
    // A slow reply makes the asker's measure too small, and never the node's.
    let is_same = (0..MIN_LEAD_MS.cast_signed()).contains(&shifts.lead_ms.saturating_sub(own_ms));
    let (own_ms, agreed_ms) =
        if is_same { (shifts.lead_ms, shifts.lead_ms) } else { (own_ms, agreed_ms) };
    let own = shifts.lead_at(real, own_ms);
    if own.is_skipped { own } else { shifts.lead_at(real, agreed_ms) }
}

fn own_lead_ms(shifts: &Shifts, now: Time) -> i64 {
    shifts.date.map_or(shifts.lead_ms, |date| date.ms_after(now))
}

/// Whether no time has a lead by this node's word.
fn never_led(shifts: &Shifts, now: Time) -> bool {
    let present_ms = own_lead_ms(shifts, now).max(shifts.lead_ms);
    shifts.greatest_lead_ms(present_ms) < MIN_LEAD_MS.cast_signed()
}

#[cfg(test)]
mod tests {
    use inquest_net::{Shift, ShiftKind};

    use super::*;

    const NOW: Time = Time(1_800_000_000_000);
    const LEAD_MS: u64 = 60_000;

    fn poll(ahead: usize, right: usize) -> Poll {
        let (from, gained_ms) = (NOW.minus_ms(10_000), LEAD_MS.cast_signed());
        let leap = Shift { from, until: from.plus_ms(LEAD_MS), gained_ms, kind: ShiftKind::Leap };
        let (date, shifts) = (Some(NOW.plus_ms(LEAD_MS)), vec![leap]);
        let mut replies = vec![Shifts { since: Time(0), shifts, date, lead_ms: gained_ms }; ahead];
        replies.extend(vec![Shifts { date: Some(NOW), ..Shifts::default() }; right]);
        let replies = replies.into_iter().map(|shifts| (shifts, NOW)).collect();
        Poll { asked: 7, replies, ended: Instant::now() }
    }

    #[test]
    fn only_most_of_the_notaries_move_a_question() {
        let ms = LEAD_MS + SLACK_MS;
        assert_eq!(poll(3, 4).lead_at(NOW), Lead::default());
        assert_eq!(poll(2, 0).lead_at(NOW), Lead { ms, is_skipped: false });
        assert_eq!(poll(4, 3).lead_at(NOW), Lead { ms, is_skipped: true });
        assert_eq!(poll(7, 0).lead_at(NOW.minus_ms(11_000)), Lead::default());
    }

    #[test]
    fn an_asker_with_a_slow_clock_doubts_no_history() {
        let mut slow = poll(0, 7);
        slow.replies.iter_mut().for_each(|(_, now)| *now = now.minus_ms(LEAD_MS));
        assert_eq!(slow.lead_at(NOW.minus_ms(2 * LEAD_MS)), Lead::default());
    }
}
