//! Turns one node's pages of notes into entries, or into a lag.
//!
//! A node lags from the end of its last head if the next comes without notes, if those have a gap or
//! are over a limit, if not all its headers were shown, or if it comes late.
//! The lag ends at the time of the first seal that has all the
//! node's notes. What has changed meanwhile is restated, and holds from that time. Every question reads
//! the lags, so one that follows soon after the last lasts for a while, and a liar can make only few.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_roster::short::Short;
use inquest_roster::{NodeId, Roster, Time};
use serde::{Deserialize, Serialize};

use super::Round;
use super::entry::{Entry, Said, Topic, Value, cost, said_by};
use crate::notes::{Book, NotesPage, SealedNotes, Tables, report_bytes};

/// The open segment must fit in one message with its seal.
const STANDING_BYTES: usize = 8 << 20;
const OPEN_CHANGES_BYTES: usize = 8 << 20;
/// Liars can then take less than a third of what may stand.
const SHARES_PER_NODE: usize = 6;
const BYTES_PER_NODE_SECOND: usize = 16;
const MIN_BYTES_PER_SECOND: usize = 32 << 10;
const SEALS_PER_SEGMENT: u64 = 60;
/// Room for the start and the end of a lag.
const LAG_BYTES: usize = 32;
/// Entries that are dated ahead keep their segment open.
const MAX_AHEAD_MS: u64 = 60_000;

/// All bytes are about those that entries take.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A head that is this far behind the horizon is late.
    pub late_ms: u64,
    /// Also the least length of a lag that begins this soon after the last.
    pub min_segment_ms: u64,
    /// What may stand for one node. It may bring twice as much at once.
    pub node_bytes: usize,
    /// What may stand for all, and for one node even beyond that.
    pub fleet_bytes: usize,
    pub share_bytes: usize,
    /// What the open segment's changes may take.
    pub open_bytes: usize,
    /// For all nodes. Those that want more than is left get equal parts.
    pub bytes_per_second: usize,
}

/// A head that a seal takes.
#[derive(Clone, Debug)]
pub struct Arrival {
    pub node: NodeId,
    /// Where the head before ended, if there was one.
    pub after: Option<Time>,
    pub closed: Time,
    /// The new pages of notes. None if it came without them.
    pub pages: Option<Vec<Arc<NotesPage>>>,
    /// Whether they follow the last that came.
    pub goes_on: bool,
    /// See [`NotesProof::binds`](crate::notes::NotesProof::binds).
    pub is_bound: bool,
}

/// All that stands for one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Facts {
    by_topic: BTreeMap<Short, Value>,
    bytes: usize,
}

/// What the builder knows of a node beside its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Account {
    /// No entry may hold from before the last start or end of a lag.
    floor: Time,
    /// Its lag does not end before this.
    held_until: Time,
    /// What it has brought, and time has not yet paid for.
    pub debt_bytes: usize,
    lag: Option<Latest>,
}

/// Where a lagging node's latest notes are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Latest {
    Filed,
    Unfiled(Arc<Facts>),
    /// Until its next checkpoint.
    Unknown,
}

/// The work on one seal.
pub(super) struct Filing<'a> {
    pub round: &'a Round,
    /// No entry may hold from before this.
    pub floor: Time,
    /// Of all nodes' facts.
    pub standing_bytes: usize,
    pub open_bytes: usize,
    pub entries: Vec<Entry>,
}

/// A node's facts after some pages.
struct Replay {
    facts: Option<Facts>,
    /// What the pages changed, each from its time. None if they have a gap.
    steps: Option<Vec<(Time, Said)>>,
}

impl Limits {
    pub const LATE_MS: u64 = 18_000;

    pub fn of(roster: &Roster) -> Self {
        let nodes = roster.nodes.len().max(1);
        let share_bytes = STANDING_BYTES / nodes;
        Self {
            late_ms: Self::LATE_MS,
            min_segment_ms: roster.timing.seal_ms.saturating_mul(SEALS_PER_SEGMENT),
            node_bytes: report_bytes(roster).min(SHARES_PER_NODE * share_bytes),
            fleet_bytes: STANDING_BYTES,
            share_bytes,
            open_bytes: OPEN_CHANGES_BYTES,
            bytes_per_second: (nodes * BYTES_PER_NODE_SECOND).max(MIN_BYTES_PER_SECOND),
        }
    }
}

impl Arrival {
    /// `row` has the end of the last head and its notes. `pages` are from
    /// [`NotesProof::check`](crate::notes::NotesProof::check).
    pub fn new(
        node: NodeId,
        row: Option<(Time, Option<SealedNotes>)>,
        closed: Time,
        mut pages: Option<Vec<Arc<NotesPage>>>,
    ) -> Self {
        let last = row.and_then(|(_, notes)| notes).map(|notes| notes.last);
        let goes_on = pages.as_mut().is_none_or(|pages| {
            let known = pages.iter().position(|page| Some(page.reference()) == last);
            known.inspect(|&known| drop(pages.drain(..=known))).is_some() || pages.is_empty()
        });
        Self { node, after: row.map(|(closed, _)| closed), closed, pages, goes_on, is_bound: true }
    }
}

impl Facts {
    pub fn set(&mut self, (topic, value): Said) {
        self.bytes -= self.by_topic.remove(&topic).map_or(0, |old| cost(&topic, &old));
        if value.stands() {
            self.bytes += cost(&topic, &value);
            self.by_topic.insert(topic, value);
        }
    }

    /// The same as setting each in turn.
    pub fn after(mut said: Vec<Said>) -> Self {
        said.sort_by(|a, b| a.0.cmp(&b.0));
        said.reverse();
        said.dedup_by(|earlier, later| earlier.0 == later.0);
        said.retain(|(_, value)| value.stands());
        let bytes = said.iter().map(|(topic, value)| cost(topic, value)).sum();
        Self { by_topic: said.into_iter().rev().collect(), bytes }
    }

    fn of(book: &Book, roster_version: u32) -> Self {
        let (mut facts, list) = (Self::default(), &book.list);
        let sent = list.sent.iter().map(|(peer, tables)| Topic::Sent(*peer).with(tables));
        let own = [Topic::Plans.with(&book.tables), Topic::Versions.with(&roster_version)];
        list.notes.iter().map(said_by).chain(sent).chain(own).for_each(|said| facts.set(said));
        facts
    }

    /// What makes `other` of these.
    fn changes_to<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Said> + 'a {
        let gone = self.by_topic.keys().filter(|&topic| !other.by_topic.contains_key(topic));
        let new = other.by_topic.iter().filter(|&(topic, it)| self.by_topic.get(topic) != Some(it));
        let new = new.map(|(topic, value)| (topic.clone(), value.clone()));
        gone.map(|topic| (topic.clone(), Value::default())).chain(new)
    }
}

impl Account {
    pub fn standing_bytes(&self, filed: &Facts) -> usize {
        filed.bytes + if let Some(Latest::Unfiled(facts)) = &self.lag { facts.bytes } else { 0 }
    }

    /// Whether its sums can be relied on.
    pub fn is_sound(&self) -> bool {
        let adds_up =
            |it: &Facts| it.bytes == it.by_topic.iter().map(|it| cost(it.0, it.1)).sum::<usize>();
        u32::try_from(self.debt_bytes).is_ok()
            && !matches!(&self.lag, Some(Latest::Unfiled(facts)) if !adds_up(facts))
    }

    pub fn lags(&self) -> bool {
        self.lag.is_some()
    }
}

impl Filing<'_> {
    /// For a node that has a row when the log begins.
    pub fn unknown(&mut self, node: NodeId) -> Account {
        let mut account = Account::default();
        self.lag(node, &mut account, self.floor, false);
        Account { lag: Some(Latest::Unknown), ..account }
    }

    /// For a node whose head ends at `closed`, and is late.
    pub fn fall_silent(&mut self, node: NodeId, account: &mut Account, closed: Time) {
        self.lag(node, account, closed.plus_ms(1), account.floor <= closed);
    }

    pub fn take(&mut self, arrival: &Arrival, account: &mut Account, filed: &mut Arc<Facts>) {
        let (&Arrival { node, after, closed, .. }, round) = (arrival, self.round);
        // Answers up to the horizon have counted on a node without a row having no notes.
        let first = after.unwrap_or(round.horizon).plus_ms(1).max(account.floor).max(self.floor);
        let Some(pages) = &arrival.pages else { return self.lag(node, account, first, false) };
        let is_timely = (round.settled()..=round.time.plus_ms(MAX_AHEAD_MS)).contains(&closed);
        let is_in_step = is_timely && arrival.is_bound && !account.lags();
        if pages.is_empty() && is_in_step {
            return;
        }
        let known = match &account.lag {
            None | Some(Latest::Filed) => Some(&**filed),
            Some(Latest::Unfiled(facts)) => Some(&**facts),
            Some(Latest::Unknown) => None,
        };
        let is_new = after.is_none() && pages.first().is_some_and(|page| page.starts_empty());
        let replay = Replay::of(known.filter(|_| arrival.goes_on), pages, is_new);
        let (had, known) = (account.standing_bytes(filed), known.map_or(0, |it| it.bytes));
        let facts = replay.facts.filter(|facts| self.may_stand(facts.bytes, known));
        let is_backdated = |(at, (_, value)): &(Time, Said)| *at < first && value.dated.is_some();
        let steps =
            replay.steps.filter(|steps| is_in_step && !(is_new && steps.iter().any(is_backdated)));
        let is_filed = facts.as_ref().is_some_and(|facts| {
            let steps = steps.map(|all| all.into_iter().map(|(at, said)| (at.max(first), said)));
            steps.is_some_and(|steps| self.file(node, account, steps)) || {
                self.lag(node, account, first, false);
                let end = round.time.max(closed).max(first);
                is_timely
                    && account.held_until <= end
                    && self.catch_up(node, account, end, filed.changes_to(facts))
            }
        });
        match facts {
            Some(facts) if is_filed => *filed = Arc::new(facts),
            Some(facts) if facts == **filed => account.lag = Some(Latest::Filed),
            Some(facts) => account.lag = Some(Latest::Unfiled(Arc::new(facts))),
            None => {
                self.lag(node, account, first, false);
                account.lag = Some(Latest::Unknown);
            }
        }
        self.standing_bytes = self.standing_bytes - had + account.standing_bytes(filed);
    }

    fn may_stand(&self, bytes: usize, earlier_bytes: usize) -> bool {
        let Limits { node_bytes, fleet_bytes, share_bytes, .. } = self.round.limits;
        bytes <= node_bytes
            && (bytes <= share_bytes.max(earlier_bytes) || self.standing_bytes < fleet_bytes)
    }

    /// Does nothing if it lags already.
    fn lag(&mut self, node: NodeId, account: &mut Account, from: Time, is_frozen: bool) {
        if !account.lags() {
            let (topic, value) = Topic::Lags.with(&is_frozen);
            let at = from.max(account.floor).max(self.floor);
            let pause_ms = self.round.limits.min_segment_ms;
            if account.floor > Time(0) && at < account.floor.plus_ms(pause_ms) {
                account.held_until = at.plus_ms(pause_ms);
            }
            (account.lag, account.floor) = (Some(Latest::Filed), at);
            account.debt_bytes += cost(&topic, &value);
            self.entries.push(Entry { topic, node, at, value });
        }
    }

    fn catch_up(
        &mut self,
        node: NodeId,
        account: &mut Account,
        end: Time,
        changes: impl Iterator<Item = Said>,
    ) -> bool {
        let all = changes.chain([(Topic::Lags.prefix(), Value::default())]);
        let is_filed = self.file(node, account, all.map(|said| (end, said)));
        if is_filed {
            (account.lag, account.floor) = (None, end);
        }
        is_filed
    }

    /// All of them, or none if they are too many.
    fn file(
        &mut self,
        node: NodeId,
        account: &mut Account,
        all: impl Iterator<Item = (Time, Said)>,
    ) -> bool {
        let (known, limits) = (self.entries.len(), &self.round.limits);
        self.entries.extend(all.map(|(at, (topic, value))| Entry { topic, node, at, value }));
        let bytes: usize = self.entries[known..].iter().map(|it| cost(&it.topic, &it.value)).sum();
        let fits = account.debt_bytes + bytes <= 2 * limits.node_bytes + LAG_BYTES
            && self.open_bytes + bytes <= limits.open_bytes;
        if fits {
            account.debt_bytes += bytes;
            self.open_bytes += bytes;
        } else {
            self.entries.truncate(known);
        }
        fits
    }
}

impl Replay {
    /// `is_new` if the first page is that of a log's first block, and has nothing to note.
    fn of(known: Option<&Facts>, pages: &[Arc<NotesPage>], is_new: bool) -> Self {
        let facts = known.cloned().or(is_new.then(Facts::default));
        let mut replay = Self { steps: facts.is_some().then(Vec::new), facts };
        for (number, page) in pages.iter().enumerate() {
            let (body, is_first) = (page.body().ok(), is_new && number == 0);
            match body.and_then(|body| body.changes.as_ref().zip(Some(body.roster_version))) {
                _ if is_first => {}
                Some((changes, version)) => {
                    let opened = page.opened().plus_ms(1).min(page.closed());
                    replay.mark(opened, &changes.sent, version);
                    let mut notes = Vec::from_iter(&changes.notes);
                    notes.sort_by_key(|note| note.time);
                    notes.into_iter().for_each(|note| replay.step(note.time, said_by(note)));
                }
                None => (replay.facts, replay.steps) = (None, None),
            }
            if let Some((book, version)) =
                body.and_then(|it| Some((it.book.as_ref()?, it.roster_version)))
            {
                let facts = Facts::of(book, version);
                if let Some((steps, old)) = replay.steps.as_mut().zip(replay.facts.as_ref()) {
                    let at = page.closed().plus_ms(is_first.into());
                    steps.extend(old.changes_to(&facts).map(|said| (at, said)));
                }
                replay.facts = Some(facts);
            }
        }
        replay
    }

    /// Receivers and the version hold for a whole block.
    fn mark(&mut self, at: Time, sent: &[(NodeId, Tables)], version: u32) {
        for &(peer, tables) in sent {
            let topic = Topic::Sent(peer);
            let known = self.value(&topic.prefix()).and_then(Value::tables).unwrap_or_default();
            self.step(at, topic.with(&Tables(tables.0 | known.0)));
        }
        let (topic, value) = Topic::Versions.with(&version);
        if self.value(&topic) != Some(&value) {
            self.step(at, (topic, value));
        }
    }

    fn value(&self, topic: &Short) -> Option<&Value> {
        self.facts.as_ref()?.by_topic.get(topic)
    }

    fn step(&mut self, at: Time, said: Said) {
        self.steps.iter_mut().for_each(|steps| steps.push((at, said.clone())));
        self.facts.iter_mut().for_each(|facts| facts.set(said.clone()));
    }
}
