//! Tables with more changes than one read gives.

use inquest_check::{ChangeKind, Cluster};

use super::*;

const RULES: &str = "feed bgp.\nobserved row(key: int, group: text -> value: text) from bgp.";
const READS: [usize; 4] = [1, 2, 3, 8];

impl Lab {
    fn ask_with_reads_of(
        &mut self,
        most: usize,
        subject: &Subject,
        from: Time,
        to: Time,
    ) -> Answer {
        self.stage.cluster = Cluster::clone(&self.stage.cluster).with_reads_of(most).into();
        self.ask_about(subject.clone(), from, to)
    }

    fn get(&self, text: &str) -> Subject {
        Subject::Get { node: id(0), pattern: self.stage.pattern(text) }
    }
}

#[test]
fn a_backlog_hides_nothing_that_stood_before_it() {
    let mut lab = Lab::of(1, RULES);
    (0..12).for_each(|key| lab.see(0, &format!("row({key}, busy, old)")));
    lab.see(0, "row(100, quiet, old)");
    lab.wait(2);
    lab.stop_node(0);
    lab.see(0, "-row(100, quiet, old)");
    lab.see(0, "row(101, quiet, new)");
    (20..32).for_each(|key| lab.see(0, &format!("row({key}, other, new)")));
    let asked = lab.stage.now;
    lab.wait(2);
    lab.start_node(0);
    // A table that is given whole comes before the lease that passes the asked time.
    let stamp = Stamp { seen: lab.stage.now, ..Stamp::default() };
    (0..12).for_each(|key| lab.log(0, &stamp, &format!("row({key}, busy, new)")));
    lab.wait(7);
    for most in READS {
        let quiet = lab.ask_with_reads_of(most, &lab.get("row(_, quiet, _)"), asked, asked);
        assert!(quiet.complete && quiet.tuples == ["row(101, quiet, new)"], "{quiet:#?}");
        let busy = lab.ask_with_reads_of(most, &lab.get("row(_, busy, old)"), asked, asked);
        assert!(busy.complete && busy.tuples.len() == 12, "{busy:#?}");
    }
}

#[test]
fn a_change_to_the_asked_value_is_found_behind_any_number_of_others() {
    let mut lab = Lab::of(1, RULES);
    let from = lab.stage.now;
    lab.see(0, "row(0, job, erred)");
    (0..30).for_each(|value| lab.see(0, &format!("row(0, job, v{value})")));
    let to = lab.stage.now;
    lab.wait(7);
    for (most, text) in
        READS.into_iter().flat_map(|it| [(it, "row(_, _, erred)"), (it, "row(0, job, erred)")])
    {
        let history = Subject::History { node: id(0), pattern: lab.stage.pattern(text) };
        let answer = lab.ask_with_reads_of(most, &history, from, to);
        assert!(answer.complete && answer.change_count == 2, "{answer:#?}");
    }
}

#[test]
fn the_search_for_a_value_ends_at_its_last_change() {
    let mut lab = Lab::of(1, RULES);
    let from = lab.stage.now;
    lab.see(0, "row(0, job, erred)");
    (0..30).for_each(|value| lab.see(0, &format!("row(0, job, v{value})")));
    lab.see(0, "row(0, job, erred)");
    let to = lab.stage.now;
    lab.wait(7);
    let history =
        Subject::History { node: id(0), pattern: lab.stage.pattern("row(0, job, erred)") };
    let answer = lab.ask_with_reads_of(8, &history, from, to);
    assert!(answer.complete && answer.more_changes && answer.change_count == 1, "{answer:#?}");
}

#[test]
fn with_tiny_reads_an_answer_is_the_same_or_says_that_it_is_not_whole() {
    for seed in 0..8 {
        let (mut lab, mut random) = (Lab::of(1, RULES), ChaCha8Rng::seed_from_u64(seed));
        let mut times = vec![lab.stage.now];
        for step in 0..40 {
            let mut draw = |among: &[&'static str]| *among.choose(&mut random).unwrap();
            let (sign, key) = (draw(&["", "", "", "-"]), draw(&["0", "1", "2"]));
            lab.see(
                0,
                &format!("{sign}row({key}, {}, {})", draw(&["a", "b"]), draw(&["x", "y", "z"])),
            );
            match step {
                10 => lab.stop_node(0),
                30 => lab.start_node(0),
                _ if step % 13 == 0 => lab.wait(1),
                _ => continue,
            }
            times.push(lab.stage.now);
        }
        lab.wait(7);
        for text in ["row(_, _, _)", "row(_, a, x)", "row(1, b, y)"] {
            let (node, pattern) = (id(0), || lab.stage.pattern(text));
            let subjects = [
                lab.get(text),
                Subject::History { node, pattern: pattern() },
                Subject::Why { node, pattern: pattern(), change: Some(ChangeKind::Disappear) },
                Subject::WhyNot { node, pattern: pattern() },
            ];
            for subject in subjects {
                let to = *times.choose(&mut random).unwrap();
                let from = if matches!(subject, Subject::Get { .. }) { to } else { times[0] };
                let whole = lab.ask_with_reads_of(1_000, &subject, from, to);
                for most in READS {
                    let part = lab.ask_with_reads_of(most, &subject, from, to);
                    let facts =
                        |it: &Answer| (it.tuples.clone(), it.root_causes.clone(), it.outcome);
                    let lists_the_end = whole.changes.ends_with(&part.changes)
                        && whole.changes.is_empty() == part.changes.is_empty()
                        && (part.more_changes || part.change_count == whole.change_count);
                    let is_same = facts(&part) == facts(&whole) && lists_the_end;
                    let is_marked = !part.complete || part.searched_from > whole.searched_from;
                    assert!(is_same || is_marked, "{seed} {most}: {part:#?}\n{whole:#?}");
                }
            }
        }
    }
}

#[test]
fn the_changes_of_a_long_burst_share_their_reads_and_each_has_its_own_trail() {
    let rules = "feed bgp. observed origin(-> node: node) from bgp. observed page(-> version: int) from bgp.
        explain copy: page(Version) :- origin(Node), page(Version) at Node.
        explain write: page(_) :- not origin(_).";
    let records = [100, 400].map(|count| {
        let mut lab = Lab::of(2, rules);
        lab.play(&[(1, "origin(r-0)", 10_000)]);
        for version in 0..count {
            let page = format!("page({version})");
            (version != 50).then(|| lab.see(0, &page));
            lab.see(1, &page);
        }
        let (now, pattern) = (lab.stage.now, lab.stage.pattern("page"));
        lab.wait(7);
        let mut question = lab.stage.question(Subject::Burst { node: id(1), pattern });
        (question.scope.from, question.scope.to) = (now, now);
        let (walk, inquest_check::Verdict { answer, .. }) = lab.stage.walk(question);
        assert_causes(&answer, &["r-0 page", "r-0 page", "r-1 page"]);
        assert_eq!((answer.vertices.len(), answer.unexplained.len()), (2 * count, 1));
        walk.progress()
    });
    assert!(records[1] <= 4 * records[0], "{records:?}");
}
