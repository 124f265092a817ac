//! Times the check of a table's signatures, one by one against in one batch.
//!
//!     cargo run --release -p inquest-seal --example signatures

#[path = "../tests/fleet/mod.rs"]
mod fleet;

use std::time::Instant;

use inquest_log::Head;
use inquest_roster::{Incarnation, NodeId, Signed, Signer};

fn main() {
    let rosters = fleet::Fleet::new(2_400, 0).rosters;
    let signer = |node| Signer::new(fleet::key(node), &rosters, node, Incarnation::default());
    let heads: Vec<_> = (0..2_400).map(|node| signer(NodeId(node)).sign(Head::EMPTY)).collect();
    for count in [5, 16, 67, 265, 2_400] {
        let heads = &heads[..count];
        let single = best_us(|| heads.iter().all(|head| head.verify(&rosters).is_ok()));
        let batch = best_us(|| Signed::<Head>::verify_all(heads, &rosters).is_ok());
        let (single, batch) = (single / count as f64, batch / count as f64);
        println!("{count:5} signatures: {single:.1} µs each alone, {batch:.1} µs in a batch");
    }
}

fn best_us(check: impl Fn() -> bool) -> f64 {
    let times = (0..30).map(|_| {
        let start = Instant::now();
        assert!(check());
        start.elapsed().as_secs_f64() * 1e6
    });
    times.fold(f64::MAX, f64::min)
}
