//! `accept-loss` for a log that has lost its sealed head, and is sound up to an earlier one.
//!
//! No later head can prove the blocks that are left, so by itself the node could only give them all up.
//! An era puts the earlier head in the seal.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use inquest_check::{Question, Row, Scope, Subject};
use inquest_log::Head;
use inquest_net::{Client, Dir, Request, Response};
use inquest_query::Asker;
use inquest_roster::{NodeId, Time};
use inquest_rules::Kind;
use tokio::time::timeout;

use super::{POLL, Proposal, Recover, Survey};

/// Longer than a node takes to search for its log, or to go on from the era.
const PATIENCE: Duration = Duration::from_secs(30);
/// Longer than it takes to go on, if it lacks nothing else.
const UNAIDED: Duration = Duration::from_secs(8);

/// When the last block closed that is kept, of a log that lacks its sealed head.
pub enum Kept {
    /// An era has put it in the seal.
    Sealed(Time),
    /// The sealed head proves it already. The node has yet to be told to go on.
    Linked(Time),
}

/// None if the node waits for something else, or for more.
pub async fn accept_lost_end(
    dir: &Dir,
    asker: &Asker,
    (node, name): (NodeId, &str),
    trusts_former_keys: bool,
) -> Result<Option<Kept>> {
    let client = asker.client();
    // A node that is still starting would take the word for its whole log, once it has searched.
    let has_searched = async || {
        is_recording(client, node).await == Some(true) || lacks_sealed_log(client, node).await
    };
    eventually(UNAIDED, has_searched).await;
    if is_recording(client, node).await != Some(false) {
        return Ok(None);
    }
    let recover = Recover {
        restored: Some(vec![name.into()]),
        yes: true,
        accepts_lost_ends: true,
        trust_tail: trusts_former_keys.then(|| name.into()).into_iter().collect(),
        ..Recover::default()
    };
    let propose = async || {
        let proposal = match recover.propose(dir).await {
            Err(_) if !lacks_sealed_log(client, node).await => return Ok(None),
            other => other
                .context("cannot tell how much of the log is left; --whole-log gives it all up")?,
        };
        let Some(kept) = last_sound_head(&proposal, node).await else { return Ok(None) };
        anyhow::Ok(Some((proposal, kept, is_linked(asker, node, &kept).await)))
    };
    // A plan that is made while the node still searches may take it for the sign of a wider restore.
    if !lacks_sealed_log(client, node).await
        && (propose().await?.is_none_or(|(.., is_linked)| is_linked)
            || !eventually(PATIENCE, async || lacks_sealed_log(client, node).await).await)
    {
        return Ok(None);
    }
    let Some((proposal, kept, is_linked)) = propose().await? else { return Ok(None) };
    if is_linked {
        return Ok(Some(Kept::Linked(kept.closed)));
    }
    let doubts_no_other = proposal.doubts_only(node);
    let Proposal { survey, report, .. } = proposal;
    ensure!(
        dir.root_key_path().exists() && doubts_no_other,
        "the log of {name} is sound up to {}. To keep that, run this command in the folder that has the \
         root key, after `inquest recover` if `inquest status` asks for that. To give it up, add --whole-log",
        kept.closed
    );
    Recover { agreed: Some(report), ..recover }.run(dir, true).await?;
    let version = survey.rosters.latest().version;
    ensure!(
        eventually(PATIENCE, async || sealed_version(client, node).await > Some(version)).await,
        "the loss is sealed, but {name} has yet to see that; `inquest status` shows what it waits for"
    );
    Ok(Some(Kept::Sealed(kept.closed)))
}

/// The plan's head for the node, if that is before the sealed one and nobody has the end.
async fn last_sound_head(Proposal { survey, plan, .. }: &Proposal, node: NodeId) -> Option<Head> {
    let row = survey.seal.as_ref()?.row(node)?;
    let kept = plan.logs.iter().find(|log| log.node == node)?.head?;
    ((1..row.head.body.blocks).contains(&kept.blocks) && !is_end_kept(survey, row).await)
        .then_some(kept)
}

/// Whether sound pages lead there from the sealed head, so that the blocks after it are only damaged. Then
/// the node keeps its past without an era, and also the writes that can be read in those blocks.
async fn is_linked(asker: &Asker, node: NodeId, kept: &Head) -> bool {
    let cluster = asker.cluster();
    let program = cluster.latest_program();
    let input = program.tables().iter().find(|table| table.kind == Kind::Input);
    let all = input.and_then(|it| program.pattern(it.id, &vec![None; it.columns.len()]).ok());
    let Some(pattern) = all else { return false };
    let scope = Scope { from: kept.closed, to: kept.closed, lookback_ms: 0 };
    let asked = asker.ask(Question { subject: Subject::Get { node, pattern }, scope }).await;
    asked.is_ok_and(|it| it.answer.missing.iter().all(|gap| !gap.retry))
}

/// Whether the node goes on from the era, at once or when `is_told` to. It may wait for silent witnesses
/// too, or for a block in what is kept.
pub async fn goes_on(client: &Client, node: NodeId, is_told: impl AsyncFn() -> bool) -> bool {
    let records = async || is_recording(client, node).await == Some(true);
    eventually(UNAIDED, records).await
        || eventually(PATIENCE, async || is_told().await || records().await).await
}

async fn sealed_version(client: &Client, node: NodeId) -> Option<u32> {
    match timeout(PATIENCE, client.call(node, &Request::Holdings)).await {
        Ok(Ok(Response::Holdings(holdings))) => Some(holdings.sealed_version),
        _ => None,
    }
}

/// If so, the log has a hole, and the node keeps the writes after that without an era.
async fn is_end_kept(survey: &Survey, row: &Row) -> bool {
    let (owner, blocks) = (row.head.signer, row.head.body.blocks);
    let calls = row.holders.iter().chain([&owner]).map(|&keeper| (keeper, Request::Inventory));
    survey.call_each(calls).await.into_iter().any(|(.., reply)| {
        let Ok(Response::Inventory(found)) = reply else { return false };
        found.copies.iter().any(|it| it.tail.signer == owner && it.tail.body.blocks >= blocks)
    })
}

async fn is_recording(client: &Client, node: NodeId) -> Option<bool> {
    let Ok(Response::Status(status)) =
        timeout(PATIENCE, client.call(node, &Request::Status)).await.ok()?
    else {
        return None;
    };
    Some(status.recording)
}

async fn lacks_sealed_log(client: &Client, node: NodeId) -> bool {
    let reply = timeout(PATIENCE, client.call(node, &Request::Sealing)).await;
    matches!(reply, Ok(Ok(Response::Sealing(sealing))) if sealing.lacks_sealed_log)
}

async fn eventually(limit: Duration, holds: impl AsyncFn() -> bool) -> bool {
    let began = Instant::now();
    while !holds().await {
        if began.elapsed() > limit {
            return false;
        }
        tokio::time::sleep(POLL).await;
    }
    true
}
