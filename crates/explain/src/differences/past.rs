//! What the trials of one period start from: the nodes' inputs, and what some of them believed.
//!
//! Inputs and choices are a node's own word, so a liar gains nothing here that it could not gain by
//! really giving them. Where a change anywhere can matter, they come from the whole fleet's notes.
//! Otherwise they come from the logs of the nodes upstream. `links` says
//! who could be heard, `fit` makes a model agree with what the logs have, and `hidden` says what
//! the notes may lack.

mod fit;
mod hidden;
mod links;
mod reopened;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use foldhash::HashMap;
use inquest_log::{Key, Unread};
use inquest_lookups::{Course, Finding, Loss, Period, Task, TrailFinding, TrailQuery, Upgrades};
use inquest_proof::{GapReason, Verifier};
use inquest_roster::NodeId;
use inquest_rules::{KeySet, Pattern, Program, Slice, TableId};
use inquest_sealed::Scope;
use inquest_sealed::notes::{FleetNotes, NotesQuery, Unknown};
use itertools::Itertools;

pub(super) use self::hidden::Hidden;
use self::links::Link;
pub(super) use self::links::SupportingBelief;
pub(super) use self::reopened::Ends;
use super::trial::MAX_CHANGES;
use crate::graph::Graph;

const TOO_LARGE: &str =
    "too much changed to rerun the rules, so changes were weighed one key at a time";

pub(super) type Keys = (NodeId, Pattern);
pub(super) type Courses = BTreeMap<Key, Course>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unfit {
    /// The rules do not account for what a node held.
    Unlike,
    /// A finding is wanted, or a log could not be read, which will be listed as a gap.
    Unread,
    TooLarge,
}

#[derive(Clone)]
pub(super) struct Past<'w> {
    pub verifier: &'w Verifier,
    /// The node that is asked, and the vertex that gaps are listed under.
    pub node: NodeId,
    pub under: usize,
    pub period: Period,
    /// The part of it that the question is most about. A peer that was given up at another time is
    /// not asked, and a key that only came and went at another time is left out.
    pub focus: Period,
    /// The changes that are weighed although they were undone before the focus.
    pub on_trails: foldhash::HashSet<super::search::Place>,
    /// The keys whose slice the trials run.
    asked: Vec<Pattern>,
    slice: Arc<Slice<'w>>,
    /// Those that its nodes were under. The first is the asked node's.
    programs: Vec<&'w Program>,
    upgrades: BTreeMap<NodeId, &'w Upgrades>,
    /// The whole fleet's inputs, in parts that questions share. Empty if only logs are read.
    notes: Vec<Arc<FleetNotes>>,
    /// One for each part.
    queries: Vec<NotesQuery>,
    /// The nodes whose notes end early, or are missing.
    unknown: BTreeMap<NodeId, Unknown>,
    /// Those of them that could not alter the trials.
    cleared: Vec<NodeId>,
    /// From the logs: inputs and choices, unless it has notes.
    given: BTreeMap<Keys, &'w Courses>,
    /// Beliefs, in courses that have the start of the period and its end.
    heard: BTreeMap<Keys, [&'w Courses; 2]>,
    /// By node: the keys for which all that its rules read has been read from its log.
    read: BTreeMap<NodeId, Arc<KeySet>>,
    /// By receiver and sender.
    links: BTreeMap<(NodeId, NodeId), Link<'w>>,
    /// The logs that it has asked for, each with what first kept it from being read.
    logs: BTreeMap<NodeId, Option<Lack>>,
    /// See [`Self::take_stock`]. What the silent nodes sent is known only from their peers.
    silent: Vec<NodeId>,
    liars: BTreeSet<NodeId>,
    layered: HashMap<TableId, bool>,
    /// Sentences for the searches that stopped early.
    pub limits: BTreeSet<String>,
}

#[derive(Clone)]
enum Lack {
    Unread(Task, Unread),
    Lost(Loss),
}

impl<'w> Past<'w> {
    /// It has read nothing yet. `program` is that of the node of the vertex `under`.
    pub fn new(
        graph: &Graph<'w>,
        under: usize,
        program: &'w Program,
        asked: Vec<Pattern>,
        period: Period,
    ) -> Self {
        let (upgrades, notes, unknown, given, heard) = Default::default();
        let (read, links, logs, layered, limits) = Default::default();
        Self {
            verifier: graph.verifier,
            node: graph.vertices[under].id.node(),
            under,
            period,
            focus: period,
            on_trails: <_>::default(),
            slice: Arc::new(Slice::new(&[program], &asked)),
            asked,
            programs: vec![program],
            upgrades,
            notes,
            queries: Vec::new(),
            unknown,
            cleared: Vec::new(),
            given,
            heard,
            read,
            links,
            logs,
            silent: Vec::new(),
            liars: BTreeSet::new(),
            layered,
            limits,
        }
    }

    /// Takes the whole fleet's inputs if a change at any node can matter, and says whether it did.
    pub fn take_notes(&mut self, graph: &mut Graph<'w>) -> Result<bool, Unfit> {
        let slice = self.slice();
        if self.asked.clone().iter().all(|keys| self.is_layered(keys))
            && !slice.may_hear_strangers()
        {
            return Ok(false);
        }
        self.find_other_rules(graph, &slice);
        let (Period { since: from, until: to }, since) =
            (self.period, graph.question.scope.cutoff());
        // Whole tables, such as the links, are the same for many questions.
        let (whole, parts): (Vec<_>, Vec<_>) =
            self.slice().given().into_iter().partition(|keys| keys.is_whole_table());
        let queries = [whole, parts].into_iter().filter(|keys| !keys.is_empty());
        // The first part tells which links were down already.
        let queries = queries.zip([since, from]);
        self.queries = queries.map(|(keys, since)| NotesQuery { keys, since, from, to }).collect();
        let notes = self.queries.iter().map(|query| graph.fleet_notes(query));
        let notes: Option<Vec<_>> = notes.collect_vec().into_iter().collect();
        self.notes = notes.filter(|_| graph.wanted.is_empty()).ok_or(Unfit::Unread)?;
        self.use_notes(graph);
        Ok(self.has_notes())
    }

    /// Asks for all that [`Self::take_notes`] needs, although other findings are wanted too.
    pub fn ask_for_notes(mut self, graph: &mut Graph<'w>) {
        let others = std::mem::take(&mut graph.wanted);
        let _asked_again_later = self.take_notes(graph);
        graph.wanted.splice(..0, others);
    }

    /// Holds the notes of some nodes against their records. Returns whether the trials must run again.
    pub fn check_notes(&mut self, graph: &mut Graph<'w>, nodes: &[NodeId]) -> bool {
        let parts = self.queries.iter().zip(&mut self.notes);
        let changed = parts.map(|(query, notes)| graph.check_notes(query, notes, nodes)).max();
        if changed == Some(true) {
            self.use_notes(graph);
        }
        changed == Some(true)
    }

    fn use_notes(&mut self, graph: &mut Graph<'w>) {
        self.unknown = self.notes.iter().flat_map(|it| it.unknown.iter().copied()).collect();
        self.hear_hidden(graph);
    }

    pub fn notes(&self) -> &[Arc<FleetNotes>] {
        &self.notes
    }

    pub fn has_notes(&self) -> bool {
        !self.notes.is_empty()
    }

    /// Whether a node's notes may lack a change of the period.
    pub fn is_unknown(&self, node: NodeId) -> bool {
        self.unknown.contains_key(&node) || self.verifier.seal().row(node).is_none()
    }

    /// See [`FleetNotes::is_own_word`].
    pub fn takes_their_word(&self) -> bool {
        self.notes.iter().all(|it| it.is_own_word)
    }

    /// The nodes that note an input for the asked keys alone, such as an origin or a filter.
    pub fn with_own_inputs(&self) -> impl Iterator<Item = NodeId> {
        let parts = self.queries.iter().zip(&self.notes);
        let own = parts.filter(|(query, _)| !query.keys.iter().any(Pattern::is_whole_table));
        own.flat_map(|(_, notes)| notes.givers())
    }

    pub fn has_unknown(&self) -> bool {
        !self.unknown.is_empty()
    }

    pub fn has_lost_notes(&self) -> bool {
        self.unknown.values().contains(&Unknown::Lost)
    }

    pub fn has_read(&self, (node, keys): &Keys) -> bool {
        self.read.get(node).is_some_and(|read| read.covers(keys))
    }

    /// Reads from a node's log all that its rules read for some keys. Returns the beliefs among that
    /// which had not been read before, with all the nodes that those sources name.
    pub fn read(
        &mut self,
        graph: &mut Graph<'w>,
        (node, keys): &Keys,
    ) -> Result<(Vec<Pattern>, BTreeSet<NodeId>), Unfit> {
        let sources =
            self.under_any_rules(graph, *node, |it| it.sources_and_choices(*node, keys))?;
        let (mut beliefs, mut named, mut lack) = (Vec::new(), BTreeSet::new(), Ok(()));
        for source in sources.into_iter().map(|source| (*node, source)) {
            let is_belief = source.1.is_message();
            let is_named_by = !is_belief || self.is_layered(&source.1);
            if !is_belief && self.has_notes() && !self.is_layered(keys) {
                continue;
            }
            let ends = match is_named_by {
                true => self.courses(graph, &source).map(|courses| [courses; 2]),
                false => self.ends(graph, &source),
            };
            if is_belief && is_named_by && !graph.wanted.is_empty() {
                self.ask_for_links(graph, *node);
            }
            let Ok([first, last]) = ends.inspect_err(|&unfit| lack = Err(unfit)) else { continue };
            for course in last.values().filter(|_| is_named_by) {
                let tuples = course.turns.iter().map(|turn| &turn.tuple).chain([&course.first]);
                named.extend(tuples.flatten().flat_map(|tuple| graph.nodes_in(tuple)));
            }
            if !is_belief {
                let changed = last.values().filter(|it| it.last() != it.first.as_ref()).count();
                // No more need be read to tell that they are too many.
                if changed > MAX_CHANGES && !graph.forward {
                    return Err(Unfit::TooLarge);
                }
                self.given.insert(source, last);
            } else if self.heard.insert(source.clone(), [first, last]).is_none() {
                beliefs.push(source.1);
            }
        }
        lack?;
        Arc::make_mut(self.read.entry(*node).or_default()).insert(keys);
        Ok((beliefs, named))
    }

    /// Reads what some keys rest on, at their node and at all senders upstream, short of a loop.
    pub fn read_upstream(&mut self, graph: &mut Graph<'w>, keys: Keys) -> Result<(), Unfit> {
        let mut queue = VecDeque::from([keys]);
        while let Some(keys) = queue.pop_front() {
            if self.has_read(&keys) {
                continue;
            }
            let (node, (beliefs, named)) = match self.read(graph, &keys) {
                Ok(read) => (keys.0, read),
                Err(Unfit::Unlike) if keys.0 != self.node => {
                    let sender = graph.cluster.roster().name(keys.0);
                    self.limits.insert(format!("the rules of {sender} could not be rerun, so its messages were taken as they came"));
                    continue;
                }
                Err(Unfit::Unread) if keys.0 != self.node => continue,
                Err(unfit) => return Err(unfit),
            };
            for beliefs in beliefs {
                if !self.is_layered(&beliefs) {
                    continue;
                }
                let named = named.iter().copied().chain(keys.1.peer());
                let senders = beliefs.peer().map_or_else(|| named.collect(), |peer| vec![peer]);
                for sender in senders.into_iter().filter(|&sender| sender != node) {
                    if self.hears(graph, node, sender)? {
                        queue.push_back((sender, beliefs.mirrored(node)));
                    }
                }
            }
        }
        Ok(())
    }

    /// The same for several keys, after the notes. It fails while any finding is wanted.
    pub fn read_all(&mut self, graph: &mut Graph<'w>, keys: Vec<Keys>) -> Result<(), Unfit> {
        self.take_notes(graph)?;
        keys.into_iter().map(|keys| self.read_upstream(graph, keys)).fold(Ok(()), Result::and)?;
        graph.wanted.is_empty().then_some(()).ok_or(Unfit::Unread)
    }

    pub fn courses(&mut self, graph: &mut Graph<'w>, keys: &Keys) -> Result<&'w Courses, Unfit> {
        self.courses_in(graph, keys, self.period)
    }

    /// What stood at both ends of the period. A hunt between them is left unread.
    fn ends(&mut self, graph: &mut Graph<'w>, keys: &Keys) -> Result<[&'w Courses; 2], Unfit> {
        let [first, last] = [self.period.since, self.period.until]
            .map(|time| self.courses_in(graph, keys, Period { since: time, until: time }));
        Ok([first?, last?])
    }

    fn courses_in(
        &mut self,
        graph: &mut Graph<'w>,
        (node, keys): &Keys,
        period: Period,
    ) -> Result<&'w Courses, Unfit> {
        let query = TrailQuery::Courses(Box::new((keys.clone(), period)));
        match self.finding(graph, *node, query)? {
            TrailFinding::Courses(courses) => Ok(courses),
            _ => Err(Unfit::Unlike),
        }
    }

    /// The patterns that `of` gives for any of the programs that a node was under.
    pub fn under_any_rules(
        &mut self,
        graph: &mut Graph<'w>,
        node: NodeId,
        of: impl Fn(&Program) -> Vec<Pattern>,
    ) -> Result<Vec<Pattern>, Unfit> {
        if graph.cluster.only_program().is_some() {
            return Ok(of(self.programs[0]));
        }
        let found = self.finding(graph, node, TrailQuery::Upgrades(self.period))?;
        let programs = self.note_upgrades(graph, node, found).ok_or(Unfit::Unlike)?;
        Ok(programs.into_iter().flat_map(of).sorted().dedup().collect())
    }

    /// Whether some node that it has read was under other rules than the first.
    pub fn has_other_rules(&self) -> bool {
        self.programs.len() > 1
    }

    /// Programs that have no loop can make one together.
    pub fn is_layered(&mut self, keys: &Pattern) -> bool {
        let is_layered = || !Program::is_recursive_among(&self.programs, keys.table());
        *self.layered.entry(keys.table()).or_insert_with(is_layered)
    }

    /// Lists its gaps and limits, and passes on what the trials `found`. None if a finding is wanted,
    /// or if a gap or a limit stands in its place.
    pub fn finish<T>(
        mut self,
        graph: &mut Graph<'w>,
        found: Result<T, Unfit>,
    ) -> Result<Option<T>, Unfit> {
        if !graph.wanted.is_empty() {
            return Ok(None);
        }
        let (Period { since: from, until: to }, under) = (self.period, Some(self.under));
        let scope = Scope { from, to, ..graph.question.scope };
        // Whether the log of such a node was read can depend on whose notes were served.
        let lost = self.unknown.iter().filter(|it| *it.1 == Unknown::Lost).map(|it| it.0);
        let lost = lost.filter(|_| graph.cluster.seals_losses()).collect_vec();
        self.logs.keys().merge(lost).dedup().for_each(|&node| graph.note_losses_in(node, scope));
        // An unsealed node is a gap only where it matters, since there is always one in a large fleet.
        self.unknown.retain(|node, it| {
            !matches!(it, Unknown::Unsealed { .. }) && !self.cleared.contains(node)
        });
        let is_unread = self.unknown.values().any(|it| matches!(it, Unknown::Unread(_)));
        match found {
            Err(Unfit::Unlike) if !is_unread && self.logs.values().all(Option::is_none) => {
                return Err(Unfit::Unlike);
            }
            Err(Unfit::TooLarge) => self.limits = [TOO_LARGE.to_owned()].into(),
            _ => {}
        }
        graph.trails.limits.extend(self.limits);
        self.unknown.iter().for_each(|(&node, unknown)| graph.notes_gap(node, unknown, under));
        for (node, lack) in self.logs {
            match lack {
                Some(Lack::Unread(_, Unread::Unsealed)) => graph.unsealed(node, under),
                Some(Lack::Unread(task, error)) => graph.unread(node, task, error, under),
                Some(Lack::Lost(loss)) => graph.gap(node, under, GapReason::LoggedLoss(loss)),
                None => {}
            }
        }
        Ok(found.ok())
    }

    fn slice(&self) -> Arc<Slice<'w>> {
        self.slice.clone()
    }

    /// Asks the nodes that may have been under other rules than the asked one. A node that cannot say is
    /// taken not to have been.
    fn find_other_rules(&mut self, graph: &mut Graph<'w>, slice: &Slice) -> Option<()> {
        let (cluster, own) = (graph.cluster, self.programs[0]);
        let programs = (0..).map_while(|version| cluster.program(version));
        let differs =
            programs.map(|it| !std::ptr::eq(&**it, own) && slice.differs_between(own, it));
        let differs = Some(differs.collect_vec()).filter(|differs| differs.contains(&true))?;
        let Period { since, until } = self.period;
        let [first, last] = [since, until].map(|it| graph.versions_at(it));
        let (first, last) = first.zip(last)?;
        for node in graph.seal.rows().map(|row| row.head.signer) {
            let versions = first.of(node).zip(last.of(node));
            let differs =
                versions.and_then(|(first, last)| differs.get(first as usize..=last as usize));
            let task = Task::Query(TrailQuery::Upgrades(self.period).into());
            if differs.is_none_or(|it| it.contains(&true))
                && let Some(Ok(Finding::Trail(found))) = graph.find(node, &task)
            {
                self.note_upgrades(graph, node, found);
            }
        }
        Some(())
    }

    /// Returns the programs that the node was under.
    fn note_upgrades(
        &mut self,
        graph: &Graph<'w>,
        node: NodeId,
        found: &'w TrailFinding,
    ) -> Option<Vec<&'w Program>> {
        let TrailFinding::Upgrades(upgrades) = found else { return None };
        let versions = upgrades.later.iter().map(|it| it.version).chain([upgrades.first]);
        let programs = versions.map(|version| Some(&**graph.cluster.program(version)?));
        let programs = programs.collect::<Option<Vec<_>>>()?;
        for &program in &programs {
            if !self.programs.iter().any(|&known| std::ptr::eq(known, program)) {
                self.programs.push(program);
                self.slice = Arc::new(Slice::new(&self.programs, &self.asked));
                self.layered.clear();
            }
        }
        self.upgrades.insert(node, upgrades);
        Some(programs)
    }

    fn finding(
        &mut self,
        graph: &mut Graph<'w>,
        node: NodeId,
        query: TrailQuery,
    ) -> Result<&'w TrailFinding, Unfit> {
        // The seal says that, with no wait for a node that may be dead.
        let is_past_the_end = matches!(&query, TrailQuery::Courses(it)
            if graph.noted_until(node) < it.1.until);
        let (task, until) = (Task::Query(query.into()), self.period.until);
        let found = match graph.end_before_return(node) {
            Some(end) if end < until => Err(Unread::Unsealed),
            _ if is_past_the_end => Err(Unread::Unsealed),
            _ => graph.find(node, &task).ok_or(Unfit::Unread)?,
        };
        let lack = match found {
            Ok(Finding::Trail(found)) => {
                self.logs.entry(node).or_default();
                return Ok(found);
            }
            Ok(&Finding::Lost(loss)) => Lack::Lost(loss),
            Ok(_) => return Err(Unfit::Unlike),
            // Where an asker ran out of time or memory is no fact about the past, so that is a gap.
            Err(Unread::TooLarge) if graph.cut_before(node, &task).is_none() => {
                return Err(Unfit::TooLarge);
            }
            // What a node logs once it is out is no cause. Effects have a gap for it anyway.
            Err(Unread::Unsealed)
                if !graph.forward
                    && graph.is_out(node)
                    && graph.is_excluding(self.node, node, until) =>
            {
                return Err(Unfit::Unlike);
            }
            Err(error) => Lack::Unread(task, error),
        };
        self.logs.entry(node).or_default().get_or_insert(lack);
        Err(Unfit::Unread)
    }
}

/// Within one question, it has all that trials depend on: what a task has found stays the same.
impl Hash for Past<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let Self {
            node,
            period,
            focus,
            on_trails,
            asked,
            programs,
            upgrades,
            notes,
            given,
            heard,
            read,
            links,
            silent,
            liars,
            verifier: _,
            under: _,
            slice: _,
            queries: _,
            unknown: _,
            cleared: _,
            logs: _,
            layered: _,
            limits: _,
        } = self;
        (node, period, focus, BTreeSet::from_iter(on_trails), asked, silent, liars).hash(state);
        let programs = programs.iter().map(|&it| std::ptr::from_ref(it)).collect_vec();
        let notes = notes.iter().map(|it| it.serial()).collect_vec();
        (programs, notes, upgrades.keys().collect_vec(), given.keys().collect_vec()).hash(state);
        let heard = heard.iter().map(|(keys, &[first, last])| (keys, std::ptr::eq(first, last)));
        let read = read.iter().map(|(node, keys)| (node, BTreeSet::from_iter(keys.patterns())));
        let links =
            links.iter().map(|(ends, it)| (ends, it.is_followed, it.reset.map(|it| it.position)));
        (heard.collect_vec(), read.collect_vec(), links.collect_vec()).hash(state);
    }
}

impl Graph<'_> {
    /// Says that every attempt at trials ended as [`Unfit::Unlike`].
    pub(super) fn could_not_rerun(&mut self) {
        let limit = "the rules do not account for what the nodes held, so changes were weighed one key at a time";
        self.trails.limits.insert(limit.to_owned());
    }
}
