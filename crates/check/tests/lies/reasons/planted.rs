//! Reasons against an oracle. Each case is run twice, with one planted cause and without it. What
//! only the second run holds is asked about in the first, and the planted cause must come first.

use inquest_check::answer::Outcome;
use inquest_rules::STANDARD;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::jobs::{submit, work};
use super::{ORIGIN, causes};
use crate::stage::{PREFIX, ROUTE, Stage};

/// One thing that an operator or an application does.
#[derive(Clone, Debug)]
pub enum Act {
    Put(usize, String),
    Retract(usize, String),
    /// It fails to give an input or to make a choice.
    Omit(usize, String),
}

impl Act {
    pub fn on(&self, stage: &mut Stage) {
        match self {
            Self::Put(node, text) => _ = stage.put(*node, text),
            Self::Retract(node, text) => _ = stage.retract(*node, text),
            Self::Omit(..) => {}
        }
    }

    /// How a root cause that is this act begins.
    fn as_cause(&self) -> String {
        let (kind, node, text) = match self {
            Self::Put(node, text) => ("Input", node, text),
            Self::Retract(node, text) => ("Retract", node, text),
            Self::Omit(node, text) => ("Absent", node, text),
        };
        format!("r-{node} {kind} {}", text.trim_end_matches(')'))
    }
}

/// `run` is told whether to plant the cause. Values are asked about only `with_values`, since no log
/// can say what would have given one that never existed. Returns how many questions there were to ask.
pub fn check(
    rng: &mut ChaCha8Rng,
    case: &str,
    planted: &Act,
    tables: &[&str],
    with_values: bool,
    run: impl Fn(bool) -> Stage,
) -> usize {
    let (with, without) = (run(true), run(false));
    let (program, roster) = (with.cluster.latest_program(), with.cluster.roster());
    let mut lost = Vec::new();
    for (node, table) in itertools::iproduct!(0..with.nodes.len(), tables) {
        for (_, tuple) in without.nodes[node].engine.select(&with.pattern(table)) {
            // The question gives as few columns as tell the two runs apart.
            let values = program.values(&tuple);
            let keys = program.table(tuple.table()).unwrap().columns.iter().filter(|it| it.is_key);
            let keys = keys.count();
            let mut patterns = (keys..=if with_values { values.len() } else { keys })
                .map(|columns| program.pattern(tuple.table(), &values[..columns]).unwrap());
            let pattern = patterns.find(|it| with.nodes[node].engine.select(it).is_empty());
            lost.extend(pattern.map(|pattern| (node, program.show_pattern(&pattern, roster))));
        }
    }
    for (node, text) in lost.choose_multiple(rng, 3) {
        let answer = with.why_not(*node, text);
        let (causes, outcome) = (causes(&answer), answer.outcome);
        let context = format!("{case}: {planted:?}, r-{node} {text}: {outcome:?} {causes:#?}");
        assert!(answer.is_clean(), "{context} {:?}", answer.missing);
        assert!(causes.first().is_some_and(|it| it.starts_with(&planted.as_cause())), "{context}");
        let is_source = matches!(planted, Act::Omit(_, text) if text.starts_with("source"));
        assert_eq!(outcome == Some(Outcome::NeverOriginated), is_source, "{context}");
    }
    lost.len().min(3)
}

/// Runs `case` on each seed, and checks that most had something to ask.
pub fn over_seeds(seeds: u64, case: impl Fn(&mut ChaCha8Rng, &str) -> usize) {
    let run = |seed| case(&mut ChaCha8Rng::seed_from_u64(seed), &format!("seed {seed}"));
    let asked: usize = (0..seeds).map(run).sum();
    assert!(asked as u64 >= seeds, "only {asked} questions");
}

#[test]
fn on_random_topologies_the_planted_cause_comes_first() {
    over_seeds(60, |rng, case| {
        let nodes = if rng.random_bool(0.2) { 34 } else { rng.random_range(4..10) };
        let mut links: Vec<_> =
            (1..nodes).map(|to| (rng.random_range(0..to), to, rng.random_range(1..9))).collect();
        for _ in 0..nodes / 3 {
            let (one, other) = (rng.random_range(0..nodes), rng.random_range(0..nodes));
            if one < other && links.iter().all(|link| (link.0, link.1) != (one, other)) {
                links.push((one, other, rng.random_range(1..9)));
            }
        }
        let &(near, far, cost) = links.choose(rng).unwrap();
        let (deny, link) = (format!("deny(r-{far}, {PREFIX})"), format!("link(r-{near}, {cost})"));
        let acts = [
            Act::Retract(0, ORIGIN.into()),
            Act::Put(near, deny.clone()),
            Act::Retract(far, link.clone()),
            Act::Retract(near, format!("link(r-{far}, {cost})")),
            Act::Put(far, format!("link(r-{near}, {})", cost + 20)),
            Act::Put(far, ORIGIN.into()),
        ];
        let kind = rng.random_range(0..acts.len());
        let is_early = kind == 1 && rng.random();
        let (other_end, bystander, _) = *links.choose(rng).unwrap();
        check(rng, case, &acts[kind], &[ROUTE], !is_early, |is_planted| {
            let mut stage = Stage::of(nodes, STANDARD, &links);
            stage.put(bystander, "originate(11.0.0.0/8)");
            stage.put(bystander, &format!("deny(r-{other_end}, 11.0.0.0/8)"));
            let mut history = vec![Act::Put(0, ORIGIN.into())];
            if !is_early {
                // All of these are undone, and must not be blamed.
                history.extend([Act::Put(near, deny.clone()), Act::Retract(near, deny.clone())]);
                history.extend([Act::Retract(far, link.clone()), Act::Put(far, link.clone())]);
            }
            if is_planted {
                history.insert(if is_early { 0 } else { history.len() }, acts[kind].clone());
            }
            for act in history {
                act.on(&mut stage);
                stage.wait(1);
            }
            stage
        })
    });
}

#[test]
fn in_random_jobs_the_planted_cause_comes_first() {
    over_seeds(40, |rng, case| {
        let (nodes, count) = (rng.random_range(2..7), rng.random_range(2..30));
        let parents = |task| (0..task).filter(|_| rng.random_bool(0.2)).collect();
        let tasks: Vec<Vec<_>> = (0..count).map(parents).collect();
        let (task, kind) = (rng.random_range(0..count), rng.random_range(0..5));
        let worker = task % nodes;
        let planted = match kind {
            0 | 1 => Act::Put(worker, format!("evict(j, t{task})")),
            2 | 3 => Act::Put(worker, "disk_failed()".into()),
            _ => Act::Omit(worker, format!("finish(j, t{task}")),
        };
        check(rng, case, &planted, &["done(j)", "partition(j)", "output(j)"], true, |is_planted| {
            let mut stage = Stage::of(nodes, STANDARD, &[]);
            stage.put(nodes - 1, "evict(other, t0)");
            if is_planted && kind % 2 == 0 {
                planted.on(&mut stage);
            }
            submit(&mut stage, &tasks, 0);
            work(&mut stage, (is_planted && kind == 4).then_some(task));
            if is_planted && kind % 2 == 1 {
                planted.on(&mut stage);
                stage.wait(1);
            }
            stage
        })
    });
}
