//! The announcements that FRR makes depend on its other routes.

use inquest_rules::IpNet;

use super::frr::Statements;
use crate::sighting::{Condition, Family, Purpose, Range};

/// Every change of a best path is compared with each watched range. A condition that would pass
/// this many ranges in all is left out, so a trail through it ends as unseen.
const MAX_RANGES: usize = 2_048;

pub fn conditions(frr: &Statements) -> Vec<Condition> {
    let aggregates = frr.lines.iter().filter_map(|words| aggregate(words));
    let of_peers = frr.of_neighbors().filter_map(|(peer, family, words)| {
        let (prefixes, watched) = match *words {
            ["default-originate", "route-map", watched] => {
                let default = if family == Family::V4 { "0.0.0.0/0" } else { "::/0" };
                (vec![Range::only(default.parse().ok()?)], watched)
            }
            ["advertise-map", map, "exist-map" | "non-exist-map", watched] => {
                (frr.permitted(map, family)?, watched)
            }
            _ => return None,
        };
        let watched = frr.permitted(watched, family).filter(|it| !it.is_empty())?;
        Some(Condition { purpose: Purpose::Peer(peer), prefixes, watched })
    });
    let mut room = MAX_RANGES;
    let fits = |it: &Condition| {
        room.checked_sub(it.prefixes.len() + it.watched.len()).map(|left| room = left).is_some()
    };
    of_peers.chain(aggregates).filter(fits).collect()
}

fn aggregate(words: &[&str]) -> Option<Condition> {
    let ["aggregate-address", prefix, options @ ..] = words else { return None };
    let within = prefix.parse::<IpNet>().ok()?.trunc();
    let parts =
        Range { within, shortest: within.prefix_len() + 1, longest: within.max_prefix_len() };
    let suppresses = options.iter().any(|&it| matches!(it, "summary-only" | "suppress-map"));
    let purpose = if suppresses { Purpose::Summary } else { Purpose::Aggregate };
    Some(Condition { purpose, prefixes: vec![Range::only(within)], watched: vec![parts] })
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    const LISTS: &str = "
        ip prefix-list UP seq 5 deny 10.9.0.0/16
        ip prefix-list UP seq 10 permit 10.4.0.0/16
        ip prefix-list OURS seq 5 permit 172.16.0.0/12 ge 16 le 24
        ipv6 prefix-list UP seq 5 permit 2001:db8::/32 ge 48
        access-list ALL seq 5 permit 10.0.0.0/8
        route-map Up permit 10\n match ip address prefix-list UP\n match community C\nexit
        route-map Up deny 20\n match ip address prefix-list OURS\nexit
        route-map Ours permit 10\n match ip address prefix-list OURS\nexit
        route-map All permit 10\n match ip address ALL\nexit
        route-map Tagged permit 10\n match community C\nexit";

    fn shown(lines: &str) -> String {
        let ranges = |all: &[Range]| {
            all.iter().map(|it| format!("{} {}-{}", it.within, it.shortest, it.longest)).join(", ")
        };
        let all = conditions(&Statements::of(&format!("router bgp 1\n{lines}\n{LISTS}")));
        let show = |it: &Condition| {
            format!("{:?} {} on {}", it.purpose, ranges(&it.prefixes), ranges(&it.watched))
        };
        all.iter().map(show).join("; ")
    }

    #[test]
    fn each_kind_of_condition_is_read_and_one_that_names_no_prefix_is_left_out() {
        for (lines, expected) in [
            (
                "neighbor 192.0.2.6 default-originate route-map Up",
                "Peer(192.0.2.6) 0.0.0.0/0 0-0 on 10.4.0.0/16 16-16",
            ),
            (
                "neighbor ::6 peer-group G\naddress-family ipv6 unicast\nneighbor G default-originate route-map Up",
                "Peer(::6) ::/0 0-0 on 2001:db8::/32 48-128",
            ),
            (
                "neighbor 192.0.2.6 advertise-map Ours non-exist-map All",
                "Peer(192.0.2.6) 172.16.0.0/12 16-24 on 10.0.0.0/8 8-32",
            ),
            ("aggregate-address 10.0.0.0/8", "Aggregate 10.0.0.0/8 8-8 on 10.0.0.0/8 9-32"),
            ("aggregate-address ::/0 summary-only", "Summary ::/0 0-0 on ::/0 1-128"),
            ("neighbor 192.0.2.6 default-originate", ""),
            ("neighbor 192.0.2.6 default-originate route-map Tagged", ""),
            ("neighbor 192.0.2.6 default-originate route-map Missing", ""),
        ] {
            assert_eq!(shown(lines), expected);
        }
    }
}
