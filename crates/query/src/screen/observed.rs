//! What an answer about observed tables must say beside its trail.

use inquest_check::answer::Basis;
use itertools::Itertools;

use super::{Screen, words};

impl Screen<'_> {
    pub(super) fn observations(&mut self) {
        let unexplained = self.answer.unexplained.iter().filter_map(|id| self.vertex(id));
        let lines = unexplained.map(|it| {
            (
                "UNEXPLAINED",
                format!("{} had {}, and nothing that it saw accounts for that", it.node, it.tuple),
            )
        });
        self.some_of(lines.collect(), "unexplained observations");
        let causes = self.answer.root_causes.iter().filter_map(|id| self.vertex(id));
        let unprompted = causes.filter(|it| {
            it.observed.as_ref().is_some_and(|it| it.basis == Some(Basis::Unprompted))
        });
        let lines = unprompted.map(|it| {
            ("UNSEEN", format!("{} {}, but not what set that off", it.node, words::bare_deed(it)))
        });
        self.some_of(lines.collect(), "such changes");
        let bases = self.answer.vertices.iter().filter_map(|it| it.observed.as_ref()?.basis);
        if bases.into_iter().any(|basis| basis == Basis::Possible) {
            self.line(
                "EITHER",
                "several changes came in time to be the cause, and nothing but time ranks them",
            );
        }
        let vertices = self.answer.vertices.iter();
        let guessed = vertices.filter(|it| it.observed.as_ref().is_some_and(|it| it.guessed));
        let triggers = guessed.filter_map(|it| self.vertex(it.trigger.as_ref()?));
        // `why-not` also has the trail of the tuple's last removal, which need not be a cause.
        let triggers = triggers.filter(|&it| {
            let trail = std::iter::successors(Some(it), |it| self.vertex(it.trigger.as_ref()?));
            self.answer.outcome.is_none()
                || trail
                    .take(self.answer.vertices.len())
                    .any(|it| self.answer.root_causes.contains(&it.id))
        });
        let lines = triggers.unique_by(|it| &it.id).map(|it| {
            let (deed, time) = (words::bare_deed(it), self.clock(&it.time, "%T%.3f"));
            (
                "GUESS",
                format!("only its time, {time}, links this to what followed: {} {deed}", it.node),
            )
        });
        self.some_of(lines.collect(), "guesses");
        if self.answer.vertices.iter().any(|vertex| vertex.observed.is_some()) {
            let text =
                "each step is its node's signed word on what it saw; rules and times link them";
            self.line("OBSERVED", text);
        }
    }
}
