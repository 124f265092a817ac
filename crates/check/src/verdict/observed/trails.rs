//! From an observation back to its root cause, and to all that it rests on.

use super::Inquiry;
use super::account::Account;
use super::reading::Sighting;
use crate::answer::Basis;

impl<'w> Inquiry<'_, 'w> {
    /// Follows the triggers from a vertex. Returns the root cause, unless a gap hides it.
    pub fn follow_trail(&mut self, mut at: usize, mut change: Sighting<'w>) -> Option<usize> {
        let mut trail = Vec::new();
        while !trail.iter().any(|it| change.is(it)) && self.has_room(at) {
            trail.push(change);
            if !self.found.bases.contains_key(&at) {
                self.explain_change(at, change, &trail);
            }
            let Some(trigger) = self.graph.vertices[at].trigger else {
                return (self.found.bases[&at].0 != Basis::Unknown).then_some(at);
            };
            (at, change) = (trigger, self.observation(trigger)?);
        }
        None
    }

    /// Gives each condition its own grounds, as of the time at which it was needed. So a path that
    /// was forged long ago is marked once anything rests on it.
    pub fn follow_conditions(&mut self) {
        let mut next = 0;
        while let Some(&(at, stood)) = self.conditions.get(next) {
            next += 1;
            let Some(condition) = self.observation(at) else { continue };
            if !self.found.bases.contains_key(&at) && self.has_room(at) {
                let account = self.account(condition, Some(stood), &[], at);
                self.found.causes.extend((account.basis == Basis::Unexplained).then_some(at));
                self.link(at, Account { trigger: None, ..account }, stood);
            }
        }
    }

    fn explain_change(&mut self, at: usize, change: Sighting<'w>, trail: &[Sighting<'w>]) {
        let account = if change.it.standing {
            Account::of(Basis::Origin)
        } else if change.it.stamp.is_found {
            self.note_found(change, at);
            Account {
                basis: Basis::Unknown,
                ..self.account(change, Some(change.it.seen()), &[], at)
            }
        } else {
            self.account(change, None, trail, at)
        };
        self.link(at, account, change.it.seen());
    }

    fn link(&mut self, at: usize, account: Account<'w>, time: inquest_roster::Time) {
        self.found.bases.insert(at, (account.basis, account.rule));
        if let Some(trigger) = account.trigger {
            self.graph.vertices[at].trigger = Some(self.vertex(trigger, Some(at)));
        }
        for ground in account.grounds {
            let vertex = self.vertex(ground, Some(at));
            self.conditions.push((vertex, time));
        }
    }
}
