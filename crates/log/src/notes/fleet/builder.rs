//! Makes the next head of the log: a pure function of the last, and of the heads that a seal takes.

use std::collections::BTreeSet;
use std::sync::Arc;

use inquest_roster::{Hash, NodeId, Roster, Time};
use serde::{Deserialize, Serialize};

use super::account::{Account, Arrival, Facts, Filing, Limits};
use super::contents::{self, Below, Head, Item, Times};
use super::entry::{self, Entry};
use super::tree::{MALFORMED, Part, Tree, Writer};
use super::{Volume, VolumeRef};
use crate::notes::NotesPage;
use crate::{Log, Packed, PageRef, PageSet, Read};

/// A run is merged with the next unless it has twice its bytes, and these.
const MIN_RUN_BYTES: usize = 2 << 10;
/// A segment ends once its changes take as much as its snapshot, and this.
const MIN_CHANGES_BYTES: usize = 4 << 10;
const OWN_PAGES: &str = "the builder has written or read these pages";

/// The open segment, as of one seal. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Builder {
    times: Times,
    /// None before the log's first seal.
    head: Option<Tree>,
    snapshot: Option<Tree>,
    runs: Vec<Tree>,
    contents: Option<Tree>,
    volume: Option<VolumeRef>,
    /// By node. None until it has a row.
    accounts: Arc<Vec<Option<Account>>>,
    /// By node: what its entries add up to.
    filed: Arc<Vec<Arc<Facts>>>,
}

/// A builder as it is saved and sent. It means nothing until [`Builder::checked`] passes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    trees: Vec<Arc<[Packed]>>,
    accounts: Arc<Vec<Option<Account>>>,
}

/// A seal in the making.
#[derive(Clone, Copy, Debug)]
pub struct Round {
    pub height: u64,
    pub time: Time,
    /// Since the seal before.
    pub elapsed_ms: u64,
    /// That of the seal before.
    pub horizon: Time,
    pub limits: Limits,
}

impl Round {
    /// Every node has brought its notes up to here, or lags.
    pub(super) fn settled(&self) -> Time {
        self.horizon.plus_ms(1).minus_ms(self.limits.late_ms)
    }
}

impl Builder {
    /// For a log that begins after a seal with this horizon.
    pub fn new(horizon: Time) -> Self {
        let since = if horizon == Time(0) { horizon } else { horizon.plus_ms(1) };
        Self {
            times: Times { since, start: horizon, end: None },
            head: None,
            snapshot: None,
            runs: Vec::new(),
            contents: None,
            volume: None,
            accounts: Arc::default(),
            filed: Arc::default(),
        }
    }

    /// The builder that wrote `head`. Former notaries can sign any head, so none may lead to a panic.
    pub fn checked(head: PageRef, carried: &Carried) -> Read<Self> {
        let pages: PageSet = carried.trees.iter().flat_map(|tree| tree.iter().cloned()).collect();
        let mut seen = BTreeSet::new();
        let mut read = |top| Tree::read(&pages, top, &mut seen);
        let head = read(head)?;
        let Head { times, snapshot, runs, contents, volume, accounts } = head.value(Part::Head)?;
        let mut builder = Self {
            times,
            head: Some(head),
            snapshot: snapshot.map(&mut read).transpose()?,
            runs: runs.into_iter().map(&mut read).collect::<Read<_>>()?,
            contents: contents.map(read).transpose()?,
            volume,
            accounts: carried.accounts.clone(),
            filed: Arc::default(),
        };
        builder.items()?;
        let is_sound = builder.accounts.iter().flatten().all(Account::is_sound);
        if !is_sound || builder.hash_of_accounts() != accounts || builder.carried() != *carried {
            return Err(MALFORMED);
        }
        // Node by node, since a large fleet's facts are too many for the processor's caches.
        let mut said = vec![Vec::new(); builder.accounts.len()];
        for entry in entries_of(builder.snapshot.iter().chain(&builder.runs))? {
            let own = said.get_mut(entry.node.index()).ok_or(MALFORMED)?;
            own.extend((!entry.is_lag()).then_some((entry.topic, entry.value)));
        }
        builder.filed = Arc::new(said.into_iter().map(|it| Arc::new(Facts::after(it))).collect());
        Ok(builder)
    }

    /// The builder after a seal, with the volume that this adds if it closes a segment. `ends` says
    /// where each head of the seal before ends.
    pub fn next(
        &self,
        round: &Round,
        ends: impl IntoIterator<Item = (NodeId, Time)>,
        arrivals: &[Arrival],
    ) -> (Self, Option<Volume>) {
        let mut next = self.clone();
        let mut entries = next.file(round, ends, arrivals);
        let mut out = Writer { height: round.height, pages: Vec::new() };
        let end = self.times.end.filter(|&end| end <= round.settled());
        let volume = end.map(|end| next.close(end, &mut entries, &mut out));
        next.add_run(entries, &mut out);
        let least_bytes = next.snapshot.as_ref().map_or(0, |it| it.bytes).max(MIN_CHANGES_BYTES);
        let is_old = round.time.ms_since(next.times.start) >= round.limits.min_segment_ms;
        let is_large = next.open_bytes() >= round.limits.open_bytes / 2;
        if is_large || is_old && next.open_bytes() >= least_bytes {
            next.times.end.get_or_insert(round.time.max(next.times.start.plus_ms(1)));
        }
        let is_same = out.pages.is_empty()
            && (next.times.end, &next.accounts) == (self.times.end, &self.accounts);
        if !is_same || next.head.is_none() {
            next.head = Some(out.single(Part::Head, &next.as_head()));
        }
        (next, volume)
    }

    /// What its seal names. None before the first.
    pub fn head(&self) -> Option<PageRef> {
        self.head.as_ref().map(|head| head.top)
    }

    pub fn last_volume(&self) -> Option<VolumeRef> {
        self.volume
    }

    /// The pages of the open segment, the head and the contents. Each list has ids in a row, and ends with
    /// the page that is given beside it.
    pub fn pages(&self) -> impl Iterator<Item = (PageRef, &Arc<[Packed]>)> {
        let single = [&self.head, &self.contents, &self.snapshot].into_iter().flatten();
        single.chain(&self.runs).map(|tree| (tree.top, &tree.pages))
    }

    pub fn carried(&self) -> Carried {
        let trees = self.pages().map(|(_, pages)| pages.clone()).collect();
        Carried { trees, accounts: self.accounts.clone() }
    }

    /// The nodes that lag now.
    pub fn lagging(&self) -> impl Iterator<Item = NodeId> {
        let all = (0..=u16::MAX).map(NodeId).zip(self.accounts.iter());
        all.filter(|(_, it)| it.as_ref().is_some_and(Account::lags)).map(|(node, _)| node)
    }

    fn file(
        &mut self,
        round: &Round,
        ends: impl IntoIterator<Item = (NodeId, Time)>,
        arrivals: &[Arrival],
    ) -> Vec<Entry> {
        let (floor, open_bytes) = (self.times.start.plus_ms(1), self.open_bytes());
        let (accounts, filed) = (Arc::make_mut(&mut self.accounts), Arc::make_mut(&mut self.filed));
        let standing = accounts.iter().zip(&*filed);
        let standing_bytes =
            standing.filter_map(|(it, filed)| Some(it.as_ref()?.standing_bytes(filed))).sum();
        let mut filing = Filing { round, floor, standing_bytes, open_bytes, entries: Vec::new() };
        let earned = round.elapsed_ms.saturating_mul(round.limits.bytes_per_second as u64) / 1_000;
        repay(accounts, earned.try_into().unwrap_or(usize::MAX));
        for (node, closed) in ends {
            let account = grown(accounts, node).get_or_insert_with(|| filing.unknown(node));
            if closed < round.settled() {
                filing.fall_silent(node, account, closed);
            }
        }
        for arrival in arrivals {
            let account = grown(accounts, arrival.node).get_or_insert_default();
            filing.take(arrival, account, grown(filed, arrival.node));
        }
        filed.resize_with(accounts.len(), Arc::default);
        filing.entries
    }

    /// Ends the open segment. The changes after `end` join the `new` entries.
    fn close(&mut self, end: Time, new: &mut Vec<Entry>, out: &mut Writer) -> Volume {
        let mut changes = entries_of(&std::mem::take(&mut self.runs)).expect(OWN_PAGES);
        changes.append(new);
        new.extend(changes.extract_if(.., |entry| entry.at > end));
        entry::sort(&mut changes);
        let below = Below::Segment {
            snapshot: self.snapshot.as_ref().map(|tree| tree.top),
            changes: out.tree(&changes).map(|tree| tree.top),
        };
        let mut items = self.items().expect(OWN_PAGES);
        contents::append(&mut items, Item { start: self.times.start, end, below }, out);
        self.contents = Some(out.single(Part::Contents, &items));
        let mut all = entries_of(&self.snapshot).expect(OWN_PAGES);
        all.append(&mut changes);
        entry::sort(&mut all);
        self.snapshot = out.tree(entry::standing(&all, end));
        (self.times.start, self.times.end) = (end, None);
        let volume = Volume::new(out.height, end, self.volume, &out.pages);
        self.volume = Some(volume.reference);
        volume
    }

    fn add_run(&mut self, mut new: Vec<Entry>, out: &mut Writer) {
        if new.is_empty() {
            return;
        }
        let mut bytes: usize = new.iter().map(|it| entry::cost(&it.topic, &it.value)).sum();
        let mut kept = self.runs.len();
        while kept > 0 && self.runs[kept - 1].bytes < (2 * bytes).max(MIN_RUN_BYTES) {
            kept -= 1;
            bytes += self.runs[kept].bytes;
        }
        let mut all = entries_of(&self.runs.split_off(kept)).expect(OWN_PAGES);
        all.append(&mut new);
        entry::sort(&mut all);
        self.runs.extend(out.tree(&all));
    }

    fn items(&self) -> Read<Vec<Item>> {
        self.contents.as_ref().map_or(Ok(Vec::new()), |page| page.value(Part::Contents))
    }

    fn open_bytes(&self) -> usize {
        self.runs.iter().map(|run| run.bytes).sum()
    }

    fn hash_of_accounts(&self) -> Hash {
        Hash::of_value("accounts of notes", &self.accounts)
    }

    fn as_head(&self) -> Head {
        let top = |tree: &Tree| tree.top;
        Head {
            times: self.times,
            snapshot: self.snapshot.as_ref().map(top),
            runs: self.runs.iter().map(top).collect(),
            contents: self.contents.as_ref().map(top),
            volume: self.volume,
            accounts: self.hash_of_accounts(),
        }
    }
}

/// The log that notaries would make if they sealed each block as it closed, with all its pages. For
/// tests and tools that seal without them.
pub fn of_logs<'a>(
    roster: &Roster,
    logs: impl IntoIterator<Item = (NodeId, Log<'a>)>,
) -> (PageRef, Vec<Packed>) {
    let mut arrivals = Vec::new();
    for (node, log) in logs {
        let mut after = None;
        for number in 0..log.head().blocks {
            let Ok((_, block)) = log.numbered(number) else { continue };
            let (closed, last) = (block.info.closed, block.last_notes());
            let own = last.filter(|page| page.id.block == number).map(|it| log.notes_page(&it));
            let pages = last.and(own.transpose().ok()).map(Vec::<Arc<NotesPage>>::from_iter);
            let goes_on = after.is_some();
            let after = after.replace(closed);
            arrivals.push(Arrival { node, after, closed, pages, goes_on, is_bound: true });
        }
    }
    arrivals.sort_by_key(|arrival| arrival.closed);
    let (horizon, limits) = (Time(0), Limits::of(roster));
    let mut round = Round { height: 1, time: Time(0), elapsed_ms: 0, horizon, limits };
    let mut builder = Builder::new(horizon).next(&round, [], &[]).0;
    let (mut ends, mut pages) = (std::collections::BTreeMap::new(), Vec::new());
    for arrivals in arrivals.chunk_by(|one, other| one.closed == other.closed) {
        let (height, time, horizon) = (round.height + 1, arrivals[0].closed, round.time);
        round = Round { height, time, elapsed_ms: time.ms_since(horizon), horizon, limits };
        let volume;
        (builder, volume) = builder.next(&round, ends.clone(), arrivals);
        ends.extend(arrivals.iter().map(|it| (it.node, it.closed)));
        let page = |index| volume.as_ref()?.page_in_memory(crate::PageId::new(height, index));
        pages.extend((0..).map_while(page));
    }
    pages.extend(builder.pages().flat_map(|(_, pages)| pages.iter().cloned()));
    (builder.head().expect("it has had a seal"), pages)
}

/// Shares out `bytes` equally, and what some do not need among the rest.
fn repay(accounts: &mut [Option<Account>], mut bytes: usize) {
    let debts = accounts.iter_mut().flatten().map(|it| &mut it.debt_bytes);
    let mut debts = Vec::from_iter(debts.filter(|debt| **debt > 0));
    debts.sort_by_key(|debt| **debt);
    for (left, debt) in (1..=debts.len()).rev().zip(debts) {
        let paid = (bytes / left).min(*debt);
        (*debt, bytes) = (*debt - paid, bytes - paid);
    }
}

fn grown<T: Default>(all: &mut Vec<T>, node: NodeId) -> &mut T {
    all.resize_with(all.len().max(node.index() + 1), T::default);
    &mut all[node.index()]
}

fn entries_of<'a>(trees: impl IntoIterator<Item = &'a Tree>) -> Read<Vec<Entry>> {
    let mut all = Vec::new();
    trees.into_iter().try_for_each(|tree| tree.add_entries(&mut all))?;
    Ok(all)
}
