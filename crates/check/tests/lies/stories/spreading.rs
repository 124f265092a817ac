//! Worlds under a user's rules that rest on themselves.

use super::{Knob, World};

const WIDEST: &str = "
    input pipe(peer: node -> width: int). input well(k: text). input shut(k: text).
    input forced(k: text). input demand(k: text -> width: int).
    message flow(peer: node, k: text -> width: int, path: path).
    derived supply(k: text -> width: int, path: path) prefer max width, min len(path).
    derived closed(k: text). derived served(k: text). derived dry(k: text).
    rule draw: supply(K, 9, [me]) :- well(K).
    rule take: supply(K, min(W, Own), [me] + Path) :-
        pipe(P, Own), flow(P, K, W, Path), me not in Path.
    rule close: closed(K) :- shut(K), not forced(K).
    rule serve: served(K) :- supply(K, W, _), demand(K, D), W >= D.
    rule thirst: dry(K) :- demand(K, _), not served(K).
    rule pass: flow(P, K, W, Path) :- supply(K, W, Path), pipe(P, _), P not in Path, not";

impl World {
    /// The widest path from a well, with `gate` as the table that stops a node from passing it on.
    pub fn widest(gate: &str) -> Self {
        let program = format!("{WIDEST} {gate}(K).");
        let subjects = vec![(4, "supply(k)"), (4, "served(k)"), (4, "dry(k)"), (3, "supply(k)")];
        let mut world = Self { program, nodes: 5, fixed: vec![], knobs: vec![], subjects };
        for (from, to) in [(0, 1), (0, 2), (1, 2), (1, 3), (2, 3), (2, 4), (3, 4)] {
            let widths = [2, 5, 8].map(|width| format!("pipe(r-{from}, {width})"));
            world.knobs.push((Knob(to, widths.into()), 0.9));
            world.fixed.push((from, format!("pipe(r-{to}, 9)")));
        }
        for node in 1..4 {
            world.knob(node, "shut(k)".into(), 0.3);
            world.knob(node, "forced(k)".into(), 0.3);
        }
        world.knob(0, "well(k)".into(), 0.9);
        world.knobs.push((Knob(4, [1, 4, 7].map(|it| format!("demand(k, {it})")).into()), 0.9));
        world.knob(1, "well(k)".into(), 0.3);
        world
    }
}
