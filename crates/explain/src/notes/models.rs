//! Models that run on the fleet's notes. They depend only on the inputs, so tries and questions share them.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use inquest_proof::MAX_TRIED;
use inquest_roster::{Hash, NodeId, encode};
use inquest_rules::{Model, Recall, Selections, Settled, Slice, Tuple, Unsettled};
use inquest_sealed::notes::{FleetNotes, Note, Noted};
use inquest_sealed::{Cluster, Memo};
use itertools::Itertools;

use crate::graph::Graph;

/// About what a model takes for each node beside the topology that it shares.
const REWOUND_BYTES: usize = 512;

/// Of the period that some notes are about.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum End {
    First,
    Last,
}

/// With the work that it took.
struct Kept(Settled, u64);

/// A model with only the whole tables, such as the links, as some notes have them at one end.
struct Topology(Settled, Arc<FleetNotes>, End);

/// The memo, for one slice.
struct SliceMemo(Memo, Hash);

#[derive(Clone, Copy)]
pub(crate) struct Models<'w> {
    pub cluster: &'w Cluster,
}

impl<'w> Graph<'w> {
    pub fn models(&self) -> Models<'w> {
        Models { cluster: self.cluster }
    }
}

impl<'w> Models<'w> {
    /// A model with the inputs and resets that stand at one end, which has yet to be settled. The first
    /// of the `parts` has the whole tables, if there are any.
    pub fn model_of(
        &self,
        slice: Arc<Slice<'w>>,
        parts: &[Arc<FleetNotes>],
        end: End,
    ) -> Model<'w> {
        let mut model = self.blank_model(slice);
        let loaded = usize::from(self.load_topology(&mut model, parts, end).is_some());
        parts[loaded..]
            .iter()
            .flat_map(|it| standing(it, end))
            .for_each(|it| apply(&mut model, it, true));
        model
    }

    /// The same, settled. It takes as much of `work` as if nothing were shared.
    pub fn settled_model_of(
        &self,
        slice: Arc<Slice<'w>>,
        parts: &[Arc<FleetNotes>],
        end: End,
        work: &mut u64,
    ) -> Result<Model<'w>, Unsettled> {
        if slice.has_shortest_paths() {
            let mut model = self.model_of(slice, parts, end);
            return model.settle(work).map(|()| model);
        }
        let notes = parts.iter().flat_map(|notes| standing(notes, end)).collect_vec();
        let (memo, key) = (self.cluster.memo(), hash(self.name_of(&slice).0.into(), &notes));
        if let Some(kept) = memo.get::<Kept>(key) {
            spend(work, kept.1)?;
            return Ok(Model::resume(slice, &kept.0));
        }
        let (mut model, before) = (self.model_of(slice, parts, end), *work);
        model.settle(work)?;
        let settled = model.save();
        let bytes = settled.bytes();
        memo.keep(key, Kept(settled, before - *work), bytes);
        Ok(model)
    }

    /// Takes a model with one settled state from the end of the period of its notes to the start. It takes as much
    /// of `work` as if nothing were shared.
    pub fn rewind(
        &self,
        model: &mut Model,
        parts: &[Arc<FleetNotes>],
        work: &mut u64,
    ) -> Result<(), Unsettled> {
        let serials = parts.iter().map(|it| it.serial()).collect_vec();
        let key = Hash::of_value("rewound fleet", &(self.name_of(model.slice()), serials));
        if let Some(kept) = self.cluster.memo().get::<Kept>(key) {
            model.restore(&kept.0);
            return spend(work, kept.1);
        }
        let mut seen = HashSet::default();
        for noted in parts.iter().flat_map(|it| &it.changes).filter(|it| seen.insert(subject(it))) {
            match &noted.what {
                Note::Input { before: Some(tuple), .. } => model.give(noted.node, tuple),
                Note::Input { tuple, .. } => model.take(noted.node, tuple),
                &(Note::Reset { peer, .. } | Note::Opened { peer }) => {
                    let mut earlier = parts.iter().flat_map(|it| it.earlier.of(noted.node));
                    let was_down = earlier
                        .any(|it| matches!(it.what, Note::Reset { peer: it, .. } if it == peer));
                    model.set_session(noted.node, peer, !was_down);
                }
            }
        }
        let before = *work;
        model.settle(work)?;
        let bytes = REWOUND_BYTES * self.cluster.roster().nodes.len();
        self.cluster.memo().keep(key, Kept(model.save(), before - *work), bytes);
        Ok(())
    }

    fn blank_model(&self, slice: Arc<Slice<'w>>) -> Model<'w> {
        let recall = SliceMemo(self.cluster.memo().clone(), self.name_of(&slice));
        let mut model = Model::new(slice, self.cluster.roster().nodes.len());
        model.recall_from(Arc::new(recall));
        model
    }

    /// Gives a blank model the first of some `parts`, if other keys can share that. It goes on from the
    /// topology that was last made, for whatever time or seal.
    fn load_topology(&self, model: &mut Model, parts: &[Arc<FleetNotes>], end: End) -> Option<()> {
        let ([whole, _], memo) = (parts, self.cluster.memo()) else { return None };
        let (table, nodes) = (model.shares_topology()?, self.cluster.roster().nodes.len());
        // Slices with other tables keep their rows in other places.
        let spaces = model.slice().keys().map(|it| (it.prefix()[0], it.is_whole_table()));
        let layout = (self.versions_in(model.slice()), spaces.sorted().dedup().collect_vec());
        let latest = Hash::of_value("topology", &(nodes, layout, table));
        let own = Hash::of_value("topology", &(latest, whole.serial(), end == End::Last));
        if let Some(known) = memo.get::<Settled>(own) {
            model.restore(&known);
            return Some(());
        }
        let last = memo.get::<Topology>(latest);
        let (nothing, mut changed) = (FleetNotes::default(), Vec::new());
        let old = last.as_deref().map_or((&nothing, end), |Topology(settled, notes, end)| {
            model.restore(settled);
            (notes, *end)
        });
        for (notes, _) in [old, (whole, end)].into_iter().filter(|it| it.1 == End::Last) {
            changed.extend(notes.changes.iter().map(|it| it.node));
        }
        changed.sort_unstable();
        for node in whole.earlier.apart_from(&old.0.earlier).merge(changed).dedup() {
            let [old, new] = [old, (whole, end)].map(|(notes, end)| standing_at(notes, node, end));
            let kept = new.iter().take_while(|_| !old.is_empty());
            let kept: HashMap<_, _> = kept.map(|it| (subject(it), &it.what)).collect();
            let gone = old.iter().filter(|it| kept.get(&subject(it)) != Some(&&it.what));
            gone.for_each(|it| apply(model, it, false));
            new.iter().for_each(|it| apply(model, it, true));
        }
        if model.settle(&mut (MAX_TRIED as u64)).is_ok() {
            let bytes = whole.earlier.bytes();
            memo.keep(latest, Topology(model.save(), whole.clone(), end), bytes);
            memo.keep(own, model.save(), bytes);
        }
        Some(())
    }

    fn name_of(&self, slice: &Slice) -> Hash {
        let (nodes, keys) = (self.cluster.roster().nodes.len(), slice.keys().collect_vec());
        Hash::of("slice", &encode(&(nodes, self.versions_in(slice), keys)))
    }

    /// The first roster version that has each of its programs.
    fn versions_in(&self, slice: &Slice) -> Vec<Option<usize>> {
        let all = || (0..).map_while(|version| self.cluster.program(version));
        slice.programs().map(|program| all().position(|it| std::ptr::eq(&**it, program))).collect()
    }
}

impl Recall for SliceMemo {
    fn get(&self, fingerprint: u64) -> Option<Arc<Selections>> {
        self.0.get(self.key(fingerprint))
    }

    fn keep(&self, fingerprint: u64, selections: Selections) {
        let bytes = selections.bytes();
        self.0.keep(self.key(fingerprint), selections, bytes);
    }
}

impl SliceMemo {
    fn key(&self, fingerprint: u64) -> Hash {
        let mut key = self.1;
        key.0[..8].copy_from_slice(&fingerprint.to_le_bytes());
        key
    }
}

fn spend(work: &mut u64, spent: u64) -> Result<(), Unsettled> {
    *work = work.checked_sub(spent).filter(|&left| left > 0).ok_or(Unsettled)?;
    Ok(())
}

/// Makes a note stand in a model, or no longer.
fn apply(model: &mut Model, &Noted { node, ref what, .. }: &Noted, stands: bool) {
    match what {
        Note::Input { tuple, .. } if stands => model.give(node, tuple),
        Note::Input { tuple, .. } => model.take(node, tuple),
        &Note::Reset { peer, .. } => model.set_session(node, peer, !stands),
        Note::Opened { .. } => {}
    }
}

/// The inputs and resets that stand at one end, by node and position.
fn standing(notes: &FleetNotes, end: End) -> Vec<&Noted> {
    let changed = notes.changes.iter().map(|it| it.node).sorted_unstable();
    let nodes = notes.earlier.iter().map(|it| it.node).merge(changed).dedup();
    nodes.flat_map(|node| standing_at(notes, node, end)).collect()
}

fn standing_at(notes: &FleetNotes, node: NodeId, end: End) -> Vec<&Noted> {
    let earlier = notes.earlier.of(node);
    let changes = notes.by(node).skip(earlier.len()).take_while(|_| end == End::Last);
    let (mut last, mut changed) = (changes.collect_vec(), HashSet::default());
    last.reverse();
    last.retain(|it| changed.insert(subject(it)));
    last.sort_by_key(|it| it.position);
    let kept = earlier.iter().filter(|it| !changed.contains(&subject(it)));
    let all = kept.merge_by(last, |one, other| one.position < other.position);
    all.filter(|it| matches!(it.what, Note::Input { present: true, .. } | Note::Reset { .. }))
        .collect()
}

/// The key of an input, or the sender of a session.
fn subject(noted: &Noted) -> (NodeId, Result<&[u8], NodeId>) {
    match &noted.what {
        Note::Input { tuple, .. } => (noted.node, Ok(tuple.key())),
        &(Note::Reset { peer, .. } | Note::Opened { peer }) => (noted.node, Err(peer)),
    }
}

fn hash(mut bytes: Vec<u8>, notes: &[&Noted]) -> Hash {
    let nothing = Tuple::new(&[], &[]);
    for noted in notes {
        let (peer, tuple) = match &noted.what {
            Note::Input { tuple, .. } => (noted.node, tuple),
            &(Note::Reset { peer, .. } | Note::Opened { peer }) => (peer, &nothing),
        };
        let lengths =
            [tuple.key(), tuple.value()].map(|it| u16::try_from(it.len()).unwrap_or(u16::MAX));
        bytes.extend(
            [noted.node.0, peer.0, lengths[0], lengths[1]].map(u16::to_le_bytes).as_flattened(),
        );
        bytes.extend_from_slice(tuple.key());
        bytes.extend_from_slice(tuple.value());
    }
    Hash::of("settled fleet", &bytes)
}
