//! Chooses a model and a shape for each record.

use inquest_roster::short::{same, shared_prefix};
use inquest_roster::{Position, encode};
use inquest_rules::{Cause, Event, RuleId};

use super::{
    Columns, Context, FULL_RECORDS, FULL_TUPLE_BYTES, MAX_SHAPES, REPLACES, SHORT_SUPPORT, SUPPORT,
    Seen, Shape, TRIGGER, mode,
};
use crate::codec::tag_of;
use crate::page::Kind;
use crate::tree::Separator;
use crate::wire::{Put, zigzag};
use crate::{Entry, Record};

/// A chunk takes no more records once its columns add up to this.
const FULL_BYTES: usize = 2 << 10;
const STEM_PLACES: usize = 256;

#[derive(Clone, Debug)]
pub(crate) struct ChunkWriter {
    kind: Kind,
    first: Separator,
    context: Context,
    columns: Columns<Vec<u8>>,
    /// The last event whose stem had each hash. A miss only costs bytes.
    by_stem: Box<[u16; STEM_PLACES]>,
    shape: Shape,
    content: Vec<u8>,
}

impl ChunkWriter {
    pub fn new(kind: Kind) -> Self {
        let (first, columns, shape) = <(Separator, _, _)>::default();
        let (context, by_stem) = (Context::new(), Box::new([0; STEM_PLACES]));
        Self { kind, first, context, columns, by_stem, shape, content: Vec::new() }
    }

    /// `open_step` is the step of the record before this one.
    pub fn push(&mut self, record: &Record, open_step: Position) {
        let Record { position, time, step, ref entry } = *record;
        if self.columns.shapes.is_empty() {
            self.first = Separator::of_record(record, open_step);
            self.context.start(position, time, open_step);
            self.by_stem.fill(0);
        }
        self.shape = Shape(tag_of(entry).into());
        if self.kind == Kind::Copies {
            self.columns.lengths.varint(position - self.context.position);
        }
        if self.flag(Shape::NEW_TIME, time != self.context.time) {
            self.columns.lengths.delta(time.0, self.context.time.0);
        }
        let usual_step = if entry.opens_step() { position } else { self.context.step };
        if self.flag(Shape::OWN_STEP, step != usual_step) {
            self.columns.lengths.delta(step, position);
        }
        (self.context.position, self.context.time) = (position.wrapping_add(1), time);
        self.context.step = step;
        match entry {
            Entry::Event { event, note } => {
                self.put_event(position, event);
                note.iter().for_each(|note| self.columns.others.sized(&encode(note)));
            }
            _ => self.columns.others.sized(&encode(entry)),
        }
        let shapes = &mut self.context.shapes;
        let known = shapes.iter().position(|&shape| shape == self.shape);
        self.columns.shapes.push(known.unwrap_or(shapes.len()) as u8);
        if known.is_none() {
            shapes.push(self.shape);
            self.columns.new_shapes.varint(self.shape.0);
        }
    }

    pub fn is_full(&self) -> bool {
        let Columns { shapes, pointers, stems, values, others, .. } = &self.columns;
        shapes.len() >= FULL_RECORDS
            || self.context.shapes.len() >= MAX_SHAPES
            || self.context.tuple_bytes >= FULL_TUPLE_BYTES
            || pointers.len() + stems.len() + values.len() + others.len() >= FULL_BYTES
    }

    /// The content of the chunk so far, if there is any.
    pub fn take(&mut self) -> Option<(Separator, &[u8])> {
        let Columns { shapes, models, lengths, pointers, new_shapes, stems, values, others } =
            &mut self.columns;
        shapes.first()?;
        let content = &mut self.content;
        content.clear();
        content.push(self.kind as u8);
        content.varint(self.first.position);
        content.varint(self.first.time.0);
        content.delta(self.first.step, self.first.position);
        for column in [shapes, models, lengths, pointers, new_shapes, stems, values, others] {
            content.sized(column);
            column.clear();
        }
        Some((self.first.clone(), content))
    }

    fn flag(&mut self, flag: u64, set: bool) -> bool {
        self.shape.0 |= if set { flag } else { 0 };
        set
    }

    fn put_event(&mut self, position: Position, event: &Event) {
        let mut seen = Seen { position, ..Seen::default() };
        let model = self.put_key(event, &mut seen);
        self.put_value(event.tuple.value(), &model, &mut seen);
        match &event.cause {
            Cause::Input => {}
            Cause::Choice { rule, support } => self.put_grounds(*rule, support, &model, &mut seen),
            Cause::Receive { sent_at } => {
                let next = std::mem::replace(&mut self.context.sent_at, *sent_at).wrapping_add(1);
                if self.flag(Shape::NEW_SENT_AT, *sent_at != next) {
                    self.columns.pointers.delta(*sent_at, next);
                }
            }
            Cause::Reset { reset } => self.put_pointer(TRIGGER, *reset, &model, &mut seen),
            Cause::Rule { rule, trigger, support, replaces } => {
                self.put_pointer(TRIGGER, *trigger, &model, &mut seen);
                replaces.iter().for_each(|&at| self.put_pointer(REPLACES, at, &model, &mut seen));
                self.put_grounds(*rule, support, &model, &mut seen);
            }
        }
        self.context.remember(seen);
    }

    /// Gives the model.
    fn put_key(&mut self, event: &Event, seen: &mut Seen) -> Seen {
        let count = self.context.seen.len();
        let Some((&space, mut stem)) = event.tuple.key().split_first() else {
            self.flag(Shape::EMPTY_KEY, true);
            return self.context.seen[count - 1].clone();
        };
        seen.space = space;
        self.shape.0 |= u64::from(space) << Shape::SPACE_SHIFT;
        let is_belief = matches!(event.cause, Cause::Receive { .. } | Cause::Reset { .. });
        if let Some((front, &peer)) = stem.split_last_chunk()
            && self.flag(Shape::HAS_PEER, is_belief || event.tuple.is_outgoing())
        {
            stem = front;
            if self.flag(Shape::NEW_PEER, peer != self.context.peer) {
                self.columns.stems.extend_from_slice(&peer);
                self.context.peer = peer;
            }
        }
        let Some(index) = self.choose_model(stem, space, &event.cause) else {
            self.flag(Shape::NEW_STEM, true);
            let model = self.context.seen[count - 1].clone();
            let base = &self.context.bytes[model.stem.clone()];
            let shared = shared_prefix(base, stem);
            self.columns.lengths.varint(shared as u64);
            self.columns.lengths.varint((stem.len() - shared) as u64);
            self.columns.stems.extend_from_slice(&stem[shared..]);
            seen.stem = self.context.keep(stem);
            return model;
        };
        if self.flag(Shape::NEW_DISTANCE, count - index != self.context.distance) {
            self.context.distance = count - index;
            self.columns.models.varint((count - index) as u64);
        }
        seen.stem = self.context.seen[index].stem.clone();
        self.context.seen[index].clone()
    }

    /// An earlier event with the same stem: the last, if it is in the same space, else the trigger.
    fn choose_model(&mut self, stem: &[u8], space: u8, cause: &Cause) -> Option<usize> {
        let Context { seen, bytes, .. } = &self.context;
        let fits = |&index: &usize| index > 0 && same(&bytes[seen[index].stem.clone()], stem);
        let place = &mut self.by_stem[hash(stem) % STEM_PLACES];
        let last = Some(usize::from(std::mem::replace(place, seen.len() as u16))).filter(fits)?;
        match *cause {
            Cause::Rule { trigger, .. }
                if seen[last].space != space && seen[last].position > trigger =>
            {
                let index = seen.binary_search_by_key(&trigger, |seen| seen.position);
                index.ok().filter(fits).or(Some(last))
            }
            _ => Some(last),
        }
    }

    fn put_value(&mut self, value: &[u8], model: &Seen, seen: &mut Seen) {
        let base = &self.context.bytes[model.value.clone()];
        let shared = base.iter().rev().zip(value.iter().rev()).take_while(|(a, b)| a == b).count();
        let repeats = shared == value.len() && shared == base.len();
        if !self.flag(Shape::HAS_VALUE, !value.is_empty()) {
            return;
        }
        seen.value = model.value.clone();
        if self.flag(Shape::NEW_VALUE, !repeats) {
            self.columns.lengths.varint(shared as u64);
            self.columns.lengths.varint((value.len() - shared) as u64);
            self.columns.values.extend_from_slice(&value[..value.len() - shared]);
            seen.value = self.context.keep(value);
        }
    }

    fn put_grounds(&mut self, rule: RuleId, support: &[Position], model: &Seen, seen: &mut Seen) {
        let count = support.len().min(SHORT_SUPPORT);
        self.shape.0 |=
            u64::from(rule.0) << Shape::RULE_SHIFT | (count as u64) << Shape::COUNT_SHIFT;
        for (slot, &pointer) in (SUPPORT..).zip(&support[..count]) {
            self.put_pointer(slot, pointer, model, seen);
        }
        if self.flag(Shape::LONG_SUPPORT, support.len() > count) {
            self.columns.lengths.varint((support.len() - count) as u64);
            // Long supports often alternate between two tables.
            support[1..].windows(3).for_each(|last| self.columns.pointers.delta(last[2], last[0]));
        }
    }

    fn put_pointer(&mut self, slot: usize, pointer: Position, model: &Seen, seen: &mut Seen) {
        let guesses = self.context.guesses(model, seen, slot);
        let place = pointer as usize % self.context.cache.len();
        let mode = if let Some(guess) = guesses.iter().position(|&guess| guess == pointer) {
            guess as u64
        } else if self.context.cache[place] == pointer {
            self.columns.models.push(place as u8);
            mode::CACHED
        } else {
            let from_position = (seen.position.wrapping_sub(pointer), mode::FROM_POSITION);
            let from_model = (zigzag(pointer, model.pointers[slot]), mode::FROM_MODEL);
            let (code, mode) = from_position.min(from_model);
            self.columns.pointers.varint(code);
            self.context.remember_pointer(slot, pointer);
            mode
        };
        self.shape.0 |= mode << Shape::mode_shift(slot);
        seen.pointers[slot] = pointer;
    }
}

/// FNV-1a. The hash steers which model is chosen, so it must be the same on every machine.
fn hash(stem: &[u8]) -> usize {
    let mix = |hash: u32, &byte: &u8| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
    (stem.iter().fold(0x811c_9dc5, mix).wrapping_mul(0x9e37_79b9) >> 16) as usize
}
