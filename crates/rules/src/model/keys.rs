//! A union of patterns.

use foldhash::HashMap;

use crate::Pattern;

/// The keys that match any of some patterns. A lookup does not pass those with other leading columns.
#[derive(Clone, Debug, Default)]
pub struct KeySet {
    by_prefix: HashMap<Vec<u8>, Vec<Pattern>>,
    prefix_lengths: Vec<usize>,
}

impl KeySet {
    pub fn insert(&mut self, keys: &Pattern) {
        let prefix = keys.prefix();
        self.by_prefix.entry(prefix.to_vec()).or_default().push(keys.clone());
        if !self.prefix_lengths.contains(&prefix.len()) {
            self.prefix_lengths.push(prefix.len());
        }
    }

    pub fn patterns(&self) -> impl Iterator<Item = &Pattern> {
        self.by_prefix.values().flatten()
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.under(key).any(|keys| keys.matches_key(key))
    }

    /// Whether one of its patterns has all these keys.
    pub fn covers(&self, keys: &Pattern) -> bool {
        self.under(keys.prefix()).any(|wide| covers(wide, keys))
    }

    /// Its patterns, but for those that lie within another.
    pub(super) fn widest(&self) -> impl Iterator<Item = &Pattern> {
        let is_within =
            |keys: &Pattern| self.under(keys.prefix()).any(|it| it != keys && covers(it, keys));
        self.patterns().filter(move |keys| !is_within(keys))
    }

    fn under(&self, bytes: &[u8]) -> impl Iterator<Item = &Pattern> {
        let prefixes = self.prefix_lengths.iter().filter_map(|&length| bytes.get(..length));
        prefixes.filter_map(|prefix| self.by_prefix.get(prefix)).flatten()
    }
}

/// For patterns of one space.
fn covers(wide: &Pattern, narrow: &Pattern) -> bool {
    wide.given().zip(narrow.given()).all(|(wide, narrow)| wide.is_none() || wide == narrow)
}
