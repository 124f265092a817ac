//! The tuples that keep a rule from giving a match, and that are more than their node's own word.
//!
//! An absence is no truer than these, so the kernel traces each back to inputs.
//!
//! | a tuple decides if it | since a liar could have |
//! |---|---|
//! | forbids the rule, or is counted in a count that is not too low | made it up |
//! | has a value that fails a condition, or that says what else the rule needs | forged that value |
//! | holds up either side of a lost selection | done either |
//!
//! Any other tuple that the rule reads only brings it nearer to a match.

use std::collections::BTreeMap;

use inquest_roster::Position;
use inquest_rules::{Obstacle, Pattern, Tuple, Value, Way};
use itertools::Itertools;

use super::is_given;
use super::sweep::Instant;

impl Instant<'_> {
    /// Those that decide the `ways` which the rules have just named for a pattern.
    pub fn relied_on(&self, asked: &Pattern, ways: &[Way]) -> BTreeMap<Position, Tuple> {
        let mut relied = Vec::new();
        for way in ways.iter().filter(|_| self.has_derived) {
            for obstacle in &way.obstacles {
                match obstacle {
                    Obstacle::Missing(it) | Obstacle::Unmet(it) | Obstacle::TooFew(it) => {
                        relied.extend(self.leading_to(it, asked, way));
                    }
                    Obstacle::Blocked { by, .. } => {
                        let key = self.rows.get(by).and_then(|it| self.program.pattern_of(it));
                        relied.extend(key.iter().flat_map(|it| self.leading_to(it, asked, way)));
                        relied.push(*by);
                    }
                    Obstacle::Condition { on, .. } => {
                        relied.extend(on.iter().filter(|it| self.has_value(it)));
                        relied.extend(way.counted.iter().filter(|_| !way.is_short()));
                    }
                    Obstacle::Outranked { candidate, winner } => {
                        relied.extend(candidate.support.iter().chain(&winner.support));
                    }
                    Obstacle::TooWide { .. } | Obstacle::Owed(_) => {}
                }
            }
        }
        let rows = relied.iter().filter_map(|it| Some((*it, self.row_of_others(it)?.clone())));
        rows.collect()
    }

    /// The tuples of a way whose values may have gone into a `pattern` that it looks up.
    fn leading_to(&self, pattern: &Pattern, asked: &Pattern, way: &Way) -> Vec<Position> {
        let mut valued = way.on.iter().copied().filter(|it| self.has_value(it)).collect_vec();
        if valued.is_empty() {
            return valued;
        }
        let given = |it: &Pattern| self.program.pattern_values(it).into_iter().flatten();
        let mut open = given(pattern).collect_vec();
        let fixed = given(asked).chain([Value::Node(self.view.node())]).collect_vec();
        open.retain(|it| !fixed.contains(it));
        let columns = |position: &Position| {
            let whole = self.rows.get(position).and_then(|it| self.program.pattern_of(it));
            let columns = whole.iter().flat_map(|it| {
                let keys = self.program.pattern_values(&it.keys_only());
                given(it).zip(keys).map(|(value, key)| (value, key.is_some()))
            });
            columns.collect_vec()
        };
        // A value that no tuple has was computed, and that may be from any.
        let known = way.on.iter().flat_map(columns).map(|it| it.0).collect_vec();
        if open.iter().all(|it| known.contains(it)) {
            valued.retain(|it| columns(it).iter().any(|(it, is_key)| !is_key && open.contains(it)));
        }
        valued
    }

    fn has_value(&self, position: &Position) -> bool {
        self.row_of_others(position).is_some_and(|it| !it.value().is_empty())
    }

    /// None for an input or a choice.
    fn row_of_others(&self, position: &Position) -> Option<&Tuple> {
        let row = self.rows.get(position)?;
        (!is_given(self.view, &self.program.pattern_of_key(row.key())?)).then_some(row)
    }
}
