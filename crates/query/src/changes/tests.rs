use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use inquest_check::answer::Change;
use inquest_check::{Answer, ChangeKind};
use inquest_net::Lead;
use inquest_roster::{Member, Rosters, SecretKey, Timing};

use super::*;
use inquest_find::KEYS_PER_TABLE;

const NODES: u16 = 8;
const LIARS: u16 = 5;
const TRUE_COUNT: u64 = 4;
/// With the renewals.
const RECORDS: u64 = 9;

/// Sealed logs in which every key changed [`TRUE_COUNT`] times, and the lead of their dates.
struct Sealed(Arc<Cluster>, Lead);

impl Source for Sealed {
    type Error = &'static str;

    fn cluster(&self) -> Arc<Cluster> {
        self.0.clone()
    }

    async fn horizon(&self) -> Result<Time, Self::Error> {
        Err("not asked for")
    }

    async fn present(&self, _: Option<NodeId>) -> Result<Time, Self::Error> {
        Err("not asked for")
    }

    async fn leads(&self, _: [Time; 2]) -> Result<[Lead; 2], Self::Error> {
        Ok([self.1; 2])
    }

    async fn changes(&self, _: &ChangesQuestion) -> Result<Changes, Self::Error> {
        Err("not asked for")
    }

    async fn answer(&self, _: Question) -> Result<Answer, Self::Error> {
        let flip = |before: &str| Change {
            id: String::new(),
            time: String::new(),
            change: ChangeKind::Flip,
            tuple: "new".into(),
            before: Some(before.into()),
        };
        let mut changes = vec![flip("old"); TRUE_COUNT as usize];
        changes.resize(RECORDS as usize, flip("new"));
        Ok(Answer { complete: true, change_count: RECORDS, changes, ..Answer::default() })
    }
}

/// It learns a second roster with its first seal, and fails with the number of tables that it is to count.
struct Outdated([Arc<Cluster>; 2], AtomicUsize);

impl Source for Outdated {
    type Error = String;

    fn cluster(&self) -> Arc<Cluster> {
        self.0[self.1.load(Relaxed)].clone()
    }

    async fn horizon(&self) -> Result<Time, String> {
        self.1.store(1, Relaxed);
        Ok(Time::now())
    }

    async fn present(&self, _: Option<NodeId>) -> Result<Time, String> {
        Ok(Time::now())
    }

    async fn leads(&self, _: [Time; 2]) -> Result<[Lead; 2], String> {
        Ok(Default::default())
    }

    async fn changes(&self, question: &ChangesQuestion) -> Result<Changes, String> {
        Err(question.keys.patterns.len().to_string())
    }

    async fn answer(&self, _: Question) -> Result<Answer, String> {
        Err("not asked for".into())
    }
}

fn cluster() -> Cluster {
    cluster_with("")
}

fn cluster_with(more_rules: &str) -> Cluster {
    let member = |number| Member {
        name: format!("r-{number}"),
        key: SecretKey::generate().public(),
        address: format!("127.0.0.1:{}", 7400 + number),
        standing: Standing::Active,
    };
    let (nodes, operators) = ((0..NODES).map(member).collect(), Vec::new());
    let program = include_str!("../../../../programs/routing.rules").to_owned() + more_rules;
    let roster = Roster { version: 0, nodes, operators, program, timing: Timing::default() };
    Cluster::new(Rosters::found(&SecretKey::generate(), roster).unwrap()).unwrap()
}

fn route(cluster: &Cluster, number: u16) -> Key {
    let [high, low] = number.to_be_bytes();
    let text = format!("route(10.{high}.{low}.0/24)");
    Key::from_slice(cluster.latest_program().parse_key(&text, cluster.roster()).unwrap().key())
}

/// `changes route` after its recount, where `times(node, prefix)` is the truth.
async fn recounted(times: impl Fn(u16, u16) -> u64) -> (Tally, Cluster) {
    let cluster = cluster();
    let count = |is_asked: &dyn Fn(&Key) -> bool, nodes: BTreeSet<NodeId>| {
        let counts = |by: NodeId| {
            let all = (0..1_000).filter(|&prefix| times(by.0, prefix) > 0).map(|prefix| {
                let (key, count) = (route(&cluster, prefix), times(by.0, prefix));
                KeyCount { key, count, last: 0, until: Time(0) }
            });
            let all = all.filter(|it| is_asked(&it.key)).sorted_by_key(|it| it.count);
            let (keys, busiest) = (all.len() as u64, all.rev().take(KEYS_PER_TABLE).collect());
            (by, NodeCounts { by, counts: Counts { busiest, keys, ..Counts::default() } })
        };
        Tally { counts: nodes.into_iter().map(counts).collect(), ..Tally::default() }
    };
    let mut tally = count(&|_| true, (0..NODES).map(NodeId).collect());
    let again = |keys: Counted, nodes| std::future::ready(count(&|key| keys.has(key), nodes));
    tally.recount(cluster.latest_program(), again).await;
    (tally, cluster)
}

#[tokio::test]
async fn the_busiest_key_is_found_though_half_the_nodes_have_busier_ones() {
    let (tally, cluster) = recounted(|node, prefix| match (node, prefix) {
        (_, 0) => 5,
        (..4, ..=120) => 6,
        _ => 0,
    })
    .await;
    let first = &tally.by_tuple()[0];
    assert_eq!((&first[0].1.key, report::sum(first)), (&route(&cluster, 0), 40));
    assert!(tally.gaps.is_empty());
}

#[tokio::test]
async fn a_busiest_key_that_no_node_lists_leaves_a_gap() {
    let own = |node, prefix| if prefix / 100 == node { 6 } else { 0 };
    let (tally, _) =
        recounted(|node, prefix| if prefix == 999 { 5 } else { own(node, prefix) }).await;
    assert_eq!(tally.gaps.len(), 1);
}

#[tokio::test]
async fn no_key_is_ranked_while_a_busier_one_is_missing() {
    let times = |node, prefix| match prefix {
        900 => 90,
        901 => 10,
        999 => 5,
        _ if prefix / 100 == node => 6,
        _ => 0,
    };
    let (tally, cluster) = recounted(times).await;
    let ranked = tally.ranked().map(|nodes| nodes[0].1.key.clone()).collect_vec();
    assert!(tally.gaps.is_empty());
    assert_eq!(ranked, [900, 901].map(|prefix| route(&cluster, prefix)));
}

#[tokio::test]
async fn liars_cannot_put_keys_of_their_choice_at_the_top() {
    let (sealed, mut tally) = (Sealed(Arc::new(cluster()), Lead::default()), Tally::default());
    let key = |number| route(&sealed.0, number);
    for node in 0..NODES {
        let (key, count) = if node < LIARS { (key(node), u64::MAX) } else { (key(99), TRUE_COUNT) };
        let busiest = vec![KeyCount { key, count, last: 0, until: Time(0) }];
        let counts = Counts { busiest, ..Counts::default() };
        tally.counts.insert(NodeId(node), NodeCounts { by: NodeId(node), counts });
    }
    tally.prove_leaders(&sealed, Scope { from: Time(0), to: Time(1), lookback_ms: 0 }).await;

    let [only] = &tally.by_tuple()[..] else { panic!("a false count is still listed") };
    assert!(only.len() == usize::from(NODES - LIARS) && only[0].1.key == key(99));
    assert!(tally.gaps.keys().copied().eq((0..LIARS).map(NodeId)));
}

#[tokio::test]
async fn a_node_that_counts_renewals_is_corrected_and_not_doubted() {
    let (sealed, mut tally) = (Sealed(Arc::new(cluster()), Lead::default()), Tally::default());
    let busiest =
        vec![KeyCount { key: route(&sealed.0, 1), count: RECORDS, last: 0, until: Time(0) }];
    let counts = Counts { busiest, ..Counts::default() };
    tally.counts.insert(NodeId(0), NodeCounts { by: NodeId(0), counts });
    tally.prove_leaders(&sealed, Scope { from: Time(0), to: Time(1), lookback_ms: 0 }).await;
    assert_eq!(tally.by_tuple()[0][0].1.count, TRUE_COUNT);
    assert!(tally.gaps.is_empty() && tally.checked.values().eq([&true]));
}

#[tokio::test]
async fn all_inputs_are_those_of_the_newest_roster() {
    let versions = ["", "input drain()."].map(|more| Arc::new(cluster_with(more)));
    let query = Query { to: Some("-1m".into()), ..Query::default() };
    let counted = ask_changes(&Outdated(versions, 0.into()), query, &Zoned::now()).await;
    assert_eq!(counted.err().as_deref(), Some("4"));
}

#[tokio::test]
async fn a_lead_that_few_notaries_tell_of_moves_no_relative_time() {
    let now: Zoned = "2027-01-04T12:00:00Z[UTC]".parse().unwrap();
    let typed = Time::from(now.timestamp()).minus_ms(300_000);
    for (is_doubtful, meant) in [(false, typed.plus_ms(60_000)), (true, typed)] {
        let relative_ms = [if is_doubtful { 0 } else { 60_000 }, 60_000];
        let lead = Lead { ms: 60_000, relative_ms, has_led: true, ..Lead::default() };
        let source = Sealed(Arc::new(cluster()), lead);
        let mut query = Query { at: Some("-5m".into()), ..Query::default() };
        let about = |scope: &Scope| Some((None, *scope));
        let dated = read_in_cluster_time(&source, &mut query, &now, Query::scope, about).await;
        let dated = dated.unwrap().unwrap();
        assert_eq!((dated.read.to, dated.if_real.is_some()), (meant, is_doubtful));
    }
}

#[tokio::test]
async fn a_time_at_which_the_cluster_was_behind_is_moved_back_or_doubted() {
    let now: Zoned = "2027-01-04T12:00:00Z[UTC]".parse().unwrap();
    let typed = Time::from(now.timestamp()).minus_ms(300_000);
    let lead = Lead { lag_ms: [60_000; 2], has_led: true, ..Lead::default() };
    let (source, moved) = (Sealed(Arc::new(cluster()), lead), typed.minus_ms(60_000));
    for (at, meant) in [
        (format!("{typed} real"), (moved, None)),
        (format!("{typed} cluster"), (typed, None)),
        (format!("{typed}"), (typed, Some(moved))),
        ("-5m".into(), (moved, None)),
    ] {
        let mut query = Query { at: Some(at), ..Query::default() };
        let about = |scope: &Scope| Some((None, *scope));
        let dated = read_in_cluster_time(&source, &mut query, &now, Query::scope, about).await;
        let dated = dated.unwrap().unwrap();
        assert_eq!((dated.read.to, dated.if_real.map(|it| it.to)), meant);
    }
}

#[test]
fn a_default_window_does_not_begin_before_the_retention() {
    let (cluster, now) = (cluster(), Zoned::now());
    let oldest = Time::from(now.timestamp()).minus_ms(cluster.roster().timing.retention_ms);
    let (node, tuple) = (Some("r-0".into()), Some("route(_)".into()));
    let to = oldest.plus_ms(5 * 60_000);
    let query = Query { node, tuple, to: Some(to.to_string()), ..Query::default() };
    let history = query.question(crate::Verb::History, &cluster, &now).unwrap().scope;
    for Scope { from, .. } in [history, query.changes(&cluster, &now).unwrap().scope] {
        assert!(oldest < from && from < to, "{from} to {to}");
    }
    let earlier = Query { to: Some(oldest.to_string()), ..query }.changes(&cluster, &now).unwrap();
    assert_eq!(earlier.scope.from, oldest.minus_ms(DEFAULT_SPAN_MS));
}
