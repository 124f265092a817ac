//! The round trips of an answer do not grow with the length of a path, and grow little with each liar on it.

use std::collections::HashSet;
use std::sync::Arc;

use inquest_check::{Answer, Question, Subject};
use inquest_find::{Job, Walk};
use inquest_rules::STANDARD;
use itertools::Itertools;

use crate::bursts::ORIGIN;
use crate::leads::shows;
use crate::sharing::PagesOnly;
use crate::stage::{Conduct, ROUTE, Stage, id};

const HOPS: usize = 15;

/// The origin's withdrawal or announcement, as the far end of a line asks about it, and its vertex.
fn line(liars: &[usize], is_withdrawn: bool) -> (Stage, Question, String) {
    let links = (0..HOPS).map(|node| (node, node + 1, 5)).collect_vec();
    let mut stage = Stage::of(HOPS + 2, STANDARD, &links);
    liars.iter().for_each(|&liar| stage.nodes[liar].conduct = Conduct::Cheap);
    stage.wait(7);
    let (mut from, mut cause) = (stage.now, stage.put(0, ORIGIN));
    stage.wait(7);
    if is_withdrawn {
        (from, cause) = (stage.now, stage.retract(0, ORIGIN));
        stage.wait(7);
    }
    let mut why = stage.question(Subject::Burst { node: id(HOPS), pattern: stage.pattern(ROUTE) });
    why.scope.from = from;
    (stage, why, format!("r-0@{cause}"))
}

/// A guess for which `is_late` holds gets no reply.
fn ask(stage: &Stage, mut walk: Walk, mut is_late: impl FnMut(&Job) -> bool) -> Answer {
    let work = |jobs: &mut [Job]| {
        for job in jobs {
            job.work();
            if !job.is_done() && job.is_only_a_guess() && is_late(job) {
                job.give_up();
            }
            job.complete(|source, request| stage.reply(source, request));
        }
    };
    walk.drive(work).answer
}

#[test]
fn a_guess_that_was_late_is_made_again() {
    let (stage, why, _) = line(&[], true);
    let (prompt, mut late) = (ask(&stage, stage.start(why.clone()), |_| false), HashSet::new());
    let answer = ask(&stage, stage.start(why), |job| late.insert(job.node()));
    assert!(late.len() > HOPS / 2, "{late:?}");
    let trips = [prompt.stats.round_trips, answer.stats.round_trips];
    assert!(trips[0] <= 4 && trips[1] <= trips[0] + 1, "{trips:?}");
    assert_eq!(Answer { stats: prompt.stats, ..answer }, prompt);
}

#[test]
fn a_walk_does_not_rely_on_guesses_of_another_that_have_brought_nothing() {
    let ((stage, why, _), cache) = (line(&[], true), Arc::<PagesOnly>::default());
    let walk = || stage.start(why.clone()).with_cache(cache.clone());
    let (mut first, mut has_guessed) = (walk(), false);
    while !has_guessed {
        let jobs = first.jobs();
        has_guessed = jobs.iter().any(Job::is_only_a_guess);
        assert!(!jobs.is_empty() || first.conclude().is_none());
        for mut job in jobs.into_iter().filter(|_| !has_guessed) {
            job.complete(|source, request| stage.reply(source, request));
            first.finish(job);
        }
    }
    let trips = ask(&stage, walk(), |_| false).stats.round_trips;
    assert!(trips <= 4, "{trips}");
}

#[test]
fn each_liar_on_the_way_to_a_lead_takes_about_one_round_trip_and_is_named() {
    for liars in [&[13][..], &[4, 13], &[4, 7, 10, 13]] {
        let (stage, why, cause) = line(liars, false);
        let answer = ask(&stage, stage.start(why), |_| false);
        let named = answer.faults.iter().map(|it| &it.node).unique().count();
        assert!(shows(&answer, &cause) && named == liars.len(), "{liars:?}: {answer:#?}");
        let trips = answer.stats.round_trips as usize;
        assert!(trips <= 3 + liars.len(), "{liars:?}: {trips}");
    }
}
