use std::fmt::Write;

use inquest_check::answer::{Answer, Status, Vertex};
use itertools::Itertools;

use super::marks::{Mark, Marks, verdict};
use crate::screen::{deed, printable, repeat_command};

/// Graphviz refuses a quoted string of over 16 KiB, and cannot lay out a line nearly that wide.
const MAX_LINE_CHARS: usize = 300;

/// The graph in Graphviz's language. Edges run from cause to effect, and triggers are bold unless they are guessed.
pub fn dot(answer: &Answer) -> String {
    let mut text = "digraph answer {\n".to_owned();
    let title = [repeat_command(&answer.question), format!("digest {}", answer.digest)];
    let lines = title.into_iter().chain(verdict(answer)).map(|line| label_of(&line));
    let _ =
        writeln!(text, r#"  graph [label={} + "\l", labelloc=t];"#, lines.format(r#" + "\l" + "#));
    text += "  node [shape=box, style=filled];\n";
    let marks = Marks::new(answer);
    for vertex in &answer.vertices {
        write_vertex(
            &mut text,
            vertex,
            &marks.of(vertex),
            answer.root.as_ref() == Some(&vertex.id),
        );
    }
    for (index, gap) in answer.missing.iter().enumerate() {
        let label = label(&[format!("GAP {}", gap.node), gap.reason.clone()]);
        let _ = writeln!(text, "  gap{index} [label={label}, style=dashed];");
        if let Some(under) = &gap.under {
            let _ = writeln!(text, "  gap{index} -> {} [style=dashed];", label_of(under));
        }
    }
    for (index, (node, since)) in answer.silent_since.iter().enumerate() {
        let label = label(&[format!("CUT OFF {node}"), format!("silent since {since}")]);
        let _ = writeln!(text, "  cut_off{index} [label={label}, style=dotted];");
    }
    for (index, limit) in answer.limits.iter().enumerate() {
        let _ =
            writeln!(text, "  limit{index} [label={}, style=dashed];", label(&["LIMIT", limit]));
    }
    let known = answer.known_liars.iter().flatten().map(|it| ("KNOWN LIAR", it));
    for (index, (kind, fault)) in
        answer.faults.iter().map(|it| ("FAULT", it)).chain(known).enumerate()
    {
        let label = label(&[kind, &fault.summary]);
        let _ = writeln!(text, "  fault{index} [label={label}, shape=note, fillcolor=mistyrose];");
    }
    text + "}\n"
}

fn write_vertex(text: &mut String, vertex: &Vertex, marks: &[Mark], is_root: bool) {
    let (status, colour) = match vertex.status {
        Status::Verified if vertex.self_reported => ("verified, self-reported", "aliceblue"),
        Status::Verified => ("verified", "honeydew"),
        Status::Unverified => ("UNVERIFIED", "lightyellow"),
        Status::Faulty => ("FAULTY", "mistyrose"),
    };
    let is_in_doubt = vertex.status == Status::Verified && marks.iter().any(|it| it.is_caveat());
    let colour = if is_in_doubt { "lightyellow" } else { colour };
    let mut lines = vec![format!("{}  {}", vertex.node, vertex.time), deed(vertex), status.into()];
    lines.extend((!marks.is_empty()).then(|| marks.iter().map(|it| it.words()).join(", ")));
    let (id, label, borders) = (label_of(&vertex.id), label(&lines), if is_root { 2 } else { 1 });
    let pen = if marks.contains(&Mark::RootCause) { ", penwidth=3" } else { "" };
    let _ =
        writeln!(text, "  {id} [label={label}, fillcolor={colour}, peripheries={borders}{pen}];");
    for cause in &vertex.causes {
        let look = match vertex.trigger.as_ref() == Some(cause) {
            true if marks.contains(&Mark::Guess) => "style=dashed, label=GUESS",
            true => "style=bold",
            false => "color=gray",
        };
        let _ = writeln!(text, "  {} -> {id} [{look}];", label_of(cause));
    }
    if let Some(found_from) = &vertex.behind {
        let _ = writeln!(text, "  {id} -> {} [style=dashed, color=gray];", label_of(found_from));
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
