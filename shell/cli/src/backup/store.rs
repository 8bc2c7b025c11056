//! Where a backup's files are kept: a directory, or a prefix in a bucket of S3-compatible storage.
//!
//! Files are written whole, and read whole or by their parts. Directories do not go through `object_store`, which cannot make
//! its files private to their owner.
//!
//! A store that has a [key](super::encryption) encrypts all that it writes, and reads nothing else.
//!
//! A file is replaced only by **compare-and-swap**. So neither an upload that arrives late nor
//! another run of the command can put an older version over a newer one.

use std::{
    borrow::Cow,
    fmt,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Write},
    ops::Range,
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Chain, Context, Result, anyhow, bail, ensure};
use object_store::{
    ClientConfigKey, Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    RetryError, UpdateVersion,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    path::Path as ObjectPath,
};
use tokio::{
    runtime::{self, Runtime},
    time::timeout,
};

use super::{
    encryption::{self, KEY, Key},
    patience::{Patience, Stopped, TIMEOUT},
};

/// How the name of a file ends until it is put in its place.
const DRAFT: &str = ".draft";
/// The object with which a bucket is tested.
const PROBE: &str = "probe.draft";
/// How long to pause before a bucket that has failed is tried again.
const PAUSE: Duration = Duration::from_secs(1);
/// How long a server may send nothing, once it has a request.
const SILENCE: Duration = Duration::from_secs(30);
/// The library does not say how far an upload has come, so each has the time that this rate needs.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 8000;
/// S3's names for errors that come with the status 400.
const NO_BUCKET: &str = "NoSuchBucket";
const EXPIRED_CODES: [&str; 2] = ["ExpiredToken", "TokenRefreshRequired"];
const PASSING_CODES: [&str; 3] = ["RequestTimeout", "IncompleteBody", "Throttling"];

pub struct Store {
    location: PathBuf,
    bucket: Option<Bucket>,
    key: Option<Key>,
    /// Until something has answered, its address is more likely wrong than down.
    has_answered: AtomicBool,
}

struct Bucket {
    client: AmazonS3,
    /// It has no limit on silence, which the library would count from the start of an upload.
    uploader: AmazonS3,
    prefix: ObjectPath,
    runtime: Runtime,
    /// Without this, an [`Outage`] is returned at once.
    patience: Option<Patience>,
}

/// A file as it was last read or written.
#[derive(Clone)]
pub struct Version {
    pub contents: Vec<u8>,
    /// What the file holds, if that is not `contents`.
    encrypted: Option<Vec<u8>>,
    e_tag: Option<String>,
}

/// A file was not replaced, because it had changed.
#[derive(Debug, thiserror::Error)]
#[error("another run of the command has taken it over")]
pub struct Superseded;

/// A bucket failed in a way that may pass. The same request may be made again.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Outage {
    message: String,
    /// Whether the server said so itself.
    is_reply: bool,
    /// Whether the request was given up as it hung, so that the library could not try it again.
    was_cut_short: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("no answer")]
struct NoAnswer;

impl Store {
    /// `location` is a directory or `s3://BUCKET/PREFIX`.
    pub fn open(location: PathBuf) -> Result<Store> {
        let url = location.to_str().and_then(|text| text.split_once("://"));
        let bucket = url.map(|(scheme, rest)| {
            ensure!(scheme == "s3", "give a directory or s3://BUCKET/PREFIX, and not {scheme}://");
            let retry = RetryConfig { retry_timeout: TIMEOUT, ..RetryConfig::default() };
            Bucket::open(AmazonS3Builder::from_env().with_retry(retry), rest)
        });
        let (bucket, has_answered) = (bucket.transpose()?, AtomicBool::new(false));
        Ok(Store { bucket, key: None, location, has_answered })
    }

    pub fn with_key(self, key: Option<Key>) -> Store {
        Store { key, ..self }
    }

    pub fn key(&self) -> Option<&Key> {
        self.key.as_ref()
    }

    fn encrypt<'a>(&self, contents: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        self.key.as_ref().map_or(Ok(contents.into()), |key| Ok(key.encrypt(contents)?.into()))
    }

    /// Returns `None` if it has no key.
    fn decrypt(&self, name: &str, stored: &[u8]) -> Result<Option<Vec<u8>>> {
        let Some(key) = &self.key else {
            let is_locked = name != KEY && encryption::is_encrypted(stored);
            ensure!(!is_locked, "{self} is encrypted; give --key-file");
            return Ok(None);
        };
        key.decrypt(stored)
            .map(Some)
            .with_context(|| format!("{self}/{name} is damaged or cut short"))
    }

    /// Has every call wait out an outage, for as long as one of the cluster.
    pub fn with_patience(self, patience: Patience) -> Store {
        Store { bucket: self.bucket.map(|it| Bucket { patience: Some(patience), ..it }), ..self }
    }

    fn retry<T>(&self, request: impl Fn() -> Result<T>) -> Result<T> {
        let (deadline, mut is_first_try) = (Instant::now() + TIMEOUT, true);
        loop {
            let result = request();
            let outage = result.as_ref().err().and_then(|error| error.downcast_ref::<Outage>());
            self.has_answered.fetch_or(outage.is_none_or(|it| it.is_reply), Relaxed);
            let patience = self.bucket.as_ref().and_then(|it| it.patience.as_ref());
            let Some((outage, patience)) = outage.zip(patience) else {
                return result;
            };
            if patience.has_run_out() {
                return result.context(Stopped);
            }
            // One dead connection can use up all of the time, and is no outage of the bucket.
            let is_owed_a_try = std::mem::take(&mut is_first_try) && outage.was_cut_short;
            let is_too_long =
                !patience.waits_for_ever && !is_owed_a_try && deadline <= Instant::now();
            if is_too_long || !self.has_answered.load(Relaxed) {
                return result;
            }
            eprintln!("... {self}: {outage}; still trying");
            sleep(PAUSE);
        }
    }

    pub fn directory(&self) -> Option<&Path> {
        self.bucket.is_none().then_some(&self.location)
    }

    /// Creates the directory if it is missing, and returns whether the store holds nothing but drafts
    /// and its own key.
    pub fn prepare(&self) -> Result<bool> {
        let is_spare = |name: &str| name.ends_with(DRAFT) || name == KEY && self.key.is_some();
        let is_empty = || match &self.bucket {
            Some(bucket) => {
                let listed = bucket.run(bucket.client.list_with_delimiter(Some(&bucket.prefix)));
                let listed = listed.map_err(classify)?;
                // A console makes a folder by storing an empty object under the prefix itself.
                let is_folder = |it: &ObjectMeta| it.location == bucket.prefix && it.size == 0;
                let has_only_drafts = listed
                    .objects
                    .iter()
                    .all(|it| is_folder(it) || it.location.filename().is_some_and(is_spare));
                anyhow::Ok(has_only_drafts && listed.common_prefixes.is_empty())
            }
            None => {
                create_durably(&self.location, sync_names)?;
                let files = self.location.read_dir()?.collect::<io::Result<Vec<_>>>()?;
                Ok(files.iter().all(|it| is_spare(&it.file_name().to_string_lossy())))
            }
        };
        self.retry(is_empty).with_context(|| format!("cannot write to {self}"))
    }

    /// Refuses a server that ignores the conditions on which [`Store::replace`] depends.
    pub fn check_conditions(&self) -> Result<()> {
        let checked =
            self.bucket.as_ref().map_or(Ok(()), |it| self.retry(|| it.check_conditions()));
        checked.with_context(|| format!("cannot write to {self}"))
    }

    /// Returns `None` if there is no such file.
    pub fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.read_version(name)?.map(|it| it.contents))
    }

    /// Whether there is such a file, which must not be empty. It needs no key.
    pub fn has(&self, name: &str) -> Result<bool> {
        Ok(self.read_stored(name, 0..1)?.is_some())
    }

    fn read_stored(&self, name: &str, range: Range<u64>) -> Result<Option<Vec<u8>>> {
        let bytes = match &self.bucket {
            Some(bucket) => self.retry(|| bucket.read_range(name, range.clone())),
            None => read_range(&self.location.join(name), range),
        };
        bytes.with_context(|| format!("cannot read {self}/{name}"))
    }

    /// As [`Store::read`], for a file that may then be replaced.
    pub fn read_version(&self, name: &str) -> Result<Option<Version>> {
        let version = match &self.bucket {
            Some(bucket) => self.retry(|| bucket.read(name)),
            None => match fs::read(self.location.join(name)) {
                Ok(contents) => Ok(Some(Version { contents, encrypted: None, e_tag: None })),
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                Err(error) => Err(error.into()),
            },
        };
        let mut version = version.with_context(|| format!("cannot read {self}/{name}"))?;
        if let Some(version) = &mut version
            && let Some(contents) = self.decrypt(name, &version.contents)?
        {
            version.encrypted = Some(std::mem::replace(&mut version.contents, contents));
        }
        Ok(version)
    }

    /// Writes a file to which nothing refers yet. It is durable after the next [`Store::replace`].
    /// An upload may arrive late, so one name must never be given two different contents.
    pub fn write(&self, name: &str, contents: &[u8]) -> Result<()> {
        self.put(name, &self.encrypt(contents)?)
    }

    fn put(&self, name: &str, contents: &[u8]) -> Result<()> {
        let written = match &self.bucket {
            Some(bucket) => self.retry(|| {
                bucket.put(name, contents, PutMode::Overwrite).map(drop).map_err(classify)
            }),
            None => write_private(&self.location.join(name), contents),
        };
        written.with_context(|| format!("cannot write {self}/{name}"))
    }

    /// As [`Store::write`], for a file whose parts can each be read alone. Returns where they lie. Encrypted
    /// parts differ in length from one call to the next, so no name may be written twice.
    pub fn write_parts(&self, name: &str, parts: &[Vec<u8>]) -> Result<Vec<Range<u64>>> {
        let (mut stored, mut places) = (Vec::new(), Vec::new());
        for part in parts {
            let start = stored.len() as u64;
            stored.extend_from_slice(&self.encrypt(part)?);
            places.push(start..stored.len() as u64);
        }
        self.put(name, &stored).map(|()| places)
    }

    /// Reads neighbouring parts of a file, in their order. Returns `None` if there is no such file.
    pub fn read_parts(&self, name: &str, places: &[Range<u64>]) -> Result<Option<Vec<Vec<u8>>>> {
        let (Some(first), Some(last)) = (places.first(), places.last()) else {
            return Ok(Some(Vec::new()));
        };
        let (start, end) = (first.start, last.end);
        let Some(bytes) = self.read_stored(name, start..end)? else { return Ok(None) };
        ensure!(bytes.len() as u64 == end - start, "{self}/{name} is damaged or cut short");
        let part = |it: &Range<u64>| &bytes[(it.start - start) as usize..(it.end - start) as usize];
        let open = |it| Ok(self.decrypt(name, part(it))?.unwrap_or_else(|| part(it).to_vec()));
        places.iter().map(open).collect::<Result<_>>().map(Some)
    }

    /// Replaces a file atomically and durably, if it is still `old`, and otherwise fails with
    /// [`Superseded`]. A file must never return to contents that it has had. No two writers may have
    /// the same `writer`.
    pub fn replace(
        &self,
        name: &str,
        old: Option<&Version>,
        writer: u32,
        contents: &[u8],
    ) -> Result<Version> {
        if let Some(old) = old.filter(|old| old.contents == contents) {
            return Ok(old.clone());
        }
        let stored = self.encrypt(contents)?;
        let replaced = match &self.bucket {
            Some(bucket) => self.retry(|| bucket.replace(name, old, &stored)),
            None => {
                let draft = self.location.join(format!("{name}.{writer:08x}{DRAFT}"));
                let swapped = write_private(&draft, &stored).and_then(|()| {
                    // The other files' names must be durable before this one refers to them.
                    sync_names(&self.location)?;
                    swap(&draft, &self.location, name, old)
                });
                fs::remove_file(draft).ok();
                swapped.and_then(|()| Ok(sync_names(&self.location)?)).map(|()| None)
            }
        };
        let e_tag = replaced.with_context(|| format!("cannot write {self}/{name}"))?;
        let encrypted = self.key.as_ref().map(|_| stored.into_owned());
        Ok(Version { contents: contents.into(), encrypted, e_tag })
    }
}

impl fmt::Display for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.location.display().fmt(formatter)
    }
}

impl Bucket {
    fn open(builder: AmazonS3Builder, bucket_and_prefix: &str) -> Result<Bucket> {
        let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
        let limit = |builder: AmazonS3Builder, key, seconds: u64| {
            builder.with_config(AmazonS3ConfigKey::Client(key), format!("{seconds}s"))
        };
        let builder =
            limit(builder.with_bucket_name(bucket), ClientConfigKey::Timeout, u32::MAX.into());
        Ok(Bucket {
            client: limit(builder.clone(), ClientConfigKey::ReadTimeout, SILENCE.as_secs())
                .build()?,
            uploader: builder.build()?,
            prefix: ObjectPath::parse(prefix)?,
            runtime: runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?,
            patience: None,
        })
    }

    /// Waits for a request's answer, until the command has been stopped and has run out of time.
    fn run<T>(&self, request: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        self.runtime.block_on(async {
            let mut request = pin!(request);
            loop {
                if let Ok(answer) = timeout(PAUSE, &mut request).await {
                    return answer;
                }
                if self.patience.as_ref().is_some_and(Patience::has_run_out) {
                    return Err(no_answer());
                }
            }
        })
    }

    fn read(&self, name: &str) -> Result<Option<Version>> {
        let path = self.prefix.clone().join(name);
        let read = async {
            let found = self.client.get(&path).await?;
            let e_tag = found.meta.e_tag.clone();
            Ok(Version { contents: found.bytes().await?.into(), encrypted: None, e_tag })
        };
        match self.run(read) {
            Err(error @ Error::NotFound { .. }) if !has_code(&error, NO_BUCKET) => Ok(None),
            result => result.map(Some).map_err(classify),
        }
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> Result<Option<Vec<u8>>> {
        match self.run(self.client.get_range(&self.prefix.clone().join(name), range.clone())) {
            // HTTP lets a server answer with the whole object.
            Err(error) if error.to_string().contains("non-partial response") => {
                let range = range.start as usize..range.end as usize;
                Ok(self.read(name)?.map(|it| it.contents.get(range).unwrap_or_default().into()))
            }
            Err(error @ Error::NotFound { .. }) if !has_code(&error, NO_BUCKET) => Ok(None),
            result => result.map(|bytes| Some(bytes.into())).map_err(classify),
        }
    }

    /// Returns the object's new tag.
    fn put(&self, name: &str, contents: &[u8], mode: PutMode) -> Result<Option<String>, Error> {
        let path = self.prefix.clone().join(name);
        let put = self.uploader.put_opts(&path, contents.to_vec().into(), mode.into());
        let limit =
            SILENCE + Duration::from_secs(contents.len() as u64 / MIN_UPLOAD_BYTES_PER_SECOND);
        Ok(self.run(async { timeout(limit, put).await.map_err(|_| no_answer())? })?.e_tag)
    }

    fn replace(
        &self,
        name: &str,
        old: Option<&Version>,
        contents: &[u8],
    ) -> Result<Option<String>> {
        ensure!(old.is_none_or(|it| it.e_tag.is_some()), "the server gives its objects no ETag");
        let mode = old.map_or(PutMode::Create, |old| if_tag_is(old.e_tag.clone()));
        match self.put(name, contents, mode) {
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => {
                // An earlier try may have arrived after all, or may still be arriving.
                match self.read(name)? {
                    Some(found) if found.contents == contents => Ok(found.e_tag),
                    found if found.as_ref().map(|it| &it.e_tag) == old.map(|it| &it.e_tag) => {
                        Err(Outage {
                            message: "it is being uploaded already".into(),
                            is_reply: true,
                            was_cut_short: false,
                        }
                        .into())
                    }
                    Some(_) => Err(Superseded.into()),
                    None => bail!("it has been deleted; begin a new backup"),
                }
            }
            result => result.map_err(classify),
        }
    }

    fn check_conditions(&self) -> Result<()> {
        let is_refused = |mode| match self.put(PROBE, PROBE.as_bytes(), mode) {
            Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => Ok(true),
            result => result.map(|_| false).map_err(classify),
        };
        // Another run may have stored it already.
        is_refused(PutMode::Create)?;
        ensure!(
            is_refused(PutMode::Create)? && is_refused(if_tag_is(Some(format!("\"{:032}\"", 0))))?,
            "the server ignores If-Match or If-None-Match, so a late upload could undo a backup; \
             use one that has conditional writes, or a directory"
        );
        let stored_tag = || anyhow::Ok(self.read(PROBE)?.and_then(|it| it.e_tag));
        let complaint = "the server refuses conditions that hold, or gives its objects no ETag; use \
                         one that has conditional writes, or a directory";
        let tag = Some(stored_tag()?.context(complaint)?);
        match self.put(PROBE, PROBE.as_bytes(), if_tag_is(tag.clone())) {
            Err(Error::Precondition { .. }) => ensure!(stored_tag()? != tag, complaint),
            // That is the library's word for a conflict with another run's upload.
            Ok(_) | Err(Error::AlreadyExists { .. }) => {}
            Err(error) => return Err(classify(error)),
        }
        Ok(())
    }
}

fn no_answer() -> Error {
    Error::Generic { store: "S3", source: NoAnswer.into() }
}

fn if_tag_is(e_tag: Option<String>) -> PutMode {
    PutMode::Update(UpdateVersion { e_tag, version: None })
}

fn reply_of(error: &Error) -> Option<&RetryError> {
    Chain::new(error).find_map(|cause| cause.downcast_ref())
}

fn has_code(error: &Error, code: &str) -> bool {
    let body = reply_of(error).and_then(RetryError::body).unwrap_or_default();
    body.contains(&format!("<Code>{code}</Code>"))
}

/// Tells the failures that may pass from those that would only be repeated. The message of such an
/// error already repeats those of its causes.
fn classify(error: Error) -> anyhow::Error {
    let status = reply_of(&error).and_then(RetryError::status).map(|status| status.as_u16());
    let has_code = |code: &&str| has_code(&error, code);
    if has_code(&NO_BUCKET) {
        return anyhow!("the bucket does not exist, or has been deleted");
    }
    if EXPIRED_CODES.iter().any(has_code) {
        return anyhow!(
            "the credentials have expired; renew them, and run the same command again ({error})"
        );
    }
    if status == Some(501) {
        return anyhow!(
            "the server lacks something that a backup needs, such as conditional writes ({error})"
        );
    }
    let is_final = matches!(status, Some(400..=499))
        && !matches!(status, Some(408 | 409 | 429))
        && !PASSING_CODES.iter().any(has_code);
    match error {
        // The library gives the second name to any conflict, as with an earlier try of one upload.
        Error::Generic { ref source, .. } | Error::AlreadyExists { ref source, .. }
            if !is_final =>
        {
            let was_cut_short = source.is::<NoAnswer>();
            Outage { message: error.to_string(), is_reply: status.is_some(), was_cut_short }.into()
        }
        _ => anyhow!("{error}"),
    }
}

/// Gives a draft this name, if the file of that name is still `old`.
fn swap(draft: &Path, directory: &Path, name: &str, old: Option<&Version>) -> Result<()> {
    let path = directory.join(name);
    // Unlike a lock on the directory, these two hold between the machines that share one.
    let lock = match old {
        Some(_) => File::options().write(true).open(&path)?,
        None if fs::hard_link(draft, &path).is_ok() => return Ok(()),
        // The file exists, or else this file system has no links.
        None => File::open(directory)?,
    };
    lock.lock()?;
    match old {
        Some(old) => {
            ensure!(
                fs::read(&path)? == *old.encrypted.as_ref().unwrap_or(&old.contents),
                Superseded
            )
        }
        None => ensure!(!fs::exists(&path)?, Superseded),
    }
    Ok(fs::rename(draft, path)?)
}

/// Creates a directory, and has `sync` make every name on the way to it durable. Those that exist
/// may have been made a moment ago, by an earlier try or by the operator.
fn create_durably(path: &Path, mut sync: impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    path.canonicalize()?.ancestors().skip(1).try_for_each(|parent| match sync(parent) {
        // The backup made no name in such a directory.
        Err(it) if matches!(it.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem) => {
            Ok(())
        }
        result => result,
    })
}

/// Returns no bytes if the file ends before the range does.
fn read_range(path: &Path, range: Range<u64>) -> Result<Option<Vec<u8>>> {
    let read = |file: File| {
        // The range may be forged, so nothing is allocated for bytes that are not there.
        let length = if range.end <= file.metadata()?.len() { range.end - range.start } else { 0 };
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
    };
    match File::open(path).and_then(read) {
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(Some(Vec::new())),
        Err(error) => Err(error.into()),
    }
}

fn sync_names(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// A backup holds every key, so only its owner may read it.
fn write_private(path: &Path, contents: &[u8]) -> Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    file.write_all(contents)?;
    Ok(file.sync_all()?)
}

#[cfg(test)]
mod tests;
