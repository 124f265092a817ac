//! `inquest lab simulate`.

use std::io::IsTerminal;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use inquest_lab::lies::Kind;
use inquest_lab::sim;

use crate::exit;

#[derive(clap::Args)]
pub struct Simulate {
    /// How many runs, each with the next seed
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    runs: u64,
    /// The first run's seed [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// The lie to tell in every run [default: drawn from the seed]
    #[arg(long, value_name = "KIND")]
    lie: Option<Kind>,
    /// In place of seeds, try every way of making up to this many edits to a few short logs
    // Covers every short combination of lies, which seeds only sample. Off because the cases
    // multiply with each edit. Turn it on after a change to the checker. Single edits once broke a
    // promise in 201 of 574 cases (journal/decisions/lawful-run.md).
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["runs", "seed", "lie"], value_parser = clap::value_parser!(u8).range(0..=3))]
    edits: Option<u8>,
    /// Make each further edit within this many chances of the last [default: anywhere]
    #[arg(long, value_name = "CHANCES", requires = "edits")]
    reach: Option<usize>,
    /// Repeat one case that --edits printed, such as cut:12,40
    #[arg(long, conflicts_with_all = ["runs", "seed", "lie", "edits"])]
    case: Option<sim::Case>,
    /// Print each action, and each answer that breaks a promise; best with --runs 1
    // Shows how a run went wrong. Off because many runs bury the verdict. Turn it on to trace one
    // failed seed. journal/decisions/simulator.md describes the runs.
    #[arg(long)]
    trace: bool,
}

impl Simulate {
    pub fn run(self, json: bool) -> Result<()> {
        let Self { runs, seed, lie, edits, reach, case, trace } = self;
        if trace {
            let subscriber = tracing_subscriber::fmt().without_time().with_writer(std::io::stderr);
            subscriber.with_max_level(tracing_subscriber::filter::LevelFilter::DEBUG).init();
        }
        let search = |most: u8| sim::search(most.into(), reach.unwrap_or(usize::MAX));
        if let Some(findings) = case.map(|case| case.run()).or_else(|| edits.map(search)) {
            if json {
                exit::print_json(&findings)?;
            } else {
                exit::print(&format!("{findings}\n"));
            }
            ensure!(
                findings.broken == 0,
                "a promise broke; repeat a case with `inquest lab simulate --trace --case CASE`"
            );
            return Ok(());
        }
        let (seed, started) =
            (seed.unwrap_or_else(|| rand::random_range(..10_000_000_000)), Instant::now());
        let ended = AtomicU64::new(0);
        let summary = sim::simulate(seed, runs, lie, |_| {
            if std::io::stderr().is_terminal() {
                eprint!("{} of {runs}\r", ended.fetch_add(1, Ordering::Relaxed) + 1);
            }
        });
        if json {
            exit::print_json(&summary)?;
        } else {
            let seconds = started.elapsed().as_secs_f64();
            exit::print(&format!("{summary}\nfrom seed {seed}, in {seconds:.1} s\n"));
        }
        let lie = lie.map_or(String::new(), |kind| format!(" --lie {kind}"));
        let again = summary.broken.first().map(|report| report.seed);
        ensure!(
            again.is_none(),
            "a promise broke; repeat the run with `inquest lab simulate --trace --runs 1 --seed {}{lie}`",
            again.unwrap_or(seed)
        );
        Ok(())
    }
}
