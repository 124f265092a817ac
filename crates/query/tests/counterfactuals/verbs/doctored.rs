//! The judge must reject a right answer once it is spoiled.

use inquest_check::Answer;
use inquest_check::answer::{Kind, Vertex};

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

/// The mistake in the spoiled answer to a story's first question. `spoil` also gets that to its last.
fn mistake(story: &[&str], spoil: impl Fn(&Played, &mut Answer, Answer)) -> Option<&'static str> {
    let case = Case::parse(&(RULES.to_owned() + &story.join("\n")));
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
