//! What a program declares about a table.

use std::cmp::Ordering;

use inquest_roster::short;

use crate::pattern::Shape;
use crate::{Derivation, TableId, Tuple, Type};

pub(crate) const MAX_COLUMNS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Input,
    Choice,
    Message,
    Derived,
}

/// An input that a feed gives. To a node it is an input like any other, but no `rule` may read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Observed {
    /// What the feed with this lease has seen.
    From(TableId),
    /// A feed's one tuple, `(since, until, sequence)`: it has given all that it saw in that span.
    Lease,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    pub is_key: bool,
}

#[derive(Clone, Debug)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    pub kind: Kind,
    pub observed: Option<Observed>,
    /// Whether its feed may say itself which earlier observations led to one of these.
    pub cites: bool,
    /// In declared order: the key first, and in a message the peer first of all.
    pub columns: Vec<Column>,
    /// The columns' types in stored order, where a message's peer ends the key.
    pub(crate) types: Vec<Type>,
    pub(crate) key_columns: usize,
    pub(crate) shape: Shape,
    pub(crate) preferences: Vec<Preference>,
    pub(crate) says: Option<Template>,
    pub(crate) sent: Option<Template>,
}

/// One criterion for choosing among the candidates for a key.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Preference {
    /// A value column, whose declared and stored places are the same.
    pub column: usize,
    pub by_length: bool,
    pub highest: bool,
}

/// A sentence: pieces of text, each followed by a declared column or by nothing.
pub(crate) type Template = Vec<(String, Option<usize>)>;

impl Kind {
    pub(crate) const ALL: [Self; 4] = [Self::Input, Self::Choice, Self::Message, Self::Derived];

    /// The word that declares such a table.
    pub fn keyword(self) -> &'static str {
        match self {
            Self::Input => "input",
            Self::Choice => "choice",
            Self::Message => "message",
            Self::Derived => "derived",
        }
    }
}

impl Table {
    /// Whether a feed gives it, as an observed table or as its lease.
    pub fn is_observed(&self) -> bool {
        self.observed.is_some()
    }

    /// The word that declares it.
    pub fn keyword(&self) -> &'static str {
        match self.observed {
            Some(Observed::From(_)) => "observed",
            Some(Observed::Lease) => "feed",
            None => self.kind.keyword(),
        }
    }

    /// Whether it declares which of several candidates for a key wins.
    pub fn selects(&self) -> bool {
        !self.preferences.is_empty()
    }

    /// The first byte of the keys that rule bodies read: in a message table, those received.
    pub(crate) fn space(&self) -> u8 {
        self.id.0 * 2
    }

    /// The first byte of the keys that rule heads give: in a message table, those sent.
    pub(crate) fn head_space(&self) -> u8 {
        self.space() + u8::from(self.kind == Kind::Message)
    }

    /// Puts one item for each column, or for each key column, from declared into stored order.
    pub(crate) fn to_stored<T>(&self, items: &mut [T]) {
        if self.kind == Kind::Message {
            items[..self.key_columns].rotate_left(1);
        }
    }

    pub(crate) fn to_declared<T>(&self, items: &mut [T]) {
        if self.kind == Kind::Message {
            items[..self.key_columns].rotate_right(1);
        }
    }

    /// Orders the candidates for one key, best first. Among equals the oldest support wins, so a
    /// second reason for a tuple does not displace the first.
    pub(crate) fn rank(&self, a: &Derivation, b: &Derivation) -> Ordering {
        let by_origin = || (a.rule, &a.support).cmp(&(b.rule, &b.support));
        self.rank_values(a.tuple.value(), b.tuple.value()).then_with(by_origin)
    }

    pub(crate) fn rank_values(&self, a: &[u8], b: &[u8]) -> Ordering {
        self.deciding(a, b).map_or_else(|| short::order(a, b), |(_, order)| order)
    }

    /// Returns whether `tuple` has taken the place of the `best` so far.
    pub(crate) fn keep_better(&self, best: &mut Option<Tuple>, tuple: Tuple) -> bool {
        let wins =
            best.as_ref().is_none_or(|it| self.rank_values(tuple.value(), it.value()).is_lt());
        if wins {
            *best = Some(tuple);
        }
        wins
    }

    /// Orders values as [`Self::rank_values`] does, as far as eight bytes can tell them apart.
    pub(crate) fn rank_in_a_word(&self, value: &[u8]) -> u64 {
        let measures = self.preferences.iter().flat_map(|preference| {
            let bytes = self.measure(preference, value).into_iter().flatten();
            bytes.map(|&byte| if preference.highest { !byte } else { byte })
        });
        let bytes = measures.chain(value.iter().copied()).chain([0; 8]).take(8);
        bytes.fold(0, |word, byte| word << 8 | u64::from(byte))
    }

    /// The first preference that tells two candidates' values apart.
    pub(crate) fn deciding(&self, a: &[u8], b: &[u8]) -> Option<(&Preference, Ordering)> {
        self.preferences.iter().find_map(|preference| {
            let order = match (self.measure(preference, a), self.measure(preference, b)) {
                (Some(a), Some(b)) => short::order(a, b),
                (a, b) => a.cmp(&b),
            };
            let order = if preference.highest { order.reverse() } else { order };
            order.is_ne().then_some((preference, order))
        })
    }

    pub(crate) fn measure<'a>(
        &self,
        preference: &Preference,
        mut rest: &'a [u8],
    ) -> Option<&'a [u8]> {
        let types = &self.types[self.key_columns..=preference.column];
        let bytes = types.iter().try_fold(rest, |_, ty| ty.take(&mut rest))?;
        if preference.by_length { bytes.get(..1) } else { Some(bytes) }
    }
}
