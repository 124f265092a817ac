//! The file of nodes that `roster init` and `roster apply` read.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use inquest_roster::PublicKey;

pub struct Listed {
    pub name: String,
    pub address: String,
    pub key: Option<PublicKey>,
    pub rack: Option<String>,
}

const RACK: &str = "rack=";

pub fn read(path: &Path) -> Result<Vec<Listed>> {
    let text = inquest_net::read_text(path)
        .with_context(|| format!("cannot read the list of nodes {}", path.display()))?;
    parse(&text).with_context(|| path.display().to_string())
}

pub fn rack(text: &str) -> Result<String> {
    let plain = text.chars().all(|c| c.is_ascii_alphanumeric() || matches!(c, '-' | '_' | '.'));
    ensure!(
        plain && (1..=64).contains(&text.len()),
        "`{text}` cannot be a rack: a rack has 1 to 64 letters, digits, `-`, `_` and `.`"
    );
    Ok(text.to_owned())
}

fn parse(text: &str) -> Result<Vec<Listed>> {
    let (mut listed, mut taken) = (Vec::new(), HashSet::new());
    for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
        let words = words(line);
        if let Some(twice) = words.iter().find(|&&it| !it.starts_with(RACK) && !taken.insert(it)) {
            bail!("line {number}: `{twice}` is listed twice");
        }
        listed.extend(parse_line(&words).with_context(|| format!("line {number}"))?);
    }
    ensure!(!listed.is_empty(), "it lists no node; write lines such as `r-0 10.0.0.7:7400`");
    Ok(listed)
}

/// The words before a comment. A `#` inside a rack's name begins none, or two racks could pass for one.
fn words(line: &str) -> Vec<&str> {
    let mut words = Vec::new();
    for word in line.split_whitespace() {
        match word.split_once('#').filter(|_| !word.starts_with(RACK)) {
            Some((last, _)) => {
                words.extend(Some(last).filter(|it| !it.is_empty()));
                break;
            }
            None => words.push(word),
        }
    }
    words
}

fn parse_line(words: &[&str]) -> Result<Option<Listed>> {
    let rack_name = words.last().and_then(|last| last.strip_prefix(RACK));
    let (name, address, key) = match &words[..words.len() - usize::from(rack_name.is_some())] {
        [] if words.is_empty() => return Ok(None),
        [name, address] => (name, address, None),
        [name, address, key] => (name, address, Some(key)),
        _ => {
            bail!(
                "expected `NAME HOST:PORT`, then perhaps a public key, then perhaps a rack, such as \
                 `r-0 10.0.0.7:7400 rack=a3`"
            )
        }
    };
    let (name, address) = (super::name(name)?, super::address(address)?);
    let key = key.map(|key| super::public_key(key)).transpose()?;
    Ok(Some(Listed { name, address, key, rack: rack_name.map(rack).transpose()? }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_may_have_comments_blank_lines_and_any_kind_of_host() {
        let text =
            "\u{feff}# core\r\nr-0\t10.0.0.7:7400\r\n\r\nr-1 [::1]:1 # v6\nr-2 edge.example:2";
        assert_eq!(parse(text).unwrap().len(), 3);
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (text, expected) in [
            ("r-0 a:1\nr-1 a:1", "line 2: `a:1` is listed twice"),
            ("r-0 a", "line 1: `a` is not an address"),
            ("r-0 0.0.0.0:7400", "not an address that others can reach"),
            ("r-0 ::1:7400", "not an address"),
            ("../r-0 a:1", "cannot be a name"),
            ("r-0 a:1 12ab", "64 hex digits"),
            ("r-0,a:1", "expected `NAME HOST:PORT`"),
            ("r-0 a:1 rack=", "cannot be a rack"),
            ("r-0 a:1#first\nr-1 b:1 rack=row#2", "line 2: `row#2` cannot be a rack"),
            ("r-0 a:1 rack=a rack=b", "64 hex digits"),
            ("rack=a", "expected `NAME HOST:PORT`"),
            ("# nothing", "lists no node"),
        ] {
            let message = format!("{:#}", parse(text).err().unwrap());
            assert!(message.contains(expected), "{message}");
        }
    }
}
