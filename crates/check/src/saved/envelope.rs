//! The fields that a file adds to the JSON of an answer or a fault. The last one covers the bytes
//! before it.

use std::borrow::Cow;
use std::ops::Deref;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use inquest_roster::{Amendment, Hash, Rosters, decode, encode};
use inquest_sealed::Cluster;
use inquest_sealed::answer::ANSWER_VERSION;
use memchr::{memchr_iter, memchr2, memmem};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{CHECKER, Rejected};

const HASHED_AS: &str = "saved file";
/// The last field is within this many bytes of the end.
const TAIL_BYTES: usize = 256;
/// How many groups of base64 digits one thread decodes at a time.
const PIECE: usize = 1 << 18;

/// A JSON object that has yet to be closed.
pub(super) struct Writer(String);

#[derive(Deserialize)]
pub(super) struct Envelope<'a> {
    /// The whole file.
    #[serde(skip)]
    pub json: &'a [u8],
    version: u32,
    #[serde(default)]
    pub checker: u32,
    rosters: Option<String>,
    #[serde(borrow)]
    pub proof: Option<Text<'a>>,
    pub signed_by: Option<String>,
    pub signature: Option<String>,
    pub evidence: Option<String>,
    pub checksum: Option<String>,
}

/// A string that is too long to copy without need.
#[derive(Deserialize)]
pub(super) struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl Writer {
    pub fn new(content: &impl Serialize, rosters: &Rosters) -> Self {
        let mut file = Self::by(CHECKER, content);
        file.pack("rosters", &rosters.amendments().collect::<Vec<_>>());
        file
    }

    fn by(checker: u32, content: &impl Serialize) -> Self {
        let mut json = serde_json::to_string(content).expect("our types always serialize");
        json.pop();
        Self(json + &format!(r#","checker":{checker}"#))
    }

    /// `value` must need no escapes.
    pub fn add(&mut self, name: &str, value: &str) {
        self.0.extend([&field(name), value, "\""]);
    }

    pub fn pack(&mut self, name: &str, value: &impl Serialize) {
        self.add(name, &BASE64.encode(encode(value)));
    }

    pub fn close(mut self, name: &str, value: impl FnOnce(Hash) -> String) -> String {
        self.add(name, &value(Hash::of(HASHED_AS, self.0.as_bytes())));
        self.0 + "}"
    }
}

impl<'a> Envelope<'a> {
    pub fn open(bytes: &'a [u8]) -> Result<Self, Rejected> {
        let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii();
        if json.is_empty() {
            return Err(Rejected::Empty);
        }
        match Self::from_tail(json).map_or_else(|| parse(json), Ok)? {
            file @ Self { version: ANSWER_VERSION, .. } => Ok(Self { json, ..file }),
            Self { version, .. } => Err(Rejected::Version(version)),
        }
    }

    /// For an answer in Inquest's own layout, so that its walk need not wait for a pass over the
    /// vertices. The rest of the file is parsed beside the walk.
    fn from_tail(json: &'a [u8]) -> Option<Self> {
        let start = format!(r#"{{"version":{ANSWER_VERSION}"#);
        let rest = json.strip_prefix(start.as_bytes()).filter(|rest| rest.starts_with(b","))?;
        let (tail, name) = (&rest[memmem::find(rest, br#","checker":"#)?..], field("proof"));
        let (before, proof) = tail.split_at(memmem::find(tail, name.as_bytes())?);
        let proof = &proof[name.len()..];
        let (proof, after) = proof.split_at(memchr2(b'"', b'\\', proof)?);
        let small = [start.as_bytes(), before, after.strip_prefix(b"\"")?].concat();
        let proof = Some(Text(str::from_utf8(proof).ok()?.into()));
        let Envelope {
            version, checker, rosters, signed_by, signature, evidence, checksum, ..
        } = parse(&small).ok()?;
        Some(Self {
            json,
            version,
            checker,
            rosters,
            proof,
            signed_by,
            signature,
            evidence,
            checksum,
        })
    }

    /// `trusted`, with the file's later roster versions if the root key signed them.
    pub fn amend(&self, trusted: &Cluster) -> Result<Cluster, Rejected> {
        let amendments: Vec<Amendment> = self.rosters.as_deref().map_or(Ok(Vec::new()), unpack)?;
        let rosters = trusted.rosters().amended(&amendments)?;
        Ok(if rosters.supersedes(trusted.rosters()) {
            Cluster::new(rosters)?
        } else {
            trusted.clone()
        })
    }

    /// Whether `name` is the last field, and the hash of all before it `passes`. A tool may have
    /// indented the file or sorted its keys; `T` is what it holds.
    pub fn is_closed_by<T>(&self, name: &str, passes: impl Fn(Hash) -> bool) -> bool
    where
        T: Serialize + DeserializeOwned,
    {
        let is_closed = |json: &[u8]| {
            before_last(json, name).is_some_and(|body| passes(Hash::of(HASHED_AS, body)))
        };
        // A tree of values takes thirty times its text, so padding is refused before one is built.
        let commas = |json: &[u8]| memchr_iter(b',', json).count();
        let is_same = |json: &[u8]| {
            commas(self.json) <= commas(json) && parse::<Value>(json).ok() == parse(self.json).ok()
        };
        let rewritten = || parse::<T>(self.json).map(|content| self.rewrite(&content));
        is_closed(self.json)
            || rewritten().is_ok_and(|json| is_closed(json.as_bytes()) && is_same(json.as_bytes()))
    }

    /// The file as this version would lay it out.
    fn rewrite(&self, content: &impl Serialize) -> String {
        let mut file = Writer::by(self.checker, content);
        for (name, value) in [
            ("rosters", self.rosters.as_deref()),
            ("proof", self.proof.as_deref()),
            ("signed_by", self.signed_by.as_deref()),
            ("signature", self.signature.as_deref()),
            ("evidence", self.evidence.as_deref()),
            ("checksum", self.checksum.as_deref()),
        ] {
            value.into_iter().for_each(|value| file.add(name, value));
        }
        file.0 + "}"
    }
}

impl Deref for Text<'_> {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

pub(super) fn parse<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Rejected> {
    let rejected =
        |e: serde_json::Error| if e.is_eof() { Rejected::Cut } else { Rejected::Syntax(e) };
    serde_json::from_slice(bytes).map_err(rejected)
}

pub(super) fn unpack<T: DeserializeOwned>(text: &str) -> Result<T, Rejected> {
    let mut bytes = vec![0; text.len().div_ceil(4) * 3];
    let pieces = text.as_bytes().par_chunks(4 * PIECE).zip(bytes.par_chunks_mut(3 * PIECE));
    let length: Option<usize> = pieces.map(|(text, out)| BASE64.decode_slice(text, out).ok()).sum();
    length.and_then(|length| decode(&bytes[..length]).ok()).ok_or(Rejected::DamagedProof)
}

/// What comes before the value of a text field.
fn field(name: &str) -> String {
    format!(r#","{name}":""#)
}

/// All that comes before the field `name`, if that has only hex digits and ends the object.
fn before_last<'a>(json: &'a [u8], name: &str) -> Option<&'a [u8]> {
    let open = json.strip_suffix(b"\"}")?;
    let digits = open.iter().rev().take(TAIL_BYTES).take_while(|byte| byte.is_ascii_hexdigit());
    open[..open.len() - digits.count()].strip_suffix(field(name).as_bytes())
}
