//! One node's log, read with the roster at hand.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use inquest_log::{
    Batch, Commitment, Cursor, Entry, Head, LinkKey, Log, Message, Pages, Reach, Read, Record,
    Unread, Version,
};
use inquest_roster::short::Short;
use inquest_roster::{Format, NodeId, Position, Signed, Time, Timing};
use inquest_rules::{Cause, Facts, Pattern, Program, Tuple};
use itertools::Itertools;
use parking_lot::RwLock;

use crate::rule::{Listings, Moment, Progress, Session, outdated};
use crate::{Claim, Cluster, Lookup, Reader};

const RECENT_SNAPSHOTS: usize = 32;
const MAX_REMEMBERED: usize = 256;
const MANY_RECORDS: usize = 128;

pub struct View<'a> {
    pub cluster: &'a Cluster,
    pub head: &'a Signed<Head>,
    pub pages: &'a dyn Pages,
    pub log: Reader<'a>,
    /// Causes before this position are read from a snapshot, so that their blocks may expire.
    pub floor: Position,
    pub memo: Memo,
}

/// Lookups that many looks of one question repeat.
#[derive(Default)]
pub struct Memo {
    outdated: Remembered<Position, Option<Claim>>,
    progress: Remembered<(NodeId, Position), Option<Progress>>,
    sessions: Remembered<(NodeId, Moment), Arc<Session>>,
    positions: Remembered<Time, Position>,
    blocks: Remembered<Time, Range<Position>>,
    states: Remembered<(Short, Position), Arc<[Version]>>,
    pub(crate) listings: Listings,
    pub(crate) citations: crate::citers::Citations,
    batches: Remembered<Position, Option<Logged>>,
}

/// A batch, with the position of each receive.
type Logged = (Arc<Batch>, Arc<[Position]>);
type Remembered<K, V> = RwLock<HashMap<K, V>>;

/// An open session, as its receiver's log has it.
#[derive(Clone, Debug)]
pub struct Link {
    /// Where and when the last batch was logged.
    pub position: Position,
    pub time: Time,
    /// Not yet verified.
    pub commitment: Box<Signed<Commitment>>,
    /// Short of the batch's end while its receives are still being logged.
    pub cursor: Cursor,
    is_genuine: OnceLock<bool>,
}

impl Link {
    /// Whether its sender signed the commitment for `node`, whose log has it.
    pub fn is_genuine(&self, node: NodeId, cluster: &Cluster) -> bool {
        let commitment = &self.commitment;
        *self.is_genuine.get_or_init(|| {
            commitment.body.to == node && commitment.verify(cluster.rosters()).is_ok()
        })
    }

    /// Does that for several at once, which is quicker. If one is forged, each is checked alone.
    pub fn check_all<'l>(
        links: impl IntoIterator<Item = &'l Self>,
        node: NodeId,
        cluster: &Cluster,
    ) {
        let is_open = |it: &&Self| it.is_genuine.get().is_none() && it.commitment.body.to == node;
        let links = Vec::from_iter(links.into_iter().filter(is_open));
        let commitments = links.iter().map(|link| &*link.commitment).dedup();
        match Signed::verify_all(commitments, cluster.rosters()) {
            Ok(()) => links.iter().for_each(|link| _ = link.is_genuine.set(true)),
            Err(_) => links.iter().for_each(|link| _ = link.is_genuine(node, cluster)),
        }
    }

    /// Its cursor, and the date of its commitment.
    pub fn held(&self) -> (Cursor, Time) {
        (self.cursor, self.commitment.body.time)
    }
}

impl<'a> View<'a> {
    pub fn new(cluster: &'a Cluster, head: &'a Signed<Head>, pages: &'a dyn Pages) -> Self {
        let first_in = |format| cluster.rosters().first_in(format);
        let log = Log::new(&head.body, pages).with_supplements_from(first_in(Format::Third));
        Self {
            cluster,
            head,
            pages,
            log: Reader::new(log.with_filed_from(first_in(Format::Fifth))),
            floor: 0,
            memo: Memo::default(),
        }
    }

    /// The same view, remembering nothing.
    pub(crate) fn afresh(&self) -> Self {
        let Self { cluster, head, pages, floor, .. } = *self;
        Self { floor, ..Self::new(cluster, head, pages) }
    }

    /// The view from which to check a record that is itself before the floor. What it cites may
    /// have gone by then, and so have a copy only in an earlier snapshot.
    pub fn lowered_to(&self, position: Position) -> Option<Self> {
        (position < self.floor).then(|| Self { floor: position, ..self.afresh() })
    }

    pub fn node(&self) -> NodeId {
        self.head.signer
    }

    /// The program and timing of the block that holds `position`.
    ///
    /// A block under a roster version that the checker lacks cannot be judged yet, unless the head
    /// shows that the node lacked it too. Only a node that lost its log can go back to an older one.
    pub fn rules_at(&self, position: Position) -> Read<(&'a Program, Timing)> {
        let version = self.log.block_at(position)?.roster_version;
        match self.cluster.rules(version) {
            Some(rules) => Ok(rules),
            _ if version > self.head.roster_version
                && position >= self.log.block_at(self.head.body.end - 1)?.origin =>
            {
                let flaw = Unread::Malformed("a block names a newer roster version than its head");
                self.log.note(Err(flaw), || Lookup::Rules { position })
            }
            _ => Err(Unread::Unsealed),
        }
    }

    /// The rules that were in force when the record at `position` was written.
    pub fn program_at(&self, position: Position) -> Read<&'a Program> {
        match self.cluster.only_program() {
            Some(program) => Ok(program),
            None => Ok(self.rules_at(position)?.0),
        }
    }

    /// The rules that were in force at `time`.
    pub fn program_at_time(&self, time: Time) -> Read<&'a Program> {
        match self.cluster.only_program() {
            Some(program) => Ok(program),
            None => Ok(self.cluster.program(self.version_at(time)?).ok_or(Unread::Unsealed)?),
        }
    }

    /// The roster version of the block that covers `time`, or of the head if the log ends before.
    pub fn version_at(&self, time: Time) -> Read<u32> {
        if self.head.roster_version == 0 || self.head.body.closed < time {
            return Ok(self.head.roster_version);
        }
        let loss = self.log.loss_before(time)?;
        let time = loss.map_or(time, |loss| time.max(loss.plus_ms(1)));
        Ok(self.log.block_by_time(time)?.roster_version)
    }

    /// The longest hold time that the node knew at `time`.
    pub fn longest_hold_at(&self, time: Time) -> Read<u64> {
        match self.cluster.unraised_hold_ms(self.head.roster_version) {
            Some(hold_ms) => Ok(hold_ms),
            None => Ok(self.cluster.longest_hold_ms(self.version_at(time)?)),
        }
    }

    pub fn longest_transit_at(&self, time: Time) -> Read<u64> {
        self.longest_hold_at(time).map(crate::cluster::longest_transit_ms)
    }

    /// False if its first block covers `time`, and has no record by then. A log under the first
    /// roster is as old as the cluster.
    pub fn had_begun(&self, time: Time) -> Read<bool> {
        Ok(self.head.roster_version == 0
            || self.head.body.closed < time
            || self.log.loss_before(time)?.is_some()
            || self.log.block_by_time(time)?.number > 0
            || self.position_after(time)? > 0)
    }

    /// The first position dated after `time`.
    pub fn position_after(&self, time: Time) -> Read<Position> {
        remembered(&self.memo.positions, time, || self.log.position_after(time))
    }

    /// Where a search back from `end` stops so as to cover all after `time`. If the whole log was lost
    /// in between, that is 0: lookups stop at the loss, and nobody has the pages before it.
    pub fn search_start(&self, time: Time, end: Time) -> Read<Position> {
        match self.log.loss_before(end)? {
            Some(lost_until) if time <= lost_until => Ok(0),
            _ => self.position_after(time),
        }
    }

    /// The same, or up to a block earlier. It costs no page of records.
    pub fn block_search_start(&self, time: Time, end: Time) -> Read<Position> {
        let is_lost = self.log.loss_before(end)?.is_some_and(|lost_until| time <= lost_until);
        if is_lost || time == Time(0) { Ok(0) } else { Ok(self.block_by_time(time)?.start) }
    }

    /// The positions of the first block that closes at or after `time`.
    pub fn block_by_time(&self, time: Time) -> Read<Range<Position>> {
        remembered(&self.memo.blocks, time, || Ok(self.log.bounds_by_time(time)?.1))
    }

    /// A record that a later one cites.
    pub fn cause(&self, position: Position) -> Read<Record> {
        if position < self.floor {
            self.log.standing(position, self.floor)
        } else {
            self.log.record(position)
        }
    }

    /// The records that the index has as live under the pattern's keys, in key order.
    ///
    /// A liar's index can point at any record, so callers compare the keys.
    pub fn live(
        &self,
        pattern: &Pattern,
        before: Position,
    ) -> Read<Vec<(inquest_log::Key, Record)>> {
        let with_record = |v: &Version| Ok((v.key.clone(), self.log.standing(v.position, before)?));
        read_in_log_order(&self.indexed(pattern, before)?, |it| it.position, with_record)
    }

    /// The index entries of [`View::live`], which cost no page of records.
    pub fn indexed(&self, pattern: &Pattern, before: Position) -> Read<Vec<Version>> {
        if let Some(key) = pattern.exact_key() {
            return Ok(Vec::from_iter(self.log.version(key, before)?));
        }
        let versions = self.passed(pattern, before)?;
        Ok(versions.iter().filter(|version| pattern.matches_key(&version.key)).cloned().collect())
    }

    /// The live entries that a search for a pattern passes, unless that is one key.
    pub fn passed(&self, pattern: &Pattern, before: Position) -> Read<Arc<[Version]>> {
        let prefix = pattern.prefix();
        let read = || self.log.state(prefix, before).map(Arc::from);
        let versions = remembered(&self.memo.states, (prefix.into(), before), read)?;
        self.pages.spend(versions.len())?;
        Ok(versions)
    }

    /// The record that the index has as live under one key.
    pub fn standing(&self, key: &[u8], before: Position) -> Read<Option<Record>> {
        let version = self.log.version(key, before)?;
        version.map(|version| self.log.standing(version.position, before)).transpose()
    }

    /// A key's last version in a span, unless that lies behind many snapshots.
    pub fn recent_change(&self, key: &[u8], span: Range<Position>) -> Read<Option<Version>> {
        let reach = Reach { only_last: true, whole_key: true, snapshots: RECENT_SNAPSHOTS };
        Ok(self.log.changes_within(key, span, 1, reach)?.versions.pop())
    }

    /// Whether the records before a position are whole steps.
    pub(crate) fn ends_step(&self, before: Position) -> Read<bool> {
        let ends_block = self.log.block_at(before.saturating_sub(1))?.positions.end == before;
        Ok(ends_block || self.log.record(before)?.entry.opens_step())
    }

    /// The state before a position, for the rules to read.
    pub fn facts(&self, before: Position) -> FactsAt<'_> {
        FactsAt { view: self, before }
    }

    /// The session from `peer` that is open before a position, if any.
    pub fn link(&self, peer: NodeId, before: Position) -> Read<Option<Link>> {
        let Some(version) = self.log.version(&LinkKey::Incoming.of(peer), before)? else {
            return Ok(None);
        };
        let position = version.position;
        let Record { entry: Entry::Batch(commitment), time, .. } =
            self.log.standing(position, before)?
        else {
            return Ok(None);
        };
        let Some(span) = commitment.body.sent.filter(|_| commitment.signer == peer) else {
            return Ok(None);
        };
        let mut cursor = Cursor { session: span.session, until: span.until };
        // Once a batch has ended, a message that is not logged has been dropped.
        if span.count > 0 && self.next_sender(before)? == Some(peer) {
            let step = self.log.placed(before.saturating_sub(1))?.step;
            if step == position {
                cursor.until = span.from;
            } else if step > position {
                let message = message_in(&self.log.record(step)?);
                if let Some(message) = message.filter(|message| message.tuple.peer() == peer) {
                    cursor.until = message.sent_at.saturating_add(1).min(span.until).max(span.from);
                }
            }
        }
        Ok(Some(Link { position, time, commitment, cursor, is_genuine: OnceLock::new() }))
    }

    pub(crate) fn session(&self, peer: NodeId, at: Moment) -> Read<Arc<Session>> {
        let read = || Session::read(self, peer, at.before, at.time).map(Arc::new);
        remembered(&self.memo.sessions, (peer, at), read)
    }

    /// The peer from which the next step receives.
    pub(crate) fn next_sender(&self, before: Position) -> Read<Option<NodeId>> {
        let next = self.step_end(before.saturating_sub(1))?;
        let next = (next < self.head.body.end).then(|| self.log.record(next)).transpose()?;
        Ok(next.as_ref().and_then(message_in).map(|next| next.tuple.peer()))
    }

    /// A claim that the block of `position` names older rules than the node had taken up.
    pub(crate) fn outdated_rules(&self, position: Position) -> Read<Option<Claim>> {
        let block = self.log.block_at(position)?;
        remembered(&self.memo.outdated, block.positions.start, || outdated(self, &block))
    }

    /// How far `peer` had acknowledged this node's session to it, before a position.
    pub fn progress(&self, peer: NodeId, before: Position) -> Read<Option<Progress>> {
        remembered(&self.memo.progress, (peer, before), || Progress::read(self, peer, before))
    }

    /// The batch logged at `position`, with the position of each receive, if its sender signed
    /// exactly that.
    pub fn batch(&self, position: Position) -> Read<Option<Logged>> {
        remembered(&self.memo.batches, position, || self.read_batch(position))
    }

    fn read_batch(&self, position: Position) -> Read<Option<Logged>> {
        let Entry::Batch(commitment) = self.log.record(position)?.entry else { return Ok(None) };
        let Some(span) = commitment.body.sent else { return Ok(None) };
        let (mut messages, mut positions) = (Vec::new(), Vec::new());
        let mut next = position + 1;
        while messages.len() < span.count as usize {
            next = if messages.is_empty() { next } else { self.step_end(next)? };
            if next >= self.head.body.end {
                return Ok(None);
            }
            let Some(message) = message_in(&self.log.record(next)?) else { return Ok(None) };
            messages.push(message);
            positions.push(next);
        }
        let genuine = commitment.body.to == self.node()
            && Message::hash_all(&messages) == span.hash
            && commitment.verify(self.cluster.rosters()).is_ok();
        Ok(genuine.then(|| (Batch { commitment: *commitment, messages }.into(), positions.into())))
    }

    /// The first position after the step that `position` is in.
    pub fn step_end(&self, position: Position) -> Read<Position> {
        let step = self.log.placed(position)?.step;
        let block_end = self.log.block_at(position)?.positions.end;
        let in_step = |offset| Ok(self.log.placed(position + offset)?.step == step);
        Ok(position + gallop(block_end.saturating_sub(position), in_step)?)
    }
}

/// See [`View::facts`].
pub struct FactsAt<'a> {
    view: &'a View<'a>,
    before: Position,
}

impl Facts for FactsAt<'_> {
    type Error = Unread;

    fn matching(&mut self, pattern: &Pattern) -> Read<Vec<(Position, Tuple)>> {
        let live = self.view.live(pattern, self.before)?;
        Ok(tuples_matching(pattern, live.iter().map(|(_, record)| record)))
    }

    fn too_costly(&self) -> Option<Unread> {
        Some(Unread::TooLarge)
    }
}

fn remembered<K: Eq + std::hash::Hash, V: Clone>(
    memo: &Remembered<K, V>,
    key: K,
    read: impl FnOnce() -> Read<V>,
) -> Read<V> {
    if let Some(known) = memo.read().get(&key) {
        return Ok(known.clone());
    }
    let value = read()?;
    let mut memo = memo.write();
    if memo.len() >= MAX_REMEMBERED {
        memo.clear();
    }
    memo.insert(key, value.clone());
    Ok(value)
}

/// What `read` gives for each item. Many are read by position, since records that are neighbours by key lie on
/// different pages, and a whole table has more of those than a reader keeps.
pub(crate) fn read_in_log_order<'i, I, T>(
    items: &'i [I],
    position: impl Fn(&I) -> Position,
    read: impl Fn(&'i I) -> Read<T>,
) -> Read<Vec<T>> {
    if items.len() < MANY_RECORDS {
        return items.iter().map(read).collect();
    }
    let mut found = Vec::from_iter(items.iter().map(|_| None));
    for (_, at) in items.iter().map(position).zip(0..).sorted_unstable() {
        found[at] = Some(read(&items[at])?);
    }
    // Unlike `flatten`, this keeps the memory.
    Ok(found.into_iter().map_while(|it| it).collect())
}

/// The present tuples among `records` that match.
pub fn tuples_matching<'r>(
    pattern: &Pattern,
    records: impl IntoIterator<Item = &'r Record>,
) -> Vec<(Position, Tuple)> {
    let tuple = |record: &Record| {
        let event = record.entry.event().filter(|e| e.present && pattern.matches(&e.tuple))?;
        Some((record.position, event.tuple.clone()))
    };
    records.into_iter().filter_map(tuple).collect()
}

/// The message that a record receives.
pub fn message_in(record: &Record) -> Option<Message> {
    let event = record.entry.event()?;
    let Cause::Receive { sent_at } = event.cause else { return None };
    Some(Message { tuple: event.tuple.clone(), present: event.present, sent_at })
}

/// The message that a record of `sender` sends, as its receiver will have it.
pub fn message_out(sender: NodeId, record: &Record) -> Option<Message> {
    let event = record.entry.event().filter(|event| event.tuple.is_outgoing())?;
    let tuple = event.tuple.mirrored(sender);
    Some(Message { tuple, present: event.present, sent_at: record.position })
}

/// An offset in `1..=limit` at which `holds` first fails, given that it holds at 0 and taking it to
/// fail at `limit`. Near offsets are tried first, so few pages are read when the answer is near.
pub fn gallop(limit: u64, mut holds: impl FnMut(u64) -> Read<bool>) -> Read<u64> {
    let (mut good, mut bad) = (0, 1);
    while bad < limit && holds(bad)? {
        (good, bad) = (bad, bad.saturating_mul(2));
    }
    bad = bad.min(limit.max(1));
    while bad - good > 1 {
        let middle = good + (bad - good) / 2;
        if holds(middle)? { good = middle } else { bad = middle }
    }
    Ok(bad)
}
