//! `why` over a window: the changes beside its trigger that a new value could not have done without.

use foldhash::HashSet;
use inquest_roster::{NodeId, Time};
use inquest_rules::explain::{Branch, Explanation, Observations};
use inquest_rules::{Pattern, Tuple};
use itertools::Itertools;

use super::Inquiry;
use super::reading::{Around, Sighting, Spell};
use super::trials::Support;

/// Some keys of one node have other values than those that were seen.
struct Restored<'a, 'w, O> {
    seen: &'a mut O,
    place: (NodeId, &'a Pattern),
    values: &'a [Spell<'w>],
}

impl<'w> Inquiry<'_, 'w> {
    pub fn follow_needs(&mut self, root: usize) {
        let since = self.start_of_difference(root).unwrap_or(self.scope.from);
        let (mut open, mut met, mut causes) = (vec![root], HashSet::default(), Vec::new());
        while let Some(at) = open.pop() {
            let change = self.observation(at).filter(|it| is_seen_since(it, since));
            let Some(change) = change.filter(|_| met.insert(at)) else { continue };
            let support = self.found.supports.get(&at).cloned();
            let mut needs = match &support {
                Some(support) => self.needs_to_come(support, since),
                None => self.needs_to_go(at, change, since).unwrap_or_default(),
            };
            let trigger = self.graph.vertices[at].trigger;
            let led = trigger.iter().chain(self.found.holds.get(&at).into_iter().flatten());
            let grounds = support.iter().flat_map(|it| &it.grounds);
            let led = led.filter_map(|&it| self.observation(it));
            needs.extend(led.filter(|led| !grounds.clone().any(|it| it.has_key_of(led))));
            for need in needs.into_iter().filter(|it| is_seen_since(it, since)) {
                // A rule that is `in step` may have picked another change of that key.
                let own = trigger.and_then(|it| self.observation(it));
                let need = self.whole(own.filter(|it| it.has_key_of(&need)).unwrap_or(need));
                let vertex = self.vertex(need, Some(at));
                let cause = self.follow_trail(vertex, need);
                causes.extend(cause.filter(|&it| self.only_comes_back(it, since) != Some(true)));
                open.push(vertex);
            }
        }
        let found = &mut self.found;
        let explained = found.net_change.as_mut().or(found.bursts.first_mut());
        explained.into_iter().for_each(|(_, own)| own.extend(&causes));
        found.causes.extend(causes);
    }

    /// None if that is the window's start. Between equal ends, it is the root's own change that counts.
    fn start_of_difference(&mut self, root: usize) -> Option<Time> {
        self.only_comes_back(root, self.scope.from)?.then_some(())?;
        let previous = self.previous(self.observation(root)?)??;
        Some(previous.it.seen().plus_ms(1))
    }

    /// The grounds whose earlier values would not do, and the ends of the blocks that stood then.
    fn needs_to_come(&mut self, support: &Support<'w>, since: Time) -> Vec<Sighting<'w>> {
        let (program, Sighting { node, it }, mut needs) = (self.program, support.tuple, Vec::new());
        for &ground in support.grounds.iter().filter(|it| is_seen_since(it, since)) {
            let Some(old) = self.value_before(ground, since) else { continue };
            let would_do = support.holds_with(program, ground, old.map(|it| &it.it.tuple));
            needs.extend((!would_do).then_some(ground));
        }
        for not in &support.negated {
            let blocks = self.stood_before(node, &not.keys_only(), since).unwrap_or_default();
            for block in blocks.into_iter().filter(|it| not.matches(&it.start.it.tuple)) {
                needs.extend(self.end_of(block.start, it.seen()));
            }
        }
        needs
    }

    /// The changes without each of which the rules would still give the key a value, and those that
    /// lifted what had kept all updates from it.
    fn needs_to_go(
        &mut self,
        at: usize,
        removal: Sighting<'w>,
        since: Time,
    ) -> Option<Vec<Sighting<'w>>> {
        let Sighting { node, it } = removal;
        let (key, span) = (self.program.pattern_of_key(it.tuple.key())?, (it.seen(), it.seen()));
        (!it.present && it.stamp.cites.is_empty()).then_some(())?;
        let (old, mut places) = (self.value_before(removal, since)??, Vec::new());
        self.aside(|inquiry| {
            for way in inquiry.supplies(at, old, since.minus_ms(1)).into_iter().map(|it| it.way) {
                places.extend(way.lacks.iter().map(|(node, it)| (*node, it.keys_only())));
                places.extend(way.blocks.iter().filter_map(|Spell { start, .. }| {
                    Some((start.node, inquiry.program.pattern_of_key(start.it.tuple.key())?))
                }));
            }
            let name = inquiry.found.bases.get(&at).and_then(|it| it.1);
            let is_own = |rule: &&Explanation| name == Some(&*rule.name) && rule.can_hold_up();
            if let Some(rule) = inquiry.grounding(&key).find(is_own) {
                let holds = |all: Vec<_>| all.iter().any(|it| matches!(it, Branch::Holds { .. }));
                let mut lookups = Vec::new();
                let around = Around { inquiry, span, under: Some(at), lookups: &mut lookups };
                let is_due = holds(around.run(node, |it, seen| it.explain(rule, node, &key, seen)));
                for place in
                    lookups.into_iter().filter(|_| !is_due).map(|it| (it.node, it.keys)).unique()
                {
                    let values = &inquiry.standing(place.0, &place.1, since.minus_ms(1));
                    let branches = inquiry.search(node, span, Some(at), |program, seen| {
                        let mut seen = Restored { seen, place: (place.0, &place.1), values };
                        program.explain(rule, node, &key, &mut seen)
                    });
                    places.extend(holds(branches).then_some(place));
                }
            }
            places.retain(|(_, keys)| keys.is_exact());
            places.iter().flat_map(|(node, key)| inquiry.last(*node, key, span.1, None)).collect()
        })
    }

    /// The last change of a tuple's key by some time, unless that is the tuple itself.
    fn end_of(&mut self, tuple: Sighting<'w>, by: Time) -> Option<Sighting<'w>> {
        let key = self.program.pattern_of_key(tuple.it.tuple.key())?;
        self.aside(|this| this.last(tuple.node, &key, by, None))?.pop().filter(|it| !it.is(&tuple))
    }

    /// Whether a change leaves its key as it was before some time.
    fn only_comes_back(&mut self, at: usize, since: Time) -> Option<bool> {
        let change @ Sighting { it, .. } = self.observation(at)?;
        let old = self.value_before(change, since)?.map(|old| &old.it.tuple);
        Some(it.seen() >= since && old == it.present.then_some(&it.tuple))
    }

    fn value_before(&mut self, of: Sighting, time: Time) -> Option<Option<Sighting<'w>>> {
        let key = self.program.pattern_of_key(of.it.tuple.key())?;
        Some(self.stood_before(of.node, &key, time)?.pop().map(|it| it.start))
    }

    fn stood_before(&mut self, node: NodeId, keys: &Pattern, time: Time) -> Option<Vec<Spell<'w>>> {
        self.aside(|this| this.standing(node, keys, time.minus_ms(1)))
    }
}

impl<'w, O: Observations<Row = Spell<'w>>> Observations for Restored<'_, 'w, O> {
    type Row = Spell<'w>;

    fn rows(&mut self, node: NodeId, keys: &Pattern, changed: bool) -> Vec<(Spell<'w>, Tuple)> {
        match (node, keys) == self.place {
            true => self.values.iter().map(|it| (*it, it.start.it.tuple.clone())).collect(),
            false => self.seen.rows(node, keys, changed),
        }
    }

    fn blockers(&mut self, node: NodeId, pattern: &Pattern) -> Vec<Spell<'w>> {
        self.seen.blockers(node, pattern)
    }
}

fn is_seen_since(change: &Sighting, since: Time) -> bool {
    change.it.seen() >= since && !change.it.stamp.is_found
}
