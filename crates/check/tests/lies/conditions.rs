//! One lie for each condition of "verified". tools/switch-off-checks.py relies on these names.

use inquest_check::answer::{Kind, Status};
use inquest_check::{Row, Seal, Subject};
use inquest_log::{Entry, Message};
use inquest_rules::{Cause, Event};

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

const LINE: [(usize, usize, u32); 2] = [(0, 1, 1), (1, 2, 1)];

#[test]
fn a_true_story_is_verified_down_to_its_input() {
    let answer = Stage::converged(&LINE).why(2, ROUTE);
    assert!(answer.is_clean(), "{answer:#?}");
    assert_eq!(answer.root_causes, [answer.vertices.last().unwrap().id.clone()]);
    assert_eq!(answer.vertices.last().unwrap().tuple, format!("originate({PREFIX})"));
}

#[test]
fn sealed_needs_the_notaries() {
    let stage = Stage::converged(&LINE);
    let (rosters, rows) = (stage.cluster.rosters(), || [Row::new(stage.head(1), Vec::new())]);
    let signers = || stage.nodes.iter().map(|node| &node.signer);
    assert!(
        Seal::signed_by(signers().take(2), rosters, 1, stage.now, rows()).certify(rosters).is_err()
    );

    let mut seal = Seal::signed_by(signers(), rosters, 1, stage.now, rows());
    assert!(seal.clone().certify(rosters).is_ok());
    seal.table.insert(Row::new(stage.head(2), Vec::new()));
    assert!(seal.certify(rosters).is_err());
}

#[test]
fn sealed_needs_the_pages_that_were_sealed() {
    let mut stage = Stage::converged(&LINE);
    let rewritten = Stage::converged(&[(0, 1, 7), (1, 2, 1)]).nodes.remove(1).pages.packed();
    stage.meddle = Box::new(move |_, request, mut reply| {
        if request.head.signer.index() == 1 {
            reply.pages = rewritten.clone().into();
        }
        Some(reply)
    });
    let answer = stage.why(1, ROUTE);
    assert!(!answer.complete && answer.vertices.is_empty(), "{answer:#?}");
}

/// All other pages are true, so nothing but its hash gives that one away.
#[test]
fn sealed_needs_the_hash_of_each_page() {
    let other = Stage::converged(&[(0, 1, 7), (1, 2, 1)]);
    let subject = Subject::Why { node: id(1), pattern: other.pattern(ROUTE), change: None };
    let mut rewritten = Vec::new();
    other.walk(other.question(subject)).0.edited_proof(|node, it| {
        rewritten.extend(it.pages.iter().filter(|_| node == id(1)).cloned());
    });
    let mut stage = Stage::converged(&LINE);
    let (whole, mut gaps) = (stage.why(1, ROUTE), 0);
    for false_page in rewritten {
        stage.meddle = Box::new(move |_, request, mut reply| {
            let is_it = |id| id == false_page.id && request.head.signer.index() == 1;
            let pages = reply.pages.iter().map(|it| if is_it(it.id) { &false_page } else { it });
            reply.pages = Vec::from_iter(pages.cloned()).into();
            Some(reply)
        });
        let answer = stage.why(1, ROUTE);
        let is_unserved = answer.missing.iter().all(|it| it.reason.contains("served"));
        assert!(
            is_unserved && (!answer.complete || answer.vertices == whole.vertices),
            "{answer:#?}"
        );
        assert!(
            answer.vertices.iter().all(|it| whole.vertices.iter().any(|own| own.tuple == it.tuple))
        );
        gaps += usize::from(!answer.complete);
    }
    assert!(gaps > 0);
}

/// The route is the right one, but is blamed on an input that has nothing to do with it.
fn blames_a_bystander() -> inquest_check::Answer {
    let mut stage = Stage::new(&LINE);
    let route = forge_blame(&mut stage);
    stage.close(1_000);
    stage.why_event(1, route)
}

fn forge_blame(stage: &mut Stage) -> inquest_roster::Position {
    stage.put(0, &format!("originate({PREFIX})"));
    let batch = stage.tell(0, 1);
    stage.admit(1, &batch);
    let advert = stage.forge_receive(1, &batch.messages[0]);
    let tuple = stage.tuple("originate(11.0.0.0/8)");
    let bystander = stage.forge(1, Event { tuple, present: true, cause: Cause::Input });
    let support = [advert, stage.held(1, "link(r-0)")];
    let text = format!("route({PREFIX}, r-0, 1, [r-1, r-0])");
    stage.forge(1, stage.derived(1, "learn", &text, bystander, &support))
}

#[test]
fn follows_needs_a_trigger_with_a_bearing() {
    let answer = blames_a_bystander();
    assert_eq!(answer.root_status(), Status::Faulty);
    assert_eq!(answer.named(), ["r-1 does-not-follow"]);
}

#[test]
fn connected_keeps_a_liar_from_framing_a_true_event() {
    let answer = blames_a_bystander();
    assert_eq!(answer.vertex(0, Kind::Input).status, Status::Unverified);
    assert!(answer.root_causes.is_empty());
}

#[test]
fn a_false_step_on_the_way_leads_no_further() {
    let mut stage = Stage::new(&LINE);
    let route = forge_blame(&mut stage);
    let link = stage.held(1, "link(r-2)");
    stage.open(1, 2);
    stage.log(1, Entry::Flush);
    let text = format!("advert(to r-2, {PREFIX}, 1, [r-1, r-0])");
    let send = stage.forge(1, stage.derived(1, "export", &text, route, &[route, link]));
    stage.close(1_000);
    let answer = stage.why_event(1, send);
    assert_eq!(answer.vertex(1, Kind::Appear).status, Status::Faulty);
    assert!(answer.vertices.iter().all(|vertex| vertex.node == "r-1"), "{answer:#?}");
}

#[test]
fn matches_needs_the_send_or_its_signature() {
    let mut stage = Stage::converged(&LINE);
    stage.put(0, "originate(11.0.0.0/8)");
    let true_message = stage.tell(0, 1).messages.remove(0);
    let tuple = stage.tuple(&format!("advert(r-0, {PREFIX}, 0, [r-0])")).key_only();
    let receive = stage.nodes[1].packer.next_position();
    stage.receive(1, &Message { tuple, present: false, ..true_message });
    stage.close(1_000);
    let answer = stage.why_event(1, receive);
    assert_eq!(answer.root_status(), Status::Faulty);
    assert_eq!(answer.named(), ["r-1 unbatched"]);
}

#[test]
fn still_stood_needs_the_latest_of_each_cause() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let route = stage.held(1, ROUTE);
    stage.retract(1, "link(r-0, 1)");
    stage.wait(1);
    let link = stage.put(1, "link(r-2, 1)");
    stage.open(1, 2);
    stage.log(1, Entry::Flush);
    let text = format!("advert(to r-2, {PREFIX}, 1, [r-1, r-0])");
    let send = stage.forge(1, stage.derived(1, "export", &text, link, &[route, link]));
    stage.close(1_000);
    let answer = stage.why_event(1, send);
    assert_eq!(answer.root_status(), Status::Faulty);
    assert_eq!(answer.named(), ["r-1 inconsistent"]);
}

#[test]
fn still_stood_holds_a_choice_to_what_must_be_absent() {
    let mut stage = Stage::new(&[]);
    for text in ["task(j, t)", "job(j)", "place(j, t, r-0, 1)"] {
        stage.put(0, text);
    }
    let allowed = stage.put(0, "finish(j, t, 1)");
    stage.retract(0, "finish(j, t, 1)");
    stage.put(0, "disk_failed()");
    let forbidden = stage.forge(0, stage.event(0, allowed));
    stage.close(1_000);
    assert!(stage.why_event(0, allowed).is_clean());
    let answer = stage.why_event(0, forbidden);
    assert_eq!(answer.root_status(), Status::Faulty);
    assert_eq!(answer.named(), ["r-0 disallowed"]);
}

#[test]
fn a_choice_without_causes_is_a_lie_in_a_log_that_has_had_no_loss() {
    let mut stage = Stage::new(&[]);
    let (tuple, cause) = (stage.tuple("finish(j, t, 1)"), inquest_rules::Cause::Input);
    let choice = stage.forge(0, inquest_rules::Event { tuple, present: true, cause });
    stage.close(1_000);
    assert_eq!(stage.why_event(0, choice).named(), ["r-0 does-not-follow"]);
}

#[test]
fn an_input_that_does_not_fit_its_table_names_its_node_in_a_list() {
    let mut stage = Stage::converged(&[(0, 1, 1)]);
    let link = stage.tuple("link(r-2, 1)");
    let tuple = inquest_rules::Tuple::new(link.key(), &[link.value(), &[7]].concat());
    stage.forge(1, Event { tuple, present: true, cause: Cause::Input });
    stage.close(1_000);
    let get = |text| Subject::Get { node: id(1), pattern: stage.pattern(text) };
    let find = Subject::Find { pattern: stage.pattern("link(_)") };
    for subject in [get("link(r-2)"), get("link(_)"), find] {
        assert_eq!(stage.ask(subject).named(), ["r-1 does-not-follow"]);
    }
    assert!(stage.ask(get("link(r-0)")).is_clean());
}
