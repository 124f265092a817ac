//! Names, addresses and quoted texts as they come out of chats, tickets and routers.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use inquest_roster::{NodeId, Roster, UnknownNode};
use ipnet::{IpNet, Ipv4Net};

use crate::syntax;

pub(super) const QUOTES: [char; 10] = ['"', '\'', '`', '“', '”', '„', '‘', '’', '«', '»'];

/// The text without the quotes round it, with plain spaces and hyphens, and with nothing invisible.
/// Not for a text value, in which each character counts.
pub fn unpasted(text: &str) -> String {
    let text = text.trim_matches(|c| is_blank(c) || QUOTES.contains(&c));
    let plain = |c| match c {
        '\u{2010}'..='\u{2015}' | '\u{2212}' => '-',
        _ if c.is_whitespace() => ' ',
        _ => c,
    };
    text.chars().filter(|&c| !is_invisible(c)).map(plain).collect()
}

/// A node by its name or, where that fits just one, by its name in another case, its name with a
/// domain, or its address.
pub fn find_node(roster: &Roster, text: &str) -> Result<NodeId, UnknownNode> {
    if let Some((node, _)) = roster.members().find(|(_, member)| member.name == text) {
        return Ok(node);
    }
    by_alias(roster, text).map_or_else(|| roster.find(&bare(text)), Ok)
}

/// Whether a node, a tuple or an event's id may give a node in another way than by its exact name. In
/// a later roster, that can stand for another node.
pub fn has_alias(roster: &Roster, text: &str) -> bool {
    let words = text.split(|c: char| c.is_whitespace() || "(),@".contains(c));
    let mut words = words.flat_map(|word| [word, word.trim_matches(['[', ']'])]);
    words.any(|word| by_alias(roster, word).is_some_and(|node| roster.name(node) != word))
}

fn bare(text: &str) -> String {
    unpasted(text).trim_end_matches([':', ',', '.']).to_owned()
}

fn by_alias(roster: &Roster, text: &str) -> Option<NodeId> {
    let name = &bare(text)[..];
    // Beside `edge.fra`, what follows `edge.` may be another node's name, and not a domain.
    let is_stem = |known: &str| roster.members().any(|(_, it)| after(known, &it.name).is_some());
    let has_domain = |known: &str| {
        after(known, name).is_some_and(|it| it.contains(char::is_alphabetic)) && !is_stem(known)
    };
    let mut fitting = roster.members().filter(|(_, member)| {
        let host = member.address.rsplit_once(':').map(|(host, _)| host.trim_matches(['[', ']']));
        let is = |known: &str| !name.is_empty() && known.eq_ignore_ascii_case(name);
        is(&member.name) || is(&member.address) || host.is_some_and(is) || has_domain(&member.name)
    });
    fitting.next().filter(|_| fitting.next().is_none()).map(|(node, _)| node)
}

/// What follows `stem` and a dot.
fn after<'a>(stem: &str, name: &'a str) -> Option<&'a str> {
    let (start, rest) = name.split_at_checked(stem.len())?;
    rest.strip_prefix('.').filter(|_| start.eq_ignore_ascii_case(stem))
}

pub(super) fn is_blank(c: char) -> bool {
    c.is_whitespace() || is_invisible(c)
}

pub(super) fn opens_text(c: char) -> bool {
    matches!(c, '"' | '\'' | '“' | '”' | '„' | '‘' | '«')
}

/// The content and length of the quoted text at the start of `text`. Editors curl quotes, often
/// the wrong way round or only at one end.
pub(super) fn unquote(text: &str) -> Option<(String, usize)> {
    let open = text.chars().next().filter(|&c| opens_text(c))?;
    let closers = match open {
        '"' | '\'' => return syntax::unquote(text),
        '‘' => &['’', '\''][..],
        _ => &['”', '“', '»', '"'],
    };
    let rest = &text[open.len_utf8()..];
    let (at, close) = rest.match_indices(closers).next()?;
    Some((rest[..at].to_owned(), open.len_utf8() + at + close.len()))
}

/// The first character after a backslash in a quoted text that is no quote or backslash.
pub(super) fn unknown_escape(quoted: &str) -> Option<char> {
    let mut chars = quoted.strip_prefix(['"', '\''])?.chars();
    let mut escaped = std::iter::from_fn(|| chars.find(|&c| c == '\\').and_then(|_| chars.next()));
    escaped.find(|c| !matches!(c, '\\' | '"' | '\''))
}

/// An address, perhaps with a port or brackets. A link-local one may have an interface.
pub(super) fn address(text: &str) -> Option<IpAddr> {
    let alone = || match text.trim_matches(['[', ']']).split_once('%') {
        None => text.trim_matches(['[', ']']).parse::<IpAddr>().ok(),
        Some((address, interface)) => {
            let address = address.parse::<Ipv6Addr>().ok()?;
            // `%2F` is a slash in a link.
            let has_length = interface.contains(['/', '%'])
                || interface.starts_with("2F")
                || interface.starts_with("2f");
            let is_scoped = address.is_unicast_link_local() || address.is_multicast();
            (is_scoped && !has_length).then_some(address.into())
        }
    };
    let with_port = || text.parse::<SocketAddr>().ok().map(|socket| socket.ip());
    Some(alone().or_else(with_port)?.to_canonical())
}

/// `10.4.0.0/16`, `10.4/16`, `10.4.0.0 255.255.0.0`, `10.4.0.0/255.255.0.0`, or an address.
pub(super) fn prefix(text: &str) -> Option<IpNet> {
    if let Some(net) = text.parse().ok().or_else(|| address(text).map(IpNet::from)) {
        return Some(net);
    }
    let (network, length) = text.split_once(['/', ' '])?;
    let network = network.trim();
    let zeros = ".0".repeat(3_usize.checked_sub(network.matches('.').count())?);
    let network: Ipv4Addr = format!("{network}{zeros}").parse().ok()?;
    let length = length.trim_start_matches(['/', ' ']);
    let net = match length.parse::<Ipv4Addr>() {
        Ok(mask) => Ipv4Net::with_netmask(network, mask),
        Err(_) => Ipv4Net::new(network, length.parse().ok().filter(|_| text.contains('/'))?),
    };
    net.ok().map(IpNet::V4)
}

/// Whether it is meant as a prefix or an address, even a mistyped one.
pub(super) fn looks_like_prefix(text: &str) -> bool {
    let is_dotted = text.chars().all(|c| c.is_ascii_digit() || "./ *".contains(c));
    let is_escaped = text.contains("%3A%3A")
        || text.split_once('%').is_some_and(|(start, _)| prefix(start).is_some());
    prefix(text).is_some() || (is_dotted && text.contains('.')) || text.contains("::") || is_escaped
}

/// Zero-width spaces, byte order marks, soft hyphens and marks of direction.
fn is_invisible(c: char) -> bool {
    matches!(c, '\u{ad}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}' | '\u{2066}'..='\u{2069}' | '\u{feff}')
}

#[cfg(test)]
mod tests {
    use inquest_roster::{Member, PublicKey, Standing, Timing};

    use super::*;
    use crate::Program;

    fn roster() -> Roster {
        let member = |number| Member {
            name: ["r-0", "r-1", "r-2", "r-3", "edge", "edge.fra"][usize::from(number)].into(),
            key: PublicKey([number; 32]),
            address: format!("192.0.2.{}:740{number}", number.min(2)),
            standing: Standing::Active,
        };
        let (operators, program, timing) = (Vec::new(), String::new(), Timing::default());
        let nodes = (0..6).map(member).collect();
        Roster { version: 0, nodes, operators, program, timing }
    }

    fn read(text: &str) -> Result<String, String> {
        let roster = roster();
        let routing = include_str!("../../../../programs/routing.rules");
        let jobs = include_str!("../../../../programs/jobs.rules");
        let program = Program::parse(&format!("{routing}{jobs}")).unwrap();
        let text = program.tuple_for_bare(text).unwrap_or(text.to_owned());
        let pattern = program.parse_pattern(&text, &roster).map_err(|error| error.message)?;
        Ok(program.show_pattern(&pattern, &roster))
    }

    #[test]
    fn a_pasted_tuple_reads_as_the_clean_one() {
        for (pasted, clean) in [
            ("10.4.0.0/16", "route(10.4.0.0/16)"),
            ("10.4/16", "route(10.4.0.0/16)"),
            ("10.4.0.0 255.255.0.0", "route(10.4.0.0/16)"),
            ("`Route(10.4.0.0/255.255.0.0)`.", "route(10.4.0.0/16)"),
            ("‘route(10.4.0.0/16\u{200b})’", "route(10.4.0.0/16)"),
            ("10.4.9.9:443", "route(10.4.9.9)"),
            ("::ffff:10.4.9.9", "route(10.4.9.9)"),
            ("[2001:DB8::1]:443", "route(2001:db8::1)"),
            ("route(*, R\u{2011}3)", "route(_, r-3, _, _)"),
            ("link(r-1.example.com)", "link(r-1)"),
            ("link(edge.fra.example.com)", "link(edge.fra)"),
            ("link(Edge.FRA)", "link(edge.fra)"),
            ("link(Edge)", "link(edge)"),
            (r#"done('C:\\temp \' \"')"#, r#"done("C:\\temp ' \"")"#),
            ("link(192.0.2.1)", "link(r-1)"),
            ("done(“Nightly”)", "done(Nightly)"),
            ("task(“a, b”, ‘c’)", "task(\"a, b\", c)"),
            ("done(\"“kept”\")", "done(\"“kept”\")"),
            ("done(\"*\")", "done(\"*\")"),
            ("nightly-2", "done(nightly-2)"),
            ("link", "link(_)"),
            ("fe80::1%eth0", "route(fe80::1)"),
            ("done(report(v2))", "done(\"report(v2)\")"),
            ("done('a) done(b')", "done(\"a) done(b\")"),
        ] {
            assert_eq!(read(pasted).as_deref(), Ok(clean), "{pasted}");
        }
    }

    #[test]
    fn an_alias_is_noticed_wherever_a_node_can_stand() {
        for text in
            ["X", "X@7", "link( X )", "advert(to X, _)", "route(_, _, _, [r-0, X])", "link('X')"]
        {
            assert!(has_alias(&roster(), &text.replace('X', "r-1.ams")), "{text}");
        }
        assert!(!has_alias(&roster(), "advert(to edge.fra, _, _, [r-0, r-1])"));
    }

    #[test]
    fn what_could_mean_two_things_is_refused() {
        for text in [
            "*",
            "done(“é)",
            "“(”",
            "\u{feff}é(é",
            "10.4",
            "10.4.*.*",
            "10.4.0.0%2F16",
            "10.4.0.0%1/16",
            "2001:db8::%2F32",
            "2001%3Adb8%3A%3A%2F32",
            "fe80::%2F64",
            "fe80::%eth0/64",
            "done(a) done(b)",
            "done(a))",
            "done((a)",
            "task(a), task(b)",
            "done('a' 'b')",
            "10.4.0.0 0.0.255.255",
            "link(192.0.2.2)",
            "link(r-1.1)",
            "link(edge.fr)",
            r#"done("C:\temp")"#,
            r"done('caf\u00e9')",
        ] {
            assert!(read(text).is_err(), "{text}");
        }
    }
}
