//! Observed tables, their rules, and the values of BGP.

use std::sync::Arc;

use inquest_roster::NodeId;
use inquest_rules::explain::{Branch, Observations};
use inquest_rules::{BGP, Engine, Pattern, Program, Tuple, Value};

struct Seen(Vec<(NodeId, Tuple)>);

impl Observations for Seen {
    type Row = usize;

    fn rows(&mut self, node: NodeId, keys: &Pattern, _: bool) -> Vec<(usize, Tuple)> {
        let rows = self.0.iter().enumerate().filter(|(_, it)| it.0 == node && keys.matches(&it.1));
        rows.map(|(at, it)| (at, it.1.clone())).collect()
    }

    fn blockers(&mut self, node: NodeId, pattern: &Pattern) -> Vec<usize> {
        self.rows(node, pattern, false).into_iter().map(|(row, _)| row).collect()
    }
}

fn tuple(program: &Program, table: &str, values: &[Value]) -> Tuple {
    program.tuple(program.table_named(table).unwrap().id, values).unwrap()
}

#[test]
fn a_rule_joins_across_nodes_in_both_directions() {
    let program = Program::parse(
        "feed f. observed peer(name: text -> node: node) from f.
         observed said(n: int) from f. observed got(name: text, n: int) from f.
         explain link: got(Name, M) :- peer(Name, Node), said(N) at Node, M == N + 1.",
    )
    .unwrap();
    let (a, b, name) = (NodeId(0), NodeId(1), Value::Text("b".into()));
    let said = |n| tuple(&program, "said", &[Value::Int(n)]);
    let got = |n| program.pattern_of(&tuple(&program, "got", &[name.clone(), Value::Int(n)]));
    let peer = tuple(&program, "peer", &[name.clone(), Value::Node(b)]);
    let mut seen = Seen(vec![(a, peer), (a, said(4)), (b, said(1)), (b, said(4))]);
    let rule = &program.explanations()[0];

    let found = program.explain(rule, a, &got(5).unwrap(), &mut seen);
    assert!(matches!(&found[..], [Branch::Holds { rows, .. }] if *rows == [0, 3]), "{found:?}");
    assert!(program.explain(rule, a, &got(3).unwrap(), &mut seen).is_empty());
    let found = program.explain(rule, b, &got(5).unwrap(), &mut seen);
    assert!(matches!(&found[..], [Branch::Lacks { node, .. }] if *node == b), "{found:?}");

    let found = program.explained_by(rule, a, (b, &said(4)), &mut seen);
    assert!(
        matches!(&found[..], [Branch::Holds { head, .. }] if head.keys_only().prefix().len() > 1)
    );
    assert!(program.explained_by(rule, b, (b, &said(4)), &mut seen).is_empty());
}

#[test]
fn observed_tables_and_ordinary_rules_are_kept_apart() {
    let start = "feed f. observed a(n: int) from f. input i(n: int). derived d(n: int).\n";
    let cases = [
        ("rule r: d(N) :- a(N).", "nothing is derived from it"),
        ("rule r: d(N) :- changed i(N).", "are for `explain` rules"),
        ("explain r: a(N) :- i(N).", "only observed tables"),
        ("explain r: a(N) :- f(N, _, _).", "is a feed"),
        ("explain r: a(N) :- a(N) at Node.", "must give `Node`"),
        ("explain r: a(N) :- changed a(N), changed a(N).", "one `changed`"),
        ("explain r within 0s: a(_).", "expected a time"),
        ("explain r: a(N) :- N = count a(_).", "cannot explain"),
        ("observed b(n: int) from g.", "no feed `g`"),
        ("rule r: d(S) :- i(N), S = sum N of i(N).", "new there"),
    ];
    for (text, expected) in cases {
        let error = Program::parse(&format!("{start}{text}")).unwrap_err();
        assert!(error.message.contains(expected), "{text}: {error}");
    }
    assert_eq!(Program::parse(BGP).unwrap().warnings(), Vec::<String>::new());
}

#[test]
fn the_new_words_are_still_free_as_names() {
    let text = "input changed(n: int). input sum(n: int). input at(n: int). derived feed(n: int).
                rule within: feed(N) :- changed(N), sum(N), at(N).";
    Program::parse(text).unwrap();
}

#[test]
fn rules_compute_on_as_paths_communities_and_lengths() {
    let program = Program::parse(
        r#"input offer(p: prefix -> path: aspath, tags: communities).
           derived taken(p: prefix -> path: aspath, origin: int, tags: communities).
           rule r: taken(P, [65001, 65001] + Path, last(Path), Tags + communities("1:2:3")) :-
               offer(P, Path, Tags), len(P) <= 24, 65001 not in Path, Path != aspath("7 7"),
               communities("65535:666") not in Tags."#,
    );
    let program = Arc::new(program.unwrap());
    let tags =
        |tags: &[&str]| Value::Communities(tags.iter().map(|it| it.parse().unwrap()).collect());
    let cases: [(_, &[u32], &[&str], _); 5] = [
        ("10.0.0.0/24", &[3356, 15169], &["3356:2"], true),
        ("10.0.1.0/25", &[3356], &[], false),
        ("10.0.2.0/24", &[3356, 65001], &[], false),
        ("10.0.3.0/24", &[7, 7], &[], false),
        ("10.0.4.0/24", &[3356], &["1:1", "65535:666"], false),
    ];
    let mut engine = Engine::new(program.clone(), NodeId(0));
    for (at, (prefix, path, given, is_taken)) in (0..).step_by(2).zip(cases) {
        let prefix = Value::Prefix(prefix.parse().unwrap());
        let offer = [prefix.clone(), Value::AsPath(path.to_vec()), tags(given)];
        let mut events = Vec::new();
        engine.input(at, tuple(&program, "offer", &offer), true, &mut events).unwrap();
        let path = Value::AsPath(vec![65001, 65001, 3356, 15169]);
        let taken = [prefix, path, Value::Int(15169), tags(&["3356:2", "1:2:3"])];
        let expected = is_taken.then(|| tuple(&program, "taken", &taken));
        assert_eq!(events.get(1).map(|event| event.tuple.clone()), expected);
    }
}
