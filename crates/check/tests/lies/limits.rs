//! Logs that are built to cost a checker dear.

use inquest_check::{Answer, Claim, Evidence, Lookup, Subject, View};
use inquest_find::serve;
use inquest_log::{Key, Message, Touched};
use inquest_roster::{Hash, Member, SecretKey};
use inquest_rules::MAX_SUPPORT;

use crate::stage::{PREFIX, ROUTE, Reading, Stage, id};

/// Whether the look for an absence over the last `since_ms` is given up as too large.
fn is_cut_off(stage: &Stage, text: &str, since_ms: u64) -> bool {
    let mut question =
        stage.question(Subject::WhyNot { node: id(0), pattern: stage.pattern(text) });
    question.scope.from = question.scope.to.minus_ms(since_ms);
    let verdict = stage.start(question).run(|_, request| {
        let node = &stage.nodes[request.head.signer.index()];
        Some(serve(&stage.cluster, &node.signer, &node.pages, request))
    });
    verdict.answer.missing.iter().any(|gap| gap.reason.contains("too large"))
}

/// `r-0` under rules with a cross product, whose results it has left out.
fn inflated(rows: usize) -> Stage {
    let mut stage = Stage::new(&[]);
    stage.amend(|roster| {
        roster.program +=
            "derived pair(a: text, b: text). rule pairs: pair(A, B) :- job(A), task(B, _).";
    });
    stage.nodes[0].signer.follow(stage.cluster.rosters());
    for index in 0..rows {
        stage.put(0, &format!("job(j{index})"));
        stage.put(0, &format!("task(t{index}, t)"));
    }
    stage.close(1_000);
    stage
}

#[test]
fn a_malformed_log_is_proven_by_the_one_lookup_that_fails() {
    let flaw = |stage: &Stage| {
        let subject = Subject::Why { node: id(1), pattern: stage.pattern(ROUTE), change: None };
        let verdict = stage.walk(stage.question(subject)).1;
        assert_eq!(verdict.answer.named(), ["r-0 malformed"]);
        match &verdict.evidence[0] {
            Evidence::Log { claim: Claim::Malformed(lookup), .. } => lookup.clone(),
            other => panic!("{other:?}"),
        }
    };
    let mut stage = Stage::new(&[(0, 1, 1)]);
    stage.put(0, &format!("originate({PREFIX})"));
    stage.settle();
    stage.nodes[0].signer.roster_version = 7;
    stage.close(1_000);
    stage.nodes[0].signer.roster_version = 0;
    assert!(matches!(flaw(&stage), Lookup::Rules { .. }));

    let mut stage = Stage::converged(&[(0, 1, 1)]);
    stage.nodes[0].extra_records = 1;
    assert!(!matches!(flaw(&stage), Lookup::Rules { .. }));
}

#[test]
fn a_cross_product_is_cut_off() {
    assert!(!is_cut_off(&inflated(20), "pair(_, _)", 0));
    let stage = inflated(1_200);
    assert!([0, 1_500].iter().all(|&since_ms| is_cut_off(&stage, "pair(_, _)", since_ms)));
}

/// Visiting every instant would read 9 million records.
#[test]
fn a_window_that_reads_a_large_state_at_each_of_many_instants_is_explained_by_its_end() {
    let stage = inflated(4_200);
    assert!(!is_cut_off(&stage, "job(_)", 1_500));
    assert!(!is_cut_off(&stage, "pair(_, none)", 1_500));
}

/// `r-1` counts 300 routes, and one of them rests on a message that `r-0` never sent.
#[test]
fn a_wide_answer_is_the_same_on_one_core_and_on_several() {
    let mut stage = Stage::new(&[(0, 1, 1), (1, 2, 1)]);
    stage.amend(|roster| {
        roster.program +=
            "derived total(n: int). rule sum: total(N) :- link(_, 2), N = count route(_, _, _, _).";
    });
    stage.upgrade(1);
    let from = stage.now;
    (0..300).for_each(|n| _ = stage.put(0, &format!("originate(10.{}.{}.0/24)", n / 256, n % 256)));
    stage.wait(1);
    let tuple = stage.tuple(&format!("advert(r-0, {PREFIX}, 0, [r-0])"));
    stage.receive(1, &Message { tuple, present: true, sent_at: 1 });
    stage.put(1, "link(r-2, 2)");
    stage.wait(1);
    let why = Subject::Why { node: id(1), pattern: stage.pattern("total(_)"), change: None };
    for subject in [why, Subject::Effects { node: id(0), pattern: None }] {
        let mut question = stage.question(subject);
        question.scope.from = from;
        let proof = stage.walk(question).0.proof();
        let [one, several] = [1, 4].map(|cores| {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(cores).build().unwrap();
            pool.install(|| proof.check(&stage.cluster).unwrap().answer)
        });
        assert!(one.vertices.len() > 1_200 && one == several, "{}", one.vertices.len());
    }
}

#[test]
fn evidence_at_a_hub_does_not_grow_with_its_peers() {
    let (mut stage, peers) = (Stage::new(&[]), 600);
    stage.amend(|roster| {
        let member = |index| Member {
            name: format!("r-{index}"),
            key: SecretKey::from_seed(Hash::of_value("peer", &index).0).public(),
            ..roster.nodes[0].clone()
        };
        let more: Vec<_> = (roster.nodes.len()..=peers).map(member).collect();
        roster.nodes.extend(more);
    });
    let offer = |stage: &Stage, peer: usize, prefix: &str, cost: usize| {
        let tuple = stage.tuple(&format!("advert(r-{peer}, {prefix}, {cost}, [r-{peer}])"));
        Message { tuple, present: true, sent_at: 1 }
    };
    (1..=peers).for_each(|peer| _ = stage.put(0, &format!("link(r-{peer}, 1)")));
    // Each peer's offer is in a page of its own, among that peer's other prefixes.
    let mut rng = 1_u32;
    for peer in 1..peers {
        stage.receive(0, &offer(&stage, peer, PREFIX, 9));
        for _ in 0..512 {
            rng = rng.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            let other = format!("{}/32", std::net::Ipv4Addr::from_bits(rng));
            stage.forge_receive(0, &offer(&stage, peer, &other, peer));
        }
    }
    let route = stage.held(0, ROUTE);
    let key = Key::from_slice(stage.event(0, route).tuple.key());
    let honest = stage.put(0, "job(pause)");
    let before = stage.forge_receive(0, &offer(&stage, peers, PREFIX, 2)) + 1;
    stage.close_block(0, stage.now);

    let (head, pages) = (stage.head(0), &stage.nodes[0].pages);
    let prove = |claim| Evidence::prove(&stage.cluster, &head, pages, claim).unwrap();
    let evidence = prove(Claim::Inconsistent { key: key.clone(), before }).unwrap();
    assert_eq!(evidence.verify(&stage.cluster).unwrap().offence, "inconsistent");
    let bytes = inquest_roster::encode(&evidence).len();
    let (read, claim) = (Touched::new(pages), Claim::Inconsistent { key: key.clone(), before });
    assert_eq!(claim.holds(&View::new(&stage.cluster, &head, &read)), Ok(true));
    let unnarrowed = inquest_roster::encode(&read.packed()).len();
    assert!(bytes < 25_000 && unnarrowed > 500_000, "{bytes} and {unnarrowed}");

    // No choice of rivals makes a correct record look outdone.
    let rival = ["link(r-7, 1)".to_owned(), format!("advert(r-7, {PREFIX}, 9, [r-7])")];
    let rival = rival.map(|text| Key::from_slice(stage.tuple(&text).key()));
    for among in [&rival[..0], &rival[..1], &rival] {
        let claim = Claim::Outdone { key: key.clone(), before: honest, among: among.to_vec() };
        assert!(prove(claim).is_none());
    }
}

/// The parts lack their pieces, and to give those would not help.
#[test]
fn a_rule_that_would_cite_too_much_is_explained_by_that_limit() {
    let rules = "input part(index: int). input piece(index: int). input start().
        derived whole(). derived all().
        rule gather: whole() :- start(), every part(Index) has part(Index).
        rule join: all() :- start(), every part(Index) has piece(Index).";
    let mut stage = Stage::of(1, rules, &[]);
    let from = stage.now;
    (0..MAX_SUPPORT / 2).for_each(|index| _ = stage.put(0, &format!("part({index})")));
    stage.put(0, "start()");
    stage.wait(2);
    let names_limit = |answer: &Answer| {
        answer.vertices[0].note.as_ref().is_some_and(|it| it.contains("limit of 262144 causes"))
    };
    for text in ["whole()", "all()"] {
        let answer = stage.why_not(0, text);
        assert!(answer.is_clean() && names_limit(&answer), "{text}: {:?}", answer.missing);
        assert_eq!(answer.root_causes, [answer.vertices[0].id.clone()]);
    }
    let mut question =
        stage.question(Subject::WhyNot { node: id(0), pattern: stage.pattern("whole()") });
    question.scope.from = from;
    assert!(names_limit(&stage.walk(question).1.answer));
}
