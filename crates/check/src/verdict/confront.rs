//! The checks that take the logs at both ends of a link.
//!
//! A disagreement is settled by the sender's signature. If the receiver holds one for what it
//! logged, the sender's log is false; if not, the receiver's is.

use foldhash::HashMap;
use inquest_log::{Batch, Commitment, Cursor, Key, Message};
use inquest_roster::{NodeId, Position, Signed, Time};
use inquest_rules::{Pattern, Tuple};

use super::graph::{Graph, Trust};
use crate::queries::{Finding, Heard, Receipt, Scrutinised, Sent, State};
use crate::{Claim, Link, LogQuery, Rigour, Task};

/// How many keys of one lookup are settled, each by its own evidence.
const MAX_DISPUTES: usize = 4;

impl<'w> Graph<'w> {
    /// The trust due to what `node` held at the end of the window, with the state as best known.
    pub fn judge_state(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
        under: Option<usize>,
    ) -> Option<(Trust, &'w State)> {
        let quick = self.state(node, pattern, under)?;
        if self.passes(node, &quick.checked)? {
            return Some((Trust::Verified, quick));
        }
        let thorough = self.thorough_state(node, pattern, under)?;
        Some((self.judge_again(node, &quick.checked, &thorough.checked, under), thorough))
    }

    pub fn thorough_state(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
        under: Option<usize>,
    ) -> Option<&'w State> {
        match self.query(
            node,
            LogQuery::State(Box::new(pattern.clone()), Rigour::Thorough),
            under,
        )? {
            Finding::State(state) => Some(state),
            _ => None,
        }
    }

    /// The trust that a thorough look leaves to a step of `node`, once its peers are confronted.
    pub fn judge(&mut self, node: NodeId, checked: &'w Scrutinised, under: Option<usize>) -> Trust {
        self.judge_by(node, checked, checked.heard.iter().collect(), under)
    }

    /// The same after a quick look that did not pass.
    pub fn judge_again(
        &mut self,
        node: NodeId,
        quick: &'w Scrutinised,
        thorough: &'w Scrutinised,
        under: Option<usize>,
    ) -> Trust {
        let open = self.unconfirmed(node, quick, thorough);
        self.judge_by(node, thorough, open, under)
    }

    fn judge_by(
        &mut self,
        node: NodeId,
        checked: &'w Scrutinised,
        open: Vec<&'w Heard>,
        under: Option<usize>,
    ) -> Trust {
        if let Some(claim) = &checked.offence {
            return self.convict(node, claim, under);
        }
        let mut trust = Trust::Verified;
        if checked.doubtful {
            trust = Trust::unverified("it is not what the rules give for the node's state");
        }
        for heard in open {
            trust.lower_to(self.confront(node, heard, under));
        }
        trust
    }

    /// The sender's signed batch for the receive at `position`, or what its lack makes of the node.
    pub fn receipt(
        &mut self,
        node: NodeId,
        look: LogQuery,
        under: Option<usize>,
    ) -> Result<(&'w Batch, Position), Trust> {
        let unsettled =
            || Trust::unverified("its log and its peer's disagree, and neither is shown false");
        let Some(Finding::Receipt(receipt)) = self.query(node, look, under) else {
            return Err(unsettled());
        };
        match &**receipt {
            Receipt::Signed { batch, time, .. }
                if self.is_void(&batch.commitment, *time, under) =>
            {
                Err(self.old_key(batch.commitment.signer))
            }
            Receipt::Signed { batch, sent_at, .. } => Ok((batch, *sent_at)),
            Receipt::Offence(claim) => Err(self.convict(node, claim, under)),
            Receipt::Unsettled => Err(unsettled()),
        }
    }

    /// Settles a belief `key` of `node` that is not what its sender had last sent by `cursor`.
    pub fn dispute(
        &mut self,
        node: NodeId,
        key: &[u8],
        (before, cursor): (Position, Cursor),
        under: Option<usize>,
    ) -> Trust {
        let belief = Tuple::new(key, &[]);
        let (peer, send) = (belief.peer(), Key::from_slice(belief.mirrored(node).key()));
        let unsettled =
            Trust::unverified(format!("{} and it disagree on what was sent", self.name(peer)));
        let mut since = None;
        let (batch, position) = loop {
            let last_sent = LogQuery::LastSent { key: Box::new(send.clone()), cursor, since };
            let Some(&Finding::Position(sent_at)) = self.query(peer, last_sent, under) else {
                return unsettled;
            };
            let key = Box::new(Key::from_slice(key));
            match self.receipt(node, LogQuery::Settle { key, before, cursor, sent_at }, under) {
                // The belief is genuine, so its withdrawal may be older than the lookback.
                Ok((_, signed)) if sent_at.is_none() && since.is_none() => since = Some(signed),
                Ok(signed) => break signed,
                Err(trust) => return trust,
            }
        };
        let against_peer = [
            Claim::Unreached { commitment: Box::new(batch.commitment.clone()) },
            Claim::SentOtherwise { batch: Box::new(batch.clone()), position },
            Claim::Unindexed { position, before: cursor.until },
            Claim::Misindexed { key: send, before: cursor.until },
        ];
        // The peer's fault clears the node only if the node kept to what the peer signed for it.
        let signed = batch.commitment.body.sent.is_some_and(|span| span.session == cursor.session);
        match self.prove(peer, against_peer, under) {
            Some(_) if signed => Trust::Verified,
            _ => unsettled,
        }
    }

    /// Whether its signer had moved to another key by `logged`, when its peer logged it. What a
    /// peer logged earlier goes on counting, so that replacing a key does not change the past.
    fn is_void(
        &mut self,
        commitment: &Signed<Commitment>,
        logged: Time,
        under: Option<usize>,
    ) -> bool {
        let cluster = self.cluster;
        cluster.key_was_replaced(commitment, cluster.roster().version)
            && match self.query(commitment.signer, LogQuery::Version(logged), under) {
                Some(&Finding::Version(then)) => cluster.key_was_replaced(commitment, then),
                _ => true,
            }
    }

    fn old_key(&self, peer: NodeId) -> Trust {
        Trust::unverified(format!(
            "only a key that {} has replaced vouches for it",
            self.name(peer)
        ))
    }

    pub fn name(&self, node: NodeId) -> String {
        self.cluster.roster().name(node)
    }

    fn confront(&mut self, node: NodeId, heard: &'w Heard, under: Option<usize>) -> Trust {
        // The cursor decides what the sender is asked, so it must be the sender's.
        if let Some(link) = &heard.link
            && !self.is_genuine(node, link)
        {
            return self.convict(node, &Claim::BadBatch { position: link.position }, under);
        }
        if heard.is_optional
            && !matches!(self.find(heard.peer, &Task::Query(heard.question(node))), Some(Ok(_)))
        {
            return Trust::Verified;
        }
        let Some(Finding::Sent(sent)) = self.query(heard.peer, heard.question(node), under) else {
            return self.unheard(node, heard, under);
        };
        let mut trust = Trust::Verified;
        if sent.behind {
            trust = self.check_lag(node, heard, sent, under);
        }
        let Some(link) = &heard.link else { return trust };
        let mut cursor = link.cursor;
        if let Some(until) = sent.fell_short_at {
            cursor.until = until;
            if !self.is_void(&link.commitment, heard.time, under) {
                let commitment = link.commitment.clone();
                self.prove(heard.peer, [Claim::Unreached { commitment }], under);
            }
        }
        for (index, key) in heard.disagreements(&sent.standing).enumerate() {
            if index == MAX_DISPUTES || matches!(trust, Trust::Faulty(_)) {
                let peer = self.name(heard.peer);
                let reason = format!("{peer} and it disagree on more than can be settled");
                if trust == Trust::Verified {
                    self.gap(heard.peer, under, &reason, false);
                }
                trust.lower_to(Trust::Unverified(reason));
                break;
            }
            trust.lower_to(self.dispute(node, key, (heard.before, cursor), under));
        }
        trust
    }

    /// Without the sender, a belief is known to have stood only if it came in the latest batch,
    /// and was that batch's last word on its key.
    fn unheard(&mut self, node: NodeId, heard: &Heard, under: Option<usize>) -> Trust {
        let Some(link) = &heard.link else { return Trust::Verified };
        let Some(position) = heard.relied_on else { return Trust::Verified };
        if position > link.position {
            let batch = match self.receipt(node, LogQuery::Batch { position }, under) {
                Ok((batch, _)) => batch,
                Err(trust) => return trust,
            };
            let last: HashMap<_, _> = batch
                .messages
                .iter()
                .map(|message| (message.tuple.key(), message.sent_at))
                .collect();
            if heard
                .beliefs
                .iter()
                .all(|belief| last.get(belief.tuple.key()) <= Some(&belief.sent_at))
            {
                return Trust::Verified;
            }
        }
        let peer = self.name(heard.peer);
        Trust::unverified(format!("{peer} could not confirm that its message still stood"))
    }

    /// The sender had said more than the node admits to having heard. That is innocent only if the
    /// commitment that the node holds is real, and it had acknowledged nothing later.
    fn check_lag(
        &mut self,
        node: NodeId,
        heard: &Heard,
        sent: &Sent,
        under: Option<usize>,
    ) -> Trust {
        let commitment = heard.link.as_ref().map(|link| &*link.commitment);
        if commitment.is_some_and(|held| self.cluster.key_was_replaced(held, sent.roster_version)) {
            return self.old_key(heard.peer);
        }
        // An acknowledgement covers a whole batch, while the link's cursor ends at its last message.
        let span = commitment.and_then(|commitment| commitment.body.sent);
        let held = span.map(|span| Cursor { session: span.session, until: span.until });
        let hold_ms = self.cluster.longest_hold_ms(u32::MAX);
        let bygone = self.question.scope.cutoff().min(heard.time).minus_ms(hold_ms);
        for ack in sent.acks.iter().filter(|ack| ack.signer == node && ack.body.to == heard.peer) {
            let Some(acked) = ack.body.received else { continue };
            let further =
                held.is_some_and(|held| (acked.session, acked.until) > (held.session, held.until));
            let earlier = ack.body.position <= heard.before;
            let same_session = held.is_some_and(|held| held.session == acked.session);
            // The last word on a session that ended long ago stays in the sender's state for good.
            // It says nothing of this time, and the node's side of it may have expired.
            let is_bygone = !same_session && ack.body.time < bygone;
            if !(further || held.is_none())
                || is_bygone
                || !(earlier || ack.body.time < heard.time)
                || self.is_void(ack, heard.time, under)
            {
                continue;
            }
            let commitment = Box::new(ack.clone());
            let mut claims = vec![Claim::FalseAck { commitment: commitment.clone() }];
            claims.extend((!earlier).then_some(Claim::Unreached { commitment }));
            claims.extend(
                heard.link.iter().map(|link| Claim::BrokenChain { position: link.position }),
            );
            if let Some(trust) = self.prove(node, claims, under) {
                return trust;
            }
            if same_session && earlier && ack.verify(self.cluster.rosters()).is_ok() {
                return Trust::unverified("it had acknowledged more than its log shows");
            }
        }
        Trust::Verified
    }

    fn is_genuine(&mut self, node: NodeId, link: &Link) -> bool {
        let (commitment, rosters) = (&link.commitment, self.cluster.rosters());
        let genuine = || commitment.body.to == node && commitment.verify(rosters).is_ok();
        *self.genuine.entry((node, link.position)).or_insert_with(genuine)
    }
}

/// Whether `send`, in the receiver's form, is covered by a cursor.
pub(super) fn covers(cursor: Cursor, send: &Message) -> bool {
    (cursor.session..cursor.until).contains(&send.sent_at)
}
