//! One simulated machine: a disk, two clocks, and a node's process if it is running.

use std::io;
use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_check::{Certified, Cluster};
use inquest_proto::copies::Keeping;
use inquest_proto::{
    Boot, Conduct, Config, Honest, Machine, NEVER, Node, Now, Role, Status, Tuning,
};
use inquest_roster::{Hash, NodeId, SecretKey, Time};
use inquest_seal::Sealing;
use inquest_store::{MemoryDisk, SEGMENT_BLOCKS};

use super::application::Application;
use super::archiving::Archiving;
use crate::lies::{Kind, Liar};

/// Before any run begins, by more than any clock is wrong.
const FIRST_BOOT: Time = Time(1 << 40);

pub(super) struct Host {
    pub me: NodeId,
    pub key: SecretKey,
    /// The roster chain as far as this node has it.
    pub cluster: Arc<Cluster>,
    pub snapshot_floor: Option<u64>,
    pub reserve_bytes: usize,
    pub late_writes: usize,
    pub block_bytes: usize,
    pub file_blocks: u64,
    pub disk: MemoryDisk,
    pub backup: Option<MemoryDisk>,
    /// The wall clock's error.
    pub skew_ms: i64,
    /// A further error, which every machine has.
    pub shared_skew_ms: i64,
    /// When the machine last lost power, in true time.
    pub booted: Time,
    pub paused_until: Time,
    pub process: Option<Process>,
    /// The node's first process and its disk, while a twin runs in their place.
    pub frozen: Option<(Option<Process>, MemoryDisk)>,
    pub application: Application,
    pub liar: Option<Compromise>,
}

pub(super) struct Compromise {
    pub kind: Kind,
    pub has_begun: bool,
    /// One for each run of the node's process.
    pub lives: Vec<Liar>,
}

pub(super) struct Process {
    pub node: Node,
    pub status: Status,
    pub sealing: Arc<Sealing>,
    /// The logs that it has yet to copy, once it knows.
    pub refilling: Option<Vec<NodeId>>,
    pub lacks_notes: Option<bool>,
    pub keeping: Keeping,
    /// The last whole seal that it has had.
    pub seal: Option<Certified>,
    /// Its row in the last seal that it has seen as a notary.
    pub seen: Option<Arc<Excerpt>>,
    pub archiving: Option<Archiving>,
    /// When that is next due.
    pub archive_timer: Time,
    /// The steady clock's error, which is the wall clock's when the process started.
    steady_skew_ms: i64,
    /// When each machine's timer is set for, in true time.
    pub timers: [Time; Role::ALL.len()],
    /// For each machine, how many timers in a row have left its deadline in the past.
    pub spins: [u32; Role::ALL.len()],
}

impl Host {
    /// A correct machine with an empty disk and a true clock, switched off.
    pub fn new(me: NodeId, key: SecretKey, cluster: &Arc<Cluster>, disk_seed: u64) -> Self {
        Self {
            me,
            key,
            cluster: cluster.clone(),
            snapshot_floor: None,
            reserve_bytes: Tuning::default().reserve_bytes,
            late_writes: 2,
            block_bytes: Tuning::default().block_bytes,
            file_blocks: SEGMENT_BLOCKS,
            disk: MemoryDisk::new(disk_seed),
            backup: None,
            skew_ms: 0,
            shared_skew_ms: 0,
            frozen: None,
            booted: FIRST_BOOT,
            paused_until: Time(0),
            process: None,
            application: Application::new(cluster.latest_program()),
            liar: None,
        }
    }

    pub fn clocks(&self, truth: Time) -> Now {
        let skew_ms = self.skew_ms + self.shared_skew_ms;
        let steady_skew_ms = self.process.as_ref().map_or(skew_ms, |it| it.steady_skew_ms);
        Now { steady: shifted(truth, steady_skew_ms), wall: shifted(truth, skew_ms) }
    }

    pub fn start(&mut self, truth: Time, seed: [u8; 32]) -> io::Result<()> {
        let (me, key, cluster) = (self.me, self.key.clone(), self.cluster.clone());
        let mut conduct: Arc<dyn Conduct> = Arc::new(Honest);
        if let Some(Compromise { kind, has_begun, lives }) = &mut self.liar {
            let liar = Liar::new(
                cluster.clone(),
                me,
                key.clone(),
                u64::from_le_bytes(std::array::from_fn(|i| seed[i])),
            );
            lives.last().inspect(|last| liar.succeed(last));
            if *has_begun {
                liar.tell((*kind).into());
            }
            conduct = Arc::new(liar.clone());
            lives.push(liar);
        }
        self.disk.set_file_blocks(self.file_blocks);
        let folder = self.disk.folder();
        let tuning = Tuning {
            snapshot_floor: self.snapshot_floor,
            reserve_bytes: self.reserve_bytes,
            late_writes: self.late_writes,
            block_bytes: self.block_bytes,
            ..Tuning::default()
        };
        let began = shifted(self.booted, self.skew_ms + self.shared_skew_ms);
        let boot = Boot { id: Hash::of_value("boot", &self.booted), began };
        let node = Node::start(
            Config { me, key, cluster, seed, conduct, tuning, boot },
            &folder,
            self.clocks(truth),
        )?;
        let (status, steady_skew_ms) = (Status::default(), self.skew_ms + self.shared_skew_ms);
        self.process = Some(Process {
            node,
            status,
            sealing: Arc::default(),
            refilling: None,
            lacks_notes: None,
            keeping: Keeping::default(),
            seal: None,
            seen: None,
            archiving: None,
            archive_timer: NEVER,
            steady_skew_ms,
            timers: [NEVER; Role::ALL.len()],
            spins: [0; Role::ALL.len()],
        });
        Ok(())
    }
}

impl Process {
    pub fn machine(&mut self, role: Role) -> &mut dyn Machine {
        match role {
            Role::Owner => &mut *self.node.owner,
            Role::Witness => &mut *self.node.witness,
            Role::Notary => &mut *self.node.notary,
            Role::Auditor => &mut *self.node.auditor,
        }
    }

    /// Clears a timer if it is due. One that was set again meanwhile is not.
    pub fn take_timer(&mut self, role: Role, now: Time) -> bool {
        let is_due = self.timers[role as usize] <= now;
        if is_due {
            self.timers[role as usize] = NEVER;
        }
        is_due
    }

    /// In true time.
    pub fn deadline(&mut self, role: Role) -> Time {
        let deadline = self.machine(role).next_deadline();
        if deadline == NEVER { NEVER } else { shifted(deadline, -self.steady_skew_ms) }
    }
}

fn shifted(time: Time, by_ms: i64) -> Time {
    Time(time.0.saturating_add_signed(by_ms))
}
