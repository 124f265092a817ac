//! The evidence that a node keeps: a file for each piece, and an index of them in memory.

use std::cmp::Reverse;
use std::io;

use inquest_check::{Cluster, Evidence, Fault, FaultKind, LostSpan};
use inquest_roster::{Hash, NodeId, Roster, decode, encode};
use inquest_store::Folder;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const INDEX: &str = "index";
/// How many pieces of each kind are kept against one node while it has one key. A liar can make
/// evidence against itself without end.
const MAX_PIECES: usize = 3;
/// How the digest of a lost span begins. Those have places of their own, since each makes other gaps.
const LOST_SPAN: &[u8] = b"span";
/// Each key of a witness has places of its own for the heads that it kept. So neither the owner nor
/// the thief of another key can fill them.
const MAX_KEPT: usize = 8;
/// How their digest begins. The witness follows.
const KEPT: &[u8] = b"kept";

/// Names a fault, whichever witness found it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FaultId {
    pub node: NodeId,
    /// Tells a readmitted machine's faults from those of the one before it. For kept heads, it is
    /// about the witness.
    key_since: u32,
    kind: FaultKind,
    digest: [u8; 8],
}

pub(crate) struct Faults {
    folder: Folder,
    /// In the order of keeping.
    index: Mutex<Vec<FaultId>>,
    /// Held while the files change, so that readers of the index never wait for the disk.
    /// It has the pieces that the disk would not take. A replay finds each offence only once.
    saving: Mutex<Vec<(FaultId, Evidence)>>,
}

impl FaultId {
    pub fn of(fault: &Fault, evidence: &Evidence, cluster: &Cluster) -> Self {
        let hash = Hash::of_value("fault", &(fault.offence, &fault.disproves));
        let mut digest = *hash.0.first_chunk().expect("a hash has 32 bytes");
        if let Some(span) = evidence.lost_span() {
            let tagged = [LOST_SPAN, &Hash::of_value("lost span", &span).0].concat();
            digest = *tagged.first_chunk().expect("a hash has 32 bytes");
        }
        let signer = evidence.kept().map_or(fault.node, |kept| kept.heads.signer);
        let key_since = key_since(signer, evidence.roster_version(), cluster);
        if let Some(kept) = evidence.kept() {
            let hash = Hash::of_value("kept heads", &kept.name());
            let tagged = [KEPT, &kept.heads.signer.0.to_le_bytes(), &hash.0].concat();
            digest = *tagged.first_chunk().expect("a hash has 32 bytes");
        }
        Self { node: fault.node, key_since, kind: fault.kind, digest }
    }

    fn is_lost_span(&self) -> bool {
        self.kind == FaultKind::LostData && self.digest.starts_with(LOST_SPAN)
    }

    pub fn is_loss(&self) -> bool {
        self.is_lost_span() || self.keeper().is_some()
    }

    /// The witness, if this names kept heads. They are no fault, and are only for askers.
    fn keeper(&self) -> Option<[u8; 2]> {
        let rest = self.digest.strip_prefix(KEPT).filter(|_| self.kind == FaultKind::LostData);
        rest?.first_chunk().copied()
    }

    fn file_name(&self) -> String {
        hex::encode(encode(self))
    }
}

impl Faults {
    pub fn open(folder: Folder) -> io::Result<Self> {
        let index = folder.load(INDEX)?.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        Ok(Self { folder, index: Mutex::new(index), saving: Mutex::default() })
    }

    pub fn count(&self) -> usize {
        self.index.lock().len()
    }

    pub fn ids(&self) -> Vec<FaultId> {
        self.index.lock().clone()
    }

    pub fn proven(&self) -> Vec<FaultId> {
        self.ids().into_iter().filter(|id| id.keeper().is_none()).collect()
    }

    pub fn losses(&self) -> Vec<FaultId> {
        self.ids().into_iter().filter(FaultId::is_loss).collect()
    }

    /// The active nodes that have a fault of this kind under the key that they have now.
    pub fn nodes_with(&self, kind: FaultKind, cluster: &Cluster) -> foldhash::HashSet<NodeId> {
        let nodes = self.current(kind, cluster).into_iter().map(|id| id.node);
        nodes.filter(|&node| cluster.roster().is_active(node)).collect()
    }

    /// The faults of a kind that are under their nodes' present keys.
    fn current(&self, kind: FaultKind, cluster: &Cluster) -> Vec<FaultId> {
        let latest = |node| key_since(node, cluster.roster().version, cluster);
        self.proven()
            .into_iter()
            .filter(|id| (id.kind, id.key_since) == (kind, latest(id.node)))
            .collect()
    }

    /// The faults that can change an answer: lies, and lost spans under any key. And kept heads, which can too.
    pub fn for_askers(&self, cluster: &Cluster) -> Vec<FaultId> {
        // An asker reads only so many pieces, and the earlier keys are the likelier to be stolen.
        let losses = self.losses().into_iter().sorted_by_key(|id| Reverse(id.key_since));
        self.current(FaultKind::Lied, cluster).into_iter().chain(losses).collect()
    }

    /// Those of `ids` that fit in so many bytes. Lies come second, so that a liar cannot keep its losses
    /// out by making the evidence against itself large.
    ///
    /// None if a loss cannot be read just now. An asker would take the rest for all there is.
    pub fn load_within(&self, ids: &[FaultId], mut bytes: usize) -> Option<Vec<Evidence>> {
        let mut lacks_a_loss = false;
        let losses_first = (0..ids.len()).sorted_by_key(|&at| ids[at].kind == FaultKind::Lied);
        let fitting = losses_first.filter_map(|at| {
            let (id, loaded) = (&ids[at], self.load(&ids[at]));
            lacks_a_loss |= loaded.is_none() && id.is_loss() && self.index.lock().contains(id);
            let (evidence, length) = loaded?;
            bytes = bytes.checked_sub(length)?;
            Some((at, evidence))
        });
        let pieces = fitting.sorted_by_key(|&(at, _)| at).map(|(_, evidence)| evidence).collect();
        (!lacks_a_loss).then_some(pieces)
    }

    pub fn wants(&self, id: &FaultId) -> bool {
        let group = |id: &FaultId| (id.node, id.key_since, id.kind, id.is_lost_span(), id.keeper());
        let places = match id.keeper() {
            Some(_) => MAX_KEPT,
            None if id.is_lost_span() => LostSpan::MOST_KEPT,
            None => MAX_PIECES,
        };
        let index = self.index.lock();
        !index.contains(id) && index.iter().filter(|kept| group(kept) == group(id)).count() < places
    }

    /// Saves evidence that proves the fault `id`, if that is wanted. Returns whether it was.
    pub fn keep(&self, id: FaultId, evidence: &Evidence) -> io::Result<bool> {
        let mut unsaved = self.saving.lock();
        if !self.wants(&id) {
            return Ok(false);
        }
        let saved = self
            .folder
            .save(&id.file_name(), &encode(evidence))
            .and_then(|()| self.folder.save(INDEX, &encode(&[self.ids(), vec![id]].concat())));
        if saved.is_err()
            && unsaved.iter().all(|(other, _)| (other.node, other.kind) != (id.node, id.kind))
        {
            unsaved.push((id, evidence.clone()));
        }
        saved?;
        self.index.lock().push(id);
        Ok(true)
    }

    /// Tries the pieces again that could not be saved. Returns whether any is kept now.
    pub fn retry(&self) -> bool {
        let unsaved = std::mem::take(&mut *self.saving.lock());
        let kept = unsaved.iter().filter(|(id, piece)| self.keep(*id, piece).unwrap_or(false));
        kept.count() > 0
    }

    /// A piece whose file is damaged is forgotten, so that gossip brings it again.
    pub fn load(&self, id: &FaultId) -> Option<(Evidence, usize)> {
        let bytes = self.folder.load(&id.file_name()).ok()?;
        let loaded = bytes.and_then(|bytes| Some((decode(&bytes).ok()?, bytes.len())));
        if loaded.is_none() {
            self.index.lock().retain(|kept| kept != id);
        }
        loaded
    }

    /// The pieces after the first `skip`, until they fill `bytes`; and how many there are in all.
    pub fn list(&self, skip: u64, bytes: usize) -> (Vec<Evidence>, u64) {
        self.page(Self::proven, skip, bytes)
    }

    /// The same of the losses.
    pub fn list_losses(&self, skip: u64, bytes: usize) -> (Vec<Evidence>, u64) {
        self.page(Self::losses, skip, bytes)
    }

    fn page(
        &self,
        ids: fn(&Self) -> Vec<FaultId>,
        skip: u64,
        mut bytes: usize,
    ) -> (Vec<Evidence>, u64) {
        let mut pieces = Vec::new();
        for id in ids(self).iter().skip(usize::try_from(skip).unwrap_or(usize::MAX)) {
            let Some((evidence, length)) = self.load(id) else { continue };
            pieces.push(evidence);
            let Some(left) = bytes.checked_sub(length) else { break };
            bytes = left;
        }
        (pieces, ids(self).len() as u64)
    }
}

/// The first roster version that lists the key which `node` has in `version`.
fn key_since(node: NodeId, version: u32, cluster: &Cluster) -> u32 {
    let key_in = |roster: &Roster| roster.member(node).map(|member| member.key);
    let key = cluster.rosters().version(version).and_then(key_in);
    let first = cluster.rosters().versions().find(|roster| key_in(roster) == key);
    first.map_or(version, |roster| roster.version)
}

#[cfg(test)]
mod tests {
    use inquest_check::Damaged;
    use inquest_log::{PageId, PageRef};
    use inquest_roster::{Incarnation, Signed, Time};
    use inquest_store::MemoryDisk;

    use super::*;

    fn id(key_since: u32, number: u8) -> FaultId {
        FaultId { node: NodeId(1), key_since, kind: FaultKind::Lied, digest: [number; 8] }
    }

    fn evidence() -> Evidence {
        let page = PageRef { id: PageId::new(0, 0), hash: Hash::default() };
        Evidence::Damage(Signed {
            signer: NodeId(1),
            roster_version: 0,
            incarnation: Incarnation::default(),
            body: Damaged { owner: NodeId(1), page },
            signature: Default::default(),
        })
    }

    #[test]
    fn each_key_of_a_node_has_a_few_places_which_survive_power_loss() {
        let disk = MemoryDisk::new(1);
        let faults = Faults::open(disk.folder()).unwrap();
        let kept = [id(0, 0), id(0, 0), id(0, 1), id(0, 2), id(0, 3), id(5, 0)]
            .map(|id| faults.keep(id, &evidence()).unwrap());
        assert_eq!(kept, [true, false, true, true, false, true]);
        disk.lose_power();
        let faults = Faults::open(disk.folder()).unwrap();
        let lengths = [(0, usize::MAX), (1, usize::MAX), (0, 1)]
            .map(|(skip, bytes)| faults.list(skip, bytes).0.len());
        assert_eq!(lengths, [4, 3, 1]);
    }

    #[test]
    fn a_piece_that_was_found_while_the_disk_was_full_is_kept_once_there_is_room() {
        let disk = MemoryDisk::new(1);
        let faults = Faults::open(disk.folder()).unwrap();
        disk.set_full(true);
        assert!(faults.keep(id(0, 7), &evidence()).is_err() && !faults.retry());
        disk.set_full(false);
        assert!(faults.retry() && faults.load(&id(0, 7)).is_some());
    }

    #[test]
    fn kept_heads_have_places_for_each_witness_and_are_listed_as_no_fault() {
        let faults = Faults::open(MemoryDisk::new(1).folder()).unwrap();
        let keep = |witness, number| {
            let digest = *[KEPT, &[witness, 0, number, 0]].concat().first_chunk().unwrap();
            let id = FaultId { kind: FaultKind::LostData, digest, ..id(0, 0) };
            faults.keep(id, &evidence()).unwrap()
        };
        assert_eq!((0..9).filter(|&number| keep(2, number)).count(), MAX_KEPT);
        assert!(keep(3, 0));
        assert!(matches!(faults.list(0, usize::MAX), (pieces, 0) if pieces.is_empty()));
    }

    #[test]
    fn a_loss_that_cannot_be_read_is_not_left_out_of_a_reply() {
        let disk = MemoryDisk::new(1);
        let faults = Faults::open(disk.folder()).unwrap();
        let digest = *[KEPT, &[2, 0, 0, 0]].concat().first_chunk().unwrap();
        let ids = [FaultId { kind: FaultKind::LostData, digest, ..id(0, 0) }];
        faults.keep(ids[0], &evidence()).unwrap();
        let sent = || faults.load_within(&ids, usize::MAX).map(|pieces| pieces.len());
        disk.fail_reads(0..u64::MAX);
        assert_eq!(sent(), None);
        disk.fail_reads(0..0);
        assert_eq!(sent(), Some(1));
    }

    #[test]
    fn lies_leave_room_in_a_reply_for_the_losses() {
        let faults = Faults::open(MemoryDisk::new(1).folder()).unwrap();
        let Evidence::Damage(Signed { signer, roster_version, incarnation, signature, .. }) =
            evidence()
        else {
            unreachable!()
        };
        let body = LostSpan { from: Time(1), until: Time(2) };
        let loss =
            Evidence::LostSpan(Signed { signer, roster_version, incarnation, body, signature });
        let ids = [id(0, 0), id(0, 1), FaultId { kind: FaultKind::LostData, ..id(0, 2) }];
        for (id, piece) in ids.into_iter().zip([evidence(), evidence(), loss]) {
            faults.keep(id, &piece).unwrap();
        }
        let sent = faults.load_within(&ids, 2 * encode(&evidence()).len()).unwrap();
        assert!(sent.iter().map(Evidence::lost_span).eq([None, Some(body)]));
    }

    #[test]
    fn a_damaged_piece_is_wanted_again() {
        let disk = MemoryDisk::new(1);
        let faults = Faults::open(disk.folder()).unwrap();
        faults.keep(id(0, 7), &evidence()).unwrap();
        assert!(disk.flip_bit(&id(0, 7).file_name()));
        assert_eq!(faults.list(0, usize::MAX).1, 0);
        assert!(faults.wants(&id(0, 7)));
    }
}
