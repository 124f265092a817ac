//! A fleet for `cost` that is written under the virtual clock, so that one machine can hold any size.
//!
//! The production machines record, witness and seal, and the incidents are planted as on a running
//! cluster. Keys and times follow from the seed, so the same build gives the same counts anywhere.

use std::time::Duration;

use anstream::eprintln;
use anyhow::Result;
use inquest_net::Dir;
use inquest_roster::{Hash, SecretKey, Time};
use itertools::Itertools;

use crate::bench::{Bench, Figures, Options, planned_usage};
use crate::cluster::{Blueprint, Hosts, Lab, with_scratch};
use crate::sim::Past;

/// 2026-01-01, at midnight UTC.
const BEGAN: Time = Time(1_767_225_600_000);
/// As on the fleet that the targets were set on.
const NODES_PER_MACHINE: usize = 17;
/// Long enough for the load to have originated all its prefixes.
const FILL: Duration = Duration::from_secs(15);

/// With `--incidents`, the fleet stays in `dir` to be asked again.
pub(in crate::bench) async fn cost(dir: &Dir, options: Options, seed: u64) -> Result<Figures> {
    let mut blueprint = options.blueprint(seed)?;
    let machines = blueprint.plan.topology.names.len().div_ceil(NODES_PER_MACHINE).max(4);
    let hosts = (0..machines).map(|it| format!("machine-{it}.invalid")).join("\n");
    blueprint.plan.rate = options.own_rate();
    let secret = Some(SecretKey::from_seed(Hash::of_value("written fleet", &seed).0));
    let blueprint = Blueprint { hosts: Some(Hosts::parse(&hosts)?), secret, ..blueprint };
    let is_kept = options.incidents.is_some();
    let write_and_ask = async |lab: Lab| {
        let usage = planned_usage(&lab);
        Bench::new(dir, lab, options, seed, &usage)?.run().await
    };
    if !is_kept {
        return with_scratch(dir.path(), &blueprint, write_and_ask).await;
    }
    blueprint.write(dir)?;
    write_and_ask(Lab::open(dir)?).await
}

impl Bench {
    pub(super) async fn write_fleet(&mut self) -> Result<super::Planted> {
        eprintln!("writing {} nodes, seed {}", self.lab.nodes().len(), self.seed);
        let mut past = Past::begin(&self.lab, BEGAN, self.rate)?;
        past.run(FILL.as_millis() as u64);
        past.start_lying();
        *self.past.get_mut() = Some(past);
        let planted = self.plant_incidents(planned_usage(&self.lab)).await?;
        self.past.get_mut().take().expect("planting leaves the past in place").end()?;
        Ok(planted)
    }
}
