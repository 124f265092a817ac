//! What the tap must have seen before it vouches for a peer, a family or an attribute.

use super::sessions::{begin, has, list};
use super::*;
use crate::Settings;

fn marker(afi: u8, subtype: u8) -> Vec<u8> {
    encode(5, &[0, afi, subtype, 1])
}

/// An announcement of 10.1.0.0/16 with these attributes in hex, beside its origin and next hop.
fn with_attributes(attributes: &str) -> Vec<u8> {
    let all = format!("40010100400304c0000202{attributes}");
    encode(2, &hex::decode(format!("0000{:04x}{all}100a01", all.len() / 2)).unwrap())
}

fn set(wire: &mut Wire, text: &str) -> Vec<String> {
    wire.give(Input::Settings(Settings::of(text.as_bytes())));
    wire.take()
}

#[test]
fn a_route_that_a_refresh_leaves_out_is_seen_to_go() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    wire.send(true, &update("", "100a01100a02"));
    wire.take();
    wire.send(true, &[marker(1, 1), update("", "100a02100a03"), marker(1, 2)].concat());
    assert_eq!(wire.take(), [&heard("10.3.0.0/16", 0), "-heard(10.1.0.0/16,192.0.2.2,0)"]);
    wire.send(true, &marker(1, 1));
    wire.mirror = Mirror::default();
    wire.send(true, &marker(1, 2));
    assert!(matches!(&wire.take()[..], [only] if only.starts_with(r#"blind("heard""#)));
}

#[test]
fn a_long_route_is_a_gap_unless_the_taps_session_has_extended_messages() {
    let long = with_attributes(&format!("400200d0081130{}", "00010001".repeat(1_100)));
    for (open, is_blind) in [(BIRD_OPEN, true), (FRR_OPEN, false)] {
        let mut wire = Wire::established(&captured(BIRD_OPEN));
        wire.give(Input::Best(captured(open)));
        wire.send(true, &long);
        assert_eq!(has(&wire.take(), r#"blind("selected","long routes""#), is_blind);
    }
}

#[test]
fn best_paths_are_blind_while_one_has_the_med_of_max_med() {
    for (line, med) in [("administrative", "fffffffe"), ("on-startup 60 500", "000001f4")] {
        let mut wire = Wire::with_best_paths();
        wire.give(Input::Best(with_attributes(&format!("400200800404{med}"))));
        assert!(has(&set(&mut wire, &format!("bgp max-med {line}")), r#"blind("route","MEDs""#));
        wire.give(Input::Best(with_attributes("40020080040400000005")));
        assert!(has(&wire.take(), r#"-blind("route","MEDs")"#));
    }
}

#[test]
fn best_paths_are_blind_while_one_has_the_routers_address_for_a_link_local_next_hop() {
    let mut wire = Wire::with_best_paths();
    wire.give(Input::Best(altered("400304c0000202", "400304c0000201")));
    assert!(!has(&wire.take(), "blind"));
    let ends = ("[fe80::1]:179".parse().unwrap(), "[fe80::2]:40000".parse().unwrap());
    let (addresses, established) = ([[192, 0, 2, 1].into()].into(), [(ends, true)].into());
    wire.give(Input::Sockets { read_at: wire.now, addresses, established });
    let changes = wire.take();
    assert!(has(&changes, r#"blind("route","IPv4""#) && !has(&changes, r#"blind("route","IPv6""#));
    wire.give(Input::Best(update("", "100a01")));
    assert!(has(&wire.take(), r#"-blind("route","IPv4")"#));
}

#[test]
fn a_hard_reset_may_have_words_in_place_of_a_reason() {
    for (data, note) in [
        (&b"\x06\x09\x04move"[..], "NOTIFICATION 6/9, hard reset: move"),
        (b"\x06\x09\x06\x02\x04move", "administrative shutdown: move (hard reset)"),
    ] {
        let mut wire = Wire::established(&captured(BIRD_OPEN));
        wire.send(true, &encode(3, data));
        let changes = wire.take();
        assert!(matches!(&changes[..], [only] if only.ends_with(note)), "{changes:?}");
    }
}

#[test]
fn the_members_of_a_confederation_are_in_the_path() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    wire.send(true, &with_attributes("40020c03010000fde8020100000d1c"));
    assert_eq!(wire.take(), ["heard(10.1.0.0/16,192.0.2.2,0,192.0.2.2,[65000,3356],0,0,[])"]);
}

#[test]
fn a_member_is_logged_with_the_first_best_path_that_has_it() {
    let mut wire = Wire::with_best_paths();
    wire.mirror.restore("member", &[65_001.into()]).unwrap();
    wire.give(Input::Best(with_attributes("40021003020000fde90000fde8020100000d1c")));
    let changes = wire.take();
    assert!(matches!(&changes[..], [member, _] if member == r#"?member("65000")"#), "{changes:?}");
}

#[test]
fn two_short_prefixes_are_no_path_identifier() {
    let mut wire = Wire::new(true);
    wire.take();
    wire.send(true, &update("", "01000180100a04"));
    assert_eq!(wire.take(), ["0.0.0.0/1", "128.0.0.0/1", "10.4.0.0/16"].map(|it| heard(it, 0)));
}

#[test]
fn a_peer_on_this_machine_is_followed_or_blind() {
    let [local, peer] = [LOCAL, PEER].map(|it| it.parse::<SocketAddr>().unwrap());
    for (source, router, expected) in [
        ("127.0.0.2", "192.0.2.1", Some("heard(10.1.")),
        ("127.0.0.2", "192.0.2.9", Some(r#"blind("heard","192.0.2.2""#)),
        ("192.0.2.2", "192.0.2.1", None),
    ] {
        let mut wire = Wire::new(false);
        wire.observer.set_own_session(source.parse().unwrap(), router.parse().unwrap());
        let sockets = |read_at, both: &[_]| Input::Sockets {
            read_at,
            addresses: [local.ip(), peer.ip()].into(),
            established: both.iter().map(|&it| (it, true)).collect(),
        };
        wire.give(sockets(wire.now, &[]));
        wire.take();
        begin(&mut wire, 40_000);
        wire.give(sockets(wire.now, &[(local, peer), (peer, local)]));
        let changes = wire.take();
        assert!(expected.map_or(changes.is_empty(), |it| has(&changes, it)), "{changes:?}");
    }
}

#[test]
fn a_peer_on_another_port_is_blind_until_the_tap_has_its_session() {
    for text in
        ["neighbor 192.0.2.2 port 1179", "protocol bgp p { neighbor 192.0.2.2 port 1179 as 2; }"]
    {
        let mut wire = Wire::new(false);
        wire.take();
        assert_eq!(set(&mut wire, &text.replace("1179", "179")), [""; 0]);
        assert!(has(&set(&mut wire, text), r#"blind("heard","192.0.2.2""#));
        begin(&mut wire, 40_000);
        assert!(has(&wire.take(), r#"-blind("heard","192.0.2.2")"#));
    }
}

#[test]
fn a_second_connection_ends_a_session_only_if_the_first_has_gone() {
    for has_gone in [false, true] {
        let mut wire = Wire::established(&captured(BIRD_OPEN));
        begin(&mut wire, 40_001);
        assert!(has(&wire.take(), r#"blind("heard""#));
        let changes = list(&mut wire, &[40_000, 40_001][usize::from(has_gone)..], true);
        let starts = [r#"session("192.0.2.2","closed"#, r#"-blind("heard""#, "heard(10.1."];
        assert_eq!(starts.map(|it| has(&changes, it)), [has_gone; 3], "{changes:?}");
    }
}

#[test]
fn a_refresh_of_one_family_ends_no_blindness_if_the_session_may_carry_the_other() {
    for (text, is_whole) in [
        ("address-family ipv6 unicast\n neighbor 192.0.2.2 activate", false),
        ("protocol bgp p { neighbor 192.0.2.2 as 2; ipv4; ipv6 { import all; }; }", false),
        ("address-family ipv6 unicast\n neighbor 2001:db8::2 activate", true),
    ] {
        let mut wire = Wire::new(true);
        wire.give(Input::Best([FRR_OPEN, KEEPALIVE, FRR_V6].map(captured).concat()));
        set(&mut wire, text);
        wire.send(true, &[marker(1, 1), marker(1, 2)].concat());
        assert_eq!(has(&wire.take(), r#"-blind("heard""#), is_whole, "{text}");
        wire.send(true, &[marker(2, 1), marker(2, 2)].concat());
        assert!(has(&wire.take(), r#"-blind("heard""#));
    }
}

#[test]
fn a_neighbor_is_named_although_its_session_never_comes_up() {
    let mut wire = Wire::new(false);
    wire.take();
    wire.give(on_the_wire(wire.packet(false, FIRST - 1, &[], "S")));
    assert_eq!(wire.take(), [r#"?neighbor("192.0.2.2","r2","192.0.2.1")"#]);
}
