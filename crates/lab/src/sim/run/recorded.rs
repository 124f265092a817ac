//! Whole answers beside liars, held to a record of them. A change to the nodes can move all of a seed's.

#[path = "../../../../check/tests/recorded/mod.rs"]
mod record;

use itertools::Itertools;
use rayon::prelude::*;

use super::play;
use crate::lies::Kind;
use crate::seeded;

const ANSWERS_PER_SEED: usize = 8;

#[test]
fn the_answers_beside_liars_are_as_recorded() {
    let kinds = [
        Kind::HideBetter,
        Kind::StaleBelief,
        Kind::DropAcked,
        Kind::FalseSnapshot,
        Kind::RewriteLog,
    ];
    let answers = kinds.par_iter().enumerate().flat_map_iter(|(place, &kind)| {
        let (seed, mut answers) = (100 + place as u64, Vec::new());
        play(seed, Some(kind), |run| {
            run.ask_about_lies(&mut seeded(seed, "aimed questions", 0));
            run.ask_about_bursts();
            let all = run.asked.iter().map(|it| &it.verdict.answer).enumerate();
            let all = all.unique_by(|it| &it.1.digest).sorted_by_key(|it| it.1.faults.is_empty());
            let named = all.map(|(number, it)| (format!("{kind}#{number}"), it.clone()));
            answers.extend(named.take(ANSWERS_PER_SEED));
        });
        answers
    });
    record::assert_as_recorded("tests/recorded/liars.txt", answers.collect());
}
