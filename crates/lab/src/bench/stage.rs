//! Where causes are planted: in the running cluster, or in a [past](Past) under the virtual clock.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use anyhow::Result;
use futures::future::try_join_all;
use inquest_check::Cluster;
use inquest_check::Seal;
use inquest_check::notes::{FleetFetch, Lookup};
use inquest_log::notes::fleet::Topic;
use inquest_log::{Key, Packed, PageSet};
use inquest_net::{Request, Response};
use inquest_query::Asker;
use inquest_roster::{NodeId, Time};
use rand::Rng;

use super::Bench;
use crate::workflow::Workflow;

/// A job whose tasks are all pinned, and how many of them should finish.
pub(super) struct Run {
    pub coordinator: NodeId,
    pub name: String,
    pub workflow: Workflow,
    pub due: usize,
}

const KEPT_MINUTES: u64 = 60;

impl Bench {
    pub(super) fn now(&self) -> Time {
        self.past.lock().as_ref().map_or_else(Time::now, |past| past.now())
    }

    pub(super) async fn pause(&self, span: Duration) {
        if let Some(past) = &mut *self.past.lock() {
            return past.run(span.as_millis() as u64);
        }
        tokio::time::sleep(span).await;
    }

    pub(super) async fn kill(&self, nodes: &[NodeId]) -> Result<()> {
        if let Some(past) = &mut *self.past.lock() {
            past.kill(nodes);
            return Ok(());
        }
        self.lab.kill(nodes).await
    }

    /// For a name or an address. On a running cluster it is not from the seed, so that two runs do not collide.
    pub(super) fn fresh_number(&mut self) -> u64 {
        if self.past.get_mut().is_some() { self.rng.random() } else { crate::new_seed() }
    }

    /// Runs the jobs at once, and says of each whether it got that far within `patience`.
    pub(super) async fn run_at_once(&self, runs: &[Run], patience: Duration) -> Result<Vec<bool>> {
        if let Some(past) = &mut *self.past.lock() {
            for run in runs {
                past.submit(run.coordinator, &run.name, run.workflow.clone())?;
            }
            let has_run = |past: &super::Past, run: &Run| {
                past.finished_tasks(run.coordinator, &run.name) >= run.due
            };
            past.wait(patience.as_millis() as u64, |past| runs.iter().all(|it| has_run(past, it)));
            return Ok(runs.iter().map(|run| has_run(past, run)).collect());
        }
        let runs = runs.iter().map(async |Run { coordinator, name, workflow, due }| {
            self.lab.submit(*coordinator, name, workflow.clone(), false).await?;
            self.lab.finishes(*coordinator, name, *due, patience).await
        });
        try_join_all(runs).await
    }

    /// The recent pages of the notaries' log under a seal. A stopped notary has the latest only in its journal.
    pub(super) async fn fleet_notes(&mut self, seal: &Seal) -> Result<Vec<Packed>> {
        let Some(head) = seal.header.notes() else { return Ok(Vec::new()) };
        let whole = [
            Topic::Lags,
            Topic::Sessions,
            Topic::Plans,
            Topic::Versions,
            Topic::Inputs(Key::new()),
        ];
        let topics = self.lab.nodes().into_iter().map(Topic::Sent).chain(whole).collect();
        let cluster = Cluster::new(self.lab.rosters.clone())?;
        let lookup =
            |from| Lookup { head, topics: Vec::clone(&topics), from, to: from.plus_ms(60_000) };
        // A lookup reads only the snapshot before its start, and each of those lasts over a minute.
        let starts = (0..KEPT_MINUTES).map(|minutes| seal.header.time.minus_ms(minutes * 60_000));
        let lookups = starts.map(lookup).collect();
        let (mut fetch, mut all) = (FleetFetch::new(&cluster, lookups), Vec::new());
        let mut notaries = self.notaries().to_vec();
        while let Some(request) = fetch.request(&cluster) {
            let notary = *notaries.last().context("no notary serves the fleet's notes")?;
            let pages = match self.past.get_mut() {
                Some(past) => past.fleet_notes(&request),
                None => match self.lab.call(notary, &Request::FleetNotes(request)).await {
                    Ok(Response::FleetNotes(pages)) => pages,
                    _ => Vec::new(),
                },
            };
            match fetch.accept(&cluster, &pages) {
                true => all.extend(pages),
                false => _ = notaries.pop(),
            }
        }
        Ok(PageSet::from_iter(all).packed())
    }

    /// Waits for a seal whose horizon covers `time`.
    pub(super) async fn seal_covering(&mut self, time: Time) -> Result<Arc<Seal>> {
        self.pause(Duration::from_millis(time.ms_since(self.now()))).await;
        let notary = self.notaries()[0];
        if let Some(past) = self.past.get_mut() {
            return past.seal_covering(notary, time);
        }
        self.lab.sealed(notary, time).await?;
        Ok(Asker::open(&self.lab.dir)?.seal().await?.seal().clone())
    }
}
