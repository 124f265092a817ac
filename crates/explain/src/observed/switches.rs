//! `why-not`: a key is a switch if one `changed` rule says that one of its values brings a tuple, and another
//! that a second value gives that table another state. While it has the second, it is in the way.

use inquest_rules::explain::{Branch, Claim};

use super::Inquiry;
use super::alternatives::{Keys, Screened};
use super::reading::{Lifetime, NodeObservation};

impl<'w> Inquiry<'_, 'w> {
    /// The switches that are set against a tuple. None counts if the tuple has come since it was set.
    pub fn switches(
        &mut self,
        at: usize,
        (node, asked): &Keys,
        removals: &[NodeObservation<'w>],
    ) -> Vec<Lifetime<'w>> {
        let (program, to, mut off) = (self.program, self.scope.to, Vec::new());
        let rules = self.rules(asked.table()).filter_map(|(_, rule)| match rule.claim {
            Claim::Follows(place) => Some((rule, rule.table_of(place), program.state_of(rule)?)),
            _ => None,
        });
        let rules = Vec::from_iter(rules.filter(|_| asked.keys_only() != *asked));
        for (rule, table, state) in &rules {
            let opposed = rules.iter().filter(|it| it.1 == *table && it.2 != *state);
            if opposed.clone().next().is_none() {
                continue;
            }
            let branches = self.search(*node, to, Some(at), |program, seen| {
                let mut seen = Screened::new(seen, |_, _, is_changed| is_changed);
                program.hindrances(rule, *node, asked, &mut seen)
            });
            for branch in branches {
                let Branch::Lacks { node: holder, pattern, later, .. } = branch else { continue };
                let stands = |it| {
                    let standing = self.covered(*node, it, to, to, Some(at));
                    standing.iter().any(|row| row.end.is_none() && it.matches(&row.start.it.tuple))
                };
                if pattern.table() != *table || !later.iter().all(stands) {
                    continue;
                }
                let is_off = |row: &Lifetime| {
                    let tuple = &row.start.it.tuple;
                    let mut rules = opposed.clone();
                    row.end.is_none()
                        && !pattern.matches(tuple)
                        && rules
                            .any(|it| !program.heads_by(it.0, holder, (holder, tuple)).is_empty())
                };
                off.extend(
                    self.covered(holder, &pattern, to, to, Some(at)).into_iter().filter(is_off),
                );
            }
        }
        for &removal in removals.iter().take(if off.is_empty() { 0 } else { removals.len() }) {
            let came = self.previous(removal).map(|it| it.it.seen());
            off.retain(|it| came <= Some(it.start.it.seen()));
        }
        off
    }
}
