//! The one reader of observed tables. It gives what a feed saw, and lists as gaps the time that no lease
//! covers and all that a `doubt` rule matches.

use foldhash::HashMap;
use inquest_lookups::{Finding, LogQuery, Observation, ObservedQuery, Seen};
use inquest_proof::{Gap, GapReason, Prover};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::explain::{Branch, Claim, Explanation, Observations};
use inquest_rules::{Observed, Pattern, Program, Table, TableId, Tuple};
use inquest_sealed::ChangeKind;

use super::Inquiry;
use super::spans::Span;
use super::vacancies::Vacancy;

const OLDER_KEYS: &str = "only the keys that changed last were searched for a removal";
const TOO_MANY: &str = "it saw too many changes in that time; narrow the question";

#[derive(Clone, Copy, Debug)]
pub(super) struct NodeObservation<'w> {
    pub node: NodeId,
    pub it: &'w Observation,
}

/// The time for which a tuple stood. Under `changed`, `start` is the change, which may be a drop.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lifetime<'w> {
    pub start: NodeObservation<'w>,
    pub end: Option<NodeObservation<'w>>,
}

/// What one lookup of a rule has found.
pub(super) struct Lookup<'w> {
    pub node: NodeId,
    pub keys: Pattern,
    pub seen: &'w Seen,
    pub only_changes: bool,
}

/// The observations around one instant, as rules read them.
pub(super) struct Around<'a, 'g, 'w> {
    pub inquiry: &'a mut Inquiry<'g, 'w>,
    pub span: (Time, Time),
    pub under: Option<usize>,
    pub lookups: &'a mut Vec<Lookup<'w>>,
}

impl NodeObservation<'_> {
    pub fn kind(&self) -> ChangeKind {
        match (self.it.present, &self.it.before) {
            (true, None) => ChangeKind::Appear,
            (true, Some(_)) => ChangeKind::Flip,
            (false, _) => ChangeKind::Disappear,
        }
    }

    pub fn order(&self) -> (Time, NodeId, u64) {
        (self.it.seen(), self.node, self.it.position)
    }

    pub fn has_key_of(&self, other: &Self) -> bool {
        (self.node, self.it.tuple.key()) == (other.node, other.it.tuple.key())
    }

    pub fn is(&self, other: &Self) -> bool {
        (self.node, self.it.position) == (other.node, other.it.position)
    }

    pub fn is_among(&self, others: &[NodeObservation]) -> bool {
        others.iter().any(|it| (it.node, it.it.position) == (self.node, self.it.position))
    }
}

impl Lifetime<'_> {
    /// How far it is from having stood at some time in a span.
    pub fn distance_ms(&self, from: Time, to: Time) -> u64 {
        distance_ms(Some(self.start), self.end, from, to)
    }
}

/// How far the time between two changes is from a span.
pub(super) fn distance_ms(
    start: Option<NodeObservation>,
    end: Option<NodeObservation>,
    from: Time,
    to: Time,
) -> u64 {
    let ended = end.map_or(0, |end| from.plus_ms(1).ms_since(end.it.seen()));
    ended.max(start.map_or(0, |start| start.it.seen().ms_since(to)))
}

impl<'w> AsMut<Prover<'w>> for Inquiry<'_, 'w> {
    fn as_mut(&mut self) -> &mut Prover<'w> {
        self.graph
    }
}

impl<'w> Inquiry<'_, 'w> {
    /// Keeps the gaps that `look` meets out of the search's sight, and returns them.
    pub fn quietly<T>(&mut self, look: impl FnOnce(&mut Self) -> T) -> (T, Vec<Gap>) {
        Prover::optional(self, look)
    }

    /// For a look that only adds detail, or whose gaps another lookup lists.
    pub fn peek<T>(&mut self, look: impl FnOnce(&mut Self) -> T) -> T {
        self.quietly(|this| this.without_doubts(look)).0
    }

    /// For a look at other times than those in question: what a feed missed then is no gap.
    pub fn aside<T>(&mut self, look: impl FnOnce(&mut Self) -> T) -> T {
        let kept = (self.found.unsearched, self.found.more_changes);
        let (found, mut gaps) = self.quietly(|this| this.without_doubts(look));
        (self.found.unsearched, self.found.more_changes) = kept;
        gaps.retain(|it| it.retry() || it.is_undone_lookup());
        self.graph.gaps.extend(gaps);
        found
    }

    /// Each key's last change. The time since then that the feed did not see is a gap.
    pub fn last(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        to: Time,
        under: Option<usize>,
    ) -> Vec<NodeObservation<'w>> {
        self.last_before(node, keys, (to, Position::MAX), under)
    }

    /// The same, where it matters if a key is left out.
    pub fn last_of_each(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        to: Time,
        under: usize,
    ) -> Vec<NodeObservation<'w>> {
        let before = Position::MAX;
        let found = self.last(node, keys, to, Some(under));
        let query = ObservedQuery::Last { keys: keys.clone(), to, before };
        if !found.is_empty()
            && !keys.is_exact()
            && self.read(node, query, Some(under)).is_some_and(|it| it.is_cut)
        {
            self.graph.trails.limits.insert(OLDER_KEYS.to_owned());
        }
        found
    }

    pub fn last_before(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        (to, before): (Time, Position),
        under: Option<usize>,
    ) -> Vec<NodeObservation<'w>> {
        self.doubt(node, keys, (to, to), under);
        let query = ObservedQuery::Last { keys: keys.clone(), to, before };
        let Some(seen) = self.read(node, query, under) else { return Vec::new() };
        let since = seen.observations.last().map_or(to, Observation::seen);
        // What a feed finds when it starts makes up for a change that it missed, unless that was undone.
        self.note_unseen(
            node,
            keys,
            seen,
            (if seen.behind.is_some() { since } else { to }, to),
            under,
        );
        if seen.is_cut && seen.observations.is_empty() {
            self.note_too_many(node, under);
        }
        let unseen = seen.holes.first().map(|&(_, until)| until).filter(|&until| until > since);
        let unsearched = seen.unsearched.filter(|_| seen.observations.is_empty()).max(unseen);
        self.found.unsearched = self.found.unsearched.max(unsearched.filter(|&it| it <= to));
        seen.observations.iter().map(|it| NodeObservation { node, it }).collect()
    }

    /// The change of the same key before this one, however long ago.
    pub fn previous(
        &mut self,
        NodeObservation { node, it }: NodeObservation,
    ) -> Option<NodeObservation<'w>> {
        let key = self.program.pattern_of_key(it.tuple.key())?;
        self.aside(|this| this.last_before(node, &key, (it.seen(), it.position), None).pop())
    }

    /// The change of the same key after this one, if that came by some time.
    pub fn next_change(
        &mut self,
        NodeObservation { node, it }: NodeObservation,
        by: Time,
    ) -> Option<NodeObservation<'w>> {
        let (key, span) = (self.program.pattern_of_key(it.tuple.key())?, (it.seen().min(by), by));
        let later = self.aside(|this| this.changes(node, &key, span, by, None));
        later.into_iter().find(|later| later.it.position > it.position)
    }

    /// The changes in a span. What the feed did not see from `covered` on is a gap.
    pub fn changes(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        span: (Time, Time),
        covered: Time,
        under: Option<usize>,
    ) -> Vec<NodeObservation<'w>> {
        let (changes, is_cut) = self.latest_changes(node, &keys.keys_only(), span, covered, under);
        if is_cut {
            self.note_too_many(node, under);
        }
        changes
    }

    /// The same, of those to or from some tuples. Also says whether older ones were left out.
    pub fn latest_changes(
        &mut self,
        node: NodeId,
        tuples: &Pattern,
        (from, to): (Time, Time),
        covered: Time,
        under: Option<usize>,
    ) -> (Vec<NodeObservation<'w>>, bool) {
        let keys = &tuples.keys_only();
        self.doubt(node, keys, (covered.min(to), to), under);
        let Some(span @ Span { seen, .. }) = self.newest(node, tuples, (from, to), true, under)
        else {
            return (Vec::new(), false);
        };
        self.note_unseen(node, keys, seen, (covered, to), under);
        self.found.more_changes |= seen.is_cut;
        let changes = span.observations().into_iter().filter(|it| it.seen() >= from);
        (changes.map(|it| NodeObservation { node, it }).collect(), seen.is_cut)
    }

    pub fn note_too_many(&mut self, node: NodeId, under: Option<usize>) {
        self.graph.gap(node, under, GapReason::Limit(TOO_MANY));
    }

    /// The changes of an observation's key within the lookback, up to that one. None is sought in a
    /// time that the feed will never give.
    pub fn history(&mut self, under: usize, last: NodeObservation<'w>) -> Vec<NodeObservation<'w>> {
        let Some(key) = self.program.pattern_of_key(last.it.tuple.key()) else { return Vec::new() };
        let (node, from) = (last.node, self.scope.cutoff());
        let query = ObservedQuery::Span { keys: key, from, to: last.it.seen().max(from) };
        let (seen, gaps) = self.quietly(|this| this.read(node, query, Some(under)));
        self.graph.gaps.extend(gaps.into_iter().filter(|it| it.retry() || it.is_undone_lookup()));
        let Some(seen) = seen else {
            self.found.unsearched = self.found.unsearched.max(Some(last.it.seen()));
            return vec![last];
        };
        let oldest = seen.observations.first().filter(|_| seen.is_cut);
        self.found.unsearched = self.found.unsearched.max(oldest.map(Observation::seen));
        seen.observations.iter().map(|it| NodeObservation { node, it }).collect()
    }

    /// What the keys of some tuples had at some time in a span. What the feed did not see of that is a gap.
    pub fn covered(
        &mut self,
        node: NodeId,
        tuples: &Pattern,
        from: Time,
        to: Time,
        under: Option<usize>,
    ) -> Vec<Lifetime<'w>> {
        self.doubt(node, tuples, (from, to), under);
        let keys = &tuples.keys_only();
        let Some(span) = self.span(node, keys, (from, to), false, under) else { return Vec::new() };
        self.note_unseen(node, keys, span.seen, (from, to), under);
        spells(node, span)
    }

    pub fn standing(&mut self, node: NodeId, keys: &Pattern, at: Time) -> Vec<Lifetime<'w>> {
        let mut spells = self.covered(node, keys, at, at, None);
        spells.retain(|spell| spell.end.is_none());
        spells
    }

    /// Lists all that the feed may have missed of these keys in the window, and reads none of them.
    pub fn list_unseen(&mut self, node: NodeId, keys: &Pattern) {
        let (from, to) = (self.scope.from, self.scope.to);
        self.doubt(node, keys, (from, to), None);
        if let Some(seen) =
            self.read(node, ObservedQuery::Unseen { keys: keys.clone(), from, to }, None)
        {
            self.note_unseen(node, keys, seen, (from, to), None);
        }
    }

    /// Runs a rule on what stood at one instant.
    pub fn at_instant(
        &mut self,
        rule: &Explanation,
        node: NodeId,
        head: &Pattern,
        at: Time,
        under: Option<usize>,
    ) -> Vec<Branch<Lifetime<'w>>> {
        self.search(node, at, under, |program, seen| program.explain(rule, node, head, seen))
    }

    /// The same, and also says what is in its way.
    pub fn hindrances(
        &mut self,
        rule: &Explanation,
        node: NodeId,
        head: &Pattern,
        at: Time,
        under: Option<usize>,
    ) -> Vec<Branch<Lifetime<'w>>> {
        self.search(node, at, under, |program, seen| program.hindrances(rule, node, head, seen))
    }

    /// The rules about a table, each with its place in the program.
    pub fn rules(
        &self,
        table: TableId,
    ) -> impl Iterator<Item = (usize, &'w Explanation)> + use<'w> {
        let rules = self.program.explanations().iter().enumerate();
        rules.filter(move |(_, rule)| rule.table() == table)
    }

    /// The rules that say what some tuples rest on.
    pub fn grounding(&self, tuples: &Pattern) -> impl Iterator<Item = &'w Explanation> + use<'w> {
        self.rules(tuples.table()).map(|it| it.1).filter(|it| it.claim == Claim::RestsOn)
    }

    /// Whether no rule explains the changes of a table.
    pub fn is_input(&self, table: TableId) -> bool {
        self.rules(table).all(|it| it.1.claim == Claim::Doubt)
    }

    /// The table that has the lease of another's feed.
    pub fn lease_of(&self, table: TableId) -> Option<&'w Table> {
        let Observed::From(lease) = self.program.table(table)?.observed? else { return None };
        self.program.table(lease)
    }

    /// Runs a search on what stood at one instant. If it finds a way, it relies on that alone, and
    /// otherwise on all that it has read.
    pub fn search(
        &mut self,
        node: NodeId,
        at: Time,
        under: Option<usize>,
        search: impl FnOnce(&'w Program, &mut Around<'_, '_, 'w>) -> Vec<Branch<Lifetime<'w>>>,
    ) -> Vec<Branch<Lifetime<'w>>> {
        let (span, mut lookups) = ((at, at), Vec::new());
        let branches =
            Around { inquiry: self, span, under, lookups: &mut lookups }.run(node, search);
        let way = branches.iter().find(|it| matches!(it, Branch::Holds { .. }));
        if let Some(Branch::Holds { rows, negated, .. }) = way {
            self.rely_on(rows.iter().map(|it| it.start), (node, negated), at, under);
        }
        for Lookup { node, keys, seen, .. } in lookups {
            self.note_unseen(node, &keys, seen, span, under);
            if way.is_none() {
                self.rely_on([], (node, &[keys]), at, under);
            }
        }
        branches
    }

    /// Lists the parts of a span that a feed has not given.
    pub fn note_unseen(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        seen: &Seen,
        (from, to): (Time, Time),
        under: Option<usize>,
    ) {
        let lease = self.lease_of(keys.table());
        let feed = format!("its feed `{}`", lease.map_or("", |lease| &lease.name));
        for &(ended, began) in seen.holes.iter().filter(|it| it.0 <= to && from < it.1) {
            let reason = match ended {
                Time(0) => format!("{feed} did not run before {began}"),
                _ => format!("{feed} did not run from {ended} to {began}"),
            };
            self.graph.gap(node, under, GapReason::Doubt { reason, retry: false });
        }
        // In a rule, such a table counts as empty.
        if seen.is_ungiven
            && self.graph.question.subject.about().1.map(Pattern::table) == Some(keys.table())
        {
            let reason = format!("{feed} had yet to give that table");
            self.graph.gap(node, under, GapReason::Doubt { reason, retry: false });
        }
        if let Some(until) = seen.behind {
            let reason = match until {
                Time(0) => format!("{feed} has given nothing"),
                _ => format!("{feed} has given nothing that it saw after {until}"),
            };
            let retry = self.graph.may_seal_more(node);
            self.graph.gap(node, under, GapReason::Doubt { reason, retry });
        }
    }

    /// A read that is cut is a gap.
    fn span(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        span: (Time, Time),
        only_changes: bool,
        under: Option<usize>,
    ) -> Option<Span<'w>> {
        let span = self.newest(node, &keys.keys_only(), span, only_changes, under)?;
        if span.seen.is_cut {
            self.note_too_many(node, under);
        }
        Some(span)
    }

    fn newest(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        (from, to): (Time, Time),
        only_changes: bool,
        under: Option<usize>,
    ) -> Option<Span<'w>> {
        self.graph.note_losses_in(node, inquest_sealed::Scope { from, to, ..self.scope });
        let query = |from, to| match keys.clone() {
            keys if only_changes && !keys.is_exact() => ObservedQuery::Changes { keys, from, to },
            keys => ObservedQuery::Span { keys, from, to },
        };
        let shared = (keys.keys_only() == *keys).then(|| self.shared_read(node, (from, to), query));
        shared.flatten().unwrap_or_else(|| self.read(node, query(from, to), under).map(Span::whole))
    }

    fn read(
        &mut self,
        node: NodeId,
        query: ObservedQuery,
        under: Option<usize>,
    ) -> Option<&'w Seen> {
        let query = LogQuery::Observed(Box::new(query));
        let Finding::Observed(seen) = self.graph.query(node, query, under)? else { return None };
        if let Some(claim) = &seen.offence {
            self.graph.convict(node, claim, under);
            let reason = "its log has a false record under these keys".to_owned();
            self.graph.gap(node, under, GapReason::Doubt { reason, retry: false });
        }
        Some(seen)
    }
}

impl<'w> Around<'_, '_, 'w> {
    /// A search that is given up is a gap at `node`.
    pub fn run(
        &mut self,
        node: NodeId,
        search: impl FnOnce(&'w Program, &mut Self) -> Vec<Branch<Lifetime<'w>>>,
    ) -> Vec<Branch<Lifetime<'w>>> {
        let branches = search(self.inquiry.program, self);
        if matches!(branches.last(), Some(Branch::TooLarge)) {
            self.inquiry.note_too_many(node, self.under);
        }
        branches
    }

    pub fn vacancies(&mut self, node: NodeId, pattern: &Pattern) -> Vec<Vacancy<'w>> {
        match self.look_up(node, &pattern.keys_only(), false) {
            Some(seen) => Vacancy::all(node, seen, pattern, self.span.0),
            None => vec![Vacancy { start: None, end: None }],
        }
    }

    fn look_up(&mut self, node: NodeId, keys: &Pattern, only_changes: bool) -> Option<Span<'w>> {
        let span = self.inquiry.span(node, keys, self.span, only_changes, self.under)?;
        self.lookups.push(Lookup { node, keys: keys.clone(), seen: span.seen, only_changes });
        Some(span)
    }
}

impl<'w> Observations for Around<'_, '_, 'w> {
    type Row = Lifetime<'w>;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(Lifetime<'w>, Tuple)> {
        self.matches(node, keys, changed)
    }

    fn matches(
        &mut self,
        node: NodeId,
        tuples: &Pattern,
        changed: bool,
    ) -> Vec<(Lifetime<'w>, Tuple)> {
        let keys = &tuples.keys_only();
        let Some(span) = self.look_up(node, keys, changed) else { return Vec::new() };
        let mut rows = match changed {
            false => spells(node, span),
            true => {
                let changes = span.observations().into_iter().filter(|it| it.seen() >= self.span.0);
                changes
                    .map(|it| Lifetime { start: NodeObservation { node, it }, end: None })
                    .collect()
            }
        };
        rows.retain(|row| {
            (self.span.0 < self.span.1 || row.end.is_none())
                && (keys == tuples || tuples.matches(row.start.it.subject()))
        });
        rows.into_iter().map(|row| (row, row.start.it.subject().clone())).collect()
    }

    fn blockers(&mut self, node: NodeId, pattern: &Pattern) -> Vec<Lifetime<'w>> {
        if !self.vacancies(node, pattern).is_empty() {
            return Vec::new();
        }
        let rows = self.rows(node, &pattern.keys_only(), false).into_iter();
        rows.filter(|(_, tuple)| pattern.matches(tuple)).map(|(row, _)| row).collect()
    }
}

fn spells(node: NodeId, span: Span) -> Vec<Lifetime> {
    let (all, mut open) = (span.observations(), HashMap::<&[u8], usize>::default());
    let mut spells = Vec::<Lifetime>::with_capacity(all.len());
    for run in all.chunk_by(|a, b| a.tuple.key() == b.tuple.key()) {
        let key = run[0].tuple.key();
        let mut last = open.remove(key);
        for &it in run {
            if let Some(earlier) = last.take() {
                spells[earlier].end = Some(NodeObservation { node, it });
            }
            if it.present {
                last = Some(spells.len());
                spells.push(Lifetime { start: NodeObservation { node, it }, end: None });
            }
        }
        open.extend(last.map(|it| (key, it)));
    }
    spells
}
