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
pub(crate) const MIN_LEAD_MS: u64 = 2_000;
/// A write that was confirmed by some real time must not be missed for the jitter in a lead.
const SLACK_MS: u64 = 250;
const MAX_ASKED: usize = 15;
const PATIENCE: Duration = Duration::from_secs(6);
/// How long the rest are waited for, unless the replies so far leave a lead in doubt.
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
        let calls = notaries.iter().map(|&node| client.call(node, &Request::Shifts));
        Self::gather(calls.collect()).await
    }

    async fn gather(
        mut calls: FuturesUnordered<impl Future<Output = Result<Response, CallError>>>,
    ) -> Self {
        let (asked, latest) = (calls.len(), Instant::now() + PATIENCE);
        let (mut replies, mut calm, mut deadline) = (Vec::new(), 0, latest);
        while 2 * calm < asked
            && let Ok(Some(reply)) = timeout_at(deadline, calls.next()).await
        {
            let shifts = match reply {
                Ok(Response::Shifts(shifts)) => shifts,
                // An earlier release keeps no notes.
                Err(CallError::Refused(Refusal::Invalid(_))) => Shifts::default(),
                _ => continue,
            };
            let now = Time::now();
            calm += usize::from(never_led(&shifts, now));
            replies.push((shifts, now));
            // Liars may just be the first to reply.
            let is_doubtful = (replies.len() / 2 + 1..=asked / 2).contains(&(replies.len() - calm));
            deadline = if is_doubtful { latest } else { deadline.min(Instant::now() + GRACE) };
        }
        Self { asked, replies, ended: Instant::now() }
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
        let ms = leads[leads.len() / 2].ms.saturating_add(SLACK_MS);
        Lead { ms, is_skipped, is_doubtful: 2 * leads.len() <= self.asked }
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
        assert_eq!(poll(2, 0).lead_at(NOW), Lead { ms, is_skipped: false, is_doubtful: true });
        assert_eq!(poll(4, 3).lead_at(NOW), Lead { ms, is_skipped: true, is_doubtful: false });
        assert_eq!(poll(7, 0).lead_at(NOW.minus_ms(11_000)), Lead::default());
    }

    /// Each reply comes after its delay in milliseconds.
    async fn lead_from(replies: Vec<(u64, Result<Response, CallError>)>) -> Lead {
        let calls = replies.into_iter().map(|(delay_ms, reply)| async move {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            reply
        });
        Poll::gather(calls.collect()).await.lead_at(Time::now())
    }

    fn claim(lead_ms: i64) -> Result<Response, CallError> {
        Ok(Response::Shifts(Shifts { lead_ms, ..Shifts::default() }))
    }

    #[tokio::test(start_paused = true)]
    async fn notaries_of_an_earlier_release_outvote_a_liar() {
        let old = || (5, Err(CallError::Refused(Refusal::Invalid(String::new()))));
        let lead = lead_from(vec![(1, claim(60_000)), old(), old(), old()]).await;
        assert_eq!(lead, Lead::default());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_notaries_outvote_quick_liars() {
        let mut replies = vec![(1, claim(0)), (2, claim(60_000)), (3, claim(60_000))];
        replies.extend((0..4).map(|_| (3_000, claim(0))));
        assert_eq!(lead_from(replies).await, Lead::default());
    }

    #[test]
    fn an_asker_with_a_slow_clock_doubts_no_history() {
        let mut slow = poll(0, 7);
        slow.replies.iter_mut().for_each(|(_, now)| *now = now.minus_ms(LEAD_MS));
        assert_eq!(slow.lead_at(NOW.minus_ms(2 * LEAD_MS)), Lead::default());
    }
}
