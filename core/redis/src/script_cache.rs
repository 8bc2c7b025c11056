//! The scripts that a node knows by their SHA without asking a shard.

pub(crate) mod habits;

use std::{
    fmt,
    sync::{Mutex, MutexGuard},
};

use tallyport_model::{
    Blob, HashMap, Instant,
    request::{IdempotencyKey, Request},
};

use self::habits::Habits;
use crate::limits::{
    MAX_ID_BYTES,
    script_cache::{BYTES_PER_SCRIPT, MAX_BYTES},
};

/// A script's SHA-1, in lower-case hexadecimal.
pub type Sha = [u8; 40];

pub fn sha_of(source: &[u8]) -> Sha {
    parse_sha(tallyport_lua::sha1_hex(source).as_bytes()).expect("it is one")
}

pub fn parse_sha(word: &[u8]) -> Option<Sha> {
    let sha = Sha::try_from(word).ok().filter(|sha| sha.iter().all(u8::is_ascii_hexdigit))?;
    Some(sha.map(|digit| digit.to_ascii_lowercase()))
}

/// What stands for a script in a fingerprint, so that a resend may name it in the other way.
pub fn identity(word: &[u8], is_sha: bool) -> Sha {
    parse_sha(word).filter(|_| is_sha).unwrap_or_else(|| sha_of(word))
}

/// Whether a request is one of the [library](crate::commands::scripts::library)'s, whose IDs no client can name.
pub fn is_for_library(request: &Request) -> bool {
    match request {
        Request::Peek { id }
        | Request::Write { idempotency_key: Some(IdempotencyKey { id, .. }), .. } => {
            id.len() > MAX_ID_BYTES
        }
        _ => false,
    }
}

/// It is only a cache, so a copy is empty and all are equal.
#[derive(Default)]
pub struct ScriptCache(Mutex<Tables>, Mutex<Habits>);

#[derive(Clone)]
pub(crate) struct Cached {
    pub source: Blob,
    /// Unless the library is known to have it, when an `EVAL` should next try to store it.
    pub store_at: Option<Instant>,
}

#[derive(Default)]
struct Tables {
    /// How many times the cluster's scripts are known to have been flushed.
    generation: u64,
    /// When `recent` is full it replaces `older`, so the scripts that are in use stay.
    recent: HashMap<Sha, Cached>,
    older: HashMap<Sha, Cached>,
    recent_bytes: usize,
}

impl Tables {
    fn insert(&mut self, sha: Sha, script: Cached) {
        if self.recent_bytes > MAX_BYTES {
            (self.older, self.recent_bytes) = (std::mem::take(&mut self.recent), 0);
        }
        let bytes = BYTES_PER_SCRIPT + script.source.len();
        self.recent_bytes += self.recent.insert(sha, script).map_or(bytes, |_| 0);
    }
}

impl ScriptCache {
    pub(crate) fn get(&self, sha: &Sha) -> Option<Cached> {
        let mut tables = self.lock();
        let recent = tables.recent.get(sha).cloned();
        recent.or_else(|| tables.older.remove(sha).inspect(|it| tables.insert(*sha, it.clone())))
    }

    /// Keeps a script of this generation, unless that has been flushed meanwhile.
    pub(crate) fn insert(&self, sha: Sha, script: Cached, generation: u64) {
        let mut tables = self.lock();
        if tables.generation == generation {
            tables.insert(sha, script);
        }
    }

    pub(crate) fn generation(&self) -> u64 {
        self.lock().generation
    }

    pub(crate) fn note_generation(&self, generation: u64) {
        let mut tables = self.lock();
        if tables.generation < generation {
            *tables = Tables { generation, ..Tables::default() };
        }
    }

    pub(crate) fn habits(&self) -> MutexGuard<'_, Habits> {
        self.1.lock().expect("a panic stops the node")
    }

    fn lock(&self) -> MutexGuard<'_, Tables> {
        self.0.lock().expect("a panic stops the node")
    }
}

impl Clone for ScriptCache {
    fn clone(&self) -> ScriptCache {
        ScriptCache::default()
    }
}

impl PartialEq for ScriptCache {
    fn eq(&self, _: &ScriptCache) -> bool {
        true
    }
}

impl Eq for ScriptCache {}

impl fmt::Debug for ScriptCache {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("ScriptCache")
    }
}
