//! Faults that leave a confirmed write one sound copy, or take its node away.
//!
//! They roll back notaries and change the roster, which the judges of a usual run do not allow for.
//! So each is judged here: every confirmed write is in the sealed log or, if it has no copy left, in
//! an admitted gap. And nobody is called a liar.

mod absent;
mod choices;
mod clocks;
mod cold;
mod copied;
mod doubts;
mod fleet_notes;
mod histories;
mod holes;
mod late_writes;
mod left_branches;
mod mixes;
mod notaries;
mod operator;
mod pages;
mod readmission;
mod rebuilt;
mod remnants;
mod replaced;
mod restored;
mod silent;
mod survivals;

use std::collections::BTreeSet;
use std::ops::Range;

use inquest_check::{FaultKind, LostSpan};
use inquest_log::{Log, Packer};
use inquest_net::Change;
use inquest_roster::{COPIES, NodeId, Signer, Standing, Time};
use inquest_seal::expiry_ms;
use inquest_store::{Label, SEGMENT_BLOCKS, Shelf, SignedBlock};
use rand::Rng;
use rand::seq::SliceRandom;

use super::plan::{Action, Plan, Stop};
use super::setup;
use super::truth::sealed_records;
use super::world::World;
use crate::cluster::node_id;
use crate::seeded;
use crate::topology::Topology;

/// Any four neighbours leave a quorum of the notaries.
const NODES: usize = 16;
const RECOVERY_MS: u64 = 60_000;
/// The grace of a head, and the age of the last seal on a disk.
const BACKUP_MARGIN_MS: u64 = 4_500;

type Fault = fn(&mut Trial);

struct Trial {
    world: World,
    owner: NodeId,
    /// How many confirmed writes are too old to be in the log still.
    expired: usize,
    /// Drops of confirmed writes, which a restored write must not undo.
    dropped: Vec<String>,
    /// Whether the operator runs `recover` after a restore, without being told to by `status`.
    declares_restores: bool,
    /// Whether the operator knows when sealing ended, and gives that as `--stopped`.
    declares_the_stop: bool,
    stopped: Option<Time>,
    /// Whether the operator gives the time of the backup as `--backup`.
    declares_the_backup: bool,
    /// The nodes whose former keys the operator knows that no thief had.
    trusted_tails: BTreeSet<NodeId>,
}

#[test]
fn no_confirmed_write_is_lost_while_it_has_one_sound_copy() {
    seeds("INQUEST_LOSSES", 0..2).for_each(|seed| Trial::new(seed).suffer_all());
}

#[test]
fn no_confirmed_write_is_lost_if_the_operator_recovers_only_when_status_says_so() {
    seeds("INQUEST_LOSSES", 0..2).for_each(|seed| Trial::new(seed).undeclared().suffer_all());
}

#[test]
fn no_confirmed_write_is_lost_in_a_log_whose_first_blocks_have_expired() {
    let mut trial = Trial::new(3);
    trial.age();
    // Every node loses its last seal, so the next has no row for the log.
    for node in trial.world.nodes() {
        trial.world.act(Action::Stop(node, Stop::Kill));
        let folder = trial.world.host(node).disk.folder().subfolder("notary").unwrap();
        folder.list().unwrap().iter().for_each(|file| folder.remove(file).unwrap());
    }
    trial.run(1_000);
    trial.world.history.seals.clear();
    trial.recover();
    trial.confirm_writes();
    trial.suffer_all();
}

/// The other nodes run on, and one of them keeps a copy of each log.
#[test]
fn notaries_on_old_or_empty_disks_seal_no_height_twice_and_lose_nothing() {
    for (seed, stop) in [(4, Stop::MarkedRestore), (5, Stop::Wipe)] {
        let mut trial = Trial::new(seed);
        trial.declares_the_stop = true;
        let notaries = trial.world.cluster.rosters().duties().notaries().to_vec();
        trial.back_up_all();
        trial.confirm_writes();
        trial.run(20_300);
        trial.note_the_stop();
        notaries.iter().for_each(|&notary| trial.world.act(Action::Stop(notary, stop)));
        trial.run(1_000);
        trial.recover();
        trial.confirm_writes();
        trial.assert_nothing_is_lost();
        let history = &trial.world.history;
        let horizons = history.seals.values().map(|(_, seal)| seal.horizon());
        assert!(history.forks.is_empty() && horizons.is_sorted());
        trial.assert_no_gaps();
    }
}

/// As after a restore from yesterday's backup. The writes are at the far end of the branch.
#[test]
fn a_spare_keeps_and_gives_back_a_history_that_is_too_long_to_set_aside() {
    let mut trial = Trial::new(6);
    let (spare, owner) = (trial.back_up_before_a_spare(), trial.owner);
    trial.confirm_writes();
    trial.world.nodes().for_each(|node| trial.world.act(Action::Stop(node, Stop::Kill)));

    let copy = Shelf::open(&trial.world.host(spare).disk.folder()).unwrap().log(owner).unwrap();
    let (first, key) = (copy.head().unwrap(), trial.world.host(owner).key.clone());
    let signer = Signer::new(key, trial.world.cluster.rosters(), owner, first.incarnation);
    let mut packer = Packer::resume(&Log::new(&first.body, &copy)).unwrap();
    for _ in 0..copy.room_aside() + 1_000 {
        let previous = packer.head();
        let block = packer.close(previous.closed.plus_ms(1), first.incarnation, 0);
        let label = Label { head: signer.sign(block.head), previous };
        copy.append(&SignedBlock { label, pages: block.pages }).unwrap();
    }
    trial.world.run_until(packer.head().closed);

    trial.restore_all_but(spare);
    trial.recover();
    trial.assert_nothing_is_lost();
    let copy = trial.world.host(spare).process.as_ref().unwrap().node.shelf.pages(owner).unwrap();
    assert!(copy.has(&first.body) && copy.has(&packer.head()));
}

#[test]
fn an_urgent_write_is_confirmed_without_waiting_for_the_next_seal() {
    let mut trial = Trial::new(8);
    for pause_ms in (0..40).map(|turn| turn * 37 % 900) {
        trial.run(pause_ms);
        let (began, wanted) = (trial.world.now, trial.world.history.confirmed.len() + 1);
        trial.write();
        trial.run(250);
        assert_eq!(trial.world.history.confirmed.len(), wanted, "the write of {began}");
    }
}

/// `VARIABLE=100..200` runs other seeds than the `usual` few.
pub(super) fn seeds(variable: &str, usual: Range<u64>) -> Range<u64> {
    let Ok(seeds) = std::env::var(variable) else { return usual };
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

impl Trial {
    fn new(seed: u64) -> Self {
        Self::choosing(seed, |_| node_id(seeded(seed, "owner", 0).random_range(0..NODES)))
    }

    fn choosing(seed: u64, owner: impl Fn(&mut World) -> NodeId) -> Self {
        Self::among(NODES, seed, owner)
    }

    fn among(nodes: usize, seed: u64, owner: impl Fn(&mut World) -> NodeId) -> Self {
        println!("seed {seed}");
        let names = (0..nodes).map(|index| format!("r-{index}")).collect();
        let topology = Topology { names, links: Vec::new() };
        let mut world =
            setup::world(seed, &Plan { topology, skews: Vec::new(), timeline: Vec::new() });
        let owner = owner(&mut world);
        world.host(owner).snapshot_floor = Some(64);
        let mut trial = Self {
            world,
            owner,
            expired: 0,
            dropped: Vec::new(),
            declares_restores: true,
            declares_the_stop: false,
            stopped: None,
            declares_the_backup: false,
            trusted_tails: BTreeSet::new(),
        };
        trial.recover();
        trial
    }

    fn undeclared(self) -> Self {
        Self { declares_restores: false, ..self }
    }

    fn with_backup_time(self) -> Self {
        Self { declares_the_backup: true, ..self }
    }

    fn suffer_all(&mut self) {
        let mut faults: [(&str, Fault); 4] = [
            ("a backup of all but a witness", Self::restore_all_but_a_witness),
            ("a backup of all but a spare", Self::restore_all_but_a_spare),
            ("a backup with clocks behind", Self::restore_with_clocks_behind),
            ("two lying witnesses", Self::lose_the_disk_beside_two_liars),
        ];
        faults.shuffle(&mut self.world.rng);
        for (name, fault) in faults {
            println!("{name}");
            fault(self);
            self.recover();
            self.assert_nothing_is_lost();
        }
        self.retire_while_overdue();
        self.assert_nothing_is_lost();
    }

    fn restore_all_but_a_witness(&mut self) {
        let late = self.witnesses()[self.world.rng.random_range(0..COPIES)];
        self.back_up_all();
        self.confirm_writes();
        self.restore_all_but(late);
    }

    /// The late witness is a notary. Its seal may be higher and later than any that the others make.
    fn restore_with_clocks_behind(&mut self) {
        let duties = self.world.cluster.rosters().duties();
        let late = self.witnesses().into_iter().find(|&node| duties.is_notary(node)).unwrap();
        self.back_up_all();
        self.confirm_writes();
        // The restored notaries may also have passed that seal by the time that it is shown.
        let ahead_ms = self.world.rng.random_range(0..2) * 40_000;
        self.run(ahead_ms);
        self.confirm_writes();
        self.world.act(Action::StepEveryClock(-3_600_000));
        self.restore_all_but(late);
        self.recover();
        self.world.act(Action::StepEveryClock(0));
    }

    /// The restored seal does not name the spare, so the node goes on before that is back.
    fn restore_all_but_a_spare(&mut self) {
        let spare = self.back_up_before_a_spare();
        let missing = self.confirm_writes().swap_remove(0);
        self.restore_all_but(spare);
        // This changes nothing yet, and has to outlast the disk all the same.
        self.drop_write(missing);
        self.world.act(Action::Stop(self.owner, Stop::Wipe));
    }

    fn back_up_before_a_spare(&mut self) -> NodeId {
        self.back_up_all();
        self.take_on_a_spare()
    }

    fn take_on_a_spare(&mut self) -> NodeId {
        let usual = self.witnesses();
        self.world.act(Action::Stop(usual[0], Stop::Kill));
        self.run(6_000);
        self.witnesses().into_iter().find(|node| !usual.contains(node)).unwrap()
    }

    /// They show their copies from before the writes, and the third witness is paused.
    fn lose_the_disk_beside_two_liars(&mut self) {
        let mut witnesses = self.witnesses();
        witnesses.shuffle(&mut self.world.rng);
        self.back_up_all();
        self.confirm_writes();
        self.write_while_cut_off();
        self.world.act(Action::Pause(witnesses[2], 15_000));
        self.world.act(Action::Stop(self.owner, Stop::Wipe));
        witnesses[..2].iter().for_each(|&liar| self.world.act(Action::Stop(liar, Stop::Restore)));
        self.world.heal();
    }

    fn retire_while_overdue(&mut self) {
        self.exclude_while_overdue(Standing::Retired);
    }

    fn exclude_while_overdue(&mut self, standing: Standing) {
        self.confirm_writes();
        self.write_while_cut_off();
        let owner = self.owner.index();
        self.world.amend(|roster| roster.nodes[owner].standing = standing);
        self.run(8_000);
        self.world.act(Action::Mend);
        self.run(8_000);
    }

    /// Until every copy of the log has lost its first file.
    fn age(&mut self) {
        self.world.amend(|it| (it.timing.retention_ms, it.timing.lookback_ms) = (10_000, 5_000));
        let (owner, mut keepers) = (self.owner, self.witnesses());
        keepers.push(owner);
        for present in (0..SEGMENT_BLOCKS + 500).map(|number| number % 2 == 0) {
            self.give("evict(old, t)", present);
            self.run(45);
        }
        self.run(80_000);
        // A start makes a node look at the seal.
        keepers.iter().for_each(|&node| self.world.act(Action::Stop(node, Stop::Kill)));
        self.recover();
        for keeper in keepers {
            let copy = self.world.host(keeper).process.as_ref().unwrap().node.shelf.pages(owner);
            assert_eq!(copy.unwrap().first(), Some(SEGMENT_BLOCKS));
        }
        self.expired = self.world.history.confirmed.len();
    }

    fn back_up_all(&mut self) {
        self.world.nodes().for_each(|node| self.world.act(Action::Backup(node)));
    }

    /// The late node stays down for a while.
    fn restore_all_but(&mut self, late: NodeId) {
        self.put_back_all_but(late, Stop::Restore);
    }

    fn put_back_all_but(&mut self, late: NodeId, stop: Stop) {
        self.world.act(Action::Stop(late, Stop::PowerLoss));
        let others = || (0..NODES).map(node_id).filter(|&node| node != late);
        others().for_each(|node| self.world.act(Action::Stop(node, stop)));
        self.run(1_000);
        self.world.history.seals.clear();
        others().for_each(|node| self.world.start(node));
        let absence_ms = self.world.rng.random_range(8_000..25_000);
        self.attend(absence_ms);
    }

    /// With its witnesses, which copy the writes.
    fn write_while_cut_off(&mut self) {
        let side = self.witnesses().into_iter().chain([self.owner]).collect();
        self.world.act(Action::Cut { side, one_way: false });
        self.run(2_000);
        self.write();
        self.run(2_000);
    }

    /// The first is at a node whose copies are all restored with the rest.
    fn confirm_writes(&mut self) -> Vec<String> {
        let (node, tuple) = (self.bystander(), format!("evict(gone, t{})", self.world.now.0));
        self.world.act(Action::Write { node, tuple, present: true });
        self.await_confirmation();
        let confirm = |_| {
            let tuple = self.write();
            self.await_confirmation();
            tuple
        };
        (0..4).map(confirm).collect()
    }

    fn write(&mut self) -> String {
        let tuple = format!("evict(kept, t{})", self.world.now.0);
        self.give(&tuple, true);
        tuple
    }

    fn drop_write(&mut self, text: String) {
        self.give(&text, false);
        self.await_confirmation();
        self.dropped.push(text);
    }

    fn give(&mut self, text: &str, present: bool) {
        let tuple = self.change(text, present);
        self.world.host(self.owner).application.write(vec![tuple], true);
        self.world.wake_application(self.owner);
    }

    fn change(&self, text: &str, present: bool) -> Change {
        let (program, roster) = (self.world.cluster.latest_program(), self.world.cluster.roster());
        Change { tuple: program.parse_key(text, roster).unwrap(), present }
    }

    #[track_caller]
    fn await_confirmation(&mut self) {
        let wanted = self.world.history.confirmed.len() + 1;
        self.wait(|world| world.history.confirmed.len() >= wanted);
    }

    #[track_caller]
    fn wait(&mut self, done: impl Fn(&World) -> bool) {
        let is_done = self.world.run_while_waiting(RECOVERY_MS, done);
        self.assert_done(is_done);
    }

    #[track_caller]
    fn assert_done(&self, is_done: bool) {
        let processes =
            self.world.hosts.iter().filter_map(|it| Some((it.me, it.process.as_ref()?)));
        let waits: Vec<_> = processes
            .filter_map(|(node, it)| Some((node, it.status.waiting_for.as_ref()?)))
            .collect();
        assert!(is_done, "{waits:?}");
    }

    fn run(&mut self, ms: u64) {
        self.world.run_until(self.world.now.plus_ms(ms));
    }

    fn bystander(&self) -> NodeId {
        node_id((self.owner.index() + NODES / 2) % NODES)
    }

    fn witnesses(&self) -> Vec<NodeId> {
        self.world.history.latest_seal().unwrap().row(self.owner).unwrap().holders.clone()
    }

    /// By the roster and the latest seal.
    fn admitted_spans(&self, node: NodeId) -> BTreeSet<LostSpan> {
        let doubts = self.world.cluster.rosters().doubts().iter().filter(|it| it.node == node);
        let row = self.world.history.latest_seal().and_then(|seal| seal.row(node));
        let lost = row.into_iter().flat_map(|row| &row.lost).map(|it| (it.from, it.until));
        let spans = doubts.map(|it| (it.from, it.until)).chain(lost);
        spans.map(|(from, until)| LostSpan { from, until }).collect()
    }

    /// The owner has a gap, and admits none before the `fork`. A doubt begins a few seconds before `--backup`.
    #[track_caller]
    fn assert_whole_before(&self, fork: Time) {
        let row = self.world.history.latest_seal().unwrap().row(self.owner).unwrap();
        let (spans, backup) = (self.admitted_spans(self.owner), self.world.history.first_backup);
        let earliest = backup.unwrap().minus_ms(BACKUP_MARGIN_MS);
        assert!(row.lost.iter().all(|it| it.from >= fork), "{:?}", row.lost);
        assert!(!spans.is_empty() && spans.iter().all(|it| it.from >= earliest), "{spans:?}");
    }

    #[track_caller]
    fn assert_no_gaps(&self) {
        for node in self.world.nodes() {
            assert_eq!(self.admitted_spans(node), [].into(), "a false loss at {node:?}");
        }
    }

    #[track_caller]
    fn assert_nothing_is_lost(&self) {
        self.assert_losses_are_gaps(true);
    }

    /// The owner may lose nothing at all if it `has_copy` of its writes anywhere.
    #[track_caller]
    fn assert_losses_are_gaps(&self, has_copy: bool) {
        let history = &self.world.history;
        let records = [self.owner, self.bystander()]
            .map(|node| sealed_records(&self.world, history.latest_seal().unwrap(), node));
        let stands = |change: &Change| {
            let mut events = records.iter().flatten().filter_map(|record| record.entry.event());
            events.rfind(|it| it.tuple.key() == change.tuple.key()).is_some_and(|it| it.present)
        };
        // No question reaches back that far, so a later recovery leaves such a doubt out.
        let rosters = self.world.cluster.rosters();
        let oldest = self.world.now.minus_ms(expiry_ms(&rosters.latest().timing));
        let doubts =
            rosters.versions().flat_map(|it| rosters.up_to(it.version).unwrap().doubts().to_vec());
        let expired: Vec<_> = doubts.filter(|it| it.until < oldest).collect();
        let is_gap = |node, time: Time| {
            self.admitted_spans(node).iter().any(|span| span.from < time && time <= span.until)
                || expired.iter().any(|it| it.node == node && it.from < time && time <= it.until)
        };
        let dropped: Vec<_> =
            self.dropped.iter().map(|text| self.change(text, false).tuple).collect();
        for (node, time, changes) in &history.confirmed[self.expired..] {
            let is_right = |change: &Change| stands(change) != dropped.contains(&change.tuple);
            let is_admitted = || (*node != self.owner || !has_copy) && is_gap(*node, *time);
            assert!(
                changes.iter().all(is_right) || is_admitted(),
                "{node:?} lost a write of {time}, with the gaps {:?}",
                self.admitted_spans(*node)
            );
        }
        self.assert_nobody_lied();
    }

    #[track_caller]
    fn assert_nobody_lied(&self) {
        let history = &self.world.history;
        let faults =
            history.published.iter().filter_map(|(.., it)| it.verify(&self.world.cluster).ok());
        assert_eq!(faults.filter(|fault| fault.kind == FaultKind::Lied).count(), 0);
    }
}
