//! Asks every question about the first key of a story, and holds the answers to what the system did.
//!
//! `docs/causes.md` says what a cause is. A wrong one is a mistake here even if it is marked as untested.

use std::collections::BTreeSet;

use inquest_check::answer::{Outcome, Vertex, WaitKind};
use inquest_check::{Answer, Subject};
use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;
use itertools::Itertools;

use super::run::{Change, Run, Write};
use super::story::Story;
use super::system::{Cell, KEYS, Kind, VALUES};
use crate::stage::id;
use crate::verbs::{Mistake, screen};

type Ruling = Result<(), Mistake>;

/// An answer without a mistake.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grade {
    Right,
    /// It is right, but says of a cause that it is untested.
    Marked,
    /// It needs what a feed has missed, and says so.
    Partial,
}

impl Story {
    pub fn judge(&self) -> Vec<Result<Grade, Mistake>> {
        let (mut rulings, (from, to)) = (Vec::new(), self.window);
        for &(node, rule) in &self.system.copies {
            let cell = &self.system.rules[rule].head.at(node, KEYS[0]);
            let values = VALUES.map(Some).into_iter().filter(|_| cell.table.0 == Kind::Row);
            for value in values.chain([None]).filter(|&it| !matches(it, self.run.value(cell))) {
                let verb = |node, pattern| Subject::WhyNot { node, pattern };
                rulings.push(self.hear(verb, cell, value, to, |it| self.why_not(cell, value, it)));
            }
            let Some(last) = self.run.last(cell) else { continue };
            if self.run.value(cell).is_some() {
                let verb = |node, pattern| Subject::WhyStill { node, pattern };
                rulings.push(self.hear(verb, cell, None, to, |it| self.why_still(cell, it)));
            }
            let verb = |node, pattern| Subject::Why { node, pattern, change: None };
            rulings.push(self.hear(verb, cell, None, to, |it| self.why(last, it)));
            if self.run.changes[last].write >= self.first {
                let verb = |node, pattern| Subject::Burst { node, pattern };
                rulings.push(self.hear(verb, cell, None, from, |it| self.why_since(last, it)));
                let verb = |node, pattern| Subject::WhyLate { node, pattern };
                rulings.push(self.hear(verb, cell, None, from, |it| self.why_late(last, it)));
            }
        }
        for cell in self.writes[self.system.inputs.len()..].iter().map(|it| &it.0).unique() {
            let verb = |node, pattern| Subject::Effects { node, pattern: Some(pattern) };
            rulings.push(self.hear(verb, cell, None, to, |it| self.effects(cell, it)));
        }
        rulings
    }

    fn hear(
        &self,
        verb: impl Fn(NodeId, Pattern) -> Subject,
        cell: &Cell,
        value: Option<usize>,
        from: Time,
        judge: impl Fn(&Answer) -> Ruling,
    ) -> Result<Grade, Mistake> {
        let subject = verb(id(cell.node), self.lab.stage.pattern(&cell.show(value)));
        let is_stay = matches!(subject, Subject::WhyStill { .. });
        let answer = self.lab.ask_about(subject, from, self.window.1);
        let is_marked = |id: &str| answer.vertices.iter().any(|it| it.id == id && it.is_untested());
        self.grade(&answer, is_stay, judge).map_err(|it| {
            let mark = if it.detail.split(' ').all(is_marked) { "untested: " } else { "" };
            let detail = format!("{mark}{}\n{}\n{}", it.detail, self.text(), screen(&answer));
            Mistake { detail, ..it }
        })
    }

    fn grade(
        &self,
        answer: &Answer,
        is_stay: bool,
        judge: impl Fn(&Answer) -> Ruling,
    ) -> Result<Grade, Mistake> {
        let is_tested =
            |id: &&String| answer.vertices.iter().any(|it| it.id == **id && !it.is_untested());
        // No tick matters, but without its clock a tuple would go.
        let is_ground = |id: &String| {
            is_stay
                && answer.vertices.iter().any(|it| it.id == *id && it.tuple.starts_with("clock"))
        };
        let is_noise = |id: &String| {
            id.contains('@') && self.logged.iter().all(|it| it.1 != *id) && !is_ground(id)
        };
        let blind = self.blindness.as_ref().map(|it| format!("r-{}", it.node));
        if !answer.missing.is_empty()
            && answer.missing.iter().all(|it| Some(&it.node) == blind.as_ref())
        {
            let mut tested = answer.root_causes.iter().filter(is_tested);
            require(!tested.any(is_noise), "a harmless change is a tested cause")?;
            require(answer.faults.is_empty(), "a partial answer names a node")?;
            // It may omit anything, but what it calls tested must be right. Each verb looks for bystanders first.
            let mut claims = answer.clone();
            claims.root_causes.retain(|id| is_tested(&id));
            claims.vertices.retain(|it| !(answer.root_causes.is_empty() && it.is_untested()));
            judge(&claims)
                .or_else(|it| if it.kind.ends_with("bystander") { Err(it) } else { Ok(()) })?;
            return Ok(Grade::Partial);
        }
        require(!answer.root_causes.iter().any(is_noise), "a harmless change is a cause")?;
        let is_whole = answer.is_clean()
            && self.numbers(answer.unexplained.iter()).into_iter().all(|it| self.was_frozen(it))
            && !answer.more_waits;
        require(is_whole, "an answer is partial")?;
        judge(answer)?;
        let is_marked = answer.vertices.iter().any(|it| it.is_untested());
        Ok(if is_marked { Grade::Marked } else { Grade::Right })
    }

    /// The change that an answer is about. A partial one may lack the `last`.
    fn explained(&self, last: usize, answer: &Answer) -> usize {
        let root = self.numbers(answer.root.iter()).pop_first();
        root.filter(|_| !answer.complete).unwrap_or(last)
    }

    fn why(&self, last: usize, answer: &Answer) -> Ruling {
        let last = self.explained(last, answer);
        let trail = self.run.reach([last], |it| it.trigger);
        let idle = self.named(answer).into_iter().filter(|it| Some(it) != trail.first());
        self.none(idle, "why names a bystander")?;
        let trigger =
            |id: &&String| answer.vertices.iter().find(|it| it.id == **id)?.trigger.as_ref();
        let shown = self.numbers(std::iter::successors(answer.root.as_ref(), trigger));
        require(shown == trail, "why has another trail")?;
        require(self.named(answer).iter().eq(trail.first()), "why has another cause")
    }

    /// It must name each input without whose changes the key would not have got its new value.
    fn why_since(&self, last: usize, answer: &Answer) -> Ruling {
        let last = self.explained(last, answer);
        let (Change { cell, value, write, .. }, changes) =
            (&self.run.changes[last], &self.run.changes);
        let [start, end] =
            [self.first, write + 1].map(|count| Run::of(&self.system, &self.writes[..count]));
        let without = |input: &Cell| {
            let kept = |(number, it): (usize, &Write)| match number >= self.first && it.0 == *input
            {
                true => (input.clone(), start.value(input)),
                false => it.clone(),
            };
            Run::of(
                &self.system,
                &self.writes[..=*write].iter().enumerate().map(kept).collect_vec(),
            )
        };
        let (named, read) = (self.named(answer), self.run.reach([last], |it| it.read.clone()));
        let needed = read.iter().copied().filter(|&it| {
            let Change { cell: input, trigger, .. } = &changes[it];
            trigger.is_none()
                && start.value(cell) != *value
                && start.value(input) != changes[it].value
                && without(input).value(cell) != *value
        });
        let is_named = |&it: &usize| named.iter().any(|&own| changes[own].cell == changes[it].cell);
        let course = |run: &Run| {
            let own = run.changes.iter().filter(|it| it.cell == *cell);
            own.map(|it| (it.write, it.value)).collect_vec()
        };
        let own = changes.iter().positions(|it| it.cell == *cell);
        let led = self.run.reach(own, |it| it.trigger.into_iter().chain(it.due_by));
        // No rule says whether what keeps a ban away now would have ended it too, so that is a fair guess.
        let lifts = read.iter().copied().filter(|&it| changes[it].value.is_none());
        let has_lifted = |it: usize, lift: usize| {
            let until = self.writes[..=changes[lift].write].iter().enumerate();
            let others = until.filter(|(write, _)| *write != changes[it].write).map(|it| it.1);
            self.run.reach([lift], |it| it.trigger).contains(&it)
                && Run::of(&self.system, others).value(&changes[lift].cell).is_some()
        };
        let is_marked_lift = |it: usize| {
            lifts.clone().any(|lift| has_lifted(it, lift))
                && answer
                    .vertices
                    .iter()
                    .any(|own| own.id == self.logged[it].1 && own.is_untested())
        };
        let is_idle = |&it: &usize| {
            let is_route = changes[it].cell.table.0 == Kind::Source && read.contains(&it);
            let Change { cell: input, before, write: own, .. } = &changes[it];
            let mut writes = self.writes[..=*write].to_vec();
            writes.get_mut(*own).into_iter().for_each(|it| it.1 = *before);
            // At the window's end it may be undone alone, or with the input's other changes.
            let mut undoings =
                [*before, start.value(input)].map(|old| (input.clone(), old)).into_iter();
            let changes_it = Run::of(&self.system, &writes).value(cell) != *value
                || undoings.any(|it| {
                    Run::of(&self.system, self.writes.iter().chain([&it])).value(cell) != *value
                });
            let is_needed = *own >= self.first && changes_it;
            !led.contains(&it)
                && !is_marked_lift(it)
                && !is_route
                && !is_needed
                && course(&without(input)) == course(&end)
        };
        self.none(named.iter().copied().filter(is_idle), "why --from names a bystander")?;
        self.none(needed.filter(|it| !is_named(it)), "why --from omits a cause")
    }

    /// It must name each gate or limit whose last change alone keeps the tuple away.
    fn why_not(&self, cell: &Cell, asked: Option<usize>, answer: &Answer) -> Ruling {
        if !answer.complete && answer.outcome == Some(Outcome::Happened) {
            return self.why(0, answer);
        }
        let (changes, named) = (&self.run.changes, self.named(answer));
        let undone = |it: usize| {
            let undoing = (changes[it].cell.clone(), changes[it].before);
            Run::of(&self.system, self.writes.iter().chain([&undoing]))
        };
        let is_cure = |&it: &usize| matches(asked, undone(it).value(cell));
        // A ban is named with what set it off. All that holds it up is a matter for `--gone`.
        let shown = self.numbers(answer.vertices.iter().map(|it| &it.id));
        let upholds_a_ban = |it: usize| {
            let (kind, run) = (changes[it].cell.table.0, undone(it));
            let mut bans =
                shown.iter().map(|&it| &changes[it].cell).filter(|it| it.table.0 == Kind::Mark);
            (!Kind::GATES.contains(&kind) || kind.is_open(changes[it].value))
                && bans.any(|ban| self.run.value(ban).is_some() && run.value(ban).is_none())
        };
        let settings = self.system.inputs.iter().map(|it| &it.0);
        let settings = settings.filter(|it| !matches!(it.table.0, Kind::Source));
        let cures = settings.filter_map(|it| self.run.last(it)).filter(is_cure).collect_vec();
        let omitted =
            cures.iter().copied().filter(|&it| !named.contains(&it) && !upholds_a_ban(it));
        // A change with which the tuple has stood does not keep it away alone.
        let came = changes.iter().rposition(|it| it.cell == *cell && matches(asked, it.value));
        let gates = self
            .system
            .inputs
            .iter()
            .map(|it| &it.0)
            .filter(|it| Kind::GATES.contains(&it.table.0));
        let closed = gates.filter(|it| !it.table.0.is_open(self.run.value(it))).exactly_one();
        let awaits_last_write =
            closed.is_ok_and(|gate| cures.iter().any(|&it| changes[it].cell == *gate));
        let is_idle = |&it: &usize| {
            let (input, kind) = (&changes[it].cell, changes[it].cell.table.0);
            let last = changes.iter().filter_map(|it| self.run.last(&it.cell));
            let has_trace =
                self.run.reach(last, |it| it.trigger.into_iter().chain(it.due_by)).contains(&it);
            let is_stale = self.run.last(input) != Some(it) && (!has_trace || awaits_last_write);
            let took_it = matches(asked, changes[it].before) && !matches(asked, changes[it].value);
            let is_open = Kind::GATES.contains(&kind) && kind.is_open(self.run.value(input));
            input.key == Some(KEYS[1]) || is_stale && !took_it || is_open && !self.has_bans()
        };
        self.none(named.iter().copied().filter(is_idle), "why-not names a bystander")?;
        self.none(omitted.filter(|&it| Some(it) > came), "why-not omits an obstacle")?;
        let is_absent = !matches!(answer.outcome, Some(Outcome::Happened | Outcome::Unknown));
        require(is_absent && !answer.root_causes.is_empty(), "why-not has no outcome")?;
        require(answer.outcome != Some(Outcome::SentNotReceived), "why-not blames a sound link")
    }

    /// Each cause must be a copy that a gate has frozen, or an input without which the tuple would go.
    fn why_still(&self, cell: &Cell, answer: &Answer) -> Ruling {
        let (changes, named) = (&self.run.changes, self.named(answer));
        let is_frozen =
            |&it: &usize| self.run.last(&changes[it].cell) == Some(it) && self.was_frozen(it);
        let shown = self.numbers(answer.vertices.iter().map(|it| &it.id));
        let is_idle = |it: &usize| {
            let without = (changes[*it].cell.clone(), None);
            match changes[*it].trigger {
                Some(_) => !is_frozen(it),
                None if self.run.last(&without.0) != Some(*it) => true,
                None => {
                    let thawed = self.system.thawed();
                    let stays = Run::of(&thawed, self.writes.iter().chain([&without])).value(cell);
                    stays.is_some() && !shown.iter().any(is_frozen)
                }
            }
        };
        self.none(named.iter().copied().filter(is_idle), "--gone names a bystander")?;
        let has_stayed = !matches!(
            answer.outcome,
            Some(Outcome::Happened | Outcome::NeverHeld | Outcome::Unknown)
        );
        require(has_stayed && !named.is_empty(), "--gone has no outcome")
    }

    /// The waits must reach back to the write that made it due, and no further than one that it read.
    fn why_late(&self, last: usize, answer: &Answer) -> Ruling {
        let waits = answer.waits.as_deref().unwrap_or_default();
        let longest_ms = self.max_delay_ms * (KEYS.len() * self.system.copies.len()) as u64;
        let is_true = waits.iter().all(|it| it.kind == WaitKind::Held || it.ms <= longest_ms + 30);
        require(is_true, "why-late takes a hold for a delay")?;
        let began = self.logged[last].0.minus_ms(waits.iter().map(|it| it.ms).sum());
        let due = self.run.reach([last], |it| it.due_by);
        let lost =
            due.iter().copied().filter(|&it| (self.window.0..began).contains(&self.logged[it].0));
        self.none(lost, "why-late omits a wait")?;
        let read =
            self.run.reach([last], |it| it.read.iter().copied().chain(it.due_by).collect_vec());
        let read = read.into_iter().map(|it| &self.run.changes[it].cell).collect_vec();
        let mut changes = self.run.changes.iter().zip(&self.logged);
        let first = changes.find(|(_, logged)| logged.0 == began).map(|it| it.0);
        let is_write = first.is_some_and(|it| it.trigger.is_none() && read.contains(&&it.cell));
        require(is_write, "why-late begins with no cause")
    }

    /// It must list what a write set off or made due, and nothing that does not rest on it.
    fn effects(&self, input: &Cell, answer: &Answer) -> Ruling {
        let write = self.explained(self.run.last(input).unwrap(), answer);
        let listed = self.numbers(answer.vertices.iter().map(|it| &it.id));
        let follows = |&it: &usize| {
            self.run.reach([it], |it| it.trigger.into_iter().chain(it.due_by)).contains(&write)
        };
        let omitted = (write..self.logged.len()).filter(follows).filter(|it| !listed.contains(it));
        let links = |it: &Change| it.read.iter().copied().chain(it.due_by).collect_vec();
        let is_apart = |&it: &usize| !self.run.reach([it], links).contains(&write);
        self.none(listed.iter().copied().filter(is_apart), "effects lists a bystander")?;
        self.none(omitted, "effects omits a change")
    }

    /// Whether a copy stood behind a closed gate, so that its rule did not give it.
    fn was_frozen(&self, copy: usize) -> bool {
        let Change { cell, .. } = &self.run.changes[copy];
        let rule = &self.system.rules[cell.table.1];
        let mut meanwhile = self.run.changes[copy + 1..].iter().take_while(|it| it.cell != *cell);
        let closes = |Change { cell: gate, value, .. }: &Change| {
            gate.node == cell.node
                && rule.gates.contains(&gate.table)
                && !gate.table.0.is_open(*value)
        };
        rule.freezes && meanwhile.any(closes)
    }

    fn has_bans(&self) -> bool {
        self.system.rules.iter().any(|it| it.ban.is_some())
    }

    fn named(&self, answer: &Answer) -> BTreeSet<usize> {
        self.numbers(answer.root_causes.iter())
    }

    fn numbers<'a>(&self, ids: impl Iterator<Item = &'a String>) -> BTreeSet<usize> {
        ids.filter_map(|id| self.logged.iter().position(|it| it.1 == *id)).collect()
    }

    fn none(&self, changes: impl Iterator<Item = usize>, kind: &'static str) -> Ruling {
        let detail = changes.map(|it| &self.logged[it].1).join(" ");
        if detail.is_empty() { Ok(()) } else { Err(Mistake { kind, detail }) }
    }
}

fn matches(asked: Option<usize>, value: Option<usize>) -> bool {
    value.is_some() && (asked.is_none() || asked == value)
}

fn require(is_so: bool, kind: &'static str) -> Ruling {
    if is_so { Ok(()) } else { Err(Mistake { kind, detail: String::new() }) }
}

/// The answer names, as untested, a change that lifted a ban which another now keeps away.
#[test]
fn only_a_change_that_lifted_a_ban_is_a_fair_guess_and_only_with_its_mark() {
    let story = Story::draw(8_101_886, super::noise::Noise::draw(8_101_886));
    let guessed = story.system.copies.iter().find_map(|&(node, rule)| {
        let cell = story.system.rules[rule].head.at(node, KEYS[0]);
        let last =
            story.run.last(&cell).filter(|&it| story.run.changes[it].write >= story.first)?;
        let subject =
            Subject::Burst { node: id(node), pattern: story.lab.stage.pattern(&cell.show(None)) };
        let answer = story.lab.ask_about(subject, story.window.0, story.window.1);
        let mut unmarked = answer.clone();
        unmarked.vertices.iter_mut().for_each(|it| it.tested = it.tested.and(Some(true)));
        story.why_since(last, &unmarked).is_err().then_some((last, answer, unmarked))
    });
    let (last, answer, unmarked) = guessed.expect("an answer needs its mark");
    let mistake = |answer: &Answer| story.why_since(last, answer).err().map(|it| it.kind);
    assert_eq!(mistake(&answer), None);
    assert_eq!(mistake(&unmarked), Some("why --from names a bystander"));

    let guess = answer.vertices.iter().find(|it| it.is_untested()).unwrap();
    let others = story.run.changes.iter().zip(&story.logged);
    let others = others.filter(|(it, _)| it.trigger.is_none() && it.cell.key == Some(KEYS[1]));
    for (_, (_, id)) in others {
        let mut wider = answer.clone();
        wider.vertices.push(Vertex { id: id.clone(), ..guess.clone() });
        wider.root_causes.push(id.clone());
        assert_eq!(mistake(&wider), Some("why --from names a bystander"), "{id}");
    }
}
