//! Notices changes of the daemon's configuration.

mod conditions;
mod export;
mod frr;
mod redaction;
mod settings;
mod snapshot;
mod statements;
mod withholding;

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::net::IpAddr;
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use inquest_roster::Time;

pub use self::settings::Settings;
use self::snapshot::Snapshot;
use self::statements::{changed, shut_peers, statements};
use self::withholding::{hides_own_routes, withholding};
use crate::Config;
use crate::observer::Input;
use crate::sighting::{Export, Policy, Sighting};

/// A change must be seen within 2 s of its effect.
const EVERY: Duration = Duration::from_millis(750);
/// If two reads take longer than this together, the time of a change between them is not known.
const LATE: Duration = Duration::from_secs(3);
const POLICY_EVERY: Duration = Duration::from_secs(5);
const LONGEST: Duration = Duration::from_secs(10);
const MAX_BYTES: u64 = 64 << 20;
/// In the spool's folder: the last configuration, so that a change between two runs has its difference.
const FILE: &str = "configuration";
/// A first line that begins with this names what follows. Whatever follows it later is not read.
const NAME: &[u8] = b"loaded ";

/// The last two different outputs of `show_config`, the latest first. BIRD can undo one change.
#[derive(Default)]
struct Outputs([Option<Vec<u8>>; 2]);

/// Returns once nobody takes the inputs.
pub fn watch(config: &Config, inputs: &SyncSender<(Time, Input)>) {
    let Some((program, arguments)) = config.show_config.split_first() else { return };
    // With no time of its own, it takes that of the last packet, and so makes none look later.
    let give = |sighting| inputs.send((Time(0), Input::Config(sighting))).is_ok();
    let (path, mut outputs) = (config.spool.join(FILE), Outputs::default());
    let (mut last, mut last_read) = (Snapshot::read(&path), None::<Instant>);
    let (mut policy, mut policy_due) = (None, Instant::now());
    let mut stated = BTreeSet::new();
    loop {
        let started = Instant::now();
        let late = (last_read.unwrap_or(started) + LATE, || {
            give(Sighting::ConfigUnread(Some(format!("`{program}` is slow"))));
        });
        let is_new =
            show(Command::new(program).args(arguments), late).and_then(|it| outputs.take(it));
        let trouble = is_new.as_ref().err().map(|error| format!("`{program}`: {error}"));
        let is_due = is_new.is_ok_and(|is_new| is_new || last_read.is_none());
        if let Some(text) = outputs.text().filter(|_| is_due) {
            let mut new = Snapshot::of(text, last.as_ref());
            if last_read.is_some() && outputs.is_new_load() && last.as_ref() == Some(&new) {
                new.count_reload();
            }
            let difference = last.map(|last| last.difference(&new)).unwrap_or_default();
            let is_found = last_read.is_none_or(|it| it.elapsed() > LATE);
            let (digest, earlier) =
                (new.digest(), std::mem::replace(&mut stated, statements(text)));
            give(match is_found {
                true => Sighting::Config { digest, difference, is_found },
                false => {
                    Sighting::Edit { digest, difference, statements: changed(&earlier, &stated) }
                }
            });
            if is_found {
                give(Sighting::Shut(shut_peers(&stated)));
            }
            give(withholding(text));
            let _noticed_below = inputs.send((Time(0), Input::Settings(Settings::of(text))));
            if export::in_bird(&String::from_utf8_lossy(text), config.source) != Export::Unknown {
                let _noticed_below = inputs.send((Time(0), Input::Bird));
            }
            if let Err(error) = new.write(&path) {
                tracing::warn!("cannot write {}: {error}", path.display());
            }
            (last, policy, policy_due) = (Some(new), Some(policy_of(text, config.source)), started);
        }
        if let Some(policy) = policy.as_ref().filter(|_| started >= policy_due) {
            give(Sighting::Policy(policy.clone()));
            policy_due = started + POLICY_EVERY;
        }
        last_read = trouble.is_none().then_some(started);
        if !give(Sighting::ConfigUnread(trouble)) {
            return;
        }
        thread::sleep(EVERY.saturating_sub(started.elapsed()).max(EVERY / 4));
    }
}

pub fn policy_of(text: &[u8], tap: IpAddr) -> Policy {
    let text = String::from_utf8_lossy(text);
    let frr = frr::Statements::of(&text);
    Policy {
        conditions: conditions::conditions(&frr),
        session: export::in_frr(&frr, tap).max(export::in_bird(&text, tap)),
        hides_own_routes: hides_own_routes(&text, &frr),
        is_draining: frr.lines.iter().any(|it| *it == ["bgp", "graceful-shutdown"]),
    }
}

impl Outputs {
    /// Returns whether the latest has changed. An empty output means no change.
    fn take(&mut self, output: Vec<u8>) -> io::Result<bool> {
        let name = &output[..output.len() - without_name(&output).len()];
        let is_meant = |it: &Vec<u8>| *it == output || !name.is_empty() && it.starts_with(name);
        match self.0.iter().position(|it| it.as_ref().is_some_and(is_meant)) {
            _ if output.is_empty() && self.0[0].is_some() => return Ok(false),
            Some(0) => return Ok(false),
            Some(_) => self.0.reverse(),
            None if output == name => {
                return Err(io::Error::other("a file has an edit that is not loaded"));
            }
            None => self.0 = [Some(output), self.0[0].take()],
        }
        Ok(true)
    }

    /// Whether the daemon has loaded a configuration between the two. BIRD works the time of a load
    /// out anew whenever it is asked, so that may differ by a millisecond.
    fn is_new_load(&self) -> bool {
        let [new, old] = self.0.each_ref().map(|output| {
            let name = output.as_ref()?.strip_prefix(NAME)?.split(|&it| it == b'\n').next()?;
            let (minute, seconds) = str::from_utf8(name).ok()?.rsplit_once(':')?;
            Some((minute, seconds.trim().parse::<f64>().ok()?))
        });
        new.zip(old).is_some_and(|(new, old)| new.0 != old.0 || (new.1 - old.1).abs() > 0.01)
    }

    fn text(&self) -> Option<&[u8]> {
        self.0[0].as_deref().map(without_name)
    }
}

fn without_name(output: &[u8]) -> &[u8] {
    match output.starts_with(NAME) {
        true => output.splitn(2, |&byte| byte == b'\n').nth(1).unwrap_or_default(),
        false => output,
    }
}

/// Calls `report` if the command still runs at `late`.
fn show(command: &mut Command, (late, report): (Instant, impl FnOnce())) -> io::Result<Vec<u8>> {
    let mut child =
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let (stdout, (done, output), deadline) =
        (child.stdout.take(), mpsc::channel(), Instant::now() + LONGEST);
    thread::spawn(move || {
        let mut bytes = Vec::new();
        let read = stdout.map(|stdout| stdout.take(MAX_BYTES + 1).read_to_end(&mut bytes));
        done.send(read.transpose().map(|_| bytes))
    });
    let wait =
        |until: Instant| output.recv_timeout(until.saturating_duration_since(Instant::now()));
    let bytes = wait(late).inspect_err(|_| report()).or_else(|_| wait(deadline));
    let bytes = bytes.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()));
    while child.try_wait()?.is_none() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(2));
    }
    child.kill()?;
    let (status, bytes) = (child.wait()?, bytes?);
    match status.success() {
        _ if bytes.len() as u64 > MAX_BYTES => {
            Err(io::Error::other(format!("it prints over {MAX_BYTES} bytes")))
        }
        true => Ok(bytes),
        false => Err(io::Error::other(status.to_string())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_that_fails_gives_no_configuration() {
        let never = || (Instant::now() + LONGEST, || panic!("it is not late"));
        assert!(show(Command::new("sh").args(["-c", "echo half; exit 1"]), never()).is_err());
        assert_eq!(show(Command::new("echo").arg("whole"), never()).unwrap(), b"whole\n");
    }

    #[test]
    fn a_slow_command_is_reported_while_it_runs() {
        let folder = tempfile::tempdir().unwrap();
        let late = (Instant::now(), || std::fs::write(folder.path().join("late"), "yes").unwrap());
        let mut command = Command::new("sh");
        command.args(["-c", "until test -s late; do sleep 0.01; done; cat late"]);
        assert_eq!(show(command.current_dir(&folder), late).unwrap(), b"yes");
    }

    #[test]
    fn a_load_is_told_from_a_time_that_is_rounded_another_way() {
        let mut outputs = Outputs::default();
        let loads = ["10:00:07.024", "10:00:07.025", "10:00:09.000", "10:01:09.000"].map(|time| {
            outputs.take(format!("loaded 2027-01-10 {time}\nsame\n").into()).unwrap();
            outputs.is_new_load()
        });
        assert_eq!(loads, [false, false, true, true]);
    }

    #[test]
    fn a_name_alone_stands_for_what_was_loaded_then() {
        let mut outputs = Outputs::default();
        let mut take = |output: &str| {
            let is_new = outputs.take(output.into()).ok()?;
            Some((is_new, String::from_utf8_lossy(outputs.text()?).into_owned()))
        };
        assert_eq!(take("loaded 1\n"), None);
        assert_eq!(take("loaded 1\nold\n"), Some((true, "old\n".into())));
        assert_eq!(take("loaded 1\n"), Some((false, "old\n".into())));
        assert_eq!(take("loaded 2\nnew\n"), Some((true, "new\n".into())));
        assert_eq!(take(""), Some((false, "new\n".into())));
        assert_eq!(take("loaded 1\n"), Some((true, "old\n".into())));
    }
}
