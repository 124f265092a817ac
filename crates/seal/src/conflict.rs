//! Proof that the notaries have gone on from an earlier seal than their last.

use std::cmp::Ordering;
use std::sync::Arc;

use inquest_check::seal::{Excerpt, Header, Row, Seal};
use inquest_roster::Rosters;
use serde::{Deserialize, Serialize};

/// Two seals that no one history has, shown by their headers or by one node's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict(pub [Arc<Excerpt>; 2]);

impl Conflict {
    /// Whether both seals are of the present era, and liars cannot have made either.
    pub fn is_proven(&self, rosters: &Rosters) -> bool {
        self.is_vouched(rosters) && self.is_certified(rosters)
    }

    /// None if the seals can be of one history. Signatures are not checked.
    pub(crate) fn between(one: &Arc<Excerpt>, other: &Arc<Excerpt>) -> Option<Self> {
        let [a, b] = [one, other].map(|it| (&it.header, it.row.as_ref()));
        let conflicts = headers_conflict(a.0, b.0) || one.node == other.node && rows_conflict(a, b);
        conflicts.then(|| Self([one.clone(), other.clone()]))
    }

    /// Likewise, by any row.
    pub(crate) fn between_seals(one: &Seal, other: &Seal) -> Option<Self> {
        let mut nodes = one.table.rows().chain(other.table.rows()).map(|row| row.head.signer);
        let node = nodes.find(|&node| {
            let [a, b] = [one, other].map(|it| (&it.header, it.table.row(node)));
            rows_conflict(a, b)
        });
        let node =
            node.or(headers_conflict(&one.header, &other.header).then_some(one.header.leader))?;
        Some(Self([one, other].map(|seal| Arc::new(seal.excerpt(node)))))
    }

    /// Former notaries can make up one that passes this.
    pub(crate) fn is_certified(&self, rosters: &Rosters) -> bool {
        Self::between(&self.0[0], &self.0[1]).is_some()
            && !self.is_superseded(rosters)
            && self.0.iter().all(|it| it.verify(rosters).is_ok())
    }

    /// Signatures are not checked.
    pub(crate) fn is_vouched(&self, rosters: &Rosters) -> bool {
        self.0.iter().all(|it| it.has_correct_signer(rosters))
    }

    pub(crate) fn is_superseded(&self, rosters: &Rosters) -> bool {
        self.0.iter().any(|it| it.header.is_superseded(rosters))
    }
}

pub(crate) fn headers_conflict(one: &Header, other: &Header) -> bool {
    match one.height.cmp(&other.height) {
        Ordering::Equal => one != other,
        Ordering::Greater => headers_conflict(other, one),
        Ordering::Less => other.time <= one.time || other.roster_version < one.next_roster_version,
    }
}

fn rows_conflict(one: (&Header, Option<&Row>), other: (&Header, Option<&Row>)) -> bool {
    let rows = if one.0.height < other.0.height { [one.1, other.1] } else { [other.1, one.1] };
    let [earlier, later] = rows.map(|row| row.map(|row| row.head.body));
    earlier != later && later.map(|it| it.blocks) <= earlier.map(|it| it.blocks)
}
