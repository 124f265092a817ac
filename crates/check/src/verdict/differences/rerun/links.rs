//! What a node would have heard in a rerun.
//!
//! A belief follows its sender's rules if it really did. Otherwise it stays as the receiver logged
//! it, so a liar, a reset or a late message spoils no more than its own link.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use foldhash::HashMap;
use inquest_log::{Key, Record};
use inquest_roster::NodeId;
use inquest_rules::Tuple;
use itertools::Itertools;

use super::{Change, Keys, Rerun, Run, Set, Tuples, Unfit, members};
use crate::TrailQuery;
use crate::queries::{Course, Period, TrailFinding, Turn, is_exclusion};
use crate::verdict::differences::trial::Missed;
use crate::verdict::graph::Trust;

/// How long after the end of its sealed log a node may have stopped.
const UNSEALED_MS: u64 = 2_000;

/// Tuples by their keys, as the receiver has them.
type Heard = BTreeMap<Key, Tuple>;

#[derive(Default)]
pub(super) struct Links<'w> {
    /// By the receiver's keys.
    known: HashMap<Keys, Rc<[Link<'w>]>>,
    /// By receiver: the peers that might have sent it something, even if they have no session.
    pub neighbours: HashMap<NodeId, BTreeSet<NodeId>>,
    /// The bits for all changes of [`Belief::Fixed`], and for all of [`Belief::CaughtUp`].
    fixed: Set,
    caught_up: Set,
    /// The changes that may be behind the former.
    behind_fixed: Set,
    /// One of the former is not just from a sender for which the region had no room.
    is_fixed_in_region: bool,
    /// By receiver: what its senders' rules give, and it had not taken.
    untaken: BTreeMap<NodeId, BTreeSet<(NodeId, Key, Option<Tuple>)>>,
    /// The node that is taken to have kept up with all its links.
    prompt: Option<NodeId>,
    /// Except those from these senders.
    still_late: BTreeSet<NodeId>,
}

/// A peer that sent a node some keys, or might have.
pub(super) struct Sender<'w> {
    pub peer: NodeId,
    /// What left it without a session.
    reset: Option<&'w Record>,
    /// Whether its rules can be run.
    pub can_be_asked: bool,
}

struct Link<'w> {
    /// The keys as the sender has them.
    sends: Keys,
    is_followed: bool,
    /// The bit of the reset that ended it, if one did.
    reset: Set,
    /// The beliefs that do not simply follow the sender.
    others: Vec<(Key, Belief<'w>)>,
}

enum Belief<'w> {
    /// It has one value at the start and one at the end, whatever the sender does.
    Fixed([Option<&'w Tuple>; 2]),
    /// It is what the sender gave before these changes.
    Behind(Set),
    /// It follows the sender, but had this value at the start, when it did not.
    CaughtUp(Option<&'w Tuple>),
}

impl<'w> Rerun<'_, 'w> {
    /// The bit for the changed messages that no rules account for, and the changes that may be
    /// behind those.
    pub fn unexplained(&self) -> (Set, Set) {
        (self.links.fixed, self.links.behind_fixed)
    }

    pub fn has_unexplained_in_region(&self) -> bool {
        self.links.is_fixed_in_region
    }

    /// The sends that some node had not taken by the end, and that would have given `keys` another
    /// value. Only that node says so, so its log is held against the sender's.
    pub fn missed_sends(&mut self, keys: &Keys, under: usize) -> Result<Vec<Missed>, Unfit> {
        let (actual, mut missed) = (self.without(keys, 0)?, Vec::new());
        for (receiver, untaken) in self.links.untaken.clone() {
            if self.is_half_spent() {
                let limit = "too many messages were on their way to tell whether each would have made a difference";
                self.limits.insert(limit.to_owned());
                break;
            }
            let mut idle = BTreeSet::new();
            if self.if_prompt(keys, receiver, &idle)? == actual {
                continue;
            }
            for sender in untaken.iter().map(|it| it.0).dedup() {
                idle.insert(sender);
                if self.is_half_spent() || self.if_prompt(keys, receiver, &idle)? == actual {
                    idle.remove(&sender);
                }
            }
            for (sender, key, tuple) in untaken.into_iter().filter(|it| !idle.contains(&it.0)) {
                let key = self.names.pattern_of_key(&key).ok_or(Unfit::Unlike)?;
                let courses = self.courses(&(sender, key.mirrored(receiver)))?;
                let last = courses.and_then(|it| it.values().next()?.turns.last());
                let last =
                    last.filter(|it| it.tuple.as_ref().map(|it| it.mirrored(sender)) == tuple);
                let until = self.period.until;
                let trust = self.graph.verify_span(receiver, &key, until, until, Some(under));
                if let Some(send) = last
                    && !self.has_got_past(&(receiver, key), send)?
                {
                    let (send, is_true) = ((sender, send.position), trust == Trust::Verified);
                    missed.push(Missed { send, receiver, is_true });
                }
            }
        }
        Ok(missed)
    }

    /// Whether a node logged a send, or a later one of the same key.
    fn has_got_past(&mut self, keys: &Keys, send: &Turn) -> Result<bool, Unfit> {
        let courses = self.courses(keys)?.into_iter().flat_map(BTreeMap::values);
        let mut turns = courses.flat_map(|course| &course.turns);
        Ok(turns.any(|it| it.time >= send.time && it.sent_at >= Some(send.position)))
    }

    /// Makes a node listen to a sender that may have no session. False if it did already.
    pub fn introduce(&mut self, receiver: NodeId, sender: NodeId) -> Result<bool, Unfit> {
        let has_session = self.sessions(receiver)?.is_none_or(|[_, it]| it.contains(&sender));
        Ok(!has_session && self.links.neighbours.entry(receiver).or_default().insert(sender))
    }

    /// Call this once there are more nodes to follow.
    pub fn forget_links(&mut self) {
        self.links.known.clear();
        self.loops.forget_readers();
        self.forget_runs();
    }

    /// Whether a node's log ends before the period, so that it can have had no part in it.
    pub fn has_ended(&mut self, node: NodeId) -> bool {
        let alive_at = if self.graph.is_out(node) { self.period.until } else { self.period.since };
        self.graph.sealed_until(node).is_none_or(|closed| closed < alive_at)
    }

    /// Whether a run with nothing undone is what really happened.
    pub(super) fn must_match_logs(&self) -> bool {
        self.has_read_all() && self.links.prompt.is_none()
    }

    pub(super) fn received(
        &mut self,
        keys: &Keys,
        undone: Set,
    ) -> Result<(Vec<Tuple>, Set), Unfit> {
        let (mut heard, mut looked_at) = (Heard::new(), 0);
        for link in self.links_of(keys)?.iter() {
            looked_at |= link.reset;
            if link.reset & !undone != 0 && self.links.prompt != Some(link.sends.0) {
                continue;
            } else if link.is_followed {
                let (sent, set) = self.sent(keys, &link.sends, Run::Without(undone))?;
                heard.extend(sent);
                looked_at |= set;
                if self.links.prompt == Some(keys.0)
                    && !self.links.still_late.contains(&link.sends.0)
                {
                    continue;
                }
            }
            let Links { fixed, caught_up, .. } = self.links;
            for (key, belief) in &link.others {
                let (tuple, set) = match *belief {
                    Belief::Fixed(ends) => (ends[usize::from(undone & fixed == 0)].cloned(), fixed),
                    Belief::Behind(late) => {
                        let (mut sent, set) =
                            self.sent(keys, &link.sends, Run::Without(undone | late))?;
                        (sent.remove(key), set)
                    }
                    Belief::CaughtUp(first) if undone & caught_up != 0 => {
                        (first.cloned(), caught_up)
                    }
                    Belief::CaughtUp(_) => (heard.remove(key), caught_up),
                };
                looked_at |= set;
                heard.remove(key);
                heard.extend(tuple.map(|tuple| (key.clone(), tuple)));
            }
        }
        Ok((heard.into_values().collect(), looked_at))
    }

    /// One without a session can be asked only if it is wanted, since it takes its log to tell.
    pub(super) fn senders(
        &mut self,
        keys: &Keys,
        is_wanted: impl Fn(&Self, NodeId) -> bool,
    ) -> Result<Vec<Sender<'w>>, Unfit> {
        let (node, sessions) = (keys.0, self.sessions(keys.0)?);
        let (Some(courses), Some([earlier, sessions])) = (self.courses(keys)?, sessions) else {
            return Ok(Vec::new());
        };
        let heard: BTreeSet<_> = courses.keys().map(|key| Tuple::new(key, &[]).peer()).collect();
        let mut peers = match keys.1.peer() {
            Some(peer) => BTreeSet::from([peer]),
            None => {
                let neighbours = self.links.neighbours.get(&node).into_iter().flatten();
                neighbours.chain(earlier).chain(sessions).chain(&heard).copied().collect()
            }
        };
        peers.remove(&node);
        let mut senders = Vec::new();
        for peer in peers {
            if sessions.binary_search(&peer).is_ok() {
                senders.push(Sender { peer, reset: None, can_be_asked: true });
                continue;
            }
            let query = TrailQuery::LastReset(Box::new((peer, self.period)));
            let Some(TrailFinding::Record(reset)) = self.finding(node, query)? else { continue };
            let can_be_asked = is_wanted(self, peer)
                && !reset.as_ref().is_some_and(is_exclusion)
                && self.was_in_reach(node, peer, heard.contains(&peer))?;
            senders.push(Sender { peer, reset: reset.as_ref(), can_be_asked });
        }
        Ok(senders)
    }

    /// What some keys would be, had a node kept up with all its senders but those that are `still_late`.
    fn if_prompt(
        &mut self,
        keys: &Keys,
        node: NodeId,
        still_late: &BTreeSet<NodeId>,
    ) -> Result<Tuples, Unfit> {
        (self.links.prompt, self.links.still_late) = (Some(node), still_late.clone());
        self.forget_runs();
        let tuples = self.without(keys, 0);
        self.links.prompt = None;
        self.forget_runs();
        tuples
    }

    /// The peers with a session at the start of the period, and at its end.
    fn sessions(&mut self, node: NodeId) -> Result<Option<[&'w [NodeId]; 2]>, Unfit> {
        let period = self.period;
        let mut at = |time| match self.finding(node, TrailQuery::Sessions(time))? {
            Some(TrailFinding::Senders(peers, _)) => Ok(Some(&peers[..])),
            _ => Ok(None),
        };
        Ok(at(period.since)?.zip(at(period.until)?).map(Into::into))
    }

    /// Whether a peer without a session counts. One that was cut off is sealed only once it is back, so
    /// the node's own log must say if it does not.
    fn was_in_reach(&mut self, node: NodeId, peer: NodeId, was_heard: bool) -> Result<bool, Unfit> {
        let Period { since, until } = self.focus;
        let query = TrailQuery::GivenUp(peer, self.period.until);
        let Some(TrailFinding::Record(reset)) = self.finding(node, query)? else {
            return Ok(false);
        };
        let is_down = reset.as_ref().is_some_and(|reset| {
            self.graph.silent_from(node, reset.time, None).is_none_or(|silent| {
                until < silent || (if was_heard { reset.time } else { silent }) < since
            })
        });
        Ok(!is_down && (was_heard || self.was_running(peer)))
    }

    /// A node that was down must count the same before and after it has come back and sealed more.
    /// Until then nothing tells it from one that is cut off, so it is a gap.
    fn was_running(&mut self, node: NodeId) -> bool {
        let Period { since, until: end } = self.focus;
        let time = since.plus_ms(UNSEALED_MS).min(end);
        !(self.graph.is_out(node) && self.has_ended(node))
            && matches!(
                self.finding(node, TrailQuery::Stall(time)),
                Ok(Some(&TrailFinding::Stall { until, had_begun })) if !had_begun || until < end
            )
    }

    fn links_of(&mut self, keys: &Keys) -> Result<Rc<[Link<'w>]>, Unfit> {
        if let Some(links) = self.links.known.get(keys) {
            return Ok(links.clone());
        }
        let courses = self.courses(keys)?.into_iter().flatten();
        let mut courses = courses.into_group_map_by(|(key, _)| Tuple::new(key, &[]).peer());
        let (is_layered, mut links) = (self.is_layered(&keys.1), Vec::new());
        let is_followed = |rerun: &Self, peer| is_layered || rerun.loops.has(peer);
        for Sender { peer, reset, can_be_asked } in self.senders(keys, is_followed)? {
            let sends = (peer, keys.1.mirrored(keys.0));
            let given = match can_be_asked && is_followed(self, peer) {
                true => self.given_at_ends(keys, &sends)?,
                false => None,
            };
            let courses = courses.remove(&peer).unwrap_or_default().into_iter().collect();
            links.push(self.link(keys, sends, reset, &courses, given)?);
        }
        if !is_layered {
            let followed = links.iter().filter(|link| link.is_followed);
            followed.for_each(|link| self.loops.add_reader(link.sends.0, keys));
        }
        Ok(self.links.known.entry(keys.clone()).or_insert(links.into()).clone())
    }

    /// What a sender's rules give at the start and at the end. None if they cannot be run.
    fn given_at_ends(&mut self, keys: &Keys, sends: &Keys) -> Result<Option<[Heard; 2]>, Unfit> {
        match [Run::First, Run::Last].map(|run| self.sent(keys, sends, run)) {
            [Ok((first, _)), Ok((last, _))] => Ok(Some([first, last])),
            [Err(Unfit::TooLarge), _] | [_, Err(Unfit::TooLarge)] => Err(Unfit::TooLarge),
            [Err(Unfit::Unread), _] | [_, Err(Unfit::Unread)] => Ok(None),
            _ => {
                let sender = self.graph.cluster.roster().name(sends.0);
                self.limits.insert(format!("the rules of {sender} could not be rerun, so its messages were taken as they came"));
                Ok(None)
            }
        }
    }

    fn link(
        &mut self,
        keys: &Keys,
        sends: Keys,
        reset: Option<&Record>,
        courses: &BTreeMap<&'w Key, &'w Course>,
        given: Option<[Heard; 2]>,
    ) -> Result<Link<'w>, Unfit> {
        let mut link = Link { sends, is_followed: given.is_some(), reset: 0, others: Vec::new() };
        if let Some(&Record { position, time, .. }) = reset {
            link.reset =
                self.bit(Change { place: Some((keys.0, position)), time, ..self.group(keys) })?;
        }
        let sent = given.iter().flatten().flat_map(Heard::keys);
        for key in sent.chain(courses.keys().copied()).unique() {
            let first = courses.get(key).and_then(|course| course.first.as_ref());
            let turns = courses.get(key).map_or(&[][..], |course| &course.turns);
            let last =
                turns.iter().rfind(|turn| reset.is_none_or(|it| turn.position < it.position));
            let last = last.map_or(first, |turn| turn.tuple.as_ref());
            let Some([at_first, at_last]) =
                given.as_ref().map(|it| it.each_ref().map(|it| it.get(key)))
            else {
                link.others.push((key.clone(), self.fixed(keys, &link, [first, last])?));
                continue;
            };
            let belief = if at_last != last && reset.is_none() {
                let untaken = self.links.untaken.entry(keys.0).or_default();
                untaken.insert((link.sends.0, key.clone(), at_last.cloned()));
                match self.late_changes(keys, &link.sends, key, last)? {
                    Some(late) if at_first == first => Belief::Behind(late),
                    _ => self.fixed(keys, &link, [first, last])?,
                }
            } else if at_first == first {
                continue;
            } else if turns.is_empty() {
                Belief::Fixed([first, last])
            } else {
                if self.links.caught_up == 0 {
                    self.links.caught_up = self.bit(self.group(keys))?;
                }
                Belief::CaughtUp(first)
            };
            link.others.push((key.clone(), belief));
        }
        Ok(link)
    }

    fn fixed(
        &mut self,
        keys: &Keys,
        link: &Link,
        ends: [Option<&'w Tuple>; 2],
    ) -> Result<Belief<'w>, Unfit> {
        if ends[0] != ends[1] {
            if self.links.fixed == 0 {
                self.links.fixed = self.bit(self.group(keys))?;
            }
            let is_layered = self.is_layered(&keys.1);
            self.links.is_fixed_in_region |=
                is_layered || !self.loops.has_no_room_for(link.sends.0);
            self.links.behind_fixed |= match is_layered && link.is_followed {
                true => self.held(&link.sends, Run::Without(0))?.1,
                false => Set::MAX,
            };
        }
        Ok(Belief::Fixed(ends))
    }

    /// The latest changes, without which a sender would give what its receiver believes.
    fn late_changes(
        &mut self,
        keys: &Keys,
        sends: &Keys,
        key: &Key,
        believed: Option<&Tuple>,
    ) -> Result<Option<Set>, Unfit> {
        if !self.is_layered(&keys.1) {
            return Ok(None);
        }
        let (_, looked_at) = self.held(sends, Run::Without(0))?;
        let order = |one: &Set| {
            let Change { time, place, .. } = self.changes[one.trailing_zeros() as usize];
            (time, place)
        };
        let mut late = 0;
        for one in members(looked_at).sorted_by_key(order).rev() {
            late |= one;
            if self.sent(keys, sends, Run::Without(late))?.0.get(key) == believed {
                return Ok(Some(late));
            }
        }
        Ok(None)
    }

    fn sent(&mut self, keys: &Keys, sends: &Keys, run: Run) -> Result<(Heard, Set), Unfit> {
        let (sent, looked_at) = self.read(keys, sends.clone(), run)?;
        let heard = sent.iter().map(|tuple| tuple.mirrored(sends.0));
        Ok((heard.map(|tuple| (tuple.key().into(), tuple)).collect(), looked_at))
    }

    /// A change that is no record.
    fn group(&self, keys: &Keys) -> Change {
        let (time, read_as) = (self.period.until, keys.clone());
        Change { place: None, time, is_undoing: false, is_choice: false, earlier: 0, read_as }
    }
}
