//! `inquest tap`: feeds that listen beside an unmodified program.

use std::path::PathBuf;

use anyhow::{Context, Result};
use inquest_tap::Config;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Report what FRR, GoBGP or BIRD hears, selects and sends, until the process is ended
    Bgp {
        /// A TOML file, such as deploy/tap.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run(Command::Bgp { config: path }: Command) -> Result<()> {
    let text =
        inquest_net::read_text(&path).with_context(|| format!("reading {}", path.display()))?;
    let config =
        Config::parse(&text, &path).map_err(|error| match inquest_net::special_space(&text) {
            Some(space) => error.context(space),
            None => error,
        })?;
    crate::admin::log_to_stderr()?;
    inquest_tap::run(&config)
}
