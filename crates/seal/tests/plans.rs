//! What the plan makes of one log. Times are in seconds.
//!
//! The owner has closed a block each second from 101 on. The backup is from 110, the last seal from 130,
//! and the survey from 200. Of the eight nodes, all are restored and marked unless a case says otherwise.

mod fleet;

use std::ops::RangeInclusive;
use std::sync::Arc;

use fleet::{Fleet, changes, key, root};
use inquest_check::LostSpan;
use inquest_check::seal::{Row, Seal};
use inquest_log::{Head, Log, Packer, PageSet};
use inquest_roster::{
    Format, Incarnation, LogEnds, NodeId, NotedHead, Roster, Rosters, Signed, Signer, Standing,
    Time,
};
use inquest_seal::recovery::{
    Inventory, Link, LogCopy, Orders, Plan, PlanError, Survey, inherited_doubts, plan,
};
use inquest_seal::{Conflict, Ledger, Mark, Rollback, Sealing};

const OWNER: NodeId = NodeId(0);
const WITNESS: usize = 1;
/// They keep no copy of the log.
const OTHERS: [usize; 2] = [5, 6];
const DAY: u64 = 86_400;

/// A name, what differs from the usual scene, when the era's head closed, and the doubts.
type Case = (&'static str, fn(&mut Scene), u64, &'static [(u64, u64)]);

#[test]
#[rustfmt::skip]
fn after_a_marked_restore_a_log_is_whole_only_if_its_end_is_known() {
    check(&[
        ("every disk is restored", |_| {}, 110, &[(110, 200)]),
        ("and nobody is named", |it| it.orders.restored.clear(), 110, &[(110, 200)]),
        ("a witness and another node kept theirs", |it| it.keep(&[WITNESS, 5], 130), 130, &[(130, 200)]),
        ("and saw the end, says the operator", |it| it.ended().keep(&[WITNESS, 5], 130), 130, &[]),
        ("one more seal may have been due by then", |it| { it.keep(&[WITNESS, 5], 130); it.orders.stopped = Some(at(132)) }, 130, &[(130, 200)]),
        ("so many did that no quorum could seal alone", |it| it.keep(&[WITNESS, 3, 4, 5, 6], 130), 130, &[]),
        ("one of two witnesses has more", |it| { it.keep(&[WITNESS], 130); it.nodes[WITNESS].as_mut().unwrap().sealing.seen = None; it.keep(&[2, 5], 128); it.orders.stopped = Some(at(128)) }, 128, &[]),
        ("a lone witness may hide later seals", |it| it.ended().keep(&[WITNESS], 130), 130, &[(130, 200)]),
        ("no keeper kept its disk", |it| it.ended().keep(&OTHERS, 130), 110, &[(110, 200)]),
        ("the owner kept its disk", |it| it.keep(&[0], 130), 130, &[]),
        ("the owner stopped early", |it| { it.keep(&[0], 120); it.keep(&OTHERS, 130) }, 120, &[]),
        ("the owner is away", |it| { it.away(0); it.keep(&[WITNESS], 130) }, 130, &[(130, 200)]),
        ("the witness stopped early", |it| { it.ended().keep(&[WITNESS], 120); it.keep(&OTHERS, 130) }, 120, &[(120, 200)]),
        ("no disk is newer than the backup", |it| { it.keep(&OTHERS, 110); it.orders.stopped = Some(at(110)) }, 110, &[(110, 200)]),
        ("nor are those of two witnesses", |it| { it.keep(&[WITNESS, 2], 110); it.orders.stopped = Some(at(110)) }, 110, &[(110, 200)]),
        ("but no quorum could seal without the survivors", |it| it.keep(&[3, 4, 5, 6, 7], 110), 110, &[]),
        ("the operator knows of later seals", |it| { it.keep(&[WITNESS, 5], 120); it.orders.stopped = Some(at(130)) }, 120, &[(120, 200)]),
        ("a note on another log shows no later seal", |it| { it.ended().keep(&[WITNESS, 5], 130); it.sign_notes(vec![(NodeId(7), at(130), None)]) }, 130, &[]),
        ("a table has a row that no keeper has", |it| it.keep_table(5, 130), 110, &[(110, 200)]),
        ("the keepers of a table's row are away", |it| { it.keep_table(5, 130); (0..4).for_each(|node| { it.keep(&[node], 110); it.nodes[node].as_mut().unwrap().copy = None }); it.away(0); it.away(WITNESS) }, 130, &[(130, 200)]),
        ("but others have an earlier copy", |it| { it.keep_table(5, 130); it.away(0); it.away(WITNESS) }, 110, &[(110, 200)]),
        ("a copy lacks its start", |it| { it.keep(&[WITNESS, 5], 130); it.copy(WITNESS).whole_from = 20 }, 110, &[(110, 200)]),
        ("and begins at a sealed head", |it| { it.keep(&[WITNESS, 5], 130); it.save_row(WITNESS, 120); it.copy(WITNESS).whole_from = 20 }, 110, &[(110, 200)]),
        ("but has a snapshot", |it| { it.keep(&[WITNESS, 5], 130); it.save_row(WITNESS, 120); it.copy(WITNESS).whole_from = 20; it.copy(WITNESS).has_snapshot = true }, 130, &[(130, 200)]),
        ("or another has the rest", |it| { it.keep(&[WITNESS, 5], 130); it.keep(&[2], 120); it.copy(WITNESS).whole_from = 20 }, 130, &[(130, 200)]),
    ]);
}

#[test]
fn a_stop_before_a_seal_or_a_noted_end_is_refused() {
    for is_noted in [false, true] {
        let mut scene = Scene::new();
        scene.keep(&[WITNESS, 5], if is_noted { 120 } else { 130 });
        scene.sign_notes(Vec::from_iter(is_noted.then_some((NodeId(7), at(130), None))));
        scene.orders.stopped = Some(at(120));
        assert_eq!(scene.plan().unwrap_err(), PlanError::SealedLater(at(130)));
    }
}

#[test]
#[rustfmt::skip]
fn after_an_unmarked_restore_every_log_is_in_doubt_from_the_backup() {
    fn backed_up(scene: &mut Scene, second: u64) -> &mut Scene {
        scene.orders.backup = Some(at(second));
        scene.unmarked()
    }
    check(&[
        ("its time is not known", |it| _ = it.unmarked(), 110, &[(0, 200)]),
        ("it is", |it| _ = backed_up(it, 110), 110, &[(106, 200)]),
        ("the disks are older than the operator says", |it| _ = backed_up(it, 180), 110, &[(106, 200)]),
        ("the owner kept its disk", |it| backed_up(it, 110).ended().keep(&[0, WITNESS], 130), 130, &[(106, 200)]),
        ("one named disk has no mark", |it| it.nodes[7].as_mut().unwrap().sealing.mark = None, 110, &[(0, 200)]),
        ("one is away", |it| it.nodes[7] = None, 110, &[(0, 200)]),
        ("nobody is named, but the notaries lack a seal", |it| { it.unmarked().orders.restored.clear(); it.keep(&[7], 130) }, 110, &[(0, 200)]),
        ("the marks came after it", |it| { it.orders.backup = Some(at(110)); it.marked(Mark::Lifted) }, 110, &[(106, 200)]),
    ]);
}

#[test]
fn names_that_cannot_have_cost_a_seal_are_refused() {
    let mut scene = Scene::new();
    scene.go_on(110, &[150..=190]);
    scene.nodes[7] = Some(scene.node(7, &scene.latest, 170, false));
    scene.orders.restored = [NodeId(7)].into();
    assert_eq!(scene.plan().unwrap_err(), PlanError::TooFewNames);
}

#[test]
#[rustfmt::skip]
fn a_former_key_vouches_for_nothing() {
    fn kept(scene: &mut Scene) -> &mut Scene {
        scene.ended().keep(&[WITNESS, 5], 130);
        changes::rotate(&mut scene.fleet, OWNER);
        scene
    }
    check(&[
        ("a tail alone", |it| _ = kept(it), 110, &[(110, 200)]),
        ("a trusted tail", |it| _ = kept(it).orders.trusted_tails.insert(OWNER), 130, &[]),
        ("a saved row", |it| kept(it).save_row(WITNESS, 125), 125, &[(125, 200)]),
        ("a noted head", |it| kept(it).note(WITNESS, 124), 124, &[(124, 200)]),
        ("a quarantined key", |it| { it.keep(&[WITNESS, 5], 130); changes::set_standing(&mut it.fleet, OWNER, Standing::Quarantined) }, 110, &[(110, 200)]),
        ("one row from former notaries", |it| { kept(it).save_row(WITNESS, 125); it.rotate_all() }, 110, &[(110, 200)]),
        ("two such rows", |it| { kept(it).save_row(WITNESS, 125); it.keep(&[2], 123); it.save_row(2, 122); it.rotate_all() }, 122, &[(122, 200)]),
    ]);
}

#[test]
#[rustfmt::skip]
fn a_second_history_stays_and_the_first_is_a_doubt() {
    check(&[
        ("nobody knows of the first", |it| it.go_on(110, &[150..=190]), 190, &[(0, 200)]),
        ("the fleet was founded anew", |it| it.go_on(0, &[150..=190]), 190, &[(0, 200)]),
        ("the operator knows when sealing stopped", |it| { it.go_on(110, &[150..=160, 170..=190]); it.orders.stopped = Some(at(130)) }, 190, &[(0, 200)]),
        ("the backup is from after the first restart", |it| { it.go_on(110, &[150..=160, 170..=190]); it.restart_all(); it.orders.backup = Some(at(159)) }, 190, &[(155, 200)]),
        ("a witness has the first", |it| { it.go_on(110, &[150..=190]); it.come_late(&[WITNESS, 5]) }, 190, &[(0, 200)]),
        ("and shows an earlier fork than the operator says", |it| { it.go_on(110, &[150..=190]); it.come_late(&[WITNESS, 5]); it.save_row(WITNESS, 130); it.restart_all(); it.orders.backup = Some(at(159)) }, 190, &[(110, 130), (155, 200)]),
        ("nobody is named", |it| { it.go_on(110, &[150..=190]); it.come_late(&OTHERS); it.orders.restored.clear() }, 190, &[(0, 200)]),
        ("every disk has been marked since", |it| { it.go_on(110, &[150..=190]); it.marked(Mark::Restored); it.come_late(&OTHERS) }, 190, &[(0, 200)]),
        ("clocks were behind", |it| { it.go_on(110, &[113..=190]); it.come_late(&OTHERS) }, 190, &[(0, 200)]),
        ("the first even ends later", |it| { it.go_on(110, &[113..=120]); it.keep(&[WITNESS, 5], 130) }, 120, &[(0, 200)]),
        ("a retired owner sealed alone", |it| { it.go_on(0, &[150..=160]); (1..8).for_each(|node| it.keep_table(node, 130)); it.rotate_all(); changes::set_standing(&mut it.fleet, OWNER, Standing::Retired); it.orders.backup = Some(at(0)) }, 130, &[(0, 200)]),
        ("a liar hides its fork", |it| { it.go_on(104, &[105..=190]); it.come_late(&[WITNESS, 5]); it.copy(0).restarts = vec![span(129, 131)] }, 190, &[(0, 200)]),
    ]);
}

#[test]
#[rustfmt::skip]
fn an_unlinked_row_is_a_doubt_unless_it_is_past_the_present_retention() {
    /// The keepers have only recent blocks, and one notary a table from 40 days ago.
    fn unlinked(scene: &mut Scene) -> &mut Scene {
        scene.go_on(130, &[40 * DAY..=40 * DAY + 9]);
        scene.now = at(40 * DAY + 10);
        scene.orders.restored.clear();
        scene.nodes.iter_mut().flatten().for_each(|it| (it.sealing, it.expired) = (Sealing::default(), 31));
        scene.nodes[6] = Some(scene.node(6, &scene.first.clone(), 110, true));
        scene.marked(Mark::Restored);
        scene
    }
    const END: u64 = 40 * DAY + 9;
    check(&[
        ("the blocks after it have expired", |it| _ = unlinked(it), END, &[(END, END + 1)]),
        ("the retention was raised", |it| unlinked(it).fleet.sign_roster(|it| it.timing.retention_ms *= 10), END, &[(0, 110), (END, END + 1)]),
    ]);
}

#[test]
#[rustfmt::skip]
fn a_later_era_keeps_the_doubts_that_no_late_disk_has_filled() {
    check(&[
        ("the clocks have leapt", |it| { it.recover(); it.now = at(400 * DAY) }, 110, &[(110, 200)]),
        ("its owner was retired after the backup", |it| { it.sign_notes(vec![(OWNER, at(130), None)]); changes::set_standing(&mut it.fleet, OWNER, Standing::Retired); it.recover() }, 110, &[(110, 200)]),
        ("nothing has turned up", |it| it.recover(), 110, &[(110, 200)]),
        ("a late disk shows a later end", |it| { it.away(7); it.keep(&OTHERS, 110); it.recover(); it.keep_late(7) }, 110, &[(110, 200)]),
        ("clocks were behind", |it| { it.go_on(110, &[113..=120]); it.away(7); it.now = at(121); it.recover(); it.keep_late(7) }, 120, &[(0, 133)]),
        ("the only keeper withholds it, and is stopped", |it| { it.keep(&[WITNESS, 5], 130); it.recover(); it.away(WITNESS); it.nodes[0].as_mut().unwrap().sealing.lacks_sealed_log = true }, 110, &[(110, 300)]),
        ("a witness has, and the owner can fetch it", |it| { it.recover(); it.keep(&[WITNESS], 130) }, 110, &[(110, 200)]),
        ("what it has went on from the backup", |it| { it.unmarked().orders.backup = Some(at(110)); it.recover(); it.away(0); it.first = it.first.grown(&it.founded, 110, &[150..=160]); it.keep(&[WITNESS], 160) }, 160, &[(106, 200)]),
        ("a witness has, and the owner is gone", |it| { it.recover(); it.away(0); it.keep(&[WITNESS], 130) }, 130, &[(130, 200)]),
        ("but the restore had no marks", |it| { it.unmarked().orders.backup = Some(at(110)); it.recover(); it.away(0); it.keep(&[WITNESS], 130) }, 130, &[(106, 200)]),
    ]);
}

#[test]
fn a_node_that_was_added_after_the_backup_is_not_in_doubt_before_it() {
    let doubted_from = |change: fn(&mut Scene)| {
        let mut scene = Scene::new();
        changes::add(&mut scene.fleet);
        change(&mut scene);
        let doubts = scene.plan().unwrap().doubts;
        doubts.iter().filter(|it| it.node == NodeId(8)).map(|it| it.from).min().unwrap()
    };
    assert!((at(100)..at(110)).contains(&doubted_from(|_| {})));
    assert!((at(100)..at(110)).contains(&doubted_from(Scene::recover)));
    // Another history may have had it at any time.
    assert_eq!(doubted_from(|it| _ = it.unmarked()), at(0));
}

#[test]
fn every_branch_that_a_trusted_tail_could_bring_is_listed() {
    let mut scene = Scene::new();
    let other = scene.first.grown(&scene.founded, 112, &[115..=120]);
    scene.keep(&[WITNESS, 5], 130);
    scene.keep(&[2], 125);
    scene.keep(&[3], 110);
    scene.nodes[3] =
        Some(Node { sealing: Sealing::default(), ..scene.node(3, &other, 120, false) });
    changes::rotate(&mut scene.fleet, OWNER);
    let plan = scene.plan().unwrap();
    let tails = plan.logs[0].untrusted.iter().map(|(keeper, tail)| (keeper.0, tail.body.closed));
    assert_eq!(tails.collect::<Vec<_>>(), [(1, at(130)), (3, at(120))]);
}

#[test]
fn a_liar_moves_neither_the_time_nor_the_height_of_an_era() {
    let mut scene = Scene::new();
    scene.rotate_all();
    let honest = scene.plan().unwrap().era;
    let seen = scene.seal(&scene.first, 9_000_000, 9_000_000).excerpt(NodeId(5));
    scene.nodes[5].as_mut().unwrap().sealing.seen = Some(Arc::new(seen));
    assert_eq!(scene.plan().unwrap().era, honest);
}

#[test]
fn an_era_needs_a_quorum_of_its_notaries() {
    let mut scene = Scene::new();
    (0..3).for_each(|node| scene.away(node));
    assert_eq!(scene.plan().unwrap_err(), PlanError::NoQuorum { answered: 4, quorum: 5 });
}

#[test]
#[rustfmt::skip]
fn doubts_go_by_the_operators_clock_if_that_is_later() {
    check(&[
        ("it is later", |it| it.orders.clock = Some(at(900)), 110, &[(110, 900)]),
        ("it is earlier", |it| it.orders.clock = Some(at(150)), 110, &[(110, 200)]),
        ("`stopped` is in its future", |it| (it.orders.clock, it.orders.stopped) = (Some(at(200)), Some(at(9 * DAY))), 110, &[(110, 200)]),
        ("but it is known to be behind", |it| (it.orders.clock, it.orders.stopped) = (Some(at(50)), Some(at(500))), 110, &[(110, 500)]),
        ("the end is known", |it| (it.orders.clock, it.orders.stopped) = (Some(at(9 * DAY)), Some(at(500))), 110, &[(110, 500)]),
    ]);
}

#[test]
fn a_clock_before_the_backup_or_days_after_the_fleets_dates_no_doubt() {
    for clock in [at(50), at(9 * DAY)] {
        let mut scene = Scene::new();
        scene.orders.clock = Some(clock);
        assert_eq!(scene.plan().unwrap_err(), PlanError::Undated { clock, cluster: at(200) });
    }
}

#[test]
fn the_proof_of_an_earlier_rollback_becomes_a_doubt() {
    let mut scene = Scene::new();
    scene.go_on(110, &[150..=190]);
    scene.come_late(&[5]);
    let sealing = &mut scene.nodes[5].as_mut().unwrap().sealing;
    let [lost, later] = sealing.conflict.take().unwrap().0.clone();
    sealing.rollbacks.push(Arc::new(Rollback { lost, later }));
    let doubts = inherited_doubts(&scene.survey());
    assert_eq!((doubts[0].node, doubts[0].from, doubts[0].until), (OWNER, at(110), at(150)));
}

fn check(cases: &[Case]) {
    let wrong = cases.iter().filter_map(|&(name, change, head, doubts)| {
        let mut scene = Scene::new();
        change(&mut scene);
        let plan = scene.plan().unwrap();
        let own = plan.doubts.iter().filter(|it| it.node == OWNER);
        let own: Vec<_> = own.map(|it| (it.from.0 / 1_000, it.until.0 / 1_000)).collect();
        let closed = plan.ledger.seal.table.row(OWNER).map(|row| row.head.body.closed.0 / 1_000);
        (closed != Some(head) || own != doubts).then(|| format!("{name}: {closed:?}, {own:?}"))
    });
    assert_eq!(wrong.collect::<Vec<_>>(), [""; 0]);
}

struct Scene {
    /// Only for its rosters.
    fleet: Fleet,
    founded: Rosters,
    first: Branch,
    /// The latest branch that the owner has written.
    latest: Branch,
    nodes: Vec<Option<Node>>,
    orders: Orders,
    now: Time,
}

#[derive(Clone)]
struct Branch {
    pages: PageSet,
    /// After each block.
    heads: Vec<(Signed<Head>, Packer)>,
    restarts: Vec<LostSpan>,
}

struct Node {
    sealing: Sealing,
    copy: Option<LogCopy>,
    pages: PageSet,
    /// How many blocks it has deleted.
    expired: u64,
}

impl Branch {
    /// Goes on from `fork`, with a new incarnation for each run.
    fn grown(&self, rosters: &Rosters, fork: u64, runs: &[RangeInclusive<u64>]) -> Self {
        let mut branch = self.clone();
        branch.heads.retain(|(head, _)| head.body.closed <= at(fork));
        for run in runs {
            let signer =
                Signer::new(key(OWNER), rosters, OWNER, Incarnation(run.start().to_le_bytes()));
            let last = branch.heads.last();
            let mut packer = last.map_or_else(Packer::new, |(_, packer)| packer.clone());
            branch.restarts.extend(
                last.map(|(it, _)| LostSpan { from: it.body.closed, until: at(*run.start()) }),
            );
            for second in run.clone() {
                let block = packer.close(at(second), signer.incarnation, 0);
                branch.heads.push((signer.sign(block.head), packer.clone()));
                branch.pages.extend(block.pages);
            }
        }
        branch
    }

    fn head_by(&self, second: u64) -> &Signed<Head> {
        &self.heads.iter().rfind(|(head, _)| head.body.closed <= at(second)).unwrap().0
    }
}

impl Scene {
    fn new() -> Self {
        let fleet = Fleet::new(8, 0);
        let founded = fleet.rosters.clone();
        let empty = Branch { pages: PageSet::new(), heads: Vec::new(), restarts: Vec::new() };
        let first = empty.grown(&founded, 0, &[101..=130]);
        let orders = Orders { restored: founded.latest().active().collect(), ..Orders::default() };
        let mut scene = Self {
            fleet,
            founded,
            latest: first.clone(),
            first,
            nodes: Vec::new(),
            orders,
            now: at(200),
        };
        scene.nodes = (0..8).map(|node| Some(scene.node(node, &scene.first, 110, true))).collect();
        scene.marked(Mark::Restored);
        scene
    }

    fn marked(&mut self, mark: Mark) {
        self.nodes.iter_mut().flatten().for_each(|it| it.sealing.mark = Some(mark));
    }

    fn unmarked(&mut self) -> &mut Self {
        self.nodes.iter_mut().flatten().for_each(|it| it.sealing.mark = None);
        self
    }

    /// As it was at that second of a history with one seal for each block.
    fn node(&self, node: usize, branch: &Branch, second: u64, has_table: bool) -> Node {
        let (tail, restarts) = (branch.head_by(second).clone(), branch.restarts.clone());
        let seal = Arc::new(self.seal(branch, tail.body.blocks, second));
        let peaks = Log::new(&tail.body, &branch.pages).extension(tail.body.blocks).unwrap();
        let sealing = Sealing {
            seen: Some(Arc::new(seal.excerpt(NodeId(node as u16)))),
            ledger: has_table.then(|| {
                Arc::new(Ledger {
                    seal,
                    peaks: [(OWNER, peaks.into())].into(),
                    notes: Default::default(),
                })
            }),
            ..Sealing::default()
        };
        let copy = LogCopy {
            tail,
            whole_from: 0,
            has_snapshot: false,
            rows: Vec::new(),
            noted: Vec::new(),
            restarts,
        };
        Node { sealing, copy: (node < 4).then_some(copy), pages: branch.pages.clone(), expired: 0 }
    }

    fn seal(&self, branch: &Branch, height: u64, second: u64) -> Seal {
        let signer = |node| Signer::new(key(node), &self.founded, node, Incarnation::default());
        let signers: Vec<_> = self.founded.latest().active().map(signer).collect();
        let row = Row::new(branch.head_by(second).clone(), Vec::new());
        Seal::signed_by(&signers, &self.founded, height, at(second), [row])
    }

    /// These nodes were not restored, and stopped at that second.
    fn keep(&mut self, nodes: &[usize], second: u64) {
        for &node in nodes {
            self.away(node);
            self.nodes[node] = Some(self.node(node, &self.first, second, false));
        }
    }

    /// The last survey has missed it, and it saw the last seal.
    fn keep_late(&mut self, node: usize) {
        self.keep(&[node], 130);
        let sealing = &mut self.nodes[node].as_mut().unwrap().sealing;
        sealing.late = sealing.seen.clone();
    }

    /// The operator knows that the seal of 130 was the last.
    fn ended(&mut self) -> &mut Self {
        self.orders.stopped = Some(at(130));
        self
    }

    fn keep_table(&mut self, node: usize, second: u64) {
        self.away(node);
        self.nodes[node] = Some(self.node(node, &self.first, second, true));
    }

    fn away(&mut self, node: usize) {
        self.orders.restored.remove(&NodeId(node as u16));
        self.nodes[node] = None;
    }

    /// The whole fleet seals a second history.
    fn go_on(&mut self, fork: u64, runs: &[RangeInclusive<u64>]) {
        self.latest = self.first.grown(&self.founded, fork, runs);
        for index in 0..8 {
            let mut node = self.node(index, &self.latest, *runs[runs.len() - 1].end(), true);
            node.sealing.has_advanced = true;
            self.nodes[index] = Some(node);
        }
    }

    fn restart_all(&mut self) {
        self.nodes.iter_mut().flatten().for_each(|it| it.sealing.has_advanced = false);
    }

    /// These nodes saw the end of the first history, and have now seen the second.
    fn come_late(&mut self, nodes: &[usize]) {
        let early = self.seal(&self.latest, 20, 155);
        for &node in nodes {
            let seen = self.nodes[node].as_mut().unwrap().sealing.seen.take();
            self.keep(&[node], 130);
            let sealing = &mut self.nodes[node].as_mut().unwrap().sealing;
            let lost = std::mem::replace(&mut sealing.seen, seen).unwrap();
            let later = Arc::new(early.excerpt(lost.node));
            sealing.conflict = Some(Arc::new(Conflict([lost, later])));
        }
    }

    fn copy(&mut self, keeper: usize) -> &mut LogCopy {
        self.nodes[keeper].as_mut().unwrap().copy.as_mut().unwrap()
    }

    fn save_row(&mut self, keeper: usize, second: u64) {
        let row = self.seal(&self.first, second - 100, second).excerpt(OWNER);
        self.copy(keeper).rows.push(Arc::new(row));
    }

    fn note(&mut self, keeper: usize, second: u64) {
        let head = self.first.head_by(second).clone();
        self.sign_notes(vec![(OWNER, at(second), Some(NotedHead::of(&head)))]);
        self.copy(keeper).noted.push(head);
    }

    fn sign_notes(&mut self, ends: LogEnds) {
        let rosters = &mut self.fleet.rosters;
        let next = Roster { version: rosters.latest().version + 1, ..rosters.latest().clone() };
        *rosters = rosters.extended_noting(Format::LATEST, &root(), next, ends).unwrap();
    }

    fn rotate_all(&mut self) {
        (0..8).for_each(|node| changes::rotate(&mut self.fleet, NodeId(node)));
    }

    /// Begins an era that seals nothing. The next survey is at 300.
    fn recover(&mut self) {
        let (Plan { era, doubts, notes, ledger, .. }, rosters) =
            (self.plan().unwrap(), &mut self.fleet.rosters);
        *rosters = rosters.extended_recovering(&root(), Some(era), doubts, notes).unwrap();
        for Node { sealing, .. } in self.nodes.iter_mut().flatten() {
            (sealing.ledger, sealing.mark) =
                (Some(ledger.clone()), sealing.mark.and(Some(Mark::Voting)));
        }
        (self.orders, self.now) = (Orders::default(), at(300));
    }

    fn plan(&self) -> Result<Plan, PlanError> {
        plan(&self.survey(), &self.orders)
    }

    fn survey(&self) -> Survey {
        let mut survey = Survey::new(&self.fleet.rosters);
        for (id, node) in
            (0..).zip(&self.nodes).filter_map(|(id, it)| Some((NodeId(id), it.as_ref()?)))
        {
            let (sealing, copies) = (node.sealing.clone(), Vec::from_iter(node.copy.clone()));
            survey.add(id, Inventory { clock: self.now, sealing, copies });
        }
        while let Some((keeper, links)) = survey.links().pop_first() {
            let Node { pages, expired, .. } = self.nodes[keeper.index()].as_ref().unwrap();
            let link = |it: &Link| {
                Log::new(&it.head, pages).extension(it.from).ok().filter(|_| it.from >= *expired)
            };
            survey.add_links(keeper, &links, links.iter().map(link).collect());
        }
        survey
    }
}

fn at(second: u64) -> Time {
    Time(second * 1_000)
}

fn span(from: u64, until: u64) -> LostSpan {
    LostSpan { from: at(from), until: at(until) }
}
