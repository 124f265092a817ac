use super::{HIDDEN, redact};

/// Where a daemon takes a secret or free text, at `@`.
const PLACES: [&str; 67] = [
    // FRR.
    "password @",
    "password 8 @",
    "enable password 8 @",
    "hostname @",
    "domainname @",
    "banner motd line @",
    "username @ nopassword",
    "log file /var/log/@",
    "! @",
    " # @",
    "router bgp 1\n neighbor 192.0.2.1 password @",
    "router bgp 1\n neighbor TURKEY password @",
    "router bgp 1\n neighbor filter password @",
    "router bgp 1\n neighbor 192.0.2.1 password \"a\";@",
    "router bgp 1\n neighbor 192.0.2.1 password { @",
    "router bgp 1\n neighbor 192.0.2.1 description @",
    "router bgp 1\n neighbor 192.0.2.1 description BGP md5-password @",
    "router bgp 1\n neighbor 192.0.2.1 description \"x\"; neighbor @",
    "router bgp 1\n neighbor 192.0.2.1 description https://noc:@/",
    "router bgp 1\n neighbor 192.0.2.1 shutdown message @",
    "router bgp 1\n bgp shutdown message @",
    "router bgp 1\n bmp targets @\n  bmp connect @ port 1",
    "route-map IN permit 10\n description @",
    "ip prefix-list IN description @",
    "access-list IN remark @",
    "bgp community alias 65000:1 @",
    "key chain a\n key 1\n  key-string @",
    "interface e0\n ip ospf message-digest-key 1 md5 @",
    "interface e0\n ip ospf authentication-key @",
    "interface e0\n ipv6 ospf6 authentication key-id 1 hash-algo md5 key @",
    "interface e0\n ip rip authentication string @",
    "interface e0\n ip nhrp authentication @",
    "interface e0\n isis password md5 @",
    "router isis a\n area-password clear @\n domain-password md5 @",
    "ip msdp peer 192.0.2.1 password @",
    "pce a\n tcp-md5-auth @",
    "rpki\n rpki cache 192.0.2.1 22 noc /keys/@ preference 1",
    "snmp-server community @",
    // BIRD.
    "protocol bgp a { password \"@\"; }",
    "protocol bgp a { password \"x; @\"; }",
    "protocol bgp a { password \"x\\\"; password \"; @\"; }",
    "protocol bgp a {\npassword # of 2026; see\n# the vault; @\n\"@\"; }",
    "protocol bgp a {\npassword\n@; }",
    "protocol bgp a { description \"@\"; hostname \"@\"; }",
    "protocol bgp a { authentication ao; keys { key { id 1; secret \"@\"; }; }; }",
    "protocol rpki a { transport ssh { bird private key \"@\"; user \"@\"; }; }",
    "protocol ospf a { area 0 { interface \"e\" { password \"@\" { id 1; }; }; }; }",
    "define KEY = \"@\";",
    "filter a { print \"@\"; reject \"@\"; }",
    "filter a { accept; # @\n}",
    "/* the login is\n@\nfilter @ */",
    "protocol bgp a { /* the login; is\n@;\n*/ }",
    "log \"a\" all; /*\nfilter @\n*/",
    "include \"/etc/@/*.conf\";",
    "define noc_token = @;",
    "define apiToken = @; # apiToken is the portal's",
    "define local = @;",
    "define nocPassword2 = @;\nrouter id nocPassword2;",
    "filter a { print \"\\\"; /* the PIN\nis; @ */ }",
    // GoBGP.
    "auth-password = \"@\"",
    "auth-password = '@'",
    "auth-password = \"\"\"\n@\nfilter @\"\"\"",
    "url = '''\nfilter @\n'''",
    "- config:\n    auth-password: @",
    "- config:\n    auth-password: |\n      @\n\n      filter @",
    "config: {peer-as: 1, auth-password: @}",
    "{\"auth_password\":\"@\",\"peer_asn\":65001,\n\"description\": \"a\\\"; @\"}",
];

#[test]
fn what_is_shown_does_not_depend_on_a_secret_even_one_that_looks_harmless() {
    for place in PLACES {
        let shown = |secret| redact(&place.replace('@', secret));
        let plain = shown("s3cr3t");
        assert!(!plain.contains("s3") && plain.contains(HIDDEN), "{plain}");
        assert_eq!(plain.lines().count(), place.lines().count());
        for secret in ["123456", "permit", "192.0.2.9", "65000:1", "pä$$"] {
            assert_eq!(shown(secret), plain, "{secret} in {place}");
        }
    }
}

#[test]
fn a_key_in_hex_is_no_number() {
    for key in ["1".repeat(32), ["11"; 16].join(":"), "hex:1234".into()] {
        let shown = redact(&format!("define K = {key};\nrouter id K;"));
        assert_eq!(shown, "define K = (hidden)\nrouter id K;");
    }
}

#[test]
fn policy_is_shown_whole_whatever_its_names() {
    let policies = [
        "route-map TURKEY-IN permit 10\n match ip address prefix-list keycdn\n match community AUTHORS\n \
         set local-preference 200\n set as-path prepend 65001 65001\n set metric -5\nexit\n!\n",
        "bgp community-list standard TURKEY seq 5 permit 65000:90\n",
        "bgp as-path access-list transit seq 5 deny ^6500[0-9]_(1|2){2}$\n",
        "router bgp 65001\n neighbor 2001:db8::1 remote-as 65002\n address-family ipv4 unicast\n  \
         network 10.4.0.0/16\n  neighbor eth0 route-map r3-in in\n",
        "define BOGONS = [\n10.0.0.0/8+,\n192.0.2.0/24{24,32} ];\nfilter to_r4 { if net ~ BOGONS && \
         !(bgp_path.len > 5) then reject; bgp_community.add((65000, 90)); accept; }\n",
        "Import policy:\n    Default: ACCEPT\n    Name p1:\n        StatementName st1:\n          \
         Conditions:\n            PrefixSet: any ps1\n          Actions:\n             reject\n\
         NAME  PREFIX\nps2   10.0.0.0/8 8..24\n      10.1.0.0/16 16..16\n",
    ];
    for policy in policies {
        assert_eq!(redact(policy), policy);
    }
}

#[test]
fn policy_goes_on_after_what_is_hidden() {
    let texts = [
        (
            "protocol bgp a { password \"x\"; import none; }",
            "protocol bgp a { password @; import none; }",
        ),
        ("filter a { /* x */ reject; # y\naccept; }", "filter a { @ reject; @\naccept; }"),
        ("include \"/a/*.conf\";\nfilter a;\n/* x */", "include @\nfilter a;\n@"),
        (" description a 5\" cable /*\n set weight 1", " description @\n set weight 1"),
    ];
    for (text, shown) in texts {
        assert_eq!(redact(text), shown.replace('@', HIDDEN));
    }
}
