//! The values that an answer shows, or rests on, without showing their causes.
//!
//! A correct node passes on a liar's false value, and its own step then passes every check. So whatever
//! the verb, each such value is traced back to inputs, and the node at which that fails is named.
//! So is each value that decides an absence.

use foldhash::HashSet;
use inquest_lookups::{Absence, TrailFinding, TrailQuery};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Tuple};
use inquest_sealed::cap::{Cap, Limits};

use super::Compared;
use crate::gaps::Gap;
use crate::prover::{Body, Faults, Id, Prover, Vertex};

const CHOICES: Cap = Cap::new(
    64,
    "conditions were traced back through {} choices in a row; earlier choices are their nodes' own word",
);

type Place = (NodeId, Position);

/// A record to trace.
struct Unshown {
    place: Place,
    /// When it stood, if later than its own time.
    cited_at: Time,
    under: Option<usize>,
}

/// A record that does not follow from what it cites, or a receive whose send was not found.
#[derive(Clone, Copy)]
pub struct Flaw {
    pub place: Place,
    pub under: Option<usize>,
    /// Whether the trace began at a message in flight or a value that did not last.
    pub is_folded: bool,
}

/// The values that a search says could not have lasted.
#[derive(Clone, Default)]
pub struct DeadEnds {
    /// Sends that had gone by the end of the window. The path behind one is not traced if its receiver is proven
    /// to have kept it.
    pub sends: Vec<usize>,
    /// Absences, each with a tuple that a condition refuses there, and that no node has a source for any more. No
    /// other value in its place would give a match, so it decides nothing.
    pub refused: HashSet<(usize, Tuple)>,
}

#[derive(Default)]
pub(super) struct Ledger<'w> {
    /// The absences that have been checked and not yet traced, with the hint that each was read with.
    pub absences: Vec<(usize, &'w Absence, Option<Time>)>,
    /// How many vertices have been traced. None until the lists have been.
    traced: Option<usize>,
    started: HashSet<Place>,
    /// The receives and choices that it has met.
    seen: HashSet<Place>,
    /// Those of the choices that it has yet to look behind.
    choices: Vec<Unshown>,
    flaws: Vec<Flaw>,
    limits: Limits,
}

impl Unshown {
    fn at(node: NodeId, position: Position, under: Option<usize>) -> Self {
        Self { place: (node, position), cited_at: Time(0), under }
    }
}

impl Prover<'_> {
    /// Traces what the vertices since the last call rest on, and gives the flaws that it has met.
    pub fn trace(&mut self, dead_ends: &DeadEnds) -> Vec<Flaw> {
        let mut trace = std::mem::take(&mut self.ledger.trace);
        let (new, known) = (trace.traced.unwrap_or(0)..self.vertices.len(), trace.flaws.len());
        for start in Vec::from_iter(new.clone().filter_map(|at| self.folded(at, dead_ends))) {
            self.trace_from(&start, true, &mut trace);
        }
        // In `effects`, a support may yet become a vertex.
        let mut starts = Vec::new();
        if !self.forward || self.wanted.is_empty() {
            starts.extend(new.clone().filter_map(|at| self.unfollowed(at)).flatten());
            if trace.traced.is_none() {
                starts.extend(self.listed_changes());
                if !self.held.is_empty() {
                    starts.extend(self.superseded_beliefs(0, None));
                }
            }
        }
        for (at, absence, stood) in std::mem::take(&mut trace.absences) {
            let compared = self.compared.len();
            self.check_relied_on(at, absence, dead_ends);
            starts.extend(self.superseded_beliefs(compared, Some(at)));
            // On a path through a large fleet, only the end of the window counts.
            let earlier = absence.once_relied_on.iter();
            let earlier = earlier.filter(|_| stood.is_none() || self.root == Some(at));
            starts
                .extend(earlier.map(|&it| Unshown::at(self.vertices[at].id.node(), it, Some(at))));
        }
        trace.traced = Some(new.end);
        starts.retain(|it| trace.started.insert(it.place));
        for passed in 1.. {
            starts.iter().for_each(|start| self.trace_from(start, false, &mut trace));
            starts = std::mem::take(&mut trace.choices);
            // A vertex has been traced, or its causes are shown.
            starts.retain(|&Unshown { place, .. }| {
                !self.has(&Id::Record(place.0, place.1)) && trace.started.insert(place)
            });
            if starts.is_empty() || CHOICES.is_exceeded_by(passed, self.cluster, &mut trace.limits)
            {
                break;
            }
        }
        self.ledger.trace = trace;
        self.ledger.trace.flaws[known..].to_vec()
    }

    /// Traces the rest, and checks each flaw that has not become a vertex.
    pub(super) fn finish_trace(&mut self, dead_ends: &DeadEnds) -> Limits {
        self.trace(dead_ends);
        for Flaw { place: (node, position), under, .. } in
            std::mem::take(&mut self.ledger.trace.flaws)
        {
            if !self.has_lied(node) && !self.has(&Id::Record(node, position)) {
                self.check_aside(node, position, under);
            }
        }
        std::mem::take(&mut self.ledger.trace.limits)
    }

    /// Whether a send is among the `dead_ends`, and its receiver's state is false. None if that was not read.
    pub fn is_kept_falsely(&self, at: usize, dead_ends: &DeadEnds) -> Option<bool> {
        let send = &self.step_at(at)?.record.entry.event()?.tuple;
        if !send.is_outgoing() || !dead_ends.sends.contains(&at) {
            return Some(false);
        }
        self.ledger.records.has_false_state.get(&send.peer()).copied()
    }

    /// Checks what keeps a tuple away at the end of the window, as `get` checks what it lists.
    fn check_relied_on(&mut self, at: usize, absence: &Absence, dead_ends: &DeadEnds) {
        let (node, names) = (self.vertices[at].id.node(), self.cluster.latest_program());
        for tuple in absence.relied_on.values() {
            if let Some(keys) = names.pattern_of_key(tuple.key())
                && !dead_ends.refused.contains(&(at, tuple.clone()))
            {
                let trust = self.verify_upstream(node, &keys, self.question.scope.to, Some(at));
                self.doubt_question(node, trust);
            }
        }
    }

    /// A message in flight, or a value that did not last and has no edges to what it rested on.
    fn folded(&self, at: usize, dead_ends: &DeadEnds) -> Option<Unshown> {
        match self.vertices[at] {
            Vertex {
                id: Id::InFlight(node, send),
                body: Body::Message { ref message, .. },
                ..
            } => message.present.then(|| Unshown::at(node, send, Some(at))),
            Vertex { id: Id::Record(node, position), body: Body::Step(step), .. } => {
                let is_shown = |&it: &Position| self.has(&Id::Record(node, it));
                (step.foldable.is_some()
                    && !step.support().iter().all(is_shown)
                    && self.is_kept_falsely(at, dead_ends) != Some(true))
                .then(|| Unshown::at(node, position, Some(at)))
            }
            _ => None,
        }
    }

    /// What a step rests on, and the walk of this verb does not go on to.
    fn unfollowed(&self, at: usize) -> Option<Vec<Unshown>> {
        let step = self.step_at(at)?;
        if step.standing || step.is_baseless() || step.foldable.is_some() {
            return None;
        }
        let (node, under) = (self.vertices[at].id.node(), Some(at));
        match &step.record.entry.event()?.cause {
            Cause::Receive { .. } if !self.shows_send_of(at) => {
                Some(vec![Unshown::at(node, step.record.position, under)])
            }
            Cause::Rule { support, .. } | Cause::Choice { support, .. } => {
                let mut unshown = support.to_vec();
                unshown.retain(|&it| it < step.record.position && !self.has(&Id::Record(node, it)));
                if !unshown.is_empty() && !self.forward {
                    let followed = HashSet::from_iter(step.local_causes());
                    unshown.retain(|it| !followed.contains(it));
                }
                let cited = |it| Unshown { place: (node, it), cited_at: step.record.time, under };
                Some(unshown.into_iter().map(cited).collect())
            }
            _ => None,
        }
    }

    /// Only `effects` starts at a receive and leaves its send out.
    fn shows_send_of(&self, receive: usize) -> bool {
        !self.forward || self.root != Some(receive)
    }

    /// The new values in a list of changes.
    fn listed_changes(&self) -> impl Iterator<Item = Unshown> {
        self.changes.into_iter().flat_map(move |(node, changes)| {
            let listed = changes.latest.iter().filter(move |it| {
                it.time > self.question.scope.cutoff() && !self.has(&Id::Record(node, it.position))
            });
            listed.map(move |it| Unshown::at(node, it.position, None))
        })
    }

    /// The beliefs that checked states rest on, in the accounts from the `first` on, unless their senders are shown to
    /// stand by them. The check of a sender's state at the asked time says nothing of a send that it has moved on from.
    fn superseded_beliefs(&mut self, first: usize, under: Option<usize>) -> Vec<Unshown> {
        let mut beliefs = Vec::new();
        for at in first..self.compared.len() {
            let Compared { beliefs: account, waiting, .. } = self.compared[at];
            let end = account.span[1];
            // Without a session, as while its node is down, nothing tells what is on its way.
            let is_current = account.relied_on.is_none()
                || waiting.is_none()
                    && self
                        .session(account, end, under)
                        .is_some_and(|it| it.plain(end.time).is_some());
            let relied = account.records.iter().filter(|it| !is_current && it.is_relied_on);
            beliefs.extend(relied.map(|it| Unshown::at(account.node, it.at.before, under)));
        }
        beliefs
    }

    /// Checks a record that the answer has no place for, and keeps the faults and gaps.
    fn check_aside(&mut self, node: NodeId, position: Position, under: Option<usize>) {
        let mut aside = self.blank();
        (aside.forward, aside.work) = (false, self.work);
        aside.convictions = std::mem::take(&mut self.convictions);
        aside.faults = Faults(self.faults.to_vec());
        let (flawed, mut at) = (aside.record(node, position, None), 0);
        while let Some(vertex) = aside.vertices.get(at) {
            aside.expand_record(at, vertex.id.node());
            at += 1;
        }
        aside.check_records(0);
        (self.convictions, self.work) = (std::mem::take(&mut aside.convictions), aside.work);
        self.want_as(&mut aside);
        self.read.extend(aside.read.drain());
        self.gaps.extend(aside.gaps.0.drain(..).map(|gap| Gap { under, ..gap }));
        for (fault, evidence, _) in &aside.faults[self.faults.len()..] {
            self.admit_fault(fault.clone(), evidence, under);
        }
        if let Some(flawed) = flawed {
            self.doubt_question(node, aside.vertices[flawed].trust.clone());
        }
    }

    fn trace_from(&mut self, start: &Unshown, is_folded: bool, trace: &mut Ledger) {
        let Unshown { place: (node, position), cited_at, under } = *start;
        let (mut flaws, mut due) = (Vec::new(), Vec::new());
        if let Some(TrailFinding::Grounds(Some(grounds))) =
            self.trail_query(node, TrailQuery::Grounds(position), under)
        {
            due.push((node, grounds, cited_at));
        }
        while let Some((node, grounds, cited_at)) = due.pop() {
            self.relied_on.insert(node);
            flaws.extend(grounds.baseless.iter().map(|&position| (node, position)));
            let choices = grounds.choices.iter().filter(|&&it| trace.seen.insert((node, it)));
            trace.choices.extend(choices.map(|&it| Unshown::at(node, it, under)));
            for (keys, time) in &grounds.standing {
                let time = self.question.scope.cutoff().max(*time).max(cited_at);
                let trust = self.verify_upstream(node, keys, time, under);
                self.doubt_question(node, trust);
            }
            for (receive, sender, query) in &grounds.receives {
                let vertex = self.index_of(&Id::Record(node, *receive));
                if !trace.seen.insert((node, *receive))
                    || vertex.is_some_and(|it| self.shows_send_of(it))
                {
                    continue;
                }
                match self.trail_query(*sender, query.clone(), under) {
                    Some(TrailFinding::Grounds(Some(it))) => due.push((*sender, it, Time(0))),
                    Some(_) => flaws.push((node, *receive)),
                    // A liar can believe a node that does not exist.
                    None if self.seal.row(*sender).is_none() => flaws.push((node, *receive)),
                    None => {}
                }
            }
        }
        trace.flaws.extend(flaws.into_iter().map(|place| Flaw { place, under, is_folded }));
    }
}
