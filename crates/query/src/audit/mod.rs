//! Replays a span of one log on the operator's own machine, trusting no witness.

mod part;
mod remote;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::panic::resume_unwind;
use std::thread;

use inquest_check::{Certified, Cluster, Evidence, Fault, FaultKind, Refused, Row, Scope};
use inquest_log::{Log, Read, Unread};
use inquest_proto::copies::partition_point;
use inquest_roster::{NodeId, Time};
use itertools::Itertools;

use crate::{AskError, Asker};
use part::{Part, parts_for, split_at_snapshots};
use remote::Remote;

/// What the replay of a span found.
#[derive(Debug, Default)]
pub struct Audit {
    /// The sealed time that the replayed blocks cover.
    pub from: Time,
    pub to: Time,
    pub blocks: u64,
    pub records: u64,
    pub faults: Vec<(Fault, Evidence)>,
    /// What could not be replayed, and why.
    pub missing: Vec<String>,
}

impl Asker {
    /// Replays the blocks of `node`'s sealed log that overlap the window.
    pub async fn audit(&self, node: NodeId, scope: Scope) -> Result<Audit, AskError> {
        let seal = self.seal_for(scope.to).await?;
        self.check_retention(scope.from, &seal)?;
        let refuse = |refused| Err(AskError::Refused { refused, stalled: false });
        if scope.from > seal.horizon() {
            return refuse(Refused::TooNew { asked: scope.from, horizon: seal.horizon() });
        }
        let Some(mut row) = seal.row(node).cloned() else {
            let missing = vec!["no head of its log has been sealed".to_owned()];
            return Ok(Audit { missing, ..Audit::default() });
        };
        row.holders = inquest_find::keepers(&self.cluster(), &seal, &row).split_off(1);
        let losses = self.losses_of(node, scope.until(seal.horizon()), &seal).await?;
        let (cluster, remote) = (self.cluster(), Remote::new(self.client().clone(), &row));
        let replay = tokio::task::spawn_blocking(move || replay(&cluster, &row, &remote, scope));
        let mut audit = replay.await.unwrap_or_else(|error| resume_unwind(error.into_panic()));
        audit.missing.extend(losses);
        Ok(audit)
    }

    /// What the log lacks in the window, and no replay would show.
    async fn losses_of(
        &self,
        node: NodeId,
        scope: Scope,
        seal: &Certified,
    ) -> Result<Vec<String>, AskError> {
        if !self.may_lack_writes(node, seal).await {
            return Ok(Vec::new());
        }
        let name = self.cluster().roster().name(node);
        let gaps = self.members(seal, scope).await?.missing.into_iter();
        Ok(gaps.filter(|gap| gap.node == name).map(|gap| gap.reason).collect())
    }
}

fn replay(cluster: &Cluster, row: &Row, remote: &Remote, scope: Scope) -> Audit {
    let (head, mut audit) = (&row.head, Audit::default());
    (audit.from, audit.to) = (scope.from, scope.to.min(head.body.closed));
    if head.body.closed < scope.to {
        audit.missing.push(format!("its log is sealed only up to {}", head.body.closed));
    }
    let log = Log::new(&head.body, remote);
    let blocks = blocks_in(&log, scope, &mut audit.missing).unwrap_or_else(|unread| {
        audit.missing.push(format!("the whole window: {}", reason(unread)));
        0..0
    });
    let spans = split_at_snapshots(&log, blocks.clone(), parts_for);
    let replay_part = |span: &Range<u64>| {
        let remote = remote.share(spans.len());
        let fetch = |number| remote.read_ahead(number..span.end);
        let mut part =
            Part::replay(cluster, head, &remote, span.clone(), span.start > blocks.start, fetch);
        part.found.extend(remote.false_reply(head, scope));
        part
    };
    let parts: Vec<_> = thread::scope(|threads| {
        let running = spans.iter().map(|span| threads.spawn(|| replay_part(span))).collect_vec();
        running
            .into_iter()
            .map(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    });
    let mut unexplained = 0;
    let verified = |evidence: Evidence| Some((evidence.verify(cluster).ok()?, evidence));
    for part in parts {
        // Once a lie is proven, the replay may differ in any way.
        if audit.faults.iter().all(|(fault, _)| fault.kind != FaultKind::Lied) {
            unexplained += part.unexplained;
        }
        (audit.blocks, audit.records) = (audit.blocks + part.blocks, audit.records + part.records);
        audit.missing.extend(part.missing);
        audit.faults.extend(part.found.into_iter().filter_map(verified));
    }
    if unexplained > 0 {
        audit.missing.push(format!(
            "its log departs from the replay in {unexplained} places that prove no lie; a correct \
             node's never does"
        ));
    }
    let faults = audit.faults.into_iter().chain(remote.false_reply(head, scope).and_then(verified));
    Audit { faults: faults.unique_by(|(fault, _)| fault.offence).collect(), ..audit }
}

/// Without those at the start that nobody serves, as when they have expired. It lists them as `missing`.
fn blocks_in(log: &Log, scope: Scope, missing: &mut Vec<String>) -> Read<Range<u64>> {
    let head = log.head();
    let block_after = |time: Time| match log.position_after(time.min(head.closed)) {
        Ok(position) if position == head.end => Ok(head.blocks),
        found => match found.and_then(|position| log.block_at(position)) {
            // The way to a block has no page of an earlier one.
            Err(Unread::Missing(page) | Unread::Wrong(page)) if page.id.block + 1 < head.blocks => {
                Ok(page.id.block)
            }
            block => block.map(|block| block.number),
        },
    };
    // A misdated record could hide from the search, so the block after the window counts too.
    let stop = (block_after(scope.to)? + 1).min(head.blocks);
    let start = block_after(scope.from.minus_ms(1))?.min(stop);
    let unserved = |number| {
        let snapshot = log.block(number).and_then(|it| log.snapshot_before(it.positions.start));
        snapshot.err().filter(|it| matches!(it, Unread::Missing(_) | Unread::Wrong(_)))
    };
    let Some(unread) = (start < stop).then(|| unserved(start)).flatten() else {
        return Ok(start..stop);
    };
    let first = partition_point(start + 1..stop, |number| unserved(number).is_some());
    missing.push(format!("the window's blocks before {first}: {}", reason(unread)));
    Ok(first..stop)
}

fn reason(unread: Unread) -> String {
    match unread {
        Unread::Missing(page) | Unread::Wrong(page) => {
            format!("neither it nor a witness served a true copy of block {}", page.id.block)
        }
        Unread::Unsealed => "it was written under a roster version that this roster lacks".into(),
        other => other.to_string(),
    }
}
