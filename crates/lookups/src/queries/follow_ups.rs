//! The queries that a replay leads to: at its own node, and at the senders of its beliefs.

use std::collections::BTreeMap;

use inquest_log::{Cursor, Key, Message, Read};
use inquest_roster::{NodeId, Time};
use inquest_rules::Pattern;
use inquest_sealed::rule::{Beliefs, Moment, Replay, Session, Told, UNCHANGED_MS, acked_by};
use inquest_sealed::{InSession, Link, Sends, View, Window};

use super::Finding;
use crate::LogQuery;

pub trait AccountQueries {
    /// What to ask the peer, given the node's sessions at both ends of the span.
    fn question(&self, sessions: [&Session; 2]) -> LogQuery;

    /// What to ask the node about a moment that is in doubt.
    fn session_at(&self, moment: Moment) -> LogQuery;

    /// What to ask the peer about it, given the cursor and date of the commitment `held`.
    fn sent_by(&self, moment: Moment, held: Option<(Cursor, Time)>) -> LogQuery;

    /// All that is asked of both logs if the account is true.
    fn add_follow_ups(&self, next: &mut Vec<(NodeId, LogQuery)>);

    /// The moments that are in doubt whatever the peer has logged: both ends, and both sides of each reset.
    fn around_resets(&self) -> impl Iterator<Item = Moment>;

    /// What it will take to settle the beliefs of a moment that are not what the peer `told` by a cursor.
    fn disputes(&self, told: &Told, at: Moment, cursor: Cursor) -> Vec<(NodeId, LogQuery)>;
}

pub trait ReplayQueries {
    /// What the verdict will ask next.
    fn follow_ups(&self, node: NodeId) -> Vec<(NodeId, LogQuery)>;

    /// The queries that check the older conditions of its steps.
    fn conditions(&self) -> impl Iterator<Item = LogQuery>;
}

impl AccountQueries for Beliefs {
    fn question(&self, [first, last]: [&Session; 2]) -> LogQuery {
        let (keys, [from, to]) = (self.keys.mirrored(self.node), self.span.map(|it| it.time));
        let window = Window { keys, from, to };
        if let Some((first, last)) = first.plain(from).zip(last.plain(to))
            && first.cursor.session == last.cursor.session
            && first.commitment.incarnation == last.commitment.incarnation
        {
            let (held, signer) = ([first.held(), last.held()], last.commitment.incarnation);
            return LogQuery::ToldInSession(Box::new(InSession { window, held, signer }));
        }
        let sends = Box::new(Sends { window, acked_by: acked_by(to) });
        let since_start = |Cursor { session, .. }| {
            first.cursor().filter(|it| it.session == session).map_or(session, |it| it.until)
        };
        let links = first.link.iter().chain(&last.link);
        match links.map(|link| since_start(link.cursor)).min() {
            Some(since) => LogQuery::ToldSince { sends, since },
            None => LogQuery::Told(sends),
        }
    }

    fn session_at(&self, Moment { before, time }: Moment) -> LogQuery {
        LogQuery::Session { peer: self.peer, before, time }
    }

    fn sent_by(&self, Moment { time, .. }: Moment, held: Option<(Cursor, Time)>) -> LogQuery {
        sent_by(self.keys.mirrored(self.node), held, time)
    }

    fn add_follow_ups(&self, next: &mut Vec<(NodeId, LogQuery)>) {
        let Some([first, last]) = &self.sessions else { return };
        let question = self.question([first, last]);
        if !matches!(question, LogQuery::ToldInSession(_)) {
            for (moment, session) in self.span.into_iter().zip([first, last]) {
                next.push((self.peer, self.sent_by(moment, session.link.as_ref().map(Link::held))));
                // A link that has run out is held against what it had brought.
                let idle = session.idle.as_ref().map(Link::held);
                let idle = idle.filter(|(_, signed)| moment.time.ms_since(*signed) <= UNCHANGED_MS);
                next.extend(idle.map(|held| (self.peer, self.sent_by(moment, Some(held)))));
            }
        }
        next.push((self.peer, question));
        let opener = self.changes().first().filter(|_| first.cursor().is_none());
        next.extend(opener.map(|it| (self.node, LogQuery::Batch { position: it.at.before })));
    }

    fn around_resets(&self) -> impl Iterator<Item = Moment> {
        let steps = self.changes().chunk_by(|one, next| one.step == next.step);
        let resets = steps.filter_map(|step| step.last().filter(|it| it.message.is_err()));
        let sides = resets
            .flat_map(|it| [it.step, it.at.before + 1].map(|before| Moment { before, ..it.at }));
        self.span.into_iter().chain(sides)
    }

    fn disputes(&self, told: &Told, at: Moment, cursor: Cursor) -> Vec<(NodeId, LogQuery)> {
        let later = told.later.iter().map(|it| &it.message);
        let sends = told.standing.iter().flatten().chain(later);
        let sends = sends.filter(|it| (cursor.session..cursor.until).contains(&it.sent_at));
        let last: BTreeMap<_, _> = sends.map(|it| (it.tuple.key(), it)).collect();
        let beliefs = self.at(at.before);
        let is_disputed = |send: &&Message| {
            let belief = beliefs.iter().find(|it| it.tuple.key() == send.tuple.key());
            belief != Some(send).filter(|it| it.present)
        };
        let is_unsent =
            |it: &&Message| told.standing.is_some() && !last.contains_key(it.tuple.key());
        let disputed = last.values().copied().find(is_disputed).map(|it| (it, Some(it.sent_at)));
        // A belief may also have outlived a withdrawal from before the span.
        let disputed = disputed.or_else(|| Some((beliefs.iter().copied().find(is_unsent)?, None)));
        let Some((message, sent_at)) = disputed else { return Vec::new() };
        let [key, sent] = [message.tuple.clone(), message.tuple.mirrored(self.node)];
        let [key, sent] = [key, sent].map(|it| Box::new(Key::from_slice(it.key())));
        let before = at.before;
        vec![
            (self.peer, LogQuery::LastSent { key: sent, cursor, since: None }),
            (self.node, LogQuery::Settle { key, before, cursor, sent_at }),
        ]
    }
}

impl ReplayQueries for Replay {
    fn follow_ups(&self, node: NodeId) -> Vec<(NodeId, LogQuery)> {
        let mut next = Vec::with_capacity(self.beliefs.len());
        self.beliefs.iter().for_each(|account| account.add_follow_ups(&mut next));
        next.extend(self.conditions().map(|query| (node, query)));
        next
    }

    fn conditions(&self) -> impl Iterator<Item = LogQuery> {
        let windows = self.steps.iter().flat_map(|step| &step.conditions);
        windows.map(|it| LogQuery::interval(&it.keys, it.from, it.to))
    }
}

/// With the sessions of its accounts.
pub(super) fn replay_finding(mut replay: Replay, view: &View) -> Read<Finding> {
    Beliefs::read_sessions(&mut replay.beliefs, view)?;
    Ok(Finding::Replay(Box::new(replay)))
}

/// What each end takes to settle, unless the log bears the session out.
pub(super) fn ends_of(asked: &InSession) -> [LogQuery; 2] {
    let (Window { keys, from, to }, [first, last]) = (&asked.window, asked.held);
    [(first, *from), (last, *to)].map(|(held, time)| sent_by(keys.clone(), Some(held), time))
}

/// The query for what a receiver must believe at one time.
fn sent_by(keys: Pattern, held: Option<(Cursor, Time)>, time: Time) -> LogQuery {
    LogQuery::Sent { keys: Box::new(keys), held, time, acked_by: acked_by(time) }
}
