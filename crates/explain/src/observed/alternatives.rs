//! `why-not`: a rule that may pick any of several keys has a way for each of them.

use inquest_roster::NodeId;
use inquest_rules::explain::{Branch, Explanation, Observations};
use inquest_rules::{Pattern, Tuple};
use itertools::Itertools;

use super::Inquiry;
use super::needs::Restored;
use super::reading::Lifetime;

/// Some keys, and the node that has them.
pub(super) type Keys = (NodeId, Pattern);

/// Reads nothing of what `hides` picks.
pub(super) struct Screened<'a, O, F> {
    seen: &'a mut O,
    hides: F,
    /// The lookups that found rows, and could have found others.
    open: Vec<Keys>,
}

/// What a rule says of an absence.
pub(super) struct Ways<'w> {
    pub branches: Vec<Branch<Lifetime<'w>>>,
    /// The grounds that have some keys, and might have others.
    pub open: Vec<Keys>,
    /// Whether a way was put off.
    pub has_unopened: bool,
}

impl<'a, O, F> Screened<'a, O, F> {
    pub fn new(seen: &'a mut O, hides: F) -> Self
    where
        F: Fn(NodeId, &Pattern, bool) -> bool,
    {
        Self { seen, hides, open: Vec::new() }
    }
}

impl<'w> Inquiry<'_, 'w> {
    /// A way to another node that has never been open here, as over a session that has never been up, took nothing
    /// away. So it is put off, and followed only if nothing else is in the way.
    pub fn ways_to(&mut self, at: usize, rule: &Explanation, (node, head): &Keys) -> Ways<'w> {
        let (node, to, mut unopened) = (*node, self.scope.to, Vec::new());
        let is_one_of_many = !head.keys_only().is_exact() && rule.reads_other_nodes();
        for branch in
            is_one_of_many.then(|| self.own_part(at, rule, node, head)).into_iter().flatten()
        {
            let Branch::Lacks { node: peer, pattern, later, .. } = branch else { continue };
            let never_stood = |this: &mut Self, keys: Pattern| {
                this.standing(node, &keys, to).is_empty()
                    && this.last(node, &keys, to, None).is_empty()
            };
            if peer != node
                && later.iter().any(|it| self.aside(|this| never_stood(this, it.keys_only())))
            {
                unopened.push((peer, pattern));
            }
        }
        let is_put_off = |peer, keys: &Pattern, _| {
            unopened.iter().any(|(own, lacked)| *own == peer && lacked.keys_only() == *keys)
        };
        let mut open = Vec::new();
        let mut branches = self.search(node, to, Some(at), |program, seen| {
            let mut seen = Screened::new(seen, is_put_off);
            let branches = program.hindrances(rule, node, head, &mut seen);
            open = seen.open;
            branches
        });
        branches.retain(|branch| {
            let Branch::Lacks { node, pattern, .. } = branch else { return true };
            let keys = (*node, pattern.keys_only());
            open.retain(|it| *it != keys);
            !is_put_off(keys.0, &keys.1, false)
        });
        let has_unopened = !unopened.is_empty();
        self.unopened.extend(unopened.into_iter().map(|keys| (at, keys)));
        Ways { branches, open: open.into_iter().unique().collect(), has_unopened }
    }

    /// Runs a rule as far as its own node's tables take it.
    fn own_part(
        &mut self,
        at: usize,
        rule: &Explanation,
        node: NodeId,
        head: &Pattern,
    ) -> Vec<Branch<Lifetime<'w>>> {
        let to = self.scope.to;
        self.without_doubts(|this| {
            this.search(node, to, Some(at), |program, seen| {
                program.hindrances(
                    rule,
                    node,
                    head,
                    &mut Screened::new(seen, |it, _, _| it != node),
                )
            })
        })
    }

    /// The tuples that some `open` grounds have lost, and with each of which a rule would hold.
    pub fn lost_keys(
        &mut self,
        at: usize,
        (rule, (node, head)): (&Explanation, &Keys),
        (holder, open): &Keys,
    ) -> Vec<Pattern> {
        let (program, to, mut lost) = (self.program, self.scope.to, Vec::new());
        for last in self.without_doubts(|this| this.last_of_each(*holder, open, to, at)) {
            let Some(start) = last.it.before.as_ref().and_then(|_| self.previous(last)) else {
                continue;
            };
            let [is_enough, was_enough] = [last, start].map(|start| {
                let value = Lifetime { start, end: None };
                let branches = self.aside(|this| {
                    this.search(*node, to, Some(at), |program, seen| {
                        program.explain(rule, *node, head, &mut Restored { seen, value })
                    })
                });
                start.it.present && branches.iter().any(|it| matches!(it, Branch::Holds { rows, .. } if rows.iter().any(|it| it.start.is(&start))))
            });
            let old = program.pattern_of(&start.it.tuple).filter(|_| was_enough && !is_enough);
            lost.extend(old.map(|it| if last.it.present { it } else { it.keys_only() }));
        }
        lost
    }

    /// The keys that some `open` grounds lack, as far as their own rules say which they could have.
    pub fn lacked_keys(&mut self, at: usize, (holder, open): &Keys) -> Vec<Pattern> {
        let standing = self.aside(|this| this.standing(*holder, open, this.scope.to));
        let rules = self.grounding(open).filter(|it| !it.is_origin());
        let heads =
            rules.flat_map(|it| self.own_part(at, it, *holder, open)).filter_map(|it| match it {
                Branch::Holds { head, .. } | Branch::Lacks { head, .. } => Some(head.keys_only()),
                _ => None,
            });
        let is_lacked =
            |keys: &Pattern| standing.iter().all(|it| !keys.matches(&it.start.it.tuple));
        heads.filter(is_lacked).unique().collect()
    }
}

impl<O: Observations, F: Fn(NodeId, &Pattern, bool) -> bool> Observations for Screened<'_, O, F> {
    type Row = O::Row;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(O::Row, Tuple)> {
        if (self.hides)(node, keys, changed) {
            return Vec::new();
        }
        let rows = self.seen.rows(node, keys, changed);
        self.open.extend((!rows.is_empty() && !keys.is_exact()).then(|| (node, keys.clone())));
        rows
    }

    fn blockers(&mut self, node: NodeId, pattern: &Pattern) -> Vec<O::Row> {
        self.seen.blockers(node, pattern)
    }
}
