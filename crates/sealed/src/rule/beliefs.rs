//! Clause 1, at the receiver: what it says that it believed, held against what it was told.
//!
//! Both ends of an account are settled by signatures. The comparison with the sender's log adds the
//! moments in between at which it is in doubt.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use inquest_log::{Cursor, Message, Read, Record, Unread};
use inquest_roster::{NodeId, Position, Rosters, Time};
use inquest_rules::{Pattern, Program, Tuple};
use itertools::Itertools;
use smallvec::SmallVec;

use super::timeline::event;
use super::told::earliest_send;
use super::{Later, Told, Window};
use crate::rule::Session;
use crate::view::message_in;
use crate::{Cluster, Link, Scope, View};

/// A receive that is later than this must show the commitment that the node held, once in each such
/// period. Its link may have run out meanwhile.
const LATE_MS: u64 = 1_000;
/// A silent peer is asked about this much time at once, so that many steps share its answer.
const QUIET_MS: u64 = 16_000;
/// An account with fewer is followed upstream as a whole.
const MANY_BELIEFS: usize = 64;

/// Messages that stand, in key order.
pub(crate) type Held<'a> = SmallVec<[&'a Message; 2]>;

/// A point between two records of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment {
    pub before: Position,
    pub time: Time,
}

/// What a node says that it believed of one peer, on some keys, over a span.
#[derive(Clone, Debug)]
pub struct Beliefs {
    pub node: NodeId,
    pub peer: NodeId,
    pub keys: Pattern,
    pub span: [Moment; 2],
    /// What stood at the start, in key order, and then each change.
    pub records: Vec<Belief>,
    /// Where the oldest belief that the claim rests on at the end was logged.
    pub relied_on: Option<Position>,
    /// Its sessions at both ends of the span, unless they are left to queries of their own.
    pub sessions: Option<[Arc<Session>; 2]>,
}

#[derive(Clone, Debug)]
pub struct Belief {
    pub at: Moment,
    pub step: Position,
    /// An error has the key that a reset took away.
    pub message: Result<Message, Tuple>,
    /// Whether the claim rests on it at the end.
    pub is_relied_on: bool,
}

/// Any node could have sent on these keys. The node says that none did, but for those it has `heard`.
/// Its index of links is no guide to whom to ask, since it can leave a whole link out of that.
#[derive(Debug)]
pub struct UnknownSenders {
    pub node: NodeId,
    pub keys: Pattern,
    pub(crate) span: [Moment; 2],
    /// In order.
    pub heard: Vec<NodeId>,
}

/// What has to be settled before an account passes.
#[derive(Debug, Default, PartialEq)]
pub struct Doubts {
    /// The node must show the commitment that it held at each.
    pub moments: Vec<Moment>,
    /// The receives that were not next on the link. It must show their signed batches.
    pub receives: Vec<Position>,
    /// The sends that it lacks although it had got past them by these positions of its log.
    pub skipped: Vec<(Position, Cursor)>,
    /// The first send that had not arrived by the end, as the cursor just past it.
    pub waiting: Option<Cursor>,
}

impl Doubts {
    /// Of some sends that had not arrived `by` a moment, notes those that cannot have been lost:
    /// they were acknowledged, or the send that `came` after them is in the same session.
    fn note_skipped(
        &mut self,
        sends: Option<&[Later]>,
        came: Option<&Later>,
        [start, by]: [Moment; 2],
        rosters: &Rosters,
    ) {
        for send in sends.into_iter().flatten() {
            // A reset before the span may have taken it away again.
            if send.time <= start.time && send.acked_by(start, rosters).is_some() {
                continue;
            }
            let acked = send.acked_by(by, rosters);
            let passed = came.filter(|came| came.session == send.session).map(|_| by.before);
            let before = passed.or(acked.map(|position| position.min(by.before)));
            self.skipped.extend(before.map(|before| (before, send.cursor())));
        }
    }
}

impl Belief {
    fn key(&self) -> &[u8] {
        self.message.as_ref().map_or_else(Tuple::key, |message| message.tuple.key())
    }
}

impl Moment {
    /// Just before the record at a position.
    pub(crate) fn before(view: &View, before: Position) -> Read<Self> {
        Ok(Self { before, time: view.log.placed(before)?.time })
    }

    /// Just before a record.
    pub(crate) fn at(record: &Record) -> Self {
        Self { before: record.position, time: record.time }
    }
}

impl Beliefs {
    pub(super) fn new(
        node: NodeId,
        peer: NodeId,
        keys: &Pattern,
        span: [Moment; 2],
        records: &[&Record],
        relied: &HashSet<Position>,
    ) -> Self {
        let belief = |record: &&Record| Belief {
            at: Moment::at(record),
            step: record.step,
            message: message_in(record).ok_or_else(|| event(record).tuple.clone()),
            is_relied_on: relied.contains(&record.position),
        };
        let relied_on = records.iter().map(|it| it.position).filter(|it| relied.contains(it)).min();
        let (keys, records) = (keys.with_peer(peer), records.iter().map(belief).collect());
        Self { node, peer, keys, span, records, relied_on, sessions: None }
    }

    /// The sends that the claim rests on, as the peer has them. If those are few of many, each has keys of its
    /// own: the peer's other keys rest on other nodes, and so on through the whole fleet.
    pub(crate) fn relied_sends(&self, program: &Program) -> SmallVec<[Pattern; 1]> {
        let relied = || self.records.iter().filter(|it| it.is_relied_on);
        let mirrored = |keys: &Pattern| keys.mirrored(self.node);
        let is_few = self.records.len() >= MANY_BELIEFS.max(2 * relied().count());
        let own = |it: &Belief| program.pattern_of_key(it.key()).as_ref().map(mirrored);
        let each = is_few.then(|| relied().map(own).collect::<Option<_>>()).flatten();
        each.unwrap_or_else(|| self.relied_on.iter().map(|_| mirrored(&self.keys)).collect())
    }

    /// What it says of one moment of its span.
    pub(super) fn only_at(&self, moment: Moment) -> Self {
        let records = self.last_before(moment.before).cloned();
        let records = records.filter(|it| it.message.as_ref().is_ok_and(|it| it.present)).collect();
        let (keys, span) = (self.keys.clone(), [moment; 2]);
        Self { keys, span, records, relied_on: None, sessions: None, ..*self }
    }

    /// What no further page would make readable is left to the verdict.
    pub fn read_sessions(accounts: &mut [Self], view: &View) -> Read<()> {
        let mut known = HashMap::default();
        for account in accounts {
            let read = |end: usize| view.session(account.peer, account.span[end]);
            match known
                .entry((account.peer, account.span))
                .or_insert_with(|| Ok([read(0)?, read(1)?]))
            {
                &mut Err(lack @ (Unread::Missing(_) | Unread::Wrong(_))) => return Err(lack),
                sessions => account.sessions = sessions.clone().ok(),
            }
        }
        Ok(())
    }

    /// The sends that were still on their way, if it is plainly true: it has just what the sender's log
    /// has, each message promptly, and it had acknowledged no more than it had logged.
    pub fn lacks_only<'t>(
        &self,
        told: &'t Told,
        [first, last]: [&Session; 2],
        cluster: &Cluster,
    ) -> Option<&'t [Later]> {
        let (changes, link, rosters) = (self.changes(), last.link.as_ref()?, cluster.rosters());
        let first = first.link.as_ref()?;
        let (arrived, waiting) = told.later.split_at_checked(changes.len())?;
        let sent = told.standing.as_ref()?.iter().chain(arrived.iter().map(|it| &it.message));
        let is_covered = |send: &Later| send.message.sent_at < link.cursor.until;
        let is_prompt = |(Belief { at, .. }, send): (&Belief, &Later)| {
            (send.time..=send.time.plus_ms(LATE_MS)).contains(&at.time)
                && is_covered(send)
                && send.acked_by(*at, rosters).is_none()
        };
        let is_on_its_way = |send: &Later| {
            !is_covered(send)
                && send.acked_by(self.span[1], rosters).is_none()
                && !cluster.key_was_replaced(&link.commitment, cluster.roster().version)
        };
        let were_later = |(at, link): (usize, &Link)| {
            let (end, held) = (self.span[at], (link.cursor.session, link.cursor.until));
            let mut further = told.acks[at].iter().filter(|(it, _)| (it.session, it.until) > held);
            further.all(|(_, ack)| ack.before > end.before && ack.time >= end.time)
        };
        let is_true = self.records.iter().map(|it| it.message.as_ref().ok()).eq(sent.map(Some))
            && changes.iter().zip(arrived).all(is_prompt)
            && waiting.iter().all(is_on_its_way)
            && [first, link].into_iter().enumerate().all(were_later)
            && self.acked_too_early(told, link).is_none()
            && (told.later.is_empty()
                || !cluster.key_was_replaced(&first.commitment, cluster.roster().version))
            && [first, link].iter().all(|it| it.is_genuine(self.node, cluster));
        is_true.then_some(waiting)
    }

    /// The moment before the last batch of the span, if the node had acknowledged a part of that already.
    /// The end of the span would not show it.
    fn acked_too_early(&self, told: &Told, last: &Link) -> Option<Moment> {
        let batch = last.commitment.body.sent.filter(|_| last.position >= self.span[0].before)?;
        let is_early = |(acked, at): &(Cursor, Moment)| {
            acked.session == batch.session && acked.until > batch.from && at.before <= last.position
        };
        told.acks[1]
            .iter()
            .any(is_early)
            .then_some(Moment { before: last.position, time: last.time })
    }

    /// What stood before a position, in key order.
    pub fn at(&self, before: Position) -> Held<'_> {
        let messages = self.last_before(before).filter_map(|it| it.message.as_ref().ok());
        messages.filter(|it| it.present).collect()
    }

    /// The last record of each key before a position, in key order.
    fn last_before(&self, before: Position) -> impl Iterator<Item = &Belief> {
        let earlier = self.records.iter().rev().filter(|belief| belief.at.before < before);
        earlier.sorted_by_key(|it| it.key()).dedup_by(|a, b| a.key() == b.key())
    }

    pub fn changes(&self) -> &[Belief] {
        &self.records[self.records.partition_point(|it| it.at.before < self.span[0].before)..]
    }

    /// What has to be settled, given the node's sessions at both ends of the span.
    pub fn doubts(&self, told: &Told, sessions: [&Session; 2], rosters: &Rosters) -> Doubts {
        let ([start, end], later) = (self.span, &told.later[..]);
        let [first, last] = sessions.map(Session::cursor);
        let mut doubts = Doubts { moments: vec![start, end], ..Doubts::default() };
        doubts
            .moments
            .extend(sessions[1].link.as_ref().and_then(|it| self.acked_too_early(told, it)));
        let is_past = |send: &&Later| {
            first.is_some_and(|it| send.session <= it.session && send.message.sent_at < it.until)
        };
        let mut next = later.iter().take_while(is_past).count();
        let mut held = self.at(start.before).iter().map(|belief| belief.sent_at).min();
        let mut last_late = Time(0);
        for (index, change) in self.changes().iter().enumerate() {
            let after = Moment { before: change.at.before + 1, ..change.at };
            let Ok(message) = &change.message else {
                // A reset takes all beliefs away in one step, which is judged at its end.
                if self.changes().get(index + 1).is_none_or(|next| next.step != change.step) {
                    doubts.moments.extend([Moment { before: change.step, ..change.at }, after]);
                }
                held = None;
                continue;
            };
            let is_next = later.get(next).is_some_and(|send| {
                send.message == *message
                    && send.time <= change.at.time
                    && send.acked_by(change.at, rosters).is_none()
                    && held.is_none_or(|held| held >= send.session)
            });
            let place = later.partition_point(|send| send.message.sent_at < message.sent_at);
            if !is_next {
                doubts.moments.extend([change.at, after]);
                doubts.receives.push(change.at.before);
                let came = later.get(place).filter(|send| send.message == *message);
                doubts.note_skipped(later.get(next..place), came, [start, after], rosters);
                held = None;
            } else if index == 0 && first.is_none_or(|it| it.session != later[next].session) {
                // This must start a new session.
                doubts.receives.push(change.at.before);
                // With no session before it and nothing to take away, its batch says all.
                doubts.moments.extend((first.is_some() || held.is_some()).then_some(change.at));
            } else if change.at.time.ms_since(later[next].time.max(last_late)) > LATE_MS {
                doubts.moments.push(change.at);
                doubts.receives.push(change.at.before);
                last_late = change.at.time;
            }
            next = later.partition_point(|send| send.message.sent_at <= message.sent_at);
            held = held.or(Some(message.sent_at));
        }
        doubts.note_skipped(later.get(next..), None, [start, end], rosters);
        let lacking =
            later.iter().skip(next).filter(|send| send.time <= end.time).map(Later::cursor);
        let is_passed = |send: &Cursor| {
            last.is_some_and(|it| it.session == send.session && it.until >= send.until)
        };
        doubts.skipped.extend(lacking.clone().filter(is_passed).map(|send| (end.before, send)));
        doubts.waiting = lacking.min_by_key(|send| send.until);
        doubts.moments.sort_unstable();
        doubts.moments.dedup();
        doubts
    }
}

impl Later {
    fn cursor(&self) -> Cursor {
        Cursor { session: self.session, until: self.message.sent_at.saturating_add(1) }
    }

    /// The receiver's position in its acknowledgement, if it had signed that by a moment.
    fn acked_by(&self, moment: Moment, rosters: &Rosters) -> Option<Position> {
        let ack = self.ack.as_ref()?;
        let is_by_then = ack.body.position <= moment.before || ack.body.time < moment.time;
        (is_by_then && ack.verify(rosters).is_ok()).then_some(ack.body.position)
    }
}

impl UnknownSenders {
    /// In which to ask whether a peer sent anybody anything like it. Mostly it did not.
    pub fn window(&self, transit_ms: u64, scope: &Scope) -> Window {
        let [start, end] = self.span.map(|moment| Time(moment.time.0 / QUIET_MS * QUIET_MS));
        let from = earliest_send(transit_ms, scope, start);
        let to = end.plus_ms(QUIET_MS).min(scope.to).max(self.span[1].time);
        let keys = self.keys.by_first_column().outgoing();
        Window { keys, from, to }
    }

    /// The account to hold against a peer that did.
    pub fn beliefs(&self, peer: NodeId) -> Beliefs {
        Beliefs::new(self.node, peer, &self.keys, self.span, &[], &HashSet::default())
    }
}
