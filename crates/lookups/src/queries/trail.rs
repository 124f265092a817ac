//! The queries that follow a trail of triggers, and that look around it.

mod backlog;
mod bursts;
mod choice;
mod course;
mod deadline;
mod difference;
mod fold;
mod grounds;
mod hold;
mod laggard;
mod retries;
mod sends;
mod silence;
mod upgrades;
mod what_if;
mod work;

use std::collections::BTreeMap;
use std::ops::Range;

use inquest_log::{Entry, Key, Reach, Read, Record, ResetReason};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Pattern};
use inquest_sealed::cap::Limits;
use inquest_sealed::history::all_versions;
use inquest_sealed::rule::last_reset;
use inquest_sealed::view::message_in;
use inquest_sealed::{Claim, Follow, Scope, View};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub(super) use self::backlog::stalled_until;
pub use self::bursts::{Burst, Bursts, QUIET_MS};
pub use self::choice::{Ban, Occasion};
pub use self::course::Course;
pub use self::deadline::{Missed, Overdue, Pace, rise};
pub use self::difference::{
    Differed, Difference, FEW_VALUES, Flaw, Period, RACE_MS, SETTLED_MS, Side, Transition,
};
pub(crate) use self::fold::Foldable;
pub use self::fold::{Fold, PAUSE_MS, is_better};
use self::grounds::Grounds;
pub use self::hold::{Hold, HoldQuery};
pub use self::laggard::Awaited;
pub(super) use self::sends::{changes_sent, real_trigger};
pub use self::upgrades::Upgrades;
pub(super) use self::what_if::{would_allow, would_come, would_survive, would_survive_step};
pub use self::work::Work;
use super::changes::{SNAPSHOTS_FOR_WHY, first_version};
use super::step::causes_of;
use super::{Frame, LogQuery, Received, Step};

/// How many earlier records of a key are listed, and through how many snapshots they are sought.
pub const MAX_EARLIER: usize = 8;
const EARLIER_SNAPSHOTS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TrailQuery {
    /// The window's bursts.
    Bursts(Box<Pattern>),
    /// Where a trail goes on from a record.
    Trigger(Position),
    /// Whether a record still stood at the end of the window.
    Standing(Position),
    /// Takes one of the last two to a message's sender, if it did send that message.
    Across { received: Box<Received>, is_trigger: bool },
    /// The record that superseded a send by `time`, as far as the log is sealed.
    NextSend { key: Box<Key>, after: Position, time: Time },
    /// The last change to a pattern in the quiet time up to `time`, as far as the log is sealed,
    /// and the first since the pattern paused.
    Recent { pattern: Box<Pattern>, time: Time },
    /// The peers from which the node had a session at `time`, or shortly before. If only the node
    /// itself has dated a `record`, the close of that record's block counts instead.
    Senders { time: Time, record: Option<Position> },
    /// What the node logged from `since` up to a position.
    Work { since: Time, before: Position },
    /// The last few records of a record's key before it.
    Earlier(Position),
    /// Until when the node was behind with a sender's batches, from `since` and up to a position.
    Backlog { sender: NodeId, since: Time, before: Position },
    /// Until when the node stood still, from this time on.
    Stall(Time),
    /// What bears on a key's value at one end of a period.
    Difference(Box<Difference>),
    /// Whether a record's key has another value after a period than before.
    Changes(Box<Period>, Position),
    /// What each key of a pattern held over a period.
    Courses(Box<(Pattern, Period)>),
    /// The peers from which the node had a session at this time.
    Sessions(Time),
    /// The reset in a period that left the node without a session from a peer.
    LastReset(Box<(NodeId, Period)>),
    /// About how many entries [`Self::Courses`] passes.
    Extent(Box<(Pattern, Period)>),
    /// The rules that the node was under in a period.
    Upgrades(Period),
    /// What led up to a choice.
    Occasion(Position),
    /// What was held up at a step until its trail began.
    Hold(Box<HoldQuery>),
    /// The reset with which the node had given a peer up, as of this time.
    GivenUp(NodeId, Time),
    /// The last choices for those keys of a pattern that were chosen more than once in a period.
    Redone(Box<(Pattern, Period)>),
    /// Whether a record, and all that it rests on in this log, follow from what they cite.
    Grounds(Position),
    /// The same for the send of a message that was received at this time.
    SentGrounds(Box<Received>, Time),
    /// The first message that the node sent a peer after it last heard from it, as of this time.
    Unanswered(NodeId, Time),
    /// The changes of its tick that went into a send.
    Carried(Position),
    /// What a record changed, for trials.
    Transition(Position),
    /// The times since this one in which the rules forbade a choice.
    Bans(Position, Time),
    /// The senders whose links were down at the start of a period, and up at its end.
    Reopened(Period),
    /// [`Self::Hold`], for a step that replaced a value which a later step had no use for.
    HoldOfValue(Box<HoldQuery>),
    /// How the number of a record's key rose up to it.
    Pace(Position),
    /// The renewals that would have prevented a step, if its trigger is the tick of a clock.
    Overdue(Position, Position),
    /// The deadline that keeps a pattern from having a match at this time, or that of a given tick.
    Missed(Box<(Pattern, Time, Option<Position>)>),
    /// [`Self::Hold`], for a step to a worse value that changes from this time on let the key take.
    Laggard(Position, Time, Awaited),
    /// The record that gave the value which a record ended.
    Gave(Position),
    /// The renewals that had run out by this time, and that bear on some keys.
    RanOut(Box<Pattern>, Time),
}

#[derive(Debug)]
pub enum TrailFinding {
    Bursts(Bursts),
    Trigger(Trigger),
    /// It stood, and the queries go on to what it rests on.
    Stands(Vec<(NodeId, LogQuery)>),
    IsTheSend(bool),
    Record(Option<Record>),
    Senders(Vec<NodeId>, Time),
    Work(Option<Work>),
    Until(Time),
    /// If it `had_begun` by the time asked about, what is dated then took effect only at its end.
    Stall {
        until: Time,
        had_begun: bool,
    },
    /// Oldest first.
    Records(Vec<Record>),
    Differed(Differed),
    Changes(bool),
    Courses(BTreeMap<Key, Course>),
    Extent(u64),
    Upgrades(Upgrades),
    Occasion(Box<Occasion>),
    Hold(Option<Box<Hold>>),
    /// None if the node did not send that message.
    Grounds(Option<Grounds>),
    Transition(Option<Box<Transition>>),
    /// Latest first.
    Bans(Vec<Ban>, Limits),
    /// Each with the position in its own log at which it opened the session.
    Reopened(Vec<(NodeId, Position)>),
    Pace(Box<Pace>),
    Overdue(Vec<Overdue>),
    Missed(Option<Box<Missed>>),
}

#[derive(Debug, Default)]
pub struct Trigger {
    /// The record of the same log at which the trail goes on.
    pub next: Option<Position>,
    pub fold: Option<Fold>,
    /// For a send, its other causes. Its step may not lead to them.
    beside: Vec<Position>,
    /// For a receive, the query that goes on at its sender.
    onward: Option<(NodeId, TrailQuery)>,
    /// For a belief that went with a reset, the query for what its sender could not deliver.
    pub undelivered: Option<(NodeId, TrailQuery)>,
}

/// Changes to one key, with the quiet time before them.
#[derive(Debug)]
pub struct Span {
    pub keys: Pattern,
    pub from: Time,
    pub to: Time,
}

impl Span {
    fn quiet_before(keys: Pattern, first: Time, last: Time, scope: &Scope) -> Self {
        let from = first.minus_ms(QUIET_MS).max(scope.cutoff());
        Self { keys, from, to: last.max(from) }
    }

    fn query(&self) -> LogQuery {
        LogQuery::interval(&self.keys, self.from, self.to)
    }
}

impl From<TrailQuery> for LogQuery {
    fn from(query: TrailQuery) -> Self {
        Self::Trail(query)
    }
}

impl TrailQuery {
    pub(super) fn run(&self, view: &View, frame: &Frame) -> Read<TrailFinding> {
        let sealed = |time: Time| view.position_after(time.min(view.head.body.closed));
        Ok(match self {
            Self::Bursts(pattern) => {
                TrailFinding::Bursts(Bursts::read(view, &frame.scope, pattern)?)
            }
            Self::Trigger(position) => {
                TrailFinding::Trigger(Trigger::read(view, &frame.scope, *position)?)
            }
            Self::Standing(position) => standing(view, *position, frame.scope.to)?,
            Self::Across { received, .. } => {
                let send = view.cause(received.message.sent_at)?;
                TrailFinding::IsTheSend(received.was_sent_by(&send))
            }
            Self::NextSend { key, after, time } => {
                TrailFinding::Record(next_change(view, key, *after, sealed(*time)?)?)
            }
            Self::Recent { pattern, time } => TrailFinding::Records(recent(view, pattern, *time)?),
            Self::Senders { time, record } => {
                let block = record.map(|position| view.log.block_at(position)).transpose()?;
                let time = &block.map_or(*time, |block| block.closed.min(frame.scope.to));
                let mut peers = view.log.senders(sealed(*time)?)?;
                peers.extend(view.log.senders(quiet_start(view, *time, QUIET_MS)?)?);
                TrailFinding::Senders(peers.into_iter().sorted().dedup().collect(), *time)
            }
            Self::Work { since, before } => TrailFinding::Work(Work::read(view, *since, *before)?),
            Self::Earlier(position) => TrailFinding::Records(earlier(view, *position)?),
            Self::Backlog { sender, since, before } => {
                TrailFinding::Until(backlog::behind_until(view, *sender, *since, *before)?)
            }
            Self::Stall(since) => {
                let until = backlog::stalled_until(view, *since)?;
                let had_begun = until > *since && backlog::had_stalled_by(view, *since)?;
                TrailFinding::Stall { until, had_begun }
            }
            Self::Difference(difference) => TrailFinding::Differed(difference.read(view)?),
            Self::Changes(period, position) => {
                TrailFinding::Changes(period.changes(view, *position)?)
            }
            Self::Courses(asked) => TrailFinding::Courses(Course::of(view, &asked.0, asked.1)?),
            Self::Extent(asked) => TrailFinding::Extent(Course::extent(view, &asked.0, asked.1)?),
            Self::Upgrades(period) => TrailFinding::Upgrades(Upgrades::read(view, *period)?),
            Self::Occasion(at) => TrailFinding::Occasion(Box::new(Occasion::read(view, *at)?)),
            Self::Hold(asked) | Self::HoldOfValue(asked) => {
                let hold = asked.read(view, matches!(self, Self::HoldOfValue(_)));
                TrailFinding::Hold(hold?.map(Box::new))
            }
            &Self::GivenUp(peer, time) => {
                TrailFinding::Record(silence::given_up(view, peer, time)?)
            }
            &Self::Unanswered(peer, time) => {
                TrailFinding::Record(silence::unanswered(view, peer, time)?)
            }
            Self::Redone(asked) => TrailFinding::Records(retries::redone(view, &asked.0, asked.1)?),
            Self::Grounds(position) => TrailFinding::Grounds(Some(Grounds::read(view, *position)?)),
            Self::SentGrounds(received, time) => {
                TrailFinding::Grounds(Grounds::of_send(view, received, *time)?)
            }
            &Self::Carried(send) => {
                let changes = changes_sent(view, &view.cause(send)?)?.into_iter().map(|it| it.1);
                TrailFinding::Records(changes.sorted().map(|it| view.cause(it)).try_collect()?)
            }
            &Self::Transition(at) => TrailFinding::Transition(
                Transition::read(view, &frame.scope, at, at)?.map(Box::new),
            ),
            &Self::Bans(at, since) => {
                let mut limits = Limits::new();
                TrailFinding::Bans(choice::bans_after(view, at, since, &mut limits)?, limits)
            }
            Self::Reopened(period) => TrailFinding::Reopened(silence::reopened(view, *period)?),
            &Self::Pace(at) => TrailFinding::Pace(Box::new(Pace::read(view, at)?)),
            &Self::Overdue(at, tick) => TrailFinding::Overdue(Overdue::read(view, at, tick)?),
            Self::RanOut(keys, time) => {
                TrailFinding::Overdue(Overdue::read_all(view, keys, *time)?)
            }
            Self::Missed(asked) => {
                TrailFinding::Missed(Missed::read(view, &asked.0, asked.1, asked.2)?.map(Box::new))
            }
            &Self::Laggard(at, until, awaited) => {
                TrailFinding::Hold(laggard::hold(view, at, until, awaited)?.map(Box::new))
            }
            &Self::Gave(at) => TrailFinding::Record(gave(view, at)?),
            Self::Sessions(time) => {
                TrailFinding::Senders(view.log.senders(view.position_after(*time)?)?, *time)
            }
            Self::LastReset(asked) => {
                let reset = last_reset(view, asked.0, asked.1.positions(view)?)?;
                TrailFinding::Record(reset.map(|position| view.cause(position)).transpose()?)
            }
        })
    }

    pub fn follow_ups(
        &self,
        found: &TrailFinding,
        node: NodeId,
        follow: Follow,
    ) -> Vec<(NodeId, LogQuery)> {
        let trail = |at| [(node, LogQuery::step(at)), (node, Self::Trigger(at).into())];
        match (self, found) {
            (Self::Bursts(pattern), TrailFinding::Bursts(bursts)) => {
                let stands = bursts.latest.first().map(|last| Self::Standing(last.last).into());
                let spans = bursts.explained().map(|burst| &burst.span);
                let spans =
                    spans.filter(|span| bursts.around(span).is_none()).chain(&bursts.listed);
                let transitions = bursts
                    .explained()
                    .filter(|it| !it.is_restless)
                    .filter_map(|it| it.transition.as_ref());
                let of_address =
                    bursts.latest.iter().filter(|it| pattern.address() && it.span.from < it.from);
                let matches = of_address
                    .flat_map(|it| [it.from, it.to])
                    .map(|time| LogQuery::interval(pattern, time, time));
                let folded = bursts.lingering.iter().map(|&(end, _)| LogQuery::step(end));
                let others =
                    stands.into_iter().chain(folded).chain(spans.map(Span::query)).chain(matches);
                let others = others.chain(
                    transitions
                        .filter(|_| bursts.hunts().next().is_none() && bursts.lingering.is_empty())
                        .flat_map(Transition::queries),
                );
                bursts
                    .likely_trails()
                    .flat_map(trail)
                    .chain(others.map(|query| (node, query)))
                    .collect()
            }
            (_, TrailFinding::Trigger(Trigger { next, fold, onward, undelivered, beside })) => {
                let beside = beside.iter().map(|&cause| (node, LogQuery::step(cause)));
                let span = fold.iter().map(|fold| (node, fold.span.query()));
                let elsewhere = onward.iter().chain(undelivered).cloned();
                let elsewhere = elsewhere.map(|(peer, query)| (peer, query.into()));
                next.iter()
                    .copied()
                    .flat_map(trail)
                    .chain(span)
                    .chain(beside)
                    .chain(elsewhere)
                    .collect()
            }
            (_, TrailFinding::Stands(next)) => next.clone(),
            (_, TrailFinding::Grounds(Some(grounds))) => grounds
                .receives
                .iter()
                .map(|(_, sender, next)| (*sender, next.clone().into()))
                .collect(),
            // Each offer of a hunt leads to many more, and the verdict may not want any.
            (_, TrailFinding::Differed(found)) if !found.has_many_rivals => {
                found.next.iter().map(|(node, next)| (*node, next.query())).collect()
            }
            (Self::Across { received, is_trigger }, TrailFinding::IsTheSend(true)) => {
                let query = if *is_trigger { Self::Trigger } else { Self::Standing };
                vec![(node, query(received.message.sent_at).into())]
            }
            // `why` leaves that trail out if it is a part of a hunt.
            (Self::NextSend { .. }, TrailFinding::Record(Some(send)))
                if follow != Follow::Standing =>
            {
                trail(send.position).into()
            }
            _ => Vec::new(),
        }
    }

    fn across(node: NodeId, receive: &Record, is_trigger: bool) -> Option<(NodeId, Self)> {
        let message = message_in(receive)?;
        let (sender, received) = (message.tuple.peer(), Received { receiver: node, message });
        Some((sender, Self::Across { received: Box::new(received), is_trigger }))
    }
}

impl Trigger {
    fn read(view: &View, scope: &Scope, position: Position) -> Read<Self> {
        if position < view.floor || (Claim::DoesNotFollow { position }).holds(view)? {
            return Ok(Self::default());
        }
        let (node, record) = (view.node(), view.log.record(position)?);
        let fold = Fold::read(view, scope, &record)?;
        let mut undelivered = None;
        if let Some(event) = record.entry.event()
            && let Cause::Reset { reset } = event.cause
            && !is_exclusion(&view.cause(reset)?)
            && let Some(belief) = view.standing(event.tuple.key(), position)?
            && let Some(message) = message_in(&belief)
        {
            let key = Box::new(Key::from_slice(event.tuple.mirrored(node).key()));
            let query = TrailQuery::NextSend { key, after: message.sent_at, time: record.time };
            undelivered = Some((event.tuple.peer(), query));
        }
        let causes = causes_of(&record, real_trigger(view, &record)?);
        let next = fold.as_ref().map(|fold| fold.first).or(causes.first().copied());
        let is_send = record.entry.event().is_some_and(|event| event.tuple.is_outgoing());
        let beside = causes.into_iter().skip(1).filter(|_| is_send).collect();
        Ok(Self {
            next,
            fold,
            beside,
            onward: TrailQuery::across(node, &record, true),
            undelivered,
        })
    }
}

/// What a node logs once the roster has excluded it is no cause of anything, and may never be sealed.
pub fn is_exclusion(reset: &Record) -> bool {
    matches!(reset.entry, Entry::Reset { reason: ResetReason::Excluded, .. })
}

/// Whether a send with this trigger only repeats what stood, on a new session.
fn is_resent_by(trigger: &Record) -> bool {
    !matches!(trigger.entry, Entry::Event { .. } | Entry::Upgrade { .. })
}

/// The causes of a record that a walk goes on to, if that is not all of them.
pub(super) fn followed(view: &View, frame: &Frame, step: &Step) -> Read<Option<Vec<Position>>> {
    let Some(event) = step.record.entry.event() else { return Ok(None) };
    let (Cause::Rule { support, .. } | Cause::Choice { support, .. }) = &event.cause else {
        return Ok(None);
    };
    let mut causes = match frame.follow {
        Follow::Causes | Follow::Effects => return Ok(None),
        _ if step.foldable.is_some() => return Ok(Some(Vec::new())),
        Follow::Conditions | Follow::Standing | Follow::Triggers => step.causes(),
    };
    let Some(&trigger) = causes.first() else { return Ok(None) };
    if frame.follow == Follow::Triggers {
        // A send that waited for its session was due as soon as all that it rests on was there.
        let is_resend = is_resent_by(&view.cause(trigger)?);
        let due = causes[1..].iter().copied().max().filter(|_| is_resend);
        return Ok(Some([trigger].into_iter().chain(due).collect()));
    }
    if support.contains(&trigger) {
        return Ok(None);
    }
    causes.remove(0);
    Ok(Some(causes))
}

fn standing(view: &View, position: Position, time: Time) -> Read<TrailFinding> {
    let (node, record) = (view.node(), view.cause(position)?);
    let Some(event) = record.entry.event().filter(|event| event.present) else {
        return Ok(TrailFinding::Record(None));
    };
    let (key, end) = (event.tuple.key(), view.position_after(time)?);
    if view.log.version(key, end)?.is_none_or(|last| last.position != position) {
        let is_send = event.tuple.is_outgoing();
        let next = if is_send { next_change(view, key, position, end)? } else { None };
        return Ok(TrailFinding::Record(next));
    }
    Ok(TrailFinding::Stands(match &event.cause {
        _ if position < view.floor => Vec::new(),
        Cause::Rule { support, trigger, .. } => {
            let causes = support.iter().copied().filter(|&cause| cause < position);
            // The step of a fallback does not lead to them.
            let may_be_folded = !support.contains(trigger);
            let steps = causes.clone().filter(|_| may_be_folded).map(LogQuery::step);
            let stands = causes.map(|cause| TrailQuery::Standing(cause).into());
            stands.chain(steps).map(|query| (node, query)).collect()
        }
        _ => {
            let onward = TrailQuery::across(node, &record, false);
            Vec::from_iter(onward.map(|(sender, query)| (sender, query.into())))
        }
    }))
}

fn recent(view: &View, pattern: &Pattern, time: Time) -> Read<Vec<Record>> {
    let start = quiet_start(view, time, QUIET_MS)?.max(view.floor);
    let end = view.position_after(time.min(view.head.body.closed))?;
    let changes = all_versions(view, pattern, start..end)?;
    let Some(last) = changes.last() else { return Ok(Vec::new()) };
    let mut first = last;
    loop {
        let pause = quiet_start(view, view.log.record(first.position)?.time, PAUSE_MS)?;
        match changes.iter().find(|change| change.position >= pause) {
            Some(earlier) if earlier.position < first.position => first = earlier,
            _ => break,
        }
    }
    [first, last]
        .iter()
        .dedup()
        .map(|it| record_of(view, &it.key, it.position))
        .flatten_ok()
        .collect()
}

/// Where the last `ms` before `time` start, as far as the log is sealed and has not been lost.
fn quiet_start(view: &View, time: Time, ms: u64) -> Read<Position> {
    let closed = view.head.body.closed;
    view.search_start(time.minus_ms(ms).min(closed), time.min(closed))
}

fn earlier(view: &View, position: Position) -> Read<Vec<Record>> {
    let record = view.cause(position)?;
    let Some((key, _)) = record.entry.key() else { return Ok(Vec::new()) };
    let search = |from: Position, snapshots| {
        let reach = Reach { whole_key: true, only_last: false, snapshots };
        view.log.changes_within(
            &key,
            from.max(view.floor).min(position)..position,
            MAX_EARLIER,
            reach,
        )
    };
    let mut found = search(0, EARLIER_SNAPSHOTS)?;
    // Every attempt since a choice's requirements were met took a part of its time.
    if let Some(Cause::Choice { support, .. }) = record.entry.event().map(|it| &it.cause)
        && let Some(&met) = support.iter().max().filter(|&&met| found.cut_at > Some(met))
    {
        found = search(met, SNAPSHOTS_FOR_WHY)?;
    }
    let records = found.versions.iter().map(|version| record_of(view, &key, version.position));
    records.flatten_ok().collect()
}

/// The records between the two only renewed the value's causes.
fn gave(view: &View, ending: Position) -> Read<Option<Record>> {
    let Some((key, _)) = view.cause(ending)?.entry.key() else { return Ok(None) };
    let Some(mut first) = view.standing(&key, ending)? else { return Ok(None) };
    while first.position >= view.floor
        && let Some(earlier) = view.standing(&key, first.position)?
        && earlier.position < first.position
        && what_if::tuple_in(&earlier) == what_if::tuple_in(&first)
    {
        view.pages.spend(1)?;
        first = earlier;
    }
    Ok(Some(first))
}

/// The first record of a key after a position and the lookback, and before `end`.
fn next_change(view: &View, key: &[u8], after: Position, end: Position) -> Read<Option<Record>> {
    let Some(keys) = view.cluster.latest_program().pattern_of_key(key) else { return Ok(None) };
    let positions = after.saturating_add(1).max(view.floor)..end;
    first_version(view, &keys, positions, |next| record_of(view, key, next.position))
}

fn history(view: &View, keys: &Pattern, positions: Range<Position>) -> Read<Vec<Record>> {
    let versions = all_versions(view, keys, positions)?.into_iter();
    versions.map(|it| record_of(view, &it.key, it.position)).flatten_ok().collect()
}

/// A liar's index can point at the record of any other key.
fn record_of(view: &View, key: &[u8], position: Position) -> Read<Option<Record>> {
    let record = view.cause(position)?;
    Ok(record.entry.event().is_some_and(|event| event.tuple.key() == key).then_some(record))
}
