//! The fleet, settled on its notes alone. That depends only on the inputs, so tries and questions
//! share it.

use foldhash::HashSet;
use inquest_roster::{Hash, NodeId, encode};
use inquest_rules::{Model, Program, Settled, Tuple};
use itertools::Itertools;

use super::{Past, Unfit};
use crate::notes::{FleetNotes, Note, Noted};
use crate::verdict::differences::trials::{End, Script};
use crate::verdict::graph::Graph;

/// The start is worked out from the end if that takes no more than this share of the work.
const NEAR_SHARE: u64 = 8;

/// With the work that it took.
struct Kept(Settled, u64);

impl<'w> Past<'w> {
    /// The fleet at both ends of the period, of which trials will `start` from one.
    pub(super) fn settled_ends(
        &self,
        graph: &Graph<'w>,
        script: &Script,
        start: End,
        work: &mut u64,
    ) -> Result<[Model<'w>; 2], Unfit> {
        let before = *work;
        let last = self.settled(graph, End::Last, work)?;
        let (mut first, mut allowed) = (last.clone(), (before - *work) / NEAR_SHARE);
        *work -= allowed.min(*work);
        script.set_up(&mut first, End::First);
        if start == End::First || first.settle(&mut allowed).is_err() {
            first = self.settled(graph, End::First, work)?;
        }
        Ok([first, last])
    }

    /// With every node under the asked node's rules. It takes as much of `work` as if it were not shared.
    fn settled(&self, graph: &Graph<'w>, end: End, work: &mut u64) -> Result<Model<'w>, Unfit> {
        let notes = self.notes.iter().flat_map(|notes| standing(notes, end)).collect_vec();
        let (memo, slice) = (graph.cluster.memo(), self.slice());
        let nodes = graph.cluster.roster().nodes.len();
        let version = |&program: &&Program| {
            let mut versions = (0..).map_while(|version| graph.cluster.program(version));
            versions.position(|it| std::ptr::eq(&**it, program))
        };
        let versions = self.programs.iter().map(version).collect_vec();
        let key = hash(encode(&(nodes, versions, &self.asked)), &notes);
        if let Some(kept) = memo.get::<Kept>(key) {
            *work = work.checked_sub(kept.1).filter(|&left| left > 0).ok_or(Unfit::TooLarge)?;
            return Ok(Model::resume(slice, &kept.0));
        }
        let (mut model, before) = (Model::new(slice, nodes), *work);
        for &Noted { node, ref what, .. } in notes {
            match what {
                Note::Input { tuple, .. } => model.give(node, tuple),
                &Note::Reset { peer, .. } => model.set_session(node, peer, false),
                _ => {}
            }
        }
        model.settle(work).map_err(|_| Unfit::TooLarge)?;
        let settled = model.save();
        let bytes = settled.bytes();
        memo.keep(key, Kept(settled, before - *work), bytes);
        Ok(model)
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
