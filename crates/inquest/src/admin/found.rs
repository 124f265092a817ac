//! `inquest roster init`.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use inquest_net::{Dir, read_key, write_key, write_rosters};
use inquest_roster::{Member, NodeId, Operator, Roster, Rosters, SecretKey, Standing, Timing};
use serde_json::json;

use super::Outcome;
use super::node_list::{self, Listed};

#[derive(clap::Args)]
pub struct Init {
    /// Lines of `NAME HOST:PORT [PUBLIC_KEY] [rack=RACK]`. A node without a key gets one in DIR/keys/
    #[arg(value_name = "NODES_FILE")]
    nodes: PathBuf,
    /// The rules [default: routing and jobs]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// How far back questions may reach
    #[arg(long, value_name = "DAYS", default_value_t = 30, value_parser = 1..=3650)]
    retention_days: i64,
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
        let listed = node_list::read(&self.nodes)?;
        let racks = (0..=u16::MAX).map(NodeId).zip(&listed);
        let mut racks = racks.filter_map(|(node, it)| Some((node, it.rack.clone()?))).collect();
        let program = match &self.program {
            Some(path) => super::rules(path)?.0,
            None => inquest_rules::STANDARD.to_owned(),
        };

        let nodes = listed.into_iter().map(|Listed { name, address, key, .. }| {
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
        super::racks::complete(&mut racks, &roster, None)?;
        let root_key = SecretKey::generate();
        let rosters = Rosters::found_with_racks(&root_key, roster, &racks)?;
        write_key(&root, &root_key)?;
        write_rosters(&path, &rosters)?;

        let (count, cluster) = (rosters.latest().nodes.len(), rosters.cluster().to_string());
        let text = format!(
            "founded cluster {cluster}\n{} lists {count} nodes; copy it to each\n\
             {} can change the roster; keep it off the nodes",
            path.display(),
            root.display()
        );
        let warning = super::racks::warning(&rosters).map(|it| format!("\n{it}"));
        Ok((
            text + &warning.unwrap_or_default(),
            json!({"cluster": cluster, "version": 0, "nodes": count}),
        ))
    }
}

/// The key in that file, made now if there is none.
pub fn key_at(path: &Path) -> Result<SecretKey> {
    if !path.exists() {
        write_key(path, &SecretKey::generate())?;
    }
    Ok(read_key(path)?)
}
