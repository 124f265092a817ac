//! What each daemon has selected, on its own word.

use std::collections::BTreeMap;

use anyhow::Result;
use itertools::Itertools;
use serde_json::Value;

use super::Routers;
use super::configs::{Daemon, daemon};

impl Routers {
    /// The AS path of each IPv4 prefix.
    pub fn table(&self, router: &str) -> Result<BTreeMap<String, String>> {
        Ok(match daemon(router)? {
            Daemon::Frr => {
                let shown: Value = self.vtysh(router, &["show bgp ipv4 unicast json"])?.parse()?;
                best_paths(&shown["routes"], "bestpath", |it| Some(it["path"].as_str()?.into()))
            }
            Daemon::GoBgp => {
                let shown = self.run(router, "gobgp", &["--json", "global", "rib"])?.parse()?;
                best_paths(&shown, "best", |best| {
                    let segments = items(&best["attrs"]).flat_map(|it| items(&it["as_paths"]));
                    Some(segments.flat_map(|it| items(&it["asns"])).join(" "))
                })
            }
            Daemon::Bird => {
                let shown =
                    self.birdc(router, &["show", "route", "table", "master4", "primary", "all"])?;
                let mut routes: Vec<(String, String)> = Vec::new();
                for (word, rest) in shown.lines().filter_map(|it| it.trim().split_once(' ')) {
                    match routes.last_mut() {
                        Some((_, path)) if word == "BGP.as_path:" => *path = rest.into(),
                        _ if word.contains('/') => routes.push((word.into(), String::new())),
                        _ => {}
                    }
                }
                routes.into_iter().collect()
            }
        })
    }
}

fn best_paths(
    by_prefix: &Value,
    mark: &str,
    as_path: impl Fn(&Value) -> Option<String>,
) -> BTreeMap<String, String> {
    let best = |paths| as_path(items(paths).find(|path| path[mark] == true)?);
    let all = by_prefix.as_object().into_iter().flatten();
    all.filter_map(|(prefix, paths)| Some((prefix.clone(), best(paths)?))).collect()
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}
