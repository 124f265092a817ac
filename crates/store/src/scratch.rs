//! A file without a name, for work that is too large for memory. It goes with its process.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::folder::{intact, with_checksum};
use crate::{DiskFile, Folder};

/// Each has this name for a moment, so a crash leaves at most one empty file.
const NAME: &str = "scratch";
static NAMING: Mutex<()> = Mutex::new(());

/// Its space is freed with the last clone.
#[derive(Clone)]
pub struct Scratch(Arc<dyn DiskFile>);

impl Scratch {
    pub fn new(folder: &Folder) -> io::Result<Self> {
        let _alone = NAMING.lock();
        let file = folder.file(NAME)?;
        folder.remove(NAME).map(|()| Self(file))
    }

    /// Gives the place from which to read it back.
    pub fn append(&mut self, content: &[u8]) -> io::Result<Range<u64>> {
        let (start, bytes) = (self.0.size()?, with_checksum(content));
        self.0.write(start, &bytes).map(|()| start..start + bytes.len() as u64)
    }

    pub fn read(&self, place: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.0.read(place.start, &mut bytes)?;
        let damaged = || io::Error::new(ErrorKind::InvalidData, "a temporary file is damaged");
        intact(&bytes).map(<[u8]>::to_vec).ok_or_else(damaged)
    }
}
