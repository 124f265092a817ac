//! An effect passes if a trial shows that it needed the root, or if it follows from one that passes.

use foldhash::HashMap;
use inquest_lookups::RACE_MS;
use inquest_rules::{Cause, Event, Model};
use inquest_sealed::view::message_in;
use itertools::Itertools;

use super::AroundRoot;
use crate::differences::dependents::Undone;
use crate::differences::trials::minus;
use crate::graph::Graph;

/// What the trials around the root say of the value that a record gave its key.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Tried {
    /// The key would have another value without the root.
    Needed,
    /// The root alone would have given it, but so would another change.
    Shared,
    /// Another change gave it before the root came, or the root would not have given it.
    Anyway,
    /// It only passed, or came later.
    Unknown,
}

/// How much a vertex vouches for those that follow from it, the least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    None,
    /// It only renews a tuple.
    Renewal,
    /// See [`Tried::Shared`].
    Shared,
    /// It follows from a value that another change brought in. The old one would have gone in any case.
    Fallback,
    Change,
    /// It follows from a choice, which the trials around the root keep as it was made.
    Chosen,
}

impl<'w> Graph<'w> {
    pub(super) fn test_effects(&mut self) {
        let tried =
            self.try_around_root().unwrap_or_else(|| vec![Tried::Unknown; self.vertices.len()]);
        let mut in_doubt = Vec::new();
        self.spread(&tried, |at| {
            in_doubt.push(at);
            true
        });
        let records = in_doubt
            .into_iter()
            .unique()
            .filter_map(|at| Some((at, self.vertices[at].id.node(), &self.step_at(at)?.record)));
        self.unmoved(&records.collect_vec());
        for (at, reach) in self.spread(&tried, |_| false).into_iter().enumerate() {
            // A receive is found by its own trial, and shown with its send.
            let is_receive = self.step_at(at).is_some_and(|it| message_in(&it.record).is_some());
            let send = self.vertices[at].trigger.filter(|_| is_receive);
            for at in [at].into_iter().chain(send).filter(|_| reach > Reach::None) {
                self.vertices[at].tested = true;
            }
        }
    }

    /// `assume` says whether a vertex passes that only a trial of its own can decide.
    fn spread(&self, tried: &[Tried], mut assume: impl FnMut(usize) -> bool) -> Vec<Reach> {
        let if_needed = self.reaches_if_needed();
        let own = |at: usize| match tried[at] {
            _ if self.place_of(at).is_some_and(|it| self.trails.tests.passed.contains(&it)) => {
                if_needed[at]
            }
            Tried::Needed if !self.only_renews(at) => if_needed[at],
            Tried::Shared if !self.only_renews(at) => Reach::Shared,
            _ => Reach::None,
        };
        let mut reach = (0..self.vertices.len()).map(own).collect_vec();
        self.root.iter().chain(&self.starts).for_each(|&at| reach[at] = Reach::Change);
        let mut due = reach.iter().positions(|&it| it > Reach::None).rev().collect_vec();
        while let Some(at) = due.pop() {
            let behind = self.trails.unshown.get(&at).into_iter().flatten();
            for &next in self.vertices[at].next.iter().chain(behind) {
                let found =
                    self.reach_of((at, reach[at]), next, tried[next], if_needed[next]).or_else(
                        || (reach[next] == Reach::None && assume(next)).then(|| if_needed[next]),
                    );
                if let Some(found) = found.filter(|&it| it > reach[next]) {
                    reach[next] = found;
                    due.push(next);
                }
            }
        }
        reach
    }

    /// For each vertex, how far it reaches if a trial shows that it needed the root. Triggers come first.
    fn reaches_if_needed(&self) -> Vec<Reach> {
        let mut all = Vec::with_capacity(self.vertices.len());
        for (at, vertex) in self.vertices.iter().enumerate() {
            let is_flip = self.root != Some(at) && self.step_at(at).is_some_and(|it| it.is_flip);
            all.push(match vertex.trigger {
                _ if self.is_choice(at) => Reach::Chosen,
                None if is_flip => Reach::Fallback,
                Some(trigger) if all.get(trigger) == Some(&Reach::Fallback) => Reach::Fallback,
                _ => Reach::Change,
            });
        }
        all
    }

    /// What an edge passes on. None if that takes a trial.
    fn reach_of(
        &self,
        (at, reach): (usize, Reach),
        next: usize,
        tried: Tried,
        if_needed: Reach,
    ) -> Option<Reach> {
        let is_prompt = self.vertices[next].trigger == Some(at) && !self.is_choice(next);
        let is_arrival = self.step_at(next).is_none_or(|it| message_in(&it.record).is_some());
        let event = self.step_at(next).and_then(|it| it.record.entry.event());
        let is_foreign = self.vertices[next].trigger.is_none();
        let cited = self.step_at(at).and_then(|it| it.record.entry.event());
        let [cited_at, time] = [at, next].map(|it| Some(self.step_at(it)?.record.time));
        let has_only_passed = self.vertices[at].live == Some(false)
            && cited_at.zip(time).is_some_and(|(came, sent)| sent.ms_since(came) < RACE_MS);
        let may_be_overwritten = cited.zip(event).is_some_and(|(cited, it)| {
            (!cited.present || has_only_passed)
                && it.present
                && it.tuple.is_outgoing()
                && !self.rules.is_negated(cited.tuple.table())
        });
        let needs_trials = || self.needs_trials_at(next);
        Some(match (reach, tried) {
            _ if self.only_renews(next) => Reach::Renewal,
            _ if self.place_of(next).is_some_and(|it| self.trails.tests.failed.contains(&it)) => {
                // That trial may have run before the choice was known to be an effect.
                return (reach != Reach::Chosen).then_some(Reach::None);
            }
            (Reach::Renewal, _) if is_prompt && is_arrival => Reach::Renewal,
            (Reach::Renewal, _) => return (!needs_trials()).then_some(Reach::None),
            (Reach::Shared | Reach::Fallback | Reach::Change, Tried::Anyway) => Reach::None,
            (Reach::Change, Tried::Shared) => Reach::Shared,
            (Reach::Shared, _) if !is_arrival && (is_foreign || needs_trials()) => return None,
            // A send cites each change of its tick, although a later one may have overwritten that.
            (Reach::Change, Tried::Unknown) if is_foreign && may_be_overwritten => return None,
            (Reach::Fallback, _) if !is_arrival && event.is_some_and(|it| !it.present) => {
                return None;
            }
            _ if is_prompt => reach,
            _ if needs_trials() && !self.cannot_do_without(at, next) => return None,
            _ if self.is_choice(next) => Reach::Chosen,
            (Reach::Change, _) => if_needed,
            _ => reach,
        })
    }

    /// Where the root cannot be undone: whether no rule gives a record without the tuple that it cites.
    fn cannot_do_without(&self, at: usize, next: usize) -> bool {
        let is_needed = || {
            let (read, step) = (self.step_at(at)?.record.entry.event()?, self.step_at(next)?);
            let (event, node) = (step.record.entry.event()?, self.vertices[next].id.node());
            let (Cause::Rule { rule, .. } | Cause::Choice { rule, .. }) = event.cause else {
                return None;
            };
            let program = self.cluster.program(step.roster_version)?;
            Some(!program.may_do_without(node, (rule, &event.tuple), &read.tuple))
        };
        self.undoable_root().is_none() && is_needed() == Some(true)
    }

    /// Where the chain of triggers to a vertex begins. That is the root, unless another change set it off.
    pub(crate) fn first_of_triggers(&self, at: usize) -> Option<usize> {
        let chain = std::iter::successors(Some(at), |&at| self.vertices[at].trigger);
        chain.take(self.vertices.len()).last()
    }

    /// One for each vertex.
    fn try_around_root(&mut self) -> Option<Vec<Tried>> {
        let AroundRoot { trials, past } = self.trails.tests.around_root.take()?.into_inner();
        let input = self.place_of(self.root?)?;
        let mut trials = trials.or_else(|| Some(Undone::of(self, &past, input).ok()??.1))?;
        let root = trials.changes().iter().position(|it| it.place() == Some(input))?;
        let names = self.cluster.latest_program();
        let covered = (0..self.vertices.len()).filter_map(|at| {
            let record =
                Some(&self.step_at(at)?.record).filter(|it| it.time <= past.period.until)?;
            let (node, event) = (self.vertices[at].id.node(), record.entry.event()?);
            let is_read = past.has_read(&(node, names.pattern_of_key(event.tuple.key())?));
            (is_read && !self.is_choice(at)).then_some((at, node, event))
        });
        let covered = covered.collect_vec();
        // Its rivals are the later changes, with or without those whose news may still have been on its way.
        let (own, began) = (trials.set_of([root]), trials.changes()[root].time);
        let [later, racing] = [began, began.minus_ms(RACE_MS)].map(|since| {
            minus(&trials.set_of(trials.changes().iter().positions(|it| it.time >= since)), &own)
        });
        let sets = [trials.none(), later, racing].map(|rivals| [&rivals | &own, rivals]);
        let mut stands = HashMap::default();
        for undone in sets.iter().flatten().unique() {
            let read = |model: &Model, _| {
                let held = covered.iter().map(|(_, node, Event { tuple, present, .. })| {
                    model.get(*node, tuple.key()) == present.then_some(tuple)
                });
                held.collect_vec()
            };
            stands.insert(undone, trials.without(undone, read).ok()?);
        }
        self.spend(self.undoable_root()?.0, trials.spent() as usize);

        let keys = covered.iter().map(|&(at, node, it)| ((node, it.tuple.key()), at));
        let firsts = keys.into_grouping_map().min_by_key(|_, &at| self.place_of(at));
        let mut tried = vec![Tried::Unknown; self.vertices.len()];
        let stands = sets.each_ref().map(|pair| pair.each_ref().map(|it| &stands[it]));
        for (index, &(at, node, event)) in covered.iter().enumerate() {
            let [in_fact, alone @ ..] = stands.map(|pair| pair.map(|it| it[index]));
            // A receive does not say what it replaced, but its send does.
            let first_at = firsts[&(node, event.tuple.key())];
            let first = self.step_at(first_at)?;
            // What took the value away is not what has brought it back.
            let is_brought_back = || {
                let [took, brought] = [first_at, at].map(|it| self.first_of_triggers(it));
                took != brought && brought != self.root
            };
            let may_return = message_in(&first.record).is_some()
                || first.before.as_ref() == event.present.then_some(&event.tuple);
            tried[at] = match (in_fact, alone.contains(&[false, true])) {
                ([true, true], _) if self.step_at(at)?.record.time < began => Tried::Anyway,
                ([true, true], true) => Tried::Shared,
                ([false, true], _) | (_, true) => Tried::Needed,
                ([true, true], _) if !may_return || is_brought_back() => Tried::Anyway,
                _ => Tried::Unknown,
            };
        }
        Some(tried)
    }
}
