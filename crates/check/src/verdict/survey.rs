//! The part of a large verdict that other cores can do: each record, checked alone.
//!
//! A record's check runs on a blank graph. If it passes and leaves that blank, the real graph would
//! have come to the same. Any other record is checked again there, in its turn. The survey also finds
//! nearly all that a verdict still needs, which saves building the graph for each round of a dispute.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Derivation, Tuple};
use itertools::Itertools;
use rayon::prelude::*;
use smallvec::SmallVec;

use super::check::Compared;
use super::graph::{Graph, Trust};
use super::records::Causes;
use crate::queries::{Finding, Found, Step};
use crate::{LogCheck, LogQuery, Task};

/// Records of one log have much in common, so each core takes this many at a time.
const SURVEY_RUN: usize = 256;

type Place = (NodeId, Position);

/// In the order of logs and positions.
#[derive(Default)]
pub(super) struct Survey<'w> {
    places: Vec<Place>,
    runs: Vec<Vec<Surveyed<'w>>>,
    /// The findings that are needed and not there yet, and the records that they are for.
    pub wanted: Vec<(NodeId, Task)>,
    pub unfinished: Vec<Place>,
}

/// All that the graph needs of most records, in one place in memory.
pub(super) struct Surveyed<'w> {
    pub step: &'w Step,
    pub time: Time,
    pub before: Option<&'w Tuple>,
    pub causes: Option<Causes>,
    pub passed: Option<Passed<'w>>,
}

/// What a check that passed has to add to the graph.
pub(super) struct Passed<'w> {
    runner_up: Option<&'w (Derivation, String)>,
    compared: Vec<Compared<'w>>,
    read: SmallVec<[NodeId; 8]>,
    has_asked_fleet: bool,
    pub work: usize,
}

impl<'w> Survey<'w> {
    /// `places` are in order, and each has been read.
    pub fn of(blank: &Graph<'w>, places: Vec<Place>) -> Self {
        let work = AtomicUsize::new(0);
        let run = |places: &[Place]| {
            let (mut graph, mut wanted, mut unfinished) = (blank.blank(), Vec::new(), Vec::new());
            let survey = |&place: &Place| {
                let surveyed = graph.survey(place, &work);
                unfinished.extend((!graph.wanted.is_empty()).then_some(place));
                wanted.append(&mut graph.wanted);
                surveyed
            };
            let surveyed = places.iter().map(survey).collect_vec();
            (surveyed, (wanted.into_iter().unique().collect_vec(), unfinished))
        };
        let (runs, (wanted, unfinished)): (_, (Vec<_>, Vec<_>)) =
            places.par_chunks(SURVEY_RUN).with_max_len(1).map(run).unzip();
        Self { places, runs, wanted: wanted.concat(), unfinished: unfinished.concat() }
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn get(&self, node: NodeId, position: Position) -> Option<&Surveyed<'w>> {
        let at = self.places.binary_search(&(node, position)).ok()?;
        Some(&self.runs[at / SURVEY_RUN][at % SURVEY_RUN])
    }
}

impl<'w> Graph<'w> {
    /// The records that have been read, in order. Some may be no part of the answer.
    pub fn places(&self) -> Vec<Place> {
        let of_log = |(&node, log): (&NodeId, &&LogCheck)| {
            let place = |(task, found): (&Task, &Found)| match task {
                &Task::Query(LogQuery::Step { position }) => {
                    matches!(found.as_deref(), Ok(Finding::Step(_))).then_some((node, position))
                }
                _ => None,
            };
            log.found.iter().filter_map(place).sorted_unstable()
        };
        self.logs.par_iter().flat_map_iter(of_log).collect()
    }

    /// Those of some records that have been read. A log can forget its findings.
    pub fn read_among(&self, places: &[Place]) -> Vec<Place> {
        places.iter().copied().filter(|&place| self.step_of(place).is_some()).collect()
    }

    pub fn take_over(&mut self, at: usize, passed: &Passed<'w>) {
        self.vertices[at].runner_up = passed.runner_up;
        self.vertices[at].trust.lower_to(Trust::Verified);
        self.compared.extend(passed.compared.iter().map(|it| Compared { under: Some(at), ..*it }));
        self.read.extend(&passed.read);
        self.has_asked_fleet |= passed.has_asked_fleet;
        self.work += passed.work;
    }

    /// Once all cores together have done a verdict's `work`, the other records are left to the graph.
    fn survey(&mut self, place @ (node, _): Place, work: &AtomicUsize) -> Surveyed<'w> {
        let step = self.step_of(place).expect("it has been read");
        let passed = self.check_alone(node, step, work);
        let causes = if self.forward { None } else { self.plain_causes(node, step) };
        Surveyed { step, time: step.record.time, before: step.before.as_ref(), causes, passed }
    }

    fn check_alone(
        &mut self,
        node: NodeId,
        step: &'w Step,
        work: &AtomicUsize,
    ) -> Option<Passed<'w>> {
        let is_due = !step.is_misplaced && self.can_afford(work.load(Relaxed));
        let query = step.replay().filter(|_| is_due)?;
        self.read.clear();
        let (trust, replay) = self.verify_replay(node, query, None);
        let passed = Passed {
            runner_up: replay.and_then(|replay| replay.runner_up.as_deref()),
            compared: self.compared.drain(..).collect(),
            read: self.read.drain().collect(),
            has_asked_fleet: std::mem::take(&mut self.has_asked_fleet),
            work: std::mem::take(&mut self.work),
        };
        work.fetch_add(passed.work, Relaxed);
        if self.wanted.is_empty() && self.is_blank() {
            return (trust == Trust::Verified).then_some(passed);
        }
        let stained = std::mem::replace(self, self.blank());
        // Only the first few claims against a liar are proven, and the graph knows which those are.
        if stained.convictions.is_empty() {
            (self.wanted, self.unquiet) = (stained.wanted, stained.unquiet);
        }
        None
    }
}
