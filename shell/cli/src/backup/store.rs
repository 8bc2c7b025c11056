//! Where a backup's files are kept: a directory, or a prefix in a bucket of S3-compatible storage.
//!
//! Files are written and read whole. Directories do not go through `object_store`, which cannot make
//! its files private to their owner.

use std::{
    fmt,
    fs::{self, DirBuilder, File},
    io::{ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use object_store::{
    ObjectStore, ObjectStoreExt,
    aws::{AmazonS3, AmazonS3Builder},
    path::Path as ObjectPath,
};
use tokio::runtime::{self, Runtime};

pub struct Store {
    location: PathBuf,
    bucket: Option<Bucket>,
}

struct Bucket {
    client: AmazonS3,
    prefix: ObjectPath,
    runtime: Runtime,
}

impl Store {
    /// `location` is a directory or `s3://BUCKET/PREFIX`.
    pub fn open(location: PathBuf) -> Result<Store> {
        let url = location.to_str().and_then(|text| text.split_once("://"));
        let bucket = url.map(|(scheme, rest)| {
            ensure!(scheme == "s3", "give a directory or s3://BUCKET/PREFIX, and not {scheme}://");
            Bucket::open(rest)
        });
        Ok(Store { bucket: bucket.transpose()?, location })
    }

    pub fn directory(&self) -> Option<&Path> {
        self.bucket.is_none().then_some(&self.location)
    }

    /// Creates the directory if it is missing, and returns whether the store holds no file.
    pub fn prepare(&self) -> Result<bool> {
        let is_empty = || match &self.bucket {
            Some(Bucket { client, prefix, runtime }) => {
                let listed = runtime.block_on(client.list_with_delimiter(Some(prefix)));
                let listed = listed.map_err(without_causes)?;
                anyhow::Ok(listed.objects.is_empty() && listed.common_prefixes.is_empty())
            }
            None => {
                DirBuilder::new().recursive(true).mode(0o700).create(&self.location)?;
                Ok(self.location.read_dir()?.next().is_none())
            }
        };
        is_empty().with_context(|| format!("cannot write to {self}"))
    }

    /// Returns `None` if there is no such file.
    pub fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let contents = match &self.bucket {
            Some(bucket) => bucket.read(name),
            None => match fs::read(self.location.join(name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                result => result.map(Some).map_err(Into::into),
            },
        };
        contents.with_context(|| format!("cannot read {self}/{name}"))
    }

    /// Writes a file to which nothing refers yet. It is durable after the next [`Store::replace`].
    pub fn write(&self, name: &str, contents: Vec<u8>) -> Result<()> {
        let written = match &self.bucket {
            Some(bucket) => bucket.write(name, contents),
            None => write_private(&self.location.join(name), &contents),
        };
        written.with_context(|| format!("cannot write {self}/{name}"))
    }

    /// Replaces a file atomically and durably. No two writers may have the same `writer`.
    pub fn replace(&self, name: &str, writer: u32, contents: Vec<u8>) -> Result<()> {
        let Some(directory) = self.directory() else { return self.write(name, contents) };
        let draft = format!("{name}.{writer:08x}.draft");
        self.write(&draft, contents)?;
        let sync_names = || File::open(directory)?.sync_all();
        // The other files' names must be durable before this one refers to them.
        let renamed =
            sync_names().and_then(|()| fs::rename(directory.join(draft), directory.join(name)));
        renamed.and_then(|()| sync_names()).with_context(|| format!("cannot write {self}/{name}"))
    }
}

impl fmt::Display for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.location.display().fmt(formatter)
    }
}

impl Bucket {
    /// The endpoint, the region and the keys come from the usual `AWS_` environment variables.
    fn open(bucket_and_prefix: &str) -> Result<Bucket> {
        let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
        Ok(Bucket {
            client: AmazonS3Builder::from_env().with_bucket_name(bucket).build()?,
            prefix: ObjectPath::parse(prefix)?,
            runtime: runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?,
        })
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let path = self.prefix.clone().join(name);
        match self.runtime.block_on(async { self.client.get(&path).await?.bytes().await }) {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => Ok(Some(result.map_err(without_causes)?.into())),
        }
    }

    fn write(&self, name: &str, contents: Vec<u8>) -> Result<()> {
        let path = self.prefix.clone().join(name);
        let written = self.runtime.block_on(self.client.put(&path, contents.into()));
        written.map(drop).map_err(without_causes)
    }
}

/// The message of such an error already repeats those of its causes.
fn without_causes(error: object_store::Error) -> anyhow::Error {
    anyhow::anyhow!("{error}")
}

/// A backup holds every key, so only its owner may read it.
fn write_private(path: &Path, contents: &[u8]) -> Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    file.write_all(contents)?;
    Ok(file.sync_all()?)
}
