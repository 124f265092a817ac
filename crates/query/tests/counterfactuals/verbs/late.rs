//! `why-late` accounts for the whole time, and gives each wait to whoever could have ended it.

use inquest_check::Answer;
use inquest_check::answer::{Wait, WaitKind};
use inquest_roster::Time;
use itertools::Itertools;

use super::{Hearing, Ruling, forbid, require, screen, time};
use crate::events::CUT;
use crate::facts::Key;
use crate::model::Fleet;
use crate::syntax::{Row, node_number};

/// The ticks and hops of one round take less than this, and every wait of a story takes more.
const SLACK_MS: u64 = 150;

impl Hearing<'_> {
    pub fn why_late(&self) -> Ruling {
        let past = self.past;
        let logged = self.played.logged(&self.question.pattern);
        let last = logged.into_iter().dedup_by(|one, other| one.1 == other.1).last();
        let Some((end, _)) = last.filter(|last| !self.question.has_window || last.0 >= self.from)
        else {
            let is_honest = self.answer.root.is_none() || self.is_about_a_renewal();
            return require(is_honest, "explains a change that never was", "");
        };
        let round = past.round(past.last_by(end).expect("a change has a cause"));
        let is_named = self.named().any(|it| round.contains(&it));
        require(is_named, "omits what set the change off", past.show(round.start))?;

        let start =
            self.waits().map(|wait| time(&wait.from)).chain([past.changes[round.start].time]);
        let start = start.min().unwrap_or(end);
        self.accounts_for("leaves time out", start, end, |_| true)?;
        let (total, whole) = (total_ms(self.answer), end.ms_since(start));
        require(total <= whole + SLACK_MS, "counts time twice", format!("{total} of {whole} ms"))?;
        self.waits().filter(|wait| wait.ms > SLACK_MS).try_for_each(|wait| self.could_end(wait))?;
        if round.len() == 1 && self.value_at(round.start) != self.value_at(round.end) {
            self.has_wait_for_choice(round.start)?;
            self.has_wait_for_block(round.start)?;
            self.invents_no_hold(round.start)?;
        }
        self.follows_choices()?;
        self.names_only("names a bystander", |it| {
            let span = past.episode(it).start..round.end;
            it < round.end && past.bears_on(it, &span, &self.question.pattern)
                || round.contains(&it) && self.may_have_stirred(it)
        })?;
        self.admits_gaps()
    }

    fn could_end(&self, wait: &Wait) -> Ruling {
        let (past, node, from) = (self.past, node_number(&wait.node), time(&wait.from));
        let (to, detail) = (from.plus_ms(wait.ms), format!("{} ms at {}", wait.ms, wait.node));
        if wait.kind == WaitKind::Reset {
            let is_mended = past.changes.iter().any(|it| {
                (&*it.key.table, &it.after) == (CUT, &None)
                    && it.id.starts_with(&format!("{}@", wait.node))
                    && (from..=to).contains(&it.time)
            });
            return require(is_mended, "blames a link that was up", detail);
        }
        let passing = [WaitKind::InFlight, WaitKind::Unsent, WaitKind::Queued];
        if passing.contains(&wait.kind) {
            let woke = |at: Time| at.0.abs_diff(to.0) <= SLACK_MS;
            let was_paused = past.pauses.iter().any(|&(it, at)| Some(it) == node && woke(at));
            return require(was_paused, "blames a node that was prompt", detail);
        }
        let ended_by = past.changes.iter().find(|change| change.id == wait.vertex);
        let Some(choice) =
            ended_by.filter(|_| wait.kind == WaitKind::Choice && wait.peer.is_none())
        else {
            return Ok(());
        };
        let during =
            past.since(from.plus_ms(SLACK_MS)).start..past.since(to.minus_ms(SLACK_MS)).start;
        let could_act = past.rests(&during).into_iter().all(|rest| {
            let mut later = past.changes[rest..].iter().filter(|it| it.key == choice.key);
            later.any(|it| it.time <= choice.time && past.allows(&past.at(rest), &it.done()))
        });
        require(
            could_act && node == Some(choice.key.node),
            "blames an application that could not act",
            detail,
        )
    }

    /// The application has the time since the last thing that could have prompted its choice.
    fn has_wait_for_choice(&self, at: usize) -> Ruling {
        let (past, choice) = (self.past, &self.past.changes[at]);
        if !past.is_choice(&choice.key) || choice.after.is_none() {
            return Ok(());
        }
        let prompts = |&it: &usize| {
            past.changes[it].key == choice.key
                || self.is_ground(it, at)
                || past.bears_on(it, &past.round(it), &self.question.pattern)
        };
        // An application that merely thinks again kept nothing waiting.
        let is_news = |&it: &usize| {
            let allowed = |edit| [it, at].map(|moment| past.allows(&past.at(moment), &edit));
            let has_turned = allowed(choice.done()) == [false, true]
                || allowed(choice.undone()) == [true, false];
            past.changes[it].key != choice.key && (has_turned || self.is_retry(at))
        };
        let Some(prompt) = (0..at).rfind(prompts).filter(is_news) else { return Ok(()) };
        let (start, kind) = (self.settled_after(prompt), "omits the wait for a choice");
        self.accounts_for(kind, start, choice.time, |wait| wait.kind == WaitKind::Choice)
    }

    /// Nothing is held up while it lacks an input of its own node that has yet to be given at all.
    fn invents_no_hold(&self, at: usize) -> Ruling {
        let past = self.past;
        let is_last = |it: &&Wait| time(&it.from).plus_ms(it.ms) == past.changes[at].time;
        let hold = self.waits().filter(|it| it.kind == WaitKind::Held).find(is_last);
        let root = self.answer.vertices.iter().find(|it| Some(&it.id) == self.answer.root.as_ref());
        let Some((hold, root)) = hold.zip(root) else { return Ok(()) };
        let is_lacking = |&it: &usize| {
            let change = &past.changes[it];
            root.causes.contains(&change.id)
                && past.changes[..it].iter().all(|it| it.key.table != change.key.table)
                && self.value(&past.with(at + 1, [&change.undone()])).is_none()
        };
        let lacking = (past.since(time(&hold.from).plus_ms(SLACK_MS)).start..at).find(is_lacking);
        forbid("invents a hold", lacking.map(|it| past.show(it)))
    }

    /// If only an input that was then dropped or replaced kept the new value away, that time is its node's.
    fn has_wait_for_block(&self, at: usize) -> Ruling {
        let (past, block, new) = (self.past, &self.past.changes[at], self.value_at(at + 1));
        if block.before.is_none() || new.is_none() || self.value_at(at).is_some() {
            return Ok(());
        }
        // By the manual, neither a value that only comes back nor a fallback is held up.
        let logged = self.played.logged(&self.question.pattern);
        let comes_back = logged.iter().any(|(time, value)| *time < block.time && *value == new);
        let [before, after] = [at, at + 1].map(|moment| past.model.results(&past.at(moment)));
        let beneath = past.model.program.beneath(&self.question.pattern.table);
        let mut before = before.iter().filter(|(key, _)| beneath.contains(&key.table));
        let may_fall_back = |(key, old): (&Key, &Row)| {
            let is_sole = ["free", "renew"].iter().any(|stem| key.table.starts_with(stem));
            !is_sole && after.get(key).is_some_and(|it| it != old)
        };
        if comes_back || before.any(may_fall_back) {
            return Ok(());
        }
        let is_held = |rest| {
            let gives = |fleet: Fleet| self.value(&fleet);
            gives(past.at(rest)).is_none() && gives(past.with(rest, [&block.done()])) == new
        };
        let began =
            past.rounds(&(self.window.start..at)).into_iter().rfind(|it| !it.clone().all(is_held));
        let Some(began) = began.filter(|it| !past.keys(&(it.start..at)).contains(&block.key))
        else {
            return Ok(());
        };
        let (start, kind) = (self.settled_after(began.end - 1), "omits the wait behind a block");
        self.accounts_for(kind, start, block.time, |it| {
            block.id.starts_with(&format!("{}@", it.node))
        })
    }

    /// With a log out of reach, a shorter time is only a lower bound.
    fn admits_gaps(&self) -> Ruling {
        let mut others = (0..self.past.model.nodes).filter(|&it| it != self.question.pattern.node);
        let hidden = others.find(|&node| {
            let partial = self.played.ask_without(self.question, node);
            let is_short = (1..total_ms(self.answer)).contains(&total_ms(&partial));
            is_short && !screen(&partial).contains("at least")
        });
        forbid("does not say \"at least\" behind a gap", hidden.map(|it| format!("without r-{it}")))
    }

    fn accounts_for(
        &self,
        kind: &'static str,
        from: Time,
        to: Time,
        counts: impl Fn(&Wait) -> bool,
    ) -> Ruling {
        let overlap = |wait: &Wait| {
            let start = time(&wait.from);
            start.plus_ms(wait.ms).min(to).0.saturating_sub(start.max(from).0)
        };
        let covered: u64 = self.waits().filter(|wait| counts(wait)).map(overlap).sum();
        let whole = to.0.saturating_sub(from.0);
        require(
            covered + SLACK_MS >= whole,
            kind,
            format!("{covered} of the {whole} ms from {from}"),
        )
    }

    /// When every node had heard of a change.
    fn settled_after(&self, change: usize) -> Time {
        let (past, round) = (self.past, self.past.round(change));
        let mut wakings = past.pauses.iter().map(|&(_, woke)| woke);
        let woke = wakings.rfind(|&woke| past.last_by(woke.minus_ms(1)) == Some(round.end - 1));
        woke.unwrap_or(past.changes[round.end - 1].time)
    }

    fn waits(&self) -> impl Iterator<Item = &Wait> {
        self.answer.waits.iter().flatten()
    }
}

fn total_ms(answer: &Answer) -> u64 {
    answer.waits.iter().flatten().map(|wait| wait.ms).sum()
}
