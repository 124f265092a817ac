use std::sync::Arc;

use inquest_check::Answer;
use inquest_roster::{Member, Roster, Rosters, SecretKey, Standing, Timing};

use super::*;

const NODES: u16 = 8;
const LIARS: u16 = 5;
const TRUE_COUNT: u64 = 4;

/// Sealed logs in which every key changed [`TRUE_COUNT`] times.
struct Sealed(Arc<Cluster>);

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

    async fn changes(&self, _: &ChangesQuestion) -> Result<Changes, Self::Error> {
        Err("not asked for")
    }

    async fn answer(&self, _: Question) -> Result<Answer, Self::Error> {
        Ok(Answer { complete: true, change_count: TRUE_COUNT, ..Answer::default() })
    }
}

fn cluster() -> Cluster {
    let member = |number| Member {
        name: format!("r-{number}"),
        key: SecretKey::generate().public(),
        address: format!("127.0.0.1:{}", 7400 + number),
        standing: Standing::Active,
    };
    let (nodes, operators) = ((0..NODES).map(member).collect(), Vec::new());
    let program = include_str!("../../../../programs/routing.rules").to_owned();
    let roster = Roster { version: 0, nodes, operators, program, timing: Timing::default() };
    Cluster::new(Rosters::found(&SecretKey::generate(), roster).unwrap()).unwrap()
}

#[tokio::test]
async fn liars_cannot_put_keys_of_their_choice_at_the_top() {
    let (sealed, mut tally) = (Sealed(Arc::new(cluster())), Tally::default());
    let key = |number: u16| {
        let text = format!("route(10.{number}.0.0/16)");
        Key::from_slice(
            sealed.0.latest_program().parse_key(&text, sealed.0.roster()).unwrap().key(),
        )
    };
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
