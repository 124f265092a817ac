//! The published way to answer, for comparison: one vertex at a time, each checked by fetching its
//! node's log from the last snapshot and replaying it. That is what an audit of one instant does.

use std::time::Instant;

use anyhow::Result;
use inquest_check::{Answer, Scope};
use inquest_query::Asker;
use rand::seq::IndexedRandom;

use super::Bench;
use super::ask::warmed;

/// All of a large answer would take hours, so this many of its vertices are timed.
const SAMPLE: usize = 30;

impl Bench {
    pub(super) async fn estimate_published(&mut self, answer: &Answer) -> Result<()> {
        let lab = warmed(&self.lab, self.options.round_trip_ms()).await?;
        let asker = Asker::with_client(lab.client.clone(), lab.dir.operator_key()?)?;
        let sample: Vec<_> = answer.vertices.choose_multiple(&mut self.rng, SAMPLE).collect();
        asker.seal().await?;
        let started = Instant::now();
        for vertex in &sample {
            let time = vertex.time.parse::<jiff::Timestamp>()?.into();
            let scope = Scope { from: time, to: time, lookback_ms: 0 };
            asker.audit(lab.roster().find(&vertex.node)?, scope).await?;
        }
        let each_s = started.elapsed().as_secs_f64() / sample.len().max(1) as f64;
        self.figures.measure("published_ms_per_vertex", each_s * 1e3);
        self.figures.measure("published_estimate_s", each_s * answer.vertices.len() as f64);
        Ok(())
    }
}
