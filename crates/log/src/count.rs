//! How often each key changed in a span, from the index alone. No record is read.
//!
//! This is for a node that counts in a log that it stores. It is no proof.

use std::ops::Range;

use foldhash::HashMap;
use inquest_roster::Position;
use inquest_roster::short::Short;

use crate::directory::skip::{Advice, At, Skips};
use crate::directory::topic::Topic;
use crate::filing::{Stretch, space_bit, unfiled};
use crate::header::Part;
use crate::page::{Kind, WRONG_KIND};
use crate::run::Positions;
use crate::tree::Tree;
use crate::wire::Input;
use crate::{Key, Log, Read, Unread, filed, run};

/// The most keys that one count keeps in memory.
const MAX_KEYS: usize = 1 << 21;
/// A visit to a block takes about as long as to pass so many entries.
const BLOCK_WORK: u64 = 256;
/// The share of its work that any count may do, however little of its span that covers.
const EARLY_SHARE: f64 = 0.05;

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

/// The counts so far, by filed key.
struct Tally {
    keys: Stretch,
    positions: Range<Position>,
    found: HashMap<Short, Count>,
    /// How many entries it has passed.
    work: u64,
    scratch: Vec<u8>,
}

impl Log<'_> {
    /// Counts the versions of the keys with any of these prefixes, and perhaps some of others. It skips
    /// the blocks that directories rule out, and passes at most `max_work` entries.
    pub fn count_changes(
        &self,
        prefixes: &[&[u8]],
        positions: Range<Position>,
        max_work: u64,
    ) -> Read<Vec<(Key, Count)>> {
        let Range { start: floor, end } = positions;
        let (keys, (found, work, scratch)) = (Stretch::around(prefixes), Default::default());
        let mut tally = Tally { keys, positions, found, work, scratch };
        let search = |prefix: &&[u8]| (Skips::new(Topic::of_prefix(prefix), false), end);
        let mut searches = Vec::from_iter(prefixes.iter().map(search));
        while let Some(last) = searches.iter().map(|it| it.1).max().filter(|&it| it > floor) {
            let block = &self.locate(last - 1)?;
            let (from, mut is_listed) = (block.info.positions.start, false);
            for (skips, cursor) in searches.iter_mut().filter(|it| it.1 > from) {
                skips.has_missed = !is_listed;
                let at = At { block, cursor: *cursor, floor, from, takes_digests: false };
                *cursor = match skips.advice(&at, self)? {
                    // No directory speaks of what came before an accepted loss.
                    Advice::Skip(to) => to.clamp(block.info.origin, from),
                    Advice::Listed | Advice::Unknown => {
                        is_listed = true;
                        from
                    }
                };
                *cursor = skips.advance(*cursor);
            }
            if let Some(tree) = block.tree(Part::Own, self.pages).filter(|_| is_listed) {
                tally.add_run(&tree)?;
            }
            tally.work += BLOCK_WORK;
            // A count that is far from fitting is refused early.
            let share = (end - from) as f64 / (end - floor) as f64;
            if tally.work as f64 > max_work as f64 * (EARLY_SHARE + 2.0 * share).min(1.0) {
                return Err(Unread::TooLarge);
            }
        }
        Ok(tally.found.into_iter().map(|(key, count)| (unfiled(&key), count)).collect())
    }
}

impl Tally {
    fn add_run(&mut self, run: &Tree) -> Read<()> {
        let (Self { keys, positions, found, work, scratch }, mut counted) = (self, Vec::new());
        run.stored_leaves(keys, |leaf| {
            // The versions of one key are together, so each key is looked up once.
            let mut is_wanted = false;
            let entry = |key: &[u8], is_new, position, _| {
                *work += 1;
                if is_new {
                    is_wanted = space_bit(key) & keys.spaces() != 0
                        && key.starts_with(&keys.start)
                        && keys.has(key);
                    counted.extend(is_wanted.then(|| (Short::from(key), Count::default())));
                }
                if is_wanted && positions.contains(&position) {
                    counted.last_mut()?.1.add(Count { changes: 1, last: position });
                }
                Some(())
            };
            let rest = Input(leaf.strip_prefix(&[run.kind as u8]).ok_or(WRONG_KIND)?);
            let entries = match run.kind {
                Kind::Filed => filed::entries_of(rest).map(|it| (it.1, Positions::BY_SPACE)),
                _ => Some((rest, Positions::BY_LAST)),
            };
            entries
                .and_then(|(entries, bases)| run::scan(entries, bases, scratch, entry))
                .ok_or(Unread::Malformed("a run does not decode"))?;
            for (key, count) in counted.drain(..).filter(|(_, count)| count.changes > 0) {
                found.entry(key).or_default().add(count);
            }
            if found.len() > MAX_KEYS { Err(Unread::TooLarge) } else { Ok(()) }
        })
    }
}
