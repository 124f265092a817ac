use std::sync::Arc;

use inquest_roster::{
    Incarnation, NodeId, Roster, Rosters, SecretKey, Signer, Time, decode, encode,
};
use inquest_rules::{Cause, Event, Program, ROUTING, TableId, Tuple};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{
    Block, Commitment, Entry, Head, IndexAudit, Log, Packed, Packer, PageRef, PageSet, Record,
    Unread,
};

pub(super) const REPORT_BYTES: usize = 12 << 10;
const INPUTS: [u8; 3] = [1, 2, 3];
const MESSAGES: u8 = 4;

/// A log of random inputs, sends, batches and resets, with a block each second.
pub(super) struct Writing {
    pub rng: ChaCha8Rng,
    packer: Packer,
    pages: PageSet,
    pub plan: Plan,
    heads: Vec<Head>,
    signer: Signer,
}

impl Writing {
    pub fn new(seed: u64) -> Self {
        let key = SecretKey::from_seed([1; 32]);
        let (name, address, standing) =
            ("r-0".into(), "host:1".into(), inquest_roster::Standing::Active);
        let nodes = [inquest_roster::Member { name, key: key.public(), address, standing }]
            .into_iter()
            .collect();
        let roster = Roster {
            version: 0,
            nodes,
            operators: Vec::new(),
            program: String::new(),
            timing: <_>::default(),
        };
        let rosters = Rosters::found(&SecretKey::from_seed([2; 32]), roster).unwrap();
        let tables = [1, 2, MESSAGES].map(TableId).into_iter().collect();
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            packer: Packer::new().with_snapshot_floor(64),
            pages: PageSet::new(),
            plan: Plan {
                tables,
                keep_ms: 20_000,
                max_bytes: REPORT_BYTES / 4,
                checkpoints_versions: false,
                edit: None,
            },
            heads: Vec::new(),
            signer: Signer::new(key, &rosters, NodeId(0), Incarnation::default()),
        }
    }

    pub fn entries(&mut self) -> Vec<Entry> {
        let (rng, mut entries) = (&mut self.rng, Vec::new());
        let event = |key: &[u8], value: u8, present: bool, cause| {
            let tuple = Tuple::new(key, &[value][..usize::from(present)]);
            Entry::Event { event: Event { tuple, present, cause }, note: None }
        };
        for _ in 0..rng.random_range(0..4) * rng.random_range(0..4) {
            let (peer, column) = (rng.random_range(0..3), rng.random_range(0..6));
            let position = self.packer.next_position() + entries.len() as u64;
            match rng.random_range(0..6) {
                0 => {
                    let table = MESSAGES + rng.random_range(0..2);
                    entries.push(Entry::Reset {
                        peer: NodeId(peer.into()),
                        reason: ResetReason::Silent,
                    });
                    entries.push(event(
                        &[2 * table, column, 0, peer],
                        0,
                        false,
                        Cause::Reset { reset: position },
                    ));
                }
                1 => {
                    let body = Commitment {
                        to: NodeId(0),
                        time: Time(1),
                        position,
                        sent: None,
                        received: None,
                    };
                    let signer = Signer { node: NodeId(peer.into()), ..self.signer.clone() };
                    entries.push(Entry::Batch(Box::new(signer.sign(body))));
                }
                2 => {
                    let space = 2 * (MESSAGES + rng.random_range(0..2)) + 1;
                    let cause = Cause::Rule {
                        rule: inquest_rules::RuleId(0),
                        trigger: 0,
                        support: <_>::default(),
                        replaces: None,
                    };
                    entries.push(Entry::Flush);
                    entries.push(event(
                        &[space, column % 2, 0, peer],
                        1,
                        rng.random_ratio(1, 3),
                        cause,
                    ));
                }
                _ => {
                    let key = [2 * INPUTS[rng.random_range(0..3)], column];
                    entries.push(event(&key, rng.random(), rng.random(), Cause::Input));
                }
            }
        }
        entries
    }

    fn pack(packer: &mut Packer, plan: Plan, entries: &[Entry]) -> Block {
        let time = packer.head().closed.plus_ms(1_000);
        for entry in entries.iter().cloned() {
            packer.push(&Record { position: 0, time, step: 0, entry });
        }
        packer.plan_notes(Some(plan));
        packer.close(time, Incarnation::default(), (time.0 / 37_000) as u32)
    }

    pub fn write(&mut self, entries: &[Entry]) -> Block {
        let block = Self::pack(&mut self.packer, self.plan, entries);
        self.pages.extend(block.pages.clone());
        self.heads.push(block.head);
        block
    }

    fn write_some(&mut self, blocks: usize) {
        for _ in 0..blocks {
            let entries = self.entries();
            self.write(&entries);
        }
    }

    /// With changes of plan, notes that outgrow their room, and losses.
    fn eventful(seed: u64, blocks: usize, mut each: impl FnMut(&Self, &[Entry])) -> Self {
        let mut log = Self::new(seed);
        for _ in 0..blocks {
            let mut entries = log.entries();
            match log.rng.random_range(0..40) {
                0 => {
                    log.plan.tables = [log.rng.random_range(1..=3), 2, MESSAGES]
                        .map(TableId)
                        .into_iter()
                        .collect()
                }
                1 => log.plan.max_bytes = 60,
                2..6 => log.plan.max_bytes = REPORT_BYTES / 4,
                6 if seed.is_multiple_of(2) => entries = vec![Entry::Lost],
                _ => {}
            }
            each(&log, &entries);
            log.write(&entries);
        }
        log
    }

    pub fn log(&self) -> Log<'_> {
        Log::new(&self.packer.head(), &self.pages)
    }

    fn seal(&self, sealed: Option<SealedNotes>) -> Option<SealedNotes> {
        let proof = NotesProof::of(&self.log(), sealed.as_ref(), REPORT_BYTES).unwrap()?;
        self.check(&proof.since(sealed.as_ref()), sealed)
    }

    fn check(&self, proof: &NotesProof, sealed: Option<SealedNotes>) -> Option<SealedNotes> {
        let head = self.packer.head();
        let extension = self.log().extension(head.blocks - 1).unwrap();
        Some(proof.check(sealed.as_ref(), &head, &extension)?.0)
    }

    /// The blocks in which the audit has found something that holds.
    fn audit(&self) -> Vec<(u64, Misnoted)> {
        let (log, program) = (self.log(), Program::parse(ROUTING).unwrap());
        let mut index = IndexAudit::resume(&log, 0, usize::MAX, |_| Ok(())).unwrap();
        let mut notes = NotesAudit::before(&log, 0);
        let audit = |number| {
            let block = log.open(number).unwrap();
            let take = |records: &[Record]| {
                notes.take(records);
                Ok(())
            };
            index.check(&block, take).unwrap();
            let mut suspects = notes.end_block(&block, &index, &program).into_iter();
            Some((number, suspects.find_map(|position| log.misnoted(number, position).unwrap())?))
        };
        (0..log.head().blocks).filter_map(audit).collect()
    }
}

#[test]
fn nothing_can_be_held_against_the_notes_of_a_correct_log() {
    for seed in 0..12 {
        let written = Writing::eventful(seed, 100, |_, _| {});
        let log = written.log();
        for (number, head) in (0..).zip(&written.heads) {
            for position in 0..head.end + 2 {
                assert_eq!(
                    log.misnoted(number, position),
                    Ok(None),
                    "{seed}: {position} in {number}"
                );
            }
        }
    }
}

#[test]
fn a_resumed_packer_writes_the_same_notes() {
    for seed in 0..6 {
        Writing::eventful(seed, 150, |log, entries| {
            let mut resumed = Packer::resume(&log.log()).unwrap().with_snapshot_floor(64);
            let block = Writing::pack(&mut log.packer.clone(), log.plan, entries);
            assert_eq!(Writing::pack(&mut resumed, log.plan, entries), block, "{seed}");
            assert!(block.outline().is_ok());
        });
    }
}

#[test]
fn the_audit_finds_each_kind_of_false_page() {
    fn changes(body: &mut Body) -> &mut List {
        body.changes.get_or_insert_default()
    }
    fn change_value(note: &mut Dated) {
        if let Note::Input { tuple, present: true, .. } = &mut note.what {
            *tuple = Tuple::new(tuple.key(), &[1, 2]);
        }
    }
    type Edit = fn(&mut Body);
    let lies: [(Edit, Misnoted); 10] = [
        (|it| it.roster_version += 1, Misnoted::Detached),
        (
            |it| {
                changes(it)
                    .notes
                    .retain(|it| !matches!(it.what, Note::Input { present: false, .. }))
            },
            Misnoted::Omitted,
        ),
        (
            |it| changes(it).notes.retain(|it| !matches!(it.what, Note::Reset { .. })),
            Misnoted::Omitted,
        ),
        (
            |it| changes(it).notes.retain(|it| !matches!(it.what, Note::Opened { .. })),
            Misnoted::Omitted,
        ),
        (|it| changes(it).sent.clear(), Misnoted::Omitted),
        (|it| changes(it).notes.iter_mut().for_each(change_value), Misnoted::False),
        (
            |it| {
                it.book
                    .iter_mut()
                    .for_each(|it| it.list.notes.retain(|it| !it.what.is_standing_input()))
            },
            Misnoted::Omitted,
        ),
        (
            |it| {
                it.book
                    .iter_mut()
                    .for_each(|it| it.list.notes.retain(|it| it.what.is_standing_input()))
            },
            Misnoted::Omitted,
        ),
        (|it| it.book.iter_mut().for_each(|it| it.list.sent.clear()), Misnoted::Omitted),
        (
            |it| {
                it.book
                    .iter_mut()
                    .for_each(|it| it.list.notes.iter_mut().for_each(|it| it.time.0 -= 1))
            },
            Misnoted::False,
        ),
    ];
    for (number, (edit, expected)) in lies.into_iter().enumerate() {
        let mut log = Writing::new(1);
        log.write_some(3);
        assert_eq!(log.audit(), []);
        log.plan.edit = Some(edit);
        log.write_some(60);
        assert_eq!(log.audit().first().map(|it| it.1), Some(expected), "lie {number}");
    }
}

#[test]
fn any_later_row_gives_the_same_pages_in_few_steps() {
    let (mut written, mut rows) = (Writing::new(3), Vec::<SealedNotes>::new());
    for _ in 0..300 {
        written.write_some(3);
        rows.push(written.seal(rows.last().copied()).unwrap());
    }
    let (log, mut most) = (written.log(), 0);
    let mut read = |row: &SealedNotes, time: Time| {
        let mut steps = 0;
        let get = |page: &_| log.notes_page(page).inspect(|_| steps += 1);
        let period = pages_for(row.last, [time; 2], usize::MAX, get).unwrap().unwrap();
        most = most.max(steps - period.pages().len());
        Vec::from_iter(period.pages().iter().map(|page| page.reference()))
    };
    for row in &rows {
        assert_eq!(row.since, rows[0].since);
        assert_eq!(read(row, row.until), read(&rows[rows.len() - 1], row.until));
    }
    assert!(most <= 3 * 7 + 2, "{most}");
    let last = rows[rows.len() - 1];
    let limited =
        pages_for(last.last, [rows[0].until, last.until], 20_000, |page| log.notes_page(page));
    assert!(matches!(limited, Err(Unread::TooLarge)));
}

#[test]
fn notes_are_bound_only_if_every_new_header_names_them() {
    for (seed, blocks) in (1..=33).enumerate() {
        let mut log = Writing::new(seed as u64);
        log.write_some(3);
        let (old, sealed) = (log.packer.head(), log.seal(None));
        log.write_some(blocks);
        let (head, extension) = (log.packer.head(), log.log().extension(old.blocks).unwrap());
        let bare = NotesProof::of(&log.log(), sealed.as_ref(), usize::MAX).unwrap().unwrap();
        let whole = bare.clone().with_headers_after(&log.log(), old.blocks).unwrap();
        let whole: NotesProof = inquest_roster::decode(&inquest_roster::encode(&whole)).unwrap();
        let narrow = extension.narrowed_to_last_blocks(Some(&old), whole.headers());
        let (_, pages) = whole.check(sealed.as_ref(), &head, &narrow).unwrap();
        let row = Some((&old, sealed.as_ref()));
        assert!(narrow.proves(Some(&old), &head));
        assert_eq!(whole.binds(row, &head, &narrow, &pages), blocks <= 32, "{blocks}");
        assert_eq!(bare.binds(row, &head, &narrow, &pages), blocks == 1, "{blocks}");

        // Each header that names another page than the chain has for its block is refused.
        for left_out in 1..pages.len() {
            let others = [&pages[..left_out], &pages[left_out + 1..]].concat();
            assert!(!whole.binds(row, &head, &narrow, &others), "{blocks}, {left_out}");
        }
    }
}

#[test]
fn a_row_takes_only_the_notes_that_its_head_names_and_that_go_on_from_its_own() {
    let [mut log, mut other] = [1, 2].map(Writing::new);
    log.write_some(5);
    other.write_some(5);
    let (sealed, foreign) = (log.seal(None), other.seal(None));
    let stale = NotesProof::of(&log.log(), sealed.as_ref(), REPORT_BYTES).unwrap().unwrap();
    log.write_some(5);
    other.write_some(5);
    assert_eq!(log.check(&stale, sealed), None, "a leader has left out the new pages");
    let others = NotesProof::of(&other.log(), None, REPORT_BYTES).unwrap().unwrap();
    assert_eq!(log.check(&others, None), None);
    assert_eq!(log.seal(foreign), None, "the node has rewritten its notes");
    assert_eq!(
        log.seal(sealed).map(|it| (it.since, it.until)),
        Some((sealed.unwrap().since, log.packer.head().closed))
    );

    // After a long outage the pages do not fit, and the chain speaks only for the time since.
    log.write_some(400);
    let restarted = log.seal(sealed).unwrap();
    assert!(restarted.since > Time(300_000) && restarted.until == log.packer.head().closed);
}

#[test]
fn a_block_with_too_many_changes_cuts_a_period_short_and_spoils_no_earlier_time() {
    let mut written = Writing::new(1);
    written.write_some(5);
    let flap = |present| {
        let event = Event { tuple: Tuple::new(&[2, 0], &[]), present, cause: Cause::Input };
        Entry::Event { event, note: None }
    };
    written.write(&Vec::from_iter((0..1_000).map(|it| flap(it % 2 == 0))));
    written.write_some(5);
    let (log, last) = (written.log(), written.seal(None).unwrap().last);
    let cut_at = |span: [u64; 2]| {
        let period = pages_for(last, span.map(Time), usize::MAX, |page| log.notes_page(page));
        period.unwrap().map(|period| period.cut_at)
    };
    assert_eq!(cut_at([2_000, 5_000]), Some(None));
    assert_eq!(cut_at([2_000, 9_000]), Some(Some(Time(5_000))));
    assert_eq!(cut_at([5_500, 9_000]), None);
    assert_eq!(cut_at([6_000, 9_000]), Some(None));
}

#[test]
fn a_mutated_proof_gives_the_true_row_or_none() {
    let mut log = Writing::new(4);
    log.write_some(5);
    let sealed = log.seal(None);
    log.write_some(5);
    let proof = NotesProof::of(&log.log(), sealed.as_ref(), REPORT_BYTES).unwrap().unwrap();
    let (truth, mut refused) = (log.check(&proof, sealed).unwrap(), 0);
    for _ in 0..3_000 {
        let Ok(mutated) = decode(&mutate(encode(&proof), &mut log.rng)) else { continue };
        match log.check(&mutated, sealed) {
            Some(row) => assert_eq!(row, truth),
            None => refused += 1,
        }
    }
    assert!(refused > 1_000, "{refused}");
}

#[test]
fn a_mutated_page_is_refused_or_has_another_hash() {
    let mut written = Writing::new(5);
    let (mut read, mut refused) = (0, 0);
    for _ in 0..40 {
        written.write_some(2);
        let last = written.seal(None).unwrap().last;
        let bytes = written.log().notes_page(&last).unwrap().packed().bytes.clone();
        for _ in 0..200 {
            let mutated = mutate(bytes.to_vec(), &mut written.rng).into();
            let Ok(page) = NotesPage::unpack(&Packed { id: last.id, bytes: mutated }).map(Arc::new)
            else {
                continue;
            };
            assert_eq!(page.reference() == last, page.packed().bytes == bytes);
            let get = |wanted: &PageRef| match *wanted == page.reference() {
                true => Ok(page.clone()),
                false => written.log().notes_page(wanted),
            };
            match pages_for(page.reference(), [page.closed(); 2], REPORT_BYTES, get) {
                Ok(Some(period)) if period.read().is_ok() => read += 1,
                _ => refused += 1,
            }
        }
    }
    assert!(read > 500 && refused > 500, "{read}, {refused}");
}

fn mutate(mut bytes: Vec<u8>, rng: &mut ChaCha8Rng) -> Vec<u8> {
    let at = rng.random_range(0..bytes.len());
    match rng.random_range(0..8) {
        0 => bytes.truncate(at),
        1 => drop(bytes.splice(at..at, [0xff; 9])),
        2 | 3 => bytes[at] = rng.random(),
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
    bytes
}
