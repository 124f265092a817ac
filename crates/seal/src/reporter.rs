//! The part of sealing that every node runs: it reports its head, and learns what is sealed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use inquest_check::seal::{Certified, Excerpt, Header, Row, Seal, SealedLoss};
use inquest_log::notes::NotesProof;
use inquest_log::{Extension, Head};
use inquest_roster::{Format, Incarnation, NodeId, Rosters, Signed, Signer, Time};

use crate::backlog::Turn;
use crate::circle::{CIRCLE, Circle};
use crate::continuity::{DEPOSIT_EVERY, Inquiry};
use crate::fleet_notes::NewHead;
use crate::intervals::Intervals;
use crate::ledger::{MAX_HOLDERS, takes_loss};
use crate::lots::Lots;
use crate::{Admission, Holding, Message, Milestone, Report};

/// Reports to two notaries drawn by lot. If seals go by without its head, it reports to its whole
/// [`Circle`] for a while, so that one of them is correct, and then settles on a pair of them that has answered.
pub struct Reporter {
    signer: Signer,
    rosters: Rosters,
    circle: Circle,
    /// The notaries that get the reports, and when to cut them down to a pair.
    carriers: Vec<NodeId>,
    settle_at: Time,
    /// The carriers that have answered since they were drawn.
    heard: BTreeSet<NodeId>,
    /// The notaries that are asked for excerpts.
    informants: Vec<NodeId>,
    /// This node's row in the latest seal of this era.
    latest: Option<Arc<Excerpt>>,
    /// When that came.
    shown_at: Time,
    /// The notary that gave it, until the witnessed rows of that seal have come too.
    rows_due_from: Option<NodeId>,
    /// The time of the latest seal that an earlier run saw.
    floor: Time,
    /// When to give up on the notaries that were asked for the next excerpt.
    ask_by: Time,
    /// How often that has happened since the last one came.
    repeats: u32,
    /// Whether the next excerpt is wanted at once, because the row is not known to be moving.
    anxious: bool,
    newest: Option<Arc<Report>>,
    send_at: Option<Time>,
    sent_at: Time,
    /// When each head that is not known to be sealed was first sent, the height then, and its number of blocks.
    unsealed: VecDeque<(Time, u64, u64)>,
    /// When to ask another notary for a whole seal.
    fetch_at: Option<Time>,
    /// All that the node has admitted. An era can take them out of its row again.
    losses: Vec<SealedLoss>,
    /// When to tell the notaries again of those that the row lacks.
    admit_at: Option<Time>,
    /// The last one, with the incarnation that marked it if that was of this process.
    milestone: Option<(Milestone, Option<Incarnation>)>,
    /// The height of the last that went to the witnesses, and how many seals later the next does.
    deposited: Option<(u64, u64)>,
    /// The last that each other node has left here.
    deposits: BTreeMap<NodeId, Box<Signed<Milestone>>>,
    inquiry: Option<Inquiry>,
    turn: Turn,
}

#[derive(Debug)]
pub enum ReporterOutput {
    /// May be to this node's own notary.
    Send(NodeId, Message),
    /// This node's row in a certified seal later than any before, or the proof that it has none.
    /// Comes with every seal until the reported incarnation is sealed, then every 1 or 2 s.
    Sealed { header: Box<Header>, row: Option<Row> },
    /// Answers [`Reporter::fetch_seal`].
    Seal(Certified),
}

const PAIR: usize = 2;
const SETTLE_MS: u64 = 20_000;
/// How many are asked for an excerpt when the usual one is silent.
const INFORMANTS: usize = 4;
const MAX_UNSEALED: usize = 64;
/// The most by which slow seals excuse the carriers, for each of two.
const MAX_SLOW_MS: u64 = 4_000;
/// In seals. Each costs a write.
const MILESTONE_EVERY: u64 = 2;
/// A certificate of more signatures than this is checked only for every second seal.
const MAX_SIGNATURES_EACH_SEAL: usize = 100;

impl Reporter {
    /// The signer's incarnation must be fresh and random; it need not be the recorder's.
    pub fn new(signer: Signer, rosters: Rosters) -> Self {
        Self {
            circle: Circle::new(Lots::new("reporter", &signer), rosters.duties().notaries()),
            turn: Turn::new(Lots::new("turn", &signer).draw()),
            signer,
            rosters,
            carriers: Vec::new(),
            settle_at: Time(0),
            heard: BTreeSet::new(),
            informants: Vec::new(),
            latest: None,
            shown_at: Time(0),
            rows_due_from: None,
            floor: Time(0),
            ask_by: Time(0),
            repeats: 0,
            anxious: true,
            newest: None,
            send_at: None,
            sent_at: Time(0),
            unsealed: VecDeque::new(),
            fetch_at: None,
            losses: Vec::new(),
            admit_at: None,
            milestone: None,
            deposited: None,
            deposits: BTreeMap::new(),
            inquiry: None,
        }
    }

    /// Offers a head that its witnesses hold. `extension` must prove it against the last `Sealed`
    /// row; rebase it on each one.
    pub fn report(
        &mut self,
        now: Time,
        head: Signed<Head>,
        (extension, notes): (Extension, Option<NotesProof>),
        mut holders: Vec<NodeId>,
        out: &mut Vec<ReporterOutput>,
    ) {
        let notes = notes.filter(|notes| !self.holds_back(notes, &head.body));
        holders.truncate(MAX_HOLDERS);
        holders.sort_unstable();
        let named = self.row().is_some_and(|row| row.holders.starts_with(&holders));
        let new_head = NewHead::of(&head, self.row(), &self.rosters);
        let has_notes = |it: &NotesProof| new_head.take(it, &extension).is_some();
        let owes_notes = self.rosters.has_format(head.roster_version, Format::Fifth)
            && !notes.as_ref().is_some_and(has_notes);
        let holding = (!named || owes_notes).then(|| {
            let signer = Signer { roster_version: head.roster_version, ..self.signer.clone() };
            signer.sign(Holding { blocks: head.body.blocks, holders })
        });
        if self.newest.as_ref().is_none_or(|last| last.head.incarnation != head.incarnation) {
            self.unsealed.clear();
            if !std::mem::replace(&mut self.anxious, true) {
                self.ask(now, out);
            }
        }
        self.newest = Some(Arc::new(Report { head, extension, holding, notes }));
        self.send_at = Some(self.sent_at.plus_ms(self.intervals().batch_ms()));
        self.tick(now, out);
    }

    /// Whether these notes wait for their [`Turn`].
    fn holds_back(&mut self, notes: &NotesProof, head: &Head) -> bool {
        let sealed = self.latest.as_ref().and_then(|it| Some((&it.header, it.row.as_ref()?)));
        self.rosters.format() >= Format::Fifth
            && sealed
                .is_some_and(|it| self.turn.holds_back((head, notes), it, self.rosters.latest()))
    }

    /// Someone waits for the seal of the last head that was reported.
    pub fn hurry(&mut self, now: Time, out: &mut Vec<ReporterOutput>) {
        if self.intervals().hurries() && !self.awaits_admission() {
            if self.send_at.is_some_and(|at| at.ms_since(now) <= self.intervals().batch_ms()) {
                self.send(now, out);
            }
            out.extend(self.carriers.iter().map(|&to| ReporterOutput::Send(to, Message::Hurry)));
        }
    }

    /// Has the node's row show a loss, once the sealed roster has a place for that. Until it does, no head
    /// is offered, or a leader could seal the time after the loss without it.
    pub fn admit(&mut self, now: Time, loss: SealedLoss, out: &mut Vec<ReporterOutput>) {
        if !self.losses.iter().any(|known| known.covers(&loss)) {
            self.losses.retain(|known| !loss.covers(known));
            self.losses.push(loss);
            self.tick(now, out);
        }
    }

    /// Whether the row has yet to show a loss that it can take.
    pub fn awaits_admission(&self) -> bool {
        self.unsealed_losses().next().is_some()
    }

    /// Takes the last head that the node has signed, while it records. See [`Milestone`].
    pub fn mark(&mut self, tail: &Signed<Head>, out: &mut Vec<ReporterOutput>) {
        let Some(seen) = self.latest.as_ref().map(|it| &it.header) else { return };
        let is_recent = self.milestone.is_some_and(|(last, by)| {
            by == Some(tail.incarnation) && last.height.abs_diff(seen.height) < MILESTONE_EVERY
        });
        if !is_recent {
            let milestone = Milestone::new(seen, tail.body);
            let last = self.milestone.replace((milestone, Some(tail.incarnation)));
            out.push(ReporterOutput::Send(self.signer.node, Message::Mark(Box::new(milestone))));
            self.deposited.take_if(|_| last.is_none_or(|(_, by)| by != Some(tail.incarnation)));
            if self.row().is_some_and(|row| row.head.incarnation == tail.incarnation) {
                self.deposit(milestone, out);
            }
        }
    }

    /// The first few come sooner, since after a cold start the notaries may be younger than they are.
    fn deposit(&mut self, milestone: Milestone, out: &mut Vec<ReporterOutput>) {
        let (height, wait) = self.deposited.unwrap_or((milestone.height, 0));
        if height.abs_diff(milestone.height) >= wait {
            self.deposited =
                Some((milestone.height, (2 * wait).clamp(MILESTONE_EVERY, DEPOSIT_EVERY)));
            self.tell_witnesses(Message::Deposit(Box::new(self.signer.sign(milestone))), out);
        }
    }

    /// Under an earlier roster format, they may be of a release that cannot read it.
    fn tell_witnesses(&self, message: Message, out: &mut Vec<ReporterOutput>) {
        let row = self.row().filter(|_| self.rosters.format() >= Format::Third);
        let witnesses = row.into_iter().flat_map(|row| &row.holders);
        out.extend(witnesses.map(|&to| ReporterOutput::Send(to, message.clone())));
    }

    /// A thief of a former key could sign a false one.
    fn take_back(&mut self, now: Time, deposit: &Signed<Milestone>) {
        let (me, version) = (self.signer.node, self.rosters.latest().version);
        if self.inquiry.as_ref().is_some_and(|it| it.would_prefer(&deposit.body))
            && deposit.signer == me
            && !self.rosters.is_rotated(me, deposit.roster_version, version)
            && deposit.verify(&self.rosters).is_ok()
        {
            self.inquiry = Some(Inquiry::about_deposit(deposit.body, self.circle.nonce(), now));
        }
    }

    /// Whether a starting node's log is known to have every confirmed write. `has` says which heads are
    /// in it. The first call begins to ask the notaries.
    pub fn clears(&mut self, now: Time, has: impl Fn(&Head) -> bool) -> bool {
        let milestone = self.milestone.map(|(it, _)| it);
        let begin = || Inquiry::new(milestone, self.circle.nonce(), now);
        self.inquiry.get_or_insert_with(begin).clears(&self.rosters, has)
    }

    /// Its answers hold only for the start that asked.
    pub fn end_inquiry(&mut self) {
        self.inquiry = None;
    }

    /// Asks notaries, until one gives it, for a whole seal at least as new as the last `Sealed`.
    pub fn fetch_seal(&mut self, now: Time, out: &mut Vec<ReporterOutput>) {
        self.fetch_at.get_or_insert(now);
        self.tick(now, out);
    }

    pub fn receive(
        &mut self,
        now: Time,
        from: NodeId,
        message: Message,
        out: &mut Vec<ReporterOutput>,
    ) {
        self.heard.extend(self.carriers.iter().filter(|&&carrier| carrier == from));
        match message {
            Message::Row(excerpt) if self.informants.contains(&from) => {
                self.excerpt(now, from, excerpt, out)
            }
            Message::WitnessedRows(rows) if self.rows_due_from == Some(from) => {
                self.rows_due_from = None;
                out.push(ReporterOutput::Send(self.signer.node, Message::KeepRows(rows)));
            }
            Message::Seal(seal) if self.rosters.duties().is_notary(from) => self.seal(seal, out),
            Message::Floor(time) if from == self.signer.node => self.floor = time,
            Message::Marked(milestone) if from == self.signer.node => {
                self.milestone.get_or_insert((*milestone, None));
            }
            Message::Deposit(deposit) if deposit.signer == from => {
                _ = self.deposits.insert(from, deposit)
            }
            Message::Deposit(deposit) => self.take_back(now, &deposit),
            Message::AskDeposit => {
                let kept = self.deposits.get(&from).cloned();
                out.extend(kept.map(|it| ReporterOutput::Send(from, Message::Deposit(it))));
            }
            Message::Longest { nonce, roster_version, head } => {
                if let Some(inquiry) = &mut self.inquiry {
                    inquiry.hear(now, from, nonce, (roster_version, head));
                }
            }
            _ => {}
        }
        self.tick(now, out);
    }

    pub fn tick(&mut self, now: Time, out: &mut Vec<ReporterOutput>) {
        if self.ask_by <= now {
            // Most likely nothing is being sealed, which is no reason to change carriers.
            self.circle.failed(now, self.rosters.duties().notaries());
            self.informants = self.circle.some(INFORMANTS);
            // But notaries that are restored from a backup seal lower heights again.
            let ask = Message::AskRow { node: self.signer.node, after: 0 };
            let notary = self.informants.first().filter(|_| self.latest.is_some());
            out.extend(notary.map(|&notary| ReporterOutput::Send(notary, ask)));
            self.ask(now, out);
            self.repeats = self.repeats.saturating_add(1);
            self.ask_by = now.plus_ms(self.intervals().backoff_ms(self.repeats));
        }
        self.send_admission(now, out);
        let repeat_ms = self.intervals().repeat_ms();
        if let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.ask_at <= now) {
            inquiry.ask_at = now.plus_ms(repeat_ms);
            let questions = inquiry.questions(self.circle.some(CIRCLE), &self.rosters);
            out.extend(questions.into_iter().map(|(to, ask)| ReporterOutput::Send(to, ask)));
            self.tell_witnesses(Message::AskDeposit, out);
        }
        if self.send_at.is_some_and(|at| at <= now) {
            self.send(now, out);
        }
        if self.fetch_at.is_some_and(|at| at <= now) {
            self.fetch_at = Some(now.plus_ms(self.intervals().backoff_ms(2)));
            let ask = Message::AskSeal { after: self.height().saturating_sub(1) };
            let notary = self.circle.some(1).pop();
            out.extend(notary.map(|notary| ReporterOutput::Send(notary, ask)));
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let inquiry = self.inquiry.as_ref().map(|it| it.ask_at);
        let timers = [Some(self.ask_by), self.send_at, self.fetch_at, self.admit_at, inquiry];
        timers.into_iter().flatten().min()
    }

    pub fn set_rosters(&mut self, rosters: Rosters) {
        self.carriers.retain(|&notary| rosters.duties().is_notary(notary));
        self.circle.set_notaries(rosters.duties().notaries());
        self.signer.follow(&rosters);
        if rosters.era() != self.rosters.era() {
            (self.latest, self.floor, self.anxious) = (None, Time(0), true);
        }
        self.rosters = rosters;
    }

    fn height(&self) -> u64 {
        self.latest.as_ref().map_or(0, |latest| latest.header.height)
    }

    /// This node's row in the latest seal of this era.
    pub fn latest(&self) -> Option<&Arc<Excerpt>> {
        self.latest.as_ref()
    }

    fn time(&self) -> Time {
        self.latest.as_ref().map_or(Time(0), |latest| latest.header.time)
    }

    fn row(&self) -> Option<&Row> {
        self.latest.as_ref()?.row.as_ref()
    }

    /// Those that the row lacks, and the next seal can take.
    fn unsealed_losses(&self) -> impl Iterator<Item = SealedLoss> {
        self.losses.iter().copied().filter(|loss| {
            self.row().is_some_and(|row| !row.shows(loss))
                && self.latest.iter().any(|it| takes_loss(&it.header, loss, &self.rosters))
        })
    }

    /// Tells a few notaries at first. After that it tells all, so that they replace the leader.
    fn send_admission(&mut self, now: Time, out: &mut Vec<ReporterOutput>) {
        let losses: Vec<_> = self.unsealed_losses().take(SealedLoss::MAX_IN_ROW).collect();
        let Some(latest) = self.latest.as_ref().filter(|_| !losses.is_empty()) else {
            return self.admit_at = None;
        };
        let roster_version = latest.header.next_roster_version;
        let is_rotated =
            self.rosters.is_rotated(latest.node, roster_version, self.signer.roster_version);
        let notaries = match self.admit_at {
            _ if is_rotated => return self.admit_at = None,
            None => self.circle.some(CIRCLE),
            Some(at) if at <= now => self.rosters.duties().notaries().to_vec(),
            Some(_) => return,
        };
        self.admit_at = Some(now.plus_ms(self.intervals().grace_ms()));
        let admission = Signer { roster_version, ..self.signer.clone() }.sign(Admission(losses));
        let send = |notary| ReporterOutput::Send(notary, Message::Admit(admission.clone()));
        out.extend(notaries.into_iter().map(send));
    }

    fn intervals(&self) -> Intervals {
        Intervals::of(self.rosters.latest())
    }

    fn ask(&mut self, now: Time, out: &mut Vec<ReporterOutput>) {
        let skipped =
            u64::from(!self.anxious && self.rosters.duties().quorum() > MAX_SIGNATURES_EACH_SEAL);
        let ask = Message::AskRow { node: self.signer.node, after: self.height() + skipped };
        out.extend(self.informants.iter().map(|&notary| ReporterOutput::Send(notary, ask.clone())));
        let intervals = self.intervals();
        self.ask_by = now.plus_ms((skipped + 1) * intervals.seal_ms + intervals.propose_ms(0));
    }

    fn send(&mut self, now: Time, out: &mut Vec<ReporterOutput>) {
        // While nothing is sealed, more carriers only add to the leader's load.
        let is_stalled = now.ms_since(self.shown_at) > self.intervals().grace_ms();
        if self.carriers.len() < PAIR {
            self.carriers = self.circle.some(PAIR);
        } else if self.settle_at <= now || is_stalled {
            // In the order of the draw, so that a liar gains nothing by answering first.
            self.carriers.sort_by_key(|carrier| !self.heard.contains(carrier));
            self.carriers.truncate(PAIR);
        }
        let Some(report) = &self.newest else { return };
        if self.awaits_admission() {
            return self.send_at = Some(now.plus_ms(self.intervals().hedge_ms()));
        }
        let message = Message::Report(report.clone());
        out.extend(self.carriers.iter().map(|&to| ReporterOutput::Send(to, message.clone())));
        if self.unsealed.len() < MAX_UNSEALED {
            self.unsealed.push_back((now, self.height(), report.head.body.blocks));
        }
        self.sent_at = now;
        // Usually a newer head comes first. A node that waits for its first seal has none.
        self.send_at = Some(now.plus_ms(self.intervals().seal_ms * 3 / 2));
    }

    fn excerpt(
        &mut self,
        now: Time,
        from: NodeId,
        excerpt: Arc<Excerpt>,
        out: &mut Vec<ReporterOutput>,
    ) {
        let Header { height, time, .. } = excerpt.header;
        if excerpt.header.is_superseded(&self.rosters) {
            return;
        }
        if self.latest.is_none() && self.floor.ms_since(time) > self.intervals().grace_ms() {
            // It may have been restored with its clock behind. A notary that is asked for a row beyond
            // its next seal asks to see this node's last one.
            let ask = Message::AskRow { node: self.signer.node, after: height.saturating_add(3) };
            return out.push(ReporterOutput::Send(from, ask));
        }
        let is_news = (time, height) > (self.time(), self.height()) && time >= self.floor;
        let is_vouched =
            || excerpt.has_correct_signer(&self.rosters) && excerpt.verify(&self.rosters).is_ok();
        if excerpt.node != self.signer.node || !is_news || !is_vouched() {
            return;
        }
        out.push(ReporterOutput::Send(self.signer.node, Message::Seen(Some(excerpt.clone()))));
        let pace_ms = time.ms_since(self.time()) / height.abs_diff(self.height()).max(1);
        (self.latest, self.rows_due_from, self.repeats) = (Some(excerpt.clone()), Some(from), 0);
        self.shown_at = now;
        out.push(ReporterOutput::Sealed {
            header: Box::new(excerpt.header.clone()),
            row: excerpt.row.clone(),
        });

        let sealed = excerpt.row.as_ref().map(|row| &row.head);
        let blocks = sealed.map_or(0, |head| head.body.blocks);
        if self.unsealed.front().is_some_and(|&(.., sent)| sent <= blocks) {
            self.circle.served();
        }
        self.unsealed.retain(|&(.., sent)| sent > blocks);
        let newest = self.newest.as_ref().map(|report| &report.head);
        if newest.is_some() && newest == sealed {
            self.send_at = None;
        }
        let incarnation = |head: Option<&Signed<Head>>| head.map(|head| head.incarnation);
        self.anxious = incarnation(self.newest.as_ref().map(|report| &report.head))
            .is_none_or(|reported| Some(reported) != incarnation(sealed));
        let intervals = self.intervals();
        let patience_ms = intervals.seal_ms + 2 * intervals.batch_ms() + intervals.propose_ms(0);
        let patience_ms =
            patience_ms + 2 * pace_ms.saturating_sub(intervals.seal_ms).min(MAX_SLOW_MS);
        // A node that is starting cannot tell old seals from new, so no one notary may pace it.
        self.informants = if self.anxious { self.circle.some(INFORMANTS) } else { vec![from] };
        // A seal that took long was proposed before the head came, and is no sign against the carriers.
        let is_overlooked = |&(sent, then, _): &(Time, u64, u64)| {
            now.ms_since(sent) > patience_ms && height.abs_diff(then) > 1
        };
        if self.unsealed.front().is_some_and(is_overlooked) {
            self.circle.failed(now, self.rosters.duties().notaries());
            let drawn = self.circle.some(CIRCLE);
            self.informants = drawn.iter().copied().take(INFORMANTS).collect();
            (self.carriers, self.settle_at) = (drawn, now.plus_ms(SETTLE_MS));
            // The leader is probably overloaded, and gets a copy from each carrier. So try only another pair.
            if pace_ms > intervals.grace_ms() {
                self.carriers.truncate(PAIR);
            }
            self.anxious = true;
            self.heard.clear();
            self.unsealed.clear();
            self.send_at = Some(now);
        }
        self.ask(now, out);
    }

    fn seal(&mut self, seal: Arc<Seal>, out: &mut Vec<ReporterOutput>) {
        if self.fetch_at.is_some()
            && seal.header.time >= self.time()
            && !seal.header.is_superseded(&self.rosters)
            && seal.has_correct_signer(&self.rosters)
            && let Ok(certified) = Arc::unwrap_or_clone(seal).certify(&self.rosters)
        {
            self.fetch_at = None;
            let node = self.signer.node;
            // Nobody gives a retired node its row, and it may have seen a seal that was lost since.
            if self.rosters.latest().is_retired(node) {
                let excerpt = Arc::new(certified.seal().excerpt(node));
                out.push(ReporterOutput::Send(node, Message::Seen(Some(excerpt))));
            }
            out.push(ReporterOutput::Seal(certified));
        }
    }
}
