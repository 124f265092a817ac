//! The way from a cause to the question, folded to fit a screen, and parts of it unfolded.

use std::fmt::Write;

use foldhash::{HashMap, HashSet};
use inquest_check::answer::{Basis, Folded, Kind, Status, Vertex};
use itertools::Itertools;

use super::{Screen, deed, printable, words};

/// The most rows at each end of a trail. Those between are counted.
const ROWS_AT_EACH_END: usize = 4;
/// The most causes of one vertex that a tree shows. The trigger comes first.
const MAX_BRANCHES: usize = 6;
/// A wait is shown if it is this long, and one in so many parts of its whole trail.
const LONG_WAIT_MS: u64 = 500;
const WAIT_SHARE: u64 = 5;

/// A vertex, with what lies between it and the row before.
pub(super) struct Row<'a> {
    pub vertex: &'a Vertex,
    pub hops: usize,
    /// Zero unless the wait is one to show.
    pub waited_ms: u64,
}

struct Branch<'a> {
    vertex: &'a Vertex,
    level: usize,
    role: &'static str,
    /// Whether the tree reaches the vertex here for the first time.
    first: bool,
}

impl<'a> Screen<'a> {
    /// A vertex and its causes as a tree, `depth` levels deep. None if there is no such vertex.
    pub fn unfolded(mut self, id: &str, depth: usize) -> Option<String> {
        for Branch { vertex, level, role, first } in self.tree(id, depth, MAX_BRANCHES)? {
            let mut rest = match vertex.causes.len() {
                0 => String::new(),
                _ if !first => "  (see above)".to_owned(),
                causes if level == depth => format!("  (+{causes} causes)"),
                causes if causes > MAX_BRANCHES => format!("  ({MAX_BRANCHES} of {causes} causes)"),
                _ => String::new(),
            };
            if first && !vertex.folded_causes.is_empty() {
                let (count, id) = (vertex.folded_causes.len(), printable(&vertex.id));
                _ = write!(rest, "  ({count} causes folded: inquest why --event {id})");
            }
            let (indent, row) = ("  ".repeat(level), self.row(vertex, deed(vertex)));
            let _ = writeln!(self.text, "{indent}{role}{}  {row}{rest}", printable(&vertex.id));
        }
        Some(self.text)
    }

    /// The vertices within `depth` levels of one, each once, however many they are.
    pub fn unfolded_vertices(&self, id: &str, depth: usize) -> Option<Vec<&'a Vertex>> {
        let branches = self.tree(id, depth, usize::MAX)?.into_iter();
        Some(branches.filter(|branch| branch.first).map(|branch| branch.vertex).collect())
    }

    fn tree(&self, id: &str, depth: usize, width: usize) -> Option<Vec<Branch<'a>>> {
        let mut stack = vec![(*self.by_id.get(id)?, 0, "")];
        let (mut shown, mut tree) = (HashSet::default(), Vec::new());
        while let Some((vertex, level, role)) = stack.pop() {
            let first = shown.insert(&vertex.id);
            tree.push(Branch { vertex, level, role, first });
            if first && level < depth {
                let role = |id| if vertex.trigger.as_ref() == Some(id) { "* " } else { "- " };
                let cause =
                    |id: &'a String| Some((*self.by_id.get(id.as_str())?, level + 1, role(id)));
                stack.extend(vertex.causes.iter().take(width).rev().filter_map(cause));
            }
        }
        Some(tree)
    }

    /// A vertex, its trigger, and so on. What a false step cites is no cause, so it ends there.
    pub(super) fn chain(&self, start: &'a Vertex) -> Vec<&'a Vertex> {
        let mut seen = HashSet::default();
        let trigger = |vertex: &&Vertex| {
            self.vertex(vertex.trigger.as_ref().filter(|_| vertex.status != Status::Faulty)?)
        };
        std::iter::successors(Some(start), trigger).take_while(|v| seen.insert(&v.id)).collect()
    }

    /// The trail in order of time. Sends and receives in good standing are left out.
    pub(super) fn trail(&mut self, root: &'a Vertex) {
        let mut path =
            if root.kind == Kind::Absent { self.path_to_cause(root) } else { vec![root] };
        let last = path.pop().unwrap_or(root);
        path.extend(self.chain(last));
        let is_end = |index| index == 0 || index + 1 == path.len();
        let is_message = |vertex: &Vertex| matches!(vertex.kind, Kind::Send | Kind::Receive);
        let mut rows: Vec<Row> = Vec::new();
        let mut hops = 0;
        for (index, &vertex) in path.iter().enumerate().rev() {
            if path.get(index + 1).is_some_and(|cause| cause.node != vertex.node) {
                hops += 1;
            }
            if is_end(index) || !is_message(vertex) || vertex.status != Status::Verified {
                let is_timed = vertex.kind != Kind::Absent && vertex.folded.is_none();
                // An observation may rest on a tuple that it did not come from.
                let led_to = |it: &&Vertex| {
                    vertex.observed.is_none() || vertex.trigger.as_ref() == Some(&it.id)
                };
                let cause = rows.last().map(|row| row.vertex).filter(led_to);
                let cause =
                    cause.filter(|v| is_timed && !matches!(v.kind, Kind::Absent | Kind::Standing));
                let waited_ms =
                    cause.map_or(0, |cause| words::ms_between(&cause.time, &vertex.time));
                rows.push(Row { vertex, hops: std::mem::take(&mut hops), waited_ms });
            }
        }
        let total: u64 = rows.iter().map(|row| row.waited_ms).sum();
        let is_minor = |row: &&mut Row| row.waited_ms < LONG_WAIT_MS.max(total / WAIT_SHARE);
        rows.iter_mut().filter(is_minor).for_each(|row| row.waited_ms = 0);
        self.rows(rows);
    }

    /// The rows at each end, on each side of a wait, and of absences with a note. The rest are counted.
    pub(super) fn rows(&mut self, rows: Vec<Row>) {
        let middle = ROWS_AT_EACH_END..rows.len().saturating_sub(ROWS_AT_EACH_END);
        let notes = rows
            .iter()
            .map(|row| row.vertex.note.as_ref().filter(|_| row.vertex.kind == Kind::Absent));
        let noted = notes.enumerate().filter(|it| it.1.is_some()).unique_by(|it| it.1);
        let noted = noted.map(|(index, _)| index).take(ROWS_AT_EACH_END).collect_vec();
        let is_folded = |&(index, row): &(usize, &Row)| {
            middle.contains(&index)
                && !noted.contains(&index)
                && row.waited_ms == 0
                && rows[index + 1].waited_ms == 0
        };
        for (is_folded, run) in &rows.iter().enumerate().chunk_by(is_folded) {
            let run: Vec<_> = run.map(|(_, row)| row).collect();
            if is_folded && run.len() > 1 {
                let hops: usize = run.iter().map(|row| row.hops).sum();
                let hops = if hops > 0 { format!(" over {hops} hops") } else { String::new() };
                self.aside(format!("{} steps{hops} folded", run.len()));
                continue;
            }
            for &Row { vertex, waited_ms, .. } in run {
                if waited_ms > 0 {
                    let span = words::span(waited_ms);
                    self.aside(format!("a wait of {span}; `inquest why-late` says where"));
                }
                if let Some(Folded { changes, .. }) = &vertex.folded {
                    let (node, id) = (&vertex.node, &vertex.id);
                    let unfold = format!("inquest why --event {id}");
                    let count = if *changes == 1 {
                        "1 change".into()
                    } else {
                        format!("{changes} changes")
                    };
                    self.aside(format!("{node} fell back in {count}, folded: {unfold}"));
                }
                // The line with the cause has said who gave it, and why.
                let is_cause = self.answer.root_causes.first() == Some(&vertex.id);
                let deed = if is_cause { words::bare_deed(vertex) } else { deed(vertex) };
                let row = self.row(vertex, deed);
                let _ = writeln!(self.text, "  {row}");
            }
        }
    }

    fn aside(&mut self, text: String) {
        let _ = writeln!(self.text, "  ...           {}", printable(&text));
    }

    pub(super) fn row(&self, vertex: &Vertex, deed: String) -> String {
        let time = if vertex.kind == Kind::Absent {
            String::new()
        } else {
            self.clock(&vertex.time, "%T%.3f")
        };
        let mut row = format!("{time:<12}  {:<7} {deed}", vertex.node);
        row.extend(words::runner_up(vertex).filter(|_| vertex.live.is_none()));
        row += match vertex.observed.as_ref().and_then(|it| it.basis) {
            Some(Basis::Matched) => "  [signed at both ends]",
            Some(Basis::Unexplained) => "  [UNEXPLAINED]",
            _ => "",
        };
        match (vertex.status, &vertex.reason) {
            (Status::Faulty, _) => row += "  [FAULTY]",
            (Status::Unverified, Some(reason)) if self.text.contains(reason) => {
                row += "  [UNVERIFIED]"
            }
            (Status::Unverified, Some(reason)) => _ = write!(row, "  [UNVERIFIED: {reason}]"),
            _ => {}
        }
        printable(&(row + words::test_mark(vertex)))
    }

    /// A shortest chain from an absence to its first root cause, or to its first faulty step.
    fn path_to_cause(&self, root: &'a Vertex) -> Vec<&'a Vertex> {
        let mut parents: HashMap<&str, &Vertex> = HashMap::default();
        for vertex in &self.answer.vertices {
            vertex.causes.iter().for_each(|cause| _ = parents.entry(cause).or_insert(vertex));
        }
        let cause =
            self.answer.root_causes.first().and_then(|id| self.by_id.get(id.as_str()).copied());
        let faulty = || self.answer.vertices.iter().find(|vertex| vertex.status == Status::Faulty);
        let parent =
            |at: &&Vertex| parents.get(at.id.as_str()).copied().filter(|_| at.id != root.id);
        let chain = std::iter::successors(cause.or_else(faulty).or(Some(root)), parent);
        let mut path: Vec<_> = chain.take(self.answer.vertices.len()).collect();
        path.reverse();
        path
    }
}
