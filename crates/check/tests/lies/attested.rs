//! An attestation only saves pages: every status is the one that the pages give.

use inquest_check::{Answer, AttestedFact, Later, Subject, Told};
use inquest_log::Message;
use inquest_roster::Time;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::stage::{PREFIX, ROUTE, Stage, id};

/// A diamond with a chord, in which `r-1` mishandles batches at random.
pub fn random_run(rng: &mut ChaCha8Rng) -> Stage {
    let links = [(0, 1, 1), (0, 2, 2), (1, 3, 1), (2, 3, 1), (1, 2, 1)];
    let mut stage = Stage::converged(&links);
    for _ in 0..rng.random_range(1..6) {
        let origin = [0, 2, 3][rng.random_range(0..3)];
        match rng.random() {
            true => stage.put(origin, &format!("originate({PREFIX})")),
            false => stage.retract(origin, &format!("originate({PREFIX})")),
        };
        stage.flush(origin);
        if stage.nodes[origin].outgoing[1].is_some() {
            let batch = stage.batch(origin, 1);
            match rng.random_range(0..4) {
                0 => stage.admit(1, &batch),
                1 => {
                    stage.admit(1, &batch);
                    batch.messages.iter().for_each(|message| _ = stage.forge_receive(1, message));
                }
                _ => stage.accept(1, &batch),
            }
        }
        stage.settle();
        stage.close(rng.random_range(1..900));
    }
    stage
}

fn answers(stage: &Stage) -> Vec<Answer> {
    let ask = |node| {
        let (node, pattern) = (id(node), stage.pattern(ROUTE));
        let why = Subject::Why { node, pattern: pattern.clone(), change: None };
        [why, Subject::Get { node, pattern }].map(|subject| stage.ask(subject))
    };
    (0..4).flat_map(ask).map(|answer| Answer { stats: Default::default(), ..answer }).collect()
}

#[test]
fn attestations_whether_true_false_or_withheld_give_the_same_answers() {
    let mut named = 0;
    for seed in 0..60 {
        let mut stage = random_run(&mut ChaCha8Rng::seed_from_u64(seed));
        let attested = answers(&stage);
        named += attested.iter().filter(|answer| answer.names_a_liar()).count();
        stage.alter_attestations(1, |_| AttestedFact::Told(Told::default()));
        assert_eq!(answers(&stage), attested, "seed {seed}, false");
        stage.meddle = Box::new(|signer, request, reply| {
            (signer.node != request.head.signer).then_some(reply)
        });
        assert_eq!(answers(&stage), attested, "seed {seed}, withheld");
    }
    assert!((50..400).contains(&named), "{named} of 480 answers named the liar");
}

/// `r-2` keeps a true log, and adds sends to what it attests: early, late, out of order or absurd.
#[test]
fn no_attested_send_lowers_a_status() {
    for seed in 0..20 {
        let mut stage = random_run(&mut ChaCha8Rng::seed_from_u64(seed));
        let (truth, now) = (answers(&stage), stage.now.0);
        let tuple = stage.tuple(&format!("advert(r-2, {PREFIX}, 0, [r-2])"));
        let rng = std::cell::RefCell::new(ChaCha8Rng::seed_from_u64(seed));
        stage.alter_attestations(2, move |fact| {
            let (AttestedFact::Told(mut told), rng) = (fact.clone(), &mut *rng.borrow_mut()) else {
                return AttestedFact::Quiet(false);
            };
            let mut near =
                |to: u64, by| *[0, u64::MAX, to - rng.random_range(0..by), to].choose(rng).unwrap();
            let (sent_at, time) = (near(40, 40), Time(near(now, 3_000)));
            let session = told.alive.first().map_or(near(10, 10), |alive| alive.0);
            let acked = Some((near(40, 40), Time(near(now, 3_000)))).filter(|_| rng.random());
            let message = Message { tuple: tuple.clone(), present: rng.random(), sent_at };
            let place = rng.random_range(0..=told.later.len());
            told.later.insert(place, Later { message, time, session, acked });
            AttestedFact::Told(told)
        });
        for (answer, truth) in answers(&stage).iter().zip(&truth) {
            let is_kept = answer.digest == truth.digest && answer.is_clean();
            assert!(!truth.is_clean() || is_kept, "seed {seed}");
        }
    }
}
