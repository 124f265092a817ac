//! `inquest demo --routers`: incidents on real daemons.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use inquest_lab::cluster::Interrupted;
use inquest_lab::routers::Routers;
use tokio::signal::unix::{SignalKind, signal};

use super::{QUIET, heading, say, typed};
use crate::exit;

struct Stage {
    lab: Routers,
    is_interrupted: Arc<AtomicBool>,
}

pub async fn run(parent: PathBuf, stays: bool) -> Result<()> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for kind in [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()] {
        let (mut signal, flag) = (signal(kind)?, is_interrupted.clone());
        tokio::spawn(async move { signal.recv().await.inspect(|()| flag.store(true, Relaxed)) });
    }
    let played = tokio::task::spawn_blocking(move || {
        Routers::lacking().map_or(Ok(()), |lack| anyhow::bail!(lack))?;
        say("Starting six unmodified routers in network namespaces, each with a tap and a node.\n");
        say("  isp - r1 (FRR) - r2 (GoBGP) - r4 (FRR) - r5 (GoBGP) - r6 (FRR)");
        say("            \\_____ r3 (BIRD) ___/");
        Stage { lab: Routers::up(&std::env::current_exe()?, &parent)?, is_interrupted }.play(stays)
    });
    match played.await? {
        Err(error) if !error.is::<Interrupted>() => return Err(error),
        _ => say("\nThe routers are stopped and their folder is gone."),
    }
    Ok(())
}

impl Stage {
    fn play(&self, stays: bool) -> Result<()> {
        sleep(QUIET);
        heading("Someone raises a local-pref at r4, and a route flips at r6.");
        self.configure("r4", &["route-map r3-in permit 20", "set local-preference 200"])?;
        self.wait_until("10.4.0.0/16", Some("65003"))?;
        self.show(&["why", "r6", "10.4.0.0/16"])?;

        heading("A prefix-list at r4 keeps a prefix from r5. Inquest has no copy of the policy.");
        self.configure("r4", &["ip prefix-list r5-out seq 10 permit 10.6.0.0/16"])?;
        self.wait_until("10.6.0.0/16", None)?;
        self.show(&["why-not", "r6", "10.6.0.0/16"])?;

        heading("r3 shuts its session with r1, and the route flips back.");
        say("\nr3$ birdc disable to_r1");
        self.lab.birdc("r3", &["disable", "to_r1"])?;
        self.wait_until("10.4.0.0/16", Some("65002"))?;
        self.show(&["why", "r6", "10.4.0.0/16"])?;

        heading("r2 exports a path that it never heard.");
        let forgery = ["global", "rib", "add", "10.9.0.0/16", "aspath", "65001"];
        say(&format!("\nr2$ gobgp {}", forgery.join(" ")));
        self.lab.run("r2", "gobgp", &forgery)?;
        self.wait_until("10.9.0.0/16", Some("65002"))?;
        // r2 has that long to report a late explanation.
        sleep(QUIET);
        self.show(&["why", "r6", "10.9.0.0/16", "--save", "answer.json"])?;

        heading("Anyone who has the roster can check that answer, with no cluster.");
        self.show(&["check", "answer.json", "--roster", "roster.json"])?;
        if !stays {
            heading("Run `inquest demo --routers --stay` to ask your own questions.");
            return Ok(());
        }
        heading("The routers run until you press Ctrl-C. To ask from another terminal:");
        say(&format!("{} why r6 203.0.113.0/24", self.lab.shell_prefix()));
        loop {
            self.go_on()?;
            sleep(Duration::from_millis(100));
        }
    }

    fn configure(&self, router: &str, lines: &[&str]) -> Result<()> {
        self.go_on()?;
        say(&lines.iter().map(|line| format!("\n{router}(config)# {line}")).collect::<String>());
        self.lab.configure(router, lines)
    }

    /// Until r6 has a path through this AS, or none.
    fn wait_until(&self, prefix: &str, through: Option<&str>) -> Result<()> {
        self.lab.wait_for(prefix, || match (self.lab.table("r6")?.get(prefix), through) {
            (Some(path), Some(asn)) => Ok(path.contains(asn)),
            (path, through) => Ok(path.is_none() && through.is_none()),
        })?;
        let is_observed = |tuple: Option<&String>| {
            tuple.is_some() == through.is_some()
                && tuple.zip(through).is_none_or(|(tuple, asn)| tuple.contains(asn))
        };
        self.lab.wait_for(prefix, || {
            Ok(is_observed(self.lab.answer(&["get", "r6", prefix])?.tuples.first()))
        })
    }

    fn show(&self, arguments: &[&str]) -> Result<()> {
        self.go_on()?;
        say(&typed(arguments));
        exit::print(&self.lab.ask(arguments)?);
        Ok(())
    }

    fn go_on(&self) -> Result<()> {
        ensure!(!self.is_interrupted.load(Relaxed), Interrupted);
        Ok(())
    }
}
