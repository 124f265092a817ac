//! What the tap adds so that a trail can go on: conditions, limits and the reasons of a reset.

use super::*;
use crate::sighting::Statement;

const DEFAULT_IF_UP: &str = "neighbor 192.0.2.6 default-originate route-map UP
    ip prefix-list L permit 10.0.0.0/8 le 16\nroute-map UP permit 10\n match ip address prefix-list L";

fn conditions(wire: &mut Wire) -> Vec<String> {
    wire.take().into_iter().filter(|it| it.contains("condition(")).collect()
}

fn default(state: &str, by: &str) -> String {
    format!(r#"condition("192.0.2.6","0.0.0.0/0","0","{state}","{by}")"#)
}

#[test]
fn a_condition_changes_with_the_first_and_the_last_of_its_routes() {
    let mut wire = Wire::with_best_paths();
    wire.configure(DEFAULT_IF_UP);
    assert_eq!(conditions(&mut wire), [format!("?{}", default("gone", "10.0.0.0/8"))]);
    wire.give(Input::Best(update("", "180a0101100b01100a01100a02")));
    assert_eq!(conditions(&mut wire), [default("there", "10.1.0.0/16")]);
    wire.configure(DEFAULT_IF_UP);
    wire.give(Input::Best(update("100a01100a02", "")));
    assert_eq!(conditions(&mut wire), [default("gone", "10.2.0.0/16")]);
    wire.configure("");
    assert_eq!(conditions(&mut wire), [r#"-condition("192.0.2.6","0.0.0.0/0","0")"#]);
}

#[test]
fn a_condition_that_the_node_holds_is_not_given_again() {
    let mut wire = Wire::with_best_paths();
    let route = serde_json::json!(["10.1.0.0/16", "192.0.2.2", [1], 0, 0, []]);
    let condition = serde_json::json!(["192.0.2.6", "0.0.0.0/0", 0, "there", "10.2.0.0/16"]);
    wire.mirror.restore("route", route.as_array().unwrap()).unwrap();
    wire.mirror.restore("condition", condition.as_array().unwrap()).unwrap();
    wire.configure(DEFAULT_IF_UP);
    wire.give(Input::Best(update("100a01", "")));
    assert_eq!(conditions(&mut wire), [default("gone", "10.1.0.0/16")]);
}

#[test]
fn the_parts_of_a_summary_count_as_they_are_heard() {
    for (options, count) in [("", 0), ("summary-only", 2)] {
        let mut wire = Wire::with_best_paths();
        wire.configure(&format!("aggregate-address 10.0.0.0/8 {options}"));
        wire.take();
        wire.send(true, &[update("", "100a01"), encode(3, &[6, 2])].concat());
        assert_eq!(conditions(&mut wire).len(), count);
    }
}

#[test]
fn a_hard_reset_gives_the_reason_inside_it() {
    for (body, reason) in [
        (&b"\x06\x09\x06\x02\x04CHG1"[..], "6/2, administrative shutdown: CHG1 (hard reset)"),
        (b"\x06\x09\x04\x00", "4/0, hold timer expired (hard reset)"),
        (b"\x06\x09\x06\x09\x06\x09", "6/9, hard reset (hard reset)"),
        (b"\x06\x09\x06", "6/9, hard reset"),
    ] {
        let mut wire = Wire::established(&captured(BIRD_OPEN));
        wire.send(true, &encode(3, body));
        let closed = r#"session("192.0.2.2","closed by the peer") NOTIFICATION"#;
        let changes = wire.take();
        assert_eq!(changes.last(), Some(&format!("{closed} {reason}")));
        assert_eq!(changes[0].starts_with("unreachable("), reason.contains("hold timer"));
    }
}

#[test]
fn a_prefix_limit_names_the_last_new_prefix_unless_that_is_old() {
    for (body, wait_ms, is_named) in [
        (&[6, 1][..], 50, true),
        (&[6, 9, 6, 1, 0, 1, 1, 0, 0, 0, 8], 50, true),
        (&[6, 1], 9_000, false),
        (&[6, 10], 50, false),
    ] {
        let mut wire = Wire::established(&captured(BIRD_OPEN));
        wire.send(true, &update("", "100a01100a02100a01"));
        wire.take();
        wire.now = wire.now.plus_ms(wait_ms);
        wire.send(false, &encode(3, body));
        assert_eq!(wire.take()[0] == r#"excess("192.0.2.2","10.2.0.0/16","0")"#, is_named);
    }
}

#[test]
fn the_statements_of_an_edit_follow_it_and_cite_it() {
    let statements = vec![(Statement::Network("10.4.0.0/16".parse().unwrap()), false)];
    let edit = Sighting::Edit { digest: "new".into(), difference: String::new(), statements };
    let groups = Mirror::default().apply(Time(1), vec![edit]);
    let given = groups.iter().map(|it| (&it.changes[..], it.cites_config)).collect_vec();
    let [config, network] = [r#"config("new")"#, r#"network("10.4.0.0/16","removed")"#]
        .map(|it| [Change::Put(it.into())]);
    assert_eq!(given, [(&config[..], false), (&network[..], true)]);
}

#[test]
fn the_shutdowns_of_a_configuration_that_was_found_replace_the_nodes() {
    let mut wire = Wire::with_best_paths();
    let stale = serde_json::json!(["192.0.2.6", "added"]);
    wire.mirror.restore("shutdown", stale.as_array().unwrap()).unwrap();
    wire.show(vec![Sighting::Shut(vec!["192.0.2.9".parse().unwrap()])]);
    let expected = [r#"?shutdown("192.0.2.6","removed")"#, r#"?shutdown("192.0.2.9","added")"#];
    assert_eq!(wire.take(), expected);
}
