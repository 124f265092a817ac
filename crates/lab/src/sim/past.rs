//! A lab cluster's past, written by the production machines under the virtual clock.
//!
//! Weeks cannot be simulated second by second, so the fleet runs for a while each day, at its usual
//! timing, and is switched off in between.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use inquest_check::Cluster;
use inquest_net::{Change, read_key};
use inquest_roster::{NodeId, Time};
use inquest_store::Disk;
use ipnet::IpNet;

use super::host::Host;
use super::network::Network;
use super::world::World;
use crate::cluster::Lab;
use crate::load::Load;
use crate::oracle::Route;
use crate::orders::as_route;
use crate::seeded;

const STEP_MS: u64 = 250;
const START_LIMIT_MS: u64 = 60_000;
/// Snapshots then come by the size of the state alone, about as often as they do at full rate.
const SNAPSHOT_FLOOR: u64 = 4096;

pub struct Past {
    lab: Lab,
    world: World,
    loads: Vec<Load>,
}

impl Past {
    /// Starts the fleet of a prepared folder at `time`, with its links up and a load of `rate`.
    pub fn begin(lab: &Lab, time: Time, rate: u32) -> Result<Self> {
        let (cluster, seed) = (Arc::new(Cluster::new(lab.rosters.clone())?), lab.plan.seed);
        let (mut hosts, mut loads) = (Vec::new(), Vec::new());
        for node in lab.nodes() {
            let key = read_key(&lab.dir.key_path(&lab.name(node)))?;
            let host = Host::new(node, key, &cluster, seed);
            hosts.push(Host { snapshot_floor: Some(SNAPSHOT_FLOOR), ..host });
            loads.push(Load::new(&lab.plan, node.index(), rate, time));
        }
        let network = Network::new(seeded(seed, "network", 0));
        let world = World::new(time, cluster, hosts, network, seeded(seed, "world", 0));
        let mut past = Self { lab: lab.clone(), world, loads };
        past.switch_on_at(time)?;
        for (node, peers) in lab.nodes().into_iter().zip(lab.plan.topology.neighbours()) {
            past.write(node, lab.changes(&lab.links(&peers), true)?);
        }
        Ok(past)
    }

    pub fn now(&self) -> Time {
        self.world.now
    }

    pub fn write(&mut self, node: NodeId, changes: Vec<Change>) {
        self.world.host(node).application.write(changes, false);
        self.world.wake_application(node);
    }

    pub fn routes(&self, node: NodeId) -> HashMap<IpNet, Route> {
        let held = self.world.hosts[node.index()].application.held.values();
        held.filter_map(|tuple| as_route(&self.lab.program, tuple)).collect()
    }

    /// Runs the load for `ms`.
    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms.div_ceil(STEP_MS) {
            for node in self.world.nodes() {
                let now = self.now();
                let (changes, jobs) = self.loads[node.index()].step(now, &self.lab.program);
                for job in jobs {
                    // The load's names are fresh and its graph is in order.
                    let _ = self.world.host(node).application.scheduler.submit(now, job);
                }
                if !changes.is_empty() {
                    self.write(node, changes);
                }
                self.world.wake_application(node);
            }
            self.world.run_until(self.now().plus_ms(STEP_MS));
            // Nobody judges this run, and the record of it would outgrow the logs.
            self.world.history = Default::default();
        }
    }

    /// Switches the fleet off, and on again at `time`.
    pub fn switch_on_at(&mut self, time: Time) -> Result<()> {
        self.switch_off();
        self.world.run_until(time);
        self.world.nodes().for_each(|node| self.world.start(node));
        let all_record = |world: &World| world.nodes().all(|node| world.is_recording(node));
        let started = self.world.run_while_waiting(START_LIMIT_MS, all_record);
        ensure!(started, "the simulated fleet did not start at {time}");
        Ok(())
    }

    /// Switches the fleet off, and makes each node's disk its real data folder.
    pub fn end(mut self) -> Result<()> {
        self.switch_off();
        for host in &self.world.hosts {
            let root = host.disk.folder().path().to_owned();
            export(&host.disk, &root, &self.lab.dir.data_path(&self.lab.name(host.me)))?;
        }
        Ok(())
    }

    fn switch_off(&mut self) {
        self.world.hosts.iter_mut().for_each(|host| host.process = None);
    }
}

fn export(disk: &dyn Disk, from: &Path, to: &Path) -> io::Result<()> {
    if let Ok(file) = disk.open(from, false) {
        let mut bytes = vec![0; file.size()? as usize];
        file.read(0, &mut bytes)?;
        return std::fs::write(to, bytes);
    }
    std::fs::create_dir_all(to)?;
    disk.list(from)?.iter().try_for_each(|name| export(disk, &from.join(name), &to.join(name)))
}
