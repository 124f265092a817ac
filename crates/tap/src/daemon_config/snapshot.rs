//! A configuration without its secrets, in which any change still shows.

use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use inquest_roster::Hash;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use similar::{Algorithm, DiffTag, capture_diff_slices_deadline};

use super::redaction::redact;

/// A note holds 1,024 bytes.
const MAX_DIFFERENCE_BYTES: usize = 1_000;
const RELOADED: &str = "loaded again, perhaps from another file than `show_config` reads";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Random, and part of every hash. It stays on the router, so that no reader of the log can try
    /// guesses at a secret against a digest.
    #[serde(with = "hex")]
    key: [u8; 32],
    /// Of each line as it was written.
    hashes: Vec<u64>,
    lines: Vec<String>,
    /// How often the daemon has loaded a configuration while these lines stayed as they are.
    #[serde(default)]
    reloads: u64,
}

impl Snapshot {
    /// It can be compared with `earlier`.
    pub fn of(text: &[u8], earlier: Option<&Self>) -> Self {
        let key = earlier.map_or_else(rand::random, |it| it.key);
        let shown = redact(&String::from_utf8_lossy(text));
        let lines =
            text.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii).zip(shown.split('\n'));
        let (hashes, lines) = lines
            .filter(|(line, _)| !line.is_empty())
            .map(|(line, shown)| (hash(&key, &line), shown.trim().to_owned()))
            .unzip();
        let reloads = earlier.filter(|it| it.hashes == hashes).map_or(0, |it| it.reloads);
        Self { key, hashes, lines, reloads }
    }

    /// BIRD does not say which file it has loaded, so any load may be a change.
    pub fn count_reload(&mut self) {
        self.reloads += 1;
    }

    pub fn read(path: &Path) -> Option<Self> {
        let snapshot: Self = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
        (snapshot.hashes.len() == snapshot.lines.len()).then_some(snapshot)
    }

    pub fn write(&self, path: &Path) -> io::Result<()> {
        fs::File::create(path)?.set_permissions(fs::Permissions::from_mode(0o600))?;
        fs::write(path, serde_json::to_vec(self)?)
    }

    pub fn digest(&self) -> String {
        format!("{:012x}", (hash(&self.key, &self.hashes) >> 16) ^ self.reloads)
    }

    /// The lines that went and came, as `- old; + new`.
    pub fn difference(&self, new: &Self) -> String {
        if new.reloads > self.reloads {
            return RELOADED.to_owned();
        }
        let deadline = Some(Instant::now() + Duration::from_millis(200));
        let edits =
            capture_diff_slices_deadline(Algorithm::Myers, &self.hashes, &new.hashes, deadline);
        let changes = edits.iter().filter(|edit| edit.tag() != DiffTag::Equal).flat_map(|edit| {
            let went = self.lines[edit.old_range()].iter().map(|line| ('-', line));
            went.chain(new.lines[edit.new_range()].iter().map(|line| ('+', line)))
        });
        let mut text = changes
            .filter(|it| it.1 != "!")
            .map(|(sign, line)| format!("{sign} {line}"))
            .join("; ");
        if text.len() > MAX_DIFFERENCE_BYTES {
            text.truncate(text.floor_char_boundary(MAX_DIFFERENCE_BYTES));
            text.push('…');
        }
        text
    }
}

fn hash(key: &[u8; 32], value: &impl Serialize) -> u64 {
    let Hash([a, b, c, d, e, f, g, h, ..]) = Hash::of_value("configuration", &(key, value));
    u64::from_le_bytes([a, b, c, d, e, f, g, h])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn difference(old: &[u8], new: &[u8]) -> String {
        let old = Snapshot::of(old, None);
        let new = Snapshot::of(new, Some(&old));
        assert_ne!(old.digest(), new.digest());
        old.difference(&new)
    }

    #[test]
    fn a_difference_has_only_the_lines_that_changed_and_fits_a_note() {
        let (old, new) = (b"a\nset local-preference 100\nb\n", b"a\nset local-preference 200\nb\n");
        assert_eq!(difference(old, new), "- set local-preference 100; + set local-preference 200");
        assert!(difference(b"", "é\n".repeat(9_000).as_bytes()).len() < 1_024);
    }

    #[test]
    fn a_change_of_what_is_hidden_is_noticed() {
        assert_eq!(
            difference(b"password \xfe", b"password \xff"),
            "- password (hidden); + password (hidden)"
        );
    }

    #[test]
    fn a_load_of_what_seems_the_same_is_a_change_that_outlasts_a_restart() {
        let old = Snapshot::of(b"same", None);
        let mut new = Snapshot::of(b"same", Some(&old));
        new.count_reload();
        assert!(old.digest() != new.digest() && old.difference(&new) == RELOADED);
        assert_eq!(Snapshot::of(b"same", Some(&new)).digest(), new.digest());
    }

    #[test]
    fn only_the_router_can_work_out_its_digest_and_it_can_after_a_restart() {
        let (file, text) = (tempfile::NamedTempFile::new().unwrap(), b"password zebra\r\n\n");
        let first = Snapshot::of(text, None);
        first.write(file.path()).unwrap();
        assert_ne!(Snapshot::of(text, None).digest(), first.digest());
        let again = Snapshot::of(b"password zebra", Snapshot::read(file.path()).as_ref());
        assert_eq!(again.digest(), first.digest());
    }
}
