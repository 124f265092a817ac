//! The case of a seed.

mod rules;

use std::collections::BTreeMap;

use inquest_roster::Time;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::case::{Case, Question, Step, Verb};
use crate::events::{self, CUT, UPGRADED, is_event};
use crate::facts::{Edit, Key, Pattern};
use crate::past::{Past, QUIET_MS};
use crate::syntax::{Kind, Literal, Program, Row, Value};

/// An episode is shorter than a burst's quiet time, so that it has at most one burst of each key.
const MAX_EPISODE_MS: u64 = QUIET_MS - 1_000;
const PULSE_MS: u64 = 300;
const CALM: Step = Step::Wait(QUIET_MS + 2_000);
pub const MAX_QUESTIONS: usize = 16;
/// From this seed on, every other case has leases that are renewed, or derived quotas.
pub const FIRST_WITH_SERVICES: u64 = 10_000_000_000;
/// From this seed on, most cases also have an [`Extra`].
pub const FIRST_WITH_EVENTS: u64 = 30_000_000_000;
const ADDRESS: &str = "route(10.1.2.3)";
/// More than a proof that `effects` tests by itself has records.
const LARGE_GROUP: u64 = 140;

#[derive(Clone, Copy, PartialEq)]
enum Extra {
    Resets,
    NewRules,
    Addresses,
    LargeGroup,
}

impl Extra {
    fn of(seed: u64) -> Option<Self> {
        match seed.checked_sub(FIRST_WITH_EVENTS)? / 2 % 32 {
            0 => Some(Self::LargeGroup),
            turn => [None, Some(Self::Resets), Some(Self::NewRules), Some(Self::Addresses)]
                [turn as usize % 4],
        }
    }
}

pub fn case(seed: u64) -> Case {
    let mut random = StdRng::seed_from_u64(seed);
    let has_services = seed >= FIRST_WITH_SERVICES && seed.is_multiple_of(2);
    let extra = Extra::of(seed);
    let mut rules = match random.random_range(0..20) {
        _ if extra == Some(Extra::Addresses) => "program routing".to_owned(),
        0 => "program routing".to_owned(),
        1 => "program election".to_owned(),
        _ => rules::draw(&mut random, has_services),
    };
    rules.extend((extra == Some(Extra::Resets)).then(|| format!("\ninput {CUT}(peer: node).")));
    let mut case = Case::parse(&format!("\n{rules}\nnodes {}", random.random_range(2..=4_usize)));
    match extra {
        Some(Extra::NewRules) => case.program = with_a_change(&case.program, &mut random),
        Some(Extra::Addresses) => case.questions = about_an_address(case.nodes, &mut random),
        _ => {}
    }
    let mut author = Author { past: Past::new(&case), case, random };
    author.set_up();
    if extra == Some(Extra::LargeGroup) {
        let parts = author.inputs().into_iter().filter(|it| it.table.starts_with("part"));
        parts
            .choose(&mut author.random)
            .into_iter()
            .for_each(|it| author.add_parts(&it, LARGE_GROUP));
    }
    let (start, episodes) = (author.past.end(), author.random.random_range(1..=3));
    let first_in_window = author.random.random_range(0..episodes);
    for episode in 0..episodes {
        author.case.story.push(CALM);
        author.case.story.extend((episode == first_in_window).then_some(Step::From));
        author.episode(start);
    }
    author.ask(start);
    // Beside resets, changes of rules and addresses, only the cures of absences are judged. So those come on top.
    let has_events = matches!(extra, Some(Extra::Resets | Extra::NewRules));
    let (questions, absences) = (&mut author.case.questions, [Verb::WhyNot, Verb::Gone]);
    let mut more =
        questions.extract_if(.., |it| has_events && absences.contains(&it.verb)).collect_vec();
    let addresses = questions.iter().filter(|it| it.pattern.address().is_some()).take(2);
    more.extend(
        addresses.cartesian_product(absences).map(|(it, verb)| Question { verb, ..it.clone() }),
    );
    questions.truncate(MAX_QUESTIONS);
    questions.extend(more.into_iter().unique());
    author.case
}

/// One rule gains or loses a condition, if any can. The tests of a loop give it one stable state.
fn with_a_change(program: &Program, random: &mut StdRng) -> Program {
    let rules = program.rules.iter().enumerate().filter(|(_, rule)| rule.body.len() > 1);
    let places = rules.flat_map(|(at, rule)| {
        let is_looped = program.rests_on_itself(&rule.head.table);
        let may_go = move |it: &(Literal, String)| !is_looped || !matches!(it.0, Literal::Test(..));
        rule.body.iter().positions(may_go).map(move |literal| (at, literal))
    });
    let (mut places, gains) = (places.collect_vec(), random.random());
    places.shuffle(random);
    let mut changed = places.into_iter().map(|it| events::with_a_change(program, it, gains));
    changed.find(events::is_valid).unwrap_or_else(|| program.clone())
}

fn about_an_address(nodes: usize, random: &mut StdRng) -> Vec<Question> {
    let verbs =
        [Verb::Why, Verb::Why, Verb::Why, Verb::Why, Verb::WhyLate, Verb::Get, Verb::History];
    let ask = |verb| {
        let pattern = Pattern::parse(&format!("r-{}", random.random_range(0..nodes)), ADDRESS)?;
        Some(Question { verb, pattern, has_window: random.random() || verb >= Verb::Get })
    };
    verbs.into_iter().filter_map(ask).unique().collect()
}

struct Author {
    case: Case,
    past: Past,
    random: StdRng,
}

impl Author {
    /// Of a few sets of inputs, gives the one under which the most tables have tuples.
    fn set_up(&mut self) {
        let drawn = (0..4).map(|_| self.first_inputs()).collect_vec();
        let tables =
            |edits: &Vec<Edit>| self.results(edits).keys().unique_by(|it| &it.table).count();
        let inputs = drawn.into_iter().max_by_key(tables).unwrap();
        inputs.into_iter().for_each(|edit| self.write(edit));
        for _ in 0..2 * self.case.nodes {
            self.choice().into_iter().for_each(|edit| self.write(edit));
        }
    }

    fn first_inputs(&mut self) -> Vec<Edit> {
        let (mut chances, mut edits) = (BTreeMap::new(), Vec::new());
        for key in self.inputs() {
            let least = if key.table.starts_with("link") { 0.6 } else { 0.1 };
            let chance = self.random.random_range(least..1.0);
            if self.random.random_bool(*chances.entry(key.table.clone()).or_insert(chance)) {
                let row = self.past.universe.0[&key].choose(&mut self.random).cloned();
                edits.push((key, row));
            }
        }
        edits.shuffle(&mut self.random);
        edits
    }

    fn episode(&mut self, start: usize) {
        let mut left_ms = MAX_EPISODE_MS;
        self.reset().into_iter().for_each(|edit| self.write(edit));
        for _ in 0..self.random.random_range(1..=5) {
            let choice = self.choice().filter(|_| self.random.random_bool(0.4));
            let edit = self.event().or(choice).unwrap_or_else(|| self.input(start));
            self.write(edit.clone());
            if let (key, Some(_)) = edit
                && key.table.starts_with("part")
                && self.random.random_bool(0.2)
            {
                self.flood(&key);
            }
            let node = self.random.random_range(0..self.case.nodes);
            let ms = *[300, 1_000, 2_000].choose(&mut self.random).unwrap();
            let step = match self.random.random_range(0..10) {
                0 | 1 => continue,
                // A log does not show a pause that is shorter than a block.
                3 | 4 if (2_000..=left_ms).contains(&ms) => Step::Pause(node, ms),
                4.. if ms <= left_ms => Step::Wait(ms),
                _ => Step::Tick(node),
            };
            left_ms -= if step == Step::Tick(node) { 0 } else { ms };
            self.case.story.push(step);
            while left_ms >= 2 * PULSE_MS && self.pulse() {
                left_ms -= 2 * PULSE_MS;
            }
        }
    }

    /// Mostly, the reset of a link on which a message stands.
    fn reset(&mut self) -> Option<Edit> {
        let table =
            self.case.program.find(CUT).filter(|_| self.random.random_bool(0.7))?.name.clone();
        let is_message = |key: &Key| self.case.program.table(&key.table).kind == Kind::Message;
        let heard = self.results(&[]).into_keys().filter(is_message).choose(&mut self.random)?;
        let columns = Row::from(&heard.columns[..1]);
        Some((Key { node: heard.node, table, columns: columns.clone() }, Some(columns)))
    }

    /// Now and then, a link comes back or the rules change.
    fn event(&mut self) -> Option<Edit> {
        let cut =
            self.past.now().keys().find(|key| &*key.table == CUT).map(|it| (it.clone(), None));
        let key = Key { node: 0, table: UPGRADED.into(), columns: Row::from([]) };
        let is_due =
            self.case.program.find(UPGRADED).is_some() && !self.past.now().contains_key(&key);
        cut.or(is_due.then(|| (key, Some(Row::from([]))))).filter(|_| self.random.random_bool(0.25))
    }

    /// Half of the time, nearly all heartbeats go on by one, and then all clocks.
    fn pulse(&mut self) -> bool {
        let given = self.past.now().clone();
        if !given.keys().any(|key| key.table.starts_with("clock")) || self.random.random() {
            return false;
        }
        for (stem, chance) in [("beat", 0.8), ("clock", 1.0)] {
            for (key, row) in given.iter().filter(|(key, _)| key.table.starts_with(stem)) {
                if let [columns @ .., Value::Int(tick)] = &row[..]
                    && self.random.random_bool(chance)
                {
                    let next = [columns, &[Value::Int(tick + 1)]].concat();
                    self.write((key.clone(), Some(next.into())));
                }
            }
            self.case.story.push(Step::Wait(PULSE_MS));
        }
        true
    }

    /// Mostly a change that has an effect, and often of a key that has changed since `start`.
    fn input(&mut self, start: usize) -> Edit {
        let (inputs, before) = (self.inputs(), self.results(&[]));
        loop {
            let again = self.past.changes[start..].choose(&mut self.random);
            let again = again.filter(|change| self.is_input(&change.key));
            let edit = match (again, self.random.random_range(0..10)) {
                (Some(change), 0) => change.undone(),
                (again, kind) => {
                    let again = again.filter(|_| kind == 1).map(|change| &change.key);
                    let key = again.or(inputs.choose(&mut self.random)).unwrap();
                    let rows =
                        self.past.universe.0.get(key).filter(|_| self.random.random_bool(0.6));
                    (key.clone(), rows.and_then(|rows| rows.choose(&mut self.random).cloned()))
                }
            };
            let has_effect = self.results(std::slice::from_ref(&edit)) != before;
            if has_effect || self.random.random_bool(0.1) {
                return edit;
            }
        }
    }

    /// What an application might do next. It mostly sees first to a choice that has lost its grounds.
    fn choice(&mut self) -> Option<Edit> {
        let (past, random) = (&self.past, &mut self.random);
        let (fleet, held) = (past.at(past.end()), |key| past.as_at(past.end(), key));
        let keys = past.universe.0.keys().filter(|key| past.is_choice(key));
        let stale = keys.clone().filter(|key| !past.allows(&fleet, &held(key))).choose(random);
        let stale = stale.filter(|_| random.random_bool(0.7));
        let keys = keys.filter(|&key| stale.is_none_or(|stale| stale == key));
        let edits = keys.flat_map(|key| {
            past.universe.edits(key).into_iter().filter(move |it| *it != held(key))
        });
        edits.filter(|edit| past.allows(&fleet, edit)).choose(random)
    }

    /// Many more parts of an item at once.
    fn flood(&mut self, key: &Key) {
        let count = self.random.random_range(6..13);
        self.add_parts(key, count);
    }

    fn add_parts(&mut self, key: &Key, count: u64) {
        for part in 3..count {
            let columns = Row::from([key.columns[0].clone(), Value::Int(part)]);
            self.write((Key { columns: columns.clone(), ..key.clone() }, Some(columns)));
        }
    }

    fn ask(&mut self, start: usize) {
        let past = &self.past;
        let is_steady = |it: &Question| {
            (start..=past.end()).map(|at| past.at(at).select(&it.pattern)).all_equal()
        };
        self.case.questions.retain(|it| !is_steady(it));
        let states = (start..=past.end()).map(|it| past.model.results(&past.at(it))).collect_vec();
        let (now, stood) =
            (&states[states.len() - 1], states.iter().flatten().unique().collect_vec());
        let has_changed = |key: &&Key| !states.iter().map(|state| state.get(key)).all_equal();
        let changed =
            stood.iter().map(|it| it.0).filter(has_changed).map(Key::pattern).collect_vec();
        let written = past
            .keys(&(start..past.end()))
            .filter(|it| !is_event(&it.table))
            .map(Key::pattern)
            .collect_vec();
        let upheavals = (0..4).map(|_| past.universe.upheaval(&mut self.random)).collect_vec();
        let possible = upheavals.iter().map(|edits| self.results(edits)).collect_vec();

        let fleet = past.at(past.end());
        let patterns = |(key, row): (&Key, &Row)| [key.pattern(), key.pattern(), key.with(row)];
        let is_absent = |pattern: &Pattern| fleet.select(pattern).is_empty();
        let lost = stood.into_iter().flat_map(patterns).filter(is_absent).collect_vec();
        let never = possible.iter().flatten().flat_map(patterns).filter(is_absent).collect_vec();
        let standing = now.iter().flat_map(patterns).collect_vec();
        let lookup = if self.random.random() { Verb::Get } else { Verb::History };
        for (verb, patterns, count, window_chance) in [
            (Verb::Why, &changed, 2, 0.0),
            (Verb::Why, &changed, 2, 1.0),
            (Verb::WhyNot, &lost, 2, 0.2),
            (Verb::WhyNot, &never, 2, 0.2),
            (Verb::Gone, &standing, 2, 0.2),
            (Verb::Gone, &changed, 1, 0.3),
            (Verb::WhyLate, &changed, 2, 0.5),
            (Verb::Effects, &written, 2, 0.5),
            (lookup, &changed, 1, 1.0),
        ] {
            for pattern in patterns.choose_multiple(&mut self.random, count).unique().cloned() {
                let has_window = self.random.random_bool(window_chance);
                self.case.questions.push(Question { verb, pattern, has_window });
            }
        }
    }

    /// No node is its own peer.
    fn inputs(&self) -> Vec<Key> {
        let keys = self.past.universe.0.keys().filter(|key| self.is_input(key));
        keys.filter(|key| !key.columns.contains(&Value::Node(key.node))).cloned().collect()
    }

    fn is_input(&self, key: &Key) -> bool {
        !self.past.is_choice(key) && !is_event(&key.table)
    }

    fn results(&self, edits: &[Edit]) -> BTreeMap<Key, Row> {
        self.past.model.results(&self.past.with(self.past.end(), edits))
    }

    fn write(&mut self, edit: Edit) {
        if self.past.as_at(self.past.end(), &edit.0) != edit {
            let is_at = |&node: &usize| node == edit.0.node || &*edit.0.table == UPGRADED;
            for node in (0..self.case.nodes).filter(is_at) {
                self.past.add(
                    String::new(),
                    Time(0),
                    &(Key { node, ..edit.0.clone() }, edit.1.clone()),
                );
            }
            self.case.story.push(Step::Write(edit));
        }
    }
}
