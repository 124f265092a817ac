//! The bytes whose hash is a version's fingerprint, which the root key signs.

use super::{Format, Rosters};
use crate::amendment::{Changes, Notes};
use crate::{Amendment, Hash, PublicKey, Roster, Signature, decode, encode};

const WHOLE: &str = "roster";
const FOUNDING: &str = "first roster";
const CHANGES: &str = "roster changes";
const CHANGES_AND_ENDS: &str = "roster changes and log ends";
const THIRD_FOUNDING: &str = "first roster, format 3";
const FOUNDING_WITH_RACKS: &str = "first roster and racks";
const FIFTH_FOUNDING: &str = "first roster, format 5";
const SIXTH_FOUNDING: &str = "first roster, format 6";
const THIRD_CHANGES: &str = "roster changes, format 3";
const FOURTH_CHANGES: &str = "roster changes, format 4";
const FIFTH_CHANGES: &str = "roster changes, format 5";
const SIXTH_CHANGES: &str = "roster changes, format 6";
const CHANGES_AND_ARCHIVE: &str = "roster changes and archive";

impl Rosters {
    pub fn is_signed(&self, fingerprint: &Hash, signature: &Signature) -> bool {
        !self.root.is_weak() && self.root.verifies(&fingerprint.0, signature)
    }

    /// What a [`Hasher`](crate::Hasher) makes the fingerprint of an amendment from.
    pub fn signed_bytes(&self, version: u32) -> Option<Vec<u8>> {
        let previous = self.fingerprint_at(version.checked_sub(1)?);
        let it = self.versions.get(version as usize)?;
        let (kind, bytes) =
            self.content(previous, it.format, &it.roster, it.changes.as_ref(), &it.notes);
        Some([kind.as_bytes(), &[0], &bytes].concat())
    }

    /// The amendment with these [signed bytes](Self::signed_bytes), if it follows the latest version.
    pub fn next_from(&self, signed: &[u8], signature: Signature) -> Option<Amendment> {
        let of_kind = |kind: &str| signed.strip_prefix(kind.as_bytes())?.strip_prefix(&[0]);
        let (previous, changes, notes) = if let Some(bytes) = of_kind(WHOLE) {
            let (_, previous, next): (PublicKey, Option<Hash>, Roster) = decode(bytes).ok()?;
            (previous, Changes::between(self.latest(), &next), Notes::default())
        } else if let Some(bytes) = of_kind(CHANGES) {
            let (previous, changes) = decode(bytes).ok()?;
            (previous, changes, Notes::default())
        } else if let Some(bytes) = of_kind(THIRD_CHANGES) {
            decode(bytes).ok()?
        } else if let Some(bytes) = of_kind(FOURTH_CHANGES) {
            let (previous, changes, notes, branches) = decode(bytes).ok()?;
            (previous, changes, Notes { branches, ..notes })
        } else if let Some(bytes) = of_kind(FIFTH_CHANGES) {
            let (previous, changes, notes, branches, cuts) = decode(bytes).ok()?;
            (previous, changes, Notes { branches, cuts, ..notes })
        } else if let Some(bytes) = of_kind(CHANGES_AND_ARCHIVE) {
            let (previous, changes, notes, branches, cuts, archive) = decode(bytes).ok()?;
            (previous, changes, Notes { branches, cuts, archive: Some(archive), ..notes })
        } else if let Some(bytes) = of_kind(SIXTH_CHANGES) {
            let (previous, changes, notes, branches, cuts, archive) = decode(bytes).ok()?;
            (previous, changes, Notes { branches, cuts, archive, ..notes })
        } else {
            let (previous, changes, log_ends): (_, Option<Changes>, _) =
                decode(of_kind(CHANGES_AND_ENDS)?).ok()?;
            (previous, changes?, Notes::of(log_ends))
        };
        (previous == Some(self.fingerprint())).then_some(Amendment { changes, notes, signature })
    }

    pub(super) fn content(
        &self,
        previous: Option<Hash>,
        format: Format,
        next: &Roster,
        changes: Option<&Changes>,
        notes: &Notes,
    ) -> (&'static str, Vec<u8>) {
        let log_ends = &notes.log_ends;
        match (format, changes) {
            (Format::Sixth, None) => (SIXTH_FOUNDING, encode(&(self.root, next, &notes.racks))),
            (Format::Sixth, Some(changes)) => {
                let Notes { branches, cuts, archive, .. } = notes;
                (SIXTH_CHANGES, encode(&(previous, changes, notes, branches, cuts, archive)))
            }
            (Format::Fifth, None) => (FIFTH_FOUNDING, encode(&(self.root, next, &notes.racks))),
            (Format::Third | Format::Fourth, None) if !notes.racks.is_empty() => {
                (FOUNDING_WITH_RACKS, encode(&(self.root, next, &notes.racks)))
            }
            (Format::Third | Format::Fourth, None) => (THIRD_FOUNDING, encode(&(self.root, next))),
            (Format::Third, Some(changes)) => (THIRD_CHANGES, encode(&(previous, changes, notes))),
            (Format::Fourth, Some(changes)) => {
                (FOURTH_CHANGES, encode(&(previous, changes, notes, &notes.branches)))
            }
            (Format::Fifth, Some(changes)) => {
                let content = encode(&(previous, changes, notes, &notes.branches, &notes.cuts));
                match &notes.archive {
                    None => (FIFTH_CHANGES, content),
                    Some(archive) => (CHANGES_AND_ARCHIVE, [content, encode(archive)].concat()),
                }
            }
            _ if !log_ends.is_empty() => (CHANGES_AND_ENDS, encode(&(previous, changes, log_ends))),
            (Format::First, _) => (WHOLE, encode(&(self.root, previous, next))),
            (Format::Second, None) => (FOUNDING, encode(&(self.root, next))),
            (Format::Second, Some(changes)) => (CHANGES, encode(&(previous, changes))),
        }
    }
}
