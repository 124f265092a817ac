//! `get` and `history` give the model's values.

use inquest_check::ChangeKind;
use itertools::Itertools;

use super::{Hearing, Ruling, require, row};

impl Hearing<'_> {
    pub fn get(&self) -> Ruling {
        let right = Vec::from_iter(self.value_at(self.past.end()));
        let found = self.answer.tuples.iter().map(|it| row(it)).collect_vec();
        require(found == right, "has a wrong value", format!("it is {right:?}"))
    }

    pub fn history(&self) -> Ruling {
        if self.question.pattern.address().is_some() {
            let right = self.played.ids_since(&self.question.pattern, self.from);
            let is_right = self.answer.changes.iter().map(|it| &it.id).eq(&right);
            return require(is_right, "lists other changes", format!("they are {right:?}"));
        }
        let mut values = vec![self.value_at(self.window.start)];
        for change in &self.answer.changes {
            let before = change.before.as_deref().map(row);
            require(values.last() == Some(&before), "has changes that do not join up", &change.id)?;
            values.push((change.change != ChangeKind::Disappear).then(|| row(&change.tuple)));
        }
        let (counted, real) = (self.played.count(self.question), values.iter().dedup().count() - 1);
        require(counted == real as u64, "has another count in `changes`", counted.to_string())?;
        let rests = self.past.rests(&self.window);
        let right = rests.into_iter().map(|rest| self.value_at(rest)).dedup().collect_vec();
        let mut listed = values.iter();
        let is_whole = right.iter().all(|it| listed.contains(it)) && values.last() == right.last();
        require(is_whole, "skips a value", format!("they are {right:?}"))
    }
}
