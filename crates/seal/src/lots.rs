//! Choices that others cannot foresee, and that one seed reproduces.

use inquest_roster::{Hash, NodeId, Signer};

pub(crate) struct Lots(Hash);

impl Lots {
    /// Seeded with the secret key, because the incarnation is public.
    pub fn new(purpose: &str, signer: &Signer) -> Self {
        Self(Hash::of_value(purpose, &(signer.key.seed(), signer.incarnation)))
    }

    pub fn draw(&mut self) -> u64 {
        self.0 = Hash::of("lots", &self.0.0);
        self.0.0[..8].iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
    }

    pub fn pick(&mut self, nodes: &[NodeId]) -> Option<NodeId> {
        let index = self.draw().checked_rem(nodes.len() as u64)?;
        Some(nodes[index as usize])
    }

    /// That many different ones, or all, in the order of the draw.
    pub fn some(&mut self, nodes: &[NodeId], count: usize) -> Vec<NodeId> {
        let mut drawn = Vec::new();
        while drawn.len() < count.min(nodes.len()) {
            let node = self.pick(nodes).filter(|node| !drawn.contains(node));
            drawn.extend(node);
        }
        drawn
    }
}
