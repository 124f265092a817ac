//! What it takes to run the rules for some keys again, as of the end of a window.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_log::{Read, Record};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Cause, Pattern, Tuple};
use inquest_sealed::{Scope, View};
use itertools::Itertools;

use super::super::changes::{SNAPSHOTS_FOR_ALL, superseded};
use super::super::state::held_before;
use super::history::{History, replaced_by, row_of};
use super::sweep::Instant;
use super::{SMALL_FLEET, is_given, senders, severed};

/// How many earlier values of one input are tried.
const MAX_EARLIER: usize = 8;

#[derive(Debug)]
pub enum Premises {
    /// Inputs or choices.
    Given { rows: Vec<Tuple>, changes: Vec<Arc<LastChange>>, unsearched: Option<Time> },
    Believed {
        rows: Vec<Tuple>,
        /// Each peer that could have sent one.
        senders: Vec<NodeId>,
        /// Those that went in a reset, and have not come back.
        dropped: Vec<Tuple>,
    },
    /// The keys that the rules read. They only say what to fetch.
    Derived(Vec<Pattern>),
}

/// The record that gave an input its value, or took it back.
#[derive(Debug)]
pub struct LastChange {
    pub position: Position,
    pub time: Time,
    pub key: Tuple,
    pub now: Option<Tuple>,
    /// What else the key has held, newest first. None stands for no tuple.
    pub earlier: Vec<Option<Tuple>>,
    /// The key's recent changes, newest first, each with what it held before.
    pub history: Vec<(Time, Position, Option<Tuple>)>,
}

impl Premises {
    pub(super) fn read(view: &View, scope: &Scope, keys: &Pattern) -> Read<Self> {
        let (end, is_given) = (view.position_after(scope.to)?, is_given(view, keys));
        if !is_given && (!keys.is_message() || keys.is_outgoing()) {
            let mut state = Instant::new(view, scope, end)?;
            state.program.evaluate(view.node(), keys, &mut state)?;
            return Ok(Self::Derived(state.read));
        }
        let (mut history, mut last) =
            (History::new(view, scope, end), held_before(view, keys, end)?);
        let rows = last.iter().filter_map(row_of).map(|(_, row)| row).collect();
        for retraction in history.retractions(keys, SNAPSHOTS_FOR_ALL)? {
            last.push(view.cause(retraction.position)?);
        }
        if !is_given {
            let is_reset = |it: &&Record| {
                it.entry.event().is_some_and(|it| matches!(it.cause, Cause::Reset { .. }))
            };
            let mut dropped = Vec::new();
            for reset in last.iter().filter(is_reset) {
                dropped.extend(LastChange::of(view, reset)?.and_then(|it| it.earlier[0].clone()));
            }
            return Ok(Self::Believed { rows, senders: senders(view, scope, keys)?, dropped });
        }
        let mut changes = BTreeMap::new();
        for record in &last {
            changes.extend(LastChange::of(view, record)?.map(|it| (it.key.key().to_vec(), it)));
        }
        if !changes.is_empty() {
            for version in history.recent(keys, SNAPSHOTS_FOR_ALL)?.iter().rev() {
                if let Some(change) = changes.get_mut(&version.key[..]) {
                    let before = replaced_by(view, version)?.as_ref().and_then(row_of);
                    let (before, position) = (before.map(|(_, row)| row), version.position);
                    change.earlier.push(before.clone());
                    if position < change.position {
                        change.history.push((view.cause(position)?.time, position, before));
                    }
                }
            }
        }
        let changes =
            changes.into_values().map(LastChange::with_each_value_once).map(Arc::new).collect();
        Ok(Self::Given { rows, changes, unsearched: history.unsearched })
    }

    /// Leaves out each sender whose link had been reset, and had not come back.
    pub(super) fn without_severed(mut self, view: &View, scope: &Scope) -> Read<Self> {
        if let Self::Believed { senders, .. } = &mut self {
            for sender in std::mem::take(senders) {
                let is_up = severed::dropped(view, scope, sender)?.is_none_or(|it| it.0.is_empty());
                senders.extend(is_up.then_some(sender));
            }
        }
        Ok(self)
    }

    /// What these `keys` depend on, each with its node. Of the senders, only those that `count`.
    pub fn sources(
        &self,
        (node, keys): (NodeId, &Pattern),
        count: impl Fn(NodeId) -> bool,
    ) -> Vec<(NodeId, Pattern)> {
        match self {
            Self::Given { .. } => Vec::new(),
            Self::Believed { senders, .. } => {
                let sends = |&peer: &NodeId| (peer, keys.with_peer(peer).mirrored(node));
                senders.iter().filter(|&&peer| count(peer)).map(sends).collect()
            }
            Self::Derived(read) => read.iter().map(|keys| (node, keys.clone())).collect(),
        }
    }

    /// What trials are likely to read next. They seldom ask all of a large fleet for what any node may send. They do
    /// make a choice that is open, and the rules then go further than they have so far.
    pub(super) fn likely_next(&self, view: &View, keys: &Pattern) -> Vec<(NodeId, Pattern)> {
        let (node, program) = (view.node(), view.cluster.latest_program());
        let mut next = self.sources((node, keys), |peer| match self {
            Self::Believed { rows, senders, .. } if senders.len() > SMALL_FLEET => {
                rows.iter().any(|it| it.peer() == peer)
            }
            _ => true,
        });
        let further = match self {
            Self::Given { rows, .. } if rows.is_empty() => program.read_for(node, keys),
            Self::Derived(_) => program.read_for(node, keys),
            _ => Vec::new(),
        };
        // An `every` stops at the first partner that it lacks, so each trial would come to just one more.
        let is_few = |it: &Pattern| it.is_exact() || program.needs_partners(keys, it);
        let is_local = |it: &Pattern| is_few(it) && !it.is_message();
        next.extend(further.into_iter().filter(is_local).map(|it| (node, it)));
        next
    }
}

impl LastChange {
    fn of(view: &View, record: &Record) -> Read<Option<Self>> {
        let (&Record { position, time, .. }, Some(event)) = (record, record.entry.event()) else {
            return Ok(None);
        };
        let before = match position >= view.floor {
            true => superseded(view, position, event)?,
            false => None,
        };
        let (key, now) = (event.tuple.key_only(), event.present.then(|| event.tuple.clone()));
        let history = vec![(time, position, before.clone())];
        Ok(Some(Self { position, time, key, now, earlier: vec![before], history }))
    }

    /// Every key was once absent.
    fn with_each_value_once(mut self) -> Self {
        let known = std::mem::take(&mut self.earlier).into_iter().unique().take(MAX_EARLIER);
        self.earlier = known.chain([None]).unique().filter(|it| *it != self.now).collect();
        self
    }
}
