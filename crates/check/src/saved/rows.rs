//! The seal's rows in a proof. On 2,400 nodes all of them take 0.5 MB, and an answer reads a tenth.

use inquest_roster::{Rosters, decode, encode};
use inquest_sealed::{Certified, Seal};

use super::proof::{NOTES, NOTES_LEFT_OUT, OTHER_ROWS, PACKED_NOTES};
use super::{Proof, Rejected};

impl Proof {
    /// With only the rows of the logs that it has read, if its seal allows that.
    pub fn abridged(mut self) -> Self {
        // Each node's own chain of notes hangs from its row.
        let needs_all = !self.notes.is_empty()
            || [NOTES, PACKED_NOTES, NOTES_LEFT_OUT]
                .iter()
                .any(|part| self.logs.contains_key(part));
        if !needs_all
            && !self.logs.contains_key(&OTHER_ROWS)
            && let Some((seal, others)) = self.seal.abridged(|node| self.logs.contains_key(&node))
        {
            self.seal = seal.into();
            self.logs.insert(OTHER_ROWS, encode(&others).into());
        }
        self
    }

    pub(super) fn certify_seal(&self, rosters: &Rosters) -> Result<Certified, Rejected> {
        let seal = Seal::clone(&self.seal);
        Ok(match self.logs.get(&OTHER_ROWS) {
            None => seal.certify(rosters)?,
            Some(part) => {
                seal.certify_beside(decode(part).map_err(|_| Rejected::DamagedProof)?, rosters)?
            }
        })
    }
}
