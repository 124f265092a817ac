//! The standard load, of which each lab node makes its own part.

pub mod jobs;
pub mod pace;
pub mod routes;

use inquest_net::Change;
use inquest_roster::Time;
use inquest_rules::{Program, Value};
use jobs::Jobs;
use pace::Tally;
use routes::{Input, Routes};

use crate::cluster::{Plan, node_id};
use crate::scheduler::Job;

const STEP_MS: std::ops::RangeInclusive<u64> = 25..=250;
/// A step that is this late means that the node cannot keep up. Its work is skipped.
const STRAIN_MS: u64 = 500;
/// One second in this many runs at three times the mean rate.
pub const BURST_PERIOD_S: u64 = 10;
const BURST: f64 = 3.0;
const JOB_SHARE: f64 = 0.2;
const STANDARD_PREFIXES: u32 = 10_000;

pub struct Load {
    rate: u32,
    /// What the first guess at the churn is multiplied by.
    pub pace: f64,
    routes: Routes,
    jobs: Jobs,
    stepped: Time,
    tally: Tally,
}

/// How many prefixes the load has. Low rates get fewer, so that they fill in the same time.
pub fn prefix_count(plan: &Plan, rate: u32) -> u32 {
    plan.prefixes.unwrap_or((rate / 2).clamp(16, STANDARD_PREFIXES))
}

impl Load {
    pub fn new(plan: &Plan, me: usize, rate: u32, now: Time) -> Self {
        Self {
            rate,
            pace: pace::first(plan.topology.names.len()),
            routes: Routes::new(plan, me, prefix_count(plan, rate)),
            jobs: Jobs::new(me, plan.topology.names.len(), now),
            stepped: now,
            tally: Tally::default(),
        }
    }

    /// Goes on at another rate, unless that calls for other prefixes.
    pub(crate) fn retune(&mut self, plan: &Plan, rate: u32) -> bool {
        let same_prefixes = rate > 0 && prefix_count(plan, rate) == prefix_count(plan, self.rate);
        if same_prefixes {
            self.rate = rate;
        }
        same_prefixes
    }

    pub(crate) fn is_filling(&self) -> bool {
        self.routes.is_filling()
    }

    pub(crate) fn next_deadline(&self) -> Time {
        let for_100_events = 100_000 / u64::from(self.rate.max(1));
        self.stepped.plus_ms(for_100_events.clamp(*STEP_MS.start(), *STEP_MS.end()))
    }

    /// The inputs and jobs that have fallen due.
    pub(crate) fn step(&mut self, now: Time, program: &Program) -> (Vec<Change>, Vec<Job>) {
        // A clock that steps back must not stall the load.
        self.stepped = self.stepped.min(now);
        if now < self.next_deadline() {
            return Default::default();
        }
        let elapsed_ms = now.ms_since(std::mem::replace(&mut self.stepped, now));
        let mean = f64::from(self.rate) * elapsed_ms as f64 / 1e3;
        let wanted = mean * burst_factor(now);
        let strained = if elapsed_ms > STRAIN_MS { wanted } else { 0.0 };
        self.tally += Tally { wanted, strained, mean, ..Tally::default() };
        let events = wanted - strained;
        let inputs = self.routes.step(now, events * (1.0 - JOB_SHARE), self.pace);
        (changes(inputs, program), self.jobs.step(events * JOB_SHARE))
    }

    /// Ends the load, with the inputs that put back the prefixes and links that are away.
    pub(crate) fn stop(mut self, program: &Program) -> Vec<Change> {
        changes(self.routes.settle(), program)
    }

    pub(crate) fn count(&mut self, tally: Tally) {
        self.tally += tally;
    }

    /// What was counted since the last call.
    pub(crate) fn take_tally(&mut self) -> Tally {
        let tally = std::mem::take(&mut self.tally);
        Tally { filling: tally.filling || self.is_filling(), ..tally }
    }
}

/// The whole fleet bursts together, by the clock.
fn burst_factor(now: Time) -> f64 {
    let period = BURST_PERIOD_S as f64;
    match now.0 / 1_000 % BURST_PERIOD_S {
        0 => BURST,
        _ => (period - BURST) / (period - 1.0),
    }
}

fn changes(inputs: Vec<Input>, program: &Program) -> Vec<Change> {
    let change = |input| {
        let peer = |index| Value::Node(node_id(index));
        let (table, values, present) = match input {
            Input::Originate(prefix) => ("originate", vec![Value::Prefix(prefix)], true),
            Input::Withdraw(prefix) => ("originate", vec![Value::Prefix(prefix)], false),
            Input::LinkUp(to, cost) => ("link", vec![peer(to), Value::Int(cost.into())], true),
            Input::LinkDown(to) => ("link", vec![peer(to)], false),
        };
        let tuple = program.tuple(program.table_named(table)?.id, &values).ok()?;
        Some(Change { tuple, present })
    };
    inputs.into_iter().filter_map(change).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_leave_the_mean_alone() {
        let factors: Vec<_> =
            (7..7 + BURST_PERIOD_S).map(|s| burst_factor(Time(s * 1_000))).collect();
        assert!(factors.contains(&3.0));
        assert!((factors.iter().sum::<f64>() - BURST_PERIOD_S as f64).abs() < 1e-9);
    }
}
