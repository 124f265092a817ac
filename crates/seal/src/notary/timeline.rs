//! Where the time of a slow round went, for the operator's log.

use std::fmt;

use inquest_roster::{NodeId, Time};

use super::Notary;

/// When each step of the present round was first seen here.
#[derive(Default)]
pub(super) struct Timeline {
    /// With their size.
    changes: Option<(Time, usize)>,
    judged: Option<Time>,
    prevotes: Option<Time>,
}

/// Times count from the round's beginning at this notary.
#[derive(Debug)]
pub struct SlowRound {
    pub leader: NodeId,
    height: u64,
    number: u32,
    took_ms: u64,
    allowance_ms: u64,
    bytes: Option<usize>,
    steps: [(&'static str, Option<u64>); 4],
}

impl Notary {
    pub(super) fn note_steps(&mut self) {
        let (height, now) = (&self.height, self.now.steady);
        let header = height.round.proposal.as_ref().map(|(it, ..)| &it.header);
        let changes = header.and_then(|it| height.changes(it.changes)).map(|it| (now, it.len()));
        let is_judged = !matches!(height.round.verdict, super::height::Verdict::Open);
        let prevotes = height.prevotes().map(|_| now);
        let line = &mut self.height.round.timeline;
        line.changes = line.changes.or(changes);
        line.judged = line.judged.or(is_judged.then_some(now));
        line.prevotes = line.prevotes.or(prevotes);
    }

    /// The present round is about to end.
    pub(super) fn tell_if_round_was_slow(&mut self) {
        let round = &self.height.round;
        let since = |at: Time| at.ms_since(round.began);
        let (took_ms, line) = (since(self.now.steady), &round.timeline);
        if took_ms > self.height.intervals.stale_ms() && self.takes_part() {
            self.out.slow_rounds.push(SlowRound {
                leader: round.leader,
                height: self.height.number,
                number: round.number,
                took_ms,
                allowance_ms: self.busy_ms() + self.slow_disks.allowance_ms,
                bytes: line.changes.map(|it| it.1),
                steps: [
                    ("proposal", round.proposal.as_ref().map(|it| since(it.1))),
                    ("changes", line.changes.map(|it| since(it.0))),
                    ("checked", line.judged.map(since)),
                    ("prevotes", line.prevotes.map(since)),
                ],
            });
        }
    }
}

impl fmt::Display for SlowRound {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, number, took_ms, allowance_ms, .. } = self;
        write!(
            f,
            "round {number} of seal {height} lasted {took_ms} ms, with {allowance_ms} ms extra"
        )?;
        for (step, ms) in self.steps {
            ms.map_or(Ok(()), |ms| write!(f, ", {step} at {ms}"))?;
        }
        self.bytes.map_or(Ok(()), |bytes| write!(f, ", {} KB of changes", bytes >> 10))
    }
}
