//! The way from a cause to the question, folded to fit a screen, and parts of it unfolded.

use std::fmt::Write;

use foldhash::{HashMap, HashSet};
use inquest_check::answer::{Kind, Status, Vertex};

use super::{Screen, deed, printable, words};

/// The most rows at each end of a trail. Those between are counted.
const ROWS_AT_EACH_END: usize = 4;
/// The most causes of one vertex that a tree shows. The trigger comes first.
const MAX_BRANCHES: usize = 6;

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
            let rest = match vertex.causes.len() {
                0 => String::new(),
                _ if !first => "  (see above)".to_owned(),
                causes if level == depth => format!("  (+{causes} causes)"),
                causes if causes > MAX_BRANCHES => format!("  ({MAX_BRANCHES} of {causes} causes)"),
                _ => String::new(),
            };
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

    /// The trail in order of time. Sends and receives in good standing are left out.
    pub(super) fn trail(&mut self, root: &'a Vertex) {
        let mut path =
            if root.kind == Kind::Absent { self.path_to_cause(root) } else { vec![root] };
        let mut seen: HashSet<_> = path.iter().map(|vertex| vertex.id.as_str()).collect();
        while let Some(trigger) = path.last().and_then(|last| last.trigger.as_deref())
            && let Some(&vertex) = self.by_id.get(trigger)
            && seen.insert(trigger)
        {
            path.push(vertex);
        }
        // What a false step cites is no cause.
        let first_false = path.iter().position(|vertex| vertex.status == Status::Faulty);
        path.truncate(
            first_false.filter(|_| root.kind != Kind::Absent).map_or(path.len(), |at| at + 1),
        );
        let is_end = |index| index == 0 || index + 1 == path.len();
        let is_message = |vertex: &Vertex| matches!(vertex.kind, Kind::Send | Kind::Receive);
        let mut rows: Vec<(&Vertex, usize)> = Vec::new();
        let mut hops = 0;
        for (index, &vertex) in path.iter().enumerate().rev() {
            if path.get(index + 1).is_some_and(|cause| cause.node != vertex.node) {
                hops += 1;
            }
            if is_end(index) || !is_message(vertex) || vertex.status != Status::Verified {
                rows.push((vertex, std::mem::take(&mut hops)));
            }
        }
        self.rows(rows);
    }

    /// Each row comes with the hops that lead to it from the one before.
    pub(super) fn rows(&mut self, rows: Vec<(&Vertex, usize)>) {
        let folded = ROWS_AT_EACH_END..rows.len().saturating_sub(ROWS_AT_EACH_END);
        for (index, (vertex, _)) in rows.iter().enumerate() {
            if folded.len() < 2 || !folded.contains(&index) {
                // The line with the cause has said who gave it, and why.
                let is_cause = self.answer.root_causes.first() == Some(&vertex.id);
                let deed = if is_cause { words::bare_deed(vertex) } else { deed(vertex) };
                let row = self.row(vertex, deed);
                let _ = writeln!(self.text, "  {row}");
            } else if index == folded.start {
                let hops: usize = rows[folded.clone()].iter().map(|(_, hops)| hops).sum();
                let hops = if hops > 0 { format!(" over {hops} hops") } else { String::new() };
                let _ = writeln!(self.text, "  ...           {} steps{hops} folded", folded.len());
            }
        }
    }

    fn row(&self, vertex: &Vertex, deed: String) -> String {
        let time = if vertex.kind == Kind::Absent {
            String::new()
        } else {
            self.clock(&vertex.time, "%T%.3f")
        };
        let mut row = format!("{time:<12}  {:<7} {deed}", vertex.node);
        row.extend(words::runner_up(vertex).filter(|_| vertex.live.is_none()));
        match (vertex.status, &vertex.reason) {
            (Status::Faulty, _) => row += "  [FAULTY]",
            (Status::Unverified, Some(reason)) if self.text.contains(reason) => {
                row += "  [UNVERIFIED]"
            }
            (Status::Unverified, Some(reason)) => _ = write!(row, "  [UNVERIFIED: {reason}]"),
            _ => {}
        }
        printable(&row)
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
