//! From a typed window to the dates that the logs bear.
//!
//! After fast clocks, dates are ahead of real time until the cluster has slewed back. A time that it
//! leapt over can only be real time, and one that is yet to come only a date. The times in between
//! were shown twice, first by the cluster and then by true clocks.

use std::time::Duration;

use inquest_check::answer::Asked;
use inquest_check::{Cluster, Scope};
use inquest_net::Lead;
use inquest_roster::{NodeId, Time};
use jiff::Zoned;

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
    pub(crate) unconfirmed: Unconfirmed,
}

/// Times that were taken for dates without asking, and whether the last is still to come.
#[derive(Clone, Copy, Default)]
pub(crate) struct Unconfirmed(Option<([Time; 2], bool)>);

impl Unconfirmed {
    /// A source that may lie can have such times refused, but not moved.
    pub async fn check(self, source: &impl Source) -> Result<(), BadQuery> {
        let Some((times, is_future)) = self.0 else { return Ok(()) };
        let [from, to] = source.leads(times).await.unwrap_or_default();
        match from.ms.max(to.ms) {
            lead_ms if lead_ms > 0 && (!is_future || to.is_skipped) => Err(ambiguous(lead_ms)),
            _ => Ok(()),
        }
    }
}

impl<T> Dated<T> {
    /// For what can be asked about both readings of its window at once.
    pub fn covering_both(mut self, scope: impl Fn(&mut T) -> &mut Scope) -> (T, Vec<String>) {
        if let Some(real) = self.if_real {
            scope(&mut self.read).to = real.to;
            self.notes.push(format!(
                "the cluster's time was ahead then, so the window goes on to {}",
                real.to
            ));
        }
        (self.read, self.notes)
    }
}

/// Reads a query whose window may end at the newest sealed instant, or at the cluster's present,
/// which can be ahead of `now`. `about` gives the node that is asked and the window, if it has one.
pub async fn read_in_cluster_time<S: Source, T>(
    source: &S,
    query: &mut Query,
    now: &Zoned,
    read: impl Fn(&Query, &Cluster, &Zoned) -> Result<T, BadQuery>,
    about: impl Fn(&T) -> Option<(Option<NodeId>, Scope)>,
) -> Result<Result<Dated<T>, BadQuery>, S::Error> {
    let mut names_clock = [&query.at, &query.around, &query.from, &query.to]
        .into_iter()
        .filter_map(|text| When::parse(text.as_ref()?, now).ok()?.clock)
        .any(|clock| clock != Clock::Asker);
    query.pin_sealed(source).await?;
    let first = resolve(source, |cluster| read(query, cluster, now)).await;
    let (cluster, mut notes) = (source.cluster(), query.notes(now));
    let Some((node, typed)) = first.as_ref().ok().and_then(&about) else {
        return Ok(first.map(|read| Dated {
            read,
            if_real: None,
            notes,
            names_clock,
            unconfirmed: Unconfirmed::default(),
        }));
    };
    let instant = Time::from(now.timestamp());
    let is_open = query.at.is_none() && query.to.is_none();
    let is_present = typed.to == instant || is_open && typed.to > instant;
    let present = if is_present { source.present(node).await?.max(instant) } else { instant };

    let start = query.at.as_ref().or(query.around.as_ref()).or(query.from.as_ref());
    let end = query.at.as_ref().or(query.around.as_ref()).or(query.to.as_ref());
    let clocks = [start, end.filter(|_| !is_present)].map(|text| match text {
        Some(text) => When::parse(text, now).ok().and_then(|it| it.clock),
        None => Some(Clock::Cluster),
    });
    let mut leads = [Lead::default(); 2];
    let mut unconfirmed = Unconfirmed::default();
    if S::MAY_LIE && !clocks.contains(&Some(Clock::Real)) {
        let end = if clocks[1] == Some(Clock::Cluster) { typed.from } else { typed.to };
        let may_be_real = clocks != [Some(Clock::Cluster); 2];
        unconfirmed.0 = may_be_real.then_some(([typed.from, end], typed.to > instant));
    } else if clocks != [Some(Clock::Cluster); 2] {
        leads = source.leads([typed.from, typed.to]).await?;
    }
    names_clock |= leads.iter().any(|lead| lead.ms > 0);
    if typed.to > instant && !leads[1].is_skipped && !clocks.contains(&Some(Clock::Real)) {
        leads = Default::default();
    }
    let is_real = leads[usize::from(typed.to != instant)].is_skipped;
    let [dated, if_real] = [is_real, true].map(|is_real| {
        [0, 1].map(|end| match clocks[end] {
            Some(Clock::Real) => leads[end].ms,
            Some(Clock::Asker) if is_real || !leads[end].is_doubtful => leads[end].ms,
            None if is_real => leads[end].ms,
            _ => 0,
        })
    });
    if if_real == [0; 2] {
        let now = now.saturating_add(Duration::from_millis(present.ms_since(instant)));
        let read = if is_present { read(query, &cluster, &now) } else { first };
        return Ok(read.map(|read| Dated { read, if_real: None, notes, names_clock, unconfirmed }));
    }

    let read_ahead = |[from_ms, to_ms]: [u64; 2]| {
        let to = typed.to.plus_ms(to_ms).max(if is_present { present } else { Time(0) });
        let from = start.map(|_| typed.from.plus_ms(from_ms).min(to).to_string());
        let moved =
            Query { at: None, around: None, from, to: Some(to.to_string()), ..query.clone() };
        read(&moved, &cluster, now)
    };
    if let Some(lead_ms) = dated.into_iter().find(|&lead_ms| lead_ms > 0) {
        let seconds = lead_ms / 1_000;
        notes.push(format!(
            "the cluster's time was {seconds} s ahead then, so the dates here are later than real time"
        ));
    }
    let other = (if_real != dated).then(|| read_ahead(if_real).ok()).flatten();
    let if_real = other.and_then(|other| Some(about(&other)?.1));
    Ok(read_ahead(dated).map(|read| Dated { read, if_real, notes, names_clock, unconfirmed }))
}

/// A question with its window as it must be typed to get the same dates again. An answered window
/// that ends in the future shows a lead, even if nobody was asked about one.
pub(crate) fn as_typed_again(asked: &Asked, names_clock: bool) -> Asked {
    let is_ahead = Time::parse(&asked.to).is_some_and(|to| to.ms_since(Time::now()) >= MIN_LEAD_MS);
    let clock = if names_clock || is_ahead { " cluster" } else { "" };
    let [from, to] = [&asked.from, &asked.to].map(|time| format!("{time}{clock}"));
    Asked { from, to, ..asked.clone() }
}

pub(crate) fn ambiguous(lead_ms: u64) -> BadQuery {
    let reason = format!(
        "that time is ambiguous: the cluster's time was {} s ahead then. End it with ` cluster` if \
         an answer gave it, or with ` real` if a clock did",
        lead_ms / 1_000
    );
    BadQuery::Mistaken { reason, meant: None }
}
