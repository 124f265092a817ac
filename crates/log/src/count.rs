//! How often each key changed in a span, from the index alone. No record is read.
//!
//! This is for a node that counts in a log that it stores. It is no proof.

use std::ops::Range;

use foldhash::HashMap;
use inquest_roster::Position;
use inquest_roster::short::Short;

use crate::filing::{Stretch, space, unfiled};
use crate::header::Part;
use crate::page::{Kind, WRONG_KIND};
use crate::wire::Input;
use crate::{Key, Log, Read, Unread, run};

/// The most keys that one count keeps in memory.
const MAX_KEYS: usize = 1 << 21;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    pub changes: u64,
    /// The position of the last of them.
    pub last: Position,
}

impl Count {
    pub fn add(&mut self, more: Self) {
        *self = Self { changes: self.changes + more.changes, last: self.last.max(more.last) };
    }
}

impl Log<'_> {
    /// Counts the versions of the keys with this prefix that `counts` accepts. It is given the
    /// key's space, and whether the version is live. Then `skips` is given the space and the position.
    pub fn count_changes(
        &self,
        prefix: &[u8],
        positions: Range<Position>,
        counts: impl Fn(u8, bool) -> bool,
        skips: impl Fn(u8, Position) -> bool,
    ) -> Read<Vec<(Key, Count)>> {
        let (keys, mut found) = (Stretch::of_prefix(prefix), HashMap::<Short, Count>::default());
        let (mut next, mut scratch, mut counted) = (positions.start, Vec::new(), Vec::new());
        while next < positions.end {
            let block = self.locate(next)?;
            next = block.info.positions.end;
            let Some(tree) = block.tree(Part::Own, self.pages) else { continue };
            tree.stored_leaves(&keys, |leaf| {
                // The versions of one key are together, so each key is looked up once.
                let mut own_space = None;
                let entry = |key: &[u8], is_new, position, live| {
                    if is_new {
                        own_space = space(key).filter(|&space| {
                            (counts(space, true) || counts(space, false))
                                && key.starts_with(&keys.start)
                                && keys.has(key)
                        });
                        counted.extend(own_space.map(|_| (Short::from(key), Count::default())));
                    }
                    if positions.contains(&position)
                        && own_space
                            .is_some_and(|space| counts(space, live) && !skips(space, position))
                    {
                        counted.last_mut()?.1.add(Count { changes: 1, last: position });
                    }
                    Some(())
                };
                let entries = leaf.strip_prefix(&[Kind::Run as u8]).ok_or(WRONG_KIND)?;
                run::scan(Input(entries), &mut scratch, entry)
                    .ok_or(Unread::Malformed("a run does not decode"))?;
                for (key, count) in counted.drain(..).filter(|(_, count)| count.changes > 0) {
                    found.entry(key).or_default().add(count);
                }
                if found.len() > MAX_KEYS { Err(Unread::TooLarge) } else { Ok(()) }
            })?;
        }
        Ok(found.into_iter().map(|(key, count)| (unfiled(&key), count)).collect())
    }
}
