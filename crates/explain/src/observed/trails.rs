//! From an observation back to its root cause, and to all that it rests on.
//!
//! A feed may see a change long after it was made, even after its echo has come back from a peer.
//! But a change was made by the time that its node saw any effect of it. So each step of a trail
//! dates the next, and a trail that comes round to a change dates that again, and starts afresh there.
//! If that gives no earlier date, the circle is cut at its weakest link: no effect causes its own cause.

use foldhash::HashMap;
use inquest_proof::{Gap, GapReason};
use inquest_roster::Time;
use inquest_sealed::answer::Basis;
use itertools::Itertools;

use super::Inquiry;
use super::account::{Attribution, PROMPT_MS};
use super::reading::NodeObservation;

const MAX_STEPS: usize = 4_096;

pub(super) struct Step<'w> {
    pub change: NodeObservation<'w>,
    /// By when it was made.
    at: Time,
    pub account: Attribution<'w>,
    gaps: Vec<Gap>,
}

impl Step<'_> {
    /// Highest for a link that the change could have done without, and whose trigger was seen last.
    fn weakness(&self) -> impl Ord + use<> {
        let lag_ms = self.account.trigger.map(|it| it.it.seen().ms_since(self.at));
        (!self.account.is_needed, lag_ms)
    }
}

impl<'w> Inquiry<'_, 'w> {
    /// Follows the triggers from a vertex. Returns the root cause, unless a gap hides it.
    pub fn follow_trail(&mut self, mut at: usize, change: NodeObservation<'w>) -> Option<usize> {
        for Step { change, account, gaps, .. } in self.trace(change, at) {
            if self.found.bases.contains_key(&at) || !self.has_room(at) {
                break;
            }
            self.graph.gaps.extend(gaps.into_iter().map(|gap| Gap { under: Some(at), ..gap }));
            self.link(at, account, change.it.seen());
            at = self.graph.vertices[at].trigger.unwrap_or(at);
        }
        let triggers = std::iter::successors(Some(at), |&at| self.graph.vertices[at].trigger);
        let end = triggers.take(self.graph.vertices.len()).last()?;
        self.found.bases.get(&end).filter(|basis| basis.0 != Basis::Unknown).map(|_| end)
    }

    /// The steps from a change to its root cause. It adds no vertex, and keeps the gaps with their steps.
    /// A link is a guess if a rival of its trigger leads to another cause.
    pub fn trace(&mut self, change: NodeObservation<'w>, under: usize) -> Vec<Step<'w>> {
        let mut steps = self.walk(change, under);
        for place in 0..steps.len() {
            for rival in std::mem::take(&mut steps[place].account.rivals) {
                let (differs, gaps) =
                    self.quietly(|this| this.has_other_cause(rival, &steps[place..], under));
                let Step { account, gaps: own, at, .. } = &mut steps[place];
                own.extend(gaps);
                if differs {
                    own.extend(
                        self.quietly(|this| this.rely_on([rival], (rival.node, &[]), *at, None)).1,
                    );
                }
                if differs && !rival.is_among(&account.fellows) {
                    account.is_guess = true;
                    account.fellows.push(rival);
                }
            }
        }
        steps
    }

    /// Whether a change has nothing to do with a `trail`: its own never meets that, or its grounds.
    fn has_other_cause(
        &mut self,
        change: NodeObservation<'w>,
        trail: &[Step<'w>],
        under: usize,
    ) -> bool {
        let later = trail.iter().skip(1).map(|it| &it.account);
        let beside = later.flat_map(|it| it.grounds.iter().chain(&it.held).chain(&it.rivals));
        let known = trail.iter().map(|it| it.change).chain(beside.copied()).collect_vec();
        if change.is_among(&known) {
            return false;
        }
        let own = self.without_doubts(|this| this.walk(change, under));
        if own.iter().any(|it| it.change.is_among(&known)) {
            return false;
        }
        self.aside(|this| this.graph.gaps.extend(own.into_iter().flat_map(|it| it.gaps)));
        true
    }

    fn walk(&mut self, mut change: NodeObservation<'w>, under: usize) -> Vec<Step<'w>> {
        let (mut steps, mut at) = (Vec::<Step>::new(), change.it.seen());
        let mut bars = HashMap::<_, Vec<_>>::default();
        for _ in 0..MAX_STEPS {
            let barred = bars.entry(change.order()).or_insert_with(|| vec![change]);
            let (account, gaps) =
                self.quietly(|this| this.explain_change(change, at, barred, under));
            let Some(trigger) = account.trigger else {
                steps.push(Step { change, at, account, gaps });
                return steps;
            };
            let made_by = if trigger.node == change.node {
                at.min(trigger.it.seen())
            } else {
                trigger.it.seen()
            };
            steps.push(Step { change, at, account, gaps });
            (change, at) = (trigger, made_by);
            let Some(again) = steps.iter().position(|step| step.change.is(&trigger)) else {
                continue;
            };
            let mut circle = steps.split_off(again);
            if made_by >= circle[0].at {
                let weakest = circle.iter().position_max_by_key(|it| it.weakness()).unwrap_or(0);
                let step = circle.drain(weakest..).next().expect("a circle has a step");
                bars.entry(step.change.order()).or_default().extend(step.account.trigger);
                steps.append(&mut circle);
                (change, at) = (step.change, step.at);
            }
        }
        let gap = Gap {
            node: change.node,
            under: None,
            reason: GapReason::Limit("the trail is too long to follow"),
        };
        steps.push(Step { change, at, account: Attribution::of(Basis::Unknown), gaps: vec![gap] });
        steps
    }

    /// Lists a change as a possible cause of a vertex.
    pub fn suspect(&mut self, at: usize, change: NodeObservation<'w>) {
        let is_linked = self.graph.vertices[at]
            .next
            .iter()
            .any(|&it| self.observation(it).is_some_and(|it| it.is(&change)));
        let vertex = self.vertex(change, Some(at));
        self.found.unproven.extend((!is_linked).then_some((at, vertex)));
        self.suspects.push(vertex);
    }

    /// Returns the root causes of the suspects.
    pub fn follow_suspects(&mut self) -> Vec<usize> {
        let (mut causes, mut next) = (Vec::new(), 0);
        while let Some(&at) = self.suspects.get(next) {
            next += 1;
            let Some(change) = self.observation(at) else { continue };
            let table = change.it.tuple.table();
            if self.is_input(table) && change.it.stamp.cites.is_empty() {
                self.found.bases.entry(at).or_insert((Basis::Possible, None));
            }
            let change = self.whole(change);
            causes.extend(self.follow_trail(at, change));
        }
        causes
    }

    /// Gives each condition its own grounds, as of the time at which it was needed. So a path that
    /// was forged long ago is marked once anything rests on it.
    pub fn follow_conditions(&mut self) {
        let mut next = 0;
        while let Some(&(at, stood)) = self.conditions.get(next) {
            next += 1;
            let Some(condition) = self.observation(at) else { continue };
            if !self.found.bases.contains_key(&at) && self.has_room(at) {
                let mut account = self.account_for_state(condition, stood, at);
                // What rests on it may have outlived it.
                let (mut stood, mut thawed) = (stood, None);
                if account.basis == Basis::Unexplained
                    && let Some(end) = self.next_change(condition, stood)
                {
                    stood = end.it.seen().minus_ms(1).max(condition.it.seen());
                    account = self.account_for_state(condition, stood, at);
                    // An update that was kept from it ends it only just after the block has gone.
                    thawed = Some(stood.minus_ms(PROMPT_MS).max(condition.it.seen()));
                }
                let mut times = [stood].into_iter().chain(thawed);
                let is_cause = account.basis == Basis::Unexplained
                    && !self.aside(|this| times.any(|it| this.is_cut_off(at, condition, it)));
                self.found.causes.extend(is_cause.then_some(at));
                self.link(at, account, stood);
            }
        }
    }

    fn explain_change(
        &mut self,
        change: NodeObservation<'w>,
        at: Time,
        barred: &[NodeObservation<'w>],
        under: usize,
    ) -> Attribution<'w> {
        if change.it.standing {
            Attribution::of(Basis::Origin)
        } else if change.it.stamp.is_found {
            self.note_found(change, under);
            Attribution {
                basis: Basis::Unknown,
                ..self.account_for_state(change, change.it.seen(), under)
            }
        } else {
            self.account_for_change(change, at, barred, under)
        }
    }

    pub fn link(&mut self, at: usize, account: Attribution<'w>, time: Time) {
        self.found.bases.insert(at, (account.basis, account.rule));
        self.found.guesses.extend(account.is_guess.then_some(at));
        self.found.offers.extend(account.is_offer.then_some(at));
        if let Some(trigger) = account.trigger {
            self.graph.vertices[at].trigger = Some(self.vertex(trigger, Some(at)));
        }
        self.found.supports.extend(account.support.map(|it| (at, it)));
        for held in account.held {
            let vertex = self.vertex(held, Some(at));
            self.found.holds.entry(at).or_default().push(vertex);
        }
        account.fellows.into_iter().for_each(|it| self.suspect(at, it));
        if let Some(lapse) = account.lapse {
            let tick = self.vertex(lapse.tick, Some(at));
            self.found.lapses.push((at, lapse.tick));
            match lapse.was_routine {
                true => self.conditions.push((tick, time)),
                false => {
                    self.found.bases.entry(tick).or_insert((Basis::Origin, None));
                    self.suspects.push(tick);
                }
            }
        }
        for ground in account.grounds {
            let vertex = self.vertex(ground, Some(at));
            self.conditions.push((vertex, time));
        }
    }
}
