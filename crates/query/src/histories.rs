//! What `get` and `history` show of a log that has had several histories.
//!
//! An answer reads one branch of a log. Each other one that bears its time is asked about by itself, and shown beside it.

use inquest_check::answer::Change;
use inquest_check::{Answer, Cluster, FaultKind, Question, Scope, Subject};
use inquest_log::Head;
use inquest_roster::{Signed, Time, decode};
use serde::Serialize;

use crate::Source;

/// The latest this many are read.
const MAX_BRANCHES: usize = 16;

/// What another branch has, where that differs from the answer.
#[derive(Clone, Debug, Serialize)]
pub struct OtherHistory {
    /// Whether the node has gone on from it. If not, a recovery has left it.
    pub sealed: bool,
    /// For `get`, all that it has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tuples: Option<Vec<String>>,
    /// For `history`, those that the answer lacks.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<Change>,
    /// Why that may not be all, or not be true.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

/// The same question for each branch that it may not have read. None unless a recovery has left one of that time.
pub fn on_other_branches(
    Question { subject, scope }: &Question,
    cluster: &Cluster,
) -> Vec<Question> {
    let (Subject::Get { node, pattern } | Subject::History { node, pattern }) = subject else {
        return Vec::new();
    };
    let lists_changes = matches!(subject, Subject::History { .. });
    let on = |branch, scope| {
        let subject =
            Subject::OnBranch { node: *node, pattern: pattern.clone(), lists_changes, branch };
        Question { subject, scope }
    };
    let left = cluster.rosters().left_branches(*node).filter_map(|branch| {
        let Head { root, closed, .. } = decode::<Signed<Head>>(&branch.head).ok()?.body;
        let (from, to): (Time, Time) = (branch.from.plus_ms(1), scope.to.min(closed));
        match lists_changes && scope.from < scope.to {
            true => (scope.from.max(from) <= to).then(|| Scope {
                from: scope.from.max(branch.from),
                to,
                ..*scope
            }),
            false => (from..=closed).contains(&scope.to).then_some(*scope),
        }
        .map(|scope| on(Some(root), scope))
    });
    let mut questions = Vec::from_iter(left.take(MAX_BRANCHES));
    if !lists_changes && !questions.is_empty() {
        questions.insert(0, on(None, *scope));
    }
    questions
}

/// `answer` is that of the `question`.
pub(crate) async fn other_histories(
    source: &impl Source,
    question: &Question,
    answer: &Answer,
) -> Vec<OtherHistory> {
    let (mut others, is_get) =
        (Vec::<OtherHistory>::new(), matches!(question.subject, Subject::Get { .. }));
    for question in on_other_branches(question, &source.cluster()) {
        let sealed = matches!(question.subject, Subject::OnBranch { branch: None, .. });
        let mut other = OtherHistory { sealed, tuples: None, changes: Vec::new(), reason: None };
        match source.answer(question).await {
            Err(_) => other.reason = Some("it could not be read; ask again".into()),
            Ok(found) => {
                other.reason = flaw(&found);
                let mut shown = others.iter().flat_map(|it| &it.tuples).chain([&answer.tuples]);
                let is_news = is_get && shown.all(|tuples| *tuples != found.tuples);
                other.tuples = is_news.then_some(found.tuples);
                let shown = others.iter().flat_map(|it| &it.changes).chain(&answer.changes);
                other.changes = found.changes;
                other.changes.retain(|change| shown.clone().all(|it| it != change));
            }
        }
        if other.tuples.is_some() || !other.changes.is_empty() || other.reason.is_some() {
            others.push(other);
        }
    }
    others
}

/// Its time is a permanent gap in any case, which the first answer has too.
fn flaw(answer: &Answer) -> Option<String> {
    let lie = answer.faults.iter().find(|fault| fault.kind == FaultKind::Lied);
    let unread = answer.missing.iter().find(|gap| gap.retry).map(|gap| gap.reason.clone());
    let is_cut = answer.more_changes || answer.change_count > answer.changes.len() as u64;
    let cut = || is_cut.then(|| "it has earlier changes too; narrow the window".to_owned());
    lie.map(|it| format!("{} lied: {}", it.node, it.summary)).or(unread).or_else(cut)
}

impl OtherHistory {
    /// The first says which history it is.
    pub(crate) fn lines(&self) -> Vec<String> {
        let which = match self.sealed {
            true => "the history that the node has gone on from",
            false => "a history that a recovery has left",
        };
        let heading = match &self.tuples {
            Some(tuples) if tuples.is_empty() => format!("{which} has no such tuple at that time"),
            None if self.changes.is_empty() => format!("{which} bears that time too"),
            _ => format!("{which} has:"),
        };
        let change = |Change { time, change, tuple, .. }: &Change| {
            format!("{time}  {}  {tuple}", format!("{change:?}").to_lowercase())
        };
        let rows = self.tuples.iter().flatten().cloned().chain(self.changes.iter().map(change));
        [heading].into_iter().chain(rows).chain(self.reason.clone()).collect()
    }
}
