//! Tests the causes that a burst is left with, on the trials that have weighed them.

use foldhash::HashSet;

use super::Trial;
use crate::differences::past::Unfit;
use crate::differences::search::Place;
use crate::differences::trials::{Change, Group, Origin, Set, minus};

#[derive(Clone, Default)]
pub(in crate::differences) struct Tested {
    pub passed: Vec<Place>,
    /// The changes that made no difference in any trial.
    pub failed: Vec<Place>,
    /// The causes that were undone and made again, and that stand for a key which the others cannot do without.
    pub vital: Vec<Place>,
    /// The causes together do not give the new value.
    pub falls_short: bool,
    /// The new value needs a message that the trials take as it was logged.
    pub rests_on_pins: bool,
    /// Some messages were on their way or false, so the trials may miss what a change did.
    pub has_pins: bool,
}

impl Trial<'_> {
    /// The `others` lie further along the trails, and get only the first few trials.
    pub fn test(&mut self, causes: &HashSet<Place>, others: &HashSet<Place>) -> Tested {
        let (causes, mut tested) = (self.at(causes), Tested::default());
        // What was undone again accounts for no difference, unless an application has acted on it.
        let is_lasting = self.change.before != self.change.after
            && self.changes().iter().all(|it| !it.is_choice);
        let passing = if is_lasting { self.passing() } else { self.trials.none() };
        let upkeep = self.mere_upkeep(&causes).unwrap_or_else(|_| self.late());
        for one in (&causes | &self.at(others)).ones() {
            let matters = match () {
                () if upkeep.contains(one) => Ok(false),
                () if passing.contains(one) => {
                    self.differ(&[self.trials.none(), self.trials.set_of([one])])
                }
                () => self.matters(one, &causes),
            };
            let Ok(matters) = matters else { continue };
            let list = if matters { &mut tested.passed } else { &mut tested.failed };
            list.extend(self.changes()[one].place());
        }
        let rest = self.beside(&causes);
        for one in causes.ones() {
            let key = self.trials.set_of(self.trials.of_its_key(one));
            if !self.is_last_of_its_key(one)
                && key.intersection_count(&causes) == 1
                && self.differ(&[&rest | &key, rest.clone()]) == Ok(true)
            {
                tested.vital.extend(self.changes()[one].place());
            }
        }
        tested.falls_short = self.are_enough(&causes) == Ok(false);
        let pins = self.those(|it| it.origin == Origin::Group(Group::Unexplained));
        tested.has_pins = !pins.is_clear() || !self.trials.untaken.is_empty();
        tested.rests_on_pins = self.differ(&[self.trials.none(), pins]) == Ok(true);
        tested
    }

    /// The changes after the burst, unless it takes them to make up for an earlier one that was undone.
    fn mere_upkeep(&mut self, causes: &Set) -> Result<Set, Unfit> {
        let (late, mut undone) = (self.late(), self.trials.none());
        if late.is_disjoint(causes) || self.change.before == self.change.after {
            return Ok(undone);
        }
        let keys = self.by_key(&self.those(|it| it.place().is_some())).into_iter().map(|it| it.1);
        for key in keys.filter(|it| !it.is_subset(&late)).rev() {
            if self.without(&(&undone | &key))? == self.change.after {
                undone |= key;
            }
        }
        let is_upkeep = self.without(&(&undone | &late))? == self.change.after;
        Ok(if is_upkeep { late } else { self.trials.none() })
    }

    fn late(&self) -> Set {
        self.those(|it| it.place().is_some() && it.time > self.change.to)
    }

    fn matters(&mut self, one: usize, causes: &Set) -> Result<bool, Unfit> {
        for pair in self.trials.contrasts(one, causes) {
            if self.differ(&pair)? {
                return Ok(true);
            }
        }
        if !causes.contains(one) {
            return Ok(false);
        }
        let rivals = self.those(|it| it.place().is_some());
        let brinks = self.brinks(&rivals)?;
        Ok(self.bears(one, &rivals, &brinks)? == Some(true))
    }

    /// The changes after the burst may have kept its value in place, so they are tried both ways.
    fn are_enough(&mut self, causes: &Set) -> Result<bool, Unfit> {
        let (rest, late) = (self.beside(causes), self.late());
        for undone in [rest.clone(), minus(&rest, &late), &rest | &minus(&late, causes)] {
            if self.without(&undone)? == self.change.after {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn differ(&mut self, [one, other]: &[Set; 2]) -> Result<bool, Unfit> {
        Ok(self.without(one)? != self.without(other)?)
    }

    fn changes(&self) -> &[Change] {
        self.trials.changes()
    }
}
