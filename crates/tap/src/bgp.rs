//! Decodes BGP messages, as far as IPv4 and IPv6 unicast go.
//!
//! `bgpkit-parser` reads all but capabilities and the lists of prefixes. It gives up on a capability
//! that names a family which it does not know, has one ADD-PATH setting for all families, and takes
//! a list that starts with the default route for one with path identifiers.

use std::collections::BTreeSet;
use std::net::IpAddr;

use bgpkit_parser::models::{self, AsnLength, AttributeValue, BgpError};
use bgpkit_parser::parser::bgp::attributes::parse_attributes;
use bgpkit_parser::parser::bgp::messages::{
    parse_bgp_notification_message, parse_bgp_route_refresh_message,
};
use bytes::Bytes;
use inquest_rules::{Community, IpNet, MAX_WORDS};

use crate::sighting::{Attributes, Destination, Family};

pub const MARKER: [u8; 16] = [0xff; 16];
pub const HEADER_BYTES: usize = 19;
pub const OPEN: u8 = 1;
pub const KEEPALIVE: u8 = 4;
const UPDATE: u8 = 2;
const NOTIFICATION: u8 = 3;
pub const ROUTE_REFRESH: u8 = 5;

const CEASE: u8 = 6;
const HARD_RESET: u8 = 9;

const MULTIPROTOCOL: u8 = 1;
const EXTENDED_NEXT_HOP: u8 = 5;
const EXTENDED_MESSAGE: u8 = 6;
const GRACEFUL_RESTART: u8 = 64;
const LONG_ASN: u8 = 65;
const ADD_PATH: u8 = 69;
const ENHANCED_REFRESH: u8 = 70;
const LONG_LIVED: u8 = 71;

const ORIGIN: u8 = 1;
const AS_PATH: u8 = 2;
const NEXT_HOP: u8 = 3;
const MED: u8 = 4;
const LOCAL_PREF: u8 = 5;
const COMMUNITIES: u8 = 8;
const MP_REACH: u8 = 14;
const MP_UNREACH: u8 = 15;
const EXTENDED_COMMUNITIES: u8 = 16;
const AS4_PATH: u8 = 17;
const LARGE_COMMUNITIES: u8 = 32;
const KEPT: [u8; 7] =
    [AS_PATH, NEXT_HOP, MED, LOCAL_PREF, COMMUNITIES, AS4_PATH, LARGE_COMMUNITIES];
const EXTENDED_LENGTH: u8 = 0x10;
/// BIRD keeps a quarter of a plain message free for prefixes, and a reflector adds attributes.
const MAX_PLAIN_ATTRIBUTE_BYTES: usize = 3_000;

#[derive(Debug, PartialEq)]
pub enum Message {
    Open(Open),
    Update(Update),
    /// In words.
    Notification(String),
    Keepalive,
    /// Asks the other end for its table.
    Refresh(Family),
    /// RFC 7313.
    StartOfTable(Family),
    EndOfTable(Family),
    Other,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Open {
    pub asn: u32,
    /// With 0, it sends no KEEPALIVEs.
    pub hold_s: u16,
    pub has_long_asns: bool,
    /// Whether it ends its first table with an End-of-RIB marker.
    pub marks_end: bool,
    /// Whether it puts markers around a table that it is asked for (RFC 7313).
    pub marks_refresh: bool,
    /// Whether its IPv4 routes may have IPv6 next hops (RFC 8950).
    pub mixes_families: bool,
    /// Whether its messages may have over 4,096 bytes (RFC 8654).
    pub has_long_messages: bool,
    /// Whether it knows long-lived graceful restart (RFC 9494), and whether it asks its peer to
    /// keep its routes in that way.
    pub knows_stale_routes: bool,
    pub is_long_lived: bool,
    pub families: BTreeSet<Family>,
    pub sends_ids: BTreeSet<Family>,
    pub takes_ids: BTreeSet<Family>,
}

#[derive(Debug, Default, PartialEq)]
pub struct Update {
    pub withdrawn: Vec<Destination>,
    pub announced: Vec<(Vec<Destination>, Attributes)>,
    pub end_of_rib: Option<Family>,
    /// Whether a path or a set of communities was too long to keep whole.
    pub is_shortened: bool,
    /// The numbers in the path that are those of a confederation's members.
    pub members: Vec<u32>,
    /// Whether a daemon may need an extended message to pass its attributes on.
    pub is_long: bool,
    /// Whether its announcements count as withdrawals, since an attribute is malformed (RFC 7606).
    pub is_malformed: bool,
}

impl Update {
    /// Those of which it announces a route.
    pub fn families(&self) -> impl Iterator<Item = Family> + Clone {
        let prefixes = || self.announced.iter().filter_map(|(list, _)| list.first());
        Family::ALL.into_iter().filter(move |it| prefixes().any(|first| it.has(&first.0)))
    }
}

/// How one direction of a session is encoded. It has to be guessed if the OPENs were not seen.
#[derive(Clone, Debug)]
pub struct Encoding {
    has_long_asns: bool,
    with_ids: BTreeSet<Family>,
}

impl Encoding {
    pub fn between(sender: &Open, receiver: &Open) -> Self {
        let has_long_asns = sender.has_long_asns && receiver.has_long_asns;
        Self { has_long_asns, with_ids: &sender.sends_ids & &receiver.takes_ids }
    }
}

pub fn encode(kind: u8, body: &[u8]) -> Vec<u8> {
    [&MARKER[..], &((HEADER_BYTES + body.len()) as u16).to_be_bytes(), &[kind], body].concat()
}

/// The UPDATE that says that a family's first table is whole (RFC 4724).
pub fn end_of_rib(family: Family) -> Vec<u8> {
    match family {
        Family::V4 => encode(UPDATE, &[0, 0, 0, 0]),
        Family::V6 => encode(UPDATE, &[0, 0, 0, 6, 0x80, MP_UNREACH, 3, 0, 2, 1]),
    }
}

/// Asks for a family's table.
pub fn refresh(family: Family) -> Vec<u8> {
    encode(ROUTE_REFRESH, &[0, if family == Family::V4 { 1 } else { 2 }, 0, 1])
}

/// None if it is malformed.
pub fn decode(kind: u8, mut body: Bytes, encoding: Option<&Encoding>) -> Option<Message> {
    Some(match kind {
        OPEN => Message::Open(open(&body)?),
        UPDATE => Message::Update(update(&body, encoding)?),
        NOTIFICATION => Message::Notification(notification(body)),
        KEEPALIVE => Message::Keepalive,
        ROUTE_REFRESH => {
            let refresh = parse_bgp_route_refresh_message(&mut body).ok()?;
            match (refresh.subtype, Family::of(refresh.afi, refresh.safi)) {
                (0, Some(family)) => Message::Refresh(family),
                (1, Some(family)) => Message::StartOfTable(family),
                (2, Some(family)) => Message::EndOfTable(family),
                _ => Message::Other,
            }
        }
        _ => Message::Other,
    })
}

fn open(mut rest: &[u8]) -> Option<Open> {
    const CAPABILITIES: u8 = 2;
    let [_version, high, low, hold @ .., _, _, _, _] = take::<9>(&mut rest)?;
    let (asn, hold_s) = (u16::from_be_bytes([high, low]).into(), u16::from_be_bytes(hold));
    let mut open = Open { asn, hold_s, ..Open::default() };
    // RFC 9072.
    let is_extended = matches!(rest, [1..=255, 255, ..]) && take::<2>(&mut rest).is_some();
    let (mut parameters, mut is_multiprotocol) = (sized(&mut rest, is_extended)?, false);
    while let Some([kind]) = take(&mut parameters) {
        let mut capabilities = sized(&mut parameters, is_extended)?;
        while let Some([code]) = take(&mut capabilities).filter(|_| kind == CAPABILITIES) {
            is_multiprotocol |= code == MULTIPROTOCOL;
            open.marks_end |= code == GRACEFUL_RESTART;
            open.has_long_messages |= code == EXTENDED_MESSAGE;
            open.marks_refresh |= code == ENHANCED_REFRESH;
            let value = sized(&mut capabilities, false)?;
            if code == LONG_LIVED {
                open.knows_stale_routes = true;
                open.is_long_lived |= value.as_chunks::<7>().0.iter().any(|it| it[4..] != [0; 3]);
            }
            open.mixes_families |=
                code == EXTENDED_NEXT_HOP && value.as_chunks().0.contains(&[0, 1, 0, 1, 0, 2]);
            for &entry in value.as_chunks().0 {
                let [high, low, third, last] = entry;
                let family = |safi| Family::of(u16::from_be_bytes([high, low]), safi);
                match code {
                    MULTIPROTOCOL => open.families.extend(family(last)),
                    LONG_ASN => (open.asn, open.has_long_asns) = (u32::from_be_bytes(entry), true),
                    ADD_PATH => {
                        open.takes_ids.extend(family(third).filter(|_| matches!(last, 1 | 3)));
                        open.sends_ids.extend(family(third).filter(|_| matches!(last, 2 | 3)));
                    }
                    _ => {}
                }
            }
        }
    }
    open.families.extend((!is_multiprotocol).then_some(Family::V4));
    Some(open)
}

/// A hard reset has the real reason inside it (RFC 8538). GoBGP's may have just a length and words,
/// whose first letter is no subcode.
fn notification(body: Bytes) -> String {
    match body[..] {
        [CEASE, HARD_RESET, 1..=9, ..b' ', ..] => {
            format!("{} (hard reset)", reason(body.slice(2..)))
        }
        _ => reason(body),
    }
}

/// Whether a session that ended for this reason had passed its limit of prefixes.
pub fn is_prefix_limit(reason: &str) -> bool {
    reason.starts_with("NOTIFICATION 6/1,")
}

/// Whether it ended since the peer could not be reached: by its hold timer, or by BFD.
pub fn is_timeout(reason: &str) -> bool {
    reason.starts_with("NOTIFICATION 4/") || reason.starts_with("NOTIFICATION 6/10,")
}

fn reason(body: Bytes) -> String {
    let Ok(message) = parse_bgp_notification_message(body) else { return "NOTIFICATION".into() };
    let (code, subcode) = message.error.get_codes();
    let name = match message.error {
        BgpError::CeaseNotification(cease) => format!("{cease:?}").to_lowercase().replace('_', " "),
        BgpError::HoldTimerExpired(_) => "hold timer expired".into(),
        BgpError::OpenError(_) => "bad OPEN".into(),
        BgpError::UpdateError(_) => "bad UPDATE".into(),
        _ => "protocol error".into(),
    };
    // RFC 9003: the operator's own words.
    let is_bare = subcode == HARD_RESET && matches!(message.data[..], [_, 0x20..=0xff, ..]);
    let words = message.data.get(1..).filter(|words| {
        code == CEASE && (matches!(subcode, 2 | 4) || is_bare) && !words.is_empty()
    });
    let words =
        words.map(|words| format!(": {}", String::from_utf8_lossy(&words[..words.len().min(255)])));
    format!("NOTIFICATION {code}/{subcode}, {name}{}", words.unwrap_or_default())
}

fn update(mut rest: &[u8], encoding: Option<&Encoding>) -> Option<Update> {
    let (withdrawn, mut attributes) = (sized(&mut rest, true)?, sized(&mut rest, true)?);
    let list = |bytes, family| {
        destinations(bytes, family, encoding.map(|it| it.with_ids.contains(&family)))
    };
    let is_empty = withdrawn.is_empty() && attributes.is_empty() && rest.is_empty();
    let mut update = Update { withdrawn: list(withdrawn, Family::V4)?, ..Update::default() };
    update.end_of_rib = is_empty.then_some(Family::V4);
    let (mut kept, mut reached) = (Vec::new(), vec![(list(rest, Family::V4)?, None)]);
    let mut lacking =
        Vec::from_iter([ORIGIN].into_iter().chain((!rest.is_empty()).then_some(NEXT_HOP)));
    let (mut is_seen, mut passed_on) = ([false; 256], 0);
    while !attributes.is_empty() {
        let whole = attributes;
        let [flags, kind] = take(&mut attributes)?;
        let mut value = sized(&mut attributes, flags & EXTENDED_LENGTH != 0)?;
        // A receiver discards these (RFC 7606, 3g, and RFC 6793, 4.1).
        let is_needless = kind == AS4_PATH && encoding.is_some_and(|it| it.has_long_asns);
        if std::mem::replace(&mut is_seen[usize::from(kind)], true) || is_needless {
            continue;
        }
        lacking.retain(|&needed| needed != kind);
        update.is_malformed |= !is_sound(flags, kind, value);
        passed_on += if kind == MP_REACH || kind == MP_UNREACH { 0 } else { value.len() + 4 };
        if KEPT.contains(&kind) {
            kept.extend(&whole[..whole.len() - attributes.len()]);
        } else if kind == MP_REACH || kind == MP_UNREACH {
            let [high, low, safi] = take(&mut value)?;
            let Some(family) = Family::of(u16::from_be_bytes([high, low]), safi) else { continue };
            if kind == MP_UNREACH {
                update.end_of_rib = value.is_empty().then_some(family);
                update.withdrawn.extend(list(value, family)?);
            } else {
                let next_hop = next_hop(sized(&mut value, false)?)?;
                reached.push((list(value.get(1..)?, family)?, Some(next_hop)));
            }
        }
    }
    reached.retain(|(destinations, _)| !destinations.is_empty());
    update.is_malformed |= !reached.is_empty() && !lacking.is_empty();
    if update.is_malformed {
        update.withdrawn.extend(reached.into_iter().flat_map(|(destinations, _)| destinations));
    } else if !reached.is_empty() {
        let read = |length| path_attributes(Bytes::copy_from_slice(&kept), &length);
        let (mut shared, members) = match encoding.map(|it| it.has_long_asns) {
            Some(false) => read(AsnLength::Bits16),
            Some(true) => read(AsnLength::Bits32),
            None => read(AsnLength::Bits32).or_else(|| read(AsnLength::Bits16)),
        }?;
        (update.is_shortened, update.members) = (shorten(&mut shared), members);
        update.is_long = passed_on > MAX_PLAIN_ATTRIBUTE_BYTES;
        update.announced.extend(reached.into_iter().map(|(destinations, next_hop)| {
            (
                destinations,
                Attributes { next_hop: next_hop.unwrap_or(shared.next_hop), ..shared.clone() },
            )
        }));
    }
    Some(update)
}

/// False for the faults of an attribute that have every receiver take its routes as withdrawn.
fn is_sound(flags: u8, kind: u8, value: &[u8]) -> bool {
    const OPTIONAL: u8 = 0x80;
    const TRANSITIVE: u8 = 0x40;
    let is_list_of = |bytes| !value.is_empty() && value.len().is_multiple_of(bytes);
    let (class, fits) = match kind {
        ORIGIN => (TRANSITIVE, matches!(value, [0..=2])),
        AS_PATH => (TRANSITIVE, true),
        NEXT_HOP => (TRANSITIVE, value.len() == 4),
        MED => (OPTIONAL, value.len() == 4),
        COMMUNITIES => (OPTIONAL | TRANSITIVE, is_list_of(4)),
        EXTENDED_COMMUNITIES => (OPTIONAL | TRANSITIVE, is_list_of(8)),
        LARGE_COMMUNITIES => (OPTIONAL | TRANSITIVE, is_list_of(12)),
        _ => return true,
    };
    fits && flags & (OPTIONAL | TRANSITIVE) == class
}

/// A set counts as its members in order, and a confederation's members count as any other AS. Also returns those.
fn path_attributes(bytes: Bytes, length: &AsnLength) -> Option<(Attributes, Vec<u32>)> {
    use models::AsPathSegment::{AsSet, ConfedSequence, ConfedSet};
    let mut members = Vec::new();
    let parsed = parse_attributes(bytes, length, false, None, None, None).ok()?;
    let mut kept = Attributes {
        local_pref: parsed.local_preference().unwrap_or(0),
        med: parsed.multi_exit_discriminator().unwrap_or(0),
        ..Attributes::default()
    };
    kept.next_hop = parsed.next_hop().unwrap_or(kept.next_hop);
    for segment in parsed.as_path().and(parsed.effective_as_path())?.iter_segments() {
        let start = kept.path.len();
        kept.path.extend(segment.iter().map(|&asn| u32::from(asn)));
        if matches!(segment, AsSet(_) | ConfedSet(_)) {
            kept.path[start..].sort_unstable();
        }
        if matches!(segment, ConfedSequence(_) | ConfedSet(_)) {
            members.extend(&kept.path[start..]);
        }
    }
    for attribute in parsed.iter() {
        match attribute {
            AttributeValue::Communities(all) => kept.communities.extend(all.iter().map(|it| {
                Community::Standard(match *it {
                    models::Community::NoExport => 0xffff_ff01,
                    models::Community::NoAdvertise => 0xffff_ff02,
                    models::Community::NoExportSubConfed => 0xffff_ff03,
                    models::Community::Custom(asn, value) => {
                        u32::from(asn) << 16 | u32::from(value)
                    }
                })
            })),
            AttributeValue::LargeCommunities(all) => {
                kept.communities.extend(all.iter().map(|it| {
                    Community::Large([it.global_admin, it.local_data[0], it.local_data[1]])
                }))
            }
            _ => {}
        }
    }
    Some((kept, members))
}

/// Cuts what no column holds. A long path loses its prepends first, and keeps its origin.
fn shorten(Attributes { path, communities, .. }: &mut Attributes) -> bool {
    /// A reserved value, so that the tuple shows the cut where no note is read.
    const CUT_MARK: Community = Community::Standard(u32::MAX);
    let is_path_cut = path.len() > MAX_WORDS;
    if is_path_cut {
        path.dedup();
        path.drain((MAX_WORDS - 1).min(path.len() - 1)..path.len() - 1);
    }
    let words = |it: &BTreeSet<Community>| it.iter().map(|it| it.words().len()).sum::<usize>();
    let is_cut = is_path_cut || words(communities) >= MAX_WORDS;
    if is_cut {
        let mut words = 1 + CUT_MARK.words().len();
        communities.retain(|community| {
            words += community.words().len();
            words <= MAX_WORDS
        });
        communities.insert(CUT_MARK);
    }
    is_cut
}

/// Identifiers are small numbers. So read without them, a list that has them begins with the default
/// route, and is full of very short prefixes.
fn destinations(
    mut rest: &[u8],
    family: Family,
    has_ids: Option<bool>,
) -> Option<Vec<Destination>> {
    let Some(has_ids) = has_ids else {
        let mut readings =
            [false, true].into_iter().filter_map(|it| destinations(rest, family, Some(it)));
        if rest.first() != Some(&0) {
            return readings.next();
        }
        return readings.min_by_key(|list| {
            let has_default = list.iter().any(|it| it.0.prefix_len() == 0);
            list.iter().filter(|it| it.0.prefix_len() < 8).count() - usize::from(has_default)
        });
    };
    let mut list = Vec::new();
    while !rest.is_empty() {
        let id = if has_ids { u32::from_be_bytes(take(&mut rest)?) } else { 0 };
        let ([bits], mut octets) = (take(&mut rest)?, [0; 16]);
        let length = usize::from(bits.div_ceil(8));
        octets.get_mut(..length)?.copy_from_slice(rest.split_off(..length)?);
        let address = match family {
            Family::V4 => IpAddr::from(*octets.first_chunk::<4>()?),
            Family::V6 => IpAddr::from(octets),
        };
        list.push((IpNet::new(address, bits).ok()?.trunc(), id));
    }
    Some(list)
}

/// Of a global and a link-local address, the first, unless that is `::`.
fn next_hop(bytes: &[u8]) -> Option<IpAddr> {
    match bytes.len() {
        4 => bytes.first_chunk::<4>().copied().map(IpAddr::from),
        32 if bytes[..16] == [0; 16] => next_hop(&bytes[16..]),
        _ => bytes.first_chunk::<16>().copied().map(IpAddr::from),
    }
}

fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}

fn sized<'a>(rest: &mut &'a [u8], has_two_bytes: bool) -> Option<&'a [u8]> {
    let length = match has_two_bytes {
        true => u16::from_be_bytes(take(rest)?),
        false => u8::from_be_bytes(take(rest)?).into(),
    };
    rest.split_off(..usize::from(length))
}
