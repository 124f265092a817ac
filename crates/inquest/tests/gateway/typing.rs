//! Questions as people type and paste them, straight to the nodes and through a gateway.

use crate::http::Gateway;
use crate::{ROUTE, routed};

#[test]
fn pasted_words_are_understood_and_a_typo_is_never_just_none() {
    let (cluster, at) = routed();
    cluster.run(&["put", "R-0", "job(“nightly”)", "task(nightly, load)"]).ok();
    let at_end = cluster.await_tuples("r-0", "job", &["job(nightly)"]);
    let gateway = Gateway::start(&cluster, &[]);
    let clean = cluster.ask(&["why", "r-3", ROUTE, "--at", &at]).ok().answer();
    let event = clean.root.as_deref().unwrap();
    let pasted_time = format!("{} +0000", at.trim_end_matches('Z').replace('T', " "));

    for via in [&[][..], &["--gateway", &gateway.url]] {
        let ask = |args: &[&str]| cluster.ask(&[args, via].concat());
        let pasted = ask(&["why", "R\u{2011}3", "10.1/16", "--at", &pasted_time]);
        assert_eq!(pasted.ok().answer().digest, clean.digest);
        let sealed = ask(&["get", "r-3", "10.1.2.3:443", "--at", "sealed"]).ok().answer();
        assert!(sealed.tuples.len() == 1 && sealed.question.to <= sealed.seal.horizon);

        ask(&["why", "r-3", "10.1.2.3", "--event", event]).ok();
        for (args, reason) in [
            (&["why", "r-2", ROUTE, "--event", event][..], "not at r-2"),
            (&["why", "r-3", "10.9.0.0/16", "--event", event], "not of route(10.9.0.0/16)"),
            (&["why-not", "r-0", "done(Nightly)", "--at", &at_end], "did you mean `done(nightly)`"),
            (&["get", "r-2", "done(NIGHTLY)", "--at", &at_end], "did you mean `done(nightly)`"),
            (&["why", "r-0", "nigthly", "--at", &at_end], "did you mean `done(nightly)`"),
            (&["why", "r-0", "rout", "--at", &at_end], "did you mean `route`"),
            (&["changes", "done(Nightly)", "--to", &at_end], "did you mean `done(nightly)`"),
            (&["changes", "route(10.1.0.0/16, r-1)"], "did you mean `route(10.1.0.0/16)`"),
            (&["get", "evict(nightly, load)", "--at", &at_end], "node"),
            (&["why", "output(nightly, load)", "--at", &at_end], "node"),
        ] {
            let ran = ask(args).exits(2);
            assert!(ran.stderr.contains(reason), "{ran}");
        }
        let placed = ask(&["get", "place(nightly, load)", "--at", &at_end]).ok().answer();
        assert_eq!(placed.question.node.as_deref(), Some("r-0"));
        for (args, note) in [
            (["get", "r-0", "task(nightly, lod)"], "the nearest is in task(nightly, load)"),
            (["why", "r-2", "nightly"], "that name was given to r-0"),
            (["why", "r-3", "10.1.0.0/24"], "the longest match for 10.1.0.0 is route(10.1.0.0/16)"),
            (["get", "r-3", "10.9.0.0/16"], "matches nothing that r-3 has held"),
        ] {
            let ran = ask(&[&args[..], &["--at", &at_end]].concat()).ok();
            assert!(ran.json()["notes"].to_string().contains(note), "{ran}");
        }
    }
    let refused = gateway.get(&format!("/api/why?node=r-0&tuple=done(Nightly)&at={at_end}"));
    assert_eq!((refused.status, &refused.json()["meant"]), (400, &"done(nightly)".into()));

    for args in [&["get", "r-\u{1b}[2J", ROUTE][..], &["get", "r-0", "x\u{202e}("], &["wh\u{9b}y"]]
    {
        let ran = cluster.run(args).exits(2);
        assert!(!ran.stderr.contains(['\u{1b}', '\u{9b}', '\u{202e}']), "{ran}");
    }
}
