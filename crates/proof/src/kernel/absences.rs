//! The vertices that are no steps: an absence, a tuple that stayed, and an observation.
//!
//! A lookup shows what the node's index says. That is then held against the rules by a replay, unless it
//! follows from the node's own inputs and from other absences. Those must be verified vertices too.

use foldhash::HashMap;
use inquest_lookups::{
    Absence, Finding, Holding, LogQuery, ObservedQuery, Task, WhyNotFinding, WhyNotQuery,
};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Observed, Pattern};
use inquest_sealed::{FaultKind, Scope};
use itertools::Itertools;

use crate::gaps::Gap;
use crate::prover::{Body, Id, Prover, Trust};

const NOT_SO: &str = "its node's log does not have it so";

#[derive(Default)]
pub(super) struct Ledger<'w> {
    /// The keys that have passed a replay, with its start and its vertex.
    replayed: HashMap<(NodeId, Pattern), (Time, usize)>,
    /// Each absence that vouches for another of the same node in place of a replay, and that one.
    vouches_for: Vec<(usize, usize)>,
    /// The absences that rest on what they lack, each with the hint that it was read with.
    unreplayed: Vec<(usize, &'w Absence, Option<Time>)>,
    has_replayed_root: bool,
}

impl<'w> Prover<'w> {
    /// Checks an [`Id::Absent`], and gives what its log says of it.
    ///
    /// `stood` is set in a large fleet, to when the question's tuple last stood. It only picks among sound
    /// checks, for the one that reads the fewest logs.
    pub fn check_absent(&mut self, at: usize, stood: Option<Time>) -> Option<&'w Absence> {
        let Id::Absent(node, keys) = self.vertices[at].id.clone() else { return None };
        let Some(absence) = self.absence_with(node, &keys, stood, Some(at)) else {
            if self.root == Some(at) {
                self.check_absent_at_end(at, stood);
            }
            return None;
        };
        // Another prefix may have hidden an address's match.
        let is_whole = self.root == Some(at) && !self.is_about_an_address();
        if !absence.ever_absent || is_whole && absence.was_held {
            self.vertices[at].trust.lower_to(Trust::unverified(NOT_SO));
        }
        self.ledger.trace.absences.push((at, absence, stood));
        match absence.needs_replay {
            true => self.replay_window(at, &keys, stood),
            false => self.ledger.absences.unreplayed.push((at, absence, stood)),
        }
        absence.deciding.iter().for_each(|belief| self.replay_window(at, belief, stood));
        for (peer, sent) in &absence.senders {
            // The log of a sender that is cut off cannot stand in for the replay.
            let is_in_doubt = |sends: &Absence| sends.was_held || sends.is_unacknowledged;
            if self.cut_off_since(*peer).is_some()
                || self.absence_with(*peer, sent, stood, Some(at)).is_some_and(is_in_doubt)
            {
                self.replay_window(at, &keys.with_peer(*peer), stood);
            }
        }
        self.vertices[at].trust.settle(Trust::Verified);
        Some(absence)
    }

    /// Checks an [`Id::Absent`] at the window's end, without looking into what it lacks. The root is replayed for all of the window.
    pub fn check_absent_at_end(&mut self, at: usize, stood: Option<Time>) -> Option<()> {
        let Id::Absent(node, keys) = self.vertices[at].id.clone() else { return None };
        let (scope, is_root) = (self.question.scope, self.root == Some(at));
        self.ledger.absences.has_replayed_root |= is_root;
        let scope = if is_root { scope } else { scope.end() };
        self.replay_once(
            at,
            &keys,
            if stood.is_some() { scope.as_span() } else { scope }.from,
            stood,
        );
        let is_so = self.state(node, &keys, Some(at))?.held.is_empty();
        self.settle_if(at, is_so);
        Some(())
    }

    /// Replays an absence even if what it lacks would vouch for it. A belief can outlast its send, which no
    /// obstacle shows.
    pub fn replay_absent(&mut self, at: usize, stood: Option<Time>) {
        if let Id::Absent(_, keys) = self.vertices[at].id.clone() {
            self.ledger.absences.has_replayed_root |= self.root == Some(at);
            self.replay_once(at, &keys, self.question.scope.from, stood);
        }
    }

    /// Checks an [`Id::Still`], and gives what holds it up at the window's end. Only the root is said to
    /// have stood all through the window.
    pub fn check_still(&mut self, at: usize, stood: Option<Time>) -> Option<&'w Holding> {
        let Id::Still(node, asked) = self.vertices[at].id.clone() else { return None };
        let (scope, is_root) = (self.question.scope, self.root == Some(at));
        let mut keys = &*asked;
        if is_root && asked.address() {
            keys = self.resolve(node, self.question.subject.about().1?)?.0;
            let prefixes = self.verify_pattern(node, &asked, scope.from, scope.to);
            self.vertices[at].trust.lower_to(prefixes);
        }
        self.replay_once(at, keys, if is_root { scope.from } else { scope.to }, stood);
        let holding = self.holding(node, keys, Some(at))?;
        let has_gone = is_root && self.went(node, &asked)?.is_some();
        self.settle_if(at, !holding.held.is_empty() && !has_gone);
        let replayed = &mut self.ledger.absences.replayed;
        if let Some(&(_, by)) = replayed.get(&(node, keys.keys_only())) {
            for support in &holding.supports {
                replayed.entry((node, support.clone())).or_insert((scope.to, by));
            }
        }
        Some(holding)
    }

    /// An observation is its node's own word. So is an absence of one, while its feed ran.
    pub fn check_observed(&mut self, at: usize) {
        let (id, Scope { from, to, .. }) = (self.vertices[at].id.clone(), self.question.scope);
        let is_so = match (&id, &self.vertices[at].body) {
            (Id::Record(..), Body::Observed(_)) => Some(self.vertices[at].is_as_named()),
            (Id::Absent(node, keys), _) => {
                self.is_seen(*node, keys, to, at).map(|is_seen| !is_seen)
            }
            (Id::Still(node, keys), _) => self
                .is_seen(*node, keys, to, at)
                .and_then(|is_seen| Some(is_seen || !self.is_seen(*node, keys, from, at)?)),
            _ => None,
        };
        let bears = |gap: &Gap| gap.node == id.node() && gap.under.is_none_or(|it| it == at);
        if !matches!(id, Id::Record(..))
            && (self.gaps.iter().any(bears) || is_so.is_none() && self.wanted.is_empty())
        {
            self.vertices[at].trust.lower_to(Trust::listed("its feed may have missed it"));
        }
        // A try that lacks the lookup is lost, and had better go on as if it had passed.
        self.settle_if(at, is_so.unwrap_or(true));
    }

    /// The causes of an absence stand in for its replay only if all of them could be looked up.
    pub fn replay_if_unexplained(&mut self, at: usize, earlier_gaps: usize) {
        if self.vertices[at].trust == Trust::Verified
            && self.gaps[earlier_gaps..].iter().any(Gap::is_undone_lookup)
        {
            self.replay_absent(at, None);
        }
    }

    /// Nor does a sender's log stand in for the replay of a belief, if it has lost what it had signed.
    pub fn replay_beside_losses(&mut self) {
        let lost = self.faults.iter().filter(|(fault, ..)| fault.kind == FaultKind::LostData);
        let lost = lost.map(|(fault, ..)| fault.node).collect_vec();
        for at in (0..self.vertices.len()).take_while(|_| !lost.is_empty()) {
            let vertex = &self.vertices[at];
            let mut senders = vertex.next.iter().map(|&cause| self.vertices[cause].id.node());
            if let Id::Absent(node, belief) | Id::Still(node, belief) = vertex.id.clone()
                && vertex.trust == Trust::Verified
                && senders.any(|sender| sender != node && lost.contains(&sender))
            {
                self.replay_once(at, &belief, self.question.scope.from, None);
            }
        }
    }

    pub fn absence_with(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        stood: Option<Time>,
        under: Option<usize>,
    ) -> Option<&'w Absence> {
        match self.query_unless_cut_off(node, LogQuery::absence(keys, stood), under)? {
            Finding::Absence(absence) => Some(absence),
            _ => None,
        }
    }

    pub fn holding(
        &mut self,
        node: NodeId,
        keys: &Pattern,
        under: Option<usize>,
    ) -> Option<&'w Holding> {
        match self.why_not_query(node, WhyNotQuery::Holding(Box::new(keys.clone())), under)? {
            WhyNotFinding::Holding(holding) => Some(holding),
            _ => None,
        }
    }

    /// The last record of the window that took a match away, if that is known.
    pub fn went(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
    ) -> Option<Option<inquest_roster::Position>> {
        match self.why_not_query(node, WhyNotQuery::Went(Box::new(pattern.clone())), None)? {
            WhyNotFinding::Went(position) => Some(*position),
            _ => None,
        }
    }

    pub fn why_not_query(
        &mut self,
        node: NodeId,
        query: WhyNotQuery,
        under: Option<usize>,
    ) -> Option<&'w WhyNotFinding> {
        match self.query_unless_cut_off(node, query.into(), under)? {
            Finding::WhyNot(found) => Some(found),
            _ => None,
        }
    }

    pub(crate) fn is_observed(&self, keys: &Pattern) -> bool {
        let table = self.cluster.latest_program().table(keys.table());
        table.is_some_and(|it| matches!(it.observed, Some(Observed::From(_))))
    }

    pub(super) fn check_any_absence(&mut self, at: usize, stood: Option<Time>) {
        let earlier_gaps = self.gaps.len();
        match &self.vertices[at].id {
            // A derived tuple can rest on the absence of an observation, which is then an input like any other.
            _ if self.is_about_observations() => self.check_observed(at),
            Id::Absent(..) => {
                self.check_absent(at, stood);
                self.replay_if_unexplained(at, earlier_gaps);
            }
            _ => _ = self.check_still(at, stood),
        }
    }

    /// Replays the root, and each absence that rests on another which the draft has left out.
    pub(super) fn check_grounds_of_absences(&mut self) {
        let is_due = !self.ledger.absences.has_replayed_root && !self.is_about_observations();
        self.root.filter(|_| is_due).into_iter().for_each(|root| self.replay_absent(root, None));
        for (at, absence, stood) in std::mem::take(&mut self.ledger.absences.unreplayed) {
            let (node, mut is_whole) = (self.vertices[at].id.node(), true);
            // The `deciding` beliefs stand in for the spare ones.
            for keys in absence.missing.difference(&absence.spare) {
                match self.index_of(&Id::Absent(node, Box::new(keys.clone()))) {
                    Some(ground) => self.ledger.absences.vouches_for.push((ground, at)),
                    None if is_whole && self.vertices[at].trust == Trust::Verified => {
                        let ground = self.absence_with(node, keys, stood, Some(at));
                        is_whole = ground.is_some_and(|it| !it.ever_absent);
                    }
                    None => {}
                }
            }
            if !is_whole {
                self.replay_absent(at, None);
            }
        }
    }

    /// An absence that was not replayed is in doubt if one that it rests on is.
    pub(super) fn pass_doubts_up(&mut self) {
        let mut queue =
            self.vertices.iter().positions(|it| it.trust != Trust::Verified).collect_vec();
        if queue.is_empty() {
            return;
        }
        let mut above =
            std::mem::take(&mut self.ledger.absences.vouches_for).into_iter().into_group_map();
        while let Some(doubted) = queue.pop() {
            for at in above.remove(&doubted).unwrap_or_default() {
                let reason = "it rests on an absence that is not verified";
                self.vertices[at].trust.lower_to(Trust::unverified(reason));
                queue.push(at);
            }
        }
    }

    fn settle_if(&mut self, at: usize, is_so: bool) {
        self.vertices[at].trust.settle(if is_so {
            Trust::Verified
        } else {
            Trust::unverified(NOT_SO)
        });
    }

    fn replay_window(&mut self, at: usize, keys: &Pattern, stood: Option<Time>) {
        let scope = self.question.scope;
        self.replay_once(
            at,
            keys,
            if stood.is_some() { scope.as_span() } else { scope }.from,
            stood,
        );
    }

    /// Doubts a vertex unless some keys pass a replay, from a time to the window's end. On a path through a
    /// large fleet, a replay that has passed vouches for all that it has read.
    fn replay_once(&mut self, at: usize, keys: &Pattern, from: Time, stood: Option<Time>) {
        let (place, ledger) =
            ((self.vertices[at].id.node(), keys.keys_only()), &mut self.ledger.absences);
        if let Some(&(_, by)) =
            ledger.replayed.get(&place).filter(|it| it.0 <= from && stood.is_some())
        {
            return ledger.vouches_for.push((by, at));
        }
        let trust = self.verify_span(place.0, keys, from, self.question.scope.to, Some(at));
        self.vertices[at].trust.lower_to(trust);
        // One that lacks a finding will mostly pass, and this try is not the last.
        if (*self.vertices[at].trust <= Trust::Verified || !self.wanted.is_empty())
            && stood.is_some()
        {
            self.ledger.absences.replayed.insert(place, (from, at));
        }
    }

    /// Whether a match was in force at a time. None if its feed may have missed that.
    fn is_seen(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
        time: Time,
        under: usize,
    ) -> Option<bool> {
        let spans = pattern.covering().into_iter().map(|prefix| {
            let query = ObservedQuery::Span { keys: prefix.keys_only(), from: time, to: time };
            let task = Task::Query(LogQuery::Observed(Box::new(query)));
            let found = self.find(node, &task)?;
            Some((prefix, found.map_err(|error| self.unread(node, task, error, Some(under))).ok()?))
        });
        for span in spans.collect_vec() {
            let (prefix, Finding::Observed(seen)) = span? else { return None };
            let is_blind = seen.holes.iter().any(|&(from, to)| from < time && time < to);
            (!is_blind && seen.behind.is_none_or(|it| it >= time) && seen.offence.is_none())
                .then_some(())?;
            let last = seen.observations.iter().rev().unique_by(|it| it.tuple.key());
            let held = last.filter(|it| it.present).collect_vec();
            if !held.is_empty() {
                return Some(held.iter().any(|it| prefix.matches(&it.tuple)));
            }
        }
        Some(false)
    }
}
