//! The cause of a change, shown while the rest of a slow answer is still being checked.
//!
//! `why-late` follows triggers alone, so it is a small question with the same trail.

use std::time::Duration;

use inquest_check::{Answer, Question, Subject};

use crate::Source;

/// Most answers are there by then, and cost no second question.
const SLOW: Duration = Duration::from_millis(500);

/// Awaits the `whole` answer to `question`. If a checked trail of triggers is there first, gives that
/// to `show`.
pub async fn with_early_cause<T>(
    source: &impl Source,
    question: &Question,
    whole: impl Future<Output = T>,
    show: impl FnOnce(&Answer),
) -> T {
    let early = async {
        let (Subject::Why { node, pattern, change: None } | Subject::Burst { node, pattern }) =
            question.subject.clone()
        else {
            return;
        };
        // A question about now is not slow while it waits for its seal.
        while source.horizon().await.is_ok_and(|horizon| horizon < question.scope.to) {
            tokio::time::sleep(SLOW).await;
        }
        tokio::time::sleep(SLOW).await;
        let trail = Question { subject: Subject::WhyLate { node, pattern }, ..*question };
        if let Ok(answer) = source.answer(trail).await
            && !answer.root_causes.is_empty()
        {
            show(&answer);
        }
    };
    let mut whole = std::pin::pin!(whole);
    tokio::select! {
        biased;
        answer = &mut whole => answer,
        () = early => whole.await,
    }
}
