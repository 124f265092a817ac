//! What is left of a node's inputs when its log is not whole.

use std::collections::BTreeMap;
use std::io;
use std::iter::successors;
use std::sync::Arc;

use inquest_check::seal::{LossKind, SealedLoss};
use inquest_log::{BlockInfo, Head, Log, Page, PageRef, PageSet, Pages, Read, Unchanged};
use inquest_roster::{Position, Rosters, Time};
use inquest_rules::Tuple;
use inquest_store::{LogStore, SignedBlock};

use super::damaged::{sound_writes, was_dropped};
use super::stranded::{Kind, LastWrites, Stranded, writes_in};
use super::verdict::{place_in, writer};
use crate::copies::is_oversize;
use crate::recorder::Recorder;

/// The writes that can still be read, back to the latest snapshot among them. A damaged page costs only
/// its own writes, and one of a snapshot not even those. A block that the sealed log is proven to lack
/// counts only for keys that no other has, whatever its date. Where nothing proves that, the later era wins.
pub(crate) struct Remnants {
    store: LogStore,
    rosters: Rosters,
    pub sealed: Head,
    /// Of the blocks that keepers have given.
    fetched: PageSet,
    blocks: BTreeMap<Place, (Option<Head>, Vec<Stranded>)>,
    /// The latest block that needs no earlier one.
    base: Option<Place>,
    /// The head before and after each block that was read, by its number.
    read: BTreeMap<u64, [Head; 2]>,
}

/// A block's era, when it closed, and how many blocks it ends. On one branch they all rise together.
type Place = (u32, Time, u64);

/// What a node goes on with, when it cannot rebuild its state.
#[derive(Default)]
pub(crate) struct Remains {
    /// The inputs and choices that stand, in the order in which they were given.
    pub standing: Vec<Tuple>,
    /// The blocks since the last snapshot that nobody gave.
    pub holes: Vec<SealedLoss>,
    pub reading: Reading,
}

/// What has been read of the log.
#[derive(Default)]
pub(crate) struct Reading {
    /// That of the furthest block.
    pub end: Position,
    /// The last write of each key, unless a snapshot has shown which keys were gone.
    pub marks: Option<Vec<Unchanged>>,
}

impl Remnants {
    pub fn read(store: &LogStore, sealed: Head, rosters: &Rosters) -> io::Result<Self> {
        let (fetched, blocks, base, read) = Default::default();
        let rosters = rosters.clone();
        let mut remnants =
            Self { store: store.clone(), rosters, sealed, fetched, blocks, base, read };
        let mut end = u64::MAX;
        store.reread()?;
        while let Some(number) = store.try_last_before(end)?.filter(|_| remnants.base.is_none()) {
            end = number;
            store.try_block(number)?.inspect(|block| remnants.add(block, Some(store)));
        }
        Ok(remnants)
    }

    /// Whether the block that ends in `head`, or one before it, can matter. It is under no later roster `version`.
    pub fn may_need(&self, head: &Head, version: u32) -> bool {
        head.blocks > 0 && Some(self.place(head, version)) > self.base
    }

    fn place(&self, head: &Head, version: u32) -> Place {
        (self.rosters.era_of(version), head.closed, head.blocks)
    }

    pub fn add_fetched(&mut self, block: &SignedBlock) {
        block.pages.iter().for_each(|page| _ = self.fetched.insert(page.clone()));
        self.add(block, None);
    }

    /// Stores the root page of the sealed head, if a keeper has given that block.
    pub fn keep_root_page(&self) -> io::Result<()> {
        let root = self.sealed.root_page().filter(|root| self.store.stored_page(root).is_none());
        let page = root.and_then(|root| self.fetched.page(&root).ok());
        self.store.keep_pages(page.map(|page| page.packed().clone()).as_slice())
    }

    /// `store` has the block, if any does.
    fn add(&mut self, block: &SignedBlock, store: Option<&LogStore>) {
        let (pages, head) = (block.page_set(), block.head());
        let version = block.label.head.roster_version;
        let Some(info) = block.outline_from(&pages).filter(|_| self.may_need(head, version)) else {
            return;
        };
        let writes = info.has_snapshot.then(|| standing_in(block, store)).flatten();
        let mut writes = writes.or_else(|| writes_in(block)).unwrap_or_default();
        place_in(&info, &mut writes, &self.rosters);
        let (place, is_left) = (self.place(head, version), self.is_left(head));
        self.read.extend((!is_left).then(|| (block.number(), [block.label.previous, *head])));
        if info.is_self_contained() && !is_left {
            (self.blocks, self.base) = (self.blocks.split_off(&place), Some(place));
        }
        self.blocks.extend((!writes.is_empty()).then_some((place, (Some(*head), writes))));
    }

    /// Whether the pages so far prove that it is on another branch than the sealed head.
    fn is_left(&self, head: &Head) -> bool {
        let mut heads = [head, &self.sealed];
        heads.sort_by_key(|it| it.blocks);
        let [shorter, longer] = heads;
        shorter.blocks > 0 && Log::new(longer, self).begins_with(shorter) == Ok(false)
    }

    /// The heads before and after each run of blocks up to the sealed one that nobody has whole, the latest first.
    pub fn holes(&self) -> Vec<(Head, Head)> {
        let (mut holes, mut end) = (Vec::new(), self.sealed);
        let base = self.base.map_or(0, |(.., blocks)| blocks);
        let read = self.read.range(..self.sealed.blocks).rev().map(|(_, heads)| *heads);
        for [previous, head] in read.chain([[Head::EMPTY; 2]]) {
            holes.extend((base.max(head.blocks) < end.blocks).then_some((head, end)));
            end = previous;
        }
        holes
    }

    pub fn remains(mut self) -> Remains {
        let (sealed, holes, mut blocks) =
            (self.sealed, self.holes(), std::mem::take(&mut self.blocks));
        let base = self.base.map_or(0, |(.., blocks)| blocks);
        for (start, end) in &holes {
            let mut sound = sound_writes(&self, [sealed, *end], start.blocks.max(base)..end.blocks);
            sound.iter_mut().for_each(|(info, writes)| place_in(info, writes, &self.rosters));
            let place =
                |it: &BlockInfo| (self.rosters.era_of(it.roster_version), it.closed, it.number + 1);
            blocks.extend(sound.into_iter().map(|(it, writes)| (place(&it), (None, writes))));
        }
        let mut last_writes = LastWrites::default();
        let mut blocks = Vec::from_iter(blocks.into_values().rev());
        blocks.sort_by_cached_key(|(head, _)| head.is_some_and(|head| self.is_left(&head)));
        blocks.into_iter().for_each(|(_, writes)| last_writes.add_earlier(writes));
        let log = Log::new(&sealed, &self);
        let lost_until = holes.first().map_or(0, |(_, end)| end.end);
        let stands = |write: &Stranded| {
            write.present && !(write.position < lost_until && was_dropped(write, &log))
        };
        let last_writes = last_writes.in_order();
        let reading = Reading {
            end: self.read.values().map(|[_, head]| head.end).max().unwrap_or(0),
            marks: self.base.is_none().then(|| last_writes.iter().map(Stranded::mark).collect()),
        };
        let standing = last_writes.into_iter().filter(stands);
        let loss = |&(start, end): &(Head, Head)| SealedLoss {
            kind: LossKind::Blocks,
            from: start.closed.min(end.closed),
            until: end.closed,
            blocks: (start.blocks, end.blocks),
        };
        Remains {
            standing: standing.map(|write| write.tuple).collect(),
            holes: holes.iter().map(loss).collect(),
            reading,
        }
    }
}

impl Pages for Remnants {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.fetched.page(reference).or_else(|_| self.store.page(reference))
    }
}

/// The inputs and choices in a block's snapshot. `store` has the block, if any does.
pub(super) fn standing_in(block: &SignedBlock, store: Option<&LogStore>) -> Option<Vec<Stranded>> {
    let (pages, head) = (block.page_set(), block.head());
    let log = Log::new(head, &pages);
    let mut writes = Vec::new();
    // Its copy of the last write that changed nothing may be of a key that has gone since.
    for record in log.snapshot_before(head.end).ok()?.records {
        writes.extend(Stranded::of(record.ok()?));
    }
    let owed = store.map_or_else(|| owed_at(&log), |it| owed_at(&Log::new(head, it)));
    writes.extend(owed.unwrap_or_default());
    writes.iter_mut().for_each(|write| write.kind = Kind::Standing);
    Some(writes)
}

/// The choices that wait at the end of a log. A snapshot says only where they are listed.
fn owed_at(log: &Log) -> Read<Vec<Stranded>> {
    let Head { end, closed, .. } = *log.head();
    let Some(last) = log.version(&Unchanged::index_key(), end)? else { return Ok(Vec::new()) };
    let since = Unchanged::owed_since(&log.record(last.position)?.entry).flatten().unwrap_or(end);
    let owed = Unchanged::owed_in(log, since..end)?.into_values();
    Ok(owed.map(|choice| Stranded::unchanged(end, closed, choice)).collect())
}

/// If the node has gone back to `resumed` to get rid of an oversize block, gives the writes of the
/// blocks that it has left. They cannot wait for a [`Salvage`](super::Salvage): the next block has
/// the same snapshot to take, and it fits only with what the operator has dropped since. Says whether
/// there were any such blocks, whose history is then a gap.
pub(crate) fn carry_past_oversize(
    store: &LogStore,
    rosters: &Rosters,
    resumed: &Head,
    recorder: &mut Recorder,
) -> bool {
    let follows = |block: &SignedBlock| block.label.previous == *resumed && is_oversize(block);
    if !store.blocks_aside(resumed.blocks).any(|block| follows(&block)) {
        return false;
    }
    let latest = store.ends_aside().into_iter().map(|end| end.body).max_by_key(|end| end.closed);
    let before = |block: &SignedBlock| {
        (block.number() > resumed.blocks).then(|| store.block_of(&block.label.previous))?
    };
    let mut last_writes = LastWrites::default();
    for block in successors(latest.and_then(|end| store.block_of(&end)), before) {
        let previous = store.label_of(&block.label.previous).map(|it| it.head);
        let writer = writer(&block.label.head, previous.as_ref(), rosters);
        let mut writes = writes_in(&block).unwrap_or_default();
        writes.iter_mut().for_each(|write| write.place(writer));
        last_writes.add_earlier(writes);
    }
    for write in last_writes.in_order() {
        recorder.restore_at_start(&write);
    }
    true
}

#[cfg(test)]
mod tests {
    use inquest_log::{Entry, Packer, Record};
    use inquest_roster::{
        Era, Incarnation, Member, NodeId, Roster, SecretKey, Signed, Standing, Timing,
    };
    use inquest_rules::{Cause, Event, Program};
    use inquest_store::{Label, MemoryDisk, Shelf};

    use super::*;

    #[test]
    fn a_block_of_a_left_branch_overturns_no_sealed_write_although_its_date_is_later() {
        let sealed = branch(0, &[("cost(0, 1)", 10), ("cost(1, 9)", 20)]);
        let left = branch(0, &[("cost(0, 1)", 10), ("cost(1, 7)", 30), ("cost(2, 7)", 40)]);
        let found = left.iter().rev().chain(sealed.iter().rev());
        assert_eq!(
            standing(&sealed[1], found),
            ["cost(0, 1)", "cost(1, 9)", "cost(2, 7)"].map(tuple)
        );
    }

    /// The clocks were behind after a restore.
    #[test]
    fn of_two_branches_that_nothing_links_to_the_sealed_head_the_later_era_wins() {
        let sealed = branch(
            1,
            &[("cost(0, 1)", 10), ("cost(1, 9)", 20), ("cost(3, 9)", 25), ("cost(4, 9)", 26)],
        );
        let left = branch(0, &[("cost(0, 1)", 10), ("cost(1, 7)", 30)]);
        assert_eq!(standing(&sealed[3], [&left[1], &sealed[1]]), [tuple("cost(1, 9)")]);
    }

    /// Version 1 begins an era.
    fn rosters() -> Rosters {
        let (root, key) = (SecretKey::from_seed([0; 32]), SecretKey::from_seed([1; 32]).public());
        let (name, address) = ("r-0".into(), "host:1".into());
        let nodes = [Member { name, key, address, standing: Standing::Active }].into();
        let (program, timing) = ("input cost(to: int -> cost: int).".to_owned(), Timing::default());
        let first = Roster { version: 0, nodes, operators: vec![], program, timing };
        let (height, time, horizon, table, unheard) = Default::default();
        let era = Some(Era { height, time, horizon, table, unheard });
        Rosters::found(&root, first)
            .unwrap()
            .extended_recovering(&root, era, vec![], vec![])
            .unwrap()
    }

    fn tuple(text: &str) -> Tuple {
        let rosters = rosters();
        Program::parse(&rosters.latest().program)
            .unwrap()
            .parse_tuple(text, rosters.latest())
            .unwrap()
    }

    /// A block for each write, at its time.
    fn branch(roster_version: u32, writes: &[(&str, u64)]) -> Vec<SignedBlock> {
        let mut packer = Packer::new();
        let block = |&(text, time): &(_, u64)| {
            let (previous, incarnation) = (packer.head(), Incarnation::default());
            let event = Event { tuple: tuple(text), present: true, cause: Cause::Input };
            let (position, entry) = (previous.end, Entry::Event { event, note: None });
            packer.push(&Record { position, time: Time(time), step: position, entry });
            let block = packer.close(Time(time), incarnation, roster_version);
            let (signer, body, signature) = (NodeId(0), block.head, Default::default());
            let head = Signed { signer, roster_version, incarnation, body, signature };
            SignedBlock { label: Label { head, previous }, pages: block.pages }
        };
        writes.iter().map(block).collect()
    }

    fn standing<'a>(
        sealed: &SignedBlock,
        found: impl IntoIterator<Item = &'a SignedBlock>,
    ) -> Vec<Tuple> {
        let store = Shelf::open(&MemoryDisk::new(0).folder()).unwrap().log(NodeId(0)).unwrap();
        let mut remnants = Remnants::read(&store, *sealed.head(), &rosters()).unwrap();
        found.into_iter().for_each(|block| remnants.add_fetched(block));
        remnants.remains().standing
    }
}
