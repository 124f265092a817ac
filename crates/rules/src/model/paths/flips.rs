//! Tells which [`Pin::While`](crate::Pin::While) comes and goes for ever.
//!
//! Each turn of such a pin drops and derives much of a fleet. But a search that comes back to an earlier state can only
//! repeat what it has done since, so the rest is counted without being run.

/// How often a pin may start or cease to hold in one search.
const MAX_FLIPS: u8 = 12;
/// Many pins hold, and then cease to. No state is kept before one has flipped so often.
const FEW_FLIPS: u8 = 2;

/// Pins go by their places among the watched links. `S` is the rest of a search's state.
pub(super) struct Flips<S> {
    /// Each is odd while its pin holds.
    counts: Vec<u8>,
    most: u8,
    /// Each flip so far, with the turn that it was in.
    order: Vec<(usize, usize)>,
    /// One for each time that `most` has grown.
    passed: Vec<Passed<S>>,
}

struct Passed<S> {
    counts: Vec<u8>,
    most: u8,
    flips: usize,
    state: S,
}

impl<S: PartialEq> Flips<S> {
    pub fn new(pins: usize) -> Self {
        Self { counts: vec![0; pins], most: 0, order: Vec::new(), passed: Vec::new() }
    }

    pub fn note(&mut self, pin: usize, holds: bool, turn: usize) {
        let count = &mut self.counts[pin];
        if (*count % 2 == 1) != holds {
            *count = count.saturating_add(1);
            self.most = self.most.max(*count);
            self.order.push((turn, pin));
        }
    }

    /// The first pin that has flipped too often.
    #[inline]
    pub fn flapping(&self) -> Option<usize> {
        (self.most > MAX_FLIPS).then(|| first_over(&self.counts))?
    }

    /// Whether to [`Self::foresee`] after this turn.
    #[inline]
    pub fn is_due(&self) -> bool {
        (FEW_FLIPS..=MAX_FLIPS).contains(&self.most)
            && self.passed.last().is_none_or(|it| it.most < self.most)
    }

    /// The pin that will be [flapping](Self::flapping), if the search has been in this `state` before.
    pub fn foresee(&mut self, state: S) -> Option<usize> {
        let (mut counts, most, flips) = (self.counts.clone(), self.most, self.order.len());
        let is_alike = |it: &&Passed<S>| {
            it.counts.iter().zip(&counts).all(|(old, new)| old % 2 == new % 2) && it.state == state
        };
        let Some(same) = self.passed.iter().find(is_alike) else {
            self.passed.push(Passed { counts, most, flips, state });
            return None;
        };
        let turns = self.order[same.flips..].chunk_by(|one, next| one.0 == next.0);
        turns.cycle().find_map(|turn| {
            turn.iter().for_each(|&(_, pin)| counts[pin] = counts[pin].saturating_add(1));
            first_over(&counts)
        })
    }
}

fn first_over(counts: &[u8]) -> Option<usize> {
    counts.iter().position(|&it| it > MAX_FLIPS)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The turn at which it knows, and the pin. The second flips twice as often as the others, but begins later.
    fn flapping(foresees: bool) -> (usize, usize) {
        let (mut flips, mut holds) = (Flips::new(3), [false; 3]);
        let pins = [0, 2, 0, 2].into_iter().chain([0, 1, 2, 1].into_iter().cycle());
        let found = pins.enumerate().find_map(|(turn, pin)| {
            holds[pin] = !holds[pin];
            flips.note(pin, holds[pin], turn);
            let state = (turn < 4, turn % 4);
            let foreseen = (foresees && flips.is_due()).then(|| flips.foresee(state)).flatten();
            Some((turn, foreseen.or(flips.flapping())?))
        });
        found.unwrap()
    }

    #[test]
    fn a_search_that_goes_in_a_circle_names_the_same_pin_sooner() {
        let [(late, pin), (soon, foreseen)] = [false, true].map(flapping);
        assert_eq!([pin, foreseen], [1, 1]);
        assert!(soon + 8 <= late, "{soon} {late}");
    }
}
