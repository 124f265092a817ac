//! "Still stood": the rules re-run on a node's state at one position, down to its beliefs.
//!
//! What the node's own log can settle is settled here. Each belief that was read, present or
//! absent, is left as a [`Heard`] for the verdict to hold against the sender's log.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use inquest_log::{Entry, Key, LinkKey, Message, Read, Record, Unread};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Derivation, Event, Facts, Kind, Pattern, Program, Support, Tuple};

use super::{Look, Rigour, Window, first_that_holds};
use crate::view::{message_in, tuples_matching};
use crate::{Claim, Link, Remark, Topic, View};

/// The most lookups that one step may need.
const MAX_READS: usize = 1 << 20;

/// A derived tuple younger than this was selected by a step that has just been confronted, so under
/// a later step that names it only the peers that have spoken since need asking again.
const JUST_SELECTED_MS: u64 = 100;

pub(super) struct Scrutiny<'a> {
    view: &'a View<'a>,
    pub program: &'a Program,
    rigour: Rigour,
    hold_ms: u64,
    before: Position,
    time: Time,
    in_step: bool,
    /// Whether the walk goes on to all that the step rests on.
    pub causes_are_vertices: bool,
    /// In the order made.
    reads: Vec<Lookup>,
    read_index: HashMap<Pattern, usize>,
    /// What the plain atoms of the rules that are being evaluated need.
    joins_need: Need,
    /// The beliefs that the step cites, or that lie under what it has read, by key.
    cited_beliefs: BTreeMap<Key, Record>,
    /// The records that the step names, and so has checked as steps of their own.
    named: HashSet<Position>,
    links: HashMap<NodeId, Option<Link>>,
    result: Scrutinised,
}

struct Lookup {
    keys: Pattern,
    need: Need,
    live: Vec<Record>,
}

/// What must be true of a lookup for the step to be right.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// The tuples that the step rests on stood. Any others could only give the same key again.
    Stood,
    /// Nothing that came after this position was left out.
    Since(Reverse<Position>),
    /// Nothing was left out either, because the step selects, counts or negates.
    Complete,
}

#[derive(Debug, Default)]
pub(crate) struct Scrutinised {
    /// A claim that holds against this node.
    pub offence: Option<Box<Claim>>,
    /// The state contradicts the rules, though no claim proves it.
    pub doubtful: bool,
    pub heard: Vec<Heard>,
}

/// What a node believed of one peer, for some keys, at one position.
#[derive(Debug)]
pub(crate) struct Heard {
    pub peer: NodeId,
    pub pattern: Pattern,
    pub before: Position,
    pub time: Time,
    pub rigour: Rigour,
    /// Read only for a thorough look.
    pub link: Option<Link>,
    /// In key order.
    pub beliefs: Vec<Message>,
    /// Where the oldest of these beliefs that the step rests on was logged.
    pub relied_on: Option<Position>,
    /// No session was open, so the peer need not be heard, unless it holds an acknowledgement.
    pub is_optional: bool,
    is_sole_cause: bool,
}

impl<'a> Scrutiny<'a> {
    /// `within` is a position in the block whose rules apply.
    fn new(
        view: &'a View,
        within: Position,
        before: Position,
        time: Time,
        rigour: Rigour,
    ) -> Read<Self> {
        let (program, timing) = if view.head.body.end > 0 {
            view.rules_at(within)?
        } else {
            view.cluster
                .rules(view.log.block_by_time(time)?.roster_version)
                .ok_or(Unread::Unsealed)?
        };
        Ok(Self {
            view,
            program,
            rigour,
            hold_ms: timing.hold_ms,
            before,
            time,
            in_step: false,
            causes_are_vertices: false,
            reads: Vec::new(),
            read_index: HashMap::default(),
            joins_need: Need::Complete,
            cited_beliefs: BTreeMap::new(),
            named: HashSet::default(),
            links: HashMap::default(),
            result: Scrutinised::default(),
        })
    }

    /// The state between two steps.
    pub fn between_steps(
        view: &'a View,
        before: Position,
        time: Time,
        rigour: Rigour,
    ) -> Read<Self> {
        Self::new(view, before.saturating_sub(1), before, time, rigour)
    }

    /// The state from which a record was derived.
    pub fn of_record(view: &'a View, record: &Record, rigour: Rigour) -> Read<Self> {
        let mut scrutiny = Self::new(view, record.position, record.position, record.time, rigour)?;
        scrutiny.in_step = true;
        scrutiny.note_cited(record)?;
        match record.entry.event().map(|event| &event.cause) {
            Some(Cause::Rule { trigger, support, .. }) => {
                scrutiny.named.extend(support.iter().chain([trigger]))
            }
            Some(Cause::Choice { support, .. }) => scrutiny.named.extend(support),
            _ => {}
        }
        Ok(scrutiny)
    }

    /// Whether a record was still the latest of its key.
    pub fn stood(&mut self, position: Position) -> Read<bool> {
        let record = self.view.cause(position)?;
        let key = record.entry.event().map(|event| event.tuple.key());
        Ok(match key.and_then(|key| self.program.pattern_of_key(key)) {
            Some(pattern) => {
                self.read(&pattern, Need::Stood)?.iter().any(|live| live.position == position)
            }
            None => false,
        })
    }

    /// The candidates for a key, which the node says is `present` or not.
    pub fn evaluate(&mut self, key: &Pattern, present: bool) -> Read<Vec<Derivation>> {
        self.evaluate_for(key, if present { Need::Stood } else { Need::Complete })
    }

    /// Whether some rule allows a choice.
    pub fn allows(&mut self, choice: &Tuple) -> Read<bool> {
        let Some(choice) = self.program.pattern_of(choice) else { return Ok(false) };
        self.joins_need = Need::Stood;
        Ok(self.program.obstacles(self.view.node(), &choice, self)?.is_empty())
    }

    fn evaluate_for(&mut self, pattern: &Pattern, need: Need) -> Read<Vec<Derivation>> {
        let selects = self.program.table(pattern.table()).is_some_and(|table| table.selects());
        self.joins_need = if selects && need == Need::Stood { Need::Complete } else { need };
        self.program.evaluate(self.view.node(), pattern, self)
    }

    /// The live records under a pattern's keys. They will be checked in [`Scrutiny::finish`].
    pub fn live(&mut self, pattern: &Pattern) -> Read<&[Record]> {
        self.read(pattern, Need::Complete)
    }

    fn read(&mut self, pattern: &Pattern, need: Need) -> Read<&[Record]> {
        let keys = pattern.keys_only();
        if let Some(&index) = self.read_index.get(&keys).filter(|&&at| self.reads[at].need >= need)
        {
            return Ok(&self.reads[index].live);
        }
        if self.reads.len() >= MAX_READS {
            return Err(Unread::TooLarge);
        }
        let mut records = Vec::new();
        let by_word = self.rigour == Rigour::Quick && keys.is_message() && !keys.is_outgoing();
        let live = if by_word {
            self.said_to_believe(&keys, need)?
        } else {
            self.view.live(&keys, self.before)?
        };
        for (key, record) in live {
            if record.entry.event().is_some_and(|e| e.present && e.tuple.key() == &key[..]) {
                if self.in_step {
                    self.note_cited(&record)?;
                }
                records.push(record);
            } else {
                self.accuse([Claim::Misindexed { key, before: self.before }])?;
            }
        }
        self.read_index.insert(keys.clone(), self.reads.len());
        self.reads.push(Lookup { keys, need, live: records });
        Ok(&self.reads[self.reads.len() - 1].live)
    }

    pub fn patterns_read(&self) -> impl Iterator<Item = &Pattern> {
        self.reads.iter().map(|lookup| &lookup.keys)
    }

    /// How many lookups it has made, and how many records they gave.
    pub fn cost(&self) -> usize {
        self.reads.iter().map(|lookup| 1 + lookup.live.len()).sum()
    }

    /// Notes that the state is wrong, with the first claim that proves it.
    pub fn accuse(&mut self, claims: impl IntoIterator<Item = Claim>) -> Read<()> {
        if self.result.offence.is_none() {
            self.result.offence = first_that_holds(self.view, claims)?.map(Box::new);
            self.result.doubtful = true;
        }
        Ok(())
    }

    /// Notes that the record of `key` is not what the rules give.
    pub fn accuse_key(&mut self, key: &[u8], step_of: Position) -> Read<()> {
        if self.result.offence.is_some() {
            return Ok(());
        }
        let key = Key::from_slice(key);
        let before = self.view.step_end(step_of)?;
        self.accuse([Claim::Inconsistent { key, before }])
    }

    /// Checks everything that was read, and everything under that. `cited` are the records that
    /// the step rests on.
    pub fn finish(mut self, cited: &[Position]) -> Read<Scrutinised> {
        self.check_all_derived()?;
        let relied = self.rested_on(cited);
        let sender = |record: &Record| record.entry.event().map(|event| event.tuple.peer());
        for mut lookup in std::mem::take(&mut self.reads) {
            if lookup.keys.is_message() && !lookup.keys.is_outgoing() {
                lookup.live.sort_by_key(sender);
                for peer in self.peers(&lookup, &relied)? {
                    let rest =
                        &lookup.live[lookup.live.partition_point(|r| sender(r) < Some(peer))..];
                    let from_peer = &rest[..rest.partition_point(|r| sender(r) == Some(peer))];
                    self.hear(peer, &lookup.keys, from_peer, &relied)?;
                }
            }
        }
        Ok(self.result)
    }

    /// What has come to light so far, with nothing that was read checked in turn.
    pub fn offences(self) -> Scrutinised {
        self.result
    }

    /// Has a peer confronted although no session from it is open.
    pub fn hear_silence(&mut self, peer: NodeId, pattern: &Pattern) -> Read<()> {
        if self.fresh_link(peer)?.is_none() {
            self.push_heard(peer, pattern, None, Vec::new(), None);
        }
        Ok(())
    }

    /// The beliefs on the node's own word, dressed as records. Their senders will confirm them.
    fn said_to_believe(&self, keys: &Pattern, need: Need) -> Read<Vec<(Key, Record)>> {
        let prefix = Key::from_vec(keys.prefix());
        let cited = self
            .cited_beliefs
            .range(prefix.clone()..)
            .take_while(|(key, _)| key.starts_with(&prefix));
        let cited = cited.filter(|(key, _)| keys.matches_key(key));
        let cited: Vec<_> = cited.map(|(key, record)| (key.clone(), record.clone())).collect();
        if !cited.is_empty() && (keys.is_exact() || need == Need::Stood) {
            return Ok(cited);
        }
        let topic = Topic::Beliefs { pattern: keys.clone(), before: self.before };
        let Remark::Beliefs(mut beliefs) = self.view.remark(topic)? else { return Ok(Vec::new()) };
        beliefs.retain(|(_, belief)| belief.present && keys.matches_key(belief.tuple.key()));
        beliefs.sort_by(|(_, a), (_, b)| a.tuple.key().cmp(b.tuple.key()));
        beliefs.dedup_by(|(_, a), (_, b)| a.tuple.key() == b.tuple.key());
        let dress = |(position, Message { tuple, present, sent_at })| {
            let key = Key::from_slice(tuple.key());
            let event = Event { tuple, present, cause: Cause::Receive { sent_at } };
            let entry = Entry::Event { event, note: None };
            (key, Record { position, time: self.time, step: position, entry })
        };
        Ok(beliefs.into_iter().map(dress).collect())
    }

    /// A belief that a record cites needs no remark: to cite it is to say that it stood.
    fn note_cited(&mut self, record: &Record) -> Read<()> {
        let support = record.entry.event().and_then(|event| support_of(&event.cause));
        for &cause in support.filter(|_| self.rigour == Rigour::Quick).into_iter().flatten() {
            let cause = self.view.cause(cause.min(record.position))?;
            if let Some(belief) = message_in(&cause).filter(|belief| belief.present) {
                self.cited_beliefs.insert(Key::from_slice(belief.tuple.key()), cause);
            }
        }
        Ok(())
    }

    fn check_all_derived(&mut self) -> Read<()> {
        let mut next = 0;
        while let Some(lookup) = self.reads.get(next) {
            let kind = self.program.table(lookup.keys.table()).map(|table| table.kind);
            if kind == Some(Kind::Derived) {
                self.check_derived(next)?;
            }
            next += 1;
        }
        Ok(())
    }

    fn just_selected_and_stood(&mut self, index: usize) -> Read<bool> {
        let (pattern, [record]) = (&self.reads[index].keys, &self.reads[index].live[..]) else {
            return Ok(false);
        };
        let is_checked =
            self.named.contains(&record.position) && record.position >= self.view.floor;
        let is_young = is_checked && self.time.ms_since(record.time) <= JUST_SELECTED_MS;
        let support = record.entry.event().and_then(|event| support_of(&event.cause));
        let Some(support) = support.filter(|_| is_young && pattern.is_exact()) else {
            return Ok(false);
        };
        self.named.extend(support);
        for cause in support.clone() {
            if cause >= self.before || !self.stood(cause)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn check_derived(&mut self, index: usize) -> Read<()> {
        let is_young = self.just_selected_and_stood(index)?;
        let Lookup { keys, need, live } = &self.reads[index];
        let need = match self.program.table(keys.table()).is_some_and(|table| table.selects()) {
            true if is_young => Need::Since(Reverse(live[0].position)),
            false if is_young => return Ok(()),
            true => Need::Complete,
            false if keys.is_exact() && !live.is_empty() => Need::Stood,
            false => *need,
        };
        let mut winners = self.evaluate_for(&keys.clone(), need)?;
        winners.dedup_by(|loser, winner| loser.tuple.key() == winner.tuple.key());
        let logged = self.reads[index].live.iter().filter_map(|record| record.entry.event());
        let logged = logged.map(|event| (&event.tuple, support_of(&event.cause)));
        let given = winners.iter().map(|winner| (&winner.tuple, Some(&winner.support)));
        let wrong = differences(logged, given, |(tuple, _)| tuple.key()).next();
        match wrong.map(Key::from_slice) {
            Some(key) => self.accuse_key(&key, self.before.saturating_sub(1)),
            None => Ok(()),
        }
    }

    /// `cited`, and all that lies under the derived tuples among them.
    fn rested_on(&self, cited: &[Position]) -> HashSet<Position> {
        let records = self.reads.iter().flat_map(|lookup| &lookup.live);
        let supports: HashMap<Position, &Support> = records
            .filter_map(|r| Some((r.position, support_of(&r.entry.event()?.cause)?)))
            .collect();
        let (mut relied, mut queue) = (HashSet::default(), cited.to_vec());
        while let Some(position) = queue.pop() {
            if relied.insert(position) {
                queue.extend(supports.get(&position).into_iter().copied().flatten());
            }
        }
        relied
    }

    /// The senders of the beliefs that the step rests on and, if the lookup must be complete, every
    /// other peer that could have contributed.
    fn peers(&self, lookup: &Lookup, relied: &HashSet<Position>) -> Read<Vec<NodeId>> {
        let is_complete = lookup.need == Need::Complete;
        let beliefs = lookup.live.iter().filter(|r| is_complete || relied.contains(&r.position));
        let mut peers: Vec<_> =
            beliefs.filter_map(|r| Some(r.entry.event()?.tuple.peer())).collect();
        if let Some(peer) = lookup.keys.peer().filter(|_| is_complete) {
            peers.push(peer);
        } else if is_complete {
            let links = self.view.log.state(&LinkKey::Incoming.prefix(), self.before)?;
            peers.extend(links.iter().map(|link| Tuple::new(&link.key, &[]).peer()));
        }
        if let Need::Since(Reverse(since)) = lookup.need {
            let spoke = self.view.spoke(since, self.before)?;
            let asked = lookup.keys.peer();
            peers.extend(spoke.iter().filter(|&&peer| asked.is_none_or(|asked| asked == peer)));
        }
        peers.sort_unstable();
        peers.dedup();
        Ok(peers)
    }

    fn hear(
        &mut self,
        peer: NodeId,
        pattern: &Pattern,
        records: &[Record],
        relied: &HashSet<Position>,
    ) -> Read<()> {
        if let Some(odd) = records.iter().find(|record| message_in(record).is_none()) {
            return self.accuse([Claim::DoesNotFollow { position: odd.position }]);
        }
        let beliefs: Vec<_> = records.iter().filter_map(message_in).collect();
        let rested_on = records.iter().filter(|record| relied.contains(&record.position));
        let relied_on = rested_on.clone().map(|record| record.position).min();
        if self.rigour == Rigour::Quick {
            // A cause is never taken on the node's word.
            for said in rested_on {
                self.result.doubtful |= said.position >= self.before
                    || message_in(&self.view.cause(said.position)?) != message_in(said);
            }
            self.push_heard(peer, pattern, None, beliefs, relied_on);
            return Ok(());
        }
        match (self.fresh_link(peer)?, beliefs.first()) {
            (Some(link), _) => {
                self.push_heard(peer, pattern, Some(link), beliefs, relied_on);
                Ok(())
            }
            (None, None) => {
                self.push_heard(peer, pattern, None, beliefs, None).is_optional = true;
                Ok(())
            }
            (None, Some(belief)) => {
                let key = Key::from_slice(belief.tuple.key());
                let before = self.view.step_end(self.before.saturating_sub(1))?;
                self.accuse([
                    Claim::KeptAfterReset { key: key.clone(), before },
                    Claim::Overheld { key, before },
                ])
            }
        }
    }

    fn push_heard(
        &mut self,
        peer: NodeId,
        pattern: &Pattern,
        link: Option<Link>,
        beliefs: Vec<Message>,
        relied_on: Option<Position>,
    ) -> &mut Heard {
        let (pattern, before, time) = (pattern.with_peer(peer), self.before, self.time);
        let rigour = self.rigour;
        let is_cause = self.causes_are_vertices && rigour == Rigour::Quick && relied_on.is_some();
        let is_sole_cause = is_cause && pattern.is_exact();
        self.result.heard.push_mut(Heard {
            peer,
            pattern,
            before,
            time,
            rigour,
            link,
            beliefs,
            relied_on,
            is_optional: false,
            is_sole_cause,
        })
    }

    /// The session from `peer`, unless its last commitment is older than the hold time.
    fn fresh_link(&mut self, peer: NodeId) -> Read<Option<Link>> {
        if let Some(link) = self.links.get(&peer) {
            return Ok(link.clone());
        }
        let fresh = |link: &Link| self.time.ms_since(link.commitment.body.time) <= self.hold_ms;
        let link = self.view.link(peer, self.before)?.filter(fresh);
        self.links.insert(peer, link.clone());
        Ok(link)
    }
}

impl Facts for Scrutiny<'_> {
    type Error = Unread;

    fn matching(&mut self, pattern: &Pattern) -> Read<Vec<(Position, Tuple)>> {
        Ok(tuples_matching(pattern, self.live(pattern)?))
    }

    fn joining(&mut self, pattern: &Pattern) -> Read<Vec<(Position, Tuple)>> {
        Ok(tuples_matching(pattern, self.read(pattern, self.joins_need)?))
    }

    fn too_costly(&self) -> Option<Unread> {
        Some(Unread::TooLarge)
    }
}

impl Scrutinised {
    pub(super) fn leads(&self, node: NodeId) -> impl Iterator<Item = (NodeId, Look)> {
        let look = move |heard: &Heard| match heard.sole_cause() {
            Some(belief) => Look::step(belief.sent_at),
            None => heard.question(node),
        };
        self.heard.iter().map(move |heard| (heard.peer, look(heard)))
    }
}

impl Heard {
    /// The belief, if a step read just that one key and rests on it. Its send is a vertex anyway,
    /// and usually shows by itself that it stood.
    pub fn sole_cause(&self) -> Option<&Message> {
        self.beliefs.first().filter(|_| self.is_sole_cause)
    }

    /// The send that the node believes, if it is just one.
    pub fn believed(&self) -> Option<Position> {
        if let [only] = &self.beliefs[..] { Some(only.sent_at) } else { None }
    }

    /// What to ask the peer, about what it told `node`.
    pub fn question(&self, node: NodeId) -> Look {
        let (pattern, before, time) = (self.pattern.mirrored(node), self.before, self.time);
        if self.rigour == Rigour::Thorough {
            let cursor = self.link.as_ref().map(|link| link.cursor);
            return Look::Sent { pattern: Box::new(pattern), cursor, time };
        }
        let window = Box::new(Window { pattern, before, time, believed: self.believed() });
        Look::Told { window, proven: self.relied_on.is_some() }
    }

    /// The keys on which the beliefs are not the peer's `sent`.
    pub fn disagreements<'a>(&'a self, sent: &'a [Message]) -> impl Iterator<Item = &'a [u8]> {
        differences(self.beliefs.iter(), sent.iter(), |message| message.tuple.key())
    }
}

/// The support of a derived tuple. A choice's requirements need not go on standing.
fn support_of(cause: &Cause) -> Option<&Support> {
    match cause {
        Cause::Rule { support, .. } => Some(support),
        _ => None,
    }
}

/// The keys at which two sequences in key order differ.
fn differences<'k, T: PartialEq + Copy>(
    left: impl Iterator<Item = T>,
    right: impl Iterator<Item = T>,
    key: impl Fn(T) -> &'k [u8] + Copy,
) -> impl Iterator<Item = &'k [u8]> {
    use itertools::{EitherOrBoth, Itertools};
    let pairs = left.merge_join_by(right, move |a, b| key(*a).cmp(key(*b)));
    pairs.filter_map(move |pair| match pair {
        EitherOrBoth::Both(a, b) if a == b => None,
        differing => Some(key(differing.reduce(|a, _| a))),
    })
}
