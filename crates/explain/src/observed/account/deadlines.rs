//! Ticks are routine. Where a clock passes a deadline, the cause is the renewal that stayed away.

use inquest_rules::{Program, Value};
use itertools::Itertools;

use super::Search;
use super::candidates::{Candidate, Role};
use crate::observed::reading::NodeObservation;
use crate::observed::trials::share;

/// A key that has risen so many times in a row does so as a routine.
const ROUTINE: usize = 2;
/// A renewal is overdue once it has stayed away for longer than between any of the last so many.
const RENEWALS: usize = 8;

#[derive(Clone, Copy)]
pub(in crate::observed) struct Lapse<'w> {
    pub tick: NodeObservation<'w>,
    /// The change that last set the deadline.
    pub renewal: NodeObservation<'w>,
    /// Whether that was one of many. If not, the tick is a cause too.
    pub was_routine: bool,
}

impl<'w> Search<'_, '_, 'w> {
    /// None unless a candidate is only the tick with which a clock passed a deadline.
    pub(super) fn lapse(&mut self, candidate: &Candidate<'_, 'w>) -> Option<Lapse<'w>> {
        let (program, way, tick) = (self.inquiry.program, candidate.way?, candidate.change);
        let (tuple, failing) = match candidate.role {
            Role::Opens => (&self.change.it.tuple, tick.it.before.as_ref()?),
            Role::Closes => (self.change.it.before.as_ref()?, &tick.it.tuple),
            _ => return None,
        };
        // A number that belongs to the tuple, such as its load, is no clock.
        let has_share = |it: &NodeObservation| share(program, tuple, &it.it.tuple).contains(&true);
        (rises(program, &tick) && !has_share(&tick)).then_some(())?;
        let clock = way.rows.iter().find(|row| row.start.has_key_of(&tick))?.start;
        let compared = way.support(self.change).compared(
            program,
            &program.pattern_of(tuple)?,
            (clock, failing),
        );
        let renewal =
            compared.into_iter().filter(|it| !it.is(&clock)).max_by_key(NodeObservation::order)?;
        (self.last_rises(tick, ROUTINE).len() == ROUTINE).then_some(())?;

        let renewals = self.last_rises(renewal, RENEWALS);
        let was_routine = renewals.len() >= ROUTINE;
        let times = [tick].into_iter().chain(renewals).map(|it| it.it.seen());
        let mut pauses_ms = times.tuple_windows().map(|(later, earlier)| later.ms_since(earlier));
        let is_lapse = match was_routine {
            true => pauses_ms.next() > pauses_ms.max(),
            false => has_share(&renewal),
        };
        is_lapse.then(|| Lapse { tick, renewal: self.inquiry.whole(renewal), was_routine })
    }

    /// Up to `count` changes of a key in a row that raised it, from the `last` one back.
    fn last_rises(&mut self, last: NodeObservation<'w>, count: usize) -> Vec<NodeObservation<'w>> {
        let this = &mut *self.inquiry;
        let (mut all, mut next) = (Vec::new(), Some(this.whole(last)));
        while let Some(change) = next.filter(|it| all.len() < count && rises(this.program, it)) {
            all.push(change);
            next = this.previous(change);
        }
        all
    }
}

/// Whether a change only raised some numbers.
fn rises(program: &Program, NodeObservation { it, .. }: &NodeObservation) -> bool {
    let before = it.before.iter().flat_map(|it| program.values(it));
    let mut changed = before.zip(program.values(&it.tuple)).filter(|it| it.0 != it.1).peekable();
    let is_rise = |it| matches!(it, (Some(Value::Int(old)), Some(Value::Int(new))) if old < new);
    changed.peek().is_some() && changed.all(is_rise)
}
