//! Listings of a folder. Those of `object_store` pass over what they cannot look at, and over its own drafts.

use std::io::{self, ErrorKind};
use std::path::Path;

use super::{Listing, is_plain};

pub(super) fn is_there(root: &Path) -> io::Result<()> {
    let missing = || io::Error::other(format!("{} is not a folder here", root.display()));
    root.is_dir().then_some(()).ok_or_else(missing)
}

/// A call on a mount that hangs may never end.
pub(super) async fn on_thread<T: Send + 'static>(
    path: &Path,
    call: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let path = path.to_owned();
    tokio::task::spawn_blocking(move || call(&path)).await?
}

/// What a put leaves if it is killed, as `NAME#1`.
pub(super) fn is_draft(name: &str) -> bool {
    name.rsplit_once('#').is_some_and(|it| it.1.parse::<u32>().is_ok())
}

pub(super) fn list(top: &Path, wants_folders: bool, most: usize) -> io::Result<Listing> {
    let (mut names, mut due) = (Vec::new(), vec![String::new()]);
    while let Some(within) = due.pop() {
        let entries = match std::fs::read_dir(top.join(&within)) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            entries => entries?,
        };
        for entry in entries {
            let entry = entry?;
            let (part, is_folder) = (entry.file_name(), entry.file_type()?.is_dir());
            let Some(part) = part.to_str().filter(|it| is_plain(&it.replace('#', ""))) else {
                continue;
            };
            if is_folder == wants_folders {
                if names.len() == most {
                    return Ok(Listing { names, is_cut: true });
                }
                names.push(format!("{within}{part}"));
            } else if is_folder {
                due.push(format!("{within}{part}/"));
            }
        }
    }
    Ok(Listing { names, is_cut: false })
}
