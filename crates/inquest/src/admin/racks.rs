//! Racks for nodes that are listed without one.
//!
//! Lists of machines tend to go rack by rack, and a log's witnesses would be the next three hosts. So
//! hosts that are close in the list get one *assumed* rack. To the nodes it is a rack like any other,
//! which is why every release since 0.4.0 places copies by it.

use std::collections::HashMap;
use std::net::IpAddr;

use anyhow::{Result, bail};
use inquest_roster::{COPIES, Format, Member, NodeId, Racks, Roster, Rosters};
use itertools::Itertools;

/// Begins the name of an assumed rack, and no name that an operator can give.
const ASSUMED: char = '~';

/// The rack that an operator has given the node.
pub fn named(racks: &Racks, node: NodeId) -> Option<&String> {
    racks.get(&node).filter(|rack| !rack.starts_with(ASSUMED))
}

/// A line for the operator, if sealing would stop with the loss of one named rack.
pub fn warning(rosters: &Rosters) -> Option<String> {
    let duties = rosters.duties();
    let (all, spare) = (duties.notaries().len(), duties.notaries().len() - duties.quorum());
    let seats = duties.notaries().iter().filter_map(|&node| named(rosters.racks(), node)).counts();
    let (rack, seats) = seats.into_iter().max_by_key(|&(rack, seats)| (seats, rack))?;
    (seats > spare).then(|| {
        format!(
            "sealing stops if rack {rack} is lost: it has {seats} of the {all} notaries, and at most \
             {spare} may be down"
        )
    })
}

/// Gives a rack to each node that `roster` adds or moves to another host without one. Refuses if that
/// can only be an oversight.
pub fn complete(racks: &mut Racks, roster: &Roster, before: Option<&Rosters>) -> Result<()> {
    let earlier = |node| before?.latest().member(node);
    let (placed, unplaced): (Vec<_>, Vec<_>) =
        roster.active().partition(|&node| named(racks, node).is_some());
    if !placed.is_empty()
        && let Some(&first) = unplaced.first()
        && unplaced.iter().all(|&node| earlier(node).is_none())
    {
        bail!(
            "give {} a --rack, or `rack=` in the file, as the other nodes have. Without one it would \
             count as a rack of its own, and could become a witness of every log",
            roster.name(first)
        );
    }
    if before.is_none_or(|it| it.format() >= Format::Third) {
        let members = unplaced.iter().map(|&node| (node, &roster.nodes[node.index()]));
        let (settled, arriving): (Vec<_>, Vec<_>) = members
            .partition(|(node, now)| earlier(*node).is_some_and(|it| it.host() == now.host()));
        assume(racks, &settled, &arriving);
    }
    Ok(())
}

/// Nodes on one host share its rack.
fn assume(racks: &mut Racks, settled: &[(NodeId, &Member)], arriving: &[(NodeId, &Member)]) {
    let mut hosts: HashMap<_, _> =
        settled.iter().map(|(node, it)| (it.host(), racks.get(node).cloned())).collect();
    let all = settled.iter().chain(arriving).map(|(_, it)| it.host());
    let size = rack_size(all.filter(|host| !is_loopback(host)).unique().count());
    let mut sizes = hosts.values().flatten().filter_map(|rack| number(rack)).counts();
    let mut last = racks.values().filter_map(|rack| number(rack)).max().unwrap_or(0);
    for (node, member) in arriving {
        let rack = hosts.entry(member.host()).or_insert_with(|| {
            let size = size.filter(|_| !is_loopback(member.host()))?;
            last += usize::from(sizes.get(&last).is_some_and(|&hosts| hosts >= size));
            *sizes.entry(last).or_default() += 1;
            Some(format!("{ASSUMED}{last}"))
        });
        match rack {
            Some(rack) => racks.insert(*node, rack.clone()),
            None => racks.remove(node),
        };
    }
}

/// Small enough for a full rack for each copy of a log, so that all nodes keep as many logs. Large
/// enough for a log's copies to span half of the list. If possible a prime, so that they do not meet
/// in one real rack if the list takes those in turn.
fn rack_size(hosts: usize) -> Option<usize> {
    let sizes = hosts.div_ceil(2 * COPIES).max(2)..=hosts / (COPIES + 1);
    sizes.max_by_key(|&size| ((2..=size.isqrt()).all(|it| size % it != 0), size))
}

fn number(rack: &str) -> Option<usize> {
    rack.strip_prefix(ASSUMED)?.parse().ok()
}

/// All such hosts are one machine, so no order keeps their copies apart.
fn is_loopback(host: &str) -> bool {
    host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

#[cfg(test)]
mod tests {
    use inquest_roster::{SecretKey, Standing, Timing};

    use super::*;

    fn root() -> SecretKey {
        SecretKey::from_seed([1; 32])
    }

    /// The version that lists a node on each of these further hosts.
    fn grown(before: Option<&Rosters>, hosts: impl IntoIterator<Item = usize>) -> Rosters {
        let (program, timing) = (inquest_rules::STANDARD.to_owned(), Timing::default());
        let mut roster = match before.map(Rosters::latest) {
            Some(last) => Roster { version: last.version + 1, ..last.clone() },
            None => Roster { version: 0, nodes: [].into(), operators: Vec::new(), program, timing },
        };
        for host in hosts {
            let (number, key) = (roster.nodes.len(), SecretKey::generate().public());
            let (name, address) = (format!("r-{number}"), format!("h-{host}:{}", number + 1));
            roster.nodes.push(Member { name, key, address, standing: Standing::Active });
        }
        let mut racks = before.map(|it| it.racks().clone()).unwrap_or_default();
        complete(&mut racks, &roster, before).unwrap();
        match before {
            Some(it) => it.extended_placing(it.format(), &root(), roster, Vec::new(), &racks),
            None => Rosters::found_with_racks(&root(), roster, &racks),
        }
        .unwrap()
    }

    fn keepers(rosters: &Rosters) -> impl Iterator<Item = Vec<usize>> {
        let of = |owner| rosters.duties().keepers(owner).map(NodeId::index).collect();
        rosters.latest().active().map(of)
    }

    fn logs_in_one_rack(rosters: &Rosters, rack_of: impl Fn(usize) -> usize) -> usize {
        keepers(rosters).filter(|nodes| nodes.iter().map(|&it| rack_of(it)).all_equal()).count()
    }

    fn most_logs_at_a_node(rosters: &Rosters) -> usize {
        keepers(rosters).flatten().counts().into_values().max().unwrap()
    }

    #[test]
    fn a_list_that_goes_rack_by_rack_or_takes_racks_in_turn_has_no_log_in_one_rack() {
        for hosts in (8..70).chain([400, 2_400]) {
            let rosters = grown(None, 0..hosts);
            for racks in [2, 3, 4, 8] {
                assert_eq!(logs_in_one_rack(&rosters, |it| it * racks / hosts), 0, "{hosts}");
            }
            for racks in [2, 3, 4].into_iter().filter(|_| hosts >= 20 && hosts != 43) {
                assert_eq!(logs_in_one_rack(&rosters, |it| it % racks), 0, "{hosts}");
            }
            assert_eq!(most_logs_at_a_node(&rosters), COPIES + 1, "{hosts}");
        }
    }

    #[test]
    fn a_rack_that_is_added_at_once_or_host_by_host_has_copies_outside_it() {
        for step in [1, 20] {
            let mut rosters = grown(None, 0..40);
            for first in (40..120).step_by(step) {
                rosters = grown(Some(&rosters), first..first + step);
                assert_eq!(logs_in_one_rack(&rosters, |it| it / 20), 0, "{first}");
                assert!(most_logs_at_a_node(&rosters) <= 2 * COPIES, "{first}");
            }
        }
    }

    #[test]
    fn two_equal_racks_get_a_warning_and_three_do_not() {
        let warning_with = |count: u16| {
            let roster = grown(None, 0..12).latest().clone();
            let racks = (0..12).map(|node| (NodeId(node), format!("a{}", node % count))).collect();
            warning(&Rosters::found_with_racks(&root(), roster, &racks).unwrap())
        };
        assert!(warning_with(2).unwrap().contains("4 of the 7 notaries, and at most 2"));
        assert_eq!(
            [warning_with(3), warning_with(4), warning(&grown(None, 0..12))],
            [None, None, None]
        );
    }

    #[test]
    fn nodes_on_one_host_share_a_rack() {
        let rosters = grown(Some(&grown(None, (0..40).map(|it| it % 20))), [7]);
        assert!([7, 27, 40].map(|it| &rosters.racks()[&NodeId(it)]).iter().all_equal());
    }
}
