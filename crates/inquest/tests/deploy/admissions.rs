//! Who knows of a loss that `r-0` has admitted, when notaries are new or away.

use inquest_check::{Evidence, LostSpan};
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
    let mut site = Site::running(7);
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
    assert_eq!(asked.status.code(), Some(0), "{asked:?}");
    let answer: serde_json::Value = serde_json::from_slice(&asked.stdout).unwrap();
    assert_eq!(answer["tuples"].as_array().unwrap().len(), 1);
    assert!(checked.status.success(), "{checked:?}");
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
