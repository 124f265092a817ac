//! Makes a case as small as it can be while it still shows a mistake.

use crate::case::{Case, Step, Verb};
use crate::events;
use crate::syntax::{Literal, Value};

pub fn shrink(mut case: Case, shows: impl Fn(&Case) -> bool) -> Case {
    let shows = |case: &Case| is_well_formed(case) && shows(case);
    loop {
        let size = case.to_string().len();
        thin_part(&mut case, |case| &mut case.program.rules, shows);
        thin_part(&mut case, |case| &mut case.story, shows);
        for rule in 0..case.program.rules.len() {
            let is_looped = case.program.rests_on_itself(&case.program.rules[rule].head.table);
            for literal in (0..case.program.rules[rule].body.len()).rev() {
                // Its tests are what gives a loop one stable state.
                if is_looped
                    && matches!(case.program.rules[rule].body[literal].0, Literal::Test(..))
                {
                    continue;
                }
                let mut smaller = case.clone();
                smaller.program.rules[rule] = case.program.rules[rule].without(literal);
                case = if shows(&smaller) { smaller } else { case };
            }
        }
        for step in 0..case.story.len() {
            let mut smaller = case.clone();
            smaller.story[step] = Step::Wait(0);
            case = if shows(&smaller) { smaller } else { case };
        }
        let mut smaller = case.clone();
        smaller.questions[0].has_window &= case.questions[0].verb == Verb::History;
        case = if shows(&smaller) { smaller } else { case };
        thin_part(&mut case, |case| &mut case.program.tables, shows);
        let smaller = Case { nodes: case.nodes - 1, ..case.clone() };
        if shows(&smaller) {
            case = smaller;
        } else if case.to_string().len() == size {
            return case;
        }
    }
}

/// Takes out ever shorter runs of items, while the rest will do. Returns whether any went.
pub fn thin<T: Clone>(items: &mut Vec<T>, mut will_do: impl FnMut(&[T]) -> bool) -> bool {
    let before = items.len();
    let lengths = std::iter::successors(Some(before), |&run| (run > 1).then(|| run.div_ceil(2)));
    for run in lengths {
        let mut start = 0;
        while start < items.len() {
            let rest = [&items[..start], &items[items.len().min(start + run)..]].concat();
            if will_do(&rest) { *items = rest } else { start += run }
        }
    }
    items.len() < before
}

fn thin_part<T: Clone>(
    case: &mut Case,
    part: fn(&mut Case) -> &mut Vec<T>,
    shows: impl Fn(&Case) -> bool,
) {
    let mut trial = case.clone();
    thin(part(case), |rest| {
        *part(&mut trial) = rest.to_vec();
        shows(&trial)
    });
}

/// Whether the rules are valid, and every table and node that the case names exists.
fn is_well_formed(case: &Case) -> bool {
    let mut tuples = Vec::from_iter(case.questions.iter().map(|it| it.pattern.clone()));
    let mut nodes = Vec::new();
    for step in &case.story {
        match step {
            Step::Write((key, row)) => tuples.push(key.with(row.as_ref().unwrap_or(&key.columns))),
            Step::Tick(node) | Step::Pause(node, _) => nodes.push(*node),
            Step::Wait(_) | Step::From => {}
        }
    }
    for value in tuples.iter().flat_map(|tuple| tuple.columns.iter().flatten()) {
        match value {
            Value::Node(node) => nodes.push(*node),
            Value::Path(path) => nodes.extend(path.iter()),
            Value::Int(_) | Value::Text(_) => {}
        }
    }
    nodes.iter().all(|&node| node < case.nodes)
        && tuples.iter().all(|it| it.node < case.nodes && case.program.find(&it.table).is_some())
        && events::is_valid(&case.program)
}
