//! A tuple that comes back from a peer cannot hold up the key that it came from.

use inquest_roster::Time;
use inquest_rules::Pattern;
use inquest_rules::explain::Branch;

use super::Inquiry;
use super::reading::{Lifetime, NodeObservation};

/// A search for an echo's source gives up after so many tuples.
const MAX_GROUNDS: usize = 256;

impl<'w> Inquiry<'_, 'w> {
    /// Whether one of some `grounds` came after a tuple and, `at` some time, rests on that.
    pub fn has_echo(
        &mut self,
        grounds: &[NodeObservation<'w>],
        of: NodeObservation,
        at: Time,
    ) -> bool {
        let later = grounds.iter().filter(|it| it.order() > of.order());
        let (mut all, mut next) = (Vec::from_iter(later.copied()), 0);
        let leads_back = |this: &mut Self| {
            while let Some(&ground) = all.get(next).filter(|_| next < MAX_GROUNDS) {
                let Some(tuple) = this.program.pattern_of(&ground.it.tuple) else { break };
                for row in this.first_way(ground, &tuple, at).into_iter().flatten() {
                    all.extend((!row.start.is_among(&all)).then_some(row.start));
                }
                next += 1;
                if of.is_among(&all) {
                    return true;
                }
            }
            false
        };
        self.aside(leads_back)
    }

    fn first_way(
        &mut self,
        of: NodeObservation,
        tuple: &Pattern,
        at: Time,
    ) -> Option<Vec<Lifetime<'w>>> {
        let rules = self.grounding(tuple);
        let mut branches = rules.flat_map(|rule| self.at_instant(rule, of.node, tuple, at, None));
        branches.find_map(|it| if let Branch::Holds { rows, .. } = it { Some(rows) } else { None })
    }

    /// The rows of a branch that holds without an echo of a tuple.
    pub fn sound_rows(
        &mut self,
        branch: &Branch<Lifetime<'w>>,
        of: NodeObservation,
        at: Time,
    ) -> Option<Vec<Lifetime<'w>>> {
        let Branch::Holds { rows, .. } = branch else { return None };
        let grounds = Vec::from_iter(rows.iter().map(|it| it.start));
        (!self.has_echo(&grounds, of, at)).then(|| rows.clone())
    }
}
