//! The example in `docs/rules.md`: a protocol that no Rust code knows about.

mod common;

use common::{Cluster, all_verified, inquest, root_causes};
use inquest_check::answer::Kind;

const ELECTION: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/election.rules");

#[test]
fn an_election_is_explained_from_its_rules_alone() {
    let cluster = Cluster::up(&["--nodes", "5", "--program", ELECTION]);
    for voter in ["r-2", "r-3", "r-4"] {
        cluster.run(&["put", voter, "candidate(r-0)", "candidate(r-1)"]).ok();
    }
    for (candidate, stand) in [("r-0", "stand(db, 10)"), ("r-1", "stand(db, 5)")] {
        cluster.run(&["put", candidate, "voter(r-2)", "voter(r-3)", "voter(r-4)", stand]).ok();
    }
    cluster.await_tuples(
        "r-0",
        "backer",
        &["backer(db, r-2)", "backer(db, r-3)", "backer(db, r-4)"],
    );
    cluster.write("put", "r-2", "veto(db, r-0)");
    cluster.await_tuples("r-1", "backer", &["backer(db, r-2)"]);
    cluster.write("put", "r-3", "veto(db, r-0)");
    cluster.await_tuples("r-1", "leader", &["leader(db)"]);
    cluster.await_tuples("r-0", "leader", &[]);

    let lost = cluster.ask(&["why", "r-0", "leader(db)"]).ok().answer();
    assert!(all_verified(&lost));
    assert_eq!(root_causes(&lost)[0], ("r-3", Kind::Input, "veto(db, r-0)"));

    let absent = cluster.ask(&["why-not", "r-0", "leader(db)"]).ok().answer();
    assert!(all_verified(&absent));
    for voter in ["r-2", "r-3"] {
        assert!(root_causes(&absent).contains(&(voter, Kind::Input, "veto(db, r-0)")));
    }
}

#[test]
fn a_rule_file_is_checked_without_a_cluster() {
    let folder = tempfile::tempdir().unwrap();
    let check = |text: &str, more: &[&str]| {
        let path = folder.path().join("draft.rules");
        std::fs::write(&path, text).unwrap();
        inquest(folder.path(), &[&["rules", "check", path.to_str().unwrap()], more].concat())
    };
    let election = std::fs::read_to_string(ELECTION).unwrap();
    let report = check(&election, &["--json", "--after", ELECTION]).ok().json();
    assert_eq!(report["tables"][3]["rules"][0], "win");
    assert_eq!(report["warnings"], serde_json::json!([]));

    let slip = check(&election.replace("not veto", "not vito"), &[]).exits(1);
    assert!(
        slip.stderr.contains("    not vito(Role, Candidate).\n          ^ did you mean `veto`?"),
        "{slip}"
    );
    let unguarded =
        check(&election.replace("count backer(Role, _)", "count vote(_, Role)"), &[]).ok();
    assert!(unguarded.stderr.contains("rule `win` takes `vote` from any node"), "{unguarded}");
    let standard = inquest(folder.path(), &["rules", "standard"]).ok().stdout;
    assert_eq!(check(&standard, &[]).ok().stderr, "");
    assert!(check(&standard, &["--after", ELECTION]).exits(1).stderr.contains("`voter` must stay"));
}
