//! The edges of a vertex that is a record: back to its causes, or on to its effects.

use inquest_log::{Message, Unread};
use inquest_lookups::{Finding, LogQuery, Received, Source, Step, Task};
use inquest_roster::{NodeId, Time};
use inquest_sealed::view::{message_in, message_out};
use inquest_sealed::{Claim, Scope};

use crate::gaps::GapReason;
use crate::prover::{Body, Id, Prover, Trust};
use crate::retry::Retry;

/// A receive that is logged later than this after its send must show its signed batch, or a liar
/// could pass off an old message as a new one.
const PROMPT_MS: u64 = 1_000;

/// The record that a receive names as its send.
#[derive(Clone, Copy)]
pub enum Named<'w> {
    Send(&'w Step),
    /// Something else, logged at this time.
    Other(Time),
}

impl<'w> Prover<'w> {
    /// In `effects`, which records follow from it is for the search to find.
    pub fn expand_record(&mut self, at: usize, node: NodeId) {
        let Body::Step(step) = self.vertices[at].body else { return };
        if self.forward {
            // Every other receive here was found from its send.
            if self.root == Some(at) && !step.standing && message_in(&step.record).is_some() {
                let position = step.record.position;
                let lack = self.receipt(node, LogQuery::Batch { position }, Some(at)).err();
                let lack = lack.map(|lack| self.without_send(node, position, lack));
                self.vertices[at].trust.lower_to(lack.unwrap_or(Trust::Verified));
            }
            return;
        }
        if message_in(&step.record).is_some() && !step.standing {
            let send = self.send_of(at);
            (self.vertices[at].next, self.vertices[at].trigger) =
                (send.into_iter().collect(), send);
            return;
        }
        if step.is_baseless() && self.root != Some(at) {
            return;
        }
        let trigger = step.trigger();
        for (index, position) in step.local_causes().into_iter().enumerate() {
            let cause = self.record(node, position, Some(at));
            self.vertices[at].next.extend(cause);
            if index == 0 && trigger == Some(position) {
                self.vertices[at].trigger = cause;
            }
        }
    }

    /// A message that `sender` logged and `receiver` had not by the end of the window.
    pub fn in_flight(
        &mut self,
        under: usize,
        sender: NodeId,
        send: &inquest_log::Record,
    ) -> Option<usize> {
        let (message, receiver) = (message_out(sender, send)?, send.entry.event()?.tuple.peer());
        let body = Body::Message { message, receiver, time: send.time };
        let leaf = self.add(Id::InFlight(sender, send.position), body, Some(under));
        self.check_in_flight(leaf);
        self.vertices[under].next.push(leaf);
        Some(leaf)
    }

    /// None if it has yet to be read. Its own checks are asked for only if it is the send.
    pub fn named_send(&mut self, received: &Received) -> Option<Result<Named<'w>, Unread>> {
        Some(self.named_record(received)?.and_then(|found| match found {
            Finding::Step(send) => Ok(Named::Send(send)),
            Finding::Source(other) => Ok(Named::Other(other.time)),
            _ => Err(Unread::Unsealed),
        }))
    }

    fn named_record(&mut self, received: &Received) -> Option<Result<&'w Finding, Unread>> {
        let Message { tuple, sent_at, .. } = &received.message;
        let (peer, step) = (tuple.peer(), Task::Query(LogQuery::step(*sent_at)));
        let is_send =
            |it: &&Finding| matches!(it, Finding::Step(send) if received.was_sent_by(&send.record));
        if let Some(send) = self.at_hand(peer, &step).filter(is_send) {
            return Some(Ok(send));
        }
        let source = Task::Query(LogQuery::Source(Box::new(received.clone())));
        match self.find(peer, &source)? {
            Ok(Finding::Source(Source { is_the_send: true, .. })) => self.find(peer, &step),
            // A step that was read before the cut counts, whether or not this try has it at hand.
            Err(Unread::TooLarge) if self.cut_before(peer, &source).is_some() => {
                Some(self.find(peer, &step)?.ok().filter(is_send).ok_or(Unread::TooLarge))
            }
            other => Some(other),
        }
    }

    /// See [`Prover::send_of`].
    pub(crate) fn match_receive(
        &mut self,
        at: usize,
        node: NodeId,
        receive: &Step,
        message: Message,
    ) -> Option<usize> {
        let retry = || Retry::Receive(node, receive.record.position);
        self.or_retry(retry, |graph| graph.match_send(at, node, receive, message))
    }

    fn match_send(
        &mut self,
        at: usize,
        node: NodeId,
        receive: &Step,
        message: Message,
    ) -> Option<usize> {
        let (peer, sent_at, under) = (message.tuple.peer(), message.sent_at, Some(at));
        let received = Received { receiver: node, message };
        let logged = self.named_send(&received)?;
        let (matching, logged_at) = match logged {
            Ok(Named::Send(send)) => (Some(send), Some(send.earliest)),
            Ok(Named::Other(time)) => (None, Some(time)),
            Err(_) => (None, None),
        };
        let delay = matching.and_then(|send| delay_ms(send, receive));
        if matching.is_some_and(|send| is_prompt(send, receive)) {
            return self.record(peer, sent_at, under);
        }

        let (position, wanted) = (receive.record.position, self.wanted.len());
        let receipt = self.receipt(node, LogQuery::Batch { position }, under);
        // That is mostly right, and then all late receives are asked about at once. It is wrong for one
        // that is dated before its send, and a graph that shrinks later needs all its cells again.
        if delay.is_some() && self.wanted.len() > wanted {
            return self.record(peer, sent_at, under);
        }
        let forged = matches!(receipt, Err(Trust::Faulty(_)));
        // Once the sender has sealed past the receive, no send that it seals later can match.
        let head = self.seal.row(peer).map(|row| row.head.body);
        let is_past_end =
            head.map_or(forged, |head| head.closed >= receive.record.time && sent_at >= head.end);
        if let Some(error) = logged.err().filter(|_| !is_past_end) {
            match self.named_record(&received)? {
                Ok(Finding::Lost(loss)) => self.gap(peer, under, GapReason::LoggedLoss(*loss)),
                _ => self.unread(peer, Task::Query(LogQuery::step(sent_at)), error, under),
            }
        }
        // A sender that has lost that time may have had the send, whatever the receiver can show.
        if delay.is_none() && receipt.is_err() {
            let (to, scope) =
                (receive.record.time.min(self.question.scope.to), self.question.scope);
            self.note_losses_in(peer, Scope { from: to, to, ..scope });
        }
        let is_unread = logged.is_err() && !(is_past_end && head.is_some());
        let receipt = receipt.map_err(|lack| match is_unread {
            true => self.without_send(node, receive.record.position, lack),
            false => lack,
        });
        let batch = receipt.map_err(|trust| self.vertices[at].trust.lower_to(trust)).ok()?.0;
        let signed = batch.commitment.body.time;
        let is_unreached = is_past_end || logged_at > Some(signed);
        if matching.is_some() && !is_unreached {
            let vertex = self.record(peer, sent_at, under)?;
            // A longer hold time in a later roster must not change this.
            let longest_ms = self.cluster.longest_transit_under(receive.roster_version);
            if delay.is_some_and(|delay| delay > longest_ms) {
                let trust = Trust::unverified("it is dated too long before it was received");
                self.vertices[vertex].trust.lower_to(trust);
            }
            return Some(vertex);
        }
        if logged.is_err() && !is_past_end {
            return None;
        }
        let body = Body::Message { message: received.message, receiver: node, time: signed };
        let send = self.add(Id::Unlogged(peer, sent_at, node), body, under);
        let claim = if is_unreached {
            Claim::Unreached { commitment: Box::new(batch.commitment.clone()) }
        } else {
            Claim::SentOtherwise { batch: Box::new(batch.clone()), position: sent_at }
        };
        let trust = self.convict(peer, &claim, Some(send));
        // Only a liar's first few claims become evidence, which would disprove what it logged.
        if !is_unreached && matches!(trust, Trust::Faulty(_)) && self.has_lied(peer) {
            self.disproved.push((peer, sent_at, trust.clone()));
        }
        self.vertices[send].trust.replace_doubt(trust);
        Some(send)
    }

    /// Signatures show which end lied about a receive. If the sender did, what it signed is added.
    pub fn settle_receive(&mut self, at: usize) -> Option<()> {
        let signed = self.send_of(at)?;
        self.vertices[at].trigger = Some(signed);
        self.vertices[signed].next.push(at);
        Some(())
    }
}

pub fn is_prompt(send: &Step, receive: &Step) -> bool {
    delay_ms(send, receive).is_some_and(|delay| delay <= PROMPT_MS)
}

fn delay_ms(send: &Step, receive: &Step) -> Option<u64> {
    receive.record.time.0.checked_sub(send.earliest.0)
}
