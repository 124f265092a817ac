//! The routers, their addresses, and the configuration of each daemon and tap.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::json;

use super::OUTSIDE;

/// The first of each pair dials.
pub const LINKS: [(&str, &str); 7] = [
    ("r1", OUTSIDE),
    ("r1", "r3"),
    ("r1", "r2"),
    ("r4", "r2"),
    ("r4", "r3"),
    ("r4", "r5"),
    ("r6", "r5"),
];
/// The first so many links have an IPv6 session too.
const DUAL_STACK: usize = 2;
const WITH_MD5: (&str, &str) = ("r4", "r3");
const PASSWORD: &str = "lab-only";
const SHOW_BIRD_CONFIG: &str = include_str!("../../../../deploy/show-bird-config");
const TAP: &str = "127.0.0.2";

pub const ROUTERS: [Router; 7] = [
    Router { name: OUTSIDE, asn: 64_999, daemon: Daemon::Bird },
    Router { name: "r1", asn: 65_001, daemon: Daemon::Frr },
    Router { name: "r2", asn: 65_002, daemon: Daemon::GoBgp },
    Router { name: "r3", asn: 65_003, daemon: Daemon::Bird },
    Router { name: "r4", asn: 65_004, daemon: Daemon::Frr },
    Router { name: "r5", asn: 65_005, daemon: Daemon::GoBgp },
    Router { name: "r6", asn: 65_005, daemon: Daemon::Frr },
];

pub struct Router {
    pub name: &'static str,
    asn: u32,
    pub daemon: Daemon,
}

#[derive(Clone, Copy)]
pub enum Daemon {
    Frr,
    GoBgp,
    Bird,
}

struct Session {
    peer: &'static Router,
    local: String,
    remote: String,
    /// 4 or 6.
    version: u8,
    dials: bool,
    has_md5: bool,
}

pub fn daemon(router: &str) -> Result<Daemon> {
    Ok(ROUTERS.iter().find(|it| it.name == router).context("no such router")?.daemon)
}

pub fn address(router: &str, peer: &str) -> String {
    let (link, host) = place(router, peer);
    format!("192.0.2.{}", 4 * link + host)
}

pub fn address6(router: &str, peer: &str) -> Option<String> {
    let (link, host) = place(router, peer);
    (link < DUAL_STACK).then(|| format!("2001:db8:{}::{host}", link + 1))
}

/// How many sessions the taps see between them.
pub fn session_ends() -> usize {
    ROUTERS
        .iter()
        .filter(|router| router.name != OUTSIDE)
        .map(|router| router.sessions().len())
        .sum()
}

fn place(router: &str, peer: &str) -> (usize, usize) {
    let link = LINKS.iter().position(|&link| link == (router, peer) || link == (peer, router));
    let link = link.expect("the two are neighbours");
    (link, if LINKS[link].0 == router { 1 } else { 2 })
}

impl Router {
    pub fn config(&self) -> String {
        match self.daemon {
            Daemon::Frr => self.frr(),
            Daemon::GoBgp => self.gobgp(),
            Daemon::Bird => self.bird(),
        }
    }

    pub fn tap(&self, dir: &Path) -> String {
        let (name, sessions) = (self.name, self.sessions());
        let home = dir.join(name).display().to_string();
        let show = match self.daemon {
            Daemon::Frr => {
                json!(["vtysh", "--vty_socket", home, "-d", "bgpd", "-c", "show running-config"])
            }
            Daemon::GoBgp => json!(["gobgp", "global", "policy"]),
            Daemon::Bird => json!([
                "sh",
                "-c",
                SHOW_BIRD_CONFIG,
                "sh",
                format!("{home}/config"),
                format!("{home}/control")
            ]),
        };
        let peers = sessions.iter().filter(|session| session.peer.name != OUTSIDE);
        let peers: String =
            peers.map(|it| format!("\"{}\" = \"{}\"\n", it.remote, it.peer.name)).collect();
        let router = self.identifier();
        format!(
            "socket = \"sockets/{name}\"\nspool = \"{name}-spool\"\nrouter = \"{router}\"\nshow_config = {show}\n\n[peers]\n{peers}"
        )
    }

    fn identifier(&self) -> String {
        self.sessions().swap_remove(0).local
    }

    fn sessions(&self) -> Vec<Session> {
        let mut sessions = Vec::new();
        for link in LINKS.into_iter().filter(|link| link.0 == self.name || link.1 == self.name) {
            let (name, dials, has_md5) = (self.name, link.0 == self.name, link == WITH_MD5);
            let peer = ROUTERS
                .iter()
                .find(|it| it.name == if dials { link.1 } else { link.0 })
                .expect("links join routers");
            let v4 = (address(name, peer.name), address(peer.name, name), 4);
            let v6 =
                address6(name, peer.name).zip(address6(peer.name, name)).map(|(a, b)| (a, b, 6));
            let both = [v4].into_iter().chain(v6);
            sessions.extend(both.map(|(local, remote, version)| Session {
                peer,
                local,
                remote,
                version,
                dials,
                has_md5,
            }));
        }
        sessions
    }

    /// Each peer has a route-map `PEER-in` and `PEER-out`, and a prefix-list `PEER-out` of what it is not sent.
    fn frr(&self) -> String {
        let (asn, sessions, mut text) = (self.asn, self.sessions(), String::new());
        for peer in sessions.iter().filter(|it| it.version == 4).map(|it| it.peer.name) {
            let _ = write!(
                text,
                "ip prefix-list {peer}-out seq 5 permit 0.0.0.0/32\nroute-map {peer}-in permit 20\n\
                 route-map {peer}-out deny 10\n match ip address prefix-list {peer}-out\nroute-map {peer}-out permit 20\n"
            );
        }
        let _ = write!(
            text,
            "router bgp {asn}\n bgp router-id {}\n no bgp network import-check\n no bgp default ipv4-unicast\n \
             no bgp ebgp-requires-policy\n neighbor inquest peer-group\n neighbor inquest remote-as {asn}\n \
             bgp listen range {TAP}/32 peer-group inquest\n",
            self.identifier()
        );
        for Session { peer, remote, has_md5, .. } in &sessions {
            let _ = write!(
                text,
                " neighbor {remote} remote-as {}\n neighbor {remote} timers connect 1\n",
                peer.asn
            );
            text.extend(has_md5.then(|| format!(" neighbor {remote} password {PASSWORD}\n")));
        }
        for version in [4, 6] {
            let _ = write!(
                text,
                " address-family ipv{version} unicast\n  neighbor inquest activate\n  neighbor inquest route-reflector-client\n"
            );
            for Session { peer: Router { name, .. }, remote, .. } in
                sessions.iter().filter(|it| it.version == version)
            {
                let _ = writeln!(text, "  neighbor {remote} activate");
                let ways = ["in", "out"].into_iter().filter(|_| version == 4);
                text.extend(
                    ways.map(|way| format!("  neighbor {remote} route-map {name}-{way} {way}\n")),
                );
            }
            text += " exit-address-family\n";
        }
        text
    }

    fn gobgp(&self) -> String {
        let peer = |config, is_tap: bool| {
            json!({
                "config": config,
                "transport": {"config": {"passive-mode": true}},
                "route-reflector": {"config": {"route-reflector-client": is_tap}},
                "graceful-restart": {"config": {"enabled": is_tap}},
                "afi-safis": [{
                    "config": {"afi-safi-name": "ipv4-unicast"},
                    "mp-graceful-restart": {"config": {"enabled": is_tap}},
                }],
            })
        };
        let neighbor = |it: &Session| {
            peer(json!({"neighbor-address": it.remote, "peer-as": it.peer.asn}), false)
        };
        json!({
            "global": {"config": {"as": self.asn, "router-id": self.identifier()}},
            "neighbors": Vec::from_iter(self.sessions().iter().map(neighbor)),
            "peer-groups": [peer(json!({"peer-group-name": "inquest", "peer-as": self.asn}), true)],
            "dynamic-neighbors": [{"config": {"prefix": format!("{TAP}/32"), "peer-group": "inquest"}}],
        })
        .to_string()
    }

    fn bird(&self) -> String {
        let (asn, id) = (self.asn, self.identifier());
        let mut text = format!("router id {id};\nprotocol device {{}}\n");
        text += &match self.name {
            OUTSIDE => "include \"more.conf\";\n".to_owned(),
            _ => format!(
                "protocol bgp inquest {{ local as {asn}; neighbor {TAP} as {asn}; passive; rr client; graceful restart off;\n  \
                 ipv4 {{ import none; export all; }}; ipv6 {{ import none; export all; next hop address ::1; }}; }}\n"
            ),
        };
        for Session { peer, local, remote, version, dials, has_md5 } in self.sessions() {
            let (passive, name) = (
                if dials { "off" } else { "on" },
                format!("to_{}{}", peer.name, if version == 6 { "_v6" } else { "" }),
            );
            let (password, export) = match has_md5 {
                true => (
                    format!("password \"{PASSWORD}\";"),
                    format!(
                        "add paths tx; export filter {{ bgp_path.prepend({asn}); bgp_path.prepend({asn}); accept; }}"
                    ),
                ),
                false => (String::new(), "export all".to_owned()),
            };
            let _ = writeln!(
                text,
                "protocol bgp {name} {{ local {local} as {asn}; neighbor {remote} as {}; direct; passive {passive}; {password}\n  \
                 error wait time 1, 2; ipv{version} {{ import all; {export}; }}; }}",
                peer.asn
            );
        }
        text
    }
}
