//! The tap without a network: captured bytes go in, and the node's changes come out.

mod causes;
mod evidence;
mod feeding;
mod sessions;
mod vouching;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use etherparse::PacketBuilder;
use inquest_roster::Time;
use itertools::Itertools;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bgp::encode;
use crate::daemon_config::policy_of;
use crate::mirror::{Change, Mirror};
use crate::sighting::Sighting;
use crate::{Input, Observer};

/// As FRR 8.4, BIRD 2.0 and GoBGP 3.10 sent them, each after its marker. FRR takes ADD-PATH.
const FRR_OPEN: &str = "00710104fde900b4c00002015402060104000100010206010400020001020280000202020002024600020641040000fde902020600020a450800010101000201010206490402766d0002044002c0780210470e0001018000000000020180000000";
const BIRD_OPEN: &str =
    "003b0104fde900f0c00002011e021c01040001000101040002000102004002007841040000fde946004700";
const GOBGP_OPEN: &str = "00410104fde9005ac00002012402220200490402766d0001040001000101040002000141040000fde90506000100010002";
const FRR_V4: &str =
    "0037020000001d4001010050020000400304c00002018004040000000040050400000064100a04";
const FRR_V6: &str = "004b0200000034900e001a0002011000000000000000000000ffffc0000201002020010db840010100500200008004040000000040050400000064";
const ENDS_OF_RIB: [&str; 2] = ["00170200000000", "001d0200000006800f03000201"];
const KEEPALIVE: &str = "001304";

const LOCAL: &str = "192.0.2.1:179";
const PEER: &str = "192.0.2.2:40000";
/// The stream wraps around soon.
const FIRST: u32 = u32::MAX - 150;

struct Wire {
    observer: Observer,
    mirror: Mirror,
    now: Time,
    /// The next sequence number of this end, and of the peer's.
    next: [u32; 2],
    changes: Vec<String>,
}

fn captured(text: &str) -> Vec<u8> {
    [&[0xff; 16][..], &hex::decode(text).unwrap()].concat()
}

/// An UPDATE with these lists in hex, over the AS path 65002 3356, with a community of each kind.
fn update(withdrawn: &str, announced: &str) -> Vec<u8> {
    let attributes = "4001010040020a02020000fdea00000d1c400304c0000202c00804fdea0001c0200c000000010000000200000003";
    let sized = |text: &str| format!("{:04x}{text}", text.len() / 2);
    let body =
        sized(withdrawn) + &sized(if announced.is_empty() { "" } else { attributes }) + announced;
    encode(2, &hex::decode(body).unwrap())
}

fn heard(prefix: &str, id: u32) -> String {
    format!("heard({prefix},192.0.2.2,{id},192.0.2.2,[65002,3356],0,0,[65002:1,1:2:3])")
}

fn on_the_wire(packet: Vec<u8>) -> Input {
    if packet[12..16] == [192, 0, 2, 1] { Input::Sent(packet) } else { Input::Received(packet) }
}

fn sockets(read_at: Time, is_up: bool) -> Input {
    let ends: (SocketAddr, _) = (LOCAL.parse().unwrap(), PEER.parse().unwrap());
    let (addresses, established) = (
        BTreeSet::<IpAddr>::from([ends.0.ip()]),
        is_up.then_some((ends, true)).into_iter().collect(),
    );
    Input::Sockets { read_at, addresses, established }
}

impl Wire {
    fn new(is_up: bool) -> Self {
        let peers = BTreeMap::from([("192.0.2.2".parse().unwrap(), "r2".to_owned())]);
        let (observer, mirror) = (Observer::new(179), Mirror::new(peers, Vec::new()));
        let mut wire =
            Self { observer, mirror, now: Time(1_000), next: [FIRST; 2], changes: Vec::new() };
        wire.sockets(is_up);
        wire
    }

    /// With a session whose start it has seen. The peer sends this OPEN.
    fn established(open: &[u8]) -> Self {
        let mut wire = Self::new(false);
        for is_peer in [true, false] {
            wire.give(on_the_wire(wire.packet(is_peer, FIRST - 1, &[], "S")));
        }
        wire.send(true, open);
        wire.send(false, &captured(FRR_OPEN));
        [true, false].into_iter().for_each(|is_peer| wire.send(is_peer, &captured(KEEPALIVE)));
        assert_eq!(
            wire.take()[1..],
            [r#"?neighbor("192.0.2.2","r2","192.0.2.1")"#, r#"session("192.0.2.2","up")"#]
        );
        wire
    }

    /// The same, and the daemon has told the tap all of an empty table.
    fn with_best_paths() -> Self {
        let mut wire = Self::established(&captured(BIRD_OPEN));
        let start = [FRR_OPEN, KEEPALIVE, ENDS_OF_RIB[0], ENDS_OF_RIB[1]];
        wire.give(Input::Best(start.map(captured).concat()));
        wire.take();
        wire
    }

    fn configure(&mut self, text: &str) {
        let policy = policy_of(text.as_bytes(), [127, 0, 0, 2].into());
        self.give(Input::Config(Sighting::Policy(policy)));
    }

    fn sockets(&mut self, is_up: bool) {
        self.give(sockets(self.now.plus_ms(1), is_up));
    }

    fn packet(&self, is_peer: bool, sequence: u32, payload: &[u8], flags: &str) -> Vec<u8> {
        let [from, to] = if is_peer { [PEER, LOCAL] } else { [LOCAL, PEER] }
            .map(|it| it.parse::<std::net::SocketAddrV4>().unwrap());
        let tcp = PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), 1).tcp(
            from.port(),
            to.port(),
            sequence,
            65_535,
        );
        let tcp = match flags {
            "S" => tcp.syn(),
            "R" => tcp.rst(),
            _ => tcp.ack(self.next[usize::from(!is_peer)]),
        };
        let mut packet = Vec::new();
        tcp.write(&mut packet, payload).unwrap();
        packet
    }

    /// The packets that carry `bytes`, which count as sent whether or not the tap gets them.
    fn cut(&mut self, is_peer: bool, bytes: &[u8], size: usize) -> Vec<Vec<u8>> {
        let packet = |part: &[u8]| {
            let next = &mut self.next[usize::from(is_peer)];
            let sequence = std::mem::replace(next, next.wrapping_add(part.len() as u32));
            self.packet(is_peer, sequence, part, "")
        };
        bytes.chunks(size).map(packet).collect()
    }

    fn send(&mut self, is_peer: bool, bytes: &[u8]) {
        self.cut(is_peer, bytes, 1_400)
            .into_iter()
            .for_each(|packet| self.give(on_the_wire(packet)));
    }

    fn give(&mut self, input: Input) {
        self.now = self.now.plus_ms(1);
        let sightings = self.observer.take(self.now, input);
        self.show(sightings);
    }

    /// What was found has `?` before it, and a drop `-`.
    fn show(&mut self, sightings: Vec<Sighting>) {
        for group in self.mirror.apply(self.now, sightings) {
            let found = if group.found { "?" } else { "" };
            self.changes.extend(group.changes.iter().map(|change| {
                match change {
                    Change::Put(tuple) => format!("{found}{tuple} {}", group.why),
                    Change::Drop(key) => format!("{found}-{key} {}", group.why),
                }
                .trim()
                .to_owned()
            }));
        }
    }

    fn take(&mut self) -> Vec<String> {
        std::mem::take(&mut self.changes)
    }
}

#[test]
fn both_directions_and_both_families_are_read_and_a_repeat_changes_nothing() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    wire.send(true, &[update("", "00180a0101"), update("", "180a0101")].concat());
    wire.send(false, &[captured(FRR_V4), captured(FRR_V6)].concat());
    wire.send(true, &update("00180a0909", ""));
    let expected = [
        heard("0.0.0.0/0", 0),
        heard("10.1.1.0/24", 0),
        "sent(10.4.0.0/16,192.0.2.2,0,192.0.2.1,[],100,0,[])".into(),
        "sent(2001:db8::/32,192.0.2.2,0,::ffff:192.0.2.1,[],100,0,[])".into(),
        "-heard(0.0.0.0/0,192.0.2.2,0)".into(),
    ];
    assert_eq!(wire.take(), expected);
}

#[test]
fn add_path_holds_only_for_the_family_and_the_direction_that_agreed_on_it() {
    let open = "04fdea00b4c00002020e020c41040000fdea450400010102";
    let mut wire = Wire::established(&encode(1, &hex::decode(open).unwrap()));
    wire.send(true, &[update("", "00000007100a0100000008100a01"), captured(FRR_V6)].concat());
    wire.send(false, &captured(FRR_V4));
    let changes = wire.take();
    assert_eq!(changes[..2], [heard("10.1.0.0/16", 7), heard("10.1.0.0/16", 8)]);
    assert!(
        changes[2].starts_with("heard(2001:db8::/32,192.0.2.2,0,")
            && changes[3].starts_with("sent(10.4.0.0/16")
    );
}

#[test]
fn segments_may_come_in_any_order_and_twice() {
    for seed in 0..50 {
        let (mut rng, mut wire) =
            (ChaCha8Rng::seed_from_u64(seed), Wire::established(&captured(GOBGP_OPEN)));
        let bytes = (0..40).flat_map(|at| update("", &format!("100a{at:02x}"))).collect_vec();
        let start = wire.next[1];
        let mut packets = wire.cut(true, &bytes, rng.random_range(1..200));
        wire.next[1] = start;
        packets.extend(wire.cut(true, &bytes, rng.random_range(1..200)));
        packets.shuffle(&mut rng);
        packets.into_iter().for_each(|packet| wire.give(on_the_wire(packet)));
        assert_eq!(
            wire.take(),
            (0..40).map(|at| heard(&format!("10.{at}.0.0/16"), 0)).collect_vec()
        );
    }
}

#[test]
fn a_lost_packet_blinds_one_direction_until_its_table_is_refreshed() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    wire.send(true, &update("", "100a01100a02"));
    let lost = [update("100a01", ""), update("", "100a03"), update("", "100a04")].concat();
    let packets = wire.cut(true, &lost, 40);
    packets.into_iter().skip(1).for_each(|packet| wire.give(on_the_wire(packet)));
    assert_eq!(wire.take().len(), 2);
    wire.send(false, &captured(KEEPALIVE));
    let changes = wire.take();
    assert!(changes[0].starts_with(r#"blind("heard","192.0.2.2","it missed"#), "{changes:?}");
    assert_eq!(changes[1..], [heard("10.4.0.0/16", 0)]);

    let marker = |subtype| encode(5, &[0, 1, subtype, 1]);
    wire.send(true, &[marker(1), update("", "100a02100a03100a04"), marker(2)].concat());
    let expected = [
        format!("?{}", heard("10.3.0.0/16", 0)),
        "?-heard(10.1.0.0/16,192.0.2.2,0)".into(),
        r#"-blind("heard","192.0.2.2")"#.into(),
    ];
    assert_eq!(wire.take(), expected);
}

#[test]
fn a_session_that_was_up_before_the_tap_is_read_from_the_middle_of_a_message() {
    let mut wire = Wire::new(true);
    let start = wire.take();
    assert!(start.contains(&r#"?session("192.0.2.2","up")"#.into()));
    assert_eq!(start.iter().filter(|it| it.starts_with("blind(")).count(), 3);
    wire.send(
        true,
        &[
            &update("", "100a09")[30..],
            &update("", "100a01"),
            &update("", "00000002100a02"),
            &update("100a07", ""),
        ]
        .concat(),
    );
    let unseen = "?heard(10.7.0.0/16,192.0.2.2,0,0.0.0.0,[],0,0,[])";
    assert_eq!(
        wire.take()[1..],
        [
            &heard("10.1.0.0/16", 0),
            &heard("10.2.0.0/16", 2),
            unseen,
            "-heard(10.7.0.0/16,192.0.2.2,0)"
        ]
    );
}

#[test]
fn a_tcp_keepalive_is_no_hole_and_a_table_without_markers_is_no_news() {
    let mut wire = Wire::new(true);
    wire.take();
    wire.give(on_the_wire(wire.packet(true, FIRST - 1, &[], "")));
    wire.send(false, &encode(5, &[0, 1, 0, 1]));
    wire.send(true, &update("", "100a01"));
    wire.now = wire.now.plus_ms(2_000);
    wire.send(true, &update("", "100a02"));
    assert_eq!(wire.take(), [format!("?{}", heard("10.1.0.0/16", 0)), heard("10.2.0.0/16", 0)]);
}

#[test]
fn a_session_is_blind_until_each_of_its_families_is_refreshed() {
    for is_asked in [false, true] {
        let mut wire = Wire::new(true);
        let refresh = |afi, subtype| encode(5, &[0, afi, subtype, 1]);
        if is_asked {
            wire.send(false, &[refresh(1, 0), refresh(2, 0)].concat());
        }
        wire.take();
        wire.send(true, &[refresh(1, 1), refresh(1, 2)].concat());
        assert_eq!(wire.take().is_empty(), is_asked);
        wire.send(true, &[refresh(2, 1), captured(FRR_V6), refresh(2, 2)].concat());
        let changes = wire.take();
        assert!(
            changes[1].starts_with("?heard(2001:") && changes[2].starts_with("-blind"),
            "{changes:?}"
        );
    }
}

#[test]
fn a_session_ends_with_its_reason_and_its_routes_but_not_by_a_blind_reset() {
    let ends: [(fn(&mut Wire), _); 3] = [
        (
            |wire| wire.send(true, &encode(3, b"\x06\x02\x04CHG1")),
            r#""closed by the peer") NOTIFICATION 6/2, administrative shutdown: CHG1"#,
        ),
        (
            |wire| wire.give(on_the_wire(wire.packet(false, wire.next[0], &[], "R"))),
            r#""closed here") TCP reset"#,
        ),
        (|wire| wire.sockets(false), r#""closed here") its socket closed"#),
    ];
    for (end, expected) in ends {
        let mut wire = Wire::established(&captured(BIRD_OPEN));
        wire.send(true, &update("", "100a01"));
        wire.give(on_the_wire(wire.packet(true, wire.next[1].wrapping_add(9), &[], "R")));
        wire.sockets(true);
        assert_eq!(wire.take().len(), 1);
        end(&mut wire);
        let mut changes = wire.take();
        if expected.contains("its socket") {
            assert!(changes.remove(0).starts_with("unreachable("));
        }
        assert!(
            changes[0].contains(expected) && changes[1..] == ["-heard(10.1.0.0/16,192.0.2.2,0)"],
            "{changes:?}"
        );
    }
}

#[test]
fn packets_that_the_daemon_never_answered_make_no_session() {
    let mut wire = Wire::new(false);
    wire.take();
    wire.give(on_the_wire(wire.packet(true, FIRST - 1, &[], "S")));
    let forged = wire.cut(false, &captured(KEEPALIVE), 1_400).remove(0);
    wire.give(Input::Received(forged));
    wire.send(
        true,
        &[captured(BIRD_OPEN), captured(KEEPALIVE), update("", "100a01"), vec![7; 40]].concat(),
    );
    assert_eq!(wire.take(), [""; 0]);
}

#[test]
fn a_malformed_message_is_counted_and_skipped_and_a_long_path_keeps_its_ends() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    wire.send(true, &[update("", "210a01010101"), update("", "100a01")].concat());
    let changes = wire.take();
    assert!(changes[0].contains("malformed") && changes[1..] == [heard("10.1.0.0/16", 0)]);

    let path: String = (1..=200).map(|asn| format!("{asn:08x}")).collect();
    let attributes = format!("40010100400304c00002025002032202c8{path}");
    wire.send(
        true,
        &encode(
            2,
            &hex::decode(format!("0000{:04x}{attributes}100a02", attributes.len() / 2)).unwrap(),
        ),
    );
    let long = wire.take().remove(0);
    assert!(
        long.contains(&format!("[{},200]", (1..=126).join(","))) && long.contains(") cut short")
    );
    assert!(long.contains("[65535:65535]"), "{long}");
    let counters = wire.observer.counters();
    assert_eq!((counters.malformed_messages, counters.shortened), (1, 1));
}

/// The announcement of 10.1.0.0/16, with some of its hex replaced by as much.
fn altered(old: &str, new: &str) -> Vec<u8> {
    hex::decode(hex::encode(update("", "100a01")).replace(old, new)).unwrap()
}

#[test]
fn a_malformed_attribute_withdraws_its_routes() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    let faults = [
        ("40010100", "40010107"),
        ("40010100", "c0630100"),
        ("c00804fdea0001", "c0080100c06300"),
        ("400304", "800304"),
    ];
    for (old, new) in faults {
        wire.send(true, &[update("", "100a01"), altered(old, new)].concat());
        assert_eq!(wire.take(), [&heard("10.1.0.0/16", 0), "-heard(10.1.0.0/16,192.0.2.2,0)"]);
    }
    assert_eq!(wire.observer.counters().malformed_messages, 4);
}

#[test]
fn a_path_that_the_daemon_will_not_tell_the_tap_of_is_listed_while_it_stands() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    for end in [update("", "100a01"), update("100a01", ""), encode(3, &[6, 2])] {
        wire.send(true, &altered("c00804fdea0001", "c00804ffffff02"));
        assert!(wire.take()[1].starts_with("?unadvertised(10.1.0.0/16,"));
        wire.send(true, &end);
        assert!(wire.take().iter().any(|it| it.contains("-unadvertised(10.1.0.0/16,")));
    }
}

#[test]
fn the_best_paths_are_given_whole_again_with_or_without_an_end_marker() {
    let mut wire = Wire::new(false);
    wire.give(Input::Best(
        [FRR_OPEN, KEEPALIVE, FRR_V4, FRR_V6, ENDS_OF_RIB[0]].map(captured).concat(),
    ));
    assert_eq!(wire.take().iter().filter(|it| it.starts_with("?route(")).count(), 2);
    wire.give(Input::Best(captured(ENDS_OF_RIB[1])));
    assert_eq!(wire.take(), [r#"-blind("route","this router")"#]);

    wire.give(Input::BestLost("down".into()));
    wire.give(Input::Best([GOBGP_OPEN, KEEPALIVE, FRR_V4].map(captured).concat()));
    wire.sockets(false);
    assert!(wire.take().iter().all(|it| it.starts_with("blind(")));
    wire.now = wire.now.plus_ms(5_000);
    wire.sockets(false);
    assert_eq!(wire.take(), ["?-route(2001:db8::/32)", r#"-blind("route","this router")"#]);
}

#[test]
fn a_daemon_without_graceful_restart_shows_the_end_of_its_table_by_a_refresh() {
    let without = BIRD_OPEN.replace("40020078", "80020078").replace("4700", "8000");
    let mut wire = Wire::new(false);
    wire.give(Input::Best([&without, KEEPALIVE, FRR_V4].map(captured).concat()));
    wire.now = wire.now.plus_ms(5_000);
    wire.sockets(false);
    wire.give(Input::Best(encode(5, &[0, 1, 2, 1])));
    assert!(!wire.take().iter().any(|it| it.starts_with("-blind")));
    wire.give(Input::Best(encode(5, &[0, 2, 2, 1])));
    assert_eq!(wire.take(), [r#"-blind("route","this router")"#]);
}

/// `fuzz/run` goes further, with coverage to guide it.
#[test]
fn no_damage_to_a_packet_makes_a_panic_or_a_tuple_that_the_node_would_refuse() {
    let program = inquest_rules::Program::parse(inquest_rules::BGP).unwrap();
    let member = inquest_roster::Member {
        name: "r2".into(),
        key: inquest_roster::SecretKey::from_seed([1; 32]).public(),
        address: "host:1".into(),
        standing: inquest_roster::Standing::Active,
    };
    let (operators, text, timing) = Default::default();
    let roster = inquest_roster::Roster {
        version: 0,
        nodes: [member].into(),
        operators,
        program: text,
        timing,
    };
    let mut samples =
        [FRR_OPEN, BIRD_OPEN, GOBGP_OPEN, FRR_V4, FRR_V6, ENDS_OF_RIB[1]].map(captured).to_vec();
    samples.extend([
        update("100a02", "100a01"),
        encode(3, b"\x06\x02\x02ok"),
        encode(5, &[0, 1, 1, 1]),
    ]);
    let (mut rng, mut taken) = (ChaCha8Rng::seed_from_u64(1), 0);
    for round in 0..20_000 {
        let mut wire =
            if round % 2 == 0 { Wire::new(true) } else { Wire::established(&samples[1]) };
        let bytes = [(); 3].map(|()| samples[rng.random_range(0..samples.len())].clone()).concat();
        let mut packet = wire.cut(true, &bytes, usize::MAX).remove(0);
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..packet.len());
            packet[at] = [0, 1, 0xff, rng.random()][rng.random_range(0..4)];
        }
        wire.take();
        let best = wire.observer.take(wire.now, Input::Best(packet[40..].to_vec()));
        let seen = wire.observer.take(wire.now, Input::Received(packet));
        for change in
            wire.mirror.apply(wire.now, [best, seen].concat()).into_iter().flat_map(|it| it.changes)
        {
            let (Change::Put(text) | Change::Drop(text)) = &change;
            program
                .parse_exact(
                    text,
                    &roster,
                    if matches!(change, Change::Drop(_)) {
                        inquest_rules::Columns::Key
                    } else {
                        inquest_rules::Columns::All
                    },
                )
                .unwrap();
            taken += 1;
        }
    }
    assert!(taken > 20_000, "{taken}");
}
