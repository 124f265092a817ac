//! How the log holds a write that changed nothing.
//!
//! Such a write has no event. Yet it must win over an earlier write that is restored later, and so
//! has to survive like any other. Release 1 can read no new kind of record, but passes over an
//! acknowledgement from a node that does not exist. So the write goes in pieces, in the place of the
//! signature in one or more of those.

use inquest_roster::{Incarnation, NodeId, Signature, Signed, Time, decode, encode};
use inquest_rules::Tuple;
use serde::{Deserialize, Serialize};

use crate::{Commitment, Entry, Key, LinkKey};

/// No roster is long enough to have this node.
const NOBODY: NodeId = NodeId(u16::MAX);
const PIECE_BYTES: usize = size_of::<Signature>();

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unchanged {
    pub tuple: Tuple,
    pub present: bool,
    /// When its client gave it, if it comes from an abandoned block.
    pub first_given: Option<Time>,
}

/// Puts writes together from consecutive entries.
#[derive(Default)]
pub struct UnchangedReader(Vec<u8>);

impl Unchanged {
    /// The index key of all pieces.
    pub fn index_key() -> Key {
        LinkKey::Acks.of(NOBODY)
    }

    /// Each piece has the length of the whole as its `position`, and its offset as its `time`.
    pub fn pieces(&self, incarnation: Incarnation) -> Vec<Entry> {
        let bytes = encode(self);
        let piece = |(index, chunk): (usize, &[u8])| {
            let mut signature = Signature::default();
            signature.0.as_flattened_mut()[..chunk.len()].copy_from_slice(chunk);
            let (time, position) = (Time((index * PIECE_BYTES) as u64), bytes.len() as u64);
            let body = Commitment { to: NOBODY, time, position, sent: None, received: None };
            let signed = Signed { signer: NOBODY, roster_version: 0, incarnation, body, signature };
            Entry::Ack(Box::new(signed))
        };
        bytes.chunks(PIECE_BYTES).enumerate().map(piece).collect()
    }
}

impl UnchangedReader {
    /// Gives the write that `entry` completes, and the incarnation that took it.
    pub fn read(&mut self, entry: &Entry) -> Option<(Unchanged, Incarnation)> {
        let Entry::Ack(piece) = entry else { return None };
        let Commitment { time: Time(offset), position: length, .. } = piece.body;
        if offset == 0 {
            self.0.clear();
        }
        if piece.signer != NOBODY || offset != self.0.len() as u64 {
            return None;
        }
        self.0.extend(piece.signature.as_bytes());
        let bytes = self.0.get(..usize::try_from(length).ok()?)?;
        Some((decode(bytes).ok()?, piece.incarnation))
    }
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
            let write = Unchanged { tuple: tuple.unwrap(), present: true, first_given: None };
            let pieces = write.pieces(Incarnation::default());
            assert!(pieces[1..].iter().all(|piece| reader.read(piece).is_none()));
            let read: Vec<_> = pieces.iter().filter_map(|piece| reader.read(piece)).collect();
            assert_eq!(read, [(write, Incarnation::default())]);
        }
    }
}
