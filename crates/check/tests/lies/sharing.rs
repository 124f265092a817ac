//! A walk that takes over the findings of others still gives the answer that its proof gives.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};

use inquest_check::notes::{FleetFetch, Lookup};
use inquest_check::seal::{LossKind, SealedLoss};
use inquest_check::{Answer, Basis, Cluster, Subject, Task};
use inquest_find::{Cache, Fetch, Job, Kept, Lent, PageList, Progress, Reply, Request, serve};
use inquest_log::notes::fleet::FleetRequest;
use inquest_log::{Hashed, Packed, Page, PageId, PageRef, PageSet};
use inquest_roster::{Hash, NodeId, Signer, Time};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::sources::random_run;
use crate::spans::{lose_blocks, start_empty};
use crate::stage::{ROUTE, Stage, id};

/// Keeps findings, and has always just evicted the pages behind them, which another walk still holds.
#[derive(Default)]
struct FindingsOnly(Mutex<HashMap<(Basis, Task), Kept>>, Mutex<Vec<Arc<PageList>>>);

impl Cache for FindingsOnly {
    fn page(&self, _: NodeId, _: &PageRef) -> Option<Lent> {
        None
    }

    fn keep_pages(&self, _: NodeId, pages: Arc<PageList>) {
        self.1.lock().unwrap().push(pages);
    }

    fn is_new(&self, _: Hash) -> bool {
        true
    }

    fn get(&self, basis: Basis, task: &Task) -> Option<Kept> {
        self.0.lock().unwrap().get(&(basis, task.clone())).cloned()
    }

    fn keep(&self, basis: Basis, task: Task, kept: Kept, _: usize) {
        self.0.lock().unwrap().insert((basis, task), kept);
    }
}

/// The pages behind a finding of an earlier walk are in the proof, and can fill a gap offline.
#[test]
fn a_walk_that_gives_up_has_read_all_that_its_proof_holds() {
    let stage = random_run(&mut ChaCha8Rng::seed_from_u64(1));
    let ask = |node, cache: &Arc<FindingsOnly>, silent: Option<NodeId>| {
        let subject = Subject::Why { node: id(node), pattern: stage.pattern(ROUTE), change: None };
        let mut walk = stage.start(stage.question(subject)).with_cache(cache.clone());
        let live = walk.run(|source, request| {
            let (signer, owner) = (&stage.nodes[source.index()].signer, request.head.signer);
            let pages = &stage.nodes[owner.index()].pages;
            (Some(owner) != silent).then(|| serve(&stage.cluster, signer, pages, request))
        });
        let offline = walk.proof().check(&stage.cluster).unwrap().answer;
        assert_eq!(Answer { stats: live.answer.stats, ..offline }, live.answer);
    };
    for case in 0..64 {
        let cache = Arc::default();
        ask(case % 4, &cache, None);
        ask(case / 4 % 4, &cache, Some(id(case / 16)));
    }
}

#[test]
fn a_finding_whose_pages_are_gone_is_run_again() {
    let (stage, cache) =
        (random_run(&mut ChaCha8Rng::seed_from_u64(1)), Arc::<FindingsOnly>::default());
    let requests = || {
        let subject = Subject::Why { node: id(3), pattern: stage.pattern(ROUTE), change: None };
        let (mut walk, mut requests) =
            (stage.start(stage.question(subject)).with_cache(cache.clone()), 0);
        let live = walk.run(|source, request| {
            requests += 1;
            let node = &stage.nodes[source.index()];
            Some(serve(&stage.cluster, &node.signer, &node.pages, request))
        });
        let (offline, _) = walk.proof().check_knowing(&stage.cluster, None, walk.hints()).unwrap();
        assert_eq!(Answer { stats: live.answer.stats, ..offline.answer }, live.answer);
        requests
    };
    let cold = requests();
    assert!(cold > 0 && requests() == 0);
    cache.1.lock().unwrap().clear();
    assert_eq!(requests(), cold);
}

/// Fetches at once all that a verdict lacks.
pub struct Waits<'a> {
    cluster: Arc<Cluster>,
    nodes: Vec<(&'a Signer, &'a PageSet)>,
    /// Nobody serves its log.
    silent: Option<NodeId>,
    notary: Notary<'a>,
}

type Notary<'a> = &'a (dyn Fn(&FleetRequest) -> Vec<Packed> + Sync);

impl<'a> Waits<'a> {
    pub fn on(stage: &'a Stage, notary: Notary<'a>) -> Self {
        let nodes = stage.nodes.iter().map(|node| (&node.signer, &node.pages)).collect();
        let cluster = Cluster::new(stage.cluster.rosters().clone()).unwrap().into();
        Self { cluster, nodes, silent: None, notary }
    }

    fn call(&self, source: NodeId, request: &Request) -> Option<Reply> {
        let (signer, owner) = (self.nodes[source.index()].0, request.head.signer);
        (Some(owner) != self.silent)
            .then(|| serve(&self.cluster, signer, self.nodes[owner.index()].1, request))
    }
}

impl Fetch for Waits<'_> {
    fn job(&self, mut job: Job) -> Option<Job> {
        job.complete(|source, request| self.call(source, request));
        Some(job)
    }

    fn notes(&self, lookup: &Lookup) -> Option<(FleetFetch, u32, usize)> {
        let mut fetch = FleetFetch::new(&self.cluster, vec![lookup.clone()]);
        fetch.complete(&self.cluster, self.notary);
        Some((fetch, 1, 0))
    }
}

#[test]
fn a_verdict_that_waits_for_what_it_lacks_gives_the_same_answer() {
    for (seed, silent) in (0..8).flat_map(|seed| [(seed, None), (seed, Some(id(1)))]) {
        let stage = random_run(&mut ChaCha8Rng::seed_from_u64(seed));
        let subject = Subject::Why { node: id(3), pattern: stage.pattern(ROUTE), change: None };
        let waits = Waits { silent, ..Waits::on(&stage, &|_| Vec::new()) };
        let call = |source, request: &Request| waits.call(source, request);
        let [mut walk, mut plain] = [(); 2].map(|()| stage.start(stage.question(subject.clone())));
        let waited = walk.conclude_with(Some(&waits));
        assert!(waited.is_some() || silent.is_some(), "it was started again");
        let waited = waited.unwrap_or_else(|| walk.run(call)).answer;
        let offline = walk.proof().check(&stage.cluster).unwrap().answer;
        for other in [plain.run(call).answer, offline] {
            assert_eq!(Answer { stats: waited.stats, ..other }, waited);
        }
    }
}

#[derive(Default)]
pub struct PagesOnly(Mutex<HashMap<(NodeId, PageId), Hashed>>, Mutex<HashSet<Hash>>);

impl Cache for PagesOnly {
    fn page(&self, log: NodeId, reference: &PageRef) -> Option<Lent> {
        let page = self.0.lock().unwrap().get(&(log, reference.id))?.clone();
        Some(Lent::at((vec![page].into(), 0)))
    }

    fn keep_pages(&self, log: NodeId, pages: Arc<PageList>) {
        self.0.lock().unwrap().extend(pages.iter().map(|it| ((log, it.packed().id), it.clone())));
    }

    fn latest_ids(&self, log: NodeId, _: usize) -> Vec<PageId> {
        let pages = self.0.lock().unwrap();
        let mut ids = Vec::from_iter(pages.keys().filter(|it| it.0 == log).map(|it| it.1));
        ids.sort();
        ids
    }

    fn is_new(&self, what: Hash) -> bool {
        self.1.lock().unwrap().insert(what)
    }

    fn get(&self, _: Basis, _: &Task) -> Option<Kept> {
        None
    }

    fn keep(&self, _: Basis, _: Task, _: Kept, _: usize) {}
}

/// Only owners serve, so a wrong name that counted against one would leave a gap.
#[test]
fn cached_pages_are_not_sent_again_and_other_pages_under_their_ids_cost_no_answer() {
    let stage = random_run(&mut ChaCha8Rng::seed_from_u64(1));
    let ask = |cache: &Arc<PagesOnly>| {
        let subject = Subject::Why { node: id(3), pattern: stage.pattern(ROUTE), change: None };
        let (mut walk, mut sent) =
            (stage.start(stage.question(subject)).with_cache(cache.clone()), 0);
        let verdict = walk.run(|source, request| {
            let node =
                Some(&stage.nodes[source.index()]).filter(|_| source == request.head.signer)?;
            let reply = serve(&stage.cluster, &node.signer, &node.pages, request);
            sent += reply.pages.len();
            Some(reply)
        });
        assert!(verdict.answer.is_clean());
        assert_eq!(
            walk.proof().check(&stage.cluster).unwrap().answer.digest,
            verdict.answer.digest
        );
        (verdict.answer.digest, sent)
    };
    let cache = Arc::default();
    let (digest, all) = ask(&cache);

    let top = |log: NodeId| stage.head(log.index()).body.root_page().unwrap().id;
    let tops = cache.0.lock().unwrap().extract_if(|&(log, id), _| id == top(log)).count();
    let (again, sent) = ask(&cache);
    assert!(again == digest && (tops..all / 4).contains(&sent), "{sent} of {all}");

    for page in cache.0.lock().unwrap().values_mut() {
        *page = Hashed::of(&Page::unpack(&Packed::new(page.packed().id, &[4, 1])).unwrap());
    }
    assert_eq!(ask(&cache).0, digest);
}

/// A node of another release sends whole blocks, and is not asked again if they were of no use.
#[test]
fn blocks_that_another_question_has_just_cached_count_as_progress() {
    let (stage, cache) =
        (random_run(&mut ChaCha8Rng::seed_from_u64(1)), Arc::<PagesOnly>::default());
    let subject = Subject::Why { node: id(3), pattern: stage.pattern(ROUTE), change: None };
    let verdict = stage.start(stage.question(subject)).with_cache(cache.clone()).drive(|jobs| {
        for job in jobs {
            job.work();
            while !job.is_done() {
                let blocks = job.lacking_blocks();
                if !blocks.is_empty() {
                    assert_eq!(job.accept_blocks(Vec::new(), 0), Progress::None);
                }
                let mut pages = stage.nodes[job.node().index()].pages.packed();
                pages.retain(|page| blocks.contains(&page.id.block));
                let hashed = pages.iter().map(|page| Hashed::of(&Page::unpack(page).unwrap()));
                cache.keep_pages(job.node(), Arc::new(hashed.collect()));
                assert_ne!(job.accept_blocks(pages, 0), Progress::None);
            }
        }
    });
    assert!(verdict.answer.is_clean());
}

/// A gateway has cached a part of the log of `r-0`, and then all or some of that is lost.
#[test]
fn cached_pages_of_a_lost_log_change_no_answer() {
    for is_total in [true, false] {
        let mut stage = Stage::converged(&[(0, 1, 1), (1, 2, 1)]);
        let (cache, lost) = (Arc::<PagesOnly>::default(), stage.head(0).body);
        let question =
            stage.question(Subject::Burst { node: id(2), pattern: stage.pattern(ROUTE) });
        let ask = |stage: &Stage, cache: Arc<PagesOnly>| {
            stage.finish(stage.start(question.clone()).with_cache(cache)).1.answer
        };
        assert!(ask(&stage, cache.clone()).complete);
        if is_total {
            start_empty(&mut stage, true);
            stage.close(1_000);
            let (from, until, blocks) = (Time(0), stage.head(0).body.closed, (0, lost.blocks));
            stage.nodes[0].lost.push(SealedLoss { kind: LossKind::Writes, from, until, blocks });
        } else {
            stage.wait(5);
            lose_blocks(&mut stage, 1..lost.blocks, lost.closed);
        }
        let warm = ask(&stage, cache);
        stage.cluster = Cluster::new(stage.cluster.rosters().clone()).unwrap().into();
        let cold = ask(&stage, Arc::default());
        assert!(!cold.complete);
        assert_eq!(Answer { stats: cold.stats, ..warm }, cold, "the cache changes the answer");
    }
}

#[test]
fn a_trimmed_proof_has_nothing_that_only_other_questions_read() {
    let (stage, cache) =
        (random_run(&mut ChaCha8Rng::seed_from_u64(1)), Arc::<FindingsOnly>::default());
    let ask = |node, cache: Arc<FindingsOnly>| {
        let subject = Subject::Why { node: id(node), pattern: stage.pattern(ROUTE), change: None };
        let mut walk = stage.start(stage.question(subject)).with_cache(cache);
        let live = walk.run(|source, request| {
            let node = &stage.nodes[source.index()];
            Some(serve(&stage.cluster, &node.signer, &node.pages, request))
        });
        let (answer, proof) = (live.answer, walk.proof());
        let trimmed = proof.trimmed(&answer, &stage.cluster).unwrap();
        let offline = trimmed.check(&stage.cluster).unwrap().answer;
        assert_eq!(Answer { stats: answer.stats, ..offline }, answer);
        let other = Answer { complete: !answer.complete, ..answer };
        assert!(proof.trimmed(&other, &stage.cluster).is_none());
        [proof, trimmed].map(|it| it.bytes())
    };
    let mut spared = 0;
    for node in [3, 2, 1, 0] {
        let [[_, alone], [whole, shared]] = [Arc::default(), cache.clone()].map(|it| ask(node, it));
        assert!(shared <= alone + 16, "{shared} {alone}");
        spared += whole - shared;
    }
    assert!(spared > 0);
}
