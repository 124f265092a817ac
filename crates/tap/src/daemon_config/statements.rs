//! The statements of a configuration that decide by themselves: own prefixes and shut sessions.

use std::collections::BTreeSet;
use std::net::IpAddr;

use inquest_rules::IpNet;

use super::frr::Statements;
use super::withholding::code_of;
use crate::sighting::Statement;

pub fn statements(text: &[u8]) -> BTreeSet<Statement> {
    let text = String::from_utf8_lossy(text);
    let (frr, bird) = (Statements::of(&text), code_of(&text));
    let in_frr = frr.lines.iter().filter_map(|words| match words[..] {
        ["network", prefix, ..] => Some(prefix),
        _ => None,
    });
    let in_bird = bird.split([';', '{', '}']).filter_map(|statement| {
        let mut words = statement.split_whitespace();
        words.next().filter(|&it| it == "route").and(words.next())
    });
    let networks = in_frr.chain(in_bird).filter_map(|it| it.parse::<IpNet>().ok());
    let shut =
        frr.of_neighbors().filter(|it| matches!(it.2, ["shutdown"] | ["shutdown", "message", ..]));
    networks
        .map(|it| Statement::Network(it.trunc()))
        .chain(shut.map(|it| Statement::Shutdown(it.0)))
        .collect()
}

pub fn shut_peers(all: &BTreeSet<Statement>) -> Vec<IpAddr> {
    let peer = |it: &Statement| if let Statement::Shutdown(peer) = *it { Some(peer) } else { None };
    all.iter().filter_map(peer).collect()
}

/// Each with whether it is new.
pub fn changed(old: &BTreeSet<Statement>, new: &BTreeSet<Statement>) -> Vec<(Statement, bool)> {
    old.symmetric_difference(new).map(|&it| (it, new.contains(&it))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_prefixes_and_shutdowns_are_compared_in_both_languages() {
        for (old, new, expected) in [
            (" network 10.4.0.0/16", " network 10.4.0.0/16 route-map M", "[]"),
            (
                " network 10.4.0.0/16\r\n",
                "ip prefix-list L permit 10.5.0.0/16",
                "[(Network(10.4.0.0/16), false)]",
            ),
            (
                "",
                " neighbor ::2 peer-group G\n neighbor G shutdown message bye",
                "[(Shutdown(::2), true)]",
            ),
            ("", " neighbor ::2 shutdown rtt 50", "[]"),
            (
                "protocol static { ipv4; # route 10.4.0.0/16 blackhole;\n}",
                "protocol static { ipv4; route 10.4.0.0/16 blackhole; }",
                "[(Network(10.4.0.0/16), true)]",
            ),
        ] {
            let [old, new] = [old, new].map(|it| statements(it.as_bytes()));
            assert_eq!(format!("{:?}", changed(&old, &new)), expected);
        }
    }
}
