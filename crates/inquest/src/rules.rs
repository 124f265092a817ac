//! `inquest rules`: working on rule files, without a cluster.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use inquest_rules::{Program, Table};
use serde_json::json;

use crate::exit;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check a rule file, and list its tables and rules
    Check {
        file: PathBuf,
        /// Also check that it can replace this rule file in a running cluster
        // Finds a change that `roster rules` would refuse. Off because a first program replaces
        // none. Turn it on before a change of rules.
        #[arg(long, value_name = "FILE")]
        after: Option<PathBuf>,
    },
    /// Print the standard program, routing and jobs, to start from
    Standard,
    /// Print the program for real routers, which `inquest tap bgp` feeds
    Bgp,
}

pub fn run(command: Command, json: bool) -> anyhow::Result<()> {
    let Command::Check { file, after } = command else {
        let is_bgp = matches!(command, Command::Bgp);
        exit::print(if is_bgp { inquest_rules::BGP } else { inquest_rules::STANDARD });
        return Ok(());
    };
    let program = load(&file)?;
    if let Some(earlier) = after {
        let cannot =
            |reason| anyhow!("{} cannot replace {}: {reason}", file.display(), earlier.display());
        program.check_upgrade_from(&load(&earlier)?).map_err(cannot)?;
    }
    if json {
        let tables: Vec<_> =
            program.tables().iter().map(|table| describe(&program, table)).collect();
        return exit::print_json(&json!({"tables": tables, "warnings": program.warnings()}));
    }
    let width = program.tables().iter().map(|table| table.usage().len()).max().unwrap_or(0);
    for table in program.tables() {
        let rules = Vec::from_iter(program.rules_for(table)).join(", ");
        let line = format!("{:8} {:width$}  {rules}", table.keyword(), table.usage());
        exit::print(&format!("{}\n", line.trim_end()));
    }
    program.warnings().iter().for_each(|warning| exit::complain(&format!("warning: {warning}")));
    Ok(())
}

fn load(path: &Path) -> anyhow::Result<Program> {
    let name = path.display().to_string();
    let text = inquest_net::read_text(path).with_context(|| format!("reading {name}"))?;
    Program::parse(&text).map_err(|error| anyhow!(error.render(&name, &text)))
}

fn describe(program: &Program, table: &Table) -> serde_json::Value {
    let columns = table
        .columns
        .iter()
        .map(|it| json!({"name": it.name, "type": it.ty.name(), "key": it.is_key}));
    json!({
        "name": table.name,
        "kind": table.keyword(),
        "columns": Vec::from_iter(columns),
        "rules": Vec::from_iter(program.rules_for(table)),
    })
}
