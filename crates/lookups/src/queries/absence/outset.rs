//! Where a why-not starts: with what it is about, and with what ended that if it was there once.

use inquest_log::{Key, Read, Unread};
use inquest_roster::{Format, NodeId, Position, Time};
use inquest_rules::{Cause, Column, Kind, Pattern, Program, Tuple, Value};
use inquest_sealed::history::{MAX_VERSIONS, SNAPSHOTS_FOR_ONE, is_in_key, versions};
use inquest_sealed::view::tuples_matching;
use inquest_sealed::{Scope, View};
use serde::{Deserialize, Serialize};

use super::departed::{Left, departed};
use super::history::{History, row_of, upgrade_to};
use super::holding::{Holding, last_to_go};
use super::premises::Premises;
use super::severed::{Dropped, Standstill};
use super::{
    floods_at, held_during, is_given, logged_during, quiet_blocks, removal, roster_at, severed,
    trail,
};
use crate::queries::LogQuery;
use crate::queries::changes::{
    Resolved, SNAPSHOTS_FOR_ALL, SNAPSHOTS_FOR_WHY, longest_match, recent_versions, resolve_within,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WhyNotQuery {
    WhyNotStart(Box<Pattern>),
    /// Whether a record was still the last of its key at the end of the window.
    IsLast(Position),
    /// Which of the prefixes that cover an address the node had an input for, by their places in
    /// [`Pattern::covering`].
    Prefixes(Box<Pattern>),
    /// What stood at the end of the window, and what that rested on.
    Holding(Box<Pattern>),
    /// The last record of the window that took a match away.
    Went(Box<Pattern>),
    /// What had become of a message that the node lacked at the end of the window.
    Fate {
        key: Box<Key>,
        sent: Time,
    },
    /// The inputs that were taken back, further in the past than an absence looks.
    Retractions(Box<Pattern>),
    /// What an excluded node's log, which ends at that time, last has of an input.
    Left(Box<Pattern>, Time),
    /// As `Prefixes`, as far as an excluded node's log goes.
    LeftPrefixes(Box<Pattern>, Time),
    /// What it takes to run the rules for some keys again.
    Premises(Box<Pattern>),
    /// What went in the reset of the link from a peer, if that had not come back.
    Severed(NodeId),
    /// Whether the node was paused or down at the end of the window.
    Standstill,
    /// As `Premises`, without the senders whose links were down. In a loop, no sender is read ahead.
    LinkedPremises(Box<Pattern>),
    /// As `Premises`, as far as an excluded node's log goes. No sender is read ahead.
    LeftPremises(Box<Pattern>, Time),
    /// Only leads on: to the absence of the match of a send that `stood` at a time, or else to all that holds up a key.
    Ahead {
        send: Box<Pattern>,
        stood: Option<Time>,
    },
    /// The record with which the node took up a roster version, if that is between the lookback and the window's end.
    Upgrade(u32),
    /// The record that ended the last match. Unlike `WhyNotStart`, it leads nowhere.
    Ended(Box<Pattern>),
}

#[derive(Debug)]
pub enum WhyNotFinding {
    WhyNotStart(Box<WhyNotStart>),
    IsLast(bool),
    /// Also the time at which a search stopped short of the lookback.
    Prefixes(Vec<usize>, Option<Time>),
    Holding(Box<Holding>),
    Went(Option<Position>),
    Fate(Fate),
    Retractions(Vec<Position>),
    Left(Left),
    Premises(Premises),
    Severed(Option<(Vec<Dropped>, inquest_sealed::cap::Limits)>),
    Standstill(Option<Standstill>),
    LinkedPremises(Premises),
    LeftPremises(Premises, Time),
    Ahead(Vec<(NodeId, LogQuery)>),
    Upgrade(Option<Position>),
}

#[derive(Clone, Copy, Debug)]
pub enum Fate {
    /// Unless it was overtaken by this, the sender's position of the last message for its key.
    OnItsWay(Option<Position>),
    /// This record dropped its key in a reset, whether or not the message had arrived by then.
    Reset(Position),
    /// Whatever happened to it did so before the lookback.
    Forgotten,
}

#[derive(Debug)]
pub struct WhyNotStart {
    /// With an address replaced by its longest match, or else by the last one that it had.
    pub pattern: Pattern,
    /// It has an address that no prefix at this node covered at the end of the window.
    pub is_uncovered: bool,
    /// Nor did one earlier, so `pattern` is the host route.
    pub is_unmatched: bool,
    /// The pattern as it was asked, if it has an address.
    pub address: Option<Pattern>,
    /// The prefix under which a value that is asked for last matched.
    pub last_match: Option<Pattern>,
    /// The first record that matched during the window.
    pub held: Option<Position>,
    /// The record that ended the last match, and its time.
    pub ending: Option<Position>,
    pub ended: Option<Time>,
    /// Set if following all that it lacks could lead through all of a [large fleet](super::spare): when the
    /// tuple last came to stay, or 0.
    pub stood: Option<Time>,
    /// If any value would do, and the search could [flood](super::spare) the fleet: one that it had.
    pub former: Option<Pattern>,
    /// The last value of each belief that it could come from, and that has ended since it `stood`.
    pub offers: Vec<Tuple>,
    pub unsearched: Option<Time>,
    /// Whether its absence can take in the whole fleet, by the rules in force.
    pub is_recursive: bool,
    /// What trials will ask first.
    premises: Option<LogQuery>,
    /// The nodes that were active.
    pub fleet: Vec<NodeId>,
    /// Those that the roster had excluded since the lookback.
    pub departed: Vec<NodeId>,
    /// The version that both go by.
    pub roster_version: u32,
}

impl From<WhyNotQuery> for LogQuery {
    fn from(query: WhyNotQuery) -> Self {
        Self::WhyNot(query)
    }
}

impl WhyNotQuery {
    pub fn under(key: Pattern) -> Self {
        Self::Ahead { send: Box::new(key), stood: None }
    }

    pub(crate) fn run(&self, view: &View, scope: &Scope) -> Read<WhyNotFinding> {
        Ok(match self {
            Self::WhyNotStart(asked) => {
                WhyNotFinding::WhyNotStart(Box::new(WhyNotStart::read(view, scope, asked)?))
            }
            &Self::IsLast(position) => {
                let end = view.position_after(scope.to)?;
                let last = match view.cause(position)?.entry.key() {
                    Some((key, _)) => view.log.last_change(&key, end, position.max(view.floor))?,
                    None => None,
                };
                WhyNotFinding::IsLast(last.is_none_or(|last| last.position == position))
            }
            Self::Prefixes(address) => prefixes(view, scope, address)?,
            Self::LeftPrefixes(address, end) => prefixes(view, &scope.until(*end), address)?,
            Self::Left(input, end) => {
                WhyNotFinding::Left(Left::read(view, &scope.until(*end), input)?)
            }
            Self::Holding(keys) => {
                WhyNotFinding::Holding(Box::new(Holding::read(view, scope, keys)?))
            }
            Self::Retractions(inputs) => {
                let mut history = History::new(view, scope, view.position_after(scope.to)?);
                let found = history.retractions(inputs, SNAPSHOTS_FOR_WHY)?;
                WhyNotFinding::Retractions(found.iter().map(|it| it.position).collect())
            }
            Self::Premises(keys) => WhyNotFinding::Premises(Premises::read(view, scope, keys)?),
            &Self::Severed(peer) => WhyNotFinding::Severed(severed::dropped(view, scope, peer)?),
            Self::Standstill => WhyNotFinding::Standstill(Standstill::read(view, scope)?),
            Self::LinkedPremises(keys) => {
                let premises = Premises::read(view, scope, keys)?;
                WhyNotFinding::LinkedPremises(premises.without_severed(view, scope)?)
            }
            Self::LeftPremises(keys, end) => {
                WhyNotFinding::LeftPremises(Premises::read(view, &scope.until(*end), keys)?, *end)
            }
            Self::Ahead { send, stood } => {
                WhyNotFinding::Ahead(super::ahead::queries_for(view, scope, send, *stood)?)
            }
            &Self::Upgrade(version) => WhyNotFinding::Upgrade(upgrade_to(view, scope, version)?),
            Self::Ended(asked) => {
                WhyNotFinding::Went(WhyNotStart::read(view, scope, asked)?.ending)
            }
            Self::Went(asked) => WhyNotFinding::Went(last_to_go(view, scope, asked)?),
            Self::Fate { key, sent } => WhyNotFinding::Fate(Fate::read(view, scope, key, *sent)?),
        })
    }
}

impl WhyNotFinding {
    pub(crate) fn follow_ups(
        &self,
        query: &WhyNotQuery,
        view: &View,
        scope: &Scope,
    ) -> Vec<(NodeId, LogQuery)> {
        let each = |all: &[Pattern], query: &dyn Fn(_) -> WhyNotQuery| {
            all.iter().map(|keys| query(Box::new(keys.clone())).into()).collect()
        };
        let next = match self {
            Self::WhyNotStart(outset) if !outset.is_unmatched => outset.follow_ups(scope),
            Self::Holding(found) => return found.follow_ups.clone(),
            Self::Ahead(queries) => return queries.clone(),
            Self::Premises(premises) => {
                let WhyNotQuery::Premises(keys) = query else { return Vec::new() };
                let query = |(node, keys)| (node, WhyNotQuery::Premises(Box::new(keys)).into());
                return premises.likely_next(view, keys).into_iter().map(query).collect();
            }
            Self::LinkedPremises(Premises::Derived(read)) => {
                each(read, &WhyNotQuery::LinkedPremises)
            }
            Self::LinkedPremises(premises @ Premises::Believed { .. }) => {
                let WhyNotQuery::LinkedPremises(keys) = query else { return Vec::new() };
                let is_loop = view.cluster.latest_program().is_recursive(keys.table());
                let sends = premises.likely_next(view, keys).into_iter().filter(|_| !is_loop);
                let query =
                    |(node, keys)| (node, WhyNotQuery::LinkedPremises(Box::new(keys)).into());
                return sends.map(query).collect();
            }
            Self::LeftPremises(Premises::Derived(read), end) => {
                each(read, &|keys| WhyNotQuery::LeftPremises(keys, *end))
            }
            Self::Went(Some(position)) if matches!(query, WhyNotQuery::Went(_)) => {
                trail(*position).into()
            }
            _ => Vec::new(),
        };
        next.into_iter().map(|query| (view.node(), query)).collect()
    }
}

impl Fate {
    /// No message is logged before it was sent.
    fn read(view: &View, scope: &Scope, key: &[u8], sent: Time) -> Read<Self> {
        let end = view.position_after(scope.to)?;
        let since = sent.minus_ms(1).clamp(scope.cutoff().min(scope.to), scope.to);
        let start = view.search_start(since, scope.to)?.max(view.floor).min(end);
        let Some(last) = view.log.last_change(key, end, start)? else {
            return Ok(if sent <= scope.cutoff() { Self::Forgotten } else { Self::OnItsWay(None) });
        };
        Ok(match view.cause(last.position)?.entry.event().map(|event| &event.cause) {
            Some(Cause::Reset { .. }) => Self::Reset(last.position),
            Some(&Cause::Receive { sent_at }) => Self::OnItsWay(Some(sent_at)),
            _ => Self::OnItsWay(None),
        })
    }
}

impl WhyNotStart {
    fn read(view: &View, scope: &Scope, asked: &Pattern) -> Read<Self> {
        let Resolved { pattern, is_unmatched, .. } = match asked.address() {
            true => resolve_within(view, scope, asked, SNAPSHOTS_FOR_ONE)?,
            false => Resolved { pattern: asked.clone(), is_unmatched: false, others: Vec::new() },
        };
        let mut outset = Self {
            is_recursive: view.program_at_time(scope.to)?.is_recursive(asked.table()),
            held: if is_unmatched { None } else { first_held(view, scope, asked)? },
            is_uncovered: asked.address()
                && longest_match(view, asked, view.position_after(scope.to)?)?.is_none(),
            pattern,
            is_unmatched,
            address: asked.address().then(|| asked.clone()),
            last_match: None,
            ending: None,
            ended: None,
            stood: floods_at(view, scope, asked)?.then_some(Time(0)),
            former: None,
            offers: Vec::new(),
            premises: premises_ahead(view, scope, asked)?,
            unsearched: None,
            fleet: roster_at(view, scope.to)?.active().collect(),
            departed: departed(view, scope)?,
            roster_version: roster_at(view, scope.to)?.version,
        };
        if outset.held.is_none() && !is_unmatched && !is_given(view, asked) {
            outset.find_ending(view, scope, asked)?;
            outset.ended = outset.ending.map(|it| view.cause(it)).transpose()?.map(|it| it.time);
        }
        if outset.ending.is_some() && asked.is_exact() && !asked.address() && outset.floods() {
            outset.find_former(view, scope)?;
        }
        Ok(outset)
    }

    pub fn floods(&self) -> bool {
        self.stood.is_some()
    }

    fn find_former(&mut self, view: &View, scope: &Scope) -> Read<()> {
        let mut history = History::new(view, scope, view.position_after(scope.to)?);
        let mut former = None;
        if self.pattern.keys_only() == self.pattern {
            former = history.steadiest(&self.pattern)?;
            self.former = former
                .as_ref()
                .and_then(|it| view.cluster.latest_program().pattern_of(&row_of(it)?.1));
        }
        if former.is_none() {
            former = history.last_matches(&self.pattern, None)?.pop().map(|it| it.0);
        }
        self.stood = former.map(|it| it.time.max(scope.cutoff().plus_ms(1))).or(self.stood);
        let has_own_word = view.cluster.rosters().has_format(self.roster_version, Format::Fifth);
        if let Some(stood) = self.stood.filter(|&it| it > Time(0) && has_own_word) {
            self.offers = history.ended_offers(&self.pattern, stood)?;
        }
        Ok(())
    }

    fn find_ending(&mut self, view: &View, scope: &Scope, asked: &Pattern) -> Read<()> {
        if !asked.is_exact() || asked.keys_only() == *asked {
            let removal = removal(view, scope, &self.pattern)?;
            (self.ending, self.unsearched) = (removal.position, removal.unsearched);

            return Ok(());
        }
        let (end, covering) = (view.position_after(scope.to)?, asked.covering());
        let mut history = History::new(view, scope, end);
        let ending = history.find(asked, |change| {
            let own = covering.iter().find(|prefix| prefix.matches_key(&change.key));
            let in_force = match own.filter(|_| is_in_key(asked)) {
                Some(own) if !view.indexed(own, change.position)?.is_empty() => Some(own.clone()),
                _ => longest_match(view, asked, change.position)?,
            };
            let Some(in_force) = in_force else { return Ok(None) };
            Ok(matching(view, &in_force, change.position)?.map(|_| (change.position, in_force)))
        })?;
        (self.ending, self.last_match) = ending.unzip();
        self.unsearched = history.unsearched;
        Ok(())
    }

    /// The prefix of an address that is explained first: the one in force, unless the value went with a longer one.
    pub fn first_prefix(&self) -> &Pattern {
        let covering = self.address.iter().flat_map(Pattern::covering);
        let mut longer = covering.take_while(|it| *it != self.pattern);
        let is_longer = |last: &&Pattern| self.floods() && longer.any(|it| it == **last);
        self.last_match.as_ref().filter(is_longer).unwrap_or(&self.pattern)
    }

    /// In a large fleet, what ended the last match is left to `why`. Its trail can pass hundreds of logs.
    pub fn shown_ending(&self) -> Option<Position> {
        self.ending.filter(|_| !self.floods())
    }

    /// So can what the key holds instead, which is followed there only if it is in the way.
    pub fn checks_upstream(&self) -> bool {
        self.held.is_some() || !self.floods()
    }

    fn follow_ups(&self, scope: &Scope) -> Vec<LogQuery> {
        let mut next =
            Vec::from_iter(self.held.or(self.shown_ending()).into_iter().flat_map(trail));
        next.extend(self.held.is_none().then(|| match self.address {
            Some(_) => WhyNotQuery::WhyNotStart(Box::new(self.first_prefix().clone())).into(),
            None => LogQuery::absence(&self.pattern, self.stood),
        }));
        next.extend(
            self.held
                .is_none()
                .then(|| LogQuery::interval(self.first_prefix(), scope.from, scope.to)),
        );
        next.extend(self.premises.clone().filter(|_| self.held.is_none()));
        next.extend(self.former.iter().map(|it| LogQuery::absence(it, self.stood)));
        next.extend(
            self.checks_upstream().then(|| LogQuery::interval(&self.pattern, scope.to, scope.to)),
        );
        next.extend(self.address.iter().map(|it| LogQuery::interval(it, scope.from, scope.to)));
        next
    }
}

/// If a question is sure to have trials that read logs, their first query. They then take no waves of their own.
pub(super) fn premises_ahead(
    view: &View,
    scope: &Scope,
    asked: &Pattern,
) -> Read<Option<LogQuery>> {
    let has_trials = !asked.address()
        && view.program_at_time(scope.to)?.needs_trials(asked.table())
        && !floods_at(view, scope, asked)?;
    Ok(has_trials.then(|| WhyNotQuery::Premises(Box::new(asked.keys_only())).into()))
}

fn first_held(view: &View, scope: &Scope, asked: &Pattern) -> Read<Option<Position>> {
    if !asked.address() && quiet_blocks(view, scope, asked)?.is_some() {
        return Ok(None);
    }
    if !asked.address() {
        return Ok(held_during(view, scope, asked)?.first().map(|record| record.position));
    }
    let start = view.position_after(scope.from)?;
    let (changes, cut_at) =
        versions(view, asked, logged_during(view, scope)?, MAX_VERSIONS)?.with_cut();
    // A longer prefix that goes gives the address back, and is then the change to explain.
    let later = changes.iter().filter(|it| it.live || it.position >= start);
    let later = later.map(|it| (it.position + 1, (!it.live).then_some(it.position)));
    for (before, removal) in [(start, None)].into_iter().chain(later) {
        let in_force = longest_match(view, asked, before)?;
        if let Some(held) = in_force.map(|it| matching(view, &it, before)).transpose()?.flatten() {
            return Ok(removal.or(Some(held)));
        }
    }
    cut_at.map_or(Ok(None), |_| Err(Unread::TooLarge))
}

/// The oldest record that matches before a position.
pub(super) fn matching(view: &View, pattern: &Pattern, before: Position) -> Read<Option<Position>> {
    let live = view.live(pattern, before)?;
    let held = tuples_matching(pattern, live.iter().map(|(_, record)| record));
    Ok(held.iter().map(|(position, _)| *position).min())
}

fn prefixes(view: &View, scope: &Scope, address: &Pattern) -> Read<WhyNotFinding> {
    let (start, mut found, mut unsearched) = (view.position_after(scope.from)?, Vec::new(), None);
    for (place, input) in covering_inputs(view.program_at_time(scope.to)?, address) {
        let (earlier, cut) = recent_versions(view, &input, start, 1, SNAPSHOTS_FOR_ALL)?;
        if earlier.is_empty() && held_during(view, scope, &input)?.is_empty() {
            unsearched = unsearched.max(cut);
        } else {
            found.push(place);
        }
    }
    Ok(WhyNotFinding::Prefixes(found, unsearched))
}

/// The inputs for each prefix that covers an address, with its place in [`Pattern::covering`]. Leaves
/// out those that only forbid, since a filter does not show that a prefix exists.
pub fn covering_inputs(program: &Program, address: &Pattern) -> Vec<(usize, Pattern)> {
    let covering: Vec<_> = address.covering().iter().map(|it| program.pattern_values(it)).collect();
    let (host, shortest, mut inputs) = (&covering[0], &covering[covering.len() - 1], Vec::new());
    let Some(at) = host.iter().zip(shortest).position(|(one, other)| one != other) else {
        return inputs;
    };
    for table in program.tables().iter().filter(|it| matches!(it.kind, Kind::Input | Kind::Choice))
    {
        let is_prefix = |it: &Column| it.is_key && Some(it.ty) == host[at].as_ref().map(Value::ty);
        let column = table.columns.iter().position(is_prefix);
        let Some(column) = column.filter(|_| !program.is_negated(table.id)) else { continue };
        for (place, values) in covering.iter().enumerate() {
            let given = [&vec![None; column][..], &values[at..=at]].concat();
            inputs.extend(program.pattern(table.id, &given).ok().map(|input| (place, input)));
        }
    }
    inputs
}
