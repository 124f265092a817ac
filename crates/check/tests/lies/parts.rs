//! A proof that comes in parts gives the answer that it gives in one piece.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use inquest_check::answer::Status;
use inquest_check::{Answer, LogPart, Parts, Proof, Subject, Task};
use inquest_find::Outlet;
use inquest_log::{Hashed, Packed, PageId};
use inquest_roster::{Hash, NodeId, decode, encode};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::sources::random_run;
use crate::stage::{PREFIX, ROUTE, Stage, id};

#[derive(Default)]
struct Sent {
    pages: Mutex<HashSet<(NodeId, Hash)>>,
    parts: Mutex<Vec<Vec<u8>>>,
}

impl Outlet for Sent {
    fn begin(&self, _: Proof) {}

    fn put(&self, log: NodeId, mut pages: Vec<Hashed>, tasks: Vec<Task>) {
        pages.retain(|page| self.pages.lock().unwrap().insert((log, page.reference().hash)));
        self.parts.lock().unwrap().push(encode(&LogPart::new(log, &pages.iter().collect(), tasks)));
    }
}

/// The gateway's answer and its client's, which must also be that of the proof that the client saves.
fn ask(stage: &Stage, node: usize, meddle: impl FnOnce(&mut Vec<Vec<u8>>)) -> [Answer; 2] {
    ask_with_parts_of([stage; 2], node, meddle)
}

/// The same, where the parts and their seal come from the `other` stage.
fn ask_with_parts_of(
    [stage, other]: [&Stage; 2],
    node: usize,
    meddle: impl FnOnce(&mut Vec<Vec<u8>>),
) -> [Answer; 2] {
    let subject = Subject::Why { node: id(node), pattern: stage.pattern(ROUTE), change: None };
    let (question, sent) = (stage.question(subject), Arc::<Sent>::default());
    let (early, _) = other.finish(other.start(question.clone()).with_outlet(Some(sent.clone())));
    let (walk, live) = stage.finish(stage.start(question.clone()));
    let mut encoded = sent.parts.lock().unwrap().clone();
    meddle(&mut encoded);
    let parts = Parts::new(stage.cluster.clone(), early.seal().clone(), question).unwrap();
    encoded.iter().for_each(|part| parts.add(decode(part).into_iter().collect()));

    let mut proof =
        walk.rest_of_proof(|log, page| sent.pages.lock().unwrap().contains(&(log, page)));
    assert!(!std::ptr::eq(stage, other) || proof.bytes() < walk.proof().bytes() / 2);
    proof.put_back_parts(&parts);
    let client = proof.check_knowing(&stage.cluster, None, walk.hints()).unwrap().0.answer;
    let saved = decode::<Proof>(&encode(&proof)).unwrap().check(&stage.cluster).unwrap().answer;
    let [client, saved] = [client, saved].map(|it| Answer { stats: live.answer.stats, ..it });
    assert_eq!(client, saved);
    [live.answer, client]
}

#[test]
fn parts_in_any_order_give_the_gateways_answer() {
    for seed in 0..24 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let stage = random_run(&mut rng);
        for [live, client] in [ask(&stage, 3, |_| {}), ask(&stage, 2, |it| it.shuffle(&mut rng))] {
            assert_eq!(live, client, "seed {seed}");
        }
    }
}

#[test]
fn lost_repeated_and_damaged_parts_verify_nothing_new_and_accuse_nobody() {
    let mut partial = 0;
    for seed in 0..96 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let [live, client] = ask(&random_run(&mut rng), 3, |parts| {
            let place = rng.random_range(0..parts.len());
            let byte = rng.random_range(0..parts[place].len());
            match seed % 3 {
                0 => drop(parts.remove(place)),
                1 => parts.push(parts[place].clone()),
                _ => parts[place][byte] ^= 1 << rng.random_range(0..8),
            }
        });
        let verified = |answer: &Answer| -> HashSet<_> {
            let verified = answer.vertices.iter().filter(|it| it.status == Status::Verified);
            verified.map(|it| it.id.clone()).collect()
        };
        assert!(verified(&client).is_subset(&verified(&live)), "seed {seed}");
        assert!(client.faults.iter().all(|it| live.faults.iter().any(|live| live.node == it.node)));
        assert!(!client.complete || client == live, "seed {seed}");
        partial += usize::from(client != live);
    }
    assert!(partial > 16, "only {partial} changes mattered");
}

/// The other seal is a later one, or is of another history in which each record has the same place.
#[test]
fn parts_under_another_seal_change_no_answer() {
    let line = |cost| Stage::converged(&[(0, 1, cost), (1, 2, 1), (2, 3, 1)]);
    let mut later = line(1);
    later.retract(0, &format!("originate({PREFIX})"));
    later.wait(2);
    for other in [later, line(7)] {
        let [live, client] = ask_with_parts_of([&line(1), &other], 3, |_| {});
        assert_eq!(live, client);
    }
}

/// Unpacking would find that they are all the same page, and keep one.
#[test]
fn a_proof_is_saved_without_unpacking_parts_that_swell() {
    let stage = Stage::converged(&[(0, 1, 1)]);
    let question = stage.question(Subject::Get { node: id(1), pattern: stage.pattern(ROUTE) });
    let (walk, live) = stage.walk(question.clone());
    let parts = Parts::new(stage.cluster.clone(), walk.seal().clone(), question).unwrap();
    let page = Packed::new(PageId::new(9, 9), &vec![4; 32_000]);
    assert!(page.bytes.len() < 50);
    parts.add(vec![LogPart::new(id(1), &vec![page.clone(); 5_000].into(), Vec::new())]);
    let mut proof = walk.proof();
    proof.put_back_parts(&parts);
    let saved: Proof = decode(&encode(&proof)).unwrap();
    assert!(saved.bytes() > walk.proof().bytes() + 1_000 * page.bytes.len());
    let answer = saved.check(&stage.cluster).unwrap().answer;
    assert_eq!(Answer { stats: live.answer.stats, ..answer }, live.answer);
}
