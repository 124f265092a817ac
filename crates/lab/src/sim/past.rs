//! A lab cluster's past, written by the production machines under the virtual clock.
//!
//! Weeks cannot be simulated second by second, so the fleet runs for a while each day, at its usual
//! timing, and is switched off in between.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use inquest_check::{Cluster, Seal};
use inquest_log::Packed;
use inquest_log::notes::fleet::FleetRequest;
use inquest_net::{Change, read_key};
use inquest_roster::{NodeId, Time};
use inquest_store::Disk;
use ipnet::IpNet;

use super::host::{Compromise, Host};
use super::network::Network;
use super::world::World;
use crate::cluster::Lab;
use crate::load::Load;
use crate::oracle::Route;
use crate::orders::as_route;
use crate::scheduler::Job;
use crate::seeded;
use crate::workflow::Workflow;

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
            let liar = lab.plan.liars.get(&node.index());
            let liar = liar.map(|&kind| Compromise { kind, has_begun: false, lives: Vec::new() });
            hosts.push(Host { snapshot_floor: Some(SNAPSHOT_FLOOR), liar, ..host });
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

    pub(crate) fn routes(&self, node: NodeId) -> HashMap<IpNet, Route> {
        let held = self.world.hosts[node.index()].application.held.values();
        held.filter_map(|tuple| as_route(&self.lab.program, tuple)).collect()
    }

    /// The plan must fix the number of prefixes.
    pub(crate) fn set_rate(&mut self, rate: u32) {
        self.loads.iter_mut().for_each(|load| _ = load.retune(&self.lab.plan, rate));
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
            self.step();
        }
    }

    /// Runs the load until `done`, or for `limit_ms`.
    pub(crate) fn wait(&mut self, limit_ms: u64, done: impl Fn(&Self) -> bool) {
        let end = self.now().plus_ms(limit_ms);
        while !done(self) && self.now() < end {
            self.run(STEP_MS);
        }
    }

    fn step(&mut self) {
        self.world.run_on_all_cores(self.now().plus_ms(STEP_MS));
        // Nobody judges this run, and the record of it would outgrow the logs.
        self.world.history = Default::default();
    }

    /// The liars of the plan begin. They stop again when the fleet is switched off.
    pub(crate) fn start_lying(&self) {
        for host in &self.world.hosts {
            let liar = host.liar.as_ref().and_then(|it| it.lives.last());
            if let Some((liar, lie)) = liar.zip(self.lab.plan.lie_of(host.me)) {
                liar.tell(lie);
            }
        }
    }

    pub(crate) fn kill(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| self.world.host(node).process = None);
    }

    /// Starts a job whose tasks are all pinned.
    pub(crate) fn submit(
        &mut self,
        coordinator: NodeId,
        name: &str,
        workflow: Workflow,
    ) -> Result<()> {
        for task in workflow.tasks.iter().filter(|task| task.run_ms > 0) {
            let worker = self.world.host(task.worker.context("a task has no worker")?);
            let own = workflow.tasks.iter().filter(|it| it.worker == task.worker);
            let run_ms = own.map(|it| (it.id.clone(), it.run_ms)).collect();
            worker.application.scheduler.stage(name.to_owned(), run_ms);
        }
        let (name, workers, now) = (name.to_owned(), vec![coordinator], self.now());
        let job = Job { name, workflow, workers, retry: false, passing: false };
        let scheduler = &mut self.world.host(coordinator).application.scheduler;
        scheduler.submit(now, job).map_err(anyhow::Error::msg)
    }

    pub(crate) fn finished_tasks(&self, coordinator: NodeId, job: &str) -> usize {
        let scheduler = &self.world.hosts[coordinator.index()].application.scheduler;
        scheduler.progress(job, |node| self.lab.name(node)).map_or(0, |it| it.finished)
    }

    /// Runs until `notary` has a seal whose horizon covers `time`.
    pub(crate) fn seal_covering(&mut self, notary: NodeId, time: Time) -> Result<Arc<Seal>> {
        let seal = |past: &Self| {
            let seal = past.world.hosts[notary.index()].process.as_ref()?.seal.clone();
            seal.filter(|it| it.horizon() >= time)
        };
        self.wait(START_LIMIT_MS, |past| seal(past).is_some());
        Ok(seal(self).context("the simulated fleet has stopped sealing")?.seal().clone())
    }

    /// What the notaries send for it.
    pub(crate) fn fleet_notes(&self, request: &FleetRequest) -> Vec<Packed> {
        super::asking::notaries(&self.world, &[])(request)
    }

    /// Switches the fleet off, and on again at `time`.
    pub fn switch_on_at(&mut self, time: Time) -> Result<()> {
        self.switch_off();
        self.world.run_until(time);
        self.world.nodes().for_each(|node| self.world.start(node));
        while !self.world.nodes().all(|node| self.world.is_recording(node)) {
            let waited_ms = self.now().ms_since(time);
            ensure!(waited_ms < START_LIMIT_MS, "the simulated fleet did not start at {time}");
            self.step();
        }
        Ok(())
    }

    /// Switches the fleet off, and makes each node's disk its real data folder.
    pub fn end(mut self) -> Result<()> {
        self.switch_off();
        for host in &self.world.hosts {
            let root = host.disk.folder().path().to_owned();
            let folder = self.lab.dir.data_path(&self.lab.name(host.me));
            // The new files take the place of the old, and are no backup of them.
            host.disk.folder().remove("born")?;
            export(&host.disk, &root, &folder)?;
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
