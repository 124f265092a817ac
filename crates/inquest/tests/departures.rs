//! Questions about the whole fleet, across changes of its members.

mod common;

use std::net::TcpListener;

use common::{Cluster, eventually, root_causes};
use inquest_check::answer::{Kind, Outcome};

const ROUTE: &str = "route(10.4.0.0/16)";

#[test]
fn a_retired_origin_still_explains_what_it_withdrew() {
    let cluster = Cluster::line(6);
    cluster.write("put", "r-5", "originate(10.4.0.0/16)");
    cluster.await_tuples("r-4", ROUTE, &["route(10.4.0.0/16, r-5, 1, [r-4, r-5])"]);
    cluster.write("drop", "r-5", "originate(10.4.0.0/16)");
    cluster.await_tuples("r-4", ROUTE, &[]);
    cluster.run(&["roster", "retire", "r-5"]).ok();
    let answer = eventually(|| cluster.ask(&["why-not", "r-4", ROUTE]).tried()).answer();
    assert_eq!(answer.outcome, Some(Outcome::Withdrawn));
    assert_eq!(root_causes(&answer), [("r-5", Kind::Retract, "originate(10.4.0.0/16)")]);
}

#[test]
fn a_window_that_is_older_than_the_cluster_has_the_changes_of_a_retired_node() {
    let cluster = Cluster::line(5);
    cluster.write("put", "r-4", "originate(10.4.0.0/16)");
    cluster.run(&["roster", "retire", "r-4"]).ok();
    cluster.write("put", "r-0", "link(r-1, 2)");
    for place in [&[][..], &["--node", "r-4"]] {
        let question = [&["changes", "originate(_)"], place].concat();
        let ran = eventually(|| cluster.run(&question).tried());
        assert!(ran.stdout.contains("originate(10.4.0.0/16)  at r-4"), "{ran}");
    }
}

#[test]
fn later_rosters_neither_open_nor_close_a_gap() {
    let cluster = Cluster::line(6);
    let exits = |at: &str, code| {
        for question in [&["find", ROUTE][..], &["effects", "r-1"], &["changes"]] {
            eventually(|| match cluster.run(&[question, &["--at", at]].concat()) {
                ran if ran.code == code => Ok(()),
                ran => Err(ran.to_string()),
            });
        }
    };
    let whole = cluster.write("put", "r-0", "link(r-1, 2)");
    exits(&whole, 0);
    cluster.kill("r-5");
    let without_one = cluster.write("put", "r-0", "link(r-1, 3)");
    cluster.run(&["roster", "retire", "r-5"]).ok();
    exits(&cluster.write("put", "r-0", "link(r-1, 4)"), 0);
    exits(&without_one, 3);

    let unstarted = TcpListener::bind("127.0.0.1:0").unwrap();
    cluster.run(&["roster", "add", "r-6", &unstarted.local_addr().unwrap().to_string()]).ok();
    exits(&cluster.write("put", "r-0", "link(r-1, 5)"), 3);
    exits(&whole, 0);
}
