//! Lines of `r-0 r-1 COST`, typed by hand or saved from a spreadsheet.

use std::collections::HashSet;

use anyhow::{Result, bail};

use super::{Draft, DraftEdge, DraftNode, node_number};

/// First words that make a first row a header.
const HEADERS: [&str; 8] = ["source", "src", "from", "node", "node1", "node_a", "router", "start"];

pub(super) fn parse(text: &str) -> Result<Draft> {
    let mut draft = Draft::default();
    let mut seen = HashSet::new();
    let text = text.replace("\r\n", "\n").to_lowercase();
    for (line, row) in (1..).zip(text.split(['\n', '\r'])) {
        let fields = fields(row);
        let Some(first) = fields.first() else { continue };
        if seen.is_empty() && (HEADERS.contains(&first.as_str()) || first.starts_with("sep=")) {
            continue;
        }
        for id in fields.iter().take(2) {
            if seen.insert(id.clone()) {
                draft.nodes.push(DraftNode { line, id: id.clone(), label: None });
            }
        }
        match &fields[..] {
            [_] => {}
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

fn fields(row: &str) -> Vec<String> {
    let row = row.split('#').next().unwrap_or_default();
    let words = row.split(|c: char| c.is_whitespace() || ",;|\"'".contains(c));
    words.filter(|word| !word.is_empty()).map(str::to_owned).collect()
}
