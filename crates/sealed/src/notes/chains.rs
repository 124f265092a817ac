//! Every node's pages of notes for one span of time, under one seal.

use std::sync::{Arc, OnceLock};

use inquest_log::notes::{NotesPage, Period, SealedNotes, Tables, pages_for, report_bytes};
use inquest_log::{PageRef, Read, Unread};
use inquest_roster::{Hash, NodeId, Roster, Time};
use inquest_rules::TableId;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::NotesRequest;
use super::fetch::Wanted;
use super::flat::Flat;
use crate::{Certified, Cluster, Memo, Question, Row, Subject};

/// One node's chain is read for this many times what it may bring to one seal, and as much again for
/// each so many seconds of the span. A longer one is looked up in its log.
const REPORTS: usize = 8;
const SECONDS_PER_REPORT: u64 = 12;
pub(super) const MAX_CHAIN_BYTES: usize = 16 << 20;
/// About the memory that one node's part takes, and how much more for each byte of its pages.
const CHAIN_BYTES: usize = 256;
const GROWTH: usize = 4;
/// Spans begin and end at multiples of this, so that the questions about one incident share a few.
const GRID_MS: u64 = 32_000;
const NODES_PER_CORE: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    pub from: Time,
    pub to: Time,
    /// A log that ends before this is not read.
    pub(crate) ended_by: Time,
}

/// Only a walk from the rows of a certified seal makes one.
#[derive(Debug)]
pub struct Chains {
    /// Of the seal.
    table: Hash,
    span: Span,
    /// One for each row.
    pub nodes: Vec<(NodeId, Chain)>,
    /// All that the walk has passed, by node.
    pages: Vec<(NodeId, Arc<NotesPage>)>,
    /// How many nodes it lacks a page of.
    lacking: usize,
    /// Made when they are first needed.
    senders: OnceLock<Senders>,
    add_up: OnceLock<bool>,
    flat: OnceLock<Arc<Flat>>,
}

#[derive(Debug)]
pub enum Chain {
    /// With the first and last time that they tell about.
    Read(Period<Arc<NotesPage>>, [Time; 2]),
    /// The walk has stopped at this page.
    Lacking(Wanted),
    /// The notes tell nothing about the span.
    InLog,
    Ended,
}

#[derive(Debug, Default)]
struct Senders {
    /// Each receiver with a sender, in order, and when the page that says so opened.
    marks: Vec<(NodeId, NodeId, Tables, Time)>,
    /// Those whose pages do not decode.
    malformed: Vec<NodeId>,
}

impl Span {
    /// One that has `from` and `to` in it. `ended_by` is lowered as far as that changes nothing, so that more questions have one span.
    pub fn under(seal: &Certified, [from, to]: [Time; 2], ended_by: Time) -> Self {
        let (from, to) = (on_grid(from), on_grid(to).plus_ms(GRID_MS));
        Self {
            from,
            to,
            ended_by: seal.last_end_before(ended_by).map_or(Time(0), |end| end.plus_ms(1)),
        }
    }

    /// What a question will read, if it is one that runs trials on the whole fleet's inputs.
    pub fn of_trials(question: &Question, cluster: &Cluster, seal: &Certified) -> Option<Self> {
        let Question {
            subject: Subject::Burst { pattern, .. } | Subject::WhyNot { pattern, .. },
            scope,
        } = question
        else {
            return None;
        };
        let is_tried = cluster.latest_program().is_recursive(pattern.table());
        is_tried.then(|| Self::under(seal, [scope.from, scope.to], scope.cutoff()))
    }

    /// What to read of a row's chain, if that speaks for any of the span, or for the end of a log that
    /// ends before it.
    pub fn of(&self, row: &Row, roster: &Roster) -> Option<Wanted> {
        let SealedNotes { last, since, until } = row.notes?;
        let (from, to) = (self.from.min(row.head.body.closed).max(since), self.to.min(until));
        (from <= to).then_some(())?;
        let reports = (self.to.ms_since(self.from) / 1_000 / SECONDS_PER_REPORT) as usize;
        let max_bytes = report_bytes(roster).saturating_mul(REPORTS.saturating_add(reports));
        Some(Wanted { page: last, span: [from, to], max_bytes: max_bytes.min(MAX_CHAIN_BYTES) })
    }
}

/// Where a span that has this time in it begins.
pub(super) fn on_grid(time: Time) -> Time {
    Time(time.0 - time.0 % GRID_MS)
}

impl Chains {
    /// From the pages on the cluster's shelf.
    pub fn on_shelf(cluster: &Cluster, seal: &Certified, span: Span) -> Arc<Self> {
        Self::shared(cluster, seal, span, |node, page| cluster.notes().get(node, page))
    }

    /// The one that questions share, or else a new [walk](Self::walk).
    pub(super) fn shared(
        cluster: &Cluster,
        seal: &Certified,
        span: Span,
        get: impl Fn(NodeId, &PageRef) -> Read<Arc<NotesPage>>,
    ) -> Arc<Self> {
        let known = Self::known(cluster, seal, span);
        known.unwrap_or_else(|| Self::walk(cluster, seal, span, get).share(cluster))
    }

    /// The one that questions share, if there is one.
    pub fn known(cluster: &Cluster, seal: &Certified, span: Span) -> Option<Arc<Self>> {
        cluster.memo().get(Self::key(cluster, seal.seal().header.table, span))
    }

    /// From the cluster's shelf, for a span that no question has.
    pub fn in_passing(cluster: &Cluster, seal: &Certified, span: Span) -> Arc<Self> {
        Arc::new(Self::walk(cluster, seal, span, |node, page| cluster.notes().get(node, page)))
    }

    /// Does now, on all cores, what the first query of the fleet's inputs would do on one.
    pub fn prepare(&self, cluster: &Cluster) {
        let periods = Vec::from_iter(self.read()).into_par_iter().with_min_len(NODES_PER_CORE);
        periods.for_each(|(_, period)| drop(period.read()));
        self.flat(cluster.memo());
    }

    /// All questions share one that lacks no page.
    pub fn share(self, cluster: &Cluster) -> Arc<Self> {
        let pages: usize = self.pages.iter().map(|(_, page)| page.size()).sum();
        let bytes = CHAIN_BYTES * self.nodes.len() + GROWTH * pages;
        match self.lacking() {
            0 => cluster.memo().keep(Self::key(cluster, self.table, self.span), self, bytes),
            _ => Arc::new(self),
        }
    }

    fn key(cluster: &Cluster, table: Hash, span: Span) -> Hash {
        Hash::of_value("chains", &(table, span, cluster.roster().version))
    }

    /// `get` gives only a page that has the hash which it is asked for.
    pub fn walk(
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
                Ok(Some(period)) => {
                    let [from, to] = wanted.span;
                    let since = if from > span.from { from } else { Time(0) };
                    let is_behind = to < span.to.min(row.head.body.closed);
                    let until = period.cut_at.or(is_behind.then_some(to)).unwrap_or(Time(u64::MAX));
                    Chain::Read(period, [since, until])
                }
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
            add_up: OnceLock::new(),
            flat: OnceLock::new(),
        }
    }

    pub fn span(&self) -> Span {
        self.span
    }

    pub fn is_under(&self, seal: &Certified) -> bool {
        self.table == seal.seal().header.table
    }

    pub fn pages(&self) -> &[(NodeId, Arc<NotesPage>)] {
        &self.pages
    }

    /// A page that it has passed.
    pub fn page(&self, node: NodeId, page: &PageRef) -> Option<Arc<NotesPage>> {
        self.pages_of(node).find(|it| it.reference().hash == page.hash).cloned()
    }

    pub(super) fn pages_of(&self, node: NodeId) -> impl Iterator<Item = &Arc<NotesPage>> {
        let own = &self.pages[self.pages.partition_point(|it| it.0 < node)..];
        own.iter().take_while(move |it| it.0 == node).map(|it| &it.1)
    }

    /// How many nodes it lacks a page of.
    pub fn lacking(&self) -> usize {
        self.lacking
    }

    /// Whether it lacks no page, and the notaries must have made the same of them.
    pub fn are_as_filed(&self) -> bool {
        self.lacking == 0 && *self.add_up.get_or_init(|| self.read().all(|it| it.1.adds_up()))
    }

    pub fn wanted(&self) -> impl Iterator<Item = (NodeId, Wanted)> {
        self.nodes.iter().filter_map(|(node, chain)| match chain {
            Chain::Lacking(wanted) => Some((*node, *wanted)),
            _ => None,
        })
    }

    /// For the pages that they lack. None if they lack none.
    pub fn request(all: &[Arc<Self>], cluster: &Cluster) -> Option<NotesRequest> {
        NotesRequest::of(all.iter().flat_map(|chains| chains.wanted()), cluster.notes())
    }

    /// The roster version of a node's block that covers `time`, unless that may be its first.
    pub fn roster_version(&self, node: NodeId, time: Time) -> Option<u32> {
        let at = self.nodes.binary_search_by_key(&node, |it| it.0).ok()?;
        let last =
            self.nodes[at].1.covering([time; 2])?.pages().iter().rfind(|it| it.opened() < time)?;
        let has_begun = last.reference().id.block > 0 || last.closed() < time;
        has_begun.then_some(last.body().ok()?.roster_version)
    }

    /// It goes on from the list that was last made for its span, or else for any.
    pub fn flat(&self, memo: &Memo) -> &Flat {
        self.flat.get_or_init(|| {
            let keys = [Some(self.span), None].map(|it| Hash::of_value("flat", &it));
            let earlier = keys.iter().find_map(|&key| memo.get::<Arc<Flat>>(key));
            let flat = Arc::new(Flat::of(self.read(), earlier.as_deref().map(|it| &**it)));
            let bytes = flat.bytes();
            keys.into_iter().for_each(|key| _ = memo.keep(key, flat.clone(), bytes));
            flat
        })
    }

    fn read(&self) -> impl Iterator<Item = (NodeId, &Period<Arc<NotesPage>>)> {
        self.nodes.iter().filter_map(|(node, chain)| match chain {
            Chain::Read(period, _) => Some((*node, period)),
            _ => None,
        })
    }

    /// The nodes whose notes say that they may have sent `receiver` something in a table by a time.
    pub fn senders(
        &self,
        receiver: NodeId,
        table: TableId,
        by: Time,
    ) -> impl Iterator<Item = NodeId> {
        let marks = &self.all_senders().marks;
        let own = marks[marks.partition_point(|it| it.0 < receiver)..].iter();
        own.take_while(move |it| it.0 == receiver)
            .filter(move |it| it.2.has(table) && it.3 < by)
            .map(|it| it.1)
    }

    /// The nodes whose notes do not say whom they have sent to between two times.
    pub fn unnoted(&self, times: [Time; 2]) -> Vec<NodeId> {
        let malformed = &self.all_senders().malformed;
        let is_unnoted = |(node, chain): &&(NodeId, Chain)| {
            !matches!(chain, Chain::Ended) && chain.covering(times).is_none()
                || malformed.binary_search(node).is_ok()
        };
        self.nodes.iter().filter(is_unnoted).map(|(node, _)| *node).collect()
    }

    fn all_senders(&self) -> &Senders {
        self.senders.get_or_init(|| {
            let mut senders = Senders::default();
            for (node, period) in self.read() {
                let Ok((book, changes)) = period.read() else {
                    senders.malformed.push(node);
                    continue;
                };
                let opened = period.pages().iter().skip(1).map(|page| page.opened());
                for (list, time) in changes.into_iter().zip(opened).chain([(&book.list, Time(0))]) {
                    senders.marks.extend(list.sent.iter().map(|it| (it.0, node, it.1, time)));
                }
            }
            senders.marks.sort_by_key(|&(receiver, ..)| receiver);
            senders
        })
    }
}

impl Chain {
    /// Its pages, if they tell about all the time between these two that the log has.
    pub fn covering(&self, [from, to]: [Time; 2]) -> Option<&Period<Arc<NotesPage>>> {
        match self {
            Self::Read(period, [since, until]) if *since <= from && to <= *until => Some(period),
            _ => None,
        }
    }
}
