//! The log's writes that changed nothing. The index does not file them by their keys.

use std::collections::BTreeMap;

use inquest_log::{Key, Log, Read, Unchanged, UnchangedReader};
use inquest_roster::{Incarnation, Position, Time};

use super::Branch;
use super::verdict::between_losses;

/// A client's write that changes nothing is not logged if its incarnation has logged such a write of
/// the same key, less than this long before.
pub(crate) const RELOG_MS: u64 = 3_600_000;

/// The last of each key by a client, and the last that was restored.
pub(super) struct UnchangedWrites(BTreeMap<(Key, bool), Logged>);

pub(super) struct Logged {
    pub position: Position,
    pub time: Time,
    pub first_given: Option<Time>,
    pub incarnation: Incarnation,
}

impl UnchangedWrites {
    /// All that can be later than a write in `branch`, or can stand for one that is.
    pub fn read(log: &Log, branch: &Branch) -> Read<Self> {
        let earliest = branch.start().min(log.head().closed).minus_ms(RELOG_MS);
        let start =
            branch.left_at().map_or_else(|| log.position_after(earliest), |fork| Ok(fork.end))?;
        let (mut last, mut reader) = (BTreeMap::new(), UnchangedReader::default());
        let mut pieces = Vec::new();
        for stretch in between_losses(log, start)?.into_iter().rev() {
            pieces.extend(log.changes(&Unchanged::index_key(), stretch, usize::MAX)?);
        }
        for piece in pieces {
            let record = log.record(piece.position)?;
            let Some((write, incarnation)) = reader.read(&record.entry) else { continue };
            let (position, time, first_given) = (record.position, record.time, write.first_given);
            let key = (Key::from_slice(write.tuple.key()), first_given.is_some());
            last.insert(key, Logged { position, time, first_given, incarnation });
        }
        Ok(Self(last))
    }

    pub fn of(&self, key: &[u8]) -> impl Iterator<Item = &Logged> {
        let last = move |is_restored| self.0.get(&(Key::from_slice(key), is_restored));
        [false, true].into_iter().filter_map(last)
    }
}
