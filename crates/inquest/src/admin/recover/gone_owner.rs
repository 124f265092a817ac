//! `accept-loss` for a node that is retired or quarantined.
//!
//! It can admit nothing, so its keepers say what is lost, and an era puts that in its row.

use anyhow::{Context, Result, ensure};
use inquest_net::{Dir, Request, Response};
use inquest_roster::{NodeId, Time};
use inquest_seal::recovery::agreed_losses;

use super::{Recover, Survey};

/// When the last block closed that is lost. None if the log is whole.
pub async fn accept_for_gone_owner(dir: &Dir, node: NodeId, name: &str) -> Result<Option<Time>> {
    let survey = Survey::take(dir).await?;
    let seal = survey.seal.as_ref().context("no notary has a seal; see `inquest status`")?;
    let Some(row) = seal.row(node) else { return Ok(None) };
    let request = Request::Holes(Box::new(row.clone()));
    let calls = survey.rosters.latest().active().map(|keeper| (keeper, request.clone()));
    let reports = survey.call_each(calls).await.into_iter().filter_map(|(.., reply)| match reply {
        Ok(Response::Holes(holes)) => holes,
        _ => None,
    });
    let losses = agreed_losses(reports.collect(), &survey.rosters).with_context(|| {
        format!(
            "the keepers of {name} are still looking for its log. Start or retire the nodes that are \
             down, upgrade those on release 0.4.0, and try again in a minute"
        )
    })?;
    let Some(until) = losses.iter().map(|loss| loss.until).max() else { return Ok(None) };
    let (restored, losses) = (Some(Vec::new()), [(node, losses)].into());
    let recover = Recover { restored, losses, yes: true, ..Recover::default() };
    let proposal = recover.propose(dir).await?;
    ensure!(
        proposal.doubts_only(node),
        "other logs may lack writes too; run `inquest recover` first, and then this command again"
    );
    Recover { agreed: Some(proposal.report), ..recover }.run(dir, true).await?;
    Ok(Some(until))
}
