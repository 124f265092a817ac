//! A choice leads on to what allowed it, and to what ended the choice before it.

use itertools::Itertools;

use super::{Hearing, Ruling, forbid, require};
use crate::facts::{Edit, Pattern};
use crate::model::Fleet;
use crate::past::Change;
use crate::reach::readers;
use crate::syntax::Kind;

impl Hearing<'_> {
    /// A choice that ends another leads on to what ended the old one's grounds, or else its results.
    pub(super) fn follows_choices(&self) -> Ruling {
        let past = self.past;
        let choices = self.named().filter(|&it| past.is_choice(&past.changes[it].key));
        for choice in choices.filter(|&it| self.is_decisive(it)) {
            let old = past.changes[choice].undone();
            if !past.allows(&past.at(choice), &old) && !self.is_free(&old, choice) {
                let is_named = self.named().any(|it| {
                    self.bears_on_allowing(it, choice, &old) || self.ended_grounds(it, choice)
                });
                require(is_named, "omits what ended a choice's grounds", past.show(choice))?;
            } else if self.is_retry(choice) {
                let made = past.changes[..choice].iter().rposition(|it| it.key == old.0);
                let ended_it = |it| made < Some(it) && self.is_ground(it, choice);
                require(
                    self.named().any(ended_it),
                    "omits what ended an attempt",
                    past.show(choice),
                )?;
            }
        }
        Ok(())
    }

    /// Whether a choice would be allowed if it did not stand. One that fills a quota is only in its own way.
    fn is_free(&self, choice: &Edit, moment: usize) -> bool {
        self.past.allows(&self.past.with(moment, [&(choice.0.clone(), None)]), choice)
    }

    /// Whether a change ended that for the choice which a later one replaces.
    fn ended_grounds(&self, change: usize, choice: usize) -> bool {
        let old = self.past.changes[choice].undone();
        change < choice && self.is_free(&old, change) && !self.is_free(&old, change + 1)
    }

    fn is_decisive(&self, change: usize) -> bool {
        let (past, undone) = (self.past, self.past.changes[change].undone());
        let is_needed =
            || self.value(&past.with(past.end(), [&undone])) != self.value_at(past.end());
        self.value_at(change) != self.value_at(change + 1)
            || past.last_of(&undone.0) == Some(change) && is_needed()
    }

    /// Whether a change bears on whether the rules allow a choice at a later moment.
    fn bears_on_allowing(&self, change: usize, moment: usize, choice: &Edit) -> bool {
        let (past, span) = (self.past, self.past.episode(change).start..moment);
        let reach = past.reach([choice.0.pattern()]);
        change < moment && past.can_alter(change, &span, &reach, |fleet| past.allows(fleet, choice))
    }

    /// Whether a choice replaces one from which its node had derived something, but no longer did.
    pub(super) fn is_retry(&self, choice: usize) -> bool {
        let (past, Change { key, before, after, .. }) = (self.past, &self.past.changes[choice]);
        let mut readers = readers(&past.model.program, key);
        readers.retain(|it| past.model.program.table(&it.table).kind == Kind::Derived);
        let works = |moment| {
            let (with, without) = (past.at(moment), past.with(moment, [&(key.clone(), None)]));
            readers.iter().any(|it| with.select(it).len() > without.select(it).len())
        };
        let is_idle = readers.iter().all(|it| past.at(choice).select(it).is_empty());
        let made = past.changes[..choice].iter().rposition(|it| it.key == *key);
        let made = made.filter(|_| is_idle && before.is_some() && after.is_some());
        made.is_some_and(|made| past.rests(&(made + 1..choice)).into_iter().any(works))
    }

    /// Each root cause is marked as untested, matters itself, or bears on the grounds of a choice that does.
    pub(super) fn names_only(&self, kind: &'static str, matters: impl Fn(usize) -> bool) -> Ruling {
        let past = self.past;
        let mut idle = self.unmarked().filter(|it| !it.change.is_some_and(&matters)).collect_vec();
        let mut choices = Vec::new();
        for at in (0..past.end()).rev().filter(|&at| past.is_choice(&past.changes[at].key)) {
            let has_earlier = idle.iter().any(|it| it.change.is_some_and(|it| it < at));
            if has_earlier && (matters(at) || choices.iter().any(|&to| self.is_ground(at, to))) {
                idle.retain(|it| !it.change.is_some_and(|it| self.is_ground(it, at)));
                choices.push(at);
            }
        }
        forbid(kind, idle.first().map(|it| it.show()))
    }

    /// Whether a change bears on what allows a later choice or the one that it ends, or on what the
    /// latter gave at its node. To drop a choice and then make another is to replace it.
    pub(super) fn is_ground(&self, change: usize, choice: usize) -> bool {
        let (past, made) = (self.past, &self.past.changes[choice]);
        let Change { key, before, .. } = made;
        let readers = if before.is_some() { readers(&past.model.program, key) } else { Vec::new() };
        let grounds = |fleet: &Fleet| {
            let results = readers.iter().map(|it| fleet.select(it)).collect_vec();
            ([made.undone(), made.done()].map(|it| past.allows(fleet, &it)), results)
        };
        let reach = past.reach(readers.iter().cloned().chain([key.pattern()]));
        let is_the_one_before =
            past.changes[..choice].iter().rposition(|it| it.key == *key) == Some(change);
        // Only the log has a result that came and went before the fleet had settled.
        let undid_its_result = |reader: &Pattern| {
            let mut logged = self.played.logged(reader);
            logged.retain(|it| past.last_by(it.0) == Some(change));
            matches!(logged[..], [(_, Some(_)), .., (_, None)])
        };
        is_the_one_before && (before.is_none() || readers.iter().any(undid_its_result))
            || self.ended_grounds(change, choice)
            || change < choice
                && past.can_alter(change, &(past.episode(change).start..choice), &reach, grounds)
    }
}
