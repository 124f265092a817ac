use std::net::TcpListener;

use inquest_check::LostSpan;
use inquest_roster::{
    Hash, Incarnation, Member, Roster, Rosters, SecretKey, Signer, Standing, Time, Timing,
};
use inquest_store::MemoryDisk;

use super::*;
use crate::app::Writes;
use crate::board::Board;
use crate::shifts::ShiftLog;
use crate::stop::Stopper;
use crate::{Config, roster};

const ME: NodeId = NodeId(0);
const PEER: NodeId = NodeId(1);

#[tokio::test]
async fn losses_are_offered_again_once_a_peer_can_verify_them() {
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let node = node_with_a_loss(&listeners);
    let ((offered, owing), next_round) = (Default::default(), Instant::now());
    let mut gossiper = Gossiper { node: &node, eager_rounds: 0, next_round, offered, owing };
    gossiper.take(GossipJob::Greet(PEER));
    // The peer is sent the evidence before the version that it is signed under, and drops it.
    for said in [Gossip::Latest(0), Gossip::Want(node.faults.ids()), Gossip::WantAfter(0)] {
        gossiper.hear(PEER, said).unwrap();
    }
    assert_eq!(gossiper.offered[&PEER], 0);
    gossiper.hear(PEER, Gossip::Latest(1)).unwrap();
    assert_eq!(gossiper.offered[&PEER], 1);
}

/// It has admitted the loss under the second roster version. Nobody answers at the `listeners`.
fn node_with_a_loss(listeners: &[TcpListener; 2]) -> Handles {
    let key = |seed| SecretKey::from_seed([seed; 32]);
    let member = |number: u8| Member {
        name: format!("r-{number}"),
        key: key(number).public(),
        address: listeners[usize::from(number)].local_addr().unwrap().to_string(),
        standing: Standing::Active,
    };
    let nodes = [member(0), member(1)].into();
    let (program, timing) = (inquest_rules::STANDARD.to_owned(), Timing::default());
    let first = Roster { version: 0, nodes, operators: Vec::new(), program, timing };
    let second = Roster { version: 1, ..first.clone() };
    let rosters = Rosters::found(&key(9), first).unwrap().extended(&key(9), second).unwrap();
    let signer = Signer::new(key(0), &rosters, ME, Incarnation([1; 8]));

    let (roster, key_path, data, listen, socket, metrics) = Default::default();
    let config = Config {
        name: "r-0".into(),
        roster,
        key: key_path,
        data,
        listen,
        socket,
        metrics,
        state_limit: None,
    };
    let folder = MemoryDisk::new(1).folder();
    let (cluster, me, progress) = roster::load(&config, rosters.clone(), &folder, &key(0)).unwrap();
    let inboxes = Arc::new(Inboxes::default());
    let mesh = Mesh::new(key(0), rosters, 0, inboxes.clone()).unwrap();
    let shifts = ShiftLog::open(folder.clone(), Hash::default(), None);
    let rosters = Adopter {
        board: Arc::new(Board::new(
            me,
            cluster,
            0,
            shifts,
            crate::notes::KeptNotes::open(folder.clone(), 1),
        )),
        key: key(0).public(),
        folder: folder.clone(),
        mesh: mesh.clone(),
        inboxes: inboxes.clone(),
        progress: progress.into(),
        stopper: Stopper::new(inboxes.clone(), Arc::new(Writes::new())),
    };
    let faults = Arc::new(Faults::open(folder).unwrap());
    let shelf = inquest_store::Shelf::open(&rosters.folder).unwrap();
    let node = Handles { me, mesh, inboxes, faults, rosters, shelf };
    keep(&node, &Evidence::LostSpan(signer.sign(LostSpan { from: Time(1), until: Time(2) })))
        .unwrap();
    node
}
