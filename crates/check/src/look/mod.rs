//! What can be asked of one log.
//!
//! A [`Look`] is a pure function of a sealed log. The node that serves it runs it to learn which
//! pages to send, and the checker runs it again on those pages, so nothing here is taken on trust.

mod absence;
mod changes;
mod effects;
mod kin;
mod receipt;
mod scrutiny;
mod sent;
mod source;
mod state;
mod step;
mod told;
mod trigger;

use std::sync::Arc;

use foldhash::HashSet;
use inquest_log::{Cursor, Key, Message, Read, Unread};
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::Pattern;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub(crate) use absence::{Absence, Hindrance};
pub(crate) use changes::{Changed, Changes};
pub(crate) use effects::Effects;
pub use kin::Family;
pub(crate) use receipt::Receipt;
pub(crate) use scrutiny::{Heard, Scrutinised};
pub(crate) use sent::Sent;
pub use source::Received;
pub(crate) use source::Source;
pub(crate) use state::State;
pub(crate) use step::Step;
pub use told::{Told, Window};

use crate::{Certified, ChangeKind, Claim, Cluster, Evidence, Remark, Scope, Topic, View};

/// Fewer tasks than this are not worth spreading over cores.
const PARALLEL_TASKS: usize = 512;
/// How long after a window an appearance still counts as late.
const LATE_MS: u64 = 600_000;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Look {
    /// A record, checked against its causes and the node's state.
    Step { position: Position, rigour: Rigour },
    /// The time of a record, unless it is older than `kept_from`.
    Dated { position: Position, kept_from: Time },
    /// The longest prefix that covers the address in a pattern.
    Resolve(Box<Pattern>),
    /// The latest `limit` changes in the window.
    Changes { pattern: Box<Pattern>, kind: Option<ChangeKind>, limit: u16 },
    /// What stood at the end of the window.
    State(Box<Pattern>, Rigour),
    /// What kept a tuple from appearing during the window.
    Absence(Box<Pattern>),
    /// What a peer can have believed of this node's sends. If it rests on one, that is proven.
    Told { window: Box<Window>, proven: bool },
    /// The sends that a peer at `cursor` must believe, and whether there were more by `time`.
    Sent { pattern: Box<Pattern>, cursor: Option<Cursor>, time: Time },
    /// The last send or withdrawal of a key that `cursor` covers, within the lookback or else
    /// `since` a position.
    LastSent { key: Box<Key>, cursor: Cursor, since: Option<Position> },
    /// The signed batch in which a receive came.
    Batch { position: Position },
    /// The signed batch that settles a disagreement about the belief `key`, given the sender's
    /// last word on it.
    Settle { key: Box<Key>, before: Position, cursor: Cursor, sent_at: Option<Position> },
    /// The record that last took a match away, unless there has been one since.
    Removal(Box<Pattern>),
    /// The first appearance after the window.
    Later(Box<Pattern>),
    /// Messages that a deep walk is likely to reach.
    Kin(Box<Family>),
    /// The records that cite one.
    Effects { position: Position },
    /// The sends that stood at some time in the window.
    Sends,
    /// Where a message sent at `time` was received.
    Arrival { message: Box<Message>, time: Time },
    /// How far the node had logged the messages of `peer`.
    Reached { peer: NodeId, before: Position },
    /// The roster version that the node was under.
    Version(Time),
    /// The record that a receive names as its send.
    Source(Box<Received>),
    /// The messages that that send goes back to. Only for prefetching.
    Trail(Box<Received>),
}

/// How a node's beliefs are held against their senders. Either way the causes are proven.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Rigour {
    /// By each end's word. This can only pass a step, or call for the other way.
    Quick,
    /// By both logs, at the commitment that the node held. This can convict.
    Thorough,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Task {
    Look(Look),
    Prove(Box<Claim>),
    /// Proves the flaw in the log that this look runs into, by the one lookup that fails.
    Expose(Box<Look>),
}

#[derive(Debug)]
pub(crate) enum Finding {
    Step(Step),
    Dated(Option<Time>),
    Reached(Option<Cursor>),
    Resolved((Pattern, Option<Time>)),
    Removal(absence::Removal),
    Changes(Box<Changes>),
    State(Box<State>),
    Absence(Box<Absence>),
    Told(Told),
    Sent(Sent),
    Position(Option<Position>),
    Receipt(Box<Receipt>),
    Later(Option<Box<Changed>>),
    Kin(kin::Kin),
    Version(u32),
    Source(Source),
    Trail(Vec<Received>),
    Effects(Effects),
    Proof(Option<Box<Evidence>>),
}

/// What every look of one question shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    pub scope: Scope,
    /// Whether the walk goes from causes to effects.
    pub forward: bool,
}

pub(crate) type Found = Result<Arc<Finding>, Unread>;

impl Frame {
    /// Sets where the view's standing causes end.
    pub(crate) fn focus(&self, view: &mut View) -> Read<()> {
        let (cutoff, head) = (self.scope.cutoff(), &view.head.body);
        view.floor = if head.closed < cutoff {
            head.end
        } else if view.log.loss_before(self.scope.from)?.is_some_and(|loss| cutoff <= loss) {
            // The cutoff is in a part that nobody has, which must not hide what came after.
            0
        } else {
            view.position_after(cutoff)?
        };
        Ok(())
    }

    /// Runs `tasks` and then, level by level, what they lead to in the same log, leaving out all
    /// that is in `seen`. `report` takes each result and says whether to go on.
    pub(crate) fn explore(
        &self,
        view: &View,
        mut tasks: Vec<Task>,
        seen: &mut HashSet<Task>,
        mut report: impl FnMut(Task, Found, &[(NodeId, Look)]) -> bool,
    ) -> Vec<Task> {
        let run = |view: &View, task: &Task| {
            let found = task.run(view, self).map(Arc::new);
            let leads = found.as_ref().map(|finding| finding.leads(task, view, self));
            (found.clone(), leads.unwrap_or_default())
        };
        let mut go_on = true;
        while go_on && !tasks.is_empty() {
            let results: Vec<_> = if tasks.len() < PARALLEL_TASKS {
                tasks.iter().map(|task| run(view, task)).collect()
            } else {
                // Threads that shared one view would queue for its memory of blocks.
                let share = tasks.par_iter().with_min_len(PARALLEL_TASKS / 2);
                share.map_init(|| view.afresh(), |view, task| run(view, task)).collect()
            };
            for (task, (found, leads)) in std::mem::take(&mut tasks).into_iter().zip(results) {
                go_on &= report(task, found, &leads);
                let local = leads.into_iter().filter(|(node, _)| *node == view.node());
                tasks.extend(
                    local.map(|(_, look)| Task::Look(look)).filter(|t| seen.insert(t.clone())),
                );
            }
        }
        tasks
    }
}

impl Task {
    /// Whether it reads causes, and so needs [`Frame::focus`].
    pub(crate) fn needs_focus(&self) -> bool {
        !matches!(self, Self::Look(Look::Told { .. } | Look::Reached { .. }) | Self::Expose(_))
    }

    fn is_second_look(&self) -> bool {
        matches!(
            self,
            Self::Look(
                Look::Step { rigour: Rigour::Thorough, .. } | Look::State(_, Rigour::Thorough)
            )
        )
    }

    fn run(&self, view: &View, frame: &Frame) -> Read<Finding> {
        match self {
            Self::Look(look) => look.run(view, frame),
            Self::Prove(claim) => {
                let evidence = Evidence::prove_in(view, (**claim).clone());
                Ok(Finding::Proof(evidence?.map(Box::new)))
            }
            Self::Expose(look) => {
                let mut view = View::new(view.cluster, view.head, view.pages);
                let outcome = frame.focus(&mut view).and_then(|()| look.run(&view, frame));
                match view.log.flaw().cloned() {
                    Some(lookup) => {
                        Self::Prove(Box::new(Claim::Malformed(lookup))).run(&view, frame)
                    }
                    None => outcome.map(|_| Finding::Proof(None)),
                }
            }
        }
    }
}

impl Look {
    pub(crate) fn step(position: Position) -> Self {
        Self::Step { position, rigour: Rigour::Quick }
    }

    pub(crate) fn dated(position: Position, cluster: &Cluster, seal: &Certified) -> Self {
        let kept_from = seal.time().minus_ms(cluster.roster().timing.retention_ms);
        Self::Dated { position, kept_from }
    }

    pub(crate) fn state(pattern: &Pattern) -> Self {
        Self::State(Box::new(pattern.clone()), Rigour::Quick)
    }

    pub(crate) fn run(&self, view: &View, frame: &Frame) -> Read<Finding> {
        let scope = &frame.scope;
        Ok(match self {
            Self::Step { position, rigour } => {
                Finding::Step(Step::read(view, frame, *position, *rigour)?)
            }
            Self::Dated { position, kept_from } => {
                Finding::Dated(dated(view, *position, *kept_from)?)
            }
            Self::Resolve(pattern) => Finding::Resolved(changes::resolve(view, scope, pattern)?),
            Self::Changes { pattern, kind, limit } => {
                Finding::Changes(Box::new(Changes::read(view, scope, pattern, *kind, *limit)?))
            }
            Self::State(pattern, rigour) => {
                Finding::State(Box::new(State::read(view, scope, pattern, *rigour)?))
            }
            Self::Told { window, proven: true } => Finding::Told(Told::read(view, window)?),
            Self::Told { window, proven: false } => {
                match view.remark(Topic::Told((**window).clone()))? {
                    Remark::Told(told) => Finding::Told(told),
                    Remark::Beliefs(_) => Finding::Position(None),
                }
            }
            Self::Absence(pattern) => {
                Finding::Absence(Box::new(Absence::read(view, scope, pattern)?))
            }
            Self::Sent { pattern, cursor, time } => {
                Finding::Sent(Sent::read(view, pattern, *cursor, *time)?)
            }
            Self::LastSent { key, cursor, since } => {
                // A session can be older than the logs that are kept.
                let recent = cursor.session.max(since.unwrap_or(view.floor).min(cursor.until));
                let last = match view.log.version(key, cursor.until)? {
                    Some(live) if live.position >= cursor.session => Some(live),
                    _ => view.log.last_change(key, cursor.until, recent)?,
                };
                Finding::Position(last.map(|version| version.position))
            }
            Self::Batch { position } => Finding::Receipt(Box::new(Receipt::of(view, *position)?)),
            Self::Settle { key, before, cursor, sent_at } => {
                Finding::Receipt(Box::new(Receipt::settle(view, key, *before, *cursor, *sent_at)?))
            }
            Self::Removal(pattern) => Finding::Removal(absence::removal(view, scope, pattern)?),
            Self::Later(pattern) => {
                let later = changes::first_after(
                    view,
                    pattern,
                    scope.to,
                    LATE_MS,
                    Some(ChangeKind::Appear),
                )?;
                Finding::Later(later.map(Box::new))
            }
            Self::Reached { peer, before } => {
                Finding::Reached(view.link(*peer, *before)?.map(|link| link.cursor))
            }
            Self::Version(time) => Finding::Version(sent::version_by(view, *time, *time)?),
            Self::Source(received) => Finding::Source(Source::read(view, received)?),
            Self::Trail(received) => Finding::Trail(source::trail(view, received)?),
            Self::Kin(family) => Finding::Kin(kin::Kin::read(view, family)?),
            Self::Effects { position } => Finding::Effects(Effects::of(view, scope, *position)?),
            Self::Sends => Finding::Effects(Effects::sends(view, scope)?),
            Self::Arrival { message, time } => {
                Finding::Position(effects::arrival(view, scope, message, *time)?)
            }
        })
    }
}

impl Finding {
    /// The looks that the verdict is likely to need next. They only save round trips: the verdict
    /// asks for whatever else it needs, and ignores the rest.
    fn leads(&self, task: &Task, view: &View, frame: &Frame) -> Vec<(NodeId, Look)> {
        let node = view.node();
        let step = |position| (node, Look::step(position));
        match self {
            // The quick look had the same leads, and the verdict knows which peers it left open.
            _ if task.is_second_look() => Vec::new(),
            Self::Step(found) => found.leads(node, frame),
            Self::Changes(changes) => Vec::from_iter(changes.lead.map(step)),
            Self::State(state) => {
                let upstream = state.upstream.iter().map(|(peer, sent)| (*peer, Look::state(sent)));
                state.checked.leads(node).chain(upstream).collect()
            }
            Self::Absence(absence) => absence.leads(view),
            Self::Effects(effects) => effects.records.iter().copied().map(step).collect(),
            Self::Removal(removal) => Vec::from_iter(removal.position.map(step)),
            Self::Position(Some(position)) => vec![step(*position)],
            Self::Told(told) => match task {
                Task::Look(Look::Told { window, .. }) => Vec::from_iter(told.lead(node, window)),
                _ => Vec::new(),
            },
            Self::Source(Source { is_the_send: true, .. }) => match task {
                Task::Look(Look::Source(received)) => vec![step(received.message.sent_at)],
                _ => Vec::new(),
            },
            Self::Trail(behind) => {
                behind.iter().map(|from| Received::source(node, from.message.clone())).collect()
            }
            Self::Kin(kin) => kin.leads(node),
            _ => Vec::new(),
        }
    }
}

/// Does not read a record that is past retention, since its block may be gone.
fn dated(view: &View, position: Position, kept_from: Time) -> Read<Option<Time>> {
    let closed = view.head.body.closed;
    let lost_since = view.log.loss_before(closed)?.is_some_and(|loss| kept_from <= loss);
    if !lost_since && position < view.position_after(kept_from.min(closed))? {
        return Ok(None);
    }
    Ok(Some(view.log.record(position)?.time))
}

/// The first of `claims` that holds.
fn first_that_holds(view: &View, claims: impl IntoIterator<Item = Claim>) -> Read<Option<Claim>> {
    for claim in claims {
        if claim.holds(view)? {
            return Ok(Some(claim));
        }
    }
    Ok(None)
}
