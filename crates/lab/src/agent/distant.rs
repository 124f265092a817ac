//! An archive that answers as late as a cloud's.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use bytes::Bytes;
use inquest_archive::{Found, Listing, Objects, Version};
use inquest_node::{OpenArchive, open_archive};

/// About what one connection to S3 carries.
const BYTES_PER_US: u64 = 90;

struct Distant {
    objects: Arc<dyn Objects>,
    delay: Duration,
}

pub fn opener(delay_ms: u64) -> OpenArchive {
    let delay = Duration::from_millis(delay_ms);
    Arc::new(move |url| {
        let objects = open_archive(url)?;
        Ok(if delay.is_zero() { objects } else { Arc::new(Distant { objects, delay }) })
    })
}

impl Distant {
    fn wait(&self, bytes: usize) -> &dyn Objects {
        sleep(self.delay + Duration::from_micros(bytes as u64 / BYTES_PER_US));
        &*self.objects
    }
}

impl Objects for Distant {
    fn create(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.wait(bytes.len()).create(name, bytes)
    }

    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.wait(bytes.len()).replace(name, bytes)
    }

    fn read(
        &self,
        name: &str,
        version: &Version,
        range: Range<u64>,
    ) -> io::Result<Found<(Bytes, Version)>> {
        let found = self.objects.read(name, version, range);
        self.wait(if let Ok(Found::There((bytes, _))) = &found { bytes.len() } else { 0 });
        found
    }

    fn list(&self, folder: &str, most: usize) -> io::Result<Listing> {
        self.wait(0).list(folder, most)
    }

    fn folders(&self, folder: &str, most: usize) -> io::Result<Listing> {
        self.wait(0).folders(folder, most)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.wait(0).delete(name)
    }
}
