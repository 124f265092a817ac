//! The screen of `why-late`.

use std::fmt::Write;

use inquest_check::answer::{Kind, Wait, WaitKind};

use super::{LISTED, Screen, printable, words};

/// How many waits the screen lists.
const LISTED_WAITS: usize = 5;

impl Screen<'_> {
    pub(super) fn why_late(&mut self) {
        let Some(root) = self.root() else { return self.no_change() };
        self.headline(root);
        let waits = self.answer.waits.as_deref().unwrap_or_default();
        let first = waits.iter().map(|wait| &wait.from).chain(&self.answer.waits_from).min();
        let (Some(first), Some(longest)) = (first, waits.first()) else {
            match root.kind {
                Kind::Standing => self.line("UNKNOWN", "the change is older than the lookback"),
                _ if self.answer.more_waits => {
                    self.line("TOOK", "an unknown time: the trail below does not show all of it")
                }
                _ => self.line("TOOK", "no time: nothing waited on the trail below"),
            }
            self.causes();
            return self.trail(root);
        };
        // A node that was paused dates a change before the end of its wait.
        let ends = waits.iter().map(|wait| words::ms_between(first, &wait.from) + wait.ms);
        let total = ends.fold(words::ms_between(first, &root.time), u64::max);
        let since = self.clock(first, "%T%.3f");
        let (took, share) = (words::span(total), 100 * longest.ms / total.max(1));
        let summary = match self.answer.more_waits {
            true => format!("at least {took}; what waited before {since} is not counted"),
            false => format!("{took} since {since}, {share}% of it in one wait"),
        };
        self.line("TOOK", summary);
        for wait in waits.iter().take(LISTED_WAITS) {
            let (span, from) = (words::span(wait.ms), self.clock(&wait.from, "%T%.3f"));
            let reported = if wait.self_reported { "  (self-reported)" } else { "" };
            let row = format!("{span:>8}  {from}  {:<7} {}{reported}", wait.node, self.wait(wait));
            let _ = writeln!(self.text, "  {}", printable(&row));
            self.keep("WAITS", row);
            self.link([&wait.vertex]);
        }
        if let Some(next) = waits.get(LISTED_WAITS) {
            self.line(
                "",
                format!("the others took {} or less; --json lists more", words::span(next.ms)),
            );
        }
        self.causes();
        self.answer.retries.iter().take(LISTED).for_each(|retry| self.retry(retry));
    }

    fn wait(&self, wait: &Wait) -> String {
        let (peer, vertex) = (wait.peer.as_deref().unwrap_or_default(), self.vertex(&wait.vertex));
        let what = vertex.map(words::message).unwrap_or_default();
        match (wait.kind, &wait.work) {
            (WaitKind::InFlight, _) => format!("{what} was in flight from {peer}"),
            (WaitKind::Unsent, _) => format!("had yet to send {peer} {what}"),
            (WaitKind::Choice, _) if vertex.is_some_and(|it| it.observed.is_some()) => {
                format!("waited until it {}", vertex.map(words::bare_deed).unwrap_or_default())
            }
            (WaitKind::Choice, _) if !peer.is_empty() => {
                format!("had an earlier attempt, until {peer} chose {what}")
            }
            (WaitKind::Choice, _) if vertex.is_some_and(|it| it.kind == Kind::Retract) => {
                format!("had cause to drop {what}, and its application had yet to")
            }
            (WaitKind::Choice, _) => format!("could choose {what}, and its application had yet to"),
            (WaitKind::Reset, _) => format!("{what} waited for the link to {peer} to come back"),
            (WaitKind::Held, _) => {
                let lapsed = self.answer.vertices.iter().find(|it| {
                    it.node == wait.node
                        && it.ran_out.is_some()
                        && it.ran_out.as_ref() == vertex.map(|it| &it.time)
                });
                if let Some(lapsed) = lapsed {
                    return format!("let {} run out", lapsed.tuple);
                }
                let place = if peer.is_empty() { String::new() } else { format!(" at {peer}") };
                let cause = vertex.and_then(|vertex| self.chain(vertex).pop());
                let cause = cause.filter(|it| words::ms_between(&wait.from, &it.time) == wait.ms);
                let until = cause.map(|cause| format!(", until it {}", words::bare_deed(cause)));
                format!("held up {what}{place}{}", until.unwrap_or_default())
            }
            (WaitKind::Queued, None) => format!("{what} was queued"),
            (WaitKind::Queued, Some(work)) => {
                let of = if work.kind == Kind::Retract { "dropping " } else { "" };
                let (records, tuple, id) = (work.records, &work.tuple, &work.id);
                format!("{what} was queued behind {records} records, mostly for {of}{tuple} ({id})")
            }
        }
    }
}
