//! The archive of a site: files of a few blocks, and a store that fails or lies.

use std::ops::Range;

use bytes::Bytes;
use inquest_archive::memory::Fault;
use inquest_archive::{cluster_folder, retrievers};
use inquest_log::Head;
use inquest_net::Change;
use inquest_roster::{Archive, NodeId};
use inquest_store::{Catalog, Receipt};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Site;
use crate::sim::setup::root_key;

pub(super) const FILE_BLOCKS: u64 = 8;
/// Stands for the store among those that hold a block.
pub(super) const STORE: NodeId = NodeId(u16::MAX);
const HOT_MS: u64 = 8_000;
/// Long enough for a file to be due, and for its keepers to take their turns.
const AGEING_MS: u64 = 30_000;
const CHURNED: &str = "evict(churned, t)";

impl Site {
    /// `roster archive`, unless the roster has one.
    pub(super) fn name_the_archive(&mut self) {
        let rosters = self.world.cluster.rosters();
        if rosters.archive().is_none() && self.has_quorum_in(rosters) {
            let archive = Archive { url: "s3://logs".into(), hot_ms: HOT_MS };
            self.world.spread(rosters.archiving(&root_key(), archive).unwrap());
            self.await_the_roster();
        }
    }

    /// Until the writes so far are due for the archive.
    pub(super) fn age(&mut self) {
        self.run(FILE_BLOCKS * 1_000);
        self.active().into_iter().for_each(|node| self.churn(node));
        self.run(AGEING_MS);
    }

    /// Logs enough records for a snapshot.
    pub(super) fn churn(&mut self, node: NodeId) {
        let (program, roster) = (self.world.cluster.latest_program(), self.world.cluster.roster());
        let tuple = program.parse_key(CHURNED, roster).unwrap();
        let change = |number| Change { tuple: tuple.clone(), present: number % 2 == 0 };
        if self.world.is_recording(node) {
            self.world.host(node).application.write((0..256).map(change).collect(), false);
            self.world.wake_application(node);
        }
    }

    /// From now on, one of `rarity` requests meets one of these faults. None does if there are none.
    pub(super) fn spoil_the_store(&mut self, faults: &[Fault], rarity: Range<u64>) {
        let Some(store) = &self.world.store else { return };
        let fault = faults.choose(&mut self.world.rng).copied();
        store.objects.fail_from_now(fault);
        store.objects.state().rarity = self.world.rng.random_range(rarity);
        tracing::info!("the store has {fault:?}, in one of {}", store.objects.state().rarity);
    }

    /// Nodes ask again after as long as they have been asking in vain.
    pub(super) fn mend_the_store(&mut self) {
        let has_failed = self.world.store.iter().any(|it| it.objects.state().faults.is_some());
        self.spoil_the_store(&[], 1..2);
        self.does_without_archive = false;
        let lied_ms = self.first_lie.take().map_or(0, |it| self.world.now.ms_since(it));
        self.run(lied_ms + if has_failed { 2 * AGEING_MS } else { AGEING_MS });
    }

    /// What `recover` and `accept-loss` do first, for `only` that log or for all. Whether they go on.
    pub(super) fn retrieve(&mut self, only: Option<NodeId>) -> bool {
        let cluster = self.world.cluster.clone();
        if cluster.rosters().archive().is_none()
            || only.is_some_and(|it| self.world.is_recording(it))
        {
            return true;
        }
        self.running().into_iter().for_each(|node| self.world.hand_roster(node, 0));
        self.run(0);
        let owners = self.world.nodes().filter(|&owner| only.is_none_or(|it| it == owner));
        let mut logs = Vec::from_iter(owners.map(|owner| retrievers(owner, cluster.rosters())));
        logs.iter_mut().for_each(|witnesses| witnesses.retain(|&it| self.process(it).is_some()));
        let mut done = Vec::from_iter(self.world.nodes().filter(|it| logs.concat().contains(it)));
        done.retain(|&node| self.world.retrieve(node).is_ok());
        // The command takes some time, and `accept-loss` goes by what the node has heard since.
        self.run(2_000);
        let is_settled = |witnesses: &Vec<NodeId>| {
            witnesses.iter().filter(|it| done.contains(it)).count() >= witnesses.len().clamp(1, 2)
        };
        self.does_without_archive || logs.iter().all(is_settled)
    }

    /// Whether the store has a sound copy of the block that ends in `head`.
    pub(super) fn is_archived(&self, owner: NodeId, head: &Head) -> bool {
        let (Some(store), rosters) = (&self.world.store, self.world.cluster.rosters()) else {
            return false;
        };
        let log = format!("{}/{}", cluster_folder(rosters), rosters.latest().name(owner));
        let (state, number) = (store.objects.state(), head.blocks - 1);
        let folder = |part| format!("{log}/{part}/{:08}", number / FILE_BLOCKS);
        let part = |bytes: &Bytes, it: Range<u64>| {
            bytes.get(it.start as usize..it.end as usize).map(Bytes::copy_from_slice)
        };
        let block_in = |stub: &Option<Bytes>| {
            let (receipt, catalog) = Receipt::split(stub.as_ref()?)?;
            let piece = state.objects.get(&format!("{}/{}.0", folder("blocks"), receipt.copy))?;
            let frame = Catalog(&|range| part(&catalog, range), FILE_BLOCKS).frame(number)?;
            frame.block(&|range| part(piece.last()?.as_ref()?, range))
        };
        let stubs = state.objects.range(folder("catalogs") + "/"..folder("catalogs") + "0");
        stubs.filter_map(|(_, all)| block_in(all.last()?)).any(|block| block.head() == head)
    }
}
