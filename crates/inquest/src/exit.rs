//! Exit codes, and writing to standard output.

use std::io::Write;
use std::process::ExitCode;

use inquest_check::{Answer, Refused};
use inquest_gateway::{Cause, RemoteError};
use inquest_net::{CallError, Refusal};
use inquest_query::{AskError, BadQuery};
use inquest_roster::UnknownNode;

const ERROR: u8 = 1;
const USAGE: u8 = 2;
pub const INCOMPLETE: u8 = 3;
pub const LIAR: u8 = 4;
pub const TOO_NEW: u8 = 5;
const TOO_OLD: u8 = 6;

pub fn of_answer(answer: &Answer) -> ExitCode {
    match (answer.names_a_liar(), answer.is_clean()) {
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
            _ => ERROR,
        };
    }
    match error.downcast_ref() {
        Some(AskError::Refused { refused: Refused::TooNew { .. }, .. }) => TOO_NEW,
        Some(AskError::Refused { refused: Refused::TooOld { .. }, .. }) => TOO_OLD,
        Some(AskError::Call { error: CallError::Refused(Refusal::Invalid(_)), .. }) => USAGE,
        _ if error.is::<BadQuery>() || error.is::<UnknownNode>() => USAGE,
        _ => ERROR,
    }
}

/// A reader that has gone, as `head` does, is no reason to fail.
pub fn print(text: &str) {
    let _ = std::io::stdout().write_all(text.as_bytes());
}

pub fn print_json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    print(&(serde_json::to_string(value)? + "\n"));
    Ok(())
}
