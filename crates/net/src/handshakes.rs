//! How many connections one address may open. Handshakes run on the thread that carries the links.

use std::net::IpAddr;
use std::time::Duration;

use foldhash::HashMap;
use tokio::time::Instant;

/// In each `PERIOD`. A correct peer or asker needs one or two.
const MOST: u32 = 500;
const PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct Handshakes {
    since: Instant,
    begun: HashMap<IpAddr, u32>,
}

impl Handshakes {
    pub fn new(now: Instant) -> Self {
        Self { since: now, begun: HashMap::default() }
    }

    /// Loopback has no limit: all nodes of a lab share it, and a local user can take the CPU anyway.
    pub fn admit(&mut self, from: IpAddr, now: Instant) -> bool {
        if now >= self.since + PERIOD {
            *self = Self::new(now);
        }
        let begun = self.begun.entry(from).or_default();
        *begun += 1;
        *begun <= MOST || from.to_canonical().is_loopback()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_one_address_is_cut_off_and_keeps_no_other_out() {
        let start = Instant::now();
        let mut handshakes = Handshakes::new(start);
        let mut admitted = |from: &str, now| {
            (0..2 * MOST).filter(|_| handshakes.admit(from.parse().unwrap(), now)).count() as u32
        };
        assert_eq!(admitted("192.0.2.1", start), MOST);
        assert_eq!(admitted("192.0.2.1", start + PERIOD / 2), 0);
        assert_eq!(admitted("192.0.2.2", start + PERIOD / 2), MOST);
        assert_eq!(admitted("::ffff:127.0.0.1", start + PERIOD / 2), 2 * MOST);
        assert_eq!(admitted("192.0.2.1", start + PERIOD), MOST);
    }
}
