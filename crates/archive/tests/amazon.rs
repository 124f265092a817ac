//! The client for S3, against replies on loopback that follow Amazon's reference.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;

use inquest_archive::{Found, Listing, Objects, Place};

/// `reply` is given the head of each request, and gives a status and a body.
fn bucket(reply: impl Fn(&str) -> (u16, String) + Send + 'static) -> Arc<dyn Objects> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map(|it| BufReader::new(it.unwrap())) {
            let lines = stream.by_ref().lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
            let length = head.iter().find_map(|it| it.strip_prefix("content-length: "));
            stream.read_exact(&mut vec![0; length.map_or(0, |it| it.parse().unwrap())]).unwrap();
            let (status, body) = reply(&head.join("\n"));
            let headers = format!("connection: close\r\netag: 0\r\ncontent-length: {}", body.len());
            write!(stream.get_mut(), "HTTP/1.1 {status} -\r\n{headers}\r\n\r\n{body}").unwrap();
        }
    });
    let variable = |name: &str| match name {
        "AWS_ENDPOINT_URL_S3" => Some(endpoint.clone()),
        "AWS_ACCESS_KEY_ID" | "AWS_SECRET_ACCESS_KEY" => Some("dummy".into()),
        _ => None,
    };
    "s3://history/site".parse::<Place>().unwrap().open(&variable).unwrap()
}

fn refusal(status: u16, code: &str) -> (u16, String) {
    (status, format!("<Error><Code>{code}</Code><Token-0>secret</Token-0></Error>"))
}

fn page(keys: &[&str], next: Option<&str>) -> (u16, String) {
    let rest = "<Size>0</Size><LastModified>2020-01-01T00:00:00Z</LastModified>";
    let keys = keys.iter().map(|it| format!("<Contents><Key>site/a/{it}</Key>{rest}</Contents>"));
    let token = next.map(|it| format!("<NextContinuationToken>{it}</NextContinuationToken>"));
    let entries = String::from_iter(token.into_iter().chain(keys));
    let is_cut = format!("<IsTruncated>{}</IsTruncated>", next.is_some());
    (200, format!("<ListBucketResult>{is_cut}{entries}</ListBucketResult>"))
}

#[test]
fn a_bucket_with_object_lock_takes_each_put() {
    let objects = bucket(|head| match head.contains("\nx-amz-checksum-sha256: ") {
        true => (200, String::new()),
        false => refusal(400, "InvalidRequest"),
    });
    objects.create("a", "content".into()).unwrap();
    objects.replace("a", "content".into()).unwrap();
}

#[test]
fn only_the_store_s_word_about_the_object_is_an_absence() {
    let (absent, withheld, failure) = (Some(true), Some(false), None);
    for (status, code, meaning) in [
        (404, "NoSuchKey", absent),
        (404, "NoSuchVersion", absent),
        (416, "InvalidRange", absent),
        (400, "InvalidArgument", absent),
        (403, "InvalidObjectState", withheld),
        (403, "AccessDenied", withheld),
        (400, "InvalidRequest", withheld),
        (400, "KMS.DisabledException", withheld),
        (400, "ExpiredToken", failure),
        (403, "InvalidAccessKeyId", failure),
        (403, "RequestTimeTooSkewed", failure),
        (404, "NoSuchBucket", failure),
        (404, "", failure),
        (301, "PermanentRedirect", failure),
    ] {
        let found = bucket(move |_| refusal(status, code)).read("a", &Some("7".into()), 0..9);
        assert!(!format!("{found:?}").contains("secret"), "{found:?}");
        assert_eq!(found.ok().map(|it| it == Found::Absent), meaning, "{code}");
    }
}

#[test]
fn a_listing_passes_over_odd_names_and_empty_pages() {
    let objects =
        bucket(|head| match head.split_once("continuation-token=").map(|it| &it.1[..1]) {
            None => page(&["b", "c//d", "../e", "f&#x1;", "g\t", "./h"], Some("1")),
            Some("1") => page(&[], Some("2")),
            Some(_) => page(&["i/j"], None),
        });
    let names = vec!["b".to_owned(), "i/j".to_owned()];
    assert_eq!(objects.list("a", 1_000).unwrap(), Listing { names, is_cut: false });
    assert!(bucket(|_| page(&["b//c"], Some("1"))).list("a", 1_000).unwrap().is_cut);
}

#[test]
fn no_broken_listing_passes_for_an_empty_one() {
    let unending = page(&[], None).1.replace("false", "true");
    for body in ["<html>Try later</html>".into(), String::new(), unending] {
        assert!(bucket(move |_| (200, body.clone())).list("a", 1_000).is_err());
    }
}
