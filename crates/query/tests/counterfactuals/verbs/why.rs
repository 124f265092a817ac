//! `why` names each change without which the new value would not hold, and no other.

use itertools::Itertools;

use super::{Hearing, Ruling, forbid, require, row, time};
use crate::model::Fleet;
use crate::past::{Change, Span};
use crate::reach::readers;
use crate::syntax::Kind;

impl Hearing<'_> {
    pub fn why(&self) -> Ruling {
        let past = self.past;
        let turn = past.last_turn(&self.searched(), |fleet| self.value(fleet));
        let Some(burst) = self.answer.bursts.iter().flatten().next() else {
            return forbid("misses the last burst", turn.map(|turn| past.show(turn.start)));
        };
        let episode = past.episode(past.last_by(time(&burst.to)).unwrap_or(0));
        let later = turn.as_ref().filter(|turn| turn.start >= episode.end);
        forbid("misses the last burst", later.map(|turn| past.show(turn.start)))?;
        let right = [episode.start, episode.end].map(|moment| self.value_at(moment));
        let said = [&burst.before, &burst.after].map(|tuple| tuple.as_deref().map(row));
        require(said == right, "has a wrong value", format!("they are {right:?}"))?;
        // A window with no change has only renewals to show.
        if self.is_about_a_renewal() && turn.is_none() {
            return Ok(());
        }

        if self.differs_across(&self.window) {
            self.explains_difference(&self.window)?;
            let first = self.named().next().filter(|&it| !self.made_difference(it, &self.window));
            let first = first.filter(|_| !self.has_choice(&self.window));
            forbid("does not begin with the window's difference", first.map(|it| past.show(it)))?;
        } else if self.differs_across(&episode) {
            self.explains_difference(&episode)?;
        } else {
            self.explains_both_ends(&episode)?;
        }
        self.follows_choices()?;
        let bursts = self.answer.bursts.iter().flatten();
        let spans = bursts.filter_map(|it| past.last_by(time(&it.to))).map(|it| past.episode(it));
        let spans = spans.chain([self.window.clone()]).collect_vec();
        let around = |change| spans.iter().filter(move |span| span.contains(&change));
        self.names_only("names a bystander", |it| {
            around(it).any(|span| past.bears_on(it, span, &self.question.pattern))
        })?;
        self.names_only("names a change that was undone", |it| {
            around(it).any(|span| {
                let change = &past.changes[it];
                let is_net = past.differs(span, &change.key);
                let is_repair = past.as_at(span.end, &change.key) == change.done()
                    && self.value(&past.with(span.end, [&change.undone()]))
                        != self.value_at(span.end);
                is_net || is_repair || !self.differs_across(span) || self.has_choice(span)
            })
        })
    }

    /// A choice that ends another leads on to what ended the old one's grounds, or else its results.
    pub(super) fn follows_choices(&self) -> Ruling {
        let past = self.past;
        let is_decisive = |&at: &usize| {
            let undone = [past.changes[at].undone()];
            let stands = past.last_of(&undone[0].0) == Some(at);
            self.value_at(at) != self.value_at(at + 1)
                || stands
                    && self.value(&past.with(past.end(), &undone)) != self.value_at(past.end())
        };
        for choice in
            self.named().filter(|&it| past.is_choice(&past.changes[it].key)).filter(is_decisive)
        {
            let old = past.changes[choice].undone();
            let (has_grounds, reach) =
                (|fleet: &Fleet| past.allows(fleet, &old), past.reach([old.0.pattern()]));
            let mut earlier =
                self.named().filter(|&it| it < choice && past.changes[it].key != old.0);
            if !has_grounds(&past.at(choice)) {
                let ended_them = |it| {
                    it < choice
                        && past.can_alter(
                            it,
                            &(past.episode(it).start..choice),
                            &reach,
                            has_grounds,
                        )
                };
                require(
                    self.named().any(ended_them),
                    "omits what ended a choice's grounds",
                    past.show(choice),
                )?;
            } else if self.is_retry(choice) {
                let is_named = earlier.any(|it| self.is_ground(it, choice));
                require(is_named, "omits what ended an attempt", past.show(choice))?;
            }
        }
        Ok(())
    }

    /// Whether a choice replaces one from which its node had derived something, but no longer did.
    fn is_retry(&self, choice: usize) -> bool {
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

    /// Each root cause matters itself, or bears on the grounds of a choice that does.
    pub(super) fn names_only(&self, kind: &'static str, matters: impl Fn(usize) -> bool) -> Ruling {
        let past = self.past;
        let mut idle =
            self.causes.iter().filter(|it| !it.change.is_some_and(&matters)).collect_vec();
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
    /// latter gave at its node.
    pub(super) fn is_ground(&self, change: usize, choice: usize) -> bool {
        let (past, made) = (self.past, &self.past.changes[choice]);
        let Change { key, before, .. } = made;
        let readers = if before.is_some() { readers(&past.model.program, key) } else { Vec::new() };
        let grounds = |fleet: &Fleet| {
            let results = readers.iter().map(|it| fleet.select(it)).collect_vec();
            ([made.undone(), made.done()].map(|it| past.allows(fleet, &it)), results)
        };
        let reach = past.reach(readers.iter().cloned().chain([key.pattern()]));
        change < choice
            && past.can_alter(change, &(past.episode(change).start..choice), &reach, grounds)
    }

    fn explains_difference(&self, span: &Span) -> Ruling {
        let (past, new) = (self.past, self.value_at(span.end));
        let named = self.named().filter(|it| span.contains(it)).map(|it| &past.changes[it]);
        let gives_new = |edit| self.value(&past.with(span.end, [&edit])) == new;
        let is_named = |key| named.clone().any(|it| it.key == key && gives_new(it.done()));
        let mut needed = past.keys(span).filter(|key| !gives_new(past.as_at(span.start, key)));
        let omitted = needed.find(|&key| !is_named(key.clone()));
        let omitted = omitted.map(|key| crate::facts::show(&past.as_at(span.end, key)));
        forbid("omits a change that the new value needs", omitted)?;

        let edits = named.map(|change| past.as_at(span.end, &change.key)).collect_vec();
        let given = self.value(&past.with(span.start, &edits));
        require(
            given == new,
            "names too little to give the new value",
            format!("they give {given:?}"),
        )
    }

    /// If a key left its value and came back to it, both have a cause.
    fn explains_both_ends(&self, episode: &Span) -> Ruling {
        let (mut away, usual) = (self.past.rests(episode), self.value_at(episode.start));
        away.retain(|&rest| self.value_at(rest) != usual);
        let (Some(&first), Some(&last)) = (away.first(), away.last()) else { return Ok(()) };
        let detail = format!("meanwhile it was {:?}", self.value_at(first));
        // Asked about an instant, a key that came and went is simply gone.
        let is_asked = self.question.has_window || usual.is_some();
        require(
            !is_asked || self.named().any(|it| it < last),
            "omits what began a spell",
            &detail,
        )?;
        require(self.named().any(|it| it >= first), "omits what ended a spell", detail)
    }

    fn made_difference(&self, change: usize, span: &Span) -> bool {
        span.contains(&change)
            && self.past.differs(span, &self.past.changes[change].key)
            && self.past.bears_on(change, span, &self.question.pattern)
    }

    fn differs_across(&self, span: &Span) -> bool {
        self.value_at(span.start) != self.value_at(span.end)
    }

    fn has_choice(&self, span: &Span) -> bool {
        self.past.keys(span).any(|key| self.past.is_choice(key))
    }
}
