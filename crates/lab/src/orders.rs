//! What an operator can tell a lab node, over the node's own authenticated port.

use std::collections::HashMap;

use inquest_roster::{Position, Time};
use inquest_rules::{Program, Tuple, Value};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::lies::{Kind, Lie, Told};
use crate::load::pace::Tally;
use crate::oracle::Route;
use crate::scheduler::{Job, Progress};

/// Rates, lies and jobs are kept on disk, and taken up again after `lab start`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Make your part of a standard load of this many events a node a second.
    Rate(u32),
    Lie(Lie),
    /// Coordinate this job.
    Submit(Job),
    /// How long each task of a job runs, should it be placed with you.
    Stage {
        job: String,
        run_ms: Vec<(String, u32)>,
    },
    /// Gives [`Report::Progress`].
    Progress {
        job: String,
    },
    /// From a node further down the pacing tree. Gives [`Report::Pace`].
    Tally(Tally),
    /// Gives [`Report::Usage`].
    Usage,
    /// End as if the power had gone.
    Die,
    /// Gives [`Report::Told`].
    Confess,
    /// Gives [`Report::Routes`].
    Routes(Vec<IpNet>),
    /// Gives [`Report::Forged`].
    Forged(Vec<Position>),
    /// Stop every thread for a while, as a machine that hangs.
    Freeze {
        seconds: u32,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    Done,
    Progress(Progress),
    Pace(f64),
    Usage(Usage),
    Told(Vec<Told>),
    /// The node's clock, and those of the routes that it held just before.
    Routes(Time, HashMap<IpNet, Route>),
    /// Those of the records that the node falsified.
    Forged(Vec<Position>),
}

/// What a node's process has used since it started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub pid: u32,
    /// When this was read, by the node's clock.
    pub at: Time,
    pub events: u64,
    /// User and system time.
    pub cpu_us: u64,
    /// The part of it that went into answering askers, apart from sockets and TLS.
    pub serving_cpu_us: u64,
    /// Zero where the system does not tell.
    pub resident_bytes: u64,
    pub footprint: inquest_node::Footprint,
    /// All its files, and those of its own log.
    pub disk_bytes: u64,
    pub own_log_bytes: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Whether the load has yet to originate some of its prefixes.
    pub filling: bool,
    pub rate: u32,
    pub lies: Vec<Kind>,
}

/// A tuple of the `route` table, in the oracle's terms.
pub fn as_route(program: &Program, tuple: &Tuple) -> Option<(IpNet, Route)> {
    use Value::{Int, Node, Path, Prefix};
    let values: Vec<_> = program.values(tuple).into_iter().flatten().collect();
    let [Prefix(prefix), Node(next_hop), Int(cost), Path(path)] = &values[..] else { return None };
    let path = path.iter().map(|node| node.index()).collect();
    Some((*prefix, Route { next_hop: next_hop.index(), cost: *cost, path }))
}
