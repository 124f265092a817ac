//! What a lab cluster is made of, and the folder that holds it.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use inquest_archive::Place;
use inquest_net::{Dir, PRIVATE, replace_file, write_key, write_rosters};
use inquest_roster::{
    Archive, Hash, Member, NodeId, Operator, Roster, Rosters, SecretKey, Standing, Timing,
};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::{Hosts, node_id, process};
use crate::lies::{Kind, Lie, Placement};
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

const STALLING: [Kind; 2] = [Kind::Stonewall, Kind::Drip];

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
    /// Added to each request to the archive, with the time that its bytes would take.
    #[serde(default)]
    pub archive_delay_ms: u64,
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
    pub archive: Option<Archive>,
    /// `None` for `machines` loopback addresses on this one.
    pub hosts: Option<Hosts>,
    pub machines: u8,
    /// Gives every key, so that machines which share it agree on the roster. None for random keys.
    pub secret: Option<SecretKey>,
    /// Liars to draw, besides those that the plan names. Any share above 0 gives at least one.
    pub liar_percent: f64,
    pub placement: Placement,
}

impl Plan {
    pub(crate) fn read(dir: &Dir) -> Result<Self> {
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

    /// The first liar stalls, and the rest go through every kind in random order.
    pub(crate) fn draw_liars(
        &self,
        rosters: &Rosters,
        percent: f64,
        placement: Placement,
    ) -> Vec<(usize, Kind)> {
        let mut rng = crate::seeded(self.seed, "liars", 0);
        let neighbours = self.topology.neighbours();
        let share = neighbours.len() as f64 * percent / 100.0;
        let count = (share as usize).max(usize::from(share > 0.0));
        let peers = |node: NodeId| {
            neighbours[node.index()].iter().map(|&(peer, _)| node_id(peer)).collect()
        };
        let liars = placement.draw(rosters, peers, count, &mut rng);
        let mut kinds = Kind::ALL.to_vec();
        kinds.shuffle(&mut rng);
        let stalling = kinds.iter().position(|kind| STALLING.contains(kind)).unwrap_or(0);
        kinds.swap(0, stalling);
        liars.into_iter().map(NodeId::index).zip(kinds.into_iter().cycle()).collect()
    }

    /// What a node tells from the start, if it lies.
    pub(crate) fn lie_of(&self, node: NodeId) -> Option<Lie> {
        let forges_costs = |kind: &&Kind| matches!(kind, Kind::FalseSend | Kind::FalseReceipt);
        let slight = self.liars.values().filter(forges_costs).count() > 1;
        self.liars.get(&node.index()).map(|&kind| Lie { slight, ..kind.into() })
    }

    pub fn names(&self) -> Vec<&str> {
        self.topology.names.iter().map(String::as_str).collect()
    }
}

impl Blueprint {
    /// The standard program on this machine, with no load and no liars.
    pub fn standard(topology: Topology, seed: u64) -> Self {
        let liars = BTreeMap::new();
        Self {
            plan: Plan {
                seed,
                topology,
                rate: 0,
                prefixes: None,
                liars,
                site: Site::All,
                archive_delay_ms: 0,
            },
            program: inquest_rules::STANDARD.into(),
            timing: Timing::default(),
            archive: None,
            hosts: None,
            machines: 1,
            secret: None,
            liar_percent: 0.0,
            placement: Placement::Random,
        }
    }

    /// Fills `dir`. A stopped lab cluster that is there moves to `DIR/previous`.
    pub fn write(&self, dir: &Dir) -> Result<()> {
        let Plan { seed, topology, site, .. } = &self.plan;
        let local = || Hosts::local(self.machines, topology.names.len());
        let hosts = self.hosts.clone().map_or_else(local, Ok)?;
        if let Site::Host(host) = site {
            ensure!(hosts.contains(host), "the hosts file has no `{host}`; check --host");
        }
        let key = |purpose: &str, index: usize| match &self.secret {
            None => SecretKey::generate(),
            Some(secret) => SecretKey::from_seed(
                Hash::of_value("lab key", &(secret.seed(), seed, purpose, index)).0,
            ),
        };
        let (root, operator) = (key("root key", 0), key("operator key", 0));
        let keys: Vec<_> = (0..topology.names.len()).map(|node| key("node key", node)).collect();
        let addresses = hosts.addresses(keys.len())?;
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
        let mut rosters = Rosters::found(&root, roster)?;
        if let Some(archive) = &self.archive {
            if let Ok(Place::Folder(folder)) = archive.url.parse() {
                fs::create_dir_all(&folder)
                    .with_context(|| format!("cannot make {}", folder.display()))?;
            }
            rosters = rosters.archiving(&root, archive.clone())?;
        }

        let mut plan = self.plan.clone();
        plan.liars.extend(self.plan.draw_liars(&rosters, self.liar_percent, self.placement));

        make_room(dir)?;
        replace_file(&Plan::path(dir), &serde_json::to_vec(&plan)?, PRIVATE)?;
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
        let mut blueprint = Blueprint::standard(Topology::scale_free(5, 3), 3);
        blueprint.secret = (site != Site::All).then(|| SecretKey::from_seed([1; 32]));
        (blueprint.plan.site, blueprint.hosts) = (site, Some(Hosts::parse("alpha\nbeta")?));
        blueprint.write(dir)?;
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
    fn five_percent_stay_within_what_the_cluster_tolerates_and_one_stalls() {
        let folder = tempfile::tempdir().unwrap();
        let dir = Dir::new(folder.path());
        for (nodes, count) in [(8, 1), (39, 1), (100, 5)] {
            let blueprint = Blueprint::standard(Topology::scale_free(nodes, 1), 1);
            Blueprint { liar_percent: 5.0, ..blueprint }.write(&dir).unwrap();
            let liars = Plan::read(&dir).unwrap().liars;
            assert_eq!(liars.len(), count);
            assert!(liars.values().any(|kind| STALLING.contains(kind)));
        }
    }
}
