//! The ground truth: every sealed log, read whole, and what each node should have logged.
//!
//! The checker under test reads a few pages by lookups. This reads every record in order, takes
//! each belief from its sender's log, and works a node's state out afresh from those.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::{Certified, Cluster};
use inquest_log::{Commitment, Entry, Log, Page, PageRef, Pages, Read, Record, Unread};
use inquest_roster::{NodeId, Position, Signed, Time, encode};
use inquest_rules::{Cause, Engine, Event, Program};
use inquest_store::LogStore;

use super::world::World;

pub(super) struct Truth {
    cluster: Arc<Cluster>,
    pub logs: Vec<Vec<Record>>,
    /// Whether each node is correct and has lost nothing, so that its log says what it sent.
    reliable: Vec<bool>,
    /// The signatures that have been checked.
    genuine: RefCell<BTreeMap<Vec<u8>, bool>>,
}

/// Inputs, choices and beliefs by key.
type Base = BTreeMap<Vec<u8>, Event>;

impl Truth {
    pub fn of(world: &World, seal: &Certified) -> Self {
        let logs = world.nodes().map(|node| sealed_records(world, seal, node)).collect();
        let reliable = world
            .nodes()
            .map(|node| !world.is_liar(node) && !world.history.damaged.contains(&node));
        Self {
            cluster: world.cluster.clone(),
            logs,
            reliable: reliable.collect(),
            genuine: RefCell::default(),
        }
    }

    pub fn record(&self, node: NodeId, position: Position) -> Option<&Record> {
        self.logs.get(node.index())?.get(usize::try_from(position).ok()?)
    }

    pub fn event(&self, node: NodeId, position: Position) -> Option<&Event> {
        self.record(node, position)?.entry.event()
    }

    /// Whether the record is a receive that a correct peer never sent, does not follow from what it
    /// cites, or rests on something that did not stand.
    pub fn is_fabricated(&self, node: NodeId, position: Position) -> bool {
        let Some(event) = self.event(node, position) else { return false };
        match &event.cause {
            Cause::Receive { sent_at } => {
                self.is_reliable(event.tuple.peer(), *sent_at) && !self.was_sent(node, event)
            }
            Cause::Rule { .. } => {
                !self.follows(node, position) || !self.is_supported(node, position)
            }
            _ => false,
        }
    }

    /// Whether a derived record follows by its rule from the records that it cites.
    pub fn follows(&self, node: NodeId, position: Position) -> bool {
        self.event(node, position).is_some_and(|event| {
            self.program(node, position).follows(node, event, |at| self.event(node, at)).is_ok()
        })
    }

    /// Whether all that a derived record rests on stood at the end of its step.
    pub fn is_supported(&self, node: NodeId, position: Position) -> bool {
        let base = self.base(node, self.step_end(node, position), self.time(node, position));
        self.rests_on(node, position, &base)
    }

    /// Whether a correct node, told the same, would have ended the step with something else there.
    pub fn departs(&self, node: NodeId, position: Position) -> bool {
        let Some(event @ Event { cause: Cause::Rule { .. }, .. }) = self.event(node, position)
        else {
            return false;
        };
        let engine = self.state(node, self.step_end(node, position), self.time(node, position));
        engine.get(event.tuple.key()).map(|(_, tuple)| tuple)
            != event.present.then(|| event.tuple.clone())
    }

    /// What a correct node would have held at that time.
    pub fn state_at(&self, node: NodeId, time: Time) -> Engine {
        self.state(
            node,
            self.logs[node.index()].partition_point(|record| record.time <= time),
            time,
        )
    }

    /// Prints every log.
    pub fn trace(&self) {
        let (program, roster) = (self.cluster.latest_program(), self.cluster.roster());
        for (node, log) in self.logs.iter().enumerate() {
            for Record { position, time, entry, .. } in log {
                let what = match entry {
                    Entry::Batch(commitment) if !self.is_genuine(commitment) => {
                        format!("a forged {:?}", commitment.body)
                    }
                    Entry::Event { event: Event { tuple, present, cause }, .. } => {
                        format!(
                            "{}{} {cause:?}",
                            if *present { '+' } else { '-' },
                            program.show(tuple, roster)
                        )
                    }
                    Entry::Batch(said) | Entry::Ack(said) => {
                        format!("r-{} says {:?}", said.signer.0, said.body)
                    }
                    other => format!("{other:?}"),
                };
                tracing::debug!("r-{node}@{position} {time} {what}");
            }
        }
    }

    fn time(&self, node: NodeId, position: Position) -> Time {
        self.logs[node.index()][position as usize].time
    }

    fn is_reliable(&self, peer: NodeId, position: Position) -> bool {
        self.reliable.get(peer.index()) == Some(&true)
            && position <= self.logs[peer.index()].len() as u64
    }

    fn is_genuine(&self, commitment: &Signed<Commitment>) -> bool {
        let mut known = self.genuine.borrow_mut();
        *known
            .entry(encode(commitment))
            .or_insert_with(|| commitment.verify(self.cluster.rosters()).is_ok())
    }

    fn program(&self, node: NodeId, position: Position) -> &Arc<Program> {
        let before = self.logs[node.index()].iter().take(position as usize + 1);
        let upgrade = |record: &Record| match record.entry {
            Entry::Upgrade { roster_version } => self.cluster.program(roster_version),
            _ => None,
        };
        before
            .rev()
            .find_map(upgrade)
            .or(self.cluster.program(0))
            .expect("there is a first program")
    }

    fn step_end(&self, node: NodeId, position: Position) -> usize {
        let rest = &self.logs[node.index()][position as usize + 1..];
        position as usize + 1 + rest.iter().take_while(|record| !record.entry.opens_step()).count()
    }

    fn state(&self, node: NodeId, end: usize, time: Time) -> Engine {
        let program = self.program(node, end.saturating_sub(1) as u64);
        let (mut engine, mut events) = (Engine::new(program.clone(), node), Vec::new());
        // A belief that the node hid has no position, so all are numbered anew.
        let base = self.base(node, end, time);
        for (position, event) in (0..).zip(base.values()) {
            engine.restore(position, event);
        }
        let at = base.len() as u64 + 1;
        engine.upgrade(at, program.clone(), at - 1, &mut events);
        engine.flush(at + events.len() as u64 + 1, &mut events);
        engine
    }

    /// Whether every input, choice and belief under a derived record is in `base`.
    fn rests_on(&self, node: NodeId, position: Position, base: &Base) -> bool {
        let mut open = vec![position];
        while let Some(at) = open.pop() {
            let Some(event) = self.event(node, at) else { return false };
            match &event.cause {
                Cause::Rule { support, .. } => {
                    open.extend(support.iter().filter(|&&cause| cause < at))
                }
                _ if base
                    .get(event.tuple.key())
                    .is_some_and(|stands| stands.tuple == event.tuple) => {}
                _ => return false,
            }
        }
        true
    }

    /// The node's own inputs and choices, and what its peers had told it, before `end`.
    fn base(&self, node: NodeId, end: usize, time: Time) -> Base {
        let mut base = Base::new();
        for record in &self.logs[node.index()][..end] {
            match &record.entry {
                // A reset ends every belief from its peer, whichever the node goes on to retract.
                Entry::Reset { peer, .. } => forget(&mut base, *peer),
                Entry::Event { event, .. } if !matches!(event.cause, Cause::Rule { .. }) => {
                    hold(&mut base, event.clone())
                }
                _ => {}
            }
        }
        for (peer, until) in self
            .cursors(node, end, time)
            .into_iter()
            .filter(|&(peer, until)| self.is_reliable(peer, until))
        {
            forget(&mut base, peer);
            for record in &self.logs[peer.index()][..until as usize] {
                let is_send =
                    |event: &&Event| event.tuple.is_outgoing() && event.tuple.peer() == node;
                if let Some(Event { tuple, present, .. }) = record.entry.event().filter(is_send) {
                    let cause = Cause::Receive { sent_at: record.position };
                    hold(
                        &mut base,
                        Event { tuple: tuple.mirrored(peer), present: *present, cause },
                    );
                }
            }
        }
        base
    }

    /// How far into each peer's log the node shows that it had been told, before `end`. What
    /// has expired by `time` does not count.
    fn cursors(&self, node: NodeId, end: usize, time: Time) -> BTreeMap<NodeId, Position> {
        let (log, mut cursors) = (&self.logs[node.index()], BTreeMap::new());
        let oldest = time.minus_ms(self.cluster.roster().timing.hold_ms);
        for record in &log[..end] {
            match &record.entry {
                Entry::Batch(commitment) if commitment.body.time < oldest => {
                    cursors.extend([(commitment.signer, 0)])
                }
                Entry::Batch(commitment) if self.is_genuine(commitment) => {
                    cursors
                        .extend(commitment.body.sent.map(|span| (commitment.signer, span.until)));
                }
                Entry::Reset { peer, .. } => cursors.extend([(*peer, 0)]),
                // A liar's date for a receive cannot make a recent send an old one.
                Entry::Event { event, .. }
                    if self.was_sent(node, event)
                        && record.time.max(self.sent_time(event)) >= oldest =>
                {
                    let until = cursors.entry(event.tuple.peer()).or_default();
                    *until = sent_at(event).map_or(*until, |at| (at + 1).max(*until));
                }
                Entry::Event { event, .. } if record.time >= oldest => {
                    let peer = event.tuple.peer();
                    if let Some(until) = cursors.get_mut(&peer).filter(|until| **until > 0)
                        && let Some(at) = self.next_send(peer, *until, node, record)
                    {
                        *until = at + 1;
                    }
                }
                _ => {}
            }
        }
        // In the middle of a batch, the node has been told only the messages up to this step's.
        let batch_goes_on = self.event(node, end as u64).and_then(sent_at).is_some();
        let opener = log[..end].last().and_then(|last| self.event(node, last.step));
        if let Some((event, at)) =
            opener.and_then(|event| Some((event, sent_at(event)?))).filter(|_| batch_goes_on)
        {
            cursors
                .entry(event.tuple.peer())
                .and_modify(|until| *until = at.saturating_add(1).min(*until));
        }
        cursors
    }

    /// Where `peer` sent what `record` of `node` says, if that was its next word on the key after
    /// `from`, and earlier. Then the node was told so, even if it garbled the cause and the batch.
    fn next_send(
        &self,
        peer: NodeId,
        from: Position,
        node: NodeId,
        record: &Record,
    ) -> Option<u64> {
        let told = record.entry.event().filter(|it| !matches!(it.cause, Cause::Rule { .. }))?;
        let send = told.tuple.mirrored(node);
        let later = self.logs.get(peer.index())?.get(from as usize..)?;
        let mut sends = later.iter().filter_map(|next| Some((next, next.entry.event()?)));
        let (next, event) = sends.find(|(_, event)| event.tuple.key() == send.key())?;
        let is_it =
            event.tuple.is_outgoing() && (&event.tuple, event.present) == (&send, told.present);
        (is_it && next.time <= record.time).then_some(next.position)
    }

    fn sent_time(&self, receive: &Event) -> Time {
        let send = sent_at(receive).and_then(|at| self.record(receive.tuple.peer(), at));
        send.map_or(Time(0), |send| send.time)
    }

    /// Whether the event is a receive whose send is in the peer's log.
    pub fn was_sent(&self, node: NodeId, receive: &Event) -> bool {
        let send = sent_at(receive).and_then(|at| self.event(receive.tuple.peer(), at));
        send.is_some_and(|send| {
            send.tuple == receive.tuple.mirrored(node) && send.present == receive.present
        })
    }
}

fn sent_at(event: &Event) -> Option<Position> {
    match event.cause {
        Cause::Receive { sent_at } => Some(sent_at),
        _ => None,
    }
}

fn forget(base: &mut Base, peer: NodeId) {
    base.retain(|_, event| sent_at(event).is_none() || event.tuple.peer() != peer);
}

fn hold(base: &mut Base, event: Event) {
    match event.present {
        true => base.insert(event.tuple.key().to_vec(), event),
        false => base.remove(event.tuple.key()),
    };
}

/// A node's sealed log, as far as any disk has it.
pub(super) fn sealed_records(world: &World, seal: &Certified, node: NodeId) -> Vec<Record> {
    let Some(row) = seal.row(node) else { return Vec::new() };
    let processes = world.hosts.iter().filter_map(|host| host.process.as_ref());
    let copies = Copies(processes.filter_map(|process| process.node.shelf.pages(node)).collect());
    Log::new(&row.head.body, &copies).records(0..row.head.body.end).map_while(Result::ok).collect()
}

struct Copies(Vec<LogStore>);

impl Pages for Copies {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        self.0
            .iter()
            .find_map(|store| store.page(reference).ok())
            .ok_or(Unread::Missing(*reference))
    }
}
