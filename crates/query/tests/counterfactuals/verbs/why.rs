//! `why` names each change without which the new value would not hold, and no other.

use inquest_roster::Time;
use itertools::Itertools;

use super::{Hearing, Ruling, forbid, require, row, time};
use crate::events::CUT;
use crate::facts::{Edit, Key, Pattern, show};
use crate::past::Span;
use crate::play::TICK_MS;
use crate::syntax::Value;

impl Hearing<'_> {
    pub fn why(&self) -> Ruling {
        let past = self.past;
        let turn = past.last_turn(&self.searched(), |fleet| self.value(fleet));
        let Some(burst) = self.answer.bursts.iter().flatten().next() else {
            return forbid("misses the last burst", turn.map(|turn| past.show(turn.start)));
        };
        let last = past.last_by(time(&burst.to)).unwrap_or(0);
        let episode = past.episode(last);
        let later = turn.as_ref().filter(|turn| turn.start >= episode.end);
        forbid("misses the last burst", later.map(|turn| past.show(turn.start)))?;
        let mut right = [episode.start, episode.end].map(|moment| self.value_at(moment));
        // A burst is of one prefix, and another's may have come before it in the same episode.
        if self.question.pattern.address().is_some() {
            right[0] = self.played.value_before(&self.question.pattern, &burst.first);
        }
        let said = [&burst.before, &burst.after].map(|tuple| tuple.as_deref().map(row));
        require(said == right, "has a wrong value", format!("they are {right:?}"))?;
        if let Some(net) = &self.answer.net_change {
            let (said, right) = (net.after.as_deref().map(row), self.value_at(past.end()));
            require(
                said == right,
                "ends the window with a wrong value",
                format!("it is {right:?}"),
            )?;
        }
        // A window with no change has only renewals to show.
        if self.is_about_a_renewal() && turn.is_none() {
            return Ok(());
        }

        // Each prefix of an address has its own bursts, and one can flap beside the lasting change of another.
        let prefixes = past.universe.prefixes_of(&self.question.pattern);
        let root =
            self.answer.vertices.iter().find(|it| it.id == burst.last).map(|it| row(&it.tuple));
        let own = prefixes.iter().find(|it| root.as_ref().is_some_and(|root| it.matches(root)));
        if self.differs_across(&self.window) {
            self.explains_difference(&self.window, last)?;
            let first = self.named().next().filter(|&it| !self.made_difference(it, &self.window));
            let first = first.filter(|_| !self.has_choice(&self.window));
            forbid("does not begin with the window's difference", first.map(|it| past.show(it)))?;
        } else if self.differs_across(&episode) {
            self.explains_difference(&episode, last)?;
        } else {
            self.explains_both_ends(&episode, own)?;
        }
        self.follows_choices()?;
        let bursts = self.answer.bursts.iter().flatten();
        let spans = bursts.filter_map(|it| past.last_by(time(&it.to))).map(|it| past.episode(it));
        let spans = spans.chain([self.window.clone()]).collect_vec();
        let around = |change| spans.iter().filter(move |span| span.contains(&change));
        let is_flap = own
            .is_some_and(|it| past.at(episode.start).select(it) == past.at(episode.end).select(it));
        if let Some(own) = own {
            let (asked, began) = (&self.question.pattern, past.changes[episode.start].time);
            let is_first = self.played.value_before(own, &burst.first)
                == past.at(episode.start).select(own).pop()
                && self.played.ids_since(own, began).contains(&burst.first);
            require(is_first, "begins a burst elsewhere", format!("{asked} at {}", burst.first))?;
        }
        if self.question.pattern.address().is_some() {
            let shown = self.played.ids_since(&self.question.pattern, Time(0));
            let mut bursts = self.answer.bursts.iter().flatten();
            let hidden = bursts.find(|it| !shown.contains(&it.last));
            forbid(
                "has a burst of a prefix that a longer one hid",
                hidden.map(|it| it.last.clone()),
            )?;
        }
        let is_down_to_a_match = |prefix: &Pattern, span: &Span| {
            let length = |row: &[Value]| row[0].covering(self.question.pattern.address()?);
            let mut matches = past.rests(span).into_iter().map(|it| self.value_at(it));
            matches.any(|it| it.and_then(|it| length(&it)) <= length(&prefix.row()))
        };
        self.names_only("names a bystander", |it| {
            around(it).any(|span| {
                prefixes
                    .iter()
                    .filter(|it| is_down_to_a_match(it, span))
                    .chain([&self.question.pattern])
                    .any(|asked| past.bears_on(it, span, asked))
                    || !self.differs_across(span) && self.may_have_stirred(it)
            })
        })?;
        self.names_only("names a change that was undone", |it| {
            around(it).any(|span| {
                let change = &past.changes[it];
                let is_net = past.differs(span, &change.key);
                let is_repair = past.as_at(span.end, &change.key) == change.done()
                    && self.value(&past.with(span.end, [&change.undone()]))
                        != self.value_at(span.end);
                // A reset cancels out only if it was mended within the burst.
                let was_down =
                    &*change.key.table == CUT && past.given[last + 1].contains_key(&change.key);
                is_net
                    || is_repair
                    || was_down
                    || is_flap && *span == episode
                    || !self.differs_across(span)
                    || self.has_choice(span)
            })
        })
    }

    /// The key has had its value since the change `last`. Later ones are causes only in place of an earlier one.
    fn explains_difference(&self, span: &Span, last: usize) -> Ruling {
        let (past, new) = (self.past, self.value_at(span.end));
        // It may have gone and come again within a tick, unheard of.
        let moved = |&it: &usize| self.value_at(it) != self.value_at(it + 1);
        let last = (last..span.end).rfind(moved).unwrap_or(last);
        let early = span.start..past.round(last).end;
        // A round can go on for several ticks after the burst has ended.
        let ended = self.played.logged(&self.question.pattern).into_iter().map(|it| it.0);
        let ended = ended.filter(|&it| past.last_by(it).is_some_and(|at| early.contains(&at)));
        let raced = ended.fold(past.changes[last].time.plus_ms(TICK_MS), Ord::max);
        let by_then = past.since(raced).start.min(early.end);
        let gives_new = |moment, edits: &[Edit]| self.value(&past.with(moment, edits)) == new;
        let mut undone = Vec::new();
        for edit in past.keys(&early).map(|key| past.as_at(span.start, key)) {
            let more = [&undone[..], &[edit]].concat();
            if gives_new(span.end, &more) {
                undone = more;
            }
        }
        if !gives_new(early.end, &undone) {
            return self.names_a_stand_in(span, &early, &undone);
        }
        let late = self.unmarked().filter_map(|it| it.change).find(|&it| it >= early.end);
        forbid("names a cause that came after its effect", late.map(|it| past.show(it)))?;
        self.names_what_is_needed(span)
            .or_else(|_| self.names_what_is_needed(&early))
            .or_else(|_| self.names_what_is_needed(&(span.start..by_then)))?;
        self.shows_what_is_needed(span)
    }

    /// The causes give the new value without the keys that were `undone`.
    fn names_a_stand_in(&self, span: &Span, early: &Span, undone: &[Edit]) -> Ruling {
        let (past, new) = (self.past, self.value_at(span.end));
        self.names_what_is_needed(span).or_else(|mistake| {
            let named = self.named().filter(|it| span.contains(it)).sorted().map(|it| {
                let end = if early.contains(&it) { early.end } else { span.end };
                past.as_at(end, &past.changes[it].key)
            });
            let edits = named.chain(undone.iter().cloned()).collect_vec();
            let suffice = self.value(&past.with(span.start, &edits)) == new;
            if suffice { self.shows_what_is_needed(span) } else { Err(mistake) }
        })
    }

    /// What only kept the value in place is a vertex.
    fn shows_what_is_needed(&self, span: &Span) -> Ruling {
        let (past, new) = (self.past, self.value_at(span.end));
        let is_shown = |key: &Key| {
            let mut own = past.changes[span.clone()].iter().filter(|it| it.key == *key);
            own.any(|change| {
                self.answer.vertices.iter().any(|it| it.id == change.id)
                    && self.value(&past.with(span.end, [&change.done()])) == new
            })
        };
        let is_needed =
            |key: &Key| self.value(&past.with(span.end, [&past.as_at(span.start, key)])) != new;
        let omitted = past.keys(span).find(|key| is_needed(key) && !is_shown(key));
        forbid("omits what kept the new value", omitted.map(|key| show(&past.as_at(span.end, key))))
    }

    fn names_what_is_needed(&self, span: &Span) -> Ruling {
        let (past, new) = (self.past, self.value_at(span.end));
        let named = self.named().filter(|it| span.contains(it)).map(|it| &past.changes[it]);
        let gives_new = |edit| self.value(&past.with(span.end, [&edit])) == new;
        let is_named = |key| named.clone().any(|it| it.key == key && gives_new(it.done()));
        let mut needed = past.keys(span).filter(|key| !gives_new(past.as_at(span.start, key)));
        let omitted = needed.find(|&key| !is_named(key.clone()));
        let omitted = omitted.map(|key| show(&past.as_at(span.end, key)));
        forbid("omits a change that the new value needs", omitted)?;

        let edits = named.map(|change| past.as_at(span.end, &change.key)).collect_vec();
        let given = self.value(&past.with(span.start, &edits));
        require(
            given == new,
            "names too little to give the new value",
            format!("they give {given:?}"),
        )
    }

    /// If a key left its value and came back to it, both have a cause. For an address, that key is the burst's `own` prefix.
    fn explains_both_ends(&self, episode: &Span, own: Option<&Pattern>) -> Ruling {
        let (mut away, usual) = (self.past.rests(episode), self.value_at(episode.start));
        let differs = |keys, rest| {
            self.past.at(rest).select(keys) != self.past.at(episode.start).select(keys)
        };
        away.retain(|&rest| self.value_at(rest) != usual && own.is_none_or(|it| differs(it, rest)));
        let (Some(&first), Some(&last)) = (away.first(), away.last()) else { return Ok(()) };
        let detail = format!("meanwhile it was {:?}", self.value_at(first));
        // What was undone before an instant is no root cause. It must still be a vertex.
        let is_undone = !self.question.has_window && usual.is_none();
        let is_shown = |it: usize| {
            self.answer.vertices.iter().any(|vertex| vertex.id == self.past.changes[it].id)
        };
        require(
            self.named().any(|it| it < last) || is_undone && (episode.start..last).any(is_shown),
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
