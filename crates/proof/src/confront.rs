//! Settles what a node believed of a peer at one moment.
//!
//! The receiver shows the commitment that it held, and the sender's log says what had been sent by
//! then. A disagreement is settled by the sender's signature. If the receiver holds one for what it
//! logged, the sender's log is false; if not, the receiver's is.

use std::collections::BTreeMap;

use inquest_log::{Batch, Commitment, Cursor, Key, LinkKey, Message};
use inquest_lookups::{AccountQueries, Batches, Finding, LogQuery, Receipt, Sent, Task};
use inquest_roster::{Format, NodeId, Position, Signed, Time};
use inquest_rules::Tuple;
use inquest_sealed::rule::{Beliefs, Moment, UNCHANGED_MS};
use inquest_sealed::{Claim, FaultKind, Link};
use itertools::{EitherOrBoth, Itertools};

use crate::accounts::UNREAD_LINKS;
use crate::gaps::GapReason;
use crate::prover::{Prover, Trust};

/// How many keys of one account are settled, each by its own evidence.
const MAX_DISPUTES: usize = 4;
/// The resets of an exclusion bear the time at which the last block under the old roster closed.
const EXCLUSION_MS: u64 = 2;

/// For how many hold times a node that stops to change its key renews its links in advance, under the old one.
const SIGNED_AHEAD_HOLDS: u64 = 2;

/// What a node believed of one peer at one moment.
struct Heard<'a> {
    account: &'a Beliefs,
    node: NodeId,
    peer: NodeId,
    moment: Moment,
    link: Option<&'a Link>,
    /// In key order.
    beliefs: Vec<&'a Message>,
    /// Whether the claim rests on one of these.
    is_relied_on: bool,
    /// Set if only the node's absence since then keeps the link from running out.
    away_since: Option<Time>,
}

impl<'w> Prover<'w> {
    /// The trust due to an account at one moment. The node says elsewhere that a send had `arrived`
    /// by then: the positions of that send and of its receive.
    pub(crate) fn confront(
        &mut self,
        account: &Beliefs,
        moment: Moment,
        arrived: Option<(Position, Position)>,
        under: Option<usize>,
    ) -> Trust {
        let (node, peer) = (account.node, account.peer);
        let Some(session) = self.session(account, moment, under) else {
            return Trust::listed(UNREAD_LINKS);
        };
        if let Err(too_large) = self.charge(node, account.records.len(), under) {
            return too_large;
        }
        if let Some(claim) = &session.offence {
            return self.convict(node, claim, under);
        }
        let overheld = session.lapse.and_then(|before| {
            Some(Claim::Overheld { key: account.at(before).first()?.tuple.key().into(), before })
        });
        if let Some(trust) = self.prove(node, overheld, under) {
            return trust;
        }
        let beliefs = account.at(moment.before);
        let idle = session.idle.as_ref().filter(|_| beliefs.is_empty());
        let outlived = session.idle.as_ref().filter(|_| !beliefs.is_empty());
        let away_since = match outlived.map(|it| self.away_since(account, moment, it, under)) {
            Some(Err(trust)) => return trust,
            Some(Ok(since)) => since,
            None => None,
        };
        let link = match idle.map(|idle| self.had_brought(account, moment, idle, under)) {
            Some(Err(unheard)) => return unheard,
            Some(Ok(true)) => idle,
            _ => session.link.as_ref().or(away_since.and(outlived)),
        };
        match (link, beliefs.first()) {
            // The cursor decides what the sender is asked, so it must be the sender's.
            (Some(link), _) if !link.is_genuine(node, self.cluster) => {
                let (key, before) = (LinkKey::Incoming.of(peer), moment.before);
                let miscopied = self.prove(node, [Claim::Misindexed { key, before }], under);
                let forged = Claim::BadBatch { position: link.position };
                return miscopied.unwrap_or_else(|| self.convict(node, &forged, under));
            }
            (Some(link), _) if link.commitment.body.time > moment.time => {
                return Trust::unverified("it is dated before a commitment that it held");
            }
            (None, Some(belief)) => {
                let (key, before) = (Key::from_slice(belief.tuple.key()), session.step_end);
                let kept = Claim::KeptAfterReset { key: key.clone(), before };
                let proven = self.prove(node, [kept, Claim::Overheld { key, before }], under);
                return proven.unwrap_or(Trust::unverified("it held a belief without a session"));
            }
            _ => {}
        }
        let is_relied_on = account.relied_on.is_some() && moment == account.span[1];
        let beliefs = beliefs.into_vec();
        let heard = Heard { account, node, peer, moment, link, beliefs, is_relied_on, away_since };
        let question = account.sent_by(moment, link.map(Link::held));
        let sent = match self.ask_sender(peer, question, moment.time, link.is_some(), under) {
            Ok(Some(Finding::Sent(sent))) => sent,
            other => return other.err().unwrap_or(Trust::Verified),
        };
        let mut trust = self.compare(&heard, sent, under);
        let Some(link) = link else { return trust };
        let signer = link.commitment.incarnation;
        if sent.incarnation.is_some_and(|logger| logger != signer) {
            trust.lower_to(self.check_rewritten(account, moment, (sent.until, signer), under));
        }
        if sent.may_be_away {
            self.prove_presence(&link.commitment, moment.time, under);
        }
        let due = away_since.unwrap_or(moment.time).min(self.seal.horizon());
        let is_late = self.seal.row(peer).is_some_and(|row| row.head.body.closed < due);
        if sent.is_unsealed || (is_late && !self.is_excluding(node, peer, moment.time)) {
            self.unsealed_earlier(peer, under);
        }
        // What it has lost or not sealed may have had a withdrawal, or a better offer.
        if sent.until < link.cursor.until && (sent.is_unsealed || !self.has_lied(peer)) {
            trust.lower_to(self.check_last_words(&heard, link, sent, under));
        }
        let is_behind = |cursor: Cursor, send| cursor.session <= send && cursor.until <= send;
        if let Some((send, position)) = arrived
            && is_behind(link.cursor, send)
            && !self.came_before_a_loss(node, position, link, under)
            && !self.came_before_a_reset(&heard, position, under)
        {
            let peer = self.name(peer);
            trust.lower_to(Trust::unverified(format!("it has messages from {peer} out of order")));
        }
        trust
    }

    /// Whether the node was, at that moment, taking up a roster that excludes the peer. The peer's
    /// log ends a little earlier, and nothing that it may have logged since is a cause.
    pub fn is_excluding(&mut self, node: NodeId, peer: NodeId, time: Time) -> bool {
        let version = LogQuery::Version(time.plus_ms(EXCLUSION_MS));
        let Some(Ok(&Finding::Version(_, Some(version)))) = self.find(node, &Task::Query(version))
        else {
            return false;
        };
        self.cluster.rosters().version(version).is_some_and(|it| !it.is_active(peer))
    }

    /// Whether the sender had anything standing at the cursor of a link that has run out. A correct
    /// node would then have logged a reset.
    fn had_brought(
        &mut self,
        account: &Beliefs,
        moment: Moment,
        link: &Link,
        under: Option<usize>,
    ) -> Result<bool, Trust> {
        let (held @ (cursor, signed), peer) = (link.held(), account.peer);
        let kept_from = self.seal.time().minus_ms(self.cluster.roster().timing.retention_ms);
        if signed < kept_from.max(moment.time.minus_ms(UNCHANGED_MS)) {
            return Ok(false);
        }
        let sent =
            self.ask_sender(peer, account.sent_by(moment, Some(held)), signed, false, under)?;
        let Some(Finding::Sent(sent)) = sent else { return Ok(false) };
        let (is_logged, signer) = (sent.until == cursor.until, link.commitment.incarnation);
        if is_logged && !sent.standing.is_empty() {
            return Ok(true);
        } else if self.cluster.rosters().format() < Format::Third {
            // Answers saved under earlier formats lack the batches, and no absence kept a link then.
            return Ok(false);
        } else if !is_logged {
            return match self.last_words(account, moment, link, sent, under) {
                Err(_) if self.has_lied(account.node) => Ok(true),
                standing => standing.map(|it| !it.is_empty()),
            };
        } else if sent.incarnation.is_none_or(|logger| logger == signer) {
            return Ok(false);
        }
        match self.check_rewritten(account, moment, (sent.until, signer), under) {
            Trust::Verified => Ok(false),
            doubt => Err(doubt),
        }
    }

    /// Holds beliefs against a sender's log as far as that goes, and against its signed batches since.
    fn check_last_words(
        &mut self,
        heard: &Heard,
        link: &Link,
        sent: &Sent,
        under: Option<usize>,
    ) -> Trust {
        match self.last_words(heard.account, heard.moment, link, sent, under) {
            Ok(standing) if standing == heard.beliefs => Trust::Verified,
            Ok(_) => self.unconfirmed(heard.peer),
            Err(trust) => trust,
        }
    }

    /// What stood at a cursor that the sender's log falls short of, in key order.
    fn last_words<'a>(
        &mut self,
        account: &Beliefs,
        moment: Moment,
        link: &Link,
        sent: &'a Sent,
        under: Option<usize>,
    ) -> Result<Vec<&'a Message>, Trust>
    where
        'w: 'a,
    {
        let signed = self.signed_since(account, moment, sent.until, under)?.iter();
        let signed = signed.filter(|it| (sent.until..link.cursor.until).contains(&it.sent_at));
        let last: BTreeMap<_, _> =
            sent.standing.iter().chain(signed).map(|it| (it.tuple.key(), it)).collect();
        Ok(last.into_values().filter(|it| it.present).collect())
    }

    /// Whether the link was reset after a receive. A session may then start again from its beginning.
    fn came_before_a_reset(
        &mut self,
        heard: &Heard,
        after: Position,
        under: Option<usize>,
    ) -> bool {
        let reset = LogQuery::LastReset { peer: heard.peer, after, before: heard.moment.before };
        matches!(self.query(heard.node, reset, under), Some(Finding::Position(Some(_))))
    }

    /// Whether another incarnation of the sender signed for a receive. One that has lost the end of
    /// its log uses those positions again.
    fn came_before_a_loss(
        &mut self,
        node: NodeId,
        position: Position,
        link: &Link,
        under: Option<usize>,
    ) -> bool {
        let found = self.query(node, LogQuery::Batch { position }, under);
        let Some(Finding::Receipt(receipt)) = found else { return false };
        matches!(&**receipt, Receipt::Signed { batch, .. }
            if position < link.position && batch.commitment.incarnation != link.commitment.incarnation)
    }

    fn compare(&mut self, heard: &Heard, sent: &Sent, under: Option<usize>) -> Trust {
        let mut trust =
            if sent.behind { self.check_lag(heard, sent, under) } else { Trust::Verified };
        let Some(link) = heard.link else { return trust };
        let cursor = Cursor { until: sent.until, ..link.cursor };
        let mut is_misdated = false;
        if sent.until < link.cursor.until && !sent.is_unsealed {
            let earlier_gaps = self.gaps.len();
            if !self.is_void(&link.commitment, heard.moment.time, under) {
                let commitment = link.commitment.clone();
                let proven = self.prove(heard.peer, [Claim::Unreached { commitment }], under);
                is_misdated = matches!(proven, Some(Trust::Faulty(_)));
            }
            if !self.has_lied(heard.peer) {
                let retry = self.gaps[earlier_gaps..].iter().any(|gap| gap.retry());
                self.gap(heard.peer, under, GapReason::LostSends { retry });
                if heard.is_relied_on {
                    trust.lower_to(self.unconfirmed(heard.peer));
                }
            }
        }
        let by_key = |a: &&Message, b: &&Message| a.tuple.key().cmp(b.tuple.key());
        let pairs = heard.beliefs.iter().copied().merge_join_by(&sent.standing, by_key);
        let disputed = pairs.filter_map(|pair| match pair {
            EitherOrBoth::Both(belief, send) if belief == send => None,
            // The part that is not sealed yet may have a later send, or a withdrawal.
            _ if sent.is_unsealed
                && pair.clone().left().is_none_or(|it| it.sent_at >= sent.until) =>
            {
                None
            }
            differing => Some(differing.reduce(|belief, _| belief).tuple.key()),
        });
        for (index, key) in disputed.enumerate() {
            if matches!(trust, Trust::Faulty(_)) {
                break;
            } else if index == MAX_DISPUTES {
                if !self.has_lied(heard.peer) {
                    trust.lower_to(self.too_many_disputes(heard.node, heard.peer, under));
                }
                break;
            }
            let held = (heard.moment.before, cursor);
            trust.lower_to(self.dispute(heard.node, key, held, is_misdated, under));
        }
        trust
    }

    /// If so, its peer is either right about their link or its accomplice, and nobody can tell.
    pub fn has_lied(&self, node: NodeId) -> bool {
        self.faults.iter().any(|(fault, ..)| fault.node == node && fault.kind == FaultKind::Lied)
    }

    /// Lists a permanent gap, unless a log at either end is yet to be sealed or fetched. That puts
    /// messages in doubt which it may settle, and has a gap of its own.
    pub(crate) fn too_many_disputes(
        &mut self,
        node: NodeId,
        peer: NodeId,
        under: Option<usize>,
    ) -> Trust {
        let (from, to) = (self.name(peer), self.name(node));
        let reason =
            format!("the link from {from} to {to} has more resets or disputes than can be settled");
        let mut passing = self.gaps.iter().rev().filter(|gap| gap.retry() && gap.under == under);
        if !passing.any(|gap| gap.node == node || gap.node == peer) {
            self.gap(peer, under, GapReason::TooManyDisputes(reason.clone()));
        }
        Trust::listed(reason)
    }

    /// The sender's signed batch for the receive at `position`, or what its lack makes of the node.
    pub fn receipt(
        &mut self,
        node: NodeId,
        query: LogQuery,
        under: Option<usize>,
    ) -> Result<(&'w Batch, Position), Trust> {
        let Some(Finding::Receipt(receipt)) = self.query(node, query, under) else {
            return Err(Trust::listed(UNREAD_LINKS));
        };
        match &**receipt {
            Receipt::Signed { batch, time, .. }
                if self.is_void(&batch.commitment, *time, under) =>
            {
                Err(self.old_key(batch.commitment.signer, *time, under))
            }
            Receipt::Signed { batch, sent_at, .. } => Ok((batch, *sent_at)),
            Receipt::Offence(claim) => Err(self.convict(node, claim, under)),
            Receipt::Unsettled => Err(Trust::unverified(
                "its log and its peer's disagree, and neither is shown false",
            )),
        }
    }

    /// Settles a belief `key` of `node` that is not what its sender had last sent by `cursor`. If the
    /// commitment that it held `is_misdated`, that cursor falls short of batches that are true.
    fn dispute(
        &mut self,
        node: NodeId,
        key: &[u8],
        (before, cursor): (Position, Cursor),
        is_misdated: bool,
        under: Option<usize>,
    ) -> Trust {
        let belief = Tuple::new(key, &[]);
        let (peer, send) = (belief.peer(), Key::from_slice(belief.mirrored(node).key()));
        let unsettled = self.unsettled(peer);
        let mut since = None;
        let (batch, position) = loop {
            let last_sent = LogQuery::LastSent { key: Box::new(send.clone()), cursor, since };
            let Some(&Finding::Position(sent_at)) = self.query(peer, last_sent, under) else {
                return self.unconfirmed(peer);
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
        let is_peers_fault = self.prove(peer, against_peer, under).is_some() || is_misdated;
        if is_peers_fault && signed { Trust::Verified } else { unsettled }
    }

    /// Settles a send that an account lacks, although the node had got past it by `before`.
    pub(crate) fn dispute_skipped(
        &mut self,
        account: &Beliefs,
        before: Position,
        cursor: Cursor,
        under: Option<usize>,
    ) -> Trust {
        let (node, peer) = (account.node, account.peer);
        let (batch, position) =
            match self.receipt(node, LogQuery::Missed { peer, before, cursor }, under) {
                Ok(signed) => signed,
                // The sender may have made up the acknowledgement.
                Err(Trust::Unverified(_)) if self.has_lied(peer) => return Trust::Verified,
                Err(trust @ Trust::Unverified(_)) => {
                    return self.prove_false_ack(account, cursor, under).unwrap_or(trust);
                }
                Err(trust) => return trust,
            };
        let against_peer = [
            Claim::Unreached { commitment: Box::new(batch.commitment.clone()) },
            Claim::SentOtherwise { batch: Box::new(batch.clone()), position },
            Claim::Misdated { position },
            Claim::Unindexed { position, before: position.saturating_add(1) },
        ];
        match self.prove(peer, against_peer, under) {
            Some(_) => Trust::Verified,
            None => self.unsettled(peer),
        }
    }

    /// A node that has no batch for a send must not have acknowledged it. Whoever has a key that it
    /// had replaced by then can sign that it did.
    fn prove_false_ack(
        &mut self,
        account: &Beliefs,
        cursor: Cursor,
        under: Option<usize>,
    ) -> Option<Trust> {
        let Beliefs { node, peer, span: [_, moment], .. } = *account;
        let short = Cursor { until: cursor.until - 1, ..cursor };
        let question = account.sent_by(moment, Some((short, moment.time)));
        let Finding::Sent(sent) = self.query(peer, question, under)? else { return None };
        let covers = |ack: &&Signed<Commitment>| {
            ack.body
                .received
                .is_some_and(|it| it.session == cursor.session && it.until >= cursor.until)
        };
        let mut covering = sent.acks.iter().filter(covers).peekable();
        if covering.peek().is_some() && covering.all(|ack| self.is_void(ack, moment.time, under)) {
            return Some(Trust::Verified);
        }
        let rosters = self.cluster.rosters();
        let own = sent.acks.iter().filter(|ack| {
            ack.signer == node
                && ack.verify(rosters).is_ok()
                && !self.is_void(ack, moment.time, under)
        });
        let claims: Vec<_> = own.flat_map(against_ack).collect();
        self.prove(node, claims, under)
    }

    /// A node that catches up logs batches that have run out by their dates. It then has no link by which to
    /// be held to its acknowledgements, so this does that for the receive at `position`.
    pub(crate) fn prove_early_ack(
        &mut self,
        account: &Beliefs,
        position: Position,
        (batch, sent_at): (&Batch, Position),
        under: Option<usize>,
    ) -> Option<Trust> {
        let at = account.changes().iter().find(|it| it.at.before == position)?.at;
        let (node, Commitment { time, sent, .. }) = (account.node, batch.commitment.body);
        let hold_ms = self.cluster.rules(batch.commitment.roster_version)?.1.hold_ms;
        let session = sent.filter(|_| at.time.ms_since(time) > hold_ms)?.session;
        let question = account.sent_by(at, Some((Cursor { session, until: sent_at }, time)));
        let Finding::Sent(sent) = self.query(account.peer, question, under)? else { return None };
        let ack = sent.acks.iter().find(|ack| {
            ack.body.received.is_some_and(|it| it.session == session && it.until > sent_at)
                && (ack.body.position <= position || ack.body.time < at.time)
        })?;
        let claims = against_ack(ack);
        // One that has lost the end of its log can take the same send again.
        if self.is_void(ack, at.time, under) || self.is_only_a_loss(node, &claims, under) {
            return None;
        }
        self.prove(node, claims, under)
    }

    fn unsettled(&self, peer: NodeId) -> Trust {
        Trust::unverified(format!("{} and it disagree on what was sent", self.name(peer)))
    }

    /// Whether its signer had moved to another key by `logged`, when its peer logged it. What a
    /// peer logged earlier goes on counting, so that replacing a key does not change the past.
    pub(crate) fn is_void(
        &mut self,
        commitment: &Signed<Commitment>,
        logged: Time,
        under: Option<usize>,
    ) -> bool {
        let cluster = self.cluster;
        cluster.key_was_replaced(commitment, cluster.roster().version)
            && match self.query(commitment.signer, LogQuery::Version(logged), under) {
                Some(&Finding::Version(then, _)) => cluster.key_was_replaced(commitment, then),
                _ => true,
            }
    }

    fn old_key(&mut self, peer: NodeId, logged: Time, under: Option<usize>) -> Trust {
        self.unsettled_key(peer, logged, under).unwrap_or_else(|| {
            let peer = self.name(peer);
            Trust::unverified(format!("only a key that {peer} has replaced vouches for it"))
        })
    }

    /// A node that is back signs its old head with its new key. Until it has sealed as far as
    /// `logged`, its log does not show which key it had then, and the gap is its own.
    pub(crate) fn unsettled_key(
        &mut self,
        signer: NodeId,
        logged: Time,
        under: Option<usize>,
    ) -> Option<Trust> {
        let is_late = self.seal.row(signer).is_some_and(|row| row.head.body.closed < logged);
        (is_late && self.cluster.roster().is_active(signer)).then(|| {
            self.unsealed_earlier(signer, under);
            self.unconfirmed(signer)
        })
    }

    pub fn name(&self, node: NodeId) -> String {
        self.cluster.roster().name(node)
    }

    /// For use with a gap at the sender.
    pub(crate) fn unconfirmed(&self, peer: NodeId) -> Trust {
        Trust::listed(format!("{} could not confirm what it had sent", self.name(peer)))
    }

    /// The sender had said more than the node admits to having heard. That is innocent only if the
    /// commitment that the node holds is real, and it had acknowledged nothing later.
    fn check_lag(&mut self, heard: &Heard, sent: &Sent, under: Option<usize>) -> Trust {
        let node = heard.node;
        let has_old_key = heard.link.is_some_and(|Link { commitment: held, time, .. }| match heard
            .away_since
        {
            Some(_) => self.is_void(held, held.body.time, under),
            None => {
                self.cluster.key_was_replaced(held, sent.roster_version)
                    && self.is_void(
                        held,
                        time.minus_ms(
                            SIGNED_AHEAD_HOLDS * self.cluster.longest_hold_ms(held.roster_version),
                        ),
                        under,
                    )
            }
        });
        if has_old_key {
            return self.old_key(heard.peer, heard.moment.time, under);
        }
        let held = heard.link.map(|link| link.cursor);
        let hold_ms = self.longest_hold_at(node);
        let bygone = self.question.scope.cutoff().min(heard.moment.time).minus_ms(hold_ms);
        for ack in sent.acks.iter().filter(|ack| ack.signer == node && ack.body.to == heard.peer) {
            let Some(acked) = ack.body.received else { continue };
            let further =
                held.is_some_and(|held| (acked.session, acked.until) > (held.session, held.until));
            let earlier = ack.body.position <= heard.moment.before;
            let same_session = held.is_some_and(|held| held.session == acked.session);
            // The last word on a session that ended long ago stays in the sender's state for good.
            // It says nothing of this time, and the node's side of it may have expired.
            let is_bygone = !same_session && ack.body.time < bygone;
            if !(further || held.is_none())
                || is_bygone
                || !(earlier || ack.body.time < heard.moment.time)
                || ack.verify(self.cluster.rosters()).is_err()
                || self.is_void(ack, heard.moment.time, under)
            {
                continue;
            }
            let [false_ack, unreached] = against_ack(ack);
            let mut claims = vec![false_ack];
            claims.extend((!earlier).then_some(unreached));
            claims.extend(
                heard.link.iter().map(|link| Claim::BrokenChain { position: link.position }),
            );
            if heard.link.is_none()
                && self.is_only_a_loss(node, &claims, under)
                && self.would_have_ended(heard, ack, under)
            {
                continue;
            }
            let wanted = self.wanted.len();
            if let Some(trust) = self.prove(node, claims, under) {
                return trust;
            }
            if !earlier
                && self.wanted.len() == wanted
                && let Some(trust) = self.prove_disorder(node, heard.moment, &ack.body, under)
            {
                return trust.beside_a_lie();
            }
            if same_session && earlier {
                let unproven = || Trust::unverified("it had acknowledged more than its log shows");
                // That search is long, and needless if one of those claims holds.
                let is_due = self.wanted.len() == wanted;
                let proven = is_due.then(|| self.prove_setback(heard, under)).flatten();
                return proven.map_or_else(unproven, Trust::beside_a_lie);
            }
            if earlier
                && heard.moment.time.ms_since(ack.body.time) <= hold_ms
                && self.wanted.len() == wanted
                && let Some(trust) = self.prove_hidden_link(heard, sent, &ack.body, under)
            {
                return trust;
            }
        }
        Trust::Verified
    }

    /// An acknowledgement that is dated before a moment, and is true of a later position, shows that the
    /// node's dates go back in between.
    fn prove_disorder(
        &mut self,
        node: NodeId,
        moment: Moment,
        ack: &Commitment,
        under: Option<usize>,
    ) -> Option<Trust> {
        let kept_from = self.question.scope.cutoff();
        let mut high = ack.position.min(self.seal.row(node)?.head.body.end).checked_sub(1)?;
        let mut is_later =
            |position| match self.query(node, LogQuery::Dated { position, kept_from }, under)? {
                &Finding::Dated(time) => Some(time > Some(ack.time)),
                _ => None,
            };
        let mut beside = moment.before.saturating_sub(1)..high.min(moment.before + 1);
        let mut low = beside.find(|&position| is_later(position) == Some(true))?;
        while low + 1 < high {
            let middle = low.midpoint(high);
            *(if is_later(middle)? { &mut low } else { &mut high }) = middle;
        }
        self.prove(node, [high, low].map(|position| Claim::Misdated { position }), under)
    }

    /// A session that was open at a true acknowledgement ends only with a later record of its link.
    /// Without one, a directory hides the batch. Answers saved before there were any lack these pages.
    fn prove_hidden_link(
        &mut self,
        heard: &Heard,
        sent: &Sent,
        ack: &Commitment,
        under: Option<usize>,
    ) -> Option<Trust> {
        if !self.cluster.rosters().has_format(sent.roster_version, Format::Third) {
            return None;
        }
        let acked = Moment { before: ack.position, time: heard.moment.time };
        let session = self.session(heard.account, acked, under)?;
        let position = session.link.as_ref().or(session.idle.as_ref())?.position;
        self.prove(heard.node, [Claim::Unindexed { position, before: heard.moment.before }], under)
    }

    /// A cursor that falls behind a true acknowledgement has passed receives without a batch, which
    /// look like a batch that is part way through, or a batch that was logged again.
    fn prove_setback(&mut self, heard: &Heard, under: Option<usize>) -> Option<Trust> {
        let Heard { account, node, moment, .. } = *heard;
        let (link, position) = (heard.link?, self.session(account, moment, under)?.step_end);
        let is_part_way = link.commitment.body.sent.is_some_and(|it| link.cursor.until < it.until);
        self.prove(node, is_part_way.then_some(Claim::Unbatched { position }), under).or_else(
            || match self.batches_since(account, moment, 0, under)? {
                Batches::Offence(claim) => Some(self.convict(node, claim, under)),
                _ => None,
            },
        )
    }

    /// Whether the session of a lost acknowledgement was over in any case: the node had come back
    /// without it, or it would have run out.
    fn would_have_ended(
        &mut self,
        heard: &Heard,
        ack: &Signed<Commitment>,
        under: Option<usize>,
    ) -> bool {
        // A liar can give it any date, but it is no older than what it acknowledges.
        let position = ack.body.received.map_or(0, |it| it.until.saturating_sub(1));
        let dated = LogQuery::Dated { position, kept_from: self.question.scope.cutoff() };
        let Some(&Finding::Dated(sent)) = self.query(heard.peer, dated, under) else {
            return false;
        };
        let since = sent.map_or(ack.body.time, |sent| sent.max(ack.body.time));
        let expiry = since.plus_ms(self.cluster.longest_hold_ms(ack.roster_version));
        let restarted = LogQuery::Restarted { since, before: heard.moment.before };
        expiry < heard.moment.time
            || matches!(self.query(heard.node, restarted, under), Some(Finding::Position(Some(_))))
    }
}

/// Either the log has something else at an acknowledgement's position, or it never got that far.
fn against_ack(ack: &Signed<Commitment>) -> [Claim; 2] {
    let commitment = || Box::new(ack.clone());
    [Claim::FalseAck { commitment: commitment() }, Claim::Unreached { commitment: commitment() }]
}
