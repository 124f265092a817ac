//! A tuple that stays away although its grounds are back. An edit may have lain dormant since it last came.

use inquest_roster::Time;
use inquest_rules::explain::{Branch, Claim, Explanation};
use itertools::Itertools;

use super::Inquiry;
use super::bursts::lasting;
use super::reading::{Around, NodeObservation};

impl<'w> Inquiry<'_, 'w> {
    /// Lists as possible causes of `at` the edits that were made after the tuple that a `removal` took
    /// away had come.
    pub fn suspect_edits(&mut self, at: usize, removal: NodeObservation<'w>) {
        let Some(since) = self.previous(removal).map(|it| it.it.seen()) else { return };
        let edits = self.aside(|this| this.edits_since(at, removal, since));
        edits.into_iter().rev().for_each(|edit| self.suspect(at, edit));
    }

    /// The same for each removal on the way to the `root`, if the tuple's grounds stand again.
    pub fn suspect_edits_behind(&mut self, root: usize) {
        let (mut next, to) = (Some(root), self.scope.to);
        while let Some((at, step)) = next.and_then(|at| Some((at, self.observation(at)?))) {
            let Some(old) = step.it.before.as_ref().filter(|_| !step.it.present) else { return };
            next = self.graph.vertices[at].trigger.filter(|&it| it > at);
            let (rule, old) =
                (self.found.bases.get(&at).and_then(|it| it.1), self.program.pattern_of(old));
            let is_withheld = |this: &mut Self| {
                let (node, old) = (step.node, old?);
                this.edit_rules(step).next()?;
                this.last(node, &old.keys_only(), to, None).pop().filter(|it| it.is(&step))?;
                let own =
                    this.grounding(&old).find(|it| Some(&*it.name) == rule && !it.is_origin())?;
                let ways = this.at_instant(own, node, &old, to, None).into_iter();
                let mut rows = ways.filter_map(|it| {
                    if let Branch::Holds { rows, .. } = it { Some(rows) } else { None }
                });
                rows.find(|rows| rows.iter().any(|it| it.start.order() > step.order()))
            };
            let rows = self.aside(is_withheld);
            if rows.is_some() || self.was_refusal(at) {
                self.rely_on(
                    rows.iter().flatten().map(|it| it.start),
                    (step.node, &[]),
                    to,
                    Some(at),
                );
                self.suspect_edits(at, step);
            }
        }
    }

    /// Whether the trigger of a removal's vertex is a ground that was [refused](Self::is_refused).
    pub fn was_refusal(&mut self, at: usize) -> bool {
        let trigger = self.graph.vertices[at].trigger.and_then(|it| self.observation(it));
        self.observation(at).zip(trigger).is_some_and(|(removal, it)| self.is_refused(removal, it))
    }

    /// Whether a tuple went although the new value of its `ground` would give the key another. The
    /// rules do not say why the daemon refused that, so an edit may be the reason.
    pub fn is_refused(
        &mut self,
        removal: NodeObservation<'w>,
        ground: NodeObservation<'w>,
    ) -> bool {
        let is_replaced = !removal.it.present && ground.it.present && ground.node == removal.node;
        if !is_replaced || self.edit_rules(removal).next().is_none() {
            return false;
        }
        let look = |this: &mut Self| {
            let (key, at) =
                (this.program.pattern_of_key(removal.it.tuple.key())?, removal.it.seen());
            let mut branches = this
                .grounding(&key)
                .flat_map(|it| this.at_instant(it, removal.node, &key, at, None));
            branches.find(|it| matches!(it, Branch::Holds { rows, .. } if rows.iter().any(|it| it.start.is(&ground))))
        };
        self.aside(look).is_some()
    }

    fn edits_since(
        &mut self,
        at: usize,
        removal: NodeObservation<'w>,
        since: Time,
    ) -> Vec<NodeObservation<'w>> {
        let Some(head) = self.program.pattern_of(removal.it.subject()) else { return Vec::new() };
        let (span, mut edits) = ((since.plus_ms(1).min(self.scope.to), self.scope.to), Vec::new());
        for (rule, place) in self.edit_rules(removal) {
            let lookups = &mut Vec::new();
            let mut around = Around { inquiry: self, span, under: Some(at), lookups };
            let ways = around.ways(rule, removal.node, &head, span.1);
            edits.extend(ways.iter().map(|way| way.rows[place].start));
        }
        edits.retain(|it| !(it.it.stamp.is_found && it.it.before.is_none()));
        edits.sort_by_key(|it| (it.node, it.it.tuple.key(), it.it.position));
        edits.dedup_by(|a, b| a.is(b));
        edits
            .chunk_by(NodeObservation::has_key_of)
            .flat_map(lasting)
            .sorted_by_key(NodeObservation::order)
            .collect()
    }

    /// The rules by which an edit can change a key, each with the place of its `changed` atom.
    fn edit_rules(
        &self,
        of: NodeObservation,
    ) -> impl Iterator<Item = ((usize, &'w Explanation), usize)> + use<'w> {
        let rules = self.rules(of.it.tuple.table()).filter_map(|rule| match rule.1.claim {
            Claim::Follows(place) => self.is_input(rule.1.table_of(place)).then_some((rule, place)),
            _ => None,
        });
        rules.collect_vec().into_iter()
    }
}
