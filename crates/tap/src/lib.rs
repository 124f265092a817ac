//! `inquest tap bgp`: what a routing daemon heard, chose and sent, as observations for its node.
//!
//! ```text
//! packets, sockets ─┐
//! best paths ───────┼─▶ Observer ─▶ spool ─▶ mirror of the node's tables ─▶ the node's socket
//! configuration ────┘
//! ```
//!
//! The tap has a session of its own with the daemon, on which it announces nothing.
//! `programs/bgp.rules` declares the tables, and `docs/routers.md` has the set-up.

#![cfg(target_os = "linux")]

mod bgp;
mod capture;
mod clock;
mod config;
mod daemon_config;
mod feeder;
mod mirror;
mod monitor;
mod observer;
mod packet;
mod receipts;
mod run;
mod sighting;
mod sockets;
mod spool;
mod stream;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use inquest_roster::Time;

use self::clock::Reading;
pub use self::config::Config;
pub use self::daemon_config::Settings;
pub use self::observer::{Counters, Input, Observer};
use self::receipts::Receipts;
use self::run::Run;
use self::spool::Spool;

/// How many packets may wait to be decoded. After that the kernel drops them, which is a gap.
const MAX_QUEUED: usize = 8_192;
const RETRY: Duration = Duration::from_millis(250);
const REPORT_MS: u64 = 60_000;

/// Runs until the process is ended, or capture fails.
pub fn run(config: &Config) -> Result<()> {
    drop(capture::open(config.port)?);
    if config.show_config.is_empty() {
        tracing::warn!(
            "there is no `show_config`, so no answer can name a change of policy, or see a setting \
             that keeps best paths from the tap"
        );
    }
    let spool = Spool::open(&config.spool, config.spool_bytes);
    let spool = Arc::new(
        spool.with_context(|| format!("cannot use the spool {}", config.spool.display()))?,
    );
    if Reading::now()?.follows_a_step(&config.spool) {
        tracing::warn!("emptying the spool, since the machine's clock has been set");
        spool.empty()?;
    }
    let (socket, peers, fed) = (config.socket.clone(), config.peers.clone(), spool.clone());
    thread::Builder::new()
        .name("feeder".into())
        .spawn(move || feeder::feed(&socket, &peers, &fed))?;
    loop {
        while !spool.has_room() {
            // Only a running tap empties its spool, so systemd must not give it up.
            sd_notify::notify(&[sd_notify::NotifyState::Ready])?;
            thread::sleep(RETRY);
        }
        let (inputs, received) = sync_channel(MAX_QUEUED);
        let packets = capture::open(config.port)?;
        // From here on no packet is missed, so systemd may start the daemon.
        sd_notify::notify(&[sd_notify::NotifyState::Ready])?;
        thread::scope(|scope| {
            let for_config = inputs.clone();
            scope.spawn(move || daemon_config::watch(config, &for_config));
            let listener = scope.spawn(move || capture::listen(config, &packets, &inputs));
            if let Err(error) = observe(config, received, &spool) {
                tracing::warn!("starting afresh, which leaves a gap: {error}");
                thread::sleep(RETRY);
            }
            listener.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })?;
    }
}

/// One run of the feed.
fn observe(config: &Config, inputs: Receiver<(Time, Input)>, spool: &Spool) -> std::io::Result<()> {
    let (mut writer, mut run) = (spool.begin_run()?, Run::new(config.port));
    run.observer.set_own_session(config.source, config.router);
    let (mut receipts, mut reported, mut report_at) =
        (Receipts::default(), Counters::default(), Time(0));
    let began = Reading::now()?;
    began.write(&config.spool)?;
    for (time, input) in inputs {
        if began.is_outdated() {
            spool.empty()?;
            return Err(std::io::Error::other("the machine's clock has been set"));
        }
        if matches!(input, Input::Failed) {
            break;
        }
        receipts.add(time, input);
        while let Some((time, input)) = receipts.next_input() {
            run.take(time, input).iter().try_for_each(|record| writer.append(record))?;
        }
        if run.observer.counters() != reported && time >= report_at {
            (reported, report_at) = (run.observer.counters(), time.plus_ms(REPORT_MS));
            tracing::warn!("skipped so far: {reported}");
        }
    }
    Ok(())
}
