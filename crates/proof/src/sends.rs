//! Sends that no receive in the answer vouches for. A liar can log one thing and sign another, so
//! each is held against the batch that its receiver has for it.

use inquest_log::{Message, Record, Unread};
use inquest_lookups::{Changed, Finding, LogQuery, Receipt, Task};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Cause;
use inquest_sealed::rule::Replay;
use inquest_sealed::view::{message_in, message_out};
use inquest_sealed::{ChangeKind, Claim};

use crate::gaps::{Gap, GapReason};
use crate::parallel::map;
use crate::prover::{Body, Id, Prover, Trust};

/// A send as its sender logged it, in its receiver's form.
struct Send {
    message: Message,
    receiver: NodeId,
    time: Time,
    vertex: Option<usize>,
}

impl Prover<'_> {
    pub fn agree_on_sends(&mut self) {
        self.verify_unreceived();
        for send in self.lone_sends().into_iter().chain(self.listed_sends()) {
            if self.is_within_lookback(&send) {
                let trust = self.hold_to_receiver(&send);
                self.doubt(send.message.tuple.peer(), send.vertex, trust);
            }
        }
    }

    /// Marks a send that its receiver's batch disproves, before a trail is followed from it.
    pub fn disprove_send(&mut self, at: usize) {
        let send = self.send_at(at).filter(|send| self.is_within_lookback(send));
        if let Some(trust @ Trust::Faulty(_)) = send.map(|send| self.hold_to_receiver(&send)) {
            self.vertices[at].trust.lower_to(trust);
        }
    }

    /// Asks for what that will take, before the send is a vertex.
    pub fn ask_for_delivery(&mut self, sender: NodeId, send: &Record) {
        if let Some(event) = send.entry.event().filter(|it| it.tuple.is_outgoing()) {
            let query =
                LogQuery::Delivery { peer: sender, sent_at: send.position, time: send.time };
            self.find(event.tuple.peer(), &Task::Query(query));
        }
    }

    /// The batch of an older send may have expired. What that leaves standing is checked instead,
    /// unless a false date keeps it from counting as standing.
    fn is_within_lookback(&self, send: &Send) -> bool {
        let step = send.vertex.and_then(|at| self.step_at(at));
        send.time > self.question.scope.cutoff() || step.is_some_and(|step| !step.standing)
    }

    /// Only its receiver says that a message has not arrived.
    fn verify_unreceived(&mut self) {
        for at in 0..self.vertices.len() {
            if matches!(self.vertices[at].id, Id::InFlight(..))
                && let Some((Send { message, receiver, .. }, span)) = self.transit_of(at)
            {
                let (sender, sent_at) = (message.tuple.peer(), message.sent_at);
                let earlier = self.gaps.len();
                let trust = self.in_full(|it| match it.verify_replay(receiver, span, Some(at)) {
                    (Trust::Faulty(_), _) => Trust::listed("its receiver's log is false"),
                    (_, Some(replay)) if it.came_early(replay, sender, sent_at, at) => {
                        Trust::listed("its receiver had it before the date that its sender gave it")
                    }
                    (_, Some(replay)) if has_logged(replay, &message) => {
                        Trust::unverified("it had arrived")
                    }
                    (trust, _) => trust,
                });
                self.vertices[at].trust.lower_to(trust);
                // The sends that a log has lost say nothing of whether one that it has kept arrived.
                let is_needless = |gap: &mut Gap| {
                    self.forward && matches!(gap.reason, GapReason::LostSends { retry: false })
                };
                self.gaps.0.extract_if(earlier.., is_needless).for_each(drop);
            }
        }
    }

    /// A send from before the lookback that its receiver does not hold may have come and gone with a reset,
    /// so it is not shown in flight. The receiver must still not have ignored it.
    pub fn verify_unbelieved(&mut self, at: usize) -> Option<()> {
        let (Send { receiver, .. }, span) = self.transit_of(at)?;
        let trust = self.verify_replay(receiver, span, Some(at)).0;
        self.doubt_question(receiver, trust);
        Some(())
    }

    /// A send, and the query that replays its key at its receiver for as long as it could have arrived.
    fn transit_of(&mut self, at: usize) -> Option<(Send, LogQuery)> {
        let send = self.send_at(at)?;
        let keys = self.cluster.latest_program().pattern_of_key(send.message.tuple.key())?;
        let (from, to) = self.sealed_since(send.receiver, send.time)?;
        let to = to.min(from.plus_ms(self.longest_transit_at(send.receiver)));
        Some((send, LogQuery::interval(&keys, from, to)))
    }

    /// Whether the receiver had got past a liar's send when the replayed span began. After a loss,
    /// that would say nothing: the sender uses those positions again.
    fn came_early(
        &mut self,
        replay: &Replay,
        sender: NodeId,
        sent_at: Position,
        at: usize,
    ) -> bool {
        let account = replay.beliefs.iter().find(|it| it.peer == sender && self.has_lied(sender));
        let cursor = account.and_then(|it| self.session(it, it.span[0], Some(at))?.cursor());
        cursor.is_some_and(|it| (it.session..it.until).contains(&sent_at))
    }

    /// For use with a gap at the receiver.
    pub fn undelivered_to(&self, receiver: NodeId) -> Trust {
        Trust::listed(format!("{} could not confirm what it was sent", self.name(receiver)))
    }

    fn hold_to_receiver(&mut self, send: &Send) -> Trust {
        self.in_full(|it| it.compare_with_batch(send))
    }

    fn compare_with_batch(&mut self, send: &Send) -> Trust {
        let &Send { ref message, receiver, time, vertex: under } = send;
        let (sender, position) = (message.tuple.peer(), message.sent_at);
        let question = LogQuery::Delivery { peer: sender, sent_at: position, time };
        if let Some(Err(Unread::Unsealed)) = self.find(receiver, &Task::Query(question.clone())) {
            return Trust::Verified;
        }
        let Some(Finding::Receipt(receipt)) = self.query(receiver, question, under) else {
            return self.undelivered_to(receiver);
        };
        // Any message may be delayed or lost.
        let Receipt::Signed { batch, time: logged, .. } = &**receipt else {
            return Trust::Verified;
        };
        if batch.messages.iter().filter(|it| it.sent_at == position).eq([message]) {
            return Trust::Verified;
        } else if self.is_void(&batch.commitment, *logged, under) {
            return self.unsettled_key(sender, *logged, under).unwrap_or(Trust::Verified);
        }
        let claim = Claim::SentOtherwise { batch: Box::new((**batch).clone()), position };
        // A node that has lost the end of its log uses those positions again, for other sends.
        if batch.commitment.body.time < time
            && self.is_only_a_loss(sender, std::slice::from_ref(&claim), under)
        {
            return Trust::Verified;
        }
        // An earlier seal may have lacked the batch. If so, this answer must show what is new in it.
        let is_news = *logged > self.question.scope.to;
        let anew = is_news.then(|| self.prove_apart(sender, &claim, under)).flatten();
        anew.unwrap_or_else(|| self.convict(sender, &claim, under))
    }

    /// The sends among the vertices that no receive among them quotes.
    fn lone_sends(&self) -> Vec<Send> {
        let mut is_received = vec![false; self.vertices.len()];
        let quoted = map(&self.vertices, |at, vertex| {
            let cause = self.step_at(at).and_then(|it| it.record.entry.event()).map(|it| &it.cause);
            let is_receive = matches!(cause, Some(Cause::Receive { .. }));
            vertex.trigger.filter(|_| is_receive && !self.is_misquoted(at))
        });
        quoted.into_iter().flatten().for_each(|send| is_received[send] = true);
        let lone = map(&is_received, |at, &is_received| !is_received && self.send_at(at).is_some());
        (0..lone.len()).filter(|&at| lone[at]).filter_map(|at| self.send_at(at)).collect()
    }

    fn send_at(&self, at: usize) -> Option<Send> {
        let (message, receiver, time) = match (&self.vertices[at].id, &self.vertices[at].body) {
            (Id::InFlight(..), Body::Message { message, receiver, time }) => {
                (message.clone(), *receiver, *time)
            }
            (id, Body::Step(step)) => {
                let receiver = step.record.entry.event()?.tuple.peer();
                (message_out(id.node(), &step.record)?, receiver, step.record.time)
            }
            _ => return None,
        };
        Some(Send { message, receiver, time, vertex: Some(at) })
    }

    /// The sends in the list of changes that are no vertices.
    fn listed_sends(&self) -> Vec<Send> {
        let Some((node, changes)) = self.changes else { return Vec::new() };
        let is_shown = |position: Position| self.has(&Id::Record(node, position));
        let send = |&Changed { position, time, kind, ref tuple, .. }: &Changed| {
            let (told, present) = (tuple.mirrored(node), kind != ChangeKind::Disappear);
            let told = if present { told } else { told.key_only() };
            let message = Message { tuple: told, present, sent_at: position };
            Send { message, receiver: tuple.peer(), time, vertex: None }
        };
        let sends = changes.latest.iter().filter(|change| change.tuple.is_outgoing());
        sends.filter(|change| !is_shown(change.position)).map(send).collect()
    }

    /// The part of the time from `time` to the end of the window that is in the lookback, and sealed.
    pub fn sealed_since(&mut self, node: NodeId, time: Time) -> Option<(Time, Time)> {
        let (scope, closed) = (self.question.scope, self.sealed_until(node)?);
        Some((time.max(scope.cutoff()), scope.to.min(closed))).filter(|(from, to)| from <= to)
    }

    /// Whether a receive was found from a send that says something else.
    pub fn is_misquoted(&self, at: usize) -> bool {
        let sent = self.vertices[at].trigger.and_then(|send| self.sent(send));
        let said = self.step_at(at).and_then(|step| message_in(&step.record));
        sent.zip(said).is_some_and(|(sent, said)| sent != said)
    }

    pub(crate) fn sent(&self, at: usize) -> Option<Message> {
        message_out(self.vertices[at].id.node(), &self.step_at(at)?.record)
    }
}

fn has_logged(replay: &Replay, message: &Message) -> bool {
    let mut beliefs = replay.beliefs.iter().flat_map(|account| &account.records);
    beliefs.any(|it| it.message.as_ref() == Ok(message))
}
