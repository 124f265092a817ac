//! `inquest recover`, as `docs/runbooks.md` describes it.

use std::fs;

use inquest_check::FaultKind;
use inquest_net::read_key;
use inquest_roster::{Era, Hash, Time};
use serde_json::{Value, json};

use crate::founding::{back_up, lose_disk, lose_disk_and_mark};
use crate::site::{Site, eventually};

const WRITE: &str = "originate(10.4.0.0/16)";
const NODES: usize = 12;

/// The notaries, r-0, and the witnesses of r-0.
fn quorum_and_keepers(site: &Site) -> Vec<String> {
    let rosters = site.dir.rosters().unwrap();
    let is_restored = |&node: &_| {
        let duties = rosters.duties();
        duties.is_notary(node) || duties.keepers(site.node("r-0")).any(|it| it == node)
    };
    let nodes = rosters.latest().active().filter(is_restored);
    let names: Vec<_> = nodes.map(|node| rosters.latest().name(node)).collect();
    assert!(NODES - names.len() > rosters.duties().max_liars());
    names
}

/// A running cluster, and its nodes that have a backup.
fn backed_up() -> (Site, Vec<String>) {
    let mut site = Site::running(NODES);
    let names = quorum_and_keepers(&site);
    names.iter().for_each(|name| site.kill(name));
    names.iter().for_each(|name| back_up(&site, name));
    start(&mut site, &names);
    (site, names)
}

fn start(site: &mut Site, names: &[String]) {
    names.iter().for_each(|name| site.start(name));
    names.iter().for_each(|name| site.await_ready(name));
}

#[track_caller]
fn assert_lasting_gap(site: &Site, at: &str) {
    let gap = get(site, "r-0", at);
    assert!(gap["complete"] == false && gap["missing"][0]["retry"] == false, "{gap}");
}

fn restore(site: &mut Site, names: &[String], put_back: fn(&Site, &str)) {
    names.iter().for_each(|name| site.kill(name));
    for name in names {
        put_back(site, name);
        fs::copy(site.dir.roster_path(), site.path(&format!("{name}.json"))).unwrap();
        site.start(name);
    }
}

fn get(site: &Site, node: &str, at: &str) -> Value {
    serde_json::from_str(&site.printed(&["get", node, WRITE, "--at", at, "--json"])).unwrap()
}

#[test]
fn the_manuals_steps_keep_each_write_that_a_disk_has_and_make_the_rest_a_gap() {
    let (mut site, restored) = backed_up();
    let all: Vec<_> = (0..NODES).map(|number| format!("r-{number}")).collect();
    // The second is a witness of the first.
    let pair = all.windows(2).find(|it| restored.contains(&it[0]) && !restored.contains(&it[1]));
    let kept = pair.unwrap();
    kept.iter().chain([&all[0]]).for_each(|name| site.put(name, WRITE));
    let at = site.sealed_now().to_string();
    let before: Vec<_> = kept.iter().map(|name| get(&site, name, &at)).collect();

    restore(&mut site, &restored, lose_disk_and_mark);
    eventually("status to say so", || site.printed(&["status"]).contains("`inquest recover"));
    site.refuse(&["recover", "--yes", "--restored", "r-99"], "no node `r-99`");
    site.refuse(&["recover"], "add --yes");
    let plan = site.printed(&["recover"]);
    assert!(plan.starts_with("COST") && plan.contains("DOUBT   r-0 may lack writes"), "{plan}");
    assert_eq!(site.dir.rosters().unwrap().latest().version, 0);

    assert_eq!(site.run(&["recover", "--yes"])["adopted"], NODES);
    all.iter().for_each(|name| site.await_ready(name));
    for (name, before) in kept.iter().zip(before) {
        let after = get(&site, name, &at);
        assert_eq!((&after["tuples"], &after["complete"]), (&json!([WRITE]), &json!(true)));
        assert_eq!(after["digest"], before["digest"]);
    }
    site.sealed_now();
    assert_lasting_gap(&site, &at);
    site.put("r-0", WRITE);
    assert_eq!(site.run(&["get", "r-0", WRITE])["tuples"], json!([WRITE]));
    let status = site.printed(&["status"]);
    assert!(status.contains("LOST    r-0") && !status.contains("inquest recover"), "{status}");
    assert!(site.faults().iter().all(|fault| fault.kind != FaultKind::Lied));
}

#[test]
fn a_gateway_that_ran_through_a_restore_answers_about_the_time_before_the_backup() {
    let mut site = Site::running(NODES);
    let (restored, gateway) = (quorum_and_keepers(&site), site.serve());
    site.put("r-0", WRITE);
    let at = site.sealed_now().to_string();
    site.sealed_now();
    restored.iter().for_each(|name| site.kill(name));
    restored.iter().for_each(|name| back_up(&site, name));
    start(&mut site, &restored);
    site.put("r-0", "originate(10.5.0.0/16)");
    site.run(&["get", "r-0", WRITE, "--gateway", &gateway.url]);

    restore(&mut site, &restored, lose_disk);
    eventually("status to say so", || site.printed(&["status"]).contains("`inquest recover"));
    eventually("the gateway's answer", || {
        let ask = ["get", "r-0", WRITE, "--at", &at, "--json", "--gateway", &gateway.url];
        let [direct, relayed] = [&ask[..6], &ask]
            .map(|args| serde_json::from_str::<Value>(&site.printed(args)).unwrap_or_default());
        // The seals that were lost may have shown losses of that time, and nothing else is missing.
        let gaps = direct["missing"].as_array().map_or(&[][..], Vec::as_slice);
        (direct["tuples"] == json!([WRITE]) && direct["complete"] == false)
            && gaps.iter().all(|gap| gap["reason"].to_string().contains("lost seals"))
            && ["complete", "digest", "seal", "missing"].iter().all(|&it| relayed[it] == direct[it])
    });
}

/// The nodes that keep their disks are down from before the backup.
#[test]
fn a_write_that_no_disk_knows_of_is_a_gap() {
    let mut site = Site::running(NODES);
    let restored = quorum_and_keepers(&site);
    let all: Vec<_> = (0..NODES).map(|number| format!("r-{number}")).collect();
    let seen = site.sealed_now();
    all.iter().for_each(|name| site.kill(name));
    restored.iter().for_each(|name| back_up(&site, name));
    restored.iter().for_each(|name| site.start(name));
    site.await_ready("r-0");
    eventually("seals that the others miss", || site.sealed_now().ms_since(seen) > 8_000);
    site.put("r-0", WRITE);
    let at = site.sealed_now().to_string();
    restored.iter().for_each(|name| site.kill(name));
    restored.iter().for_each(|name| lose_disk(&site, name));
    all.iter().for_each(|name| site.start(name));

    let command = ["recover", "--restored", &restored.join(",")];
    let plan = site.printed(&command);
    assert!(plan.contains("DOUBT   r-0"), "{plan}");
    site.recover(&restored);
    all.iter().for_each(|name| site.await_ready(name));
    site.sealed_now();
    assert_lasting_gap(&site, &at);
}

/// The surviving notaries have a table and a copy of each log, so the fleet goes on by itself.
#[test]
fn a_write_after_the_surviving_notaries_went_down_is_a_gap() {
    let mut site = Site::running(7);
    let (restored, kept) = (["r-0", "r-1", "r-3", "r-4", "r-6"].map(String::from), ["r-2", "r-5"]);
    restored.iter().for_each(|name| site.kill(name));
    restored.iter().for_each(|name| back_up(&site, name));
    start(&mut site, &restored);
    let backup = site.sealed_now();
    eventually("seals after the backup", || site.sealed_now().ms_since(backup) > 5_000);
    kept.iter().for_each(|name| site.kill(name));
    let seen = site.sealed_now();
    eventually("seals that they miss", || site.sealed_now().ms_since(seen) > 5_000);
    site.put("r-0", WRITE);
    let at = site.sealed_now().to_string();
    restored.iter().for_each(|name| site.kill(name));
    restored.iter().for_each(|name| lose_disk(&site, name));
    kept.iter().for_each(|name| site.start(name));
    start(&mut site, &restored);
    site.sealed_now();

    site.recover(&restored);
    restored.iter().for_each(|name| site.await_ready(name));
    site.sealed_now();
    assert_lasting_gap(&site, &at);
}

#[test]
fn the_time_of_an_unmarked_backup_keeps_earlier_times_out_of_doubt() {
    let (mut site, all) = (Site::running(4), ["r-0", "r-1", "r-2", "r-3"].map(String::from));
    // Gives a time at which every node was down.
    let restart = |site: &mut Site, meanwhile: fn(&Site, &str)| {
        all.iter().for_each(|name| site.kill(name));
        let down = Time::now().to_string();
        all.iter().for_each(|name| meanwhile(site, name));
        start(site, &all);
        site.sealed_now();
        down
    };
    site.sealed_now();
    let earlier = restart(&mut site, |_, _| {});
    let since = site.sealed_now();
    eventually("later seals", || site.sealed_now().ms_since(since) > 5_000);
    let backup = restart(&mut site, back_up);
    site.put("r-0", WRITE);
    let at = site.sealed_now().to_string();
    restart(&mut site, lose_disk);
    restart(&mut site, |_, _| {});

    site.refuse(&["recover", "--yes"], "--restored NAME");
    let command = ["recover", "--restored", &all.join(",")];
    let plan = site.printed(&command);
    assert!(plan.starts_with("COST    every log gets a permanent gap, from its start"), "{plan}");
    site.run(&[&command[..], &["--yes", "--backup", &backup]].concat());
    all.iter().for_each(|name| site.await_ready(name));
    assert_lasting_gap(&site, &at);
    let answer = get(&site, "r-0", &earlier);
    assert_eq!(answer["complete"], true, "{answer}");
}

#[test]
fn a_fleet_that_is_marked_as_restored_seals_nothing_through_restarts_until_it_is_recovered() {
    let (mut site, all) = (Site::running(4), ["r-0", "r-1", "r-2", "r-3"].map(String::from));
    site.put("r-1", WRITE);
    let earlier = site.sealed_now().to_string();
    site.refuse(&["restore", "--config", "r-0.toml"], "another process is using");
    all.iter().for_each(|name| site.kill(name));
    all.iter().for_each(|name| back_up(&site, name));
    start(&mut site, &all);
    site.put("r-0", WRITE);
    let at = site.sealed_now().to_string();

    all.iter().for_each(|name| site.kill(name));
    fs::rename(site.path("nodes/r-0"), site.path("aside")).unwrap();
    site.refuse(&["restore", "r-0"], "has no node's data");
    site.copy("r-1.backup", "nodes/r-0");
    site.refuse(&["restore", "r-0"], "holds the data of r-1");
    all.iter().for_each(|name| lose_disk_and_mark(&site, name));
    for _ in 0..2 {
        all.iter().for_each(|name| site.start(name));
        for name in &all {
            eventually("its wait", || site.page(name, "/ready").contains("empty or restored"));
        }
        assert!(site.printed(&["status"]).contains("RECOVER"));
        all.iter().for_each(|name| site.kill(name));
    }
    all.iter().for_each(|name| site.start(name));
    assert_eq!(site.run(&["recover", "--yes"])["plan"]["marked"], json!(all));
    all.iter().for_each(|name| site.await_ready(name));
    assert_lasting_gap(&site, &at);
    let answer = get(&site, "r-1", &earlier);
    assert_eq!((&answer["tuples"], &answer["complete"]), (&json!([WRITE]), &json!(true)));

    all.iter().for_each(|name| site.kill(name));
    start(&mut site, &all);
    site.put("r-0", WRITE);
}

/// No seal of the write is left, and it is signed with a key that is quarantined.
#[test]
fn a_tail_under_an_excluded_key_is_printed_and_taken_only_on_the_operators_word() {
    let (mut site, names) = (Site::running(5), ["r-1", "r-2", "r-3", "r-4"].map(String::from));
    names.iter().for_each(|name| site.kill(name));
    names.iter().for_each(|name| back_up(&site, name));
    names.iter().for_each(|name| site.start(name));
    names.iter().for_each(|name| site.await_ready(name));
    site.put("r-0", WRITE);
    let at = site.sealed_now().to_string();
    site.kill("r-0");
    names.iter().for_each(|name| site.kill(name));
    site.run(&["roster", "quarantine", "r-0"]);
    site.copy("nodes/r-1/logs/0", "copy");
    let _if_it_was_saved = fs::remove_file(site.path("copy/last-row"));
    names.iter().for_each(|name| lose_disk(&site, name));
    fs::remove_dir_all(site.path("nodes/r-1/logs/0")).unwrap();
    site.copy("copy", "nodes/r-1/logs/0");
    for name in &names {
        fs::copy(site.dir.roster_path(), site.path(&format!("{name}.json"))).unwrap();
        site.start(name);
    }

    let tail = &site.recover(&names)["plan"]["untrusted"][0];
    assert!(tail["node"] == "r-0" && tail["complete"] == true, "{tail}");
    let [input] = &tail["inputs"].as_array().unwrap()[..] else { panic!("{tail}") };
    assert!(input.as_str().unwrap().ends_with(&format!("put {WRITE}, by operator")), "{tail}");
    let without = get(&site, "r-0", &at);
    assert!(without["complete"] == false && without["tuples"][0] != WRITE, "{without}");

    let plan = site.printed(&["recover", "--yes", "--trust-tail", "r-0"]);
    assert!(plan.contains(&format!("put {WRITE}")) && plan.contains("They are kept"), "{plan}");
    assert_eq!(get(&site, "r-0", &at)["tuples"], json!([WRITE]));
}

/// The folder is as a `recover` leaves it that is killed before it has sent anything.
#[test]
fn no_roster_change_sends_the_era_of_an_interrupted_recovery() {
    let site = Site::running(4);
    let time = site.sealed_now();
    let era = Era { height: 1_000, time, horizon: time, table: Hash::default(), unheard: vec![] };
    let (rosters, root) =
        (site.dir.rosters().unwrap(), read_key(&site.dir.root_key_path()).unwrap());
    let signed = rosters.extended_recovering(&root, Some(era), Vec::new(), Vec::new());
    site.dir.keep_rosters(&signed.unwrap()).unwrap();

    site.refuse(&["roster", "hold", "7"], "run `inquest recover` again");
    site.refuse(&["roster", "push"], "run `inquest recover` again");
    site.put("r-0", WRITE);
    assert_eq!(site.run(&["recover", "--yes", "--restored"])["plan"]["doubts"], json!([]));
    site.run(&["roster", "hold", "7"]);
    site.put("r-1", WRITE);
    assert_eq!(site.run(&["get", "r-0", WRITE])["tuples"], json!([WRITE]));
}

/// As in a backup of running nodes that copies one file after another.
#[test]
fn nodes_record_after_a_recovery_although_their_blocks_end_before_their_noted_lengths() {
    let (mut site, all) = (Site::running(4), ["r-0", "r-1", "r-2", "r-3"].map(String::from));
    site.sealed_now();
    all.iter().for_each(|name| site.kill(name));
    all.iter().for_each(|name| back_up(&site, name));
    start(&mut site, &all);
    site.put("r-0", WRITE);
    let at = site.sealed_now();
    eventually("more blocks", || site.sealed_now().ms_since(at) > 3_000);
    all.iter().for_each(|name| site.kill(name));
    for name in &all {
        let paths = [0, 1, 2, 3].map(|log| site.path(&format!("nodes/{name}/logs/{log}/length")));
        let lengths = paths.map(|path| (fs::read(&path).unwrap(), path));
        lose_disk(&site, name);
        lengths.into_iter().for_each(|(length, path)| fs::write(path, length).unwrap());
        site.start(name);
    }
    site.recover(&all);
    all.iter().for_each(|name| site.await_ready(name));
    assert_lasting_gap(&site, &at.to_string());
}
