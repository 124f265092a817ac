//! Turns claims into evidence, and evidence into named faults.

use std::ops::Deref;

use inquest_log::Unread;
use inquest_lookups::{Finding, LogQuery, Task};
use inquest_roster::NodeId;
use inquest_sealed::{Claim, Evidence, Fault, FaultKind};

use super::{DoubtKind, Id, Prover, Trust};
use crate::gaps::GapReason;
use crate::kernel::NO_EVIDENCE;

/// Once a liar is named, further claims that hold against it only mark their vertices.
const MAX_PROOFS_PER_NODE: usize = 3;

/// With its evidence, and the vertex that it was found under.
type Named<'w> = (Fault, &'w Evidence, Option<usize>);

/// The nodes that the answer names. Only checked evidence adds to them, and nothing takes one away.
pub struct Faults<'w>(pub(crate) Vec<Named<'w>>);

impl<'w> Deref for Faults<'w> {
    type Target = [Named<'w>];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<'w> Prover<'w> {
    /// The trust left to a step of `node`, given a claim that holds against it.
    pub fn convict(&mut self, node: NodeId, claim: &Claim, under: Option<usize>) -> Trust {
        self.convict_by(node, Task::Prove(Box::new(claim.clone())), under)
    }

    /// Names the node if a query finds an offence in its log.
    pub fn seek_offence(&mut self, node: NodeId, query: LogQuery, under: Option<usize>) {
        if let Some(Finding::Offence(Some(claim))) = self.query(node, query, under) {
            self.convict(node, claim, under);
        }
    }

    pub(super) fn convict_by(&mut self, node: NodeId, proof: Task, under: Option<usize>) -> Trust {
        let convictions = self.convictions.entry(node).or_default();
        *convictions += 1;
        let is_liar =
            |(fault, ..): &(Fault, _, _)| fault.node == node && fault.kind == FaultKind::Lied;
        if *convictions > MAX_PROOFS_PER_NODE
            && (self.faults.iter().any(is_liar) || !self.wanted.is_empty())
        {
            return Trust::Faulty("one of many steps that contradict its own log".to_owned());
        }
        self.prove_by(node, [proof].into_iter(), under)
            .unwrap_or_else(|| Trust::unverified(NO_EVIDENCE))
    }

    /// Tries each claim. If one is proven, names the node and says what that does to its word.
    pub(crate) fn prove(
        &mut self,
        node: NodeId,
        claims: impl IntoIterator<Item = Claim>,
        under: Option<usize>,
    ) -> Option<Trust> {
        self.prove_by(node, claims.into_iter().map(|claim| Task::Prove(Box::new(claim))), under)
    }

    /// The same for one claim, whose fault is listed even beside another for the same offence.
    pub(crate) fn prove_apart(
        &mut self,
        node: NodeId,
        claim: &Claim,
        under: Option<usize>,
    ) -> Option<Trust> {
        let found = self.find(node, &Task::Prove(Box::new(claim.clone())))?;
        let Ok(Finding::Proof(Some(proof))) = found else { return None };
        let (evidence, fault) = &**proof;
        let trust = self.admit_fault(fault.clone(), evidence, under);
        if fault.kind == FaultKind::Lied && self.faults.iter().all(|(known, ..)| known != fault) {
            self.faults.0.push((fault.clone(), evidence, under));
        }
        Some(trust)
    }

    /// Whether the claims show that the node has lost data, and nothing else. It is not named for that.
    /// Beside such a loss, a claim that cannot be read is a gap.
    pub(crate) fn is_only_a_loss(
        &mut self,
        node: NodeId,
        claims: &[Claim],
        under: Option<usize>,
    ) -> bool {
        let (mut is_loss, mut may_be_lie, mut unread) = (false, false, None);
        for task in claims.iter().map(|claim| Task::Prove(Box::new(claim.clone()))) {
            match self.find(node, &task) {
                Some(Ok(Finding::Proof(Some(proof)))) if proof.1.kind == FaultKind::LostData => {
                    is_loss = true
                }
                Some(Ok(Finding::Proof(None)) | Err(Unread::Unsealed)) => {}
                Some(Err(error)) => (may_be_lie, unread) = (true, Some((task, error))),
                _ => may_be_lie = true,
            }
        }
        if let Some((task, error)) = unread.filter(|_| is_loss) {
            self.unread(node, task, error, under);
        }
        is_loss && !may_be_lie
    }

    fn prove_by(
        &mut self,
        node: NodeId,
        tasks: impl Iterator<Item = Task>,
        under: Option<usize>,
    ) -> Option<Trust> {
        let tried: Vec<_> =
            tasks.filter_map(|task| Some((self.find(node, &task)?, task))).collect();
        for (found, _) in &tried {
            if let Ok(Finding::Proof(Some(proof))) = *found {
                let (evidence, fault) = &**proof;
                return Some(self.admit_fault(fault.clone(), evidence, under));
            }
        }
        for (found, _) in &tried {
            if let Ok(Finding::Lost(loss)) = *found {
                self.gap(node, under, GapReason::LoggedLoss(*loss));
            }
        }
        if let Some((error, task)) =
            tried.into_iter().find_map(|(found, t)| Some((found.err()?, t)))
        {
            self.unread(node, task, error, under);
        }
        None
    }

    /// Evidence that was found under one vertex may disprove another.
    pub fn mark_disproved(&mut self) {
        self.admit_known();
        for (node, position, trust) in std::mem::take(&mut self.disproved) {
            for id in [Id::Record(node, position), Id::InFlight(node, position)] {
                if let Some(&at) = self.index.get(&id) {
                    self.vertices[at].trust.lower_to(trust.clone());
                }
            }
        }
    }

    /// Names a node if, and only if, the evidence checks.
    pub fn admit(&mut self, evidence: &'w Evidence, under: Option<usize>) -> Option<Trust> {
        let fault = evidence.verify(self.cluster).ok()?;
        Some(self.admit_fault(fault, evidence, under))
    }

    /// Damage that a witness has made good is no part of the past, and must not change the answer.
    pub(crate) fn admit_from_reply(&mut self, evidence: &'w Evidence) {
        let mut gaps = self.gaps.iter().filter(|gap| gap.node == evidence.accused());
        if !matches!(evidence, Evidence::Damage(_)) || gaps.any(|gap| gap.is_undone_lookup()) {
            self.admit(evidence, None);
        }
    }

    pub(crate) fn admit_fault(
        &mut self,
        fault: Fault,
        evidence: &'w Evidence,
        under: Option<usize>,
    ) -> Trust {
        let trust = match fault.kind {
            FaultKind::Lied => Trust::Faulty(fault.summary.clone()),
            FaultKind::LostData => Trust::doubt(DoubtKind::Loss, fault.summary.clone()),
        };
        self.disproved
            .extend(fault.disproves.clone().next().map(|at| (fault.node, at, trust.clone())));
        let sort = |fault: &Fault| (fault.node, fault.kind, fault.offence);
        if !self.faults.iter().any(|(known, ..)| sort(known) == sort(&fault)) {
            self.faults.0.push((fault, evidence, under));
        }
        trust
    }
}
