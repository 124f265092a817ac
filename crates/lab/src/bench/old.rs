//! `old`: the same questions about 29 days ago and about the last minute, from a cold disk.

mod archived;

use std::path::Path;
use std::time::Duration;

use anstream::eprintln;
use anyhow::Result;
use futures::future::join_all;
use inquest_roster::Time;

use super::Bench;
use super::ask::{Score, Way, warmed};
use super::judge::Case;
use crate::sim::Past;

const DAY_MS: u64 = 86_400_000;
const DAYS: u64 = 40;
/// The old questions are about this day, so they have a whole lookback behind them.
const OLD_DAY: u64 = DAYS - 29;
/// Events a node a second while the past is written.
const THINNED_RATE: u32 = 100;
/// Long enough for the load to have originated all its prefixes.
const FILL_MS: u64 = 15_000;
/// The fleet runs on until the old window is sealed, as it does for the recent one. Otherwise that would end
/// with a crash of every node, which takes two more round trips to check at any age.
const AFTER_WINDOW_MS: u64 = 5_000;

impl Bench {
    pub(super) async fn old(&mut self) -> Result<()> {
        let is_archived = self.options.archive.is_some();
        let old =
            if is_archived { self.write_one_file().await? } else { self.write_days().await? };
        self.lab.bring_up().await?;
        if is_archived {
            self.await_archive().await?;
        }
        self.start_load().await?;
        let recent = self.plant_everyday().await?;
        self.steady_load().await?;
        let (cases, recent) = (old, self.ask_cold(&recent).await?);
        let mut old = self.ask_cold(&cases).await?;
        let usage = super::meter::usage(&self.lab).await;
        self.figures
            .put("fleet_events", usage.iter().flatten().map(|node| node.events).sum::<u64>());
        self.restart_cold().await?;
        if is_archived {
            self.wipe_one().await?;
        }
        let rebuilt = self.ask_without_a_hub(&cases).await?;
        rebuilt.put_answers("owner_gone_", &mut self.figures);
        old.count_breaches(&rebuilt);
        old.count_breaches(&recent);
        old.put_zeros(&mut self.figures);
        recent.put_answers("recent_", &mut self.figures);
        self.figures.measure("old_to_recent_p50", old.wait_ms(0.5) / recent.wait_ms(0.5));
        self.figures.measure("old_to_recent_p99", old.wait_ms(0.99) / recent.wait_ms(0.99));
        old.put_answers("", &mut self.figures);
        Ok(())
    }

    /// Gives the old questions.
    async fn write_days(&mut self) -> Result<Vec<Case>> {
        let (began, daily_ms) =
            (Time::now().minus_ms(DAYS * DAY_MS + 3_600_000), self.options.daily_s * 1_000);
        let mut past = Past::begin(&self.lab, began, THINNED_RATE)?;
        past.run(FILL_MS);
        eprintln!("writing {DAYS} days, with {} s of recording in each", self.options.daily_s);
        let mut old = Vec::new();
        for day in 1..=DAYS {
            past.run(daily_ms);
            if day == OLD_DAY + 1 {
                (past, old) = self.plant_in(past).await?;
            }
            past.switch_on_at(began.plus_ms(day * DAY_MS))?;
            // Ctrl-C is heard only between steps.
            tokio::task::yield_now().await;
        }
        self.figures.put("recorded_days", DAYS);
        self.figures.put("recorded_s_each_day", self.options.daily_s);
        past.end().map(|()| old)
    }

    async fn plant_in(&mut self, past: Past) -> Result<(Past, Vec<Case>)> {
        *self.past.get_mut() = Some(past);
        let cases = self.plant_everyday().await?;
        let mut past = self.past.get_mut().take().expect("planting leaves the past in place");
        past.run(AFTER_WINDOW_MS);
        Ok((past, cases))
    }

    /// Its witnesses have to rebuild its old blocks.
    async fn ask_without_a_hub(&self, cases: &[Case]) -> Result<Score> {
        let peers = self.lab.plan.topology.neighbours();
        let hub = self.truth.correct().into_iter().max_by_key(|node| peers[node.index()].len());
        self.lab.kill(hub.as_slice()).await?;
        let score = self.ask_cold(cases).await;
        self.lab.start(hub.as_slice()).await?;
        score
    }

    /// `recover`, on this history and from a cold disk.
    async fn restart_cold(&mut self) -> Result<()> {
        let mut restarts = Vec::new();
        for _ in 0..self.options.repeats {
            let victim = self.any_correct();
            restarts.push(self.restart(victim, uncache_all).await?);
        }
        self.put_restarts(&restarts);
        Ok(())
    }

    /// Each question has an asker of its own, or the asker's cache would spare the disks.
    async fn ask_cold(&self, cases: &[Case]) -> Result<Score> {
        let lab = warmed(&self.lab, self.options.round_trip_ms()).await?;
        let mut ways = Vec::new();
        for case in cases {
            ways.push((Way::fresh(&lab).await?, case));
        }
        uncache_all(self.lab.dir.path())?;
        let gap = Duration::from_secs(1) / self.options.qps;
        let asking = (0..).zip(ways).map(async |(index, (way, case))| {
            tokio::time::sleep(gap * index).await;
            way.on_schedule([case], gap).await
        });
        let answers: Vec<_> = join_all(asking).await.into_iter().flatten().collect();
        Ok(Score::of(self, cases, &answers))
    }
}

fn uncache_all(folder: &Path) -> std::io::Result<()> {
    let files = walkdir::WalkDir::new(folder).into_iter().flatten();
    for file in files.filter(|entry| entry.file_type().is_file()) {
        match uncache(file.path()) {
            // It was replaced after it was listed.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            outcome => outcome?,
        }
    }
    Ok(())
}

/// Takes a file out of the page cache, where the system allows that.
fn uncache(path: &Path) -> std::io::Result<()> {
    let file = std::fs::File::open(path)?;
    file.sync_all()?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}
