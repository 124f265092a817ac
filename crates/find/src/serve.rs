//! The other side of a question: which pages to send. An asker runs none of this.

use std::sync::LazyLock;
use std::thread::available_parallelism;

use inquest_check::{CHECKER, Cluster, Damaged, Frame, LogQuery, Served, Task, View};
use inquest_log::{Head, PageId, Pages, Parcel};
use inquest_roster::{Signed, Signer, Time};
use rayon::ThreadPoolBuilder;
use serde::{Deserialize, Serialize};

use crate::dense::mostly_read;
use crate::family::Members;
use crate::reading::Reading;
use crate::sample::{SAMPLED_TASKS, run_enough};
use crate::{Family, Hop};

/// The version of a [`Request`]'s encoding. A node refuses any other, and is then asked for whole blocks.
///
/// Raise it only when the bytes of an existing task, family or hop change. A new kind goes at the end of its
/// enum, and costs whole blocks only of the logs that are asked it. A task that reads other pages raises only
/// [`CHECKER`], and costs only the blocks of those pages. Releases up to 0.5.0 sent their `CHECKER` here.
/// tests/encoding.rs pins the bytes.
pub const QUERIES: u32 = 6;
/// A reply stops at the first page past this size, or up to three times that if the asker has much already.
/// The asker comes back for the rest.
pub const MAX_REPLY_BYTES: usize = 4 << 20;
/// A request stops at the first level of causes past this many tasks.
pub const MAX_REQUEST_TASKS: usize = 100_000;
/// A request gets a core for so many tasks, but at most half of the machine's.
const TASKS_PER_CORE: usize = 512;
const MAX_CORES: usize = 16;
/// About how much a large reply adds to make its blocks whole.
const MAX_FILLED_BYTES: usize = 1 << 20;

/// The most families that one request is served.
pub(crate) const MAX_FAMILIES: usize = 4;
const TASKS_PER_FAMILY: usize = 2_048;
/// The most hops in one request or reply, and how many tasks are searched for them.
pub(crate) const MAX_HOPS: usize = 16;
const MAX_EXITS: usize = 64;
const MAX_GUESSED_TASKS: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// The sealed head of the log to read.
    pub head: Signed<Head>,
    pub frame: Frame,
    pub tasks: Vec<Task>,
    /// Families of messages to send the steps of, in case they are needed.
    pub families: Vec<Family>,
    /// Sends of this log, likewise.
    pub hops: Vec<Hop>,
    /// Pages that the asker has, in order.
    #[serde(with = "crate::have")]
    pub have: Vec<PageId>,
    /// The asker's [`QUERIES`], or 0 if every release encodes and reads these tasks alike.
    pub queries: u32,
    /// Whether it is part of a huge question, and so should give way to other work.
    pub can_wait: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reply {
    pub pages: Parcel,
    /// The owner signs for what it serves, so that a rewritten page convicts it.
    pub served: Option<Signed<Served>>,
    /// The node's [`CHECKER`], unless the request's `queries` is 0. Another than the asker's may have picked
    /// too few pages.
    pub checker: Option<u32>,
    /// Added by an owner whose store found one of the pages damaged.
    pub damaged: Option<Signed<Damaged>>,
    /// Where the walk is likely to go next.
    pub hops: Vec<Hop>,
}

impl Request {
    /// Whether its tasks mean here what they mean to the asker. If not, the asker takes whole blocks.
    pub fn is_understood(&self) -> bool {
        [0, QUERIES].contains(&self.queries)
    }

    /// About how many tasks it takes to serve.
    pub fn work(&self) -> usize {
        let hops = self.hops.iter().map(Hop::work).sum::<usize>();
        size(&self.tasks) + TASKS_PER_FAMILY * self.families.len() + hops
    }
}

/// The pages that the request's tasks read, and those of all that they lead to in the same log.
pub fn serve(cluster: &Cluster, signer: &Signer, pages: &dyn Pages, request: &Request) -> Reply {
    serve_until(cluster, signer, pages, request, &|_| false)
}

/// Like [`serve`], but stops reading once `is_enough` says so, given the bytes that it has to send.
pub fn serve_until(
    cluster: &Cluster,
    signer: &Signer,
    pages: &dyn Pages,
    request: &Request,
    is_enough: &(dyn Fn(usize) -> bool + Sync),
) -> Reply {
    let Request { head, frame, tasks, families, hops, have, .. } = request;
    let reading = Reading::new(pages, have, is_enough);
    let (pages, sent) = (reading.aside(), reading.sent());
    let view = || View::new(cluster, head, &sent);
    let mut tasks = tasks.clone();
    for family in families.iter().take(MAX_FAMILIES) {
        let queries = Members::read(&view(), family).map(|members| members.queries);
        tasks.extend(queries.into_iter().flatten().map(Task::Query));
    }
    // What is read only to make guesses is not sent.
    let aside = View::new(cluster, head, &pages);
    tasks.truncate(MAX_REQUEST_TASKS);
    // Another branch has other pages under the same ids, and to sign for those would be a lie.
    let signs = signer.node == head.signer && tasks.iter().all(|it| it.stays_in(&aside.log));
    // In any other order, a long job's confirmations push one another's pages out of the cache.
    tasks.sort_by_key(window_end);
    // Confirmations come last, so no later task needs more of their blocks.
    let is_dense = size(tasks.iter().filter(|it| !it.only_confirms())) >= SAMPLED_TASKS;
    let mut exits = Vec::new();
    let rehearse = |tasks| exits.extend(frame.rehearse(view(), tasks, MAX_REQUEST_TASKS));
    on_cores(size(&tasks) / TASKS_PER_CORE, || run_enough(tasks, || reading.bytes(), rehearse));
    let exits = exits.iter().take(MAX_EXITS).flat_map(|task| Hop::after(&aside, frame, task));
    let next_hops = exits.flatten().take(MAX_HOPS).collect();
    // A guess leads to no further ones, or wrong ones would multiply.
    let guessed = hops.iter().take(MAX_HOPS).flat_map(|hop| hop.tasks(&aside, frame)).flatten();
    frame.rehearse(view(), guessed.collect(), MAX_GUESSED_TASKS);
    if is_dense {
        let sent = reading.ids_to_send();
        let (view, most) = (view(), reading.bytes() + MAX_FILLED_BYTES);
        let blocks = mostly_read(have.iter().copied().chain(sent));
        blocks.take_while(|_| reading.bytes() < most).for_each(|it| _ = view.log.visit_block(it));
    }

    let mut pages = reading.parcel();
    let listed = Vec::from_iter(pages.hashed().map(|page| (page.id, page.hash)));
    let checker = (request.queries == QUERIES).then_some(CHECKER);
    if checker.is_none() {
        pages.forget_hashes();
    }
    let mut reply = Reply { pages, checker, hops: next_hops, ..Reply::default() };
    if signs && !listed.is_empty() {
        reply.served = Some(signer.sign(Served::of(head.body.root, &listed)));
    }
    reply
}

fn size<'a>(tasks: impl IntoIterator<Item = &'a Task>) -> usize {
    tasks.into_iter().map(Task::size).sum()
}

/// Gives the parallel loops of `work` up to so many cores, at its caller's priority. A job's coordinator has
/// a third of a large answer, and all other logs would wait for it.
fn on_cores(wanted: usize, work: impl FnOnce() + Send) {
    static HALF: LazyLock<usize> =
        LazyLock::new(|| available_parallelism().map_or(1, |it| it.get() / 2));
    let cores = wanted.min(MAX_CORES).min(*HALF);
    let pool = || ThreadPoolBuilder::new().num_threads(cores).build().ok();
    match (cores > 1 && cores > rayon::current_num_threads()).then(pool).flatten() {
        Some(pool) => pool.install(work),
        None => work(),
    }
}

fn window_end(task: &Task) -> Option<Time> {
    match task {
        Task::Query(LogQuery::Told(sends) | LogQuery::ToldSince { sends, .. }) => {
            Some(sends.window.to)
        }
        Task::Query(LogQuery::ToldInSession(asked)) => Some(asked.window.to),
        Task::Query(LogQuery::Sent { time, .. }) => Some(*time),
        _ => None,
    }
}
