//! What accounts for one observation: the tuples that it rests on, and the change that set it off.
//!
//! Feeds see related things in either order, so the rules run on all that stood near the
//! observation, and the nearest match wins.

mod holds;

use inquest_roster::{NodeId, Position, Time};
use inquest_rules::explain::{Branch, Claim, Explanation};
use inquest_rules::{Pattern, Tuple};
use itertools::Itertools;

use self::holds::Release;
use super::reading::{Around, Lookup, Sighting, Spell};
use super::trials::Support;
use super::vacancies::Vacancy;
use super::{Inquiry, LONGEST_BURST_MS};
use crate::ChangeKind;
use crate::answer::Basis;
use crate::observed::AFTER_MS;
use crate::verdict::gaps::{Gap, GapReason};

/// Within this time, a feed's order and its clock say little about what came first.
const PROMPT_MS: u64 = 1_000;
/// Before an observation is called unexplained, the feeds must have run this long on each side of it.
pub(super) const PATIENCE_MS: u64 = 5_000;

pub(super) struct Account<'w> {
    pub basis: Basis,
    pub rule: Option<&'w str>,
    pub grounds: Vec<Sighting<'w>>,
    pub trigger: Option<Sighting<'w>>,
    pub support: Option<Support<'w>>,
    /// The changes that had to wait for the trigger, latest first.
    pub held: Vec<Sighting<'w>>,
    /// Whether another change might have been the trigger.
    pub has_rivals: bool,
    /// Other changes of the trigger's key that fit the same rule. Only time speaks for the trigger.
    pub fellows: Vec<Sighting<'w>>,
    /// See [`crate::answer::Observed::guessed`].
    pub is_guess: bool,
}

/// One way in which a rule holds.
#[derive(Clone)]
struct Way<'w> {
    rule: &'w Explanation,
    /// The rule's place among the others.
    rank: usize,
    rows: Vec<Spell<'w>>,
    /// One for each `not`.
    vacancies: Vec<Vacancy<'w>>,
    negated: Vec<Pattern>,
}

/// What is to be accounted for.
#[derive(Clone, Copy)]
enum Matter<'a, 'w> {
    /// None of these is taken for its trigger.
    Change { barred: &'a [Sighting<'w>] },
    /// That the tuple stood, by all that stood near that time.
    State,
    /// The same, by what stood at that very time.
    Instant,
}

/// A change that may have set the observation off.
struct Candidate<'w> {
    change: Sighting<'w>,
    rule: &'w Explanation,
}

struct Search<'a, 'g, 'w> {
    inquiry: &'a mut Inquiry<'g, 'w>,
    change: Sighting<'w>,
    at: Time,
    /// None if only that instant counts.
    after_ms: Option<u64>,
    under: usize,
    lookups: Vec<Lookup<'w>>,
    /// Whether it serves another search, and so starts none itself.
    is_nested: bool,
}

impl Account<'_> {
    pub fn of(basis: Basis) -> Self {
        Self {
            basis,
            rule: None,
            grounds: Vec::new(),
            trigger: None,
            support: None,
            held: Vec::new(),
            has_rivals: false,
            fellows: Vec::new(),
            is_guess: false,
        }
    }
}

impl<'w> Way<'w> {
    fn support(&self, tuple: Sighting<'w>) -> Support<'w> {
        let grounds = self.rows.iter().map(|row| row.start).collect();
        Support { tuple, rule: self.rule, grounds, negated: self.negated.clone() }
    }

    /// The changes that gave what it rests on.
    fn starts(&self) -> impl Iterator<Item = Sighting<'w>> {
        self.rows.iter().map(|it| it.start).chain(self.vacancies.iter().filter_map(|it| it.start))
    }

    fn ends(&self) -> impl Iterator<Item = Sighting<'w>> {
        self.rows.iter().map(|it| it.end).chain(self.vacancies.iter().map(|it| it.end)).flatten()
    }

    /// Once one of the `others` has taken over, as from a former source, no further end matters.
    fn ends_beside(&self, others: &[Self]) -> impl Iterator<Item = Sighting<'w>> {
        let over = self.ends().map(|it| it.it.seen().plus_ms(PROMPT_MS)).min();
        let over = over.filter(|&at| others.iter().any(|other| other.distance_ms(at, at) == 0));
        self.ends().filter(move |end| over.is_none_or(|at| end.it.seen() <= at))
    }

    /// That of the part that is furthest from having held in a span.
    fn distance_ms(&self, from: Time, to: Time) -> u64 {
        let rows = self.rows.iter().map(|it| it.distance_ms(from, to));
        rows.chain(self.vacancies.iter().map(|it| it.distance_ms(from, to))).max().unwrap_or(0)
    }

    /// Whether each `not` held in a span. Where it only says when a rule applies, near is not enough.
    fn is_open(&self, from: Time, to: Time) -> bool {
        let is_guard = self.rule.is_origin() || self.rule.claim != Claim::RestsOn;
        let slack_ms = if is_guard { 0 } else { AFTER_MS };
        self.vacancies.iter().all(|it| it.distance_ms(from, to) <= slack_ms)
    }
}

impl<'w> Inquiry<'_, 'w> {
    /// For a change that was made by `at`. None of the `barred` is taken for its trigger.
    pub fn account_for_change(
        &mut self,
        change: Sighting<'w>,
        at: Time,
        barred: &[Sighting<'w>],
        under: usize,
    ) -> Account<'w> {
        self.account(change, at, Matter::Change { barred }, under)
    }

    /// For a tuple that stood `at` some time. It has no trigger.
    pub fn account_for_state(&mut self, held: Sighting<'w>, at: Time, under: usize) -> Account<'w> {
        Account { trigger: None, ..self.account(held, at, Matter::State, under) }
    }

    /// The same, without the grounds that had gone by then.
    pub fn account_for_instant(
        &mut self,
        held: Sighting<'w>,
        at: Time,
        under: usize,
    ) -> Account<'w> {
        Account { trigger: None, ..self.account(held, at, Matter::Instant, under) }
    }

    fn account(
        &mut self,
        change: Sighting<'w>,
        at: Time,
        matter: Matter<'_, 'w>,
        under: usize,
    ) -> Account<'w> {
        let barred = if let Matter::Change { barred } = matter { Some(barred) } else { None };
        if !change.it.stamp.cites.is_empty() {
            return self.cited(change, barred.unwrap_or_default(), under);
        }
        let wanted = self.graph.wanted.len();
        let mut after_ms = (!matches!(matter, Matter::Instant)).then_some(AFTER_MS);
        loop {
            let ((mut account, lookups), mut gaps) = self.quietly(|inquiry| {
                let (lookups, is_nested) = (Vec::new(), false);
                let mut search =
                    Search { inquiry, change, at, after_ms, under, lookups, is_nested };
                (search.run(barred), search.lookups)
            });
            if self.graph.wanted.len() > wanted {
                return Account::of(Basis::Unknown);
            }
            gaps.extend(
                self.quietly(|this| this.note_missed(&account, change, at, &lookups, under)).1,
            );
            // A tuple that only stood may be stale itself, and one that seems new may only be repeated.
            let seems_new =
                account.basis == Basis::Unprompted && change.kind() == ChangeKind::Appear;
            if seems_new || account.basis == Basis::Unexplained && barred.is_none() {
                let own = self.program.pattern_of(&change.it.tuple);
                gaps.extend(
                    self.quietly(|this| own.map(|own| this.doubt(change.node, &own, at, None))).1,
                );
            }
            if account.trigger.is_some_and(|trigger| ends_here(change, trigger)) {
                gaps.retain(|gap| gap.node == change.node);
            }
            if account.basis == Basis::Unexplained && gaps.is_empty() && after_ms == Some(AFTER_MS)
            {
                after_ms = Some(PATIENCE_MS);
                continue;
            }
            // What has yet to be read may hold a nearer explanation.
            let is_open = gaps.iter().any(|gap| gap.retry() || gap.is_undone_lookup());
            if is_open || !gaps.is_empty() && account.basis == Basis::Unexplained {
                account = Account::of(Basis::Unknown);
            } else if !gaps.is_empty() && account.trigger.is_none() && barred.is_some() {
                account.basis = Basis::Unknown;
            }
            self.graph.gaps.extend(gaps.into_iter().map(|gap| Gap { under: Some(under), ..gap }));
            return account;
        }
    }

    /// Lists what the feeds may have missed, of all that would make for another account.
    fn note_missed(
        &mut self,
        account: &Account,
        change: Sighting,
        at: Time,
        lookups: &[Lookup],
        under: usize,
    ) {
        let rests_on_absence = matches!(account.basis, Basis::Unexplained | Basis::Unprompted);
        let span = match account.trigger.map(|trigger| trigger.it.seen()) {
            Some(seen) => (seen.min(at), seen.max(at)),
            None if rests_on_absence => (at.minus_ms(PATIENCE_MS), at.plus_ms(AFTER_MS)),
            None => (at, at),
        };
        for Lookup { node, keys, seen, only_changes } in lookups {
            self.note_unseen(*node, keys, seen, span, Some(under));
            // What passes for an origin may rest on, or follow, something that was not seen.
            let matters = rests_on_absence || account.basis == Basis::Origin;
            if matters && (*node != change.node || keys.table() != change.it.tuple.table()) {
                let doubt = |this: &mut Self| match *only_changes && !rests_on_absence {
                    true => this.doubt_if_lasting(*node, keys, at, under),
                    false => this.doubt(*node, keys, at, Some(under)),
                };
                match rests_on_absence {
                    true => doubt(self),
                    false => _ = self.unless_older(doubt),
                }
            }
        }
    }

    /// A feed may go blind by the very event that is explained, and one that soon sees again finds
    /// the change that it missed.
    fn doubt_if_lasting(&mut self, node: NodeId, keys: &Pattern, at: Time, under: usize) {
        let (_, before) = self.quietly(|this| this.doubt(node, keys, at.minus_ms(PROMPT_MS), None));
        if !before.is_empty() {
            self.doubt(node, keys, at.plus_ms(AFTER_MS), Some(under));
        }
    }

    /// The feed's own word on what led to a change. The latest of those set it off.
    fn cited(&mut self, change: Sighting<'w>, barred: &[Sighting], under: usize) -> Account<'w> {
        let (mut grounds, earlier_gaps) = (Vec::new(), self.graph.gaps.len());
        for (node, key) in &change.it.stamp.cites {
            let Some(keys) = self.program.pattern_of_key(key) else { continue };
            let before = if *node == change.node { change.it.position } else { Position::MAX };
            grounds.extend(
                self.last_before(*node, &keys, (change.it.seen(), before), Some(under)).pop(),
            );
        }
        if self.graph.gaps[earlier_gaps..].iter().any(Gap::retry) {
            return Account::of(Basis::Unknown);
        }
        grounds.retain(|ground| !barred.iter().any(|it| it.is(ground)));
        let trigger = grounds.iter().copied().max_by_key(Sighting::order);
        let basis = if trigger.is_some() { Basis::Cited } else { Basis::Unexplained };
        Account { grounds, trigger, ..Account::of(basis) }
    }

    /// The gap of a change that its feed did not see.
    pub fn note_found(&mut self, Sighting { node, it }: Sighting, under: usize) {
        let reason = format!("its feed found that at {}, and did not see it happen", it.seen());
        self.graph.gap(node, Some(under), GapReason::Doubt { reason, retry: false });
    }
}

/// Whether a tuple went at once after a change at its own node. No other node can know better.
fn ends_here(change: Sighting, trigger: Sighting) -> bool {
    let (at, seen) = (change.it.seen(), trigger.it.seen());
    !change.it.present
        && trigger.node == change.node
        && seen <= at
        && at.ms_since(seen) < PROMPT_MS / 4
}

impl<'g, 'w> Search<'_, 'g, 'w> {
    fn run(&mut self, barred: Option<&[Sighting]>) -> Account<'w> {
        let (it, at) = (self.change.it, self.at);
        let has_rules = self.rules().any(|(_, rule)| rule.claim == Claim::RestsOn);
        let mut new = if it.present { self.ways(&it.tuple, Claim::RestsOn) } else { Vec::new() };
        new.retain(|way| way.is_open(at, at));
        let way = nearest(new, at, at).pop();
        if it.present && has_rules && way.is_none() {
            return Account::of(Basis::Unexplained);
        }
        let mut grounds = way.iter().flat_map(|way| &way.rows).map(|row| row.start).collect_vec();
        let mut rule = way.as_ref().map(|way| way.rule);
        let (mut trigger, mut has_rivals, wants_trigger) = (None, false, barred.is_some());
        let (mut fellows, mut is_guess) = (Vec::new(), false);
        if let Some(barred) = barred {
            let previous = self.previous();
            let since = previous.unwrap_or(Time(0));
            let old = it.before.iter().flat_map(|old| self.ways(old, Claim::RestsOn));
            let old = old.filter(|way| way.is_open(since, at)).collect_vec();
            // The first rule's grounds may have ended too late to be seen yet, and another's in time.
            let ended = |way: &&Way| way.ends().next().is_some();
            let others = nearest(old.iter().filter(ended).cloned().collect(), since, at);
            let old = nearest(old, since, at);
            let mut candidates = self.candidates(way.as_ref(), &old, previous);
            if candidates.is_empty() {
                candidates = self.candidates(way.as_ref(), &others, previous);
            }
            candidates.retain(|it| !it.rule.in_order || it.change.it.seen() <= at);
            candidates.retain(|it| !barred.iter().any(|barred| barred.is(&it.change)));
            let best = self.likeliest(&candidates, barred);
            trigger = best.map(|best| best.change);
            if let Some(best) = best {
                fellows = self.fellows(best, &candidates, previous);
                let partner = self.partner(best).filter(|it| !barred.iter().any(|no| no.is(it)));
                is_guess = self.is_by_time_alone(best)
                    || partner.is_none() && self.has_twin(best, previous);
                if let Some(partner) = partner {
                    grounds
                        .iter_mut()
                        .filter(|it| it.is(&best.change))
                        .for_each(|it| *it = partner);
                    trigger = Some(partner);
                }
            }
            has_rivals =
                candidates.iter().any(|it| trigger.is_some_and(|best| !best.is(&it.change)));
            rule = rule.filter(|it| !it.is_origin()).or(best.map(|it| it.rule)).or(rule);
            rule = rule.or(old.first().map(|way| way.rule));
        }
        let support = way.as_ref().map(|way| way.support(self.change));
        let opener = trigger.filter(|it| way.iter().flat_map(Way::starts).any(|own| own.is(it)));
        let opened = support.as_ref().zip(opener);
        let mut held = opened.map_or_else(Vec::new, |(support, opener)| self.held(support, opener));
        let may_have_waited = match opened {
            Some((support, opener)) => !support.is_carried_by(self.inquiry.program, &opener),
            None => trigger.is_none_or(|it| at.ms_since(it.it.seen()) >= PROMPT_MS),
        };
        if let Some(barred) = barred.filter(|_| held.is_empty() && may_have_waited)
            && let Some(Release { way, ending, lift }) = self.release()
            && !barred.iter().any(|it| it.is(&lift))
            && trigger.is_none_or(|it| it.order() <= lift.order())
        {
            (trigger, held) = (Some(lift), vec![ending]);
            (rule, fellows, is_guess) = (rule.or(Some(way.rule)), Vec::new(), false);
        }
        let is_remote = |it: &Sighting| it.node != self.change.node;
        let is_matched = grounds.iter().any(is_remote)
            || !it.present && trigger.iter().chain(&held).any(is_remote);
        let basis = match trigger {
            _ if is_matched && (trigger.is_some() || !wants_trigger) => Basis::Matched,
            Some(_) => Basis::Explained,
            None if !has_rules || rule.is_some_and(Explanation::is_origin) => Basis::Origin,
            None if wants_trigger => Basis::Unprompted,
            None => Basis::Explained,
        };
        Account {
            basis,
            rule: rule.map(|rule| &*rule.name),
            grounds,
            trigger,
            support,
            held,
            has_rivals,
            fellows,
            is_guess,
        }
    }

    /// The nearest candidate. If only time speaks for that, one that was merely seen late wins.
    fn likeliest<'c>(
        &mut self,
        all: &'c [Candidate<'w>],
        barred: &[Sighting],
    ) -> Option<&'c Candidate<'w>> {
        let nearest = all.iter().min_by_key(|it| self.cost(it))?;
        if self.is_nested || !self.is_by_time_alone(nearest) {
            return Some(nearest);
        }
        let later = all.iter().filter(|candidate| {
            let Sighting { node, it } = candidate.change;
            let is_seen_later = it.seen() > self.at && !it.stamp.is_found;
            node == self.change.node && is_seen_later && !self.is_by_time_alone(candidate)
        });
        let later = later.min_by_key(|it| self.cost(it));
        later.filter(|it| self.was_under_way(it.change, barred)).or(Some(nearest))
    }

    /// Whether a change that was seen after this observation had been set off by then.
    fn was_under_way(&mut self, change: Sighting<'w>, barred: &[Sighting]) -> bool {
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

    /// A `changed` atom whose key no rule explains may fit several changes, as it does the edits
    /// of a configuration. Any since this key's previous change may be the one that mattered.
    fn fellows(
        &self,
        best: &Candidate<'w>,
        all: &[Candidate<'w>],
        previous: Option<Time>,
    ) -> Vec<Sighting<'w>> {
        if !self.is_by_time_alone(best) {
            return Vec::new();
        }
        let is_fellow = |it: &Sighting| {
            (it.node, it.it.tuple.key()) == (best.change.node, best.change.it.tuple.key())
                && !it.is(&best.change)
                && it.it.seen() <= self.at.plus_ms(PROMPT_MS)
                && previous.is_none_or(|at| it.it.seen() > at.plus_ms(PROMPT_MS))
        };
        let fellows = all.iter().map(|it| it.change).filter(is_fellow);
        fellows.sorted_by_key(Sighting::order).rev().dedup_by(Sighting::is).collect()
    }

    /// Whether it matches a `changed` atom of a table that no rule explains.
    fn is_by_time_alone(&self, Candidate { change, rule }: &Candidate) -> bool {
        let (table, rules) = (change.it.tuple.table(), self.inquiry.program.explanations());
        rule.claim != Claim::RestsOn
            && rules.iter().all(|rule| rule.table() != table || rule.claim == Claim::Doubt)
    }

    /// Whether its key made the same change again, so near that the feeds' times cannot tell which
    /// one this observation follows. One from before the `previous` change here has had its effect.
    fn has_twin(
        &mut self,
        &Candidate { change, rule }: &Candidate,
        previous: Option<Time>,
    ) -> bool {
        let is_local = change.node == self.change.node;
        let spent = previous.filter(|_| is_local && rule.in_order).map(|at| at.minus_ms(PROMPT_MS));
        let from = change.it.seen().min(self.at).minus_ms(AFTER_MS).max(spent.unwrap_or_default());
        let to = self.at.plus_ms(if rule.in_order { 0 } else { AFTER_MS });
        let Some(key) = self.inquiry.program.pattern_of_key(change.it.tuple.key()) else {
            return false;
        };
        let (near, _) =
            self.inquiry.quietly(|it| it.changes(change.node, &key, (from, to), to, None));
        let made = |it: &Sighting| (it.it.present, it.it.subject().clone());
        near.iter().any(|it| !it.is(&change) && made(it) == made(&change))
    }

    /// Under a rule that is `in step`: the other node's change that has this one's place in its
    /// burst. None unless both feeds saw the same burst up to there.
    fn partner(
        &mut self,
        &Candidate { change: near, rule }: &Candidate<'w>,
    ) -> Option<Sighting<'w>> {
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
        let agree = |(own, their): (&Sighting, &Sighting)| {
            own.kind() == their.kind()
                && !(own.it.stamp.is_found || their.it.stamp.is_found)
                && own.it.seen().0.abs_diff(their.it.seen().0) <= AFTER_MS
        };
        let has_start = seen.ms_since(span.0) + AFTER_MS < LONGEST_BURST_MS;
        let partner = *theirs.get(own.len() - 1).filter(|_| has_start)?;
        let ways = self.ways(change.it.subject(), rule.claim);
        let fits = partner.is(&near)
            || ways.iter().flat_map(|way| way.starts().chain(way.ends())).any(|it| it.is(&partner));
        (fits && own.iter().zip(&theirs).all(agree)).then_some(partner)
    }

    /// The changes of the same key in a span.
    fn changes_of(
        &mut self,
        Sighting { node, it }: Sighting,
        span: (Time, Time),
    ) -> Option<Vec<Sighting<'w>>> {
        let key = self.inquiry.program.pattern_of_key(it.tuple.key())?;
        Some(self.inquiry.changes(node, &key, span, span.1, Some(self.under)))
    }

    /// What gave the new tuple, what ended the old one, and failing those the rules with `changed`.
    fn candidates(
        &mut self,
        new: Option<&Way<'w>>,
        old: &[Way<'w>],
        previous: Option<Time>,
    ) -> Vec<Candidate<'w>> {
        let it = self.change.it;
        let is_since =
            |change: &Sighting| previous.is_none_or(|at| change.it.seen().plus_ms(PROMPT_MS) > at);
        let is_new = |start: &Sighting| {
            it.before.is_some() && !old.iter().flat_map(Way::starts).any(|it| it.is(start))
        };
        let starts = new.into_iter().flat_map(|way| way.starts().map(|start| (way.rule, start)));
        // What stood by the key's previous change, long ago, has had its effect.
        let settled = previous.filter(|&previous| self.at.ms_since(previous) > PATIENCE_MS);
        let is_spent =
            |start: &Sighting| settled.is_some_and(|at| start.it.seen() <= at.plus_ms(PROMPT_MS));
        let starts =
            starts.filter(|(_, start)| !is_spent(start) && (is_since(start) || is_new(start)));
        let ends = old
            .iter()
            .flat_map(|way| way.ends_beside(old).filter(is_since).map(|end| (way.rule, end)));
        let mut all =
            starts.chain(ends).map(|(rule, change)| Candidate { change, rule }).collect_vec();
        all.retain(|it| self.at.ms_since(it.change.it.seen()) <= it.rule.within_ms);
        let table = |it: &Sighting| (it.node, it.it.tuple.table());
        let counts = |it: &&Candidate| {
            !it.change.it.stamp.is_found && (!it.rule.in_order || it.change.it.seen() <= self.at)
        };
        let tables = all.iter().filter(counts).map(|it| table(&it.change)).collect_vec();
        let ways = self.ways(it.subject(), Claim::Follows(0)).into_iter();
        for Way { rule, rows, .. } in ways.filter(|way| way.is_open(self.at, self.at)) {
            let Claim::Follows(changed) = rule.claim else { continue };
            let change = rows[changed].start;
            let is_first_sight = change.it.stamp.is_found && change.it.before.is_none();
            if !is_first_sight && !tables.contains(&table(&change)) {
                all.push(Candidate { change, rule });
            }
        }
        all
    }

    /// Lowest for the likeliest trigger. Of those seen at one time, the last that was logged wins.
    fn cost(&self, Candidate { change, rule }: &Candidate) -> impl Ord + use<> {
        let seen = change.it.seen();
        let distance_ms = match seen <= self.at {
            true => self.at.ms_since(seen),
            false => PROMPT_MS + seen.ms_since(self.at),
        };
        let fallback_ms = if rule.claim == Claim::RestsOn { 0 } else { PROMPT_MS };
        let is_decisive = rule.within_ms <= AFTER_MS || rule.claim == Claim::RestsOn;
        (
            change.it.stamp.is_found,
            !(is_decisive && ends_here(self.change, *change)),
            distance_ms + fallback_ms,
            std::cmp::Reverse(change.it.position),
        )
    }

    /// When the key last changed before, if that is within any rule's reach.
    fn previous(&mut self) -> Option<Time> {
        let it = self.change.it;
        let reach_ms = self.rules().map(|(_, rule)| rule.within_ms).max()?;
        let changes = self.changes_of(self.change, (self.at.minus_ms(reach_ms), it.seen()))?;
        changes.iter().rfind(|earlier| earlier.it.position < it.position).map(|it| it.it.seen())
    }

    /// For the rules with this kind of claim.
    fn ways(&mut self, tuple: &Tuple, kind: Claim) -> Vec<Way<'w>> {
        let Some(head) = self.inquiry.program.pattern_of(tuple) else { return Vec::new() };
        let (node, at, mut ways): (NodeId, _, _) = (self.change.node, self.at, Vec::new());
        let is_of_kind = |rule: &Explanation| {
            std::mem::discriminant(&rule.claim) == std::mem::discriminant(&kind)
        };
        for (rank, rule) in self.rules().filter(|(_, rule)| is_of_kind(rule)) {
            let near = |after_ms| (at.minus_ms(rule.within_ms), at.plus_ms(after_ms));
            let span = self.after_ms.map_or((at, at), near);
            let search = self.around(span);
            for branch in
                search.run(node, |program, around| program.explain(rule, node, &head, around))
            {
                let Branch::Holds { rows, negated, .. } = branch else { continue };
                let near = |it| Vacancy::near(&self.around(span).vacancies(node, it), at);
                let choices = negated.iter().map(near).multi_cartesian_product();
                ways.extend(choices.map(|vacancies| Way {
                    rule,
                    rank,
                    rows: rows.clone(),
                    vacancies,
                    negated: negated.clone(),
                }));
            }
        }
        ways
    }

    fn around(&mut self, span: (Time, Time)) -> Around<'_, 'g, 'w> {
        Around { inquiry: self.inquiry, span, under: Some(self.under), lookups: &mut self.lookups }
    }

    fn rules(&self) -> impl Iterator<Item = (usize, &'w Explanation)> + use<'w> {
        let (program, table) = (self.inquiry.program, self.change.it.tuple.table());
        program.explanations().iter().enumerate().filter(move |(_, rule)| rule.table() == table)
    }
}

/// The ways that came nearest to holding in a span. Among those that came near, the first rule wins.
fn nearest(ways: Vec<Way>, from: Time, to: Time) -> Vec<Way> {
    ways.into_iter().min_set_by_key(|way| {
        let distance_ms = way.distance_ms(from, to);
        (distance_ms.max(PROMPT_MS), way.rank, distance_ms)
    })
}
