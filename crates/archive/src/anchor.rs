//! The last seals, kept where no restore of the nodes takes them back.
//!
//! Notaries take turns by height, so that each seal is written once. Each replaces one object of its own with
//! its row in that seal, and reads it back when it starts. It then knows as much as if its disk had the seal,
//! and shows it to the others. So notaries that are all on old or empty disks stop before they seal.

use std::io;
use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_roster::{NodeId, Rosters, decode, encode};

use crate::Archive;
use crate::archive::LogFolder;

const NAME: &str = "last";
const MAX_BYTES: u64 = 1 << 20;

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
    /// an earlier run has saved, and gives that, checked.
    pub fn tend(
        &mut self,
        seen: Option<&Arc<Excerpt>>,
        rosters: &Rosters,
    ) -> io::Result<Option<Arc<Excerpt>>> {
        let folder = LogFolder::of(self.me, rosters).seals();
        if self.archive.hangs() {
            // Questions wait for this, and the archivist's pauses grow long.
            self.archive.list(&folder)?;
        }
        let Some(kept) = &self.kept else {
            return Ok(self.kept.insert(self.read(&folder, rosters)?).clone());
        };
        let notaries = rosters.duties().notaries();
        let Some((place, seen)) = notaries.binary_search(&self.me).ok().zip(seen) else {
            return Ok(None);
        };
        let turn =
            |it: &Excerpt| it.header.height.saturating_add(place as u64) / notaries.len() as u64;
        if kept.as_ref().is_none_or(|it| {
            it.header.rank(rosters) < seen.header.rank(rosters) && turn(it) != turn(seen)
        }) {
            self.archive.replace(&format!("{folder}/{NAME}"), encode(seen).into())?;
            self.kept = Some(Some(seen.clone()));
        }
        Ok(None)
    }

    fn read(&self, folder: &str, rosters: &Rosters) -> io::Result<Option<Arc<Excerpt>>> {
        // S3 may refuse to say that an object is missing.
        if !self.archive.list(folder)?.iter().any(|it| it == NAME) {
            return Ok(None);
        }
        let (bytes, _) = self.archive.read(&format!("{folder}/{NAME}"), &None, 0..MAX_BYTES)?;
        let found = decode::<Excerpt>(&bytes).ok().filter(|it| it.node == self.me);
        let version = found.as_ref().map_or(0, |it| it.header.next_roster_version);
        if version > rosters.latest().version {
            let text = format!(
                "it has a seal under roster version {version}; give this node the current roster.json"
            );
            return Err(io::Error::other(text));
        }
        Ok(found
            .filter(|it| it.has_correct_signer(rosters) && it.verify(rosters).is_ok())
            .map(Arc::new))
    }
}
