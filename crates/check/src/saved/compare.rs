//! What a file says, beside what its proof gives. Facts must agree. Sentences may be another
//! version's, so they only show where a file that is not intact was changed.

use std::mem::take;

use inquest_sealed::Answer;
use inquest_sealed::answer::Accusation;
use rayon::prelude::*;

use super::Rejected;

/// How far an intact file says what its proof gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Match {
    Exact,
    /// An older [`CHECKER`](super::CHECKER) saved it. This one comes to the same conclusions, and has proven
    /// each of its vertices, but would show other ones or put them in another order.
    Redrawn,
    /// An older checker saved it. Its vertices, links and faults are proven, and no cause has failed its test. But
    /// there may be further causes, or a liar beyond its pages.
    Unsearched,
    /// Its own proof does not confirm it, but the cluster has given the same answer again.
    Repeated,
    /// The cluster gives another complete answer.
    Refuted,
    /// In every fact, but not in every sentence.
    Reworded,
    /// An older [`CHECKER`](super::CHECKER) saved it, and this one finds other facts, in this part.
    /// Anyone who saves a file can claim that, so the file's own facts are not confirmed.
    Revised(&'static str),
    /// It says what its proof gave, but that rests on evidence under a key that has been replaced
    /// since, which a thief of the key could have made.
    FormerKey,
    /// It says what its proof gave, but a recovery has since put a time in doubt that it rests on.
    Doubted,
}

/// One part of an answer: its name, and what to say if it differs.
type Part = (&'static str, &'static str);

pub(super) fn answers(
    mut saved: Answer,
    proven: &mut Answer,
    is_intact: bool,
    is_older: bool,
) -> Result<Match, Rejected> {
    // No proof shows what the walk cost.
    saved.stats = proven.stats;
    // Releases up to 0.5.0 do not say which causes were tested.
    if is_older
        && saved.vertices.iter().all(|it| it.tested.is_none())
        && saved.cure.is_empty()
        && saved.other_cures.is_empty()
    {
        saved
            .vertices
            .iter_mut()
            .zip(&proven.vertices)
            .for_each(|(it, new)| it.tested = new.tested);
        (saved.cure, saved.other_cures) = (proven.cure.clone(), proven.other_cures.clone());
    }
    let Some((_, in_words)) = difference(&mut saved, proven) else {
        // Freeing a large answer takes a while, and nobody need wait for that.
        rayon::spawn(move || drop(saved));
        return Ok(Match::Exact);
    };
    match difference(&mut facts(saved), &mut facts(proven.clone())) {
        None if is_intact => Ok(Match::Reworded),
        None => Err(Rejected::Differs(in_words)),
        Some((part, _)) if is_intact && is_older => Ok(Match::Revised(part)),
        Some((_, in_facts)) => Err(Rejected::Differs(in_facts)),
    }
}

pub(super) fn faults(
    saved: &Accusation,
    proven: &Accusation,
    is_intact: bool,
) -> Result<Match, Rejected> {
    if saved == proven {
        Ok(Match::Exact)
    } else if is_intact && charge(saved.clone()) == charge(proven.clone()) {
        Ok(Match::Reworded)
    } else {
        Err(Rejected::Differs("its fault is not the one that is proven"))
    }
}

fn difference(saved: &mut Answer, proven: &mut Answer) -> Option<Part> {
    if saved.question != proven.question {
        Some(("question", "the proof is for another question"))
    } else if saved.vertices.len() != proven.vertices.len() {
        Some(("vertices", "a vertex was removed or added"))
    } else if saved.vertices.par_iter().zip(&proven.vertices).any(|(one, other)| one != other) {
        Some(("vertices", "a vertex was changed"))
    } else if saved.missing != proven.missing {
        Some(("gaps", "a gap was removed or changed"))
    } else if saved.faults != proven.faults {
        Some(("faults", "a fault was removed or changed"))
    } else {
        let vertices = (take(&mut saved.vertices), take(&mut proven.vertices));
        let differs = saved != proven;
        (saved.vertices, proven.vertices) = vertices;
        differs.then_some(("summary", "its summary was changed"))
    }
}

/// The answer without its sentences.
fn facts(mut answer: Answer) -> Answer {
    for vertex in &mut answer.vertices {
        (vertex.reason, vertex.note, vertex.sentence, vertex.sentence_before) = Default::default();
        if let Some(rival) = &mut vertex.runner_up {
            (rival.sentence, rival.decided_by) = Default::default();
        }
    }
    answer.missing.iter_mut().for_each(|gap| gap.reason.clear());
    answer.limits.iter_mut().for_each(String::clear);
    for burst in answer.bursts.iter_mut().flatten().chain(&mut answer.net_change) {
        (burst.sentence_before, burst.sentence_after) = (None, None);
    }
    let charges = |faults: Vec<Accusation>| faults.into_iter().map(charge).collect();
    Answer {
        faults: charges(answer.faults),
        known_liars: answer.known_liars.map(charges),
        ..answer
    }
}

fn charge(fault: Accusation) -> Accusation {
    Accusation { summary: String::new(), statements: Vec::new(), ..fault }
}
