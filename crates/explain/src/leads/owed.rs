//! The news that a liar owed its receiver, whatever date it gave its false step.
//!
//! This runs the liar's rules on its own inputs and on what its senders logged as sent to it, back
//! from the false step, through the question's window and until they give what the receiver already had.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use inquest_log::Key;
use inquest_lookups::{Course, Finding, Period, QUIET_MS, Task, TrailFinding, TrailQuery};
use inquest_proof::{Id, Trust};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Derivation, Facts, Kind, Pattern, Program, Tuple};
use inquest_sealed::Subject;
use inquest_sealed::rule::UNCHANGED_MS;
use itertools::Itertools;
use parking_lot::Mutex;

use super::Break;
use super::history::{History, Instant};
use crate::graph::{Graph, KeptTrials};

/// The most lookups and tuples that all searches of one question read.
const MAX_READ: usize = 400_000;
/// Each try at the verdict repeats all searches. Behind more false steps than this, they wait until
/// all that comes before them has been read.
const FEW_FALSE_STEPS: usize = 8;
/// How far back the searches behind one false step go, in turn.
const DEPTHS_MS: [u64; 3] = [QUIET_MS, UNCHANGED_MS, u64::MAX];
/// A lookup passes over this many records of a log for about the cost of reading one tuple.
const RECORDS_PER_READ: u64 = 1_024;
const UNFINISHED: &str =
    "the search for news that a liar kept back did not cover the whole lookback";

/// The searches that are due. Deeper ones come last, so that they cannot use up the others' budget.
#[derive(Default)]
pub(super) struct Searches {
    due: [Vec<Search>; DEPTHS_MS.len()],
    false_steps: usize,
    read: usize,
    /// The lookups over the whole lookback that have been paid for.
    paid: HashSet<(NodeId, Pattern, Period)>,
}

#[derive(Clone)]
struct Search {
    at: Break,
    /// The tuples that the liar kept, if its lie is that it took no step.
    kept: Option<Vec<Tuple>>,
    /// Whether a shorter search has found news.
    has_lead: bool,
}

impl Searches {
    pub fn add(&mut self, at: Break) {
        self.begin(at, None);
    }

    pub fn is_empty(&self) -> bool {
        self.false_steps == 0
    }

    fn begin(&mut self, at: Break, kept: Option<Vec<Tuple>>) {
        self.false_steps += 1;
        self.due[0].push(Search { at, kept, has_lead: false });
    }

    fn spend(&mut self, read: usize) -> Result<(), Unfinished> {
        self.read = self.read.saturating_add(read);
        if self.read > MAX_READ { Err(Unfinished) } else { Ok(()) }
    }
}

type Place = (NodeId, Position);

/// The budget has run out, or the search has met a loss.
struct Unfinished;

/// The changes that a question's searches have gone back past, which outlast a try at its verdict.
#[derive(Default)]
pub(crate) struct Retraced(Mutex<HashMap<Name, Arc<Mutex<Passed>>>>);

/// All that the values of a search depend on: the liar, its key, the period, its senders, and where its rules are.
type Name = (NodeId, Pattern, Period, Vec<NodeId>, usize);
type Passed = HashMap<Instant, Before>;

/// What the rules give just before a change.
struct Before {
    value: Vec<Tuple>,
    /// See [`HonestRun::latest`].
    latest: Option<Instant>,
    read: usize,
}

/// What the liar would have held just before an instant.
struct HonestRun<'g, 'w> {
    graph: &'g mut Graph<'w>,
    searches: &'g mut Searches,
    search: &'g Search,
    is_deepest: bool,
    program: &'w Program,
    senders: &'w [NodeId],
    period: Period,
    before: Option<Instant>,
    /// The latest earlier change among all that has been read for it.
    latest: Option<Instant>,
    has_read_all: bool,
    /// Each instant takes the same lookups.
    courses: HashMap<(NodeId, Pattern), Option<&'w BTreeMap<Key, Course>>>,
}

impl<'w> Graph<'w> {
    /// Adds a search for each tuple that a liar should have let go, and that a `why-not` rests on.
    pub(super) fn add_kept(&mut self, searches: &mut Searches) {
        for (node, key, at) in self.false_states() {
            let Some(state) = self.state(node, &key, Some(at)) else { continue };
            let kept = state.held.iter().filter_map(|it| Some(it.entry.event()?.tuple.clone()));
            let (dates, all_since, record, named, transit_ms) = Default::default();
            let at = Break {
                node,
                key,
                time: self.question.scope.to,
                dates,
                all_since,
                record,
                named,
                transit_ms,
                shown: at,
                under: at,
            };
            searches.begin(at, Some(kept.collect()));
        }
    }

    /// The keys that contradict their logs at the end of the window, each with the vertex that rests on it.
    /// A tuple that has `happened` may have a trail of true steps, and still stand only because of a liar.
    fn false_states(&self) -> Vec<(NodeId, Pattern, usize)> {
        let is_false = |trust: &Trust| matches!(trust, Trust::Faulty(_));
        match (&self.question.subject, self.root) {
            (Subject::WhyStill { .. }, _) => {
                let staying = self.vertices.iter().zip(0..).filter_map(|(it, at)| match &it.id {
                    Id::Still(node, keys) if is_false(&it.trust) => {
                        Some((*node, keys.keys_only(), at))
                    }
                    _ => None,
                });
                staying.collect()
            }
            (Subject::WhyNot { .. }, Some(root)) if self.step_at(root).is_some() => {
                let states = self.upstream().iter().filter(|(_, trust)| is_false(trust));
                let states = states.filter(|((.., time), _)| *time == self.question.scope.to);
                states.map(|((node, keys, _), _)| (*node, keys.clone(), root)).sorted().collect()
            }
            _ => Vec::new(),
        }
    }

    /// Runs the shallowest searches that are due. Gives their false steps, each with its news.
    pub(super) fn search_owed_news(&mut self, searches: &mut Searches) -> Vec<(Break, Vec<Place>)> {
        let depth = searches.due.iter().position(|due| !due.is_empty());
        let is_ready = self.wanted.is_empty() || searches.false_steps <= FEW_FALSE_STEPS;
        let Some(depth) = depth.filter(|_| is_ready) else { return Vec::new() };
        let due = std::mem::take(&mut searches.due[depth]);
        let run = |search: Search| {
            let news = self.owed_news(&search, depth, searches);
            (search.at, news.unwrap_or_default())
        };
        due.into_iter().map(run).collect()
    }

    /// The changes to what the rules give that are worth following. If this depth is not enough, only the last,
    /// and a deeper search is due.
    fn owed_news(
        &mut self,
        search: &Search,
        depth: usize,
        searches: &mut Searches,
    ) -> Option<Vec<Place>> {
        let (at, scope) = (&search.at, self.question.scope);
        let (query, under) =
            (TrailQuery::Senders { time: at.time, record: at.record }, Some(at.under));
        let TrailFinding::Senders(senders, time) = self.trail_query(at.node, query, under)? else {
            return None;
        };
        let program = self.program_at(at.node, *time, under)?;
        let had = search.kept.clone().or_else(|| self.replaced_at(at))?;
        let opened = scope.from.minus_ms(1);
        let since = time.minus_ms(DEPTHS_MS[depth]).min(opened.max(time.minus_ms(UNCHANGED_MS)));
        let since = since.max(scope.cutoff()).min(*time);
        let until = time.plus_ms(at.transit_ms).min(scope.to).max(*time);
        let mut lawful = HonestRun {
            graph: self,
            searches,
            search,
            is_deepest: depth + 1 == DEPTHS_MS.len(),
            program,
            senders,
            period: Period { since, until },
            before: None,
            latest: None,
            has_read_all: true,
            courses: HashMap::default(),
        };
        let mut history = History::seeking(had);
        let ended = lawful.go_back(&mut history, opened);
        if !lawful.has_read_all {
            lawful.ask_ahead();
            return None;
        }
        let is_enough = history.is_telling() && since <= opened;
        match ended {
            Ok(()) if !is_enough && since > scope.cutoff() => {
                let deeper = Search { has_lead: history.ends().next().is_some(), ..search.clone() };
                searches.due[depth + 1].push(deeper);
            }
            Ok(()) => {}
            Err(Unfinished) => _ = self.trails.limits.insert(UNFINISHED.to_owned()),
        }
        let is_last = is_enough || ended.is_err() || since <= scope.cutoff();
        let lasting = if is_last { history.lasting(opened) } else { Vec::new() };
        let news = history.ends().chain(lasting);
        Some(news.map(|(_, node, position)| (node, position)).unique().collect())
    }

    /// What stood in place of the false step, in the liar's form.
    fn replaced_at(&mut self, at: &Break) -> Option<Vec<Tuple>> {
        let (shown, step) = (self.vertices[at.shown].id.node(), self.step_at(at.shown)?);
        let (record, is_own) = (&step.record, shown == at.node);
        let keys = if is_own { at.key.clone() } else { at.key.mirrored(at.node) };
        let period = Period { since: record.time.minus_ms(1), until: record.time };
        let course = self.courses_under(shown, keys, period, at.under)?.values().next();
        let had = course.and_then(|course| {
            let earlier = course.turns.iter().rfind(|turn| turn.position < record.position);
            earlier.map_or(&course.first, |turn| &turn.tuple).as_ref()
        });
        Some(Vec::from_iter(had.map(|it| if is_own { it.clone() } else { it.mirrored(shown) })))
    }

    fn courses_under(
        &mut self,
        node: NodeId,
        keys: Pattern,
        period: Period,
        under: usize,
    ) -> Option<&'w BTreeMap<Key, Course>> {
        let query = TrailQuery::Courses(Box::new((keys, period)));
        match self.trail_query(node, query, Some(under))? {
            TrailFinding::Courses(courses) => Some(courses),
            _ => None,
        }
    }
}

impl<'w> HonestRun<'_, 'w> {
    /// Lists the key's values through a window that has `opened`, and on until they are telling.
    fn go_back(&mut self, history: &mut History, opened: Time) -> Result<(), Unfinished> {
        let Break { node, key, .. } = &self.search.at;
        let name = (
            *node,
            key.clone(),
            self.period,
            self.senders.to_vec(),
            std::ptr::from_ref(self.program).addr(),
        );
        let passed =
            KeptTrials::of(self.graph.verifier).owed.0.lock().entry(name).or_default().clone();
        let passed = &mut *passed.lock();
        history.latest = self.held(key)?;
        while let Some(change) = self.latest.take().filter(|_| self.has_read_all)
            && (change.0 > opened || !history.is_telling())
        {
            self.before = Some(change);
            history.add(change, self.value_before(change, passed)?);
        }
        Ok(())
    }

    /// Runs the rules only if no earlier try has `passed` that change, or if they come to a further lookup there.
    fn value_before(
        &mut self,
        change: Instant,
        passed: &mut Passed,
    ) -> Result<Vec<Tuple>, Unfinished> {
        let (read, lookups) = (self.searches.read, self.courses.len());
        if let Some(known) = passed.get(&change).filter(|it| read + it.read <= MAX_READ) {
            self.latest = known.latest;
            return self.searches.spend(known.read).map(|()| known.value.clone());
        }
        let value = self.held(&self.search.at.key)?;
        if self.courses.len() == lookups {
            let (latest, read) = (self.latest, self.searches.read - read);
            passed.insert(change, Before { value: value.clone(), latest, read });
        }
        Ok(value)
    }

    /// In a try that is lost. The rules would come to one table after another, in a wave for each.
    fn ask_ahead(&mut self) {
        if !self.graph.wanted.is_empty() {
            let Break { node, key, .. } = &self.search.at;
            self.program.sources(*node, key).iter().for_each(|keys| _ = self.held(keys));
        }
    }

    /// In key order.
    fn held(&mut self, keys: &Pattern) -> Result<Vec<Tuple>, Unfinished> {
        let (liar, program, senders) = (self.search.at.node, self.program, self.senders);
        let kind = program.table(keys.table()).map(|table| table.kind);
        if kind == Some(Kind::Derived) || keys.is_outgoing() {
            let best = Derivation::winners(program.evaluate(liar, keys, self)?);
            return Ok(best.into_iter().map(|it| it.tuple).collect());
        } else if !keys.is_message() {
            return self.logged(liar, keys.clone(), |_| true);
        }
        // Only the liar's own log says when a link went down.
        let mut held =
            self.logged(liar, keys.clone(), |key| !senders.contains(&Tuple::new(key, &[]).peer()))?;
        for &peer in senders.iter().filter(|&&peer| keys.peer().is_none_or(|it| it == peer)) {
            if peer != liar && self.graph.cluster.roster().member(peer).is_some() {
                let sent = self.logged(peer, keys.with_peer(peer).mirrored(liar), |_| true)?;
                held.extend(sent.iter().map(|tuple| tuple.mirrored(peer)));
            }
        }
        Ok(held.into_iter().sorted_by(|a, b| a.key().cmp(b.key())).collect())
    }

    /// What a log has under those of some keys that are `wanted`.
    fn logged(
        &mut self,
        node: NodeId,
        keys: Pattern,
        wanted: impl Fn(&[u8]) -> bool,
    ) -> Result<Vec<Tuple>, Unfinished> {
        self.searches.spend(1)?;
        let courses = self.courses((node, keys))?;
        self.has_read_all &= courses.is_some();
        let (mut tuples, mut read) = (Vec::new(), 0);
        for (_, course) in courses.into_iter().flatten().filter(|(key, _)| wanted(key)) {
            let count = course.turns.partition_point(|turn| {
                self.before.is_none_or(|before| (turn.time, node, turn.position) < before)
            });
            let last = course.turns[..count].last();
            self.latest = self.latest.max(last.map(|turn| (turn.time, node, turn.position)));
            tuples.extend(last.map_or(&course.first, |turn| &turn.tuple).clone());
            read += 1;
        }
        self.graph.spend(node, 1 + read);
        self.searches.spend(read).map(|()| tuples)
    }

    fn courses(
        &mut self,
        asked: (NodeId, Pattern),
    ) -> Result<Option<&'w BTreeMap<Key, Course>>, Unfinished> {
        if let Some(&known) = self.courses.get(&asked) {
            return Ok(known);
        }
        let ((node, keys), mut courses) = (asked.clone(), None);
        if !self.is_deepest || self.pay_for_lookback(node, &keys)? {
            courses = self.graph.courses_under(node, keys, self.period, self.search.at.under);
        }
        self.courses.insert(asked, courses);
        Ok(courses)
    }

    /// Charges for a lookup by the length of the log, before it is made. False if that is not known.
    fn pay_for_lookback(&mut self, node: NodeId, keys: &Pattern) -> Result<bool, Unfinished> {
        let asked = || Box::new((keys.clone(), self.period));
        let Some(&TrailFinding::Extent(records)) =
            self.graph.trail_query(node, TrailQuery::Extent(asked()), Some(self.search.at.under))
        else {
            return Ok(false);
        };
        if self.searches.paid.insert((node, keys.clone(), self.period)) {
            self.searches.spend((records / RECORDS_PER_READ).try_into().unwrap_or(usize::MAX))?;
        }
        // The rules never gave a false value, so most of a liar's steps lead this far back. An old
        // loss at one of its senders must not make all those answers partial.
        let found = self.graph.find(node, &Task::Query(TrailQuery::Courses(asked()).into()));
        let is_lost = matches!(found, Some(Ok(Finding::Lost(_))));
        if is_lost && self.search.has_lead { Err(Unfinished) } else { Ok(true) }
    }
}

impl Facts for HonestRun<'_, '_> {
    type Error = Unfinished;

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, Unfinished> {
        let held = self.held(&pattern.keys_only())?;
        Ok((0..).zip(held.into_iter().filter(|tuple| pattern.matches(tuple))).collect())
    }

    fn too_costly(&self) -> Option<Unfinished> {
        Some(Unfinished)
    }
}
