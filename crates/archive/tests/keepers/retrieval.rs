//! Witnesses on empty or old disks take back what only the archive has.

use inquest_archive::Objects;

use crate::archived;
use crate::fleet::{BLOCKS, FILE, Keeper, blocks, disk_with, slice, upload};
use crate::store::Fault;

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
    forged[8].label.head.signature = forged[7].label.head.signature;
    let [catalog, _] = upload(&objects, "end", &forged);
    objects.create(&catalog.replace("00000002", "99999999"), "junk".into()).unwrap();
    for nonce in 0..8 {
        let mut forged = slice(FILE..2 * FILE);
        forged[1_600].label.head.signature = forged[7].label.head.signature;
        upload(&objects, &nonce.to_string(), &forged);
    }
    let true_catalog =
        objects.names("catalogs/00000001/").into_iter().max_by_key(String::len).unwrap();
    let stub = objects.read(&true_catalog, &None, 0..1 << 20).unwrap().0;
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
