//! Two whole nodes with one key on two disks, as when a restored copy is started by mistake.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::{Certified, Claim, Cluster, Evidence, FaultKind};
use inquest_log::{Batch, Log};
use inquest_proto::copies::CopyMessage;
use inquest_proto::{
    Boot, Config, FormerKeys, Honest, Input, LinkMessage, Machine, Message, Node, Now, Outcome,
    Output, Phase, Role, Status, Tuning, Write,
};
use inquest_roster::{
    Format, Hash, Member, NodeId, Roster, Rosters, SecretKey, Standing, Time, Timing,
};
use inquest_rules::Tuple;
use inquest_store::MemoryDisk;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const NODES: usize = 10;
/// The two processes of node 0.
const TWINS: [usize; 2] = [0, NODES];

struct Site {
    now: Time,
    cluster: Arc<Cluster>,
    processes: BTreeMap<usize, (Node, Status)>,
    disks: BTreeMap<usize, MemoryDisk>,
    flying: BTreeMap<(Time, u64), (usize, Input)>,
    sent: u64,
    random: ChaCha8Rng,
    seal: Option<Certified>,
    evidence: Vec<Evidence>,
    /// All that node 0 has signed for its peers.
    batches: Vec<Batch>,
    /// The prefix in each write to node 0, and the writes that were confirmed.
    written: BTreeMap<u64, Tuple>,
    confirmed: Vec<u64>,
    /// These processes and the rest cannot reach each other.
    apart: Vec<usize>,
    paused: Option<usize>,
    /// Nothing that this one says about seals arrives.
    unheard: Option<usize>,
    /// This one tells a starting owner that it has no copy.
    hides_copy: Option<usize>,
    hides_milestones: bool,
    write_every_ms: u64,
    /// Of the processes that start from now on.
    tuning: Tuning,
}

#[test]
fn one_twin_yields_and_neither_is_called_a_liar() {
    for seed in 0..8 {
        let (mut site, disk) = (Site::new(seed), MemoryDisk::new(seed));
        site.start(0, &disk);
        (1..NODES).for_each(|index| site.start(index, &MemoryDisk::new(seed)));
        site.run(4_000);
        site.write(0, "link(r-1, 5)");
        site.write(1, "link(r-0, 5)");
        let ms = site.random.random_range(2_000..3_000);
        site.run(ms);
        let copy = disk.backup();
        site.run(seed % 2 * 2_000);
        site.start(NODES, &copy);
        site.run(15_000);

        let recording = site.recording();
        assert_eq!(recording.len(), 1, "seed {seed}");
        let incarnation = site.processes[&recording[0]].1.incarnation;
        site.run(15_000);
        assert_eq!(site.recording(), recording, "seed {seed}");
        assert_eq!(site.processes[&recording[0]].1.incarnation, incarnation, "seed {seed}");
        let other = &site.processes[&(NODES - recording[0])].1;
        assert_eq!(other.waiting_for.as_deref(), Some("another process with this key to stop"));

        site.processes.remove(&recording[0]);
        site.run(20_000);
        assert_eq!(site.recording(), [NODES - recording[0]], "seed {seed}");
        site.assert_no_liar(NODES - recording[0]);
        site.assert_nothing_confirmed_is_lost(NODES - recording[0]);
    }
}

/// The original reaches its witnesses and no notary, so the twin must win.
#[test]
fn a_twin_that_starts_among_urgent_writes_loses_none_of_them() {
    for seed in 0..3 {
        let mut site = Site::running(seed);
        site.unheard = Some(0);
        site.start(NODES, &MemoryDisk::new(seed));
        site.run(4_000);
        site.paused = Some(0);
        site.run(3_000);
        assert!(site.recording().contains(&NODES), "seed {seed}");
        (site.unheard, site.paused) = (None, None);
        site.run(3_000);
        site.assert_one_goes_on_with_all_that_was_confirmed();
    }
}

/// The original is cut off with spares only, or is paused.
#[test]
fn a_replaced_node_whose_old_self_returns_loses_no_confirmed_write() {
    for (seed, apart) in (0..).zip([&[0, 7, 8, 9][..], &[]]) {
        let mut site = Site::running(seed);
        (site.apart, site.paused) = (apart.to_vec(), apart.is_empty().then_some(0));
        site.run(5_000);
        site.start(NODES, &MemoryDisk::new(seed));
        site.write_every_ms = 500;
        site.run(6_000);
        assert!(site.recording().contains(&NODES), "seed {seed}");
        (site.apart, site.paused, site.write_every_ms) = (Vec::new(), None, 50);
        site.run(4_000);
        site.assert_one_goes_on_with_all_that_was_confirmed();
    }
}

/// The original is cut off with one, two or all three of its witnesses.
const CUTS: [([usize; 4], &str); 3] =
    [([0, 1, 2, 9], "r-1, r-2"), ([0, 1, 2, 3], "r-1, r-2, r-3"), ([0, 1, 8, 9], "r-1")];

/// It looks like a restart. The notaries show that it has every confirmed write.
#[test]
fn a_twin_on_a_copy_of_the_disk_takes_over_beyond_a_partition() {
    for (seed, (apart, _)) in (0..).zip(CUTS) {
        let mut site = Site::running(seed);
        site.apart = apart.to_vec();
        let copy = site.disks[&0].backup();
        site.run(2_000);
        site.start(NODES, &copy);
        site.write_every_ms = 500;
        site.run(36_000);
        assert!(site.recording().contains(&NODES), "seed {seed}");
        (site.apart, site.write_every_ms) = (Vec::new(), 50);
        site.run(6_000);
        site.assert_one_goes_on_with_all_that_was_confirmed();
    }
}

/// Its disk has no milestone, and no witness gives it one.
#[test]
fn a_twin_waits_for_witnesses_that_are_beyond_a_partition() {
    for (seed, (apart, witnesses)) in (0..).zip(CUTS) {
        let mut site = Site::running(seed);
        let copy = site.disks[&0].backup();
        let notary = copy.folder().subfolder("notary").unwrap();
        notary.list().unwrap().iter().for_each(|file| notary.remove(file).unwrap());
        drop(notary);
        (site.apart, site.hides_milestones) = (apart.to_vec(), true);
        site.run(2_000);
        site.start(NODES, &copy);
        site.write_every_ms = 500;
        site.run(36_000);
        assert_eq!(site.recording(), [0], "seed {seed}");
        let awaited = site.processes[&NODES].1.waiting_for.clone().unwrap();
        assert!(awaited.starts_with(&format!("its witnesses {witnesses}, which")), "{awaited}");
        (site.apart, site.write_every_ms) = (Vec::new(), 50);
        site.run(6_000);
        site.assert_one_goes_on_with_all_that_was_confirmed();
    }
}

/// The original is cut off with one witness, which hides what it alone was given until the node has gone
/// on. Neither a lost disk nor restarted witnesses may make the node take that for confirmed.
#[test]
fn writes_that_were_never_confirmed_do_not_come_back() {
    let mut site = Site::running(0);
    (site.apart, site.hides_copy) = (vec![0, 1], Some(1));
    site.run(100);
    let cut_at = site.sent;
    site.run(2_000);
    site.processes.remove(&0);
    let unconfirmed: Vec<_> = site.written.range(cut_at..).map(|(_, it)| it.clone()).collect();
    site.apart.clear();
    for _ in 0..2 {
        (1..=3).for_each(|witness| site.start(witness, &site.disks[&witness].clone()));
        site.start(NODES, &MemoryDisk::new(0));
        site.write_every_ms = 500;
        site.run(20_000);
    }
    assert!(site.processes[&1].0.shelf.pages(NodeId(0)).unwrap().count_aside() > 0);
    site.assert_one_goes_on_with_all_that_was_confirmed();
    let logged = site.sealed_tuples(NODES);
    assert!(unconfirmed.iter().all(|tuple| !logged.contains(tuple)));
    assert!(site.evidence.iter().all(|it| it.lost_span().is_none()));
}

/// An earlier release let a peer leave more than one block can retract, and no input is to blame.
#[test]
fn a_node_whose_reset_can_never_fit_starts_again_from_its_inputs_on_an_operators_word() {
    let mut site = Site::running(0);
    site.write(0, "link(r-8, 1)");
    site.write(8, "link(r-0, 1)");
    (0..20_000).for_each(|n| site.write(8, &format!("originate(11.{}.{}.0/24)", n / 256, n % 256)));
    site.run(5_000);
    [0, 8].iter().for_each(|index| drop(site.processes.remove(index)));
    site.run(20_000);
    site.tuning.block_bytes = 32 << 10;
    site.start(0, &site.disks[&0].clone());
    site.run(5_000);
    let status = &site.processes[&0].1;
    assert!(status.phase == Phase::Halted && status.awaits_lost_data, "{status:?}");

    let operator = inquest_proto::Author { who: "ops".into(), why: "stuck".into() };
    site.post(0, Input::AcceptLoss(operator, FormerKeys::MayBeStolen));
    site.run(5_000);
    site.assert_one_goes_on_with_all_that_was_confirmed();
    site.assert_no_liar(0);
}

#[test]
fn a_node_rests_while_the_rules_do_not_fit_and_never_looks_healthy() {
    let mut site = Site::new(0);
    site.tuning.state_bytes = 8 << 20;
    (0..NODES).for_each(|index| site.start(index, &MemoryDisk::new(0)));
    site.run(3_000);
    for index in 0..NODES {
        (0..100).for_each(|it| site.write(index, &format!("originate(11.0.0.{it}/32)")));
    }
    site.run(2_000);
    let table = "derived big(a: prefix, b: prefix, c: prefix).\nrule big: big(A, B, C) :-";
    site.change_rules(&format!("{table} originate(A), originate(B), originate(C)."));
    site.run(1_000);
    let mut tries = Vec::new();
    for _ in 0..3_000 {
        site.run(10);
        let status = &site.processes[&0].1;
        assert!(status.phase != Phase::Recording || status.has_old_rules(site.cluster.rosters()));
        tries.extend(Some(status.incarnation).filter(|it| !tries.contains(it)));
    }
    assert!(tries.len() <= 2, "{} tries", tries.len());
    assert!(site.processes[&0].1.waiting_for.as_ref().unwrap().starts_with("an operator"));

    site.change_rules("");
    site.run(5_000);
    assert!(!site.processes[&0].1.has_old_rules(site.cluster.rosters()));
    site.assert_one_goes_on_with_all_that_was_confirmed();
}

/// Or an unconfirmed tail of this release would look like one that release 0.2.0 had confirmed.
#[test]
fn no_block_is_signed_under_a_roster_in_the_first_format() {
    let mut site = Site::new(0);
    let first = Rosters::found_in(Format::First, &key(99), site.cluster.roster().clone());
    site.cluster = Arc::new(Cluster::new(first.unwrap()).unwrap());
    (0..NODES).for_each(|index| site.start(index, &MemoryDisk::new(0)));
    site.run(10_000);
    for (node, status) in site.processes.values() {
        assert!(node.shelf.logs().iter().all(|log| log.head().is_none()));
        assert!(status.waiting_for.as_ref().unwrap().contains("inquest roster upgrade"));
    }
    site.change_rules("");
    site.run(8_000);
    site.assert_one_goes_on_with_all_that_was_confirmed();
}

impl Site {
    fn new(seed: u64) -> Self {
        let member = |index| Member {
            name: format!("r-{index}"),
            key: key(index).public(),
            address: format!("host-{index}:1"),
            standing: Standing::Active,
        };
        let (nodes, program) = ((0..NODES).map(member).collect(), inquest_rules::ROUTING.into());
        let roster =
            Roster { version: 0, nodes, operators: vec![], program, timing: Timing::default() };
        Self {
            now: Time(1_800_000_000_000),
            cluster: Arc::new(Cluster::new(Rosters::found(&key(99), roster).unwrap()).unwrap()),
            processes: BTreeMap::new(),
            disks: BTreeMap::new(),
            flying: BTreeMap::new(),
            sent: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
            seal: None,
            evidence: Vec::new(),
            batches: Vec::new(),
            written: BTreeMap::new(),
            confirmed: Vec::new(),
            apart: Vec::new(),
            paused: None,
            unheard: None,
            hides_copy: None,
            hides_milestones: false,
            write_every_ms: 300,
            tuning: Tuning::default(),
        }
    }

    /// Node 0 is confirming a write every 50 ms.
    fn running(seed: u64) -> Self {
        let mut site = Self::new(seed);
        (0..NODES).for_each(|index| site.start(index, &MemoryDisk::new(seed)));
        site.run(2_000);
        site.write_every_ms = 50;
        let ms = site.random.random_range(1_000..2_000);
        site.run(ms);
        site
    }

    fn start(&mut self, index: usize, disk: &MemoryDisk) {
        let config = Config {
            me: node_of(index),
            key: key(index % NODES),
            cluster: self.cluster.clone(),
            seed: self.random.random(),
            conduct: Arc::new(Honest),
            tuning: self.tuning,
            boot: Boot { id: Hash::default(), began: Time(0) },
        };
        let node = Node::start(config, &disk.folder(), Now { steady: self.now, wall: self.now });
        self.disks.insert(index, disk.clone());
        self.processes.insert(index, (node.unwrap(), Status::default()));
    }

    /// To those of routing, and `more`.
    fn change_rules(&mut self, more: &str) {
        let mut next = self.cluster.roster().clone();
        next.version += 1;
        next.program = format!("{}\n{more}", inquest_rules::ROUTING);
        let rosters = self.cluster.rosters().extended(&key(99), next).unwrap();
        self.cluster = Arc::new(Cluster::new(rosters).unwrap());
        (0..NODES).for_each(|index| self.post(index, Input::Cluster(self.cluster.clone())));
    }

    fn recording(&self) -> Vec<usize> {
        let phase = |index: &usize| self.processes.get(index).map(|(_, status)| status.phase);
        TWINS.into_iter().filter(|index| phase(index) == Some(Phase::Recording)).collect()
    }

    fn write(&mut self, index: usize, text: &str) {
        let tuple = self.cluster.latest_program().parse_tuple(text, self.cluster.roster());
        let (id, tuple, urgent) = (self.sent, tuple.unwrap(), self.write_every_ms < 300);
        self.written.extend(TWINS.contains(&index).then(|| (id, tuple.clone())));
        self.post(
            index,
            Input::Write(Write {
                id,
                tuples: vec![(tuple, true)],
                author: None,
                urgent,
                follows: None,
            }),
        );
    }

    /// Each twin keeps announcing prefixes of its own.
    fn run(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.now = self.now.plus_ms(10);
            if self.now.0.is_multiple_of(self.write_every_ms) {
                let [.., high, low] = (self.now.0 / 10).to_be_bytes();
                TWINS
                    .iter()
                    .for_each(|&it| self.write(it, &format!("originate(10.{it}.{high}.{low}/32)")));
            }
            while let Some(flight) = self.flying.first_entry().filter(|it| it.key().0 <= self.now) {
                let (index, input) = flight.remove();
                input.roles().iter().for_each(|&role| self.drive(index, role, input.clone()));
            }
            for index in 0..=NODES {
                Role::ALL.into_iter().for_each(|role| self.drive(index, role, Input::Timer));
            }
        }
    }

    fn drive(&mut self, index: usize, role: Role, input: Input) {
        let Some((node, _)) = self.processes.get_mut(&index) else { return };
        if self.paused == Some(index) {
            return;
        }
        let machine: &mut dyn Machine = match role {
            Role::Owner => &mut *node.owner,
            Role::Witness => &mut *node.witness,
            Role::Notary => &mut *node.notary,
            Role::Auditor => &mut *node.auditor,
        };
        let mut outputs = Vec::new();
        if !matches!(input, Input::Timer) || machine.next_deadline() <= self.now {
            machine.handle(Now { steady: self.now, wall: self.now }, input, &mut outputs);
        }
        for output in outputs {
            match output {
                Output::Send { to, message } => self.send(index, to, message),
                Output::Local(input) => self.post(index, input),
                Output::Status(status) => self.processes.get_mut(&index).unwrap().1 = *status,
                Output::Seal(seal) => self.seal = Some(seal),
                Output::Written { id, outcome: Outcome::Confirmed { .. } } => {
                    self.confirmed.push(id)
                }
                Output::Evidence(evidence) => self.evidence.push(*evidence),
                _ => {}
            }
        }
    }

    /// Both twins hear all that others send to their node.
    fn send(&mut self, index: usize, to: NodeId, mut message: Message) {
        let from = node_of(index);
        if let (NodeId(0), Message::Link(LinkMessage::Batch(envelope))) = (from, &message) {
            self.batches.push(envelope.batch.clone());
        }
        if self.unheard == Some(index) && matches!(message, Message::Seal(_)) {
            return;
        }
        if let Message::Copy(CopyMessage::Tail(tail) | CopyMessage::Claimed(_, tail)) = &mut message
        {
            tail.take_if(|_| self.hides_copy == Some(index));
        }
        if self.hides_milestones
            && matches!(message, Message::Seal(inquest_seal::Message::AskDeposit))
        {
            return;
        }
        let hears = |&other: &usize| node_of(other) == to && (to != from || other == index);
        let side = |index: &usize| self.apart.contains(index);
        let reached: Vec<_> =
            (0..=NODES).filter(|it| hears(it) && side(it) == side(&index)).collect();
        for other in reached {
            self.post(other, Input::Message { from, message: message.clone() });
        }
    }

    fn post(&mut self, index: usize, input: Input) {
        self.sent += 1;
        let arrival = self.now.plus_ms(self.random.random_range(0..20));
        self.flying.insert((arrival, self.sent), (index, input));
    }

    fn assert_one_goes_on_with_all_that_was_confirmed(&mut self) {
        let [survivor] = self.recording()[..] else { panic!("{:?} record", self.recording()) };
        self.assert_nothing_confirmed_is_lost(survivor);
    }

    fn assert_nothing_confirmed_is_lost(&mut self, keeper: usize) {
        let confirmed = self.confirmed.clone();
        self.run(3_000);
        assert!(confirmed.len() > 10 && self.confirmed.len() > confirmed.len());
        let logged = self.sealed_tuples(keeper);
        let tuples = confirmed.iter().filter_map(|id| self.written.get(id));
        assert_eq!(tuples.filter(|tuple| !logged.contains(tuple)).count(), 0, "writes are lost");
    }

    fn sealed_tuples(&mut self, keeper: usize) -> Vec<Tuple> {
        self.post(1, Input::WantSeal);
        self.run(200);
        let head = self.seal.as_ref().unwrap().row(NodeId(0)).unwrap().head.body;
        let pages = self.processes[&keeper].0.shelf.pages(NodeId(0)).unwrap();
        let log = Log::new(&head, &pages);
        let records = log.records(0..head.end).map(Result::unwrap);
        records.filter_map(|it| Some(it.entry.event()?.tuple.clone())).collect()
    }

    /// Holds every commitment of either twin against the sealed log, as `keeper` has it.
    fn assert_no_liar(&mut self, keeper: usize) {
        let head = &self.seal.as_ref().unwrap().row(NodeId(0)).unwrap().head;
        let pages = self.processes[&keeper].0.shelf.pages(NodeId(0)).unwrap();
        assert!(self.batches.len() > 50);
        for batch in &self.batches {
            let commitment = || Box::new(batch.commitment.clone());
            let sends = batch.messages.iter().map(|message| Claim::SentOtherwise {
                batch: Box::new(batch.clone()),
                position: message.sent_at,
            });
            let others = [
                Claim::FalseAck { commitment: commitment() },
                Claim::Unreached { commitment: commitment() },
            ];
            for claim in sends.chain(others) {
                let proven = Evidence::prove(&self.cluster, head, &pages, claim);
                self.evidence.extend(proven.ok().flatten());
            }
        }
        for fault in self.evidence.iter().filter_map(|it| it.verify(&self.cluster).ok()) {
            assert_eq!(fault.kind, FaultKind::LostData, "{fault:?}");
        }
    }
}

fn node_of(index: usize) -> NodeId {
    NodeId((index % NODES) as u16)
}

fn key(index: usize) -> SecretKey {
    SecretKey::from_seed([index as u8; 32])
}
