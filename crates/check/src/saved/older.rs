//! An answer that an earlier release saved, beside two of today's from the same pages.
//!
//! Searches change from one release to the next, and an old proof has only the pages that its own search read.
//! So the file's graph goes to the kernel as a draft, which proves it with no search, and its causes are put to
//! today's tests. Today's search also runs, as far as the pages go. Any liar that it finds counts. Its causes
//! count only if it came to its end. What else the file says is never [`shown`].

mod shown;

use foldhash::{HashMap, HashSet};
use inquest_roster::{Roster, Time};
use inquest_sealed::Answer;
use inquest_sealed::answer::{Accusation, Burst, Gap, Kind, Outcome, Status, Vertex};
use itertools::Itertools;

pub(super) use self::shown::{proven_part, shown};
use super::Match;
use super::proof::LACKS_PAGES;

/// The `LIMIT` lines of releases up to 0.6.0. `{}` stands for one word: a number, a node or a time.
const LIMITS: &str = include_str!("older/limits.txt");

type ById<'a> = HashMap<&'a str, &'a Vertex>;

/// `drawn` is what the kernel has made of the file's graph.
pub(super) fn judge(saved: &Answer, drawn: &Answer, searched: &Answer, roster: &Roster) -> Match {
    let [own, proven, found] = [saved, drawn, searched].map(by_id);
    let is_proven = |it: &Vertex| {
        let is_in = |all: &ById| all.get(&*it.id).is_some_and(|new| says_no_more(it, new, saved));
        is_in(&proven) || lacks_pages(drawn) && is_in(&found)
    };
    let is_listed = |gap: &Gap| saved.missing.iter().any(|it| it.node == gap.node);
    let is_searched =
        !lacks_pages(searched) && searched.missing.iter().all(|it| !it.retry || is_listed(it));
    // A last renewal matters because no other came, so to undo it shows nothing. Only a search tests a lapse.
    let is_refutable = |it: &Vertex| !it.is_renewal() && (is_searched || it.ran_out.is_none());
    let is_bystander = |id: &String| {
        own.get(&**id).is_some_and(|it| is_refutable(it))
            && found.get(&**id).is_none_or(|it| it.tested.is_none())
    };
    let has_another_rule = |old: &Vertex| {
        let is_settled =
            |it: &Vertex| is_searched || it.rule.is_some() && saved.digest == searched.digest;
        found.get(&*old.id).is_some_and(|it| is_settled(it) && old.rule != it.rule)
    };
    let is_alike = causes(saved, &own) == causes(searched, &found)
        && (saved.outcome == searched.outcome
            || [saved.outcome, searched.outcome].contains(&Some(Outcome::Unknown)));
    if saved.question != drawn.question || saved.seal != drawn.seal {
        Match::Revised("question")
    } else if own.len() != saved.vertices.len() || !saved.vertices.iter().all(is_proven) {
        Match::Revised("vertices")
    } else if !has_the_faults(saved, [drawn, searched]) {
        Match::Revised("faults")
    } else if !has_the_gaps(saved, [&own, &proven], drawn, searched) {
        Match::Revised("gaps")
    } else if !is_well_formed(saved, &own, roster) || !has_the_lists(saved, drawn, searched) {
        Match::Revised("summary")
    } else if !has_the_bursts(saved, searched) {
        Match::Revised("bursts")
    } else if !is_as_sealed(saved, [drawn, searched]) {
        Match::Revised("late or silent nodes")
    } else if !saved.limits.iter().all(|it| is_a_known_limit(it) || searched.limits.contains(it)) {
        Match::Revised("limits")
    } else if drawn.drawn.bystanders.iter().any(is_bystander) {
        Match::Revised("causes, of which one made no difference")
    } else if saved.vertices.iter().any(has_another_rule) {
        Match::Revised("vertices")
    } else if !is_searched {
        Match::Unsearched
    } else if !drawn.drawn.tried.iter().all(|link| has_link(link, [&own, &found], drawn)) {
        Match::Revised("links")
    } else if !is_alike
        && !has_other_cures(saved, drawn, searched)
        && !has_one_side_of_a_lapse(saved, searched)
    {
        Match::Revised("summary")
    } else if !is_alike || shown::leaves_out(saved, &shown(saved, drawn, searched)) {
        Match::Unsearched
    } else {
        Match::Redrawn
    }
}

fn waits(answer: &Answer) -> impl Iterator<Item = impl PartialEq> {
    answer.waits.iter().flatten().map(|it| (&it.node, &it.peer, it.kind, it.ms, &it.from))
}

/// Whether a why-not names true causes, if not today's. An absence has many cures, and an answer need not name
/// them all. But it must name each change that alone keeps the tuple away.
fn has_other_cures(saved: &Answer, drawn: &Answer, searched: &Answer) -> bool {
    let (passed, found) = (&drawn.drawn.passed, by_id(searched));
    let cures = searched.other_cures.iter().chain([&searched.cure]);
    let mut alone = cures.filter_map(|it| it.iter().exactly_one().ok()?.cause.as_ref());
    let is_change = |id: &str| found.get(id).is_some_and(|it| it.kind != Kind::Absent);
    // The outcome is that of the first cause. An input that is in the way may have replaced the one that is needed.
    let has_its_outcome = saved.outcome == outcome_of_first_cause(drawn)
        || (saved.outcome, drawn.outcome) == (Some(Outcome::Withdrawn), Some(Outcome::Filtered))
            && saved.root_causes.first().is_some_and(|it| is_change(it));
    let lacks_first_of = |one: &Answer, other: &Answer| {
        other.root_causes.first().is_some_and(|it| !one.root_causes.contains(it))
    };
    let leads_otherwise = lacks_first_of(saved, searched) || lacks_first_of(searched, saved);
    is_about_an_absence(saved)
        && !passed.is_empty()
        && saved
            .root_causes
            .iter()
            .all(|it| passed.contains(it) || searched.root_causes.contains(it))
        && alone.all(|it| saved.root_causes.contains(it) || !is_change(it))
        && (saved.outcome == searched.outcome || leads_otherwise && has_its_outcome)
}

/// Where a renewal ran out, today's search names both that and the tick. Earlier ones named either.
fn has_one_side_of_a_lapse(saved: &Answer, searched: &Answer) -> bool {
    fn lists(answer: &Answer) -> impl Iterator<Item = HashSet<&String>> {
        let bursts = answer.bursts.iter().flatten().chain(&answer.net_change);
        bursts.map(|it| &it.causes).chain([&answer.root_causes]).map(HashSet::from_iter)
    }
    let lapses = searched.vertices.iter().filter(|it| it.ran_out.is_some());
    let lapses: HashSet<_> = lapses.map(|it| &it.id).collect();
    let fits = |(old, new): (HashSet<_>, HashSet<_>)| {
        old == new || !old.is_empty() && old.is_subset(&new) && !new.is_disjoint(&lapses)
    };
    !lapses.is_empty()
        && lists(saved).zip_longest(lists(searched)).all(|it| it.both().is_some_and(fits))
}

/// None if it is a claim about every node, which the test of one cause cannot show.
fn outcome_of_first_cause(drawn: &Answer) -> Option<Outcome> {
    use Outcome::{NeverOriginated, NotOriginated, Unreachable};
    drawn.outcome.filter(|it| !matches!(it, NeverOriginated | NotOriginated | Unreachable))
}

fn is_about_an_absence(answer: &Answer) -> bool {
    answer.vertices.iter().any(|it| answer.root.as_ref() == Some(&it.id) && it.kind == Kind::Absent)
}

fn by_id(answer: &Answer) -> ById<'_> {
    answer.vertices.iter().map(|it| (&*it.id, it)).collect()
}

fn lacks_pages(answer: &Answer) -> bool {
    answer.missing.iter().any(|gap| gap.reason == LACKS_PAGES)
}

fn is_a_known_limit(line: &str) -> bool {
    let is_plain =
        |word: &str| word.chars().all(|it| it.is_ascii_alphanumeric() || "._:-".contains(it));
    LIMITS.lines().any(|known| {
        let mut words = known.split(' ').zip_longest(line.split(' '));
        words.all(|it| {
            it.both().is_some_and(|(known, word)| {
                let is_open = |end| word.strip_suffix(end).is_some_and(is_plain);
                known == word || known.strip_prefix("{}").is_some_and(is_open)
            })
        })
    })
}

fn says_no_more(old: &Vertex, new: &Vertex, saved: &Answer) -> bool {
    let facts = |it: &Vertex| {
        let seen = it.observed.as_ref().map(|it| (it.logged.clone(), it.found));
        let rule = it.rule.clone().filter(|_| seen.is_none());
        let causes = it.causes.iter().cloned().sorted().collect_vec();
        let cited = it.folded_causes.iter().cloned().sorted().collect_vec();
        let (reason, note, sentence_before, runner_up, tested, live) = Default::default();
        let (behind, ran_out, observed, status) = (None, None, None, Status::Verified);
        let words = Vertex { reason, note, sentence_before, runner_up, tested, live, ..it.clone() };
        (
            seen,
            Vertex {
                rule,
                causes,
                folded_causes: cited,
                behind,
                ran_out,
                observed,
                status,
                ..words
            },
        )
    };
    let rival = |it: &Vertex| it.runner_up.as_ref().map(|it| it.tuple.clone());
    // The note of an input or a choice is from the log, and says who gave it. Any other is a search's.
    let note = new
        .note
        .as_deref()
        .filter(|_| matches!(old.kind, Kind::Input | Kind::Retract | Kind::Choice));
    let may_add = old.observed.is_some() || saved.question.verb == "effects";
    facts(old) == facts(new)
        && match old.status {
            Status::Unverified => new.status != Status::Faulty,
            status => new.status == status,
        }
        && (old.live.is_none() || old.observed.is_some() || old.live == new.live)
        && (old.runner_up.is_none() || old.status != Status::Verified || rival(old) == rival(new))
        && match (old.note.as_deref(), note) {
            (Some(old), Some(new)) => old == new || may_add && old.starts_with(new),
            (Some(_), None) => {
                may_add
                    || matches!(old.kind, Kind::Absent | Kind::Send | Kind::Reset | Kind::InFlight)
            }
            (None, new) => new.is_none(),
        }
}

/// Each node that the file accuses must be proven at fault, and it must name each liar that is.
fn has_the_faults(saved: &Answer, today: [&Answer; 2]) -> bool {
    let proven =
        today.iter().flat_map(|it| it.faults.iter().chain(it.known_liars.iter().flatten()));
    let mut accused = saved.faults.iter().chain(saved.known_liars.iter().flatten());
    let is_named = |new: &Accusation| {
        saved.faults.iter().any(|it| (&it.node, it.kind) == (&new.node, new.kind))
    };
    accused.all(|old| proven.clone().any(|new| is_same_charge(old, new)))
        && today.iter().flat_map(|it| &it.faults).all(is_named)
}

fn is_same_charge(one: &Accusation, other: &Accusation) -> bool {
    Accusation { on_trigger_path: one.on_trigger_path, ..other.clone() } == *one
}

/// The file must list each node at which today's checks have met a gap.
fn has_the_gaps(
    saved: &Answer,
    [own, proven]: [&ById; 2],
    drawn: &Answer,
    searched: &Answer,
) -> bool {
    let status = |all: &ById, gap: &Gap| Some(all.get(gap.under.as_deref()?)?.status);
    // If the kernel lacked the pages for a vertex, today's search has proven it.
    let is_lower = |it: &Vertex| proven.get(&*it.id).is_none_or(|new| new.status != it.status);
    let has_lower = saved.vertices.iter().any(is_lower);
    let is_made_good =
        |gap: &Gap| has_lower && status(own, gap).is_some_and(|it| it != Status::Unverified);
    let unread = drawn
        .missing
        .iter()
        .filter(|it| it.reason == LACKS_PAGES && saved.complete && !is_made_good(it));
    let met = searched.missing.iter().filter(|it| !lacks_pages(searched) && !it.retry);
    let others = drawn.missing.iter().chain(met).filter(|it| it.reason != LACKS_PAGES);
    let listed: HashSet<_> = saved.missing.iter().map(|it| &it.node).collect();
    saved.complete == saved.missing.is_empty()
        && unread.chain(others).all(|it| listed.contains(&it.node))
}

/// Whether its summary names only its own vertices, and only verified ones as causes.
fn is_well_formed(saved: &Answer, own: &ById, roster: &Roster) -> bool {
    let bursts = saved.bursts.iter().flatten().chain(&saved.net_change);
    let mut causes = bursts.flat_map(|it| &it.causes).chain(&saved.root_causes);
    let may_be_a_cause = |it: &Vertex| {
        it.self_reported || matches!(it.kind, Kind::Absent | Kind::Standing | Kind::InFlight)
    };
    let is_cause = |it: &Vertex| it.status == Status::Verified && may_be_a_cause(it);
    let mut named = (saved.vertices.iter().filter_map(|it| it.behind.as_ref()))
        .chain(saved.root.iter().chain(&saved.lost).chain(&saved.unexplained))
        .chain(saved.leads.iter().chain(&saved.tainted).flatten())
        .chain(saved.waits.iter().flatten().map(|it| &it.vertex))
        .chain(saved.missing.iter().filter_map(|it| it.under.as_ref()))
        .chain(saved.in_flight.iter().map(|it| &it.vertex));
    let is_lead = |it: &Vertex| it.status == Status::Unverified && may_be_a_cause(it);
    let is_placed = |it: &Vertex| {
        let above = it.behind.as_deref().and_then(|id| own.get(id));
        above.is_none_or(|above| {
            saved.root.as_ref() != Some(&it.id)
                && !(above.kind == Kind::Absent && above.causes.contains(&it.id))
        })
    };
    causes.all(|id| own.get(&**id).is_some_and(|it| is_cause(it)))
        && saved.leads.iter().flatten().all(|id| own.get(&**id).is_some_and(|it| is_lead(it)))
        && saved.missing.iter().all(|it| roster.find(&it.node).is_ok())
        && named.all(|id| own.contains_key(&**id))
        && saved.vertices.iter().all(is_placed)
        && saved.vertices.iter().all(|it| it.kind != Kind::Absent || it.trigger.is_none())
        && saved.outcome.is_some() == (saved.question.verb == "why-not")
        && saved.searched_from.iter().chain(&saved.checked_from).all(|it| Time::parse(it).is_some())
        && saved.digested <= Some(saved.vertices.len())
        && saved.digest == saved.digest().to_string()
}

/// The root and the lists take only lookups, with which today's search begins too.
fn has_the_lists(saved: &Answer, drawn: &Answer, searched: &Answer) -> bool {
    let lists = |it: &Answer| {
        (it.tuples.clone(), it.nodes.clone(), it.changes.clone(), it.change_count, it.more_changes)
    };
    // The kernel lists no observations, so there the search must have read the list.
    let is_read = drawn.stats.nodes > 0 || !lacks_pages(searched);
    (lists(saved) == lists(searched) && is_read
        || lists(saved) == lists(drawn) && !lacks_pages(drawn) && !drawn.changes.is_empty())
        && (saved.root == searched.root
            // Any prefix of an address can stand for it.
            || is_about_an_absence(saved) && is_about_an_absence(searched) && !lacks_pages(searched)
            || lacks_pages(searched)
                && saved.root.is_some()
                && (searched.root.is_none() || saved.question.verb == "why-late"))
        && saved.nearest.iter().all(|it| searched.nearest.contains(it))
}

/// So do the ends of a burst, which the headline quotes.
fn has_the_bursts(saved: &Answer, searched: &Answer) -> bool {
    let ends = |it: &Burst| Burst { causes: Vec::new(), ..it.clone() };
    let all = |it: &Answer| {
        let bursts = it.bursts.as_ref().map(|all| all.iter().map(ends).collect_vec());
        (bursts, it.more_bursts, it.net_change.as_ref().map(ends))
    };
    all(saved) == all(searched)
}

/// Only the seal says who was late, or cut off.
fn is_as_sealed(saved: &Answer, today @ [drawn, searched]: [&Answer; 2]) -> bool {
    let is_spared = |(node, since): (&String, &String)| {
        drawn.drawn.silent_since.get(node) == Some(since)
            && (lacks_pages(searched) || searched.cut_off.contains(node))
    };
    saved.late.iter().all(|node| today.iter().any(|it| it.late.contains(node)))
        && saved.cut_off.iter().sorted().eq(saved.silent_since.keys())
        && saved.silent_since.iter().all(is_spared)
}

/// Whether today's search has what only a trial shows: the vertex, and the edge to it if the file has one. If it
/// has not come there, the link must lead to a cause that has passed its test.
fn has_link((near, far): &(String, String), [own, found]: [&ById; 2], drawn: &Answer) -> bool {
    let has_edge = |all: &ById| {
        let cites =
            |effect: &str, cause| all.get(effect).is_some_and(|it| it.causes.contains(cause));
        cites(near, far) || cites(far, near)
    };
    if found.contains_key(&**far) {
        return !has_edge(own) || has_edge(found) || !found.contains_key(&**near);
    }
    let (mut due, mut seen) = (vec![far], HashSet::default());
    while let Some(id) = due.pop() {
        if drawn.drawn.passed.contains(id) {
            return true;
        }
        due.extend(own.get(&**id).iter().flat_map(|it| &it.causes).filter(|&it| seen.insert(it)));
    }
    false
}

/// What a search concludes, in any order.
fn causes<'a>(answer: &'a Answer, vertices: &ById<'a>) -> impl PartialEq + use<'a> {
    let set = |ids: &'a [String]| ids.iter().sorted().collect_vec();
    let bursts = answer.bursts.iter().flatten().chain(&answer.net_change);
    let bursts = bursts.map(|it| (&it.first, &it.last, it.changes, set(&it.causes))).collect_vec();
    let is_effect = |it: &&&Vertex| answer.question.verb == "effects" && !it.is_renewal();
    let effects = vertices.values().filter(is_effect).map(|it| &it.id).sorted().collect_vec();
    let lists = [&answer.root_causes, &answer.lost, &answer.unexplained].map(|it| set(it));
    (
        lists,
        bursts,
        effects,
        waits(answer).collect_vec(),
        answer.more_waits,
        answer.tainted.as_deref().map(set),
    )
}
