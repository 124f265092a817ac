//! `old --archive`: the old questions are about files that no node has any longer.

use std::path::Path;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use inquest_net::{Request, Response};
use inquest_roster::NodeId;

use crate::bench::Bench;

const PATIENCE: Duration = Duration::from_secs(900);
const POLL: Duration = Duration::from_millis(100);

impl Bench {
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
