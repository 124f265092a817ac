//! Asks the notaries how far the cluster's time was ahead of real time, or behind it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use inquest_net::{CallError, Client, Lead, Request, Response, Shifts};
use inquest_roster::{NodeId, Time};
use itertools::Itertools;
use tokio::time::{Instant, timeout_at};

use crate::liveness::{draw, draw_in_reach};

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

/// A date that the cluster's time had not passed when this was called, if most notaries say that it is before
/// `limit`. One of those is correct, so no liar can make it earlier.
pub(crate) async fn date_before(client: &Client, limit: Time) -> Option<Time> {
    let notaries = draw(client, client.rosters().duties().notaries().to_vec(), MAX_ASKED);
    let calls = notaries.iter().map(|&node| client.call(node, &Request::Shifts));
    latest_of_most(calls.collect(), limit).await
}

async fn latest_of_most(
    mut calls: FuturesUnordered<impl Future<Output = Result<Response, CallError>>>,
    limit: Time,
) -> Option<Time> {
    let (asked, deadline) = (calls.len(), Instant::now() + PATIENCE);
    let mut dates = Vec::new();
    while 2 * dates.len() <= asked {
        if 2 * (dates.len() + calls.len()) <= asked {
            return None;
        }
        if let Ok(Response::Shifts(shifts)) = timeout_at(deadline, calls.next()).await.ok()?? {
            dates.extend(shifts.date.filter(|&date| date < limit));
        }
    }
    dates.into_iter().max()
}

impl Poll {
    async fn take(client: &Client) -> Self {
        let notaries = client.rosters().duties().notaries().to_vec();
        let first = Self::ask(client, draw(client, notaries.clone(), MAX_ASKED)).await;
        if !first.replies.is_empty() || notaries.len() <= MAX_ASKED {
            return first;
        }
        // The silent still count as asked, or a few liars would be most of them.
        let second = Self::ask(client, draw_in_reach(client, notaries, MAX_ASKED).await).await;
        Self { asked: first.asked + second.asked, ..second }
    }

    async fn ask(client: &Client, notaries: Vec<NodeId>) -> Self {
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
            let Ok(Response::Shifts(shifts)) = reply else { continue };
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
        let leads: Vec<_> = leads.collect();
        let count = |holds: fn(&Lead) -> bool| leads.iter().filter(|lead| holds(lead)).count();
        let median = |of: fn(&Lead) -> u64| {
            let told = leads.iter().map(of).filter(|&ms| ms >= MIN_LEAD_MS).sorted().collect_vec();
            (2 * told.len() > leads.len()).then(|| told[told.len() / 2])
        };
        let median_ms = |of| median(of).map_or(0, |ms| ms.saturating_add(SLACK_MS));
        let lag_ms = median(|it| it.lag_ms[1]).map_or(0, |ms| ms - SLACK_MS);
        let is_certain = 2 * count(|it| it.lag_ms[0] >= MIN_LEAD_MS) > self.asked;
        let mut relative_ms =
            [median_ms(|it| it.relative_ms[0]), median_ms(|it| it.relative_ms[1])];
        if 2 * count(|it| it.relative_ms[0] >= MIN_LEAD_MS) <= self.asked {
            relative_ms[0] = 0;
        }
        Lead {
            ms: median_ms(|it| it.ms),
            is_skipped: 2 * count(|it| it.is_skipped && it.ms >= MIN_LEAD_MS) > self.asked,
            relative_ms,
            has_led: 2 * count(|it| it.has_led) > leads.len(),
            lag_ms: [if is_certain { lag_ms } else { 0 }, lag_ms],
        }
    }
}

/// If the asker's clock is behind the node's, either may be the wrong one.
///
/// A time is then in doubt only if the cluster leapt over it, and by enough to explain the
/// difference, so that one slow clock does not put all history in doubt.
fn lead_by(shifts: &Shifts, real: Time, now: Time) -> Lead {
    let (own_ms, node_ms) = (own_lead_ms(shifts, now), shifts.lead_ms);
    let (behind_ms, min_ms) = (own_ms.saturating_sub(node_ms), MIN_LEAD_MS.cast_signed());
    let has_led = !never_led(shifts, now);
    if behind_ms < min_ms {
        // A slow reply makes the asker's measure too small, and never the node's.
        let is_same = behind_ms > -min_ms;
        let agreed_ms = std::cmp::min_by_key(own_ms, node_ms, |ms| ms.unsigned_abs());
        let present_ms = match is_same {
            true => node_ms,
            false if has_fallen_behind(shifts, now) => own_ms,
            false => agreed_ms,
        };
        let lead = shifts.lead_at(real, present_ms);
        return Lead { relative_ms: [lead.ms; 2], has_led, ..lead };
    }
    let [by_asker, by_node] = [own_ms, node_ms].map(|ms| shifts.lead_at(real, ms).ms);
    let [before, node_before] = [own_ms, node_ms].map(|ms| shifts.lead_before_skipping(real, ms));
    let may_be_right =
        before.zip(node_before).is_some_and(|(own, node)| own.saturating_sub(node.max(0)) < min_ms);
    let behind_ms = behind_ms.cast_unsigned();
    let if_slow = behind_ms.saturating_add(shifts.lead_at(real.plus_ms(behind_ms), node_ms).ms);
    Lead {
        ms: if may_be_right { by_asker } else { by_node.min(by_asker) },
        is_skipped: false,
        relative_ms: [by_asker.min(if_slow), by_asker.max(if_slow)],
        has_led,
        lag_ms: [0, shifts.lead_at(real, own_ms).lag_ms[1]],
    }
}

/// Whether the asker's clock is ahead of the node's date by just what the node has seen the dates lose.
fn has_fallen_behind(shifts: &Shifts, now: Time) -> bool {
    let own_ms = own_lead_ms(shifts, now);
    let lag_ms = shifts.lead_at(now, own_ms).lag_ms[0];
    lag_ms >= MIN_LEAD_MS && own_ms.unsigned_abs().saturating_sub(lag_ms) < MIN_LEAD_MS / 2
}

fn own_lead_ms(shifts: &Shifts, now: Time) -> i64 {
    shifts.date.map_or(shifts.lead_ms, |date| date.ms_after(now))
}

/// Whether no time has a lead or a lag by this node's word.
fn never_led(shifts: &Shifts, now: Time) -> bool {
    let present_ms = own_lead_ms(shifts, now).max(shifts.lead_ms);
    let lag_ms = shifts.greatest_lag_ms(own_lead_ms(shifts, now).min(shifts.lead_ms));
    shifts.greatest_lead_ms(present_ms).max(lag_ms) < MIN_LEAD_MS.cast_signed()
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
        let none = Lead { has_led: true, ..Lead::default() };
        assert_eq!(poll(2, 0).lead_at(NOW), Lead { ms, relative_ms: [0, ms], ..none });
        let certain = Lead { ms, is_skipped: true, relative_ms: [ms; 2], ..none };
        assert_eq!(poll(4, 3).lead_at(NOW), certain);
        assert_eq!(poll(7, 0).lead_at(NOW.minus_ms(11_000)), none);
    }

    /// The dates lost a minute, and may have leapt back to real time half a minute ago.
    fn after_slow_clocks(has_caught_up: bool, wall_lag_ms: u64) -> Poll {
        let (from, lost_ms) = (NOW.minus_ms(1_000_000), LEAD_MS.cast_signed());
        let (until, kind) = (from.plus_ms(9 * LEAD_MS), ShiftKind::Slew);
        let mut shifts = vec![Shift { from, until, gained_ms: -lost_ms, kind }];
        let (until, kind) = (NOW.minus_ms(30_000), ShiftKind::Leap);
        let leap = Shift { from: until.minus_ms(LEAD_MS), until, gained_ms: lost_ms, kind };
        shifts.extend(has_caught_up.then_some(leap));
        let date = if has_caught_up { NOW } else { NOW.minus_ms(LEAD_MS) };
        let lead_ms = date.ms_after(NOW.minus_ms(wall_lag_ms));
        let shifts = Shifts { since: Time(0), shifts, date: Some(date), lead_ms };
        Poll { asked: 7, replies: vec![(shifts, NOW); 7], ended: Instant::now() }
    }

    #[test]
    fn a_lag_is_known_while_clocks_are_slow_and_after() {
        for (has_caught_up, wall_lag_ms) in
            [(true, 0), (false, 0), (false, LEAD_MS), (false, 3_600_000)]
        {
            let poll = after_slow_clocks(has_caught_up, wall_lag_ms);
            let lead = |ago_ms| poll.lead_at(NOW.minus_ms(ago_ms));
            let lag = |ms| Lead { has_led: true, lag_ms: [ms; 2], ..Lead::default() };
            assert_eq!(lead(200_000), lag(LEAD_MS - SLACK_MS));
            assert_eq!(lead(700_000), lag(LEAD_MS / 2 - SLACK_MS));
            assert_eq!(lead(2_000_000), lag(0));
            assert_eq!(lead(0).lag_ms[1] == 0, has_caught_up);
        }
    }

    #[test]
    fn neither_a_frozen_fleet_nor_a_fast_asker_makes_a_lag() {
        let (mut frozen, mut fast) = (after_slow_clocks(true, 0), poll(0, 7));
        frozen.replies.iter_mut().for_each(|(it, _)| _ = it.shifts.remove(0));
        fast.replies.iter_mut().for_each(|(_, now)| *now = now.plus_ms(LEAD_MS));
        for poll in [frozen, fast] {
            assert_eq!(poll.lead_at(NOW.minus_ms(200_000)), Lead::default());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_most_of_the_notaries_make_the_present_earlier() {
        let latest = async |ages_ms: [u64; 4]| {
            let reply = |ms| Shifts { date: Some(NOW.minus_ms(ms)), ..Shifts::default() };
            let calls = ages_ms.map(|ms| std::future::ready(Ok(Response::Shifts(reply(ms)))));
            latest_of_most(calls.into_iter().collect(), NOW.minus_ms(MIN_LEAD_MS)).await
        };
        assert_eq!(latest([90_000, 90_000, 0, 0]).await, None);
        assert_eq!(latest([90_000, 0, 20_000, 20_000]).await, Some(NOW.minus_ms(20_000)));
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
    async fn slow_notaries_outvote_quick_liars() {
        let mut replies = vec![(1, claim(0)), (2, claim(60_000)), (3, claim(60_000))];
        replies.extend((0..4).map(|_| (3_000, claim(0))));
        assert_eq!(lead_from(replies).await, Lead::default());
    }

    #[test]
    fn an_asker_with_a_slow_clock_doubts_no_history() {
        let mut slow = poll(0, 7);
        slow.replies.iter_mut().for_each(|(_, now)| *now = now.minus_ms(LEAD_MS));
        let lead = slow.lead_at(NOW.minus_ms(2 * LEAD_MS));
        let relative_ms = [LEAD_MS + SLACK_MS; 2];
        assert_eq!(lead, Lead { relative_ms, has_led: true, ..Lead::default() });
    }

    /// The fleet was off for a minute, until ten seconds ago, and its clocks are right.
    fn after_a_stop(asker_behind_ms: u64) -> Poll {
        let (until, kind) = (NOW.minus_ms(10_000), ShiftKind::Reboot { lead_before_ms: 0 });
        let stop = Shift { from: until.minus_ms(60_000), until, gained_ms: 0, kind };
        let shifts = Shifts { since: Time(0), shifts: vec![stop], date: Some(NOW), lead_ms: 0 };
        let replies = vec![(shifts, NOW.minus_ms(asker_behind_ms)); 7];
        Poll { asked: 7, replies, ended: Instant::now() }
    }

    #[test]
    fn a_slow_clock_moves_no_time_inside_a_stop() {
        let lead = |behind_ms| after_a_stop(behind_ms).lead_at(NOW.minus_ms(35_000));
        // The fleet could have been off for half as long, and have booted with fast clocks.
        assert_eq!((lead(30_000).ms, lead(30_000).is_skipped), (30_000 + SLACK_MS, false));
        for behind_ms in [0, 1_900, 100_000] {
            assert_eq!((lead(behind_ms).ms, lead(behind_ms).is_skipped), (0, false));
        }
    }

    #[test]
    fn a_relative_time_is_as_long_ago_by_a_slow_clock() {
        let lead = |ago_ms: u64| after_a_stop(30_000).lead_at(NOW.minus_ms(30_000 + ago_ms));
        assert_eq!(lead(5_000).relative_ms, [30_000 + SLACK_MS; 2]);
        assert_eq!(lead(300_000).relative_ms, [0, 30_000 + SLACK_MS]);
    }
}
