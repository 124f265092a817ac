//! What the rules of a slice do with the numbers in its inputs.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use super::Slice;
use crate::Type;
use crate::expr::{Expr, Function, Relation, Slots};
use crate::rule::{Atom, Check, Rule};

/// By table and place.
type Columns = BTreeSet<(u8, usize)>;

impl Slice<'_> {
    /// Whether a larger number in an input never gives a smaller one, and no rule tests those but for a cap on a
    /// shortest path. Then no number can win where the lowest and the highest both lose.
    pub fn keeps_numbers_in_order(&self) -> bool {
        let mut columns = Columns::new();
        for table in self.given().iter().filter_map(|keys| self.names()?.table_of(keys)) {
            let values = table.key_columns..table.types.len();
            columns.extend(
                values.filter(|&at| table.types[at] == Type::Int).map(|at| (table.id.0, at)),
            );
        }
        let mut known = 0;
        while std::mem::replace(&mut known, columns.len()) < columns.len() {
            for (rule, _) in self.versions.iter().flat_map(|it| &it.rules) {
                let Some(slots) = self.carriers(rule, &columns) else { return false };
                let given = rule.head.given(slots);
                let given = (0..rule.head.terms.len()).filter(|at| given >> at & 1 == 1);
                columns.extend(given.map(|at| (rule.head.space / 2, at)));
            }
        }
        true
    }

    /// The slots that a rule fills from some `columns`. None unless it keeps those in order.
    fn carriers(&self, Rule { head, body, .. }: &Rule, columns: &Columns) -> Option<Slots> {
        let (mut slots, mut bound, mut compared) = (0, body.known, 0);
        let mut bind = |slot: Slots| (compared, bound) = (compared | bound & slot, bound | slot);
        for (_, Atom { space, terms, .. }) in body.reads() {
            for (at, slot) in terms.iter().enumerate().filter_map(|(at, it)| Some((at, it.1?))) {
                bind(1 << slot);
                slots |= Slots::from(columns.contains(&(space / 2, at))) << slot;
            }
        }
        body.filters.iter().for_each(|it| bind(it.check.gives()));
        for filter in body.filters.iter().cycle().take(body.filters.len().pow(2)) {
            match &filter.check {
                Check::Let { slot, value } if value.slots() & slots != 0 => {
                    slots |= grows_with(value, slots).then_some(1 << slot)?;
                }
                Check::Count { slot, of: Some(of), .. } => slots |= (slots >> of & 1) << slot,
                Check::Test { left, relation, right, expected } if filter.needs & slots != 0 => {
                    let (low, high) = match (relation, expected) {
                        (Relation::Order(Ordering::Less), true)
                        | (Relation::Order(Ordering::Greater), false) => (left, right),
                        (Relation::Order(Ordering::Less | Ordering::Greater), _) => (right, left),
                        _ => return None,
                    };
                    let is_cap = grows_with(low, slots) && high.slots() & slots == 0;
                    (is_cap && self.has_shortest_paths()).then_some(())?;
                }
                _ => {}
            }
        }
        Some(slots).filter(|slots| slots & (compared | head.key_slots()) == 0)
    }
}

fn grows_with(value: &Expr, slots: Slots) -> bool {
    match value {
        Expr::Apply(Function::Add | Function::Multiply | Function::Min | Function::Max, terms) => {
            terms.iter().all(|it| grows_with(it, slots))
        }
        Expr::Apply(..) => value.slots() & slots == 0,
        Expr::Slot(_) => true,
    }
}
