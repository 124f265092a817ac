//! The roster chain at a node: which one it starts with, and how it takes a longer one.

use std::sync::Arc;

use anyhow::{Context, bail};
use inquest_check::Cluster;
use inquest_net::Mesh;
use inquest_proto::Input;
use inquest_roster::{Hash, NodeId, PublicKey, Rosters, decode, encode};
use inquest_store::Folder;
use parking_lot::Mutex;

use crate::Config;
use crate::board::Board;
use crate::inboxes::{GossipJob, Inboxes};
use crate::stop::Stopper;

const IDENTITY: &str = "identity";
const SAVED: &str = "roster";

/// All that has to hear of a new roster.
pub(crate) struct Adopter {
    pub board: Arc<Board>,
    pub key: PublicKey,
    pub folder: Folder,
    pub mesh: Mesh,
    pub inboxes: Arc<Inboxes>,
    /// Held while the roster changes.
    pub adopting: Mutex<()>,
    pub stopper: Stopper,
}

/// The longer of the configured chain and the one that the node last adopted, and the node's place
/// in it. Refuses a data folder or a key that is another node's.
pub(crate) fn load(
    config: &Config,
    configured: Rosters,
    folder: &Folder,
    key: PublicKey,
) -> anyhow::Result<(Cluster, NodeId)> {
    let saved = folder.load(SAVED)?.and_then(|bytes| String::from_utf8(bytes).ok());
    let saved = saved.and_then(|text| Rosters::from_json(&text).ok());
    let rosters = match saved {
        Some(saved) if saved.extends(&configured) => saved,
        Some(saved) if saved.cluster() == configured.cluster() && !configured.extends(&saved) => {
            bail!(
                "{} and the roster that this node last ran with have different versions under one \
                 number; fetch the cluster's own with `inquest roster pull`",
                config.roster.display()
            )
        }
        _ => configured,
    };
    let me = rosters.latest().find(&config.name).context("`name` is not in the roster")?;
    if rosters.latest().member(me).map(|member| member.key) != Some(key) {
        bail!(
            "{} is not the key that roster version {} lists for {}; install the right key, or list \
             this one with `inquest roster rotate {2} --key {}`",
            config.key.display(),
            rosters.latest().version,
            config.name,
            hex::encode(key.0),
        );
    }
    claim(folder, rosters.cluster(), &config.name)?;
    Ok((Cluster::new(rosters)?, me))
}

impl Adopter {
    pub fn cluster(&self) -> Arc<Cluster> {
        self.board.cluster()
    }

    /// Takes the chain in `text` if the cluster's root has signed it and it is longer than the node's.
    pub fn adopt(&self, text: &str) -> Result<(), String> {
        let offered = Rosters::from_json(text).map_err(|error| error.to_string())?;
        let _one_at_a_time = self.adopting.lock();
        let own = self.cluster();
        if own.rosters().extends(&offered) {
            return Ok(());
        }
        if !offered.extends(own.rosters()) {
            return Err(format!(
                "that roster does not continue this node's, which is at version {}",
                own.roster().version
            ));
        }
        let cluster = Arc::new(Cluster::new(offered).map_err(|error| error.to_string())?);
        self.folder.save(SAVED, text.as_bytes()).map_err(|error| error.to_string())?;
        let version = cluster.roster().version;
        tracing::info!("adopted roster version {version}");
        if cluster.roster().member(self.board.me).map(|member| member.key) != Some(self.key) {
            // Signing under the new version with the old key would only make forgeries.
            self.stopper.stop(Err(format!(
                "roster version {version} gives this node another key; install it and start again"
            )));
            return Ok(());
        }
        self.mesh.set_rosters(cluster.rosters().clone());
        self.board.cluster.send_replace(cluster.clone());
        self.inboxes.tell(&Input::Cluster(cluster.clone()));
        self.inboxes.gossip.push_own(GossipJob::Announce);
        Ok(())
    }
}

/// Marks the folder as this node's, unless it is marked as another's.
fn claim(folder: &Folder, cluster: Hash, name: &str) -> anyhow::Result<()> {
    let Some(bytes) = folder.load(IDENTITY)? else {
        return Ok(folder.save(IDENTITY, &encode(&(cluster, name)))?);
    };
    let owner = match decode::<(Hash, &str)>(&bytes)? {
        (other, _) if other != cluster => "a node of another cluster",
        (_, other) if other != name => other,
        _ => return Ok(()),
    };
    bail!("{} holds the data of {owner}; give {name} a folder of its own", folder.path().display())
}
