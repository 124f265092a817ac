use std::net::TcpListener;
use std::path::Path;

use bgpkit_parser::models::ParamValue;
use bgpkit_parser::parser::bgp::messages::parse_bgp_open_message;

use super::*;
use crate::bgp::HEADER_BYTES;
use crate::sighting::Family;

/// A session whose daemon has offered this hold time, and has been answered.
fn opened(hold_s: u8) -> (Monitor, TcpStream) {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = server.local_addr().unwrap().port();
    let text = format!("socket = 'a'\nspool = 'b'\nrouter = '127.0.0.1'\nport = {port}");
    let mut monitor = Monitor::connect(&Config::parse(&text, Path::new("")).unwrap()).unwrap();
    let mut daemon = server.accept().unwrap().0;
    daemon.write_all(&encode(OPEN, &[4, 0, 1, 0, hold_s, 192, 0, 2, 1, 0])).unwrap();
    while monitor.opening.is_some() {
        monitor.read(&mut Vec::new(), false).unwrap();
    }
    (monitor, daemon)
}

#[test]
fn the_tap_asks_for_ipv6_next_hops_long_messages_and_stale_routes() {
    let open = parse_bgp_open_message(&mut reply(1).split_off(HEADER_BYTES).into()).unwrap();
    let ParamValue::Capacities(all) = &open.opt_params[0].param_value else { panic!("{open:?}") };
    let codes = Vec::from_iter(all.iter().map(|it| u8::from(it.ty)));
    assert!([5, 6, 71].iter().all(|it| codes.contains(it)), "{codes:?}");
}

#[test]
fn the_tap_ends_its_empty_table_at_once() {
    let (monitor, mut daemon) = opened(9);
    drop(monitor);
    let mut sent = Vec::new();
    daemon.read_to_end(&mut sent).unwrap();
    assert_eq!(sent, [reply(1), encode(KEEPALIVE, &[]), end_of_rib(Family::V4)].concat());
    for family in Family::ALL {
        let update = decode(2, end_of_rib(family).split_off(HEADER_BYTES).into(), None);
        assert!(matches!(update, Some(Message::Update(it)) if it.end_of_rib == Some(family)));
    }
}

#[test]
fn a_daemon_that_is_silent_for_the_hold_time_is_given_up() {
    for (hold_s, silent_s, is_kept) in
        [(180, 5, true), (180, 10, false), (3, 5, false), (0, 10, true)]
    {
        let (mut monitor, _daemon) = opened(hold_s);
        monitor.last_heard -= Duration::from_secs(silent_s);
        assert_eq!(monitor.read(&mut Vec::new(), false).is_ok(), is_kept, "{hold_s} {silent_s}");
    }
}

#[test]
fn a_session_is_given_up_once_the_daemons_socket_or_address_has_gone() {
    for (has_address, has_socket) in [(true, true), (true, false), (false, true)] {
        let (mut monitor, _daemon) = opened(9);
        let (address, socket) = (monitor.router.ip(), ((monitor.router, monitor.local), true));
        monitor.check(&[address].into(), &[socket].into()).unwrap();
        let addresses = has_address.then_some(address).into_iter().collect();
        let outcome =
            monitor.check(&addresses, &has_socket.then_some(socket).into_iter().collect());
        assert_eq!(outcome.is_ok(), has_address && has_socket);
    }
}
