//! The end of a question on a machine that has no time for it.
//!
//! The checks of a question end with its allowance. The last pass over them, the check of a
//! proof and an audit's replay are bounded only by their work, which takes any time on cores
//! that others hold.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use crate::cpu::CpuTimes;

/// As long as a gateway gives to a request.
const PATIENCE: Duration = Duration::from_secs(110);
const SAMPLE: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this machine is too busy, and has not finished the question in {} s; narrow it, or ask again later or from another machine",
    PATIENCE.as_secs()
)]
pub struct Starved;

/// Awaits a question that `began` then. Past its time, it goes on only while it gets the cores.
pub async fn unless_starved<T>(
    began: Instant,
    question: impl Future<Output = T>,
) -> Result<T, Starved> {
    race(began, question, CpuTimes::now).await
}

async fn race<T>(
    began: Instant,
    question: impl Future<Output = T>,
    cpu: impl Fn() -> CpuTimes,
) -> Result<T, Starved> {
    let starvation = async {
        sleep_until(began + PATIENCE - SAMPLE).await;
        loop {
            let earlier = cpu();
            sleep(SAMPLE).await;
            if cpu().was_starved(earlier, SAMPLE) {
                return Starved;
            }
        }
    };
    tokio::select! {
        biased;
        answer = question => Ok(answer),
        starved = starvation => Err(starved),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_late_question_ends_only_if_it_waits_for_cores() {
        let (brief, long) = (PATIENCE - SAMPLE / 2, 5 * PATIENCE);
        for (why, running, waiting, takes, outcome) in [
            ("starved", 0.05, 0.95, long, Err(Starved)),
            ("starved on many cores", 8.0, 24.0, long, Err(Starved)),
            ("starved, but in time", 0.05, 0.95, brief, Ok(())),
            ("free cores", 30.0, 1.0, long, Ok(())),
            ("a slow transfer", 0.001, 0.01, long, Ok(())),
        ] {
            let began = Instant::now();
            let cpu = || {
                let [running, waiting] = [running, waiting].map(|it| began.elapsed().mul_f64(it));
                CpuTimes { running, waiting }
            };
            let ends = if outcome.is_ok() { takes } else { PATIENCE };
            assert_eq!(race(began, sleep(takes), cpu).await, outcome, "{why}");
            assert_eq!(began.elapsed(), ends, "{why}");
        }
    }
}
