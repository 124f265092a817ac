//! Witnesses and owners that lie, played by rewriting messages on the test's own wire.

use std::cell::RefCell;
use std::rc::Rc;

use inquest_check::FaultKind;
use inquest_log::{Entry, Head, Log, Packer, Record};
use inquest_proto::copies::{CopyMessage, Fetch, Holding, Offer, Recovery};
use inquest_roster::{Format, NodeId, Roster, SecretKey, Signer, Standing, Time};
use inquest_store::{Label, MemoryDisk, SignedBlock};

use crate::{Fleet, assert_comes_back, running};

/// `count` blocks of another history of node 0, which branches off after `blocks`.
fn fork(fleet: &Fleet, signer: &Signer, blocks: u64, count: u64) -> Vec<SignedBlock> {
    let store = fleet.store(1, 0).unwrap();
    let head = store.label(blocks - 1).unwrap().head.body;
    let mut packer = Packer::resume(&Log::new(&head, &store)).unwrap();
    let block = |index| {
        let (previous, time) = (packer.head(), fleet.now.plus_ms(index + 1));
        packer.push(&Record { position: 0, time, step: 0, entry: Entry::Flush });
        let block = packer.close(time, signer.incarnation, 0);
        SignedBlock { label: Label { head: signer.sign(block.head), previous }, pages: block.pages }
    };
    (0..count).map(block).collect()
}

fn offer(block: &SignedBlock) -> CopyMessage {
    let (head, block) = (*block.head(), Some(block.clone()));
    CopyMessage::Offer(Box::new(Offer {
        head,
        block,
        base: 0,
        keepers: Vec::new(),
        insists: true,
        backfill: false,
    }))
}

/// The part of `blocks` that answers a fetch.
fn reply(fetch: Fetch, blocks: &[SignedBlock]) -> CopyMessage {
    let wanted = blocks.iter().rev().skip_while(|block| block.head().root != fetch.head.root);
    CopyMessage::Fetched(fetch, wanted.cloned().collect())
}

#[test]
fn a_witness_that_acknowledges_and_discards_is_replaced() {
    let mut fleet = running(8, 0);
    fleet.meddler = Box::new(|from, to, message| match message {
        CopyMessage::Offer(offer) if (from.0, to.0) == (0, 2) => Some((
            to,
            from,
            CopyMessage::Holding(Holding { head: offer.head, from: 0, complete: true, claimed: 0 }),
        )),
        message => Some((from, to, message)),
    });
    fleet.run_until(120_000, |fleet| fleet.holders(0) == [1, 3, 4]);
    fleet.run_until(5_000, |fleet| fleet.whole_copies(0) == [0, 1, 3, 4]);
}

#[test]
fn an_owner_comes_back_past_a_witness_with_bad_copies_or_a_stale_tail() {
    for lie in 0..4 {
        let mut fleet = running(8, lie);
        let signer = fleet.signer(0);
        let abandoned = fork(&fleet, &signer, 5, 60);
        let old_tail = fleet.store(1, 0).unwrap().label(3).unwrap().head;
        fleet.run_until(2_000, |fleet| fleet.nodes[0].promised != fleet.sealed(0));
        fleet.meddler = Box::new(move |from, to, message| {
            let message = match (lie, message) {
                (_, message) if (from.0, to.0) != (1, 0) => message,
                (0, CopyMessage::Tail(_)) => CopyMessage::Tail(Some(old_tail.clone())),
                (1, CopyMessage::Tail(_)) => {
                    CopyMessage::Tail(Some(abandoned[59].label.head.clone()))
                }
                (1, CopyMessage::Fetched(fetch, _)) => reply(fetch, &abandoned),
                (2, CopyMessage::Fetched(fetch, mut blocks)) => {
                    blocks.iter_mut().for_each(|block| block.pages.swap(0, 1));
                    CopyMessage::Fetched(fetch, blocks)
                }
                (3, CopyMessage::Fetched(..)) => return None,
                (_, message) => message,
            };
            Some((from, to, message))
        });
        fleet.restart_on(0, MemoryDisk::new(0));
        assert_comes_back(&mut fleet, 5_000);
    }
}

#[test]
fn an_owner_cannot_roll_back_what_is_sealed() {
    // The false history ends before the true one, just after it, or far beyond it.
    for count in [3, 32, 60] {
        let mut fleet = running(8, count);
        fleet.kill(0);
        let signer = fleet.signer(0);
        let rewritten = fork(&fleet, &signer, 6, count);
        let last = offer(rewritten.last().unwrap());
        fleet.meddler = Box::new(move |from, to, message| match message {
            CopyMessage::Fetch(fetch) if to.0 == 0 => Some((to, from, reply(fetch, &rewritten))),
            message => Some((from, to, message)),
        });
        for _ in 0..30 {
            (1..=3).for_each(|witness| fleet.send(NodeId(0), NodeId(witness), last.clone()));
            fleet.run(500);
        }
        assert_eq!(fleet.whole_copies(0), [1, 2, 3], "{count} blocks");
    }
}

#[test]
fn an_owner_cannot_erase_a_tail_that_it_gets_sealed_afterwards() {
    // The false history replaces the tail outright, or is filled in from far ahead.
    for count in [1, 40] {
        let mut fleet = running(8, count);
        fleet.unheard = vec![0];
        fleet.run(3_000);
        let tail = fleet.store(1, 0).unwrap().head().unwrap().body;
        fleet.kill(0);
        let signer = fleet.signer(0);
        let rewritten = fork(&fleet, &signer, fleet.sealed(0).blocks, count);
        let last = offer(rewritten.last().unwrap());
        fleet.meddler = Box::new(move |from, to, message| match message {
            CopyMessage::Fetch(fetch) if to.0 == 0 => Some((to, from, reply(fetch, &rewritten))),
            message => Some((from, to, message)),
        });
        for _ in 0..20 {
            fleet.send(NodeId(0), NodeId(1), last.clone());
            fleet.run(500);
        }
        let store = fleet.store(1, 0).unwrap();
        assert!(!store.has(&tail));
        let log = Log::new(&tail, &store);
        assert!(
            (0..tail.blocks).all(|number| log.open(number).and_then(|it| it.verify()).is_ok()),
            "{count} blocks"
        );
    }
}

#[test]
fn two_blocks_for_one_place_convict_their_owner() {
    let mut fleet = running(8, 0);
    fleet.kill(0);
    let tail = fleet.store(1, 0).unwrap().head().unwrap();
    let signer = Signer { incarnation: tail.incarnation, ..fleet.signer(0) };
    let rival = fork(&fleet, &signer, tail.body.blocks - 1, 1);
    fleet.send(NodeId(0), NodeId(1), offer(&rival[0]));
    fleet.run(100);
    let fault = fleet.evidence[0].verify(&fleet.cluster).unwrap();
    assert_eq!((fault.node, fault.kind), (NodeId(0), FaultKind::Lied));
    assert_eq!(fleet.store(1, 0).unwrap().head(), Some(tail));
}

#[test]
fn an_owner_cannot_put_off_the_audit() {
    let mut fleet = running(8, 0);
    fleet.kill(0);
    fleet.kill(1);
    fleet.start(1);
    let (signer, store) = (fleet.signer(0), fleet.store(1, 0).unwrap());
    let mut packer = Packer::resume(&Log::new(&store.head().unwrap().body, &store)).unwrap();
    for _ in 0..2 {
        // The record is dated into a time that has closed.
        let previous = packer.head();
        packer.push(&Record { position: 0, time: Time(1), step: 0, entry: Entry::Flush });
        let block = packer.close(fleet.now, signer.incarnation, 0);
        let label = Label { head: signer.sign(block.head), previous };
        let (head, block) = (block.head, Some(SignedBlock { label, pages: block.pages }));
        let offer = Offer {
            head,
            block,
            base: u64::MAX,
            keepers: Vec::new(),
            insists: false,
            backfill: false,
        };
        fleet.send(NodeId(0), NodeId(1), CopyMessage::Offer(Box::new(offer)));
        fleet.run(100);
    }
    assert_eq!(fleet.evidence[0].verify(&fleet.cluster).unwrap().node, NodeId(0));
}

#[test]
fn an_inflated_state_stops_only_its_own_replay_and_a_long_block_stops_none() {
    let mut fleet = running(8, 0);
    [0, 1, 7].into_iter().for_each(|node| fleet.kill(node));
    fleet.replay_bytes = 200_000;
    fleet.start(1);
    let extend = |fleet: &mut Fleet, owner: u16, entries: Vec<(Time, Entry)>| {
        let (signer, store) = (fleet.signer(owner), fleet.store(1, owner).unwrap());
        let previous = store.head().unwrap().body;
        let mut packer = Packer::resume(&Log::new(&previous, &store)).unwrap();
        for (time, entry) in entries {
            packer.push(&Record { position: 0, time, step: 0, entry });
        }
        let block = packer.close(fleet.now, signer.incarnation, 0);
        let label = Label { head: signer.sign(block.head), previous };
        fleet.send(NodeId(owner), NodeId(1), offer(&SignedBlock { label, pages: block.pages }));
        fleet.run(100);
    };
    let weights = (0..10).map(|round| {
        let now = fleet.now;
        let peers = (0..3_000).map(|peer| NodeId(3_000 * round + peer));
        extend(&mut fleet, 0, peers.map(|peer| (now, Entry::Open { peer })).collect());
        fleet.replays(1).bytes
    });
    let weights: Vec<_> = weights.collect();
    assert!((100_000..=200_000).contains(weights.iter().max().unwrap()), "{weights:?}");
    assert_eq!((weights[9], fleet.evidence.len()), (0, 0));

    let mut long = vec![(fleet.now, Entry::Flush); 100_000];
    long.push((Time(1), Entry::Flush));
    extend(&mut fleet, 7, long);
    assert_eq!(fleet.evidence[0].verify(&fleet.cluster).unwrap().node, NodeId(7));
}

#[test]
fn a_stranger_can_neither_read_a_log_nor_hand_one_over() {
    let mut fleet = running(8, 0);
    let given = Rc::new(RefCell::new(Vec::new()));
    let seen = given.clone();
    fleet.meddler = Box::new(move |from, to, message| {
        if let CopyMessage::Fetched(_, blocks) = &message {
            seen.borrow_mut().push((to.0, blocks.is_empty()));
        }
        Some((from, to, message))
    });
    let fetch = Fetch { owner: NodeId(0), head: fleet.sealed(0), down_to: 0, recovering: false };
    for (reader, keeper) in [(6, 0), (6, 1), (2, 1)] {
        fleet.send(NodeId(reader), NodeId(keeper), CopyMessage::Fetch(fetch));
        fleet.send(NodeId(reader), NodeId(5), CopyMessage::Adopt(NodeId(0)));
        fleet.run(3_000);
    }
    assert_eq!(*given.borrow(), [(2, false)]);
    assert!(fleet.store(5, 0).is_none());

    let block = fleet.store(1, 0).unwrap().block(3).unwrap();
    fleet.send(NodeId(1), NodeId(6), offer(&block));
    fleet.run(100);
    assert!(fleet.store(6, 0).is_none());
    assert_eq!(
        fleet.store(6, 1).and_then(|store| store.head()).map_or(Head::EMPTY, |h| h.body),
        Head::EMPTY
    );
}

#[test]
fn a_tail_signed_under_an_earlier_roster_than_the_sealed_head_is_not_taken_up() {
    let mut fleet = running(8, 0);
    let (stolen, sealed) = (fleet.signer(0), fleet.sealed(0));
    let forged = fork(&fleet, &stolen, sealed.blocks, 9);
    let mut row = fleet.rows[&NodeId(0)].clone();
    row.head.roster_version = 1;

    let (now, mut sends) = (fleet.now, Vec::new());
    let mut recovery = Recovery::new(fleet.cluster.rosters().clone(), fleet.store(0, 0).unwrap());
    recovery.sealed(now, now, Some(&row), &mut sends);
    for witness in (1..=3).map(NodeId) {
        let tail = CopyMessage::Tail(Some(forged[8].label.head.clone()));
        recovery.receive(now, witness, tail, &mut sends);
    }
    recovery.tick(now.plus_ms(1_000), &mut sends);
    let own = fleet.store(0, 0).unwrap().head().unwrap().body;
    for witness in (1..=3).map(NodeId) {
        let claimed = CopyMessage::Claimed(own.blocks, Some(forged[8].label.head.clone()));
        recovery.receive(now, witness, claimed, &mut sends);
    }
    recovery.tick(now.plus_ms(5_000), &mut sends);
    assert!(sends.iter().all(|(_, message)| !matches!(message, CopyMessage::Fetch(_))));
    recovery.sealed(now.plus_ms(5_000), now.plus_ms(5_000), Some(&row), &mut sends);
    assert_eq!(recovery.finish().map(|it| (it.head, it.lost)), Some((own, false)));
}

#[test]
fn witnesses_that_dawdle_together_are_replaced() {
    let mut fleet = running(12, 0);
    let mut withheld: [Vec<CopyMessage>; 8] = Default::default();
    fleet.meddler = Box::new(move |from, to, message| {
        match (withheld.get_mut(from.index()), to.0, &message) {
            // Seven in a row each acknowledge at a third of the pace.
            (Some(all), 0, CopyMessage::Holding(_)) => {
                all.push(message);
                Some((from, to, all[all.len() / 3].clone()))
            }
            _ => Some((from, to, message)),
        }
    });
    fleet.run_until(60_000, |fleet| fleet.holders(0).iter().all(|&node| node > 7));
}

#[test]
fn a_witness_that_invents_a_claim_delays_no_promise() {
    let mut fleet = running(8, 0);
    fleet.meddler = Box::new(|from, to, mut message| {
        if let (2, CopyMessage::Holding(holding)) = (from.0, &mut message) {
            holding.claimed = u64::MAX;
        }
        Some((from, to, message))
    });
    fleet.run(40);
    for _ in 0..200 {
        fleet.run(100);
        assert!(fleet.nodes[0].promised == fleet.sealed(0) && fleet.is_current(0));
    }
}

#[test]
fn a_tail_under_a_former_key_is_not_taken_up() {
    for format in [Format::First, Format::Second] {
        assert_ignores_former_key(format, true, 0);
        assert_ignores_former_key(format, false, 2);
    }
}

#[test]
fn nor_by_a_node_that_was_down_for_its_rotation() {
    assert_ignores_former_key(Format::Second, false, 0);
}

/// Release 0.2.0 confirmed a write once the witnesses had it. Such a tail looks just like a thief's.
#[test]
fn in_the_first_format_only_an_operator_gives_it_up() {
    for is_accepted in [false, true] {
        let (own, fetches, resume) = recover_beside_former_key(Format::First, false, |it, _, _| {
            it.sealed_under(2);
            if is_accepted {
                it.accept_loss();
            }
        });
        assert!(!fetches, "it fetches the forged blocks");
        assert_eq!(resume.map(|it| (it.head, it.lost)), is_accepted.then_some((own, true)));
    }
}

#[test]
fn it_is_taken_up_if_the_notaries_are_proven_to_have_lost_a_seal() {
    for format in [Format::First, Format::Second] {
        let (_, fetches, resume) = recover_beside_former_key(format, false, |recovery, now, ms| {
            if ms == 3_000 {
                recovery.lost_seal(now);
            }
        });
        assert!(fetches && resume.is_none());
    }
}

#[test]
fn a_seal_from_before_the_rotation_cuts_no_tail_under_the_old_key() {
    for format in [Format::First, Format::Second] {
        let (_, fetches, resume) =
            recover_beside_former_key(format, false, |it, _, _| it.sealed_under(1));
        assert!(!fetches && resume.is_none());
    }
}

fn assert_ignores_former_key(format: Format, is_quarantined: bool, lost_key_at: u32) {
    let (own, fetches, resume) =
        recover_beside_former_key(format, is_quarantined, |recovery, _, _| {
            recovery.lost_key_at(lost_key_at);
            recovery.sealed_under(2);
        });
    assert!(!fetches, "it fetches the forged blocks");
    assert_eq!(resume.map(|it| (it.head, it.lost)), Some((own, false)));
}

/// A witness has the key that node 0 had, and shows it blocks that it has signed with that. Gives the
/// node's own head, whether it asks for those blocks, and where it goes on from.
fn recover_beside_former_key(
    format: Format,
    is_quarantined: bool,
    meanwhile: impl Fn(&mut Recovery, inquest_roster::Time, u64),
) -> (inquest_log::Head, bool, Option<inquest_proto::copies::Resume>) {
    let mut fleet = Fleet::founded_in(format, 8, 0, Default::default());
    fleet.run(20_200);
    let (mut stolen, own) = (fleet.signer(0), fleet.tail(0, 0));
    let mut rosters = fleet.cluster.rosters().clone();
    let standing = if is_quarantined { Standing::Quarantined } else { Standing::Active };
    for (standing, key) in [(standing, [0; 32]), (Standing::Active, [99; 32])] {
        let mut next = Roster { version: rosters.latest().version + 1, ..rosters.latest().clone() };
        (next.nodes[0].standing, next.nodes[0].key) =
            (standing, SecretKey::from_seed(key).public());
        rosters = rosters.extended_in(format, &SecretKey::from_seed([255; 32]), next).unwrap();
    }
    if format > Format::First {
        stolen.follow(&rosters.up_to(1).unwrap());
    }
    let forged = fork(&fleet, &stolen, fleet.sealed(0).blocks, 9)[8].label.head.clone();

    let (now, row, mut sends) = (fleet.now, &fleet.rows[&NodeId(0)], Vec::new());
    let mut recovery = Recovery::new(rosters, fleet.store(0, 0).unwrap());
    recovery.sealed(now, now, Some(row), &mut sends);
    for ms in (0..5_000).step_by(250) {
        meanwhile(&mut recovery, now.plus_ms(ms), ms);
        for witness in (1..=3).map(NodeId) {
            let (tail, now) = (Some(forged.clone()), now.plus_ms(ms));
            recovery.receive(now, witness, CopyMessage::Tail(tail.clone()), &mut sends);
            recovery.receive(now, witness, CopyMessage::Claimed(own.blocks, tail), &mut sends);
        }
        recovery.sealed(now.plus_ms(ms), now.plus_ms(ms), Some(row), &mut sends);
    }
    let fetches = sends.iter().any(|(_, message)| matches!(message, CopyMessage::Fetch(_)));
    (own, fetches, recovery.finish())
}
