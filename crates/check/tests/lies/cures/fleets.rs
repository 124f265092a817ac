//! Why-nots about routes in fleets of 200 nodes, against shortest paths worked out here.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use inquest_check::answer::{Kind, Outcome, Status};
use inquest_check::{Answer, Subject};
use inquest_log::Message;
use inquest_rules::STANDARD;
use itertools::Itertools;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cores::on_all_cores;
use crate::stage::{Conduct, PREFIX, ROUTE, Stage, id};

const NODES: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Origin(usize),
    /// Each at the first node, about the second.
    Link(usize, usize),
    Deny(usize, usize),
}

/// Only a link has a number that matters.
type Inputs = BTreeMap<Key, u64>;
type Edit = (Key, Option<u64>);
/// The cost, the length of the path and the next hop.
type Route = (u64, usize, usize);

struct Fleet {
    stage: Stage,
    random: ChaCha8Rng,
    now: Inputs,
    /// The vertex of each key's last record, and what the key held before.
    last: BTreeMap<Key, (String, Option<u64>)>,
    changed: Vec<Key>,
    first_routes: Vec<Option<Route>>,
}

/// A route at a node, perhaps through a certain peer, and perhaps at a certain cost too.
#[derive(Clone, Copy, Debug)]
struct Asked(usize, Option<usize>, Option<u64>);

#[test]
fn in_fleets_of_200_the_causes_are_the_cures() {
    judge_fleets(0..12);
}

#[test]
fn in_further_fleets_of_200_the_causes_are_the_cures() {
    judge_fleets(12..24);
}

#[test]
#[ignore = "takes minutes"]
fn sweep() {
    judge_fleets(1_000..1_400);
}

#[test]
fn a_withdrawal_is_explained_from_a_few_logs() {
    let mut fleet = Fleet::new(1);
    let withdrawal = fleet.withdraw();
    for node in [57, 120, 199] {
        let answer = fleet.stage.why_not(node, ROUTE);
        let absences = answer.vertices.iter().filter(|it| it.kind == Kind::Absent);
        let hops = fleet.first_routes[node].unwrap().1;
        assert!(answer.is_clean() && answer.root_causes == [withdrawal.clone()]);
        let logs = hops + fleet.peers(node).len();
        assert!(
            absences.count() <= 4 * hops + 8 && answer.stats.nodes <= logs + 8,
            "{:?}",
            answer.stats
        );
    }
}

#[test]
fn a_prefix_that_nobody_had_is_missed_at_the_asked_node_alone() {
    let answer = Fleet::new(1).stage.why_not(5, "route(10.9.0.0/16)");
    assert!(answer.is_clean() && answer.outcome == Some(Outcome::NeverOriginated));
    assert_eq!((answer.root_causes.len(), answer.vertices.len()), (1, 2));
}

#[test]
fn a_dead_node_is_a_gap_only_where_it_could_have_sent_the_route() {
    let mut fleet = Fleet::new(1);
    let (asked, dead) = (199, 150);
    let peers = fleet.peers(asked);
    assert!(!peers.contains(&dead));
    peers.iter().for_each(|&peer| fleet.write((Key::Deny(peer, asked), Some(0))));
    fleet.stage.wait(1);
    fleet.stage.nodes[dead].is_dead = true;
    fleet.stage.nodes[dead].conduct = Conduct::Paused(fleet.stage.now.plus_ms(60_000));
    fleet.peers(dead).into_iter().for_each(|peer| fleet.stage.reset(peer, dead));
    fleet.stage.wait(2);
    // The cure is run on its inputs too, which are not settled until it is back or cut off.
    let early = fleet.stage.why_not(asked, ROUTE);
    assert!(matches!(&early.missing[..], [gap] if gap.node == "r-150" && gap.retry));
    fleet.stage.cut_off(dead);
    let answer = fleet.stage.why_not(asked, ROUTE);
    assert!(answer.is_clean() && answer.root_causes == early.root_causes, "{:?}", answer.missing);
    assert_eq!(answer.root_causes.len(), peers.len());
    fleet.stage.nodes[dead].cut_off.clear();

    // It may have begun to originate the prefix, behind links that no longer work.
    let withdrawal = fleet.withdraw();
    let answer = fleet.stage.why_not(57, ROUTE);
    assert!(answer.missing.iter().any(|gap| gap.node == "r-150"));
    assert_eq!(answer.root_causes, [withdrawal]);
}

#[test]
fn a_dead_origin_is_shown_by_the_reset_on_the_old_path() {
    let mut fleet = Fleet::new(1);
    fleet.stage.nodes[0].conduct = Conduct::Paused(fleet.stage.now.plus_ms(60_000));
    fleet.peers(0).into_iter().for_each(|peer| fleet.stage.reset(peer, 0));
    fleet.stage.wait(2);
    let answer = fleet.stage.why_not(199, ROUTE);
    let causes = answer.vertices.iter().filter(|it| answer.root_causes.contains(&it.id));
    assert!(
        causes.map(|it| (it.kind, &*it.tuple)).eq([(Kind::Reset, "reset(r-0)")]),
        "{}",
        fleet.show(&answer)
    );
    assert!(answer.missing.iter().all(|gap| gap.node == "r-0") && answer.stats.nodes < 60);
}

#[test]
fn a_node_that_keeps_the_route_back_is_named_beside_the_filters() {
    let mut fleet = Fleet::new(1);
    fleet.withdraw();
    let peers = fleet.peers(199);
    fleet.write((Key::Link(199, 100), Some(1)));
    fleet.write((Key::Link(100, 199), Some(1)));
    peers.iter().for_each(|&peer| fleet.write((Key::Deny(peer, 199), Some(0))));
    fleet.stage.wait(1);
    fleet.stage.nodes[100].conduct = Conduct::Mute;
    fleet.write((Key::Origin(0), Some(0)));
    fleet.stage.wait(8);
    let answer = fleet.stage.why_not(199, ROUTE);
    assert!(answer.faults.iter().map(|it| &it.node).eq(["r-100"]), "{:?}", answer.faults);
    for peer in peers {
        assert!(answer.root_causes.contains(&fleet.last[&Key::Deny(peer, 199)].0));
    }
}

#[test]
fn a_liar_that_starves_the_fleet_is_named_from_one_path() {
    for conduct in [Conduct::Mute, Conduct::Deaf] {
        let mut fleet = Fleet::new(1);
        let hop = |node: &usize| Some(fleet.first_routes[*node]?.2).filter(|&next| next != 0);
        let liar = std::iter::successors(Some(199), hop).last().unwrap();
        fleet.withdraw();
        for peer in fleet.peers(0).into_iter().filter(|&it| it != liar) {
            fleet.write((Key::Deny(0, peer), Some(0)));
        }
        fleet.stage.nodes[liar].conduct = conduct;
        fleet.write((Key::Origin(0), Some(0)));
        fleet.stage.wait(8);
        let (cost, _, next) = fleet.first_routes[199].unwrap();
        for asked in [Asked(199, None, None), Asked(199, Some(next), Some(cost))] {
            let answer = fleet.stage.why_not(199, &asked.tuple());
            assert!(
                answer.faults.iter().map(|it| &it.node).dedup().eq([&format!("r-{liar}")]),
                "{conduct:?} {asked:?}"
            );
            assert!(answer.vertices.len() < 300, "{}", answer.vertices.len());
        }
    }
}

/// A tree in which `r-199` hears of the origin at `r-0` through `r-1`, `r-3`, `r-6` and so on.
fn tree() -> Stage {
    Stage::of(NODES, STANDARD, &(1..NODES).map(|node| (node, node / 2, 1)).collect_vec())
}

#[test]
fn a_covering_prefix_is_searched_only_if_it_could_bring_the_address_back() {
    let mut stage = tree();
    stage.put(0, "originate(10.0.0.0/8)");
    stage.put(0, "originate(10.7.7.0/24)");
    let filter = format!("r-99@{}", stage.put(99, "deny(r-199, 10.0.0.0/8)"));
    stage.wait(3);
    let withdrawal = format!("r-0@{}", stage.retract(0, "originate(10.7.7.0/24)"));
    stage.wait(3);
    let answer = stage.why_not(199, "route(10.7.7.7)");
    assert!(answer.is_clean() && answer.vertices.len() < 100, "{}", answer.vertices.len());
    assert!(answer.root_causes.iter().sorted().eq([&withdrawal, &filter]), "{answer:?}");
}

#[test]
fn the_prefix_that_had_the_asked_value_is_explained_behind_a_longer_one() {
    for is_filter in [false, true] {
        let mut stage = tree();
        stage.put(49, "originate(10.7.7.0/28)");
        if is_filter {
            stage.put(99, "originate(10.7.7.0/28)");
        }
        stage.wait(3);
        let (node, position) = match is_filter {
            true => (99, stage.put(99, "deny(r-199, 10.7.7.0/28)")),
            false => (49, stage.retract(49, "originate(10.7.7.0/28)")),
        };
        stage.put(0, "originate(10.7.7.0/29)");
        stage.wait(3);
        let cost = if is_filter { 1 } else { 2 };
        let answer = stage.why_not(199, &format!("route(10.7.7.1, r-99, {cost})"));
        let cause = format!("r-{node}@{position}");
        assert!(answer.is_clean() && answer.root_causes.contains(&cause), "{answer:?}");
        assert!(answer.vertices.iter().any(|it| it.id == cause && it.tested == Some(true)));
    }
}

#[test]
fn a_large_table_is_followed_upstream_only_along_its_own_routes() {
    // r-1 hears 100 routes from r-2 and uses one, from r-4. r-2 has the rest from r-5.
    let links = [(0, 1, 1), (1, 2, 1), (2, 3, 1), (3, 4, 1), (2, 5, 1), (5, 6, 1), (6, 7, 1)];
    let mut stage = Stage::of(8, STANDARD, &links);
    for (node, third) in [0, 7].into_iter().cartesian_product(0..100) {
        stage.put(node, &format!("originate(11.0.{third}.0/24)"));
    }
    stage.put(4, &format!("originate({PREFIX})"));
    stage.wait(3);
    let get =
        |stage: &Stage| stage.ask(Subject::Get { node: id(1), pattern: stage.pattern("route") });
    let answer = get(&stage);
    assert!(answer.is_clean() && answer.tuples.len() == 101, "{:?}", answer.missing);
    assert!(answer.stats.nodes <= 6, "{:?}", answer.stats);

    stage.nodes[3].conduct = Conduct::Deaf;
    stage.retract(4, &format!("originate({PREFIX})"));
    stage.wait(3);
    assert!(get(&stage).faults.iter().map(|it| &it.node).dedup().eq(["r-3"]));
}

#[test]
fn a_liar_that_made_up_the_old_cost_is_named_beside_the_withdrawal() {
    let (mut stage, origin) = (tree(), format!("originate({PREFIX})"));
    stage.put(0, &origin);
    stage.flush(0);
    stage.deliver(0, 1);
    let batch = stage.tell(1, 3);
    stage.admit(3, &batch);
    let tuple = stage.tuple(&format!("advert(r-1, {PREFIX}, 0, [r-1, r-0])"));
    stage.receive(3, &Message { tuple, ..batch.messages[0].clone() });
    stage.wait(3);
    let withdrawal = format!("r-0@{}", stage.retract(0, &origin));
    stage.wait(3);
    let answer = stage.why_not(199, &Asked(199, Some(99), Some(7)).tuple());
    assert!(answer.faults.iter().map(|it| &it.node).dedup().eq(["r-3"]), "{:?}", answer.faults);
    assert_eq!(answer.root_causes, [withdrawal]);
}

/// `r-3` goes deaf, and keeps the route alive along a line that is one hop too long for `r-129`.
/// Gives the why-not there, and the withdrawal.
fn beside_a_dead_path() -> (Answer, String) {
    let line = (3..130).map(|node| (node, node + 1, 1));
    let links = line.chain([(0, 1, 1), (1, 3, 1), (0, 2, 1), (2, 130, 500)]).collect_vec();
    let (mut stage, origin) = (Stage::of(131, STANDARD, &links), format!("originate({PREFIX})"));
    stage.put(0, &origin);
    stage.wait(3);
    stage.nodes[3].conduct = Conduct::Deaf;
    let withdrawal = format!("r-0@{}", stage.retract(0, &origin));
    stage.wait(3);
    (stage.why_not(129, ROUTE), withdrawal)
}

#[test]
#[should_panic(expected = "the liar is not named")]
fn known_issue_the_liar_that_keeps_a_dead_path_beside_a_why_not_is_named() {
    assert!(beside_a_dead_path().0.names_a_liar(), "the liar is not named");
}

#[test]
fn a_dead_path_that_a_condition_refuses_is_not_followed() {
    let (answer, withdrawal) = beside_a_dead_path();
    assert!(answer.vertices[0].note.as_ref().is_some_and(|it| it.contains("len(Path) < 128")));
    assert_eq!(answer.root_causes, [withdrawal]);
    assert!(answer.is_clean() && answer.stats.nodes < 10, "{:?}", answer.stats);
}

#[test]
fn a_withdrawal_behind_an_unread_log_is_a_lead() {
    let (mut stage, origin) = (tree(), format!("originate({PREFIX})"));
    stage.put(0, &origin);
    stage.wait(3);
    let withdrawal = format!("r-0@{}", stage.retract(0, &origin));
    stage.wait(3);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(6)).then_some(reply));
    for asked in [Asked(199, None, None), Asked(199, Some(99), Some(8))] {
        let answer = stage.why_not(199, &asked.tuple());
        assert!(answer.root_causes.is_empty() && answer.vertices.len() < 40, "{answer:?}");
        assert_eq!(answer.leads, Some(vec![withdrawal.clone()]));
    }
}

#[test]
fn an_old_link_does_not_stand_in_for_a_better_origin_behind_a_gap() {
    let (mut stage, origin) = (tree(), format!("originate({PREFIX})"));
    stage.put(0, &origin);
    stage.wait(3);
    let better = format!("r-99@{}", stage.put(99, &origin));
    stage.wait(3);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(199)).then_some(reply));
    let answer = stage.why_not(49, &Asked(49, Some(24), Some(6)).tuple());
    assert!(answer.root_causes.is_empty(), "{answer:?}");
    assert!(answer.leads.iter().flatten().contains(&better), "{:?}", answer.leads);
    assert!(answer.missing.iter().any(|gap| gap.on_trigger_path), "{:?}", answer.missing);
}

#[test]
fn a_filter_on_a_route_that_a_liar_only_pretends_to_have_is_no_cause() {
    let (mut stage, origin) = (tree(), format!("originate({PREFIX})"));
    stage.put(0, &origin);
    stage.wait(3);
    stage.put(3, &format!("deny(r-6, {PREFIX})"));
    stage.wait(1);
    stage.nodes[3].conduct = Conduct::Deaf;
    stage.retract(0, &origin);
    stage.wait(3);
    for asked in [Asked(199, None, None), Asked(199, Some(99), Some(8))] {
        let answer = stage.why_not(199, &asked.tuple());
        assert!(answer.faults.iter().map(|it| &it.node).dedup().eq(["r-3"]), "{:?}", answer.faults);
        assert!(answer.root_causes.iter().all(|it| !it.starts_with("r-3@")));
    }
}

#[test]
fn a_liar_on_the_old_path_is_named_for_what_it_holds_instead() {
    let (mut stage, origin) = (tree(), format!("originate({PREFIX})"));
    stage.put(0, &origin);
    stage.wait(3);
    stage.put(1, "link(r-0, 5)");
    stage.wait(3);
    stage.nodes[12].conduct = Conduct::Deaf;
    stage.retract(0, &origin);
    stage.wait(3);
    let answer = stage.why_not(199, &Asked(199, Some(99), Some(8)).tuple());
    assert!(answer.faults.iter().map(|it| &it.node).dedup().eq(["r-12"]), "{:?}", answer.faults);
}

#[test]
fn a_withdrawal_behind_many_filters_reads_no_other_peers_of_their_paths() {
    let (filters, leaves) = (4..84, 84..NODES);
    let links = filters.clone().flat_map(|node| [(2, node, 1), (node, 3, 1)]);
    let links = links.chain(leaves.map(|leaf| (leaf, 1, 1))).chain([(0, 1, 1), (1, 2, 1)]);
    let (mut stage, origin) =
        (Stage::of(NODES, STANDARD, &links.collect_vec()), format!("originate({PREFIX})"));
    stage.put(0, &origin);
    stage.wait(2);
    let filter = |node| format!("r-{node}@{}", stage.put(node, &format!("deny(r-3, {PREFIX})")));
    let mut causes = filters.map(filter).collect_vec();
    causes.push(format!("r-0@{}", stage.retract(0, &origin)));
    stage.wait(2);
    let answer = stage.why_not(3, ROUTE);
    assert!(answer.is_clean() && answer.stats.nodes == 84, "{:?}", answer.stats);
    assert!(
        answer.root_causes.iter().sorted().eq(causes.iter().sorted()),
        "{:?}",
        answer.root_causes
    );
}

#[test]
fn a_liar_that_keeps_the_asked_route_does_not_hide_the_better_origin() {
    let (mut stage, origin) = (tree(), format!("originate({PREFIX})"));
    stage.put(0, &origin);
    stage.wait(8);
    stage.nodes[49].conduct = Conduct::Deaf;
    let better = format!("r-199@{}", stage.put(199, &origin));
    stage.wait(8);
    let answer = stage.why_not(49, &Asked(49, Some(24), Some(6)).tuple());
    assert!(answer.faults.iter().map(|it| &it.node).dedup().eq(["r-49"]), "{:?}", answer.faults);
    assert!(answer.leads.iter().flatten().contains(&better), "{:?}", answer.leads);
}

#[test]
fn an_origin_that_no_link_leads_to_is_found_without_following_the_fleet() {
    for has_half_a_link in [false, true] {
        let links = (2..NODES).map(|node| (node, node / 2, 1)).collect_vec();
        let mut stage = Stage::of(NODES, STANDARD, &links);
        stage.put(0, &format!("originate({PREFIX})"));
        if has_half_a_link {
            stage.put(1, "link(r-0, 1)");
        }
        stage.wait(2);
        let answer = stage.why_not(199, ROUTE);
        let cause = answer.vertices.iter().find(|it| answer.root_causes[..] == [&*it.id]);
        let (outcome, tuple) = match has_half_a_link {
            true => (Outcome::Filtered, "link(r-1"),
            false => (Outcome::Unreachable, "originate("),
        };
        assert!(answer.is_clean() && answer.outcome == Some(outcome), "{:?}", answer.outcome);
        assert!(
            cause.is_some_and(|it| it.node == "r-0" && it.tuple.starts_with(tuple)),
            "{cause:?}"
        );
        assert!(answer.vertices.len() < 60, "{}", answer.vertices.len());
    }
}

#[test]
fn with_any_log_unread_nothing_is_verified_that_the_complete_answer_lacks() {
    let mut judged = 0;
    for seed in 0..6 {
        let mut fleet = Fleet::played(seed);
        for asked in fleet.questions().into_iter().take(3) {
            fleet.stage.meddle = Box::new(|_, _, reply| Some(reply));
            let whole = fleet.stage.why_not(asked.0, &asked.tuple());
            let shown = whole.vertices.iter().map(|it| it.node[2..].parse().unwrap()).unique();
            for hidden in shown.skip(1).take(2).chain([100]) {
                let is_served = move |signer| signer != id(hidden);
                fleet.stage.meddle = Box::new(move |_, request, reply| {
                    is_served(request.head.signer).then_some(reply)
                });
                let partial = fleet.stage.why_not(asked.0, &asked.tuple());
                assert!(
                    !partial.complete || partial.digest == whole.digest,
                    "{seed} {asked:?} {hidden}"
                );
                for vertex in partial.vertices.iter().filter(|it| it.status == Status::Verified) {
                    let is_kept = whole.vertices.iter().any(|it| it.id == vertex.id);
                    assert!(is_kept, "seed {seed}, {asked:?} without r-{hidden}: {vertex:?}");
                }
                judged += usize::from(!partial.complete);
            }
        }
    }
    assert!(judged > 20, "only {judged} were partial");
}

fn judge_fleets(seeds: std::ops::Range<u64>) {
    let verdicts = on_all_cores(&Vec::from_iter(seeds.clone()), |&seed| {
        let (mut wrong, mut cured) = (Vec::new(), 0);
        let mut fleet = Fleet::played(seed);
        for asked in fleet.questions() {
            let answer = fleet.stage.why_not(asked.0, &asked.tuple());
            match fleet.judge(asked, &answer) {
                Ok(has_cure) => cured += usize::from(has_cure),
                Err(flaw) => {
                    wrong.push(format!("seed {seed}, {asked:?}: {flaw}; {}", fleet.show(&answer)))
                }
            }
        }
        let origins = fleet.now.keys().filter(|key| matches!(key, Key::Origin(_))).collect_vec();
        for node in routes(&fleet.now).iter().positions(Option::is_some).skip(20).take(1) {
            let pattern = fleet.stage.pattern(ROUTE);
            let answer = fleet.stage.ask(Subject::WhyStill { node: id(node), pattern });
            let holds_up = |key: &&&Key| {
                let others = origins.iter().filter(|it| it != key).map(|&&it| (it, None));
                Asked(node, None, None).holds(&fleet.with(&others.collect_vec()))
            };
            let mut holders = origins.iter().filter(holds_up);
            if !answer.is_clean()
                || holders.any(|it| !answer.root_causes.contains(&fleet.last[it].0))
            {
                wrong.push(format!("seed {seed}, r-{node} --gone: {}", fleet.show(&answer)));
            }
        }
        (wrong, cured)
    });
    let wrong = verdicts.iter().flat_map(|it| &it.0).cloned().collect_vec();
    let cured: usize = verdicts.iter().map(|it| it.1).sum();
    assert!(wrong.is_empty(), "{} wrong answers:\n{}", wrong.len(), wrong.join("\n"));
    assert!(cured > 2 * seeds.count(), "only {cured} questions had a cure");
}

impl Fleet {
    /// A tree with a few more links, so that one or two changes often cut a part off.
    fn new(seed: u64) -> Self {
        let (stage, random) = (Stage::of(NODES, STANDARD, &[]), ChaCha8Rng::seed_from_u64(seed));
        let (now, last, changed, first_routes) = Default::default();
        let mut fleet = Self { stage, random, now, last, changed, first_routes };
        for node in (1..NODES).chain((2..NODES).step_by(8)) {
            let (peer, cost) =
                (fleet.random.random_range(0..node), fleet.random.random_range(1..20));
            if !fleet.now.contains_key(&Key::Link(node, peer)) {
                fleet.write((Key::Link(node, peer), Some(cost)));
                fleet.write((Key::Link(peer, node), Some(cost)));
            }
        }
        fleet.write((Key::Origin(0), Some(0)));
        fleet.stage.wait(2);
        (fleet.first_routes, fleet.changed) = (routes(&fleet.now), Vec::new());
        fleet
    }

    fn played(seed: u64) -> Self {
        let mut fleet = Self::new(seed);
        for _ in 0..fleet.random.random_range(2..10) {
            fleet.change();
            if fleet.random.random() {
                fleet.stage.wait(1);
            }
        }
        fleet.stage.wait(1);
        fleet
    }

    /// Mostly on the routes of a few nodes, so that changes overlap.
    fn change(&mut self) {
        let (start, random) = (NODES - 1 - self.random.random_range(0..3), &mut self.random);
        let hop = |node: &usize| Some(self.first_routes[*node]?.2).filter(|_| *node != 0);
        let path = std::iter::successors(Some(start), hop).tuple_windows();
        let (node, peer) = path.choose(random).unwrap();
        let origins = self.now.keys().filter(|key| matches!(key, Key::Origin(_)));
        let edits = match random.random_range(0..12) {
            0 | 1 => Vec::from_iter(origins.choose(random).map(|&key| (key, None))),
            2 | 3 => vec![(Key::Origin(random.random_range(0..NODES)), Some(0))],
            4 | 5 => vec![(Key::Deny(peer, node), Some(0))],
            6 => vec![(Key::Link(node, peer), None)],
            7 => vec![(Key::Link(node, peer), None), (Key::Link(peer, node), None)],
            8 | 9 => vec![(Key::Link(node, peer), Some(random.random_range(1..60)))],
            10 => Vec::from_iter(self.now.keys().choose(random).map(|&key| (key, None))),
            _ => Vec::from_iter(self.changed.choose(random).map(|key| (*key, self.last[key].1))),
        };
        edits.into_iter().for_each(|edit| self.write(edit));
    }

    fn withdraw(&mut self) -> String {
        self.write((Key::Origin(0), None));
        self.stage.wait(2);
        self.last[&Key::Origin(0)].0.clone()
    }

    fn write(&mut self, (key, to): Edit) {
        let before = self.now.get(&key).copied();
        let (node, text) = match key {
            _ if before == to => return,
            Key::Origin(node) => (node, format!("originate({PREFIX})")),
            Key::Link(node, peer) => (node, format!("link(r-{peer}, {})", to.or(before).unwrap())),
            Key::Deny(node, peer) => (node, format!("deny(r-{peer}, {PREFIX})")),
        };
        let position =
            if to.is_some() { Stage::put } else { Stage::retract }(&mut self.stage, node, &text);
        self.last.insert(key, (format!("r-{node}@{position}"), before));
        self.now = self.with(&[(key, to)]);
        self.changed.push(key);
    }

    fn peers(&self, node: usize) -> Vec<usize> {
        (0..NODES).filter(|&peer| self.now.contains_key(&Key::Link(node, peer))).collect()
    }

    /// About routes that have gone, and about the hops and costs that nodes used to have.
    fn questions(&mut self) -> Vec<Asked> {
        let (now, mut asked) = (routes(&self.now), Vec::new());
        let lost =
            (0..NODES).rev().filter(|&node| now[node] != self.first_routes[node]).collect_vec();
        for &node in lost.iter().take(2).chain(lost.choose_multiple(&mut self.random, 2)) {
            let (cost, _, hop) = self.first_routes[node].unwrap();
            asked.extend(
                [(None, None), (Some(hop), Some(cost)), (Some(hop), None)]
                    .map(|it| Asked(node, it.0, it.1)),
            );
        }
        asked.retain(|it| !it.holds(&self.now));
        asked
    }

    /// Returns whether one change alone keeps the route away.
    fn judge(&self, asked: Asked, answer: &Answer) -> Result<bool, String> {
        let cures = |edits: &[Edit]| asked.holds(&self.with(edits));
        let is_named = |key: &&Key| answer.root_causes.contains(&self.last[key].0);
        let alone =
            self.changed.iter().filter(|key| cures(&[(**key, self.last[key].1)])).collect_vec();
        let otherwise = |key: &Key| {
            let values = [self.last[key].1, None, Some(0), Some(1 << 20)].into_iter();
            let values =
                values.chain(self.first_cost(*key)).filter(|it| it.as_ref() != self.now.get(key));
            values.unique().map(|it| (*key, it)).collect_vec()
        };
        let named = self.last.keys().filter(is_named).map(otherwise).collect_vec();
        let decides = |at: usize| {
            let others =
                named.iter().enumerate().filter(|it| it.0 != at).map(|it| it.1.iter().copied());
            let sets = (0..5).flat_map(|size| others.clone().combinations(size));
            sets.flat_map(|it| it.into_iter().multi_cartesian_product()).any(|set| {
                named[at].iter().any(|&edit| cures(&[&set[..], &[edit]].concat())) && !cures(&set)
            })
        };
        if !answer.is_clean() || !answer.limits.is_empty() || answer.root_causes.is_empty() {
            Err("it is not clean and whole".to_owned())
        } else if let Some(omitted) = alone.iter().find(|it| !is_named(it)) {
            Err(format!("it omits {omitted:?}"))
        } else if let Some(idle) = (0..named.len()).find(|&at| named.len() <= 5 && !decides(at)) {
            Err(format!("{:?} is a bystander", named[idle][0].0))
        } else {
            Ok(!alone.is_empty())
        }
    }

    /// What a link cost before the story.
    fn first_cost(&self, key: Key) -> Option<Option<u64>> {
        let Key::Link(node, peer) = key else { return None };
        let (own, peers) = (self.first_routes[node]?, self.first_routes[peer]?);
        (own.2 == peer).then(|| Some(own.0 - peers.0))
    }

    fn with(&self, edits: &[Edit]) -> Inputs {
        let mut inputs = self.now.clone();
        for &(key, to) in edits {
            _ = to.map_or_else(|| inputs.remove(&key), |_| None);
            inputs.extend(to.map(|to| (key, to)));
        }
        inputs
    }

    fn show(&self, answer: &Answer) -> String {
        let causes = answer.vertices.iter().filter(|it| answer.root_causes.contains(&it.id));
        let causes = causes.map(|it| format!("{} {:?} {}", it.node, it.kind, it.tuple)).join(", ");
        let changes =
            self.changed.iter().map(|key| format!("{key:?} {:?}", self.now.get(key))).join(", ");
        format!("{:?} {:?} by {causes}, after {changes}", answer.outcome, answer.limits)
    }
}

impl Asked {
    fn holds(self, inputs: &Inputs) -> bool {
        routes(inputs)[self.0].is_some_and(|(cost, _, hop)| {
            self.1.is_none_or(|it| it == hop) && self.2.is_none_or(|it| it == cost)
        })
    }

    fn tuple(self) -> String {
        let [hop, cost] = [self.1.map(|it| format!("r-{it}")), self.2.map(|it| it.to_string())];
        format!("route({PREFIX}, {}, {})", hop.unwrap_or("_".into()), cost.unwrap_or("_".into()))
    }
}

fn routes(inputs: &Inputs) -> Vec<Option<Route>> {
    let origins = (0..NODES).filter(|&node| inputs.contains_key(&Key::Origin(node)));
    let mut offers: BinaryHeap<_> = origins.map(|node| Reverse(((0, 1, node), node))).collect();
    let mut routes = vec![None; NODES];
    while let Some(Reverse((route @ (cost, length, _), node))) = offers.pop() {
        if routes[node].is_some() {
            continue;
        }
        routes[node] = Some(route);
        for (&key, _) in inputs.range(Key::Link(node, 0)..Key::Link(node + 1, 0)) {
            if let Key::Link(_, peer) = key
                && let Some(more) = inputs.get(&Key::Link(peer, node))
                && !inputs.contains_key(&Key::Deny(node, peer))
            {
                offers.push(Reverse(((cost + more, length + 1, node), peer)));
            }
        }
    }
    routes
}
