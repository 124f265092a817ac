//! Tests a key against many patterns at once.

use foldhash::HashSet;
use inquest_roster::short::Short;

use super::Pattern;

/// The keys that some patterns match. A test costs one lookup for each [`Layout`] among them.
#[derive(Default)]
pub struct Patterns(Vec<(Layout, HashSet<Short>)>);

/// Which columns of which keys a pattern gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize)]
pub struct Layout {
    space: u8,
    shape: super::Shape,
    given: u16,
}

impl Pattern {
    pub fn layout(&self) -> Layout {
        Layout { space: self.space(), shape: self.shape, given: self.given & self.shape.key_mask() }
    }

    /// What its layout [takes](Layout::take) from the keys that it matches, and from no other.
    pub fn given_key(&self) -> &[u8] {
        &self.bytes[..self.key_len.into()]
    }

    /// Whether it gives a key column after an open one, so that its keys do not lie together in key order.
    pub fn is_scattered(&self) -> bool {
        self.prefix_len < self.key_len
    }
}

impl Layout {
    /// The space and the given columns of a key. None for a key of another table.
    #[inline]
    pub fn take(self, key: &[u8]) -> Option<Short> {
        let mut rest = key.strip_prefix(&[self.space])?;
        if self.given == self.shape.key_mask() {
            return Some(key.into());
        }
        let mut taken = Short::from(&key[..1]);
        for (column, ty) in self.shape.types().take(self.shape.key_columns()).enumerate() {
            let value = ty.take(&mut rest)?;
            if self.given >> column & 1 == 1 {
                taken.append(value);
            }
        }
        rest.is_empty().then_some(taken)
    }
}

impl Patterns {
    pub fn has_key(&self, key: &[u8]) -> bool {
        self.0.iter().any(|(layout, given)| layout.take(key).is_some_and(|it| given.contains(&it)))
    }
}

impl FromIterator<Pattern> for Patterns {
    fn from_iter<I: IntoIterator<Item = Pattern>>(patterns: I) -> Self {
        let mut all = Vec::<(Layout, HashSet<Short>)>::new();
        for pattern in patterns {
            let (layout, given) = (pattern.layout(), pattern.given_key().into());
            match all.iter_mut().find(|it| it.0 == layout) {
                Some((_, known)) => _ = known.insert(given),
                None => all.push((layout, HashSet::from_iter([given]))),
            }
        }
        Self(all)
    }
}
