//! Two whole nodes with one key on two disks, as when a restored copy is started by mistake.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::{Certified, Claim, Cluster, Evidence, FaultKind};
use inquest_log::Batch;
use inquest_proto::{
    Config, Honest, Input, LinkMessage, Machine, Message, Node, Now, Output, Phase, Role, Status,
    Tuning, Write,
};
use inquest_roster::{Member, NodeId, Roster, Rosters, SecretKey, Standing, Time, Timing};
use inquest_store::MemoryDisk;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const NODES: usize = 7;
/// The two processes of node 0.
const TWINS: [usize; 2] = [0, NODES];

struct Site {
    now: Time,
    cluster: Arc<Cluster>,
    processes: BTreeMap<usize, (Node, Status)>,
    flying: BTreeMap<(Time, u64), (usize, Input)>,
    sent: u64,
    random: ChaCha8Rng,
    seal: Option<Certified>,
    evidence: Vec<Evidence>,
    /// All that node 0 has signed for its peers.
    batches: Vec<Batch>,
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
    }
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
            flying: BTreeMap::new(),
            sent: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
            seal: None,
            evidence: Vec::new(),
            batches: Vec::new(),
        }
    }

    fn start(&mut self, index: usize, disk: &MemoryDisk) {
        let config = Config {
            me: node_of(index),
            key: key(index % NODES),
            cluster: self.cluster.clone(),
            seed: self.random.random(),
            conduct: Arc::new(Honest),
            tuning: Tuning::default(),
        };
        let node = Node::start(config, &disk.folder(), Now { steady: self.now, wall: self.now });
        self.processes.insert(index, (node.unwrap(), Status::default()));
    }

    fn recording(&self) -> Vec<usize> {
        let phase = |index: &usize| self.processes.get(index).map(|(_, status)| status.phase);
        TWINS.into_iter().filter(|index| phase(index) == Some(Phase::Recording)).collect()
    }

    fn write(&mut self, index: usize, text: &str) {
        let tuple = self.cluster.latest_program().parse_tuple(text, self.cluster.roster());
        let tuples = vec![(tuple.unwrap(), true)];
        self.post(
            index,
            Input::Write(Write { id: self.sent, tuples, author: None, urgent: false }),
        );
    }

    /// Each twin keeps announcing prefixes of its own.
    fn run(&mut self, ms: u64) {
        for _ in 0..ms / 10 {
            self.now = self.now.plus_ms(10);
            for twin in
                TWINS.into_iter().filter(|_| self.now.0.is_multiple_of(300)).collect::<Vec<_>>()
            {
                self.write(twin, &format!("originate(10.{twin}.{}.0/24)", self.now.0 / 300 % 256));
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
                Output::Evidence(evidence) => self.evidence.push(*evidence),
                _ => {}
            }
        }
    }

    /// Both twins hear all that others send to their node.
    fn send(&mut self, index: usize, to: NodeId, message: Message) {
        let from = node_of(index);
        if let (NodeId(0), Message::Link(LinkMessage::Batch(envelope))) = (from, &message) {
            self.batches.push(envelope.batch.clone());
        }
        let hears = |&other: &usize| node_of(other) == to && (to != from || other == index);
        for other in (0..=NODES).filter(hears) {
            self.post(other, Input::Message { from, message: message.clone() });
        }
    }

    fn post(&mut self, index: usize, input: Input) {
        self.sent += 1;
        let arrival = self.now.plus_ms(self.random.random_range(0..20));
        self.flying.insert((arrival, self.sent), (index, input));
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
