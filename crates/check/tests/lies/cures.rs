//! A why-not against what would have come of other inputs.

mod fleets;
mod known_issues;

use std::collections::BTreeMap;

use inquest_check::answer::{Outcome, Vertex};
use inquest_check::{Answer, Subject};
use inquest_rules::{Cause, Kind};
use itertools::Itertools;
use rand_chacha::ChaCha8Rng;

use crate::cores::on_all_cores;
use crate::stage::{PREFIX, id};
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

#[test]
fn in_a_pipeline_the_causes_are_the_cures() {
    judge_stories(100, |_| World::pipeline());
}

#[test]
fn under_counts_the_causes_are_the_cures() {
    judge_stories(100, |_| World::quorum());
}

#[test]
fn under_generated_rules_the_causes_are_the_cures() {
    judge_stories(150, World::generated);
}

#[test]
fn under_recursion_the_causes_are_the_cures() {
    judge_stories(60, |_| World::widest("shut"));
}

#[test]
fn under_recursion_through_a_negation_the_causes_are_the_cures() {
    judge_stories(60, |_| World::widest("closed"));
}

#[test]
fn of_a_lost_selection_among_routes_each_cause_matters() {
    let (mut judged, mut wrong) = (0, Vec::new());
    for seed in (0..60).chain([374]) {
        let story = Story::play(seed, |random| World::routing(random, 6));
        let inputs = inputs_of(&story);
        for (node, hop) in (0..6).cartesian_product(0..6).filter(|(node, hop)| node != hop) {
            let asked = &format!("route({PREFIX}, r-{hop})");
            let answer = story.stage.why_not(node, asked);
            if answer.outcome == Some(Outcome::LostSelection) {
                let case = Case { story: &story, inputs: &inputs, node, asked, stands: false };
                judged += 1;
                if let Err(flaw) = case.judge_selection(&answer) {
                    let answer = describe(&story, &answer);
                    wrong.push(format!(
                        "seed {seed}, r-{node} {asked}: {flaw}; {answer} || {story}"
                    ));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{} wrong answers of {judged}:\n{}", wrong.len(), wrong.join("\n"));
    assert!(judged > 60, "only {judged} questions");
}

/// The last change of an input.
struct Input {
    node: usize,
    id: String,
    now: Option<String>,
    before: Option<String>,
    /// What else it has been.
    earlier: Vec<Option<String>>,
}

/// An input is set to a tuple, or taken back.
#[derive(Clone)]
struct Edit {
    node: usize,
    key: String,
    to: Option<String>,
}

/// A why-not, or one with `--gone` if the tuple stands.
struct Case<'a> {
    story: &'a Story,
    inputs: &'a [Input],
    node: usize,
    asked: &'a str,
    stands: bool,
}

fn judge_stories(count: u64, world: impl Fn(&mut ChaCha8Rng) -> World + Sync) {
    let verdicts = on_all_cores(&Vec::from_iter(0..count), |&seed| {
        let story = Story::play(seed, &world);
        let inputs = inputs_of(&story);
        let values = story.outcome(|_| false).into_iter().zip(story.outcome(|_| true));
        let subjects = story.world.subjects.iter().zip(values).collect_vec();
        let (absent, standing): (Vec<_>, Vec<_>) = subjects.iter().partition(|it| it.1.1.is_none());
        let changed = standing.iter().filter(|(_, (first, last))| first != last).take(2);
        let mut questions = Vec::new();
        questions.extend(absent.iter().take(4).map(|&&(&(node, key), _)| (node, key, false)));
        questions.extend(standing.iter().take(4).map(|&&(&(node, key), _)| (node, key, true)));
        for &&(&(node, key), (ref first, ref last)) in changed {
            let values = [(first, false), (last, true)].into_iter();
            let values = values.filter_map(|(it, stands)| Some((node, it.as_deref()?, stands)));
            questions.extend(values.filter(|it| it.1 != key));
        }
        let judge = |(node, asked, stands)| {
            let case = Case { story: &story, inputs: &inputs, node, asked, stands };
            case.judge().map_err(|flaw| format!("seed {seed}, r-{node} {asked}: {flaw}"))
        };
        questions.into_iter().map(judge).collect_vec()
    });
    let (have_cures, wrong): (Vec<_>, Vec<_>) = verdicts.into_iter().flatten().partition_result();
    let cured: u64 = have_cures.into_iter().map(u64::from).sum();
    assert!(wrong.is_empty(), "{} wrong answers:\n{}", wrong.len(), wrong.join("\n"));
    assert!(cured > count / 5, "only {cured} questions had a cure");
}

impl Case<'_> {
    /// Returns whether undoing one change of the story would have been enough.
    fn judge(&self) -> Result<bool, String> {
        let Self { story, node, stands, .. } = *self;
        let (node, pattern) = (id(node), story.stage.pattern(self.asked));
        let mut question = story.stage.question(match stands {
            true => Subject::WhyStill { node, pattern },
            false => Subject::WhyNot { node, pattern },
        });
        let answer = story.stage.walk(question.clone()).1.answer;
        question.scope.from = story.start;
        let window = story.stage.walk(question).1.answer;
        let is_alike =
            window.outcome == Some(Outcome::Happened) || window.root_causes == answer.root_causes;
        let has_cure = is_alike.then(|| self.judge_causes(&answer));
        let has_cure = has_cure.unwrap_or(Err("a window has other causes".to_owned()));
        has_cure.map_err(|flaw| format!("{flaw}; {}", describe(story, &answer)))
    }

    fn judge_causes(&self, answer: &Answer) -> Result<bool, String> {
        let named = &answer.root_causes;
        let input = |id: &String| self.inputs.iter().find(|input| input.id == *id);
        let program = self.story.stage.cluster.latest_program();
        let is_tried = program.needs_trials(self.story.stage.pattern(self.asked).table());
        let is_change = |id: &String| self.story.changes.iter().any(|change| change.id == *id);
        let changes = self.inputs.iter().filter(|input| is_tried || is_change(&input.id));
        let cures = changes.filter(|it| self.is_cured_by(&[&self.edit(it, &it.before)]));
        let cures = cures.map(|it| &it.id).collect_vec();
        if !answer.is_clean() || named.is_empty() {
            return Err("it is not clean, or has no cause".to_owned());
        } else if let Some(id) = named.iter().find(|id| id.contains('@') && input(id).is_none()) {
            return Err(format!("{id} was undone"));
        } else if let Some(cure) = cures.iter().find(|cure| !named.contains(cure)) {
            return Err(format!("it omits {cure}"));
        } else if cures.is_empty() && !(is_tried && !self.stands && self.has_cure_of_two()) {
            return Ok(false);
        }
        let edits = named.iter().map(|id| match input(id) {
            Some(input) => self.other_values(input),
            None => self.inventions(answer.vertices.iter().find(|it| it.id == *id).unwrap()),
        });
        let edits = edits.collect_vec();
        let is_enough = |at: usize| edits[at].iter().any(|edit| self.is_cured_by(&[edit]));
        if is_tried && !cures.is_empty() && !is_enough(0) {
            return Err(format!("{} comes first and is no cure", named[0]));
        }
        // Each cause makes the difference with some of the others. Of routes, the first does. What
        // holds a tuple up is a cause although something else would take its place.
        let judged = if is_tried && !cures.is_empty() { named.len() } else { 1 };
        for at in (0..judged).filter(|_| !self.stands) {
            let others = (0..named.len()).filter(|&other| other != at).flat_map(|it| &edits[it]);
            let decides = |some: Vec<&Edit>| {
                let with = |edit| self.is_cured_by(&[&some[..], &[edit]].concat());
                edits[at].iter().any(with) && !self.is_cured_by(&some)
            };
            if !(0..4).flat_map(|size| others.clone().combinations(size)).any(decides) {
                return Err(format!("{} is a bystander", named[at]));
            }
        }
        // Where undoing is enough, the first change that is named takes no other value to matter.
        let undone = named.iter().filter_map(input).map(|it| self.edit(it, &it.before));
        let undone = undone.collect_vec();
        if let Some((first, others)) = undone.split_first().filter(|_| !cures.is_empty()) {
            let decides = |some: Vec<&Edit>| {
                !self.is_cured_by(&some) && self.is_cured_by(&[&some[..], &[first]].concat())
            };
            if !self.stands && !others.iter().take(8).powerset().any(decides) {
                return Err("undoing the first change that is named makes no difference".to_owned());
            }
        }
        Ok(!cures.is_empty())
    }

    /// If taking one input away or back is a cure, each cause is one with some value, or is half of one.
    fn judge_selection(&self, answer: &Answer) -> Result<(), String> {
        let is_named = |input: &&Input| answer.root_causes.contains(&input.id);
        let is_undone = |input: &&Input| self.is_cured_by(&[&self.edit(input, &input.before)]);
        let is_change = |input: &&Input| self.story.changes.iter().any(|it| it.id == input.id);
        let cures = self.inputs.iter().filter(is_undone).collect_vec();
        let named = self.inputs.iter().filter(is_named).flat_map(|it| self.other_values(it));
        let partners = named.filter(|edit| !self.is_cured_by(&[edit])).collect_vec();
        let is_bystander = |input: &&Input| {
            !self.other_values(input).iter().any(|edit| {
                let is_other = |it: &&Edit| (it.node, &it.key) != (edit.node, &edit.key);
                let mut partners = partners.iter().filter(is_other);
                self.is_cured_by(&[edit]) || partners.any(|it| self.is_cured_by(&[edit, it]))
            })
        };
        if !answer.is_clean() {
            return Err("it is not clean".to_owned());
        } else if let Some(cure) = cures.iter().find(|it| is_change(it) && !is_named(it)) {
            return Err(format!("it omits {}", cure.id));
        }
        match self.inputs.iter().filter(is_named).find(is_bystander) {
            Some(input) if !cures.is_empty() => Err(format!("{} is a bystander", input.id)),
            _ => Ok(()),
        }
    }

    fn has_cure_of_two(&self) -> bool {
        let changes = self.story.changes.iter().map(|change| &change.id).collect_vec();
        let inputs = self.inputs.iter().filter(|input| changes.contains(&&input.id));
        let edits = inputs.map(|input| self.edit(input, &input.before)).collect_vec();
        edits.iter().tuple_combinations().any(|(one, other)| self.is_cured_by(&[one, other]))
    }

    fn is_cured_by(&self, edits: &[&Edit]) -> bool {
        let standing = self.inputs.iter().map(|input| self.edit(input, &input.now));
        let state = standing.chain(edits.iter().copied().cloned());
        let state: BTreeMap<_, _> = state.map(|it| ((it.node, it.key), it.to)).collect();
        let given = state.into_iter().filter_map(|((node, _), tuple)| Some((node, tuple?)));
        let asked = self.story.stage.pattern(self.asked);
        self.story.settled(given)[self.node].select(&asked).is_empty() == self.stands
    }

    fn edit(&self, input: &Input, to: &Option<String>) -> Edit {
        let tuple = input.now.as_ref().or(input.before.as_ref()).unwrap();
        Edit { node: input.node, key: self.key_of(tuple), to: to.clone() }
    }

    fn key_of(&self, tuple: &str) -> String {
        format!("{:?}", self.story.stage.tuple(tuple).key())
    }

    /// What an input has been, and what it would be with a very low or a very high number.
    fn other_values(&self, input: &Input) -> Vec<Edit> {
        let tuple = input.now.as_ref().or(input.before.as_ref()).unwrap();
        let has_value = !self.story.stage.tuple(tuple).value().is_empty();
        let key = tuple.rsplit_once(',').filter(|_| has_value);
        let extremes = key.into_iter().flat_map(|(key, _)| with_extremes(key)).map(Some);
        let values = input.earlier.iter().cloned().chain(extremes).unique();
        values.filter(|it| *it != input.now).map(|to| self.edit(input, &to)).collect()
    }

    /// The inputs that would end an absence.
    fn inventions(&self, absence: &Vertex) -> Vec<Edit> {
        let cluster = &self.story.stage.cluster;
        let (program, node) = (cluster.latest_program(), absence.node[2..].parse().unwrap());
        let key = absence.tuple.trim_end_matches([')', '_', ' ', ',']);
        let is_input = |text: &String| {
            let tuple = program.parse_tuple(text, cluster.roster()).ok();
            let tuple = tuple.filter(|it| program.validate(it, true).is_ok());
            tuple.is_some_and(|it| program.table(it.table()).unwrap().kind == Kind::Input)
        };
        let tuples = with_extremes(key).into_iter().chain([absence.tuple.clone()]);
        tuples
            .filter(is_input)
            .map(|it| Edit { node, key: self.key_of(&it), to: Some(it) })
            .collect()
    }
}

fn with_extremes(key: &str) -> [String; 2] {
    [0, 1 << 20].map(|number| format!("{key}, {number})"))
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
            let (before, mut earlier) =
                inputs.remove(&key).map(|input| (input.now, input.earlier)).unwrap_or_default();
            earlier.insert(0, before.clone());
            let now = event.present.then(|| program.show(&event.tuple, roster));
            let id = format!("r-{node}@{}", record.position);
            inputs.insert(key, Input { node, id, now, before, earlier });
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
