//! A node that starts while every seal takes many rounds, and so is old when it comes.

use std::sync::Arc;

use inquest_check::seal::Excerpt;
use inquest_check::{Cluster, Row, Seal};
use inquest_proto::{
    Boot, Config, Honest, Input, Message, Node, Now, Output, Phase, Status, Tuning,
};
use inquest_roster::{
    Hash, Incarnation, Member, NodeId, Roster, Rosters, SecretKey, Signer, Standing, Time, Timing,
};
use inquest_seal::Message as Sealing;
use inquest_store::MemoryDisk;

const ME: NodeId = NodeId(0);

#[test]
fn late_seals_do_not_set_back_the_time_of_a_node_that_starts() {
    let mut lone = Lone::start(0);
    for _ in 0..4 {
        lone.seal_after(10_000, 10_000);
        assert!(lone.status.phase != Phase::Recording || lone.error_ms() < 3_000);
    }
    (0..3).for_each(|_| lone.seal_after(1_000, 0));
    assert!(lone.status.phase == Phase::Recording && lone.error_ms() < 3_000);
}

#[test]
fn a_node_with_a_fast_clock_starts_on_the_time_of_prompt_seals() {
    let mut lone = Lone::start(3_600_000);
    (0..4).for_each(|_| lone.seal_after(1_000, 0));
    assert!(lone.status.phase == Phase::Recording && lone.error_ms() < 3_000);
}

/// The owner of a fleet of one. The test is its notary.
struct Lone {
    node: Node,
    rosters: Rosters,
    signer: Signer,
    now: Time,
    fast_ms: u64,
    height: u64,
    reported: Option<Row>,
    status: Status,
}

impl Lone {
    fn start(fast_ms: u64) -> Self {
        let (key, now) = (SecretKey::from_seed([1; 32]), Time(1_800_000_000_000));
        let (name, address) = ("r-0".into(), "host:1".into());
        let nodes = [Member { name, key: key.public(), address, standing: Standing::Active }];
        let (program, timing) = (inquest_rules::ROUTING.into(), Timing::default());
        let roster = Roster { version: 0, nodes: nodes.into(), operators: vec![], program, timing };
        let rosters = Rosters::found(&key, roster).unwrap();
        let config = Config {
            me: ME,
            key: key.clone(),
            cluster: Arc::new(Cluster::new(rosters.clone()).unwrap()),
            seed: [0; 32],
            conduct: Arc::new(Honest),
            tuning: Tuning::default(),
            boot: Boot { id: Hash::default(), began: Time(0) },
        };
        let clocks = Now { steady: now, wall: now.plus_ms(fast_ms) };
        let node = Node::start(config, &MemoryDisk::new(0).folder(), clocks).unwrap();
        let signer = Signer::new(key, &rosters, ME, Incarnation::default());
        let status = Status::default();
        Self { node, rosters, signer, now, fast_ms, height: 0, reported: None, status }
    }

    /// Lets `ms` pass, and then gives the node a seal that is `age_ms` old.
    fn seal_after(&mut self, ms: u64, age_ms: u64) {
        for _ in 0..ms / 10 {
            self.now = self.now.plus_ms(10);
            self.handle(Input::Timer);
        }
        self.height += 1;
        let (time, row) = (self.now.minus_ms(age_ms), self.reported.clone());
        let Seal { header, certificate, table } =
            Seal::signed_by([&self.signer], &self.rosters, self.height, time, row.clone());
        let excerpt = Excerpt { header, certificate, node: ME, row, path: table.tree().path(ME) };
        let message = Message::Seal(Sealing::Row(Arc::new(excerpt)));
        self.handle(Input::Message { from: ME, message });
    }

    fn handle(&mut self, input: Input) {
        let (now, mut out) =
            (Now { steady: self.now, wall: self.now.plus_ms(self.fast_ms) }, Vec::new());
        self.node.owner.handle(now, input, &mut out);
        for output in out {
            match output {
                Output::Status(status) => self.status = *status,
                Output::Send { message: Message::Seal(Sealing::Report(report)), .. } => {
                    self.reported = Some(Row::new(report.head.clone(), Vec::new()));
                }
                _ => {}
            }
        }
    }

    /// A status comes at least once a second.
    fn error_ms(&self) -> u64 {
        self.status.time.0.abs_diff(self.now.0)
    }
}
