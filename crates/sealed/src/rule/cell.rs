//! A cell: several steps of one block, checked by one replay.
//!
//! The replay follows the keys that those steps read, each once, and gives one account for each
//! belief. A cell only acquits. A step that rests on anything in doubt is checked again by itself, so
//! its status and the evidence are those of its own span. For that, a cell must read all that the checks
//! of its steps would: each older condition, and each commitment and cursor that was held at either end of a step.

use foldhash::{HashMap, HashSet};
use inquest_log::{LinkKey, Read, Unread};
use inquest_roster::{NodeId, Position, Time};
use itertools::Itertools;
use smallvec::SmallVec;

use super::difference::Spanned;
use super::replay::Replayer;
use super::{Beliefs, Moment, Replay};
use crate::View;
use crate::rule::last_reset;

/// More steps of one block go into several cells, which cores can share.
pub const MAX_CELL_STEPS: usize = 1024;
/// A cell follows its keys through its whole span. Past this much work for each step, the steps are
/// cheaper one by one.
const WORK_PER_STEP: usize = 1 << 14;

/// What has read a timeline: the rules, for the keys of another, or the check of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reader {
    Timeline(u32),
    Step(u32),
}

/// Which steps of a cell rest on which of its accounts.
#[derive(Debug, Default)]
pub struct Reads {
    timelines: Vec<Source>,
    /// The accounts whose ends do not show that their link was up and in order in between.
    unsteady: Vec<usize>,
    /// The accounts from this one on are of single moments, and each speaks for its whole link.
    first_inner: usize,
}

#[derive(Debug)]
struct Source {
    readers: SmallVec<[Reader; 4]>,
    /// Where its accounts and its strangers start among the replay's.
    first_account: usize,
    first_strangers: usize,
}

impl Replay {
    /// The claim that the records at some positions of one block are what a correct node logs there.
    pub fn of_cell(view: &View, positions: &[Position], cutoff: Time) -> Read<Self> {
        let (Some(&first), Some(&last)) = (positions.first(), positions.last()) else {
            return Ok(Self::default());
        };
        if positions.len() > MAX_CELL_STEPS
            || !positions.is_sorted_by(|one, next| one < next)
            || first < view.floor.max(view.log.block_at(last)?.positions.start)
        {
            return Err(Unread::TooLarge);
        }
        let steps = positions.iter().filter_map(|&at| Spanned::read(view, at).transpose());
        let mut steps = steps.collect::<Read<Vec<_>>>()?;
        let Some(start) = steps.iter().map(|step| step.start).min() else {
            return Ok(Self::default());
        };
        let end = Moment { before: view.step_end(last)?, time: view.log.record(last)?.time };

        let block = view.log.block_at(last)?;
        let after_loss = if block.origin > 0 { block.origin + 1 } else { 0 };
        let bounds = block.positions.start.max(view.floor).max(after_loss)..block.positions.end;
        steps.iter_mut().try_for_each(|step| step.follow(view, start.before, &bounds))?;
        let moments = steps.iter().flat_map(Spanned::moments).chain([end]);
        let moments = moments.sorted_unstable().dedup().collect_vec();
        let (start, end) = (moments[0], moments[moments.len() - 1]);
        let mut replayer = Replayer::new(view, start, end)?;
        replayer.max_work = replayer.max_work.min(WORK_PER_STEP * steps.len());
        replayer.result.reads = Some(Box::default());
        replayer.check_steps(&steps, cutoff)?;
        // Lookups at a block's start ask other directories than those of the steps inside it.
        let opens_block = view.log.block_at(last)?.positions.start == start.before
            && view.log.has_directory(last)?;
        let mut differs_inside = false;
        for timeline in replayer.timelines().filter(|_| opens_block) {
            differs_inside |= timeline.differs_after_first(view, start.before)?;
        }
        let mut cell = replayer.finish(Vec::new())?;
        for peer in cell.beliefs.iter().filter(|_| opens_block).map(|it| it.peer).unique() {
            let link = |before| view.log.version(&LinkKey::Incoming.of(peer), before);
            let [first, inside] = [link(start.before)?, link(start.before + 1)?];
            differs_inside |= inside != first && inside.is_none_or(|it| it.position < start.before);
        }
        cell.is_false |= differs_inside;
        // Both ends of an account are settled at their own times, which must enclose each step's.
        let is_within = |time: Time| (start.time..=end.time).contains(&time);
        cell.is_false |= !moments.iter().all(|it| is_within(it.time));
        if let Some(reads) = &mut cell.reads {
            (reads.unsteady, reads.first_inner) =
                (unsteady(view, &cell.beliefs)?, cell.beliefs.len());
            if !cell.is_false {
                let peers = out_of_order(view, &cell.beliefs, &moments)?;
                reads.unsteady.extend(cell.beliefs.iter().positions(|it| peers.contains(&it.peer)));
            }
        }
        if !cell.is_false {
            cell.beliefs.extend(inner_accounts(view, &cell.beliefs, &moments)?);
        }
        Ok(cell)
    }

    /// For each step, whether it rests on nothing in doubt, given the accounts and strangers that are.
    pub fn clear_steps(
        &self,
        accounts: impl Iterator<Item = usize>,
        strangers: impl Iterator<Item = usize>,
    ) -> Vec<bool> {
        let Some(reads) = self.reads.as_ref().filter(|_| !self.is_false) else {
            return vec![false; self.steps.len()];
        };
        let (mut is_clear, timelines) = (vec![true; self.steps.len()], &reads.timelines);
        let of_account = |at: usize| timelines.partition_point(|it| it.first_account <= at) - 1;
        let of_strangers = |at: usize| timelines.partition_point(|it| it.first_strangers <= at) - 1;
        let (inner, own): (Vec<_>, Vec<_>) = accounts.partition(|&at| at >= reads.first_inner);
        let peers = HashSet::from_iter(inner.into_iter().map(|at| self.beliefs[at].peer));
        let on_links =
            self.beliefs[..reads.first_inner].iter().positions(|it| peers.contains(&it.peer));
        let accounts = own.into_iter().chain(on_links).chain(reads.unsteady.iter().copied());
        let mut doubted = Vec::from_iter(accounts.map(of_account));
        doubted.extend(strangers.map(of_strangers));
        let mut is_doubted = vec![false; if doubted.is_empty() { 0 } else { timelines.len() }];
        while let Some(at) = doubted.pop() {
            if !std::mem::replace(&mut is_doubted[at], true) {
                for &reader in &timelines[at].readers {
                    match reader {
                        Reader::Timeline(index) => doubted.push(index as usize),
                        Reader::Step(index) => is_clear[index as usize] = false,
                    }
                }
            }
        }
        is_clear
    }
}

impl Reader {
    /// A replay's work limit keeps both kinds of index small.
    pub fn of_timeline(index: usize) -> Self {
        Self::Timeline(index as u32)
    }

    pub fn of_step(index: usize) -> Self {
        Self::Step(index as u32)
    }

    pub fn timeline(self) -> Option<usize> {
        match self {
            Self::Timeline(index) => Some(index as usize),
            Self::Step(_) => None,
        }
    }
}

impl Reads {
    /// Call it for each timeline in turn, before its accounts are listed.
    pub(super) fn add(
        &mut self,
        readers: SmallVec<[Reader; 4]>,
        first_account: usize,
        first_strangers: usize,
    ) {
        self.timelines.push(Source { readers, first_account, first_strangers });
    }
}

/// An account for each commitment that was held at one of a cell's moments, and at neither of its ends.
fn inner_accounts(view: &View, accounts: &[Beliefs], moments: &[Moment]) -> Read<Vec<Beliefs>> {
    let mut inner = Vec::new();
    for account in accounts.iter().unique_by(|it| it.peer) {
        let ([start, end], link) = (account.span, LinkKey::Incoming.of(account.peer));
        let mut before = end.before;
        while let Some(held) = view.log.version(&link, before)?
            && (start.before..before).contains(&held.position)
        {
            let at = |before| moments.partition_point(|it| it.before <= before) - 1;
            inner.extend((before < end.before).then(|| account.only_at(moments[at(before)])));
            before = moments[at(held.position)].before;
        }
    }
    Ok(inner)
}

/// The peers whose cursor at some moment of a cell does not fit the receives around it. In the middle of a
/// batch, a cursor is only the node's word about the last receive, which may be of any key.
fn out_of_order(view: &View, accounts: &[Beliefs], moments: &[Moment]) -> Read<HashSet<NodeId>> {
    let (mut peers, mut known) = (HashSet::default(), HashMap::default());
    let mut held = |peer, Moment { before, .. }| {
        let read = || Ok(view.link(peer, before)?.map(|it| (it.position, it.cursor.until)));
        *known.entry((peer, before)).or_insert_with(read)
    };
    let senders = HashSet::from_iter(accounts.iter().map(|it| it.peer));
    for &[earlier, later] in moments.array_windows().filter(|_| !senders.is_empty()) {
        if let Some(peer) = view.next_sender(later.before)?.filter(|it| senders.contains(it))
            && let Some((first, last)) = held(peer, earlier)?.zip(held(peer, later)?)
        {
            peers.extend((first.0 == last.0 && first.1 > last.1).then_some(peer));
        }
    }
    for account @ &Beliefs { peer, .. } in accounts {
        for change in account.changes() {
            let next = moments.partition_point(|it| it.before <= change.at.before);
            if let (Ok(message), Some(&[before, after])) =
                (&change.message, moments.get(next.saturating_sub(1)..=next))
            {
                let covers = |(_, until): (Position, Position)| message.sent_at < until;
                let fits = !held(peer, before)?.is_some_and(covers)
                    && held(peer, after)?.is_some_and(covers);
                peers.extend((!fits).then_some(peer));
            }
        }
    }
    Ok(peers)
}

/// A step's own check shows that its links were up at its moment. An account does that for a whole
/// cell if its link had no reset, and the first commitment that counts lasts to the end.
fn unsteady(view: &View, accounts: &[Beliefs]) -> Read<Vec<usize>> {
    let (mut unsteady, mut known) = (Vec::new(), HashMap::<(NodeId, Position), bool>::default());
    for (index, Beliefs { peer, span: [start, end], records, .. }) in accounts.iter().enumerate() {
        let Some(first) = records.first() else { continue };
        let since = start.before.max(first.at.before + 1);
        let is_steady = match known.get(&(*peer, since)) {
            Some(&is_steady) => is_steady,
            None => {
                let hold_ms = view.rules_at(end.before - 1)?.1.hold_ms;
                let hold_ms = hold_ms.min(view.rules_at(since - 1)?.1.hold_ms);
                let signed = view.link(*peer, since)?.map(|link| link.commitment.body.time);
                signed.is_some_and(|signed| end.time.ms_since(signed) <= hold_ms)
                    && last_reset(view, *peer, start.before..end.before)?.is_none()
            }
        };
        known.insert((*peer, since), is_steady);
        unsteady.extend((!is_steady).then_some(index));
    }
    Ok(unsteady)
}
