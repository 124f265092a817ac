//! Both ends of a gateway as a [`Source`] of answers.

use std::sync::Arc;

use inquest_check::{Answer, Cluster, Question};
use inquest_net::Lead;
use inquest_query::{Changes, ChangesQuestion, STALE_MS, Source};
use inquest_roster::{NodeId, Time};

use crate::gateway::Gateway;
use crate::{Problem, Remote, RemoteError};

/// The gateway's own asker, under the limits that hold for every client.
pub(crate) struct Queued<'a>(pub &'a Arc<Gateway>);

impl Source for Queued<'_> {
    type Error = Problem;

    fn cluster(&self) -> Arc<Cluster> {
        self.0.asker.cluster()
    }

    async fn horizon(&self) -> Result<Time, Problem> {
        Ok(self.0.asker.horizon().await?)
    }

    async fn present(&self, node: Option<NodeId>) -> Result<Time, Problem> {
        self.0.present(node).await
    }

    async fn date_before(&self, limit: Time) -> Option<Time> {
        self.0.asker.date_before(limit).await
    }

    async fn leads(&self, times: [Time; 2]) -> Result<[Lead; 2], Problem> {
        Ok(self.0.asker.leads(times).await)
    }

    async fn changes(&self, question: &ChangesQuestion) -> Result<Changes, Problem> {
        Ok(self.0.in_turn(self.0.asker.changes(question)).await??)
    }

    async fn answer(&self, question: Question) -> Result<Answer, Problem> {
        Ok(self.0.in_turn(self.0.asker.answer(question)).await??)
    }
}

impl Source for Remote {
    type Error = RemoteError;

    const MAY_LIE: bool = true;

    fn cluster(&self) -> Arc<Cluster> {
        self.cluster()
    }

    /// On the gateway's word. A false one can only make a question older, and the answer shows it.
    async fn horizon(&self) -> Result<Time, RemoteError> {
        let said: serde_json::Value = self.get("/api/horizon").await?;
        if said["roster_version"].as_u64() > Some(self.cluster().roster().version.into()) {
            self.refresh_roster().await?;
        }
        let horizon =
            said["horizon"].as_str().and_then(|text| text.parse::<jiff::Timestamp>().ok());
        horizon.map(Time::from).ok_or_else(|| self.garbled())
    }

    /// Nothing shows that no newer seal exists, so an old horizon could be a replayed one.
    async fn newest_sealed(&self) -> Result<Time, RemoteError> {
        let horizon = self.horizon().await?;
        match Time::now().ms_since(horizon) {
            ..=STALE_MS => Ok(horizon),
            _ => Err(RemoteError::Stale(horizon)),
        }
    }

    async fn present(&self, node: Option<NodeId>) -> Result<Time, RemoteError> {
        self.present(node).await
    }

    async fn leads(&self, times: [Time; 2]) -> Result<[Lead; 2], RemoteError> {
        self.leads(times).await
    }

    /// No proof comes with it, so the counts that the gateway has proven are proven again here.
    async fn changes(&self, question: &ChangesQuestion) -> Result<Changes, RemoteError> {
        let node = question.node.map(|node| self.cluster().roster().name(node));
        // Without the word, these dates could be taken for real times.
        let parameters = [
            ("tuple", question.tuple.clone()),
            ("node", node.unwrap_or_default()),
            ("from", format!("{} cluster", question.scope.from)),
            ("to", format!("{} cluster", question.scope.to)),
        ];
        let query = serde_urlencoded::to_string(parameters).expect("pairs of strings encode");
        let changes: Changes = self.get(&format!("/api/changes?{query}")).await?;
        if changes.seal.roster != self.cluster().rosters().fingerprint().to_string() {
            self.refresh_roster().await?;
        }
        changes.relayed(question, self).await.ok_or(RemoteError::OtherQuestion)
    }

    async fn answer(&self, question: Question) -> Result<Answer, RemoteError> {
        Ok(self.ask(&question).await?.answer)
    }
}
