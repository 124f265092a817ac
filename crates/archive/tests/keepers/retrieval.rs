//! Witnesses on empty or old disks take back what only the archive has.

use std::sync::{Arc, LazyLock};

use inquest_archive::Objects;
use inquest_store::LogStore;
use itertools::Itertools;
use rand::prelude::*;

use crate::fleet::{BLOCKS, Clock, FILE, Keeper, LENGTH, blocks, disk_with, slice, upload};
use crate::{archived, keepers};
use inquest_archive::memory::{Fault, Store};

/// It has the log up to the end of the second file, and that file on its disk.
#[track_caller]
fn assert_has_all(mut witness: Keeper) {
    witness.sealed = *BLOCKS[2 * FILE as usize - 1].head();
    assert_eq!(witness.log.tail(), Some(BLOCKS[2 * FILE as usize - 1].label.clone()));
    assert!(witness.log.is_complete_up_to(&witness.sealed));
    assert!(
        (FILE..2 * FILE).all(|it| witness.log.block(it).as_ref() == Some(&BLOCKS[it as usize]))
    );
    witness.assert_reads((0..2 * FILE).step_by(61));
}

#[test]
fn a_backup_of_any_age_is_brought_to_the_end_of_the_archive() {
    let (objects, _) = archived();
    for length in [0, 77, FILE, FILE + 77] {
        let witness = Keeper::on(disk_with(&slice(0..length)), 1, &objects);
        witness.retrieve().unwrap();
        assert_has_all(witness.lose_power());
    }
}

#[test]
fn a_copy_that_is_later_or_of_another_history_stays_as_it_is() {
    let (objects, _) = archived();
    for own in [&BLOCKS[..], &blocks(70)[..77]] {
        let witness = Keeper::on(disk_with(own), 1, &objects);
        witness.retrieve().unwrap();
        assert_eq!(witness.log.tail(), own.last().map(|it| it.label.clone()));
        assert_eq!(witness.log.floor(), 0);
    }
}

#[test]
fn only_what_the_owner_has_signed_is_taken() {
    let (objects, _) = archived();
    let mut forged = slice(2 * FILE..2 * FILE + 9);
    let signature = slice(0..1)[0].label.head.signature;
    forged.iter_mut().for_each(|block| block.label.head.signature = signature);
    let [catalog, _] = upload(&objects, "end", &forged);
    objects.create(&catalog.replace("00000002", "99999999"), "junk".into()).unwrap();
    for nonce in 0..8 {
        let mut forged = slice(FILE..2 * FILE);
        forged[1_600].label.head.signature = forged[7].label.head.signature;
        upload(&objects, &nonce.to_string(), &forged);
    }
    let true_catalog =
        objects.names("catalogs/00000001/").into_iter().max_by_key(String::len).unwrap();
    let stub = objects.read(&true_catalog, &None, 0..1 << 20).unwrap().there().unwrap().0;
    objects.create(&true_catalog.replace("00000001/r-0", "00000001/r-2"), stub).unwrap();
    let witness = Keeper::on(disk_with(&[]), 1, &objects);
    witness.retrieve().unwrap();
    assert_has_all(witness);
}

#[test]
fn a_store_that_fails_at_any_step_is_reported_and_a_second_try_goes_on() {
    let (objects, _) = archived();
    for step in 0.. {
        let (witness, first) =
            (Keeper::on(disk_with(&slice(0..77)), 1, &objects), objects.state().requests);
        objects.state().faults = Some((first + step..u64::MAX, Fault::Refused));
        let outcome = witness.retrieve();
        objects.fail_from_now(None);
        if outcome.is_err() {
            witness.retrieve().unwrap();
        }
        assert_has_all(witness);
        if outcome.is_ok() {
            return assert!(step > 5);
        }
    }
}

/// The disk has the newest blocks, as when its refill was cut short.
fn half_filled(objects: &Arc<Store>) -> Keeper {
    Keeper::on(disk_with(&slice(2 * FILE + 100..LENGTH)), 1, objects)
}

#[track_caller]
fn assert_lacks_only_the_hole(witness: &Keeper) {
    while witness.log.survey() {}
    assert_eq!(witness.log.holes(), Vec::from_iter(Some(2 * FILE..2 * FILE + 100)));
    witness.assert_reads((0..2 * FILE).step_by(61));
}

#[test]
fn the_archived_part_below_a_hole_is_taken_back_for_an_operator() {
    let witness = half_filled(&archived().0);
    witness.retrieve().unwrap();
    assert_lacks_only_the_hole(&witness);
}

#[test]
fn no_hole_is_given_up_until_the_archived_part_below_it_is_back() {
    let (objects, _) = archived();
    for step in 0.. {
        let (mut witness, first) = ([half_filled(&objects)], objects.state().requests);
        objects.state().faults = Some((first + step..first + step + 1, Fault::Refused));
        // As a repair does, it asks about each hole.
        let has_given_up = |it: &Keeper| {
            while it.log.survey() {}
            let holes = it.log.holes().into_iter();
            holes.filter(|hole| !it.log.is_lacking_in_archive(hole.end)).count() == 0
        };
        assert!(Clock::new().run(&mut witness, 200, has_given_up));
        objects.fail_from_now(None);
        let requests = objects.state().requests - first;
        assert_lacks_only_the_hole(&witness[0]);
        if requests <= step {
            return assert!(step > 5);
        }
    }
}

#[test]
fn a_backup_from_before_what_has_expired_is_brought_to_the_end_of_the_archive() {
    let (objects, _) = archived();
    objects.state().objects.retain(|name, _| !name.contains("/00000000/"));
    let witness = Keeper::on(disk_with(&slice(0..77)), 1, &objects);
    witness.retrieve().unwrap();
    assert!(
        (FILE..2 * FILE).all(|it| witness.log.block(it).as_ref() == Some(&BLOCKS[it as usize]))
    );
}

#[test]
fn a_new_disk_finds_the_files_of_a_log_that_has_ended_soon_after_them() {
    let ((objects, _), end) = (archived(), 2 * FILE + 50);
    let mut wiped = [Keeper::on(disk_with(&slice(2 * FILE..end)), 1, &objects)];
    wiped[0].sealed = *BLOCKS[end as usize - 1].head();
    let is_whole = |it: &Keeper| {
        it.log.is_complete_up_to(&it.sealed) || it.log.is_lacking_in_archive(it.log.whole_from())
    };
    assert!(Clock::new().run(&mut wiped, 200, is_whole));
    wiped[0].assert_reads((0..end).step_by(61));
}

#[test]
fn an_archived_history_that_the_disk_has_left_is_kept_as_a_branch() {
    let (objects, _) = archived();
    for step in 0.. {
        let (witness, first) =
            (Keeper::on(disk_with(&blocks(70)[..77]), 1, &objects), objects.state().requests);
        objects.state().faults = Some((first + step..u64::MAX, Fault::Refused));
        let outcome = witness.retrieve();
        objects.fail_from_now(None);
        let witness = witness.lose_power();
        let has_all = |branch: LogStore| (FILE..2 * FILE).all(|it| branch.label(it).is_some());
        assert!(witness.log.branches().all(has_all), "a part is shown");
        witness.retrieve().unwrap();
        assert_eq!(Vec::from_iter(witness.log.branches().map(has_all)), [true]);
        if outcome.is_ok() {
            return assert!(step > 3);
        }
    }
}

#[test]
fn one_node_s_withheld_objects_stop_nothing_and_the_keepers_own_are_not_given_up() {
    let objects = Arc::<Store>::default();
    Clock::new().move_all(&mut keepers(0..2, &objects));
    let own =
        objects.names("catalogs/00000001/r-0/").remove(0).replace("/00000001/r-0/", "/FILE/r-3/");
    for file in (0..2_000).map(|it| format!("{it:08}")) {
        objects.create(&own.replace("FILE", &file), "junk".into()).unwrap();
    }
    objects.state().withheld = vec!["/r-3/".into()];
    let (witness, first) = (Keeper::on(disk_with(&[]), 1, &objects), objects.state().requests);
    witness.retrieve().unwrap();
    assert!(objects.state().requests - first < 400);
    assert_has_all(witness);

    for withheld in ["catalogs/00000001/", "blocks/00000001/"] {
        objects.state().objects.retain(|name, _| !name.contains("/r-3/"));
        objects.state().withheld = vec![withheld.into()];
        assert!(Keeper::on(disk_with(&[]), 1, &objects).retrieve().is_err());
        let is_lacking = |it: &Keeper| it.log.is_lacking_in_archive(2 * FILE + 100);
        assert!(!Clock::new().run(&mut [half_filled(&objects)], 100, is_lacking));
    }
}

#[test]
fn any_disk_gets_all_that_the_archive_has_beside_a_store_that_fails_and_a_liar() {
    (0..12).for_each(take_back_at_random);
}

#[test]
#[ignore = "a sweep; takes INQUEST_SEEDS=FIRST..END"]
fn seeded_sweep() {
    let seeds = std::env::var("INQUEST_SEEDS").unwrap();
    let [first, end] = seeds.split_once("..").map(<[_; 2]>::from).unwrap().map(str::parse);
    (first.unwrap()..end.unwrap()).for_each(take_back_at_random);
}

/// The disk has up to three runs of the log. The store fails now and then, and says so, as S3 does.
fn take_back_at_random(seed: u64) {
    static UPLOADED: LazyLock<Arc<Store>> = LazyLock::new(|| {
        let objects = Arc::default();
        Clock::new().move_all(&mut keepers(0..2, &objects));
        objects
    });
    println!("seed {seed}");
    let (rng, objects) = (&mut StdRng::seed_from_u64(seed), Arc::<Store>::default());
    objects.state().objects = UPLOADED.state().objects.clone();
    let place = |rng: &mut StdRng| match rng.random() {
        true => rng.random_range(0..=LENGTH),
        false => (rng.random_range(0..=2) * FILE + rng.random_range(0..3)).saturating_sub(1),
    };
    let count = 2 * rng.random_range(0..=3);
    let bounds = Vec::from_iter((0..count).map(|_| place(rng)).sorted());
    let own = Vec::from_iter(bounds.chunks(2).flat_map(|it| slice(it[0]..it[1])));
    for nonce in 0..rng.random_range(0..4) {
        let start = place(rng).min(2 * FILE - 1);
        let end = (start + rng.random_range(1..200)).min((start + 1).next_multiple_of(FILE));
        let names = upload(&objects, &format!("liar{nonce}"), &slice(start..end));
        match rng.random_range(0..3) {
            0 => objects.state().withheld.push(names[rng.random_range(0..2)].clone()),
            1 => objects.delete(&names[1]).unwrap(),
            _ => {}
        }
    }
    let mut witness = Keeper::on(disk_with(&own), 2, &objects);
    for attempt in 0.. {
        let first = objects.state().requests + rng.random_range(0..30);
        let fault = *[Fault::Refused, Fault::TimedOut].choose(rng).unwrap();
        objects.state().faults =
            (attempt < 3).then(|| (first..first + rng.random_range(1..9), fault));
        if witness.retrieve().is_ok() {
            break;
        }
        assert!(attempt < 3, "a store that works has failed it");
        witness = witness.lose_power();
    }
    objects.fail_from_now(None);
    let (mut witness, end) = (witness.lose_power(), *BLOCKS[2 * FILE as usize - 1].head());
    assert!(witness.log.has(&end) || witness.log.archived_until() == end.blocks);
    assert!(own.iter().all(|it| witness.log.has(it.head())));
    while witness.log.survey() {}
    assert!(
        witness.log.holes().iter().all(|it| it.start >= end.blocks),
        "{:?}",
        witness.log.holes()
    );
    witness.sealed = end;
    witness.assert_reads((0..2 * FILE).step_by(61));
}

#[test]
fn a_part_that_nothing_proves_is_kept_and_raises_no_floor_without_an_operator() {
    let (objects, _) = archived();
    // The way to the first file leads through the second.
    objects.state().objects.retain(|name, _| !name.contains("/00000001/"));
    let has_first_file = |log: LogStore| (0..FILE).all(|it| log.label(it).is_some());
    let mut witness = [half_filled(&objects)];
    assert!(Clock::new().run(&mut witness, 100, |it| it.log.is_lacking_in_archive(2 * FILE + 100)));
    assert!(witness[0].log.floor() == 0 && witness[0].log.branches().any(has_first_file));
    witness[0].retrieve().unwrap();
    assert!(has_first_file(witness[0].log.clone()));
}
