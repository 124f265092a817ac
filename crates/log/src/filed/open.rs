//! The records of an open block, until it closes and they can be filed.

use inquest_roster::Position;
use inquest_rules::Cause;

use super::MAX_BLOCK_RECORDS;
use super::write::{Encoder, Ranks};
use crate::directory::topic::table_lane;
use crate::filing::filed;
use crate::header::Run;
use crate::rows::{Row, Rows};
use crate::sequence::{self, UNFILED};
use crate::tree::Top;
use crate::writer::{PageWriter, TreeWriter};
use crate::{Entry, Record};

/// A leaf ends with the topic that gives it this many records, and never has more than the second.
const ENOUGH_RECORDS: usize = 28;
const FULL_RECORDS: usize = 48;
/// It takes no more records once their [sizes](size) add up to this.
const FULL_SIZE: usize = 2 << 10;
/// A commitment does not compress, and few are read together.
const COMMITMENT_SIZE: usize = FULL_SIZE.div_ceil(3);
/// A block whose records add up to more lies by position.
const MAX_BLOCK_SIZE: usize = 32 << 20;
/// So many records' memory is kept from one block to the next, whatever the last one needed.
const KEPT_RECORDS: usize = 1 << 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct Unfiled {
    /// Those of the whole block, in order.
    pub records: Vec<Record>,
    size: usize,
    /// A liar's, which the block's index has as well.
    pub strays: Vec<Record>,
}

impl Unfiled {
    /// Whether the block can still be filed.
    #[inline]
    pub fn push(&mut self, record: &Record) -> bool {
        self.size += size(record);
        self.records.push(record.clone());
        self.size <= MAX_BLOCK_SIZE && self.records.len() as u64 <= MAX_BLOCK_RECORDS
    }

    pub fn clear(&mut self) {
        let used = self.records.len();
        self.records.clear();
        self.records.shrink_to(KEPT_RECORDS.max(2 * used));
        self.strays.clear();
        self.size = 0;
    }

    /// Writes the block's sequence and own run, of which `rows` are the entries. There is at least one record.
    pub fn file(&mut self, rows: &Rows, out: &mut PageWriter) -> (Top, Option<Run>) {
        let (start, count) = (self.records[0].position, self.records.len());
        let place = |position: Position| (position - start) as usize;
        let (mut ranks, mut leaves) = (vec![u32::MAX; count], vec![UNFILED; count]);
        rows.positions().zip(0..).for_each(|(position, rank)| ranks[place(position)] = rank);
        let (mut tree, mut encoder) = (TreeWriter::default(), Encoder::default());
        let (mut spaces, mut first, mut number) = (0, 0, UNFILED);
        let stray = |row: Row| {
            let has_key = |it: &Record| it.entry.key().is_some_and(|it| *filed(&it.0) == *row.key);
            self.strays.iter().find(|it| it.position == row.position && has_key(it))
        };
        let at = |index| {
            let row = rows.at(index);
            (row, stray(row).unwrap_or(&self.records[place(row.position)]))
        };
        while first < rows.len() {
            let (mut end, mut filled) = (first, 0);
            let topic = |index| table_lane(rows.at(index).key).map(|it| it.1);
            while end < rows.len().min(first + FULL_RECORDS)
                && filled < FULL_SIZE
                && (end < first + ENOUGH_RECORDS || topic(end) == topic(end - 1))
            {
                (filled, end) = (filled + size(at(end).1), end + 1);
            }
            number += 1;
            let placed = (first..end).map(|index| rows.at(index)).filter(|&it| stray(it).is_none());
            placed.for_each(|row| leaves[place(row.position)] = number);
            let ranks = Ranks { start, all: &ranks, own: first as u32..end as u32 };
            let (separator, own, content) =
                encoder.leaf(number.into(), (first..end).map(at), &ranks);
            tree.push(separator, own, content, out);
            (spaces, first) = (spaces | own, end);
        }
        let own = tree.finish(out).map(|top| Run { spaces, top });
        let sequence = sequence::write(&self.records, &leaves, out);
        self.clear();
        (sequence, own)
    }
}

/// About the bytes that a record takes before it is compared with any other.
#[inline]
fn size(record: &Record) -> usize {
    let Entry::Event { event, note } = &record.entry else { return COMMITMENT_SIZE };
    let cited = match &event.cause {
        Cause::Rule { support, .. } | Cause::Choice { support, .. } => support.len(),
        _ => 0,
    };
    let note = note.as_ref().map_or(0, |note| note.who.len() + note.why.len());
    event.tuple.bytes().len() + 2 * cited + note
}
