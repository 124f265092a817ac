//! Keeps a key's candidates up to date, change by change.
//!
//! In a hunt, a hub hears hundreds of offers for one key. To run its rules on all of its peers after each would
//! take most of the question's time.

use inquest_roster::Position;
use inquest_rules::{Derivation, Facts, Pattern, Tuple};

use super::{Reader, Replayer, event};

/// With fewer candidates, it is as quick to work them out again.
const FEW_CANDIDATES: usize = 3;

/// The timelines that a replay follows already. Which it follows must not depend on this shortcut.
struct Known<'r, 'a>(&'r mut Replayer<'a>);

impl Replayer<'_> {
    /// The candidates of a timeline's key after the change `at` a place in another. None if they have to be
    /// worked out again.
    pub(super) fn amended(
        &mut self,
        (key, own): &(Pattern, usize),
        changed: usize,
        at: usize,
    ) -> Option<Vec<Derivation>> {
        let candidates = self.followed[*own].candidates.take()?;
        let timeline = &self.followed[changed].timeline;
        let is_worth_it = candidates.len() >= FEW_CANDIDATES && self.result.reads.is_none();
        // One key's records each end the one before. Only the last of a step stands after it.
        let change = timeline.record(at);
        let is_last = timeline.live(&timeline.keys).all(|it| it.position == change.position);
        let stands = timeline.live(&timeline.keys).next().is_some() == event(change).present;
        (is_worth_it && timeline.keys.is_exact() && is_last && stands).then_some(())?;
        let ended = at.checked_sub(1).map(|before| timeline.record(before).position);
        let (event, position) = (event(change).clone(), change.position);
        let outer = self.reader.replace(Reader::of_timeline(*own));
        let (program, node) = (self.program, self.view.node());
        let amended =
            program.amend((node, key), candidates, (&event, position, ended), &mut Known(self));
        self.reader = outer;
        amended.ok()?
    }
}

impl Facts for Known<'_, '_> {
    type Error = ();

    fn matching(&mut self, pattern: &Pattern) -> Result<Vec<(Position, Tuple)>, ()> {
        self.0.find(&pattern.keys_only()).ok_or(())?;
        self.0.matching(pattern).map_err(drop)
    }

    fn too_costly(&self) -> Option<()> {
        Some(())
    }
}
