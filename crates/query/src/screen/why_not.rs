//! The verdict on a tuple that never came, or never went.

use inquest_check::answer::Outcome;

use super::{Screen, words};

/// How many edits of a cure are shown.
const FEW_EDITS: usize = 4;

impl Screen<'_> {
    pub(super) fn why_not(&mut self) {
        let (question, outcome) = (&self.answer.question, self.answer.outcome);
        let outcome = outcome.unwrap_or(Outcome::Unknown);
        let (node, tuple) = (question.node.as_deref(), question.tuple.as_deref());
        let (node, tuple) = (node.unwrap_or_default(), tuple.unwrap_or_default());
        match self.root() {
            Some(root) if outcome == Outcome::Happened => {
                self.line("DID", format!("it did happen after all, {}", self.window()));
                self.headline(root);
            }
            _ => {
                let label = if question.gone { "STAYED" } else { "ABSENT" };
                let outcome = words::outcome(outcome);
                self.line(label, format!("{tuple} at {node} {}: {outcome}", self.window()));
            }
        }
        self.causes();
        self.cure();
        self.root().into_iter().for_each(|root| self.trail(root));
        self.answer.nearest.iter().for_each(|change| self.point_to("LATER", change));
    }

    fn cure(&mut self) {
        let (shown, others) = self.answer.cure.split_at(self.answer.cure.len().min(FEW_EDITS));
        let more = (!others.is_empty()).then(|| format!("and {} more edits", others.len()));
        let edits = shown.iter().map(ToString::to_string).chain(more);
        for (index, edit) in edits.enumerate() {
            self.line(if index == 0 { "CURE" } else { "" }, edit);
        }
    }
}

#[cfg(test)]
mod tests {
    use inquest_check::Answer;
    use jiff::tz::TimeZone;
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn a_few_like_causes_and_a_failed_condition_are_not_folded() {
        let note = "`Id != Mine` did not hold, with Id = 7 and Mine = 7";
        let vertex = |n: usize| {
            from_value(json!({
                "id": n.to_string(), "node": format!("r-{n}"), "time": "2027-01-05T03:19:44.209Z",
                "kind": if n < 20 { "absent" } else { "input" }, "tuple": "cluster(7)",
                "status": "verified", "self_reported": false, "causes": [(n + 1).to_string()],
                "note": (n == 10).then_some(note),
            }))
            .unwrap()
        };
        let mut answer = Answer {
            root: Some("0".into()),
            root_causes: vec!["20".into(), "21".into()],
            outcome: Some(Outcome::Filtered),
            vertices: (0..22).map(vertex).collect(),
            ..Answer::default()
        };
        answer.question.verb = "why-not".into();
        let text = Screen::new(&answer, TimeZone::UTC).verdict();
        for shown in [note, "r-20 put cluster(7)", "r-21 put cluster(7)", "folded"] {
            assert!(text.contains(shown), "{text}");
        }
    }
}
