//! Feeds the tap's decoders: as packets from a peer, and as the daemon's best paths. See `run`.

#![no_main]

use inquest_roster::Time;
use inquest_tap::{Input, Observer};

/// IPv4 and TCP from 192.0.2.2:40000 to 192.0.2.1:179, without the length and the sequence number.
const HEADERS: [u8; 40] = *b"\x45\0\0\0\0\0\0\0\x01\x06\0\0\xc0\0\x02\x02\xc0\0\x02\x01\
                             \x9c\x40\0\xb3\0\0\0\0\0\0\0\0\x50\0\xff\xff\0\0\0\0";

libfuzzer_sys::fuzz_target!(|parts: Vec<(u8, Vec<u8>)>| {
    let ends = ("192.0.2.1:179".parse().unwrap(), "192.0.2.2:40000".parse().unwrap());
    let (addresses, established) = (["192.0.2.1".parse().unwrap()].into(), [(ends, true)].into());
    let (mut observer, mut next) = (Observer::new(179), 0_u32);
    observer.take(Time(1), Input::Sockets { read_at: Time(1), addresses, established });
    for (how, bytes) in parts {
        let length = (19 + bytes.len() as u16).to_be_bytes();
        let message = [&[0xff; 16][..], &length, &[how % 8], &bytes].concat();
        let mut packet = [&HEADERS[..], if how & 8 == 0 { &message } else { &bytes }].concat();
        let total = packet.len() as u16;
        packet[2..4].copy_from_slice(&total.to_be_bytes());
        packet[24..28].copy_from_slice(&next.wrapping_add(u32::from(how & 16)).to_be_bytes());
        next = next.wrapping_add(u32::from(total) - 40);
        let input = match how >> 6 {
            0 => Input::Received(bytes),
            1 => Input::Best(message),
            _ => Input::Received(packet),
        };
        observer.take(Time(2), input);
    }
});
