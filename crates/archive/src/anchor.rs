//! The last seals, kept where no restore of the nodes takes them back.
//!
//! Notaries take turns by height, so that each seal is written at most once. Each replaces one object of its own with
//! its row in that seal, and reads it back when it starts. It then knows as much as if its disk had the seal,
//! and shows it to the others. So notaries that are all on old or empty disks stop before they seal.

use std::io;
use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_roster::{NodeId, Rosters, decode, encode};
use inquest_seal::Archived;

use crate::archive::LogFolder;
use crate::{Archive, Found};

const NAME: &str = "last";
const MAX_BYTES: u64 = 1 << 20;
/// A notary writes at most once in so many seals. S3 slows down for a name with millions of versions.
const MIN_ROUND: usize = 8;

pub struct Anchor {
    me: NodeId,
    archive: Arc<Archive>,
    /// The seal that the archive has. None until that is known, since an earlier one must not replace it.
    kept: Option<Option<Arc<Excerpt>>>,
}

impl Anchor {
    pub fn new(me: NodeId, archive: Arc<Archive>) -> Self {
        Self { me, archive, kept: None }
    }

    /// Saves the seal that the node has `seen` last, if its turn has come. But first it reads the one that
    /// an earlier run has saved, and `tell`s that, unchecked. While the roster is too old for it, it stays.
    pub fn tend(
        &mut self,
        seen: Option<&Arc<Excerpt>>,
        rosters: &Rosters,
        tell: impl FnOnce(Option<Arc<Excerpt>>),
    ) -> io::Result<()> {
        let folder = LogFolder::of(self.me, rosters).seals();
        if self.archive.hangs() {
            // Questions wait for this, and the archivist's pauses grow long.
            self.archive.list(&folder)?;
        }
        let Some(kept) = &self.kept else {
            let found = self.read(&folder)?;
            tell(found.clone());
            return match Archived::of(found, rosters) {
                Archived::Ahead(seal) => Err(io::Error::other(format!(
                    "it has a seal under roster version {}; give this node the current roster.json",
                    seal.header.next_roster_version
                ))),
                archived => {
                    self.kept = Some(archived.checked());
                    Ok(())
                }
            };
        };
        let notaries = rosters.duties().notaries();
        let Some((place, seen)) = notaries.binary_search(&self.me).ok().zip(seen) else {
            return Ok(());
        };
        let round = notaries.len().max(MIN_ROUND);
        let offset = (place * round / notaries.len()) as u64;
        let turn = |it: &Excerpt| it.header.height.saturating_add(offset) / round as u64;
        if kept.as_ref().is_none_or(|it| {
            it.header.rank(rosters) < seen.header.rank(rosters) && turn(it) != turn(seen)
        }) {
            self.archive.replace(&format!("{folder}/{NAME}"), encode(seen).into())?;
            self.kept = Some(Some(seen.clone()));
        }
        Ok(())
    }

    fn read(&self, folder: &str) -> io::Result<Option<Arc<Excerpt>>> {
        // S3 may refuse to say that an object is missing.
        let listing = self.archive.list(folder)?;
        if !listing.is_cut && !listing.names.iter().any(|it| it == NAME) {
            return Ok(None);
        }
        match self.archive.read(&format!("{folder}/{NAME}"), &None, 0..MAX_BYTES)? {
            Found::There((bytes, _)) => {
                Ok(decode::<Excerpt>(&bytes).ok().filter(|it| it.node == self.me).map(Arc::new))
            }
            Found::Absent => Ok(None),
            Found::Withheld(why) => Err(io::Error::other(why)),
        }
    }
}
