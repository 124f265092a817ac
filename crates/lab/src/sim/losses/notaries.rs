//! Rows that a restore of the notaries has taken back, while the logs that they named are whole.

use std::sync::Arc;

use inquest_check::Cluster;
use inquest_log::Head;
use inquest_roster::{COPIES, Format, NodeId, NotedHead, Rosters, Signed, Standing};
use inquest_seal::Mark;
use inquest_seal::recovery::Orders;
use inquest_store::{MemoryDisk, Shelf};

use super::Trial;
use crate::sim::host::Host;
use crate::sim::plan::{Action, Stop};
use crate::sim::setup::root_key;

/// The owner's witnesses are restored too, and have the old blocks again.
#[test]
fn a_backup_that_is_older_than_retention_costs_a_running_node_nothing() {
    let mut trial = Trial::of_plain_node(11);
    trial.back_up_all();
    trial.age();
    trial.confirm_writes();
    let witnesses = trial.witnesses().into_iter().filter(|node| !trial.notaries().contains(node));
    for witness in witnesses.collect::<Vec<_>>() {
        trial.world.act(Action::Stop(witness, Stop::MarkedRestore));
    }
    trial.stop_notaries(Stop::MarkedRestore);
    trial.recover();
    trial.confirm_writes();
    trial.assert_nothing_is_lost();
    assert_eq!(trial.admitted_spans(trial.owner).len(), 0);
}

#[test]
fn a_backup_that_is_older_than_retention_costs_no_write_that_a_late_witness_has() {
    for (seed, is_wiped) in [(12, false), (13, true)] {
        let mut trial = Trial::of_plain_node(seed);
        let late = trial.witnesses().into_iter().find(|node| !trial.notaries().contains(node));
        trial.back_up_all();
        trial.age();
        trial.confirm_writes();
        let sealed = trial.sealed_until();
        trial.world.host(trial.owner).backup.take_if(|_| is_wiped);
        trial.put_back_all_but(late.unwrap(), Stop::MarkedRestore);
        trial.recover();
        trial.confirm_writes();
        trial.assert_nothing_is_lost();
        // One node could hide later seals, so the time in which the fleet was down stays in doubt.
        let spans = trial.admitted_spans(trial.owner);
        assert!(spans.iter().all(|span| span.from >= sealed), "{spans:?} {sealed:?}");
    }
}

#[test]
fn notaries_with_damaged_journals_seal_no_height_twice() {
    let mut trial = Trial::of_plain_node(11);
    trial.confirm_writes();
    // A simulated power loss can take all that was never synced, however old, and so the count too.
    trial.world.nodes().for_each(|node| trial.world.act(Action::Stop(node, Stop::Kill)));
    for notary in trial.notaries() {
        let folder = trial.world.host(notary).disk.folder().subfolder("notary").unwrap();
        folder.save("votes", b"damaged").unwrap();
    }
    trial.start_all_but(&[]);
    trial.run(30_000);
    assert!(trial.world.history.forks.is_empty() && trial.world.needs_recovery());
    let process = |node: NodeId| trial.world.hosts[node.index()].process.as_ref().unwrap();
    let marks = Vec::from_iter(trial.notaries().into_iter().map(|it| process(it).sealing.mark));
    assert!(marks.iter().all(|&it| it == Some(Mark::Restored)), "{marks:?}");
    trial.world.recover(&Orders::default()).unwrap();
    trial.recover();
    trial.assert_nothing_is_lost();
}

#[test]
fn a_dead_node_gets_its_row_back_from_a_witness() {
    for (seed, stop) in [(14, Stop::Restore), (15, Stop::Wipe)] {
        let mut trial = Trial::of_plain_node(seed);
        trial.back_up_all();
        trial.confirm_writes();
        trial.world.act(Action::Stop(trial.owner, Stop::Wipe));
        trial.stop_notaries(stop);
        trial.start_all_but_the_owner();
        trial.assert_nothing_is_lost();
        trial.recover();
        trial.assert_nothing_is_lost();
    }
}

#[test]
fn a_node_that_was_retired_after_the_backup_gets_its_row_back() {
    for (seed, stop) in [(16, Stop::Restore), (17, Stop::Wipe)] {
        let mut trial = Trial::of_plain_node(seed);
        trial.back_up_all();
        trial.confirm_writes();
        trial.retire_owner();
        trial.stop_notaries(stop);
        trial.start_all_but_the_owner();
        trial.assert_nothing_is_lost();
    }
}

/// Its witnesses also hold writes that were never confirmed. Each keeper restarts before and after.
#[test]
fn an_excluded_node_gets_back_the_very_row_that_was_sealed_last() {
    for standing in [Standing::Quarantined, Standing::Retired] {
        for (seed, stop) in [(25, Stop::MarkedRestore), (26, Stop::Wipe)] {
            let mut trial = Trial::of_plain_node(seed);
            trial.back_up_all();
            trial.exclude_while_overdue(standing);
            let sealed = trial.sealed_until();
            trial.kill_all();
            trial.stop_notaries(stop);
            for _ in 0..2 {
                trial.start_all_but_the_owner();
                trial.assert_nothing_is_lost();
                assert_eq!(trial.sealed_until(), sealed, "{standing:?}");
                assert_eq!(trial.admitted_spans(trial.owner), [].into());
                trial.kill_all();
            }
        }
    }
}

#[test]
fn a_quarantined_node_gets_its_noted_head_back_if_no_keeper_saved_that_row() {
    let mut trial = Trial::of_plain_node(25);
    trial.back_up_all();
    trial.confirm_writes();
    trial.write_while_cut_off();
    let sealed = trial.sealed_until();
    trial.quarantine_unseen(trial.sealed_head());
    assert!(trial.sealed_until() == sealed, "its row is not back");
    trial.assert_nothing_is_lost();
}

/// Only a key that may have been stolen says that the later blocks were sealed, as under release 0.4.0.
#[test]
fn what_it_confirmed_after_the_head_that_the_roster_noted_is_a_gap() {
    let mut trial = Trial::of_plain_node(25);
    trial.world.meddler = Box::new(|_, _, message| match message {
        inquest_proto::Message::Seal(inquest_seal::Message::WitnessedRows(_)) => None,
        other => Some(other),
    });
    trial.back_up_all();
    trial.confirm_writes();
    let first = trial.sealed_until();
    trial.run(5_000);
    let noted = trial.sealed_head();
    trial.confirm_writes();
    let later = trial.sealed_until();
    trial.quarantine_unseen(noted.clone());
    assert_eq!(trial.sealed_head(), noted);
    let known = trial.published_by_others();
    assert!(trial.has_gap(later, &known));
    let [earlier, _] = trial.answers(first, &known);
    assert!(earlier.is_clean() && !earlier.tuples.is_empty(), "{:?}", earlier.missing);

    trial.trust_the_tail();
    trial.assert_nothing_is_lost();
}

/// Its witnesses hold writes that were never confirmed.
#[test]
fn the_row_of_a_node_that_was_retired_before_the_backup_stays() {
    let mut trial = Trial::of_plain_node(18);
    trial.retire_while_overdue();
    trial.world.act(Action::Stop(trial.owner, Stop::Kill));
    let sealed = trial.sealed_until();
    trial.back_up_all();
    trial.run(5_000);
    trial.stop_notaries(Stop::Restore);
    trial.start_all_but_the_owner();
    assert_eq!(trial.sealed_until(), sealed);
}

#[test]
fn a_longer_branch_that_was_abandoned_displaces_no_confirmed_write() {
    let mut trial = Trial::with_an_abandoned_branch(22);
    let (spans, sealed) = (trial.admitted_spans(trial.owner), trial.sealed_until());
    trial.stop_notaries(Stop::MarkedRestore);
    trial.recover();
    trial.assert_nothing_is_lost();
    assert!(spans.iter().all(|span| span.until < sealed));
    assert_eq!(trial.admitted_spans(trial.owner), spans);
}

/// The keepers of that branch have long had no word from the owner, and its witnesses just now.
#[test]
fn an_abandoned_branch_displaces_no_write_if_the_owner_dies_with_the_notaries() {
    let mut trial = Trial::with_an_abandoned_branch(23);
    trial.world.act(Action::Stop(trial.owner, Stop::Kill));
    trial.stop_notaries(Stop::Restore);
    trial.start_all_but_the_owner();
    trial.assert_nothing_is_lost();
}

#[test]
fn an_abandoned_branch_displaces_no_write_if_the_dead_owners_witnesses_are_late() {
    let mut trial = Trial::with_an_abandoned_branch(23);
    let (owner, witnesses) = (trial.owner, trial.witnesses()[..COPIES].to_vec());
    trial.world.act(Action::Stop(owner, Stop::Kill));
    trial.stop_notaries(Stop::Restore);
    witnesses.iter().for_each(|&witness| trial.world.act(Action::Stop(witness, Stop::Kill)));
    for node in trial.notaries().into_iter().filter(|node| !witnesses.contains(node)) {
        trial.world.start(node);
    }
    trial.attend(40_000);
    trial.start_all_but_the_owner();
    trial.assert_nothing_is_lost();
}

#[test]
fn a_node_that_only_restarted_after_the_backup_admits_no_loss() {
    for (seed, stop) in [(19, Stop::MarkedRestore), (20, Stop::Wipe)] {
        let mut trial = Trial::of_plain_node(seed);
        trial.declares_the_stop = true;
        let restart = |trial: &mut Trial| {
            for node in [trial.owner, trial.notaries()[0]] {
                trial.world.act(Action::Stop(node, Stop::Kill));
                trial.recover();
            }
        };
        trial.back_up_all();
        trial.run(4_000);
        restart(&mut trial);
        trial.confirm_writes();
        trial.stop_notaries(stop);
        trial.recover();
        restart(&mut trial);
        trial.assert_no_gaps();
    }
}

impl Trial {
    /// The owner is no notary, and nor is one of its witnesses.
    pub(super) fn of_plain_node(seed: u64) -> Self {
        Self::of_plain_node_in(Format::LATEST, seed)
    }

    pub(super) fn of_plain_node_in(format: Format, seed: u64) -> Self {
        Self::choosing(seed, |world| {
            let rosters = Rosters::found_in(format, &root_key(), world.cluster.roster().clone());
            world.cluster = Arc::new(Cluster::new(rosters.unwrap()).unwrap());
            world.hosts.iter_mut().for_each(|host| host.cluster = world.cluster.clone());
            let duties = world.cluster.rosters().duties();
            let witnesses = |node| duties.witness_line(node).take(COPIES);
            let seats = |node| witnesses(node).filter(|&it| duties.is_notary(it)).count();
            world
                .nodes()
                .filter(|&node| !duties.is_notary(node) && seats(node) == 2)
                .nth(2)
                .unwrap()
        })
    }

    pub(super) fn notaries(&self) -> Vec<NodeId> {
        self.world.cluster.rosters().duties().notaries().to_vec()
    }

    pub(super) fn retire_owner(&mut self) {
        let owner = self.owner;
        self.world.amend(|roster| roster.nodes[owner.index()].standing = Standing::Retired);
        self.world.act(Action::Stop(owner, Stop::Kill));
        self.run(6_000);
    }

    fn with_an_abandoned_branch(seed: u64) -> Self {
        let mut trial = Self::of_plain_node(seed);
        trial.abandon_a_long_branch();
        trial.confirm_writes();
        trial
    }

    /// A spare keeps it through a restore of the fleet. The backups can be used again.
    pub(super) fn abandon_a_long_branch(&mut self) {
        self.abandon_a_branch(400);
        self.recover();
    }

    /// Gives the spare, which is still down.
    pub(super) fn abandon_a_branch(&mut self, writes: usize) -> NodeId {
        let spare = self.back_up_before_a_spare();
        let copy = |host: &Host| host.backup.as_ref().map(MemoryDisk::backup);
        let backups: Vec<_> = self.world.hosts.iter().map(copy).collect();
        self.churn(writes);
        self.restore_all_but(spare);
        self.world.hosts.iter_mut().zip(backups).for_each(|(host, backup)| host.backup = backup);
        spare
    }

    /// Those of every roster version, so that no table is left.
    pub(super) fn stop_notaries(&mut self, stop: Stop) {
        self.note_the_stop();
        let rosters = self.world.cluster.rosters().clone();
        let is_seated = |node| {
            rosters.versions().any(|it| rosters.duties_at(it.version).unwrap().is_notary(node))
        };
        for notary in self.world.nodes().filter(|&node| is_seated(node)) {
            self.world.act(Action::Stop(notary, stop));
        }
        self.run(1_000);
        self.world.history.seals.clear();
    }

    pub(super) fn sealed_head(&self) -> Signed<Head> {
        self.world.history.latest_seal().unwrap().row(self.owner).unwrap().head.clone()
    }

    /// The version notes `head`, as the command does. Then the keepers lose the owner's last row, and
    /// the notaries are restored.
    fn quarantine_unseen(&mut self, head: Signed<Head>) {
        let owner = self.owner;
        let ends = vec![(owner, head.body.closed, Some(NotedHead::of(&head)))];
        self.world
            .amend_noting(ends, |it| it.nodes[owner.index()].standing = Standing::Quarantined);
        self.run(8_000);
        self.world.act(Action::Mend);
        self.run(8_000);
        self.kill_all();
        for host in &self.world.hosts {
            let shelf = Shelf::open(&host.disk.folder()).unwrap();
            shelf.pages(owner).inspect(|copy| copy.keep_last_row(&[]).unwrap());
        }
        self.stop_notaries(Stop::MarkedRestore);
        self.start_all_but_the_owner();
    }

    fn kill_all(&mut self) {
        self.world.nodes().for_each(|node| self.world.act(Action::Stop(node, Stop::Kill)));
    }

    pub(super) fn start_all_but_the_owner(&mut self) {
        let owner = self.owner;
        self.world.nodes().filter(|&node| node != owner).for_each(|node| self.world.start(node));
        self.attend(50_000);
    }
}
