//! A seal with only the rows of the logs that a question has read.
//!
//! A Merkle proof ties those rows to the header. Of all others, the [`Outline`] says what a verdict may
//! use: so whoever abridges a seal can hide no node that is overdue, was cut off or has lost data.

use std::sync::Arc;

use inquest_roster::{Hash, NodeId, Rosters};
use serde::{Deserialize, Serialize};

use super::{Certified, Outline, Seal, Table, Tree, Uncertified};

/// What stands in for the rows that are left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherRows {
    outline: Outline,
    /// From [`Tree::siblings`].
    siblings: Vec<Hash>,
}

impl Seal {
    /// With only the rows to `keep`. None unless its header commits to an outline.
    pub fn abridged(&self, keep: impl Fn(NodeId) -> bool) -> Option<(Self, OtherRows)> {
        let Self { header, certificate, table } = self;
        header.summary.as_ref()?;
        let kept: Table = table.rows().filter(|row| keep(row.head.signer)).cloned().collect();
        let others = OtherRows {
            outline: Outline::of(table, header.time),
            siblings: table.tree().siblings(&kept),
        };
        Some((
            Self { header: header.clone(), certificate: certificate.clone(), table: kept },
            others,
        ))
    }

    /// As [`Seal::certify`], for one that is abridged.
    pub fn certify_beside(
        self,
        OtherRows { outline, siblings }: OtherRows,
        rosters: &Rosters,
    ) -> Result<Certified, Uncertified> {
        let header = &self.header;
        self.check_signatures(rosters)?;
        let is_signed = |outline: &Outline| {
            header.summary.as_ref().is_some_and(|summary| summary.outline == outline.hash())
        };
        if !is_signed(&outline) || !Tree::proves(header.table, &self.table, &siblings) {
            return Err(Uncertified::Table);
        }
        let mut table = outline.into_table(header.time);
        self.table.rows().for_each(|row| table.insert(row.clone()));
        Ok(Certified::new(self, Some(Arc::new(table))))
    }
}
