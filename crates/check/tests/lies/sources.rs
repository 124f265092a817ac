//! Who serves a log changes nothing in an answer.

use inquest_check::{Answer, Subject};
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
fn owners_and_witnesses_give_the_same_answers() {
    let mut named = 0;
    for seed in 0..60 {
        let mut stage = random_run(&mut ChaCha8Rng::seed_from_u64(seed));
        let by_owners = answers(&stage);
        named += by_owners.iter().filter(|answer| answer.names_a_liar()).count();
        stage.meddle = Box::new(|signer, request, reply| {
            (signer.node != request.head.signer).then_some(reply)
        });
        assert_eq!(answers(&stage), by_owners, "seed {seed}");
    }
    assert!((50..400).contains(&named), "{named} of 480 answers named the liar");
}
