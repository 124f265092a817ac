//! How the log holds a write that changed nothing.
//!
//! Such a write has no event. Yet it must win over an earlier write that is restored later, and so
//! has to survive like any other. Release 1 can read no new kind of record, but passes over an
//! acknowledgement from a node that does not exist. So the write goes in pieces, in the place of the
//! signature in one or more of those.
//!
//! A choice that the rules do not allow yet is kept in the same way. Each piece says from where on the
//! log lists such choices, since a snapshot has only the last piece.

use std::collections::BTreeMap;
use std::ops::Range;

use inquest_roster::{Incarnation, NodeId, Position, Signature, Signed, Time, decode, encode};
use inquest_rules::Tuple;
use serde::{Deserialize, Serialize};

use crate::{Commitment, Entry, Key, LinkKey, Log, Note, Read};

/// No roster is long enough to have this node.
const NOBODY: NodeId = NodeId(u16::MAX);
/// No program has table 0.
const NO_KEY: &[u8] = &[0];
const PIECE_BYTES: usize = size_of::<Signature>() - size_of::<Position>();

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unchanged {
    pub tuple: Tuple,
    pub present: bool,
    /// When its client gave it, if it comes from an abandoned block.
    pub first_given: Option<Time>,
    /// If it is a choice that waits until the rules allow it, the note to log it with.
    pub owed: Option<Box<Note>>,
    /// Where it was first logged, if it comes from an abandoned block. It follows the other fields, unless
    /// release 0.5.0 or an earlier one has logged them.
    #[serde(skip)]
    pub origin: Option<Origin>,
}

/// Where a write was first logged, on whichever branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The roster version that began the era.
    pub era: u32,
    pub incarnation: Incarnation,
    pub position: Position,
    /// If not, it was logged somewhere on the way there.
    pub is_exact: bool,
}

/// Puts writes together from consecutive entries.
#[derive(Default)]
pub struct UnchangedReader(Vec<u8>);

impl Unchanged {
    pub fn by_client(tuple: Tuple, present: bool) -> Self {
        Self { tuple, present, first_given: None, owed: None, origin: None }
    }

    /// No write, but a note that the node has had all writes of its lost log up to this position.
    pub fn read_until(position: Position) -> Self {
        let origin =
            Origin { era: 0, incarnation: Incarnation::default(), position, is_exact: false };
        Self { origin: Some(origin), ..Self::by_client(Tuple::new(NO_KEY, &[]), false) }
    }

    /// The position, if it is [such a note](Self::read_until).
    pub fn as_read_until(&self) -> Option<Position> {
        self.origin.filter(|_| self.tuple.key() == NO_KEY).map(|it| it.position)
    }

    /// The index key of all pieces.
    pub fn index_key() -> Key {
        LinkKey::Acks.of(NOBODY)
    }

    /// Each piece has the length of the whole as its `position`, and its offset as its `time`.
    pub fn pieces(&self, incarnation: Incarnation, owed_since: Option<Position>) -> Vec<Entry> {
        let bytes = self.origin.map_or_else(|| encode(self), |origin| encode(&(self, origin)));
        let offsets = (0..bytes.len()).step_by(PIECE_BYTES);
        offsets.map(|offset| piece(&bytes, offset, incarnation, owed_since)).collect()
    }

    /// A piece of no write.
    pub fn blank_piece(incarnation: Incarnation, owed_since: Option<Position>) -> Entry {
        piece(&[], 0, incarnation, owed_since)
    }

    /// If `entry` is a piece: where the list of owed choices starts, unless there are none.
    pub fn owed_since(entry: &Entry) -> Option<Option<Position>> {
        let Entry::Ack(piece) = entry else { return None };
        let since = *piece.signature.as_bytes().last_chunk().filter(|_| piece.signer == NOBODY)?;
        Some(Position::from_le_bytes(since).checked_sub(1))
    }

    /// The choices that are owed at the end of `positions`, by the pieces in that range.
    pub fn owed_in(log: &Log, positions: Range<Position>) -> Read<BTreeMap<Key, Self>> {
        let (mut pieces, mut end) = (Vec::new(), positions.end);
        // A lookup stops at a loss.
        while end > positions.start {
            let start = log.block_at(end - 1)?.origin.max(positions.start);
            pieces.splice(..0, log.changes(&Self::index_key(), start..end, usize::MAX)?);
            end = start;
        }
        let (mut choices, mut reader) = (BTreeMap::new(), UnchangedReader::default());
        for piece in pieces {
            if let Some(write) = reader.read(&log.record(piece.position)?.entry) {
                let key = Key::from_slice(write.tuple.key());
                match write.owed {
                    Some(_) => choices.insert(key, write),
                    None => choices.remove(&key),
                };
            }
        }
        Ok(choices)
    }
}

impl UnchangedReader {
    /// Gives the write that `entry` completes.
    pub fn read(&mut self, entry: &Entry) -> Option<Unchanged> {
        let Entry::Ack(piece) = entry else { return None };
        let Commitment { time: Time(offset), position: length, .. } = piece.body;
        if offset == 0 {
            self.0.clear();
        }
        if piece.signer != NOBODY || offset != self.0.len() as u64 {
            return None;
        }
        self.0.extend(&piece.signature.as_bytes()[..PIECE_BYTES]);
        let bytes = self.0.get(..usize::try_from(length).ok()?)?;
        let placed = decode(bytes).map(|(write, at)| Unchanged { origin: Some(at), ..write });
        placed.or_else(|_| decode(bytes)).ok()
    }
}

fn piece(bytes: &[u8], offset: usize, incarnation: Incarnation, since: Option<Position>) -> Entry {
    let mut signature = Signature::default();
    let (text, end) = signature.0.as_flattened_mut().split_at_mut(PIECE_BYTES);
    text.iter_mut().zip(&bytes[offset..]).for_each(|(to, from)| *to = *from);
    end.copy_from_slice(&since.map_or(0, |it| it + 1).to_le_bytes());
    let (time, position) = (Time(offset as u64), bytes.len() as u64);
    let body = Commitment { to: NOBODY, time, position, sent: None, received: None };
    Entry::Ack(Box::new(Signed { signer: NOBODY, roster_version: 0, incarnation, body, signature }))
}

#[cfg(test)]
mod tests {
    use inquest_roster::{Roster, Timing};
    use inquest_rules::Program;

    use super::*;

    #[test]
    fn a_write_of_any_length_is_read_back_only_from_all_its_pieces() {
        let (program, timing) = ("input name(n: text).".to_owned(), Timing::default());
        let roster = Roster { version: 0, nodes: [].into(), operators: vec![], program, timing };
        let program = Program::parse(&roster.program).unwrap();
        let mut reader = UnchangedReader::default();
        for length in 0..200 {
            let tuple = program.parse_tuple(&format!("name({:?})", "x".repeat(length)), &roster);
            let (tuple, since) = (tuple.unwrap(), (length as u64).checked_sub(1));
            let (incarnation, is_exact) = (Incarnation::default(), true);
            let origin = since.filter(|it| it % 2 == 0);
            let origin = origin.map(|position| Origin { era: 3, incarnation, position, is_exact });
            let write = Unchanged { origin, ..Unchanged::by_client(tuple, true) };
            let pieces = write.pieces(Incarnation::default(), since);
            assert!(pieces.iter().all(|piece| Unchanged::owed_since(piece) == Some(since)));
            assert!(pieces[1..].iter().all(|piece| reader.read(piece).is_none()));
            let read: Vec<_> = pieces.iter().filter_map(|piece| reader.read(piece)).collect();
            assert_eq!(read, [write]);
        }
    }
}
