//! What can be asked of one sealed log. No I/O.
//!
//! The node that serves a [`LogQuery`] runs it to learn which pages to send. The asker runs it again on those
//! pages, in a [`LogCheck`].

mod log_check;
mod queries;

pub use self::log_check::{Basis, Cut, Finished, LogCheck, MAX_LISTED, MAX_TASKS_PER_LOG};
pub use self::queries::{
    Absence, AccountQueries, Awaited, Ban, Batches, Burst, Bursts, Changed, Changes, Contest,
    Course, Differed, Difference, Dropped, FEW_VALUES, Fate, Finding, Flaw, Fold, Found, Frame,
    Hold, HoldQuery, Holding, LastChange, Left, LogQuery, LoggedObstacle, Loss, MAX_EARLIER,
    MAX_GROUNDS, Missed, NodeNotes, Observation, ObservedQuery, Occasion, Outcome, Overdue,
    PAUSE_MS, Pace, Period, Premises, QUIET_MS, RACE_MS, Receipt, Received, Removal, ReplayQueries,
    SETTLED_MS, SMALL_FLEET, Seen, Sent, Side, Source, Span, State, Step, Task, TrailFinding,
    TrailQuery, Transition, Trigger, Upgrades, Way, WhyNotFinding, WhyNotQuery, WhyNotStart, Work,
    covering_inputs, floods, is_appearance, is_better, is_exclusion, rise, seen_between, spreads,
};
