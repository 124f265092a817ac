//! A drawn liar, during drawn changes, in a fleet that is large enough for answers to leave things out.

use inquest_check::answer::{Outcome, Status};
use inquest_check::{Answer, Question, Subject};
use inquest_log::{Batch, Entry, Message};
use inquest_roster::Time;
use inquest_rules::{Cause, STANDARD};
use itertools::{Itertools, iproduct};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bursts::ORIGIN;
use crate::causes::more_seeds;
use crate::stage::{Conduct, PREFIX, ROUTE, Stage, id};

const NODES: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lie {
    Acts(Conduct),
    /// It logs an offer, or a withdrawal, that it was not sent.
    Receives(bool),
    /// It logs and sends one that the rules do not give.
    Sends(bool),
    /// It signs one that it does not log.
    Signs(bool),
    /// It logs batches without their messages.
    Skips,
    /// It logs batches as if they had been empty.
    Empties,
    KeepsOutOfIndex,
}

const LIES: [Lie; 11] = [
    Lie::Acts(Conduct::Deaf),
    Lie::Acts(Conduct::Mute),
    Lie::Receives(true),
    Lie::Receives(false),
    Lie::Sends(true),
    Lie::Sends(false),
    Lie::Signs(true),
    Lie::Signs(false),
    Lie::Skips,
    Lie::Empties,
    Lie::KeepsOutOfIndex,
];

struct Story {
    stage: Stage,
    start: Time,
    /// The longest at the start, from the asked node to the origin.
    path: Vec<usize>,
    /// The liar's place on it.
    hop: usize,
    first_route: String,
    /// The id of a record that is false.
    forged: Option<String>,
}

#[test]
fn no_drawn_liar_frames_a_node_or_gets_a_false_answer_verified() {
    let mut kept_away = 0;
    for seed in more_seeds().unwrap_or(0..2 * LIES.len() as u64) {
        let lie = LIES[seed as usize % LIES.len()];
        let (mut story, honest) = (Story::play(seed, Some(lie)), Story::play(seed, None));
        let (node, due) = (story.path[0], route(&honest.stage, story.path[0]));
        let why_not = |text| Subject::WhyNot { node: id(node), pattern: story.stage.pattern(text) };
        let owed = due.as_deref().filter(|_| due != route(&story.stage, node)).map(why_not);
        let subjects = [
            why_not(&story.first_route),
            Subject::Burst { node: id(node), pattern: story.stage.pattern(ROUTE) },
            Subject::Effects { node: id(0), pattern: Some(story.stage.pattern(ORIGIN)) },
        ];
        for subject in subjects.into_iter().chain(owed.clone()) {
            let mut question = story.stage.question(subject.clone());
            if !matches!(subject, Subject::WhyNot { .. }) {
                question.scope.from = story.start;
            }
            println!("seed {seed}, {lie:?}: {subject:?}");
            let answer = story.judge(&question, seed as usize % NODES);
            if Some(subject) == owed && answer.outcome != Some(Outcome::Happened) {
                assert!(answer.names_a_liar(), "only the lie keeps it away: {answer:#?}");
                kept_away += 1;
            }
        }
    }
    assert!(kept_away > 5, "only {kept_away} routes were kept away");
}

impl Story {
    /// The changes are the same whatever the lie.
    fn play(seed: u64, lie: Option<Lie>) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let near = |node: usize| (random.random_range(node.saturating_sub(5)..node), node);
        let mut pairs = (1..NODES).map(near).collect_vec();
        let more = random.random_range(2..NODES);
        pairs.extend((0..NODES).tuple_combinations::<(_, _)>().choose_multiple(random, more));
        let links = pairs.into_iter().unique().map(|(a, b)| (a, b, 10 * random.random_range(1..6)));
        let mut stage = Stage::of(NODES, STANDARD, &links.collect_vec());
        stage.put(0, ORIGIN);
        stage.wait(7);
        let routes = (0..NODES).filter_map(|node| route(&stage, node));
        let first_route = routes.max_by_key(|it| path_of(it).len()).unwrap();
        let (path, start) = (path_of(&first_route), stage.now);
        let hop = random.random_range(1..path.len() - 1);
        let mut story = Self { stage, start, path, hop, first_route, forged: None };
        let (lies_from, ms) = (random.random_range(0..4), [20, 300, 1_100].choose(random).unwrap());
        for round in 0..random.random_range(7..16) {
            if round < 4 && random.random_bool(0.3) {
                story.change(random);
            }
            if let Some(lie) = lie.filter(|_| round == lies_from) {
                story.begin(lie);
            }
            story.round(lie.filter(|_| round >= lies_from), *ms);
        }
        story.stage.wait(3);
        story
    }

    fn change(&mut self, random: &mut ChaCha8Rng) {
        let (&node, &next) = self.path.iter().tuple_windows().choose(random).unwrap();
        let stage = &mut self.stage;
        match random.random_range(0..6) {
            0 | 1 => _ = stage.retract(0, ORIGIN),
            2 => _ = stage.put(next, &format!("deny(r-{node}, {PREFIX})")),
            3 => _ = stage.put(node, &format!("link(r-{next}, 200)")),
            4 => _ = stage.put(random.random_range(1..NODES), ORIGIN),
            _ => {
                stage.reset(node, next);
                stage.reopen(next, node);
            }
        }
    }

    /// None if a withdrawal has come first, and left nothing to lie about.
    fn begin(&mut self, lie: Lie) -> Option<()> {
        let [below, liar, above] = self.path[self.hop - 1..=self.hop + 1] else { return None };
        let stage = &mut self.stage;
        stage.flush(liar);
        let (peer, from, present) = match lie {
            Lie::Receives(present) => (format!("r-{above}"), self.hop + 1, present),
            Lie::Sends(present) | Lie::Signs(present) => {
                (format!("to r-{below}"), self.hop, present)
            }
            Lie::Acts(conduct) => {
                stage.nodes[liar].conduct = conduct;
                return Some(());
            }
            _ => return Some(()),
        };
        let key = stage.pattern(&format!("advert({peer}, {PREFIX})"));
        let old = stage.nodes[liar].engine.select(&key).first()?.0;
        let path = self.path[from..].iter().map(|it| format!("r-{it}")).join(", ");
        let offer = format!("advert({peer}, {PREFIX}, 101, [{path}])");
        let position = stage.nodes[liar].packer.next_position();
        match stage.event(liar, old).cause {
            Cause::Receive { sent_at } => {
                let tuple = stage.tuple(&offer);
                let tuple = if present { tuple } else { tuple.key_only() };
                stage.receive(liar, &Message { tuple, present, sent_at });
            }
            Cause::Rule { trigger, support, .. } => {
                let support = if present { &support[..] } else { &[] };
                let event = stage.derived(liar, "export", &offer, trigger, support);
                if lie == Lie::Sends(present) {
                    stage.forge(liar, event);
                } else {
                    let (tuple, sent_at) =
                        (event.tuple.mirrored(id(liar)), stage.log(liar, Entry::Flush));
                    stage.nodes[liar].outgoing[below].as_mut()?.1.push(Message {
                        tuple,
                        present,
                        sent_at,
                    });
                }
            }
            other => panic!("{other:?} gave a message"),
        }
        self.forged = Some(format!("r-{liar}@{position}"));
        Some(())
    }

    /// News goes one hop.
    fn round(&mut self, lie: Option<Lie>, ms: u64) {
        let (stage, liar) = (&mut self.stage, self.path[self.hop]);
        let due = (0..NODES).filter(|&node| stage.has_sends_due(node)).collect_vec();
        due.into_iter().for_each(|node| stage.flush(node));
        let is_open = |&(from, to): &(usize, usize)| stage.nodes[from].outgoing[to].is_some();
        let links = iproduct!(0..NODES, 0..NODES).filter(is_open).collect_vec();
        let batches = links.into_iter().map(|(from, to)| (to, stage.batch(from, to))).collect_vec();
        stage.close(ms);
        for (to, batch) in batches {
            match lie.filter(|_| to == liar) {
                Some(Lie::Skips) => stage.admit(to, &batch),
                Some(Lie::Empties) => stage.admit(to, &emptied(batch)),
                Some(Lie::KeepsOutOfIndex) => stage.accept_unindexed(to, &batch),
                _ => stage.accept(to, &batch),
            }
        }
    }

    /// Asks without one log first, so that the whole answer meets whatever that left in the caches.
    fn judge(&mut self, question: &Question, hidden: usize) -> Answer {
        let [partial, whole] = [Some(id(hidden)), None].map(|hidden| {
            self.stage.meddle = Box::new(move |_, request, reply| {
                (Some(request.head.signer) != hidden).then_some(reply)
            });
            self.stage.finish(self.stage.start(question.clone())).1.answer
        });
        let liar = format!("r-{}", self.path[self.hop]);
        for answer in [&partial, &whole] {
            assert!(answer.faults.iter().all(|it| it.node == liar), "{:?}", answer.faults);
            for vertex in answer.vertices.iter().filter(|it| it.status == Status::Verified) {
                assert_ne!(Some(&vertex.id), self.forged.as_ref());
                let is_kept = whole.vertices.iter().any(|it| it.id == vertex.id);
                assert!(is_kept || !whole.complete, "{vertex:?}");
            }
        }
        whole
    }
}

fn emptied(mut batch: Batch) -> Batch {
    batch.messages.clear();
    let span = batch.commitment.body.sent.as_mut().unwrap();
    (span.count, span.hash) = (0, Message::hash_all(&batch.messages));
    batch
}

fn route(stage: &Stage, node: usize) -> Option<String> {
    let held = stage.nodes[node].engine.select(&stage.pattern(ROUTE));
    let (program, roster) = (stage.cluster.latest_program(), stage.cluster.roster());
    held.first().map(|(_, tuple)| program.show(tuple, roster))
}

fn path_of(route: &str) -> Vec<usize> {
    let names = route.split_once('[').unwrap().1.trim_end_matches("])").split(", ");
    names.map(|name| name["r-".len()..].parse().unwrap()).collect()
}
