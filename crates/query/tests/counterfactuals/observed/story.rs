//! Random writes to a system, and the logs of feeds that saw all that followed.

use inquest_roster::Time;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::lab::Lab;
use super::noise::{Blindness, Noise};
use super::run::{Change, Run, Write};
use super::system::{Cell, KEYS, Kind, System};

const MAX_DELAY_MS: u64 = 120;

pub struct Story {
    pub system: System,
    pub writes: Vec<Write>,
    pub run: Run,
    pub lab: Lab,
    /// The time and the id of each change.
    pub logged: Vec<(Time, String)>,
    /// The number of the window's first write.
    pub first: usize,
    pub window: (Time, Time),
    /// From one change to the next that the same write leads to.
    pub max_delay_ms: u64,
    pub blindness: Option<Blindness>,
}

impl Story {
    /// Every other fleet has over 16 nodes.
    pub fn draw(seed: u64, mut noise: Noise) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let system = System::draw(rng);
        let writes = draw_writes(&system, rng);
        let run = Run::of(&system, &writes);
        let blindness = noise.blindness(&system, &run);
        let program = noise.program(&system, blindness.as_ref());
        let mut lab = Lab::of(System::NODES + 14 * (seed % 2) as usize, &program);
        let max_delay_ms = MAX_DELAY_MS * if noise.is_slow { 5 } else { 1 };
        noise.start(&mut lab);
        let first = rng.random_range(system.inputs.len()..writes.len());
        let (mut logged, mut from) = (Vec::new(), lab.stage.now);
        lab.wait(6);
        for (number, change) in run.changes.iter().enumerate() {
            match change.trigger {
                Some(_) => lab.stage.now = lab.stage.now.plus_ms(rng.random_range(0..max_delay_ms)),
                None if change.write + KEYS.len() < system.inputs.len() => {}
                None => lab.wait(*[2, 3, 3, 6, 6, 6, 8, 8, 8, 65].choose(rng).unwrap()),
            }
            if change.trigger.is_none() && change.write == first {
                from = lab.stage.now.minus_ms(300);
            }
            let (node, table) = (change.cell.node, change.cell.table);
            if change.trigger.is_some() {
                noise.intrude(&mut lab, node);
            }
            let time = lab.stage.now;
            let blind = blindness.as_ref().filter(|it| (it.node, it.table) == (node, table));
            match blind.filter(|it| it.from <= number) {
                None => lab.see(node, &show(change)),
                Some(blind) => {
                    lab.see(node, if blind.from == number { "blind()" } else { "" });
                    logged.push((time, format!("unseen-{number}")));
                    continue;
                }
            }
            logged.push((time, format!("r-{node}@{}", lab.last_position)));
        }
        lab.wait(6);
        let window = (from, lab.stage.now);
        lab.wait(7);
        Self { system, writes, run, lab, logged, first, window, blindness, max_delay_ms }
    }

    pub fn text(&self) -> String {
        let mut lines = self.run.changes.iter().zip(&self.logged).map(|(it, (time, id))| {
            let ms = time.0.cast_signed() - self.window.0.0.cast_signed();
            let start = if it.trigger.is_none() { format!("\n{ms} ms:") } else { ",".to_owned() };
            format!("{start} {id} {}", show(it))
        });
        format!("{}{}", self.system.text.lines().skip(1).join("\n"), lines.join(""))
    }
}

/// At first each input gets its first value. Most writes after that bear on the first key.
fn draw_writes(system: &System, rng: &mut impl Rng) -> Vec<Write> {
    let mut writes = system.inputs.iter().map(|it| (it.0.clone(), it.1[0])).collect_vec();
    let count = writes.len() + rng.random_range(2..12);
    while writes.len() < count {
        let now = |cell| writes.iter().rfind(|it| it.0 == cell).and_then(|it| it.1);
        let weight = |(cell, values): &(Cell, Vec<_>)| match cell.table.0 {
            _ if cell.key == Some(KEYS[1]) => 1,
            Kind::Row => 4 + system.inputs.len(),
            _ if now(cell.clone()) != values[0] => 12,
            _ => 4,
        };
        let (cell, values) = system.inputs.choose_weighted(rng, weight).unwrap();
        let value = *values.choose(rng).unwrap();
        if value != now(cell.clone()) {
            writes.push((cell.clone(), value));
        }
    }
    writes
}

fn show(Change { cell, before, value, .. }: &Change) -> String {
    format!("{}{}", if value.is_some() { "" } else { "-" }, cell.show(value.or(*before)))
}
