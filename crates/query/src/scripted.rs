//! For tests: nodes on loopback that answer calls as a test says.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use inquest_net::{Call, Former, Handler, Lane, Mesh};
use inquest_roster::{
    Format, Member, NodeId, Operator, Roster, Rosters, SecretKey, Standing, Timing,
};
use itertools::Itertools;
use tokio::net::TcpListener;

/// The seed of the operator's key. A node's is its number.
pub const OPERATOR: usize = 199;

struct Scripted<F>(F);

pub fn serve(
    node: usize,
    rosters: &Rosters,
    listener: TcpListener,
    answer: impl Fn(Call) + Send + Sync + 'static,
) {
    let mesh = Mesh::new(key(node), rosters.clone(), 0, Arc::new(Scripted(answer))).unwrap();
    tokio::spawn(mesh.listen(listener));
}

pub fn key(seed: usize) -> SecretKey {
    SecretKey::from_seed([seed as u8; 32])
}

pub async fn found(format: Format, size: usize) -> (Vec<TcpListener>, Rosters) {
    let listeners = join_all((0..size).map(|_| TcpListener::bind("127.0.0.1:0"))).await;
    let listeners = listeners.into_iter().map(Result::unwrap).collect_vec();
    let nodes = listeners.iter().enumerate().map(|(number, listener)| Member {
        name: format!("r-{number}"),
        key: key(number).public(),
        address: listener.local_addr().unwrap().to_string(),
        standing: Standing::Active,
    });
    let operators =
        vec![Operator { name: "op".into(), key: key(OPERATOR).public(), may_write: false }];
    let (program, timing) = (inquest_rules::STANDARD.to_owned(), Timing::default());
    let roster = Roster { version: 0, nodes: nodes.collect(), operators, program, timing };
    let rosters = Rosters::found_in(format, &key(200), roster).unwrap();
    (listeners, rosters)
}

impl<F: Fn(Call) + Send + Sync + 'static> Handler for Scripted<F> {
    fn message(&self, _: NodeId, _: Lane, _: Bytes) -> bool {
        true
    }

    fn message_of_former(&self, _: NodeId, _: Former, _: Lane, _: Bytes) -> bool {
        true
    }

    fn connected(&self, _: NodeId) {}

    fn offered(&self, _: Bytes) {}

    fn call(&self, call: Call) {
        self.0(call);
    }
}
