//! Plays a story on the product, and asks it questions.

use std::collections::HashMap;

use inquest_check::{Answer, Cluster, Scope, Subject};
use inquest_find::{CountRequest, Counted};
use inquest_roster::Time;
use itertools::Itertools;

use crate::case::{Case, Question, Step, Verb};
use crate::events::{CUT, UPGRADED, rules_of};
use crate::facts::{Edit, Key, Pattern};
use crate::past::Past;
use crate::stage::{Conduct, Stage, id};
use crate::syntax::{Row, Value};

pub const TICK_MS: u64 = 10;
const BLOCK_MS: u64 = 1_000;

pub struct Played {
    pub past: Past,
    stage: Stage,
    from: Time,
    case: Case,
    /// For each change, its place in the story.
    steps: Vec<usize>,
    /// When each step began, and how many records each node had by then.
    starts: Vec<(Time, Vec<usize>)>,
}

impl Played {
    /// None if the story makes a choice that the rules do not allow.
    pub fn new(case: &Case) -> Option<Self> {
        Self::play(case).ok()
    }

    /// Fails with the place of such a choice.
    fn play(case: &Case) -> Result<Self, usize> {
        // The recorded digests name the cluster, whose identity depends on its first format.
        let (format, rules) = (inquest_roster::Format::Fifth, rules_of(&case.program, false));
        let stage = Stage::in_format(format, case.nodes + case.idle, &rules, &[]);
        let (past, steps, starts) = (Past::new(case), Vec::new(), Vec::new());
        let mut played = Self { past, from: stage.now, stage, case: case.clone(), steps, starts };
        for (index, step) in case.story.iter().chain([&Step::Wait(2 * BLOCK_MS)]).enumerate() {
            let lengths = played.stage.nodes.iter().map(|it| it.records.len());
            played.starts.push((played.stage.now, lengths.collect()));
            match *step {
                Step::Write(ref edit) => {
                    played.write(edit).ok_or(index)?;
                    played.steps.resize(played.past.end(), index);
                }
                Step::Tick(node) => played.tick(node),
                Step::Pause(node, ms) => {
                    played.stage.nodes[node].conduct =
                        Conduct::Paused(played.stage.now.plus_ms(ms));
                    played.pass(ms);
                    played.settle();
                    // A node that wakes ends its overdue block at once.
                    played.stage.close(0);
                    played.renew_links();
                }
                Step::Wait(ms) => {
                    played.settle();
                    played.pass(ms);
                }
                Step::From => played.from = played.stage.now.minus_ms(1),
            }
        }
        Ok(played)
    }

    /// The same story without one change, and without the choices that only it allowed.
    pub fn without(&self, change: usize) -> Self {
        let (mut case, mut step) = (self.case.clone(), self.steps[change]);
        loop {
            case.story.remove(step);
            match Self::play(&case) {
                Ok(played) => return played,
                Err(choice) => step = choice,
            }
        }
    }

    pub fn fleet_size(&self) -> usize {
        self.stage.nodes.len()
    }

    pub fn lower_caps(&mut self, most: usize) {
        self.stage.cluster = Cluster::clone(&self.stage.cluster).with_caps_of(most).into();
    }

    pub fn scope(&self, question: &Question) -> Scope {
        let now = self.stage.question(Subject::Members).scope;
        Scope { from: if question.has_window { self.from } else { now.from }, ..now }
    }

    pub fn ask(&self, question: &Question) -> Answer {
        self.stage.walk(self.question(question)).1.answer
    }

    /// As [`Self::ask`], without a check of the saved answer.
    pub fn ask_live(&self, question: &Question) -> Answer {
        let mut walk = self.stage.start(self.question(question));
        walk.run(|source, request| self.stage.reply(source, request)).answer
    }

    pub fn prove(&self, question: &Question, draft: &Answer) -> Answer {
        self.stage.prove(self.question(question), draft)
    }

    /// Asks while nobody serves one node's log.
    pub fn ask_without(&self, question: &Question, node: usize) -> Answer {
        let verdict = self.stage.start(self.question(question)).run(|source, request| {
            self.stage.reply(source, request).filter(|_| request.head.signer != id(node))
        });
        verdict.answer
    }

    /// The values that a node logged for the keys of a pattern. Unlike the model, the log has those
    /// that passed while messages were on their way.
    pub fn logged(&self, pattern: &Pattern) -> Vec<(Time, Option<Row>)> {
        self.records_of(pattern).into_iter().map(|(_, time, row)| (time, row)).collect()
    }

    /// What its node tells `changes` of a question's key.
    pub fn count(&self, question: &Question) -> u64 {
        let (Scope { from, to, .. }, node) = (self.scope(question), question.pattern.node);
        let patterns = vec![self.stage.pattern(&question.pattern.to_string())];
        let keys = Counted { patterns, resets: false };
        let request = CountRequest { head: self.stage.head(node), keys, from, to };
        let counts =
            inquest_find::count(&self.stage.cluster, &self.stage.nodes[node].pages, &request);
        counts.expect("the node has its log").changes
    }

    /// What stood before the step of the record with this id.
    pub fn value_before(&self, pattern: &Pattern, id: &str) -> Option<Row> {
        let earlier = &self.stage.nodes[pattern.node].records[..=position_in(id)];
        let step = earlier.iter().rposition(|it| it.entry.opens_step())?;
        self.records_of(pattern).into_iter().rfind(|it| it.0 < step)?.2
    }

    /// The ids of the records that [`Self::logged`] has from a time on.
    pub fn ids_since(&self, pattern: &Pattern, from: Time) -> Vec<String> {
        let records = self.records_of(pattern).into_iter().filter(|it| it.1 >= from);
        records.map(|it| format!("r-{}@{}", pattern.node, it.0)).collect()
    }

    /// Whether a key has had one value from the record with this id on.
    pub fn has_stood_since(&self, key: &Key, id: &str) -> bool {
        let first = position_in(id);
        let since = self.records_of(&key.pattern()).into_iter().filter(|it| it.0 >= first);
        since.map(|it| it.2).all_equal_value().is_ok_and(|it| it.is_some())
    }

    /// Whether a key has a record in the round of a change, from after that was made.
    pub fn has_changed_after(&self, key: &Key, change: usize) -> bool {
        let length = |change: usize| Some(self.starts[*self.steps.get(change)?].1[key.node]);
        let [start, end] =
            [change, self.past.round(change).end].map(|it| length(it).unwrap_or(usize::MAX));
        self.records_of(&key.pattern()).iter().any(|it| (start..end).contains(&it.0))
    }

    /// Whether the record with this id left a key's value as it was.
    pub fn renews(&self, key: &Key, id: &str) -> bool {
        let mut pairs = self.records_of(&key.pattern()).into_iter().tuple_windows();
        pairs.any(|(before, it)| it.0 == position_in(id) && it.2 == before.2)
    }

    /// The values that a key went through, each with how many ms after a step of the story it came.
    pub fn course(&self, key: &Key) -> Vec<(u64, Option<Row>)> {
        let mut records = self.records_of(&key.pattern());
        records.dedup_by(|one, other| one.2 == other.2);
        let start = |index| self.starts.iter().rfind(|it| it.1[key.node] <= index).unwrap().0;
        records.into_iter().map(|(index, time, row)| (time.ms_since(start(index)), row)).collect()
    }

    fn records_of(&self, pattern: &Pattern) -> Vec<(usize, Time, Option<Row>)> {
        let (cluster, node) = (&self.stage.cluster, format!("r-{}", pattern.node));
        let keys = self.past.model.program.table(&pattern.table).keys;
        let mut standing = HashMap::<Row, Option<Row>>::new();
        let values = self.stage.nodes[pattern.node].records.iter().enumerate().filter_map(
            |(index, record)| {
                let event = record.entry.event().filter(|event| !event.tuple.is_outgoing())?;
                let text = cluster.latest_program().show(&event.tuple, cluster.roster());
                let row =
                    Pattern::parse(&node, &text).filter(|it| it.table == pattern.table)?.row();
                pattern.matches(&row[..keys]).then_some(())?;
                let mut value = event.present.then(|| row.clone());
                if let Some(address) = pattern.address() {
                    standing.insert(row[..keys].into(), value);
                    value = pattern.longest(standing.values().flatten().cloned().collect()).pop();
                    let length = |row: &Row| row[0].covering(address);
                    (value.as_ref().and_then(length) <= length(&row)).then_some(())?;
                }
                Some((index, record.time, value))
            },
        );
        values.collect()
    }

    /// The keys that took another value between a change and the next, but for those of sends.
    pub fn changed_after(&self, change: usize) -> impl Iterator<Item = Key> {
        let (cluster, mut values) = (&self.stage.cluster, HashMap::new());
        let logs = self.stage.nodes.iter().enumerate();
        let records =
            logs.flat_map(|(node, it)| it.records.iter().map(move |record| (node, record)));
        records.filter_map(move |(node, record)| {
            let event = record.entry.event().filter(|event| !event.tuple.is_outgoing())?;
            let value = event.present.then_some(&event.tuple);
            let before = values.insert((node, event.tuple.key()), value).flatten();
            (before != value && self.past.last_by(record.time) == Some(change)).then_some(())?;
            let text = cluster.latest_program().show(value.or(before)?, cluster.roster());
            let tuple = Pattern::parse(&format!("r-{node}"), &text)?;
            Some(Key::of(&self.past.model.program, node, &tuple.table, &tuple.row()))
        })
    }

    fn question(&self, question: &Question) -> inquest_check::Question {
        let node = id(question.pattern.node);
        let pattern = self.stage.pattern(&question.pattern.to_string());
        let subject = match question.verb {
            Verb::Why => Subject::Burst { node, pattern },
            Verb::WhyNot => Subject::WhyNot { node, pattern },
            Verb::Gone => Subject::WhyStill { node, pattern },
            Verb::WhyLate => Subject::WhyLate { node, pattern },
            Verb::Effects => Subject::Effects { node, pattern: Some(pattern) },
            Verb::Get => Subject::Get { node, pattern },
            Verb::History => Subject::History { node, pattern },
        };
        inquest_check::Question { subject, scope: self.scope(question) }
    }

    fn write(&mut self, edit @ (key, row): &Edit) -> Option<()> {
        let before = self.past.now().get(key).cloned();
        if before == *row {
            return Some(());
        } else if let (CUT, &[Value::Node(peer)]) = (&*key.table, &key.columns[..]) {
            return self.cut_or_mend(peer, edit);
        } else if &*key.table == UPGRADED {
            return row.is_some().then(|| self.change_rules(edit));
        }
        if self.past.is_choice(key) {
            self.settle();
            self.past.allows(&self.past.model.settle(self.past.now()), edit).then_some(())?;
        }
        let write = if row.is_some() { Stage::put } else { Stage::retract };
        let tuple = key.with(row.as_ref().or(before.as_ref())?).to_string();
        let position = write(&mut self.stage, key.node, &tuple);
        self.past.add(format!("r-{}@{position}", key.node), self.stage.now, edit);
        Some(())
    }

    /// A reset comes after a hold time of silence. None if there is no session to end.
    fn cut_or_mend(&mut self, peer: usize, edit @ (key, row): &Edit) -> Option<()> {
        let (node, link) = (key.node, (peer, key.node));
        let actor = if row.is_some() { node } else { peer };
        if row.is_some() {
            self.settle();
            self.stage.nodes[node].incoming[peer]?;
            self.stage.deliver(peer, node);
            self.stage.cuts.push(link);
            let (heard, hold_ms) = (self.stage.now, self.stage.cluster.roster().timing.hold_ms);
            self.pass(hold_ms - BLOCK_MS);
            self.stage.now = heard.plus_ms(hold_ms);
        }
        let position = self.stage.nodes[actor].records.len();
        if row.is_some() {
            self.stage.reset(node, peer);
        } else {
            self.stage.cuts.retain(|&it| it != link);
            self.stage.reopen(peer, node);
        }
        self.past.add(format!("r-{actor}@{position}"), self.stage.now, edit);
        self.stage.now = self.stage.now.plus_ms(1);
        Some(())
    }

    fn change_rules(&mut self, (key, row): &Edit) {
        self.settle();
        self.stage.close(1);
        let rules = rules_of(&self.case.program, true);
        self.stage.amend(|roster| roster.program = rules);
        for node in 0..self.stage.nodes.len() {
            let id = format!("r-{node}@{}", self.stage.nodes[node].records.len());
            self.stage.upgrade(node);
            if node < self.case.nodes {
                self.past.add(id, self.stage.now, &(Key { node, ..key.clone() }, row.clone()));
            }
        }
    }

    fn tick(&mut self, node: usize) {
        self.stage.now = self.stage.now.plus_ms(TICK_MS);
        let peers = self.stage.nodes[node].engine.pending_peers();
        if self.stage.has_sends_due(node) {
            self.stage.flush(node);
            peers.into_iter().for_each(|peer| self.stage.deliver(node, peer.index()));
        }
    }

    /// Pauses in a row would otherwise outlast the hold time, and nothing here resets a link by itself.
    fn renew_links(&mut self) {
        for (from, to) in (0..self.case.nodes).cartesian_product(0..self.case.nodes) {
            if self.stage.nodes[from].outgoing[to].is_some() {
                self.stage.deliver(from, to);
            }
        }
    }

    fn settle(&mut self) {
        let paused = self.stage.nodes.iter().position(|node| node.conduct != Conduct::Correct);
        self.past.pauses.extend(paused.map(|node| (node, self.stage.now)));
        self.stage.settle();
        self.past.rest();
    }

    fn pass(&mut self, ms: u64) {
        self.stage.wait(ms / BLOCK_MS);
        if !ms.is_multiple_of(BLOCK_MS) {
            self.stage.close(ms % BLOCK_MS);
        }
    }
}

fn position_in(id: &str) -> usize {
    id.rsplit_once('@').and_then(|it| it.1.parse().ok()).expect("an id")
}
