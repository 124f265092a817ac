//! Runs one state machine on a thread.
//!
//! Between nodes, a message is one byte with a bit for each machine that takes it, and then its
//! encoding. So the network thread routes messages without decoding them.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use bytes::Bytes;
use inquest_check::Certified;
use inquest_net::{Lane, Mesh};
use inquest_proto::{Input, Machine, Message, NEVER, Output, Role};
use inquest_roster::{Time, encode_about, encoded_len};

use crate::app::Writes;
use crate::board::Board;
use crate::clock::Clock;
use crate::inboxes::{GossipJob, Inboxes, Job};
use crate::respite::{Effort, Respite};
use crate::subscription::Subscribers;

/// The longest that a stream of inputs keeps a machine from its outputs and its timer.
const STRETCH_MS: u64 = 5;
/// An owner that cannot keep up with its inputs doubles that up to this. Each tick signs and syncs, and makes
/// every peer check a signature, so fewer of them leave more time for the rest.
const MAX_STRETCH_MS: u64 = 320;
/// A busy owner takes links' messages and writes only this often, since each waking finds its caches
/// cold. The last round comes just before the tick, so the two waits together stay within a tick.
const ROUND_MS: u64 = 25;
/// How long a machine's last messages have to leave when the node stops.
const LAST_WORDS: Duration = Duration::from_millis(100);
/// How long it waits at most for the replies, and how often it looks for them.
const LAST_REPLIES: Duration = Duration::from_millis(500);
const LAST_POLL: Duration = Duration::from_millis(5);

/// Where a machine's inputs come from, and where its outputs go.
#[derive(Clone)]
pub(crate) struct Handles {
    pub clock: Clock,
    pub mesh: Mesh,
    pub inboxes: Arc<Inboxes>,
    pub writes: Arc<Writes>,
    pub subscribers: Arc<Subscribers>,
    pub board: Arc<Board>,
}

/// Returns when the node stops.
pub(crate) fn drive(node: &Handles, role: Role, machine: Box<dyn Machine>) {
    let (outputs, stretch_ms) = (Vec::new(), STRETCH_MS);
    let mut driver = Driver { node, role, machine, outputs, turn: 0, in_round: true, stretch_ms };
    let (inbox, mut next_round) = (node.inboxes.machine(role), NEVER);
    let mut respite = Respite::default();
    while inbox.wait(node.clock.instant(driver.machine.next_deadline().min(next_round))) {
        if role == Role::Auditor {
            let effort = Effort::of(|| {
                driver.take_inputs();
                driver.take_timer();
            });
            let is_overdue = node.board.status.borrow().is_overdue;
            std::thread::sleep(respite.after(Instant::now(), is_overdue, effort));
            continue;
        }
        if role == Role::Owner {
            let now = node.clock.now().steady;
            let due = now >= next_round.min(driver.machine.next_tick());
            driver.in_round = due || !node.inboxes.dozing.load(SeqCst);
        }
        let is_done = driver.take_inputs();
        driver.take_timer();
        if role == Role::Owner && driver.in_round {
            next_round = driver.doze(is_done);
        }
    }
    driver.machine.stop(node.clock.now(), &mut driver.outputs);
    if !driver.outputs.is_empty() {
        driver.take_last_replies();
    }
    driver.machine.exit();
}

struct Driver<'a> {
    node: &'a Handles,
    role: Role,
    machine: Box<dyn Machine>,
    outputs: Vec<Output>,
    turn: usize,
    /// Whether links and writes are being taken.
    in_round: bool,
    stretch_ms: u64,
}

impl Driver<'_> {
    /// Whether it took all that there was.
    fn take_inputs(&mut self) -> bool {
        let mut now = self.node.clock.now();
        // What has waited for a round must not miss the tick as well.
        let dozed = self.role == Role::Owner && self.node.inboxes.dozing.load(SeqCst);
        let until = now.steady.plus_ms(self.stretch_ms.max(if dozed { ROUND_MS } else { 0 }));
        while let Some(job) = self.next_job() {
            if let Some(input) = job.into_input(self.role) {
                self.machine.handle(now, input, &mut self.outputs);
            }
            now = self.node.clock.now();
            if now.steady >= until {
                break;
            }
        }
        dispatch(self.node, &mut self.outputs);
        let is_done = now.steady < until;
        if self.role == Role::Owner && self.in_round {
            let is_behind = !is_done && !self.node.inboxes.links.is_empty();
            let stretch_ms = if is_behind { self.stretch_ms * 2 } else { self.stretch_ms / 2 };
            self.stretch_ms = stretch_ms.clamp(STRETCH_MS, MAX_STRETCH_MS);
        }
        is_done
    }

    /// Sends the last messages of a machine that was stopped, and gives it what links bring meanwhile.
    fn take_last_replies(&mut self) {
        dispatch(self.node, &mut self.outputs);
        let start = Instant::now();
        while start.elapsed()
            < if self.machine.awaits_replies() { LAST_REPLIES } else { LAST_WORDS }
        {
            let job = (self.role == Role::Owner).then(|| self.node.inboxes.links.pop()).flatten();
            match job.map(|job| job.into_input(self.role)) {
                Some(Some(input)) => {
                    self.machine.handle(self.node.clock.now(), input, &mut self.outputs);
                    dispatch(self.node, &mut self.outputs);
                }
                Some(None) => {}
                None => std::thread::sleep(LAST_POLL),
            }
        }
    }

    /// Ends a round of the owner, and says when the next is due if nothing calls for it before.
    fn doze(&self, is_done: bool) -> Time {
        let (inboxes, now) = (&self.node.inboxes, self.node.clock.now().steady);
        let round = round_after(now, self.machine.next_tick()).filter(|_| is_done);
        inboxes.dozing.store(round.is_some(), SeqCst);
        if let Some(round) = round {
            return round;
        }
        if !inboxes.links.is_empty() || self.machine.has_room() && self.node.writes.any_queued() {
            inboxes.nudge(true);
        }
        NEVER
    }

    fn take_timer(&mut self) {
        let now = self.node.clock.now();
        if self.machine.next_deadline() <= now.steady {
            self.machine.handle(now, Input::Timer, &mut self.outputs);
            dispatch(self.node, &mut self.outputs);
        }
    }

    /// Peers and the application take turns, so that neither can starve the other.
    fn next_job(&mut self) -> Option<Job> {
        let Handles { inboxes, writes, .. } = self.node;
        let sources = if self.role == Role::Owner && self.in_round { 3 } else { 1 };
        (0..sources).find_map(|_| {
            self.turn = (self.turn + 1) % sources;
            match self.turn {
                0 => inboxes.machine(self.role).pop(),
                1 => inboxes.links.pop(),
                _ => {
                    Some(Job::Input(Input::Write(self.machine.has_room().then(|| writes.next())??)))
                }
            }
        })
    }
}

/// None if a tick may come at once, as on an idle node.
fn round_after(now: Time, tick: Time) -> Option<Time> {
    let left_ms = tick.ms_since(now).checked_sub(1)?;
    Some(tick.minus_ms(left_ms - left_ms % ROUND_MS))
}

impl Job {
    fn into_input(self, role: Role) -> Option<Input> {
        match self {
            Self::Input(input) => Some(input),
            Self::OfRetired { from, framed } => Self::Message { from, framed }.into_input(role).filter(
                |input| matches!(input, Input::Message { message, .. } if message.hands_over_a_log()),
            ),
            Self::Message { from, framed } => {
                let message: Message = crate::bounded::decode(framed.get(1..)?)?;
                message.roles().contains(&role).then_some(Input::Message { from, message })
            }
        }
    }
}

fn dispatch(node: &Handles, outputs: &mut Vec<Output>) {
    let mut sends = Vec::new();
    for output in outputs.drain(..) {
        note_handover(node, &output);
        match output {
            Output::Send { to, message } if to == node.board.me => {
                node.inboxes.tell(&Input::Message { from: to, message });
            }
            Output::Send { to, message } => sends.push((to, lane(&message), framed(&message))),
            Output::Written { id, outcome } => node.writes.settle(id, outcome),
            Output::Standing { id, tuples, since } => {
                node.subscribers.start(id, tuples, since, &node.inboxes)
            }
            Output::Changed(changes) => node.subscribers.publish(changes),
            Output::Status(status) => {
                *node.board.status_at.lock() = Instant::now();
                node.board.shifts.lock().follow(&status);
                node.board.waking.lock().note_running(Instant::now());
                let (before, _) = (node.board.obstacle(), node.board.status.send_replace(*status));
                match node.board.obstacle() {
                    now if now == before => {}
                    Some(why) => tracing::info!("not recording: {why}"),
                    None => tracing::info!("recording"),
                }
                node.writes.forget_abandoned();
                node.subscribers.review(&node.inboxes, Instant::now());
            }
            Output::Replays(replays) => *node.board.replays.lock() = replays,
            Output::Refilling(logs) => *node.board.refilling.lock() = Some(logs),
            Output::LacksNotes(lacks) => *node.board.lacks_notes.lock() = Some(lacks),
            Output::Keeping(keeping) => *node.board.keeping.lock() = keeping,
            Output::Evidence(evidence) => node.inboxes.gossip.push_own(GossipJob::Found(evidence)),
            Output::Seal(seal) => drop(node.board.seal.send_if_modified(|known| {
                let cluster = node.board.cluster();
                let rank = |it: &Certified| it.seal().header.rank(cluster.rosters());
                let newer = known.as_ref().is_none_or(|old| rank(old) < rank(&seal));
                if newer {
                    *known = Some(seal);
                }
                newer
            })),
            Output::Notes(pages) => node.board.notes.keep(pages),
            Output::Seen(seen) => *node.board.seen.lock() = Some(seen),
            Output::Sealing(sealing) => *node.board.sealing.lock() = Some(sealing),
            Output::CannotSaveVotes => node.board.voters.lock().note_failed_save(Instant::now()),
            Output::Local(input) => node.inboxes.tell(&input),
            Output::Interrupted => node.subscribers.interrupt(),
        }
    }
    if !sends.is_empty() {
        node.mesh.send_all(sends);
    }
}

fn note_handover(node: &Handles, output: &Output) {
    let version = match output {
        Output::Status(status) => status.sealed_version,
        Output::Seal(seal) => seal.seal().header.next_roster_version,
        _ => return,
    };
    if node.board.sealed_version.fetch_max(version, SeqCst) < version {
        node.inboxes.gossip.push_own(GossipJob::HandedOver);
    }
}

fn lane(message: &Message) -> Lane {
    match message {
        Message::Link(_) => Lane::Quick,
        _ if message.is_bulk() => Lane::Bulk,
        _ => Lane::Seal,
    }
}

fn framed(message: &Message) -> Bytes {
    let roles = message.roles().iter().fold(0_u8, |bits, &role| bits | 1 << role as u8);
    // A block is mostly byte strings, so counting is much cheaper than growing the buffer.
    let is_block = matches!(message, Message::Copy(copy) if copy.is_bulk());
    encode_about(&(roles, message), if is_block { 1 + encoded_len(message) } else { 1024 }).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_end_at_the_tick_and_an_idle_node_has_none() {
        let rounds =
            [950, 974, 975, 999, 1_000, 1_200].map(|now| round_after(Time(now), Time(1_000)));
        assert_eq!(rounds.map(|it| it.map_or(0, |it| it.0)), [975, 975, 1_000, 1_000, 0, 0]);
    }
}
