//! A daemon that starts waits for its peers' tables, and never for the tap's.

use super::*;

/// Each router, an edit of its configuration that makes it wait for minutes, and the flags for that.
const WAITING: [(&str, [&str; 2], &[&str]); 5] = [
    (
        "r1",
        [
            " bgp listen",
            " bgp graceful-restart\n bgp graceful-restart preserve-fw-state\n bgp listen",
        ],
        &[],
    ),
    ("r2", [r#""enabled":false"#, r#""enabled":true"#], &["-r"]),
    ("r3", ["protocol device {}", "protocol device {}"], &["-R"]),
    ("r4", [" bgp listen", " update-delay 600\n bgp listen"], &[]),
    ("r5", [r#""enabled":false"#, r#""enabled":true"#], &[]),
];

#[test]
fn no_daemon_waits_for_a_tap_that_runs_or_is_down() {
    let Some(mut lab) = lab() else { return };
    for (router, [old, new], _) in WAITING {
        let file = lab.dir().join(router).join("config");
        let config = std::fs::read_to_string(&file).unwrap();
        assert!(config.contains(old), "{config}");
        std::fs::write(file, config.replace(old, new)).unwrap();
    }
    for (prefix, is_down) in [("100.64.1.0/24", false), ("100.64.2.0/24", true)] {
        for (router, ..) in WAITING {
            lab.kill(&format!("{router}-daemon"));
            if is_down {
                lab.kill(&format!("{router}-tap"));
            }
        }
        lab.announce(&format!("route {prefix} blackhole;\n")).unwrap();
        for (router, _, flags) in WAITING {
            lab.start_daemon_with(router, flags).unwrap();
        }
        let has_passed_all = || {
            let paths = lab.vtysh("r4", &[&format!("show bgp ipv4 unicast {prefix}")])?;
            let is_heard = ["65002 65001", "65003 65001"].iter().all(|it| paths.contains(it));
            Ok(is_heard && lab.table("r6")?.contains_key(prefix))
        };
        lab.wait_for(prefix, has_passed_all).unwrap();
    }
}
