//! `old --archive`: the old questions are about files that no node has any longer.

use std::path::Path;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use inquest_net::{Request, Response};
use inquest_roster::{NodeId, Time};

use super::{DAY_MS, FILL_MS, THINNED_RATE};
use crate::bench::Bench;
use crate::bench::judge::Case;
use crate::sim::Past;

/// Of the full load, before the causes are planted.
const LOADED_MS: u64 = 45_000;
/// Enough blocks to fill a file.
const THINNED_S: u64 = inquest_archive::SEGMENT_BLOCKS;
const PATIENCE: Duration = Duration::from_secs(900);
const POLL: Duration = Duration::from_millis(100);

impl Bench {
    /// One run of 29 days ago, whose start has the full load and the causes. Gives the questions about them.
    pub(super) async fn write_one_file(&mut self) -> Result<Vec<Case>> {
        let began = Time::now().minus_ms(29 * DAY_MS);
        let mut past = Past::begin(&self.lab, began, self.options.own_rate())?;
        past.run(FILL_MS + LOADED_MS);
        let (mut past, cases) = self.plant_in(past).await?;
        eprintln!("writing {THINNED_S} s more, at {THINNED_RATE} events a node a second");
        past.set_rate(THINNED_RATE);
        for _ in 0..THINNED_S {
            past.run(1_000);
            // Ctrl-C is heard only between steps.
            tokio::task::yield_now().await;
        }
        // A day brings a snapshot, before which the file is due.
        past.switch_on_at(began.plus_ms(DAY_MS))?;
        past.run(FILL_MS);
        past.end().map(|()| cases)
    }

    /// Waits until no correct node has the first file of any log.
    pub(super) async fn await_archive(&mut self) -> Result<()> {
        eprintln!("waiting for the nodes to move their old files");
        let (began, correct) = (Instant::now(), self.truth.correct());
        while correct.iter().any(|&node| self.count_files(node, "00000000.blocks") > 0) {
            ensure!(began.elapsed() < PATIENCE, "the old files stay; the nodes' logs say why");
            tokio::time::sleep(POLL).await;
        }
        self.figures.measure("archived_after_s", began.elapsed().as_secs_f64());
        Ok(())
    }

    /// From the start on an empty disk until the node has whole copies of the logs that it had.
    pub(super) async fn wipe_one(&mut self) -> Result<()> {
        let node = self.any_correct();
        let seal =
            self.lab.seal(self.notaries()[0], None).await?.context("a notary has no seal")?;
        let owners = self.lab.nodes().into_iter();
        let kept = owners.filter(|&it| self.lab.rosters.duties().keepers(it).any(|it| it == node));
        let rows = Vec::from_iter(
            kept.filter(|it| self.truth.correct().contains(it)).filter_map(|it| seal.table.row(it)),
        );
        let (_, recording_s) =
            self.restart(node, |data: &Path| std::fs::remove_dir_all(data)).await?;
        let began = Instant::now();
        for row in rows {
            let request = Request::HasWhole { owner: row.head.signer, head: row.head.body };
            while !matches!(self.lab.call(node, &request).await, Ok(Response::Done)) {
                ensure!(began.elapsed() < PATIENCE, "the wiped node's copies never become whole");
                tokio::time::sleep(POLL).await;
            }
        }
        self.figures.measure("wiped_whole_after_s", recording_s + began.elapsed().as_secs_f64());
        Ok(())
    }

    fn count_files(&self, node: NodeId, name: &str) -> usize {
        let files = walkdir::WalkDir::new(self.lab.dir.data_path(&self.lab.name(node))).into_iter();
        files.flatten().filter(|file| file.file_name() == name).count()
    }
}
