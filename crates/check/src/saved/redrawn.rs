//! An older checker's answer beside today's. Their conclusions must be the same, and all else that the file
//! says must be proven. It need not have the same vertices, or the same order.

use foldhash::{HashMap, HashSet};

use crate::Answer;
use crate::answer::{Kind, Status, Vertex};

/// `proven` has those of the file's vertices and edges that its proof bears out.
pub(super) fn is_proven_by(saved: &Answer, proven: &Answer) -> bool {
    let [saved_ids, new] = [saved, proven]
        .map(|it| HashMap::from_iter(it.vertices.iter().map(|vertex| (&vertex.id, vertex))));
    let is_forward = proven.question.verb == "effects";
    let matters = |it: &&Vertex| is_forward && !it.is_renewal() || it.status != Status::Verified;
    let linked =
        saved.vertices.iter().flat_map(|it| it.causes.iter().chain(&it.trigger).chain(&it.behind));
    let mut needed = (proven.vertices.iter().filter(matters))
        .map(|it| &it.id)
        .chain(linked)
        .chain(&proven.root)
        .chain(&proven.root_causes)
        .chain(saved.waits.iter().flatten().map(|it| &it.vertex));
    let is_proven = |old: &Vertex| {
        new.get(&old.id).is_some_and(|new| {
            let may_pick =
                |id: &String| proven.question.verb == "why-late" && !saved_ids.contains_key(id);
            says_no_more(old, new, is_forward) && has_its_edges(old, new, may_pick)
        })
    };
    conclusions(saved, &saved_ids) == conclusions(proven, &new)
        && saved.limits.iter().all(|it| proven.limits.contains(it))
        && saved_ids.len() == saved.vertices.len()
        && saved.digested <= Some(saved.vertices.len())
        && saved.digest == saved.digest().to_string()
        && needed.all(|id| saved_ids.contains_key(id))
        && saved.vertices.iter().all(is_proven)
}

/// Gives today's conclusions the graph of a file that they have proven, with its guesses marked.
pub(super) fn take_graph(mut saved: Answer, proven: &mut Answer) {
    let observed = HashMap::from_iter(proven.vertices.iter().map(|it| (&it.id, &it.observed)));
    saved.vertices.iter_mut().for_each(|it| it.observed.clone_from(observed[&it.id]));
    (proven.vertices, proven.digest, proven.digested) =
        (saved.vertices, saved.digest, saved.digested);
}

/// All but the graph, and the limits that its searches met.
fn conclusions(answer: &Answer, vertices: &HashMap<&String, &Vertex>) -> Answer {
    let (digest, digested, limits) = Default::default();
    let mut rest = Answer { vertices: Vec::new(), digest, digested, limits, ..answer.clone() };
    let bursts = rest.bursts.iter_mut().flatten().chain(&mut rest.net_change);
    let lists = [&mut rest.root_causes, &mut rest.lost, &mut rest.unexplained];
    let lists = lists.into_iter().chain(&mut rest.leads).chain(&mut rest.tainted);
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

fn says_no_more(old: &Vertex, new: &Vertex, is_forward: bool) -> bool {
    let mut rest = Vertex { causes: old.causes.clone(), ..new.clone() };
    // These only say how the search came to an effect.
    rest.behind.take_if(|_| is_forward && old.behind.is_none());
    rest.note.take_if(|_| is_forward && !old.self_reported && old.note.is_none());
    if let Some((new, old)) = rest.observed.as_mut().zip(old.observed.as_ref()) {
        new.guessed &= old.guessed;
    }
    *old == rest
}

/// Of the conditions that a record cites, `why-late` shows one. The file may have picked another.
fn has_its_edges(old: &Vertex, new: &Vertex, may_pick: impl Fn(&String) -> bool) -> bool {
    let [old_causes, new_causes] = [old, new].map(|it| HashSet::from_iter(&it.causes));
    let is_condition = |id: &&String| new.trigger.as_ref() != Some(id);
    let (mut lacking, picked) = (new_causes.difference(&old_causes), old.causes.iter());
    old_causes.len() == old.causes.len()
        && old_causes.is_subset(&new_causes)
        && lacking.clone().count() <= picked.filter(is_condition).count().min(1)
        && lacking.all(|id| is_condition(id) && may_pick(id))
}
