//! A why-not about an address is one about each prefix that covers it.
//!
//! Searches, notes and trials all follow one key. So each prefix is explained in turn as if it had
//! been asked about, and their causes are then put in one order. In a large fleet, a short prefix covers nearly
//! every address and has little to do with most. It is left out beside a cure, unless it could add another.

use std::mem::{replace, take};

use inquest_lookups::{Contest, WhyNotFinding, WhyNotQuery, WhyNotStart, covering_inputs};
use inquest_proof::Id;
use inquest_roster::NodeId;
use inquest_rules::Pattern;
use inquest_sealed::Subject;
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::cures::{Goal, Search, Way};
use super::{Reason, WhyNot};
use crate::graph::Graph;

type Reasons = Vec<(Reason, Outcome, usize)>;

/// The address in a question.
pub(super) struct Address<'w> {
    pub asked: &'w Pattern,
    pub outset: &'w WhyNotStart,
    /// The prefixes that cover it and that some node had, longest first.
    pub prefixes: Vec<Pattern>,
}

/// What keeps one prefix from giving the address a match.
struct Weighed<'p> {
    prefix: &'p Pattern,
    /// Why the prefix has no match itself. None if it has one.
    own: Option<Reasons>,
    /// The longer prefixes that the node holds.
    hidden_by: Vec<Pattern>,
}

impl<'w> Graph<'w> {
    /// None until all nodes have been heard.
    pub(super) fn address(
        &mut self,
        node: NodeId,
        asked: &'w Pattern,
        outset: &'w WhyNotStart,
    ) -> Option<Address<'w>> {
        let places = self.given_prefixes(node, asked, outset)?;
        let is_known = |(place, prefix): &(usize, Pattern)| {
            places.contains(place)
                || outset.last_match.as_ref() == Some(prefix)
                || !outset.is_unmatched && *prefix == outset.pattern
        };
        let prefixes = asked.covering().into_iter().enumerate().filter(is_known).map(|it| it.1);
        self.wanted.is_empty().then(|| Address { asked, outset, prefixes: prefixes.collect() })
    }

    /// Whether it is a why-not that has come only to things that never happened.
    pub(crate) fn has_found_no_cause(&self) -> bool {
        matches!(self.question.subject, Subject::WhyNot { .. })
            && self.why_not.settled.is_none()
            && !is_cure(&self.why_not.reasons)
    }

    /// The places in [`Pattern::covering`] of the prefixes that some node had an input for.
    fn given_prefixes(
        &mut self,
        node: NodeId,
        asked: &Pattern,
        outset: &WhyNotStart,
    ) -> Option<Vec<usize>> {
        let (mut places, mut fleet) = (Vec::new(), &outset.fleet[..]);
        let noted = self.large_fleet(node, asked).or_else(|| self.fleet_with_cut_offs(node, asked));
        if let Some(roster) = noted {
            let inputs = covering_inputs(self.cluster.program(roster.version)?, asked);
            let noted =
                self.noted_by_members(roster, inputs.iter().map(|it| it.1.clone()).collect())?;
            let is_noted = |input: &Pattern| noted.iter().any(|it| input.matches_key(it.1.key()));
            (places, fleet) =
                (inputs.iter().filter(|it| is_noted(&it.1)).map(|it| it.0).collect(), &[]);
        }
        let address = || Box::new(asked.clone());
        let fleet = fleet.iter().map(|&node| (node, WhyNotQuery::Prefixes(address())));
        let departed = self.departed(outset).into_iter();
        let departed =
            departed.map(|(node, end)| (node, WhyNotQuery::LeftPrefixes(address(), end)));
        for (node, query) in fleet.chain(departed) {
            if let Some(WhyNotFinding::Prefixes(found, cut)) = self.why_not_query(node, query, None)
            {
                places.extend(found);
                self.unsearched = self.unsearched.max(*cut);
            }
        }
        Some(places)
    }

    /// Finds the causes for every prefix. That of the `root` has been expanded.
    pub(super) fn weigh_prefixes(&mut self, root: usize, address: &Address<'w>) {
        let (node, mut ways) = (self.vertices[root].id.node(), Vec::new());
        let (mut of_root, ending) = (self.conclude_prefix(root, &mut ways), self.why_not.ending);
        let (mut all, mut longer) = (Vec::<Weighed>::new(), Vec::new());
        for prefix in &address.prefixes {
            let hidden_by = longer.clone();
            if self.pattern_of(root) == Some(prefix) {
                all.push(Weighed { prefix, own: Some(take(&mut of_root)), hidden_by });
            } else if !address.last_matched(prefix)
                && self.may_have_short_cure(&all)
                && self.is_idle_prefix(root, prefix, &longer)
            {
                self.why_not.tests.idle_prefixes.push(prefix.clone());
            } else {
                let own = self.explain_prefix(root, prefix, &mut ways);
                all.push(Weighed { prefix, own, hidden_by });
            }
            let keys = prefix.keys_only();
            if address.asked.keys_only().address()
                && !address.outset.is_uncovered
                && self.state(node, &keys, Some(root)).is_some_and(|it| !it.held.is_empty())
            {
                longer.push(keys);
            }
        }
        self.why_not.turn_to(Some(address.outset));

        let has_short_cure = all.iter().any(|it| it.is_curable() && !it.takes_two_cures());
        let has_cure = all.iter().any(Weighed::is_curable);
        let may_have_cure = has_cure || self.gaps.iter().any(|gap| gap.retry());
        all.retain(|it| match &it.own {
            _ if !it.is_curable() => !may_have_cure && it.hidden_by.is_empty(),
            Some(own) if it.takes_two_cures() => {
                !has_short_cure || own.len() == 1 || address.last_matched(it.prefix)
            }
            _ => true,
        });
        let mut found = Vec::new();
        for weighed in all {
            let rank = weighed.rank(address.outset);
            let mut reasons = self.lost_on_length(root, &weighed, &mut ways);
            reasons.extend(weighed.own.into_iter().flatten());
            found.push((rank, reasons));
        }
        let reasons = found.into_iter().sorted_by_key(|it| it.0).flat_map(|it| it.1);
        self.why_not.reasons = reasons.unique_by(|it| it.2).collect();
        self.why_not.ending = ending;
    }

    /// It is taken to be so if only a gap or a wanted finding could show otherwise, so that asking again only
    /// adds to the answer.
    fn may_have_short_cure(&self, weighed: &[Weighed]) -> bool {
        let is_open = !self.wanted.is_empty() || self.gaps.iter().any(|gap| gap.retry());
        weighed.iter().any(|it| !it.takes_two_cures() && (is_open || it.is_curable()))
    }

    /// Whether, in a large fleet, it takes more than one change for a prefix to give the address a match. That is so
    /// if it has none and a `longer` one hides it, or if it never had one and no trial of a single change gives one.
    fn is_idle_prefix(&mut self, root: usize, prefix: &Pattern, longer: &[Pattern]) -> bool {
        let (node, scope) = (self.vertices[root].id.node(), self.question.scope);
        let Some(roster) = self.large_fleet(node, prefix) else { return false };
        let held = self.state(node, &prefix.keys_only(), Some(root)).into_iter();
        let mut held = held.flat_map(|it| &it.held).filter_map(|it| it.entry.event());
        if held.any(|it| prefix.matches(&it.tuple)) {
            return false;
        }
        self.verify_pattern(node, prefix, scope.to.minus_ms(1), scope.to);
        if !longer.is_empty() {
            return true;
        }
        let last = WhyNotQuery::Ended(Box::new(prefix.clone()));
        let last = self.why_not_query(node, last, Some(root));
        !matches!(last, Some(WhyNotFinding::Went(Some(_))))
            && self.has_single_cure(roster, node, prefix) != Some(true)
    }

    /// An address also keeps its value for want of a longer prefix that has another.
    pub(super) fn weigh_longer_prefixes(&mut self, root: usize, address: &Address<'w>) {
        let (mut ways, stood) = (Vec::new(), self.why_not.stood);
        let mut reasons = self.holders_of_address(root, &mut ways);
        for prefix in address.prefixes.iter().take_while(|it| **it != address.outset.pattern) {
            let of_any = self.explain_prefix(root, &prefix.keys_only(), &mut ways).filter(is_cure);
            let same = self.why_not.would_give.iter().filter(|it| prefix.matches(&it.1));
            let of_other =
                of_any.into_iter().flatten().filter(|it| same.clone().all(|same| same.0 != it.2));
            reasons.extend(of_other.map(|(reason, _, at)| (reason, Outcome::NeverRetracted, at)));
        }
        self.why_not.turn_to(None);
        self.why_not.stood = stood;
        self.why_not.reasons = reasons.into_iter().unique_by(|it| it.2).collect();
    }

    /// What holds up the `root`, and for an address each shorter prefix that would take its place.
    pub(super) fn holders_of_address(&mut self, root: usize, ways: &mut Vec<Way>) -> Reasons {
        let (node, mut reasons) = (self.vertices[root].id.node(), self.conclude_prefix(root, ways));
        let in_force = self.why_not.in_force.take();
        let own = in_force.or(self.pattern_of(root)).cloned();
        let asked = self.question.subject.about().1;
        let prefixes =
            asked.filter(|it| it.keys_only().address()).into_iter().flat_map(Pattern::covering);
        for prefix in prefixes.skip_while(|it| Some(it) != own.as_ref()).skip(1) {
            let first = self.vertices.len();
            if self.state(node, &prefix.keys_only(), Some(root)).is_none_or(|it| it.held.is_empty())
            {
                continue;
            }
            // One with another value would hide all that are shorter still.
            let Some(at) = self.standing_vertex(root, node, &prefix) else { break };
            self.why_not.ways = take(ways);
            self.expand_from(first);
            self.root = Some(at);
            reasons.extend(self.conclude_prefix(at, ways));
            self.root = Some(root);
        }
        self.why_not.in_force = in_force;
        reasons.into_iter().unique_by(|it| it.2).collect()
    }

    /// The causes of a why-not about another prefix than the `root`'s. None if that has a match.
    /// Prefixes share vertices, such as links, so `ways` gathers those of all that are expanded.
    fn explain_prefix(
        &mut self,
        root: usize,
        prefix: &Pattern,
        ways: &mut Vec<Way>,
    ) -> Option<Reasons> {
        let (node, first) = (self.vertices[root].id.node(), self.vertices.len());
        let Some(outset) = self.outset(node, prefix) else { return Some(Vec::new()) };
        self.why_not.turn_to(Some(outset));
        match self.absence(node, prefix, Some(root)) {
            Some(absence) if absence.standing.is_empty() => {}
            found => return found.is_none().then(Vec::new),
        }
        let at = self.deeper(root, Id::Absent(node, Box::new(prefix.clone())));
        self.prover.replay_absent(at, self.why_not.stood);
        (self.root, self.why_not.ways) = (Some(at), take(ways));
        self.expand_from(first);
        let reasons = self.conclude_prefix(at, ways);
        self.root = Some(root);
        Some(reasons)
    }

    fn conclude_prefix(&mut self, at: usize, ways: &mut Vec<Way>) -> Reasons {
        self.finish_search(at);
        ways.clone_from(&self.why_not.ways);
        if self.wanted.is_empty() {
            self.conclude(at);
            ways.append(&mut self.why_not.ways);
        }
        take(&mut self.why_not.reasons)
    }

    /// What holds up each longer prefix that hides one.
    fn lost_on_length(&mut self, root: usize, loser: &Weighed, ways: &mut Vec<Way>) -> Reasons {
        let mut reasons = Reasons::new();
        for winner in &loser.hidden_by {
            let contest = Contest {
                winner: winner.clone(),
                loser: vec![loser.prefix.keys_only()],
                decided_by: String::new(),
                since: None,
                held_since: self.question.scope.to,
                is_fallback: false,
                has_ever_won: false,
                is_close: true,
            };
            let first = self.vertices.len();
            self.why_not.ways = take(ways);
            let needs = vec![(self.selection(root, &contest), Some(Outcome::LostSelection))];
            self.expand_from(first);
            let (subject, mut weighed) = (self.subject(), self.ways_to_win());
            *ways = take(&mut self.why_not.ways);
            weighed.extend(ways.iter().filter(|it| it.goal != Goal::Vertex(root)).cloned());
            weighed.push(Way { needs, ..Way::to(root) });
            weighed.iter_mut().for_each(|way| self.weigh(way, &subject));
            let leaves = self.causes_of_cures(&Search::new(&weighed), root, &subject);
            // What was there before the longer prefix, such as a link, did not make it win.
            let time = |at: usize| self.step_at(at).map(|it| it.record.time);
            let own = leaves.iter().filter(|it| self.mentions(it.2, &subject));
            let since = own.filter_map(|it| time(it.2)).min();
            let later = leaves.iter().filter(|it| time(it.2).is_none_or(|at| Some(at) >= since));
            reasons.extend(later.map(|&(reason, _, at)| (reason, Outcome::LostSelection, at)));
        }
        let note = &mut self.vertices[root].note;
        if !reasons.is_empty() && note.as_ref().is_none_or(|it| !it.contains(LOST_ON_LENGTH)) {
            self.vertices[root].add_note(LOST_ON_LENGTH.to_owned());
        }
        reasons
    }
}

const LOST_ON_LENGTH: &str = "it lost on prefix length";

impl<'w> WhyNot<'w> {
    /// Begins on another root. What is known of the vertices so far stays.
    fn turn_to(&mut self, outset: Option<&'w WhyNotStart>) {
        let fresh = Self { outset, stood: outset.and_then(|it| it.stood), ..Self::default() };
        let old = replace(self, fresh);
        (self.selections, self.unmet, self.too_wide) = (old.selections, old.unmet, old.too_wide);
        (self.open_to, self.excluded, self.unmissed) = (old.open_to, old.excluded, old.unmissed);
        (self.stood_still, self.widely_missing) = (old.stood_still, old.widely_missing);
        (self.tentative, self.tests) = (old.tentative, old.tests);
    }
}

impl Address<'_> {
    /// Whether the asked value was last held under a prefix. What ended it there is shown beside any shorter cure,
    /// which may yet fail its test.
    fn last_matched(&self, prefix: &Pattern) -> bool {
        self.outset.last_match.as_ref() == Some(prefix)
    }
}

impl Weighed<'_> {
    fn is_curable(&self) -> bool {
        self.own.as_ref().is_none_or(is_cure)
    }

    fn takes_two_cures(&self) -> bool {
        self.own.is_some() && !self.hidden_by.is_empty()
    }

    /// Shorter cures come first, then the prefix that gave way to the one in force, and then what is
    /// held up before what was withdrawn or is merely worse.
    fn rank(&self, address: &WhyNotStart) -> (bool, bool, u8) {
        let gave_way = !address.is_uncovered && address.last_match.as_ref() == Some(self.prefix);
        let kind = match self.own.iter().flatten().next() {
            Some((_, Outcome::Withdrawn, _)) => 1,
            Some((_, Outcome::LostSelection, _)) => 2,
            Some((Reason::Condition | Reason::NeverGiven, ..)) | None => 3,
            Some(_) => 0,
        };
        (self.takes_two_cures(), !gave_way, kind)
    }
}

/// Whether some causes can be undone, and do not just say that nothing ever led there.
fn is_cure(reasons: &Reasons) -> bool {
    use Reason::{Condition, Cycle, NeverGiven, NeverWired, Unreachable};
    reasons.iter().all(|it| it.0 != NeverGiven)
        && reasons.iter().any(|it| !matches!(it.0, Condition | Cycle | NeverWired | Unreachable))
}
