//! Lines of `r-0 r-1 COST`, typed by hand or saved from a spreadsheet.

use std::collections::HashSet;

use anyhow::{Context, Result, bail, ensure};

use super::{COST_NAMES, Draft, DraftEdge, DraftNode, node_number};

/// What a header may call the two ends of a link.
const SOURCES: [&str; 8] = ["source", "src", "from", "node", "node1", "node_a", "router", "start"];
const TARGETS: [&str; 7] = ["target", "dst", "to", "peer", "node2", "node_b", "end"];
/// A row's separator is the header's, or else the first of these that it has outside quotes.
const SEPARATORS: [char; 4] = ['\t', ';', '|', ','];
/// What a spreadsheet calls a row of sums.
const SUMMARIES: [&str; 7] =
    ["total", "totals", "subtotal", "grand total", "sum", "average", "count"];

pub(super) fn parse(text: &str) -> Result<Draft> {
    let text = text.replace("\r\n", "\n").to_lowercase();
    let rows = rows(&text)?;
    let header = rows.iter().find(|(_, row)| named_columns(&cells(row, None)).is_some());
    let usual = header.and_then(|(_, row)| separator(without_comment(row), None));
    let rows = rows.iter().map(|(line, row)| (*line, cells(row, usual)));
    let mut rows: Vec<_> = rows.filter(|(_, cells)| !is_summary(cells)).collect();
    let header = take_header(&mut rows);
    let (mut draft, mut seen, mut alone) = (Draft::default(), HashSet::new(), Vec::new());
    let mut empty_cost = None;
    for (line, cells) in rows.into_iter().filter(|(_, cells)| *cells != header) {
        let columns = named_columns(&header).map_or(cells.len(), |columns| columns.len());
        let fields = fields(&header, cells).with_context(|| format!("line {line}"))?;
        if fields.len() == 2 && columns > 2 {
            empty_cost.get_or_insert(line);
        }
        for id in fields.iter().take(2) {
            if seen.insert(id.clone()) {
                draft.nodes.push(DraftNode { line, id: id.clone(), label: None });
            }
        }
        match &fields[..] {
            [source, target, cost @ ..] => draft.edges.push(DraftEdge {
                line,
                source: source.clone(),
                target: target.clone(),
                cost: cost.first().cloned(),
            }),
            _ => alone.extend(fields.into_iter().map(|name| (line, name))),
        }
    }
    if let Some(line) = empty_cost.filter(|_| draft.edges.iter().any(|edge| edge.cost.is_some())) {
        bail!("line {line}: the cost is empty, and other links have one; fill it in");
    }
    let linked: HashSet<_> = draft.edges.iter().flat_map(|e| [&e.source, &e.target]).collect();
    let is_prose = |name: &String| {
        let is_word = name.chars().all(|c| c.is_alphanumeric() || "-_.".contains(c));
        !is_word && !linked.contains(name)
    };
    if let Some((line, name)) = alone.iter().find(|(_, name)| is_prose(name)) {
        bail!("line {line}: `{name}` has no link; put `#` before a title or a note");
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

/// Each row with the number of its first line. A quoted cell may have line breaks.
fn rows(text: &str) -> Result<Vec<(usize, String)>> {
    let (mut rows, mut is_open) = (Vec::<(usize, String)>::new(), false);
    let has_odd_quotes = |text: &str| !text.matches('"').count().is_multiple_of(2);
    for (line, text) in (1..).zip(text.split(['\n', '\r'])) {
        match rows.last_mut().filter(|_| is_open) {
            Some((_, row)) => {
                row.extend([" ", text]);
                is_open = !has_odd_quotes(text);
            }
            None => {
                rows.push((line, text.to_owned()));
                is_open = has_odd_quotes(without_comment(text));
            }
        }
    }
    match rows.last() {
        Some((line, _)) if is_open => bail!("line {line}: a quote is never closed"),
        _ => Ok(rows),
    }
}

/// A `#` starts a comment, unless it is in quotes, in a name such as `Core #1`, or in a
/// spreadsheet's error value such as `#N/A`.
fn without_comment(row: &str) -> &str {
    let starts_comment = |before: &str, after: &str| {
        let cell = before.rsplit(SEPARATORS).next().unwrap_or_default();
        let is_value = |word: &str| node_number(word).is_some() || word.parse::<f64>().is_ok();
        let is_numbered = after.trim_start().starts_with(|c: char| c.is_ascii_digit());
        let is_mid_row = after.contains(SEPARATORS) && (is_numbered || !after.starts_with(' '));
        match cell.split_whitespace().collect::<Vec<_>>()[..] {
            [] if before.trim().is_empty() => true,
            [] => !(is_mid_row || cell.is_empty() && after.starts_with(char::is_alphabetic)),
            [word, ..] | [_, _, .., word] if is_value(word) => true,
            _ if !cell.ends_with(' ') => false,
            _ => {
                !(is_mid_row || before.contains(SEPARATORS) && after.trim().parse::<u32>().is_ok())
            }
        }
    };
    let mut is_quoted = false;
    let comment = row.char_indices().find(|&(at, c)| {
        is_quoted ^= c == '"';
        c == '#' && !is_quoted && starts_comment(&row[..at], &row[at + 1..])
    });
    &row[..comment.map_or(row.len(), |(at, _)| at)]
}

/// Removes the header, and any title above it. Empty if there is none.
fn take_header(rows: &mut Vec<(usize, Vec<String>)>) -> Vec<String> {
    let is_title = |cells: &[String]| {
        cells.iter().all(|cell| node_number(cell).is_none() && cell.parse::<f64>().is_err())
    };
    let mut titles = rows.iter().take_while(|(_, cells)| is_title(cells));
    if let Some(at) = titles.position(|(_, cells)| named_columns(cells).is_some()) {
        return rows.drain(..=at).next_back().map(|(_, cells)| cells).unwrap_or_default();
    }
    let is_header = |first: &String| SOURCES.contains(&&first[..]) || first.starts_with("sep=");
    let headers = rows.iter().take_while(|(_, cells)| cells.first().is_some_and(is_header));
    rows.drain(..headers.count());
    Vec::new()
}

/// Where a header that names its columns has the source, the target and perhaps the cost.
fn named_columns(header: &[String]) -> Option<Vec<usize>> {
    let find = |names: &[&str]| header.iter().position(|name| names.contains(&name.as_str()));
    Some([find(&SOURCES)?, find(&TARGETS)?].into_iter().chain(find(&COST_NAMES)).collect())
}

/// A row's source, target and cost, as far as it has them.
fn fields(header: &[String], mut cells: Vec<String>) -> Result<Vec<String>> {
    let used = |cells: &[String]| cells.iter().rposition(|c| !c.is_empty()).map_or(0, |at| at + 1);
    if let Some(columns) = named_columns(header) {
        let (used, width) = (used(&cells), header.len());
        ensure!(used <= width, "there are {used} columns, and the header has {width}");
        let mut others = cells.iter().enumerate().filter(|(column, _)| !columns.contains(column));
        if let Some((column, _)) = others.find(|(_, cell)| cell.parse::<f64>().is_ok())
            && columns.len() == 2
        {
            bail!(
                "column {} has a number, and no column is named `cost`; name it so, or add an \
                 empty `cost` column",
                column + 1
            );
        }
        cells = columns.iter().map(|&at| cells.get(at).cloned().unwrap_or_default()).collect();
    } else {
        cells.drain(..cells.iter().take_while(|cell| cell.is_empty()).count());
    }
    cells.truncate(used(&cells));
    // A whole line may have been pasted into one cell.
    if cells.first().and_then(|cell| node_number(cell.split(' ').next()?)).is_some() {
        cells = cells.iter().flat_map(|cell| cell.split(' ')).map(str::to_owned).collect();
    }
    let count = cells.len();
    ensure!(
        count <= 3,
        "there are {count} columns; write `r-0 r-1 COST`, and `#` before a comment"
    );
    let is_header = cells.iter().take(2).any(|cell| COST_NAMES.contains(&cell.as_str()));
    ensure!(!is_header, "this header does not name both ends; call them `source` and `target`");
    let has_ends = cells.iter().take(2).all(|cell| !cell.is_empty());
    ensure!(has_ends, "one end of the link is missing; name it, or put `#` before the line");
    Ok(cells)
}

/// Whether a row is empty, or has only sums.
fn is_summary(cells: &[String]) -> bool {
    let mut used = cells.iter().filter(|cell| !cell.is_empty());
    used.next().is_none_or(|first| {
        SUMMARIES.contains(&first.trim_end_matches(':')) && used.all(|n| n.parse::<f64>().is_ok())
    })
}

fn separator(row: &str, usual: Option<char>) -> Option<char> {
    let has = |c: &char| row.trim().split('"').step_by(2).any(|bare| bare.contains(*c));
    usual.into_iter().chain(SEPARATORS).find(has)
}

/// The cells of a row: between its separators if it has any, or else between spaces.
fn cells(row: &str, usual: Option<char>) -> Vec<String> {
    let row = without_comment(row);
    let separator = separator(row, usual);
    let row =
        if separator.is_some() { row.to_owned() } else { row.replace(char::is_whitespace, " ") };
    let mut reader = csv::ReaderBuilder::new();
    let reader = reader.has_headers(false).delimiter(separator.unwrap_or(' ') as u8);
    let record = reader.from_reader(row.as_bytes()).into_records().flatten().next();
    let cell = |text: &str| {
        let words = text.trim().trim_matches(['"', '\'']).split_whitespace();
        words.collect::<Vec<_>>().join(" ")
    };
    let cells = record.iter().flatten().map(cell);
    cells.filter(|cell| separator.is_some() || !cell.is_empty()).collect()
}
