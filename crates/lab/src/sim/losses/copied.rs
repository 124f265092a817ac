//! Data folders that were copied, and that nobody has marked.

use inquest_roster::NodeId;
use inquest_store::MemoryDisk;

use super::{Action, Stop, Trial};

#[test]
fn a_fleet_that_is_restored_file_by_file_admits_what_it_may_have_lost() {
    restore_all(MemoryDisk::backup_of_files);
}

/// Every disk then has the very bytes that a power cut at the time of the backup would have left.
#[test]
#[should_panic(expected = "lost a write")]
fn known_issue_a_fleet_that_is_restored_from_images_admits_what_it_may_have_lost() {
    restore_all(MemoryDisk::backup);
}

#[test]
fn folders_that_are_moved_leave_no_gap_while_a_witness_or_the_notaries_can_vouch_for_them() {
    let mut trial = Trial::of_plain_node(1).undeclared();
    trial.confirm_writes();
    for node in trial.world.nodes() {
        trial.move_folders(&[node]);
    }
    let keepers = Vec::from_iter(trial.witnesses().into_iter().chain([trial.owner]));
    trial.run(10_000);
    trial.move_folders(&keepers);
    // One node's backup, in a cold start.
    trial.back_up_files(MemoryDisk::backup_of_files);
    trial.confirm_writes();
    trial.stop_all();
    trial.world.act(Action::Stop(trial.owner, Stop::Restore));
    trial.recover();
    trial.assert_nothing_is_lost();
    trial.assert_no_gaps();
}

#[test]
fn a_marked_restore_leaves_its_gaps_to_the_recovery() {
    let mut trial = Trial::new(2);
    trial.back_up_files(MemoryDisk::backup_of_files);
    trial.confirm_writes();
    trial.put_all_back(Stop::MarkedRestore);
    trial.assert_losses_are_gaps(false);
    assert_eq!(trial.world.history.latest_seal().unwrap().with_losses().len(), 0);
}

fn restore_all(copy: fn(&MemoryDisk) -> MemoryDisk) {
    let mut trial = Trial::new(2).undeclared();
    trial.back_up_files(copy);
    trial.confirm_writes();
    trial.put_all_back(Stop::Restore);
    assert!(trial.world.cluster.rosters().era().is_none());
    trial.assert_losses_are_gaps(false);

    let admitted = trial.admitted_spans(trial.owner);
    trial.stop_all();
    trial.recover();
    assert_eq!(trial.admitted_spans(trial.owner), admitted, "the copy is now the original");
}

impl Trial {
    fn back_up_files(&mut self, copy: fn(&MemoryDisk) -> MemoryDisk) {
        self.world.hosts.iter_mut().for_each(|host| host.backup = Some(copy(&host.disk)));
    }

    fn put_all_back(&mut self, stop: Stop) {
        self.world.nodes().for_each(|node| self.world.act(Action::Stop(node, stop)));
        self.run(1_000);
        self.world.history.seals.clear();
        self.recover();
    }

    fn move_folders(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.world.act(Action::Stop(node, Stop::Terminate));
            self.world.host(node).disk = self.world.host(node).disk.backup_of_files();
        }
        self.run(2_000);
        self.recover();
    }
}
