//! A node's side of `changes`.

use inquest_check::{Row, Seal};
use inquest_find::{CountRequest, Counted, count, keepers};
use inquest_log::{Entry, Packer, PageSet};
use inquest_roster::Standing;

use crate::stage::{ROUTE, Stage, id};

#[test]
fn an_accepted_loss_is_reported_for_each_window_that_it_touches() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let before = stage.now.minus_ms(1);
    stage.now = stage.now.plus_ms(5_000);
    stage.log(0, Entry::Lost);
    stage.close(1_000);
    let until = stage.now.minus_ms(1);
    stage.close(1_000);
    let lost_until = |from, to| {
        let keys = Counted { patterns: vec![stage.pattern(ROUTE)], resets: false };
        let request = CountRequest { head: stage.head(0), keys, from, to };
        count(&stage.cluster, &stage.nodes[0].pages, &request).unwrap().lost_until
    };
    assert_eq!(lost_until(before.minus_ms(500), before), None);
    assert_eq!(lost_until(before.plus_ms(1), before.plus_ms(2)), Some(until));
    assert_eq!(lost_until(before, until.plus_ms(500)), Some(until));
    assert_eq!(lost_until(until.plus_ms(1), until.plus_ms(500)), None);
}

#[test]
fn the_loss_of_a_whole_log_is_reported_for_a_window_that_begins_in_it() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let (lost, from) = (stage.head(0).body, stage.now.minus_ms(1_500));
    (stage.nodes[0].packer, stage.nodes[0].pages) = (Packer::after_loss(&lost), PageSet::new());
    stage.log(0, Entry::Lost);
    stage.close(1_000);
    stage.put(0, "deny(r-3, 11.0.0.0/8)");
    stage.close(1_000);
    for (to, changes) in [(from, 0), (stage.now.minus_ms(1), 1)] {
        let keys = Counted { patterns: vec![stage.pattern("deny(_, _)")], resets: false };
        let request = CountRequest { head: stage.head(0), keys, from, to };
        let counts = count(&stage.cluster, &stage.nodes[0].pages, &request).unwrap();
        assert_eq!((counts.lost_until, counts.changes), (Some(lost.closed), changes));
    }
}

#[test]
fn a_log_whose_holders_have_all_retired_is_sought_at_those_who_took_it_over() {
    let mut stage = Stage::of(8, inquest_rules::STANDARD, &[]);
    let line = |stage: &Stage| -> Vec<_> {
        stage.cluster.rosters().duties().witness_line(id(0)).take(3).collect()
    };
    let holders = line(&stage);
    stage.amend(|roster| {
        holders.iter().for_each(|node| roster.nodes[node.index()].standing = Standing::Retired);
    });
    let (rosters, row) = (stage.cluster.rosters(), Row::new(stage.head(0), holders.clone()));
    let signers = stage.nodes.iter().map(|node| &node.signer);
    let seal = Seal::signed_by(signers, rosters, 1, stage.now, [row.clone()]);
    let seal = seal.certify(rosters).unwrap();
    let keepers = keepers(&stage.cluster, &seal, &row);
    assert!(line(&stage).iter().all(|new| !holders.contains(new) && keepers.contains(new)));
}

#[test]
fn a_reset_counts_only_if_it_retracts_a_message() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let from = stage.now;
    // The route goes from r-0 to r-1, and nothing stands in the other direction.
    stage.reset(0, 1);
    stage.reset(1, 0);
    stage.close(1_000);
    let resets = |node: usize| {
        let (keys, to) = (Counted { patterns: Vec::new(), resets: true }, stage.now.minus_ms(1));
        let request = CountRequest { head: stage.head(node), keys, from, to };
        count(&stage.cluster, &stage.nodes[node].pages, &request).unwrap().changes
    };
    assert_eq!([0, 1].map(resets), [0, 1]);
}
