//! Prefetching along a path, which is how a walk beats the length of a route.
//!
//! A message that carries a path names the nodes that passed it on. So the node that received it can
//! say where the walk will go for several hops, and all those are asked at once for the pages that it
//! will need there. None of this is trusted, and a wrong guess only costs bytes.

use inquest_check::{Follow, Frame, LogQuery, Received, Task, TrailQuery, View, Window};
use inquest_log::{Key, Message, Read, Record};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Program, Tuple, Value};
use serde::{Deserialize, Serialize};

use crate::chase;

/// The most hops of one path that are prefetched at a time.
const MAX_HOPS: usize = 8;
/// Through how many of a key's sends, and how far back, the one with a path is sought.
const MAX_SENDS: usize = 32;
const RECENT_MS: u64 = 10_000;
/// How much later than its receiver a sender's clock may date a message.
const SKEW_MS: u64 = 100;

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
    /// The walk follows its trigger, and not only what it rests on.
    is_trigger: bool,
}

impl Hop {
    /// Where the walk goes from a receive that `task` has read.
    pub(crate) fn after(view: &View, frame: &Frame, task: &Task) -> Read<Vec<Self>> {
        let (position, is_trigger) = match *task {
            Task::Query(LogQuery::Step { position }) => (position, false),
            Task::Query(LogQuery::Trail(TrailQuery::Trigger(position))) => (position, true),
            _ => return Ok(Vec::new()),
        };
        let (program, record) = (view.cluster.latest_program(), view.cause(position)?);
        let Some(event) = record.entry.event().filter(|it| is_belief(program, it.tuple.key()))
        else {
            return Ok(Vec::new());
        };
        // A change for the worse has come along the path that the receiver had before.
        let follows_trigger = is_trigger || frame.follow == Follow::Causes;
        let replaced =
            if follows_trigger { view.standing(event.tuple.key(), position)? } else { None };
        let hop = |(message, is_superseded): (&Record, bool)| {
            let (key, path) = (Key::from_slice(event.tuple.key()), path_in(program, message)?);
            Some(Self {
                key,
                receiver: view.node(),
                path,
                time: record.time,
                is_superseded,
                is_trigger,
            })
        };
        let messages = [(&record, false)].into_iter().chain(replaced.iter().map(|old| (old, true)));
        Ok(messages.filter_map(hop).collect())
    }

    pub(crate) fn in_chase(key: &[u8], time: Time) -> Self {
        let (key, receiver, path) = (key.into(), NodeId(0), Vec::new());
        Self { key, receiver, path, time, is_superseded: false, is_trigger: false }
    }

    /// About how many tasks it takes to serve.
    pub(crate) fn work(&self) -> usize {
        if self.path.is_empty() { chase::TASKS_PER_PART } else { 0 }
    }

    /// This hop and those before it, each with its sender.
    pub(crate) fn along(&self) -> impl Iterator<Item = (NodeId, Self)> {
        let receivers = [self.receiver].into_iter().chain(self.path.iter().copied());
        let hops = self.path.iter().zip(receivers).enumerate().take(MAX_HOPS);
        hops.map(|(index, (&sender, receiver))| {
            (sender, Self { receiver, path: self.path[index..].to_vec(), ..self.clone() })
        })
    }

    /// What two guesses at the same send have in common.
    pub(crate) fn identity(&self) -> impl Serialize {
        let without_peer = &self.key[..self.key.len().saturating_sub(size_of::<NodeId>())];
        (without_peer, self.receiver, &self.path, self.is_superseded, self.is_trigger)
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

        let mut queries = vec![LogQuery::Source(received.clone())];
        queries.extend(self.is_trigger.then(|| across(true).into()));
        let (to, closed) = (frame.scope.to, view.head.body.closed);
        let last = view.log.version(key.key(), view.position_after(to.min(closed))?)?;
        if last.is_some_and(|last| last.position == send.position)
            && let Some(keys) = program.pattern_of_key(key.key())
        {
            queries.push(across(false).into());
            queries.push(LogQuery::Interval(Box::new(Window { keys, from: to, to })));
        }
        Ok(queries.into_iter().map(Task::Query).collect())
    }

    fn find_send(&self, view: &View, key: &[u8]) -> Read<Option<Record>> {
        let position_by = |time: Time| view.position_after(time.min(view.head.body.closed));
        let since = position_by(self.time.minus_ms(RECENT_MS))?;
        let (mut before, mut later): (Position, _) =
            (position_by(self.time.plus_ms(SKEW_MS))?, None);
        for _ in 0..MAX_SENDS {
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
