//! What a try that is lost asks for ahead, so that the search behind a liar shares the waves that check the way to it.
//!
//! These are guesses. The try that gives the answer lacks nothing, and so takes no part in them.

use inquest_lookups::{Finding, LogQuery, Task, TrailFinding, TrailQuery};
use inquest_proof::Trust;
use inquest_roster::NodeId;
use inquest_rules::Pattern;

use super::Break;
use crate::graph::Graph;

impl Graph<'_> {
    /// As [`Self::first_doubt`], but a try that is lost takes the checks that it lacks to pass, unless they are of a liar's steps. What
    /// lies behind the trail is then asked for in the same wave as those.
    pub fn likely_doubt(&self, trail: &[usize]) -> Option<usize> {
        let first = self.first_doubt(trail)?;
        if self.wanted.is_empty() {
            return Some(first);
        }
        trail.iter().position(|&at| match *self.vertices[at].trust {
            Trust::Verified => false,
            Trust::Faulty(_) => true,
            _ => {
                self.may_have_lied(self.vertices[at].id.node())
                    || self.gaps.iter().any(|gap| gap.under == Some(at))
            }
        })
    }

    /// Whether some evidence names a node, or one of its beliefs is about to be disputed.
    fn may_have_lied(&self, node: NodeId) -> bool {
        self.is_suspect(node)
            || self.known.binary_search_by_key(&node, |it| it.fault().node).is_ok()
    }

    /// The same, by what this answer has read.
    fn is_suspect(&self, node: NodeId) -> bool {
        let disputes = |task: &Task| {
            matches!(task.query(), Some(LogQuery::Settle { .. } | LogQuery::Missed { .. }))
        };
        self.has_lied(node) || self.wanted.iter().any(|it| it.0 == node && disputes(&it.1))
    }

    /// In a try that is lost: asks for the senders of a liar at which a trail may break. If this answer has reason
    /// to doubt it, also for their news.
    pub(super) fn ask_ahead_at(&mut self, at: &Break) -> Option<()> {
        (!self.wanted.is_empty() && self.may_have_lied(at.node)).then_some(())?;
        let senders = TrailQuery::Senders { time: at.time, record: at.record };
        let found = self.find(at.node, &Task::Query(senders.into()));
        self.is_suspect(at.node).then_some(())?;
        let (senders, time) = match found {
            Some(Ok(Finding::Trail(TrailFinding::Senders(senders, time)))) => {
                (senders.clone(), *time)
            }
            None if at.record.is_none() => (self.likely_senders(at.node), at.time),
            _ => return None,
        };
        let recent =
            |keys: Pattern| Task::Query(TrailQuery::Recent { pattern: keys.into(), time }.into());
        for source in self.cluster.latest_program().sources(at.node, &at.key) {
            for peer in self.senders_of(&source, at, &senders) {
                self.find(peer, &recent(source.mirrored(at.node)));
            }
            self.find(at.node, &recent(source));
        }
        Some(())
    }

    /// By whatever has been read of a node's log.
    fn likely_senders(&self, node: NodeId) -> Vec<NodeId> {
        let found = self.logs.get(&node).into_iter().flat_map(|log| log.agenda().all_found());
        let mut lists = found.filter_map(|(_, found)| match found.as_deref().ok()? {
            Finding::Trail(TrailFinding::Senders(senders, _)) => Some(senders.clone()),
            Finding::Replay(replay) => Some(replay.beliefs.iter().map(|it| it.peer).collect()),
            _ => None,
        });
        lists.find(|it| it.len() > 1).unwrap_or_default()
    }
}
