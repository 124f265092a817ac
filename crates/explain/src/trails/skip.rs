//! Passing over the part of a trail that an answer does not show.
//!
//! To show a step takes the logs of all its node's peers. In a large fleet, a trail that can only give a lead is
//! therefore just [traced](inquest_lookups::Onset), and shown from where it ends or fails.

use inquest_lookups::{Onset, TrailFinding, TrailQuery};
use inquest_roster::{NodeId, Position, Time};

use crate::graph::Graph;

/// Liars can pass a trail to and fro. From here on it is shown, and so checked in full.
const MAX_SKIPPED: usize = 4_096;

pub(crate) struct Skipped {
    /// Where the trail ends or, if it fails, its last receive before that.
    pub rest: (NodeId, Position),
    pub has_failed: bool,
    pub nodes: Vec<NodeId>,
    /// How long its messages were on their way.
    pub transit_ms: u64,
}

impl Graph<'_> {
    /// Whether the asked key can come from any node of a large fleet.
    pub fn is_in_large_fleet(&mut self) -> bool {
        let (node, keys) = self.question.subject.about();
        node.zip(keys).and_then(|(node, keys)| self.large_fleet(node, keys)).is_some()
    }

    /// None if a finding is wanted, or a gap has been listed.
    pub fn skip_trail(&mut self, start: (NodeId, Position), under: usize) -> Option<Skipped> {
        let mut skipped =
            Skipped { rest: start, has_failed: true, nodes: vec![start.0], transit_ms: 0 };
        let ((mut node, mut position), mut received_at) = (start, None::<Time>);
        for _ in 0..MAX_SKIPPED {
            let query = TrailQuery::Onset(position);
            let TrailFinding::Onset(onset) = self.trail_query(node, query, Some(under))? else {
                return None;
            };
            match *onset {
                Onset::Baseless => break,
                Onset::Nothing => {
                    return Some(Skipped { rest: (node, position), has_failed: false, ..skipped });
                }
                Onset::Record(earlier, time) => {
                    let transit = received_at.take().map_or(0, |it| it.ms_since(time));
                    skipped.transit_ms = skipped.transit_ms.saturating_add(transit);
                    position = earlier;
                }
                Onset::Send(sender, ref received, time) => {
                    skipped.rest = (node, position);
                    let (_, query) = onset.next(node)?;
                    // A liar can believe a node that does not exist.
                    if self.seal.row(sender).is_none()
                        || !matches!(
                            self.trail_query(sender, query, Some(under))?,
                            TrailFinding::IsTheSend(true)
                        )
                    {
                        break;
                    }
                    skipped.nodes.push(sender);
                    (node, position, received_at) = (sender, received.message.sent_at, Some(time));
                }
            }
        }
        Some(skipped)
    }
}
