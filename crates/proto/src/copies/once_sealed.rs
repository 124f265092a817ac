//! What a keeper can prove of blocks under a quarantined key, whose own signature counts for nothing.

use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_log::Head;
use inquest_roster::{NodeId, NotedHead, Rosters, Signed};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OnceSealed {
    /// The last row that the keeper has saved.
    pub row: Option<Arc<Excerpt>>,
    /// The head that the roster has noted.
    pub noted: Option<Signed<Head>>,
}

impl OnceSealed {
    /// Leaves out what neither the notaries nor the root key have said of `owner`.
    pub(crate) fn checked(self, owner: NodeId, rosters: &Rosters) -> Self {
        let row = self.row.filter(|it| {
            it.node == owner
                && it.certificate.has_correct_signer(&it.header, rosters)
                && it.verify(rosters).is_ok()
        });
        let note = rosters.last_noted_head(owner).map(|(note, _)| note);
        Self { row, noted: self.noted.filter(|head| Some(NotedHead::of(head)) == note) }
    }

    pub(crate) fn heads(&self) -> impl Iterator<Item = &Signed<Head>> {
        self.row.iter().flat_map(|it| &it.row).map(|row| &row.head).chain(&self.noted)
    }
}
