//! Whether a running cluster can take a roster version without harm.

use std::collections::{BTreeMap, BTreeSet};

use inquest_net::{Request, Response};
use inquest_roster::{COPIES, Duties, Format, NodeId, Roster, Rosters};

use super::names;
use super::survey::Survey;

/// A node is not retired while that would leave a log fewer whole copies than this.
const FEWEST_COPIES: usize = 2;

/// The move from the version in force to a later one.
pub struct Step<'a> {
    survey: &'a Survey,
    old: &'a Roster,
    new: &'a Roster,
    format: Format,
    /// Whether it has other notaries than the version in force, or another quorum.
    moves_seats: bool,
    /// Those of the version in office, and of the new one.
    duties: [&'a Duties; 2],
    leaving: Vec<NodeId>,
    joining: Vec<NodeId>,
}

/// For each log that a leaving node may keep, the running nodes that have all of it.
pub struct Copies(BTreeMap<NodeId, BTreeSet<NodeId>>);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error(
        "only {0} of the {1} notaries answer, so the others may have another version of this \
         number; start {2}"
    )]
    Minority(usize, usize, String),
    #[error("{0} of the present notaries must seal this change, and too few can; start {1}")]
    Outgoing(usize, String),
    #[error("the previous release cannot read this version; install this one on {0} first")]
    OldRelease(String),
    #[error("this change would leave too few running notaries to seal; start or retire {0} first")]
    Incoming(String),
    #[error(
        "too few nodes that stay have a whole copy of the log of {0}; keep {1} running, and try \
         again when they have made copies. If {0} waits for a witness, start or retire that first"
    )]
    Copies(String, String),
    #[error(
        "no notary gave a seal, so the copies of logs cannot be counted; try again once `inquest status` works"
    )]
    NoSeal,
}

impl<'a> Step<'a> {
    /// `rosters` has the survey's chain, and `version`.
    pub fn to(version: u32, rosters: &'a Rosters, survey: &'a Survey) -> Self {
        let (old, new) = (survey.roster(survey.in_force()), rosters.version(version));
        let new = new.expect("the version is in the chain");
        let only_in = |one: &Roster, other: &Roster| -> Vec<_> {
            one.active().filter(|&node| !other.is_active(node)).collect()
        };
        let duties_at = |version| rosters.duties_at(version).unwrap_or(rosters.duties());
        let duties = [survey.in_office(), version].map(duties_at);
        let format = rosters.format_at(version).unwrap_or(rosters.format());
        Self {
            survey,
            old,
            new,
            format,
            moves_seats: seats_of(duties_at(old.version)) != seats_of(duties_at(version)),
            duties,
            leaving: only_in(old, new),
            joining: only_in(new, old),
        }
    }

    /// Whether it only takes out nodes that are down.
    pub fn only_retires_the_dead(&self) -> bool {
        let is_dead = |&node: &NodeId| !self.runs(node) && self.is_retired(node);
        !self.leaving.is_empty() && self.leaving.iter().all(is_dead)
    }

    /// What would stop the sealing, or split the cluster. If `may_await`, a node that the step adds
    /// is taken to start soon, since it cannot start before.
    pub fn check_notaries(&self, may_await: bool) -> Result<(), Obstacle> {
        let (Self { old, new, survey, .. }, [office, next]) = (self, self.duties);
        let (seats, absent) = (office.notaries().len(), self.absent(office));
        let down = || names(new, &absent);
        // New keys and addresses may be what brings a quorum back, and a revocation cannot wait.
        let is_urgent = (&old.program, old.timing, old.nodes.len())
            == (&new.program, new.timing, new.nodes.len())
            && self.leaving.is_empty()
            && !(self.moves_seats && old.nodes == new.nodes && old.operators == new.operators);
        let has_quorum = seats - absent.len() >= office.quorum();
        if !self.leaving.is_empty() && !has_quorum {
            return Err(Obstacle::Outgoing(office.quorum(), down()));
        }
        if !is_urgent && 2 * absent.len() >= seats {
            return Err(Obstacle::Minority(seats - absent.len(), seats, down()));
        }
        let outdated = survey.on_old_release(new, self.format);
        if !outdated.is_empty() {
            return Err(Obstacle::OldRelease(names(new, &outdated)));
        }
        if old.nodes == new.nodes && !self.moves_seats {
            return Ok(());
        }
        let absent = self.absent(next);
        let unstarted: Vec<_> =
            absent.iter().copied().filter(|&it| self.is_unstarted(it)).collect();
        let awaited = usize::from(may_await && unstarted.len() == 1 && unstarted == self.joining);
        let is_staffed = next.notaries().len() - absent.len() + awaited >= next.quorum();
        if !is_staffed && seats_of(next) != seats_of(office) && (has_quorum || !is_urgent) {
            let others: Vec<_> =
                absent.into_iter().filter(|it| !self.joining.contains(it)).collect();
            let named = if others.is_empty() { &self.joining } else { &others };
            return Err(Obstacle::Incoming(names(new, named)));
        }
        // The command does not wait for a seal that waits for a start, so those that leave must not
        // be needed for it.
        let awaited = self.awaited();
        if !self.leaving.is_empty() && !awaited.is_empty() && self.needs_outgoing() {
            return Err(Obstacle::Outgoing(office.quorum(), names(new, &awaited)));
        }
        Ok(())
    }

    /// Whether the nodes that stay have each log that a running node takes away. A quarantined node
    /// may lie about its copies, so it counts only while `is_patient`.
    pub fn check_copies(&self, copies: &Copies, is_patient: bool) -> Result<(), Obstacle> {
        if self.survey.seal.is_none()
            && self.leaving.iter().any(|&it| self.runs(it) && self.is_retired(it))
        {
            return Err(Obstacle::NoSeal);
        }
        let stayers = self.new.active().filter(|&node| self.runs(node)).count();
        for (&owner, keepers) in &copies.0 {
            let leaving: Vec<_> =
                self.leaving.iter().copied().filter(|it| keepers.contains(it)).collect();
            let needed = match leaving.iter().any(|&node| self.is_retired(node)) {
                true => FEWEST_COPIES.min(stayers),
                false => usize::from(is_patient && !leaving.is_empty()),
            };
            if keepers.iter().filter(|&&node| self.new.is_active(node)).count() < needed {
                return Err(Obstacle::Copies(self.new.name(owner), names(self.new, &leaving)));
            }
        }
        Ok(())
    }

    /// The notaries, present or new, without which there is no quorum: those that are down or get
    /// another key.
    pub fn awaited(&self) -> Vec<NodeId> {
        let stays_up = |node: NodeId| self.runs(node) && !self.stops(node);
        let absent = self.duties.into_iter().flat_map(|duties| {
            let absent: Vec<_> =
                duties.notaries().iter().copied().filter(|&it| !stays_up(it)).collect();
            let is_short = duties.notaries().len() - absent.len() < duties.quorum();
            absent.into_iter().filter(move |_| is_short)
        });
        absent.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Whether the running notaries in office lack a quorum without those that are taken out.
    pub fn needs_outgoing(&self) -> bool {
        let [office, _] = self.duties;
        let staying =
            office.notaries().iter().filter(|&&it| self.runs(it) && self.new.is_active(it));
        staying.count() < office.quorum()
    }

    /// Whether the node stops for a new key when it is given the version.
    pub fn stops(&self, node: NodeId) -> bool {
        let key_in = |roster: &Roster| roster.member(node).map(|member| member.key);
        let own = self.survey.running.get(&node).filter(|it| it.version() < self.new.version);
        own.is_some_and(|own| key_in(self.survey.roster(own.version())) != key_in(self.new))
    }

    fn runs(&self, node: NodeId) -> bool {
        self.survey.running.contains_key(&node)
    }

    fn is_retired(&self, node: NodeId) -> bool {
        self.new.is_retired(node)
    }

    fn absent(&self, duties: &Duties) -> Vec<NodeId> {
        duties.notaries().iter().copied().filter(|&node| !self.runs(node)).collect()
    }

    /// Whether nothing has been sealed under the key that the new version gives it.
    fn is_unstarted(&self, node: NodeId) -> bool {
        let row = self.survey.seal.as_ref().and_then(|seal| seal.row(node));
        let then = row.and_then(|row| self.survey.roster(row.head.roster_version).member(node));
        then.map(|member| member.key) != self.new.member(node).map(|member| member.key)
    }
}

/// All that decides whether the nodes that run can seal.
fn seats_of(duties: &Duties) -> (&[NodeId], usize) {
    (duties.notaries(), duties.quorum())
}

impl Copies {
    /// Of the logs that concern the nodes that leave in `step`, or in any part of it.
    pub async fn count(step: &Step<'_>) -> Self {
        let survey = step.survey;
        let rows = survey.seal.iter().flat_map(|seal| seal.rows());
        let (mut whole, mut calls) = (BTreeMap::new(), Vec::new());
        for row in rows.filter(|_| !step.leaving.is_empty()) {
            let (owner, head) = (row.head.signer, row.head.body);
            let is_named =
                |node| node == owner || row.holders.iter().take(COPIES).any(|&it| it == node);
            let holdings = |node| survey.running.get(&node).map(|it| &it.holdings);
            let may_keep = |&node: &NodeId| {
                holdings(node).map_or(is_named(node), |it| it.logs.contains(&owner))
            };
            // No row says where the log of a gone owner has moved, so a node that is down may have it.
            let is_gone = !step.runs(owner) || !step.old.is_active(owner);
            if step.leaving.iter().any(|node| may_keep(node) || is_gone && !step.runs(*node)) {
                let keepers = survey.running.keys().copied().filter(may_keep);
                calls.extend(keepers.map(|it| (it, Request::HasWhole { owner, head })));
                whole.insert(owner, BTreeSet::new());
            }
        }
        for reply in survey.call_each(calls.into_iter()).await {
            if let (
                node,
                Request::HasWhole { owner, .. },
                Ok(Response::Done | Response::HoleUntil(_)),
            ) = reply
            {
                whole.entry(owner).or_default().insert(node);
            }
        }
        Self(whole)
    }

    /// The owners of the logs that no active node of `roster` was found to have.
    pub fn lacking(&self, roster: &Roster) -> Vec<NodeId> {
        let lacking = self.0.iter().filter(|(_, all)| !all.iter().any(|&it| roster.is_active(it)));
        lacking.map(|(&owner, _)| owner).collect()
    }
}
