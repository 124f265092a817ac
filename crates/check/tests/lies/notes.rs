//! The fleet's notes: what they list, and who is unknown.

mod false_notes;
mod filed;
mod garbled;
mod ignored_inputs;
mod scale;

use std::sync::Arc;

use inquest_check::Subject;
use inquest_check::notes::{
    Chains, FleetNotes, LeftOut, Note, Noted, NotesQuery, Received, Span, Unknown,
};
use inquest_check::{Claim, Cluster, Evidence};
use inquest_log::notes::{Body, NoteShelf, NotesPage};
use inquest_roster::{Format, Standing, Time, decode, encode};
use rand::{Rng, SeedableRng};

use crate::stage::{PREFIX, Stage, id};

const CHAIN: [(usize, usize, u32); 2] = [(0, 1, 1), (1, 2, 1)];

impl Stage {
    fn notes(&self, keys: &[&str], since: Time, from: Time) -> Arc<FleetNotes> {
        let keys = keys.iter().map(|text| self.pattern(text)).collect();
        let query = NotesQuery { keys, since, from, to: self.now.minus_ms(1) };
        self.notes_for(&query).0
    }

    /// From now on the node lags in the notaries' log, if there is one.
    fn leave_notes_unfiled(&mut self, node: usize) {
        if self.cluster.rosters().format() >= Format::Fifth {
            self.nodes[node].misnotes = Some(|body| (body.changes, body.book) = (None, None));
            self.put(node, "originate(13.0.0.0/8)");
        }
    }

    /// Also how many requests that took.
    fn notes_for(&self, query: &NotesQuery) -> (Arc<FleetNotes>, usize) {
        let (mut walk, mut requests) = (self.start(self.question(Subject::Members)), 0);
        loop {
            if let Some(notes) = walk.fleet_notes(query) {
                return (notes, requests);
            }
            for mut job in walk.jobs() {
                job.complete(|source, request| {
                    requests += 1;
                    self.reply(source, request)
                });
                walk.finish(job);
            }
        }
    }

    /// Puts every node's pages on the asker's shelf, as following a notary does. Gives the bytes that came.
    pub fn follow_notes(&self) -> usize {
        let seal = self.start(self.question(Subject::Members)).seal().clone();
        let chains = Chains::on_shelf(
            &self.cluster,
            &seal,
            Span::under(&seal, [Time(0), self.now], Time(0)),
        );
        let Some(request) = Chains::request(&[chains], &self.cluster) else { return 0 };
        let reply =
            request.serve(|node, page| NotesPage::read(&self.nodes[node.index()].pages, page));
        request.accept(&decode(&encode(&reply)).unwrap(), self.cluster.notes());
        reply.bytes()
    }

    fn words<'a>(&self, notes: impl IntoIterator<Item = &'a Noted>) -> Vec<String> {
        let (program, roster) = (self.cluster.latest_program(), self.cluster.roster());
        let text = |tuple: &inquest_rules::Tuple| program.show(tuple, roster);
        let words = |Noted { node, what, .. }: &Noted| match what {
            Note::Input { tuple, present: true, before: None } => {
                format!("r-{} +{}", node.0, text(tuple))
            }
            Note::Input { tuple, present: true, before: Some(before) } => {
                format!("r-{} {} to {}", node.0, text(before), text(tuple))
            }
            Note::Input { tuple, before, .. } => {
                format!("r-{} -{}", node.0, text(before.as_ref().unwrap_or(tuple)))
            }
            Note::Reset { peer, .. } => format!("r-{} resets r-{}", node.0, peer.0),
            Note::Opened { peer } => format!("r-{} hears r-{}", node.0, peer.0),
        };
        notes.into_iter().map(words).collect()
    }
}

#[test]
fn notes_have_the_last_of_each_key_and_then_every_change() {
    let mut stage = Stage::converged(&CHAIN);
    let early = stage.now;
    stage.wait(1);
    stage.retract(2, "link(r-1, 1)");
    stage.reset(1, 0);
    stage.reset(0, 1);
    stage.nodes[0].outgoing[1] = None;
    stage.wait(1);
    let from = stage.now.minus_ms(1);
    stage.put(1, "link(r-0, 7)");
    stage.put(1, "originate(11.0.0.0/8)");
    stage.reopen(0, 1);
    stage.wait(1);
    stage.retract(0, &format!("originate({PREFIX})"));
    stage.wait(1);

    let keys = ["link(_)", "originate(10.1.2.3)"];
    let notes = stage.notes(&keys, early, from);
    let standing = [
        "r-0 +link(r-1, 1)",
        "r-0 +originate(10.0.0.0/8)",
        "r-1 +link(r-0, 1)",
        "r-1 +link(r-2, 1)",
    ];
    let gone = ["r-1 resets r-0", "r-2 -link(r-1, 1)"];
    assert_eq!(stage.words(&notes.earlier), [&standing[..], &gone].concat());
    let changes =
        ["r-1 link(r-0, 1) to link(r-0, 7)", "r-1 hears r-0", "r-0 -originate(10.0.0.0/8)"];
    assert_eq!(stage.words(&notes.changes), changes);
    assert_eq!(notes.unknown, []);
    assert_eq!(stage.words(&stage.notes(&keys, from, from).earlier), standing);
}

#[test]
fn notes_from_records_cost_no_page_for_each_commitment() {
    let [few, many] = [1, 300].map(|batches| {
        let mut stage = Stage::converged(&CHAIN);
        let chatter = |stage: &mut Stage, peers: &[usize]| {
            (0..batches).for_each(|_| peers.iter().for_each(|&peer| stage.deliver(peer, 1)));
        };
        stage.nodes[1].misnotes = Some(|body| (body.changes, body.book) = (None, None));
        stage.put(1, "originate(13.0.0.0/8)");
        chatter(&mut stage, &[0, 2]);
        stage.close(1_000);
        let from = stage.now.minus_ms(1);
        stage.reset(1, 0);
        stage.nodes[0].outgoing[1] = None;
        chatter(&mut stage, &[2]);
        stage.reopen(0, 1);
        chatter(&mut stage, &[0, 2]);
        stage.wait(1);

        let (keys, to) = (vec![stage.pattern("link(_)")], stage.now.minus_ms(1));
        let query = NotesQuery { keys, since: Time(0), from, to };
        let (mut walk, mut pages) = (stage.start(stage.question(Subject::Members)), 0);
        while walk.fleet_notes(&query).is_none() {
            for mut job in walk.jobs() {
                job.complete(|source, request| stage.reply(source, request));
                pages = pages.max(job.page_count());
                walk.finish(job);
            }
        }
        let notes = walk.fleet_notes(&query).unwrap();
        assert_eq!(stage.words(&notes.changes), ["r-1 resets r-0", "r-1 hears r-0"]);
        pages
    });
    // The commitments alone take 500 leaves.
    assert!(few > 0 && many < few + 100, "{few} {many}");
}

#[test]
fn an_unsealed_node_is_unknown_and_keeps_its_last_inputs() {
    let mut stage = Stage::converged(&CHAIN);
    stage.nodes[2].is_dead = true;
    stage.wait(2);
    let notes = stage.notes(&["link(r-1)"], Time(0), stage.now.minus_ms(1));
    assert_eq!(stage.words(&notes.earlier), ["r-0 +link(r-1, 1)", "r-2 +link(r-1, 1)"]);
    assert_eq!(notes.unknown, [(id(2), Unknown::Unsealed { end: stage.head(2).body.closed })]);
}

/// As [`Stage::converged`].
fn chain_in(format: Format) -> Stage {
    let mut stage = Stage::in_format(format, 5, inquest_rules::STANDARD, &CHAIN);
    stage.put(0, &format!("originate({PREFIX})"));
    stage.settle();
    stage.wait(1);
    stage
}

/// Also gives the times of its changes.
fn eventful(
    rng: &mut impl Rng,
    misnotes: Option<fn(&mut Body)>,
    format: Format,
) -> (Stage, Vec<Time>) {
    let mut stage = chain_in(format);
    stage.nodes.iter_mut().for_each(|node| node.misnotes = misnotes);
    let mut times = vec![stage.now];
    for _ in 0..40 {
        let (node, number) = (rng.random_range(0..3), rng.random_range(1..4));
        let peer = [1, 2 * (number % 2), 1][node];
        let text = match rng.random_range(0..3) {
            0 => format!("link(r-{peer}, {number})"),
            1 => format!("originate(1{number}.0.0.0/8)"),
            _ => format!("deny(r-{peer}, 1{number}.0.0.0/8)"),
        };
        match rng.random_range(0..8) {
            0 if stage.nodes[node].incoming[peer].is_some() => {
                stage.reset(node, peer);
                stage.nodes[peer].outgoing[node] = None;
            }
            1 | 2 => stage.wait(1),
            3 | 4 => _ = stage.retract(node, &text),
            _ => _ = stage.put(node, &text),
        }
        stage.settle();
        times.push(stage.now);
    }
    stage.wait(1);
    (stage, times)
}

#[test]
fn pages_of_notes_give_what_the_logs_give_and_take_no_request() {
    for (seed, format) in (0..20).flat_map(|it| [(it, Format::Fourth), (it, Format::Fifth)]) {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let overflow = |body: &mut Body| (body.changes, body.book) = (None, None);
        let (only_records, _) = eventful(&mut rng.clone(), Some(overflow), format);
        let (mut stage, times) = eventful(&mut rng, None, format);
        stage.follow_notes();
        for _ in 0..10 {
            let mut at = [(); 3].map(|()| times[rng.random_range(0..times.len())]);
            at.sort();
            let keys = ["link(_)", "originate(11.1.1.1)", "deny(_, 12.0.0.0/8)"]
                .map(|it| stage.pattern(it));
            let query = NotesQuery { keys: keys.into(), since: at[0], from: at[1], to: at[2] };
            let (noted, requests) = stage.notes_for(&query);
            let rows = Vec::from_iter(stage.nodes.iter_mut().map(|node| node.notes.take()));
            assert_eq!(stage.notes_for(&query).0, noted, "seed {seed}");
            let logged = only_records.notes_for(&query).0;
            assert_eq!(stage.words(&noted.earlier), stage.words(&logged.earlier), "seed {seed}");
            assert_eq!(stage.words(&noted.changes), stage.words(&logged.changes), "seed {seed}");
            assert_eq!((noted, requests), (logged, 0), "seed {seed}");
            stage.nodes.iter_mut().zip(rows).for_each(|(node, row)| node.notes = row);
        }
    }
}

#[test]
fn a_node_that_hides_its_log_is_known_by_the_pages_that_notaries_have() {
    let mut stage = chain_in(Format::Fourth);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(0)).then_some(reply));
    let (keys, now) = (["originate(_)"], stage.now.minus_ms(1));
    assert!(
        matches!(stage.notes(&keys, now, now).unknown[..], [(node, Unknown::Unread(_))] if node == id(0))
    );
    stage.follow_notes();
    let notes = stage.notes(&keys, now, now);
    assert_eq!(
        (stage.words(&notes.earlier), &notes.unknown[..]),
        (vec![format!("r-0 +originate({PREFIX})")], &[][..])
    );
}

#[test]
fn a_node_that_hides_its_log_is_known_by_the_notaries_log_unless_it_lags() {
    let mut stage = chain_in(Format::Fifth);
    stage.meddle = Box::new(|_, request, reply| (request.head.signer != id(0)).then_some(reply));
    let ask = |stage: &Stage| stage.notes(&["originate(_)"], Time(0), stage.now.minus_ms(1));
    let notes = ask(&stage);
    assert_eq!(stage.words(&notes.earlier), [format!("r-0 +originate({PREFIX})")]);
    assert_eq!(notes.unknown, []);
    stage.leave_notes_unfiled(0);
    stage.wait(1);
    assert!(matches!(ask(&stage).unknown[..], [(node, Unknown::Unread(_))] if node == id(0)));
}

#[test]
fn a_withdrawal_that_the_notes_leave_out_is_an_offence() {
    let mut stage = Stage::converged(&CHAIN);
    stage.nodes[0].misnotes = Some(|body| body.changes.iter_mut().for_each(|it| it.notes.clear()));
    let position = stage.retract(0, &format!("originate({PREFIX})"));
    stage.wait(1);
    let prove = |node: usize| {
        let claim = Claim::Misnoted { block: stage.head(node).body.blocks - 1, position };
        Evidence::prove(&stage.cluster, &stage.head(node), &stage.nodes[node].pages, claim).unwrap()
    };
    let evidence: Evidence = decode(&encode(&prove(0).unwrap())).unwrap();
    let fault = evidence.verify(&stage.cluster).unwrap();
    assert_eq!((fault.node, fault.offence), (id(0), "misnoted"));
    assert!(prove(1).is_none());
}

/// `r-0` places a task on `r-1`, after a while in which nothing happens.
fn job_among(format: Format, nodes: usize) -> Stage {
    let mut stage = Stage::in_format(format, nodes, inquest_rules::STANDARD, &[]);
    stage.wait(60);
    for input in ["task(j, t)", "job(j)", "place(j, t, r-1, 1)"] {
        stage.put(0, input);
    }
    stage.wait(1);
    stage
}

#[test]
fn a_job_reads_only_the_logs_that_took_part_and_its_saved_proof_has_the_notes() {
    [Format::Fourth, Format::Fifth].into_iter().for_each(assert_a_job_reads_only_its_logs);
}

fn assert_a_job_reads_only_its_logs(format: Format) {
    let mut stage = job_among(format, 12);
    stage.follow_notes();
    stage.meddle = Box::new(|_, request, reply| {
        assert!(request.head.signer <= id(1), "{request:?}");
        Some(reply)
    });
    let subject = Subject::Why { node: id(1), pattern: stage.pattern("ready(j, t)"), change: None };
    let (walk, verdict) = stage.walk(stage.question(subject));
    assert!(verdict.answer.complete, "{:?}", verdict.answer.missing);

    let check = |proof: &inquest_check::Proof| {
        decode::<inquest_check::Proof>(&encode(proof))
            .unwrap()
            .check(&stage.cluster)
            .unwrap()
            .answer
    };
    let mut proof = walk.proof();
    assert_eq!(check(&proof).digest, verdict.answer.digest);
    // The pages of the notaries' log are never left out.
    proof.leave_out_notes();
    let is_whole = format == Format::Fifth;
    assert_eq!(
        check(&proof).complete,
        is_whole,
        "pages on the checker's shelf are no part of a proof"
    );
}

#[test]
fn notes_that_outgrow_both_shelves_still_reach_a_gateways_client() {
    let mut stage = job_among(Format::Fourth, 12);
    let [gateway, client] = [(); 2].map(|()| Cluster::clone(&stage.cluster).with_room_for_notes(0));
    stage.cluster = gateway.into();
    let subject = Subject::Why { node: id(1), pattern: stage.pattern("ready(j, t)"), change: None };
    let (walk, verdict) = stage.walk(stage.question(subject));
    let (mut proof, seal, left_out) = (walk.proof(), walk.seal().clone(), LeftOut::default());
    left_out.add(&proof.leave_out_notes());
    drop(walk);

    let fetch = |source: &LeftOut| {
        let (received, spans) = (Received::default(), proof.notes_left_out());
        let chains =
            || Vec::from_iter(spans.iter().map(|it| received.chains(&client, &seal, it.0)));
        while let Some(request) = Chains::request(&chains(), &client) {
            let reply = source.serve(&stage.cluster, &request);
            (received.accept(&client, &request, &reply) > 0).then_some(())?;
        }
        Some(chains())
    };
    assert!(fetch(&LeftOut::default()).is_none(), "the gateway's shelf alone is too small");
    let notes = fetch(&left_out).unwrap();
    assert!(fetch(&LeftOut::default()).is_some(), "the next proof needs no pages");
    proof.put_back_notes(notes);
    let answer = proof.check(&client).unwrap().answer;
    assert!(answer.complete && answer.digest == verdict.answer.digest);
}

#[test]
fn a_later_seal_costs_only_its_new_pages() {
    let (mut stage, mut fetched) = (Stage::converged(&CHAIN), 0);
    for round in 0..12 {
        stage.put(round % 2, &format!("originate(10.9.{round}.0/24)"));
        stage.wait(1);
        fetched += stage.follow_notes();
    }
    let held = stage.cluster.notes().pages();
    assert!(held.len() > 12);
    assert_eq!(fetched, held.iter().map(|(_, page)| page.size()).sum::<usize>());
    assert_eq!(stage.follow_notes(), 0);
}

#[test]
fn a_busy_nodes_pages_overflow_and_push_out_no_others() {
    let mut stage = Stage::converged(&CHAIN);
    for round in 0..40 {
        stage.put(0, &format!("originate(10.9.{round}.0/24)"));
        stage.wait(1);
    }
    stage.follow_notes();
    let pages = stage.cluster.notes().pages();
    let kept = |overflow| {
        let shelf = NoteShelf::new(4 << 10).with_overflow(overflow);
        pages.iter().rev().for_each(|(node, page)| _ = shelf.insert(*node, page.clone()));
        let kept = pages.iter().filter(|(node, page)| shelf.get(*node, &page.reference()).is_ok());
        [0, 2].map(|node| kept.clone().filter(|it| it.0 == id(node)).count())
    };
    let ([few, quiet], some, all) = (kept(0), kept(8 << 10), kept(1 << 20));
    assert!(few < some[0] && some[0] < all[0] && all[0] >= 40, "{few} {some:?} {all:?}");
    assert!(quiet > 0 && [some[1], all[1]] == [quiet; 2]);
}

#[test]
fn the_members_of_a_time_are_known_without_reading_a_log() {
    let mut stage = Stage::converged(&CHAIN);
    let before = stage.now.minus_ms(1);
    stage.amend(|roster| roster.nodes[4].standing = Standing::Retired);
    stage.nodes[4].is_dead = true;
    (0..4).for_each(|node| stage.upgrade(node));
    stage.wait(2);
    stage.follow_notes();
    stage.meddle = Box::new(|_, request, _| panic!("{request:?}"));
    let members_at = |time| {
        let mut question = stage.question(Subject::Members);
        (question.scope.from, question.scope.to) = (time, time);
        stage.walk(question).1.answer.nodes.len()
    };
    assert_eq!([before, stage.now.minus_ms(1)].map(members_at), [5, 4]);
}

/// Its row still names pages that went with the log. To ask again would not bring them back.
#[test]
fn notes_that_were_lost_with_a_whole_log_are_a_permanent_gap() {
    let mut stage = chain_in(Format::Fourth);
    let (notes, then) = (stage.nodes[0].notes, stage.now.minus_ms(1));
    crate::spans::start_empty(&mut stage, true);
    stage.close(1_000);
    stage.nodes[0].notes = notes;
    let keys = vec![stage.pattern("link(_)")];
    let query = NotesQuery { keys, since: then, from: then, to: then };
    assert_eq!(stage.notes_for(&query).0.unknown, [(id(0), Unknown::Lost)]);
}

#[test]
fn notes_outlast_a_whole_log_with_the_notaries_and_are_a_permanent_gap_if_they_lagged() {
    for lags in [false, true] {
        let mut stage = chain_in(Format::Fifth);
        if lags {
            stage.leave_notes_unfiled(0);
        }
        stage.wait(1);
        let (keys, then) = (vec![stage.pattern("link(_)")], stage.now.minus_ms(1));
        let query = NotesQuery { keys, since: then, from: then, to: then };
        let before = stage.notes_for(&query).0;
        crate::spans::start_empty(&mut stage, true);
        stage.close(1_000);
        let after = stage.notes_for(&query).0;
        assert_eq!(after.unknown, Vec::from_iter(lags.then_some((id(0), Unknown::Lost))));
        assert!(lags || after.earlier == before.earlier);
    }
}
