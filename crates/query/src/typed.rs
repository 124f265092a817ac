//! From typed words to a question, and from its answer back to whoever typed them. The command line
//! and the gateway both go this way.

use inquest_check::{Answer, Cluster, Question, Scope, Subject};
use jiff::Zoned;
use jiff::tz::TimeZone;

use crate::dating::{ambiguous, as_typed_again};
use crate::histories::{OtherHistory, on_other_branches, other_histories};
use crate::screen::{Line, Screen, printable, repeat_command};
use crate::spelling::{self, may_be_about_a_typo};
use crate::{BadQuery, Dated, Query, Source, Verb, read_in_cluster_time};

/// A question with the words that it was read from.
#[derive(Clone)]
pub struct Typed {
    pub question: Question,
    /// For [`Noted::names_clock`].
    pub names_clock: bool,
    query: Query,
    /// See [`Dated::if_real`].
    if_real: Option<Scope>,
    notes: Vec<String>,
}

/// What is shown beside an answer. It is no part of a saved one.
#[derive(Default, serde::Serialize)]
pub struct Review {
    /// What was noticed about the way in which it was asked.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub other_histories: Vec<OtherHistory>,
}

impl Typed {
    /// The outer error is the source's, and the inner one the operator's.
    pub async fn read<S: Source>(
        source: &S,
        verb: Verb,
        mut query: Query,
        now: &Zoned,
    ) -> Result<Result<Self, BadQuery>, S::Error> {
        if let Err(misfit) = query.check_fits(Some(verb)) {
            return Ok(Err(misfit));
        }
        let read =
            |query: &Query, cluster: &Cluster, now: &Zoned| query.question(verb, cluster, now);
        let about = |question: &Question| {
            let is_dated = !matches!(question.subject, Subject::Event { .. });
            is_dated.then_some((question.subject.about().0, question.scope))
        };
        let mut question = read_in_cluster_time(source, &mut query, now, read, about).await?;
        if let (Err(BadQuery::NoNode(_)), Some(typed)) = (&question, query.tuple.clone()) {
            let home = match query.question(Verb::Find, &source.cluster(), now) {
                Ok(find) => spelling::home(source, &typed, &find).await?,
                Err(mistake) => Err(mistake),
            };
            question = match home {
                Ok(node) => {
                    query.node = node.map(|node| source.cluster().roster().name(node));
                    read_in_cluster_time(source, &mut query, now, read, about).await?
                }
                Err(mistake) => Err(mistake),
            };
        }
        Ok(question.map(|Dated { read, if_real, notes, names_clock }| Self {
            question: read,
            names_clock,
            query,
            if_real,
            notes,
        }))
    }

    /// A refusal if the answer shows that the question was mistyped.
    pub async fn review(&self, source: &impl Source, answer: &Answer) -> Result<Review, BadQuery> {
        if let Some(review) = self.review_at_once(answer, &source.cluster())? {
            return Ok(review);
        }
        self.check_clock(source, answer).await?;
        let other_histories = other_histories(source, &self.question, answer).await;
        let mut notes = self.notes.clone();
        if other_histories.is_empty() && may_be_about_a_typo(answer) {
            let typed = self.query.tuple.as_deref().unwrap_or_default();
            notes.extend(spelling::check(source, typed, &self.question, answer).await?);
        }
        Ok(Review { notes, other_histories })
    }

    /// As [`Typed::review`], or None if that has to ask further questions.
    pub fn review_at_once(
        &self,
        answer: &Answer,
        cluster: &Cluster,
    ) -> Result<Option<Review>, BadQuery> {
        self.query.check_era(answer.question.event.as_deref())?;
        self.check_event(answer, cluster)?;
        let is_all = self.if_real.is_none()
            && !may_be_about_a_typo(answer)
            && on_other_branches(&self.question, cluster).is_empty();
        Ok(is_all.then(|| Review { notes: self.notes.clone(), ..Review::default() }))
    }

    /// Refuses a time that could be the cluster's or a real one, unless that makes no difference.
    async fn check_clock(&self, source: &impl Source, answer: &Answer) -> Result<(), BadQuery> {
        let Some(scope) = self.if_real else { return Ok(()) };
        let other = source.answer(Question { scope, ..self.question.clone() }).await.ok();
        let other = other.filter(|other| other.complete || !answer.complete);
        if other.is_some_and(|other| substance(&other) == substance(answer)) {
            return Ok(());
        }
        let dated = self.question.scope;
        Err(ambiguous([scope.from.ms_after(dated.from), scope.to.ms_after(dated.to)]))
    }

    /// Refuses an event that is not a change of the tuple that was typed beside its id.
    fn check_event(&self, answer: &Answer, cluster: &Cluster) -> Result<(), BadQuery> {
        let root = answer.vertices.iter().find(|vertex| Some(&vertex.id) == answer.root.as_ref());
        let (Some(_), Some(root), Some(pattern)) =
            (&self.query.event, root, self.query.pattern(cluster)?)
        else {
            return Ok(());
        };
        let (program, roster) = (cluster.latest_program(), cluster.roster());
        let read = |text| program.parse_tuple(text, roster).or(program.parse_key(text, roster));
        let mut sides =
            std::iter::once(&root.tuple).chain(&root.before).filter_map(|t| read(t).ok());
        if sides.any(|tuple| pattern.covering().iter().any(|pattern| pattern.matches(&tuple))) {
            return Ok(());
        }
        let asked = program.show_pattern(&pattern, roster);
        let reason = format!("{} is a change of {}, not of {asked}", root.id, root.tuple);
        Err(BadQuery::Mistaken { reason, meant: None })
    }
}

/// What an answer says, whatever its window.
fn substance(answer: &Answer) -> impl PartialEq + '_ {
    let Answer { tuples, nodes, changes, change_count, outcome, root, root_causes, .. } = answer;
    (tuples, nodes, changes, change_count, outcome, root, root_causes, answer.vertices.len())
}

/// An answer as a client prints it.
#[derive(serde::Serialize)]
pub struct Noted<'a> {
    #[serde(flatten)]
    pub answer: &'a Answer,
    #[serde(flatten)]
    pub review: &'a Review,
    /// Whether the commands that it suggests must say that their times are the cluster's.
    #[serde(skip)]
    pub names_clock: bool,
}

impl Noted<'_> {
    /// The command that asks exactly this question again.
    pub fn command(&self) -> String {
        repeat_command(&as_typed_again(&self.answer.question, self.names_clock))
    }

    /// The notes go before the last line, which is the command that repeats the question.
    pub fn text(&self, zone: TimeZone) -> String {
        let mut text = Screen::new(self.answer, zone).naming_clock(self.names_clock).verdict();
        let last_line = text.trim_end().rfind('\n').map_or(0, |at| at + 1);
        let branches = self.branch_lines().map(|it| format!("{:<7} {}\n", it.label, it.text));
        let notes = self.review.notes.iter().map(|note| format!("NOTE    {}\n", printable(note)));
        text.insert_str(last_line, &branches.chain(notes).collect::<String>());
        text
    }

    pub fn lines(&self, zone: TimeZone) -> Vec<Line> {
        let own = Screen::new(self.answer, zone).naming_clock(self.names_clock).lines();
        own.into_iter().chain(self.branch_lines()).collect()
    }

    fn branch_lines(&self) -> impl Iterator<Item = Line> {
        let all =
            self.review.other_histories.iter().flat_map(|it| it.lines().into_iter().enumerate());
        all.map(|(at, text)| Line {
            label: if at == 0 { "BRANCH" } else { "" }.into(),
            text: printable(&text).to_string(),
            vertex: None,
            folded: false,
        })
    }
}
