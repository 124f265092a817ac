//! What one reader remembers by position.

use std::ops::Range;

use inquest_roster::Position;
use parking_lot::RwLock;

/// Up to `MOST` values, each for a span of positions, in order. A reader has few, and looks at them for every record.
pub(crate) struct Spans<T, const MOST: usize>(RwLock<Vec<(Range<Position>, T)>>);

impl<T: Clone, const MOST: usize> Spans<T, MOST> {
    pub fn new() -> Self {
        Self(RwLock::default())
    }

    #[inline]
    pub fn at(&self, position: Position) -> Option<T> {
        let all = self.0.read();
        let (span, value) = all[..all.partition_point(|it| it.0.start <= position)].last()?;
        (position < span.end).then(|| value.clone())
    }

    pub fn keep(&self, span: Range<Position>, value: T) {
        let mut all = self.0.write();
        if all.len() >= MOST {
            all.clear();
        }
        match all.binary_search_by_key(&span.start, |it| it.0.start) {
            Ok(at) => all[at] = (span, value),
            Err(at) => all.insert(at, (span, value)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_found_only_within_its_span_until_there_are_too_many() {
        let spans = Spans::<char, 3>::new();
        [(5..7, 'b'), (1..3, 'a'), (3..4, 'c')].into_iter().for_each(|it| spans.keep(it.0, it.1));
        let found = || String::from_iter((0..9).map(|it| spans.at(it).unwrap_or('.')));
        assert_eq!(found(), ".aac.bb..");
        spans.keep(7..8, 'd');
        assert_eq!(found(), ".......d.");
    }
}
