//! Where a client's answers come from: the nodes, or a gateway.

use std::sync::Arc;

use inquest_check::{Answer, Cluster, Question};
use inquest_net::Lead;
use inquest_roster::{NodeId, Time};

use crate::{AskError, Asker, BadQuery, Changes, ChangesQuestion};

pub trait Source: Sync {
    type Error: Send;

    /// If so, its word on a [lead](Source::leads) moves a window only where the query asks for that.
    const MAY_LIE: bool = false;

    fn cluster(&self) -> Arc<Cluster>;

    /// The newest sealed instant. Getting it also brings [`Source::cluster`] up to date.
    fn horizon(&self) -> impl Future<Output = Result<Time, Self::Error>> + Send;

    /// What `sealed` stands for in a window.
    fn newest_sealed(&self) -> impl Future<Output = Result<Time, Self::Error>> + Send {
        self.horizon()
    }

    /// See [`Asker::present`].
    fn present(
        &self,
        node: Option<NodeId>,
    ) -> impl Future<Output = Result<Time, Self::Error>> + Send;

    /// See [`Asker::leads`].
    fn leads(
        &self,
        times: [Time; 2],
    ) -> impl Future<Output = Result<[Lead; 2], Self::Error>> + Send;

    fn changes(
        &self,
        question: &ChangesQuestion,
    ) -> impl Future<Output = Result<Changes, Self::Error>> + Send;

    /// A checked answer.
    fn answer(
        &self,
        question: Question,
    ) -> impl Future<Output = Result<Answer, Self::Error>> + Send;
}

/// Reads what an operator typed, which may name something in a roster version yet to be learned.
pub async fn resolve<T>(
    source: &impl Source,
    read: impl Fn(&Cluster) -> Result<T, BadQuery>,
) -> Result<T, BadQuery> {
    match read(&source.cluster()) {
        Err(error) if error.may_need_newer_roster() && source.horizon().await.is_ok() => {
            read(&source.cluster())
        }
        read => read,
    }
}

impl Source for Asker {
    type Error = AskError;

    fn cluster(&self) -> Arc<Cluster> {
        self.cluster()
    }

    async fn horizon(&self) -> Result<Time, AskError> {
        Ok(self.seal().await?.horizon())
    }

    async fn present(&self, node: Option<NodeId>) -> Result<Time, AskError> {
        self.present(node).await
    }

    async fn leads(&self, times: [Time; 2]) -> Result<[Lead; 2], AskError> {
        Ok(self.leads(times).await)
    }

    async fn changes(&self, question: &ChangesQuestion) -> Result<Changes, AskError> {
        crate::changes::count(self, question).await
    }

    async fn answer(&self, question: Question) -> Result<Answer, AskError> {
        Ok(self.ask(question).await?.answer)
    }
}
