//! Task graphs, read from WfCommons JSON.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use inquest_roster::{NodeId, Roster};
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub const MAX_TASKS: usize = 100_000;
const MAX_NAME_BYTES: usize = 255;

/// Recorded run times shrink by this factor, and further if a task would still run for longer
/// than [`MAX_RUN_MS`].
const SPEED_UP: f64 = 1_000.0;
const MAX_RUN_MS: f64 = 250.0;

/// An acyclic graph of tasks, in which parents come before their children.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workflow {
    pub tasks: Vec<Task>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    pub id: String,
    /// Indices of the tasks whose outputs this one consumes.
    pub parents: Vec<usize>,
    /// The only worker that may run it.
    pub worker: Option<NodeId>,
    pub run_ms: u32,
}

impl Task {
    /// A task that ends as soon as it has its inputs.
    pub fn new(id: String, parents: Vec<usize>, worker: Option<NodeId>) -> Self {
        Self { id, parents, worker, run_ms: 0 }
    }
}

impl Workflow {
    pub fn read(path: &Path, roster: &Roster) -> Result<Self> {
        Self::parse(&crate::read_text(path)?, roster)
            .with_context(|| format!("cannot use the task graph {}", path.display()))
    }

    pub fn parse(text: &str, roster: &Roster) -> Result<Self> {
        let file: Value = serde_json::from_str(text).context("it is not valid JSON")?;
        let entries = ["/workflow/specification/tasks", "/workflow/tasks", "/workflow/jobs"]
            .iter()
            .find_map(|pointer| file.pointer(pointer)?.as_array())
            .context("it has no list at `workflow.specification.tasks`, as WfCommons files do")?;
        let count = entries.len();
        ensure!((1..=MAX_TASKS).contains(&count), "it has {count} tasks; give 1 to {MAX_TASKS}");

        let mut ids = Vec::new();
        let mut places = HashMap::new();
        for (place, entry) in entries.iter().enumerate() {
            let id = task_id(entry);
            let id = id.with_context(|| format!("task number {} needs an `id`", place + 1))?;
            check_name(&id)?;
            let fresh = places.insert(id.clone(), place).is_none();
            ensure!(fresh, "two tasks have the id `{id}`; give each its own");
            ids.push(id);
        }
        // Up to version 1.4 of the format, tasks refer to each other by name.
        let names =
            entries.iter().enumerate().filter_map(|(at, task)| Some((name(&task["name"])?, at)));
        let names: HashMap<_, _> = names.collect();
        if names.len() == count && file.pointer("/workflow/specification").is_none() {
            places.extend(names);
        }
        let run_ms = run_times(&file, entries);
        let mut tasks = Vec::new();
        for (entry, id) in entries.iter().zip(ids) {
            let context = || format!("in task `{id}`");
            check_spelling(entry).with_context(context)?;
            let parents = parents(&entry["parents"], &places).with_context(context)?;
            let worker = worker(&entry["worker"], roster).with_context(context)?;
            let run_ms = run_ms.get(&id).copied().unwrap_or(0);
            tasks.push(Task { id, parents, worker, run_ms });
        }
        sorted(tasks).map(|tasks| Self { tasks })
    }
}

/// Whether `name` can name a job or a task.
pub fn check_name(name: &str) -> Result<()> {
    let fits = (1..=MAX_NAME_BYTES).contains(&name.len());
    ensure!(fits, "`{name}` cannot be a name; use 1 to {MAX_NAME_BYTES} bytes");
    let is_plain = !name.contains(char::is_control);
    ensure!(is_plain, "`{}` cannot be a name; remove its control characters", name.escape_debug());
    Ok(())
}

/// Unknown fields are ignored, so a mistyped one would silently free the task.
fn check_spelling(entry: &Value) -> Result<()> {
    for wanted in ["parents", "worker"].into_iter().filter(|wanted| entry.get(wanted).is_none()) {
        let mut fields = entry.as_object().into_iter().flat_map(|task| task.keys());
        let near = |field: &&String| strsim::osa_distance(&field.to_lowercase(), wanted) <= 1;
        if let Some(field) = fields.find(near) {
            bail!("a task has no `{field}`; did you mean `{wanted}`?");
        }
    }
    Ok(())
}

fn task_id(task: &Value) -> Option<String> {
    name(&task["id"]).or_else(|| name(&task["name"]))
}

fn name(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.trim().to_owned()),
        Value::Number(number) => Some(number.to_string()),
        _ => None,
    }
}

fn parents(list: &Value, places: &HashMap<String, usize>) -> Result<Vec<usize>> {
    let list = match list {
        Value::Null => &[][..],
        Value::Array(list) => list,
        other => bail!("`parents` is {other}; write a list of ids, such as [\"a\", \"b\"]"),
    };
    let place = |parent: &Value| {
        let id = name(parent).with_context(|| format!("the parent {parent} is not an id"))?;
        places.get(&id).copied().ok_or_else(|| {
            let nearest =
                places.keys().min_by_key(|other| (strsim::levenshtein(&id, other), *other));
            anyhow!("the parent `{id}` is no task; the nearest is `{}`", nearest.unwrap_or(&id))
        })
    };
    let mut parents = list.iter().map(place).collect::<Result<Vec<_>>>()?;
    parents.sort_unstable();
    parents.dedup();
    Ok(parents)
}

fn worker(value: &Value, roster: &Roster) -> Result<Option<NodeId>> {
    match value {
        Value::Null => Ok(None),
        Value::String(name) if name.trim().is_empty() => Ok(None),
        Value::String(name) => Ok(Some(roster.find(name.trim())?)),
        other => bail!("`worker` is {other}; write a node's name, such as \"r-7\""),
    }
}

fn run_times(file: &Value, entries: &[Value]) -> HashMap<String, u32> {
    let executed = file.pointer("/workflow/execution/tasks").and_then(Value::as_array);
    let recorded: Vec<_> = (entries.iter().chain(executed.into_iter().flatten()))
        .filter_map(|task| {
            let seconds = name(task.get("runtimeInSeconds").or(task.get("runtime"))?)?;
            Some((task_id(task)?, seconds.parse::<f64>().ok()? * 1e3))
        })
        .collect();
    let longest_ms = recorded.iter().map(|&(_, ms)| ms).fold(0.0, f64::max);
    let speed_up = SPEED_UP.max(longest_ms / MAX_RUN_MS);
    recorded.into_iter().map(|(id, ms)| (id, (ms / speed_up) as u32)).collect()
}

/// Puts parents first.
fn sorted(tasks: Vec<Task>) -> Result<Vec<Task>> {
    let mut children = vec![Vec::new(); tasks.len()];
    let mut waiting: Vec<_> = tasks.iter().map(|task| task.parents.len()).collect();
    for (child, task) in tasks.iter().enumerate() {
        task.parents.iter().for_each(|&parent| children[parent].push(child));
    }
    let mut order: Vec<_> = (0..tasks.len()).filter(|&task| waiting[task] == 0).collect();
    let mut places = vec![0; tasks.len()];
    let mut place = 0;
    while let Some(&task) = order.get(place) {
        places[task] = place;
        place += 1;
        for &child in &children[task] {
            waiting[child] -= 1;
            if waiting[child] == 0 {
                order.push(child);
            }
        }
    }
    if let Some(stuck) = waiting.iter().position(|&count| count > 0) {
        // Going up from any task that waits ends in the cycle that holds it back.
        let up = |task: usize| tasks[task].parents.iter().copied().find(|&up| waiting[up] > 0);
        let on_cycle = (0..tasks.len()).fold(stuck, |task, _| up(task).unwrap_or(task));
        bail!(
            "task `{}` is its own ancestor; remove a parent to break the cycle",
            tasks[on_cycle].id
        );
    }
    let renumbered = |task: &Task| Task {
        parents: task.parents.iter().map(|&parent| places[parent]).collect(),
        ..task.clone()
    };
    Ok(order.into_iter().map(|task| renumbered(&tasks[task])).collect())
}

#[cfg(test)]
mod tests {
    use inquest_roster::{Member, PublicKey, Standing, Timing};

    use super::*;

    fn roster() -> Roster {
        let member = |number| Member {
            name: format!("r-{number}"),
            key: PublicKey([number; 32]),
            address: String::new(),
            standing: Standing::Active,
        };
        let (operators, program, timing) = (Vec::new(), String::new(), Timing::default());
        Roster { version: 0, nodes: (0..3).map(member).collect(), operators, program, timing }
    }

    fn parse(tasks: &str) -> Result<Workflow, String> {
        let text = format!(r#"{{"workflow": {{"specification": {{"tasks": [{tasks}]}}}}}}"#);
        Workflow::parse(&text, &roster()).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn parents_come_first() {
        let workflow = parse(r#"{"id": "b", "parents": [1, "1"], "worker": "r-2"}, {"id": 1}"#);
        let expected = [
            Task { id: "1".into(), parents: vec![], worker: None, run_ms: 0 },
            Task { id: "b".into(), parents: vec![0], worker: Some(NodeId(2)), run_ms: 0 },
        ];
        assert_eq!(workflow.unwrap().tasks, expected);
    }

    #[test]
    fn older_files_name_their_parents() {
        let text = r#"{"schemaVersion": "1.4", "workflow": {"tasks": [
            {"name": "merge_2", "id": "ID02", "parents": ["split_1"], "runtimeInSeconds": 9},
            {"name": "split_1", "id": "ID01", "parents": []}]}}"#;
        let tasks = Workflow::parse(text, &roster()).unwrap().tasks;
        assert_eq!(tasks[1], Task { id: "ID02".into(), parents: vec![0], worker: None, run_ms: 9 });
    }

    #[test]
    fn mistakes_name_their_task() {
        let cases = [
            (r#"{"id": "map"}, {"id": "z", "parents": ["mop"]}"#, "the nearest is `map`"),
            (r#"{"id": "a", "worker": "r2"}"#, "the nearest name is `r-2`"),
            (r#"{"id": "a"}, {"id": "a"}"#, "two tasks have the id `a`"),
            (r#"{"id": "z", "parents": ["a"]}, {"id": "a", "parents": ["a"]}"#, "`a` is its own"),
            (r#"{"parents": []}"#, "task number 1 needs an `id`"),
            (r#"{"id": "a"}, {"id": "b", "parent": ["a"]}"#, "did you mean `parents`?"),
            (r#"{"id": "a\u001b[2J"}"#, "`a\\u{1b}[2J` cannot be a name"),
            ("", "it has 0 tasks"),
        ];
        for (tasks, expected) in cases {
            let error = parse(tasks).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    #[ignore = "needs the public data in INQUEST_TEST_DATA"]
    fn public_data_montage_loads_with_short_run_times() {
        let name = "workflows/montage-chameleon-2mass-05d-001.json";
        let path = crate::public_data(name);
        let tasks = Workflow::read(&path, &roster()).unwrap().tasks;
        assert_eq!(tasks.len(), 1_738);
        assert_eq!(tasks.iter().map(|task| task.parents.len()).max(), Some(414));
        assert!((1..=250).contains(&tasks.iter().map(|task| task.run_ms).max().unwrap()));
    }
}
