//! Clause 1: a node's account of what it believed, held against its sender's sealed log.

use inquest_log::{Message, Unread};
use inquest_lookups::{AccountQueries, Batches, Finding, LogQuery, Task};
use inquest_roster::{Incarnation, NodeId, Position, Time};
use inquest_sealed::Claim;
use inquest_sealed::rule::{Beliefs, Doubts, Moment, Session, Told};

use crate::prover::{Prover, Trust};

/// How many moments of one account are settled by signatures. Each reset of its link takes two to four.
const MAX_DOUBTS: usize = 1024;

pub(crate) const UNREAD_LINKS: &str = "its links could not be read";

impl<'w> Prover<'w> {
    /// Also gives the first send that had not arrived by the end.
    pub(crate) fn verify_beliefs(
        &mut self,
        account: &Beliefs,
        under: Option<usize>,
    ) -> (Trust, Option<Position>) {
        let [Some(first), Some(last)] = account.span.map(|at| self.session(account, at, under))
        else {
            return (Trust::listed(UNREAD_LINKS), None);
        };
        let is_linked = first.link.is_some() || last.link.is_some() || !account.records.is_empty();
        let question = account.question([first, last]);
        let (wanted, is_plain) =
            (self.wanted.len(), matches!(question, LogQuery::ToldInSession(_)));
        let told = self.ask_sender(account.peer, question, account.span[0].time, is_linked, under);
        // That one finding will mostly settle it, and without it every receive would be in doubt.
        if self.wanted.len() > wanted {
            for moment in account.around_resets().filter(|_| !is_plain).take(MAX_DOUBTS) {
                self.confront(account, moment, None, under);
            }
            // What a sender has signed and not sealed is in its receiver's batches.
            let end = self.seal.row(account.peer).map(|row| row.head.body.end);
            for (moment, session) in account.span.into_iter().zip([first, last]) {
                if let Some(end) =
                    end.filter(|&end| session.cursor().is_some_and(|it| end < it.until))
                {
                    self.batches_since(account, moment, end, under);
                }
            }
            return (self.unconfirmed(account.peer), None);
        }
        let unread = Told::UNREAD;
        let sends = if let Ok(Some(Finding::Told(told))) = told { told } else { &unread };
        let messages = account.records.len() + sends.later.len();
        if let Err(too_large) = self.charge(account.node, messages, under) {
            return (too_large, None);
        }
        if let Some(waiting) = account.lacks_only(sends, [first, last], self.cluster) {
            return (Trust::Verified, waiting.first().map(|send| send.message.sent_at));
        }
        let doubts = account.doubts(sends, [first, last], self.cluster.rosters());
        let end = account.span[1].time;
        let is_sealed = self.seal.row(account.peer).is_some_and(|row| row.head.body.closed >= end);
        let mut trust = self.settle(account, (sends, &doubts), told.is_ok() && is_sealed, under);
        // Without the sender's log every receive is in doubt, and that has its own gap.
        let most = doubts.moments.len().max(doubts.receives.len()).max(doubts.skipped.len());
        if most > MAX_DOUBTS && told.is_ok() && !matches!(trust, Trust::Faulty(_)) {
            trust.lower_to(self.too_many_disputes(account.node, account.peer, under));
        }
        // Both ends of a span can agree although a message in between was left out.
        trust.lower_to(told.err().unwrap_or(Trust::Verified));
        (trust, doubts.waiting.map(|send| send.until - 1))
    }

    pub(crate) fn session<'a>(
        &mut self,
        account: &'a Beliefs,
        moment: Moment,
        under: Option<usize>,
    ) -> Option<&'a Session>
    where
        'w: 'a,
    {
        let mut ends = account.span.iter().zip(account.sessions.iter().flatten());
        if let Some((_, session)) = ends.find(|(end, _)| **end == moment) {
            return Some(session);
        }
        match self.query(account.node, account.session_at(moment), under)? {
            Finding::Session(session) => Some(session),
            _ => None,
        }
    }

    /// What a sender's log shows of the time `from` on. If it cannot be read, nothing shows that
    /// the receiver left out no offer or withdrawal, or even a whole session.
    ///
    /// None if the receiver says that it had no session, and the log has nothing about that time.
    /// An acknowledgement that it seals later is new evidence.
    pub(crate) fn ask_sender(
        &mut self,
        peer: NodeId,
        question: LogQuery,
        from: Time,
        is_linked: bool,
        under: Option<usize>,
    ) -> Result<Option<&'w Finding>, Trust> {
        if !is_linked {
            if self.verifier.was_silent(peer, from) {
                return Ok(None);
            }
            match self.find(peer, &Task::Query(question.clone())) {
                Some(Err(Unread::Unsealed)) => return Ok(None),
                Some(Ok(Finding::Lost(loss))) if loss.is_over_by(from) => return Ok(None),
                _ => {}
            }
        }
        self.query(peer, question, under).map(Some).ok_or_else(|| self.unconfirmed(peer))
    }

    /// Unless the sender's log `is_whole`, a receive can be in doubt only for lack of its send.
    fn settle(
        &mut self,
        account: &Beliefs,
        (sends, doubts): (&Told, &Doubts),
        is_whole: bool,
        under: Option<usize>,
    ) -> Trust {
        let Doubts { moments, receives, skipped, .. } = doubts;
        let (node, mut trust) = (account.node, Trust::Verified);
        for &moment in moments.iter().take(MAX_DOUBTS) {
            let wanted = self.wanted.len();
            trust.lower_to(self.confront(account, moment, None, under));
            // A dispute would take a wave for each of its lookups.
            if self.wanted.len() > wanted
                && let Some(cursor) = self.session(account, moment, under).and_then(Session::cursor)
            {
                for (node, query) in account.disputes(sends, moment, cursor) {
                    self.find(node, &Task::Query(query));
                }
            }
            if matches!(trust, Trust::Faulty(_)) {
                self.list_if_unsealed(account, moment, under);
                return trust;
            }
        }
        for &position in receives.iter().take(MAX_DOUBTS) {
            let receipt = self.receipt(node, LogQuery::Batch { position }, under);
            if let Ok(signed) = receipt
                && is_whole
                && trust == Trust::Verified
            {
                trust = self.prove_early_ack(account, position, signed, under).unwrap_or(trust);
            }
            let lack = receipt.err().unwrap_or(Trust::Verified);
            trust.lower_to(if is_whole { lack } else { self.without_send(node, position, lack) });
        }
        for &(before, send) in skipped.iter().take(MAX_DOUBTS) {
            let skipped = sends.later.iter().filter(|it| it.message.sent_at == send.until - 1);
            let stray = skipped.map(|it| Claim::Misindexed {
                key: it.message.tuple.mirrored(node).key().into(),
                before: send.until,
            });
            match self.dispute_skipped(account, before, send, under) {
                // The sender's index has a send that is at no position of its log.
                Trust::Unverified(_) if self.prove(account.peer, stray, under).is_some() => {}
                settled => trust.lower_to(settled),
            }
        }
        trust
    }

    /// A moment within an account may be in doubt only because its sender has yet to seal it. The answer
    /// after that need not meet what was found there, so this one is not complete.
    fn list_if_unsealed(&mut self, account: &Beliefs, moment: Moment, under: Option<usize>) {
        let peer = account.peer;
        if !account.span.contains(&moment)
            && self.seal.row(peer).is_none_or(|row| row.head.body.closed < moment.time)
            && self.may_seal_more(peer)
        {
            self.unsealed_earlier(peer, under);
        }
    }

    /// What the `lack` of a signed batch makes of a receive that has not been compared with its send.
    /// What is false about the batch may be another of its messages.
    pub(crate) fn without_send(&self, node: NodeId, position: Position, lack: Trust) -> Trust {
        match self.peek(node, &Task::Query(LogQuery::Batch { position })) {
            Some(Finding::Receipt(receipt)) if receipt.is_in_false_batch() => lack.beside_a_lie(),
            _ => lack,
        }
    }

    /// Holds the batches before a moment against their own signatures, as far back as a sender that
    /// restarted may have lost them.
    pub(crate) fn check_rewritten(
        &mut self,
        account: &Beliefs,
        moment: Moment,
        (until, signer): (Position, Incarnation),
        under: Option<usize>,
    ) -> Trust {
        let position = until.saturating_sub(1);
        match self.query(account.peer, LogQuery::Rewritten { position, signer }, under) {
            Some(&Finding::Rewritten(Some(from))) => {
                self.signed_since(account, moment, from, under).err().unwrap_or(Trust::Verified)
            }
            Some(_) => Trust::Verified,
            None => self.unconfirmed(account.peer),
        }
    }

    /// What the sender signed from a position of its log on, by the batches that the node has logged.
    /// A false one does not show which keys it is false about, or that it still mattered at the moment.
    pub(crate) fn signed_since(
        &mut self,
        account: &Beliefs,
        moment: Moment,
        from: Position,
        under: Option<usize>,
    ) -> Result<&'w [Message], Trust> {
        let Beliefs { node, peer, .. } = *account;
        let Some(batches) = self.batches_since(account, moment, from, under) else {
            return Err(Trust::listed(UNREAD_LINKS));
        };
        match batches {
            Batches::Signed(messages) => Ok(messages),
            Batches::Offence(claim) => Err(self.convict(node, claim, under).beside_a_lie()),
            Batches::TooMany => Err(self.too_many_disputes(node, peer, under)),
        }
    }

    pub(crate) fn batches_since(
        &mut self,
        account: &Beliefs,
        moment: Moment,
        from: Position,
        under: Option<usize>,
    ) -> Option<&'w Batches> {
        let (peer, keys) = (account.peer, Box::new(account.keys.clone()));
        let question = LogQuery::Batches { peer, keys, before: moment.before, from };
        match self.query(account.node, question, under)? {
            Finding::Batches(batches) => Some(batches),
            _ => None,
        }
    }
}
