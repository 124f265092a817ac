//! What a node's threads publish for one another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::{Duration, Instant};

use inquest_check::seal::Excerpt;
use inquest_check::{Certified, Cluster};
use inquest_proto::copies::{Keeping, Replays};
use inquest_proto::{Phase, Status};
use inquest_roster::{NodeId, Time};
use inquest_rules::TableId;
use inquest_seal::Sealing;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::archive::Archiving;
use crate::notes::KeptNotes;
use crate::shifts::ShiftLog;
use crate::voters::Voters;
use crate::waking::Waking;

/// The owner reports many times as often, unless it waits for the disk.
const MAX_SILENCE: Duration = Duration::from_secs(10);

pub(crate) struct Board {
    pub me: NodeId,
    pub cluster: watch::Sender<Arc<Cluster>>,
    pub status: watch::Sender<Status>,
    pub status_at: Mutex<Instant>,
    pub replays: Mutex<Replays>,
    /// The logs that it has yet to hold whole since it started, once that is known.
    pub refilling: Mutex<Option<Vec<NodeId>>>,
    pub keeping: Mutex<Keeping>,
    /// Whether it has yet to store some of the fleet's notes, once that is known.
    pub lacks_notes: Mutex<Option<bool>>,
    /// The latest whole seal that any machine has put out.
    pub seal: watch::Sender<Option<Certified>>,
    pub notes: KeptNotes,
    /// The node's row in the latest seal that it has seen, in this run or an earlier one.
    pub seen: Mutex<Option<Arc<Excerpt>>>,
    /// None until the notary has read its disk.
    pub sealing: Mutex<Option<Arc<Sealing>>>,
    /// The roster version whose notaries sign the next seal, as far as is known.
    pub sealed_version: AtomicU32,
    pub shifts: Mutex<ShiftLog>,
    pub waking: Mutex<Waking>,
    pub voters: Mutex<Voters>,
    /// How far each feed that has ever run here has got, by the machine's clock.
    pub leases: Mutex<BTreeMap<TableId, Time>>,
    pub started: Time,
    pub archiving: Archiving,
}

impl Board {
    pub fn new(
        me: NodeId,
        cluster: Arc<Cluster>,
        sealed_version: u32,
        shifts: ShiftLog,
        notes: KeptNotes,
    ) -> Self {
        let (status, replays, refilling, seal, seen, sealing) = Default::default();
        let (cluster, sealed_version) = (watch::Sender::new(cluster), sealed_version.into());
        let (shifts, waking) = (shifts.into(), Waking::new(Instant::now()).into());
        Self {
            me,
            cluster,
            status,
            status_at: Instant::now().into(),
            replays,
            refilling,
            keeping: Mutex::default(),
            lacks_notes: Mutex::default(),
            seal,
            notes,
            seen,
            sealing,
            sealed_version,
            shifts,
            waking,
            voters: Mutex::default(),
            leases: Mutex::default(),
            started: Time::now(),
            archiving: Archiving::default(),
        }
    }

    pub fn cluster(&self) -> Arc<Cluster> {
        self.cluster.borrow().clone()
    }

    /// Why it is too soon to take down another node, or replace another disk, if it is.
    pub fn unreadiness(&self) -> Option<String> {
        // The roster is the board's, since the owner says nothing while it tries new rules.
        let cluster = self.cluster();
        let has_old_rules = self.status.borrow().has_old_rules(cluster.rosters());
        let upgrade = || has_old_rules.then(|| "it has yet to take up the new rules".into());
        let stall =
            || self.is_stalled().then(|| "it has logged nothing for 10 s; check its disk".into());
        let unconfirmed = || {
            let status = self.status.borrow();
            let awaited = status.waiting_for.as_ref().filter(|_| status.needs_operator)?;
            Some(format!("it records, but needs {awaited}"))
        };
        let trouble = self.obstacle().or_else(|| self.abstention()).or_else(upgrade).or_else(stall);
        trouble.or_else(unconfirmed).or_else(|| self.late_writes()).or_else(|| {
            let is_judged = self.keeping.lock().roster_version >= cluster.roster().version;
            match self.refilling.lock().as_deref().filter(|_| is_judged) {
                None => Some("it is checking its copies".into()),
                Some([]) => self.notes_trouble(),
                Some(logs) => {
                    let names: Vec<_> =
                        logs.iter().map(|&log| cluster.roster().name(log)).collect();
                    let is_cramped = self.keeping.lock().is_cramped;
                    let advice = if is_cramped { "; make room on its disk" } else { "" };
                    let names = names.join(", ");
                    Some(format!("it records, but is still copying the logs of {names}{advice}"))
                }
            }
        })
    }

    /// What it is at, while it may lack writes that a keeper has shown.
    pub fn late_writes(&self) -> Option<String> {
        self.status.borrow().late_writes.clone()
    }

    fn notes_trouble(&self) -> Option<String> {
        let is_notary = self.cluster.borrow().rosters().duties().is_notary(self.me);
        (is_notary && *self.lacks_notes.lock() != Some(false))
            .then(|| "it records, but is still copying the fleet's notes".into())
    }

    /// Whether the status is too old to be believed.
    pub fn is_stalled(&self) -> bool {
        self.status_at.lock().elapsed() >= MAX_SILENCE
    }

    /// Why its notary has halted, and what to do about that.
    pub fn halt(&self) -> Option<String> {
        Some(self.sealing.lock().as_ref()?.halt.as_ref()?.to_string())
    }

    /// Why its notary does not vote, be it for a halt or for its disk.
    pub fn abstention(&self) -> Option<String> {
        self.halt().or_else(|| self.notary_disk_fault())
    }

    pub fn notary_disk_fault(&self) -> Option<String> {
        let is_notary = self.cluster.borrow().rosters().duties().is_notary(self.me);
        (is_notary && self.voters.lock().cannot_save(Instant::now()))
            .then(|| "its notary cannot save its votes, and does not vote; check its disk".into())
    }

    /// What keeps the node from recording as a member, if anything does.
    pub fn obstacle(&self) -> Option<String> {
        if !self.cluster.borrow().roster().is_active(self.me) {
            return Some("the roster does not list it as active".into());
        }
        let status = self.status.borrow();
        let waiting_for = status.waiting_for.as_deref().unwrap_or("its witnesses and a seal");
        (status.phase != Phase::Recording).then(|| match self.halt() {
            Some(halt) => format!("it is waiting for {waiting_for}; {halt}"),
            None => format!("it is waiting for {waiting_for}"),
        })
    }
}

#[cfg(test)]
mod tests {
    use inquest_roster::{Hash, Member, Roster, Rosters, SecretKey, Standing, Timing};
    use inquest_store::MemoryDisk;

    use super::*;

    #[test]
    fn a_node_is_not_ready_under_new_rules_before_its_owner_has_said_anything_nor_once_that_is_silent()
     {
        let root = SecretKey::from_seed([9; 32]);
        let (name, address) = ("r-0".into(), "host:1".into());
        let key = SecretKey::from_seed([1; 32]).public();
        let nodes =
            [Member { name, key, address, standing: Standing::Active }].into_iter().collect();
        let (program, timing) = (inquest_rules::STANDARD.to_owned(), Timing::default());
        let first = Roster { version: 0, nodes, operators: Vec::new(), program, timing };
        let founded = Rosters::found(&root, first.clone()).unwrap();
        let program = format!("{}\ninput extra(a: prefix).", first.program);
        let changed = founded.extended(&root, Roster { version: 1, program, ..first }).unwrap();

        let shifts = ShiftLog::open(MemoryDisk::new(0).folder(), Hash::default(), None);
        let board = Board::new(
            NodeId(0),
            Arc::new(Cluster::new(founded).unwrap()),
            0,
            shifts,
            KeptNotes::open(MemoryDisk::new(0).folder(), 1),
        );
        board.status.send_modify(|status| status.phase = Phase::Recording);
        *board.refilling.lock() = Some(Vec::new());
        for lacks_notes in [None, Some(true), Some(false)] {
            assert!(board.unreadiness().is_some_and(|why| why.contains("fleet's notes")));
            *board.lacks_notes.lock() = lacks_notes;
        }
        assert_eq!(board.unreadiness(), None);
        board.status.send_modify(|status| status.waiting_for = Some("an operator".into()));
        for needs_operator in [true, false] {
            board.status.send_modify(|status| status.needs_operator = needs_operator);
            assert_eq!(board.unreadiness().is_some(), needs_operator);
        }
        board.cluster.send_replace(Arc::new(Cluster::new(changed).unwrap()));
        assert!(board.unreadiness().is_some_and(|why| why.contains("new rules")));
        board.status.send_modify(|status| status.roster_version = 1);
        assert!(board.unreadiness().is_some_and(|why| why.contains("checking its copies")));
        board.keeping.lock().roster_version = 1;
        assert_eq!(board.unreadiness(), None);
        *board.status_at.lock() -= MAX_SILENCE;
        assert!(board.unreadiness().is_some_and(|why| why.contains("check its disk")));
    }
}
