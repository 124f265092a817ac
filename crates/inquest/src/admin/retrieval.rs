//! Before anything is given up, the witnesses take back what only the archive has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use inquest_archive::retrievers;
use inquest_net::{CallError, Dir, Request, Response};
use inquest_query::screen::printable;
use inquest_roster::NodeId;

use super::survey::Survey;
use super::{names, spread};
use crate::exit;

/// A hub's file has several gigabytes, and a witness may have three to fetch.
const PATIENCE: Duration = Duration::from_secs(600);
/// After this long, the operator is told who is waited for.
const USUAL: Duration = Duration::from_secs(10);
/// How long the last witness of a log gets once the others are done. It takes the log's end first.
const GRACE: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args, Clone, Copy, Default)]
pub struct Retrieval {
    /// Go on although the archive fails, and do without what only it may have until it works again
    // Lets a fleet recover while the store is down. Off because nodes then lack those writes.
    // Turn it on if the store is gone, or only a liar says that it fails.
    #[arg(long)]
    without_archive: bool,
}

impl Retrieval {
    /// For the log of `only` that node, or else for all.
    pub async fn run(self, dir: &Dir, only: Option<NodeId>) -> Result<()> {
        let survey = Survey::take(dir).await?;
        if survey.rosters.archive().is_none() {
            return Ok(());
        }
        // A node that records has the end of its log.
        let active = only.filter(|&it| survey.rosters.latest().is_active(it));
        let status = survey.call_each(active.into_iter().map(|it| (it, Request::Status))).await;
        if matches!(&status[..], [(.., Ok(Response::Status(it)))] if it.recording) {
            return Ok(());
        }
        // A restored node may have a roster from before the archive.
        spread::catch_up(&survey).await;
        let roster = survey.rosters.latest();
        let owners =
            roster.members().map(|it| it.0).filter(|&owner| only.is_none_or(|it| it == owner));
        // If none runs, they all count as failed. They may be just starting, and would then show empty disks.
        let asked = |owner| {
            let witnesses = retrievers(owner, &survey.rosters).into_iter();
            let (running, silent): (Vec<_>, _) =
                witnesses.partition(|it| survey.running.contains_key(it));
            if running.is_empty() { silent } else { running }
        };
        let failures = failures(&survey, owners.map(asked).collect()).await;
        let Some((&first, why)) = failures.first_key_value() else { return Ok(()) };
        let nodes = names(roster, &Vec::from_iter(failures.keys().copied()));
        let text = format!(
            "the archive may have more than the disks, and fails for {nodes}; {} says: {}",
            roster.name(first),
            printable(why)
        );
        if !self.without_archive {
            bail!(
                "{text}\nRun this again once it works. To go on without what only it has, add --without-archive"
            );
        }
        exit::complain(&text);
        Ok(())
    }
}

/// Each of the `logs` is given by its witnesses.
async fn failures(survey: &Survey, logs: Vec<Vec<NodeId>>) -> BTreeMap<NodeId, String> {
    let silent = logs.iter().flatten().filter(|it| !survey.running.contains_key(it));
    let replies = silent.map(|&node| (node, Err("it does not run".into()))).collect();
    let (request, mut tally) = (Request::Retrieve(rand::random()), Tally { logs, replies });
    let (began, mut has_told, mut settled) = (Instant::now(), false, None);
    while let awaited = tally.unheard()
        && !awaited.is_empty()
        && began.elapsed() < PATIENCE
    {
        if tally.awaited().is_empty()
            && (!tally.failures().is_empty()
                || settled.get_or_insert_with(Instant::now).elapsed() > GRACE)
        {
            break;
        }
        if began.elapsed() > USUAL && !std::mem::replace(&mut has_told, true) {
            let nodes = names(survey.rosters.latest(), &Vec::from_iter(awaited.iter().copied()));
            exit::complain(&format!("waiting up to ten minutes for {nodes} to read the archive"));
        }
        for (node, _, reply) in
            survey.call_each(awaited.iter().map(|&it| (it, request.clone()))).await
        {
            let outcome = match reply {
                Ok(Response::Retrieved(outcome)) => outcome,
                other => Some(Err(other.err().unwrap_or(CallError::Garbled).to_string())),
            };
            tally.replies.extend(outcome.map(|it| (node, it)));
        }
        tokio::time::sleep(POLL).await;
    }
    tally.failures()
}

/// A log is settled once two of its witnesses are done, or its only one is. So one liar can neither stop the
/// command, nor have it go on too soon. Against two liars, the third gets time to take the log's end. If it fails
/// to, it takes those blocks as a branch after the recovery.
struct Tally {
    logs: Vec<Vec<NodeId>>,
    replies: BTreeMap<NodeId, Result<(), String>>,
}

impl Tally {
    fn unheard(&self) -> BTreeSet<NodeId> {
        self.logs.iter().flatten().copied().filter(|it| !self.replies.contains_key(it)).collect()
    }

    /// The witnesses of each log that is not settled, and may yet be.
    fn awaited(&self) -> BTreeSet<NodeId> {
        let may_succeed = |node: &NodeId| self.replies.get(node).is_none_or(Result::is_ok);
        let open = self.unsettled().filter(|log| has_enough(log, may_succeed));
        open.flatten().copied().filter(|it| !self.replies.contains_key(it)).collect()
    }

    fn failures(&self) -> BTreeMap<NodeId, String> {
        let slow = self.awaited().into_iter().map(|node| (node, "it is still reading".into()));
        let failure = |node: &NodeId| Some((*node, self.replies.get(node)?.clone().err()?));
        self.unsettled().flatten().filter_map(failure).chain(slow).collect()
    }

    fn unsettled(&self) -> impl Iterator<Item = &Vec<NodeId>> {
        self.logs.iter().filter(|log| !has_enough(log, |it| self.replies.get(it) == Some(&Ok(()))))
    }
}

fn has_enough(witnesses: &[NodeId], counts: impl Fn(&NodeId) -> bool) -> bool {
    witnesses.iter().filter(|it| counts(it)).count() >= witnesses.len().min(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_one_witness_decides() {
        let (done, failed) = (Some(Ok(())), Some(Err(String::new())));
        // The replies, how many are then awaited, and whether the command must stop.
        for (replies, awaited, fails) in [
            ([&done, &None, &None], 2, true),
            ([&done, &failed, &None], 1, true),
            ([&failed, &failed, &None], 0, true),
            ([&done, &failed, &failed], 0, true),
            ([&done, &done, &None], 0, false),
            ([&done, &done, &failed], 0, false),
        ] {
            let log = Vec::from_iter((0..3).map(NodeId));
            let given = log.iter().zip(replies).filter_map(|(&node, it)| Some((node, it.clone()?)));
            let tally = Tally { replies: given.collect(), logs: vec![log] };
            assert_eq!(
                (tally.awaited().len(), !tally.failures().is_empty()),
                (awaited, fails),
                "{replies:?}"
            );
        }
    }
}
