//! How often each key changed in a span, from the index alone. No record is read.

use std::ops::Range;

use foldhash::HashMap;
use inquest_roster::Position;
use inquest_roster::short::{Short, same};

use crate::filing::{Stretch, space, unfiled};
use crate::header::Part;
use crate::{Key, Log, Read, Unread};

/// The most keys that one count keeps in memory.
const MAX_KEYS: usize = 1 << 21;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    pub changes: u64,
    /// The position of the last of them.
    pub last: Position,
}

impl Log<'_> {
    /// Counts the versions of the keys with this prefix that `counts` accepts. It is given the
    /// key's space, and whether the version is live.
    pub fn count_changes(
        &self,
        prefix: &[u8],
        positions: Range<Position>,
        counts: impl Fn(u8, bool) -> bool,
    ) -> Read<Vec<(Key, Count)>> {
        let (keys, mut found) = (Stretch::of_prefix(prefix), HashMap::<Short, Count>::default());
        let mut next = positions.start;
        while next < positions.end {
            let block = self.locate(next)?;
            next = block.info.positions.end;
            let Some(tree) = block.tree(Part::Own, self.pages) else { continue };
            tree.leaves(&keys, &mut |leaf| {
                let mut rows = tree
                    .rows(&leaf)?
                    .iter()
                    .filter(|row| {
                        space(row.key).is_some_and(|space| counts(space, row.live))
                            && positions.contains(&row.position)
                            && row.key.starts_with(&keys.start)
                            && keys.has(row.key)
                    })
                    .peekable();
                // The versions of one key are together and in order.
                while let Some(first) = rows.next() {
                    let count = found.entry(Short::from(first.key)).or_default();
                    *count = Count { changes: count.changes + 1, last: first.position };
                    while let Some(row) = rows.next_if(|row| same(row.key, first.key)) {
                        *count = Count { changes: count.changes + 1, last: row.position };
                    }
                }
                if found.len() > MAX_KEYS { Err(Unread::TooLarge) } else { Ok(()) }
            })?;
        }
        Ok(found.into_iter().map(|(key, count)| (unfiled(&key), count)).collect())
    }
}
