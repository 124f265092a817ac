//! Whether routing has settled on what the oracle says.

use inquest_rules::Value;

use super::plan::{PREFIXES, Plan};
use super::world::World;
use crate::lies::Kind;
use crate::oracle::Oracle;
use crate::topology::Topology;

/// Whether a node that tells this lie still logs and routes as a correct one does.
pub(super) fn leaves_log_alone(kind: Kind) -> bool {
    use Kind::{BadNotary, BadWitness, Drip, EraseLog, FalseAccusation, RewriteLog, Stonewall};
    matches!(
        kind,
        BadNotary | BadWitness | Drip | EraseLog | FalseAccusation | RewriteLog | Stonewall
    )
}

/// Takes the inputs from what the applications were told, since a crash may have lost some.
pub(super) fn holds(world: &World, plan: &Plan) -> bool {
    let (program, roster) = (world.cluster.latest_program(), world.cluster.roster());
    let mut oracle =
        Oracle::new(&Topology { names: plan.topology.names.clone(), links: Vec::new() });
    let mut held = Vec::new();
    for (node, host) in world.hosts.iter().enumerate().filter(|(_, host)| roster.is_active(host.me))
    {
        for tuple in host.application.held.values() {
            let table = program.table(tuple.table()).map_or("", |table| &table.name);
            match (table, &program.values(tuple).into_iter().flatten().collect::<Vec<_>>()[..]) {
                ("link", [Value::Node(peer), Value::Int(cost)]) if roster.is_active(*peer) => {
                    oracle.link(node, peer.index(), Some(*cost as u32))
                }
                ("originate", [Value::Prefix(prefix)]) => oracle.originate(node, *prefix, true),
                ("deny", [Value::Node(peer), Value::Prefix(prefix)]) => {
                    oracle.deny(node, peer.index(), *prefix)
                }
                ("route", _) => held.push((node, program.show(tuple, roster))),
                _ => {}
            }
        }
    }
    let mut expected = Vec::new();
    for prefix in PREFIXES.iter().filter_map(|prefix| prefix.parse().ok()) {
        let routes = oracle.routes(prefix).into_iter().enumerate();
        expected
            .extend(routes.filter_map(|(node, route)| Some((node, oracle.show(prefix, &route?)))));
    }
    held.sort_unstable();
    expected.sort_unstable();
    held == expected
}
