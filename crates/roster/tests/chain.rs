//! Long chains, forked chains, and the formats.

use std::collections::BTreeSet;

use inquest_roster::{
    Archive, COPIES, Cut, Doubt, Era, Format, Hash, Incarnation, LeftBranch, Member, NodeId,
    PublicKey, Roster, Rosters, SecretKey, Signer, Standing, Statement, Time, Timing,
};

#[derive(serde::Serialize)]
struct Note;

impl Statement for Note {
    const KIND: &'static str = "note";
}

fn root() -> SecretKey {
    SecretKey::from_seed([0; 32])
}

fn founded(format: Format, hosts: impl IntoIterator<Item = usize>) -> Rosters {
    let nodes = hosts.into_iter().enumerate().map(|(number, host)| Member {
        name: format!("r-{number}"),
        key: PublicKey(Hash::of_value("test key", &number).0),
        address: format!("host-{host}:{number}"),
        standing: Standing::Active,
    });
    let (operators, program, timing) = (Vec::new(), String::new(), Timing::default());
    let mut first = Roster { version: 0, nodes: nodes.collect(), operators, program, timing };
    first.nodes[0].key = SecretKey::from_seed([1; 32]).public();
    Rosters::found_in(format, &root(), first).unwrap()
}

fn next(rosters: &Rosters, change: impl FnOnce(&mut Roster)) -> Roster {
    let mut next = Roster { version: rosters.latest().version + 1, ..rosters.latest().clone() };
    change(&mut next);
    next
}

fn witnesses(rosters: &Rosters, node: NodeId) -> Vec<NodeId> {
    rosters.duties().witness_line(node).take(COPIES).collect()
}

#[test]
fn what_is_signed_under_one_version_never_passes_under_another_of_that_number() {
    assert_keeps_forks_apart(Format::First, Format::Second);
    assert_keeps_forks_apart(Format::Second, Format::Second);
    assert_keeps_forks_apart(Format::Second, Format::Third);
    assert_keeps_forks_apart(Format::Third, Format::Third);
}

/// Signatures name a version of the first format by its number alone.
#[test]
fn no_change_is_signed_in_the_first_format_or_moves_a_chain_to_the_third() {
    let formats = [Format::First, Format::Second, Format::Third];
    let after = formats.map(|format| changed(&founded(format, 0..4), |_| {}).format());
    assert_eq!(after, [Format::Second, Format::Second, Format::Third]);
}

#[test]
fn only_rules_intervals_and_keys_make_a_version_of_the_first_format_confusable() {
    let base = founded(Format::First, 0..4);
    let is_confusable = |change: &dyn Fn(&mut Roster)| {
        let [first, second] = [Format::First, Format::Second]
            .map(|format| base.extended_in(format, &root(), next(&base, change)).unwrap());
        let longer = first.extended_in(Format::Second, &root(), next(&first, |_| {})).unwrap();
        assert!(!second.is_confusable_after(0) && !longer.is_confusable_after(1));
        longer.is_confusable_after(0)
    };
    let key = SecretKey::from_seed([2; 32]).public();
    let added = Member { name: "new".into(), key, ..base.latest().nodes[0].clone() };
    assert!(is_confusable(&|roster| roster.program += " "));
    assert!(is_confusable(&|roster| roster.timing.hold_ms += 1));
    assert!(is_confusable(&|roster| roster.nodes[1].key = key));
    assert!(is_confusable(&|roster| roster.nodes.push(added.clone())));
    assert!(!is_confusable(&|roster| roster.timing.retention_ms += 1));
    assert!(!is_confusable(&|roster| roster.nodes[1].address += "0"));
    assert!(!is_confusable(&|roster| roster.nodes[1].standing = Standing::Quarantined));
}

fn assert_keeps_forks_apart(founded_in: Format, forked_in: Format) {
    let base = founded(founded_in, 0..4);
    let [one, other] = [7_000, 8_000].map(|hold_ms| {
        let next = next(&base, |roster| roster.timing.hold_ms = hold_ms);
        base.extended_in(forked_in, &root(), next).unwrap()
    });
    let key = SecretKey::from_seed([1; 32]);
    let note = Signer::new(key, &one, NodeId(0), Incarnation::default()).sign(Note);
    assert!(other.amended(&one.amendments().collect::<Vec<_>>()).is_err());
    assert!(note.verify(&one).is_ok());
    assert!(note.verify(&other).is_err(), "it passes under the other");
}

#[test]
fn thousands_of_versions_of_a_large_roster_stay_small() {
    let first = founded(Format::Second, 0..2_400);
    let mut rosters = first.clone();
    for node in 0..2_000 {
        let next = next(&rosters, |roster| roster.nodes[node].standing = Standing::Quarantined);
        rosters = rosters.extended(&root(), next).unwrap();
    }
    let text = rosters.to_json();
    assert!(text.len() < 3 << 20, "{} bytes", text.len());
    assert_eq!(Rosters::from_json(&text).unwrap().fingerprint(), rosters.fingerprint());
    let (known, rest) = (1_990, rosters.amendments_after(1_990).collect::<Vec<_>>());
    assert!(rosters.up_to(known).unwrap().amended_after(known, &rest).unwrap().extends(&rosters));
    assert!(first.amended_after(known, &rest).is_err());
}

#[test]
fn a_chain_moves_to_the_second_format_and_never_back() {
    let old = founded(Format::First, 0..4);
    let old = old
        .extended_in(Format::First, &root(), next(&old, |roster| roster.timing.hold_ms += 1))
        .unwrap();
    assert!(old.to_json().contains("\"format\": 1") && !old.to_json().contains("changes"));
    let new = old.extended_in(Format::Second, &root(), next(&old, |_| {})).unwrap();
    let read = Rosters::from_json(&new.to_json()).unwrap();
    assert!(read.format() == Format::Second && read.supersedes(&old));
    assert!(new.extended_in(Format::First, &root(), next(&new, |_| {})).is_err());
}

#[test]
fn each_version_keeps_its_format_in_a_file_and_on_the_wire() {
    let (first, ends) = (founded(Format::Second, 0..4), vec![(NodeId(1), Time(7), None)]);
    let noting = |rosters: Rosters, format| {
        rosters.extended_noting(format, &root(), next(&rosters, |_| {}), ends.clone())
    };
    let new = [Format::Second, Format::Third].into_iter().try_fold(first.clone(), noting).unwrap();
    let new = changed(&new, |_| {});
    for copy in [first.amended(&new.page_after(0)), Rosters::from_json(&new.to_json())] {
        let copy = copy.unwrap();
        let is_third = [0, 1, 2, 3, 4].map(|version| copy.has_format(version, Format::Third));
        assert_eq!(is_third, [false, false, true, true, false]);
    }
    assert!(noting(new, Format::Second).is_err());
}

#[test]
fn no_version_repeats_a_name_or_key_or_drops_a_node() {
    let base = founded(Format::Second, 0..20);
    let changes: [fn(&mut Roster); 4] = [
        |roster| roster.nodes[3].key = roster.nodes[9].key,
        |roster| roster.nodes.push(Member { key: root().public(), ..roster.nodes[9].clone() }),
        |roster| roster.nodes[3].name = "other".into(),
        |roster| roster.nodes = roster.nodes.iter().take(19).cloned().collect(),
    ];
    for change in changes {
        assert!(base.extended(&root(), next(&base, change)).is_err());
    }
}

#[test]
fn witnesses_are_on_distinct_hosts_however_uneven_those_are() {
    for (crowded, extra) in [(0, 1), (3, 3), (7, 20)] {
        let rosters = founded(Format::Second, (0..8).chain(vec![crowded; extra]));
        for (node, _) in rosters.latest().members() {
            let keepers = witnesses(&rosters, node).into_iter().chain([node]);
            let hosts = keepers.map(|it| rosters.latest().nodes[it.index()].host());
            assert_eq!(hosts.collect::<BTreeSet<_>>().len(), 1 + COPIES, "{node:?}");
            assert_eq!(rosters.duties().witness_line(node).count(), 7 + extra);
        }
    }
}

#[test]
fn duties_under_the_first_format_stay_those_of_earlier_releases() {
    let uneven = founded(Format::First, (0..8).chain([3; 3]));
    assert_eq!(witnesses(&uneven, NodeId(7)), [8, 9, 10].map(NodeId));
    let [old, new] = [Format::First, Format::Second].map(|it| founded(it, (0..24).map(|n| n / 4)));
    assert!(old.latest().active().all(|node| witnesses(&old, node) == witnesses(&new, node)));
}

/// Names and addresses, each with the last version that is offered there.
fn stranded(rosters: &Rosters) -> Vec<(String, u32)> {
    let all = rosters.stranded().into_iter();
    all.map(|(it, offer)| (format!("{} {}", it.name, it.address), offer.latest().version)).collect()
}

fn changed(rosters: &Rosters, change: impl FnOnce(&mut Roster)) -> Rosters {
    rosters.extended(&root(), next(rosters, change)).unwrap()
}

#[test]
fn a_former_address_is_called_only_once_a_whole_quorum_is_gone() {
    let mut rosters = founded(Format::Second, 0..4);
    rosters = changed(&rosters, |it| it.nodes[0].address = "new-0:1".into());
    rosters = changed(&rosters, |it| it.nodes[1].address = "new-1:1".into());
    assert_eq!(stranded(&rosters), []);
    rosters = changed(&rosters, |it| it.nodes[2].standing = Standing::Retired);
    assert_eq!(stranded(&rosters), [("r-2 host-2:2".into(), 3)]);
}

#[test]
fn a_key_that_is_shut_out_is_offered_no_later_version_than_the_one_that_did_so() {
    let moved = changed(&founded(Format::Second, [0]), |it| it.nodes[0].address = "new:1".into());
    let rotated = changed(&moved, |it| it.nodes[0].key = SecretKey::from_seed([2; 32]).public());
    let later = changed(&rotated, |it| it.timing.hold_ms = 7_000);
    assert_eq!(stranded(&later), [("r-0 host-0:0".into(), 2)]);
}

#[test]
fn no_more_than_a_few_former_addresses_are_called_and_the_first_is_among_them() {
    let moved = (0..100).fold(founded(Format::Second, [0]), |rosters, port| {
        changed(&rosters, |it| it.nodes[0].address = format!("new:{port}"))
    });
    assert_eq!(stranded(&moved).len(), 16);
    assert_eq!(stranded(&moved)[0], ("r-0 host-0:0".into(), 100));
}

#[test]
fn only_the_start_of_a_huge_name_is_compared_with_each_node() {
    let rosters = founded(Format::Second, 0..10);
    let name = |place: usize| &rosters.latest().nodes[place].name;
    let huge = format!("{}{}{}", name(3), "é".repeat(1 << 10), name(1));
    assert_eq!(&rosters.latest().find(&huge).unwrap_err().nearest, name(3));
}

#[test]
fn log_ends_are_signed_and_travel_with_their_version() {
    let first = founded(Format::First, 0..5);
    let out = next(&first, |roster| roster.nodes[1].standing = Standing::Quarantined);
    let ends = vec![(NodeId(1), Time(987_654), None)];
    let [old, new] = [Format::First, Format::Second]
        .map(|format| first.extended_noting(format, &root(), out.clone(), ends.clone()).unwrap());
    assert_eq!(old.once_sealed(NodeId(1)), None);

    let sent = inquest_roster::encode(&new.page_after(0));
    let received: Vec<_> = inquest_roster::decode(&sent).unwrap();
    for copy in [first.amended(&received), Rosters::from_json(&new.to_json())] {
        assert_eq!(copy.unwrap().once_sealed(NodeId(1)), Some(ends[0].1));
    }
    let edited = new.to_json().replace("987654", "987655");
    assert!(Rosters::from_json(&edited).is_err());
}

#[test]
fn eras_and_doubts_are_signed_and_travel_with_their_version() {
    let era = Era {
        height: 9,
        time: Time(900),
        horizon: Time(800),
        table: Hash([7; 32]),
        unheard: vec![NodeId(2)],
    };
    let doubt = |until| vec![Doubt { node: NodeId(1), from: Time(5), until: Time(until) }];
    let first = founded(Format::Second, 0..5);
    let begun =
        first.extended_recovering(&root(), Some(era.clone()), doubt(987_654), vec![]).unwrap();
    let narrowed = begun.extended_recovering(&root(), None, doubt(6), vec![]).unwrap();
    let last = changed(&narrowed, |it| it.timing.hold_ms += 1);
    assert_eq!((first.era(), first.doubts()), (None, &[][..]));

    let sent = inquest_roster::encode(&last.page_after(0));
    let received: Vec<_> = inquest_roster::decode(&sent).unwrap();
    for copy in [first.amended(&received), Rosters::from_json(&last.to_json())] {
        let copy = copy.unwrap();
        assert_eq!((copy.era(), copy.doubts()), (Some((1, &era)), &doubt(6)[..]));
        assert_eq!([0, 1, 3, 99].map(|version| copy.era_of(version)), [0, 1, 1, 1]);
    }
    let long = first.next_from(&last.signed_bytes(1).unwrap(), *last.signature(1).unwrap());
    assert_eq!(long.as_ref(), received.first());
    assert!(Rosters::from_json(&last.to_json().replace("987654", "987655")).is_err());
}

#[test]
fn no_doubts_can_be_added_to_a_version_that_was_signed_without_any() {
    for format in [Format::First, Format::Second, Format::Third, Format::Fifth, Format::Sixth] {
        let first = founded(format, 0..4);
        let text = first.extended_in(format, &root(), next(&first, |_| {})).unwrap().to_json();
        for (at, _) in text.match_indices("\"signature\"") {
            let (before, after) = text.split_at(at);
            let edited = format!(r#"{before}"recovery": {{"era": null, "doubts": []}}, {after}"#);
            let refusal = Rosters::from_json(&edited).unwrap_err().to_string();
            assert!(refusal.contains("not signed"), "{refusal}");
        }
    }
}

#[test]
fn a_first_version_keeps_its_format_and_takes_no_cuts() {
    for format in [Format::Third, Format::Fifth, Format::Sixth] {
        let text = founded(format, 0..4).to_json();
        assert_eq!(Rosters::from_json(&text).unwrap().format(), format);
        let cuts = r#""cuts": [{"node": 0, "end": 1, "version": 0}], "signature""#;
        let refusal = Rosters::from_json(&text.replace(r#""signature""#, cuts)).unwrap_err();
        assert!(refusal.to_string().contains("not signed"), "{refusal}");
    }
}

#[test]
fn a_left_branch_is_signed_and_moves_the_chain_to_the_fourth_format() {
    let first = founded(Format::Third, 0..4);
    let branch =
        LeftBranch { node: NodeId(1), from: Time(5), head: vec![7], keepers: vec![NodeId(2)] };
    let left = first
        .extended_leaving(&root(), None, vec![], vec![], vec![branch.clone()], vec![])
        .unwrap();
    let chain = left.extended_recovering(&root(), None, vec![], vec![]).unwrap();
    let amendments = Vec::from_iter(chain.amendments());
    let sent: Vec<_> = inquest_roster::decode(&inquest_roster::encode(&amendments)).unwrap();
    for copy in [Rosters::from_json(&chain.to_json()).unwrap(), first.amended(&sent).unwrap()] {
        assert_eq!((copy.format(), copy.fingerprint()), (Format::Fourth, chain.fingerprint()));
        assert!(copy.left_branches(NodeId(1)).eq([&branch]));
    }
    let cited = first.next_from(&chain.signed_bytes(1).unwrap(), *chain.signature(1).unwrap());
    assert_eq!(cited.as_ref(), amendments.first());
    assert!(Rosters::from_json(&chain.to_json().replace("\"07\"", "\"08\"")).is_err());
}

#[test]
fn a_position_belongs_to_the_last_era_that_has_cut_its_branch_before_it() {
    let (node, mut chain) = (NodeId(1), founded(Format::Third, 0..4));
    // The second era goes back to a longer branch from before the first, and the third cuts no log.
    for cut in [Some((100, 0)), Some((150, 0)), None, Some((400, 3))] {
        let (time, table, unheard) = (Time(1), Default::default(), Vec::new());
        let era = Era { height: 1, time, horizon: time, table, unheard };
        let cuts = Vec::from_iter(cut.map(|(end, version)| Cut { node, end, version }));
        chain = chain.extended_leaving(&root(), Some(era), vec![], vec![], vec![], cuts).unwrap();
    }
    let copy = Rosters::from_json(&chain.to_json()).unwrap();
    assert_eq!((copy.format(), copy.fingerprint()), (Format::Fifth, chain.fingerprint()));
    let eras = |version| [99, 100, 150, 400].map(|it| copy.era_of_position(version, node, it));
    assert_eq!([0, 1, 3, 4].map(eras), [[0; 4], [0, 1, 1, 1], [0, 0, 2, 2], [0, 0, 2, 4]]);
    assert_eq!(copy.era_of_position(4, NodeId(0), 400), 0);
}

#[test]
fn an_archive_is_signed_travels_with_its_version_and_lasts_until_another_is_named() {
    let archive = |url: &str| Archive { url: url.into(), hot_ms: 7 };
    assert!(founded(Format::Third, 0..4).archiving(&root(), archive("s3://a")).is_err());
    let first = founded(Format::Fifth, 0..4);
    let named = first.archiving(&root(), archive("s3://a")).unwrap();
    let later = named.extended(&root(), next(&named, |it| it.timing.hold_ms += 1)).unwrap();
    assert_eq!((first.archive(), later.archive()), (None, Some(&archive("s3://a"))));

    let sent = inquest_roster::encode(&later.page_after(0));
    let received = first.amended(&inquest_roster::decode::<Vec<_>>(&sent).unwrap()).unwrap();
    let offered = first.next_from(&named.signed_bytes(1).unwrap(), *named.signature(1).unwrap());
    let offered = first.amended(&[offered.unwrap()]).unwrap();
    for chain in [received, offered, Rosters::from_json(&later.to_json()).unwrap()] {
        assert_eq!(chain.archive(), later.archive());
    }
    assert!(Rosters::from_json(&later.to_json().replace("s3://a", "s3://b")).is_err());
    let moved = later.archiving(&root(), archive("s3://b")).unwrap();
    assert_eq!(moved.archive(), Some(&archive("s3://b")));
}
