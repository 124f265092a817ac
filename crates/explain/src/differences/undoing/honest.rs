//! What a key would have done in a burst, had every node been correct.
//!
//! These trials run on the fleet's notes with no message pinned, so they read no log along a liar's paths.

use std::collections::BTreeSet;

use foldhash::HashSet;
use inquest_lookups::Burst;
use inquest_roster::{NodeId, Time};
use inquest_rules::Tuple;
use inquest_sealed::notes::{Note, Noted};
use itertools::Itertools;

use super::{WhyTrials, doubt_trials, ends, in_order};
use crate::differences::past::Past;
use crate::differences::round::Round;
use crate::differences::search::Place;
use crate::differences::trial::Needed;
use crate::differences::trials::End;
use crate::graph::Graph;

pub(crate) struct HonestRun<'w> {
    round: Round<'w>,
    past: Past<'w>,
    /// The records on the burst's sound trails.
    named: HashSet<Place>,
    pub since: Time,
    pub spans_window: bool,
    pub first: Option<Tuple>,
    pub last: Option<Tuple>,
    /// It ends with no value, and the asked node's latest one came from what it has lost.
    pub ends_dead_value: bool,
    /// Some node in the answer had a belief that it lacks, and that may matter.
    pub is_off_the_logs: bool,
    /// It took the value away, or began as the asked node did and ended with another.
    is_telling: bool,
}

impl<'w> Graph<'w> {
    /// The runs for the bursts that are explained. None unless they account for all of those, or for the whole
    /// window.
    pub fn lawful_runs(&mut self) -> Option<Vec<HonestRun<'w>>> {
        let bursts = self.trails.bursts?.explained().zip(self.trails.burst_ends.clone());
        let runs = bursts.map(|(burst, ends)| self.lawful_run(burst, &ends)).collect_vec();
        let is_whole =
            runs.iter().all(Option::is_some) || runs.iter().flatten().any(|it| it.spans_window);
        Some(runs.into_iter().flatten().collect()).filter(|_| is_whole)
    }

    /// None unless it accounts for the burst.
    pub fn lawful_run(&mut self, burst: &'w Burst, ends: &[usize]) -> Option<HonestRun<'w>> {
        self.run_beside_logs(burst, ends).filter(|it| it.is_telling)
    }

    /// None if a node in the answer had a belief that the notes lack, and that would have won.
    pub fn run_beside_logs(&mut self, burst: &'w Burst, ends: &[usize]) -> Option<HonestRun<'w>> {
        let trials = self.trials_at(*ends.first()?, burst, ends)?;
        let mut past = trials.past(self, trials.window.unwrap_or(trials.near[0]));
        let believed = trials.believed(self, &mut past);
        past.take_notes(self).ok().filter(|&has_notes| has_notes)?;
        let mut pinned = past.clone();
        let (mut round, unmodelled) = trials.first_round(self, &mut pinned, believed).ok()?;
        if unmodelled.is_news || unmodelled.has_phantom {
            // With a hidden node's notes, the trials might have foreseen it.
            doubt_trials(self, pinned, &mut round);
            return None;
        }
        let is_off_the_logs = unmodelled.has_pins || !unmodelled.ends.is_empty();
        HonestRun::new(self, trials, past).map(|run| HonestRun { is_off_the_logs, ..run })
    }

    /// The run for a burst's key at the node of any vertex, in a fleet that does not hear some `liars`.
    pub fn run_at(
        &mut self,
        at: usize,
        (burst, ends): (&'w Burst, &[usize]),
        liars: &[NodeId],
    ) -> Option<HonestRun<'w>> {
        let (trials, mut past) = self.on_notes(at, burst, ends)?;
        liars.iter().for_each(|&liar| past.cut_off(self, liar));
        HonestRun::new(self, trials, past)
    }

    /// Whether one of some `idle` inputs may have altered a dead value, or have turned a node to it from another.
    pub fn may_alter_dead_value(
        &mut self,
        (burst, ends): (&'w Burst, &[usize]),
        idle: &[(NodeId, Vec<NodeId>)],
    ) -> bool {
        let dead = burst.transition.as_ref().and_then(|it| it.after.as_ref());
        let Some(&last) = ends.first().filter(|_| dead.is_some() && !idle.is_empty()) else {
            return false;
        };
        let wanted = self.wanted.len();
        let Some((trials, mut past)) = self.on_notes(last, burst, ends) else { return false };
        let way = dead.map(|it| self.nodes_in(it)).unwrap_or_default();
        let shown = self.vertices.iter().take(self.trails.digested.unwrap_or(usize::MAX));
        let shown = HashSet::from_iter(shown.map(|it| it.id.node()));
        let is_on_way = |node: &NodeId| way.contains(node) && shown.contains(node);
        let rivals = trials.hear_rivals(self, &mut past);
        let near = idle.iter().filter(|it| is_on_way(&it.0) || rivals.contains(&it.0));
        let near = near.collect_vec();
        if near.is_empty() {
            return false;
        }
        self.hear_dead_ends(&mut past);
        match HonestRun::new(self, trials, past).filter(|it| it.last.as_ref() == dead) {
            Some(mut run) => {
                let needed = run.needed();
                run.doubt_hidden(self);
                needed.is_none_or(|it| near.iter().any(|&input| !it.idle.contains(input)))
            }
            None if self.wanted.len() > wanted => false,
            None => near.iter().any(|it| is_on_way(&it.0)),
        }
    }

    /// Has the nodes that keep a dead value alive offer it as their peers have logged.
    fn hear_dead_ends(&mut self, past: &mut Past<'w>) {
        for at in self.trails.dead_ends.sends.clone() {
            let event = self.step_at(at).and_then(|it| it.record.entry.event());
            if let Some(send) = event.map(|it| &it.tuple).filter(|it| it.is_outgoing()) {
                past.hear_everywhere(self, &send.mirrored(send.peer()));
            }
        }
    }

    fn on_notes(
        &mut self,
        at: usize,
        burst: &'w Burst,
        ends: &[usize],
    ) -> Option<(WhyTrials<'w>, Past<'w>)> {
        let trials = self.trials_at(at, burst, ends)?;
        let mut past = trials.past(self, trials.window.unwrap_or(trials.near[0]));
        past.take_notes(self).ok()?.then_some((trials, past))
    }

    fn trials_at(&mut self, at: usize, burst: &'w Burst, ends: &[usize]) -> Option<WhyTrials<'w>> {
        let change = burst.transition.as_ref()?;
        let (trails, period) = self.under_way(change, ends);
        let sound = trails.iter().filter(|trail| self.first_doubt(trail).is_none());
        let named = sound.flatten().filter_map(|&at| self.place_of(at)).collect();
        WhyTrials::new(self, at, change, period, named)
    }
}

impl<'w> HonestRun<'w> {
    fn new(graph: &mut Graph<'w>, trials: WhyTrials<'w>, mut past: Past<'w>) -> Option<Self> {
        let mut round = trials.round(graph, &mut past, End::Last).ok()?;
        let ([last, first], change) = (ends(&mut round).ok()?, trials.change);
        let mut run = Self {
            since: past.period.since,
            spans_window: change.spans_window,
            round,
            past,
            named: trials.on_trails,
            first,
            last,
            ends_dead_value: false,
            is_off_the_logs: false,
            is_telling: false,
        };
        if let Some(dead) =
            change.after.as_ref().or(change.before.as_ref()).filter(|_| run.last.is_none())
        {
            run.ends_dead_value = run.accounts_for(&graph.nodes_in(dead));
        }
        run.is_telling = run.first != run.last
            && match run.last {
                Some(_) => run.first == change.before,
                None => change.after.is_none() || run.ends_dead_value,
            };
        run.doubt_hidden(graph)?;
        Some(run)
    }

    /// Whether its changes would have ended a value that has passed some `nodes`. A liar's notes can leave out
    /// the way that the value really took, and the change on that way then seems to do nothing.
    fn accounts_for(&mut self, nodes: &[NodeId]) -> bool {
        self.needed().is_some_and(|Needed { lasting, idle, .. }| {
            let is_on_its_way = lasting.iter().any(|(node, _)| nodes.contains(node));
            (is_on_its_way || nodes.is_empty() || self.first.is_none())
                && !idle.iter().any(|(node, peers)| peers.is_empty() && nodes.contains(node))
        })
    }

    /// These trials steer a search, so a later seal must not alter them. Call this again after the last one.
    pub fn doubt_hidden(&mut self, graph: &mut Graph<'w>) -> Option<()> {
        doubt_trials(graph, self.past.clone(), &mut self.round)
    }

    /// Counts some further changes as named.
    pub fn name(&mut self, changes: impl IntoIterator<Item = Place>) {
        self.named.extend(changes);
    }

    pub fn has_named(&self, change: &Place) -> bool {
        self.named.contains(change)
    }

    /// None if the trials cannot tell.
    pub fn needed(&mut self) -> Option<Needed> {
        let named = self.named.clone();
        self.round.step(("needed", in_order(&named)), move |it, _| it.needed(&named)).ok()?
    }

    /// Whether the causes on the trails and some `leads` are all that its last value takes.
    pub fn is_explained_by(&mut self, leads: &[Place]) -> bool {
        self.named.extend(leads);
        let named = self.named.clone();
        self.round.step(("suffice", in_order(&named)), move |it, _| it.suffice(&named)) == Ok(true)
    }

    /// Whether all that it takes beyond those is in some logs that nobody serves, where no lead can be had.
    pub fn lacks_only(&mut self, unserved: &BTreeSet<NodeId>) -> bool {
        let (mut named, nodes) = (self.named.clone(), unserved.clone());
        let name = ("lacks only", in_order(&named), unserved);
        let suffice = self.round.step(name, move |trial, _| {
            named.extend(trial.needed_at(&nodes)?);
            trial.suffice(&named)
        });
        suffice == Ok(true)
    }

    /// The inputs at those nodes that it takes, by their notes.
    pub fn noted_causes(&mut self, unserved: &BTreeSet<NodeId>) -> Vec<Noted> {
        let nodes = unserved.clone();
        let places = self.round.step(("least at", unserved), move |it, _| it.least_at(&nodes));
        let places = places.unwrap_or_default();
        let changes = self.past.notes().iter().flat_map(|it| &it.changes);
        let inputs = changes.filter(|it| matches!(it.what, Note::Input { .. }));
        inputs.filter(|it| places.contains(&(it.node, it.position))).cloned().collect()
    }
}
