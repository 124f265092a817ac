//! Complete answers to one question share one digest, and seals never take anything back.

use super::{Case, each_answer};

pub(super) fn check(case: &Case) -> Vec<String> {
    let mut broken = each_answer(case, |asked, answer, broken| {
        if let Some(first) = case
            .complete_answer(asked.number)
            .filter(|first| answer.complete && first.digest != answer.digest)
        {
            tracing::debug!(
                "the first answer: {}",
                serde_json::to_string_pretty(first).unwrap_or_default()
            );
            broken.push("two complete answers have different digests".into());
        }
    });
    let history = &case.world.history;
    broken.extend(
        history.forks.iter().map(|height| format!("there are two seals at height {height}")),
    );
    let seals: Vec<_> = history.seals.values().collect();
    for [(_, earlier), (seen, later)] in seals.array_windows().copied() {
        let blocks = |node| later.row(node).map_or(0, |row| row.head.body.blocks);
        if later.horizon() < earlier.horizon()
            || earlier.rows().any(|row| row.head.body.blocks > blocks(row.head.signer))
        {
            broken.push(format!("seal {} takes something back", later.height()));
        }
        if later.time() > seen.plus_ms(CLOCK_ERROR_MS) {
            broken.push(format!("seal {} is dated {}, at {seen}", later.height(), later.time()));
        }
    }
    broken
}

/// How far ahead of the true time a seal may be dated.
const CLOCK_ERROR_MS: u64 = 1_000;
