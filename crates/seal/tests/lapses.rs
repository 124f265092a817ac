//! When a row that stands still stops binding its node.

use inquest_log::Head;
use inquest_roster::{
    Format, Incarnation, Member, NodeId, Roster, Rosters, SecretKey, Signer, Standing, Time, Timing,
};
use inquest_seal::{expiry_ms, has_lapsed, would_lapse_early};

const END: Time = Time(1_800_000_000_000);

/// Version 1 has made the retention ten times as long.
struct Raised {
    rosters: Rosters,
    signer: Signer,
    short: Timing,
    long: Timing,
}

impl Raised {
    fn new(is_noted: bool) -> Self {
        let (root, node) = (SecretKey::from_seed([9; 32]), NodeId(0));
        let short = Timing::default();
        let long = Timing { retention_ms: 10 * short.retention_ms, ..short };
        let key = SecretKey::from_seed([1; 32]);
        let (name, address) = ("r-0".into(), "host:1".into());
        let member = Member { name, key: key.public(), address, standing: Standing::Active };
        let (nodes, program) = ([member].into_iter().collect(), String::new());
        let first = Roster { version: 0, nodes, operators: Vec::new(), program, timing: short };
        let founded = Rosters::found(&root, first.clone()).unwrap();
        let next = Roster { version: 1, timing: long, ..first };
        let ends = is_noted.then_some((node, END, None)).into_iter().collect();
        let rosters = founded.extended_noting(Format::LATEST, &root, next, ends).unwrap();
        let signer = Signer::new(key, &founded, node, Incarnation::default());
        Self { rosters, signer, short, long }
    }

    fn lapses(&self, closed: Time, timing: &Timing) -> bool {
        let head = self.signer.sign(Head { closed, ..Head::EMPTY });
        has_lapsed(&head, closed.plus_ms(expiry_ms(timing)), &self.rosters, 1)
    }
}

#[test]
fn a_longer_retention_keeps_a_silent_nodes_row_binding() {
    let raised = Raised::new(true);
    let Raised { short, long, .. } = &raised;
    assert!(!raised.lapses(END, short) && !raised.lapses(END.plus_ms(1), short));
    assert!(raised.lapses(END, long));
    // Restored notaries have an earlier row, and the blocks after it may have expired.
    assert!(raised.lapses(END.minus_ms(1), short));
}

#[test]
fn a_later_version_is_to_note_a_row_that_still_binds_and_has_no_note() {
    for (is_noted, has_lapsed) in [(false, false), (false, true), (true, false)] {
        let Raised { rosters, signer, short, long } = Raised::new(is_noted);
        let head = signer.sign(Head { closed: END, ..Head::EMPTY });
        let now = END.plus_ms(expiry_ms(&short) - u64::from(!has_lapsed));
        assert_eq!(would_lapse_early(&head, now, &rosters, &long), !is_noted && !has_lapsed);
        assert!(!would_lapse_early(&head, now, &rosters, &short));
    }
}

#[test]
#[should_panic(expected = "the row lapses by the old retention")]
fn known_issue_a_longer_retention_that_notes_nothing_keeps_a_row_binding() {
    let raised = Raised::new(false);
    assert!(!raised.lapses(END, &raised.short), "the row lapses by the old retention");
}
