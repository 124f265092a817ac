//! The folder that `--dir` names.
//!
//! ```text
//! roster.json      every version of the roster
//! root.key         signs roster versions
//! operator.key     asks questions
//! keys/NAME.key    a node's key, apart from its data so that a lost disk does not lose it
//! nodes/NAME/      a node's data
//! pids/NAME, logs/NAME.log, sockets/NAME
//! ```

use std::borrow::Cow;
use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use inquest_roster::{RosterError, Rosters, SecretKey};
use tempfile::NamedTempFile;

/// The mode of a file that only its owner can read.
pub const PRIVATE: u32 = 0o600;

#[derive(Clone, Debug)]
pub struct Dir(PathBuf);

#[derive(Debug, thiserror::Error)]
pub enum DirError {
    #[error(
        "there is no roster at {0}; point --dir at a cluster's folder, or make one with \
         `inquest lab up` or `inquest roster init`"
    )]
    NoRoster(PathBuf),
    #[error("there is no key at {0}; copy it there, or make one with `inquest keygen`")]
    NoKey(PathBuf),
    #[error("{0} is not a secret key, which is one line of 64 hex digits")]
    NotAKey(PathBuf),
    #[error("{0}: {1}")]
    Roster(PathBuf, RosterError),
    #[error("{0}: {1}")]
    Io(PathBuf, io::Error),
}

impl Dir {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn rosters(&self) -> Result<Rosters, DirError> {
        read_rosters(&self.roster_path())
    }

    /// Saves `rosters` if it is a longer form of the folder's chain. Several commands may at once.
    pub fn keep_rosters(&self, rosters: &Rosters) -> Result<(), DirError> {
        let failed = |error| DirError::Io(self.roster_path(), error);
        let path = self.roster_path().canonicalize().map_err(failed)?;
        let folder = fs::File::open(parent(&path)).map_err(failed)?;
        folder.lock().map_err(failed)?;
        let saved = read_rosters(&path)?;
        if rosters.supersedes(&saved) {
            write_rosters(&path, rosters)
        } else if saved.extends(rosters) {
            Ok(())
        } else {
            Err(DirError::Roster(path, RosterError::Forked(rosters.latest().version)))
        }
    }

    pub fn operator_key(&self) -> Result<SecretKey, DirError> {
        read_key(&self.operator_key_path())
    }

    pub fn roster_path(&self) -> PathBuf {
        self.0.join("roster.json")
    }

    pub fn root_key_path(&self) -> PathBuf {
        self.0.join("root.key")
    }

    pub fn operator_key_path(&self) -> PathBuf {
        self.0.join("operator.key")
    }

    pub fn key_path(&self, name: &str) -> PathBuf {
        self.0.join("keys").join(format!("{name}.key"))
    }

    pub fn data_path(&self, name: &str) -> PathBuf {
        self.0.join("nodes").join(name)
    }

    pub fn pid_path(&self, name: &str) -> PathBuf {
        self.0.join("pids").join(name)
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.0.join("logs").join(format!("{name}.log"))
    }

    pub fn socket_path(&self, name: &str) -> PathBuf {
        self.0.join("sockets").join(name)
    }
}

pub fn read_rosters(path: &Path) -> Result<Rosters, DirError> {
    let text = read(path, DirError::NoRoster)?;
    Rosters::from_json(&text).map_err(|error| DirError::Roster(path.into(), error))
}

/// Replaces the file in one step, so that a reader never sees half a roster.
pub fn write_rosters(path: &Path, rosters: &Rosters) -> Result<(), DirError> {
    replace_file(path, rosters.to_json().as_bytes(), 0o644)
        .map_err(|error| DirError::Io(path.into(), error))
}

pub fn read_key(path: &Path) -> Result<SecretKey, DirError> {
    let mut seed = [0; 32];
    hex::decode_to_slice(read(path, DirError::NoKey)?.trim(), &mut seed)
        .map_err(|_| DirError::NotAKey(path.into()))?;
    Ok(SecretKey::from_seed(seed))
}

/// Writes a key that only its owner can read. Never overwrites one.
pub fn write_key(path: &Path, key: &SecretKey) -> Result<(), DirError> {
    draft(path, (hex::encode(key.seed()) + "\n").as_bytes(), PRIVATE)
        .and_then(|draft| Ok(draft.persist_noclobber(path)?))
        .and_then(|_| sync_parent(path))
        .map_err(|error| DirError::Io(path.into(), error))
}

/// Writes a file durably and in one step. After a failure or a crash, the earlier file is intact.
pub fn replace_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    draft(path, bytes, mode)?.persist(path)?;
    sync_parent(path)
}

/// Reads text in UTF-8, or in whatever its byte order mark names, with lines that end in `\n`.
pub fn read_text(path: &Path) -> io::Result<String> {
    let bytes = fs::read(path)?;
    let text = match encoding_rs::UTF_8.decode(&bytes).0 {
        // A saved answer is too large to copy without need.
        Cow::Borrowed(text) if text.len() == bytes.len() => {
            String::from_utf8(bytes).map_err(io::Error::other)?
        }
        text => text.into_owned(),
    };
    Ok(if text.contains('\r') { text.replace("\r\n", "\n").replace('\r', "\n") } else { text })
}

/// Names a space that looks plain and that TOML refuses. Text pasted from a web page often has one.
pub fn special_space(toml: &str) -> Option<String> {
    toml.lines().zip(1..).find_map(|(line, number)| {
        let mut unquoted = line.chars().take_while(|it| !matches!(it, '"' | '\'' | '#'));
        let code = u32::from(unquoted.find(|it| it.is_whitespace() && !it.is_ascii())?);
        Some(format!("line {number} has the special space U+{code:04X}; type a plain one"))
    })
}

fn read(path: &Path, absent: fn(PathBuf) -> DirError) -> Result<String, DirError> {
    read_text(path).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => absent(path.into()),
        _ => DirError::Io(path.into(), error),
    })
}

/// A synced file beside `path`, which is removed unless it is given a name.
fn draft(path: &Path, bytes: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    fs::create_dir_all(parent(path))?;
    let mut draft = tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(parent(path))?;
    draft.as_file_mut().write_all(bytes)?;
    draft.as_file().sync_all()?;
    Ok(draft)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    fs::File::open(parent(path))?.sync_all()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
