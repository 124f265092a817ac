//! The lines of the application stream.

use std::borrow::Cow;
use std::collections::BTreeMap;

use inquest_check::Cluster;
use inquest_net::{Change, Refusal};
use inquest_roster::{Position, Roster};
use inquest_rules::{Columns, Observed, TableId, Value};
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;

use super::observations::{Cited, Lease, Run, Sight};
use crate::board::Board;
use crate::subscription::Part;
use crate::{App, Applied, Author, Changed};

const PROTOCOL: u32 = 1;
/// Goes before an operator's name in a note, since the socket does not know who writes to it.
const UNPROVEN: &str = "(socket)";
/// An error quotes the line, and may wait long for the application to read it.
const MAX_ERROR_BYTES: usize = 2_048;
const ABANDONED: &str = "the state was read too slowly while other watchers waited for its memory; \
                         connect and watch again";

pub(super) enum Incoming {
    Blank,
    /// With a `run`, the first of the changes is its lease.
    Batch {
        id: u64,
        changes: Vec<Change>,
        run: Option<Run>,
        author: Option<Author>,
        urgent: bool,
    },
    Watch(Vec<TableId>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line<'a> {
    id: Option<u64>,
    #[serde(borrow)]
    changes: Option<Vec<Edit<'a>>>,
    #[serde(default)]
    who: String,
    #[serde(default)]
    why: String,
    // Confirms in about 0.1 s in place of one or two (journal/decisions/sealing-early.md). Off because it closes
    // a block early and brings a seal forward, which costs syncs, disk and CPU. Turn it on when someone
    // waits for the write.
    #[serde(default)]
    urgent: bool,
    watch: Option<Vec<String>>,
    /// When a feed saw the changes, in Unix milliseconds by this machine's clock.
    seen: Option<u64>,
    // Says that the feed did not see the changes happen. Off because most are seen. It gains no
    // speed; journal/decisions/observed-tables.md has the design.
    #[serde(default)]
    found: bool,
    #[serde(default)]
    cites: Vec<Cited>,
    lease: Option<Lease>,
}

/// Any line with an id, even if its texts are not Unicode.
#[derive(Deserialize)]
struct Numbered {
    id: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Edit<'a> {
    Put(#[serde(borrow)] Cow<'a, str>),
    Drop(#[serde(borrow)] Cow<'a, str>),
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum Outgoing {
    Hello {
        protocol: u32,
        node: String,
        /// The tables of each feed.
        #[serde(skip_serializing_if = "BTreeMap::is_empty")]
        feeds: BTreeMap<String, Vec<String>>,
        /// A lease may have `without`.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        partial_leases: bool,
    },
    Logged {
        id: u64,
        time: String,
        rejected: Vec<Rejected>,
        /// The room that those take until they are written.
        #[serde(skip)]
        _room: Option<OwnedSemaphorePermit>,
    },
    Confirmed {
        id: u64,
    },
    Unconfirmed {
        id: u64,
        message: String,
    },
    Error {
        id: Option<u64>,
        message: String,
    },
    State {
        changes: Vec<Shown>,
        more: bool,
    },
    Changes {
        changes: Vec<Shown>,
    },
}

#[derive(Serialize)]
pub(super) struct Rejected {
    index: usize,
    reason: String,
}

#[derive(Serialize)]
pub(super) struct Shown {
    position: Position,
    present: bool,
    table: String,
    tuple: String,
    values: Vec<serde_json::Value>,
}

impl Incoming {
    /// An error is the line to send back. No part of such a line takes effect.
    pub fn parse(text: &[u8], board: &Board) -> Result<Self, Outgoing> {
        let cluster = &*board.cluster();
        if text.trim_ascii().is_empty() {
            return Ok(Self::Blank);
        }
        let line: Line = serde_json::from_slice(text).map_err(|error| {
            let id = serde_json::from_slice(text).ok().map(|line: Numbered| line.id);
            Outgoing::error(id, &error.to_string())
        })?;
        let Line { id, mut who, why, urgent, seen, found, cites, lease, .. } = line;
        if names_an_operator(if who.is_empty() { &why } else { &who }, cluster) {
            who = format!("{UNPROVEN} {who}").trim_end().into();
        }
        let sight = Sight { seen, found, cites, lease };
        let parsed = match (id, line.changes, line.watch) {
            (Some(id), Some(edits), None) => changes(&edits, cluster).and_then(|mut changes| {
                let run = sight.stamp(&mut changes, &mut who, board)?;
                let author = (!who.is_empty() || !why.is_empty()).then_some(Author { who, why });
                Ok(Self::Batch { id, changes, run, author, urgent })
            }),
            (_, None, Some(names)) => tables(&names, cluster).map(Self::Watch),
            _ => Err("a line has either `id` and `changes`, or `watch`".into()),
        };
        parsed.map_err(|message| Outgoing::error(id, &message))
    }
}

/// Whether a note that begins with `text` would read like that of a write with an operator's key.
fn names_an_operator(text: &str, cluster: &Cluster) -> bool {
    let mut words = text.split(|c: char| !c.is_ascii_alphanumeric() && !"-_.".contains(c));
    words.find(|word| !word.is_empty()).is_some_and(|first| {
        cluster.roster().operators.iter().any(|it| it.name.eq_ignore_ascii_case(first))
    })
}

impl Outgoing {
    pub fn hello(app: &App) -> Self {
        let cluster = app.cluster();
        let tables = cluster.latest_program().tables();
        let of_kind = |kind| tables.iter().filter(move |table| table.observed == Some(kind));
        let feeds = of_kind(Observed::Lease).map(|feed| {
            let fed = of_kind(Observed::From(feed.id)).map(|table| table.name.clone());
            (feed.name.clone(), fed.collect())
        });
        let node = cluster.roster().name(app.node());
        let feeds: BTreeMap<_, _> = feeds.collect();
        Self::Hello { protocol: PROTOCOL, node, partial_leases: !feeds.is_empty(), feeds }
    }

    /// A long message loses its middle, since the cause comes last.
    fn error(id: Option<u64>, text: &str) -> Self {
        let message = match text.len() > MAX_ERROR_BYTES {
            true => {
                let start = &text[..text.floor_char_boundary(MAX_ERROR_BYTES / 2)];
                let end = &text[text.floor_char_boundary(text.len() - MAX_ERROR_BYTES / 2)..];
                format!("{start}…{end}")
            }
            false => text.to_owned(),
        };
        Self::Error { id, message }
    }

    /// `room` has a permit for each change of the batch.
    pub fn logged(
        id: u64,
        leases: usize,
        outcome: &Result<Applied, Refusal>,
        mut room: OwnedSemaphorePermit,
    ) -> Self {
        match outcome {
            Ok(Applied { time, rejected }) => {
                let _room = room.split(rejected.len());
                let rejected = rejected.iter().cloned();
                let rejected = rejected
                    .map(|(index, reason)| Rejected { index: index.saturating_sub(leases), reason })
                    .collect();
                Self::Logged { id, time: time.to_string(), rejected, _room }
            }
            Err(refusal) => Self::Error { id: Some(id), message: refusal.to_string() },
        }
    }

    pub fn update(part: &Part<Changed>, cluster: &Cluster) -> Self {
        let all = |changes: &[Changed]| changes.iter().map(|it| shown(it, cluster)).collect();
        match part {
            Part::State { changes, more } => Self::State { changes: all(changes), more: *more },
            Part::Changes(changes) => Self::Changes { changes: all(changes) },
            Part::Abandoned => Self::error(None, ABANDONED),
        }
    }
}

fn changes(edits: &[Edit], cluster: &Cluster) -> Result<Vec<Change>, String> {
    let (program, roster) = (cluster.latest_program(), cluster.roster());
    let parsed = edits.iter().map(|edit| {
        let (text, present, tuple) = match edit {
            Edit::Put(text) => (text, true, program.parse_exact(text, roster, Columns::All)),
            Edit::Drop(text) => (text, false, program.parse_exact(text, roster, Columns::Given)),
        };
        tuple.map(|tuple| Change { tuple, present }).map_err(|error| {
            let hint = error.hint.map(|hint| format!("; {hint}")).unwrap_or_default();
            format!("`{text}`: {}{hint}", error.message)
        })
    });
    parsed.collect()
}

fn tables(names: &[String], cluster: &Cluster) -> Result<Vec<TableId>, String> {
    let program = cluster.latest_program();
    let found = names.iter().map(|name| {
        program.table_named(name).map(|table| table.id).ok_or_else(|| {
            let known: Vec<_> = program.tables().iter().map(|table| table.name.as_str()).collect();
            format!("the rules have no table `{name}`; they have {}", known.join(", "))
        })
    });
    found.collect()
}

fn shown(change: &Changed, cluster: &Cluster) -> Shown {
    let (program, roster) = (cluster.latest_program(), cluster.roster());
    let table = program.table(change.tuple.table()).map(|table| table.name.clone());
    Shown {
        position: change.position,
        present: change.present,
        table: table.unwrap_or_default(),
        tuple: program.show(&change.tuple, roster),
        values: program.values(&change.tuple).into_iter().map(|one| json(one, roster)).collect(),
    }
}

fn json(value: Option<Value>, roster: &Roster) -> serde_json::Value {
    match value {
        None => serde_json::Value::Null,
        Some(Value::Int(number)) => number.into(),
        Some(Value::Node(node)) => roster.name(node).into(),
        Some(Value::Text(text)) => text.into(),
        Some(Value::Prefix(prefix)) => prefix.to_string().into(),
        Some(Value::Path(path)) => path.into_iter().map(|node| roster.name(node)).collect(),
        Some(Value::AsPath(numbers)) => numbers.into(),
        Some(Value::Communities(set)) => set.iter().map(ToString::to_string).collect(),
    }
}

#[cfg(test)]
mod tests;
