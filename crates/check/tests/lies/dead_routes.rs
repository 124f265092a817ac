//! A route that only a liar keeps alive still depends on the links that it crosses, and on those of its rivals.
//!
//! A link changes as `r-0` withdraws the prefix. A second fleet without that change says whose routes it alters.

use inquest_check::Answer;
use inquest_roster::Time;
use inquest_rules::{STANDARD, Tuple};
use itertools::Itertools;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::bursts::ORIGIN;
use crate::leads::{route_at, shows, why_from};
use crate::stage::{Conduct, Stage};

const ROUTERS: usize = 8;

#[test]
fn a_change_that_turns_a_node_from_one_dead_route_to_another_is_shown() {
    let once_wrong = [1051, 1086, 1382, 1446, 1475, 2007, 2011, 2061, 2064, 2141];
    assert_eq!((0..10).chain(once_wrong).flat_map(mistakes).join("\n"), "");
}

#[derive(Debug)]
struct Story {
    links: Vec<(usize, usize, u32)>,
    liars: Vec<(usize, Conduct)>,
    /// The node, its peer, and the link's new cost. Without one it is cut.
    change: (usize, usize, Option<u32>),
}

fn mistakes(seed: u64) -> Vec<String> {
    let story = Story::random(seed);
    let routes = |stage: &Stage| (0..ROUTERS).map(|node| route_at(stage, node)).collect_vec();
    let [with, without]: [Vec<Option<Tuple>>; 2] =
        [true, false].map(|changes| routes(&story.play(ROUTERS, changes).0));
    // No trial can say what a liar would have made of other news.
    if story.liars.iter().any(|&(liar, _)| with[liar] != without[liar]) {
        return Vec::new();
    }
    let altered = (0..ROUTERS).filter(|&it| with[it].is_some() && with[it] != without[it]);
    let (altered, mut found) = (altered.collect_vec(), Vec::new());
    for nodes in [ROUTERS, 17].into_iter().filter(|_| !altered.is_empty()) {
        let (stage, from, change) = story.play(nodes, true);
        for &node in &altered {
            let answer = why_from(&stage, node, from).1;
            if !(answer.complete && shows(&answer, &change)) {
                let Answer { root_causes, leads, .. } = answer;
                found.push(format!(
                    "{seed} r-{node} of {nodes}: {root_causes:?} {leads:?}; {story:?}"
                ));
            }
        }
    }
    found
}

impl Story {
    fn random(seed: u64) -> Self {
        let rng = &mut rand::rngs::StdRng::seed_from_u64(seed);
        let tree = (1..ROUTERS).map(|node| (rng.random_range(0..node), node)).collect_vec();
        let mut others = (0..ROUTERS).tuple_combinations().collect_vec();
        others.shuffle(rng);
        let ends = tree.into_iter().chain(others.into_iter().take(3)).unique();
        let links = ends.map(|(one, other)| (one, other, rng.random_range(1..10))).collect_vec();
        let mut nodes = (1..ROUTERS).collect_vec();
        nodes.shuffle(rng);
        let second = *[None, Some(Conduct::Stale), Some(Conduct::Cheap)].choose(rng).unwrap();
        let liars = nodes.into_iter().zip([Conduct::Stale].into_iter().chain(second)).collect_vec();
        let ways = links.iter().flat_map(|&(one, other, _)| [(one, other), (other, one)]);
        let ways = ways.filter(|way| liars.iter().all(|liar| liar.0 != way.0)).collect_vec();
        let &(node, peer) = ways.choose(rng).unwrap();
        Self { links, liars, change: (node, peer, rng.random_bool(0.7).then_some(40)) }
    }

    /// Also gives when the window opens, and the change's vertex.
    fn play(&self, nodes: usize, changes: bool) -> (Stage, Time, String) {
        let mut stage = Stage::of(nodes, STANDARD, &self.links);
        self.liars.iter().for_each(|&(liar, conduct)| stage.nodes[liar].conduct = conduct);
        stage.put(0, ORIGIN);
        stage.wait(7);
        let (from, (node, peer, cost)) = (stage.now, self.change);
        let link = format!("link(r-{peer}, {})", cost.unwrap_or(1));
        let position = changes.then(|| match cost {
            Some(_) => stage.put(node, &link),
            None => stage.retract(node, &link),
        });
        stage.retract(0, ORIGIN);
        stage.wait(7);
        (stage, from, format!("r-{node}@{}", position.unwrap_or_default()))
    }
}
