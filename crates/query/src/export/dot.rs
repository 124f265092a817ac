use std::fmt::Write;

use inquest_check::answer::{Answer, Status, Vertex};
use itertools::Itertools;

use crate::screen::{deed, printable, repeat_command};

/// Graphviz refuses a quoted string of over 16 KiB, and cannot lay out a line nearly that wide.
const MAX_LINE_CHARS: usize = 300;

/// The graph in Graphviz's language. Edges run from cause to effect, and triggers are bold.
pub fn dot(answer: &Answer) -> String {
    let mut text = "digraph answer {\n".to_owned();
    let title = [repeat_command(&answer.question), format!("digest {}", answer.digest)];
    let _ = writeln!(text, "  graph [label={}, labelloc=t];", label(&title));
    text += "  node [shape=box, style=filled];\n";
    for vertex in &answer.vertices {
        write_vertex(&mut text, vertex, answer.root.as_ref() == Some(&vertex.id));
    }
    for (index, gap) in answer.missing.iter().enumerate() {
        let label = label(&[format!("GAP {}", gap.node), gap.reason.clone()]);
        let _ = writeln!(text, "  gap{index} [label={label}, style=dashed];");
        if let Some(under) = &gap.under {
            let _ = writeln!(text, "  gap{index} -> {} [style=dashed];", label_of(under));
        }
    }
    for (index, limit) in answer.limits.iter().enumerate() {
        let _ =
            writeln!(text, "  limit{index} [label={}, style=dashed];", label(&["LIMIT", limit]));
    }
    for (index, fault) in answer.faults.iter().enumerate() {
        let label = label(&["FAULT", &fault.summary]);
        let _ = writeln!(text, "  fault{index} [label={label}, shape=note, fillcolor=mistyrose];");
    }
    text + "}\n"
}

fn write_vertex(text: &mut String, vertex: &Vertex, is_root: bool) {
    let (status, colour) = match vertex.status {
        Status::Verified if vertex.self_reported => ("verified, self-reported", "aliceblue"),
        Status::Verified => ("verified", "honeydew"),
        Status::Unverified => ("UNVERIFIED", "lightyellow"),
        Status::Faulty => ("FAULTY", "mistyrose"),
    };
    let label = label(&[&format!("{}  {}", vertex.node, vertex.time), &deed(vertex), status]);
    let (id, borders) = (label_of(&vertex.id), if is_root { 2 } else { 1 });
    let _ = writeln!(text, "  {id} [label={label}, fillcolor={colour}, peripheries={borders}];");
    for cause in &vertex.causes {
        let is_trigger = vertex.trigger.as_ref() == Some(cause);
        let look = if is_trigger { "style=bold" } else { "color=gray" };
        let _ = writeln!(text, "  {} -> {id} [{look}];", label_of(cause));
    }
}

fn label_of(line: &str) -> String {
    label(&[line])
}

/// A quoted string that shows `lines` as they are, whoever chose them.
fn label(lines: &[impl AsRef<str>]) -> String {
    let escaped = lines.iter().map(|line| {
        let mut line = printable(line.as_ref());
        if let Some((end, _)) = line.char_indices().nth(MAX_LINE_CHARS) {
            line.replace_range(end.., "…");
        }
        line.replace('\\', r"\\").replace('"', "\\\"").replace('&', "&amp;")
    });
    format!("\"{}\"", escaped.format(r"\n"))
}
