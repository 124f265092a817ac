//! Trials in a row that each differ little from the one before.
//!
//! Rules without a loop have one settled state. So each trial can set out from where the last one ended, and
//! costs only what differs. Under a loop, each sets out from a base as any other trial does.

use inquest_rules::{Changed, Model};
use itertools::Itertools;

use super::{Base, Set, Trials};
use crate::differences::past::Unfit;

/// Where the last trial ended.
#[derive(Default)]
pub(in crate::differences) struct Sweep<'w>(Option<Base<'w>>);

impl Sweep<'_> {
    /// Whether the next trial will say what has changed.
    pub fn goes_on(&self) -> bool {
        self.0.is_some()
    }
}

impl<'w> Trials<'w> {
    /// As [`Self::without`].
    pub fn along<T>(
        &mut self,
        sweep: &mut Sweep<'w>,
        undone: &Set,
        read: impl FnOnce(&Model<'w>) -> T,
    ) -> Result<T, Unfit> {
        self.advance(sweep, undone)?;
        match &sweep.0 {
            Some(last) => Ok(read(&last.model)),
            None => self.without(undone, |model, _| read(model)),
        }
    }

    /// Moves on to the next trial. Gives the keys that differ from the last, or None if any may.
    pub fn advance(
        &mut self,
        sweep: &mut Sweep<'w>,
        undone: &Set,
    ) -> Result<Option<Vec<Changed>>, Unfit> {
        let is_first = sweep.0.is_none();
        let Some(mut last) = sweep.0.take().or_else(|| self.only_state()) else { return Ok(None) };
        let tracks = self.script.between(&last.undone, undone).collect_vec();
        self.spend(1 + undone.len() / 512 + tracks.len())?;
        for track in tracks.into_iter().map(|at| &self.script.tracks[at]) {
            track.without(undone).apply(&mut last.model, track.node);
        }
        last.model.settle(&mut self.work_left).map_err(|_| Unfit::TooLarge)?;
        let changed = (!is_first).then(|| last.model.changes_since(last.checkpoint));
        sweep.0 = Some(Base::new(undone.clone(), last.model));
        Ok(changed)
    }

    /// A copy of a base, if it cannot matter where a trial sets out from.
    fn only_state(&self) -> Option<Base<'w>> {
        self.bases
            .first()
            .filter(|it| self.late.is_empty() && it.model.slice().is_layered())
            .cloned()
    }
}
