//! An application's handle on its node: inputs and choices in, changes out.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use inquest_check::Cluster;
use inquest_net::{Change, Refusal, Status};
use inquest_proto::{self as proto, Author, MAX_WRITE_TUPLES, Outcome, Phase, Write};
use inquest_roster::{NodeId, Time};
use inquest_rules::TableId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::Subscription;
use crate::board::Board;
use crate::gauges::{Footprint, Gauges};
use crate::inboxes::Inboxes;
use crate::stop::Stopped;
use crate::subscription::Subscribers;

/// How many changes may wait for the recorder before [`App::submit`] waits too.
const MAX_QUEUED_CHANGES: usize = 2 * MAX_WRITE_TUPLES;
/// Further refused changes of one write are named without their reasons.
const MAX_REASONS: usize = 8;

/// Cheap to clone. Its futures run on any tokio runtime.
#[derive(Clone)]
pub struct App {
    pub(crate) gauges: Arc<Gauges>,
    pub(crate) inboxes: Arc<Inboxes>,
    pub(crate) writes: Arc<Writes>,
    pub(crate) subscribers: Arc<Subscribers>,
    pub(crate) stopped: Stopped,
}

/// A batch on its way into the log. Dropping the ticket does not take the batch back.
pub struct Ticket {
    /// 0 if the batch was never queued.
    pub(crate) id: u64,
    logged: oneshot::Receiver<Result<Applied, Refusal>>,
    confirmed: oneshot::Receiver<Result<(), Refusal>>,
    applied: Option<Result<Applied, Refusal>>,
}

#[derive(Clone, Debug)]
pub struct Applied {
    pub time: Time,
    /// The changes that the rules turned down, by their place in the batch. The rest were made.
    pub rejected: Vec<(usize, String)>,
}

impl Applied {
    /// Names every change that the rules turned down, if there is any.
    pub(crate) fn refusal(&self) -> Option<Refusal> {
        let ((index, first), others) = self.rejected.split_first()?;
        let shown =
            others.iter().take(MAX_REASONS).map(|(at, why)| format!("; tuple {}: {why}", at + 1));
        let unshown = others.iter().skip(MAX_REASONS).map(|(at, _)| format!("; tuple {}", at + 1));
        let reason = std::iter::once(first.clone()).chain(shown).chain(unshown).collect();
        Some(Refusal::Rejected { index: *index as u32, reason })
    }
}

impl App {
    pub(crate) fn node(&self) -> NodeId {
        self.board().me
    }

    /// The roster and programs as they are now.
    pub(crate) fn cluster(&self) -> Arc<Cluster> {
        self.board().cluster()
    }

    /// The same as [`Request::Status`](inquest_net::Request::Status) gives. Cheap.
    pub fn status(&self) -> Status {
        self.gauges.report()
    }

    pub fn footprint(&self) -> Footprint {
        self.gauges.footprint()
    }

    /// Waits until the node records, or has halted and takes only drops.
    pub async fn recording(&self) {
        let takes_writes = |phase| matches!(phase, Phase::Recording | Phase::Halted);
        let _ = self.board().status.subscribe().wait_for(|now| takes_writes(now.phase)).await;
    }

    /// Queues `changes`, to be logged in order, each as a step. Waits only while the queue is full,
    /// and then cancelling it queues nothing. If `urgent`, the block closes early so that the
    /// confirmation comes sooner.
    pub(crate) async fn submit(
        &self,
        changes: Vec<Change>,
        author: Option<Author>,
        urgent: bool,
    ) -> Ticket {
        self.submit_after(None, changes, author, urgent).await
    }

    /// With [`Write::follows`].
    pub(crate) async fn submit_after(
        &self,
        follows: Option<u64>,
        changes: Vec<Change>,
        author: Option<Author>,
        urgent: bool,
    ) -> Ticket {
        let (logged, confirmed) = (oneshot::channel(), oneshot::channel());
        let mut ticket = Ticket { id: 0, logged: logged.1, confirmed: confirmed.1, applied: None };
        let fits = match changes.len() > MAX_WRITE_TUPLES {
            true => Err(proto::Refusal::TooLarge),
            false => author.as_ref().map_or(Ok(()), Author::check),
        };
        if let Err(reason) = fits {
            let _ = logged.0.send(Err(Refusal::Invalid(reason.to_string())));
            return ticket;
        }
        let writes = &self.writes;
        if let Ok(room) = writes.room.clone().acquire_many_owned(changes.len().max(1) as u32).await
        {
            let tuples = changes.into_iter().map(|change| (change.tuple, change.present)).collect();
            let mut state = writes.state.lock();
            if !writes.room.is_closed() {
                state.last_id += 1;
                let id = state.last_id;
                ticket.id = id;
                state.waiters.insert(id, Waiter { logged: Some(logged.0), confirmed: confirmed.0 });
                state.queue.push_back((Write { id, tuples, author, urgent, follows }, room));
                drop(state);
                self.inboxes.nudge(urgent);
            }
        }
        ticket
    }

    /// Submits `changes` and waits until they are [logged](Ticket::logged).
    pub async fn apply(
        &self,
        changes: Vec<Change>,
        author: Option<Author>,
    ) -> Result<Applied, Refusal> {
        self.submit(changes, author, false).await.logged().await
    }

    /// Follows `tables`: derived tuples, beliefs, inputs and choices, but not outgoing messages.
    pub fn subscribe(&self, tables: &[TableId]) -> Subscription {
        let Self { subscribers, inboxes, stopped, .. } = self.clone();
        Subscription::new(subscribers, inboxes, stopped, tables)
    }

    pub(crate) fn board(&self) -> &Board {
        &self.gauges.board
    }
}

impl Ticket {
    /// Waits until the batch is durable on this node. That takes no peer, so it happens in a
    /// partition too. Cancel-safe.
    pub(crate) async fn logged(&mut self) -> Result<Applied, Refusal> {
        if let Some(applied) = &self.applied {
            return applied.clone();
        }
        self.applied.insert((&mut self.logged).await.unwrap_or_else(|_| Err(stopped()))).clone()
    }

    /// Frees the reasons for rejections, of a ticket that may be kept for long.
    pub(crate) fn forget_rejections(&mut self) {
        if let Some(Ok(applied)) = &mut self.applied {
            applied.rejected = Vec::new();
        }
    }

    /// Waits until witnesses hold the batch and it is sealed, so that it survives the loss of this node's disk.
    pub(crate) async fn confirmed(mut self) -> Result<Applied, Refusal> {
        let applied = self.logged().await?;
        self.confirmed.await.unwrap_or_else(|_| Err(started_over())).map(|()| applied)
    }
}

/// When dropped, takes a batch back unless the recorder has it.
pub(crate) struct Withdrawal(Arc<Writes>, u64);

impl Withdrawal {
    pub fn of(ticket: &Ticket, writes: &Arc<Writes>) -> Self {
        Self(writes.clone(), ticket.id)
    }
}

impl Drop for Withdrawal {
    fn drop(&mut self) {
        self.0.state.lock().queue.retain(|(write, _)| write.id != self.1);
    }
}

/// Batches from their submission until their confirmation.
pub(crate) struct Writes {
    room: Arc<Semaphore>,
    state: Mutex<WritesState>,
}

#[derive(Default)]
struct WritesState {
    last_id: u64,
    queue: VecDeque<(Write, OwnedSemaphorePermit)>,
    waiters: HashMap<u64, Waiter>,
}

struct Waiter {
    logged: Option<oneshot::Sender<Result<Applied, Refusal>>>,
    confirmed: oneshot::Sender<Result<(), Refusal>>,
}

impl Writes {
    pub fn new() -> Self {
        Self { room: Arc::new(Semaphore::new(MAX_QUEUED_CHANGES)), state: Mutex::default() }
    }

    pub fn next(&self) -> Option<Write> {
        let queued = self.state.lock().queue.pop_front();
        queued.map(|(write, _room)| write)
    }

    pub fn any_queued(&self) -> bool {
        !self.state.lock().queue.is_empty()
    }

    pub fn settle(&self, id: u64, outcome: Outcome) {
        let Some(mut waiter) = self.state.lock().waiters.remove(&id) else { return };
        match outcome {
            Outcome::Refused(proto::Refusal::Busy) => waiter.answer(Err(Refusal::Busy)),
            Outcome::Refused(other) => waiter.answer(Err(Refusal::Invalid(other.to_string()))),
            Outcome::Logged { time, refused } => {
                waiter.answer(Ok(Applied { time, rejected: refused }));
                self.state.lock().waiters.insert(id, waiter);
            }
            Outcome::Unknown => waiter.answer(Err(Refusal::Interrupted)),
            Outcome::Confirmed { .. } => drop(waiter.confirmed.send(Ok(()))),
            Outcome::Forgotten => {
                let why = "it is logged, but a million later batches wait for a seal too";
                let _ = waiter.confirmed.send(Err(Refusal::Unconfirmed(why.into())));
            }
        }
    }

    /// Keeps a long partition from piling up tickets that nobody holds.
    pub fn forget_abandoned(&self) {
        self.state.lock().waiters.retain(|_, waiter| !waiter.confirmed.is_closed());
    }

    pub fn close(&self) {
        self.room.close();
        let WritesState { queue, mut waiters, .. } = std::mem::take(&mut *self.state.lock());
        for (write, _) in queue {
            waiters.remove(&write.id);
        }
        // The recorder has taken these, and may have logged them.
        waiters.values_mut().for_each(|waiter| waiter.answer(Err(Refusal::Interrupted)));
    }
}

impl Waiter {
    fn answer(&mut self, logged: Result<Applied, Refusal>) {
        if let Some(sender) = self.logged.take() {
            let _ = sender.send(logged);
        }
    }
}

fn stopped() -> Refusal {
    Refusal::NotRecording("it has stopped".into())
}

fn started_over() -> Refusal {
    Refusal::Unconfirmed("it stopped or its disk failed before the seal".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A write that the recorder has taken.
    fn taken(writes: &Writes) -> Ticket {
        let (logged, confirmed) = (oneshot::channel(), oneshot::channel());
        let waiter = Waiter { logged: Some(logged.0), confirmed: confirmed.0 };
        writes.state.lock().waiters.insert(1, waiter);
        Ticket { id: 1, logged: logged.1, confirmed: confirmed.1, applied: None }
    }

    #[test]
    fn a_withdrawn_write_never_reaches_the_recorder() {
        let writes = Arc::new(Writes::new());
        for id in [1, 2] {
            let write = Write { id, tuples: Vec::new(), author: None, urgent: true, follows: None };
            let room = writes.room.clone().try_acquire_owned().unwrap();
            writes.state.lock().queue.push_back((write, room));
        }
        drop(Withdrawal::of(&taken(&writes), &writes));
        assert_eq!([(); 2].map(|()| writes.next().map(|write| write.id)), [Some(2), None]);
    }

    #[tokio::test]
    async fn a_write_that_is_cut_short_is_called_logged_only_if_it_was() {
        let ends: [fn(&Writes); 2] = [|writes| writes.settle(1, Outcome::Unknown), Writes::close];
        for (end, is_logged) in ends.into_iter().flat_map(|end| [(end, false), (end, true)]) {
            let writes = Writes::new();
            let ticket = taken(&writes);
            if is_logged {
                writes.settle(1, Outcome::Logged { time: Time(1), refused: Vec::new() });
            }
            end(&writes);
            let expected = if is_logged { started_over() } else { Refusal::Interrupted };
            assert_eq!(ticket.confirmed().await.unwrap_err(), expected);
        }
    }
}
