//! Worlds under rules that a user might write: `r-0` and `r-1` tell `r-2`, which tells `r-3`.

use itertools::Itertools;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::{Knob, World};

const INPUTS: &str = "
    input up(peer: node). input down(peer: node).
    input a(k: text). input b(k: text). input c(k: text).
    input v(k: text -> n: int). input w(k: text -> n: int).
    input item(k: text, i: int). input ok(k: text, i: int).";
const PIPELINE: &str = "
    message m(peer: node, k: text -> n: int). message m2(peer: node, k: text -> n: int).
    message block(peer: node, k: text).
    derived val(k: text -> n: int) prefer max n. derived best(k: text -> n: int) prefer min n.
    derived either(k: text). derived big(k: text). derived none(k: text). derived all(k: text).
    derived fin(k: text -> n: int).
    rule e1: either(K) :- a(K).
    rule e2: either(K) :- b(K).
    rule v1: val(K, N) :- v(K, N), not c(K).
    rule v2: val(K, N) :- w(K, N), either(K).
    rule s1: m(P, K, N) :- down(P), val(K, N).
    rule s2: block(P, K) :- down(P), a(K), not b(K).
    rule b1: best(K, N) :- up(P), m(P, K, N), not block(P, K).
    rule g1: big(K) :- best(K, N), N > 3.
    rule n1: none(K) :- a(K), not big(K).
    rule a1: all(K) :- b(K), every item(K, I) has ok(K, I).
    rule s3: m2(P, K, N) :- down(P), best(K, N), all(K), not none(K).
    rule f1: fin(K, N) :- up(P), m2(P, K, N), v(K, L), N <= L + 2.";
const QUORUM: &str = "
    message vote(peer: node, k: text -> n: int). message total(peer: node, k: text -> n: int).
    derived yes(k: text, peer: node). derived tally(k: text -> n: int).
    derived spare(k: text -> n: int). derived enough(k: text). derived alarm(k: text).
    rule cast: vote(P, K, N) :- down(P), v(K, N), not c(K).
    rule hear: yes(K, P) :- up(P), vote(P, K, N), w(K, L), N >= L.
    rule sum: tally(K, Y + O) :- b(K), Y = count yes(K, _), O = count ok(K, _).
    rule left: spare(K, T - I) :- tally(K, T), I = count item(K, _).
    rule pass: enough(K) :- spare(K, N), N > 0.
    rule tell: total(P, K, N) :- down(P), spare(K, N).
    rule ring: alarm(K) :- up(P), total(P, K, N), v(K, L), N < L.";
const RELAY: &str = "
    message pass(peer: node, k: text -> n: int, path: path).
    derived far(k: text -> n: int, path: path) prefer max n, min len(path).
    derived near(k: text).
    rule own: far(K, N, [me]) :- v(K, N), not c(K).
    rule hear: far(K, N - 1, [me] + Path) :- up(P), pass(P, K, N, Path), me not in Path, b(K).
    rule relay: pass(P, K, N, Path) :- down(P), far(K, N, Path), every item(K, I) has ok(K, I).
    rule close: near(K) :- far(K, N, _), N > 2, not a(K).";
const GENERATED: [&str; 5] = ["d0(k)", "d1(k)", "d2(k)", "d3(k)", "d4(k)"];

impl World {
    /// Negation, `every`, `prefer`, comparisons and several rules for a head.
    pub fn pipeline() -> Self {
        let subjects =
            [(2, "best(k)"), (2, "big(k)"), (2, "none(k)"), (2, "all(k)"), (3, "fin(k)")];
        let inputs = ["a b c v w", "a b c v w", "a b item ok", "v"];
        Self::chain(PIPELINE, subjects.into(), inputs)
    }

    /// Counts that are added, subtracted and compared.
    pub fn quorum() -> Self {
        let subjects = vec![(2, "tally(k)"), (2, "spare(k)"), (2, "enough(k)"), (3, "alarm(k)")];
        Self::chain(QUORUM, subjects, ["c v", "c v", "b w item ok", "v"])
    }

    /// A table that depends on itself through messages, which also go back up the chain.
    pub fn relay() -> Self {
        let subjects = (1..4).cartesian_product(["far(k)", "near(k)"]).collect();
        let mut world = Self::chain(RELAY, subjects, ["c v", "a b c v", "a b item ok", "a b v"]);
        for (from, to) in [(2, 1), (3, 2)] {
            world.fixed.extend([(from, format!("down(r-{to})")), (to, format!("up(r-{from})"))]);
        }
        world
    }

    /// Another program for each seed. Each table reads inputs, earlier tables and their messages.
    pub fn generated(random: &mut ChaCha8Rng) -> Self {
        let mut tables = Vec::from(["a", "b", "c"].map(|name| (name.to_owned(), false)));
        tables.extend(["v", "w"].map(|name| (name.to_owned(), true)));
        let mut rules = Vec::new();
        for index in 0..GENERATED.len() {
            let has_value = random.random_bool(0.5);
            let (column, value) = if has_value { (" -> n: int", ", N") } else { ("", "") };
            let prefer = [" prefer min n", " prefer max n"].choose(random).filter(|_| has_value);
            rules.push(format!(
                "derived d{index}(k: text{column}){}. message m{index}(peer: node, k: text{column}).
                rule s{index}: m{index}(P, K{value}) :- down(P), d{index}(K{value}).",
                prefer.unwrap_or(&"")
            ));
            for rule in 0..random.random_range(1..=2) {
                let body = body(random, &tables, has_value);
                rules.push(format!("rule r{index}_{rule}: d{index}(K{value}) :- {body}."));
            }
            tables.extend(["d", "m"].map(|kind| (format!("{kind}{index}"), has_value)));
        }
        let subjects = [2, 3].into_iter().cartesian_product(GENERATED.into_iter().skip(1));
        let inputs = ["a b v", "a c v w", "a b c v w item ok", "a b v"];
        Self::chain(&rules.join("\n"), subjects.collect(), inputs)
    }

    /// `inputs` has, for each node, the tables that can change.
    fn chain(rules: &str, subjects: Vec<(usize, &'static str)>, inputs: [&str; 4]) -> Self {
        let program = format!("{INPUTS}\n{rules}");
        let mut world = Self { program, nodes: 4, fixed: vec![], knobs: vec![], subjects };
        for (from, to) in [(0, 2), (1, 2), (2, 3)] {
            world.fixed.extend([(from, format!("down(r-{to})")), (to, format!("up(r-{from})"))]);
        }
        for (node, tables) in inputs.into_iter().enumerate().rev() {
            for table in tables.split(' ') {
                let tuple = |value| format!("{table}(k, {value})");
                match table {
                    "v" | "w" => {
                        world.knobs.push((Knob(node, [1, 2, 4, 5].map(tuple).into()), 0.85))
                    }
                    "item" => (1..=2).for_each(|member| world.knob(node, tuple(member), 0.4)),
                    "ok" => (1..=2).for_each(|member| world.knob(node, tuple(member), 0.8)),
                    _ => world.knob(
                        node,
                        format!("{table}(k)"),
                        if table == "b" { 0.8 } else { 0.4 },
                    ),
                }
            }
        }
        world
    }
}

/// One plain atom, which binds `N` if the head has a value, and up to two conditions.
fn body(random: &mut ChaCha8Rng, tables: &[(String, bool)], has_value: bool) -> String {
    let atom = |(name, has_value): &(String, bool), peer: &str, value: &str| {
        let value = if *has_value { format!(", {value}") } else { String::new() };
        let peer = if name.starts_with('m') { format!("{peer}, ") } else { String::new() };
        format!("{name}({peer}K{value})")
    };
    let plain = |table: &(String, bool), peer: &str, value: &str| match table.0.starts_with('m') {
        true => format!("up({peer}), {}", atom(table, peer, value)),
        false => atom(table, peer, value),
    };
    let fitting = tables.iter().filter(|table| table.1 || !has_value).collect_vec();
    let first = fitting[fitting.len().saturating_sub(4)..].choose(random).unwrap();
    let mut literals = vec![plain(first, "P", if has_value { "N" } else { "_" })];
    for index in 0..random.random_range(0..=2) {
        let (table, peer) = (tables.choose(random).unwrap(), format!("P{index}"));
        let (is_message, less) = (table.0.starts_with('m'), ["<", ">"].choose(random).unwrap());
        let limit = if has_value && random.random_bool(0.5) { "N" } else { "3" };
        literals.push(match random.random_range(0..8) {
            0 => format!("every item(K, I{index}) has ok(K, I{index})"),
            1 => format!("C{index} = count ok(K, _), C{index} {less} 1"),
            2..5 if !is_message => format!("not {}", atom(table, "", "_")),
            2 | 3 => format!("up({peer}), not {}", atom(table, &peer, "_")),
            4 => format!("every up({peer}) has {}", atom(table, &peer, "_")),
            _ if table.1 => {
                format!("{}, L{index} {less}= {limit}", plain(table, &peer, &format!("L{index}")))
            }
            _ => plain(table, &peer, ""),
        });
    }
    literals.join(", ")
}
