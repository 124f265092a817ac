//! Whether the daemon's configuration lets every best path through to the tap, as it is.

use std::net::IpAddr;

use super::frr::Statements;
use super::withholding::code_of;
use crate::sighting::Export;

pub fn in_frr(frr: &Statements, tap: IpAddr) -> Export {
    let lines = Vec::from_iter(frr.of_neighbors().filter(|it| it.0 == tap).map(|it| it.2));
    let is_client = lines.iter().any(|it| *it == ["route-reflector-client"]);
    let export = |words: &&[&str]| match **words {
        ["route-map", map, "out"] if !frr.actions(map).is_empty() => Export::Rewritten,
        ["next-hop-self", ..] => Export::Rewritten,
        [_, _, "out"] | ["maximum-prefix-out" | "advertise-map", ..] => Export::Filtered,
        ["remote-as", ..] if !is_client => Export::Filtered,
        ["route-reflector-client"] => Export::All,
        _ => Export::Unknown,
    };
    lines.iter().map(export).max().unwrap_or_default()
}

/// What the tap's protocol takes from a template is not read.
pub fn in_bird(text: &str, tap: IpAddr) -> Export {
    let code = code_of(text).replace([';', '{', '}'], " ; ");
    let words = Vec::from_iter(code.split_whitespace());
    let is_tap = |it: &[&str]| it[0] == "neighbor" && it[1].parse() == Ok(tap);
    let mut protocols = words.split(|&it| matches!(it, "protocol" | "template"));
    let Some(session) = protocols.find(|it| it.windows(2).any(is_tap)) else {
        return Export::Unknown;
    };
    let export = |words: &[&str]| match *words {
        ["export", "all"] => Export::All,
        ["export", "where" | "none" | "limit"] => Export::Filtered,
        ["export", "filter"] => Export::Rewritten,
        _ => Export::Unknown,
    };
    session.windows(2).map(export).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::daemon_config::policy_of;

    #[test]
    fn only_a_policy_of_the_taps_own_session_counts() {
        let frr = |line: &str| {
            format!(
                "router bgp 1\n neighbor 127.0.0.2 remote-as 1\n neighbor 127.0.0.2 peer-group G\n \
                 neighbor 127.0.0.2 route-reflector-client\n {line}\n\
                 route-map PICK permit 10\n match community C\nroute-map SET permit 10\n set metric 5\n"
            )
        };
        let listening = |line: &str| {
            format!(
                "router bgp 1\n bgp listen range 127.0.0.2/32 peer-group inquest\n \
                 neighbor inquest remote-as 1\n neighbor inquest route-reflector-client\n {line}\n"
            )
        };
        let bird = |export: &str| {
            format!(
                "protocol bgp inquest {{ neighbor 127.0.0.2 as 1; ipv4 {{ import none; export {export}; }}; }}\n\
                 protocol bgp peer {{ neighbor 192.0.2.2 as 2; ipv4 {{ export none; }}; }}"
            )
        };
        for (text, expected) in [
            (frr("neighbor 192.0.2.2 prefix-list L out"), Export::All),
            (frr("neighbor 127.0.0.2 route-map SET in"), Export::All),
            (frr("neighbor 127.0.0.2 prefix-list L out"), Export::Filtered),
            (frr("neighbor G route-map PICK out"), Export::Filtered),
            (frr("").replace("route-reflector-client", "passive"), Export::Filtered),
            (frr("neighbor 127.0.0.2 route-map SET out"), Export::Rewritten),
            (frr("neighbor G next-hop-self"), Export::Rewritten),
            (listening(""), Export::All),
            (listening("neighbor inquest prefix-list L out"), Export::Filtered),
            (bird("all"), Export::All),
            (bird("all; # export none\n"), Export::All),
            (bird("where net != 10.0.0.0/8"), Export::Filtered),
            (bird("filter f"), Export::Rewritten),
            ("Import policy:\n    Default: ACCEPT".into(), Export::Unknown),
        ] {
            let tap = IpAddr::from([127, 0, 0, 2]);
            assert_eq!(policy_of(text.as_bytes(), tap).session, expected, "{text}");
        }
    }
}
