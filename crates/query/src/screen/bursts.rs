//! The screen of `why` about a burst, and the leads of any explanation.

use inquest_check::answer::{Asked, Burst, Kind, Retry, Status, Vertex};
use itertools::Itertools;

use super::{LISTED, Screen, UNFOLDED, deed, words};
use crate::date_to_type;

impl<'a> Screen<'a> {
    pub(super) fn why_burst(&mut self, root: &'a Vertex, last: &Burst, earlier: &[Burst]) {
        let net = self.answer.net_change.as_ref();
        match net.and_then(|net| Some((self.vertex(&net.last)?, net))) {
            Some((end, net)) => self.explain(end, net, &[root]),
            None => self.explain(root, last, &[]),
        }
        for news in self.answer.in_flight.iter().take(LISTED) {
            let (from, to, since) = (&news.from, &news.to, self.clock(&news.since, "%T%.3f"));
            let what = self.vertex(&news.vertex).map(words::message).unwrap_or_default();
            self.line("PENDING", format!("{what} is in flight from {from} to {to} since {since}"));
        }
        self.untaken();
        self.answer.retries.iter().take(LISTED).for_each(|retry| self.retry(retry));
        match net {
            Some(_) => self.other_bursts(
                [last].into_iter().chain(earlier),
                "how the window's two ends differ",
            ),
            None if earlier.is_empty() => {}
            None => self.other_bursts(earlier.iter(), "the last"),
        }
    }

    /// `end` is the burst's last change. The `later` ones may have causes too.
    fn explain(&mut self, end: &'a Vertex, burst: &Burst, later: &[&'a Vertex]) {
        match burst.changes {
            1 if burst.before == end.before
                && (burst.after.is_none() || end.kind != Kind::Disappear) =>
            {
                self.headline(end)
            }
            _ => self.burst_headline(end, burst),
        }
        self.causes();
        // Most often both trails come from one cause, and the last one shows how.
        let cause = |vertex| self.chain(vertex).last().map(|cause| &cause.id);
        let first = self.vertex(&burst.first).filter(|&first| cause(first) != cause(end));
        if let Some(first) = first {
            self.line("FIRST", format!("how the burst began, {}", first.id));
            self.link([&first.id]);
            self.trail(first);
            self.line("LAST", format!("how it ended, {}", end.id));
            self.link([&end.id]);
        }
        self.trail(end);
        self.other_trails(&[end].into_iter().chain(first).collect_vec(), later);
    }

    /// The sends that would have given another value. No other send in a `why` has a note.
    fn untaken(&mut self) {
        let sends = self.answer.vertices.iter();
        let sends = sends.filter(|it| it.kind == Kind::Send && it.note.is_some());
        let lines = sends.map(|send| ("UNTAKEN", self.row(send, deed(send)))).collect();
        self.some_of(lines, "such messages");
    }

    /// How the root causes that are on none of these trails came to bear on the change.
    fn other_trails(&mut self, shown: &[&'a Vertex], later: &[&'a Vertex]) {
        let shown = shown.iter().flat_map(|start| self.chain(start)).map(|it| &it.id).collect_vec();
        let causes = self.answer.root_causes.iter().filter(|id| !shown.contains(id));
        let behind = self.answer.vertices.iter().filter(|vertex| vertex.behind.is_some());
        let starts = || behind.clone().chain(later.iter().copied());
        let start = |id: &String| {
            let chains = starts().map(|start| self.chain(start)).filter(|chain| chain.len() > 1);
            let chain =
                chains.filter(|chain| chain.iter().any(|it| it.id == *id)).max_by_key(Vec::len);
            chain.map(|chain| chain[0])
        };
        for start in causes.take(LISTED).filter_map(start).unique_by(|it| &it.id).collect_vec() {
            self.line("BESIDES", format!("how another cause bore on it, {}", start.id));
            self.link([&start.id]);
            self.trail(start);
        }
    }

    fn burst_headline(&mut self, root: &Vertex, burst: &Burst) {
        let old = burst.sentence_before.as_ref().or(burst.before.as_ref());
        let new = burst.sentence_after.as_ref().or(burst.after.as_ref());
        let (label, what) = match (old, new) {
            (Some(old), None) => ("GONE", format!("was: {old}")),
            (None, None) => ("GONE", format!("{} came and went", root.tuple)),
            (None, Some(new)) => ("APPEARED", new.clone()),
            (_, Some(new)) if burst.before == burst.after => {
                ("FLAPPED", format!("as before: {new}"))
            }
            (Some(old), Some(new)) if old != new => {
                ("FLIPPED", format!("{old}  ->  {}", words::contrast(old, new)))
            }
            _ => ("FLIPPED", burst.before.iter().chain(&burst.after).join("  ->  ")),
        };
        let (from, node) = (self.time(&burst.from, "%F %T%.3f"), &root.node);
        let text = match burst.changes {
            1 => format!("{}  {node}  {what}", self.time(&burst.to, "%F %T%.3f %Z")),
            changes => {
                let to = self.time(&burst.to, "%T%.3f %Z");
                let cut =
                    if burst.cut { " by its own word, and it was not quiet before" } else { "" };
                format!("{from} to {to}  {node}  {what}; {changes} changes{cut}")
            }
        };
        self.line(label, text);
    }

    /// A choice that took the place of others, with the question that says why each had to go.
    pub(super) fn retry(&mut self, retry: &Retry) {
        let (Some(choice), asked) = (self.vertex(&retry.vertex), &self.answer.question) else {
            return;
        };
        let (node, count) = (&choice.node, retry.earlier.len());
        self.line("RETRIED", format!("{node} chose {} after {count} others", choice.tuple));
        for earlier in retry.earlier.iter().rev().take(LISTED) {
            let (verb, until) = ("why-not".to_owned(), earlier.until.clone());
            let why_not = Asked { verb, from: until.clone(), to: until, ..asked.clone() };
            let command = match &earlier.lapse {
                Some(lapse) => format!("inquest why --event {lapse}"),
                None => self.command(&why_not),
            };
            self.line("", format!("{}: {command}", earlier.tuple));
            let lapse = earlier.lapse.as_ref().and_then(|id| self.vertex(id));
            let mut trail = lapse.into_iter().flat_map(|lapse| self.chain(lapse));
            if let Some(cause) = trail.find(|it| it.self_reported && it.status == Status::Verified)
            {
                self.line("", format!("  given up after {} {}", cause.node, deed(cause)));
                self.link([&cause.id]);
            }
        }
    }

    /// Those that are explained come first, each with its cause.
    fn other_bursts<'b>(&mut self, others: impl Iterator<Item = &'b Burst>, explained: &str) {
        let all = self.answer.bursts.as_deref().unwrap_or_default();
        let more = if self.answer.more_bursts { "at least " } else { "" };
        let count = if all.len() == 1 { "1 burst".into() } else { format!("{} bursts", all.len()) };
        self.line("ALSO", format!("{more}{count} of changes; this explains {explained}"));
        for burst in others.sorted_by_key(|burst| burst.causes.is_empty()).take(LISTED) {
            let did = match (&burst.before, &burst.after) {
                (_, None) => "went",
                (None, _) => "appeared",
                (before, after) if before == after => "flapped",
                _ => "flipped",
            };
            let (from, to) = (self.clock(&burst.from, "%T%.3f"), &burst.to);
            let to = date_to_type(to, self.names_clock);
            self.line("", format!("{did} at {from}: ask again with --at {to}"));
            if let Some(cause) = burst.causes.first().and_then(|id| self.vertex(id)) {
                let what = match burst.after {
                    _ if all.first() == Some(burst) => "last",
                    None => "longest absence",
                    Some(_) => "longest loss of a longer prefix",
                };
                let mark = words::test_mark(cause);
                self.line("", format!("  the {what}, as {} {}{mark}", cause.node, deed(cause)));
            }
        }
    }

    pub(super) fn leads(&mut self) {
        let leads = self.answer.leads.iter().flatten().filter_map(|id| self.vertex(id));
        let leads = leads.unique_by(|lead| (lead.kind, &lead.node, &lead.tuple));
        let leads = leads.sorted_by_key(|lead| lead.time < self.answer.question.from);
        let line = |lead: &'a Vertex| {
            let time = self.clock(&lead.time, "%T%.3f");
            let starts = self.answer.vertices.iter().filter(|vertex| vertex.behind.is_some());
            // A rerun links the lead itself to the question, which says nothing about the way.
            let mut starts = starts.filter(|start| start.id != lead.id).chain([lead]);
            let start = starts.find(|&start| self.chain(start).iter().any(|v| v.id == lead.id));
            let ends = start.and_then(|start| Some((start, self.vertex(start.behind.as_ref()?)?)));
            let told = ends.filter(|(start, _)| start.rule.is_some()).map(|(start, under)| {
                match under.status {
                    Status::Faulty => format!(", and {} told {} so", start.node, under.node),
                    _ => format!(", and {} {}", start.node, words::bare_deed(start)),
                }
            });
            let text =
                format!("{} {} at {time}{}", lead.node, deed(lead), told.unwrap_or_default());
            ("LEAD", text)
        };
        let (ids, lines): (Vec<_>, _) = leads.map(|lead| (&lead.id, line(lead))).unzip();
        self.some_of(lines, "leads");
        self.link(ids.into_iter().take(LISTED + UNFOLDED + 1));
    }
}
