//! One record, and whether it follows from what it cites. `rule` checks the rest.

use foldhash::HashSet;
use inquest_log::{Entry, Read, Record};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Tuple};
use inquest_sealed::evidence::{first_that_holds, is_upgrade};
use inquest_sealed::rule::is_claim;
use inquest_sealed::view::message_in;
use inquest_sealed::{Claim, Cluster, Follow, View};
use smallvec::SmallVec;

use super::trail::Foldable;
use super::{Frame, LogQuery, Received, TrailQuery, changes, trail};

/// How many of the records that set a step off share its cell.
const MAX_CHAIN: usize = 8;

#[derive(Debug)]
pub struct Step {
    pub node: NodeId,
    pub record: Record,
    /// Its date or, if it claims to be older than its block, the start of that.
    pub earliest: Time,
    /// The roster version of its block, unless it is a copy.
    pub roster_version: u32,
    /// Older than the lookback, and so a leaf.
    pub standing: bool,
    /// So old that what it cites may have expired. Only the state that it leaves can be checked.
    pub is_copy: bool,
    /// The tuple that a derivation or a retraction superseded.
    pub before: Option<Tuple>,
    /// Whether it took the place of another value. For an input or a choice, that is read only under
    /// [`Follow::Triggers`] and [`Follow::Effects`], and only for a search. For a receive, its send tells.
    pub is_flip: bool,
    pub rule: Option<Box<str>>,
    /// A claim that holds against this record.
    pub offence: Option<Box<Claim>>,
    /// An upgrade that is not the first record under its rules.
    pub is_misplaced: bool,
    /// Set only under [`Follow::Standing`].
    pub foldable: Option<Foldable>,
    /// The causes that the walk goes on to, if not all.
    followed: Option<Vec<Position>>,
    /// What set it off, if that is not the trigger that it names.
    real_trigger: Option<Position>,
    /// For a send, where every cause is followed: all the changes of its tick that went into it.
    pub in_same_tick: Vec<Position>,
    /// Where its block starts, unless it is a copy.
    block_start: Position,
    /// The records of its block that set it off and need a check too, latest first.
    set_off_by: SmallVec<[Position; 2]>,
}

impl Step {
    pub(super) fn read(view: &View, frame: &Frame, position: Position) -> Read<Self> {
        let record = view.cause(position)?;
        let is_send = record.entry.event().is_some_and(|event| event.tuple.is_outgoing());
        let standing = position < view.floor;
        // A send from just before the lookback may be the cause of a receive from within it.
        let grace_ms =
            if is_send && standing { view.longest_transit_at(frame.scope.to)? } else { 0 };
        let is_copy = standing
            && record.time.plus_ms(grace_ms) < frame.scope.cutoff()
            && !is_backdated(view, &record, frame.scope.cutoff())?;
        let (before, rule, offence, is_misplaced, followed, real_trigger) = Default::default();
        let earliest = record.time;
        let mut step = Self {
            node: view.head.signer,
            record,
            earliest,
            roster_version: 0,
            standing,
            is_copy,
            before,
            is_flip: false,
            rule,
            offence,
            is_misplaced,
            foldable: None,
            followed,
            real_trigger,
            in_same_tick: Vec::new(),
            block_start: 0,
            set_off_by: SmallVec::new(),
        };
        if is_copy {
            return Ok(step);
        }
        let block = view.log.block_at(position)?;
        (step.roster_version, step.block_start) = (block.roster_version, block.positions.start);
        let lowered = view.lowered_to(position);
        let view = lowered.as_ref().unwrap_or(view);
        let mut claims = vec![Claim::DoesNotFollow { position }, Claim::Misdated { position }];
        // A record can agree with the one before it, and still not with the start of its step.
        let opener = step.record.step;
        if (view.floor..position).contains(&opener)
            && view.log.placed(opener)?.time != step.record.time
        {
            claims.push(Claim::Misdated { position: opener + 1 });
        }
        step.offence = first_that_holds(view, claims)?.map(Box::new);
        if step.offence.is_some() {
            step.earliest = earliest.max(block.opened.plus_ms(1));
        }
        if !standing {
            if !step.is_baseless() {
                step.real_trigger = trail::real_trigger(view, &step.record)?;
                if frame.follow == Follow::Standing {
                    step.foldable = Foldable::read(view, &frame.scope, &step.record)?;
                }
                if frame.follow == Follow::Causes {
                    let changes = trail::changes_sent(view, &step.record)?.into_iter();
                    step.in_same_tick = changes.map(|(_, position)| position).collect();
                }
            }
            step.followed = trail::followed(view, frame, &step)?;
            // Effects are met from cause to effect, so each has been checked by then.
            if step.offence.is_none() && frame.follow != Follow::Effects {
                step.set_off_by = set_off_by(view, &step.record, step.block_start.max(view.floor))?;
            }
        }
        if let Entry::Upgrade { roster_version } = step.record.entry {
            step.is_misplaced = !is_upgrade(view, position, roster_version)?;
        }
        let Some(event) = step.record.entry.event() else { return Ok(step) };
        if let Cause::Rule { rule, .. } | Cause::Choice { rule, .. } = event.cause {
            step.rule = view.rules_at(position)?.0.rule_name(rule).map(Box::from);
        }
        let given_back =
            matches!(event.cause, Cause::Input | Cause::Choice { .. }) && !event.present;
        let is_other = |old: &Option<Tuple>| {
            event.present && old.as_ref().is_some_and(|it| *it != event.tuple)
        };
        if given_back || matches!(event.cause, Cause::Rule { .. }) {
            step.before = changes::superseded(view, position, event)?;
            step.is_flip = is_other(&step.before);
        } else if !standing
            && matches!(frame.follow, Follow::Triggers | Follow::Effects)
            && view.cluster.claims.is_none()
        {
            step.is_flip = !matches!(event.cause, Cause::Receive { .. } | Cause::Reset { .. })
                && is_other(&changes::superseded(view, position, event)?);
        }
        Ok(step)
    }

    /// Whether it does not follow from what it cites. Liars can cite anything, and so lead a walk
    /// from one to the next through all of history.
    pub fn is_baseless(&self) -> bool {
        matches!(self.offence.as_deref(), Some(Claim::DoesNotFollow { .. }))
    }

    /// Whether its table rests on a loop through messages, as routes do.
    pub fn is_in_loop(&self, cluster: &Cluster) -> bool {
        let rules = cluster.program(self.roster_version).zip(self.record.entry.event());
        rules.is_some_and(|(program, event)| program.is_recursive(event.tuple.table()))
    }

    /// The records of the same log that this one cites and the walk goes on to, its trigger first.
    pub fn local_causes(&self) -> Vec<Position> {
        self.followed.clone().unwrap_or_else(|| self.causes())
    }

    /// All that it cites, in the same order.
    pub fn causes(&self) -> Vec<Position> {
        if self.standing {
            return Vec::new();
        }
        let cited = causes_of(&self.record, self.real_trigger);
        if self.in_same_tick.is_empty() {
            return cited;
        }
        let others = self.in_same_tick.iter().copied().filter(|it| !cited.contains(it));
        cited.iter().copied().chain(others).collect()
    }

    /// Whether a position is among its [`causes`](Self::causes).
    pub fn cites(&self, position: Position) -> bool {
        (!self.standing && position < self.record.position)
            && (self.trigger() == Some(position)
                || self.support().contains(&position)
                || self.in_same_tick.contains(&position))
    }

    /// The records that it rests on.
    pub fn support(&self) -> &[Position] {
        support_of(&self.record)
    }

    pub fn trigger(&self) -> Option<Position> {
        self.real_trigger.or_else(|| trigger_of(&self.record))
    }

    /// The query that checks it, unless it is the node's own word.
    pub fn replay(&self) -> Option<LogQuery> {
        let event =
            self.record.entry.event().filter(|_| !self.is_copy && self.offence.is_none())?;
        is_claim(event).then_some(LogQuery::Replay { position: self.record.position })
    }

    /// Where its block starts, if a cell can check it in place of that query.
    pub fn block_for_cell(&self) -> Option<Position> {
        self.replay().filter(|_| !self.standing).map(|_| self.block_start)
    }

    /// The cell that checks it together with what set it off.
    pub fn cell(&self) -> Option<LogQuery> {
        let positions = self.set_off_by.iter().rev().copied().chain([self.record.position]);
        (!self.set_off_by.is_empty()).then(|| LogQuery::Cell(positions.collect()))
    }

    /// For a send, the question that finds its receive.
    pub fn arrival(&self, node: NodeId) -> Option<(NodeId, LogQuery)> {
        let message = Box::new(inquest_sealed::view::message_out(node, &self.record)?);
        let peer = self.record.entry.event()?.tuple.peer();
        Some((peer, LogQuery::Arrival { message, time: self.record.time }))
    }

    pub(super) fn follow_ups(&self, node: NodeId, frame: &Frame) -> Vec<(NodeId, LogQuery)> {
        let mut next = Vec::from_iter(self.replay().map(|it| (node, it)));
        if frame.follow == Follow::Effects {
            next.push((node, LogQuery::Effects { position: self.record.position }));
            next.extend(self.arrival(node));
            return next;
        }
        next.extend(
            self.offence.as_ref().and_then(|_| frame.behind_false_step(node, self.record.position)),
        );
        if !self.is_baseless() {
            next.extend(self.local_causes().into_iter().map(|cause| (node, LogQuery::step(cause))));
        }
        match self.foldable {
            Some(Foldable { is_send: true, has_lasted: Some(true) }) => {
                next.extend(self.causes().into_iter().map(|cause| (node, LogQuery::step(cause))));
            }
            // One that has lasted is mostly unfolded, and the dead path behind a liar is not traced.
            Some(Foldable { is_send: false, has_lasted: None | Some(false) }) => {
                next.push((node, TrailQuery::Grounds(self.record.position).into()));
            }
            _ => {}
        }
        if let Some(message) = message_in(&self.record).filter(|_| !self.standing) {
            next.push(Received::source(node, message));
        }
        next
    }
}

/// The chain of triggers behind a record, as far as they are claims and not before `floor`.
fn set_off_by(view: &View, record: &Record, floor: Position) -> Read<SmallVec<[Position; 2]>> {
    let trigger_of = |record: &Record| match record.entry.event()?.cause {
        Cause::Rule { trigger, .. } => {
            Some(trigger).filter(|it| (floor..record.position).contains(it))
        }
        _ => None,
    };
    let (mut chain, mut next) = (SmallVec::new(), trigger_of(record));
    while let Some(position) = next.filter(|_| chain.len() < MAX_CHAIN) {
        let record = view.log.record(position)?;
        chain.extend(record.entry.event().is_some_and(is_claim).then_some(position));
        next = trigger_of(&record);
    }
    Ok(chain)
}

/// Whether a record of the block that holds the cutoff passes for older than that block.
fn is_backdated(view: &View, record: &Record, cutoff: Time) -> Read<bool> {
    if view.head.body.closed < cutoff || record.position < view.block_by_time(cutoff)?.start {
        return Ok(false);
    }
    Ok(record.time <= view.log.block_at(record.position)?.opened)
}

fn trigger_of(record: &Record) -> Option<Position> {
    match &record.entry.event()?.cause {
        Cause::Rule { trigger, .. } | Cause::Reset { reset: trigger } => Some(*trigger),
        // The last requirement to be met is what made a choice possible.
        Cause::Choice { support, .. } => support.iter().copied().max(),
        Cause::Input | Cause::Receive { .. } => None,
    }
}

fn support_of(record: &Record) -> &[Position] {
    match record.entry.event().map(|event| &event.cause) {
        Some(Cause::Rule { support, .. } | Cause::Choice { support, .. }) => support,
        _ => &[],
    }
}

pub(super) fn causes_of(record: &Record, real_trigger: Option<Position>) -> Vec<Position> {
    let support = support_of(record);
    let trigger = real_trigger.or_else(|| trigger_of(record));
    let others = support.iter().copied().filter(|&cause| Some(cause) != trigger);
    let earlier = trigger.into_iter().chain(others);
    let mut causes: Vec<_> = earlier.filter(|&cause| cause < record.position).collect();
    if causes.len() > 2 || causes.first() == causes.get(1) {
        let mut seen = HashSet::default();
        causes.retain(|&cause| seen.insert(cause));
    }
    causes
}
