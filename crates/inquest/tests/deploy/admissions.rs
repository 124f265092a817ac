//! Who knows of a loss that `r-0` has admitted, when notaries are new or away.

use std::sync::Arc;

use inquest_check::{Evidence, Kept, KeptHeads, LostSpan, Seal};
use inquest_log::Head;
use inquest_net::{Request, Response, read_key};
use inquest_roster::{Incarnation, NodeId, Signer, Time};

use crate::site::{Site, eventually};

const OWNER: NodeId = NodeId(0);

#[test]
fn the_first_list_of_a_notary_on_a_new_disk_has_it() {
    let mut site = with_a_loss();
    eventually("the loss", || lists_it(&site, "r-6") == Some(true));
    site.kill("r-6");
    std::fs::remove_dir_all(site.path("nodes/r-6")).unwrap();
    site.start("r-6");
    let mut first = None;
    eventually("a list", || {
        first = lists_it(&site, "r-6");
        first.is_some()
    });
    assert_eq!(first, Some(true));
}

#[test]
fn a_witness_that_is_the_only_notary_left_gives_a_complete_answer_that_checks() {
    assert_one_witness_is_enough(Site::running(7));
}

/// There, only the lists of three notaries rule out a loss.
#[test]
#[should_panic(expected = "the answer is partial")]
fn known_issue_one_witness_is_enough_in_the_second_format() {
    assert_one_witness_is_enough(Site::running_in_the_second_format(7));
}

fn assert_one_witness_is_enough(mut site: Site) {
    site.put("r-0", "originate(10.4.0.0/16)");
    let (at, rosters) = (site.sealed_now().to_string(), site.dir.rosters().unwrap());
    let question = ["get", "r-0", "originate(_)", "--at", &at];
    let witness = rosters.latest().name(rosters.duties().keepers(OWNER).nth(1).unwrap());
    let later = site.sealed_now().plus_ms(2_000);
    eventually("its copy", || site.status(&witness).is_some_and(|it| it.horizon > later));
    let others = (0..7).map(|number| format!("r-{number}")).filter(|name| *name != witness);
    others.for_each(|name| site.kill(&name));

    let file = site.path("answer.json");
    let asked = site.command(&question).arg("--json").arg("--save").arg(&file).output().unwrap();
    let checked = site.command(&["check", "--json"]).arg(&file).output().unwrap();
    assert_ne!(asked.status.code(), Some(3), "the answer is partial: {asked:?}");
    assert_eq!(asked.status.code(), Some(0), "{asked:?}");
    let answer: serde_json::Value = serde_json::from_slice(&asked.stdout).unwrap();
    assert_eq!(answer["tuples"].as_array().unwrap().len(), 1);
    assert!(checked.status.success(), "{checked:?}");
}

/// The thief's heads make no gap, and are more than notaries and askers have places for.
#[test]
fn a_thief_of_an_old_key_cannot_fill_the_places_for_kept_heads() {
    let mut site = Site::running_in_the_second_format(4);
    let names = ["r-0", "r-1", "r-2", "r-3"];
    let signer = |site: &Site, name: &str| {
        let (key, rosters) = (read_key(&site.dir.key_path(name)), site.dir.rosters().unwrap());
        Signer::new(key.unwrap(), &rosters, site.node(name), Incarnation([7; 8]))
    };
    site.put("r-0", "originate(10.4.0.0/16)");
    let (rosters, signers) = (site.dir.rosters().unwrap(), names.map(|it| signer(&site, it)));
    let Ok(Response::Seal(Some(seal))) = site.call("r-0", &Request::Seal { after: None }) else {
        panic!("r-0 has a seal")
    };
    let sealed = seal.excerpt(OWNER).row.unwrap().head.clone();
    let at = sealed.body.closed.plus_ms(10);
    let rollback = [at, at.plus_ms(5_000)].map(|time| {
        Arc::new(Seal::signed_by(&signers, &rosters, seal.header.height, time, []).excerpt(OWNER))
    });
    let witness = rosters.duties().witness_line(OWNER).next().unwrap().index();
    site.run(&["roster", "rotate", names[witness]]);
    site.await_exit(names[witness]);
    site.start(names[witness]);
    site.await_ready(names[witness]);

    let head = |blocks, closed| signers[0].sign(Head { blocks, closed, ..Head::EMPTY });
    let publish = |by: &Signer, heads| {
        let heads = by.sign(KeptHeads { owner: OWNER, heads });
        let kept = Evidence::Kept(Box::new(Kept { rollback: rollback.clone(), heads }));
        let request = Request::Accuse(Box::new(kept));
        names.iter().for_each(|notary| drop(site.call(notary, &request).unwrap()));
    };
    (2..40).for_each(|blocks| publish(&signers[witness], vec![head(blocks, Time(blocks))]));
    let question = ["get", "r-0", "originate(_)", "--at", &at.to_string()];
    assert_eq!(site.run(&question)["complete"], true);
    let listed = site.call("r-0", &Request::Liars);
    assert!(matches!(&listed, Ok(Response::Liars(it)) if *it == [(OWNER, 8)]), "{listed:?}");

    publish(&signer(&site, names[witness]), vec![head(sealed.body.blocks + 1, at), sealed]);
    let asked = site.command(&question).output().unwrap();
    let is_gap = String::from_utf8_lossy(&asked.stdout).contains("lacks blocks that it had signed");
    assert!(asked.status.code() == Some(3) && is_gap, "{asked:?}");
}

/// In the format in which askers go by these lists.
fn with_a_loss() -> Site {
    let site = Site::running_in_the_second_format(7);
    let (key, rosters) = (read_key(&site.dir.key_path("r-0")), site.dir.rosters().unwrap());
    let signer = Signer::new(key.unwrap(), &rosters, OWNER, Incarnation([7; 8]));
    let loss = Evidence::LostSpan(signer.sign(LostSpan { from: Time(1), until: Time(2) }));
    site.call("r-0", &Request::Accuse(Box::new(loss))).unwrap();
    site
}

fn lists_it(site: &Site, name: &str) -> Option<bool> {
    let Ok(Response::Liars(list)) = site.call(name, &Request::Liars) else { return None };
    Some(list == [(OWNER, 1)])
}
