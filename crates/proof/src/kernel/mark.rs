//! The status of a vertex. Any part of the verdict can doubt it, and only [`super`] can verify it.

use std::ops::Deref;

use crate::prover::Trust;

#[derive(Debug)]
pub struct Mark {
    trust: Trust,
    /// The place of its vertex. A mark that has been moved to another verifies nothing.
    owner: Option<u32>,
}

impl Mark {
    pub(crate) fn unchecked(owner: Option<usize>) -> Self {
        Self { trust: Trust::Unchecked, owner: owner.and_then(|it| it.try_into().ok()) }
    }

    pub(super) fn is_of(&self, at: usize) -> bool {
        self.owner.is_some_and(|it| it as usize == at)
    }

    /// Takes on a doubt. That something else has passed leaves it as it was.
    pub fn lower_to(&mut self, trust: Trust) {
        if trust > Trust::Verified {
            self.trust.lower_to(trust);
        }
    }

    /// The same, in place of any earlier doubt.
    pub fn replace_doubt(&mut self, trust: Trust) {
        if trust > Trust::Verified {
            self.trust = trust;
        }
    }

    /// Takes the result of the vertex's own check.
    pub(super) fn settle(&mut self, trust: Trust) {
        self.trust.lower_to(trust);
    }
}

impl Deref for Mark {
    type Target = Trust;

    fn deref(&self) -> &Trust {
        &self.trust
    }
}

impl PartialEq<Trust> for Mark {
    fn eq(&self, trust: &Trust) -> bool {
        self.trust == *trust
    }
}
