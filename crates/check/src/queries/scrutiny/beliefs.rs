//! The beliefs that a step read, and which peers must confirm them.

use std::cmp::Reverse;

use foldhash::HashSet;
use inquest_log::{Entry, Key, LinkKey, Message, Read, Record};
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Event, Pattern, Tuple};

use super::{Heard, Lookup, Need, Scrutiny, support_of};
use crate::queries::receipt::held_early;
use crate::view::message_in;
use crate::{Claim, Link, Remark, Rigour, Topic};

impl Scrutiny<'_> {
    /// Has a peer confronted although no session from it is open.
    pub fn hear_silence(&mut self, peer: NodeId, pattern: &Pattern) -> Read<()> {
        if self.fresh_link(peer)?.is_none() {
            self.push_heard(peer, pattern, None, Vec::new(), None);
        }
        Ok(())
    }

    /// The beliefs on the node's own word, dressed as records. Their senders will confirm them.
    pub(super) fn said_to_believe(&self, keys: &Pattern, need: Need) -> Read<Vec<(Key, Record)>> {
        let prefix = Key::from_vec(keys.prefix());
        let cited = self
            .cited_beliefs
            .range(prefix.clone()..)
            .take_while(|(key, _)| key.starts_with(&prefix));
        let cited = cited.filter(|(key, _)| keys.matches_key(key));
        let cited: Vec<_> = cited.map(|(key, record)| (key.clone(), record.clone())).collect();
        if !cited.is_empty() && (keys.is_exact() || need == Need::Stood) {
            return Ok(cited);
        }
        let topic = Topic::Beliefs { pattern: keys.clone(), before: self.before };
        let Remark::Beliefs(mut beliefs) = self.view.remark(topic)? else { return Ok(Vec::new()) };
        beliefs.retain(|(_, belief)| belief.present && keys.matches_key(belief.tuple.key()));
        beliefs.sort_by(|(_, a), (_, b)| a.tuple.key().cmp(b.tuple.key()));
        beliefs.dedup_by(|(_, a), (_, b)| a.tuple.key() == b.tuple.key());
        // A sender would also confirm a later message than the node had by then. What a question
        // reports as held is therefore compared with the node's index too.
        if !self.in_step {
            let indexed = self.view.indexed(keys, self.before)?;
            let said = beliefs.iter().map(|(position, _)| *position);
            if !said.eq(indexed.iter().map(|version| version.position)) {
                return self.view.live(keys, self.before);
            }
        }
        let dress = |(position, Message { tuple, present, sent_at })| {
            let key = Key::from_slice(tuple.key());
            let event = Event { tuple, present, cause: Cause::Receive { sent_at } };
            let entry = Entry::Event { event, note: None };
            (key, Record { position, time: self.time, step: position, entry })
        };
        Ok(beliefs.into_iter().map(dress).collect())
    }

    /// A belief that a record cites needs no remark: to cite it is to say that it stood.
    pub(super) fn note_cited(&mut self, record: &Record) -> Read<()> {
        let support = record.entry.event().and_then(|event| support_of(&event.cause));
        for &cause in support.filter(|_| self.rigour == Rigour::Quick).into_iter().flatten() {
            let cause = self.view.cause(cause.min(record.position))?;
            if let Some(belief) = message_in(&cause).filter(|belief| belief.present) {
                self.cited_beliefs.insert(Key::from_slice(belief.tuple.key()), cause);
            }
        }
        Ok(())
    }

    /// The senders of the beliefs that the step rests on and, if the lookup must be complete, every
    /// other peer that could have contributed.
    pub(super) fn peers(&self, lookup: &Lookup, relied: &HashSet<Position>) -> Read<Vec<NodeId>> {
        let is_complete = lookup.need == Need::Complete;
        let beliefs = lookup.live.iter().filter(|r| is_complete || relied.contains(&r.position));
        let mut peers: Vec<_> =
            beliefs.filter_map(|r| Some(r.entry.event()?.tuple.peer())).collect();
        if let Some(peer) = lookup.keys.peer().filter(|_| is_complete) {
            peers.push(peer);
        } else if is_complete {
            let links = self.view.log.state(&LinkKey::Incoming.prefix(), self.before)?;
            peers.extend(links.iter().map(|link| Tuple::new(&link.key, &[]).peer()));
        }
        if let Need::Since(Reverse(since)) = lookup.need {
            let spoke = self.view.spoke(since, self.before)?;
            let asked = lookup.keys.peer();
            peers.extend(spoke.iter().filter(|&&peer| asked.is_none_or(|asked| asked == peer)));
        }
        peers.sort_unstable();
        peers.dedup();
        Ok(peers)
    }

    pub(super) fn hear(
        &mut self,
        peer: NodeId,
        pattern: &Pattern,
        records: &[Record],
        relied: &HashSet<Position>,
    ) -> Read<()> {
        if let Some(odd) = records.iter().find(|record| message_in(record).is_none()) {
            return self.accuse([Claim::DoesNotFollow { position: odd.position }]);
        }
        let beliefs: Vec<_> = records.iter().filter_map(message_in).collect();
        let rested_on = records.iter().filter(|record| relied.contains(&record.position));
        let relied_on = rested_on.clone().map(|record| record.position).min();
        if self.rigour == Rigour::Quick {
            // A cause is never taken on the node's word.
            for said in rested_on {
                self.result.doubtful |= said.position >= self.before
                    || message_in(&self.view.cause(said.position)?) != message_in(said)
                    || !self.is_latest(said)?;
            }
            self.push_heard(peer, pattern, None, beliefs, relied_on);
            return Ok(());
        }
        match (self.fresh_link(peer)?, beliefs.first()) {
            (Some(link), _) => {
                self.push_heard(peer, pattern, Some(link), beliefs, relied_on);
                Ok(())
            }
            (None, None) => {
                self.push_heard(peer, pattern, None, beliefs, None).is_optional = true;
                Ok(())
            }
            (None, Some(belief)) => {
                let key = Key::from_slice(belief.tuple.key());
                let before = self.view.step_end(self.before.saturating_sub(1))?;
                self.accuse([
                    Claim::KeptAfterReset { key: key.clone(), before },
                    Claim::Overheld { key, before },
                ])
            }
        }
    }

    /// Whether the node's own index has a belief as standing. The sender's word is not enough, as
    /// it may have lost the withdrawal with its disk.
    fn is_latest(&self, belief: &Record) -> Read<bool> {
        let log = &self.view.log;
        if self.in_step && log.record(self.before)?.step <= belief.position {
            return Ok(true);
        }
        let Some((key, _)) = belief.entry.key() else { return Ok(false) };
        if let Some(later) = self.hindsight
            && let Some(last) = log.state_in_hindsight(&key, true, self.before, later)?
        {
            return Ok(last.iter().any(|last| last.position == belief.position));
        }
        Ok(log.version(&key, self.before)?.is_some_and(|last| last.position == belief.position))
    }

    fn push_heard(
        &mut self,
        peer: NodeId,
        pattern: &Pattern,
        link: Option<Link>,
        beliefs: Vec<Message>,
        relied_on: Option<Position>,
    ) -> &mut Heard {
        let (pattern, before, time) = (pattern.with_peer(peer), self.before, self.time);
        let rigour = self.rigour;
        let is_cause = self.causes_are_vertices && rigour == Rigour::Quick && relied_on.is_some();
        let is_sole_cause = is_cause && pattern.is_exact();
        self.result.heard.push_mut(Heard {
            peer,
            pattern,
            before,
            time,
            rigour,
            link,
            beliefs,
            relied_on,
            is_optional: false,
            is_sole_cause,
        })
    }

    /// The session from `peer`, unless its last commitment is older than the hold time.
    fn fresh_link(&mut self, peer: NodeId) -> Read<Option<Link>> {
        if let Some(link) = self.links.get(&peer) {
            return Ok(link.clone());
        }
        let fresh = |link: &Link| self.time.ms_since(link.commitment.body.time) <= self.hold_ms;
        let link = self.view.link(peer, self.before)?.filter(fresh);
        if let Some(early) = link.as_ref().filter(|link| link.commitment.body.time > self.time) {
            let last = if self.in_step { self.before } else { self.before.saturating_sub(1) };
            self.accuse(held_early(self.view, early.position, last, self.time)?)?;
        }
        self.links.insert(peer, link.clone());
        Ok(link)
    }
}
