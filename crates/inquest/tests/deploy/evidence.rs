//! Evidence finds its way to the notaries, and metrics show the state of the cluster.

use std::io::{BufRead, BufReader, Write};

use inquest_check::Evidence;
use inquest_log::Head;
use inquest_net::{Request, Response, read_key};
use inquest_roster::{Hash, Incarnation, Signer, Time};

use crate::site::{Site, eventually};

/// Two histories in the name of `r-1`, signed with the key of `signer`.
fn two_heads(site: &Site, signer: &str) -> Request {
    let key = read_key(&site.dir.key_path(signer)).unwrap();
    let signer =
        Signer::new(key, &site.dir.rosters().unwrap(), site.node("r-1"), Incarnation([1; 8]));
    let head =
        |root| Head { blocks: 1, end: 1, closed: Time(1), root: Hash([root; 32]), events: 0 };
    Request::Accuse(Box::new(Evidence::TwoHeads(Box::new([1, 2].map(|n| signer.sign(head(n)))))))
}

fn kept(site: &Site, name: &str) -> Option<usize> {
    match site.call(name, &Request::Faults { skip: 0 }) {
        Ok(Response::Faults { evidence, .. }) => Some(evidence.len()),
        _ => None,
    }
}

#[test]
fn true_evidence_reaches_every_notary_and_stays() {
    let mut site = Site::running(8);
    let rosters = site.dir.rosters().unwrap();
    let (notaries, others): (Vec<_>, Vec<_>) = (0..8)
        .map(|n| format!("r-{n}"))
        .partition(|name| rosters.duties().is_notary(site.node(name)));
    let forged = site.call(&others[0], &two_heads(&site, "r-0")).unwrap_err();
    assert!(forged.to_string().contains("forged"), "{forged}");

    site.kill(&notaries[0]);
    for _ in 0..2 {
        site.call(&others[0], &two_heads(&site, "r-1")).unwrap();
    }
    for notary in &notaries[1..] {
        eventually(notary, || kept(&site, notary) == Some(1));
    }
    site.start(&notaries[0]);
    eventually("the notary that was down", || kept(&site, &notaries[0]) == Some(1));

    notaries.iter().chain(&others).for_each(|name| site.kill(name));
    site.start(&notaries[1]);
    eventually("a restart", || site.metric(&notaries[1], "inquest_liars") == Some(1.0));
}

#[test]
fn every_sample_alert_has_its_metric_and_outages_move_them() {
    let mut site = Site::running(4);
    let metric = |site: &Site, name| site.metric("r-0", name);
    let archive = site.path("archive");
    site.run(&["roster", "archive", &format!("file://{}", archive.display())]);
    eventually("no archive yet", || metric(&site, "inquest_archive_up") == Some(0.0));
    std::fs::create_dir(&archive).unwrap();
    eventually("an archive", || metric(&site, "inquest_archive_up") == Some(1.0));

    let alerts = include_str!("../../../../deploy/alerts.yml");
    let words = alerts.split(|c: char| !c.is_alphanumeric() && c != '_');
    let of_nodes =
        |word: &&str| word.starts_with("inquest_") && !word.starts_with("inquest_gateway_");
    for name in words.filter(of_nodes) {
        eventually(name, || metric(&site, name).is_some());
    }
    eventually("a margin", || metric(&site, "inquest_quorum_margin") == Some(1.0));
    eventually("three copies", || metric(&site, "inquest_missing_copies") == Some(0.0));

    site.kill("r-3");
    eventually("no margin", || metric(&site, "inquest_quorum_margin") == Some(0.0));
    eventually("a missing copy", || metric(&site, "inquest_missing_copies") == Some(1.0));

    site.kill("r-2");
    eventually("no quorum", || metric(&site, "inquest_quorum_margin").is_some_and(|it| it < 0.0));
}

#[test]
fn a_notary_that_records_but_cannot_vote_lowers_the_margin_and_says_so() {
    let site = Site::running(4);
    let margins = |site: &Site| ["r-0", "r-3"].map(|it| site.metric(it, "inquest_quorum_margin"));
    eventually("a margin", || margins(&site) == [Some(1.0); 2]);

    // It can make no new file, as on a disk without inodes. To catch up after a pause, it needs one.
    let obstacle = site.dir.data_path("r-3").join("notary/base.new");
    eventually("an obstacle", || std::fs::create_dir(&obstacle).is_ok());
    site.signal("r-3", "STOP");
    (0..20).for_each(|it| site.put("r-0", &format!("originate(10.{it}.0.0/16)")));
    site.signal("r-3", "CONT");
    eventually("its word", || site.page("r-3", "/ready").contains("cannot save its votes"));
    site.put("r-3", "originate(10.0.0.0/8)");
    eventually("no margin", || site.metric("r-0", "inquest_quorum_margin") == Some(0.0));
    eventually("a line", || site.printed(&["status"]).contains("WAITING r-3: its notary cannot"));

    std::fs::remove_dir(&obstacle).unwrap();
    eventually("a margin again", || margins(&site) == [Some(1.0); 2]);
    site.await_ready("r-3");
}

#[test]
fn only_a_feed_that_has_run_can_lag_and_a_restart_does_not_hide_that() {
    let mut site = Site::new(1);
    let rules = "\nfeed jobs.\nobserved state(name: text -> word: text) from jobs.";
    std::fs::write(site.path("feed.rules"), inquest_rules::STANDARD.to_owned() + rules).unwrap();
    site.start("r-0");
    site.await_ready("r-0");
    site.run(&["roster", "rules", "feed.rules"]);
    site.await_ready("r-0");
    let lag = |site: &Site| site.metric("r-0", "inquest_feed_lag_seconds");
    assert_eq!(lag(&site), Some(0.0));

    let socket = std::os::unix::net::UnixStream::connect(site.dir.socket_path("r-0")).unwrap();
    let lease = serde_json::json!({"feed": "jobs", "since": Time::now().0, "sequence": 1});
    writeln!(&socket, r#"{{"id": 1, "changes": [], "lease": {lease}}}"#).unwrap();
    assert!(BufReader::new(&socket).lines().any(|line| line.unwrap().contains("confirmed")));
    site.kill("r-0");
    site.start("r-0");
    eventually("a lag", || lag(&site) > Some(1.0));
}

#[test]
fn a_node_without_a_quorum_is_not_ready_and_says_why() {
    let mut site = Site::new(4);
    site.start("r-0");
    eventually("a reason", || site.page("r-0", "/ready").contains("waiting for a seal"));
    assert!(site.page("r-0", "/ready").starts_with("HTTP/1.1 503"));
}
