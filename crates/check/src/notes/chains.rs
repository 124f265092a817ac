//! Every node's pages of notes for one span of time, under one seal.

use std::sync::{Arc, OnceLock};

use inquest_log::notes::{NotesPage, Period, Tables, pages_for, report_bytes};
use inquest_log::{PageRef, Read, Unread};
use inquest_roster::{Hash, NodeId, Roster, Time};
use inquest_rules::TableId;
use serde::{Deserialize, Serialize};

use super::NotesRequest;
use super::fetch::Wanted;
use crate::{Certified, Cluster, Row};

/// One node's chain is read for this many times what it may bring to one seal, and as much again for
/// each so many seconds of the span. Its log is read in place of a longer one.
const REPORTS: usize = 8;
const SECONDS_PER_REPORT: u64 = 12;
const MAX_CHAIN_BYTES: usize = 16 << 20;
/// About the memory that one node's part takes, without its pages.
const CHAIN_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    pub from: Time,
    pub to: Time,
    /// A log that ends before this is not read.
    pub ended_by: Time,
}

/// Only a walk from the rows of a certified seal makes one.
#[derive(Debug)]
pub struct Chains {
    /// Of the seal.
    table: Hash,
    span: Span,
    /// One for each row.
    pub(crate) nodes: Vec<(NodeId, Chain)>,
    /// All that the walk has passed, by node.
    pages: Vec<(NodeId, Arc<NotesPage>)>,
    /// How many nodes it lacks a page of.
    lacking: usize,
    senders: OnceLock<Senders>,
}

#[derive(Debug)]
pub(crate) enum Chain {
    Read(Period<Arc<NotesPage>>),
    /// The walk has stopped at this page.
    Lacking(Wanted),
    /// The notes do not tell about all of the span.
    InLog,
    Ended,
}

#[derive(Debug, Default)]
struct Senders {
    /// Each receiver with a sender, in order.
    marks: Vec<(NodeId, NodeId, Tables)>,
    /// Those that may have sent anything.
    unnoted: Vec<NodeId>,
}

impl Span {
    /// `ended_by` is lowered as far as that changes nothing, so that more questions have one span.
    pub fn under(seal: &Certified, [from, to]: [Time; 2], ended_by: Time) -> Self {
        let ends = seal.rows().map(|row| row.head.body.closed).filter(|&end| end < ended_by);
        Self { from, to, ended_by: ends.max().map_or(Time(0), |end| end.plus_ms(1)) }
    }

    /// What to read of a row's chain, if that speaks for as much of the span as the row's log does.
    pub(crate) fn of(&self, row: &Row, roster: &Roster) -> Option<Wanted> {
        let [from, to] = [self.from, self.to].map(|time| time.min(row.head.body.closed));
        let last = row.notes.filter(|notes| notes.covers(from, to))?.last;
        let reports = (self.to.ms_since(self.from) / 1_000 / SECONDS_PER_REPORT) as usize;
        let max_bytes = report_bytes(roster).saturating_mul(REPORTS.saturating_add(reports));
        Some(Wanted { page: last, span: [from, to], max_bytes: max_bytes.min(MAX_CHAIN_BYTES) })
    }
}

impl Chains {
    /// From the pages on the cluster's shelf. All questions share one that lacks none.
    pub fn on_shelf(cluster: &Cluster, seal: &Certified, span: Span) -> Arc<Self> {
        let key =
            Hash::of_value("chains", &(seal.seal().header.table, span, cluster.roster().version));
        cluster.memo().get(key).unwrap_or_else(|| {
            let chains =
                Self::walk(cluster, seal, span, |node, page| cluster.notes().get(node, page));
            let pages: usize = chains.pages.iter().map(|(_, page)| page.size()).sum();
            // The shelf has most of the pages too.
            let bytes = CHAIN_BYTES * chains.nodes.len() + pages;
            match chains.lacking() {
                0 => cluster.memo().keep(key, chains, bytes),
                _ => Arc::new(chains),
            }
        })
    }

    /// `get` gives only a page that has the hash which it is asked for.
    pub(crate) fn walk(
        cluster: &Cluster,
        seal: &Certified,
        span: Span,
        get: impl Fn(NodeId, &PageRef) -> Read<Arc<NotesPage>>,
    ) -> Self {
        let mut pages = Vec::new();
        let mut chain = |row: &Row| {
            if row.head.body.closed < span.ended_by {
                return Chain::Ended;
            }
            let Some(wanted) = span.of(row, cluster.roster()) else { return Chain::InLog };
            let node = row.head.signer;
            let get = |page: &PageRef| get(node, page).inspect(|it| pages.push((node, it.clone())));
            match pages_for(wanted.page, wanted.span, wanted.max_bytes, get) {
                Ok(Some(period)) => Chain::Read(period),
                Err(Unread::Missing(page)) => Chain::Lacking(Wanted { page, ..wanted }),
                Ok(None) | Err(_) => Chain::InLog,
            }
        };
        let nodes = Vec::from_iter(seal.rows().map(|row| (row.head.signer, chain(row))));
        let lacking = nodes.iter().filter(|(_, chain)| matches!(chain, Chain::Lacking(_))).count();
        Self {
            table: seal.seal().header.table,
            span,
            nodes,
            pages,
            lacking,
            senders: OnceLock::new(),
        }
    }

    pub fn span(&self) -> Span {
        self.span
    }

    pub(crate) fn is_under(&self, seal: &Certified) -> bool {
        self.table == seal.seal().header.table
    }

    pub(crate) fn pages(&self) -> &[(NodeId, Arc<NotesPage>)] {
        &self.pages
    }

    /// A page that it has passed.
    pub(crate) fn page(&self, node: NodeId, page: &PageRef) -> Option<Arc<NotesPage>> {
        let own = &self.pages[self.pages.partition_point(|it| it.0 < node)..];
        let mut own = own.iter().take_while(|it| it.0 == node);
        own.find(|it| it.1.reference().hash == page.hash).map(|it| it.1.clone())
    }

    /// How many nodes it lacks a page of.
    pub fn lacking(&self) -> usize {
        self.lacking
    }

    pub(crate) fn wanted(&self) -> impl Iterator<Item = (NodeId, Wanted)> {
        self.nodes.iter().filter_map(|(node, chain)| match chain {
            Chain::Lacking(wanted) => Some((*node, *wanted)),
            _ => None,
        })
    }

    /// For the pages that they lack. None if they lack none.
    pub fn request(all: &[Arc<Self>]) -> Option<NotesRequest> {
        NotesRequest::of(all.iter().flat_map(|chains| chains.wanted()))
    }

    /// The roster version of the block in which a node's part ends, unless that may be its first.
    pub(crate) fn roster_version(&self, node: NodeId) -> Option<u32> {
        let at = self.nodes.binary_search_by_key(&node, |it| it.0).ok()?;
        let Chain::Read(period) = &self.nodes[at].1 else { return None };
        let last = period.pages().last()?;
        let has_begun = last.reference().id.block > 0 || last.closed() < self.span.to;
        has_begun.then_some(last.body().ok()?.roster_version)
    }

    /// The nodes whose notes say that they may have sent `receiver` something in a table.
    pub(crate) fn senders(&self, receiver: NodeId, table: TableId) -> impl Iterator<Item = NodeId> {
        let marks = &self.all_senders().marks;
        let own = marks[marks.partition_point(|it| it.0 < receiver)..].iter();
        own.take_while(move |it| it.0 == receiver).filter(move |it| it.2.has(table)).map(|it| it.1)
    }

    /// The nodes whose notes do not say whom they have sent to.
    pub(crate) fn unnoted(&self) -> &[NodeId] {
        &self.all_senders().unnoted
    }

    fn all_senders(&self) -> &Senders {
        self.senders.get_or_init(|| {
            let mut senders = Senders::default();
            for &(node, ref chain) in &self.nodes {
                let read = match chain {
                    Chain::Ended => continue,
                    Chain::Read(period) => period.read().ok(),
                    Chain::Lacking(_) | Chain::InLog => None,
                };
                let Some((book, changes)) = read else {
                    senders.unnoted.push(node);
                    continue;
                };
                let marks = changes.into_iter().chain([&book.list]).flat_map(|list| &list.sent);
                senders.marks.extend(marks.map(|&(receiver, tables)| (receiver, node, tables)));
            }
            senders.marks.sort_by_key(|&(receiver, ..)| receiver);
            senders
        })
    }
}
