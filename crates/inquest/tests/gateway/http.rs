//! A real `inquest serve`, and HTTP by hand, so that a test can send any header and hang up.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::time::Duration;

use serde_json::Value;

use crate::common::{Cluster, command, eventually};

/// Dropping it stops the process.
pub struct Gateway {
    pub url: String,
    process: Child,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: String,
    pub body: Vec<u8>,
}

impl Gateway {
    pub fn start(cluster: &Cluster, options: &[&str]) -> Self {
        Self::logging_to(Stdio::inherit(), cluster, options)
    }

    pub fn logging_to(log: Stdio, cluster: &Cluster, options: &[&str]) -> Self {
        let mut command = command(cluster.dir());
        command.args(["serve", "--listen", "127.0.0.1:0", "--json"]).args(options);
        command.stdout(Stdio::piped()).stderr(log);
        let (mut process, mut line) = (command.spawn().unwrap(), String::new());
        BufReader::new(process.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let said: Value = serde_json::from_str(&line).unwrap();
        let gateway = Self { url: said["url"].as_str().unwrap().to_owned(), process };
        gateway.await_text("/ready", "answering");
        gateway
    }

    /// The value of a metric, named without `inquest_gateway_`.
    pub fn metric(&self, name: &str) -> f64 {
        let (page, start) = (self.get("/metrics").text(), format!("inquest_gateway_{name} "));
        page.lines().find_map(|line| line.strip_prefix(&start)).unwrap().parse().unwrap()
    }

    /// A URL at which it is too far away to relay.
    pub fn far_away(&self) -> String {
        self.behind(|_, _| {
            std::thread::sleep(Duration::from_millis(10));
            true
        })
    }

    /// A URL at which all that it sends passes `edit`, with its place in the connection. False hangs up.
    pub fn behind(
        &self,
        edit: impl FnMut(usize, &mut [u8]) -> bool + Clone + Send + 'static,
    ) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let address = self.url.trim_start_matches("http://").to_owned();
        std::thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(server) = TcpStream::connect(&address) else { return };
                pass_on(&client, &server, |_, _| true);
                pass_on(&server, &client, edit.clone());
            }
        });
        url
    }

    pub fn get(&self, path: &str) -> Reply {
        self.get_with(path, "Host: localhost")
    }

    pub fn get_with(&self, path: &str, headers: &str) -> Reply {
        Reply::read(self.send(&format!("GET {path}"), headers, b""))
    }

    pub fn post(&self, path: &str, body: &[u8]) -> Reply {
        Reply::read(self.send(&format!("POST {path}"), "Host: localhost", body))
    }

    /// Leaves the reply unread.
    pub fn send(&self, line: &str, headers: &str, body: &[u8]) -> TcpStream {
        let mut stream = TcpStream::connect(self.url.trim_start_matches("http://")).unwrap();
        let framing = format!("Connection: close\r\nContent-Length: {}", body.len());
        let head = format!("{line} HTTP/1.1\r\n{headers}\r\n{framing}\r\n\r\n");
        stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
        stream
    }

    #[track_caller]
    pub fn await_text(&self, path: &str, wanted: &str) {
        eventually(|| match self.get(path).text() {
            text if text.contains(wanted) => Ok(()),
            text => Err(format!("{wanted} in {text}")),
        })
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl Reply {
    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap_or_else(|e| panic!("{e}: {}", self.text()))
    }

    /// The status and cause of a refusal, which must also say what to do.
    #[track_caller]
    pub fn refusal(&self) -> (u16, String) {
        let problem = self.json();
        assert!(problem["error"].is_string() && problem["fix"].is_string(), "{problem:.500}");
        (self.status, problem["cause"].as_str().unwrap().to_owned())
    }

    pub fn read(mut stream: TcpStream) -> Self {
        let mut bytes = Vec::new();
        stream.read_to_end(&mut bytes).unwrap();
        let end = bytes.windows(4).position(|four| four == b"\r\n\r\n").unwrap();
        let headers = String::from_utf8_lossy(&bytes[..end]).into_owned();
        Self { status: headers[9..12].parse().unwrap(), headers, body: bytes.split_off(end + 4) }
    }
}

fn pass_on(
    from: &TcpStream,
    to: &TcpStream,
    mut edit: impl FnMut(usize, &mut [u8]) -> bool + Send + 'static,
) {
    let [mut from, mut to] = [from, to].map(|it| it.try_clone().unwrap());
    to.set_nodelay(true).unwrap();
    std::thread::spawn(move || {
        let (mut buffer, mut place) = (vec![0; 1 << 20], 0);
        while let Ok(length @ 1..) = from.read(&mut buffer)
            && edit(place, &mut buffer[..length])
            && to.write_all(&buffer[..length]).is_ok()
        {
            place += length;
        }
        let _ = to.shutdown(Shutdown::Both);
    });
}

/// The URL of a false gateway, which gives `body` to the first request for a proof.
pub fn replaying(body: Vec<u8>) -> String {
    replaying_cut(body, &[])
}

/// The same, after cutting its first replies short at these lengths.
pub fn replaying_cut(body: Vec<u8>, cuts: &'static [usize]) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let head =
        format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", body.len());
    let reply = [head.as_bytes(), &body].concat();
    std::thread::spawn(move || {
        for &length in cuts.iter().chain([&reply.len()]) {
            let mut stream = next_request(&listener);
            stream.write_all(&reply[..length]).unwrap();
            let _ = stream.shutdown(Shutdown::Write);
            let _ = stream.read_to_end(&mut Vec::new());
        }
    });
    url
}

/// Hangs up on requests for leads, for parts and for the relay.
fn next_request(listener: &TcpListener) -> TcpStream {
    const LEADS: &[u8] = b"POST /api/leads";
    loop {
        let (mut stream, mut start) = (listener.accept().unwrap().0, [0; LEADS.len()]);
        if stream.read_exact(&mut start).is_ok()
            && ![LEADS, b"POST /api/parts", b"GET /api/relay "].contains(&&start[..])
        {
            return stream;
        }
    }
}
