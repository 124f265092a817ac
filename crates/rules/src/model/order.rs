//! The order in which the nodes of a model act. It matters only where the rules can settle in several states.

/// Real nodes act on news as it comes, and any of them may be slow.
#[derive(Clone, Copy, Debug)]
pub enum Order {
    /// The best value in the fleet is taken first, which costs the least work.
    BestFirst,
    /// Each value is taken in its turn, as if all links were equally fast. This counts the turns.
    AsItComes(u64),
    /// The turns are drawn from this seed.
    Drawn(u64),
}

impl Order {
    /// The place of the node that acts next, among so many that are due.
    #[inline]
    pub(super) fn next_among(&mut self, due: usize) -> usize {
        match self {
            Self::Drawn(seed) if due > 1 => (draw(seed) % due as u64) as usize,
            _ => 0,
        }
    }

    /// The turn of a new offer, the lowest first. None if that goes by its value.
    #[inline]
    pub(super) fn next_turn(&mut self) -> Option<u64> {
        match self {
            Self::BestFirst => None,
            Self::AsItComes(turns) => Some(std::mem::replace(turns, *turns + 1)),
            Self::Drawn(seed) => Some(draw(seed)),
        }
    }
}

/// Knuth's linear congruential generator, whose high bits are the good ones.
fn draw(seed: &mut u64) -> u64 {
    *seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
    *seed >> 32
}
