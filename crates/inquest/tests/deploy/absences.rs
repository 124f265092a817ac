//! Planned restarts and pauses change no route.

use std::thread::sleep;
use std::time::{Duration, Instant};

use inquest_roster::Time;

use crate::site::Site;

const NODES: [&str; 4] = ["r-0", "r-1", "r-2", "r-3"];
/// Longer than the hold time.
const AWAY: Duration = Duration::from_secs(7);

#[test]
fn a_planned_restart_changes_no_route() {
    let (mut site, since) = routed();
    site.signal("r-1", "TERM");
    restart_after(&mut site, AWAY);
    assert_no_route_changed(&site, since);
}

#[test]
fn a_key_rotation_changes_no_route() {
    let (mut site, since) = routed();
    site.run(&["roster", "rotate", "r-1"]);
    restart_after(&mut site, AWAY - Duration::from_secs(1));
    assert_no_route_changed(&site, since);
}

#[test]
fn a_pause_of_the_whole_fleet_changes_no_route() {
    let (site, since) = routed();
    NODES.into_iter().for_each(|name| site.signal(name, "STOP"));
    sleep(AWAY);
    NODES.into_iter().for_each(|name| site.signal(name, "CONT"));
    assert_no_route_changed(&site, since);
}

#[test]
fn a_longer_hold_time_outlasts_a_crash() {
    let (mut site, since) = routed();
    site.refuse(&["roster", "hold", "0"], "3..=600");
    site.run(&["roster", "hold", "40"]);
    site.sealed_now();
    site.kill("r-1");
    sleep(AWAY);
    site.start("r-1");
    assert_no_route_changed(&site, since);
}

/// Keeps r-1, which has been told to stop, away for so long. A slow exit does not add to that.
fn restart_after(site: &mut Site, away: Duration) {
    let told = Instant::now();
    site.await_exit("r-1");
    sleep(away.saturating_sub(told.elapsed()));
    site.start("r-1");
}

/// A chain from r-0 to r-2, with a prefix at each end.
fn routed() -> (Site, Time) {
    let site = Site::running(NODES.len());
    site.link("r-0", "r-1");
    site.link("r-1", "r-2");
    site.put("r-0", "originate(10.0.0.0/16)");
    site.put("r-2", "originate(10.2.0.0/16)");
    site.await_holding("r-2", "route(10.0.0.0/16", true);
    site.await_holding("r-0", "route(10.2.0.0/16", true);
    site.sealed_now();
    (site, Time::now())
}

fn assert_no_route_changed(site: &Site, since: Time) {
    site.await_ready("r-1");
    site.put("r-0", "originate(10.9.0.0/16)");
    site.await_holding("r-2", "route(10.9.0.0/16", true);
    site.assert_nobody_is_accused();
    let (from, to) = (since.to_string(), site.sealed_now().to_string());
    for name in &NODES[..3] {
        for route in ["route(10.0.0.0/16)", "route(10.2.0.0/16)"] {
            let history = site.run(&["history", name, route, "--from", &from, "--to", &to]);
            assert_eq!(history["change_count"], 0, "{history}");
            site.run(&["why", name, route, "--at", &to]);
        }
    }
}
