//! The file that says whose data a folder holds, and which release it needs.
//!
//! The release follows the node's name, in words. So one that knows nothing of it still refuses the
//! folder as another node's, and prints what to install.

use anyhow::bail;
use inquest_roster::{Hash, decode, encode};
use inquest_store::Folder;
use semver::Version;

pub(crate) const FILE: &str = "identity";
const BEFORE_RELEASE: &str = "in a format that needs inquest ";
const AFTER_RELEASE: &str = " or later";

/// Marks the folder as this node's and this release's. Fails if it is another node's, or a later release's.
pub(crate) fn claim(folder: &Folder, cluster: Hash, name: &str) -> anyhow::Result<()> {
    if is_claimed(folder, cluster, name)? {
        return Ok(());
    }
    match mark(folder, cluster, name) {
        // On a full disk an earlier release's folder still serves its logs, and the next start tries again.
        Err(error) if folder.load(FILE)?.is_some() => tracing::warn!("{error}"),
        marked => marked?,
    }
    Ok(())
}

/// As [`claim`], but it also fails if the mark cannot be saved.
pub(crate) fn mark(folder: &Folder, cluster: Hash, name: &str) -> anyhow::Result<()> {
    is_claimed(folder, cluster, name)?;
    let owner = format!("{name} {BEFORE_RELEASE}{}{AFTER_RELEASE}", this_release());
    Ok(folder.save(FILE, &encode(&(cluster, owner)))?)
}

/// A patch release changes no format.
fn this_release() -> Version {
    let version = Version::parse(env!("CARGO_PKG_VERSION")).expect("Cargo has checked it");
    Version::new(version.major, version.minor, 0)
}

/// Whether the folder already has this release's mark.
fn is_claimed(folder: &Folder, cluster: Hash, name: &str) -> anyhow::Result<bool> {
    let Some(bytes) = folder.load(FILE)? else { return Ok(false) };
    let (of_cluster, mark) = decode::<(Hash, &str)>(&bytes)?;
    let (owner, words) = mark.split_once(' ').unzip();
    let owner =
        if of_cluster == cluster { owner.unwrap_or(mark) } else { "a node of another cluster" };
    let path = folder.path().display();
    if owner != name {
        bail!("{path} holds the data of {owner}; give {name} a folder of its own");
    }
    // Releases up to 0.4.0 wrote the bare name.
    let Some(words) = words else { return Ok(false) };
    let needed = words.strip_prefix(BEFORE_RELEASE).and_then(|it| it.strip_suffix(AFTER_RELEASE));
    match needed.and_then(|it| Version::parse(it).ok()) {
        Some(needed) if needed <= this_release() => Ok(needed == this_release()),
        _ => bail!("{path} holds the data of {mark}; install that"),
    }
}
