//! The mirror for `effects`: changes that depend on an input, although they do not cite it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashSet;
use inquest_log::Record;
use inquest_lookups::{Course, Period, QUIET_MS, RACE_MS, SETTLED_MS};
use inquest_proof::Id;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Cause, Event, Kind, Pattern, Program, Slice, Tuple};
use itertools::Itertools;

use super::past::{Keys, Past, Unfit};
use super::search::Place;
use super::tested::AroundRoot;
use super::trials::{Change, End, Trials, fingerprint};
use crate::graph::{Graph, KeptTrials};

/// A value that did not last, or outlasted the state in which it came.
struct Passing {
    place: Place,
    key: Tuple,
    stood: RangeInclusive<Time>,
}

/// Keys, by node and bytes.
type Changed = BTreeMap<(NodeId, Vec<u8>), Tuple>;

/// What the trial without an input shows.
#[derive(Default)]
pub(super) struct Undone {
    /// The keys that would have other values.
    changed: Changed,
    /// Whether the input only undid a change.
    is_undoing: bool,
    /// The time of the first change to its own key that it raced, which may have made its removals for it.
    began: Time,
}

#[derive(Default)]
struct Found {
    /// Each with the nearest one through which it depends on the input, which comes before it.
    dependents: Vec<(Place, Place)>,
    /// The values after the input, of the keys that it could affect, that did not last.
    passing: Vec<Passing>,
    /// The removals among those keys that would have come anyway.
    inevitable: Vec<Place>,
    /// The later choices whose rules read a key that it moved, each with the nearest dependent.
    choices: Vec<(Place, Place)>,
}

/// Follows the difference that one input makes. Only the keys that it reaches are read, and
/// messages from elsewhere stay as they were logged.
struct Spread<'a, 'w> {
    graph: &'a mut Graph<'w>,
    past: &'a mut Past<'w>,
    names: &'w Program,
    input: (NodeId, &'a Record),
    /// At a passing moment: the values that are in question, and all keys that those rest on.
    focus: Option<(&'a [&'a Passing], Slice<'w>)>,
    /// Whether its period is the whole quiet time.
    is_whole: bool,
    /// It came to keys that the trial lacked, so that has to run again.
    has_grown: bool,
}

impl Graph<'_> {
    /// The changes of the quiet time around the root whose keys would have other values without it,
    /// at the end of that time or while they stood.
    pub fn add_dependents(&mut self) -> Option<()> {
        let until = self.undoable_root()?.1.time.plus_ms(QUIET_MS).min(self.question.scope.to);
        let mut passing = self.add_dependents_at(until, &[])?;
        // A liar can date the end of a value past any seal.
        passing.retain(|it| *it.stood.end() <= until);
        passing.sort_by_key(|it| *it.stood.end());
        // Each has stood for a while, so a few moments meet them all.
        let mut untried = passing.iter().collect_vec();
        loop {
            untried.retain(|it| !self.has(&Id::Record(it.place.0, it.place.1)));
            let moment = *untried.first()?.stood.end();
            let standing = untried.extract_if(.., |it| it.stood.contains(&moment)).collect_vec();
            self.add_dependents_at(moment, &standing);
        }
    }

    /// Those whose keys would have other values at `until`: all, or those that bear on some `passing`
    /// values or follow from them. Gives the values that had come and gone.
    fn add_dependents_at(&mut self, until: Time, passing: &[&Passing]) -> Option<Vec<Passing>> {
        let root = self.root?;
        let Found { dependents, passing, inevitable, choices } =
            self.find_dependents(until, passing, !passing.is_empty())?;
        self.rule_out(inevitable);
        self.add_waiting();
        let vertex =
            |graph: &Self, (node, at)| graph.index_of(&Id::Record(node, at)).unwrap_or(root);
        let first = self.vertices.len();
        for (place, above) in dependents {
            self.trails.tests.passed.insert(place);
            self.add_dependent(vertex(self, above), place);
        }
        self.check_records(first);
        for (place, above) in choices {
            self.try_indirect(vertex(self, above), place);
        }
        self.add_waiting();
        Some(passing)
    }

    /// What a key rests on under several programs is known only once each node's are, so it starts
    /// again with no focus if it meets a second.
    fn find_dependents(
        &mut self,
        until: Time,
        passing: &[&Passing],
        has_focus: bool,
    ) -> Option<Found> {
        let (root, input) = (self.root?, self.undoable_root()?);
        let program = self.program_at(input.0, input.1.time, Some(root))?;
        let since = input.1.time.minus_ms(QUIET_MS).max(self.question.scope.cutoff());
        let names = &**self.cluster.latest_program();
        let focus = has_focus.then(|| {
            let keys = passing.iter().filter_map(|it| names.pattern_of_key(it.key.key()));
            (passing, Slice::new(&[program], &keys.unique().collect_vec()))
        });
        let effects = (0..self.vertices.len()).filter_map(|at| {
            let record = &self.step_at(at).filter(|it| it.record.time <= until)?.record;
            let tuple = &record.entry.event()?.tuple;
            let bears = focus.as_ref().is_none_or(|(_, slice)| slice.contains(tuple.key()));
            bears.then(|| (self.vertices[at].id.node(), tuple.key_only()))
        });
        let effects = effects.unique().collect();
        let tables = names.tables().iter().filter_map(|it| names.pattern(it.id, &[]).ok());
        let mut past = Past::new(self, root, program, tables.collect(), Period { since, until });
        let (is_whole, has_grown) = (passing.is_empty(), false);
        let found =
            Spread { graph: self, past: &mut past, names, input, focus, is_whole, has_grown }
                .run(effects);
        if has_focus && past.has_other_rules() {
            return self.find_dependents(until, passing, false);
        }
        past.finish(self, found).map_err(|_| self.could_not_rerun()).ok()?
    }
}

impl Undone {
    /// None if the input is not among the changes that the past has read.
    pub fn of<'w>(
        graph: &Graph<'w>,
        past: &Past<'w>,
        input: Place,
    ) -> Result<Option<(Self, Trials<'w>)>, Unfit> {
        let mut trials = past.set_up_from(&[End::Last], usize::MAX)?;
        let Some(change) = trials.changes().iter().position(|it| it.place() == Some(input)) else {
            return Ok(None);
        };
        let changed = trials.differences(&trials.set_of([change]));
        graph.spend(input.0, trials.spent() as usize);
        let changed = changed?.into_iter().map(|(node, key)| ((node, key.key().to_vec()), key));
        let Change { time, is_undoing, .. } = trials.changes()[change];
        let began = (trials.of_its_key(change).map(|it| trials.changes()[it].time))
            .find(|&it| time.ms_since(it) < RACE_MS)
            .unwrap_or(time);
        Ok(Some((Self { changed: changed.collect(), is_undoing, began }, trials)))
    }
}

impl Spread<'_, '_> {
    /// `effects` are the keys that the input is known to have changed.
    fn run(&mut self, effects: Vec<(NodeId, Tuple)>) -> Result<Found, Unfit> {
        for (node, key) in effects {
            for keys in self.readers(node, &key)? {
                self.take_in(keys)?;
            }
        }
        loop {
            if !self.graph.wanted.is_empty() {
                return Err(Unfit::Unread);
            }
            self.has_grown = false;
            let found = self.follow()?;
            if !self.has_grown {
                return Ok(found);
            }
        }
    }

    fn follow(&mut self) -> Result<Found, Unfit> {
        let (node, input) = self.input;
        let (place, tuple) =
            ((node, input.position), &input.entry.event().ok_or(Unfit::Unlike)?.tuple);
        let Undone { ref changed, is_undoing, began } = *self.undo(place)?;
        let mut queue: VecDeque<_> =
            self.readers(node, tuple)?.into_iter().map(|it| (it, place, false)).collect();
        let (mut found, mut seen) = (Found::default(), HashSet::default());
        while let Some((keys, above, is_past_focus)) = queue.pop_front() {
            if !seen.insert((keys.clone(), is_past_focus)) || !self.take_in(keys.clone())? {
                continue;
            }
            let courses = match self.past.courses(self.graph, &keys) {
                Err(Unfit::Unread) => continue,
                courses => courses?,
            };
            // A belief that is pinned to what was logged does not differ, although its send does.
            if let Some(key) =
                keys.1.exact_key().filter(|_| keys.1.is_message() && !keys.1.is_outgoing())
                && let Some(sender) = keys.1.peer()
                && courses.get(key).is_none_or(|it| it.turns.is_empty())
            {
                self.ask_about_link(keys.0, sender)?;
            }
            for (key, course) in courses {
                let is_same = !changed.contains_key(&(keys.0, key.to_vec()));
                let removal = course.turns.last().filter(|turn| is_same && turn.tuple.is_none());
                found.inevitable.extend(removal.map(|turn| (keys.0, turn.position)));
                let stood = course.turns.array_windows().filter(|[turn, next]| {
                    turn.time >= input.time && next.time.ms_since(turn.time) >= SETTLED_MS
                });
                found.passing.extend(stood.map(|[turn, next]| Passing {
                    place: (keys.0, turn.position),
                    key: Tuple::new(key, &[]),
                    stood: turn.time..=next.time.minus_ms(1),
                }));
                if is_same && self.is_whole {
                    found.passing.extend(self.outlasting(keys.0, key, course));
                }
            }
            let under = changed.range((keys.0, keys.1.prefix().to_vec())..);
            let under = under
                .take_while(|((node, key), _)| *node == keys.0 && key.starts_with(keys.1.prefix()));
            for (_, key) in under.filter(|((_, key), _)| keys.1.matches_key(key)) {
                let is_past_focus = match &self.focus {
                    Some((_, slice)) if !is_past_focus && !slice.contains(key.key()) => continue,
                    Some((passing, _)) if !is_past_focus => {
                        passing.iter().any(|it| it.place.0 == keys.0 && it.key == *key)
                    }
                    _ => is_past_focus,
                };
                let last = courses.get(key.key()).and_then(|course| {
                    let is_new = !is_undoing && course.last() != course.first.as_ref();
                    course.turns.last().filter(|turn| {
                        is_new
                            || turn.time >= input.time
                            || turn.time >= began && turn.tuple.is_none()
                    })
                });
                if keys.1.is_message()
                    && !key.is_outgoing()
                    && last.is_none_or(|turn| turn.time < input.time)
                {
                    self.ask_about_link(keys.0, key.peer())?;
                }
                // The same value can stand from a send that its sender has lost.
                if last.is_some_and(|turn| turn.sent_at.is_some() && turn.time < input.time)
                    && self.graph.has(&Id::InFlight(above.0, above.1))
                {
                    continue;
                }
                let last = last.map(|turn| (keys.0, turn.position));
                found.dependents.extend(last.map(|last| (last, above)));
                let choices = self.choices_hindered_by(keys.0, key).into_iter().flatten();
                found.choices.extend(choices.map(|it| (it, last.unwrap_or(above))));
                let readers = self.readers(keys.0, key)?;
                queue.extend(
                    readers.into_iter().map(|it| (it, last.unwrap_or(above), is_past_focus)),
                );
            }
        }
        Ok(found)
    }

    /// A key's last value, for as long as all that its rules read stayed the same. It may have needed the
    /// input then, although it does not in the end.
    fn outlasting(&mut self, node: NodeId, key: &[u8], course: &Course) -> Option<Passing> {
        let (began, keys) = (self.input.1.time, self.names.pattern_of_key(key)?);
        let turn = course.turns.last().filter(|it| {
            it.time >= began
                && it.sent_at.is_none()
                && !self.graph.has(&Id::Record(node, it.position))
        })?;
        let of = |program: &Program| program.sources_and_choices(node, &keys);
        let sources = self.past.under_any_rules(self.graph, node, of).ok()?.into_iter();
        let sources = sources.filter_map(|it| self.past.courses(self.graph, &(node, it)).ok());
        let later = sources.flat_map(|it| it.values()).flat_map(|it| &it.turns);
        let next = later.map(|it| it.time).filter(|&it| it > turn.time).min()?;
        (next.ms_since(turn.time) >= SETTLED_MS || turn.time.ms_since(began) < RACE_MS).then(|| {
            Passing {
                place: (node, turn.position),
                key: Tuple::new(key, &[]),
                stood: turn.time..=next.minus_ms(1),
            }
        })
    }

    /// The choices since the input that a value of this key could have forbidden.
    fn choices_hindered_by(&mut self, node: NodeId, key: &Tuple) -> Option<Vec<Place>> {
        let event = Event { tuple: key.key_only(), present: false, cause: Cause::Input };
        let hindered = |program: &Program| {
            let mut all = program.affected(node, &event);
            all.retain(|keys| is_choice(program, keys) && program.may_hinder(keys, key));
            all
        };
        let all = self.past.under_any_rules(self.graph, node, hindered).ok()?;
        let all = all.into_iter().filter_map(|it| self.past.courses(self.graph, &(node, it)).ok());
        let turns = all.flat_map(|it| it.values()).flat_map(|it| &it.turns);
        let made = turns.filter(|it| it.tuple.is_some() && it.time >= self.input.1.time);
        Some(made.map(|it| (node, it.position)).collect())
    }

    /// Each try at the verdict comes to the same states of the past, so a trial is run only for a new one.
    fn undo(&mut self, input: Place) -> Result<Arc<Undone>, Unfit> {
        self.past.take_stock(self.graph);
        let (kept, mut trials) = (&KeptTrials::of(self.graph.verifier).steps, None);
        let key = [fingerprint(self.past), fingerprint(&("undone", input))];
        let undone = kept.get(key).unwrap_or_else(|| {
            let undone;
            (undone, trials) = Undone::of(self.graph, self.past, input)?.unzip();
            Ok(undone.map(Arc::new))
        });
        kept.keep(key, &undone);
        let Some(undone) = undone? else { return Ok(Arc::default()) };
        if self.is_whole {
            let around = AroundRoot { trials, past: self.past.clone() };
            self.graph.trails.tests.around_root = Some(around.into());
        }
        Ok(undone)
    }

    /// A belief that has not changed since the input may have had no link to come by, and then no other would have.
    fn ask_about_link(&mut self, node: NodeId, sender: NodeId) -> Result<(), Unfit> {
        if !self.past.knows_link(node, sender) {
            self.past.hears(self.graph, node, sender)?;
            self.has_grown |= self.past.knows_link(node, sender);
        }
        Ok(())
    }

    /// Whether the last trial had these keys. If not, the next has them, and with an exact one what
    /// reads it at its node.
    fn take_in(&mut self, keys: Keys) -> Result<bool, Unfit> {
        if self.past.has_read(&keys) {
            return Ok(true);
        }
        let mut queue = vec![keys];
        while let Some(keys) = queue.pop() {
            if self.past.has_read(&keys) {
                continue;
            }
            match self.past.read(self.graph, &keys) {
                Err(Unfit::Unread) => {}
                read => self.has_grown |= read.map(|_| true)?,
            }
            if let Some(key) = keys.1.exact_key().filter(|_| !keys.1.is_outgoing()) {
                queue.extend(self.readers(keys.0, &Tuple::new(key, &[]))?);
            }
        }
        Ok(false)
    }

    fn readers(&mut self, node: NodeId, key: &Tuple) -> Result<Vec<Keys>, Unfit> {
        if !key.is_outgoing() {
            let event = Event { tuple: key.key_only(), present: false, cause: Cause::Input };
            let affected = |program: &Program| program.affected(node, &event);
            let affected = match self.past.under_any_rules(self.graph, node, affected) {
                Err(Unfit::Unread) => Vec::new().into_iter(),
                affected => affected?.into_iter(),
            };
            let derived = affected.filter(|it| !is_choice(self.names, it));
            return Ok(derived.map(|keys| (node, keys)).collect());
        } else if key.peer() == node || self.past.has_ended(self.graph, key.peer()) {
            return Ok(Vec::new());
        }
        let keys = self.names.pattern_of_key(key.mirrored(node).key());
        Ok(Vec::from_iter(keys.map(|keys| (key.peer(), keys))))
    }
}

fn is_choice(program: &Program, keys: &Pattern) -> bool {
    program.table(keys.table()).is_some_and(|it| it.kind == Kind::Choice)
}
