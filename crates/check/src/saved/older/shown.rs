//! What a reader is shown of an answer that an earlier release saved. Anyone who saves a file can claim that.
//!
//! [`proven_part`] is the only way from the file's text to a screen, and [`judge`](super::judge) must prove
//! each field that it keeps. All else comes from today's answers.

use foldhash::HashSet;
use inquest_sealed::Answer;
use inquest_sealed::answer::{
    Accusation, Basis, Burst, Edit, Gap, Kind, Observed, Outcome, Status, Vertex,
};
use itertools::Itertools;

use super::{LACKS_PAGES, by_id, is_same_charge, lacks_pages, outcome_of_first_cause};

const NOT_VERIFIED: &str = "its release did not verify it";
const NOT_READ: &str = "its release listed a gap here";
const STOPPED: &str = "its release stopped a search early, so there may be more to find";

/// The file's graph and lists. What only a search can show is left out, or put at its weakest.
pub(in crate::saved) fn proven_part(saved: &Answer) -> Answer {
    let gap = |Gap { node, under, .. }: &Gap| Gap {
        node: node.clone(),
        under: under.clone(),
        reason: NOT_READ.to_owned(),
        on_trigger_path: true,
        retry: true,
    };
    let charges = |all: &[Accusation]| {
        all.iter().map(|it| Accusation { on_trigger_path: true, ..it.clone() }).collect()
    };
    let ends = |it: &Burst| Burst { causes: Vec::new(), ..it.clone() };
    let has_logged_notes = saved.question.verb != "effects";
    let mut answer = Answer {
        version: saved.version,
        question: saved.question.clone(),
        digest: saved.digest.clone(),
        digested: saved.digested,
        complete: saved.complete,
        root: saved.root.clone(),
        root_causes: saved.root_causes.clone(),
        leads: saved.leads.clone(),
        bursts: saved.bursts.as_ref().map(|all| all.iter().map(ends).collect()),
        net_change: saved.net_change.as_ref().map(ends),
        more_bursts: saved.more_bursts,
        waits: saved.waits.as_ref().map(|_| Vec::new()),
        more_waits: saved.waits.is_some(),
        outcome: saved.outcome.map(|_| Outcome::Unknown),
        searched_from: saved.searched_from.clone(),
        checked_from: saved.checked_from.clone(),
        limits: saved.limits.first().map(|_| STOPPED.to_owned()).into_iter().collect(),
        tuples: saved.tuples.clone(),
        nodes: saved.nodes.clone(),
        changes: saved.changes.clone(),
        change_count: saved.change_count,
        more_changes: saved.more_changes,
        nearest: saved.nearest.clone(),
        vertices: saved.vertices.iter().map(|it| proven_vertex(it, has_logged_notes)).collect(),
        missing: saved.missing.iter().map(gap).dedup().collect(),
        cut_off: saved.cut_off.clone(),
        silent_since: saved.silent_since.clone(),
        faults: charges(&saved.faults),
        known_liars: saved.known_liars.as_deref().map(charges),
        late: saved.late.clone(),
        seal: saved.seal.clone(),
        ..Answer::default()
    };
    answer.mark_tests(&vec![false; answer.vertices.len()]);
    answer
}

fn proven_vertex(it: &Vertex, has_logged_notes: bool) -> Vertex {
    let is_derived = it.observed.is_none();
    let is_given = matches!(it.kind, Kind::Input | Kind::Retract | Kind::Choice);
    let seen = |seen: &Observed| Observed {
        logged: seen.logged.clone(),
        found: seen.found,
        guessed: it.trigger.is_some(),
        basis: Some(Basis::Unknown),
    };
    Vertex {
        id: it.id.clone(),
        node: it.node.clone(),
        time: it.time.clone(),
        kind: it.kind,
        tuple: it.tuple.clone(),
        before: it.before.clone(),
        rule: it.rule.clone().filter(|_| is_derived),
        status: it.status,
        reason: (it.status != Status::Verified).then(|| NOT_VERIFIED.to_owned()),
        self_reported: it.self_reported,
        tested: None,
        trigger: it.trigger.clone(),
        causes: it.causes.clone(),
        withdrawal: it.withdrawal,
        sentence: it.sentence.clone(),
        sentence_before: None,
        note: it.note.clone().filter(|_| is_derived && is_given && has_logged_notes),
        runner_up: None,
        live: it.live.filter(|_| is_derived),
        folded: it.folded.clone(),
        folded_causes: it.folded_causes.clone(),
        behind: it.behind.clone(),
        ran_out: None,
        observed: it.observed.as_deref().map(seen).map(Box::new),
    }
}

/// The [`proven_part`] of a file that has passed, with all that today's answers add about its vertices.
pub(in crate::saved) fn shown(saved: &Answer, drawn: &Answer, searched: &Answer) -> Answer {
    let (mut answer, today) = (proven_part(saved), [searched, drawn]);
    let (own, all) = (by_id(saved), today.map(by_id));
    for vertex in &mut answer.vertices {
        let [found, proven] = all.each_ref().map(|it| it.get(&*vertex.id).copied());
        add_words(vertex, found, proven);
    }
    add_tests(&mut answer, saved.outcome, drawn, searched);
    add_doubts(&mut answer, saved, today);

    let is_own = |id: &String| own.contains_key(&**id);
    let among_own = |ids: &[String]| ids.iter().filter(|it| is_own(it)).cloned().collect_vec();
    answer.in_flight = searched.in_flight.iter().filter(|it| is_own(&it.vertex)).cloned().collect();
    answer.retries = searched.retries.iter().filter(|it| is_own(&it.vertex)).cloned().collect();
    let bursts = answer.bursts.iter_mut().flatten().chain(&mut answer.net_change);
    for (burst, found) in bursts.zip(searched.bursts.iter().flatten().chain(&searched.net_change)) {
        burst.causes = among_own(&found.causes);
    }
    answer.unexplained = among_own(&searched.unexplained);
    // The kernel's answer has the file's own graph, but no search has told it what still stands.
    let whole = if lacks_pages(searched) && !drawn.lost.is_empty() { drawn } else { searched };
    answer.lost = among_own(&whole.lost);
    answer.tainted = searched.tainted.as_deref().map(among_own);
    if let Some(waits) = &searched.waits {
        let own = waits.iter().filter(|it| is_own(&it.vertex)).cloned().collect_vec();
        answer.more_waits = searched.more_waits || lacks_pages(searched) || own.len() < waits.len();
        (answer.waits, answer.waits_from) = (Some(own), searched.waits_from.clone());
    }
    answer.stats = searched.stats;
    answer
}

/// `found` is the vertex as today's search has it, and `proven` as the kernel has it in the file's graph.
fn add_words(vertex: &mut Vertex, found: Option<&Vertex>, proven: Option<&Vertex>) {
    let today = found.into_iter().chain(proven);
    if let Some(alike) = today.clone().find(|it| it.status == vertex.status) {
        vertex.reason = alike.reason.clone();
    }
    vertex.note = today.clone().find_map(|it| it.note.clone());
    vertex.sentence_before = today.clone().find_map(|it| it.sentence_before.clone());
    vertex.runner_up = today.clone().find_map(|it| it.runner_up.clone());
    vertex.live = vertex.live.or(today.clone().find_map(|it| it.live));
    let causes = |it: &Vertex| it.causes.iter().cloned().sorted().collect_vec();
    if let Some(found) =
        found.filter(|it| it.trigger == vertex.trigger && causes(it) == causes(vertex))
    {
        (vertex.rule, vertex.observed) = (found.rule.clone(), found.observed.clone());
        vertex.ran_out = found.ran_out.clone();
    }
}

/// Any cause or effect that has not passed today is untested.
fn add_tests(answer: &mut Answer, claimed: Option<Outcome>, drawn: &Answer, searched: &Answer) {
    let found = searched.vertices.iter().filter(|it| it.tested == Some(true)).map(|it| &it.id);
    let passed: HashSet<_> = found.chain(&drawn.drawn.passed).collect();
    answer.mark_tests(&answer.vertices.iter().map(|it| passed.contains(&it.id)).collect_vec());

    let is_for_its_causes = |cure: &&Vec<Edit>| {
        let mut causes = cure.iter().filter_map(|it| it.cause.as_ref());
        !cure.is_empty() && causes.all(|it| answer.root_causes.contains(it))
    };
    let all = [&searched.cure].into_iter().chain(&searched.other_cures);
    let mut cures = all.filter(is_for_its_causes).cloned().collect_vec().into_iter();
    (answer.cure, answer.other_cures) = (cures.next().unwrap_or_default(), cures.collect());

    let is_tested = answer.root_causes.first().is_some_and(|it| passed.contains(it));
    let tested = outcome_of_first_cause(drawn).filter(|_| is_tested);
    if [searched.outcome, tested].contains(&claimed) {
        answer.outcome = claimed;
    } else if let Some(outcome) = claimed.filter(|&it| it != Outcome::Unknown) {
        let word = serde_json::to_string(&outcome).unwrap_or_default();
        answer.limits.push(format!("its release gave the outcome {word}, which was not confirmed"));
    }
}

/// A file can leave out no doubt that today's checks have, and each is in today's words.
fn add_doubts(answer: &mut Answer, saved: &Answer, today @ [searched, drawn]: [&Answer; 2]) {
    let finished = today.into_iter().filter(|it| !lacks_pages(it));
    for it in finished.clone() {
        answer.searched_from = answer.searched_from.take().max(it.searched_from.clone());
        answer.checked_from = answer.checked_from.take().max(it.checked_from.clone());
    }
    let has_others = saved.limits.iter().any(|it| !searched.limits.contains(it));
    answer.limits.retain(|it| it != STOPPED || has_others);
    let confirmed = searched.limits.iter().filter(|it| saved.limits.contains(it));
    let limits = confirmed.chain(finished.flat_map(|it| &it.limits)).unique();
    answer.limits.splice(..0, limits.cloned());

    let gaps = today.iter().flat_map(|it| &it.missing).filter(|it| it.reason != LACKS_PAGES);
    for gap in &mut answer.missing {
        let at_its_node = gaps.clone().filter(|it| it.node == gap.node);
        if let Some(new) = at_its_node.min_by_key(|it| it.under != gap.under) {
            *gap = Gap { under: gap.under.take(), ..new.clone() };
        }
    }
    let charges =
        today.iter().flat_map(|it| it.faults.iter().chain(it.known_liars.iter().flatten()));
    for charge in answer.faults.iter_mut().chain(answer.known_liars.iter_mut().flatten()) {
        let same = charges.clone().filter(|it| is_same_charge(it, charge));
        charge.on_trigger_path = same.into_iter().any(|it| it.on_trigger_path);
    }
    let known = drawn.known_liars.iter().flatten();
    let is_new = |it: &&Accusation| {
        answer
            .faults
            .iter()
            .chain(answer.known_liars.iter().flatten())
            .all(|old| old.node != it.node)
    };
    for liar in known.filter(is_new).cloned().collect_vec() {
        answer.known_liars.get_or_insert_default().push(liar);
    }
    answer.late = answer.late.iter().chain(&drawn.late).unique().cloned().collect();
    if !lacks_pages(searched) {
        answer.cut_off = answer.cut_off.iter().chain(&searched.cut_off).unique().cloned().collect();
        answer.silent_since.extend(searched.silent_since.clone());
    }
}

/// Whether the file says something that is not `shown`, apart from the reasons of its doubts.
pub(super) fn leaves_out(saved: &Answer, shown: &Answer) -> bool {
    fn keeps<T: PartialEq>(old: &Option<T>, new: &Option<T>) -> bool {
        old.is_none() || old == new
    }
    fn has_all<T: PartialEq>(old: &[T], new: &[T]) -> bool {
        old == new || old.iter().all(|it| new.contains(it))
    }
    let is_kept = |(old, new): (&Vertex, &Vertex)| {
        keeps(&old.note, &new.note)
            && keeps(&old.tested, &new.tested)
            && keeps(&old.ran_out, &new.ran_out)
            && (&old.rule, &old.observed) == (&new.rule, &new.observed)
    };
    !(saved.vertices.iter().zip(&shown.vertices).all(is_kept)
        && has_all(&saved.limits, &shown.limits)
        && has_all(&saved.in_flight, &shown.in_flight)
        && has_all(&saved.retries, &shown.retries)
        && has_all(&saved.other_cures, &shown.other_cures)
        && (saved.cure.is_empty() || saved.cure == shown.cure)
        && (&saved.waits, saved.outcome) == (&shown.waits, shown.outcome))
}
