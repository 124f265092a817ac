//! What [`Salvage`](crate::salvage::Salvage) needs of the recorder.

use std::collections::{BTreeMap, BTreeSet};

use inquest_check::{Conflict, Conflicts};
use inquest_log::{Key, Note, Origin, Unchanged};
use inquest_roster::{Position, Signer, Time};
use inquest_rules::{Refused, Tuple};

use super::given;
use crate::recorder::room::CROWDED;
use crate::recorder::{Moment, Recorder};
use crate::salvage::Stranded;

/// A client's write that changes nothing is not logged if its incarnation has logged such a write of
/// the same key in this era, less than this long before.
const RELOG_MS: u64 = 3_600_000;
/// The most keys whose repeated writes are kept out of the log at one time.
const MAX_UNCHANGED_KEYS: usize = 1 << 18;
/// They give way to others once so many writes have found no room. If they did at once, a table that is
/// only a little larger would be logged whole with each repeat.
const MAX_TURNED_AWAY: usize = 16 * MAX_UNCHANGED_KEYS;

/// The keys that clients have written.
#[derive(Default)]
pub(super) struct Written {
    /// Those with a write that changed nothing, and was logged less than [`RELOG_MS`] before `until`.
    unchanged: BTreeSet<Key>,
    turned_away: usize,
    until: Time,
    era: u32,
    traced: Option<BTreeSet<Key>>,
    /// Those with a write on another branch that may be the later one. A client's next write settles that.
    conflicts: BTreeMap<Key, (Conflict, Option<Origin>)>,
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

    /// Whether its key holds just what the write leaves there.
    pub(crate) fn shows(&self, write: &Stranded) -> bool {
        write.leaves(self.scribe.engine.get(write.tuple.key()).map(|(_, tuple)| tuple).as_ref())
    }

    /// Takes a key off the list of conflicts, if the write that is listed `is_outdated`.
    pub(crate) fn settle_conflict(
        &mut self,
        key: &[u8],
        is_outdated: impl Fn(Option<Origin>) -> bool,
    ) {
        let conflicts = &mut self.writes.written.conflicts;
        if conflicts.get(key).is_some_and(|(_, origin)| is_outdated(*origin)) {
            conflicts.remove(key);
        }
    }

    /// Lists a write that may be the last of its key, if the state lacks it. Says whether it does.
    pub(crate) fn note_conflict(&mut self, write: &Stranded) -> bool {
        let kept = self.scribe.engine.get(write.tuple.key()).map(|(_, tuple)| tuple);
        let differs = !write.leaves(kept.as_ref());
        if differs {
            let other = write.present.then(|| write.tuple.clone());
            let conflict = Conflict { kept, other, other_given: write.time };
            self.writes
                .written
                .conflicts
                .insert(write.tuple.key().into(), (conflict, write.origin));
        }
        differs
    }

    /// With the choices that the rules do not allow again. Those too were confirmed, and do not stand.
    pub(crate) fn conflicts(&self) -> Conflicts {
        let (all, owed) = (&self.writes.written.conflicts, self.writes.owed.all());
        let count = (all.len() + owed.len()) as u64;
        let owed = owed.map(|it| Conflict {
            kept: self.scribe.engine.get(it.tuple.key()).map(|(_, tuple)| tuple),
            other: Some(it.tuple.clone()),
            other_given: it.first_given.unwrap_or_default(),
        });
        let listed = all.values().map(|(it, _)| it.clone()).chain(owed);
        Conflicts { listed: listed.take(Conflicts::MAX_LISTED).collect(), count }
    }

    /// Gives a write that no client waits for, and says whether the state lacked it. None if the
    /// node is not taking writes.
    pub(crate) fn restore_write(&mut self, now: Moment, write: &Stranded) -> Option<bool> {
        self.keep_time(now);
        self.has_room().then(|| {
            self.want(now.steady);
            let logged_before = self.scribe.block_bytes();
            let has_changed = self.give_stranded(write);
            if has_changed {
                self.end_run_beside(&write.tuple);
            }
            let bytes = self.scribe.block_bytes().saturating_sub(logged_before);
            self.writes.pace.charge(now.steady, bytes);
            has_changed
        })
    }

    /// See [`Unchanged::read_until`]. False if the node is not taking writes.
    pub(crate) fn note_read_until(&mut self, now: Moment, end: Position) -> bool {
        self.keep_time(now);
        let has_room = self.has_room();
        if has_room {
            self.want(now.steady);
            self.log_pieces(&Unchanged::read_until(end));
        }
        has_room
    }

    /// Gives a write as [`Self::restore_write`] does, before the incarnation's first block is closed. Log time stands still for it.
    pub(crate) fn restore_at_start(&mut self, write: &Stranded) {
        self.scribe.date(self.scribe.time);
        self.give_stranded(write);
    }

    fn give_stranded(&mut self, write: &Stranded) -> bool {
        let before = self.scribe.position();
        self.writes.owed.cancel(write.tuple.key());
        // Its reason may be longer than it was, and must not take the room of the writes that follow.
        let note = (self.scribe.fullness() <= CROWDED).then(|| write.new_note());
        let refusal = self.give_again(&write.tuple, write.present, note, true).err();
        match &refusal {
            Some(Refused::Unmet { .. }) => {
                self.owe(write.mark(), write.new_note());
                return true;
            }
            Some(refusal) => {
                tracing::warn!("cannot restore the write of {}: {refusal}", write.time)
            }
            None => {}
        }
        let has_changed = self.scribe.position() > before;
        self.log_pieces(&write.mark());
        has_changed || refusal.is_some()
    }

    pub(super) fn give_for_client(
        &mut self,
        tuple: &Tuple,
        present: bool,
        note: Option<Box<Note>>,
    ) -> Result<(), Refused> {
        let key = (!present).then(|| self.key_to_drop(tuple)).transpose()?;
        let (tuple, before) = (key.as_ref().unwrap_or(tuple), self.scribe.position());
        self.give(tuple, present, note)?;
        let was_owed = self.is_choice(tuple) && self.writes.owed.cancel(tuple.key());
        let (era, written) = (self.next_origin().era, &mut self.writes.written);
        if let Some(traced) = &mut written.traced {
            traced.insert(Key::from_slice(tuple.key()));
        }
        let was_in_conflict = written.conflicts.remove(tuple.key()).is_some();
        let is_repeat = self.scribe.position() == before;
        if is_repeat && (written.is_due(tuple.key(), self.scribe.time, era) || was_in_conflict)
            || was_owed
        {
            self.log_pieces(&Unchanged::by_client(tuple.clone(), present));
        }
        Ok(())
    }

    pub(in crate::recorder) fn next_origin(&self) -> Origin {
        let Signer { rosters, roster_version, incarnation, .. } = &self.scribe.signer;
        let (era, position) = (rosters.era_of(*roster_version), self.scribe.position());
        Origin { era, incarnation: *incarnation, position, is_exact: true }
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
    fn is_due(&mut self, key: &[u8], now: Time, era: u32) -> bool {
        if now >= self.until || era != self.era || self.turned_away >= MAX_TURNED_AWAY {
            (self.unchanged, self.turned_away) = Default::default();
            (self.until, self.era) = (now.plus_ms(RELOG_MS), era);
        }
        if self.unchanged.len() < MAX_UNCHANGED_KEYS {
            return self.unchanged.insert(Key::from_slice(key));
        }
        let is_due = !self.unchanged.contains(key);
        self.turned_away += usize::from(is_due);
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_table_with_too_many_keys_is_logged_again_only_as_far_as_it_is_too_large() {
        let mut written = Written::default();
        let mut repeat = || {
            let keys = 0..MAX_UNCHANGED_KEYS + 100;
            keys.filter(|key| written.is_due(&key.to_be_bytes(), Time(1), 0)).count()
        };
        assert_eq!([repeat(), repeat(), repeat()], [MAX_UNCHANGED_KEYS + 100, 100, 100]);
    }
}
