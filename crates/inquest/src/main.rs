//! The command line.

mod admin;
mod lab;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use inquest_net::Dir;

#[derive(Parser)]
#[command(name = "inquest", version)]
struct Cli {
    /// The folder with roster.json and the operator's key
    #[arg(long, global = true, env = "INQUEST_DIR", default_value = ".")]
    dir: PathBuf,
    /// Report in JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Admin(admin::Command),
    /// Test clusters, loads, lies and benchmarks
    #[command(subcommand)]
    Lab(lab::Command),
}

fn main() -> ExitCode {
    let Cli { dir, json, command } = Cli::parse();
    let result = match command {
        Command::Admin(command) => admin::run(command, &Dir::new(dir), json),
        Command::Lab(command) => lab::run(command, &Dir::new(dir), json),
    };
    result.map_or_else(
        |error| {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}
