//! Saved answers and evidence, intact and altered.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use inquest_check::{
    Answer, CHECKER, Content, Match, Subject, Verdict, check_file, save_answer, save_evidence,
};
use inquest_roster::Hash;
use serde_json::{Value, json};

use crate::stage::{PREFIX, ROUTE, Stage, id, key, operator};

const LINKS: [(usize, usize, u32); 3] = [(0, 1, 1), (1, 2, 9), (1, 3, 1)];

struct Files {
    stage: Stage,
    /// It has vertices, a gap and a fault.
    answer: String,
    evidence: String,
    /// About another question.
    other: String,
}

impl Files {
    /// `r-1` leaves out an offer from `r-0`, and nobody serves the log of `r-2`.
    fn new() -> Self {
        Self::on(Stage::new(&LINKS))
    }

    fn on(mut stage: Stage) -> Self {
        stage.put(0, &format!("originate({PREFIX})"));
        let better = stage.tell(0, 1);
        stage.admit(1, &better);
        stage.close(1_000);
        stage.put(2, &format!("originate({PREFIX})"));
        stage.wait(1);
        stage.meddle =
            Box::new(|_, request, reply| (request.head.signer != id(2)).then_some(reply));
        let save = |node| {
            let subject =
                Subject::Why { node: id(node), pattern: stage.pattern(ROUTE), change: None };
            let (walk, verdict) = stage.walk(stage.question(subject));
            (
                save_answer(&verdict.answer, &walk.proof(), stage.cluster.rosters(), &operator()),
                verdict.evidence,
            )
        };
        let ((answer, evidence), (other, _)) = (save(3), save(0));
        let evidence = save_evidence(&evidence[0], &stage.cluster).unwrap();
        Self { stage, answer, evidence, other }
    }

    fn reason(&self, text: &str) -> String {
        check_file(text.as_bytes(), &self.stage.cluster).unwrap_err().to_string()
    }

    fn reason_after(&self, text: &str, alter: impl FnOnce(&mut Value)) -> String {
        let mut file: Value = serde_json::from_str(text).unwrap();
        alter(&mut file);
        self.reason(&file.to_string())
    }
}

#[test]
fn intact_files_check_under_a_later_roster_too() {
    let Files { mut stage, answer, evidence, .. } = Files::new();
    for is_rotated in [false, true] {
        let [answer, evidence] =
            [&answer, &evidence].map(|text| check_file(text.as_bytes(), &stage.cluster).unwrap());
        assert_eq!([answer.matches, evidence.matches], [Match::Exact; 2]);
        let Content::Answer { answer, .. } = answer.content else { panic!() };
        assert!(!answer.complete && answer.names_a_liar() && answer.vertices.len() > 3);
        let Content::Evidence { is_under_former_key, .. } = evidence.content else { panic!() };
        assert_eq!(is_under_former_key, is_rotated);
        stage.amend(|roster| roster.nodes[1].key = key(50).public());
    }
}

#[test]
fn files_check_under_an_earlier_roster_but_not_under_a_fork() {
    let mut stage = Stage::new(&LINKS);
    let first = stage.cluster.clone();
    stage.amend(|roster| roster.nodes[1].key = key(50).public());
    stage.nodes[1].signer.key = key(50);
    stage.nodes.iter_mut().for_each(|node| node.signer.follow(stage.cluster.rosters()));
    let mut files = Files::on(stage);
    files.stage.cluster = first;
    for text in [&files.answer, &files.evidence] {
        let checked = check_file(text.as_bytes(), &files.stage.cluster).unwrap();
        assert_eq!(checked.rosters.latest().version, 1);
        let without = files.reason_after(text, |file| file["rosters"] = Value::Null);
        assert!(without.contains("roster version 1, which") && !without.contains("forged"));
        let unsigned = files.reason_after(text, |file| {
            let mut bytes = BASE64.decode(file["rosters"].as_str().unwrap()).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            file["rosters"] = json!(BASE64.encode(bytes));
        });
        assert!(unsigned.ends_with("is not signed by the cluster's root key"), "{unsigned}");
    }
    files.stage.amend(|roster| roster.nodes[1].key = key(51).public());
    for text in [&files.answer, &files.evidence] {
        assert!(files.reason(text).contains("roster version 1 differs"));
    }
}

/// The file as a version of inquest would have saved it that wrote `new` in place of `old`.
pub fn resaved(text: &str, old: &str, new: &str) -> String {
    assert!(text.contains(old), "{old}");
    let text = text.replace(old, new);
    let (body, last) = text.rsplit_once(',').unwrap();
    let hash = Hash::of("saved file", body.as_bytes());
    match last.starts_with(r#""checksum""#) {
        true => format!(r#"{body},"checksum":"{hash}"}}"#),
        false => {
            format!(
                r#"{body},"signature":"{}"}}"#,
                hex::encode(operator().sign(&hash.0).as_bytes())
            )
        }
    }
}

#[test]
fn other_wording_opens_only_under_its_savers_signature() {
    let files = Files::new();
    for (text, old, reason) in [
        (&files.answer, r#""summary":""#, "a fault was removed or changed"),
        (&files.answer, r#""reason":""#, "a vertex was changed"),
        (&files.evidence, r#""summary":""#, "its fault is not the one that is proven"),
    ] {
        let new = format!(r#""dropped":1,{old}sadly, "#);
        let checked =
            check_file(resaved(text, old, &new).as_bytes(), &files.stage.cluster).unwrap();
        assert_eq!(checked.matches, Match::Reworded);
        assert_eq!(
            checked.is_confirmed(),
            *text == files.evidence,
            "`show` prints an answer's words"
        );
        assert!(!format!("{:?}", checked.content).contains("sadly"));
        assert!(files.reason(&text.replace(old, &new)).ends_with(reason));
    }
    for text in [&files.answer, &files.evidence] {
        let added = text.replacen('{', r#"{"cleared":true,"#, 1);
        assert!(files.reason(&added).starts_with("the file was changed after"));
        let indented = text.replace(r#"":"#, "\": \r\n  ").replace("r-1", r"r\u002d1");
        let sorted = serde_json::from_str::<Value>(text).unwrap().to_string();
        for text in [indented, sorted] {
            assert!(check_file(text.as_bytes(), &files.stage.cluster).is_ok());
        }
    }
}

#[test]
fn another_checkers_verdict_is_never_taken_on_its_word() {
    let files = Files::on(Stage::new_in(inquest_roster::Format::Fourth, &LINKS));
    let checker = |number| format!(r#""checker":{number}"#);
    let by = |number, text: &str| resaved(text, &checker(CHECKER), &checker(number));
    let check = |text: String| check_file(text.as_bytes(), &files.stage.cluster).unwrap();
    let lenient = files.answer.replace(r#""status":"faulty""#, r#""status":"verified""#);

    let revised = check(by(CHECKER - 1, &lenient));
    assert_eq!(revised.matches, Match::Revised("vertices"));
    assert!(format!("{:?}", revised.content).contains("Faulty"));
    let backdated = lenient.replace(&checker(CHECKER), &checker(CHECKER - 1));
    for text in [backdated, by(CHECKER, &lenient)] {
        assert!(files.reason(&text).ends_with("a vertex was changed"));
    }
    assert!(files.reason(&by(CHECKER + 1, &lenient)).contains("upgrade inquest"));
    for number in [CHECKER - 1, CHECKER + 1] {
        assert_eq!(check(by(number, &files.answer)).matches, Match::Exact);
    }
}

#[test]
fn an_answer_cannot_claim_a_checker_that_does_not_read_its_roster() {
    let files = Files::new();
    let mut answer: Answer = serde_json::from_str(&files.other).unwrap();
    let subject = Subject::Why { node: id(0), pattern: files.stage.pattern(ROUTE), change: None };
    let proof = files.stage.walk(files.stage.question(subject)).0.proof();
    answer.vertices.reverse();
    answer.digest = answer.digest().to_string();
    let text = save_answer(&answer, &proof, files.stage.cluster.rosters(), &operator());
    for older in 1..=5 {
        let text =
            resaved(&text, &format!(r#""checker":{CHECKER}"#), &format!(r#""checker":{older}"#));
        assert!(files.reason(&text).ends_with("a vertex was changed"));
    }
}

#[test]
fn a_file_that_claims_to_be_from_release_1_cannot_name_another_cause() {
    let stage = crate::older::converged(&[(0, 1, 1)]);
    let subject = Subject::Why { node: id(1), pattern: stage.pattern(ROUTE), change: None };
    let (walk, Verdict { answer, .. }) = stage.walk(stage.question(subject));
    let link = answer.vertices.iter().find(|vertex| vertex.tuple.starts_with("link")).unwrap();
    let framed = Answer { root_causes: vec![link.id.clone()], ..answer.clone() };
    let text = save_answer(&framed, &walk.proof(), stage.cluster.rosters(), &operator());
    let text = resaved(&text, &format!(r#""checker":{CHECKER}"#), r#""checker":1"#);
    let checked = check_file(text.as_bytes(), &stage.cluster).unwrap();
    assert_eq!(checked.matches, Match::Revised("summary"));
}

#[test]
fn an_empty_cut_unsigned_or_spliced_file_has_its_own_reason() {
    let files = Files::new();
    assert_eq!(files.reason(" \n"), "the file is empty");
    for text in [&files.answer, &files.evidence] {
        for length in [1, text.len() / 2, text.len() - 1] {
            assert_eq!(files.reason(&text[..length]), "the file is cut short");
        }
    }
    let other: Value = serde_json::from_str(&files.other).unwrap();
    let after = |field: &str, value: &Value| {
        files.reason_after(&files.answer, |file| file[field] = value.clone())
    };
    assert_eq!(after("signature", &Value::Null), "the answer is not signed");
    assert!(after("proof", &Value::Null).starts_with("the answer has no proof"));
    assert_eq!(after("proof", &json!("AAAA")), "the proof in the file is damaged");
    assert!(after("proof", &other["proof"]).ends_with("the proof is for another question"));
    assert!(after("signature", &other["signature"]).starts_with("the file was changed after"));
}

#[test]
fn a_vertex_gap_or_fault_cannot_be_quietly_removed() {
    let files = Files::new();
    for (list, reason) in [
        ("vertices", "a vertex was removed or added"),
        ("missing", "a gap was removed or changed"),
        ("faults", "a fault was removed or changed"),
    ] {
        let remove = |file: &mut Value| assert!(file[list].as_array_mut().unwrap().pop().is_some());
        assert!(files.reason_after(&files.answer, remove).ends_with(reason), "{list}");
    }
    let recolour = |file: &mut Value| file["vertices"][0]["status"] = json!("faulty");
    assert!(files.reason_after(&files.answer, recolour).ends_with("a vertex was changed"));
    let complete = |file: &mut Value| file["complete"] = json!(true);
    assert!(files.reason_after(&files.answer, complete).ends_with("its summary was changed"));
}

#[test]
fn not_even_the_asker_can_sign_a_fault_away_and_no_node_can_sign_at_all() {
    let Files { stage, .. } = Files::new();
    let subject = Subject::Why { node: id(3), pattern: stage.pattern(ROUTE), change: None };
    let (walk, verdict) = stage.walk(stage.question(subject));
    let reason = |answer: &Answer, key| {
        let text = save_answer(answer, &walk.proof(), stage.cluster.rosters(), &key);
        check_file(text.as_bytes(), &stage.cluster).unwrap_err().to_string()
    };
    let cleared = Answer { faults: Vec::new(), ..verdict.answer.clone() };
    assert!(reason(&cleared, operator()).ends_with("a fault was removed or changed"));
    assert!(reason(&verdict.answer, key(1)).ends_with("not signed by an operator in the roster"));
}

#[test]
fn true_evidence_does_not_carry_an_answer() {
    let files = Files::new();
    let answer = serde_json::from_str::<Answer>(&files.other).unwrap();
    let fields = serde_json::to_string(&answer).unwrap().strip_suffix('}').unwrap().to_owned();
    let mixed = resaved(&files.evidence, r#"{"version":1"#, &fields);
    assert_eq!(serde_json::from_str::<Answer>(&mixed).unwrap(), answer);
    assert!(files.reason(&mixed).contains("both an answer and evidence"));
}

#[test]
fn evidence_cannot_be_turned_on_another_node() {
    let files = Files::new();
    let reason = files.reason_after(&files.evidence, |file| file["fault"]["node"] = json!("r-0"));
    assert!(reason.ends_with("its fault is not the one that is proven"));
}

#[test]
fn no_changed_byte_of_an_answer_passes() {
    let files = Files::new();
    for place in (0..files.answer.len()).step_by(files.answer.len() / 400) {
        let mut bytes = files.answer.clone().into_bytes();
        bytes[place] ^= 1;
        assert!(check_file(&bytes, &files.stage.cluster).is_err(), "byte {place}");
    }
}
