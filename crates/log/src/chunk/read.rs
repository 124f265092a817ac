//! Turns a chunk's columns back into records. Any bytes may come here.

use std::cell::RefCell;
use std::ops::Range;

use inquest_roster::{Position, Time};
use inquest_rules::Cause;

use super::decoded::{Chunk, Fields, Kept, Row};
use super::{
    Columns, Context, FULL_TUPLE_BYTES, MAX_RECORDS, REPLACES, SHORT_SUPPORT, SUPPORT, Seen, Shape,
    TRIGGER, mode,
};
use crate::Entry;
use crate::codec::{decode_other, tag};
use crate::page::Kind;
use crate::tree::{Extent, Rises, Separator};
use crate::wire::{Input, unzigzag};

thread_local! {
    static CONTEXT: RefCell<Context> = RefCell::new(Context::new());
}

pub(crate) fn decode(kind: Kind, input: Input) -> Option<(Chunk, Extent)> {
    CONTEXT.with_borrow_mut(|context| decode_in(context, kind, input))
}

fn decode_in(context: &mut Context, kind: Kind, mut input: Input) -> Option<(Chunk, Extent)> {
    let (position, time) = (input.varint()?, Time(input.varint()?));
    let step = input.delta(position)?;
    let [shapes, models, lengths, pointers, new_shapes, stems, values, others] = input.columns()?;
    let columns = Columns { shapes, models, lengths, pointers, new_shapes, stems, values, others };
    let count = Some(shapes.0.len()).filter(|&count| count <= MAX_RECORDS)?;
    context.start(position, time, step);
    let mut reader = Reader { kind, columns, context, shape: Shape(0) };
    let (mut rows, mut boxed_bytes) = (Vec::with_capacity(count), 0);
    let mut rises = Rises::new();
    for &shape in shapes.0 {
        let row = reader.row(shape.into())?;
        if kind == Kind::Records && rises.last().is_none_or(|last| row.time > last.1) {
            rises.push((row.position, row.time));
        }
        boxed_bytes += row.entry.boxed_bytes();
        rows.push(row);
    }
    let &Row { position, time, .. } = rows.first()?;
    let first = Separator { position, time, step, ..Separator::default() };
    let Columns { models, lengths, pointers, new_shapes, stems, values, others, .. } =
        reader.columns;
    let spent = [models, lengths, pointers, new_shapes, stems, values, others];
    let (Context { position, step, .. }, bytes) = (&*reader.context, reader.context.bytes.clone());
    let extent = Extent::of_chunk(first, position - 1, *step, count, rises);
    spent.iter().all(Input::is_empty).then_some((Chunk { rows, bytes, boxed_bytes }, extent))
}

struct Reader<'a> {
    kind: Kind,
    columns: Columns<Input<'a>>,
    context: &'a mut Context,
    shape: Shape,
}

impl Reader<'_> {
    #[inline]
    fn row(&mut self, shape: usize) -> Option<Row> {
        let (context, columns) = (&mut self.context, &mut self.columns);
        if shape == context.shapes.len() {
            context.shapes.push(Shape(columns.new_shapes.varint()?));
        }
        let shape =
            *context.shapes.get(shape).filter(|_| context.tuple_bytes < FULL_TUPLE_BYTES)?;
        let is_copy = self.kind == Kind::Copies;
        let gap = if is_copy { columns.lengths.varint()? } else { 0 };
        let position = context.position.checked_add(gap)?;
        context.position = position.checked_add(1)?;
        if shape.has(Shape::NEW_TIME) {
            context.time.0 = columns.lengths.delta(context.time.0)?;
        }
        let own_step = match shape.has(Shape::OWN_STEP) {
            true if is_copy => Some(columns.lengths.delta(position)?),
            true => return None,
            false => None,
        };
        self.shape = shape;
        let entry = match shape.kind() {
            tag::NO_EVENT => Kept::from(decode_other(columns.others.sized()?)?),
            _ => self.event(position)?,
        };
        let usual_step = if entry.opens_step() { position } else { self.context.step };
        self.context.step = own_step.unwrap_or(usual_step);
        Some(Row { position, time: self.context.time, step: self.context.step, entry })
    }

    #[inline]
    fn event(&mut self, position: Position) -> Option<Kept> {
        let (shape, kind) = (self.shape, self.shape.kind());
        let mut seen = Seen { position, space: shape.space(), ..Seen::default() };
        let model = self.key(&mut seen)?;
        self.value(&model, &mut seen)?;
        match kind {
            tag::INPUT | tag::CHOICE | tag::RECEIVE => {}
            tag::RESET | tag::RULE => self.pointer(TRIGGER, &model, &mut seen)?,
            _ => return None,
        }
        if kind == tag::RULE && shape.has(tag::REPLACES.into()) {
            self.pointer(REPLACES, &model, &mut seen)?;
        }
        let has_support = matches!(kind, tag::CHOICE | tag::RULE);
        for slot in SUPPORT..SUPPORT + if has_support { shape.supports() } else { 0 } {
            self.pointer(slot, &model, &mut seen)?;
        }
        let mut pointers = seen.pointers;
        if kind == tag::RECEIVE {
            self.context.sent_at = self.context.sent_at.wrapping_add(1);
            if shape.has(Shape::NEW_SENT_AT) {
                self.context.sent_at = self.columns.pointers.delta(self.context.sent_at)?;
            }
            pointers[0] = self.context.sent_at;
        }
        let narrow = |range: &Range<usize>| range.start as u32..range.end as u32;
        let (peer, stem, value) = (self.context.peer, narrow(&seen.stem), narrow(&seen.value));
        let fields = Fields { shape, peer, stem, value, pointers };
        self.context.remember(seen);
        let is_long =
            has_support && shape.has(Shape::LONG_SUPPORT) && shape.supports() == SHORT_SUPPORT;
        match is_long || shape.has(tag::NOTE.into()) {
            true => self.whole(&fields, is_long).map(Kept::from),
            false => Some(Kept::Fields(fields)),
        }
    }

    /// Reads the rest of an event's support if that `is_long`, and its note.
    fn whole(&mut self, fields: &Fields, is_long: bool) -> Option<Entry> {
        let mut event = fields.event(&self.context.bytes);
        if let Cause::Rule { support, .. } | Cause::Choice { support, .. } = &mut event.cause
            && is_long
        {
            for _ in 0..self.columns.lengths.varint()? {
                support.push(self.columns.pointers.delta(support[support.len() - 2])?);
            }
        }
        let note = match fields.shape.has(tag::NOTE.into()) {
            true => Some(inquest_roster::decode(self.columns.others.sized()?).ok()?),
            false => None,
        };
        Some(Entry::Event { event, note })
    }

    /// Gives the model.
    #[inline]
    fn key(&mut self, seen: &mut Seen) -> Option<Seen> {
        let Self { shape, context, columns, .. } = self;
        if shape.has(Shape::EMPTY_KEY) {
            return context.seen.last().cloned();
        }
        if shape.has(Shape::NEW_PEER) {
            context.peer = columns.stems.take(2)?.try_into().ok()?;
        }
        if shape.has(Shape::NEW_DISTANCE) {
            context.distance = columns.models.number()?;
        }
        let distance = if shape.has(Shape::NEW_STEM) { 1 } else { context.distance };
        let model = context.seen.get(context.seen.len().checked_sub(distance)?)?.clone();
        seen.stem = model.stem.clone();
        if shape.has(Shape::NEW_STEM) {
            let shared =
                columns.lengths.number::<usize>().filter(|&shared| shared <= model.stem.len())?;
            let (start, rest) =
                (context.bytes.len(), columns.stems.take(columns.lengths.number()?)?);
            context.bytes.extend_from_within(model.stem.start..model.stem.start + shared);
            seen.stem = start..context.keep(rest).end;
        }
        let key_bytes = 1 + seen.stem.len() + if shape.has(Shape::HAS_PEER) { 2 } else { 0 };
        (key_bytes <= u16::MAX.into()).then_some(model)
    }

    #[inline]
    fn value(&mut self, model: &Seen, seen: &mut Seen) -> Option<()> {
        let Self { shape, context, columns, .. } = self;
        if shape.has(Shape::NEW_VALUE) {
            let shared =
                columns.lengths.number::<usize>().filter(|&shared| shared <= model.value.len())?;
            let start = context.keep(columns.values.take(columns.lengths.number()?)?).start;
            context.bytes.extend_from_within(model.value.end - shared..model.value.end);
            seen.value = start..context.bytes.len();
        } else if shape.has(Shape::HAS_VALUE) {
            seen.value = model.value.clone();
        }
        Some(())
    }

    #[inline(always)]
    fn pointer(&mut self, slot: usize, model: &Seen, seen: &mut Seen) -> Option<()> {
        let pointer = match self.shape.0 >> Shape::mode_shift(slot) & 7 {
            mode::CACHED => *self.context.cache.get(usize::from(self.columns.models.byte()?))?,
            mode @ (mode::FROM_POSITION | mode::FROM_MODEL) => {
                let code = self.columns.pointers.varint()?;
                let pointer = match mode {
                    mode::FROM_POSITION => seen.position.wrapping_sub(code),
                    _ => unzigzag(code, model.pointers[slot]),
                };
                self.context.remember_pointer(slot, pointer);
                pointer
            }
            guess => self.context.guesses(model, seen, slot)[guess as usize],
        };
        seen.pointers[slot] = pointer;
        Some(())
    }
}
