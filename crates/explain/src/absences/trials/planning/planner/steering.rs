//! Builds a cure for a value of a shortest path, such as a hop and a cost.
//!
//! Nearly every link of a fleet bears on that, so edits that are drawn at random seldom meet. But a winner that is
//! not wanted can be cut off where it arrives, and a number that is off can be made up along the way.

use inquest_roster::NodeId;
use inquest_rules::{Tuple, Value};
use itertools::Itertools;

use super::{Edit, MAX_STEPS, Planner, Stop};

impl Planner<'_, '_> {
    /// Adds to the plan until the asked key has the asked value, or has none.
    pub(super) fn steer(&mut self) -> Result<(), Stop> {
        let ((node, asked), program) = (self.asked.clone(), self.runner.program());
        for _ in 0..MAX_STEPS {
            let Some(held) = self.held()?.filter(|it| !asked.matches(it)) else { break };
            let columns = program.values(&held).into_iter().zip(program.pattern_values(&asked));
            let differences =
                columns.filter_map(|(held, wanted)| held.zip(wanted)).filter(|it| it.0 != it.1);
            let mut grounds = self.runner.inputs_under(node, vec![held.clone()]).into_iter();
            let is_edited = match differences.collect_vec()[..] {
                [(Value::Int(now), Value::Int(wanted))] => self.make_up(
                    &held,
                    grounds.collect(),
                    wanted.checked_signed_diff(now).unwrap_or(0),
                )?,
                _ => {
                    grounds.any(|(node, it)| self.add(Edit { node, key: it.key_only(), to: None }))
                }
            };
            if !is_edited {
                break;
            }
        }
        Ok(())
    }

    /// The value of the asked key under the plan.
    fn held(&mut self) -> Result<Option<Tuple>, Stop> {
        Ok(self.runner.trial(&self.granted.iter().chain(&self.plan).collect_vec())?.pop())
    }

    /// Shifts a number of the nearest of some `grounds` that the `held` value goes by. False if none does.
    fn make_up(
        &mut self,
        held: &Tuple,
        grounds: Vec<(NodeId, Tuple)>,
        shift: i64,
    ) -> Result<bool, Stop> {
        let program = self.runner.program();
        for (node, ground) in grounds {
            let mut values = program.values(&ground).into_iter().flatten().collect_vec();
            let Some(Value::Int(number)) = values.last_mut().filter(|_| !ground.value().is_empty())
            else {
                continue;
            };
            *number = number.saturating_add_signed(shift);
            let edit = Edit {
                node,
                key: ground.key_only(),
                to: program.tuple(ground.table(), &values).ok(),
            };
            let plan = self.plan.clone();
            if self.add(edit) && self.held()?.as_ref() != Some(held) {
                return Ok(true);
            }
            self.plan = plan;
        }
        Ok(false)
    }
}
