//! What [`Salvage`](crate::salvage::Salvage) needs of the recorder.

use std::collections::BTreeSet;

use inquest_log::{Key, Note, Unchanged};
use inquest_roster::{Position, Time};
use inquest_rules::{Refused, Tuple};

use super::given;
use crate::recorder::{Moment, Recorder};
use crate::salvage::{RELOG_MS, Stranded};

/// The most keys whose repeated writes are kept out of the log at one time.
const MAX_UNCHANGED_KEYS: usize = 1 << 18;

/// The keys that clients have written.
#[derive(Default)]
pub(super) struct Written {
    /// Those with a write that changed nothing, and was logged less than [`RELOG_MS`] before `until`.
    unchanged: BTreeSet<Key>,
    until: Time,
    traced: Option<BTreeSet<Key>>,
}

impl Recorder {
    /// Starts or stops remembering which keys clients write. Gives the position of the next record.
    pub fn trace_writes(&mut self, is_on: bool) -> Position {
        self.writes.written.traced = is_on.then(BTreeSet::new);
        self.scribe.position()
    }

    pub fn has_traced(&self, key: &[u8]) -> bool {
        self.writes.written.traced.as_ref().is_some_and(|keys| keys.contains(key))
    }

    /// The inputs and choices that stand.
    pub(crate) fn given(&mut self) -> Vec<Tuple> {
        given(&mut self.scribe.engine)
    }

    /// Gives a write that no client waits for, and says whether the state lacked it. None if the
    /// node is not taking writes.
    pub(crate) fn restore_write(&mut self, now: Moment, write: &Stranded) -> Option<bool> {
        self.keep_time(now);
        self.has_room().then(|| {
            self.want(now.steady);
            self.give_stranded(write)
        })
    }

    /// The same, before the incarnation's first block is closed. Log time stands still for it.
    pub(crate) fn restore_at_start(&mut self, write: &Stranded) {
        self.scribe.date(self.scribe.time);
        self.give_stranded(write);
    }

    fn give_stranded(&mut self, write: &Stranded) -> bool {
        let before = self.scribe.position();
        let was_owed = self.writes.owed.cancel(write.tuple.key());
        let refusal = self.give(&write.tuple, write.present, Some(write.new_note())).err();
        match &refusal {
            Some(Refused::Unmet { .. }) => {
                self.owe(write.tuple.clone(), write.time, write.new_note());
                return true;
            }
            Some(refusal) => {
                tracing::warn!("cannot restore the write of {}: {refusal}", write.time)
            }
            None => {}
        }
        let has_changed = self.scribe.position() > before;
        if !has_changed || was_owed {
            self.log_unchanged(&write.tuple, write.present, Some(write.time));
        }
        has_changed || refusal.is_some()
    }

    pub(super) fn give_for_client(
        &mut self,
        tuple: &Tuple,
        present: bool,
        note: Option<Box<Note>>,
    ) -> Result<(), Refused> {
        let before = self.scribe.position();
        self.give(tuple, present, note)?;
        let was_owed = self.is_choice(tuple) && self.writes.owed.cancel(tuple.key());
        let written = &mut self.writes.written;
        if let Some(traced) = &mut written.traced {
            traced.insert(Key::from_slice(tuple.key()));
        }
        let is_repeat = self.scribe.position() == before;
        if is_repeat && written.is_due(tuple.key(), self.scribe.time) || was_owed {
            self.log_unchanged(tuple, present, None);
        }
        Ok(())
    }

    fn log_unchanged(&mut self, tuple: &Tuple, present: bool, first_given: Option<Time>) {
        self.log_pieces(&Unchanged { tuple: tuple.clone(), present, first_given, owed: None });
    }

    pub(super) fn log_pieces(&mut self, write: &Unchanged) {
        for piece in write.pieces(self.scribe.signer.incarnation, self.writes.owed.since()) {
            self.scribe.append(piece);
        }
    }
}

impl Written {
    /// Whether a write that changed nothing is to be logged. An application may repeat all of its
    /// inputs every few seconds.
    fn is_due(&mut self, key: &[u8], now: Time) -> bool {
        if now >= self.until || self.unchanged.len() >= MAX_UNCHANGED_KEYS {
            (self.unchanged, self.until) = (BTreeSet::new(), now.plus_ms(RELOG_MS));
        }
        self.unchanged.insert(Key::from_slice(key))
    }
}
