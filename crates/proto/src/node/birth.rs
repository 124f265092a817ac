//! Tells a data folder that has been copied from the one that the node last ran on.
//!
//! A restore that nobody has marked looks like a power cut to every file's content. But `cp`, `tar` and `rsync` make
//! new files, and cannot set their times of birth. So the node saves one such time. An image of the disk keeps it.
//!
//! A copy may be as recent as its original. So it counts only if no witness can vouch for the log from an original.

use std::io;

use inquest_roster::encode;
use inquest_store::{Folder, LogStore};

const FILE: &str = "born";

/// `own` is the node's own log.
pub(super) fn is_copied(data: &Folder, own: &LogStore) -> io::Result<bool> {
    Ok(data.load(FILE)?.zip(own.born()).is_some_and(|(saved, born)| saved != encode(&born)))
}

/// From now on it counts as the original.
pub(super) fn adopt(data: &Folder, own: &LogStore) -> io::Result<()> {
    let saved = data.load(FILE)?;
    let news = own.born().map(|it| encode(&it)).filter(|it| saved.as_ref() != Some(it));
    news.map_or(Ok(()), |born| data.save(FILE, &born))
}

/// For a folder that is marked as restored, so that `recover` decides what it may lack.
pub(super) fn forget(data: &Folder) -> io::Result<()> {
    data.remove(FILE)
}
