//! "Still stood": the rules re-run on a node's state at one position, down to its beliefs.
//!
//! What the node's own log can settle is settled here. Each belief that was read, present or
//! absent, is left as a [`Heard`] for the verdict to hold against the sender's log.

mod beliefs;
mod derived;
mod heard;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use inquest_log::{Key, Read, Record, Unread, Version};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Derivation, Facts, Pattern, Program, Support, Tuple};

pub(crate) use self::heard::{Heard, Scrutinised};
use super::{Rigour, first_that_holds};
use crate::view::tuples_matching;
use crate::{Claim, Link, View};

/// The most lookups that one step may need.
const MAX_READS: usize = 1 << 20;

pub(super) struct Scrutiny<'a> {
    view: &'a View<'a>,
    pub program: &'a Program,
    rigour: Rigour,
    hold_ms: u64,
    before: Position,
    time: Time,
    in_step: bool,
    /// A later position, whose index may be read for keys that have not changed in between.
    hindsight: Option<Position>,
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
            hindsight: None,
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

    /// The state from which a record was derived, for a question whose window ends at `end`.
    pub fn of_record(view: &'a View, record: &Record, rigour: Rigour, end: Time) -> Read<Self> {
        let mut scrutiny = Self::new(view, record.position, record.position, record.time, rigour)?;
        scrutiny.in_step = true;
        if rigour == Rigour::Quick {
            scrutiny.hindsight = Some(view.block_by_time(end.min(view.head.body.closed))?.end);
        }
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
        let live = if by_word { self.said_to_believe(&keys, need)? } else { self.proven(&keys)? };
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

    /// As [`View::live`]. A record that the step names has been read already, so needs no copy.
    fn proven(&self, keys: &Pattern) -> Read<Vec<(Key, Record)>> {
        let (view, before) = (self.view, self.before);
        let Some(later) = self.hindsight else { return view.live(keys, before) };
        let exact = keys.exact_key();
        let prefix = exact.clone().unwrap_or_else(|| keys.prefix());
        let versions = match view.log.state_in_hindsight(&prefix, exact.is_some(), before, later)? {
            Some(versions) => versions,
            None => view.indexed(keys, before)?,
        };
        let with_record = |Version { key, position, .. }| match self.named.contains(&position) {
            true => Ok((key, view.cause(position)?)),
            false => Ok((key, view.log.standing(position, before)?)),
        };
        versions.into_iter().filter(|v| keys.matches_key(&v.key)).map(with_record).collect()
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
