//! How one seal follows from the last: a pure function of the leader's changes and time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use inquest_check::seal::{Certificate, Excerpt, Header, Row, Seal, SealedLoss, Table, Tree};
use inquest_log::notes::fleet::{Arrival, Carried};
use inquest_log::notes::{NotesPage, NotesProof, report_bytes};
use inquest_log::{Abridged, Extension, Head};
use inquest_roster::{
    Era, Format, Hash, NodeId, Roster, Rosters, Signed, Standing, Time, decode, encode,
};

use crate::fleet_notes::NewHead;
use crate::intervals::Intervals;
use crate::{Admission, FleetLog, Holding, Report};

/// A row lists this many holders at most, present and earlier ones together.
pub(crate) const MAX_HOLDERS: usize = 9;
const MAX_LATE_SPANS: usize = 8;
const LOT_PROOF_BYTES: usize = 80;
/// How far a loss may end after the last seal. A thief of the key must not spoil the node's future.
const MAX_LOSS_AHEAD_MS: u64 = 60_000;

/// A seal, with what it takes to check the next one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ledger {
    pub seal: Arc<Seal>,
    pub peaks: Peaks,
    /// The open segment of the fleet's notes. The seal has its hash.
    pub notes: Carried,
}

/// For each row, the peaks of that log's history tree. They are two thirds of a whole extension
/// and hardly change, so notaries keep them. They need no signature: the head is their hash.
type Peaks = BTreeMap<NodeId, Arc<Extension>>;

/// The latest ledger that a notary knows. Before the first of a cluster or an era, one that no notary signed.
pub(crate) struct Tip {
    pub ledger: Arc<Ledger>,
    pub tree: Tree,
    /// Has the version whose notaries sign the next seal.
    pub rosters: Rosters,
    /// Before roster format 5: the pages that came with the seal, until they are handed on.
    pub notes: NewNotes,
    pub fleet_log: Option<FleetLog>,
}

/// Pages of notes, each with the node that wrote it.
pub type NewNotes = Vec<(NodeId, Arc<NotesPage>)>;

/// What a leader adds to the table. Each list is by ascending signer.
pub(crate) struct Changes {
    pub heads: Vec<(Signed<Head>, Abridged)>,
    pub holdings: Vec<Signed<Holding>>,
    /// Empty while the leader and the roster stay the same.
    pub lot_proof: Vec<u8>,
    pub admissions: Vec<Signed<Admission>>,
    /// For some of the heads. One that does not hold changes nothing.
    pub notes: Vec<(NodeId, NotesProof)>,
}

/// The table with a leader's changes in it.
pub(crate) struct Draft {
    pub table: Table,
    pub tree: Tree,
    peaks: Peaks,
    notes: NewNotes,
    pub fleet_log: Option<FleetLog>,
    /// Whether a change is under a key that is [no longer listed](Tip::lists). No correct notary
    /// votes for that, but it can follow a seal of notaries that run an earlier release.
    pub has_former_key: bool,
}

impl Ledger {
    /// What the notaries of roster `version` start from. The root key vouches for it, so it has no certificate.
    pub(crate) fn of_era(version: u32, era: &Era, table: Table, peaks: Peaks) -> Self {
        let (header, certificate) = (era_header(version, era), Certificate::default());
        Self {
            seal: Arc::new(Seal { header, certificate, table }),
            peaks,
            notes: Carried::default(),
        }
    }

    /// Whether the roster names this header as the start of an era.
    pub(crate) fn begins_era(&self, rosters: &Rosters) -> bool {
        let Seal { header, certificate, .. } = &*self.seal;
        let is_named =
            |then: Rosters| then.era().is_some_and(|(at, era)| era_header(at, era) == *header);
        *certificate == Certificate::default()
            && rosters.up_to(header.roster_version).is_some_and(is_named)
    }
}

impl Tip {
    pub fn genesis(rosters: &Rosters) -> Self {
        let (time, table) = (Time(0), Hash::default());
        let era = Era { height: 0, time, horizon: time, table, unheard: Vec::new() };
        let header =
            Header { changes: rosters.cluster(), lot: rosters.cluster(), ..era_header(0, &era) };
        let table = Table::default();
        let draft = Draft {
            tree: table.tree(),
            table,
            peaks: Peaks::new(),
            notes: Vec::new(),
            fleet_log: None,
            has_former_key: false,
        };
        Self::drafted(header, Certificate::default(), draft, rosters)
    }

    /// None unless the seal is certified or begins an era, and the peaks and notes are those that it names.
    pub fn checked(ledger: Arc<Ledger>, rosters: &Rosters) -> Option<Self> {
        let Ledger { seal, peaks, .. } = &*ledger;
        if !ledger.begins_era(rosters) {
            Seal::clone(seal).certify(rosters).ok()?;
        }
        let fits = |row: &Row| {
            let kept = peaks.get(&row.head.signer);
            kept.is_some_and(|kept| kept.ending_at(&row.head.body).as_ref() == Some(kept))
        };
        let tree = seal.table.tree();
        let whole = tree.root() == seal.header.table
            && peaks.len() == seal.table.rows().count()
            && seal.table.rows().all(fits);
        let fleet_log = whole.then(|| FleetLog::of(&ledger))??;
        Some(Self { tree, ledger, rosters: rosters.clone(), notes: Vec::new(), fleet_log })
    }

    pub fn drafted(
        header: Header,
        certificate: Certificate,
        draft: Draft,
        rosters: &Rosters,
    ) -> Self {
        let seal = Arc::new(Seal { header, certificate, table: draft.table });
        let Draft { tree, peaks, notes, fleet_log, .. } = draft;
        let carried = fleet_log.as_ref().map(|log| log.builder.carried()).unwrap_or_default();
        let ledger = Arc::new(Ledger { seal, peaks, notes: carried });
        Self { ledger, tree, rosters: rosters.clone(), notes, fleet_log }
    }

    /// Whether notaries have signed it.
    pub fn is_sealed(&self) -> bool {
        !self.seal().certificate.signatures.is_empty()
    }

    pub fn begins_era(&self) -> bool {
        !self.is_sealed() && self.header().height > 0
    }

    /// Whether liars cannot have made it up.
    pub fn is_vouched(&self, rosters: &Rosters) -> bool {
        self.seal().has_correct_signer(rosters) || self.begins_era()
    }

    pub fn excerpt(&self, node: NodeId) -> Arc<Excerpt> {
        Arc::new(self.seal().excerpt_from(&self.tree, node))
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
    fn admits(&self, head: &Signed<Head>, extension: &Extension) -> bool {
        self.lists(head) && self.peaks_after(head, extension).is_some()
    }

    /// The least that proves an admitted head to a notary with this tip.
    pub fn abridge(&self, Report { head, extension, notes, .. }: &Report) -> Abridged {
        let old = self.table().row(head.signer).map(|row| &row.head.body);
        // One head that failed its proof would void the whole proposal, and a liar chose this one.
        let narrow = match notes {
            Some(notes) => {
                let blocks = notes.headers().min(self.new_blocks(head) as usize);
                extension.narrowed_to_last_blocks(old, blocks)
            }
            None => extension.narrowed(old),
        };
        let narrow = Some(narrow).filter(|narrow| narrow.proves(old, &head.body));
        narrow.unwrap_or_else(|| extension.clone()).abridged(self.peaks_of(head.signer))
    }

    /// The part of a report's notes that the next seal needs, unless that is too much.
    pub fn abridge_notes(&self, report: &Report) -> Option<(NodeId, NotesProof)> {
        let node = report.head.signer;
        let notes =
            report.notes.as_ref()?.since(self.table().row(node).and_then(|it| it.notes.as_ref()));
        let notes = notes.with_headers_up_to(self.new_blocks(&report.head));
        (notes.bytes() <= self.max_notes_bytes()?).then_some((node, notes))
    }

    fn new_blocks(&self, head: &Signed<Head>) -> u64 {
        let sealed = self.table().row(head.signer).map_or(0, |row| row.head.body.blocks);
        head.body.blocks.saturating_sub(sealed)
    }

    /// Whether the report's notes go on from those of its node's row.
    pub fn takes_notes_of(&self, report: &Report) -> bool {
        self.abridge_notes(report).is_some_and(|(node, notes)| {
            let Report { head, extension, .. } = report;
            NewHead::of(head, self.table().row(node), &self.rosters)
                .take(&notes, extension)
                .is_some()
        })
    }

    /// Whether the next seal may have this head, with what else the report has.
    pub fn takes_head_of(&self, report: &Report) -> bool {
        let Report { head, extension, holding, .. } = report;
        self.admits(head, extension)
            && (self.excuses_notes(head, holding.as_ref()) || self.takes_notes_of(report))
    }

    /// From roster format 5 on, a head is sealed only with its notes, so that no leader can leave those out.
    /// A node that has none to show says so by naming its holders again. One that is long overdue need not,
    /// so notes never keep a head out for good.
    fn excuses_notes(&self, head: &Signed<Head>, holding: Option<&Signed<Holding>>) -> bool {
        let is_overdue = |row: &Row| {
            let grace_ms =
                self.rosters.version(head.roster_version).map(|it| Intervals::of(it).grace_ms());
            Some(self.header().horizon.ms_since(row.head.body.closed)) > grace_ms
        };
        !self.rosters.has_format(head.roster_version, Format::Fifth)
            || holding.is_some_and(|holding| holding.body.blocks >= head.body.blocks)
            || self.table().row(head.signer).is_none_or(is_overdue)
    }

    /// Whether more nodes than may lie are sealed past the horizon, and further than their notes.
    pub fn lacks_notes(&self) -> bool {
        let current = self.table().rows().filter(|it| it.head.body.closed >= self.header().horizon);
        let lacking = current.filter(|row| !has_notes_until(row, row.head.body.closed));
        lacking.count() > self.rosters.duties().max_liars()
    }

    /// None while the roster is in a format that has no notes.
    fn max_notes_bytes(&self) -> Option<usize> {
        let version = self.header().next_roster_version;
        let roster = self.rosters.version(version)?;
        self.rosters.has_format(version, Format::Third).then(|| report_bytes(roster))
    }

    /// A node may be under a roster with fewer nodes, which gives each more room.
    pub fn has_room_for_notes(&self, report: &Report) -> bool {
        let fits =
            |notes: &NotesProof| self.max_notes_bytes().is_some_and(|max| notes.bytes() <= 2 * max);
        report.notes.as_ref().is_none_or(fits)
    }

    /// Whether the report is well formed, and the next seal could take something from it.
    pub fn lacks(&self, report: &Report) -> bool {
        let Report { head, extension, holding, .. } = report;
        let holding_fits = holding.iter().all(|holding| {
            (holding.signer, holding.roster_version, holding.body.blocks)
                == (head.signer, head.roster_version, head.body.blocks)
                && self.admits_holding(holding)
                && self.lists(holding)
        });
        // A report that only names holders is kept whole too, so its extension must be a real one.
        let only_holders =
            || lacks_holding(self.table(), report) && extension.ending_at(&head.body).is_some();
        self.lists(head)
            && holding_fits
            && self.has_room_for_notes(report)
            && (self.takes_head_of(report) || only_holders())
    }

    /// Whether the next seal may have this statement. Its signature is not checked.
    fn admits_holding(&self, holding: &Signed<Holding>) -> bool {
        self.versions_for(holding.signer).contains(&holding.roster_version)
            && holding.body.holders.len() <= MAX_HOLDERS
    }

    /// Whether the next seal may have this admission, and would show more by it. Its signature is not checked.
    pub fn lacks_admission(&self, admission: &Signed<Admission>) -> bool {
        let (losses, row) = (&admission.body.0, self.table().row(admission.signer));
        losses.len() <= SealedLoss::MAX_IN_ROW
            && losses.iter().all(|loss| takes_loss(self.header(), loss, &self.rosters))
            && admission.roster_version <= self.header().next_roster_version
            && self.lists(admission)
            && row.is_some_and(|row| !losses.iter().all(|loss| row.shows(loss)))
    }

    /// The table of a seal at `time`, if every change is admitted. Signatures are not checked.
    pub fn draft(&self, changes: &Changes, time: Time) -> Option<Draft> {
        let Changes { heads, holdings, lot_proof, admissions, notes } = changes;
        let sound = lot_proof.len() <= LOT_PROOF_BYTES
            && heads.is_sorted_by(|(a, _), (b, _)| a.signer < b.signer)
            && holdings.is_sorted_by(|a, b| a.signer < b.signer)
            && holdings.iter().all(|holding| self.admits_holding(holding))
            && notes.is_sorted_by(|(a, _), (b, _)| a < b)
            && notes
                .iter()
                .all(|(_, it)| self.max_notes_bytes().is_some_and(|max| it.bytes() <= max))
            && admissions.is_sorted_by(|a, b| a.signer < b.signer)
            && admissions.iter().all(|admission| self.lacks_admission(admission));
        let (mut table, mut peaks) =
            sound.then(|| (self.table().clone(), self.ledger.peaks.clone()))?;
        // Time that the horizon has not passed is nobody's delay: no quorum was there to seal it.
        let late_until = time.minus_ms(Row::LATE_MS).min(self.header().horizon);
        let (mut pages, mut arrivals) = (Vec::new(), Vec::new());
        for (head, abridged) in heads {
            let extension = abridged.clone().restored(self.peaks_of(head.signer))?;
            peaks.insert(head.signer, Arc::new(self.peaks_after(head, &extension)?));
            let mut row = match table.row(head.signer) {
                Some(old) => advanced(old, head, late_until),
                None => Row::new(head.clone(), Vec::new()),
            };
            let at = notes.binary_search_by_key(&head.signer, |(node, _)| *node).ok();
            let new_head = NewHead::of(head, table.row(head.signer), &self.rosters);
            let (taken, new) = at.and_then(|at| new_head.take(&notes[at].1, &extension)).unzip();
            let (sealed, is_bound) = (taken.map(|it| it.0), taken.is_some_and(|it| it.1));
            let holding = holdings.binary_search_by_key(&head.signer, |it| it.signer).ok();
            (sealed.is_some() || self.excuses_notes(head, holding.map(|at| &holdings[at])))
                .then_some(())?;
            row.notes = sealed.or(row.notes);
            pages.extend(new.iter().flatten().map(|page| (head.signer, page.clone())));
            let old = table.row(head.signer).map(|old| (old.head.body.closed, old.notes));
            arrivals.push(Arrival {
                is_bound,
                ..Arrival::new(head.signer, old, head.body.closed, new)
            });
            table.insert(row);
        }
        for holding in holdings {
            if let Some(old) = table.row(holding.signer).filter(|row| takes(row, &holding.body)) {
                table.insert(reheld(old, &holding.body));
            }
        }
        for admission in admissions {
            let mut row = table.row(admission.signer)?.clone();
            admission.body.0.iter().for_each(|&loss| row.admit(loss));
            table.insert(row);
        }
        crate::cut_offs::update(&mut table, self.header(), time, &self.rosters);
        let all_listed = heads.iter().all(|(head, _)| self.lists(head))
            && holdings.iter().all(|holding| self.lists(holding));
        let fleet_log = FleetLog::after(self, time, &arrivals);
        Some(Draft {
            tree: table.tree(),
            table,
            peaks,
            notes: if fleet_log.is_some() { Vec::new() } else { pages },
            fleet_log,
            has_former_key: !all_listed,
        })
    }

    /// The least time that an active node has closed, unless it is overdue.
    pub fn horizon(&self, table: &Table, time: Time, roster: &Roster) -> Time {
        match self.resumes_at(time) {
            true => self.horizon_past(self.header().horizon, table, time, roster),
            false => self.horizon_past_overdue(table, time, roster),
        }
    }

    /// Whether a seal at `time` is the first after an outage. That passes nobody by: most heads are still on their way.
    pub fn resumes_at(&self, time: Time) -> bool {
        let last = self.header();
        last.height > 0 && (time.ms_since(last.time) > Row::LATE_MS || !self.is_sealed())
    }

    pub fn horizon_past_overdue(&self, table: &Table, time: Time, roster: &Roster) -> Time {
        self.horizon_past(time.minus_ms(Intervals::of(roster).grace_ms()), table, time, roster)
    }

    fn horizon_past(&self, overdue: Time, table: &Table, time: Time, roster: &Roster) -> Time {
        let active = table.rows().filter(|row| roster.is_active(row.head.signer));
        let least = active.map(|row| row.head.body.closed).filter(|&at| at >= overdue).min();
        least.unwrap_or(overdue).min(time).max(self.header().horizon)
    }

    fn lists<T>(&self, statement: &Signed<T>) -> bool {
        is_listed(statement, self.header().next_roster_version, &self.rosters)
    }

    fn peaks_of(&self, node: NodeId) -> Option<&Extension> {
        self.ledger.peaks.get(&node).map(Arc::as_ref)
    }

    fn peaks_after(&self, head: &Signed<Head>, extension: &Extension) -> Option<Extension> {
        let old = self.table().row(head.signer).map(|row| &row.head);
        let has_version = self.versions_for(head.signer).contains(&head.roster_version);
        has_version.then(|| extension.proven_end(old.map(|old| &old.body), &head.body))?
    }

    /// A node's row never goes back to an earlier roster, where it may have had another key.
    fn versions_for(&self, node: NodeId) -> RangeInclusive<u32> {
        let oldest = self.table().row(node).map_or(0, |row| row.head.roster_version);
        oldest..=self.header().next_roster_version
    }
}

impl Draft {
    /// Whether a header that is known to be decided is for this.
    pub fn fits(&self, header: &Header) -> bool {
        self.tree.root() == header.table
            && self.fleet_log.as_ref().and_then(|log| log.builder.head()) == header.notes()
    }
}

impl Changes {
    /// Admissions and then notes come last, and only as far as there are any.
    pub fn encode(&self) -> Vec<u8> {
        let rest = (&self.heads, &self.holdings, &self.lot_proof);
        match (self.admissions.is_empty(), self.notes.is_empty()) {
            (true, true) => encode(&rest),
            (false, true) => encode(&(rest, &self.admissions)),
            (_, false) => encode(&((rest, &self.admissions), &self.notes)),
        }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let without_notes =
            || decode(bytes).map(|rest| (rest, Vec::new())).or_else(|_| decode(bytes));
        let parts = decode(bytes).or_else(|_| without_notes().map(|rest| (rest, Vec::new())));
        let (((heads, holdings, lot_proof), admissions), notes) = parts.ok()?;
        Some(Self { heads, holdings, lot_proof, admissions, notes })
    }

    pub fn are_signed(&self, rosters: &Rosters) -> bool {
        Signed::verify_all(self.heads.iter().map(|(head, _)| head), rosters).is_ok()
            && Signed::verify_all(&self.holdings, rosters).is_ok()
            && Signed::verify_all(&self.admissions, rosters).is_ok()
    }
}

pub(crate) fn has_notes_until(row: &Row, time: Time) -> bool {
    row.notes.is_some_and(|notes| notes.until >= time)
}

/// Whether roster `version` has the signer as active, under the key that it claims to use.
pub(crate) fn is_listed<T>(statement: &Signed<T>, version: u32, rosters: &Rosters) -> bool {
    let member = |version| rosters.version(version)?.member(statement.signer);
    let both = member(version).zip(member(statement.roster_version));
    both.is_some_and(|(now, then)| now.key == then.key && now.standing == Standing::Active)
}

/// Whether the seal after `last` may show this loss.
pub(crate) fn takes_loss(last: &Header, loss: &SealedLoss, rosters: &Rosters) -> bool {
    rosters.has_format(last.next_roster_version, Format::Third)
        && loss.until <= last.time.plus_ms(MAX_LOSS_AHEAD_MS)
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

fn era_header(version: u32, era: &Era) -> Header {
    Header {
        height: era.height,
        time: era.time,
        horizon: era.horizon,
        roster_version: version,
        next_roster_version: version,
        table: era.table,
        changes: Hash::default(),
        round: 0,
        leader: NodeId(0),
        lot: era.table,
        passed_over: Vec::new(),
        summary: None,
    }
}

/// An old statement must not displace a newer one.
fn takes(row: &Row, holding: &Holding) -> bool {
    row.holders_since < holding.blocks && holding.blocks <= row.head.body.blocks
}

pub(crate) fn advanced(old: &Row, head: &Signed<Head>, late_until: Time) -> Row {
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

pub(crate) fn reheld(old: &Row, holding: &Holding) -> Row {
    let mut holders = Vec::new();
    for holder in holding.holders.iter().chain(&old.holders) {
        if !holders.contains(holder) && holders.len() < MAX_HOLDERS {
            holders.push(*holder);
        }
    }
    Row { holders, holders_since: holding.blocks, ..old.clone() }
}
