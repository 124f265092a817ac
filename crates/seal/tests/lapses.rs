//! When a row that stands still stops binding its node.

use inquest_log::Head;
use inquest_roster::{
    Format, Incarnation, Member, NodeId, Roster, Rosters, SecretKey, Signer, Standing, Time, Timing,
};
use inquest_seal::{expiry_ms, has_lapsed};

#[test]
fn a_longer_retention_keeps_a_silent_nodes_row_binding() {
    let (root, node, end) = (SecretKey::from_seed([9; 32]), NodeId(0), Time(1_800_000_000_000));
    let short = Timing::default();
    let long = Timing { retention_ms: 10 * short.retention_ms, ..short };
    let key = SecretKey::from_seed([1; 32]);
    let (name, address) = ("r-0".into(), "host:1".into());
    let member = Member { name, key: key.public(), address, standing: Standing::Active };
    let (nodes, program) = ([member].into_iter().collect(), String::new());
    let first = Roster { version: 0, nodes, operators: Vec::new(), program, timing: short };
    let founded = Rosters::found(&root, first.clone()).unwrap();
    let next = Roster { version: 1, timing: long, ..first };
    let rosters =
        founded.extended_noting(Format::LATEST, &root, next, vec![(node, end, None)]).unwrap();
    let signer = Signer::new(key, &founded, node, Incarnation::default());
    let lapses = |closed: Time, timing| {
        let head = signer.sign(Head { closed, ..Head::EMPTY });
        has_lapsed(&head, closed.plus_ms(expiry_ms(timing)), &rosters, 1)
    };
    assert!(!lapses(end, &short) && !lapses(end.plus_ms(1), &short) && lapses(end, &long));
    // Restored notaries have an earlier row, and the blocks after it may have expired.
    assert!(lapses(end.minus_ms(1), &short));
}
