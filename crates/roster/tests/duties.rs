//! What a roster change moves, and how racks spread the duties.

use std::collections::{BTreeMap, BTreeSet};

use inquest_roster::{
    COPIES, Format, Hash, Member, NodeId, Racks, Roster, Rosters, SecretKey, Standing, Timing,
    decode, encode,
};

const NODES: u16 = 600;

type Change = fn(&mut Roster, &mut Racks);

#[test]
fn a_change_of_one_node_moves_few_logs_and_seats() {
    let changes: [(Change, usize); 4] = [
        (|it, _| it.nodes[0].standing = Standing::Retired, COPIES),
        (|it, _| it.nodes[300].standing = Standing::Quarantined, COPIES),
        (|it, _| it.nodes.push(member(NODES, 7)), 2 * COPIES),
        (|it, _| it.nodes[0].address = "host-31:9".into(), 3 * COPIES),
    ];
    for racks in [Racks::new(), racks(6)] {
        let before = Rosters::found_with_racks(&root(), roster(), &racks).unwrap();
        for (index, (change, most_logs)) in changes.into_iter().enumerate() {
            let after = changed(&before, change);
            let logs = copies(&after).difference(&copies(&before)).count();
            let seats = after.duties().notaries().iter();
            let seats = seats.filter(|&&it| !before.duties().is_notary(it)).count();
            assert!(logs <= most_logs && seats <= 1, "change {index}: {logs} logs, {seats} seats");
        }
    }
}

#[test]
fn without_racks_a_cluster_starts_with_the_duties_of_the_second_format_and_keeps_them_at_its_upgrade()
 {
    let second = Rosters::found_in(Format::Second, &root(), roster()).unwrap();
    for third in [Rosters::found(&root(), roster()).unwrap(), changed(&second, |_, _| {})] {
        assert_eq!(third.duties().notaries(), second.duties().notaries());
        assert_eq!(copies(&third), copies(&second));
    }
}

#[test]
fn copies_and_seats_are_spread_over_racks_however_those_were_named() {
    let founded = Rosters::found_with_racks(&root(), roster(), &racks(6)).unwrap();
    let named = changed(&Rosters::found(&root(), roster()).unwrap(), |_, it| *it = racks(6));
    let grown = changed(&founded, |roster, racks| {
        for node in NODES..NODES + 100 {
            roster.nodes.push(member(node, node / 10));
            racks.insert(NodeId(node), "new".into());
        }
    });
    for rosters in [founded, named, grown] {
        let (duties, rack) = (rosters.duties(), |node: NodeId| &rosters.racks()[&node]);
        let (mut seats, mut kept) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
        duties.notaries().iter().for_each(|&it| *seats.entry(rack(it)).or_default() += 1);
        assert!(seats.values().all(|&it| it <= duties.notaries().len().div_ceil(seats.len())));
        for owner in rosters.latest().active() {
            assert_eq!(duties.keepers(owner).map(rack).collect::<BTreeSet<_>>().len(), COPIES + 1);
            let line: BTreeSet<_> = duties.witness_line(owner).collect();
            assert_eq!(line.len(), rosters.latest().nodes.len() - 1);
        }
        copies(&rosters).into_iter().for_each(|(_, keeper)| *kept.entry(keeper).or_default() += 1);
        assert!(kept.values().all(|&logs| logs <= COPIES + 1), "{:?}", kept.values().max());
    }
}

/// Both when founded and after an upgrade, and a further version moves no seat.
#[test]
fn a_quorum_outlives_any_one_of_three_or_more_even_racks() {
    for (nodes, count) in (9..130).chain([599]).flat_map(|it| [3, 4, 5].map(|count| (it, count))) {
        let roster =
            Roster { nodes: (0..nodes).map(|it| member(it, it)).collect(), ..roster_of(0) };
        let racks: Racks = (0..nodes).map(|it| (NodeId(it), format!("r{}", it % count))).collect();
        let fifth = Rosters::found_in(Format::Fifth, &root(), roster.clone()).unwrap();
        let next = Roster { version: 1, ..roster.clone() };
        let fifth =
            fifth.extended_placing(Format::Fifth, &root(), next, Vec::new(), &racks).unwrap();
        let founded = Rosters::found_with_racks(&root(), roster, &racks).unwrap();
        for rosters in [founded, changed(&fifth, |_, _| {})] {
            let (duties, case) = (rosters.duties(), format!("{nodes} nodes in {count} racks"));
            let (all, quorum) = (duties.notaries(), duties.quorum());
            let without = |rack| all.iter().filter(|it| it.0 % count != rack).count();
            let liars = if count == 3 && nodes >= 15 { duties.max_liars().min(20) } else { 0 };
            assert!((0..count).all(|rack| without(rack) >= quorum + liars), "{case}");
            assert!(2 * quorum - all.len() > duties.max_misled(), "{case}");
            assert!(duties.max_misled() > duties.max_liars(), "{case}");
            let moved = changed(&rosters, |it, _| it.nodes[0].address = "host-0:9999".into());
            assert_eq!(moved.duties().notaries(), all, "{case}");
        }
    }
}

#[test]
fn with_two_racks_a_log_is_in_both_and_on_four_hosts() {
    let rosters = Rosters::found_with_racks(&root(), roster(), &racks(2)).unwrap();
    for owner in rosters.latest().active() {
        let keepers: Vec<_> = rosters.duties().keepers(owner).collect();
        let racks: BTreeSet<_> = keepers.iter().map(|it| &rosters.racks()[it]).collect();
        let hosts = keepers.iter().map(|it| rosters.latest().nodes[it.index()].host());
        assert_eq!((racks.len(), hosts.collect::<BTreeSet<_>>().len()), (2, COPIES + 1));
    }
}

#[test]
fn racks_are_signed_and_travel_with_the_roster() {
    let first = Rosters::found_with_racks(&root(), roster(), &racks(6)).unwrap();
    let next = changed(&first, |_, racks| *racks = self::racks(5).split_off(&NodeId(3)));
    let amendments: Vec<_> = decode(&encode(&next.page_after(0))).unwrap();
    for read in [first.amended(&amendments).unwrap(), Rosters::from_json(&next.to_json()).unwrap()]
    {
        assert_eq!((read.racks(), copies(&read)), (next.racks(), copies(&next)));
    }
    for rosters in [first, next] {
        assert!(Rosters::from_json(&rosters.to_json().replace("rack-4", "rack-9")).is_err());
    }
}

fn changed(rosters: &Rosters, change: Change) -> Rosters {
    let (mut next, mut racks) = (rosters.latest().clone(), rosters.racks().clone());
    next.version += 1;
    change(&mut next, &mut racks);
    rosters.extended_placing(Format::LATEST, &root(), next, Vec::new(), &racks).unwrap()
}

/// Each owner with each of its witnesses.
fn copies(rosters: &Rosters) -> BTreeSet<(NodeId, NodeId)> {
    let witnesses = |owner| rosters.duties().witness_line(owner).take(COPIES);
    rosters.latest().active().flat_map(|it| witnesses(it).map(move |other| (it, other))).collect()
}

/// Ten nodes on each host.
fn roster() -> Roster {
    roster_of(NODES)
}

fn roster_of(nodes: u16) -> Roster {
    let nodes = (0..nodes).map(|node| member(node, node / 10)).collect();
    let (operators, program, timing) = (Vec::new(), String::new(), Timing::default());
    Roster { version: 0, nodes, operators, program, timing }
}

fn racks(count: u16) -> Racks {
    (0..NODES).map(|node| (NodeId(node), format!("rack-{}", node / (NODES / count)))).collect()
}

fn member(node: u16, host: u16) -> Member {
    let key = SecretKey::from_seed(Hash::of_value("key", &node).0).public();
    let (name, address) = (format!("r-{node}"), format!("host-{host}:{}", node + 1));
    Member { name, key, address, standing: Standing::Active }
}

fn root() -> SecretKey {
    SecretKey::from_seed([1; 32])
}
