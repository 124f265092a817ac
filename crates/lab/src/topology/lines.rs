//! Lines of `r-0 r-1 COST`, typed by hand or saved from a spreadsheet.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};

use super::{COST_NAMES, Draft, DraftEdge, DraftNode, node_number};

/// What a header may call the two ends of a link.
const SOURCES: [&str; 8] = ["source", "src", "from", "node", "node1", "node_a", "router", "start"];
const TARGETS: [&str; 7] = ["target", "dst", "to", "peer", "node2", "node_b", "end"];
const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];

pub(super) fn parse(text: &str) -> Result<Draft> {
    let mut draft = Draft::default();
    let (mut seen, mut columns, mut width) = (HashSet::new(), None, 0);
    let text = text.replace("\r\n", "\n").to_lowercase();
    for (line, row) in (1..).zip(text.split(['\n', '\r'])) {
        let cells = cells(row);
        if seen.is_empty() && columns.is_none() {
            (columns, width) = (named_columns(&cells), cells.len());
            let is_header =
                |first: &String| SOURCES.contains(&&first[..]) || first.starts_with("sep=");
            if columns.is_some() || cells.first().is_some_and(is_header) {
                continue;
            }
        }
        let used = cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |last| last + 1);
        let fits = columns.is_none() || used <= width;
        ensure!(fits, "line {line}: there are {used} columns, and the header has {width}");
        if let Some(ends @ [_, _]) = columns.as_deref() {
            let mut others = cells.iter().enumerate().filter(|(column, _)| !ends.contains(column));
            if let Some((column, _)) = others.find(|(_, cell)| cell.parse::<f64>().is_ok()) {
                bail!(
                    "line {line}: column {} has a number, and no column is named `cost`; name it \
                     so, or add an empty `cost` column",
                    column + 1
                );
            }
        }
        let chosen = columns.iter().flatten().filter_map(|&column| cells.get(column));
        let cells: Vec<_> =
            if columns.is_some() { chosen.collect() } else { cells.iter().collect() };
        let fields: Vec<_> =
            cells.iter().flat_map(|cell| cell.split_whitespace()).map(str::to_owned).collect();
        for id in fields.iter().take(2) {
            if seen.insert(id.clone()) {
                draft.nodes.push(DraftNode { line, id: id.clone(), label: None });
            }
        }
        match &fields[..] {
            [] | [_] => {}
            [source, target, cost @ ..] if cost.len() <= 1 => draft.edges.push(DraftEdge {
                line,
                source: source.clone(),
                target: target.clone(),
                cost: cost.first().cloned(),
            }),
            _ => bail!(
                "line {line}: there are {} columns; write `r-0 r-1 COST`, and `#` before a comment",
                fields.len()
            ),
        }
    }
    // One mistyped name would otherwise renumber every node.
    let numbered = |node: &&DraftNode| node_number(&node.id).is_some();
    if let Some(usual) = draft.nodes.iter().find(numbered)
        && let Some(odd) = draft.nodes.iter().find(|node| !numbered(node))
    {
        bail!(
            "line {}: `{}` is not named like `{}`; correct it, or put `#` before a title",
            odd.line,
            odd.id,
            usual.id
        );
    }
    Ok(draft)
}

/// Where a header that names its columns has the source, the target and perhaps the cost.
fn named_columns(header: &[String]) -> Option<Vec<usize>> {
    let find = |names: &[&str]| header.iter().position(|name| names.contains(&name.as_str()));
    Some([find(&SOURCES)?, find(&TARGETS)?].into_iter().chain(find(&COST_NAMES)).collect())
}

/// The cells of a row: between commas, semicolons or tabs if it has any, or else between spaces.
fn cells(row: &str) -> Vec<String> {
    // A `#` right after a separator is a spreadsheet's error value, such as `#N/A`.
    let is_comment = |at: usize| {
        !(row[..at].ends_with(SEPARATORS) && row[at + 1..].starts_with(char::is_alphabetic))
    };
    let comment = row.match_indices('#').map(|(at, _)| at).find(|&at| is_comment(at));
    let row = &row[..comment.unwrap_or(row.len())];
    let cell = |text: &str| text.trim().trim_matches(['"', '\'']).trim().to_owned();
    match row.contains(SEPARATORS) {
        true => row.split(SEPARATORS).map(cell).collect(),
        false => row.split_whitespace().map(cell).collect(),
    }
}
