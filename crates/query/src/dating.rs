//! From a typed window to the dates that the logs bear.
//!
//! After fast clocks, dates are ahead of real time until the cluster has slewed back. A time that it
//! leapt over can only be real time, and one that is yet to come only a date. The times in between
//! were shown twice, first by the cluster and then by true clocks. After slow clocks, dates are
//! behind real time, and true clocks showed them first.

use futures_util::future::try_join;
use inquest_check::answer::Asked;
use inquest_check::{Cluster, Scope};
use inquest_net::Lead;
use inquest_roster::{NodeId, Time};
use jiff::{SignedDuration, Zoned};

use crate::leads::MIN_LEAD_MS;
use crate::when::Clock;
use crate::{BadQuery, Query, Source, When, resolve};

/// What was read from a query, with its window in the cluster's time.
#[derive(Clone)]
pub struct Dated<T> {
    pub read: T,
    /// The window if its times were real ones, where they could be either.
    pub if_real: Option<Scope>,
    pub notes: Vec<String>,
    /// Whether a command that repeats it must say that its times are the cluster's.
    pub(crate) names_clock: bool,
}

impl<T> Dated<T> {
    /// For what can be asked about both readings of its window at once.
    pub fn covering_both(mut self, scope: impl Fn(&mut T) -> &mut Scope) -> (T, Vec<String>) {
        if let Some(real) = self.if_real {
            let scope = scope(&mut self.read);
            if real.from < scope.from {
                scope.from = real.from;
                self.notes.push(format!(
                    "the cluster's time was behind then, so the window begins at {}",
                    real.from
                ));
            }
            if real.to > scope.to {
                scope.to = real.to;
                self.notes.push(format!(
                    "the cluster's time was ahead then, so the window goes on to {}",
                    real.to
                ));
            }
        }
        (self.read, self.notes)
    }
}

/// Reads a query whose window may end at the newest sealed instant, or at the cluster's present,
/// which can differ from `now`. `about` gives the node that is asked and the window, if it has one.
pub async fn read_in_cluster_time<S: Source, T>(
    source: &S,
    query: &mut Query,
    now: &Zoned,
    read: impl Fn(&Query, &Cluster, &Zoned) -> Result<T, BadQuery>,
    about: impl Fn(&T) -> Option<(Option<NodeId>, Scope)>,
) -> Result<Result<Dated<T>, BadQuery>, S::Error> {
    let mut names_clock = query.times().any(|time| When::names_clock(time));
    query.pin_sealed(source).await?;
    let now = &now_of(source, query, now).await?;
    let when = |text: &String| When::parse(text, now).ok();
    let words = Vec::from_iter([&query.node, &query.tuple, &query.event].into_iter().flatten());
    let first = resolve(source, &words, |cluster| read(query, cluster, now)).await;
    let (cluster, mut notes) = (source.cluster(), query.notes(now));
    let Some((node, typed)) = first.as_ref().ok().and_then(&about) else {
        return Ok(first.map(|read| Dated { read, if_real: None, notes, names_clock }));
    };
    let instant = Time::from(now.timestamp());
    let is_open = query.at.is_none() && query.to.is_none();
    let is_present = typed.to == instant || is_open && typed.to > instant;
    let start = query.at.as_ref().or(query.around.as_ref()).or(query.from.as_ref());
    let end = query.at.as_ref().or(query.around.as_ref()).or(query.to.as_ref());
    // A minute, a day or an `around` that is still to come has been cut at its first instant.
    let is_span = |end: When| end.last > end.first || query.around.is_some();
    let is_cut = typed.to > instant && end.and_then(when).is_some_and(is_span);
    let ends = [start, end.filter(|_| !is_present)].map(|text| text.and_then(when));
    let clocks =
        ends.each_ref().map(|end| end.as_ref().map_or(Some(Clock::Cluster), |it| it.clock));
    let (are_dates, names_real) =
        (clocks == [Some(Clock::Cluster); 2], clocks.contains(&Some(Clock::Real)));

    let present =
        async { if is_present || is_cut { source.present(node).await } else { Ok(instant) } };
    let leads = async {
        if are_dates && names_clock {
            return Ok(Default::default());
        }
        let leads = source.leads([typed.from, typed.to]).await;
        leads.or_else(|error| if names_real { Err(error) } else { Ok(Default::default()) })
    };
    let (present, mut leads) = try_join(present, leads).await?;
    // A node or a seal may be stale, so it takes the notaries to show that this machine's clock is fast.
    let limit = instant.minus_ms(MIN_LEAD_MS);
    let is_doubted = typed.to == instant && present < limit;
    let date = if is_doubted { source.date_before(limit).await } else { None };
    let present = present.max(date.unwrap_or(instant));
    names_clock |= leads.iter().any(|lead| lead.has_led);
    if typed.to > instant && !leads[1].is_skipped && !names_real {
        leads.iter_mut().for_each(|lead| (lead.ms, lead.lag_ms) = (0, [0; 2]));
    }
    let is_real = leads[usize::from(typed.to != instant)].is_skipped;
    let [dated, if_real] = [false, true].map(|is_most| {
        [0, 1].map(|end| {
            let is_relative = ends[end].as_ref().is_some_and(|it| it.is_relative);
            let (Lead { ms, relative_ms, lag_ms, .. }, which) = (leads[end], usize::from(is_most));
            let (lead_ms, lag_ms) = match clocks[end] {
                Some(Clock::Cluster) => (0, 0),
                Some(Clock::Real) if is_relative => (relative_ms[1], lag_ms[1]),
                None if is_relative => (relative_ms[which], lag_ms[which]),
                None if !is_most && !is_real => (0, 0),
                _ => (ms, lag_ms[1]),
            };
            Time(lead_ms).ms_after(Time(lag_ms))
        })
    });
    // A source that may lie can have such times refused, but not moved.
    if S::MAY_LIE && !names_real && if_real != [0; 2] {
        return Ok(Err(ambiguous(if_real)));
    } else if if_real == [0; 2] {
        let read = match is_present || is_cut {
            true => read(query, &cluster, &set_to(now, present)),
            false => first,
        };
        return Ok(read.map(|read| Dated { read, if_real: None, notes, names_clock }));
    }

    let read_moved = |[from_ms, to_ms]: [i64; 2]| {
        let moved = |time: Time, ms| Time(time.0.saturating_add_signed(ms));
        let to = match is_present {
            true if typed.to == instant => present,
            true => typed.to.max(present),
            false => moved(typed.to, to_ms),
        };
        let from = start.map(|_| moved(typed.from, from_ms).min(to).to_string());
        let moved =
            Query { at: None, around: None, from, to: Some(to.to_string()), ..query.clone() };
        read(&moved, &cluster, now)
    };
    if let Some(lead_ms) = dated.into_iter().find(|&lead_ms| lead_ms != 0) {
        let later = if lead_ms > 0 { "later" } else { "earlier" };
        notes.push(format!("{}, so the dates here are {later}", offset_in_words(lead_ms)));
    }
    let other = (if_real != dated).then(|| read_moved(if_real).ok()).flatten();
    let if_real = other.and_then(|other| Some(about(&other)?.1));
    Ok(read_moved(dated).map(|read| Dated { read, if_real, notes, names_clock }))
}

/// What `03:12` or `-5m` is counted from. If all times are the cluster's, that is its present too.
async fn now_of<S: Source>(source: &S, query: &Query, now: &Zoned) -> Result<Zoned, S::Error> {
    let dates: Option<Vec<_>> = query.times().map(|time| When::of_the_cluster(time)).collect();
    Ok(match dates.is_some_and(|dates| dates.iter().any(|date| Time::parse(date).is_none())) {
        true => set_to(now, source.horizon().await?.max(now.timestamp().into())),
        false => now.clone(),
    })
}

fn set_to(now: &Zoned, time: Time) -> Zoned {
    now.saturating_add(SignedDuration::from_millis(time.ms_after(now.timestamp().into())))
}

/// A date as a shell word that means the same date again.
pub fn date_to_type(date: &str, names_clock: bool) -> String {
    shlex::try_quote(&with_clock(date, names_clock)).unwrap_or_default().into_owned()
}

/// A question with its window as it must be typed to get the same dates again.
pub(crate) fn as_typed_again(asked: &Asked, names_clock: bool) -> Asked {
    let names_clock = names_clock || is_ahead(&asked.to);
    let [from, to] = [&asked.from, &asked.to].map(|date| with_clock(date, names_clock));
    Asked { from, to, ..asked.clone() }
}

fn with_clock(date: &str, names_clock: bool) -> String {
    format!("{date}{}", if names_clock { " cluster" } else { "" })
}

/// A date in the future shows a lead, even if nobody was asked about one.
pub(crate) fn is_ahead(date: &str) -> bool {
    Time::parse(date).is_some_and(|date| date.ms_since(Time::now()) >= MIN_LEAD_MS)
}

fn offset_in_words(lead_ms: i64) -> String {
    let (seconds, side) =
        (lead_ms.unsigned_abs() / 1_000, if lead_ms < 0 { "behind" } else { "ahead of" });
    format!("the cluster's time was {seconds} s {side} this machine's clock then")
}

/// Takes the lead at each end of the window.
pub(crate) fn ambiguous([from_ms, to_ms]: [i64; 2]) -> BadQuery {
    let reason = format!(
        "that time is ambiguous: {}. End it with ` real` if it is by this clock, or with ` cluster` \
         if an answer or the cluster's clock gave it",
        offset_in_words(std::cmp::max_by_key(from_ms, to_ms, |ms| ms.unsigned_abs()))
    );
    BadQuery::Mistaken { reason, meant: None }
}
