//! Old and empty disks anywhere in the fleet, together with whatever else can happen to the owner.

use inquest_proto::{Author, FormerKeys, Input};
use inquest_roster::{COPIES, LogEnds, NodeId, NotedHead, SecretKey, Standing};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Trial;
use crate::sim::plan::{Action, Stop};
use crate::sim::world::World;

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

#[test]
fn one_sound_copy_outlasts_any_mix_of_old_and_empty_disks() {
    seeds().for_each(|seed| suffer_a_mix(seed, false));
}

#[test]
fn one_sound_copy_returns_if_its_keeper_is_retired_for_being_late() {
    seeds().for_each(|seed| suffer_a_mix(seed, true));
}

/// The owner, its first three witnesses and the keeper are all retired. A present witness runs, but
/// is overdue until an operator accepts the loss of its own log.
#[test]
fn one_sound_copy_returns_after_five_retirements() {
    [852, 899].into_iter().for_each(|seed| suffer_a_mix(seed, true));
}

#[test]
fn keepers_give_up_an_abandoned_branch_for_the_one_that_a_second_recovery_seals() {
    [66, 80].into_iter().for_each(|seed| suffer_a_mix(seed, true));
}

/// No row is left, and the keeper has restarted.
#[test]
fn a_copy_whose_start_has_expired_outlasts_a_fleet_of_empty_disks() {
    suffer_a_mix(150, false);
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

fn seeds() -> std::ops::Range<u64> {
    super::seeds("INQUEST_MIXES", 0..7)
}

fn suffer_a_mix(seed: u64, retires_keeper: bool) {
    use Fate::*;
    let fate =
        [Stays, Restarts, Rotates, Dies, Retires, RetiresLater, ReturnsLate][seed as usize % 7];
    let mut trial = Trial::new(seed);
    let (owner, is_aged) = (trial.owner, trial.world.rng.random_ratio(1, 4));
    let is_gone = matches!(fate, Dies | Retires | RetiresLater);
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
    keepers.extend((!is_gone && !retires_keeper).then_some(owner));
    let (keeper, mut stops) = trial.draw_stops(&keepers, fate);
    if retires_keeper {
        stops.push((keeper, Stop::PowerLoss));
        // Or else it has a sound copy too.
        stops.extend((!is_gone).then_some((owner, Stop::Restore)));
    }
    println!(
        "{fate:?} {owner:?}, aged: {is_aged}, prelude {prelude}, sound: {keeper:?}, {stops:?}"
    );
    stops.iter().for_each(|&(node, stop)| trial.world.act(Action::Stop(node, stop)));
    trial.run(1_000);
    trial.world.history.seals.clear();

    let is_away = is_gone || fate == ReturnsLate;
    let active = trial.world.cluster.roster().active();
    let mut order: Vec<_> = active.filter(|&it| it != owner || !is_away).collect();
    order.retain(|&it| it != keeper || !retires_keeper);
    order.shuffle(&mut trial.world.rng);
    let pause_ms = *[0, 300, 3_000].choose(&mut trial.world.rng).unwrap();
    for node in order {
        trial.world.start(node);
        trial.run(pause_ms);
    }
    if retires_keeper {
        trial.take_out(keeper, true);
    }
    trial.attend(if fate == Dies { 20_000 } else { 0 });
    // Notaries that are all empty wait for the last of them, until it is retired.
    if fate == RetiresLater || fate == Dies && trial.world.history.seals.is_empty() {
        trial.retire_owner();
    }
    if retires_keeper {
        trial.attend(20_000);
        trial.world.start(keeper);
    }
    trial.attend(50_000);
    trial.accept_the_losses_of_others();
    if !is_gone {
        trial.recover();
        trial.confirm_writes();
    }
    trial.assert_nothing_is_lost();
    if retires_keeper {
        trial.wait(|world| world.cluster.roster().active().any(|it| has_row(world, it, owner)));
    }
}

pub(super) fn has_row(world: &World, keeper: NodeId, owner: NodeId) -> bool {
    let head = world.history.latest_seal().unwrap().row(owner).unwrap().head.body;
    let mut copy =
        world.hosts[keeper.index()].process.iter().flat_map(|it| it.node.shelf.pages(owner));
    copy.any(|copy| copy.has(&head))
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
            Fate::Rotates => self.rotate_key(),
        }
        self.world.act(Action::Stop(owner, Stop::Kill));
        self.recover();
        self.confirm_writes();
    }

    /// The version notes the sealed head, as the command does.
    pub(super) fn rotate_key(&mut self) {
        let head = self.sealed_head();
        self.rotate_key_noting(vec![(self.owner, head.body.closed, Some(NotedHead::of(&head)))]);
    }

    pub(super) fn rotate_key_offline(&mut self) {
        self.rotate_key_noting(LogEnds::new());
    }

    fn rotate_key_noting(&mut self, ends: LogEnds) {
        let owner = self.owner;
        let key = SecretKey::from_seed(self.world.rng.random());
        self.world.amend_noting(ends, |roster| {
            let member = &mut roster.nodes[owner.index()];
            (member.key, member.standing) = (key.public(), Standing::Active);
        });
        self.world.host(owner).key = key;
        self.world.host(owner).cluster = self.world.cluster.clone();
    }

    /// After the backup, so that the restored row names none of those that hold the writes.
    pub(super) fn replace_the_witnesses(&mut self) {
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
                self.world.tell(node, Input::AcceptLoss(operator, FormerKeys::MayBeStolen));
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
