//! Prefetching along a path, which is how a walk beats the length of a route.
//!
//! A message that carries a path names the nodes that passed it on. So the node that received it can
//! say where the walk will go for several hops, and all those are asked at once for the pages that it
//! will need there. None of this is trusted, and a wrong guess only costs bytes.

use inquest_check::{Finding, Follow, Frame, LogQuery, Received, Task, TrailQuery, View, Window};
use inquest_log::{Key, Message, Read, Record};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Program, Tuple, Value};
use serde::{Deserialize, Serialize};

use crate::{Job, chase};

/// The most hops of one path that are prefetched at a time. A trace reads little at each.
const MAX_HOPS: usize = 16;
const MAX_TRACED_HOPS: usize = 128;
/// Through how many of a key's sends, and how far back, the one with a path is sought.
const MAX_SENDS: usize = 32;
const RECENT_MS: u64 = 10_000;
/// A dead path was built up over a whole hunt, so its search goes this many times as far.
const TRACED_DEPTH: u8 = 8;
/// How much later than its receiver a sender's clock may date a message.
const SKEW_MS: u64 = 100;
/// A log with more findings than this is part of a large answer, whose waves are full anyway.
const FEW_FINDINGS: usize = 2_048;

/// A send that a walk is likely to visit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hop {
    /// The message's key, as some receiver has it.
    key: Key,
    receiver: NodeId,
    /// The path in the message, which starts at its sender. Without one, this stands for all of a
    /// node's part in a [chase](crate::chase).
    path: Vec<NodeId>,
    /// It was sent by this time.
    pub(crate) time: Time,
    /// The walk wants the send that took its place, and not this one.
    is_superseded: bool,
    purpose: Purpose,
}

/// What the walk will want of a send.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Purpose {
    /// What it rests on.
    Support,
    /// That, and its trigger.
    Trigger,
    /// Only whether it follows from inputs.
    Grounds,
    /// A comparison like this one.
    Comparison(TrailQuery),
    /// Only the state that it stands on at the end of the window.
    State,
}

impl Hop {
    /// Where the walk goes from a receive that `task` has read.
    pub(crate) fn after(view: &View, frame: &Frame, task: &Task) -> Read<Vec<Self>> {
        let (position, purpose) = match *task {
            Task::Query(LogQuery::Step { position }) => (position, Purpose::Support),
            Task::Query(LogQuery::Trail(TrailQuery::Trigger(position))) => {
                (position, Purpose::Trigger)
            }
            Task::Query(LogQuery::Trail(TrailQuery::Standing(position))) => {
                (position, Purpose::State)
            }
            Task::Query(LogQuery::Trail(ref query @ TrailQuery::Difference(ref asked))) => {
                (asked.position, Purpose::Comparison(query.clone()))
            }
            _ => return Ok(Vec::from_iter(Self::tracing(view.cluster.latest_program(), task))),
        };
        let (program, record) = (view.cluster.latest_program(), view.cause(position)?);
        let Some(event) = record.entry.event().filter(|it| is_belief(program, it.tuple.key()))
        else {
            return Ok(Vec::new());
        };
        // A change for the worse has come along the path that the receiver had before.
        let follows_trigger = purpose == Purpose::Trigger || frame.follow == Follow::Causes;
        let replaced =
            if follows_trigger { view.standing(event.tuple.key(), position)? } else { None };
        let hop = |(message, is_superseded): (&Record, bool)| {
            let (key, path) = (Key::from_slice(event.tuple.key()), path_in(program, message)?);
            let (receiver, purpose) = (view.node(), purpose.clone());
            Some(Self { key, receiver, path, time: record.time, is_superseded, purpose })
        };
        let messages = [(&record, false)].into_iter().chain(replaced.iter().map(|old| (old, true)));
        Ok(messages.filter_map(hop).collect())
    }

    /// The path along which a `task` traces a message back to inputs.
    pub(crate) fn tracing(program: &Program, task: &Task) -> Option<Self> {
        let Task::Query(LogQuery::Trail(TrailQuery::SentGrounds(ref received, time))) = *task
        else {
            return None;
        };
        let Received { receiver, message: Message { ref tuple, .. } } = **received;
        let (key, path) = (tuple.key().into(), path_of(program, tuple)?);
        Some(Self { key, receiver, path, time, is_superseded: false, purpose: Purpose::Grounds })
    }

    pub(crate) fn in_chase(key: &[u8], time: Time) -> Self {
        let (key, receiver, path) = (key.into(), NodeId(0), Vec::new());
        Self { key, receiver, path, time, is_superseded: false, purpose: Purpose::Support }
    }

    /// About how many tasks it takes to serve.
    pub(crate) fn work(&self) -> usize {
        if self.path.is_empty() { chase::TASKS_PER_PART } else { 0 }
    }

    /// None for a part in a chase.
    pub(crate) fn sender(&self) -> Option<NodeId> {
        self.path.first().copied()
    }

    /// This hop and those before it, each with its sender.
    pub(crate) fn along(&self) -> impl Iterator<Item = (NodeId, Self)> {
        let receivers = [self.receiver].into_iter().chain(self.path.iter().copied());
        let hops = self.path.iter().zip(receivers).enumerate().take(self.reach());
        hops.map(|(index, (&sender, receiver))| {
            (sender, Self { receiver, path: self.path[index..].to_vec(), ..self.clone() })
        })
    }

    pub(crate) fn is_a_trace(&self) -> bool {
        self.purpose == Purpose::Grounds
    }

    fn reach(&self) -> usize {
        if self.is_a_trace() { MAX_TRACED_HOPS } else { MAX_HOPS }
    }

    /// What two guesses at the same send have in common.
    pub(crate) fn identity(&self) -> impl Serialize {
        let without_peer = &self.key[..self.key.len().saturating_sub(size_of::<NodeId>())];
        let purpose = match &self.purpose {
            Purpose::Comparison(TrailQuery::Difference(asked)) => Err((asked.side, asked.period)),
            other => Ok(other),
        };
        (without_peer, self.receiver, &self.path, self.is_superseded, purpose)
    }

    /// At the sender: the tasks that the walk will bring.
    pub(crate) fn tasks(&self, view: &View, frame: &Frame) -> Read<Vec<Task>> {
        let program = view.cluster.latest_program();
        if !is_belief(program, &self.key) {
            return Ok(Vec::new());
        }
        if let Some(like) = program.pattern_of_key(&self.key).filter(|_| self.path.is_empty()) {
            return Ok(chase::part(view, &like, self.time)?.into_iter().map(Task::Query).collect());
        }
        let key = Tuple::new(&self.key, &[]).mirrored(self.receiver);
        let Some(send) = self.find_send(view, key.key())? else { return Ok(Vec::new()) };
        let Some(event) = send.entry.event() else { return Ok(Vec::new()) };
        let tuple = event.tuple.mirrored(view.node());
        let message = Message { tuple, present: event.present, sent_at: send.position };
        let received = Box::new(Received { receiver: self.receiver, message });
        let across = |is_trigger| TrailQuery::Across { received: received.clone(), is_trigger };

        let (to, closed) = (frame.scope.to, view.head.body.closed);
        let last = view.log.version(key.key(), view.position_after(to.min(closed))?)?;
        let stands = last.is_some_and(|last| last.position == send.position);
        let keys = program.pattern_of_key(key.key()).filter(|_| stands);
        let state = keys.map(|keys| LogQuery::Interval(Box::new(Window { keys, from: to, to })));
        let is_trigger =
            self.purpose == Purpose::Trigger && self.time.ms_since(send.time) < RECENT_MS;
        let is_folded = frame.follow == Follow::Standing
            && !(is_trigger || stands && self.purpose == Purpose::Support);
        if let Purpose::Comparison(TrailQuery::Difference(mut asked)) = self.purpose.clone() {
            (asked.position, asked.wanted) = (send.position, program.pattern_of(&event.tuple));
            return Ok(vec![Task::Query(TrailQuery::Difference(asked).into())]);
        } else if self.purpose == Purpose::State {
            return Ok(Vec::from_iter(state.map(Task::Query)));
        } else if is_folded || self.is_a_trace() {
            return Ok(vec![Task::Query(TrailQuery::SentGrounds(received, self.time).into())]);
        }
        let mut queries = vec![LogQuery::Source(received.clone())];
        queries.extend(is_trigger.then(|| across(true).into()));
        queries.extend(state.into_iter().flat_map(|state| [across(false).into(), state]));
        Ok(queries.into_iter().map(Task::Query).collect())
    }

    fn find_send(&self, view: &View, key: &[u8]) -> Read<Option<Record>> {
        let position_by = |time: Time| view.position_after(time.min(view.head.body.closed));
        let depth = if self.is_a_trace() { TRACED_DEPTH } else { 1 };
        let since = position_by(self.time.minus_ms(RECENT_MS * u64::from(depth)))?;
        let (mut before, mut later): (Position, _) =
            (position_by(self.time.plus_ms(SKEW_MS))?, None);
        for _ in 0..MAX_SENDS * usize::from(depth) {
            let recent = view.log.last_change(key, before, since.min(before))?;
            let send = match recent {
                Some(version) => Some(view.log.record(version.position)?),
                None => view.standing(key, before)?,
            };
            let Some(send) = send else { break };
            if path_in(view.cluster.latest_program(), &send).as_ref() == Some(&self.path) {
                return Ok(if self.is_superseded { later } else { Some(send) });
            } else if send.position < since {
                break;
            }
            (before, later) = (send.position, Some(send));
        }
        Ok(None)
    }
}

impl Job {
    /// Names the paths of the receives among its new findings. A reply does that too, but the pages may have come
    /// with an earlier one, or from the cache.
    pub(crate) fn name_hops(&mut self) {
        let (agenda, frame) = (self.check.agenda(), self.check.frame());
        if agenda.finished() > FEW_FINDINGS || frame.follow == Follow::Effects {
            return;
        }
        let view = View::new(self.check.cluster(), self.check.head(), &*self.pages);
        let program = view.cluster.latest_program();
        for (task, found) in agenda.all_found() {
            use TrailQuery::{Difference, Standing, Trigger};
            let exit = match (task.query(), found.as_deref()) {
                (_, Ok(Finding::Step(step))) => {
                    path_in(program, &step.record).map(|_| task.clone())
                }
                (Some(LogQuery::Trail(Trigger(_) | Standing(_) | Difference(_))), Ok(_)) => {
                    Some(task.clone())
                }
                _ => frame.way_upstream(task, found),
            };
            if let Some(exit) = exit
                && agenda.number(task).is_some_and(|number| self.named.insert(number))
            {
                self.next_hops.extend(Hop::after(&view, &frame, &exit).into_iter().flatten());
            }
        }
    }
}

fn is_belief(program: &Program, key: &[u8]) -> bool {
    program.pattern_of_key(key).is_some_and(|keys| keys.is_message() && !keys.is_outgoing())
}

fn path_in(program: &Program, record: &Record) -> Option<Vec<NodeId>> {
    path_of(program, &record.entry.event().filter(|event| event.present)?.tuple)
}

pub(crate) fn path_of(program: &Program, tuple: &Tuple) -> Option<Vec<NodeId>> {
    program.values(tuple).into_iter().find_map(|value| match value? {
        Value::Path(path) => Some(path),
        _ => None,
    })
}
