//! Reading the notaries' log of the fleet's notes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use inquest_check::notes::{Lookup, NotesQuery, Reading, Sought, Source};
use inquest_check::{Answer, Cluster, Proof, Question, Subject};
use inquest_find::Walk;
use inquest_log::notes::fleet::FleetRequest;
use inquest_log::{Packed, PageSet};
use inquest_roster::{Format, decode, encode};
use inquest_rules::STANDARD;
use rand::{Rng, SeedableRng};

use super::false_notes::DETOUR;
use crate::reruns::take_detour;
use crate::sharing::Waits;
use crate::stage::{ROUTE, Stage, id, key};

/// A notary's replies, with how many there were and their bytes.
struct Notary {
    pages: PageSet,
    asked: Cell<[usize; 2]>,
}

impl Notary {
    fn of(stage: &Stage) -> Self {
        Self {
            pages: stage.fleet_log(&stage.rows()).1.into_iter().collect(),
            asked: Cell::default(),
        }
    }

    fn serve(&self, request: &FleetRequest) -> Vec<Packed> {
        let (pages, [requests, bytes]) = (request.serve(&self.pages), self.asked.get());
        self.asked
            .set([requests + 1, bytes + pages.iter().map(|it| it.bytes.len()).sum::<usize>()]);
        pages
    }
}

/// The bystanders change `each_second` so many other prefixes, which ends several segments.
fn churned(format: Format, seconds: usize, each_second: usize) -> Stage {
    let mut stage = Stage::in_format(format, 20, STANDARD, &DETOUR);
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..seconds {
        for _ in 0..each_second {
            let (node, [high, low]) = (rng.random_range(8..20), rng.random::<[u8; 2]>());
            let text = match high % 16 {
                0 => format!("link(r-{}, {})", 8 + low % 3, 1 + low % 4),
                _ => format!("originate(20.{}.{}.0/24)", node, low % 128),
            };
            _ = if rng.random_bool(0.7) && high > 15 || high % 32 == 0 {
                stage.put(node, &text)
            } else {
                stage.retract(node, &text)
            };
        }
        stage.wait(1);
    }
    stage
}

fn detoured(seconds: usize, each_second: usize) -> (Stage, Question) {
    let mut stage = churned(Format::Fifth, seconds, each_second);
    take_detour(&mut stage);
    stage.wait(2);
    let question = stage.question(Subject::Burst { node: id(4), pattern: stage.pattern(ROUTE) });
    (stage, question)
}

fn newcomer(stage: &Stage) -> Arc<Cluster> {
    Cluster::new(stage.cluster.rosters().clone()).unwrap().into()
}

/// The proof must give the same answer, whatever its checker has at hand.
fn ask(
    stage: &Stage,
    asker: &Arc<Cluster>,
    question: &Question,
    notary: impl FnMut(&FleetRequest) -> Vec<Packed>,
) -> Answer {
    let seal = stage.start(question.clone()).seal().clone();
    let mut walk = Walk::new(asker.clone(), seal, question.clone()).unwrap();
    let answer =
        walk.run_with_notary(|source, request| stage.reply(source, request), notary).answer;
    let proof: Proof = decode(&encode(&walk.proof())).unwrap();
    for checker in [&newcomer(stage), &stage.cluster] {
        assert_eq!(Answer { stats: answer.stats, ..proof.check(checker).unwrap().answer }, answer);
    }
    answer
}

#[test]
fn it_says_what_the_chains_say_at_any_age() {
    let [filed, chained] = [Format::Fifth, Format::Fourth].map(|it| churned(it, 200, 12));
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(2);
    for _ in 0..40 {
        let mut times = [(); 3].map(|()| filed.now.minus_ms(rng.random_range(1..200_000)));
        times.sort();
        let keys = ["link(_)", "originate(20.9.7.1)", "originate(_)"].map(|it| filed.pattern(it));
        let keys =
            keys.into_iter().filter(|_| rng.random_bool(0.6)).chain([filed.pattern("deny(_, _)")]);
        let query =
            NotesQuery { keys: keys.collect(), since: times[0], from: times[1], to: times[2] };
        let [(one, requests), (other, _)] = [&filed, &chained].map(|it| it.notes_for(&query));
        assert_eq!((&one.earlier, &one.changes, requests), (&other.earlier, &other.changes, 0));
    }
}

/// Filters of 512 prefixes come and go, towards any peer.
fn filtered(format: Format) -> Stage {
    let mut stage = Stage::in_format(format, 20, STANDARD, &DETOUR);
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(3);
    for _ in 0..120 {
        for _ in 0..40 {
            let [node, peer, low] = [8..20, 0..4, 0..256].map(|it| rng.random_range(it));
            let text = format!("deny(r-{peer}, 20.{low}.0.0/{})", [16, 24][rng.random_range(0..2)]);
            let write = if rng.random_bool(0.8) { Stage::put } else { Stage::retract };
            write(&mut stage, node, &text);
        }
        stage.wait(1);
    }
    stage
}

#[test]
fn keys_that_lie_scattered_are_found_as_in_the_chains() {
    let [filed, chained] = [Format::Fifth, Format::Fourth].map(filtered);
    let (rng, mut found) = (&mut rand_chacha::ChaCha8Rng::seed_from_u64(4), 0);
    for _ in 0..40 {
        let mut times = [(); 3].map(|()| filed.now.minus_ms(rng.random_range(1..120_000)));
        times.sort();
        let [one, other] = rng.random::<[u8; 2]>();
        let always = [format!("deny(_, 20.{one}.0.1)"), format!("deny(_, 20.{other}.0.0/16)")];
        let at_times = ["deny(r-1, _)", "deny(r-2, 20.7.0.1)", "deny(_, _)", "link(_)"];
        let at_times = at_times.into_iter().filter(|_| rng.random_bool(0.2));
        let keys = always.iter().map(String::as_str).chain(at_times).map(|it| filed.pattern(it));
        let query =
            NotesQuery { keys: keys.collect(), since: times[0], from: times[1], to: times[2] };
        let [(one, requests), (other, _)] = [&filed, &chained].map(|it| it.notes_for(&query));
        assert_eq!((&one.earlier, &one.changes, requests), (&other.earlier, &other.changes, 0));
        found += usize::from(!one.earlier.is_empty() && !one.changes.is_empty());
    }
    assert!(found > 20, "{found}");
}

#[test]
fn the_filters_of_other_prefixes_are_proof_and_are_not_listed() {
    let stage = filtered(Format::Fifth);
    let (notary, memo) = (Notary::of(&stage), stage.cluster.memo());
    let head = stage.start(stage.question(Subject::Members)).seal().fleet_notes().unwrap();
    let read = |keys: &str| {
        let query = NotesQuery { keys: vec![stage.pattern(keys)], ..NotesQuery::default() };
        let ([topics, _], to) = (query.topics(), stage.now);
        let lookup = Lookup { head, topics, from: to.minus_ms(60_000), to };
        let source = Source { pages: &notary.pages, memo, allows: &|_| true };
        let found = Reading::of(&Sought { lookup, keys: query.keys }, source).unwrap();
        (found.throughout().count(), BTreeSet::from_iter(found.pages().map(|it| it.id())))
    };
    let (all, proof) = read("deny(_, _)");
    for prefix in ["20.1.0.0/16", "20.200.0.0/24"] {
        let (own, pages) = read(&format!("deny(_, {prefix})"));
        assert!(own > 0 && own * 100 < all && pages == proof, "{own} of {all}");
    }
}

#[test]
fn a_question_fetches_little_of_other_prefixes_and_the_next_fetches_nothing() {
    let (stage, question) = detoured(200, 30);
    let (asker, notary) = (newcomer(&stage), Notary::of(&stage));
    let first = ask(&stage, &asker, &question, |it| notary.serve(it));
    let [requests, bytes] = notary.asked.get();
    assert!(first.is_clean() && first.complete && first.root_causes.len() == 2, "{first:#?}");
    assert!(requests == 1 && bytes * 5 < notary.pages.packed_bytes(), "{requests}, {bytes}");
    let again = ask(&stage, &asker, &question, |_| panic!("it has all that it needs"));
    assert_eq!(Answer { stats: first.stats, ..again }, first);
}

#[test]
fn the_logs_stand_in_for_a_page_that_is_withheld_or_altered() {
    let (stage, question) = detoured(100, 12);
    let notary = Notary::of(&stage);
    let whole = ask(&stage, &newcomer(&stage), &question, |it| notary.serve(it));
    let mut served = Vec::new();
    ask(&stage, &newcomer(&stage), &question, |it| {
        served.extend(notary.serve(it).iter().map(|page| page.id));
        notary.serve(it)
    });
    assert!(served.len() > 4, "{served:?}");
    for (number, spoiled) in served.into_iter().enumerate() {
        let answer = ask(&stage, &newcomer(&stage), &question, |request| {
            let mut pages = notary.serve(request);
            for page in pages.iter_mut().filter(|it| it.id == spoiled) {
                page.bytes = page.bytes.slice(..(page.bytes.len() - 1) * (number % 2));
            }
            pages
        });
        assert_eq!(Answer { stats: whole.stats, ..answer }, whole);
    }
}

#[test]
fn without_the_notaries_each_log_that_nobody_serves_is_a_gap() {
    let (mut stage, question) = detoured(100, 12);
    let notary = Notary::of(&stage);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(15)).then_some(reply));
    let whole = ask(&stage, &newcomer(&stage), &question, |it| notary.serve(it));
    let answer = ask(&stage, &newcomer(&stage), &question, |_| Vec::new());
    assert!(whole.complete);
    assert!(
        matches!(&answer.missing[..], [gap] if gap.retry && gap.reason.contains("notary")),
        "{:?}",
        answer.missing
    );
    assert!(answer.root_causes.iter().all(|it| whole.root_causes.contains(it)));
    assert_eq!((&answer.digest, answer.faults.len()), (&whole.digest, 0));
}

/// The notaries take a note from a checkpoint even if no page of changes had it.
#[test]
fn so_is_a_chain_whose_changes_do_not_add_up_to_its_checkpoints() {
    let mut stage = Stage::in_format(Format::Fifth, 20, STANDARD, &DETOUR);
    stage.nodes[15].misnotes = Some(|body| body.changes.iter_mut().for_each(|it| it.notes.clear()));
    let from = stage.now;
    take_detour(&mut stage);
    for prefix in 0..100 {
        stage.put(15, &format!("originate(20.0.{prefix}.0/24)"));
    }
    stage.wait(2);
    let mut question =
        stage.question(Subject::Burst { node: id(4), pattern: stage.pattern(ROUTE) });
    question.scope.from = from;
    let notary = Notary::of(&stage);
    assert!(ask(&stage, &newcomer(&stage), &question, |it| notary.serve(it)).complete);
    assert!(!ask(&stage, &newcomer(&stage), &question, |_| Vec::new()).complete);
}

#[test]
fn a_fleet_that_was_upgraded_needs_only_the_head_of_the_notaries_log() {
    let mut stage = Stage::in_format(Format::Fourth, 20, STANDARD, &DETOUR);
    let rosters = stage.cluster.rosters().upgraded(Format::Fifth, &key(200), None).unwrap();
    stage.cluster = Arc::new(Cluster::new(rosters).unwrap());
    (0..20).for_each(|node| stage.upgrade(node));
    stage.wait(2);
    take_detour(&mut stage);
    stage.wait(2);
    let question = stage.question(Subject::Burst { node: id(4), pattern: stage.pattern(ROUTE) });
    let (notary, head) = (Notary::of(&stage), stage.fleet_log(&stage.rows()).0);
    let whole = ask(&stage, &newcomer(&stage), &question, |it| notary.serve(it));
    let only_head = |request: &FleetRequest| {
        notary.serve(request).into_iter().filter(|page| page.id == head.id).collect()
    };
    let answer = ask(&stage, &newcomer(&stage), &question, only_head);
    assert!(whole.complete);
    assert_eq!(Answer { stats: whole.stats, ..answer }, whole);
    assert!(!ask(&stage, &newcomer(&stage), &question, |_| Vec::new()).complete);
}

#[test]
fn a_verdict_that_waits_for_notes_gives_the_same_answer_whatever_its_notary_sends() {
    let (stage, question) = detoured(20, 12);
    let pages = Notary::of(&stage).pages;
    let withhold = |pages: &mut Vec<Packed>| pages.clear();
    let alter = |pages: &mut Vec<Packed>| {
        pages.iter_mut().for_each(|it| it.bytes = it.bytes.slice(..it.bytes.len() - 1));
    };
    let conducts: [fn(&mut Vec<Packed>); 3] = [|_| {}, withhold, alter];
    for (is_correct, spoil) in [true, false, false].into_iter().zip(conducts) {
        let notary = |request: &FleetRequest| {
            let mut served = request.serve(&pages);
            spoil(&mut served);
            served
        };
        let seal = stage.start(question.clone()).seal().clone();
        let mut walk = Walk::new(newcomer(&stage), seal, question.clone()).unwrap();
        let waited = walk.conclude_with(Some(&Waits::on(&stage, &notary)));
        assert_eq!(waited.is_some(), is_correct, "only a bad notary costs another try");
        let call = |source, request: &_| stage.reply(source, request);
        let waited = waited.unwrap_or_else(|| walk.run_with_notary(call, notary)).answer;
        let offline = walk.proof().check(&newcomer(&stage)).unwrap().answer;
        assert!(waited.complete);
        for other in [ask(&stage, &newcomer(&stage), &question, notary), offline] {
            assert_eq!(Answer { stats: waited.stats, ..other }, waited);
        }
    }
}

#[test]
fn pages_that_outgrow_the_shelf_still_reach_the_question() {
    let (stage, question) = detoured(100, 12);
    let (asker, notary) =
        (Cluster::clone(&newcomer(&stage)).with_room_for_notes(0), Notary::of(&stage));
    assert!(ask(&stage, &asker.into(), &question, |it| notary.serve(it)).complete);
}

/// Each history has its own pages under the same ids.
#[test]
fn pages_of_another_history_keep_none_from_being_sent() {
    let asker = newcomer(&detoured(0, 0).0);
    for (stage, question) in [detoured(20, 3), detoured(20, 4)] {
        let notary = Notary::of(&stage);
        assert!(ask(&stage, &asker, &question, |it| notary.serve(it)).complete);
    }
}

#[test]
fn a_node_that_is_silent_for_long_costs_no_log_and_is_read_once_it_is_back() {
    let mut stage = churned(Format::Fifth, 3, 0);
    stage.put(9, "link(r-8, 1)");
    stage.wait(1);
    stage.nodes[9].is_dead = true;
    stage.put(9, "link(r-8, 2)");
    stage.wait(30);
    let now = stage.now.minus_ms(1);
    let query =
        NotesQuery { keys: vec![stage.pattern("link(r-8)")], since: now, from: now, to: now };
    let (silent, requests) = stage.notes_for(&query);
    assert_eq!((stage.words(&silent.earlier), requests), (vec!["r-9 +link(r-8, 1)".to_owned()], 0));
    assert_eq!(silent.unknown.len(), 1);
    stage.nodes[9].is_dead = false;
    stage.wait(2);
    let (back, requests) = stage.notes_for(&query);
    assert_eq!(stage.words(&back.earlier), ["r-9 +link(r-8, 2)"]);
    assert!(back.unknown.is_empty() && requests > 0);
}

#[test]
fn a_job_fetches_only_who_has_sent_to_its_nodes() {
    let stage = super::job_among(Format::Fifth, 12);
    let subject = Subject::Why { node: id(1), pattern: stage.pattern("ready(j, t)"), change: None };
    let (question, notary) = (stage.question(subject), Notary::of(&stage));
    let answer = ask(&stage, &newcomer(&stage), &question, |it| notary.serve(it));
    assert!(answer.complete && answer.is_clean() && answer.stats.nodes == 2, "{answer:#?}");
    let unaided = ask(&stage, &newcomer(&stage), &question, |_| Vec::new());
    assert_eq!(Answer { stats: answer.stats, ..unaided }, answer);
}
