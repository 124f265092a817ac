//! The queues through which a node's threads get their work.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use inquest_check::Evidence;
use inquest_net::{Call, Former, Handler, Lane, SHORT_OFFER_BYTES};
use inquest_proto::{Input, Role};
use inquest_roster::NodeId;

use crate::queue::FairQueue;

/// The sender of such a batch may soon be waiting for its acknowledgement.
const LARGE_BATCH_BYTES: usize = 32 << 10;
/// No node has this number. All who have proved no key share one sender's room and time under it.
pub(crate) const STRANGERS: NodeId = NodeId(u16::MAX);

/// Each thread's queue.
#[derive(Default)]
pub(crate) struct Inboxes {
    machines: [FairQueue<Job>; Role::ALL.len()],
    /// Links' messages for the owner, which takes them in rounds while it is busy.
    pub links: FairQueue<Job>,
    /// Whether the owner will wake soon by itself.
    pub dozing: AtomicBool,
    pub calls: FairQueue<Call>,
    /// The calls that said that they can wait.
    pub patient_calls: FairQueue<Call>,
    pub gossip: FairQueue<GossipJob>,
}

/// For a machine.
pub(crate) enum Job {
    Message {
        from: NodeId,
        framed: Bytes,
    },
    /// Taken only if it [hands over a log](inquest_proto::Message::hands_over_a_log).
    OfRetired {
        from: NodeId,
        framed: Bytes,
    },
    Input(Input),
}

pub(crate) enum GossipJob {
    Heard(NodeId, Bytes),
    /// Roster versions from a node that this one does not list, or from anybody.
    Offered(Bytes),
    Greet(NodeId),
    /// This node's witness or notary has found evidence.
    Found(Box<Evidence>),
    /// There is new evidence to offer.
    Spread,
    /// This node has a new roster version.
    Announce,
    /// A seal has put the notaries of a later roster version in office.
    HandedOver,
}

impl Inboxes {
    /// Hands `input` to each machine that takes it.
    pub fn tell(&self, input: &Input) {
        for &role in input.roles() {
            self.machine(role).push_own(Job::Input(input.clone()));
        }
    }

    /// Ends the threads that wait on them.
    pub fn close(&self) {
        self.machines.iter().for_each(FairQueue::close);
        self.calls.close();
        self.patient_calls.close();
        self.gossip.close();
    }

    pub fn machine(&self, role: Role) -> &FairQueue<Job> {
        &self.machines[role as usize]
    }

    /// Has the owner look at its links and writes: at once, or else in its next round.
    pub fn nudge(&self, urgent: bool) {
        if urgent {
            self.dozing.store(false, SeqCst);
        }
        if !self.dozing.load(SeqCst) {
            self.machine(Role::Owner).rouse();
        }
    }
}

impl Handler for Inboxes {
    fn message(&self, from: NodeId, lane: Lane, message: Bytes) -> bool {
        let (sender, length) = (sender(from, lane), message.len());
        if lane == Lane::Gossip {
            return self.gossip.push(sender, length, GossipJob::Heard(from, message)).is_ok();
        }
        if lane == Lane::Quick {
            let fitted = self.links.push(sender, length, Job::Message { from, framed: message });
            self.nudge(length >= LARGE_BATCH_BYTES);
            return fitted.is_ok();
        }
        addressees(&message).fold(true, |fitted, role| {
            let job = Job::Message { from, framed: message.clone() };
            self.machine(role).push(sender, length, job).is_ok() && fitted
        })
    }

    fn message_of_former(&self, from: NodeId, former: Former, lane: Lane, framed: Bytes) -> bool {
        let mut roles = addressees(&framed);
        match (lane, roles.next().filter(|_| roles.next().is_none())) {
            (Lane::Gossip, _) => self.message(from, lane, framed),
            (Lane::Quick, _) => true,
            (_, Some(Role::Notary)) if former.is_outgoing => self.message(from, lane, framed),
            (_, Some(role @ (Role::Notary | Role::Witness | Role::Owner))) if former.is_retired => {
                let length = framed.len();
                self.machine(role)
                    .push(sender(from, lane), length, Job::OfRetired { from, framed })
                    .is_ok()
            }
            _ => true,
        }
    }

    fn connected(&self, peer: NodeId) {
        let _ = self.gossip.push(peer.0.into(), 0, GossipJob::Greet(peer));
        let job = Job::Input(Input::Connected(peer));
        let _ = self.machine(Role::Owner).push(sender(peer, Lane::Quick), 0, job);
    }

    fn offered(&self, offer: Bytes) {
        let lane = if offer.len() > SHORT_OFFER_BYTES { Lane::Bulk } else { Lane::Gossip };
        let _ = self.gossip.push(sender(STRANGERS, lane), offer.len(), GossipJob::Offered(offer));
    }

    fn call(&self, call: Call) {
        if let Err(call) = self.calls.push(call.connection, call.request.len(), call) {
            call.responder.send(&inquest_net::Response::Refused(inquest_net::Refusal::Busy));
        }
    }
}

/// A peer's blocks and its link batches count as two senders, so that neither crowds out the other.
fn sender(peer: NodeId, lane: Lane) -> u64 {
    u64::from(peer.0) << 8 | lane as u64
}

/// The machines that a framed message says it is for.
fn addressees(framed: &[u8]) -> impl Iterator<Item = Role> + use<> {
    let bits = framed.first().copied().unwrap_or(0);
    Role::ALL.into_iter().filter(move |&role| bits & 1 << role as u8 != 0)
}
