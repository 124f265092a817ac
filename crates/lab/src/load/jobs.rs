//! One node's part of the job load: small shuffles, run by its team and then forgotten.

use inquest_roster::{NodeId, Time};

use crate::cluster::node_id;
use crate::scheduler::Job;
use crate::workflow::{Task, Workflow};

/// What the name of every job of the load starts with.
pub const JOB_PREFIX: &str = "load-";
/// The events that one job gives in the whole fleet, from submission to retraction.
pub const EVENTS_PER_JOB: f64 = 240.0;
const TEAM: usize = 4;

pub struct Jobs {
    me: usize,
    team: Vec<NodeId>,
    number: u64,
    owed: f64,
}

impl Jobs {
    pub fn new(me: usize, nodes: usize, now: Time) -> Self {
        let team_of = |node: usize| (node / TEAM).min((nodes / TEAM).saturating_sub(1));
        let others = (0..nodes).filter(|&node| team_of(node) == team_of(me));
        let team = others.filter(|&node| node != me || nodes == 1).map(node_id).collect();
        // Counting on from the clock keeps names fresh after a restart.
        Self { me, team, number: now.0 % (1 << 32), owed: me as f64 / nodes as f64 }
    }

    /// The jobs to submit, if each node of the fleet is to record about `events` more.
    pub(crate) fn step(&mut self, events: f64) -> Vec<Job> {
        self.owed += events / EVENTS_PER_JOB;
        let count = self.owed as usize;
        self.owed = self.owed.fract();
        (0..count).map(|_| self.next_job()).collect()
    }

    fn next_job(&mut self) -> Job {
        self.number += 1;
        self.team.rotate_left(1);
        let graph: [(&str, &[usize]); 5] =
            [("m0", &[]), ("m1", &[]), ("r0", &[0, 1]), ("r1", &[0, 1]), ("out", &[2, 3])];
        let tasks = graph.map(|(id, parents)| Task::new(id.into(), parents.into(), None));
        Job {
            name: format!("{JOB_PREFIX}{}-{:x}", self.me, self.number),
            workflow: Workflow { tasks: tasks.into() },
            workers: self.team.clone(),
            retry: false,
            passing: true,
        }
    }
}
