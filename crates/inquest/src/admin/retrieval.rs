//! Before anything is given up, the witnesses take back what only the archive has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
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
const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args, Clone, Copy, Default)]
pub struct Retrieval {
    /// Go on although the archive fails, and give up what only it may have
    // Lets a fleet recover while the store is down. Off because the era cannot take those blocks in later.
    // Turn it on if the store is gone, or only a liar says that it fails.
    #[arg(long)]
    without_archive: bool,
}

impl Retrieval {
    pub async fn run(self, dir: &Dir) -> Result<()> {
        let survey = Survey::take(dir).await?;
        if survey.rosters.archive().is_none() {
            return Ok(());
        }
        // A restored node may have a roster from before the archive.
        spread::catch_up(&survey).await;
        let (failures, roster) = (failures(&survey).await, survey.rosters.latest());
        let Some((&first, why)) = failures.first_key_value() else { return Ok(()) };
        let nodes = names(roster, &Vec::from_iter(failures.keys().copied()));
        let text = format!(
            "the archive may have more than the disks, and fails for {nodes}; {} says: {}",
            roster.name(first),
            printable(why)
        );
        if !self.without_archive {
            bail!(
                "{text}\nRun this again once it works. To give up what only it has, add --without-archive"
            );
        }
        exit::complain(&text);
        Ok(())
    }
}

/// Of the active nodes that run.
async fn failures(survey: &Survey) -> BTreeMap<NodeId, String> {
    let (roster, request) = (survey.rosters.latest(), Request::Retrieve(rand::random()));
    let mut awaited =
        BTreeSet::from_iter(roster.active().filter(|it| survey.running.contains_key(it)));
    let (began, mut failures, mut has_told) = (Instant::now(), BTreeMap::new(), false);
    while !awaited.is_empty() && began.elapsed() < PATIENCE {
        for (node, _, reply) in
            survey.call_each(awaited.iter().map(|&it| (it, request.clone()))).await
        {
            match reply {
                Ok(Response::Retrieved(None)) => continue,
                Ok(Response::Retrieved(Some(outcome))) => {
                    failures.extend(outcome.err().map(|why| (node, why)))
                }
                other => {
                    _ = failures.insert(node, other.err().unwrap_or(CallError::Garbled).to_string())
                }
            }
            awaited.remove(&node);
        }
        if !awaited.is_empty() && began.elapsed() > USUAL && !std::mem::replace(&mut has_told, true)
        {
            let nodes = names(roster, &Vec::from_iter(awaited.iter().copied()));
            exit::complain(&format!("waiting up to ten minutes for {nodes} to read the archive"));
        }
        tokio::time::sleep(POLL).await;
    }
    failures.extend(awaited.into_iter().map(|node| (node, "it is still reading".into())));
    failures
}
