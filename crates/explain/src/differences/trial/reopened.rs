//! Which of the links that came back the new value needs.

use foldhash::HashSet;
use itertools::Itertools;

use super::{Trial, Tried};
use crate::differences::past::{Ends, Unfit};
use crate::differences::search::Place;
use crate::differences::trials::Edit;

impl Trial<'_> {
    /// Notes the links without which the value would be another. Where any of several would do, the first stays.
    /// A partition can heal thousands at once, so they are tried by halves.
    pub fn weigh_reopened(
        &mut self,
        links: &[Ends],
        causes: &HashSet<Place>,
    ) -> Result<Tried, Unfit> {
        // A change that was spared because of a link cannot stand in for that.
        let rest = self.beside(&self.at(causes));
        let do_suffice = self.without(&rest)? == self.change.after;
        let sets = do_suffice.then_some(rest).into_iter().chain([self.trials.none()]);
        let sets = sets.dedup().collect_vec();
        let (mut tried, mut spared, mut parts) = (Tried::default(), Vec::new(), vec![links]);
        while let Some(part) = parts.pop() {
            if self.trials.is_half_spent() {
                tried.limits.insert("too many links came back to tell whether each is a cause");
                break;
            }
            let down = part.iter().map(|&(node, sender)| (node, Edit::Session(sender, false)));
            let down = spared.iter().cloned().chain(down).collect_vec();
            let values: Vec<_> = sets.iter().map(|it| self.outcome(it, &down)).try_collect()?;
            if values.iter().all(|it| *it == self.change.after) {
                spared = down;
            } else if let &[link] = part {
                tried.reopened.push(link);
                tried
                    .stand_ins
                    .extend((do_suffice && values[0] != self.change.after).then_some(link));
            } else {
                parts.extend(part.chunks(part.len().div_ceil(2)));
            }
        }
        Ok(tried)
    }
}
