//! The times that best paths get when the tap is held up.

use std::io::Write;
use std::net::TcpListener;
use std::path::Path;
use std::sync::mpsc::sync_channel;

use etherparse::PacketBuilder;

use super::*;
use crate::bgp::{OPEN, encode};

/// The daemon has sent a best path, and its packet waits. Returns the time of each best path
/// that the `steps` give, or none where they say that it is unknown.
fn times_of_best(steps: impl FnOnce(&mut Listener) -> io::Result<()>) -> Vec<Option<Time>> {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = server.local_addr().unwrap().port();
    let text = format!("socket = 'a'\nspool = 'b'\nrouter = '127.0.0.1'\nport = {port}");
    let config = Config::parse(&text, Path::new("")).unwrap();
    let (wire, packets) = Socket::pair(Domain::UNIX, Type::DGRAM, None).unwrap();
    let mut monitor = Monitor::connect(&config).unwrap();
    let (mut daemon, tap) = server.accept().unwrap();
    let tcp = |sequence| {
        PacketBuilder::ipv4([127, 0, 0, 1], [127, 0, 0, 2], 1).tcp(port, tap.port(), sequence, 1)
    };
    let mut deliver = |monitor: &Monitor, bytes: &[u8]| {
        daemon.write_all(bytes).unwrap();
        poll(&mut [PollFd::new(monitor.socket.as_fd(), PollFlags::POLLIN)], u16::MAX).unwrap();
    };
    let (open, mut syn) = (encode(OPEN, &[4, 0, 1, 0, 9, 192, 0, 2, 1, 0]), Vec::new());
    tcp(0).syn().write(&mut syn, &[]).unwrap();
    monitor.note(Time(0), &syn);
    deliver(&monitor, &open);
    monitor.read(&mut Vec::new(), false).unwrap();

    let mut packet = Vec::new();
    tcp(1 + open.len() as u32).write(&mut packet, b"best").unwrap();
    wire.send(&packet).unwrap();
    deliver(&monitor, b"best");
    let (inputs, given) = sync_channel(16);
    steps(&mut Listener { monitor: Some(monitor), ..Listener::new(&config, &packets, &inputs) })
        .unwrap();
    let times = given.try_iter().filter_map(|(time, input)| match input {
        Input::Best(_) => Some(Some(time)),
        Input::Late => Some(None),
        _ => None,
    });
    times.collect()
}

#[test]
fn a_pause_between_a_packet_and_its_best_path_does_not_change_its_time() {
    let sent = Time::now();
    let times = times_of_best(|listener| {
        listener.read_packets(sent)?;
        while !is_late(sent) {
            std::thread::sleep(BUSY);
        }
        listener.end_round(Time::now())
    });
    assert_eq!(times, [Some(sent)]);
}

#[test]
fn a_tap_that_is_behind_loses_the_time_of_no_best_path() {
    let times = times_of_best(|listener| {
        listener.end_round(Time::now().minus_ms(2 * STALL_MS))?;
        listener.give_best(Time::now())
    });
    assert!(matches!(times[..], [Some(_)]), "{times:?}");
}
