//! A question as it is typed, on the command line or in a URL.

use inquest_check::answer::parse_event_id;
use inquest_check::{ChangeKind, Cluster, Question, Scope, Subject};
use inquest_roster::{NodeId, Time, UnknownNode};
use inquest_rules::{ParseError, Pattern, find_node, unpasted};
use jiff::Zoned;
use serde::{Deserialize, Serialize};

use crate::{BadTime, Source, When, parse_span_ms};

const SECOND_MS: u64 = 1_000;
const AROUND_MS: u64 = 5 * 60_000;
/// How far back `history` goes when no time is given.
const HISTORY_MS: u64 = 24 * 3_600_000;
/// A default window does not begin in time that may expire while its question waits.
const EXPIRING_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verb {
    Why,
    WhyNot,
    WhyLate,
    Effects,
    History,
    Get,
    Find,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Query {
    pub node: Option<String>,
    pub tuple: Option<String>,
    pub event: Option<String>,
    pub change: Option<ChangeKind>,
    pub last: bool,
    pub gone: bool,
    pub at: Option<String>,
    pub around: Option<String>,
    pub from: Option<String>,
    pub to: Option<String>,
    pub lookback: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum BadQuery {
    #[error(transparent)]
    Node(#[from] UnknownNode),
    #[error("in `{text}`, column {}: {}{}", .error.column, .error.message, hint(.error))]
    Tuple { text: String, error: ParseError },
    #[error(transparent)]
    Time(#[from] BadTime),
    #[error(
        "give a node before the tuple; `inquest changes {0}` shows where it changed, and `inquest find {0}` who holds it"
    )]
    NoNode(String),
    #[error("{0}")]
    Usage(&'static str),
    /// The words are well formed, but what the logs hold shows that they cannot be what was meant.
    #[error("{reason}{}", .meant.as_ref().map(|m| format!("; did you mean `{m}`?")).unwrap_or_default())]
    Mistaken { reason: String, meant: Option<String> },
}

impl BadQuery {
    pub fn may_need_newer_roster(&self) -> bool {
        matches!(self, Self::Node(_) | Self::Tuple { .. })
    }
}

impl Query {
    pub fn question(
        &self,
        verb: Verb,
        cluster: &Cluster,
        now: &Zoned,
    ) -> Result<Question, BadQuery> {
        let pattern = || self.pattern(cluster)?.ok_or(BadQuery::Usage("give a tuple"));
        let node = || self.node(cluster);
        let subject = match (verb, &self.event) {
            (Verb::Why, Some(event)) => self.event_subject(event, cluster)?,
            (Verb::Why, None) if !self.last && self.change.is_none() => {
                Subject::Burst { node: node()?, pattern: pattern()? }
            }
            (Verb::WhyLate, _) => Subject::WhyLate { node: node()?, pattern: pattern()? },
            (Verb::Why, None) => {
                Subject::Why { node: node()?, pattern: pattern()?, change: self.change }
            }
            (Verb::WhyNot, _) if self.gone => {
                Subject::WhyStill { node: node()?, pattern: pattern()? }
            }
            (Verb::WhyNot, _) => Subject::WhyNot { node: node()?, pattern: pattern()? },
            (Verb::Effects, _) => {
                Subject::Effects { node: node()?, pattern: self.pattern(cluster)? }
            }
            (Verb::History, _) => Subject::History { node: node()?, pattern: pattern()? },
            (Verb::Get, _) => Subject::Get { node: node()?, pattern: pattern()? },
            (Verb::Find, _) => Subject::Find { pattern: pattern()? },
        };
        let lists =
            matches!(subject, Subject::History { .. } | Subject::Effects { pattern: None, .. });
        let mut scope = if lists { self.window(cluster, now)? } else { self.scope(cluster, now)? };
        if matches!(subject, Subject::Event { .. }) {
            (scope.from, scope.to) = (now.timestamp().into(), now.timestamp().into());
        }
        let timeless = [&self.at, &self.around, &self.from].iter().all(|time| time.is_none());
        if verb == Verb::History && timeless {
            scope.from = default_start(scope.to, HISTORY_MS, cluster, now.timestamp().into());
        }
        Ok(Question { subject, scope })
    }

    /// Refuses a parameter that the question would ignore. No verb means `changes`.
    pub(crate) fn check_fits(&self, verb: Option<Verb>) -> Result<(), BadQuery> {
        let is = |wanted| verb == Some(wanted);
        let (has_event, has_change) = (self.event.is_some(), self.change.is_some());
        let misfits = [
            (has_event && !is(Verb::Why), "only `why` takes `event`"),
            (has_change && !is(Verb::Why), "only `why` takes `change`"),
            (self.last && !is(Verb::Why), "only `why` takes `last`"),
            (has_event && has_change, "give either `event` or `change`"),
            (self.gone && !is(Verb::WhyNot), "only `why-not` takes `gone`"),
            (self.node.is_some() && is(Verb::Find), "`find` asks every node; `get` asks one"),
        ];
        misfits.into_iter().find(|misfit| misfit.0).map_or(Ok(()), |it| Err(BadQuery::Usage(it.1)))
    }

    /// The window, but only its end if that is `at` one second. So a log's stamp leads to the change
    /// within that second, or else to the last one before it.
    pub fn scope(&self, cluster: &Cluster, now: &Zoned) -> Result<Scope, BadQuery> {
        let window = self.window(cluster, now)?;
        let at = self.at.as_ref().map(|at| When::parse(at, now)).transpose()?;
        let is_stamp = at.is_some_and(|at| at.last.ms_since(at.first) < SECOND_MS);
        Ok(Scope { from: if is_stamp { window.to } else { window.from }, ..window })
    }

    /// A span or an `around` that has not ended yet ends now.
    fn window(&self, cluster: &Cluster, now: &Zoned) -> Result<Scope, BadQuery> {
        let when = |text: &Option<String>| text.as_ref().map(|t| When::parse(t, now)).transpose();
        let now = Time::from(now.timestamp());
        let until = |when: &When, last: Time| last.min(now.max(when.first));
        let (from, to) =
            match (when(&self.at)?, when(&self.around)?, when(&self.from)?, when(&self.to)?) {
                (None, None, None, None) => (now, now),
                (Some(at), None, None, None) => (at.first, until(&at, at.last)),
                (None, Some(at), None, None) => {
                    (at.first.minus_ms(AROUND_MS), until(&at, at.first.plus_ms(AROUND_MS)))
                }
                (None, None, Some(from), None) => (from.first, now.max(from.first)),
                (None, None, Some(from), Some(to)) => (from.first, until(&to, to.last)),
                (None, None, None, Some(to)) => (until(&to, to.last), until(&to, to.last)),
                _ => {
                    return Err(BadQuery::Usage("give one of --at, --around, or --from with --to"));
                }
            };
        if from > to {
            return Err(BadQuery::Usage("the window ends before it starts; swap its ends"));
        }
        let lookback_ms = match &self.lookback {
            None => cluster.roster().timing.lookback_ms,
            Some(text) => parse_span_ms(text)
                .ok_or(BadQuery::Usage("a lookback is a length of time, such as 90m or 7d"))?,
        };
        Ok(Scope { from, to, lookback_ms })
    }

    /// Puts the newest sealed instant wherever the window says `sealed`.
    pub async fn pin_sealed<S: Source>(&mut self, source: &S) -> Result<(), S::Error> {
        let times = [&mut self.at, &mut self.around, &mut self.from, &mut self.to];
        let mut horizon = None;
        for time in times {
            if time.as_ref().is_some_and(|time| time.trim().eq_ignore_ascii_case("sealed")) {
                if horizon.is_none() {
                    horizon = Some(format!("{} cluster", source.newest_sealed().await?));
                }
                time.clone_from(&horizon);
            }
        }
        Ok(())
    }

    /// What was assumed in reading the window, for whoever reads the answer.
    pub fn notes(&self, now: &Zoned) -> Vec<String> {
        self.times().filter_map(|time| When::parse(time, now).ok()?.note).collect()
    }

    pub(crate) fn times(&self) -> impl Iterator<Item = &String> {
        [&self.at, &self.around, &self.from, &self.to].into_iter().flatten()
    }

    pub(crate) fn node(&self, cluster: &Cluster) -> Result<NodeId, BadQuery> {
        let name = match (&self.node, &self.tuple) {
            (Some(name), _) => name,
            (None, Some(tuple)) if find_node(cluster.roster(), tuple).is_err() => {
                return Err(BadQuery::NoNode(shlex::try_quote(tuple).unwrap_or_default().into()));
            }
            (None, _) => return Err(BadQuery::Usage("give a node and a tuple")),
        };
        if name.contains('(') {
            return Err(BadQuery::Usage("the node comes first, and then the tuple"));
        }
        Ok(find_node(cluster.roster(), name)?)
    }

    pub(crate) fn pattern(&self, cluster: &Cluster) -> Result<Option<Pattern>, BadQuery> {
        let program = cluster.latest_program();
        let parse = |typed: &String| {
            let text = program.tuple_for_bare(typed).unwrap_or_else(|| typed.clone());
            let pattern = program.parse_pattern(&text, cluster.roster());
            pattern.map_err(|mut error| {
                if let Some(tuple) =
                    program.tuple_for_name(typed, cluster.roster()).filter(|it| *it != text)
                {
                    let first = error.hint.map(|hint| hint + "; ").unwrap_or_default();
                    error.hint = Some(format!("{first}if all of it is a name, write `{tuple}`"));
                }
                BadQuery::Tuple { text, error }
            })
        };
        self.tuple.as_ref().map(parse).transpose()
    }

    /// Refuses an id whose event a recovery has lost. The sealed log has the one `found` in its place.
    pub(crate) fn check_era(&self, found: Option<&str>) -> Result<(), BadQuery> {
        let era = |id: &str| parse_event_id(id).map(|(.., era)| era);
        match self.event.as_deref().map(unpasted).zip(found) {
            Some((typed, found)) if era(&typed) != era(found) => Err(BadQuery::Mistaken {
                reason: format!(
                    "{typed} is not in the sealed log: a recovery has cut the log before it, and \
                     {found} has its position now. `history` shows what is left of that time"
                ),
                meant: None,
            }),
            _ => Ok(()),
        }
    }

    /// A node or tuple beside the id must be the event's. Only the answer shows the tuple.
    fn event_subject(&self, event: &str, cluster: &Cluster) -> Result<Subject, BadQuery> {
        let event = unpasted(event);
        let (name, position, _) = parse_event_id(&event)
            .ok_or(BadQuery::Usage("an event id looks like r-3@1207; `history` lists them"))?;
        let node = find_node(cluster.roster(), name)?;
        if self.node.is_some() && self.node(cluster)? != node {
            let asked = cluster.roster().name(self.node(cluster)?);
            let reason = format!("{event} is an event at {name}, not at {asked}");
            return Err(BadQuery::Mistaken { reason, meant: None });
        }
        self.pattern(cluster)?;
        Ok(Subject::Event { node, position })
    }
}

/// The start of a window that was given none: `span_ms` before its end, as far as that is kept.
pub fn default_start(to: Time, span_ms: u64, cluster: &Cluster, now: Time) -> Time {
    let kept_ms = cluster.roster().timing.retention_ms;
    let oldest = now.minus_ms(kept_ms - EXPIRING_MS.min(kept_ms / 4));
    let start = to.minus_ms(span_ms.min(kept_ms / 2));
    // Nothing expires in an outage, so an earlier window may be kept whole. If not, it is refused.
    if oldest < to { start.max(oldest) } else { start }
}

fn hint(error: &ParseError) -> String {
    error.hint.as_ref().map(|hint| format!("; {hint}")).unwrap_or_default()
}
