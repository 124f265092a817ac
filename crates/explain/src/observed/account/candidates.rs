//! The changes that may have set an observation off, and what undoing each shows.

use inquest_roster::Time;
use inquest_rules::Tuple;
use inquest_rules::explain::{Claim, Explanation};
use inquest_sealed::observed::AFTER_MS;
use itertools::Itertools;

use super::{PATIENCE_MS, PROMPT_MS, Search, nearest};
use crate::observed::bursts::lasting;
use crate::observed::reading::NodeObservation;
use crate::observed::trials::share;
use crate::observed::ways::{Period, Way};

#[derive(Clone, Copy)]
pub(super) struct Candidate<'a, 'w> {
    pub change: NodeObservation<'w>,
    pub rule: &'w Explanation,
    pub role: Role,
    /// The way that it completed or ended.
    pub way: Option<&'a Way<'w>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// Without it the rule would not give the new tuple.
    Opens,
    /// It gave the new tuple another way to hold.
    AlsoOpens,
    /// Without it the rule would still give the old tuple.
    Closes,
    /// It alone would have ended the old tuple's grounds, but another change did that first.
    AlsoCloses,
    /// A ground got the new value of a column that the rule leaves open.
    Carries,
    /// It matches a `changed` atom of a table that rules explain.
    Declared,
    /// It matches a `changed` atom of another table, as an edit of a configuration does.
    Edit,
    /// The rule gives the same without it, but cannot show that it was harmless.
    Silent,
}

/// What a break in the time for which a change was due says about its cause.
#[derive(PartialEq, Eq)]
pub(super) enum Break {
    /// It was undone so soon that it changed nothing.
    Harmless,
    /// The change waited for its end.
    Hold,
    Unclear,
}

impl Break {
    /// The change was `due`, then blocked from one time until another, and was made `at` last.
    pub fn of(due: Time, (from, until): (Time, Time), at: Time) -> Self {
        let delay_ms = at.ms_since(until);
        match until.ms_since(from) {
            ms if ms <= PROMPT_MS.max(from.ms_since(due) + delay_ms) => Self::Harmless,
            _ if delay_ms < PROMPT_MS => Self::Hold,
            _ => Self::Unclear,
        }
    }
}

impl<'a, 'w> Candidate<'a, 'w> {
    fn of(change: Option<NodeObservation<'w>>, way: &'a Way<'w>, role: Role) -> Option<Self> {
        Some(Self { change: change?, rule: way.rule, role, way: Some(way) })
    }

    pub fn seen(&self) -> Time {
        self.change.it.seen()
    }

    /// Whether only time speaks for it.
    pub fn is_weak(&self) -> bool {
        matches!(self.role, Role::Edit | Role::Silent)
    }

    pub fn is_end(&self) -> bool {
        matches!(self.role, Role::Closes | Role::AlsoCloses)
    }
}

impl<'w> Search<'_, '_, 'w> {
    /// What gave the `new` ways, of which `chosen` is the nearest, and what ended the `old` ones.
    /// If the key `is_behind`, its old value has no grounds, and its previous change may have lagged too.
    pub(super) fn changes_of_grounds<'a>(
        &self,
        (new, chosen): (&'a [Way<'w>], Option<&'a Way<'w>>),
        old: &'a [Way<'w>],
        is_behind: bool,
    ) -> Vec<Candidate<'a, 'w>> {
        let mut all = chosen.map_or_else(Vec::new, |way| self.beginnings(new, way, old, is_behind));
        let is_new = |start: &NodeObservation| {
            self.change.it.before.is_some()
                && !old.iter().flat_map(Way::starts).any(|it| it.is(start))
        };
        // What stood by the key's previous change, long ago, has had its effect.
        let settled = self.previous.filter(|&previous| self.at.ms_since(previous) > PATIENCE_MS);
        all.retain(|it| {
            is_behind && it.role == Role::Opens
                || settled.is_none_or(|at| it.seen() > at.plus_ms(PROMPT_MS))
                    && (self.is_since_previous(&it.change) || is_new(&it.change))
        });
        all.extend(self.endings(old).into_iter().filter(|it| {
            is_behind && it.role == Role::Closes
                || settled.is_none_or(|at| it.seen() > at) && self.is_since_previous(&it.change)
        }));
        all.retain(|it| self.at.ms_since(it.seen()) <= it.rule.within_ms);
        all
    }

    fn beginnings<'a>(
        &self,
        new: &'a [Way<'w>],
        chosen: &'a Way<'w>,
        old: &[Way<'w>],
        is_behind: bool,
    ) -> Vec<Candidate<'a, 'w>> {
        let periods = Period::all(new, Some(chosen));
        let is_chosen = |it: &Period| it.ways.iter().any(|&way| std::ptr::eq(way, chosen));
        let Some(last) = periods.iter().position(is_chosen) else { return Vec::new() };
        let opening =
            |at: usize, role| Candidate::of(periods[at].opener(), periods[at].ways[0], role);
        let (mut first, mut all) = (last, Vec::new());
        for later in (1..=last).rev() {
            let earlier = &periods[later - 1];
            // If the change that opened a period was itself undone, the next one took its place.
            let has_lasted =
                earlier.opener().zip(earlier.closer()).is_some_and(|it| !it.0.has_key_of(&it.1));
            match self.break_between(earlier, &periods[later], is_behind) {
                Some(Break::Harmless) if has_lasted => first = later - 1,
                Some(Break::Harmless) => {}
                kind => {
                    let may_be = has_lasted && kind == Some(Break::Unclear);
                    all.extend(opening(later - 1, Role::AlsoOpens).filter(|_| may_be));
                    break;
                }
            }
        }
        all.extend(opening(first, Role::Opens));
        for &way in periods[first..=last].iter().flat_map(|it| &it.ways[1..]) {
            let Some(start) = way.start() else { continue };
            let was_in = |ways: &[Way]| {
                let mut rows = ways.iter().filter(|it| it.rank == way.rank).flat_map(|it| &it.rows);
                rows.any(|row| row.end.is_some_and(|end| end.is(&start)))
            };
            let role = match start.it.before.is_some() && was_in(new) {
                true => self.passing(way, start, &self.change.it.tuple, || was_in(old)),
                false => Some(Role::AlsoOpens),
            };
            all.extend(role.and_then(|role| Candidate::of(Some(start), way, role)));
        }
        if let Some(opener) = periods[first].opener() {
            let others = (0..periods.len()).filter(|&at| periods[at].rank() != chosen.rank);
            let earlier = others.filter(|&at| periods[at].stands_after(&opener));
            all.extend(earlier.filter_map(|at| opening(at, Role::AlsoOpens)));
        }
        all
    }

    /// None unless the tuple was already due in the earlier period.
    fn break_between(&self, earlier: &Period, later: &Period, is_behind: bool) -> Option<Break> {
        let (due, from, until) = (earlier.opener()?, earlier.closer()?, later.opener()?);
        // A blip is no cause, however long ago the tuple became due.
        let is_blip = until.it.seen().ms_since(from.it.seen()) <= PROMPT_MS;
        let is_awaited = (is_behind || self.previous.is_none_or(|at| at < due.it.seen()))
            && (is_blip || self.at.ms_since(due.it.seen()) <= later.closing.rule.within_ms);
        (earlier.rank() == later.rank() && is_awaited)
            .then(|| Break::of(due.it.seen(), (from.it.seen(), until.it.seen()), self.at))
    }

    fn endings<'a>(&self, old: &'a [Way<'w>]) -> Vec<Candidate<'a, 'w>> {
        let (at, since) = (self.at, self.previous.unwrap_or_default());
        let Some((chosen, tuple)) = nearest(old, since, at).zip(self.change.it.before.as_ref())
        else {
            return Vec::new();
        };
        let (periods, mut all) = (Period::all(old, Some(chosen)), Vec::new());
        let is_prompt = |change: &NodeObservation| change.it.seen().0.abs_diff(at.0) <= AFTER_MS;
        for (place, period) in periods.iter().enumerate() {
            let is_own = period.rank() == chosen.rank;
            for &way in period.ways.iter().filter(|_| is_own) {
                let end = way.end().filter(|end| !period.closer().is_some_and(|it| it.is(end)));
                let role = end.and_then(|end| {
                    match period
                        .ways
                        .iter()
                        .find(|next| next.rows.iter().any(|it| it.start.is(&end)))
                    {
                        Some(next) => self.passing(next, end, tuple, || false),
                        None => is_prompt(&end).then_some(Role::Silent),
                    }
                });
                all.extend(role.and_then(|role| Candidate::of(end, way, role)));
            }
            let (way, Some(closer)) = (period.closing, period.closer()) else { continue };
            let next = periods.get(place + 1).filter(|it| it.rank() == period.rank());
            let is_undone = next.and_then(Period::opener).is_some_and(|it| it.it.seen() <= at);
            if !is_own && periods.iter().any(|it| it.stands_after(&closer)) {
                all.extend(Candidate::of(Some(closer).filter(is_prompt), way, Role::Silent));
            } else if is_undone {
                let has_lasted = next.and_then(Period::opener).is_some_and(|it| is_prompt(&it));
                all.extend(Candidate::of(has_lasted.then_some(closer), way, Role::Silent));
            } else {
                all.extend(Candidate::of(Some(closer), way, Role::Closes));
                let later = lasting_ends(way, old, at).filter(|it| !it.is(&closer));
                all.extend(later.filter_map(|it| Candidate::of(Some(it), way, Role::AlsoCloses)));
            }
        }
        all
    }

    /// A tuple that lags may go and come back only after its grounds have done both. This is their end for its
    /// removal, and their return for its own.
    pub(super) fn overtaken<'a>(
        &mut self,
        new: &'a [Way<'w>],
        old: &'a [Way<'w>],
    ) -> Option<Candidate<'a, 'w>> {
        let (change, is_back) = (self.change, self.change.it.present);
        let (went, back) = match is_back {
            true => (self.inquiry.previous(change)?, change),
            false => (change, self.inquiry.next_change(change, self.inquiry.scope.to)?),
        };
        (!went.it.present && went.it.before.as_ref() == Some(&back.it.tuple)).then_some(())?;
        let periods = Period::all(if is_back { new } else { old }, None);
        let [.., earlier, later] = &periods[..] else { return None };
        let (end, start) = earlier.closer().zip(later.opener())?;
        let found = match is_back {
            true => Candidate::of(Some(start), later.ways[0], Role::Silent),
            false => Candidate::of(Some(end), earlier.closing, Role::Silent),
        };
        found.filter(|it| {
            start.it.seen() <= went.it.seen() && self.at.ms_since(it.seen()) <= it.rule.within_ms
        })
    }

    /// A program may drop the old value long before it takes the new one, as when it restarts a process. This is
    /// the change that called for both.
    pub(super) fn replacing<'a>(&mut self, new: &'a Way<'w>) -> Option<Candidate<'a, 'w>> {
        let start = new.start().filter(|it| it.it.before.is_some())?;
        let is_near = self.at.ms_since(start.it.seen()) <= new.rule.within_ms;
        (is_near && self.change.it.before.is_none()).then_some(())?;
        let gone = self.inquiry.previous(self.change)?.it.before.as_ref();
        let old = self.ways(gone.filter(|&it| *it != self.change.it.tuple)?, Claim::RestsOn);
        let has_ended = old.iter().filter_map(Way::end).any(|it| it.is(&start));
        Candidate::of(has_ended.then_some(start), new, Role::Opens)
    }

    /// For a new value of a ground, where the rule gives `tuple` with the one before too. None if
    /// that shows it to be harmless. `gave_old` says whether the one before gave the old tuple.
    fn passing(
        &self,
        way: &Way<'w>,
        change: NodeObservation<'w>,
        tuple: &Tuple,
        gave_old: impl FnOnce() -> bool,
    ) -> Option<Role> {
        let (program, before) = (self.inquiry.program, change.it.before.as_ref()?);
        let place = way.rows.iter().position(|it| it.start.is(&change))?;
        let [had, has] = [before, &change.it.tuple].map(|it| share(program, tuple, it));
        let shares = way.rows.iter().map(|it| share(program, tuple, &it.start.it.tuple));
        let most = had.clone().max(has.clone());
        (shares.max()? <= most && (most.contains(&true) || way.rows.len() == 1)).then_some(())?;
        let mut columns = program.values(before).into_iter().zip(program.values(&change.it.tuple));
        let is_new = std::ptr::eq(tuple, &self.change.it.tuple);
        if if is_new { has > had || gave_old() } else { had > has } {
            return Some(Role::Carries);
        }
        let mut changed = columns.by_ref().positions(|(old, new)| old != new);
        changed.any(|column| way.rule.ignores(place, column)).then_some(Role::Silent)
    }

    /// The matches of the `changed` atoms. One is left out if a change of a ground in the same table
    /// lies as near, or if it was undone before the observation.
    pub(super) fn declared<'a>(&mut self, grounds: &[Candidate]) -> Vec<Candidate<'a, 'w>> {
        let (at, mut all) = (self.at, Vec::new());
        let table = |it: &NodeObservation| (it.node, it.it.tuple.table());
        let strong = grounds.iter().filter(|it| !(it.is_weak() || it.change.it.stamp.is_found));
        let latest = strong.map(|it| (table(&it.change), it.seen())).into_grouping_map().max();
        let is_covered = |table, rule: &Explanation| {
            latest.get(&table).is_some_and(|&seen| at.ms_since(seen) <= rule.within_ms)
        };
        let node = self.change.node;
        let may_count = |rule: &Explanation| match rule.claim {
            Claim::Follows(place) => {
                rule.reads_other_nodes() || !is_covered((node, rule.table_of(place)), rule)
            }
            _ => false,
        };
        for way in self.ways_by(self.change.it.subject(), may_count) {
            let (rule, Claim::Follows(place)) = (way.rule, way.rule.claim) else { continue };
            let change @ NodeObservation { it, .. } = way.rows[place].start;
            let is_covered = is_covered(table(&change), rule);
            let is_first_sight = it.stamp.is_found && it.before.is_none();
            let is_idle = it.present && it.before.as_ref() == Some(&it.tuple);
            if way.is_open(at, at) && !(is_covered || is_first_sight || is_idle) {
                let role = if self.inquiry.is_input(it.tuple.table()) {
                    Role::Edit
                } else {
                    Role::Declared
                };
                // One that came before the key's previous change has had its effect.
                let is_spent = role == Role::Declared
                    && rule.within_ms > PATIENCE_MS
                    && !rule.in_step
                    && !self.is_since_previous(&change);
                all.extend((!is_spent).then_some(Candidate { change, rule, role, way: None }));
            }
        }
        let since = self.previous.map(|at| at.plus_ms(AFTER_MS));
        let is_between = |it: &Candidate| {
            it.role == Role::Edit && Some(it.seen()) > since && it.seen().plus_ms(PROMPT_MS) <= at
        };
        let edits = all.iter().filter(|it| is_between(it)).map(|it| it.change);
        let by_key = edits
            .unique_by(NodeObservation::order)
            .into_group_map_by(|it| (it.node, it.it.tuple.key()));
        let kept = by_key.into_values().flat_map(|mut edits| {
            edits.sort_by_key(NodeObservation::order);
            lasting(&edits)
        });
        let kept = kept.collect_vec();
        all.retain(|it| !is_between(it) || it.change.is_among(&kept));
        all
    }

    fn is_since_previous(&self, change: &NodeObservation) -> bool {
        self.previous.is_none_or(|at| change.it.seen().plus_ms(PROMPT_MS) > at)
    }
}

/// The ends of those parts of a way for which none of the `others` has a substitute `at` some time.
fn lasting_ends<'w>(
    way: &Way<'w>,
    others: &[Way<'w>],
    at: Time,
) -> impl Iterator<Item = NodeObservation<'w>> {
    way.part_ends().enumerate().filter_map(move |(place, end)| {
        let mut alike = others.iter().filter(|it| it.rank == way.rank);
        end.filter(|end| {
            let at = at.max(end.it.seen());
            !alike.any(|it| it.part_distances_ms(at, at).nth(place) == Some(0))
        })
    })
}
