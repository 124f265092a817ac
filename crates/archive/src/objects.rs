//! The few things that are asked of an object store, and their real form.

mod folder;
pub mod memory;
mod s3;

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};

/// A request gets this long, and as long as its bytes take on a slow link.
const PATIENCE: Duration = Duration::from_secs(4);
const SLOW_LINK_BYTES_PER_MS: u64 = 500;
/// Longer names and versions fail a request, and no node makes one.
const MAX_NAME_BYTES: usize = 255;
const MAX_VERSION_BYTES: usize = 1_024;
/// For each page.
const LISTING_PATIENCE: Duration = Duration::from_secs(15);

/// Which content of an object is meant, in a store that keeps what is overwritten or deleted.
pub type Version = Option<String>;

/// What a store that works says of an object. One that fails gives an error, which says nothing of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found<T> {
    There(T),
    /// It has no such object or version, or that ends before the range.
    Absent,
    /// It refuses this object, for this reason. Its uploader can bring that about, and so can an operator.
    Withheld(String),
}

impl<T> Found<T> {
    pub fn there(self) -> Option<T> {
        if let Self::There(it) = self { Some(it) } else { None }
    }
}

/// In no order, and without names that no node would make.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    pub names: Vec<String>,
    /// Whether it has stopped at its limit. Only if not is every other name absent.
    pub is_cut: bool,
}

/// An object store. Each call blocks, for a bounded time. Nothing that it gives is believed unchecked.
pub trait Objects: Send + Sync {
    /// Stores an object durably, unless there is one of that name. After an error it may be stored or not.
    fn create(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// As much of `range` as the object has, and its version.
    fn read(
        &self,
        name: &str,
        version: &Version,
        range: Range<u64>,
    ) -> io::Result<Found<(Bytes, Version)>>;
    /// The objects under a folder, by the rest of their names. It may stop once it has passed `most`.
    fn list(&self, folder: &str, most: usize) -> io::Result<Listing>;
    /// The same for the folders right under one.
    fn folders(&self, folder: &str, most: usize) -> io::Result<Listing>;
    fn delete(&self, name: &str) -> io::Result<()>;
}

/// Where an archive is, as its URL says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    S3 { bucket: String, prefix: String },
    Folder(PathBuf),
}

impl FromStr for Place {
    type Err = String;

    fn from_str(url: &str) -> Result<Self, String> {
        match url.split_once("://") {
            Some(("file", folder)) if folder.starts_with('/') => Ok(Self::Folder(folder.into())),
            Some(("file", _)) => {
                Err("the folder must start at the root, as in file:///srv/archive".into())
            }
            Some(("s3", rest)) if rest.trim_end_matches('/').split('/').all(is_plain) => {
                let rest = rest.trim_end_matches('/');
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                Ok(Self::S3 { bucket: bucket.into(), prefix: prefix.into() })
            }
            Some(("s3", _)) => {
                Err("a bucket and its prefix take only letters, digits, `-`, `_`, `.`, `=` and `/`"
                    .into())
            }
            _ => Err("an archive is at s3://BUCKET/PREFIX or file://FOLDER".into()),
        }
    }
}

impl Place {
    /// Sends nothing yet. For S3, `variable` gives the `AWS_` settings, and nothing else is asked for a key.
    pub fn open(&self, variable: &dyn Fn(&str) -> Option<String>) -> io::Result<Arc<dyn Objects>> {
        let (store, kind): (Box<dyn ObjectStore>, _) = match self {
            Self::S3 { bucket, prefix } => {
                let bucket = s3::Bucket::open(bucket, prefix, variable)?;
                (bucket.store(), Kind::Bucket(bucket))
            }
            Self::Folder(root) => {
                folder::is_there(root)?;
                let store = LocalFileSystem::new_with_prefix(root).map_err(plain)?;
                let store = store.with_fsync(true).with_automatic_cleanup(true);
                (Box::new(store), Kind::Folder(root.clone()))
            }
        };
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("archive-io").enable_all().build()?;
        Ok(Arc::new(Real { store, kind, runtime: Some(runtime) }))
    }
}

struct Real {
    store: Box<dyn ObjectStore>,
    kind: Kind,
    runtime: Option<Runtime>,
}

enum Kind {
    Bucket(s3::Bucket),
    Folder(PathBuf),
}

impl Real {
    /// A folder that is gone, as when it is not mounted, must not pass for empty or be made anew.
    fn wait<T>(
        &self,
        patience: Duration,
        request: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let is_there = async || match &self.kind {
            Kind::Folder(root) => folder::on_thread(root, folder::is_there).await,
            Kind::Bucket(_) => Ok(()),
        };
        let attempt = async {
            is_there().await?;
            let outcome = request.await;
            is_there().await.and(outcome)
        };
        let runtime = self.runtime.as_ref().expect("taken only on drop");
        let late = |_| io::Error::new(ErrorKind::TimedOut, "the store does not answer in time");
        runtime.block_on(async { tokio::time::timeout(patience, attempt).await.map_err(late)? })
    }

    fn listing(&self, within: &str, wants_folders: bool, most: usize) -> io::Result<Listing> {
        let bucket = match &self.kind {
            Kind::Bucket(bucket) => bucket,
            Kind::Folder(root) => {
                let list = move |it: &_| folder::list(it, wants_folders, most);
                return self.wait(LISTING_PATIENCE, folder::on_thread(&root.join(within), list));
            }
        };
        let (mut names, mut token) = (Vec::new(), None);
        // A store may give pages that are short, or empty.
        for _ in 0..s3::MAX_SHORT_PAGES + most / s3::PAGE_NAMES {
            let page = bucket.page(within, wants_folders, token);
            let (more, next) = self.wait(LISTING_PATIENCE, page)?;
            names.extend(more);
            token = next;
            if token.is_none() || names.len() >= most {
                break;
            }
        }
        Ok(Listing { names, is_cut: token.is_some() })
    }
}

impl Objects for Real {
    fn create(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let (path, patience) = (path(name)?, patience_for(bytes.len() as u64));
        self.wait(patience, async {
            match self.store.put_opts(&path, bytes.into(), PutMode::Create.into()).await {
                Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                Err(error) => Err(plain(error)),
            }
        })
    }

    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let (path, patience) = (path(name)?, patience_for(bytes.len() as u64));
        self.wait(patience, async { self.store.put(&path, bytes.into()).await.map_err(plain) })?;
        Ok(())
    }

    fn read(
        &self,
        name: &str,
        version: &Version,
        range: Range<u64>,
    ) -> io::Result<Found<(Bytes, Version)>> {
        // A liar's catalog can name anything.
        let is_plain = name.len() <= MAX_NAME_BYTES
            && name.split('/').all(is_plain)
            && version.as_ref().is_none_or(|it| it.len() <= MAX_VERSION_BYTES);
        let Some(path) = path(name).ok().filter(|_| is_plain) else { return Ok(Found::Absent) };
        let patience = patience_for(range.end - range.start);
        let (start, range, version) = (range.start, Some(range.into()), version.clone());
        let has_version = version.is_some();
        let get = async {
            if matches!(self.kind, Kind::Folder(_)) && self.store.head(&path).await?.size <= start {
                return Ok(Found::Absent);
            }
            let options = GetOptions { range, version, ..GetOptions::default() };
            let found = self.store.get_opts(&path, options).await?;
            let version = found.meta.version.clone();
            Ok(Found::There((found.bytes().await?, version)))
        };
        self.wait(patience, async {
            get.await.or_else(|error| match (&self.kind, error) {
                (Kind::Folder(_), object_store::Error::NotFound { .. }) => Ok(Found::Absent),
                (Kind::Folder(_), error) => Err(plain(error)),
                (Kind::Bucket(_), error) => s3::meaning(plain(error), has_version),
            })
        })
    }

    fn list(&self, folder: &str, most: usize) -> io::Result<Listing> {
        self.listing(folder, false, most)
    }

    fn folders(&self, folder: &str, most: usize) -> io::Result<Listing> {
        self.listing(folder, true, most)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        let outcome = match &self.kind {
            Kind::Folder(root) if folder::is_draft(name) => {
                let remove = |draft: &_| std::fs::remove_file(draft);
                self.wait(PATIENCE, folder::on_thread(&root.join(name), remove))
            }
            _ => {
                self.wait(PATIENCE, async { self.store.delete(&path(name)?).await.map_err(plain) })
            }
        };
        outcome.or_else(|error| (error.kind() == ErrorKind::NotFound).then_some(()).ok_or(error))
    }
}

impl Drop for Real {
    /// A call on a mount that hangs may never end.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Whether a node or an operator would make this part of a name.
fn is_plain(part: &str) -> bool {
    !["", ".", ".."].contains(&part)
        && part.chars().all(|it| it.is_ascii_alphanumeric() || "-_.=".contains(it))
}

fn path(name: &str) -> io::Result<Path> {
    Path::parse(name).map_err(io::Error::other)
}

fn patience_for(bytes: u64) -> Duration {
    PATIENCE + Duration::from_millis(bytes / SLOW_LINK_BYTES_PER_MS)
}

/// The rest of a store's complaint may repeat the request, with its token.
fn plain(error: object_store::Error) -> io::Error {
    use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
    let kind = match error {
        NotFound { .. } => ErrorKind::NotFound,
        PermissionDenied { .. } | Unauthenticated { .. } => ErrorKind::PermissionDenied,
        _ => ErrorKind::Other,
    };
    let text = error.to_string().replace('\n', " ");
    io::Error::new(kind, text.split_inclusive("</Code>").next().unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn a_url_is_a_bucket_or_a_whole_path() {
        let s3 =
            |bucket: &str, prefix: &str| Place::S3 { bucket: bucket.into(), prefix: prefix.into() };
        assert_eq!("s3://logs".parse(), Ok(s3("logs", "")));
        assert_eq!("s3://logs/a/b/".parse(), Ok(s3("logs", "a/b")));
        assert_eq!("file:///srv/a".parse(), Ok(Place::Folder("/srv/a".into())));
        for wrong in
            ["", "/srv/a", "file://a", "s3://", "s3://key:secret@logs", "s3://a/../b", "gs://a"]
        {
            assert!(wrong.parse::<Place>().is_err(), "{wrong}");
        }
    }

    #[test]
    fn a_folder_keeps_the_first_content_and_is_never_made_anew() {
        let parent = tempfile::tempdir().unwrap();
        let root = parent.path().join("archive");
        assert!(Place::Folder(root.clone()).open(&|_| None).is_err());
        std::fs::create_dir(&root).unwrap();
        let objects = Place::Folder(root.clone()).open(&|_| None).unwrap();
        for content in ["first", "second"] {
            objects.create("a/b", content.into()).unwrap();
        }
        assert_eq!(objects.read("a/b", &None, 1..100).unwrap().there().unwrap().0, "irst");
        assert_eq!(objects.list("a", 9).unwrap().names, ["b"]);
        objects.create("a/c/d", "".into()).unwrap();
        assert_eq!(objects.folders("a", 9).unwrap().names, ["c"]);
        assert_eq!([1, 2].map(|most| objects.list("a", most).unwrap().is_cut), [true, false]);
        assert_eq!(objects.read("a/c/d", &None, 0..1).unwrap(), Found::Absent);
        // A put that was killed has left this.
        std::fs::write(root.join("a/c/d#1"), "draft").unwrap();
        for name in objects.list("a", 9).unwrap().names.iter().sorted().rev() {
            objects.delete(&format!("a/{name}")).unwrap();
        }
        assert_eq!(objects.read("a/b", &None, 0..1).unwrap(), Found::Absent);
        assert_eq!(objects.list("a", 9).unwrap(), Listing::default());
        std::fs::remove_dir(&root).unwrap();
        assert!(objects.list("a", 9).is_err() && objects.create("a/b", "".into()).is_err());
        assert!(objects.read("a/b", &None, 0..1).is_err() && !root.exists());
    }
}
