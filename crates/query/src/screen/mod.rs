//! An answer as text. The first screen is the verdict, whatever the answer's size.

mod bursts;
mod effects;
mod observed;
mod shell;
mod trail;
mod waits;
mod why_not;
mod words;

use std::fmt::Write;

use foldhash::HashMap;
use inquest_check::answer::{Accusation, Answer, Asked, Change, Kind, Status, Vertex};
use inquest_check::{ChangeKind, FaultKind};
use inquest_roster::Time;
use itertools::Itertools;
use jiff::tz::TimeZone;
use serde::Serialize;

use crate::dating::{as_typed_again, is_ahead};

pub(crate) use shell::shell_line;
pub use words::{deed, outcome, repeat_command};

/// How many gaps, faults and other changes the verdict lists.
const LISTED: usize = 3;
/// How many root causes it lists.
const FEW_CAUSES: usize = 5;
/// How many nodes one line names.
const NAMED: usize = 8;

/// How many lines of one kind the web page can unfold.
const UNFOLDED: usize = 500;

/// A line of the verdict, other than a row of a trail. The web page shows these too.
#[derive(Debug, Serialize)]
pub struct Line {
    /// Empty if it goes on from the line before.
    pub label: String,
    pub text: String,
    /// The id of the vertex that it is about.
    pub vertex: Option<String>,
    /// The command only counts it.
    pub folded: bool,
}

/// Lays out one answer, with times in one zone.
pub struct Screen<'a> {
    answer: &'a Answer,
    zone: TimeZone,
    by_id: HashMap<&'a str, &'a Vertex>,
    text: String,
    lines: Vec<Line>,
    /// Whether the commands that it suggests say that their times are the cluster's.
    names_clock: bool,
}

impl<'a> Screen<'a> {
    pub fn new(answer: &'a Answer, zone: TimeZone) -> Self {
        let by_id = answer.vertices.iter().map(|vertex| (vertex.id.as_str(), vertex)).collect();
        Self {
            answer,
            zone,
            by_id,
            text: String::new(),
            lines: Vec::new(),
            names_clock: is_ahead(&answer.question.to),
        }
    }

    pub(crate) fn naming_clock(self, names_clock: bool) -> Self {
        Self { names_clock: self.names_clock || names_clock, ..self }
    }

    pub fn verdict(mut self) -> String {
        self.lay_out();
        self.line("ASKED", self.command(&self.answer.question));
        self.text
    }

    pub fn lines(mut self) -> Vec<Line> {
        self.lay_out();
        self.lines
    }

    fn lay_out(&mut self) {
        match self.answer.question.verb.as_str() {
            "get" | "find" => self.holdings(),
            "history" => self.history(),
            "why-not" => self.why_not(),
            "why-late" => self.why_late(),
            "effects" => self.effects(),
            _ => self.why(),
        }
        if let Some(from) = &self.answer.searched_from {
            let from = self.time(from, "%F %T%.3f");
            let hint = "`inquest history --from` goes further back";
            self.line("OLDER", format!("changes before {from} were not searched; {hint}"));
        }
        self.observations();
        self.untested();
        for limit in &self.answer.limits {
            self.line("LIMIT", limit.clone());
        }
        self.trust();
    }

    fn command(&self, asked: &Asked) -> String {
        repeat_command(&as_typed_again(asked, self.names_clock))
    }

    /// The last change and its cause, for as long as the whole answer is not there.
    pub fn early_cause(mut self) -> String {
        self.line("SO FAR", "unfinished: only the trail of the last change has been checked");
        self.root().into_iter().for_each(|root| self.headline(root));
        self.causes();
        self.text
    }

    fn why(&mut self) {
        let Some(root) = self.root() else { return self.no_change() };
        if let Some([last, earlier @ ..]) = self.answer.bursts.as_deref() {
            return self.why_burst(root, last, earlier);
        }
        self.headline(root);
        self.causes();
        self.trail(root);
        let others = self.answer.changes.iter().rev().filter(|change| change.id != root.id);
        if self.answer.change_count > 1 {
            let count = self.change_count();
            self.line(
                "ALSO",
                format!("{count} changes matched; this explains the last, {}", root.id),
            );
            others.take(LISTED).for_each(|change| self.point_to("", change));
        }
    }

    fn headline(&mut self, root: &Vertex) {
        let listed = self.answer.changes.iter().find(|change| change.id == root.id);
        let before = root.before.as_ref().or(listed.and_then(|change| change.before.as_ref()));
        let label = match root.kind {
            _ if root.withdrawal => "GONE",
            Kind::Disappear | Kind::Retract => "GONE",
            Kind::Standing => "STANDING",
            _ if before == Some(&root.tuple) => "RENEWED",
            _ if before.is_some() => "FLIPPED",
            _ => "APPEARED",
        };
        let what = match before.filter(|_| label == "FLIPPED") {
            Some(before) => words::flip(root, before),
            None => root.tuple.clone(),
        };
        let time = self.time(&root.time, "%F %T%.3f %Z");
        self.line(label, format!("{time}  {}  {what}", root.node));
    }

    fn no_change(&mut self) {
        let question = &self.answer.question;
        let tuple = question.tuple.as_deref().or(question.event.as_deref()).unwrap_or_default();
        let is_in_doubt = self.answer.missing.iter().any(|gap| gap.on_trigger_path);
        if is_in_doubt || (!self.answer.complete && self.answer.nearest.is_empty()) {
            let what = if question.event.is_some() { "the event" } else { "the changes to" };
            self.line("UNKNOWN", format!("{what} {tuple} could not be read"));
            return self.answer.nearest.iter().for_each(|change| self.point_to("NEAREST", change));
        }
        let none = match question.change {
            None => "no change to",
            Some(ChangeKind::Appear) => "no appearance of",
            Some(ChangeKind::Flip) => "no flip of",
            Some(ChangeKind::Disappear) => "no disappearance of",
        };
        // A search back from an instant ends at the lookback, unless it has stopped before that.
        let to = question.to.parse().ok().filter(|_| question.from == question.to);
        let start = to.map(|to: jiff::Timestamp| Time::from(to).minus_ms(question.lookback_ms));
        let start = start.filter(|_| self.answer.searched_from.is_none());
        let searched = start.map(|start| {
            let start = self.time(&start.to_string(), "%F %T%.3f");
            format!(", back to {start}; `--lookback` goes further")
        });
        let (window, searched) = (self.window(), searched.unwrap_or_default());
        self.line("NONE", format!("{none} {tuple} {window}{searched}"));
        self.answer.nearest.iter().for_each(|change| self.point_to("NEAREST", change));
        if self.answer.nearest.is_empty() {
            let gone = if question.change == Some(ChangeKind::Disappear) { " --gone" } else { "" };
            self.line("", format!("`inquest why-not{gone}` says what kept it from happening"));
        }
    }

    fn history(&mut self) {
        if self.answer.changes.is_empty() {
            return self.no_change();
        }
        let (count, shown) = (self.change_count(), self.answer.changes.len());
        let cut = if shown as u64 == self.answer.change_count {
            String::new()
        } else {
            format!("; the last {shown}")
        };
        self.line("CHANGES", format!("{count} {}{cut}", self.window()));
        for change in &self.answer.changes {
            let (time, did) = (self.time(&change.time, "%F %H:%M:%S%.3f"), changed(change));
            let row = format!("  {time}  {:<14} {did:<11} {}", change.id, change.tuple);
            let _ = writeln!(self.text, "{}", printable(&row));
            for next in self.answer.fallbacks.iter().filter(|it| it.after == change.id) {
                let row = format!("  {time}  {:<14} {:<11} {}", "", "took over", next.tuple);
                let _ = writeln!(self.text, "{}", printable(&row));
            }
        }
    }

    fn holdings(&mut self) {
        let answer = self.answer;
        for (index, tuple) in answer.tuples.iter().enumerate() {
            let node = answer.nodes.get(index).map(|node| format!("{node:<7} "));
            let _ = writeln!(self.text, "{}", printable(&(node.unwrap_or_default() + tuple)));
        }
        if answer.tuples.is_empty() {
            let (tuple, time) = (&answer.question.tuple, &answer.question.to);
            let (tuple, time) =
                (tuple.as_deref().unwrap_or_default(), self.time(time, "%F %T%.3f %Z"));
            self.line(
                if answer.complete { "NONE" } else { "UNKNOWN" },
                format!("no {tuple} found at {time}"),
            );
        }
    }

    /// Root causes in rank order. Of many, those of one kind and table are folded into the first.
    fn causes(&mut self) {
        let causes =
            self.answer.root_causes.iter().filter_map(|id| self.by_id.get(id.as_str()).copied());
        let causes: Vec<_> = causes.collect();
        let table = |vertex: &'a Vertex| (vertex.kind, vertex.tuple.split('(').next());
        let alike = causes.iter().map(|vertex| table(vertex)).counts();
        let mut room = FEW_CAUSES.saturating_sub(alike.len());
        // An input that nobody gave is absent alike at every node.
        let unfolded = causes.iter().map(|vertex| table(vertex)).unique().filter(|it| {
            let left = room.checked_sub(alike[it] - 1).filter(|_| it.0 != Kind::Absent);
            left.inspect(|&left| room = left).is_some()
        });
        let unfolded = unfolded.collect_vec();
        let sort = |it: &'a Vertex| {
            (table(it), it.is_untested(), unfolded.contains(&table(it)).then_some(&it.id))
        };
        let counts = causes.iter().map(|vertex| sort(vertex)).counts();
        let said = |cause: &Vertex, more: &str| {
            let reported = if cause.self_reported { "  (self-reported)" } else { "" };
            format!("{} {}{more}{reported}{}", cause.node, deed(cause), words::test_mark(cause))
        };
        let shown = causes.iter().unique_by(|v| sort(v)).take(FEW_CAUSES).collect_vec();
        for (index, cause) in shown.iter().enumerate() {
            let more = Some(counts[&sort(cause)] - 1).filter(|&more| more > 0);
            let more = more.map(|more| format!(", and {more} more like it")).unwrap_or_default();
            self.line(if index == 0 { "CAUSE" } else { "" }, said(cause, &more));
            self.link([&cause.id]);
        }
        if counts.len() > FEW_CAUSES {
            self.print("", &format!("and others; --json lists all {} causes", causes.len()));
        }
        let others = causes.iter().filter(|it| shown.iter().all(|shown| shown.id != it.id));
        self.fold(others.clone().map(|it| ("", said(it, ""))));
        self.link(others.take(UNFOLDED + 1).map(|it| &it.id));
        if causes.is_empty() && !self.answer.is_clean() {
            let ends_at = |node: &str| {
                let end = self.root().and_then(|root| self.chain(root).pop());
                end.is_some_and(|end| end.node == node)
            };
            let faults = self.answer.faults.iter().filter(|fault| fault.on_trigger_path);
            let liar = faults.min_by_key(|fault| !ends_at(fault.node.as_str()));
            let end = match liar {
                Some(fault) if fault.kind == FaultKind::Lied => {
                    format!("passes a false step of {}", fault.node)
                }
                Some(fault) => format!("ends at a fault of {}", fault.node),
                None => "ends at the gap or fault below".to_owned(),
            };
            self.line("CAUSE", format!("not established: the trail {end}"));
        }
        self.leads();
    }

    /// Counts the marks, since the screen may have folded the lines that bear them.
    fn untested(&mut self) {
        let (what, doubt) = match self.answer.question.verb.as_str() {
            "effects" => ("effects", "may have come anyway"),
            _ => ("causes", "may have made no difference"),
        };
        let named = self.answer.vertices.iter().filter_map(|it| it.tested);
        let (count, all) = (named.clone().filter(|passed| !passed).count(), named.count());
        if count > 0 {
            self.line(
                "UNTESTED",
                format!("{count} of {all} {what} could not be confirmed, and {doubt}"),
            );
        }
    }

    fn trust(&mut self) {
        let answer = self.answer;
        let count = |status| answer.vertices.iter().filter(|v| v.status == status).count();
        let mut parts = vec![if answer.complete { "complete" } else { "PARTIAL" }.to_owned()];
        if !answer.vertices.is_empty() {
            parts.push(format!(
                "{} of {} verified",
                count(Status::Verified),
                answer.vertices.len()
            ));
        }
        for (status, word) in [(Status::Faulty, "faulty"), (Status::Unverified, "unverified")] {
            parts.extend(Some(count(status)).filter(|&n| n > 0).map(|n| format!("{n} {word}")));
        }
        self.line("TRUST", parts.join("; "));
        let faults = answer.faults.iter().sorted_by_key(|fault| !fault.on_trigger_path);
        let faults = faults.unique_by(|fault| (&fault.node, fault.kind));
        let (near, background): (Vec<_>, Vec<_>) = faults.partition(|it| it.on_trigger_path);
        let line = |fault: &&Accusation| {
            (fault_label(fault), format!("{} ({})", fault.summary, place(fault.on_trigger_path)))
        };
        self.some_of(near.iter().map(line).collect(), "faults");
        for label in background.iter().map(|it| fault_label(it)).unique() {
            let faults = background.iter().filter(|it| fault_label(it) == label).collect_vec();
            if let [fault] = faults[..] {
                self.line(label, line(fault).1);
            } else {
                let nodes = named(faults.iter().map(|it| &it.node));
                self.line(label, format!("{nodes} ({}; --json says how)", place(false)));
                self.fold(faults.into_iter().map(line));
            }
        }
        let known = answer.known_liars.iter().flatten().map(|lie| {
            (
                "KNOWN",
                format!(
                    "{} ({}; no record shown is disproved)",
                    lie.summary,
                    place(lie.on_trigger_path)
                ),
            )
        });
        self.some_of(known.collect(), "known liars");
        if let Some(from) = &answer.checked_from {
            let from = self.time(from, "%F %T %Z");
            self.line(
                "OWNWORD",
                format!("that it had no other change before {from} is not checked"),
            );
        }
        let gaps = answer.missing.iter().sorted_by_key(|gap| !gap.on_trigger_path);
        // One line says that a node is out of reach, but each of its losses covers another time.
        let lasting = gaps.clone().filter(|gap| !gap.retry && gap.under.is_none());
        let gaps = gaps.unique_by(|gap| &gap.node).chain(lasting);
        let gaps = gaps.unique_by(|gap| (&gap.node, &gap.reason)).map(|gap| {
            let under = gap.under.as_ref().map(|id| format!(" under {id}")).unwrap_or_default();
            let retry =
                if gap.retry { "asking again may help" } else { "asking again will not help" };
            let place = place(gap.on_trigger_path);
            ("GAP", format!("{}{under}: {} ({place}; {retry})", gap.node, gap.reason))
        });
        self.some_of(gaps.collect(), "gaps");
        if let Some(since) = answer.silent_since.values().min() {
            let (nodes, since) = (named(&answer.cut_off), self.clock(since, "%T"));
            let since = match answer.cut_off.len() {
                1 => since,
                _ => format!("{since} or later"),
            };
            self.line(
                "CUT OFF",
                format!("{nodes}: silent since {since}, and not needed for this answer"),
            );
        }
        if !answer.late.is_empty() {
            self.line("LATE", format!("sealed late: {}", named(&answer.late)));
        }
    }

    fn some_of(&mut self, lines: Vec<(&str, String)>, what: &str) {
        lines.iter().take(LISTED).for_each(|(label, text)| self.line(label, text));
        if lines.len() > LISTED {
            self.print("", &format!("and {} more {what}; --json lists all", lines.len() - LISTED));
        }
        self.fold(lines.into_iter().skip(LISTED));
    }

    /// Adds lines that only the page has.
    fn fold<'l>(&mut self, mut lines: impl Iterator<Item = (&'l str, String)>) {
        let mut kept = lines.by_ref().take(UNFOLDED).collect_vec();
        let rest = Some(lines.count()).filter(|&rest| rest > 0);
        kept.extend(rest.map(|rest| ("", format!("and {rest} more in the whole answer"))));
        for (label, text) in kept {
            self.lines.push(Line { label: label.to_owned(), text, vertex: None, folded: true });
        }
    }

    /// Says which vertex each of the last lines is about.
    fn link<'i>(&mut self, ids: impl IntoIterator<Item = &'i String>) {
        for (line, id) in self.lines.iter_mut().rev().zip(Vec::from_iter(ids).into_iter().rev()) {
            line.vertex = Some(id.clone());
        }
    }

    fn point_to(&mut self, label: &str, change: &Change) {
        let (did, time) = (changed(change), self.clock(&change.time, "%T%.3f"));
        self.line(label, format!("{did} at {time}: inquest why --event {}", change.id));
    }

    fn change_count(&self) -> String {
        let more = if self.answer.more_changes { "at least " } else { "" };
        format!("{more}{}", self.answer.change_count)
    }

    fn window(&self) -> String {
        let question = &self.answer.question;
        let to = self.time(&question.to, "%F %T%.3f %Z");
        match (question.from == question.to, question.verb.as_str()) {
            (true, "why-not") => format!("at {to}"),
            (true, _) => format!("up to {to}"),
            (false, _) => format!("from {} to {to}", self.time(&question.from, "%F %T%.3f")),
        }
    }

    fn root(&self) -> Option<&'a Vertex> {
        self.vertex(self.answer.root.as_deref()?)
    }

    fn vertex(&self, id: &str) -> Option<&'a Vertex> {
        self.by_id.get(id).copied()
    }

    /// A time of day, with its date if that is not the question's.
    fn clock(&self, time: &str, format: &str) -> String {
        let date = self.time(time, "%F");
        match date == self.time(&self.answer.question.to, "%F") {
            true => self.time(time, format),
            false => format!("{date} {}", self.time(time, format)),
        }
    }

    fn time(&self, time: &str, format: &str) -> String {
        let zoned = time.parse::<jiff::Timestamp>().map(|time| time.to_zoned(self.zone.clone()));
        zoned.map_or_else(|_| time.to_owned(), |zoned| zoned.strftime(format).to_string())
    }

    fn line(&mut self, label: &str, text: impl AsRef<str>) {
        self.print(label, text.as_ref());
        self.keep(label, text.as_ref().to_owned());
    }

    fn keep(&mut self, label: &str, text: String) {
        self.lines.push(Line { label: label.to_owned(), text, vertex: None, folded: false });
    }

    fn print(&mut self, label: &str, text: &str) {
        let _ = writeln!(self.text, "{label:<7} {}", printable(text));
    }
}

/// A fault with the statements that prove it.
pub fn fault_in_full(fault: &Accusation) -> String {
    let statements = fault.statements.iter().map(|text| format!("        - {}\n", printable(text)));
    format!("{:<7} {}\n{}", fault_label(fault), printable(&fault.summary), statements.format(""))
}

/// The first few, and how many more there are.
fn named<'n>(nodes: impl IntoIterator<Item = &'n String>) -> String {
    let mut nodes = nodes.into_iter();
    let first = nodes.by_ref().take(NAMED).join(", ");
    match nodes.count() {
        0 => first,
        more => format!("{first} and {more} more"),
    }
}

fn fault_label(fault: &Accusation) -> &'static str {
    match fault.kind {
        FaultKind::Lied => "LIAR",
        FaultKind::LostData => "LOST",
    }
}

/// Liars choose some of this text, and must not be able to steer the terminal with it.
/// Nor may marks of direction and line separators make one tuple look like another.
pub fn printable(text: &str) -> String {
    let reorders = |c| matches!(c, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    text.replace(|c: char| c.is_control() || reorders(c), "\u{fffd}")
}

fn place(on_trigger_path: bool) -> &'static str {
    if on_trigger_path { "on the trigger path" } else { "in the background" }
}

fn changed(change: &Change) -> &'static str {
    match change.change {
        // Only its causes changed.
        ChangeKind::Flip if change.before.as_ref() == Some(&change.tuple) => "renewed",
        ChangeKind::Appear => "appeared",
        ChangeKind::Flip => "flipped",
        ChangeKind::Disappear => "disappeared",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_send_that_was_not_taken_and_news_in_flight_have_their_lines() {
        use serde_json::{from_value, json};

        let time = "2027-01-05T03:19:44.209Z";
        let vertex = |id: &str, kind: &str, note: Option<&str>| {
            from_value(json!({
                "id": id, "node": &id[..3], "time": time, "kind": kind, "tuple": "offer(a)",
                "status": "verified", "self_reported": false, "causes": [], "note": note,
            }))
            .unwrap()
        };
        let note = "r-1 had not taken this, which would have given another value";
        let burst = json!({
            "from": time, "to": time, "changes": 1, "first": "r-3@1", "last": "r-3@1",
            "cut": false, "causes": [],
        });
        let news = json!({"from": "r-4", "to": "r-5", "since": time, "vertex": "r-4@7"});
        let answer = Answer {
            in_flight: vec![from_value(news).unwrap()],
            root: Some("r-3@1".into()),
            bursts: Some(vec![from_value(burst).unwrap()]),
            vertices: vec![
                vertex("r-3@1", "appear", None),
                vertex("r-0@2", "send", Some(note)),
                vertex("r-4@7", "in_flight", None),
            ],
            ..Answer::default()
        };
        let text = Screen::new(&answer, TimeZone::UTC).verdict();
        let said = format!("r-0     sent offer(a) ({note})");
        assert!(text.lines().any(|it| it.starts_with("UNTAKEN") && it.ends_with(&said)), "{text}");
        let pending = text.lines().find(|it| it.starts_with("PENDING")).expect(&text);
        assert!(pending.contains("offer(a) is in flight from r-4 to r-5 since"), "{text}");
        assert!(pending.ends_with("03:19:44.209"), "{text}");
    }

    #[test]
    fn an_untested_cause_is_marked_and_not_folded_into_a_tested_one() {
        use serde_json::{from_value, json};

        let cause = |n: usize| {
            from_value(json!({
                "id": n.to_string(), "node": format!("r-{n}"), "time": "2027-01-05T03:19:44.209Z",
                "kind": "input", "tuple": "vote(7)", "status": "verified", "self_reported": false,
                "causes": [], "tested": n != 8,
            }))
            .unwrap()
        };
        let answer = Answer {
            root: Some("0".into()),
            root_causes: (0..9).map(|n| n.to_string()).collect(),
            vertices: (0..9).map(cause).collect(),
            ..Answer::default()
        };
        let text = Screen::new(&answer, TimeZone::UTC).verdict();
        let marked = text.lines().filter(|it| it.contains("UNTESTED")).map(str::trim).collect_vec();
        let count =
            "UNTESTED 1 of 9 causes could not be confirmed, and may have made no difference";
        assert_eq!(marked, ["r-8 put vote(7)  [UNTESTED]", count], "{text}");
    }

    #[test]
    fn nodes_that_served_bad_pages_take_one_line_and_bear_on_nothing() {
        let served = |node: usize| Accusation {
            node: format!("r-{node}"),
            kind: FaultKind::Lied,
            offence: "false-reply".into(),
            summary: format!("r-{node} served a page that is not in its log"),
            statements: Vec::new(),
            on_trigger_path: false,
        };
        let faults = (0..10).map(served).collect();
        let mut answer = Answer { complete: true, faults, ..Answer::default() };
        let text = Screen::new(&answer, TimeZone::UTC).verdict();
        let named = text.lines().filter(|line| line.contains("r-")).collect_vec();
        let [line] = named[..] else { panic!("{text}") };
        assert!(line.starts_with("LIAR    r-0, r-1") && line.contains("r-7 and 2 more"), "{line}");
        assert!(answer.is_clean() && answer.names_a_liar() && !answer.meets_a_liar());

        answer.faults[3].offence = "fork".into();
        assert!(!answer.is_clean() && answer.meets_a_liar());
        (answer.faults[3], answer.question.node) = (served(3), Some("r-3".into()));
        assert!(!answer.is_clean() && answer.meets_a_liar());
    }

    #[test]
    fn a_search_that_stopped_early_has_its_line() {
        let answer = Answer { limits: vec!["r-2 heard too much".into()], ..Answer::default() };
        let text = Screen::new(&answer, TimeZone::UTC).verdict();
        assert!(text.lines().any(|line| line == "LIMIT   r-2 heard too much"), "{text}");
    }
}
