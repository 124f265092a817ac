//! The same against a real server, under the policies that `roster archive-policy` prints.

use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};

use crate::common::{self, eventually};
use crate::{Fleet, NODES};

const BUCKET: &str = "history";

/// SeaweedFS, on loopback only.
struct Server {
    process: Child,
    port: u16,
}

impl Server {
    /// Each node's key is its name, and its secret too.
    fn start(fleet: &Fleet) -> Self {
        let identity = |name: &str| json!({"name": name, "credentials": [{"accessKey": name, "secretKey": name}]});
        let (mut identities, mut policies) = (vec![identity("admin")], Vec::<Value>::new());
        identities[0]["actions"] = json!(["Admin", "Read", "Write", "List"]);
        for node in NODES {
            let mut policy = fleet.cluster.ask(&["roster", "archive-policy", node]).ok().json();
            // It lacks the condition that forbids overwriting, so the bucket's versions have to do.
            let absent = policy["Statement"][2]["Condition"]["Null"].as_object_mut().unwrap();
            absent.remove("s3:if-none-match").unwrap();
            policies.push(json!({"name": node, "document": policy}));
            identities.push(identity(node));
            identities.last_mut().unwrap()["policyNames"] = json!([node]);
        }
        let tokens = json!({"tokenDuration": "1h", "maxSessionLength": "1h", "issuer": "test", "signingKey": "A".repeat(44)});
        let access =
            json!({"sts": tokens, "policy": {"defaultEffect": "Deny"}, "policies": policies});
        let access = fleet.cluster.file("iam.json", access.to_string());
        let config = fleet.cluster.file("s3.json", json!({"identities": identities}).to_string());
        let data = fleet.cluster.path("weed");
        std::fs::create_dir(&data).unwrap();

        let free = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = free.map(|it| it.local_addr().unwrap().port());
        let flags = ["s3", "master", "volume", "filer"]
            .map(|it| [format!("-{it}.port"), format!("-{it}.port.grpc")]);
        let mut weed = Command::new("weed");
        weed.args([
            "server",
            "-s3",
            "-ip=127.0.0.1",
            "-master.telemetry=false",
            "-s3.port.iceberg=0",
        ])
        .args(["-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0"])
        .args([
            format!("-dir={data}"),
            format!("-s3.config={config}"),
            format!("-s3.iam.config={access}"),
        ])
        .args(["s3", "filer"].map(|it| format!("-{it}.localSocket={data}/{it}")))
        .args(flags.as_flattened().iter().zip(ports).map(|(flag, port)| format!("{flag}={port}")));
        let log = std::fs::File::create(fleet.cluster.path("logs/weed")).unwrap();
        let process = weed
            .current_dir(&data)
            .env("TMPDIR", &data)
            .stdout(Stdio::null())
            .stderr(log)
            .spawn()
            .expect("SeaweedFS");
        let server = Self { process, port: ports[0] };
        eventually(|| TcpStream::connect(("127.0.0.1", server.port)).map_err(|it| it.to_string()));
        let versioning =
            "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        let lock = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>\
            <Mode>COMPLIANCE</Mode><Days>38</Days></DefaultRetention></Rule></ObjectLockConfiguration>";
        for (path, body) in [("", ""), ("?versioning=", versioning), ("?object-lock=", lock)] {
            eventually(|| {
                let (code, text) = server.request("admin", "PUT", path, &["--data-binary", body]);
                (code == 200).then_some(()).ok_or(text)
            });
        }
        server
    }

    /// The status and the body of a request to the bucket.
    fn request(&self, key: &str, method: &str, path: &str, more: &[&str]) -> (u16, String) {
        let mut curl = Command::new("curl");
        curl.args([
            "--silent",
            "--noproxy",
            "*",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--request",
            method,
        ])
        .args(["--user", &format!("{key}:{key}"), "--write-out", "%{http_code}"])
        .args([
            "--header",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            "--header",
            "content-type: text/plain",
        ])
        .arg(format!("http://127.0.0.1:{}/{BUCKET}{path}", self.port));
        let text = String::from_utf8_lossy(&curl.args(more).output().unwrap().stdout).into_owned();
        (text[text.len() - 3..].parse().unwrap(), text)
    }

    fn start_node(&self, fleet: &Fleet, node: &str) {
        let mut start = common::command(fleet.cluster.dir());
        start.env("AWS_ENDPOINT_URL_S3", format!("http://127.0.0.1:{}", self.port));
        start.env_remove("AWS_SESSION_TOKEN").env("AWS_REGION", "us-east-1");
        start.env("AWS_ACCESS_KEY_ID", node).env("AWS_SECRET_ACCESS_KEY", node);
        assert!(start.args(["lab", "start", node]).output().unwrap().status.success());
    }

    fn signal(&self, signal: rustix::process::Signal) {
        rustix::process::kill_process(rustix::process::Pid::from_child(&self.process), signal)
            .unwrap();
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
#[ignore = "needs SeaweedFS and curl"]
fn seaweedfs_keeps_the_history_of_nodes_that_can_erase_none_of_it() {
    let fleet = Fleet::with_past(1);
    let cluster = &fleet.cluster;
    std::fs::create_dir_all(cluster.path("logs")).unwrap();
    cluster.run(&["roster", "archive", &format!("s3://{BUCKET}/site"), "--hot", "1d"]).ok();
    let server = Server::start(&fleet);
    let start_all = || {
        let (server, fleet) = (&server, &fleet);
        std::thread::scope(|scope| {
            NODES.iter().for_each(|node| drop(scope.spawn(move || server.start_node(fleet, node))))
        });
    };
    start_all();
    let before = fleet.digests();
    cluster.run(&["roster", "archive", &format!("s3://{BUCKET}/site"), "--hot", "5s"]).ok();
    fleet.await_archived(0);

    let (_, listing) = server.request("admin", "GET", "?list-type=2", &[]);
    let keys = listing.split("<Key>").skip(1).map(|it| it.split_once('<').unwrap().0);
    let own = keys.into_iter().find(|it| it.contains("/r-0/blocks/")).expect(&listing);
    let (uploader, own) = (own.rsplit('/').nth(1).unwrap(), format!("/{own}"));
    let (junk, others) = (["--data-binary", "junk"], own.replace("/r-0/blocks/", "/r-9/blocks/"));
    assert_eq!(server.request(uploader, "GET", &own, &[]).0, 200);
    assert_eq!(server.request(uploader, "DELETE", &own, &[]).0, 403);
    assert_eq!(server.request(uploader, "GET", &others, &[]).0, 403);
    assert_eq!(server.request(uploader, "PUT", &others, &junk).0, 403);
    // The keepers go on reading the version that they have checked.
    assert_eq!(server.request(uploader, "PUT", &own, &junk).0, 200);

    // An empty catalog of a later file is no failure of the store.
    let later = own.replace("/blocks/00000000/", "/catalogs/00000001/");
    assert_eq!(server.request(uploader, "PUT", &later, &["--data-binary", ""]).0, 200);

    // While it hangs, old questions have a gap, and all else goes on.
    cluster.run(&["lab", "down"]).ok();
    server.signal(rustix::process::Signal::STOP);
    start_all();
    fleet.await_health();
    assert!(!fleet.ask(0).exits(3).answer().complete && cluster.faults().is_empty());
    cluster.run(&["get", "r-3", "originate(_)"]).ok();
    server.signal(rustix::process::Signal::CONT);
    assert_eq!(fleet.digests(), before);

    // Without any disk of that log, the other keepers' catalogs still lead to the version that they checked.
    let keepers = [cluster.witnesses("r-0"), vec!["r-0".into()]].concat();
    cluster.run(&["lab", "down"]).ok();
    for node in keepers {
        std::fs::remove_dir_all(cluster.data_path(&node).join("logs/0")).unwrap();
    }
    std::thread::scope(|scope| {
        // It waits for the command below.
        scope.spawn(start_all);
        eventually(|| cluster.run(&["accept-loss", "r-0", "--why", "a fire"]).tried());
    });
    assert_eq!(fleet.digests(), before);
}
