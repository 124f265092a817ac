//! Where the wait goes, for a typical question and for the slowest.

use inquest_query::Phase;

use super::ask::Asked;
use super::figures::Figures;

/// Each group's name, and the part of the questions that it takes when they are sorted by their wait.
const GROUPS: [(&str, f64, f64); 3] =
    [("typical", 0.4, 0.6), ("p90", 0.85, 0.95), ("slowest", 0.99, 1.0)];

/// The means of each group, among the questions that ran in this process.
pub fn put_phases(answers: &[Asked], figures: &mut Figures) {
    let timed =
        answers.iter().filter_map(|it| Some((it.wait_ms, it.spent?, it.answer.as_ref().ok()?)));
    let mut timed: Vec<_> = timed.collect();
    timed.sort_by(|a, b| a.0.total_cmp(&b.0));
    for (name, from, to) in GROUPS.into_iter().filter(|_| !timed.is_empty()) {
        let count = timed.len() as f64;
        let group = &timed[(from * count) as usize..(to * count).ceil() as usize];
        let mean =
            |of: &dyn Fn(usize) -> f64| (0..group.len()).map(of).sum::<f64>() / group.len() as f64;
        let (wait, trips) =
            (mean(&|it| group[it].0), mean(&|it| group[it].2.stats.round_trips.into()));
        let logs = mean(&|it| group[it].2.stats.nodes as f64);
        let mb = mean(&|it| group[it].2.stats.bytes as f64 / 1e6);
        let mut line = format!("wait {wait:.0} ms, {logs:.0} logs, {mb:.1} MB, {trips:.0} trips:");
        for phase in Phase::ALL {
            let ms = mean(&|it| group[it].1.on(phase).as_secs_f64() * 1e3);
            line += &format!(" {phase:?} {ms:.0}");
        }
        figures.put(&format!("{name}_phases_ms"), line);
    }
}
