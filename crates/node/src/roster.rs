//! The roster chain at a node: which one it starts with, and how it takes a longer one.

mod fetch;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, bail};
use inquest_check::Cluster;
use inquest_net::Mesh;
use inquest_proto::Input;
use inquest_roster::{Amendment, Format, NodeId, PublicKey, Rosters, SecretKey, decode, encode};
use inquest_store::Folder;
use parking_lot::Mutex;

use crate::board::Board;
use crate::inboxes::{GossipJob, Inboxes};
use crate::stop::Stopper;
use crate::{Config, identity};

const SAVED: &str = "roster";
const SEALED: &str = "sealed-version";

/// All that has to hear of a new roster.
pub(crate) struct Adopter {
    pub board: Arc<Board>,
    pub key: PublicKey,
    pub folder: Folder,
    pub mesh: Mesh,
    pub inboxes: Arc<Inboxes>,
    /// Held while the roster changes.
    pub progress: Mutex<Progress>,
    pub stopper: Stopper,
}

/// How far the disk has followed what the node knows.
pub(crate) struct Progress {
    /// The longest chain that the node has seen. It says who may connect, even on a full disk.
    known: Arc<Cluster>,
    /// The part of it that a restart would find. The node signs nothing under a later version that
    /// it learns while it runs.
    saved_version: u32,
    pub sealed_version: u32,
    is_failing: bool,
}

/// The longer of the configured chain and the one that the node last adopted, and the node's place
/// in it. Refuses a data folder or a key that is another node's.
pub(crate) fn load(
    config: &Config,
    configured: Rosters,
    folder: &Folder,
    key: &SecretKey,
) -> anyhow::Result<(Arc<Cluster>, NodeId, Progress)> {
    let saved = folder.load(SAVED)?.and_then(|bytes| String::from_utf8(bytes).ok());
    let saved = saved.and_then(|text| Rosters::from_json(&text).ok());
    let is_part = |saved: &&Rosters| saved.cluster() == configured.cluster();
    let saved_version = saved.as_ref().filter(is_part).map_or(0, |saved| saved.latest().version);
    let mut rosters = match saved {
        Some(saved) if saved.extends(&configured) => saved,
        Some(saved) if saved.cluster() == configured.cluster() && !configured.extends(&saved) => {
            bail!(
                "{} and the roster that this node last ran with have different versions under one \
                 number; give it the cluster's own, and an empty data folder if it ran with another",
                config.roster.display()
            )
        }
        _ => configured,
    };
    let me = rosters.latest().find(&config.name).context("`name` is not in the roster")?;
    if !rosters.versions().any(|roster| roster.members().any(|(_, it)| it.key == key.public())) {
        rosters = fetch::until_listed(config, rosters, me, key)?;
    }
    let key = key.public();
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
    identity::claim(folder, rosters.cluster(), &config.name)?;
    let sealed = folder.load(SEALED).ok().flatten().and_then(|bytes| decode(&bytes).ok());
    let (known, sealed_version) = (Arc::new(Cluster::new(rosters)?), sealed.unwrap_or(0));
    Ok((known.clone(), me, Progress { known, saved_version, sealed_version, is_failing: false }))
}

impl Adopter {
    pub fn cluster(&self) -> Arc<Cluster> {
        self.board.cluster()
    }

    pub fn known(&self) -> Rosters {
        self.progress.lock().known.rosters().clone()
    }

    /// The part of the chain that would outlast a restart.
    pub fn saved(&self) -> Rosters {
        let progress = self.progress.lock();
        progress.known.rosters().up_to(progress.saved_version).expect("it is part of the chain")
    }

    /// Takes the versions that follow version `known`, if the cluster's root has signed them.
    pub fn amend(&self, known: u32, amendments: &[Amendment]) -> Result<(), String> {
        self.take(self.known().amended_after(known, amendments).map_err(|error| error.to_string())?)
    }

    /// Saves what is not yet saved, and goes by it. Call it again after a while if it fails.
    pub fn settle(&self) -> Result<(), String> {
        let progress = &mut *self.progress.lock();
        let outcome = self.save_chain(progress).and(self.save_handover(progress));
        let had_failed = std::mem::replace(&mut progress.is_failing, outcome.is_err());
        if let (Err(error), false) = (&outcome, had_failed) {
            tracing::error!("cannot save the roster, and keeps trying: {error}");
        }
        outcome.map_err(|error| format!("it cannot save the roster: {error}"))
    }

    fn take(&self, offered: Rosters) -> Result<(), String> {
        let mut progress = self.progress.lock();
        if offered.supersedes(progress.known.rosters()) {
            progress.known = Arc::new(Cluster::new(offered).map_err(|error| error.to_string())?);
            let roster = progress.known.roster();
            if roster.member(self.board.me).map(|member| member.key) != Some(self.key) {
                // Signing under the new version with the old key would only make forgeries.
                let (version, saved) = (roster.version, self.write_chain(&mut progress));
                self.stopper.stop(Err(format!(
                    "roster version {version} gives this node another key; install it and start again"
                )));
                return saved.map_err(|error| error.to_string());
            }
            self.admit(&progress);
            if progress.known.rosters().format() == Format::First {
                return Err(
                    "a roster in format 1 is read-only; run `inquest roster upgrade`".into()
                );
            }
        } else if !progress.known.rosters().extends(&offered) {
            return Err(format!(
                "that roster does not continue this node's, which is at version {}",
                progress.known.roster().version
            ));
        }
        drop(progress);
        self.settle()
    }

    fn admit(&self, progress: &Progress) {
        let sealed = self.board.sealed_version.load(SeqCst);
        self.mesh.set_rosters(progress.known.rosters().clone(), sealed);
    }

    fn write_chain(&self, progress: &mut Progress) -> io::Result<()> {
        self.folder.save(SAVED, progress.known.rosters().to_json().as_bytes())?;
        progress.saved_version = progress.known.roster().version;
        Ok(())
    }

    fn save_chain(&self, progress: &mut Progress) -> io::Result<()> {
        let (cluster, version) = (progress.known.clone(), progress.known.roster().version);
        // Versions of the first format only lead up to later ones, which may come in the next page.
        let is_usable = cluster.rosters().format() > Format::First
            || version == self.cluster().roster().version;
        if is_usable && progress.saved_version < version && self.stopper.outcome().is_none() {
            self.write_chain(progress)?;
            if self.cluster().roster().version < version {
                tracing::info!("adopted roster version {version}");
                self.board.cluster.send_replace(cluster.clone());
                self.inboxes.tell(&Input::Cluster(cluster));
                self.inboxes.gossip.push_own(GossipJob::Announce);
            }
        }
        Ok(())
    }

    /// Saved so that a restart does not let former notaries connect again.
    fn save_handover(&self, progress: &mut Progress) -> io::Result<()> {
        let sealed = self.board.sealed_version.load(SeqCst);
        if progress.sealed_version < sealed {
            self.admit(progress);
            self.folder.save(SEALED, &encode(&sealed))?;
            progress.sealed_version = sealed;
        }
        Ok(())
    }
}
