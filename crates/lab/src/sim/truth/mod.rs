//! The ground truth: every sealed log, all that was sent, and what each node should have logged.
//!
//! The checker under test reads a few pages by lookups. This reads every record in order, and runs
//! each node again with an evaluator of its own.

mod absences;
mod flaws;
mod lawful;
mod rules;
mod sealed;
mod wire;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use inquest_check::Cluster;
use inquest_log::{Commitment, Entry, Message, Record};
use inquest_roster::{NodeId, Position, Signed, Time};
use inquest_rules::{Cause, Event, Kind, TableId, Tuple};
use itertools::iproduct;

pub(super) use self::flaws::{Comparison, support};
use self::lawful::{LawfulRun, Reading};
use self::rules::Rules;
pub(super) use self::sealed::{SealedLog, sealed_records};
pub(super) use self::wire::Wire;

pub(super) struct Truth<'a> {
    pub cluster: &'a Cluster,
    pub logs: Vec<SealedLog>,
    pub wire: &'a Wire,
    pub liars: BTreeSet<NodeId>,
    /// By roster version.
    programs: Vec<Program<'a>>,
    runs: RefCell<BTreeMap<(NodeId, Reading), Rc<LawfulRun>>>,
}

struct Program<'a> {
    rules: Rules<'a>,
    derived: Order,
    messages: Order,
}

/// Tables in the order of their evaluation, each with the tables that it reads.
type Order = Vec<(TableId, Vec<TableId>)>;

impl<'a> Truth<'a> {
    pub fn new(
        cluster: &'a Cluster,
        logs: Vec<SealedLog>,
        wire: &'a Wire,
        liars: BTreeSet<NodeId>,
    ) -> Self {
        let program = |roster: &'a inquest_roster::Roster| {
            let rules = Rules::new(&roster.program, cluster.latest_program());
            let [derived, messages] = [Kind::Derived, Kind::Message].map(|kind| {
                rules.tables(kind).into_iter().map(|table| (table, rules.read_by(table))).collect()
            });
            Program { rules, derived, messages }
        };
        let programs = cluster.rosters().versions().map(program).collect();
        Self { cluster, logs, wire, liars, programs, runs: RefCell::default() }
    }

    pub fn record(&self, node: NodeId, position: Position) -> Option<&Record> {
        self.logs.get(node.index())?.record(position)
    }

    pub fn event(&self, node: NodeId, position: Position) -> Option<&Event> {
        self.record(node, position)?.entry.event()
    }

    /// Whether the event is a receive whose send is in the peer's log.
    pub fn was_sent(&self, node: NodeId, receive: &Event) -> bool {
        let Cause::Receive { sent_at } = receive.cause else { return false };
        self.event(receive.tuple.peer(), sent_at).is_some_and(|send| {
            send.tuple == receive.tuple.mirrored(node) && send.present == receive.present
        })
    }

    /// Whether the sender has lost a message, and used its position again: the record there is later
    /// than the message was first `signed`, and another run of the process logged it.
    fn is_of_a_lost_tail(&self, from: NodeId, to: NodeId, message: &Message, signed: Time) -> bool {
        let (log, at) = (&self.logs[from.index()], message.sent_at);
        log.record(at).is_some_and(|record| signed < record.time) && {
            let mut sessions = self.wire.sessions(from, to).iter();
            let first = sessions.find(|it| it.messages.get(&at).is_some_and(|it| it.1 == signed));
            let block = log.blocks.iter().find(|block| block.positions.contains(&at));
            first.map(|it| it.incarnation) != block.map(|it| it.incarnation)
        }
    }

    /// Whether a correct node's `sealed` log has a batch that covers a send's position, from the run
    /// that logged the send, and lacks that send.
    pub fn was_told_otherwise(
        &self,
        sender: NodeId,
        position: Position,
        sealed: &BTreeMap<NodeId, Position>,
    ) -> Option<bool> {
        let send = self.record(sender, position)?;
        let Event { tuple, present, .. } =
            send.entry.event().filter(|it| it.tuple.is_outgoing())?;
        let receiver = Some(tuple.peer()).filter(|peer| !self.liars.contains(peer))?;
        let records = self.logs.get(receiver.index())?.within(0..*sealed.get(&receiver)?);
        let mut blocks = self.logs[sender.index()].blocks.iter();
        let logger = blocks.find(|block| block.positions.contains(&position))?.incarnation;
        let covers = |record: &Record| {
            matches!(&record.entry, Entry::Batch(said)
                if (said.signer, said.incarnation) == (sender, logger)
                    && said.body.sent.is_some_and(|it| (it.from..it.until).contains(&position)))
        };
        let cause = Cause::Receive { sent_at: position };
        let receive = Event { tuple: tuple.mirrored(sender), present: *present, cause };
        let rest = &records[records.iter().position(covers)?..];
        Some(rest.iter().all(|record| record.entry.event() != Some(&receive)))
    }

    /// Each run of the node that obeys the rules and agrees with every correct node. A correct node
    /// has one. A liar's inputs, delays and resets are its own word, which it may give one way in
    /// its log and another in its index, but not for the records that an answer has `shown`.
    pub fn comparisons(
        &'a self,
        node: NodeId,
        shown: &BTreeSet<Position>,
        sealed: &BTreeMap<NodeId, Position>,
        until: Time,
    ) -> impl Iterator<Item = Comparison<'a>> + use<'a> {
        let mut readings = BTreeSet::from([Reading::default()]);
        if self.liars.contains(&node) {
            let heard_until: BTreeMap<_, _> = self
                .cluster
                .roster()
                .active()
                .map(|it| (it, sealed.get(&it).copied().unwrap_or(0)))
                .collect();
            let denied = self.deniable(node, shown);
            let cut_off = &denied | &self.unheeded(node, until);
            // A snapshot may own up to a hidden input, and the next change of that key stay hidden.
            let key = |at| Some(self.event(node, at)?.tuple.key());
            let is_last =
                |at| key(at).is_none() || denied.range(at + 1..).all(|&it| key(it) != key(at));
            let last = denied.iter().copied().filter(|&at| is_last(at)).collect();
            let ways = iproduct!(
                [BTreeSet::new(), denied, cut_off, last],
                [false, self.liars.len() > 1],
                [false, true],
                [false, self.comparison(node).run.has_expired]
            );
            readings.extend(ways.map(|(denied, hears_liars, is_prompt, is_renewed)| Reading {
                is_prompt,
                is_renewed,
                denied,
                hears_liars,
                heard_until: heard_until.clone(),
            }));
        }
        readings.into_iter().map(move |reading| self.compare(node, reading))
    }

    /// The node's log beside the run that follows that log as far as it can.
    pub fn comparison(&'a self, node: NodeId) -> Comparison<'a> {
        self.compare(node, Reading::default())
    }

    fn compare(&'a self, node: NodeId, reading: Reading) -> Comparison<'a> {
        let mut runs = self.runs.borrow_mut();
        let run = runs.entry((node, reading));
        let run = run.or_insert_with_key(|(_, it)| Rc::new(LawfulRun::of(self, node, it)));
        Comparison { truth: self, node, run: run.clone() }
    }

    /// Whether a correct peer had sent the node something by `time`, and had not yet `sealed` both
    /// that and its acknowledgement.
    pub fn was_unsettled(
        &self,
        node: NodeId,
        time: Time,
        sealed: &BTreeMap<NodeId, Position>,
    ) -> bool {
        let correct = (0..).map(NodeId).zip(&self.logs).filter(|(it, _)| !self.liars.contains(it));
        let mut last_sends = correct.filter_map(|(peer, log)| {
            let is_send = |it: &Event| it.tuple.is_outgoing() && it.tuple.peer() == node;
            let mut records = log.records.iter();
            let last = records.rfind(|it| it.time <= time && it.entry.event().is_some_and(is_send));
            Some((peer, last?.position))
        });
        last_sends.any(|(peer, send)| {
            let mut acks = self.acknowledgements(node, sealed).filter(|ack| ack.body.to == peer);
            !acks.any(|ack| {
                ack.body.received.is_some_and(|it| (it.session..it.until).contains(&send))
            })
        })
    }

    /// Whether the rules have allowed a choice throughout the last so many ms of a node's log.
    pub fn has_allowed_for(&'a self, node: NodeId, choice: &Tuple, ms: u64) -> bool {
        let Some(last) = self.logs[node.index()].blocks.last() else { return false };
        let (run, rules) = (self.comparison(node).run, self.rules(last.roster_version));
        let first = run.moments.partition_point(|it| it.time <= last.closed.minus_ms(ms));
        (first.saturating_sub(1)..run.moments.len()).all(|moment| {
            let fact = |key: &Vec<u8>| Some((key.clone(), rules.fact(run.value(key, moment)?, 0)?));
            let state = run.changes.keys().filter_map(fact).collect();
            !rules.permissions(node, choice, &state).is_empty()
        })
    }

    /// Prints every log.
    pub fn trace(&'a self) {
        let (program, roster) = (self.cluster.latest_program(), self.cluster.roster());
        for (node, log) in (0..).map(NodeId).zip(&self.logs) {
            let comparison = self.comparison(node);
            for Record { position, time, entry, .. } in &log.records {
                let what = match entry {
                    Entry::Event { event: Event { tuple, present, cause }, .. } => {
                        let sign = if *present { '+' } else { '-' };
                        format!("{sign}{} {cause:?}", program.show(tuple, roster))
                    }
                    Entry::Batch(said) | Entry::Ack(said) => {
                        format!("r-{} says {:?}", said.signer.0, said.body)
                    }
                    other => format!("{other:?}"),
                };
                let hidden = if log.unindexed.contains(position) { ", unindexed" } else { "" };
                let flaw = comparison.flaw(*position).map(|flaw| format!(", which {flaw}"));
                let flaw = flaw.unwrap_or_default();
                tracing::debug!("r-{}@{position} {time} {what}{hidden}{flaw}", node.0);
            }
        }
    }

    /// The steps that the node's index denies, and the resets after which it went on as if there had
    /// been none. A receive among them still counts if its batch does.
    fn deniable(&self, node: NodeId, shown: &BTreeSet<Position>) -> BTreeSet<Position> {
        let log = &self.logs[node.index()];
        let admitted: BTreeSet<_> =
            shown.iter().filter_map(|&at| Some(log.record(at)?.step)).collect();
        let unindexed = log.unindexed.difference(&admitted).filter_map(|&at| log.record(at));
        let is_idle = |record: &&Record| {
            let Entry::Reset { peer, .. } = record.entry else { return false };
            let mut later = log.within(record.position..Position::MAX).iter();
            let next = later.find_map(|it| match &it.entry {
                Entry::Batch(said) if said.signer == peer => said.body.sent,
                _ => None,
            });
            !admitted.contains(&record.position)
                && next.is_some_and(|span| span.from != span.session)
        };
        let denied = unindexed.filter(|record| record.entry.opens_step());
        denied.chain(log.records.iter().filter(is_idle)).map(|record| record.position).collect()
    }

    /// The end of each session that the node had reset by `until`, from the first batch of which its
    /// index lacks a message. Unless it acknowledged those, the link might as well have been down.
    fn unheeded(&self, node: NodeId, until: Time) -> BTreeSet<Position> {
        let (log, mut ends, mut all) = (&self.logs[node.index()], BTreeMap::new(), BTreeSet::new());
        let mut owed = None;
        for record in log.records.iter().filter(|it| it.entry.opens_step() && it.time <= until) {
            let is_receive =
                record.entry.event().is_some_and(|it| matches!(it.cause, Cause::Receive { .. }));
            match &mut owed {
                Some((_, _, count)) if is_receive && !log.unindexed.contains(&record.position) => {
                    *count -= 1
                }
                Some((peer, batch, 1..)) => _ = ends.entry(*peer).or_insert_with(|| vec![*batch]),
                _ => {}
            }
            match &record.entry {
                Entry::Batch(said) => {
                    let count = said.body.sent.map_or(0, |span| i64::from(span.count));
                    owed = Some((said.signer, record.position, count));
                    ends.entry(said.signer)
                        .and_modify(|end: &mut Vec<_>| end.push(record.position));
                }
                Entry::Reset { peer, .. } => {
                    all.extend(ends.remove(peer).into_iter().flatten());
                    owed = None;
                }
                _ => {}
            }
        }
        all
    }

    /// The node's commitments in the logs of its correct peers, each read up to its place in `ends`.
    fn acknowledgements(
        &self,
        node: NodeId,
        ends: &BTreeMap<NodeId, Position>,
    ) -> impl Iterator<Item = &Signed<Commitment>> {
        let correct = (0..).map(NodeId).zip(&self.logs).filter(|(it, _)| !self.liars.contains(it));
        let read =
            correct.flat_map(|(peer, log)| log.within(0..*ends.get(&peer).unwrap_or(&log.end)));
        read.filter_map(move |record| match &record.entry {
            Entry::Batch(said) | Entry::Ack(said) if said.signer == node => Some(&**said),
            _ => None,
        })
    }

    fn rules(&self, roster_version: u32) -> &Rules<'a> {
        &self.program(roster_version).rules
    }

    fn order(&self, roster_version: u32, kind: Kind) -> &Order {
        let program = self.program(roster_version);
        if kind == Kind::Message { &program.messages } else { &program.derived }
    }

    fn program(&self, roster_version: u32) -> &Program<'a> {
        &self.programs[(roster_version as usize).min(self.programs.len() - 1)]
    }
}
