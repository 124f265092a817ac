//! One change moves routes in a busy fleet that has other trouble. A why-not about an old route
//! names that change.

use inquest_check::answer::{Outcome, Status, Vertex};
use inquest_check::{Answer, Question, Subject};
use inquest_log::Entry;
use inquest_roster::Time;
use inquest_rules::{STANDARD, Value};
use itertools::{Itertools, iproduct};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{ORIGIN, causes};
use crate::causes::more_seeds;
use crate::stage::{Conduct, PREFIX, ROUTE, Stage, id};

/// In the larger fleet, only one path to each cause is followed.
const SIZES: [usize; 2] = [14, 20];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    DropFilter,
    AddFilter,
    BetterOrigin,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    /// Other prefixes come and go, so that the change lies many snapshots back.
    Busy,
    Paused,
    /// Its log cannot be fetched.
    Unread,
    Conduct(Conduct),
    /// It offers the route for less than it costs.
    Cheap,
    /// It originates a shorter prefix, which an address can fall back on.
    Covers,
}

#[derive(Clone, Debug, PartialEq)]
struct Route {
    cost: u64,
    /// From the node that holds it to the origin.
    path: Vec<usize>,
}

struct Incident {
    stage: Stage,
    links: Vec<(usize, usize, u32)>,
    flapping: Vec<(usize, usize, u32)>,
    troubled: usize,
    /// The id of the change.
    cause: String,
    /// When the routes had settled after it.
    from: Time,
    /// Before and after it.
    routes: [Vec<Option<Route>>; 2],
}

#[test]
fn in_a_busy_fleet_the_change_is_named() {
    judge(0..10, Trouble::Busy);
}

#[test]
fn an_unread_log_beside_the_paths_does_not_hide_the_change() {
    judge(0..10, Trouble::Unread);
}

#[test]
fn a_paused_node_beside_the_paths_does_not_hide_the_change() {
    judge(0..10, Trouble::Paused);
}

#[test]
fn a_liar_that_ignores_news_does_not_hide_the_change() {
    judge(0..10, Trouble::Conduct(Conduct::Deaf));
}

#[test]
fn a_liar_that_sends_nothing_does_not_hide_the_change() {
    judge(0..10, Trouble::Conduct(Conduct::Mute));
}

/// In the later seeds, the old route rested on an offer that the liar has since put right.
#[test]
fn a_liar_with_cheap_offers_does_not_hide_the_change() {
    judge((0..10).chain([14, 34, 55, 110, 199]), Trouble::Cheap);
}

/// `r-4` still hears from `r-3` what rests on the cheap offer of `r-1`. By the rules, `r-3` would go through `r-4`.
#[test]
fn a_dropped_filter_is_named_although_the_loser_still_rests_on_a_lie() {
    let links = [(0, 1, 5), (1, 2, 1), (2, 3, 1), (3, 4, 1), (0, 5, 2), (5, 4, 3)];
    let mut stage = Stage::of(SIZES[1], STANDARD, &links);
    let filter = format!("deny(r-4, {PREFIX})");
    stage.put(5, &filter);
    stage.put(0, ORIGIN);
    stage.wait(6);
    offer_cheaply(&mut stage, 1, &links);
    stage.wait(7);
    stage.retract(5, &filter);
    stage.wait(7);
    let answer = stage.why_not(4, &format!("route({PREFIX}, r-3, 7)"));
    assert_eq!(causes(&answer), [format!("r-5 Retract {filter}")]);
}

#[test]
fn a_shorter_prefix_does_not_hide_the_change() {
    judge(0..10, Trouble::Covers);
}

fn judge(seeds: impl Iterator<Item = u64>, trouble: Trouble) {
    let (mut named, mut wrong) = (0, Vec::new());
    let changes = [Change::DropFilter, Change::AddFilter, Change::BetterOrigin];
    let seeds = more_seeds().map_or_else(|| seeds.collect_vec(), Vec::from_iter);
    for (seed, change, nodes) in iproduct!(seeds, changes, SIZES) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut incident = Incident::play(random, nodes, change, trouble);
        for (node, question) in incident.questions(random) {
            match incident.judge(node, question, trouble) {
                Ok(is_named) => named += usize::from(is_named),
                Err(flaw) => {
                    wrong.push(format!("seed {seed}, {nodes} nodes, {change:?}, r-{node}: {flaw}"))
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{} wrong of {named}:\n{}", wrong.len(), wrong.join("\n"));
    assert!(named > 40, "only {named} answers name the change");
}

impl Incident {
    fn play(random: &mut ChaCha8Rng, nodes: usize, change: Change, trouble: Trouble) -> Self {
        let mut pairs = (1..nodes).map(|node| (random.random_range(0..node), node)).collect_vec();
        pairs.extend((0..nodes).tuple_combinations::<(_, _)>().choose_multiple(random, nodes));
        let links = pairs.into_iter().unique().map(|(a, b)| (a, b, random.random_range(1..6)));
        let links = links.collect_vec();
        let mut stage = Stage::of(nodes, STANDARD, &links);
        stage.put(0, ORIGIN);
        stage.wait(1);
        let paths = routes(&stage).into_iter().flatten().map(|it| it.path);
        let (peer, node) =
            paths.flat_map(|it| it.into_iter().tuple_windows()).choose(random).unwrap();
        let filter = format!("deny(r-{peer}, {PREFIX})");
        if change == Change::DropFilter {
            stage.put(node, &filter);
        }
        stage.wait(6);
        let troubled = (1..nodes).filter(|it| ![node, peer].contains(it)).choose(random).unwrap();
        match trouble {
            Trouble::Unread | Trouble::Busy => {}
            Trouble::Paused => stage.pause(troubled, 60_000),
            Trouble::Conduct(conduct) => stage.nodes[troubled].conduct = conduct,
            Trouble::Cheap => offer_cheaply(&mut stage, troubled, &links),
            Trouble::Covers => _ = stage.put(troubled, "originate(10.0.0.0/7)"),
        }
        stage.wait(1);
        let before = routes(&stage);
        let cause = match change {
            Change::DropFilter => format!("r-{node}@{}", stage.retract(node, &filter)),
            Change::AddFilter => format!("r-{node}@{}", stage.put(node, &filter)),
            Change::BetterOrigin => format!("r-{peer}@{}", stage.put(peer, ORIGIN)),
        };
        stage.wait(1);
        let (after, from) = (routes(&stage), stage.now);
        let flapping = links.iter().copied().choose_multiple(random, 2);
        let flaps = random.random_range(1..4) + if trouble == Trouble::Busy { 12 } else { 0 };
        for flap in 0..flaps {
            let write = if flap % 2 == 1 { Stage::put } else { Stage::retract };
            for &(a, b, cost) in flapping.iter().filter(|it| ![it.0, it.1].contains(&troubled)) {
                write(&mut stage, a, &format!("link(r-{b}, {cost})"));
                write(&mut stage, b, &format!("link(r-{a}, {cost})"));
            }
            for other in (0..4).filter(|_| trouble == Trouble::Busy) {
                write(&mut stage, node, &format!("originate(20.0.{other}.0/24)"));
            }
            stage.wait(1);
        }
        Self { stage, links, flapping, troubled, cause, from, routes: [before, after] }
    }

    /// About each old route that the change alone has ended.
    fn questions(&self, random: &mut ChaCha8Rng) -> Vec<(usize, Question)> {
        let (last, mut questions) = (routes(&self.stage), Vec::new());
        for node in (0..last.len()).filter(|&node| node != self.troubled) {
            let [before, after] = self.routes.each_ref().map(|routes| &routes[node]);
            let Some(Route { cost, path }) = before else { continue };
            let is_moved =
                after.as_ref().is_none_or(|it| (it.cost, it.path.get(1)) != (*cost, path.get(1)));
            let mut hops = self.paths(node).flat_map(|it| it.iter().copied().tuple_windows());
            let flaps =
                |(a, b)| self.flapping.iter().any(|it| [(a, b), (b, a)].contains(&(it.0, it.1)));
            if is_moved && last[node] == *after && !hops.any(flaps) {
                let key = [PREFIX, "10.0.0.1"].choose(random).unwrap();
                let asked = format!("route({key}, r-{}, {cost})", path.get(1).unwrap_or(&node));
                let pattern = self.stage.pattern(&asked);
                let mut question = self.stage.question(Subject::WhyNot { node: id(node), pattern });
                question.scope.from = *[self.from, question.scope.to].choose(random).unwrap();
                questions.push((node, question));
            }
        }
        questions
    }

    /// Returns whether the change is a root cause.
    fn judge(&mut self, node: usize, question: Question, trouble: Trouble) -> Result<bool, String> {
        let troubled = self.troubled;
        let whole = self.stage.walk(question.clone()).1.answer;
        let answer = if trouble == Trouble::Unread {
            self.stage.meddle = Box::new(move |_, request, reply| {
                (request.head.signer != id(troubled)).then_some(reply)
            });
            let partial = self.stage.walk(question).1.answer;
            self.stage.meddle = Box::new(|_, _, reply| Some(reply));
            partial
        } else {
            whole.clone()
        };
        let is_on_path = |other: usize| self.paths(node).any(|path| path.contains(&other));
        // A step is unverified if it could have read a message from a log that cannot be read.
        let is_beside = self
            .links
            .iter()
            .any(|&(a, b, _)| (a == troubled && is_on_path(b)) || (b == troubled && is_on_path(a)));
        let is_lead = answer.leads.iter().flatten().contains(&self.cause);
        let is_named = answer.root_causes.contains(&self.cause);
        let ends_at_trouble = answer.faults.iter().any(|it| it.on_trigger_path)
            || answer.missing.iter().any(|it| it.on_trigger_path);
        let is_verified = |it: &&Vertex| it.status == Status::Verified;
        let is_kept = |it: &Vertex| whole.vertices.iter().any(|kept| kept.id == it.id);
        if answer.vertices.iter().filter(is_verified).all(is_kept)
            && (is_named
                || answer.outcome == Some(Outcome::Happened)
                || (trouble == Trouble::Unread && is_beside && is_lead)
                || (is_on_path(troubled)
                    && ends_at_trouble
                    && (is_lead || trouble != Trouble::Cheap)))
        {
            return Ok(is_named);
        }
        let Answer { outcome, question, faults, missing, .. } = &answer;
        let faults = faults.iter().map(|it| (&it.node, it.on_trigger_path)).unique().collect_vec();
        let gaps = missing.iter().map(|it| (&it.node, it.on_trigger_path)).unique().collect_vec();
        let (paths, causes) = (self.paths(node).collect_vec(), causes(&answer));
        Err(format!(
            "{:?} {paths:?}, trouble at r-{troubled}, {} lead {is_lead}: {outcome:?} by {causes:?}, faults {faults:?}, gaps {gaps:?}",
            question.tuple, self.cause
        ))
    }

    /// The old and the new path of a node.
    fn paths(&self, node: usize) -> impl Iterator<Item = &Vec<usize>> {
        self.routes.iter().filter_map(move |routes| Some(&routes[node].as_ref()?.path))
    }
}

fn offer_cheaply(stage: &mut Stage, liar: usize, links: &[(usize, usize, u32)]) {
    let Some(Route { cost, path }) = routes(stage).swap_remove(liar) else { return };
    let peers = links.iter().filter(|it| [it.0, it.1].contains(&liar)).map(|it| it.0 + it.1 - liar);
    let (route, shown) =
        (stage.held(liar, ROUTE), path.iter().map(|it| format!("r-{it}")).join(", "));
    stage.log(liar, Entry::Flush);
    for peer in peers.filter(|peer| !path.contains(peer)) {
        let link = stage.held(liar, &format!("link(r-{peer})"));
        let offer = format!("advert(to r-{peer}, {PREFIX}, {}, [{shown}])", cost - 1);
        stage.forge(liar, stage.derived(liar, "export", &offer, route, &[route, link]));
    }
}

fn routes(stage: &Stage) -> Vec<Option<Route>> {
    let route = |node: &crate::stage::Node| {
        let (_, tuple) = node.engine.select(&stage.pattern(ROUTE)).pop()?;
        let values = stage.cluster.latest_program().values(&tuple);
        let [.., Some(Value::Int(cost)), Some(Value::Path(path))] = &values[..] else {
            panic!("a route ends with its cost and its path")
        };
        Some(Route { cost: *cost, path: path.iter().map(|it| it.index()).collect() })
    };
    stage.nodes.iter().map(route).collect()
}
