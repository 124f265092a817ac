//! Gets the root page of the sealed head, for a node that cannot rebuild its state.
//!
//! With it the log goes on from its past, whatever else is lost. Without it nothing links the two.

use std::collections::BTreeSet;
use std::io;

use inquest_log::{Head, Packed, Page};
use inquest_roster::{NodeId, Time};
use inquest_store::LogStore;

use crate::copies::{CopyMessage, Fetch, Outbox};

const ASK_EVERY_MS: u64 = 1_000;
/// Release 0.4.0 never answers.
const MAX_ROUNDS: u32 = 5;

#[derive(Default)]
pub(super) struct RootPage {
    /// Those that have shown a part of the log, and have yet to say that they lack the page.
    pub keepers: BTreeSet<NodeId>,
    pub next_ask: Time,
    found: Option<Packed>,
    rounds: u32,
}

impl RootPage {
    pub fn offer<'a>(&mut self, sealed: &Head, mut pages: impl Iterator<Item = &'a Packed>) {
        let Some(root) = sealed.root_page() else { return };
        let is_it = |it: &&Packed| {
            it.id == root.id && Page::unpack(it).is_ok_and(|it| it.hash() == root.hash)
        };
        self.found = pages.find(is_it).cloned().or(self.found.take());
    }

    /// Whether the `store` now has it, or nobody does.
    pub fn advance(
        &mut self,
        now: Time,
        (store, sealed): (&LogStore, Head),
        out: &mut Outbox,
    ) -> io::Result<bool> {
        if sealed.root_page().is_none_or(|root| store.stored_page(&root).is_some()) {
            return Ok(true);
        }
        let is_late = self.rounds >= MAX_ROUNDS && now >= self.next_ask;
        if self.found.is_some() || self.keepers.is_empty() || is_late {
            return store.keep_pages(self.found.as_slice()).map(|()| true);
        }
        if now >= self.next_ask {
            (self.next_ask, self.rounds) = (now.plus_ms(ASK_EVERY_MS), self.rounds + 1);
            let fetch = Fetch { owner: store.owner(), head: sealed, down_to: 0, recovering: true };
            let question = CopyMessage::FetchPages(fetch, sealed.root_page().into_iter().collect());
            out.extend(self.keepers.iter().map(|&keeper| (keeper, question.clone())));
        }
        Ok(false)
    }
}
