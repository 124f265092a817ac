//! `inquest lab simulate`.

use std::io::IsTerminal;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use inquest_lab::lies::Kind;
use inquest_lab::sim;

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
    /// Print each action, and each answer that breaks a promise; best with --runs 1
    #[arg(long)]
    trace: bool,
}

impl Simulate {
    pub fn run(self, json: bool) -> Result<()> {
        let Self { runs, seed, lie, trace } = self;
        if trace {
            let subscriber = tracing_subscriber::fmt().without_time().with_writer(std::io::stderr);
            subscriber.with_max_level(tracing_subscriber::filter::LevelFilter::DEBUG).init();
        }
        let (seed, started) =
            (seed.unwrap_or_else(|| rand::random::<u32>().into()), Instant::now());
        let ended = AtomicU64::new(0);
        let summary = sim::simulate(seed, runs, lie, |_| {
            if std::io::stderr().is_terminal() {
                eprint!("{} of {runs}\r", ended.fetch_add(1, Ordering::Relaxed) + 1);
            }
        });
        if json {
            println!("{}", serde_json::to_string(&summary)?);
        } else {
            println!("{summary}\nfrom seed {seed}, in {:.1} s", started.elapsed().as_secs_f64());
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
