//! Keepers beside lying uploaders, damaged objects, lost power and a store that fails at each step.

mod fleet;
mod retrieval;

use std::sync::Arc;

use fleet::{BLOCKS, Clock, FILE, Keeper, LENGTH, ROSTERS, blocks, disk_with, slice, upload};
use inquest_archive::Objects;
use inquest_archive::memory::{Fault, Store, spoiled};
use inquest_log::{Log, Unread};
use inquest_roster::Time;
use inquest_seal::expiry_ms;
use inquest_store::DiskFault;

fn keepers(nodes: std::ops::Range<u16>, objects: &Arc<Store>) -> Vec<Keeper> {
    nodes.map(|me| Keeper::new(me, objects)).collect()
}

/// A store that has both files, and the keeper that put them there.
fn archived() -> (Arc<Store>, Keeper) {
    let objects = Arc::default();
    let mut owner = keepers(0..1, &objects);
    Clock::new().move_all(&mut owner);
    (objects, owner.remove(0))
}

#[test]
fn each_file_is_uploaded_once_and_every_keeper_reads_all_of_it_after_a_restart() {
    let objects = Arc::default();
    let mut keepers = keepers(0..4, &objects);
    // The witnesses look first.
    keepers.reverse();
    Clock::new().move_all(&mut keepers);
    assert_eq!((objects.names("catalogs").len(), objects.names("blocks").len()), (2 * 4, 2));
    for keeper in keepers.into_iter().map(Keeper::lose_power) {
        assert_eq!(keeper.log.floor(), 2 * FILE);
        assert!(keeper.log.is_complete_up_to(&keeper.sealed));
        keeper.assert_reads(0..LENGTH);
        assert_eq!(keeper.reaching().block(77).as_ref(), Some(&BLOCKS[77]));

        let requests = objects.state().requests;
        let local = keeper.log.in_passing();
        let log = Log::new(&keeper.sealed, &local);
        assert_eq!(log.begins_with(BLOCKS[77].head()), Ok(true));
        assert!(matches!(log.block(77), Err(Unread::Missing(_))) && keeper.log.block(77).is_none());
        assert_eq!(
            objects.state().requests,
            requests,
            "only a reaching store waits for the archive"
        );
        assert!(keeper.log.take_damage().is_empty());
    }
}

#[test]
fn a_file_stays_until_it_is_sealed_and_a_later_snapshot_is_old_enough() {
    let (objects, mut clock) = (Arc::default(), Clock::new());
    let mut owner = keepers(0..1, &objects);
    for (sealed, files) in
        [(FILE - 1, &[0, 1, 2][..]), (FILE + 99, &[0, 1, 2]), (FILE + 400, &[1, 2])]
    {
        owner[0].sealed = *BLOCKS[sealed as usize].head();
        clock.run(&mut owner, 100, |_| false);
        assert_eq!(owner[0].log.files(), files);
        assert!(owner[0].archivist.outlook().wants_seal);
    }
    let mut stranger = keepers(0..1, &objects);
    stranger[0].sealed = *blocks(2 * FILE)[LENGTH as usize - 1].head();
    clock.run(&mut stranger, 100, |_| false);
    assert_eq!(
        stranger[0].log.files(),
        [0, 1, 2],
        "its copy is of another history than the sealed one"
    );
}

#[test]
fn a_store_that_fails_in_any_way_at_any_step_loses_nothing() {
    let steps = archived().0.state().requests;
    assert!(steps >= 10);
    std::thread::scope(|scope| {
        for fault in Fault::ALL {
            scope.spawn(move || (0..steps).for_each(|step| fail_once(step, fault)));
        }
    });
}

#[test]
fn a_witness_keeps_its_file_until_the_store_has_a_catalog_in_its_name() {
    let (uploaded, _) = archived();
    let with_fault = |fault: Option<(u64, Fault)>| {
        let objects = Arc::<Store>::default();
        objects.state().objects = uploaded.state().objects.clone();
        objects.state().faults = fault.map(|(step, fault)| (step..step + 1, fault));
        Clock::new().move_all(&mut keepers(1..2, &objects));
        let steps = objects.state().requests;
        objects.fail_from_now(None);
        objects
            .state()
            .objects
            .retain(|name, _| !name.contains("catalogs") || name.contains("/r-1/"));
        wiped_and_refilled(&objects).assert_reads((0..2 * FILE).step_by(61));
        steps
    };
    // A list, a catalog and a piece come before the two requests for its own catalog.
    assert!(with_fault(None) >= 2 * 5);
    for (step, fault) in itertools::iproduct!(3..5, Fault::ALL) {
        with_fault(Some((step, fault)));
    }
}

fn fail_once(step: u64, fault: Fault) {
    let objects = Arc::<Store>::default();
    objects.state().faults = Some((step..step + 1, fault));
    let mut owner = keepers(0..1, &objects);
    Clock::new().move_all(&mut owner);
    objects.fail_from_now(None);
    owner[0].assert_reads(0..2 * FILE);
}

#[test]
fn while_the_store_fails_keepers_keep_their_files_and_say_so() {
    for fault in Fault::ALL {
        let (objects, mut clock) = (Arc::<Store>::default(), Clock::new());
        objects.fail_from_now(Some(fault));
        let mut owner = keepers(0..1, &objects);
        clock.run(&mut owner, 120, |_| false);
        let outlook = owner[0].archivist.outlook();
        assert_eq!((owner[0].log.files(), owner[0].log.floor()), (vec![0, 1, 2], 0), "{fault:?}");
        assert!(outlook.trouble.is_some() && outlook.waiting_files == 2, "{fault:?}: {outlook:?}");
        assert!(objects.names("catalogs").len() <= 6, "{fault:?}: uploads grow rarer");

        objects.fail_from_now(None);
        clock.move_all(&mut owner);
        clock.run(&mut owner, 5, |_| false);
        assert_eq!(owner[0].archivist.outlook(), Default::default());
    }
}

#[test]
fn no_lie_of_an_uploader_has_a_witness_delete_what_the_archive_lacks() {
    let edited = |edit: &dyn Fn(&mut Vec<inquest_store::SignedBlock>)| {
        let mut blocks = slice(0..FILE);
        edit(&mut blocks);
        blocks
    };
    let lies = [
        edited(&|it| drop(it.remove(1_600))),
        edited(&|it| it.truncate(FILE as usize - 1)),
        edited(&|it| drop(it[1_600].pages.pop())),
        edited(&|it| {
            it[1_600].pages[1].bytes =
                spoiled(it[1_600].pages[1].bytes.clone(), Some(Fault::Changed))
        }),
        edited(&|it| it[1_600].label.head.body.events += 1),
        edited(&|it| it[1_600].label.head.roster_version += 1),
        edited(&|it| pad(&mut it[1_600])),
        blocks(1_600)[..FILE as usize].to_vec(),
        Vec::new(),
    ];
    for (number, lie) in lies.iter().enumerate() {
        assert_outlasts(&format!("lie {number}"), |objects| drop(upload(objects, "a", lie)));
    }
    for fault in [Fault::Changed, Fault::Halved, Fault::Dropped] {
        for object in 0..2 {
            assert_outlasts(&format!("{fault:?} {object}"), |objects| {
                let name = &upload(objects, "a", &slice(0..FILE))[object];
                let state = &mut *objects.state();
                let content = &mut state.objects.get_mut(name).unwrap()[0];
                *content = content.take().map(|it| spoiled(it, Some(fault)));
            });
        }
    }
    assert_outlasts("a flood", |objects| {
        (0..40).for_each(|nonce| drop(upload(objects, &nonce.to_string(), &slice(0..1))));
    });
}

/// Packs a page anew, with every hash as before, behind a frame that zstd skips.
fn pad(block: &mut inquest_store::SignedBlock) {
    let page = block.pages.iter_mut().find(|it| it.bytes[0] == 0 && it.bytes.len() <= 128).unwrap();
    let (content, skipped) = (&page.bytes[1..], 1u32 << 20);
    let length = content.len() as u8;
    let skip = [&[0x50, 0x2a, 0x4d, 0x18], &skipped.to_le_bytes(), &vec![0; skipped as usize][..]];
    let raw = (u32::from(length) << 3 | 1).to_le_bytes();
    let frame = [&[0x28, 0xb5, 0x2f, 0xfd, 0x20, length], &raw[..3], content];
    page.bytes = [&[length], &skip.concat()[..], &frame.concat()].concat().into();
    assert!(block.outline().is_some());
}

#[track_caller]
fn assert_outlasts(name: &str, lie: impl FnOnce(&Store)) {
    let objects = Arc::default();
    let mut witness = keepers(1..2, &objects);
    lie(&objects);
    Clock::new().move_all(&mut witness);
    assert_eq!(objects.names("catalogs/00000000/r-1/").len(), 1, "{name}");
    objects.state().objects.retain(|name, _| name.contains("/r-1/"));
    witness[0].assert_reads(0..FILE);
}

#[test]
fn an_uploader_that_overwrites_or_deletes_its_copy_later_erases_nothing_in_a_store_with_versions() {
    let objects = Arc::<Store>::default();
    let [catalog, piece] = upload(&objects, "a", &slice(0..FILE));
    let mut witness = keepers(1..2, &objects);
    Clock::new().move_all(&mut witness);
    assert_eq!(objects.names("blocks/00000000/").len(), 1);
    objects.state().objects.get_mut(&piece).unwrap().push(Some("junk".into()));
    objects.delete(&catalog).unwrap();
    witness[0].assert_reads(0..FILE);
    wiped_and_refilled(&objects).assert_reads(0..FILE);
}

#[test]
fn no_number_of_a_liars_objects_hides_the_true_copy_from_a_wiped_keeper() {
    let objects = Arc::<Store>::default();
    let [catalog, _] = upload(&objects, "true", &slice(0..FILE));
    Clock::new().move_all(&mut keepers(1..2, &objects));
    assert_eq!(objects.names("blocks/00000000/").len(), 1, "only the liar has uploaded it");
    for nonce in 0..33_000 {
        objects.create(&catalog.replace("true", &nonce.to_string()), "junk".into()).unwrap();
    }
    wiped_and_refilled(&objects).assert_reads(0..FILE);
}

/// Its peers have given it the last file, and lack the rest.
fn wiped_and_refilled(objects: &Arc<Store>) -> Keeper {
    let mut wiped = [Keeper::on(disk_with(&slice(2 * FILE..LENGTH)), 2, objects)];
    let has_both =
        |it: &Keeper| !it.log.is_lacking_in_archive(2 * FILE) && it.log.stubs().len() == 2;
    assert!(Clock::new().run(&mut wiped, 100, has_both));
    let [wiped] = wiped;
    wiped
}

#[test]
fn damage_that_a_question_meets_is_reported_at_once() {
    let (objects, mut clock) = (Arc::<Store>::default(), Clock::new());
    let mut owner = keepers(0..1, &objects);
    clock.move_all(&mut owner);
    objects.state().objects.retain(|name, _| !name.contains("blocks/00000001/"));
    let reaching = owner[0].log.reaching(Some(Arc::new(owner[0].reader.clone())));
    assert!(Log::new(&owner[0].sealed, &reaching.in_passing()).block(FILE + 2_000).is_err());
    assert!(clock.run(&mut owner, 5, |it| it.archivist.outlook().damaged_files == 1));
}

#[test]
fn a_damaged_object_is_a_gap_that_accuses_nobody_until_any_copy_has_the_block() {
    let ((objects, owner), mut clock) = (archived(), Clock::new());
    let piece = objects.names("blocks/00000000/").remove(0);
    let length = objects.state().objects[&piece][0].as_ref().unwrap().len();
    objects.state().objects.insert(piece, vec![Some(vec![7; length].into())]);

    let reaching = owner.reaching();
    assert!(matches!(
        Log::new(&owner.sealed, &reaching.in_passing()).block(16),
        Err(Unread::Missing(_))
    ));
    assert!(reaching.block(16).is_none() && owner.log.take_damage().is_empty());
    owner.assert_reads(FILE..LENGTH);
    let mut owner = [owner.lose_power()];
    assert!(clock.run(&mut owner, 86_400, |it| it.archivist.outlook().damaged_files == 1));

    // A block that is sound in itself, and of another history, is not given out either.
    upload(&objects, "a", &blocks(0)[..FILE as usize]);
    assert!(owner[0].reaching().block(16).is_none());
    upload(&objects, "b", &slice(0..FILE));
    owner[0].assert_reads(0..FILE);
}

#[test]
fn power_lost_at_any_step_leaves_each_block_on_the_disk_or_in_the_archive() {
    let (objects, _) = archived();
    for step in 0.. {
        let (mut keeper, mut clock) = (keepers(0..1, &objects), Clock::new());
        keeper[0].disk.fail_after(step, DiskFault::PowerLoss);
        let was_cut_short = !clock.run(&mut keeper, 10, Keeper::has_moved_all);
        let mut keeper = [keeper.remove(0).lose_power()];
        keeper[0].assert_reads((0..LENGTH).step_by(61));
        clock.move_all(&mut keeper);
        if !was_cut_short {
            return assert!(step > 10);
        }
    }
}

#[test]
fn a_wiped_keeper_takes_up_what_no_peer_gives_without_reading_it_all() {
    let ((objects, _), mut clock) = (archived(), Clock::new());
    upload(&objects, "junk", &blocks(0)[..FILE as usize]);
    let mut wiped = [Keeper::on(disk_with(&slice(2 * FILE..LENGTH)), 1, &objects)];
    clock.run(&mut wiped, 100, |_| false);
    assert_eq!(wiped[0].log.floor(), 0, "peers are asked first");

    objects.fail_from_now(Some(Fault::Refused));
    assert!(!clock.run(&mut wiped, 100, |it| it.log.is_lacking_in_archive(2 * FILE)));
    assert!(!wiped[0].log.is_complete_up_to(&wiped[0].sealed));
    objects.fail_from_now(None);
    assert!(clock.run(&mut wiped, 100, |it| it.log.stubs().len() == 2));
    assert!(wiped[0].log.is_complete_up_to(&wiped[0].sealed));
    wiped[0].assert_reads(0..LENGTH);
}

#[test]
fn a_gap_that_the_archive_lacks_is_not_hidden() {
    let (objects, mut clock) = (Arc::default(), Clock::new());
    upload(&objects, "junk", &blocks(0)[..FILE as usize]);
    let mut keeper = [Keeper::on(disk_with(&slice(FILE..LENGTH)), 0, &objects)];
    assert!(clock.run(&mut keeper, 100, |it| it.log.is_lacking_in_archive(FILE)));
    clock.run(&mut keeper, 100, |_| false);
    assert_eq!((keeper[0].log.files(), keeper[0].log.floor()), (vec![1, 2], 0));
}

#[test]
fn a_file_with_blocks_that_nothing_proves_stays_and_holds_up_no_other() {
    let (objects, mut clock) = (Arc::default(), Clock::new());
    // The way to blocks 1,024 to 1,534 leads through the one that is lost.
    let holed = [slice(0..1_535), slice(1_536..LENGTH)].concat();
    let mut keeper = [Keeper::on(disk_with(&holed), 0, &objects)];
    while keeper[0].log.survey() {}
    keeper[0].log.give_up(keeper[0].log.holes());
    clock.run(&mut keeper, 60, |_| false);
    assert_eq!(keeper[0].log.files(), [0, 2]);
    assert_eq!(keeper[0].log.block(1_100).as_ref(), Some(&BLOCKS[1_100]));
    assert_eq!(objects.names("catalogs").len(), 2);
    keeper[0].assert_reads((0..1_024).chain(1_536..LENGTH));
}

#[test]
fn a_log_that_goes_on_from_another_history_no_longer_counts_on_the_archived_one() {
    let ((_, owner), other) = (archived(), blocks(FILE + 5));
    let (mut owner, mut clock) = ([owner], Clock::new());
    owner[0].log.append(&other[LENGTH as usize - 1]).unwrap();
    let hot = other[2 * FILE as usize..LENGTH as usize - 1].iter().rev().cloned();
    owner[0].log.fill(&Vec::from_iter(hot)).unwrap();
    owner[0].sealed = *other[LENGTH as usize - 1].head();
    clock.run(&mut owner, 10, |_| false);
    assert!(owner[0].log.floor() == 0 && !owner[0].log.is_complete_up_to(&owner[0].sealed));
}

#[test]
fn the_archive_expires_by_the_retention_in_force_unless_the_store_forbids_it() {
    let age_ms = expiry_ms(&ROSTERS.latest().timing);
    for forbids_deleting in [false, true] {
        let ((objects, owner), mut clock) = (archived(), Clock::new());
        objects.state().forbids_deleting = forbids_deleting;
        let mut owner = [owner];
        let closed = |number: u64| Time(1_000 * (number + 1));
        // The first of these still needs a snapshot in the first file.
        for (cutoff, age_ms, stubs) in
            [(FILE - 1, age_ms, 2), (FILE + 400, age_ms - 1, 2), (FILE + 400, age_ms, 1)]
        {
            owner[0].log.note_expiry(closed(cutoff), age_ms);
            clock.run(&mut owner, 10, |_| false);
            assert_eq!(owner[0].log.stubs().len(), stubs);
            assert_eq!(objects.names("").len(), if forbids_deleting { 4 } else { 2 * stubs });
        }
        assert_eq!(owner[0].archivist.outlook(), Default::default());
        owner[0].assert_reads(FILE..LENGTH);
    }
}

#[test]
fn a_full_disk_leaves_its_files_to_the_archive_and_fetches_their_stubs_later() {
    let (objects, mut clock) = (archived().0, Clock::new());
    let mut witness = keepers(1..2, &objects);
    witness[0].disk.set_full(true);
    clock.move_all(&mut witness);
    let mut witness = [witness.remove(0).lose_power()];
    witness[0].assert_reads((0..LENGTH).step_by(61));
    witness[0].disk.set_full(false);
    let has_stubs = |it: &Keeper| (0..2).all(|file| it.log.read_stub(file, |_| Some(())).is_some());
    assert!(clock.run(&mut witness, 100, has_stubs));
}

#[test]
fn an_upload_that_times_out_keeps_no_question_from_the_archive() {
    let (objects, mut clock) = (Arc::<Store>::default(), Clock::new());
    let mut owner = keepers(0..1, &objects);
    assert!(clock.run(&mut owner, 100, |it| it.log.files() == [1, 2]));
    objects.state().stalls_uploads = true;
    assert!(clock.run(&mut owner, 100, |it| it.archivist.outlook().trouble.is_some()));
    assert!(owner[0].log.reaching(Some(Arc::new(owner[0].reader.clone()))).block(77).is_some());
}

#[test]
fn the_trouble_with_a_log_ends_with_its_copy() {
    let (objects, mut clock) = (Arc::<Store>::default(), Clock::new());
    let mut spare = keepers(1..2, &objects);
    objects.fail_from_now(Some(Fault::Refused));
    assert!(clock.run(&mut spare, 100, |it| it.archivist.outlook().trouble.is_some()));
    spare[0].log.expire(u64::MAX).unwrap();
    assert!(clock.run(&mut spare, 100, |it| it.archivist.outlook() == Default::default()));
}

#[test]
fn a_copy_that_has_fallen_behind_the_seals_moves_its_files_after_a_restart() {
    let (objects, mut clock) = (archived().0, Clock::new());
    let mut witness = [Keeper::on(disk_with(&slice(0..LENGTH - 9)), 1, &objects)];
    witness[0].sealed = *BLOCKS[LENGTH as usize - 20].head();
    objects.fail_from_now(Some(Fault::Refused));
    assert!(clock.run(&mut witness, 100, |it| it.archivist.outlook().waiting_files == 2));
    objects.fail_from_now(None);
    let mut witness = witness.map(Keeper::lose_power);
    witness[0].disk.set_full(true);
    clock.move_all(&mut witness);
}
