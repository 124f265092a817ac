//! Turns the roster's addresses into IP addresses.
//!
//! The system's lookup blocks, cannot be cancelled, and may take many seconds for a host that is
//! gone. So each name has at most one under way, on a thread of its own, and waits for no other.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long to wait for a lookup before its name's last addresses are used instead.
const REFRESH_WAIT: Duration = Duration::from_millis(200);

type Lookup = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

pub(crate) struct Resolver {
    lookup: Arc<Lookup>,
    names: Mutex<HashMap<String, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    is_being_looked_up: bool,
    /// From the last lookup that succeeded, so that an outage of the name service cuts no link.
    addresses: Vec<SocketAddr>,
    error: String,
}

impl Resolver {
    pub fn system() -> Self {
        Self::new(Arc::new(|address| Ok(address.to_socket_addrs()?.collect())))
    }

    fn new(lookup: Arc<Lookup>) -> Self {
        Self { lookup, names: Mutex::default() }
    }

    /// If the caller gives up, the lookup goes on, and the next call has its result.
    pub async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let name = self.names.lock().entry(address.to_owned()).or_default().clone();
        if name.send_if_modified(|name| !std::mem::replace(&mut name.is_being_looked_up, true)) {
            self.look_up(address, name.clone());
        }
        let is_known = !name.borrow().addresses.is_empty();
        let wait = if is_known { REFRESH_WAIT } else { Duration::MAX };
        let mut changes = name.subscribe();
        let _ = timeout(wait, changes.wait_for(|name| !name.is_being_looked_up)).await;
        let name = name.borrow();
        match name.addresses.is_empty() {
            true => Err(io::Error::new(io::ErrorKind::NotFound, name.error.clone())),
            false => Ok(name.addresses.clone()),
        }
    }

    fn look_up(&self, address: &str, name: watch::Sender<Name>) {
        let (lookup, address, shared) = (self.lookup.clone(), address.to_owned(), name.clone());
        let work = move || settle(&shared, lookup(&address));
        if let Err(error) = std::thread::Builder::new().name("lookup".into()).spawn(work) {
            settle(&name, Err(error));
        }
    }
}

fn settle(name: &watch::Sender<Name>, outcome: io::Result<Vec<SocketAddr>>) {
    name.send_modify(|name| {
        name.is_being_looked_up = false;
        match outcome {
            Ok(addresses) => name.addresses = addresses,
            Err(error) => name.error = error.to_string(),
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use parking_lot::RwLock;

    use super::*;

    const SOON: Duration = Duration::from_millis(5);

    fn at(last: u8) -> Vec<SocketAddr> {
        vec![([192, 0, 2, last], 7400).into()]
    }

    #[test]
    fn lookups_that_hang_hold_up_no_other_name_and_are_not_repeated() {
        let (gate, started) = (Arc::new(RwLock::new(())), Arc::new(AtomicUsize::new(0)));
        let (shut, count) = (gate.clone(), started.clone());
        let resolver = Resolver::new(Arc::new(move |address| {
            if address.starts_with("slow") {
                count.fetch_add(1, SeqCst);
                drop(shut.read());
            }
            Ok(at(1))
        }));
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let hanging = gate.write();
        runtime.block_on(async {
            for attempt in 0..60 {
                let name = format!("slow-{}:7400", attempt % 20);
                assert!(timeout(SOON, resolver.resolve(&name)).await.is_err());
            }
            assert_eq!(resolver.resolve("healthy:7400").await.unwrap(), at(1));
            while started.load(SeqCst) < 20 {
                tokio::time::sleep(SOON).await;
            }
        });
        assert_eq!(started.load(SeqCst), 20);
        drop(hanging);
        assert_eq!(runtime.block_on(resolver.resolve("slow-0:7400")).unwrap(), at(1));
    }

    #[tokio::test]
    async fn a_name_keeps_its_address_through_an_outage_and_follows_a_move() {
        let answer = Arc::new(Mutex::new(None));
        let given = answer.clone();
        let lookup = move |_: &str| given.lock().map(at).ok_or(io::Error::other("no such host"));
        let resolver = Resolver::new(Arc::new(lookup));
        assert_eq!(resolver.resolve("r-1:7400").await.unwrap_err().to_string(), "no such host");
        for (now, expected) in [(Some(1), 1), (None, 1), (Some(2), 2)] {
            *answer.lock() = now;
            resolver.resolve("r-1:7400").await.unwrap();
            let mut name = resolver.names.lock()["r-1:7400"].subscribe();
            assert_eq!(
                name.wait_for(|it| !it.is_being_looked_up).await.unwrap().addresses,
                at(expected)
            );
        }
    }
}
