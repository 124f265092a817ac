//! Notices that the machine's clock has been set. The node would read spooled times by the new one.

use std::fs;
use std::io;
use std::path::Path;

use inquest_roster::Time;
use nix::time::ClockId;
use serde::{Deserialize, Serialize};

use crate::run::STALL_MS;

/// In the spool's folder: the reading at the start of the last run.
const FILE: &str = "clock";

#[derive(Serialize, Deserialize)]
pub struct Reading {
    boot: String,
    wall: Time,
    uptime_ms: u64,
}

impl Reading {
    pub fn now() -> io::Result<Self> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        // The thread can be preempted between two clocks, which only makes the uptime seem longer.
        let tries = [(); 3].map(|()| (Time::now(), uptime_ms()));
        let best = tries.into_iter().max_by_key(|(wall, uptime_ms)| wall.minus_ms(*uptime_ms));
        let (wall, uptime_ms) = best.unwrap_or_default();
        Ok(Self { boot, wall, uptime_ms })
    }

    /// Whether the clock has been set since this was read, in the same boot.
    pub fn is_outdated(&self) -> bool {
        let expected = || self.wall.plus_ms(uptime_ms().saturating_sub(self.uptime_ms));
        let (earliest, now, latest) = (expected(), Time::now(), expected());
        earliest.ms_since(now).max(now.ms_since(latest)) > STALL_MS
    }

    /// Whether it has been set since the last run. Across a boot, only a step back can show.
    pub fn follows_a_step(&self, folder: &Path) -> bool {
        let last = fs::read(folder.join(FILE)).ok();
        last.and_then(|it| serde_json::from_slice::<Self>(&it).ok()).is_some_and(|last| {
            if last.boot == self.boot { last.is_outdated() } else { is_from_the_future(folder) }
        })
    }

    pub fn write(&self, folder: &Path) -> io::Result<()> {
        fs::write(folder.join(FILE), serde_json::to_vec(self)?)
    }
}

fn uptime_ms() -> u64 {
    ClockId::CLOCK_BOOTTIME.now().map_or(0, |it| std::time::Duration::from(it).as_millis() as u64)
}

fn is_from_the_future(folder: &Path) -> bool {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut leads = files.filter_map(|it| it.metadata().ok()?.modified().ok()?.elapsed().err());
    leads.any(|lead| lead.duration().as_millis() > STALL_MS.into())
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn a_pause_is_no_step() {
        let Reading { boot, wall, uptime_ms } = Reading::now().unwrap();
        let earlier = Reading { boot, wall: wall.minus_ms(5_000), uptime_ms: uptime_ms - 5_000 };
        assert!(!earlier.is_outdated());
    }

    #[test]
    fn a_step_between_two_runs_is_noticed_and_a_boot_is_none() {
        let (folder, now) = (tempfile::tempdir().unwrap(), Reading::now().unwrap());
        let after = |wall, boot: &str| {
            Reading { wall, boot: boot.into(), ..now }.write(folder.path()).unwrap();
            now.follows_a_step(folder.path())
        };
        assert!(!now.follows_a_step(folder.path()));
        let walls = [now.wall, now.wall.plus_ms(5_000), now.wall.minus_ms(5_000)];
        assert_eq!(walls.map(|wall| after(wall, &now.boot)), [false, true, true]);
        assert!(!after(walls[2], "an earlier one"));
        let segment = fs::File::create(folder.path().join("segment")).unwrap();
        segment.set_modified(SystemTime::now() + Duration::from_secs(3_600)).unwrap();
        assert!(after(walls[2], "an earlier one"));
    }
}
