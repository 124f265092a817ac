//! Where `--save` writes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use inquest_net::{PRIVATE, read_text, replace_file};
use serde::Deserialize;
use serde::de::IgnoredAny;

/// A larger file is not read, and so not replaced.
const MAX_BYTES: u64 = 2 << 30;
const MAX_LINKS: usize = 40;

#[derive(Clone, Copy)]
pub enum Kind {
    Answer,
    Evidence,
}

/// A path that holds nothing but an earlier file of the same kind.
pub struct Destination {
    path: PathBuf,
    /// A pipe, a device or an open descriptor, which can only be added to.
    is_stream: bool,
}

/// The fields that tell saved files apart.
#[derive(Deserialize)]
struct Fields {
    question: Option<IgnoredAny>,
    digest: Option<IgnoredAny>,
    fault: Option<IgnoredAny>,
    evidence: Option<IgnoredAny>,
}

impl Destination {
    /// Refuses a path whose file `--save` did not write, such as a key or the roster.
    pub fn new(path: &Path, kind: Kind) -> Result<Self> {
        let cannot_write = || format!("cannot write {}", path.display());
        let target = follow_links(path).with_context(cannot_write)?;
        let found = fs::metadata(&target).ok();
        ensure!(
            !found.as_ref().is_some_and(|it| it.is_dir()),
            "{}: it is a folder",
            cannot_write()
        );
        let is_stream = is_descriptor(&target) || found.as_ref().is_some_and(|it| !it.is_file());
        if let Some(found) = found.filter(|_| !is_stream) {
            // A rename would pass over the file's write protection.
            File::options().append(true).open(&target).with_context(cannot_write)?;
            ensure!(
                found.len() == 0 || found.len() < MAX_BYTES && kind.is_in(&target),
                "{} exists, and is not {}; give --save another name, or remove that file",
                path.display(),
                kind.name()
            );
        }
        Ok(Self { path: target, is_stream })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Only the owner can read the file, since it quotes logs.
    pub fn write(&self, text: &str) -> Result<()> {
        match self.is_stream {
            true => File::options()
                .append(true)
                .open(&self.path)
                .and_then(|mut it| it.write_all(text.as_bytes())),
            false => replace_file(&self.path, text.as_bytes(), PRIVATE),
        }
        .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

impl Kind {
    fn is_in(self, path: &Path) -> bool {
        serde_json::from_str(&read_text(path).unwrap_or_default()).is_ok_and(
            |it: Fields| match self {
                Self::Answer => it.question.is_some() && it.digest.is_some(),
                Self::Evidence => it.fault.is_some() && it.evidence.is_some(),
            },
        )
    }

    fn name(self) -> &'static str {
        match self {
            Self::Answer => "a saved answer",
            Self::Evidence => "a file of evidence",
        }
    }
}

/// Where a link leads, even if nothing is there yet. So a link stays a link.
fn follow_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        if is_descriptor(&path) || !path.is_symlink() {
            return Ok(path);
        }
        path = path.with_file_name(path.read_link()?);
    }
    Err(io::Error::other("its links form a loop"))
}

/// Such as that of `/dev/stdout`, whose file the shell has opened.
fn is_descriptor(path: &Path) -> bool {
    path.starts_with("/dev/fd") || path.starts_with("/proc")
}
