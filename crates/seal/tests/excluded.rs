//! The row of an excluded node, after the notaries have lost it. Its key may be a thief's by then.

mod fleet;

use std::sync::Arc;

use fleet::{Fleet, changes};
use inquest_log::Head;
use inquest_roster::{NodeId, Signed, Standing};
use inquest_seal::recovery::Orders;
use inquest_seal::{Message, Report, Saved};

struct Scene {
    fleet: Fleet,
    node: NodeId,
    wiped: Vec<NodeId>,
    /// The head that was sealed last, and one that never was.
    sealed: Signed<Head>,
    tail: Arc<Report>,
}

#[test]
fn an_excluded_node_gets_back_its_last_row_and_no_later_head() {
    for standing in [Standing::Retired, Standing::Quarantined] {
        let mut scene = Scene::new(standing);
        scene.start_notaries();
        scene.assert_the_last_row_returns();
    }
}

#[test]
fn no_unsealed_tail_is_sealed_once_new_keys_have_voided_the_proof() {
    let mut scene = Scene::new(Standing::Retired);
    scene.wiped.iter().for_each(|&notary| changes::rotate(&mut scene.fleet, notary));
    changes::spread(&mut scene.fleet, 1.0);
    let proof = scene.fleet.machine(scene.node).last_row.clone().unwrap();
    assert!(!proof.has_correct_signer(&scene.fleet.rosters));
    scene.start_notaries();
    scene.assert_the_last_row_returns();
}

#[test]
fn a_log_without_a_saved_row_is_a_doubt_until_its_tail_is_trusted() {
    let mut scene = Scene::new(Standing::Retired);
    scene.fleet.machine(scene.node).last_row = None;
    scene.start_notaries();
    scene.fleet.run_until(10_000, Fleet::is_halted);
    let plan = scene.fleet.recover(&scene.wiped);
    let log = &plan.logs[scene.node.index()];
    assert!(scene.head().is_none() && log.doubts[0].from.0 == 0);
    assert_eq!(log.untrusted.first().map(|(_, tail)| tail), Some(&scene.tail.head));

    let plan =
        scene.fleet.recover_by(&Orders { trusted_tails: [scene.node].into(), ..Orders::default() });
    assert_eq!(scene.head(), Some(&scene.tail.head));
    assert!(
        plan.doubts.iter().all(|it| it.from >= scene.tail.head.body.closed),
        "{:?}",
        plan.doubts
    );
}

impl Scene {
    /// Every node that has had a seat is down, on an empty disk.
    fn new(standing: Standing) -> Self {
        let mut fleet = Fleet::healthy(20, 0);
        let mut wiped = fleet.notaries();
        let node = (0..20).map(NodeId).find(|it| !wiped.contains(it)).unwrap();
        fleet.machine(node).crash();
        fleet.run(4_000);
        let tail = fleet.machine(node).last_report();
        changes::set_standing(&mut fleet, node, standing);
        changes::assert_settles(&mut fleet);
        let excerpt = fleet.promises.latest().excerpt(node);
        let sealed = excerpt.row.clone().unwrap().head;
        fleet.machine(node).last_row = Some(Arc::new(excerpt));
        wiped.extend(fleet.notaries());
        wiped.sort_unstable();
        wiped.dedup();
        fleet.crash_after_a_seal(&wiped);
        wiped.iter().for_each(|&notary| fleet.machine(notary).disk = Saved::default());
        fleet.promises.rows_may_go_back = true;
        Self { fleet, node, wiped, sealed, tail }
    }

    fn start_notaries(&mut self) {
        self.wiped.iter().for_each(|&notary| self.fleet.start(notary));
    }

    fn head(&self) -> Option<&Signed<Head>> {
        self.fleet.promises.latest().table.row(self.node).map(|row| &row.head)
    }

    /// Afterwards a lying notary offers the tail in every way.
    fn assert_the_last_row_returns(&mut self) {
        self.fleet.run_until(10_000, Fleet::is_halted);
        assert_eq!(self.fleet.recover_at_the_end(&self.wiped).doubts, []);
        let (notaries, leaders) = (self.fleet.notaries(), self.fleet.promises.proposers.len());
        let tail = || self.tail.clone();
        for offer in
            [Message::Report(tail()), Message::Forward(vec![tail()]), Message::Overlooked(tail())]
        {
            self.fleet.send(notaries[0], &notaries, &offer);
        }
        assert!(self.fleet.run(20_000) < 5_000);
        assert_eq!(self.fleet.promises.proposers.len(), leaders, "a leader has failed");
        assert_eq!(self.head(), Some(&self.sealed));
    }
}
