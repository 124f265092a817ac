//! Vertices, outcomes and questions in words.

use inquest_check::ChangeKind;
use inquest_check::answer::{Asked, Kind, Outcome, Vertex};

const DEFAULT_LOOKBACK_MS: u64 = 7 * 86_400_000;

/// What the node did, to follow its name.
pub fn deed(vertex: &Vertex) -> String {
    let tuple = &vertex.tuple;
    let said = vertex.sentence.as_ref().unwrap_or(tuple);
    let is_send = vertex.rule.as_deref() == Some("send");
    let deed = match (vertex.kind, vertex.withdrawal) {
        (Kind::Input, _) => format!("put {tuple}"),
        (Kind::Retract, _) => format!("dropped {tuple}"),
        (Kind::Choice, _) => format!("chose {tuple}"),
        (Kind::Appear, _) => format!("found that {said}"),
        (Kind::Replace, _) => format!("changed: {said}"),
        (Kind::Disappear, _) => format!("lost {tuple}"),
        (Kind::Send, false) => format!("sent {tuple}"),
        (Kind::Send, true) => format!("withdrew {tuple}"),
        (Kind::Receive, false) => format!("received {tuple}"),
        (Kind::Receive, true) => format!("received the withdrawal of {tuple}"),
        (Kind::Reset, _) => format!("logged {tuple}"),
        (Kind::Absent, false) if is_send => format!("did not send {tuple}"),
        (Kind::Absent, false) => format!("had no {tuple}"),
        (Kind::Absent, true) if is_send => format!("did not withdraw {tuple}"),
        (Kind::Absent, true) => format!("kept {tuple}"),
        (Kind::Standing, _) => format!("had {tuple} since before the lookback"),
        (Kind::InFlight, false) => format!("sent {tuple}, which had not arrived"),
        (Kind::InFlight, true) => format!("withdrew {tuple}, which had not arrived"),
    };
    match &vertex.note {
        Some(note) => format!("{deed} ({note})"),
        None => deed,
    }
}

/// How a why-not ended.
pub fn outcome(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::NeverOriginated => "never originated",
        Outcome::Withdrawn => "it was taken away earlier",
        Outcome::Filtered => "filtered",
        Outcome::NeverSent => "never sent though owed",
        Outcome::SentNotReceived => "sent but not received",
        Outcome::LostSelection => "received but lost the selection",
        Outcome::ArrivedLate => "arrived late",
        Outcome::Happened => "did happen after all",
        Outcome::NeverRetracted => "what it rests on was never taken back",
        Outcome::NeverHeld => "it was not there to go away",
        Outcome::Unknown => "unknown",
    }
}

/// The command that asks exactly this question again.
pub fn repeat_command(question: &Asked) -> String {
    let mut words = vec!["inquest", &question.verb];
    words.extend(question.node.as_deref().filter(|_| question.event.is_none()));
    words.extend(question.tuple.as_deref());
    words.extend(question.gone.then_some("--gone"));
    if let Some(change) = question.change {
        words.push("--change");
        words.push(match change {
            ChangeKind::Appear => "appear",
            ChangeKind::Flip => "flip",
            ChangeKind::Disappear => "disappear",
        });
    }
    match &question.event {
        Some(event) => words.extend(["--event", event]),
        None if question.from == question.to => words.extend(["--at", &question.to]),
        None => words.extend(["--from", &question.from, "--to", &question.to]),
    }
    let lookback = format!("{}ms", question.lookback_ms);
    if question.lookback_ms != DEFAULT_LOOKBACK_MS {
        words.extend(["--lookback", &lookback]);
    }
    shlex::try_join(words).unwrap_or_default()
}
