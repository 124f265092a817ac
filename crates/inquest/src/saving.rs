//! Where `--save` writes.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use inquest_net::{PRIVATE, replace_file};
use serde::Deserialize;
use serde::de::IgnoredAny;

#[derive(Clone, Copy)]
pub enum Kind {
    Answer,
    Evidence,
}

/// A path that holds nothing but an earlier file of the same kind.
pub struct Destination {
    path: PathBuf,
    /// A pipe or a device, which can only be written in place.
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
        let found = match fs::metadata(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(Self { path: path.into(), is_stream: false });
            }
            found => found.with_context(cannot_write)?,
        };
        ensure!(!found.is_dir(), "{}: it is a folder; name a file in it", cannot_write());
        if !found.is_file() {
            return Ok(Self { path: path.into(), is_stream: true });
        }
        ensure!(
            found.len() == 0 || kind.is_in(File::open(path).with_context(cannot_write)?),
            "{} exists, and is not {}; give --save another name, or remove that file",
            path.display(),
            kind.name()
        );
        // A link stays a link.
        Ok(Self { path: path.canonicalize().with_context(cannot_write)?, is_stream: false })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Only the owner can read the file, since it quotes logs.
    pub fn write(&self, text: &str) -> Result<()> {
        match self.is_stream {
            true => fs::write(&self.path, text),
            false => replace_file(&self.path, text.as_bytes(), PRIVATE),
        }
        .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

impl Kind {
    fn is_in(self, file: File) -> bool {
        serde_json::from_reader(BufReader::new(file)).is_ok_and(|it: Fields| match self {
            Self::Answer => it.question.is_some() && it.digest.is_some(),
            Self::Evidence => it.fault.is_some() && it.evidence.is_some(),
        })
    }

    fn name(self) -> &'static str {
        match self {
            Self::Answer => "a saved answer",
            Self::Evidence => "a file of evidence",
        }
    }
}
