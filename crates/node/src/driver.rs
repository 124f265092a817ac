//! Runs one state machine on a thread.
//!
//! Between nodes, a message is one byte with a bit for each machine that takes it, and then its
//! encoding. So the network thread routes messages without decoding them.

use bytes::Bytes;
use inquest_net::Lane;
use inquest_proto::{Input, Machine, Message, Output, Role};
use inquest_roster::NodeId;

use crate::gossip::Chore;
use crate::hub::Hub;

/// The longest that a stream of inputs keeps a machine from its outputs and its timer.
const ROUND_MS: u64 = 5;

pub(crate) enum Job {
    Message { from: NodeId, framed: Bytes },
    Input(Input),
}

/// Returns when the node stops.
pub(crate) fn drive(hub: &Hub, role: Role, machine: Box<dyn Machine>) {
    let mut driver = Driver { hub, role, machine, outputs: Vec::new(), writes_first: false };
    let inbox = hub.inboxes.machine(role);
    while inbox.wait(hub.clock.instant(driver.machine.next_deadline())) {
        driver.take_inputs();
        driver.take_timer();
        if driver.takes_writes() && hub.writes.any_queued() {
            inbox.rouse();
        }
    }
}

struct Driver<'a> {
    hub: &'a Hub,
    role: Role,
    machine: Box<dyn Machine>,
    outputs: Vec<Output>,
    writes_first: bool,
}

impl Driver<'_> {
    fn take_inputs(&mut self) {
        let mut now = self.hub.clock.now();
        let until = now.steady.plus_ms(ROUND_MS);
        while let Some(job) = self.next_job() {
            if let Some(input) = job.into_input(self.role) {
                self.machine.handle(now, input, &mut self.outputs);
            }
            now = self.hub.clock.now();
            if now.steady >= until {
                break;
            }
        }
        dispatch(self.hub, &mut self.outputs);
    }

    fn take_timer(&mut self) {
        let now = self.hub.clock.now();
        if self.machine.next_deadline() <= now.steady {
            self.machine.handle(now, Input::Timer, &mut self.outputs);
            dispatch(self.hub, &mut self.outputs);
        }
    }

    /// Peers and the application alternate, so that neither can starve the other.
    fn next_job(&mut self) -> Option<Job> {
        self.writes_first = !self.writes_first;
        let queued = || self.hub.inboxes.machine(self.role).pop();
        let write = || {
            Some(Job::Input(Input::Write(self.takes_writes().then(|| self.hub.writes.next())??)))
        };
        if self.writes_first { write().or_else(queued) } else { queued().or_else(write) }
    }

    fn takes_writes(&self) -> bool {
        self.role == Role::Owner && self.machine.has_room()
    }
}

/// The machines that a framed message says it is for.
pub(crate) fn addressees(framed: &[u8]) -> impl Iterator<Item = Role> {
    let bits = framed.first().copied().unwrap_or(0);
    Role::ALL.into_iter().filter(move |&role| bits & 1 << role as u8 != 0)
}

impl Job {
    fn into_input(self, role: Role) -> Option<Input> {
        match self {
            Self::Input(input) => Some(input),
            Self::Message { from, framed } => {
                let message: Message = crate::thrifty::decode(framed.get(1..)?)?;
                message.roles().contains(&role).then_some(Input::Message { from, message })
            }
        }
    }
}

fn dispatch(hub: &Hub, outputs: &mut Vec<Output>) {
    let mut sends = Vec::new();
    for output in outputs.drain(..) {
        match output {
            Output::Send { to, message } if to == hub.me => {
                hub.tell(&Input::Message { from: to, message });
            }
            Output::Send { to, message } => sends.push((to, lane(&message), framed(&message))),
            Output::Written { id, outcome } => hub.writes.settle(id, outcome),
            Output::Standing { id, tuples } => hub.subscribers.start(id, tuples),
            Output::Changed(changes) => hub.subscribers.publish(&changes),
            Output::Status(status) => {
                let (before, _) = (hub.obstacle(), hub.status.send_replace(*status));
                match hub.obstacle() {
                    now if now == before => {}
                    Some(why) => tracing::info!("not recording: {why}"),
                    None => tracing::info!("recording"),
                }
                hub.writes.forget_abandoned();
            }
            Output::Replays(replays) => *hub.replays.lock() = replays,
            Output::Evidence(evidence) => hub.inboxes.gossip.push_own(Chore::Found(evidence)),
            Output::Seal(seal) => drop(hub.seal.send_if_modified(|known| {
                let newer = known.as_ref().is_none_or(|old| old.height() < seal.height());
                if newer {
                    *known = Some(seal);
                }
                newer
            })),
            Output::Local(input) => hub.tell(&input),
            Output::Interrupted => hub.subscribers.interrupt(),
        }
    }
    if !sends.is_empty() {
        hub.mesh.send_all(sends);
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
    let mut framed = Vec::with_capacity(1024);
    framed.push(message.roles().iter().fold(0, |bits, &role| bits | 1 << role as u8));
    postcard::to_io(message, framed).expect("our types always serialize").into()
}
