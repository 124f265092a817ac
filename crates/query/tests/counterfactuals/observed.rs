//! Holds the answers about observed tables to random systems whose true causes are known.

mod judge;
#[allow(dead_code, reason = "the checker's tests use the rest")]
#[path = "../../../check/tests/lies/observed/lab.rs"]
mod lab;
mod noise;
mod run;
mod story;
mod system;

use std::env;
use std::ops::Range;

use itertools::Itertools;

use self::judge::Grade;
use self::noise::Noise;
use self::story::Story;
use crate::cores::on_all_cores;

#[test]
fn answers_about_observed_tables_are_true_in_any_system() {
    assert_right(&Vec::from_iter(0..40));
    judge_seeds(0..60);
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
        Story::draw(seed, Noise::draw(seed))
            .judge()
            .into_iter()
            .map(|it| it.map_err(|it| (seed, it)))
            .collect_vec()
    });
    let (right, wrong): (Vec<Grade>, Vec<_>) = results.into_iter().flatten().partition_result();
    println!("{} right and {} wrong, on seeds {seeds:?}", right.len(), wrong.len());
    let [partial, marked] =
        [Grade::Partial, Grade::Marked].map(|it| right.iter().filter(|own| **own == it).count());
    println!("{partial} of the right ones have a gap for a doubt, and {marked} an untested cause");
    for (seed, mistake) in &wrong {
        println!("seed {seed}: {}", mistake.kind);
    }
    for (kind, finds) in wrong.iter().into_group_map_by(|(_, mistake)| mistake.kind) {
        let (seed, shortest) = finds.iter().min_by_key(|(_, it)| it.detail.len()).unwrap();
        println!("\n{} times {kind}, as on seed {seed}: {}", finds.len(), shortest.detail);
    }
    assert!(wrong.is_empty(), "there are wrong answers");
    assert!(marked * 100 <= right.len(), "over 1% of the answers are marked");
    assert!(partial * 5 <= right.len(), "over 20% of the answers are partial");
}

/// A ban ends during a pause, a source is left during one, and the end of one brings a failing value.
#[test]
fn a_change_during_a_pause_is_judged_by_what_it_did() {
    assert_right(&[1_167, 1_981, 1_726, 5_144]);
}

/// A limit changes during a pause, twice, or just after a source.
#[test]
fn a_new_limit_beside_a_pause_is_judged_by_what_it_did() {
    assert_right(&[1_819_651_342, 1_819_651_504, 1_819_651_883, 1_819_652_841]);
}

/// A frozen copy whose source goes too, a value that would have done as it was, stalls around
/// an effect, and a new source behind a closed gate.
#[test]
fn a_second_change_does_not_hide_the_one_that_mattered() {
    for seed in [100_028, 100_116, 100_614, 100_350, 101_066, 101_165] {
        assert_story(seed, Noise::draw(seed));
    }
}

/// A hold or a second end may be behind a doubt, and a frozen ban has two reasons to go.
#[test]
fn a_hold_is_neither_invented_nor_missed() {
    for seed in [
        101_224, 101_480, 101_616, 101_703, 101_704, 101_864, 102_467, 102_473, 103_082, 103_250,
        103_369, 103_423, 7_000_022, 7_000_215, 7_001_534,
    ] {
        assert_story(seed, Noise::draw(seed));
    }
}

/// A new source brings a tuple over a minute later, behind a closed gate. A second gate keeps a ban away once the
/// first has opened again.
#[test]
fn a_second_gate_does_not_hide_what_a_change_did() {
    for seed in [8_101_083, 8_101_886] {
        assert_story(seed, Noise::draw(seed));
    }
}

/// A limit is lifted during a freeze, a second gate shuts behind the first, a value that another limit turns down
/// further up, two new values that do not fit one another, and a new source that then loses its row.
#[test]
fn a_change_is_tried_with_all_that_changed_beside_it() {
    for seed in [9_200_375, 778_354, 9_200_040, 778_806, 57_500_518] {
        assert_story(seed, Noise::draw(seed));
    }
}

/// The feed of a ground, of a gate or of a change that was held up has gone blind.
#[test]
fn what_a_blind_feed_saw_last_is_not_taken_to_stand() {
    for seed in [777_649, 9_200_046, 778_534, 778_706, 777_021, 57_200_290, 57_300_208, 57_300_474]
    {
        assert_story(seed, Noise::draw(seed));
    }
}

/// A limit began a hold and was lifted since, a frozen copy thaws, a value that a new limit turns down had been
/// higher, a second block comes behind a removal that had waited, and a value passes a new limit for a while.
#[test]
fn an_earlier_or_a_later_change_counts_only_if_it_decides() {
    for seed in [57_510_211, 57_500_284, 57_600_231, 57_601_033, 57_610_375] {
        assert_story(seed, Noise::draw(seed));
    }
}

/// A blind feed has the source of a copy, a ground that would have kept it, what has frozen a block, or a late removal.
#[test]
fn a_trial_relies_on_no_blind_feed() {
    for seed in [57_600_832, 57_601_221, 57_601_232, 57_611_984] {
        assert_story(seed, Noise::draw(seed));
    }
}

fn assert_right(seeds: &[u64]) {
    seeds.iter().for_each(|&seed| assert_story(seed, Noise::default()));
}

fn assert_story(seed: u64, noise: Noise) {
    for ruling in Story::draw(seed, noise).judge() {
        let Err(mistake) = ruling else { continue };
        panic!("{} on seed {seed}: {}", mistake.kind, mistake.detail);
    }
}
