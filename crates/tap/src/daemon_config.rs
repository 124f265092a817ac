//! Notices changes of the daemon's configuration, and words them without its passwords.

use std::io::{self, Read};
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use inquest_roster::{Hash, Time};
use itertools::Itertools;
use similar::{ChangeTag, TextDiff};

use crate::Config;
use crate::observer::Input;
use crate::sighting::Sighting;

/// A change must be seen within 2 s of its effect.
const EVERY: Duration = Duration::from_millis(750);
const LONGEST: Duration = Duration::from_secs(10);
const MAX_BYTES: u64 = 64 << 20;
/// A note holds 1,024 bytes.
const MAX_DIFFERENCE_BYTES: usize = 1_000;
/// In the spool's folder: the last configuration, so that a change between two runs has its difference.
const FILE: &str = "configuration";
/// What follows a word that has one of these is hidden.
const SECRET_WORDS: [&str; 8] =
    ["password", "passwd", "passphrase", "secret", "key", "md5", "token", "auth"];
/// What follows one of these is the name of a piece of policy, whatever it has in it.
const NAMING_WORDS: [&str; 9] = [
    "route-map",
    "prefix-list",
    "access-list",
    "community-list",
    "peer-group",
    "neighbor",
    "filter",
    "function",
    "bgp",
];
const COMMENTS: [char; 2] = ['#', '/'];
const HIDDEN: &str = "(hidden)";

/// Returns once nobody takes the inputs.
pub fn watch(config: &Config, inputs: &SyncSender<(Time, Input)>) {
    let Some((program, arguments)) = config.show_config.split_first() else { return };
    // With no time of its own, it takes that of the last packet, and so makes none look later.
    let give = |sighting| inputs.send((Time(0), Input::Config(sighting))).is_ok();
    let path = config.spool.join(FILE);
    let (mut last, mut is_found) = (std::fs::read_to_string(&path).ok(), true);
    loop {
        let started = Instant::now();
        let shown = show(Command::new(program).args(arguments)).map(|text| {
            match (&last, text.is_empty()) {
                (Some(last), true) => last.clone(),
                _ => without_secrets(&text),
            }
        });
        if !give(Sighting::ConfigUnread(
            shown.as_ref().err().map(|error| format!("`{program}`: {error}")),
        )) {
            return;
        }
        if let Some(text) =
            shown.as_ref().ok().filter(|&text| is_found || last.as_ref() != Some(text))
        {
            let digest = hex::encode(&Hash::of_value("configuration", text).0[..6]);
            let difference = last.as_deref().map(|last| difference(last, text)).unwrap_or_default();
            give(Sighting::Config { digest, difference, is_found });
            if let Err(error) = std::fs::write(&path, text) {
                tracing::warn!("cannot write {}: {error}", path.display());
            }
            last = Some(text.clone());
        }
        is_found = shown.is_err();
        thread::sleep(EVERY.saturating_sub(started.elapsed()).max(EVERY / 4));
    }
}

fn show(command: &mut Command) -> io::Result<String> {
    let mut child =
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let (stdout, (done, output), deadline) =
        (child.stdout.take(), mpsc::channel(), Instant::now() + LONGEST);
    thread::spawn(move || {
        let mut bytes = Vec::new();
        let read = stdout.map(|stdout| stdout.take(MAX_BYTES).read_to_end(&mut bytes));
        done.send(read.transpose().map(|_| bytes))
    });
    let bytes =
        output.recv_timeout(LONGEST).unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()));
    while child.try_wait()?.is_none() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(2));
    }
    child.kill()?;
    let (status, bytes) = (child.wait()?, bytes?);
    match status.success() {
        true => Ok(String::from_utf8_lossy(&bytes).into_owned()),
        false => Err(io::Error::other(status.to_string())),
    }
}

/// After a secret's word, hides the quoted text that follows, or else the rest of the line. If the
/// line ends there, it hides the next. Not even the digest depends on a secret.
fn without_secrets(text: &str) -> String {
    let (mut kept, mut is_pending) = (String::new(), false);
    for mut rest in text.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let is_hidden = is_pending;
        is_pending = is_hidden && rest.starts_with(COMMENTS) || awaits_secret(rest);
        if is_hidden {
            (kept, rest) = (kept + HIDDEN, "");
        }
        while let Some(value) = after_secret_word(rest) {
            kept = kept + &rest[..rest.len() - value.len()] + HIDDEN;
            rest = after_quoted(value).unwrap_or_default();
        }
        kept = kept + rest + "\n";
    }
    kept
}

/// Whether a line has a secret's word, and ends before its value.
fn awaits_secret(line: &str) -> bool {
    std::iter::successors(after_secret_word(line), |rest| after_secret_word(rest)).any(|value| {
        value.starts_with(COMMENTS)
            || value.trim_matches(['"', '\'', '|', '>']).is_empty() && value != "\"\""
    })
}

/// The rest of the line from the first value that may be a secret.
fn after_secret_word(mut rest: &str) -> Option<&str> {
    let is_of_word = |c: char| c.is_ascii_alphanumeric() || c == '-' || c == '_';
    let mut is_name = false;
    loop {
        rest = &rest[rest.find(is_of_word)?..];
        let word = rest[..rest.find(|c| !is_of_word(c)).unwrap_or(rest.len())].to_ascii_lowercase();
        rest = &rest[word.len()..];
        if SECRET_WORDS.iter().any(|secret| word == *secret || !is_name && word.contains(secret)) {
            let unquoted =
                rest.strip_prefix('"').filter(|it| it.trim_start().starts_with([':', '=']));
            return Some(unquoted.unwrap_or(rest).trim_start_matches([' ', '\t', ':', '=']));
        }
        is_name = !is_name
            && NAMING_WORDS.contains(&&*word)
            && rest.trim_start_matches(' ').starts_with(is_of_word);
    }
}

/// What follows a quoted text, if that is a separator. So a bare password that has quotes goes whole.
fn after_quoted(value: &str) -> Option<&str> {
    let (secret, rest) = value.strip_prefix('"')?.split_once('"')?;
    (!secret.contains('\\') && rest.starts_with([';', ',', '}'])).then_some(rest)
}

/// The lines that went and came, as `- old; + new`.
fn difference(old: &str, new: &str) -> String {
    let lines = TextDiff::configure().timeout(Duration::from_millis(200)).diff_lines(old, new);
    let changes = lines
        .iter_all_changes()
        .filter(|it| it.tag() != ChangeTag::Equal && it.value().trim() != "!");
    let mut text = changes.map(|it| format!("{} {}", it.tag(), it.value().trim())).join("; ");
    if text.len() > MAX_DIFFERENCE_BYTES {
        text.truncate(text.floor_char_boundary(MAX_DIFFERENCE_BYTES));
        text.push('…');
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_password_is_kept() {
        let lines = [
            " neighbor 192.0.2.1 password s3cr3t",
            " neighbor 192.0.2.1 password \"a\"s3cr3t",
            "enable password 8 s3cr3t",
            " ip ospf message-digest-key 1 md5 s3cr3t",
            "  key-string s3cr3t",
            "protocol bgp { password \"s3cr3t; s3cr3t\"; multihop; }",
            "password\n  \"s3cr3t\";",
            "auth-password = \"s3\\\";s3cr3t\"",
            "auth-password = \"\"\"\ns3cr3t\"\"\"",
            "AUTH-PASSWORD: 's3cr3t'",
            "{\"auth_password\":\"s3cr3t\",\"peer_asn\":65001,\"secret\": \"s3cr3t\"}",
            " ip rip authentication string s3cr3t",
            "authentication md5\npassword\n\"s3cr3t\";",
            "authentication md5; password\n\"s3cr3t\";",
            "password # of 2026\n# see the vault\n\"s3cr3t\";",
            " neighbor TURKEY password s3cr3t",
            " neighbor bgp password s3cr3t",
        ];
        for line in lines {
            let kept = without_secrets(line);
            assert!(!kept.contains("s3") && kept.contains(HIDDEN), "{kept}");
        }
        assert_eq!(without_secrets(lines[5]), "protocol bgp { password (hidden); multihop; }\n");
        assert!(without_secrets(lines[10]).contains("\"peer_asn\":65001"));
    }

    #[test]
    fn the_name_of_a_policy_hides_nothing() {
        let text = "route-map TURKEY-IN permit 10\nmatch ip address prefix-list keycdn\nset local-preference 200\n";
        assert_eq!(without_secrets(text), text);
    }

    #[test]
    fn a_difference_has_only_the_lines_that_changed_and_fits_a_note() {
        let (old, new) = ("a\nset local-preference 100\nb\n", "a\nset local-preference 200\nb\n");
        assert_eq!(difference(old, new), "- set local-preference 100; + set local-preference 200");
        assert!(difference("", &"é\n".repeat(9_000)).len() < 1_024);
    }

    #[test]
    fn a_command_that_fails_gives_no_configuration() {
        assert!(show(Command::new("sh").args(["-c", "echo half; exit 1"])).is_err());
        assert_eq!(show(Command::new("echo").arg("whole")).unwrap(), "whole\n");
    }
}
