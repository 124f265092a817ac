//! One direction of a TCP connection, from segments in any order to BGP messages.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes, BytesMut};

use crate::bgp::{HEADER_BYTES, MARKER, OPEN, ROUTE_REFRESH};

/// A segment further than this from the next byte cannot be in the receiver's window.
const MAX_WINDOW: u64 = 1 << 26;
/// What may wait behind a hole, with an allowance for each segment.
const MAX_EARLY_BYTES: usize = 1 << 24;
const SEGMENT_BYTES: usize = 64;
/// If an older one is acknowledged after all, that is a hole.
const MAX_ASIDE: usize = 1_024;

#[derive(Default)]
pub struct Stream {
    /// The next sequence number, unwrapped. None until a segment is seen.
    next: Option<u64>,
    early: BTreeMap<u64, Vec<u8>>,
    early_bytes: usize,
    /// Segments that the receiver may have dropped, in the order of their arrival.
    aside: VecDeque<(u32, Vec<u8>)>,
    pub messages: Framer,
}

/// Cuts bytes into messages. After a loss, it looks for the next marker.
#[derive(Default)]
pub struct Framer {
    bytes: BytesMut,
    /// Whether bytes were passed over since this was last taken.
    pub has_skipped: bool,
    /// Whether the bytes follow a whole message.
    is_aligned: bool,
}

impl Stream {
    /// Whether a segment with this number may belong to the connection.
    pub fn is_in_window(&self, sequence: u32) -> bool {
        self.next.is_none_or(|next| (next..next + MAX_WINDOW).contains(&unwrapped(sequence, next)))
    }

    /// Whether a segment that starts here would have to wait for an earlier one.
    pub fn is_early(&self, sequence: u32) -> bool {
        self.next.is_some_and(|next| unwrapped(sequence, next) > next)
    }

    /// Whether all up to this number has been passed on.
    pub fn has_reached(&self, sequence: u32) -> bool {
        self.next.is_some_and(|next| unwrapped(sequence, next) == next)
    }

    pub fn add(&mut self, sequence: u32, payload: &[u8]) {
        let next = *self.next.get_or_insert((1 << 32) + u64::from(sequence));
        let start = unwrapped(sequence, next);
        if start <= next {
            self.append(start, payload);
        } else if start - next < MAX_WINDOW
            && self.early.get(&start).map_or(0, Vec::len) < payload.len()
        {
            let shorter = self.early.insert(start, payload.to_vec());
            self.early_bytes += payload.len() + SEGMENT_BYTES;
            self.early_bytes -= shorter.map_or(0, |it| it.len() + SEGMENT_BYTES);
        }
        self.pass_on();
    }

    /// Returns whether it may have bytes that the stream lacks.
    pub fn set_aside(&mut self, sequence: u32, payload: &[u8]) -> bool {
        let last = sequence.wrapping_add(payload.len() as u32).wrapping_sub(1);
        let is_new = !payload.is_empty() && self.is_in_window(last);
        if is_new {
            self.aside.drain(..self.aside.len().saturating_sub(MAX_ASIDE - 1));
            self.aside.push_back((sequence, payload.to_vec()));
        }
        is_new
    }

    /// The receiver has all before `sequence`. What the tap lacks of that it has set aside, or will
    /// never see. Returns whether it has moved on, so call it again after taking the messages.
    pub fn catch_up(&mut self, sequence: u32) -> bool {
        let Some(next) = self.next else { return false };
        let acknowledged = unwrapped(sequence, next);
        let start = |(sequence, _): &(u32, Vec<u8>)| unwrapped(*sequence, next);
        self.aside.retain(|it| start(it) + it.1.len() as u64 > next);
        let taken = self
            .aside
            .iter()
            .rposition(|it| start(it) <= next && start(it) + it.1.len() as u64 <= acknowledged);
        if let Some((sequence, payload)) = taken.and_then(|at| self.aside.remove(at)) {
            self.add(sequence, &payload);
            return true;
        }
        let early = self.early.keys().next().copied();
        // A FIN takes one number.
        let is_lost = (next + 2..next + MAX_WINDOW).contains(&acknowledged);
        let resumes = match early {
            Some(early) if self.early_bytes > MAX_EARLY_BYTES => early,
            _ if is_lost => early.map_or(acknowledged, |early| early.min(acknowledged)),
            _ => return false,
        };
        self.next = Some(resumes);
        self.messages = Framer { has_skipped: true, ..Framer::default() };
        self.pass_on();
        true
    }

    fn pass_on(&mut self) {
        while let Some(first) = self.early.first_entry().filter(|it| Some(*it.key()) <= self.next) {
            let (start, payload) = first.remove_entry();
            self.early_bytes -= payload.len() + SEGMENT_BYTES;
            self.append(start, &payload);
        }
    }

    /// `start` is not after the next byte.
    fn append(&mut self, start: u64, payload: &[u8]) {
        let Some(next) = &mut self.next else { return };
        let new = payload.get((*next - start) as usize..).unwrap_or_default();
        *next += new.len() as u64;
        self.messages.add(new);
    }
}

impl Framer {
    pub fn add(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    /// The type and the body of the next whole message.
    pub fn next_message(&mut self) -> Option<(u8, Bytes)> {
        loop {
            let [marker @ .., high, low, kind] = *self.bytes.first_chunk::<HEADER_BYTES>()?;
            let length = usize::from(u16::from_be_bytes([high, low]));
            // Where ones precede a marker, they would read as the top of a huge length.
            if marker == MARKER
                && (high != 0xff || self.is_aligned)
                && length >= HEADER_BYTES
                && (OPEN..=ROUTE_REFRESH + 1).contains(&kind)
            {
                let message = (self.bytes.len() >= length).then(|| self.bytes.split_to(length))?;
                self.is_aligned = true;
                return Some((kind, message.freeze().split_off(HEADER_BYTES)));
            }
            self.bytes.advance(1);
            (self.has_skipped, self.is_aligned) = (true, false);
        }
    }
}

/// The number nearest to `near` that has these low bits.
fn unwrapped(sequence: u32, near: u64) -> u64 {
    near.saturating_add_signed((sequence.wrapping_sub(near as u32) as i32).into())
}
