//! Turns a filed leaf back into records. Any bytes may come here.

use inquest_roster::short::same;
use inquest_roster::{Position, Time, decode};
use inquest_rules::{Cause, Event, RuleId, Support, Tuple};

use super::{
    Columns, Context, FULL_VALUE_BYTES, Fields, MAX_RECORDS, filed_tag, form, mode, opens_step,
    part,
};
use crate::codec::{decode_other, tag};
use crate::filing::{filed, parts};
use crate::rows::Rows;
use crate::run::{self, Positions};
use crate::tree::Extent;
use crate::wire::{Input, unzigzag};
use crate::{Entry, Placed, Record};

/// A leaf in memory. Each record is put together only when it is read.
#[derive(Debug)]
pub(crate) struct Filed {
    pub rows: Rows,
    /// A blank, and then those of each row.
    fields: Vec<Fields>,
    supports: Vec<Position>,
    bytes: Vec<u8>,
}

/// A leaf's number, and the rest of its content, which starts as that of a run's leaf does.
pub(crate) fn entries_of(mut input: Input) -> Option<(u64, Input)> {
    Some((input.varint()?, input))
}

impl Filed {
    /// In the extent, the `step` of the first entry is the leaf's number.
    pub fn decode(input: Input) -> Option<(Self, Extent)> {
        let (number, entries) = entries_of(input)?;
        let count = { entries }.number().filter(|&count| count <= MAX_RECORDS)?;
        let mut rows = Rows::with_capacity(count, 12 * count);
        let (mut extent, rest) = run::decode(entries, Positions::BY_SPACE, &mut rows)?;
        extent.first.step = number;
        let [forms, models, times, causes, distant, lengths, values, others] = rest.columns()?;
        let columns = Columns { forms, models, times, causes, distant, lengths, values, others };
        let mut reader = Reader { rows: &rows, columns, context: Context::new(count) };
        (0..count).try_for_each(|index| reader.record(index))?;
        extent.spaces |= reader.context.sessions_bit();
        let Columns { forms, models, times, causes, distant, lengths, values, others } =
            reader.columns;
        let Context { seen: fields, supports, bytes, .. } = reader.context;
        let spent = [forms, models, times, causes, distant, lengths, values, others];
        spent
            .iter()
            .all(Input::is_empty)
            .then_some((Self { rows, fields, supports, bytes }, extent))
    }

    /// The first row with this position.
    #[inline]
    pub fn place_of(&self, position: Position) -> Option<usize> {
        self.rows.positions().position(|it| it == position)
    }

    /// With whether the record opens a step.
    #[inline]
    pub fn placed(&self, index: usize) -> (Placed, bool) {
        let Fields { time, step, tag, .. } = self.fields[index + 1];
        (Placed { time, step }, opens_step(tag))
    }

    /// Reads a word from each cache line that says where a row's record is.
    #[inline]
    pub fn touch_fields(&self, index: usize) -> u64 {
        let fields = self.fields.get(index + 1);
        self.rows.position(index).unwrap_or(0)
            ^ fields.map_or(0, |it| it.step ^ u64::from(it.value.start) ^ u64::from(it.tag))
    }

    /// The same for its key, value and support.
    #[inline]
    pub fn touch_bytes(&self, index: usize) -> u64 {
        let Some((row, fields)) = self.rows.get(index).zip(self.fields.get(index + 1)) else {
            return 0;
        };
        let byte = |bytes: Option<&u8>| bytes.map_or(0, |&it| u64::from(it));
        byte(row.key.first())
            ^ byte(self.bytes.get(fields.value.start as usize))
            ^ self.supports.get(fields.support.start as usize).unwrap_or(&0)
    }

    /// None if the record is no event and does not have its row's key, or its note does not decode.
    pub fn record(&self, index: usize) -> Option<Record> {
        let mut record = Record { position: 0, time: Time(0), step: 0, entry: Entry::Flush };
        self.read_into(index, &mut record).map(|()| record)
    }

    /// The same, put together where it will stay.
    #[inline]
    pub fn read_into(&self, index: usize, record: &mut Record) -> Option<()> {
        let (row, fields) = (self.rows.at(index), &self.fields[index + 1]);
        let &Fields { tag, time, step, trigger, .. } = fields;
        (record.position, record.time, record.step) = (row.position, time, step);
        let (rule, other) = (RuleId(fields.rule), part(&self.bytes, &fields.other));
        let support = || match *part(&self.supports, &fields.support) {
            [] => Support::new(),
            [a] => Support::from_buf_and_len([a, 0, 0], 1),
            [a, b] => Support::from_buf_and_len([a, b, 0], 2),
            ref more => Support::from_slice(more),
        };
        let cause = match tag & tag::KIND {
            tag::INPUT => Cause::Input,
            tag::CHOICE => Cause::Choice { rule, support: support() },
            tag::RECEIVE => Cause::Receive { sent_at: trigger },
            tag::RESET => Cause::Reset { reset: trigger },
            tag::RULE => {
                let replaces = (tag & tag::REPLACES != 0).then_some(fields.replaces);
                Cause::Rule { rule, trigger, support: support(), replaces }
            }
            _ => {
                record.entry = decode_other(other)?;
                let (key, live) = record.entry.key()?;
                let fits = (live, filed_tag(&record.entry)) == (row.live, tag);
                return (fits && same(&filed(&key), row.key)).then_some(());
            }
        };
        let note = if tag & tag::NOTE != 0 { Some(decode(other).ok()?) } else { None };
        let event = Event { tuple: Tuple::EMPTY, present: row.live, cause };
        record.entry = Entry::Event { event, note };
        if let Entry::Event { event, .. } = &mut record.entry {
            event.tuple.overwrite(parts(row.key), part(&self.bytes, &fields.value));
        }
        Some(())
    }

    /// About the bytes of memory that it takes.
    pub fn weight(&self) -> usize {
        self.rows.weight()
            + size_of_val(&self.fields[..])
            + self.supports.capacity() * size_of::<Position>()
            + self.bytes.capacity()
    }
}

struct Reader<'a> {
    rows: &'a Rows,
    columns: Columns<Input<'a>>,
    context: Context,
}

impl Reader<'_> {
    #[inline]
    fn record(&mut self, index: usize) -> Option<()> {
        let (row, form) = (self.rows.at(index), self.columns.forms.byte()?);
        (self.context.value_bytes < FULL_VALUE_BYTES).then_some(())?;
        let sibling = self.context.sibling(row.key);
        let model = match self.columns.models.number::<usize>()? {
            0 => sibling.1,
            code => {
                self.context.distance = if code > 1 { code - 1 } else { self.context.distance };
                (index + 1).checked_sub(self.context.distance)?
            }
        };
        let (alike, kind) = (self.context.alike(sibling, model), form & tag::KIND);
        let Fields { time, step, .. } = self.context.seen[model];
        let tag = form & (tag::KIND | tag::REPLACES | tag::NOTE);
        let mut fields = Fields { tag, space: sibling.0, time, step, ..Fields::default() };
        if form & form::SAME_TIME == 0 {
            fields.time = Time(self.columns.times.delta(time.0)?);
        }
        let at = At { rows: self.rows, index, trigger: 0 };
        if opens_step(tag) {
            fields.step = row.position;
        } else if form & form::SAME_STEP == 0 {
            fields.step = at.pointer(&mut self.columns.causes, alike.step)?;
        }
        match kind {
            tag::INPUT | tag::CHOICE | tag::NO_EVENT => {}
            tag::RECEIVE => {
                let last = self.context.last_sent(row.key);
                *last = self.columns.distant.delta(*last)?;
                fields.trigger = *last;
            }
            tag::RESET | tag::RULE => {
                let at = At { trigger: fields.step, ..at };
                fields.trigger = at.pointer(&mut self.columns.causes, alike.trigger)?;
            }
            _ => return None,
        }
        let at = At { trigger: fields.trigger, ..at };
        if kind == tag::RULE && tag & tag::REPLACES != 0 {
            fields.replaces = at.pointer(&mut self.columns.distant, alike.replaces)?;
        }
        if matches!(kind, tag::CHOICE | tag::RULE) {
            self.grounds(form, at, &alike, &mut fields)?;
        }
        if kind != tag::NO_EVENT {
            self.value(model, &mut fields)?;
        }
        if kind == tag::NO_EVENT || tag & tag::NOTE != 0 {
            fields.other = self.context.keep(self.columns.others.sized()?);
        }
        self.context.remember(fields);
        Some(())
    }

    #[inline]
    fn grounds(&mut self, form: u8, at: At, alike: &Fields, fields: &mut Fields) -> Option<()> {
        let Self { columns, context, .. } = self;
        let count;
        (fields.rule, count) = match form & form::SAME_RULE {
            0 => (columns.lengths.number()?, columns.lengths.number()?),
            _ => (alike.rule, alike.support.len()),
        };
        let start = context.supports.len() as u32;
        for slot in 0..count {
            let cited = at.pointer(&mut columns.causes, context.cited(alike, slot))?;
            context.supports.push(cited);
        }
        fields.support = start..context.supports.len() as u32;
        Some(())
    }

    #[inline]
    fn value(&mut self, model: usize, fields: &mut Fields) -> Option<()> {
        let Self { columns, context, .. } = self;
        let code = columns.lengths.number::<usize>()?;
        let Some(further) = code.checked_sub(2) else {
            fields.value = if code == 0 { context.seen[model].value.clone() } else { 0..0 };
            return Some(());
        };
        let base = context.seen[(context.seen.len() - 1).checked_sub(further / 2)?].value.clone();
        if further % 2 == 0 {
            fields.value = base;
            return Some(());
        }
        let kept = Some(usize::from(columns.lengths.byte()?)).filter(|&kept| kept <= base.len())?;
        let start = context.keep(columns.values.take(columns.lengths.number()?)?).start;
        context.bytes.extend_from_within(base.end as usize - kept..base.end as usize);
        fields.value = start..context.bytes.len() as u32;
        Some(())
    }
}

/// The record whose pointers are being read.
#[derive(Clone, Copy)]
struct At<'a> {
    rows: &'a Rows,
    index: usize,
    trigger: Position,
}

impl At<'_> {
    #[inline(always)]
    fn pointer(self, column: &mut Input, alike: Position) -> Option<Position> {
        let code = column.varint()?;
        match (code & 3, code >> 2) {
            (mode::FROM_ALIKE, delta) => Some(unzigzag(delta, alike)),
            (mode::FROM_POSITION, back) => Some(self.rows.position(self.index)?.wrapping_sub(back)),
            (mode::ROW, delta) => {
                self.rows.position(unzigzag(delta, self.index as u64).try_into().ok()?)
            }
            _ if code == mode::TRIGGER => Some(self.trigger),
            _ if code == mode::SPELLED_OUT => column.varint(),
            _ => None,
        }
    }
}
