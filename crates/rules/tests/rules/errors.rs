//! What people type: the corners of the language, and what they are told about mistakes.

use inquest_rules::{Program, ROUTING, STANDARD};

use crate::network::Network;

const TABLES: &str =
    "input link(peer: node -> cost: int). derived near(peer: node). derived far(peer: node).\n";

#[test]
fn a_mistake_in_a_rule_has_a_place_and_a_fix() {
    let cases = [
        (
            "rule r: near(P) :- lnik(P, _).",
            "column 20: there is no table `lnik`; did you mean `link`?",
        ),
        (
            "rule r: near(P) :- link(P).",
            "column 20: `link` has 2 columns, not 1; it is link(PEER, COST)",
        ),
        (
            "rule r: near(Peer) :- link(Pere, _).",
            "column 14: nothing gives `Peer` a value; did you mean `Pere`?",
        ),
        ("rule r: near(P) :- link(P, C).", "column 28: `C` is used only once"),
        ("rule r: near(P) :- link(_, P).", "column 14: `P` has type int, but node is needed here"),
        (
            "rule r: near(p) :- link(p, _).",
            "column 14: `p` is neither a variable nor a value; variables start",
        ),
        ("rule r: near(P) :- link(P, _)\nrule", "column 30: expected `,` or `.` before `rule`"),
        (
            "rule r: near(P) :- link(P, _), !far(P).",
            "column 32: unexpected `!`; negation is written `not`",
        ),
        ("rule r: near(P) :- link(P, _), not link(Q, 1).", "column 41: nothing gives `Q` a value"),
        ("rule r: near(P) :- link(P, C), N = N + C.", "column 36: nothing gives `N` a value"),
        (
            "rule r: near(P) :- far(P), every far(Q) has link(_, 1), Q == P.",
            "column 38: `Q` is used only once",
        ),
        ("rule r: near(me) :- not far(_).", "column 6: a rule needs a plain atom"),
        ("rule r: link(P, 1) :- near(P).", "column 9: only the application gives an input"),
        (
            "near(P) :- link(P, _).",
            "column 1: expected a declaration or a rule; a rule starts `rule NAME: near(",
        ),
        (
            "rule r: near(P) :- far(P). rule s: far(P) :- near(P).",
            "column 33: the rules recurse: near reads far reads near",
        ),
        (
            "input a(x: string).",
            "column 12: there is no type `string`; the choices are int, node, text",
        ),
        ("message m(x: int).", "column 9: a message's first column is the node at the other end"),
        (
            "choice c(x: int).",
            "column 8: nothing allows the choice `c`; add `allow NAME: c(_) :- ...`",
        ),
        ("derived d(x: int) prefer min x.", "column 30: `x` is in the key"),
        (
            "input a(size: int) says \"{sise}\".",
            "column 27: there is no column `sise`; did you mean `size`?",
        ),
    ];
    for (text, expected) in cases {
        let error = Program::parse(&format!("{TABLES}{text}")).unwrap_err().to_string();
        assert!(error.starts_with(&format!("line 2, {expected}")), "{text}\n{error}");
    }
}

#[test]
fn a_mistake_in_a_tuple_has_a_place_and_a_fix() {
    let Network { program, roster, .. } = Network::new(STANDARD, 3);
    let cases = [
        ("rout(10.0.0.0/8)", "column 1: there is no table `rout`; did you mean `route`?"),
        ("link(r-1)", "column 1: `cost` needs a value; it is link(PEER, COST)"),
        ("link(r1, 2)", "column 6: the roster has no node `r1`; the nearest name is `r-1`"),
        ("link(r-1, -2)", "column 11: `-2` is not a whole number"),
        (
            "originate(10.4.1.0/16)",
            "column 11: `10.4.1.0/16` is not a network's own prefix; did you mean 10.4.0.0/16?",
        ),
        ("originate(10.4.1.0)", "column 11: `10.4.1.0` is an address"),
        ("link(r-1, 2", "column 5: expected a list from `(` to `)`"),
    ];
    for (text, expected) in cases {
        let error = program.parse_tuple(text, &roster).unwrap_err().to_string();
        assert!(error.starts_with(&format!("line 1, {expected}")), "{text}\n{error}");
    }
}

#[test]
fn a_drop_names_all_of_its_values_or_none() {
    let network = Network::new("input lease(name: text -> holder: text, until: int).", 1);
    let dropped = |text| network.program.parse_dropped(text, &network.roster);
    for some in ["lease(db, bob)", "lease(db, bob, _)", "lease(db, _, 1)"] {
        assert!(dropped(some).unwrap_err().to_string().contains("needs a value"), "{some}");
    }
    assert_eq!(dropped("lease(db, _, _)").unwrap(), dropped("lease(db)").unwrap());
    assert_ne!(dropped("lease(db, bob, 1)").unwrap(), dropped("lease(db)").unwrap());
}

#[test]
fn only_one_column_may_be_an_address() {
    let network = Network::new("input acl(from: prefix, to: prefix).", 1);
    let refused = network.program.parse_pattern("acl(10.1.1.1, 10.2.2.2)", &network.roster);
    assert!(refused.unwrap_err().to_string().contains("only one column may be an address"));
    for text in ["acl(10.1.1.1, 10.2.2.2/32)", "acl(10.1.1.1/32, 10.2.2.2)"] {
        assert_eq!(network.program.show_pattern(&network.pattern(text), &network.roster), text);
    }
}

#[test]
fn patterns_take_wildcards_quotes_and_addresses() {
    let network = Network::new(STANDARD, 3);
    let show = |pattern| network.program.show_pattern(&pattern, &network.roster);
    assert_eq!(show(network.pattern(" route ")), "route(_)");
    assert_eq!(show(network.pattern("advert(_, ::/0, …)")), "advert(_, ::/0)");
    assert_eq!(
        show(network.pattern("partition('a, b', \"_\", r-2)")),
        r#"partition("a, b", "_", r-2)"#
    );

    let address = network.pattern("advert(r-1, 10.4.2.1)");
    let covering: Vec<_> = address.covering().into_iter().map(show).collect();
    assert_eq!(show(address), "advert(r-1, 10.4.2.1)");
    assert_eq!(covering.len(), 33);
    assert_eq!(
        [&covering[0], &covering[16]],
        ["advert(r-1, 10.4.2.1/32)", "advert(r-1, 10.4.0.0/16)"]
    );
}

#[test]
fn a_sentence_depends_on_direction_and_needs_its_columns() {
    let Network { program, roster, .. } = Network::new(ROUTING, 3);
    let received = program.parse_tuple("advert(r-1, 10.0.0.0/8, 4, [r-1])", &roster).unwrap();
    let says = |tuple| program.sentence(&tuple, &roster);
    assert_eq!(says(received.key_only()), None);
    assert_eq!(
        says(received.mirrored(inquest_roster::NodeId(2))).unwrap(),
        "10.0.0.0/8 is offered to r-2 at cost 4"
    );
    assert_eq!(says(received).unwrap(), "r-1 offers 10.0.0.0/8 at cost 4");
}

#[test]
fn expressions_give_their_value_or_nothing() {
    let cases = [
        ("int", "2 + 3 * N - 8 / (1 + 1) % 3", Some("901")),
        ("int", "min(N, 7) + max(N, len(\"abc\"))", Some("307")),
        ("int", "N - 301", None),
        ("int", "N / 0", None),
        ("int", "N * 18446744073709551615", None),
        ("node", "last([me] + Path)", Some("r-2")),
        ("node", "first([])", None),
        ("path", "Path + [first(Path), me]", Some("[r-1, r-2, r-1, r-0]")),
    ];
    for (ty, expression, expected) in cases {
        let rules = format!(
            "input a(n: int, path: path, net: prefix). derived b(x: {ty}).
             rule r: b({expression}) :- a(N, Path, Net), N > 299, len(Path) <= 2,
                Net in prefix(\"10.0.0.0/8\"), Net not in prefix(\"10.1.0.0/16\")."
        );
        let mut network = Network::new(&rules, 3);
        network.put(0, "a(301, [r-1], 10.1.2.0/24)");
        network.put(0, "a(300, [r-1, r-2], 10.2.0.0/16)");
        assert_eq!(
            network.get(0, "b"),
            Vec::from_iter(expected.map(|it| format!("b({it})"))),
            "{expression}"
        );
    }
}

#[test]
fn an_upgrade_must_keep_the_earlier_tables() {
    let [routing, standard] = [ROUTING, STANDARD].map(|text| Program::parse(text).unwrap());
    assert_eq!(standard.check_upgrade_from(&routing), Ok(()));
    assert!(routing.check_upgrade_from(&standard).unwrap_err().contains("`job`"));
}

#[test]
fn a_workers_tables_are_not_held_with_the_job() {
    let network = Network::new(STANDARD, 3);
    let job = network.program.table_named("job").unwrap();
    let is_held = |text: &&str| network.program.is_held_with(&network.pattern(text), job);
    let coordinators = ["done", "task", "needs", "place", "hosted", "partition", "stored"];
    assert!(coordinators.iter().all(is_held) && is_held(&"assign(to r-1)"));
    assert!(
        !["evict", "output", "ready", "finish", "assign", "stored(to r-1)"].iter().any(is_held)
    );
}
