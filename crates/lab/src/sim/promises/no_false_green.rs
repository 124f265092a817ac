//! Whatever an answer shows with no mark of doubt is so in some run in which every node obeys the
//! rules, and which agrees with every correct node.

use std::collections::BTreeSet;

use inquest_check::answer::{Burst, Kind, Status, Vertex};
use inquest_check::{Answer, Question, Scope, Subject};
use inquest_log::Entry;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Cause, Event, Pattern, Program, Tuple};

use super::Finding;
use super::answers::{Answers, Judged};
use super::falsehoods::{QUIET_MS, logged_trigger, record_of};
use crate::sim::truth::Truth;

pub(super) fn check(answers: &Answers, judged: &Judged) -> Vec<Finding> {
    let Judged { asked, answer, falsehoods } = judged;
    let vouched = falsehoods.iter().filter(|falsehood| falsehood.is_vouched);
    let mut broken: Vec<_> = vouched.map(|it| Finding::new(&it.subject, &it.what)).collect();
    let looks_back = !matches!(asked.question.subject, Subject::Effects { .. });
    let connected = if looks_back {
        connected(answers.truth, &asked.question, answer)
    } else {
        BTreeSet::new()
    };
    for vertex in answer.vertices.iter().filter(|vertex| vertex.status == Status::Verified) {
        let what = if !is_authentic(answers, vertex) {
            "is not in the sealed log"
        } else if looks_back && !matches_its_send(answers.truth, answer, vertex) {
            "has a verified cause that is not its send"
        } else if looks_back && !connected.contains(vertex.id.as_str()) {
            "hangs only from a false step"
        } else {
            continue;
        };
        broken.push(Finding::new(&vertex.id, what));
    }
    broken
}

pub(super) fn is_authentic(Answers { truth, damaged, .. }: &Answers, vertex: &Vertex) -> bool {
    let Some((node, position)) = record_of(truth, &vertex.id) else { return true };
    let copied = || truth.logs.get(node.index())?.copied.get(&position);
    let Some(record) = truth.record(node, position).or_else(copied) else {
        // A bit may have flipped in another page of the block, in the only copy that a liar allowed.
        let is_sealed = position < truth.logs[node.index()].end;
        return is_sealed && truth.liars.contains(&node) && !damaged.is_empty();
    };
    let (program, roster) = (truth.cluster.latest_program(), truth.cluster.roster());
    let present = record.entry.event().filter(|event| event.present);
    record.time.to_string() == vertex.time
        && present.is_none_or(|event| program.show(&event.tuple, roster) == vertex.tuple)
}

fn matches_its_send(truth: &Truth, answer: &Answer, vertex: &Vertex) -> bool {
    let receive = record_of(truth, &vertex.id).filter(|_| vertex.kind == Kind::Receive);
    let Some((node, position)) = receive else { return true };
    let causes = answer.vertices.iter().filter(|cause| vertex.causes.contains(&cause.id));
    let mut verified = causes
        .filter(|cause| cause.status == Status::Verified)
        .filter_map(|cause| record_of(truth, &cause.id));
    !verified.any(|(peer, sent_at)| truth.record(peer, sent_at).is_some())
        || truth.event(node, position).is_none_or(|receive| truth.was_sent(node, receive))
}

/// The changes that the answer explains, and all that verified ones among them lead to. Behind a
/// verified reset, it also follows what the sender could not deliver, and behind any verified vertex
/// a change of what the rules read for it, at once or from afar.
fn connected<'a>(truth: &Truth, question: &Question, answer: &'a Answer) -> BTreeSet<&'a str> {
    let bursts = bursts(answer).flat_map(|burst| [&burst.first, &burst.last]);
    let mut reached: BTreeSet<_> = answer.root.iter().chain(bursts).map(String::as_str).collect();
    loop {
        let before = reached.len();
        for vertex in answer.vertices.iter().filter(|vertex| vertex.status == Status::Verified) {
            if reached.contains(vertex.id.as_str()) {
                // Nothing checks what a standing vertex names as its trigger.
                let trigger =
                    logged_trigger(truth, vertex).filter(|_| vertex.kind != Kind::Standing);
                let is_behind = |it: &&Vertex| {
                    vertex.kind == Kind::Reset && it.behind.as_ref() == Some(&vertex.id)
                        || it.behind.as_ref() == Some(&vertex.id)
                            && (bears_on(truth, answer, it, vertex)
                                || bears_from_afar(truth, question.scope, answer, it, vertex))
                        || trigger.as_ref() == Some(&it.id)
                            && (answer.bursts.is_none() || it.behind.as_ref() == Some(&vertex.id))
                        || answer.root.as_ref() == Some(&vertex.id)
                            && decides_an_address(truth, question, answer, it) == Some(true)
                        || matches!(question.subject, Subject::WhyLate { .. })
                            && is_of_a_retry(truth, answer, it, vertex) == Some(true)
                };
                let behind = answer.vertices.iter().filter(is_behind).map(|it| &it.id);
                reached.extend(vertex.causes.iter().chain(behind).map(String::as_str));
            }
        }
        if reached.len() == before {
            return reached;
        }
    }
}

/// Whether `other` changed another prefix of the asked address than the main burst did, which no longer one
/// hides in the end. It must lie in the window, or in the last burst of its key.
fn decides_an_address(
    truth: &Truth,
    question: &Question,
    answer: &Answer,
    other: &Vertex,
) -> Option<bool> {
    let Subject::Burst { node, pattern } = &question.subject else { return None };
    let (_, at) = record_of(truth, &other.id).filter(|it| it.0 == *node && pattern.address())?;
    let main = answer.net_change.as_ref().or(answer.bursts.as_ref()?.first())?;
    let (_, last) = record_of(truth, &main.last)?;
    let own = truth.event(*node, last)?;
    let key = truth.event(*node, at)?.tuple.key();
    let until = match is_the_windows_difference(truth, question.scope, *node, own) {
        true => question.scope.to,
        false => truth.record(*node, last)?.time,
    };
    let stands = |prefix: &Pattern| {
        let records = truth.logs[node.index()].records.iter().take_while(|it| it.time <= until);
        let events = records.filter_map(|it| it.entry.event());
        events.filter(|it| prefix.matches_key(it.tuple.key())).last().is_some_and(|it| it.present)
    };
    let prefixes = pattern.keys_only().covering();
    let longer = &prefixes[..prefixes.iter().position(|it| it.matches_key(key))?];
    let later = truth.logs[node.index()].within(at..Position::MAX).iter();
    let of_key = later.filter(|it| it.entry.event().is_some_and(|it| it.tuple.key() == key));
    let times = Vec::from_iter(of_key.map(|it| it.time).take_while(|&time| time <= until));
    let is_recent = *times.first()? >= question.scope.from
        || times.is_sorted_by(|one, next| next.ms_since(*one) <= QUIET_MS);
    Some(key != own.tuple.key() && is_recent && !longer.iter().any(stands))
}

/// Whether the log of a choice has `other` as a key of the same table that was chosen again, or as
/// what ended an earlier choice of its own key.
fn is_of_a_retry(truth: &Truth, answer: &Answer, other: &Vertex, choice: &Vertex) -> Option<bool> {
    if choice.kind != Kind::Choice || other.node != choice.node {
        return None;
    }
    let ((node, chosen), (_, at)) = (record_of(truth, &choice.id)?, record_of(truth, &other.id)?);
    let choice_at = |position| {
        let event = truth.event(node, position)?;
        (event.present && matches!(event.cause, Cause::Choice { .. })).then_some(&event.tuple)
    };
    let was_chosen_before =
        |tuple: &Tuple| (0..at).filter_map(choice_at).any(|it| it.key() == tuple.key());
    let tuple = choice_at(chosen)?;
    Some(
        choice_at(at).is_some_and(|it| it.table() == tuple.table() && was_chosen_before(it))
            || at < chosen && bears_on(truth, answer, other, choice) && was_chosen_before(tuple),
    )
}

/// Whether the window's two ends differ in the key of a change, which gives the value of its end.
fn is_the_windows_difference(truth: &Truth, scope: Scope, node: NodeId, change: &Event) -> bool {
    let value_at = |time| {
        let records = truth.logs[node.index()].records.iter().filter(|it| it.time <= time);
        let mut events = records.filter_map(|it| it.entry.event());
        let last = events.rfind(|it| it.tuple.key() == change.tuple.key());
        last.filter(|it| it.present).map(|it| &it.tuple)
    };
    let given = change.present.then_some(&change.tuple);
    scope.from < scope.to
        && value_at(scope.to) == given
        && value_at(scope.from.minus_ms(1)) != given
}

pub(super) fn bursts(answer: &Answer) -> impl Iterator<Item = &Burst> {
    answer.bursts.iter().flatten().chain(&answer.net_change)
}

/// Whether the rules read the key of `cause` for that of `effect`, it is the same message at its
/// sender, it gave the value that `effect` renews, or it is a reset, a new session or a change of rules
/// at the same node. A choice also follows the removal of what the rules derive from its key.
fn bears_on(truth: &Truth, answer: &Answer, cause: &Vertex, effect: &Vertex) -> bool {
    // A repeated retraction is the change to explain only if the question leaves out the first.
    let asked = &answer.question;
    let is_left_out = asked.event.is_some() || (asked.from != asked.to && cause.time < asked.from);
    let (Some((from, cause)), Some((node, position))) =
        (record_of(truth, &cause.id), record_of(truth, &effect.id))
    else {
        return false;
    };
    let Some(event @ Event { tuple: effect, .. }) = truth.event(node, position) else {
        return false;
    };
    match truth.event(from, cause) {
        None => from == node,
        Some(send) if from != node => {
            send.tuple.is_outgoing()
                && send.tuple.peer() == node
                && send.tuple.mirrored(from).key() == effect.key()
        }
        Some(first)
            if (first.present || is_left_out) && is_renewed_until(truth, node, cause, position) =>
        {
            true
        }
        Some(read) => {
            let affects = |one: &Event, other: &Event| {
                let programs = (0..).map_while(|version| truth.cluster.program(version));
                let mut affected = programs.flat_map(|program| program.affected(node, one));
                affected.any(|keys| keys.matches_key(other.tuple.key()))
            };
            let is_choice = matches!(event.cause, Cause::Choice { .. });
            affects(read, event)
                || is_choice && !read.present && cause < position && affects(event, read)
        }
    }
}

/// An unused fallback, or a send that was not taken, leaves no records on the way to the end of a
/// burst. So nothing shows whether that way passes a false step, and the burst's trail must have none.
/// Of a burst that ends as it began, each end is explained by itself.
fn bears_from_afar(
    truth: &Truth,
    scope: Scope,
    answer: &Answer,
    cause: &Vertex,
    effect: &Vertex,
) -> bool {
    let trigger =
        |it: &&Vertex| answer.vertices.iter().find(|v| it.trigger.as_ref() == Some(&v.id));
    let mut trail = std::iter::successors(Some(effect), trigger).take(answer.vertices.len());
    let is_its_end =
        |it: &Burst| it.last == effect.id || it.first == effect.id && it.before == it.after;
    let is_sound = bursts(answer).any(is_its_end) && trail.all(|it| it.status == Status::Verified);
    let (true, Some((from, position)), Some((node, last))) =
        (is_sound, record_of(truth, &cause.id), record_of(truth, &effect.id))
    else {
        return false;
    };
    let (Some(record), Some(end), Some(last)) =
        (truth.record(from, position), truth.record(node, last), truth.event(node, last))
    else {
        return false;
    };
    // Only a window's difference is held against all of its changes.
    let is_weighed = record.time <= scope.to && is_the_windows_difference(truth, scope, node, last);
    if record.time > end.time.plus_ms(QUIET_MS) && !is_weighed {
        return false;
    }
    let Some(event) = record.entry.event() else {
        let ends_a_reset_by = |receiver: NodeId| {
            // The session of each batch on the link, and None for each reset.
            let link =
                truth.logs[receiver.index()].records.iter().filter_map(|it| match &it.entry {
                    Entry::Reset { peer, .. } if *peer == from => Some(None),
                    Entry::Batch(batch) if batch.signer == from => {
                        Some(Some(batch.body.sent?.session))
                    }
                    _ => None,
                });
            let link = Vec::from_iter(link);
            let first = link.iter().position(|&session| session == Some(position));
            first.is_some_and(|first| link[..first].last() == Some(&None))
        };
        let (receiver, peer) = match record.entry {
            Entry::Reset { peer, .. } => (from, peer),
            Entry::Open { peer } if ends_a_reset_by(peer) => (peer, from),
            _ => return false,
        };
        return is_upstream(truth, receiver, (node, &last.tuple), |_, source| {
            source.is_message() && source.peer().is_none_or(|it| it == peer)
        });
    };
    let is_read = |at, read: &Tuple| {
        is_upstream(truth, at, (node, &last.tuple), |program, source| {
            // `sources` looks through choices.
            let kind = program.table(read.table()).map(|it| it.kind);
            source.matches_key(read.key()) || kind == Some(inquest_rules::Kind::Choice)
        })
    };
    if !event.tuple.is_outgoing() {
        return matches!(event.cause, Cause::Input | Cause::Choice { .. })
            && is_read(from, &event.tuple);
    }
    let (receiver, belief) = (event.tuple.peer(), event.tuple.mirrored(from));
    let records = truth.logs[receiver.index()].records.iter();
    let mut in_time =
        records.filter(|it| it.time.to_string() < effect.time).filter_map(|it| it.entry.event());
    let was_taken =
        in_time.any(|it| it.tuple == belief && it.cause == Cause::Receive { sent_at: position });
    (!was_taken || truth.liars.contains(&receiver)) && is_read(receiver, &belief)
}

/// Whether the rules read such an input or belief of one node for a key of another, through any messages.
fn is_upstream(
    truth: &Truth,
    at: NodeId,
    (node, tuple): (NodeId, &Tuple),
    is_such: impl Fn(&Program, &Pattern) -> bool,
) -> bool {
    (0..).map_while(|version| truth.cluster.program(version)).any(|program| {
        let mut queue = Vec::from_iter(program.pattern_of_key(tuple.key()).map(|it| (node, it)));
        let mut seen = BTreeSet::new();
        while let Some((node, keys)) = queue.pop() {
            for source in program.sources(node, &keys) {
                if node == at && is_such(program, &source) {
                    return true;
                } else if source.is_message() && seen.insert((node, source.clone())) {
                    let senders = (0..truth.logs.len()).map(|it| NodeId(it as _));
                    let senders = senders.filter(|&it| source.peer().is_none_or(|peer| peer == it));
                    queue.extend(senders.map(|sender| (sender, source.mirrored(node))));
                }
            }
        }
        false
    })
}

/// Whether all records of a key from `first` up to a later one, `last`, give it the same value, or none.
fn is_renewed_until(truth: &Truth, node: NodeId, first: Position, last: Position) -> bool {
    let Some(given) = truth.event(node, first) else { return false };
    let later = (first..=last).filter_map(|at| truth.event(node, at));
    let mut of_key = later.filter(|it| it.tuple.key() == given.tuple.key());
    first < last
        && truth.event(node, last).is_some_and(|it| it.tuple == given.tuple)
        && of_key.all(|it| it.present == given.present && it.tuple == given.tuple)
}
