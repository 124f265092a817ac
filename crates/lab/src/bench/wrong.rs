//! Keeps all that is known of a wrong answer, since its cluster is gone by the time anyone looks.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anstream::eprintln;
use anyhow::{Context, Result};
use inquest_net::{PRIVATE, replace_file};
use inquest_query::Asker;
use inquest_query::screen::Screen;
use jiff::tz::TimeZone;

use super::ask::Asked;
use super::judge::{Case, Truth};
use crate::cluster::{Lab, Plan};

const MAX_PRINTED: usize = 5;
pub const MAX_KEPT: usize = 100;

pub struct WrongAnswers {
    /// Made when the first one comes.
    folder: PathBuf,
    count: AtomicUsize,
    unanswered: AtomicUsize,
}

impl WrongAnswers {
    pub fn under(parent: &Path, seed: u64) -> Self {
        let (count, unanswered) = Default::default();
        Self { folder: parent.join(format!("wrong-{seed}")), count, unanswered }
    }

    /// Writes `N.txt` with the reason, the question and the expectation, and `N.json` with the
    /// answer. That is a saved answer, unless it came without its proof.
    pub fn keep(&self, lab: &Lab, truth: &Truth, case: &Case, asked: &Asked, reason: &str) {
        // Refusals come in hundreds, and must leave room for the answers that are false.
        if asked.answer.is_err() && self.unanswered.fetch_add(1, Relaxed) >= MAX_KEPT / 2 {
            return;
        }
        let number = self.count.fetch_add(1, Relaxed);
        let screen = |answer| Screen::new(answer, TimeZone::UTC).verdict();
        let screen = asked.answer.as_ref().map(screen).unwrap_or_default();
        let report = format!("wrong: {reason}\n{screen}");
        if number < MAX_PRINTED {
            eprintln!("{report}\nkept in {}\n", self.folder.display());
        }
        let write = || -> Result<()> {
            if number == 0 {
                fs::create_dir_all(&self.folder)?;
                fs::copy(lab.dir.roster_path(), self.folder.join("roster.json"))?;
                fs::copy(Plan::path(&lab.dir), self.folder.join("lab.json"))?;
                fs::write(self.folder.join("liars-and-outages.txt"), truth.troubles())?;
            }
            let (path, wait_ms) = (self.folder.join(number.to_string()), asked.wait_ms);
            let held: Vec<_> = case.expected.sightings.iter().map(|one| &one.held).collect();
            let report = format!("{report}\nafter {wait_ms:.0} ms\nheld {held:?}\n\n{case:#?}\n");
            fs::write(path.with_extension("txt"), report)?;
            let file = match (&asked.answer, &asked.proof) {
                (Ok(answer), Some(proof)) => Asker::open(&lab.dir)?.save(answer, proof),
                (Ok(answer), None) => serde_json::to_string(answer)?,
                (Err(_), _) => return Ok(()),
            };
            Ok(replace_file(&path.with_extension("json"), file.as_ref(), PRIVATE)?)
        };
        if number < MAX_KEPT
            && let Err(error) = write().context("cannot keep a wrong answer")
        {
            eprintln!("{error:#}");
        }
    }
}
