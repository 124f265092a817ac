//! An older checker's answer beside today's. Their conclusions must be the same, and all else that the file
//! says must be proven. It need not have the same vertices, or the same order.

use foldhash::{HashMap, HashSet};

use crate::Answer;
use crate::answer::{Kind, Vertex};

/// `proven` has those of the file's vertices and edges that its proof bears out.
pub(super) fn is_proven_by(saved: &Answer, proven: &Answer) -> bool {
    let [old, new] = [saved, proven]
        .map(|it| HashMap::from_iter(it.vertices.iter().map(|vertex| (&vertex.id, vertex))));
    let is_forward = proven.question.verb == "effects";
    let effects = proven.vertices.iter().filter(|it| is_forward && !it.is_renewal());
    let linked =
        saved.vertices.iter().flat_map(|it| it.causes.iter().chain(&it.trigger).chain(&it.behind));
    let mut needed = effects
        .map(|it| &it.id)
        .chain(linked)
        .chain(&proven.root)
        .chain(&proven.root_causes)
        .chain(saved.waits.iter().flatten().map(|it| &it.vertex));
    let is_proven = |old: &Vertex| {
        new.get(&old.id).is_some_and(|new| {
            says_no_more(old, new, &proven.question.verb)
                && (old.behind == new.behind || old.behind.is_none())
        })
    };
    conclusions(saved, &old) == conclusions(proven, &new)
        && old.len() == saved.vertices.len()
        && saved.limits.iter().all(|line| proven.limits.contains(line))
        && saved.digested <= Some(saved.vertices.len())
        && saved.digest == saved.digest().to_string()
        && needed.all(|id| old.contains_key(id))
        && saved.vertices.iter().all(is_proven)
}

/// Gives today's conclusions the graph of a file that they have proven, with its guesses marked.
pub(super) fn take_graph(mut saved: Answer, proven: &mut Answer) {
    let observed = HashMap::from_iter(proven.vertices.iter().map(|it| (&it.id, &it.observed)));
    saved.vertices.iter_mut().for_each(|it| it.observed.clone_from(observed[&it.id]));
    (proven.vertices, proven.digest, proven.digested) =
        (saved.vertices, saved.digest, saved.digested);
}

/// All but the graph, and the `LIMIT` lines.
fn conclusions(answer: &Answer, vertices: &HashMap<&String, &Vertex>) -> Answer {
    let (digest, digested, limits) = Default::default();
    let mut rest = Answer { vertices: Vec::new(), digest, digested, limits, ..answer.clone() };
    let bursts = rest.bursts.iter_mut().flatten().chain(&mut rest.net_change);
    let lists = [&mut rest.root_causes, &mut rest.lost, &mut rest.unexplained].into_iter();
    let lists = lists.chain(&mut rest.leads).chain(&mut rest.tainted);
    lists.chain(bursts.map(|it| &mut it.causes)).for_each(|ids| ids.sort());
    // Of two messages that came together, either may stand for their wait.
    for wait in rest.waits.iter_mut().flatten() {
        let vertex = vertices.get(&wait.vertex).filter(|it| it.kind == Kind::Receive);
        if let Some((receive, send)) =
            vertex.and_then(|it| Some((it, vertices.get(it.trigger.as_ref()?)?)))
        {
            wait.vertex = format!("{:?}", [receive, send].map(|it| (&it.node, &it.time)));
        }
    }
    rest.missing
        .sort_by(|a, b| (&a.node, &a.under, &a.reason).cmp(&(&b.node, &b.under, &b.reason)));
    rest
}

fn says_no_more(old: &Vertex, new: &Vertex, verb: &str) -> bool {
    let (is_forward, causes, behind) = (verb == "effects", old.causes.clone(), old.behind.clone());
    let mut rest = Vertex { causes, behind, ..new.clone() };
    // That note only says how the search came to an effect.
    rest.note.take_if(|_| is_forward && !old.self_reported && old.note.is_none());
    if let Some((new, old)) = rest.observed.as_mut().zip(old.observed.as_ref()) {
        new.guessed &= old.guessed;
    }
    // Which earlier record a wait or a choice began with is the search's pick. Any other edge must be there.
    let may_lack_edges = verb == "why-late" || old.kind == Kind::Choice;
    let [old_causes, new_causes] = [old, new].map(|it| HashSet::from_iter(&it.causes));
    *old == rest
        && old_causes.len() == old.causes.len()
        && old_causes.is_subset(&new_causes)
        && (may_lack_edges || old_causes == new_causes)
}
