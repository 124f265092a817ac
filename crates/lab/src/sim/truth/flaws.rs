//! How a record differs from the run in which its node obeys the rules.

use std::collections::{BTreeMap, BTreeSet};

use inquest_log::{Entry, Record};
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Event, Kind, Pattern, Tuple};

use super::lawful::LawfulRun;
use super::rules::{Derivation, Rules, State};
use super::{SealedLog, Truth};

/// A node's log beside its lawful run.
pub struct Comparison<'a> {
    pub truth: &'a Truth<'a>,
    pub node: NodeId,
    pub run: std::rc::Rc<LawfulRun>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Flaw {
    #[error("is misdated")]
    Misdated,
    #[error("is under older rules than its node had taken up")]
    OldRules,
    #[error("was never sent, or had arrived before")]
    NeverSent,
    #[error("does not follow from what it cites")]
    DoesNotFollow,
    #[error("rests on something that did not stand")]
    Unsupported,
    #[error("has a trigger that did not set it off")]
    FalseTrigger,
    #[error("is not what the rules give")]
    WrongValue,
    #[error("is logged in a step that did not change it")]
    WrongStep,
    #[error("replaces a value that did not stand")]
    WrongBefore,
}

impl<'a> Comparison<'a> {
    /// The moment of a record's step. None if the run does not get that far.
    pub fn moment(&self, position: Position) -> Option<usize> {
        self.run.steps.get(&self.log().record(position)?.step).copied()
    }

    pub fn flaw(&self, position: Position) -> Option<Flaw> {
        let record = self.log().record(position)?;
        if self.run.misdated.contains(&position) {
            return Some(Flaw::Misdated);
        }
        let event = record.entry.event()?;
        if matches!(event.cause, Cause::Rule { .. }) && self.is_under_old_rules(position) {
            return Some(Flaw::OldRules);
        }
        let Some(moment) = self.moment(position) else {
            // Only the first record of a block can be an effect of nothing.
            let is_orphan = self.log().record(record.step).is_some_and(|it| !it.entry.opens_step());
            return is_orphan.then_some(Flaw::WrongStep);
        };
        match &event.cause {
            Cause::Input => self.differs(event, moment).filter(|_| event.present),
            Cause::Receive { .. } => {
                (!self.run.told.contains(&position)).then_some(Flaw::NeverSent)
            }
            Cause::Reset { reset } => {
                let is_its_reset = |it: &Record| matches!(it.entry, Entry::Reset { peer, .. } if peer == event.tuple.peer());
                let is_triggered =
                    *reset == record.step && self.log().record(*reset).is_some_and(is_its_reset);
                (!is_triggered).then_some(Flaw::FalseTrigger).or(self.differs(event, moment))
            }
            Cause::Choice { .. } if !event.present => None,
            Cause::Choice { .. } => self.unfounded(record, moment).or_else(|| {
                let state = self.run.state(self.rules(moment), moment - 1);
                let mut allowed = self.derivations(&event.tuple, moment, &state).into_iter();
                (!allowed.any(|it| self.cites(event, &it))).then_some(Flaw::WrongValue)
            }),
            Cause::Rule { trigger, replaces, .. } => self
                .unfounded(record, moment)
                .or_else(|| {
                    (!self.is_in_step(event, *trigger, moment)).then_some(Flaw::FalseTrigger)
                })
                .or_else(|| self.differs(event, moment))
                .or_else(|| {
                    let replaced = replaces.and_then(|at| self.event(at)).map(|it| &it.tuple);
                    (replaced != self.before(position)).then_some(Flaw::WrongBefore)
                })
                .or_else(|| {
                    (!self.bears_on(event, *trigger, moment)).then_some(Flaw::FalseTrigger)
                }),
        }
    }

    /// The first record that has a flaw, or else the first change of value that has no record.
    pub fn first_departure(&self) -> Option<String> {
        let records = &self.log().records;
        let flawed = |it: &Record| Some(format!("@{} {}", it.position, self.flaw(it.position)?));
        let logged =
            |it: &'a Record| Some((it.entry.event()?.tuple.key(), self.moment(it.position)?));
        let logged: BTreeSet<_> = records.iter().filter_map(logged).collect();
        let losses = records.iter().filter(|record| record.entry == Entry::Lost);
        let losses: Vec<_> = losses.filter_map(|record| self.moment(record.position)).collect();
        let changes =
            self.run.changes.iter().flat_map(|(key, all)| all.iter().map(move |it| (key, it)));
        let mut unlogged = changes.filter(|(key, change)| {
            self.run.value(key, change.moment - 1) != change.tuple.as_ref()
                && !logged.contains(&(&key[..], change.moment))
                && !losses.contains(&change.moment)
        });
        records.iter().find_map(flawed).or_else(|| {
            let ((key, change), cluster) = (unlogged.next()?, self.truth.cluster);
            let key = cluster.latest_program().show(&Tuple::new(key, &[]), cluster.roster());
            Some(format!(" has no record of {key} at {}", self.run.moments[change.moment].time))
        })
    }

    /// What the record's key held before its step.
    pub fn before(&self, position: Position) -> Option<&Tuple> {
        self.run.value(self.event(position)?.tuple.key(), self.moment(position)? - 1)
    }

    /// The moment since which a cited record's key has been as it is at `moment`, if that is later
    /// than the record. Then the record had ended, even if its value has come back.
    pub fn renewed_at(&self, cited: Position, moment: usize) -> Option<usize> {
        let latest = self.run.last_change(self.event(cited)?.tuple.key(), moment)?.moment;
        Some(latest).filter(|&latest| self.moment(cited).is_some_and(|own| own < latest))
    }

    /// The candidates for a record's key at the end of its step, best first.
    pub fn candidates(&self, position: Position) -> Vec<Derivation> {
        let (Some(event), Some(moment)) = (self.event(position), self.moment(position)) else {
            return Vec::new();
        };
        self.derivations(&event.tuple, moment, &self.run.state(self.rules(moment), moment))
    }

    /// What the rules give for a tuple's key, in the state at a moment.
    pub fn owed(&self, tuple: &Tuple, moment: usize) -> Option<Tuple> {
        let candidates =
            self.derivations(tuple, moment, &self.run.state(self.rules(moment), moment));
        candidates.into_iter().next().map(|best| best.tuple)
    }

    /// The same for all keys of a pattern.
    pub fn owed_under(&self, pattern: &Pattern, moment: usize) -> Vec<Tuple> {
        let rules = self.rules(moment);
        let candidates =
            rules.candidates(self.node, pattern.table(), &self.run.state(rules, moment));
        let best = candidates.into_values().filter_map(|it| Some(it.into_iter().next()?.tuple));
        best.filter(|tuple| pattern.covering().iter().any(|it| it.matches(tuple))).collect()
    }

    pub fn event(&self, position: Position) -> Option<&'a Event> {
        self.truth.event(self.node, position)
    }

    /// Whether an earlier block since the last loss, or a batch that is still the last on its link,
    /// is under a later roster version that has other rules.
    fn is_under_old_rules(&self, position: Position) -> bool {
        let (log, rosters) = (self.log(), self.truth.cluster.rosters());
        let Some(block) = log.blocks.iter().find(|it| it.positions.contains(&position)) else {
            return false;
        };
        let rules = |version| rosters.version(version).map(|roster| &roster.program);
        let is_newer = |version| {
            version > block.roster_version
                && rules(version).is_some_and(|newer| Some(newer) != rules(block.roster_version))
        };
        if !(0..=rosters.latest().version).any(is_newer) {
            return false;
        }
        let mut links = BTreeMap::new();
        for record in log.within(block.origin..block.positions.end) {
            match &record.entry {
                Entry::Batch(said) if said.verify(rosters).is_ok() => {
                    links.insert(said.signer, said.roster_version)
                }
                Entry::Reset { peer, .. } => links.remove(peer),
                _ => None,
            };
        }
        let earlier =
            log.blocks.iter().filter(|it| it.number < block.number && it.origin == block.origin);
        earlier.map(|it| it.roster_version).chain(links.into_values()).any(is_newer)
    }

    /// Whether the lawful run makes this very change at this moment.
    fn differs(&self, event: &Event, moment: usize) -> Option<Flaw> {
        let change = self.run.last_change(event.tuple.key(), moment);
        let derivation = change.and_then(|change| change.derivation.as_ref());
        if change.and_then(|it| it.tuple.as_ref()) != event.present.then_some(&event.tuple)
            || derivation.is_some_and(|derivation| !self.cites(event, derivation))
        {
            return Some(Flaw::WrongValue);
        }
        change.is_none_or(|change| change.moment != moment).then_some(Flaw::WrongStep)
    }

    /// Runs the rules on the cited records alone, and looks up the inputs and beliefs under those.
    fn unfounded(&self, record: &Record, moment: usize) -> Option<Flaw> {
        let event = record.entry.event().filter(|event| event.present)?;
        let earlier = support(event).iter().filter(|&&at| at < record.position);
        let cited = earlier.filter_map(|&at| self.event(at)).filter(|cited| cited.present);
        let facts = cited.filter_map(|cited| self.rules(moment).fact(&cited.tuple, 0));
        let state: State = facts.map(|fact| (fact.tuple.key().to_vec(), fact)).collect();
        let mut derivations = self.derivations(&event.tuple, moment, &state).into_iter();
        if !derivations.any(|it| it.tuple == event.tuple && self.cites(event, &it)) {
            return Some(Flaw::DoesNotFollow);
        }
        let mut open = support(event).to_vec();
        while let Some(at) = open.pop() {
            match self.event(at) {
                Some(cited @ Event { cause: Cause::Rule { .. }, .. }) => {
                    open.extend(support(cited).iter().filter(|&&cause| cause < at))
                }
                Some(cited) if self.run.value(cited.tuple.key(), moment) == Some(&cited.tuple) => {}
                _ => return Some(Flaw::Unsupported),
            }
        }
        None
    }

    fn derivations(&self, tuple: &Tuple, moment: usize, state: &State) -> Vec<Derivation> {
        let rules = self.rules(moment);
        if rules.kind(tuple.table()) == Some(Kind::Choice) {
            return rules.permissions(self.node, tuple, state);
        }
        rules.candidates(self.node, tuple.table(), state).remove(tuple.key()).unwrap_or_default()
    }

    /// Whether the event names the derivation's rule, and a record for each of its keys.
    fn cites(&self, event: &Event, derivation: &Derivation) -> bool {
        let (Cause::Rule { rule, .. } | Cause::Choice { rule, .. }) = event.cause else {
            return false;
        };
        let cited = support(event).iter().map(|&at| self.event(at).map(|it| it.tuple.key()));
        let keys = derivation.support.iter().map(|(_, key)| Some(&key[..]));
        let (mut cited, mut keys): (Vec<_>, Vec<_>) = (cited.collect(), keys.collect());
        cited.sort_unstable();
        keys.sort_unstable();
        usize::from(rule.0) == derivation.rule && cited == keys
    }

    /// Whether the trigger lies in the event's own step or, for a send, since the last flush.
    fn is_in_step(&self, event: &Event, trigger: Position, moment: usize) -> bool {
        let since = if event.tuple.is_outgoing() {
            self.run.moments[moment].last_flush + 1
        } else {
            moment
        };
        self.moment(trigger).is_some_and(|at| (since..=moment).contains(&at))
    }

    fn bears_on(&self, event: &Event, trigger: Position, moment: usize) -> bool {
        let changes = [moment - 1, moment].map(|at| self.run.last_change(event.tuple.key(), at));
        let mut derivations = changes.into_iter().filter_map(|it| it?.derivation.as_ref());
        match self.log().record(trigger).map(|record| &record.entry) {
            Some(Entry::Event { event: change, .. }) => {
                derivations.any(|it| self.rules(moment).bears_on(change.tuple.key(), it))
            }
            Some(Entry::Open { peer }) => event.tuple.is_outgoing() && event.tuple.peer() == *peer,
            Some(Entry::Upgrade { .. }) => self.moment(trigger).is_some_and(|at| {
                self.run.moments[at].roster_version != self.run.moments[at - 1].roster_version
            }),
            _ => false,
        }
    }

    fn rules(&self, moment: usize) -> &'a Rules<'a> {
        self.truth.rules(self.run.moments[moment].roster_version)
    }

    fn log(&self) -> &'a SealedLog {
        &self.truth.logs[self.node.index()]
    }
}

pub fn support(event: &Event) -> &[Position] {
    match &event.cause {
        Cause::Rule { support, .. } | Cause::Choice { support, .. } => support,
        _ => &[],
    }
}
