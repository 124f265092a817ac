//! Each complete `get` has the daemon's own table, whatever is paused, killed or kept from the tap.

use rustix::process::Signal;

use super::*;

/// One of each daemon: GoBGP, BIRD and FRR. Each hears the prefixes without the other two.
const DAEMONS: [&str; 3] = ["r2", "r3", "r1"];

type Table = BTreeMap<String, String>;

/// A router's table at a time, on its own word.
struct Sample {
    router: &'static str,
    at: String,
    table: Table,
    is_healthy: bool,
    after: String,
}

struct Trial {
    lab: Routers,
    samples: Vec<Sample>,
    changes: u8,
}

impl Trial {
    /// Has one prefix take another's place, and returns the new one.
    fn change(&mut self) -> String {
        self.changes += 1;
        let prefix = format!("100.64.{}.0/24", self.changes);
        self.lab.announce(&format!("route {prefix} blackhole;\n")).unwrap();
        prefix
    }

    /// Once the daemons have this prefix and the usual four, and healthy taps have said the same.
    fn sample(&mut self, prefix: &str, is_healthy: bool, after: &str) {
        for router in DAEMONS {
            let is_settled = || {
                let table = self.lab.table(router)?;
                let is_direct = table.values().all(|path| !path.contains("65004"));
                anyhow::ensure!(table.len() == 5 && table.contains_key(prefix), "{table:?}");
                Ok(is_direct && (!is_healthy || tables(&self.lab, router)[0] == table))
            };
            self.lab.wait_for(&format!("{router} after {after}"), is_settled).unwrap();
        }
        // A daemon tells the tap a moment after it selects. A question about now waits that out.
        self.lab.inquest(&["get", "r6", "route"]).unwrap();
        for router in DAEMONS {
            let (at, table) = (Time::now().to_string(), self.lab.table(router).unwrap());
            self.samples.push(Sample { router, at, table, is_healthy, after: after.into() });
        }
        // The next fault must not end a lease before it covers that time.
        for it in self.samples.iter().rev().take(DAEMONS.len()).filter(|_| is_healthy) {
            ask_at(&self.lab, &["get", it.router, "route"], &it.at);
        }
    }

    /// The daemons cannot be asked. Frozen ones have what they last had, and dead ones nothing.
    fn sample_silent(&mut self, is_killed: bool, after: &str) {
        for router in DAEMONS {
            let last = self.samples.iter().rfind(|it| it.router == router).filter(|_| !is_killed);
            let table = last.map(|it| it.table.clone()).unwrap_or_default();
            let is_noticed =
                || Ok(!is_killed || !self.lab.answer(&["get", router, "route"])?.complete);
            self.lab.wait_for("the daemon's end", is_noticed).unwrap();
            let at = Time::now().to_string();
            self.samples.push(Sample { router, at, table, is_healthy: false, after: after.into() });
        }
    }

    fn judge(&self) {
        for Sample { router, at, table, is_healthy, after } in &self.samples {
            let answer = ask_at(&self.lab, &["get", router, "route"], at);
            assert!(answer.complete || !is_healthy, "a gap at {router} after {after}: {answer:#?}");
            let is_true = !answer.complete || paths(&answer) == *table;
            let history = |table| self.lab.ask(&["history", router, table]).unwrap();
            assert!(
                is_true,
                "{after}, at {at}: {table:?}\n{}",
                ["route", "heard"].map(history).concat()
            );
        }
    }
}

fn pause_and_kill(part: &str) {
    let Some(lab) = lab() else { return };
    // r1 must have its own prefixes again after a restart.
    let running = lab.vtysh("r1", &["show running-config"]).unwrap();
    std::fs::write(lab.dir().join("r1/config"), &running[running.find('!').unwrap()..]).unwrap();
    let mut trial = Trial { lab, samples: Vec::new(), changes: 0 };
    let prefix = trial.change();
    trial.sample(&prefix, true, "no fault");
    for is_killed in [false, true] {
        let fault = format!("a {part} was {}", if is_killed { "killed" } else { "paused" });
        for label in DAEMONS.map(|router| format!("{router}-{part}")) {
            match is_killed {
                true => trial.lab.kill(&label),
                false => trial.lab.signal(&label, Signal::STOP).unwrap(),
            }
        }
        let mut prefix = trial.change();
        if part == "daemon" {
            trial.sample_silent(is_killed, &fault);
        } else {
            trial.sample(&prefix, false, &fault);
            prefix = trial.change();
            trial.sample(&prefix, false, &fault);
        }
        for router in DAEMONS {
            match part {
                _ if !is_killed => trial.lab.signal(&format!("{router}-{part}"), Signal::CONT),
                "tap" => trial.lab.start_tap(router),
                "node" => trial.lab.start_node(router),
                _ => trial.lab.start_daemon(router),
            }
            .unwrap();
        }
        trial.sample(&prefix, true, &format!("{fault} and is back"));
    }
    trial.judge();
}

#[test]
fn complete_answers_are_true_while_taps_are_paused_and_killed() {
    pause_and_kill("tap");
}

#[test]
fn complete_answers_are_true_while_nodes_are_paused_and_killed() {
    pause_and_kill("node");
}

#[test]
fn complete_answers_are_true_while_daemons_are_paused_and_killed() {
    pause_and_kill("daemon");
}

/// The manual of release 0.4.0 set GoBGP up without graceful restart.
#[test]
fn complete_answers_are_true_beside_a_gobgp_that_marks_no_end_of_its_table() {
    let Some(mut lab) = lab() else { return };
    let file = lab.dir().join("r2/config");
    let config = std::fs::read_to_string(&file).unwrap();
    let without = config.replace(r#""enabled":true"#, r#""enabled":false"#);
    assert_ne!(config, without);
    std::fs::write(file, without).unwrap();
    lab.kill("r2-daemon");
    lab.start_daemon("r2").unwrap();
    let mut trial = Trial { lab, samples: Vec::new(), changes: 0 };
    let prefix = trial.change();
    trial.sample(&prefix, true, "the daemon started");

    trial.lab.kill("r2-tap");
    let prefix = trial.change();
    trial.sample(&prefix, false, "the tap was killed");
    trial.lab.start_tap("r2").unwrap();
    trial.sample(&prefix, false, "the tap started");
    trial.sample(&prefix, true, "the tap has the table");
    trial.judge();
}

#[test]
fn a_best_path_that_the_daemon_keeps_from_the_tap_is_a_gap() {
    let Some(lab) = lab() else { return };
    let family = ["router bgp 65004", "address-family ipv4 unicast"];
    let settings = [
        ("aggregate-address 10.6.0.0/15 summary-only", "10.6.0.0/16"),
        ("neighbor inquest prefix-list tens out", "100.64.0.0/24"),
    ];
    lab.configure("r4", &["ip prefix-list tens permit 10.0.0.0/8 le 32"]).unwrap();
    for (setting, hidden) in settings {
        lab.configure("r4", &[&family[..], &[setting]].concat()).unwrap();
        lab.announce(&format!("route {hidden} blackhole;\n")).unwrap();
        lab.wait_for(hidden, || Ok(lab.table("r4")?.contains_key(hidden))).unwrap();
        lab.wait_for("the gap", || Ok(!ask(&lab, &["get", "r4", hidden]).complete)).unwrap();
        let told = ask(&lab, &["get", "r4", "10.4.0.0/16"]);
        assert!(told.complete && told.tuples.len() == 1, "{told:#?}");
    }
}
