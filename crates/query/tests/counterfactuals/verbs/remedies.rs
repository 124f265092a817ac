//! The cures that an answer returns must work in the judge's own model, and need each of their edits.

use inquest_check::answer::{self, Action, Outcome, Vertex};
use itertools::Itertools;

use super::overdue::noted_deadline;
use super::{Cause, Hearing, Mistake, Ruling, forbid, require};
use crate::case::Verb;
use crate::events::{CUT, UPGRADED, is_event};
use crate::facts::{Edit, Given, Key, Pattern, edited};
use crate::model::{Fleet, Model};
use crate::syntax::Value;

impl Hearing<'_> {
    /// The search for omitted causes knows no resets, changes of rules or addresses.
    pub(super) fn has_only_its_cures_judged(&self) -> bool {
        let mut tables = self.past.model.program.tables.iter();
        tables.any(|it| is_event(&it.name)) || self.question.pattern.address().is_some()
    }

    pub(super) fn cures_alone(&self) -> Ruling {
        match self.answer.outcome {
            Some(Outcome::Happened) => {
                let presence = self.presence();
                let has_happened = match self.question.verb {
                    Verb::WhyNot => presence.contains(&true),
                    _ => {
                        presence.iter().tuple_windows().any(|(&earlier, &later)| earlier && !later)
                    }
                };
                require(has_happened, "has a wrong outcome", "it did not happen")
            }
            _ => self.cures_work(self.question.verb == Verb::WhyNot),
        }
    }

    /// The tuple is to stand after each cure, or else to be gone.
    pub(super) fn cures_work(&self, is_to_stand: bool) -> Ruling {
        let answer = self.answer;
        let tested = answer.vertices.iter().filter(|it| it.tested == Some(true));
        let is_tested = tested.clone().next().is_some();
        // What failed to happen before a deadline has a test of its own, and the past has no cure.
        let is_past = answer.cure.is_empty()
            && (answer.limits.iter().any(|it| it.starts_with("no cure is listed"))
                && self.needs_a_clock_turned_back(is_to_stand)
                || answer
                    .vertices
                    .iter()
                    .any(|it| it.ran_out.is_some() || noted_deadline(it).is_some()));
        require(
            answer.cure.is_empty() != is_tested || is_past,
            "has a cure or a tested cause alone",
            "",
        )?;
        // A cure may have a part for a node that has had none in the story.
        let model = Model::new(self.past.model.program.clone(), self.played.fleet_size());
        let mut refused =
            tested.clone().filter_map(|it| Some((it, self.refused_tuple(it)?))).collect_vec();
        for cure in self.cures() {
            let text = cure.iter().join("; ");
            let steps: Vec<_> = cure.iter().map(|it| self.edits_for(it)).try_collect()?;
            let works = |left_out: Option<usize>| {
                let rest = steps.iter().enumerate().filter(|it| Some(it.0) != left_out);
                self.value(&self.after(&model, rest.flat_map(|it| it.1))).is_some() == is_to_stand
            };
            require(works(None), "has a cure that does not work", &text)?;
            let fleet = self.after(&model, steps.iter().flatten());
            refused.retain(|(_, (tuple, is_sent))| !fleet.has(tuple, *is_sent));
            let spare = (0..cure.len()).find(|&at| works(Some(at)));
            forbid(
                "has a cure with a needless edit",
                spare.map(|at| format!("{}, in {text}", cure[at])),
            )?;
            for (edit, edits) in cure.iter().zip(&steps).filter(|it| it.0.cause.is_some()) {
                let cause = tested.clone().find(|it| Some(&it.id) == edit.cause.as_ref());
                let fits = cause.is_some_and(|it| edits.iter().any(|edit| self.undoes(edit, it)));
                require(fits, "has an edit that does not undo its cause", edit.to_string())?;
            }
        }
        forbid(
            "calls a refusal tested that no cure ends",
            refused.first().map(|it| it.0.tuple.clone()),
        )
    }

    /// The derived tuple or message whose absence a cause is, and whether it would be sent.
    fn refused_tuple(&self, vertex: &Vertex) -> Option<(Pattern, bool)> {
        let tuple = Pattern::parse(&vertex.node, &vertex.tuple.replace("(to ", "("));
        let tuple = tuple.filter(|_| vertex.kind == answer::Kind::Absent)?;
        let is_given = self.past.model.program.find(&tuple.table)?.is_given();
        (!is_given).then(|| (tuple, vertex.tuple.contains("(to ")))
    }

    /// Whether a cure that the answer returns undoes a cause.
    pub(super) fn has_a_cure(&self, cause: &Cause) -> bool {
        self.edits_of_cures().flatten().any(|edit| self.undoes(&edit, cause.vertex))
    }

    pub(super) fn edits_of_cures(&self) -> impl Iterator<Item = Vec<Edit>> {
        self.cures().map(|cure| cure.iter().flat_map(|it| self.edits_for(it)).flatten().collect())
    }

    fn cures(&self) -> impl Iterator<Item = &Vec<answer::Edit>> {
        [&self.answer.cure].into_iter().chain(&self.answer.other_cures).filter(|it| !it.is_empty())
    }

    fn undoes(&self, (key, row): &Edit, vertex: &Vertex) -> bool {
        match self.past.changes.iter().find(|it| it.id == vertex.id) {
            Some(change) => change.key == *key,
            // A message waits for its link, although the reset had nothing to drop.
            None if vertex.kind == answer::Kind::InFlight => {
                let sent = Pattern::parse(&vertex.node, &vertex.tuple.replace("(to ", "("));
                sent.is_some_and(|it| {
                    (&*key.table, row) == (CUT, &None)
                        && key.columns[..] == [Value::Node(it.node)]
                        && it.columns[0] == Some(Value::Node(key.node))
                })
            }
            None => Pattern::parse(&vertex.node, &vertex.tuple).is_some_and(|absent| {
                absent.covers(key) && row.as_ref().is_some_and(|row| absent.matches(row))
            }),
        }
    }

    /// The choices come last and in their order, each as soon as the rules allow it.
    fn after<'e>(&self, model: &Model, edits: impl Iterator<Item = &'e Edit>) -> Fleet {
        let (mut choices, inputs): (Vec<_>, Vec<_>) =
            edits.partition(|(key, row)| row.is_some() && self.past.is_choice(key));
        let mut given = edited(&self.present(model), inputs);
        loop {
            let count = choices.len();
            choices.retain(|&choice @ (key, row)| {
                let fleet = model.settle(&given);
                let is_made = row.iter().all(|row| model.allows(&fleet, key.node, &key.table, row));
                given = edited(&given, is_made.then_some(choice));
                !is_made
            });
            if choices.len() == count {
                return model.settle(&given);
            }
        }
    }

    /// The rules change at idle nodes too.
    fn present(&self, model: &Model) -> Given {
        let upgrades = self.past.now().iter().filter(|it| &*it.0.table == UPGRADED).take(1);
        let upgrades = upgrades.cartesian_product(0..model.nodes);
        let upgrades =
            upgrades.map(|((key, row), node)| (Key { node, ..key.clone() }, row.clone()));
        self.past.now().clone().into_iter().chain(upgrades).collect()
    }

    fn edits_for(&self, edit: &answer::Edit) -> Result<Vec<Edit>, Mistake> {
        let (past, refused) = (self.past, |kind| Mistake { kind, detail: edit.to_string() });
        let parse = |node: &str, tuple: &str| {
            let tuple = Pattern::parse(node, tuple).expect("an answer's tuples parse");
            (Key::of(&past.model.program, tuple.node, &tuple.table, &tuple.row()), tuple.row())
        };
        let edits = match &edit.action {
            Action::Put { node, tuple } => {
                let (key, row) = parse(node, tuple);
                vec![(key, Some(row))]
            }
            Action::Drop { node, tuple } => {
                let (key, row) = parse(node, tuple);
                require(past.now().get(&key) == Some(&row), "drops what does not stand", tuple)?;
                vec![(key, None)]
            }
            Action::Reconnect { node, peer } => {
                vec![(parse(node, &format!("{CUT}({peer})")).0, None)]
            }
            Action::RestoreRules => {
                let upgrade = |node| parse(&format!("r-{node}"), &format!("{UPGRADED}()")).0;
                (0..self.played.fleet_size()).map(|node| (upgrade(node), None)).collect()
            }
            Action::Deliver { .. } | Action::DeliverWithdrawal { .. } => {
                return Err(refused("awaits a message, although the fleet has settled"));
            }
        };
        Ok(edits)
    }
}
