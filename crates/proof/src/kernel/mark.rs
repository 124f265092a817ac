//! The status of a vertex. Any part of the verdict can doubt it, and only [`super`] can verify it.

use std::ops::Deref;

use crate::prover::Trust;

#[derive(Debug)]
pub struct Mark(Trust);

impl Mark {
    pub const UNCHECKED: Self = Self(Trust::Unchecked);

    /// Takes on a doubt. That something else has passed leaves it as it was.
    pub fn lower_to(&mut self, trust: Trust) {
        if trust > Trust::Verified {
            self.0.lower_to(trust);
        }
    }

    /// The same, in place of any earlier doubt.
    pub fn replace_doubt(&mut self, trust: Trust) {
        if trust > Trust::Verified {
            self.0 = trust;
        }
    }

    /// Takes the result of the vertex's own check.
    pub(super) fn settle(&mut self, trust: Trust) {
        self.0.lower_to(trust);
    }
}

impl Deref for Mark {
    type Target = Trust;

    fn deref(&self) -> &Trust {
        &self.0
    }
}

impl PartialEq<Trust> for Mark {
    fn eq(&self, trust: &Trust) -> bool {
        self.0 == *trust
    }
}
