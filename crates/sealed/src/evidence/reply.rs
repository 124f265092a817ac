//! Evidence from what an owner signed while it served its log.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use inquest_log::{Head, Packed, Page, PageId, PageRef, Pages};
use inquest_roster::{Hash, Signed};

use super::fault::Finding;
use super::{Damaged, Served, Unproven};
use crate::Cluster;

/// More than the depth of any tree that a correct node builds.
const MAX_PATH_PAGES: usize = 256;
/// How many pages the search for a path looks at.
const MAX_SEARCHED_PAGES: usize = 1 << 16;

/// The pages from the root down to the one that refers to `target`.
pub(super) fn path_to(head: &Head, pages: &dyn Pages, target: &PageRef) -> Option<Vec<Packed>> {
    let root = head.root_page()?;
    let mut parents: HashMap<PageRef, Option<Arc<Page>>> = HashMap::from([(root, None)]);
    let mut queue = VecDeque::from([root]);
    for _ in 0..MAX_SEARCHED_PAGES {
        if parents.contains_key(target) {
            break;
        }
        let Ok(page) = pages.page(&queue.pop_front()?) else { continue };
        // A page refers only to pages of its own block or of earlier ones.
        for child in page.refs().into_iter().filter(|child| child.id.block >= target.id.block) {
            parents.entry(child).or_insert_with(|| {
                queue.push_back(child);
                Some(page.clone())
            });
        }
    }
    let mut path = Vec::new();
    let mut below = *target;
    while let Some(page) = parents.get(&below)? {
        path.push(page.packed().clone());
        below = page.reference();
    }
    path.reverse();
    Some(path)
}

/// A correct owner serves only pages that it reached by their hash, and an id has one page.
pub(super) fn false_reply(
    cluster: &Cluster,
    head: &Signed<Head>,
    served: &Signed<Served>,
    listed: &[(PageId, Hash)],
    path: &[Packed],
) -> Result<Finding, Unproven> {
    head.verify(cluster.rosters())?;
    served.verify(cluster.rosters())?;
    Unproven::unless(served.signer == head.signer && path.len() <= MAX_PATH_PAGES)?;
    Unproven::unless(served.body == Served::of(head.body.root, listed))?;
    let mut committed = Vec::from_iter(head.body.root_page());
    for packed in path {
        let page = Page::unpack(packed).map_err(|_| Unproven::False)?;
        Unproven::unless(committed.contains(&page.reference()))?;
        committed = page.refs();
    }
    let committed: HashMap<_, _> = committed.iter().map(|page| (page.id, page.hash)).collect();
    let conflict = listed.iter().find_map(|(id, hash)| {
        committed.get(id).filter(|sealed| *sealed != hash).map(|sealed| (id, sealed, hash))
    });
    let (id @ PageId { block, .. }, sealed, hash) = conflict.ok_or(Unproven::False)?;
    let statements = [
        format!("its signed head gives {id} the hash {sealed}"),
        format!("its signed reply about that head gives that page the hash {hash}"),
    ];
    Ok(Finding::lie(format!("served a rewritten copy of block {block} of its log"), statements))
}

pub(super) fn damage(cluster: &Cluster, damaged: &Signed<Damaged>) -> Result<Finding, Unproven> {
    damaged.verify(cluster.rosters())?;
    Unproven::unless(damaged.signer == damaged.body.owner)?;
    let id @ PageId { block, .. } = damaged.body.page.id;
    let statement = format!("it signed that it cannot read {id}");
    Ok(Finding::loss(format!("cannot read block {block} of its own log"), [statement]))
}
