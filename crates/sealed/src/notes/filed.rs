//! What the notaries' log of the fleet's notes says about some topics in a period.
//!
//! That is a snapshot and the changes since. A snapshot lasts for a minute or more, so questions share it
//! decoded, and each decodes only the changes.

mod guesses;
mod leaves;
mod pages;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use inquest_log::notes::Dated;
use inquest_log::notes::fleet::{Fact, Filed, Found, Lag, Topic};
use inquest_log::{Key, Page, PageRef, Pages, Read, Touched};
use inquest_roster::{Hash, NodeId, Position, Time};
use inquest_rules::{Program, TableId};
use itertools::{EitherOrBoth, Itertools};

pub use self::guesses::Guesses;
use self::leaves::Proving;
pub use self::leaves::{Sought, Source};
pub use self::pages::{Either, FleetFetch, FleetPages};
use super::selection::Selection;
use super::{ByNode, FleetNotes, Note, Noted, NotesQuery};
use crate::{Cluster, Memo};

#[derive(Debug)]
pub struct Reading {
    /// False if the log began too late. It then has no entries.
    pub is_covered: bool,
    snapshot: Arc<Snapshot>,
    /// By node and position: the last change of each of its topics up to the period's start.
    recent: Vec<Filed>,
    /// Those of the period, by topic, node and time.
    later: Vec<Filed>,
    /// All that it has read, but for those of the snapshot.
    pages: Proving,
    /// Made when they are first needed.
    lags: OnceLock<Vec<Lag>>,
    plans: OnceLock<Vec<(Plan, Vec<NodeId>)>>,
}

type Plan = Arc<BTreeMap<TableId, Time>>;

#[derive(Debug, Default)]
struct Snapshot {
    /// Of its tree, its topics and their keys.
    name: Hash,
    /// By node and position.
    entries: Vec<Filed>,
    /// In order: those of the notes that a query lists in another way once they are old.
    eventful: Vec<Time>,
    pages: Proving,
}

impl NotesQuery {
    /// The topics that have its notes, and those that say whose notes they lack.
    pub fn topics(&self) -> [Vec<Topic>; 2] {
        let inputs = self.plain_keys().map(|it| Topic::Inputs(Key::from_slice(it.prefix())));
        [inputs.unique().chain([Topic::Sessions]).collect(), vec![Topic::Lags, Topic::Plans]]
    }
}

impl Reading {
    pub fn of(sought: &Sought, from: Source) -> Read<Self> {
        let (lookup, touched) = (&sought.lookup, Touched::new(from.pages));
        let trees = lookup.trees(&touched)?;
        let top = trees.as_ref().and_then(|it| it.snapshot);
        let snapshot = top.map(|top| Snapshot::shared(sought, top, from)).transpose()?;
        let (changes, mut pages) =
            sought.entries(trees.as_ref().map_or(&[], |it| &it.changes), from)?;
        pages.own.extend(touched.pages());
        let (mut recent, later): (Vec<_>, _) =
            changes.into_iter().partition(|it| it.at <= lookup.from);
        recent.reverse();
        recent.dedup_by(|one, other| is_beside(one, other));
        recent.sort_by_key(place);
        let (is_covered, snapshot) = (trees.is_some(), snapshot.unwrap_or_default());
        let (lags, plans) = (OnceLock::new(), OnceLock::new());
        Ok(Self { is_covered, snapshot, recent, later, pages, lags, plans })
    }

    /// The same for an asker that may read any pages, and whose questions share it.
    pub fn shared(sought: &Sought, pages: &dyn Pages, memo: &Memo) -> Read<Arc<Self>> {
        let key = Hash::of_value("reading of notes", sought);
        if let Some(known) = memo.get(key) {
            return Ok(known);
        }
        let read = Self::of(sought, Source { pages, memo, allows: &|_| true })?;
        let bytes =
            size_of_val(&read.recent[..]) + size_of_val(&read.later[..]) + read.pages.bytes();
        Ok(memo.keep(key, read, bytes))
    }

    /// They are its proof.
    pub fn pages(&self) -> impl Iterator<Item = &Arc<Page>> {
        self.pages.lists().chain(self.snapshot.pages.lists()).flatten()
    }

    /// By node and position: the last entry of each topic up to the period's start.
    pub fn standing(&self) -> impl Iterator<Item = &Filed> {
        let [old, new] = [&self.snapshot.entries, &self.recent]
            .map(|all| all.chunk_by(|one, other| one.node == other.node));
        let nodes = old.merge_join_by(new, |old, new| old[0].node.cmp(&new[0].node));
        nodes.map(EitherOrBoth::or_default).flat_map(|(old, new)| renewed(old, new))
    }

    /// All that held at some time in the period.
    pub fn throughout(&self) -> impl Iterator<Item = &Filed> {
        self.standing().chain(&self.later)
    }

    /// Those that overlap the period.
    pub fn lags(&self) -> &[Lag] {
        self.lags.get_or_init(|| {
            let is_lag = |it: &&Filed| matches!(it.fact, Fact::Lag { .. } | Fact::CaughtUp);
            let standing = self.standing().filter(|it| matches!(it.fact, Fact::Lag { .. }));
            let later = self.later.iter().filter(is_lag).cloned().collect();
            Found { standing: standing.cloned().collect(), later }.lags()
        })
    }

    /// The nodes that do not note all that the query asks for, or not as far back.
    pub fn falling_short(&self, query: &NotesQuery, program: &Program) -> Vec<NodeId> {
        let is_beyond = query.is_beyond(program);
        let short = self.first_plans().iter().filter(|(plan, _)| is_beyond(plan));
        short.flat_map(|(_, nodes)| nodes).copied().collect()
    }

    /// Each with some nodes in a row that began the period with it.
    fn first_plans(&self) -> &[(Plan, Vec<NodeId>)] {
        self.plans.get_or_init(|| {
            let (mut plans, mut seen) = (Vec::<(Plan, Vec<_>)>::new(), Vec::new());
            for Filed { node, fact, .. } in self.throughout() {
                let Fact::Plan(plan) = fact else { continue };
                seen.resize(seen.len().max(node.index() + 1), false);
                match plans.last_mut() {
                    _ if std::mem::replace(&mut seen[node.index()], true) => {}
                    Some((last, nodes)) if Arc::ptr_eq(last, plan) => nodes.push(*node),
                    _ => plans.push((plan.clone(), vec![*node])),
                }
            }
            plans
        })
    }

    /// With a query's keys, this tells what [`Self::pick`] gives for it.
    pub fn name_of(&self, query: &NotesQuery) -> Hash {
        let is_old = |note: &Dated| note.time <= query.since;
        let old = self.old_by(query);
        let [recent, later] = [&self.recent, &self.later].map(|all| {
            let notes = all.iter().map(|it| (it, note_in(it)));
            notes
                .map(|(it, note)| (it.node, &it.topic, it.at, note, note.map(is_old)))
                .collect_vec()
        });
        Hash::of_value("filed notes", &(self.snapshot.name, old, recent, later))
    }

    /// What a query asks for, of all nodes but those in `apart`, which are in order. It costs what has changed since
    /// the snapshot, if another query of that roster version has picked the same from it.
    pub fn pick(&self, query: &NotesQuery, apart: &[NodeId], cluster: &Cluster) -> FleetNotes {
        let (selection, snapshot) = (Selection::new(query), &self.snapshot);
        let shared = (snapshot.name, self.old_by(query), &query.keys, cluster.roster().version);
        let (memo, key) = (cluster.memo(), Hash::of_value("picked notes", &shared));
        let unchanged = memo.get::<ByNode>(key).unwrap_or_else(|| {
            let [earlier, _] = picked(&selection, snapshot.entries.iter());
            let earlier = ByNode::from(earlier);
            let bytes = earlier.bytes();
            memo.keep(key, earlier, bytes)
        });
        let mut fleet = FleetNotes { earlier: ByNode::clone(&unchanged), ..FleetNotes::default() };
        let later = self.later.iter().filter(|it| it.change().is_some());
        let later = later.into_group_map_by(|it| it.node);
        let changed = self.recent.iter().map(|it| it.node).chain(later.keys().copied());
        for node in changed.sorted().dedup().filter(|it| apart.binary_search(it).is_err()) {
            let [old, new] = [&snapshot.entries, &self.recent].map(|all| of_node(all, node));
            let own = renewed(old, new).chain(later.get(&node).into_iter().flatten().copied());
            let [earlier, mut changes] = picked(&selection, own);
            fleet.earlier.set(node, &earlier);
            fleet.changes.append(&mut changes);
        }
        apart.iter().for_each(|&node| fleet.earlier.set(node, &[]));
        fleet
    }

    /// How many of the snapshot's eventful notes are too old for a query.
    fn old_by(&self, query: &NotesQuery) -> usize {
        self.snapshot.eventful.partition_point(|&time| time <= query.since)
    }
}

/// The earlier notes and the changes among some entries. Those of one topic and node are in the order of time.
fn picked<'a>(selection: &Selection, entries: impl Iterator<Item = &'a Filed>) -> [Vec<Noted>; 2] {
    let (mut lists, mut resets) = (Default::default(), HashMap::default());
    for filed in entries {
        let (node, Some(&Dated { position, time, ref what })) = (filed.node, note_in(filed)) else {
            continue;
        };
        let previous = match *what {
            Note::Reset { peer, .. } | Note::Opened { peer } => resets.insert((node, peer), time),
            Note::Input { .. } => None,
        };
        // Only a liar's note is dated after it began to hold.
        if time <= filed.at && selection.has(what, time, previous.unwrap_or_default()) {
            selection.add(Noted { node, position, time, what: what.clone() }, &mut lists);
        }
    }
    lists
}

/// By position: one node's `new` entries, and the `old` ones of other topics.
fn renewed<'a>(old: &'a [Filed], new: &'a [Filed]) -> impl Iterator<Item = &'a Filed> {
    let topics = foldhash::HashSet::from_iter(new.iter().map(|it| &it.topic));
    let kept = old.iter().filter(move |it| topics.is_empty() || !topics.contains(&it.topic));
    kept.merge_by(new, |one, other| place(one) <= place(other))
}

fn of_node(all: &[Filed], node: NodeId) -> &[Filed] {
    let rest = &all[all.partition_point(|it| it.node < node)..];
    &rest[..rest.partition_point(|it| it.node == node)]
}

impl Snapshot {
    fn shared(sought: &Sought, top: PageRef, from: Source) -> Read<Arc<Self>> {
        let (topics, memo) = (&sought.lookup.topics, from.memo);
        let name = Hash::of_value("snapshot of notes", &(top, topics, &sought.keys));
        if let Some(known) = memo.get::<Self>(name).filter(|it| it.pages.lists().all(from.allows)) {
            return Ok(known);
        }
        let (mut entries, pages) = sought.entries(&[top], from)?;
        entries.sort_by_cached_key(place);
        let is_plain =
            |it: &&Dated| matches!(it.what, Note::Input { present: true, before: None, .. });
        let eventful = entries.iter().filter_map(note_in).filter(|it| !is_plain(it));
        let eventful = eventful.map(|it| it.time).sorted_unstable().collect();
        let bytes = size_of_val(&entries[..]) + pages.bytes();
        Ok(memo.keep(name, Self { name, entries, eventful, pages }, bytes))
    }
}

fn note_in(filed: &Filed) -> Option<&Dated> {
    if let Fact::Note(note) = &filed.fact { Some(note) } else { None }
}

fn place(filed: &Filed) -> (NodeId, Option<Position>) {
    (filed.node, note_in(filed).map(|it| it.position))
}

fn is_beside(one: &Filed, other: &Filed) -> bool {
    one.node == other.node && one.topic == other.topic
}
