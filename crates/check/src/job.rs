//! The part of a walk that concerns one log. Jobs are independent, so any thread may work on one.

mod fetch;

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use inquest_log::{Head, PageRef, Unread};
use inquest_roster::{NodeId, Signed};

pub use fetch::Progress;

use crate::fetched::{Fetched, PageCache};
use crate::look::Found;
use crate::word::Listener;
use crate::{Cluster, Evidence, Frame, Look, Row, Task, View, Word};

/// A liar can inflate its own part of a graph. Past this many tasks the rest is listed as a gap.
pub const MAX_TASKS_PER_LOG: usize = 500_000;

/// The unfinished tasks on one log, with the pages fetched so far.
///
/// Call [`Job::work`] first. Then, until [`Job::is_done`], send [`Job::request`] to one of
/// [`Job::sources`] and [`Job::accept`] the reply, or [`Job::give_up`].
pub struct Job {
    cluster: Arc<Cluster>,
    head: Signed<Head>,
    holders: Vec<NodeId>,
    pub(crate) frame: Frame,
    pub(crate) pages: Fetched,
    pub(crate) heard: Listener,
    takes_word: bool,
    added: Vec<Task>,
    pending: Vec<Task>,
    /// The pages at which pending tasks stopped.
    lacking: Vec<PageRef>,
    seen: HashSet<Task>,
    pub(crate) found: HashMap<Task, Found>,
    /// How many of them the walk has counted.
    pub(crate) counted: usize,
    /// What the findings lead to in other logs.
    pub(crate) leads: Vec<(NodeId, Look)>,
    /// What the owner's replies prove against it.
    pub(crate) evidence: Option<Evidence>,
    /// Why no more pages are to be had.
    pub(crate) unheard: Option<String>,
    /// The longest chain of requests that led here.
    pub(crate) round_trips: u32,
    pub(crate) bytes: u64,
}

impl Job {
    pub(crate) fn new(
        cluster: Arc<Cluster>,
        row: &Row,
        frame: Frame,
        cache: Option<Arc<dyn PageCache>>,
    ) -> Self {
        Self {
            cluster,
            head: row.head.clone(),
            holders: row.holders.clone(),
            frame,
            pages: Fetched::new(row.head.signer, cache),
            heard: Listener::default(),
            takes_word: true,
            added: Vec::new(),
            pending: Vec::new(),
            lacking: Vec::new(),
            seen: HashSet::default(),
            found: HashMap::default(),
            counted: 0,
            leads: Vec::new(),
            evidence: None,
            unheard: None,
            round_trips: 0,
            bytes: 0,
        }
    }

    /// The owner of the log.
    pub fn node(&self) -> NodeId {
        self.head.signer
    }

    /// How many checks it has done since the walk last had it.
    pub fn news(&self) -> usize {
        self.found.len() - self.counted
    }

    pub fn is_done(&self) -> bool {
        self.pending.is_empty() && self.added.is_empty()
    }

    /// Runs what can be run on the pages at hand.
    pub fn work(&mut self) {
        let added = std::mem::take(&mut self.added).into_iter();
        self.pending.extend(added.filter(|task| self.seen.insert(task.clone())));
        self.heard.expects_word = self.takes_word && self.unheard.is_none();
        if self.pages.may_have_any() || !self.heard.words.is_empty() || self.unheard.is_some() {
            self.run_pending();
        }
        if self.unheard.is_some() {
            self.abandon();
        }
    }

    /// What came with its pages, if that is against the log's owner under the key of its head.
    /// Whoever has a replaced key can make evidence against that key at will.
    pub(crate) fn evidence_against_owner(&self) -> Option<&Evidence> {
        self.evidence.as_ref().filter(|evidence| {
            let (signed, sealed) = (evidence.roster_version(), self.head.roster_version);
            evidence.accused() == self.node()
                && !self.cluster.key_changed(self.node(), signed, sealed)
        })
    }

    pub(crate) fn hear(&mut self, word: &Signed<Word>) -> bool {
        self.takes_word && self.heard.hear(word, &self.head, &self.cluster)
    }

    /// Gives a job that is done more tasks. [`Job::work`] picks the new ones, off the walk's thread.
    pub(crate) fn add(&mut self, tasks: Vec<Task>) {
        if tasks.iter().any(|task| !self.seen.contains(task)) {
            self.added = tasks;
        }
    }

    fn run_pending(&mut self) {
        let Self {
            cluster, head, frame, pages, heard, pending, lacking, seen, found, leads, ..
        } = self;
        let node = head.signer;
        let mut view = View { hearsay: Some(heard), ..View::new(cluster, head, pages) };
        let mut tasks = std::mem::take(pending);
        lacking.clear();
        let mut report = |task, result: Found, led_to: &[(NodeId, Look)]| {
            if let Err(Unread::Missing(page) | Unread::Wrong(page)) = result {
                pending.push(task);
                lacking.push(page);
            } else {
                found.insert(task, result);
                leads.extend(led_to.iter().filter(|(other, _)| *other != node).cloned());
            }
            found.len() < MAX_TASKS_PER_LOG
        };
        let needs_focus = tasks.iter().any(Task::needs_focus);
        if needs_focus && let Err(error) = frame.focus(&mut view) {
            let stuck = tasks.extract_if(.., |task| task.needs_focus());
            stuck.for_each(|task| _ = report(task, Err(error), &[]));
        }
        let cut = frame.explore(&view, tasks, seen, &mut report);
        found.extend(cut.into_iter().map(|task| (task, Err(Unread::TooLarge))));
    }

    fn abandon(&mut self) {
        self.found
            .extend(self.pending.drain(..).map(|task| (task, Err(Unread::Missing(PageRef::NONE)))));
    }
}
