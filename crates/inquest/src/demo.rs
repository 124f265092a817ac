//! `inquest demo`: a scripted incident on a cluster of its own.
//!
//! Each step runs this same executable, so what is shown is what the commands really print.

mod routers;

use std::io::IsTerminal;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use inquest_lab::cluster::{Blueprint, Interrupted, Lab, with_scratch};
use inquest_lab::topology::Topology;
use inquest_net::Dir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::exit;

const NODES: usize = 40;
const PATIENCE: Duration = Duration::from_secs(60);
/// A burst of changes ends after this long without one.
const QUIET: Duration = Duration::from_secs(5);
const ROUTE: &str = "route(10.4.0.0/16)";

/// Two ways from r-0 to r-6, of which the first is cheaper. Every other node hangs off these.
const CORE: &str = "r-0 r-1 2\nr-1 r-2 2\nr-2 r-3 2\nr-3 r-6 2\nr-0 r-4 5\nr-4 r-5 5\nr-5 r-6 5\n";

const REPORT: &str = r#"{"workflow": {"specification": {"tasks": [
    {"id": "map-1", "parents": []},
    {"id": "map-2", "parents": []},
    {"id": "reduce", "parents": ["map-1", "map-2"], "worker": "r-9"}]}}}"#;

#[derive(clap::Args)]
pub struct Args {
    /// Keep the cluster and its web page up until Ctrl-C [default: only in a terminal]
    // Leaves a cluster to ask questions of. Off outside a terminal, so that a script ends. Turn it
    // on to use the page while the output is piped.
    #[arg(long)]
    stay: bool,
    /// Where the web page listens [default: a free port on loopback]
    #[arg(long, value_name = "ADDR")]
    listen: Option<String>,
    /// Play incidents on real FRR, GoBGP and BIRD, in network namespaces; needs root
    // Off because it needs root and the daemons. journal/decisions/a-passive-tap.md has the design.
    #[arg(long, conflicts_with = "listen")]
    routers: bool,
}

impl Args {
    fn stays(&self) -> bool {
        let in_terminal = std::io::stdin().is_terminal() && std::io::stdout().is_terminal();
        self.stay || in_terminal || self.listen.is_some()
    }
}

pub async fn run(args: Args, dir: &Dir) -> Result<()> {
    let spurs: String = (7..NODES).map(|node| format!("r-{} r-{node} 1\n", node - 7)).collect();
    let blueprint = Blueprint::standard(Topology::parse(&(CORE.to_owned() + &spurs))?, 0);
    let parent =
        if dir.path() == Path::new(".") { std::env::temp_dir() } else { dir.path().into() };
    if args.routers {
        return routers::run(parent, args.stays()).await;
    }
    say(&format!(
        "Starting {NODES} nodes that run routing and batch jobs, each in its own process."
    ));
    let played = with_scratch(&parent, &blueprint, async |lab| {
        lab.bring_up().await?;
        let stage = Stage(lab);
        stage.flip().await?;
        stage.absence().await?;
        stage.lost_output().await?;
        stage.liars().await?;
        stage.offer_web_page(&args).await
    });
    match played.await {
        Err(error) if !error.is::<Interrupted>() => return Err(error),
        _ => say("\nThe nodes are stopped and their folder is gone."),
    }
    Ok(())
}

struct Stage(Lab);

impl Stage {
    async fn flip(&self) -> Result<()> {
        heading("A link goes down, and a route far away flips.");
        self.show(&["put", "r-0", "originate(10.4.0.0/16)"]).await?;
        self.wait_until("r-20", ROUTE, Some("r-1, r-0")).await?;
        // Any sooner, the flip would be part of the burst in which the route appeared.
        tokio::time::sleep(QUIET).await;
        self.show(&["drop", "r-1", "link(r-0)"]).await?;
        self.wait_until("r-20", ROUTE, Some("r-4, r-0")).await?;
        self.show(&["why", "r-20", ROUTE]).await
    }

    async fn absence(&self) -> Result<()> {
        heading("A prefix is announced, and never arrives.");
        self.quietly(&["put", "r-6", "deny(r-13, 10.7.0.0/16)"]).await?;
        self.show(&["put", "r-0", "originate(10.7.0.0/16)"]).await?;
        self.wait_until("r-6", "route(10.7.0.0/16)", Some("r-0")).await?;
        self.show(&["why-not", "r-20", "route(10.7.0.0/16)"]).await
    }

    async fn lost_output(&self) -> Result<()> {
        heading("A job finishes, and then its output disappears.");
        let partition = "partition(report, reduce)";
        std::fs::write(self.0.dir.path().join("report.json"), REPORT)?;
        self.show(&["lab", "submit", "r-8", "report.json", "--job", "report", "--no-retry"])
            .await?;
        self.quietly(&["put", "r-9", "evict(report, reduce)"]).await?;
        self.wait_until("r-8", partition, None).await?;
        self.show(&["why", "r-8", partition]).await
    }

    async fn liars(&self) -> Result<()> {
        heading("A node on the path rewrites its log. The answer stays right, and names it.");
        self.show(&["lab", "lie", "r-2", "rewrite-log"]).await?;
        self.show(&["why", "r-20", ROUTE, "--save", "answer.json"]).await?;

        heading("Anyone who has the roster can check that answer, with no cluster.");
        self.show(&["check", "answer.json", "--roster", "roster.json"]).await?;

        heading("Another node makes up a route. Its witnesses prove that before anyone asks.");
        self.show(&["lab", "lie", "r-12", "false-send", "--about", "route(10.66.0.0/16)"]).await?;
        self.wait_until("r-19", "route(10.66.0.0/16)", Some("r-12")).await?;
        self.show(&["status"]).await?;
        self.show(&["why", "r-26", "route(10.66.0.0/16)"]).await
    }

    async fn offer_web_page(&self, args: &Args) -> Result<()> {
        if !args.stays() {
            heading("Run `inquest demo --stay` to ask your own questions, here or on a web page.");
            return Ok(());
        }
        let address = args.listen.as_deref().unwrap_or("127.0.0.1:0");
        let mut serve = self.command(&["serve", "--listen", address, "--json"])?;
        serve.env("INQUEST_LOG", "warn");
        // In a group of its own, so that Ctrl-C reaches only the demo, which then clears up.
        let mut serve = serve.stdout(Stdio::piped()).process_group(0).spawn()?;
        let mut line = String::new();
        BufReader::new(serve.stdout.take().context("no pipe")?).read_line(&mut line).await?;
        let started: serde_json::Value = serde_json::from_str(&line)?;
        let url = started["url"].as_str().context("the web page did not start")?;
        heading(&format!("The web page is at {url}/ until you press Ctrl-C."));
        let dir = self.0.dir.path().display();
        say(&format!("To ask from another terminal: export INQUEST_DIR={dir}"));
        ensure!(serve.wait().await?.success(), "the web page has stopped");
        Ok(())
    }

    /// Prints a command as a user would type it, and runs it.
    async fn show(&self, args: &[&str]) -> Result<()> {
        say(&typed(args));
        exit::print(&self.quietly(args).await?);
        Ok(())
    }

    async fn quietly(&self, args: &[&str]) -> Result<String> {
        let output = self.command(args)?.process_group(0).output().await?;
        // Exit codes 3 and 4 are answers too: partial, or with a liar named.
        let answered = matches!(output.status.code(), Some(0 | 3 | 4));
        ensure!(answered, "{} failed: {}", args[0], String::from_utf8_lossy(&output.stderr).trim());
        Ok(String::from_utf8_lossy(&output.stdout).into())
    }

    /// Waits until `node` holds a tuple that contains `text`, or none at all.
    async fn wait_until(&self, node: &str, pattern: &str, text: Option<&str>) -> Result<()> {
        let started = Instant::now();
        loop {
            let got = self.quietly(&["get", node, pattern, "--json"]).await?;
            let got: serde_json::Value = serde_json::from_str(&got)?;
            match (got["tuples"][0].as_str(), text) {
                (Some(tuple), Some(text)) if tuple.contains(text) => return Ok(()),
                (None, None) => return Ok(()),
                _ => ensure!(started.elapsed() < PATIENCE, "{pattern} never settled at {node}"),
            }
        }
    }

    fn command(&self, args: &[&str]) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe().context("cannot find myself")?);
        command.args(args).current_dir(self.0.dir.path()).env("INQUEST_DIR", ".");
        command.stdin(Stdio::null()).kill_on_drop(true);
        Ok(command)
    }
}

fn typed(args: &[&str]) -> String {
    let quoted = |arg: &&str| if arg.contains('(') { format!("'{arg}'") } else { (*arg).into() };
    format!("\n$ inquest {}", args.iter().map(quoted).collect::<Vec<_>>().join(" "))
}

fn heading(text: &str) {
    say(&format!("\n# {text}"));
}

fn say(line: &str) {
    exit::print(&format!("{line}\n"));
}
