//! Why an observed tuple never came, or never went.
//!
//! The rules are run backwards from the missing tuple, until they meet a node that had all that it
//! would rest on, a tuple with another value, or an origin that was withdrawn.

use inquest_roster::NodeId;
use inquest_rules::Pattern;
use inquest_rules::explain::{Branch, Claim};
use itertools::Itertools;

use super::Inquiry;
use super::reading::{Sighting, Spell};
use crate::ChangeKind;
use crate::answer::{Basis, Outcome};
use crate::verdict::graph::{Body, Id, Trust};

/// What keeps the tuple away, and the cause of that if it is known.
type Obstacle = (Outcome, Option<usize>);

impl<'w> Inquiry<'_, 'w> {
    pub fn explain_absence(&mut self, node: NodeId, pattern: &Pattern) {
        let (from, to, prefixes) = (self.scope.from, self.scope.to, pattern.covering());
        let stood = prefixes.iter().find_map(|pattern| {
            let spells = self.covered(node, &pattern.keys_only(), from, to, None);
            let is_it =
                |it: &&Spell| pattern.matches(&it.start.it.tuple) && it.distance_ms(from, to) == 0;
            spells.iter().rfind(is_it).map(|spell| spell.start)
        });
        if let Some(stood) = stood {
            self.found.outcome = Some(Outcome::Happened);
            let whole = self.whole(stood);
            return self.explain_root(whole);
        }
        if from < to {
            prefixes.iter().for_each(|it| self.doubt_during(node, it, (from, to), None));
        }
        let root = self.absence(node, pattern, None);
        self.graph.root = Some(root);
        if prefixes.len() > 1 {
            self.absent_prefixes(root, node, &prefixes);
        }
        let (mut obstacles, mut at) = (Vec::new(), usize::from(prefixes.len() > 1));
        while at < self.graph.vertices.len() && self.has_room(at) {
            if let Id::Absent(node, pattern) = self.graph.vertices[at].id.clone() {
                obstacles.extend(self.obstacles(at, node, &pattern));
            }
            at += 1;
        }
        // Of several obstacles, the one that took the tuple away comes first.
        let (took, _) = self.quietly(|this| {
            let removal =
                prefixes.iter().flat_map(|it| this.removals(root, node, it)).collect_vec();
            this.cause_of(root, removal.into_iter().max_by_key(Sighting::order)?)
        });
        obstacles.sort_by_key(|&(_, cause)| (cause.is_none(), cause != took));
        self.found.causes.extend(obstacles.iter().filter_map(|&(_, cause)| cause));
        self.found.outcome = Some(match obstacles.first() {
            Some(&(outcome, Some(_))) => outcome,
            _ if !self.graph.gaps.is_empty() => Outcome::Unknown,
            _ if self.found.unsearched.is_some() => Outcome::NotOriginated,
            _ => Outcome::NeverOriginated,
        });
        if obstacles.is_empty() && self.graph.gaps.is_empty() {
            self.found.causes.push(root);
        }
    }

    pub fn explain_stay(&mut self, node: NodeId, pattern: &Pattern) {
        let removal = self.list_changes(node, pattern, Some(ChangeKind::Disappear));
        self.found.changes.clear();
        self.found.nearest.clear();
        if let Some(removal) = removal.filter(|it| it.it.seen() >= self.scope.from) {
            self.found.outcome = Some(Outcome::Happened);
            return self.explain_root(removal);
        }
        let root = self.graph.add(Id::Still(node, Box::new(pattern.clone())), Body::Absence, None);
        let held = self.held(node, pattern, Some(root));
        self.graph.root = Some(root);
        self.check_absence(root);
        self.found.outcome = Some(match held.is_empty() {
            _ if !self.graph.gaps.is_empty() => Outcome::Unknown,
            true => Outcome::NeverHeld,
            false => Outcome::NeverRetracted,
        });
        for held in held {
            let vertex = self.vertex(held, Some(root));
            self.conditions.push((vertex, self.scope.to));
        }
        self.follow_conditions();
        // What holds it up is an origin of a table that others can explain, such as a route.
        let explained = |it: Sighting| {
            let rules = self.program.explanations().iter();
            let mut own = rules.filter(|rule| rule.table() == it.it.tuple.table());
            own.any(|rule| rule.is_origin())
        };
        let origins = self.found.bases.iter().filter(|(_, basis)| basis.0 == Basis::Origin);
        let origins =
            origins.map(|(&at, _)| at).filter(|&at| self.observation(at).is_some_and(explained));
        let depth = |&at: &usize| (std::cmp::Reverse(self.graph.vertices[at].depth), at);
        let origins = origins.sorted_by_key(depth).collect_vec();
        self.found.causes.extend(origins);
    }

    /// An address lacks every prefix that covers it, and that any node has or had.
    fn absent_prefixes(&mut self, root: usize, node: NodeId, prefixes: &[Pattern]) {
        let (fleet, to) = (self.graph.fleet(), self.scope.to);
        for prefix in prefixes {
            let known =
                fleet.iter().flat_map(|&node| self.last(node, &prefix.keys_only(), to, Some(root)));
            if known.count() > 0 {
                self.absence(node, prefix, Some(root));
            }
        }
    }

    /// Adds the absences that one rests on, and returns the obstacles at it.
    fn obstacles(&mut self, at: usize, node: NodeId, pattern: &Pattern) -> Vec<Obstacle> {
        let (to, keys) = (self.scope.to, pattern.keys_only());
        self.doubt(node, pattern, to, Some(at));
        let standing = self.covered(node, &keys, to, to, Some(at));
        let other =
            standing.iter().find(|it| it.end.is_none() && keys.is_exact()).map(|it| it.start);
        let removals = self.removals(at, node, pattern);
        self.check_absence(at);

        let mut obstacles = Vec::new();
        let (mut is_lacking, mut has_grounds) = (false, false);
        let rules = self.program.explanations().iter();
        for rule in rules.filter(|it| it.claim == Claim::RestsOn && it.table() == keys.table()) {
            if rule.is_origin() {
                for &removal in &removals {
                    let old = self.program.pattern_of(removal.it.subject());
                    let ways = old.map(|old| self.at_instant(rule, node, &old, to, Some(at)));
                    if ways.iter().flatten().any(|way| matches!(way, Branch::Holds { .. })) {
                        obstacles.push((Outcome::Withdrawn, self.cause_of(at, removal)));
                    }
                }
                continue;
            }
            let (lacked, mut due) = (is_lacking, None);
            for branch in self.at_instant(rule, node, pattern, to, Some(at)) {
                match branch {
                    Branch::Holds { rows, .. } => due = due.or(Some(rows)),
                    Branch::Lacks { node, pattern } if !has_grounds => {
                        is_lacking = true;
                        self.absence(node, &pattern, Some(at));
                    }
                    _ => {}
                }
            }
            // A later rule is another way to the tuple, and says nothing while the first is blocked.
            if let Some(rows) =
                due.filter(|_| !std::mem::replace(&mut has_grounds, true) && !lacked)
            {
                let ended =
                    other.map(|it| self.whole(it)).into_iter().chain(removals.iter().copied());
                let ended = ended.max_by_key(Sighting::order);
                obstacles.push(self.withheld(at, node, &rows, ended));
            }
        }
        if let Some(other) = other.filter(|_| !has_grounds && !is_lacking) {
            let other = self.whole(other);
            obstacles.push((Outcome::Withdrawn, self.cause_of(at, other)));
        }
        obstacles
    }

    /// All that a tuple would rest on stood, and yet it was not seen. It may have `ended` since.
    fn withheld(
        &mut self,
        at: usize,
        node: NodeId,
        rows: &[Spell<'w>],
        ended: Option<Sighting<'w>>,
    ) -> Obstacle {
        for row in rows {
            let vertex = self.vertex(row.start, Some(at));
            self.conditions.push((vertex, self.scope.to));
        }
        let (roster, first) = (self.graph.cluster.roster(), rows.first().map(|row| row.start));
        let had = first.map(|it| {
            format!(
                "although {} had {}",
                roster.name(it.node),
                self.program.show(&it.it.tuple, roster)
            )
        });
        self.graph.vertices[at].note = had;
        let outcome = match ended {
            _ if rows.iter().any(|row| row.start.node != node) => Outcome::SentNotReceived,
            Some(other) if other.it.present => Outcome::LostSelection,
            _ => Outcome::Filtered,
        };
        let is_later = |it: &Sighting| rows.iter().all(|row| row.start.it.seen() <= it.it.seen());
        let cause = ended.filter(is_later).and_then(|ended| self.cause_of(at, ended));
        (outcome, cause.or(Some(at).filter(|&at| self.graph.vertices[at].trust == Trust::Verified)))
    }

    fn cause_of(&mut self, under: usize, change: Sighting<'w>) -> Option<usize> {
        let vertex = self.vertex(change, Some(under));
        self.follow_trail(vertex, change)
    }

    /// The last changes that took a match away.
    fn removals(&mut self, under: usize, node: NodeId, pattern: &Pattern) -> Vec<Sighting<'w>> {
        let mut last = self.last(node, &pattern.keys_only(), self.scope.to, Some(under));
        last.retain(|it| !it.it.present && pattern.matches(it.it.subject()));
        last
    }

    /// The same record, with the tuple that it replaced.
    fn whole(&mut self, start: Sighting<'w>) -> Sighting<'w> {
        let key = self.program.pattern_of_key(start.it.tuple.key());
        let (last, _) =
            self.quietly(|this| key.map(|key| this.last(start.node, &key, start.it.seen(), None)));
        last.into_iter().flatten().find(|last| last.is(&start)).unwrap_or(start)
    }

    fn absence(&mut self, node: NodeId, pattern: &Pattern, under: Option<usize>) -> usize {
        let (id, count) = (Id::Absent(node, Box::new(pattern.clone())), self.graph.vertices.len());
        let at = self.graph.add(id, Body::Absence, under);
        // Absences lean on one another in circles, so each keeps only the edge that found it.
        if at == count {
            if pattern.address() {
                self.graph.take_as_read(at);
            }
            under.into_iter().for_each(|under| self.graph.vertices[under].next.push(at));
        }
        at
    }

    fn check_absence(&mut self, at: usize) {
        let node = self.graph.vertices[at].id.node();
        let bears = |gap: &crate::verdict::gaps::Gap| {
            gap.node == node && gap.under.is_none_or(|it| it == at)
        };
        if self.graph.gaps.iter().any(bears) {
            self.graph.vertices[at].trust.lower_to(Trust::listed("its feed may have missed it"));
        }
        self.graph.take_as_read(at);
    }
}
