//! The notes in the notaries' log. It is their source for the times that it covers, but for the nodes that it says it lacks.
//!
//! It is made from the nodes' own chains, which their sealed headers name. So those stand in for a page that no notary
//! serves. That is a gap unless all of them are read and add up, and so no complete answer depends on who served what.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::{HashMap, HashSet};
use inquest_log::Read;
use inquest_log::notes::fleet::{Fact, Lookup, Topic};
use inquest_lookups::{LogQuery, Task};
use inquest_roster::{Format, NodeId, Time};
use inquest_rules::{Pattern, TableId};
use inquest_sealed::Cluster;
use inquest_sealed::notes::{Chains, Either, FleetPages, Reading, Sought, Source};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::gaps::GapReason;
use crate::prover::Prover;

/// No node has this number. A task for it loses the try, and is not run.
const NOTARIES: NodeId = NodeId(u16::MAX);
/// The reason of a gap that a later seal may fill, since notaries forget the pages that only earlier ones lead to.
pub const NOTES_WITHHELD: &str =
    "neither it nor another notary served the fleet's notes of that time";

/// One question's lookups.
#[derive(Default)]
pub struct Lookups {
    /// Fetched for it, or in its proof.
    pub pages: FleetPages,
    /// Whether those are all that it may read.
    pub is_offline: bool,
    read: Mutex<HashMap<Sought, Arc<Reading>>>,
    lacking: Mutex<HashSet<Lookup>>,
    /// What these still lack is done without.
    asked: Mutex<HashSet<Lookup>>,
    is_withheld: AtomicBool,
}

/// Why the log gives nothing. The nodes' own chains are then read.
#[derive(Clone, Copy, PartialEq)]
pub enum Unfiled {
    Earlier,
    /// It has that time, and nobody has served a page. See [`Prover::stand_in`].
    Withheld,
    /// Either of these. Earlier notes of a fleet that was upgraded are read in another way, so this is a gap.
    Unknown,
}

type Filed<T> = Option<Result<T, Unfiled>>;

impl Lookups {
    /// Those that tries have lacked pages for. The next try does without what has not come by then.
    pub(crate) fn take_lacking(&self) -> Vec<Lookup> {
        let lacking = Vec::from_iter(self.lacking.lock().drain());
        self.asked.lock().extend(lacking.iter().cloned());
        lacking
    }

    /// What it gives becomes a part of the proof.
    fn reading(&self, sought: &Sought, cluster: &Cluster) -> Read<Arc<Reading>> {
        if let Some(known) = self.read.lock().get(sought) {
            return Ok(known.clone());
        }
        let (pages, memo) = (&self.pages, cluster.memo());
        let found = match self.is_offline {
            true => Arc::new(Reading::of(
                sought,
                Source { pages, memo, allows: &|it| pages.has_all(it) },
            )?),
            false => Reading::shared(sought, &Either(pages, cluster.fleet_pages()), memo)?,
        };
        Ok(self.read.lock().entry(sought.clone()).or_insert(found).clone())
    }

    /// Whether it has had to do without a page.
    pub fn has_lacked_pages(&self) -> bool {
        self.is_withheld.load(Relaxed)
    }

    pub fn readings(&self) -> Vec<Arc<Reading>> {
        self.read.lock().values().cloned().collect()
    }

    /// Leaves out what only stands for a lookup.
    pub fn tasks_among(mut wanted: Vec<(NodeId, Task)>) -> Vec<(NodeId, Task)> {
        wanted.retain(|(node, _)| *node != NOTARIES);
        wanted
    }
}

impl Prover<'_> {
    /// In order, the nodes whose notes say that they may have sent a receiver something in a table.
    pub(crate) fn filed_senders(
        &mut self,
        (receiver, table): (NodeId, TableId),
        times: [Time; 2],
    ) -> Filed<Vec<NodeId>> {
        Some(self.look_up([vec![Topic::Sent(receiver)]], &[], times)?.map(|[marks]| {
            let has_sent = |fact: &Fact| matches!(fact, Fact::Sent(_, tables) if tables.has(table));
            let senders = marks.throughout().filter(|it| has_sent(&it.fact));
            senders.map(|it| it.node).sorted_unstable().dedup().collect()
        }))
    }

    /// In order, the nodes whose notes it lacks for some of a period.
    pub(crate) fn unfiled_nodes(&mut self, times: [Time; 2]) -> Filed<Vec<NodeId>> {
        Some(self.look_up([vec![Topic::Lags]], &[], times)?.map(|[lags]| self.lagging(&lags)))
    }

    /// By node, the roster versions of the blocks that cover a time.
    pub(super) fn filed_versions(&mut self, time: Time) -> Filed<Vec<(NodeId, u32)>> {
        Some(self.look_up([vec![Topic::Lags, Topic::Versions]], &[], [time; 2])?.map(|[found]| {
            let lagging = self.lagging(&found);
            let versions = found.standing().filter_map(|it| match it.fact {
                Fact::Version(version) => Some((it.node, version)),
                _ => None,
            });
            versions.filter(|it| lagging.binary_search(&it.0).is_err()).collect()
        }))
    }

    /// The nodes' chains have been read in place of the log, and `is_whole` unless some log that was read beside
    /// them was unserved. Lists the gap, if there is one, and says so.
    pub fn stand_in(&mut self, unfiled: Unfiled, chains: &Chains, is_whole: bool) -> bool {
        let is_gap = match unfiled {
            Unfiled::Earlier => false,
            Unfiled::Withheld => !(is_whole && chains.are_as_filed()),
            Unfiled::Unknown => true,
        };
        if is_gap {
            let notary = self.cluster.rosters().duties().notaries()[0];
            self.gap(notary, self.root, GapReason::Unserved(Some(NOTES_WITHHELD.to_owned())));
        }
        is_gap
    }

    /// In order, the nodes whose own logs must tell. One that is still silent has nothing to add.
    fn lagging(&self, found: &Reading) -> Vec<NodeId> {
        let end = |node| self.seal.row(node).map(|row| row.head.body.closed);
        let lags = found.lags().iter().filter(|it| !it.is_frozen || end(it.node) > Some(it.after));
        lags.map(|it| it.node).dedup().collect()
    }

    /// None while a page is wanted, as for all above. Of inputs, it gives only those of some plain `keys`.
    pub fn look_up<const N: usize>(
        &mut self,
        topics: [Vec<Topic>; N],
        keys: &[Pattern],
        [from, to]: [Time; 2],
    ) -> Filed<[Arc<Reading>; N]> {
        let Some(head) = self.seal.fleet_notes() else { return Some(Err(Unfiled::Earlier)) };
        let all = topics.map(|topics| {
            let has_inputs = topics.iter().any(|it| matches!(it, Topic::Inputs(_)));
            let keys = if has_inputs { keys.to_vec() } else { Vec::new() };
            self.read_filed(Sought { lookup: Lookup { head, topics, from, to }, keys })
        });
        let all: Result<Vec<_>, _> =
            all.into_iter().collect::<Option<Vec<_>>>()?.into_iter().collect();
        Some(all.map(|all| std::array::from_fn(|at| all[at].clone())))
    }

    fn read_filed(&mut self, sought: Sought) -> Filed<Arc<Reading>> {
        let (own, cluster) = (&self.verifier.notes.lookups, self.cluster);
        let (read, lookup) = (|| own.reading(&sought, cluster), &sought.lookup);
        let is_final = || own.is_offline || own.asked.lock().contains(lookup);
        let waited = |lack| match is_final() || own.lacking.lock().contains(lookup) {
            true => Err(lack),
            false => self.findings.wait_for_notes(lookup).map_or(Err(lack), |()| read()),
        };
        match read().or_else(waited) {
            Ok(found) => Some(Some(found).filter(|it| it.is_covered).ok_or(Unfiled::Earlier)),
            Err(_) if is_final() => {
                own.is_withheld.store(true, Relaxed);
                // This reads only the head, which would have told of a time that is too early.
                let head = Lookup { topics: Vec::new(), from: Time(0), to: Time(0), ..*lookup };
                let is_known = cluster.rosters().has_format(0, Format::Fifth)
                    || own.reading(&Sought { lookup: head, keys: Vec::new() }, cluster).is_ok();
                Some(Err(if is_known { Unfiled::Withheld } else { Unfiled::Unknown }))
            }
            Err(_) => {
                own.lacking.lock().insert(sought.lookup);
                self.wanted.push((NOTARIES, Task::Query(LogQuery::Notes(Box::default()))));
                None
            }
        }
    }
}
