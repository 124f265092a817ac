//! A liar signs notes with random damage.

use std::cell::RefCell;

use inquest_check::Subject;
use inquest_log::notes::Body;
use inquest_roster::{decode, encode};
use inquest_rules::STANDARD;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::false_notes::DETOUR;
use crate::bursts::burst;
use crate::reruns::take_detour;
use crate::stage::{ROUTE, Stage, id};

thread_local! {
    static RNG: RefCell<ChaCha8Rng> = RefCell::new(ChaCha8Rng::seed_from_u64(1));
}

#[test]
fn garbled_notes_crash_no_asker_and_accuse_no_correct_node() {
    for round in 0..40 {
        let mut stage = Stage::of(20, STANDARD, &[]);
        stage.nodes[0].misnotes = Some(garble);
        for (one, other, cost) in DETOUR {
            stage.put(one, &format!("link(r-{other}, {cost})"));
            stage.put(other, &format!("link(r-{one}, {cost})"));
        }
        stage.wait(2);
        take_detour(&mut stage);
        stage.put(0, "link(r-1, 2)");
        stage.reset(0, 5);
        stage.reopen(5, 0);
        stage.wait(2);
        let still = Subject::WhyStill { node: id(6), pattern: stage.pattern(ROUTE) };
        for answer in [burst(&stage, 4, ROUTE), stage.why_not(4, ROUTE), stage.ask(still)] {
            assert!(answer.faults.iter().all(|it| it.node == "r-0"), "{round}: {answer:#?}");
            assert!(!answer.root_causes.is_empty(), "{round}: {answer:#?}");
        }
    }
}

/// Changes up to three bytes, so that it still decodes.
fn garble(body: &mut Body) {
    RNG.with_borrow_mut(|rng| {
        for _ in 0..rng.random_range(1..4) {
            let mut bytes = encode(body);
            let at = rng.random_range(0..bytes.len());
            bytes[at] = [0, 0x7f, bytes[at] ^ 1, rng.random()][rng.random_range(0..4)];
            if let Ok(garbled) = decode(&bytes) {
                *body = garbled;
            }
        }
    });
}
