//! What a feed's batch says beside its changes: their time, their causes, and its lease.

use std::collections::HashMap;
use std::sync::Arc;

use inquest_check::observed::Stamp;
use inquest_net::Change;
use inquest_roster::Time;
use inquest_rules::{Columns, Observed, Program, Value};
use serde::Deserialize;

use crate::board::Board;

/// A time may be ahead of the node's clock by this much, and is then taken for now.
const MAX_AHEAD_MS: u64 = 60_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Cited {
    /// By default this one.
    node: Option<String>,
    key: String,
}

/// The feed has given all that it saw from `since` until the batch's `seen`. Without `since` it
/// vouches for no further time, and only `sequence` moves on.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Lease {
    feed: String,
    since: Option<u64>,
    /// For the feed's own use, such as its place in a spool.
    #[serde(default)]
    sequence: u64,
    /// The tables that it has yet to give, and so does not vouch for.
    #[serde(default)]
    without: Vec<String>,
}

/// A feed's name, and its `since` as it was given.
pub(super) type Run = (String, Option<u64>);

/// The runs of the feeds on one connection.
pub(super) struct Runs {
    /// For each feed: its `since`, and its last write, or 0 if that was never queued.
    last: HashMap<String, (Option<u64>, u64)>,
    /// The rules at the greeting, and for each feed those when it last began a run after that.
    greeted: Arc<Program>,
    greeted_at: Time,
    known: HashMap<String, Arc<Program>>,
    /// Whether a line has been turned down, which may have been of any feed.
    has_skipped: bool,
}

impl Runs {
    pub fn new(greeted: Arc<Program>) -> Self {
        let (last, known) = (HashMap::new(), HashMap::new());
        Self { last, greeted, greeted_at: Time::now(), known, has_skipped: false }
    }

    /// Adds to the note of a lease the tables that are newer than its run, which cannot have given them.
    pub fn leave_out_new_tables(
        &mut self,
        (feed, since): &Run,
        now: &Arc<Program>,
        who: &mut String,
    ) {
        let is_new = match self.last.get(feed) {
            Some((began, _)) => began != since,
            None => *since > Some(self.greeted_at.0),
        };
        if is_new {
            self.known.insert(feed.clone(), now.clone());
        }
        let known = self.known.get(feed).unwrap_or(&self.greeted);
        let fed = now.table_named(feed).map(|it| Observed::From(it.id));
        for table in now.tables().iter().filter(|it| it.observed == fed) {
            if known.table(table.id).is_none_or(|it| it.observed != fed) {
                Stamp::append_ungiven(who, table.id);
            }
        }
    }

    /// The write that must be in the log before the next of this run. For a batch without a lease, any
    /// write of a feed shows that the connection is a feed's.
    pub fn last_of(&self, run: Option<&Run>) -> Option<u64> {
        let Some((feed, since)) = run else { return self.last.values().map(|it| it.1).max() };
        match self.last.get(feed) {
            Some((began, write)) => (began == since).then_some(*write),
            None => self.has_skipped.then_some(0),
        }
    }

    pub fn extend(&mut self, (feed, since): Run, write: u64) {
        self.last.insert(feed, (since, write));
    }

    pub fn end_all(&mut self) {
        self.has_skipped = true;
        self.last.values_mut().for_each(|(_, write)| *write = 0);
    }
}

pub(super) struct Sight {
    pub seen: Option<u64>,
    pub found: bool,
    pub cites: Vec<Cited>,
    pub lease: Option<Lease>,
}

impl Sight {
    /// Adds the stamp to `who`, and puts the lease before the changes.
    pub fn stamp(
        self,
        changes: &mut Vec<Change>,
        who: &mut String,
        board: &Board,
    ) -> Result<Option<Run>, String> {
        if self.seen.is_none() && !self.found && self.cites.is_empty() && self.lease.is_none() {
            return Ok(None);
        }
        let cluster = board.cluster();
        let (program, roster) = (cluster.latest_program(), cluster.roster());
        let table_of = |change: &Change| program.table(change.tuple.table());
        for table in changes.iter().filter_map(table_of) {
            if !matches!(table.observed, Some(Observed::From(_))) {
                return Err(format!(
                    "`{}` is not observed, so it takes no `seen` or `lease`",
                    table.name
                ));
            } else if !table.cites && !self.cites.is_empty() {
                return Err(format!("`{}` is not declared with `cites`", table.name));
            }
        }
        let (now, offset_ms) = (Time::now(), board.status.borrow().clock_offset_ms);
        let seen = self.seen.map_or(now, Time);
        if seen > now.plus_ms(MAX_AHEAD_MS) {
            return Err("`seen` is in the future; give Unix time in milliseconds".into());
        }
        let in_cluster = |time: Time| Time(time.min(now).0.saturating_add_signed(offset_ms));
        let cited = self.cites.iter().map(|Cited { node, key }| {
            let node = node.as_ref().map_or(Ok(board.me), |name| roster.find(name));
            let node = node.map_err(|unknown| unknown.to_string())?;
            let tuple = program
                .parse_exact(key, roster, Columns::Key)
                .map_err(|it| format!("`{key}`: {}", it.message))?;
            match program.table(tuple.table()).and_then(|table| table.observed) {
                Some(Observed::From(_)) => Ok((node, tuple.key().into())),
                _ => Err(format!("`{key}` is not observed, so it cannot be cited")),
            }
        });
        let cites = cited.collect::<Result<_, _>>()?;
        Stamp { seen: in_cluster(seen), is_found: self.found, cites }.append_to(who);

        let Some(Lease { feed, since, sequence, without }) = self.lease else { return Ok(None) };
        for name in without {
            let table = program.table_named(&name);
            let table = table.ok_or_else(|| format!("the rules have no table `{name}`"))?;
            Stamp::append_ungiven(who, table.id);
        }
        let table = program.table_named(&feed).filter(|it| it.observed == Some(Observed::Lease));
        let table = table.ok_or_else(|| format!("the rules have no feed `{feed}`"))?;
        let [from, to] = since.map_or([0; 2], |it| [Time(it), seen].map(|it| in_cluster(it).0));
        let values = [from, to, sequence].map(Value::Int);
        let tuple = program.tuple(table.id, &values).map_err(|invalid| invalid.to_string())?;
        changes.insert(0, Change { tuple, present: true });
        board.leases.lock().extend(since.map(|_| (table.id, seen)));
        Ok(Some((feed, since)))
    }
}
