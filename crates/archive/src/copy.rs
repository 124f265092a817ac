//! One copy of one file.
//!
//! Its pieces are uploaded once, and then its catalog. Each other keeper that has checked it adds that catalog
//! again in its own name, with the versions of the pieces that it has read. So the way to a true copy is in a
//! correct node's folder, whatever a lying uploader later adds to its own, or overwrites there.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use inquest_log::{Head, Log, Pages};
use inquest_roster::{NodeId, Rosters};
use inquest_store::SignedBlock;
use itertools::Itertools;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::Archive;
use crate::archive::{LogFolder, file_in};

/// The frames are cut into objects of this size, which fit in memory and take one request each.
pub(crate) const PIECE_BYTES: u64 = 32 << 20;
/// A correct node adds another only when the last did not read back, and ever more seldom. A liar can add any number.
const MAX_COPIES_OF_ONE_NODE: usize = 64;
/// To list up to so many files one by one is cheaper than to list all.
const FEW_FILES: u64 = 4;

#[derive(Clone)]
pub(crate) struct FileCopy {
    pub folder: LogFolder,
    pub file: u64,
    /// `NODE/NONCE`, of its catalog or of its pieces.
    pub name: String,
}

impl FileCopy {
    /// With a name that nobody can foresee.
    pub fn fresh(
        archive: &Archive,
        folder: &LogFolder,
        file: u64,
        me: NodeId,
        rosters: &Rosters,
    ) -> Self {
        let name =
            format!("{}/{:032x}", rosters.latest().name(me), archive.random().random::<u128>());
        Self { folder: folder.clone(), file, name }
    }

    /// The catalogs of a file. Nodes take turns, and each has its own in random order.
    pub fn listed(archive: &Archive, folder: &LogFolder, file: u64) -> io::Result<Vec<Self>> {
        Ok(Self::in_turns(archive, folder, file, archive.list_all(&folder.catalogs(file), 1)?))
    }

    /// The same for each of these `files` that has any.
    pub fn listed_in(
        archive: &Archive,
        folder: &LogFolder,
        files: RangeInclusive<u64>,
    ) -> io::Result<BTreeMap<u64, Vec<Self>>> {
        let mut all = BTreeMap::new();
        if files.end().saturating_sub(*files.start()) < FEW_FILES {
            for file in files {
                all.insert(file, Self::listed(archive, folder, file)?);
            }
        } else {
            let names = archive.list_all(&folder.parts()[0], 2)?;
            let split = |name: &String| Some((file_in(name)?, name.split_once('/')?.1.to_owned()));
            let named = names.iter().filter_map(split).filter(|it| files.contains(&it.0));
            let by_file = named.into_group_map().into_iter().sorted_by_key(|it| it.0);
            all.extend(
                by_file.map(|(file, names)| (file, Self::in_turns(archive, folder, file, names))),
            );
        }
        all.retain(|_, copies| !copies.is_empty());
        Ok(all)
    }

    fn in_turns(
        archive: &Archive,
        folder: &LogFolder,
        file: u64,
        mut names: Vec<String>,
    ) -> Vec<Self> {
        names.shuffle(&mut archive.random());
        let mut turns = BTreeMap::<String, usize>::new();
        let with_turn = |name: String| {
            let (node, _) = name.split_once('/').filter(|it| !it.1.contains(['/', '#']))?;
            let turn = turns.entry(node.into()).or_default();
            *turn += 1;
            (*turn <= MAX_COPIES_OF_ONE_NODE).then_some((*turn, name))
        };
        let names = names.into_iter().filter_map(with_turn).sorted_by_key(|it| it.0);
        names.map(|(_, name)| Self { folder: folder.clone(), file, name }).collect()
    }

    /// The pieces of the same file that a receipt names.
    pub fn named(&self, name: &str) -> Self {
        Self { folder: self.folder.clone(), file: self.file, name: name.into() }
    }

    /// The name of the node in whose folder it is.
    pub fn author(&self) -> &str {
        self.name.split_once('/').map_or("", |it| it.0)
    }

    pub fn is_by(&self, node: NodeId, rosters: &Rosters) -> bool {
        self.author() == rosters.latest().name(node)
    }

    pub fn catalog(&self) -> String {
        format!("{}/{}", self.folder.catalogs(self.file), self.name)
    }

    pub fn piece(&self, number: u64) -> String {
        format!("{}/{}.{number}", self.folder.blocks(self.file), self.name)
    }

    /// Exactly that `range` of the frames. `window` gives a range of a piece, with a `width` that divides a piece's.
    pub fn frames(
        &self,
        range: Range<u64>,
        width: u64,
        window: impl Fn(u64, Range<u64>) -> Option<Bytes>,
    ) -> Option<Bytes> {
        let share = |start: u64| {
            let within = start % PIECE_BYTES;
            let bytes = window(start / PIECE_BYTES, within..within + width)?;
            part_of(&bytes, range.start.saturating_sub(start)..(range.end - start).min(width))
        };
        let starts = (range.start - range.start % width..range.end).step_by(width as usize);
        // A page must not keep a whole window in memory.
        let mut joined = Vec::new();
        for start in starts {
            joined.extend_from_slice(&share(start)?);
        }
        Some(joined.into())
    }
}

pub(crate) fn part_of(bytes: &Bytes, range: Range<u64>) -> Option<Bytes> {
    let range = usize::try_from(range.start).ok()?..usize::try_from(range.end).ok()?;
    bytes.get(range).map(Bytes::copy_from_slice)
}

/// Whether the log of `head` has this block, and these are all of its pages. `forks` has the way there.
pub(crate) fn is_proven(block: &SignedBlock, head: &Head, forks: &dyn Pages) -> bool {
    is_under(block.head(), head, forks) && block.outline().is_some()
}

pub(crate) fn is_under(earlier: &Head, head: &Head, forks: &dyn Pages) -> bool {
    earlier.blocks <= head.blocks && Log::new(head, forks).begins_with(earlier) == Ok(true)
}
