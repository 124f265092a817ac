//! The changes to a pattern in a window. Those of an address are the changes of whichever prefix
//! was its longest match at the time.

mod address;

use std::ops::Range;

use inquest_log::{Reach, Read, Record, Searched, Unread, Version};
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Event, Pattern, Tuple};
use inquest_sealed::evidence::first_that_holds;
use inquest_sealed::history::{MAX_VERSIONS, SNAPSHOTS_FOR_ONE, belongs, under_prefix, versions};
use inquest_sealed::view::message_in;
use inquest_sealed::{ChangeKind, Claim, Scope, View};

pub(crate) use self::address::Resolved;
pub(super) use self::address::{longest_match, resolve, resolve_within};
use super::Loss;

/// How many records are read to count changes of one kind or value, once there is one to explain.
const MAX_RECORDS: usize = 4096;
/// How far past an empty window the next change is looked for.
const NEAREST_MS: u64 = 3_600_000;
/// The first stretch that is searched for it. Each further one is eight times as long.
const FIRST_STRETCH_MS: u64 = 8_000;
/// A key that is gone leaves no trace in later snapshots, so a search for its removal reads a run
/// for each. These many are read where that search is the whole question, for the tuple that a
/// why-not is about, and for what a whole fleet is asked. The answer says where they ran out.
pub(super) const SNAPSHOTS_FOR_WHY: usize = 256;
pub(super) const SNAPSHOTS_FOR_ALL: usize = 4;

#[derive(Debug, Default)]
pub struct Changes {
    /// Oldest first. For an instant, the last change at or before it. If the latest records only
    /// renew a value, the last real change takes the place of the oldest of them.
    pub latest: Vec<Changed>,
    pub count: u64,
    /// The search hit a limit, so `count` is a lower bound.
    pub more: bool,
    /// For an instant: a change at or before this time may have been missed.
    pub unsearched: Option<Time>,
    /// Changes may have been missed, because the search ran into this.
    pub loss: Option<Loss>,
    /// The changes on each side of an empty window.
    pub nearest: Vec<Changed>,
    /// The change to explain.
    pub lead: Option<Position>,
    pub offence: Option<Claim>,
    /// What the list speaks for.
    pub keys: Vec<Pattern>,
}

impl super::Finding {
    /// If its task has looked for a change after the window, how many it has found outside the window.
    /// Past [`read_past_window_ms`](inquest_sealed::Cluster::read_past_window_ms), a later seal changes no other
    /// finding in a way that shows in an answer.
    pub fn outside_window(&self) -> Option<usize> {
        match self {
            Self::Later(change) => Some(change.iter().count()),
            Self::Changes(changes) if changes.latest.is_empty() => Some(changes.nearest.len()),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Changed {
    pub position: Position,
    pub time: Time,
    pub kind: ChangeKind,
    /// For a disappearance, the tuple that went.
    pub tuple: Tuple,
    pub before: Option<Tuple>,
    /// It removes an input, a choice or a received message that had gone already.
    drops_nothing: bool,
}

struct Search<'a> {
    view: &'a View<'a>,
    pattern: &'a Pattern,
    kind: Option<ChangeKind>,
    found: Changes,
}

impl Changes {
    /// How many changes `history` lists.
    pub const IN_HISTORY: u16 = 1000;

    /// `scope` is as much of the window as the log has sealed. Nothing later is known, so none of them
    /// is explained.
    pub(super) fn sealed(view: &View, scope: &Scope, pattern: &Pattern, limit: u16) -> Read<Self> {
        if scope.is_instant() {
            return Err(Unread::Unsealed);
        }
        Ok(Self { lead: None, ..Self::read(view, scope, pattern, None, limit)? })
    }

    /// With the `limit` of `history` the latest change is only listed, so its causes are not fetched.
    pub(super) fn read(
        view: &View,
        scope: &Scope,
        pattern: &Pattern,
        kind: Option<ChangeKind>,
        limit: u16,
    ) -> Read<Self> {
        let end = view.position_after(scope.to)?;
        let mut search = Search { view, pattern, kind, found: Self::default() };
        if let Some(loss) = Loss::during(view, scope.from, scope.to)? {
            search.window(loss.position..end, usize::from(limit))?;
            search.found.loss = Some(loss);
        } else if scope.is_instant() {
            search.found.latest = Vec::from_iter(search.last_before(end, SNAPSHOTS_FOR_WHY)?);
            search.found.count = search.found.latest.len() as u64;
            if search.found.latest.is_empty() && search.found.unsearched.is_none() {
                search.found.loss = Loss::before(view, scope.to)?;
            }
        } else {
            let start = view.position_after(scope.from.minus_ms(1))?;
            search.window(start..end, usize::from(limit))?;
            if search.found.latest.is_empty() && !search.found.more {
                let earlier = search.last_before(start, SNAPSHOTS_FOR_ONE)?;
                let later = first_after(view, pattern, scope.to, NEAREST_MS, kind)?;
                // The window itself was searched whole.
                if std::mem::take(&mut search.found.more) {
                    search.found.unsearched = Some(scope.from);
                }
                search.found.nearest = earlier.into_iter().chain(later).collect();
            }
        }
        let mut found = search.found;
        found.keys = vec![pattern.clone()];
        // A record that only renews its support is explained if there is nothing else.
        let real = found.latest.iter().rfind(|change| change.is_real()).or(found.latest.last());
        found.lead = real.map(|change| change.position);
        if let Some(position) =
            found.lead.filter(|&lead| lead >= view.floor && found.offence.is_none())
        {
            found.offence = first_that_holds(view, [Claim::Misreplaced { position }])?;
        }
        Ok(Self { lead: found.lead.filter(|_| limit != Self::IN_HISTORY), ..found })
    }
}

impl Changes {
    /// From when the list is held against the node's peers. Before that it is the node's own word.
    pub fn checked_from(&self, scope: &Scope) -> Time {
        let oldest = self.latest.first().map(|oldest| oldest.time);
        if scope.is_instant() {
            oldest.unwrap_or_default().max(scope.to.minus_ms(inquest_sealed::rule::UNCHANGED_MS))
        } else {
            oldest.filter(|_| self.count > self.latest.len() as u64).unwrap_or(scope.from)
        }
    }
}

impl Changed {
    fn sides(&self) -> impl Iterator<Item = &Tuple> + Clone {
        std::iter::once(&self.tuple).chain(&self.before)
    }

    /// False if its record only renews the causes of a value, or removes what was gone.
    pub fn is_real(&self) -> bool {
        !self.drops_nothing
            && (self.kind != ChangeKind::Flip || self.before.as_ref() != Some(&self.tuple))
    }
}

impl Search<'_> {
    /// Reads on through the window until it has found a real change.
    fn window(&mut self, Range { start, mut end }: Range<Position>, limit: usize) -> Read<()> {
        let unfiltered = self.kind.is_none() && self.pattern.keys_only() == *self.pattern;
        let reads = if unfiltered { limit } else { MAX_RECORDS };
        let mut real = None;
        loop {
            let (versions, cut_at) =
                versions(self.view, self.pattern, start..end, MAX_VERSIONS)?.with_cut();
            let mut unread = versions.iter().rev().enumerate().peekable();
            while let Some((_, version)) =
                unread.next_if(|&(read, _)| read < reads || real.is_none())
            {
                let Some(change) = self.matching(version)? else { continue };
                self.found.count += 1;
                real = real.or_else(|| change.is_real().then(|| change.clone()));
                self.found.latest.extend((self.found.latest.len() < limit).then_some(change));
            }
            self.found.count += if unfiltered { unread.len() as u64 } else { 0 };
            self.found.more = cut_at.is_some() || (!unfiltered && unread.peek().is_some());
            match cut_at.filter(|_| real.is_none()) {
                Some(cut_at) => end = cut_at,
                None => break,
            }
        }
        if let Some((oldest, real)) = self.found.latest.last_mut().zip(real)
            && real.position < oldest.position
        {
            *oldest = real;
        }
        self.found.latest.reverse();
        Ok(())
    }

    /// The last change before `end`, or else the newest record that has stood since the lookback.
    fn last_before(&mut self, end: Position, snapshots: usize) -> Read<Option<Changed>> {
        let (mut until, mut limit, mut renewal) = (end, 1, None);
        loop {
            let positions = self.view.floor.min(until)..until;
            let Searched { versions: newest, cut_at } = under_prefix(
                self.view,
                self.pattern,
                positions,
                limit,
                Reach { snapshots, ..Reach::ALL },
            )?;
            for version in newest.iter().rev().filter(|version| belongs(self.pattern, version)) {
                match self.matching(version)? {
                    Some(change) if change.is_real() => {
                        let cut_since = cut_at.filter(|&cut| cut > change.position);
                        self.found.unsearched = unsearched(self.view, cut_since)?;
                        return Ok(Some(change));
                    }
                    other => renewal = renewal.or(other),
                }
            }
            self.found.unsearched = unsearched(self.view, cut_at)?;
            match newest.first() {
                Some(oldest) if newest.len() == limit => until = oldest.position,
                _ => break,
            }
            if limit >= MAX_VERSIONS && renewal.is_some() {
                self.found.more = true;
                return Ok(renewal);
            }
            limit = MAX_VERSIONS.min(limit * 8);
        }
        if renewal.is_some() {
            return Ok(renewal);
        }
        let Some(in_force) = longest_match(self.view, self.pattern, end)? else { return Ok(None) };
        let standing = self.view.live(&in_force, end)?;
        let newest = standing.into_iter().map(|(_, record)| record).max_by_key(|r| r.position);
        newest.map_or(Ok(None), |record| self.wanted(&record))
    }

    fn matching(&mut self, version: &Version) -> Read<Option<Changed>> {
        let record = self.view.cause(version.position)?;
        if record.entry.key() != Some((version.key.clone(), version.live)) {
            let claim =
                Claim::Misindexed { key: version.key.clone(), before: version.position + 1 };
            self.found.offence = first_that_holds(self.view, [claim])?;
            return Ok(None);
        }
        self.wanted(&record)
    }

    /// The change that a record made, if it is one of those that were asked for.
    fn wanted(&self, record: &Record) -> Read<Option<Changed>> {
        let is_of_kind = |change: &Changed| self.kind.is_none_or(|kind| kind == change.kind);
        let Some(change) = changed(self.view, record)?.filter(is_of_kind) else { return Ok(None) };
        // A reset can take a message before its withdrawal comes.
        if change.drops_nothing && message_in(record).is_some() {
            return Ok(None);
        }
        let matches = self.pattern.keys_only() == *self.pattern
            || address::is_of_a_match(self.view, self.pattern, &change)?
            || address::moves_a_match(self.view, self.pattern, &change)?;
        Ok(matches.then_some(change))
    }
}

/// Whether nothing under a pattern's prefix changed in a span.
pub(super) fn is_quiet(view: &View, pattern: &Pattern, positions: Range<Position>) -> Read<bool> {
    Ok(under_prefix(view, pattern, positions, 1, Reach { only_last: true, ..Reach::ALL })?
        .versions
        .is_empty())
}

/// Each key's last version before `end`, and perhaps earlier ones, going back no further than the
/// lookback and `snapshots`.
/// If the snapshots ran out first, also the time up to which nothing was looked at.
pub(super) fn recent_versions(
    view: &View,
    pattern: &Pattern,
    end: Position,
    limit: usize,
    snapshots: usize,
) -> Read<(Vec<Version>, Option<Time>)> {
    let reach = Reach { only_last: true, snapshots, ..Reach::ALL };
    let mut found = under_prefix(view, pattern, view.floor..end, limit, reach)?;
    found.versions.retain(|version| belongs(pattern, version));
    Ok((found.versions, unsearched(view, found.cut_at)?))
}

pub(super) fn unsearched(view: &View, cut_at: Option<Position>) -> Read<Option<Time>> {
    cut_at.map(|cut| Ok(view.log.block_at(cut - 1)?.closed)).transpose()
}

/// The first change within `within_ms` after `time` that is sealed so far.
pub(super) fn first_after(
    view: &View,
    pattern: &Pattern,
    time: Time,
    within_ms: u64,
    kind: Option<ChangeKind>,
) -> Read<Option<Changed>> {
    let horizon = time.plus_ms(within_ms).min(view.head.body.closed);
    let mut search = Search { view, pattern, kind, found: Changes::default() };
    let (mut from, mut stretch_ms) = (time, FIRST_STRETCH_MS);
    while from < horizon {
        let to = from.plus_ms(stretch_ms).min(horizon);
        let positions = view.position_after(from)?..view.position_after(to)?;
        let real = |version: &Version| Ok(search.matching(version)?.filter(Changed::is_real));
        if let Some(change) = first_version(view, pattern, positions, real)? {
            return Ok(Some(change));
        }
        (from, stretch_ms) = (to, stretch_ms * 8);
    }
    Ok(None)
}

/// What `read` makes of the oldest version of which it makes anything. The index lists the newest
/// first, so a span with too many is halved.
pub(super) fn first_version<T>(
    view: &View,
    pattern: &Pattern,
    positions: Range<Position>,
    mut read: impl FnMut(&Version) -> Read<Option<T>>,
) -> Read<Option<T>> {
    let (mut spans, mut left) = (vec![positions], MAX_VERSIONS);
    while let Some(Range { start, end }) = spans.pop() {
        let (found, cut_at) = versions(view, pattern, start..end, MAX_RECORDS)?.with_cut();
        let is_cut = cut_at.is_some();
        left = left.checked_sub(if is_cut { 1 } else { found.len() }).ok_or(Unread::TooLarge)?;
        if is_cut {
            spans.extend([start.midpoint(end)..end, start..start.midpoint(end)]);
        } else if let Some(first) = found.iter().find_map(|version| read(version).transpose()) {
            return first.map(Some);
        }
    }
    Ok(None)
}

/// The tuple that the event at `position` took the place of.
pub(super) fn superseded(view: &View, position: Position, event: &Event) -> Read<Option<Tuple>> {
    let earlier = match event.cause {
        Cause::Rule { replaces, .. } => replaces.filter(|&earlier| earlier < position),
        _ => view.log.version(event.tuple.key(), position)?.map(|version| version.position),
    };
    let record = earlier.map(|earlier| view.cause(earlier)).transpose()?;
    Ok(record.and_then(|record| Some(record.entry.event()?.tuple.clone())))
}

pub(super) fn changed(view: &View, record: &Record) -> Read<Option<Changed>> {
    let Some(event) = record.entry.event() else { return Ok(None) };
    let Record { position, time, .. } = *record;
    let before = if position < view.floor { None } else { superseded(view, position, event)? };
    let (kind, tuple) = match (event.present, &before) {
        (true, None) => (ChangeKind::Appear, &event.tuple),
        (true, Some(_)) => (ChangeKind::Flip, &event.tuple),
        (false, gone) => (ChangeKind::Disappear, gone.as_ref().unwrap_or(&event.tuple)),
    };
    let is_drop =
        !event.present && !matches!(event.cause, Cause::Rule { .. } | Cause::Reset { .. });
    let drops_nothing = is_drop && before.is_none() && position >= view.floor;
    Ok(Some(Changed { position, time, kind, tuple: tuple.clone(), before, drops_nothing }))
}
