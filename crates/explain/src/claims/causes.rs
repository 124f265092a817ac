//! Puts the causes and effects that a saved answer names to the tests of docs/causes.md.

use std::collections::VecDeque;

use foldhash::HashMap;
use inquest_proof::{Body, Draft, Gap, Prover};
use inquest_sealed::Subject;
use inquest_sealed::answer::Outcome;
use itertools::Itertools;

use crate::graph::Graph;

/// What a saved answer has given in place of a search.
#[derive(Default)]
pub(crate) struct Claimed {
    pub draft: Draft,
    pub causes: Vec<usize>,
    pub outcome: Option<Outcome>,
    /// The causes and effects that have failed a test which lacked no page.
    pub bystanders: Vec<usize>,
}

impl Graph<'_> {
    /// Marks those that pass. A page that only a test lacks is no gap, since the cause then stays untested.
    pub fn test_claimed(&mut self, claimed: &mut Claimed) -> Option<()> {
        let is_whole = self.wanted.is_empty() && self.put_aside.is_empty();
        let root = self.root.filter(|_| is_whole && !self.is_about_observations())?;
        self.trails.unshown =
            claimed.draft.behind.iter().copied().into_group_map().into_iter().collect();
        let test = |it: &mut Self| match (&it.question.subject, &it.vertices[root].body) {
            (Subject::Effects { .. }, _) => it.test_claimed_effects(),
            (_, Body::Absence) => it.test_claimed_obstacles(root, claimed).unwrap_or_default(),
            _ => it.test_claimed_changes(claimed),
        };
        let (failed, gaps) = Prover::optional(self, test);
        claimed.bystanders = if gaps.iter().any(Gap::lacks_pages) { Vec::new() } else { failed };
        Some(())
    }

    fn test_claimed_changes(&mut self, claimed: &Claimed) -> Vec<usize> {
        let above = self.nearer_the_question(&claimed.draft.starts);
        let mut passed = HashMap::default();
        let mut test = |graph: &mut Self, cause: usize| {
            let way = std::iter::successors(Some(cause), |it| above.get(it).copied()).collect_vec();
            let choices = way.iter().positions(|&it| graph.is_choice(it));
            let ends = [0].into_iter().chain(choices).chain([way.len() - 1]).dedup().collect_vec();
            // A choice passes a change on only if it has mattered itself.
            for (&from, &to) in ends.iter().tuple_windows().collect_vec().into_iter().rev() {
                let (part, is_direct) = (&way[from..=to], to == way.len() - 1);
                match *passed.entry(way[from]).or_insert_with(|| graph.test_way(part, is_direct)) {
                    Some(true) => {}
                    failed => return failed.filter(|_| from == 0),
                }
            }
            claimed.draft.starts.contains(way.last()?).then_some(true)
        };
        let results = claimed.causes.iter().map(|&it| (it, test(self, it))).collect_vec();
        results.iter().for_each(|&(at, it)| self.vertices[at].tested = it == Some(true));
        results.into_iter().filter(|it| it.1 == Some(false)).map(|it| it.0).collect()
    }

    /// For each vertex, the one before it on a way from the question. That goes by triggers where it can.
    fn nearer_the_question(&self, starts: &[usize]) -> HashMap<usize, usize> {
        let (mut above, mut seen) = (HashMap::default(), vec![false; self.vertices.len()]);
        let mut due = VecDeque::from_iter(starts.iter().map(|&it| (it, None)));
        while let Some((at, from)) = due.pop_front() {
            if !std::mem::replace(&mut seen[at], true) {
                above.extend(from.map(|from| (at, from)));
                let (vertex, behind) = (&self.vertices[at], self.trails.unshown.get(&at));
                let next = vertex.next.iter().chain(behind.into_iter().flatten());
                due.extend(next.map(|&it| (it, Some(at))));
                vertex.trigger.iter().for_each(|&it| due.push_front((it, Some(at))));
            }
        }
        above
    }
}
