//! Admitted losses on their way into the seal.

mod fleet;

use fleet::{Fleet, Lie, changes, key, seeds};
use inquest_check::seal::{LossKind, Row, SealedLoss};
use inquest_roster::{Format, Incarnation, NodeId, Signer, Time, decode, encode};
use inquest_seal::{Admission, Message};

const OWNER: NodeId = NodeId(1);

#[test]
fn no_head_after_a_loss_is_sealed_without_it_even_if_the_leader_leaves_it_out() {
    for seed in seeds(4) {
        let mut fleet = Fleet::healthy(20, seed);
        let (leader, now) = (fleet.leader(), fleet.now());
        fleet.machine(leader).lie = (seed % 2 == 1).then_some(Lie::LeavesOutLosses);
        fleet.machine(OWNER).admit(now, loss(now));
        fleet.run_until(15_000, |it| it.promises.closed(OWNER) > now);
        assert!(row(&fleet).shows(&loss(now)), "seed {seed}");
        assert_eq!(fleet.leader() != leader, seed % 2 == 1, "seed {seed}");

        fleet.machines.iter_mut().for_each(|machine| machine.crash());
        let height = fleet.promises.height();
        fleet.start_all();
        fleet.run_until(15_000, |it| it.promises.height() > height);
        assert_eq!(row(&fleet).lost, [loss(now)], "seed {seed}");
    }
}

#[test]
fn a_loss_waits_for_the_third_roster_format_and_holds_up_no_head_until_then() {
    let mut fleet = Fleet::in_format(Format::Second, 7, 1, 0);
    fleet.start_all();
    let now = fleet.now();
    fleet.machine(OWNER).admit(now, loss(now));
    fleet.run_until(5_000, Fleet::is_healthy);
    tell_each_notary(&mut fleet, |_| loss(now));
    assert!(fleet.run(10_000) < 5_000 && fleet.is_healthy() && row(&fleet).lost.is_empty());
    fleet.change_roster(|_| {});
    fleet.run_until(10_000, |it| row(it).shows(&loss(now)));
}

#[test]
fn a_loss_in_the_future_or_under_a_replaced_key_is_not_sealed() {
    let mut fleet = Fleet::healthy(7, 1);
    let now = fleet.now();
    tell_each_notary(&mut fleet, |_| loss(now.plus_ms(3_600_000)));
    fleet.run(3_000);
    changes::rotate(&mut fleet, OWNER);
    fleet.start(OWNER);
    changes::assert_settles(&mut fleet);
    tell_each_notary(&mut fleet, |_| loss(now));
    assert!(fleet.run(10_000) < 5_000 && row(&fleet).lost.is_empty());
}

#[test]
fn a_liar_that_tells_each_notary_another_loss_unseats_no_leader() {
    let mut fleet = Fleet::healthy(20, 1);
    let leader = fleet.leader();
    for _ in 0..60 {
        let now = fleet.now();
        tell_each_notary(&mut fleet, |notary| loss(now.minus_ms(10 * u64::from(notary.0))));
        assert!(fleet.run(500) < 5_000 && fleet.leader() == leader);
    }
    assert_eq!(row(&fleet).lost.len(), SealedLoss::MAX_IN_ROW);
}

#[test]
fn a_row_without_losses_is_encoded_as_its_other_fields() {
    let mut row = row(&Fleet::healthy(4, 1));
    row.late.push((Time(1), Time(2)));
    assert_eq!(encode(&row), encode(&(&row.head, &row.holders, row.holders_since, &row.late)));
    let whole = row.clone();
    row.admit(loss(Time(9)));
    let rows = [whole.clone(), row, whole];
    assert_eq!(decode(&encode(&rows)), Ok(rows));
}

fn loss(until: Time) -> SealedLoss {
    SealedLoss { kind: LossKind::Writes, from: until.minus_ms(5), until, blocks: (0, 0) }
}

fn row(fleet: &Fleet) -> Row {
    fleet.promises.latest().table.row(OWNER).unwrap().clone()
}

/// Under the owner's first key.
fn tell_each_notary(fleet: &mut Fleet, loss: impl Fn(NodeId) -> SealedLoss) {
    let signer =
        Signer::new(key(OWNER), &fleet.rosters.up_to(0).unwrap(), OWNER, Incarnation::default());
    for notary in fleet.notaries() {
        fleet.send(OWNER, &[notary], &Message::Admit(signer.sign(Admission(vec![loss(notary)]))));
    }
}
