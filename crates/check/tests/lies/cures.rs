//! A why-not against what would have come of other inputs.

use std::collections::BTreeMap;

use inquest_check::answer::Outcome;
use inquest_check::{Answer, Subject};
use inquest_rules::Cause;
use itertools::Itertools;
use rand_chacha::ChaCha8Rng;

use crate::stage::id;
use crate::stories::{Story, World};

#[test]
fn in_routing_the_causes_are_the_cures() {
    judge_stories(120, |random| World::routing(random, 6));
}

#[test]
fn in_a_large_fleet_the_causes_are_the_cures() {
    judge_stories(12, |random| World::routing(random, 36));
}

#[test]
fn in_an_election_the_causes_are_the_cures() {
    judge_stories(120, |_| World::election());
}

#[test]
fn under_negation_the_causes_are_the_cures() {
    judge_stories(200, |_| World::negation());
}

/// The last change of an input.
struct Input {
    node: usize,
    id: String,
    now: Option<String>,
    before: Option<String>,
}

fn judge_stories(count: u64, world: impl Fn(&mut ChaCha8Rng) -> World) {
    let mut cured = 0;
    for seed in 0..count {
        let story = Story::play(seed, &world);
        let inputs = inputs_of(&story);
        let subjects = story.world.subjects.iter().zip(story.outcome(|_| true));
        for (&(node, key), _) in subjects.filter(|(_, value)| value.is_none()).take(4) {
            let subject = Subject::WhyNot { node: id(node), pattern: story.stage.pattern(key) };
            let mut question = story.stage.question(subject);
            let answer = story.stage.walk(question.clone()).1.answer;
            let context = format!("seed {seed}, r-{node} {key}: {}", describe(&story, &answer));
            let appears = |undone: &[&String]| {
                let state = inputs.iter().filter_map(|it| {
                    let tuple = if undone.contains(&&it.id) { &it.before } else { &it.now };
                    Some((it.node, tuple.clone()?))
                });
                !story.settled(state)[node].select(&story.stage.pattern(key)).is_empty()
            };
            cured += usize::from(judge(&story, &inputs, &answer, appears, &context));

            question.scope.from = story.start;
            let window = story.stage.walk(question).1.answer;
            if window.outcome != Some(Outcome::Happened) {
                assert_eq!(window.root_causes, answer.root_causes, "{context}");
            }
        }
    }
    assert!(cured as u64 > count / 5, "only {cured} questions had a cure");
}

/// Returns whether undoing one change of the story would have been enough.
fn judge(
    story: &Story,
    inputs: &[Input],
    answer: &Answer,
    appears: impl Fn(&[&String]) -> bool,
    context: &str,
) -> bool {
    assert!(answer.is_clean() && !answer.root_causes.is_empty(), "{context}");
    let stands = |id: &String| inputs.iter().any(|input| input.id == *id);
    let named = answer.root_causes.iter().filter(|id| id.contains('@')).collect_vec();
    assert!(named.iter().all(|id| stands(id)), "a cause was undone; {context}");

    let changes = story.changes.iter().map(|change| &change.id);
    let cures = changes.filter(|id| stands(id) && appears(&[id])).collect_vec();
    assert!(cures.iter().all(|cure| named.contains(cure)), "it omits one of {cures:?}; {context}");

    // The first cause is no bystander: with some of the others, it makes the difference.
    if let Some((&first, others)) = named.split_first().filter(|_| !cures.is_empty()) {
        let mut subsets = others.iter().copied().take(8).powerset();
        let decides = |some: Vec<_>| !appears(&some) && appears(&[&some[..], &[first]].concat());
        assert!(subsets.any(decides), "{first} is a bystander; {context}");
    }
    !cures.is_empty()
}

fn inputs_of(story: &Story) -> Vec<Input> {
    let (program, roster) = (story.stage.cluster.latest_program(), story.stage.cluster.roster());
    let mut inputs = BTreeMap::<_, Input>::new();
    for (node, log) in story.stage.nodes.iter().enumerate() {
        for record in &log.records {
            let Some(event) = record.entry.event().filter(|it| it.cause == Cause::Input) else {
                continue;
            };
            let key = (node, event.tuple.key().to_vec());
            let before = inputs.remove(&key).and_then(|input| input.now);
            let now = event.present.then(|| program.show(&event.tuple, roster));
            let id = format!("r-{node}@{}", record.position);
            inputs.insert(key, Input { node, id, now, before });
        }
    }
    inputs.into_values().collect()
}

fn describe(story: &Story, answer: &Answer) -> String {
    let vertex = |id: &String| answer.vertices.iter().find(|vertex| vertex.id == *id).unwrap();
    let causes = answer.root_causes.iter().map(vertex);
    let causes = causes.map(|it| format!("{} {:?} {}", it.id, it.kind, it.tuple)).join(", ");
    let changes = story.changes.iter().map(|it| format!("{} {} {}", it.id, it.present, it.tuple));
    format!("{:?} by {causes}, after {}", answer.outcome, changes.collect_vec().join(", "))
}
