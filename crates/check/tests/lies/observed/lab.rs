//! A fleet in which each node has a feed called `bgp`.

use inquest_check::observed::Stamp;
use inquest_check::{Answer, Question, Scope, Subject};
use inquest_log::{Entry, Note};
use inquest_roster::Time;
use inquest_rules::{Cause, Event};

use crate::stage::Stage;

pub struct Lab {
    pub stage: Stage,
    /// When each tap began, unless it is dead.
    pub taps: Vec<Option<Time>>,
    /// What the tap of a node that is down has yet to give.
    pub spools: Vec<Option<Vec<(Stamp, String)>>>,
    pub last_position: u64,
}

impl Lab {
    pub fn of(nodes: usize, program: &str) -> Self {
        let stage = Stage::of(nodes, program, &[]);
        let mut lab = Self {
            taps: vec![Some(stage.now); nodes],
            stage,
            spools: vec![None; nodes],
            last_position: 0,
        };
        lab.wait(1);
        lab
    }

    /// A tuple, or with `-` its end. It takes 2 ms.
    pub fn see(&mut self, node: usize, text: &str) {
        self.give(node, Stamp { seen: self.stage.now, ..Stamp::default() }, text);
        self.stage.now = self.stage.now.plus_ms(2);
    }

    pub fn find(&mut self, node: usize, text: &str) {
        self.give(node, Stamp { seen: self.stage.now, is_found: true, ..Stamp::default() }, text);
    }

    pub fn give(&mut self, node: usize, stamp: Stamp, text: &str) {
        let Some(since) = self.taps[node] else { return };
        if let Some(spool) = &mut self.spools[node] {
            return spool.push((stamp, text.to_owned()));
        }
        self.stage.put(node, &format!("bgp({}, {}, 0)", since.0, stamp.seen.0));
        if !text.is_empty() {
            self.log(node, &stamp, text);
        }
    }

    pub fn log(&mut self, node: usize, stamp: &Stamp, text: &str) {
        let (tuple, present) =
            (self.stage.tuple(text.trim_start_matches('-')), !text.starts_with('-'));
        let tuple = if present { tuple } else { tuple.key_only() };
        let mut who = String::new();
        stamp.append_to(&mut who);
        let (event, note) =
            (Event { tuple, present, cause: Cause::Input }, Note { who, why: String::new() });
        let position =
            self.stage.log(node, Entry::Event { event: event.clone(), note: Some(note.into()) });
        self.stage.nodes[node].engine.restore(position, &event);
        self.last_position = position;
    }

    pub fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.stage.now = self.stage.now.plus_ms(990);
            (0..self.taps.len()).for_each(|node| self.see(node, ""));
            self.stage.close(1);
        }
    }

    pub fn stop_node(&mut self, node: usize) {
        (self.spools[node], self.stage.nodes[node].is_dead) = (Some(Vec::new()), true);
    }

    pub fn start_node(&mut self, node: usize) {
        self.stage.nodes[node].is_dead = false;
        for (stamp, text) in self.spools[node].take().unwrap() {
            self.give(node, stamp, &text);
        }
    }

    /// About now, once 7 s more are sealed.
    pub fn ask(&mut self, subject: Subject) -> Answer {
        let now = self.stage.now;
        self.wait(7);
        self.ask_about(subject, now, now)
    }

    pub fn ask_about(&self, subject: Subject, from: Time, to: Time) -> Answer {
        let scope = Scope { from, to, lookback_ms: self.stage.lookback_ms };
        self.stage.walk(Question { subject, scope }).1.answer
    }
}
