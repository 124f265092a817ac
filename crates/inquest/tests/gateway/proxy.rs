//! A gateway behind a real nginx.

use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use crate::common::{Cluster, command, eventually};
use crate::http::Gateway;
use crate::{ROUTE, TOKEN, routed};

struct Nginx(Child);

impl Nginx {
    /// `server` is a block that listens on `LISTEN`. Gives the address that this stands for.
    fn start(cluster: &Cluster, server: &str) -> (Self, String) {
        let rosters = inquest_net::Dir::new(cluster.dir()).rosters().unwrap();
        // The cluster has this host to itself, and no node has so low a port.
        let address = format!("{}:9443", rosters.latest().nodes[0].host());
        let (server, folder) = (server.replace("LISTEN", &address), cluster.dir().display());
        let folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|name| format!("{name}_temp_path {folder}/nginx-{name};"))
            .concat();
        let ready = cluster.path("nginx.sock");
        let _ = std::fs::remove_file(&ready);
        let config = format!(
            "daemon off; master_process off; pid {folder}/nginx.pid; events {{}}\n\
             http {{ access_log off; {folders}\n{server}\nserver {{ listen unix:{ready}; }} }}"
        );
        let config = cluster.file("nginx.conf", config);
        let process = Command::new("/usr/sbin/nginx").args(["-e", "stderr", "-c", &config]).spawn();
        let nginx = Self(process.unwrap());
        eventually(|| UnixStream::connect(&ready).map_err(|error| error.to_string()));
        (nginx, address)
    }
}

impl Drop for Nginx {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
#[ignore = "needs nginx, which .ci/run installs"]
fn a_gateway_without_a_token_refuses_a_proxy_that_adds_no_header() {
    let (cluster, at) = routed();
    let gateway = Gateway::start(&cluster, &[]);
    let server =
        format!("server {{ listen LISTEN; location / {{ proxy_pass {}; }} }}", gateway.url);
    let (_nginx, address) = Nginx::start(&cluster, &server);
    let ask = |url: &str| cluster.run(&["get", "r-3", ROUTE, "--at", &at, "--gateway", url]);
    ask(&gateway.url).ok();
    let refused = ask(&format!("http://{address}")).exits(1);
    assert!(refused.stderr.contains("does not answer through a proxy"), "{refused}");
}

#[test]
#[ignore = "needs root, nginx and curl, as in .ci/run"]
fn a_proxy_of_the_same_user_that_looks_like_any_client_gets_nothing_for_a_stranger() {
    let (cluster, _) = routed();
    let gateway = Gateway::start(&cluster, &[]);
    let server = format!(
        "upstream kept {{ server {}; keepalive 1; }}
         server {{ listen LISTEN; location / {{ proxy_pass http://kept; proxy_http_version 1.1;
         proxy_set_header Connection ''; proxy_set_header Host localhost; }} }}",
        gateway.url.trim_start_matches("http://")
    );
    let (_nginx, address) = Nginx::start(&cluster, &server);
    let gets_an_answer = |user| {
        let mut curl = Command::new("curl");
        curl.args(["-qsS", "--noproxy", "*", &format!("http://{address}/api/tables")]);
        let reply = String::from_utf8(curl.uid(user).output().unwrap().stdout).unwrap();
        assert_ne!(reply.contains("key_columns"), reply.contains("through a proxy"), "{reply}");
        reply.contains("key_columns")
    };
    assert_eq!([0, 65_534, 0].map(gets_an_answer), [true, false, true]);
}

#[test]
#[ignore = "needs nginx, openssl and curl, which .ci/run installs"]
fn the_sample_proxy_carries_questions_and_large_uploads_and_an_old_tls_is_named() {
    let (cluster, at) = routed();
    let gateway = Gateway::start(&cluster, &["--token-file", &cluster.file("token", TOKEN)]);
    let host =
        inquest_net::Dir::new(cluster.dir()).rosters().unwrap().latest().nodes[0].host().to_owned();
    let [certificate, key] = ["tls.crt", "tls.key"].map(|name| cluster.path(name));
    let made = Command::new("openssl")
        .args("req -x509 -newkey ed25519 -nodes -subj /CN=test".split(' '))
        .args([
            "-addext",
            "basicConstraints=CA:FALSE",
            "-addext",
            &format!("subjectAltName=IP:{host}"),
        ])
        .args(["-out", &certificate, "-keyout", &key])
        .output();
    assert!(made.unwrap().status.success());
    let sample = include_str!("../../../../deploy/nginx.conf")
        .replace("listen 443", "listen LISTEN")
        .replace("/etc/inquest", &cluster.dir().display().to_string())
        .replace("http://127.0.0.1:7878", &gateway.url);
    let ask = |address: &str| {
        let url = format!("https://{address}");
        let mut command = command(cluster.dir());
        command.args(["why", "r-3", ROUTE, "--at", &at, "--json", "--gateway", &url]);
        command.env("INQUEST_TOKEN", TOKEN).env("SSL_CERT_FILE", &certificate).output().unwrap()
    };

    let (nginx, address) = Nginx::start(&cluster, &sample);
    let answer = ask(&address);
    assert!(answer.status.success(), "{answer:?}");
    let padded = cluster.file("answer.json", [answer.stdout, vec![b' '; 4 << 20]].concat());
    let exported = Command::new("curl")
        .args(["-sS", "--noproxy", "*", "--cacert", &certificate, "--oauth2-bearer", TOKEN])
        .args(["--data-binary", &format!("@{padded}")])
        .arg(format!("https://{address}/api/export?format=dot"))
        .output()
        .unwrap();
    assert!(exported.stdout.starts_with(b"digraph"), "{exported:?}");
    drop(nginx);

    let (_nginx, address) = Nginx::start(&cluster, &sample.replace("TLSv1.3", "TLSv1.2"));
    let complaint = String::from_utf8(ask(&address).stderr).unwrap();
    assert!(complaint.contains("must speak TLS 1.3"), "{complaint}");
}
