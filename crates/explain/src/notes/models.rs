//! Models that run on the fleet's notes. They depend only on the inputs, so tries and questions share them.

use std::sync::Arc;

use foldhash::HashSet;
use inquest_proof::MAX_TRIED;
use inquest_roster::{Hash, NodeId, encode};
use inquest_rules::{Model, Recall, Selections, Settled, Slice, Tuple, Unsettled};
use inquest_sealed::notes::{FleetNotes, Note, Noted};
use inquest_sealed::{Cluster, Memo};
use itertools::Itertools;

use crate::graph::Graph;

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
            *work = work.checked_sub(kept.1).filter(|&left| left > 0).ok_or(Unsettled)?;
            return Ok(Model::resume(slice, &kept.0));
        }
        let (mut model, before) = (self.model_of(slice, parts, end), *work);
        model.settle(work)?;
        let settled = model.save();
        let bytes = settled.bytes();
        memo.keep(key, Kept(settled, before - *work), bytes);
        Ok(model)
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
        let old = last.as_deref().map(|Topology(settled, notes, end)| {
            model.restore(settled);
            standing(notes, *end)
        });
        let (old, new) = (old.unwrap_or_default(), standing(whole, end));
        let [old, new] = [&old, &new].map(|it| it.chunk_by(|one, other| one.node == other.node));
        for pair in old.merge_join_by(new, |old, new| old[0].node.cmp(&new[0].node)) {
            let (old, new) = pair.or_default();
            if old != new {
                old.iter().for_each(|it| apply(model, it, false));
                new.iter().for_each(|it| apply(model, it, true));
            }
        }
        if model.settle(&mut (MAX_TRIED as u64)).is_ok() {
            let bytes = model.save().bytes();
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
    let changes = if end == End::Last { &notes.changes[..] } else { &[] };
    let mut changed = HashSet::default();
    let last = changes.iter().rev().filter(|it| changed.insert(subject(it))).collect_vec();
    let nodes: HashSet<_> = changed.iter().map(|(node, _)| *node).collect();
    let is_kept = |it: &&Noted| !nodes.contains(&it.node) || !changed.contains(&subject(it));
    let last = last.into_iter().sorted_by_key(|it| (it.node, it.position));
    let all = notes.earlier.iter().filter(is_kept);
    let all =
        all.merge_by(last, |one, other| (one.node, one.position) < (other.node, other.position));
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
