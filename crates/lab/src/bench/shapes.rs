//! Task graphs whose explanations have a chosen size and shape.

use inquest_roster::NodeId;

use super::options::Shape;
use crate::workflow::{Task, Workflow};

/// The vertices that a task, and a read of another's output, add to an explanation.
const PER_TASK: usize = 8;
const PER_READ: usize = 9;

/// Maps and reduces on every one of `workers`, and a last task that reads every reduce.
pub fn shuffle(workers: &[NodeId], vertices: usize) -> Workflow {
    let per_pair = 2 * PER_TASK + PER_READ;
    let most = (vertices / (per_pair + PER_READ)).max(1);
    let width = workers.len().max((vertices / PER_READ).isqrt()).min(most);
    let reads = ((vertices / width).saturating_sub(per_pair) / PER_READ).clamp(1, width);
    let mut graph = Graph::default();
    for map in 0..width {
        graph.add(Vec::new(), workers[map % workers.len()]);
    }
    for reduce in 0..width {
        let maps = (1..=reads).map(|step| (reduce + step * width / reads + 1) % width);
        graph.add(maps.collect(), workers[reduce % workers.len()]);
    }
    graph.add((width..2 * width).collect(), workers[0]);
    graph.workflow
}

/// A chain of `hops` reads across `spine`, with side inputs on `workers` that bring it to `vertices`.
pub fn chain(
    shape: Shape,
    spine: &[NodeId],
    workers: &[NodeId],
    hops: usize,
    vertices: usize,
) -> Workflow {
    let (spine, workers) =
        if shape == Shape::PingPong { (&spine[..2], &spine[..2]) } else { (spine, workers) };
    let mut turns = spine.iter().copied().cycle();
    let mut turn = || turns.next().expect("a cycle never ends");
    let mut graph = Graph::default();
    let mut level = vec![graph.add(Vec::new(), turn())];
    for hop in 1..=hops {
        let mut parents = level;
        while graph.vertices + 2 * (PER_TASK + PER_READ) * parents.len() <= vertices * hop / hops {
            parents.push(graph.add(Vec::new(), workers[(hop * 7 + parents.len()) % workers.len()]));
        }
        let width = if shape == Shape::Braided && hop % 2 == 1 && hop < hops { 2 } else { 1 };
        level = (0..width).map(|_| graph.add(parents.clone(), turn())).collect();
    }
    graph.workflow
}

#[derive(Default)]
struct Graph {
    workflow: Workflow,
    vertices: usize,
}

impl Graph {
    fn add(&mut self, parents: Vec<usize>, worker: NodeId) -> usize {
        let index = self.workflow.tasks.len();
        self.vertices += PER_TASK + PER_READ * parents.len();
        self.workflow.tasks.push(Task::new(format!("t{index}"), parents, Some(worker)));
        index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shape_has_the_asked_size_and_ends_in_one_task() {
        let workers: Vec<_> = (0..300).map(NodeId).collect();
        let chains = [Shape::Straight, Shape::PingPong]
            .map(|shape| chain(shape, &workers, &workers, 2_000, 50_000));
        let others =
            [shuffle(&workers, 50_000), chain(Shape::Braided, &workers, &workers, 1_400, 50_000)];
        for Workflow { tasks } in chains.into_iter().chain(others) {
            let size: usize =
                tasks.iter().map(|task| PER_TASK + PER_READ * task.parents.len()).sum();
            assert!((47_000..=53_000).contains(&size), "{size}");
            let read: std::collections::HashSet<_> =
                tasks.iter().flat_map(|task| &task.parents).collect();
            assert_eq!(read.len(), tasks.len() - 1);
        }
    }
}
