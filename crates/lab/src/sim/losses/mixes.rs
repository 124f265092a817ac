//! Old and empty disks anywhere in the fleet, together with whatever else can happen to the owner.

use inquest_proto::{Author, Input};
use inquest_roster::{COPIES, NodeId, SecretKey, Standing};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Trial;
use crate::sim::plan::{Action, Stop};

/// What becomes of the owner, after its writes and before the disks are lost.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Stays,
    Restarts,
    Rotates,
    Dies,
    Retires,
    /// It dies with the disks, and is retired afterwards.
    RetiresLater,
    /// It dies with the disks, and starts long after the others.
    ReturnsLate,
}

/// `INQUEST_MIXES=100..200` runs other seeds than the usual few.
#[test]
fn one_sound_copy_outlasts_any_mix_of_old_and_empty_disks() {
    let seeds = std::env::var("INQUEST_MIXES").unwrap_or("0..7".into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(suffer_a_mix);
}

/// The keeper is not named in the restored row, and its first writes are under the former key.
#[test]
fn a_late_keeper_gives_back_writes_from_before_a_rotation() {
    let mut trial = Trial::of_plain_node(24);
    trial.replace_the_witnesses();
    trial.confirm_writes();
    trial.meet(Fate::Rotates);
    let is_plain = |node: &NodeId| !trial.notaries().contains(node);
    let late = trial.witnesses().into_iter().find(is_plain).unwrap();
    trial.restore_all_but(late);
    trial.recover();
    trial.assert_nothing_is_lost();
}

fn suffer_a_mix(seed: u64) {
    use Fate::*;
    let fate =
        [Stays, Restarts, Rotates, Dies, Retires, RetiresLater, ReturnsLate][seed as usize % 7];
    let mut trial = Trial::new(seed);
    let (owner, is_aged) = (trial.owner, trial.world.rng.random_ratio(1, 4));
    let prelude = trial.world.rng.random_range(0..4);
    match prelude {
        0 => trial.abandon_a_long_branch(),
        1 => trial.replace_the_witnesses(),
        _ => trial.back_up_all(),
    }
    if is_aged && prelude > 1 {
        trial.age();
    }
    trial.confirm_writes();
    let mut keepers = trial.witnesses()[..COPIES].to_vec();
    trial.meet(fate);
    let is_gone = matches!(fate, Dies | Retires | RetiresLater);
    keepers.extend((!is_gone).then_some(owner));
    let (keeper, stops) = trial.draw_stops(&keepers, fate);
    println!(
        "{fate:?} {owner:?}, aged: {is_aged}, prelude {prelude}, sound: {keeper:?}, {stops:?}"
    );
    stops.iter().for_each(|&(node, stop)| trial.world.act(Action::Stop(node, stop)));
    trial.run(1_000);
    trial.world.history.seals.clear();

    let is_away = is_gone || fate == ReturnsLate;
    let active = trial.world.cluster.roster().active();
    let mut order: Vec<_> = active.filter(|&it| it != owner || !is_away).collect();
    order.shuffle(&mut trial.world.rng);
    let pause_ms = *[0, 300, 3_000].choose(&mut trial.world.rng).unwrap();
    for node in order {
        trial.world.start(node);
        trial.run(pause_ms);
    }
    trial.run(if fate == Dies { 20_000 } else { 0 });
    // Notaries that are all empty wait for the last of them, until it is retired.
    if fate == RetiresLater || fate == Dies && trial.world.history.seals.is_empty() {
        trial.retire_owner();
    }
    trial.run(50_000);
    trial.accept_the_losses_of_others();
    if !is_gone {
        trial.recover();
        trial.confirm_writes();
    }
    trial.assert_nothing_is_lost();
}

impl Trial {
    fn meet(&mut self, fate: Fate) {
        let owner = self.owner;
        match fate {
            Fate::Stays | Fate::RetiresLater | Fate::ReturnsLate => return,
            Fate::Retires => return self.retire_owner(),
            Fate::Dies => {
                self.world.act(Action::Stop(owner, Stop::Kill));
                return self.run(40_000);
            }
            Fate::Restarts => {}
            Fate::Rotates => {
                let key = SecretKey::from_seed(self.world.rng.random());
                self.world.amend(|roster| {
                    let member = &mut roster.nodes[owner.index()];
                    (member.key, member.standing) = (key.public(), Standing::Active);
                });
                self.world.host(owner).key = key;
                self.world.host(owner).cluster = self.world.cluster.clone();
            }
        }
        self.world.act(Action::Stop(owner, Stop::Kill));
        self.recover();
        self.confirm_writes();
    }

    /// After the backup, so that the restored row names none of those that hold the writes.
    fn replace_the_witnesses(&mut self) {
        self.back_up_all();
        for witness in self.witnesses() {
            self.world.amend(|roster| roster.nodes[witness.index()].standing = Standing::Retired);
            self.world.act(Action::Stop(witness, Stop::Kill));
            self.run(15_000);
        }
    }

    /// A notary that kept its disk still has the rows of logs that are gone.
    fn accept_the_losses_of_others(&mut self) {
        let owner = self.owner;
        for node in self.world.nodes().filter(|&node| node != owner) {
            if self.world.host(node).process.iter().any(|it| it.status.awaits_lost_data) {
                let operator = Author { who: "operator".into(), why: "no copy is left".into() };
                self.world.tell(node, Input::AcceptLoss(operator));
                self.world.history.confirmed.retain(|&(writer, ..)| writer != node);
            }
        }
        self.run(10_000);
    }

    /// One of `keepers` keeps its disk. Every notary but that one loses its own.
    fn draw_stops(&mut self, keepers: &[NodeId], fate: Fate) -> (NodeId, Vec<(NodeId, Stop)>) {
        let (notaries, nodes, rng) = (self.notaries(), self.world.nodes(), &mut self.world.rng);
        let keeper = *keepers.choose(rng).unwrap();
        let losses: &[_] = [&[Stop::Restore][..], &[Stop::Wipe], &[Stop::Restore, Stop::Wipe]]
            .choose(rng)
            .unwrap();
        let (share, is_cold) = (*[0.0, 0.5, 1.0].choose(rng).unwrap(), rng.random_bool(0.5));
        let must_stop = matches!(fate, Fate::RetiresLater | Fate::ReturnsLate);
        let mut stops = Vec::new();
        for node in nodes {
            let is_hit =
                notaries.contains(&node) || keepers.contains(&node) || rng.random_bool(share);
            if node != keeper && is_hit {
                stops.push((node, *losses.choose(rng).unwrap()));
            } else if is_cold || node == self.owner && must_stop {
                stops.push((node, Stop::PowerLoss));
            }
        }
        (keeper, stops)
    }
}
