//! An object store in memory that keeps versions, and fails on demand.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};

use super::{Found, Listing, Objects, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// An error, with nothing done.
    Refused,
    TimedOut,
    /// An error, although it was done.
    Unconfirmed,
    /// No error, and nothing done or given.
    Dropped,
    /// One byte is changed in what is stored or given.
    Changed,
    /// Half of it is stored or given.
    Halved,
}

impl Fault {
    pub const ALL: [Self; 6] = [
        Self::Refused,
        Self::TimedOut,
        Self::Unconfirmed,
        Self::Dropped,
        Self::Changed,
        Self::Halved,
    ];
}

#[derive(Default)]
pub struct Store(Mutex<State>);

#[derive(Default)]
pub struct State {
    /// Each content that a name has had. None marks a deletion.
    pub objects: BTreeMap<String, Vec<Option<Bytes>>>,
    pub requests: u64,
    /// The requests that fail, and how.
    pub faults: Option<(Range<u64>, Fault)>,
    /// Then only one of so many of those does, drawn by its number.
    pub rarity: u64,
    pub forbids_deleting: bool,
    pub stalls_uploads: bool,
    /// The objects that have any of these in their names are refused.
    pub withheld: Vec<String>,
}

impl Store {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    /// Those that stand, and have `part` in their names.
    pub fn names(&self, part: &str) -> Vec<String> {
        let state = self.state();
        let standing = state.objects.iter().filter(|it| it.1.last().is_some_and(Option::is_some));
        standing.map(|it| it.0.clone()).filter(|name| name.contains(part)).collect()
    }

    pub fn fail_from_now(&self, fault: Option<Fault>) {
        self.state().faults = fault.map(|fault| (0..u64::MAX, fault));
    }

    fn listing(
        &self,
        folder: &str,
        most: usize,
        part: fn(&str) -> Option<&str>,
    ) -> io::Result<Listing> {
        let (start, end) = (format!("{folder}/"), format!("{folder}0"));
        let stands = |it: &(_, &Vec<Option<_>>)| it.1.last().is_some_and(Option::is_some);
        let all = Vec::from_iter(
            self.state().objects.range(start..end).filter(stands).map(|it| it.0.clone()),
        );
        let mut parts = all.iter().filter_map(|it| part(&it[folder.len() + 1..])).dedup();
        let names = parts.by_ref().take(most).map(String::from).collect();
        let listing = Listing { names, is_cut: parts.next().is_some() };
        self.request(|_, fault| Ok(if fault.is_some() { Listing::default() } else { listing }))
    }

    fn request<T>(
        &self,
        work: impl FnOnce(&mut State, Option<Fault>) -> io::Result<T>,
    ) -> io::Result<T> {
        let state = &mut *self.state();
        let fault = state.faults.clone().filter(|it| it.0.contains(&state.requests)).map(|it| it.1);
        let draw = state.requests.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let fault = fault.filter(|_| draw.is_multiple_of(state.rarity.max(1)));
        state.requests += 1;
        match fault {
            Some(Fault::Refused) => Err(ErrorKind::StorageFull.into()),
            Some(Fault::TimedOut) => Err(ErrorKind::TimedOut.into()),
            Some(Fault::Unconfirmed) => {
                work(state, None).and(Err(ErrorKind::ConnectionReset.into()))
            }
            _ => work(state, fault),
        }
    }
}

pub fn spoiled(bytes: Bytes, fault: Option<Fault>) -> Bytes {
    let mut bytes = Vec::from(bytes);
    let middle = bytes.len() / 2;
    match fault {
        Some(Fault::Changed) if middle > 0 => bytes[middle] = bytes[middle].wrapping_add(1),
        Some(Fault::Halved) => bytes.truncate(middle),
        Some(Fault::Dropped) => bytes.clear(),
        _ => {}
    }
    bytes.into()
}

impl Objects for Store {
    fn create(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.request(|state, fault| {
            if state.stalls_uploads {
                return Err(ErrorKind::TimedOut.into());
            }
            if fault != Some(Fault::Dropped) {
                state.objects.entry(name.into()).or_insert(vec![Some(spoiled(bytes, fault))]);
            }
            Ok(())
        })
    }

    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        assert!(name.ends_with("/seals/last"), "a keeper overwrites nothing");
        self.request(|state, fault| {
            if fault != Some(Fault::Dropped) {
                state.objects.entry(name.into()).or_default().push(Some(spoiled(bytes, fault)));
            }
            Ok(())
        })
    }

    fn read(
        &self,
        name: &str,
        version: &Version,
        range: Range<u64>,
    ) -> io::Result<Found<(Bytes, Version)>> {
        self.request(|state, fault| {
            if state.withheld.iter().any(|it| name.contains(it)) {
                return Ok(Found::Withheld("InvalidObjectState".into()));
            }
            let Some(all) = state.objects.get(name) else { return Ok(Found::Absent) };
            let version =
                version.as_ref().map_or(all.len() - 1, |it| it.parse().unwrap_or(usize::MAX));
            let bytes = all.get(version).cloned().flatten().unwrap_or_default();
            if range.start as usize >= bytes.len() {
                return Ok(Found::Absent);
            }
            let bytes = bytes.slice(range.start as usize..bytes.len().min(range.end as usize));
            let bytes = if fault.is_some() { spoiled(bytes, fault) } else { bytes };
            Ok(Found::There((bytes, Some(version.to_string()))))
        })
    }

    fn list(&self, folder: &str, most: usize) -> io::Result<Listing> {
        self.listing(folder, most, |name| Some(name))
    }

    fn folders(&self, folder: &str, most: usize) -> io::Result<Listing> {
        self.listing(folder, most, |name| Some(name.split_once('/')?.0))
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.request(|state, fault| {
            if state.forbids_deleting {
                return Err(ErrorKind::PermissionDenied.into());
            }
            state
                .objects
                .get_mut(name)
                .filter(|_| fault.is_none())
                .into_iter()
                .for_each(|it| it.push(None));
            Ok(())
        })
    }
}
