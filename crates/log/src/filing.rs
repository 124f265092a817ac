//! The order of keys in a run.
//!
//! A key starts with its table's space, but a question reads one job or one prefix in many tables.
//! So a run files each key with the space moved behind the first column, and all of that is in one
//! leaf. The log knows no types: it takes the column's first byte as its length, which is exact for
//! text, and for a prefix or a node moves the space to some other fixed place.

use inquest_roster::short::Short;

use crate::Key;

/// A key as a run has it.
#[inline]
pub(crate) fn filed(key: &[u8]) -> Short {
    let Some((&space, rest)) = key.split_first() else { return Short::new() };
    let (front, back) = rest.split_at(place(key[key.len().min(2) - 1], rest.len()));
    let mut filed = Short::joined(front, &[space]);
    filed.append(back);
    filed
}

/// The inverse of [`filed`].
pub(crate) fn unfiled(filed: &[u8]) -> Key {
    let mut key = Key::from_slice(filed);
    if let Some(&first) = filed.first() {
        key[..=place(first, filed.len() - 1)].rotate_right(1);
    }
    key
}

/// The same, as parts to be joined.
#[inline]
pub(crate) fn parts(filed: &[u8]) -> [&[u8]; 3] {
    let (front, rest) = filed.split_at(leading(filed).len());
    let (space, back) = rest.split_at(rest.len().min(1));
    [space, front, back]
}

/// The bit of a filed key's space, modulo 64. The empty key has them all.
#[inline]
pub(crate) fn space_bit(filed: &[u8]) -> u64 {
    space(filed).map_or(u64::MAX, |space| 1 << (space % 64))
}

/// Where some keys are in a run.
pub(crate) struct Stretch {
    /// They all start with this once filed, as other keys may.
    pub start: Short,
    space: Option<u8>,
    spaces: u64,
    length: std::ops::RangeInclusive<usize>,
}

impl Stretch {
    pub fn of_key(key: &[u8]) -> Self {
        Self {
            start: filed(key),
            length: key.len()..=key.len(),
            ..Self::in_space(key.first().copied())
        }
    }

    pub fn of_prefix(prefix: &[u8]) -> Self {
        let start = match prefix {
            [_, length, column @ ..] if column.len() >= usize::from(*length) => filed(prefix),
            _ => Short::from(prefix.get(1..).unwrap_or_default()),
        };
        Self { start, length: prefix.len()..=usize::MAX, ..Self::in_space(prefix.first().copied()) }
    }

    /// One that has the keys with any of these prefixes, and others.
    pub fn around(prefixes: &[&[u8]]) -> Self {
        let first = prefixes.first().copied().unwrap_or_default();
        let shared = |it: &&[u8]| first.iter().zip(*it).take_while(|(a, b)| a == b).count();
        let common = &first[..prefixes.iter().map(shared).min().unwrap_or(0)];
        let spaces = prefixes.iter().fold(0, |all, it| all | Self::of_prefix(it).spaces);
        Self { spaces, ..Self::of_prefix(common) }
    }

    fn in_space(space: Option<u8>) -> Self {
        let spaces = space.map_or(u64::MAX, |space| 1 << (space % 64));
        Self { start: Short::new(), space, spaces, length: 0..=usize::MAX }
    }

    /// Whether it is just the key `start`.
    pub fn is_one_key(&self) -> bool {
        self.length.start() == self.length.end()
    }

    /// The union of their [`space_bit`]s.
    pub fn spaces(&self) -> u64 {
        self.spaces
    }

    /// Whether a filed key that has the `start` is one of them.
    #[inline]
    pub fn has(&self, filed: &[u8]) -> bool {
        self.length.contains(&filed.len()) && self.space.is_none_or(|own| space(filed) == Some(own))
    }
}

#[inline]
pub(crate) fn space(filed: &[u8]) -> Option<u8> {
    Some(filed[place(*filed.first()?, filed.len() - 1)])
}

/// The last byte of a filed key as it was before it was filed, or 0.
#[inline]
pub(crate) fn last_byte(filed: &[u8]) -> u8 {
    match *filed {
        [.., last, _] if leading(filed).len() + 1 == filed.len() => last,
        _ => filed.last().copied().unwrap_or(0),
    }
}

/// The bytes of a filed key that come before its space.
#[inline]
pub(crate) fn leading(filed: &[u8]) -> &[u8] {
    filed.first().map_or(filed, |&first| &filed[..place(first, filed.len() - 1)])
}

/// How many of the `others` bytes of a key come before its space.
#[inline]
fn place(first: u8, others: usize) -> usize {
    (1 + usize::from(first)).min(others)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stretch_has_exactly_the_keys_with_its_prefix() {
        let key = |(length, digits): (u32, u32)| -> Vec<u8> {
            (0..length).map(|at| (digits / 3u32.pow(at) % 3) as u8).collect()
        };
        let all = (0..6).flat_map(|length| (0..3u32.pow(length)).map(move |n| (length, n)));
        let keys: Vec<_> = all.map(key).collect();
        for (key, prefix) in keys.iter().flat_map(|key| keys.iter().map(move |p| (key, p))) {
            let filed = filed(key);
            let finds = |stretch: Stretch| {
                let has = filed.starts_with(&stretch.start) && stretch.has(&filed);
                assert!(!has || stretch.spaces() & space_bit(&filed) != 0);
                has
            };
            assert_eq!(*unfiled(&filed), **key);
            assert_eq!(finds(Stretch::of_prefix(prefix)), key.starts_with(prefix));
            assert_eq!(finds(Stretch::of_key(prefix)), key == prefix);
        }
    }
}
