//! Moving a roster to later formats, beside nodes of the previous release.

use std::sync::Arc;

use bytes::Bytes;
use inquest_check::{Evidence, Kept, KeptHeads, LostSpan, Seal};
use inquest_log::Head;
use inquest_net::{Call, Former, Handler, Lane, Mesh, Refusal, Request, Response, read_key};
use inquest_roster::{Doubt, Format, Incarnation, NodeId, Roster, Rosters, Signer, decode};
use tokio::runtime::Runtime;

use crate::founding::lose_disk;
use crate::site::{Site, eventually};

const NAMES: [&str; 4] = ["r-0", "r-1", "r-2", "r-3"];

/// Answers roster commands as a node of 0.3.0 with these holdings does, and does nothing else.
struct OldNode(Response, Format);

impl Handler for OldNode {
    fn call(&self, call: Call) {
        call.responder.send(&match decode(&call.request) {
            Ok(Request::Holdings | Request::Amend { .. }) => self.0.clone(),
            Ok(Request::NewestFormat) if self.1 > Format::Second => {
                Response::NewestFormat(self.1 as u32)
            }
            _ => Response::Refused(Refusal::unreadable()),
        });
    }

    fn message(&self, _: NodeId, _: Lane, _: Bytes) -> bool {
        true
    }

    fn message_of_former(&self, _: NodeId, _: Former, _: Lane, _: Bytes) -> bool {
        true
    }

    fn connected(&self, _: NodeId) {}

    fn offered(&self, _: Bytes) {}
}

/// Puts an [`OldNode`] in the place of `name`, until the runtime is dropped.
fn downgrade(site: &mut Site, name: &str, reads: Format) -> Runtime {
    let (old, rosters) =
        (OldNode(site.call(name, &Request::Holdings).unwrap(), reads), site.dir.rosters().unwrap());
    site.kill(name);
    let address = rosters.latest().member(site.node(name)).unwrap().address.clone();
    let (key, runtime) = (read_key(&site.dir.key_path(name)).unwrap(), Runtime::new().unwrap());
    runtime.block_on(async {
        let listener = tokio::net::TcpListener::bind(address).await.unwrap();
        tokio::spawn(Mesh::new(key, rosters, 0, Arc::new(old)).unwrap().listen(listener));
    });
    runtime
}

/// Four nodes that serve under a roster in the first format.
fn read_only() -> Site {
    let mut site = Site::founded_in(Format::First, 4);
    NAMES.iter().for_each(|name| site.start(name));
    for name in NAMES {
        eventually(name, || site.page(name, "/ready").contains("`inquest roster upgrade`"));
    }
    site
}

/// The site's chain, with a change of the hold time that the command of 0.2.0 has signed.
fn changed_in_the_first_format(site: &Site) -> Rosters {
    let (first, root) = (site.dir.rosters().unwrap(), read_key(&site.dir.root_key_path()).unwrap());
    let mut next = Roster { version: 1, ..first.latest().clone() };
    next.timing.hold_ms = 3_000;
    first.extended_in(Format::First, &root, next).unwrap()
}

fn upgrade(site: &Site) -> (Format, u32) {
    let (said, rosters) = (site.run(&["roster", "upgrade"]), site.dir.rosters().unwrap());
    assert_eq!(said["format"], rosters.format() as u32);
    (rosters.format(), rosters.latest().version)
}

#[test]
fn a_roster_moves_to_the_latest_format_only_on_request_and_once_no_old_node_runs() {
    let mut site = read_only();
    let old = downgrade(&mut site, "r-3", Format::Second);
    assert_eq!([upgrade(&site), upgrade(&site)], [(Format::Second, 1); 2]);
    assert_eq!(site.run(&["roster", "hold", "7"])["adopted"], 4);

    drop(old);
    site.start("r-3");
    NAMES.iter().for_each(|name| site.await_ready(name));
    site.run(&["roster", "hold", "8"]);
    assert_eq!(site.dir.rosters().unwrap().format(), Format::Second);
    assert_eq!([upgrade(&site), upgrade(&site)], [(Format::LATEST, 4); 2]);
    site.assert_nobody_is_accused();
}

#[test]
fn each_later_format_waits_for_the_last_older_node_and_keeps_the_doubts_in_force() {
    let mut site = Site::running_in_the_second_format(5);
    let (at, rosters) = (site.sealed_now(), site.dir.rosters().unwrap());
    let key = read_key(&site.dir.key_path("r-0")).unwrap();
    let signer = Signer::new(key, &rosters, site.node("r-0"), Incarnation([7; 8]));
    let loss = Evidence::LostSpan(signer.sign(LostSpan { from: at.minus_ms(5), until: at }));
    site.call("r-3", &Request::Accuse(Box::new(loss))).unwrap();
    site.sealed_now();
    let old = downgrade(&mut site, "r-4", Format::Fourth);
    site.command(&["roster", "upgrade"]).output().unwrap();
    let third = site.dir.rosters().unwrap();
    assert_eq!((third.format(), third.doubts().len()), (Format::Third, 1));

    drop(old);
    site.start("r-4");
    site.await_ready("r-4");
    let old = downgrade(&mut site, "r-4", Format::Fifth);
    site.command(&["roster", "upgrade"]).output().unwrap();
    assert_eq!(site.dir.rosters().unwrap().format(), Format::Fifth);

    drop(old);
    site.start("r-4");
    site.await_ready("r-4");
    assert_eq!([upgrade(&site), upgrade(&site)], [(Format::Sixth, 3); 2]);
    assert_eq!(site.dir.rosters().unwrap().doubts(), third.doubts());
    site.put("r-4", "originate(10.4.0.0/16)");
}

/// In three racks of three, the sixth format seats all nine nodes in place of seven, and needs six.
#[test]
fn a_format_that_moves_seats_waits_for_a_quorum_of_the_new_notaries() {
    let mut site = Site::founded_in(Format::Fifth, 9);
    let founded = site.dir.rosters().unwrap();
    let members = &founded.latest().nodes;
    members.iter().for_each(|it| site.start(&it.name));
    members.iter().for_each(|it| site.await_ready(&it.name));
    let lines = members.iter().enumerate();
    let lines = lines.map(|(index, it)| format!("{} {} rack={}\n", it.name, it.address, index / 3));
    std::fs::write(site.path("nodes.txt"), lines.collect::<String>()).unwrap();
    site.run(&["roster", "apply", "nodes.txt"]);
    site.sealed_now();

    let fifth = site.dir.rosters().unwrap();
    let (seated, others): (Vec<_>, Vec<_>) = (members.iter().map(|it| it.name.as_str()))
        .partition(|name| fifth.duties().is_notary(site.node(name)));
    others.iter().chain(&seated[5..]).for_each(|name| site.kill(name));
    site.put(seated[0], "originate(10.1.0.0/16)");
    let said = site.printed(&["roster", "upgrade"]);
    assert!(said.contains("for format 6, start") && said.contains(others[0]), "{said}");
    assert_eq!(site.dir.rosters().unwrap().format(), Format::Fifth);

    // Nor does such a version go out if it was signed while they ran.
    let root = read_key(&site.dir.root_key_path()).unwrap();
    site.dir.keep_rosters(&fifth.upgraded(Format::Sixth, &root, None).unwrap()).unwrap();
    site.refuse(&["roster", "push"], "too few running notaries");
    site.put(seated[0], "originate(10.2.0.0/16)");

    site.start(others[0]);
    site.await_ready(others[0]);
    assert_eq!(upgrade(&site), (Format::Sixth, 2));
    site.put(seated[0], "originate(10.3.0.0/16)");
}

#[test]
fn a_loss_that_was_admitted_in_the_second_format_stays_a_gap_in_the_third() {
    let site = Site::running_in_the_second_format(4);
    let (at, rosters) = (site.sealed_now(), site.dir.rosters().unwrap());
    let admit = |name: &str, until| {
        let key = read_key(&site.dir.key_path(name)).unwrap();
        let signer = Signer::new(key, &rosters, site.node(name), Incarnation([7; 8]));
        let loss = Evidence::LostSpan(signer.sign(LostSpan { from: at.minus_ms(5), until }));
        site.call("r-3", &Request::Accuse(Box::new(loss))).unwrap();
    };
    admit("r-0", at);
    admit("r-1", at.plus_ms(86_400_000));
    upgrade(&site);
    let exit_of = |name, at: &str| {
        site.command(&["get", name, "originate(_)", "--at", at]).output().unwrap().status.code()
    };
    assert_eq!(NAMES.map(|name| exit_of(name, &at.to_string())), [3, 3, 0, 0].map(Some));
    site.run(&["get", "r-1", "originate(_)"]);
}

/// A witness has kept three heads from before a rollback, and the sealed log has the second.
#[test]
fn kept_heads_become_a_doubt_only_from_the_last_one_that_is_sealed() {
    let site = Site::running_in_the_second_format(4);
    site.put("r-0", "originate(10.4.0.0/16)");
    site.sealed_now();
    let (owner, rosters) = (site.node("r-0"), site.dir.rosters().unwrap());
    let signers = NAMES.map(|name| {
        let key = read_key(&site.dir.key_path(name)).unwrap();
        Signer::new(key, &rosters, site.node(name), Incarnation([7; 8]))
    });
    let Ok(Response::Seal(Some(seal))) = site.call("r-0", &Request::Seal { after: None }) else {
        panic!("r-0 has a seal")
    };
    let sealed = seal.excerpt(owner).row.unwrap().head.clone();
    let (from, until) = (sealed.body.closed, sealed.body.closed.plus_ms(10));
    let head = |blocks, closed| signers[0].sign(Head { blocks, closed, ..Head::EMPTY });
    let blocks = sealed.body.blocks;
    let heads = vec![head(blocks + 1, until), sealed, head(blocks - 1, from.minus_ms(500))];
    let witness = rosters.duties().witness_line(owner).next().unwrap();
    let heads = signers[witness.index()].sign(KeptHeads { owner, heads });
    let rollback = [until, until.plus_ms(5_000)].map(|time| {
        Arc::new(Seal::signed_by(&signers, &rosters, seal.header.height, time, []).excerpt(owner))
    });
    let kept = Evidence::Kept(Box::new(Kept { rollback, heads }));
    site.call("r-3", &Request::Accuse(Box::new(kept))).unwrap();
    site.sealed_now();
    upgrade(&site);
    assert_eq!(site.dir.rosters().unwrap().doubts(), [Doubt { node: owner, from, until }]);
}

#[test]
fn only_a_recovery_moves_a_halted_cluster_past_the_second_format() {
    let mut site = Site::running_in_the_second_format(8);
    let notaries: Vec<_> = (0..7).map(|number| format!("r-{number}")).collect();
    site.put("r-7", "originate(10.4.0.0/16)");
    notaries.iter().for_each(|name| site.kill(name));
    notaries.iter().for_each(|name| lose_disk(&site, name));
    notaries.iter().for_each(|name| site.start(name));
    notaries.iter().for_each(|name| {
        eventually(name, || site.page(name, "/ready").contains("`inquest recover"))
    });
    assert_eq!(upgrade(&site), (Format::Second, 0));
    site.recover(&notaries);
    assert_eq!(site.dir.rosters().unwrap().format(), Format::Fifth);
    assert_eq!(upgrade(&site), (Format::LATEST, 2));
    site.sealed_now();
    assert_eq!(site.run(&["get", "r-7", "originate(_)"])["tuples"][0], "originate(10.4.0.0/16)");
}

#[test]
fn a_roster_moves_no_further_than_the_second_format_while_no_node_answers() {
    let site = Site::founded_in(Format::First, 4);
    assert_eq!([upgrade(&site), upgrade(&site)], [(Format::Second, 1); 2]);
}

#[test]
fn a_version_in_the_third_format_is_not_pushed_beside_an_old_node() {
    let mut site = Site::running_in_the_second_format(4);
    let _old = downgrade(&mut site, "r-3", Format::Second);
    let root = read_key(&site.dir.root_key_path()).unwrap();
    let third = site.dir.rosters().unwrap().extended_recovering(&root, None, vec![], vec![]);
    site.dir.keep_rosters(&third.unwrap()).unwrap();
    site.refuse(&["roster", "push"], "install this one on r-3 first");
    assert_eq!(site.status("r-0").unwrap().roster_version, 0);
}

#[test]
fn a_node_goes_by_no_new_version_in_the_first_format_until_a_later_format_follows_it() {
    let site = read_only();
    let second = changed_in_the_first_format(&site);
    let amend = |rosters: &Rosters, known| {
        site.call("r-0", &Request::Amend { known, amendments: rosters.page_after(known) })
    };
    let refusal = amend(&second, 0).unwrap_err();
    assert!(refusal.to_string().contains("read-only"), "{refusal}");
    let again = amend(&second, 0);
    assert!(!matches!(again, Ok(Response::Holdings(it)) if it.roster_version > 0));

    let root = read_key(&site.dir.root_key_path()).unwrap();
    let third = second.extended(&root, Roster { version: 2, ..second.latest().clone() });
    amend(&third.unwrap(), 1).unwrap();
    site.await_ready("r-3");
}

/// The old command has signed it offline, and perhaps another of that number for nodes that are down.
#[test]
fn a_version_in_the_first_format_that_no_running_node_has_is_not_pushed() {
    let site = read_only();
    site.dir.keep_rosters(&changed_in_the_first_format(&site)).unwrap();
    site.refuse(&["roster", "push"], "read-only");
    for change in [&["roster", "upgrade"][..], &["roster", "retention", "40"]] {
        site.refuse(change, "If a node has ever had it, start that node");
        assert_eq!(site.status("r-0").unwrap().roster_version, 0);
    }
}

#[test]
fn a_liar_that_poses_as_an_old_node_holds_up_the_upgrade_only_until_its_quarantine() {
    let mut site = Site::running_in_the_second_format(4);
    site.sealed_now();
    let _liar = downgrade(&mut site, "r-3", Format::Second);
    assert_eq!(upgrade(&site), (Format::Second, 0));
    assert_eq!(site.run(&["roster", "quarantine", "r-3"])["adopted"], 3);
    assert_eq!(upgrade(&site), (Format::LATEST, 2));
}
