//! The cures that an answer returns must work in the judge's own model, and need each of their edits.

use inquest_check::answer::{self, Action};
use itertools::Itertools;

use super::{Cause, Hearing, Mistake, Ruling, forbid, require};
use crate::events::{CUT, UPGRADED};
use crate::facts::{Edit, Given, Key, Pattern, edited};
use crate::model::Model;

impl Hearing<'_> {
    /// The tuple is to stand after each cure, or else to be gone.
    pub(super) fn cures_work(&self, is_to_stand: bool) -> Ruling {
        let answer = self.answer;
        let is_tested = self.causes.iter().any(|it| !it.vertex.is_untested());
        // What failed to happen before a deadline has a test of its own, and the past has no cure.
        let is_past = answer.cure.is_empty()
            && answer.vertices.iter().any(|it| {
                it.ran_out.is_some()
                    || it.note.as_ref().is_some_and(|it| it.contains("its time ran out"))
            });
        require(
            answer.cure.is_empty() != is_tested || is_past,
            "has a cure or a tested cause alone",
            "",
        )?;
        // A cure may have a part for a node that has had none in the story.
        let model = Model::new(self.past.model.program.clone(), self.played.fleet_size());
        for cure in self.cures() {
            let text = cure.iter().join("; ");
            let steps: Vec<_> = cure.iter().map(|it| self.edits_for(it)).try_collect()?;
            let works = |left_out: Option<usize>| {
                let rest = steps.iter().enumerate().filter(|it| Some(it.0) != left_out);
                self.stands_after(&model, rest.flat_map(|it| it.1)) == is_to_stand
            };
            require(works(None), "has a cure that does not work", &text)?;
            let spare = (0..cure.len()).find(|&at| works(Some(at)));
            forbid(
                "has a cure with a needless edit",
                spare.map(|at| format!("{}, in {text}", cure[at])),
            )?;
            for (edit, edits) in cure.iter().zip(&steps).filter(|it| it.0.cause.is_some()) {
                let cause =
                    self.causes.iter().find(|it| Some(&it.vertex.id) == edit.cause.as_ref());
                let fits = cause.is_some_and(|it| edits.iter().any(|edit| self.undoes(edit, it)));
                require(fits, "has an edit that does not undo its cause", edit.to_string())?;
            }
        }
        Ok(())
    }

    /// Whether a cure that the answer returns undoes a cause.
    pub(super) fn has_a_cure(&self, cause: &Cause) -> bool {
        let edits = self.cures().flatten().flat_map(|it| self.edits_for(it)).flatten();
        edits.into_iter().any(|edit| self.undoes(&edit, cause))
    }

    fn cures(&self) -> impl Iterator<Item = &Vec<answer::Edit>> {
        [&self.answer.cure].into_iter().chain(&self.answer.other_cures).filter(|it| !it.is_empty())
    }

    fn undoes(&self, (key, row): &Edit, Cause { vertex, change }: &Cause) -> bool {
        match change {
            Some(change) => self.past.changes[*change].key == *key,
            None => Pattern::parse(&vertex.node, &vertex.tuple).is_some_and(|absent| {
                absent.covers(key) && row.as_ref().is_some_and(|row| absent.matches(row))
            }),
        }
    }

    /// The choices come last and in their order, each as soon as the rules allow it.
    fn stands_after<'e>(&self, model: &Model, edits: impl Iterator<Item = &'e Edit>) -> bool {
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
                return self.value(&model.settle(&given)).is_some();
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
