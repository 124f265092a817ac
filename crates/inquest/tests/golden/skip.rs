//! The files in `skip/` are from a notary of release 0.3.0. Eight of nine nodes were restored from a
//! backup. The ninth showed them a seal whose table was lost, and they skipped to it and went on.

use std::path::Path;

use inquest_net::read_rosters;
use inquest_roster::{Hash, Incarnation, NodeId, SecretKey, Signer, Time};
use inquest_seal::{Notary, Now, Saved};
use inquest_store::{Folder, Journal};

#[test]
fn a_notary_has_the_seals_that_it_made_after_a_skip_and_the_proof_of_the_rollback() {
    let notary = notary(|_| {});
    assert_eq!(heights(&notary), (17, 17));
    assert!(!notary.sealing().rollbacks.is_empty());
}

#[test]
fn a_notary_that_was_stopped_in_a_skip_has_its_old_table_and_knows_of_the_lost_seal() {
    assert_eq!(heights(&notary(|saved| saved.appended.clear())), (4, 11));
}

/// Of its table, and of the last seal that it has seen.
fn heights(notary: &Notary) -> (u64, u64) {
    (notary.sealing().ledger.unwrap().seal.header.height, notary.seen().unwrap().header.height)
}

fn notary(change: impl Fn(&mut Saved)) -> Notary {
    let dir = tempfile::tempdir().unwrap();
    super::copy(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden/skip"), dir.path());
    let rosters = read_rosters(&dir.path().join("roster.json")).unwrap();
    let folder = Folder::open(dir.path()).unwrap();
    let base = folder.load("base").unwrap().unwrap();
    let mut votes = Journal::open(&folder, "votes").unwrap();
    let appended = votes.replay(Hash::of("notary base", &base)).unwrap();
    let mut saved = Saved { base: Some(base), appended };
    change(&mut saved);
    // It signs nothing here, so any key will do.
    let key = SecretKey::from_seed([0; 32]);
    let signer = Signer::new(key, &rosters, NodeId(0), Incarnation::default());
    Notary::new(signer, rosters, saved, Now { steady: Time(0), wall: Time(0) })
}
