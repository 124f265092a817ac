//! A proof with only some rows of its seal, from a gateway that may have chosen them.

use inquest_check::seal::{CutOff, Uncertified};
use inquest_check::{Answer, Proof, Rejected, Row, Seal, Subject};
use inquest_roster::{NodeId, Time, encoded_len};
use inquest_rules::STANDARD;
use itertools::Itertools;

use crate::bursts::ORIGIN;
use crate::stage::{ROUTE, Stage, id};

const NODES: usize = 40;

fn asked() -> (Stage, Proof, Answer) {
    let mut stage = Stage::of(NODES, STANDARD, &[(0, 1, 1), (1, 2, 1)]);
    stage.put(0, ORIGIN);
    stage.nodes[9].is_dead = true;
    stage.cut_off(9);
    stage.wait(2);
    let subject = Subject::Why { node: id(2), pattern: stage.pattern(ROUTE), change: None };
    let (walk, verdict) = stage.walk(stage.question(subject));
    assert!(verdict.answer.is_clean() && verdict.answer.cut_off == ["r-9"]);
    (stage, walk.proof(), verdict.answer)
}

#[test]
fn a_proof_keeps_the_rows_of_the_logs_that_it_reads_and_gives_the_same_answer() {
    let (stage, whole, answer) = asked();
    let abridged = whole.clone().abridged();
    let kept = abridged.seal.table.rows().map(|row| row.head.signer.index());
    assert_eq!(kept.collect_vec(), [0, 1, 2]);
    assert!(encoded_len(&abridged) + 100 * NODES < encoded_len(&whole));
    let checked = abridged.abridged().check(&stage.cluster).unwrap().answer;
    assert_eq!(Answer { stats: answer.stats, ..checked }, answer);
}

#[test]
fn any_choice_of_rows_is_proven_and_says_the_same_of_the_others() {
    let (stage, proof, _) = asked();
    let told = |row: &Row| (row.head.signer, row.head.body.closed, row.cut_off.clone());
    for (step, first) in (1..12).cartesian_product([0, 1, 7, 39, 40]) {
        let keep = |node: NodeId| node.0 >= first && (node.0 - first).is_multiple_of(step);
        let (seal, others) = proof.seal.abridged(keep).unwrap();
        let seal = seal.certify_beside(others, stage.cluster.rosters()).unwrap();
        assert!(seal.rows().map(told).eq(proof.seal.table.rows().map(told)));
    }
}

#[test]
fn no_row_can_be_altered_whether_it_is_kept_or_not() {
    let (stage, proof, _) = asked();
    let edits: [fn(&mut Row); 3] = [
        |row| row.cut_off = vec![CutOff { after: Time(1), until: None }],
        |row| row.head.body.closed = row.head.body.closed.plus_ms(9_000),
        |row| row.head.roster_version += 1,
    ];
    for (edit, kept) in edits.into_iter().cartesian_product([id(9), id(0)]) {
        let mut forged = Seal::clone(&proof.seal);
        let mut row = forged.table.row(id(9)).unwrap().clone();
        edit(&mut row);
        forged.table.insert(row);
        let keep = |node| node == kept;
        let ((seal, false_others), (_, others)) =
            (forged.abridged(keep).unwrap(), proof.seal.abridged(keep).unwrap());
        let others = if kept == id(9) { others } else { false_others };
        let certified = seal.certify_beside(others, stage.cluster.rosters());
        assert_eq!(certified.err(), Some(Uncertified::Table));
    }
}

#[test]
fn a_log_whose_row_is_left_out_is_a_gap_even_beside_its_pages() {
    let (stage, mut proof, whole) = asked();
    for left_out in 0..3 {
        let (seal, others) = proof.seal.abridged(|node| node != id(left_out)).unwrap();
        let seal = seal.certify_beside(others, stage.cluster.rosters()).unwrap();
        let original = std::mem::replace(&mut proof.seal, seal.seal().clone());
        let answer = proof.check_knowing(&stage.cluster, Some(seal), Vec::new()).unwrap().0.answer;
        let gaps = answer.missing.iter().map(|gap| gap.node.clone()).dedup();
        assert_eq!(gaps.collect_vec(), [format!("r-{left_out}")]);
        assert!(answer.faults.is_empty() && answer.root_causes != whole.root_causes);
        // Without the outline, the table is simply another.
        assert!(matches!(proof.check(&stage.cluster), Err(Rejected::Seal(Uncertified::Table))));
        proof.seal = original;
    }
}
