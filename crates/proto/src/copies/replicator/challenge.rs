//! Spot checks, which find a witness that acknowledges and discards.

use inquest_log::{Head, Log};
use inquest_roster::{Hash, Time};
use inquest_store::LogStore;

use super::Replicator;
use crate::copies::{CopyMessage, Outbox, WHOLE_MS};

/// How often one of the witnesses is asked to show a page.
pub(super) const CHALLENGE_EVERY_MS: u64 = 2_000;

impl Replicator {
    pub(super) fn challenge(&mut self, now: Time, out: &mut Outbox) {
        if now < self.next_challenge || self.copies() == 0 {
            return;
        }
        self.next_challenge = now.plus_ms(CHALLENGE_EVERY_MS);
        self.challenges += 1;
        let turn = self.challenges % self.copies();
        let Some(candidate) =
            self.candidates.iter_mut().filter(|candidate| candidate.counts()).nth(turn)
        else {
            return;
        };
        // The witness cannot know this draw before it has been sent the latest block.
        let draw = Hash::of_value("challenge", &(self.head.root, now)).0;
        let draw = u64::from_le_bytes(std::array::from_fn(|index| draw[index]));
        let from = candidate.claimed_from().max(self.store.whole_from()).max(self.store.floor());
        let Some(span) = candidate.held().checked_sub(from).filter(|&span| span > 0) else {
            return;
        };
        let block = whole_at_witnesses(&self.store, from + draw % span, &self.head)
            .filter(|&it| it >= from);
        let block = block.and_then(|number| self.store.block(number));
        let page = block.and_then(|block| {
            Some(block.pages.get((draw >> 32) as usize % block.pages.len().max(1))?.id)
        });
        if let Some(page) = page {
            candidate.challenged(now, page);
            out.push((candidate.node, CopyMessage::Challenge(page)));
        }
    }
}

/// The block `number`, or the snapshot before it if a witness may have compacted it.
fn whole_at_witnesses(store: &LogStore, number: u64, tail: &Head) -> Option<u64> {
    let head = store.label(number)?.head.body;
    if tail.closed.ms_since(head.closed) < WHOLE_MS {
        return Some(number);
    }
    Some(Log::new(&head, &store.in_passing()).snapshot_before(head.end).ok()?.block?.number)
}
