//! Prefetching a chase, in which routers try ever longer dead paths after a withdrawal.
//!
//! The trail of its last change passes the same few nodes again and again, and nobody can tell which
//! of their messages comes next. So each node on a path that the walk has met is asked once for all
//! of its part. None of this is trusted, and a wrong guess only costs bytes.

use foldhash::HashMap;
use inquest_check::{Follow, LogCheck, LogQuery, Task, TrailQuery, View};
use inquest_log::{Key, Read};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Pattern, Program};

use crate::Hop;
use crate::path::path_of;

/// A walk that follows every cause is taken to be in a chase once it meets a path this long.
const CHASE_PATH: usize = 12;
/// So is the search for leads, once so many tries have sought further news behind liars.
const CHASE_SEARCHES: usize = 6;
/// How far a node's part reaches, before and after the message that led to it.
const BEFORE_MS: u64 = 10_000;
const AFTER_MS: u64 = 1_000;
/// Liars can name any path, so one walk asks for no more parts than this.
const MAX_PARTS: usize = 1_024;
/// The most sends, and the most receives, in one part.
const MAX_MESSAGES: usize = 2_048;
pub(crate) const TASKS_PER_PART: usize = 512;
/// Replays close together read the same pages, so this many of the sends stand for all.
const REPLAYED: usize = 48;

#[derive(Default)]
pub(crate) struct Chase {
    /// How far back each node has been asked.
    asked: HashMap<NodeId, Time>,
    parts: usize,
    /// How many tries have sought the news that reached a liar, and the latest news that the last of them sought.
    searches: usize,
    sought: Option<(Key, Time)>,
}

impl Chase {
    /// The nodes to ask, given the follow-ups of one job.
    pub fn guesses(
        &mut self,
        found: &[(NodeId, LogQuery)],
        check: &LogCheck,
    ) -> Vec<(NodeId, Hop)> {
        let mut guesses = Vec::new();
        if check.frame().follow != Follow::Causes {
            return guesses;
        }
        // A receive's follow-ups do not have its time, but those of its replay do.
        let time_of = |(_, query): &(NodeId, LogQuery)| match query {
            LogQuery::Told(sends) | LogQuery::ToldSince { sends, .. } => Some(sends.window.to),
            LogQuery::ToldInSession(asked) => Some(asked.window.to),
            _ => None,
        };
        let Some(time) = found.iter().filter_map(time_of).max() else { return guesses };
        for (_, query) in found {
            let LogQuery::Source(received) = query else { continue };
            let tuple = &received.message.tuple;
            let path = path_of(check.cluster().latest_program(), tuple).unwrap_or_default();
            if self.parts == 0 && path.len() < CHASE_PATH {
                continue;
            }
            for node in path {
                guesses.extend(self.ask(node, tuple.key(), time).map(|hop| (node, hop)));
            }
        }
        guesses
    }

    /// Takes what a try at the verdict lacks.
    pub fn note_search(&mut self, wanted: &[(NodeId, Task)], program: &Program) {
        let news = wanted.iter().filter_map(|(node, task)| match task.query()? {
            LogQuery::Trail(TrailQuery::Recent { pattern, time })
                if pattern.is_outgoing() && program.is_recursive(pattern.table()) =>
            {
                Some((Key::from_slice(pattern.mirrored(*node).exact_key()?), *time))
            }
            _ => None,
        });
        if let Some(latest) = news.max_by_key(|it| it.1) {
            self.searches += 1;
            self.sought = Some(latest);
        }
    }

    /// What to ask of a node whose log lacks a page, once the search for leads has turned out to be a chase.
    pub fn part_of(&mut self, node: NodeId) -> Option<Hop> {
        let (key, time) = self.sought.clone().filter(|_| self.searches >= CHASE_SEARCHES)?;
        self.ask(node, &key, time)
    }

    fn ask(&mut self, node: NodeId, key: &[u8], time: Time) -> Option<Hop> {
        (self.parts < MAX_PARTS && !self.covers(node, time)).then(|| {
            self.asked.insert(node, time.minus_ms(BEFORE_MS));
            self.parts += 1;
            Hop::in_chase(key, time)
        })
    }

    pub fn covers(&self, node: NodeId, time: Time) -> bool {
        self.asked.get(&node).is_some_and(|&since| since <= time)
    }
}

/// At a node: the queries that read its part in the chase of some messages, around a time.
pub(crate) fn part(view: &View, like: &Pattern, time: Time) -> Read<Vec<LogQuery>> {
    let position_by = |time: Time| view.position_after(time.min(view.head.body.closed));
    let span = position_by(time.minus_ms(BEFORE_MS))?..position_by(time.plus_ms(AFTER_MS))?;
    let keys = like.by_first_column();
    let receives = view.log.changes(keys.prefix(), span.clone(), MAX_MESSAGES)?.with_cut().0;
    let sends = view.log.changes(keys.outgoing().prefix(), span, MAX_MESSAGES)?.with_cut().0;
    let steps = receives.iter().chain(&sends).map(|message| LogQuery::step(message.position));
    let replayed = sends.iter().step_by(sends.len().div_ceil(REPLAYED).max(1));
    Ok(steps.chain(replayed.map(|send| LogQuery::Replay { position: send.position })).collect())
}
