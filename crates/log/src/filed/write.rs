//! Chooses a model and a form for each record of a filed leaf.

use std::ops::Range;

use inquest_roster::short::{order, same};
use inquest_roster::{Position, encode};
use inquest_rules::{Cause, RuleId};

use super::{Columns, Context, Fields, Filed, filed_tag, form, mode, opens_step, part};
use crate::filing::filed;
use crate::page::Kind;
use crate::rows::Row;
use crate::run::{self, Positions};
use crate::tree::Separator;
use crate::wire::{Input, Put, zigzag};
use crate::{Entry, Record};

const PLACES: usize = 128;

#[derive(Default)]
pub(super) struct Encoder {
    entries: run::Encoder,
    columns: Columns<Vec<u8>>,
    content: Vec<u8>,
}

/// Where the block's records lie in its run.
pub(super) struct Ranks<'a> {
    /// The block's first position, and the rank of each record from there on.
    pub start: Position,
    pub all: &'a [u32],
    /// Those of this leaf.
    pub own: Range<u32>,
}

struct Writer<'a> {
    columns: &'a mut Columns<Vec<u8>>,
    context: Context,
    ranks: &'a Ranks<'a>,
    /// The last record whose step, and whose value, had each hash. A miss only costs bytes.
    by_step: [u8; PLACES],
    by_value: [u8; PLACES],
}

impl Encoder {
    /// The first entry, spaces and content of a leaf with all these `rows`, of which there is at least one.
    pub fn leaf<'a>(
        &mut self,
        number: u64,
        rows: impl Iterator<Item = (Row<'a>, &'a Record)> + Clone,
        ranks: &Ranks,
    ) -> (Separator, u64, &[u8]) {
        let Self { entries, columns, content } = self;
        content.clear();
        content.push(Kind::Filed as u8);
        content.varint(number);
        let listed = entries.append(rows.clone().map(|it| it.0), Positions::BY_SPACE, content);
        let (first, spaces) = listed.expect("a leaf has a record");
        let (context, by_step) = (Context::new(ranks.own.len()), [0; PLACES]);
        let mut writer = Writer { columns, context, ranks, by_step, by_value: by_step };
        rows.for_each(|(row, record)| writer.record(row.key, record));
        let spaces = spaces | writer.context.sessions_bit();
        let Columns { forms, models, times, causes, distant, lengths, values, others } = columns;
        for column in [forms, models, times, causes, distant, lengths, values, others] {
            content.sized(column);
            column.clear();
        }
        (Separator { step: number, ..first }, spaces, content)
    }
}

/// The content of a filed leaf after `edit`, if it is one and that changes it. Records without a key are left out.
pub(crate) fn rewritten(content: &[u8], edit: impl FnOnce(&mut Vec<Record>)) -> Option<Vec<u8>> {
    let (leaf, extent) = Filed::decode(Input(content.strip_prefix(&[Kind::Filed as u8])?))?;
    let records: Vec<_> = (0..extent.count).map(|at| leaf.record(at)).collect::<Option<_>>()?;
    let mut edited = records.clone();
    edit(&mut edited);
    (edited != records).then_some(())?;
    let keyed = edited.iter().filter_map(|it| Some((it.entry.key()?, it)));
    let mut keyed = Vec::from_iter(keyed.map(|((key, live), it)| (filed(&key), live, it)));
    keyed.sort_by(|a, b| order(&a.0, &b.0).then(a.2.position.cmp(&b.2.position)));
    keyed.truncate(run::FULL_ENTRIES);
    if keyed.is_empty() {
        return Some(vec![Kind::Filed as u8]);
    }
    let rows = keyed.iter().map(|&(ref key, live, record)| {
        (Row { key, position: record.position, live, payload: &[] }, record)
    });
    let ranks = Ranks { start: 0, all: &[], own: 0..0 };
    Some(Encoder::default().leaf(extent.first.step, rows, &ranks).2.to_vec())
}

impl Writer<'_> {
    #[inline]
    fn record(&mut self, key: &[u8], record: &Record) {
        let (&Record { position, time, step, .. }, sibling) = (record, self.context.sibling(key));
        let tag = filed_tag(&record.entry);
        let model = self.choose_model(step, sibling.1);
        let alike = self.context.alike(sibling, model);
        let mut fields = Fields { tag, space: sibling.0, time, step, ..Fields::default() };
        let (mut form, earlier) = (tag, &self.context.seen[model]);
        if time == earlier.time {
            form |= form::SAME_TIME;
        } else {
            self.columns.times.delta(time.0, earlier.time.0);
        }
        let at = At { ranks: self.ranks, index: self.context.seen.len() - 1, position, trigger: 0 };
        if step == earlier.step {
            form |= form::SAME_STEP;
        } else if !opens_step(tag) {
            at.pointer(step, alike.step, &mut self.columns.causes);
        }
        match &record.entry {
            Entry::Event { event, note } => {
                form |= self.cause(key, &event.cause, at, &alike, &mut fields);
                fields.value = self.value(event.tuple.value(), model);
                note.iter().for_each(|note| self.columns.others.sized(&encode(note)));
            }
            entry => self.columns.others.sized(&encode(entry)),
        }
        self.columns.forms.push(form);
        self.context.remember(fields);
    }

    /// The last record of the same step, or else its `sibling`.
    #[inline]
    fn choose_model(&mut self, step: Position, sibling: usize) -> usize {
        let Context { seen, distance, .. } = &mut self.context;
        let place = &mut self.by_step[place_of(step)];
        let last = usize::from(std::mem::replace(place, seen.len() as u8));
        if last == 0 || seen[last].step != step || seen[sibling].step == step {
            self.columns.models.push(0);
            return sibling;
        }
        let (back, previous) = (seen.len() - last, *distance);
        self.columns.models.varint(if back == previous { 1 } else { back as u64 + 1 });
        *distance = back;
        last
    }

    /// Gives the flags that it adds to the form.
    #[inline]
    fn cause(&mut self, key: &[u8], cause: &Cause, at: At, alike: &Fields, own: &mut Fields) -> u8 {
        if let Cause::Rule { trigger, .. } | Cause::Reset { reset: trigger } = *cause {
            At { trigger: own.step, ..at }.pointer(
                trigger,
                alike.trigger,
                &mut self.columns.causes,
            );
            own.trigger = trigger;
        }
        let at = At { trigger: own.trigger, ..at };
        match *cause {
            Cause::Input | Cause::Reset { .. } => 0,
            Cause::Receive { sent_at } => {
                let last = std::mem::replace(self.context.last_sent(key), sent_at);
                self.columns.distant.delta(sent_at, last);
                own.trigger = sent_at;
                0
            }
            Cause::Choice { rule, ref support } => self.grounds(rule, support, at, alike, own),
            Cause::Rule { rule, ref support, replaces, .. } => {
                if let Some(replaces) = replaces {
                    at.pointer(replaces, alike.replaces, &mut self.columns.distant);
                    own.replaces = replaces;
                }
                self.grounds(rule, support, at, alike, own)
            }
        }
    }

    #[inline]
    fn grounds(
        &mut self,
        RuleId(rule): RuleId,
        support: &[Position],
        at: At,
        alike: &Fields,
        own: &mut Fields,
    ) -> u8 {
        let Self { columns, context, .. } = self;
        let is_same = (rule, support.len()) == (alike.rule, alike.support.len());
        if !is_same {
            columns.lengths.varint(rule.into());
            columns.lengths.varint(support.len() as u64);
        }
        for (slot, &cited) in support.iter().enumerate() {
            at.pointer(cited, context.cited(alike, slot), &mut columns.causes);
        }
        let start = context.supports.len() as u32;
        context.supports.extend_from_slice(support);
        (own.rule, own.support) = (rule, start..context.supports.len() as u32);
        if is_same { form::SAME_RULE } else { 0 }
    }

    #[inline]
    fn value(&mut self, value: &[u8], model: usize) -> Range<u32> {
        let Self { columns, context, by_value, .. } = self;
        let (count, of) = (context.seen.len(), |at: usize| context.seen[at].value.clone());
        if value.is_empty() || same(part(&context.bytes, &of(model)), value) {
            columns.lengths.push(value.is_empty().into());
            return if value.is_empty() { 0..0 } else { of(model) };
        }
        let ends = value.iter().take(4).chain(value.last());
        let hash = ends.fold(value.len() as u64, |hash, &byte| hash << 8 | u64::from(byte));
        let twin = usize::from(std::mem::replace(&mut by_value[place_of(hash)], count as u8));
        if same(part(&context.bytes, &of(twin)), value) {
            columns.lengths.varint(2 * (count - twin) as u64);
            return of(twin);
        }
        let shared = |at: usize| {
            let pairs = part(&context.bytes, &of(at)).iter().rev().zip(value.iter().rev());
            (pairs.take(u8::MAX.into()).take_while(|(a, b)| a == b).count(), at)
        };
        let (kept, base) = shared(model).max(shared(count - 1));
        columns.lengths.varint(2 * (count - base) as u64 + 1);
        columns.lengths.push(kept as u8);
        columns.lengths.varint((value.len() - kept) as u64);
        columns.values.extend_from_slice(&value[..value.len() - kept]);
        context.keep(value)
    }
}

/// The record whose pointers are being written.
#[derive(Clone, Copy)]
struct At<'a> {
    ranks: &'a Ranks<'a>,
    index: usize,
    position: Position,
    trigger: Position,
}

impl At<'_> {
    #[inline(always)]
    fn pointer(self, pointer: Position, alike: Position, column: &mut Vec<u8>) {
        if pointer == self.trigger || pointer == alike {
            return column.push(if pointer == self.trigger { mode::TRIGGER as u8 } else { 0 });
        }
        let Ranks { start, all, own } = self.ranks;
        let rank = usize::try_from(pointer.wrapping_sub(*start)).ok().and_then(|at| all.get(at));
        let row = rank.filter(|rank| own.contains(rank)).map(|rank| rank - own.start);
        let (number, mode) = (zigzag(pointer, alike), mode::FROM_ALIKE)
            .min((self.position.wrapping_sub(pointer), mode::FROM_POSITION))
            .min((row.map_or(u64::MAX, |row| zigzag(row.into(), self.index as u64)), mode::ROW));
        if number < 1 << 62 {
            column.varint(number << 2 | mode);
        } else {
            column.varint(mode::SPELLED_OUT);
            column.varint(pointer);
        }
    }
}

/// It steers which model is chosen, so it must be the same on every machine.
#[inline]
fn place_of(hash: u64) -> usize {
    (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % PLACES
}
