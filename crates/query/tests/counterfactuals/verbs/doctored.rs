//! The judge must reject a right answer once it is spoiled.

use inquest_check::Answer;
use inquest_check::answer::{Kind, Outcome, Vertex};

use super::absence::UNSEARCHED_NODES;
use super::judge;
use crate::case::Case;
use crate::play::Played;

const RULES: &str = "input link0(peer: node -> n: int).
input flag1(item: text).
input flag2(item: text).
input flag3(item: text).
derived fact4(item: text).
message news5(peer: node, item: text).
rule r6: fact4(K) :- flag1(K), flag2(K).
rule r7: fact4(K) :- flag1(K), flag3(K).
rule r8: news5(Q, K) :- flag1(K), link0(Q, _).
nodes 2
";

/// By either rule, one change is enough to keep `ready` away. Its time runs out at the last tick.
const DEADLINE: &str = "input clock(-> now: int).
input due(item: text -> until: int).
input held(item: text).
input barred(item: text).
input other(item: text).
derived ready(item: text).
rule usual: ready(K) :- due(K, Until), clock(Now), Now <= Until, not held(K).
nodes 1
put r-0 other(a)
put r-0 held(a)
put r-0 due(a, 3)
put r-0 clock(1)
wait 1000
put r-0 clock(2)
wait 1000
put r-0 clock(3)
wait 1000
put r-0 clock(4)
wait 1000
drop r-0 held(a)
why-not r-0 ready(a)
";

/// The mistake in the spoiled answer to a story's first question. `spoil` also gets that to its last.
fn mistake(story: &[&str], spoil: impl Fn(&Played, &mut Answer, Answer)) -> Option<&'static str> {
    mistake_in(&(RULES.to_owned() + &story.join("\n")), spoil)
}

fn mistake_in(case: &str, spoil: impl Fn(&Played, &mut Answer, Answer)) -> Option<&'static str> {
    let case = Case::parse(case);
    let (played, question) = (Played::new(&case).unwrap(), &case.questions[0]);
    let mut answer = played.ask(question);
    assert_eq!(judge(&played, question, &answer).err().map(|it| it.kind), None);
    spoil(&played, &mut answer, played.ask(case.questions.last().unwrap()));
    judge(&played, question, &answer).err().map(|it| it.kind)
}

#[test]
fn a_stand_in_does_not_replace_an_early_cause_that_is_still_needed() {
    let (early, late) =
        (["from", "put r-0 flag1(a)", "put r-0 flag2(a)"], ["wait 1000", "put r-0 flag3(a)"]);
    let story = [&early[..], &late, &["why r-0 fact4(a) --from"]].concat();
    let found = mistake(&story, |played, answer, _| {
        let id = played.past.changes[2].id.clone();
        let early = answer.vertices.iter().find(|it| it.id == answer.root_causes[0]).unwrap();
        answer.vertices.push(Vertex { id: id.clone(), tuple: "flag3(a)".into(), ..early.clone() });
        answer.root_causes = vec![id];
    });
    assert_eq!(found, Some("omits a change that the new value needs"));
}

#[test]
fn what_began_a_spell_before_an_instant_must_be_shown() {
    let story = [
        "put r-0 flag1(a)",
        "wait 9000",
        "put r-0 flag2(a)",
        "wait 0",
        "drop r-0 flag2(a)",
        "why r-0 fact4(a)",
    ];
    let found = mistake(&story, |played, answer, _| {
        answer.vertices.retain(|it| it.id != played.past.changes[1].id);
    });
    assert_eq!(found, Some("omits what began a spell"));
}

#[test]
fn a_receive_can_be_a_bystander() {
    let changes = ["put r-0 link0(r-1, 1)", "wait 0", "put r-0 flag1(a)", "put r-0 flag1(b)"];
    let story = [&changes[..], &["effects r-0 flag1(a)", "effects r-0 flag1(b)"]].concat();
    let found = mistake(&story, |_, answer, other| {
        answer.vertices.extend(other.vertices.into_iter().filter(|it| it.kind == Kind::Receive));
    });
    assert_eq!(found, Some("names what no rule links to the change"));
}

/// Makes the change with this number the only root cause.
fn blame(played: &Played, answer: &mut Answer, change: usize, tuple: &str) {
    let own = answer.vertices.iter().find(|it| it.id == answer.root_causes[0]).unwrap();
    let id = played.past.changes[change].id.clone();
    answer.vertices.insert(0, Vertex { id: id.clone(), tuple: tuple.into(), ..own.clone() });
    answer.root_causes = vec![id];
}

#[test]
fn no_bystander_stands_for_the_clock() {
    let found = mistake_in(DEADLINE, |played, answer, _| blame(played, answer, 0, "other(a)"));
    assert_eq!(found, Some("omits a change that alone keeps it away"));
}

#[test]
fn a_deadline_is_not_taken_on_the_word_of_the_answer() {
    let at = |change: usize, later_ms: u64| {
        mistake_in(DEADLINE, |played, answer, _| {
            let time = played.past.changes[change].time.plus_ms(later_ms);
            let notes = answer.vertices.iter_mut().filter_map(|it| it.note.as_mut());
            let mut notes = notes.filter(|it| it.contains("its time ran out"));
            *notes.next().unwrap() = format!("its time ran out at {time}");
        })
    };
    assert_eq!(at(6, 0), None);
    assert_eq!(at(6, 1), Some("has a deadline at which no clock ticked"));
    assert_eq!(at(5, 0), Some("names what no longer stands"));
}

#[test]
fn one_cause_of_a_missed_deadline_does_not_stand_for_another() {
    let second = "rule spare: ready(K) :- due(K, Until), clock(Now), Now <= Until, not barred(K).";
    let case = DEADLINE.replace("nodes 1", &format!("{second}\nnodes 1\nput r-0 barred(a)"));
    let found = mistake_in(&case, |_, answer, _| answer.root_causes.truncate(1));
    assert_eq!(found, Some("omits what alone was in the way at the deadline"));
}

/// The new value needs both drops. The second came a tick after the key's last record, unless that is left out.
#[test]
fn only_a_change_after_the_burst_may_be_a_mere_vertex() {
    let case = include_str!("../examples/a_change_a_tick_after_the_burst_is_only_a_vertex.case");
    let hidden = mistake_in(case, |played, answer, _| {
        answer.vertices.retain(|it| it.id != played.past.changes[4].id);
    });
    assert_eq!(hidden, Some("omits what kept the new value"));
    let swapped = mistake_in(case, |played, answer, _| {
        answer.root_causes = vec![played.past.changes[4].id.clone()];
    });
    assert_eq!(swapped, Some("omits a change that the new value needs"));

    let story = ["from", "put r-0 flag1(a)", "tick r-0", "tick r-0", "put r-0 flag2(a)"];
    for demoted in 0..2 {
        let story = [&story[..], &["why r-0 fact4(a) --from"]].concat();
        let found = mistake(&story, |played, answer, _| {
            answer.root_causes.retain(|it| *it != played.past.changes[demoted].id);
        });
        assert_eq!(found, Some("omits a change that the new value needs"));
    }
}

#[test]
fn a_choice_that_was_not_made_in_time_must_have_been_allowed_until_its_deadline() {
    let case = include_str!("../examples/a_choice_was_allowed_until_its_deadline.case");
    let found = mistake_in(case, |played, answer, _| {
        let note = format!("its time ran out at {}", played.past.changes[4].time);
        answer.vertices.iter_mut().find(|it| it.id == answer.root_causes[0]).unwrap().note =
            Some(note);
    });
    assert_eq!(found, Some("has an outcome that does not fit its first cause"));
}

#[test]
fn an_input_is_not_originated_only_where_a_limit_says_what_was_not_searched() {
    let with = |idle: &str, limit: Option<&str>| {
        mistake(&[idle, "put r-0 flag2(a)", "why-not r-0 fact4(a)"], |_, answer, _| {
            answer.outcome = Some(Outcome::NotOriginated);
            answer.limits = Vec::from_iter(limit.map(str::to_owned));
        })
    };
    let misfit = Some("has an outcome that does not fit its first cause");
    assert_eq!(with("idle 16", Some(UNSEARCHED_NODES)), None);
    assert_eq!(with("idle 16", None), misfit);
    assert_eq!(with("idle 16", Some("its trials ran out of work")), misfit);
    assert_eq!(with("idle 0", Some(UNSEARCHED_NODES)), misfit);
}
