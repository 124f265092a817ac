//! Keeps its changes of inputs out of its notes. Its records, its index and its sends are true.

use inquest_log::Record;
use inquest_log::notes::{Body, Note};
use inquest_rules::Cause;

use super::story::{Plot, Story};

#[derive(Default)]
pub(super) struct FalseNotes;

impl Story for FalseNotes {
    fn record(&mut self, plot: &mut Plot, record: &mut Record) {
        let input = record.entry.event().filter(|event| event.cause == Cause::Input);
        if let Some(input) = input.filter(|it| plot.program().is_noted(it.tuple.table())) {
            plot.told_at(record.position, &input.tuple);
        }
    }

    fn edits_notes(&mut self) -> Option<fn(&mut Body)> {
        Some(|body| {
            let lists = body.changes.iter_mut();
            lists.for_each(|list| list.notes.retain(|it| !matches!(it.what, Note::Input { .. })));
        })
    }
}

#[cfg(test)]
mod tests {
    use crate::lies::Kind;
    use crate::sim::simulate;

    #[test]
    fn witnesses_prove_false_notes() {
        let summary = simulate(4_200_000_000, 4, Some(Kind::FalseNotes), |_| {});
        assert!(summary.broken.is_empty() && summary.total.exposed > 0, "{summary}");
    }
}
