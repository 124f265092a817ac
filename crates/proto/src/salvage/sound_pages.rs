//! Gets the sound pages of the blocks that no keeper has whole, for a node that cannot rebuild its state.
//!
//! One of them is the root page of the sealed head. With it the log goes on from its past, whatever else is
//! lost. Without it nothing links the two.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use inquest_log::{Head, Packed, PageRef};
use inquest_roster::{NodeId, Time};
use inquest_store::LogStore;

use crate::copies::{CopyMessage, Fetch, Outbox, PageSearch};

const ASK_EVERY_MS: u64 = 1_000;
/// Release 0.4.0 never answers.
const MAX_ROUNDS: u32 = 5;
/// What comes later is still [taken back](super::lost_log).
const PATIENCE_MS: u64 = 20_000;

pub(super) struct SoundPages {
    store: LogStore,
    sealed: Head,
    keepers: BTreeMap<NodeId, Keeper>,
    until: Time,
}

struct Keeper {
    /// One for each hole, the next one last.
    searches: Vec<PageSearch>,
    reply: Option<Vec<Option<Packed>>>,
    next_ask: Time,
    rounds: u32,
}

impl SoundPages {
    /// Each of the `holes` comes with the head that it ends in.
    pub fn new(
        now: Time,
        (store, sealed): (LogStore, Head),
        holes: &[(Range<u64>, Head)],
        keepers: BTreeSet<NodeId>,
    ) -> Self {
        let of_hole = |(blocks, end): &(Range<u64>, Head)| {
            PageSearch::under([sealed, *end].into_iter(), blocks.clone())
        };
        let root = PageSearch::under([sealed].into_iter(), 0..0);
        let searches = Vec::from_iter(holes.iter().rev().map(of_hole).chain([root]));
        let keeper =
            || Keeper { searches: searches.clone(), reply: None, next_ask: now, rounds: 0 };
        let keepers = keepers.into_iter().map(|node| (node, keeper())).collect();
        Self { store, sealed, keepers, until: now.plus_ms(PATIENCE_MS) }
    }

    pub fn next_deadline(&self) -> Time {
        self.keepers.values().map(|keeper| keeper.next_ask).min().unwrap_or_default()
    }

    pub fn receive(&mut self, from: NodeId, first: Option<PageRef>, pages: &[Option<Packed>]) {
        if let Some(keeper) = self.keepers.get_mut(&from)
            && keeper.searches.last().is_some_and(|it| it.wanted().first() == first.as_ref())
        {
            (keeper.reply, keeper.next_ask, keeper.rounds) = (Some(pages.to_vec()), Time(0), 0);
        }
    }

    /// Whether the store now has all of them that the keepers have.
    pub fn advance(&mut self, now: Time, out: &mut Outbox) -> io::Result<bool> {
        let Self { store, sealed, keepers, until } = self;
        let fetch = Fetch { owner: store.owner(), head: *sealed, down_to: 0, recovering: true };
        for (&node, keeper) in keepers.iter_mut().filter(|(_, it)| it.next_ask <= now) {
            if let Some((reply, search)) = keeper.reply.take().zip(keeper.searches.last_mut()) {
                search.take(reply, store)?;
            }
            let is_done = |search: &mut PageSearch| {
                search.descend(store);
                search.wanted().is_empty()
            };
            while keeper.searches.pop_if(is_done).is_some() {}
            let wanted = keeper.searches.last().map(|search| search.wanted().to_vec());
            out.extend(wanted.map(|wanted| (node, CopyMessage::FetchPages(fetch, wanted))));
            (keeper.next_ask, keeper.rounds) = (now.plus_ms(ASK_EVERY_MS), keeper.rounds + 1);
        }
        keepers.retain(|_, it| !it.searches.is_empty() && it.rounds <= MAX_ROUNDS && now < *until);
        Ok(keepers.is_empty())
    }
}
