//! `changes`: which keys changed in a window, where and how often.
//!
//! Proving that would move every node's index for the window. So each node counts in its own sealed
//! log, and the result is its own word. The counts that lead the list are then proven, so that a
//! liar cannot put a key of its choice at the top.

mod gather;
mod recount;
mod relayed;
mod report;
mod screen;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::future::join_all;
use inquest_check::answer::Gap;
use inquest_check::{
    Answer, Certified, ChangeKind, Cluster, Question, Scope, Subject, Verifier, lost_spans,
};
use inquest_find::{Counted, Counts, KeyCount};
use inquest_log::Key;
use inquest_roster::{NodeId, Roster, Standing, Time};
use inquest_rules::{Kind, Observed, Pattern};
use itertools::Itertools;
use jiff::Zoned;
use tokio::time::{Instant, timeout_at};

pub use self::report::{ChangedKey, ChangedTuple, Changes, NewRules};
use crate::dating::read_in_cluster_time;
use crate::{AskError, Asker, BadQuery, Query, Source, default_start, spelling};

/// Resets are listed like a table of this name, and can be asked for by it.
const RESET: &str = "reset";
/// The window's length if only its end is given.
const DEFAULT_SPAN_MS: u64 = 600_000;
/// How many of the leading tuples have their busiest count proven, and how long that may take.
const PROVEN: usize = 3;
const PROVING: Duration = Duration::from_millis(600);

#[derive(Clone, Debug)]
pub struct ChangesQuestion {
    pub node: Option<NodeId>,
    /// As the answer shows it.
    pub tuple: String,
    /// For `_` and `reset`, the first table of inputs.
    pattern: Pattern,
    keys: Counted,
    pub scope: Scope,
    /// Whether the commands in the answer say that their times are the cluster's.
    names_clock: bool,
}

/// The reason, and whether asking again can help.
type Gaps = BTreeMap<NodeId, (String, bool)>;

/// What the nodes said, and what is known of it.
#[derive(Default)]
struct Tally {
    /// Whether the keys are inputs and resets.
    is_local: bool,
    counts: BTreeMap<NodeId, NodeCounts>,
    gaps: Gaps,
    leavers: Leavers,
    new_rules: Vec<NewRules>,
    /// A key whose sum is not known may have changed this often, so no lesser one is ranked.
    least_ranked: u64,
    /// Whether each count that was checked is the sealed log's.
    checked: HashMap<(NodeId, Key), bool>,
}

/// The nodes that left during the window, and how far their logs count.
type Leavers = BTreeMap<NodeId, Time>;

/// What the logs prove of the nodes in a window.
#[derive(Default)]
struct Members {
    /// Those to count at.
    nodes: Vec<NodeId>,
    leavers: Leavers,
    /// For each that has not sealed all of its time in the window.
    gaps: Gaps,
    new_rules: Vec<NewRules>,
}

struct NodeCounts {
    /// The node itself, or a witness that stood in for it.
    by: NodeId,
    counts: Counts,
}

impl Query {
    fn is_about_all_inputs(&self) -> bool {
        self.tuple.iter().all(|text| matches!(&*inquest_rules::unpasted(text), "_" | "*"))
    }

    fn changes(&self, cluster: &Cluster, now: &Zoned) -> Result<ChangesQuestion, BadQuery> {
        self.check_fits(None)?;
        let program = cluster.latest_program();
        // A table of the program's own keeps its name.
        let is_resets = self.tuple.as_ref().is_some_and(|it| inquest_rules::unpasted(it) == RESET)
            && program.tables().iter().all(|table| table.name != RESET);
        let is_table = !is_resets && !self.is_about_all_inputs();
        let pattern = if is_table { self.pattern(cluster)? } else { None };
        let inputs = program
            .tables()
            .iter()
            .filter(|table| table.kind == Kind::Input && table.observed != Some(Observed::Lease));
        let inputs = inputs.filter_map(|table| program.pattern(table.id, &[]).ok()).collect_vec();
        let first_input = inputs.first().cloned();
        let (tuple, keys) = match &pattern {
            Some(pattern) if pattern.keys_only() != *pattern => {
                let reason = "`changes` counts by key, and takes no other columns".to_owned();
                let meant = Some(program.show_pattern(&pattern.keys_only(), cluster.roster()));
                return Err(BadQuery::Mistaken { reason, meant });
            }
            Some(pattern) => {
                let keys = Counted { patterns: pattern.covering(), resets: false };
                (program.show_pattern(pattern, cluster.roster()), keys)
            }
            None if is_resets => (RESET.to_owned(), Counted { patterns: Vec::new(), resets: true }),
            None => ("_".to_owned(), Counted { patterns: inputs, resets: true }),
        };
        let mut scope = self.scope(cluster, now)?;
        if scope.from == scope.to && self.from.is_none() {
            scope.from = default_start(scope.to, DEFAULT_SPAN_MS, cluster, now.timestamp().into());
        }
        let node = self.node.as_ref().map(|_| self.node(cluster)).transpose()?;
        let pattern = pattern.or(first_input);
        let pattern = pattern.ok_or(BadQuery::Usage("the program has no inputs; give a table"))?;
        Ok(ChangesQuestion { node, tuple, pattern, keys, scope, names_clock: false })
    }
}

impl ChangesQuestion {
    /// Where one key changed in a window, or in so long before its end.
    pub(crate) fn of_key(
        cluster: &Cluster,
        node: Option<NodeId>,
        key: &Pattern,
        window: Scope,
        span_ms: u64,
    ) -> Self {
        let earlier = default_start(window.to, span_ms, cluster, Time::now());
        Self {
            node,
            tuple: cluster.latest_program().show_pattern(key, cluster.roster()),
            pattern: key.clone(),
            keys: Counted { patterns: vec![key.clone()], resets: false },
            scope: Scope { from: window.from.min(earlier), ..window },
            names_clock: false,
        }
    }

    fn is_about_all_inputs(&self) -> bool {
        self.tuple == "_"
    }

    /// What the feeds may have missed, if any of the keys are observed.
    fn unseen(&self, cluster: &Cluster) -> Option<Question> {
        let table = |keys: &Pattern| cluster.latest_program().table(keys.table());
        let mut patterns = self.keys.patterns.clone();
        patterns.retain(|keys| {
            matches!(table(keys).and_then(|it| it.observed), Some(Observed::From(_)))
        });
        let (node, scope) = (self.node, self.scope);
        (!patterns.is_empty())
            .then_some(Question { subject: Subject::Unseen { node, patterns }, scope })
    }

    fn asked_node(&self, cluster: &Cluster, name: &str) -> Option<NodeId> {
        cluster.roster().find(name).ok().filter(|&node| self.node.is_none_or(|it| it == node))
    }

    /// One for each node: its first permanent gap, or else its first.
    fn gaps(&self, cluster: &Cluster, missing: Vec<Gap>) -> Gaps {
        let gaps = missing.into_iter().sorted_by_key(|gap| gap.retry).rev();
        gaps.filter_map(|gap| Some((self.asked_node(cluster, &gap.node)?, (gap.reason, gap.retry))))
            .collect()
    }

    /// What was held of the same keys when the window ended.
    fn held(&self) -> Question {
        let pattern = self.pattern.clone();
        let subject = match self.node {
            Some(node) => Subject::Get { node, pattern },
            None => Subject::Find { pattern },
        };
        Question { subject, scope: self.scope }
    }
}

/// Reads a typed `changes` and answers it. The outer error is the source's, and the inner one the
/// operator's.
pub async fn ask_changes<S: Source>(
    source: &S,
    mut query: Query,
    now: &Zoned,
) -> Result<Result<Changes, BadQuery>, S::Error> {
    if query.is_about_all_inputs() {
        // A roster version that is yet to be learned may have more tables.
        let _asked_again_below = source.horizon().await;
    }
    let about = |question: &ChangesQuestion| Some((question.node, question.scope));
    let dated = match read_in_cluster_time(source, &mut query, now, Query::changes, about).await? {
        Ok(dated) => dated,
        Err(mistake) => return Ok(Err(mistake)),
    };
    let names_clock = dated.names_clock;
    let (question, notes) = dated.covering_both(|question| &mut question.scope);
    let question = ChangesQuestion { names_clock, ..question };
    let mut changes = source.changes(&question).await?;
    changes.notes.extend(notes);
    if let Some(typed) = query.tuple.filter(|_| changes.keys.is_empty() && !question.keys.resets) {
        match spelling::check_unchanged(source, &typed, &question.held()).await {
            Ok(notes) => changes.notes = changes.notes.into_iter().chain(notes).unique().collect(),
            Err(mistake) => return Ok(Err(mistake)),
        }
    }
    Ok(Ok(changes))
}

pub(crate) async fn count(asker: &Asker, question: &ChangesQuestion) -> Result<Changes, AskError> {
    // Asked first, so that the seal below has all that the feeds had given by then.
    let unseen = match question.unseen(&asker.cluster()) {
        Some(unseen) => asker.ask(unseen).await?.answer.missing.clone(),
        None => Vec::new(),
    };
    let seal = asker.seal_for(question.scope.to).await?;
    asker.check_retention(question.scope.from, &seal)?;
    let stalled = Time::now().ms_since(seal.time()) > 10_000;
    Verifier::new(asker.cluster(), seal.clone(), question.held())
        .map_err(|refused| AskError::Refused { refused, stalled })?;
    let Members { nodes, leavers, mut gaps, new_rules } = members(asker, &seal, question).await?;
    let mut tally = gather::gather(asker, &seal, question, nodes, &leavers).await;
    tally.gaps.extend(question.gaps(&asker.cluster(), unseen));
    tally.gaps.retain(|node, _| gaps.get(node).is_none_or(|&(_, retry)| retry));
    gaps.append(&mut tally.gaps);
    (tally.gaps, tally.leavers, tally.new_rules) = (gaps, leavers.clone(), new_rules);
    let table = asker.cluster().latest_program().table(question.pattern.table()).map(|it| it.kind);
    tally.is_local = table == Some(Kind::Input);
    tally.prove_leaders(asker, question.scope).await;
    let (cluster, seal, leavers) = (asker.cluster(), &seal, &leavers);
    let count_again = |keys, nodes: BTreeSet<NodeId>| async move {
        let question = ChangesQuestion { keys, ..question.clone() };
        gather::gather(asker, seal, &question, nodes, leavers).await
    };
    if tally.recount(cluster.latest_program(), count_again).await {
        tally.prove_leaders(asker, question.scope).await;
    }
    Ok(tally.report(question, &cluster, seal))
}

async fn members(
    asker: &Asker,
    seal: &Certified,
    question: &ChangesQuestion,
) -> Result<Members, AskError> {
    let (cluster, scope) = (asker.cluster(), question.scope);
    let is_sealed = |node| seal.row(node).is_some_and(|row| row.head.body.closed >= scope.to);
    let is_constant = |node| cluster.rosters().versions().all(|roster| roster.is_active(node));
    let lists_rules = question.is_about_all_inputs() && cluster.only_program().is_none();
    if let Some(node) =
        question.node.filter(|&node| is_sealed(node) && is_constant(node) && !lists_rules)
        && !asker.may_lack_writes(node, seal).await
    {
        return Ok(Members { nodes: vec![node], ..Members::default() });
    }
    let answer = asker.members(seal, scope).await?;
    let nodes: Vec<_> =
        answer.nodes.iter().filter_map(|name| question.asked_node(&cluster, name)).collect();
    let leavers: Leavers = answer.leavers.into_iter().collect();
    let mut gaps = question.gaps(&cluster, answer.missing);
    // The fleet goes on without a quarantined node, which may log more. A question about that node does not.
    let is_barred = |node, roster: &Roster| {
        roster.member(node).is_some_and(|it| it.standing == Standing::Quarantined)
    };
    let was_barred = |&node: &NodeId| cluster.rosters().versions().any(|it| is_barred(node, it));
    if let Some(node) = question.node.filter(was_barred) {
        let reason = match leavers.get(&node) {
            Some(end) if *end < scope.to => {
                Some(format!("the roster excludes it, and its log ends at {end}"))
            }
            None if nodes.is_empty() => Some("the roster does not have it at that time".to_owned()),
            _ => None,
        };
        if let Some(reason) = reason {
            gaps.entry(node).or_insert((reason, false));
        }
    }
    let taken = answer
        .new_rules
        .into_iter()
        .filter(|it| lists_rules && question.node.is_none_or(|node| node == it.0));
    let new_rules = taken.counts_by(|(_, version)| version).into_iter().sorted();
    let new_rules = new_rules.map(|(version, nodes)| NewRules { version, nodes }).collect();
    Ok(Members { nodes, leavers, gaps, new_rules })
}

impl Asker {
    /// If so, [`Asker::members`] says when.
    pub(crate) async fn may_lack_writes(&self, node: NodeId, seal: &Certified) -> bool {
        let cluster = self.cluster();
        lost_spans(node, cluster.rosters().doubts(), seal).next().is_some()
            || self.walker().known_lies(&cluster, |it| it == node).await.may_add_gaps()
    }

    /// The fleet of a window, with a gap for each log that lacks a part of it.
    pub(crate) async fn members(&self, seal: &Certified, scope: Scope) -> Result<Answer, AskError> {
        let scope = Scope { lookback_ms: 0, ..scope };
        let (members, walker) = (Question { subject: Subject::Members, scope }, self.walker());
        let budget = &mut walker.budgets.open(&members, <_>::default());
        Ok(walker
            .walk(self.cluster(), seal.clone().into(), &members, budget, &mut |_| {}, None)
            .await?
            .answer)
    }
}

impl Tally {
    /// Drops all the counts of a node whose sealed log disproves one, and goes on with the new
    /// leaders.
    async fn prove_leaders(&mut self, source: &impl Source, scope: Scope) {
        let cluster = &source.cluster();
        loop {
            let (deadline, leavers) = (Instant::now() + PROVING, &self.leavers);
            let checks = self.unchecked_leaders().into_iter().map(
                |(node, KeyCount { key, count, .. })| async move {
                    let pattern = cluster.latest_program().pattern_of_key(&key)?;
                    let scope = leavers.get(&node).map_or(scope, |&end| scope.until(end));
                    let sealed = SealedCount::read(source, node, pattern, scope);
                    Some((node, key, count, timeout_at(deadline, sealed).await.ok()??))
                },
            );
            let mut has_moved = false;
            for (node, key, said, sealed) in join_all(checks).await.into_iter().flatten() {
                let SealedCount { records, least, most } = sealed;
                if least == most && records.contains(&said) && said != most {
                    // Nodes of release 0.4.0 count every record.
                    self.correct(node, &key, most);
                    has_moved = true;
                    continue;
                } else if least < most && (least..=*records.end()).contains(&said) {
                    continue;
                }
                let sealed = said.clamp(least, most);
                self.checked.insert((node, key), said == sealed);
                if let Some(NodeCounts { by, .. }) =
                    (said != sealed).then(|| self.counts.remove(&node)).flatten()
                {
                    let by = cluster.roster().name(by);
                    let reason = format!(
                        "{by} counted {said} changes of a key where the sealed log has {sealed}, \
                         so its counts are left out"
                    );
                    self.gaps.insert(node, (reason, false));
                    has_moved = true;
                }
            }
            if !has_moved {
                return;
            }
        }
    }

    fn correct(&mut self, node: NodeId, key: &Key, count: u64) -> Option<()> {
        let Counts { busiest, changes, keys, .. } = &mut self.counts.get_mut(&node)?.counts;
        let listed = busiest.iter_mut().find(|it| it.key == *key)?;
        *changes = changes.saturating_sub(std::mem::replace(&mut listed.count, count) - count);
        *keys = keys.saturating_sub(u64::from(count == 0));
        busiest.retain(|it| it.count > 0);
        Some(())
    }

    fn unchecked_leaders(&self) -> Vec<(NodeId, KeyCount)> {
        let leaders = self.by_tuple().into_iter().take(PROVEN).map(|nodes| nodes[0]);
        let leaders = leaders.map(|(node, busiest)| (node, busiest.clone()));
        leaders.filter(|(node, it)| !self.checked.contains_key(&(*node, it.key.clone()))).collect()
    }
}

/// What a key's sealed history proves of a window. Only the records that it lists can be told from renewals.
struct SealedCount {
    /// `history` does not list the withdrawal that may follow the loss of a message.
    records: RangeInclusive<u64>,
    least: u64,
    most: u64,
}

impl SealedCount {
    async fn read(
        source: &impl Source,
        node: NodeId,
        pattern: Pattern,
        window: Scope,
    ) -> Option<Self> {
        let kind = source.cluster().latest_program().table(pattern.table())?.kind;
        let can_renew = matches!(kind, Kind::Derived | Kind::Message);
        // The history of one instant is the last change by then, so a wider one is asked for.
        let is_instant = window.from == window.to;
        let scope = Scope { from: window.from.minus_ms(is_instant.into()), ..window };
        let subject = Subject::History { node, pattern };
        let history = source.answer(Question { subject, scope }).await.ok()?;
        let unlisted = history.change_count.checked_sub(history.changes.len() as u64)?;
        if !history.is_clean() || history.more_changes || is_instant && unlisted > 0 {
            return None;
        }
        let instant = window.to.to_string();
        let listed = history.changes.iter().filter(|change| !is_instant || change.time == instant);
        let records = unlisted + listed.clone().count() as u64;
        let losses = listed.clone().filter(|it| it.change == ChangeKind::Disappear).count() as u64;
        let withdrawals = if kind == Kind::Message { losses + 1 } else { 0 };
        let most = records - listed.filter(|it| can_renew && it.is_renewal()).count() as u64;
        let records = records..=records + withdrawals;
        Some(Self { records, most, least: if can_renew { most - unlisted } else { most } })
    }
}

#[cfg(test)]
mod tests;
