//! What the commands show of a log that has had two histories.

use serde_json::{Value, json};

use crate::founding::{back_up, lose_disk};
use crate::site::{Site, eventually};

const OWNER: &str = "r-0";
const WITNESS: &str = "r-1";

/// Both begin with a start from one backup, and give a link another cost.
#[test]
fn both_histories_are_shown_with_their_conflict_and_no_id_names_two_events() {
    let (mut site, names) = (Site::running(5), ["r-0", "r-2", "r-3", "r-4"]);
    let restart = |site: &mut Site, meanwhile: fn(&Site, &str)| {
        names.iter().for_each(|name| site.kill(name));
        names.iter().for_each(|name| meanwhile(site, name));
        names.iter().for_each(|name| site.start(name));
    };
    restart(&mut site, back_up);
    names.iter().for_each(|name| site.await_ready(name));
    churn(&site, 500);
    site.put(OWNER, "link(r-2, 7)");
    let first = site.run(&["history", OWNER, "link"])["changes"][0].clone();
    let lost_id = first["id"].as_str().unwrap();

    site.kill(WITNESS);
    restart(&mut site, lose_disk);
    site.run(&["roster", "retire", WITNESS]);
    site.await_ready(OWNER);
    site.put(OWNER, "link(r-2, 9)");
    std::fs::copy(site.dir.roster_path(), site.path("r-1.json")).unwrap();
    site.start(WITNESS);
    eventually("the rollback", || site.printed(&["status"]).contains("RECOVER"));
    site.recover(&names.map(String::from));

    let conflicts = || site.run(&["status"])["conflicts"].clone();
    eventually("the conflict", || conflicts()[0]["count"] == 1);
    let key =
        json!({"kept": "link(r-2, 9)", "other": "link(r-2, 7)", "other_given": first["time"]});
    assert_eq!(conflicts(), json!([{"node": OWNER, "keys": [key], "count": 1}]));
    assert!(
        site.printed(&["status"]).contains("CONFLICT r-0 has link(r-2, 9); another history put")
    );

    let (gateway, at) = (site.serve(), format!("{} cluster", first["time"].as_str().unwrap()));
    for via in [&[][..], &["--gateway", &gateway.url]] {
        let ask = |words: &[&str]| -> Value {
            serde_json::from_str(&site.printed(&[words, via, &["--json"]].concat())).unwrap()
        };
        let history = ask(&["history", OWNER, "link"]);
        assert_eq!(history["changes"][0]["tuple"], "link(r-2, 9)");
        assert_eq!(history["other_histories"], json!([{"sealed": false, "changes": [first]}]));
        let get = ask(&["get", OWNER, "link", "--at", &at]);
        assert_eq!((&get["tuples"], &get["complete"]), (&json!(["link(r-2, 7)"]), &json!(false)));
        assert_eq!(get["other_histories"], json!([{"sealed": true, "tuples": []}]));
    }
    assert!(
        site.printed(&["history", OWNER, "link"]).contains("BRANCH  a history that a recovery")
    );

    churn(&site, 1_000);
    site.put(OWNER, "link(r-2, 8)");
    eventually("the end of the conflict", || conflicts() == json!([]));
    site.refuse(&["why", "--event", lost_id], "is not in the sealed log");
    let last =
        site.run(&["why", OWNER, "link(r-2)", "--last", "--lookback", "1ms"])["root"].clone();
    let again = site.printed(&["why", "--event", last.as_str().unwrap(), "--json"]);
    assert_eq!(serde_json::from_str::<Value>(&again).unwrap()["root"], last);
    assert!(site.printed(&["status"]).contains("LIARS   none"));
}

fn churn(site: &Site, count: usize) {
    let (mut stream, kinds) = (site.attach(OWNER), ["put", "drop"].into_iter().cycle());
    let changes = Vec::from_iter(kinds.take(count).map(|kind| json!({kind: "evict(churn, t)"})));
    stream.send(&json!({"id": 1, "changes": changes}).to_string());
    while stream.receive()["type"] != "confirmed" {}
}
