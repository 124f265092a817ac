//! All that one question may use, and what it gives way to once it has turned out large.
//!
//! | limit | where | past it |
//! |---|---|---|
//! | time and bytes | [`time`] | The rest of the answer is a gap. |
//! | memory | [`memory`] | It waits for its turn, and is refused if that does not come. |
//! | cores | [`Lane`] | It runs at a lower priority, here and at the nodes. |
//!
//! The limit on work is [`inquest_check::Meter`], since the check of a proof must count it alike.

mod memory;
mod time;

use std::pin::pin;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use inquest_check::{Question, Subject};
use inquest_find::{Job, Walk};
use tokio::task::JoinSet;
use tokio::time::timeout_at;
use tracing::debug;

use self::memory::Memory;
pub(crate) use self::memory::Share;
use self::time::Ending;
pub(crate) use self::time::{Allowance, Deadlines};
use crate::cpu::CpuTimes;
use crate::fetch::Fetcher;
use crate::lane::Lane;
use crate::{AskError, Stage};

/// So many tasks at once show that a question is large, before the nodes have done any of them.
const WIDE_WAVE: usize = 600;
/// `why` and `why-not` may ask that much of a large fleet once, and then be done. So they are large only with
/// so many tasks in all, which take about half a second to check.
const MANY_TASKS: usize = 6_000;
/// One such wave may be all that a question needs. It queues for memory with large ones only past this.
const MANY_CHECKS: usize = 10_000;

/// What the budgets of one asker's questions come from.
#[derive(Default)]
pub(crate) struct Budgets {
    memory: Memory,
    /// Each attempt that runs holds a clone.
    attempts: Arc<()>,
}

/// For all attempts at one question.
pub(crate) struct Budget<'a> {
    shared: &'a Budgets,
    deadlines: Deadlines,
    pub lane: Lane,
    share: Share,
    /// Whether it is a plain `why` or `why-not`, which are asked during an incident.
    is_urgent: bool,
}

/// The time of one attempt runs until this is dropped, and then all its work ends.
pub(crate) struct Attempt {
    pub allowance: Allowance,
    _ending: Ending,
    _timing: JoinSet<()>,
}

/// A place in the queue for memory. It gives none if the turn does not come in time.
pub(crate) type Turn<'a> = BoxFuture<'a, Option<Share>>;

impl Budgets {
    /// Call this at most once.
    pub fn grow_to_fit(&self, memory_bytes: u64, cores: usize) {
        self.memory.grow_to_fit(memory_bytes, cores);
    }

    /// For a question that begins now.
    pub fn open(&self, question: &Question, lane: Lane) -> Budget<'_> {
        let deadlines = Deadlines::starting_now();
        if matches!(question.subject, Subject::Find { .. }) {
            lane.set_large();
        }
        let is_urgent = matches!(question.subject, Subject::Burst { .. } | Subject::WhyNot { .. });
        Budget { shared: self, deadlines, lane, share: Share::default(), is_urgent }
    }
}

impl<'a> Budget<'a> {
    pub fn allows_another_attempt(&self) -> bool {
        self.deadlines.allow_another_attempt()
    }

    pub fn attempt(&self) -> Attempt {
        let (allowance, attempts) = (self.deadlines.attempt(), self.shared.attempts.clone());
        let cpu = move || (Arc::strong_count(&attempts) == 2).then(CpuTimes::now);
        let mut timing = JoinSet::new();
        timing.spawn(allowance.clone().time_checks(cpu));
        Attempt { _ending: allowance.until_dropped(), allowance, _timing: timing }
    }

    /// Whether these jobs, which are about to go out, show that the question is large.
    pub fn note_wave(&self, walk: &Walk, jobs: &[Job]) -> bool {
        let tasks: usize = jobs.iter().map(Job::breadth).sum();
        let is_wide =
            tasks > WIDE_WAVE && (!self.is_urgent || tasks + walk.progress() > MANY_TASKS);
        if is_wide {
            self.lane.set_large();
        }
        is_wide
    }

    /// Takes the memory that the walk holds. If it has to wait for that, the walk's requests and its time
    /// stand still. Gives its place in the queue if it cannot keep the walk meanwhile.
    pub async fn make_room(
        &mut self,
        walk: &Walk,
        fetcher: &Fetcher,
        watch: &mut impl FnMut(Stage),
    ) -> Result<Option<Turn<'a>>, AskError> {
        let (pools, lane, share) = (&self.shared.memory, &self.lane, &mut self.share);
        let (mut received, checks) = (fetcher.received(), walk.progress());
        let held = |moved| memory::held(moved, walk.unpacked_bytes(), checks);
        let bytes = held(*received.borrow());
        let reads_much = !self.is_urgent && bytes > memory::MUCH_BYTES;
        let is_large = memory::is_large(bytes)
            || reads_much
            || lane.has_used_much()
            || walk.is_wide()
            || lane.is_large() && checks > MANY_CHECKS;
        if is_large {
            lane.set_large();
        }
        if let Err(class) = pools.try_grow(share, memory::needed(bytes, walk.fan()), is_large) {
            debug!(class, "waiting for memory");
            watch(Stage { checks, is_large: true, is_waiting: true });
            let mut turn = pools.take(class, self.deadlines.last_turn).boxed();
            let mut paused = pin!(fetcher.pause());
            *share = loop {
                if !pools.try_keep(share, held(*received.borrow_and_update())) {
                    return Ok(Some(turn));
                }
                tokio::select! {
                    taken = &mut turn => break taken.ok_or(AskError::Crowded)?,
                    _ = received.changed() => {}
                    () = &mut paused => {}
                }
            };
        }
        watch(Stage { checks, is_large: share.is_large(), is_waiting: false });
        Ok(None)
    }

    /// Waits for the memory with which a dropped walk can start again.
    pub async fn await_turn(&mut self, turn: Turn<'_>) -> Result<(), AskError> {
        let in_time = timeout_at(self.deadlines.last_start, turn).await.ok().flatten();
        self.share = in_time.filter(|_| self.allows_another_attempt()).ok_or(AskError::Crowded)?;
        Ok(())
    }

    /// The memory of the last attempt, to be dropped together with its walk.
    pub fn take_share(&mut self) -> Share {
        std::mem::take(&mut self.share)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use inquest_check::{Cluster, Scope, Seal};
    use inquest_net::Client;
    use inquest_roster::{Format, Incarnation, NodeId, Signer, Time};

    use super::*;
    use crate::lane::Size;
    use crate::scripted::{OPERATOR, found, key};
    use crate::sources::Sources;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_question_that_has_kept_a_core_for_a_second_is_large() {
        let (rosters, time) = (found(Format::LATEST, 1).await.1, Time::now());
        let signer = Signer::new(key(0), &rosters, NodeId(0), Incarnation([1; 8]));
        let seal = Seal::signed_by(&[signer], &rosters, 1, time, []).certify(&rosters).unwrap();
        let scope = Scope { from: time, to: time, lookback_ms: 0 };
        let question = Question { subject: Subject::Members, scope };
        let cluster = Arc::new(Cluster::new(rosters.clone()).unwrap());
        let walk = Walk::new(cluster, seal, question.clone()).unwrap();
        let (budgets, lane) = (Budgets::default(), Lane::default());
        let mut budget = budgets.open(&question, lane.clone());
        let sources = Sources::new(Client::new(rosters, key(OPERATOR)));
        let fetcher = Fetcher::new(sources, lane.clone(), budget.attempt().allowance);
        for (work_ms, is_large) in [(0, false), (1_001, true)] {
            let work = move |(): &mut ()| std::thread::sleep(Duration::from_millis(work_ms));
            lane.run(Size::Bytes(1), (), work).await;
            while lane.has_used_much() != is_large {
                tokio::task::yield_now().await;
            }
            budget.make_room(&walk, &fetcher, &mut |_| {}).await.unwrap();
            assert_eq!(lane.is_large(), is_large);
        }
    }
}
