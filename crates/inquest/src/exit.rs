//! Exit codes, and writing to standard output.

use std::io::{self, ErrorKind, IsTerminal, Write};
use std::process::ExitCode;
use std::sync::OnceLock;

use inquest_check::{Answer, Refused};
use inquest_gateway::{Cause, RemoteError};
use inquest_net::{CallError, Refusal};
use inquest_query::screen::printable;
use inquest_query::{AskError, BadQuery};
use inquest_roster::UnknownNode;

const ERROR: u8 = 1;
const USAGE: u8 = 2;
pub const INCOMPLETE: u8 = 3;
pub const LIAR: u8 = 4;
pub const TOO_NEW: u8 = 5;
const TOO_OLD: u8 = 6;

static UNWRITTEN: OnceLock<io::Error> = OnceLock::new();

pub fn of_answer(answer: &Answer) -> ExitCode {
    match (answer.meets_a_liar(), answer.is_clean()) {
        (true, _) => LIAR.into(),
        (false, false) => INCOMPLETE.into(),
        (false, true) => ExitCode::SUCCESS,
    }
}

pub fn of_error(error: &anyhow::Error) -> u8 {
    if let Some(RemoteError::Refused(problem)) = error.downcast_ref() {
        return match problem.cause {
            Cause::TooNew => TOO_NEW,
            Cause::TooOld => TOO_OLD,
            Cause::Usage => USAGE,
            _ => ERROR,
        };
    }
    if let Some(RemoteError::Stale(_)) = error.downcast_ref() {
        return TOO_NEW;
    }
    let relayed = match error.downcast_ref() {
        Some(RemoteError::Ask(error)) => Some(error),
        _ => None,
    };
    match relayed.or(error.downcast_ref()) {
        Some(AskError::Refused { refused: Refused::TooNew { .. }, .. } | AskError::Unsealed(_)) => {
            TOO_NEW
        }
        Some(AskError::Refused { refused: Refused::TooOld { .. }, .. }) => TOO_OLD,
        Some(AskError::Call { error: CallError::Refused(Refusal::Invalid(_)), .. }) => USAGE,
        _ if error.is::<BadQuery>() || error.is::<UnknownNode>() => USAGE,
        _ => ERROR,
    }
}

/// Ends the process without the C library's exit handlers. Threads may still be in a handshake, and the
/// TLS library's handler takes their random generators apart.
pub fn at_once(code: ExitCode) -> ! {
    let _reported_by_printed = io::stdout().flush();
    let number = (0..=u8::MAX).find(|&number| ExitCode::from(number) == code);
    signal_hook::low_level::exit(number.unwrap_or(ERROR).into())
}

/// Ends the process with help, or with what was wrong with the arguments.
pub fn with_usage(error: &clap::Error) -> ! {
    if error.use_stderr() && std::env::args_os().any(|arg| arg == "--json") {
        print_failure(error.to_string().trim_start_matches("error: ").trim_end(), USAGE);
    }
    let is_plain = |arg: std::ffi::OsString| arg == *printable(&arg.to_string_lossy());
    if !error.use_stderr() || std::env::args_os().all(is_plain) {
        error.exit();
    }
    complain(&error.to_string());
    std::process::exit(USAGE.into())
}

/// What a command that fails prints with `--json`.
pub fn print_failure(error: &str, code: u8) {
    print(&format!("{}\n", serde_json::json!({ "error": error, "exit": code })));
}

/// An error can quote a file or an argument, which must not steer the terminal.
pub fn complain(text: &str) {
    // `eprintln!` panics if nobody reads.
    text.lines().for_each(|line| drop(writeln!(io::stderr(), "{}", printable(line))));
}

/// A failure does not stop the command, which may have more to save. [`printed`] reports it.
pub fn print(text: &str) {
    let mut out = io::stdout().lock();
    match out.write_all(text.as_bytes()).and_then(|()| out.flush()) {
        // A reader that has gone, as `head` does, is no reason to fail.
        Err(error) if error.kind() != ErrorKind::BrokenPipe => drop(UNWRITTEN.set(error)),
        _ => {}
    }
}

/// Fails unless the operator agrees to sign what has just been shown.
pub fn confirm_signing(what: &str) -> anyhow::Result<()> {
    anyhow::ensure!(io::stdin().is_terminal(), "nothing was signed; add --yes to sign {what}");
    write!(io::stderr(), "Sign {what}? [y/N] ")?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    anyhow::ensure!(matches!(&*answer.trim().to_lowercase(), "y" | "yes"), "nothing was signed");
    Ok(())
}

/// Fails if some output could not be written.
pub fn printed() -> anyhow::Result<()> {
    UNWRITTEN.get().map_or(Ok(()), |error| anyhow::bail!("cannot write the output: {error}"))
}

pub fn print_json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    print(&(serde_json::to_string(value)? + "\n"));
    Ok(())
}
