//! Finds out whether the owner's log has gone on without the tail of this copy.
//!
//! The owner says so when it is shown the tail, but the two may never meet. A seal shows it too, if the
//! row is later and no longer. Against a longer row, an abandoned tail looks like a prefix. So the row's
//! holders are asked for the head of that length, with the proof that the row extends it.

use inquest_log::{Extension, Head};
use inquest_roster::{COPIES, Incarnation, Time};
use inquest_store::LogStore;

use super::Context;
use crate::copies::{CopyMessage, Span, extension};

const ASK_EVERY_MS: u64 = 5_000;

pub(super) struct Parting {
    /// The last tail that is known to be abandoned.
    disowned: Option<Head>,
    /// The sealed head that was last asked about, and who wrote it.
    asked: Option<(Head, Incarnation)>,
    next_ask: Time,
    /// A tail, and an incarnation that is proven to have gone on from it.
    continued: Option<(Head, Incarnation)>,
}

impl Parting {
    pub fn load(store: &LogStore) -> Self {
        let tail = store.head().map(|tail| tail.body);
        let disowned = tail.filter(|tail| store.is_disowned(tail).unwrap_or(true));
        Self { disowned, asked: None, next_ask: Time(0), continued: None }
    }

    /// The owner's log lacks `head`.
    pub fn disown(&mut self, head: &Head, store: &LogStore) {
        if store.head().is_some_and(|tail| tail.body == *head)
            && self.disowned.replace(*head) != Some(*head)
            && let Err(error) = store.disown(head)
        {
            tracing::error!("{error}");
        }
    }

    pub fn is_disowned(&self, store: &LogStore) -> bool {
        store.head().is_some_and(|tail| Some(tail.body) == self.disowned)
    }

    /// Call it about once a second.
    pub fn tend(&mut self, store: &LogStore, context: &mut Context) {
        let row = context.last_seal().and_then(|seal| seal.row(store.owner()));
        let Some((tail, row)) = store.head().zip(row) else { return };
        let (sealed, writer) = (row.head.body, row.head.incarnation);
        if writer == tail.incarnation
            || sealed.closed <= tail.body.closed
            || self.is_disowned(store)
            || self.continued == Some((tail.body, writer))
        {
            return;
        }
        if sealed.blocks <= tail.body.blocks {
            self.disown(&tail.body, store);
        } else if context.now >= self.next_ask {
            self.next_ask = context.now.plus_ms(ASK_EVERY_MS);
            self.asked = Some((sealed, writer));
            let span = Span { owner: store.owner(), from: tail.body.blocks, head: sealed };
            for &holder in row.holders.iter().take(COPIES) {
                context.send(holder, CopyMessage::AskStart(span));
            }
        }
    }

    /// A holder says that the sealed log begins with `start`.
    pub fn shown(&mut self, start: &Head, proof: &Extension, store: &LogStore) {
        let Some((tail, (sealed, writer))) = store.head().zip(self.asked) else { return };
        if start.blocks == tail.body.blocks && proof.proves(Some(start), &sealed) {
            match start.root == tail.body.root {
                true => self.continued = Some((tail.body, writer)),
                false => self.disown(&tail.body, store),
            }
        }
    }
}

/// The answer to [`CopyMessage::AskStart`], if this copy can give one.
pub(super) fn start_of(span: &Span, store: &LogStore) -> Option<CopyMessage> {
    let head = |blocks: u64| Some(store.label(blocks.checked_sub(1)?)?.head.body);
    let end = head(span.head.blocks).filter(|end| *end == span.head)?;
    let (start, proof) = (head(span.from)?, extension(store, &end, span.from, false).ok()?);
    Some(CopyMessage::Start(span.owner, start, Box::new(proof)))
}
