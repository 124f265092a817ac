//! Choices that stood before a loss, and that the rules do not allow yet.
//!
//! Before roster format 6 a choice can be logged only with its causes, and so can one that a liar has left. Those may
//! be beliefs, which peers send again after the start. So it is tried until it can be logged, or a client writes its key.
//!
//! Meanwhile the log lists it as an [`Unchanged`] write, and any later one of its key takes it off the
//! list. The list is logged again after each snapshot, since the blocks before that may expire.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Range;

use inquest_check::LostSpan;
use inquest_log::{Key, Log, Note, Read, Record, Unchanged, UnchangedReader};
use inquest_roster::{Position, Signer, Time};
use inquest_store::LogStore;

use crate::recorder::{Moment, Recorder};

const RETRY_MS: u64 = 1_000;
/// The rest have their turn in later tries.
const MAX_TRIED_AT_ONCE: usize = 4_096;
/// A long list can itself make a snapshot due.
const RELIST_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct OwedChoices {
    choices: BTreeMap<Key, Unchanged>,
    /// Where the list starts in the log.
    since: Position,
    /// The part of it that earlier incarnations logged, until that is read, and the keys that have
    /// been written after it.
    unread: Option<(Range<Position>, BTreeSet<Key>)>,
    /// Where a new list starts, while it is being logged.
    relisted_from: Option<Position>,
    next_list: Time,
    next_try: Time,
    next_key: Key,
}

impl OwedChoices {
    pub fn since(&self) -> Option<Position> {
        (self.unread.is_some() || !self.choices.is_empty()).then_some(self.since)
    }

    pub fn all(&self) -> impl ExactSizeIterator<Item = &Unchanged> {
        self.choices.values()
    }

    /// Whether the list may have had the key. Then the caller logs a write of it.
    pub fn cancel(&mut self, key: &[u8]) -> bool {
        let written = self.unread.as_mut().map(|(_, written)| written);
        let may_be_unread = written.is_some_and(|it| it.insert(Key::from_slice(key)));
        self.choices.remove(key).is_some() || may_be_unread
    }

    /// A wiped node may have to fetch the blocks first. Those that have expired are passed over.
    fn read(&mut self, log: &Log, store: &LogStore) -> Read<()> {
        let Some((positions, written)) = &self.unread else { return Ok(()) };
        let listed = Unchanged::owed_in(log, positions.clone()).or_else(|error| {
            let kept = store.label(store.floor()).ok_or(error)?.previous.end;
            Unchanged::owed_in(log, positions.start.max(kept)..positions.end)
        })?;
        self.choices.extend(listed.into_iter().filter(|(key, _)| !written.contains(key)));
        self.unread = None;
        Ok(())
    }
}

impl Recorder {
    pub(in crate::recorder) fn owe(&mut self, choice: Unchanged, note: Box<Note>) {
        self.list(Unchanged { owed: Some(note), ..choice });
    }

    /// The log so far lists choices from there on.
    pub(in crate::recorder) fn recall_owed(&mut self, since: Option<Position>) {
        let (owed, Some(since)) = (&mut self.writes.owed, since) else { return };
        (owed.since, owed.unread) = (since, Some((since..self.scribe.position(), BTreeSet::new())));
    }

    /// After a loss, whose snapshot has no piece. `journal` is what the loss leaves out of the log.
    pub(in crate::recorder) fn carry_owed(&mut self, journal: &[Record]) {
        let mut reader = UnchangedReader::default();
        for write in journal.iter().filter_map(|record| reader.read(&record.entry)) {
            if write.owed.is_some() || self.writes.owed.since().is_some() {
                self.list(write);
            }
        }
        if self.writes.owed.since().is_some() {
            self.log_owed_since();
        }
    }

    /// Gives those that the rules have come to allow. `store` is the node's own log.
    ///
    /// If it gives any without causes, it says since when they were lacking. The caller admits that.
    pub(crate) fn give_owed_choices(&mut self, now: Moment, store: &LogStore) -> Option<LostSpan> {
        if self.writes.owed.since().is_none() || now.steady < self.writes.owed.next_try {
            return None;
        }
        self.keep_time(now);
        if self.is_halted() || !self.has_room() {
            return None;
        }
        let (head, pages) = (self.head(), store.in_passing());
        if let Err(error) = self.writes.owed.read(&Log::new(&head, &pages), store) {
            tracing::debug!("cannot yet read the choices that wait: {error}");
        }
        let owed = &mut self.writes.owed;
        if owed.next_key.is_empty()
            && owed.unread.is_none()
            && owed.next_list <= now.steady
            && take(&mut self.scribe.has_new_snapshot)
        {
            owed.relisted_from = Some(self.scribe.position());
            owed.next_list = now.steady.plus_ms(RELIST_MS);
        }
        let due = owed.choices.range(take(&mut owed.next_key)..).map(|(_, it)| it.clone());
        let mut due: Vec<_> = due.take(MAX_TRIED_AT_ONCE + 1).collect();
        let next = (due.len() > MAX_TRIED_AT_ONCE).then(|| due.pop()).flatten();
        let before = self.scribe.position();
        // The list does not say which of them a liar has left.
        let Signer { rosters, node, .. } = &self.scribe.signer;
        let may_keep = !rosters.readmits(*node, 0, rosters.latest().version);
        let from = due.into_iter().filter_map(|choice| self.try_owed(choice, may_keep)).min();
        let owed = &mut self.writes.owed;
        match next {
            Some(next) => owed.next_key = Key::from_slice(next.tuple.key()),
            None => {
                owed.next_try = now.steady.plus_ms(RETRY_MS);
                if let Some(since) = owed.relisted_from.take() {
                    owed.since = since;
                    self.log_owed_since();
                }
            }
        }
        if self.scribe.position() > before {
            self.want(now.steady);
        }
        let until = self.scribe.time;
        from.map(|from| LostSpan { from: from.min(until.minus_ms(1)), until })
    }

    /// Gives its first time, if it is logged without causes.
    fn try_owed(&mut self, choice: Unchanged, may_keep: bool) -> Option<Time> {
        let outcome = self.give_again(&choice.tuple, true, choice.owed.clone(), may_keep);
        let kept = choice.first_given.filter(|_| outcome == Ok(true));
        if outcome.is_ok() {
            self.list(Unchanged { owed: None, ..choice });
        } else if self.writes.owed.relisted_from.is_some() {
            self.log_pieces(&choice);
        }
        kept
    }

    /// Puts a key on the list, or takes it off.
    fn list(&mut self, write: Unchanged) {
        let owed = &mut self.writes.owed;
        owed.since = owed.since().unwrap_or(self.scribe.position());
        owed.cancel(write.tuple.key());
        if write.owed.is_some() {
            owed.choices.insert(Key::from_slice(write.tuple.key()), write.clone());
        }
        self.log_pieces(&write);
    }

    fn log_owed_since(&mut self) {
        let piece =
            Unchanged::blank_piece(self.scribe.signer.incarnation, self.writes.owed.since());
        self.scribe.append(piece);
    }
}
