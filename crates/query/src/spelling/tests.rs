use std::sync::Arc;

use inquest_check::answer::Change;
use inquest_net::Lead;
use inquest_roster::{Member, Roster, Rosters, SecretKey, Standing, Timing};
use serde_json::json;

use super::*;
use crate::Changes;

const NOW: Time = Time(1_800_000_000_000);
const HOUR_MS: u64 = 3_600_000;

/// One node, which cleared a job at some time, and can count only so long a span. With none, it is busy.
struct Cleared {
    cluster: Arc<Cluster>,
    at: Time,
    countable_ms: u64,
}

impl Source for Cleared {
    type Error = ();

    fn cluster(&self) -> Arc<Cluster> {
        self.cluster.clone()
    }

    async fn horizon(&self) -> Result<Time, ()> {
        Ok(NOW)
    }

    async fn present(&self, _: Option<NodeId>) -> Result<Time, ()> {
        Ok(NOW)
    }

    async fn leads(&self, _: [Time; 2]) -> Result<[Lead; 2], ()> {
        Err(())
    }

    async fn changes(&self, question: &ChangesQuestion) -> Result<Changes, ()> {
        (self.countable_ms > 0).then_some(()).ok_or(())?;
        let complete = NOW.ms_since(question.scope.from) <= self.countable_ms;
        let key = json!({
            "node": "r-0", "tuple": "", "count": 1, "last": "", "until": "", "self_reported": true,
            "command": "",
        });
        let keys = Vec::from_iter((complete && question.scope.from <= self.at).then_some(key));
        let Answer { question, seal, .. } = Answer::default();
        let changes = json!({
            "version": 1, "question": question, "complete": complete, "keys": keys, "tuples": [],
            "change_count": 0, "key_count": 0, "nodes_counted": 1, "nodes_changed": 0,
            "missing": [], "seal": seal, "command": "",
        });
        Ok(serde_json::from_value(changes).unwrap())
    }

    async fn answer(&self, question: Question) -> Result<Answer, ()> {
        let is_listed = matches!(question.subject, Subject::History { .. })
            && question.scope.cutoff() <= self.at;
        let change = json!({ "id": "r-0@1", "time": "", "change": "disappear", "tuple": "" });
        let changes = is_listed.then(|| serde_json::from_value::<Change>(change).unwrap());
        Ok(Answer { complete: true, changes: Vec::from_iter(changes), ..Answer::default() })
    }
}

/// Where `nightly` is found, if it was cleared so many hours ago.
async fn found(node: Option<NodeId>, hours: u64, countable_ms: u64) -> Result<NodeId, String> {
    let (name, address, standing) = ("r-0".into(), "host:1".into(), Standing::Active);
    let nodes = [Member { name, key: SecretKey::generate().public(), address, standing }].into();
    let (program, timing) = (inquest_rules::STANDARD.to_owned(), Timing::default());
    let roster = Roster { version: 0, nodes, operators: Vec::new(), program, timing };
    let cluster = Cluster::new(Rosters::found(&SecretKey::generate(), roster).unwrap()).unwrap();
    let pattern =
        cluster.latest_program().parse_pattern("done(nightly)", cluster.roster()).unwrap();
    let subject = match node {
        Some(node) => Subject::Get { node, pattern },
        None => Subject::Find { pattern },
    };
    let scope = Scope { from: NOW, to: NOW, lookback_ms: timing.lookback_ms };
    let source =
        Cleared { cluster: cluster.into(), at: NOW.minus_ms(hours * HOUR_MS), countable_ms };
    let home = home(&source, "nightly", &Question { subject, scope }).await;
    home.map_err(|()| "busy")?.map(Option::unwrap).map_err(|error| error.to_string())
}

#[tokio::test]
async fn a_cleared_job_is_found_throughout_the_lookback() {
    for node in [None, Some(NodeId(0))] {
        for hours in [1, 9, 150] {
            assert_eq!(found(node, hours, u64::MAX).await, Ok(NodeId(0)));
        }
        assert!(found(node, 200, u64::MAX).await.unwrap_err().ends_with("was found"));
    }
}

#[tokio::test]
async fn a_search_for_a_job_that_stops_short_says_where() {
    let refusal = found(None, 9, HOUR_MS).await.unwrap_err();
    assert!(refusal.ends_with(&format!("was found since {}", NOW.minus_ms(HOUR_MS))), "{refusal}");
    assert_eq!(found(Some(NodeId(0)), 9, HOUR_MS).await, Ok(NodeId(0)));
}

#[tokio::test]
async fn a_search_that_is_refused_does_not_say_that_there_is_no_such_job() {
    assert_eq!(found(None, 9, 0).await, Err("busy".into()));
}
