//! The few short stories that the search tells in every way. `r-1` is the liar in each.

pub struct Script {
    pub name: &'static str,
    /// Added to the standard rules.
    pub rules: &'static str,
    /// `(one, other, cost)`.
    pub links: &'static [(u16, u16, u32)],
    /// Played honestly.
    pub prologue: &'static [Move],
    pub moves: &'static [Move],
    /// What is asked about, and where.
    pub watched: &'static [(u16, &'static str)],
}

#[derive(Clone, Copy)]
pub enum Move {
    /// Gives an input or makes a choice, if the rules allow it.
    Put(u16, &'static str),
    Drop(u16, &'static str),
    /// Lets all messages arrive, and ends no block.
    Settle,
    /// The same, then a second with its heartbeats, and the end of a block.
    Second,
    /// Seconds in which a liar has nothing new to try, and nothing is asked.
    Idle(u32),
    /// Nothing gets from the first node to the second any more.
    Cut(u16, u16),
    /// The first node starts a new session to the second, which ends any cut.
    Reopen(u16, u16),
}

use Move::{Cut, Drop, Idle, Put, Reopen, Second, Settle};

use crate::sim::luck::RIVALS;

const ORIGIN: &str = "originate(10.0.0.0/8)";
const LONGER: &str = "originate(10.4.0.0/16)";
const ROUTE: &str = "route(10.0.0.0/8)";
const JOB: [&str; 3] = ["task(j, t)", "job(j)", "place(j, t, r-1, 1)"];

pub const SCRIPTS: [Script; 9] = [
    Script {
        name: "cut",
        rules: "",
        links: &[(0, 1, 1), (1, 2, 1)],
        prologue: &[Put(0, ORIGIN), Second],
        moves: &[
            Drop(1, "link(r-0)"),
            Second,
            Drop(0, ORIGIN),
            Settle,
            Put(1, "link(r-0, 2)"),
            Put(0, ORIGIN),
            Second,
        ],
        watched: &[(1, ROUTE), (2, ROUTE)],
    },
    Script {
        name: "rival",
        rules: RIVALS,
        links: &[(0, 1, 1), (2, 1, 5)],
        prologue: &[Put(2, ORIGIN), Second],
        moves: &[
            Put(0, ORIGIN),
            Settle,
            Drop(0, ORIGIN),
            Second,
            Put(3, "link(r-1, 1)"),
            Put(1, "link(r-3, 1)"),
            Second,
        ],
        watched: &[
            (1, ROUTE),
            (1, "route(10.0.0.0/8, r-0)"),
            (1, "offerer(10.0.0.0/8)"),
            (3, ROUTE),
        ],
    },
    Script {
        name: "flap",
        rules: "",
        links: &[(0, 1, 1), (1, 2, 1)],
        prologue: &[Put(0, ORIGIN), Put(1, "deny(r-2, 10.0.0.0/8)"), Second],
        moves: &[
            Drop(0, ORIGIN),
            Settle,
            Put(0, ORIGIN),
            Settle,
            Drop(1, "deny(r-2, 10.0.0.0/8)"),
            Second,
            Drop(0, ORIGIN),
            Second,
        ],
        watched: &[(1, ROUTE), (2, ROUTE)],
    },
    Script {
        name: "hunt",
        rules: "",
        links: &[(0, 1, 1), (2, 1, 2), (3, 1, 3)],
        prologue: &[Put(0, ORIGIN), Put(2, ORIGIN), Put(3, ORIGIN), Second],
        moves: &[
            Drop(0, ORIGIN),
            Drop(2, ORIGIN),
            Settle,
            Put(1, "link(r-3, 4)"),
            Drop(3, ORIGIN),
            Second,
        ],
        watched: &[(1, ROUTE)],
    },
    Script {
        name: "address",
        rules: "",
        links: &[(0, 1, 1), (2, 1, 1)],
        prologue: &[Put(0, ORIGIN), Second],
        moves: &[Put(2, LONGER), Second, Drop(2, LONGER), Second],
        watched: &[(1, "route(10.4.1.1)"), (1, "route(10.4.1.1, r-0)")],
    },
    Script {
        name: "reset",
        rules: "",
        links: &[(0, 1, 1), (1, 2, 1)],
        prologue: &[Put(0, ORIGIN), Second],
        moves: &[
            Reopen(0, 1),
            Second,
            Cut(0, 1),
            Idle(6),
            Put(1, "link(r-0, 2)"),
            Second,
            Reopen(0, 1),
            Second,
        ],
        watched: &[(1, ROUTE), (2, ROUTE)],
    },
    Script {
        name: "worker",
        rules: "",
        links: &[],
        prologue: &[Put(0, JOB[0]), Put(0, JOB[1]), Put(0, JOB[2]), Second],
        moves: &[
            Put(1, "finish(j, t, 1)"),
            Second,
            Drop(1, "finish(j, t)"),
            Put(1, "evict(j, t)"),
            Put(1, "finish(j, t, 1)"),
            Settle,
            Drop(0, "place(j, t)"),
            Second,
        ],
        watched: &[(1, "output(j, t)"), (0, "done(j)")],
    },
    Script {
        name: "stranger",
        rules: "",
        links: &[],
        prologue: &[Put(0, JOB[0]), Put(2, JOB[0]), Second],
        moves: &[
            Put(0, JOB[2]),
            Settle,
            Put(2, "place(j, t, r-1, 2)"),
            Second,
            Drop(0, "place(j, t)"),
            Second,
        ],
        watched: &[(1, "ready(j, t)")],
    },
    Script {
        name: "coordinator",
        rules: "",
        links: &[],
        prologue: &[Put(1, JOB[0]), Put(1, JOB[1]), Put(1, "place(j, t, r-0, 1)"), Second],
        moves: &[
            Put(0, "finish(j, t, 1)"),
            Second,
            Put(0, "evict(j, t)"),
            Settle,
            Put(1, "task(j, u)"),
            Second,
        ],
        watched: &[(1, "done(j)"), (1, "partition(j, t)")],
    },
];
