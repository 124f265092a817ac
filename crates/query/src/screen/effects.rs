//! The screen of `effects`.

use std::cmp::Reverse;

use foldhash::HashSet;
use inquest_check::answer::{Kind, Status, Vertex};
use itertools::Itertools;

use super::trail::Row;
use super::{LISTED, Screen, UNFOLDED, deed, named, words};

impl<'a> Screen<'a> {
    pub(super) fn effects(&mut self) {
        let answer = self.answer;
        match self.root() {
            Some(root) => self.headline(root),
            None if answer.question.tuple.is_some() => return self.no_change(),
            None if answer.vertices.is_empty() && !answer.complete => {
                return self.line("UNKNOWN", "what it sent could not be read");
            }
            None => {}
        }
        let effects = answer.vertices.iter().filter(|v| Some(&v.id) != answer.root.as_ref());
        let (messages, changes): (Vec<_>, Vec<_>) = effects.partition(|v| is_message(v));
        let (renewals, changes): (Vec<_>, Vec<_>) =
            changes.into_iter().partition(|v| v.is_renewal());
        let nodes = changes.iter().map(|vertex| &vertex.node).unique().count();
        let (changed, messages) = (changes.len(), messages.len());
        let (live, undone): (Vec<_>, Vec<_>) =
            changes.into_iter().sorted_by_key(|v| &v.time).partition(|v| v.live == Some(true));
        let is_old = answer.vertices.iter().any(|vertex| vertex.kind == Kind::Standing);
        let within = if is_old { "within the lookback, " } else { "" };
        let lost = answer.lost.iter().filter_map(|id| self.vertex(id));
        let lost = lost.filter(|v| Some(&v.id) != answer.root.as_ref());
        let lost = lost.sorted_by_key(|v| &v.time).collect_vec();
        let losses =
            if lost.is_empty() { String::new() } else { format!("{} still lost, ", lost.len()) };
        let summary = format!(
            "{within}{changed} changes on {nodes} nodes, {losses}{} still live",
            live.len()
        );
        if let Some(tainted) = answer.tainted.as_ref().filter(|_| answer.names_a_liar()) {
            self.tainted(tainted);
            return self.line("EFFECTS", format!("{summary}, those of its true messages included"));
        }
        let renewals = match renewals.len() {
            0 => String::new(),
            count => format!(", and {count} records that only renew a tuple's causes"),
        };
        self.line("EFFECTS", format!("{summary}; {messages} sends and receives folded{renewals}"));
        // What is still lost, and then what still stands, is what an operator has to deal with.
        if lost.is_empty() && live.is_empty() {
            self.list(&undone);
            self.name(&undone);
        }
        for (label, lasting) in [("MISSING", lost), ("LIVE", live)] {
            self.list(&lasting);
            self.tables(label, lasting.clone());
            self.name(&lasting);
        }
    }

    /// What a liar said that was false, what still rests on that, and what to do about it.
    fn tainted(&mut self, ids: &[String]) {
        let node = self.answer.question.node.as_deref().unwrap_or_default();
        let tainted = ids.iter().filter_map(|id| self.vertex(id)).filter(|v| !is_message(v));
        let (standing, lost): (Vec<_>, Vec<_>) =
            tainted.sorted_by_key(|vertex| &vertex.time).partition(|it| it.live == Some(true));
        if standing.is_empty() && lost.is_empty() {
            self.line("TAINTED", "nothing that still stands is shown to rest on a false step");
        }
        for (tainted, label, fate) in [
            (standing, "LIVE", "rest on a false step, and still stand"),
            (lost, "MISSING", "went after a false step, and are still gone"),
        ] {
            let nodes = tainted.iter().map(|vertex| &vertex.node).unique().count();
            if nodes > 0 {
                self.line("TAINTED", format!("{} tuples on {nodes} nodes {fate}", tainted.len()));
                self.list(&tainted);
                self.name(&tainted);
                self.tables(label, tainted);
            }
        }
        // A tainted message with no cause is one that it should have withdrawn.
        let is_tainted: HashSet<_> = ids.iter().collect();
        let is_lie = |vertex: &&Vertex| {
            vertex.status == Status::Faulty
                || (vertex.causes.is_empty() && is_tainted.contains(&vertex.id))
        };
        let lies = self.answer.vertices.iter().filter(is_lie);
        let lies = lies.sorted_by_key(|lie| (lie.live != Some(true), &lie.time)).map(|lie| {
            let said = match &lie.sentence {
                Some(said) if is_message(lie) && !lie.withdrawal => format!("logged: {said}"),
                _ => deed(lie),
            };
            ("FALSE", format!("{} {} {said}", self.clock(&lie.time, "%T%.3f"), lie.node))
        });
        self.some_of(lies.collect(), "false steps");
        if self.answer.faults.iter().any(|fault| fault.node == node)
            && !self.answer.missing.iter().any(|gap| gap.node == node && !gap.retry)
        {
            let then = format!("`inquest roster quarantine {node}` takes back all that it said");
            self.line("NEXT", format!("`inquest faults --save FOLDER` keeps the evidence; {then}"));
        }
    }

    fn list(&mut self, vertices: &[&Vertex]) {
        self.rows(vertices.iter().map(|&vertex| Row { vertex, hops: 0, waited_ms: 0 }).collect());
    }

    /// For the page, which has no rows.
    fn name(&mut self, vertices: &[&Vertex]) {
        let say = |it: &&Vertex| ("", format!("{} {}{}", it.node, deed(it), words::test_mark(it)));
        let mut said = vertices.iter().map(say);
        said.by_ref().take(LISTED).for_each(|(label, text)| self.keep(label, text));
        self.fold(said);
        self.link(vertices.iter().take(LISTED + UNFOLDED + 1).map(|it| &it.id));
    }

    fn tables(&mut self, label: &str, all: Vec<&'a Vertex>) {
        let tables = all.into_iter().into_group_map_by(|vertex| vertex.tuple.split('(').next());
        let tables =
            tables.into_iter().sorted_by_key(|(table, rows)| (Reverse(rows.len()), *table));
        let lines = tables.map(|(table, rows)| {
            let nodes = named(rows.iter().map(|vertex| &vertex.node).unique());
            (label, format!("{} of {}, on {nodes}", rows.len(), table.unwrap_or_default()))
        });
        self.some_of(lines.collect(), "tables");
    }
}

fn is_message(vertex: &Vertex) -> bool {
    matches!(vertex.kind, Kind::Send | Kind::Receive)
}
