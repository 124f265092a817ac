//! Turns a chunk's columns back into records. Any bytes may come here.

use inquest_roster::short::Short;
use inquest_roster::{Position, Time};
use inquest_rules::{Cause, Event, RuleId, Support, Tuple};

use super::{
    Columns, Context, FULL_TUPLE_BYTES, MAX_RECORDS, REPLACES, SHORT_SUPPORT, SUPPORT, Seen, Shape,
    TRIGGER, mode,
};
use crate::codec::{decode_other, tag};
use crate::page::Kind;
use crate::tree::{Extent, Separator};
use crate::wire::{Input, unzigzag};
use crate::{Entry, Record};

pub(crate) fn decode(kind: Kind, mut input: Input, mut sink: impl FnMut(Record)) -> Option<Extent> {
    let (position, time) = (input.varint()?, Time(input.varint()?));
    let step = input.delta(position)?;
    let [shapes, models, lengths, pointers, new_shapes, stems, values, others] = input.columns()?;
    let columns = Columns { shapes, models, lengths, pointers, new_shapes, stems, values, others };
    let count = Some(shapes.0.len()).filter(|&count| count <= MAX_RECORDS)?;
    let context = Context::new(position, time, step);
    let mut reader = Reader { kind, columns, context, shape: Shape(0), key: Short::new() };
    let mut first = None;
    for &shape in shapes.0 {
        let record = reader.record(shape.into())?;
        first.get_or_insert_with(|| Separator::of_record(&record, step));
        sink(record);
    }
    let Columns { models, lengths, pointers, new_shapes, stems, values, others, .. } =
        reader.columns;
    let spent = [models, lengths, pointers, new_shapes, stems, values, others];
    let (first, Context { position, step, .. }) = (first?, reader.context);
    spent.iter().all(Input::is_empty).then(|| Extent::of_chunk(first, position - 1, step, count))
}

struct Reader<'a> {
    kind: Kind,
    columns: Columns<Input<'a>>,
    context: Context,
    shape: Shape,
    key: Short,
}

impl Reader<'_> {
    #[inline]
    fn record(&mut self, shape: usize) -> Option<Record> {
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
        let entry = match shape.0 as u8 & tag::KIND {
            tag::NO_EVENT => decode_other(columns.others.sized()?)?,
            _ => self.event(position)?,
        };
        let usual_step = if entry.opens_step() { position } else { self.context.step };
        self.context.step = own_step.unwrap_or(usual_step);
        Some(Record { position, time: self.context.time, step: self.context.step, entry })
    }

    #[inline]
    fn event(&mut self, position: Position) -> Option<Entry> {
        let (shape, tag) = (self.shape, self.shape.0 as u8);
        let mut seen = Seen { position, space: shape.space(), ..Seen::default() };
        let model = self.key(&mut seen)?;
        self.value(&model, &mut seen)?;
        let rule = RuleId((shape.0 >> Shape::RULE_SHIFT) as u16);
        let cause = match tag & tag::KIND {
            tag::INPUT => Cause::Input,
            tag::CHOICE => Cause::Choice { rule, support: self.support(&model, &mut seen)? },
            tag::RECEIVE => {
                let mut sent_at = self.context.sent_at.wrapping_add(1);
                if shape.has(Shape::NEW_SENT_AT) {
                    sent_at = self.columns.pointers.delta(sent_at)?;
                }
                self.context.sent_at = sent_at;
                Cause::Receive { sent_at }
            }
            tag::RESET => Cause::Reset { reset: self.pointer(TRIGGER, &model, &mut seen)? },
            tag::RULE => {
                let trigger = self.pointer(TRIGGER, &model, &mut seen)?;
                let replaces = match tag & tag::REPLACES {
                    0 => None,
                    _ => Some(self.pointer(REPLACES, &model, &mut seen)?),
                };
                Cause::Rule { rule, trigger, replaces, support: self.support(&model, &mut seen)? }
            }
            _ => return None,
        };
        let note = match tag & tag::NOTE {
            0 => None,
            _ => Some(inquest_roster::decode(self.columns.others.sized()?).ok()?),
        };
        let tuple = Tuple::new(&self.key, &self.context.bytes[seen.value.clone()]);
        self.context.remember(seen);
        Some(Entry::Event { event: Event { tuple, present: tag & tag::PRESENT != 0, cause }, note })
    }

    /// Leaves the key in `self.key`, and gives the model.
    #[inline]
    fn key(&mut self, seen: &mut Seen) -> Option<Seen> {
        let Self { shape, context, columns, key, .. } = self;
        if shape.has(Shape::EMPTY_KEY) {
            *key = Short::new();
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
        *key = Short::joined(&[seen.space], &context.bytes[seen.stem.clone()]);
        if shape.has(Shape::HAS_PEER) {
            key.append(&context.peer);
        }
        (key.len() <= u16::MAX.into()).then_some(model)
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

    #[inline]
    fn support(&mut self, model: &Seen, seen: &mut Seen) -> Option<Support> {
        let count = (self.shape.0 >> Shape::COUNT_SHIFT) as usize & 3;
        let mut support = Support::new();
        for slot in SUPPORT..SUPPORT + count {
            support.push(self.pointer(slot, model, seen)?);
        }
        if self.shape.has(Shape::LONG_SUPPORT) && count == SHORT_SUPPORT {
            for _ in 0..self.columns.lengths.varint()? {
                support.push(self.columns.pointers.delta(support[support.len() - 2])?);
            }
        }
        Some(support)
    }

    #[inline]
    fn pointer(&mut self, slot: usize, model: &Seen, seen: &mut Seen) -> Option<Position> {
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
        Some(pointer)
    }
}
