use rayon::prelude::*;

use super::{Case, run, search, simulate};
use crate::lies::{Kind, Placement};

#[test]
fn one_seed_reproduces_a_run() {
    let [first, again, other] = [1, 1, 2].map(|seed| run(seed, None));
    assert_eq!(first, again);
    assert_ne!(first.trace, other.trace);
}

#[test]
fn every_promise_holds_on_the_first_seeds() {
    let summary = simulate(0, 24, None, |_| {});
    assert!(summary.broken.is_empty(), "{summary}");
    assert_eq!(summary.by_placement.len(), Placement::ALL.len(), "{summary}");
    assert!(summary.total.complete > 200 && summary.total.confirmed_writes > 500, "{summary}");
}

#[test]
fn every_promise_holds_under_each_lie() {
    (100..).zip(Kind::ALL).par_bridge().for_each(|(seed, kind)| {
        let report = run(seed, Some(kind));
        assert_eq!(report.violations, [], "seed {seed}, lie {kind}");
    });
}

/// A change to the plan or the lies moves these seeds off their cases. Sweeps then find new ones.
#[test]
fn every_promise_holds_where_one_once_broke() {
    use Kind::*;
    let cases = [
        (99, StaleBelief, "a logged withdrawal passed as still in flight"),
        (18, HideBetter, "a logged offer passed as still in flight"),
        (14, HideBetter, "a better route came between a selection and its send"),
        (101_313, DropAcked, "a dropped message passed as still in flight"),
        (102_134, FalseSnapshot, "an unindexed withdrawal passed as still in flight"),
        (101_577, DropAcked, "a batch with no receives passed as still being logged"),
        (
            102_744,
            FalseSnapshot,
            "a belief outlived its session, and the claim was made within a step",
        ),
        (110_718, DropAcked, "a dropped withdrawal was older than the lookback"),
        (500_582, Random, "an ignored withdrawal was lost with its sender's disk"),
        (500_157, Random, "a restored disk went on while the whole fleet was down"),
        (
            14_003_972,
            FalseSnapshot,
            "an unheard sender had withdrawn a belief later in the same batch",
        ),
        (601_796, HideBetter, "a liar's word had a withdrawal that was yet to arrive"),
        (1_002_566, RewriteLog, "a prefetch met a liar that the offline check did not"),
        (
            9_007_648,
            FalseSnapshot,
            "a restart from the journal indexed a record that a liar had hidden",
        ),
        (9_005_573, StaleBelief, "a send that was lost with a disk passed as not yet sealed"),
        (
            2_006_857,
            Stonewall,
            "the one correct copy of a stonewaller's log had to be repaired first",
        ),
        (7_200_595, Random, "a liar's send to a node that does not exist was waited for"),
        (11_011_891, HideBetter, "a liar's word had a withdrawal that the network had held up"),
        (11_020_751, Drip, "a write was confirmed although a bit had flipped in its only copy"),
        (
            12_022_673,
            FalseSnapshot,
            "a liar forgot in a power cut what it had kept out of its index",
        ),
        (14_006_764, FalseSnapshot, "a hidden withdrawal was lost with its sender's disk"),
        (4_059, HideRival, "a withdrawal that was yet to arrive hid an ignored offer"),
        (5_394, HideRival, "the same, for an offer and its withdrawal within 2 ms"),
        (4_405, SuppressSend, "a send that was owed for seconds passed as waiting for a tick"),
        (4_041, Equivocate, "an attestation decided whether effects named an equivocator"),
        (4_032, EraseLog, "a link stayed stuck after its receiver lost what it had acknowledged"),
        (54_001_449, Random, "a send replaced a value that did not stand"),
        (54_002_609, Random, "a message in flight was not what the rules give, and named nobody"),
        (55_100_243, Random, "a verified input was marked as a lead in one asking only"),
        (54_001_554, Random, "an acknowledgement was dated before the send"),
        (54_002_593, Random, "the judge let a link run out whose sender resumed it"),
    ];
    cases.into_iter().par_bridge().for_each(|(seed, kind, case)| {
        assert_eq!(run(seed, Some(kind)).violations, [], "{case}");
    });
}

#[test]
fn seeds_of_a_sweep_that_once_showed_something_false() {
    let cases = [
        (20_002_027, "a reset took away a belief that no longer stood"),
        (20_002_280, "new rules gave a tuple that was shown as absent"),
        (20_009_585, "a hidden offer waited behind one of an earlier session"),
        (20_017_347, "a peer's only standing offer was hidden from a list"),
        (20_004_072, "a listed send replaced one that was false at the last flush"),
        (20_017_343, "a true receive was repeated without its batch"),
        (20_009_076, "an address was shown with a match from halfway through a step"),
        (20_012_771, "a lead that was only sealed late blamed steps that are not verified"),
        (20_012_684, "a batch was logged without a withdrawal that its sender then lost"),
        (9_100, "a cut burst of sends began from a false send"),
        (20_010_567, "a cut burst of sends began with a late step"),
        (20_005_030, "a withdrawal that was on its way at the start of a list was hidden"),
        (30_000_396, "an equivocator's send was verified once three others had been disproved"),
        (32_000_017, "an equivocator's send was faulty only if it was among the first proven"),
        (40_006_822, "a doubt about a list was dropped because its sender had lost data"),
        (40_011_686, "an attestation decided whether a send with no receive was faulty"),
        (40_009_909, "an acknowledgement from the middle of a batch named nobody"),
        (40_002_306, "an acknowledgement from a lost tail was waited for"),
        (40_005_775, "the judge let a link run out whose batches could have come in time"),
        (40_011_768, "the judge let no status drop when a dead sender's log was sealed"),
        (50_006_762, "a trail behind a reset went on from a vertex under the digest"),
        (20_009_934, "a false date ended a window in the middle of a step"),
        (53_003_207, "a send had been owed since before the lookback"),
        (53_010_547, "a list had a backdated change"),
        (53_000_533, "a hidden change after an upgrade named nobody"),
        (55_001_030, "a forged acknowledgement from the future was waited for"),
        (55_010_933, "a listed send replaced a false one from before the window"),
        (56_001_624, "a backdated send was sealed after its receive had been explained"),
        (56_017_148, "a partial answer verified a withdrawal behind a trail that proved false"),
        (53_007_126, "a withdrawal was presumed to have come before a span, and came within it"),
        (53_010_074, "a lead of a complete answer blamed a gap"),
        (53_011_205, "a late step passed"),
        (62_003_362, "an index had one state for a lookup, and another for a replay"),
        (57_004_581, "a link that had run out before the lookback hid a dropped message"),
        (20_001_408, "a witness skipped the blocks that it could not replay until a repair"),
        (58_007_614, "the one correct witness of a stonewaller had not been taken back yet"),
        (91_000_314, "the judge saw no link from a repeated input to the one that it repeats"),
        (91_001_598, "the same, for a derived value that was renewed"),
        (91_002_706, "a repeated retraction was taken for the change"),
        (91_003_158, "a message whose withdrawal its sender had lost was shown on its way"),
        (91_001_057, "a lead's trail went through a send that its receiver disproves"),
        (7_037_339_846, "a cell passed, although its step met a loss in the same millisecond"),
        (7_037_340_691, "the same, for sends that the peer had lost"),
        (7_037_337_908, "a node that had lost writes was no gap while its notes were not served"),
    ];
    cases.into_iter().par_bridge().for_each(|(seed, case)| {
        assert_eq!(run(seed, None).violations, [], "{case}");
    });
}

#[test]
fn pairs_of_edits_that_once_broke_a_promise() {
    let cases = [
        ("rival:53,54", "a reset was kept out of the index"),
        ("rival:113,118", "a send blamed rules that had not changed"),
        ("reset:48", "a message that had arrived before a false withdrawal was in flight"),
        ("reset:43,48", "a span began after a belief had been made away with"),
        ("hunt:82,85", "a list that the answer convicts had the effect of an ignored reset"),
        ("reset:49,52", "a faulty vertex was the effect of an ignored reset"),
        ("cut:1,77", "an attestation hid a send that was never signed"),
        ("cut:2,18", "a sender's false index left its receiver in doubt"),
        ("stranger:6,12/0", "a link that a directory hid passed for one that was reset"),
        ("stranger:10,16/0", "the same, after a receive that was left out"),
        ("worker:4,7/2", "later directories hid a choice, and not its retraction"),
        ("cut:10,14/2", "a cell and its steps started from different directories"),
        ("cut:11,14/2", "the same, with a step dated into an earlier block"),
        ("coordinator:29,35/2", "later directories hid a reset's effects, and nobody was named"),
        ("reset:7,9/2", "the same, for an ignored batch"),
        ("reset:24,26/2", "the same, for a receive without an effect"),
        ("reset:25,27/2", "the same, with the next pair of edits"),
        ("reset:50,52/2", "the same, for a false withdrawal"),
        ("cut:14,15/1", "only its own directory hid the record that made a send owed"),
        ("reset:59,62/1", "the same, for a belief that a reset took away"),
        ("reset:61,62/1", "the same, for the route that went with it"),
    ];
    for (case, what) in cases {
        let findings = case.parse::<Case>().unwrap().run();
        assert!(findings.broken == 0 && findings.named == 1, "{what}: {findings}");
    }
}

#[test]
fn every_promise_holds_under_each_single_edit() {
    let findings = search(1, 0);
    assert!(findings.broken == 0 && findings.touched > 300, "{findings}");
}
