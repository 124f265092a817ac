//! The seal: a table of every node's head, under the signatures of a quorum of notaries.
//!
//! Notaries only accept a head that extends the last, so any later seal gives the same past.

mod abridged;
mod certificate;
mod cut_off;
mod header;
mod loss;
mod outline;
mod row;
mod summary;
mod table;

use std::sync::{Arc, OnceLock};

use foldhash::HashSet;
use inquest_roster::{Hash, NodeId, Rosters, Signed, Signer, Time};
use itertools::Itertools;
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::de::{Error, SeqAccess};
use serde::{Deserialize, Serialize};

pub use abridged::OtherRows;
pub use certificate::{Certificate, Phase, Vote};
pub use cut_off::CutOff;
pub use header::Header;
pub use loss::{LossKind, SealedLoss};
pub use outline::Outline;
pub use row::Row;
pub use summary::Summary;
pub use table::{Table, Tree};

/// How many signatures one thread checks at a time.
const BATCH: usize = 128;

/// A seal as stored and sent. It means nothing until [`Seal::certify`] passes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub header: Header,
    pub certificate: Certificate,
    pub table: Table,
}

/// A seal whose certificate and table have been checked. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Certified {
    seal: Arc<Seal>,
    /// Set if the seal is [abridged](Seal::abridged): its rows, and all others in outline.
    outlined: Option<Arc<Table>>,
    /// The nodes whose rows list a loss.
    with_losses: Arc<[NodeId]>,
    /// The same for cut-offs.
    with_cut_offs: Arc<[NodeId]>,
    /// Where the logs end, in order.
    ends: Arc<OnceLock<Vec<Time>>>,
    /// The nodes whose heads have been checked too.
    signed: Arc<Mutex<HashSet<NodeId>>>,
    /// See [`Certified::reading`].
    left_row: Option<Arc<Row>>,
}

/// One node's row of a seal, or the proof that it has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub header: Header,
    pub certificate: Certificate,
    pub node: NodeId,
    pub row: Option<Row>,
    /// From [`Tree::path`].
    pub path: Vec<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Uncertified {
    #[error("the seal is under roster version {0}, which this roster lacks")]
    UnknownVersion(u32),
    #[error("the seal has {signed} signatures and needs {quorum}")]
    NoQuorum { signed: usize, quorum: usize },
    #[error("the seal's signers are not distinct notaries of this roster")]
    Signers,
    #[error("a signature on the seal does not match the roster's key")]
    Signature,
    #[error("the table is not the one that the notaries signed")]
    Table,
    #[error("the seal is from former notaries, who could all be liars now")]
    Former,
    #[error("the seal has a head that its node did not sign; its notaries are former ones, or lie")]
    Head,
}

impl Seal {
    /// See [`Certificate::has_correct_signer`].
    pub fn has_correct_signer(&self, rosters: &Rosters) -> bool {
        self.certificate.has_correct_signer(&self.header, rosters)
    }

    /// Hashes the whole table.
    pub fn excerpt(&self, node: NodeId) -> Excerpt {
        self.excerpt_from(&self.table.tree(), node)
    }

    /// `tree` must be that of the table.
    pub fn excerpt_from(&self, tree: &Tree, node: NodeId) -> Excerpt {
        let (header, certificate) = (self.header.clone(), self.certificate.clone());
        let (row, path) = (self.table.row(node).cloned(), tree.path(node));
        Excerpt { header, certificate, node, row, path }
    }

    pub fn certify(self, rosters: &Rosters) -> Result<Certified, Uncertified> {
        self.check_signatures(rosters)?;
        if self.table.tree().root() != self.header.table {
            return Err(Uncertified::Table);
        }
        Ok(Certified::new(self, None))
    }

    fn check_signatures(&self, rosters: &Rosters) -> Result<(), Uncertified> {
        self.certificate.verify(&self.header, Phase::Precommit, rosters)?;
        let next = self.header.next_roster_version;
        rosters.version(next).map(drop).ok_or(Uncertified::UnknownVersion(next))
    }

    /// A seal over `rows`, signed by those of `signers` that are notaries. For tests and tools that
    /// hold the keys: it certifies if they make a quorum. Its time is its horizon.
    pub fn signed_by<'a>(
        signers: impl IntoIterator<Item = &'a Signer>,
        rosters: &Rosters,
        height: u64,
        horizon: Time,
        rows: impl IntoIterator<Item = Row>,
    ) -> Self {
        Self::signed_with_notes(signers, rosters, (height, horizon), rows, None)
    }

    /// The same, with the head of a log of the fleet's notes.
    pub fn signed_with_notes<'a>(
        signers: impl IntoIterator<Item = &'a Signer>,
        rosters: &Rosters,
        (height, horizon): (u64, Time),
        rows: impl IntoIterator<Item = Row>,
        notes: Option<inquest_log::PageRef>,
    ) -> Self {
        let table: Table = rows.into_iter().collect();
        let version = rosters.latest().version;
        let header = Header {
            height,
            time: horizon,
            horizon,
            roster_version: version,
            next_roster_version: version,
            table: table.tree().root(),
            changes: Hash::default(),
            round: 0,
            leader: NodeId(0),
            lot: Hash::default(),
            passed_over: Vec::new(),
            summary: Summary::is_signed_under(version, rosters)
                .then(|| Summary { notes, ..Summary::of(&table, horizon, None) }),
        };
        let vote = Vote { height, round: 0, phase: Phase::Precommit, header: header.hash() };
        let notaries = signers.into_iter().filter(|signer| rosters.duties().is_notary(signer.node));
        let votes = notaries
            .map(|it| Signer::new(it.key.clone(), rosters, it.node, it.incarnation).sign(vote));
        Self { header, certificate: Certificate::of(0, votes), table }
    }
}

impl Certified {
    fn new(seal: Seal, outlined: Option<Arc<Table>>) -> Self {
        let table = outlined.as_deref().unwrap_or(&seal.table);
        let those = |have: fn(&Row) -> bool| {
            table.rows().filter(|row| have(row)).map(|row| row.head.signer).collect()
        };
        Self {
            with_losses: those(|row| !row.lost.is_empty()),
            with_cut_offs: those(|row| !row.cut_off.is_empty()),
            seal: Arc::new(seal),
            outlined,
            ends: Arc::default(),
            signed: Arc::default(),
            left_row: None,
        }
    }

    fn table(&self) -> &Table {
        self.outlined.as_deref().unwrap_or(&self.seal.table)
    }

    /// Whether it has every row, and so can serve any question.
    pub fn is_whole(&self) -> bool {
        self.outlined.is_none()
    }

    /// The head of the notaries' log of the fleet's notes.
    pub fn fleet_notes(&self) -> Option<inquest_log::PageRef> {
        self.seal().header.notes()
    }

    pub fn height(&self) -> u64 {
        self.seal.header.height
    }

    pub fn time(&self) -> Time {
        self.seal.header.time
    }

    pub fn horizon(&self) -> Time {
        self.seal.header.horizon
    }

    pub fn seal(&self) -> &Arc<Seal> {
        &self.seal
    }

    pub fn row(&self, node: NodeId) -> Option<&Row> {
        let left = self.left_row.as_deref().filter(|row| row.head.signer == node);
        left.or_else(|| self.table().row(node))
    }

    /// This seal as one question sees it, which reads a branch that the root key has noted in place of a row.
    pub(crate) fn reading(self, left_row: Option<Row>) -> Self {
        Self { left_row: left_row.map(Arc::new), ..self }
    }

    /// The last roster version that bears on what [`Self::row`] has of a log.
    pub fn version_of_log(&self, node: NodeId) -> u32 {
        let left = self.left_row.as_deref().filter(|row| row.head.signer == node);
        left.map_or(self.seal.header.roster_version, |row| row.head.roster_version)
    }

    pub fn reads_left_branch(&self) -> bool {
        self.left_row.is_some()
    }

    /// In order of node.
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.table().rows()
    }

    /// The nodes whose rows list a loss.
    pub fn with_losses(&self) -> &[NodeId] {
        &self.with_losses
    }

    /// Since when a node was silent, if it was cut off at `time`. Past the horizon, that is not settled.
    pub fn cut_off_since(&self, node: NodeId, time: Time) -> Option<Time> {
        self.with_cut_offs.binary_search(&node).ok().filter(|_| time <= self.horizon())?;
        Some(self.table().row(node)?.cut_off.iter().find(|it| it.covers(time))?.after)
    }

    /// The same for all such nodes, in order.
    pub fn cut_off_at(&self, time: Time) -> impl Iterator<Item = (NodeId, Time)> {
        self.with_cut_offs.iter().filter_map(move |&it| Some((it, self.cut_off_since(it, time)?)))
    }

    /// Whether it lists each loss that a later seal does.
    pub fn has_the_losses_of(&self, later: &Self) -> bool {
        let is_listed = |&node: &NodeId| {
            self.row(node).map(|it| &it.lost) == later.row(node).map(|it| &it.lost)
        };
        later.with_losses.iter().all(is_listed)
    }

    /// The latest end of a log that ends before `time`.
    pub(crate) fn last_end_before(&self, time: Time) -> Option<Time> {
        let all = || self.rows().map(|row| row.head.body.closed).sorted_unstable().collect();
        let ends = self.ends.get_or_init(all);
        ends[..ends.partition_point(|&end| end < time)].last().copied()
    }

    /// Checks that these nodes signed their heads. Correct notaries see to that, but nobody can know
    /// that their roster is the latest, and former notaries must not speak for a correct node.
    pub fn check_heads(
        &self,
        nodes: impl Iterator<Item = NodeId>,
        rosters: &Rosters,
    ) -> Result<(), Uncertified> {
        let mut heads: Vec<_> =
            nodes.filter_map(|node| Some(&self.seal.table.row(node)?.head)).collect();
        heads.retain(|head| !self.signed.lock().contains(&head.signer));
        let check = |heads: &[&Signed<_>]| Signed::verify_all(heads.iter().copied(), rosters);
        let checked = match heads.len() {
            ..=BATCH => check(&heads),
            _ => heads.par_chunks(BATCH).try_for_each(check),
        };
        checked.map_err(|_| Uncertified::Head)?;
        self.signed.lock().extend(heads.iter().map(|head| head.signer));
        Ok(())
    }

    /// Whether the horizon has moved on without this node.
    pub fn is_overdue(&self, node: NodeId) -> bool {
        self.row(node).is_none_or(|row| row.head.body.closed < self.horizon())
    }
}

impl Excerpt {
    /// Whether this seal is later than `lost`, and cannot be of its history. Signatures are not checked.
    pub fn rules_out(&self, lost: &Self) -> bool {
        let blocks = |excerpt: &Self| excerpt.row.as_ref().map(|row| row.head.body.blocks);
        let goes_back = self.header.height <= lost.header.height || blocks(self) < blocks(lost);
        lost.node == self.node && lost.header.time < self.header.time && goes_back
    }

    /// See [`Certificate::has_correct_signer`].
    pub fn has_correct_signer(&self, rosters: &Rosters) -> bool {
        self.certificate.has_correct_signer(&self.header, rosters)
    }

    /// Whether the header's table has this row.
    pub fn is_in_table(&self) -> bool {
        Tree::root_from(self.node, self.row.as_ref(), &self.path) == Some(self.header.table)
    }

    pub fn verify(&self, rosters: &Rosters) -> Result<(), Uncertified> {
        if !self.is_in_table() {
            return Err(Uncertified::Table);
        }
        self.certificate.verify(&self.header, Phase::Precommit, rosters)
    }
}

/// For a type whose later fields depend on its earlier ones.
pub fn next_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a seal is cut short"))
}
