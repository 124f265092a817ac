//! Getting a job's pages from nodes. An offline check runs none of this.

use foldhash::HashSet;
use inquest_log::PageId;
use inquest_roster::{Hash, NodeId};

use super::Job;
use crate::serve::{MAX_REPLY_BYTES, MAX_REQUEST_TASKS};
use crate::word::Listener;
use crate::{Evidence, Reply, Request, Served, Verdict, Walk};

/// How often [`Walk::run`] asks a source that keeps giving a little.
const MAX_PARTIAL_REPLIES: usize = 16;

/// How far a reply went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// As far as a correct node's would.
    Full,
    /// As far, but with so much junk that other sources are cheaper.
    Padded,
    /// Some way: worth asking again, but after the other sources.
    Partial,
    None,
}

impl Job {
    /// Who may have the log, the likeliest first. The holders are only the owner's word, so the
    /// roster's first choices are tried as well.
    pub fn sources(&self) -> Vec<NodeId> {
        let line = self.cluster.rosters().duties().witness_line(self.node());
        let named = std::iter::once(self.node()).chain(self.holders.iter().copied());
        itertools::Itertools::unique(named.chain(line.take(3 * inquest_roster::COPIES))).collect()
    }

    /// How many pages it has been sent.
    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    pub fn request(&self, source: NodeId) -> Request {
        let tasks = self.pending.iter().take(MAX_REQUEST_TASKS).cloned().collect();
        let have = self.pages.known_to(source);
        Request {
            head: self.head.clone(),
            frame: self.frame,
            tasks,
            have,
            takes_word: self.takes_word,
            can_wait: false,
        }
    }

    /// Takes a reply, which moved `bytes` in all.
    pub fn accept(&mut self, source: NodeId, reply: &Reply, bytes: usize) -> Progress {
        self.heard.expects_word = false;
        self.round_trips += 1;
        self.bytes += bytes as u64;
        let (used, finished) = (self.pages.used_bytes(), self.found.len());
        let listed = self.pages.add(source, &reply.pages);
        let heard = reply.word.as_ref().is_some_and(|word| self.hear(word));
        self.run_pending();
        if source == self.node() && self.evidence.is_none() {
            self.evidence = self.evidence_in(reply, &listed);
        }
        let is_padded = self.is_done() && self.pages.tidy(source);
        let (used, finished) = (self.pages.used_bytes() - used, self.found.len() - finished);
        let sent: usize = reply.pages.iter().map(|page| page.bytes.len()).sum();
        if is_padded {
            Progress::Padded
        } else if self.is_done() || used > MAX_REPLY_BYTES / 4 || finished > MAX_REQUEST_TASKS / 4 {
            Progress::Full
        } else if used > 0
            || (heard && finished > 0)
            || (sent > MAX_REPLY_BYTES && !listed.is_empty())
        {
            Progress::Partial
        } else if source != self.node() && !self.heard.words.is_empty() {
            self.forget_words();
            Progress::Partial
        } else {
            self.pages.forget_unused(source);
            Progress::None
        }
    }

    /// Leaves all that cannot be read from the pages at hand as a gap, now and later in this walk.
    pub fn give_up(&mut self, reason: String) {
        self.unheard = Some(reason);
        // A page that another walk brings later would be in the proof, and fill this gap offline.
        self.pages.leave_cache();
        self.work();
    }

    /// A false word can lead to pages that no witness sees a need for. So start over without any.
    fn forget_words(&mut self) {
        (self.heard, self.takes_word, self.counted) = (Listener::default(), false, 0);
        self.pending.extend(self.found.drain().map(|(task, _)| task));
        self.run_pending();
    }

    fn evidence_in(&self, reply: &Reply, listed: &[(PageId, Hash)]) -> Option<Evidence> {
        let admitted = reply.damaged.clone().map(Evidence::Damage);
        let served = reply.served.as_ref().filter(|_| !self.lacking.is_empty());
        let served = served.filter(|signed| signed.body == Served::of(self.head.body.root, listed));
        let rewritten = served.and_then(|served| {
            let ids: HashSet<_> = listed.iter().map(|(id, _)| *id).collect();
            let wrong = self.lacking.iter().find(|page| ids.contains(&page.id))?;
            Evidence::false_reply(&self.head, served, listed, &self.pages, wrong)
        });
        let mut candidates = rewritten.into_iter().chain(admitted);
        candidates.find(|evidence| evidence.verify(&self.cluster).is_ok())
    }
}

impl Walk {
    /// Drives the walk one request at a time. `call` gives a source's reply, if it has one.
    pub fn run(&mut self, mut call: impl FnMut(NodeId, &Request) -> Option<Reply>) -> Verdict {
        self.drive(|jobs| {
            for job in jobs {
                job.work();
                for source in job.sources() {
                    let mut partial = 0;
                    while !job.is_done() && partial < MAX_PARTIAL_REPLIES {
                        let Some(reply) = call(source, &job.request(source)) else { break };
                        let bytes = reply.pages.iter().map(|page| page.bytes.len()).sum();
                        match job.accept(source, &reply, bytes) {
                            Progress::Full | Progress::Padded => {}
                            Progress::Partial => partial += 1,
                            Progress::None => break,
                        }
                    }
                }
                if !job.is_done() {
                    job.give_up("neither it nor its witnesses served its log".to_owned());
                }
            }
        })
    }
}
