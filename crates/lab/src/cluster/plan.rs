//! What a lab cluster is made of, and the folder that holds it.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use inquest_net::{Dir, write_key, write_rosters};
use inquest_roster::{Member, Operator, Roster, Rosters, SecretKey, Standing, Timing};
use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::{Hosts, process};
use crate::lies::Kind;
use crate::topology::Topology;

/// Everything that the lab writes in a folder.
const FILES: [&str; 10] = [
    "roster.json",
    "root.key",
    "operator.key",
    "keys",
    "nodes",
    "pids",
    "logs",
    "sockets",
    "orders",
    "lab.json",
];

/// `DIR/lab.json`: the ground truth that the roster does not hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub seed: u64,
    pub topology: Topology,
    /// Events a node a second that the cluster started with.
    pub rate: u32,
    /// How many prefixes the standard load churns. By default it follows the rate.
    pub prefixes: Option<u32>,
    /// The nodes that lie from the start.
    pub liars: BTreeMap<usize, Kind>,
    pub site: Site,
}

/// Which of the nodes run from this folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Site {
    All,
    Host(String),
    /// None: this machine only drives the cluster.
    Driver,
}

/// A cluster to be made.
pub struct Blueprint {
    pub plan: Plan,
    pub program: String,
    pub timing: Timing,
    pub hosts: Hosts,
}

impl Plan {
    pub fn read(dir: &Dir) -> Result<Self> {
        let path = Self::path(dir);
        let folder = dir.path().display();
        ensure!(
            path.exists(),
            "{folder} holds no lab cluster; check --dir, or run `inquest lab up`"
        );
        serde_json::from_str(&crate::read_text(&path)?)
            .with_context(|| format!("{} is damaged", path.display()))
    }

    pub fn path(dir: &Dir) -> PathBuf {
        dir.path().join("lab.json")
    }

    pub fn names(&self) -> Vec<&str> {
        self.topology.names.iter().map(String::as_str).collect()
    }
}

/// Draws `percent` of the nodes, at least one, and a kind of lie for each.
pub fn draw_liars(nodes: usize, percent: f64, seed: u64) -> BTreeMap<usize, Kind> {
    let mut rng = crate::seeded(seed, "liars", 0);
    let count = ((nodes as f64 * percent / 100.0) as usize).max(usize::from(percent > 0.0));
    let mut kinds = Kind::ALL.to_vec();
    kinds.shuffle(&mut rng);
    let liars = rand::seq::index::sample(&mut rng, nodes, count.min(nodes));
    liars.into_iter().zip(kinds.into_iter().cycle()).collect()
}

impl Blueprint {
    /// Fills `dir`. A stopped lab cluster that is there moves to `DIR/previous`.
    ///
    /// The machines of one cluster share no files, so there the seed gives every key.
    pub fn write(&self, dir: &Dir) -> Result<()> {
        let Plan { seed, topology, site, .. } = &self.plan;
        if let Site::Host(host) = site {
            ensure!(self.hosts.contains(host), "the hosts file has no `{host}`; check --host");
        }
        let key = |purpose, index| match site {
            Site::All => SecretKey::generate(),
            _ => SecretKey::from_seed(crate::seeded(*seed, purpose, index).random()),
        };
        let (root, operator) = (key("root key", 0), key("operator key", 0));
        let keys: Vec<_> = (0..topology.names.len()).map(|node| key("node key", node)).collect();
        let addresses = self.hosts.addresses(keys.len())?;
        let members =
            topology.names.iter().zip(&keys).zip(addresses).map(|((name, key), address)| Member {
                name: name.clone(),
                key: key.public(),
                address,
                standing: Standing::Active,
            });
        let writer = Operator { name: "operator".into(), key: operator.public(), may_write: true };
        let roster = Roster {
            version: 0,
            nodes: members.collect(),
            operators: vec![writer],
            program: self.program.clone(),
            timing: self.timing,
        };
        let rosters = Rosters::found(&root, roster)?;

        make_room(dir)?;
        fs::write(Plan::path(dir), serde_json::to_vec(&self.plan)?)?;
        write_key(&dir.root_key_path(), &root)?;
        write_key(&dir.operator_key_path(), &operator)?;
        for (name, key) in topology.names.iter().zip(&keys) {
            write_key(&dir.key_path(name), key)?;
        }
        Ok(write_rosters(&dir.roster_path(), &rosters)?)
    }
}

fn make_room(dir: &Dir) -> Result<()> {
    let folder = dir.path();
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    let present: Vec<_> = FILES.into_iter().filter(|name| folder.join(name).exists()).collect();
    let Some(first) = present.first() else { return Ok(()) };
    let Ok(old) = Plan::read(dir) else {
        bail!("{} has a `{first}` that the lab did not make; give another --dir", folder.display());
    };
    ensure!(
        !old.names().iter().any(|name| process::is_running(dir, name)),
        "a cluster is running in {}; run `inquest lab down`, or give another --dir",
        folder.display()
    );
    let previous = folder.join("previous");
    if Plan::path(&Dir::new(&previous)).exists() {
        fs::remove_dir_all(&previous)?;
    }
    fs::create_dir(&previous).with_context(|| format!("cannot make {}", previous.display()))?;
    Ok(present.iter().try_for_each(|name| fs::rename(folder.join(name), previous.join(name)))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written(site: Site, dir: &Dir) -> Result<Rosters> {
        let (topology, liars) = (Topology::scale_free(5, 3), BTreeMap::new());
        let plan = Plan { seed: 3, topology, rate: 0, prefixes: None, liars, site };
        let hosts = Hosts::parse("alpha\nbeta")?;
        Blueprint { plan, program: String::new(), timing: Timing::default(), hosts }.write(dir)?;
        Ok(dir.rosters()?)
    }

    #[test]
    fn machines_agree_on_a_roster_and_local_clusters_never_do() {
        let folder = tempfile::tempdir().unwrap();
        let dir = Dir::new(folder.path());
        let cluster = |site| written(site, &dir).unwrap().cluster();
        assert_eq!(cluster(Site::Host("beta".into())), cluster(Site::Driver));
        let (older, newer) = (cluster(Site::All), cluster(Site::All));
        assert_ne!(older, newer);
        assert_eq!(Dir::new(folder.path().join("previous")).rosters().unwrap().cluster(), older);
    }

    #[test]
    fn a_folder_of_the_users_own_is_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("roster.json"), "mine").unwrap();
        let error = written(Site::All, &Dir::new(folder.path())).unwrap_err();
        assert!(error.to_string().contains("did not make"), "{error}");
        assert_eq!(fs::read_to_string(folder.path().join("roster.json")).unwrap(), "mine");
    }

    #[test]
    fn five_percent_never_exceeds_what_the_cluster_tolerates() {
        let counts =
            [0.0, 5.0].map(|percent| [8, 39, 2_400].map(|n| draw_liars(n, percent, 1).len()));
        assert_eq!(counts, [[0, 0, 0], [1, 1, 120]]);
    }
}
