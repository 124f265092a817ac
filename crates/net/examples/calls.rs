//! Measures what calls cost, against a running cluster: `cargo run --release --example calls DIR`.

use std::time::{Duration, Instant};

use inquest_net::{Client, Dir, Request};
use tokio::task::JoinSet;

const CALLERS: usize = 256;
const DURATION: Duration = Duration::from_secs(2);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let dir = Dir::new(std::env::args().nth(1).ok_or("usage: calls DIR")?);
    let (rosters, key) = (dir.rosters()?, dir.operator_key()?);
    let nodes: Vec<_> = rosters.latest().active().collect();

    let started = Instant::now();
    let client = Client::new(rosters, key);
    let first_calls = nodes.iter().map(|&node| {
        let client = client.clone();
        async move { client.call(node, &Request::Status).await }
    });
    for reply in first_calls.collect::<JoinSet<_>>().join_all().await {
        reply?;
    }
    println!("first reply from all {} nodes: {:.1?}", nodes.len(), started.elapsed());

    for callers in [1, CALLERS] {
        let until = Instant::now() + DURATION;
        let loops = nodes.iter().cycle().take(callers).map(|&node| {
            let client = client.clone();
            async move {
                let mut calls = 0;
                while Instant::now() < until && client.call(node, &Request::Status).await.is_ok() {
                    calls += 1;
                }
                calls
            }
        });
        let calls: u64 = loops.collect::<JoinSet<_>>().join_all().await.into_iter().sum();
        println!("{callers} at a time: {} calls a second", calls / DURATION.as_secs());
    }
    Ok(())
}
