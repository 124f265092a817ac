//! The clients' writes, and which of them the faults have left a copy.

use inquest_log::{Head, Log};
use inquest_net::Change;
use inquest_roster::{COPIES, NodeId, Signed, Time, decode};
use inquest_store::{Label, LogStore, Shelf};
use itertools::Itertools;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::Site;
use super::archive::STORE;

const CONFIRMATION_MS: u64 = 6_000;

/// Each key is put once, and dropped at most once.
pub(super) struct Write {
    pub node: NodeId,
    pub text: String,
    pub change: Change,
    pub confirmed: Option<Confirmation>,
    /// Whether a fault has destroyed its last sound copy. Copies that nodes delete do not count, and
    /// neither do disks that are replaced by the manual.
    pub is_destroyed: bool,
}

pub(super) struct Confirmation {
    pub time: Time,
    pub block: Signed<Head>,
    /// The witnesses and running notaries of that time that have kept their disks since.
    pub provers: Vec<NodeId>,
}

impl Site {
    /// Every node that records gets a new key, and now and then the drop of an old one.
    pub(super) fn write_everywhere(&mut self) {
        let first = self.writes.len();
        for node in
            self.active().into_iter().filter(|&it| self.world.is_recording(it)).collect_vec()
        {
            let own = self.writes.iter().filter(|it| it.node == node).map(|it| it.text.clone());
            let standing = own.sorted().dedup_with_count().filter(|(count, _)| *count == 1);
            let old = standing.choose(&mut self.world.rng);
            if let Some((_, text)) = old.filter(|_| self.world.rng.random_ratio(1, 4)) {
                self.write(node, text, false);
            }
            if self.world.store.is_some() && self.world.rng.random_ratio(1, 3) {
                self.churn(node);
            }
            self.write(node, format!("evict(kept, t{})", self.writes.len()), true);
        }
        self.wait(CONFIRMATION_MS, |site| {
            site.writes[first..].iter().all(|write| write.confirmed.is_some())
        });
    }

    pub(super) fn write(&mut self, node: NodeId, text: String, present: bool) {
        let (program, roster) = (self.world.cluster.latest_program(), self.world.cluster.roster());
        let change = Change { tuple: program.parse_key(&text, roster).unwrap(), present };
        self.world.host(node).application.write(vec![change.clone()], false);
        self.world.wake_application(node);
        self.writes.push(Write { node, text, change, confirmed: None, is_destroyed: false });
    }

    pub(super) fn note_confirmations(&mut self) {
        for (node, time, changes) in std::mem::take(&mut self.world.history.confirmed) {
            let Some(place) = self.writes.iter().position(|it| it.change == changes[0]) else {
                continue;
            };
            let store = self.process(node).unwrap().reaching_shelf().pages(node).unwrap();
            let head = store.head().unwrap().body;
            let log = Log::new(&head, &store);
            let block = log.position_after(time).and_then(|after| log.block_at(after - 1));
            // After a long wait for a seal, it can go to the archive at once, and the store may fail.
            let Some(Label { head: block, .. }) =
                block.ok().and_then(|it| store.any_label(it.number))
            else {
                assert!(store.archived_until() > 0);
                continue;
            };
            let notaries = self.world.cluster.rosters().duties().notaries().iter().copied();
            let notaries = notaries.filter(|&it| self.process(it).is_some());
            let provers =
                self.keepers(node).into_iter().skip(1).take(COPIES).chain(notaries).collect();
            self.writes[place].confirmed = Some(Confirmation { time, block, provers });
        }
    }

    /// Notes which writes the fault takes the last copy of, and which it brings back from a backup.
    pub(super) fn suffer(&mut self, fault: impl FnOnce(&mut Self)) {
        let before = self.holders();
        fault(self);
        let after = self.holders();
        let expired_until = self.world.store.as_ref().map(|_| self.expired_until);
        for (write, (before, after)) in self.writes.iter_mut().zip(before.iter().zip(after)) {
            // Small files expire. Such a write is then only in snapshots, whose copies are not counted.
            let has_expired = write.confirmed.iter().any(|it| Some(it.time) < expired_until);
            write.is_destroyed =
                after.is_empty() && (write.is_destroyed || !before.is_empty() || has_expired);
        }
    }

    /// For each write, the disks that have a sound copy of its block, and the store if it has one.
    pub(super) fn holders(&self) -> Vec<Vec<NodeId>> {
        let shelves = self.world.nodes().map(|node| self.shelf(node)).collect_vec();
        let holders = |write: &Write| {
            let has = |keeper: &NodeId| {
                let copy = shelves[keeper.index()].pages(write.node).zip(write.confirmed.as_ref());
                copy.is_some_and(|(copy, it)| copy.block_of(&it.block.body).is_some())
            };
            let archived =
                write.confirmed.iter().filter(|it| self.is_archived(write.node, &it.block.body));
            self.world.nodes().filter(has).chain(archived.map(|_| STORE)).collect()
        };
        self.writes.iter().map(holders).collect()
    }

    /// Logs the sealed row of the node in `INQUEST_OWNER`, and what each disk has of its log.
    pub(super) fn trace_copies(&self) {
        let Ok(owner) = std::env::var("INQUEST_OWNER") else { return };
        let owner = NodeId(owner.parse().unwrap());
        let name = |head: &Head| format!("{}#{:02x}", head.blocks - 1, head.root.0[0]);
        let runs = |store: &LogStore| {
            let end = store.head().map_or(0, |tail| tail.body.blocks);
            let sound = (0..end).map(|number| store.check(number).and(store.label(number)));
            let runs = sound.chunk_by(|it| it.as_ref().map(|label| label.head.incarnation));
            let runs = runs.into_iter().filter_map(|(_, run)| {
                let (first, last) = run.flatten().minmax_by_key(|it| it.number()).into_option()?;
                Some(format!("{}..{}", first.number(), name(&last.head.body)))
            });
            runs.collect_vec().join(" ")
        };
        if let Some(row) = self.seal().and_then(|seal| seal.row(owner)) {
            tracing::info!("sealed: {} at {:?}, {:?}", name(&row.head.body), row.holders, row.lost);
        }
        for left in self.world.cluster.rosters().left_branches(owner) {
            let head = decode::<Signed<Head>>(&left.head).unwrap();
            tracing::info!("left: {} at {:?}", name(&head.body), left.keepers);
        }
        for keeper in self.world.nodes() {
            let Some(copy) = self.shelf(keeper).pages(owner) else { continue };
            let aside = copy.heads_aside().map(|it| name(&it.body)).join(" ");
            let stubs = copy.stubs().into_keys().collect_vec();
            let left = copy.branches().map(|it| runs(&it)).collect_vec();
            tracing::info!(
                "{keeper:?} has {}; aside {aside}; left {left:?}; stubs {stubs:?}",
                runs(&copy)
            );
        }
    }

    /// On a copy of the node's disk, so that reading it tells the node nothing.
    pub(super) fn shelf(&self, node: NodeId) -> Shelf {
        let shelf = Shelf::open(&self.world.hosts[node.index()].disk.backup().folder()).unwrap();
        shelf.set_cluster(self.world.cluster.clone());
        shelf
    }
}
