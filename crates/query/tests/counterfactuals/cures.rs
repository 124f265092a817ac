//! A *cure* is a set of edits after which a goal holds. It is *minimal* if it needs each of them.

use std::cell::Cell;
use std::rc::Rc;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::facts::{Edit, Given, Pattern, edited};
use crate::model::Fleet;
use crate::past::{Past, combinations};
use crate::shrink::thin;
use crate::universe::Universe;

/// How many sets of edits a search draws, and a second one before a cause is called a bystander.
const DRAWN: usize = 3_000;
const DRAWN_AT_LENGTH: usize = 60_000;

#[derive(Clone)]
pub struct Cures<'a> {
    past: &'a Past,
    goal: Rc<dyn Fn(&Fleet) -> bool + 'a>,
    /// The parts of the present and of the universe that the goal can rest on.
    now: Given,
    universe: Universe,
    /// Whether a choice counts as an input, which needs no grounds.
    is_forced: bool,
    drawn: usize,
}

impl<'a> Cures<'a> {
    /// The goal is about a pattern's keys.
    pub fn new(past: &'a Past, about: &Pattern, goal: impl Fn(&Fleet) -> bool + 'a) -> Self {
        let reach = past.reach([about.clone()]);
        let (now, universe) = (reach.part_of(past.now()), past.universe.within(&reach));
        Self { past, goal: Rc::new(goal), now, universe, is_forced: false, drawn: DRAWN }
    }

    pub fn at_length(&self) -> Self {
        Self { drawn: DRAWN_AT_LENGTH, ..self.clone() }
    }

    /// A choice outlasts its grounds, so edits in the right order can make one that their result does not allow.
    fn with_choices_forced(&self) -> Option<Self> {
        let has_choices = self.universe.0.keys().any(|key| self.past.is_choice(key));
        (has_choices && !self.is_forced).then(|| Self { is_forced: true, ..self.clone() })
    }

    /// The inputs are edited first. Each choice is then made as soon as the rules allow it.
    pub fn is_cure<'e>(&self, edits: impl IntoIterator<Item = &'e Edit>) -> bool {
        let past = self.past;
        let (mut choices, mut due): (Vec<_>, Vec<_>) = edits
            .into_iter()
            .partition(|(key, row)| row.is_some() && past.is_choice(key) && !self.is_forced);
        let mut given = edited(&self.now, due);
        loop {
            let fleet = past.model.settle(&given);
            (due, choices) = choices.into_iter().partition(|edit| past.allows(&fleet, edit));
            if due.is_empty() {
                return (self.goal)(&fleet);
            }
            given = edited(&given, due);
        }
    }

    pub fn of_one_edit(&self) -> Vec<Edit> {
        self.all_edits().filter(|edit| self.is_cure([edit])).collect()
    }

    /// Whether some of these edits are a cure, if applications make the choices that they have yet to.
    pub fn is_among(&self, edits: &[Edit]) -> bool {
        let past = self.past;
        let is_open = |(key, _): &Edit| past.is_choice(key) && !past.now().contains_key(key);
        let open = self.all_edits().filter(is_open).collect_vec();
        let suffice = |edits: Vec<Edit>| {
            let by_key = edits.into_iter().sorted().dedup().chunk_by(|(key, _)| key.clone());
            let lists = by_key.into_iter().map(|(key, edits)| {
                [past.as_at(past.end(), &key)].into_iter().chain(edits.sorted().rev()).collect()
            });
            combinations(lists.collect()).any(|some| self.is_cure(&some))
        };
        let as_before = |moment| edits.iter().filter(move |it| past.as_at(moment, &it.0) == **it);
        edits.iter().any(|edit| self.is_cure([edit]))
            || (0..past.end()).any(|moment| self.is_cure(as_before(moment)))
            || suffice(edits.to_vec())
            || suffice([edits, &open].concat())
            || self
                .with_choices_forced()
                .is_some_and(|it| (0..past.end()).any(|moment| it.is_cure(as_before(moment))))
    }

    /// Whether one of the edits `own` is a cure, or makes one with one of the `others` that is none alone.
    pub fn has_short_one(&self, own: &[Edit], others: &[Edit]) -> bool {
        let is_pair = |other: &Edit| {
            let mut own = own.iter().filter(|edit| edit.0 != other.0);
            !self.is_cure([other]) && own.any(|edit| self.is_cure([edit, other]))
        };
        own.iter().any(|edit| self.is_cure([edit])) || others.iter().any(is_pair)
    }

    /// Whether one edit out of each of some `groups`, with the choices that are then allowed, is found to
    /// have a minimal cure in it that has one of the edits `own`.
    pub fn has_one_among(&self, own: &[Edit], groups: &[Vec<Edit>]) -> bool {
        let random = &mut StdRng::seed_from_u64(0);
        (0..self.drawn).any(|_| {
            let drawn =
                groups.iter().filter_map(|edits| edits.choose(random)).filter(|it| self.is_new(it));
            let mut cure = drawn.unique_by(|it| &it.0).cloned().collect_vec();
            if !self.is_cure(&cure) {
                self.add_choices(&mut cure, random);
            }
            self.is_cure(&cure) && {
                while thin(&mut cure, |rest| self.is_cure(rest)) {}
                cure.iter().any(|edit| own.contains(edit))
            }
        })
    }

    /// Whether a minimal cure with further keys is found to have one of the edits `own`.
    pub fn has_a_wider_one(&self, own: &[Edit], likely: &[Edit]) -> bool {
        let (wider, is_found) =
            (Self { universe: self.universe.widened(), ..self.clone() }, Cell::new(false));
        wider.all_minimal(own, likely, |cure| {
            is_found.set(cure.iter().any(|edit| own.contains(edit)));
            !is_found.get()
        });
        is_found.get()
    }

    /// Whether a minimal cure takes away one of the inputs `own`, and up to four others.
    pub fn has_a_cut_with(&self, own: &[Edit]) -> bool {
        let removals = self.all_edits().filter(|it| it.1.is_none());
        let (own, others): (Vec<_>, Vec<_>) = removals.partition(|it| own.contains(it));
        let sets = (0..=4).flat_map(|size| others.iter().combinations(size));
        sets.cartesian_product(&own).any(|(mut cut, own)| {
            cut.push(own);
            let mut parts = cut.iter().copied().powerset().filter(|it| it.len() < cut.len());
            self.is_cure(cut.iter().copied()) && !parts.any(|part| self.is_cure(part))
        })
    }

    /// Whether there are cures, but no minimal one has any of the edits `own`. The search tries every
    /// cure of one or two edits, and draws larger ones, many of them from the edits `likely`.
    pub fn do_without(&self, own: &[Edit], likely: &[Edit]) -> bool {
        let has_own = |cure: &[Edit]| cure.iter().any(|edit| own.contains(edit));
        !own.is_empty()
            && self.all_minimal(own, likely, |cure| !has_own(cure))
            && !self.has_short_one(own, &self.all_edits().collect_vec())
            && self.with_choices_forced().is_none_or(|it| {
                it.do_without(own, likely) && !it.need_a_choice_allowed_by(own, likely)
            })
    }

    /// Whether a minimal cure has a choice that is not allowed, and that one of `own` helps to allow.
    fn need_a_choice_allowed_by(&self, own: &[Edit], likely: &[Edit]) -> bool {
        let (past, fleet) = (self.past, self.past.at(self.past.end()));
        self.all_edits().filter(|choice| !past.allows(&fleet, choice)).any(|choice| {
            let grounds =
                Cures::new(past, &choice.0.pattern(), |fleet| past.allows(fleet, &choice));
            grounds.has_short_one(own, likely)
                && !self.do_without(std::slice::from_ref(&choice), likely)
        })
    }

    /// An edit that passes a test, and that is found in a minimal cure. That has no table of the `avoided`
    /// edits, and no input that is the first of its table at its node.
    pub fn one_that_avoids(&self, avoided: &[Edit], test: impl Fn(&Edit) -> bool) -> Option<Edit> {
        let mut others = self.clone();
        others.universe.0.retain(|key, _| {
            let has_its_like =
                self.now.keys().any(|it| (it.node, &it.table) == (key.node, &key.table));
            (has_its_like || self.past.is_choice(key))
                && avoided.iter().all(|it| it.0.table != key.table)
        });
        others.all_edits().filter(test).find(|edit| {
            let is_found = Cell::new(false);
            others.all_minimal(std::slice::from_ref(edit), &[], |cure| {
                is_found.set(cure.contains(edit));
                !is_found.get()
            });
            is_found.get()
        })
    }

    /// Whether there are cures, and each minimal one would work after these edits too.
    pub fn survive(&self, edits: &[Edit]) -> bool {
        self.all_minimal(&[], &[], |cure| self.is_cure(edits.iter().chain(cure)))
    }

    /// Whether minimal cures are found, and all of them pass a test. One of `own` is cut out of a cure last.
    fn all_minimal(&self, own: &[Edit], likely: &[Edit], passes: impl Fn(&[Edit]) -> bool) -> bool {
        let (random, mut found) = (&mut StdRng::seed_from_u64(0), Vec::<Vec<Edit>>::new());
        for _ in 0..self.drawn {
            let kept = own.choose(random);
            let mut cure = self.draw(kept, likely, random);
            // Breaking up the minimal cures that are known leads to new ones.
            for known in &found {
                if known.iter().all(|it| cure.contains(it)) {
                    let left_out = known.choose(random);
                    cure.retain(|it| Some(it) != left_out);
                }
            }
            if self.is_cure(cure.iter().chain(kept)) {
                while thin(&mut cure, |rest| self.is_cure(rest.iter().chain(kept))) {}
                cure.extend(kept.filter(|_| !self.is_cure(&cure)).cloned());
                if !passes(&cure) {
                    return false;
                }
                found.push(cure);
            }
        }
        !found.is_empty()
    }

    /// The edits that change something.
    fn all_edits(&self) -> impl Iterator<Item = Edit> {
        let universe = &self.universe;
        universe.0.keys().flat_map(|key| universe.edits(key)).filter(|edit| self.is_new(edit))
    }

    fn is_new(&self, (key, row): &Edit) -> bool {
        self.universe.0.contains_key(key) && self.now.get(key) != row.as_ref()
    }

    /// Edits to go with one that is kept.
    fn draw(&self, kept: Option<&Edit>, likely: &[Edit], random: &mut StdRng) -> Vec<Edit> {
        let (past, share) = (self.past, *[0.0, 0.3, 0.7, 1.0].choose(random).unwrap());
        let mut edits = likely.iter().filter(|_| random.random_bool(share)).cloned().collect_vec();
        edits.shuffle(random);
        if random.random() {
            let moment = random.random_range(0..=past.end());
            edits.extend(past.keys(&(moment..past.end())).map(|key| past.as_at(moment, key)));
        }
        if random.random_bool(0.8) {
            edits.extend(self.universe.upheaval(random));
        }
        let edits = kept.cloned().into_iter().chain(edits).unique_by(|(key, _)| key.clone());
        let mut edits = edits.filter(|edit| self.is_new(edit)).collect_vec();
        if random.random() {
            edits.retain(|edit| !past.is_choice(&edit.0) || Some(edit) == kept);
            self.add_choices(&mut edits, random);
        }
        edits.retain(|edit| Some(edit) != kept);
        edits.shuffle(random);
        edits
    }

    /// Lets the applications make some of the choices that the rules then allow.
    fn add_choices(&self, edits: &mut Vec<Edit>, random: &mut StdRng) {
        let mut keys = self.universe.0.keys().filter(|key| self.past.is_choice(key)).collect_vec();
        keys.retain(|&key| edits.iter().all(|edit| edit.0 != *key));
        keys.shuffle(random);
        for key in keys {
            let fleet = self.past.model.settle(&edited(&self.now, &*edits));
            let options = self.universe.edits(key).into_iter().filter(|it| self.is_new(it));
            edits.extend(options.filter(|it| self.past.allows(&fleet, it)).choose(random));
        }
    }
}
