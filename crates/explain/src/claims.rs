//! The graph of a saved answer, as a draft for the kernel. Nothing is searched, and nothing in it is trusted.

mod causes;

use foldhash::HashMap;
use inquest_lookups::{
    Finding, LogQuery, Observation, ObservedQuery, Task, TrailFinding, TrailQuery, WhyNotFinding,
    WhyNotQuery,
};
use inquest_proof::{Body, DeadEnds, Draft, Gap, Id, Link, Prover};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Pattern;
use inquest_sealed::answer::{self, Kind, Status, parse_event_id};
use inquest_sealed::observed::AFTER_MS;
use inquest_sealed::view::message_out;
use inquest_sealed::{Answer, Subject};
use itertools::Itertools;

pub(crate) use self::causes::Claimed;
use crate::graph::Graph;

/// The vertices that could be read, by the file's ids.
type Places<'a> = HashMap<&'a str, usize>;

impl<'w> Graph<'w> {
    pub fn draft_from(&mut self, saved: &Answer) -> Claimed {
        let (places, gaps) = Prover::optional(self, |it| it.add_claimed(saved));
        self.root = saved.root.as_deref().and_then(|id| places.get(id).copied());
        // These are about vertices, and not about the question.
        let first = self.vertices.first().map(|_| 0);
        self.gaps.extend(gaps.into_iter().map(|gap| Gap { under: gap.under.or(first), ..gap }));
        if !self.is_about_observations() {
            self.list();
        }
        if !self.wanted.is_empty() {
            return Claimed::default();
        }
        for (claimed, at) in
            saved.vertices.iter().filter_map(|it| Some((it, *places.get(&*it.id)?)))
        {
            self.add_claimed_edges(claimed, at, &places);
            self.add_details(claimed, at);
        }
        let has_starts = matches!(
            self.question.subject,
            Subject::Burst { .. } | Subject::Effects { pattern: None, .. }
        );
        let all = 0..self.vertices.len();
        let has_gone =
            |&at: &usize| self.step_at(at).and_then(|it| it.foldable?.has_lasted) == Some(false);
        let mut draft = Draft {
            starts: all
                .clone()
                .filter(|&at| has_starts && self.is_asked_about(at))
                .chain(self.root)
                .collect(),
            behind: claimed_links(saved, &places),
            dead_ends: DeadEnds { sends: all.filter(has_gone).collect(), ..DeadEnds::default() },
            ..Draft::default()
        };
        draft.stood = self.claimed_stood();
        for (claimed, at) in
            saved.vertices.iter().filter_map(|it| Some((it, *places.get(&*it.id)?)))
        {
            if claimed.folded.is_some() {
                self.replay_fold(at);
            } else if claimed.status == Status::Faulty {
                self.replay_absent(at, None);
            } else if let Id::Absent(node, keys) = self.vertices[at].id.clone()
                && !self.is_about_observations()
                && self.lacks_grounds(node, &keys, draft.stood)
            {
                self.check_absent_at_end(at, draft.stood);
            }
        }
        self.check_changed_state();
        self.check_facts(draft.stood);
        // These look for liars beyond the vertices, and an earlier release may not have read so far.
        let ((), gaps) = Prover::optional(self, |it| {
            it.trace(&draft.dead_ends);
            it.check_directories_once();
        });
        self.gaps.extend(gaps.into_iter().filter(|gap| !gap.lacks_pages()));
        let bursts = saved.bursts.iter().flatten().chain(&saved.net_change);
        let causes = saved.root_causes.iter().chain(bursts.flat_map(|it| &it.causes)).unique();
        let causes = causes.filter_map(|it| places.get(&**it).copied()).collect();
        Claimed { draft, causes, outcome: saved.outcome, bystanders: Vec::new() }
    }

    /// Whether the proof lacks a page of the lookups that could stand in for the replay of an absence.
    fn lacks_grounds(&mut self, node: NodeId, keys: &Pattern, stood: Option<Time>) -> bool {
        let mut read = |node, keys| self.find(node, &Task::Query(LogQuery::absence(keys, stood)));
        match read(node, keys) {
            Some(Ok(Finding::Absence(it))) => {
                it.senders.iter().any(|(peer, sent)| matches!(read(*peer, sent), Some(Err(_))))
            }
            other => matches!(other, Some(Err(_))),
        }
    }

    fn add_claimed<'a>(&mut self, saved: &'a Answer) -> Places<'a> {
        let (mut places, mut first_cited) = (Places::default(), Places::default());
        let mut unlogged = Vec::new();
        for claimed in &saved.vertices {
            let under = match self.forward {
                true => claimed.causes.iter().find_map(|it| places.get(&**it)),
                false => first_cited.get(&*claimed.id),
            };
            let under = under.or_else(|| places.get(claimed.behind.as_deref()?)).copied();
            let at = match self.id_of(claimed) {
                Some(id @ Id::Unlogged(..)) => {
                    unlogged.push((&*claimed.id, id));
                    None
                }
                id => id.and_then(|id| self.add_fact(id, claimed, under)),
            };
            let Some(at) = at else { continue };
            places.insert(&claimed.id, at);
            claimed.causes.iter().for_each(|it| _ = first_cited.entry(it).or_insert(at));
        }
        // Only its receive shows a send that was signed and not logged.
        for (name, id) in unlogged {
            let receives = saved.vertices.iter().filter(|it| it.trigger.as_deref() == Some(name));
            receives.filter_map(|it| places.get(&*it.id)).for_each(|&at| _ = self.send_of(at));
            places.extend(self.index_of(&id).map(|at| (name, at)));
        }
        places
    }

    fn add_fact(
        &mut self,
        id: Id,
        claimed: &answer::Vertex,
        under: Option<usize>,
    ) -> Option<usize> {
        let body = match id {
            Id::Record(node, position) if claimed.observed.is_none() => {
                let at = self.record(node, position, under)?;
                // What a node left behind is checked at a time that its log reaches.
                if under.is_some_and(|it| self.step_at(it).is_none()) && self.stays_out(node) {
                    self.vertices[at].cited_at = self.question.scope.cutoff();
                }
                return Some(at);
            }
            Id::Record(node, position) => {
                Body::Observed(self.observation(node, position, claimed, under)?)
            }
            Id::InFlight(node, position) => {
                let Finding::Step(send) = self.query(node, LogQuery::step(position), under)? else {
                    return None;
                };
                let (message, time) = (message_out(node, &send.record)?, send.record.time);
                Body::Message { message, receiver: send.record.entry.event()?.tuple.peer(), time }
            }
            Id::Absent(..) | Id::Still(..) => Body::Absence,
            Id::Unlogged(..) => return None,
        };
        Some(self.add(id, body, under))
    }

    /// A search meets an observation in a span or in a snapshot, and the proof has only the pages for that way.
    fn observation(
        &mut self,
        node: NodeId,
        position: Position,
        claimed: &answer::Vertex,
        under: Option<usize>,
    ) -> Option<&'w Observation> {
        let (scope, names) = (self.question.scope, self.cluster.latest_program());
        let keys = names.parse_pattern(&claimed.tuple, self.cluster.roster()).ok()?.keys_only();
        let seen = Time::parse(&claimed.time)?;
        let cited = under.and_then(|it| {
            if let Body::Observed(it) = self.vertices[it].body { Some(it.seen()) } else { None }
        });
        let copies =
            cited.into_iter().chain([scope.to]).map(|it| ObservedQuery::Copy(position, it));
        let reaches = names
            .explanations()
            .iter()
            .map(|it| it.within_ms)
            .chain([0, AFTER_MS])
            .sorted()
            .dedup();
        let near = [seen]
            .into_iter()
            .chain(cited)
            .cartesian_product(reaches.collect_vec())
            .map(|(at, ms)| (at.minus_ms(ms), at));
        let spans = near.chain([
            (scope.from, scope.to),
            (scope.cutoff(), seen),
            (scope.cutoff(), scope.to),
        ]);
        let spans = spans.map(|(from, to)| ObservedQuery::Span { keys: keys.clone(), from, to });
        let own = ObservedQuery::Record(position);
        for query in [own.clone()].into_iter().chain(copies).chain(spans) {
            if let Ok(Finding::Observed(found)) =
                self.find(node, &Task::Query(LogQuery::Observed(Box::new(query))))?
                && let Some(it) = found.observations.iter().find(|it| it.position == position)
                && (it.before.is_some() || claimed.before.is_none())
            {
                return Some(it);
            }
        }
        // This lists the gap.
        self.query(node, LogQuery::Observed(Box::new(own)), under);
        None
    }

    fn add_claimed_edges(&mut self, claimed: &answer::Vertex, at: usize, places: &Places) {
        self.vertices[at].trigger =
            claimed.trigger.as_deref().and_then(|it| places.get(it).copied());
        for &cause in claimed.causes.iter().filter_map(|it| places.get(&**it)) {
            let (near, far) = if self.forward { (cause, at) } else { (at, cause) };
            self.vertices[near].next.push(far);
        }
    }

    /// Reads the fields that a vertex has only in some answers.
    fn add_details(&mut self, claimed: &answer::Vertex, at: usize) -> Option<()> {
        let Id::Record(node, position) = self.vertices[at].id else { return None };
        self.trails.unfolded.extend(claimed.folded_causes.is_empty().then_some(at));
        let listed = self.changes.filter(|it| it.0 == node).into_iter().flat_map(|it| &it.1.latest);
        let listed = listed.filter(|it| it.position == position).find_map(|it| it.before.as_ref());
        let own = match self.vertices[at].body {
            Body::Observed(it) => it.before.as_ref(),
            _ => self.vertices[at].before,
        };
        self.vertices[at].before = own.or(listed).filter(|_| claimed.before.is_some());
        let event =
            claimed.live.filter(|_| self.forward).and(self.step_at(at))?.record.entry.event()?;
        self.vertices[at].live =
            match self.find(node, &Task::Query(LogQuery::Effects { position }))? {
                Ok(Finding::Effects(effects)) => Some(effects.live),
                _ => {
                    let keys = self.cluster.latest_program().pattern_of_key(event.tuple.key())?;
                    let found = self.find(node, &Task::Query(LogQuery::state(&keys)))?;
                    let Ok(Finding::State(state)) = found else { return None };
                    state.held.is_empty().then_some(false)
                }
            };
        Some(())
    }

    /// Replays a span around a fold that a search would have, since the proof may lack the pages for any other.
    fn replay_fold(&mut self, at: usize) -> Option<()> {
        let (node, last) = (self.vertices[at].id.node(), &self.step_at(at)?.record);
        let first = &self.step_at(self.vertices[at].trigger?)?.record;
        let bursts =
            self.question.subject.about().1.map(|it| TrailQuery::Bursts(Box::new(it.clone())));
        let bursts = bursts.filter(|_| self.is_asked_about(at));
        let (mut spans, mut folds) = (Vec::new(), Vec::new());
        for query in [TrailQuery::Trigger(last.position)].into_iter().chain(bursts) {
            match self.find(node, &Task::Query(query.into()))? {
                Ok(Finding::Trail(TrailFinding::Trigger(it))) => {
                    folds.extend(&it.fold);
                    spans.extend(it.fold.iter().map(|it| &it.span));
                }
                Ok(Finding::Trail(TrailFinding::Bursts(it))) => {
                    let own = it.hunts().map(|it| it.1).chain(it.lingering.iter().map(|it| &it.1));
                    let own = own.collect_vec();
                    spans.extend(it.explained().map(|it| &it.span).chain(&it.listed));
                    spans.extend(own.iter().map(|it| &it.span));
                    folds.extend(own);
                }
                _ => {}
            }
        }
        folds.retain(|it| it.first == first.position && it.skipped.first() == Some(&last.position));
        self.trails.folds.extend(folds.first().map(|&fold| (at, fold)));
        let key = last.entry.event()?.tuple.key();
        spans.retain(|it| it.keys.matches_key(key) && it.from <= first.time && last.time <= it.to);
        for span in spans {
            if self
                .find(node, &Task::Query(LogQuery::interval(&span.keys, span.from, span.to)))?
                .is_ok()
            {
                self.verify_span(node, &span.keys, span.from, span.to, Some(at));
                break;
            }
        }
        Some(())
    }

    /// The hint that a search would have given the checks of absences.
    fn claimed_stood(&mut self) -> Option<Time> {
        let (Id::Absent(node, keys) | Id::Still(node, keys)) =
            self.vertices[self.root.filter(|_| !self.is_about_observations())?].id.clone()
        else {
            return None;
        };
        if matches!(self.question.subject, Subject::WhyNot { .. })
            && let Ok(Finding::WhyNot(WhyNotFinding::WhyNotStart(outset))) =
                self.find(node, &Task::Query(WhyNotQuery::WhyNotStart(keys.clone()).into()))?
        {
            return outset.stood;
        }
        self.large_fleet(node, &keys).map(|_| Time(0))
    }

    fn id_of(&self, claimed: &answer::Vertex) -> Option<Id> {
        let (roster, names) = (self.cluster.roster(), self.cluster.latest_program());
        let node: NodeId = roster.find(&claimed.node).ok()?;
        if claimed.kind == Kind::Absent {
            let keys = names.parse_pattern(&claimed.tuple, roster).ok()?;
            let keys = Box::new(if claimed.rule.is_some() { keys.outgoing() } else { keys });
            return Some((if claimed.withdrawal { Id::Still } else { Id::Absent })(node, keys));
        }
        let (record, receiver) =
            claimed.id.split_once('>').map_or((&*claimed.id, None), |it| (it.0, Some(it.1)));
        let position = parse_event_id(record)?.1;
        Some(match receiver {
            None => Id::Record(node, position),
            Some("") => Id::InFlight(node, position),
            Some(receiver) => Id::Unlogged(node, position, roster.find(receiver).ok()?),
        })
    }
}

/// The links that are no edges: where each vertex was found, and the choices that were made again.
fn claimed_links(saved: &Answer, places: &Places) -> Vec<Link> {
    let behind = saved.vertices.iter().filter_map(|it| Some((it.behind.as_ref()?, &it.id)));
    let retries = saved.retries.iter().flat_map(|retry| {
        let lapse = retry.earlier.last().and_then(|it| it.lapse.as_ref());
        saved.root.iter().chain([&retry.vertex]).chain(lapse).tuple_windows()
    });
    let links = behind.chain(retries).filter(|(from, to)| from != to);
    links.filter_map(|(from, to)| Some((*places.get(&**from)?, *places.get(&**to)?))).collect()
}
