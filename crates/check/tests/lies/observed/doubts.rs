//! What the tap cannot see is a gap, and nothing else is.

use super::*;

/// Whether `get` at `r-3` is complete, for each of these routes.
fn completes<const N: usize>(lab: &mut Lab, routes: [&str; N]) -> [bool; N] {
    routes.map(|it| {
        let pattern = lab.stage.pattern(&format!("route({it})"));
        lab.ask(Subject::Get { node: id(3), pattern }).complete
    })
}

#[test]
fn a_route_is_not_its_own_cause_while_the_configuration_cannot_be_read() {
    for (is_blind_before, is_blind_after) in [(true, true), (true, false), (false, true)] {
        let mut lab = Lab::new();
        is_blind_before.then(|| lab.see(0, "blind(config, here, slow)"));
        lab.wait(2);
        lab.spread(0, &[], true);
        lab.see(0, &format!("{}blind(config, here, down)", sign(is_blind_after)));
        match lab.why() {
            it if is_blind_before && is_blind_after => {
                assert!(it.root_causes.is_empty() && !it.complete, "{it:#?}")
            }
            it => assert_causes(&it, &["r-0 route"]),
        }
    }
}

#[test]
fn a_family_that_the_taps_session_lacks_leaves_the_other_whole() {
    let mut lab = Lab::converged();
    lab.see(3, r#"blind(route, "IPv6", lacking)"#);
    assert_eq!(completes(&mut lab, [PREFIX, "2001:db8::/32", "_"]), [true, false, false]);
}

#[test]
fn an_aggregate_puts_the_prefixes_and_addresses_within_it_in_doubt() {
    let mut lab = Lab::converged();
    lab.see(3, &format!("route(172.16.0.0/12, {})", values(3, &[])));
    lab.see(3, &format!("unadvertised(172.16.0.0/13, 0.0.0.0, 0, {})", values(3, &[])));
    let routes = [PREFIX, "172.16.0.0/12", "172.17.0.0/16", "172.17.0.1", "_"];
    assert_eq!(completes(&mut lab, routes), [true, true, false, false, false]);
}

#[test]
fn a_daemon_that_keeps_paths_back_puts_in_doubt_what_is_heard_and_has_no_route() {
    let mut lab = Lab::converged();
    let routes = [PREFIX, "172.16.0.0/16", "172.17.0.0/16", "_"];
    lab.see(3, "blind(selected, here, setting)");
    assert_eq!(completes(&mut lab, routes), [true; 4]);
    lab.see(3, &format!("heard(172.17.0.0/16, r-2, 0, {})", values(2, &[7])));
    assert_eq!(completes(&mut lab, routes), [true, true, false, false]);
    lab.see(3, "-blind(selected, here, setting)");
    assert_eq!(completes(&mut lab, routes), [true; 4]);
}

/// The daemon has `network 172.16.0.0/16` with a map that sets NO_ADVERTISE.
#[test]
fn a_withheld_prefix_of_the_routers_own_is_in_doubt() {
    let mut lab = Lab::converged();
    lab.see(3, r#"blind(selected, "its own routes", setting)"#);
    assert_eq!(completes(&mut lab, ["172.16.0.0/16", PREFIX]), [false, true]);
}

#[test]
fn a_path_with_no_advertise_that_a_blind_tap_missed_is_in_doubt() {
    let quiet = "r-2, [65002], 0, 0, [65535:65282]";
    let routes = [PREFIX, "172.16.0.0/16", "172.17.0.0/16"];
    let mut lab = Lab::converged();
    lab.see(3, "blind(heard, r-2, late)");
    lab.see(3, "blind(heard, isp, late)");
    assert_eq!(completes(&mut lab, routes), [true; 3]);
    lab.see(2, &format!("sent(172.16.0.0/16, r-3, 0, {quiet})"));
    assert_eq!(completes(&mut lab, routes), [true, false, true]);
    lab.find(3, &format!("unadvertised(192.168.0.0/16, isp, 0, {quiet})"));
    assert_eq!(completes(&mut lab, routes), [true, false, false]);
}

#[test]
fn a_local_pref_that_graceful_shutdown_may_have_replaced_is_in_doubt() {
    let mut lab = Lab::converged();
    lab.see(3, "route(172.16.0.0/16, r-3, [], 0, 0, [65535:0])");
    lab.see(3, "rewrite(local_pref, draining)");
    assert_eq!(
        completes(&mut lab, [PREFIX, "172.16.0.0/16", "172.17.0.0/16"]),
        [false, true, true]
    );
}
