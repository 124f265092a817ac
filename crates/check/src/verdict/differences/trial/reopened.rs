//! Which of the links that came back the new value needs.

use itertools::Itertools;

use super::{Trial, Tried};
use crate::verdict::differences::past::{Ends, Unfit};
use crate::verdict::differences::trials::Edit;

impl Trial<'_> {
    /// Notes the links without which the value would be another. Where any of several would do, the first stays.
    /// A partition can heal thousands at once, so they are tried by halves.
    pub fn weigh_reopened(&mut self, links: &[Ends]) -> Result<Tried, Unfit> {
        let (mut tried, mut spared, mut parts) = (Tried::default(), Vec::new(), vec![links]);
        while let Some(part) = parts.pop() {
            if self.trials.is_half_spent() {
                tried.limits.insert("too many links came back to tell whether each is a cause");
                break;
            }
            let down = part.iter().map(|&(node, sender)| (node, Edit::Session(sender, false)));
            let down = spared.iter().cloned().chain(down).collect_vec();
            if self.outcome(&self.trials.none(), &down)? == self.change.after {
                spared = down;
            } else if let &[link] = part {
                tried.reopened.push(link);
            } else {
                parts.extend(part.chunks(part.len().div_ceil(2)));
            }
        }
        Ok(tried)
    }
}
