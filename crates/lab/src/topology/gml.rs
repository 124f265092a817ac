//! GML: nested lists of `key value`.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};

use super::{COST_NAMES, Draft, DraftEdge, DraftNode};

pub(super) fn recognises(text: &str) -> bool {
    let tokens = || Tokens { rest: text, line: 1 }.map(|(_, token)| token);
    tokens()
        .zip(tokens().skip(1))
        .any(|(key, next)| key.eq_ignore_ascii_case("graph") && next == "[")
}

pub(super) fn parse(text: &str) -> Result<Draft> {
    let mut draft = Draft::default();
    let mut open: Vec<List> = Vec::new();
    let mut tokens = Tokens { rest: text, line: 1 };
    while let Some((line, key)) = tokens.next() {
        if key == "]" {
            let list = open.pop().with_context(|| format!("line {line}: this `]` has no `[`"))?;
            if open.len() == 1 {
                list.add_to(&mut draft)?;
            }
            continue;
        }
        let key = key.to_ascii_lowercase();
        match tokens.next() {
            Some((_, "[")) => open.push(List { line, key, values: HashMap::new() }),
            Some((_, "]")) | None => {
                bail!("line {line}: `{key}` has no value; quote text that has spaces")
            }
            Some((_, value)) => {
                if let Some(list) = open.last_mut() {
                    list.values.insert(key, value.trim_matches('"').to_owned());
                }
            }
        }
    }
    let line = open.last().map_or(0, |list| list.line);
    ensure!(open.is_empty(), "line {line}: this `[` is never closed; was the file cut short?");
    Ok(draft)
}

struct List {
    line: usize,
    key: String,
    values: HashMap<String, String>,
}

impl List {
    fn add_to(self, draft: &mut Draft) -> Result<()> {
        let Self { line, key, values } = self;
        let optional = |name: &str| values.get(name).cloned();
        let required = |name| {
            optional(name).with_context(|| format!("line {line}: this {key} needs `{name}`"))
        };
        match key.as_str() {
            "node" => {
                draft.nodes.push(DraftNode { line, id: required("id")?, label: optional("label") })
            }
            "edge" => draft.edges.push(DraftEdge {
                line,
                source: required("source")?,
                target: required("target")?,
                cost: COST_NAMES.into_iter().find_map(optional),
            }),
            _ => {}
        }
        Ok(())
    }
}

/// Brackets, quoted strings and words, each with its line.
struct Tokens<'a> {
    rest: &'a str,
    line: usize,
}

impl<'a> Iterator for Tokens<'a> {
    type Item = (usize, &'a str);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let first = self.rest.chars().next()?;
            let length = match first {
                '#' => self.rest.find(['\n', '\r']),
                '"' => self.rest[1..].find('"').map(|end| end + 2),
                _ if ends_word(first) => Some(first.len_utf8()),
                _ => self.rest.find(ends_word),
            };
            let (token, rest) = self.rest.split_at(length.unwrap_or(self.rest.len()));
            let line = self.line;
            self.line += token.matches('\n').count();
            self.rest = rest;
            if first != '#' && !first.is_whitespace() {
                return Some((line, token));
            }
        }
    }
}

fn ends_word(c: char) -> bool {
    c.is_whitespace() || c == '[' || c == ']'
}
