//! Turns the roster's addresses into IP addresses.
//!
//! The system's lookup blocks, cannot be cancelled, and may take many seconds for a host that is
//! gone. So each name has at most one under way, on a thread of its own, and waits for no other.
//! The nodes of one host share it.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// How long to wait for a lookup before its name's last addresses are used instead.
const REFRESH_WAIT: Duration = Duration::from_millis(200);
/// How long a lookup serves the first call to each port of its host. A second call may mean that it has moved.
const SHARED_FOR: Duration = Duration::from_secs(2);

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
    /// When the last lookup began, and the ports that have used it.
    began: Option<Instant>,
    ports: HashSet<u16>,
}

impl Name {
    /// Whether the caller is to begin a lookup.
    fn takes_turn(&mut self, port: u16) -> bool {
        let is_recent = self.began.is_some_and(|at| at.elapsed() < SHARED_FOR);
        let is_shared = self.ports.insert(port) && is_recent && !self.addresses.is_empty();
        if is_shared || self.is_being_looked_up {
            return false;
        }
        (self.is_being_looked_up, self.began) = (true, Some(Instant::now()));
        self.ports.retain(|&other| other == port);
        true
    }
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
        let parts =
            address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.ok_or(io::Error::other("the address has no port"))?;
        let name = self.names.lock().entry(host.to_owned()).or_default().clone();
        if name.send_if_modified(|name| name.takes_turn(port)) {
            self.look_up(address, name.clone());
        }
        let is_known = !name.borrow().addresses.is_empty();
        let wait = if is_known { REFRESH_WAIT } else { Duration::MAX };
        let mut changes = name.subscribe();
        let _ = timeout(wait, changes.wait_for(|name| !name.is_being_looked_up)).await;
        let name = name.borrow();
        let mut addresses = name.addresses.clone();
        addresses.iter_mut().for_each(|address| address.set_port(port));
        match addresses.is_empty() {
            true => Err(io::Error::new(io::ErrorKind::NotFound, name.error.clone())),
            false => Ok(addresses),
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

    #[tokio::test(start_paused = true)]
    async fn the_nodes_of_a_host_share_a_recent_lookup() {
        let mut name = Name { addresses: at(1), ..Name::default() };
        let mut looks_up = |port| {
            name.is_being_looked_up = false;
            name.takes_turn(port)
        };
        assert_eq!([1, 2, 3, 2, 1].map(&mut looks_up), [true, false, false, true, false]);
        tokio::time::advance(SHARED_FOR).await;
        assert!(looks_up(4));
    }

    #[tokio::test]
    async fn each_node_of_a_host_gets_its_own_port() {
        let resolver = Resolver::new(Arc::new(|_| Ok(at(1))));
        for port in [7400, 7401] {
            let addresses = resolver.resolve(&format!("rack-1:{port}")).await.unwrap();
            assert_eq!(addresses, [([192, 0, 2, 1], port).into()]);
        }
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
            let mut name = resolver.names.lock()["r-1"].subscribe();
            assert_eq!(
                name.wait_for(|it| !it.is_being_looked_up).await.unwrap().addresses,
                at(expected)
            );
        }
    }
}
