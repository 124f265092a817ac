//! The changes that the last value of some trials takes, whatever the asked node held.

use foldhash::HashSet;
use inquest_roster::{NodeId, Time};
use itertools::Itertools;

use super::Trial;
use crate::differences::past::Unfit;
use crate::differences::search::Place;
use crate::differences::trials::{Change, Edit, Set, minus};

#[derive(Clone, Default)]
pub(crate) struct Needed {
    /// They give the last value. The named changes that lasted are among them.
    pub lasting: Vec<Place>,
    /// When the last of those was made.
    pub until: Option<Time>,
    /// For each key that ended as it began: its last other value, if that ended the first value for a while.
    pub passing: Vec<Place>,
    /// The withdrawals of sources, such as origins, that came and went.
    pub withdrawals: Vec<Place>,
    /// The named changes to keys that ended as they began.
    pub undone: Vec<Place>,
    /// The inputs that have changed to no effect, each with the nodes that its key names.
    pub idle: Vec<(NodeId, Vec<NodeId>)>,
    /// Whether some change that it can do without would have ended the first value by itself.
    pub has_stand_in: bool,
}

impl Trial<'_> {
    /// The `named` changes are kept, and the earliest of the others that it takes. None if the messages of a
    /// node that cannot be read give that value whatever was changed.
    pub fn needed(&mut self, named: &HashSet<Place>) -> Result<Option<Needed>, Unfit> {
        let ([last, first], records) = (self.ends()?, self.those(|it| it.place().is_some()));
        if first != last && self.without(&records)? == last {
            return Ok(None);
        }
        let (named, all) = (self.at(named), self.those(|_| true));
        let (mut lasting, mut passing) = (self.trials.none(), self.trials.none());
        let (mut undone, mut others, mut withdrawals) =
            (self.trials.none(), Vec::new(), Vec::new());
        for (latest, key) in self.by_key(&records) {
            if self.trials.changes()[latest].is_undoing {
                undone |= &key & &named;
                withdrawals.extend(self.trials.changes()[latest].place().filter(|_| {
                    matches!(&self.trials.parts_of(latest)[..],
                        [(_, Edit::Given(key, None))] if self.names.nodes_named(key).count() == 0)
                }));
                if let Some(one) = key.ones().nth_back(1)
                    && self.without(&minus(&all, &self.trials.set_of([one])))? != first
                {
                    passing.insert(one);
                }
            } else if !key.is_disjoint(&named) {
                lasting |= &key & &named;
            } else if let Some(one) = self.last_that_matters(&key, &self.trials.none())? {
                lasting.insert(one);
            } else {
                others.push(key);
            }
        }
        // Of several changes that would each do, no single one is needed.
        let mut spared = others.iter().fold(self.trials.none(), |all, key| &all | key);
        if self.without(&spared)? != last {
            spared.clear();
            for key in &others {
                match self.last_that_matters(key, &spared)? {
                    Some(one) => lasting.insert(one),
                    None => spared |= key,
                }
            }
        }
        let mut has_stand_in = false;
        for key in others.iter().filter(|it| it.is_subset(&spared)) {
            has_stand_in = has_stand_in || self.without(&minus(&all, key))? != first;
        }
        let input = |one| match &self.trials.parts_of(one)[..] {
            [(node, Edit::Given(key, _))] => Some((*node, self.names.nodes_named(key).collect())),
            _ => None,
        };
        let places = |set: &Set| self.changes_in(set).filter_map(Change::place).collect_vec();
        Ok(Some(Needed {
            lasting: places(&lasting),
            until: self.changes_in(&lasting).map(|it| it.time).max(),
            passing: places(&passing),
            undone: places(&undone),
            withdrawals,
            has_stand_in,
            idle: spared.ones().filter_map(input).collect(),
        }))
    }

    /// The change since which a `key` has had values that give the last one, if its first does not.
    fn last_that_matters(&mut self, key: &Set, spared: &Set) -> Result<Option<usize>, Unfit> {
        let (last, mut undone) = (self.without(&self.trials.none())?, spared.clone());
        if self.without(&(key | spared))? != last {
            for one in key.ones().rev() {
                undone.insert(one);
                if self.without(&undone)? != last {
                    return Ok(Some(one));
                }
            }
        }
        Ok(None)
    }
}
