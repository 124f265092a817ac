//! What incident questions read, on fleets under the virtual clock. The counts are the same on any
//! machine, so no change can make answers much dearer unnoticed.

mod common;

use std::collections::BTreeMap;

use common::Cluster;

const COUNTS: [&str; 6] = ["logs", "trips", "requests", "pages", "proof_kb", "saved_kb"];
/// Any change to the protocol shifts what happens in a run a little. A gain beyond this must be
/// recorded too, or it could be lost again.
const MAX_FACTOR: f64 = 1.25;
const MAX_ROUND_TRIPS: f64 = 12.0;

#[test]
fn questions_in_a_quiet_fleet_cost_what_was_recorded() {
    assert_costs("quiet", &["--nodes", "100", "--rate", "30"]);
}

#[test]
fn questions_in_a_busy_fleet_cost_what_was_recorded() {
    assert_costs("busy", &["--nodes", "20", "--rate", "4000"]);
}

/// These set the p99. Recording them anew must not hide a search that goes hop by hop.
#[test]
fn a_withdrawal_among_many_liars_takes_few_round_trips() {
    let fleet = ["--nodes", "100", "--rate", "30", "--liars", "12", "--kind", "withdrawal"];
    let costs = assert_costs("hunts", &fleet);
    assert!(costs["trips_most"] <= MAX_ROUND_TRIPS, "{costs:?}");
}

fn assert_costs(name: &str, fleet: &[&str]) -> BTreeMap<String, f64> {
    let questions = ["--seed", "1", "--window-s", "20", "--qps", "3", "--seconds", "20", "--cold"];
    let ran = Cluster::empty().ask(&[&["lab", "bench", "cost"], fleet, &questions].concat()).ok();
    let names = COUNTS.iter().flat_map(|count| [format!("{count}_each"), format!("{count}_most")]);
    let figure = |name: String| (ran.json()[&name].as_f64().unwrap().round(), name);
    let costs: BTreeMap<_, _> = names.map(figure).map(|(value, name)| (name, value)).collect();

    let path = format!("{}/tests/recorded/costs-{name}.json", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("INQUEST_RECORD").is_some() {
        std::fs::write(&path, serde_json::to_string_pretty(&costs).unwrap() + "\n").unwrap();
    }
    let recorded: BTreeMap<String, f64> =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    for (name, cost) in &costs {
        let (before, factor) = (recorded[name], cost / recorded[name]);
        assert!(
            (MAX_FACTOR.recip()..=MAX_FACTOR).contains(&factor),
            "{name} went from {before} to {cost}. If that is meant, run this with INQUEST_RECORD=1.\n{ran}"
        );
    }
    costs
}
