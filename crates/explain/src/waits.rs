//! `why-late`: the waits on the chain of triggers that decided when a change happened.

mod choices;
mod holds;
mod retries;
mod ticks;

use std::cmp::Reverse;

use inquest_log::{Entry, Record, ResetReason};
use inquest_lookups::{Changed, LogQuery, PAUSE_MS, RACE_MS, TrailFinding, TrailQuery, Work};
use inquest_proof::Body;
use inquest_roster::{Format, NodeId, Position, Roster, Time};
use inquest_rules::{Cause, Pattern};
use inquest_sealed::ChangeKind;
use inquest_sealed::answer::WaitKind;
use inquest_sealed::cap::Cap;
use inquest_sealed::view::message_in;

use crate::graph::Graph;
use crate::trails::Trail;

const MAX_WAITS: usize = 50;
const HOLDS: Cap = Cap::new(64, "only the last {} holds were followed");
const DIVERSIONS: Cap = Cap::new(
    16,
    "over {} changes shared a tick, so the one that is named may have made no difference",
);
/// Shorter waits are the ordinary pace of ticks.
const EXAMINED_MS: u64 = 100;

#[derive(Clone, Copy)]
pub(crate) struct Wait<'w> {
    pub node: NodeId,
    pub peer: Option<NodeId>,
    pub kind: WaitKind,
    pub from: Time,
    pub to: Time,
    /// The vertex that ended it.
    pub vertex: usize,
    pub is_self_reported: bool,
    pub work: Option<&'w Work>,
}

/// A trail, and the waits along it.
#[derive(Default)]
struct Leg<'w> {
    trail: Trail,
    waits: Vec<Wait<'w>>,
    /// The result had been there before, so the rest of the trail delayed nothing.
    is_over: bool,
}

impl<'w> Leg<'w> {
    fn add(&mut self, wait: Wait<'w>) {
        self.waits.extend((!self.is_over).then_some(wait));
    }
}

impl<'w> Graph<'w> {
    pub fn follow_waits(&mut self) -> Option<()> {
        let (mut waits, mut above, mut start) = (Vec::new(), Trail::new(), self.root?);
        for holds in 1.. {
            let Some(ready) = self.follow_leg(&mut above, start, &mut waits) else { break };
            if HOLDS.is_exceeded_by(holds, self.cluster, &mut self.trails.limits) {
                self.trails.has_more_waits = true;
                break;
            }
            start = ready;
            self.trails.held_up.push(ready);
        }
        let paused = self.wait_for_paused_root(&waits);
        let longest_first = |wait: &Wait| Reverse(wait.to.ms_since(wait.from));
        waits.sort_by_key(longest_first);
        let mut earlier = Vec::new();
        for wait in waits.iter_mut().take(MAX_WAITS) {
            if wait.to.ms_since(wait.from) >= EXAMINED_MS {
                earlier.extend(self.examine(wait).unwrap_or_default());
            }
        }
        waits.append(&mut earlier);
        waits.extend(paused);
        waits.retain(|wait| wait.from < wait.to);
        waits.sort_by_key(longest_first);
        if waits.len() > MAX_WAITS {
            let limit = format!("only the longest {MAX_WAITS} of {} waits are listed", waits.len());
            self.trails.limits.insert(limit);
            self.trails.waits_from = waits.iter().map(|wait| wait.from).min();
            waits.truncate(MAX_WAITS);
        }
        self.trails.waits = waits;
        Some(())
    }

    /// The change to explain, given the window's last. A question that names a value is about when that came,
    /// even if it has gone since. None if the log does not tell which change that is.
    pub fn late_change(
        &mut self,
        node: NodeId,
        asked: &Pattern,
        last: &Changed,
    ) -> Option<Position> {
        let is_ended = last.kind == ChangeKind::Disappear || !asked.matches(&last.tuple);
        if !is_ended || asked.keys_only() == *asked || asked.address() {
            return Some(last.position);
        }
        let (scope, query) = (self.question.scope, TrailQuery::Gave(last.position));
        let from = if scope.is_instant() { scope.cutoff() } else { scope.from };
        let gave = match self.trail_query(node, query, None)? {
            TrailFinding::Record(Some(gave)) if gave.time >= from => gave,
            _ => return Some(last.position),
        };
        let keys = self.cluster.latest_program().pattern_of_key(last.tuple.key())?;
        let trust = self.verify_span(node, &keys, gave.time, last.time, None);
        self.doubt_question(node, trust);
        Some(gave.position)
    }

    fn leg_from(&mut self, start: usize) -> Leg<'w> {
        let (mut leg, mut next) = (Leg::default(), Some(start));
        while let Some(at) = next.filter(|_| leg.trail.len() <= self.vertices.len()) {
            leg.trail.push(at);
            // What a false step cites could put the wait at any node.
            next = self.first_doubt(&[at]).is_none().then(|| self.wait_for(at, &mut leg)).flatten();
        }
        leg
    }

    /// Adds the waits from a vertex back to its cause. Gives the vertex that this cause set free.
    fn follow_leg(
        &mut self,
        above: &mut Trail,
        start: usize,
        waits: &mut Vec<Wait<'w>>,
    ) -> Option<usize> {
        let mut leg = self.leg_from(start);
        for count in 1.. {
            let Some(()) = self.divert(&leg.trail) else { break };
            leg = self.leg_from(start);
            if DIVERSIONS.is_exceeded_by(count, self.cluster, &mut self.trails.limits) {
                break;
            }
        }
        let end = *leg.trail.last()?;
        if self.is_standing(end) {
            let limit = "waits from before the lookback are left out; give a longer --lookback";
            self.trails.limits.insert(limit.to_owned());
        }
        let is_whole = self.first_doubt(&[end]).is_none()
            && self.direct_cause(&[end]).is_some()
            && (!self.is_choice(end) || self.gaps.iter().all(|gap| gap.under != Some(end)));
        self.trails.has_more_waits |= !is_whole && !leg.is_over;
        waits.append(&mut leg.waits);
        let ready = (is_whole && !leg.is_over).then(|| self.wait_behind(above, &leg.trail, waits));
        self.trails.from.insert(start, leg.trail);
        self.follow_branches(start);
        ready?
    }

    /// Adds the waits that a leg's last vertex ended, and gives the vertex at which they began.
    fn wait_for(&mut self, at: usize, leg: &mut Leg<'w>) -> Option<usize> {
        if self.is_choice(at) {
            return self.wait_for_choice(at, leg);
        }
        // Of a send that waited for its session, that is what made it due.
        let cause = *self.vertices[at].next.last()?;
        let wait = self.wait_between(cause, at)?;
        if wait.kind == WaitKind::Reset
            && let [.., receive, _] = leg.trail[..]
            && let Some(lost) = self.lost_in_reset(receive, wait.from)
        {
            let went = self.stood_until();
            // A result that had yet to come can have lost nothing before all else was there.
            if went.is_some() || lost > wait.from {
                leg.add(Wait { from: lost, ..wait });
                if !leg.is_over && went.is_none_or(|it| lost.ms_since(it) >= RACE_MS) {
                    self.note_time_before_reset(went.unwrap_or(wait.from));
                }
                leg.is_over = true;
                return self.vertices[at].trigger;
            }
        }
        // The new session ended that wait, as the end of a filter does a hold.
        if wait.kind == WaitKind::Reset
            && let Some(session) = self.vertices[at].trigger.and_then(|it| self.step_at(it))
        {
            self.add_branch(at, &session.record);
        }
        leg.add(wait);
        Some(cause)
    }

    /// The result did not stand when a reset took what it needs, so the time before that was a wait too. No record says for what.
    fn note_time_before_reset(&mut self, since: Time) {
        self.trails.limits.insert(format!(
            "a reset undid what had been under way since {since}; the time before that reset is left out"
        ));
        self.trails.has_more_waits = true;
    }

    /// The vertex of an earlier record of the same log that a vertex rests on.
    fn add_condition(&mut self, at: usize, condition: &Record) -> Option<usize> {
        self.add_condition_at(at, condition.position)
    }

    fn add_condition_at(&mut self, at: usize, position: Position) -> Option<usize> {
        let added = self.expanded(self.vertices[at].id.node(), position, at)?;
        if !self.vertices[at].next.contains(&added) {
            self.vertices[at].next.push(added);
        }
        Some(added)
    }

    /// Whether a vertex is older than the lookback.
    pub fn is_standing(&self, at: usize) -> bool {
        self.step_at(at).is_some_and(|step| step.standing)
    }

    /// A node that stood still itself does not know that its peer was silent.
    pub fn note_own_stalls(&mut self) {
        for at in 0..self.vertices.len() {
            let record = self.step_at(at).filter(|step| !step.standing).map(|step| &step.record);
            if let Some(&Record {
                time,
                entry: Entry::Reset { peer, reason: ResetReason::Silent },
                ..
            }) = record
                && let Some(&TrailFinding::Stall { until, .. }) = self.prover.trail_query(
                    self.prover.vertices[at].id.node(),
                    TrailQuery::Stall(time),
                    Some(at),
                )
                && until > time.plus_ms(PAUSE_MS)
            {
                let is_excluded = self.came_back_without(self.vertices[at].id.node(), until, peer);
                let peer = self.cluster.roster().name(peer);
                let mut note = format!(
                    "it was not running itself, and so heard nothing from {peer} within the hold time"
                );
                if is_excluded {
                    note += &format!("; when it was back, the roster had excluded {peer}");
                }
                self.vertices[at].note = Some(note);
            }
        }
    }

    /// Whether the version that `node` took up after a stall excludes `peer`, which then renewed nothing.
    fn came_back_without(&mut self, node: NodeId, back: Time, peer: NodeId) -> bool {
        let rosters = self.cluster.rosters();
        let excludes = |roster: &Roster| roster.member(peer).is_some() && !roster.is_active(peer);
        rosters.versions().any(excludes)
            && self
                .version_before(node, back.plus_ms(2 * PAUSE_MS))
                .and_then(|version| rosters.version(version))
                .is_some_and(excludes)
    }

    fn wait_between(&self, cause: usize, at: usize) -> Option<Wait<'w>> {
        let (vertex, record) = (&self.vertices[at], &self.step_at(at)?.record);
        let from = match &self.vertices[cause].body {
            Body::Message { time, .. } => *time,
            _ => self.step_at(cause)?.record.time,
        };
        let event = record.entry.event()?;
        let (kind, peer) = match event.cause {
            Cause::Receive { .. } => (WaitKind::InFlight, Some(event.tuple.peer())),
            Cause::Choice { .. } => (WaitKind::Choice, None),
            _ if !event.tuple.is_outgoing() => (WaitKind::Queued, None),
            _ if vertex.trigger == Some(cause) => (WaitKind::Unsent, Some(event.tuple.peer())),
            _ => (WaitKind::Reset, Some(event.tuple.peer())),
        };
        let (node, is_self_reported) = (vertex.id.node(), kind != WaitKind::InFlight);
        Some(Wait {
            node,
            peer,
            kind,
            from,
            to: record.time,
            vertex: at,
            is_self_reported,
            work: None,
        })
    }

    /// Before the third format, a node that catches up after a pause can date a batch by its send. Further up the
    /// trail, its next send shows the delay. For the change itself, only its block's close does.
    fn wait_for_paused_root(&mut self, waits: &[Wait<'w>]) -> Option<Wait<'w>> {
        let time = waits.first()?.to;
        let mut at_root = waits.iter().take_while(|wait| wait.to == time);
        let receive = at_root.find(|wait| wait.kind == WaitKind::InFlight)?;
        let version = self.version_before(receive.node, time)?;
        if self.cluster.rosters().has_format(version, Format::Third) {
            return None;
        }
        let stall =
            self.trail_query(receive.node, TrailQuery::Stall(time), Some(receive.vertex))?;
        let &TrailFinding::Stall { until: to, had_begun: true } = stall else { return None };
        Some(Wait { from: time, to, is_self_reported: true, ..*receive })
    }

    /// Since when a receive has been awaited, if it brings back what a reset took away: the very belief, or the
    /// root's value. `due` is when all that its send rests on was there.
    fn lost_in_reset(&mut self, receive: usize, due: Time) -> Option<Time> {
        let record = &self.step_at(receive)?.record;
        let [.., held, lost] = self.earlier(receive) else { return None };
        matches!(lost.entry.event()?.cause, Cause::Reset { .. }).then_some(())?;
        if held.entry.event()?.tuple == record.entry.event()?.tuple {
            return Some(lost.time.max(due));
        }
        let went = self.had_arrived_until()?;
        (lost.time..lost.time.plus_ms(RACE_MS)).contains(&went).then_some(lost.time)
    }

    /// Names the work that a wait was behind. A message is in flight only from the time that its
    /// sender signed it, so this also returns the waits before that: the receiver's for as long as it
    /// could take nothing, and then the sender's.
    fn examine(&mut self, wait: &mut Wait<'w>) -> Option<Vec<Wait<'w>>> {
        let (record, under) = (&self.step_at(wait.vertex)?.record, Some(wait.vertex));
        let mut earlier = Vec::new();
        if let Some(message) = message_in(record) {
            let query = LogQuery::Batch { position: record.position };
            let signed = self.receipt(wait.node, query, under).ok()?.0.commitment.body.time;
            let signed = signed.clamp(wait.from, wait.to);
            let (node, peer) = (message.tuple.peer(), Some(wait.node));
            let ready = self.receiver_ready(wait, node, record.position).clamp(wait.from, signed);
            earlier.push(Wait { to: ready, ..*wait });
            earlier.push(Wait {
                node,
                peer,
                kind: WaitKind::Unsent,
                from: ready,
                to: signed,
                ..*wait
            });
            // A sender can be stopped between signing a batch and passing it on.
            wait.from = self.sender_woke(wait, node, signed).clamp(signed, wait.to);
            let (kind, is_self_reported) = (WaitKind::Unsent, true);
            earlier.push(Wait {
                node,
                peer,
                kind,
                from: signed,
                to: wait.from,
                is_self_reported,
                ..*wait
            });
        }
        if matches!(wait.kind, WaitKind::InFlight | WaitKind::Unsent) {
            let query = TrailQuery::Work { since: wait.from, before: record.position };
            if let Some(TrailFinding::Work(Some(work))) = self.trail_query(wait.node, query, under)
            {
                (wait.kind, wait.work, wait.is_self_reported) =
                    (WaitKind::Queued, Some(work), true);
            }
        }
        Some(earlier)
    }

    /// When the receiver at which `wait` ends could first have taken a new batch from `sender`.
    fn receiver_ready(&mut self, wait: &Wait, sender: NodeId, receive: Position) -> Time {
        let since = wait.from;
        let backlog = TrailQuery::Backlog { sender, since, before: receive };
        let behind = self.until(wait.node, backlog, wait);
        let [stalled, other] =
            [wait.node, sender].map(|it| self.until(it, TrailQuery::Stall(since), wait));
        // A sender that stood still for as long would have signed no sooner.
        if stalled > other { stalled.max(behind) } else { behind }
    }

    /// Until when the sender stood still from `since`, if the receiver did not. It had been running
    /// again when the message arrived, so a stall that goes on after that began later.
    fn sender_woke(&mut self, wait: &Wait, sender: NodeId, since: Time) -> Time {
        let [stalled, other] =
            [sender, wait.node].map(|it| self.until(it, TrailQuery::Stall(since), wait));
        if other <= since && stalled <= wait.to.plus_ms(PAUSE_MS) { stalled } else { since }
    }

    fn until(&mut self, node: NodeId, query: TrailQuery, wait: &Wait) -> Time {
        match self.trail_query(node, query, Some(wait.vertex)) {
            Some(TrailFinding::Until(until) | TrailFinding::Stall { until, .. }) => *until,
            _ => wait.from,
        }
    }
}
