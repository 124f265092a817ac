//! Checking files as a third party would: with the roster, and no cluster.

use std::time::Instant;

use anyhow::Result;
use inquest_check::{Evidence, Question, check_file, save_evidence};
use inquest_query::{Asker, Inquiry};

/// One file's check.
pub struct Checked {
    pub bytes: usize,
    /// Infinite if the file was rejected.
    pub ms: f64,
}

/// Asks once more, saves the answer, and checks that file.
pub async fn answer(asker: &Asker, question: &Question) -> Result<(Inquiry, Checked)> {
    let inquiry = asker.ask(question.clone()).await?;
    let checked = check(asker, &asker.save(&inquiry.answer, &inquiry.proof()));
    Ok((inquiry, checked))
}

pub fn evidence(asker: &Asker, evidence: &Evidence) -> Checked {
    check(asker, &save_evidence(evidence, &asker.cluster()).unwrap_or_default())
}

fn check(asker: &Asker, file: &str) -> Checked {
    let started = Instant::now();
    let checked = check_file(file.as_bytes(), &asker.cluster());
    let ms = checked.map_or(f64::INFINITY, |_| started.elapsed().as_secs_f64() * 1e3);
    Checked { bytes: file.len(), ms }
}
