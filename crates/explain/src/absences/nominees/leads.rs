//! When a why-not in a large fleet has leads enough.
//!
//! The search behind a liar can lead through a whole hunt, and so through most logs of the fleet. It ends once the
//! causes and leads are a cure for correct nodes with the same inputs, and no other change is one by itself.

use foldhash::HashSet;
use inquest_roster::{NodeId, Position};
use inquest_sealed::Subject;
use inquest_sealed::notes::{Note, Noted};
use itertools::Itertools;
use parking_lot::Mutex;

use super::{Fleet, Nominating, Undo};
use crate::graph::Graph;

type Place = (NodeId, Position);

/// Trials on the notes alone, which lack the tuple until something is undone.
pub(crate) struct HonestTrials<'w> {
    fleet: Fleet<'w>,
    /// The lock only lets threads share the graph.
    trials: Mutex<Nominating<'w>>,
    causes: Vec<Place>,
    /// The changes that are a cure by themselves.
    cures: Vec<Place>,
    /// The last leads that were tried, and whether they were enough.
    tried: Option<(Vec<Place>, bool)>,
}

impl<'w> Graph<'w> {
    /// Whether the causes are enough, or it is too early to tell. If not, [`Self::is_cured_with`] goes on from here.
    pub(crate) fn needs_no_leads(&mut self) -> bool {
        let is_why_not = matches!(self.question.subject, Subject::WhyNot { .. });
        let root =
            self.root.filter(|&it| is_why_not && self.floods() && self.step_at(it).is_none());
        let Some(root) = root else { return false };
        if self.wanted.is_empty() && self.put_aside.is_empty() {
            self.begin_honest_trials(root);
        }
        !self.wanted.is_empty() || !self.put_aside.is_empty() || self.is_cured_with(&[])
    }

    fn begin_honest_trials(&mut self, root: usize) -> Option<()> {
        let (node, asked) = (self.vertices[root].id.node(), self.pattern_of(root)?.clone());
        let roster = self.large_fleet(node, &asked)?;
        let (fleet, mut trials) = self.trials_on_notes(roster, node, asked)?;
        let trials = trials.take_if(|it| it.model.slice().has_shortest_paths());
        let mut trials = trials.filter(|_| fleet.own.is_own_word)?;
        // These trials decide where the search ends, so a later seal must not alter them.
        self.doubt_notes(roster, &[&fleet.own, &fleet.shared], |_| true);
        (!trials.cures(&[])?).then_some(())?;
        // The asked value may have stood only by a lie. What keeps every value away is a cause of its end all the same.
        let (asked, keys) = (trials.asked.clone(), trials.asked.keys_only());
        trials.asked = keys;
        if trials.cures(&[])? {
            trials.asked = asked;
        }
        let mut cures = Vec::new();
        for noted in fleet.changes(trials.program) {
            let Some(undo) = undoing(noted, &fleet, &trials) else { continue };
            cures.extend(trials.cures(&[undo])?.then_some((noted.node, noted.position)));
        }
        self.spend(node, self.verifier.max_tried - trials.work_left as usize);
        let causes = self.reasons().into_iter().filter_map(|(_, at)| self.place_of(at)).collect();
        self.why_not.honest =
            Some(HonestTrials { fleet, trials: trials.into(), causes, cures, tried: None });
        Some(())
    }

    pub(crate) fn is_cured_with(&mut self, leads: &[Place]) -> bool {
        let Some(honest) = &mut self.why_not.honest else { return false };
        let known = honest.tried.take().filter(|it| it.0 == leads).map(|it| it.1);
        let is_cured = known.unwrap_or_else(|| honest.is_cured_with(leads));
        honest.tried = Some((leads.to_vec(), is_cured));
        is_cured
    }
}

impl HonestTrials<'_> {
    fn is_cured_with(&mut self, leads: &[Place]) -> bool {
        let Self { fleet, trials, causes, cures, .. } = self;
        let (trials, named) = (trials.get_mut(), [causes, leads].concat());
        if !cures.is_empty() {
            let named = HashSet::from_iter(&named);
            return cures.iter().all(|it| named.contains(it));
        }
        [&causes[..], &named].into_iter().dedup().any(|places| {
            let notes = places.iter().filter_map(|&(node, position)| {
                fleet.own.by(node).chain(fleet.shared.by(node)).find(|it| it.position == position)
            });
            let undoings = notes.filter_map(|it| undoing(it, fleet, trials)).collect_vec();
            trials.cures(&undoings) == Some(true)
        })
    }
}

fn undoing<'n>(noted: &'n Noted, fleet: &Fleet, trials: &Nominating) -> Option<Undo<'n>> {
    match noted.what {
        Note::Reset { peer, .. } => Some(Undo::Mend((noted.node, peer))),
        _ => Undo::of(noted, trials.program, fleet.roster).or_else(|| Undo::of_new(noted)),
    }
}
