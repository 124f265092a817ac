//! Mutates its records, messages, commitments and proofs at random, so that tests are not limited
//! to the lies that somebody thought of.

use inquest_log::{Batch, Commitment, Entry, Message, Record};
use inquest_net::{Request, Response};
use inquest_node::Reply;
use inquest_roster::{NodeId, Position, decode, encode};
use inquest_rules::{Engine, Event};
use rand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::forgery::{garbled, pages_in, sign_again};
use super::story::{Plot, Run, Span, Story};

/// One chance in this many is taken.
const ODDS: u32 = 24;
/// Most changes to the bytes of a value decode to nothing.
const MAX_ATTEMPTS: usize = 16;

#[derive(Default)]
pub(super) struct Random;

impl Story for Random {
    fn ignores(&mut self, plot: &mut Plot, _: &mut Engine, at: Position, event: &Event) -> bool {
        let ignored = plot.concerns(&event.tuple) && dares(plot);
        if ignored {
            plot.told_at(at, &event.tuple);
        }
        ignored
    }

    fn edit(&mut self, plot: &mut Plot, _: &mut Engine, run: &mut Run) {
        // The event that opens the step is left to `record`.
        let first = usize::from(!run.is_flush()).min(run.events.len());
        let mut effects = run.events.split_off(first);
        if effects.iter().any(|event| plot.concerns(&event.tuple)) && dares(plot) {
            plot.told_at(run.at + first as u64, &effects[0].tuple);
            shuffle(plot, &mut effects);
        }
        run.events.append(&mut effects);
    }

    fn accept(&mut self, plot: &mut Plot, batch: &mut Batch) {
        if plot.aim.reaches(batch.commitment.signer) && dares(plot) {
            plot.told();
            mutate(plot, &mut batch.commitment);
        }
    }

    fn record(&mut self, plot: &mut Plot, record: &mut Record) {
        if let Entry::Event { event, .. } = &mut record.entry
            && plot.concerns(&event.tuple)
            && dares(plot)
        {
            plot.told_at(record.position, &event.tuple);
            match plot.rng.random_range(0..4) {
                0 => mutate(plot, &mut record.time),
                1 => mutate(plot, &mut event.cause),
                _ => mutate(plot, event),
            }
        }
    }

    fn indexes(&mut self, plot: &mut Plot, record: &Record) -> bool {
        let hidden = record.entry.event().filter(|e| plot.concerns(&e.tuple) && dares(plot));
        hidden.inspect(|event| plot.told_at(record.position, &event.tuple)).is_none()
    }

    fn messages(&mut self, plot: &mut Plot, to: NodeId, _: &Span, messages: &mut Vec<Message>) {
        if !messages.is_empty() && plot.aim.reaches(to) && dares(plot) {
            plot.told_at(messages[0].sent_at, &messages[0].tuple.mirrored(to));
            shuffle(plot, messages);
        }
    }

    fn commitment(&mut self, plot: &mut Plot, commitment: &mut Commitment) {
        if plot.aim.reaches(commitment.to) && dares(plot) {
            plot.told();
            mutate(plot, commitment);
        }
    }

    fn reply(&mut self, plot: &mut Plot, request: &Request, reply: &mut Reply) {
        if let Reply::Now(Response::Seal(Some(seal))) = reply {
            return mutate(plot, seal);
        }
        let Some((_, pages)) = pages_in(request, reply) else { return };
        for page in pages {
            if dares(plot) {
                plot.told();
                match plot.rng.random() {
                    true => *page = garbled(page, plot.rng.random::<u32>() as usize),
                    false => mutate(plot, page),
                }
            }
        }
        if plot.rng.random() {
            sign_again(plot, reply);
        }
    }
}

fn dares(plot: &mut Plot) -> bool {
    plot.rng.random_ratio(1, ODDS)
}

/// Drops, repeats, swaps or mutates one item of a list that is not empty.
fn shuffle<T: Clone + Serialize + DeserializeOwned>(plot: &mut Plot, items: &mut Vec<T>) {
    let [one, other] = [(); 2].map(|()| plot.rng.random_range(0..items.len()));
    match plot.rng.random_range(0..4) {
        0 => drop(items.remove(one)),
        1 => items.insert(one, items[other].clone()),
        2 => items.swap(one, other),
        _ => mutate(plot, &mut items[one]),
    }
}

/// Changes one byte of a value's encoding, in a way that still decodes.
fn mutate<T: Serialize + DeserializeOwned>(plot: &mut Plot, value: &mut T) {
    let bytes = encode(value);
    let attempt = |_| {
        let (mut bytes, place) = (bytes.clone(), plot.rng.random_range(0..bytes.len()));
        bytes[place] ^= 1 << plot.rng.random_range(0..8);
        decode(&bytes).ok()
    };
    if let Some(other) = (0..MAX_ATTEMPTS).find_map(attempt) {
        *value = other;
    }
}
