//! The pages of one log, fetched block by block from whoever holds a true copy.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inquest_check::{Evidence, Frame, LogQuery, Row, Scope, Task};
use inquest_log::{Head, Log, Page, PageRef, PageSet, Pages, Read, Touched, Unread};
use inquest_net::{Client, Request, Response};
use inquest_roster::{NodeId, Signed};
use parking_lot::Mutex;
use tokio::runtime::Handle;

const PATIENCE: Duration = Duration::from_secs(3);
/// A source that takes longer loses its turn, or one that drips could drag an audit out for minutes.
const SLOW: Duration = Duration::from_millis(150);
/// The most packed bytes that stay in memory. Unpacked pages take several times as much.
const MAX_KEPT_BYTES: usize = 64 << 20;
const READ_AHEAD_BLOCKS: u64 = 64;

/// Blocks its thread while it fetches, so it must not be used on one of the runtime's.
pub(super) struct Remote {
    client: Client,
    runtime: Handle,
    owner: NodeId,
    max_kept_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The owner and its witnesses. One that fails goes to the back.
    sources: VecDeque<NodeId>,
    blocks: BTreeMap<u64, (NodeId, PageSet)>,
    /// Oldest first, with their sizes.
    kept: VecDeque<(u64, usize)>,
    kept_bytes: usize,
    /// A page for which the owner served something else.
    rewritten: Option<PageRef>,
}

impl Remote {
    pub fn new(client: Client, row: &Row) -> Self {
        let owner = row.head.signer;
        let sources = [owner].into_iter().chain(row.holders.iter().copied()).collect();
        let state = Mutex::new(State { sources, ..State::default() });
        Self { client, runtime: Handle::current(), owner, max_kept_bytes: MAX_KEPT_BYTES, state }
    }

    /// One of so many that fetch side by side.
    pub fn share(&self, shares: usize) -> Self {
        let (client, runtime) = (self.client.clone(), self.runtime.clone());
        let state =
            Mutex::new(State { sources: self.state.lock().sources.clone(), ..State::default() });
        Self { client, runtime, owner: self.owner, max_kept_bytes: MAX_KEPT_BYTES / shares, state }
    }

    /// Fetches the first few of these blocks in one call, unless the very first is at hand.
    pub fn read_ahead(&self, blocks: Range<u64>) {
        let state = &mut *self.state.lock();
        if !state.blocks.contains_key(&blocks.start) {
            self.fetch(state, blocks.start..blocks.end.min(blocks.start + READ_AHEAD_BLOCKS));
        }
    }

    /// Whole blocks come unsigned. If the owner served a false one, this asks it a question about
    /// that block, whose reply it signs.
    pub fn false_reply(&self, head: &Signed<Head>, scope: Scope) -> Option<Evidence> {
        let wrong = self.state.lock().rewritten?;
        let truth = Touched::new(self);
        Log::new(&head.body, &truth).visit_block(wrong.id.block).ok()?;
        // The false page may be a bundle, whose pieces are served one by one. So ask for them all.
        let ids = truth.pages().into_iter().map(|page| page.id());
        let have = ids.filter(|id| id.stored() != wrong.id.stored()).collect();
        let tasks = vec![Task::Query(LogQuery::Block(wrong.id.block))];
        let frame = Frame { scope, follow: inquest_check::Follow::Causes };
        let request = inquest_find::Request {
            head: head.clone(),
            frame,
            tasks,
            families: Vec::new(),
            hops: Vec::new(),
            have,
            queries: 0,
            can_wait: true,
        };
        let Response::Read(reply) = self.call(self.owner, &Request::Read(request.into()))? else {
            return None;
        };
        let pages = reply.pages.iter().filter_map(|packed| Page::unpack(packed).ok());
        let listed: Vec<_> = pages.map(|page| (page.id(), page.hash())).collect();
        let served: BTreeMap<_, _> = listed.iter().copied().collect();
        let is_rewritten = |true_page: &PageRef| {
            served.get(&true_page.id).is_some_and(|hash| *hash != true_page.hash)
        };
        let wrong = truth.pages().iter().map(|page| page.reference()).find(is_rewritten)?;
        Evidence::false_reply(head, reply.served.as_ref()?, &listed, &truth.to_set(), &wrong)
    }

    /// From the first source, which goes to the back if it is slow or has nothing.
    fn fetch(&self, state: &mut State, Range { start: from, end: until }: Range<u64>) -> bool {
        let (source, asked) = (state.sources[0], Instant::now());
        let blocks = match self.call(source, &Request::Blocks { owner: self.owner, from, until }) {
            Some(Response::Blocks(blocks)) if !blocks.is_empty() => blocks,
            _ => {
                state.sources.rotate_left(1);
                return false;
            }
        };
        state.sources.rotate_left(usize::from(asked.elapsed() > SLOW));
        while state.kept_bytes > self.max_kept_bytes
            && let Some((oldest, bytes)) = state.kept.pop_front()
        {
            state.blocks.remove(&oldest);
            state.kept_bytes -= bytes;
        }
        for (number, pages) in (from..until).zip(blocks) {
            let pages = PageSet::from_iter(pages);
            state.kept.push_back((number, pages.packed_bytes()));
            state.kept_bytes += pages.packed_bytes();
            state.blocks.insert(number, (source, pages));
        }
        true
    }

    fn call(&self, node: NodeId, request: &Request) -> Option<Response> {
        let call = async { tokio::time::timeout(PATIENCE, self.client.call(node, request)).await };
        self.runtime.block_on(call).ok()?.ok()
    }
}

impl Pages for Remote {
    fn page(&self, reference: &PageRef) -> Read<Arc<Page>> {
        let (state, number) = (&mut *self.state.lock(), reference.id.block);
        for turns_left in (0..=state.sources.len()).rev() {
            if let Some((source, pages)) = state.blocks.get(&number) {
                match pages.page(reference) {
                    Ok(page) => return Ok(page),
                    Err(Unread::Wrong(_)) if *source == self.owner => {
                        state.rewritten.get_or_insert(*reference);
                    }
                    Err(_) => {}
                }
                state.sources.rotate_left(usize::from(state.sources[0] == *source));
                state.blocks.remove(&number);
            }
            if turns_left > 0 {
                self.fetch(state, number..number + 1);
            }
        }
        Err(Unread::Missing(*reference))
    }
}
