//! The search's state, on top of the [`Prover`] that reads and checks for it.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use foldhash::HashMap;
use inquest_lookups::LogQuery;
use inquest_proof::{Checked, Prover, Verifier};
use inquest_roster::{NodeId, Time};
use inquest_rules::Program;
use inquest_sealed::notes::{FleetNotes, NotesQuery};
use parking_lot::Mutex;

use crate::absences::{Reason, WhyNot};
use crate::claims::Claimed;
use crate::deadlines::Deadlines;
use crate::differences::{Outcomes, Steps};
use crate::fallbacks::Fallback;
use crate::leads::owed::Retraced;
use crate::programs::OtherRules;
use crate::trails::Trails;

pub(crate) struct Graph<'w> {
    pub prover: Prover<'w>,
    /// What the kernel has made of it, once it is whole.
    pub checked: Checked,
    /// Set if a saved answer has given the draft, in place of a search.
    pub claimed: Option<Claimed>,
    /// What stood in the way in a why-not, nearest to the question first.
    pub obstacles: Vec<(Reason, usize)>,
    pub why_not: WhyNot<'w>,
    pub other_rules: OtherRules<'w>,
    /// The rules whose sentences the answer uses.
    pub wording: &'w Program,
    /// The latest time at which a search for earlier changes stopped short of the lookback.
    pub unsearched: Option<Time>,
    pub trails: Trails<'w>,
    pub deadlines: Deadlines<'w>,
    pub fallbacks: Vec<Fallback<'w>>,
    /// The queries that may prove notes false which have been put right.
    pub misnoted: Vec<(NodeId, LogQuery)>,
}

/// The results of a question's trials, which outlast a try at its verdict.
#[derive(Default)]
pub(crate) struct KeptTrials {
    pub outcomes: Outcomes,
    pub steps: Steps,
    pub owed: Retraced,
    pub notes: Mutex<HashMap<AskedNotes, Arc<FleetNotes>>>,
}

/// With the nodes that were cut off, and whose later notes count all the same.
type AskedNotes = (NotesQuery, BTreeSet<NodeId>);

impl KeptTrials {
    pub fn of(verifier: &Verifier) -> &Self {
        let kept = verifier.kept_by_search.get_or_init(|| Box::new(Self::default()));
        kept.downcast_ref().expect("nothing else is kept there")
    }
}

impl<'w> Graph<'w> {
    pub fn new(prover: Prover<'w>) -> Self {
        Self {
            checked: Checked::default(),
            claimed: None,
            obstacles: Vec::new(),
            why_not: WhyNot::default(),
            other_rules: OtherRules::default(),
            wording: prover.cluster.latest_program(),
            unsearched: None,
            trails: Trails::default(),
            deadlines: Deadlines::default(),
            fallbacks: Vec::new(),
            misnoted: Vec::new(),
            prover,
        }
    }
}

impl<'w> Deref for Graph<'w> {
    type Target = Prover<'w>;

    fn deref(&self) -> &Prover<'w> {
        &self.prover
    }
}

impl<'w> AsMut<Prover<'w>> for Graph<'w> {
    fn as_mut(&mut self) -> &mut Prover<'w> {
        &mut self.prover
    }
}

impl DerefMut for Graph<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.prover
    }
}
