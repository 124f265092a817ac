//! `accept-loss` for a node that is retired or quarantined.
//!
//! It can admit nothing, so its keepers say what is lost, and an era puts that in its row.

use anyhow::{Context, Result, ensure};
use inquest_check::seal::SealedLoss;
use inquest_net::{Dir, Request, Response};
use inquest_roster::{Format, NodeId, Time};
use inquest_seal::recovery::agreed_losses;

use super::{Recover, Survey};
use crate::exit;

/// When the last block closed that is lost. None if the log is whole.
pub async fn accept_for_gone_owner(
    dir: &Dir,
    (node, name): (NodeId, &str),
    gives_up_all: bool,
) -> Result<Option<Time>> {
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
             down, and try again in a minute"
        )
    })?;
    let Some(until) = losses.iter().map(|loss| loss.until).max() else { return Ok(None) };
    let keepers = keepers_of_parts(&survey, node, &losses).await.join(",");
    ensure!(
        keepers.is_empty() || gives_up_all,
        "{keepers} have sound blocks of {name} that only the lost ones could prove. If its end is lost, \
         `inquest recover --restored --trust-tail {name}` keeps them. To give them up, add --whole-log"
    );
    let (restored, losses) = (Some(Vec::new()), [(node, losses)].into());
    let recover = Recover { restored, losses, yes: true, ..Recover::default() };
    let proposal = recover.propose(dir).await?;
    ensure!(
        proposal.doubts_only(node),
        "other logs may lack writes too; run `inquest recover` first, and then this command again"
    );
    if !proposal.plan.branches.is_empty() && survey.rosters.format() < Format::Fourth {
        exit::complain(
            "to keep a part readable, this moves the roster to format 4, which release 0.4.0 cannot read\n",
        );
    }
    Recover { agreed: Some(proposal.report), ..recover }.run(dir, true).await?;
    Ok(Some(until))
}

/// The names of those with a run of blocks that ends among the lost ones.
async fn keepers_of_parts(survey: &Survey, owner: NodeId, losses: &[SealedLoss]) -> Vec<String> {
    let roster = survey.rosters.latest();
    let is_lost = |blocks| losses.iter().any(|it| it.blocks.0 < blocks && blocks <= it.blocks.1);
    let calls = roster.members().map(|(keeper, _)| (keeper, Request::Inventory));
    let mut replies = survey.call_patiently(calls).join_all().await;
    replies.retain(|(.., reply)| {
        let Ok(Response::Inventory(found)) = reply else { return false };
        found.copies.iter().any(|it| it.tail.signer == owner && is_lost(it.tail.body.blocks))
    });
    replies.sort_by_key(|(keeper, ..)| *keeper);
    replies.into_iter().map(|(keeper, ..)| roster.name(keeper)).collect()
}
