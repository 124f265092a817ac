//! `inquest roster init`.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use inquest_net::{Dir, read_key, write_key, write_rosters};
use inquest_roster::{Member, Operator, PublicKey, Roster, Rosters, SecretKey, Standing, Timing};
use serde_json::json;

use super::Outcome;

#[derive(clap::Args)]
pub struct Init {
    /// Lines of `NAME HOST:PORT [PUBLIC_KEY]`. A node without a key gets one in DIR/keys/
    #[arg(value_name = "NODES_FILE")]
    nodes: PathBuf,
    /// The rules [default: routing and jobs]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// How far back questions may reach
    #[arg(long, value_name = "DAYS", default_value_t = 30, value_parser = 1..=3650)]
    retention_days: i64,
}

struct Listed {
    name: String,
    address: String,
    key: Option<PublicKey>,
}

impl Init {
    pub fn run(self, dir: &Dir) -> Result<Outcome> {
        let path = dir.roster_path();
        ensure!(!path.exists(), "{} exists; give a new cluster another --dir", path.display());
        // The root key is what tells two clusters with the same nodes apart.
        let root = dir.root_key_path();
        ensure!(
            !root.exists(),
            "{} exists, and is an earlier cluster's. To go on with that cluster, copy its roster.json \
             here from any node; give a new one another --dir, or remove that key",
            root.display()
        );
        let text = inquest_net::read_text(&self.nodes)
            .with_context(|| format!("cannot read the list of nodes {}", self.nodes.display()))?;
        let listed = parse(&text).with_context(|| self.nodes.display().to_string())?;
        let program = match &self.program {
            Some(path) => super::rules(path)?.0,
            None => inquest_rules::STANDARD.to_owned(),
        };

        let nodes = listed.into_iter().map(|Listed { name, address, key }| {
            let key =
                key.map_or_else(|| key_at(&dir.key_path(&name)).map(|key| key.public()), Ok)?;
            Ok(Member { name, key, address, standing: Standing::Active })
        });
        let nodes = nodes.collect::<Result<_>>()?;
        let key = key_at(&dir.operator_key_path())?.public();
        let operators = vec![Operator { name: "operator".into(), key, may_write: true }];
        let retention_ms = self.retention_days.unsigned_abs() * 86_400_000;
        let timing = Timing { retention_ms, ..Timing::default() };
        let roster = Roster { version: 0, nodes, operators, program, timing };
        let root_key = SecretKey::generate();
        let rosters = Rosters::found(&root_key, roster)?;
        write_key(&root, &root_key)?;
        write_rosters(&path, &rosters)?;

        let (count, cluster) = (rosters.latest().nodes.len(), rosters.cluster().to_string());
        let text = format!(
            "founded cluster {cluster}\n{} lists {count} nodes; copy it to each\n\
             {} can change the roster; keep it off the nodes",
            path.display(),
            root.display()
        );
        Ok((text, json!({"cluster": cluster, "version": 0, "nodes": count})))
    }
}

/// The key in that file, made now if there is none.
pub fn key_at(path: &Path) -> Result<SecretKey> {
    if !path.exists() {
        write_key(path, &SecretKey::generate())?;
    }
    Ok(read_key(path)?)
}

fn parse(text: &str) -> Result<Vec<Listed>> {
    let (mut listed, mut taken) = (Vec::new(), HashSet::new());
    for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
        let words: Vec<_> = line.split('#').next().unwrap_or("").split_whitespace().collect();
        if let Some(twice) = words.iter().find(|&&word| !taken.insert(word)) {
            bail!("line {number}: `{twice}` is listed twice");
        }
        listed.extend(parse_line(&words).with_context(|| format!("line {number}"))?);
    }
    ensure!(!listed.is_empty(), "it lists no node; write lines such as `r-0 10.0.0.7:7400`");
    Ok(listed)
}

fn parse_line(words: &[&str]) -> Result<Option<Listed>> {
    let (name, address, key) = match words {
        [] => return Ok(None),
        [name, address] => (name, address, None),
        [name, address, key] => (name, address, Some(key)),
        _ => {
            bail!("expected `NAME HOST:PORT` and perhaps a public key, such as `r-0 10.0.0.7:7400`")
        }
    };
    let (name, address) = (super::name(name)?, super::address(address)?);
    Ok(Some(Listed { name, address, key: key.map(|key| super::public_key(key)).transpose()? }))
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
            ("# nothing", "lists no node"),
        ] {
            let message = format!("{:#}", parse(text).err().unwrap());
            assert!(message.contains(expected), "{message}");
        }
    }
}
