//! How one seal follows from the last: a pure function of the leader's changes and time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use inquest_check::seal::{Certificate, Excerpt, Header, Row, Seal, Table, Tree};
use inquest_log::{Abridged, Extension, Head};
use inquest_roster::{Hash, NodeId, NotedHead, Roster, Rosters, Signed, Standing, Time};
use serde::{Deserialize, Serialize};

use crate::intervals::Intervals;
use crate::{Holding, Report, Rollback, has_lapsed};

/// A row lists this many holders at most, present and earlier ones together.
pub(crate) const MAX_HOLDERS: usize = 9;
const MAX_LATE_SPANS: usize = 8;
const LOT_PROOF_BYTES: usize = 80;

/// A seal, with what it takes to check the next one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub seal: Arc<Seal>,
    pub peaks: Peaks,
}

/// For each row, the peaks of that log's history tree. They are two thirds of a whole extension
/// and hardly change, so notaries keep them. They need no signature: the head is their hash.
type Peaks = BTreeMap<NodeId, Arc<Extension>>;

/// The latest ledger that a notary knows. Before the first, one of height 0 that nobody signed.
pub(crate) struct Tip {
    pub ledger: Arc<Ledger>,
    pub tree: Tree,
    /// Has the version whose notaries sign the next seal.
    pub rosters: Rosters,
    /// Those that the notary knows. They bear on its votes, and not on how a seal follows.
    pub rollbacks: Vec<Arc<Rollback>>,
    /// Likewise: the rows with which the logs of excluded nodes ended in a lost seal.
    pub last_rows: BTreeMap<NodeId, Arc<Excerpt>>,
    /// The nodes whose heads it neither proposes nor asks for, although it would vote for them.
    pub disputed: BTreeSet<NodeId>,
}

/// What a leader adds to the table. Both lists are by ascending signer.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    pub heads: Vec<(Signed<Head>, Abridged)>,
    pub holdings: Vec<Signed<Holding>>,
    /// Empty while the leader and the roster stay the same.
    pub lot_proof: Vec<u8>,
}

/// The table with a leader's changes in it.
pub(crate) struct Draft {
    pub table: Table,
    pub tree: Tree,
    peaks: Peaks,
    /// Whether a change is under a key that is [no longer listed](Tip::lists). No correct notary
    /// votes for that, but it can follow a seal of notaries that run an earlier release.
    pub has_former_key: bool,
}

impl Tip {
    pub fn genesis(rosters: &Rosters) -> Self {
        let header = Header {
            height: 0,
            time: Time(0),
            horizon: Time(0),
            roster_version: 0,
            next_roster_version: 0,
            table: Hash::default(),
            changes: rosters.cluster(),
            round: 0,
            leader: NodeId(0),
            lot: rosters.cluster(),
            passed_over: Vec::new(),
        };
        let table = Table::default();
        let draft = Draft { tree: table.tree(), table, peaks: Peaks::new(), has_former_key: false };
        Self::drafted(header, Certificate::default(), draft, rosters)
    }

    /// None unless the seal is certified and the peaks are those of its rows.
    pub fn checked(ledger: Arc<Ledger>, rosters: &Rosters) -> Option<Self> {
        let Ledger { seal, peaks } = &*ledger;
        Seal::clone(seal).certify(rosters).ok()?;
        let fits = |row: &Row| {
            let kept = peaks.get(&row.head.signer);
            kept.is_some_and(|kept| kept.ending_at(&row.head.body).as_ref() == Some(kept))
        };
        let whole = peaks.len() == seal.table.rows().count() && seal.table.rows().all(fits);
        whole.then(|| Self {
            tree: seal.table.tree(),
            ledger: ledger.clone(),
            rosters: rosters.clone(),
            rollbacks: Vec::new(),
            last_rows: BTreeMap::new(),
            disputed: BTreeSet::new(),
        })
    }

    pub fn drafted(
        header: Header,
        certificate: Certificate,
        draft: Draft,
        rosters: &Rosters,
    ) -> Self {
        let seal = Arc::new(Seal { header, certificate, table: draft.table });
        Self {
            ledger: Arc::new(Ledger { seal, peaks: draft.peaks }),
            tree: draft.tree,
            rosters: rosters.clone(),
            rollbacks: Vec::new(),
            last_rows: BTreeMap::new(),
            disputed: BTreeSet::new(),
        }
    }

    pub fn seal(&self) -> &Arc<Seal> {
        &self.ledger.seal
    }

    pub fn header(&self) -> &Header {
        &self.seal().header
    }

    pub fn table(&self) -> &Table {
        &self.seal().table
    }

    /// Whether the next seal may have this head. Its signature is not checked.
    pub fn admits(&self, head: &Signed<Head>, extension: &Extension) -> bool {
        self.wants_head(head) && self.peaks_after(head, extension).is_some()
    }

    /// The least that proves an admitted head to a notary with this tip.
    pub fn abridge(&self, head: &Signed<Head>, extension: &Extension) -> Abridged {
        let old = self.table().row(head.signer).map(|row| &row.head.body);
        // One head that failed its proof would void the whole proposal, and a liar chose this one.
        let narrow = Some(extension.narrowed(old)).filter(|narrow| narrow.proves(old, &head.body));
        narrow.unwrap_or_else(|| extension.clone()).abridged(self.peaks_of(head.signer))
    }

    /// Whether the report is well formed, and the next seal could take something from it.
    pub fn lacks(&self, report: &Report) -> bool {
        let Report { head, extension, holding } = report;
        let holding_fits = holding.iter().all(|holding| {
            (holding.signer, holding.roster_version, holding.body.blocks)
                == (head.signer, head.roster_version, head.body.blocks)
                && self.admits_holding(holding)
                && self.lists(holding)
        });
        // A report that only names holders is kept whole too, so its extension must be a real one.
        let only_holders =
            || lacks_holding(self.table(), report) && extension.ending_at(&head.body).is_some();
        self.wants_head(head) && holding_fits && (self.admits(head, extension) || only_holders())
    }

    /// Whether the next seal may have this statement. Its signature is not checked.
    fn admits_holding(&self, holding: &Signed<Holding>) -> bool {
        self.versions_for(holding.signer).contains(&holding.roster_version)
            && holding.body.holders.len() <= MAX_HOLDERS
    }

    /// The table of a seal at `time`, if every change is admitted. Signatures are not checked.
    pub fn draft(&self, changes: &Changes, time: Time) -> Option<Draft> {
        let Changes { heads, holdings, lot_proof } = changes;
        let sound = lot_proof.len() <= LOT_PROOF_BYTES
            && heads.is_sorted_by(|(a, _), (b, _)| a.signer < b.signer)
            && holdings.is_sorted_by(|a, b| a.signer < b.signer)
            && holdings.iter().all(|holding| self.admits_holding(holding));
        let (mut table, mut peaks) =
            sound.then(|| (self.table().clone(), self.ledger.peaks.clone()))?;
        // Time that the horizon has not passed is nobody's delay: no quorum was there to seal it.
        let late_until = time.minus_ms(Row::LATE_MS).min(self.header().horizon);
        for (head, abridged) in heads {
            let extension = abridged.clone().restored(self.peaks_of(head.signer))?;
            peaks.insert(head.signer, Arc::new(self.peaks_after(head, &extension)?));
            let row = match table.row(head.signer) {
                Some(old) => advanced(old, head, late_until),
                None => Row::new(head.clone(), Vec::new()),
            };
            table.insert(row);
        }
        for holding in holdings {
            if let Some(old) = table.row(holding.signer).filter(|row| takes(row, &holding.body)) {
                table.insert(reheld(old, &holding.body));
            }
        }
        let all_listed = heads.iter().all(|(head, _)| self.lists_head(head))
            && holdings.iter().all(|holding| self.lists(holding));
        Some(Draft { tree: table.tree(), table, peaks, has_former_key: !all_listed })
    }

    /// The least time that an active node has closed, unless it is overdue.
    pub fn horizon(&self, table: &Table, time: Time, roster: &Roster) -> Time {
        let last = self.header();
        // The first seal after an outage passes nobody by: most heads are still on their way.
        let resumes = last.height > 0 && time.ms_since(last.time) > Row::LATE_MS;
        let overdue =
            if resumes { last.horizon } else { time.minus_ms(Intervals::of(roster).grace_ms()) };
        let active = table.rows().filter(|row| roster.is_active(row.head.signer));
        let least = active.map(|row| row.head.body.closed).filter(|&at| at >= overdue).min();
        least.unwrap_or(overdue).min(time).max(last.horizon)
    }

    /// The rollbacks in which `node` may have lost a later row than it has now.
    pub fn rollbacks_since_row(&self, node: NodeId) -> impl Iterator<Item = &Arc<Rollback>> {
        let closed = self.table().row(node).map_or(Time(0), |row| row.head.body.closed);
        self.rollbacks.iter().filter(move |it| it.may_have_cut(node, closed, &self.rosters))
    }

    /// The head with which a lost seal is known to have ended the log of a node that is still out.
    fn last_head(&self, node: NodeId) -> Option<&Signed<Head>> {
        let excerpt = self.last_rows.get(&node)?;
        let version = excerpt.header.next_roster_version.min(self.header().next_roster_version);
        let row = excerpt.row.as_ref().filter(|_| self.rosters.is_excluded_since(node, version));
        row.map(|row| &row.head)
    }

    /// The head of a node that is out, from a lost seal. Unlike the [last](Self::last_head), it may be
    /// from before a readmission or a new key, and then bars no later head.
    pub fn proven_head(&self, node: NodeId) -> Option<&Signed<Head>> {
        let row = self.last_rows.get(&node)?.row.as_ref()?;
        self.rosters.is_excluded_since(node, self.header().next_roster_version).then_some(&row.head)
    }

    fn wants_head(&self, head: &Signed<Head>) -> bool {
        self.lists_head(head) && !self.disputed.contains(&head.signer)
    }

    fn lists_head(&self, head: &Signed<Head>) -> bool {
        let noted = self.rosters.noted_head(head.signer, self.header().next_roster_version);
        let is_noted = noted.is_some_and(|(noted, _)| noted == NotedHead::of(head));
        let was_sealed = is_noted || self.proven_head(head.signer) == Some(head);
        self.last_head(head.signer)
            .map_or_else(|| was_sealed || self.lists(head), |last| last == head)
    }

    /// Whether the sealed roster has the signer as active, under the key that it claims to use. A
    /// node that was retired, and never quarantined with that key, may get back a row that was lost.
    fn lists<T>(&self, statement: &Signed<T>) -> bool {
        let (node, sealed) = (statement.signer, self.header().next_roster_version);
        let member = |version| self.rosters.version(version)?.member(node);
        let may_be_rescued = || {
            let mut since = (statement.roster_version..=sealed).filter_map(member);
            self.rollbacks_since_row(node).next().is_some()
                && since.all(|it| it.standing != Standing::Quarantined)
        };
        member(sealed).zip(member(statement.roster_version)).is_some_and(|(now, then)| {
            now.key == then.key && (now.standing == Standing::Active || may_be_rescued())
        })
    }

    fn peaks_of(&self, node: NodeId) -> Option<&Extension> {
        self.ledger.peaks.get(&node).map(Arc::as_ref)
    }

    fn peaks_after(&self, head: &Signed<Head>, extension: &Extension) -> Option<Extension> {
        let Header { time, next_roster_version: version, .. } = *self.header();
        let is_binding = |old: &&Signed<Head>| {
            old.body.blocks >= head.body.blocks || !has_lapsed(old, time, &self.rosters, version)
        };
        let old = self.table().row(head.signer).map(|row| &row.head).filter(is_binding);
        let extends = self.versions_for(head.signer).contains(&head.roster_version)
            && extension.proves(old.map(|old| &old.body), &head.body);
        extends.then(|| extension.ending_at(&head.body))?
    }

    /// A node's row never goes back to an earlier roster, where it may have had another key.
    fn versions_for(&self, node: NodeId) -> RangeInclusive<u32> {
        let oldest = self.table().row(node).map_or(0, |row| row.head.roster_version);
        oldest..=self.header().next_roster_version
    }
}

impl Changes {
    pub fn are_signed(&self, rosters: &Rosters) -> bool {
        Signed::verify_all(self.heads.iter().map(|(head, _)| head), rosters).is_ok()
            && Signed::verify_all(&self.holdings, rosters).is_ok()
    }
}

/// Whether the report names holders that its node's row could take.
pub(crate) fn lacks_holding(table: &Table, report: &Report) -> bool {
    let both = table.row(report.head.signer).zip(report.holding.as_ref());
    both.is_some_and(|(row, holding)| {
        holding.roster_version >= row.head.roster_version && takes(row, &holding.body)
    })
}

pub(crate) fn sealed_blocks(table: &Table, node: NodeId) -> u64 {
    table.row(node).map_or(0, |row| row.head.body.blocks)
}

pub(crate) fn hash_changes(encoded: &[u8]) -> Hash {
    Hash::of("seal changes", encoded)
}

/// An old statement must not displace a newer one.
fn takes(row: &Row, holding: &Holding) -> bool {
    row.holders_since < holding.blocks && holding.blocks <= row.head.body.blocks
}

fn advanced(old: &Row, head: &Signed<Head>, late_until: Time) -> Row {
    let mut row = Row { head: head.clone(), ..old.clone() };
    let (after, until) = (old.head.body.closed, head.body.closed.min(late_until));
    if after < until {
        match row.late.last_mut() {
            Some(last) if last.1 == after => last.1 = until,
            _ => row.late.push((after, until)),
        }
        row.late.drain(..row.late.len().saturating_sub(MAX_LATE_SPANS));
    }
    row
}

fn reheld(old: &Row, holding: &Holding) -> Row {
    let mut holders = Vec::new();
    for holder in holding.holders.iter().chain(&old.holders) {
        if !holders.contains(holder) && holders.len() < MAX_HOLDERS {
            holders.push(*holder);
        }
    }
    Row { holders, holders_since: holding.blocks, ..old.clone() }
}
