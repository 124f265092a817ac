//! Tuples as words, and the way there and back.
//!
//! ```text
//! row   = stem, cells                    a stem is a key without its peer
//! cells = head, position, values         the head of a row that rules read is its peer's word
//! ```

use inquest_roster::Position;

use super::values::Values;
use super::word::{Word, from_node, to_node};
use crate::table::MAX_COLUMNS;
use crate::{Kind, Table, Tuple, Type};

/// Where a row's values start among its cells.
pub(super) const VALUES: usize = 2;

/// The columns of one table in one direction.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub space: u8,
    pub kind: Kind,
    stem: u8,
    values: u8,
    types: [Type; MAX_COLUMNS],
}

/// A row, wherever it is kept. Its cells may go on after the values.
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub stem: &'a [Word],
    pub cells: &'a [Word],
}

/// A row that is not in the store.
#[derive(Clone, Default)]
pub(super) struct Fact {
    stem: usize,
    words: [Word; MAX_COLUMNS + VALUES],
}

impl Shape {
    pub fn new(table: &Table, space: u8) -> Self {
        let mut types = [Type::Int; MAX_COLUMNS];
        types[..table.types.len()].copy_from_slice(&table.types);
        let stem = table.key_columns - usize::from(table.kind == Kind::Message);
        let (stem, values) = (stem as u8, (table.types.len() - table.key_columns) as u8);
        Self { space, kind: table.kind, stem, values, types }
    }

    /// How many columns the stem has.
    #[inline(always)]
    pub fn stem(&self) -> usize {
        self.stem.into()
    }

    #[inline(always)]
    pub fn values(&self) -> usize {
        self.values.into()
    }

    #[inline]
    pub fn is_message(&self) -> bool {
        self.kind == Kind::Message
    }

    pub fn is_path(&self, column: usize) -> bool {
        self.types[column] == Type::Path
    }

    /// Whether rules give its rows.
    #[inline]
    pub fn is_derived(&self) -> bool {
        self.kind == Kind::Derived || self.space % 2 == 1
    }

    #[inline]
    pub fn key_columns(&self) -> usize {
        self.stem() + usize::from(self.is_message())
    }

    /// Where a column lies in a row whose cells follow its stem.
    pub fn offset(&self, column: usize) -> usize {
        column.checked_sub(self.key_columns()).map_or(column, |value| self.stem() + VALUES + value)
    }

    /// Reads a key, without its space, into `fact`. `None` if it is not valid or `word` gives up.
    #[inline]
    pub fn read_key(
        &self,
        bytes: &[u8],
        fact: &mut Fact,
        word: impl FnMut(Type, &[u8]) -> Option<Word>,
    ) -> Option<()> {
        (fact.stem, fact.words[self.stem()]) = (self.stem(), from_node(0));
        read_columns(&self.types[..self.key_columns()], bytes, &mut fact.words, word)
    }

    /// The stem of a key, without its space, if rows may have it. It is not checked.
    #[inline]
    pub fn read_stem<'a>(
        &self,
        mut bytes: &[u8],
        fact: &'a mut Fact,
        values: &Values,
    ) -> Option<&'a [Word]> {
        let stem = &mut fact.words[..self.stem()];
        for (word, ty) in stem.iter_mut().zip(self.types) {
            *word = values.known(ty.take(&mut bytes)?)?;
        }
        Some(stem)
    }

    /// Reads a tuple of this space into `fact`. `None` if [`crate::Program::validate`] refuses it.
    #[inline]
    pub fn read(
        &self,
        tuple: &Tuple,
        present: bool,
        fact: &mut Fact,
        values: &mut Values,
    ) -> Option<()> {
        let (key, value) = tuple.bytes().split_at_checked(tuple.stated_key_len())?;
        self.read_key(key.get(1..)?, fact, |_, bytes| Some(values.word(bytes)))?;
        let types = &self.types[self.key_columns()..][..if present { self.values() } else { 0 }];
        read_columns(types, value, &mut fact.words[self.stem() + VALUES..], |ty, bytes| {
            Some(if ty == Type::Path { values.path(bytes) } else { values.word(bytes) })
        })
    }

    /// The tuple of a key and its values, or of a key alone.
    #[inline]
    pub fn tuple(&self, stem: &[Word], peer: u16, columns: &[Word], values: &Values) -> Tuple {
        let mut tuple = Tuple::EMPTY;
        self.write(stem, peer, columns, values, &mut tuple);
        tuple
    }

    /// As [`Self::tuple`], into an empty one where it will stay. Moving bytes that were just written
    /// stalls the processor.
    #[inline]
    pub fn write(
        &self,
        stem: &[Word],
        peer: u16,
        columns: &[Word],
        values: &Values,
        to: &mut Tuple,
    ) {
        let bytes = to.bytes_mut();
        bytes.append_leading([self.space; 8], 1);
        stem.iter().for_each(|&word| values.append(word, bytes));
        if self.is_message() {
            values.append(from_node(peer), bytes);
        }
        to.end_key();
        columns.iter().for_each(|&word| values.append(word, to.bytes_mut()));
    }

    pub fn tuple_of(&self, row: Row, values: &Values) -> Tuple {
        self.tuple(row.stem, row.peer(), self.values_of(row), values)
    }

    #[inline]
    pub fn values_of<'a>(&self, row: Row<'a>) -> &'a [Word] {
        &row.cells[VALUES..][..self.values()]
    }
}

impl Row<'_> {
    /// 0 in a table of the node's own.
    #[inline]
    pub fn peer(&self) -> u16 {
        to_node(self.cells[0])
    }

    #[inline]
    pub fn position(&self) -> Position {
        self.cells[1]
    }
}

impl Fact {
    #[inline]
    pub fn set(&mut self, stem: &[Word], peer: u16, values: &[Word]) {
        self.stem = stem.len();
        copy(&mut self.words, stem);
        self.words[self.stem] = from_node(peer);
        self.set_values(values);
    }

    #[inline]
    pub fn set_values(&mut self, values: &[Word]) {
        copy(&mut self.words[self.stem + VALUES..], values);
    }

    #[inline]
    pub fn set_position(&mut self, position: Position) {
        self.words[self.stem + 1] = position;
    }

    #[inline]
    pub fn row(&self) -> Row<'_> {
        let (stem, cells) = self.words.split_at(self.stem);
        Row { stem, cells }
    }
}

/// Overwrites the start of `to`. For a few words, a call to `memcpy` costs more than the work.
#[inline(always)]
pub(super) fn copy(to: &mut [Word], from: &[Word]) {
    match *from {
        [] => {}
        [a] => to[0] = a,
        [a, b] => to[..2].copy_from_slice(&[a, b]),
        [a, b, c] => to[..3].copy_from_slice(&[a, b, c]),
        _ => to[..from.len()].copy_from_slice(from),
    }
}

/// `a == b` for runs of one length, without a call to `memcmp`.
#[inline(always)]
pub(super) fn same(a: impl IntoIterator<Item = Word>, b: &[Word]) -> bool {
    a.into_iter().zip(b).all(|(a, &b)| a == b)
}

#[inline(always)]
fn read_columns(
    types: &[Type],
    mut rest: &[u8],
    into: &mut [Word],
    mut word: impl FnMut(Type, &[u8]) -> Option<Word>,
) -> Option<()> {
    for (&ty, into) in types.iter().zip(into) {
        *into = word(ty, ty.take_valid(&mut rest)?)?;
    }
    rest.is_empty().then_some(())
}
