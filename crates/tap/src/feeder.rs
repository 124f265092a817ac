//! Gives the spool to the node, each record once, through any restart of either.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::net::{IpAddr, Shutdown};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use inquest_roster::Time;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::RETRY;
use crate::mirror::{Change, Changes, Mirror, OPTIONAL_TABLES, TABLES};
use crate::sighting::Record;
use crate::spool::{Reader, Spool};

const FEED: &str = "bgp";
/// The longest tuple has about 3 KB, and a line may have 4 MiB.
const CHANGES_PER_LINE: usize = 1_024;
/// A lease is renewed no more often than this, unless there are changes.
const RENEWAL_MS: u64 = 200;
/// After a refusal, the node is left alone for this long.
const PAUSE: Duration = Duration::from_secs(5);
/// A tap that runs renews its lease several times within this.
const RIVAL_WAIT: Duration = Duration::from_millis(1_500);
/// How often a node whose rules lack a table is asked whether it has new ones.
const RULES_EVERY: Duration = Duration::from_secs(5);

#[derive(Serialize)]
struct Batch<'a> {
    id: u64,
    changes: &'a [Change],
    seen: u64,
    found: bool,
    why: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    cites: Option<Value>,
    lease: Lease,
}

#[derive(Serialize)]
struct Lease {
    feed: &'static str,
    since: u64,
    sequence: u64,
}

#[derive(Deserialize)]
struct Reply {
    #[serde(rename = "type")]
    kind: String,
    id: Option<u64>,
    message: Option<String>,
    #[serde(default)]
    rejected: Vec<Value>,
    #[serde(default)]
    changes: Vec<Held>,
    #[serde(default)]
    more: bool,
    /// The tables of each.
    #[serde(default)]
    feeds: BTreeMap<String, Vec<String>>,
}

#[derive(Deserialize)]
struct Held {
    table: String,
    values: Vec<Value>,
}

/// How far the node has got.
#[derive(Default)]
struct Standing {
    /// The offset in its lease.
    logged: u64,
    /// Whether it has ended that run by refusing a part.
    has_ended: bool,
    is_confirmed: bool,
}

struct Feeder<'a> {
    spool: &'a Spool,
    peers: &'a BTreeMap<IpAddr, String>,
    /// The records before this offset are of a run that was given up.
    void_until: u64,
    /// For each batch that is not confirmed, by id: its lease's offset.
    open: Mutex<BTreeMap<u64, u64>>,
}

pub fn feed(socket: &Path, peers: &BTreeMap<IpAddr, String>, spool: &Spool) -> ! {
    let mut feeder = Feeder { spool, peers, void_until: 0, open: Mutex::default() };
    let mut last = String::new();
    loop {
        let Err(error) = feeder
            .connect(socket, &mut last)
            .with_context(|| format!("the node at {}", socket.display()));
        if std::mem::replace(&mut last, format!("{error:#}")) != last {
            tracing::warn!("spooling until the node takes more: {last}");
        }
        thread::sleep(RETRY);
    }
}

impl Feeder<'_> {
    fn connect(
        &mut self,
        socket: &Path,
        last_error: &mut String,
    ) -> Result<std::convert::Infallible> {
        let stream = UnixStream::connect(socket)?;
        let mut replies = BufReader::new(&stream);
        let lacking = lacking_tables(&mut replies)?;
        let mut mirror = Mirror::new(self.peers.clone(), lacking.clone());
        let Standing { logged, has_ended, is_confirmed } =
            state(&stream, &mut replies, &mut mirror, &lacking)?;
        if logged > 0 && !self.spool.has(logged) && is_fed(socket, logged)? {
            self.void_until = self.spool.abandon_run();
            self.spool.release(self.void_until);
            thread::sleep(PAUSE);
            bail!("another tap feeds it; give each tap a node of its own");
        }
        let logged = self.spool.own_offset(logged);
        if has_ended {
            self.void_until = self.spool.abandon_run();
            thread::sleep(PAUSE);
        }
        // The first batch, which is empty, is confirmed after all that earlier connections gave.
        *self.open.lock() = BTreeMap::from([(0, logged)]);
        if is_confirmed {
            self.spool.release(logged);
        }
        let records = self.spool.read_from(logged.max(self.void_until));
        let error = thread::scope(|scope| {
            let listener = scope.spawn(|| {
                let outcome = self.listen(&mut replies, last_error);
                let _already_closed = stream.shutdown(Shutdown::Both);
                outcome
            });
            let mut asked = Instant::now();
            let given = self.give(&stream, mirror, records, || {
                if !lacking.is_empty() && asked.elapsed() >= RULES_EVERY {
                    asked = Instant::now();
                    ensure!(!has_new_tables(socket, &lacking), "its rules have new tables");
                }
                Ok(listener.is_finished())
            });
            let _already_closed = stream.shutdown(Shutdown::Both);
            let (error, is_refusal) =
                listener.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            given.err().filter(|_| !is_refusal).unwrap_or(error)
        });
        Err(error)
    }

    fn give(
        &self,
        stream: &UnixStream,
        mut mirror: Mirror,
        mut records: Reader,
        mut is_over: impl FnMut() -> Result<bool>,
    ) -> Result<()> {
        let (mut lines, mut id, mut renewed) =
            (BufWriter::with_capacity(1 << 16, stream), 0, Time(0));
        while !is_over()? {
            let record = match records.next_record(Duration::ZERO) {
                None => lines.flush().map(|()| records.next_record(RETRY))?,
                ready => ready,
            };
            let Some((start, Record { since, seen, sightings })) = record else { continue };
            let mut groups = mirror.apply(seen, sightings);
            if std::mem::take(&mut mirror.needs_new_run) {
                self.spool.abandon_run();
            }
            groups.extend(
                (groups.is_empty() && seen.ms_since(renewed) >= RENEWAL_MS).then(Changes::default),
            );
            let mut parts = Vec::from_iter(groups.iter().flat_map(|group| {
                let parts = group
                    .changes
                    .chunks(CHANGES_PER_LINE)
                    .chain(group.changes.is_empty().then_some(&[][..]));
                parts.map(move |part| (group, part))
            }))
            .into_iter();
            while let Some((Changes { found, why, cites_config, .. }, changes)) = parts.next() {
                let sequence = if parts.len() == 0 { records.offset } else { start };
                (id, renewed) = (id + 1, seen);
                self.open.lock().insert(id, sequence);
                let lease = Lease { feed: FEED, since: since.0, sequence };
                let cites = cites_config.then(|| json!([{"key": "config()"}]));
                serde_json::to_writer(
                    &mut lines,
                    &Batch { id, changes, seen: seen.0, found: *found, why, cites, lease },
                )?;
                lines.write_all(b"\n")?;
            }
        }
        Ok(())
    }

    /// Until the connection ends or the node turns a record down. Returns why, and whether it was the latter.
    fn listen(&self, replies: &mut impl BufRead, last_error: &mut String) -> (anyhow::Error, bool) {
        let mut is_fed = false;
        loop {
            let reply = match next_reply(replies) {
                Ok(reply) => reply,
                Err(error) => return (error, false),
            };
            match (&*reply.kind, reply.rejected.first()) {
                ("error", _) => return (anyhow::anyhow!(reply.message.unwrap_or_default()), true),
                (_, Some(rejected)) => return (anyhow::anyhow!("it refused {rejected}"), true),
                ("logged", _) if !std::mem::replace(&mut is_fed, true) => {
                    last_error.clear();
                    tracing::info!("feeding the node");
                }
                ("confirmed" | "unconfirmed", _) => {
                    let sequence = reply.id.and_then(|id| self.open.lock().remove(&id));
                    let confirmed = sequence.filter(|_| reply.kind == "confirmed");
                    confirmed.into_iter().for_each(|sequence| self.spool.release(sequence));
                }
                _ => {}
            }
        }
    }
}

/// Reads the node's greeting. Returns the optional tables that its rules do not have.
fn lacking_tables(replies: &mut impl BufRead) -> Result<Vec<&'static str>> {
    let Reply { kind, message, mut feeds, .. } = next_reply(replies)?;
    ensure!(kind == "hello", "{}", message.unwrap_or(kind));
    let tables = feeds.remove(FEED).unwrap_or_default();
    Ok(OPTIONAL_TABLES.into_iter().filter(|it| !tables.iter().any(|table| table == it)).collect())
}

/// A node greets each connection once, so this takes another. If it fails, the next may not.
fn has_new_tables(socket: &Path, lacking: &[&str]) -> bool {
    let ask = || {
        let stream = UnixStream::connect(socket)?;
        stream.set_read_timeout(Some(RETRY))?;
        lacking_tables(&mut BufReader::new(stream))
    };
    ask().is_ok_and(|now| now != lacking)
}

/// Whether somebody moves the lease on from that sequence.
fn is_fed(socket: &Path, sequence: u64) -> Result<bool> {
    thread::sleep(RIVAL_WAIT);
    let stream = UnixStream::connect(socket)?;
    let mut replies = BufReader::new(&stream);
    writeln!(&stream, "{}", json!({"watch": [FEED]}))?;
    loop {
        let Reply { kind, message, changes, .. } = next_reply(&mut replies)?;
        ensure!(kind != "error", "{}", message.unwrap_or_default());
        if kind == "state" {
            return Ok(changes.iter().any(|it| it.values.get(2) != Some(&json!(sequence))));
        }
    }
}

/// Mirrors what the node holds once all earlier batches are logged.
fn state(
    mut stream: &UnixStream,
    replies: &mut impl BufRead,
    mirror: &mut Mirror,
    lacking: &[&str],
) -> Result<Standing> {
    let mut tables = [&[FEED][..], &TABLES, &OPTIONAL_TABLES].concat();
    tables.retain(|it| !lacking.contains(it));
    let mut ask = |line: Value| writeln!(stream, "{line}");
    let mut standing = Standing::default();
    ask(json!({"id": 0, "changes": []}))?;
    loop {
        let reply = next_reply(replies)?;
        match &*reply.kind {
            "error" => bail!("{}", reply.message.unwrap_or_default()),
            "logged" => ask(json!({"watch": tables}))?,
            "confirmed" => standing.is_confirmed = true,
            "state" => {
                for Held { table, values } in reply.changes {
                    match (&*table, &values[..]) {
                        (FEED, [since, until, sequence]) => {
                            standing.logged = sequence.as_u64().unwrap_or(0);
                            standing.has_ended = since.as_u64() > until.as_u64();
                        }
                        _ => _ = mirror.restore(&table, &values),
                    }
                }
                if !reply.more {
                    return Ok(ask(json!({"watch": []})).map(|()| standing)?);
                }
            }
            _ => {}
        }
    }
}

fn next_reply(replies: &mut impl BufRead) -> Result<Reply> {
    let mut line = String::new();
    if replies.read_line(&mut line)? == 0 {
        bail!("it closed the connection");
    }
    Ok(serde_json::from_str(&line)?)
}
