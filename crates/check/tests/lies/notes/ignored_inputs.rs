//! A liar's notes say one thing and its messages another. The logs must overrule the notes.
//!
//! Each story is played again without each of its changes, with the liar behaving as it did.

use inquest_check::answer::Vertex;
use inquest_check::notes::Note;
use inquest_check::{Answer, Row, Subject};
use inquest_log::Entry;
use inquest_roster::Time;
use inquest_rules::{Cause, Event, STANDARD, Tuple, Value};
use itertools::Itertools;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::bursts::ORIGIN;
use crate::stage::{PREFIX, ROUTE, Stage, id};

const ROUTERS: usize = 7;
const ASKED: usize = 0;

#[test]
fn a_liars_notes_hide_no_cause_that_the_logs_show() {
    let once_wrong = [
        1021, 1077, 1081, 1140, 1191, 1249, 1279, 1339, 1452, 1469, 1603, 1815, 2131, 2165, 2399,
        2777, 3368, 3450, 3631,
    ];
    assert_eq!((0..40).chain(once_wrong).flat_map(mistakes).join("\n"), "");
}

#[test]
fn a_complete_answer_beside_a_liar_has_the_same_vertices_under_a_later_seal() {
    assert_eq!((0..8).chain([1106]).flat_map(changes_with_the_seal).join("\n"), "");
}

#[test]
#[ignore = "takes minutes; INQUEST_SEED and INQUEST_QUESTIONS choose the stories"]
fn sweep() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = number("INQUEST_SEED", 1_000);
    let seeds = first..first + number("INQUEST_QUESTIONS", 1_000);
    let all = seeds.flat_map(|it| [mistakes(it), changes_with_the_seal(it)].concat());
    assert_eq!(all.inspect(|it| println!("{it}")).count(), 0);
}

/// Asks with each router's log sealed only up to some earlier second, and with each log withheld.
fn changes_with_the_seal(seed: u64) -> Vec<String> {
    let story = Story::random(seed);
    let Played { mut stage, from, rows, .. } = story.play(None);
    let node = id([ASKED, story.liar][seed as usize / 2 % 2]);
    let mut why = stage.question(Subject::Burst { node, pattern: stage.pattern(ROUTE) });
    why.scope.from = from;
    let facts = |answer: Answer| {
        let vertices = answer.vertices.into_iter().map(|it| (it.id, it.status as u8)).sorted();
        (answer.digest, answer.root_causes, answer.leads, vertices.collect_vec(), answer.limits)
    };
    let whole = facts(stage.finish(stage.start(why.clone())).1.answer);
    let mut found = Vec::new();
    for (node, second) in (0..ROUTERS).cartesian_product(0..rows.len()) {
        let mut all = stage.rows();
        all[node] = rows[second][node].clone();
        let answer = stage.finish(stage.start_under(all, why.clone())).1.answer;
        if answer.complete && facts(answer.clone()) != whole {
            found.push(format!(
                "{seed}: r-{node} sealed to {second}: {:?} for {whole:?}; {story:?}",
                facts(answer)
            ));
        }
    }
    for node in 0..ROUTERS {
        stage.meddle = Box::new(move |_, it, reply| (it.head.signer != id(node)).then_some(reply));
        let answer = stage.finish(stage.start(why.clone())).1.answer;
        if answer.complete && facts(answer.clone()) != whole {
            found.push(format!(
                "{seed}: r-{node} withheld: {:?} for {whole:?}; {story:?}",
                facts(answer)
            ));
        }
    }
    found
}

/// A node, a tuple, and whether it is put or dropped.
type Write = (usize, String, bool);

#[derive(Debug)]
struct Story {
    nodes: usize,
    links: Vec<(usize, usize, u32)>,
    origins: Vec<usize>,
    liar: usize,
    lie: Lie,
    changes: Vec<Write>,
}

#[derive(Debug)]
enum Lie {
    /// It logs and notes this input or drop, and goes on without it.
    Ignores(String, bool),
    /// It keeps the prefix from a peer, after it has logged that it drops that filter.
    Suppresses(usize),
    /// It keeps the prefix from a peer, and notes no filter.
    Misnotes(usize),
}

struct Played {
    stage: Stage,
    from: Time,
    before: Option<Tuple>,
    /// The routes of the liar's peers when the window opens.
    offers: Vec<Tuple>,
    records: Vec<String>,
    /// What a seal had before each change.
    rows: Vec<Vec<Row>>,
}

fn mistakes(seed: u64) -> Vec<String> {
    let story = Story::random(seed);
    let Played { stage, from, before, offers, records, .. } = story.play(None);
    let after = route(&stage);
    if before == after {
        return Vec::new();
    }
    // Nobody can say what the liar would have passed on, unless it really did.
    let is_shown_by_logs = |route: &Tuple| {
        let path = path_of(&stage, route);
        let beyond = path.iter().position(|&it| it == story.liar).map(|at| &path[at - 1..]);
        beyond.is_none_or(|beyond| {
            let mut offers = offers.iter().map(|it| (it.peer().index(), path_of(&stage, it)));
            offers.contains(&(beyond[0], beyond[1..].to_vec()))
        })
    };
    let needed = records.iter().enumerate().filter(|&(at, _)| {
        let other = route(&story.play(Some(at)).stage);
        other != after && other.iter().all(is_shown_by_logs)
    });
    let needed = needed.map(|(_, id)| id).collect_vec();
    let (node, pattern) = (id(ASKED), stage.pattern(ROUTE));
    let mut why = stage.question(Subject::Burst { node, pattern: pattern.clone() });
    why.scope.from = from;
    let why_not = after.is_none().then(|| stage.question(Subject::WhyNot { node, pattern }));
    let mut found = Vec::new();
    for question in [why].into_iter().chain(why_not) {
        let answer = stage.walk(question).1.answer;
        let mut report = |mistake: String| {
            found.push(format!("{seed} {}: {mistake}; {story:?}", answer.question.verb));
        };
        if !answer.complete {
            report(format!("{:?}", answer.missing));
        }
        let accused = answer.faults.iter().map(|it| &it.node);
        accused.filter(|it| **it != format!("r-{}", story.liar)).for_each(|it| report(it.clone()));
        for cause in needed.iter().filter(|it| !shows(&answer, it)) {
            report(format!("{cause} is left out, with {} faults", answer.faults.len()));
        }
        let is_its_filter =
            |it: &Vertex| it.node == format!("r-{}", story.liar) && it.tuple.starts_with("deny");
        let shows_its_part = answer.names_a_liar() || answer.vertices.iter().any(is_its_filter);
        if !shows_its_part && story.lie_gave(&stage, &after) {
            report("the liar is not named".to_owned());
        }
    }
    found
}

fn shows(answer: &Answer, cause: &String) -> bool {
    answer.root_causes.iter().chain(answer.leads.iter().flatten()).contains(cause)
}

fn route(stage: &Stage) -> Option<Tuple> {
    held(stage, ASKED, ROUTE).pop()
}

fn held(stage: &Stage, node: usize, keys: &str) -> Vec<Tuple> {
    stage.nodes[node].engine.select(&stage.pattern(keys)).into_iter().map(|it| it.1).collect()
}

fn path_of(stage: &Stage, tuple: &Tuple) -> Vec<usize> {
    match stage.cluster.latest_program().values(tuple).pop() {
        Some(Some(Value::Path(path))) => path.iter().map(|it| it.index()).collect(),
        other => panic!("{other:?} is no path"),
    }
}

impl Story {
    fn random(seed: u64) -> Self {
        let rng = &mut rand::rngs::StdRng::seed_from_u64(seed);
        let tree = (1..ROUTERS).map(|node| (rng.random_range(0..node), node)).collect_vec();
        let mut others = (0..ROUTERS).tuple_combinations().collect_vec();
        others.shuffle(rng);
        let ends = tree.into_iter().chain(others.into_iter().take(3)).unique();
        let links = ends.map(|(one, other)| (one, other, rng.random_range(1..10))).collect_vec();
        let liar = rng.random_range(1..ROUTERS);
        let origins =
            [(); 2].map(|()| rng.random_range(1..ROUTERS)).into_iter().unique().collect_vec();
        let both_ways = links.iter().flat_map(|&(one, other, _)| [(one, other), (other, one)]);
        let (own, others): (Vec<_>, Vec<_>) = both_ways.partition(|it| it.0 == liar);
        let peer = own.choose(rng).unwrap().1;
        let lie = match rng.random_range(0..6) {
            0 => Lie::Ignores(format!("deny(r-{peer}, {PREFIX})"), true),
            1 => Lie::Ignores(format!("link(r-{peer}, 99)"), true),
            2 => Lie::Ignores(format!("link(r-{peer}, 1)"), false),
            3 => Lie::Ignores(ORIGIN.to_owned(), !origins.contains(&liar)),
            4 => Lie::Suppresses(peer),
            _ => Lie::Misnotes(peer),
        };
        let correct_origins = origins.iter().copied().filter(|&it| it != liar).collect_vec();
        let change = |_| {
            let &(node, peer) = others.choose(rng).unwrap();
            match (rng.random_range(0..4), correct_origins.choose(rng)) {
                (0, Some(&origin)) => (origin, ORIGIN.to_owned(), false),
                (1, _) => (node, format!("deny(r-{peer}, {PREFIX})"), true),
                (2, _) => (node, format!("link(r-{peer}, 30)"), true),
                _ => (node, format!("link(r-{peer}, 1)"), false),
            }
        };
        let key = |(node, text, _): &Write| (*node, text.split(',').next().map(str::to_owned));
        let changes = (0..4).map(change).unique_by(key).collect();
        // Above 16 nodes, a why-not takes another walk.
        Self { nodes: [ROUTERS, 17][seed as usize % 2], links, origins, liar, lie, changes }
    }

    fn play(&self, left_out: Option<usize>) -> Played {
        let mut stage = Stage::of(self.nodes, STANDARD, &self.links);
        self.origins.iter().for_each(|&node| _ = stage.put(node, ORIGIN));
        stage.wait(1);
        self.tell_lie(&mut stage);
        stage.wait(7);
        let (from, before) = (stage.now, route(&stage));
        let offers = held(&stage, self.liar, "advert(to _)");
        let (rows, records) = self.change(&mut stage, left_out).into_iter().unzip();
        Played { stage, from, before, offers, records, rows }
    }

    fn change(&self, stage: &mut Stage, left_out: Option<usize>) -> Vec<(Vec<Row>, String)> {
        let changes = self.changes.iter().enumerate().filter(|it| Some(it.0) != left_out);
        let write = |(_, (node, text, present)): (_, &Write)| {
            let rows = stage.rows();
            let position =
                if *present { stage.put(*node, text) } else { stage.retract(*node, text) };
            stage.wait(1);
            (rows, format!("r-{node}@{position}"))
        };
        changes.map(write).collect()
    }

    fn tell_lie(&self, stage: &mut Stage) {
        let filter = |peer| format!("deny(r-{peer}, {PREFIX})");
        match &self.lie {
            Lie::Ignores(text, present) => ignore(stage, self.liar, text, *present),
            Lie::Suppresses(peer) => {
                stage.put(self.liar, &filter(peer));
                stage.wait(1);
                ignore(stage, self.liar, &filter(peer), false);
            }
            Lie::Misnotes(peer) => {
                stage.nodes[self.liar].misnotes = Some(|body| {
                    let filters = Stage::new(&[]).tuple(&format!("deny(r-0, {PREFIX})")).table();
                    let book = body.book.iter_mut().map(|it| &mut it.list);
                    for list in body.changes.iter_mut().chain(book) {
                        list.notes.retain(
                            |it| !matches!(&it.what, Note::Input { tuple, .. } if tuple.table() == filters),
                        );
                    }
                });
                stage.put(self.liar, &filter(peer));
            }
        }
    }

    /// Whether the asked node would have ended with another value, had the liar done as its notes say.
    fn lie_gave(&self, told: &Stage, value: &Option<Tuple>) -> bool {
        let mut stage = Stage::of(told.nodes.len(), STANDARD, &self.links);
        self.origins.iter().for_each(|&node| _ = stage.put(node, ORIGIN));
        match &self.lie {
            Lie::Ignores(text, true) => _ = stage.put(self.liar, text),
            Lie::Ignores(text, false) => _ = stage.retract(self.liar, text),
            Lie::Suppresses(_) | Lie::Misnotes(_) => {}
        }
        self.change(&mut stage, None);
        route(&stage) != *value
    }
}

/// Logs an input or its drop, which the notes then have too, and goes on as if it had not.
pub fn ignore(stage: &mut Stage, node: usize, text: &str, present: bool) {
    let tuple = if present { stage.tuple(text) } else { stage.tuple(text).key_only() };
    let event = Event { tuple, present, cause: Cause::Input };
    stage.log(node, Entry::Event { event, note: None });
}
