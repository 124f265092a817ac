//! What a benchmark prints: one named figure a line, with the headline last.

use std::fmt;

use serde_json::Value;

/// The promises, as counts that must be zero.
pub(super) const ZEROS: [&str; 4] = [
    "fabricated_causes_verified",
    "correct_nodes_called_liars",
    "confirmed_events_lost",
    "touched_contradictions_unnamed",
];

/// Those that only `lies` counts.
pub(super) const ZEROS_OF_LIES: [&str; 4] = [
    "files_rejected_offline",
    "questions_with_two_digests",
    "questions_with_two_statuses",
    "replayable_lies_not_in_status",
];

#[derive(Clone, Debug, Default)]
pub struct Figures(Vec<(String, Value)>);

impl Figures {
    pub fn to_json(&self) -> Value {
        Value::Object(self.0.iter().cloned().collect())
    }

    /// The names of the counts that must be zero and are not.
    pub fn broken_promises(&self) -> Vec<&str> {
        let is_zero = |name: &str| {
            ZEROS.contains(&name) || ZEROS_OF_LIES.contains(&name) || name.ends_with("wrong")
        };
        let broken = self.0.iter().filter(|(name, count)| is_zero(name.as_str()) && *count != 0);
        broken.map(|(name, _)| name.as_str()).collect()
    }

    pub(super) fn put(&mut self, name: &str, value: impl Into<Value>) {
        self.0.push((name.to_owned(), value.into()));
    }

    /// NaN if there is no such figure.
    pub(super) fn number(&self, name: &str) -> f64 {
        let found = self.0.iter().find(|(it, _)| it == name);
        found.and_then(|(_, value)| value.as_f64()).unwrap_or(f64::NAN)
    }

    /// Rounds to three decimals. JSON has no infinity, so that becomes `"inf"`.
    pub(super) fn measure(&mut self, name: &str, value: f64) {
        match value {
            f64::INFINITY => self.put(name, "inf"),
            _ => self.put(name, (value * 1e3).round() / 1e3),
        }
    }

    /// Puts `{prefix}p50_ms` and `{prefix}p99_ms`.
    pub(super) fn waits(&mut self, prefix: &str, ms: &[f64]) {
        self.measure(&format!("{prefix}p50_ms"), quantile(ms, 0.5));
        self.measure(&format!("{prefix}p99_ms"), quantile(ms, 0.99));
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let line = |(name, value): &(String, Value)| match value {
            Value::String(text) => format!("{name:<36} {text}"),
            _ => format!("{name:<36} {value}"),
        };
        f.write_str(&self.0.iter().map(line).collect::<Vec<_>>().join("\n"))
    }
}

/// By nearest rank, so that the p99 of a few samples is the worst. NaN if there are none.
pub(super) fn quantile(samples: &[f64], share: f64) -> f64 {
    let mut sorted = samples.to_vec();
    sorted.sort_by(f64::total_cmp);
    let rank = (share * sorted.len() as f64).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_wrong_answers_in_a_hundred_make_the_p99_infinite() {
        let mut waits: Vec<_> = (1..=100).map(f64::from).collect();
        waits[99] = f64::INFINITY;
        assert_eq!(quantile(&waits, 0.99), 99.0);
        waits[98] = f64::INFINITY;
        let mut figures = Figures::default();
        figures.waits("", &waits);
        assert_eq!(figures.to_json(), serde_json::json!({"p50_ms": 50.0, "p99_ms": "inf"}));
    }
}
