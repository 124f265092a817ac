//! Which of a why-not's obstacles are its causes, and so what its outcome is.
//!
//! Most of what a why-not meets is absent for no reason worth telling: every node but one never
//! originated a prefix. The causes are those of the cheapest cures, and of any other short cure that
//! shares nothing with them. So a change that alone keeps the tuple away is always among them.

use std::cmp::Reverse;

use foldhash::{HashMap, HashSet};
use inquest_lookups::QUIET_MS;
use inquest_proof::{Body, Id, Trust, under_circles};
use inquest_rules::{Pattern, Type, Value};
use inquest_sealed::Subject;
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use super::cures::{Cost, CureCost, Goal, Leaf, Search, Way};
use super::rehearsal::Rehearsal;
use crate::draft::is_self_reported;
use crate::graph::Graph;

/// A cure of this many changes is shown beside a shorter one. A link is cut at both ends.
const SHORT_CURE: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Reason {
    /// The tuple came, or went, after all.
    Happened,
    /// The record that ended the last match. It is shown, and is no cause by itself.
    Ended,
    /// An input or a choice that forbids it, or that has another value than is needed.
    Blocked,
    /// An input that took the place of the value that is needed.
    Replaced,
    /// The retraction of an input or a choice that is needed.
    Withdrawn,
    /// A reset that dropped a message that its sender still stands by.
    Reset,
    /// The same, where the sender cannot say.
    Unheard,
    /// The reset with which a node took up a roster that excludes the sender.
    Expelled,
    /// The absence of a message from a node that the roster excludes.
    Excluded,
    /// A message, or the absence of one that waits for the end of a tick.
    InFlight,
    /// The absence of what a liar owed.
    KeptBack,
    /// The false step that gave a value which is needed.
    WasFalse,
    NotChosen,
    /// An input or a choice that holds up a tuple, or the retraction of one that would end it.
    Holds,
    /// An absence for which a rule's condition was false.
    Condition,
    /// An absence that waits for itself.
    Cycle,
    /// An input at a node that nothing leads to.
    Unreachable,
    /// The absence of an input that the question is about, such as an origin.
    NeverGiven,
    /// That of one that would only let the thing pass, such as a link.
    NeverWired,
}

impl Reason {
    pub(super) fn outcome(self) -> Outcome {
        match self {
            Self::Happened => Outcome::Happened,
            Self::Blocked | Self::Excluded | Self::Condition | Self::Cycle | Self::NeverWired => {
                Outcome::Filtered
            }
            Self::Ended | Self::Replaced | Self::Withdrawn | Self::Expelled => Outcome::Withdrawn,
            Self::Reset | Self::Unheard | Self::InFlight => Outcome::SentNotReceived,
            Self::KeptBack => Outcome::NeverSent,
            Self::WasFalse => Outcome::Unknown,
            Self::NotChosen => Outcome::NotChosen,
            Self::Holds => Outcome::NeverRetracted,
            Self::Unreachable => Outcome::Unreachable,
            Self::NeverGiven => Outcome::NeverOriginated,
        }
    }
}

impl Graph<'_> {
    pub(crate) fn outcome(&self) -> Option<Outcome> {
        if !matches!(self.question.subject, Subject::WhyNot { .. } | Subject::WhyStill { .. }) {
            return None;
        }
        let is_verified = |at: usize| self.vertices[at].trust == Trust::Verified;
        let is_trusted = |&(outcome, at): &(Outcome, usize)| {
            matches!(outcome, Outcome::NeverSent | Outcome::Happened) || is_verified(at)
        };
        let settled = self.why_not.settled.zip(self.root);
        let found = settled.into_iter().chain(self.reasons()).find(is_trusted);
        // With no cause at all, no rule can give or end such a tuple.
        let otherwise = match self.question.subject {
            _ if self.is_doubted() => Outcome::Unknown,
            Subject::WhyStill { .. } => Outcome::NeverRetracted,
            _ => Outcome::Filtered,
        };
        Some(found.map_or(otherwise, |(outcome, _)| outcome))
    }

    /// The vertices that are the reasons for the absence, the most direct first.
    pub(crate) fn reasons(&self) -> Vec<(Outcome, usize)> {
        let reasons = self.why_not.reasons.iter();
        // That nobody gave it is the reason only if nothing was hidden.
        if reasons.clone().any(|(reason, ..)| *reason == Reason::NeverGiven) && self.is_doubted() {
            return reasons.filter(|it| it.0 == Reason::WasFalse).map(|it| (it.1, it.2)).collect();
        }
        // Nor can it be said that nothing was taken back, if a drop may have been lost.
        if reasons.clone().any(|(_, outcome, _)| *outcome == Outcome::NeverRetracted)
            && self.gaps.iter().any(|gap| !gap.retry() && gap.under.is_none())
        {
            return Vec::new();
        }
        let is_partly_searched = self.unsearched.is_some() || self.why_not.has_unsearched_nodes;
        let qualified = |outcome| match outcome {
            Outcome::NeverOriginated if is_partly_searched => Outcome::NotOriginated,
            outcome => outcome,
        };
        reasons.map(|&(_, outcome, at)| (qualified(outcome), at)).collect()
    }

    /// The reasons that trails start from. What a winner has always rested on is no cause by itself,
    /// while a gap cuts off the change that made it win.
    pub(crate) fn telling_reasons(&self) -> Vec<usize> {
        let is_cut_off = self.is_overtaking_cut_off();
        let is_set_up = |&(outcome, at): &(Outcome, usize)| {
            outcome == Outcome::LostSelection && self.vertices[at].before.is_none()
                || self.is_older_than_it(at)
        };
        let reasons = self.reasons().into_iter().filter(|it| !(is_cut_off && is_set_up(it)));
        reasons.map(|(_, at)| at).collect()
    }

    /// Whether an absence above a gap is unverified, and so is the newest cause of a lost selection, or
    /// each that came since the tuple stood.
    fn is_overtaking_cut_off(&self) -> bool {
        let (reasons, is_verified) =
            (self.reasons(), |at: usize| self.vertices[at].trust == Trust::Verified);
        let causes = reasons.iter().filter(|it| it.0 == Outcome::LostSelection);
        let newest = causes.max_by_key(|it| self.step_at(it.1).map(|it| it.record.time));
        let verified = reasons.iter().filter(|it| is_verified(it.1));
        (newest.is_some_and(|it| !is_verified(it.1))
            || verified.map(|it| self.is_older_than_it(it.1)).all_equal_value() == Ok(true))
            && !self.doubted_above_gaps().is_empty()
    }

    /// Whether a record had long been there when the tuple last came, and so did not end it.
    fn is_older_than_it(&self, at: usize) -> bool {
        self.step_at(at)
            .is_some_and(|it| Some(it.record.time.plus_ms(QUIET_MS)) < self.why_not.stood)
    }

    fn doubted_above_gaps(&self) -> HashSet<usize> {
        let above = self.gaps.iter().filter_map(|gap| gap.under);
        above.filter(|&at| matches!(*self.vertices[at].trust, Trust::Unverified(_))).collect()
    }

    /// The absences under which a gap or a fault may hide a cause. A route that is explained by one
    /// way to its origin does not need all of the others.
    pub(crate) fn open_absences(&self) -> Vec<usize> {
        let is_open = !self.is_recursive() || self.outcome() == Some(Outcome::Unknown);
        let is_absence = |&at: &usize| matches!(self.vertices[at].body, Body::Absence);
        let is_cut_off =
            self.reasons().iter().any(|it| *self.vertices[it.1].trust != Trust::Verified);
        let above_gaps = self.is_overtaking_cut_off().then(|| self.doubted_above_gaps());
        let hides = |&at: &usize| {
            is_open
                || above_gaps.as_ref().is_some_and(|it| it.contains(&at))
                || is_cut_off && matches!(*self.vertices[at].trust, Trust::Faulty(_))
        };
        (0..self.vertices.len()).filter(hides).filter(is_absence).collect()
    }

    /// The rules, and not a liar's word, led to each obstacle. So one that only a doubted absence
    /// links to the question is still a lead.
    pub(crate) fn keep_as_leads(&mut self, connected: &[bool]) {
        let is_lead = |&at: &usize| {
            let is_given = self.step_at(at).is_some_and(|it| is_self_reported(&it.record.entry));
            let mut not_chosen = self.why_not.reasons.iter().filter(|it| it.0 == Reason::NotChosen);
            !connected[at]
                && self.vertices[at].trust == Trust::Verified
                && (is_given || not_chosen.any(|it| it.2 == at))
        };
        let leads: Vec<_> = self.reasons().into_iter().map(|(_, at)| at).filter(is_lead).collect();
        self.trails.leads.extend(leads);
        // Nothing shows what a liar would have done without the change that ended its value.
        let was_false = self.why_not.reasons.iter().any(|it| it.0 == Reason::WasFalse);
        if (was_false || self.has_ended_behind_a_liar())
            && let Some(trail) = self.why_not.ending.and_then(|it| self.trails.from.get(&it))
            && self.first_doubt(trail).is_none()
        {
            self.trails.leads.extend(self.direct_cause(trail));
        }
    }

    /// A choice stands in the way by itself. What once set it off may be long gone.
    pub(crate) fn ends_reason(&self, at: usize) -> bool {
        self.root.is_some_and(|root| matches!(self.vertices[root].body, Body::Absence))
            && self.step_at(at).is_some_and(|step| is_self_reported(&step.record.entry))
    }

    /// Picks the causes. Call this once all absences are expanded.
    pub(super) fn find_reasons(&mut self, root: usize) {
        let subject = self.subject();
        let mut ways = self.ways_to_win();
        ways.append(&mut self.why_not.ways);
        ways.iter_mut().for_each(|way| self.weigh(way, &subject));
        self.drop_bypasses(&mut ways, &subject);
        let lies = take_lies(&mut ways, root);
        self.why_not.is_made_up = !lies.is_empty() && self.floods();
        let search = Search::new(&ways);
        self.why_not.needed = search.under(Goal::Vertex(root), |it| !self.is_range(it, root));
        let (mut leaves, mut cycles) = (self.causes_of_cures(&search, root, &subject), Vec::new());
        if leaves.is_empty() {
            ways.extend(self.without_rules(root, &ways));
            cycles = cut_cycles(&mut ways, root, self.vertices.len());
            leaves = self.causes_of_cures(&Search::new(&ways), root, &subject);
            // Beside what no rule can give, nothing else would help.
            leaves.retain(|it| !cycles.is_empty() || it.0 == Reason::Condition);
        }
        // An exclusion that is known to hold the thing up counts like any other change.
        let held_up = self.held_up_by_exclusion(&leaves);
        if !held_up.is_empty() {
            for way in ways.iter_mut().filter(|it| held_up.contains(&it.goal)) {
                *way = Way { cost: Cost::default(), ..way.clone() }.at_a_cost(CureCost::Change);
            }
            leaves = self.causes_of_cures(&Search::new(&ways), root, &subject);
        }
        if self.is_about_staying() {
            leaves = self.all_holders(root, leaves);
        }
        let (mut leaves, mut confirmed) = self.try_causes(root, leaves, &ways);
        if self.why_not.has_guessed_wrong {
            self.drop_guesses(&mut ways);
            leaves = self.causes_of_cures(&Search::new(&ways), root, &subject);
            (leaves, confirmed) = self.try_causes(root, leaves, &ways);
        }
        // A value that was made up fails some condition, and no input is to blame for that.
        leaves.retain(|it| lies.is_empty() || it.0 != Reason::Condition);
        leaves = self.behind_dead_ends(leaves, &cycles, &ways);
        leaves.splice(..0, self.lacked_by_counts(&leaves, &ways));
        if confirmed.is_none() {
            confirmed = self.rehearsed(&leaves);
            // A trial cannot mend a link, or make a message arrive.
            let is_input = |it: &Leaf| it.0 == Reason::Condition || self.given_keys(it.2).is_some();
            if self.ended().is_some()
                && confirmed.is_some()
                && !self.why_not.has_sure_cure
                && leaves.iter().all(is_input)
            {
                self.why_not.needs_trials = true;
                let tried = self.try_causes(root, leaves, &ways);
                (leaves, confirmed) = (tried.0, tried.1.or(confirmed));
            }
        }
        confirmed.take_if(|it| it.is_empty() && self.why_not.is_made_up);
        if let Some(confirmed) = confirmed.filter(|_| !self.is_about_staying()) {
            leaves = self.confirm(root, leaves, &confirmed, &ways);
            leaves.extend(self.lacked_by_other_rules(root, &leaves, &ways).unwrap_or_default());
            self.add_bars_to_choices(root, &mut leaves);
            self.add_rivals_ahead(root, &mut leaves);
            self.excuse_removals(&mut leaves);
            self.note_further_members(&mut leaves);
        }
        leaves = self.behind_cycles(root, &leaves, &ways).unwrap_or(leaves);
        self.why_not.sources = self.sources_among(&leaves, root, &ways);
        leaves = match self.is_about_staying() {
            true => self.with_grounds(leaves),
            false => self.behind_standstills(leaves, &ways),
        };
        self.note_awaited(&ways);
        let ended = self.why_not.ended_choice.filter(|_| !leaves.is_empty());
        leaves.extend(ended.map(|(reason, at)| (reason, None, at)));
        let leaves = [lies, leaves].concat();
        let has_lost = ways
            .iter()
            .filter(|way| way.goal == Goal::Vertex(root))
            .any(|way| matches!(way.needs[..], [(Goal::Selection(_), _)]) && way.leaves.is_empty());
        // One absent key is one cause, whichever values were wanted of it.
        let key = |&(.., at): &Leaf| match &self.vertices[at].id {
            Id::Absent(node, pattern) => Id::Absent(*node, Box::new(pattern.keys_only())),
            other => other.clone(),
        };
        let with_outcome = |(reason, outcome, at): Leaf| {
            let outcome = match reason {
                Reason::KeptBack => Outcome::NeverSent,
                Reason::InFlight if outcome.is_none() => Outcome::SentNotReceived,
                _ if has_lost => Outcome::LostSelection,
                _ if self.is_about_staying() => Outcome::NeverRetracted,
                _ => outcome.unwrap_or(reason.outcome()),
            };
            (reason, outcome, at)
        };
        self.why_not.reasons = leaves.into_iter().unique_by(key).map(with_outcome).collect();
    }

    /// Notes the absent choices, which a cure may have to make.
    fn note_awaited(&mut self, ways: &[Way]) {
        let is_choice = |&at: &usize| matches!(&self.vertices[at].id, Id::Absent(_, it) if self.is_choice_table(it));
        let choices = (0..self.vertices.len()).filter(is_choice).collect_vec();
        if !choices.is_empty() {
            let search = Search::new(ways);
            let in_turn = search.in_turn().filter_map(Goal::vertex).filter(is_choice);
            self.why_not.tests.awaited = in_turn.chain(choices).unique().collect();
        }
    }

    /// A rule that needs nothing but an input which nobody has given, such as a manual override, is no reason
    /// where another rule already has the thing.
    fn drop_bypasses(&mut self, ways: &mut Vec<Way>, subject: &[Value]) -> Option<()> {
        self.why_not.outset.filter(|it| !it.is_recursive)?;
        let leaves = ways.iter().flat_map(|way| &way.leaves);
        let unused = leaves.filter(|it| it.0 == Reason::NeverGiven).map(|it| Goal::Vertex(it.1));
        let unused: HashSet<_> = unused.collect();
        let mut has_the_thing = |at: usize| {
            let Id::Absent(node, keys) = self.vertices[at].id.clone() else { return None };
            let program = self.prover.program_at(node, self.prover.question.scope.to, Some(at))?;
            let read = self.absence(node, &keys, Some(at))?.read.iter();
            let joined = read.filter(|it| program.is_joined(it.1.table()));
            joined.flat_map(|it| program.values(&it.1)).flatten().find(|it| subject.contains(it))
        };
        let bypasses = ways.iter().positions(|way| {
            matches!(way.needs[..], [(need, _)] if unused.contains(&need))
                && way.leaves.is_empty()
                && way.goal.vertex().and_then(&mut has_the_thing).is_some()
        });
        let bypasses: HashSet<_> = bypasses.collect();
        bypasses.iter().next()?;
        let others = ways.iter().enumerate().filter(|it| !bypasses.contains(&it.0));
        let curable = Search::new(&others.map(|it| it.1.clone()).collect_vec()).curable();
        let kept = ways.drain(..).enumerate();
        let kept = kept.filter(|(at, way)| !bypasses.contains(at) || !curable.contains(&way.goal));
        *ways = kept.map(|it| it.1).collect_vec();
        Some(())
    }

    /// The leaves of the cheapest cures, and then of other short ones. Those of a cure that fails
    /// when it is rehearsed come last, since only one of the paths from them has been tried.
    pub(super) fn causes_of_cures(
        &mut self,
        search: &Search,
        root: usize,
        subject: &[Value],
    ) -> Vec<Leaf> {
        let (mut leaves, mut failed, mut spent) = (Vec::new(), Vec::new(), HashSet::default());
        let (mut first, mut is_gone, mut beside) = (None, false, Vec::new());
        while let Some(cures) = search.cheapest(Goal::Vertex(root), &spent) {
            let (cost, size) = (cures.cost, cures.leaves_of_one.len());
            let (least, fewest) = first.unwrap_or((cost, size));
            let is_hopeless = cost.above(CureCost::Condition).iter().any(|&count| count > 0);
            // A silent neighbour is no reason to lack what nobody has any more.
            if cost.above(CureCost::Unheard) != least.above(CureCost::Unheard)
                || (is_hopeless && !failed.is_empty())
                || (is_gone && cost.of(CureCost::Unheard) > 0)
            {
                break;
            }
            let rehearsal = self.rehearse(&cures.one);
            let has_failed = rehearsal == Rehearsal::Fails;
            first = first.or((!has_failed).then_some((cost, size)));
            let shown = if has_failed { &cures.leaves_of_one } else { &cures.leaves };
            let mut causes = self.causes_among(shown, subject);
            // What lets a message pass may also bring its sender a better offer, which only a trial shows.
            let is_message = self.pattern_of(root).is_some_and(Pattern::is_message);
            if let Rehearsal::Gives(tuple) = &rehearsal {
                let leaves = cures.leaves_of_one.iter();
                self.why_not.would_give.extend(leaves.map(|it| (it.2, tuple.clone())));
                let is_sure = !is_message || self.floods();
                self.why_not.has_sure_cure |= match self.floods() {
                    true => self.is_one_late_deed(&cures.leaves_of_one),
                    false => size == 1 && is_sure,
                };
                // For a message, a cure that is as cheap may begin at its receiver, and so be a loop.
                let sure = if is_message { &cures.leaves_of_one } else { &causes };
                self.why_not.rehearsed.extend(sure.iter().filter(|_| is_sure).map(|&(.., at)| at));
                causes.sort_by_key(|&(.., at)| cures.leaves_of_one.iter().all(|it| it.2 != at));
            }
            let works = matches!(rehearsal, Rehearsal::Gives(_));
            // With one of these two spent, no later cure could have the withdrawal that goes with it.
            if size == SHORT_CURE && !has_failed && self.ended().is_some() {
                let others = search.leaves_but_for(CureCost::Source, Goal::Vertex(root), &spent);
                beside.extend(others.into_iter().filter(|it| !cures.leaves.contains(it)));
            }
            spent.extend(causes.iter().map(|&(.., at)| at));
            is_gone |= cost.of(CureCost::Source) > 0 && !has_failed;
            let is_last = causes.is_empty()
                || is_hopeless
                || (self.is_about_staying() && cost.of(CureCost::Change) == 0);
            if size <= fewest.max(SHORT_CURE) || works && self.ended_it_after(&causes, &leaves) {
                if has_failed { &mut failed } else { &mut leaves }.extend(causes);
            }
            if is_last {
                break;
            }
        }
        beside.retain(|it| spent.insert(it.2));
        [leaves, beside, failed].concat()
    }

    /// Whether some changes came since the tuple stood, and are just one, or both ends of a link. Other changes that
    /// work only together may have rivals off the path, which only trials find.
    fn is_one_late_deed(&self, changes: &[Leaf]) -> bool {
        let names = |one: &Leaf, other: &Leaf| {
            let event = self.step_at(one.2).and_then(|it| it.record.entry.event());
            event.is_some_and(|it| {
                self.nodes_in(&it.tuple).contains(&self.vertices[other.2].id.node())
            })
        };
        changes.iter().all(|it| self.step_at(it.2).map(|it| it.record.time) >= self.why_not.stood)
            && changes.iter().tuple_combinations().all(|(a, b)| names(a, b) && names(b, a))
    }

    /// Whether the tuple outlasted some `others`, and went only after the first of some changes.
    fn ended_it_after(&self, changes: &[Leaf], others: &[Leaf]) -> bool {
        let time = |&(.., at): &Leaf| self.step_at(at).map(|it| it.record.time);
        let first = changes.iter().map(time).min().flatten();
        others.iter().all(|it| time(it) < first) && first <= self.ended()
    }

    /// For a table that rests on itself and has had no trials, the causes that a rehearsal speaks for.
    /// None if the others are not to be doubted.
    fn rehearsed(&mut self, causes: &[Leaf]) -> Option<HashSet<usize>> {
        let outset = self.why_not.outset.filter(|it| it.is_recursive)?;
        // Nearly any cost bears on a next hop, so a whole cure for one takes long to find or rule out.
        let values = |it| self.cluster.latest_program().pattern_values(it).into_iter();
        let keys = outset.pattern.keys_only();
        let asked = values(&outset.pattern).zip(values(&keys)).filter_map(|(it, key)| it.xor(key));
        if asked.map(|it| it.ty()).eq([Type::Node]) {
            return None;
        }
        // A key that only a loop could give is as it should be. Some input may stand in the way of a value.
        if keys == outset.pattern {
            causes.iter().find(|it| it.0 != Reason::Condition)?;
        }
        let is_settled = self.why_not.has_tried_sides || self.is_doubted();
        (!is_settled).then(|| std::mem::take(&mut self.why_not.rehearsed))
    }

    /// A way that ends at each absence which no rule could end.
    fn without_rules(&mut self, root: usize, ways: &[Way]) -> Vec<Way> {
        let goals: HashSet<_> = ways.iter().map(|way| way.goal).collect();
        let needs = ways.iter().flat_map(|way| &way.needs).map(|&(goal, _)| goal);
        let ends = needs.chain([Goal::Vertex(root)]).filter(|it| !goals.contains(it));
        let mut found = Vec::new();
        for at in ends.filter_map(Goal::vertex).unique() {
            if matches!(self.vertices[at].id, Id::Absent(..)) && self.why_not.settled.is_none() {
                self.vertices[at].add_note("no rule gives it".to_owned());
                let way = Way { leaves: vec![(Reason::Condition, at)], ..Way::to(at) };
                found.extend((at != root).then(|| way.at_a_cost(CureCost::Condition)));
            }
        }
        found
    }

    /// Some weighed `ways`, and those that have been found since.
    pub(super) fn with_new_ways(&self, ways: &[Way]) -> Vec<Way> {
        let (subject, mut new) = (self.subject(), self.why_not.ways.clone());
        new.iter_mut().for_each(|way| self.weigh(way, &subject));
        [ways, &new].concat()
    }

    /// Adds the cost of a way's leaves to its own.
    pub(super) fn weigh(&self, way: &mut Way, subject: &[Value]) {
        if way.goal.vertex().is_some_and(|at| self.is_rival_of_root(at)) {
            way.cost.add(CureCost::Condition);
        }
        for (reason, at) in &mut way.leaves {
            let is_source = self.root == Some(*at) || self.mentions(*at, subject);
            let input = self.pattern_of(*at);
            let is_unmet = self.why_not.unmet.contains(at);
            let names_a_node = input.and_then(|it| self.cluster.latest_program().table(it.table()));
            let names_a_node =
                names_a_node.is_some_and(|it| it.columns.iter().any(|it| it.ty == Type::Node));
            if *reason == Reason::NeverGiven && (is_unmet || (names_a_node && !is_source)) {
                *reason = Reason::NeverWired;
            }
            let tolls: &[_] = match *reason {
                Reason::NeverGiven => &[CureCost::Invention],
                // Without the input, nothing says what else its rule would lack.
                Reason::NeverWired if !is_unmet && input.is_some_and(|it| !it.is_exact()) => {
                    &[CureCost::Invention, CureCost::Invention]
                }
                Reason::Excluded if self.is_recursive() => {
                    &[CureCost::Invention, CureCost::Invention]
                }
                Reason::Excluded | Reason::Expelled | Reason::Unheard => &[CureCost::Unheard],
                Reason::Condition | Reason::Cycle => &[CureCost::Condition],
                Reason::Withdrawn if is_source => &[CureCost::Change, CureCost::Source],
                Reason::InFlight | Reason::NotChosen => &[CureCost::Wait],
                Reason::KeptBack if self.is_about_staying() => &[CureCost::Wait],
                _ => &[CureCost::Change],
            };
            tolls.iter().for_each(|&toll| way.cost.add(toll));
        }
    }

    /// The absent inputs among some causes that another node might have supplied. That is not so if
    /// every way needs one of those nodes' own.
    fn sources_among(&mut self, causes: &[Leaf], root: usize, ways: &[Way]) -> Vec<usize> {
        let program = self.prover.program_at(
            self.prover.vertices[root].id.node(),
            self.prover.question.scope.to,
            None,
        );
        let never_given = causes.iter().filter(|it| it.0 == Reason::NeverGiven).map(|it| it.2);
        let is_sent =
            |it: &Pattern| program.is_none_or(|program| program.reaches_peers(it.table()));
        let subject = self.subject();
        let inputs = never_given.filter(|&at| {
            (self.why_not.needed.contains(&at) || self.mentions(at, &subject))
                && self.pattern_of(at).is_some_and(is_sent)
        });
        let table = |at: usize| self.pattern_of(at).map(Pattern::table);
        let mut travels = HashMap::default();
        let sources = inputs.filter(|&input| {
            let is_own = |&(reason, at): &(Reason, usize)| {
                reason == Reason::NeverGiven && table(at) == table(input)
            };
            let is_shut = |way: &Way| {
                way.leaves.iter().any(is_own)
                    || way.cost.of(CureCost::Doubtful) + way.cost.of(CureCost::Condition) > 0
            };
            let has_other_way = || {
                self.why_not.spare.has_any()
                    || self.refused_at().is_some()
                    || !Search::new(ways).is_shut_by(Goal::Vertex(root), is_shut)
            };
            // The ways tell nothing about an input that only a longer cure has come to.
            !self.is_recursive()
                || !self.why_not.needed.contains(&input)
                || *travels.entry(table(input)).or_insert_with(has_other_way)
        });
        sources.collect()
    }

    /// Whether a leaf is the withdrawal of a key that a rule would only have ranged over.
    pub(super) fn is_guess(&self, reason: Reason, at: usize) -> bool {
        reason == Reason::Withdrawn && !self.why_not.needed.contains(&at)
    }

    /// What is left of such a range is that nobody gave a key which would do.
    fn drop_guesses(&self, ways: &mut Vec<Way>) {
        let is_guess = |way: &mut Way| way.leaves.iter().any(|&(it, at)| self.is_guess(it, at));
        let goals = ways.extract_if(.., is_guess).filter_map(|way| way.goal.vertex()).collect_vec();
        for at in
            goals.into_iter().filter(|&at| !self.pattern_of(at).is_some_and(Pattern::is_exact))
        {
            let way = Way { leaves: vec![(Reason::NeverGiven, at)], ..Way::to(at) };
            ways.push(way.at_a_cost(CureCost::Invention));
        }
    }

    /// Whether a rule wants just any key there, although the question is about one. A condition may
    /// then turn that key down.
    fn is_range(&self, goal: Goal, root: usize) -> bool {
        let is_open = |at: usize| matches!(&self.vertices[at].id, Id::Absent(node, it) if !it.with_peer(*node).is_exact());
        goal.vertex().is_some_and(is_open) && !is_open(root)
    }

    /// A key has one value at a time, so the one that was asked for cannot rest on another.
    fn is_rival_of_root(&self, at: usize) -> bool {
        let (Id::Absent(node, pattern), Some(root)) = (&self.vertices[at].id, self.root) else {
            return false;
        };
        matches!(&self.vertices[root].id, Id::Absent(asker, asked) if at != root
            && asker == node
            && asked.is_exact()
            && asked.keys_only() == pattern.keys_only())
    }

    /// The leaves of some cures in the order in which they are shown. A task that is merely running
    /// is no cause beside one that cannot.
    fn causes_among(&self, leaves: &[Leaf], subject: &[Value]) -> Vec<Leaf> {
        let is_passing =
            |reason| matches!(reason, Reason::NotChosen | Reason::InFlight | Reason::KeptBack);
        let is_stuck = leaves.iter().any(|&(reason, ..)| !is_passing(reason));
        let order = |&(reason, outcome, at): &Leaf| {
            let rank = match reason {
                Reason::NeverGiven => 0,
                Reason::Withdrawn if outcome.is_none() && self.mentions(at, subject) => 1,
                Reason::Holds if self.is_about_staying() && self.mentions(at, subject) => 1,
                Reason::NeverWired | Reason::Condition | Reason::Cycle => 3,
                Reason::InFlight => 4,
                Reason::NotChosen => 5,
                _ => 2,
            };
            // Of what holds up a rival, the newest is the likeliest to be the mistake.
            (rank, Reverse(self.step_at(at).filter(|_| outcome.is_some()).map(|it| it.record.time)))
        };
        let shown = leaves.iter().filter(|(reason, ..)| !is_stuck || *reason != Reason::NotChosen);
        shown.copied().sorted_by_cached_key(order).collect()
    }

    /// Whether the root is a tuple that stands. Only an absent one has an outset.
    pub(super) fn is_about_staying(&self) -> bool {
        matches!(self.question.subject, Subject::WhyStill { .. }) && self.why_not.outset.is_none()
    }

    pub(super) fn is_recursive(&self) -> bool {
        self.why_not.outset.is_none_or(|outset| outset.is_recursive) && !self.is_about_staying()
    }

    pub(super) fn is_doubted(&self) -> bool {
        !self.gaps.is_empty() || self.vertices.iter().any(|it| it.trust != Trust::Verified)
    }

    pub(super) fn pattern_of(&self, at: usize) -> Option<&Pattern> {
        match &self.vertices[at].id {
            Id::Absent(_, pattern) | Id::Still(_, pattern) => Some(pattern),
            _ => None,
        }
    }

    /// The values in the key that was asked about, such as a prefix or a job. A node is one only if
    /// nothing else is, and a message's peer never is.
    pub(super) fn subject(&self) -> Vec<Value> {
        let Some(asked) = self.root.and_then(|root| self.pattern_of(root)) else {
            return Vec::new();
        };
        let address = self.why_not.outset.and_then(|outset| outset.address.as_ref());
        let values = address.unwrap_or(asked).covering().into_iter().flat_map(|asked| {
            let values = self.cluster.latest_program().pattern_values(&asked.keys_only());
            values.into_iter().skip(usize::from(asked.is_message())).flatten()
        });
        let (nodes, things): (Vec<_>, Vec<_>) = values.partition(|it| it.ty() == Type::Node);
        if things.is_empty() { nodes } else { things }
    }

    pub(super) fn mentions(&self, at: usize, subject: &[Value]) -> bool {
        let (program, vertex) = (self.cluster.latest_program(), &self.vertices[at]);
        let values = match (&vertex.id, &vertex.body) {
            (Id::Absent(_, pattern), _) => program.pattern_values(pattern),
            (_, Body::Step(step)) => {
                step.record.entry.event().map(|it| program.values(&it.tuple)).unwrap_or_default()
            }
            _ => Vec::new(),
        };
        values.iter().flatten().any(|value| subject.contains(value))
    }
}

/// Gives each absence that waits for itself a way that ends there. Returns each of them with one that
/// it waits for.
pub(super) fn cut_cycles(ways: &mut Vec<Way>, root: usize, vertices: usize) -> Vec<(usize, usize)> {
    let search = Search::new(ways);
    let curable = search.curable();
    let stuck = search.under(Goal::Vertex(root), |goal| !curable.contains(&goal));
    let stuck =
        |goal: Goal| goal.vertex().filter(|at| stuck.contains(at) && !curable.contains(&goal));
    let (mut below, mut above) = (vec![Vec::new(); vertices], vec![Vec::new(); vertices]);
    for way in ways.iter() {
        for (at, need) in way.needs.iter().filter_map(|it| stuck(way.goal).zip(stuck(it.0))) {
            below[at].push(need);
            above[need].push(at);
        }
    }
    let sides = [&below, &above].map(|edges| under_circles(vertices, |at| &edges[at]));
    let is_on = |at: usize| sides.iter().all(|side| side[at]);
    let on = ways.iter().filter_map(|way| Some((way.goal.vertex().filter(|&at| is_on(at))?, way)));
    let cut = on.map(|(at, way)| {
        let mut way = way.clone().at_a_cost(CureCost::Condition);
        way.needs.retain(|(goal, _)| !goal.vertex().is_some_and(is_on));
        way.leaves.push((Reason::Cycle, at));
        way
    });
    ways.extend(cut.collect_vec());
    let edges = (0..vertices).flat_map(|at| below[at].iter().map(move |&need| (at, need)));
    edges.filter(|&(at, need)| is_on(at) && is_on(need)).collect()
}

/// The false steps that gave a value which is needed, and the rest of the cheapest cure if that takes
/// one. Their ways are taken out, so that a liar cannot crowd out the true cures with them.
fn take_lies(ways: &mut Vec<Way>, root: usize) -> Vec<Leaf> {
    let is_lie = |way: &Way| way.leaves.iter().any(|it| it.0 == Reason::WasFalse);
    if !ways.iter().any(is_lie) {
        return Vec::new();
    }
    let cheapest = Search::new(ways).cheapest(Goal::Vertex(root), &HashSet::default());
    let cure = cheapest.filter(|it| it.one.iter().copied().any(is_lie)).map(|it| it.leaves_of_one);
    let lies = ways.extract_if(.., |way| is_lie(way)).flat_map(|way| way.leaves);
    lies.map(|(reason, at)| (reason, None, at)).chain(cure.into_iter().flatten()).collect()
}
