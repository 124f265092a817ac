//! What can be asked of one log.
//!
//! A [`LogQuery`] is a pure function of a sealed log. The node that serves it runs it to learn which
//! pages to send, and the checker runs it again on those pages, so nothing here is taken on trust.

mod absence;
mod agenda;
mod away;
mod batches;
mod changes;
mod covering;
mod delivery;
mod effects;
mod follow_ups;
mod loss;
mod notes;
mod observed;
mod part;
mod receipt;
mod sent;
mod source;
mod state;
mod step;
mod task;
mod trail;

use std::sync::Arc;

use inquest_log::notes::NotesPage;
use inquest_log::{Commitment, Cursor, Key, Message, Read, Unread};
use inquest_roster::{Hash, Incarnation, NodeId, Position, Signed, Time};
use inquest_rules::Pattern;
pub(crate) use inquest_sealed::Follow;
use inquest_sealed::notes::{NotesQuery, Wanted, omits_receiver};
use inquest_sealed::rule::{InSession, Replay, Session, Told, is_quiet, last_reset};
use inquest_sealed::{
    ChangeKind, Claim, Evidence, Fault, LostSeal, LostSpan, Scope, Sends, View, Window,
};
use serde::{Deserialize, Serialize};

pub use absence::{
    Absence, Contest, Dropped, Fate, Holding, LastChange, Left, LoggedObstacle, Premises, Removal,
    SMALL_FLEET, Way, WhyNotFinding, WhyNotQuery, WhyNotStart, covering_inputs, floods, spreads,
};
pub(crate) use agenda::Agenda;
pub use agenda::Outcome;
pub use batches::Batches;
pub use changes::{Changed, Changes};
pub(crate) use effects::Effects;
pub use effects::{MAX_GROUNDS, is_appearance};
pub use follow_ups::{AccountQueries, ReplayQueries};
pub use loss::Loss;
pub use notes::NodeNotes;
pub use observed::{Observation, ObservedQuery, Seen, seen_between};
pub(crate) use part::BATCH_WORK;
pub use receipt::Receipt;
pub use sent::Sent;
pub use source::{Received, Source};
pub use state::State;
pub use step::Step;
pub use task::{Found, Frame, Task};
pub(crate) use task::{Leads, Reach};
pub use trail::{
    Awaited, Ban, Burst, Bursts, Course, Differed, Difference, FEW_VALUES, Flaw, Fold, Hold,
    HoldQuery, MAX_EARLIER, Missed, Occasion, Overdue, PAUSE_MS, Pace, Period, QUIET_MS, RACE_MS,
    SETTLED_MS, Side, Span, TrailFinding, TrailQuery, Transition, Trigger, Upgrades, Work,
    is_better, is_exclusion, rise,
};

/// How long after a window an appearance still counts as late.
const LATE_MS: u64 = 600_000;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LogQuery {
    /// A record, checked against what it cites.
    Step { position: Position },
    /// The same record, checked by running the rules across its step.
    Replay { position: Position },
    /// The index of some keys, checked by running the rules across a window.
    Interval(Box<Window>),
    /// The time of a record, unless it is older than `kept_from`.
    Dated { position: Position, kept_from: Time },
    /// The longest prefix that covers the address in a pattern.
    Resolve(Box<Pattern>),
    /// The latest `limit` changes in the window.
    Changes { pattern: Box<Pattern>, kind: Option<ChangeKind>, limit: u16 },
    /// What stood at the end of the window.
    State(Box<Pattern>),
    /// What kept a tuple from appearing during the window.
    Absence(Box<Pattern>),
    /// What the node sent a peer in a window, and what of that the peer acknowledged.
    Told(Box<Sends>),
    /// Another name for it, which keeps the later variants in their places.
    ProvenTold(Box<Sends>),
    /// Whether it had sent nobody anything under some keys.
    Quiet(Box<Window>),
    /// The sends that a peer must believe, given the cursor and date of the commitment that it
    /// `held`, and whether there were more by `time`.
    Sent { keys: Box<Pattern>, held: Option<(Cursor, Time)>, time: Time, acked_by: Time },
    /// The last send or withdrawal of a key that `cursor` covers, if it is recent or else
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
    /// The records that cite one.
    Effects { position: Position },
    /// The sends that stood at some time in the window.
    Sends,
    /// Where a message sent at `time` was received.
    Arrival { message: Box<Message>, time: Time },
    /// The signed batch in which the send just before `cursor` should have come.
    Missed { peer: NodeId, before: Position, cursor: Cursor },
    /// The commitment that the node held from `peer`.
    Session { peer: NodeId, before: Position, time: Time },
    /// The roster version that the node was under.
    Version(Time),
    /// The record that a receive names as its send.
    Source(Box<Received>),
    /// A part of a trail, or of what lies around it.
    Trail(TrailQuery),
    /// Where a why-not starts, or where else it looks.
    WhyNot(WhyNotQuery),
    /// Which prefixes of an address have to be checked across a window.
    Covering(Box<Window>),
    /// Which of the `longest` of them the node had sent anything for.
    SentCovering { window: Box<Window>, longest: u8 },
    /// From where the log up to `position` may differ from the one for which `signer` signed.
    Rewritten { position: Position, signer: Incarnation },
    /// What `peer` signed under `keys` in the node's batches, back to the peer's position `from`.
    Batches { peer: NodeId, keys: Box<Pattern>, before: Position, from: Position },
    /// As `Told`, and back to the position `since`, from which the peer was yet to receive.
    ToldSince { sends: Box<Sends>, since: Position },
    /// The signed batch that covers a send of `peer`, which is dated `time`.
    Delivery { peer: NodeId, sent_at: Position, time: Time },
    /// The last reset of the link from `peer` between two positions.
    LastReset { peer: NodeId, after: Position, before: Position },
    /// The messages from a peer that stood at some time in the window, up to the `end` of an excluded node's log.
    Heard { peer: NodeId, end: Option<Time> },
    /// As `Changes`, for a log that ends within the window.
    SealedChanges { pattern: Box<Pattern>, limit: u16 },
    /// The last record before a position, if a run that began after `since` logged it.
    Restarted { since: Time, before: Position },
    /// Whether the log had this root when it had this many blocks.
    Extends { blocks: u64, root: Hash },
    /// The first record that is dated `after` one time, and no later than another.
    FirstRecord { after: Time, until: Time },
    /// The time that the log skips over a lost seal.
    Skipped(LostSeal),
    /// The time that it may have logged twice, if the restored notaries had sealed it this far.
    Relogged(LostSeal, Time),
    /// Whether the log has no block that covers both times.
    Parted { since: Time, until: Time },
    /// The absences by which a commitment that is dated `committed` still counted at a moment.
    Away { before: Position, time: Time, committed: Time },
    /// The latest commitments that the node held from `peer`.
    LastWords { peer: NodeId, time: Time },
    /// The node's notes, as its records give them.
    Notes(Box<NotesQuery>),
    /// What a feed saw, by its own times.
    Observed(Box<ObservedQuery>),
    /// Records of one block, in order, checked by one replay.
    Cell(Box<[Position]>),
    /// The pages of its notes that a walk passes.
    NotePages(Box<Wanted>),
    /// As `Notes`, but from the log's own pages of notes wherever those tell.
    NotesAsWritten(Box<NotesQuery>),
    /// As `ToldSince`. If the log bears the session out, it also stands for `Sent` at both ends.
    ToldInSession(Box<InSession>),
    /// A record, and some of those of its log that it rests on.
    Grounds { position: Position },
    /// Whether the log's own pages of notes say that it sent one peer nothing in a table.
    QuietInNotes(Box<Window>),
    /// As `Absence`, on a path through a large fleet: with only the obstacles of the window's end, and going
    /// by what stood at an earlier time.
    Lacking(Box<Pattern>, Time),
    /// Finds nothing, and reads every page of the block with this number.
    Block(u64),
    /// What `Interval` proves from this log alone.
    OffenceIn(Box<Window>),
    /// What proves that the notes of a period are wrong about a position.
    Misnoted(Position, [Time; 2]),
    /// Finds nothing, unless the log admits a loss within the lookback.
    Loss,
    /// The receives of some keys in a window, or none if they are more than so many. It only prefetches.
    Receives(Box<Window>, u32),
}

#[derive(Debug)]
pub enum Finding {
    Observed(Box<Seen>),
    Step(Box<Step>),
    Dated(Option<Time>),
    Session(Session),
    Away(away::Away),
    LastWords(Vec<Signed<Commitment>>),
    Replay(Box<Replay>),
    Quiet(bool),
    Notes(Box<NodeNotes>),
    NotePages(Vec<Arc<NotesPage>>),
    Extends(bool),
    Skipped(Option<LostSpan>),
    Parted(bool),
    Resolved(Box<changes::Resolved>),
    Removal(absence::Removal),
    Changes(Box<Changes>),
    State(Box<State>),
    Absence(Box<Absence>),
    Told(Told),
    Sent(Sent),
    Position(Option<Position>),
    Receipt(Box<Receipt>),
    Later(Option<Box<Changed>>),
    /// That of the last block to close before the time, and that of the block which covers it,
    /// unless the log had yet to begin.
    Version(u32, Option<u32>),
    Rewritten(Option<Position>),
    Batches(Box<Batches>),
    /// Each with the position of its receive.
    Heard(Vec<(Position, Message)>),
    Source(Source),
    Effects(Effects),
    Grounds(Vec<inquest_log::Record>),
    Offence(Option<Box<Claim>>),
    Trail(TrailFinding),
    WhyNot(WhyNotFinding),
    Covering(Box<covering::Covering>),
    SentCovering(Vec<u8>),
    /// Evidence that has been checked, and what it proves.
    Proof(Option<Box<(Evidence, Fault)>>),
    /// In place of any other: what was asked for may lie in this span.
    Lost(Loss),
}

impl LogQuery {
    pub fn step(position: Position) -> Self {
        Self::Step { position }
    }

    /// Whether it only confirms a part of the trail, and so can wait until all of that is found.
    pub fn only_confirms(&self) -> bool {
        matches!(
            self,
            Self::Told(_)
                | Self::ToldSince { .. }
                | Self::ToldInSession(_)
                | Self::Sent { .. }
                | Self::Notes(_)
                | Self::NotesAsWritten(_)
                | Self::NotePages(_)
                | Self::Quiet(_)
                | Self::QuietInNotes(_)
                | Self::Block(_)
                | Self::SentCovering { .. }
        )
    }

    pub fn absence(pattern: &Pattern, stood: Option<Time>) -> Self {
        let pattern = Box::new(pattern.clone());
        match stood {
            Some(stood) => Self::Lacking(pattern, stood),
            None => Self::Absence(pattern),
        }
    }

    pub fn state(pattern: &Pattern) -> Self {
        Self::State(Box::new(pattern.clone()))
    }

    /// The query that checks a pattern's keys across a span. For an address it is the first of several.
    pub fn interval(pattern: &Pattern, from: Time, to: Time) -> Self {
        let window = Box::new(Window { keys: pattern.keys_only(), from, to });
        if window.keys.address() { Self::Covering(window) } else { Self::Interval(window) }
    }

    /// Whether its finding speaks for the whole window, and is of no use for a part of it.
    pub fn spans_the_window(&self) -> bool {
        matches!(
            self,
            Self::State(..)
                | Self::Absence(_)
                | Self::Lacking(..)
                | Self::WhyNot(
                    WhyNotQuery::WhyNotStart(_)
                        | WhyNotQuery::Prefixes(_)
                        | WhyNotQuery::Holding(_)
                        | WhyNotQuery::Went(_)
                        | WhyNotQuery::Ended(_)
                        | WhyNotQuery::Premises(_)
                        | WhyNotQuery::LinkedPremises(_)
                )
                | Self::Effects { .. }
                | Self::Sends
                | Self::Heard { .. }
        )
    }

    /// Whether it reads up to the end of the window, or as much of that as is sealed.
    pub fn reads_to_the_end(&self, scope: &Scope) -> bool {
        self.spans_the_window()
            || matches!(self, Self::Interval(it) | Self::Covering(it) if it.to >= scope.to)
            || matches!(
                self,
                Self::Resolve(_)
                    | Self::Changes { .. }
                    | Self::SealedChanges { .. }
                    | Self::Arrival { .. }
                    | Self::Trail(TrailQuery::Bursts(_))
            )
    }

    pub(crate) fn run(&self, view: &View, frame: &Frame) -> Read<Finding> {
        self.run_until(view, frame, view.head.body.closed)
    }

    /// As if the log were sealed only up to `closed`. Effects are followed as far as that, and the
    /// verdict lists the rest as a gap.
    fn run_until(&self, view: &View, frame: &Frame, closed: Time) -> Read<Finding> {
        let is_cut_before = |time| closed < view.head.body.closed.min(time);
        let scope = &match self {
            Self::Arrival { .. }
            | Self::Notes(_)
            | Self::NotesAsWritten(_)
            | Self::NotePages(_) => frame.scope,
            Self::SealedChanges { .. } => frame.scope.until(closed),
            Self::Interval(it) | Self::Covering(it) if is_cut_before(it.to) => {
                return Err(Unread::Unsealed);
            }
            _ if frame.follow == Follow::Effects => frame.scope.until(closed),
            _ if is_cut_before(frame.scope.to) => return Err(Unread::Unsealed),
            _ => frame.scope,
        };
        let span = match self {
            Self::Trail(TrailQuery::Courses(asked)) => Some((asked.1.since, asked.1.until)),
            Self::Notes(query) | Self::NotesAsWritten(query) => Some((query.from, query.to)),
            Self::Loss => Some((scope.cutoff(), scope.to)),
            _ => self.spans_the_window().then_some((scope.from, scope.to)),
        };
        if let Some((from, to)) = span
            && let Some(loss) = Loss::during(view, from, to)?
        {
            return Ok(Finding::Lost(loss));
        }
        Ok(match self {
            Self::Step { position } => Finding::Step(Box::new(Step::read(view, frame, *position)?)),
            Self::Replay { position } => follow_ups::replay_finding(
                Replay::of_record(view, *position, scope.cutoff())?,
                view,
            )?,
            Self::Cell(positions) => {
                follow_ups::replay_finding(Replay::of_cell(view, positions, scope.cutoff())?, view)?
            }
            Self::Interval(window) => {
                follow_ups::replay_finding(Replay::of_interval(view, window)?, view)?
            }
            Self::OffenceIn(window) => Finding::Offence(Replay::offence_in(view, window)?),
            Self::Loss => Finding::Position(None),
            &Self::Misnoted(position, period) => Finding::Offence(
                inquest_sealed::notes::misnoted(view, position, period)?.map(Box::new),
            ),
            Self::Dated { position, kept_from } => {
                Finding::Dated(dated(view, *position, *kept_from)?)
            }
            Self::Resolve(pattern) => {
                Finding::Resolved(Box::new(changes::resolve(view, scope, pattern)?))
            }
            Self::Changes { pattern, kind, limit } => {
                Finding::Changes(Box::new(Changes::read(view, scope, pattern, *kind, *limit)?))
            }
            Self::SealedChanges { pattern, limit } => {
                Finding::Changes(Box::new(Changes::sealed(view, scope, pattern, *limit)?))
            }
            Self::State(pattern) => Finding::State(Box::new(State::read(view, scope, pattern)?)),
            Self::Told(sends) | Self::ProvenTold(sends) => {
                Finding::Told(Told::read(view, sends, Position::MAX)?)
            }
            Self::ToldInSession(asked) => Finding::Told(Told::in_session(view, asked)?),
            Self::ToldSince { sends, since } => Finding::Told(Told::read(view, sends, *since)?),
            Self::Notes(query) => Finding::Notes(Box::new(NodeNotes::read(view, query)?)),
            Self::NotesAsWritten(query) => {
                Finding::Notes(Box::new(NodeNotes::as_written(view, query)?))
            }
            Self::NotePages(wanted) => match wanted.walk(|page| view.log.notes_page(page)) {
                (_, Err(lack @ (Unread::Missing(_) | Unread::Wrong(_)))) => return Err(lack),
                (pages, _) => Finding::NotePages(pages),
            },
            Self::QuietInNotes(window) => Finding::Quiet(omits_receiver(view, window)?),
            Self::Quiet(window) => Finding::Quiet(is_quiet(view, window)?),
            Self::Absence(pattern) => {
                Finding::Absence(Box::new(Absence::read(view, scope, pattern, None)?))
            }
            Self::Lacking(pattern, stood) => {
                Finding::Absence(Box::new(Absence::read(view, scope, pattern, Some(*stood))?))
            }
            Self::Sent { keys, held, time, acked_by } => {
                Finding::Sent(Sent::read(view, keys, *held, *time, *acked_by)?)
            }
            Self::LastSent { key, cursor, since } => {
                // A session can be older than the logs that are kept.
                let recent = cursor.session.max(since.unwrap_or(view.floor).min(cursor.until));
                let last = match view.log.version(key, cursor.until)? {
                    Some(live) if live.position >= cursor.session => Some(live),
                    _ if since.is_none() => view.recent_change(key, recent..cursor.until)?,
                    _ => view.log.last_change(key, cursor.until, recent)?,
                };
                Finding::Position(last.map(|version| version.position))
            }
            Self::Batch { position } => Finding::Receipt(Box::new(Receipt::of(view, *position)?)),
            Self::Settle { key, before, cursor, sent_at } => {
                Finding::Receipt(Box::new(Receipt::settle(view, key, *before, *cursor, *sent_at)?))
            }
            Self::Removal(pattern) => {
                let removal = absence::removal(view, scope, pattern)?;
                let is_open = removal.position.is_none() && removal.unsearched.is_none();
                let loss = if is_open { Loss::before(view, scope.to)? } else { None };
                loss.map_or(Finding::Removal(removal), Finding::Lost)
            }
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
            &Self::Missed { peer, before, cursor: Cursor { session, until } } => {
                let receipt =
                    Receipt::missed(view, peer, before, session, until.saturating_sub(1))?;
                Finding::Receipt(Box::new(receipt))
            }
            Self::Session { peer, before, time } => {
                Finding::Session(Session::read(view, *peer, *before, *time)?)
            }
            &Self::Away { before, time, committed } => {
                Finding::Away(away::Away::read(view, before, time, committed)?)
            }
            &Self::LastWords { peer, time } => {
                Finding::LastWords(away::last_words(view, peer, time)?)
            }
            Self::Version(time) => {
                let before = sent::version_by(view, *time, *time)?;
                let covering = view.version_at(*time)?;
                Finding::Version(before, view.had_begun(*time)?.then_some(covering))
            }
            Self::Source(received) => Finding::Source(Source::read(view, received)?),
            Self::Effects { position } => Finding::Effects(Effects::of(view, scope, *position)?),
            Self::Trail(query) => Finding::Trail(query.run(view, frame)?),
            Self::Observed(query) => query.run(view, scope)?,
            Self::WhyNot(query) => Finding::WhyNot(query.run(view, scope)?),
            Self::Covering(window) => {
                Finding::Covering(Box::new(covering::Covering::read(view, scope, window)?))
            }
            Self::SentCovering { window, longest } => {
                Finding::SentCovering(covering::sent_covering(view, window, *longest)?)
            }
            &Self::Rewritten { position, signer } => {
                Finding::Rewritten(batches::rewritten_from(view, position, signer)?)
            }
            &Self::Restarted { since, before } => {
                Finding::Position(batches::logged_after_restart(view, since, before)?)
            }
            &Self::Batches { peer, ref keys, before, from } => {
                Finding::Batches(Box::new(Batches::read(view, peer, keys, before, from)?))
            }
            &Self::Delivery { peer, sent_at, time } => {
                Finding::Receipt(Box::new(delivery::batch_covering(view, peer, sent_at, time)?))
            }
            &Self::LastReset { peer, after, before } => {
                Finding::Position(last_reset(view, peer, after..before.max(after))?)
            }
            &Self::Heard { peer, end } => {
                let scope = end.map_or(*scope, |end| scope.until(end));
                Finding::Heard(delivery::heard_from(view, &scope, peer)?)
            }
            &Self::Extends { blocks, root } => Finding::Extends(
                blocks <= view.head.body.blocks && view.log.head_at(blocks)?.root == root,
            ),
            Self::Skipped(lost) => Finding::Skipped(lost.skipped_in(&view.log)?),
            &Self::Parted { since, until } => Finding::Parted(
                view.head.body.closed < until || view.log.block_by_time(until)?.opened >= since,
            ),
            &Self::Relogged(lost, sealed) => {
                let from = lost.restarted_in(&view.log, sealed)?;
                Finding::Skipped(from.map(|from| LostSpan { from, until: lost.time }))
            }
            &Self::FirstRecord { after, until } => {
                let mut positions = view.search_start(after, until)?..view.position_after(until)?;
                Finding::Position(positions.next())
            }
            Self::Grounds { position } => Finding::Grounds(effects::grounds(view, *position)?),
            &Self::Block(number) => {
                view.log.visit_block(number).map(|()| Finding::Position(None))?
            }
            Self::Receives(window, most) => {
                Finding::Effects(Effects::receives(view, window, *most)?)
            }
            Self::Sends => Finding::Effects(Effects::sends(view, scope)?),
            Self::Arrival { message, time } => {
                Finding::Position(effects::arrival(view, scope, message, *time, closed)?)
            }
        })
    }
}

/// Does not read a record that is past retention, since its block may be gone.
fn dated(view: &View, position: Position, kept_from: Time) -> Read<Option<Time>> {
    // A saved answer has the record, but not the pages for the retention of whoever checks it.
    let time = view.log.record(position).map(|record| record.time);
    if time.as_ref().is_ok_and(|&time| time >= kept_from) {
        return time.map(Some);
    }
    let closed = view.head.body.closed;
    let lost_since = view.log.loss_before(closed)?.is_some_and(|loss| kept_from <= loss);
    if !lost_since && position < view.position_after(kept_from.min(closed))? {
        return Ok(None);
    }
    time.map(Some)
}
