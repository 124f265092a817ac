//! Retires nodes in several versions, where one would take away a quorum or a log's copies.
//!
//! Seats and copies move only when a version is in force, so no wait would make that one safe.

use anyhow::Result;
use inquest_roster::{LogEnds, NodeId, Racks, Roster, Rosters, SecretKey, Standing};

use super::step::{Copies, Step};
use super::survey::Survey;

/// Single retirements leave no fewer nodes.
const FEWEST_STAYING: usize = 3;

/// The nodes to retire by themselves before `next`. None if that is safe as it is, or no part would help.
pub async fn first_part(
    survey: &Survey,
    root: &SecretKey,
    next: &Roster,
    racks: &Racks,
) -> Result<Option<Vec<NodeId>>> {
    let base = &survey.rosters;
    let (leaving, staying): (Vec<_>, Vec<_>) =
        base.latest().active().partition(|&it| next.is_retired(it));
    if leaving.len() < 2 || staying.len() < FEWEST_STAYING {
        return Ok(None);
    }
    // These trial versions are neither saved nor sent.
    let whole =
        base.extended_placing(base.next_format(), root, next.clone(), LogEnds::new(), racks)?;
    let step = Step::to(next.version, &whole, survey);
    let is_offline = survey.running.is_empty();
    if !is_offline && (survey.seal.is_none() || step.check_notaries(true).is_err()) {
        return Ok(None);
    }
    let copies = Copies::count(&step).await;
    if keeps_quorum(base, next) && step.check_copies(&copies, true).is_ok() {
        return Ok(None);
    }
    let mut part = Vec::new();
    for &node in &leaving {
        part.push(node);
        let trial = base.extended(root, without(base, &part))?;
        let step = Step::to(next.version, &trial, survey);
        let is_safe = keeps_quorum(base, trial.latest())
            && (is_offline || step.check_notaries(false).is_ok())
            && step.check_copies(&copies, true).is_ok();
        if !is_safe || part == leaving {
            part.pop();
        }
    }
    // A single retirement waits for the copies that an earlier part has set off.
    Ok(Some(if part.is_empty() { vec![leaving[0]] } else { part }))
}

/// The next version, in which these nodes are retired.
pub fn without(base: &Rosters, nodes: &[NodeId]) -> Roster {
    let mut next = base.latest().clone();
    next.version += 1;
    nodes.iter().for_each(|node| next.nodes[node.index()].standing = Standing::Retired);
    next
}

/// Whether a quorum of the present notaries is active in `next`, under the same keys.
pub fn keeps_quorum(base: &Rosters, next: &Roster) -> bool {
    let (last, duties) = (base.latest(), base.duties());
    let key_in = |roster: &Roster, node| roster.member(node).map(|member| member.key);
    let can_vote = |&&node: &&_| next.is_active(node) && key_in(next, node) == key_in(last, node);
    duties.notaries().iter().filter(can_vote).count() >= duties.quorum()
}
