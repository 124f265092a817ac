//! Tells the segments that this machine took from those that it only saw.
//!
//! Capture comes before the firewall, the checksum and TCP MD5, so only an acknowledgement shows that
//! a segment reached the daemon's socket. All later inputs wait for that, which keeps their order.

use std::collections::{BTreeMap, VecDeque};

use inquest_roster::Time;

use crate::observer::{Ends, Input};
use crate::packet::Packet;

/// Linux delays an acknowledgement by at most 200 ms.
const WAIT_MS: u64 = 240;

#[derive(Default)]
pub struct Receipts {
    waiting: VecDeque<(Time, Input)>,
    /// For each of the daemon's connections, what this machine last acknowledged.
    acknowledged: BTreeMap<Ends, Option<u32>>,
    /// When those connections were listed.
    read_at: Time,
}

impl Receipts {
    pub fn add(&mut self, time: Time, input: Input) {
        match &input {
            Input::Sockets { read_at, established, .. } => {
                self.read_at = *read_at;
                let last = |ends: &Ends| (*ends, self.acknowledged.get(ends).copied().flatten());
                self.acknowledged = established.keys().map(last).collect();
            }
            Input::Sent(packet) => {
                if let Some(Packet { from, to, segment }) = Packet::parse(packet)
                    && let Some(last) = self.acknowledged.get_mut(&(from, to))
                    && segment.ack()
                {
                    *last = Some(segment.acknowledgment_number());
                }
            }
            _ => {}
        }
        self.waiting.push_back((time, input));
    }

    pub fn next_input(&mut self) -> Option<(Time, Input)> {
        match self.waiting.pop_front()? {
            (time, Input::Received(packet)) if self.is_open(&packet) => {
                if self.read_at.ms_since(time) > WAIT_MS {
                    return Some((time, Input::Untaken(packet)));
                }
                self.waiting.push_front((time, Input::Received(packet)));
                None
            }
            settled => Some(settled),
        }
    }

    /// Whether it has yet to be acknowledged. The last words on a socket that has gone never are,
    /// and those of the tap's own session need not be.
    fn is_open(&self, packet: &[u8]) -> bool {
        let Some(Packet { from, to, segment }) = Packet::parse(packet) else { return false };
        let length = segment.payload().len() as u32 + u32::from(segment.fin());
        let end = segment.sequence_number().wrapping_add(length);
        let is_short = |last: &Option<u32>| last.is_none_or(|it| (it.wrapping_sub(end) as i32) < 0);
        // A reset has been taken once the socket goes.
        let is_open = |last| segment.rst() || length > 0 && is_short(last);
        self.acknowledged.get(&(to, from)).is_some_and(is_open)
            && !self.acknowledged.contains_key(&(from, to))
    }
}
