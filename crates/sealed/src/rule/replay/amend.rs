//! Keeps a key's candidates up to date, change by change.
//!
//! In a hunt, a hub hears hundreds of offers for one key. To run its rules on all of its peers after each would
//! take most of the question's time. So would going through a whole queue each time its head is taken.

use inquest_roster::Position;
use inquest_rules::{Derivation, Facts, Pattern, Tuple};

use super::{Reader, Replayer, event};

/// With fewer candidates, it is as quick to work them out again.
const FEW_CANDIDATES: usize = 3;
/// To pass over so many candidates counts as one lookup.
const CANDIDATES_PER_WORK: usize = 64;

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
        let (change, ended) = (timeline.record(at), is_worth_it.then(|| timeline.ended_by(at))??);
        let (event, position) = (event(change).clone(), change.position);
        self.spend(candidates.len() / CANDIDATES_PER_WORK).ok()?;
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
