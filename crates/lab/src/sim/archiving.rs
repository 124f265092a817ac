//! What a node's threads do about the archive, once a second and with no time passing.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use inquest_archive::memory::Store;
use inquest_archive::{Anchor, Archive, Archivist, Duty, Objects, Reader, retrievers};
use inquest_log::Head;
use inquest_proto::Input;
use inquest_proto::copies::Wholeness;
use inquest_roster::{NodeId, Time};
use inquest_store::Shelf;
use rand::Rng;

use super::host::Process;
use super::world::World;

pub(super) const REST_MS: u64 = 1_000;
const SEAL_EVERY_MS: u64 = 10_000;

/// The one store of a world.
pub(super) struct ObjectStore {
    pub objects: Arc<Store>,
    /// What [`World::now`] was when a node last turned to it.
    now: Arc<AtomicU64>,
    /// It stands for time 0.
    origin: Instant,
}

pub(super) struct Archiving {
    archivist: Archivist,
    anchor: Anchor,
    reader: Reader,
    next_seal: Time,
}

impl ObjectStore {
    #[cfg(test)]
    pub fn new() -> Self {
        Self { objects: Arc::default(), now: Arc::default(), origin: Instant::now() }
    }

    fn clock(&self) -> impl Fn() -> Instant + Send + Sync + use<> {
        let (origin, now) = (self.origin, self.now.clone());
        move || origin + Duration::from_millis(now.load(Relaxed))
    }
}

impl Process {
    /// As questions read it.
    pub fn reaching_shelf(&self) -> Shelf {
        let reader = self.archiving.as_ref().map(|it| Arc::new(it.reader.clone()));
        reader.map_or_else(|| self.node.shelf.clone(), |it| self.node.shelf.reaching(it))
    }
}

impl World {
    /// One round of the archivist and of the anchor.
    pub fn tend_archive(&mut self, me: NodeId) {
        let (now, mut inputs) = (self.now, Vec::new());
        let Some(instant) = self.open_archive(me) else { return };
        let host = &mut self.hosts[me.index()];
        let Some(Process { archiving: Some(work), node, seal, seen, status, .. }) =
            &mut host.process
        else {
            return;
        };
        let rosters = host.cluster.rosters();
        let tell = |found| inputs.push(Input::Archived(found));
        _ = work.anchor.tend(seen.as_ref(), rosters, tell);
        for store in node.shelf.logs() {
            let row = seal.as_ref().and_then(|it| it.row(store.owner()));
            let is_whole = |head: &Head| {
                let (now, lost) = (status.seal_time.max(head.closed), row.map(|it| &it.lost[..]));
                Wholeness::of(&store, head, rosters, now, lost.unwrap_or(&[])) == Wholeness::Whole
            };
            let duty = Duty::of((me, store.owner()), (seal.as_ref(), rosters), &is_whole);
            while work.archivist.tend(&store, &duty, instant) {}
        }
        if work.archivist.outlook().wants_seal && work.next_seal <= now {
            work.next_seal = now.plus_ms(SEAL_EVERY_MS);
            inputs.push(Input::WantSeal);
        }
        work.reader.age();
        inputs.into_iter().for_each(|input| self.tell(me, input));
    }

    /// Has a node take back what only the archive has, as `recover` and `accept-loss` do first.
    #[cfg_attr(not(test), expect(dead_code))]
    pub fn retrieve(&mut self, me: NodeId) -> io::Result<()> {
        self.open_archive(me);
        let host = &mut self.hosts[me.index()];
        let Some(Process { archiving: Some(work), node, .. }) = &mut host.process else {
            return Err(io::Error::other("it does not run, or its roster names no archive"));
        };
        let rosters = host.cluster.rosters();
        let owners = rosters.latest().members().map(|it| it.0);
        let owners = owners.filter(|&owner| retrievers(owner, rosters).contains(&me));
        let stores = owners.map(|owner| node.shelf.log(owner)).collect::<io::Result<Vec<_>>>()?;
        work.archivist.retrieve(&stores, rosters)
    }

    /// Gives the time, if the node runs and its roster names the archive.
    fn open_archive(&mut self, me: NodeId) -> Option<Instant> {
        let (store, host) = (self.store.as_ref()?, &mut self.hosts[me.index()]);
        let rosters = host.cluster.rosters();
        let process = host.process.as_mut().filter(|_| rosters.archive().is_some())?;
        store.now.store(self.now.0, Relaxed);
        let work = process.archiving.get_or_insert_with(|| {
            let objects: Arc<dyn Objects> = store.objects.clone();
            let archive = Archive::new(move || Ok(objects.clone()));
            let archive = Arc::new(archive.simulated(self.rng.random(), store.clock()));
            let reader = Reader::new(archive.clone(), rosters.clone());
            let (archivist, anchor) =
                (Archivist::new(me, reader.clone()), Anchor::new(me, archive));
            Archiving { archivist, anchor, reader, next_seal: Time(0) }
        });
        work.reader = work.reader.under(rosters.clone());
        process.node.shelf.set_archive(Arc::new(work.reader.clone()));
        Some(store.clock()())
    }
}
