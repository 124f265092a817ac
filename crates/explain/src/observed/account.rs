//! What accounts for one observation: the tuples that it rests on, and the change that set it off.
//!
//! Feeds see related things in either order, so the rules run on all that stood near the observation.

mod candidates;
mod citations;
mod deadlines;
mod holds;
mod triggers;

use inquest_proof::{Gap, GapReason};
use inquest_roster::{NodeId, Time};
use inquest_rules::explain::{Claim, Explanation};
use inquest_rules::{Pattern, Tuple};
use inquest_sealed::ChangeKind;
use inquest_sealed::answer::Basis;
use inquest_sealed::observed::AFTER_MS;
use itertools::Itertools;

use self::candidates::Role;
use self::deadlines::Lapse;
use super::Inquiry;
use super::reading::{Around, Lookup, NodeObservation};
use super::trials::Support;
use super::ways::Way;

/// Within this time, a feed's order and its clock say little about what came first.
pub(super) const PROMPT_MS: u64 = 1_000;
/// Before an observation is called unexplained, the feeds must have run this long on each side of it.
pub(super) const PATIENCE_MS: u64 = 5_000;

pub(super) struct Attribution<'w> {
    pub basis: Basis,
    pub rule: Option<&'w str>,
    pub grounds: Vec<NodeObservation<'w>>,
    pub trigger: Option<NodeObservation<'w>>,
    pub support: Option<Support<'w>>,
    /// What the old tuple rested on, beside what the trigger ended.
    pub rest_of_old: Option<Support<'w>>,
    /// The changes that had to wait for the trigger, latest first.
    pub held: Vec<NodeObservation<'w>>,
    /// The changes that would have done without the trigger. They matter if they have other causes.
    pub rivals: Vec<NodeObservation<'w>>,
    /// The changes that may be the cause in the trigger's place.
    pub fellows: Vec<NodeObservation<'w>>,
    /// See [`inquest_sealed::answer::Observed::guessed`].
    pub is_guess: bool,
    /// Whether the change could not have been made without the trigger.
    pub is_needed: bool,
    /// Whether the trigger only offered the new tuple, and left the grounds of an old one alone.
    pub is_offer: bool,
    /// Whether the trigger won only because nothing better, or nothing later, was seen.
    pub is_by_default: bool,
    /// Set if the trigger is a renewal that ran out.
    pub lapse: Option<Lapse<'w>>,
}

/// What is to be accounted for.
#[derive(Clone, Copy)]
enum Matter<'a, 'w> {
    /// None of these is taken for its trigger.
    Change { barred: &'a [NodeObservation<'w>] },
    /// That the tuple stood, by all that stood near that time.
    State,
    /// The same, by what stood at that very time.
    Instant,
}

struct Search<'a, 'g, 'w> {
    inquiry: &'a mut Inquiry<'g, 'w>,
    change: NodeObservation<'w>,
    at: Time,
    /// None if only that instant counts.
    after_ms: Option<u64>,
    /// When the key last changed before, if that is within any rule's reach.
    previous: Option<Time>,
    under: usize,
    lookups: Vec<Lookup<'w>>,
    /// Whether it serves another search, and so starts none itself.
    is_nested: bool,
}

impl<'w> Attribution<'w> {
    /// The change upon which the observation came: its trigger, or the tick with which that ran out.
    pub fn occasion(&self) -> Option<NodeObservation<'w>> {
        self.lapse.map(|it| it.tick).or(self.trigger)
    }

    pub fn of(basis: Basis) -> Self {
        Self {
            basis,
            rule: None,
            grounds: Vec::new(),
            trigger: None,
            support: None,
            rest_of_old: None,
            held: Vec::new(),
            rivals: Vec::new(),
            fellows: Vec::new(),
            is_guess: false,
            is_needed: false,
            is_offer: false,
            is_by_default: false,
            lapse: None,
        }
    }
}

impl<'w> Inquiry<'_, 'w> {
    /// For a change that was made by `at`. None of the `barred` is taken for its trigger.
    pub fn account_for_change(
        &mut self,
        change: NodeObservation<'w>,
        at: Time,
        barred: &[NodeObservation<'w>],
        under: usize,
    ) -> Attribution<'w> {
        self.account(change, at, Matter::Change { barred }, under)
    }

    /// For a tuple that stood `at` some time. It has no trigger.
    pub fn account_for_state(
        &mut self,
        held: NodeObservation<'w>,
        at: Time,
        under: usize,
    ) -> Attribution<'w> {
        Attribution { trigger: None, ..self.account(held, at, Matter::State, under) }
    }

    /// The same, without the grounds that had gone by then.
    pub fn account_for_instant(
        &mut self,
        held: NodeObservation<'w>,
        at: Time,
        under: usize,
    ) -> Attribution<'w> {
        Attribution { trigger: None, ..self.account(held, at, Matter::Instant, under) }
    }

    fn account(
        &mut self,
        change: NodeObservation<'w>,
        at: Time,
        matter: Matter<'_, 'w>,
        under: usize,
    ) -> Attribution<'w> {
        let barred = if let Matter::Change { barred } = matter { Some(barred) } else { None };
        if !change.it.stamp.cites.is_empty() {
            return self.cited(change, barred.unwrap_or_default(), under);
        }
        let wanted = self.graph.wanted.len();
        let mut after_ms = (!matches!(matter, Matter::Instant)).then_some(AFTER_MS);
        loop {
            let ((mut account, lookups), mut gaps) = self.quietly(|inquiry| {
                inquiry.without_doubts(|inquiry| {
                    let (previous, lookups, is_nested) = (None, Vec::new(), false);
                    let mut search = Search {
                        inquiry,
                        change,
                        at,
                        after_ms,
                        previous,
                        under,
                        lookups,
                        is_nested,
                    };
                    (search.run(barred), search.lookups)
                })
            });
            if self.graph.wanted.len() > wanted {
                return Attribution::of(Basis::Unknown);
            }
            let missed =
                self.quietly(|this| this.note_missed(&account, change, at, &lookups, under)).1;
            gaps.extend(missed);
            // A tuple that only stood may be stale itself, and one that seems new may only be repeated.
            let seems_new =
                account.basis == Basis::Unprompted && change.kind() == ChangeKind::Appear;
            if seems_new || account.basis == Basis::Unexplained && barred.is_none() {
                let own = self.program.pattern_of(&change.it.tuple);
                gaps.extend(
                    self.quietly(|this| {
                        own.map(|own| this.doubt(change.node, &own, (at, at), None))
                    })
                    .1,
                );
            }
            if account.trigger.is_some_and(|it| ends_here(change, it) && !account.is_by_default) {
                gaps.retain(|gap| gap.node == change.node);
            }
            // A change that was held up may have been overwritten while it waited.
            for held in &account.held {
                let key = self.program.pattern_of_key(held.it.tuple.key());
                let doubt =
                    |this: &mut Self| key.map(|it| this.doubt(held.node, &it, (at, at), None));
                gaps.extend(self.quietly(doubt).1);
            }
            if account.basis == Basis::Unexplained && gaps.is_empty() && after_ms == Some(AFTER_MS)
            {
                after_ms = Some(PATIENCE_MS);
                continue;
            }
            // What has yet to be read may hold a nearer explanation.
            let is_open = gaps.iter().any(|gap| gap.retry() || gap.is_undone_lookup());
            if is_open || !gaps.is_empty() && account.basis == Basis::Unexplained {
                account = Attribution::of(Basis::Unknown);
            } else if !gaps.is_empty() && barred.is_some() {
                match account.trigger {
                    Some(_) => account.is_guess = true,
                    None => account.basis = Basis::Unknown,
                }
            }
            if account.basis == Basis::Origin
                && barred.is_some()
                && self.expects_trigger(account.rule)
            {
                account.basis = Basis::Unprompted;
            }
            self.graph.gaps.extend(gaps.into_iter().map(|gap| Gap { under: Some(under), ..gap }));
            return account;
        }
    }

    /// See [`Explanation::expects_trigger`].
    pub fn expects_trigger(&self, rule: Option<&str>) -> bool {
        self.program.explanations().iter().any(|it| it.expects_trigger && Some(&*it.name) == rule)
    }

    /// Lists what the feeds may have missed, of all that would make for another account.
    fn note_missed(
        &mut self,
        account: &Attribution<'w>,
        change: NodeObservation,
        at: Time,
        lookups: &[Lookup],
        under: usize,
    ) {
        let rests_on_absence = matches!(account.basis, Basis::Unexplained | Basis::Unprompted);
        let span = match account.occasion().map(|trigger| trigger.it.seen()) {
            Some(seen) => (seen.min(at), seen.max(at)),
            None if rests_on_absence => (at.minus_ms(PATIENCE_MS), at.plus_ms(AFTER_MS)),
            None => (at, at),
        };
        for Support { grounds, negated, .. } in account.support.iter().chain(&account.rest_of_old) {
            self.rely_on(grounds.clone(), (change.node, negated), at, Some(under));
        }
        for Lookup { node, keys, seen, only_changes } in lookups {
            self.note_unseen(*node, keys, seen, span, Some(under));
            if account.is_by_default && !only_changes {
                self.rely_on([], (*node, std::slice::from_ref(keys)), at, Some(under));
            }
            // What passes for an origin may rest on, or follow, something that was not seen.
            let matters = rests_on_absence || account.basis == Basis::Origin;
            if matters && (*node != change.node || keys.table() != change.it.tuple.table()) {
                match *only_changes && !rests_on_absence {
                    true => self.doubt_if_lasting(*node, keys, at, under),
                    false => self.doubt(*node, keys, (at, at), Some(under)),
                }
            }
        }
    }

    /// A feed may go blind by the very event that is explained, and one that soon sees again finds
    /// the change that it missed.
    fn doubt_if_lasting(&mut self, node: NodeId, keys: &Pattern, at: Time, under: usize) {
        let [before, after] = [at.minus_ms(PROMPT_MS), at.plus_ms(AFTER_MS)].map(|at| (at, at));
        if !self.quietly(|this| this.doubt(node, keys, before, None)).1.is_empty() {
            self.doubt(node, keys, after, Some(under));
        }
    }

    /// The gap of a change that its feed did not see.
    pub fn note_found(&mut self, NodeObservation { node, it }: NodeObservation, under: usize) {
        let reason = format!("its feed found that at {}, and did not see it happen", it.seen());
        self.graph.gap(node, Some(under), GapReason::Doubt { reason, retry: false });
    }
}

/// Whether a tuple went at once after a change at its own node. No other node can know better.
fn ends_here(change: NodeObservation, trigger: NodeObservation) -> bool {
    let (at, seen) = (change.it.seen(), trigger.it.seen());
    !change.it.present
        && trigger.node == change.node
        && seen <= at
        && at.ms_since(seen) < PROMPT_MS / 4
}

impl<'w> Search<'_, '_, 'w> {
    fn run(&mut self, barred: Option<&[NodeObservation]>) -> Attribution<'w> {
        let (it, at) = (self.change.it, self.at);
        let has_rules = self.rules().any(|(_, rule)| rule.claim == Claim::RestsOn);
        let new = if it.present { self.ways(&it.tuple, Claim::RestsOn) } else { Vec::new() };
        let way = nearest(&new, at, at);
        if it.present && has_rules && way.is_none() {
            return self.without_grounds(barred);
        }
        let mut account = Attribution::of(Basis::Explained);
        self.rest_on(&mut account, way);
        let mut rule = way.map(|way| way.rule);
        if let Some(barred) = barred {
            let by = self.set_off(&mut account, (&new, way), barred);
            rule = rule
                .filter(|it| !it.is_origin())
                .or(by.filter(|_| account.trigger.is_some()))
                .or(rule)
                .or(by);
        }
        let is_remote = |it: &NodeObservation| it.node != self.change.node;
        let is_matched = account.grounds.iter().any(is_remote)
            || !it.present && account.trigger.iter().chain(&account.held).any(is_remote);
        account.basis = match account.trigger {
            _ if is_matched && (account.trigger.is_some() || barred.is_none()) => Basis::Matched,
            Some(_) => Basis::Explained,
            None if !has_rules || rule.is_some_and(Explanation::is_origin) => Basis::Origin,
            None if barred.is_some() => Basis::Unprompted,
            None => Basis::Explained,
        };
        Attribution { rule: rule.map(|rule| &*rule.name), ..account }
    }

    /// A tuple may change on grounds that are long gone, if the old value had them too.
    fn without_grounds(&mut self, barred: Option<&[NodeObservation]>) -> Attribution<'w> {
        let (change, at, under) = (self.change, self.at, self.under);
        let may_be_stale = change.it.before.is_some() && barred.is_some();
        let ending = || self.inquiry.aside(|this| this.end_of_grounds(under, change, at));
        match may_be_stale.then(ending).flatten() {
            Some((ending, rule))
                if ending.order() < change.order()
                    && !ending.is_among(barred.unwrap_or_default()) =>
            {
                Attribution {
                    trigger: Some(ending),
                    rule: Some(&rule.name),
                    ..Attribution::of(Basis::Explained)
                }
            }
            _ if barred.is_none() => Attribution::of(Basis::Unexplained),
            _ => {
                Attribution { fellows: self.edits_before(), ..Attribution::of(Basis::Unexplained) }
            }
        }
    }

    /// An edit may have made the daemon do what no rule allows. It stays unexplained all the same.
    fn edits_before(&mut self) -> Vec<NodeObservation<'w>> {
        let Self { change, at, after_ms, under, .. } = *self;
        let edits = |inquiry: &mut Inquiry<'_, 'w>| {
            let (previous, lookups, is_nested) = (None, Vec::new(), true);
            let mut search =
                Search { inquiry, change, at, after_ms, previous, under, lookups, is_nested };
            let previous = search.previous_time();
            search.previous = previous;
            let is_in_time = |edit: &NodeObservation| {
                let seen = edit.it.seen();
                seen <= at.plus_ms(AFTER_MS)
                    && previous.is_none_or(|it| it.plus_ms(PROMPT_MS) < seen)
            };
            let edits = search.declared(&[]).into_iter().filter(|it| it.role == Role::Edit);
            edits.map(|it| it.change).filter(is_in_time).collect()
        };
        self.inquiry.aside(edits)
    }

    fn rest_on(&self, account: &mut Attribution<'w>, way: Option<&Way<'w>>) {
        account.support = way.map(|way| way.support(self.change));
        account.grounds = account.support.iter().flat_map(|it| &it.grounds).copied().collect();
    }

    /// Gives an account its trigger. Returns the rule that links it or, failing that, gave the old tuple.
    fn set_off(
        &mut self,
        account: &mut Attribution<'w>,
        new: (&[Way<'w>], Option<&Way<'w>>),
        barred: &[NodeObservation],
    ) -> Option<&'w Explanation> {
        self.previous = self.previous_time();
        let (at, since) = (self.at, self.previous.unwrap_or_default());
        let old = self.change.it.before.iter().flat_map(|old| self.ways(old, Claim::RestsOn));
        let old = old.filter(|way| way.is_open(since, at)).collect_vec();
        let mut choice = self.choose(new, &old, barred);
        let mut may_have_waited = choice.as_ref().is_none_or(|it| {
            it.best.is_weak()
                || it.lapse.is_none() && at.ms_since(it.trigger.it.seen()) >= PROMPT_MS
        });
        let has_opened = |role| matches!(role, Role::Opens | Role::AlsoOpens);
        if let Some(opened) =
            choice.as_ref().filter(|it| has_opened(it.best.role) && it.lapse.is_none())
            && let Some(way) = opened.best.way
        {
            let (support, opener) = (way.support(self.change), opened.best.change);
            self.rest_on(account, Some(way));
            account.held = self.held(way, opener);
            may_have_waited =
                account.held.is_empty() && !support.is_carried_by(self.inquiry.program, &opener);
        }
        if may_have_waited {
            choice = self.choose_again(choice, barred);
        }
        let Some(choice) = choice else { return nearest(&old, since, at).map(|way| way.rule) };
        if choice.lapse.is_none() {
            let own = account.grounds.iter_mut().filter(|it| it.is(&choice.best.change));
            own.for_each(|it| *it = choice.trigger);
        }
        account.held.extend(choice.endings);
        let is_decisive = ends_here(self.change, choice.trigger);
        if let Some(way) = choice.best.way.filter(|_| choice.best.is_end() && !is_decisive) {
            let standing = way.rows.iter().filter(|it| it.end.is_none()).map(|it| it.start);
            account.rest_of_old =
                Some(Support { grounds: standing.collect(), ..way.support(self.change) });
        }
        account.is_needed = match choice.best.role {
            Role::Opens | Role::Carries => true,
            role => role == Role::Closes && !self.change.it.present,
        };
        (account.trigger, account.lapse) = (Some(choice.trigger), choice.lapse);
        (account.rivals, account.fellows) = (choice.rivals, choice.fellows);
        account.is_guess = choice.is_guess;
        account.is_offer = self.change.it.present
            && (self.change.it.before.is_none()
                || old.iter().any(|it| it.distance_ms(at, at) == 0));
        let own_end = choice.best.is_end().then_some(choice.best.change);
        let ends = [new.1.and_then(Way::end), choice.best.way.and_then(Way::end).or(own_end)];
        account.is_by_default = choice.best.is_weak()
            || ends.iter().flatten().any(|end| at.ms_since(end.it.seen()) > PROMPT_MS);
        Some(choice.best.rule)
    }

    fn previous_time(&mut self) -> Option<Time> {
        let it = self.change.it;
        let reach_ms = self.rules().map(|(_, rule)| rule.within_ms).max()?;
        let changes = self.changes_of(self.change, (self.at.minus_ms(reach_ms), it.seen()))?;
        changes.iter().rfind(|earlier| earlier.it.position < it.position).map(|it| it.it.seen())
    }

    /// For the rules with this kind of claim.
    fn ways(&mut self, tuple: &Tuple, kind: Claim) -> Vec<Way<'w>> {
        self.ways_by(tuple, |rule| {
            std::mem::discriminant(&rule.claim) == std::mem::discriminant(&kind)
        })
    }

    fn ways_by(&mut self, tuple: &Tuple, counts: impl Fn(&Explanation) -> bool) -> Vec<Way<'w>> {
        let Some(head) = self.inquiry.program.pattern_of(tuple) else { return Vec::new() };
        let (node, at, mut ways): (NodeId, _, _) = (self.change.node, self.at, Vec::new());
        for rule in self.rules().filter(|(_, rule)| counts(rule)) {
            let near = |after_ms| (at.minus_ms(rule.1.within_ms), at.plus_ms(after_ms));
            let (span, under) = (self.after_ms.map_or((at, at), near), Some(self.under));
            let mut around =
                Around { inquiry: self.inquiry, span, under, lookups: &mut self.lookups };
            ways.extend(around.ways(rule, node, &head, at));
        }
        ways
    }

    fn rules(&self) -> impl Iterator<Item = (usize, &'w Explanation)> + use<'w> {
        self.inquiry.rules(self.change.it.tuple.table())
    }
}

/// The way that came nearest to holding in a span. Among those that came near, the first rule wins.
fn nearest<'a, 'w>(ways: &'a [Way<'w>], from: Time, to: Time) -> Option<&'a Way<'w>> {
    ways.iter().rev().filter(|way| way.is_open(from, to)).min_by_key(|way| {
        let distance_ms = way.distance_ms(from, to);
        (distance_ms.max(PROMPT_MS), way.rank, distance_ms, way.missed_by_ms())
    })
}
