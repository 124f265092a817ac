//! What some lies need in order to matter, and a random run would seldom give them.

use inquest_roster::{NodeId, Time};
use inquest_rules::Tuple;

use super::plan::{Action, Plan, Stop};
use super::world::World;
use crate::lies::Kind;

/// A table without `prefer`, in which every peer's offer is a candidate.
pub(super) const RIVALS: &str = "derived offerer(prefix: prefix -> peer: node).
    rule offer: offerer(Prefix, Peer) :- advert(Peer, Prefix, _, _), link(Peer, _).\n";

/// Steps in once, in the liars' favour.
pub(super) struct Luck(Option<Kind>);

impl Luck {
    pub fn new(kind: Option<Kind>, plan: &Plan) -> Self {
        // Three copies survive only so much at once.
        let loses_data = plan.timeline.iter().any(|(_, action)| {
            matches!(
                action,
                Action::Stop(_, Stop::Wipe | Stop::Restore)
                    | Action::FlipBit(_)
                    | Action::RestoreQuorum(_)
            )
        });
        Self(kind.filter(|&kind| kind != Kind::HideWithdrawal || !loses_data))
    }

    pub fn run_until(&mut self, world: &mut World, end: Time) {
        let has_begun =
            |world: &World| world.hosts.iter().flat_map(|it| &it.liar).any(|it| it.has_begun);
        match self.0 {
            Some(Kind::HideRival) => world.add_rules(RIVALS),
            Some(Kind::HideWithdrawal) => {
                while ignored_sender(world).is_none() && world.now < end {
                    world.run_until(world.now.plus_ms(10).min(end));
                }
                let Some(sender) = ignored_sender(world) else { return };
                restart(world, sender, Stop::Wipe);
            }
            Some(Kind::KeepAfterReset) if has_begun(world) => {
                let liar = world.nodes().find(|&node| world.is_liar(node)).expect("one has begun");
                let has_told = |&peer: &NodeId| !world.history.wire.sessions(peer, liar).is_empty();
                let Some(sender) = world.correct_nodes().find(has_told) else {
                    return world.run_until(end);
                };
                restart(world, sender, Stop::Kill);
            }
            _ => return world.run_until(end),
        }
        self.0 = None;
        world.run_until(end);
    }
}

/// A correct node whose message a liar has lied about.
fn ignored_sender(world: &World) -> Option<NodeId> {
    let lives = world.hosts.iter().flat_map(|host| &host.liar).flat_map(|liar| &liar.lives);
    let keys = lives.flat_map(|life| life.told()).filter_map(|told| told.key);
    keys.map(|key| Tuple::new(&key, &[]).peer()).find(|&sender| !world.is_liar(sender))
}

fn restart(world: &mut World, node: NodeId, stop: Stop) {
    world.act(Action::Stop(node, stop));
    world.start(node);
}
