//! The few things that are asked of an object store, and their real form.

mod s3;

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};

/// A request gets this long, and as long as its bytes take on a slow link.
const PATIENCE: Duration = Duration::from_secs(4);
const SLOW_LINK_BYTES_PER_MS: u64 = 500;
const LISTING_PATIENCE: Duration = Duration::from_secs(15);

/// Which content of an object is meant, in a store that keeps what is overwritten or deleted.
pub type Version = Option<String>;

/// An object store. Each call blocks, for a bounded time. Nothing that it says is believed.
pub trait Objects: Send + Sync {
    /// Stores an object durably, unless there is one of that name. After an error it may be stored or not.
    fn create(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// As much of `range` as the object has, and its version. [`ErrorKind::NotFound`] if it has none of that.
    fn read(
        &self,
        name: &str,
        version: &Version,
        range: Range<u64>,
    ) -> io::Result<(Bytes, Version)>;
    /// The whole names of up to `most` objects under a folder, in no order.
    fn list(&self, folder: &str, most: usize) -> io::Result<Vec<String>>;
    /// The whole names of the folders right under one, in no order.
    fn folders(&self, folder: &str) -> io::Result<Vec<String>>;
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
        let is_plain = |part: &str| {
            !["", ".", ".."].contains(&part)
                && part.chars().all(|it| it.is_ascii_alphanumeric() || "-_.=".contains(it))
        };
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
        let (store, root): (Box<dyn ObjectStore>, _) = match self {
            Self::S3 { bucket, prefix } => {
                (Box::new(PrefixStore::new(s3::open(bucket, variable)?, prefix.as_str())), None)
            }
            Self::Folder(root) => {
                let store = LocalFileSystem::new_with_prefix(is_there(root)?).map_err(plain)?;
                (Box::new(store.with_fsync(true).with_automatic_cleanup(true)), Some(root.clone()))
            }
        };
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("archive-io").enable_all().build()?;
        Ok(Arc::new(Real { store, root, runtime: Some(runtime) }))
    }
}

struct Real {
    store: Box<dyn ObjectStore>,
    /// Of a folder. One that is gone, as when it is not mounted, must not pass for empty or be made anew.
    root: Option<PathBuf>,
    runtime: Option<Runtime>,
}

impl Real {
    fn wait<T>(
        &self,
        patience: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> io::Result<T> {
        let attempt = async {
            if let Some(root) = self.root.clone() {
                tokio::task::spawn_blocking(move || is_there(&root).map(drop)).await??;
            }
            request.await.map_err(plain)
        };
        let runtime = self.runtime.as_ref().expect("taken only on drop");
        let late = |_| io::Error::new(ErrorKind::TimedOut, "the store does not answer in time");
        runtime.block_on(async { tokio::time::timeout(patience, attempt).await.map_err(late)? })
    }
}

impl Objects for Real {
    fn create(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let (path, patience) = (path(name)?, patience_for(bytes.len() as u64));
        match self.wait(patience, self.store.put_opts(&path, bytes.into(), PutMode::Create.into()))
        {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => Ok(()),
        }
    }

    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let (path, patience) = (path(name)?, patience_for(bytes.len() as u64));
        self.wait(patience, self.store.put(&path, bytes.into())).map(drop)
    }

    fn read(
        &self,
        name: &str,
        version: &Version,
        range: Range<u64>,
    ) -> io::Result<(Bytes, Version)> {
        let (path, patience) = (path(name)?, patience_for(range.end - range.start));
        let (start, range, version) = (range.start, Some(range.into()), version.clone());
        self.wait(patience, async {
            if self.root.is_some() && self.store.head(&path).await?.size <= start {
                let (path, source) = (path.to_string(), "it ends before that range".into());
                return Err(object_store::Error::NotFound { path, source });
            }
            let options = GetOptions { range, version, ..GetOptions::default() };
            let found = self.store.get_opts(&path, options).await?;
            let version = found.meta.version.clone();
            Ok((found.bytes().await?, version))
        })
    }

    fn list(&self, folder: &str, most: usize) -> io::Result<Vec<String>> {
        let folder = path(folder)?;
        self.wait(LISTING_PATIENCE, async {
            let names = self.store.list(Some(&folder)).map_ok(|it| it.location.to_string());
            names.take(most).try_collect().await
        })
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        let folder = path(folder)?;
        let found = self.wait(LISTING_PATIENCE, self.store.list_with_delimiter(Some(&folder)))?;
        Ok(found.common_prefixes.iter().map(Path::to_string).collect())
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        match self.wait(PATIENCE, self.store.delete(&path(name)?)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}

impl Drop for Real {
    /// A call on a mount that hangs may never end.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn is_there(root: &PathBuf) -> io::Result<&PathBuf> {
    let missing = || io::Error::other(format!("{} is not a folder here", root.display()));
    root.is_dir().then_some(root).ok_or_else(missing)
}

fn path(name: &str) -> io::Result<Path> {
    Path::parse(name).map_err(|error| io::Error::new(ErrorKind::NotFound, error))
}

fn patience_for(bytes: u64) -> Duration {
    PATIENCE + Duration::from_millis(bytes / SLOW_LINK_BYTES_PER_MS)
}

fn plain(error: object_store::Error) -> io::Error {
    use object_store::Error::{AlreadyExists, NotFound, PermissionDenied, Unauthenticated};
    let kind = match error {
        NotFound { .. } => ErrorKind::NotFound,
        AlreadyExists { .. } => ErrorKind::AlreadyExists,
        PermissionDenied { .. } | Unauthenticated { .. } => ErrorKind::PermissionDenied,
        _ => ErrorKind::Other,
    };
    io::Error::new(kind, error.to_string().replace('\n', " "))
}

#[cfg(test)]
mod tests {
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
        assert_eq!(objects.read("a/b", &None, 1..100).unwrap().0, "irst");
        assert_eq!(objects.list("a", 9).unwrap(), ["a/b"]);
        objects.create("a/c/d", "".into()).unwrap();
        assert_eq!(objects.folders("a").unwrap(), ["a/c"]);
        assert_eq!(objects.list("a", 1).unwrap().len(), 1);
        assert_eq!(objects.read("a/c/d", &None, 0..1).unwrap_err().kind(), ErrorKind::NotFound);
        objects.delete("a/c/d").unwrap();
        objects.delete("a/b").unwrap();
        assert_eq!(objects.read("a/b", &None, 0..1).unwrap_err().kind(), ErrorKind::NotFound);
        std::fs::remove_dir(&root).unwrap();
        assert!(objects.list("a", 9).is_err() && objects.create("a/b", "".into()).is_err());
        assert!(!root.exists());
    }
}
