//! The lock on a data folder, on the real file system.

use std::process::Command;

use inquest_store::Folder;

#[test]
fn a_closed_folder_is_free_while_other_threads_start_processes() {
    let directory = tempfile::tempdir().unwrap();
    std::thread::scope(|scope| {
        let starter = scope.spawn(|| (0..200).for_each(|_| drop(Command::new("true").status())));
        while !starter.is_finished() {
            drop(Folder::open(directory.path()).unwrap());
        }
    });
}
