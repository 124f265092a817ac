//! From what the queries found to an answer. A search draws it, and the [`kernel`] says what is verified.
//!
//! The verdict is a pure function of the findings. It is built afresh each time, in an order that
//! does not depend on when pages arrived. If it needs a finding that is not there yet, it says so
//! instead of answering.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use inquest_lookups::{LogCheck, Task};
use inquest_proof::{
    AtHand, Findings, Id, Lookups, Prover, Retries, Taken, Verifier, asked_of_strangers,
};
use inquest_roster::NodeId;
use inquest_sealed::notes::{FleetNotes, NotesQuery};
use inquest_sealed::{Answer, Evidence};
use itertools::Itertools;

use crate::absences::Omitted;
use crate::edges::Table;
use crate::graph::Graph;
use crate::observed;

/// A table of edges is made once a graph has grown by one vertex for every so many of its rows.
const ROWS_PER_VERTEX: usize = 64;

/// With what it found, if the question is about an observed table.
type Built<'w> = (Graph<'w>, Option<observed::Found<'w>>);

/// A checked answer.
pub struct Verdict {
    pub answer: Answer,
    /// The evidence for each of the answer's faults.
    pub evidence: Vec<Evidence>,
}

/// What a [`Verifier`] makes of the logs that have been read.
pub trait Conclude {
    /// The verdict, or the tasks that it needs first.
    fn conclude<'w>(
        &'w self,
        logs: impl IntoIterator<Item = &'w LogCheck>,
        at_hand: &'w dyn AtHand,
    ) -> (Result<Verdict, Vec<(NodeId, Task)>>, Taken);

    /// Confirmations that the cells of a large answer need, and that no finding leads to by itself.
    fn foresee<'w>(&'w self, logs: impl IntoIterator<Item = &'w LogCheck>) -> Vec<(NodeId, Task)>;

    /// What the fleet has noted, or the tasks that it takes to know that.
    fn fleet_notes<'w>(
        &'w self,
        logs: impl IntoIterator<Item = &'w LogCheck>,
        query: &NotesQuery,
    ) -> Result<Arc<FleetNotes>, Vec<(NodeId, Task)>>;
}

impl Conclude for Verifier {
    fn conclude<'w>(
        &'w self,
        logs: impl IntoIterator<Item = &'w LogCheck>,
        at_hand: &'w dyn AtHand,
    ) -> (Result<Verdict, Vec<(NodeId, Task)>>, Taken) {
        let findings = Findings::new(self, logs, at_hand);
        (reach(self, &findings).map_err(Lookups::tasks_among), findings.into_taken())
    }

    fn foresee<'w>(&'w self, logs: impl IntoIterator<Item = &'w LogCheck>) -> Vec<(NodeId, Task)> {
        let retries = self.to_retry.lock();
        let cells = retries.cells();
        if cells.is_empty() {
            return Vec::new();
        }
        asked_of_strangers(self, &Findings::new(self, logs, &()), &cells)
    }

    fn fleet_notes<'w>(
        &'w self,
        logs: impl IntoIterator<Item = &'w LogCheck>,
        query: &NotesQuery,
    ) -> Result<Arc<FleetNotes>, Vec<(NodeId, Task)>> {
        fleet_notes(self, &Findings::new(self, logs, &()), query).map_err(Lookups::tasks_among)
    }
}

fn reach(verifier: &Verifier, findings: &Findings) -> Result<Verdict, Vec<(NodeId, Task)>> {
    let mut retries = verifier.to_retry.lock();
    verifier.screenings.write().end_try();
    let wanted = Prover::new(verifier, findings).lacked_by(&retries.0);
    if !wanted.is_empty() {
        return Err(wanted);
    }
    findings.is_building.store(true, Relaxed);
    let first = build(Prover::new(verifier, findings), &mut retries, &Omitted::default())?;
    let (omitted, (mut graph, mut observed)) = (first.0.omitted(), first);
    let (is_short, omitted) = (omitted.is_some(), omitted.unwrap_or_default());
    let mut used_lies = Vec::new();
    let mut rebuild = |graph: &mut Graph, again| {
        used_lies.extend(graph.used_lies());
        let (mut closer, observed) = build(again, &mut retries, &omitted)?;
        closer.read.extend(std::mem::take(&mut graph.read));
        Ok::<_, Vec<_>>((closer, observed))
    };
    if is_short {
        (graph, observed) = rebuild(&mut graph, Prover::new(verifier, findings))?;
    }
    loop {
        if let Some(again) = graph.without_doubtful_cells() {
            (graph, observed) = rebuild(&mut graph, again)?;
        }
        let Some(again) = graph.with_needed_ends() else { break };
        (graph, observed) = rebuild(&mut graph, again)?;
    }
    graph.finish_cut_offs();
    assert!(!graph.cells.has_guessed, "a cell lacks a finding that nobody has asked for");
    if graph.has_asked_fleet {
        graph.prover.read.extend(graph.prover.unnoted_logs());
    }

    graph.demand_connection();
    graph.add_noted_leads();
    graph.mark_leads();
    used_lies.extend(graph.used_lies());
    verifier.relied_on.lock().clone_from(&graph.relied_on);
    *verifier.used_lies.lock() = Some(used_lies.into_iter().unique_by(Arc::as_ptr).collect());
    let passed = graph.vertices.iter().map(|it| it.tested).collect_vec();
    let mut verdict = match observed {
        Some(found) => found.into_verdict(graph),
        None => graph.into_verdict(),
    };
    verdict.answer.mark_tests(&passed);
    Ok(verdict)
}

/// Adds all vertices and checks them, or gives the tasks that it lacks.
fn build<'w>(
    prover: Prover<'w>,
    retries: &mut Retries,
    omitted: &Omitted,
) -> Result<Built<'w>, Vec<(NodeId, Task)>> {
    let mut graph = Graph::new(prover);
    graph.expect_omitted(omitted);
    graph.find_rules();
    if !graph.wanted.is_empty() {
        return Err(graph.prover.wanted);
    }
    graph.reserve();
    let (draft, observed) = match &graph.cluster.claims {
        Some(saved) => {
            graph.claimed = Some(graph.draft_from(saved));
            (graph.draft(), graph.is_about_observations().then(Default::default))
        }
        None => {
            let observed = graph.search();
            (graph.draft(), observed)
        }
    };
    graph.checked = graph.check(&draft);
    graph.find_wording();
    if let Some(mut claimed) = graph.claimed.take() {
        graph.test_claimed(&mut claimed);
        graph.claimed = Some(claimed);
    } else {
        graph.test_cures();
        if observed.is_none() {
            graph.run_tests();
            graph.pass_lapses();
        }
    }
    graph.list_deferred();
    graph.prover.wanted.append(&mut graph.prover.put_aside);
    if !graph.wanted.is_empty() {
        retries.0 = graph.prover.retries;
        return Err(graph.prover.wanted);
    }
    Ok((graph, observed))
}

fn fleet_notes(
    verifier: &Verifier,
    findings: &Findings,
    query: &NotesQuery,
) -> Result<Arc<FleetNotes>, Vec<(NodeId, Task)>> {
    let mut graph = Graph::new(Prover::new(verifier, findings));
    graph.fleet_notes(query).ok_or(graph.prover.wanted)
}

impl<'w> Graph<'w> {
    /// Adds all vertices and links. Gives what else it has found, if the question is about an observed table.
    fn search(&mut self) -> Option<observed::Found<'w>> {
        let observed = self.explain_observed();
        if observed.is_none() && self.wanted.is_empty() {
            self.start();
            self.expand_from(0);
            self.finish_absent();
            self.replay_beside_losses();
            self.follow_trails();
            self.show_flaws();
            self.replay_folded_senders();
            self.overrule_loaded_notes();
            self.name_false_notes();
            self.compare_former_beliefs();
            self.find_undone();
            self.note_own_stalls();
        }
        observed
    }

    /// Gives edges to the vertices from `first` on and to all that they lead to, and checks them.
    pub fn expand_from(&mut self, first: usize) {
        self.add_edges_from(first);
        self.check_records(first);
    }

    /// The same, for a caller that checks them later with others.
    pub fn add_edges_from(&mut self, first: usize) {
        let (mut at, mut table) = (first, None);
        let many = self
            .verifier
            .many_vertices
            .max(self.verifier.meter.records() as usize / ROWS_PER_VERTEX);
        while let Some(vertex) = self.vertices.get(at) {
            match vertex.id.clone() {
                Id::Record(node, _) => {
                    let is_large = !self.forward && at - first >= many;
                    let table = is_large.then(|| table.get_or_insert_with(|| Table::of(self.logs)));
                    if table.and_then(|table| self.expand_by(table, at)).is_none() {
                        self.expand_record(at, node);
                    }
                    if let Some(step) = self.step_at(at).filter(|_| self.forward) {
                        self.follow_effects(at, node, step);
                    }
                }
                Id::Absent(_, pattern) => {
                    let earlier_gaps = self.gaps.len();
                    self.expand_absent(at, &pattern);
                    self.replay_if_unexplained(at, earlier_gaps);
                }
                Id::Still(node, pattern) => self.expand_still(at, node, &pattern),
                Id::Unlogged(..) | Id::InFlight(..) => {}
            }
            at += 1;
        }
    }
}
