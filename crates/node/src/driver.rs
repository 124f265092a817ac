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

/// How long a machine goes on taking inputs after its deadline, when more keep coming.
const MAX_OVERRUN_MS: u64 = 5;

pub(crate) enum Job {
    Message { from: NodeId, framed: Bytes },
    Input(Input),
}

/// Returns when the node stops.
pub(crate) fn drive(hub: &Hub, role: Role, mut machine: Box<dyn Machine>) {
    let inbox = hub.inboxes.machine(role);
    let mut outputs = Vec::new();
    let takes_writes = |machine: &dyn Machine| role == Role::Owner && machine.has_room();
    while inbox.wait(hub.clock.instant(machine.next_deadline())) {
        let began = hub.clock.now().steady;
        for turn in 0.. {
            let write = || takes_writes(&*machine).then(|| hub.writes.next()).flatten();
            let write = || write().map(|write| Job::Input(Input::Write(write)));
            // Peers and the application alternate, so neither can starve the other.
            let job = if turn % 2 == 0 {
                inbox.pop().or_else(write)
            } else {
                write().or_else(|| inbox.pop())
            };
            let Some(job) = job else { break };
            let now = hub.clock.now();
            if let Some(input) = job.into_input(role) {
                machine.handle(now, input, &mut outputs);
            }
            if now.steady >= machine.next_deadline().max(began).plus_ms(MAX_OVERRUN_MS)
                || now.steady >= began.plus_ms(MAX_OVERRUN_MS) && !outputs.is_empty()
            {
                break;
            }
        }
        dispatch(hub, &mut outputs);
        let now = hub.clock.now();
        if machine.next_deadline() <= now.steady {
            machine.handle(now, Input::Timer, &mut outputs);
            dispatch(hub, &mut outputs);
        }
        if takes_writes(&*machine) && hub.writes.any_queued() {
            inbox.rouse();
        }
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
                let message: Message = inquest_roster::decode(framed.get(1..)?).ok()?;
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
