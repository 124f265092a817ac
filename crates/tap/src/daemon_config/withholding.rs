//! The settings under which a daemon keeps best paths from an iBGP client, and so from the tap.

use std::collections::{BTreeMap, BTreeSet};

use inquest_rules::IpNet;
use itertools::Itertools;

use super::frr::Statements;
use crate::sighting::Sighting;

/// FRR's and GoBGP's words for each, in lower case and without spaces.
const SETTINGS: [(&str, &[&str]); 4] = [
    ("NO_ADVERTISE", &["no-advertise", "65535:65282"]),
    ("no client-to-client reflection", &["nobgpclient-to-clientreflection"]),
    ("allow-own-as", &["allow_own_as"]),
    ("suppress-fib-pending", &["suppress-fib-pending"]),
];

pub fn withholding(text: &[u8]) -> Sighting {
    let text = String::from_utf8_lossy(text).to_lowercase();
    let lines = || text.lines().map(|line| line.split('#').next().unwrap_or_default());
    let words = |line| Vec::from_iter(str::split_whitespace(line));
    let mut applied = BTreeSet::new();
    for words in lines().map(words) {
        if !matches!(words[..], ["route-map", ..] | ["neighbor", _, "route-map", _, "out"]) {
            let uses = words.windows(2).filter(|it| matches!(it[0], "route-map" | "call"));
            applied.extend(uses.map(|it| it[1]));
        }
    }
    let mut setting = bird_may_add_no_advertise(&code_of(&text)).then_some(SETTINGS[0].0);
    let (mut aggregates, mut is_for_export) = (Vec::new(), false);
    for line in lines() {
        match words(line)[..] {
            ["route-map", name, ..] => is_for_export = !applied.contains(name),
            ["exit"] | ["router", ..] => is_for_export = false,
            ["aggregate-address", prefix, ref rest @ ..] => {
                if rest.iter().any(|&it| matches!(it, "summary-only" | "suppress-map")) {
                    let halves = |it: IpNet| it.subnets(it.prefix_len() + 1).ok();
                    let halves = prefix.parse().ok().and_then(halves).into_iter().flatten();
                    aggregates.extend(halves.map(|half| (half, 0)));
                }
            }
            ["bgp", "community-list", ..] | ["description", ..] | [_, _, "description", ..] => {}
            _ if is_for_export => {}
            _ => {
                let line = words(line).concat();
                let found = SETTINGS.iter().find(|it| it.1.iter().any(|word| line.contains(word)));
                setting = setting.or(found.map(|it| it.0));
            }
        }
    }
    let setting = setting.map(|it| format!("its configuration has {it}"));
    Sighting::Withholds { aggregates, setting }
}

/// Whether NO_ADVERTISE may be set on routes that begin here. Any of BIRD's filters may get those.
pub fn hides_own_routes(text: &str, frr: &Statements) -> bool {
    let origins = frr.lines.iter().filter(|words| {
        matches!(words[..], ["network" | "redistribute" | "aggregate-address", ..])
    });
    let maps = origins.flat_map(|it| it.windows(2)).filter(|it| it[0] == "route-map");
    let mut actions = maps.flat_map(|it| frr.actions(it[1])).flatten();
    actions.any(|word| SETTINGS[0].1.contains(word))
        || bird_may_add_no_advertise(&code_of(&text.to_lowercase()))
}

/// A filter can pass a community through constants, variables and functions. So every use of it
/// counts, but for a test and a removal, and so does adding a pair whose parts could make it.
fn bird_may_add_no_advertise(text: &str) -> bool {
    const PAIR: [&str; 3] = ["65535", ",", "65282"];
    let is_pair = |it: &[&str]| matches!(it, ["65535" | "0xffff", ",", "65282" | "0xff02"]);
    let text = text.replace(',', " , ").replace('~', " ~ ");
    let mut constants = BTreeMap::<&str, Vec<&str>>::new();
    text.split([';', '{', '}']).any(|statement| {
        let words = statement.split(|c: char| !c.is_alphanumeric() && !"_,~".contains(c));
        let value = |word| constants.get(word).cloned().unwrap_or_else(|| vec![word]);
        let words = words.filter(|it| !it.is_empty()).flat_map(value).collect_vec();
        let has_pair = |words: &[&str]| words.windows(PAIR.len()).any(is_pair);
        let may_be = |word: &str, numbers: [&str; 2]| {
            numbers.contains(&word) || word.starts_with(|c: char| c.is_alphabetic() || c == '_')
        };
        let builds_pair = |words: &[&str]| {
            matches!(words, [.., "bgp_community", "add", high, ",", low]
                | [.., "add", "bgp_community", ",", high, ",", low]
                if may_be(high, ["65535", "0xffff"]) && may_be(low, ["65282", "0xff02"]))
        };
        let is_harmless = |it: &[&str]| it.contains(&"~") || it.contains(&"delete");
        match words[..] {
            ["define", name, number] => _ = constants.insert(name, vec![number]),
            ["define", name, ..] if has_pair(&words) => _ = constants.insert(name, PAIR.into()),
            _ => {
                let mut uses = words.split(|&it| it == "then").filter(|it| has_pair(it));
                return builds_pair(&words)
                    || uses.any(|it| it.contains(&"add") || !is_harmless(it));
            }
        }
        false
    })
}

/// Without BIRD's comments and quoted texts.
pub fn code_of(mut text: &str) -> String {
    const SKIPPED: [(&str, &str); 3] = [("#", "\n"), ("/*", "*/"), ("\"", "\"")];
    let mut code = String::new();
    while let Some(first) = text.chars().next() {
        let after = SKIPPED.iter().find_map(|(open, close)| {
            Some(text.strip_prefix(open)?.split_once(close).unwrap_or_default().1)
        });
        code.push(if after.is_some() { ' ' } else { first });
        text = after.unwrap_or(&text[first.len_utf8()..]);
    }
    code
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_can_keep_a_path_from_the_tap_counts() {
        let map = "route-map M permit 10\n set community no-advertise additive\nexit\n";
        let named = "define QUIET = (65535, 65282);";
        let cases = [
            (format!("{named} include \"a/*.conf\"; bgp_community.add(QUIET); /* */"), 0, true),
            (format!("/* RFC 1997 */ {named}"), 0, false),
            (format!("{named} filter f {{ bgp_community.add(QUIET); }}"), 0, true),
            (format!("{named} filter f {{ if net ~ OURS then tag(QUIET); }}"), 0, true),
            (format!("{named} filter f {{ if QUIET ~ bgp_community then reject; }}"), 0, false),
            (format!("{named} filter f {{ bgp_community.delete(QUIET); }}"), 0, false),
            ("define Q = 0xff02; bgp_community = add(bgp_community,\n(65535, Q));".into(), 0, true),
            ("function tag(int low) { bgp_community.add((65535, low)); }".into(), 0, true),
            (
                "function tag(int a; int b) { bgp_community = add(bgp_community, (a, b)); }".into(),
                0,
                true,
            ),
            (
                "define OURS = 65001; function tag(int low) { bgp_community.add((OURS, low)); }"
                    .into(),
                0,
                false,
            ),
            ("function tag(int peer) { bgp_community.add((0, peer)); }".into(), 0, false),
            (format!(" neighbor 192.0.2.2 route-map M in\n{map}"), 0, true),
            (format!(" redistribute static route-map M\n{map}"), 0, true),
            (format!(" neighbor 192.0.2.2 route-map M out\n{map}"), 0, false),
            (format!("{map}router bgp 1\n no bgp client-to-client reflection\r\n"), 0, true),
            ("bgp community-list standard L seq 5 permit no-advertise".into(), 0, false),
            ("if net != 10.0.0.0/8 then bgp_community.add((65535, 65282));".into(), 0, true),
            ("# bgp_community.add((65535, 65282));".into(), 0, false),
            (" neighbor 192.0.2.2 remote-as 65282".into(), 0, false),
            (" neighbor 192.0.2.2 description gets no-advertise".into(), 0, false),
            (format!("route-map IN permit 10\n call M\n{map}").replace('M', "OUT"), 0, true),
            (format!(" redistribute static route-map M\n{map}").replace('M', "OUT"), 0, true),
            (format!(" neighbor 192.0.2.2 route-map M out\n{map}").replace('M', "OUT"), 0, false),
            (" bgp suppress-fib-pending".into(), 0, true),
            ("\"allow_own_as\":1".into(), 0, true),
            ("  aggregate-address 10.0.0.0/8 as-set summary-only".into(), 2, false),
            ("  aggregate-address 10.0.0.0/8".into(), 0, false),
        ];
        for (text, count, has_setting) in cases {
            let Sighting::Withholds { aggregates, setting } = withholding(text.as_bytes()) else {
                unreachable!()
            };
            assert_eq!((aggregates.len(), setting.is_some()), (count, has_setting), "{text}");
        }
    }

    #[test]
    fn own_routes_are_hidden_only_by_a_map_that_they_pass() {
        let maps = "route-map Quiet permit 10\n set community no-advertise\nexit\n\
                    route-map Calls permit 10\n call Quiet\nexit\n\
                    route-map Plain permit 10\n call Plain\nexit\n";
        for (line, hides) in [
            ("network 10.0.0.0/8 route-map Quiet", true),
            ("redistribute static metric 5 route-map Calls", true),
            ("network 10.0.0.0/8 route-map Plain", false),
            ("neighbor 192.0.2.2 route-map Quiet in", false),
            ("filter own { bgp_community.add((65535, 65282)); }", true),
        ] {
            let text = format!("{line}\n{maps}");
            assert_eq!(hides_own_routes(&text, &Statements::of(&text)), hides, "{line}");
        }
    }
}
