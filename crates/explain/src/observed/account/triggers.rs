//! Picks the trigger among the candidates, and says whether that is a guess.
//!
//! Of several that pass, the last one is the trigger. An edit loses to the end of the old tuple's grounds, and to
//! grounds that came in the last 5 s. Under a rule that is `in step`, the changes of a burst are paired by their order.

use inquest_roster::Time;
use inquest_rules::explain::{Claim, Explanation};
use inquest_sealed::observed::AFTER_MS;
use itertools::Itertools;

use super::candidates::{Break, Candidate, Role};
use super::deadlines::Lapse;
use super::holds::Release;
use super::{PATIENCE_MS, PROMPT_MS, Search, ends_here};
use crate::observed::LONGEST_BURST_MS;
use crate::observed::reading::NodeObservation;
use crate::observed::ways::Way;

pub(super) struct Choice<'a, 'w> {
    pub best: Candidate<'a, 'w>,
    /// It takes the place of the best candidate under a rule that is `in step`.
    pub trigger: NodeObservation<'w>,
    pub rivals: Vec<NodeObservation<'w>>,
    pub fellows: Vec<NodeObservation<'w>>,
    pub is_guess: bool,
    /// If the best candidate is a tick, the trigger is the last renewal.
    pub lapse: Option<Lapse<'w>>,
    /// The ends of grounds that had to wait for the trigger, latest first.
    pub endings: Vec<NodeObservation<'w>>,
}

impl<'a, 'w> Choice<'a, 'w> {
    fn of(best: Candidate<'a, 'w>) -> Self {
        let (trigger, rivals, fellows) = (best.change, Vec::new(), Vec::new());
        Self { best, trigger, rivals, fellows, is_guess: false, lapse: None, endings: Vec::new() }
    }
}

impl<'w> Search<'_, '_, 'w> {
    /// `new` has the new tuple's ways and the nearest of them.
    pub(super) fn choose<'a>(
        &mut self,
        new: (&'a [Way<'w>], Option<&'a Way<'w>>),
        old: &'a [Way<'w>],
        barred: &[NodeObservation],
    ) -> Option<Choice<'a, 'w>> {
        let at = self.at;
        let counts =
            |it: &Candidate| (!it.rule.in_order || it.seen() <= at) && !it.change.is_among(barred);
        let has_grounds = old.iter().any(|it| it.distance_ms(at, at) == 0);
        let mut all =
            self.changes_of_grounds(new, old, !has_grounds && self.change.it.before.is_some());
        all.retain(counts);
        if !has_grounds && all.iter().all(Candidate::is_weak) {
            all.extend(self.end_long_ago().filter(counts));
        }
        all.extend(self.declared(&all).into_iter().filter(counts));
        if all.is_empty() {
            all.extend(
                self.overtaken(new.0, old).or_else(|| self.replacing(new.1?)).filter(counts),
            );
        }
        let &best = self.likeliest(&all, barred)?;

        let partner = self.partner(&best).filter(|it| !it.is_among(barred));
        let opener = all.iter().find(|it| it.role == Role::Opens);
        let is_unproven = match best.role {
            // Without a preference among its grounds, nothing says why it took a new one so late.
            Role::Opens => has_grounds && at.ms_since(best.seen()) > PATIENCE_MS,
            Role::AlsoOpens => opener.is_none(),
            _ => best.is_weak(),
        };
        let is_unproven = is_unproven || new.1.and_then(Way::missed_by_ms) > Some(AFTER_MS);
        let is_edit = |it: &Candidate| {
            it.role == Role::Edit && !it.change.it.stamp.is_found && self.is_unspent(&it.change)
        };
        let edits = all.iter().filter(|it| is_edit(it)).map(|it| it.change).collect_vec();
        let is_refused =
            best.is_end() && !edits.is_empty() && self.inquiry.is_refused(self.change, best.change);
        let is_rival =
            |it: &&Candidate| self.is_rival(&best, it) || is_refused && it.change.is_among(&edits);
        let mut choice = Choice {
            trigger: partner.unwrap_or(best.change),
            rivals: all.iter().filter(is_rival).map(|it| it.change).collect(),
            fellows: self.fellows(&best, &all),
            is_guess: partner.is_none() && (is_unproven || self.has_twin(&best)),
            ..Choice::of(best)
        };
        if let Some(lapse) = self.lapse(&best) {
            (choice.trigger, choice.lapse) = (lapse.renewal, Some(lapse));
        }
        Some(choice)
    }

    /// The choice if the old tuple's end had to wait for a block to go, or else the `earlier` one.
    pub(super) fn choose_again<'a>(
        &mut self,
        earlier: Option<Choice<'a, 'w>>,
        barred: &[NodeObservation],
    ) -> Option<Choice<'a, 'w>> {
        let closed = earlier.as_ref().filter(|it| it.best.is_end()).and_then(|it| it.best.way);
        let release = self.release(closed.and_then(Way::end)).filter(|it| {
            !it.lift.is_among(barred)
                && earlier.as_ref().is_none_or(|own| {
                    let is_prompt = self.at.ms_since(it.lift.it.seen()) < PROMPT_MS;
                    own.trigger.order() <= it.lift.order() || own.best.is_weak() && is_prompt
                })
        });
        let Some(Release { rule, endings, ending, lift }) = release else { return earlier };
        let closed = closed.filter(|way| way.end().is_some_and(|it| it.is(&ending)));
        let ends = closed.iter().flat_map(|way| way.part_ends().flatten());
        let block = ends
            .filter(|it| !it.is(&ending) && self.is_block(it, closed))
            .min_by_key(NodeObservation::order);
        let kind =
            block.map(|it| Break::of(ending.it.seen(), (it.it.seen(), lift.it.seen()), self.at));
        if kind == Some(Break::Harmless) {
            return earlier;
        }
        let best = Candidate { change: lift, rule, role: Role::Closes, way: None };
        let rivals = Vec::from_iter((kind == Some(Break::Unclear)).then_some(ending));
        Some(Choice { endings, rivals, ..Choice::of(best) })
    }

    /// Whether the end of a part of a way would have ended that alone.
    fn is_block(&self, end: &NodeObservation, way: Option<&Way<'w>>) -> bool {
        let row = way.and_then(|way| {
            Some((way, way.rows.iter().find(|it| it.end.is_some_and(|it| it.is(end)))?))
        });
        row.zip(self.change.it.before.as_ref()).is_none_or(|((way, row), old)| {
            let value = end.it.present.then_some(&end.it.tuple);
            !way.support(self.change).gives(self.inquiry.program, old, &[(row.start, value)])
        })
    }

    /// The change that ended the grounds of the old tuple, if that outlived them by more than a rule's reach.
    fn end_long_ago<'a>(&mut self) -> Option<Candidate<'a, 'w>> {
        let (change, at, under) = (self.change, self.at, self.under);
        let old = self.inquiry.program.pattern_of(change.it.before.as_ref()?)?;
        self.inquiry.grounding(&old).find(|it| !it.is_origin())?;
        let held = self.inquiry.previous(change)?;
        let (change, rule) = self.inquiry.aside(|it| it.end_of_grounds(under, held, at))?;
        Some(Candidate { change, rule, role: Role::Closes, way: None })
    }

    /// The nearest of the candidates that the strongest evidence speaks for.
    fn likeliest<'c, 'a>(
        &mut self,
        all: &'c [Candidate<'a, 'w>],
        barred: &[NodeObservation],
    ) -> Option<&'c Candidate<'a, 'w>> {
        let came = || all.iter().filter(|it| it.seen() <= self.at && !it.change.it.stamp.is_found);
        let opener = all.iter().find(|it| it.role == Role::Opens);
        let can_win = |it: &&Candidate| match it.role {
            Role::Silent => came().all(Candidate::is_weak),
            // Whatever the edit did, the old tuple had to go, or the new one had just become due.
            Role::Edit => !came().any(|it| it.is_end() || self.has_just_opened(it)),
            Role::AlsoCloses => it.seen() <= self.at || !came().any(Candidate::is_end),
            Role::AlsoOpens => opener.is_none_or(|opener| {
                std::ptr::eq(opener.rule, it.rule) && it.seen() > opener.seen()
            }),
            _ => true,
        };
        let nearest = all.iter().filter(can_win).min_by_key(|it| self.cost(it))?;
        if self.is_nested || !nearest.is_weak() {
            return Some(nearest);
        }
        let later = all.iter().filter(|it| {
            let is_seen_later = it.seen() > self.at && !it.change.it.stamp.is_found;
            it.change.node == self.change.node && is_seen_later && !it.is_weak()
        });
        let later = later.min_by_key(|it| self.cost(it));
        later.filter(|it| self.was_under_way(it.change, barred)).or(Some(nearest))
    }

    fn has_just_opened(&self, it: &Candidate) -> bool {
        let is_first = self.change.it.before.is_none();
        is_first && it.role == Role::Opens && self.at.ms_since(it.seen()) <= PATIENCE_MS
    }

    /// Whether the observation could have come without the `best` candidate, by the `other` alone.
    fn is_rival(&self, best: &Candidate, other: &Candidate) -> bool {
        let age_ms = |it: &Candidate| self.at.ms_since(it.seen());
        let is_decisive = ends_here(self.change, best.change)
            && (best.role == Role::Declared || other.change.node != self.change.node);
        if is_decisive || other.change.has_key_of(&best.change) || other.change.it.stamp.is_found {
            return false;
        }
        let came = other.seen() <= self.at;
        match (best.role, other.role) {
            (Role::Opens | Role::AlsoOpens, Role::AlsoOpens) | (Role::AlsoOpens, Role::Opens) => {
                came
            }
            (Role::Closes, Role::Closes) => came && age_ms(other) <= age_ms(best) + PATIENCE_MS,
            (Role::Closes | Role::AlsoCloses, Role::Closes | Role::AlsoCloses) => came,
            (Role::Closes | Role::AlsoCloses, Role::Edit) => {
                age_ms(best) > PATIENCE_MS && age_ms(other) <= AFTER_MS
            }
            (Role::Declared, Role::Declared | Role::Closes) => came,
            (Role::Declared, Role::Edit) => self.is_unspent(&other.change),
            (Role::Silent, Role::Edit) => true,
            (Role::Opens, Role::Edit) => {
                let is_first = self.change.it.before.is_none();
                is_first && best.seen() <= self.at && self.cost(other) < self.cost(best)
            }
            (Role::Edit, Role::Opens) => came && self.change.it.before.is_none(),
            _ => false,
        }
    }

    /// Whether a change that was seen after this observation had been set off by then.
    fn was_under_way(&mut self, change: NodeObservation<'w>, barred: &[NodeObservation]) -> bool {
        let mut search = Search {
            inquiry: self.inquiry,
            change,
            at: change.it.seen(),
            lookups: Vec::new(),
            is_nested: true,
            ..*self
        };
        let trigger = search.run(Some(barred)).trigger;
        trigger.is_some_and(|it| it.it.seen() <= self.at && !it.is(&self.change))
    }

    /// Whether an edit is too late to have set off the key's previous change.
    fn is_unspent(&self, edit: &NodeObservation) -> bool {
        self.previous.is_none_or(|at| edit.it.seen() > at.plus_ms(PROMPT_MS))
    }

    /// The other edits of the same key. Any since this key's previous change may be the one that mattered.
    fn fellows(&self, best: &Candidate, all: &[Candidate<'_, 'w>]) -> Vec<NodeObservation<'w>> {
        let is_fellow = |it: &NodeObservation| {
            best.role == Role::Edit
                && it.has_key_of(&best.change)
                && !it.is(&best.change)
                && it.it.seen() <= self.at.plus_ms(PROMPT_MS)
                && self.is_unspent(it)
        };
        let fellows = all.iter().map(|it| it.change).filter(is_fellow);
        fellows.sorted_by_key(NodeObservation::order).rev().dedup_by(NodeObservation::is).collect()
    }

    /// Whether its key made the same change again, so near that the feeds' times cannot tell which
    /// one this observation follows. One from before the previous change here has had its effect.
    fn has_twin(&mut self, &Candidate { change, rule, .. }: &Candidate) -> bool {
        let is_ordered = change.node == self.change.node && rule.in_order;
        let spent = self.previous.filter(|_| is_ordered).map(|at| at.minus_ms(PROMPT_MS));
        let from = change.it.seen().min(self.at).minus_ms(AFTER_MS).max(spent.unwrap_or_default());
        let to = self.at.plus_ms(if rule.in_order { 0 } else { AFTER_MS });
        let Some(key) = self.inquiry.program.pattern_of_key(change.it.tuple.key()) else {
            return false;
        };
        let near = self.inquiry.peek(|it| it.changes(change.node, &key, (from, to), to, None));
        let made = |it: &NodeObservation| (it.it.present, it.it.subject().clone());
        near.iter().any(|it| !it.is(&change) && made(it) == made(&change))
    }

    /// Under a rule that is `in step`: the other node's change that has this one's place in its
    /// burst. None unless both feeds saw the same burst up to there.
    fn partner(
        &mut self,
        &Candidate { change: near, rule, .. }: &Candidate<'_, 'w>,
    ) -> Option<NodeObservation<'w>> {
        let (change, seen) = (self.change, self.change.it.seen());
        if !rule.in_step || near.node == change.node {
            return None;
        }
        let mut own = self.changes_of(change, (seen.minus_ms(LONGEST_BURST_MS), seen))?;
        own.retain(|it| it.it.position <= change.it.position);
        let own =
            own.chunk_by(|a, b| b.it.seen().ms_since(a.it.seen()) <= 2 * AFTER_MS).next_back()?;
        let span = (own[0].it.seen().minus_ms(AFTER_MS), self.at.plus_ms(AFTER_MS));
        let theirs = self.changes_of(near, span)?;
        let agree = |(own, their): (&NodeObservation, &NodeObservation)| {
            own.kind() == their.kind()
                && !(own.it.stamp.is_found || their.it.stamp.is_found)
                && own.it.seen().0.abs_diff(their.it.seen().0) <= AFTER_MS
        };
        let has_start = seen.ms_since(span.0) + AFTER_MS < LONGEST_BURST_MS;
        let partner = *theirs.get(own.len() - 1).filter(|_| has_start)?;
        let ways = self.ways(change.it.subject(), rule.claim);
        let mut parts = ways.iter().flat_map(|way| way.starts().chain(way.part_ends().flatten()));
        let fits = partner.is(&near) || parts.any(|it| it.is(&partner));
        (fits && own.iter().zip(&theirs).all(agree)).then_some(partner)
    }

    /// The changes of the same key in a span.
    pub(super) fn changes_of(
        &mut self,
        NodeObservation { node, it }: NodeObservation,
        span: (Time, Time),
    ) -> Option<Vec<NodeObservation<'w>>> {
        let key = self.inquiry.program.pattern_of_key(it.tuple.key())?;
        Some(self.inquiry.changes(node, &key, span, span.1, Some(self.under)))
    }

    /// Lowest for the nearest. Of those seen at one time, the last that was logged wins.
    fn cost(&self, candidate @ Candidate { change, rule, .. }: &Candidate) -> impl Ord + use<> {
        let seen = change.it.seen();
        let distance_ms = match seen <= self.at {
            true => self.at.ms_since(seen),
            false => PROMPT_MS + seen.ms_since(self.at),
        };
        let is_ground = |rule: &Explanation| rule.claim == Claim::RestsOn && !candidate.is_weak();
        let fallback_ms = if is_ground(rule) { 0 } else { PROMPT_MS };
        let is_decisive = rule.within_ms <= AFTER_MS || is_ground(rule);
        (
            change.it.stamp.is_found,
            !(is_decisive && ends_here(self.change, *change)),
            distance_ms + fallback_ms,
            std::cmp::Reverse(change.it.position),
        )
    }
}
