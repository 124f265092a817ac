//! Runs a large world on all cores.
//!
//! No message arrives in the millisecond in which it was sent to another node. So the nodes that have
//! something to do at one instant can do it side by side. Their outputs are then taken in the order of
//! the nodes, so one seed still gives one run, though not the same as [`World::run_until`].

use inquest_proto::{Input, Output, Role};
use inquest_roster::{NodeId, Time};
use rayon::prelude::*;

use super::{Happening, World};
use crate::sim::host::Host;

/// What one machine made of one input.
struct Turn {
    role: Role,
    is_timer: bool,
    outputs: Vec<Output>,
}

impl World {
    pub fn run_on_all_cores(&mut self, end: Time) {
        while let Some((&(time, _), _)) = self.queue.first_key_value().filter(|it| it.0.0 <= end) {
            self.now = time;
            self.run_round();
        }
        self.now = self.now.max(end);
    }

    fn run_round(&mut self) {
        let now = self.now;
        let later = self.queue.split_off(&(now.plus_ms(1), 0));
        let mut due: Vec<Vec<Happening>> = self.hosts.iter().map(|_| Vec::new()).collect();
        let mut others = Vec::new();
        for (node, happening) in std::mem::replace(&mut self.queue, later).into_values() {
            let is_running = self.hosts[node.index()].paused_until <= now;
            match happening {
                Happening::Input(_) | Happening::Timer(_) if is_running => {
                    due[node.index()].push(happening);
                }
                _ => others.push((node, happening)),
            }
        }
        let busy: Vec<_> = self.hosts.iter_mut().zip(due).filter(|it| !it.1.is_empty()).collect();
        let taken: Vec<(NodeId, _)> = (busy.into_par_iter().with_max_len(1))
            .map(|(host, happenings)| (host.me, take_turns(host, now, happenings)))
            .collect();
        for (node, turns) in taken {
            for Turn { role, is_timer, outputs } in turns {
                self.follow_up(node, role, is_timer, outputs);
            }
        }
        others.into_iter().for_each(|(node, happening)| self.happen(node, happening));
    }
}

fn take_turns(host: &mut Host, now: Time, happenings: Vec<Happening>) -> Vec<Turn> {
    let (clocks, mut turns) = (host.clocks(now), Vec::new());
    let Some(process) = &mut host.process else { return turns };
    for happening in happenings {
        match happening {
            Happening::Input(input) => turns.extend(input.roles().iter().map(|&role| {
                let mut outputs = Vec::new();
                process.machine(role).handle(clocks, input.clone(), &mut outputs);
                Turn { role, is_timer: false, outputs }
            })),
            Happening::Timer(role) if process.take_timer(role, now) => {
                let (is_timer, mut outputs) = (process.deadline(role) <= now, Vec::new());
                if is_timer {
                    process.machine(role).handle(clocks, Input::Timer, &mut outputs);
                }
                turns.push(Turn { role, is_timer, outputs });
            }
            _ => {}
        }
    }
    turns
}
