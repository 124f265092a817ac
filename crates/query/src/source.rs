//! Where a client's answers come from: the nodes, or a gateway.

use std::sync::Arc;

use inquest_check::{Answer, Cluster, Question};
use inquest_net::Lead;
use inquest_roster::{NodeId, Time};
use inquest_rules::has_alias;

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

    /// The cluster's time, if it is shown to be before `limit`. A source that may lie cannot show that.
    fn date_before(&self, _limit: Time) -> impl Future<Output = Option<Time>> + Send {
        std::future::ready(None)
    }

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
/// An address or a name with a domain may also stand for another node in that version, and a bare
/// word for a table.
pub async fn resolve<T>(
    source: &impl Source,
    typed: &[&String],
    read: impl Fn(&Cluster) -> Result<T, BadQuery>,
) -> Result<T, BadQuery> {
    let known = source.cluster();
    let first = read(&known);
    let may_be_table = |text: &str| {
        !text.contains(['.', ':', '@'])
            && known.roster().members().all(|(_, member)| member.name != text)
            && known.latest_program().tuple_for_bare(text).is_some()
    };
    let may_differ = match &first {
        Ok(_) => typed.iter().any(|text| has_alias(known.roster(), text) || may_be_table(text)),
        Err(error) => error.may_need_newer_roster(),
    };
    if !may_differ {
        return first;
    }
    let _best_effort = source.horizon().await;
    read(&source.cluster())
}

/// The same for an order to one node, which may know of a version that no seal has yet.
pub async fn resolve_at_node<T>(
    asker: &Asker,
    typed: &[&String],
    read: impl Fn(&Cluster) -> Result<(NodeId, T), BadQuery>,
) -> Result<(NodeId, T), BadQuery> {
    let (mut node, _) = resolve(asker, typed, &read).await?;
    loop {
        asker.locate(node).await;
        let (meant, order) = read(&asker.cluster())?;
        if std::mem::replace(&mut node, meant) == meant {
            return Ok((node, order));
        }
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

    async fn date_before(&self, limit: Time) -> Option<Time> {
        crate::leads::date_before(self.client(), limit).await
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
