//! Holds the answers about observed tables to random systems whose true causes are known.

mod judge;
#[allow(dead_code, reason = "the checker's tests use the rest")]
#[path = "../../../check/tests/lies/observed/lab.rs"]
mod lab;
mod run;
mod story;
mod system;

use std::env;
use std::ops::Range;

use itertools::Itertools;

use self::story::Story;
use crate::sweep::on_all_cores;

#[test]
fn answers_about_observed_tables_are_true_in_any_system() {
    judge_seeds(0..40);
}

#[test]
#[ignore = "takes minutes, and draws fresh seeds"]
fn sweep() {
    let number = |name| env::var(name).ok().map(|it| it.parse::<u64>().expect(name));
    let first = number("INQUEST_SEED").unwrap_or_else(|| rand::random::<u32>().into());
    judge_seeds(first..first + number("INQUEST_SYSTEMS").unwrap_or(2_000));
}

fn judge_seeds(seeds: Range<u64>) {
    let results = on_all_cores(&seeds.clone().collect_vec(), |&seed| {
        Story::draw(seed).judge().into_iter().map(|it| it.map_err(|it| (seed, it))).collect_vec()
    });
    let (right, wrong): (Vec<()>, Vec<_>) = results.into_iter().flatten().partition_result();
    println!("{} right and {} wrong, on seeds {seeds:?}", right.len(), wrong.len());
    for (kind, finds) in wrong.iter().into_group_map_by(|(_, mistake)| mistake.kind) {
        let (seed, shortest) = finds.iter().min_by_key(|(_, it)| it.detail.len()).unwrap();
        println!("\n{} times {kind}, as on seed {seed}: {}", finds.len(), shortest.detail);
    }
    assert!(wrong.is_empty(), "there are wrong answers");
}

/// `effects` omits what the end of a ban freed during a pause, a trail leads to a source that was
/// left during a pause, and `why-not` names the end of a pause that brought a failing value.
#[test]
fn known_issue_a_change_during_a_pause_can_be_misjudged() {
    assert_wrong(&[1_167, 1_981, 1_726]);
}

/// A limit changes during a pause, or just after a source. `why-late` omits a wait, `why` omits the source,
/// `why` names the second of two limits, and `effects` omits what the limit freed.
#[test]
fn known_issue_a_new_limit_beside_a_pause_can_be_misjudged() {
    assert_wrong(&[1_819_651_342, 1_819_651_504, 1_819_651_883, 1_819_652_841]);
}

fn assert_wrong(seeds: &[u64]) {
    for &seed in seeds {
        assert!(Story::draw(seed).judge().iter().any(Result::is_err), "seed {seed} holds now");
    }
}
