//! Vertices, outcomes and questions in words.

use inquest_check::ChangeKind;
use inquest_check::answer::{Asked, Kind, ONLY_NOTED, Outcome, RunnerUp, Vertex};

const DEFAULT_LOOKBACK_MS: u64 = 7 * 86_400_000;

/// What the node did, to follow its name.
pub fn deed(vertex: &Vertex) -> String {
    let is_given = vertex.self_reported && vertex.kind != Kind::Reset && vertex.observed.is_none();
    let deed = match &vertex.note {
        Some(note) if is_given && note != ONLY_NOTED => {
            format!("{} (by {note})", bare_deed(vertex))
        }
        Some(note) => format!("{} ({note})", bare_deed(vertex)),
        None => bare_deed(vertex),
    };
    let lasted = vertex.ran_out.as_ref().map(|end| span(ms_between(&vertex.time, end)));
    deed + &lasted
        .map(|it| format!(", which ran out {it} later with no renewal"))
        .unwrap_or_default()
}

/// The same, without its note.
pub(super) fn bare_deed(vertex: &Vertex) -> String {
    let tuple = &vertex.tuple;
    let said = vertex.sentence.as_ref().unwrap_or(tuple);
    let is_send = vertex.rule.as_deref() == Some("send");
    match (vertex.kind, vertex.withdrawal) {
        (Kind::Input, _) if vertex.observed.is_some() => format!("saw: {said}"),
        (Kind::Retract, _) if vertex.observed.is_some() => format!("saw the end of: {said}"),
        (Kind::Input, _) => format!("put {tuple}"),
        (Kind::Retract, _) => format!("dropped {tuple}"),
        (Kind::Choice, _) => format!("chose {tuple}"),
        (Kind::Appear, _) => format!("found: {said}"),
        (Kind::Replace, _) if vertex.is_renewal() => format!("renewed: {said}"),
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
    }
}

/// What a vertex is about, as a noun.
pub(super) fn message(vertex: &Vertex) -> String {
    let of = if vertex.withdrawal { "the withdrawal of " } else { "" };
    format!("{of}{}", vertex.tuple)
}

pub(super) fn span(ms: u64) -> String {
    if ms < 1_000 { format!("{ms} ms") } else { format!("{:.1} s", ms as f64 / 1e3) }
}

/// Zero unless both are times, in that order.
pub(super) fn ms_between(from: &str, to: &str) -> u64 {
    let ms = |time: &str| time.parse().map(jiff::Timestamp::as_millisecond).ok();
    ms(from).zip(ms(to)).and_then(|(from, to)| u64::try_from(to - from).ok()).unwrap_or(0)
}

/// The end of `other`, from one word before it first differs from `known`: "via r-9 at cost 23".
pub(super) fn contrast<'a>(known: &str, other: &'a str) -> &'a str {
    let words = || other.split_inclusive(' ');
    let same = words().zip(known.split_inclusive(' ')).take_while(|(a, b)| a == b).count();
    &other[words().take(same.saturating_sub(1)).map(str::len).sum()..]
}

/// A flip in words, or as tuples if the words do not show the difference.
pub(super) fn flip(vertex: &Vertex, before: &str) -> String {
    match (&vertex.sentence_before, &vertex.sentence) {
        (Some(old), Some(new)) if old != new => format!("{old}  ->  {}", contrast(old, new)),
        _ => format!("{before}  ->  {}", vertex.tuple),
    }
}

pub(super) fn runner_up(vertex: &Vertex) -> Option<String> {
    let RunnerUp { tuple, sentence, decided_by, .. } = vertex.runner_up.as_ref()?;
    let other = match (&vertex.sentence, sentence) {
        (Some(winner), Some(other)) if winner != other => contrast(winner, other),
        _ => tuple,
    };
    Some(format!("; by its own log, won on {decided_by}, runner-up: {other}"))
}

/// How a why-not ended.
pub fn outcome(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::NeverOriginated => "never originated",
        Outcome::NotOriginated => "not originated, as far as was searched",
        Outcome::Withdrawn => "it was taken away earlier",
        Outcome::Filtered => "filtered or blocked",
        Outcome::NeverSent => "never sent though owed",
        Outcome::SentNotReceived => "sent but not received",
        Outcome::LostSelection => "received but lost the selection",
        Outcome::ArrivedLate => "arrived late",
        Outcome::Happened => "did happen after all",
        Outcome::NeverRetracted => "what it rests on was never taken back",
        Outcome::NeverHeld => "it was not there to go away",
        Outcome::NotChosen => "allowed, but the application did not do it",
        Outcome::Unreachable => "originated, but cut off from here",
        Outcome::Unknown => "unknown",
    }
}

/// The command that asks exactly this question again.
pub fn repeat_command(question: &Asked) -> String {
    let mut words = vec!["inquest", &question.verb];
    words.extend(question.node.as_deref().filter(|_| question.event.is_none()));
    words.extend(question.tuple.as_deref());
    words.extend(question.gone.then_some("--gone"));
    let is_last = question.verb == "why" && question.event.is_none() && question.change.is_none();
    words.extend((is_last && !question.burst).then_some("--last"));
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
    super::shell_line(words)
}

/// What follows a cause or an effect that has not passed its test.
pub(super) fn test_mark(vertex: &Vertex) -> &'static str {
    if vertex.is_untested() { "  [UNTESTED]" } else { "" }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_author_follows_by() {
        let said = |note: &str| {
            let input = serde_json::json!({
                "id": "a@1", "node": "a", "time": "", "kind": "input", "tuple": "up(a)",
                "status": "unverified", "self_reported": true, "causes": [], "note": note,
            });
            deed(&serde_json::from_value(input).unwrap())
        };
        assert_eq!(said("alice"), "put up(a) (by alice)");
        assert_eq!(said(ONLY_NOTED), format!("put up(a) ({ONLY_NOTED})"));
    }

    #[test]
    fn a_contrast_starts_one_word_before_the_difference() {
        let known = "10.4.0.0/16 is reached via r-8 at cost 12";
        assert_eq!(contrast(known, &known.replace("r-8", "r-88")), "via r-88 at cost 12");
        assert_eq!(contrast(known, &known.replace("12", "19")), "cost 19");
        assert_eq!(contrast(known, "nothing alike"), "nothing alike");
    }
}
