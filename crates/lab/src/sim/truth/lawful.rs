//! What a node would have held at each moment, had it obeyed the rules.
//!
//! Only its inputs, its choices, its resets, its absences and the order of its steps come from its own log. It
//! believes what its peers really sent, as far as it logged or acknowledged that. All the rest is
//! derived afresh. A message that it left out of its log gets a moment without a record.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use inquest_log::{BlockInfo, Commitment, Entry, Record};
use inquest_roster::{NodeId, Position, Signed, Time};
use inquest_rules::{Cause, Event, Kind, Pattern, TableId, Tuple};

use super::Truth;
use super::absences::{self, Absence};
use super::rules::{Derivation, Key, Rules, State};

/// For how long renewals can keep a link past its hold time.
const MAX_RENEWED_MS: u64 = 12_000;

/// Where a liar's log leaves a choice of runs that all agree with the correct nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reading {
    /// Whether a message that its index lacks arrived as soon as it was signed, or as late as it can have.
    pub is_prompt: bool,
    /// Whether a batch that would have kept a link from running out arrived just in time.
    pub is_renewed: bool,
    /// Inputs, choices, batches and resets that count as never taken, since its index denies them.
    pub denied: BTreeSet<Position>,
    /// Whether it believes what other liars signed for it, and not what it logged.
    pub hears_liars: bool,
    /// Where the logs of its peers could be read no further, for what it had acknowledged.
    pub heard_until: BTreeMap<NodeId, Position>,
}

#[derive(Default)]
pub struct LawfulRun {
    /// The first is the empty start.
    pub moments: Vec<Moment>,
    /// The moment of each step, by the position of its first record.
    pub steps: BTreeMap<Position, usize>,
    pub changes: BTreeMap<Key, Vec<Change>>,
    /// The receives of what had been sent, and was next.
    pub told: BTreeSet<Position>,
    /// When each message was taken, by its sender and its position in that sealed log.
    pub taken: BTreeMap<(NodeId, Position), usize>,
    /// The records that are dated out of order, or outside their block.
    pub misdated: BTreeSet<Position>,
    /// Whether a link ran out, and the log has no reset for that.
    pub has_expired: bool,
    /// The blocks that have such records, with their moments.
    uncertain: Vec<(RangeInclusive<Time>, RangeInclusive<usize>)>,
    /// The times for which a missing block leaves the state unknown.
    unknown: Vec<RangeInclusive<Time>>,
}

#[derive(Clone, Copy)]
pub struct Moment {
    pub time: Time,
    pub roster_version: u32,
    /// The last flush before this moment.
    pub last_flush: usize,
}

pub struct Change {
    pub moment: usize,
    pub tuple: Option<Tuple>,
    pub derivation: Option<Derivation>,
}

/// How much of which session the node has been told.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cursor {
    session: usize,
    until: Position,
}

#[derive(Default)]
struct Link {
    cursor: Option<Cursor>,
    /// The end of the batch that the node is in the middle of.
    batch_until: Option<Position>,
    /// The last session that the node reset. Only its first batch can bring that one back.
    ended: Option<usize>,
    /// Until when renewals that the sender was not asked for would have kept its beliefs.
    renewed: Option<Time>,
    /// When its beliefs run out.
    expiry: Option<Time>,
    /// The `sent_at` of each belief.
    beliefs: BTreeMap<Key, Position>,
}

struct Runner<'a> {
    truth: &'a Truth<'a>,
    me: NodeId,
    reading: &'a Reading,
    run: LawfulRun,
    now: Moment,
    state: State,
    links: BTreeMap<NodeId, Link>,
    /// What it acknowledged to correct peers and is yet to be held to, each with its place.
    acks: Vec<(Position, &'a Signed<Commitment>)>,
    /// The absences that its log has claimed so far.
    absences: Vec<Absence>,
    changed: BTreeSet<TableId>,
    changed_since_flush: BTreeSet<TableId>,
    reopened: BTreeSet<NodeId>,
}

impl LawfulRun {
    pub(super) fn of(truth: &Truth, me: NodeId, reading: &Reading) -> Self {
        let (log, now) = (&truth.logs[me.index()], Moment::START);
        let mut runner = Runner {
            truth,
            me,
            reading,
            run: Self { moments: vec![now], ..Self::default() },
            now,
            state: State::new(),
            links: BTreeMap::new(),
            acks: in_order(truth.acknowledgements(me, &reading.heard_until)),
            absences: Vec::new(),
            changed: BTreeSet::new(),
            changed_since_flush: BTreeSet::new(),
            reopened: BTreeSet::new(),
        };
        let (mut end, mut known_to) = (0, Time(0));
        for block in &log.blocks {
            let starts_empty = block.origin == block.positions.start;
            if block.positions.start != end && !starts_empty {
                continue;
            }
            if block.positions.start != end {
                runner.run.unknown.push(known_to.plus_ms(1)..=block.closed);
            }
            runner.block(block, log.within(block.positions.clone()));
            (end, known_to) = (block.positions.end, block.closed);
        }
        runner.run.unknown.push(known_to.plus_ms(1)..=Time(u64::MAX));
        runner.run
    }

    /// The moments that may be the last one up to `time`: one, unless the node's dates are out of
    /// order there, and none if no disk has that part of the log.
    pub fn moments_at(&self, time: Time) -> Option<RangeInclusive<usize>> {
        if self.unknown.iter().any(|times| times.contains(&time)) {
            return None;
        }
        let last = self.moments.partition_point(|moment| moment.time <= time) - 1;
        let uncertain = self.uncertain.iter().find(|(times, _)| times.contains(&time));
        Some(uncertain.map_or(last..=last, |(_, moments)| moments.clone()))
    }

    /// The last change to a key, up to and including a moment.
    pub fn last_change(&self, key: &[u8], moment: usize) -> Option<&Change> {
        self.changes.get(key)?.iter().rfind(|change| change.moment <= moment)
    }

    pub fn value(&self, key: &[u8], moment: usize) -> Option<&Tuple> {
        self.last_change(key, moment)?.tuple.as_ref()
    }

    /// In key order. An address means the longest prefix that is held then.
    pub fn held(&self, pattern: &Pattern, moment: usize) -> Vec<&Tuple> {
        let under = |pattern: &Pattern| {
            let keys = self.changes.keys().filter(|key| pattern.matches_key(key));
            keys.filter_map(|key| self.value(key, moment)).collect::<Vec<_>>()
        };
        let longest = pattern
            .covering()
            .into_iter()
            .map(|it| (under(&it), it))
            .find(|(held, _)| !held.is_empty());
        longest.map_or(Vec::new(), |(held, it)| {
            held.into_iter().filter(|tuple| it.matches(tuple)).collect()
        })
    }

    pub fn state(&self, rules: &Rules, moment: usize) -> State {
        let fact = |key: &Key| {
            let change = self.last_change(key, moment)?;
            Some((key.clone(), rules.fact(change.tuple.as_ref()?, change.moment)?))
        };
        self.changes.keys().filter_map(fact).collect()
    }
}

/// A link delivers in order. So an acknowledgement cannot place a message before one that an earlier
/// acknowledgement has placed, whatever position it names.
fn in_order<'a>(
    acks: impl Iterator<Item = &'a Signed<Commitment>>,
) -> Vec<(Position, &'a Signed<Commitment>)> {
    let mut reached = BTreeMap::new();
    let place = |ack: &'a Signed<Commitment>| {
        let (Commitment { to, position, .. }, acked) = (ack.body, ack.body.received?);
        let (until, place) = reached.entry((to, ack.incarnation, acked.session)).or_insert((0, 0));
        (std::mem::replace(until, acked.until) != acked.until).then(|| {
            *place = position.max(*place);
            (*place, ack)
        })
    };
    acks.filter_map(place).collect()
}

impl Moment {
    const START: Self = Self { time: Time(0), roster_version: 0, last_flush: 0 };
}

impl<'a> Runner<'a> {
    fn block(&mut self, block: &BlockInfo, records: &[Record]) {
        let (first, mut latest, mut is_in_order) = (self.moment(), block.opened, true);
        for step in records.chunk_by(|_, next| !next.entry.opens_step()) {
            let opener = &step[0];
            let is_misdated = |it: &&Record| {
                it.time != opener.time
                    || !(latest..=block.closed).contains(&it.time)
                    || matches!(it.entry, Entry::Away { since } if since < latest)
            };
            self.run.misdated.extend(step.iter().filter(is_misdated).map(|it| it.position));
            // If the next record goes back to where the last one was, it is this one that is ahead.
            let next = self.truth.record(self.me, opener.position + step.len() as u64);
            let is_ahead = next.is_some_and(|next| (latest..opener.time).contains(&next.time));
            is_in_order &= !is_ahead && !step.iter().any(|record| is_misdated(&record));
            if !is_ahead && !self.run.misdated.contains(&opener.position) {
                latest = opener.time;
                let heard_until = &self.reading.heard_until;
                if let Some(absence) = Absence::of(self.truth, self.me, block, opener, heard_until)
                {
                    self.go_away(block, opener, absence);
                }
            }
            self.catch_up(block, opener.position, latest, Some(opener));
            if !self.reading.denied.contains(&opener.position) {
                self.step(block, opener, latest);
            }
        }
        self.catch_up(block, block.positions.end, block.closed, None);
        self.begin(block.closed);
        self.flush();
        if !is_in_order {
            self.run.uncertain.push((block.opened..=block.closed, first..=self.moment()));
        }
    }

    fn go_away(&mut self, block: &BlockInfo, record: &Record, absence: Absence) {
        self.catch_up(block, record.position, absence.since, Some(record));
        self.absences.push(absence);
        let live = self.links.iter().filter(|(_, link)| link.expiry.is_some());
        for peer in live.map(|(&peer, _)| peer).collect::<Vec<_>>() {
            let since = self.absences.last().map(|it| it.since);
            self.link(peer).expiry = self.expiry(peer).max(since);
        }
    }

    /// When the beliefs at a link's cursor run out.
    fn expiry(&mut self, peer: NodeId) -> Option<Time> {
        let Cursor { session, until } = self.link(peer).cursor?;
        // A restored node can hold a commitment from a life of its sender before the last two.
        let lives = &self.truth.wire.sessions(peer, self.me)[..=session];
        let mut same = lives.iter().rev().filter(|it| it.start == lives[session].start);
        let vouched = same.find_map(|it| it.vouched_at(until));
        let hold_ms = self.truth.cluster.roster().timing.hold_ms;
        let expiry = vouched.map(|time| time.plus_ms(hold_ms)).max(self.link(peer).renewed)?;
        Some(absences::extended(expiry, &self.absences, peer, hold_ms))
    }

    /// What must have happened before the record `next`, although the log may not say so.
    fn catch_up(
        &mut self,
        block: &BlockInfo,
        position: Position,
        time: Time,
        next: Option<&Record>,
    ) {
        // A batch goes on past a receive that has been altered to name another sender.
        let rest = next.map_or(0..0, |next| next.position..block.positions.end);
        let steps = self.truth.logs[self.me.index()].within(rest).iter();
        let receives = steps.filter(|it| it.entry.opens_step()).map_while(|it| {
            it.entry.event().filter(|event| matches!(event.cause, Cause::Receive { .. }))
        });
        let senders: BTreeSet<_> = receives.map(|receive| receive.tuple.peer()).collect();
        for peer in self.links.keys().copied().collect::<Vec<_>>() {
            let link = self.link(peer);
            let is_over = !senders.contains(&peer);
            if let (Some(cursor), Some(until)) =
                (link.cursor, link.batch_until.take_if(|_| is_over))
            {
                self.told_unlogged(peer, Cursor { until, ..cursor }, Time(0));
            }
        }
        if self.reading.is_prompt {
            self.take_unlogged(time);
        }
        let is_due = |(place, ack): &mut (Position, &Signed<Commitment>)| {
            ack.incarnation == block.incarnation && (*place <= position || ack.body.time < time)
        };
        for (place, ack) in self.acks.extract_if(.., is_due).collect::<Vec<_>>() {
            let (peer, by) = (ack.body.to, time.min(ack.body.time.plus_ms(1)));
            let acked = ack.body.received.and_then(|acked| {
                let sessions = self.truth.wire.sessions(peer, self.me).iter().enumerate();
                sessions.rev().filter(|(_, it)| it.start == acked.session).find_map(
                    |(session, it)| {
                        let mut ends = it.commitments.keys();
                        let (until, signed, _) =
                            *ends.find(|&&it| it.0 == acked.until && it.1 <= by)?;
                        Some((Cursor { session, until }, signed))
                    },
                )
            });
            match acked {
                Some((cursor, signed)) => self.told_unlogged(
                    peer,
                    cursor,
                    if self.reading.is_prompt { signed } else { by },
                ),
                // Its position has come, but what it acknowledges has not been signed yet.
                None if ack.body.time >= time => self.acks.push((place, ack)),
                None => {}
            }
        }
        self.expire(time);
    }

    /// Ends the beliefs on each link that runs out before `time`, unless a batch renews it.
    fn expire(&mut self, time: Time) {
        loop {
            let expiries = self.links.iter().filter_map(|(&peer, link)| Some((link.expiry?, peer)));
            let Some((expiry, peer)) = expiries.min().filter(|&(at, _)| at < time) else { return };
            let cursor = self.link(peer).cursor.filter(|_| self.reading.is_renewed);
            let renewed = cursor.and_then(|Cursor { session, until }| {
                let sent = &self.truth.wire.sessions(peer, self.me)[session];
                Some(Cursor { session, until: sent.next_batch(until, expiry)? })
            });
            if let Some(cursor) = renewed {
                self.told_unlogged(peer, cursor, expiry);
                continue;
            }
            // A sender that stood still signs renewals afterwards, if it goes on with the session.
            let resumed = cursor.and_then(|Cursor { session, .. }| {
                let lives = &self.truth.wire.sessions(peer, self.me)[session..];
                let same = lives.iter().filter(|it| it.start == lives[0].start);
                let dates = same.flat_map(|it| it.commitments.keys()).map(|&(_, date, _)| date);
                dates.filter(|&date| date > expiry).min()
            });
            if let Some(date) = resumed.filter(|date| date.ms_since(expiry) <= MAX_RENEWED_MS) {
                let link = self.link(peer);
                (link.renewed, link.expiry) = (Some(date), Some(date));
                continue;
            }
            self.run.has_expired |= !self.link(peer).beliefs.is_empty();
            self.begin(expiry.plus_ms(1));
            self.believe(peer);
            self.derive();
        }
    }

    /// Takes each message that is next on its link, was signed by `time`, and is not in the index.
    fn take_unlogged(&mut self, time: Time) {
        let cursors = self.links.iter().filter_map(|(&peer, link)| Some((peer, link.cursor?)));
        for (peer, cursor) in cursors.collect::<Vec<_>>() {
            let session = &self.truth.wire.sessions(peer, self.me)[cursor.session];
            for (&sent_at, &(_, signed)) in session.messages.range(cursor.until..) {
                let log = &self.truth.logs[self.me.index()];
                let indexed = log.records.iter().filter(|it| !log.unindexed.contains(&it.position));
                let mut events = indexed.filter_map(|record| record.entry.event());
                let is_it =
                    |it: &Event| it.cause == Cause::Receive { sent_at } && it.tuple.peer() == peer;
                if signed > time || events.any(is_it) {
                    break;
                }
                self.told_unlogged(peer, Cursor { until: sent_at + 1, ..cursor }, signed);
            }
        }
    }

    fn told_unlogged(&mut self, peer: NodeId, cursor: Cursor, time: Time) {
        if self.link(peer).cursor < Some(cursor) {
            self.begin(time);
            self.link(peer).cursor = Some(cursor);
            self.believe(peer);
            self.derive();
        }
    }

    fn step(&mut self, block: &BlockInfo, opener: &Record, time: Time) {
        let next = self.next_message(opener, opener.time.max(time));
        if let Some((peer, cursor)) = next {
            self.told_unlogged(peer, cursor, time);
        }
        self.begin(time);
        self.run.steps.insert(opener.position, self.moment());
        match &opener.entry {
            Entry::Event { event, .. } => {
                self.event(opener.position, event, next);
                self.note_idle_withdrawal(opener.position, event);
            }
            Entry::Batch(commitment) => self.batch(commitment),
            Entry::Reset { peer, .. } => {
                let link = self.link(*peer);
                let ended = link.cursor.map(|cursor| cursor.session).or(link.ended);
                *link = Link { ended, ..Link::default() };
                let is_belief = |key: &&Key| {
                    let tuple = Tuple::new(key, &[]);
                    self.is_belief(&tuple) && tuple.peer() == *peer
                };
                let beliefs: Vec<_> = self.state.keys().filter(is_belief).cloned().collect();
                beliefs.iter().for_each(|key| self.set(key, None, None));
            }
            Entry::Open { peer } => _ = self.reopened.insert(*peer),
            Entry::Flush => self.flush(),
            Entry::Lost => {
                self.links.clear();
                let keys: Vec<_> = self.state.keys().cloned().collect();
                keys.iter().for_each(|key| self.set(key, None, None));
            }
            _ => {}
        }
        if self.now.roster_version != block.roster_version {
            self.now.roster_version = block.roster_version;
            *self.run.moments.last_mut().expect("one has begun") = self.now;
            self.changed.extend((1..=127).map(TableId));
        }
        self.derive();
    }

    fn event(&mut self, position: Position, event: &Event, next: Option<(NodeId, Cursor)>) {
        let (key, peer) = (event.tuple.key(), event.tuple.peer());
        let tuple = event.present.then_some(&event.tuple);
        match (&event.cause, self.rules().kind(event.tuple.table())) {
            (Cause::Input, Some(Kind::Input)) | (Cause::Choice { .. }, Some(Kind::Choice)) => {
                self.set(key, tuple, None)
            }
            (Cause::Input, Some(Kind::Choice)) if event.present && self.has_lost(position) => {
                self.set(key, tuple, None)
            }
            (Cause::Receive { .. }, _) if self.is_belief(&event.tuple) && !self.hears(peer) => {
                self.run.told.insert(position);
                self.set(key, tuple, None);
            }
            (cause, _) => {
                let Some((peer, cursor)) = next else { return };
                if *cause == (Cause::Receive { sent_at: cursor.until }) {
                    self.run.told.insert(position);
                }
                self.link(peer).cursor = Some(Cursor { until: cursor.until + 1, ..cursor });
                self.believe(peer);
            }
        }
    }

    /// Whether the node has lost a part of its log, so that a choice may stand without its causes.
    fn has_lost(&self, position: Position) -> bool {
        let earlier = self.truth.logs[self.me.index()].within(0..position);
        self.truth.cluster.rosters().doubts().iter().any(|it| it.node == self.me)
            || earlier.iter().any(|it| it.entry == Entry::Lost)
    }

    /// A withdrawal that arrives after a reset has taken its belief away is still logged.
    fn note_idle_withdrawal(&mut self, position: Position, event: &Event) {
        if !event.present && self.run.told.contains(&position) {
            let moment = self.moment();
            let changes = self.run.changes.entry(event.tuple.key().to_vec()).or_default();
            if changes.last().is_none_or(|last| last.moment < moment && last.tuple.is_none()) {
                changes.push(Change { moment, tuple: None, derivation: None });
            }
        }
    }

    /// Where the peer sent what the event says, if that was by `time` and is news to the node.
    fn next_message(&self, record: &Record, time: Time) -> Option<(NodeId, Cursor)> {
        let event = record.entry.event()?;
        let peer = event.tuple.peer();
        // An altered receive may happen to say the same as a later one of its batch.
        let comes_later = |sent_at| {
            let later = self.truth.logs[self.me.index()].within(record.position + 1..Position::MAX);
            let mut of_batch = later.iter().map_while(|it| it.entry.event());
            of_batch.any(|it| it.cause == Cause::Receive { sent_at } && it.tuple == event.tuple)
        };
        if !self.is_belief(&event.tuple) || !self.hears(peer) {
            return None;
        }
        let (link, mut found) = (self.links.get(&peer), Vec::new());
        let ended = link.filter(|link| link.cursor.is_none()).and_then(|link| link.ended);
        let sessions = self.truth.wire.sessions(peer, self.me).iter().enumerate();
        for (session, sent) in sessions.filter(|&(session, _)| Some(session) > ended) {
            for (&until, (message, signed)) in sent.messages.range(sent.first..) {
                let cursor = Cursor { session, until };
                let is_named = event.cause == Cause::Receive { sent_at: until };
                let is_in_batch = link.is_some_and(|link| {
                    link.batch_until > Some(until)
                        && link.cursor.is_some_and(|it| it.session == session)
                });
                if (&message.tuple, message.present) == (&event.tuple, event.present)
                    && link.and_then(|link| link.cursor) <= Some(cursor)
                    && (is_in_batch && (is_named || !comes_later(until))
                        || (is_named || self.reading.is_prompt) && *signed <= time)
                {
                    found.push((!is_named, cursor));
                }
            }
        }
        Some((peer, found.into_iter().min()?.1))
    }

    fn batch(&mut self, commitment: &Signed<Commitment>) {
        let peer = commitment.signer;
        let sessions = self.truth.wire.sessions(peer, self.me);
        let session =
            sessions.iter().position(|it| it.has(commitment)).filter(|_| self.hears(peer));
        let (Some(session), Some(span)) = (session, commitment.body.sent) else { return };
        let link = self.link(peer);
        // After a reset, a correct node takes nothing more of that session. The start of a later one
        // can have come just now.
        let is_open =
            link.cursor.is_some() || span.from == span.session || link.ended < Some(session);
        if is_open && link.cursor <= Some(Cursor { session, until: span.until }) {
            link.cursor = link.cursor.max(Some(Cursor { session, until: span.from }));
            link.batch_until = Some(span.until);
            self.believe(peer);
        }
    }

    /// Makes the beliefs from a peer those that its cursor gives.
    fn believe(&mut self, peer: NodeId) {
        let Some(Cursor { session, until }) = self.link(peer).cursor else { return };
        let expiry = self.expiry(peer).filter(|&expiry| expiry >= self.now.time);
        let session = &self.truth.wire.sessions(peer, self.me)[session];
        let (mut standing, moment) = (BTreeMap::new(), self.moment());
        for (_, (message, signed)) in session.messages.range(..until).filter(|_| expiry.is_some()) {
            standing.insert(message.tuple.key(), message);
            if !self.truth.is_of_a_lost_tail(peer, self.me, message, *signed) {
                self.run.taken.entry((peer, message.sent_at)).or_insert(moment);
            }
        }
        standing.retain(|_, message| message.present);
        let beliefs = standing.iter().map(|(key, it)| (key.to_vec(), it.sent_at)).collect();
        self.link(peer).expiry = expiry;
        let before = std::mem::replace(&mut self.link(peer).beliefs, beliefs);
        for key in before.keys().filter(|key| !standing.contains_key(&key[..])) {
            self.set(key, None, None);
        }
        for (key, message) in standing {
            if before.get(key) != Some(&message.sent_at) {
                self.set(key, Some(&message.tuple), None);
            }
        }
    }

    fn derive(&mut self) {
        if !self.changed.is_empty() {
            self.evaluate(Kind::Derived);
            self.changed_since_flush.append(&mut self.changed);
        }
    }

    fn flush(&mut self) {
        self.changed.append(&mut self.changed_since_flush);
        if !self.reopened.is_empty() {
            self.changed.extend((1..=127).map(TableId));
        }
        if !self.changed.is_empty() {
            self.evaluate(Kind::Message);
        }
        self.changed.clear();
        self.reopened.clear();
        self.now.last_flush = self.moment();
    }

    /// Brings each table of a kind into line with the rules, if anything that it reads has changed.
    fn evaluate(&mut self, kind: Kind) {
        let (rules, is_send) = (self.rules(), kind == Kind::Message);
        for (table, reads) in self.truth.order(self.now.roster_version, kind) {
            if !reads.iter().any(|read| self.changed.contains(read)) {
                continue;
            }
            let candidates = rules.candidates(self.me, *table, &self.state);
            let space = 2 * table.0 + u8::from(is_send);
            let held = self.state.keys().filter(|key| key[0] == space);
            let gone: Vec<_> = held.filter(|key| !candidates.contains_key(*key)).cloned().collect();
            gone.iter().for_each(|key| self.set(key, None, None));
            for (key, mut all) in candidates {
                let best = all.swap_remove(0);
                let old =
                    self.run.last_change(&key, usize::MAX).and_then(|it| it.derivation.as_ref());
                let stays = old.is_some_and(|old| {
                    (&old.tuple, old.rule, &old.support) == (&best.tuple, best.rule, &best.support)
                });
                if !stays || is_send && self.reopened.contains(&best.tuple.peer()) {
                    self.set(&key, Some(&best.tuple.clone()), Some(best));
                }
            }
        }
    }

    fn set(&mut self, key: &[u8], tuple: Option<&Tuple>, derivation: Option<Derivation>) {
        let moment = self.moment();
        let fact = tuple.and_then(|tuple| self.rules().fact(tuple, moment));
        let tuple = fact.as_ref().map(|fact| fact.tuple.clone());
        let before = match fact {
            Some(fact) => self.state.insert(key.to_vec(), fact),
            None => self.state.remove(key),
        };
        // A node may log that it takes back an input or a choice that it does not have.
        let is_own = matches!(
            self.rules().kind(Tuple::new(key, &[]).table()),
            Some(Kind::Input | Kind::Choice)
        );
        if before.is_some() || tuple.is_some() || is_own {
            self.changed.insert(Tuple::new(key, &[]).table());
            let changes = self.run.changes.entry(key.to_vec()).or_default();
            changes.push(Change { moment, tuple, derivation });
        }
    }

    fn begin(&mut self, time: Time) {
        self.now.time = self.now.time.max(time);
        self.run.moments.push(self.now);
    }

    fn moment(&self) -> usize {
        self.run.moments.len() - 1
    }

    fn rules(&self) -> &'a Rules<'a> {
        self.truth.rules(self.now.roster_version)
    }

    fn link(&mut self, peer: NodeId) -> &mut Link {
        self.links.entry(peer).or_default()
    }

    fn is_belief(&self, tuple: &Tuple) -> bool {
        self.rules().kind(tuple.table()) == Some(Kind::Message) && !tuple.is_outgoing()
    }

    /// Whether beliefs from this peer come from the wire. What two liars agree on is beyond checking.
    fn hears(&self, peer: NodeId) -> bool {
        self.reading.hears_liars || !self.truth.liars.contains(&peer)
    }
}
