//! Which connections are sessions, and what the daemon does not tell the tap.

use super::*;

pub fn has(changes: &[String], start: &str) -> bool {
    changes.iter().any(|it| it.starts_with(start))
}

fn with_port(mut packet: Vec<u8>, port: u16) -> Input {
    let at = if packet[20..22] == [0, 179] { 22 } else { 20 };
    packet[at..at + 2].copy_from_slice(&port.to_be_bytes());
    on_the_wire(packet)
}

/// The kernel lists connections from these ports of the peer.
pub fn list(wire: &mut Wire, ports: &[u16], has_spoken: bool) -> Vec<String> {
    let (local, peer): (SocketAddr, SocketAddr) = (LOCAL.parse().unwrap(), PEER.parse().unwrap());
    let established =
        ports.iter().map(|&it| ((local, (peer.ip(), it).into()), has_spoken)).collect();
    wire.now = wire.now.plus_ms(1_000);
    wire.give(Input::Sockets { read_at: wire.now, addresses: [local.ip()].into(), established });
    wire.take()
}

/// The packets of a session's start, from this port of the peer.
pub fn begin(wire: &mut Wire, port: u16) {
    for is_peer in [true, false] {
        let sequence = wire.next[usize::from(is_peer)].wrapping_sub(1);
        wire.give(with_port(wire.packet(is_peer, sequence, &[], "S"), port));
    }
    let opening = [BIRD_OPEN, KEEPALIVE].map(captured).concat();
    for (is_peer, bytes) in [(true, &opening), (false, &opening), (true, &update("", "100a01"))] {
        let packet = wire.cut(is_peer, bytes, 1_400).remove(0);
        wire.give(with_port(packet, port));
    }
}

#[test]
fn a_retransmission_of_a_closed_socket_ends_no_session() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    wire.give(with_port(wire.packet(false, 7, &update("", "100a09"), ""), 39_999));
    wire.send(true, &update("", "100a01"));
    assert_eq!(wire.take(), [heard("10.1.0.0/16", 0)]);
}

#[test]
fn a_session_on_an_address_that_the_machine_has_just_got_is_seen_whole() {
    let mut wire = Wire::new(false);
    wire.give(Input::Sockets { read_at: wire.now, addresses: [].into(), established: [].into() });
    wire.take();
    begin(&mut wire, 40_000);
    let changes = list(&mut wire, &[40_000], true);
    assert!(has(&changes, "heard(10.1.") && !has(&changes, "blind"), "{changes:?}");
}

#[test]
fn a_connection_on_which_the_peer_has_said_nothing_is_no_session() {
    let mut wire = Wire::new(false);
    wire.observer = Observer::new(179);
    assert!(!has(&list(&mut wire, &[40_000], false), "?session"));
}

#[test]
fn two_sessions_with_one_address_are_blind_and_the_one_that_stays_is_found_again() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    begin(&mut wire, 40_001);
    let changes = [(); 2].map(|()| list(&mut wire, &[40_000, 40_001], true)).concat();
    assert!(has(&changes, r#"blind("heard""#) && !has(&changes, "-blind"), "{changes:?}");
    let changes = list(&mut wire, &[40_001], true);
    assert!(has(&changes, r#"?session("192.0.2.2","up")"#), "{changes:?}");
    assert!(changes.last().unwrap().starts_with("blind("));
}

#[test]
fn add_path_is_read_beside_an_unknown_family_and_in_long_parameters() {
    let capabilities = "41040000fdea45080019460300010102";
    for lengths in ["120210", "ffff0013020010"] {
        let open = hex::decode(format!("04fdea00b4c0000202{lengths}{capabilities}")).unwrap();
        let mut wire = Wire::established(&encode(1, &open));
        wire.send(true, &update("", "00000007100a01"));
        assert_eq!(wire.take(), [heard("10.1.0.0/16", 7)]);
    }
}

#[test]
fn the_longest_message_is_read() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    let longest = update("", &"00".repeat(65_535 + 1 - update("", "00").len()));
    wire.send(true, &longest);
    assert_eq!(wire.take(), [heard("0.0.0.0/0", 0)]);
}

#[test]
fn best_paths_are_blind_while_a_table_is_slow_to_begin_or_a_family_is_not_offered() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    let only_ipv4 = GOBGP_OPEN.replace("010400020001", "010400010001");
    wire.give(Input::Best([&only_ipv4, KEEPALIVE].map(captured).concat()));
    assert!((0..20).all(|_| !has(&list(&mut wire, &[40_000], true), "-blind")));
    assert!((0..20).any(|_| has(&list(&mut wire, &[40_000], true), "-blind")));
    wire.send(true, &captured(FRR_V6));
    assert!(has(&wire.take(), r#"blind("route","IPv6""#));
}

#[test]
fn ipv4_best_paths_are_blind_until_the_taps_session_takes_their_ipv6_next_hops() {
    let mut wire = Wire::established(&captured(GOBGP_OPEN));
    wire.give(Input::Best(captured(FRR_OPEN)));
    wire.send(true, &captured(&FRR_V6.replace("001a000201", "001a000101")));
    assert!(has(&wire.take(), r#"blind("route","IPv4 via IPv6""#));
    for (open, is_met) in [(FRR_OPEN, false), (GOBGP_OPEN, true)] {
        wire.observer = Observer::new(179);
        wire.sockets(true);
        wire.give(Input::Best(captured(open)));
        assert_eq!(has(&wire.take(), r#"-blind("route","IPv4 via IPv6")"#), is_met);
    }
}

#[test]
fn a_route_that_has_come_back_needs_ipv6_next_hops_only_if_the_daemon_selects_loops() {
    let mut wire = Wire::established(&captured(GOBGP_OPEN));
    wire.give(Input::Best(captured(FRR_OPEN)));
    let reach = "900e001a0001011020010db8000000000000000000000001002020010db8";
    let attributes = format!("{reach}4001010040020602010000fde9");
    let body = format!("0000{:04x}{attributes}", attributes.len() / 2);
    let looped = encode(2, &hex::decode(body).unwrap());
    wire.send(true, &looped);
    let changes = wire.take();
    assert!(has(&changes, "heard(") && !has(&changes, r#"blind("route","IPv4 via"#), "{changes:?}");
    wire.give(Input::Best(looped));
    assert!(has(&wire.take(), r#"blind("route","IPv4 via"#));
}

/// The daemon selects a path and sends it on, but not to the tap, as GoBGP does with its own AS in it.
#[test]
fn a_best_path_that_the_daemon_keeps_from_the_tap_is_a_gap() {
    let mut wire = Wire::established(&captured(BIRD_OPEN));
    wire.give(Input::Best(
        [FRR_OPEN, KEEPALIVE, ENDS_OF_RIB[0], ENDS_OF_RIB[1]].map(captured).concat(),
    ));
    wire.take();
    [true, false].into_iter().for_each(|is_peer| wire.send(is_peer, &update("", "100a01")));
    let changes = Vec::from_iter((0..60).flat_map(|_| list(&mut wire, &[40_000], true)));
    let is_marked = has(&changes, "blind(") || has(&changes, "?unadvertised(");
    assert!(is_marked, "neither a route nor a gap");

    // A withdrawal may reach the peers long after a tap whose session has no filter.
    wire.configure("neighbor 127.0.0.2 route-reflector-client");
    wire.give(Input::Best([update("", "100a01"), update("100a01", "")].concat()));
    let changes = Vec::from_iter((0..60).flat_map(|_| list(&mut wire, &[40_000], true)));
    assert!(has(&changes, "-blind(") && !has(&changes, "blind("), "{changes:?}");
}

#[test]
fn a_best_path_that_is_withdrawn_from_the_tap_alone_is_a_gap() {
    let unfiltered = "neighbor 127.0.0.2 route-reflector-client";
    for (config, seconds) in
        [("", 7), (unfiltered, 600), ("neighbor 127.0.0.2 prefix-list L out", 0)]
    {
        let mut wire = Wire::with_best_paths();
        wire.give(Input::Best(update("", "100a01")));
        wire.send(false, &update("", "100a01"));
        wire.take();
        wire.configure(config);
        wire.give(Input::Best(update("100a01", "")));
        let mut changes = wire.take();
        changes.extend((0..seconds).flat_map(|_| list(&mut wire, &[40_000], true)));
        assert!(has(&changes, "blind(\"selected"), "neither a route nor a gap under `{config}`");
    }
}

#[test]
fn stale_routes_are_in_doubt_unless_the_taps_session_takes_them() {
    let long_lived =
        encode(1, &hex::decode("04fdea00b4c000020211020f41040000fdea470700010180000e10").unwrap());
    for (to_the_tap, is_blind) in [(GOBGP_OPEN, true), (FRR_OPEN, false)] {
        for is_marked_by_peer in [true, false] {
            let mut wire = Wire::established(&if is_marked_by_peer {
                captured(BIRD_OPEN)
            } else {
                long_lived.clone()
            });
            wire.give(Input::Best(captured(to_the_tap)));
            if is_marked_by_peer {
                assert!(!has(&wire.take(), r#"blind("selected""#));
                wire.send(true, &altered("c00804fdea0001", "c00804ffff0006"));
            }
            assert_eq!(has(&wire.take(), r#"blind("selected","stale routes""#), is_blind);
        }
    }
}

#[test]
fn graceful_shutdown_is_logged_while_it_lasts() {
    let mut wire = Wire::with_best_paths();
    wire.configure("router bgp 1\n bgp graceful-shutdown");
    wire.configure("router bgp 1");
    let expected =
        [r#"rewrite("local_pref","bgp graceful-shutdown")"#, r#"-rewrite("local_pref")"#];
    assert_eq!(wire.take(), expected);
}

#[test]
fn a_stale_announcement_of_a_blind_session_shows_nothing_kept_from_the_tap() {
    let mut wire = Wire::new(true);
    wire.mirror = Mirror::default();
    let stale = serde_json::json!(["10.1.0.0/16", "192.0.2.2", 0, "192.0.2.1", [1], 0, 0, []]);
    wire.mirror.restore("sent", stale.as_array().unwrap()).unwrap();
    wire.mirror.restore("blind", &["sent", "192.0.2.2", "it began late"].map(Into::into));
    wire.take();
    assert!((0..20).all(|_| list(&mut wire, &[40_000], true).is_empty()));
}

#[test]
fn attributes_that_a_receiver_discards_are_passed_over() {
    for extra in ["c01106020100011111", "c0080400020002", "c00803000200"] {
        let (mut wire, plain) = (Wire::established(&captured(BIRD_OPEN)), update("", "100a01"));
        let attributes = hex::encode(&plain[23..plain.len() - 3]) + extra;
        let body = format!("0000{:04x}{attributes}100a01", attributes.len() / 2);
        wire.send(true, &encode(2, &hex::decode(body).unwrap()));
        assert_eq!(wire.take(), [heard("10.1.0.0/16", 0)]);
    }
}

#[test]
fn a_large_path_identifier_is_recognised_without_the_opens() {
    let mut wire = Wire::new(true);
    wire.take();
    wire.send(true, &update("", "00010518100a02"));
    assert_eq!(wire.take(), [heard("10.2.0.0/16", 0x10518)]);
}

#[test]
fn a_refresh_whose_start_the_node_missed_ends_no_blindness() {
    let (mut wire, marker) = (Wire::new(true), |afi, subtype| encode(5, &[0, afi, subtype, 1]));
    wire.send(true, &marker(1, 1));
    wire.take();
    wire.mirror = Mirror::default();
    wire.mirror.restore("blind", &["heard", "192.0.2.2", "it began late"].map(Into::into));
    wire.send(true, &[marker(1, 2), marker(2, 1), marker(2, 2)].concat());
    assert!(!has(&wire.take(), "-blind"));
}

#[test]
fn a_refresh_of_one_family_ends_no_blindness_while_the_node_has_routes_of_the_other() {
    let marker = |afi, subtype| encode(5, &[0, afi, subtype, 1]);
    let stale = serde_json::json!(["2001:db8::/32", "192.0.2.2", 0, "::1", [1], 0, 0, []]);
    for has_node_restarted in [false, true] {
        let mut wire = Wire::new(true);
        if has_node_restarted {
            wire.take();
            wire.mirror = Mirror::default();
            wire.mirror.restore("blind", &["heard", "192.0.2.2", "it began late"].map(Into::into));
        }
        wire.mirror.restore("heard", stale.as_array().unwrap()).unwrap();
        if !has_node_restarted {
            wire.observer = Observer::new(179);
            wire.sockets(true);
        }
        wire.send(true, &[marker(1, 1), marker(1, 2)].concat());
        assert!(!has(&wire.take(), r#"-blind("heard""#));
        wire.send(true, &[marker(2, 1), marker(2, 2)].concat());
        assert!(has(&wire.take(), r#"-blind("heard""#));
    }
}

#[test]
fn a_default_route_is_no_path_identifier() {
    let mut wire = Wire::new(true);
    wire.take();
    wire.send(true, &update("", "00100a06180a0701"));
    assert_eq!(wire.take(), ["0.0.0.0/0", "10.6.0.0/16", "10.7.1.0/24"].map(|it| heard(it, 0)));
}
