//! From an observation back to its root cause, and to all that it rests on.
//!
//! A feed may see a change long after it was made, even after its echo has come back from a peer.
//! But a change was made by the time that its node saw any effect of it. So each step of a trail
//! dates the next, and a trail that comes round to a change dates that again, and starts afresh there.

use inquest_roster::Time;

use super::Inquiry;
use super::account::Account;
use super::reading::Sighting;
use crate::answer::Basis;
use crate::verdict::gaps::{Gap, GapReason};

const MAX_STEPS: usize = 4_096;

pub(super) struct Step<'w> {
    change: Sighting<'w>,
    /// By when it was made.
    at: Time,
    pub account: Account<'w>,
    gaps: Vec<Gap>,
}

impl<'w> Inquiry<'_, 'w> {
    /// Follows the triggers from a vertex. Returns the root cause, unless a gap hides it.
    pub fn follow_trail(&mut self, mut at: usize, change: Sighting<'w>) -> Option<usize> {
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
    pub fn trace(&mut self, mut change: Sighting<'w>, under: usize) -> Vec<Step<'w>> {
        let (mut steps, mut at, mut barred) = (Vec::<Step>::new(), change.it.seen(), Vec::new());
        for _ in 0..MAX_STEPS {
            let (account, gaps) =
                self.quietly(|this| this.explain_change(change, at, &barred, under));
            let Some(trigger) = account.trigger else {
                steps.push(Step { change, at, account, gaps });
                return steps;
            };
            let made_by = if trigger.node == change.node {
                at.min(trigger.it.seen())
            } else {
                trigger.it.seen()
            };
            match steps.iter().position(|step| step.change.is(&trigger)) {
                Some(again) if made_by < steps[again].at => steps.truncate(again),
                None if !trigger.is(&change) => steps.push(Step { change, at, account, gaps }),
                _ => {
                    barred.push(trigger);
                    continue;
                }
            }
            (change, at, barred) = (trigger, made_by, Vec::new());
        }
        let gap = Gap {
            node: change.node,
            under: None,
            reason: GapReason::Limit("the trail is too long to follow"),
        };
        steps.push(Step { change, at, account: Account::of(Basis::Unknown), gaps: vec![gap] });
        steps
    }

    /// Gives each condition its own grounds, as of the time at which it was needed. So a path that
    /// was forged long ago is marked once anything rests on it.
    pub fn follow_conditions(&mut self) {
        let mut next = 0;
        while let Some(&(at, stood)) = self.conditions.get(next) {
            next += 1;
            let Some(condition) = self.observation(at) else { continue };
            if !self.found.bases.contains_key(&at) && self.has_room(at) {
                let account = self.account_for_state(condition, stood, at);
                let is_cause = account.basis == Basis::Unexplained
                    && self.aside(|this| this.is_cut_off(at, condition, stood)) != Some(true);
                self.found.causes.extend(is_cause.then_some(at));
                self.link(at, account, stood);
            }
        }
    }

    fn explain_change(
        &mut self,
        change: Sighting<'w>,
        at: Time,
        barred: &[Sighting<'w>],
        under: usize,
    ) -> Account<'w> {
        if change.it.standing {
            Account::of(Basis::Origin)
        } else if change.it.stamp.is_found {
            self.note_found(change, under);
            Account {
                basis: Basis::Unknown,
                ..self.account_for_state(change, change.it.seen(), under)
            }
        } else {
            self.account_for_change(change, at, barred, under)
        }
    }

    pub fn link(&mut self, at: usize, account: Account<'w>, time: Time) {
        self.found.bases.insert(at, (account.basis, account.rule));
        self.found.guesses.extend(account.is_guess.then_some(at));
        if let Some(trigger) = account.trigger {
            self.graph.vertices[at].trigger = Some(self.vertex(trigger, Some(at)));
        }
        self.found.supports.extend(account.support.map(|it| (at, it)));
        for held in account.held {
            let vertex = self.vertex(held, Some(at));
            self.found.holds.entry(at).or_default().push(vertex);
        }
        for fellow in account.fellows {
            let vertex = self.vertex(fellow, Some(at));
            self.found.possible.push(vertex);
        }
        for ground in account.grounds {
            let vertex = self.vertex(ground, Some(at));
            self.conditions.push((vertex, time));
        }
    }
}
