//! Whether an answer is about what the operator meant. "None" is true of any typo, so an answer
//! that found nothing is followed by a few small questions about what does exist.

use std::time::Duration;

use inquest_check::answer::{Gap, Outcome};
use inquest_check::{Answer, Cluster, Question, Scope, Subject};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Column, Kind, Pattern, Program, Table, Type, Value};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{BadQuery, ChangesQuestion, Source};

/// How long an answer is held back for those questions. It outlasts a silent node, so that a busy
/// machine or fleet gets the same notes and exit code as a quiet one.
const PATIENCE: Duration = Duration::from_secs(20);
/// How far before a window's end every node counts the changes of a name. Counting takes as long as
/// the span is busy, so the search widens in steps, and only if the question names no node.
const SPANS_MS: [u64; 4] = [600_000, 3_600_000, 86_400_000, u64::MAX];
const UNFINISHED: &str = "the search for a typo did not finish; check the spelling";

/// Notes for an answer that [`may_be_about_a_typo`], or a refusal if it clearly is. `typed` is the
/// tuple as it was typed.
pub(crate) async fn check(
    source: &impl Source,
    typed: &str,
    question: &Question,
    answer: &Answer,
) -> Result<Vec<String>, BadQuery> {
    let (cluster, mut notes) = (source.cluster(), Vec::new());
    let Some(search) = Search::new(source, &cluster, typed, question) else { return Ok(notes) };
    match timeout(PATIENCE, search.run(question, answer, &mut notes)).await {
        Ok(searched) => searched?,
        Err(_) => notes.push(UNFINISHED.to_owned()),
    }
    Ok(notes)
}

/// The same for keys that did not change in a window. `held` asks what stood at its end.
pub(crate) async fn check_unchanged(
    source: &impl Source,
    typed: &str,
    held: &Question,
) -> Result<Vec<String>, BadQuery> {
    if !held.subject.about().1.is_some_and(Pattern::is_exact) {
        return Ok(Vec::new());
    }
    match timeout(PATIENCE, source.answer(held.clone())).await {
        Ok(Ok(answer)) if may_be_about_a_typo(&answer) => check(source, typed, held, &answer).await,
        Ok(Ok(_)) => Ok(Vec::new()),
        _ => Ok(vec![UNFINISHED.to_owned()]),
    }
}

/// The node that was given the job, or other such name, in a question that names no node. None if
/// its tuple has no such name, or belongs at other nodes, as a worker's does. The outer error is the
/// source's.
pub(crate) async fn home<S: Source>(
    source: &S,
    typed: &str,
    question: &Question,
) -> Result<Result<Option<NodeId>, BadQuery>, S::Error> {
    let cluster = source.cluster();
    let Some(search) = Search::new(source, &cluster, typed, question) else { return Ok(Ok(None)) };
    let program = cluster.latest_program();
    let columns = program.table(search.pattern.table()).into_iter().flat_map(|it| &it.columns);
    let name = Vec::from_iter(columns.filter(|it| it.ty == Type::Text).take(1).cloned());
    if introducing(program, &name).is_some_and(|list| !program.is_held_with(search.pattern, list)) {
        return Ok(Ok(None));
    }
    // Unless the name is very new, this need not wait for a seal.
    if let Some(to) = source.horizon().await.ok().filter(|&horizon| horizon < search.scope.to) {
        let sealed = Search {
            scope: Scope { from: to, to, ..search.scope },
            window: None,
            failure: Mutex::default(),
            ..search
        };
        if let Ok(Names::Known(holder @ Some(_))) = sealed.names().await {
            return Ok(Ok(holder));
        }
    }
    let (names, failure) = (search.names().await, search.failure.into_inner());
    match (names, failure) {
        (Ok(Names::Known(holder @ Some(_))), _) | (Ok(Names::Known(holder)), None) => {
            Ok(Ok(holder))
        }
        (_, Some(failure)) => Err(failure),
        (Ok(Names::Unknown(reason)), None) => Ok(Err(BadQuery::Mistaken { reason, meant: None })),
        (Err(mistake), None) => Ok(Err(mistake)),
    }
}

/// A clause about the first gap that may have taken a name for good.
fn permanent(gaps: &[Gap]) -> Option<String> {
    let Gap { node, reason, .. } = gaps.iter().find(|gap| !gap.retry)?;
    Some(format!(", but {node} may have had it ({reason})"))
}

/// The input table that has just these columns.
fn introducing<'p>(program: &'p Program, columns: &[Column]) -> Option<&'p Table> {
    program.tables().iter().find(|it| it.kind == Kind::Input && it.columns == columns)
}

/// Whether the answer would look the same if its tuple had never existed.
pub(crate) fn may_be_about_a_typo(answer: &Answer) -> bool {
    let is_empty = answer.root.is_none()
        && answer.tuples.is_empty()
        && answer.changes.is_empty()
        && answer.nearest.is_empty();
    let is_unexplained = |outcome| {
        use Outcome::{NeverHeld, NeverOriginated, NotOriginated, Unknown};
        matches!(outcome, NeverOriginated | NotOriginated | NeverHeld | Unknown)
    };
    answer.question.tuple.is_some() && answer.outcome.map_or(is_empty, is_unexplained)
}

struct Search<'a, S: Source> {
    /// Why one of its questions got no answer. It then cannot say that a name does not exist.
    failure: Mutex<Option<S::Error>>,
    source: &'a S,
    cluster: &'a Cluster,
    node: Option<NodeId>,
    pattern: &'a Pattern,
    /// The end of the question's window.
    scope: Scope,
    /// All of that window, unless a name has to stand at its end.
    window: Option<Scope>,
    /// Whether only a value was typed, so that its table is a guess.
    is_bare: bool,
}

enum Names {
    /// With the node that has them, unless the pattern has no name or that node was not reached.
    Known(Option<NodeId>),
    Unknown(String),
}

impl<'a, S: Source> Search<'a, S> {
    fn new(
        source: &'a S,
        cluster: &'a Cluster,
        typed: &str,
        question: &'a Question,
    ) -> Option<Self> {
        let (node, pattern) = question.subject.about();
        let is_bare = cluster.latest_program().tuple_for_bare(typed).is_some();
        let scope = Scope { from: question.scope.to, ..question.scope };
        Some(Self {
            failure: Mutex::default(),
            source,
            cluster,
            node,
            pattern: pattern?,
            scope,
            window: Some(question.scope),
            is_bare,
        })
    }

    async fn run(
        &self,
        question: &Question,
        answer: &Answer,
        notes: &mut Vec<String>,
    ) -> Result<(), BadQuery> {
        let tuple = self.show(self.pattern);
        let never = |node| {
            let node = self.cluster.roster().name(node);
            format!("{tuple} matches nothing that {node} has held, as far back as was searched")
        };
        match question.subject {
            _ if !answer.complete => {}
            Subject::Why { node, change: None, .. }
            | Subject::Burst { node, .. }
            | Subject::WhyLate { node, .. }
            | Subject::History { node, .. }
            | Subject::Effects { node, .. } => notes.push(never(node)),
            Subject::Get { node, .. } => {
                let pattern = self.pattern.clone();
                if let Some(past) = self.ask(Subject::History { node, pattern }).await {
                    match past.changes.last() {
                        Some(last) => {
                            let (time, id) = (&last.time, &last.id);
                            notes.push(format!(
                                "it last changed at {time}: inquest why --event {id}"
                            ));
                            return Ok(());
                        }
                        None => notes.extend(past.complete.then(|| never(node))),
                    }
                }
            }
            Subject::Find { .. } => {
                notes.push(format!("no node held {tuple} at {}; check its spelling", self.scope.to))
            }
            _ => {}
        }
        if answer.complete {
            notes.extend(self.covering_prefix().await);
        }
        match self.names().await? {
            Names::Unknown(note) => notes.push(note),
            Names::Known(Some(holder)) if Some(holder) != self.node => {
                notes.push(format!("that name was given to {}", self.cluster.roster().name(holder)))
            }
            Names::Known(_) => {}
        }
        Ok(())
    }

    /// What is held in place of a prefix that has the wrong length.
    async fn covering_prefix(&self) -> Option<String> {
        let (program, roster) = (self.cluster.latest_program(), self.cluster.roster());
        let net =
            program.pattern_values(self.pattern).into_iter().find_map(|value| match value {
                Some(Value::Prefix(net)) if !self.pattern.address() => Some(net),
                _ => None,
            })?;
        let by_address =
            self.show(self.pattern).replacen(&net.to_string(), &net.addr().to_string(), 1);
        let held = self.held(self.node, program.parse_pattern(&by_address, roster).ok()?).await?;
        let key = program.parse_key(held.tuples.first()?, roster).ok()?;
        let key = (!self.pattern.matches_key(key.key())).then(|| program.show(&key, roster))?;
        Some(format!("the longest match for {} is {key}", net.addr()))
    }

    /// Holds each text in the pattern against the input table that introduces such names: a job
    /// against `job(JOB)`, and then a task against `task(JOB, TASK)`.
    async fn names(&self) -> Result<Names, BadQuery> {
        let program = self.cluster.latest_program();
        let Some(table) = program.table(self.pattern.table()) else {
            return Ok(Names::Known(None));
        };
        let mut values = program.pattern_values(self.pattern);
        let (mut columns, mut earlier, mut holder) = (Vec::new(), Vec::new(), self.node);
        for (index, column) in table.columns.iter().enumerate() {
            let typed = match &values[index] {
                Some(Value::Text(typed)) => typed.clone(),
                None if column.ty == Type::Text => break,
                _ => continue,
            };
            columns.push(column.clone());
            let Some(list) = introducing(program, &columns) else { break };
            let Ok(all) = program.pattern(list.id, &earlier) else { break };
            earlier.push(Some(Value::Text(typed.clone())));
            let Ok(exact) = program.pattern(list.id, &earlier) else { break };
            // Only the first name can have been given to another node.
            let wider = holder.filter(|_| earlier.len() == 1).map(|_| None);
            let mut found = None;
            for place in std::iter::once(holder).chain(wider) {
                found = self.names_in(place, &exact).await.0.pop();
                if found.is_some() {
                    break;
                }
            }
            if let Some((_, node)) = found {
                holder = Some(node);
                continue;
            }
            let short = match self.former_holder(holder, wider.unwrap_or(holder), &exact).await {
                Ok(node) => {
                    holder = Some(node);
                    continue;
                }
                Err(short) => short,
            };
            let (known, is_all) = self.names_in(wider.unwrap_or(holder), &all).await;
            // A log that could not be read a moment ago may have it after all.
            if let Some((_, node)) = known.iter().find(|(name, _)| *name == typed) {
                holder = Some(*node);
                continue;
            }
            let distance =
                |name: &str| strsim::osa_distance(&name.to_lowercase(), &typed.to_lowercase());
            let nearest = known.into_iter().map(|(name, _)| name).min_by_key(|name| distance(name));
            let is_other_case = nearest.as_ref().is_some_and(|name| distance(name) == 0);
            if !is_all && !is_other_case {
                return Ok(Names::Known(None));
            }
            values[index] = nearest.map(Value::Text);
            let meant =
                values[index].as_ref().and_then(|_| program.pattern(table.id, &values).ok());
            let meant = meant.map(|it| if self.pattern.is_outgoing() { it.outgoing() } else { it });
            return self.unknown(
                format!("no {} `{typed}` was found{short}", column.name),
                &typed,
                meant.map(|it| self.show(&it)),
                is_other_case,
            );
        }
        Ok(Names::Known(holder))
    }

    /// The node that last had a name that has been cleared away: `holder` within the lookback, or else
    /// lately at `place`. If none did, a clause that says where the search fell short, if it did.
    async fn former_holder(
        &self,
        holder: Option<NodeId>,
        place: Option<NodeId>,
        name: &Pattern,
    ) -> Result<NodeId, String> {
        let Some(window) = self.window else { return Err(String::new()) };
        let spans = SPANS_MS.into_iter().take(if holder.is_some() { 1 } else { SPANS_MS.len() });
        let (mut since, mut is_whole, mut lost) = (window.to, true, None);
        for span_ms in spans.map(|it| it.min(window.lookback_ms.max(SPANS_MS[0]))).dedup() {
            let question = ChangesQuestion::of_key(self.cluster, place, name, window, span_ms);
            let changes = self.noted(self.source.changes(&question).await);
            let changed = changes.iter().flat_map(|it| &it.keys);
            let last = changed.max_by(|one, other| one.until.cmp(&other.until));
            if let Some(node) = last.and_then(|last| self.cluster.roster().find(&last.node).ok()) {
                return Ok(node);
            }
            lost = lost.or_else(|| permanent(&changes.as_ref()?.missing));
            is_whole &= changes.is_some_and(|it| it.complete);
            since = if is_whole { question.scope.from } else { since };
        }
        let short = |lost: Option<String>, since: Option<Time>| {
            lost.or(since.map(|time| format!(" since {time}"))).unwrap_or_default()
        };
        let Some(node) = holder else {
            return Err(short(lost, (since > window.cutoff()).then_some(since)));
        };
        let past = self.ask(Subject::History { node, pattern: name.clone() }).await;
        let lost = lost.or_else(|| permanent(&past.as_ref()?.missing));
        match past.filter(|it| it.complete || !it.changes.is_empty()) {
            Some(past) if past.changes.is_empty() => {
                Err(short(lost, past.searched_from.as_deref().and_then(Time::parse)))
            }
            Some(_) => Ok(node),
            None => Err(short(lost, Some(since))),
        }
    }

    /// A name that is merely new is no mistake: a script may be waiting for it to appear.
    fn unknown(
        &self,
        reason: String,
        typed: &str,
        meant: Option<String>,
        is_other_case: bool,
    ) -> Result<Names, BadQuery> {
        if is_other_case {
            return Err(BadQuery::Mistaken { reason, meant });
        }
        if self.is_bare {
            let tables = self.cluster.latest_program().tables().iter().map(|table| &table.name);
            let table = tables.into_iter().find(|name| strsim::osa_distance(name, typed) <= 2);
            let reason = format!("there is no table `{typed}`, and {reason}");
            return Err(BadQuery::Mistaken { reason, meant: table.cloned().or(meant) });
        }
        let nearest = meant.map(|meant| format!("; the nearest is in {meant}"));
        Ok(Names::Unknown(reason + &nearest.unwrap_or_default()))
    }

    /// The last column of each match, with the node that holds it, and whether those are all.
    async fn names_in(
        &self,
        node: Option<NodeId>,
        pattern: &Pattern,
    ) -> (Vec<(String, NodeId)>, bool) {
        let (program, roster) = (self.cluster.latest_program(), self.cluster.roster());
        let held = self.held(node, pattern.clone()).await.unwrap_or_default();
        let name = |(index, text): (usize, &String)| {
            let holder = node.or_else(|| roster.find(held.nodes.get(index)?).ok())?;
            match program.values(&program.parse_tuple(text, roster).ok()?).pop()?? {
                Value::Text(name) => Some((name, holder)),
                _ => None,
            }
        };
        (held.tuples.iter().enumerate().filter_map(name).collect(), held.complete)
    }

    async fn held(&self, node: Option<NodeId>, pattern: Pattern) -> Option<Answer> {
        match node {
            Some(node) => self.ask(Subject::Get { node, pattern }).await,
            None => self.ask(Subject::Find { pattern }).await,
        }
    }

    async fn ask(&self, subject: Subject) -> Option<Answer> {
        self.noted(self.source.answer(Question { subject, scope: self.scope }).await)
    }

    fn noted<T>(&self, reply: Result<T, S::Error>) -> Option<T> {
        reply.map_err(|error| *self.failure.lock() = Some(error)).ok()
    }

    fn show(&self, pattern: &Pattern) -> String {
        self.cluster.latest_program().show_pattern(pattern, self.cluster.roster())
    }
}

#[cfg(test)]
mod tests;
