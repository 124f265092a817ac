//! Gets later roster versions for a starting node whose roster has never heard of its key.
//!
//! A node on an empty disk has only the roster that it was deployed with, and its key may have been rotated
//! since. Its peers list the new key, so it asks those that it knows, and takes offers from the others.
//! It signs nothing meanwhile.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use bytes::Bytes;
use inquest_net::{Call, Former, Handler, Lane, Mesh};
use inquest_roster::{Amendment, NodeId, Rosters, SecretKey, encode};
use rand::seq::IndexedRandom;

use crate::gossip::Gossip;
use crate::start::{Network, host};
use crate::{Config, bounded};

const ASK_PERIOD: Duration = Duration::from_millis(500);
const ASKED_AT_ONCE: usize = 8;
/// Once it has reached so many peers, or most of them, it gives them this long to list its key.
const ENOUGH_PEERS: usize = 16;
const PATIENCE: Duration = Duration::from_secs(5);
const MAX_QUEUED: usize = 64;

enum Heard {
    Reached(NodeId),
    Versions(u32, Vec<Amendment>),
}

struct Listener(SyncSender<Heard>);

/// Returns once the chain gives `key` to `me`, or the peers have no such version.
pub(super) fn until_listed(
    config: &Config,
    mut rosters: Rosters,
    me: NodeId,
    key: &SecretKey,
) -> anyhow::Result<Rosters> {
    tracing::warn!(
        "not recording: {} is not the key that roster version {} lists for {}, so it is waiting for a later \
         version from its peers",
        config.key.display(),
        rosters.latest().version,
        config.name,
    );
    let network = Network::new("network")?;
    let _within = network.handle().enter();
    let (sender, heard) = sync_channel(MAX_QUEUED);
    let mesh = Mesh::new(key.clone(), rosters.clone(), 0, Arc::new(Listener(sender)))?;
    let listener = host::listen(config.listen, &rosters.latest().nodes[me.index()].address)?;
    tokio::spawn(mesh.clone().listen(listener));

    let (mut reached, mut ask_at, mut give_up_at) = (BTreeSet::new(), Instant::now(), None);
    while rosters.latest().nodes[me.index()].key != key.public()
        && give_up_at.is_none_or(|at| Instant::now() < at)
    {
        if ask_at <= Instant::now() {
            ask_at = Instant::now() + ASK_PERIOD;
            let peers = ask(&mesh, &rosters, me);
            if reached.len() >= ENOUGH_PEERS.min(peers / 2 + 1).min(peers) {
                give_up_at.get_or_insert(Instant::now() + PATIENCE);
            }
        }
        match heard.recv_timeout(ASK_PERIOD) {
            Ok(Heard::Reached(peer)) => _ = reached.insert(peer),
            Ok(Heard::Versions(known, versions)) => {
                if let Ok(longer) = rosters.amended_after(known, &versions)
                    && longer.supersedes(&rosters)
                {
                    mesh.set_rosters(longer.clone(), 0);
                    (rosters, ask_at, give_up_at) = (longer, Instant::now(), None);
                }
            }
            Err(_) => {}
        }
    }
    Ok(rosters)
}

/// Asks some of the active peers, and returns how many there are.
fn ask(mesh: &Mesh, rosters: &Rosters, me: NodeId) -> usize {
    let roster = rosters.latest();
    let nodes = roster.members().map(|(node, _)| node);
    let peers: Vec<_> = nodes.filter(|&it| it != me && roster.is_active(it)).collect();
    for &peer in peers.choose_multiple(&mut rand::rng(), ASKED_AT_ONCE) {
        mesh.send(peer, Lane::Gossip, encode(&Gossip::WantAfter(roster.version)).into());
    }
    peers.len()
}

impl Handler for Listener {
    fn message(&self, _: NodeId, lane: Lane, message: Bytes) -> bool {
        match (lane == Lane::Gossip).then(|| bounded::decode(&message)).flatten() {
            Some(Gossip::Amendments(known, versions)) => {
                self.0.try_send(Heard::Versions(known, versions)).is_ok()
            }
            _ => true,
        }
    }

    fn message_of_former(&self, _: NodeId, _: Former, _: Lane, _: Bytes) -> bool {
        true
    }

    fn connected(&self, peer: NodeId) {
        let _ = self.0.try_send(Heard::Reached(peer));
    }

    fn call(&self, _: Call) {}

    fn offered(&self, offer: Bytes) {
        if let Some((known, versions)) = bounded::decode(&offer) {
            let _ = self.0.try_send(Heard::Versions(known, versions));
        }
    }
}
