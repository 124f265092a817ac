//! A liar on the trail hides no change that reached it through correct nodes.
//!
//! Each story is one of the incident benchmark's, with a link that resets before or after it. A second fleet
//! without the liar says whose routes the incident changes.

use inquest_check::{Answer, Subject};
use inquest_find::Walk;
use inquest_roster::Time;
use inquest_rules::{STANDARD, Tuple, Value};
use itertools::Itertools;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::bursts::ORIGIN;
use crate::stage::{Conduct, PREFIX, ROUTE, Stage, id};

const ROUTERS: usize = 9;

#[test]
fn a_change_that_reached_a_liar_is_a_cause_or_a_lead() {
    let once_wrong = [32, 39, 56, 103, 104, 115, 138, 145, 1002, 1004, 5090];
    assert_eq!((0..20).chain(once_wrong).flat_map(mistakes).join("\n"), "");
}

#[test]
fn each_lasting_change_in_a_window_is_a_lead_behind_a_liar() {
    let links = [(0, 1, 1), (0, 2, 2), (0, 3, 3), (0, 4, 4), (1, 5, 9), (2, 5, 9), (3, 5, 9)];
    let mut stage = Stage::of(17, STANDARD, &[&links[..], &[(4, 5, 9), (5, 6, 1)]].concat());
    stage.nodes[5].conduct = Conduct::Cheap;
    stage.put(0, ORIGIN);
    stage.wait(7);
    let from = stage.now;
    let rises = [1, 2, 3].map(|node| {
        let position = stage.put(node, "link(r-0, 30)");
        stage.wait(7);
        format!("r-{node}@{position}")
    });
    let answer = why_from(&stage, 6, from).1;
    assert_eq!(Vec::from_iter(rises.iter().filter(|it| !shows(&answer, it))), [""; 0]);
}

/// `r-3` keeps the route to the backup origin `r-4`, and may leave the link to that out of its notes.
#[test]
fn the_withdrawal_of_a_route_that_a_liar_keeps_is_shown_whatever_its_notes_say() {
    for (nodes, hides_link) in [6, 17].into_iter().cartesian_product([false, true]) {
        let mut stage = Stage::of(nodes, STANDARD, &[(0, 1, 1), (1, 2, 1), (2, 3, 9)]);
        if hides_link {
            stage.nodes[3].misnotes =
                Some(|body| body.changes.iter_mut().for_each(|it| it.notes.clear()));
        }
        stage.put(3, "link(r-4, 1)");
        stage.put(4, "link(r-3, 1)");
        [0, 4].into_iter().for_each(|origin| _ = stage.put(origin, ORIGIN));
        stage.wait(7);
        let from = stage.now;
        stage.nodes[3].conduct = Conduct::Stale;
        let withdrawals =
            [4, 0].map(|origin| format!("r-{origin}@{}", stage.retract(origin, ORIGIN)));
        stage.wait(7);
        let answer = why_from(&stage, 1, from).1;
        assert!(answer.complete && answer.names_a_liar(), "{answer:#?}");
        let lacking = withdrawals.iter().filter(|it| !shows(&answer, it)).collect_vec();
        assert_eq!(lacking, [""; 0], "on {nodes} nodes, hidden: {hides_link}");
    }
}

/// By the notes, `r-2` would fall back on the far origin `r-5`. Its log has a better offer, which `r-3` has long kept.
#[test]
fn the_loss_of_a_backup_that_a_kept_route_outranks_is_no_cause() {
    let links = [(0, 1, 1), (1, 2, 1), (2, 3, 2), (3, 0, 2), (1, 5, 50)];
    let mut stage = Stage::of(17, STANDARD, &links);
    [0, 5].into_iter().for_each(|origin| _ = stage.put(origin, ORIGIN));
    stage.put(2, &format!("deny(r-3, {PREFIX})"));
    stage.wait(7);
    stage.nodes[3].conduct = Conduct::Stale;
    stage.retract(0, "link(r-3, 2)");
    stage.wait(30);
    let from = stage.now;
    stage.retract(1, "link(r-5, 50)");
    let withdrawal = format!("r-0@{}", stage.retract(0, ORIGIN));
    stage.wait(7);
    let answer = why_from(&stage, 2, from).1;
    assert_eq!(answer.root_causes, [withdrawal], "{answer:#?}");
}

/// `r-3` keeps the withdrawn route of `r-4`. The first rise is on that route, and the second turns it off a link.
#[test]
fn a_change_that_alters_a_route_which_a_liar_keeps_is_a_cause() {
    let links = [(0, 1, 1), (1, 2, 1), (2, 3, 20), (3, 4, 1), (2, 5, 20), (5, 3, 2)];
    for (node, rise) in [(1, "link(r-2, 4)"), (2, "link(r-3, 40)")] {
        let mut stage = Stage::of(17, STANDARD, &links);
        [0, 4].into_iter().for_each(|origin| _ = stage.put(origin, ORIGIN));
        stage.wait(7);
        let from = stage.now;
        stage.nodes[3].conduct = Conduct::Stale;
        let rise = format!("r-{node}@{}", stage.put(node, rise));
        [4, 0].into_iter().for_each(|origin| _ = stage.retract(origin, ORIGIN));
        stage.wait(7);
        let answer = why_from(&stage, 1, from).1;
        assert!(answer.names_a_liar() && answer.root_causes.contains(&rise), "{answer:#?}");
    }
}

/// Each of the liars on the way claims a cost of 0.
#[test]
fn a_lead_behind_any_number_of_liars_names_them_all() {
    for liars in [&[8][..], &[2, 8], &[2, 4, 6, 8]] {
        let line = (0..10).map(|node| (node, node + 1, 1)).collect_vec();
        let mut stage = Stage::of(17, STANDARD, &line);
        liars.iter().for_each(|&liar| stage.nodes[liar].conduct = Conduct::Cheap);
        stage.put(0, ORIGIN);
        stage.wait(7);
        let (from, withdrawal) = (stage.now, format!("r-0@{}", stage.retract(0, ORIGIN)));
        stage.nodes[9].conduct = Conduct::Stale;
        stage.wait(1);
        stage.put(10, "link(r-9, 2)");
        stage.wait(7);
        let answer = why_from(&stage, 10, from).1;
        assert!(answer.complete && shows(&answer, &withdrawal), "{answer:#?}");
        let is_named = |liar| answer.faults.iter().any(|it| it.node == format!("r-{liar}"));
        assert!(liars.iter().all(is_named), "{liars:?}: {answer:#?}");
    }
}

/// The withdrawal starts a hunt on a grid. `r-25` takes its route from the liar at the far corner.
#[test]
fn a_why_not_behind_a_liar_ends_its_search_at_a_lead_that_cures() {
    let across = (0..25).filter(|it| it % 5 < 4).map(|it| (it, it + 1, 1 + it as u32 % 3));
    let links = across.chain((0..20).map(|it| (it, it + 5, 2))).chain([(24, 25, 1)]);
    let mut stage = Stage::of(26, STANDARD, &links.collect_vec());
    stage.nodes[24].conduct = Conduct::Stale;
    stage.put(0, ORIGIN);
    stage.wait(7);
    let before = route_at(&stage, 25);
    let withdrawal = format!("r-0@{}", stage.retract(0, ORIGIN));
    stage.wait(7);
    let from = stage.now;
    stage.wait(7);
    let old = stage.pattern(&missed(&stage, &before, &route_at(&stage, 25)).unwrap());
    let mut question = stage.question(Subject::WhyNot { node: id(25), pattern: old });
    question.scope.from = from;
    let (walk, verdict) = stage.walk(question);
    let answer = verdict.answer;
    assert!(answer.complete && answer.names_a_liar() && shows(&answer, &withdrawal), "{answer:#?}");
    let logs = walk.hints().iter().map(|it| it.0).unique().count();
    assert!(logs < stage.nodes.len() / 2, "{logs} logs were read");
}

/// `r-2` draws the route of the liar `r-4` off the way that correct nodes would take.
#[test]
fn a_change_that_matters_only_because_of_a_second_liar_is_a_lead() {
    let links = [(0, 1, 1), (1, 4, 5), (0, 2, 30), (2, 3, 1), (3, 4, 1), (4, 5, 1)];
    let mut stage = Stage::of(17, STANDARD, &links);
    [2, 4].into_iter().for_each(|liar| stage.nodes[liar].conduct = Conduct::Cheap);
    stage.put(0, ORIGIN);
    stage.wait(7);
    let (from, rise) = (stage.now, format!("r-3@{}", stage.put(3, "link(r-2, 20)")));
    stage.wait(7);
    let answer = why_from(&stage, 5, from).1;
    assert!(answer.complete && shows(&answer, &rise), "{answer:#?}");
}

/// The cost rises in the middle of a burst that the liar `r-3` keeps going with the flaps of a worse route.
#[test]
fn a_change_inside_a_long_burst_is_a_lead() {
    let links = [(0, 1, 1), (1, 3, 1), (0, 2, 9), (2, 3, 9), (3, 4, 1)];
    let mut stage = Stage::of(17, STANDARD, &links);
    [2, 3].into_iter().for_each(|liar| stage.nodes[liar].conduct = Conduct::Cheap);
    stage.put(0, ORIGIN);
    stage.wait(7);
    let (from, mut rise) = (stage.now, String::new());
    for turn in 0..20 {
        stage.put(3, &format!("link(r-2, {})", [1, 9][turn % 2]));
        stage.wait(1);
        if turn == 8 {
            rise = format!("r-1@{}", stage.put(1, "link(r-0, 40)"));
        }
    }
    let answer = why_from(&stage, 4, from).1;
    assert!(answer.complete && shows(&answer, &rise), "{answer:#?}");
}

pub fn why_from(stage: &Stage, node: usize, from: Time) -> (Walk, Answer) {
    let mut why = stage.question(Subject::Burst { node: id(node), pattern: stage.pattern(ROUTE) });
    why.scope.from = from;
    let (walk, verdict) = stage.walk(why);
    (walk, verdict.answer)
}

#[test]
#[ignore = "takes minutes; INQUEST_SEED and INQUEST_QUESTIONS choose the stories"]
fn sweep() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = number("INQUEST_SEED", 1_000);
    let seeds = first..first + number("INQUEST_QUESTIONS", 1_000);
    assert_eq!(seeds.flat_map(mistakes).inspect(|it| println!("{it}")).count(), 0);
}

/// A node, a tuple, and whether it is put or dropped.
type Write = (usize, String, bool);
type Routes = Vec<Option<Tuple>>;

#[derive(Debug)]
struct Story {
    nodes: usize,
    links: Vec<(usize, usize, u32)>,
    liar: usize,
    conduct: Conduct,
    incident: Vec<Write>,
    /// The links that are reset and come back, before the incident and after it.
    resets: [Vec<(usize, usize)>; 2],
    /// How long after the prefix is announced the window of `why` opens.
    opens_ms: u64,
}

struct Played {
    stage: Stage,
    /// When the windows of `why` and `why-not` open.
    opened: [Time; 2],
    routes: [Routes; 2],
    causes: Vec<String>,
}

fn mistakes(seed: u64) -> Vec<String> {
    let story = Story::random(seed);
    let lawful = story.play(Conduct::Correct).routes;
    let is_changed = |routes: &[Routes; 2], node: usize| routes[0][node] != routes[1][node];
    if !is_changed(&lawful, story.liar) {
        return Vec::new();
    }
    let Played { stage, opened, routes, causes } = story.play(story.conduct);
    // A peer that it has drawn onto its own path offers it nothing.
    if story.conduct == Conduct::Cheap && !is_changed(&routes, story.liar) {
        return Vec::new();
    }
    let named = if seed.is_multiple_of(3) { "10.0.0.1" } else { PREFIX };
    let pattern = |text: &str| stage.pattern(&text.replace(PREFIX, named));
    let mut found = Vec::new();
    for node in (0..ROUTERS).filter(|&it| is_changed(&lawful, it)) {
        let why = Subject::Burst { node: id(node), pattern: pattern(ROUTE) };
        let missed = [&routes[1], &lawful[1]].map(|it| missed(&stage, &routes[0][node], &it[node]));
        let why_nots = missed
            .into_iter()
            .flatten()
            .dedup()
            .map(|it| (Subject::WhyNot { node: id(node), pattern: pattern(&it) }, opened[1]));
        let why = is_changed(&routes, node).then_some((why, opened[0]));
        for (subject, from) in why.into_iter().chain(why_nots) {
            let mut question = stage.question(subject);
            question.scope.from = from;
            let answer = stage.finish(stage.start(question)).1.answer;
            let ends_at_liar = answer.faults.iter().any(|it| it.on_trigger_path);
            if !answer.complete || ends_at_liar && !causes.iter().any(|it| shows(&answer, it)) {
                let Answer { question, outcome, missing, .. } = &answer;
                let verb = &question.verb;
                found.push(format!("{seed} {verb} r-{node} {outcome:?} {missing:?}; {story:?}"));
            }
        }
    }
    found
}

pub fn shows(answer: &Answer, cause: &String) -> bool {
    answer.root_causes.iter().chain(answer.leads.iter().flatten()).contains(cause)
}

/// What an engineer would miss.
fn missed(stage: &Stage, before: &Option<Tuple>, after: &Option<Tuple>) -> Option<String> {
    let hop_and_cost = |route: &Tuple| match stage.cluster.latest_program().values(route)[1..3] {
        [Some(Value::Node(hop)), Some(Value::Int(cost))] => (hop.index(), cost),
        ref other => panic!("{other:?} is no route"),
    };
    let old @ (hop, cost) = hop_and_cost(before.as_ref()?);
    match after {
        None => Some(ROUTE.to_owned()),
        Some(new) => {
            (hop_and_cost(new) != old).then(|| format!("route({PREFIX}, r-{hop}, {cost})"))
        }
    }
}

impl Story {
    /// `r-0` is the origin.
    fn random(seed: u64) -> Self {
        let rng = &mut rand::rngs::StdRng::seed_from_u64(seed);
        let tree = (1..ROUTERS).map(|node| (rng.random_range(0..node), node)).collect_vec();
        let mut others = (0..ROUTERS).tuple_combinations().collect_vec();
        others.shuffle(rng);
        let ends = tree.into_iter().chain(others.into_iter().take(5)).unique();
        let links = ends.map(|(one, other)| (one, other, rng.random_range(1..10))).collect_vec();
        let liar = rng.random_range(1..ROUTERS);
        let sound = links.iter().filter(|it| it.0 != liar && it.1 != liar).take(4).collect_vec();
        let &&(one, other, cost) = sound.choose(rng).unwrap();
        let link = |cost, is_put| {
            let end = |(node, peer)| (node, format!("link(r-{peer}, {cost})"), is_put);
            [(one, other), (other, one)].map(end).into()
        };
        let incident = match rng.random_range(0..5) {
            0 => vec![(0, ORIGIN.to_owned(), false)],
            1 => vec![(other, ORIGIN.to_owned(), true)],
            2 => vec![(one, format!("deny(r-{other}, {PREFIX})"), true)],
            3 => link(cost + 20, true),
            _ => link(cost, false),
        };
        let conducts = [Conduct::Stale, Conduct::Cheap, Conduct::Deaf, Conduct::Mute];
        let conduct = *conducts.choose(rng).unwrap();
        let resets = [0.3, 0.8].map(|odds| {
            let stalled = *[0, liar, rng.random_range(0..ROUTERS)].choose(rng).unwrap();
            let own = links.iter().map(|it| (it.0, it.1));
            let own = own.filter(|it| it.0 == stalled || it.1 == stalled);
            own.take(if rng.random_bool(odds) { rng.random_range(1..5) } else { 0 }).collect()
        });
        let opens_ms = *[2, 3, 7_000].choose(rng).unwrap();
        // Above 16 nodes, a why-not takes another walk.
        let nodes = [ROUTERS, 17][seed as usize % 2];
        Self { nodes, links, liar, conduct, incident, resets, opens_ms }
    }

    fn play(&self, conduct: Conduct) -> Played {
        let mut stage = Stage::of(self.nodes, STANDARD, &self.links);
        if matches!(conduct, Conduct::Stale | Conduct::Cheap) {
            stage.nodes[self.liar].conduct = conduct;
        }
        stage.put(0, ORIGIN);
        let opened = stage.now.plus_ms(self.opens_ms);
        stage.wait(7);
        reset(&mut stage, &self.resets[0]);
        stage.nodes[self.liar].conduct = conduct;
        let before = routes(&stage);
        let write = |(node, text, is_put): &Write| {
            let position =
                if *is_put { stage.put(*node, text) } else { stage.retract(*node, text) };
            format!("r-{node}@{position}")
        };
        let causes = self.incident.iter().map(write).collect();
        stage.wait(7);
        let (after, settled) = (routes(&stage), stage.now);
        stage.wait(1);
        reset(&mut stage, &self.resets[1]);
        Played { stage, opened: [opened, settled], routes: [before, after], causes }
    }
}

/// Both ends give each link up, and open it again two seconds later.
fn reset(stage: &mut Stage, links: &[(usize, usize)]) {
    let ways = links.iter().flat_map(|&(one, other)| [(one, other), (other, one)]).collect_vec();
    stage.cuts.clone_from(&ways);
    for &(node, peer) in &ways {
        if stage.nodes[node].incoming[peer].is_some() {
            stage.reset(node, peer);
        }
    }
    stage.wait(2);
    stage.cuts.clear();
    ways.into_iter().for_each(|(node, peer)| stage.reopen(node, peer));
    stage.wait(7);
}

fn routes(stage: &Stage) -> Routes {
    (0..ROUTERS).map(|node| route_at(stage, node)).collect()
}

pub fn route_at(stage: &Stage, node: usize) -> Option<Tuple> {
    Some(stage.nodes[node].engine.select(&stage.pattern(ROUTE)).pop()?.1)
}
