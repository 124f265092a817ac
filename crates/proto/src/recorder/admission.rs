//! Which steps a node takes: only those that it can log, and later snapshot and retract.
//!
//! A step runs within a budget, and is taken back unless it passes. A refused step leaves no record,
//! so no two nodes need agree on these limits, and no replay depends on them.

use inquest_log::{Entry, Packer, Record};
use inquest_roster::{Incarnation, NodeId, Time};
use inquest_rules::{Budget, Cause, Event, Refused};

use super::room::{CRAMMED, CROWDED, Source};
use super::scribe::LogWriter;
use crate::MAX_WRITE_TUPLES;

/// The most memory that one write or one batch may take: about 8 million events, or a few seconds.
const MAX_STEP_BYTES: usize = 1 << 31;
/// The same for a step that only takes something back, or that the node may not refuse.
const MAX_NEEDED_STEP_BYTES: usize = MAX_STEP_BYTES.saturating_mul(4);

/// A step that has begun, and can be taken back.
pub(super) struct Attempt {
    /// None for a reset.
    source: Option<Source>,
    /// A reset may, and so may a write that is given again.
    pub may_overfill: bool,
    pub has_note: bool,
    adds: bool,
    budget: Budget,
    /// Whether earlier tuples of its write have taken most of that.
    is_short: bool,
    /// As they were before it.
    fullness: f64,
    stored_bytes: usize,
}

/// The work that the tuples of one write have taken so far.
#[derive(Clone, Copy, Default)]
pub(super) struct Spent {
    memory: usize,
    visits: usize,
}

impl Spent {
    const ALL: Self = Self { memory: usize::MAX, visits: usize::MAX };

    /// What is left for the next tuple. Each gets a little, so that cheap ones still pass.
    fn left_of(self, budget: Budget) -> Budget {
        let left = |all: usize, spent| all.saturating_sub(spent).max(all / MAX_WRITE_TUPLES);
        let (memory, visits) = (left(budget.memory, self.memory), left(budget.visits, self.visits));
        Budget { memory, visits, ..budget }
    }

    fn add(&mut self, budget: Budget, left: Budget) {
        self.memory = self.memory.saturating_add(budget.memory - left.memory);
        self.visits = self.visits.saturating_add(budget.visits - left.visits);
    }
}

impl LogWriter {
    /// Whether the open block must be closed before a large step can fit in it.
    pub fn is_block_crowded(&self) -> bool {
        self.block_bytes() > self.room.block_bytes() / 8
    }

    pub fn is_block_half_crowded(&self) -> bool {
        self.block_bytes() > self.room.block_bytes() / 16
    }

    /// What the open block will hold after the next flush.
    pub fn block_bytes(&self) -> usize {
        self.logged_bytes + self.engine.pending_logged_bytes()
    }

    pub fn fullness(&self) -> f64 {
        self.room.fullness(&self.engine)
    }

    pub fn budget(&self, adds: bool) -> Budget {
        let memory = match adds {
            _ if self.is_overrun => 0,
            true => MAX_STEP_BYTES.min(self.room.memory.saturating_sub(self.engine.weight())),
            false => MAX_NEEDED_STEP_BYTES.min(self.room.memory),
        };
        Budget { logged: self.room_in_block(), ..Budget::of(memory) }
    }

    pub fn begin(&mut self, source: Option<Source>, adds: bool, spent: Spent) -> Attempt {
        self.drop_overtaken_allowances();
        let whole = self.budget(adds);
        let mut budget = spent.left_of(whole);
        let is_short = budget.visits < whole.visits / 2 || budget.memory < whole.memory / 2;
        if !adds {
            // It is measured afterwards.
            budget.logged = budget.logged.saturating_add(self.engine.stored_bytes());
        }
        self.engine.begin(budget);
        let (fullness, stored_bytes) = (self.fullness(), self.room.stored_bytes(&self.engine));
        Attempt {
            source,
            may_overfill: false,
            has_note: false,
            adds,
            budget,
            is_short,
            fullness,
            stored_bytes,
        }
    }

    /// Keeps the step that gave `events`, or takes it back.
    pub fn admit(
        &mut self,
        attempt: Attempt,
        events: &[Event],
        spent: &mut Spent,
    ) -> Result<(), Refused> {
        let Attempt { source, budget, is_short, .. } = attempt;
        spent.add(budget, self.engine.budget());
        let sender = source.and_then(Source::peer);
        sender.inspect(|&peer| self.room.count_beliefs(&self.engine, peer));
        let verdict = match self.judge(&attempt, events) {
            Err(Refused::OverBudget) if is_short => Err(Refused::WriteSpent),
            verdict => verdict,
        };
        if verdict.is_ok() {
            self.engine.commit();
            source.inspect(|&it| self.room.charge(it, self.fullness() - attempt.fullness));
        } else {
            self.engine.roll_back();
            self.room.recount_beliefs(&self.engine);
        }
        if let Err(Refused::OverBudget | Refused::Irretractable) = verdict {
            *spent = Spent::ALL;
            // It may only have lacked room in this block.
            self.offender = sender.filter(|_| !self.is_block_crowded());
        }
        verdict
    }

    fn judge(&mut self, attempt: &Attempt, events: &[Event]) -> Result<(), Refused> {
        if self.engine.is_over_budget() || !(attempt.adds || self.fits_in_block(events)) {
            return Err(Refused::OverBudget);
        }
        let Some(source) = attempt.source.filter(|_| !attempt.may_overfill) else { return Ok(()) };
        let is_input = events.first().is_some_and(|it| it.present && it.cause == Cause::Input);
        if is_input && self.engine.has_met_wide_group() {
            return Err(Refused::WideGroup);
        }
        let brings_text = || attempt.has_note || events.iter().any(Event::has_long_value);
        if self.room.stored_bytes(&self.engine) > attempt.stored_bytes
            || attempt.adds && attempt.fullness > CRAMMED && !events.is_empty() && brings_text()
        {
            self.check_room(source, attempt)?;
        }
        let budget = self.rehearsal_budget();
        if attempt.adds && self.engine.needs_rehearsal(budget) {
            let peers = self.room.peers().filter(|&peer| Some(peer) != source.peer());
            let peers: Vec<NodeId> = peers.chain(source.peer()).collect();
            if attempt.is_short {
                return Err(Refused::WriteSpent);
            } else if !self.engine.rehearse_resets(peers.into_iter(), budget) {
                return Err(Refused::Irretractable);
            }
        }
        Ok(())
    }

    /// For a step that may have made the snapshot grow. Names the peer that must give way, if one must.
    fn check_room(&mut self, source: Source, attempt: &Attempt) -> Result<(), Refused> {
        let fullness = self.fullness();
        let (growth, is_full) = (fullness - attempt.fullness, fullness > 1.0);
        if attempt.adds && self.exceeds_allowance(source, growth) {
            self.offender = source.peer();
            return Err(Refused::PeerFull);
        } else if fullness <= CROWDED {
            return Ok(());
        }
        let heaviest = self.room.heaviest(source, growth, |_| true);
        self.offender = match (heaviest, source) {
            // Inputs are never given up, so in the end a peer must go.
            (Source::Application, Source::Peer(_)) if is_full => {
                self.room.heaviest(source, growth, |it| it.peer().is_some()).peer()
            }
            _ => heaviest.peer(),
        };
        if is_full || (attempt.adds && heaviest == source) { Err(Refused::Full) } else { Ok(()) }
    }

    /// Resets are tried only when their work may have doubled, so they must fit with room to spare.
    fn rehearsal_budget(&self) -> Budget {
        let Budget { memory, visits, .. } = self.budget(false);
        Budget {
            memory: memory.midpoint(self.room.retraction_bytes(&self.engine)).min(memory),
            visits: visits / 4,
            logged: self.room.block_bytes().midpoint(self.engine.stored_bytes()),
        }
    }

    fn room_in_block(&self) -> usize {
        self.room.block_bytes().saturating_sub(self.block_bytes())
    }

    /// Whether a step's events and the pending sends fit. They may although the estimate says not,
    /// as when an earlier release has let the state grow past the limit, since most data compresses.
    fn fits_in_block(&self, events: &[Event]) -> bool {
        let estimate: usize = events.iter().map(Event::logged_bytes).sum();
        let all = estimate + self.engine.pending_logged_bytes();
        let room = self.room.block_bytes().saturating_sub(self.logged_bytes);
        all <= room || all as f64 * packed_bytes(events) as f64 <= room as f64 * estimate as f64
    }
}

/// What a block of these events would take.
fn packed_bytes(events: &[Event]) -> usize {
    let mut packer = Packer::new().with_snapshot_floor(u64::MAX).with_limit(usize::MAX);
    for event in events {
        let entry = Entry::Event { event: event.clone(), note: None };
        packer.push(&Record { position: 0, time: Time(1), step: 0, entry });
    }
    let block = packer.close(Time(1), Incarnation::default(), 0);
    let content: usize = block.pages.iter().map(|page| page.content_bytes()).sum();
    block.packed_bytes().max(content / 2)
}
