//! The application on one node: the plan's writes, and the lab's job scheduler.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use inquest_net::Change;
use inquest_proto::{Input, Outcome, Write};
use inquest_roster::Time;
use inquest_rules::{Program, TableId, Tuple};

use crate::scheduler::Scheduler;

const ROUTING_TABLES: [&str; 4] = ["link", "originate", "deny", "route"];

pub(super) struct Application {
    pub scheduler: Scheduler,
    /// The watched tables, as the node has told of them.
    pub held: BTreeMap<Vec<u8>, Tuple>,
    /// Every change that it has given its node, confirmed or not.
    pub written: Vec<Change>,
    watched: Vec<TableId>,
    /// Whether it has seen what stands since its node last started.
    follows: bool,
    queue: VecDeque<Write>,
    /// The writes that are not yet confirmed.
    open: BTreeMap<u64, Vec<Change>>,
    next_id: u64,
}

impl Application {
    pub fn new(program: &Arc<Program>) -> Self {
        let scheduler = Scheduler::new(program).expect("the standard program has jobs");
        let routing = ROUTING_TABLES.iter().filter_map(|name| Some(program.table_named(name)?.id));
        let watched = routing.chain(scheduler.followed()).collect();
        Self {
            scheduler,
            held: BTreeMap::new(),
            written: Vec::new(),
            watched,
            follows: false,
            queue: VecDeque::new(),
            open: BTreeMap::new(),
            next_id: 0,
        }
    }

    pub fn write(&mut self, changes: Vec<Change>, urgent: bool) {
        let tuples = changes.iter().map(|change| (change.tuple.clone(), change.present)).collect();
        self.queue.push_back(Write {
            id: self.next_id,
            tuples,
            author: None,
            urgent,
            follows: None,
        });
        self.written.extend_from_slice(&changes);
        self.open.insert(self.next_id, changes);
        self.next_id += 1;
    }

    /// What to tell a node that has just started.
    pub fn greeting(&mut self) -> Input {
        self.follows = false;
        Input::Watch { id: 0, tables: self.watched.clone() }
    }

    pub fn restore(&mut self, now: Time, standing: Vec<inquest_proto::Change>) {
        self.held = standing
            .into_iter()
            .map(|change| (change.tuple.key().to_vec(), change.tuple))
            .collect();
        self.scheduler.restore(now, self.held.values());
        self.follows = true;
    }

    pub fn observe(&mut self, now: Time, changes: Vec<inquest_proto::Change>) {
        for inquest_proto::Change { tuple, present, .. } in changes {
            self.scheduler.observe(now, &tuple, present);
            match present {
                true => self.held.insert(tuple.key().to_vec(), tuple),
                false => self.held.remove(tuple.key()),
            };
        }
    }

    pub fn next_write(&mut self, now: Time) -> Option<Write> {
        let changes = if self.follows { self.scheduler.poll(now) } else { Vec::new() };
        if !changes.is_empty() {
            self.write(changes, false);
        }
        self.queue.pop_front()
    }

    /// Returns the changes that a confirmation is for, and their time.
    pub fn written(&mut self, now: Time, id: u64, outcome: Outcome) -> Option<(Time, Vec<Change>)> {
        match outcome {
            Outcome::Logged { refused, .. } => {
                let changes = self.open.get_mut(&id)?;
                for (index, _) in refused.into_iter().rev() {
                    self.scheduler.refused(now, &changes.remove(index));
                }
                None
            }
            Outcome::Confirmed { time } => Some((time, self.open.remove(&id)?)),
            Outcome::Refused(_) | Outcome::Unknown | Outcome::Forgotten => {
                self.open.remove(&id).and(None)
            }
        }
    }
}
