//! `why-not --gone` about a route that a liar keeps alive.

use inquest_check::Subject;
use itertools::Itertools;

use crate::bursts::{LINE, MESH, ORIGIN, quiet};
use crate::stage::{Conduct, PREFIX, ROUTE, id};

#[test]
fn what_a_liar_ignored_is_a_lead_however_long_ago_it_was() {
    let filter = format!("deny(r-1, {PREFIX})");
    let ends = [(ORIGIN, false), (&filter, true), ("link(r-1, 1)", false)];
    let lies = [Conduct::Deaf, Conduct::Mute];
    for (links, (end, present), lie, seconds) in
        itertools::iproduct!([&LINE[..], &MESH], ends, lies, [3, 90])
    {
        let mut stage = quiet(links);
        stage.nodes[1].conduct = lie;
        let position = if present { stage.put(0, end) } else { stage.retract(0, end) };
        stage.wait(seconds);
        let answer = stage.ask(Subject::WhyStill { node: id(4), pattern: stage.pattern(ROUTE) });
        let story = format!("{end}, {lie:?} for {seconds} s: {answer:#?}");
        assert_eq!(
            answer.faults.iter().map(|it| &it.node).dedup().collect_vec(),
            ["r-1"],
            "{story}"
        );
        assert_eq!(answer.leads, Some(vec![format!("r-0@{position}")]), "{story}");
    }
}
