//! What is asked in each case.

use std::cmp::Reverse;
use std::mem::discriminant;

use inquest_check::{Question, Scope, Subject};
use inquest_find::{Request, serve};
use inquest_roster::{NodeId, Time};
use itertools::Itertools;

use super::replies::Replies;
use super::scripts::Script;
use super::stage::{LIAR, Stage};
use crate::seeded;
use crate::sim::asking::{Asked, ask_through};
use crate::sim::cuts::Cuts;

/// Makes standing leaves of all that is a block old.
const SHORT_LOOKBACK_MS: u64 = 1;

/// A liar that edits its replies is asked twice, and tells the truth the first time. Of each kind of
/// question, the one that shows most lies is also cut short.
pub fn ask_all(stage: &Stage, script: &Script, cuts: Cuts) -> Vec<Asked> {
    let (seal, questions) = (stage.seal(), questions(stage, script));
    let served = |source: NodeId, request: &Request| {
        let (signer, owner) = (&stage.nodes[source.index()].signer, request.head.signer);
        Some(serve(&stage.cluster, signer, &stage.nodes[owner.index()].pages, request))
    };
    let ask = |(edit, (number, question)): (Option<Replies>, (usize, &Question))| {
        let edited = |source, request: &_| match edit.filter(|_| source == LIAR) {
            Some(edit) => edit.edit(served(source, request)?),
            None => served(source, request),
        };
        ask_through(
            &stage.cluster,
            &seal,
            number,
            question,
            true,
            &[],
            (edited, |_: &_| Vec::new()),
        )
        .map(|asked| asked.with_other_cells(&stage.cluster, &seal, served, |_| Vec::new()))
    };
    let tellings = [None, stage.edits.replies].into_iter().dedup();
    let whole =
        tellings.cartesian_product(questions.iter().enumerate()).filter_map(ask).collect_vec();
    let with_lies = whole.iter().filter(|asked| !asked.verdict.answer.is_clean());
    let worst = with_lies.sorted_by_key(|asked| Reverse(asked.faulty_vertices()));
    let worst = worst.unique_by(|asked| discriminant(&asked.question.subject)).take(cuts.questions);
    let rng = &mut seeded(0, "cuts", 0);
    let cut = |it: &Asked| cuts.ask(&stage.cluster, &seal, (it.number, &it.question), served, rng);
    let partial = worst.flat_map(cut).collect_vec();
    whole.into_iter().chain(partial).collect()
}

/// Each record of the liar, and each watched tuple at each instant and over the whole script.
fn questions(stage: &Stage, script: &Script) -> Vec<Question> {
    let (program, roster) = (stage.cluster.latest_program(), stage.cluster.roster());
    let (began, ended) = (stage.instants[0], stage.now.minus_ms(1));
    let during = |from: Time, to| Scope { from, to, lookback_ms: roster.timing.lookback_ms };
    let mut questions = Vec::new();
    let mut ask = |subject, scope| questions.push(Question { subject, scope });
    let records = stage.nodes[LIAR.index()].records.iter().skip_while(|it| it.time < began);
    for record in records.filter(|record| record.entry.event().is_some()) {
        ask(Subject::Event { node: LIAR, position: record.position }, during(ended, ended));
    }
    for &(node, text) in script.watched {
        let node = NodeId(node);
        let pattern = || program.parse_pattern(text, roster).expect("the script's patterns parse");
        for &[previous, at] in stage.instants.array_windows() {
            ask(Subject::Why { node, pattern: pattern(), change: None }, during(at, at));
            ask(Subject::Burst { node, pattern: pattern() }, during(at, at));
            ask(Subject::WhyNot { node, pattern: pattern() }, during(at, at));
            if node == LIAR {
                ask(Subject::Get { node, pattern: pattern() }, during(at, at));
                ask(Subject::WhyNot { node, pattern: pattern() }, during(previous, ended));
            }
        }
        let briefly = Scope { lookback_ms: SHORT_LOOKBACK_MS, ..during(ended, ended) };
        ask(Subject::Why { node, pattern: pattern(), change: None }, briefly);
        ask(Subject::WhyLate { node, pattern: pattern() }, during(began, ended));
        ask(Subject::History { node, pattern: pattern() }, during(began, ended));
        ask(Subject::WhyStill { node, pattern: pattern() }, during(began, ended));
        ask(Subject::Effects { node, pattern: Some(pattern()) }, during(began, ended));
    }
    questions
}
