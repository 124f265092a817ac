//! Collects what the keepers have left of a log, before its node goes on without the whole.
//!
//! Each run of blocks must lead to the sealed head, or to another that is [genuine](branch::is_genuine).
//! Only the operator can know that no thief had a former key, and that what it signed is genuine too.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use inquest_log::Head;
use inquest_roster::{NodeId, Rosters, Signed, Time};
use inquest_store::{LogStore, SignedBlock};

use super::branch;
use super::remnants::{Remains, Remnants};
use super::sound_pages::SoundPages;
use crate::copies::{CopyMessage, Fetch, Outbox, leads_to};

/// A question is repeated after this long, and then after twice as long each time.
const FETCH_TIMEOUT_MS: u64 = 1_000;
const MAX_DOUBLINGS: u32 = 6;
/// An active keeper is waited for until it is taken off the roster. No operator could end the wait for
/// a retired one, so that has this long in all, and earns more with each block and byte that it gives.
const RETIRED_PATIENCE_MS: u64 = 30_000;
const MS_PER_BLOCK: u64 = 20;
const BYTES_PER_MS: u64 = 100;

/// For one start of the node. It only listens until [`Gathering::advance`] is called.
pub(crate) struct Gathering {
    store: LogStore,
    /// Those that have shown a part, and have yet to give all of it.
    keepers: BTreeMap<NodeId, Keeper>,
    /// Where the copies end that a former key has signed.
    former_tails: BTreeMap<NodeId, Head>,
    former_keys: FormerKeys,
    remnants: Option<Remnants>,
    /// Those that have shown any part, even one that nothing vouches for.
    page_keepers: BTreeSet<NodeId>,
    /// Once all whole blocks are here.
    pages: Option<SoundPages>,
}

/// Whether blocks count for which only a key that the node no longer has can vouch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FormerKeys {
    MayBeStolen,
    Trusted,
}

struct Keeper {
    /// The head of the next block to get from it.
    wanted: Head,
    /// That block is under no later roster version.
    version: u32,
    /// The first that was wanted.
    top: Head,
    next_ask: Time,
    timeouts: u32,
    first_asked: Option<Time>,
    /// How long it may take from then on, if it is retired.
    patience_ms: u64,
}

impl Keeper {
    fn at(wanted: Head) -> Self {
        Self {
            wanted,
            version: u32::MAX,
            top: wanted,
            next_ask: Time(0),
            timeouts: 0,
            first_asked: None,
            patience_ms: RETIRED_PATIENCE_MS,
        }
    }

    fn fetch(&self, owner: NodeId) -> Fetch {
        Fetch { owner, head: self.wanted, down_to: 0, recovering: true }
    }
}

impl Gathering {
    /// `store` is the node's own log.
    pub fn new(store: LogStore) -> Self {
        let (keepers, former_tails, remnants, page_keepers, pages) = Default::default();
        let former_keys = FormerKeys::MayBeStolen;
        Self { store, keepers, former_tails, former_keys, remnants, page_keepers, pages }
    }

    /// It has no effect once the gathering has begun.
    pub fn set_former_keys(&mut self, former_keys: FormerKeys) {
        if self.remnants.is_none() {
            self.former_keys = former_keys;
        }
    }

    pub fn keepers(&self) -> impl Iterator<Item = NodeId> {
        BTreeSet::from_iter(self.keepers.keys().chain(self.former_tails.keys()).copied())
            .into_iter()
    }

    pub fn next_deadline(&self) -> Time {
        let blocks = self.keepers.values().map(|keeper| keeper.next_ask).min();
        blocks.or(self.pages.as_ref().map(SoundPages::next_deadline)).unwrap_or_default()
    }

    pub fn receive(
        &mut self,
        from: NodeId,
        message: &CopyMessage,
        sealed: Head,
        rosters: &Rosters,
    ) {
        let owner = self.store.owner();
        let is_genuine = |head: &Signed<Head>| branch::is_genuine(rosters, owner, head);
        let is_signed = |head: &Signed<Head>| head.signer == owner && head.verify(rosters).is_ok();
        if let (CopyMessage::Tail(tail), None) = (message, &self.remnants) {
            let former = tail.as_ref().filter(|it| !is_genuine(it) && is_signed(it));
            self.page_keepers.extend(tail.iter().map(|_| from));
            self.former_tails.remove(&from);
            self.former_tails.extend(former.map(|tail| (from, tail.body)));
        }
        let trusts = self.former_keys == FormerKeys::Trusted;
        match (message, &mut self.remnants) {
            (CopyMessage::Tail(Some(tail)), None) if is_genuine(tail) => {
                self.keepers.insert(from, Keeper::at(tail.body));
            }
            (CopyMessage::Tail(Some(tail)), None) if tail.body.blocks >= sealed.blocks => {
                self.keepers.insert(from, Keeper::at(sealed));
            }
            (CopyMessage::Tail(_), None) => drop(self.keepers.remove(&from)),
            (CopyMessage::Fetched(fetch, blocks), Some(remnants))
                if self.keepers.get(&from).is_some_and(|it| it.fetch(owner) == *fetch) =>
            {
                // A keeper that lacks the block shows the last one that it has before it.
                let top = self.keepers[&from].top;
                let is_true = |block: &&SignedBlock| {
                    let is_linked = |later| leads_to(block.head(), later, &block.page_set());
                    block.head().blocks < fetch.head.blocks
                        && (is_genuine(&block.label.head)
                            || trusts && is_signed(&block.label.head)
                            || is_linked(&sealed)
                            || is_linked(&top))
                };
                let mut next = blocks.iter().take(2).rfind(is_true).map(|block| *block.head());
                let (mut earned_ms, mut version) = (0, u32::MAX);
                for (block, _) in fetch.verified(rosters, blocks.clone(), SignedBlock::outline) {
                    (next, version) = (Some(block.label.previous), block.label.head.roster_version);
                    earned_ms += MS_PER_BLOCK + block.packed_bytes() as u64 / BYTES_PER_MS;
                    remnants.add_fetched(&block);
                }
                if let Some((mut keeper, next)) = self.keepers.remove(&from).zip(next) {
                    (keeper.wanted, keeper.next_ask, keeper.timeouts) = (next, Time(0), 0);
                    keeper.patience_ms += earned_ms;
                    keeper.version = keeper.version.min(version);
                    self.keepers.insert(from, keeper);
                }
            }
            (CopyMessage::Pages(_, first, pages), _) => {
                self.pages.iter_mut().for_each(|it| it.receive(from, *first, pages));
            }
            _ => {}
        }
    }

    /// Asks for what is still to come. At the end, gives what is left of the log up to `sealed`.
    pub fn advance(
        &mut self,
        now: Time,
        sealed: Head,
        rosters: &Rosters,
        out: &mut Outbox,
    ) -> io::Result<Option<Remains>> {
        let remnants = match &mut self.remnants {
            Some(remnants) => remnants,
            unread => {
                let remnants = unread.insert(Remnants::read(&self.store, sealed, rosters)?);
                let tails = std::mem::take(&mut self.former_tails).into_iter();
                let trusted = tails.filter(|_| self.former_keys == FormerKeys::Trusted);
                self.keepers.extend(trusted.map(|(node, tail)| (node, Keeper::at(tail))));
                remnants
            }
        };
        // An era may have moved it.
        remnants.sealed = sealed;
        self.keepers.retain(|&node, keeper| {
            let waited_ms = now.ms_since(*keeper.first_asked.get_or_insert(now));
            let is_awaited = rosters.latest().is_active(node)
                || rosters.latest().is_retired(node) && waited_ms < keeper.patience_ms;
            is_awaited && remnants.may_need(&keeper.wanted, keeper.version)
        });
        for (&node, keeper) in self.keepers.iter_mut().filter(|(_, it)| it.next_ask <= now) {
            out.push((node, CopyMessage::Fetch(keeper.fetch(self.store.owner()))));
            keeper.next_ask = now.plus_ms(FETCH_TIMEOUT_MS << keeper.timeouts.min(MAX_DOUBLINGS));
            keeper.timeouts = keeper.timeouts.saturating_add(1);
        }
        if !self.keepers.is_empty() {
            return Ok(None);
        }
        let pages = match &mut self.pages {
            Some(pages) => pages,
            unasked => {
                remnants.keep_root_page()?;
                let holes = remnants.holes().into_iter();
                let holes = holes.map(|(start, end)| (start.blocks..end.blocks, end));
                let (holes, keepers) =
                    (Vec::from_iter(holes), std::mem::take(&mut self.page_keepers));
                unasked.insert(SoundPages::new(now, (self.store.clone(), sealed), &holes, keepers))
            }
        };
        let is_done = pages.advance(now, out)?;
        Ok(self.remnants.take_if(|_| is_done).map(Remnants::remains))
    }
}
