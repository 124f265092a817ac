//! `why-not` names what keeps a tuple away, `--gone` what holds it up, and neither names anything else.

use inquest_check::answer::{Kind, Outcome};
use itertools::Itertools;

use super::{Cause, Hearing, Ruling, forbid, require};
use crate::cures::Cures;
use crate::facts::{Edit, Pattern, show};
use crate::syntax::{Value, node_number};

/// Only in a larger fleet may an answer leave nodes unsearched, and then it must say so.
const SMALL_FLEET: usize = 16;
pub(super) const UNSEARCHED_NODES: &str =
    "only the nodes that links lead to were searched, so another may have the input";

impl Hearing<'_> {
    pub fn why_not(&self) -> Ruling {
        let past = self.past;
        if self.presence().contains(&true) {
            return self.has_outcome(Outcome::Happened);
        }
        let cures = Cures::new(past, &self.question.pattern, |fleet| self.value(fleet).is_some());
        // Where no inputs could give it, any input would be a bystander. The absence has to say what fails.
        if self.causes.is_empty() && past.rules_out(&self.question.pattern) {
            let root =
                self.answer.vertices.iter().find(|it| Some(&it.id) == self.answer.root.as_ref());
            require(root.is_some_and(|it| it.note.is_some()), "has no cause", "nor a note")?;
            return self.has_outcome(Outcome::Filtered);
        }
        self.causes_stand()?;
        self.cures_work(true)?;
        self.outcome_fits_first_cause()?;
        if self.answer.outcome == Some(Outcome::Unknown) {
            let cure = self.all_remedies().into_iter().find(|it| cures.is_cure([it]));
            forbid("calls unknown what one of its causes would cure", cure.as_ref().map(show))?;
        }
        let mut alone =
            past.keys(&(0..past.end())).filter_map(|key| past.last_of(key)).collect_vec();
        alone.retain(|&it| cures.is_cure([&past.changes[it].undone()]));
        let omitted = alone.iter().find(|&&it| !self.names(&past.changes[it].undone()));
        forbid("omits a change that alone keeps it away", omitted.map(|&it| past.show(it)))?;
        let unmade =
            cures.of_one_edit().into_iter().find(|it| self.is_overdue(it) && !self.covers(it));
        forbid("omits a choice that has only to catch up", unmade.as_ref().map(show))?;
        if matches!(self.answer.outcome, Some(Outcome::NeverOriginated | Outcome::NotOriginated)) {
            forbid("calls never originated what is held back", self.held_back_by(&cures))?;
        }

        let stood =
            past.rests(&(0..past.end())).into_iter().rfind(|&it| self.value_at(it).is_some());
        if let Some(stood) = stood {
            let values = |it: usize| past.values(&(stood..past.end()), &past.changes[it].key);
            let is_named = cures.is_among(&self.named().flat_map(values).collect_vec());
            require(is_named, "names too few of the changes since it stood", past.show(stood))?;
        } else if self.answer.outcome == Some(Outcome::Unreachable) {
            let removals =
                self.named().map(|it| (past.changes[it].key.clone(), None)).collect_vec();
            let kind = "calls unreachable what would not help";
            return require(!cures.survive(&removals), kind, self.causes[0].show());
        } else if let edits @ [edit, ..] = &cures.of_one_edit()[..] {
            let mut numbered = self.causes.iter().flat_map(|it| self.with_other_numbers(it));
            let is_named = self.names_a_path_loop()
                || cures.is_among(&self.all_remedies())
                || numbered.any(|edit| cures.is_cure([&edit]));
            require(is_named, "names no cure, though one edit would do", show(edit))?;
            // With no change to blame and no choice awaited, the values that stand are the obstacle.
            let is_new_value =
                |&it: &usize| past.changes[it].before.is_some() && past.changes[it].after.is_some();
            let has_stood = self
                .played
                .logged(&self.question.pattern)
                .into_iter()
                .filter_map(|it| it.1)
                .any(|row| self.question.pattern.matches(&row));
            if alone.iter().all(|it| !has_stood && is_new_value(it))
                && !edits.iter().any(|it| past.is_choice(&it.0))
            {
                let omitted =
                    edits.iter().find(|it| past.now().contains_key(&it.0) && !self.names(it));
                forbid("omits an input whose value is in the way", omitted.map(show))?;
            }
        }
        self.has_no_bystander(&[cures])
    }

    pub fn gone(&self) -> Ruling {
        let (past, presence) = (self.past, self.presence());
        if presence.iter().tuple_windows().any(|(&earlier, &later)| earlier && !later) {
            return self.has_outcome(Outcome::Happened);
        } else if !presence.contains(&true) {
            return self.has_outcome(Outcome::NeverHeld);
        }
        self.has_outcome(Outcome::NeverRetracted)?;
        self.causes_stand()?;
        self.cures_work(false)?;
        let cures = Cures::new(past, &self.question.pattern, |fleet| self.value(fleet).is_none());
        let removals = past.now().keys().map(|key| (key.clone(), None));
        let (vital, others): (Vec<_>, Vec<_>) = removals.partition(|it| cures.is_cure([it]));
        let omitted = vital.iter().find(|it| !self.names(it));
        forbid("omits an input that it cannot do without", omitted.map(show))?;
        require(cures.is_among(&self.all_remedies()), "names too little to end it", "")?;
        // Through a loop, an answer has one way from each source, and not every detour.
        if !self.rests_on_a_loop() {
            let mut pairs = others.iter().filter(|it| !self.names(it)).cartesian_product(&others);
            let pair = pairs.find(|&(one, other)| cures.is_cure([one, other]));
            let pair = pair.map(|(one, other)| format!("{}, with {}", show(one), show(other)));
            forbid("omits one of two inputs that each hold it up", pair)?;
        }
        // A choice is held up by what still allows it, too.
        let mut choices = self.named().map(|it| past.changes[it].done()).collect_vec();
        choices.retain(|it| {
            past.is_choice(&it.0) && it.1.is_some() && past.allows(&past.at(past.end()), it)
        });
        let grounds = choices
            .iter()
            .map(|it| Cures::new(past, &it.0.pattern(), move |fleet| !past.allows(fleet, it)));
        // A choice that needs nothing has no grounds.
        let grounds = grounds
            .filter(|it| !it.of_one_edit().is_empty() || it.is_cure(vital.iter().chain(&others)));
        self.has_no_bystander(&grounds.chain([cures]).collect_vec())
    }

    /// Whether a choice is allowed in place of one that no longer is.
    fn is_overdue(&self, choice @ (key, row): &Edit) -> bool {
        let (past, fleet) = (self.past, self.past.at(self.past.end()));
        row.is_some()
            && past.allows(&fleet, choice)
            && !past.allows(&fleet, &past.as_at(past.end(), key))
    }

    /// Whether a cause is a change of an edit's key, or an absence there.
    fn covers(&self, edit: &Edit) -> bool {
        let mut lacking = self.causes.iter().filter_map(|it| self.lacking(it));
        self.names(edit) || lacking.any(|it| it.covers(&edit.0))
    }

    /// An input that stands and is a cure with another value, or an allowed choice that no cause leads to and
    /// that a cure needs.
    fn held_back_by(&self, cures: &Cures) -> Option<String> {
        let (past, fleet) = (self.past, self.past.at(self.past.end()));
        let stands = |it: &Edit| it.1.is_some() && past.now().contains_key(&it.0);
        let value = cures.of_one_edit().into_iter().find(|it| stands(it) && !past.is_choice(&it.0));
        let blank = past.at(0);
        let is_due = |it: &Edit| past.allows(&fleet, it) && !past.allows(&blank, it);
        value.or_else(|| cures.one_that_avoids(&self.all_remedies(), is_due)).as_ref().map(show)
    }

    /// Whether there was a match as the window began, and after each change in it.
    pub(super) fn presence(&self) -> Vec<bool> {
        let pattern = &self.question.pattern;
        let logged = self.played.logged(pattern).into_iter().filter(|it| it.0 >= self.from);
        let logged = logged.map(|(_, row)| row.is_some_and(|row| pattern.matches(&row)));
        [self.value_at(self.window.start).is_some()].into_iter().chain(logged).collect()
    }

    fn has_outcome(&self, right: Outcome) -> Ruling {
        require(
            self.answer.outcome == Some(right),
            "has a wrong outcome",
            format!("it is {right:?}"),
        )
    }

    fn outcome_fits_first_cause(&self) -> Ruling {
        let (past, first) = (self.past, &self.causes[0]);
        let change = first.change.map(|it| &past.changes[it]);
        let is_open = |it: Pattern| past.allows_a_match(&past.at(past.end()), &it);
        let may_choose =
            |edit: &Edit| past.is_choice(&edit.0) && past.allows(&past.at(past.end()), edit);
        let asked = &self.question.pattern;
        let was_chosen = past.changes.iter().any(|it| {
            asked.covers(&it.key) && it.after.as_ref().is_some_and(|row| asked.matches(row))
        });
        let fits = match self.answer.outcome {
            Some(Outcome::Filtered) if is_open(asked.clone()) && !was_chosen => false,
            Some(Outcome::Filtered | Outcome::LostSelection) => true,
            Some(Outcome::Withdrawn) => change.is_some_and(|change| {
                past.changes.iter().any(|it| it.key == change.key && it.before.is_some())
            }),
            Some(Outcome::Unreachable) => change.is_some_and(|it| it.after.is_some()),
            Some(Outcome::NeverOriginated) => change.is_none(),
            Some(Outcome::NotOriginated) => {
                change.is_none()
                    && self.played.fleet_size() > SMALL_FLEET
                    && self.answer.limits.iter().any(|it| it == UNSEARCHED_NODES)
            }
            Some(Outcome::NotChosen) if change.is_none() => {
                self.lacking(first).is_some_and(is_open) || self.was_allowed_in_time(first.vertex)
            }
            Some(Outcome::NotChosen) => self.remedies(first).iter().any(may_choose),
            Some(Outcome::Unknown) => self.causes.iter().all(|it| it.vertex.is_untested()),
            _ => false,
        };
        require(fits, "has an outcome that does not fit its first cause", first.show())
    }

    /// There are causes, each is so at the end of the window, and none is the question itself.
    fn causes_stand(&self) -> Ruling {
        let (past, asked) = (self.past, &self.question.pattern);
        require(!self.causes.is_empty(), "has no cause", "")?;
        for cause in &self.causes {
            let stands = match (cause.change.map(|it| &past.changes[it]), self.lacking(cause)) {
                (Some(change), _) => past.as_at(past.end(), &change.key) == change.done(),
                (_, Some(pattern)) => past.at(past.end()).select(&pattern).is_empty(),
                _ => cause.vertex.kind == Kind::Absent,
            };
            require(stands, "names what no longer stands", cause.show())?;
            let is_root = self.answer.root.as_ref() == Some(&cause.vertex.id);
            let is_given = past.model.program.table(&asked.table).is_given();
            require(!is_root || is_given, "is its own cause", cause.show())?;
        }
        Ok(())
    }

    /// Each tested cause has a part in a minimal cure, for one of some goals. The answer need not return that.
    fn has_no_bystander(&self, goals: &[Cures]) -> Ruling {
        let likely = self.all_remedies();
        let groups = self.causes.iter().map(|cause| self.remedies(cause)).collect_vec();
        let claimed = self.causes.iter().filter(|it| !it.vertex.is_untested());
        let idle = claimed.filter(|it| !self.has_a_cure(it)).find(|cause| {
            let own = self.remedies(cause);
            !goals.iter().any(|it| it.has_short_one(&own, &likely))
                && goals.iter().all(|it| it.do_without(&own, &likely))
                && !goals.iter().any(|it| it.has_one_among(&own, &groups))
                && !goals.iter().any(|it| it.has_a_cut_with(&own))
                && !goals
                    .iter()
                    .any(|it| it.has_short_one(&self.with_other_numbers(cause), &likely))
                && !goals.iter().any(|it| it.has_a_wider_one(&own, &likely))
                && goals.iter().all(|it| it.at_length().do_without(&own, &likely))
        });
        forbid("names a bystander", idle.map(Cause::show))
    }

    /// A path that would pass a node twice is an obstacle of its own, and no input is at fault for it.
    /// The model must have such a path at that node.
    fn names_a_path_loop(&self) -> bool {
        let held = self.past.model.results(&self.past.at(self.past.end()));
        self.causes.iter().any(|Cause { vertex, .. }| {
            let rows = held.iter().filter(|(key, _)| Some(key.node) == node_number(&vertex.node));
            let mut paths =
                rows.flat_map(|(_, row)| row.iter()).filter(|it| matches!(it, Value::Path(_)));
            let note = vertex.note.as_ref().filter(|note| note.contains(" not in "));
            note.is_some_and(|note| paths.any(|path| note.contains(&path.to_string())))
        })
    }

    fn names(&self, (key, _): &Edit) -> bool {
        self.named().any(|it| self.past.changes[it].key == *key)
    }

    /// What a user might do about a cause.
    pub(super) fn remedies(&self, cause: &Cause) -> Vec<Edit> {
        let universe = &self.past.universe;
        let Some(change) = cause.change.map(|it| &self.past.changes[it]) else {
            return self.lacking(cause).map(|it| universe.matching(&it)).unwrap_or_default();
        };
        universe.edits(&change.key).into_iter().filter(|edit| *edit != change.done()).collect()
    }

    /// The remedies of an input, with each number that the rules have worked out and with those beside it.
    /// An absence that names its number has no other.
    fn with_other_numbers(&self, cause: &Cause) -> Vec<Edit> {
        let (edits, lacking) = (self.remedies(cause), self.lacking(cause));
        let (past, held) = (self.past, self.past.model.results(&self.past.at(self.past.end())));
        let numbers = held.values().flat_map(|row| row.iter()).filter_map(|value| match *value {
            Value::Int(number) => Some(number.max(1) - 1..=number + 1),
            _ => None,
        });
        let inputs = edits.iter().filter(|it| !past.is_choice(&it.0));
        let edits =
            numbers.flatten().cartesian_product(inputs).filter_map(|(number, (key, row))| {
                let (mut row, keys) =
                    (row.as_ref()?.to_vec(), past.model.program.table(&key.table).keys);
                *row[keys..].iter_mut().find(|it| matches!(it, Value::Int(_)))? =
                    Value::Int(number);
                let is_meant = lacking.as_ref().is_none_or(|it| it.matches(&row));
                is_meant.then(|| (key.clone(), Some(row.into())))
            });
        edits.unique().collect()
    }

    fn all_remedies(&self) -> Vec<Edit> {
        self.causes.iter().flat_map(|cause| self.remedies(cause)).collect()
    }

    /// The input or choice whose absence a cause is. The model has no idle nodes.
    fn lacking(&self, Cause { vertex, .. }: &Cause) -> Option<Pattern> {
        let pattern = Pattern::parse(&vertex.node, &vertex.tuple)
            .filter(|it| it.node < self.past.model.nodes)?;
        let is_given = self.past.model.program.find(&pattern.table)?.is_given();
        (is_given && vertex.kind == Kind::Absent).then_some(pattern)
    }

    fn rests_on_a_loop(&self) -> bool {
        let program = &self.past.model.program;
        let tables = program.beneath(&self.question.pattern.table);
        tables.iter().any(|table| program.rests_on_itself(table))
    }
}

/// The cure is a number that the story does not have.
#[test]
fn an_input_that_is_added_to_a_count_is_a_cure() {
    assert_right(612_060_004, 0);
    assert_right(612_220_061, 16);
}

/// In most of these, choices allow one another in a ring, and no order of them would do.
#[test]
fn a_cause_that_no_cure_needs_is_not_called_tested() {
    for seed in [606, 96_000_961, 97_000_967, 5_120_000_087, 25_000_000_662, 25_000_000_941] {
        assert_right(seed, 0);
    }
}

#[test]
fn a_dropped_choice_that_no_cure_needs_is_not_called_tested_in_a_large_fleet() {
    assert_right(24_000_000_769, 16);
}

/// The cure has a node send what comes back to it, by a node that the answer does not show.
#[test]
fn a_cure_in_a_large_fleet_counts_what_any_peer_would_send() {
    assert_right(700_300_121, 16);
}

fn assert_right(seed: u64, idle: usize) {
    let sweep = crate::sweep::Sweep::run(seed, 1, &[crate::case::Verb::WhyNot], idle);
    assert!(sweep.finds.is_empty(), "wrong answers: {}", sweep.counts());
}

/// Another rule waits for a choice that is allowed.
#[test]
fn what_a_short_count_holds_back_is_not_called_never_originated() {
    assert_right(25_000_000_371, 16);
}
