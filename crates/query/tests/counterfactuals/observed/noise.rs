//! What the feeds report beside the system's own changes, and what one of them misses.

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::lab::Lab;
use super::run::Run;
use super::system::{Kind, System, Table};

#[derive(Default)]
pub struct Noise {
    /// Draws changes that come between a cause and its effect, and make no difference.
    harmless: Option<StdRng>,
    /// Picks a table that one feed stops seeing.
    blinding: Option<u64>,
    /// Whether each effect may take five times as long.
    pub is_slow: bool,
    count: usize,
}

/// From the change with the number `from` on, a node's feed misses all of a table, and says so.
pub struct Blindness {
    pub node: usize,
    pub table: Table,
    pub from: usize,
}

impl Noise {
    pub fn draw(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(!seed);
        let blinding = rng.random_ratio(1, 4).then(|| rng.random());
        Self {
            harmless: rng.random::<bool>().then(|| rng.clone()),
            blinding,
            is_slow: rng.random_ratio(1, 4),
            count: 0,
        }
    }

    pub fn blindness(&self, system: &System, run: &Run) -> Option<Blindness> {
        let later =
            run.changes.iter().positions(|it| it.write >= system.inputs.len()).collect_vec();
        let &from = later.choose(&mut StdRng::seed_from_u64(self.blinding?))?;
        let cell = &run.changes[from].cell;
        Some(Blindness { node: cell.node, table: cell.table, from })
    }

    /// Each rule also reads a clock, can be blocked by a stall, and may follow an edit.
    pub fn program(&self, system: &System, blindness: Option<&Blindness>) -> String {
        let mut text = system.text.clone();
        if self.harmless.is_some() {
            let line = |it: &str| match it.strip_suffix('.').filter(|_| it.starts_with("explain r"))
            {
                Some(rule) => format!("{rule}, clock(Now), Now > 0, not stall()."),
                None => it.to_owned(),
            };
            text = text.lines().map(line).join("\n");
            text += "\nobserved clock(-> now: int) from bgp. observed stall() from bgp.";
            text += " observed config(-> version: int) from bgp.";
            for Table(kind, number) in system.rules.iter().map(|it| it.head) {
                let head = Table(kind, number).atom("_", "_");
                // A row's origin has no cause, so any edit would be a fair guess there.
                let guard = if (kind, number) == (Kind::Row, 0) { ", source0(_)" } else { "" };
                text += &format!(" explain edit{number}: {head} :- changed config(_){guard}.");
            }
        }
        if let Some(Blindness { table, .. }) = blindness {
            let head = table.atom("_", "_");
            text += &format!("\nobserved blind() from bgp. doubt unseen: {head} :- blind().");
        }
        text
    }

    pub fn start(&self, lab: &mut Lab) {
        let nodes = (0..System::NODES).filter(|_| self.harmless.is_some());
        nodes.for_each(|node| lab.see(node, "clock(1)"));
    }

    /// Just before an effect at a node.
    pub fn intrude(&mut self, lab: &mut Lab, node: usize) {
        let Some(rng) = &mut self.harmless else { return };
        self.count += 1;
        match rng.random_range(0..6) {
            0 | 1 => lab.see(node, &format!("clock({})", self.count + 1)),
            // After a second, an edit is a fair guess.
            2 if !self.is_slow => lab.see(node, &format!("config({})", self.count)),
            3 => ["stall()", "-stall()"].into_iter().for_each(|it| lab.see(node, it)),
            _ => {}
        }
    }
}
